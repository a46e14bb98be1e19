//! What callers see of a leaf.

use std::ops::Range;

use conclave_pages::{Lsn, PageCopy, PageId, Version};
use conclave_types::KeyRange;

use crate::Marks;
use crate::key::{Key, Place, Side};
use crate::node::Node;

/// A view of one leaf: all the entries of its tree from [`Leaf::low`] up to [`Leaf::high`].
#[derive(Clone, Copy)]
pub struct Leaf<'a> {
    pub(crate) node: Node<'a>,
    pub(crate) page: PageId,
    pub(crate) version: Version,
    pub(crate) logged_at: Lsn,
}

/// The state of a leaf when it was read. While it is unchanged, so is whatever was read from it, and
/// from the runs beneath it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Source {
    pub page: PageId,
    pub(crate) version: Version,
}

impl Source {
    /// For a page that has not been looked at. No leaf is ever in this state.
    pub fn unseen(page: PageId) -> Self {
        Self { page, version: Version(u64::MAX) }
    }

    #[inline]
    pub fn of(leaf: &Leaf) -> Self {
        Self { page: leaf.page, version: leaf.version }
    }
}

/// Where a key is in one version of a leaf, or else where it would go.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Slot(Result<u16, u16>);

impl Slot {
    /// Goes with [`Source::unseen`].
    pub const UNSEEN: Self = Self(Err(u16::MAX));

    #[inline]
    pub(crate) fn index(self) -> Result<usize, usize> {
        self.0.map(usize::from).map_err(usize::from)
    }
}

impl<'a> Leaf<'a> {
    #[inline]
    pub fn page(&self) -> PageId {
        self.page
    }

    /// While the page has this version, its range and its entries are the same.
    pub fn version(&self) -> Version {
        self.version
    }

    /// This instance's log must be durable up to here before anything seen in the leaf leaves.
    pub fn logged_at(&self) -> Lsn {
        self.logged_at
    }

    /// The lowest key that belongs here. It is empty in the first leaf.
    pub fn low(&self) -> &'a [u8] {
        self.node.low()
    }

    /// The lowest key that belongs to the next leaf, if there is one.
    pub fn high(&self) -> Option<&'a [u8]> {
        self.node.high()
    }

    pub fn keys(&self) -> KeyRange {
        KeyRange::new(self.low(), self.high().unwrap_or(KeyRange::END))
    }

    #[inline]
    pub fn marks(&self) -> Marks {
        self.node.marks()
    }

    /// The page of the next leaf.
    pub fn right(&self) -> Option<PageId> {
        self.node.next().map(|(_, right)| right)
    }

    pub fn covers(&self, key: &[u8], side: Side) -> bool {
        self.node.covers(Place::new(key, side))
    }

    /// The value of `key`, which the leaf must cover for its absence to mean anything.
    #[inline]
    pub fn get(&self, key: &[u8]) -> Option<&'a [u8]> {
        self.value_at(self.slot_of(key))
    }

    #[inline]
    pub fn slot_of(&self, key: &[u8]) -> Slot {
        Slot(self.node.search(key).map(|index| index as u16).map_err(|index| index as u16))
    }

    #[inline]
    pub fn value_at(&self, slot: Slot) -> Option<&'a [u8]> {
        slot.index().ok().map(|index| self.node.cell(index).value)
    }

    pub fn entries(&self) -> Entries<'a> {
        Entries { node: self.node, indexes: 0..self.node.count() }
    }

    /// The entries from `low` up to but not including `high`. The bounds may lie outside the leaf.
    pub fn range(&self, low: &[u8], high: Option<&[u8]>) -> Entries<'a> {
        let index_of = |key| self.node.search(key).unwrap_or_else(|index| index);
        let indexes = index_of(low)..high.map_or(self.node.count(), index_of);
        Entries { node: self.node, indexes }
    }
}

/// Keys and values in key order, from either end.
#[derive(Clone)]
pub struct Entries<'a> {
    node: Node<'a>,
    indexes: Range<usize>,
}

impl<'a> Iterator for Entries<'a> {
    type Item = (Key<'a>, &'a [u8]);

    #[inline]
    fn next(&mut self) -> Option<Self::Item> {
        self.indexes.next().map(|index| self.node.entry(index))
    }

    fn size_hint(&self) -> (usize, Option<usize>) {
        self.indexes.size_hint()
    }
}

impl DoubleEndedIterator for Entries<'_> {
    #[inline]
    fn next_back(&mut self) -> Option<Self::Item> {
        self.indexes.next_back().map(|index| self.node.entry(index))
    }
}

impl ExactSizeIterator for Entries<'_> {}

/// A durable copy of a leaf as it was at one instant, held under no lock.
#[derive(Clone, Debug)]
pub struct LeafCopy(pub(crate) PageCopy);

impl LeafCopy {
    /// `None` unless the page is a leaf of `tree`.
    pub fn of(page: PageCopy, tree: crate::TreeId) -> Option<Self> {
        (Node::of(page.body(), tree)?.level() == 0).then_some(Self(page))
    }

    pub fn leaf(&self) -> Leaf<'_> {
        Leaf {
            node: Node::new(self.0.body()),
            page: self.0.page(),
            version: self.0.version(),
            logged_at: Lsn::default(),
        }
    }
}
