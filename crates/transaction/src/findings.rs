//! Reading the runs ahead of a transaction, on whichever instance has the time.
//!
//! Runs need no lock, so a transaction's origin can do its disk reads, all at once, and send the hub
//! what it found. Each finding names its generation, and is used only for a leaf that has not been
//! trimmed since. Anything else is simply read again, so no answer depends on what is here.

use conclave_pages::Mode;
use conclave_profile::Wait;
use conclave_tree::{Generation, Leaf, Side, TreeId, Want};
use conclave_types::{Direction, KeyRange, codec, key_after};
use futures::future::{BoxFuture, join_all};
use serde::{Deserialize, Serialize};

use crate::access_set::{Extent, Touch};
use crate::cold::{Beneath, Cold, Entry, Portion};
use crate::manifest::Manifest;
use crate::{AccessSet, Database, Rows, Transaction};

/// The findings are searched one by one, and travel with their transaction.
const TOUCHES_MAX: usize = 128;
const BYTES_MAX: usize = 24 << 10;
const BYTES_OF_ONE_MAX: usize = 8 << 10;

/// Encoded [`Finding`]s, each followed by its rows in ascending order.
#[derive(Default)]
pub(crate) struct Findings(Vec<u8>);

/// The runs of this generation have just so many rows from `low` up to `high`.
#[derive(Serialize, Deserialize)]
struct Finding<'a> {
    tree: TreeId,
    generation: Generation,
    low: &'a [u8],
    /// Empty if `low` is the only key.
    high: &'a [u8],
    rows: &'a [u8],
}

impl<'a> Finding<'a> {
    fn contains(&self, key: &[u8]) -> bool {
        key == self.low || (self.low < key && key < self.high)
    }

    fn rows(&self) -> impl Iterator<Item = (&'a [u8], &'a [u8])> + use<'a> {
        decode_all(self.rows)
    }
}

pub(crate) fn decode_all<'a, T: Deserialize<'a>>(mut bytes: &'a [u8]) -> impl Iterator<Item = T> {
    std::iter::from_fn(move || {
        let (item, rest) =
            (!bytes.is_empty()).then(|| codec::decode_prefix(bytes))?.expect("members encode them");
        bytes = rest;
        Some(item)
    })
}

impl Findings {
    fn add(&mut self, tree: TreeId, (low, high): (&[u8], &[u8]), cold: &Cold) {
        let mut rows = Vec::new();
        cold.rows.iter().for_each(|row| codec::encode_into(&row, &mut rows));
        if self.0.len() + rows.len() <= BYTES_MAX {
            self.0.reserve(128);
            let finding = Finding { tree, generation: cold.generation, low, high, rows: &rows };
            codec::encode_into(&finding, &mut self.0);
        }
    }

    /// A generation that has not arrived here may be from after this member's eviction.
    fn usable<'a>(
        &'a self,
        database: &Database,
        tree: TreeId,
        trimmed: Generation,
    ) -> impl Iterator<Item = Finding<'a>> {
        let known = database.0.manifests.with_known(tree, |it| it.floor()..=it.generation());
        let known = known.unwrap_or(Generation::NONE..=Generation::NONE);
        decode_all(&self.0).filter(move |it: &Finding| {
            it.tree == tree
                && known.contains(&it.generation)
                && database.suffices(it.generation, trimmed)
        })
    }

    pub fn value(
        &self,
        database: &Database,
        (tree, key): (TreeId, &[u8]),
        trimmed: Generation,
    ) -> Option<(Generation, Option<&[u8]>)> {
        let finding = self.usable(database, tree, trimmed).find(|it| it.contains(key))?;
        Some((finding.generation, finding.rows().find(|row| row.0 == key).map(|row| row.1)))
    }

    /// Like [`Database::cold_rows`], if a finding has the start of the range.
    pub fn rows(
        &self,
        database: &Database,
        &Beneath { tree, range, trimmed, .. }: &Beneath,
        direction: Direction,
    ) -> Option<(Cold, KeyRange)> {
        self.usable(database, tree, trimmed).find_map(|finding| {
            let covered = KeyRange::new(finding.low.max(&range.low), finding.high.min(&range.high));
            (!covered.is_empty() && covered.start(direction) == range.start(direction))
                .then_some(())?;
            let rows = Rows::from_iter(finding.rows().filter(|row| covered.contains(row.0)));
            Some((Cold { generation: finding.generation, rows: rows.ordered(direction) }, covered))
        })
    }
}

impl Transaction {
    /// Reads, in one wave, what the runs have for the rows that the transaction is expected to touch.
    pub async fn look_ahead(&mut self, access_set: &AccessSet) {
        self.findings.0.clear();
        let (database, mut unsettled) = (&self.database, Vec::new());
        if database.0.manifests.is_empty() || self.is_on_snapshot() {
            return;
        }
        let has_proxies = database.0.proxies.are_wanted();
        for touch in access_set.touches().take(TOUCHES_MAX) {
            if matches!(touch.extent, Extent::Row) && database.0.lookups.is_warm(touch.tree) {
                continue;
            }
            let lack = self.findings.settle(database, touch);
            let is_open = lack == Lack::Read || (lack == Lack::Ends && has_proxies);
            // A row that is both checked as a parent and updated is read once.
            let is_twin = |other: &&Touch| touch.is_same_row_as(other);
            if is_open && !unsettled.iter().any(is_twin) && !database.is_decided_here(touch) {
                unsettled.push(touch);
            }
        }
        if unsettled.is_empty() {
            return;
        }
        let _waiting = self.stopwatch.wait(Wait::DiskRead);
        self.findings.fetch(database, unsettled).await;
    }

