//! Giving commits times at which the stream can be cut (invariant 2).
//!
//! The logs have steady times (see [`conclave_pages::Clock`]). Each tick measures their *lead* over the time of day of
//! most members, and takes that off. A *period* lasts while the lead stays the same. When it changes, nobody knows at
//! which instant of the tick that was, or which time was right. So the next period begins at the end of that tick,
//! perhaps earlier than the last one ended, and the moments between them belong to neither.
//!
//! So does a member that finds its steady time far behind the others'. Nobody knows which of its commits came after its clocks had stopped.
//!
//! A slew of most clocks changes the lead steadily, and is no step. Each commit then gets the lead of its own instant.
//! But nobody knows either at which instant a slew has begun, ended or changed its pace, so that does end a period.
//!
//! The logs' times never fall from a commit to one that rests on it, unless the first one's member has died
//! between them. So each new generation begins no earlier than the dead have ended. Times are also kept within
//! their tick. No step changes their order within a period.

use std::collections::BTreeMap;
use std::fmt;
use std::time::{Duration, SystemTime};

use conclave_pages::CommitHeader;
use conclave_types::{Epoch, Member};
use serde::{Deserialize, Serialize};

/// Microseconds since 1970. It is written and parsed as in RFC 3339.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Time(pub u64);

impl Time {
    /// When a period begins in which most clocks disagree.
    pub const NEVER: Self = Self(u64::MAX);

    pub fn since(self, earlier: Self) -> Duration {
        Duration::from_micros(self.0.saturating_sub(earlier.0))
    }
}

impl From<SystemTime> for Time {
    fn from(time: SystemTime) -> Self {
        Self(time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_micros() as u64)
    }
}

impl fmt::Display for Time {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let time = jiff::Timestamp::from_microsecond(self.0.try_into().unwrap_or(i64::MAX));
        write!(formatter, "{:.6}", time.unwrap_or(jiff::Timestamp::MAX))
    }
}

impl std::str::FromStr for Time {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let unfit = |_| "write a time with its zone, such as 2027-01-08T13:05:00Z".to_owned();
        let time: jiff::Timestamp = text.parse().map_err(unfit)?;
        Ok(Self(time.as_microsecond().try_into().unwrap_or(0)))
    }
}

/// A smaller change of the lead is taken for drift, if that is no faster than [`DRIFT_MAX`], or no tick has seen it come about.
const STEP_MIN: Duration = Duration::from_millis(10);

/// Oscillators keep pace to within one in so many.
const DRIFT_MAX: u64 = 2000;

/// The time of day is known no better.
const PRECISION: Duration = Duration::from_millis(1);

/// Clocks that are closer than this agree.
pub(crate) const SKEW_MAX: Duration = Duration::from_secs(1);

/// A smaller lead is no more than the error of measuring it.
const LEAD_MIN: Duration = Duration::from_micros(50);

fn distance(one: i64, other: i64) -> Duration {
    Duration::from_micros(one.abs_diff(other))
}

/// A slew changes the lead by no more than one in so many. Those of chrony reach one in twelve.
const SLEW_MAX: u64 = 8;

/// Over a longer time, a slew cannot be told from a step by what it did before.
const FORECAST_MAX: Duration = Duration::from_secs(1);

/// How the lead has changed between the ends of two ticks, if a slew can have done that. All is in microseconds.
#[derive(Clone, Copy, Debug, Default)]
struct Slew {
    /// In steady time. Zero before a collector's first tick.
    ended: u64,
    length: u64,
    change: i64,
    /// It was under way in the tick before, and so shows its whole pace.
    is_established: bool,
}

impl Slew {
    /// The next one, which has `ended` then.
    fn followed_by(self, change: i64, ended: u64) -> Self {
        let length = if self.ended == 0 { 0 } else { ended.saturating_sub(self.ended) };
        let change = if change.unsigned_abs() <= length / SLEW_MAX { change } else { 0 };
        Self { ended, length, change, is_established: !self.is_within_error(self.change, 0) }
    }

    /// Whether drift and the error of measuring can account for the difference between two changes in this tick.
    fn is_within_error(self, one: i64, other: i64) -> bool {
        let error = PRECISION + Duration::from_micros(self.length / DRIFT_MAX);
        distance(one, other) < if self.length == 0 { STEP_MIN } else { error.min(STEP_MIN) }
    }

    fn change_in(self, length: u64) -> i64 {
        (i128::from(self.change) * i128::from(length) / i128::from(self.length.max(1))) as i64
    }

    /// Whether `next` has about the same pace.
    fn goes_on_as(self, next: Self) -> bool {
        self.is_established
            && next.change != 0
            && Duration::from_micros(next.length) <= FORECAST_MAX
            && next.is_within_error(self.change_in(next.length), next.change)
    }

    /// The time of day at a `steady` time, given the `lead` at the end. It never falls as that time rises.
    fn time_at(self, steady: u64, lead: i64) -> Time {
        let to_come = self.change_in(self.ended.saturating_sub(steady).min(self.length));
        Time(steady.saturating_sub_signed(lead - to_come))
    }
}

