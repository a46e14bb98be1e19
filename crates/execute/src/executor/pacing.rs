//! Has long work yield its thread, and notice that it is no longer wanted (invariant 8).

use std::future::{pending, ready};
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use conclave_plan::stop::{Abort, Decline, Flow, Stop, error, not_serving};
use conclave_profile::Wait;
use conclave_runtime::Instant;
use conclave_value::{SqlError, fuel};
use futures::future::Either;

use super::{Executor, MostlyReady};
use crate::activity::Blockage;
use crate::deadline::Deadline;
use crate::{Engine, Identity};

/// Rows or instructions between two pauses: some hundreds of microseconds.
const TICKS_PER_PAUSE: u32 = 2048;
/// There each turn of a loop may wait for all the members.
const TICKS_PER_CHECK_ON_SNAPSHOT: u32 = 32;
/// So many rows can be fetched, one by one, from the busiest of disks within a request's deadline.
const TICKS_OF_SHORT_REQUEST: u32 = 128;
/// In bytes: see [`Effort`].
pub(crate) const EFFORT_PER_PAUSE: usize = 4 << 20;
/// A routine that runs on stale reads may never end, so they are checked this often.
const RECHECK_INTERVAL: Duration = Duration::from_secs(5);
/// With a timeout they are checked whenever it has computed for this part of the time that is left, so that it can run again.
const RECHECKS_BEFORE_TIMEOUT: u32 = 16;
/// Forwarded work goes back to its origin after this long, since that stops waiting after a few seconds.
const LONGEST_ON_HUB: Duration = Duration::from_secs(1);
/// A hub keeps a long writer that has so much of reads and writes for each of its pauses.
const BYTES_OF_PROGRESS: usize = 4 << 10;
/// Copying so many bytes takes as long as a tick may.
const BYTES_PER_TICK: usize = 1024;

/// How much an executor has done since it last looked up.
#[derive(Default)]
pub(super) struct Pacing {
    ticks: u32,
    checked_round: u32,
    pub effort_since_tick: usize,
    pub made_since_tick: usize,
    pub effort_since_pause: usize,
    pub effort_since_weighing: usize,
    checked_at: Option<Instant>,
    pauses: usize,
}

