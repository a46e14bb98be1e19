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
//! is being read. But one that a mere join has cut short is *resumed*: the next round has the old one
//! for its *horizon*, writes only the pages that are dirty from before that, and cuts the logs where
//! they ended then. A member that noted no end then cuts nothing. Departures could still put off every
//! recovery and every round, but `setbacks` sees to it that they cease.

mod coordinator;
mod inbox;
mod setbacks;
mod slack;
mod unfollowed;

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use conclave_cluster::{Awaited, JobKind};
use conclave_redo::{LogSpan, Lsn, Redo};
use conclave_runtime::{Bug, Instant, Watched};
use conclave_storage::Priority;
use conclave_types::{Epoch, Member, NodeId};
use parking_lot::Mutex;
use tokio::sync::Semaphore;

use crate::cache::{BufferCache, Round};
use crate::checkpoint::inbox::Inbox;
use crate::checkpoint::setbacks::Setbacks;
use crate::context::Context;
use crate::disk::PageWriter;
use crate::error::Error;
use crate::event::Event;
use crate::locks::Locks;
use crate::page::PageId;
use crate::peers::meeting::await_members;
use crate::peers::message::{Message, Post, ToCheckpointer};
use crate::peers::report::{Progress, Stage, Usage};
use crate::peers::roster::{NodeSet, Roster};
use crate::warm_spare::WarmSpare;

/// How often in a round a member looks afresh at which pages it has, since they move.
const STEPS: usize = 32;
/// While a round is on time, it writes this many pages and then pauses.
/// Each such write costs a mark on every vote disk and three flushes of each mirror, so it fills two of their batches.
const TRICKLE_PAGES: usize = 2 * conclave_storage::WHOLE_BATCH_BLOCKS;
const TRICKLE_PAUSE_MIN: Duration = Duration::from_micros(500);
/// A round that is late may have so many times the usual batches in flight. Neighbours share a pair of disks.
const BREADTH: usize = 4;
/// One that is so many steps behind holds new work back if it must. With half of the log in use, it also goes before merges.
const FAR_BEHIND_STEPS: f64 = 2.0;

/// Beyond this part of what a log may use, no round waits for a disk that is far slower than its mirror.
const NEARLY_FULL: f64 = 0.75;

/// The pace comes once in each `tick`. What it has made due is spread over the next, or logs would queue behind a burst in each.
fn trickle_pause(due_pages: usize, tick: Duration) -> Duration {
    (tick / (due_pages / TRICKLE_PAGES + 2) as u32).max(TRICKLE_PAUSE_MIN)
}

/// A round that has begun here, and has not ended.
struct OpenRound {
    round: Round,
    began: Instant,
    /// The end of this member's log then.
    covered: Lsn,
    /// Those whose logs had been recovered by then.
    dead: Vec<Member>,
}

pub(crate) struct Checkpointer {
    context: Context,
    cache: Arc<BufferCache>,
    redo: Redo,
    post: Arc<Post>,
    locks: Arc<Locks>,
    writer: Arc<PageWriter>,
    warm_spare: Arc<WarmSpare>,
    inbox: Watched<Inbox>,
    open_round: Mutex<Option<OpenRound>>,
    /// Shared by the cuts under way, which a new generation must wait for.
    unfinished: Arc<tokio::sync::RwLock<()>>,
    /// Where the latest of those cuts is. It is durable, and is set before the cut begins.
    pub cutting: Watched<Lsn>,
    /// The last round finished here, and the end of the log when it began.
    finished: Watched<(Round, Lsn)>,
    /// Somebody is waiting for this round, or a later one, to finish.
    awaited: AtomicU64,
    /// While this member is far behind in a round, or waits for its end: what its count of written pages has to reach.
    late_goal: Mutex<Option<u64>>,
    setbacks: Mutex<Setbacks>,
}

