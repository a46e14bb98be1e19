//! Reading the runs ahead of a transaction, on whichever instance has the time.
//!
//! Runs need no lock, so a transaction's origin can do its disk reads, all at once, and send the hub
//! what it found. Each finding names its generation, and is used only for a leaf that has not been
//! trimmed since. Anything else is simply read again, so no answer depends on what is here.

use conclave_pages::Mode;
use conclave_tree::{Generation, Leaf, Side, TreeId, Want};
use conclave_types::{Direction, KeyRange, codec, key_after};
use futures::future::{BoxFuture, join_all};
use serde::{Deserialize, Serialize};

use crate::access_set::{Extent, Touch};
use crate::cold::{Beneath, Cold, Entry, Portion};
use crate::manifest::Manifest;
use crate::{Database, Rows};

/// The findings are searched one by one, and travel with their transaction.
pub(crate) const TOUCHES_MAX: usize = 128;
const BYTES_MAX: usize = 24 << 10;
const BYTES_OF_ONE_MAX: usize = 8 << 10;

/// Encoded [`Finding`]s, each followed by its rows in ascending order.
#[derive(Default)]
pub(crate) struct Findings(pub Vec<u8>);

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
    pub fn fetch<'a>(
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
        let reads = Vec::from_iter(touches.iter().map(|touch| touch.read_ahead(database)));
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

impl Touch {
    pub(crate) fn is_decided_here(&self, database: &Database) -> bool {
        let want = Want::new(self.tree, &self.key, Side::At, Mode::Shared);
        let decides = |leaf: &Leaf| matches!(Entry::of(leaf, &self.key), Entry::Decided(_));
        matches!(self.extent, Extent::Row) && database.0.forest.read(want, decides) == Some(true)
    }

    pub(crate) async fn read_ahead(&self, database: &Database) -> Option<(Cold, KeyRange)> {
        let (range, direction, rows) = match (&self.extent, self.side) {
            (Extent::Rows { end, limit }, Side::At) => {
                (KeyRange::new(&self.key, end), Direction::Forward, *limit)
            }
            (Extent::Rows { end, limit }, _) => {
                (KeyRange::new(end, &self.key), Direction::Backward, *limit)
            }
            _ => (KeyRange::only(&self.key), Direction::Forward, 1),
        };
        let (tree, trimmed) = (self.tree, Generation::NONE);
        let beneath = Beneath { tree, range: &range, rest: &range, trimmed };
        let portion = Portion { direction, rows, bytes: BYTES_OF_ONE_MAX };
        let (Cold { generation, rows }, covered) =
            database.cold_rows(&mut None, beneath, portion).await.ok()?;
        (!covered.is_empty()).then(|| (Cold { generation, rows: rows.ordered(direction) }, covered))
    }
}
