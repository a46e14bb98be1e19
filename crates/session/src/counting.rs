//! A session's part in `conclave_execute::statistics`: which statement an answer or a setback belongs to.

use std::sync::Arc;
use std::time::Duration;

use conclave_execute::Engine;
use conclave_execute::statement::Statement;
use conclave_execute::statistics::{Call, Unchained};
use conclave_runtime::Instant;
use smallvec::SmallVec;

use crate::script::Script;
use crate::step::{Prepared, Step};
use crate::told::Told;
use crate::{Progress, Session, State};

/// The number that ends a command tag, such as `INSERT 0 5`.
#[inline]
pub(crate) fn rows_of(tag: &str) -> u64 {
    tag.rsplit_once(' ').and_then(|(_, count)| count.parse().ok()).unwrap_or(0)
}

/// The time of statements that have run together, which only a hub could tell apart. Those that have plans get equal
/// parts, so that `BEGIN` and `COMMIT` do not seem slow. If none has a plan, all do.
#[derive(Clone, Copy)]
pub(crate) struct Shares {
    part: Duration,
    is_for_all: bool,
    is_shared: bool,
}

impl Shares {
    #[inline]
    pub fn new(time: Duration, have_plans: impl Iterator<Item = bool>) -> Self {
        let (all, planned) =
            have_plans.fold((0, 0), |(all, planned), it| (all + 1, planned + u32::from(it)));
        let count = if planned == 0 { all } else { planned };
        let part = if count > 1 { time / count } else { time };
        Self { part, is_for_all: planned == 0, is_shared: count > 1 }
    }

    /// A call of one of them, in a chain on this instance.
    #[inline]
    pub fn call(self, has_plan: bool, rows: u64) -> Call {
        let has_part = has_plan || self.is_for_all;
        Call {
            rows,
            time: if has_part { self.part } else { Duration::ZERO },
            shares_time: has_part && self.is_shared,
            is_resumed: false,
            is_at_home: false,
            unchained: None,
        }
    }
}

#[derive(Clone, Copy, PartialEq)]
enum Kind {
    Run,
    /// It opens a portal, and has no answer.
    Opening,
    Resumption,
}

/// The statements of some steps that are about to be run the long way.
pub(crate) struct Uncounted {
    statements: SmallVec<[(Arc<Prepared>, Kind); 4]>,
    began: Instant,
    was_idle: bool,
}

impl Session {
    pub(super) fn begin_count(&self, engine: &Engine, steps: &[Step]) -> Uncounted {
        let statements = steps.iter().filter_map(|step| match step {
            Step::Execute(run) if matches!(run.limit, Some((_, 0))) => {
                Some((run.prepared.clone(), Kind::Opening))
            }
            Step::Execute(run) => Some((run.prepared.clone(), Kind::Run)),
            Step::Resume { prepared, .. } => Some((prepared.clone(), Kind::Resumption)),
            _ => None,
        });
        Uncounted {
            statements: statements.collect(),
            began: self.chaining.waiting_since.unwrap_or_else(|| engine.runtime().now()),
            was_idle: matches!(self.state, State::Idle),
        }
    }

    /// Counts those that the client has been `told` the end of. As in PostgreSQL, one that has failed is no call.
    pub(super) fn end_count(
        &self,
        uncounted: Option<(&Engine, Uncounted)>,
        progress: &Progress,
        told: &mut Told,
    ) {
        let mut ends = told.ends.drain(..);
        let Some((engine, Uncounted { statements, began, was_idle })) = uncounted else { return };
        let has_plan = |it: &Prepared| it.statement.planned().is_some();
        let shares = Shares::new(
            engine.runtime().now() - began,
            statements.iter().map(|it| has_plan(&it.0)),
        );
        let is_whole = was_idle && matches!(self.state, State::Idle);
        let reason = if is_whole { self.chaining.obstacle } else { Unchained::OpenTransaction };
        for (prepared, kind) in &statements {
            let rows = match kind {
                Kind::Opening => (ends.len() > 0 || progress.failed.is_none()).then_some(0),
                Kind::Run | Kind::Resumption => ends.next(),
            };
            let Some(rows) = rows else { break };
            let call = Call {
                is_resumed: *kind == Kind::Resumption,
                is_at_home: progress.has_run_on_hub,
                unchained: Some(reason),
                ..shares.call(has_plan(prepared), rows)
            };
            engine.count_call(&prepared.statement, &call);
        }
    }
}

impl Script {
    /// The one that a failed attempt or a decline is counted for: the last with a plan that the attempt has reached
    /// among the new steps, or else the next with one, or else the last of all, such as a `COMMIT` by itself.
    pub(crate) fn current_statement(&self) -> Option<&Arc<Statement>> {
        fn statement_of(step: &Step) -> Option<&Arc<Statement>> {
            match step {
                Step::Execute(run) => Some(&run.prepared.statement),
                Step::Continue(run, ..) => Some(&run.prepared.statement),
                Step::Resume { prepared, .. } => Some(&prepared.statement),
                _ => None,
            }
        }
        let steps = self.steps.get(self.first..)?;
        let (reached, later) = steps.split_at(steps.len().min(self.work.attempt.step + 1));
        let mut nearest = reached.iter().rev().chain(later).filter_map(statement_of);
        let last = || steps.iter().rev().find_map(statement_of);
        nearest.find(|it| it.planned().is_some()).or_else(last)
    }
}
