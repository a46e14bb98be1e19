//! Turns: how a transaction that keeps losing gets to win.
//!
//! An optimistic transaction that is slow, or reads many rows, may never find a gap between the
//! writers of those rows. So it takes a turn on the leaves that it read last time, and younger
//! transactions on this instance wait before they change them. Only the younger wait, so turns
//! cannot deadlock; and they wait for a bounded time.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use conclave_pages::{Age, PageId};
use conclave_runtime::{Instant, Runtime, Watched};
use conclave_tree::TreeId;
use conclave_types::{HashMap, HashSet};
use parking_lot::Mutex;

use crate::transaction::lane::Lane;

pub(crate) struct Turns {
    runtime: Runtime,
    taken: Arc<Taken>,
    pub lane: Arc<Lane>,
    /// By the tree on which they lost, since nobody else must wait behind a crowd of these.
    lanes_of_long: Mutex<HashMap<TreeId, Arc<Lane>>>,
}

#[derive(Default)]
struct Taken {
    /// The length of `all`, which every commit looks at, and which is nearly always zero.
    count: AtomicUsize,
    all: Mutex<Vec<Blocker>>,
}

/// Someone else's turn.
#[derive(Clone)]
pub(crate) struct Blocker(Arc<State>);

struct State {
    age: Age,
    pages: HashSet<PageId>,
    deadline: Instant,
    over: Watched<bool>,
}

/// One's own turn. It ends when dropped.
pub(crate) struct Turn {
    taken: Arc<Taken>,
    state: Arc<State>,
}

impl Turns {
    pub fn new(runtime: Runtime) -> Self {
        Self {
            runtime,
            taken: Arc::default(),
            lane: Arc::default(),
            lanes_of_long: Mutex::default(),
        }
    }

    pub fn lane_of_long(&self, tree: TreeId) -> Arc<Lane> {
        let mut lanes = self.lanes_of_long.lock();
        lanes.retain(|_, lane| Arc::strong_count(lane) > 1 || lane.is_taken());
        lanes.entry(tree).or_default().clone()
    }

    pub fn take(&self, age: Age, pages: HashSet<PageId>, limit: Duration) -> Turn {
        self.runtime.probe("transaction: took a turn");
        let deadline = self.runtime.now() + limit;
        let state = Arc::new(State { age, pages, deadline, over: Watched::new(false) });
        let mut all = self.taken.all.lock();
        all.push(Blocker(state.clone()));
        self.taken.count.store(all.len(), Ordering::Relaxed);
        Turn { taken: self.taken.clone(), state }
    }

    /// An older transaction's turn on one of `pages`.
    pub fn blocker(&self, age: Age, mut pages: impl Iterator<Item = PageId>) -> Option<Blocker> {
        if self.taken.count.load(Ordering::Relaxed) == 0 {
            return None;
        }
        let now = self.runtime.now();
        let all = self.taken.all.lock();
        let blocks = |turn: &State, page| {
            turn.age < age && now < turn.deadline && turn.pages.contains(&page)
        };
        pages.find_map(|page| all.iter().find(|turn| blocks(&turn.0, page)).cloned())
    }

    pub async fn wait_for(&self, Blocker(turn): Blocker) {
        // Either way the turn no longer blocks.
        let _ = self.runtime.timeout_at(turn.deadline, turn.over.wait_until(|&over| over)).await;
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        let mut all = self.taken.all.lock();
        all.retain(|turn| !Arc::ptr_eq(&turn.0, &self.state));
        self.taken.count.store(all.len(), Ordering::Relaxed);
        drop(all);
        self.state.over.set(true);
    }
}
