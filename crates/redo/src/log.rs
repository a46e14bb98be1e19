//! A member's own log: room in it, appending to it, waiting for it and cutting it.
//!
//! No two of the synchronous locks here are ever held together. The writer takes the tail's lanes under `appended`.

use std::future::poll_fn;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering};
use std::task::{Poll, Waker};
use std::time::Duration;

use conclave_cluster::{Evicted, Membership};
use conclave_runtime::{Runtime, Watched};
use conclave_types::{BLOCK_SIZE, Epoch, Member};
use crossbeam_utils::CachePadded;
use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::directory::Sealed;
use crate::frame::{FRAME_BLOCKS_MAX, Frame};
use crate::quorum::VoteLayout;
use crate::register::{Cut, CutMark, Version};
use crate::ring::Ring;
use crate::room::{FreeBlocks, Reservation};
use crate::space::Space;
use crate::tail::{self, Intake, Tail, blocks_for};
use crate::{Error, LogSpan, Lsn, Settings, writer};

/// Those who wait for pressure look again each time the log passes one of this many points a lap.
const PRESSURE_STEPS: u64 = 64;

/// How full a node's ring is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Usage {
    /// In unpacked bytes, and counting the room of the unretired logs of the node's earlier lives.
    pub used: u64,
    /// From the ring's size to twice that, by how well its redo packs.
    pub capacity: u64,
    /// Whether someone waits for room that only a cut or a retirement can make.
    pub waiting: bool,
    /// How many group commits this log has made.
    pub writes: u64,
}

pub(crate) struct Log {
    pub(crate) runtime: Runtime,
    pub(crate) me: Member,
    pub(crate) ring: Ring,
    pub(crate) settings: Settings,
    /// The blocks below `Space::limit` that are neither opened nor reserved.
    room: FreeBlocks,
    space: CachePadded<Mutex<Space>>,
    pub(crate) intake: Intake,
    pub(crate) appended: CachePadded<Mutex<Appended>>,
    /// Wakes the writer.
    pub(crate) work: Notify,
    durable: AtomicU64,
    /// `None` once the log is closed. `durable` changes only under this lock.
    waiters: Mutex<Option<Vec<(Lsn, Waker)>>>,
    busy_logs: AtomicUsize,
    /// Whether the writer has a write under way, or lacks the vote disks for one.
    pub(crate) waits_for_disks: AtomicBool,
    pressure: Notify,
    pub(crate) progress: Watched<Progress>,
    /// Every vote slot that was online in this vote layout has been given all that is needed.
    pub(crate) refilled: Watched<VoteLayout>,
    /// But for some blocks before this one, which the refill could not give them.
    pub(crate) gaps_end: Watched<u64>,
    /// How many wait for the refill, and so hurry it.
    pub(crate) refill_waiters: AtomicUsize,
    /// The online vote slots of this vote layout were seen to have all that is needed before this block.
    pub(crate) whole: tokio::sync::Mutex<(VoteLayout, u64)>,
    /// Held while a piece of the ring is repaired.
    pub(crate) repairing: tokio::sync::Mutex<()>,
    /// As it was last written. It is held while it is written, so that two such writes are never in flight.
    cut_mark: Arc<tokio::sync::Mutex<CutMark>>,
}

/// What the writer tells those who repair the ring.
#[derive(Clone, Copy, Default)]
pub(crate) struct Progress {
    /// No block before this one is in the queue of any vote slot.
    pub(crate) settled: u64,
    /// On every online vote slot, the places of the blocks before this one have held something sound.
    pub(crate) filled: u64,
    /// Of the writer's view.
    pub(crate) epoch: Epoch,
    /// The vote slots that are online in that view are sent the blocks from this one on, at the least.
    pub(crate) queued_from: u64,
}

pub(crate) struct Appended {
    pub(crate) tail: Tail,
    /// The number of the tail's first block, if this log had packed nothing.
    pub(crate) taken: u64,
    /// No frame has this block yet, or a later one.
    pub(crate) untouched: u64,
    /// The place of this block is being repaired, so the log must stop short of it.
    pub(crate) held_at: Option<u64>,
    /// What is in the tail should not wait for the pace.
    pub is_hurried: bool,
    /// It should wait only for the writes in flight.
    pub is_due_when_idle: bool,
}

