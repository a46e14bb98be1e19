//! Reading the runs ahead of a transaction, on whichever instance has the time.
//!
//! Runs need no lock, so a transaction's origin can do its disk reads, all at once, and send the hub
//! what it found. Each finding names its generation, and is used only for a leaf that has not been
//! trimmed since. Anything else is simply read again, so no answer depends on what is here.

use conclave_pages::Mode;
use conclave_tree::{Generation, Leaf, Side, TreeId, Want};
use conclave_types::codec::{self, append_number, try_take_number};
use conclave_types::{Direction, KeyRange, Member, compare_keys, key_after};
use futures::future::{BoxFuture, join_all};
use serde::Deserialize;

use crate::access_set::{Extent, Index, Touch};
use crate::cold::{Beneath, Cold, Entry, Portion};
use crate::manifest::Manifest;
use crate::{AccessSet, Database, Intent, Rows};

/// The findings are searched one by one, and travel with their transaction.
pub(crate) const TOUCHES_MAX: usize = 128;
const BYTES_MAX: usize = 24 << 10;
const FEW_BYTES: usize = 1 << 10;
const BYTES_OF_ONE_MAX: usize = 8 << 10;

/// Encoded [`Finding`]s, each followed by its rows in ascending order.
#[derive(Clone, Debug, Default)]
pub(crate) struct Findings(pub Vec<u8>);

/// The runs of this generation have just so many rows from `low` up to `high`.
#[derive(Debug, PartialEq)]
struct Finding<'a> {
    tree: TreeId,
    generation: Generation,
    low: &'a [u8],
    /// Empty if `low` is the only key.
    high: &'a [u8],
    rows: &'a [u8],
}

impl<'a> Finding<'a> {
    #[inline]
    fn append_to(&self, output: &mut Vec<u8>) {
        output.reserve(64);
        self.tree.append_to(output);
        append_number(output, self.generation.0.into());
        for bytes in [self.low, self.high, self.rows] {
            append_number(output, bytes.len() as u64);
            if !bytes.is_empty() {
                output.extend_from_slice(bytes);
            }
        }
    }

    #[inline(always)]
    fn take_from(input: &mut &'a [u8]) -> Option<Self> {
        let tree = TreeId::take_from(input)?;
        let generation = Generation(try_take_number(input)?.try_into().ok()?);
        let mut bytes = || {
            let length = try_take_number(input)?.try_into().ok()?;
            input.split_off(..length)
        };
        Some(Self { tree, generation, low: bytes()?, high: bytes()?, rows: bytes()? })
    }

    #[inline]
    fn contains(&self, key: &[u8]) -> bool {
        let order = compare_keys(key, self.low);
        order.is_eq() || (order.is_gt() && compare_keys(key, self.high).is_lt())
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
        self.push(Finding { tree, generation: cold.generation, low, high, rows: &rows });
    }

