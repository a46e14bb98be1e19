//! Group commit: the task that turns appended records into frames, and answers into acknowledgements.

use std::convert::Infallible;
use std::future::pending;
use std::ops::Range;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use bytes::Bytes;
use conclave_cluster::{Membership, VoteSlot};
use conclave_runtime::{Bug, Instant};
use conclave_storage::Priority;
use conclave_types::BLOCK_SIZE;
use futures::StreamExt;
use futures::stream::FuturesUnordered;

use crate::Error;
use crate::ahead::{self, Ahead};
use crate::backlog::Backlog;
use crate::frame::{self, Stretch};
use crate::log::{Log, Progress};
use crate::pacing::Pacer;
use crate::packing::Packing;
use crate::queue::{LOOK_INTERVAL, Queue};
use crate::quorum::{Quorum, VoteLayout};
use crate::register::Cut;
use crate::ring::Places;

/// The most blocks that may be on their way to being durable, and the most that one vote disk may lack. Neither
/// is more than a quarter of the ring.
const WINDOW_BLOCKS: u64 = 2048;
const QUEUE_BLOCKS: u64 = 16384;

/// Writes until the member is evicted. The log closes when this ends, or is dropped.
pub(crate) fn run(
    log: Arc<Log>,
    membership: Membership,
    opening: Cut,
    quorum: Quorum,
) -> impl Future<Output = ()> {
    let mut writer = Writer {
        pacer: Pacer::default(),
        packing: Packing::default(),
        backlog: Backlog::new(opening.boundary.block),
        quorum,
        queues: Vec::new(),
        busy: Vec::new(),
        vote_layout: opening.vote_layout,
        settled: opening.boundary.block,
        membership: membership.clone(),
        log,
    };
    writer.make_queues();
    async move {
        tokio::select! {
            biased;
            Err(error) = writer.write_for_ever() => {
                assert_eq!(error, Error::Evicted, "the redo log cannot be written");
            }
            _ = membership.evicted() => {}
        }
    }
}

struct Writer {
    log: Arc<Log>,
    membership: Membership,
    pacer: Pacer,
    packing: Packing,
    backlog: Backlog,
    quorum: Quorum,
    /// One for each vote slot that is online.
    queues: Vec<Queue>,
    /// For each job that is under way, its vote slot as it was at the beginning.
    busy: Vec<VoteSlot>,
    /// Of the last frame.
    vote_layout: VoteLayout,
    /// Every queue has had the blocks before this one answered.
    settled: u64,
}

enum Next {
    /// And whether nothing has been appended for a while.
    Take(Stretch, bool),
    /// Something is waiting, and will be due then.
    WaitUntil(Instant),
    /// For an append, or for a write to end.
    Wait,
}

/// A write to one vote slot.
struct Job {
    vote_slot: VoteSlot,
    numbers: Range<u64>,
    contents: Contents,
}

#[derive(Clone)]
enum Contents {
    Blocks(Bytes),
    Fillers { reach: u64 },
}

impl Writer {
    async fn write_for_ever(&mut self) -> Result<Infallible, Error> {
        let log = self.log.clone();
        let mut jobs = FuturesUnordered::new();
        let mut next_quorum = pin!(log.ring.quorum_after(self.quorum.epoch));
        let mut next_look = pin!(log.runtime.sleep(LOOK_INTERVAL));
        let mut timer_fired = false;
        loop {
            if log.runtime.planted(Bug("WriterSleeps")) && jobs.is_empty() {
                log.waits_for_disks.store(false, Ordering::SeqCst);
                return pending().await;
            }
            let take_at = self.take_from_tail(log.runtime.now(), std::mem::take(&mut timer_fired));
            self.make_frames();
            self.begin_jobs(|job| jobs.push(perform(&log, job)));
            log.waits_for_disks
                .store(!jobs.is_empty() || self.backlog.awaited() > 0, Ordering::SeqCst);
            let timer = async {
                match take_at {
                    Some(due) => log.runtime.sleep_until(due).await,
                    None => pending().await,
                }
            };
            tokio::select! {
                biased;
                Some(job) = jobs.next() => self.end_job(job?),
                packed = self.packing.progress() => packed?,
                quorum = &mut next_quorum => {
                    self.quorum = quorum?;
                    next_quorum.set(log.ring.quorum_after(self.quorum.epoch));
                    self.make_queues();
                    self.acknowledge();
                }
                () = &mut next_look, if self.settled < self.backlog.durable => {
                    next_look.set(log.runtime.sleep(LOOK_INTERVAL));
                    self.give_up_laggards();
                }
                () = log.work.notified() => {}
                () = timer => timer_fired = true,
            }
        }
    }

