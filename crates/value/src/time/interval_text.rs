//! Intervals as text.

use std::io::Write;

use super::text::{Fault, Keyword, number, read_clock, take_while, write_clock};
use super::{DAY, HOUR, Interval, MINUTE, SECOND};
use crate::{Reading, Result, Type};

/// How an interval is written. Either is read.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub enum IntervalStyle {
    #[default]
    Postgres,
    Iso8601,
}

#[derive(Clone, Copy)]
enum Unit {
    Years(i128),
    Month,
    Days(i128),
    Microseconds(i64),
}

/// Each may also be written with a final "s".
const UNITS: &[(&[&str], Unit)] = &[
    (&["microsecond", "usec", "usecond", "us"], Unit::Microseconds(1)),
    (&["millisecond", "msec", "msecond", "ms"], Unit::Microseconds(1000)),
    (&["second", "sec", "s"], Unit::Microseconds(SECOND)),
    (&["minute", "min", "m"], Unit::Microseconds(MINUTE)),
    (&["hour", "hr", "h"], Unit::Microseconds(HOUR)),
    (&["day", "d"], Unit::Days(1)),
    (&["week", "w"], Unit::Days(7)),
    (&["month", "mon"], Unit::Month),
    (&["year", "yr", "y"], Unit::Years(1)),
    (&["decade", "dec"], Unit::Years(10)),
    (&["century", "centuries", "cent", "c"], Unit::Years(100)),
    (&["millennium", "millennia", "mil"], Unit::Years(1000)),
];

/// The units that `H:M:S` stands for, as bits by their place in [`UNITS`].
const CLOCK_UNITS: u32 = 0b11111;
/// Those that the fraction of a second stands for.
const FRACTION_UNITS: u32 = 0b11;

impl Interval {
    fn write_iso_8601(&self, output: &mut Vec<u8>) {
        let (months, time) = (i64::from(self.months), self.microseconds);
        let write_parts = |output: &mut Vec<u8>, parts: &[(i64, char)]| {
            for (count, unit) in parts.iter().filter(|(count, _)| *count != 0) {
                _ = write!(output, "{count}{unit}");
            }
        };
        output.push(b'P');
        write_parts(output, &[(months / 12, 'Y'), (months % 12, 'M'), (self.days.into(), 'D')]);
        let is_zero = (months, self.days, time) == (0, 0, 0);
        output.extend((time != 0 || is_zero).then_some(b'T'));
        write_parts(output, &[(time / HOUR, 'H'), (time % HOUR / MINUTE, 'M')]);
        if time % MINUTE != 0 || is_zero {
            let (sign, rest) = (if time < 0 { "-" } else { "" }, (time % MINUTE).abs());
            let seconds = format!("{}.{:06}", rest / SECOND, rest % SECOND);
            _ = write!(output, "{sign}{}S", seconds.trim_end_matches('0').trim_end_matches('.'));
        }
    }

    pub(crate) fn write_text(&self, style: IntervalStyle, output: &mut Vec<u8>) {
        if style == IntervalStyle::Iso8601 {
            return self.write_iso_8601(output);
        }
        let start = output.len();
        let mut after_negative = false;
        let mut begin_part = |output: &mut Vec<u8>, negative: bool| {
            if output.len() > start {
                output.push(b' ');
            }
            if negative || after_negative {
                output.push(if negative { b'-' } else { b'+' });
            }
            after_negative = negative;
        };
        for (count, unit) in
            [(self.months / 12, "year"), (self.months % 12, "mon"), (self.days, "day")]
        {
            if count != 0 {
                begin_part(output, count < 0);
                _ = write!(
                    output,
                    "{} {unit}{}",
                    count.unsigned_abs(),
                    if count == 1 { "" } else { "s" }
                );
            }
        }
        if self.microseconds != 0 || output.len() == start {
            begin_part(output, self.microseconds < 0);
            write_clock(self.microseconds.unsigned_abs(), output);
        }
    }

    pub(crate) fn parse(text: &str, reading: Reading) -> Result<Self> {
        let mut sum = Sum { is_former: reading.is_former(), ..Sum::default() };
        let read = match text.strip_prefix('P') {
            Some(designated) => sum.read_iso(designated),
            None => sum.read_words(&text.to_ascii_lowercase()),
        };
        read.and_then(|()| sum.finish()).map_err(|fault| fault.explain(Type::Interval, text))
    }
}

#[derive(Default)]
struct Sum {
    /// Whether the text is read as before release 0.7.
    is_former: bool,
    months: i128,
    days: i128,
    microseconds: i128,
    /// No unit may come twice.
    units_seen: u32,
    ago: bool,
}

fn take_quantity<'a>(rest: &mut &'a str) -> &'a str {
    let whole = *rest;
    *rest = rest.strip_prefix(['+', '-']).unwrap_or(rest);
    take_while(rest, |next| next.is_ascii_digit() || ".:-".contains(next));
    &whole[..whole.len() - rest.len()]
}

