//! Makes a join's hash table, or else partitions both sides until each pair's table fits.

use std::sync::Arc;

use conclave_plan::plan::{Join, JoinKind, Node, Slot};
use conclave_plan::stop::Flow;
use conclave_value::{Value, key};
use futures::future::try_join_all;

use super::{HashState, Probe, Table};
use crate::executor::{Executor, Frame};
use crate::query::Cursor;
use crate::query::parallel::{Sink, consume, on_worker};
use crate::query::rows::Replay;
use crate::query::sort::Sorted;
use crate::spill;
use crate::spill::{
    JoinTable, KeyTable, LEVEL_MAX, Partitioner, Pool, Record, Sorter, Spool, hash,
    merge_partitions, pack,
};

/// A smaller table is not worth building in shards.
const SHARD_BYTES: usize = 1 << 20;
/// Partitions cost more to make than so many bytes of rows do.
const UNPARTITIONED_BYTES_MAX: usize = 4 << 10;

pub(super) enum Right {
    Whole(Arc<Table>),
    Partitioned(Partitions),
}

pub(super) struct Partitions {
    parts: Vec<Spool>,
    pool: Pool,
    level: u32,
}

/// The rows of both sides that have some of the hashes.
pub struct Pair {
    left: Spool,
    left_slots: Arc<[Slot]>,
    right: Spool,
    pool: Pool,
    /// Absent if dividing it again would not help.
    next_level: Option<u32>,
    /// For the tables of all the pairs.
    tables: Pool,
}

struct RightSink {
    pool: Pool,
    /// The rows, until they are enough to be partitioned.
    first: Spool,
    partitioner: Option<Partitioner>,
    wanted: Option<Arc<KeyTable>>,
}

impl RightSink {
    async fn partitioner(&mut self) -> Flow<&mut Partitioner> {
        let partitioner = self.partitioner.get_or_insert_with(|| Partitioner::new(&self.pool, 0));
        if !self.first.is_empty() {
            let mut rows = std::mem::take(&mut self.first).into_reader();
            while rows.advance().await? {
                partitioner.push(hash(rows.record().key), rows.record())?;
            }
        }
        Ok(partitioner)
    }
}

impl Sink for RightSink {
    type Plan = Join;

    fn input(join: &Join) -> &Node {
        &join.right
    }

    async fn drain(
        &mut self,
        join: &Join,
        cursor: &mut Cursor,
        executor: &mut Executor<'_>,
        frame: &mut Frame,
    ) -> Flow<()> {
        let (mut key, mut payload) = (Vec::new(), Vec::new());
        while cursor.next(&join.right, executor, frame).await? {
            let has_null = executor.encode_key(&join.keys[1], frame, &mut key).await?;
            let hash = hash(&key);
            if has_null || self.wanted.as_ref().is_some_and(|keys| keys.find(hash, &key).is_none())
            {
                continue;
            }
            executor.pack(&join.carried[1], frame, &mut payload);
            let record = Record { key: &key, payload: &payload };
            let bytes = self.first.bytes() + key.len() + payload.len();
            if self.partitioner.is_none() && bytes <= UNPARTITIONED_BYTES_MAX {
                self.first.push(record, &self.pool)?;
                continue;
            }
            let partitioner = self.partitioner().await?;
            partitioner.push(hash, record)?;
            if partitioner.must_spill() {
                Box::pin(partitioner.spill()).await?;
            }
        }
        Ok(())
    }
}

struct LeftSink {
    partitioner: Partitioner,
    slots: Arc<[Slot]>,
    /// The slot in which the rows are numbered.
    counter: Option<Slot>,
}

impl Sink for LeftSink {
    type Plan = Join;

    fn input(join: &Join) -> &Node {
        &join.left
    }

