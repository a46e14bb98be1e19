//! Counts of latencies, which can be added and subtracted.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};

/// The bounds within each power of ten, in hundredths: about evenly spaced, and round.
const STEPS: [u64; 10] = [100, 125, 160, 200, 250, 320, 400, 500, 630, 800];

/// From 10 µs to 100 s. Anything longer counts as 125 s.
const BOUNDS: [Duration; 7 * STEPS.len() + 2] = {
    let (mut bounds, mut bucket) = ([Duration::ZERO; 7 * STEPS.len() + 2], 0);
    while bucket < bounds.len() {
        let (power, step) = (bucket / STEPS.len(), bucket % STEPS.len());
        bounds[bucket] = Duration::from_nanos(100 * STEPS[step] * 10_u64.pow(power as u32));
        bucket += 1;
    }
    bounds
};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Histogram {
    /// By the bucket's number. The empty ones are left out.
    counts: BTreeMap<u8, u64>,
}

/// The longest latency in a bucket.
fn bound(bucket: u8) -> Duration {
    BOUNDS[usize::from(bucket).min(BOUNDS.len() - 1)]
}

impl Histogram {
    pub(super) fn record(&mut self, latency: Duration, count: u64) {
        let bucket = BOUNDS.partition_point(|&bound| bound < latency).min(BOUNDS.len() - 1);
        *self.counts.entry(bucket as u8).or_default() += count;
    }

    pub fn count(&self) -> u64 {
        self.counts.values().sum()
    }

    /// Exact if `limit` is 1, 2.5 or 5 times a power of ten.
    pub fn count_within(&self, limit: Duration) -> u64 {
        self.counts.iter().filter(|(bucket, _)| bound(**bucket) <= limit).map(|(_, it)| it).sum()
    }

    /// The latency that `fraction` of the requests were within, if there were any.
    pub fn quantile(&self, fraction: f64) -> Option<Duration> {
        let mut rest = fraction * self.count() as f64;
        for (&bucket, &count) in &self.counts {
            if rest <= count as f64 {
                let low = bucket.checked_sub(1).map_or(Duration::ZERO, bound);
                return Some(low + bound(bucket).saturating_sub(low).mul_f64(rest / count as f64));
            }
            rest -= count as f64;
        }
        None
    }

    pub fn add(&mut self, other: &Self) {
        for (&bucket, count) in &other.counts {
            *self.counts.entry(bucket).or_default() += count;
        }
    }

    #[must_use]
    pub fn since(&self, earlier: &Self) -> Self {
        let new = |(bucket, count): (&u8, &u64)| {
            let count = count.saturating_sub(*earlier.counts.get(bucket).unwrap_or(&0));
            (count > 0).then_some((*bucket, count))
        };
        Self { counts: self.counts.iter().filter_map(new).collect() }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn quantiles_are_close_and_round_bounds_exact() {
        let mut histogram = Histogram::default();
        assert_eq!(histogram.quantile(0.5), None);
        histogram.record(Duration::from_secs(1000), 7);
        let earlier = histogram.clone();
        (1..=10_000).for_each(|step| histogram.record(Duration::from_micros(10 * step), 3));
        let histogram = histogram.since(&earlier);
        assert_eq!(histogram.count(), 30_000);
        assert_eq!(histogram.count_within(Duration::from_millis(25)), 7500);
        for fraction in [0.1, 0.5, 0.99] {
            let found = histogram.quantile(fraction).unwrap().as_secs_f64();
            assert!((found / (0.1 * fraction) - 1.0).abs() < 0.01, "{fraction}: {found}");
        }
    }
}
