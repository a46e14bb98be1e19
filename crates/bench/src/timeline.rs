//! A run's course in quarters of a second, and what that says about each fault.

use std::collections::BTreeSet;
use std::fmt;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::report::milliseconds;
use crate::tally::Recent;

pub(crate) const POINTS_PER_SECOND: u32 = 4;

/// Two machines' points are of the same interval if they are no further apart, in seconds.
const SKEW_MAX: f64 = 0.1;

/// The transfers that were acknowledged in the interval up to `second`. The warm-up is negative.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Point {
    pub second: f64,
    pub settled_per_second: f64,
    pub p50_ms: f64,
    pub p99_ms: f64,
    pub max_ms: f64,
    pub settled: u64,
    /// Those that waited longer than the limit.
    pub late: u64,
    /// By the instance to which each was first sent.
    pub max_ms_by_instance: Vec<f64>,
    /// The instances that dropped or refused a request, or fell silent. They count from 1.
    pub failing: BTreeSet<usize>,
}

impl Point {
    pub(crate) fn new(second: f64, interval: Duration, recent: &Recent) -> Self {
        let Recent { latencies, late, longest, failing } = recent;
        let [p50_ms, p99_ms, max_ms] = [0.5, 0.99, 1.0].map(|share| milliseconds(latencies, share));
        Self {
            second: (second * 100.0).round() / 100.0,
            settled_per_second: (latencies.len() as f64 / interval.as_secs_f64()).round(),
            p50_ms,
            p99_ms,
            max_ms,
            settled: latencies.len(),
            late: *late,
            max_ms_by_instance: longest.iter().map(|it| it.as_micros() as f64 / 1000.0).collect(),
            failing: failing.iter().map(|host| host + 1).collect(),
        }
    }

    fn add(&mut self, other: &Self) {
        self.p50_ms = self.p50_ms.max(other.p50_ms);
        self.p99_ms = self.p99_ms.max(other.p99_ms);
        self.max_ms = self.max_ms.max(other.max_ms);
        self.settled += other.settled;
        self.late += other.late;
        let longest = self.max_ms_by_instance.iter_mut().zip(&other.max_ms_by_instance);
        longest.for_each(|(own, other)| *own = own.max(*other));
        self.failing.extend(&other.failing);
    }

    fn keeps_limit(&self) -> bool {
        self.settled > 0 && 100 * self.late <= self.settled
    }

    fn max_ms_without(&self, instances: &BTreeSet<usize>) -> Option<f64> {
        let others = (1..).zip(&self.max_ms_by_instance).filter(|it| !instances.contains(&it.0));
        others.map(|(_, &longest)| longest).reduce(f64::max)
    }
}

/// Adds the timeline of another machine. The percentiles become upper bounds.
pub(crate) fn merge(own: &mut [Point], other: &[Point]) {
    let Some(last) = own.len().checked_sub(1) else { return };
    for theirs in other {
        let index = own.partition_point(|point| point.second < theirs.second - SKEW_MAX);
        own[index.min(last)].add(theirs);
    }
    let mut previous = own[0].second - 1.0 / f64::from(POINTS_PER_SECOND);
    for point in own {
        point.settled_per_second = (point.settled as f64 / (point.second - previous)).round();
        previous = point.second;
    }
}

/// A stretch of a run, which begins with a fault.
#[derive(Debug, PartialEq)]
pub(crate) struct Phase {
    from: f64,
    failing: BTreeSet<usize>,
    longest_ms: f64,
    /// Of transfers that were sent to the other instances, if there are any.
    survivors_longest_ms: Option<f64>,
    /// From the end of the survivors' longest wait until p99 began to keep the limit for a second.
    seconds_to_calm: Option<f64>,
    seconds_over_limit: f64,
}

impl Phase {
    /// The first begins when the warm-up ends, and another at each of `cuts`.
    pub fn all(timeline: &[Point], cuts: &[f64]) -> Vec<Self> {
        let starts = Vec::from_iter([0.0].into_iter().chain(cuts.iter().copied()));
        let index = |second: f64| timeline.partition_point(|it| it.second < second + SKEW_MAX);
        let ends = starts[1..].iter().map(|&it| index(it)).chain([timeline.len()]);
        let phase = |(&from, end)| Self::of(from, timeline.get(index(from)..end)?);
        starts.iter().zip(ends).filter_map(phase).collect()
    }

    fn of(from: f64, points: &[Point]) -> Option<Self> {
        let failing: BTreeSet<usize> = points.iter().flat_map(|it| &it.failing).copied().collect();
        let felt = |point: &Point| point.max_ms_without(&failing).unwrap_or(point.max_ms);
        let worst =
            (0..points.len()).max_by(|&a, &b| felt(&points[a]).total_cmp(&felt(&points[b])))?;
        let mut seconds = points[worst..].windows(POINTS_PER_SECOND as usize);
        let calm = seconds.position(|second| second.iter().all(Point::keeps_limit));
        let in_seconds = |points: usize| points as f64 / f64::from(POINTS_PER_SECOND);
        Some(Self {
            from,
            longest_ms: points.iter().map(|it| it.max_ms).fold(0.0, f64::max),
            survivors_longest_ms: points[worst].max_ms_without(&failing),
            seconds_to_calm: calm.map(in_seconds),
            seconds_over_limit: in_seconds(points.iter().filter(|it| !it.keeps_limit()).count()),
            failing,
        })
    }
}

impl fmt::Display for Phase {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(out, "from {:>3} s longest {:.0} ms", self.from, self.longest_ms)?;
        match self.survivors_longest_ms {
            _ if self.failing.is_empty() => {}
            Some(longest) => write!(out, ", or {longest:.0} ms without {:?}", self.failing)?,
            None => write!(out, ", and every instance failed")?,
        }
        match self.seconds_to_calm {
            _ if self.seconds_over_limit == 0.0 => return write!(out, "; p99 kept the limit"),
            Some(seconds) => write!(out, "; p99 was back {seconds} s after that")?,
            None => write!(out, "; p99 did NOT come back")?,
        }
        write!(out, ", and over the limit for {} s in all", self.seconds_over_limit)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn calm() -> Vec<Point> {
        let point = |quarter| Point {
            second: f64::from(quarter) / 4.0,
            settled: 1000,
            max_ms: 9.0,
            max_ms_by_instance: vec![9.0; 3],
            ..Point::default()
        };
        (1..=24).map(point).collect()
    }

    #[test]
    fn a_fault_that_one_machine_saw_is_told_without_the_failed_instances_clients() {
        let (mut all, mut other) = (calm(), calm());
        other[9].failing = [2].into();
        (other[10].max_ms, other[10].max_ms_by_instance) = (900.0, vec![300.0, 900.0, 200.0]);
        (other[10].late, other[11].late, other[12].late) = (1000, 21, 20);
        // A machine that was late for a tick has one point for two.
        other.remove(3);
        merge(&mut all, &other);
        let told = Vec::from_iter(Phase::all(&all, &[2.0]).iter().map(Phase::to_string));
        assert_eq!(
            told,
            [
                "from   0 s longest 9 ms; p99 kept the limit",
                "from   2 s longest 900 ms, or 300 ms without {2}; p99 was back 0.5 s after that, \
                 and over the limit for 0.5 s in all"
            ]
        );
    }
}
