//! Getting a scan past a place at which its range keeps growing.
//!
//! A writer may add rows faster than a reader can copy them and take them out again. So a long scan of a
//! tree that is being written has a *scout*, which comes from its far end and reads like any other reader of the snapshot.
//! Where that finds no row of the cut there is none, whatever is added there later, and the scan leaps over such a *void*.
//!
//! The scout reads one leaf at first, a batch as the scan comes to its full pace, and one more for each in which the
//! scan has found only changes. Keys that run away from the scan come towards the scout, so they do not hold it up.

use super::{Era, Snapshot};
use crate::rows::{Cursor, Direction, KeyRange, Rows};
use crate::scan::next_batch;
use crate::{Database, Result};

/// A scan that fetches fewer leaves at a time is still short.
const READ_AHEAD_MIN: usize = 16;
const VOIDS_MAX: usize = 256;

/// What a scan knows of the keys ahead of it, in the snapshot of `cut`.
pub(crate) struct Horizon {
    cut: Era,
    scout: Option<Cursor>,
    /// The snapshot has no rows in these. The nearest is last.
    voids: Vec<KeyRange>,
}

impl Horizon {
    /// The part of `rest` that lies beyond the void in which it begins, if there is one.
    fn beyond_void(&self, rest: &KeyRange, direction: Direction) -> Option<KeyRange> {
        let has_start = |void: &&KeyRange| match direction {
            Direction::Forward => void.low <= rest.low && rest.low < void.high,
            Direction::Backward => void.low < rest.high && rest.high <= void.high,
        };
        let (void, mut beyond) = (self.voids.iter().rfind(has_start)?, rest.clone());
        beyond.advance_to(void.end(direction), direction);
        Some(beyond)
    }

    fn add_void(&mut self, void: KeyRange) {
        match self.voids.last_mut() {
            _ if void.is_empty() => {}
            Some(last) if last.low <= void.high && void.low <= last.high => {
                *last = last.joined_with(&void);
            }
            _ => self.voids.push(void),
        }
        if self.voids.len() > VOIDS_MAX {
            self.voids.remove(0);
        }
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
        let known = cursor.horizon.take().filter(|horizon| horizon.cut == self.cut);
        let is_first = known.is_none();
        let new = || Box::new(Horizon { cut: self.cut, scout: None, voids: Vec::new() });
        let mut horizon = known.unwrap_or_else(new);
        let is_lost = has_changed
            && rows.is_empty()
            && horizon.beyond_void(&cursor.rest, direction).is_none();
        if is_first || is_lost || 2 * cursor.read_ahead == cursor.max_read_ahead {
            Box::pin(self.scout(database, cursor, &mut horizon)).await?;
        }
        // A bulk transaction must hear whether what it reads has changed, so only such a batch takes in a void.
        if has_changed && let Some(beyond) = horizon.beyond_void(&cursor.rest, direction) {
            self.runtime.probe(match beyond.is_empty() {
                true => "snapshot: a scan ended at its horizon",
                false => "snapshot: a scan leapt over new rows",
            });
            range = range.joined_with(&cursor.rest.before(&beyond, direction));
            cursor.go_on_from(beyond.start(direction));
        }
        cursor.horizon = Some(horizon);
        Ok((range, rows, has_changed))
    }

    /// Reads the scout's next batch, and notes the voids at its two ends. One that has met the scan begins anew.
    async fn scout(&self, database: &Database, scan: &Cursor, horizon: &mut Horizon) -> Result<()> {
        let back = match scan.direction {
            Direction::Forward => Direction::Backward,
            Direction::Backward => Direction::Forward,
        };
        let is_ahead = |scout: &Cursor| !scout.rest.is_empty() && scout.rest.overlaps(&scan.rest);
        let new = || Cursor::over(scan.tree, scan.rest.clone(), back, scan.intent);
        // All that is added before it has passed the place of growth must be read, so it goes on at the scan's pace.
        let hasten = |scout| Cursor { read_ahead: scan.read_ahead, ..scout };
        let mut scout = horizon.scout.take().filter(is_ahead).map_or_else(new, hasten);
        let (mut far, rows) = next_batch(database, &mut scout).await?;
        let (rows, _) = self.as_of_cut((scan.tree, back), &far, rows).await?;
        let mut near = far.clone();
        if let Some(((farthest, _), (nearest, _))) = rows.get(0).zip(rows.iter().last()) {
            far.advance_past(farthest, scan.direction);
            near.advance_past(nearest, back);
        }
        [far, near].into_iter().for_each(|void| horizon.add_void(void));
        horizon.scout = Some(scout);
        Ok(())
    }
}
