//! What a transaction is expected to touch, known before it runs.

use conclave_pages::{Mode, PageId};
use conclave_tree::{Side, TreeId, Want};
use smallvec::SmallVec;

use crate::KeyBuffer;
use crate::rows::end_of_prefix;

/// Whether the transaction expects to write what it reads. Only a hint: it saves a second fetch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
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

#[derive(Clone, Debug)]
struct Touch {
    tree: TreeId,
    key: KeyBuffer,
    side: Side,
    intent: Intent,
}

impl AccessSet {
    pub fn clear(&mut self) {
        self.touches.clear();
    }

    /// A whole key, or where a forward scan starts.
    pub fn add_key(&mut self, tree: TreeId, key: &[u8], intent: Intent) {
        self.touches.push(Touch { tree, key: KeyBuffer::from_slice(key), side: Side::At, intent });
    }

    /// The end of the run of keys with this prefix (which may be empty): where an insert with an
    /// unknown suffix most likely lands, or where a backward scan starts.
    pub fn add_prefix(&mut self, tree: TreeId, prefix: &[u8], intent: Intent) {
        self.touches.push(Touch { tree, key: end_of_prefix(prefix), side: Side::Below, intent });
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
