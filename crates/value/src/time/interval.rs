//! Spans of time.

use serde::{Deserialize, Serialize};

use super::{DAY, overflow};
use crate::{Result, SqlError};

/// Months and days have no fixed length, so they are kept apart from the rest.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Interval {
    pub months: i32,
    pub days: i32,
    pub microseconds: i64,
}

impl Interval {
    pub(crate) fn checked(months: i128, days: i128, microseconds: i128) -> Result<Self> {
        match (months.try_into(), days.try_into(), microseconds.try_into()) {
            (Ok(months), Ok(days), Ok(microseconds)) => Ok(Self { months, days, microseconds }),
            _ => Err(overflow("interval")),
        }
    }

    fn parts(self) -> [i128; 3] {
        [self.months.into(), self.days.into(), self.microseconds.into()]
    }

    /// What comparisons go by: microseconds, with 30 days to the month.
    pub(crate) fn span(&self) -> i128 {
        let [months, days, microseconds] = self.parts();
        (months * 30 + days) * i128::from(DAY) + microseconds
    }

    /// The interval of that span with as much as possible in the larger units.
    pub(crate) fn of_span(span: i128) -> Result<Self> {
        let day = i128::from(DAY);
        let limited = |count: i128| count.clamp(i32::MIN.into(), i32::MAX.into());
        let months = limited(span / (30 * day));
        let days = limited(span / day - months * 30);
        Self::checked(months, days, span - (months * 30 + days) * day)
    }

    pub(crate) fn add(self, other: Self, sign: i128) -> Result<Self> {
        let (a, b) = (self.parts(), other.parts());
        Self::checked(a[0] + sign * b[0], a[1] + sign * b[1], a[2] + sign * b[2])
    }

    pub(crate) fn negate(self) -> Result<Self> {
        Self::default().add(self, -1)
    }

    pub(crate) fn divide(self, divisor: f64) -> Result<Self> {
        if divisor == 0.0 {
            Err(SqlError::division_by_zero())
        } else {
            self.scale(|part| part / divisor)
        }
    }

    /// Scales each part. A fraction of a month becomes days, and one of a day becomes time; both
    /// are first rounded to six places, so that a third of three months is not 29 days and a bit.
    pub(crate) fn scale(self, scale: impl Fn(f64) -> f64) -> Result<Self> {
        let rounded = |float: f64| (float * 1e6).round_ties_even() / 1e6;
        let (months, days) = (scale(self.months.into()), scale(self.days.into()));
        let spilled_days = rounded(months.fract() * 30.0);
        let spilled_seconds =
            rounded((days.fract() + spilled_days - spilled_days.trunc()) * 86_400.0);
        let microseconds =
            (scale(self.microseconds as f64) + spilled_seconds % 86_400.0 * 1e6).round_ties_even();
        let days = days.trunc() + spilled_days.trunc() + (spilled_seconds / 86_400.0).trunc();
        if (months + days + microseconds).is_nan() {
            return Err(overflow("interval"));
        }
        Self::checked(months as i128, days as i128, microseconds as i128)
    }

    /// Turns each 24 hours into a day.
    pub(crate) fn justify_hours(self) -> Result<Self> {
        let [months, days, microseconds] = self.parts();
        let total = days * i128::from(DAY) + microseconds;
        Self::checked(months, total / i128::from(DAY), total % i128::from(DAY))
    }

    /// Turns hours into days, and days into months. As in PostgreSQL, the months must fit even before a
    /// negative rest is borrowed from them.
    pub(crate) fn justify(self) -> Result<Self> {
        let [months, days, microseconds] = self.parts();
        Self::checked(months + (days + microseconds / i128::from(DAY)) / 30, 0, 0)?;
        Self::of_span(self.span())
    }

    /// Turns each 30 days into a month.
    pub(crate) fn justify_days(self) -> Result<Self> {
        let [months, days, microseconds] = self.parts();
        let total = months * 30 + days;
        Self::checked(total / 30, total % 30, microseconds)
    }
}
