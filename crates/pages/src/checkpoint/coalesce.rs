//! Writing a checkpoint's pages in long runs, although neighbouring pages have different owners.
//!
//! Under even traffic nearly every page is dirty by the time of a round, but each member owns only
//! scattered ones, and a device takes scattered blocks several times more slowly than runs. So for
//! each section of the file that is densely dirty, one member coalesces copies from all owners, writes
//! them together, and tells the owners. To an owner this is a write like any other, which keeps the
//! page from leaving until it has ended. Two rules make sure that it has, whoever dies:
//!
//! - An owner gives up on a coalescer only once that has been fenced, and the pages are dirty again.
//! - A coalescer finishes no lock reconfiguration until its writes have ended, so no page of a dead owner is
//!   recovered while an older copy is on its way to the disk.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use conclave_mesh::Channel;
use conclave_runtime::Bug;
use conclave_storage::Priority;
use conclave_types::{BLOCK_SIZE, Epoch, HashMap, Member, NodeId, codec};
use futures::future::join_all;
use tokio::sync::Semaphore;

use crate::cache::Round;
use crate::checkpoint::Checkpointer;
use crate::error::Error;
use crate::event::Event;
use crate::page::{self, PageId};
use crate::peers::message::{Message, ToCheckpointer};
use crate::peers::report::{Progress, Section, Tally};
use crate::peers::roster::Roster;
use crate::settings::Settings;

/// Keeps a tally well within one message.
const TALLY_SECTIONS_MAX: usize = 1 << 20;

/// The sections that a round coalesces, and who coalesces each. Every member works out the same.
#[derive(Debug, Default, PartialEq, Eq)]
pub(super) struct Plan(BTreeMap<Section, NodeId>);

impl Plan {
    fn new(tallies: &BTreeMap<NodeId, Tally>, section_pages: u64) -> Self {
        let mut sections: BTreeMap<Section, (u64, (u64, NodeId))> = BTreeMap::new();
        for (&node, tally) in tallies {
            for &(section, count) in tally {
                let (total, largest) = sections.entry(section).or_default();
                *total += count;
                *largest = (count, node).max(*largest);
            }
        }
        // A sparse section has no runs to make, and a section with one owner has them already.
        let gains =
            |total: u64, largest: u64| 3 * total >= section_pages && 8 * largest < 7 * total;
        let chosen =
            sections.into_iter().filter(|&(_, (total, (largest, _)))| gains(total, largest));
        Self(chosen.map(|(section, (_, (_, node)))| (section, node)).collect())
    }

    pub fn covers(&self, page: PageId, settings: &Settings) -> bool {
        self.0.contains_key(&Section(page.0 / settings.section_pages))
    }
}

/// The pages whose copies are with coalescers.
#[derive(Default)]
pub(super) struct Deposits {
    generation: Epoch,
    open: HashMap<(Member, Round, Section), Vec<PageId>>,
}

/// The coalescer's side.
impl Checkpointer {
    pub(super) async fn plan_round(&self, roster: &Roster, round: Round) -> Plan {
        let section_pages = self.context.settings.section_pages;
        let mut counts: HashMap<Section, u64> = HashMap::default();
        for page in self.cache.pages_behind(round).await {
            *counts.entry(Section(page.0 / section_pages)).or_default() += 1;
        }
        // Leaving out the stray pages keeps the tally small when the data far outgrows the caches.
        let tally = counts.into_iter().filter(|&(_, count)| 64 * count >= section_pages);
        self.tell_all(roster, ToCheckpointer::Tally(tally.take(TALLY_SECTIONS_MAX).collect()));
        self.await_inbox(|inbox| inbox.tallies.len() == roster.members.len()).await;
        Plan::new(&self.inbox.update(|inbox| std::mem::take(&mut inbox.tallies)), section_pages)
    }

    /// Coalesces this member's sections at the round's pace.
    pub(super) async fn coalesce_all(
        self: &Arc<Self>,
        roster: &Arc<Roster>,
        round: Round,
        plan: &Plan,
    ) {
        let mine: Vec<_> =
            plan.0.iter().filter(|&(_, &node)| node == self.context.me.node).collect();
        let limit = self.context.settings.write_batches;
        let batches = Arc::new(Semaphore::new(limit));
        for (index, &(&section, _)) in mine.iter().enumerate() {
            self.await_progress(Progress::of(index as f64 / mine.len() as f64)).await;
            let permit = batches.clone().acquire_owned().await;
            let unfinished = self.unfinished.clone().read_owned().await;
            let unfinished = (!self.context.runtime.planted(Bug::CoalescePastReconfiguration))
                .then_some(unfinished);
            let roster = roster.clone();
            let checkpointer = self.clone();
            self.context.spawn(async move {
                checkpointer.coalesce(&roster, round, section).await?;
                drop((permit, unfinished));
                Ok(())
            });
        }
        drop(batches.acquire_many(limit as u32).await);
    }

