//! What a member does for the snapshots of all members: it keeps before-images and holds back answers.

mod merging;
mod replica;
mod room;
mod shipping;
mod succession;
mod writer;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicU8, AtomicU64, Ordering};
use std::time::Duration;

use arc_swap::ArcSwap;
use conclave_cluster::Membership;
use conclave_mesh::Channel;
use conclave_pages::Pages;
use conclave_runtime::{Bug, Instant, Runtime, Watched};
use conclave_tree::TreeId;
use conclave_types::{Epoch, Member, codec};
use crossbeam_utils::CachePadded;
use futures::FutureExt;
use futures::future::{BoxFuture, ready};
use parking_lot::Mutex;
use tokio::sync::Notify;

use self::replica::Replicas;
use self::room::ImageBudget;
pub(super) use self::shipping::Shipment;
use self::shipping::Subscription;
pub use self::succession::Handover;
pub(super) use self::succession::{Listing, Will};
pub(crate) use self::writer::BeforeImageWriter;
use super::before_images::{Arrival, BeforeImages};
use super::images::{BeforeImage, Page};
use super::{Coverage, Cut, Era, Inquiry, Reply, Request, SnapshotId, Timestamp};
use crate::Settings;
use crate::ingested_run::Mark;

const NEVER: Era = Era(u64::MAX >> super::ERA_BITS);

/// The inbox is emptied when it holds this much. If that falls far behind, commits do it themselves.
const INBOX_BYTES: usize = 16 << 10;
const MOST_INBOXES_BEHIND: usize = 64;

pub(super) struct Keeping {
    runtime: Runtime,
    membership: Membership,
    pages: Pages,
    room: ImageBudget,
    /// Commits from this timestamp on keep before-images. A copy of what `state` implies, read without a lock.
    keep_from: AtomicU64,
    /// Of which trees. Likewise.
    coverage: ArcSwap<Coverage>,
    /// Answers from this timestamp on are held back. Likewise.
    hold_from: AtomicU64,
    /// A `LogMode`. Likewise.
    log_mode: AtomicU8,
    /// Wakes the held answers whenever `hold_from` may have risen.
    releases: Watched<()>,
    /// Commits leave their before-images here, in order, so that none waits under its latches for `state`.
    inbox: CachePadded<Mutex<Vec<u8>>>,
    inbox_is_full: Notify,
    state: CachePadded<Mutex<State>>,
    pub exports: Mutex<super::export::Exports>,
    replicas: Replicas,
}

struct State {
    open: BTreeMap<SnapshotId, Open>,
    /// Those that were given up for lack of room, until they are closed.
    too_old: BTreeSet<SnapshotId>,
    before_images: BeforeImages,
    /// How many have been handed in that some snapshot needed.
    filed: u64,
    /// This member has made its will, and would take any later snapshot along when it leaves.
    is_leaving: bool,
    subscriptions: BTreeMap<Member, Subscription>,
    subscriptions_begun: u64,
}

#[derive(Clone)]
struct Open {
    since: Instant,
    /// Only ever so at its opener.
    wants_replicas: bool,
    members_since: Epoch,
    coverage: Coverage,
    /// The cut is this era or a later one.
    first_era: Era,
    cut: Option<Cut>,
    released: bool,
    /// Members that have left, and whose before-images are here.
    predecessors: Vec<Member>,
}

impl Keeping {
    fn new(
        runtime: &Runtime,
        membership: &Membership,
        pages: &Pages,
        settings: &Settings,
    ) -> Arc<Self> {
        Arc::new(Self {
            runtime: runtime.clone(),
            membership: membership.clone(),
            pages: pages.clone(),
            room: ImageBudget::new(settings),
            keep_from: AtomicU64::new(NEVER.start().0),
            coverage: ArcSwap::from_pointee(Coverage::of(&[])),
            hold_from: AtomicU64::new(NEVER.start().0),
            log_mode: AtomicU8::default(),
            releases: Watched::new(()),
            inbox: CachePadded::default(),
            inbox_is_full: Notify::new(),
            state: CachePadded::new(Mutex::new(State {
                open: BTreeMap::new(),
                too_old: BTreeSet::new(),
                before_images: BeforeImages::new(settings.snapshot_memory_bytes / 8),
                filed: 0,
                is_leaving: false,
                subscriptions: BTreeMap::new(),
                subscriptions_begun: 0,
            })),
            exports: Mutex::default(),
            replicas: Replicas::new(settings),
        })
    }

    pub fn start(
        runtime: &Runtime,
        membership: &Membership,
        pages: &Pages,
        settings: &Settings,
    ) -> Arc<Self> {
        let keeping = Self::new(runtime, membership, pages, settings);
        let weak = Arc::downgrade(&keeping);
        membership.mesh().serve_calls(Channel::Transaction, move |_, message| {
            let (id, request) = codec::decode(&message).expect("a member sends only requests");
            let reply = match weak.upgrade() {
                Some(keeping) => keeping.answer(id, request),
                None => ready(Reply::GivenUp).boxed(),
            };
            async { codec::encode(&reply.await) }
        });
        runtime.spawn(keeping.clone().follow_membership());
        runtime.spawn(keeping.clone().keep_filing());
        keeping.start_adoption();
        keeping
    }

