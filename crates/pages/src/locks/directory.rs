//! One partition of the lock directory: who holds each page, and who waits for it. It does no I/O.
//!
//! A page has any number of *holders* and at most one *owner*: the holder that last had it
//! exclusively. Only the owner can have changes that are not on disk, and only the owner writes it.
//! The directory may think that a node holds a page when it no longer does, but never the reverse.
//!
//! One operation at a time is under way for a page. A transfer takes four messages, of which the
//! requester waits for three: request, recall, transfer, received.

use std::sync::Arc;

use conclave_types::{HashMap, HashSet, NodeId};
use smallvec::SmallVec;

use crate::age::Age;
use crate::page::{Mode, PageId, Version};
use crate::peers::message::{
    Demand, Holding, Loan, Message, Selection, ToDirectory, ToHolder, ToPartition, ToRecovery,
};
use crate::peers::roster::{NodeSet, Partition, Roster};

/// Where the directory's messages go.
pub(crate) trait Outbox {
    fn send(&mut self, roster: &Roster, to: NodeId, message: Message);
}

#[derive(Clone, Copy, Debug, Default)]
struct Holders {
    all: NodeSet,
    owner: Option<NodeId>,
}

impl Holders {
    fn owned_by(node: NodeId) -> Self {
        Self { all: NodeSet::of(node), owner: Some(node) }
    }
}

#[derive(Clone, Copy, Debug)]
struct Request {
    node: NodeId,
    mode: Mode,
    age: Age,
    warm_spare_copy: Option<Version>,
}

/// Recalls that have been sent and not yet answered.
#[derive(Debug)]
struct Operation {
    recalled: NodeSet,
    /// The age that the recalled nodes have been told.
    age: Age,
    /// The request that a transfer will satisfy. Without one, the recalls only drop copies.
    transfer: Option<Request>,
}

#[derive(Debug, Default)]
struct Work {
    operation: Option<Operation>,
    /// At most one for each node.
    waiting: SmallVec<[Request; 2]>,
}

/// Some or all of the partition's pages.
#[derive(Debug, Default)]
struct PageSet {
    everything: bool,
    pages: HashSet<PageId>,
}

impl PageSet {
    fn contains(&self, page: PageId) -> bool {
        self.everything || self.pages.contains(&page)
    }

    fn add(&mut self, other: &Self) {
        self.everything |= other.everything;
        self.pages.extend(&other.pages);
    }

    fn selection(&self) -> Option<Selection> {
        if self.everything {
            return Some(Selection::EVERYTHING);
        }
        (!self.pages.is_empty()).then(|| Selection::Pages(self.pages.iter().copied().collect()))
    }
}

pub(crate) struct Directory {
    partition: Partition,
    me: NodeId,
    roster: Arc<Roster>,
    holders: HashMap<PageId, Holders>,
    work: HashMap<PageId, Work>,
    /// Pages whose holders are unknown until every member has said what it holds.
    doubtful: PageSet,
    /// Pages that, if they have no owner, may have changes that exist only in the logs.
    suspect: PageSet,
    /// What the last reconfiguration found held of the suspects, until the others have been recovered.
    claimed: Vec<Holding>,
}

impl Directory {
    pub fn new(partition: Partition, me: NodeId, roster: Arc<Roster>) -> Self {
        let (holders, work, doubtful, suspect, claimed) = Default::default();
        Self { partition, me, roster, holders, work, doubtful, suspect, claimed }
    }

    pub fn roster(&self) -> &Arc<Roster> {
        &self.roster
    }

    pub fn held_pages(&self) -> usize {
        self.holders.len()
    }