impl Log {
    pub(crate) fn start(
        membership: &Membership,
        ring: Ring,
        (opening, predecessors): (Cut, Vec<Sealed>),
        settings: Settings,
    ) -> Result<Arc<Self>, Error> {
        let (first, quorum) = (opening.boundary.block, ring.quorum()?);
        assert!(
            quorum.vote_layout() >= opening.vote_layout,
            "redo invariant 3: a writer's view goes back"
        );
        let me = membership.me();
        // The first write was that of the control node, perhaps in this very epoch.
        let version = Version { vote_layout: opening.vote_layout, writes: 1 };
        let mark = CutMark { version, incarnation: me.incarnation, cut: opening };
        let log = Arc::new(Self {
            runtime: ring.runtime.clone(),
            me,
            space: Mutex::new(Space::new(ring.blocks, opening, predecessors)).into(),
            ring,
            settings,
            room: FreeBlocks::new(),
            intake: Intake::new(opening.position),
            appended: CachePadded::new(Mutex::new(Appended {
                tail: Tail::new(opening.position),
                taken: first,
                untouched: first,
                held_at: None,
                is_hurried: false,
                is_due_when_idle: false,
            })),
            work: Notify::new(),
            durable: AtomicU64::new(opening.position.0),
            waiters: Mutex::new(Some(Vec::new())),
            busy_logs: AtomicUsize::new(0),
            waits_for_disks: AtomicBool::new(false),
            pressure: Notify::new(),
            progress: Watched::new(Progress { settled: first, ..Progress::default() }),
            refilled: Watched::default(),
            gaps_end: Watched::default(),
            refill_waiters: AtomicUsize::new(0),
            whole: tokio::sync::Mutex::default(),
            repairing: tokio::sync::Mutex::default(),
            cut_mark: Arc::new(mark.into()),
        });
        log.change_space(|_| {});
        log.runtime.urgent().spawn(writer::run(log.clone(), membership.clone(), opening, quorum));
        log.runtime.spawn(log.clone().refill_after_changes());
        Ok(log)
    }

    /// A quarter of the ring, so that a record fits beside what a checkpoint in progress must keep.
    pub(crate) fn record_limit(&self) -> usize {
        let blocks = (self.ring.blocks / 4).min(self.buffer_blocks() / 2);
        (blocks as usize * BLOCK_SIZE).min(u32::MAX as usize)
    }

    pub(crate) fn write_blocks(&self) -> usize {
        (self.settings.write_bytes / BLOCK_SIZE).clamp(1, FRAME_BLOCKS_MAX)
    }

    fn buffer_blocks(&self) -> u64 {
        (self.settings.buffer_bytes.min(tail::BYTES_MAX) / BLOCK_SIZE as u64).max(4)
    }

    pub(crate) fn try_reserve(&self, bytes: usize) -> Option<Reservation> {
        self.room.try_reserve((bytes <= self.record_limit()).then(|| blocks_for(bytes))?, bytes)
    }

    pub(crate) async fn reserve(&self, bytes: usize) -> Result<Reservation, Error> {
        if let Some(reservation) = self.try_reserve(bytes) {
            return Ok(reservation);
        }
        if bytes > self.record_limit() {
            return Err(Error::TooLarge { bytes, limit: self.record_limit() });
        }
        self.runtime.probe("redo: a record waits for room");
        let announce = || self.pressure.notify_waiters();
        self.room.reserve((blocks_for(bytes), bytes), announce).await.ok_or(Error::Evicted)
    }

    pub(crate) fn append(&self, reservation: Reservation, record: &[u8]) -> Lsn {
        assert!(record.len() <= reservation.bytes(), "redo invariant 6: a record outgrew its room");
        let receipt = self.intake.append(record, self.runtime.now(), self.write_blocks());
        if receipt.must_wake_writer {
            self.work.notify_one();
        }
        reservation.spend(&self.room, receipt.opened_blocks);
        receipt.end
    }

