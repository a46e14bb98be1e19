//! The busy inner nodes once more, as arrays of numbers that are searched without a branch.
//!
//! One writer at a time changes them in place, and readers take no lock and write nothing. So a reader may
//! mix two states, and be told a wrong page. That is allowed (invariant 2), but such a page is only looked
//! for in the cache, and never fetched.

use std::hint::select_unpredictable;
use std::sync::OnceLock;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicU8, AtomicU32, AtomicU64, AtomicUsize};

use conclave_pages::PageId;
use conclave_types::key_head;

use crate::key::{Side, common_prefix_length};
use crate::node::Node;
use crate::{TreeId, Want};

const CHILDREN_MAX: usize = 512;

/// Heads begin after what a node's keys share beyond its prefix, if that is so long and they are so many.
/// Keys of its first and last child may then go astray.
const SHARED_BYTES_MIN: usize = 4;
const SHARING_KEYS_MIN: usize = 8;

#[repr(C)] // The small fields share a cache line.
pub(crate) struct DenseNode {
    /// Zero while it stands for no node.
    page: AtomicU64,
    tree: AtomicU64,
    /// The bytes of each key that come before its head.
    skipped: AtomicUsize,
    level: AtomicU8,
    /// Of each child's low fence but the first, and then the greatest number.
    heads: [AtomicU64; CHILDREN_MAX + 1],
    children: [AtomicU32; CHILDREN_MAX],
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
        let heads = [const { AtomicU64::new(0) }; _];
        let children = [const { AtomicU32::new(0) }; _];
        Box::new(Self { page, tree, skipped, level, heads, children })
    }

    /// The child that leads to `want`, and its level, unless it takes whole keys to tell.
    #[inline]
    pub fn child(&self, want: &Want) -> Option<(PageId, u8)> {
        let rest = want.key.get(self.skipped.load(Relaxed)..)?;
        let (head, mut index) = (key_head(rest), 0);
        for step in [256, 128, 64, 32, 16, 8, 4, 2, 1] {
            let is_beyond = self.heads[index + step].load(Relaxed) < head;
            index = select_unpredictable(is_beyond, index + step, index);
        }
        let is_clear = self.heads[index + 1].load(Relaxed) != head
            || want.side == Side::Below && rest.len() <= size_of::<u64>();
        let child = PageId(self.children[index].load(Relaxed).into());
        (is_clear && want.side != Side::Last && self.tree.load(Relaxed) == tag_of(want.tree))
            .then(|| (child, self.level.load(Relaxed)))
    }

    fn copy(&self, page: PageId, node: Node) -> Option<()> {
        self.void();
        (node.count() <= CHILDREN_MAX).then_some(())?;
        let shared = shared_in(node);
        (0..node.count()).try_for_each(|index| self.set(node, index, shared))?;
        self.heads[node.count()..].iter().for_each(|head| head.store(u64::MAX, Relaxed));
        self.tree.store(tag_of(node.tree()), Relaxed);
        self.skipped.store(node.prefix().len() + shared, Relaxed);
        self.level.store(node.level() - 1, Relaxed);
        self.page.store(page.0, Release);
        Some(())
    }

    /// Follows `node`, which has just gained the entry at `index`.
    pub fn insert(&self, node: Node, index: usize) {
        let shared = shared_in(node);
        if node.count() > CHILDREN_MAX || node.prefix().len() + shared != self.skipped.load(Relaxed)
        {
            return self.void();
        }
        for at in (index..node.count() - 1).rev() {
            self.heads[at + 1].store(self.heads[at].load(Relaxed), Relaxed);
            self.children[at + 1].store(self.children[at].load(Relaxed), Relaxed);
        }
        self.set(node, index, shared).unwrap_or_else(|| self.void());
    }

    fn set(&self, node: Node, index: usize, shared: usize) -> Option<()> {
        let rest = node.cell(index).suffix.get(shared..).unwrap_or_default();
        self.children[index].store(node.child(index).0.try_into().ok()?, Relaxed);
        self.heads[index].store(key_head(rest), Relaxed);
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
        let nodes = (0..(bytes / size_of::<DenseNode>()).max(1)).map(|_| OnceLock::new()).collect();
        Self { nodes, made: AtomicUsize::new(0) }
    }

    /// The one with this number, if it still stands for `page`.
    #[inline]
    pub fn get(&self, number: u32, page: PageId) -> Option<&DenseNode> {
        let dense = self.nodes.get(number as usize)?.get()?;
        (dense.page.load(Acquire) == page.0).then_some(dense)
    }

    /// Returns its number.
    pub fn add(&self, page: PageId, node: Node) -> Option<u32> {
        let number = self.made.load(Relaxed) % self.nodes.len();
        self.nodes[number].get_or_init(DenseNode::new).copy(page, node)?;
        self.made.fetch_add(1, Relaxed);
        Some(number as u32)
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
                assert_eq!(dense.child(&want), right.filter(|_| number >= 300 || side != Side::At));
            }
        }
    }
}