    /// A vote slot that comes online is sent all that is not yet durable. It gets the rest from `repair`.
    fn make_queues(&mut self) {
        let Self { log, quorum, queues, backlog, .. } = self;
        let lead = log.settings.fillers_ahead_bytes / BLOCK_SIZE as u64;
        queues.retain(|queue| quorum.vote_slots.contains(&queue.vote_slot));
        for vote_slot in quorum.online_vote_slots() {
            if queues.iter().all(|queue| queue.vote_slot != vote_slot) {
                let ahead = Ahead::new(backlog.durable, log.ring.blocks, lead);
                queues.push(Queue::new(vote_slot, backlog.durable, ahead));
            }
        }
        self.tell_progress();
    }

    fn tell_progress(&self) {
        let filled = self.queues.iter().map(|queue| queue.ahead.filled).min().unwrap_or(0);
        let (epoch, queued_from) = (self.quorum.epoch, self.backlog.durable);
        self.log.progress.set(Progress { settled: self.settled, filled, epoch, queued_from });
    }

    /// Has what is due packed. Returns when more will be, if only time is wanting.
    fn take_from_tail(&mut self, now: Instant, timer_fired: bool) -> Option<Instant> {
        loop {
            let (stretch, is_quiet) = match self.next(now) {
                Next::Take(stretch, is_quiet) => (stretch, is_quiet),
                Next::WaitUntil(due) => return Some(due),
                Next::Wait => return None,
            };
            self.pacer.begin(now, self.log.write_interval(), timer_fired && is_quiet);
            self.packing.begin(&self.log.runtime, stretch, self.membership.view().level);
        }
    }

    /// Moves what has been packed to the backlog.
    fn make_frames(&mut self) {
        while let Some(packed) = self.packing.take() {
            let (stretch, log) = (&packed.stretch, (self.log.ring.format, self.log.me));
            self.vote_layout = self.quorum.vote_layout();
            let Backlog { end, durable, .. } = self.backlog;
            let (frame, blocks) = packed.frame(log, end, self.vote_layout, durable);
            assert!(
                frame.end().block < self.log.free_end(),
                "redo invariant 5: {frame:?} is not free"
            );
            if self.log.runtime.planted(Bug("AcknowledgeBeforeDurable")) {
                self.log.acknowledge(stretch.last_end.unwrap_or_default());
            }
            self.backlog.push(frame, blocks, stretch.last_end);
        }
    }

    fn next(&self, now: Instant) -> Next {
        let (log, awaited) = (&self.log, self.backlog.awaited() + self.packing.len());
        let (limit, end) = (self.limit(), self.backlog.end + self.packing.blocks);
        // What is being packed will name the vote slots as they are then.
        let is_reseated =
            self.packing.len() == 0 && self.quorum.has_changed_since(self.vote_layout);
        let mut appended = log.appended.lock();
        appended.untouched = end;
        let limit = limit.min(appended.held_at.unwrap_or(u64::MAX));
        let room = limit.saturating_sub(end) as usize;
        if room == 0 || awaited >= self.writes_max() {
            log.intake.wake_writer_from(None);
            return Next::Wait;
        }
        let (due, blocks) = (self.pacer.due(log.write_interval()), log.intake.blocks());
        let is_due = match blocks {
            // An empty frame tells a sealer that the vote slots are as they are now.
            0 => is_reseated && log.open_empty_block(),
            _ => {
                blocks > log.write_blocks()
                    || now >= due
                    || appended.is_hurried
                    || (appended.is_due_when_idle && awaited == 0)
            }
        };
        if is_due {
            // A record that has just come has paid for a block of its own.
            let most = if blocks == 0 { 0 } else { room.min(log.write_blocks()) };
            let stretch = appended.tail.take(&log.intake, most);
            appended.taken += frame::blocks_of(stretch.bytes.len());
            (appended.is_hurried, appended.is_due_when_idle) = (false, false);
            appended.untouched += frame::blocks_of(stretch.bytes.len());
            return Next::Take(stretch, log.intake.quiet_for(now) > log.write_interval() / 3);
        }
        // With nothing waiting there is no timer, so even an early append must wake this task.
        log.intake.wake_writer_from(Some(if blocks == 0 { Instant::default() } else { due }));
        if log.intake.blocks() > if blocks == 0 { 0 } else { log.write_blocks() } {
            log.work.notify_one();
        }
        if blocks == 0 { Next::Wait } else { Next::WaitUntil(due) }
    }

