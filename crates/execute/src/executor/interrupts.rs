//! Lets a cancellation or a timeout end work that cannot pause, such as one call of a function.
//!
//! Such work is first tried with a little fuel, which is nearly always enough and costs nothing to
//! arrange. If that runs out, it begins again under a watch, beside the worker threads.

use std::cell::Cell;
use std::sync::Weak;

use conclave_plan::catalog::{Catalog, LentProgram, RoutineId};
use conclave_plan::plan::Expression;
use conclave_plan::plan::effort::COMPILING_FUEL;
use conclave_plan::stop::{Abort, Decline, Flow, Stop, error, not_serving};
use conclave_runtime::{Instant, Runtime};
use conclave_value::{Value, fuel};
use futures::FutureExt;

use super::pacing::EFFORT_PER_PAUSE;
use super::{Executor, timed_out};
use crate::{Canceller, Engine, Identity};

/// Some seconds of work. A role's place at the gate and a worker's thread are wanted by others.
const LOOKS_MAX: usize = 4096;

/// What can end the running statement.
#[derive(Clone, Copy)]
pub enum Interrupts<'a> {
    Session {
        identity: &'a Identity,
        engine: &'a Engine,
        deadline: Option<Instant>,
    },
    /// A session whose instance is not serving parses what it will refuse, with a deadline on that clock.
    Unserved(&'a Canceller, Option<(&'a Runtime, Instant)>),
    /// It runs a part of a query, for as long as that keeps this alive.
    Worker(&'a Weak<()>),
    /// Nothing, so it may do only what is quick.
    Nothing,
}

impl<'a> Executor<'a> {
    #[inline]
    pub fn interrupts(&self) -> Interrupts<'a> {
        match (&self.origin, self.employer.map(|it| &it.query)) {
            (Some(origin), _) => Interrupts::Session {
                identity: origin.identity,
                engine: self.engine,
                deadline: self.deadline,
            },
            (None, Some(query)) => Interrupts::Worker(query),
            (None, None) => Interrupts::Nothing,
        }
    }

    /// Must precede each step. Many never tick, such as a `SET` or a `Describe`, and a batch may have thousands.
    #[inline]
    pub async fn give_way_between_steps(&mut self) -> Flow<()> {
        // Each may read a row from a disk. So some hundreds are long by nature.
        const STEP_FUEL: usize = EFFORT_PER_PAUSE / 512;
        self.pacing.effort_since_pause += fuel::take() + STEP_FUEL;
        if self.is_forwarded() && self.count_step_on_hub() {
            return Box::pin(self.pause_on_hub()).await;
        } else if self.pacing.effort_since_pause <= EFFORT_PER_PAUSE {
            return Ok(());
        }
        self.pacing.effort_since_pause = 0;
        let identity = self.identity()?;
        identity.deadline.lift();
        identity.deadline.note_progress();
        self.engine.runtime().yield_now().await;
        identity
            .canceller
            .reason()
            .map_or(Ok(()), |reason| Err(Stop::Abort(Abort::Interrupted(reason))))
    }

    /// A routine's program, which may have to be compiled.
    #[inline]
    pub(crate) fn program_in(&self, catalog: &Catalog, id: RoutineId) -> Flow<LentProgram> {
        let find = || catalog.program(id);
        Ok(match self.interrupts() {
            // A hub that gave up as early as for other work would never get to run a long routine.
            Interrupts::Nothing => {
                fuel::within(COMPILING_FUEL, find).ok_or(Stop::declined(Decline::TooLong))?
            }
            interrupts => interrupts.run(find)?,
        }?)
    }

    /// For one of many conversions of a row's values, with no place to pause between them.
    #[inline]
    pub fn convert(&mut self, conversion: &Expression, row: &[Value]) -> Flow<Value> {
        if let Some(value) = conversion.at_hand(row) {
            return Ok(value.clone());
        }
        let made = self.interrupts().run(|| conversion.evaluate(row, &self.work.context))?;
        self.pacing.effort_since_pause += fuel::take();
        if self.pacing.effort_since_pause > EFFORT_PER_PAUSE {
            self.note_copied(self.pacing.effort_since_pause);
            self.interrupts().check()?;
        }
        Ok(made?)
    }
}

