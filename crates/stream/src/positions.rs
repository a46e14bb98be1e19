//! Keeping apart the feed's positions in two histories of the same disks.
//!
//! Disks that have all been put back from copies do not know it, and would give the same positions to other commits.
//! But that takes a cold start. So after each, and for each new stream, the positions *leap* by a random amount.
//! Those of the lost history then lie within the leap, or beyond the end, and a slot refuses both.

use conclave_runtime::{Bug, Runtime};

use crate::Time;

/// The year 2020. Clients that take positions for signed numbers are right for 68 years from then.
const BEGIN: Time = Time(1_577_836_800_000_000);
const END: u64 = 1 << 63;

/// A leap is at least half of this, which is far more than a spool holds.
const RANGE_MIN: u64 = 1 << 42;

/// The feed's position at which a stream begins at that time. It rises by 4 GiB a second, and so faster than any stream's.
pub fn position_at(time: Time) -> u64 {
    ((time.since(BEGIN).as_micros() << 32) / 1_000_000).min(END.into()) as u64
}

pub(crate) fn draw_leap(runtime: &Runtime, from: u64) -> u64 {
    let masked =
        [Bug("CollectorCannotLeap"), Bug("CopyRepeatsPositions"), Bug("FeedPositionsRestart")];
    if masked.into_iter().any(|bug| runtime.planted(bug)) {
        return 0;
    }
    leap(from, position_at(runtime.wall_clock().into()), runtime.random())
}

/// It may use what the clock has left unused. No clock, and no number of leaps, uses all positions up.
fn leap(from: u64, by_clock: u64, random: u64) -> u64 {
    let room = END.saturating_sub(from);
    let range = by_clock.saturating_sub(from).min(room >> 8).max(RANGE_MIN.min(room >> 20)).max(2);
    range / 2 + random % (range / 2)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_million_cold_starts_leave_most_positions_unused() {
        let last = (0..1_000_000).fold(1 << 60, |at, _| at + leap(at, 0, u64::MAX));
        assert!(last < END / 3 * 2 && leap(last, 0, 0) > 1 << 40 && leap(last, END, 0) < END >> 8);
    }
}
