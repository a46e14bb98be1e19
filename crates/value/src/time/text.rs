//! Dates and timestamps as text. They are always written as in ISO 8601.

use std::io::Write;

use super::*;
use crate::{Context, Type};

/// How a date is read that does not begin with a whole year.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub enum DateOrder {
    #[default]
    Mdy,
    Dmy,
    Ymd,
}

impl DateOrder {
    /// The default context with each of the other orders.
    pub fn others() -> [Context; 2] {
        [Self::Dmy, Self::Ymd].map(|date_order| Context { date_order, ..Context::default() })
    }
}

pub(crate) fn write_date(date: i32, output: &mut Vec<u8>) {
    if !is_finite_date(date) {
        return write_infinity(date < 0, output);
    }
    let civil = Civil::of_date(date.into());
    write_day(&civil, output);
    write_era(&civil, output);
}

/// With a zone, `at` is an instant, and is shown with its offset there.
pub(crate) fn write_timestamp(at: i64, zone: Option<&TimeZone>, output: &mut Vec<u8>) {
    if !is_finite(at) {
        return write_infinity(at < 0, output);
    }
    let offset = zone.map(|zone| zone.offset_at(at));
    let civil = Civil::of_timestamp(at + offset.unwrap_or(0));
    write_day(&civil, output);
    output.push(b' ');
    write_clock(civil.time.unsigned_abs(), output);
    if let Some(offset) = offset {
        write_offset(offset, output);
    }
    write_era(&civil, output);
}

fn write_infinity(negative: bool, output: &mut Vec<u8>) {
    output.extend_from_slice(if negative { b"-infinity" } else { b"infinity" });
}

fn write_day(civil: &Civil, output: &mut Vec<u8>) {
    _ = write!(output, "{:04}-{:02}-{:02}", civil.common_year().abs(), civil.month, civil.day);
}

fn write_era(civil: &Civil, output: &mut Vec<u8>) {
    if civil.year <= 0 {
        output.extend_from_slice(b" BC");
    }
}

pub(super) fn write_clock(microseconds: u64, output: &mut Vec<u8>) {
    let (seconds, fraction) = (microseconds / SECOND as u64, microseconds % SECOND as u64);
    _ = write!(output, "{:02}:{:02}:{:02}", seconds / 3600, seconds / 60 % 60, seconds % 60);
    if fraction != 0 {
        _ = write!(output, ".{fraction:06}");
        while output.pop_if(|digit| *digit == b'0').is_some() {}
    }
}

pub(crate) fn write_offset(offset: i64, output: &mut Vec<u8>) {
    let seconds = offset.abs() / SECOND;
    _ = write!(output, "{}{:02}", if offset < 0 { '-' } else { '+' }, seconds / 3600);
    if seconds % 3600 != 0 {
        _ = write!(output, ":{:02}", seconds / 60 % 60);
    }
    if seconds % 60 != 0 {
        _ = write!(output, ":{:02}", seconds % 60);
    }
}

pub(crate) fn parse_date(text: &str, context: &Context) -> Result<i32> {
    match read(text, context).map_err(|fault| fault.explain(Type::Date, text))? {
        Moment::Infinite(at) => Ok(date_of(at)),
        Moment::Civil(civil, _) => checked_date(civil.days()),
    }
}

/// `target` says whether the text's zone counts; a `timestamp` ignores it.
pub(crate) fn parse_timestamp(text: &str, target: Type, context: &Context) -> Result<i64> {
    match read(text, context).map_err(|fault| fault.explain(target, text))? {
        Moment::Infinite(at) => Ok(at),
        Moment::Civil(civil, _) if target == Type::Timestamp => {
            checked_timestamp(civil.microseconds())
        }
        Moment::Civil(civil, Some(Zone::Offset(offset))) => {
            checked_timestamp(civil.microseconds() - i128::from(offset))
        }
        Moment::Civil(civil, Some(Zone::Named(zone))) => zone.to_universal(civil.microseconds()),
        Moment::Civil(civil, None) => context.zone.to_universal(civil.microseconds()),
    }
}

enum Moment {
    Infinite(i64),
    Civil(Civil, Option<Zone>),
}