impl Checkpointer {
    pub fn new(
        context: &Context,
        cache: &Arc<BufferCache>,
        redo: &Redo,
        post: &Arc<Post>,
        locks: &Arc<Locks>,
        writer: &Arc<PageWriter>,
        warm_spare: &Arc<WarmSpare>,
    ) -> Arc<Self> {
        let (inbox, unfinished, finished, awaited) = Default::default();
        Arc::new(Self {
            context: context.clone(),
            cache: cache.clone(),
            redo: redo.clone(),
            post: post.clone(),
            locks: locks.clone(),
            writer: writer.clone(),
            warm_spare: warm_spare.clone(),
            inbox,
            open_round: Mutex::default(),
            unfinished,
            cutting: Watched::default(),
            finished,
            awaited,
            late_goal: Mutex::default(),
            setbacks: Mutex::default(),
        })
    }

    pub fn adopt(&self, generation: Epoch, has_long_recovery: bool) {
        self.inbox.set(Inbox { generation, ..Inbox::default() });
        self.cache.begin_round(Round::start_of(generation));
        *self.late_goal.lock() = None;
        let is_log_full = self.redo.usage().waiting;
        self.setbacks.lock().generation_began(&self.context, is_log_full, has_long_recovery);
    }

    pub fn note_dead_logs(&self, dead_logs: &[LogSpan]) {
        self.setbacks.lock().recovery_began(&self.context, dead_logs);
    }

    /// Has `setbacks` protect a recovery or a round for as long as its count moves.
    pub fn look_at_progress(&self) {
        self.setbacks.lock().look_at_progress(&self.context);
    }

    pub fn late_pages(&self) -> Option<u64> {
        self.late_goal.lock().map(|goal| goal.saturating_sub(self.pages_written()))
    }

    fn pages_written(&self) -> u64 {
        self.context.counters.read().pages_written
    }

    pub fn receive(&self, generation: Epoch, from: NodeId, message: ToCheckpointer) {
        self.inbox.update(|inbox| {
            if inbox.generation == generation {
                inbox.note(from, message);
            }
        });
    }

    /// This member's log, once the cuts of earlier generations have ended.
    pub async fn settled_log(&self) -> LogSpan {
        let _all_finished = self.unfinished.write().await;
        self.redo.span()
    }

    fn tell_all(&self, roster: &Roster, message: ToCheckpointer) {
        self.post.broadcast(roster, Message::ToCheckpointer(message));
    }

    async fn await_inbox(&self, mut condition: impl FnMut(&Inbox) -> bool) {
        self.inbox.wait_for(|inbox| condition(inbox).then_some(())).await;
    }

    pub async fn checkpoint(&self) -> Result<(), Error> {
        let end = self.redo.end();
        loop {
            let current = self.cache.round();
            self.awaited.fetch_max(current.next().0, Ordering::SeqCst);
            let (_, covered) = tokio::select! {
                biased;
                finished = self.finished.wait_until(|&(round, _)| round > current) => finished,
                () = self.context.membership.evicted() => return Err(Error::Evicted),
            };
            // A round notes the end of the log a moment before it becomes the current one.
            if covered >= end {
                return Ok(());
            }
        }
    }
}

/// Every member's part.
impl Checkpointer {
    pub async fn run(
        self: &Arc<Self>,
        roster: &Arc<Roster>,
        dead_logs: Vec<LogSpan>,
    ) -> Result<(), Error> {
        let is_coordinator = roster.coordinator() == self.context.me.node;
        let dead = Vec::from_iter(dead_logs.iter().map(|log| log.member));
        self.setbacks.lock().recovery_ended(&self.context);
        tokio::select! {
            biased;
            result = self.take_part(roster, &dead) => result,
            result = self.report_usage(roster) => result,
            result = self.coordinate(roster, dead_logs), if is_coordinator => result,
        }
    }

    async fn report_usage(&self, roster: &Roster) -> Result<(), Error> {
        let (mut reported, mut count) = (None, unfollowed::Count::default());
        let (mut slack, tick) = (slack::Slack::default(), self.context.settings.checkpoint_tick);
        loop {
            let shortened = self.shortened_capacity(&mut count, roster.members.len()).await;
            let (finished, covered) = self.finished.get();
            let log = self.redo.usage();
            let usable = slack.usable((log.used, log.capacity), tick);
            if log.waiting || log.used as f64 >= NEARLY_FULL * usable as f64 {
                self.writer.file().group().give_up_laggards();
            }
            let is_awaited = self.awaited.load(Ordering::SeqCst) > finished.0;
            let usage = Usage {
                finished,
                used: log.used,
                capacity: usable.min(shortened.unwrap_or(u64::MAX)),
                has_news: self.redo.end() > covered,
                is_urgent: is_awaited || log.waiting || self.setbacks.lock().keeps_newcomers_out(),
            };
            if reported.replace(usage) != Some(usage) {
                let report = Message::ToCheckpointer(ToCheckpointer::Usage(usage));
                self.post.send(roster, roster.coordinator(), report);
            }
            self.context.runtime.sleep(tick).await;
        }
    }

