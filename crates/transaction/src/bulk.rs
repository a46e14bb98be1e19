//! Bulk loads: any number of rows, in any order, into a fresh tree or an ingested run.
//!
//! This is an external merge sort that writes runs. Nothing lists them until the end, so a crash leaks
//! none. Rows that arrive in order are never merged. A result that would fit well into the cache
//! becomes a plain B-tree, since its rows may be updated at random.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::collections::binary_heap::PeekMut;

use conclave_runs::{NewRun, Prefixer, Purpose, Store, Writer};
use conclave_runtime::Task;
use conclave_tree::Builder;
use conclave_types::BLOCK_SIZE;

use crate::cold::{TOMBSTONE, unless_tombstone};
use crate::ingested_run::{IngestedRun, IngestedRunReader};
use crate::overflow::{self, Header};
use crate::retention::{RowAge, with_age};
use crate::rows::Rows;
use crate::transaction::check_key;
use crate::{Database, Error, FreshTree, KeyBuffer, Result};

/// How many rows go by between two chances for other tasks to run.
const ROWS_PER_YIELD: usize = 1024;

/// Sorts rows in bounded memory.
pub struct BulkLoad {
    database: Database,
    unsorted: Rows,
    batch_bytes: usize,
    bytes: u64,
    state: State,
}

/// One batch of rows is sorted and written on a task of its own, while the next is being made.
enum State {
    Idle(Box<Sorter>),
    Busy(Task<Result<Box<Sorter>>>),
    Failed,
}

struct Sorter {
    database: Database,
    prefixer: Option<Prefixer>,
    purpose: Purpose,
    growing: Option<Output>,
    /// Each with how often its rows have been merged.
    finished: Vec<(u32, IngestedRun)>,
}

/// Takes entries in ascending order.
pub(crate) struct Output {
    database: Database,
    sink: Sink,
    last_key: KeyBuffer,
    rows: usize,
    /// Once it has many rows.
    loading: Option<conclave_cluster::Loading>,
}

enum Sink {
    Leaves(Builder),
    Runs(Box<Files>),
}

struct Files {
    prefixer: Option<Prefixer>,
    purpose: Purpose,
    /// Otherwise all goes into one run.
    is_divided: bool,
    /// What is reserved at a time.
    file_bytes: u64,
    writer: Option<Writer>,
    written: Vec<NewRun>,
}

impl Database {
    pub fn bulk_load(&self) -> BulkLoad {
        self.bulk_load_with(None, Purpose::Growth)
    }

    pub fn bulk_load_with(&self, prefixer: Option<Prefixer>, purpose: Purpose) -> BulkLoad {
        let sorter = Sorter {
            database: self.clone(),
            prefixer,
            purpose,
            growing: None,
            finished: Vec::new(),
        };
        let state = State::Idle(sorter.into());
        // Each batch may become a file, which takes a whole extent and a change of the metadata.
        let extent_bytes = self.0.pages.group().extent_size() as usize;
        let batch_bytes = self.0.settings.sort_memory_bytes.max(extent_bytes);
        BulkLoad { database: self.clone(), unsorted: Rows::default(), batch_bytes, bytes: 0, state }
    }
}

impl BulkLoad {
    /// A `DuplicateKey` may be reported here, by a later call, or at the end.
    pub async fn push(&mut self, key: &[u8], value: &[u8]) -> Result<()> {
        self.replace(key, 0, Some(value), None).await
    }

    /// For an ingested run: deletes a row that has this value.
    pub async fn remove(&mut self, key: &[u8], value: &[u8], age: Option<RowAge>) -> Result<()> {
        self.replace(
            key,
            Header::for_value(key, value, age)?.map_or(0, Header::piece_count),
            None,
            None,
        )
        .await
    }

