//! Checkpoint rounds, which let the logs be cut.
//!
//! A dirty page carries the round in which it became so, wherever it goes. In round `r` each member
//! notes the end of its log and then writes the pages that it finds dirty from before `r`, at the
//! pace that the coordinator sets. A page could dodge that for ever by moving, so the round then
//! *closes*: a member says that it will pass on no such page unwritten, and once all have said so, it
//! writes those that it has left. When all have done that, every change up to the noted ends is on
//! disk, and so is everything in the dead logs, since recovery marks what it rebuilds as dirty.
//!
//! A round belongs to one generation and begins only after its recovery, so no log is cut while it
//! is being read.

pub(crate) mod coalesce;

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use conclave_redo::{LogSpan, Lsn};
use conclave_runtime::{Bug, Watched};
use conclave_storage::Priority;
use conclave_types::{Epoch, number_type};
use serde::{Deserialize, Serialize};
use tokio::sync::Semaphore;

use crate::checkpoint::coalesce::Plan;
use crate::page::PageId;
use crate::peers::inbox::Inbox;
use crate::peers::message::{Message, ToMember};
use crate::peers::roster::{Partition, Roster};
use crate::{Error, Event, Instance, Pages, Settings};

/// How often in a round a member looks afresh at which pages it has, since they move.
const STEPS: usize = 32;
/// While a round is on time, it writes this many pages and then pauses.
const TRICKLE_PAGES: usize = 32;
const TRICKLE_PAUSE: Duration = Duration::from_micros(500);
/// Frames that are looked at before other tasks get a turn.
const SCAN_FRAMES: usize = 16_384;

number_type! {
    /// Numbers the checkpoint rounds. A generation's are above those of all earlier ones.
    Round(u64)
}

impl Round {
    /// The mark of a page that has been dirty since nobody knows when.
    pub const BEFORE_ALL: Self = Self(0);

    fn start_of(generation: Epoch) -> Self {
        Self(generation.0 * (1 << 28))
    }
}

number_type! {
    /// How much of a round should be done, in ten-thousandths.
    Progress(u16)
}

impl Progress {
    const ALL: Self = Self(10_000);

    pub fn of(fraction: f64) -> Self {
        Self((fraction.clamp(0.0, 1.0) * f64::from(Self::ALL.0)) as u16)
    }
}

/// How far a member has got in a round.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Stage {
    /// It has written the sections that it was to coalesce.
    Coalesced,
    /// It will send on no more pages that were dirty before the round.
    Closed,
    /// It has no such pages left.
    Written,
}

/// A member's report on its log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Usage {
    /// The last round for which it has cut its log.
    finished: Round,
    used: u64,
    capacity: u64,
    /// Whether it has logged anything since that round began.
    has_news: bool,
    /// Whether somebody is waiting for a checkpoint.
    is_urgent: bool,
}

/// This instance's place in the rounds.
#[derive(Default)]
pub(crate) struct Rounds {
    current: AtomicU64,
    /// Pages that are dirty from before this round must be written before they leave.
    closed: AtomicU64,
    /// Shared by the cuts and coalesced writes under way, which a new generation must wait for.
    pub unfinished: Arc<tokio::sync::RwLock<()>>,
    /// The last round finished here, and the end of the log when it began.
    finished: Watched<(Round, Lsn)>,
    /// Somebody is waiting for this round, or a later one, to finish.
    awaited: AtomicU64,
}

impl Rounds {
    pub fn current(&self) -> Round {
        Round(self.current.load(Ordering::SeqCst))
    }

    pub fn is_closed(&self, dirty_since: Round) -> bool {
        dirty_since.0 < self.closed.load(Ordering::SeqCst)
    }

    pub fn enter(&self, generation: Epoch) {
        self.current.store(Round::start_of(generation).0, Ordering::SeqCst);
        self.closed.store(Round::BEFORE_ALL.0, Ordering::SeqCst);
    }
}

impl Pages {
    /// Returns once everything that this instance has logged is on disk, and cut from its log.
    pub async fn checkpoint(&self) -> Result<(), Error> {
        let (rounds, end) = (&self.0.rounds, self.log_end());
        loop {
            let current = rounds.current();
            rounds.awaited.fetch_max(current.next().0, Ordering::SeqCst);
            let (_, covered) = tokio::select! {
                biased;
                finished = rounds.finished.wait_until(|&(round, _)| round > current) => finished,
                () = self.0.membership.evicted() => return Err(Error::Evicted),
            };
            // A round notes the end of the log a moment before it becomes the current one.
            if covered >= end {
                return Ok(());
            }
        }
    }
}

