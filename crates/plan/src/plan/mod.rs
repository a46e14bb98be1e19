//! Statements as they are executed: bound to one catalog, typed, and with their paths chosen.
//!
//! Rows are not handed from node to node. Every parameter, variable, column and intermediate result
//! of a statement has its own [`Slot`] in one flat frame: a node that produces a row writes it to
//! its slots, and expressions read slots. So a join copies nothing, and a correlated subquery or a
//! routine's variable needs no mechanism of its own.

mod access;
mod advisory;
mod alternatives;
mod common;
mod decorrelate;
pub mod effort;
mod enums;
mod estimate;
mod evaluate;
mod explain;
mod expression;
mod fold;
mod join;
mod modify;
mod moment;
mod node;
mod optimize;
mod pairing;
mod prediction;
mod pushdown;
mod rescan;
mod row_lock;
mod sample;
mod system_key;
mod trim;
mod walk;

use std::sync::{Arc, OnceLock};

pub use self::rescan::{Hashing, Rescan};
pub use self::system_key::SystemKey;
use arc_swap::ArcSwapOption;
use conclave_syntax::ast;
use conclave_types::Level;
use conclave_value::copy::CopyOptions;
use conclave_value::{Collation, Type};
pub use enums::has_enum;
pub use estimate::Sizes;
pub use evaluate::{Evaluator, Halt};
pub use explain::{Actuals, address};
pub use expression::*;
pub use moment::Moment;
pub use node::*;
pub use optimize::{optimize, plan_by_cost, prune};
pub use pairing::Pairing;
use prediction::Prediction;
pub use sample::{Sample, Samples};
use serde::Serialize;

pub use self::advisory::{LockRequest, LockVerb};
pub use self::row_lock::RowLock;
use crate::catalog::{Basis, Catalog, Need, Object, Path, RoutineId, SchemaVersion, Table};
use crate::memory::{GRAIN, Payer, Reservation};
use crate::protocol::Field;
use crate::routine::Source;

/// A position in the frame.
pub type Slot = usize;

/// A plan is encoded only to tell whether it is the same as another, so a name will do for its parts
/// that have no encoding.
fn by_name<S: serde::Serializer>(
    part: &impl std::fmt::Debug,
    encoder: S,
) -> Result<S::Ok, S::Error> {
    encoder.serialize_str(&format!("{part:?}"))
}

/// For a part whose result depends on the whole catalog, or on the sessions. A plan that has one is
/// never taken to do what it did before.
fn never_the_same<S: serde::Serializer, T>(_: &T, encoder: S) -> Result<S::Ok, S::Error> {
    static COUNT: std::sync::atomic::AtomicU64 = std::sync::atomic::AtomicU64::new(0);
    encoder.serialize_u64(COUNT.fetch_add(1, std::sync::atomic::Ordering::Relaxed))
}

#[repr(align(64))] // Keeps the hot reference count off the fields' cache lines.
pub struct Plan {
    basis: Basis,
    pub body: Body,
    /// The changes in a `WITH` clause.
    pub preludes: Vec<Arc<Modify>>,
    /// The types of the first slots.
    pub parameters: Vec<Type>,
    /// The result's columns, if it has rows.
    pub fields: Option<Vec<Field>>,
    /// For a loop, the tables that its query locks. The row of each follows the result's columns.
    pub locked: Vec<Arc<Table>>,
    /// Another instance would read its literals otherwise.
    pub(crate) is_local: bool,
    /// A parameter or a result is an `xid8`, which release 0.5 takes for a `bigint`.
    pub(crate) is_typed_anew: bool,
    /// Its results call for the transaction's identifier. A client that is shown that may ask for the outcome.
    pub shows_identifier: bool,
    pub slot_count: usize,
    pub uses: Uses,
    /// A guess.
    pub memory_bytes: usize,
    /// The first role that uses a large plan pays for it, for as long as anyone keeps it.
    payment: OnceLock<Reservation>,
    /// It depends on the routines that it calls, and so is worked out for each version.
    prediction: ArcSwapOption<Prediction>,
    /// So is this.
    pub lowered: ArcSwapOption<crate::lowered::Lowered>,
}

