//! Aggregates over an input in any order.
//!
//! Rows are added up in a small hash table. When that is full, its groups go to partitions as they
//! are, to be spilled if need be. In the end the parts of each partition's groups are added up in the
//! same way. So a few groups never leave the table, and many cost one write and one read each.

use std::sync::Arc;

use conclave_plan::plan::{Expression, Grouping, Node, Slot};
use conclave_plan::stop::Flow;
use conclave_value::{Accumulator, Type};

use super::Cursor;
use super::group::{accumulate, add_at_once, group_key};
use super::parallel::{Sink, consume};
use crate::executor::{Executor, Frame};
use crate::spill::{
    KeyTable, LEVEL_MAX, Lease, Partitioner, Pool, Record, Spool, hash, merge_partitions,
    take_value, unpack,
};

/// A larger table for the input's rows would mostly miss the processor's caches.
const FIRST_TABLE_BYTES: usize = 4 << 20;
/// Fewer bytes of groups are not worth dividing.
const PART_BYTES: usize = 256 << 10;

pub struct GroupTable {
    /// Each record's payload is the kept slots of the group's first row.
    keys: KeyTable,
    kept_slots: Arc<[Slot]>,
    /// For each group, one for each call.
    accumulators: Vec<Accumulator>,
    /// What they hold besides.
    heap_bytes: usize,
    lease: Lease,
    bytes_max: usize,
    pools: Pools,
    level: u32,
    overflow: Option<Partitioner>,
    /// How many groups have been given out.
    given: usize,
}

#[derive(Clone)]
struct Pools {
    partitions: Pool,
    tables: Pool,
}

/// Parts of groups, whose payloads go on with their accumulators.
pub struct Partial {
    records: Spool,
    pools: Pools,
    level: u32,
}

impl GroupTable {
    fn new(grouping: &Grouping, pools: &Pools, level: u32) -> Self {
        let limit = pools.tables.limit();
        Self {
            keys: KeyTable::default(),
            kept_slots: grouping.kept_slots().into(),
            accumulators: Vec::new(),
            heap_bytes: 0,
            lease: pools.tables.lease(),
            bytes_max: if level == 0 { FIRST_TABLE_BYTES.min(limit / 16) } else { limit / 4 },
            pools: pools.clone(),
            level,
            overflow: None,
            given: 0,
        }
    }

    fn insert(&mut self, grouping: &Grouping, hash: u64, record: Record) -> usize {
        self.accumulators.extend(grouping.calls.iter().map(|call| Accumulator::new(call.function)));
        self.keys.insert(hash, record)
    }

    #[inline]
    fn is_full(&mut self) -> Flow<bool> {
        let accumulators = self.accumulators.capacity() * size_of::<Accumulator>();
        let bytes =
            self.keys.memory_bytes() + accumulators + self.heap_bytes.next_multiple_of(4096);
        if bytes == self.lease.bytes() {
            return Ok(false);
        }
        self.lease.resize(bytes)?;
        let is_large = bytes > self.bytes_max || self.pools.tables.wants_back(bytes);
        Ok(is_large && self.keys.len() > 1 && self.level <= LEVEL_MAX)
    }

    /// Moves all its groups to the partitions.
    async fn flush(&mut self, executor: &mut Executor<'_>, width: usize) -> Flow<()> {
        let partitioner = self
            .overflow
            .get_or_insert_with(|| Partitioner::new(&self.pools.partitions, self.level));
        let mut payload = Vec::new();
        for (number, record) in self.keys.iter().enumerate() {
            record.payload.clone_into(&mut payload);
            self.accumulators[number * width..][..width]
                .iter()
                .for_each(|it| it.save(&mut payload));
            partitioner.push(hash(record.key), Record { key: record.key, payload: &payload })?;
            executor.tick().await?;
        }
        // It starts again at half its size, so that it is full when it next doubles.
        let count = self.keys.len() / 2;
        self.keys = KeyTable::with_capacity(count);
        (self.accumulators, self.heap_bytes) = (Vec::with_capacity(count * width), 0);
        if partitioner.must_spill() {
            Box::pin(partitioner.spill()).await?;
        }
        Ok(())
    }

    async fn absorb(
        &mut self,
        executor: &mut Executor<'_>,
        grouping: &Grouping,
        records: Spool,
    ) -> Flow<()> {
        let (mut reader, width) = (records.into_reader(), grouping.calls.len());
        while reader.advance().await? {
            executor.tick().await?;
            let Record { key, payload } = reader.record();
            let (mut states, hash) = (payload, hash(key));
            self.kept_slots.iter().for_each(|_| drop(take_value(&mut states)));
            let number = self.keys.find(hash, key).unwrap_or_else(|| {
                self.insert(
                    grouping,
                    hash,
                    Record { key, payload: &payload[..payload.len() - states.len()] },
                )
            });
            for accumulator in &mut self.accumulators[number * width..][..width] {
                let before = accumulator.memory_size();
                accumulator.absorb(&mut states)?;
                self.heap_bytes += accumulator.memory_size().saturating_sub(before);
            }
            if self.is_full()? {
                Box::pin(self.flush(executor, width)).await?;
            }
        }
        Ok(())
    }

