//! Reading the dead logs, and then the primary's as it grows, within the memory that there is.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use conclave_redo::{Chunk, LogSpan, Lsn};
use conclave_runtime::Bug;
use conclave_types::BLOCK_SIZE;
use futures::future::try_join_all;

use super::{Replica, UNSEEDED_PART, WarmSpare};
use crate::context::Context;
use crate::error::Error;
use crate::locks::Locks;
use crate::peers::message::Call;
use crate::peers::report::LogStatus;
use crate::peers::roster::Partition;
use crate::replay::Size;

/// Chunks that are read between two looks at the primary and the memory.
const CHUNKS_PER_LOOK: usize = 32;

/// So many are read at once while each takes no longer than this. On a full link it is one.
const READS_AHEAD_MAX: usize = 4;
const QUICK_READ: Duration = Duration::from_millis(30);

/// A warm spare that is so many chunks from the end has caught up.
const CHUNKS_BEHIND_MAX: u64 = 16;

/// It takes so long to see which pages are in use.
const INTERVALS_BEFORE_READY: u32 = 40;
const HASTE: u32 = 8;

/// The pause after a failure, or after memory has run out.
pub(super) const REST: Duration = Duration::from_secs(1);
const RESTS_WITHOUT_ROOM: u32 = 60;

impl WarmSpare {
    /// Whether a warm spare is ready to take this member's place.
    pub fn is_followed(&self) -> bool {
        self.followed_at.lock().is_some_and(|at| self.context.runtime.now() - at < REST)
    }

    /// For a warm spare, which says whether it `is_ready`.
    pub fn log_status(&self, is_ready: bool) -> LogStatus {
        if is_ready {
            *self.followed_at.lock() = Some(self.context.runtime.now());
        }
        let is_leaving = self.is_leaving.load(Ordering::Relaxed);
        LogStatus { durable: self.redo.span(), end: self.redo.end(), is_leaving }
    }

    async fn ask_for_log_status(&self, replica: &Replica) -> Option<LogStatus> {
        let is_ready = replica.state.lock().is_ready;
        self.post.call(replica.primary, &Call::LogStatus { is_ready }).await
    }

    pub async fn follow_primaries(self: Arc<Self>, locks: Arc<Locks>) -> Result<(), Error> {
        let current = &self.replica;
        loop {
            let replica = current.wait_for(Option::clone).await;
            let is_replaced =
                |it: &Option<_>| it.as_ref().is_none_or(|it| !Arc::ptr_eq(it, &replica));
            let work = async {
                let inheritance = self.inheritance.lock().take();
                if let Some(inheritance) = inheritance {
                    self.inherit(&replica, inheritance).await;
                }
                tokio::select! {
                    biased;
                    () = self.follow(&locks, &replica) => {}
                    () = self.seed(&locks, &replica) => {}
                }
                std::future::pending().await
            };
            tokio::select! {
                biased;
                _ = current.wait_until(is_replaced) => {}
                () = work => {}
            }
        }
    }

    /// Returns when the primary has gone.
    async fn follow(self: &Arc<Self>, locks: &Locks, replica: &Arc<Replica>) {
        self.list_dead_logs(locks, replica).await;
        let (mut first_start, mut reads_ahead) = (None, 1);
        while let Some(log_status) = self.ask_for_log_status(replica).await {
            // Every page that a leaving primary changes after the last look has to be sent whole.
            let haste = if log_status.is_leaving { HASTE } else { 1 };
            let tick = self.context.runtime.sleep(self.context.settings.follow_interval / haste);
            if first_start.is_none() {
                first_start = Some(log_status.durable.start);
                replica.state.lock().watching_since = self.context.runtime.now();
            }
            // The round that cuts this log further has retired the dead ones.
            let is_cut_since = Some(log_status.durable.start) > first_start;
            if is_cut_since || log_status.is_leaving {
                replica.state.lock().unread.clear();
            }
            let reading = self.read_on(replica, log_status, &mut reads_ahead);
            let Some(behind) = reading.await else { return };
            self.limit_pending(replica).await;
            let has_inherited = !replica.state.lock().predecessors.is_empty();
            if !self.make_room(replica, log_status.durable.start, is_cut_since) {
                return self.rest_without_room(replica).await;
            }
            let (size, chunk_bytes) = (replica.size(), self.follow_chunk_bytes() as u64);
            let watched_for = self.context.runtime.now() - replica.state.lock().watching_since;
            let knows_the_pages = has_inherited
                || watched_for >= self.context.settings.follow_interval * INTERVALS_BEFORE_READY;
            // At a high rate any hiccup puts it far behind, and its copies are worth no less for that.
            let slack = if replica.state.lock().is_ready {
                self.context.settings.recovery_bytes / 4
            } else {
                0
            };
            let has_caught_up = behind <= slack.max(CHUNKS_BEHIND_MAX * chunk_bytes);
            replica.state.lock().has_caught_up = has_caught_up;
            let is_ready = knows_the_pages
                && has_caught_up
                && !self.has_thinned_copies(size)
                && (size.unseeded * UNSEEDED_PART <= size.pages
                    || replica.state.lock().is_short_of_memory);
            if !std::mem::replace(&mut replica.state.lock().is_ready, is_ready) && is_ready {
                self.context.runtime.probe("pages: a standby became ready");
                tracing::info!(primary = %replica.primary, pages = size.pages, ?watched_for, "ready to stand in");
            }
            if behind == 0 {
                tick.await;
            }
        }
    }

