//! Priorities: how a transaction that keeps losing gets to win.
//!
//! An optimistic transaction that is slow, or reads many rows, may never find a gap between the
//! writers of those rows. So it takes a priority on the leaves that it read last time, and younger
//! transactions on this instance wait before they change them. Only the younger wait, so priorities
//! cannot deadlock; and they wait for a bounded time.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use conclave_pages::{Age, PageId};
use conclave_runtime::{Instant, Runtime, Watched};
use conclave_tree::TreeId;
use conclave_types::{HashMap, HashSet};
use parking_lot::Mutex;

use crate::transaction::serial_queue::SerialQueue;

pub(crate) struct Priorities {
    runtime: Runtime,
    taken: Arc<Taken>,
    pub serial_queue: Arc<SerialQueue>,
    /// By the tree on which they lost, since nobody else must wait behind a crowd of these.
    serial_queues_of_long: Mutex<HashMap<TreeId, Arc<SerialQueue>>>,
}

#[derive(Default)]
struct Taken {
    /// The length of `all`, which every commit looks at, and which is nearly always zero.
    count: AtomicUsize,
    all: Mutex<Vec<Blocker>>,
}

/// Someone else's priority.
#[derive(Clone)]
pub(crate) struct Blocker(Arc<State>);

struct State {
    age: Age,
    pages: HashSet<PageId>,
    deadline: Instant,
    over: Watched<bool>,
}

/// One's own priority. It ends when dropped.
pub(crate) struct Priority {
    taken: Arc<Taken>,
    state: Arc<State>,
}

impl Priorities {
    pub fn new(runtime: Runtime) -> Self {
        Self {
            runtime,
            taken: Arc::default(),
            serial_queue: Arc::default(),
            serial_queues_of_long: Mutex::default(),
        }
    }

    pub fn serial_queue_of_long(&self, tree: TreeId) -> Arc<SerialQueue> {
        let mut serial_queues = self.serial_queues_of_long.lock();
        serial_queues.retain(|_, serial_queue| {
            Arc::strong_count(serial_queue) > 1 || serial_queue.is_taken()
        });
        serial_queues.entry(tree).or_default().clone()
    }

    pub fn take(&self, age: Age, pages: HashSet<PageId>, limit: Duration) -> Priority {
        self.runtime.probe("transaction: took a turn");
        let deadline = self.runtime.now() + limit;
        let state = Arc::new(State { age, pages, deadline, over: Watched::new(false) });
        let mut all = self.taken.all.lock();
        all.push(Blocker(state.clone()));
        self.taken.count.store(all.len(), Ordering::Relaxed);
        Priority { taken: self.taken.clone(), state }
    }

    /// An older transaction's priority on one of `pages`.
    pub fn blocker(&self, age: Age, mut pages: impl Iterator<Item = PageId>) -> Option<Blocker> {
        if self.taken.count.load(Ordering::Relaxed) == 0 {
            return None;
        }
        let now = self.runtime.now();
        let all = self.taken.all.lock();
        let blocks = |priority: &State, page| {
            priority.age < age && now < priority.deadline && priority.pages.contains(&page)
        };
        pages.find_map(|page| all.iter().find(|priority| blocks(&priority.0, page)).cloned())
    }

    pub async fn wait_for(&self, Blocker(priority): Blocker) {
        // Either way the priority no longer blocks.
        let _ = self
            .runtime
            .timeout_at(priority.deadline, priority.over.wait_until(|&over| over))
            .await;
    }
}

impl Drop for Priority {
    fn drop(&mut self) {
        let mut all = self.taken.all.lock();
        all.retain(|priority| !Arc::ptr_eq(&priority.0, &self.state));
        self.taken.count.store(all.len(), Ordering::Relaxed);
        drop(all);
        self.state.over.set(true);
    }
}
