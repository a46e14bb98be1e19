//! What a transaction is expected to touch, known before it runs.

use std::sync::Arc;

use conclave_pages::{Mode, PageId};
use conclave_tree::{Side, TreeId, Want};
use conclave_types::key_head;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::findings::{Findings, Looker};
use crate::rows::end_of_prefix;
use crate::{Database, Direction, KeyBuffer};

/// Whether the transaction expects to write what it reads. Only a hint: it saves a second fetch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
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

/// A table, which knows where the entries of its indexes lead.
pub trait Indexed: Send + Sync {
    /// The tree and key of the row, given an entry of `index` as it is stored.
    fn row_of<'a>(&self, index: TreeId, entry: (&'a [u8], &'a [u8])) -> Option<(TreeId, &'a [u8])>;
}

pub(crate) type Index = (TreeId, Arc<dyn Indexed>);

/// The rows that a transaction is expected to touch. Only a hint: it decides where the transaction
/// runs, and lets its leaves be fetched in one wave.
#[derive(Clone, Default)]
pub struct AccessSet {
    touches: Vec<Touch>,
    /// The trees in which it is expected to touch rows whose keys are not known.
    unkeyed: SmallVec<[(TreeId, Intent); 4]>,
    /// It reads a whole table, and so belongs on a snapshot at its origin unless it writes.
    is_report: bool,
    /// Those whose entries are followed to their rows.
    pub(crate) indexes: Vec<Index>,
    /// What [`Database::look_ahead`] has found, and the touches that it has left open.
    pub(crate) findings: Findings,
    pub(crate) unsettled: Vec<usize>,
    /// Whether [`Database::locate`] has found all the leaves here since the last touch was added.
    is_located: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Touch {
    pub tree: TreeId,
    pub key: KeyBuffer,
    pub side: Side,
    intent: Intent,
    pub extent: Extent,
    #[serde(skip)]
    pub near: Option<PageId>,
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

    /// Whether it is expected to touch no tree.
    pub fn is_empty(&self) -> bool {
        self.touches.is_empty() && self.unkeyed.is_empty()
    }

    /// The trees in which it is expected to touch rows whose keys are not known.
    #[inline]
    pub fn unkeyed(&self) -> impl Iterator<Item = (TreeId, Intent)> {
        self.unkeyed.iter().copied().filter(|it| it.1 >= self.least_routed())
    }

    /// The tree and the intent of each touch, with a key or without.
    #[inline]
    pub fn uses(&self) -> impl Iterator<Item = (TreeId, Intent)> {
        self.touches().map(|it| (it.tree, it.intent)).chain(self.unkeyed())
    }

    /// The weakest intent with which a row whose key is not known decides where it runs.
    #[inline]
    pub fn least_routed(&self) -> Intent {
        if self.is_report { Intent::Write } else { Intent::Read }
    }

    /// With this intent, or a stronger one.
    pub fn has_key_in(&self, tree: TreeId, intent: Intent) -> bool {
        self.touches().any(|it| it.tree == tree && it.intent >= intent)
    }

    /// The same, with a key or without.
    pub fn has_tree(&self, tree: TreeId, intent: Intent) -> bool {
        self.has_key_in(tree, intent)
            || self.unkeyed.iter().any(|it| it.0 == tree && it.1 >= intent)
    }

    pub fn clear(&mut self) {
        self.touches.clear();
        self.unkeyed.clear();
        self.is_report = false;
        self.indexes.clear();
        self.findings.0.clear();
        self.unsettled.clear();
        self.is_located = false;
    }

    /// For [`crate::Transaction::take_findings`], on any member.
    pub fn findings(&self) -> &[u8] {
        &self.findings.0
    }

    /// Whether [`Database::look_ahead`] has left anything for [`Database::read_ahead`].
    pub fn needs_reads(&self) -> bool {
        !self.unsettled.is_empty()
    }

    pub fn is_located(&self) -> bool {
        self.is_located
    }

    #[inline(always)]
    fn add(
        &mut self,
        tree: TreeId,
        (key, side): (KeyBuffer, Side),
        intent: Intent,
        extent: Extent,
    ) {
        if self.touches.capacity() == 0 {
            self.touches.reserve(6);
        }
        self.touches.push(Touch { tree, key, side, intent, extent, near: None });
        self.is_located = false;
    }

    /// One of another set's [wants](Self::wants), about which the runs have been asked already.
    pub(crate) fn add_leaf(&mut self, tree: TreeId, (key, side): (&[u8], Side), mode: Mode) {
        let intent = if mode == Mode::Exclusive { Intent::Write } else { Intent::Read };
        self.add(tree, (KeyBuffer::from_slice(key), side), intent, Extent::Unread);
    }

    /// Rows whose keys are not known. They cost a prefetch, but not the route.
    pub fn add_tree(&mut self, tree: TreeId, intent: Intent) {
        if !self.unkeyed.contains(&(tree, intent)) {
            self.unkeyed.push((tree, intent));
        }
    }

    /// A read of a whole table.
    pub fn add_report(&mut self) {
        self.is_report = true;
    }

    /// A key that is looked up.
    pub fn add_key(&mut self, tree: TreeId, key: &[u8], intent: Intent) {
        self.add(tree, (KeyBuffer::from_slice(key), Side::At), intent, Extent::Row);
    }

    /// An insert of which only `prefix` is known, which most likely lands after all keys that begin so.
    pub fn add_append(&mut self, tree: TreeId, prefix: &[u8]) {
        let extent = Extent::Tail { prefix: KeyBuffer::from_slice(prefix) };
        self.add(tree, (end_of_prefix(prefix), Side::Below), Intent::Write, extent);
    }

    /// A write that reads nothing, to the last key that begins with `prefix`.
    pub fn add_blind_write(&mut self, tree: TreeId, prefix: &[u8]) {
        self.add(tree, (end_of_prefix(prefix), Side::Below), Intent::Write, Extent::Unread);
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
        self.add(tree, (key, side), intent, Extent::Rows { end, limit });
    }

    /// Says that the rows are read too, to which the entries that it touches in `index` lead.
    pub fn follow(&mut self, index: TreeId, table: Arc<dyn Indexed>) {
        if self.indexes.iter().all(|known| known.0 != index) {
            self.indexes.push((index, table));
        }
    }

    pub(crate) fn touches(&self) -> std::slice::Iter<'_, Touch> {
        self.touches.iter()
    }

