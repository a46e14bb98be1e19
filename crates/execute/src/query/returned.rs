//! The rows that a change in a `WITH` clause returns to the rest of its statement.

use std::ops::Range;

use conclave_plan::plan::Slot;
use conclave_plan::stop::{Flow, Stop};
use conclave_value::SqlError;
use futures::future::BoxFuture;

use crate::executor::{Executor, Frame, RowStore};

/// A change that goes only as far as it is asked to.
pub trait Producer: Send + Sync {
    /// Changes one more row and adds what that returns, unless there is none.
    fn step<'s>(
        &'s mut self,
        executor: &'s mut Executor<'_>,
        frame: &'s mut Frame,
        rows: &'s mut RowStore,
    ) -> BoxFuture<'s, Flow<bool>>;
}

#[derive(Default)]
pub struct Returned {
    rows: RowStore,
    rest: Option<Box<dyn Producer>>,
    /// A reader may put an error off, and the change must not then seem to have ended.
    failure: Option<SqlError>,
}

impl Returned {
    pub fn complete(rows: RowStore) -> Self {
        Self { rows, ..Self::default() }
    }

    pub(crate) fn lazy(producer: Box<dyn Producer>) -> Self {
        Self { rest: Some(producer), ..Self::default() }
    }

    pub(super) fn ends_before(&self, number: usize) -> bool {
        number >= self.rows.len() && self.rest.is_none() && self.failure.is_none()
    }

    async fn fill(
        &mut self,
        count: usize,
        executor: &mut Executor<'_>,
        frame: &mut Frame,
    ) -> Flow<()> {
        while self.rows.len() < count {
            self.failure.clone().map_or(Ok(()), Err)?;
            let Some(producer) = &mut self.rest else { break };
            match producer.step(executor, frame, &mut self.rows).await {
                Ok(true) => {}
                Ok(false) => self.rest = None,
                Err(Stop::Error(error)) => self.failure = Some(error),
                Err(stop) => return Err(stop),
            }
        }
        Ok(())
    }
}

impl Frame {
    /// Puts a row of a prelude into the slots, if that has returned it yet.
    pub(super) fn read_returned(
        &mut self,
        position: usize,
        number: usize,
        slots: &Range<Slot>,
    ) -> bool {
        let Some(row) = self.preludes[position].rows.get(number) else { return false };
        slots.clone().zip(row).for_each(|(slot, value)| self.slots[slot].clone_from(value));
        true
    }

    /// Runs one of the statement's preludes until it has returned so many rows, or has ended.
    pub(crate) async fn run_prelude(
        &mut self,
        position: usize,
        count: usize,
        executor: &mut Executor<'_>,
    ) -> Flow<()> {
        // No change reads its own rows, so nobody misses them meanwhile.
        let mut returned = std::mem::take(&mut self.preludes[position]);
        let outcome = returned.fill(count, executor, self).await;
        self.preludes[position] = returned;
        outcome
    }
}

pub(super) async fn read_returned(
    executor: &mut Executor<'_>,
    (position, slots): (usize, &Range<Slot>),
    number: usize,
    frame: &mut Frame,
) -> Flow<bool> {
    frame.run_prelude(position, number + 1, executor).await?;
    Ok(frame.read_returned(position, number, slots))
}