impl Sum {
    fn read_words(&mut self, mut rest: &str) -> Result<(), Fault> {
        let mut has_clock = false;
        loop {
            take_while(&mut rest, |next| next.is_ascii_whitespace() || next == '@' || next == ',');
            if rest.trim_ascii_end() == "ago" {
                self.ago = true;
                return Ok(());
            }
            let quantity = take_quantity(&mut rest);
            if quantity.is_empty() {
                return match rest.chars().next() {
                    None => Ok(()),
                    Some(next) if next.is_ascii_punctuation() || self.units_seen != 0 => {
                        Err(Fault::Unusual)
                    }
                    Some(_) if rest.contains(|next: char| next.is_ascii_digit()) => {
                        Err(Fault::Unusual)
                    }
                    Some(_) => Err(Fault::Syntax),
                };
            }
            let sign = if quantity.starts_with('-') { -1 } else { 1 };
            let unsigned = quantity.trim_start_matches(['+', '-']);
            if unsigned.is_empty()
                && rest.trim_ascii_start().starts_with(|it: char| it.is_ascii_digit())
            {
                return Err(Fault::Unusual);
            } else if unsigned.contains(':') {
                self.mark(CLOCK_UNITS)?;
                has_clock = true;
                self.microseconds += sign * i128::from(read_clock(unsigned)?);
            } else if let Some((years, months)) = unsigned.split_once('-') {
                let months =
                    Some(number(months)?).filter(|&months| months < 12).ok_or(Fault::Range)?;
                self.add(&(sign * i128::from(number(years)? * 12 + months)).to_string(), "month")?;
            } else {
                let (unit, before) = (self.take_unit(&mut rest)?, self.microseconds);
                self.add(quantity, unit)?;
                // PostgreSQL forgets the hours in a fraction that follows a clock, and wants a digit after a sign.
                let is_forgotten = has_clock && self.microseconds != before;
                let lacks_digit = unsigned.starts_with('.') && unsigned != quantity;
                if (is_forgotten || lacks_digit) && !self.is_former {
                    return Err(Fault::Unusual);
                }
            }
        }
    }

    /// A number without a unit counts seconds at the end, and days before a clock.
    fn take_unit<'a>(&self, rest: &mut &'a str) -> Result<&'a str, Fault> {
        *rest = rest.trim_ascii_start();
        match take_while(rest, |next| next.is_ascii_lowercase()) {
            "" if rest.is_empty() => Ok("second"),
            "" if take_quantity(&mut { rest }).contains(':') => Ok("day"),
            "" | "ago" => Err(Fault::Unusual),
            unit if self.is_former => Ok(unit),
            // As in a date, only a keyword ends before a plus or a digit.
            unit => match rest.bytes().next() {
                Some(b'-' | b'.') => Err(Fault::Unusual),
                Some(b'+' | b'0'..=b'9') if Keyword::of(unit).is_none() => Err(Fault::Unusual),
                _ => Ok(unit),
            },
        }
    }

    fn read_iso(&mut self, text: &str) -> Result<(), Fault> {
        let (date, time) = text.split_once('T').unwrap_or((text, ""));
        for (mut rest, m_unit, letters) in [(date, "month", "YMWD"), (time, "minute", "HMS")] {
            while !rest.is_empty() {
                let quantity = take_quantity(&mut rest);
                let letter = rest
                    .get(..1)
                    .filter(|letter| letters.contains(letter))
                    .ok_or(Fault::Unusual)?;
                self.add(
                    quantity,
                    &if letter == "M" { m_unit.into() } else { letter.to_ascii_lowercase() },
                )?;
                rest = &rest[1..];
            }
        }
        Ok(())
    }

    fn mark(&mut self, units: u32) -> Result<(), Fault> {
        let repeated = self.units_seen & units != 0;
        self.units_seen |= units;
        if repeated { Err(Fault::Syntax) } else { Ok(()) }
    }

    fn add(&mut self, quantity: &str, unit: &str) -> Result<(), Fault> {
        let singular = unit.strip_suffix('s').filter(|singular| singular.len() > 1).unwrap_or(unit);
        let index = UNITS
            .iter()
            .position(|(names, _)| names.contains(&unit) || names.contains(&singular))
            .ok_or(Fault::Syntax)?;
        self.mark(1 << index)?;
        let (whole, fraction) = quantity.split_at(quantity.find('.').unwrap_or(quantity.len()));
        if quantity.parse::<f64>().is_err() {
            return Err(Fault::Unusual);
        }
        let has_digits = whole.ends_with(|last: char| last.is_ascii_digit());
        let whole = if has_digits {
            i128::from(whole.parse::<i64>().map_err(|_| Fault::Range)?)
        } else {
            0
        };
        let fraction = fraction.parse::<f64>().unwrap_or(0.0)
            * if quantity.starts_with('-') { -1.0 } else { 1.0 };
        if matches!(UNITS[index].1, Unit::Microseconds(SECOND)) && fraction != 0.0 {
            self.mark(FRACTION_UNITS)?;
        }
        match UNITS[index].1 {
            Unit::Years(years) => {
                self.months +=
                    whole * years * 12 + (fraction * years as f64 * 12.0).round_ties_even() as i128
            }
            Unit::Month => {
                self.months += whole;
                self.add_days(fraction * 30.0);
            }
            Unit::Days(days) => {
                self.days += whole * days;
                self.add_days(fraction * days as f64);
            }
            Unit::Microseconds(length) => {
                self.microseconds += whole * i128::from(length);
                self.add_microseconds(fraction * length as f64);
            }
        }
        Ok(())
    }

    fn add_days(&mut self, days: f64) {
        self.days += days as i128;
        self.add_microseconds(days.fract() * DAY as f64);
    }

    fn add_microseconds(&mut self, microseconds: f64) {
        self.microseconds += microseconds as i128 + microseconds.fract().round_ties_even() as i128;
    }

    fn finish(&self) -> Result<Interval, Fault> {
        if self.units_seen == 0 {
            return Err(Fault::Syntax);
        }
        let sign = if self.ago { -1 } else { 1 };
        Interval::checked(sign * self.months, sign * self.days, sign * self.microseconds)
            .map_err(|_| Fault::Range)
    }
}