    #[inline]
    fn push(&mut self, finding: Finding) {
        if self.0.len() + finding.rows.len() <= BYTES_MAX {
            finding.append_to(&mut self.0);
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
        let mut rest = &self.0[..];
        std::iter::from_fn(move || Finding::take_from(&mut rest)).filter(move |it| {
            it.tree == tree
                && known.contains(&it.generation)
                && database.suffices(it.generation, trimmed)
        })
    }

    /// Whether searching them costs more than asking the filters.
    pub fn are_many(&self) -> bool {
        self.0.len() > FEW_BYTES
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

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Looker {
    /// It cannot tell which few rows of a warm tree the leaves lack, and so reads none.
    Origin,
    Home,
}

impl Findings {
    /// Becomes what memory says of `touches`. Returns the indexes of those that are worth a [fetch](Self::fetch).
    pub fn settle_all(
        &mut self,
        database: &Database,
        touches: &[Touch],
        looker: Looker,
    ) -> Vec<usize> {
        self.0.clear();
        if database.has_runs() { self.settle_more(database, touches, looker) } else { Vec::new() }
    }

    fn settle_more(
        &mut self,
        database: &Database,
        touches: &[Touch],
        looker: Looker,
    ) -> Vec<usize> {
        let mut unsettled = Vec::new();
        for (index, touch) in touches.iter().enumerate().take(TOUCHES_MAX) {
            let is_warm = || database.0.meters.lookups.is_warm(touch.tree);
            if matches!(touch.extent, Extent::Row)
                && is_warm()
                && (looker == Looker::Origin || touch.is_decided_here(database))
            {
                continue;
            }
            let lack = self.settle(database, touch);
            let is_open = lack == Lack::Read
                || (lack == Lack::Ends && database.0.proxies.have_ends_of(touch.tree));
            // A row that is both checked as a parent and updated is read once.
            let is_twin = |&other: &usize| touch.is_same_row_as(&touches[other]);
            if is_open && !unsettled.iter().any(is_twin) && !touch.is_decided_here(database) {
                unsettled.push(index);
            }
        }
        unsettled
    }

    pub fn settle(&mut self, database: &Database, touch: &Touch) -> Lack {
        let settle = |manifest: &Manifest| {
            let (tree, generation) = (touch.tree, manifest.generation());
            let nothing = Finding { tree, generation, low: &touch.key, high: &[], rows: &[] };
            match &touch.extent {
                Extent::Unread => {}
                Extent::Row if manifest.levels.excludes(&touch.key) => {
                    self.push(nothing);
                }
                Extent::Tail { prefix } => {
                    let tail = manifest.levels.empty_tail(&KeyRange::new(prefix, &touch.key));
                    if tail.is_empty() {
                        return Lack::Ends;
                    }
                    self.push(Finding { low: &tail.low, high: &tail.high, ..nothing });
                }
                Extent::Row | Extent::Rows { .. } => return Lack::Read,
            }
            Lack::Nothing
        };
        database.0.manifests.with_known(touch.tree, settle).unwrap_or(Lack::Nothing)
    }

    /// From proxies, or else from the disks, and then the rows to which entries of `indexes` lead. Boxed, as most
    /// transactions never come to it.
    pub fn fetch<'a>(
        &'a mut self,
        database: &'a Database,
        touches: Vec<&'a Touch>,
        indexes: &'a [Index],
    ) -> BoxFuture<'a, ()> {
        Box::pin(async move {
            self.fetch_wave(database, touches).await;
            let rows = self.rows_behind(indexes);
            let rows = rows.touches().as_slice();
            let open = self.settle_more(database, rows, Looker::Origin);
            if !open.is_empty() {
                database.0.runtime.probe("transaction: an index entry was followed to its row");
                self.fetch_wave(database, open.into_iter().map(|at| &rows[at]).collect()).await;
            }
        })
    }

    async fn fetch_wave(&mut self, database: &Database, touches: Vec<&Touch>) {
        let mut fetches = Vec::new();
        for (proxy, share) in database.deal_out(touches) {
            fetches.push(Self::fetch_share(database, proxy, share));
        }
        for found in join_all(fetches).await {
            // Each share is within that limit too.
            if self.0.len() < BYTES_MAX {
                self.0.extend_from_slice(&found);
            }
        }
    }

    async fn fetch_share(
        database: &Database,
        proxy: Option<Member>,
        mut touches: Vec<&Touch>,
    ) -> bytes::Bytes {
        if let Some(proxy) = proxy
            && let Some(found) = database.ask_proxy(proxy, &touches).await
        {
            return found;
        }
        let mut findings = Self::default();
        touches.retain(|touch| !matches!(touch.extent, Extent::Tail { .. }));
        findings.read(database, &touches).await;
        findings.0.into()
    }

    fn rows_behind(&self, indexes: &[Index]) -> AccessSet {
        let (mut rest, mut rows) = (&self.0[..], AccessSet::default());
        while !indexes.is_empty()
            && let Some(finding) = Finding::take_from(&mut rest)
        {
            let Some((index, table)) = indexes.iter().find(|it| it.0 == finding.tree) else {
                continue;
            };
            for (tree, key) in finding.rows().filter_map(|entry| table.row_of(*index, entry)) {
                rows.add_key(tree, key, Intent::Read);
            }
        }
        rows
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
        let want = Want::new(self.tree, &self.key, Side::At, Mode::Shared).near(self.near);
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
        let portion = Portion { direction, rows, bytes: BYTES_OF_ONE_MAX, is_frugal: false };
        let (Cold { generation, rows }, covered) =
            database.cold_rows(&mut None, beneath, portion).await.ok()?;
        (!covered.is_empty()).then(|| (Cold { generation, rows: rows.ordered(direction) }, covered))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn fuzz_findings() {
        let (tree, generation, mut sound) = (TreeId::ROOT, Generation(300), Vec::new());
        Finding { tree, generation, low: b"a", high: b"bb", rows: &[] }.append_to(&mut sound);
        conclave_simulator::fuzz("findings", &[&sound], |mut input| {
            let (finding, mut again) = (Finding::take_from(&mut input)?, Vec::new());
            finding.append_to(&mut again);
            assert_eq!(Finding::take_from(&mut &again[..]), Some(finding));
            Some(again)
        });
    }
}