    pub fn handle(
        &mut self,
        from: NodeId,
        page: PageId,
        message: ToDirectory,
        outbox: &mut impl Outbox,
    ) {
        assert!(self.is_mine(), "page {page} is mastered elsewhere");
        match message {
            ToDirectory::Request { mode, age, holds, warm_spare_copy } => {
                if !holds {
                    self.forget_holder(page, from);
                }
                let waiting = &mut self.work.entry(page).or_default().waiting;
                assert!(waiting.iter().all(|request| request.node != from), "a second request");
                waiting.push(Request { node: from, mode, age, warm_spare_copy });
                self.urge(page, from, age, outbox);
            }
            ToDirectory::Urge(age) => self.urge(page, from, age, outbox),
            ToDirectory::Received => self.finish_transfer(page, from),
            ToDirectory::Dropped => self.finish_recall(page, from),
            ToDirectory::Evicted => self.forget_holder(page, from),
            ToDirectory::Borrow { number } => return self.refer(page, from, number, outbox),
        }
        self.serve(page, outbox);
    }

    /// An eviction is a fact in any generation.
    pub fn forget_holder(&mut self, page: PageId, node: NodeId) {
        let Some(holders) = self.holders.get_mut(&page) else { return };
        holders.all = holders.all.without(NodeSet::of(node));
        holders.owner = holders.owner.filter(|&owner| owner != node);
        if holders.all.is_empty() {
            self.holders.remove(&page);
        }
    }

    /// Passes a waiter's age on to those who hold things up, or an old claim could wait behind a
    /// young one that is being kept waiting by a claim in between.
    fn urge(&mut self, page: PageId, from: NodeId, age: Age, outbox: &mut impl Outbox) {
        let Some(work) = self.work.get_mut(&page) else { return };
        let transfer = work.operation.as_mut().and_then(|operation| operation.transfer.as_mut());
        for request in work.waiting.iter_mut().chain(transfer).filter(|it| it.node == from) {
            request.age = request.age.min(age);
        }
        if let Some(operation) = work.operation.as_mut().filter(|operation| age < operation.age) {
            operation.age = age;
            for node in operation.recalled.iter() {
                outbox.send(&self.roster, node, Message::ToHolder(page, ToHolder::Urge(age)));
            }
        }
    }

    fn finish_transfer(&mut self, page: PageId, receiver: NodeId) {
        let operation = self.work.get_mut(&page).and_then(|work| work.operation.take());
        let request = operation.and_then(|it| it.transfer).expect("a transfer is under way");
        assert_eq!(request.node, receiver, "pages invariant 1: page {page} went astray");
        let holders = self.holders.entry(page).or_default();
        match request.mode {
            Mode::Shared => holders.all.insert(receiver),
            Mode::Exclusive => *holders = Holders::owned_by(receiver),
        }
    }

    fn finish_recall(&mut self, page: PageId, node: NodeId) {
        self.forget_holder(page, node);
        let work = self.work.get_mut(&page).expect("a recall is under way");
        let operation = work.operation.as_mut().expect("a recall is under way");
        assert!(operation.recalled.contains(node), "page {page} was not recalled from {node}");
        operation.recalled = operation.recalled.without(NodeSet::of(node));
        if operation.recalled.is_empty() {
            // A supplier that had evicted the page leaves the request to be served afresh.
            work.waiting.extend(operation.transfer);
            work.operation = None;
        }
    }

    /// Sends a borrower to a current copy. Whoever still holds the page has one.
    fn refer(&self, page: PageId, borrower: NodeId, number: u64, outbox: &mut impl Outbox) {
        let holders = self.holders_of(page);
        let (to, message) = match holders.owner.or(holders.all.first()) {
            Some(holder) => (holder, Message::ToHolder(page, ToHolder::Lend { number, borrower })),
            None if self.is_blocked(page) || self.is_in_transit(page) => {
                (borrower, Message::ToBorrower(number, Loan::Refused))
            }
            None => (borrower, Message::ToBorrower(number, Loan::OnDisk)),
        };
        outbox.send(&self.roster, to, message);
    }

    /// Serves the page's requests, oldest first, until one has to wait.
    fn serve(&mut self, page: PageId, outbox: &mut impl Outbox) {
        let Some(mut work) = self.work.remove(&page) else { return };
        while work.operation.is_none() && !work.waiting.is_empty() && !self.is_blocked(page) {
            work.waiting.sort_by_key(|request| request.age);
            work.operation = self.serve_first(page, &mut work.waiting, outbox);
        }
        if work.operation.is_some() || !work.waiting.is_empty() {
            self.work.insert(page, work);
        }
    }

