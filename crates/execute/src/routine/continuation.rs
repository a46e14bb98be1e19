//! `COMMIT` and `ROLLBACK` in a routine. The routine ends there, and its session goes on with it in a new transaction.

use std::sync::Arc;

use conclave_plan::catalog::Catalog;
use conclave_plan::plan::Slot;
use conclave_plan::routine::{Findings, Program, Source};
use conclave_plan::stop::{Flow, unsupported};
use conclave_runtime::Instant;
use conclave_value::{DeclaredType, Encoding, SqlError, SqlState, Value};
use parking_lot::Mutex;

use super::cursors::OpenCursor;
use super::labels;
use super::loops::Loop;
use super::reshape::recompile;
use super::run::{Activation, Interpreter};
use crate::executor::{Executor, Frame, RowStore};

/// The rest of a routine. It can be run any number of times, as its transaction may need.
pub struct Continuation {
    /// What becomes of the transaction before it.
    pub commits: bool,
    source: Arc<Source>,
    borrowed_types: Vec<(usize, DeclaredType)>,
    /// That in which its values were made.
    catalog: Arc<Catalog>,
    findings: Findings,
    position: usize,
    slots: Vec<Value>,
    loops: Mutex<(Vec<Loop>, Vec<OpenCursor>)>,
    caught: Vec<(Slot, SqlError)>,
    is_called_with_name: bool,
    deadline: Option<Instant>,
}

impl Interpreter<'_, '_> {
    pub(super) async fn suspend(
        &mut self,
        program: &Program,
        commits: bool,
        frame: &mut Frame,
    ) -> Flow<()> {
        let Self { executor, activation } = self;
        // A hub has no continuations, but its own commit serves if nothing can tell the two apart. Only another
        // encoding could make the routine's result fail. A loop's query would first have to be read to its end.
        let is_last = commits
            && executor.work.request.ends_with_statement
            && executor.runs_alone
            && activation.is_outermost
            && !activation.is_in_loop_over_rows()
            && executor.work.context.encoding == Encoding::Utf8
            && program.only_returns_from(activation.position);
        if !is_last {
            executor.identity()?;
        } else if executor.origin.is_none() {
            executor.engine.runtime().probe("sql: a hub's commit served for a routine's");
            return Ok(());
        }
        if !executor.runs_alone {
            let state = SqlState::parse("2D000").expect("it is a code");
            return Err(SqlError::new(state, "invalid transaction termination").into());
        } else if !activation.is_outermost {
            unsupported!("transaction control in a routine that another has called");
        } else if !executor.work.request.is_one_statement || executor.work.attempt.statement > 1 {
            unsupported!(
                "transaction control in a routine that shares its pipeline with other statements"
            );
        }
        for rows in &mut activation.loops {
            rows.hold(executor).await?;
        }
        activation.rare().cursors.retain(|it| it.is_of_loop);
        for cursor in &mut activation.rare().cursors {
            cursor.rows.hold(executor).await?;
        }
        let (position, loops) = (
            std::mem::replace(&mut activation.position, program.instructions.len()),
            std::mem::take(&mut activation.loops),
        );
        let rare = std::mem::take(activation.rare());
        executor.work.attempt.continuation = Some(Arc::new(Continuation {
            commits,
            source: program.source.clone(),
            borrowed_types: program.borrowed_types.clone(),
            catalog: executor.work.attempt.catalog.clone(),
            findings: rare.reshaping.findings,
            position,
            slots: frame.slots.clone(),
            loops: Mutex::new((loops, rare.cursors)),
            caught: rare.caught,
            is_called_with_name: executor.work.context.is_called_with_name,
            deadline: executor.deadline,
        }));
        Ok(())
    }
}

impl Continuation {
    /// Adds the routine's result to `rows`, unless it leaves another continuation.
    pub async fn run(&self, executor: &mut Executor<'_>, rows: &mut RowStore) -> Flow<()> {
        (executor.runs_alone, executor.deadline) = (true, self.deadline);
        let program = recompile(
            (&self.source, &self.borrowed_types),
            executor,
            self.position,
            &self.findings,
        )?;
        let (activation, mut frame) =
            (&mut Activation::default(), Frame::new(&self.slots, self.slots.len()));
        (activation.position, activation.rare().caught) = (self.position, self.caught.clone());
        activation.rare().reshaping.findings = self.findings.clone();
        activation.loops = self.loops.lock().0.iter().map(Loop::duplicate).collect();
        activation.rare().cursors = self.loops.lock().1.iter().map(OpenCursor::duplicate).collect();
        let variables =
            &self.slots[..program.variable_counts[self.position - 1].min(self.slots.len())];
        let held = labels::labels_of(activation, variables);
        if !held.is_empty() {
            let is_held = |it: &_| labels::has(&held, it);
            let former = executor.catalog().labels_renamed_since(&self.catalog, is_held);
            labels::require_none_of(&held, &former)?;
        }
        executor.work.context.is_called_with_name = self.is_called_with_name;
        let outcome =
            Interpreter { executor, activation }.interpret(&program, 0, &mut frame, rows).await;
        executor.work.context.is_called_with_name = false;
        outcome
    }
}