impl Interrupts<'_> {
    /// `work` may be run twice, and must have no other effect than its result.
    #[inline]
    pub fn run<T>(self, mut work: impl FnMut() -> T) -> Flow<T> {
        match fuel::within(EFFORT_PER_PAUSE, &mut work) {
            Some(result) => Ok(result),
            None => self.run_watched(&mut work),
        }
    }

    /// Runs `work` just once.
    #[cold]
    pub(crate) fn run_watched<T>(self, work: &mut dyn FnMut() -> T) -> Flow<T> {
        let result = match self {
            Self::Session { identity, engine, deadline } => {
                let (runtime, alarm) = (engine.runtime(), engine.settings().memory_alarm.clone());
                // It computes for long, and must not be taken for one that a failure has blocked.
                identity.deadline.lift();
                identity.deadline.note_progress();
                let _long = identity.deadline.begin_long_call();
                let (canceller, clock) = (identity.canceller.clone(), runtime.clone());
                let goes_on = move || {
                    canceller.reason().is_none()
                        && !alarm.sounds()
                        && deadline.is_none_or(|at| clock.now() < at)
                };
                let watch = watch(goes_on, !identity.user.is_administrator);
                runtime.aside(async { fuel::watched(watch, work) }).now_or_never().flatten()
            }
            Self::Unserved(canceller, deadline) => {
                let (canceller, deadline) =
                    (canceller.clone(), deadline.map(|(clock, at)| (clock.clone(), at)));
                let goes_on = move || {
                    canceller.reason().is_none()
                        && deadline.as_ref().is_none_or(|(clock, at)| clock.now() < *at)
                };
                fuel::watched(watch(goes_on, true), work)
            }
            Self::Worker(query) => {
                let query = query.clone();
                fuel::watched(watch(move || query.strong_count() > 0, true), work)
            }
            Self::Nothing => None,
        };
        result.ok_or_else(|| self.stop())
    }

    /// For a long stretch of work that has no place to pause.
    pub fn check(self) -> Flow<()> {
        self.interruption().map_or(Ok(()), Err)
    }

    fn interruption(self) -> Option<Stop> {
        match self {
            Self::Session { identity, engine, deadline } => {
                let runtime = engine.runtime();
                let timeout = || deadline.filter(|&at| runtime.now() >= at).map(|_| timed_out());
                identity
                    .canceller
                    .reason()
                    .or_else(timeout)
                    .map(|error| Stop::Abort(Abort::Interrupted(error)))
            }
            Self::Unserved(canceller, deadline) => {
                let is_late = deadline.is_some_and(|(clock, at)| clock.now() >= at);
                (is_late || canceller.reason().is_some())
                    .then(|| Stop::Abort(Abort::Interrupted(not_serving())))
            }
            Self::Worker(query) => {
                (query.strong_count() == 0).then(|| Stop::Abort(Abort::Interrupted(timed_out())))
            }
            Self::Nothing => Some(Stop::declined(Decline::TooLong)),
        }
    }

    /// Why the work has been stopped.
    pub(crate) fn stop(self) -> Stop {
        self.interruption().unwrap_or_else(|| {
            if let Self::Session { engine, .. } = self
                && let Some(refusal) = engine.settings().memory_alarm.refusal()
            {
                return refusal.into();
            }
            error!(PROGRAM_LIMIT_EXCEEDED, "one expression or one plan takes too much work").into()
        })
    }
}

fn watch(goes_on: impl Fn() -> bool + 'static, is_bounded: bool) -> fuel::Watch {
    let looks = Cell::new(0);
    Box::new(move || {
        looks.set(looks.get() + usize::from(is_bounded));
        looks.get() <= LOOKS_MAX && goes_on()
    })
}