    fn inbox_bytes(&self) -> usize {
        INBOX_BYTES.min(self.room.memory_bytes / 4 / MOST_INBOXES_BEHIND)
    }

    async fn keep_filing(self: Arc<Self>) {
        loop {
            self.inbox_is_full.notified().await;
            self.file_arrivals(&mut self.state.lock());
        }
    }

    /// Empties the inbox, and keeps what an open snapshot may need.
    fn file_arrivals(&self, state: &mut State) {
        let arrivals = std::mem::take(&mut *self.inbox.lock());
        let (mut rest, outbox_bytes_max) = (&arrivals[..], self.outbox_bytes_max());
        while !rest.is_empty() {
            let ((timestamp, tree, key, value), after): (Arrival, _) =
                codec::decode_prefix(rest).expect("it was encoded here");
            let encoded = &rest[..rest.len() - after.len()];
            rest = after;
            let needs =
                |open: &Open| open.first_era <= timestamp.era() && open.coverage.includes(tree);
            if state.open.values().any(needs) {
                state.filed += 1;
                if !state.before_images.keep(timestamp, tree, key, || value) {
                    continue;
                }
                for (&subscriber, subscription) in &mut state.subscriptions {
                    if state.open.iter().any(|(id, open)| id.opener == subscriber && needs(open)) {
                        subscription.add(encoded, outbox_bytes_max);
                    }
                }
            }
        }
        if !state.subscriptions.is_empty() {
            self.publish_log_mode(state);
        }
        self.make_room(state);
    }

    /// Those of the snapshots that all members are beyond.
    pub fn cuts_of_all_trees(&self) -> Vec<Cut> {
        let counts = |open: &&Open| open.released && matches!(open.coverage, Coverage::All);
        self.state.lock().open.values().filter(counts).filter_map(|open| open.cut).collect()
    }

    pub fn holds_back(&self, timestamp: Timestamp) -> bool {
        timestamp.0 >= self.hold_from.load(Ordering::SeqCst)
            && !self.runtime.planted(Bug("AnswersLeaveDuringOpening"))
    }

    /// Bounded by the patience of the snapshots that were prepared before `timestamp` was taken.
    pub async fn wait_for_release(&self, timestamp: Timestamp) {
        self.runtime.probe("snapshot: an answer was held back");
        tokio::select! {
            biased;
            () = self.releases.wait_until(|()| !self.holds_back(timestamp)) => {}
            // That ends the task that would lose patience. But this member then releases nothing
            // more, so no snapshot that holds the answer back can ever be opened.
            () = self.membership.evicted() => {}
        }
    }

