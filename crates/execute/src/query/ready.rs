//! Gives the next row without a future, if it is at hand, as it nearly always is in a long query.
//!
//! An operator that cannot says so before it has taken anything from its input that it would lose.
//! Then its caller asks again in the way that may wait.

use conclave_plan::plan::{Expression, Node, address};
use conclave_plan::stop::Flow;

use super::Cursor;
use crate::executor::{Executor, Frame};

impl Cursor {
    /// Like [`Self::next`], but false says only that no row is at hand.
    #[inline]
    pub(super) fn try_next(
        &mut self,
        node: &Node,
        executor: &mut Executor<'_>,
        frame: &mut Frame,
    ) -> Flow<bool> {
        let has_row = match (&mut *self, node) {
            (Self::Fresh, Node::Once) => {
                *self = Self::Done;
                true
            }
            (Self::Fresh | Self::At(_), Node::Prelude { position, slots, .. }) => {
                let number = self.position();
                let has_row = executor.try_tick() && frame.read_returned(*position, number, slots);
                if has_row {
                    self.step();
                }
                has_row
            }
            (Self::Fresh, _) => false,
            (Self::Scan(state), Node::Scan(scan)) => state.try_next(scan, executor, frame)?,
            _ => self.try_pull(node, executor, frame)?,
        };
        self.count(has_row, node, executor);
        Ok(has_row)
    }

    /// Whether it is plain to see that there are no more rows.
    #[inline]
    pub(super) fn has_ended(&self, node: &Node, frame: &Frame) -> bool {
        match (self, node) {
            (Self::Done, _) => true,
            (Self::Scan(state), Node::Scan(_) | Node::Filter { .. } | Node::Project { .. }) => {
                state.has_ended()
            }
            (Self::At(next), Node::Values { rows, .. }) => *next >= rows.len(),
            (Self::At(next), Node::Prelude { position, .. }) => {
                frame.preludes[*position].ends_before(*next)
            }
            _ => false,
        }
    }

    #[inline]
    pub(super) fn count(&self, has_row: bool, node: &Node, executor: &mut Executor<'_>) {
        if let Some(counts) =
            executor.counting.0.as_mut().filter(|_| has_row && !self.is_second_hand())
        {
            *counts.rows.entry(address(node)).or_default() += 1;
        }
    }

    pub(super) fn try_pull(
        &mut self,
        node: &Node,
        executor: &mut Executor<'_>,
        frame: &mut Frame,
    ) -> Flow<bool> {
        match (&mut *self, node) {
            (Self::Fresh | Self::Done, _) => Ok(false),
            (Self::Chain(chain), _) => {
                chain.first().map_or(Ok(false), |part| part.try_pull(node, executor, frame))
            }
            (Self::Replay(rows), _) => Ok(executor.try_tick() && rows.try_next(frame)),
            (Self::Gather(rows), _) => Ok(executor.try_tick() && rows.try_next(frame)),
            (Self::Merged(rows), _) | (Self::Sorted(rows), Node::Sort(_)) => {
                Ok(executor.try_tick() && rows.try_next(frame))
            }
            (Self::Scan(state), Node::Scan(scan)) => state.try_next(scan, executor, frame),
            (Self::Spooled(state), Node::Spooled { slots, .. }) => {
                Ok(executor.try_tick() && state.try_next(slots, frame))
            }
            (Self::Hash(state), Node::Join(join)) => state.try_next((node, join), executor, frame),
            (Self::Hashed(table), Node::Aggregate(grouping)) => {
                Ok(executor.try_tick() && table.give(grouping, executor, frame)?)
            }
            (Self::Adaptive(state), Node::Adaptive(query)) => {
                state.try_next(query, executor, frame)
            }
            (Self::Branch(branch), Node::Append(branches)) => {
                branch.0.try_next(&branches[branch.1], executor, frame)
            }
            (Self::Counted(state), Node::Limit { input, .. }) if state.1 > 0 => {
                let has_row = state.0.try_next(input, executor, frame)?;
                state.1 -= u64::from(has_row);
                Ok(has_row)
            }
            (_, Node::Filter { input, conditions })
                if !conditions.iter().any(Expression::has_task) =>
            {
                while self.try_next(input, executor, frame)? {
                    if executor.all_hold_now(conditions, frame)? {
                        return Ok(true);
                    }
                }
                Ok(false)
            }
            (_, Node::Project { input, assignments, .. })
                if !assignments.iter().any(|(_, it)| it.has_task()) =>
            {
                let has_row = self.try_next(input, executor, frame)?;
                for (slot, value) in if has_row { &assignments[..] } else { &[] } {
                    frame.slots[*slot] = executor.value_now(value, frame)?;
                }
                Ok(has_row)
            }
            _ => Ok(false),
        }
    }
}