    /// The leaves that it needs.
    #[inline]
    pub fn wants(&self) -> impl Iterator<Item = Want<'_>> {
        self.touches()
            .map(|it| Want::new(it.tree, &it.key, it.side, it.intent.mode()).near(it.near))
    }
}

/// Calls for many transactions together, which cost less than one for each.
impl Database {
    /// Notes in each set what memory alone says of its rows in the runs.
    pub fn look_ahead<'a>(&self, sets: impl IntoIterator<Item = &'a mut AccessSet>) {
        let has_runs = self.has_runs();
        for set in sets.into_iter().filter(|_| has_runs) {
            set.unsettled = set.findings.settle_all(self, &set.touches, Looker::Origin);
        }
    }

    /// The same where the leaves are, which decide most rows of a warm tree.
    pub fn look_ahead_at_home(&self, sets: &mut [AccessSet]) {
        for set in sets {
            set.unsettled = set.findings.settle_all(self, &set.touches, Looker::Home);
        }
    }

    /// Adds what [`Self::look_ahead`] has left open, from proxies or the disks, in one wave.
    pub async fn read_ahead(&self, sets: &mut [AccessSet]) {
        let fetches = sets.iter_mut().filter(|set| set.needs_reads()).map(|set| {
            let touches = Vec::from_iter(set.unsettled.drain(..).map(|at| &set.touches[at]));
            set.findings.fetch(self, touches, &set.indexes)
        });
        futures::future::join_all(Vec::from_iter(fetches)).await;
    }

    /// Notes in each set where its leaves are, and has the processor load them. It waits for nothing.
    pub fn locate<'a>(&self, sets: impl IntoIterator<Item = &'a mut AccessSet>) {
        let (sets, forest) = (SmallVec::<[_; 16]>::from_iter(sets), self.forest());
        let mut wants = Vec::with_capacity(sets.iter().map(|set| set.touches.len()).sum());
        sets.iter().for_each(|set| wants.extend(set.wants()));
        let are_all_here = forest.warm(&mut wants);
        let mut pages = Vec::from_iter(wants.iter().map(|want| want.near)).into_iter();
        for set in sets {
            set.touches.iter_mut().zip(&mut pages).for_each(|(touch, page)| touch.near = page);
            let peek = |want: Want| forest.pages().peek(want.near?, want.mode);
            set.is_located = are_all_here || set.wants().all(|want| peek(want).is_some());
        }
    }

    /// For sets that will run one after another. If [`Self::locate`] has missed the leaves of many, as at a new
    /// home, it asks for all those at once. It keeps none, and waits for nothing.
    pub fn send_for_leaves(&self, sets: &[AccessSet]) {
        /// Fewer are likely to want another home's leaves, which had better stay there until they are needed.
        const LEAST: usize = 4;
        let (pages, lacking) =
            (self.forest().pages(), || sets.iter().filter(|set| !set.is_located));
        if lacking().count() >= LEAST {
            self.runtime().probe("transaction: a chain sent for its leaves");
            let wanted =
                lacking().flat_map(AccessSet::wants).filter_map(|it| Some((it.near?, it.mode)));
            let missing =
                Vec::from_iter(wanted.filter(|&(page, mode)| pages.peek(page, mode).is_none()));
            // A request outlives its claim.
            _ = futures::FutureExt::now_or_never(pages.claim(pages.age_now()).acquire(&missing));
        }
    }
}

