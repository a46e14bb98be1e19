//! The quick way to run a short statement of a transaction that arrives whole.
//!
//! A statement whose rows are all found by unique keys, or listed, has only a few *possible rows*. So once for each
//! schema version it is *lowered* to a flat list of steps with a few of those for each possible row. Its routines and
//! triggers are inlined, and their variables share its frame. All that depends only on the catalog is decided then.
//!
//! | module | lowers |
//! |---|---|
//! | `code` | nothing itself: it keeps the steps, labels and registers |
//! | `expression` | expressions and assignments |
//! | `statement` | queries, and `WITH` |
//! | `change` | inserts, updates and deletes, with their triggers and foreign keys |
//! | `routine` | calls and their instructions |
//!
//! The `machine` runs the steps, and hands to the interpreter what has not been lowered (`fallback`).
//!
//! # Invariants
//!
//! - **L1. It answers, writes and locks just as the plain way does.** A step says only *when* something is done. It is
//!   done by the function that the plain way calls, and no step words an error.
//! - **L2. Any instruction can be left to the interpreter,** which then gets the variables that it uses, and the
//!   rights, path and snapshot that the call would have had. So does an error, for the call's handlers.
//! - **L3. What was decided ahead still holds.** Nothing is lowered that is seen to change the schema or the session.
//!   If an interpreted instruction does so all the same, the transaction runs again in the plain way.
//! - **L4. A statement borrows a variable's register only until its end,** and no variable is written before that.

mod change;
mod code;
mod expression;
mod fallback;
mod machine;
mod routine;
mod statement;

use std::sync::Arc;

use arc_swap::Guard;
use conclave_plan::lowered::{Lowered, Place};
use conclave_plan::memory::Reservation;
use conclave_plan::plan::Plan;

use self::code::Code;
pub use self::machine::run;
use self::routine::Scope;
use self::statement::Statement;
use crate::executor::Executor;

/// Of expressions, nodes and calls together. It keeps lowering well within a thread's stack.
const NESTING_MAX: usize = 48;
/// What a step or a part of an expression takes, at most.
const PART_BYTES: usize = 192;
/// A role has paid for so much with the statement itself.
const FREE_BYTES: usize = 8 << 10;

/// Keeps a lowered statement alive, nearly always without touching the reference count that all threads share.
pub struct Lent(Guard<Option<Arc<Lowered>>>);

impl std::ops::Deref for Lent {
    type Target = Lowered;

    #[inline]
    fn deref(&self) -> &Lowered {
        self.0.as_deref().expect("only a statement is lent")
    }
}

/// The lowered form of one of the client's statements, if it has one that this executor may run.
#[inline(never)]
pub fn form_of(plan: &Plan, executor: &mut Executor) -> Option<Lent> {
    if !is_ordinary(executor) {
        return None;
    }
    let mut kept = plan.lowered.load();
    if kept.as_ref().is_none_or(|it| it.version != executor.catalog().version) {
        kept = Guard::from_inner(Some(lower(plan, executor)?));
    }
    let (lowered, catalog) = (Lent(kept), executor.catalog());
    let is_refused = lowered.steps.is_empty()
        || (lowered.writes && executor.work.attempt.configuration.is_read_only)
        || !executor.rights().cover_all(&lowered.needs);
    if !is_refused && catalog.notes_lookups() {
        lowered.parents.iter().for_each(|table| catalog.note_name(&table.name));
        for call in &lowered.calls {
            executor.program_in(catalog, call.callee.0).ok()?;
            call.program.basis.holds_in(catalog);
        }
    }
    (!is_refused).then_some(lowered)
}

/// Whether the transaction is in none of the states that the steps know nothing of, and can run again unseen.
fn is_ordinary(executor: &Executor) -> bool {
    let work = &*executor.work;
    work.history.is_replayable
        && work.history.needs_locked_rows_of.is_empty()
        && !(work.strategy.is_interpreted() || work.strategy.prefers_loads())
        && !(work.request.is_interactive || work.answers.given().is_some())
        && !(work.is_bulk_transaction()
            || work.tape.has_table_locks()
            || work.transaction.is_on_snapshot())
        && !(work.attempt.catalog.is_private || work.attempt.deferred.has_modes())
}

#[cold]
fn lower(plan: &Plan, executor: &mut Executor) -> Option<Arc<Lowered>> {
    let (engine, version) = (executor.engine, executor.catalog().version);
    let parts_max = engine.settings().lowered_parts_max;
    let mut lowering = Lowering {
        executor,
        code: Code::new(plan.parameters.len()),
        scope: Scope::new((0..plan.parameters.len()).map(|slot| (slot, Place::Whole(slot)))),
        statement: Statement::default(),
        parts_max,
        nesting: 0,
    };
    let made = lowering.client_statement(plan).ok().and_then(|()| {
        engine.runtime().probe("sql: lowered a statement");
        let bytes = lowering.code.parts * PART_BYTES;
        let is_charged = engine.role().is_some() && bytes > FREE_BYTES;
        let payment = is_charged.then(|| Reservation::for_statement(bytes, engine));
        Some(Lowered { payment: payment.transpose().ok()?, ..lowering.code.finish() })
    });
    // What was stopped must not be kept.
    executor.check_interrupts().ok()?;
    let lowered = Arc::new(Lowered { version, ..made.unwrap_or_default() });
    plan.lowered.store(Some(lowered.clone()));
    Some(lowered)
}

/// How much must be left to the interpreter.
enum Unfit {
    Instruction,
    Everything,
}

type Lowers<T> = Result<T, Unfit>;

fn require(table_locks: bool) -> Lowers<()> {
    table_locks.then_some(()).ok_or(Unfit::Instruction)
}

/// Its executor has the rights and the search path of the call that is being lowered.
struct Lowering<'e, 'a> {
    executor: &'e mut Executor<'a>,
    code: Code,
    scope: Scope,
    statement: Statement,
    parts_max: usize,
    nesting: usize,
}

impl Lowering<'_, '_> {
    /// For whatever may recur.
    fn nested<T>(&mut self, lower: impl FnOnce(&mut Self) -> Lowers<T>) -> Lowers<T> {
        require(self.nesting < NESTING_MAX && self.code.parts < self.parts_max)?;
        self.code.parts += 1;
        self.nesting += 1;
        let outcome = lower(self);
        self.nesting -= 1;
        outcome
    }
}