    async fn take_part(
        self: &Arc<Self>,
        roster: &Arc<Roster>,
        dead: &[Member],
    ) -> Result<(), Error> {
        let mut round = Round::start_of(roster.generation);
        loop {
            round = round.next();
            self.await_inbox(|inbox| inbox.pace.0 == round).await;
            let Context { membership, checkpoint, .. } = &self.context;
            let _watch = membership.watch_job(JobKind::Checkpoint, checkpoint);
            if self.context.runtime.planted(Bug("CheckpointSleeps")) {
                return std::future::pending().await;
            }
            let horizon = self.inbox.read(|inbox| inbox.horizon);
            let covered = self.begin_round(round, horizon, dead);
            if !self.context.runtime.planted(Bug("CutLogEarly")) {
                self.write_round(roster, round, horizon).await;
            }
            self.tell_all(roster, ToCheckpointer::Reached(round, Stage::Written));
            self.await_cut(roster, round).await;
            *self.open_round.lock() = None;
            *self.late_goal.lock() = None;
            self.cut_log(round, covered).await;
        }
    }

    /// Returns how far the log can be cut once no page is dirty from before `horizon`.
    fn begin_round(&self, round: Round, horizon: Round, dead: &[Member]) -> Lsn {
        // In this order: whoever appended up to here had marked its pages with an earlier round.
        let covered = self.redo.end();
        self.cache.begin_round(round);
        let mut open = self.open_round.lock();
        if horizon == round {
            let began = self.context.runtime.now();
            *open = Some(OpenRound { round, began, covered, dead: dead.to_vec() });
        }
        let noted = open.as_ref().filter(|open| open.round == horizon);
        noted.map_or_else(|| self.finished.get().1, |open| open.covered)
    }

    async fn write_round(self: &Arc<Self>, roster: &Arc<Roster>, round: Round, horizon: Round) {
        let batches = Arc::new(Semaphore::new(BREADTH * self.context.settings.write_batches));
        self.write_most(roster, round, horizon, &batches).await;
        if !self.context.runtime.planted(Bug("OverlookMovingPages")) {
            self.locks.close_round(horizon);
            self.meet(roster, round, Stage::Closed).await;
        }
        if self.context.runtime.buggify("pages: dawdle at the close of a round") {
            self.context.runtime.sleep(4 * self.context.settings.checkpoint_tick).await;
        }
        self.writer.write_all(self.cache.pages_behind(horizon).await, horizon, &batches).await;
    }

    /// The writing here is only for speed: the close would be enough.
    async fn write_most(
        self: &Arc<Self>,
        roster: &Arc<Roster>,
        round: Round,
        horizon: Round,
        batches: &Arc<Semaphore>,
    ) {
        self.meet(roster, round, Stage::Begun).await;
        if self.context.runtime.buggify("pages: leave all writes to the close of a round") {
            let _waiting = self.context.checkpoint.wait(Awaited::Turn);
            return self.meet(roster, round, Stage::Paced).await;
        }
        self.write_at_pace(horizon, batches).await;
        *self.late_goal.lock() = Some(0);
        self.meet(roster, round, Stage::Paced).await;

        // What is left at the close delays those who ask for it, so leave little.
        for _ in 0..2 {
            let pages = self.cache.pages_behind(horizon).await;
            if pages.len() > self.context.settings.write_batch_pages {
                self.writer.write_all(pages, horizon, batches).await;
            }
        }
    }

