//! Unlocked copies of inner nodes, which say where a leaf probably is.
//!
//! They sit in a set-associative table of fixed size. A lookup takes no lock and writes nothing that
//! another thread reads; a change replaces a whole copy.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};

use arc_swap::{ArcSwapOption, Guard};
use conclave_pages::{BODY_SIZE, PageId};
use conclave_types::HashMap;
use parking_lot::Mutex;
use smallvec::SmallVec;

use crate::announce::{Boundary, News};
use crate::key::{Key, Place};
use crate::node::{self, Bearing, Node, Shape, child_value, entry_size};
use crate::roots::Roots;
use crate::{TreeId, Want};

const WAYS: usize = 8;

/// Roomier than a page, because a cached node learns of splits before its page does.
const CACHED_NODE_SIZE: usize = BODY_SIZE + BODY_SIZE / 8;

/// The header, fences and slots of a node of short keys that is two thirds full.
const PREFETCHED_BYTES: usize = 1024;

/// Copies of different ages may link in a circle, so a walk over them must be bounded.
const STEPS_MAX: usize = 64;

pub(crate) struct CachedNode {
    used: AtomicBool,
    body: [u8; CACHED_NODE_SIZE],
}

impl CachedNode {
    fn new<'e>(shape: Shape, entries: impl Iterator<Item = (Key<'e>, &'e [u8])>) -> Self {
        let mut cached_node = Self { used: AtomicBool::new(true), body: [0; CACHED_NODE_SIZE] };
        node::build(&mut cached_node.body, shape, entries);
        cached_node
    }

    /// The room beyond the page's end is a gap like any other, and is closed when it is needed.
    fn copy_of(node: Node) -> Self {
        let mut cached_node = Self { used: AtomicBool::new(true), body: [0; CACHED_NODE_SIZE] };
        cached_node.body[..node.body().len()].copy_from_slice(node.body());
        cached_node
    }

    /// A parent with nothing but `child`.
    fn above(tree: TreeId, level: u8, child: PageId) -> Self {
        let (key, value) = (Key { prefix: &[], suffix: &[] }, child_value(child));
        Self::new(Shape::whole(tree, level + 1), [(key, &value[..])].into_iter())
    }

    fn changed(&self, change: impl FnOnce(&mut [u8])) -> Self {
        let mut body = self.body;
        change(&mut body);
        Self { used: AtomicBool::new(self.used.load(Relaxed)), body }
    }

    fn touch(&self) -> &Self {
        if !self.used.load(Relaxed) {
            self.used.store(true, Relaxed);
        }
        self
    }

    pub fn node(&self) -> Node<'_> {
        Node::new(&self.body)
    }
}

#[derive(Default)]
struct Set {
    /// The page of each cached node. Page 0 is never a node.
    pages: [AtomicU64; WAYS],
    cached_nodes: [ArcSwapOption<CachedNode>; WAYS],
}

impl Set {
    fn way_of(&self, page: PageId) -> Option<usize> {
        self.pages.iter().position(|held| held.load(Relaxed) == page.0)
    }

    /// An empty way, or else one that has not been used since the last time all of them were.
    fn victim(&self) -> usize {
        let cached_nodes = self.cached_nodes.each_ref().map(ArcSwapOption::load_full);
        let unused = |cached_node: &Option<Arc<CachedNode>>| {
            cached_node.as_ref().is_none_or(|h| !h.used.load(Relaxed))
        };
        let victim =
            cached_nodes.iter().position(Option::is_none).or(cached_nodes.iter().position(unused));
        victim.unwrap_or_else(|| {
            cached_nodes
                .iter()
                .flatten()
                .for_each(|cached_node| cached_node.used.store(false, Relaxed));
            let level = |way: &usize| {
                cached_nodes[*way].as_ref().map(|cached_node| cached_node.node().level())
            };
            (0..WAYS).min_by_key(level).expect("a set has ways")
        })
    }
}

/// The right to fetch one page's cached node, so that a crowd which misses it fetches it once.
pub(crate) type Turn = tokio::sync::OwnedMutexGuard<()>;

pub(crate) struct InnerNodeCache {
    pub roots: Roots,
    sets: Box<[Set]>,
    /// Held for every change to `sets`.
    writer: Mutex<()>,
    fetches: Mutex<HashMap<PageId, std::sync::Weak<tokio::sync::Mutex<()>>>>,
}