    fn serve_first(
        &mut self,
        page: PageId,
        waiting: &mut SmallVec<[Request; 2]>,
        outbox: &mut impl Outbox,
    ) -> Option<Operation> {
        let request @ Request { node, age, warm_spare_copy, .. } = waiting[0];
        let mut send =
            |to, message| outbox.send(&self.roster, to, Message::ToHolder(page, message));
        let holders = self.holders_of(page);
        let holds = holders.all.contains(node);
        let others = holders.all.without(NodeSet::of(node));
        // An owner always supplies the page, since the duty to write it may have to go along.
        let supplier = match holders.owner {
            Some(owner) => Some(owner).filter(|&owner| owner != node),
            None => others.first().filter(|_| !holds),
        };
        let mode = if holds { Mode::Exclusive } else { request.mode };
        let surplus = others.without(supplier.into_iter().collect());

        if mode == Mode::Exclusive && !surplus.is_empty() {
            surplus.iter().for_each(|holder| send(holder, ToHolder::Recall(Demand::Drop, age)));
            return Some(Operation { recalled: surplus, age, transfer: None });
        }
        waiting.remove(0);
        if let Some(supplier) = supplier {
            send(supplier, ToHolder::Recall(Demand::Send(node, mode, warm_spare_copy), age));
            let transfer = Some(Request { mode, ..request });
            return Some(Operation { recalled: NodeSet::of(supplier), age, transfer });
        }
        assert!(
            holds || !self.may_be_lost(page),
            "pages invariant 4: page {page} is granted from disk while it is a suspect"
        );
        // A sole reader gets the exclusive lock too: it costs nothing, and a write often follows.
        // No receipt is needed, as a later recall cannot overtake the grant.
        send(node, if holds { ToHolder::Upgrade } else { ToHolder::GrantFromDisk });
        self.holders.insert(page, Holders::owned_by(node));
        None
    }

    pub fn is_held(&self, page: PageId) -> bool {
        !self.holders_of(page).all.is_empty()
    }

    pub fn owner_of(&self, page: PageId) -> Option<NodeId> {
        self.holders_of(page).owner
    }

    fn holders_of(&self, page: PageId) -> Holders {
        self.holders.get(&page).copied().unwrap_or_default()
    }

    fn is_mine(&self) -> bool {
        self.roster.master(self.partition) == Some(self.me)
    }

    fn is_in_transit(&self, page: PageId) -> bool {
        self.work.get(&page).is_some_and(|work| work.operation.is_some())
    }

    fn is_blocked(&self, page: PageId) -> bool {
        self.doubtful.contains(page) || self.may_be_lost(page)
    }

    /// Whether the page can be had only from the logs, supposing that they mention it. An operation
    /// on a suspect can only have begun while it had an owner.
    pub fn may_be_lost(&self, page: PageId) -> bool {
        self.suspect.contains(page)
            && self.holders_of(page).owner.is_none()
            && !self.is_in_transit(page)
    }

    fn serve_all(&mut self, outbox: &mut impl Outbox) {
        let pages: Vec<PageId> = self.work.keys().copied().collect();
        pages.into_iter().for_each(|page| self.serve(page, outbox));
    }
}

/// Changes of membership.
impl Directory {
    /// Enters a new generation. Requests are forgotten, since their senders will repeat them, and
    /// whatever was unsettled is asked of every member. All other pages can be served at once.
    pub fn adopt(&mut self, roster: Arc<Roster>, outbox: &mut impl Outbox) {
        let was_mine = self.is_mine();
        let departed = self.roster.departed_by(&roster);
        (self.roster, self.claimed) = (roster, Vec::new());

        let moving = self.work.drain().filter(|(_, work)| work.operation.is_some());
        self.doubtful.pages.extend(moving.map(|(page, _)| page));
        if !departed.is_empty() {
            self.bury(departed);
        }
        match (was_mine, self.is_mine()) {
            (false, false) => {}
            (true, false) => self.hand_over(outbox),
            (false, true) => {
                self.suspect.everything = true;
                self.begin_reconfiguration(outbox);
            }
            (true, true) => self.begin_reconfiguration(outbox),
        }
    }