enum Zone {
    Offset(i64),
    Named(TimeZone),
}

pub(super) enum Fault {
    Syntax,
    Range,
    /// Something that PostgreSQL's very lenient reader may well accept.
    Unusual,
    Other(SqlError),
}

impl Fault {
    pub(super) fn explain(self, target: Type, text: &str) -> SqlError {
        let name =
            if target == Type::Timestamp { "timestamp".to_owned() } else { target.to_string() };
        match self {
            Self::Syntax => SqlError::new(
                SqlState::INVALID_DATETIME_FORMAT,
                format!("invalid input syntax for type {name}: \"{text}\""),
            ),
            Self::Range if target == Type::Interval => SqlError::new(
                SqlState::INTERVAL_FIELD_OVERFLOW,
                format!("interval field value out of range: \"{text}\""),
            ),
            Self::Range => SqlError::new(
                SqlState::DATETIME_FIELD_OVERFLOW,
                format!("date/time field value out of range: \"{text}\""),
            ),
            Self::Unusual => {
                SqlError::unsupported(format_args!("the notation of the {name} \"{text}\""))
                    .with_hint("Use ISO 8601.")
            }
            Self::Other(error) => error,
        }
    }
}

fn read(text: &str, context: &Context) -> Result<Moment, Fault> {
    let text = text.to_ascii_lowercase();
    let mut rest = crate::format::trim_space(&text);
    match rest {
        "infinity" => return Ok(Moment::Infinite(i64::MAX)),
        "-infinity" => return Ok(Moment::Infinite(i64::MIN)),
        "epoch" => {
            return Ok(Moment::Civil(Civil::of_date(UNIX_EPOCH_DAYS), Some(Zone::Offset(0))));
        }
        "now" => {
            let offset = context.zone.offset_at(context.now);
            return Ok(Moment::Civil(
                Civil::of_timestamp(context.now + offset),
                Some(Zone::Offset(offset)),
            ));
        }
        _ => {}
    }
    let mut fields = Fields { is_former: context.reading.is_former(), ..Fields::default() };
    while let Some(first) = rest.bytes().next() {
        match first {
            b'0'..=b'9' => fields.read_digits(&mut rest)?,
            b'a'..=b'z' => fields.read_word(&mut rest, context)?,
            b'+' | b'-' => fields.read_offset(&mut rest)?,
            b'.' => return Err(Fault::Unusual),
            _ if first.is_ascii_punctuation() || first.is_ascii_whitespace() => rest = &rest[1..],
            _ => return Err(Fault::Syntax),
        }
    }
    fields.finish(context.date_order)
}

pub(super) fn take_while<'a>(rest: &mut &'a str, belongs: impl Fn(char) -> bool) -> &'a str {
    let taken;
    (taken, *rest) = rest.split_at(rest.find(|next| !belongs(next)).unwrap_or(rest.len()));
    taken
}

pub(super) fn number(digits: &str) -> Result<i64, Fault> {
    if digits.is_empty() || !digits.bytes().all(|byte| byte.is_ascii_digit()) {
        return Err(Fault::Unusual);
    }
    digits.parse::<i32>().map(i64::from).map_err(|_| Fault::Range)
}

/// Reads `H:M`, `H:M:S` or `H:M:S.fraction`.
pub(super) fn read_clock(text: &str) -> Result<i64, Fault> {
    let (whole, fraction) = text.split_at(text.find('.').unwrap_or(text.len()));
    let mut parts = whole.split(':');
    let (hours, minutes, seconds) = match [parts.next(), parts.next(), parts.next(), parts.next()] {
        [Some(hours), Some(minutes), Some(seconds), None] => {
            (number(hours)?, number(minutes)?, number(seconds)?)
        }
        [Some(hours), Some(minutes), None, _] if fraction.is_empty() => {
            (number(hours)?, number(minutes)?, 0)
        }
        _ => return Err(Fault::Unusual),
    };
    let fraction = if fraction.is_empty() {
        0.0
    } else {
        fraction.parse::<f64>().map_err(|_| Fault::Syntax)?
    };
    if minutes > 59 || seconds > 60 {
        return Err(Fault::Range);
    }
    Ok(hours * HOUR
        + minutes * MINUTE
        + seconds * SECOND
        + (fraction * 1e6).round_ties_even() as i64)
}

