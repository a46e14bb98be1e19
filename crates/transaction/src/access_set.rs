//! What a transaction is expected to touch, known before it runs.

use conclave_pages::{Mode, PageId};
use conclave_tree::{Side, TreeId, Want};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::rows::end_of_prefix;
use crate::{Direction, KeyBuffer};

/// Whether the transaction expects to write what it reads. Only a hint: it saves a second fetch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Intent {
    Read,
    Write,
}

impl Intent {
    pub(crate) fn mode(self) -> Mode {
        match self {
            Self::Read => Mode::Shared,
            Self::Write => Mode::Exclusive,
        }
    }
}

/// The rows that a transaction is expected to touch. Only a hint: it decides where the transaction
/// runs, and lets its leaves be fetched in one wave.
#[derive(Clone, Debug, Default)]
pub struct AccessSet {
    touches: SmallVec<[Touch; 6]>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Touch {
    pub tree: TreeId,
    pub key: KeyBuffer,
    pub side: Side,
    intent: Intent,
    pub extent: Extent,
}

/// What is read at the place of a touch, and so what the runs should be asked for.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Extent {
    Unread,
    Row,
    /// Whether some key after the last with this prefix is free.
    Tail {
        prefix: KeyBuffer,
    },
    /// The first rows on the way to `end`.
    Rows {
        end: KeyBuffer,
        limit: usize,
    },
}

impl Touch {
    pub fn is_same_row_as(&self, other: &Self) -> bool {
        matches!((&self.extent, &other.extent), (Extent::Row, Extent::Row))
            && (self.tree, &self.key) == (other.tree, &other.key)
    }
}

impl AccessSet {
    pub fn first_row(&self) -> Option<(TreeId, &[u8])> {
        self.touches().next().map(|touch| (touch.tree, &touch.key[..]))
    }

    pub fn clear(&mut self) {
        self.touches.clear();
    }

    /// A key that is looked up.
    pub fn add_key(&mut self, tree: TreeId, key: &[u8], intent: Intent) {
        self.touches.push(Touch {
            tree,
            key: key.into(),
            side: Side::At,
            intent,
            extent: Extent::Row,
        });
    }

    /// An insert of which only `prefix` is known, which most likely lands after all keys that begin so.
    pub fn add_append(&mut self, tree: TreeId, prefix: &[u8]) {
        let (key, extent) = (end_of_prefix(prefix), Extent::Tail { prefix: prefix.into() });
        self.touches.push(Touch { tree, key, side: Side::Below, intent: Intent::Write, extent });
    }

    /// A write that reads nothing, to the last key that begins with `prefix`.
    pub fn add_blind_write(&mut self, tree: TreeId, prefix: &[u8]) {
        let (key, intent) = (end_of_prefix(prefix), Intent::Write);
        self.touches.push(Touch { tree, key, side: Side::Below, intent, extent: Extent::Unread });
    }

    /// A scan of up to `limit` rows whose keys begin with `prefix`, from those that begin with `start`.
    pub fn add_scan(
        &mut self,
        tree: TreeId,
        (prefix, start): (&[u8], &[u8]),
        (direction, limit): (Direction, usize),
        intent: Intent,
    ) {
        let (key, side, end) = match direction {
            Direction::Forward => (start.into(), Side::At, end_of_prefix(prefix)),
            Direction::Backward => (end_of_prefix(start), Side::Below, prefix.into()),
        };
        self.touches.push(Touch { tree, key, side, intent, extent: Extent::Rows { end, limit } });
    }

    pub(crate) fn touches(&self) -> impl Iterator<Item = &Touch> {
        self.touches.iter()
    }

    /// The leaves that it needs.
    pub fn wants(&self) -> impl Iterator<Item = Want<'_>> {
        self.touches
            .iter()
            .map(|touch| Want::new(touch.tree, &touch.key, touch.side, touch.intent.mode()))
    }
}

/// Where a prefetch found its leaves, which spares the lookups that follow a second descent.
#[derive(Default)]
pub(crate) struct Landmarks(SmallVec<[Landmark; 6]>);

struct Landmark {
    tree: TreeId,
    /// The keys that begin with this are probably on `page`.
    prefix: KeyBuffer,
    page: PageId,
}

impl Landmarks {
    /// Beyond this, searching the list would cost more than the descent.
    const MAX: usize = 12;

    pub fn of(acquired: &[Want]) -> Self {
        let landmark = |want: &Want| {
            let mut prefix = KeyBuffer::from_slice(want.key);
            if want.side == Side::Below {
                *prefix.last_mut()? = prefix.last()?.checked_sub(1)?;
            }
            Some(Landmark { tree: want.tree, prefix, page: want.near? })
        };
        Self(acquired.iter().take(Self::MAX).filter_map(landmark).collect())
    }

    pub fn near(&self, tree: TreeId, key: &[u8]) -> Option<PageId> {
        let found = self.0.iter().find(|it| it.tree == tree && key.starts_with(&it.prefix));
        found.map(|landmark| landmark.page)
    }
}