/// Every member's part.
impl Instance {
    pub(crate) async fn run_checkpoints(
        self: &Arc<Self>,
        roster: &Arc<Roster>,
        dead_logs: Vec<LogSpan>,
    ) -> Result<(), Error> {
        let is_coordinator = roster.coordinator() == self.me.node;
        tokio::select! {
            biased;
            result = self.take_part(roster) => result,
            result = self.report_usage(roster) => result,
            result = self.coordinate(roster, dead_logs), if is_coordinator => result,
        }
    }

    async fn report_usage(&self, roster: &Roster) -> Result<(), Error> {
        let mut reported = None;
        loop {
            let (finished, covered) = self.rounds.finished.get();
            let log = self.redo.usage();
            let is_awaited = self.rounds.awaited.load(Ordering::SeqCst) > finished.0;
            let usage = Usage {
                finished,
                used: log.used,
                capacity: log.capacity,
                has_news: self.redo.end() > covered,
                is_urgent: is_awaited || log.waiting,
            };
            if reported.replace(usage) != Some(usage) {
                let report = Message::ToMember(ToMember::Usage(usage));
                self.post.send(roster, roster.coordinator(), report);
            }
            self.runtime.sleep(self.settings.checkpoint_tick).await;
        }
    }

    async fn take_part(self: &Arc<Self>, roster: &Arc<Roster>) -> Result<(), Error> {
        let mut round = Round::start_of(roster.generation);
        loop {
            round = round.next();
            self.await_inbox(|inbox| inbox.pace.0 == round).await;
            // In this order: whoever appended up to here had marked its pages with an earlier round.
            let covered = self.redo.end();
            self.rounds.current.store(round.0, Ordering::SeqCst);
            if !self.runtime.planted(Bug::CutLogEarly) {
                self.write_round(roster, round).await;
            }
            self.note_round_ending();
            self.tell_all(roster, ToMember::Reached(round, Stage::Written));
            self.await_inbox(|inbox| inbox.cut == round).await;
            self.cut_log(round, covered).await;
        }
    }

    async fn write_round(self: &Arc<Self>, roster: &Arc<Roster>, round: Round) {
        let batches = Arc::new(Semaphore::new(self.settings.write_batches));
        self.write_most(roster, round, &batches).await;
        if !self.runtime.planted(Bug::OverlookMovingPages) {
            self.rounds.closed.store(round.0, Ordering::SeqCst);
            // Whoever looked before the store sends under one of these locks, and so before `meet`.
            Partition::all().for_each(|partition| drop(self.holder_of(partition)));
            self.meet(roster, round, Stage::Closed).await;
        }
        if self.runtime.buggify("pages: dawdle at the close of a round") {
            self.runtime.sleep(4 * self.settings.checkpoint_tick).await;
        }
        self.write_all(self.pages_behind(round).await, round, &batches).await;
    }

    /// The writing here is only for speed: the close would be enough.
    async fn write_most(
        self: &Arc<Self>,
        roster: &Arc<Roster>,
        round: Round,
        batches: &Arc<Semaphore>,
    ) {
        let plan = self.plan_round(roster, round).await;
        self.note_round_begun().await;
        if self.runtime.buggify("pages: leave all writes to the close of a round") {
            return self.meet(roster, round, Stage::Coalesced).await;
        }
        tokio::join!(
            biased;
            self.coalesce_all(roster, round, &plan),
            self.write_at_pace(round, &plan, batches),
        );
        self.meet(roster, round, Stage::Coalesced).await;

        // What is left at the close delays those who ask for it, so leave little.
        for _ in 0..2 {
            let pages = self.pages_behind(round).await;
            if pages.len() > self.settings.write_batch_pages {
                self.write_all(pages, round, batches).await;
            }
        }
    }

    /// Writes the pages that nobody coalesces. It goes in order of page, like everyone else, so that
    /// few slip past by moving.
    async fn write_at_pace(self: &Arc<Self>, round: Round, plan: &Plan, batches: &Arc<Semaphore>) {
        for step in 0..STEPS {
            let is_last = self.inbox.read(|inbox| inbox.pace.1) == Progress::ALL;
            let mut pages = self.pages_behind(round).await;
            pages.retain(|&page| !plan.covers(page, &self.settings));
            if !is_last && !pages.is_empty() {
                let quota = pages.len().div_ceil(STEPS - step);
                pages.select_nth_unstable(quota - 1);
                pages.truncate(quota);
            }
            pages.sort_unstable();
            self.write_step(step, &pages, batches).await;
            if is_last {
                return;
            }
        }
    }

