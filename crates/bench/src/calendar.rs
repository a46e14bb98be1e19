//! When the transfers of a dated history were booked.

/// What makes the workload's schema a dated one.
pub(crate) const RETENTION: &str = "\
    ALTER TABLE entries ADD booked_at timestamptz NOT NULL DEFAULT now(); \
    ALTER TABLE entries SET (retention_column = booked_at); \
    ALTER TABLE transfers SET (retention_column = booked_at);";

/// A history is spread evenly over so many days, from the start of 2020.
pub(crate) const DAYS: u64 = 40;
const MICROS_PER_DAY: u64 = 86_400_000_000;
/// PostgreSQL counts from the start of 2000.
const FIRST_DAY: u64 = 7305;

/// How many of a `history` were booked on its first `days`.
pub(crate) fn booked_within(days: u64, history: u64) -> u64 {
    (history * days).div_ceil(DAYS)
}

/// The time of one transfer of a `history`, as a binary `timestamptz`.
pub(crate) fn booked_at(sequence: u64, history: u64) -> i64 {
    let elapsed = u128::from(sequence) * u128::from(DAYS * MICROS_PER_DAY) / u128::from(history);
    (FIRST_DAY * MICROS_PER_DAY) as i64 + elapsed as i64
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_transfers_of_the_first_days_are_those_before_the_next_midnight() {
        for history in [41, 3001, 80_000, (1 << 34) - 1] {
            let (first, midnight) = (booked_within(33, history), booked_at(33, DAYS));
            assert!(booked_at(first - 1, history) < midnight);
            assert!(booked_at(first, history) >= midnight);
        }
    }
}