    /// For an ingested run: replaces or deletes a row that has so many pieces. See [`crate::Transaction::pieces_of`].
    /// A value has an `age` exactly if the tree is aged.
    pub async fn replace(
        &mut self,
        key: &[u8],
        pieces: u32,
        value: Option<&[u8]>,
        age: Option<RowAge>,
    ) -> Result<()> {
        check_key(key)?;
        let header = value.map(|value| Header::for_value(key, value, age)).transpose()?.flatten();
        let mut push =
            |key: &[u8], value: &[u8]| with_age(value, age, |it| self.unsorted.push(key, it));
        match (value, header) {
            (None, _) => self.unsorted.push(key, TOMBSTONE),
            (Some(value), None) => push(key, value),
            (Some(value), Some(header)) => {
                push(key, &header.to_bytes());
                overflow::cut(key, value).for_each(|(key, piece)| push(&key, piece));
            }
        }
        for number in header.map_or(0, Header::piece_count)..pieces {
            self.unsorted.push(&overflow::piece_key(key, number), TOMBSTONE);
        }
        if self.unsorted.memory_bytes() >= self.batch_bytes {
            Box::pin(self.write_batch()).await?;
        }
        Ok(())
    }

    async fn write_batch(&mut self) -> Result<()> {
        let (mut sorter, rows) = (self.idle().await?, std::mem::take(&mut self.unsorted));
        self.bytes += rows.memory_bytes() as u64;
        let write = async move { sorter.add(&rows).await.map(|()| sorter) };
        self.state = State::Busy(self.database.0.runtime.spawn_owned(write));
        Ok(())
    }

    async fn idle(&mut self) -> Result<Box<Sorter>> {
        match std::mem::replace(&mut self.state, State::Failed) {
            State::Idle(sorter) => Ok(sorter),
            State::Busy(task) => task.await.map_err(|_| Error::Unavailable)?,
            State::Failed => Err(Error::Unavailable),
        }
    }

    pub async fn finish(mut self) -> Result<FreshTree> {
        let database = self.database.clone();
        let cache_bytes = database.0.pages.statistics().cache_capacity * BLOCK_SIZE as u64;
        let tree = database.create_tree().await?;
        if self.bytes > cache_bytes / 2 || database.0.runtime.buggify("bulk load: small runs") {
            database.0.runtime.probe("bulk load: a fresh tree was given runs");
            database.list_first_runs(tree.id(), &self.into_ingested_run().await?).await?;
            return Ok(tree);
        }
        let mut output = Output::to_leaves(&database, database.0.forest.builder(tree.id()));
        if self.bytes == 0 {
            output.push_all(&self.unsorted, &sorted(&database, &self.unsorted).await).await?;
        } else {
            let inputs = self.idle().await?.finish(&self.unsorted).await?;
            merge(inputs, &mut output, Twins::Refuse).await?;
        }
        output.finish().await.map(|_| tree)
    }

    pub async fn into_ingested_run(mut self) -> Result<IngestedRun> {
        let mut sorter = self.idle().await?;
        let mut inputs = sorter.finish(&self.unsorted).await?;
        let ingested_run = match inputs.len() {
            1 => inputs.remove(0),
            _ => merge_into(inputs, sorter.output(true)).await?,
        };
        self.database.runs().stamp(ingested_run.runs()).await?;
        Ok(ingested_run)
    }

    /// In place of any rows of its own: one ingested run that has the effect of `ingested_runs`, which are newest first.
    pub(crate) async fn overlay(mut self, ingested_runs: Vec<IngestedRun>) -> Result<IngestedRun> {
        let mut output = self.idle().await?.output(true);
        merge(ingested_runs, &mut output, Twins::KeepFirst).await?;
        let ingested_run = output.finish().await?;
        self.database.runs().stamp(ingested_run.runs()).await?;
        Ok(ingested_run)
    }
}

/// What a merge does with a key that several inputs have.
#[derive(Clone, Copy, PartialEq)]
enum Twins {
    Refuse,
    KeepFirst,
}