fn set_once<T>(field: &mut Option<T>, value: T) -> Result<(), Fault> {
    if field.replace(value).is_some() { Err(Fault::Syntax) } else { Ok(()) }
}

fn position_in(names: &[&str], word: &str) -> Option<i64> {
    let word = if word.eq_ignore_ascii_case("sept") { "sep" } else { word };
    let matches =
        |name: &&str| name.eq_ignore_ascii_case(word) || name[..3].eq_ignore_ascii_case(word);
    names.iter().position(matches).map(|index| index as i64)
}

/// The words that PostgreSQL knows in a date, other than the names of zones.
#[derive(Clone, Copy)]
pub(super) enum Keyword {
    Month(i64),
    Weekday,
    Afternoon(bool),
    BeforeChrist(bool),
    DaysAhead(i64),
    BeforeTime,
    Noise,
    Rare,
}

impl Keyword {
    pub(super) fn of(word: &str) -> Option<Self> {
        Some(match word {
            "t" => Self::BeforeTime,
            "am" | "pm" => Self::Afternoon(word == "pm"),
            "ad" | "bc" => Self::BeforeChrist(word == "bc"),
            "at" | "on" => Self::Noise,
            "yesterday" => Self::DaysAhead(-1),
            "today" => Self::DaysAhead(0),
            "tomorrow" => Self::DaysAhead(1),
            "j" | "jd" | "julian" | "y" | "m" | "d" | "h" | "mm" | "s" | "allballs" | "dst"
            | "tues" | "weds" | "thur" | "thurs" | "epoch" | "now" | "infinity" | "dow" | "doy"
            | "isodow" | "isoyear" => Self::Rare,
            _ if position_in(&WEEKDAY_NAMES, word).is_some() => Self::Weekday,
            _ => Self::Month(position_in(&MONTH_NAMES, word)? + 1),
        })
    }
}

#[derive(Default)]
struct Fields {
    /// Whether the text is read as before release 0.7.
    is_former: bool,
    weekday: Option<()>,
    /// The date's numbers in the order written, each with its count of digits.
    numbers: Vec<(i64, usize)>,
    month_by_name: Option<i64>,
    time: Option<i64>,
    zone: Option<Zone>,
    afternoon: Option<bool>,
    before_christ: Option<bool>,
}

impl Fields {
    fn date_parts(&self) -> usize {
        self.numbers.len() + usize::from(self.month_by_name.is_some())
    }

    fn read_digits(&mut self, rest: &mut &str) -> Result<(), Fault> {
        let is_digit = |next: char| next.is_ascii_digit();
        match rest.trim_start_matches(is_digit).chars().next() {
            Some(':') if self.date_parts() == 0 => Err(Fault::Unusual),
            Some(':') => set_once(
                &mut self.time,
                read_clock(take_while(rest, |next| is_digit(next) || next == ':' || next == '.'))?,
            ),
            Some('-' | '/' | '.') if self.date_parts() > 0 => Err(Fault::Unusual),
            Some(separator @ ('-' | '/' | '.')) => {
                let named_month =
                    rest.split(separator).nth(1).is_some_and(|part| !part.starts_with(is_digit));
                let date = take_while(rest, |next| {
                    is_digit(next)
                        || next == separator
                        || (named_month && next.is_ascii_lowercase())
                });
                self.read_date(date, separator)
            }
            _ => self.read_number(take_while(rest, is_digit)),
        }
    }

    fn read_date(&mut self, date: &str, separator: char) -> Result<(), Fault> {
        // PostgreSQL allows only a zone before a date that is written as one word.
        let is_first = (self.weekday, self.afternoon, self.before_christ) == (None, None, None);
        if !is_first && !self.is_former {
            return Err(Fault::Syntax);
        } else if matches!(self.zone, Some(Zone::Named(_))) && !self.is_former {
            return Err(Fault::Unusual);
        }
        for part in date.split(separator) {
            match position_in(&MONTH_NAMES, part) {
                Some(month) => set_once(&mut self.month_by_name, month + 1)?,
                None if part.starts_with(|first: char| first.is_ascii_lowercase()) => {
                    return Err(Fault::Syntax);
                }
                None => self.numbers.push((number(part)?, part.len())),
            }
        }
        match self.numbers[..] {
            // A day of the year, or a number with a fraction.
            [_, (_, 3), ..] => Err(Fault::Unusual),
            [_, _] if separator == '.' => Err(Fault::Unusual),
            _ if self.date_parts() == 3 => Ok(()),
            _ => Err(Fault::Syntax),
        }
    }

