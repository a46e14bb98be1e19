//! The busy inner nodes once more, as arrays of numbers that are searched without a branch.
//!
//! One writer at a time changes them in place, and readers take no lock. So a reader may
//! mix two states, and be told a wrong page. That is allowed (invariant 2), but such a page is only looked
//! for in the cache, and never fetched.

use std::hint::select_unpredictable;
use std::ops::Range;
use std::sync::OnceLock;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicU8, AtomicU16, AtomicU32, AtomicU64, AtomicUsize};

use conclave_pages::PageId;
use conclave_types::key_head;
use prefetch_index::prefetch_index;

use crate::key::{Side, common_prefix_length};
use crate::node::Node;
use crate::{TreeId, Want};

/// So many heads fill a cache line. A search reads one line on each of three tiers.
const WIDTH: usize = 8;
const CHILDREN_MAX: usize = WIDTH * WIDTH * WIDTH;

/// Heads begin after what a node's keys share beyond its prefix, if that is so long and they are so many.
/// Keys of its first and last child may then go astray.
const SHARED_BYTES_MIN: usize = 4;
const SHARING_KEYS_MIN: usize = 8;

/// Ascending heads of keys.
#[repr(align(64))]
struct Line([AtomicU64; WIDTH]);

impl Line {
    const fn new() -> Self {
        Self([const { AtomicU64::new(u64::MAX) }; _])
    }

    /// The index of the first that is not below `head`, or else of the last.
    #[inline(always)]
    fn rank(&self, head: u64) -> usize {
        [4, 2, 1].into_iter().fold(0, |index, step| {
            select_unpredictable(self.0[index + step - 1].load(Relaxed) < head, index + step, index)
        })
    }
}

/// The next node on the way to a leaf.
#[derive(Clone, Copy)]
pub(crate) struct Child<'a> {
    pub page: PageId,
    pub level: u8,
    /// Where its parent notes the number of its dense node.
    pub hint: Option<&'a AtomicU16>,
}

/// A search of a dense node that has taken some of its three steps. Each has the processor load what the next will read.
#[derive(Clone, Copy)]
pub(crate) struct Descent<'a> {
    node: &'a DenseNode,
    head: u64,
    index: usize,
    /// Whether a fence with the same head lies above the wanted place.
    is_below_ties: bool,
}

impl<'a> Descent<'a> {
    #[inline(always)]
    pub fn go_on(&mut self) {
        let (node, line) = (self.node, self.index % WIDTH);
        self.index = line * WIDTH + node.middle[line].rank(self.head);
        prefetch_index(&node.highs, self.index);
        prefetch_index(&node.children, self.index * WIDTH);
    }

    /// The child, unless it takes whole keys to tell.
    #[inline(always)]
    pub fn finish(&self) -> Option<Child<'a>> {
        let line = self.index % (WIDTH * WIDTH);
        let (highs, first) = (&self.node.highs[line], line * WIDTH);
        let index = highs.rank(self.head) % WIDTH;
        let is_clear = highs.0[index].load(Relaxed) != self.head || self.is_below_ties;
        is_clear.then(|| Child {
            page: PageId(self.node.children[first + index].load(Relaxed).into()),
            level: self.node.level.load(Relaxed),
            hint: Some(&self.node.hints[first + index]),
        })
    }
}

#[repr(C, align(128))] // The small fields share a cache line.
pub(crate) struct DenseNode {
    /// Zero while it stands for no node.
    page: AtomicU64,
    tree: AtomicU64,
    /// The bytes of each key that come before its head.
    skipped: AtomicUsize,
    /// That of its children.
    level: AtomicU8,
    /// The last of each line of `middle`, which has the last of each line of `highs`.
    top: Line,
    middle: [Line; WIDTH],
    /// The head of each child's high fence. From the last child on it is the greatest number.
    highs: [Line; WIDTH * WIDTH],
    children: [AtomicU32; CHILDREN_MAX],
    /// Readers put right those that they find wrong.
    hints: [AtomicU16; CHILDREN_MAX],
}

fn tag_of(tree: TreeId) -> u64 {
    tree.root.0 ^ tree.birth.rotate_left(32)
}

/// How much of each suffix in `node` the heads leave out.
fn shared_in(node: Node) -> usize {
    let shared = || common_prefix_length(node.cell(1).suffix, node.cell(node.count() - 1).suffix);
    (node.count() > SHARING_KEYS_MIN).then(shared).filter(|&it| it >= SHARED_BYTES_MIN).unwrap_or(0)
}

impl DenseNode {
    fn new() -> Box<Self> {
        let (page, tree, skipped, level) = Default::default();
        let (top, middle, highs) =
            (Line::new(), [const { Line::new() }; _], [const { Line::new() }; _]);
        let children = [const { AtomicU32::new(0) }; _];
        let hints = [const { AtomicU16::new(0) }; _];
        Box::new(Self { page, tree, skipped, level, top, middle, highs, children, hints })
    }

    #[inline]
    pub fn page(&self) -> PageId {
        PageId(self.page.load(Acquire))
    }