    async fn coalesce(&self, roster: &Roster, round: Round, section: Section) -> Result<(), Error> {
        self.context.runtime.probe("pages: a section was coalesced");
        let request = codec::encode(&(roster.generation, round, section));
        let call = |&owner| self.post.mesh.call(owner, Channel::Checkpoint, &request);
        let replies = join_all(roster.members.iter().map(call)).await;
        let deposits: Vec<(Member, Bytes)> = (roster.members.iter().copied().zip(replies))
            .filter_map(|(owner, reply)| Some((owner, reply.ok().filter(|it| !it.is_empty())?)))
            .collect();

        let mut blocks = Vec::new();
        for (owner, deposit) in &deposits {
            blocks.extend(deposit.chunks(BLOCK_SIZE).map(|it| (page::label_of(it).0, *owner, it)));
        }
        blocks.sort_unstable_by_key(|&(page, ..)| page);
        assert!(
            blocks.is_sorted_by(|a, b| a.0 < b.0),
            "pages invariant 3: a page of section {section} has two owners"
        );
        if self.context.runtime.buggify("pages: dawdle with coalesced pages") {
            self.context.runtime.sleep(self.context.settings.dawdle()).await;
        }
        let observe = |is_in_flight| {
            for &(page, owner, _) in &blocks {
                self.context.observe(|| Event::Writing { page, owner, is_in_flight });
            }
        };
        let pages: Vec<PageId> = blocks.iter().map(|&(page, ..)| page).collect();
        let joined = blocks.iter().map(|&(.., block)| block).collect::<Vec<_>>().concat();
        observe(true);
        self.writer.file().store(&pages, joined, Priority::Background).await?;
        observe(false);

        for &(owner, _) in &deposits {
            self.post.send_to(roster.generation, owner, Message::ToDepositor(round, section), None);
        }
        Ok(())
    }
}

/// The owner's side.
impl Checkpointer {
    /// Answers a coalescer with the blocks of the section's pages that are dirty here.
    pub fn deposit(
        self: &Arc<Self>,
        coalescer: Member,
        request: &[u8],
    ) -> impl Future<Output = Vec<u8>> + use<> {
        let (generation, round, section): (Epoch, Round, Section) =
            codec::decode(request).expect("members speak one version of the protocol");
        let size = self.context.settings.section_pages;
        let mut deposits = self.deposits.lock();
        let pages = (section.0 * size..section.next().0 * size).map(PageId);
        let batch = self.writer.copy_dirty(pages.filter(|_| generation == deposits.generation));
        if !batch.pages.is_empty() {
            deposits.open.insert((coalescer, round, section), batch.ids());
        }
        let writer = self.writer.clone();
        // It fails only on eviction, and then the reply goes nowhere.
        async move { writer.seal(batch).await.unwrap_or_default() }
    }

    pub fn end_deposit(self: &Arc<Self>, coalescer: Member, round: Round, section: Section) {
        let pages = self.deposits.lock().open.remove(&(coalescer, round, section));
        self.writer.end_writes(&pages.expect("a coalescer reports once on each deposit"));
    }

    /// Takes back the duty to write what was with members that have been fenced.
    pub fn reclaim_deposits(self: &Arc<Self>, roster: &Roster) {
        let mut deposits = self.deposits.lock();
        deposits.generation = roster.generation;
        let lost = deposits.open.extract_if(|&(coalescer, ..), _| !roster.contains(coalescer));
        let pages: Vec<PageId> = lost.flat_map(|(_, pages)| pages).collect();
        drop(deposits);
        for &page in &pages {
            self.context.runtime.probe("pages: a coalescer died");
            let frame = self.cache.find(page).expect("a page stays while it is written");
            let _latch = frame.contents.write();
            frame.mark_dirty(Round::BEFORE_ALL);
        }
        self.writer.end_writes(&pages);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_dense_sections_with_several_owners_are_coalesced() {
        let tally = |counts: [u64; 3]| (0..).map(Section).zip(counts).collect();
        let tallies = [(NodeId(1), tally([20, 240, 100])), (NodeId(2), tally([20, 10, 120]))];
        assert_eq!(Plan::new(&tallies.into(), 256), Plan([(Section(2), NodeId(2))].into()));
    }
}