    /// Spreads `pages` over one step. Redo shares the network with them, and would wait for
    /// milliseconds behind a whole batch, so they trickle out unless they are late.
    async fn write_step(self: &Arc<Self>, step: usize, pages: &[PageId], batches: &Arc<Semaphore>) {
        let due = |part: f64| Progress::of((step as f64 + part) / STEPS as f64);
        let mut left = pages;
        while !left.is_empty() {
            let done = 1.0 - left.len() as f64 / pages.len() as f64;
            self.await_progress(due(done)).await;
            let is_late = self.inbox.read(|inbox| inbox.pace.1) >= due(done + 0.5);
            let size = if is_late { self.settings.write_batch_pages } else { TRICKLE_PAGES };
            let (batch, rest) = left.split_at(size.min(left.len()));
            self.start_writes(batch, Priority::Background, batches).await;
            if !is_late {
                self.runtime.sleep(TRICKLE_PAUSE).await;
            }
            left = rest;
        }
        self.await_progress(due(1.0)).await;
    }

    pub(crate) async fn await_progress(&self, due: Progress) {
        self.await_inbox(|inbox| inbox.pace.1 >= due).await;
    }

    pub(crate) async fn pages_behind(&self, round: Round) -> Vec<PageId> {
        let mut pages = Vec::new();
        for frames in self.cache.frames().chunks(SCAN_FRAMES) {
            pages.extend(frames.iter().filter(|it| it.is_behind(round)).filter_map(|it| it.page()));
            self.runtime.yield_now().await;
        }
        pages
    }

    /// Says that this member has reached `stage`, and waits until all have.
    async fn meet(&self, roster: &Roster, round: Round, stage: Stage) {
        self.tell_all(roster, ToMember::Reached(round, stage));
        self.await_stage(roster, round, stage).await;
    }

    async fn await_stage(&self, roster: &Roster, round: Round, stage: Stage) {
        let has_reached = |inbox: &Inbox, node| inbox.stages.get(&node) >= Some(&(round, stage));
        self.await_inbox(|inbox| roster.nodes().iter().all(|node| has_reached(inbox, node))).await;
    }

    /// The cut is a task of its own, so that a new generation waits for it instead of cancelling it.
    async fn cut_log(self: &Arc<Self>, round: Round, covered: Lsn) {
        let unfinished = self.rounds.unfinished.clone().read_owned().await;
        self.spawn(|instance| async move {
            instance.redo.durable(covered).await?;
            instance.observe(|| Event::Cut { log: instance.me, end: covered });
            instance.redo.cut(covered).await?;
            instance.counters.checkpoints.add(1);
            instance.rounds.finished.set((round, covered));
            drop(unfinished);
            Ok(())
        });
    }
}

/// When rounds begin, and how fast they go. Every round writes every dirty page, so they should be
/// rare; but they bound the redo that a recovery reads, and must end before a log is full.
struct Policy {
    target_bytes: f64,
    interval: Duration,
    duration: Duration,
}

impl Policy {
    /// A round begins at this part of the target, or of a log's capacity.
    const BEGIN_AT: f64 = 0.6;
    /// It is paced to end when this part of what was left has been used.
    const END_AT: f64 = 0.7;

    fn new(settings: &Settings, member_count: usize) -> Self {
        Self {
            target_bytes: settings.redo_target(member_count) as f64,
            interval: settings.checkpoint_interval,
            duration: settings.checkpoint_duration,
        }
    }

    fn is_due(&self, logs: &[Usage], waited: Duration) -> bool {
        let is_pressing = |log: &Usage| {
            let is_filling = log.used as f64 >= Self::BEGIN_AT * log.capacity as f64;
            log.is_urgent || log.has_news && (is_filling || waited >= self.interval)
        };
        let is_large = total(logs) >= Self::BEGIN_AT * self.target_bytes;
        logs.iter().any(is_pressing) || is_large && logs.iter().any(|log| log.has_news)
    }

