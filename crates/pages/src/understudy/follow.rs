//! Reading the principal's log as it grows, and borrowing the pages that it does not explain.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use conclave_redo::{LogPosition, LogSpan, Records};
use conclave_types::{BLOCK_SIZE, Member};
use futures::future::join_all;
use serde::{Deserialize, Serialize};

use super::{Study, UNSEEDED_PART};
use crate::cache::entry;
use crate::page::PageId;
use crate::peers::message::Call;
use crate::peers::roster::Share;
use crate::{Error, Instance, Pages};

/// Tasks that absorb one chunk, each for its own shares.
const WORKERS_MAX: usize = 4;
const CHANGES_PER_YIELD: usize = 256;

/// Pages that are borrowed at once. The principal's redo may have to wait behind them.
const SEED_PAGES: usize = 48;
const HURRIED_SEED_PAGES: usize = 128;

/// An understudy that is so many chunks from the end has caught up.
const CHUNKS_BEHIND_MAX: u64 = 16;

/// It takes so long to see which pages are in use.
const INTERVALS_BEFORE_READY: u32 = 40;
const HASTE: u32 = 8;

/// The pause after a failure, or after memory has run out.
const REST: Duration = Duration::from_secs(1);
const RESTS_WITHOUT_ROOM: u32 = 60;

/// Where a principal's log stands.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Cue {
    durable: LogSpan,
    pub(super) end: LogPosition,
    is_leaving: bool,
}

impl Instance {
    pub(crate) fn cue(&self) -> Cue {
        let is_leaving = self.understudy.is_leaving.load(Ordering::Relaxed);
        Cue { durable: self.redo.span(), end: self.redo.end(), is_leaving }
    }

    pub(super) async fn ask_for_cue(&self, principal: Member) -> Option<Cue> {
        self.post.call(principal, &Call::Cue).await
    }

