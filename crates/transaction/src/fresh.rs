//! The lives of trees.
//!
//! A tree is made outside any transaction, and may take hours to fill. A transaction then keeps it
//! by writing a row that names it into the root tree, and drops it by deleting that row. A tree
//! without such a row is reclaimed once nobody can still write one: by its maker when the last
//! handle is gone, or by the control node when the maker is. One rule thus covers a dropped table,
//! a rolled-back load and a crash in the middle of either.
//!
//! Each member looks for such trees now and then. One that drops or destroys a tree tells the others, so
//! that its space does not wait for their turns.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Weak};
use std::time::Duration;

use conclave_runtime::Bug;
use conclave_tree::{Allowance, TreeId};
use conclave_types::{HashMap, Member, codec};
use parking_lot::Mutex;
use tokio::sync::{Notify, RwLock};

use crate::{Database, Error, Intent, KeyBuffer, RESERVED, Result, Transaction};

/// Each piece of news has every member look at all trees.
const NEWS_PAUSE: Duration = Duration::from_secs(1);

/// A tree that nothing refers to yet. It can be read and written like any other. It is reclaimed
/// when the last clone is dropped or this instance dies, unless `attach_tree` was committed.
#[derive(Clone)]
pub struct FreshTree(Arc<Handle>);

struct Handle {
    id: TreeId,
    reclaimer: Arc<Reclaimer>,
}

/// What the task that reclaims trees is told. A sweep looks at every tree, so making one must not
/// cause a sweep, or making many would be quadratic.
#[derive(Default)]
struct Reclaimer {
    wake: Notify,
    is_sweep_due: AtomicBool,
    /// The trees whose last handles are gone.
    released: Mutex<Vec<TreeId>>,
}

impl FreshTree {
    pub fn id(&self) -> TreeId {
        self.0.id
    }
}

impl Drop for Handle {
    fn drop(&mut self) {
        self.reclaimer.released.lock().push(self.id);
        self.reclaimer.wake.notify_one();
    }
}

/// The handles of trees that another member has been asked to attach. Unless it has answered, they are kept until it no longer can.
#[must_use]
pub struct TreesInDoubt {
    database: Database,
    doubt: Option<Doubt>,
}

/// A commit that may still come, until its `committer` is evicted or the root tree's `version` has changed.
pub(crate) struct Doubt {
    pub committer: Member,
    /// The key and value of a row that the commit has read, and that never has the same value again.
    pub version: (&'static [u8], Option<Vec<u8>>),
    pub trees: Vec<FreshTree>,
}

impl TreesInDoubt {
    pub(crate) fn new(database: &Database, doubt: Doubt) -> Self {
        Self { database: database.clone(), doubt: Some(doubt).filter(|it| !it.trees.is_empty()) }
    }

    /// It has committed, or never will.
    pub fn settle(mut self) {
        self.doubt = None;
    }
}

impl Drop for TreesInDoubt {
    fn drop(&mut self) {
        let shared = &self.database.0;
        if let Some(doubt) = self.doubt.take()
            && !shared.runtime.planted(Bug("TreesInDoubtAreReclaimed"))
        {
            shared.runtime.probe("transaction: trees were left in doubt");
            shared.fresh.in_doubt.lock().push(doubt);
        }
    }
}

#[derive(Default)]
pub(crate) struct FreshTrees {
    in_doubt: Mutex<Vec<Doubt>>,
    handles: Mutex<HashMap<TreeId, Weak<Handle>>>,
    /// Held shared from making a tree until its handle is listed.
    making: RwLock<()>,
    reclaimer: Arc<Reclaimer>,
    news_is_due: Notify,
    runs_may_be_free: Notify,
}

impl FreshTrees {
    pub fn has_handle(&self, tree: TreeId) -> bool {
        self.handles.lock().get(&tree).is_some_and(|handle| handle.strong_count() > 0)
    }

    pub fn note_drop(&self) {
        self.reclaim_soon();
        self.news_is_due.notify_one();
    }

    pub fn reclaim_soon(&self) {
        self.runs_may_be_free.notify_one();
        self.reclaimer.is_sweep_due.store(true, Ordering::Release);
        self.reclaimer.wake.notify_one();
    }
}

pub(crate) const REFERENCE_PREFIX: [u8; 2] = [RESERVED, b't'];

/// The row of the root tree that keeps `tree`.
pub(crate) fn reference_key(tree: TreeId) -> KeyBuffer {
    let mut key = KeyBuffer::from_slice(&REFERENCE_PREFIX);
    key.extend_from_slice(&codec::encode(&tree));
    key
}

impl Transaction {
    /// Whether the tree has been attached, and not dropped. If so, the transaction commits only while that lasts.
    pub async fn keeps_tree(&mut self, tree: TreeId) -> Result<bool> {
        Ok(self.get(TreeId::ROOT, &reference_key(tree), Intent::Read).await?.is_some())
    }
}

impl Database {
    pub async fn create_tree(&self) -> Result<FreshTree> {
        self.create_tree_within(Allowance::Ordinary).await
    }

