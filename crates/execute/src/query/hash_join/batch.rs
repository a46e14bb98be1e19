//! Joins that read left rows ahead, to learn which right rows they can want.

use std::sync::Arc;

use conclave_plan::plan::{Join, JoinKind, Node};
use conclave_plan::stop::Flow;
use conclave_value::Value;

use super::HashState;
use super::build::Right;
use crate::executor::{Executor, Frame};
use crate::query::join::gives_row;
use crate::query::rows::Replay;
use crate::query::{Cursor, parallel, scan};
use crate::spill::{KeyTable, Record, Spool, hash};

/// Batches start small, since only a few rows may be wanted.
const FIRST_BATCH: usize = 16;
/// So many left rows look for their one partner by themselves first. A payment's join seldom has more.
const LONE_ROWS: usize = 4;
const LAST_BATCH: usize = 1 << 14;

pub struct Batches {
    left: Cursor,
    size: usize,
    /// The last left row, from which its input will go on.
    last: Vec<Value>,
    joined: Cursor,
    lone_rows: usize,
}

impl Batches {
    pub(super) fn cursor(left: Cursor) -> Cursor {
        let (size, lone_rows) =
            if matches!(left, Cursor::Fresh) { (FIRST_BATCH, LONE_ROWS) } else { (LAST_BATCH, 0) };
        HashState::Batching(Self { left, size, last: Vec::new(), joined: Cursor::Done, lone_rows })
            .into_cursor()
    }

    pub(super) fn joined(&mut self) -> &mut Cursor {
        &mut self.joined
    }

    pub(super) async fn next(
        &mut self,
        executor: &mut Executor<'_>,
        (node, join): (&Node, &Join),
        frame: &mut Frame,
    ) -> Flow<bool> {
        // On a snapshot each would be a round trip.
        let may_go_alone = !executor.work.transaction.is_on_snapshot()
            && !matches!(join.kind, JoinKind::Apply(_))
            && join.right.is_single();
        while self.lone_rows > 0 && may_go_alone {
            self.lone_rows -= 1;
            if !self.left.next(&join.left, executor, frame).await? {
                self.left = Cursor::Done;
                return Ok(false);
            } else if gives_row(
                join,
                find_partner(executor, join, frame).await?,
                &mut Some(false),
                frame,
            ) {
                return Ok(true);
            }
        }
        self.lone_rows = 0;
        while !self.joined.pull(node, executor, frame).await? {
            if !Box::pin(self.look_up(executor, (node, join), frame)).await? {
                return Ok(false);
            }
        }
        Ok(true)
    }

    async fn look_up(
        &mut self,
        executor: &mut Executor<'_>,
        (node, join): (&Node, &Join),
        frame: &mut Frame,
    ) -> Flow<bool> {
        let Node::Scan(right) = &join.right else { unreachable!("only a scan has keys") };
        let (pool, slots) = (executor.pool(), &join.carried[0]);
        let (mut rows, mut prefixes, mut payload) = (Spool::default(), Vec::new(), Vec::new());
        frame.restore(slots.iter().copied(), &self.last);
        let (values, mut bytes) = (right.access.values(), 0);
        while rows.len() < self.size && rows.bytes() + bytes <= pool.limit() / 64 {
            if !self.left.next(&join.left, executor, frame).await? {
                self.left = Cursor::Done;
                break;
            }
            let mut prefix = Vec::new();
            let has_null = executor.encode_key(&values, frame, &mut prefix).await?;
            if !has_null && prefixes.last() != Some(&prefix) {
                bytes += prefix.len();
                prefixes.push(prefix);
            }
            executor.pack(slots, frame, &mut payload);
            rows.push(Record { key: &[], payload: &payload }, &pool)?;
        }
        if rows.is_empty() {
            return Ok(false);
        }
        (self.last, self.size) = (frame.save(slots).collect(), LAST_BATCH.min(4 * self.size));
        let found = scan::open_at(executor, right, prefixes, frame).await?;
        let table = Right::read(executor, join, found, None, frame).await?;
        let left = Replay::new(rows, slots[..].into()).into_cursor();
        self.joined = table.join(executor, (node, join), left, frame).await?;
        Ok(true)
    }
}

/// For the current left row, which has one at most.
async fn find_partner(executor: &mut Executor<'_>, join: &Join, frame: &mut Frame) -> Flow<bool> {
    let (mut sought, mut found) = (Vec::with_capacity(32), Vec::with_capacity(32));
    Ok(!executor.encode_key(&join.keys[0], frame, &mut sought).await?
        && Cursor::Fresh.next_inline(&join.right, executor, frame).await?
        && !executor.encode_key(&join.keys[1], frame, &mut found).await?
        && sought == found
        && executor.all_hold(&join.conditions, frame).await?)
}

/// Hashes only the right rows that some left row wants, unless the left side is large after all.
pub(super) async fn reduce(
    executor: &mut Executor<'_>,
    (node, join): (&Node, &Join),
    frame: &mut Frame,
) -> Flow<Cursor> {
    let (pool, slots) = (executor.pool(), &join.carried[0]);
    let mut rest = parallel::gather(executor, &join.left, slots, frame).await?;
    let (mut rows, mut keys, mut lease) = (Spool::default(), KeyTable::default(), pool.lease());
    let (mut key, mut payload, mut is_whole) = (Vec::new(), Vec::new(), false);
    while rows.bytes() + lease.bytes() <= pool.limit() / 8 {
        is_whole = !rest.next(&join.left, executor, frame).await?;
        if is_whole {
            rest = Cursor::Done;
            break;
        }
        executor.encode_key(&join.keys[0], frame, &mut key).await?;
        if keys.find(hash(&key), &key).is_none() {
            keys.insert(hash(&key), Record { key: &key, payload: &[] });
            lease.resize(keys.memory_bytes())?;
        }
        executor.pack(slots, frame, &mut payload);
        rows.push(Record { key: &[], payload: &payload }, &pool)?;
    }
    if rows.is_empty() {
        return Ok(Cursor::Done);
    }
    let table =
        Right::read(executor, join, Cursor::Fresh, is_whole.then(|| Arc::new(keys)), frame).await?;
    let left = Cursor::chain(vec![Replay::new(rows, slots[..].into()).into_cursor(), rest]);
    table.join(executor, (node, join), left, frame).await
}
