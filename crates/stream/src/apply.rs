//! Writing the stream's rows into a copy of the database, which nobody else writes.
//!
//! Rows are gathered in a large batch. Each tree's are sorted, and only the last change of each key is kept, so a
//! busy account is written once and each leaf is visited once. Ranges of keys are then written side by side, without
//! reading anything, while the next batch is gathered. The copy is whole only between batches.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use conclave_runtime::{Bug, Runtime, Task};
use conclave_transaction::{Database, Error, Result};
use conclave_tree::{ENTRY_SIZE_MAX, KEY_SIZE_MAX, Operation, Row, TreeEntry, TreeId};
use conclave_types::{Direction, codec};
use futures::{Stream, StreamExt, stream};
use tokio::sync::Semaphore;

use crate::Settings;

/// The most that one transaction writes.
const ROWS_PER_COMMIT: usize = 256;

/// A task writes so many transactions' rows, and waits for the leaves of one at a time.
const COMMITS_PER_TASK: usize = 8;

/// All transactions together want no more than one in so many of the cache's pages.
const CACHE_PER_LEAF: usize = 8;

/// One tree's part of a batch.
#[derive(Default)]
struct Changes {
    /// Each key, followed by its value.
    bytes: Vec<u8>,
    entries: Vec<Entry>,
}

#[derive(Clone, Copy)]
struct Entry {
    /// The start of the key, padded with zeros, which decides most comparisons.
    head: [u64; 2],
    offset: u32,
    key_bytes: u16,
    /// [`DELETED`] if there is no value.
    value_bytes: u16,
}

const DELETED: u16 = u16::MAX;

impl Changes {
    fn push(&mut self, key: &[u8], value: Option<&[u8]>) {
        let (mut head, length) = ([0; 16], key.len().min(16));
        head[..length].copy_from_slice(&key[..length]);
        let head = u128::from_be_bytes(head);
        self.entries.push(Entry {
            head: [(head >> 64) as u64, head as u64],
            offset: self.bytes.len().try_into().expect("a batch is far below 4 GiB"),
            key_bytes: key.len() as u16,
            value_bytes: value.map_or(DELETED, |value| value.len() as u16),
        });
        self.bytes.extend_from_slice(key);
        self.bytes.extend_from_slice(value.unwrap_or_default());
    }

    /// Leaves one entry for each key, in order.
    fn sort(&mut self, keeps_first: bool) {
        let mut entries = std::mem::take(&mut self.entries);
        let age = |entry: &Entry| Reverse(if keeps_first { !entry.offset } else { entry.offset });
        entries.sort_unstable_by(|a, b| {
            a.head.cmp(&b.head).then_with(|| (self.row(a).0, age(a)).cmp(&(self.row(b).0, age(b))))
        });
        entries.dedup_by(|a, b| a.head == b.head && self.row(a).0 == self.row(b).0);
        self.entries = entries;
    }

    fn row(&self, entry: &Entry) -> (&[u8], Option<&[u8]>) {
        let (key, rest) = self.bytes[entry.offset as usize..].split_at(entry.key_bytes.into());
        (key, (entry.value_bytes != DELETED).then(|| &rest[..entry.value_bytes.into()]))
    }
}

/// Rows that are to be written together.
#[derive(Default)]
pub struct Batch {
    trees: BTreeMap<TreeId, Changes>,
    bytes: usize,
}

