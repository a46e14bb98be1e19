//! A member's own log: room in it, appending to it, waiting for it and cutting it.
//!
//! No two of the synchronous locks here are ever held together.

use std::future::poll_fn;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};
use std::task::{Poll, Waker};

use conclave_cluster::{Evicted, Membership};
use conclave_runtime::{Instant, Runtime};
use conclave_types::{BLOCK_SIZE, Member};
use parking_lot::Mutex;
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore};

use crate::registrar::MOST_UNRETIRED;
use crate::ring::{CutMark, Ring};
use crate::tail::{Tail, blocks_for};
use crate::{Error, LogSpan, Lsn, Settings, writer};

/// Those who wait for pressure look again each time the log passes one of this many points a lap.
const PRESSURE_STEPS: u64 = 64;

/// Room for one record. Dropping it gives the room back.
#[derive(Debug)]
#[must_use]
pub struct Reservation {
    blocks: OwnedSemaphorePermit,
    bytes: usize,
}

impl Reservation {
    /// The length of the longest record that it covers.
    pub fn bytes(&self) -> usize {
        self.bytes
    }
}

/// How full a node's ring is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Usage {
    /// In bytes, counting the unretired logs of the node's earlier lives.
    pub used: u64,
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
    /// A permit for each block below `Space::limit` that is neither opened nor reserved.
    room: Arc<Semaphore>,
    space: Mutex<Space>,
    pub(crate) appended: Mutex<Appended>,
    /// Wakes the writer.
    pub(crate) work: Notify,
    durable: AtomicU64,
    /// `None` once the log is closed. `durable` changes only under this lock.
    waiters: Mutex<Option<Vec<(Lsn, Waker)>>>,
    reservers_waiting: AtomicUsize,
    /// How many of the writer's writes, fillers included, are under way.
    pub(crate) writes_under_way: AtomicUsize,
    pressure: Notify,
    settling: Notify,
    /// Held while the cut mark is written, so that two such writes are never in flight.
    cutting: Arc<tokio::sync::Mutex<()>>,
}

pub(crate) struct Appended {
    pub(crate) tail: Tail,
    /// The writer wants waking by the first append from this time on, or by one that fills a write.
    pub(crate) wake_from: Option<Instant>,
    /// The place of this block is being mended, so the log must stop short of it.
    pub(crate) held_at: Option<u64>,
    /// What is in the tail should not wait for the pace.
    pub is_hurried: bool,
}

struct Space {
    /// The unretired logs of this node's earlier lives, oldest first.
    predecessors: Vec<LogSpan>,
    cut: Lsn,
    /// The blocks before this one are in the ring.
    settled: u64,
    /// The blocks before this one may be written. It never falls.
    limit: u64,
    writes: u64,
}

impl Space {
    /// The oldest block of the ring that must be kept.
    fn floor(&self) -> u64 {
        self.predecessors.first().map_or(self.cut, |log| log.start).block()
    }

    fn ring_limit(&self, ring: &Ring) -> u64 {
        // Staying empty lets the directory forget this log, so that it never overflows.
        if self.predecessors.len() >= MOST_UNRETIRED {
            self.limit
        } else {
            self.floor() + ring.blocks
        }
    }
}

impl Log {
    pub(crate) fn start(
        runtime: &Runtime,
        membership: &Membership,
        ring: Ring,
        start: Lsn,
        predecessors: &[LogSpan],
        settings: Settings,
    ) -> Arc<Self> {
        let first = start.block();
        let log = Arc::new(Self {
            runtime: runtime.clone(),
            me: membership.me(),
            ring,
            settings,
            room: Arc::new(Semaphore::new(0)),
            space: Mutex::new(Space {
                predecessors: predecessors.to_vec(),
                cut: start,
                settled: first,
                limit: first,
                writes: 0,
            }),
            appended: Mutex::new(Appended {
                tail: Tail::new(start),
                wake_from: None,
                held_at: None,
                is_hurried: false,
            }),
            work: Notify::new(),
            durable: AtomicU64::new(start.0),
            waiters: Mutex::new(Some(Vec::new())),
            reservers_waiting: AtomicUsize::new(0),
            writes_under_way: AtomicUsize::new(0),
            pressure: Notify::new(),
            settling: Notify::new(),
            cutting: Arc::default(),
        });
        log.change_space(|_| {});
        runtime.spawn(writer::run(log.clone(), membership.clone()));
        log
    }