async fn sorted(database: &Database, rows: &Rows) -> Vec<u32> {
    let mut order = Vec::from_iter(0..rows.len() as u32);
    let sort = async { order.sort_unstable_by_key(|&index| rows.row(index as usize).0) };
    if rows.len() > ROWS_PER_YIELD {
        database.0.runtime.aside(sort).await
    } else {
        sort.await
    }
    order
}

impl Sorter {
    /// One that is sure to be merged again stays in one file.
    fn output(&self, may_be_last: bool) -> Output {
        let files = Files {
            prefixer: self.prefixer.clone().filter(|_| may_be_last),
            purpose: self.purpose,
            is_divided: may_be_last,
            file_bytes: self.database.runs().load_bytes(),
            writer: None,
            written: Vec::new(),
        };
        Output::new(&self.database, Sink::Runs(files.into()))
    }

    /// Sorts `rows` and adds them to the growing output, or else starts a new one with them.
    async fn add(&mut self, rows: &Rows) -> Result<()> {
        let order = sorted(&self.database, rows).await;
        let first_key = order.first().map(|&index| rows.row(index as usize).0);
        let overlaps = |it: &mut Output| first_key.is_some_and(|key| key < &it.last_key[..]);
        if let Some(output) = self.growing.take_if(overlaps) {
            self.finished.push((0, output.finish().await?));
            self.merge_peers().await?;
        }
        let output = self.output(self.finished.is_empty());
        self.growing.get_or_insert(output).push_all(rows, &order).await
    }

    /// Keeps the number of files, and of inputs to the last merge, in bounds.
    async fn merge_peers(&mut self) -> Result<()> {
        let fan_in = self.database.0.settings.merge_fan_in;
        while let Some(first) = self.finished.len().checked_sub(fan_in)
            && let tier = self.finished[first].0
            && self.finished.last().is_some_and(|last| last.0 == tier)
        {
            let inputs =
                self.finished.drain(first..).map(|(_, ingested_run)| ingested_run).collect();
            let merged = merge_into(inputs, self.output(false)).await?;
            self.finished.push((tier + 1, merged));
        }
        Ok(())
    }

    async fn finish(&mut self, last: &Rows) -> Result<Vec<IngestedRun>> {
        self.add(last).await?;
        let last = self.growing.take().expect("adding leaves an output growing").finish().await?;
        Ok(self.finished.drain(..).map(|(_, ingested_run)| ingested_run).chain([last]).collect())
    }
}

async fn merge_into(inputs: Vec<IngestedRun>, mut output: Output) -> Result<IngestedRun> {
    merge(inputs, &mut output, Twins::Refuse).await?;
    output.finish().await
}

/// Frees the inputs afterwards.
async fn merge(inputs: Vec<IngestedRun>, output: &mut Output, twins: Twins) -> Result<()> {
    let database = output.database.clone();
    if inputs.len() > 1 {
        database.0.runtime.probe("bulk load: runs were merged");
    }
    let (mut sources, mut heads) =
        (Vec::<(IngestedRunReader, Rows, usize)>::new(), BinaryHeap::new());
    for (number, input) in inputs.iter().enumerate() {
        let mut reader = input.reader();
        let rows = reader.next(&database).await?;
        heads.extend(rows.get(0).map(|(key, _)| Reverse((KeyBuffer::from_slice(key), number))));
        sources.push((reader, rows, 0));
    }
    while let Some(mut head) = heads.peek_mut() {
        let Reverse((key, number)) = &mut *head;
        let (reader, rows, index) = &mut sources[*number];
        if twins == Twins::Refuse || !output.ends_with(key) {
            output.push(key, rows.row(*index).1).await?;
        }
        *index += 1;
        if *index == rows.len() {
            (*rows, *index) = (reader.next(&database).await?, 0);
        }
        match rows.get(*index) {
            Some((next, _)) => *key = next.into(),
            None => drop(PeekMut::pop(head)),
        }
    }
    Ok(())
}

