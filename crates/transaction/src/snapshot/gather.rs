//! Many small reads of a snapshot at once.
//!
//! Each costs a copy of a leaf and a question to every member. One after another, a few hundred a
//! second would be all, and a table can grow faster than that.

use conclave_pages::Mode;
use conclave_runtime::Bug;
use conclave_tree::{Fetch, Generation, Side, TreeId, Want};
use conclave_types::HashMap;
use futures::future::try_join_all;
use futures::{StreamExt, stream};

use super::Snapshot;
use crate::cold::Entry;
use crate::overflow::{Header, append_piece};
use crate::rows::{Cursor, Direction, KeyRange, Rows, key_after};
use crate::scan::next_batch;
use crate::{Database, Intent, KeyBuffer, Result};

const READS_AT_ONCE: usize = 128;
const LANES_AT_ONCE: usize = 256;

/// Fewer keys than this are looked up one after another, since neighbours often share a leaf.
const KEYS_PER_LANE_MIN: usize = 4;

type Source = (TreeId, Fetch);

/// Stored values that were read ahead of their lookups: the last batch of each tree.
#[derive(Default)]
pub(crate) struct ReadAhead(pub HashMap<TreeId, HashMap<KeyBuffer, Option<Vec<u8>>>>);

impl ReadAhead {
    pub fn take(&mut self, tree: TreeId, key: &[u8]) -> Option<Option<Vec<u8>>> {
        self.0.get_mut(&tree)?.remove(key)
    }
}

impl Database {
    /// The rows that exist of these ascending keys, each as it was at some instant during the call.
    pub(crate) async fn copy_rows(
        &self,
        source @ (tree, _): Source,
        keys: &[&[u8]],
    ) -> Result<Rows> {
        let copied = self.copy_from_leaves(source, keys).await?;
        if copied.in_runs.is_empty() {
            return Ok(copied.rows);
        }
        let values = self.cold_values(tree, &copied.in_runs, copied.trimmed).await?;
        let found = copied.in_runs.iter().zip(&values).filter(|(_, value)| value.is_some());
        Ok(copied.rows.overlaid(Direction::Forward, found.map(|(key, it)| (*key, it.as_deref()))))
    }

    /// Moves the start of `rest`, which is not empty, as far as its first leaf leaves every key to the runs.
    pub(crate) async fn skip_left_to_runs(
        &self,
        tree: TreeId,
        rest: &mut KeyRange,
        direction: Direction,
    ) -> Result<()> {
        let (source, forest) = ((tree, Fetch::Borrow), &self.0.forest);
        let copies = forest.copy_leaves(source, &rest.low, Some(&rest.high), direction, 1).await?;
        let leaf = copies[0].leaf();
        let (keys, entries) = (leaf.keys(), leaf.range(&rest.low, Some(&rest.high)));
        let mut entries = entries.filter(|_| !self.0.runtime.planted(Bug("IngestSkipsEntries")));
        let edge = match direction {
            Direction::Forward => entries.next().map_or(keys.high, |(key, _)| key.to_vec().into()),
            Direction::Backward => {
                entries.next_back().map_or(keys.low, |(key, _)| key_after(&key.to_vec()))
            }
        };
        if leaf.marks().trimmed > Generation::NONE {
            rest.advance_to(&edge, direction);
        }
        Ok(())
    }

