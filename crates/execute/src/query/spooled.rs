//! Keeps the rows of a query that is run once for several readers, on disk if they are many.

use std::mem::take;
use std::ops::Range;
use std::sync::Arc;

use conclave_plan::plan::{Query, Slot, Spooled};
use conclave_plan::stop::{Flow, Stop};
use conclave_value::{SqlError, Value, row};

use super::Cursor;
use super::rows::state;
use crate::executor::{Executor, Frame};
use crate::spill;
use crate::spill::{Lease, Pool, Reader, Record, Spool};

const SEGMENT_BYTES: usize = 256 << 10;

/// How far one reader has got.
#[derive(Clone, Default)]
pub struct SpoolState {
    /// Gives the rows from `position` on, as far as it goes.
    reader: Reader,
    position: usize,
    /// What its query met after the last of those rows. A reader that stops before never learns of it.
    failure: Option<SqlError>,
}

/// A lazy query, with the rows that it has given so far.
pub struct Filling {
    cursor: Cursor,
    /// The first row of each segment.
    starts: Vec<usize>,
    segments: Vec<Spool>,
    unspilled_bytes: usize,
    /// The rows after those of the segments, and the number of the first.
    tail: Vec<Vec<u8>>,
    tail_start: usize,
    tail_lease: Lease,
    pool: Pool,
}

fn unpack(mut payload: &[u8], slots: &Range<Slot>, frame: &mut Frame) {
    for value in &mut frame.slots[slots.clone()] {
        *value = spill::take_value(&mut payload);
    }
}

impl SpoolState {
    #[inline]
    pub(super) fn try_next(&mut self, slots: &Range<Slot>, frame: &mut Frame) -> bool {
        let has_row = self.reader.try_advance();
        if has_row {
            self.give(slots, frame);
        }
        has_row
    }

    fn give(&mut self, slots: &Range<Slot>, frame: &mut Frame) {
        unpack(self.reader.record().payload, slots, frame);
        self.position += 1;
    }
}

impl Filling {
    fn new(pool: Pool) -> Self {
        let (cursor, starts, segments, unspilled_bytes, tail, tail_start) = Default::default();
        let tail_lease = pool.lease();
        Self { cursor, starts, segments, unspilled_bytes, tail, tail_start, tail_lease, pool }
    }

    async fn push(&mut self, payload: Vec<u8>) -> Flow<()> {
        if self.tail_lease.bytes() >= SEGMENT_BYTES.min(self.pool.limit() / 64) {
            Box::pin(self.seal()).await?;
        }
        let bytes = self.tail_lease.bytes() + size_of_val(&payload) + payload.capacity();
        self.tail.push(payload);
        Ok(self.tail_lease.resize(bytes)?)
    }

    async fn seal(&mut self) -> Flow<()> {
        let mut segment = Spool::default();
        for payload in take(&mut self.tail) {
            self.unspilled_bytes +=
                segment.push(Record { key: &[], payload: &payload }, &self.pool)?;
        }
        self.starts.push(self.tail_start);
        self.tail_start += segment.len();
        self.segments.push(segment);
        self.tail_lease.resize(0)?;
        if self.pool.wants_back(self.unspilled_bytes) {
            self.unspilled_bytes = 0;
            spill::spill(&mut self.segments, &self.pool).await?;
        }
        Ok(())
    }

    /// A reader whose current record is this row, which must be in a segment.
    async fn reader_at(&mut self, position: usize) -> Flow<Reader> {
        let number = self.starts.partition_point(|&start| start <= position) - 1;
        let mut reader = self.segments[number].reader();
        for _ in self.starts[number]..=position {
            assert!(reader.advance().await?, "a segment lacks a row");
        }
        Ok(reader)
    }

