//! Reading the primary's log as it grows, and borrowing the pages that it does not explain.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use conclave_redo::{LogSpan, Lsn};
use conclave_runtime::Bug;
use futures::future::{join_all, try_join_all};

use super::{Replica, UNSEEDED_PART, WarmSpare};
use crate::context::Context;
use crate::error::Error;
use crate::locks::Locks;
use crate::page::PageId;
use crate::peers::message::Call;
use crate::peers::report::LogStatus;
use crate::peers::roster::Partition;

/// Pages that are borrowed at once. The primary's redo may have to wait behind them.
const SEED_PAGES: usize = 128;

/// A warm spare that is so many chunks from the end has caught up.
const CHUNKS_BEHIND_MAX: u64 = 16;

/// It takes so long to see which pages are in use.
const INTERVALS_BEFORE_READY: u32 = 40;
const HASTE: u32 = 8;

/// The pause after a failure, or after memory has run out.
const REST: Duration = Duration::from_secs(1);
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
                    () = self.follow(&replica) => {}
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
    async fn follow(self: &Arc<Self>, replica: &Arc<Replica>) {
        let mut first_start = None;
        while let Some(log_status) = self.ask_for_log_status(replica).await {
            // Every page that a leaving primary changes after the last look has to be sent whole.
            let haste = if log_status.is_leaving { HASTE } else { 1 };
            let tick = self.context.runtime.sleep(self.context.settings.follow_interval / haste);
            if first_start.is_none() {
                first_start = Some(log_status.durable.start);
                replica.state.lock().watching_since = self.context.runtime.now();
            }
            let Some(behind) = self.read_on(replica, log_status).await else { return };
            self.limit_pending(replica).await;
            // The round that cuts this log further has retired those of its predecessors.
            let is_cut_since = Some(log_status.durable.start) > first_start;
            let has_inherited = !replica.state.lock().predecessors.is_empty();
            let may_forget = is_cut_since || !has_inherited;
            if !self.make_room(replica, may_forget.then_some(log_status.durable.start)) {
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
            let is_ready = knows_the_pages
                && behind <= slack.max(CHUNKS_BEHIND_MAX * chunk_bytes)
                && !self.has_thinned_copies(size)
                && (size.unseeded * UNSEEDED_PART <= size.pages
                    || replica.state.lock().is_short_of_memory);
            if !std::mem::replace(&mut replica.state.lock().is_ready, is_ready) && is_ready {
                self.context.runtime.probe("pages: a standby became ready");
                tracing::info!(primary = %replica.primary, pages = size.pages, "ready to stand in");
            }
            if behind == 0 {
                tick.await;
            }
        }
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
        if replica.state.lock().is_ready
            && chunks.len() as u64 <= CHUNKS_BEHIND_MAX / 2
            && !self
                .context
                .runtime
                .buggify("pages: a standby leaves the end of the log to the others")
            && let Ok(all) = try_join_all(chunks.into_iter().map(|it| self.redo.read(it))).await
        {
            // If this is cancelled halfway, no position says what the warm spare copies hold.
            let so_far = followed_to.take()?;
            for records in all {
                self.absorb(replica, &Arc::new(records)).await?;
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
            replica.size().pending_bytes as u64 > settings.recovery_bytes / 4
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

    pub(super) fn follow_chunk_bytes(&self) -> usize {
        self.context.settings.scan_chunk_bytes / 2
    }

    /// Absorbs a few chunks. Returns how much of the log is left, unless a recovery has taken over.
    async fn read_on(
        self: &Arc<Self>,
        replica: &Arc<Replica>,
        log_status: LogStatus,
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
        let mut chunks = rest.chunks(self.follow_chunk_bytes());
        let mut reads = chunks.by_ref().take(CHUNKS_BEHIND_MAX as usize / 2).map(|chunk| {
            let redo = self.redo.clone();
            self.context.runtime.spawn_owned(async move { redo.read(chunk).await })
        });
        let mut next = reads.next();
        while let Some(read) = next {
            let records = match read.await.ok()? {
                Ok(records) => Arc::new(records),
                Err(conclave_redo::Error::Evicted) => return None,
                Err(error) => {
                    tracing::debug!(%error, "the primary's log cannot be followed just now");
                    self.context.runtime.sleep(REST).await;
                    return Some(rest.bytes());
                }
            };
            // It is read and unpacked while this one is absorbed.
            next = reads.next();
            let mut followed_to = replica.followed_to.lock().await;
            // If this is cancelled halfway, no position says what the warm spare copies hold.
            followed_to.take()?;
            self.absorb(replica, &records).await?;
            rest.start = records.iter().next_back().map_or(rest.start, |(end, _)| end);
            *followed_to = Some(rest.start);
        }
        Some(if chunks.next().is_some() { rest.bytes() } else { 0 })
    }

    /// Warm spare copies get the memory of the free frames, less some for the cache and the runs to
    /// grow into. Those whose entries have been cut go first. Returns whether the rest fit.
    fn make_room(&self, replica: &Replica, cut: Option<Lsn>) -> bool {
        let (frames, used) = (self.cache.frames(), || replica.frames_taken());
        let room = frames.free_count().saturating_sub(frames.capacity() / 8);
        // Pages that have passed through this cache, as in a recovery, have left their memory behind.
        frames.strip(used() + frames.capacity() / 8);
        // The last part is for the entries of those that get no copy.
        let is_crowded = || replica.size().pages > room - room / 4;
        let is_new =
            |cut: &Lsn| std::mem::replace(&mut replica.state.lock().forgotten_until, *cut) != *cut;
        if let Some(cut) = cut.filter(|_| is_crowded() || used() > room).filter(is_new) {
            self.context.runtime.probe("pages: old standby copies were dropped");
            Partition::all().for_each(|partition| replica.partition(partition).forget_until(cut));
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

    async fn seed(&self, locks: &Arc<Locks>, replica: &Replica) {
        let mut waiting = Vec::new();
        loop {
            if waiting.is_empty() {
                waiting = replica.unseeded.take().await;
                waiting.reverse();
            }
            let (is_hurried, began) = (replica.state.lock().is_hurried, self.context.runtime.now());
            let wave = waiting.split_off(waiting.len().saturating_sub(SEED_PAGES));
            if !self.context.membership.view().is_on_duty(replica.primary) {
                // Its pages are on their way here, or lost.
                self.context.runtime.sleep(REST).await;
                waiting.extend(wave);
                continue;
            }
            let outcomes =
                join_all(wave.into_iter().map(|it| self.seed_copy(locks, replica, it))).await;
            if outcomes.iter().any(Result::is_err) {
                self.context.runtime.sleep(REST).await;
            } else if !is_hurried {
                // Half of the time, so that it fills no link. A wave that is slow has mostly waited for redo.
                let took = self.context.runtime.now() - began;
                let spare = self.context.settings.time_to_move(SEED_PAGES).saturating_sub(took);
                self.context.runtime.sleep(took.min(spare)).await;
            } else {
                self.context.runtime.yield_now().await;
            }
        }
    }

    async fn seed_copy(
        &self,
        locks: &Arc<Locks>,
        replica: &Replica,
        page: PageId,
    ) -> Result<(), Error> {
        let partition = Partition::of(page);
        let is_short = replica.state.lock().is_short_of_memory;
        if !replica.partition(partition).wants_a_seed(page, is_short) {
            return Ok(());
        }
        let outcome =
            locks.borrow(page).await.map(|it| replica.partition(partition).seed(self.apply, it));
        if outcome != Ok(false) {
            replica.unseeded.push(page);
        }
        outcome.map(drop)
    }
}
