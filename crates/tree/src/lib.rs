//! B-link trees of byte strings on the cluster's shared pages, and the allocation of those pages.
//!
//! A commit goes like this: [`Forest::acquire`] brings the leaves it wants in one wave,
//! [`Forest::latch`] holds them all at once, and [`Latched::apply`] changes them in one redo record.
//!
//! | module | idea |
//! |---|---|
//! | `node`, `key`, `change`, `row` | the bytes of a page, and of its redo |
//! | `find`, `inner_cache`, `dense`, `announce`, `borrow`, `pursuit` | the way from a key to its leaf |
//! | `latches`, `latched`, `leaf`, `edit`, `split`, `border` | reading and changing leaves |
//! | `marks` | copying a leaf's rows for a run, and then removing them |
//! | `upkeep` | posting splits to parents, and merging |
//! | `space`, `spares`, `recycle` | free pages |
//! | `repair` | doing without lost pages that hold no rows |
//! | `registry`, `roots`, `builder`, `destroy`, `check` | making, filling, freeing and verifying whole trees |
//!
//! # Invariants
//!
//! 1. Every node states its tree, its level and its range of keys. After every redo record, the
//!    nodes of a level divide the whole key space among them, and each links to the next. So a
//!    locked page that claims to cover a key is *the* leaf for it, however it was found.
//! 2. Therefore the way to a leaf is only a guess, and no answer depends on it. Inner nodes are read
//!    without locks and kept however stale they get. A stale one leads to a page that says so.
//! 3. A parent's entry names a live child whose low fence is the entry's key. A split needs no
//!    parent: its entry is posted later, under locks on both pages, by the instance that split or
//!    by whoever has to follow the link. A merge removes the entry in the same record.
//! 4. A tree's root page never moves, and nor does the first node of a level below it: the root
//!    grows by pushing its contents down, and merges keep the left page.
//! 5. A page is free if and only if it says so, and is allocated only after seeing that under its
//!    exclusive lock. Lists of free pages may therefore name too many pages without harm.
//! 6. They never name too few. A page is listed in the record that frees it, and leaves the lists
//!    only after it was seen in use. Every tree is in the registry from the record that makes its
//!    root until its last page is free. So only a lost page leaks any.
//! 7. A [`TreeId`] holds the version that its root page had before, and versions never restart, so
//!    no id repeats. Once trees of another cluster have been adopted, it is raised above all of theirs.
//!    While more may come, it is raised above all that any primary gives ([`TreeId::is_local`]).
//! 8. Latches are awaited only in the order of their pages. Spare pages are merely tried.
//! 9. No page is used, listed as a spare or pointed at before it has had a change, and the pages
//!    that have had none are listed exactly. So one that has lost its contents is an error, even if
//!    it reads as never written, and is not handed out again until a repair has shown that no tree needs it.
//!
//! [`Forest::check_all`] verifies 1, 3 and 6.

mod announce;
mod border;
mod borrow;
mod builder;
mod change;
mod check;
mod demand;
mod dense;
mod destroy;
mod edit;
mod find;
mod inner_cache;
mod key;
mod latched;
mod latches;
mod leaf;
mod marks;
mod muster;
mod node;
mod pursuit;
mod recycle;
mod registry;
mod repair;
mod roots;
mod row;
mod sample;
mod space;
mod spares;
mod split;
mod upkeep;

use std::fmt;
use std::sync::Arc;
use std::time::Duration;

