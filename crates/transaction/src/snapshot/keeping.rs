//! What a member does for the snapshots of all members: it keeps old rows and holds back answers.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use conclave_cluster::Membership;
use conclave_mesh::Channel;
use conclave_pages::Pages;
use conclave_runtime::{Runtime, Watched};
use conclave_tree::{Leaf, TreeId};
use conclave_types::{Epoch, codec};
use parking_lot::{Mutex, MutexGuard};

use super::old_rows::OldRows;
use super::{Coverage, Era, Reply, Request, SnapshotId, Stamp};
use crate::Settings;

const NEVER: Era = Era(u64::MAX >> super::ERA_BITS);

pub(super) struct Keeping {
    runtime: Runtime,
    membership: Membership,
    pages: Pages,
    memory_bytes: usize,
    /// Commits from this stamp on keep old rows. A copy of what `state` implies, read without a lock.
    keep_from: AtomicU64,
    /// Answers from this stamp on are held back. Likewise.
    hold_from: AtomicU64,
    /// Wakes the held answers whenever `hold_from` may have risen.
    releases: Watched<()>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    open: BTreeMap<SnapshotId, Open>,
    old_rows: OldRows,
}

struct Open {
    members_since: Epoch,
    coverage: Coverage,
    /// The cut is this era or a later one.
    first_era: Era,
    released: bool,
}

/// Takes one commit's old rows. It is held under that commit's latches.
pub(crate) struct Keeper<'a> {
    keeping: &'a Keeping,
    state: MutexGuard<'a, State>,
    stamp: Stamp,
}

impl Keeper<'_> {
    /// Keeps the row `key` as it is in `leaf`, if a snapshot may need it.
    pub fn keep(&mut self, tree: TreeId, key: &[u8], leaf: &Leaf) {
        let needs =
            |open: &Open| open.first_era <= self.stamp.era() && open.coverage.includes(tree);
        if !self.state.open.values().any(needs) {
            return;
        }
        self.state.old_rows.keep(self.stamp, tree, key, || leaf.get(key));
        while self.state.old_rows.memory_bytes() > self.keeping.memory_bytes {
            self.keeping.runtime.probe("snapshot: given up for lack of memory");
            let oldest = self.state.open.values().map(|open| open.first_era).min();
            self.state.open.retain(|_, open| Some(open.first_era) != oldest);
            self.keeping.publish(&mut self.state);
        }
    }
}

impl Keeping {
    pub fn start(
        runtime: &Runtime,
        membership: &Membership,
        pages: &Pages,
        settings: &Settings,
    ) -> Arc<Self> {
        let keeping = Arc::new(Self {
            runtime: runtime.clone(),
            membership: membership.clone(),
            pages: pages.clone(),
            memory_bytes: settings.snapshot_memory_bytes,
            keep_from: AtomicU64::new(NEVER.start().0),
            hold_from: AtomicU64::new(NEVER.start().0),
            releases: Watched::new(()),
            state: Mutex::default(),
        });
        let weak = Arc::downgrade(&keeping);
        membership.mesh().serve_calls(Channel::Transaction, move |_, message| {
            let (id, request) = codec::decode(&message).expect("a member sends only requests");
            let reply =
                weak.upgrade().map_or(Reply::GivenUp, |keeping| keeping.answer(id, request));
            std::future::ready(codec::encode(&reply))
        });
        runtime.spawn(keeping.clone().follow_membership());
        keeping
    }

    pub fn keeper(&self, stamp: Stamp) -> Option<Keeper<'_>> {
        let needed = stamp.0 >= self.keep_from.load(Ordering::SeqCst);
        needed.then(|| Keeper { keeping: self, state: self.state.lock(), stamp })
    }

    pub fn holds_back(&self, stamp: Stamp) -> bool {
        stamp.0 >= self.hold_from.load(Ordering::SeqCst)
    }

    /// Bounded by the patience of the snapshots that were prepared before `stamp` was taken.
    pub async fn wait_for_release(&self, stamp: Stamp) {
        self.runtime.probe("snapshot: an answer was held back");
        tokio::select! {
            biased;
            () = self.releases.wait_until(|()| !self.holds_back(stamp)) => {}
            // That ends the task that would lose patience. But this member then releases nothing
            // more, so no snapshot that holds the answer back can ever be opened.
            () = self.membership.evicted() => {}
        }
    }

    fn answer(self: Arc<Self>, id: SnapshotId, request: Request) -> Reply {
        let mut state = self.state.lock();
        // A new member keeps no old rows, and can change no page until this one has heard of it.
        let members_since = self.membership.view().members_since;
        let valid = state.open.get(&id).is_some_and(|open| open.members_since == members_since)
            && !self.membership.is_evicted();
        match request {
            Request::Prepare { members_since: theirs, coverage, patience } => {
                if theirs != members_since {
                    return Reply::GivenUp;
                }
                let era = self.prepare(&mut state, id, members_since, coverage);
                self.runtime.spawn(self.clone().lose_patience(id, patience));
                Reply::Prepared(era)
            }
            Request::Close => {
                state.open.remove(&id);
                self.publish(&mut state);
                Reply::Done
            }
            _ if !valid => Reply::GivenUp,
            Request::Cut(cut) => {
                self.pages.clock().advance(cut.start().0);
                Reply::Done
            }
            Request::Release => {
                state.open.get_mut(&id).expect("it is valid").released = true;
                self.publish(&mut state);
                Reply::Done
            }
            Request::OldRows { cut, tree, range } => {
                let (rows, more) = state.old_rows.since(cut, tree, &range);
                Reply::OldRows { rows, more }
            }
        }
    }

    fn prepare(
        &self,
        state: &mut State,
        id: SnapshotId,
        members_since: Epoch,
        coverage: Coverage,
    ) -> Era {
        // A commit takes its stamp and then looks at these. So one that misses the zeros has a
        // stamp no higher than the reading below, and one that sees them waits for `publish`.
        self.keep_from.store(0, Ordering::SeqCst);
        self.hold_from.store(0, Ordering::SeqCst);
        let era = Stamp(self.pages.clock().now()).era();
        let open = Open { members_since, coverage, first_era: era.next(), released: false };
        state.open.insert(id, open);
        self.publish(state);
        era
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
            state.open.retain(|_, open| open.members_since >= view.members_since);
            self.publish(&mut state);
        }
    }

    /// Brings everything that follows from `state.open` up to date.
    fn publish(&self, state: &mut State) {
        let first_era = |held_only: bool| {
            let open = state.open.values().filter(|open| !(held_only && open.released));
            open.map(|open| open.first_era).min().unwrap_or(NEVER)
        };
        let (keep_from, hold_from) = (first_era(false), first_era(true));
        self.keep_from.store(keep_from.start().0, Ordering::SeqCst);
        self.hold_from.store(hold_from.start().0, Ordering::SeqCst);
        self.releases.set(());
        let unneeded = state.old_rows.take_before(keep_from);
        if !unneeded.is_empty() {
            self.runtime.spawn(async move { drop(unneeded) });
        }
    }
}
