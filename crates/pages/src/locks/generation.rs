//! The locks' side of each step of a change of members, in their order. `recovery` takes the steps.

use std::sync::Arc;

use conclave_runtime::Bug;
use conclave_types::{Epoch, NodeId};
use tokio::sync::OwnedSemaphorePermit;

use crate::locks::Locks;
use crate::page::{PageCopy, PageId, Version};
use crate::peers::message::{Holding, Message, Selection, ToPartition};
use crate::peers::roster::{PARTITION_COUNT, Partition, Roster};
use crate::replay::{Lost, LostRedo};
use crate::witness::Mark;

impl Locks {
    /// Forgets the recalls and loans of the last generation, and asks about the pages in doubt.
    pub fn adopt(&self, roster: &Arc<Roster>) {
        self.claims.note_new_generation();
        self.recalls.reopen();
        for partition in Partition::all() {
            self.directory(partition).adopt(roster.clone(), &mut &*self.post);
            self.holder_of(partition).adopt(self, roster.clone());
        }
        self.loans.cancel_all();
    }

    /// Repeats the requests of earlier generations, once no answer to them can arrive.
    pub fn renew_requests(&self) {
        Partition::all().for_each(|it| self.holder_of(it).renew_requests(self));
    }

    /// Tells `master` which of `pages` are held here.
    pub fn answer_query(
        &self,
        roster: &Roster,
        master: NodeId,
        partition: Partition,
        pages: Selection,
    ) {
        // Sent under the lock, so that a later eviction cannot overtake the answer.
        let holder = self.holder_of(partition);
        let holdings = holder.holdings(pages);
        if !holdings.is_empty() {
            let answer = Message::ToPartition(partition, ToPartition::Holdings(holdings));
            self.post.send(roster, master, answer);
        }
    }

    /// Every member has answered. Returns the pages that must be looked for in the logs.
    pub fn end_reconfiguration(&self) -> Vec<(Partition, Selection)> {
        self.forget_marks();
        let end = |it| Some((it, self.directory(it).end_reconfiguration(&mut &*self.post)?));
        Partition::all().filter_map(end).collect()
    }

    /// They say nothing of the pages that a later recovery finds lost.
    pub fn forget_marks(&self) {
        if !self.context.runtime.planted(Bug("MarksOutliveTheirRecovery")) {
            self.marks.clear();
        }
    }

    /// What the members said that they hold of the partition's suspects.
    pub fn take_claimed(&self, partition: Partition) -> Vec<Holding> {
        self.directory(partition).take_claimed()
    }

    /// Those of `found` that have no owner, unless `generation` is over. They stay blocked, and so
    /// without one and without new holders, until they are inherited.
    pub fn lost_among(
        &self,
        generation: Epoch,
        partition: Partition,
        mut found: Lost,
    ) -> Option<Lost> {
        let directory = self.directory(partition);
        found.retain(|&(page, _)| directory.may_be_lost(page));
        found.iter_mut().for_each(|(page, redo)| redo.is_unshared = !directory.is_held(*page));
        (directory.roster().generation == generation).then_some(found)
    }

    /// Makes this instance the owner of a partition's lost pages, and returns how many they are.
    pub fn inherit(&self, roster: &Roster, partition: Partition, redo: Lost) -> usize {
        let mut holder = self.holder_of(partition);
        if holder.roster().generation != roster.generation {
            return 0;
        }
        let pages: Vec<PageId> = redo.iter().map(|&(page, _)| page).collect();
        let count = pages.len();
        // Through the channel, behind anything that this instance has said about these pages before.
        let master = roster.master(partition).expect("a roster has members");
        self.post.send(
            roster,
            master,
            Message::ToPartition(partition, ToPartition::Recovered(pages)),
        );
        redo.into_iter().for_each(|(page, redo)| holder.inherit(self, page, redo));
        count
    }

    /// The lost pages that are owned here, and have yet to be rebuilt, each with its [weight](LostRedo::weight).
    pub fn backlog(&self) -> Vec<(PageId, usize)> {
        Partition::all().flat_map(|it| self.holder_of(it).backlog()).collect()
    }

    pub fn free_frames(&self) -> usize {
        self.cache.frames().free_count()
    }

    /// Whether a page that was inherited is still owned here, and has not been used.
    pub fn is_unused(&self, page: PageId) -> bool {
        self.holder(page).has_used(self, page) == Some(false)
    }

    /// Who has come to use a page that was inherited, as far as is known here.
    pub fn user_of(&self, page: PageId) -> Option<NodeId> {
        let has_used = self.holder(page).has_used(self, page);
        match has_used {
            Some(has_used) => has_used.then_some(self.context.me.node),
            None => self.directory(Partition::of(page)).owner_of(page),
        }
    }

    /// A change that the recovery has not found was written, and so marked. So what reaches the mark is current.
    pub fn rebuild_from_copy(&self, redo: &mut LostRedo, mark: Mark) -> Option<PageCopy> {
        let runtime = &self.context.runtime;
        let is_trusting = runtime.planted(Bug("TrustOldStandbyCopies"));
        let floor = if is_trusting { Version(0) } else { mark.version };
        let rebuilt = redo.take_rebuilt(self.cache.apply, floor);
        assert!(
            is_trusting || rebuilt.as_ref().is_none_or(|it| it.version >= mark.version),
            "pages invariant 14: a stale copy is adopted"
        );
        rebuilt.inspect(|_| runtime.probe("pages: a lost page was rebuilt from its standby copy"))
    }

    /// Puts the warm spare copies of some lost pages of one partition into the cache, as far as that takes no wait.
    pub fn adopt_copies(&self, pages: &[PageId]) {
        let mut holder = self.holder(pages[0]);
        pages.iter().for_each(|&page| holder.adopt_copy(self, page));
    }

    /// Rebuilds some pages of one partition, and gives back one of `permits` as each is done.
    pub fn rebuild(&self, pages: &[PageId], mut permits: OwnedSemaphorePermit) {
        let mut holder = self.holder(pages[0]);
        for &page in pages {
            holder.sweep(self, page, permits.split(1).expect("a permit for each page"));
        }
    }

    /// An estimate, from the partitions that are mastered here. Without any, there may be any number.
    pub fn pages_in_all_caches(&self, roster: &Roster) -> usize {
        let own = || Partition::all().filter(|&it| roster.master(it) == Some(self.context.me.node));
        let pages: usize = own().map(|it| self.directory(it).held_pages()).sum();
        (pages * PARTITION_COUNT).checked_div(own().count()).unwrap_or(u32::MAX as usize)
    }

    /// The pages of `partition` that would be suspects if this instance left now.
    pub fn owned_in(&self, partition: Partition) -> Vec<PageId> {
        let holdings = self.holder_of(partition).holdings(Selection::EVERYTHING);
        holdings.iter().filter(|it| it.is_owner).map(|it| it.page).collect()
    }
}
