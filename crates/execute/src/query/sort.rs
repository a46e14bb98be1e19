//! Sorts.

use conclave_plan::plan::{Node, Slot, Sort};
use conclave_plan::stop::Flow;

use super::Cursor;
use super::parallel::{Sink, consume, gather};
use super::rows::{rows_needed, state};
use crate::executor::{Executor, Frame};
use crate::spill::{Merger, Record, Sorter, unpack};

pub struct Sorted {
    rows: Merger,
    slots: Vec<Slot>,
}

impl Sorted {
    pub fn new(rows: Merger, slots: Vec<Slot>) -> Self {
        Self { rows, slots }
    }

    #[inline]
    pub(crate) fn try_next(&mut self, frame: &mut Frame) -> bool {
        let has_row = self.rows.try_advance();
        if has_row {
            unpack(&self.slots, self.rows.record().payload, &mut frame.slots);
        }
        has_row
    }

    pub async fn next(&mut self, frame: &mut Frame) -> Flow<bool> {
        let has_row = self.rows.advance().await?;
        if has_row {
            unpack(&self.slots, self.rows.record().payload, &mut frame.slots);
        }
        Ok(has_row)
    }
}

impl Sink for Sorter {
    type Plan = Sort;

    fn input(sort: &Sort) -> &Node {
        &sort.input
    }

    async fn drain(
        &mut self,
        sort: &Sort,
        cursor: &mut Cursor,
        executor: &mut Executor<'_>,
        frame: &mut Frame,
    ) -> Flow<()> {
        let (mut key, mut payload) = (Vec::new(), Vec::new());
        let limit = sort.limit.as_ref().filter(|_| sort.presorted > 0);
        let (mut lacking, mut group) = (rows_needed(executor, limit, frame).await?, Vec::new());
        while cursor.next(&sort.input, executor, frame).await? {
            if let Some(lacking) = &mut lacking {
                executor.encode_order(&sort.keys[..sort.presorted], frame, &mut key).await?;
                if *lacking == 0 && key != group {
                    break;
                }
                std::mem::swap(&mut key, &mut group);
                *lacking = lacking.saturating_sub(1);
            }
            executor.encode_order(&sort.keys, frame, &mut key).await?;
            if self.wants(&key) {
                executor.pack(&sort.carried, frame, &mut payload);
                if self.push(Record { key: &key, payload: &payload })? {
                    Box::pin(self.relieve()).await?;
                }
            }
        }
        Ok(())
    }
}

pub(super) async fn next_sorted(
    executor: &mut Executor<'_>,
    sort: &Sort,
    cursor: &mut Cursor,
    frame: &mut Frame,
) -> Flow<bool> {
    state!(cursor, Sorted, Box::pin(open(executor, sort, frame)).await?).next(frame).await
}

async fn open(executor: &mut Executor<'_>, sort: &Sort, frame: &mut Frame) -> Flow<Sorted> {
    let needed = rows_needed(executor, sort.limit.as_ref(), frame).await?.unwrap_or(usize::MAX);
    let input = match sort.is_stable {
        true => gather(executor, &sort.input, &sort.input.slots(), frame).await?,
        false => Cursor::Fresh,
    };
    let pool = executor.pool();
    let sorters = consume(executor, sort, input, frame, || Sorter::new(&pool, needed)).await?;
    let rows = match sorters.iter().any(Sorter::has_spilled) {
        true => executor.await_workers(Sorter::finish(sorters)).await??,
        false => Sorter::finish(sorters).await?,
    };
    Ok(Sorted::new(rows, sort.carried.clone()))
}
