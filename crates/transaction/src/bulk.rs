//! Bulk loads: any number of rows, in any order, into a fresh tree.
//!
//! This is an external merge sort whose runs are themselves fresh trees, so it needs no other kind
//! of scratch space, and a crash leaks none. Rows that arrive in order make a single run, which is
//! then the result.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use conclave_tree::Builder;

use crate::long_value::{self, Header};
use crate::rows::{Cursor, Direction, KeyRange, Rows};
use crate::transaction::check_key;
use crate::{Database, Error, FreshTree, Intent, KeyBuffer, Result};

/// The leaves in one batch of each of the runs that are being merged, together: 16 MiB.
const MERGE_LEAVES: usize = 4096;

/// How many rows go by between two chances for other tasks to run.
const ROWS_PER_YIELD: usize = 1024;

/// Builds a fresh tree in bounded memory.
pub struct BulkLoad {
    database: Database,
    unsorted: Rows,
    growing: Option<Run>,
    runs: Vec<FreshTree>,
}

/// A tree that is being filled in ascending order.
struct Run {
    database: Database,
    tree: FreshTree,
    builder: Builder,
    last_key: KeyBuffer,
    rows: usize,
}

/// Reads a finished run.
struct Reader {
    cursor: Cursor,
    batch: Rows,
    index: usize,
}

impl BulkLoad {
    pub(crate) fn new(database: Database) -> Self {
        Self { database, unsorted: Rows::default(), growing: None, runs: Vec::new() }
    }

    /// A `DuplicateKey` may be reported here, by a later call, or by `finish`.
    pub async fn push(&mut self, key: &[u8], value: &[u8]) -> Result<()> {
        check_key(key)?;
        match Header::for_value(key, value)? {
            None => self.unsorted.push(key, value),
            Some(header) => {
                self.unsorted.push(key, &header.to_bytes());
                long_value::cut(key, value)
                    .for_each(|(key, piece)| self.unsorted.push(&key, piece));
            }
        }
        if self.unsorted.memory_bytes() >= self.database.0.settings.sort_memory_bytes {
            Box::pin(self.spill()).await?;
        }
        Ok(())
    }

    pub async fn finish(mut self) -> Result<FreshTree> {
        self.spill().await?;
        let last = self.growing.take().expect("a spill leaves a run growing");
        self.runs.push(last.finish().await?);
        while self.runs.len() > 1 {
            self.database.0.runtime.probe("bulk load: runs were merged");
            // A merge before the last takes no more runs than it must.
            let (count, fan_in) = (self.runs.len(), self.database.0.settings.merge_fan_in);
            let width = if count <= fan_in { count } else { fan_in.min(count - fan_in + 1) };
            let group: Vec<_> = self.runs.drain(..width).collect();
            self.runs.push(merge(&self.database, &group).await?);
        }
        Ok(self.runs.remove(0))
    }

    /// Sorts what has gathered and adds it to the growing run, or else starts a new one with it.
    async fn spill(&mut self) -> Result<()> {
        let mut sorted: Vec<_> = self.unsorted.iter().collect();
        sorted.sort_unstable_by_key(|row| row.0);
        let overlaps = |run: &mut Run| sorted.first().is_some_and(|row| row.0 < &run.last_key[..]);
        if let Some(run) = self.growing.take_if(overlaps) {
            self.runs.push(run.finish().await?);
        }
        let run = match &mut self.growing {
            Some(run) => run,
            none => none.insert(Run::start(&self.database).await?),
        };
        for (key, value) in sorted {
            run.push(key, value).await?;
        }
        self.unsorted.clear();
        Ok(())
    }
}

async fn merge(database: &Database, runs: &[FreshTree]) -> Result<FreshTree> {
    let mut merged = Run::start(database).await?;
    let mut readers: Vec<_> =
        runs.iter().map(|run| Reader::new(run, MERGE_LEAVES / runs.len())).collect();
    let mut heads = BinaryHeap::new();
    for (number, reader) in readers.iter_mut().enumerate() {
        heads.extend(reader.next_key(database).await?.map(|key| Reverse((key, number))));
    }
    while let Some(Reverse((key, number))) = heads.pop() {
        let reader = &mut readers[number];
        merged.push(&key, reader.batch.row(reader.index).1).await?;
        reader.index += 1;
        heads.extend(reader.next_key(database).await?.map(|key| Reverse((key, number))));
    }
    merged.finish().await
}

impl Run {
    async fn start(database: &Database) -> Result<Self> {
        let tree = database.create_tree().await?;
        let builder = database.0.forest.builder(tree.id());
        Ok(Self { database: database.clone(), tree, builder, last_key: KeyBuffer::new(), rows: 0 })
    }

    async fn push(&mut self, key: &[u8], value: &[u8]) -> Result<()> {
        if self.rows > 0 && key == &self.last_key[..] {
            return Err(Error::DuplicateKey(key.to_vec()));
        }
        self.last_key.clear();
        self.last_key.extend_from_slice(key);
        self.rows += 1;
        if self.rows.is_multiple_of(ROWS_PER_YIELD) {
            self.database.0.runtime.yield_now().await;
        }
        Ok(self.builder.push(key, value).await?)
    }

    async fn finish(self) -> Result<FreshTree> {
        self.builder.finish().await?;
        Ok(self.tree)
    }
}

impl Reader {
    fn new(run: &FreshTree, batch_leaves: usize) -> Self {
        let everything = KeyRange::new(&[], KeyRange::END);
        let mut cursor = Cursor::over(run.id(), everything, Direction::Forward, Intent::Read);
        cursor.max_read_ahead = batch_leaves.clamp(1, cursor.max_read_ahead);
        Self { cursor, batch: Rows::default(), index: 0 }
    }

    /// The key of the row at `index`, after fetching another batch if need be.
    async fn next_key(&mut self, database: &Database) -> Result<Option<KeyBuffer>> {
        if self.index == self.batch.len() {
            self.batch = database.scan_still_stored(&mut self.cursor).await?;
            self.index = 0;
        }
        Ok(self.batch.get(self.index).map(|(key, _)| KeyBuffer::from_slice(key)))
    }
}