    /// A tree that is to take the place of a larger one may come from the reserve.
    pub async fn create_tree_within(&self, allowance: Allowance) -> Result<FreshTree> {
        let fresh = &self.0.fresh;
        let _making = fresh.making.read().await;
        let id = self.unless_blocked(self.0.forest.create_tree_within(allowance)).await?;
        let handle = Arc::new(Handle { id, reclaimer: fresh.reclaimer.clone() });
        fresh.handles.lock().insert(id, Arc::downgrade(&handle));
        Ok(FreshTree(handle))
    }

    /// For the one task that frees this member's runs. Returns when some may have lost their tree.
    pub async fn await_dropped_trees(&self) {
        self.0.fresh.runs_may_be_free.notified().await;
    }

    pub(crate) async fn announce_drops(self) {
        while !self.0.membership.is_evicted() {
            self.0.fresh.news_is_due.notified().await;
            self.announce_reclaimable().await;
            self.0.runtime.sleep(NEWS_PAUSE).await;
        }
    }

    pub(crate) async fn reclaim_trees(self) {
        let (shared, reclaimer) = (&self.0, &self.0.fresh.reclaimer);
        let mut next_sweep = shared.runtime.now() + shared.settings.reclaim_interval;
        while !shared.membership.is_evicted() {
            let woken = shared.runtime.timeout_at(next_sweep, reclaimer.wake.notified()).await;
            let follows_a_drop = reclaimer.is_sweep_due.swap(false, Ordering::Acquire);
            let mut trees = Ok(std::mem::take(&mut *reclaimer.released.lock()));
            if follows_a_drop || woken.is_err() || shared.runtime.now() >= next_sweep {
                next_sweep = shared.runtime.now() + shared.settings.reclaim_interval;
                trees = self.trees_beyond_attaching().await;
            }
            let reclaim = async { self.reclaim_unless_kept(trees?, follows_a_drop).await };
            if let Err(error) = reclaim.await {
                tracing::debug!(%error, "reclaiming trees was put off");
            }
        }
    }

    /// That the trees can no longer be attached was settled before their rows are looked for.
    async fn reclaim_unless_kept(&self, trees: Vec<TreeId>, follows_a_drop: bool) -> Result<()> {
        for tree in trees {
            // Each takes pages back from the heirs. The control node sees to the rest once it has left.
            if self.0.membership.view().draining.contains(&self.me()) {
                break;
            }
            match self.is_kept(tree).await {
                Ok(true) | Err(Error::Conflict) => {}
                Ok(false) => {
                    assert!(!self.0.fresh.has_handle(tree), "invariant 4: nobody can attach it");
                    self.0.runtime.probe("transaction: a tree was reclaimed");
                    self.0.forest.destroy(tree).await?;
                    // This member need not have heard of a dropped tree's runs.
                    if follows_a_drop || self.has_runs_of(tree) {
                        self.0.fresh.news_is_due.notify_one();
                    }
                }
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }

    /// Lets go of the trees of commits that have been made by now, or never will be.
    async fn end_doubts(&self) -> Result<()> {
        let in_doubt = &self.0.fresh.in_doubt;
        in_doubt.lock().retain(|it| !self.has_evicted(it.committer));
        // Only versions that were read before the one below can be told to be older than that.
        let mut versions = Vec::from_iter(in_doubt.lock().iter().map(|it| it.version.clone()));
        versions.dedup();
        for version in versions {
            let mut transaction = self.begin();
            let has_changed = transaction.get(TreeId::ROOT, version.0, Intent::Read).await?
                != version.1.as_deref();
            match transaction.confirm().await {
                Ok(()) if has_changed && !self.0.runtime.planted(Bug("TreesStayInDoubt")) => {
                    in_doubt.lock().retain(|it| it.version != version);
                }
                Ok(()) | Err(Error::Conflict) => {}
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }

    /// The trees that are this instance's to reclaim, if no row keeps them.
    async fn trees_beyond_attaching(&self) -> Result<Vec<TreeId>> {
        let shared = &self.0;
        self.end_doubts().await?;
        let mut listed = shared.forest.trees().await?;
        // In a copy, the primary decides what becomes of its trees.
        let has_say = self.is_primary() || shared.runtime.planted(Bug("StandbyReclaimsTrees"));
        listed.retain(|tree| has_say || tree.id.is_local());
        drop(shared.fresh.making.write().await);
        let is_control = shared.membership.view().control == self.me();
        let mut trees = Vec::new();
        shared.fresh.handles.lock().retain(|_, handle| handle.strong_count() > 0);
        for tree in listed {
            let beyond = if tree.creator == self.me() {
                !shared.fresh.handles.lock().contains_key(&tree.id)
            } else {
                is_control && !self.is_member(tree.creator).await?
            };
            trees.extend(beyond.then_some(tree.id));
        }
        Ok(trees)
    }

    /// Whether the tree has been attached, and not dropped.
    pub async fn is_kept(&self, tree: TreeId) -> Result<bool> {
        let mut transaction = self.begin();
        if transaction.keeps_tree(tree).await? {
            return Ok(true);
        }
        // The delete must be durable before the tree is touched.
        transaction.confirm().await.map(|()| false)
    }
}