impl Batch {
    #[inline]
    pub fn push(&mut self, &Row { operation, tree, key, value, .. }: &Row) -> Result<()> {
        if key.len() > KEY_SIZE_MAX || key.len() + value.len() > ENTRY_SIZE_MAX {
            return Err(Error::Corrupt(format!("a row of tree {tree} fits no leaf")));
        }
        let value = (operation != Operation::Delete).then_some(value);
        self.bytes += size_of::<Entry>() + key.len() + value.map_or(0, <[u8]>::len);
        self.trees.entry(tree).or_default().push(key, value);
        Ok(())
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// Those that it has rows of, but for the fixed ones.
    pub fn trees(&self) -> Vec<TreeId> {
        self.trees.keys().copied().filter(|tree| !TreeId::FIXED.contains(tree)).collect()
    }

    /// Takes out the rows of `trees`, and those that make and destroy any tree.
    #[must_use]
    pub fn split_off(&mut self, trees: &[TreeId]) -> Self {
        let is_taken = |tree: &TreeId, _: &mut _| *tree == TreeId::REGISTRY || trees.contains(tree);
        let trees = BTreeMap::from_iter(self.trees.extract_if(.., is_taken));
        let bytes = trees.values().map(|it| it.bytes.len() + size_of_val(&it.entries[..])).sum();
        self.bytes -= bytes;
        Self { trees, bytes }
    }
}

/// Writes each batch while the next is gathered.
pub struct Applier {
    runtime: Runtime,
    batch: Batch,
    batch_bytes: usize,
    /// Ends once its batch is durable.
    writing: Task<Result<Writer>>,
}

impl Applier {
    pub fn new(database: &Database, settings: &Settings) -> Self {
        let (runtime, database) = (database.runtime().clone(), database.clone());
        let writing = runtime.spawn_owned(async move { Writer::open(&database).await });
        Self { runtime, batch: Batch::default(), batch_bytes: settings.batch_bytes, writing }
    }

    /// Adds rows to the batch.
    pub fn push(&mut self, rows: &[Row]) -> Result<()> {
        rows.iter().try_for_each(|row| self.batch.push(row))
    }

    pub fn is_full(&self) -> bool {
        self.batch.bytes >= self.batch_bytes
    }

    /// Begins to write the batch. On return, all earlier ones are durable. After an error it is of no use.
    pub async fn submit(&mut self) -> Result<()> {
        let (mut writer, mut batch) =
            (outcome_of(&mut self.writing).await?, std::mem::take(&mut self.batch));
        self.writing = self.runtime.spawn_owned(async move {
            writer.follow_registry(&mut batch).await?;
            writer.write(batch).await?;
            let pages = writer.crew.database.forest().pages().clone();
            pages.durable(pages.log_end()).await?;
            Ok(writer)
        });
        Ok(())
    }

    /// Returns when all rows are durable.
    pub async fn finish(mut self) -> Result<()> {
        self.submit().await?;
        outcome_of(self.writing).await.map(drop)
    }
}

/// An earlier attempt may have been cut short while it destroyed a tree, which can then take no rows.
async fn whole_trees(database: &Database) -> Result<BTreeSet<TreeId>> {
    let (forest, mut whole) = (database.forest(), BTreeSet::new());
    for TreeEntry { id, .. } in forest.trees().await?.into_iter().filter(|it| !it.id.is_local()) {
        match forest.borrow_leaves(id, &[], None, Direction::Forward, 1).await {
            Err(conclave_tree::Error::Destroyed(_)) => {
                forest.pages().runtime().probe("applier: a tree was found half destroyed");
                forest.destroy(id).await?;
            }
            leaves => {
                Box::pin(database.finish_first_listing(id, &leaves?[0])).await?;
                whole.insert(id);
            }
        }
    }
    Ok(whole)
}

async fn outcome_of<T, E>(task: impl Future<Output = Result<Result<T>, E>>) -> Result<T> {
    task.await.map_err(|_| Error::Unavailable)?
}

/// Waits for all of them even after an error. A write that was left under way could land on a later one.
async fn all_of(outcomes: impl Stream<Item = Result<()>>) -> Result<()> {
    outcomes.collect::<Vec<_>>().await.into_iter().collect()
}

/// Only one may be in use. After an error it must be opened anew.
pub struct Writer {
    crew: Arc<Crew>,
    /// Those that exist.
    trees: BTreeSet<TreeId>,
}

impl Writer {
    pub async fn open(database: &Database) -> Result<Self> {
        let (runtime, forest) = (database.runtime(), database.forest());
        let leaves = forest.pages().statistics().cache_capacity as usize / CACHE_PER_LEAF;
        let tasks = (leaves / ROWS_PER_COMMIT).clamp(2, 2 * runtime.parallelism());
        let rows_per_commit = (leaves / tasks).clamp(1, ROWS_PER_COMMIT);
        let crew = Crew {
            database: database.clone(),
            tasks,
            turns: Semaphore::new(tasks),
            rows_per_commit,
        };
        Ok(Self { crew: crew.into(), trees: whole_trees(database).await? })
    }