impl<'a> Executor<'a> {
    /// Every loop calls this for each turn, so that none keeps its thread or outlives its welcome.
    #[inline]
    pub fn tick(&mut self) -> MostlyReady<'_, ()> {
        self.note_copied(fuel::take());
        self.pacing.ticks = self.pacing.ticks.wrapping_add(1);
        (self.pacing.effort_since_tick, self.pacing.made_since_tick) = (0, 0);
        if self.pacing.ticks == TICKS_OF_SHORT_REQUEST {
            self.lift_deadline();
        }
        if self.pacing.ticks.is_multiple_of(TICKS_PER_PAUSE) {
            self.work.history.is_dear = true;
            return Either::Right(Box::pin(self.pause_in_loop()));
        }
        let round = self.pacing.ticks / TICKS_PER_CHECK_ON_SNAPSHOT;
        let is_due = self.work.transaction.is_on_snapshot()
            && std::mem::replace(&mut self.pacing.checked_round, round) != round;
        Either::Left(ready(if is_due { self.check_interrupts() } else { Ok(()) }))
    }

    /// They wrap around.
    pub(crate) fn ticks(&self) -> u32 {
        self.pacing.ticks
    }

    /// Like [`Self::tick`], unless there would be more to do than to count.
    #[inline]
    pub(crate) fn try_tick(&mut self) -> bool {
        self.note_copied(fuel::take());
        let ticks = self.pacing.ticks.wrapping_add(1);
        let is_plain = !ticks.is_multiple_of(TICKS_PER_PAUSE) && ticks != TICKS_OF_SHORT_REQUEST;
        if is_plain {
            (self.pacing.ticks, self.pacing.effort_since_tick, self.pacing.made_since_tick) =
                (ticks, 0, 0);
        }
        is_plain
    }

    /// Brings the next pause nearer.
    #[inline]
    pub(crate) fn note_copied(&mut self, bytes: usize) {
        if bytes >= BYTES_PER_TICK {
            let left = !self.pacing.ticks % TICKS_PER_PAUSE;
            let was_short = self.pacing.ticks < TICKS_OF_SHORT_REQUEST;
            self.pacing.ticks += (bytes / BYTES_PER_TICK).min(left as usize) as u32;
            if was_short && self.pacing.ticks >= TICKS_OF_SHORT_REQUEST {
                self.lift_deadline();
            }
        }
    }

    pub(crate) fn lift_deadline(&self) {
        self.origin.iter().for_each(|origin| origin.identity.deadline.lift());
    }

    /// That of the request which this runs, or runs a part of.
    pub(crate) fn request_deadline(&self) -> Option<&'a Arc<Deadline>> {
        self.origin
            .as_ref()
            .map(|origin| &origin.identity.deadline)
            .or_else(|| self.employer?.deadline.as_ref())
    }

    /// For a scan that gets on, though it may have no rows to tick for.
    pub(crate) fn note_long_read(&self) -> Flow<()> {
        self.lift_deadline();
        self.request_deadline().inspect(|deadline| deadline.note_progress());
        self.check_interrupts()
    }

    pub async fn pause(&mut self) -> Flow<()> {
        self.request_deadline().inspect(|deadline| deadline.note_progress());
        self.look_around().await
    }

    async fn pause_in_loop(&mut self) -> Flow<()> {
        self.engine.runtime().probe("sql: a loop paused");
        self.pause().await?;
        let Some(deadline) = self.deadline.filter(|_| self.origin.is_some()) else { return Ok(()) };
        let left = deadline.duration_since(self.engine.runtime().now());
        self.recheck_reads_after(left / RECHECKS_BEFORE_TIMEOUT).await
    }

    /// Returns whether it is halfway to a pause.
    #[inline]
    pub(super) fn count_step_on_hub(&mut self) -> bool {
        const TICKS_PER_STEP: u32 = 4;
        self.pacing.ticks += TICKS_PER_STEP;
        self.pacing.ticks >= TICKS_PER_PAUSE / 2
            || self.pacing.effort_since_pause > EFFORT_PER_PAUSE / 2
    }

    /// Whether it is a forwarded writer that is long only for its many rows, as a purge is. At its origin it would take
    /// all their leaves from here. Nothing in a chain may be long, and a batch of inserts takes no leaves.
    fn stays_with_its_rows(&mut self) -> bool {
        self.pacing.pauses += 1;
        let work = &*self.work;
        self.origin.is_none()
            && work.history.expects_writes
            && !work.request.is_chained
            && !work.transaction.is_batch()
            && work.transaction.memory_bytes() >= self.pacing.pauses * BYTES_OF_PROGRESS
    }

    /// A hub declines a statement that computes for long, but takes thousands of short ones, or of rows.
    pub(super) async fn pause_on_hub(&mut self) -> Flow<()> {
        let now = self.engine.runtime().now();
        if now - *self.pacing.checked_at.get_or_insert(now) > LONGEST_ON_HUB {
            return Err(Stop::declined(Decline::TooLong));
        }
        (self.pacing.ticks, self.pacing.effort_since_pause) = (0, 0);
        self.work.weigh(self.engine, self.depth + self.work.nesting)?;
        self.engine.runtime().yield_now().await;
        if self.work.request.forwarded.is_some_and(|it| self.engine.router().is_interrupted(it)) {
            self.engine.runtime().probe("sql: a hub gave long work back for a cancel or a timeout");
            return Err(Stop::declined(Decline::TooLong));
        }
        Ok(())
    }

    /// A pause for one that only waits.
    async fn look_around(&mut self) -> Flow<()> {
        self.pacing.effort_since_pause = 0;
        if self.is_worker() {
            self.engine.runtime().yield_now().await;
            return Ok(());
        }
        if self.stays_with_its_rows() {
            self.engine.runtime().probe("sql: a hub went on with a long writer");
            self.bulk_transaction_if_long()?;
            self.check_interrupts()?;
            return self.pause_on_hub().await;
        }
        // Only the origin can notice a cancellation.
        self.identity()?.deadline.lift();
        self.bulk_transaction_if_long()?;
        self.work.weigh(self.engine, self.depth + self.work.nesting)?;
        let (runtime, database) = (self.engine.runtime(), self.engine.database());
        let waiting = self.work.transaction.stopwatch().wait(Wait::ProcessorQueue);
        runtime.yield_now().await;
        drop(waiting);
        self.check_interrupts()?;
        if !database.is_member(database.me()).await? {
            return Err(Stop::Abort(Abort::Lost(not_serving())));
        }
        self.recheck_reads_after(RECHECK_INTERVAL).await
    }

    async fn recheck_reads_after(&mut self, interval: Duration) -> Flow<()> {
        let now = self.engine.runtime().now();
        if self.depth > 0
            && now.duration_since(*self.pacing.checked_at.get_or_insert(now)) > interval
        {
            self.pacing.checked_at = Some(now);
            self.work.transaction.confirm_midway().await?;
        }
        Ok(())
    }

    pub(crate) fn check_interrupts(&self) -> Flow<()> {
        let reason = self.origin.as_ref().and_then(|it| it.identity.canceller.reason());
        if reason.is_some() || self.deadline.is_some_and(|at| self.engine.runtime().now() >= at) {
            return Err(Stop::Abort(Abort::Interrupted(reason.unwrap_or_else(timed_out))));
        }
        Ok(())
    }

    pub(crate) async fn sleep(&mut self, span: Duration) -> Flow<()> {
        self.sleep_unless(span, pending()).await
    }

    /// The same, but it ends with `news`.
    pub(crate) async fn sleep_unless(
        &mut self,
        span: Duration,
        news: impl Future<Output = ()>,
    ) -> Flow<()> {
        let (runtime, mut news) = (self.engine.runtime(), pin!(news));
        let (end, _waiting) =
            (runtime.now() + span, self.identity()?.activity.wait(Blockage::Sleep));
        let mut has_news = false;
        while !has_news && runtime.now() < end {
            let deadline = self.next_look().min(end);
            has_news = interruptible(self.engine, self.identity()?, Some(deadline), &mut news)
                .await
                .is_some();
            self.pause().await?;
        }
        Ok(())
    }

    /// Waits for workers, but not past an interruption or an eviction. What they have read then
    /// counts as this transaction's.
    pub(crate) async fn await_workers<F: Future>(&mut self, future: F) -> Flow<F::Output> {
        let mut future = pin!(future);
        let output = loop {
            if self.is_worker() {
                break future.await;
            }
            let identity = self.identity()?;
            identity.deadline.lift();
            match interruptible(self.engine, identity, Some(self.next_look()), &mut future).await {
                Some(output) => break output,
                None => self.look_around().await?,
            }
        };
        self.origin.iter().for_each(|origin| origin.identity.deadline.note_progress());
        if self.work.transaction.is_on_snapshot() {
            self.work.transaction.adopt_reads();
        }
        Ok(output)
    }

    /// When a wait must next be broken off, to see whether it still makes sense.
    pub(crate) fn next_look(&self) -> Instant {
        let soon = self.engine.runtime().now() + Duration::from_millis(200);
        self.deadline.map_or(soon, |deadline| deadline.min(soon))
    }
}

pub fn timed_out() -> SqlError {
    error!(QUERY_CANCELED, "canceling statement due to statement timeout")
}

/// Runs `future`, unless the client cancels or the deadline passes first.
pub async fn interruptible<F: Future>(
    engine: &Engine,
    identity: &Identity,
    deadline: Option<Instant>,
    future: F,
) -> Option<F::Output> {
    let wait = pin!(async {
        tokio::select! {
            biased;
            output = future => Some(output),
            () = identity.canceller.cancelled() => None,
        }
    });
    match deadline {
        Some(deadline) => engine.runtime().timeout_at(deadline, wait).await.ok().flatten(),
        None => wait.await,
    }
}
