//! Bulk loads: any number of rows, in any order, into a fresh tree.
//!
//! This is an external merge sort whose runs are themselves fresh trees, so it needs no other kind
//! of scratch space, and a crash leaks none. Rows that arrive in order make a single run, which is
//! then the result. Making rows and writing them overlap, and so do the loads of a table's indexes.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use conclave_runtime::Task;
use conclave_tree::Builder;

use crate::overflow::{self, Header};
use crate::rows::{Cursor, Direction, KeyRange, Rows};
use crate::transaction::check_key;
use crate::{Database, Error, FreshTree, Intent, KeyBuffer, Result};

/// The leaves in one batch of each of the runs that are being merged, together: 16 MiB.
const MERGE_LEAVES: usize = 4096;

/// How many rows go by between two chances for other tasks to run.
const ROWS_PER_YIELD: usize = 1024;

/// A merge passes on its rows so many bytes at a time.
const MERGED_BYTES: usize = 256 << 10;

/// Builds a fresh tree in bounded memory.
pub struct BulkLoad {
    database: Database,
    unsorted: Rows,
    writer: Writer,
}

/// Sorts and writes one batch of rows on a task of its own, while the next is being made.
enum Writer {
    Idle(Runs),
    Busy(Task<Result<Runs>>),
    Failed,
}

#[derive(Default)]
struct Runs {
    growing: Option<Run>,
    finished: Vec<FreshTree>,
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
        Self { database, unsorted: Rows::default(), writer: Writer::default() }
    }

    /// A `DuplicateKey` may be reported here, by a later call, or by `finish`.
    pub async fn push(&mut self, key: &[u8], value: &[u8]) -> Result<()> {
        check_key(key)?;
        match Header::for_value(key, value)? {
            None => self.unsorted.push(key, value),
            Some(header) => {
                self.unsorted.push(key, &header.to_bytes());
                overflow::cut(key, value).for_each(|(key, piece)| self.unsorted.push(&key, piece));
            }
        }
        if self.unsorted.memory_bytes() >= self.database.0.settings.sort_memory_bytes {
            Box::pin(self.writer.write(&self.database, std::mem::take(&mut self.unsorted))).await?;
        }
        Ok(())
    }

    pub async fn finish(self) -> Result<FreshTree> {
        let Self { database, unsorted, writer } = self;
        let mut runs = writer.finish(&database, unsorted).await?;
        while runs.len() > 1 {
            database.0.runtime.probe("bulk load: runs were merged");
            // A merge before the last takes no more runs than it must.
            let (count, fan_in) = (runs.len(), database.0.settings.merge_fan_in);
            let width = if count <= fan_in { count } else { fan_in.min(count - fan_in + 1) };
            let group: Vec<_> = runs.drain(..width).collect();
            runs.push(merge(&database, &group).await?);
        }
        Ok(runs.remove(0))
    }
}

impl Default for Writer {
    fn default() -> Self {
        Self::Idle(Runs::default())
    }
}

impl Writer {
    /// Waits for the last batch, and starts on `rows`.
    async fn write(&mut self, database: &Database, rows: Rows) -> Result<()> {
        let last = std::mem::replace(self, Self::Failed);
        let (runs, its_database) = (last.idle().await?, database.clone());
        let write = async move { runs.add(&its_database, &rows).await };
        *self = Self::Busy(database.0.runtime.spawn_owned(write));
        Ok(())
    }

    async fn idle(self) -> Result<Runs> {
        match self {
            Self::Idle(runs) => Ok(runs),
            Self::Busy(task) => task.await.map_err(|_| Error::Unavailable)?,
            Self::Failed => Err(Error::Unavailable),
        }
    }

    async fn finish(self, database: &Database, last: Rows) -> Result<Vec<FreshTree>> {
        let Runs { growing, mut finished } = self.idle().await?.add(database, &last).await?;
        finished.push(growing.expect("adding leaves a run growing").finish().await?);
        Ok(finished)
    }
}

impl Runs {
    /// Sorts `rows` and adds them to the growing run, or else starts a new one with them.
    async fn add(mut self, database: &Database, rows: &Rows) -> Result<Self> {
        let mut sorted: Vec<_> = (0..rows.len() as u32).collect();
        sorted.sort_unstable_by_key(|&index| rows.row(index as usize).0);
        let first_key = sorted.first().map(|&index| rows.row(index as usize).0);
        let overlaps = |run: &mut Run| first_key.is_some_and(|key| key < &run.last_key[..]);
        if let Some(run) = self.growing.take_if(overlaps) {
            self.finished.push(run.finish().await?);
        }
        let run = match &mut self.growing {
            Some(run) => run,
            none => none.insert(Run::start(database).await?),
        };
        for (key, value) in sorted.into_iter().map(|index| rows.row(index as usize)) {
            run.push(key, value).await?;
        }
        Ok(self)
    }
}

async fn merge(database: &Database, runs: &[FreshTree]) -> Result<FreshTree> {
    let (mut writer, mut merged) = (Writer::default(), Rows::default());
    let mut readers: Vec<_> =
        runs.iter().map(|run| Reader::new(run, MERGE_LEAVES / runs.len())).collect();
    let mut heads = BinaryHeap::new();
    for (number, reader) in readers.iter_mut().enumerate() {
        heads.extend(reader.next_key(database).await?.map(|key| Reverse((key, number))));
    }
    while let Some(Reverse((key, number))) = heads.pop() {
        let reader = &mut readers[number];
        merged.push(&key, reader.batch.row(reader.index).1);
        if merged.memory_bytes() >= MERGED_BYTES.min(database.0.settings.sort_memory_bytes) {
            writer.write(database, std::mem::take(&mut merged)).await?;
        }
        reader.index += 1;
        heads.extend(reader.next_key(database).await?.map(|key| Reverse((key, number))));
    }
    let mut trees = writer.finish(database, merged).await?;
    assert_eq!(trees.len(), 1, "merged rows are in order");
    Ok(trees.remove(0))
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