    pub(crate) async fn follow_principals(self: Arc<Self>) -> Result<(), Error> {
        let current = &self.understudy.study;
        loop {
            let study = current.wait_for(Option::clone).await;
            let is_replaced =
                |it: &Option<_>| it.as_ref().is_none_or(|it| !Arc::ptr_eq(it, &study));
            let work = async {
                tokio::select! {
                    biased;
                    () = self.follow(&study) => {}
                    () = self.seed(&study) => {}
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

    /// Returns when the principal has gone.
    async fn follow(self: &Arc<Self>, study: &Arc<Study>) {
        let mut is_first = true;
        while let Some(cue) = self.ask_for_cue(study.principal).await {
            // Every page that a leaving principal changes after the last look has to be sent whole.
            let haste = if cue.is_leaving { HASTE } else { 1 };
            let tick = self.runtime.sleep(self.settings.follow_interval / haste);
            if std::mem::take(&mut is_first) {
                // Every round that has already been let through began before this.
                let mut state = study.state.lock();
                state.trusted_after = state.trusted_after.max(cue.end);
                state.watching_since = self.runtime.now();
            }
            let Some(behind) = self.read_on(study, cue).await else { return };
            if !self.make_room(study, cue.durable.start) {
                return self.rest_without_room(study).await;
            }
            let (size, chunk_bytes) = (study.size(), self.follow_chunk_bytes() as u64);
            let watched_for = self.runtime.now() - study.state.lock().watching_since;
            let is_ready = watched_for >= self.settings.follow_interval * INTERVALS_BEFORE_READY
                && behind <= CHUNKS_BEHIND_MAX * chunk_bytes
                && size.unseeded * UNSEEDED_PART <= size.pages;
            if !std::mem::replace(&mut study.state.lock().is_ready, is_ready) && is_ready {
                self.runtime.probe("pages: an understudy became ready");
                tracing::info!(principal = %study.principal, pages = size.pages, "ready to stand in");
            }
            if behind == 0 {
                tick.await;
            }
            // Entries that wait for their pages take memory, so the seeding must keep up.
            while study.size().pending_bytes as u64 > self.settings.recovery_bytes / 4
                && self.membership.view().is_on_duty(study.principal)
            {
                self.runtime.sleep(self.settings.follow_interval).await;
            }
        }
    }

    fn follow_chunk_bytes(&self) -> usize {
        self.settings.scan_chunk_bytes / 2
    }

    /// Absorbs a few chunks. Returns how much of the log is left, unless a recovery has taken over.
    async fn read_on(self: &Arc<Self>, study: &Arc<Study>, cue: Cue) -> Option<u64> {
        let mut rest = cue.durable;
        rest.start = rest.start.max((*study.followed_to.lock().await)?);
        study.state.lock().is_hurried = cue.is_leaving;
        if cue.is_leaving && rest.bytes() > CHUNKS_BEHIND_MAX * self.follow_chunk_bytes() as u64 {
            // A drain needs only the pages that are in use, which the end of the log will show.
            self.runtime.probe("pages: an understudy skipped to the end of the log");
            {
                let mut state = study.state.lock();
                (state.has_holes, state.watching_since) = (true, self.runtime.now());
            }
            *study.followed_to.lock().await.as_mut()? = rest.end;
            return Some(0);
        }
        let mut chunks = rest.chunks(self.follow_chunk_bytes());
        for chunk in chunks.by_ref().take(CHUNKS_BEHIND_MAX as usize / 4) {
            let records = match self.redo.read(chunk).await {
                Ok(records) => Arc::new(records),
                Err(conclave_redo::Error::Evicted) => return None,
                Err(error) => {
                    tracing::debug!(%error, "the principal's log cannot be followed just now");
                    self.runtime.sleep(REST).await;
                    return Some(rest.bytes());
                }
            };
            let mut followed_to = study.followed_to.lock().await;
            // If this is cancelled halfway, no position says what the shadows hold.
            followed_to.take()?;
            self.absorb(study, &records).await?;
            rest.start = records.iter().next_back().map_or(rest.start, |(end, _)| end);
            *followed_to = Some(rest.start);
        }
        Some(if chunks.next().is_some() { rest.bytes() } else { 0 })
    }

    async fn absorb(self: &Arc<Self>, study: &Arc<Study>, records: &Arc<Records>) -> Option<()> {
        let workers = self.runtime.parallelism().div_ceil(2).min(WORKERS_MAX);
        let start = |worker| {
            let (instance, study, records) = (self.clone(), study.clone(), records.clone());
            self.runtime.spawn_owned(async move {
                let mut count = 0_usize;
                for (end, record) in records.iter() {
                    for change in entry::changes(record) {
                        let share = Share::of(change.page);
                        if share.index() % workers == worker {
                            count += 1;
                            if study.share(share).absorb(instance.apply, change, end) {
                                study.unseeded.push(change.page);
                            }
                        }
                    }
                    if count >= CHANGES_PER_YIELD {
                        count = 0;
                        instance.runtime.yield_now().await;
                    }
                }
            })
        };
        self.counters.followed_bytes.add(records.buffer().len());
        join_all((0..workers).map(start)).await.into_iter().all(|it| it.is_ok()).then_some(())
    }

    /// Shadows get the memory of frames that have never been used, less some for the cache to grow
    /// into. Those whose entries have been cut go first. Returns whether the rest fit.
    fn make_room(&self, study: &Study, cut: LogPosition) -> bool {
        let room = self.cache.never_used_count().saturating_sub(self.cache.capacity() / 8);
        let used = || {
            let size = study.size();
            size.pages + size.pending_bytes / BLOCK_SIZE
        };
        if used() <= room {
            return true;
        }
        self.runtime.probe("pages: old shadows were dropped");
        Share::all().for_each(|share| study.share(share).forget_until(cut));
        used() <= room - room / 16
    }

    async fn rest_without_room(&self, study: &Arc<Study>) {
        tracing::info!(principal = %study.principal, "no room to keep ready to stand in");
        {
            // A recovery that has been promised the shadows must get them.
            let mut state = study.state.lock();
            if state.frozen_at.is_some() {
                return;
            }
            (state.has_holes, state.is_ready) = (true, false);
        }
        Share::all().for_each(|share| study.share(share).forget_until(LogPosition(u64::MAX)));
        self.runtime.sleep(REST * RESTS_WITHOUT_ROOM).await;
        if self.study().is_some_and(|current| Arc::ptr_eq(&current, study)) {
            self.set_study(None);
        }
    }

    async fn seed(self: &Arc<Self>, study: &Study) {
        let (pages, mut waiting) = (Pages(self.clone()), Vec::new());
        loop {
            if waiting.is_empty() {
                waiting = study.unseeded.take().await;
                waiting.reverse();
            }
            let (is_hurried, began) = (study.state.lock().is_hurried, self.runtime.now());
            let count = if is_hurried { HURRIED_SEED_PAGES } else { SEED_PAGES };
            let wave = waiting.split_off(waiting.len().saturating_sub(count));
            if !self.membership.view().is_on_duty(study.principal) {
                // Its pages are on their way here, or lost.
                self.runtime.sleep(REST).await;
                waiting.extend(wave);
                continue;
            }
            let outcomes = join_all(wave.into_iter().map(|it| pages.seed_shadow(study, it))).await;
            if outcomes.iter().any(Result::is_err) {
                self.runtime.sleep(REST).await;
            } else if !is_hurried {
                // At most half of the time, so that it fills no link.
                self.runtime.sleep((self.runtime.now() - began).min(REST)).await;
            } else {
                self.runtime.yield_now().await;
            }
        }
    }
}

impl Pages {
    async fn seed_shadow(&self, study: &Study, page: PageId) -> Result<(), Error> {
        let share = Share::of(page);
        if study.share(share).all.get(&page).is_none_or(|shadow| shadow.pending.is_empty()) {
            return Ok(());
        }
        let outcome = self.borrow(page).await.map(|it| study.share(share).seed(self.0.apply, it));
        if outcome != Ok(false) {
            study.unseeded.push(page);
        }
        outcome.map(drop)
    }
}
