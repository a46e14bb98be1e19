//! Joins that find a left row's partners in a hash table.
//!
//! The table has all of the right side, or only what a batch of left rows can want (`batch`). If it
//! does not fit in memory, both sides are partitioned and joined one pair at a time (`build`).

mod batch;
mod build;

use std::ops::Range;
use std::sync::Arc;

use conclave_plan::plan::{Apply, Expression, Join, JoinKind, Method, Node, Slot};
use conclave_plan::stop::{Flow, Stop};
use conclave_types::HashMap;
use conclave_value::Value;

pub use self::batch::Batches;
use self::build::{Pair, Right};
use super::join::gives_row;
use super::rows::Replay;
use super::{Cursor, Memo, parallel};
use crate::executor::{Executor, Frame};
use crate::spill::{JoinTable, Reader, hash, unpack};

/// A subquery's value is remembered for a key whose partners take so many bytes.
const REMEMBERED_FROM_BYTES: usize = 512;

pub enum Table {
    Shards(Vec<JoinTable>),
    /// Too many rows have one key, so they are read through for each left row.
    OnDisk(Reader),
}

/// The partners of one left row.
pub struct Matches {
    table: Arc<Table>,
    slots: Vec<Slot>,
    key: Vec<u8>,
    shard: usize,
    bucket: Range<usize>,
    reader: Reader,
}

pub struct Probe {
    left: Cursor,
    /// Absent while a subquery has them.
    matches: Option<Box<Matches>>,
    /// Whether there is a current left row, and if so whether it has found a partner.
    is_matched: Option<bool>,
    remembered: HashMap<Vec<u8>, Value>,
    /// Except for its left side.
    never_waits: bool,
}

pub enum HashState {
    Probing(Probe),
    Waiting(Pair),
    Batching(Batches),
    /// The rows of a join that has spilled, sorted back into the order of its left side.
    Reordered(Cursor),
}

impl HashState {
    #[inline]
    pub(super) fn try_next(
        &mut self,
        (node, join): (&Node, &Join),
        executor: &mut Executor<'_>,
        frame: &mut Frame,
    ) -> Flow<bool> {
        match self {
            Self::Probing(probe) if probe.never_waits => probe.try_next(executor, join, frame),
            Self::Batching(batches) => batches.joined().try_pull(node, executor, frame),
            Self::Reordered(rows) => rows.try_pull(node, executor, frame),
            Self::Probing(_) | Self::Waiting(_) => Ok(false),
        }
    }

    fn into_cursor(self) -> Cursor {
        Cursor::Hash(Box::new(self))
    }
}

impl Matches {
    #[inline]
    fn seek(&mut self) {
        match &*self.table {
            Table::Shards(shards) => {
                let hash = hash(&self.key);
                self.shard = JoinTable::shard(hash, shards.len());
                self.bucket = shards[self.shard].bucket(hash);
            }
            Table::OnDisk(reader) => self.reader = reader.clone(),
        }
    }

    /// Puts the next partner into its slots. No right row has a null in its key.
    #[inline]
    async fn next(&mut self, executor: &mut Executor<'_>, slots: &mut [Value]) -> Flow<bool> {
        match self.next_in_memory(slots) {
            Some(has_row) => Ok(has_row),
            None => Box::pin(self.next_on_disk(executor, slots)).await,
        }
    }

    #[inline]
    fn next_in_memory(&mut self, slots: &mut [Value]) -> Option<bool> {
        let Table::Shards(shards) = &*self.table else { return None };
        let payload = shards[self.shard].next_match(&mut self.bucket, &self.key);
        Some(payload.map(|payload| unpack(&self.slots, payload, slots)).is_some())
    }

    async fn next_on_disk(
        &mut self,
        executor: &mut Executor<'_>,
        slots: &mut [Value],
    ) -> Flow<bool> {
        while self.reader.advance().await? {
            executor.tick().await?;
            if self.reader.record().key == self.key {
                unpack(&self.slots, self.reader.record().payload, slots);
                return Ok(true);
            }
        }
        Ok(false)
    }
}