impl InnerNodeCache {
    pub fn new(bytes: usize) -> Self {
        let sets = (0..(bytes / size_of::<CachedNode>() / WAYS).max(1)).map(|_| Set::default());
        let (roots, writer, fetches) = Default::default();
        Self { roots, sets: sets.collect(), writer, fetches }
    }

    /// The page that probably holds the node of `level` that covers `place`.
    pub fn guess(&self, tree: TreeId, level: u8, place: Place) -> Option<PageId> {
        self.with_parent(tree, level, place, |_, parent| {
            let parent = parent.node();
            let is_root = parent.level() <= level;
            if is_root { self.roots.of(tree) } else { parent.child(parent.child_index(place)) }
        })
    }

    /// Notes the guess in each of a few wants. Their parents are mostly not in the processor's
    /// cache, so each step is taken for all before the next.
    pub fn guess_all(&self, wants: &mut [Want]) {
        let parent = |want: &Want| self.guess(want.tree, want.level() + 1, want.place());
        let pages: SmallVec<[_; 8]> = wants.iter().map(parent).collect();
        let place = |page: &Option<PageId>| {
            let set = self.set_of((*page)?);
            Some(&set.cached_nodes[set.way_of((*page)?)?])
        };
        let places: SmallVec<[_; 8]> = pages.iter().map(place).collect();
        let guards: SmallVec<[_; 8]> =
            places.iter().map(|place| place.map(|it| it.load())).collect();
        let parents = || guards.iter().map(|guard| guard.as_ref()?.as_deref());
        parents().flatten().for_each(|parent| node::prefetch(&parent.body[..PREFETCHED_BYTES]));
        for (want, parent) in wants.iter().zip(parents()) {
            parent.inspect(|parent| parent.node().prefetch_cells(want.key));
        }
        for (want, parent) in wants.iter_mut().zip(parents()) {
            let (tree, level, place) = (want.tree, want.level(), want.place());
            let bearing = parent.map(|it| Bearing::of(&it.touch().body, tree, level + 1, place));
            want.near = match bearing {
                Some(Bearing::Here(node)) => Some(node.child(node.child_index(place))),
                _ => self.guess(tree, level, place),
            };
        }
    }

    /// Shows `look` the cached node above `level` that covers `place`, or the root's if that is no higher.
    pub fn with_parent<R>(
        &self,
        tree: TreeId,
        level: u8,
        place: Place,
        look: impl FnOnce(PageId, &CachedNode) -> R,
    ) -> Option<R> {
        let (mut page, mut expected_level) = (self.roots.of(tree), None);
        for _ in 0..STEPS_MAX {
            let guard = self.load(page)?;
            let cached_node = guard.as_ref()?;
            let here = *expected_level.get_or_insert(cached_node.node().level());
            match Bearing::of(&cached_node.body, tree, here, place) {
                Bearing::Stray => return None,
                Bearing::Right(_, right) => page = right,
                Bearing::Here(_) if here <= level + 1 => return Some(look(page, cached_node)),
                Bearing::Here(node) => {
                    page = node.child(node.child_index(place));
                    expected_level = Some(here - 1);
                }
            }
        }
        None
    }

    /// Whether a cached node for `page` would push another out.
    pub fn is_full_for(&self, page: PageId) -> bool {
        self.set_of(page).way_of(PageId(0)).is_none()
    }

    pub fn get(&self, page: PageId) -> Option<Arc<CachedNode>> {
        self.load(page).and_then(Guard::into_inner)
    }

    /// Replaces the cached node for `page` with a copy of `node`, which was read from it. A root that is a
    /// leaf gets a cached node that points at itself.
    pub fn install(&self, page: PageId, node: Node) -> Arc<CachedNode> {
        let cached_node = Arc::new(match node.level() {
            0 => CachedNode::above(node.tree(), 0, page),
            _ => CachedNode::copy_of(node),
        });
        let _writer = self.writer.lock();
        self.put(page, cached_node.clone());
        cached_node
    }

    pub fn forget(&self, page: PageId) {
        let _writer = self.writer.lock();
        self.remove(page);
    }

    pub async fn turn_to_fetch(&self, page: PageId) -> Turn {
        let turn = {
            let mut fetches = self.fetches.lock();
            if fetches.len() == fetches.capacity() {
                fetches.retain(|_, turn| turn.strong_count() > 0);
            }
            let slot = fetches.entry(page).or_default();
            let turn = slot.upgrade().unwrap_or_default();
            *slot = Arc::downgrade(&turn);
            turn
        };
        turn.lock_owned().await
    }

