//! Unlocked copies of inner nodes, which say where a leaf probably is.
//!
//! They sit in a set-associative table of fixed size. A lookup seldom takes a lock or writes anything.
//! Those that transactions keep passing also get a `dense` form.

use std::ops::ControlFlow::{Break, Continue};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU8, AtomicU16, AtomicU64};

use arc_swap::ArcSwapOption;
use conclave_pages::{BODY_SIZE, PageId};
use conclave_types::HashMap;
use crossbeam_utils::CachePadded;
use parking_lot::{Mutex, RwLock};

use crate::announce::{Boundary, News};
use crate::dense::{Child, DenseNode, DenseNodes, Descent};
use crate::key::{Key, Place};
use crate::node::{self, Bearing, Node, Shape, child_value, entry_size};
use crate::roots::Roots;
use crate::{TreeId, Want};

const WAYS: usize = 8;

/// Roomier than a page, because a cached node learns of splits before its page does.
const CACHED_NODE_SIZE: usize = BODY_SIZE + BODY_SIZE / 8;

/// Dense nodes have one of so many parts of the memory. Only the parents of cached leaves need any.
const PARTS_PER_DENSE_PART: usize = 6;

/// Making a dense node costs about as much as so many searches without it.
const SEARCHES_PER_DENSE_NODE: u8 = 32;

/// What is loaded for many more leaves would not stay in the processor's nearest cache.
pub(crate) const GLIMPSED_AT_ONCE: usize = 32;

/// Copies of different ages may link in a circle, so a walk over them must be bounded.
const STEPS_MAX: usize = 64;

#[derive(Clone, Copy)]
pub(crate) struct CachedNode {
    body: [u8; CACHED_NODE_SIZE],
}

impl CachedNode {
    fn new<'e>(shape: Shape, entries: impl Iterator<Item = (Key<'e>, &'e [u8])>) -> Self {
        let mut cached_node = Self { body: [0; CACHED_NODE_SIZE] };
        node::build(&mut cached_node.body, shape, entries);
        cached_node
    }

    /// The room beyond the page's end is a gap like any other, and is closed when it is needed.
    fn copy_of(node: Node) -> Self {
        let mut cached_node = Self { body: [0; CACHED_NODE_SIZE] };
        cached_node.body[..node.body().len()].copy_from_slice(node.body());
        cached_node
    }

    /// A parent with nothing but `child`.
    fn above(tree: TreeId, level: u8, child: PageId) -> Self {
        let (key, value) = (Key { prefix: &[], suffix: &[] }, child_value(child));
        Self::new(Shape::whole(tree, level + 1), [(key, &value[..])].into_iter())
    }

    pub fn node(&self) -> Node<'_> {
        Node::new(&self.body)
    }
}

/// Room for one cached node, which is in at most one of the two fields for longer than a moment.
#[derive(Default)]
#[repr(align(64))]
struct Way {
    /// Its readers write nothing shared, but replacing it takes a cache line from every thread.
    settled: ArcSwapOption<CachedNode>,
    /// So a parent of leaves moves here when one of those splits, and is then changed in place.
    growing: RwLock<Option<Arc<CachedNode>>>,
}

impl Way {
    #[inline]
    fn look<R>(&self, look: impl FnOnce(&Arc<CachedNode>) -> R) -> Option<R> {
        if let Some(cached_node) = &*self.settled.load() {
            return Some(look(cached_node));
        }
        // It moves only under this lock, and may just have.
        let growing = self.growing.read();
        growing.as_ref().or(self.settled.load().as_ref()).map(look)
    }

    fn replace(&self, cached_node: Option<Arc<CachedNode>>) {
        let mut growing = self.growing.write();
        self.settled.store(cached_node);
        *growing = None;
    }

    fn change<R>(&self, change: impl FnOnce(&mut CachedNode) -> R) -> Option<R> {
        let mut growing = self.growing.write();
        let mut cached_node = growing.take().or_else(|| self.settled.load_full())?;
        let result = change(Arc::make_mut(&mut cached_node));
        if cached_node.node().level() > 1 {
            self.settled.store(Some(cached_node));
            return Some(result);
        }
        *growing = Some(cached_node);
        if self.settled.load().is_some() {
            self.settled.store(None);
        }
        Some(result)
    }
}

