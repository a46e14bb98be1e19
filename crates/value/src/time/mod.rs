//! Dates, timestamps and intervals, in the proleptic Gregorian calendar.

mod calendar;
mod clock;
mod interval;
mod interval_text;
mod text;
mod zone;

use std::time::{SystemTime, UNIX_EPOCH};

pub(crate) use calendar::{Civil, MONTH_NAMES, WEEKDAY_NAMES, days_in_month};
pub(crate) use clock::{checked_time, parse_time, write_time};
pub use interval::Interval;
pub use interval_text::IntervalStyle;
pub use text::DateOrder;
pub(crate) use text::{parse_date, parse_timestamp, write_date, write_offset, write_timestamp};
pub use zone::TimeZone;

use crate::{Result, SqlError, SqlState};

// Durations in microseconds.
pub(crate) const SECOND: i64 = 1_000_000;
pub(crate) const MINUTE: i64 = 60 * SECOND;
pub(crate) const HOUR: i64 = 60 * MINUTE;
pub(crate) const DAY: i64 = 24 * HOUR;

/// 1970-01-01, counted from 2000-01-01.
pub(crate) const UNIX_EPOCH_DAYS: i64 = -10_957;

/// From 4714-11-24 BC, the first Julian day, to the end of the years 5874897 and 294276.
const DATES: std::ops::Range<i64> = -2_451_545..2_145_031_949;
const TIMESTAMPS: std::ops::Range<i64> = DATES.start * DAY..106_751_983 * DAY;

/// As in [`crate::Value::TimestampTz`].
pub fn timestamp_of(time: SystemTime) -> i64 {
    time.duration_since(UNIX_EPOCH).unwrap_or_default().as_micros() as i64 + UNIX_EPOCH_DAYS * DAY
}

pub(crate) fn overflow(what: &str) -> SqlError {
    SqlError::new(SqlState::DATETIME_FIELD_OVERFLOW, format!("{what} out of range"))
}

pub(crate) fn is_finite_date(date: i32) -> bool {
    date != i32::MIN && date != i32::MAX
}

pub(crate) fn is_finite(timestamp: i64) -> bool {
    timestamp != i64::MIN && timestamp != i64::MAX
}

pub(crate) fn checked_date(days: i64) -> Result<i32> {
    if DATES.contains(&days) { Ok(days as i32) } else { Err(overflow("date")) }
}

pub(crate) fn checked_timestamp(microseconds: i128) -> Result<i64> {
    i64::try_from(microseconds)
        .ok()
        .filter(|at| TIMESTAMPS.contains(at))
        .ok_or_else(|| overflow("timestamp"))
}

pub(crate) fn add_days(date: i32, days: i64) -> Result<i32> {
    if is_finite_date(date) { checked_date(i64::from(date) + days) } else { Ok(date) }
}

pub(crate) fn midnight_of(date: i32) -> Result<i64> {
    match date {
        i32::MIN => Ok(i64::MIN),
        i32::MAX => Ok(i64::MAX),
        _ => checked_timestamp(i128::from(date) * i128::from(DAY)),
    }
}

pub(crate) fn date_of(timestamp: i64) -> i32 {
    match timestamp {
        i64::MIN => i32::MIN,
        i64::MAX => i32::MAX,
        _ => timestamp.div_euclid(DAY) as i32,
    }
}

/// Adds months and days on the wall clock of `zone`, and then the rest as elapsed time.
pub(crate) fn add_interval(mut at: i64, interval: Interval, zone: &TimeZone) -> Result<i64> {
    if !is_finite(at) {
        return Ok(at);
    }
    if interval.months != 0 {
        let mut civil = Civil::of_timestamp(zone.to_local(at));
        let months = civil.year * 12 + civil.month - 1 + i64::from(interval.months);
        (civil.year, civil.month) = (months.div_euclid(12), months.rem_euclid(12) + 1);
        civil.day = civil.day.min(days_in_month(civil.year, civil.month));
        at = zone.to_universal(civil.microseconds())?;
    }
    if interval.days != 0 {
        at = zone.to_universal(
            i128::from(zone.to_local(at)) + i128::from(interval.days) * i128::from(DAY),
        )?;
    }
    checked_timestamp(i128::from(at) + i128::from(interval.microseconds))
}

pub(crate) fn difference(later: i64, earlier: i64) -> Result<Interval> {
    if !is_finite(later) || !is_finite(earlier) {
        return Err(SqlError::new(
            SqlState::DATETIME_FIELD_OVERFLOW,
            "cannot subtract infinite timestamps",
        ));
    }
    let elapsed = later.checked_sub(earlier).ok_or_else(|| overflow("interval"))?;
    Interval::checked(0, (elapsed / DAY).into(), (elapsed % DAY).into())
}

/// The difference as a person would give it, in years, months and days.
pub(crate) fn age(later: i64, earlier: i64, zone: &TimeZone) -> Result<Interval> {
    if !is_finite(later) || !is_finite(earlier) {
        return Err(SqlError::unsupported("the age of an infinite timestamp"));
    }
    if later < earlier {
        return age(earlier, later, zone)?.negate();
    }
    let [to, from] = [later, earlier].map(|at| Civil::of_timestamp(zone.to_local(at)));
    let time = to.time - from.time;
    let mut days = to.day - from.day + time.div_euclid(DAY);
    let mut months = (to.year - from.year) * 12 + to.month - from.month;
    while days < 0 {
        days += days_in_month(from.year, from.month);
        months -= 1;
    }
    Interval::checked(months.into(), days.into(), time.rem_euclid(DAY).into())
}

/// To `digits` after the seconds' point.
pub(crate) fn round_timestamp(at: i64, digits: u8) -> i64 {
    if !is_finite(at) {
        return at;
    }
    let unit = 10i64.pow(6u32.saturating_sub(digits.into()));
    (at + at.signum() * (unit / 2)) / unit * unit
}