    /// Makes and destroys the batch's trees, and returns whether there were any. A number is never used again, so
    /// only the last word on each counts.
    pub async fn follow_registry(&mut self, batch: &mut Batch) -> Result<bool> {
        let Some(mut changes) = batch.trees.remove(&TreeId::REGISTRY) else { return Ok(false) };
        let (runtime, forest) = (self.crew.database.runtime(), self.crew.database.forest());
        let malformed = |_| Error::Corrupt("a row of the registry of trees is malformed".into());
        changes.sort(false);
        for entry in &changes.entries {
            let (key, value) = changes.row(entry);
            let id = codec::decode(key).map_err(malformed)?;
            match value {
                Some(value) if self.trees.insert(id) => {
                    runtime.probe("applier: a tree was adopted");
                    let (creator, _) = codec::decode_prefix(value).map_err(malformed)?;
                    forest.adopt_tree(TreeEntry { id, creator }).await?;
                }
                None if self.trees.remove(&id) => {
                    runtime.probe("applier: a tree was destroyed");
                    forest.destroy(id).await?;
                }
                _ => forest.reserve_number(id).await?,
            }
        }
        Ok(true)
    }

    /// Must follow [`Self::follow_registry`]. It does not wait for the log.
    pub async fn write(&self, Batch { mut trees, .. }: Batch) -> Result<()> {
        let (crew, runtime) = (&self.crew, self.crew.database.runtime());
        if runtime.buggify("applier: a batch is written late") {
            runtime.sleep(Duration::from_millis(100)).await;
        }
        // The others are destroyed by this batch, or by a later one that an earlier attempt has applied.
        trees.retain(|tree, _| *tree == TreeId::ROOT || self.trees.contains(tree));
        let write = |part| outcome_of(runtime.spawn_owned(crew.clone().write_tree(part)));
        all_of(stream::iter(trees).map(write).buffer_unordered(crew.tasks)).await
    }
}

/// What the tasks that write share.
struct Crew {
    database: Database,
    tasks: usize,
    /// One for each task that writes.
    turns: Semaphore,
    rows_per_commit: usize,
}

impl Crew {
    async fn write_tree(self: Arc<Self>, (tree, mut changes): (TreeId, Changes)) -> Result<()> {
        let runtime = self.database.runtime();
        runtime
            .aside(async { changes.sort(runtime.planted(Bug("ApplierKeepsFirstChange"))) })
            .await;
        let (count, step) = (changes.entries.len(), self.rows_per_commit * COMMITS_PER_TASK);
        let changes = Arc::new(changes);
        let write = |start| {
            let range = start..count.min(start + step);
            outcome_of(runtime.spawn_owned(self.clone().write_range(tree, changes.clone(), range)))
        };
        let writes = stream::iter((0..count).step_by(step)).map(write);
        all_of(writes.buffer_unordered(self.tasks)).await
    }

    async fn write_range(
        self: Arc<Self>,
        tree: TreeId,
        changes: Arc<Changes>,
        range: Range<usize>,
    ) -> Result<()> {
        let (_turn, runtime) = (self.turns.acquire().await, self.database.runtime());
        if runtime.buggify("applier: a range is written late") {
            runtime.sleep(Duration::from_millis(30)).await;
        }
        let (mut left, mut rows) = (&changes.entries[range], self.rows_per_commit);
        while !left.is_empty() {
            let (some, rest) = left.split_at(rows.min(left.len()));
            match self.commit(tree, &changes, some).await {
                Ok(()) => left = rest,
                Err(Error::TooLarge) if some.len() > 1 => rows = some.len() / 2,
                // The disks are slow, or a checkpoint is behind.
                Err(Error::Unavailable) if self.database.membership().in_contact() => {}
                Err(error) => return Err(error),
            }
            runtime.yield_now().await;
        }
        Ok(())
    }

    /// It does not wait for the log.
    async fn commit(&self, tree: TreeId, changes: &Changes, entries: &[Entry]) -> Result<()> {
        let mut transaction = self.database.begin_for_system();
        loop {
            for entry in entries {
                let (key, value) = changes.row(entry);
                transaction.replay(tree, key, value)?;
            }
            match transaction.commit_noting(&[]).await {
                // For a snapshot it reads the rows that it replaces.
                Err(Error::Conflict) => transaction.restart().await?,
                outcome => return outcome.map(drop),
            }
        }
    }
}