    /// Notes those that a recovery of the primary would take long to read. Little is found in one whose pages have gone to another.
    async fn list_dead_logs(&self, locks: &Locks, replica: &Replica) {
        let Context { settings, runtime, .. } = &self.context;
        while locks.is_recovering() {
            runtime.sleep(settings.follow_interval).await;
        }
        let mut logs = self.redo.sealed_logs().await.unwrap_or_default();
        let is_eager = runtime.buggify("pages: a standby reads short dead logs");
        let least = if is_eager { 1 } else { settings.scan_chunk_bytes as u64 };
        let (heirs, mut state) = (self.heirs.lock().clone(), replica.state.lock());
        logs.retain(|log| {
            log.bytes() >= least
                && log.member != replica.primary
                && !state.predecessors.contains(&log.member)
                && heirs.get(&log.member).is_none_or(|&heir| heir == replica.primary)
        });
        state.unread = logs;
    }

    /// Ends the following of a sealed `log`, and returns how far it has come. A short rest is read here, where its place on the disks
    /// is known. The other members would first have to search for it.
    pub(super) async fn finish_following(
        self: &Arc<Self>,
        replica: &Arc<Replica>,
        log: LogSpan,
    ) -> Option<Lsn> {
        let mut followed_to = replica.followed_to.lock().await;
        let rest = LogSpan { start: log.start.max((*followed_to)?).min(log.end), ..log };
        let chunks = Vec::from_iter(rest.chunks(self.follow_chunk_bytes()));
        if chunks.len() as u64 <= CHUNKS_BEHIND_MAX / 2
            && !self
                .context
                .runtime
                .buggify("pages: a standby leaves the end of the log to the others")
            && let Ok(all) = try_join_all(chunks.into_iter().map(|it| self.redo.read(it))).await
        {
            // If this is cancelled halfway, no position says what the warm spare copies hold.
            let so_far = followed_to.take()?;
            for records in all {
                self.absorb(replica, &self.sort(records, true).await).await?;
            }
            return Some(so_far.max(log.end));
        }
        followed_to.take()
    }

    /// Entries that wait for their pages take memory. To wait for the seeding is the last resort: the log
    /// may be cut meanwhile, and after such a gap every page needs a seed again.
    async fn limit_pending(&self, replica: &Replica) {
        let Context { settings, runtime, membership, .. } = &self.context;
        // Where they stand in for copies, `make_room` sets their limit.
        let is_over = || {
            let size = replica.size();
            size.pending_bytes > self.pending_bytes_max(size)
                && !replica.state.lock().is_short_of_memory
        };
        if is_over() {
            // A recovery that has been promised the warm spare copies must get them whole.
            let followed_to = replica.followed_to.lock().await;
            for partition in Partition::all().filter(|_| followed_to.is_some()) {
                replica.partition(partition).thin();
                if partition.index() % 16 == 0 {
                    runtime.yield_now().await;
                }
            }
            runtime.probe("pages: a standby dropped entries that waited for their pages");
        }
        while is_over() && membership.view().is_on_duty(replica.primary) {
            runtime.sleep(settings.follow_interval).await;
        }
    }

    pub(super) fn pending_bytes_max(&self, size: Size) -> usize {
        let free = (self.room().saturating_sub(size.copies) * BLOCK_SIZE) as u64;
        let settings = &self.context.settings;
        (free / 4 * 3).min(settings.pending_bytes).max(settings.recovery_bytes / 4) as usize
    }

    pub(super) fn follow_chunk_bytes(&self) -> usize {
        self.context.settings.scan_chunk_bytes / 2
    }

    /// Absorbs a few chunks. Returns how much of the logs is left, unless a recovery has taken over.
    async fn read_on(
        self: &Arc<Self>,
        replica: &Arc<Replica>,
        log_status: LogStatus,
        reads_ahead: &mut usize,
    ) -> Option<u64> {
        let mut rest = log_status.durable;
        rest.start = rest.start.max((*replica.followed_to.lock().await)?);
        replica.state.lock().is_hurried = log_status.is_leaving;
        if log_status.is_leaving
            && rest.bytes() > CHUNKS_BEHIND_MAX * self.follow_chunk_bytes() as u64
        {
            // A drain needs only the pages that are in use, which the end of the log will show.
            self.context.runtime.probe("pages: a standby skipped to the end of the log");
            {
                let mut state = replica.state.lock();
                (state.has_holes, state.watching_since) = (true, self.context.runtime.now());
            }
            *replica.followed_to.lock().await.as_mut()? = rest.end;
            return Some(0);
        }
        let dead_log = replica.state.lock().unread.last().copied();
        let Some(mut log) = dead_log else {
            return Some(self.absorb_some(replica, rest, reads_ahead).await?.bytes());
        };
        log = self.absorb_some(replica, log, reads_ahead).await?;
        // Only this task changes the list, so the log's first entries have not been forgotten.
        let mut state = replica.state.lock();
        assert_eq!(state.unread.pop(), dead_log, "pages invariant 14: a log is covered in part");
        if log.bytes() > 0 && !self.context.runtime.planted(Bug("CoverUnreadLogs")) {
            state.unread.push(log);
        } else if state.frozen_at.is_none() {
            self.context.runtime.probe("pages: a standby absorbed a dead log");
            state.predecessors.push(log.member);
        }
        Some(state.unread.iter().chain([&rest]).map(LogSpan::bytes).sum())
    }