/// What a statement uses of the catalog.
#[derive(Clone, Default)]
pub struct Uses {
    pub rights: NeededRights,
    /// Once for each time that it is read or changed, through views too.
    pub tables: Vec<Arc<Table>>,
    pub routines: Vec<RoutineId>,
    /// In a routine, the slots of those that it names.
    pub variables: Vec<Slot>,
    /// It reads a range of keys, and so may run long.
    pub scans: bool,
    /// An index might serve it only if it spells out the same constants, which parameters do not.
    /// Or it uses a parameter of no type twice, where a literal would get a type for each use.
    pub needs_literals: bool,
    pub has_subqueries: bool,
    /// One of those is written as a query, and is not the binder's way of searching an array.
    pub has_written_subqueries: bool,
    /// It has `FOR UPDATE` or `FOR SHARE` on a table.
    pub locks_rows: bool,
    /// Those tables.
    pub locked_tables: Vec<Arc<Table>>,
    /// Some task of it is not [`Task::is_reproducible`].
    pub has_effects: bool,
    /// It calls a function that may see what a trigger does, or do what a trigger sees.
    pub has_calls: bool,
    pub may_set_path: bool,
    /// It has a lock that passes over the rows which its transaction has changed.
    pub skips_changed: bool,
    /// It asks for a setting, the role or the latest value of a sequence.
    pub reads_session: bool,
    /// It computes something that may depend on the time zone or the style of intervals.
    pub reads_context: bool,
    /// Its literals that depend on the time or the time zone.
    pub moments: Vec<Expression>,
    /// Its literals of enums.
    pub spellings: Vec<enums::Spelling>,
    /// It calls `clock_timestamp`.
    pub reads_clock: bool,
    pub sequences: UsedSequences,
    /// It sets a sequence or a setting, takes an advisory lock, signals or sleeps.
    pub acts: bool,
    /// It changes a table that it, or a routine that it calls, may read afterwards; or its triggers may.
    pub rereads: bool,
    /// How deeply running it can recurse, in units of a few hundred bytes of stack.
    pub nesting: usize,
}

#[derive(Clone, Default)]
pub struct UsedSequences {
    /// The sequences that it draws from, once for each place. One without a name may be any.
    pub drawn: Vec<Option<String>>,
    /// Those whose latest values it asks for, in the same way.
    pub recalled: Vec<Option<String>>,
}

#[derive(Clone, Default)]
pub struct NeededRights {
    /// What a role must have been granted.
    pub needs: Vec<Need>,
    /// What a view reads that its owner may not, or what is another session's.
    pub forbidden: Option<Object>,
    /// What views need of the grants of their owners, unless that is the administrator.
    pub lent: Vec<(String, Need)>,
}

impl NeededRights {
    pub fn is_empty(&self) -> bool {
        self.needs.is_empty() && self.forbidden.is_none() && self.lent.is_empty()
    }
}

impl Uses {
    pub fn is_empty(&self) -> bool {
        self.rights.is_empty() && !self.has_subqueries
    }

    pub fn has_moments(&self) -> bool {
        !self.moments.is_empty()
    }

    pub fn is_reproducible(&self) -> bool {
        self.routines.is_empty() && !self.has_effects
    }

    /// Whether it matters when it runs, even if it reads the same rows.
    pub fn involves_session(&self) -> bool {
        self.reads_session || self.has_effects || !self.sequences.drawn.is_empty()
    }

    /// Whether it may draw from one sequence in two places.
    pub fn draws_twice(&self) -> bool {
        let drawn = &self.sequences.drawn;
        conclave_types::HashSet::from_iter(drawn).len() < drawn.len()
            || (drawn.len() > 1 && drawn.contains(&None))
    }

    /// Whether one of its calls may tell that another has been made.
    pub fn minds_own_order(&self) -> bool {
        let is_drawn = |name: &Option<String>| {
            self.sequences.drawn.iter().any(|it| it == name || it.is_none() || name.is_none())
        };
        self.acts || self.sequences.recalled.iter().any(is_drawn)
    }

    /// The same, for the calls of whatever runs beside it.
    pub fn minds_order(&self) -> bool {
        self.heeds_others() || !self.sequences.drawn.is_empty()
    }