    /// A quarter of the ring, so that a record fits beside what a checkpoint in progress must keep.
    pub(crate) fn record_limit(&self) -> usize {
        let blocks = (self.ring.blocks / 4).min(self.buffer_blocks() / 2);
        (blocks as usize * BLOCK_SIZE).min(u32::MAX as usize)
    }

    pub(crate) fn write_blocks(&self) -> usize {
        (self.settings.write_bytes / BLOCK_SIZE).max(1)
    }

    fn buffer_blocks(&self) -> u64 {
        (self.settings.buffer_bytes / BLOCK_SIZE as u64).max(4)
    }

    pub(crate) fn try_reserve(&self, bytes: usize) -> Option<Reservation> {
        let count = (bytes <= self.record_limit()).then(|| blocks_for(bytes) as u32)?;
        Some(Reservation { blocks: self.room.clone().try_acquire_many_owned(count).ok()?, bytes })
    }

    pub(crate) async fn reserve(&self, bytes: usize) -> Result<Reservation, Error> {
        if let Some(reservation) = self.try_reserve(bytes) {
            return Ok(reservation);
        }
        if bytes > self.record_limit() {
            return Err(Error::TooLarge { bytes, limit: self.record_limit() });
        }
        self.runtime.probe("redo: a record waits for room");
        let _counted = Counted::new(&self.reservers_waiting);
        self.pressure.notify_waiters();
        let blocks = self.room.clone().acquire_many_owned(blocks_for(bytes) as u32).await;
        Ok(Reservation { blocks: blocks.map_err(|_| Error::Evicted)?, bytes })
    }

    pub(crate) fn append(&self, mut reservation: Reservation, record: &[u8]) -> Lsn {
        assert!(record.len() <= reservation.bytes, "redo invariant 6: a record outgrew its room");
        assert!(
            Arc::ptr_eq(reservation.blocks.semaphore(), &self.room),
            "redo invariant 6: a reservation is for another log"
        );
        let mut appended = self.appended.lock();
        let before = appended.tail.blocks();
        let position = appended.tail.append(record);
        let after = appended.tail.blocks();
        let is_wanted =
            |from: &mut Instant| after > self.write_blocks() || *from <= self.runtime.now();
        let wake = appended.wake_from.take_if(is_wanted).is_some();
        drop(appended);
        if wake {
            self.work.notify_one();
        }
        if after > before {
            reservation
                .blocks
                .split(after - before)
                .expect("redo invariant 6: a reservation covers its record")
                .forget();
        }
        position
    }

    pub(crate) fn end(&self) -> Lsn {
        self.appended.lock().tail.end()
    }

