//! Lets a cancellation or a timeout end work that cannot pause, such as one call of a function.
//!
//! Such work is first tried with a little fuel, which is nearly always enough and costs nothing to
//! arrange. If that runs out, it begins again under a watch.

use std::sync::Weak;

use conclave_runtime::{Instant, Runtime};
use conclave_value::fuel;

use super::{EFFORT_PER_PAUSE, Executor, timed_out};
use crate::session::Identity;
use crate::stop::{Flow, Stop};

/// What can end the running statement.
#[derive(Clone, Copy)]
pub(crate) enum Interrupts<'a> {
    Session {
        identity: &'a Identity,
        runtime: &'a Runtime,
        deadline: Option<Instant>,
    },
    /// It runs a part of a query, for as long as that keeps this alive.
    Worker(&'a Weak<()>),
    /// Nothing, so it may do only what is quick.
    Nothing,
}

impl<'a> Executor<'a> {
    #[inline]
    pub fn interrupts(&self) -> Interrupts<'a> {
        match (&self.origin, self.query) {
            (Some(origin), _) => Interrupts::Session {
                identity: origin.identity,
                runtime: self.engine.runtime(),
                deadline: self.deadline,
            },
            (None, Some(query)) => Interrupts::Worker(query),
            (None, None) => Interrupts::Nothing,
        }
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
    pub(super) fn run_watched<T>(self, work: &mut dyn FnMut() -> T) -> Flow<T> {
        let watch: fuel::Watch = match self {
            Self::Session { identity, runtime, deadline } => {
                // It computes for long, and must not be taken for one that a failure has blocked.
                identity.deadline.lift();
                let (canceller, runtime) = (identity.canceller.clone(), runtime.clone());
                Box::new(move || {
                    canceller.reason().is_none() && deadline.is_none_or(|at| runtime.now() < at)
                })
            }
            Self::Worker(query) => {
                let query = query.clone();
                Box::new(move || query.strong_count() > 0)
            }
            Self::Nothing => return Err(Stop::Declined),
        };
        fuel::watched(watch, work).ok_or_else(|| self.stop())
    }

    /// For a long stretch of work that has no place to pause.
    pub(super) fn check(self) -> Flow<()> {
        self.run_watched(&mut || _ = fuel::burn(1))
    }

    /// Why the work has been stopped.
    pub(super) fn stop(self) -> Stop {
        match self {
            Self::Session { identity, .. } => {
                Stop::Interrupted(identity.canceller.reason().unwrap_or_else(timed_out))
            }
            Self::Worker(_) => Stop::Interrupted(timed_out()),
            Self::Nothing => Stop::Declined,
        }
    }
}
