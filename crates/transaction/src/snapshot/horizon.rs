//! Ending a scan of a range that keeps growing at its far end.
//!
//! A writer may add rows faster than a reader can copy them and take them out again. So a long scan of a
//! tree that is being written reads one batch from its far end, like any other read of the snapshot. Where
//! that shows no row of the cut there is none, whatever is added there later.

use super::{Era, Snapshot};
use crate::rows::{Cursor, Direction, KeyRange, Rows};
use crate::scan::next_batch;
use crate::{Database, Result};

/// A scan that fetches fewer leaves at a time is still short.
const READ_AHEAD_MIN: usize = 16;

/// The far end of a scan, in which the snapshot of `cut` has no rows.
pub(crate) struct Horizon {
    cut: Era,
    beyond: KeyRange,
}

impl Horizon {
    fn hides(&self, range: &KeyRange) -> bool {
        self.beyond.low <= range.low && range.high <= self.beyond.high
    }
}

impl Snapshot {
    /// The scan's next range of keys, the rows that it had at the cut, and whether any has changed.
    pub async fn next_batch(
        &self,
        database: &Database,
        cursor: &mut Cursor,
    ) -> Result<(KeyRange, Rows, bool)> {
        let (tree, direction) = (cursor.tree, cursor.direction);
        let (mut range, rows) = next_batch(database, cursor).await?;
        let (rows, has_changed) = self.as_of_cut((tree, direction), &range, rows).await?;
        if cursor.rest.is_empty()
            || cursor.read_ahead < READ_AHEAD_MIN
            || !self.has_seen_change(tree)
        {
            return Ok((range, rows, has_changed));
        }
        if cursor.horizon.as_ref().is_none_or(|horizon| horizon.cut != self.cut) {
            cursor.horizon = Some(Box::new(Box::pin(self.horizon_of(database, cursor)).await?));
        }
        // A draft must hear whether what it reads has changed, so only such a batch takes in the rest.
        if has_changed && cursor.horizon.as_ref().is_some_and(|it| it.hides(&cursor.rest)) {
            self.runtime.probe("snapshot: a scan ended at its horizon");
            let rest = cursor.rest.clone();
            range = KeyRange { low: range.low.min(rest.low), high: range.high.max(rest.high) };
            cursor.rest.advance_to(range.end(direction), direction);
            cursor.next_batch = None;
        }
        Ok((range, rows, has_changed))
    }

    async fn horizon_of(&self, database: &Database, scan: &Cursor) -> Result<Horizon> {
        let direction = match scan.direction {
            Direction::Forward => Direction::Backward,
            Direction::Backward => Direction::Forward,
        };
        let mut cursor = Cursor::over(scan.tree, scan.rest.clone(), direction, scan.intent);
        let (mut beyond, rows) = next_batch(database, &mut cursor).await?;
        let (rows, _) = self.as_of_cut((scan.tree, direction), &beyond, rows).await?;
        if let Some((last, _)) = rows.get(0) {
            beyond.advance_past(last, scan.direction);
        }
        Ok(Horizon { cut: self.cut, beyond })
    }
}