pub(super) async fn next_match(
    executor: &mut Executor<'_>,
    result: Slot,
    frame: &mut Frame,
) -> Flow<bool> {
    let mut lent = frame.matches.iter_mut().rev();
    let (_, matches) = lent.find(|(own, _)| *own == result).expect("its join is running it");
    matches.next(executor, &mut frame.slots).await
}

impl Probe {
    fn cursor(join: &Join, left: Cursor, table: Arc<Table>) -> Cursor {
        let (slots, (key, shard, bucket, reader)) = (join.carried[1].clone(), Default::default());
        let never_waits = matches!(*table, Table::Shards(_))
            && !matches!(join.kind, JoinKind::Apply(_))
            && !join.keys[0].iter().chain(&join.conditions).any(Expression::has_task);
        let matches = Some(Box::new(Matches { table, slots, key, shard, bucket, reader }));
        HashState::Probing(Self {
            left,
            matches,
            is_matched: None,
            never_waits,
            remembered: HashMap::default(),
        })
        .into_cursor()
    }

    async fn next(
        &mut self,
        executor: &mut Executor<'_>,
        join: &Join,
        frame: &mut Frame,
    ) -> Flow<bool> {
        loop {
            let matches = self.matches.as_mut().expect("they have been given back");
            if self.is_matched.is_none() {
                if !self.left.next(&join.left, executor, frame).await? {
                    return Ok(false);
                }
                executor.encode_key(&join.keys[0], frame, &mut matches.key).await?;
                matches.seek();
                if let JoinKind::Apply(apply) = &join.kind {
                    return Box::pin(self.apply(executor, apply, frame)).await.map(|()| true);
                }
                self.is_matched = Some(false);
            }
            executor.tick().await?;
            let has_right = matches.next(executor, &mut frame.slots).await?;
            if (!has_right || executor.all_hold(&join.conditions, frame).await?)
                && gives_row(join, has_right, &mut self.is_matched, frame)
            {
                return Ok(true);
            }
        }
    }

    fn try_next(
        &mut self,
        executor: &mut Executor<'_>,
        join: &Join,
        frame: &mut Frame,
    ) -> Flow<bool> {
        let matches = self.matches.as_mut().expect("they are lent only to a subquery");
        loop {
            if self.is_matched.is_none() {
                if !self.left.try_next(&join.left, executor, frame)? {
                    return Ok(false);
                }
                executor.encode_key_now(&join.keys[0], frame, &mut matches.key)?;
                matches.seek();
                self.is_matched = Some(false);
            }
            if !executor.try_tick() {
                return Ok(false);
            }
            let has_right = matches.next_in_memory(&mut frame.slots).expect("it never waits");
            if (!has_right || executor.all_hold_now(&join.conditions, frame)?)
                && gives_row(join, has_right, &mut self.is_matched, frame)
            {
                return Ok(true);
            }
        }
    }

    async fn apply(
        &mut self,
        executor: &mut Executor<'_>,
        apply: &Apply,
        frame: &mut Frame,
    ) -> Flow<()> {
        let matches = self.matches.take().expect("they have been given back");
        let is_large = matches.bucket.len() >= REMEMBERED_FROM_BYTES
            || matches!(*matches.table, Table::OnDisk(_));
        let remembers = is_large && apply.depends_only_on_matches;
        let known = remembers.then(|| self.remembered.get(&matches.key).cloned()).flatten();
        frame.matches.push((apply.result, matches));
        let outcome = match known {
            Some(value) => Ok(value),
            None => executor.value(&apply.subquery, frame).await,
        };
        let matches = self.matches.insert(frame.matches.pop().expect("they were lent").1);
        let value = match outcome {
            Err(Stop::Error(_)) => None,
            outcome => Some(outcome?),
        };
        let is_small =
            |value: &&Value| value.memory_size() + matches.key.len() < REMEMBERED_FROM_BYTES / 4;
        if remembers && self.remembered.len() < 1 << 14 {
            self.remembered.extend(
                value.as_ref().filter(is_small).map(|it| (matches.key.clone(), it.clone())),
            );
        }
        frame.slots[apply.result + 1] = Value::Bool(value.is_some());
        frame.slots[apply.result] = value.unwrap_or_default();
        Ok(())
    }
}