/// What a tick has seen of the clocks.
pub(crate) struct Clocks {
    /// In steady time.
    pub began: u64,
    pub ended: u64,
    /// That of each member, in rising order.
    pub leads: Vec<(i64, Member)>,
    /// The last steady time at which a member found that it had been behind, if any has.
    pub lagged_until: u64,
}

/// The appendix of a segment or an opening.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Period {
    /// Its first moment, which also names it. That of a stream's first is zero.
    pub since: Time,
    /// In microseconds.
    lead: i64,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Dating {
    closed: Time,
    /// No further commit gets an earlier time.
    floor: Time,
    /// The latest of any commit so far.
    generation: Epoch,
    /// The latest time in each log, unless that is known to be below the floor.
    latest: BTreeMap<Member, Time>,
    #[serde(skip)]
    pub period: Period,
    /// That up to the end of the present tick.
    #[serde(skip)]
    slew: Slew,
    /// When the present tick began and ended.
    #[serde(skip)]
    tick: (Time, Time),
    /// No commit of the present tick gets a later time.
    #[serde(skip)]
    ceiling: Time,
    /// Those whose clocks agreed when most last did, as far as this collector has seen.
    #[serde(skip)]
    witnesses: Vec<Member>,
}

impl Dating {
    /// Comes before the commits of each tick.
    pub fn begin_tick(&mut self, clocks: &Clocks) {
        let (Clocks { leads, .. }, Period { since, lead: before }) = (clocks, self.period);
        let middle = [leads.len() - 1, leads.len()].map(|count| leads[count / 2]);
        // A newcomer's lead is zero if the steady time has leapt to its clock, so that shows nothing.
        let rank = |(lead, member): (i64, Member)| {
            (!self.witnesses.contains(&member), lead.abs_diff(before), lead)
        };
        let (is_unproven, _, lead) = rank(middle[0]).min(rank(middle[1]));
        let lead = if distance(lead, 0) < LEAD_MIN { 0 } else { lead };
        let slew = self.slew.followed_by(lead.saturating_sub(before), clocks.ended);
        let is_steady = slew.is_within_error(lead, before) || self.slew.goes_on_as(slew);
        self.slew = slew;
        let [began, ended] = [clocks.began, clocks.ended].map(|time| slew.time_at(time, lead));
        self.tick = (began, ended);
        let agreeing = leads.iter().filter(|it| distance(it.0, lead) < SKEW_MAX).map(|it| it.1);
        let do_most_agree = 2 * agreeing.clone().count() > leads.len();
        // A member that is alone agrees with nobody.
        if do_most_agree && leads.len() > 1 {
            self.witnesses = agreeing.collect();
        }
        let lag_end = slew.time_at(clocks.lagged_until, lead);
        let has_lagged = clocks.lagged_until > 0 && lag_end >= self.closed && lag_end > since;
        let has_stepped = !is_steady || has_lagged || self.closed.since(began) >= STEP_MIN;
        match do_most_agree {
            true if has_stepped || since == Time::NEVER => self.period.since = ended,
            // A clock that goes on as most did before needs no other to agree.
            false if has_stepped || is_unproven => self.period.since = Time::NEVER,
            _ => {}
        }
        if has_stepped {
            (self.closed, self.floor) = (self.closed.min(began), self.floor.min(began));
            self.latest.clear();
        }
        self.period.lead = lead;
        // It must not fall below a time that has been given.
        self.ceiling = self.latest.values().copied().fold(ended, Time::max);
    }

    /// The time of the stream's next commit.
    pub fn date(
        &mut self,
        member: Member,
        header: &CommitHeader,
        is_evicted: impl Fn(Member) -> bool,
    ) -> Time {
        if header.position.generation > self.generation {
            self.generation = header.position.generation;
            let dead = self.latest.extract_if(.., |&member, _| is_evicted(member));
            self.floor = dead.map(|(_, time)| time).fold(self.floor, Time::max);
        }
        let own = self.slew.time_at(header.unix_micros, self.period.lead);
        if own.since(self.ceiling) >= STEP_MIN {
            // Its member has died with a lead that no tick has measured.
            self.period.since = self.period.since.max(self.tick.1);
        }
        let time = own.min(self.ceiling).max(self.floor);
        let latest = self.latest.entry(member).or_default();
        *latest = time.max(*latest);
        time
    }

    /// Promises that all further commits are later than the start of this tick.
    pub fn end_tick(&mut self) {
        self.closed = self.closed.max(self.tick.0);
        self.floor = self.floor.max(Time(self.closed.0 + 1));
    }

    pub fn closed(&self) -> Time {
        self.closed
    }
}

#[cfg(test)]
mod tests {
    use conclave_pages::Position;
    use conclave_types::{Incarnation, NodeId};

    use super::*;

