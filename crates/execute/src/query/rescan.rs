//! Hashes the rows of a node that keeps being run again, once that costs less than it has wasted.

use std::ops::Range;
use std::sync::Arc;

use conclave_plan::plan::{Rescan, Slot};
use conclave_plan::stop::{Flow, Stop};
use conclave_types::HashMap;

use super::rows::state;
use super::{Cursor, Memo};
use crate::executor::{Executor, Frame};
use crate::spill::{JoinTable, Record, Spool, hash, unpack};

/// So many ticks for one row are no waste.
const TICKS_PER_ROW: u32 = 16;
const WASTE_BEFORE_HASHING: usize = 256;
/// Beyond these, or beyond their share of an operator's memory, all tables are given up and made again as needed.
const PREFIXES_MAX: usize = 1 << 12;
const PREFIX_BYTES_MAX: usize = 256;
/// Making a table takes twice its size.
const SHARE_OF_MEMORY: usize = 2;

/// What a statement has learnt of one node's runs, for each prefix.
#[derive(Clone, Default)]
pub struct Runs {
    prefixes: HashMap<Vec<u8>, Prefix>,
    bytes: usize,
}

#[derive(Clone)]
enum Prefix {
    /// The ticks that its runs have wasted, and how many they must have for the next try at a table.
    Counted {
        waste: usize,
        due: usize,
    },
    Hashed(Arc<Table>),
}

struct Table {
    rows: JoinTable,
    slots: Vec<Slot>,
    bytes: usize,
}

pub struct RescanState(Way);

enum Way {
    Plain(Cursor),
    Hashed { table: Arc<Table>, key: Vec<u8>, bucket: Range<usize> },
}

fn runs_of<'f>(rescan: &Rescan, frame: &'f mut Frame) -> Option<&'f mut Runs> {
    match frame.memo_at(Arc::as_ptr(&rescan.hashing).addr())? {
        Memo::Runs(runs) => Some(runs),
        _ => unreachable!("the address is that of its hashing"),
    }
}

/// The plain way meets an error only for the rows that it gets to, so this leaves any to that.
fn unless_failed<T>(outcome: Flow<T>) -> Flow<Option<T>> {
    match outcome {
        Err(Stop::Error(_)) => Ok(None),
        outcome => outcome.map(Some),
    }
}

async fn prefix_of(
    executor: &mut Executor<'_>,
    rescan: &Rescan,
    frame: &mut Frame,
) -> Flow<Option<Vec<u8>>> {
    let mut prefix = Vec::new();
    let outcome = executor.encode_key(&rescan.hashing.prefix, frame, &mut prefix).await;
    Ok(unless_failed(outcome)?.and(Some(prefix)).filter(|it| it.len() <= PREFIX_BYTES_MAX))
}

pub(super) async fn next_of_rescan(
    executor: &mut Executor<'_>,
    rescan: &Rescan,
    cursor: &mut Cursor,
    frame: &mut Frame,
) -> Flow<bool> {
    let RescanState(way) = state!(cursor, Rescan, {
        let hashed = match runs_of(rescan, frame) {
            Some(_) => Box::pin(open_hashed(executor, rescan, frame)).await?,
            None => None,
        };
        RescanState(hashed.unwrap_or(Way::Plain(Cursor::Fresh)))
    });
    match way {
        Way::Plain(input) => {
            let before = executor.ticks();
            let has_row = input.next(&rescan.input, executor, frame).await?;
            let waste = executor.ticks().wrapping_sub(before).saturating_sub(TICKS_PER_ROW);
            if waste > 0 {
                Box::pin(count_waste(executor, rescan, waste as usize, frame)).await?;
            }
            Ok(has_row)
        }
        Way::Hashed { table, key, bucket } => {
            while let Some(row) = table.rows.next_match(bucket, key) {
                unpack(&table.slots, row, &mut frame.slots);
                executor.tick().await?;
                if executor.all_hold(&rescan.hashing.rest, frame).await? {
                    return Ok(true);
                }
            }
            Ok(false)
        }
    }
}