    fn bury(&mut self, departed: NodeSet) {
        self.suspect.add(&self.doubtful);
        self.holders.retain(|&page, holders| {
            if holders.owner.take_if(|owner| departed.contains(*owner)).is_some() {
                self.suspect.pages.insert(page);
            }
            holders.all = holders.all.without(departed);
            !holders.all.is_empty()
        });
    }

    /// Spares the next lock master a pass over the logs, if this one knows what is on disk.
    fn hand_over(&mut self, outbox: &mut impl Outbox) {
        if !self.suspect.everything {
            let suspects = self.suspect.pages.iter().copied().collect();
            let master = self.roster.master(self.partition).expect("a roster has members");
            let vouch = Message::ToPartition(self.partition, ToPartition::Vouch { suspects });
            outbox.send(&self.roster, master, vouch);
        }
        *self = Self::new(self.partition, self.me, self.roster.clone());
    }

    fn begin_reconfiguration(&mut self, outbox: &mut impl Outbox) {
        // Suspects too: an interrupted recovery may have given them an owner.
        self.doubtful.add(&self.suspect);
        let Some(selection) = self.doubtful.selection() else { return };
        self.holders.retain(|&page, _| !self.doubtful.contains(page));
        for node in self.roster.nodes().iter() {
            let query = ToRecovery::Query(self.partition, selection.clone());
            outbox.send(&self.roster, node, Message::ToRecovery(query));
        }
    }

    pub fn handle_partition(
        &mut self,
        from: NodeId,
        message: ToPartition,
        outbox: &mut impl Outbox,
    ) {
        assert!(self.is_mine(), "{:?} is mastered elsewhere", self.partition);
        match message {
            ToPartition::Vouch { suspects } => {
                assert!(
                    self.doubtful.everything,
                    "a partition is vouched for before its reconfiguration ends"
                );
                self.suspect = PageSet { everything: false, pages: suspects.into_iter().collect() };
            }
            ToPartition::Holdings(holdings) => {
                self.claimed.extend(holdings.iter().filter(|it| self.suspect.contains(it.page)));
                holdings.into_iter().for_each(|it| self.note(from, it));
            }
            ToPartition::Recovered(pages) => {
                pages
                    .into_iter()
                    .for_each(|page| self.note(from, Holding { page, is_owner: true }));
                (self.suspect, self.claimed) = Default::default();
                self.serve_all(outbox);
            }
        }
    }

    fn note(&mut self, node: NodeId, Holding { page, is_owner }: Holding) {
        let holders = self.holders.entry(page).or_default();
        holders.all.insert(node);
        if is_owner {
            assert_eq!(
                holders.owner.replace(node),
                None,
                "pages invariant 3: page {page} has two owners"
            );
        }
    }

    /// Every member has answered. Returns the pages that must be looked for in the logs. Nobody writes them
    /// until they have been recovered.
    pub fn end_reconfiguration(&mut self, outbox: &mut impl Outbox) -> Option<Selection> {
        self.doubtful = PageSet::default();
        let is_owned = |page: &PageId| self.holders.get(page).is_some_and(|it| it.owner.is_some());
        self.suspect.pages.retain(|page| !is_owned(page));
        let mut suspects = self.suspect.selection();
        if let Some(Selection::AllBut(owned)) = &mut suspects {
            owned.extend(self.holders.keys().copied().filter(is_owned));
            owned.sort_unstable();
        }
        self.serve_all(outbox);
        if suspects.is_none() {
            self.claimed = Vec::new();
        }
        suspects
    }

    pub fn take_claimed(&mut self) -> Vec<Holding> {
        std::mem::take(&mut self.claimed)
    }
}

#[cfg(test)]
mod tests;