    fn read_number(&mut self, digits: &str) -> Result<(), Fault> {
        let value = number(digits).map_err(|_| Fault::Unusual)?;
        match (self.date_parts(), digits.len()) {
            (0, length @ (6 | 8)) => {
                self.numbers = vec![
                    (value / 10_000, if length == 8 { 4 } else { 0 }),
                    (value / 100 % 100, 2),
                    (value % 100, 2),
                ]
            }
            (0..3, 1 | 2 | 4) => self.numbers.push((value, digits.len())),
            (3, 6) if value / 100 % 100 < 60 && value % 100 < 60 => {
                set_once(
                    &mut self.time,
                    value / 10_000 * HOUR + value / 100 % 100 * MINUTE + value % 100 * SECOND,
                )?;
            }
            (3, 1 | 2) => return Err(Fault::Syntax),
            _ => return Err(Fault::Unusual),
        }
        Ok(())
    }

    fn read_word(&mut self, rest: &mut &str, context: &Context) -> Result<(), Fault> {
        let whole = *rest;
        let word = take_while(rest, |next| next.is_ascii_lowercase());
        let keyword = Keyword::of(word);
        // A keyword ends before a plus or a digit. Any other word goes on, as in `UTC+3` or `EST5EDT`.
        let goes_on = match rest.bytes().next() {
            Some(b'/' | b'_' | b'-' | b'.') => true,
            Some(b'+') => keyword.is_none() || self.is_former,
            Some(b'0'..=b'9') => keyword.is_none() && !self.is_former,
            _ => false,
        };
        if goes_on {
            *rest = whole;
            let compound =
                take_while(rest, |next| next.is_ascii_alphanumeric() || "/_+-.:".contains(next));
            return match (self.date_parts(), keyword) {
                (0, Some(Keyword::Month(_))) => Err(Fault::Unusual),
                (0, _) => Err(Fault::Syntax),
                _ if !self.is_former && !self.may_name_zone(compound) => Err(Fault::Unusual),
                _ => {
                    // The notation of POSIX allows nearly anything around a number.
                    let zone = TimeZone::find(compound).map_err(|error| {
                        let has_number = compound.contains(|it: char| it.is_ascii_digit());
                        if has_number { Fault::Unusual } else { Fault::Other(error) }
                    })?;
                    set_once(&mut self.zone, Zone::Named(zone))
                }
            };
        }
        match keyword {
            Some(Keyword::Month(_))
                if matches!(self.numbers[..], [(_, 1 | 2), _]) && !self.is_former =>
            {
                Err(Fault::Unusual)
            }
            Some(Keyword::Month(month)) => set_once(&mut self.month_by_name, month),
            Some(Keyword::BeforeTime)
                if self.date_parts() == 3
                    && rest.starts_with(|next: char| next.is_ascii_digit()) =>
            {
                Ok(())
            }
            Some(Keyword::Noise) => Ok(()),
            Some(Keyword::Weekday) if self.is_former => Ok(()),
            Some(Keyword::Weekday) => set_once(&mut self.weekday, ()),
            Some(Keyword::Afternoon(is_so)) => set_once(&mut self.afternoon, is_so),
            Some(Keyword::BeforeChrist(is_so)) => set_once(&mut self.before_christ, is_so),
            Some(Keyword::DaysAhead(ahead)) if self.date_parts() == 0 => {
                let day = Civil::of_timestamp(context.zone.to_local(context.now) + ahead * DAY);
                self.numbers = vec![(day.year, 4), (day.month, 2), (day.day, 2)];
                Ok(())
            }
            Some(Keyword::DaysAhead(_)) => Err(Fault::Syntax),
            Some(Keyword::BeforeTime | Keyword::Rare) => Err(Fault::Unusual),
            None => match TimeZone::find(word) {
                Ok(zone) => set_once(&mut self.zone, Zone::Named(zone)),
                Err(error)
                    if error.state == SqlState::FEATURE_NOT_SUPPORTED && self.date_parts() > 0 =>
                {
                    Err(Fault::Other(error))
                }
                Err(_) => Err(Fault::Syntax),
            },
        }
    }