    /// The same for many rows that will be read right here. It only brings their blocks into the cache.
    pub async fn warm_runs(&self, access_set: &AccessSet) {
        let database = &self.database;
        let needs_read = |touch: &&Touch| {
            let may_hold = |it: &Manifest| !it.levels.excludes(&touch.key);
            database.0.manifests.with_known(touch.tree, may_hold) == Some(true)
                && !database.is_decided_here(touch)
        };
        let touches = Vec::from_iter(access_set.touches().filter(needs_read));
        let _waiting = self.stopwatch.wait(Wait::DiskRead);
        for wave in touches.chunks(TOUCHES_MAX) {
            join_all(Vec::from_iter(wave.iter().map(|touch| database.read_ahead_of(touch)))).await;
        }
    }

    /// What [`Self::look_ahead`] found, for another member's [`Self::take_findings`].
    pub fn findings(&self) -> &[u8] {
        &self.findings.0
    }

    pub fn take_findings(&mut self, findings: &[u8]) {
        findings.clone_into(&mut self.findings.0);
    }
}

/// What a touch still needs, after all that memory says of it.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Lack {
    Nothing,
    /// Prefix ends that are not here. It is not worth a read, as the filters may yet settle its key.
    Ends,
    Read,
}

impl Findings {
    pub fn settle(&mut self, database: &Database, touch: &Touch) -> Lack {
        let settle = |manifest: &Manifest| {
            let nothing = Cold { generation: manifest.generation(), rows: Rows::default() };
            match &touch.extent {
                Extent::Unread => {}
                Extent::Row if manifest.levels.excludes(&touch.key) => {
                    self.add(touch.tree, (&touch.key, &[]), &nothing);
                }
                Extent::Tail { prefix } => {
                    let tail = manifest.levels.empty_tail(&KeyRange::new(prefix, &touch.key));
                    if tail.is_empty() {
                        return Lack::Ends;
                    }
                    self.add(touch.tree, (&tail.low, &tail.high), &nothing);
                }
                Extent::Row | Extent::Rows { .. } => return Lack::Read,
            }
            Lack::Nothing
        };
        database.0.manifests.with_known(touch.tree, settle).unwrap_or(Lack::Nothing)
    }

    /// From a proxy, or else from the disks. Boxed, as most transactions never come to it.
    fn fetch<'a>(
        &'a mut self,
        database: &'a Database,
        mut touches: Vec<&'a Touch>,
    ) -> BoxFuture<'a, ()> {
        Box::pin(async move {
            if let Some(found) = database.ask_proxy(&touches).await {
                return self.0.extend_from_slice(&found);
            }
            touches.retain(|touch| !matches!(touch.extent, Extent::Tail { .. }));
            self.read(database, &touches).await;
        })
    }

    /// Whoever needs what could not be read will meet the error itself.
    pub async fn read(&mut self, database: &Database, touches: &[&Touch]) {
        let reads = Vec::from_iter(touches.iter().map(|touch| database.read_ahead_of(touch)));
        for (touch, found) in touches.iter().zip(join_all(reads).await) {
            if let Some((cold, range)) = found {
                let high = if range.high == key_after(&range.low) { &[] } else { &range.high[..] };
                self.add(touch.tree, (&range.low, high), &cold);
            }
        }
    }

    pub fn into_bytes(self) -> Vec<u8> {
        self.0
    }
}

impl Database {
    fn is_decided_here(&self, touch: &Touch) -> bool {
        let want = Want::new(touch.tree, &touch.key, Side::At, Mode::Shared);
        let decides = |leaf: &Leaf| matches!(Entry::of(leaf, &touch.key), Entry::Decided(_));
        matches!(touch.extent, Extent::Row) && self.0.forest.read(want, decides) == Some(true)
    }

    async fn read_ahead_of(&self, touch: &Touch) -> Option<(Cold, KeyRange)> {
        let (range, direction, rows) = match (&touch.extent, touch.side) {
            (Extent::Rows { end, limit }, Side::At) => {
                (KeyRange::new(&touch.key, end), Direction::Forward, *limit)
            }
            (Extent::Rows { end, limit }, _) => {
                (KeyRange::new(end, &touch.key), Direction::Backward, *limit)
            }
            _ => (KeyRange::only(&touch.key), Direction::Forward, 1),
        };
        let (tree, trimmed) = (touch.tree, Generation::NONE);
        let beneath = Beneath { tree, range: &range, rest: &range, trimmed };
        let portion = Portion { direction, rows, bytes: BYTES_OF_ONE_MAX };
        let (Cold { generation, rows }, covered) =
            self.cold_rows(&mut None, beneath, portion).await.ok()?;
        (!covered.is_empty()).then(|| (Cold { generation, rows: rows.ordered(direction) }, covered))
    }
}