    /// The blocks before this one may be made.
    fn limit(&self) -> u64 {
        let window = self.backlog.durable + self.queue_blocks().min(WINDOW_BLOCKS);
        window.min(self.settled + self.queue_blocks())
    }

    fn queue_blocks(&self) -> u64 {
        (self.log.ring.blocks / 4).min(QUEUE_BLOCKS)
    }

    fn writes_max(&self) -> usize {
        self.log.settings.writes_in_flight.max(1)
    }

    fn begin_jobs(&mut self, mut begin: impl FnMut(Job)) {
        let (end, free_end) = (self.backlog.end, self.log.free_end());
        let (blocks_max, writes_max) = (self.log.write_blocks() as u64, self.writes_max());
        let turn = self.queues.iter().min_by_key(|queue| queue.ahead.rank()).map(|it| it.vote_slot);
        for queue in &mut self.queues {
            let vote_slot = queue.vote_slot;
            // A write from before the disk left could land on top of a new one.
            if self.busy.iter().any(|other| other.disk == vote_slot.disk && *other != vote_slot) {
                continue;
            }
            let mut begin = |numbers, contents| {
                self.busy.push(vote_slot);
                begin(Job { vote_slot, numbers, contents });
            };
            while let Some(numbers) = queue.begin(end, blocks_max, writes_max) {
                begin(numbers.clone(), Contents::Blocks(self.backlog.blocks(numbers)));
            }
            if let Some(numbers) = queue.ahead.begin(end, free_end, turn == Some(vote_slot)) {
                let reach = queue.ahead.reach(numbers.end);
                begin(numbers, Contents::Fillers { reach });
            }
        }
    }

    fn end_job(&mut self, (Job { vote_slot, numbers, contents }, is_done): (Job, bool)) {
        let index = self.busy.iter().position(|it| *it == vote_slot).expect("it was begun");
        self.busy.swap_remove(index);
        // A job fails only if its vote slot has changed, and then its queue is about to go.
        let Some(queue) = self.queues.iter_mut().find(|it| it.vote_slot == vote_slot && is_done)
        else {
            return;
        };
        if let Contents::Blocks(_) = contents {
            queue.finish(numbers.end);
            self.acknowledge();
        } else {
            queue.ahead.finish(numbers.end);
            self.tell_progress();
        }
    }

    /// Reports what is durable, and forgets what every vote slot has.
    fn acknowledge(&mut self) {
        let Self { log, quorum, queues, backlog, pacer, .. } = self;
        let is_durable =
            |frame: &frame::Frame| {
                let has = |queue: &&Queue| queue.answered >= frame.end().block;
                quorum.is_durable(quorum.those(|vote_slot| {
                    queues.iter().filter(has).any(|it| it.vote_slot == *vote_slot)
                }))
            };
        while let Some((frame, last_end)) = backlog.advance(is_durable) {
            log.note_durable(&frame, last_end);
            pacer.finish(log.runtime.now());
        }
        let settled = queues.iter().map(|queue| queue.answered).fold(backlog.durable, u64::min);
        if std::mem::replace(&mut self.settled, settled) != settled {
            backlog.trim(settled);
            self.tell_progress();
        }
    }

    /// The log is durable without them, so enough others are online.
    fn give_up_laggards(&mut self) {
        let (Backlog { end, durable, .. }, most) = (&self.backlog, self.queue_blocks());
        for queue in &mut self.queues {
            if queue.answered + 1 < *durable {
                self.log.runtime.probe("redo: a log has gone on without a vote disk");
            }
            if queue.look(*durable, queue.answered + most / 2 <= *end) {
                self.log.runtime.probe("redo: a vote disk lags too far");
                self.log.ring.group.report_lagging(queue.vote_slot.disk);
            }
        }
    }
}

impl Drop for Writer {
    fn drop(&mut self) {
        self.log.close();
    }
}

/// Returns the job, and whether it was done.
async fn perform(log: &Log, job: Job) -> Result<(Job, bool), Error> {
    let (ring, numbers) = (&log.ring, job.numbers.clone());
    let is_done = match job.contents.clone() {
        Contents::Blocks(blocks) => {
            ring.write(job.vote_slot, Places::Log(numbers), blocks, Priority::Redo).await?
        }
        Contents::Fillers { reach } => {
            Box::pin(ahead::fill(ring, (log.me, job.vote_slot), numbers, reach)).await?
        }
    };
    Ok((job, is_done))
}
