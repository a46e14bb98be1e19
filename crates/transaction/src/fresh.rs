//! The lives of trees.
//!
//! A tree is made outside any transaction, and may take hours to fill. A transaction then keeps it
//! by writing a row that names it into the root tree, and drops it by deleting that row. A tree
//! without such a row is reclaimed once nobody can still write one: by its maker when the last
//! handle is gone, or by the control node when the maker is. One rule thus covers a dropped table,
//! a rolled-back load and a crash in the middle of either.

use std::sync::{Arc, Weak};

use conclave_tree::TreeId;
use conclave_types::{HashMap, codec};
use parking_lot::Mutex;
use tokio::sync::{Notify, RwLock};

use crate::{Database, Error, Intent, KeyBuffer, RESERVED, Result};

/// A tree that nothing refers to yet. It can be read and written like any other. It is reclaimed
/// when the last clone is dropped or this instance dies, unless `attach_tree` was committed.
#[derive(Clone)]
pub struct FreshTree(Arc<Handle>);

struct Handle {
    id: TreeId,
    wake_reclaimer: Arc<Notify>,
}

impl FreshTree {
    pub fn id(&self) -> TreeId {
        self.0.id
    }
}

impl Drop for Handle {
    fn drop(&mut self) {
        self.wake_reclaimer.notify_one();
    }
}

#[derive(Default)]
pub(crate) struct FreshTrees {
    handles: Mutex<HashMap<TreeId, Weak<Handle>>>,
    /// Held shared from making a tree until its handle is listed.
    making: RwLock<()>,
    wake_reclaimer: Arc<Notify>,
}

impl FreshTrees {
    pub fn reclaim_soon(&self) {
        self.wake_reclaimer.notify_one();
    }
}

/// The row of the root tree that keeps `tree`.
pub(crate) fn reference_key(tree: TreeId) -> KeyBuffer {
    let mut key = KeyBuffer::from_slice(&[RESERVED, b't']);
    key.extend_from_slice(&codec::encode(&tree));
    key
}

impl Database {
    pub async fn create_tree(&self) -> Result<FreshTree> {
        let fresh = &self.0.fresh;
        let _making = fresh.making.read().await;
        let id = self.unless_blocked(self.0.forest.create_tree()).await?;
        let handle = Arc::new(Handle { id, wake_reclaimer: fresh.wake_reclaimer.clone() });
        fresh.handles.lock().insert(id, Arc::downgrade(&handle));
        Ok(FreshTree(handle))
    }

    pub(crate) async fn reclaim_trees(self) {
        let shared = &self.0;
        while !shared.membership.is_evicted() {
            let woken = shared.fresh.wake_reclaimer.notified();
            let _ = shared.runtime.timeout(shared.settings.reclaim_interval, woken).await;
            if let Err(error) = self.reclaim_abandoned_trees().await {
                tracing::debug!(%error, "reclaiming trees was put off");
            }
        }
    }

    async fn reclaim_abandoned_trees(&self) -> Result<()> {
        // Whether a tree can still be attached is settled before its row is looked for.
        for tree in self.trees_beyond_attaching().await? {
            match self.is_kept(tree).await {
                Ok(true) | Err(Error::Conflict) => {}
                Ok(false) => {
                    self.0.runtime.probe("transaction: a tree was reclaimed");
                    self.0.forest.destroy(tree).await?;
                }
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }

    /// The trees that are this instance's to reclaim, if no row keeps them.
    async fn trees_beyond_attaching(&self) -> Result<Vec<TreeId>> {
        let shared = &self.0;
        let listed = shared.forest.trees().await?;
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

    async fn is_kept(&self, tree: TreeId) -> Result<bool> {
        let mut transaction = self.begin();
        if transaction.get(TreeId::ROOT, &reference_key(tree), Intent::Read).await?.is_some() {
            return Ok(true);
        }
        // The delete must be durable before the tree is touched.
        transaction.confirm().await.map(|()| false)
    }
}