    pub(crate) fn hurry(&self, position: Lsn) {
        let mut appended = self.appended.lock();
        if position > self.durable_position()
            && position.block() >= appended.tail.first()
            && appended.tail.blocks() > 0
        {
            appended.is_hurried = true;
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

    /// Notes the end of a write, after which the blocks before `next` are in the ring.
    pub(crate) fn note_settled(&self, next: u64) {
        let before = self.change_space(|space| {
            space.writes += 1;
            std::mem::replace(&mut space.settled, next)
        });
        assert!(before <= next, "redo invariant 1: block {next} was in the ring, and is not");
        self.settling.notify_waiters();
        let step = self.ring.blocks.div_ceil(PRESSURE_STEPS);
        if before / step != next / step || self.reservers_waiting.load(Ordering::Relaxed) > 0 {
            self.pressure.notify_waiters();
        }
    }

    async fn settled(&self, position: Lsn) -> Result<(), Evicted> {
        loop {
            let changed = self.settling.notified();
            if position.next_block() <= self.space.lock().settled {
                return Ok(());
            } else if self.room.is_closed() {
                return Err(Evicted);
            }
            changed.await;
        }
    }

    pub(crate) async fn cut(self: &Arc<Self>, position: Lsn) -> Result<(), Error> {
        assert!(position <= self.end(), "redo invariant 5: a log is cut beyond its end");
        // Sealing takes the block that holds the cut to be in the ring.
        self.settled(position).await?;
        self.durable(position).await?;
        let (log, turn) = (self.clone(), self.cutting.clone().lock_owned().await);
        let (done, outcome) = tokio::sync::oneshot::channel();
        // As a task, so that a caller who gives up cannot end the turn while the write may yet land.
        self.runtime.spawn(async move {
            let _ = done.send(log.write_cut(position).await);
            drop(turn);
        });
        outcome.await.unwrap_or(Err(Error::Evicted))
    }

    async fn write_cut(&self, position: Lsn) -> Result<(), Error> {
        if position > self.span().start {
            self.ring
                .write_register(&CutMark { incarnation: self.me.incarnation, position })
                .await?;
            self.change_space(|space| space.cut = position);
        }
        Ok(())
    }

    /// Returns whether some copy of the cut mark was damaged.
    pub(crate) async fn check_cut_mark(&self, repair: bool) -> Result<bool, Error> {
        let _turn = self.cutting.lock().await;
        let mark = CutMark { incarnation: self.me.incarnation, position: self.span().start };
        self.ring.check_register(&mark, repair).await
    }

    /// The blocks before this one are durable.
    pub(crate) fn settled_blocks(&self) -> u64 {
        self.space.lock().settled
    }

    /// The blocks from this one on would land on redo that has not been released.
    pub(crate) fn ring_limit(&self) -> u64 {
        self.space.lock().ring_limit(&self.ring)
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
        self.change_space(|space| space.predecessors.retain(|log| sealed.contains(log)));
    }

    pub(crate) fn usage(&self) -> Usage {
        let space = self.space.lock();
        let (floor, ring_is_the_limit) =
            (space.floor(), space.limit == space.ring_limit(&self.ring));
        let writes = space.writes;
        drop(space);
        Usage {
            used: (self.end().next_block() - floor) * BLOCK_SIZE as u64,
            capacity: self.ring.blocks * BLOCK_SIZE as u64,
            waiting: ring_is_the_limit && self.reservers_waiting.load(Ordering::SeqCst) > 0,
            writes,
        }
    }

    pub(crate) fn waits_for_a_task(&self) -> bool {
        let (end, is_held) = {
            let appended = self.appended.lock();
            (appended.tail.end(), appended.held_at.is_some())
        };
        if is_held || self.writes_under_way.load(Ordering::SeqCst) > 0 {
            return false;
        }
        // The longest record would fit, if none of the room that is left were reserved.
        let left = self.space.lock().limit.saturating_sub(end.next_block());
        let is_hoarded = self.reservers_waiting.load(Ordering::SeqCst) > 0
            && left >= blocks_for(self.record_limit()) as u64;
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
        self.settling.notify_waiters();
        self.pressure.notify_waiters();
        let waiters = self.waiters.lock().take();
        waiters.into_iter().flatten().for_each(|(_, waker)| waker.wake());
    }

    /// Makes a change, and hands out any room that results.
    fn change_space<R>(&self, change: impl FnOnce(&mut Space) -> R) -> R {
        let mut space = self.space.lock();
        let result = change(&mut space);
        let limit = space.ring_limit(&self.ring).min(space.settled + self.buffer_blocks());
        let gained = limit.checked_sub(std::mem::replace(&mut space.limit, limit));
        let gained = gained.expect("redo invariant 6: room that was given out is never taken back");
        drop(space);
        self.room.add_permits(gained as usize);
        result
    }
}

/// Adds one to a count for as long as it lives.
pub(crate) struct Counted<'a>(&'a AtomicUsize);

impl<'a> Counted<'a> {
    pub(crate) fn new(count: &'a AtomicUsize) -> Self {
        count.fetch_add(1, Ordering::SeqCst);
        Self(count)
    }
}

impl Drop for Counted<'_> {
    fn drop(&mut self) {
        self.0.fetch_sub(1, Ordering::SeqCst);
    }
}