    /// The number of the next block to be opened, if this log had packed nothing.
    fn opened(&self, appended: &Appended) -> u64 {
        appended.taken + self.intake.blocks() as u64
    }

    /// Takes the room for a frame without records, if there is any.
    pub(crate) fn open_empty_block(&self) -> bool {
        self.room.try_take(1)
    }

    pub(crate) fn end(&self) -> Lsn {
        self.appended.lock().tail.end(&self.intake)
    }

    pub(crate) fn set_busy_logs(&self, count: usize) {
        self.busy_logs.store(count, Ordering::Relaxed);
    }

    /// The least time between two writes under steady load.
    pub(crate) fn write_interval(&self) -> Duration {
        let logs = self.busy_logs.load(Ordering::Relaxed) as u64;
        let share = Duration::from_secs(logs) / self.settings.shared_writes_per_second.max(1);
        share.max(self.settings.write_interval)
    }

    pub(crate) fn hurry(&self, position: Lsn) {
        let mut appended = self.appended.lock();
        if position > appended.tail.start() && self.intake.blocks() > 0 {
            appended.is_hurried = true;
            drop(appended);
            self.work.notify_one();
        }
    }

    pub(crate) fn write_when_idle(&self, position: Lsn) {
        let mut appended = self.appended.lock();
        let is_waiting = position > appended.tail.start() && self.intake.blocks() > 0;
        if is_waiting && !std::mem::replace(&mut appended.is_due_when_idle, true) {
            drop(appended);
            self.work.notify_one();
        }
    }

    pub(crate) fn durable_position(&self) -> Lsn {
        Lsn(self.durable.load(Ordering::Acquire))
    }

    pub(crate) async fn durable(&self, position: Lsn) -> Result<(), Evicted> {
        let mut registered: Option<Waker> = None;
        poll_fn(|context| {
            if position <= self.durable_position() {
                return Poll::Ready(Ok(()));
            }
            let mut waiters = self.waiters.lock();
            if position <= self.durable_position() {
                return Poll::Ready(Ok(()));
            }
            let waiters = waiters.as_mut().ok_or(Evicted)?;
            if !registered.as_ref().is_some_and(|waker| waker.will_wake(context.waker())) {
                waiters.push((position, registered.insert(context.waker().clone()).clone()));
            }
            Poll::Pending
        })
        .await
    }

    /// Wakes exactly those who wait for `position` or less.
    pub(crate) fn acknowledge(&self, position: Lsn) {
        let mut waiters = self.waiters.lock();
        self.durable.fetch_max(position.0, Ordering::Release);
        let is_due = |(awaited, _): &mut (Lsn, Waker)| *awaited <= position;
        let due: Vec<_> =
            waiters.iter_mut().flat_map(|waiters| waiters.extract_if(.., is_due)).collect();
        drop(waiters);
        due.into_iter().for_each(|(_, waker)| waker.wake());
    }

    /// Notes that the next `frame` is durable, and says so of the records up to its `last_end`.
    pub(crate) fn note_durable(&self, frame: &Frame, last_end: Option<Lsn>) {
        // A cut may follow the acknowledgement at once, and must find the frame.
        let (before, after) = self.change_space(|space| space.note_durable(frame));
        self.acknowledge(last_end.unwrap_or_default());
        let step = self.ring.blocks.div_ceil(PRESSURE_STEPS);
        if before / step != after / step || self.room.is_awaited() {
            self.pressure.notify_waiters();
        }
    }

    pub(crate) async fn cut(self: &Arc<Self>, position: Lsn) -> Result<(), Error> {
        assert!(position <= self.end(), "redo invariant 5: a log is cut beyond its end");
        self.durable(position).await?;
        let (log, mut mark) = (self.clone(), self.cut_mark.clone().lock_owned().await);
        let (done, outcome) = tokio::sync::oneshot::channel();
        // As a task, so that a caller who gives up cannot end the turn while the write may yet land.
        self.runtime.spawn(async move {
            let _ = done.send(log.write_cut(&mut mark, position).await);
        });
        outcome.await.unwrap_or(Err(Error::Evicted))
    }