    /// Whether more rests on that order than which call gets which value of a sequence.
    pub fn heeds_others(&self) -> bool {
        self.acts || !self.sequences.recalled.is_empty()
    }

    pub fn add(&mut self, other: Self) {
        self.rights.needs.extend(other.rights.needs);
        self.rights.lent.extend(other.rights.lent);
        self.rights.forbidden = self.rights.forbidden.take().or(other.rights.forbidden);
        self.tables.extend(other.tables);
        self.routines.extend(other.routines);
        self.variables.extend(other.variables);
        self.nesting = self.nesting.max(other.nesting);
        self.scans |= other.scans;
        self.locks_rows |= other.locks_rows;
        self.locked_tables.extend(other.locked_tables);
        self.has_effects |= other.has_effects;
        self.may_set_path |= other.may_set_path;
        self.reads_session |= other.reads_session;
        self.sequences.drawn.extend(other.sequences.drawn);
        self.sequences.recalled.extend(other.sequences.recalled);
        self.acts |= other.acts;
        self.moments.extend(other.moments);
        self.spellings.extend(other.spellings);
        self.reads_clock |= other.reads_clock;
        self.has_calls |= other.has_calls;
        self.has_subqueries |= other.has_subqueries;
        self.has_written_subqueries |= other.has_written_subqueries;
    }
}

pub enum Body {
    Query(Query),
    Modify(Box<Modify>),
    Call(Call),
    /// A cursor, and the plan of its query.
    Declare {
        name: String,
        is_held: bool,
        inner: Arc<Plan>,
    },
    /// `DO`.
    Block(Arc<Source>),
    CopyOut(Query, CopyOptions),
    /// With `VERBOSE` it keeps the plan, whose route is shown too.
    Explain(Vec<String>, Option<Box<Plan>>),
    /// `EXPLAIN ANALYZE`.
    Analyze(Box<Plan>),
    /// A change of the catalog, which is interpreted from its syntax.
    /// `CREATE TABLE AS` comes with its query, which may use the caller's variables.
    Define(Box<ast::Statement>, Option<(Query, Vec<Field>)>),
}

#[derive(Clone, Serialize)]
pub struct Query {
    pub node: Node,
    /// Evaluated for each row of the node.
    pub outputs: Vec<Expression>,
}

#[derive(Clone, Serialize)]
pub struct Call {
    pub routine: RoutineId,
    /// One for each parameter, null for those that are only outputs.
    pub arguments: Vec<Expression>,
    /// That of the arguments which the call itself gives.
    pub collation: Collation,
    /// It gives a set in a select list, where PostgreSQL asks a function in SQL for one row at a time.
    pub is_selected: bool,
}

/// An insert, an update or a delete: one change for each row of `source`.
#[derive(Serialize)]
pub struct Modify {
    pub table: Arc<Table>,
    pub source: Node,
    pub action: Action,
    /// Where the row as it was, and as it will be, begin.
    pub old: Slot,
    pub new: Slot,
    /// The slots that a change needs, and that are saved while it waits for the source to end.
    pub carried: Vec<Slot>,
    pub returning: Vec<Expression>,
    /// It is in a `WITH` clause and nothing reads its rows, so it runs after the main statement.
    pub is_postponed: bool,
    /// Its source gives one row at most.
    pub is_single: bool,
}

#[derive(Serialize)]
pub enum Action {
    /// `values` has an expression for each column.
    Insert {
        values: Vec<Expression>,
        on_conflict: Option<OnConflict>,
    },
    /// A joined source may find a row twice, and only the first time counts.
    Update {
        assignments: Vec<(usize, Expression)>,
        is_joined: bool,
    },
    Delete {
        is_joined: bool,
    },
}

/// The row that is in the way is put at `old`, and the one that was to be inserted is at `new`.
#[derive(Serialize)]
pub struct OnConflict {
    pub arbiters: Vec<Path>,
    /// Absent for `DO NOTHING`.
    pub assignments: Option<Vec<(usize, Expression)>>,
    pub filter: Option<Expression>,
}