    /// It goes in order of page, like everyone else, so that few slip past by moving.
    async fn write_at_pace(self: &Arc<Self>, horizon: Round, batches: &Arc<Semaphore>) {
        for step in 0..STEPS {
            let is_last = self.inbox.read(|inbox| inbox.pace.1) == Progress::ALL;
            let mut pages = self.cache.pages_behind(horizon).await;
            let goal = self.pages_written() + pages.len() as u64;
            if !is_last && !pages.is_empty() {
                let quota = pages.len().div_ceil(STEPS - step);
                pages.select_nth_unstable(quota - 1);
                pages.truncate(quota);
            }
            pages.sort_unstable();
            self.write_step((step, goal), &pages, batches).await;
            if is_last {
                return;
            }
        }
    }

    /// Spreads `pages` over one step. Redo shares the network with them, and would wait for
    /// milliseconds behind a whole batch, so they trickle out unless they are late.
    async fn write_step(
        self: &Arc<Self>,
        (step, goal): (usize, u64),
        pages: &[PageId],
        batches: &Arc<Semaphore>,
    ) {
        let due = |part: f64| Progress::of((step as f64 + part) / STEPS as f64);
        let mut left = pages;
        while !left.is_empty() {
            let done = 1.0 - left.len() as f64 / pages.len() as f64;
            self.await_progress(due(done)).await;
            let (pace, log) = (self.inbox.read(|inbox| inbox.pace.1), self.redo.usage());
            let (is_late, is_far_behind) =
                (pace >= due(done + 0.5), pace >= due(done + FAR_BEHIND_STEPS));
            *self.late_goal.lock() = is_far_behind.then_some(goal);
            let priority = match is_far_behind && log.used >= log.capacity / 2 {
                true => Priority::Eviction,
                false => Priority::Background,
            };
            let size =
                if is_late { self.context.settings.write_batch_pages } else { TRICKLE_PAGES };
            let (batch, rest) = left.split_at(size.min(left.len()));
            self.writer.start_writes(batch, priority, batches).await;
            if !is_late {
                let ahead = usize::from(pace.0.saturating_sub(due(done).0));
                let due_pages = ahead * STEPS * pages.len() / usize::from(Progress::ALL.0);
                let pause = trickle_pause(due_pages, self.context.settings.checkpoint_tick);
                self.context.runtime.sleep(pause).await;
            }
            left = rest;
        }
        self.await_progress(due(1.0)).await;
    }

    async fn await_progress(&self, due: Progress) {
        let _waiting = self.context.checkpoint.wait(Awaited::Turn);
        self.await_inbox(|inbox| inbox.pace.1 >= due).await;
    }

    /// Says that this member has reached `stage`, and waits until all have.
    async fn meet(&self, roster: &Roster, round: Round, stage: Stage) {
        self.tell_all(roster, ToCheckpointer::Reached(round, stage));
        let missing = |inbox: &Inbox| inbox.short_of(roster, round, stage);
        await_members(&self.context.checkpoint, &self.inbox, missing).await;
    }

    async fn await_cut(&self, roster: &Roster, round: Round) {
        let missing = |inbox: &Inbox| match inbox.short_of(roster, round, Stage::Written) {
            _ if inbox.cut == round => NodeSet::default(),
            writers if writers.is_empty() => NodeSet::of(roster.coordinator()),
            writers => writers,
        };
        await_members(&self.context.checkpoint, &self.inbox, missing).await;
    }

    /// For the steps at a round's end, which only the disks can hold up.
    fn watch_ending(&self, awaited: Awaited) -> impl Send + use<> {
        let job = Default::default();
        (self.context.membership.watch_job(JobKind::Checkpoint, &job), job.wait(awaited))
    }

    /// The cut is a task of its own, so that a new generation waits for it instead of cancelling it.
    async fn cut_log(self: &Arc<Self>, round: Round, covered: Lsn) {
        let unfinished = self.unfinished.clone().read_owned().await;
        let checkpointer = self.clone();
        self.context.spawn(async move {
            let _watch = checkpointer.watch_ending(Awaited::Logs);
            checkpointer.redo.durable(covered).await?;
            checkpointer.cutting.update(|cutting| *cutting = covered.max(*cutting));
            checkpointer
                .context
                .observe(|| Event::Cut { log: checkpointer.context.me, end: covered });
            checkpointer.redo.cut(covered).await?;
            checkpointer.context.counters.checkpoints.add(1);
            checkpointer.finished.set((round, covered));
            checkpointer.setbacks.lock().round_ended(&checkpointer.context);
            drop(unfinished);
            Ok(())
        });
    }
}