    async fn write_cut(&self, mark: &mut CutMark, position: Lsn) -> Result<(), Error> {
        let cut = self.space.lock().cut_at(position);
        if std::mem::replace(&mut mark.cut, cut) != cut {
            self.ring.write_register(mark).await?;
            self.change_space(|space| space.release(cut));
            self.work.notify_one();
        }
        Ok(())
    }

    /// Writes the cut mark again, for the vote slots as they are now.
    pub(crate) async fn renew_cut_mark(&self) -> Result<(), Error> {
        self.ring.write_register(&mut *self.cut_mark.lock().await).await
    }

    pub(crate) async fn is_cut_mark_damaged(&self) -> Result<bool, Error> {
        self.ring.is_register_damaged(&*self.cut_mark.lock().await).await
    }

    /// See [`Space::free_end`].
    pub(crate) fn free_end(&self) -> u64 {
        self.space.lock().free_end()
    }

    /// [`Space::needed`] and [`Space::free_end`] of one moment.
    pub(crate) fn needed(&self) -> (Vec<(Member, Range<u64>)>, u64) {
        let space = self.space.lock();
        (space.needed(self.me), space.free_end())
    }

    /// See [`Space::durable_end`].
    pub(crate) fn durable_end(&self) -> (u64, VoteLayout) {
        self.space.lock().durable_end()
    }

    pub(crate) fn span(&self) -> LogSpan {
        let start = self.space.lock().cut;
        LogSpan { member: self.me, start, end: self.durable_position() }
    }

    pub(crate) fn has_predecessors(&self) -> bool {
        !self.space.lock().predecessors.is_empty()
    }

    /// Takes over the space of each earlier log that is missing from a list of the sealed ones.
    pub(crate) fn note_unretired(&self, sealed: &[LogSpan]) {
        self.change_space(|space| space.predecessors.retain(|log| sealed.contains(&log.span())));
        self.work.notify_one();
    }

    pub(crate) fn usage(&self) -> Usage {
        let space = self.space.lock();
        let (floor, is_ring_the_limit) = (space.floor(), space.is_ring_the_limit());
        let (capacity, writes) = (space.expected_capacity(), space.writes);
        drop(space);
        Usage {
            used: (self.opened(&self.appended.lock()) - floor) * BLOCK_SIZE as u64,
            capacity: capacity * BLOCK_SIZE as u64,
            waiting: is_ring_the_limit && self.room.is_awaited(),
            writes,
        }
    }

    pub(crate) fn waits_for_a_task(&self) -> bool {
        let (end, opened, is_held) = {
            let appended = self.appended.lock();
            (appended.tail.end(&self.intake), self.opened(&appended), appended.held_at.is_some())
        };
        if is_held || self.waits_for_disks.load(Ordering::SeqCst) {
            return false;
        }
        // The longest record would fit, if none of the room that is left were reserved.
        let left = self.space.lock().limit().saturating_sub(opened);
        let is_hoarded = self.room.is_awaited() && left >= blocks_for(self.record_limit()) as u64;
        is_hoarded || end > self.durable_position()
    }

    pub(crate) async fn wait_for_pressure(&self, fraction: f64) -> Result<(), Evicted> {
        loop {
            let changed = self.pressure.notified();
            if self.room.is_closed() {
                return Err(Evicted);
            }
            let usage = self.usage();
            if usage.waiting || usage.used as f64 >= fraction * usage.capacity as f64 {
                return Ok(());
            }
            changed.await;
        }
    }

    /// Fails everything that waits, or will.
    pub(crate) fn close(&self) {
        self.room.close();
        self.pressure.notify_waiters();
        let waiters = self.waiters.lock().take();
        waiters.into_iter().flatten().for_each(|(_, waker)| waker.wake());
    }

    /// Makes a change, and hands out any room that results.
    fn change_space<R>(&self, change: impl FnOnce(&mut Space) -> R) -> R {
        let mut space = self.space.lock();
        let result = change(&mut space);
        let gained = space.raise_limit(self.buffer_blocks());
        drop(space);
        self.room.give(gained as usize);
        result
    }
}
