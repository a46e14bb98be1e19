//! Where the roots are of trees that got their numbers in another cluster.
//!
//! A restore or a standby *adopts* such trees. A member learns of them when it opens the forest, and whenever it
//! lists the trees.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Acquire, SeqCst};

use arc_swap::ArcSwap;
use conclave_pages::PageId;
use conclave_types::HashMap;

use crate::TreeId;

#[derive(Default)]
pub(crate) struct Roots {
    /// Has the [`bit`] of each adopted tree, so that other trees need no look-up.
    filter: AtomicU64,
    adopted: ArcSwap<HashMap<TreeId, PageId>>,
    /// Is added to the birth of each tree that is made here. It is above that of any adopted one.
    birth_floor: AtomicU64,
}

fn bit(tree: TreeId) -> u64 {
    1 << (tree.root.0 % 64)
}

impl Roots {
    #[inline]
    pub fn of(&self, tree: TreeId) -> PageId {
        if self.filter.load(Acquire) & bit(tree) == 0 { tree.root } else { self.look_up(tree) }
    }

    #[cold]
    fn look_up(&self, tree: TreeId) -> PageId {
        self.adopted.load().get(&tree).copied().unwrap_or(tree.root)
    }

    pub fn add(&self, roots: &[(TreeId, PageId)]) {
        self.adopted.rcu(|known| {
            let mut all = HashMap::clone(known);
            all.extend(roots.iter().copied());
            all
        });
        self.filter.fetch_or(roots.iter().fold(0, |bits, &(tree, _)| bits | bit(tree)), SeqCst);
    }

    pub fn birth_floor(&self) -> u64 {
        self.birth_floor.load(SeqCst)
    }

    pub fn raise_birth_floor(&self, floor: u64) {
        self.birth_floor.fetch_max(floor, SeqCst);
    }
}