    async fn drain(
        &mut self,
        join: &Join,
        cursor: &mut Cursor,
        executor: &mut Executor<'_>,
        frame: &mut Frame,
    ) -> Flow<()> {
        let (mut key, mut payload, mut count) = (Vec::new(), Vec::new(), 0);
        while cursor.next(&join.left, executor, frame).await? {
            count += 1;
            self.counter.inspect(|&slot| frame.slots[slot] = Value::Int(count));
            executor.encode_key(&join.keys[0], frame, &mut key).await?;
            executor.pack(&self.slots, frame, &mut payload);
            self.partitioner.push(hash(&key), Record { key: &[], payload: &payload })?;
            if self.partitioner.must_spill() {
                Box::pin(self.partitioner.spill()).await?;
            }
        }
        Ok(())
    }
}

/// The most that one of several tables which are built at the same time may have.
fn table_bytes_max(pool: &Pool) -> usize {
    pool.limit() / 16
}

impl Right {
    async fn of_one_shard(rows: Spool, pool: &Pool) -> Flow<Self> {
        Ok(Self::Whole(Arc::new(Table::Shards(vec![JoinTable::build(rows, pool).await?]))))
    }

    /// Keeps only rows with the keys that are `wanted`, if those are given.
    pub async fn read(
        executor: &mut Executor<'_>,
        join: &Join,
        cursor: Cursor,
        wanted: Option<Arc<KeyTable>>,
        frame: &mut Frame,
    ) -> Flow<Self> {
        let pool = executor.pool();
        let new_sink = || RightSink {
            pool: pool.clone(),
            first: Spool::default(),
            partitioner: None,
            wanted: wanted.clone(),
        };
        let mut sinks = consume(executor, join, cursor, frame, new_sink).await?;
        if let [RightSink { first, partitioner: None, .. }] = &mut sinks[..] {
            return Self::of_one_shard(std::mem::take(first), &pool).await;
        }
        for sink in &mut sinks {
            sink.partitioner().await?;
        }
        let mut parts = merge_partitions(sinks.into_iter().flat_map(|sink| sink.partitioner));
        if parts.iter().any(|part| part.is_spilled() || part.bytes() > 2 * table_bytes_max(&pool)) {
            // The left side needs the memory.
            if parts.iter().map(Spool::memory_bytes).sum::<usize>() > pool.limit() / 2 {
                spill::spill(&mut parts, &pool).await?;
            }
            return Ok(Self::Partitioned(Partitions { parts, pool, level: 0 }));
        }
        if parts.iter().map(Spool::bytes).sum::<usize>() <= SHARD_BYTES {
            let mut all = Spool::default();
            parts.into_iter().for_each(|part| all.append(part));
            return Self::of_one_shard(all, &pool).await;
        }
        let (mut shards, mut parts) = (Vec::new(), parts.into_iter());
        while parts.len() > 0 {
            let start = |part| {
                let pool = pool.clone();
                on_worker(executor.engine, async move { JoinTable::build(part, &pool).await })
            };
            let wave: Vec<_> =
                parts.by_ref().take(executor.engine.worker_count()).map(start).collect();
            shards.extend(executor.await_workers(try_join_all(wave)).await??);
        }
        Ok(Self::Whole(Arc::new(Table::Shards(shards))))
    }

    /// One cursor for all the rows that these left ones give.
    pub async fn join(
        self,
        executor: &mut Executor<'_>,
        (node, join): (&Node, &Join),
        left: Cursor,
        frame: &mut Frame,
    ) -> Flow<Cursor> {
        let parts = match self {
            Self::Whole(table) => return Ok(Probe::cursor(join, left, table)),
            Self::Partitioned(parts) if join.keeps_order => parts,
            Self::Partitioned(parts) => {
                return Ok(Cursor::chain(parts.pair_up(executor, join, left, None, frame).await?));
            }
        };
        executor.engine.runtime().probe("sql: sorted a spilled join back into its order");
        let (counter, pool) = (frame.slots.len(), parts.pool.clone());
        frame.slots.push(Value::Null);
        // As a chain, it is not divided.
        let left = Cursor::chain(vec![left, Cursor::Done]);
        let mut rows =
            Cursor::chain(parts.pair_up(executor, join, left, Some(counter), frame).await?);
        let added = if let JoinKind::Apply(_) = join.kind {
            join.added_slots()
        } else {
            join.carried[1].clone()
        };
        let slots = [&join.carried[0][..], &added].concat();
        let (mut sorter, mut key, mut payload) =
            (Sorter::new(&pool, usize::MAX), Vec::new(), Vec::new());
        while rows.pull(node, executor, frame).await? {
            key.clear();
            key::encode(&frame.slots[counter], &mut key);
            payload.clear();
            pack(&slots, &frame.slots, &mut payload);
            if sorter.push(Record { key: &key, payload: &payload })? {
                sorter.relieve().await?;
            }
        }
        let sorted = Sorted::new(Sorter::finish(vec![sorter]).await?, slots);
        Ok(HashState::Reordered(Cursor::Merged(Box::new(sorted))).into_cursor())
    }
}