pub(super) async fn next_of_hash(
    executor: &mut Executor<'_>,
    (node, join): (&Node, &Join),
    cursor: &mut Cursor,
    frame: &mut Frame,
) -> Flow<bool> {
    if let Cursor::Hash(state) = cursor {
        match &mut **state {
            HashState::Probing(probe) => return probe.next(executor, join, frame).await,
            HashState::Batching(batches) => {
                return batches.next(executor, (node, join), frame).await;
            }
            HashState::Reordered(rows) => return rows.pull(node, executor, frame).await,
            HashState::Waiting(_) => {}
        }
    }
    *cursor = Box::pin(open(executor, (node, join), std::mem::take(cursor), frame)).await?;
    cursor.pull(node, executor, frame).await
}

async fn open(
    executor: &mut Executor<'_>,
    (node, join): (&Node, &Join),
    cursor: Cursor,
    frame: &mut Frame,
) -> Flow<Cursor> {
    if let Cursor::Hash(state) = cursor {
        let HashState::Waiting(pair) = *state else { unreachable!("it is open") };
        return pair.open(executor, join, frame).await;
    }
    match join.method {
        Method::Lookup => return Ok(Batches::cursor(Cursor::Fresh)),
        Method::ReducedHash => return batch::reduce(executor, (node, join), frame).await,
        Method::Hash | Method::Loop => {}
    }
    // Without a left row the right side is not read.
    let mut left = Cursor::Fresh;
    if !left.next(&join.left, executor, frame).await? {
        return Ok(Cursor::Done);
    }
    let left =
        Cursor::chain(vec![Replay::of_current(&join.carried[0], frame, &executor.pool())?, left]);
    let address = join.fixed_right.as_ref().map(|it| Arc::as_ptr(it).addr());
    if let Some(Memo::Right(table)) = address.and_then(|it| frame.memo_at(it)) {
        return Ok(Probe::cursor(join, left, table.clone()));
    }
    let right = Right::read(executor, join, Cursor::Fresh, None, frame).await?;
    if let (Some(address), Right::Whole(table)) = (address, &right) {
        frame.remember(address, Memo::Right(table.clone()));
    }
    right.join(executor, (node, join), left, frame).await
}

pub(super) async fn divide(
    executor: &mut Executor<'_>,
    join: &Join,
    together: Option<Vec<Slot>>,
    frame: &mut Frame,
) -> Flow<Vec<Cursor>> {
    let right = match join.method {
        Method::ReducedHash | Method::Loop => return Ok(vec![Cursor::Fresh]),
        Method::Lookup => None,
        Method::Hash => Some(Right::read(executor, join, Cursor::Fresh, None, frame).await?),
    };
    let table = match right {
        Some(Right::Partitioned(parts)) if !join.keeps_order && together.is_none() => {
            return parts.pair_up(executor, join, Cursor::Fresh, None, frame).await;
        }
        Some(spilled @ Right::Partitioned(_)) => {
            let node = Node::Join(Box::new(join.clone()));
            return Ok(vec![spilled.join(executor, (&node, join), Cursor::Fresh, frame).await?]);
        }
        Some(Right::Whole(table)) => Some(table),
        None => None,
    };
    let over = |left| match &table {
        Some(table) => Probe::cursor(join, left, table.clone()),
        None => Batches::cursor(left),
    };
    Ok(parallel::divide(executor, &join.left, together, frame)
        .await?
        .into_iter()
        .map(over)
        .collect())
}