    /// Brings the cached nodes up to date with `news`, which may be late, early or repeated. Returns
    /// whether a cached node has outgrown its page, and so can take few more splits until that is split too.
    pub fn hear(&self, news: &News) -> bool {
        let _writer = self.writer.lock();
        match news {
            News::Grew { tree, level, child } => {
                self.put(self.roots.of(*tree), Arc::new(CachedNode::above(*tree, *level, *child)));
            }
            News::Split { boundary, left, right } => {
                let is_outgrown = self.add_child(boundary, *right);
                if boundary.level > 0 {
                    self.divide(boundary, *left, *right);
                }
                return is_outgrown;
            }
            News::Joined { boundary, left, right } => {
                self.remove_child(boundary);
                self.remove(*left);
                self.remove(*right);
            }
        }
        false
    }

    fn add_child(&self, boundary: &Boundary, child: PageId) -> bool {
        let mut size = 0;
        self.change_parent(boundary, |cached_node| {
            let (node, value) = (cached_node.node(), child_value(child));
            let suffix = &boundary.fence[node.prefix().len()..];
            size = node.size() + entry_size(suffix.len(), value.len());
            if size > CACHED_NODE_SIZE {
                // Dropping a full cached node would lose the way to the start of the links as well.
                return None;
            }
            Some(cached_node.changed(|body| {
                let found = node.search(&boundary.fence);
                let index = found.inspect(|&index| node::remove(body, index));
                node::insert(body, index.unwrap_or_else(|index| index), suffix, &value);
            }))
        });
        size > BODY_SIZE
    }

    fn remove_child(&self, boundary: &Boundary) {
        self.change_parent(boundary, |cached_node| {
            let index = cached_node.node().search(&boundary.fence).ok()?;
            Some(cached_node.changed(|body| node::remove(body, index)))
        });
    }

    /// Offers `change` the cached node above `boundary`, if the boundary lies inside it.
    fn change_parent(
        &self,
        boundary: &Boundary,
        change: impl FnOnce(&CachedNode) -> Option<CachedNode>,
    ) {
        let Boundary { tree, level, fence } = boundary;
        self.with_parent(*tree, *level, Place::at(fence), |page, cached_node| {
            if cached_node.node().level() == level + 1 && cached_node.node().low() < &fence[..] {
                change(cached_node)
                    .into_iter()
                    .for_each(|changed| self.put(page, Arc::new(changed)));
            }
        });
    }

    /// Splits a cached node as its page was split, which keeps what it knows beyond the page.
    fn divide(&self, boundary: &Boundary, left: PageId, right: PageId) {
        let Boundary { tree, level, fence } = boundary;
        let Some(cached_node) = self.get(left) else { return };
        let Bearing::Here(node) = Bearing::of(&cached_node.body, *tree, *level, Place::at(fence))
        else {
            return;
        };
        let cut = node.search(fence).ok().filter(|&cut| cut > 0);
        let Some(cut) = cut else { return self.remove(left) };
        let halves = [
            (left, Shape { next: Some((fence, right)), ..node.shape() }, 0..cut),
            (right, Shape { low: fence, ..node.shape() }, cut..node.count()),
        ];
        for (page, shape, indexes) in halves {
            let entries = indexes.map(|index| node.entry(index));
            if shape.size(entries.clone()) <= CACHED_NODE_SIZE {
                self.put(page, Arc::new(CachedNode::new(shape, entries)));
            } else {
                self.remove(page);
            }
        }
    }

    fn set_of(&self, page: PageId) -> &Set {
        let scattered = page.0.wrapping_mul(0x9E37_79B9_7F4A_7C15) >> 32;
        &self.sets[((scattered * self.sets.len() as u64) >> 32) as usize]
    }

    /// During a replacement this may yield another page's node, which is then just a bad guess.
    fn load(&self, page: PageId) -> Option<Guard<Option<Arc<CachedNode>>>> {
        let set = self.set_of(page);
        let guard = set.cached_nodes[set.way_of(page)?].load();
        guard.as_ref()?.touch();
        Some(guard)
    }

    fn put(&self, page: PageId, cached_node: Arc<CachedNode>) {
        let set = self.set_of(page);
        let way = set.way_of(page).unwrap_or_else(|| set.victim());
        set.cached_nodes[way].store(Some(cached_node));
        set.pages[way].store(page.0, Relaxed);
    }

    fn remove(&self, page: PageId) {
        let set = self.set_of(page);
        if let Some(way) = set.way_of(page) {
            set.pages[way].store(0, Relaxed);
            set.cached_nodes[way].store(None);
        }
    }
}
