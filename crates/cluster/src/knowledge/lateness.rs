//! Telling a disk that is late from one that is silent.
//!
//! Heartbeats may queue for seconds on their way to a disk. So each link has an *allowance*, and only
//! silence beyond that counts, for the disk and for whoever beats to it. The allowance is nothing
//! while answers are quick, and follows from three things:
//!
//! - how late this link's answers have been;
//! - how late those of two links have been, since a queue that they share will reach the others;
//! - whether the disk answers on its data path. Only that can show that a first late answer will come.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use conclave_runtime::Instant;
use conclave_types::DiskId;

use super::{DiskWatch, Exchange, Knowledge, Trial};
use crate::Settings;

/// A quicker answer is not late.
const LATE: Duration = Duration::from_millis(100);

/// From here on it is worth asking whether the disk answers on its data path.
const LAGGING: Duration = Duration::from_millis(400);

/// A link that has been quick for this long is no longer expected to be late.
const CALM: Duration = Duration::from_secs(3);

const SAMPLES: usize = 8;

/// No allowance grows beyond what this lateness calls for.
const LATENESS_MAX: Duration = Duration::from_secs(15);

/// How many times later than the last an answer may be.
const GROWTH: u32 = 4;

/// Until a new connection has brought its first answer.
const ROUND_TRIPS_TO_RECONNECT: u32 = 5;

/// The late round trips of one link.
#[derive(Default)]
pub(super) struct Lateness {
    samples: VecDeque<Duration>,
    last_at: Instant,
    /// Whether the last answer was.
    is_late: bool,
    /// What to reckon with. One late answer is a hiccup, which the next quick one makes up for.
    expected: Duration,
    /// By then a trial that has waited beside the late answers has shown that their queue is gone.
    drained_at: Instant,
}

impl Lateness {
    pub fn may_linger(&self, now: Instant) -> bool {
        now < self.drained_at
    }

    /// For a disk that has been given up. The answer that ended its outage may have come before that news.
    pub fn forget_outages(&mut self) {
        self.samples.clear();
    }

    /// If the disk `was_given_up` meanwhile, a first late answer only ends an outage. A link that is late shows so again.
    pub fn add(&mut self, Exchange { asked, ended }: Exchange, was_given_up: bool) {
        let late = Some((ended - asked).min(LATENESS_MAX)).filter(|&delay| delay >= LATE);
        let was_late = std::mem::replace(&mut self.is_late, late.is_some());
        let late = late.filter(|_| was_late || !was_given_up);
        if let Some(delay) = late {
            self.samples.truncate(SAMPLES - 1);
            self.samples.push_front(delay);
            self.last_at = ended;
        } else if ended - self.last_at >= CALM {
            self.samples.clear();
        }
        self.expected = second_longest(self.samples.iter().copied()).max(late.unwrap_or_default());
        if late.is_some() && self.expected >= LAGGING {
            self.drained_at = self.drained_at.max(ended + self.expected + LAGGING);
        }
    }
}

fn second_longest(delays: impl Iterator<Item = Duration>) -> Duration {
    let keep_two = |(first, second): (Duration, Duration), delay: Duration| {
        (first.max(delay), second.max(first.min(delay)))
    };
    delays.fold(Default::default(), keep_two).1
}

fn allowance_for(lateness: Duration, settings: &Settings) -> Duration {
    (GROWTH * lateness).min(lateness + settings.late_limit)
}

impl Knowledge {
    /// To be called once in each beat period.
    pub fn review_lateness(&mut self) {
        let heard = self.disks.values().filter(|it| it.link.is_heard(self.now, &self.settings));
        self.common_lateness = second_longest(heard.map(|watch| watch.lateness.expected));
        for disk in Vec::from_iter(self.disks.keys().copied()) {
            self.review_allowance(disk);
        }
    }

    pub(super) fn review_allowance(&mut self, disk: DiskId) {
        let Some(watch) = self.disks.get(&disk) else { return };
        let answered_at = watch.trial.as_ref().and_then(|trial| trial.answered_at());
        let is_vouched_for = !self.lag(watch).is_zero()
            && answered_at.is_some_and(|at| self.now - at < self.settings.suspicion);
        let round_trips = if watch.is_reconnecting { ROUND_TRIPS_TO_RECONNECT } else { 1 };
        let least = self.settings.late_limit * if is_vouched_for { round_trips } else { 0 };
        let allowance = self.expected_allowance(watch).max(least);
        self.disk(disk).link.allowance = allowance;
    }

    /// The part of the allowance that earlier answers call for.
    pub(super) fn expected_allowance(&self, watch: &DiskWatch) -> Duration {
        allowance_for(watch.lateness.expected.max(self.common_lateness), &self.settings)
    }

    /// How long a round trip seems to take now, or zero if that is not long.
    pub(super) fn lag(&self, watch: &DiskWatch) -> Duration {
        let quiet_for = watch.link.quiet_for(self.now, self.awake_since);
        let lag = watch.lateness.expected.max(quiet_for).min(LATENESS_MAX);
        if lag >= LAGGING { lag } else { Duration::ZERO }
    }

    /// The same for the ballots on a majority of the vote disks.
    pub fn vote_lag(&self) -> Duration {
        self.by_vote_majority(|it| if self.has_detour(it) { Duration::ZERO } else { self.lag(it) })
    }

    /// The disks whose data path is quick while their heartbeats are late.
    pub fn detours(&self) -> BTreeSet<DiskId> {
        self.disks.iter().filter(|(_, watch)| self.has_detour(watch)).map(|(&id, _)| id).collect()
    }

    fn has_detour(&self, watch: &DiskWatch) -> bool {
        let is_quick = |trial: &Trial| !trial.clear_for(self.now).is_zero();
        watch.trial.as_ref().is_some_and(is_quick) && !self.lag(watch).is_zero()
    }

    /// Whether two disks show that blocks do not wait in the heartbeats' queue. Late heartbeats are then no
    /// reason to expect late blocks.
    pub(super) fn blocks_pass_the_queue(&self) -> bool {
        let shows_it = |watch: &&DiskWatch| {
            watch.link.latency().is_some_and(|latency| latency >= LAGGING)
                && watch.trial.as_ref().is_some_and(|trial| trial.clear_for(self.now) >= CALM)
        };
        self.disks.values().filter(shows_it).nth(1).is_some()
    }

    pub fn vote_allowance(&self) -> Duration {
        self.by_vote_majority(|watch| watch.link.allowance)
    }

    /// Whether this disk alone takes seconds to answer.
    pub(super) fn is_alone_in_lateness(&self, watch: &DiskWatch) -> bool {
        watch.lateness.expected >= self.settings.suspicion.max(GROWTH * self.common_lateness)
    }
}
