//! Keeping a timeline's positions apart from those of all others (invariant 7).
//!
//! A client keeps its position when its slot is lost. If a new slot took that for one of its own, the client would
//! pass over the commits up to there. So the database has a [`Mark`] of how far the feed has come, which every copy
//! inherits, and a copy's first slot begins far above it.
//!
//! No copy can know of what began elsewhere after it parted, such as another restore of the same backup. If the
//! clocks agree, they put the later one above. Otherwise the two lie petabytes apart but for a coincidence, and a
//! position of the higher is refused as beyond the end of the lower.

use conclave_plan::stop::Flow;
use conclave_runtime::Bug;
use conclave_stream::position_at;
use conclave_transaction::Transaction;
use conclave_value::Result;
use serde::{Deserialize, Serialize};

use crate::Feed;
use crate::slot::{MARK_KEY, Slot, encode, read, scan, write};

/// More than a cluster publishes after a copy of it has taken its place: months at the highest rate.
const MARGIN: u64 = 1 << 48;
/// The mark may lag by so much.
const STEP: u64 = 1 << 40;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Mark {
    timeline: u64,
    position: u64,
}

impl Mark {
    fn of(slot: &Slot) -> Option<Self> {
        Some(Self { timeline: slot.timeline, position: slot.progress?.restart.0 })
    }

    /// Raises the mark to about where `slot` is.
    pub async fn keep_up_with(transaction: &mut Transaction, slot: &Slot) -> Flow<()> {
        let Some(new) = Self::of(slot) else { return Ok(()) };
        let old = read::<Self>(transaction, MARK_KEY).await?;
        if old.is_none_or(|old| new.position.saturating_sub(old.position) > STEP) {
            write(transaction, MARK_KEY, Some(encode(&new))).await?;
        }
        Ok(())
    }
}

/// Where a copy begins that has inherited the position `known`.
fn first_of_copy(known: u64, by_clock: u64, random: u64) -> u64 {
    // A clock that is behind cannot keep two copies of one database apart.
    let start = if by_clock > known { by_clock } else { known.saturating_add(random % MARGIN) };
    start.saturating_add(MARGIN)
}

impl Feed {
    /// The position to which the stream must leap, if it is below that, before a slot is made. It is zero if any slot
    /// of this timeline has a position, since each counts on from its own.
    pub(crate) async fn least_position(&self) -> Result<u64> {
        let (runtime, timeline) = (self.runtime(), self.timeline());
        if !self.is_copy() || runtime.planted(Bug("CopyRepeatsPositions")) {
            return Ok(0);
        }
        let (by_clock, random) = (position_at(runtime.wall_clock().into()), runtime.random());
        self.transact(|transaction| {
            Box::pin(async move {
                transaction.expect_writes();
                let slots = scan(transaction).await?;
                let of_slots = Vec::from_iter(slots.iter().filter_map(|it| Mark::of(&it.1)));
                let stored = match read::<Mark>(transaction, MARK_KEY).await? {
                    _ if of_slots.iter().any(|it| it.timeline == timeline) => return Ok(0),
                    Some(mark) if mark.timeline == timeline => return Ok(mark.position),
                    stored => stored,
                };
                let known = of_slots.iter().chain(&stored).map(|it| it.position).max();
                let position = first_of_copy(known.unwrap_or(0), by_clock, random);
                write(transaction, MARK_KEY, Some(encode(&Mark { timeline, position }))).await?;
                Ok(position)
            })
        })
        .await
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn golden_bytes_of_the_mark() {
        assert_eq!(encode(&Mark { timeline: 8, position: 300 }), [1, 8, 0xac, 2]);
    }

    #[test]
    fn copies_begin_above_their_origin_and_apart_from_each_other() {
        let known = 1 << 60;
        assert!(first_of_copy(known, known + 1, 9) < first_of_copy(known, known + 2, 0));
        let [one, other] = [5, 9 << 40].map(|random| first_of_copy(known, 0, random));
        assert!(known + MARGIN <= one && one + STEP < other);
    }

    #[test]
    fn fuzz_marks() {
        conclave_simulator::fuzz_codec!(Mark);
    }
}