async fn count_waste(
    executor: &mut Executor<'_>,
    rescan: &Rescan,
    ticks: usize,
    frame: &mut Frame,
) -> Flow<()> {
    let Some(prefix) = prefix_of(executor, rescan, frame).await? else { return Ok(()) };
    if runs_of(rescan, frame).is_none() {
        frame.remember(Arc::as_ptr(&rescan.hashing).addr(), Memo::Runs(Box::default()));
    }
    let runs = runs_of(rescan, frame).expect("they have just been put there");
    if runs.prefixes.len() >= PREFIXES_MAX && !runs.prefixes.contains_key(&prefix) {
        *runs = Runs::default();
    }
    let first = Prefix::Counted { waste: 0, due: WASTE_BEFORE_HASHING };
    if let Prefix::Counted { waste, .. } = runs.prefixes.entry(prefix).or_insert(first) {
        *waste += ticks;
    }
    Ok(())
}

async fn open_hashed(
    executor: &mut Executor<'_>,
    rescan: &Rescan,
    frame: &mut Frame,
) -> Flow<Option<Way>> {
    let Some(prefix) = prefix_of(executor, rescan, frame).await? else { return Ok(None) };
    let mut known = runs_of(rescan, frame).and_then(|it| it.prefixes.get(&prefix)).cloned();
    if let Some(Prefix::Counted { waste, due }) = known
        && waste >= due
    {
        let never = Prefix::Counted { waste, due: usize::MAX };
        let made = unless_failed(build(executor, rescan, waste, frame).await)?.unwrap_or(never);
        let runs = runs_of(rescan, frame).expect("it has been counted there");
        if let Prefix::Hashed(table) = &made {
            if runs.bytes + table.bytes > executor.pool().limit() / SHARE_OF_MEMORY {
                *runs = Runs::default();
            }
            runs.bytes += table.bytes;
        }
        runs.prefixes.insert(prefix, made.clone());
        known = Some(made);
    }
    let (Some(Prefix::Hashed(table)), mut key) = (known, Vec::new()) else { return Ok(None) };
    // No row in the table has a null in its key.
    let outcome = executor.encode_key(&rescan.hashing.keys[0], frame, &mut key).await;
    let bucket = table.rows.bucket(hash(&key));
    Ok(unless_failed(outcome)?.map(|_| Way::Hashed { table, key, bucket }))
}

/// Gives up after half as many rows as ticks were wasted, so all tries together cost no more than the waste.
async fn build(
    executor: &mut Executor<'_>,
    rescan: &Rescan,
    waste: usize,
    frame: &mut Frame,
) -> Flow<Prefix> {
    let (node, pool, mut cursor) = (rescan.rows(), executor.pool(), Cursor::Fresh);
    let (slots, mut rows, mut count) = (node.slots(), Spool::default(), 0);
    let (mut key, mut payload) = (Vec::new(), Vec::new());
    while cursor.next(&node, executor, frame).await? {
        count += 1;
        if count > waste / 2 {
            return Ok(Prefix::Counted { waste, due: 2 * waste });
        } else if rows.bytes() > pool.limit() / SHARE_OF_MEMORY {
            return Ok(Prefix::Counted { waste, due: usize::MAX });
        } else if executor.all_hold(&rescan.hashing.fixed, frame).await?
            && !executor.encode_key(&rescan.hashing.keys[1], frame, &mut key).await?
        {
            executor.pack(&slots, frame, &mut payload);
            rows.push(Record { key: &key, payload: &payload }, &pool)?;
        }
    }
    executor.engine.runtime().probe("sql: hashed the rows of a rescan");
    let bytes = rows.bytes();
    let rows = JoinTable::build(rows, &pool).await?;
    Ok(Prefix::Hashed(Arc::new(Table { rows, slots, bytes })))
}
