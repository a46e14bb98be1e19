//! Between counts of days and the calendar.

use super::{DAY, HOUR, MINUTE};

pub(crate) const MONTH_NAMES: [&str; 12] = [
    "January",
    "February",
    "March",
    "April",
    "May",
    "June",
    "July",
    "August",
    "September",
    "October",
    "November",
    "December",
];
pub(crate) const WEEKDAY_NAMES: [&str; 7] =
    ["Sunday", "Monday", "Tuesday", "Wednesday", "Thursday", "Friday", "Saturday"];

/// The calendar repeats every 400 years.
pub(super) const CYCLE_DAYS: i64 = 146_097;

/// A reading of a calendar and a wall clock. Year 0 is 1 BC.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct Civil {
    pub year: i64,
    pub month: i64,
    pub day: i64,
    /// Microseconds since midnight.
    pub time: i64,
}

pub(crate) fn days_in_month(year: i64, month: i64) -> i64 {
    match month {
        2 if year % 4 == 0 && (year % 100 != 0 || year % 400 == 0) => 29,
        2 => 28,
        4 | 6 | 9 | 11 => 30,
        _ => 31,
    }
}

/// Days from 2000-03-01 to the 1st of March, `years` later. Years that begin in March end with
/// their leap day, and so their months always start at the same offsets.
fn march_first(years: i64) -> i64 {
    years * 365 + years.div_euclid(4) - years.div_euclid(100) + years.div_euclid(400)
}

fn month_offset(months_since_march: i64) -> i64 {
    (153 * months_since_march + 2) / 5
}

const JANUARY_AND_FEBRUARY_2000: i64 = 60;

impl Civil {
    pub fn date(year: i64, month: i64, day: i64) -> Self {
        Self { year, month, day, time: 0 }
    }

    pub fn of_date(date: i64) -> Self {
        let days = date - JANUARY_AND_FEBRUARY_2000;
        let mut years = (days * 400).div_euclid(CYCLE_DAYS) + 1;
        while march_first(years) > days {
            years -= 1;
        }
        let day_of_year = days - march_first(years);
        let months = (5 * day_of_year + 2) / 153;
        Self::date(
            2000 + years + i64::from(months >= 10),
            (months + 2) % 12 + 1,
            day_of_year - month_offset(months) + 1,
        )
    }

    pub fn of_timestamp(at: i64) -> Self {
        Self { time: at.rem_euclid(DAY), ..Self::of_date(at.div_euclid(DAY)) }
    }

    pub fn is_valid(&self) -> bool {
        (1..=12).contains(&self.month)
            && (1..=days_in_month(self.year, self.month)).contains(&self.day)
    }

    /// Since 2000-01-01.
    pub fn days(&self) -> i64 {
        let years = self.year - 2000 - i64::from(self.month < 3);
        JANUARY_AND_FEBRUARY_2000
            + march_first(years)
            + month_offset((self.month + 9) % 12)
            + self.day
            - 1
    }

    pub fn microseconds(&self) -> i128 {
        i128::from(self.days()) * i128::from(DAY) + i128::from(self.time)
    }

    /// Without a year 0: negative before Christ.
    pub fn common_year(&self) -> i64 {
        if self.year > 0 { self.year } else { self.year - 1 }
    }

    pub fn hour(&self) -> i64 {
        self.time / HOUR
    }

    pub fn minute(&self) -> i64 {
        self.time / MINUTE % 60
    }

    /// Sunday is 0.
    pub fn weekday(&self) -> i64 {
        (self.days() + 6).rem_euclid(7)
    }

    /// Monday is 1, and Sunday 7.
    pub fn iso_weekday(&self) -> i64 {
        (self.weekday() + 6) % 7 + 1
    }

    pub fn day_of_year(&self) -> i64 {
        self.days() - Self::date(self.year, 1, 1).days() + 1
    }

    /// The Thursday of this week, whose year is the one that the week belongs to.
    pub fn thursday(&self) -> Self {
        Self::of_date(self.days() + 4 - self.iso_weekday())
    }

    pub fn iso_week(&self) -> i64 {
        (self.thursday().day_of_year() - 1) / 7 + 1
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_day_follows_the_one_before() {
        let mut expected = Civil::date(1600, 1, 1);
        for date in -CYCLE_DAYS..CYCLE_DAYS {
            assert_eq!((Civil::of_date(date), expected.days()), (expected, date));
            expected.day += 1;
            if !expected.is_valid() {
                expected =
                    Civil::date(expected.year + expected.month / 12, expected.month % 12 + 1, 1);
            }
        }
    }
}