    /// Takes the first step towards `want`.
    #[inline(always)]
    pub fn descend(&self, want: &Want) -> Option<Descent<'_>> {
        (want.side != Side::Last && self.tree.load(Relaxed) == tag_of(want.tree)).then_some(())?;
        let rest = want.key.get(self.skipped.load(Relaxed)..)?;
        let (head, is_below_ties) =
            (key_head(rest), want.side == Side::Below && rest.len() <= size_of::<u64>());
        let index = self.top.rank(head);
        prefetch_index(&self.middle, index);
        Some(Descent { node: self, head, index, is_below_ties })
    }

    /// All three steps at once.
    #[inline(always)]
    pub fn child(&self, want: &Want) -> Option<Child<'_>> {
        let mut descent = self.descend(want)?;
        descent.go_on();
        descent.finish()
    }

    #[inline]
    fn high(&self, child: usize) -> &AtomicU64 {
        &self.highs[child / WIDTH].0[child % WIDTH]
    }

    /// Brings the upper tiers up to date for these children.
    fn sum_up(&self, children: Range<usize>) {
        for line in children.start / WIDTH..children.end.div_ceil(WIDTH) {
            let last = self.highs[line].0[WIDTH - 1].load(Relaxed);
            self.middle[line / WIDTH].0[line % WIDTH].store(last, Relaxed);
            if line % WIDTH == WIDTH - 1 {
                self.top.0[line / WIDTH].store(last, Relaxed);
            }
        }
    }

    fn copy(&self, page: PageId, node: Node) -> Option<()> {
        self.void();
        (node.count() <= CHILDREN_MAX).then_some(())?;
        let shared = shared_in(node);
        (0..node.count()).try_for_each(|index| self.set(node, index, shared))?;
        (node.count() - 1..CHILDREN_MAX).for_each(|at| self.high(at).store(u64::MAX, Relaxed));
        self.sum_up(0..CHILDREN_MAX);
        self.tree.store(tag_of(node.tree()), Relaxed);
        self.skipped.store(node.prefix().len() + shared, Relaxed);
        self.level.store(node.level() - 1, Relaxed);
        self.page.store(page.0, Release);
        Some(())
    }

    /// Follows `node`, which has just gained the entry at `index`. That is never the first.
    pub fn insert(&self, node: Node, index: usize) {
        let shared = shared_in(node);
        if node.count() > CHILDREN_MAX || node.prefix().len() + shared != self.skipped.load(Relaxed)
        {
            return self.void();
        }
        for at in (index..node.count() - 1).rev() {
            self.high(at).store(self.high(at - 1).load(Relaxed), Relaxed);
            self.children[at + 1].store(self.children[at].load(Relaxed), Relaxed);
        }
        self.set(node, index, shared).unwrap_or_else(|| self.void());
        self.sum_up(index - 1..node.count());
    }

    fn set(&self, node: Node, index: usize, shared: usize) -> Option<()> {
        let rest = node.cell(index).suffix.get(shared..).unwrap_or_default();
        self.children[index].store(node.child(index).0.try_into().ok()?, Relaxed);
        index.checked_sub(1).inspect(|&before| self.high(before).store(key_head(rest), Relaxed));
        Some(())
    }

    pub fn void(&self) {
        self.page.store(0, Relaxed);
    }
}

/// Room for so many, which are made when first needed and then taken over in turn.
pub(crate) struct DenseNodes {
    nodes: Box<[OnceLock<Box<DenseNode>>]>,
    made: AtomicUsize,
}

impl DenseNodes {
    pub fn new(bytes: usize) -> Self {
        let nodes = (0..(bytes / size_of::<DenseNode>()).clamp(1, 1 << u16::BITS))
            .map(|_| OnceLock::new())
            .collect();
        Self { nodes, made: AtomicUsize::new(0) }
    }

    /// The one with this number, if it still stands for `page`.
    #[inline]
    pub fn get(&self, number: u16, page: PageId) -> Option<&DenseNode> {
        let dense = self.nodes.get(usize::from(number))?.get()?;
        (dense.page() == page).then_some(dense)
    }

    /// The one with this number, whatever it stands for. The processor begins to load it.
    #[inline]
    pub fn prefetch(&self, number: u16) -> Option<&DenseNode> {
        let dense = self.nodes.get(usize::from(number))?.get()?;
        prefetch_index(std::slice::from_ref(&dense.page), 0);
        prefetch_index(&dense.top.0, 0);
        Some(dense)
    }

    /// Returns its number.
    pub fn add(&self, page: PageId, node: Node) -> Option<u16> {
        let number = self.made.load(Relaxed) % self.nodes.len();
        self.nodes[number].get_or_init(DenseNode::new).copy(page, node)?;
        self.made.fetch_add(1, Relaxed);
        Some(number as u16)
    }
}

#[cfg(test)]
mod tests {
    use conclave_pages::{BODY_SIZE, Mode};

    use super::*;
    use crate::node::{self, Shape, child_value};

    #[test]
    fn it_follows_its_node_and_nearly_always_names_the_same_child() {
        for start in [&b""[..], b"a long start of all keys"] {
            let key =
                |number: u32| [start, &number.wrapping_mul(0x9E37_79B9).to_be_bytes()].concat();
            let (mut body, page, nodes) = ([0; 4 * BODY_SIZE], PageId(9), DenseNodes::new(0));
            node::format(&mut body, Shape::whole(TreeId::ROOT, 1));
            node::insert(&mut body, 0, &[], &child_value(PageId(10)));
            for number in 1..300 {
                let index = Node::new(&body).search(&key(number)).unwrap_err();
                node::insert(&mut body, index, &key(number), &child_value(PageId(number.into())));
                match nodes.get(0, page) {
                    Some(dense) => dense.insert(Node::new(&body), index),
                    None => assert!(number < 20 && nodes.add(page, Node::new(&body)) == Some(0)),
                }
            }
            let (node, dense) = (Node::new(&body), nodes.get(0, page).unwrap());
            for (number, side) in (1..3000).flat_map(|it| [(it, Side::At), (it, Side::Below)]) {
                let key = key(number);
                let want = Want::new(TreeId::ROOT, &key, side, Mode::Shared);
                let right = Some((node.child(node.child_index(want.place())), 0));
                assert_eq!(
                    dense.child(&want).map(|it| (it.page, it.level)),
                    right.filter(|_| number >= 300 || side != Side::At)
                );
            }
        }
    }
}
