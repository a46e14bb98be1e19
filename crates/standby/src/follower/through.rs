//! The time up to which a standby claims to have every commit. Clients send again only what came after it, so it may
//! be too early, but never too late. It falls when the primary's clocks do.

use std::time::Duration;

use conclave_stream::Time;

use super::Follower;

/// The primary's clocks are taken to be right if they are no further ahead of this member's.
const LEAD_MAX: Duration = Duration::from_secs(1);

/// Each is named by its first moment. See [`conclave_stream::Segment::since`].
#[derive(Default)]
pub(super) struct Periods {
    /// That of the last segment, and how far it has been closed.
    pub present: Time,
    closed: Time,
    /// The stream's first, or else the last whose clocks have been compared with this member's.
    trusted: Time,
}

impl Follower {
    /// All has been applied up to where the stream was `closed`. If it `is_tip`, that was just now.
    pub(super) fn reach(&mut self, closed: Time, is_tip: bool) {
        let (now, periods) = (Time::from(self.database.runtime().wall_clock()), &mut self.periods);
        if is_tip && closed.since(now) <= LEAD_MAX {
            periods.trusted = periods.present;
        }
        let has_moved = std::mem::replace(&mut periods.closed, closed) != closed;
        let may_rise = periods.trusted == periods.present && (closed <= now || has_moved && is_tip);
        self.bookmark.through = closed.min(if may_rise { now } else { self.bookmark.through });
    }
}
