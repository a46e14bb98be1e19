//! Leaving without a recovery.
//!
//! A member that dies leaves suspects: the pages that it owned, and all those of the partitions that it
//! mastered. One that drains leaves none. Its partitions are passed on, and vouched for, in the
//! generation that takes it off duty. Its pages are *offered* to members with room for them, which
//! fetch them like any others, dirty or not; the rest are written and dropped.
//!
//! Its own tasks may fetch pages back. If they keep doing so, they get no more.
//!
//! Nothing here is needed for safety. Whatever a member still has when it goes is recovered.

use std::sync::Arc;
use std::time::Duration;

use conclave_types::{Member, NodeId};
use futures::future::join_all;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::context::Context;
use crate::error::Error;
use crate::instance::{Instance, Pages};
use crate::page::{Mode, PageId};
use crate::peers::message::Call;
use crate::peers::roster::Partition;
use crate::statistics::Counters;

const OFFER_PAGES: usize = 96;

/// Offers go on, slowly, however many pages the traffic asks for.
const LONGEST_REST: Duration = Duration::from_millis(100);

/// How long a member must have stayed without pages. Work that was sent to it may be on its way.
const EMPTY_FOR: Duration = Duration::from_millis(50);

/// For how long after the first round its tasks may go on fetching pages, to finish what they have begun.
const LINGERING: Duration = Duration::from_secs(2);

/// An heir keeps this part of its cache free, so that what it inherits pushes nothing out.
const FREE_PART: usize = 8;

impl Pages {
    /// Returns once this member, which must be draining, can leave and make no page a suspect.
    /// `favourite` gets as many of its pages as it has room for. The future may be dropped.
    /// After it has succeeded, claims may fail.
    pub async fn hand_over(&self, favourite: Option<Member>) -> Result<(), Error> {
        let instance = &self.0;
        let (mut was_empty, mut lingers_until, mut stop) = (false, None, None);
        loop {
            let view = instance.context.membership.view();
            instance.recovery.opened(view.duties_since).await;
            let pages = instance.owned_pages().await;
            if std::mem::replace(&mut was_empty, pages.is_empty()) && pages.is_empty() {
                stop.into_iter().for_each(OwnedSemaphorePermit::forget);
                return Ok(());
            }
            let now = instance.context.runtime.now();
            if stop.is_none() && !pages.is_empty() && lingers_until.is_some_and(|it| now >= it) {
                instance.context.runtime.probe("pages: a draining member kept fetching pages");
                tracing::info!(page = %pages[0], "this instance fetches no more pages");
                stop = Some(instance.locks.stop_waves().await?);
            }
            let mut heirs = Vec::from_iter(view.on_duty().filter(|&it| it != instance.context.me));
            heirs.sort_by_key(|&heir| Some(heir) == favourite);
            instance.part_with(&pages, heirs).await;
            // Whatever this member has said of its pages must arrive before it goes.
            self.call_roll().await?;
            lingers_until.get_or_insert(instance.context.runtime.now() + LINGERING);
            instance.context.runtime.sleep(EMPTY_FOR).await;
        }
    }

    /// Makes the ring for a new node's redo, unless it has one.
    pub async fn provide_ring(&self, node: NodeId, capacity_bytes: u64) -> Result<(), Error> {
        Ok(self.0.redo.provide_ring(node, capacity_bytes).await?)
    }

    /// Frees the ring of a node that has left, once checkpoints have retired its logs. Returns
    /// false, and frees nothing, if the node is a member.
    pub async fn discard_ring(&self, node: NodeId) -> Result<bool, Error> {
        while self.0.context.membership.view().member_on(node).is_none() {
            if self.0.redo.discard_ring(node).await? {
                return Ok(true);
            }
            self.checkpoint().await?;
        }
        Ok(false)
    }

    /// Returns once every member has answered, or has been evicted.
    pub async fn call_roll(&self) -> Result<(), Error> {
        let (instance, view) = (&self.0, self.0.context.membership.view());
        let answers = join_all(view.members.iter().map(|&member| instance.offer(member, &[])));
        instance.context.unless_blocked(async { Ok(answers.await) }).await?;
        if instance.context.membership.is_evicted() { Err(Error::Evicted) } else { Ok(()) }
    }
}

impl Instance {
    async fn owned_pages(&self) -> Vec<PageId> {
        let mut pages = Vec::new();
        for partition in Partition::all() {
            let owned = self.locks.owned_in(partition);
            if !owned.is_empty() {
                pages.extend(owned);
                self.context.runtime.yield_now().await;
            }
        }
        pages.sort_unstable();
        pages
    }

    /// Offers `pages` to each of `heirs`, from the last, until it is full.
    async fn part_with(&self, pages: &[PageId], mut heirs: Vec<Member>) {
        let Counters { transfers_out, lock_only_transfers_out, .. } = &*self.context.counters;
        let sent = || transfers_out.get().saturating_sub(lock_only_transfers_out.get());
        // Those that the traffic has fetched meanwhile are passed over.
        let mut left = pages.iter().copied().filter(|&page| self.cache.find(page).is_some());
        let (mut batch, deadline) =
            (Vec::new(), self.context.runtime.now() + self.context.settings.handover_duration);
        let (mut counted, mut counted_at) = (sent(), self.context.runtime.now());
        while let Some(&heir) = heirs.last().filter(|_| self.context.runtime.now() < deadline) {
            batch.extend(left.by_ref().take(OFFER_PAGES - batch.len()));
            if batch.is_empty() {
                return;
            }
            if !self.offer(heir, &batch).await {
                heirs.pop();
                continue;
            }
            self.context.runtime.probe("pages: a draining member's pages were taken");
            batch.clear();
            let count = sent().saturating_sub(counted);
            let due =
                counted_at + self.context.settings.time_to_move(count as usize).min(LONGEST_REST);
            (counted, counted_at) = (counted + count, due.max(self.context.runtime.now()));
            if due > self.context.runtime.now() {
                self.context.runtime.sleep_until(due).await;
            }
        }
        batch.extend(left);
        self.write_and_drop(&batch).await;
    }

    async fn write_and_drop(&self, pages: &[PageId]) {
        let batches = Arc::new(Semaphore::new(self.context.settings.write_batches));
        // A step ends with its slowest write, so each has enough to keep the disks busy.
        for step in pages.chunks(
            8 * self.context.settings.write_batches * self.context.settings.write_batch_pages,
        ) {
            self.context.runtime.probe("pages: a draining member's pages were written");
            self.writer.write_all(step.to_vec(), self.cache.round().next(), &batches).await;
            for &page in step {
                self.locks.try_evict(page);
            }
            self.context.runtime.yield_now().await;
        }
    }

    /// Returns whether `heir` has fetched them.
    async fn offer(&self, heir: Member, pages: &[PageId]) -> bool {
        self.post.call(heir, &Call::Offer(pages.to_vec())).await == Some(true)
    }

    pub(super) async fn take_offer(&self, pages: &[PageId]) -> bool {
        let (cache, Context { membership, me, .. }) = (self.cache.frames(), &self.context);
        for wave in pages.chunks(cache.pin_limit().div_ceil(FREE_PART)) {
            let has_room = cache.free_count() >= wave.len() + cache.capacity() / FREE_PART;
            let wanted = Vec::from_iter(wave.iter().map(|&page| (page, Mode::Exclusive)));
            if !has_room
                || membership.view().draining.contains(me)
                || self.locks.claim(self.locks.age_now()).acquire(&wanted).await.is_err()
            {
                return false;
            }
        }
        true
    }
}