pub use borrow::Fetch;
pub use builder::Builder;
pub use change::{append_rows, apply, rows};
pub use check::{ForestReport, TreeReport};
use conclave_pages::{BODY_SIZE, Claim, PageId, Pages};
use conclave_runtime::Runtime;
pub use conclave_types::Direction;
use conclave_types::Member;
use conclave_types::codec::{append_number, try_take_number};
use crossbeam_utils::CachePadded;
pub use edit::Edit;
pub use find::Want;
use futures::TryFutureExt;
pub use key::{Key, Side};
pub use latched::{Latched, Logging, Needs, Seen, Supplies, Write};
pub use leaf::{Entries, Leaf, LeafCopy, Slot, Source};
pub use marks::{Generation, Marks, Step};
pub use muster::Muster;
pub use registry::TreeEntry;
pub use row::{Describe, Edited, Meaning, Operation, Row};
use serde::{Deserialize, Serialize};
pub use space::FORMAT;
pub use spares::Allowance;

/// The longest key, in bytes.
pub const KEY_SIZE_MAX: usize = 960;

/// The most bytes that a key and its value may have together. Two such entries fill a page.
pub const ENTRY_SIZE_MAX: usize = 1960;

// Between the longest fences there is room for the largest entry, or for two children.
const _: () = {
    let room = BODY_SIZE - node::HEADER_SIZE - 2 * KEY_SIZE_MAX;
    assert!(node::entry_size(KEY_SIZE_MAX, ENTRY_SIZE_MAX - KEY_SIZE_MAX) <= room);
    assert!(2 * node::entry_size(KEY_SIZE_MAX, size_of::<PageId>()) <= room);
};

/// A tree's number, by which pages, rows and logs name it. No two trees ever have the same.
///
/// It is made from the address of the tree's root, but only `Forest::root_of` finds that. A copy of the tree
/// in another cluster keeps the number, and the registry there names its root.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct TreeId {
    root: PageId,
    /// The version that the root page had while it was still free.
    birth: u64,
}

impl TreeId {
    /// The tree that every database has from the start, for the layers above to begin from.
    pub const ROOT: Self = Self { root: PageId(3), birth: 0 };

    /// Another such tree, in which the layers above list the runs beneath all others.
    pub const MANIFESTS: Self = Self { root: PageId(2), birth: 0 };

    /// The tree that lists all trees but the fixed ones.
    pub const REGISTRY: Self = Self { root: PageId(1), birth: 0 };

    /// The trees that are never made or destroyed, and never have runs.
    pub const FIXED: [Self; 3] = [Self::REGISTRY, Self::MANIFESTS, Self::ROOT];

    /// Is added to the births of local trees.
    const LOCAL_BIRTH: u64 = 1 << 62;

    /// Whether a cluster made it for itself while it was not the primary. No other cluster gets such a tree.
    pub fn is_local(self) -> bool {
        self.birth >= Self::LOCAL_BIRTH
    }

    /// Appends its usual encoding, more cheaply.
    #[inline(always)]
    pub fn append_to(self, output: &mut Vec<u8>) {
        append_number(output, self.root.0);
        append_number(output, self.birth);
    }

    /// The length of that.
    #[inline]
    fn encoded_length(self) -> usize {
        let length = |number: u64| (number | 1).ilog2() as usize / 7 + 1;
        length(self.root.0) + length(self.birth)
    }

    #[inline(always)]
    pub fn take_from(input: &mut &[u8]) -> Option<Self> {
        Some(Self { root: PageId(try_take_number(input)?), birth: try_take_number(input)? })
    }

    /// The tree and key of a row that exists from when this tree is made until it has been destroyed.
    pub fn registration(self) -> (Self, Vec<u8>) {
        (Self::REGISTRY, conclave_types::codec::encode(&self))
    }
}

impl fmt::Display for TreeId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}.{}", self.root, self.birth)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    #[error(transparent)]
    Pages(#[from] conclave_pages::Error),
    #[error("tree {0} has been destroyed")]
    Destroyed(TreeId),
    #[error("{0}")]
    Damaged(String),
}

pub type Result<T, E = Error> = std::result::Result<T, E>;