#[derive(Default)]
#[repr(C, align(64))] // The way through a dense node reads only the first two cache lines.
struct Set {
    /// The page of each cached node. Page 0 is never a node.
    pages: [AtomicU64; WAYS],
    used: [AtomicBool; WAYS],
    /// The number of the dense node that each last had.
    dense: [AtomicU16; WAYS],
    /// Counts the searches of each that had none.
    slow_searches: [AtomicU8; WAYS],
    cached_nodes: [Way; WAYS],
}

impl Set {
    /// The way of `page`, which then counts as used.
    #[inline]
    fn visit(&self, page: PageId) -> Option<usize> {
        let way = self.way_of(page)?;
        if !self.used[way].load(Relaxed) {
            self.used[way].store(true, Relaxed);
        }
        Some(way)
    }

    #[inline]
    fn way_of(&self, page: PageId) -> Option<usize> {
        self.pages.iter().position(|held| held.load(Relaxed) == page.0)
    }

    fn dense_at<'a>(&self, way: usize, dense: &'a DenseNodes) -> Option<&'a DenseNode> {
        dense.get(self.dense[way].load(Relaxed), PageId(self.pages[way].load(Relaxed)))
    }

    /// An empty way, or else one that has not been used since the last time all of them were.
    fn victim(&self, dense: &DenseNodes) -> usize {
        let cached_nodes = self.cached_nodes.each_ref().map(|way| way.look(Arc::clone));
        // The way through a hint leaves no mark.
        let unused = (0..WAYS)
            .find(|&way| !self.used[way].load(Relaxed) && self.dense_at(way, dense).is_none());
        cached_nodes.iter().position(Option::is_none).or(unused).unwrap_or_else(|| {
            self.used.iter().for_each(|used| used.store(false, Relaxed));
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
    dense: DenseNodes,
    /// Held for every change to `sets` or `dense`. Those who only add a child share it, and hold the lock of its way.
    writer: CachePadded<RwLock<()>>,
    fetches: Mutex<HashMap<PageId, std::sync::Weak<tokio::sync::Mutex<()>>>>,
}

impl InnerNodeCache {
    pub fn new(bytes: usize) -> Self {
        let dense = DenseNodes::new(bytes / PARTS_PER_DENSE_PART);
        let bytes = bytes - bytes / PARTS_PER_DENSE_PART;
        let sets = (0..(bytes / size_of::<CachedNode>() / WAYS).max(1)).map(|_| Set::default());
        let (roots, writer, fetches) = Default::default();
        Self { roots, sets: sets.collect(), dense, writer, fetches }
    }

    /// The page that probably holds the node of `level` that covers `place`.
    pub fn guess(&self, tree: TreeId, level: u8, place: Place) -> Option<PageId> {
        self.with_parent(tree, level, place, |_, parent| {
            let parent = parent.node();
            let is_root = parent.level() <= level;
            if is_root { self.roots.of(tree) } else { parent.child(parent.child_index(place)) }
        })
    }

    /// A quicker guess at a leaf, which is wrong more often. Its page must not be fetched.
    #[inline(never)]
    pub fn glimpse(&self, root: PageId, want: &Want) -> Option<PageId> {
        let mut page = root;
        for _ in 0..STEPS_MAX {
            match self.step(page, want)? {
                Child { page, level: 0, .. } => return Some(page),
                inner => page = inner.page,
            }
        }
        None
    }

    /// Notes the same in each want, which must be `near` its root. The parents of leaves are seldom in the processor's
    /// cache, so each step there is taken for all before the next.
    pub fn glimpse_all(&self, wants: &mut [Want]) {
        let mut hints = [None; GLIMPSED_AT_ONCE];
        wants.iter_mut().zip(&mut hints).for_each(|(want, hint)| *hint = self.approach(want));
        let (hints, mut parents) = (&hints[..wants.len()], [None; GLIMPSED_AT_ONCE]);
        for (hint, parent) in hints.iter().zip(&mut parents) {
            *parent = hint.and_then(|hint| self.dense.prefetch(hint.load(Relaxed)));
        }
        let mut descents = [None; GLIMPSED_AT_ONCE];
        for ((want, parent), descent) in wants.iter().zip(&parents).zip(&mut descents) {
            *descent =
                parent.filter(|it| Some(it.page()) == want.near).and_then(|it| it.descend(want));
        }
        descents[..wants.len()].iter_mut().flatten().for_each(Descent::go_on);
        for ((want, hint), descent) in wants.iter_mut().zip(hints).zip(&descents) {
            if let Some(hint) = hint {
                let leaf = descent.as_ref().and_then(Descent::finish).map(|leaf| leaf.page);
                want.near = leaf.or_else(|| self.glimpse_and_repair(want, hint));
            }
        }
    }

    /// Moves `want` down to the parent of its leaf, and returns the hint at its dense node. Without one it goes all the way.
    #[inline(always)]
    fn approach(&self, want: &mut Want) -> Option<&AtomicU16> {
        for _ in 0..STEPS_MAX {
            let child = self.step(want.near?, want);
            want.near = child.map(|it| it.page);
            match child? {
                Child { level: 0, .. } => break,
                Child { level: 1, hint: hint @ Some(_), .. } => return hint,
                _ => {}
            }
        }
        None
    }

    #[inline(never)]
    fn glimpse_and_repair(&self, want: &Want, hint: &AtomicU16) -> Option<PageId> {
        let (parent, set) = (want.near?, self.set_of(want.near?));
        let number = set.dense[set.way_of(parent)?].load(Relaxed);
        if hint.load(Relaxed) != number {
            hint.store(number, Relaxed);
        }
        self.glimpse(parent, want)
    }

    /// The next node on the way from `page` to `want`.
    #[inline(always)]
    fn step(&self, page: PageId, want: &Want) -> Option<Child<'_>> {
        let set = self.set_of(page);
        let way = set.visit(page)?;
        if let Some(dense) = self.dense.get(set.dense[way].load(Relaxed), page)
            && let child @ Some(_) = dense.child(want)
        {
            return child;
        }
        self.step_slowly((set, way), page, want)
    }

    #[inline(never)]
    fn step_slowly(
        &self,
        (set, way): (&Set, usize),
        page: PageId,
        want: &Want,
    ) -> Option<Child<'_>> {
        if self.dense_of(page).is_none() {
            let searches = (set.slow_searches[way].load(Relaxed) + 1) % SEARCHES_PER_DENSE_NODE;
            set.slow_searches[way].store(searches, Relaxed);
            if searches == 0
                && let Some(_writer) = self.writer.try_write()
                && let Some(number) = self.get(page).and_then(|it| self.dense.add(page, it.node()))
            {
                set.dense[way].store(number, Relaxed);
            }
        }
        let step = |cached_node: &Arc<CachedNode>| {
            let node = cached_node.node();
            match Bearing::of(node.body(), want.tree, node.level(), want.place()) {
                Bearing::Here(_) => {
                    Some((node.child(node.child_index(want.place())), node.level() - 1))
                }
                Bearing::Right(_, right) => Some((right, node.level())),
                Bearing::Stray => None,
            }
        };
        set.cached_nodes[way].look(step)?.map(|(page, level)| Child { page, level, hint: None })
    }

    /// Shows `look` the cached node above `level` that covers `place`, or the root's if that is no higher.
    pub fn with_parent<R>(
        &self,
        tree: TreeId,
        level: u8,
        place: Place,
        look: impl FnOnce(PageId, &Arc<CachedNode>) -> R,
    ) -> Option<R> {
        let (mut page, mut expected_level, mut look) = (self.roots.of(tree), None, Some(look));
        for _ in 0..STEPS_MAX {
            let step = |cached_node: &Arc<CachedNode>| {
                let here = expected_level.unwrap_or(cached_node.node().level());
                match Bearing::of(&cached_node.body, tree, here, place) {
                    Bearing::Stray => Break(None),
                    Bearing::Right(_, right) => Continue((right, here)),
                    Bearing::Here(_) if here <= level + 1 => {
                        Break(look.take().map(|look| look(page, cached_node)))
                    }
                    Bearing::Here(node) => {
                        Continue((node.child(node.child_index(place)), here - 1))
                    }
                }
            };
            match self.way_of(page)?.look(step)? {
                Break(result) => return result,
                Continue((next, level)) => (page, expected_level) = (next, Some(level)),
            }
        }
        None
    }

    /// Whether a cached node for `page` would push another out.
    pub fn is_full_for(&self, page: PageId) -> bool {
        self.set_of(page).way_of(PageId(0)).is_none()
    }

    pub fn get(&self, page: PageId) -> Option<Arc<CachedNode>> {
        self.way_of(page)?.look(Arc::clone)
    }

    /// Replaces the cached node for `page` with a copy of `node`, which was read from it. A root that is a
    /// leaf gets a cached node that points at itself.
    pub fn install(&self, page: PageId, node: Node) -> Arc<CachedNode> {
        let cached_node = Arc::new(match node.level() {
            0 => CachedNode::above(node.tree(), 0, page),
            _ => CachedNode::copy_of(node),
        });
        let _writer = self.writer.write();
        self.put(page, cached_node.clone());
        cached_node
    }

    pub fn forget(&self, page: PageId) {
        let _writer = self.writer.write();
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
        match news {
            News::Grew { tree, level, child } => {
                let _writer = self.writer.write();
                self.put(self.roots.of(*tree), Arc::new(CachedNode::above(*tree, *level, *child)));
            }
            News::Split { boundary, left, right } => {
                let is_outgrown = self.add_child(boundary, *right) > Some(BODY_SIZE);
                if boundary.level > 0 {
                    let _writer = self.writer.write();
                    self.divide(boundary, *left, *right);
                }
                return is_outgrown;
            }
            News::Joined { boundary, left, right } => {
                let _writer = self.writer.write();
                self.remove_child(boundary);
                self.remove(*left);
                self.remove(*right);
            }
        }
        false
    }

    /// Returns the size that the parent needs with it.
    fn add_child(&self, boundary: &Boundary, child: PageId) -> Option<usize> {
        let _writer = self.writer.read();
        let (page, value) = (self.parent_of(boundary)?, child_value(child));
        self.way_of(page)?.change(|cached_node| {
            let node = cached_node.node();
            let suffix = &boundary.fence[node.prefix().len()..];
            let size = node.size() + entry_size(suffix.len(), value.len());
            if size > CACHED_NODE_SIZE {
                // Dropping a full cached node would lose the way to the start of the links as well.
                return size;
            }
            let found = node.search(&boundary.fence);
            if found.is_ok_and(|index| node.child(index) == child) {
                return size;
            }
            let (Ok(index) | Err(index)) =
                found.inspect(|&index| node::remove(&mut cached_node.body, index));
            node::insert(&mut cached_node.body, index, suffix, &value);
            match self.dense_of(page) {
                Some(dense) if found.is_err() => dense.insert(cached_node.node(), index),
                Some(dense) => dense.void(),
                None => {}
            }
            size
        })
    }

    fn remove_child(&self, boundary: &Boundary) -> Option<()> {
        let page = self.parent_of(boundary)?;
        self.way_of(page)?.change(|cached_node| {
            if let Ok(index) = cached_node.node().search(&boundary.fence) {
                node::remove(&mut cached_node.body, index);
                self.dense_of(page).inspect(|dense| dense.void());
            }
        })
    }

    /// The cached node above `boundary`, if the boundary lies inside it. That stays so while `writer` is held.
    fn parent_of(&self, Boundary { tree, level, fence }: &Boundary) -> Option<PageId> {
        self.with_parent(*tree, *level, Place::at(fence), |page, cached_node| {
            let node = cached_node.node();
            (node.level() == level + 1 && node.low() < &fence[..]).then_some(page)
        })?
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

    #[inline]
    fn set_of(&self, page: PageId) -> &Set {
        let scattered = page.0.wrapping_mul(0x9E37_79B9_7F4A_7C15) >> 32;
        &self.sets[((scattered * self.sets.len() as u64) >> 32) as usize]
    }

    /// During a replacement this may yield another page's node, which is then just a bad guess.
    fn way_of(&self, page: PageId) -> Option<&Way> {
        let set = self.set_of(page);
        Some(&set.cached_nodes[set.visit(page)?])
    }

    fn dense_of(&self, page: PageId) -> Option<&DenseNode> {
        let set = self.set_of(page);
        set.dense_at(set.way_of(page)?, &self.dense)
    }

    fn put(&self, page: PageId, cached_node: Arc<CachedNode>) {
        self.put_beside_dense(page, cached_node);
        self.dense_of(page).inspect(|dense| dense.void());
    }

    fn put_beside_dense(&self, page: PageId, cached_node: Arc<CachedNode>) {
        let set = self.set_of(page);
        let way = set.way_of(page).unwrap_or_else(|| {
            let way = set.victim(&self.dense);
            set.dense_at(way, &self.dense).inspect(|dense| dense.void());
            way
        });
        set.cached_nodes[way].replace(Some(cached_node));
        set.pages[way].store(page.0, Relaxed);
        set.used[way].store(true, Relaxed);
    }

    fn remove(&self, page: PageId) {
        let set = self.set_of(page);
        if let Some(way) = set.way_of(page) {
            set.dense_at(way, &self.dense).inspect(|dense| dense.void());
            set.pages[way].store(0, Relaxed);
            set.cached_nodes[way].replace(None);
        }
    }
}