impl Partitions {
    /// Partitions the left side in the same way. There is one cursor at least.
    pub(crate) async fn pair_up(
        self,
        executor: &mut Executor<'_>,
        join: &Join,
        left: Cursor,
        counter: Option<Slot>,
        frame: &mut Frame,
    ) -> Flow<Vec<Cursor>> {
        executor.engine.runtime().probe("sql: partitioned a join");
        let slots = join.carried[0].iter().copied().chain(counter).collect();
        let (tables, size) = (self.pool.twin(), usize::MAX);
        self.pairs(executor, join, (left, slots, counter), (tables, size), frame).await
    }

    /// `size` is that of the right side before it was partitioned.
    async fn pairs(
        self,
        executor: &mut Executor<'_>,
        join: &Join,
        (left, slots, counter): (Cursor, Arc<[Slot]>, Option<Slot>),
        (tables, size): (Pool, usize),
        frame: &mut Frame,
    ) -> Flow<Vec<Cursor>> {
        let Self { parts, pool, level } = self;
        let new_sink = || LeftSink {
            partitioner: Partitioner::new(&pool, level),
            slots: slots.clone(),
            counter,
        };
        let sinks = consume(executor, join, left, frame, new_sink).await?;
        let lefts = merge_partitions(sinks.into_iter().map(|sink| sink.partitioner));
        let needs_partner = matches!(join.kind, JoinKind::Inner | JoinKind::Semi);
        let is_idle =
            |(left, right): &(Spool, Spool)| left.is_empty() || (needs_partner && right.is_empty());
        let pair = |(left, right): (_, Spool)| {
            let next_level = (level < LEVEL_MAX && right.bytes() < size).then_some(level + 1);
            let (left_slots, pool, tables) = (slots.clone(), pool.clone(), tables.clone());
            HashState::Waiting(Pair { left, left_slots, right, pool, next_level, tables })
                .into_cursor()
        };
        Ok(lefts
            .into_iter()
            .zip(parts)
            .filter(|pair| !is_idle(pair))
            .map(pair)
            .chain([Cursor::Done])
            .collect())
    }
}

impl Pair {
    pub async fn open(
        self,
        executor: &mut Executor<'_>,
        join: &Join,
        frame: &mut Frame,
    ) -> Flow<Cursor> {
        let Self { left, left_slots, right, pool, next_level, tables } = self;
        let (left, size) = (Replay::new(left, left_slots.clone()).into_cursor(), right.bytes());
        if size <= table_bytes_max(&pool) {
            let table = Table::Shards(vec![JoinTable::build(right, &tables).await?]);
            return Ok(Probe::cursor(join, left, Arc::new(table)));
        }
        let Some(level) = next_level else {
            executor.engine.runtime().probe("sql: joined one key's rows from disk");
            return Ok(Probe::cursor(join, left, Arc::new(Table::OnDisk(right.into_reader()))));
        };
        let (mut partitioner, mut reader) = (Partitioner::new(&pool, level), right.into_reader());
        while reader.advance().await? {
            executor.tick().await?;
            partitioner.push(hash(reader.record().key), reader.record())?;
            if partitioner.must_spill() {
                partitioner.spill().await?;
            }
        }
        let parts = Partitions { parts: merge_partitions([partitioner].into_iter()), pool, level };
        Ok(Cursor::chain(
            parts.pairs(executor, join, (left, left_slots, None), (tables, size), frame).await?,
        ))
    }
}