    fn of_members(leads: impl IntoIterator<Item = i64>) -> Vec<(i64, Member)> {
        let member = |node| Member { node: NodeId(node), incarnation: Incarnation(1) };
        leads.into_iter().zip((1..).map(member)).collect()
    }

    #[test]
    fn times_stay_within_their_tick_and_do_not_fall_below_those_of_the_dead() {
        let mut dating = Dating::default();
        dating.begin_tick(&Clocks {
            began: 10,
            ended: 90,
            leads: of_members([0]),
            lagged_until: 0,
        });
        dating.end_tick();
        let mut date = |node, generation, unix_micros| {
            let position = Position { generation: Epoch(generation), ..Position::default() };
            let header = CommitHeader { position, unix_micros, ..CommitHeader::default() };
            let member = Member { node: NodeId(node), incarnation: Incarnation(1) };
            dating.date(member, &header, |it| it.node == NodeId(2)).0
        };
        let times =
            [date(1, 1, 5), date(2, 1, 50), date(3, 1, 999), date(1, 1, 20), date(1, 2, 30)];
        assert_eq!(times, [11, 50, 90, 20, 50]);
    }

    #[test]
    fn a_period_ends_when_most_clocks_step_and_none_begins_while_they_disagree() {
        let (mut dating, second) = (Dating::default(), 1_000_000);
        for (now, leads, since, closed) in [
            (100, &[0, 0, 0][..], 0, 100),
            (101, &[-50, 0, 0], 0, 101),
            (102, &[-50, 0], 0, 102),
            (103, &[-50, -50, 0], 153 * second, 153),
            (104, &[0, 0, 0], 104 * second, 104),
            (105, &[5, 9], u64::MAX, 100),
            (106, &[5, 5], 101 * second, 101),
        ] {
            let (now, leads) =
                (now * second, of_members(leads.iter().map(|it| it * second as i64)));
            dating.begin_tick(&Clocks { began: now, ended: now, leads, lagged_until: 0 });
            dating.end_tick();
            assert_eq!((dating.period.since.0, dating.closed.0), (since, closed * second));
        }
    }

    #[test]
    fn only_the_first_two_ticks_of_a_fast_slew_are_steps() {
        let mut dating = Dating::default();
        for (tick, lead, since) in [
            (1, 0, 0),
            (2, -16_000, 416_000),
            (3, -32_000, 632_000),
            (4, -48_000, 632_000),
            (5, -48_000, 632_000),
            (6, -64_000, 1_264_000),
        ] {
            let now = tick * 200_000;
            dating.begin_tick(&Clocks {
                began: now,
                ended: now,
                leads: of_members([lead]),
                lagged_until: 0,
            });
            assert_eq!(dating.period.since.0, since);
            if tick == 3 {
                assert_eq!(dating.slew.time_at(500_000, lead), Time(524_000));
            }
            dating.end_tick();
        }
    }

    /// The clocks gain 8% from the middle of the second tick on.
    #[test]
    fn a_commit_is_dated_exactly_in_the_tick_in_which_a_slew_begins() {
        let mut dating = Dating::default();
        for (now, lead) in [(200_000, 0), (400_000, -8000)] {
            dating.begin_tick(&Clocks {
                began: now,
                ended: now,
                leads: of_members([lead]),
                lagged_until: 0,
            });
        }
        let is_exact = dating.slew.time_at(300_000, dating.period.lead) == Time(300_000);
        assert!(is_exact || dating.period.since > Time(300_000), "it is misdated");
    }

    /// It lasts from the middle of one tick to the middle of the next, so both gain as much.
    #[test]
    fn a_short_slew_does_not_pass_for_a_steady_one() {
        let mut dating = Dating::default();
        for (now, lead) in [(200_000, 0), (400_000, -8000), (600_000, -16_000)] {
            dating.begin_tick(&Clocks {
                began: now,
                ended: now,
                leads: of_members([lead]),
                lagged_until: 0,
            });
        }
        assert_eq!(dating.period.since, Time(616_000));
    }

    #[test]
    fn a_clock_that_was_alone_does_not_outvote_one_that_returns() {
        let mut dating = Dating::default();
        for leads in [&[0][..], &[0, 4_000_000]] {
            let clocks = Clocks {
                began: 1 << 30,
                ended: 1 << 30,
                leads: of_members(leads.to_vec()),
                lagged_until: 0,
            };
            dating.begin_tick(&clocks);
        }
        assert_eq!(dating.period.since, Time::NEVER);
    }

    #[test]
    fn golden_bytes_of_a_period() {
        let frame =
            crate::frame::Frame::seal_with(&7_u8, &Period { since: Time(9), lead: -2 }, &[]);
        assert_eq!(frame.bytes()[12..], [2, 7, 9, 3]);
    }

    #[test]
    fn a_time_needs_its_zone() {
        let time: Time = "2027-01-08 14:05:00.25+01".parse().unwrap();
        assert_eq!(time.to_string(), "2027-01-08T13:05:00.250000Z");
        assert!("2027-01-08T13:05:00".parse::<Time>().is_err());
    }
}
