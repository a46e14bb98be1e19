//! Giving commits times at which the stream can be cut (invariant 2).
//!
//! The logs' times never fall from a commit to one that rests on it, unless the first one's member has died
//! between them. So each new generation begins no earlier than the dead have ended. Times are also kept within
//! their tick, by the clocks of most members, which bounds the harm of a wrong clock. Neither step changes their order.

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

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Dating {
    closed: Time,
    /// No further commit gets an earlier time.
    floor: Time,
    /// The latest of any commit so far.
    generation: Epoch,
    /// The latest time in each log, unless that is known to be below the floor.
    latest: BTreeMap<Member, Time>,
}

impl Dating {
    /// The time of the stream's next commit, which was made by `ceiling`.
    pub fn date(
        &mut self,
        member: Member,
        header: &CommitHeader,
        ceiling: Time,
        is_evicted: impl Fn(Member) -> bool,
    ) -> Time {
        if header.position.generation > self.generation {
            self.generation = header.position.generation;
            let dead = self.latest.extract_if(.., |&member, _| is_evicted(member));
            self.floor = dead.map(|(_, time)| time).fold(self.floor, Time::max);
        }
        let time = Time(header.unix_micros).min(ceiling).max(self.floor);
        let latest = self.latest.entry(member).or_default();
        *latest = time.max(*latest);
        time
    }

    /// A tick's ceiling must not fall below a time that has been given.
    pub fn ceiling_from(&self, now: Time) -> Time {
        self.latest.values().copied().fold(now, Time::max)
    }

    /// Promises that all further commits are later than `time`.
    pub fn close(&mut self, time: Time) {
        self.closed = self.closed.max(time);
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

    #[test]
    fn times_stay_within_their_tick_and_do_not_fall_below_those_of_the_dead() {
        let mut dating = Dating::default();
        dating.close(Time(10));
        let mut date = |node, generation, unix_micros| {
            let position = Position { generation: Epoch(generation), ..Position::default() };
            let header = CommitHeader { position, unix_micros, ..CommitHeader::default() };
            let member = Member { node: NodeId(node), incarnation: Incarnation(1) };
            dating.date(member, &header, Time(90), |it| it.node == NodeId(2)).0
        };
        let times =
            [date(1, 1, 5), date(2, 1, 50), date(3, 1, 999), date(1, 1, 20), date(1, 2, 30)];
        assert_eq!(times, [11, 50, 90, 20, 50]);
    }

    #[test]
    fn a_time_needs_its_zone() {
        let time: Time = "2027-01-08 14:05:00.25+01".parse().unwrap();
        assert_eq!(time.to_string(), "2027-01-08T13:05:00.250000Z");
        assert!("2027-01-08T13:05:00".parse::<Time>().is_err());
    }
}
