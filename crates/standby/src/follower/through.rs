//! The time up to which a standby claims to have every commit. Clients send again only what came after it, so it may
//! be too early, but never too late. It falls when the primary's clocks do.

use std::time::Duration;

use conclave_runtime::Instant;
use conclave_stream::Time;

use super::Follower;

/// A lead is remembered for at least this long, and so is the greatest of many deliveries.
const MEMORY: Duration = Duration::from_secs(10);

/// A delivery is some time old, so a lead that shows is really greater.
const MARGIN: Duration = Duration::from_millis(250);

/// A relay that is silent for longer has been held up, and not by its link, unless it is so twice in a row.
const QUICK_JOURNEY: Duration = Duration::from_secs(2);

/// Each is named by its first moment. See [`conclave_stream::Segment::since`].
#[derive(Default)]
pub(super) struct Periods {
    /// That of the last segment that was applied.
    pub present: Time,
    /// The last whose clocks have been compared with this member's.
    compared: Option<Time>,
    /// How far those were seen ahead of it, before and since they were `renewed`.
    leads: [Duration; 2],
    renewed: Instant,
    last_delivery: Option<Instant>,
    /// That before the last delivery.
    silence: Duration,
}

impl Follower {
    /// The primary has just `closed` its stream, in this `period`.
    pub(super) fn compare_clocks(&mut self, period: Time, closed: Time) {
        let (runtime, periods) = (self.database.runtime(), &mut self.periods);
        if periods.compared.replace(period) != Some(period) {
            periods.leads = Default::default();
        }
        if runtime.now() > periods.renewed + MEMORY {
            (periods.leads, periods.renewed) = ([periods.leads[1], Duration::ZERO], runtime.now());
        }
        // The journey would hide a lead. But a relay asks for a delivery only once it has brought the last.
        let last = periods.last_delivery.replace(runtime.now());
        let silence = last.map(|last| runtime.now() - last).unwrap_or_default();
        let before = std::mem::replace(&mut periods.silence, silence);
        let journey = if silence < QUICK_JOURNEY { silence } else { silence.min(before) };
        let asked = runtime.wall_clock() - journey;
        periods.leads[1] = periods.leads[1].max(closed.since(asked.into()));
    }

    /// All has been applied up to where the stream was `closed`.
    pub(super) fn reach(&mut self, closed: Time) {
        let Periods { present, compared, leads: [earlier, later], .. } = self.periods;
        let lead = Some(earlier.max(later)).filter(|it| !it.is_zero()).map(|it| it + MARGIN);
        self.bookmark.through = match compared == Some(present) {
            // The stream's first tick has yet to end.
            _ if closed == Time(0) => return,
            true => {
                Time(closed.0.saturating_sub(lead.unwrap_or_default().as_micros() as u64).max(1))
            }
            false => closed.min(self.bookmark.through),
        };
    }
}