    fn progress(&self, at_start: &[Usage], logs: &[Usage], elapsed: Duration) -> Progress {
        let of_log = |(before, log): (&Usage, &Usage)| {
            let room = Self::END_AT * before.capacity.saturating_sub(before.used) as f64;
            let growth = log.used.saturating_sub(before.used) as f64;
            if log.is_urgent { 1.0 } else { growth / room.max(1.0) }
        };
        let room = (1.0 - Self::BEGIN_AT) * self.target_bytes;
        let fractions = [
            elapsed.div_duration_f64(self.duration),
            (total(logs) - total(at_start)) / room,
            // Rounds that changes of membership keep cancelling must hurry in the end.
            (total(logs) - self.target_bytes) / room,
        ];
        Progress::of(at_start.iter().zip(logs).map(of_log).chain(fractions).fold(0.0, f64::max))
    }
}

fn total(logs: &[Usage]) -> f64 {
    logs.iter().map(|log| log.used as f64).sum()
}

/// The coordinator's part.
impl Instance {
    async fn coordinate(&self, roster: &Roster, mut dead_logs: Vec<LogSpan>) -> Result<(), Error> {
        let policy = Policy::new(&self.settings, roster.members.len());
        let usage = || self.inbox.read(|inbox| inbox.usage.values().copied().collect::<Vec<_>>());
        let mut round = Round::start_of(roster.generation);
        self.await_inbox(|inbox| inbox.usage.len() == roster.members.len()).await;
        loop {
            let idle_since = self.runtime.now();
            while dead_logs.is_empty() && !policy.is_due(&usage(), self.runtime.now() - idle_since)
            {
                self.runtime.sleep(self.settings.checkpoint_tick).await;
            }

            round = round.next();
            let (started, at_start) = (self.runtime.now(), usage());
            let mut progress = Progress(0);
            while progress < Progress::ALL {
                let elapsed = self.runtime.now() - started;
                progress = progress.max(policy.progress(&at_start, &usage(), elapsed));
                self.tell_all(roster, ToMember::Pace(round, progress));
                if progress < Progress::ALL {
                    self.runtime.sleep(self.settings.checkpoint_tick).await;
                }
            }
            self.finish_round(roster, round, std::mem::take(&mut dead_logs)).await?;
            let (elapsed, bytes) = (self.runtime.now() - started, total(&at_start));
            tracing::info!(bytes, ?elapsed, "finished a checkpoint");
        }
    }

    async fn finish_round(
        &self,
        roster: &Roster,
        round: Round,
        dead_logs: Vec<LogSpan>,
    ) -> Result<(), Error> {
        self.await_stage(roster, round, Stage::Written).await;
        // Once the redo is gone, a disk that comes back without these writes must be recognised.
        self.group.raise_stamp().await?;
        // Before the cut, since a log that shares its ring with older ones frees nothing until then.
        for log in dead_logs {
            self.runtime.probe("pages: a dead log was retired");
            self.observe(|| Event::Cut { log: log.member, end: log.end });
            self.persist(|| self.redo.retire(log.member)).await?;
        }
        self.tell_all(roster, ToMember::Cut(round));
        self.await_inbox(|inbox| inbox.usage.values().all(|usage| usage.finished == round)).await;
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    fn policy() -> Policy {
        Policy { target_bytes: 1000.0, interval: 100 * SECOND, duration: 10 * SECOND }
    }

    fn log(used: u64, capacity: u64) -> Usage {
        Usage { used, capacity, has_news: used > 0, ..Usage::default() }
    }

    #[test]
    fn a_round_is_due_by_volume_by_a_filling_log_or_by_age() {
        assert!(!policy().is_due(&[log(290, 9000), log(290, 9000)], SECOND));
        assert!(policy().is_due(&[log(310, 9000), log(310, 9000)], SECOND));
        assert!(policy().is_due(&[log(0, 100), log(61, 100)], SECOND));
        assert!(policy().is_due(&[log(1, 9000)], 100 * SECOND));
        assert!(!policy().is_due(&[log(0, 9000)], 100 * SECOND));
    }

    #[test]
    fn a_round_ends_before_the_target_or_a_log_is_reached() {
        let progress = |before, after| policy().progress(&[before], &[after], Duration::ZERO);
        assert_eq!(progress(log(600, 9000), log(800, 9000)), Progress(5000));
        assert_eq!(progress(log(600, 9000), log(1000, 9000)), Progress::ALL);
        assert_eq!(progress(log(60, 100), log(90, 100)), Progress::ALL);
        assert_eq!(progress(log(1, 100), Usage { is_urgent: true, ..log(1, 100) }), Progress::ALL);
    }
}