impl Output {
    fn new(database: &Database, sink: Sink) -> Self {
        Self {
            database: database.clone(),
            sink,
            last_key: KeyBuffer::new(),
            rows: 0,
            loading: None,
        }
    }

    pub fn to_leaves(database: &Database, builder: Builder) -> Self {
        Self::new(database, Sink::Leaves(builder))
    }

    /// A single file, that is never to be listed.
    pub fn to_file(database: &Database, purpose: Purpose) -> Self {
        let (prefixer, writer, written) = Default::default();
        let file_bytes = database.runs().settings().run_bytes;
        let files = Files { prefixer, purpose, is_divided: false, file_bytes, writer, written };
        Self::new(database, Sink::Runs(files.into()))
    }

    async fn push_all(&mut self, rows: &Rows, order: &[u32]) -> Result<()> {
        for (key, stored) in order.iter().map(|&index| rows.row(index as usize)) {
            self.push(key, stored).await?;
        }
        Ok(())
    }

    fn ends_with(&self, key: &[u8]) -> bool {
        self.rows > 0 && key == &self.last_key[..]
    }

    pub async fn push(&mut self, key: &[u8], stored: &[u8]) -> Result<()> {
        if self.ends_with(key) {
            return Err(Error::DuplicateKey(key.to_vec()));
        }
        self.last_key.clear();
        self.last_key.extend_from_slice(key);
        self.rows += 1;
        match &mut self.sink {
            Sink::Leaves(builder) => builder.push(key, stored).await?,
            Sink::Runs(files) => files.push(self.database.runs(), key, stored),
        }
        if self.rows.is_multiple_of(ROWS_PER_YIELD) {
            Box::pin(self.pause()).await?;
        }
        Ok(())
    }

    async fn pause(&mut self) -> Result<()> {
        self.loading.get_or_insert_with(|| self.database.membership().begin_bulk_load());
        if let Sink::Runs(files) = &mut self.sink {
            files.drain().await?;
        }
        self.database.0.runtime.yield_now().await;
        Ok(())
    }

    /// Returns when all is written, with the runs if there are any.
    pub async fn finish(self) -> Result<IngestedRun> {
        let (runs, purpose) = match self.sink {
            Sink::Leaves(builder) => builder.finish().await.map(|_| Default::default())?,
            Sink::Runs(mut files) => {
                files.end_run().await.map(|()| (files.written, files.purpose))?
            }
        };
        Ok(IngestedRun::new(&self.database, runs, purpose))
    }
}

impl Files {
    fn push(&mut self, store: &Store, key: &[u8], stored: &[u8]) {
        if self.writer.is_none() {
            // Each step by which a file grows waits its turn at the control node, with those of all other loads.
            // But most loads are small.
            let (whole, small) = (self.whole_bytes(), store.settings().run_bytes / 4);
            let expected = if self.written.is_empty() { small } else { whole };
            let writer = store.writer(self.prefixer.clone(), expected).reserving(whole);
            self.writer = Some(writer.for_purpose(self.purpose));
        }
        self.writer.as_mut().expect("there is one now").push(key, unless_tombstone(stored));
    }

    /// Like a tree's, a load's runs grow with it.
    fn whole_bytes(&self) -> u64 {
        self.file_bytes.saturating_mul(1 + self.written.len() as u64 / 256)
    }

    async fn drain(&mut self) -> Result<()> {
        let full = if self.is_divided { self.whole_bytes() / 128 * 127 } else { u64::MAX };
        match &mut self.writer {
            Some(writer) if writer.bytes() < full => Ok(writer.drain().await?),
            _ => self.end_run().await,
        }
    }

    async fn end_run(&mut self) -> Result<()> {
        if let Some(writer) = self.writer.take() {
            self.written.extend(writer.finish_unstamped().await?);
        }
        Ok(())
    }
}
