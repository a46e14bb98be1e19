//! When the transfers of a dated history were booked.

/// What makes the workload's schema a dated one.
pub(crate) const RETENTION: &str = "\
    ALTER TABLE entries ADD booked_at timestamptz NOT NULL DEFAULT now(); \
    ALTER TABLE entries SET (retention_column = booked_at); \
    ALTER TABLE transfers SET (retention_column = booked_at);";

/// A history is spread evenly over so many days, from the start of 2020.
pub(crate) const DAYS: u64 = 40;
const DAYS_OF_JANUARY: u64 = 31;
const SECONDS_PER_DAY: u64 = 86_400;

/// How many of a `history` were booked on its first `days`.
pub(crate) fn booked_within(days: u64, history: u64) -> u64 {
    (history * days).div_ceil(DAYS)
}

/// Appends the time of one transfer of a `history`, as a column of a `COPY`.
pub(crate) fn put_time(text: &mut Vec<u8>, sequence: u64, history: u64) {
    let second = sequence * DAYS * SECONDS_PER_DAY / history;
    let day = second / SECONDS_PER_DAY;
    let (month, day) = (1 + day / DAYS_OF_JANUARY, 1 + day % DAYS_OF_JANUARY);
    let fields = [month, day, second / 3600 % 24, second / 60 % 60, second % 60, 0];
    text.extend(b"2020-");
    for (field, end) in fields.into_iter().zip(*b"- ::+\t") {
        text.extend([b'0' + field as u8 / 10, b'0' + field as u8 % 10, end]);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_transfers_of_the_first_days_are_those_before_the_next_midnight() {
        let time = |sequence, history| {
            let mut text = Vec::new();
            put_time(&mut text, sequence, history);
            String::from_utf8(text).unwrap()
        };
        for history in [41, 3001, 80_000, (1 << 34) - 1] {
            let (first, midnight) = (booked_within(33, history), "2020-02-03 00:00:00+00\t");
            assert!(&*time(first - 1, history) < midnight && midnight <= &*time(first, history));
        }
        assert_eq!(time(9_999_999, 10_000_000), "2020-02-09 23:59:59+00\t");
    }
}
