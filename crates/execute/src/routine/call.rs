//! Calls routines: their arguments, rights and paths.

use std::mem::replace;
use std::sync::Arc;

use conclave_plan::catalog::{LentProgram, RoutineId};
use conclave_plan::memory::Charge;
use conclave_plan::plan::{Call, Expression};
use conclave_plan::protocol::Outcome;
use conclave_plan::routine::{Program, Source};
use conclave_plan::stop::{Flow, unsupported};
use conclave_transaction::Savepoint;
use conclave_value::{Collation, Value};
use futures::future::BoxFuture;

use super::path::CallersPath;
use super::run::{Activation, Interpreter};
use crate::executor::{Executor, Frame, Principal, RowStore};

/// Calls a routine with arguments from the caller's frame, and adds its result to `rows`. A function
/// that gives no set may add nothing, which stands for a null.
pub fn call<'s>(
    executor: &'s mut Executor<'_>,
    (id, collation): (RoutineId, Collation),
    arguments: &'s [Expression],
    caller: &'s mut Frame,
    rows: &'s mut RowStore,
) -> BoxFuture<'s, Flow<()>> {
    Box::pin(async move {
        let mut frame = Frame::default();
        let mut activation = Activation::default();
        let Some(program) = prepare(executor, id, (arguments, caller), &mut frame).await? else {
            return Ok(());
        };
        enter(executor, (id, collation), &program, (&mut frame, &mut activation), caller, rows)
            .await
    })
}

/// A function that has more rows to give.
pub struct Paused {
    callee: (RoutineId, Collation),
    program: LentProgram,
    frame: Frame,
    activation: Activation,
    /// Those of the transaction when it began.
    rollbacks: u64,
}

/// The same as [`call`], but a function in SQL that is called by a select list adds only its first row,
/// if anything could tell that the others had been worked out.
pub fn call_for_rows<'s>(
    executor: &'s mut Executor<'_>,
    call: &'s Call,
    caller: &'s mut Frame,
    rows: &'s mut RowStore,
) -> BoxFuture<'s, Flow<Option<Box<Paused>>>> {
    Box::pin(async move {
        let mut frame = Frame::default();
        let prepared =
            prepare(executor, call.routine, (&call.arguments, caller), &mut frame).await?;
        let Some(program) = prepared else { return Ok(None) };
        let mut activation = Activation::default();
        activation.may_pause = call.is_selected && program.source.routine.may_pause();
        let (callee, rollbacks) =
            ((call.routine, call.collation), executor.work.attempt.effects.rollbacks);
        let paused = Box::new(Paused { callee, program, frame, activation, rollbacks });
        paused.resume(executor, caller, rows).await
    })
}

impl Paused {
    /// Adds its next row to `rows`, which is empty. Returns itself unless it has ended.
    pub fn resume<'s>(
        mut self: Box<Self>,
        executor: &'s mut Executor<'_>,
        caller: &'s Frame,
        rows: &'s mut RowStore,
    ) -> BoxFuture<'s, Flow<Option<Box<Self>>>> {
        Box::pin(async move {
            let Self { callee, program, frame, activation, rollbacks } = &mut *self;
            // The point as of which it reads may be gone.
            if *rollbacks != executor.work.attempt.effects.rollbacks {
                unsupported!("reading on in the rows of this function after ROLLBACK TO");
            }
            enter(executor, *callee, program, (frame, activation), caller, rows).await?;
            Ok((activation.pauses && !rows.is_empty()).then_some(self))
        })
    }
}

/// Puts the arguments into the empty `frame`. Returns no program if the routine is strict and one of them is null.
#[inline]
async fn prepare(
    executor: &mut Executor<'_>,
    id: RoutineId,
    (arguments, caller): (&[Expression], &mut Frame),
    frame: &mut Frame,
) -> Flow<Option<LentProgram>> {
    let (mut program, changes) =
        (executor.program_in(executor.catalog(), id)?, executor.work.attempt.catalog_changes);
    program.pay_if_unkept(executor.engine)?;
    frame.slots = Vec::with_capacity(program.slot_count);
    executor
        .evaluate_all(
            arguments.iter(),
            caller,
            #[inline(always)]
            |value| frame.slots.push(value),
        )
        .await?;
    if changes != executor.work.attempt.catalog_changes {
        program = executor.program_in(executor.catalog(), id)?;
        program.pay_if_unkept(executor.engine)?;
    }
    frame.widen(program.slot_count);
    let routine = &program.source.routine;
    let is_skipped =
        routine.strict && routine.arguments().any(|(slot, _)| frame.slots[slot].is_null());
    Ok((!is_skipped).then_some(program))
}

