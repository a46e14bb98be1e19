//! Which moments an archive can give.
//!
//! Times can be compared only within one period of one stream. Once clocks have stepped, a time of day may lie in
//! no period, or in two. Nobody can then tell which commits came before it, so it is refused.

use std::ops::RangeInclusive;
use std::time::Duration;

use conclave_stream::Time;

use super::files::Volume;

/// A goal that is further beyond the archive's last time is not meant to be after it: that time must be wrong.
const OVERSHOOT_MAX: Duration = Duration::from_secs(24 * 3600);

/// Clocks that step, and within this time step the other way, have been wrong in between.
const EXCURSION_MAX: Duration = Duration::from_secs(600);

/// Moments to which one backup leads, within one period.
#[derive(Clone, Debug, PartialEq)]
pub(super) struct Span {
    pub base: u64,
    pub stream: u64,
    pub since: Time,
    pub times: RangeInclusive<Time>,
    is_excursion: bool,
}

/// Which `periods` lie between a step of the clocks and, soon after, one the other way or a disagreement.
fn excursions_among(periods: &[&[Volume]]) -> Vec<bool> {
    let bounds =
        |index: usize| (periods[index][0].since, periods[index][periods[index].len() - 1].closed);
    let is_dated = |index: &usize| bounds(*index).0 != Time::NEVER;
    let goes_back =
        |index: usize| (0..index).rfind(is_dated).map(|last| bounds(index).0 < bounds(last).1);
    let mut excursions = vec![false; periods.len()];
    for first in (1..periods.len()).filter(is_dated) {
        let mut length = Duration::ZERO;
        for next in first + 1..periods.len() {
            length += bounds(next - 1).1.since(bounds(next - 1).0);
            // Clocks that have only come to agree again need not have stepped.
            let is_disputed = is_dated(&(first - 1)) || goes_back(first) == Some(true);
            let is_undone =
                if is_dated(&next) { goes_back(first) != goes_back(next) } else { is_disputed };
            if length >= EXCURSION_MAX {
                break;
            } else if is_undone {
                excursions[first..next].fill(true);
            }
        }
    }
    excursions
}

/// Those of the `volumes` that follow backup number `base`, in their order. Other streams have begun later, by the `restarts`.
pub(super) fn spans_of(
    (base, instant): (u64, Time),
    volumes: &[Volume],
    restarts: &[Time],
) -> Vec<Span> {
    let periods = Vec::from_iter(volumes.chunk_by(|one, next| one.since == next.since));
    let end_of = |index: usize| periods[index][periods[index].len() - 1].closed;
    let excursions = excursions_among(&periods);
    let mut spans = Vec::<Span>::new();
    for (index, period) in periods.iter().enumerate() {
        let Volume { stream, since, .. } = period[0];
        let is_excursion = excursions[index];
        let later = periods[index + 1..].iter().map(|it| it[0].since);
        let later = Vec::from_iter(later.chain(restarts.iter().copied()));
        let (mut from, mut adjoins) = (if index == 0 { since.max(instant) } else { since }, false);
        // An idle stream may have been closed further than its next collector knew.
        for to in period.iter().map(|volume| volume.closed.min(end_of(index))) {
            if to < from {
                continue;
            }
            // Where the clocks have come back to, they may have leapt ahead unseen, as at a cold start.
            let is_trusted = !later.iter().any(|time| (from..to).contains(time));
            match spans.last_mut() {
                _ if !is_trusted => {}
                Some(span) if adjoins => span.times = *span.times.start()..=to,
                _ => spans.push(Span { base, stream, since, times: from..=to, is_excursion }),
            }
            (from, adjoins) = (Time(to.0.saturating_add(1)), is_trusted);
        }
    }
    spans
}

pub(super) struct Moments {
    /// In the order of their backups.
    pub spans: Vec<Span>,
    /// The last time that the clocks are known to have shown.
    pub end: Time,
}

impl Moments {
    pub fn span_of(&self, time: Time) -> Option<&Span> {
        let mut spans = self.spans.iter().filter(|span| span.times.contains(&time));
        let latest = spans.next_back()?;
        let came_twice = spans.any(|it| it.stream == latest.stream && it.since != latest.since);
        let is_yet_to_come = time > self.end && time.since(self.end) <= OVERSHOOT_MAX;
        (!came_twice && !latest.is_excursion && !is_yet_to_come).then_some(latest)
    }

    /// The last moment before `time` that can be given, and the first after it.
    pub fn nearest_to(&self, time: Time) -> Vec<Time> {
        let ends = self.spans.iter().flat_map(|span| [*span.times.start(), *span.times.end()]);
        let around = |Time(end)| [end.saturating_sub(1), end, end.saturating_add(1)].map(Time);
        let candidates = ends.chain([self.end]).flat_map(around);
        let (before, after): (Vec<_>, Vec<_>) =
            candidates.filter(|&it| self.span_of(it).is_some()).partition(|&it| it < time);
        before.into_iter().max().into_iter().chain(after.into_iter().min()).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Of a backup at time 10, and volumes with these `since` and `closed`.
    fn given(volumes: &[(u64, u64)], restarts: &[Time]) -> Vec<u64> {
        let volume = |&(since, closed): &(u64, u64)| Volume {
            stream: 1,
            first: 1,
            last: 1,
            closed: Time(closed),
            since: Time(since),
        };
        let volumes = Vec::from_iter(volumes.iter().map(volume));
        let spans = spans_of((1, Time(10)), &volumes, restarts);
        let moments = Moments { spans, end: volumes[volumes.len() - 1].closed };
        (0..100).filter(|&time| moments.span_of(Time(time)).is_some()).collect()
    }

    #[test]
    fn a_moment_is_given_only_if_the_clocks_have_shown_it_once() {
        assert_eq!(given(&[(0, 11), (0, 13)], &[]), [10, 11, 12, 13]);
        assert_eq!(given(&[(0, 11), (50, 52), (14, 15)], &[]), [10, 11, 14, 15]);
        assert_eq!(given(&[(0, 11), (16, 17), (14, 19)], &[]), [10, 11, 14, 15, 18, 19]);
        assert_eq!(given(&[(0, 11), (14, 19), (18, 21)], &[]), [10, 11, 18, 19, 20, 21]);
    }

    #[test]
    fn an_error_that_is_undone_or_disputed_is_refused_in_all_its_periods() {
        assert_eq!(given(&[(0, 11), (20, 22), (24, 30), (28, 29)], &[]), [10, 11, 28, 29]);
        assert_eq!(
            given(&[(0, 11), (u64::MAX, 12), (20, 22), (20, 30), (u64::MAX, 20), (28, 29)], &[]),
            [10, 11, 28, 29]
        );
        assert_eq!(given(&[(0, 11), (20, 22), (u64::MAX, 40)], &[]), [10, 11]);
        assert_eq!(
            given(&[(0, 11), (u64::MAX, 12), (20, 21), (u64::MAX, 40)], &[]),
            [10, 11, 20, 21]
        );
    }

    #[test]
    fn a_leap_that_no_tick_saw_is_known_by_the_way_back() {
        assert_eq!(given(&[(0, 11), (0, 50), (0, 52), (14, 15)], &[]), [10, 11, 14, 15]);
        assert_eq!(given(&[(0, 11), (0, 50)], &[Time(14)]), [10, 11]);
    }
}