    /// Gives a reader its next row, and runs the query on if nobody has come so far.
    async fn next(
        &mut self,
        (query, slots): (&Query, &Range<Slot>),
        state: &mut SpoolState,
        executor: &mut Executor<'_>,
        frame: &mut Frame,
    ) -> Flow<bool> {
        if state.position < self.tail_start {
            state.reader = self.reader_at(state.position).await?;
            state.give(slots, frame);
            return Ok(true);
        }
        if state.position == self.tail_start + self.tail.len() {
            let mut payload = Vec::new();
            if !next_payload(executor, query, &mut self.cursor, frame, &mut payload).await? {
                self.cursor = Cursor::Done;
                return Ok(false);
            }
            self.push(payload).await?;
        }
        unpack(&self.tail[state.position - self.tail_start], slots, frame);
        state.position += 1;
        Ok(true)
    }
}

async fn next_payload(
    executor: &mut Executor<'_>,
    query: &Query,
    cursor: &mut Cursor,
    frame: &mut Frame,
    payload: &mut Vec<u8>,
) -> Flow<bool> {
    if !cursor.next(&query.node, executor, frame).await? {
        return Ok(false);
    }
    payload.clear();
    for output in &query.outputs {
        row::encode(&executor.value(output, frame).await?, payload);
    }
    executor.note_copied(payload.len());
    Ok(true)
}

async fn run_whole(
    executor: &mut Executor<'_>,
    query: &Query,
    frame: &mut Frame,
) -> Flow<SpoolState> {
    let (pool, mut cursor, mut payload) = (executor.pool(), Cursor::Fresh, Vec::new());
    let mut rows = Spool::default();
    let failure = loop {
        match next_payload(executor, query, &mut cursor, frame, &mut payload).await {
            Ok(true) => {}
            Ok(false) => break None,
            Err(Stop::Error(error)) => break Some(error),
            Err(stop) => return Err(stop),
        }
        rows.push(Record { key: &[], payload: &payload }, &pool)?;
        if pool.wants_back(rows.memory_bytes()) {
            Box::pin(spill::spill(std::slice::from_mut(&mut rows), &pool)).await?;
        }
    };
    Ok(SpoolState { reader: rows.into_reader(), position: 0, failure })
}

async fn open(
    executor: &mut Executor<'_>,
    source: &Arc<Spooled>,
    frame: &mut Frame,
) -> Flow<SpoolState> {
    let address = Arc::as_ptr(source).addr();
    if source.is_lazy {
        if let Some(slot) = source.is_current
            && std::mem::replace(&mut frame.slots[slot], Value::Bool(true)).is_null()
        {
            frame.fillings.retain(|(own, _)| *own != address);
        }
        return Ok(SpoolState::default());
    }
    // If the worker that runs it is dropped, another starts afresh: nobody has seen a row by then.
    let cell = frame.shared().spools.lock().entry(address).or_default().clone();
    cell.get_or_try_init(|| run_whole(executor, &source.rows.query, frame)).await.cloned()
}

pub(super) async fn next_spooled(
    executor: &mut Executor<'_>,
    (source, slots): (&Arc<Spooled>, &Range<Slot>),
    cursor: &mut Cursor,
    frame: &mut Frame,
) -> Flow<bool> {
    let state = state!(cursor, Spooled, Box::pin(open(executor, source, frame)).await?);
    if state.reader.advance().await? {
        state.give(slots, frame);
        return Ok(true);
    } else if !source.is_lazy {
        return state.failure.clone().map_or(Ok(false), |error| Err(error.into()));
    }
    // No query reads its own spool, so nobody misses it meanwhile. An error ends the statement.
    let address = Arc::as_ptr(source).addr();
    let mut filling = match frame.fillings.iter().position(|(own, _)| *own == address) {
        Some(position) => frame.fillings.swap_remove(position).1,
        None => Box::new(Filling::new(executor.pool())),
    };
    let has_row = filling.next((&source.rows.query, slots), state, executor, frame).await?;
    frame.fillings.push((address, filling));
    Ok(has_row)
}
