//! What the runs of one request have used up between them. Its client sees only one, so its limits are for all.

use std::time::Duration;

use conclave_plan::stop::{Abort, Flow, Stop, not_serializable};
use conclave_runtime::Instant;
use smallvec::SmallVec;

/// The last resort. The measures against conflicts, and the limits of a bulk transaction, all come long before.
const LOST_MAX: u32 = 1024;

/// So many runs in a row are not lost by chance, nor to one failure.
const LOST_OF_STARVING: u32 = 4;

#[derive(Default)]
pub struct Spending {
    /// Since the last one that did something for good.
    lost_runs: u32,
    losing_since: Option<Instant>,
    /// The time of each new step, if it has a timeout.
    by_step: SmallVec<[Duration; 2]>,
    running: Option<(usize, Instant)>,
}

impl Spending {
    /// Must precede every run but the first.
    pub fn lose_attempt(&mut self) -> Flow<()> {
        self.lost_runs += 1;
        if self.lost_runs > LOST_MAX {
            return Err(Stop::Abort(Abort::Lost(not_serializable(
                "It met conflicts for too long.",
            ))));
        }
        Ok(())
    }

    pub fn lost_runs(&self) -> u32 {
        self.lost_runs
    }

    /// For a run that is lost. Whether that has gone on for longer than `limit`, with all waits and sleeps.
    pub(crate) fn has_kept_losing(&mut self, now: Instant, limit: Duration) -> bool {
        now - *self.losing_since.get_or_insert(now) > limit && self.lost_runs >= LOST_OF_STARVING
    }

    /// For a run that has got further than any before it, and must end for that very reason.
    pub(crate) fn note_progress(&mut self) {
        self.lost_runs = 0;
    }

    /// For a run that the running step ends by its own doing. The others have met no conflict, and will be repeated
    /// only for its sake.
    pub fn forgive_other_steps(&mut self) {
        let running = self.running.map(|(step, _)| step);
        for (step, spent) in self.by_step.iter_mut().enumerate() {
            if Some(step) != running {
                *spent = Duration::ZERO;
            }
        }
    }

    /// For a run that has met no conflict, and is repeated in another manner. That happens thrice in a request at most.
    pub fn forgive_all_steps(&mut self) {
        self.by_step.clear();
        self.running = None;
    }

    /// Charges the step for the time until the next statement begins, in this run or the next. Returns what it
    /// has had so far.
    pub fn begin_step(&mut self, step: usize, now: Instant) -> Duration {
        self.by_step.resize(self.by_step.len().max(step + 1), Duration::ZERO);
        self.running = Some((step, now));
        self.by_step[step]
    }

    pub(crate) fn end_step(&mut self, now: impl FnOnce() -> Instant) {
        if let Some((step, since)) = self.running.take() {
            self.by_step[step] += now().duration_since(since);
        }
    }
}