#[derive(Clone, Debug)]
pub struct Settings {
    /// Memory for copies of inner nodes. A MiB finds about 175 MiB of leaves.
    pub inner_cache_bytes: usize,
    /// More free pages are fetched when fewer than this are at hand.
    pub spare_pages: usize,
    /// That number rises with demand, up to this.
    pub spare_pages_max: usize,
    /// So many more are kept for emptying full disks. Freed pages are of use only once they make a
    /// batch, so it is more than that.
    pub reserve_pages: usize,
    /// How many pages are handed out, freed, built or checked at a time. At most 512, and well
    /// below the size of the cache.
    pub batch_pages: usize,
    /// The files are kept an eighth larger than what is handed out, or by ten seconds' demand, but by
    /// at most this many pages.
    pub growth_pages: u64,
    /// How long splits are collected before the other instances hear of them.
    pub announce_delay: Duration,
    /// How long splits and underfull nodes are collected before their parents are changed.
    pub upkeep_delay: Duration,
    /// How much of that work is remembered. What is dropped is found again when it matters.
    pub upkeep_backlog: usize,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            inner_cache_bytes: 48 << 20,
            spare_pages: 512,
            spare_pages_max: 1 << 14,
            reserve_pages: 384,
            batch_pages: 256,
            growth_pages: 1 << 16,
            announce_delay: Duration::from_millis(3),
            upkeep_delay: Duration::from_millis(100),
            upkeep_backlog: 1 << 15,
        }
    }
}

impl Settings {
    /// For caches of a hundred pages or so. It also makes the rare paths common.
    pub fn small() -> Self {
        Self {
            inner_cache_bytes: 1 << 18,
            spare_pages: 4,
            spare_pages_max: 4,
            reserve_pages: 12,
            batch_pages: 4,
            ..Self::default()
        }
    }
}

/// One incarnation's access to all trees. A cheap handle.
#[derive(Clone)]
pub struct Forest(Arc<Shared>);

struct Shared {
    runtime: Runtime,
    pages: Pages,
    me: Member,
    settings: Settings,
    inner_cache: Arc<inner_cache::InnerNodeCache>,
    outbox: CachePadded<announce::Outbox>,
    pool: Arc<spares::Pool>,
    chores: CachePadded<upkeep::Chores>,
}

impl Forest {
    /// Opens the trees on `pages`, which must apply changes with [`apply`]. If the pages have never
    /// been used, it first lays them out. It waits for as long as a failure blocks them.
    pub async fn open(pages: Pages, settings: Settings) -> Result<Self> {
        assert!((1..=space::BATCH_PAGES_MAX).contains(&settings.batch_pages));
        let pool = Arc::new(spares::Pool::new(&settings, pages.statistics().cache_capacity));
        let forest = Self(Arc::new(Shared {
            runtime: pages.runtime().clone(),
            me: pages.membership().me(),
            pages,
            inner_cache: Arc::new(inner_cache::InnerNodeCache::new(settings.inner_cache_bytes)),
            outbox: CachePadded::default(),
            pool,
            chores: upkeep::Chores::new(settings.upkeep_backlog).into(),
            settings,
        }));
        forest.pages().set_prefetch(change::PREFETCH);
        forest.listen_for_news();
        forest.serve_pursuits();
        loop {
            match forest.lay_out().and_then(|()| forest.find_adopted_trees()).await {
                Err(Error::Pages(conclave_pages::Error::Unavailable)) => {}
                outcome => break outcome?,
            }
        }
        forest.0.runtime.spawn(forest.clone().send_news());
        forest.0.runtime.spawn(forest.clone().keep_pool_filled());
        forest.0.runtime.spawn(forest.clone().do_chores());
        Ok(forest)
    }

    #[inline]
    pub fn pages(&self) -> &Pages {
        &self.0.pages
    }

    fn root_of(&self, tree: TreeId) -> PageId {
        self.0.inner_cache.roots.of(tree)
    }

    fn claim(&self) -> Claim {
        self.pages().claim(self.pages().age_now()).for_upkeep()
    }
}