    /// Takes effect at once. Only what may wait for a spill is left to the future.
    fn answer(self: Arc<Self>, id: SnapshotId, request: Request) -> BoxFuture<'static, Reply> {
        let mut state = self.state.lock();
        self.file_arrivals(&mut state);
        // A new member can change no page until this one has heard of it. It must be beyond the cut.
        let members_since = self.membership.view().members_since;
        let valid = state.open.get(&id).is_some_and(|open| open.members_since == members_since)
            && !self.membership.is_evicted()
            && !state.is_leaving;
        let reply = match request {
            Request::Prepare { members_since: theirs, .. } if theirs != members_since => {
                Reply::GivenUp
            }
            Request::Prepare { coverage, patience, .. } => {
                let era = self.prepare(&mut state, id, members_since, coverage);
                self.runtime.spawn(self.clone().lose_patience(id, patience));
                Reply::Prepared(era)
            }
            Request::Close => {
                state.too_old.remove(&id);
                state.open.remove(&id);
                self.publish(&mut state);
                Reply::Done
            }
            Request::Cut(_) | Request::Release if !valid => Reply::GivenUp,
            Request::Cut(cut) => {
                self.cut(state.open.get_mut(&id).expect("it is valid"), cut);
                Reply::Done
            }
            Request::Release => {
                state.open.get_mut(&id).expect("it is valid").released = true;
                self.publish(&mut state);
                Reply::Done
            }
            Request::BeforeImages(inquiry) => {
                let Some(predecessors) = self.predecessors(&state, id) else {
                    let is_too_old = state.too_old.contains(&id);
                    return ready(if is_too_old { Reply::TooOld } else { Reply::GivenUp }).boxed();
                };
                return self.look_up(&state, inquiry, predecessors);
            }
            Request::BeforeImagesOf(dead, inquiry) => {
                let keeping = self.clone();
                return Box::pin(async move { keeping.answer_for(dead, id, inquiry).await });
            }
            Request::Ship(number) => return self.ship(&mut state, id.opener, number),
            Request::Unsubscribe => {
                state.subscriptions.remove(&id.opener);
                self.publish_log_mode(&state);
                Reply::Done
            }
            Request::Borrow(loan) => self.lend(id, loan, Coverage::All),
            Request::BorrowTrees(loan, trees) => self.lend(id, loan, Coverage::Trees(trees)),
            Request::GiveBack(loan) => {
                self.exports.lock().end_loans(|it| it == loan);
                Reply::Done
            }
            Request::List => Reply::Listed(self.list(&state)),
            Request::Inherit(arrivals) => return self.clone().inherit(arrivals).boxed(),
            Request::SpeakFor(will) => {
                Self::execute(&mut state, will);
                Reply::Done
            }
        };
        ready(reply).boxed()
    }

    fn look_up(
        &self,
        state: &State,
        Inquiry { cut, tree, range, keys }: Inquiry,
        predecessors: Vec<Member>,
    ) -> BoxFuture<'static, Reply> {
        let ignores_ingested_runs = self.runtime.planted(Bug("SnapshotsIgnorePatches"));
        let ingested = state.before_images.since(cut, tree, Mark::all(), Vec::new());
        let page = state.before_images.since(cut, tree, range.clone(), keys);
        Box::pin(async move {
            let is_uningested = |marks: Page| {
                let is_apart = |it: BeforeImage| !Mark::may_overlap(it.key, &range);
                tree == TreeId::ROOT || (!marks.more && marks.rows.iter().all(is_apart))
            };
            if !ingested.await.is_ok_and(is_uningested) && !ignores_ingested_runs {
                return Reply::GivenUp;
            }
            page.await.map_or(Reply::GivenUp, |page| Reply::BeforeImages { page, predecessors })
        })
    }

    fn lend(&self, id: SnapshotId, loan: super::Loan, wanted: Coverage) -> Reply {
        match self.membership.view().has_evicted(loan.0) {
            true => Reply::GivenUp,
            false => self.exports.lock().lend(id, loan, &wanted),
        }
    }

    fn prepare(
        &self,
        state: &mut State,
        id: SnapshotId,
        members_since: Epoch,
        coverage: Coverage,
    ) -> Era {
        // A commit takes its timestamp and then looks at these. So one that misses the zeros has a
        // timestamp no higher than the reading below, and the rows of one that sees them are filed
        // only after `publish`.
        self.coverage.store(Coverage::All.into());
        self.keep_from.store(0, Ordering::SeqCst);
        self.hold_from.store(0, Ordering::SeqCst);
        let era = Timestamp(self.pages.clock().now()).era();
        let open = Open { members_since, released: false, ..self.adopted(coverage, era.next()) };
        state.open.insert(id, open);
        self.publish(state);
        era
    }

    fn cut(&self, open: &mut Open, era: Era) {
        assert!(open.first_era <= era, "invariant 3: before-images are kept from the cut on");
        open.cut = Some(Cut { members_since: open.members_since, era });
        self.pages.clock().enter(open.members_since);
        self.pages.clock().advance(era.start().0);
    }

    async fn lose_patience(self: Arc<Self>, id: SnapshotId, patience: Duration) {
        self.runtime.sleep(patience).await;
        let mut state = self.state.lock();
        if state.open.get(&id).is_some_and(|open| !open.released) {
            state.open.remove(&id);
            self.publish(&mut state);
        }
    }

    async fn follow_membership(self: Arc<Self>) {
        let mut view = self.membership.view();
        while let Ok(next) = self.membership.view_after(view.epoch).await {
            view = next;
            let mut state = self.state.lock();
            self.exports.lock().end_loans(|(borrower, _)| view.has_evicted(borrower));
            state.too_old.retain(|id| !view.has_evicted(id.opener));
            state.subscriptions.retain(|&subscriber, _| !view.has_evicted(subscriber));
            state.open.retain(|id, open| match open.released {
                true => !view.has_evicted(id.opener),
                false => open.members_since >= view.members_since,
            });
            self.publish(&mut state);
        }
    }

    /// Brings everything that follows from `state.open` up to date.
    fn publish(&self, state: &mut State) {
        self.publish_log_mode(state);
        let first_era = |held_only: bool| {
            let open = state.open.values().filter(|open| !(held_only && open.released));
            open.map(|open| open.first_era).min().unwrap_or(NEVER)
        };
        let (keep_from, hold_from) = (first_era(false), first_era(true));
        let mut coverage = Coverage::of(&[]);
        state.open.values().for_each(|open| coverage.widen(&open.coverage));
        self.coverage.store(coverage.into());
        self.keep_from.store(keep_from.start().0, Ordering::SeqCst);
        self.hold_from.store(hold_from.start().0, Ordering::SeqCst);
        self.releases.set(());
        if let Some(unneeded) = state.before_images.take_before(keep_from) {
            self.runtime.spawn(async move { drop(unneeded) });
        }
        self.room.note_use(&state.before_images);
    }
}