    /// Returns what is left of `log`, unless a recovery has taken over.
    async fn absorb_some(
        self: &Arc<Self>,
        replica: &Arc<Replica>,
        mut log: LogSpan,
        reads_ahead: &mut usize,
    ) -> Option<LogSpan> {
        let (runtime, is_primarys) = (&self.context.runtime, log.member == replica.primary);
        let start = |chunk: Chunk| {
            let (spare, began) = (self.clone(), runtime.now());
            runtime.spawn_owned(async move {
                let records = spare.redo.read(chunk).await?;
                let took = spare.context.runtime.now() - began;
                Ok((chunk.end(), spare.sort(records, is_primarys).await, took))
            })
        };
        let mut chunks = log.chunks(self.follow_chunk_bytes()).take(CHUNKS_PER_LOOK);
        let mut reads = VecDeque::from_iter(chunks.by_ref().take(*reads_ahead).map(start));
        while let Some(read) = reads.pop_front() {
            let (chunk_end, chunk, took) = match read.await.ok()? {
                Ok(read) => read,
                Err(conclave_redo::Error::Evicted) => return None,
                Err(error) => {
                    tracing::debug!(%error, "a log cannot be followed just now");
                    runtime.sleep(REST).await;
                    break;
                }
            };
            *reads_ahead =
                if took > QUICK_READ { 1 } else { READS_AHEAD_MAX.min(*reads_ahead + 1) };
            // They are read, unpacked and sorted while this one is absorbed.
            let more = reads_ahead.saturating_sub(reads.len());
            reads.extend(chunks.by_ref().take(more).map(start));
            let mut followed_to = replica.followed_to.lock().await;
            // If this is cancelled halfway, no position says what the warm spare copies hold.
            let so_far = followed_to.take()?;
            self.absorb(replica, &chunk).await?;
            log.start = chunk.records.iter().next_back().map_or(log.start, |(end, _)| end);
            *followed_to = Some(if is_primarys { log.start } else { so_far });
            // No record begins in what is left.
            if chunk_end == log.end {
                log.start = log.end;
            }
        }
        Some(log)
    }

    /// Warm spare copies get the memory of the free frames, less some for the cache and the runs to grow into.
    fn room(&self) -> usize {
        self.cache.frames().free_count().saturating_sub(self.cache.frames().capacity() / 8)
    }

    /// The copies whose entries end by `cut` go first, though seldom before the dead logs `are_retired`. Returns whether the rest fit.
    fn make_room(&self, replica: &Replica, cut: Lsn, are_retired: bool) -> bool {
        let (frames, room, used) = (self.cache.frames(), self.room(), || replica.frames_taken());
        // Pages that have passed through this cache, as in a recovery, have left their memory behind.
        frames.strip(used() + frames.capacity() / 8);
        // The last part is for the entries of those that get no copy.
        let is_crowded = || replica.size().pages > room - room / 4;
        let needs_old_copies = !are_retired && replica.state.lock().has_dead_logs();
        if used() > room || is_crowded() && !needs_old_copies {
            replica.forget_until(cut, &self.context.runtime);
        }
        let was_short = replica.state.lock().is_short_of_memory;
        let is_short = if was_short { replica.size().pages > room / 2 } else { is_crowded() }
            && !self.context.runtime.planted(Bug("StandbyNeedsEveryPage"));
        replica.state.lock().is_short_of_memory = is_short;
        if is_short {
            self.context.runtime.probe("pages: a standby kept entries in place of pages");
        } else if was_short {
            for partition in Partition::all() {
                replica
                    .partition(partition)
                    .unseeded()
                    .for_each(|page| replica.unseeded.push(page));
            }
        }
        used() <= room
    }

    async fn rest_without_room(&self, replica: &Arc<Replica>) {
        tracing::info!(primary = %replica.primary, "no room to keep ready to stand in");
        {
            // A recovery that has been promised the warm spare copies must get them.
            let mut state = replica.state.lock();
            if state.frozen_at.is_some() {
                return;
            }
            (state.has_holes, state.is_ready) = (true, false);
        }
        Partition::all()
            .for_each(|partition| replica.partition(partition).forget_until(Lsn(u64::MAX)));
        self.context.runtime.sleep(REST * RESTS_WITHOUT_ROOM).await;
        if self.replica().is_some_and(|current| Arc::ptr_eq(&current, replica)) {
            self.set_replica(None);
        }
    }
}