/// Where a prefetch found its leaves, which spares the lookups that follow a second descent.
#[derive(Default)]
pub(crate) struct Landmarks {
    all: Vec<Landmark>,
    /// Lookups come nearly in the order of the prediction, so the search begins a little before the last find.
    start: usize,
}

/// The keys whose first `length` bytes have this `digest` are probably on `page`.
struct Landmark {
    tree: TreeId,
    length: usize,
    digest: u64,
    page: PageId,
}

/// Of a key's last bytes, and a long one's first. Raising its last byte by one adds one.
#[inline]
fn digest(key: &[u8]) -> u64 {
    match key.split_last_chunk() {
        Some((front, back)) => {
            u64::from_be_bytes(*back).wrapping_add(key_head(front).rotate_left(29))
        }
        None => match *key {
            [.., high, low] => u16::from_be_bytes([high, low]).into(),
            [only] => only.into(),
            [] => 0,
        },
    }
}

impl Landmarks {
    /// To search more would cost more than the descent.
    const WINDOW: usize = 16;

    pub fn clear(&mut self) {
        self.all.clear();
        self.all.shrink_to(4 * Self::WINDOW);
        self.start = 0;
    }

    #[inline]
    pub fn note<'a>(&mut self, located: impl Iterator<Item = Want<'a>>) {
        self.clear();
        self.all.reserve(located.size_hint().0);
        for Want { tree, key, side, near, .. } in located {
            let digest = digest(key).wrapping_sub((side == Side::Below).into());
            if let Some(page) = near {
                self.all.push(Landmark { tree, length: key.len(), digest, page });
            }
        }
    }

    #[inline]
    pub fn near(&mut self, tree: TreeId, key: &[u8]) -> Option<PageId> {
        let leads_there = |it: &Landmark| {
            it.tree == tree && key.get(..it.length).is_some_and(|start| digest(start) == it.digest)
        };
        let found =
            self.start + self.all[self.start..].iter().take(Self::WINDOW).position(leads_there)?;
        let last_start = self.all.len().saturating_sub(Self::WINDOW);
        self.start = found.saturating_sub(Self::WINDOW / 4).clamp(self.start, last_start);
        Some(self.all[found].page)
    }
}