/// What an executor had before it entered a routine.
pub(crate) struct Outside {
    path: Option<Box<CallersPath>>,
    principal: Option<Principal>,
    open_statements: usize,
    as_of: Option<Savepoint>,
    runs_alone: bool,
    is_called_with_name: bool,
}

impl Outside {
    /// Gives the executor the routine's rights and path. The calling statement reads `as_of` that point.
    #[inline]
    pub fn enter(
        executor: &mut Executor,
        (id, collation): (RoutineId, Collation),
        program: &Program,
        (as_of, reads_tables): (Option<Savepoint>, bool),
    ) -> Flow<Self> {
        let routine = &program.source.routine;
        let own = routine.security_definer.then(|| Principal::Owner(program.source.owner.clone()));
        let is_ascii = collation.is_ascii(&executor.work.context);
        let outside = Self {
            path: CallersPath::replace(executor, &program.source)?,
            principal: own.map(|own| executor.act_for(own)),
            open_statements: executor.open_statements,
            as_of: replace(&mut executor.as_of, as_of.filter(|_| !routine.volatile)),
            runs_alone: executor.runs_alone,
            is_called_with_name: replace(&mut executor.work.context.is_called_with_name, is_ascii),
        };
        executor.open_statements += usize::from(reads_tables);
        executor.runs_alone &= routine.is_procedure
            && !(routine.is_sql || routine.security_definer || routine.search_path.is_some());
        if let Err(refusal) = refuse_impostors(executor, program) {
            outside.restore(executor);
            return Err(refusal);
        }
        // It must not see what a volatile function that it calls has changed.
        if !routine.volatile
            && executor.as_of.is_none()
            && !program.callees.is_empty()
            && executor.reach().may_write(&[id])
        {
            executor.as_of = Some(executor.work.transaction.savepoint());
        }
        Ok(outside)
    }

    #[inline]
    pub fn restore(self, executor: &mut Executor) {
        executor.work.context.is_called_with_name = self.is_called_with_name;
        self.path.inspect(|path| path.restore(executor.work));
        (executor.open_statements, executor.as_of, executor.runs_alone) =
            (self.open_statements, self.as_of, self.runs_alone);
        if let Some(principal) = self.principal {
            executor.act_for(principal);
        }
    }
}

/// Runs a routine with its own rights and path, until it ends or pauses.
async fn enter(
    executor: &mut Executor<'_>,
    callee: (RoutineId, Collation),
    program: &Program,
    (frame, activation): (&mut Frame, &mut Activation),
    caller: &Frame,
    rows: &mut RowStore,
) -> Flow<()> {
    let routine = &program.source.routine;
    let owner = routine.security_definer.then(|| program.source.owner.as_deref());
    let _excuse = owner.and_then(|owner| executor.holding().excuse_call(routine.oid, owner));
    let outside = Outside::enter(executor, callee, program, (caller.as_of, caller.reads_tables))?;
    let mut result = Ok(());
    // One that has paused goes on in the same program, whatever has changed meanwhile.
    let may_differ = outside.path.is_some()
        || (routine.security_definer && executor.catalog().may_close(&executor.catalog().path));
    if may_differ && !activation.pauses && !program.is_for(executor.catalog()) {
        result = compile_for_path(executor, &program.source, activation);
    }
    if result.is_ok() {
        result = Interpreter { executor, activation }
            .interpret(program, caller.nesting, frame, rows)
            .await;
    }
    outside.restore(executor);
    result
}

#[cold]
fn compile_for_path(
    executor: &mut Executor,
    source: &Arc<Source>,
    activation: &mut Activation,
) -> Flow<()> {
    let program = executor.interrupts().run(|| Program::by_path_of(executor.catalog(), source))?;
    refuse_impostors(executor, &program)?;
    activation.rare().reshaping.pay_for(&program, executor)?;
    activation.own_program = Some(Arc::new(program));
    Ok(())
}

#[inline]
pub(super) fn refuse_impostors(executor: &Executor, program: &Program) -> Flow<()> {
    executor.refuse_impostors((Some(&program.source.routine), &program.basis, &program.callees))
}

pub(super) async fn run_block(executor: &mut Executor<'_>, source: &Arc<Source>) -> Flow<Outcome> {
    let program = executor.interrupts().run(|| Program::of_source(executor.catalog(), source))?;
    refuse_impostors(executor, &program)?;
    let mut charge = Charge::default();
    charge.resize_for_role(
        program.memory_bytes + program.slot_count * size_of::<Value>(),
        executor.engine,
    )?;
    let was_ascii = std::mem::take(&mut executor.work.context.is_called_with_name);
    let result = Interpreter { executor, activation: &mut Activation::default() }
        .interpret(&program, 0, &mut Frame::default(), &mut RowStore::default())
        .await;
    executor.work.context.is_called_with_name = was_ascii;
    result.map(|()| Outcome::of("DO"))
}