    pub(super) fn give(
        &mut self,
        grouping: &Grouping,
        executor: &Executor,
        frame: &mut Frame,
    ) -> Flow<bool> {
        if self.given == self.keys.len() {
            return Ok(false);
        }
        unpack(&self.kept_slots, self.keys.get(self.given).payload, &mut frame.slots);
        let accumulators = &self.accumulators[self.given * grouping.calls.len()..];
        for (call, accumulator) in grouping.calls.iter().zip(accumulators) {
            frame.slots[call.slot] =
                executor.interrupts().run(|| accumulator.result(&executor.work.context))??;
        }
        self.given += 1;
        Ok(true)
    }
}

fn is_small(argument: &Expression) -> bool {
    let is_bounded = argument.base() == Type::Numeric && argument.declared != Type::Numeric.into();
    is_bounded
        || argument.base().is_integer()
        || matches!(argument.base(), Type::Date | Type::TimestampTz | Type::Timestamp)
}

impl Sink for GroupTable {
    type Plan = Grouping;

    fn input(grouping: &Grouping) -> &Node {
        &grouping.input
    }

    async fn drain(
        &mut self,
        grouping: &Grouping,
        cursor: &mut Cursor,
        executor: &mut Executor<'_>,
        frame: &mut Frame,
    ) -> Flow<()> {
        let (mut key, mut payload, width) = (Vec::new(), Vec::new(), grouping.calls.len());
        let may_grow = grouping.calls.iter().any(|call| !call.arguments.iter().all(is_small));
        if grouping.keys.is_empty() && self.keys.len() == 0 {
            executor.pack(&self.kept_slots, frame, &mut payload);
            self.insert(grouping, hash(&[]), Record { key: &[], payload: &payload });
        }
        while cursor.next(&grouping.input, executor, frame).await? {
            let mut number = 0;
            if !grouping.keys.is_empty() {
                group_key(executor, grouping, frame, &mut key).await?;
                let hash = hash(&key);
                number = self.keys.find(hash, &key).unwrap_or_else(|| {
                    executor.pack(&self.kept_slots, frame, &mut payload);
                    self.insert(grouping, hash, Record { key: &key, payload: &payload })
                });
            }
            for (call, accumulator) in
                grouping.calls.iter().zip(&mut self.accumulators[number * width..])
            {
                let before = if may_grow { accumulator.memory_size() } else { 0 };
                if !add_at_once(call, accumulator, frame)? {
                    accumulate(executor, call, accumulator, frame).await?;
                }
                if may_grow {
                    self.heap_bytes += accumulator.memory_size().saturating_sub(before);
                }
            }
            if (may_grow || number + 1 == self.keys.len()) && self.is_full()? {
                Box::pin(self.flush(executor, width)).await?;
            }
        }
        Ok(())
    }
}

/// Reads the whole input. Returns cursors that give the groups between them: one at least.
pub(super) async fn aggregate(
    executor: &mut Executor<'_>,
    grouping: &Grouping,
    frame: &mut Frame,
) -> Flow<Vec<Cursor>> {
    let pools = Pools { partitions: executor.pool(), tables: executor.pool() };
    let tables =
        consume(executor, grouping, Cursor::Fresh, frame, || GroupTable::new(grouping, &pools, 0))
            .await?;
    finish(executor, grouping, tables).await
}

async fn finish(
    executor: &mut Executor<'_>,
    grouping: &Grouping,
    mut tables: Vec<GroupTable>,
) -> Flow<Vec<Cursor>> {
    if let [GroupTable { overflow: None, .. }] = tables[..] {
        return Ok(vec![Cursor::Hashed(Box::new(tables.remove(0)))]);
    }
    let (pools, level, mut partitioners) =
        (tables[0].pools.clone(), tables[0].level + 1, Vec::new());
    for mut table in tables {
        table.flush(executor, grouping.calls.len()).await?;
        partitioners.extend(table.overflow);
    }
    let (mut parts, bytes_max) =
        (vec![Spool::default()], PART_BYTES.min(pools.tables.limit() / 256));
    for part in merge_partitions(partitioners.into_iter()) {
        match parts
            .last_mut()
            .filter(|last| last.is_empty() || last.bytes() + part.bytes() <= bytes_max)
        {
            Some(last) => last.append(part),
            None => parts.push(part),
        }
    }
    let partial =
        |records| Cursor::Partial(Box::new(Partial { records, pools: pools.clone(), level }));
    Ok(parts.into_iter().map(partial).collect())
}

pub(super) async fn next_hashed(
    executor: &mut Executor<'_>,
    (node, grouping): (&Node, &Grouping),
    cursor: &mut Cursor,
    frame: &mut Frame,
) -> Flow<bool> {
    if let Cursor::Hashed(table) = cursor {
        return table.give(grouping, executor, frame);
    }
    let Cursor::Partial(partial) = std::mem::take(cursor) else {
        unreachable!("a cursor of another node")
    };
    let completing = async {
        let mut table = GroupTable::new(grouping, &partial.pools, partial.level);
        table.absorb(executor, grouping, partial.records).await?;
        finish(executor, grouping, vec![table]).await
    };
    *cursor = Cursor::chain(Box::pin(completing).await?);
    cursor.pull(node, executor, frame).await
}