    /// Those of these ascending keys for which the leaves do not defer to the runs.
    pub(crate) async fn decided_by_leaves<'a>(
        &self,
        tree: TreeId,
        keys: &[&'a [u8]],
    ) -> Result<Vec<&'a [u8]>> {
        let mut in_runs = self
            .copy_from_leaves((tree, Fetch::Borrow), keys)
            .await?
            .in_runs
            .into_iter()
            .peekable();
        Ok(keys.iter().copied().filter(|key| in_runs.next_if_eq(key).is_none()).collect())
    }

    async fn copy_from_leaves<'a>(&self, source: Source, keys: &[&'a [u8]]) -> Result<Copied<'a>> {
        let (mut copied, mut rest) = (Copied::default(), keys);
        if keys.len() > READS_AT_ONCE * KEYS_PER_LANE_MIN {
            // Over runs, one leaf often has the range of them all.
            self.copy_from_next_leaf(source, &mut rest, &mut copied).await?;
        }
        let copies = self.lanes(source.0, rest).into_iter().map(|it| self.copy_in_turn(source, it));
        let mut copies = stream::iter(Vec::from_iter(copies)).buffered(LANES_AT_ONCE);
        while let Some(more) = copies.next().await {
            copied.append(more?);
        }
        Ok(copied)
    }

    /// One for each leaf that the keys are likely to lie in, since a lane's leaves are copied in turn.
    fn lanes<'k, 'a>(&self, tree: TreeId, keys: &'k [&'a [u8]]) -> Vec<&'k [&'a [u8]]> {
        let guess = |key: &&[u8]| self.0.forest.guess(Want::new(tree, key, Side::At, Mode::Shared));
        let (guesses, mut rest) = (Vec::from_iter(keys.iter().map(guess)), keys);
        let blind_size = keys.len().div_ceil(LANES_AT_ONCE).max(KEYS_PER_LANE_MIN);
        let lanes_of = |same: &[Option<_>]| {
            let keys = rest.split_off(..same.len()).expect("each key has a guess");
            keys.chunks(if same[0].is_some() { keys.len() } else { blind_size })
        };
        guesses.chunk_by(PartialEq::eq).flat_map(lanes_of).collect()
    }

    async fn copy_in_turn<'a>(&self, source: Source, mut keys: &[&'a [u8]]) -> Result<Copied<'a>> {
        let mut copied = Copied::default();
        while !keys.is_empty() {
            self.copy_from_next_leaf(source, &mut keys, &mut copied).await?;
        }
        Ok(copied)
    }

    async fn copy_from_next_leaf<'a>(
        &self,
        source: Source,
        keys: &mut &[&'a [u8]],
        copied: &mut Copied<'a>,
    ) -> Result<()> {
        let copies =
            self.0.forest.copy_leaves(source, keys[0], None, Direction::Forward, 1).await?;
        let leaf = copies[0].leaf();
        let count = keys.partition_point(|key| leaf.covers(key, Side::At));
        assert!(count > 0, "the first leaf borrowed holds the first key asked for");
        for key in keys.split_off(..count).expect("there are so many") {
            match Entry::of(&leaf, key) {
                Entry::Decided(value) => value.into_iter().for_each(|it| copied.rows.push(key, it)),
                Entry::InRuns(trimmed) => {
                    copied.in_runs.push(key);
                    copied.trimmed = copied.trimmed.max(trimmed);
                }
            }
        }
        Ok(())
    }
}

/// What leaves have said of some ascending keys.
#[derive(Default)]
struct Copied<'a> {
    rows: Rows,
    in_runs: Vec<&'a [u8]>,
    /// The runs of this generation or a later one decide all of those.
    trimmed: Generation,
}

impl Copied<'_> {
    fn append(&mut self, later: Self) {
        self.rows.append(later.rows);
        self.in_runs.extend(later.in_runs);
        self.trimmed = self.trimmed.max(later.trimmed);
    }
}

impl Snapshot {
    /// The rows that exist of these ascending keys, as they are stored.
    pub async fn look_up_all(
        &self,
        database: &Database,
        source @ (tree, _): Source,
        keys: &[&[u8]],
    ) -> Result<Rows> {
        let Some((first, last)) = keys.first().zip(keys.last()) else { return Ok(Rows::default()) };
        let (rows, range) =
            (database.copy_rows(source, keys).await?, KeyRange::new(first, &key_after(last)));
        self.undo((tree, Direction::Forward), (&range, keys), rows).await.map(|(rows, _)| rows)
    }

    /// The first `count` of the `stored` rows, with long values in place of their headers.
    pub async fn with_overflows(
        &self,
        database: &Database,
        tree: TreeId,
        stored: &Rows,
        count: usize,
    ) -> Result<Rows> {
        let mut cursors = Vec::new();
        for (key, value) in stored.iter().take(count) {
            let Some(header) = Header::parse(value) else { continue };
            let mut cursor = header.pieces(tree, key, Intent::Read);
            cursor.read_ahead = header.leaf_count().min(cursor.max_read_ahead);
            cursors.push(cursor);
        }
        let mut overflows = self.gather(database, cursors).await?.into_iter();
        let mut rows = Rows::default();
        for (key, value) in stored.iter().take(count) {
            let Some(header) = Header::parse(value) else {
                rows.push(key, value);
                continue;
            };
            let value = overflows.next().flatten().unwrap_or_default();
            rows.push(key, &header.verify(value)?);
        }
        Ok(rows)
    }

    /// For each cursor, its rows' values end to end, if it has any.
    async fn gather(
        &self,
        database: &Database,
        mut cursors: Vec<Cursor>,
    ) -> Result<Vec<Option<Vec<u8>>>> {
        let mut values = Vec::with_capacity(cursors.len());
        for wave in cursors.chunks_mut(READS_AT_ONCE) {
            let reads = Vec::from_iter(wave.iter_mut().map(|it| self.concatenate(database, it)));
            values.extend(try_join_all(reads).await?);
        }
        Ok(values)
    }

    async fn concatenate(
        &self,
        database: &Database,
        cursor: &mut Cursor,
    ) -> Result<Option<Vec<u8>>> {
        let mut all = None::<Vec<u8>>;
        while !cursor.rest.is_empty() {
            let (range, rows) = next_batch(database, cursor).await?;
            for (_, value) in
                self.as_of_cut((cursor.tree, cursor.direction), &range, rows).await?.0.iter()
            {
                append_piece(all.get_or_insert_default(), value);
            }
        }
        Ok(all)
    }
}