    /// A word that goes on names a zone only after the month and the day, and if no sign follows another.
    fn may_name_zone(&self, compound: &str) -> bool {
        let lacks_only_year =
            self.month_by_name.is_some() && matches!(self.numbers[..], [(1..=31, 1 | 2)]);
        (self.date_parts() >= 3 || lacks_only_year)
            && !["-+", "++", ":+"].iter().any(|it| compound.contains(it))
    }

    fn read_offset(&mut self, rest: &mut &str) -> Result<(), Fault> {
        let sign = if rest.starts_with('-') { -1 } else { 1 };
        *rest = rest[1..].trim_ascii_start();
        let text = take_while(rest, |next| next.is_ascii_digit() || ":.-".contains(next));
        if text.is_empty() {
            return Err(Fault::Syntax);
        }
        let (hours, minutes, seconds) =
            match text.split(':').map(number).collect::<Result<Vec<_>, _>>()?[..] {
                [packed] if text.len() > 2 => (packed / 100, packed % 100, 0),
                [hours] => (hours, 0, 0),
                [hours, minutes] => (hours, minutes, 0),
                [hours, minutes, seconds] => (hours, minutes, seconds),
                _ => return Err(Fault::Syntax),
            };
        if hours > 15 || minutes > 59 || seconds > 59 {
            let message = format!("time zone displacement out of range: \"{text}\"");
            return Err(Fault::Other(SqlError::new(
                SqlState::INVALID_TIME_ZONE_DISPLACEMENT_VALUE,
                message,
            )));
        }
        set_once(
            &mut self.zone,
            Zone::Offset(sign * (hours * HOUR + minutes * MINUTE + seconds * SECOND)),
        )
    }

    fn finish(self, order: DateOrder) -> Result<Moment, Fault> {
        // A year comes first if it has more than two digits, or was part of `YYMMDD`.
        let ((year, digits), month, day) = match (self.month_by_name, &self.numbers[..]) {
            (None, &[(day, 1 | 2), (month, _), year]) if order == DateOrder::Dmy => {
                (year, month, day)
            }
            (None, &[year, (month, _), (day, _)]) if order == DateOrder::Ymd => (year, month, day),
            (Some(month), &[year @ (_, 1 | 2), (day, 1 | 2)]) if order == DateOrder::Ymd => {
                (year, month, day)
            }
            (
                None,
                &[year @ (_, 0 | 3..), (month, _), (day, _)] | &[(month, _), (day, _), year],
            ) => (year, month, day),
            (Some(_), &[(0 | 32.., 1 | 2), _]) => return Err(Fault::Unusual),
            (Some(month), &[year @ (_, 3..), (day, _)] | &[(day, _), year]) => (year, month, day),
            (None, &[(month, 1 | 2), ..]) if !(1..=12).contains(&month) => {
                return Err(Fault::Range);
            }
            _ => return Err(Fault::Syntax),
        };
        let year = match year {
            0 if digits > 2 || self.before_christ == Some(true) => return Err(Fault::Range),
            _ if self.before_christ == Some(true) => 1 - year,
            ..70 if digits <= 2 => 2000 + year,
            _ if digits <= 2 => 1900 + year,
            _ => year,
        };
        let mut time = self.time.unwrap_or(0);
        if let Some(afternoon) = self.afternoon {
            if time >= 13 * HOUR {
                return Err(Fault::Range);
            }
            time = time % (12 * HOUR) + i64::from(afternoon) * 12 * HOUR;
        }
        let civil = Civil { year, month, day, time };
        if civil.is_valid() && time <= DAY {
            Ok(Moment::Civil(civil, self.zone))
        } else {
            Err(Fault::Range)
        }
    }
}