impl Plan {
    /// Whether it is a query that locks other rows than those whose keys it lists.
    pub fn locks_a_range(&self) -> bool {
        let is_range = |scan: &Scan| scan.is_locked && !scan.has_whole_keys();
        self.uses.locks_rows && matches!(&self.body, Body::Query(it) if it.node.any_scan(&is_range))
    }

    pub fn new(body: Body, fields: Option<Vec<Field>>) -> Self {
        Self {
            basis: Basis::default(),
            body,
            preludes: Vec::new(),
            parameters: Vec::new(),
            fields,
            locked: Vec::new(),
            is_local: false,
            is_typed_anew: false,
            shows_identifier: false,
            slot_count: 0,
            uses: Uses::default(),
            memory_bytes: 0,
            payment: OnceLock::new(),
            prediction: ArcSwapOption::empty(),
            lowered: ArcSwapOption::empty(),
        }
    }

    pub fn based_on(self, basis: Basis) -> Self {
        Self { basis, ..self }
    }

    /// Whether a role must pay for it before it may keep it.
    #[inline]
    pub fn is_unpaid(&self) -> bool {
        match &self.body {
            // A cursor outlives the statement that declares it.
            Body::Declare { inner, .. } => inner.is_unpaid(),
            _ => self.memory_bytes > GRAIN && self.payment.get().is_none(),
        }
    }

    #[inline]
    pub fn pay(&self, payer: &impl Payer) -> conclave_value::Result<()> {
        if payer.role().is_some() && self.is_unpaid() {
            let plan = if let Body::Declare { inner, .. } = &self.body { inner } else { self };
            _ = plan.payment.set(Reservation::for_statement(plan.memory_bytes, payer)?);
        }
        Ok(())
    }

    /// For one that is kept beside its statement's latest, of which there may be any number.
    pub fn pay_even_if_small(&self, payer: &impl Payer) -> conclave_value::Result<()> {
        if payer.role().is_some() && self.memory_bytes <= GRAIN && self.payment.get().is_none() {
            _ = self.payment.set(Reservation::for_statement(self.memory_bytes, payer)?);
        }
        Ok(())
    }

    /// Whether this catalog is known to give the same plan.
    #[inline]
    pub fn is_for(&self, catalog: &Catalog) -> bool {
        self.basis.holds_in(catalog)
    }

    /// Whether it can run on an instance that has neither the session nor the client.
    /// Whether its client could be told types by one release, and be sent the bytes of another.
    pub fn may_be_misread_at(&self, level: Level) -> bool {
        self.is_typed_anew && level < Level::V0_6
    }

    pub fn is_forwardable(&self) -> bool {
        match &self.body {
            _ if self.is_local => false,
            Body::Query(_) | Body::Call(_) => true,
            Body::Modify(modify) => !matches!(modify.source, Node::CopyIn(_)),
            Body::Block(..) | Body::CopyOut(..) | Body::Define(..) => false,
            Body::Declare { .. } | Body::Explain(..) | Body::Analyze(_) => false,
        }
    }

    pub fn modifications(&self) -> impl Iterator<Item = &Modify> {
        let main = if let Body::Modify(modify) = &self.body { Some(&**modify) } else { None };
        self.preludes.iter().map(Arc::as_ref).chain(main)
    }

    /// Whether it may change something, apart from what its routines do.
    pub fn writes(&self) -> bool {
        !self.preludes.is_empty() || !matches!(self.body, Body::Query(_) | Body::Call(_))
    }

    /// Whether it surely changes nothing, and reads only the tables that it names.
    pub fn is_plain_query(&self) -> bool {
        matches!(self.body, Body::Query(_) | Body::CopyOut(..))
            && self.preludes.is_empty()
            && self.uses.routines.is_empty()
    }

    /// Whether nobody could tell that it has been run.
    pub fn has_no_effect(&self) -> bool {
        self.is_plain_query() && !self.uses.acts && !self.uses.has_effects
    }

    /// Whether this plan of `catalog` is the one that an earlier `version` gave.
    pub fn is_unchanged_since(&self, version: SchemaVersion, catalog: &Catalog) -> bool {
        catalog.agrees_with(version, &self.basis)
    }
}
