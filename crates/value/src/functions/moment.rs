//! Functions of dates, timestamps and intervals.

use super::*;
use crate::time::{
    self, Civil, DAY, HOUR, MINUTE, SECOND, UNIX_EPOCH_DAYS, add_interval, midnight_of,
};
use crate::{Interval, Numeric, TimeZone};

pub(super) static TABLES: &[&[Function]] = &[OPERATORS, FUNCTIONS, MISSING];

static UTC: TimeZone = TimeZone::UTC;

static OPERATORS: &[Function] = overloads! {
    "+"(date: Date, days: Int4) -> Date = time::add_days(date, days)?;
    "+"(days: Int4, date: Date) -> Date = time::add_days(date, days)?;
    "-"(date: Date, days: Int4) -> Date = time::add_days(date, -days)?;
    "-"(a: Date, b: Date) -> Int4 = days_between(a, b)?;
    "+"(date: Date, span: Interval) -> Timestamp = add_interval(midnight_of(date)?, span, &UTC)?;
    "+"(span: Interval, date: Date) -> Timestamp = add_interval(midnight_of(date)?, span, &UTC)?;
    "-"(date: Date, span: Interval) -> Timestamp = add_interval(midnight_of(date)?, span.negate()?, &UTC)?;
    "+"(at: Timestamp, span: Interval) -> Timestamp = add_interval(at, span, &UTC)?;
    "+"(span: Interval, at: Timestamp) -> Timestamp = add_interval(at, span, &UTC)?;
    "-"(at: Timestamp, span: Interval) -> Timestamp = add_interval(at, span.negate()?, &UTC)?;
    "+"(at: TimestampTz, span: Interval) [context] -> TimestampTz = add_interval(at, span, &context.zone)?;
    "+"(span: Interval, at: TimestampTz) [context] -> TimestampTz = add_interval(at, span, &context.zone)?;
    "-"(at: TimestampTz, span: Interval) [context] -> TimestampTz = add_interval(at, span.negate()?, &context.zone)?;
    "-"(a: Timestamp, b: Timestamp) -> Interval = time::difference(a, b)?;
    "-"(a: TimestampTz, b: TimestampTz) -> Interval = time::difference(a, b)?;
    "+"(date: Date, time: Time) -> Timestamp = add_interval(midnight_of(date)?, span_of(time), &UTC)?;
    "+"(time: Time, date: Date) -> Timestamp = add_interval(midnight_of(date)?, span_of(time), &UTC)?;
    "+"(time: Time, span: Interval) -> Time = (time + span.microseconds % DAY).rem_euclid(DAY);
    "+"(span: Interval, time: Time) -> Time = (time + span.microseconds % DAY).rem_euclid(DAY);
    "-"(time: Time, span: Interval) -> Time = (time - span.microseconds % DAY).rem_euclid(DAY);
    "-"(a: Time, b: Time) -> Interval = span_of(a - b);
    "+"(a: Interval, b: Interval) -> Interval = a.add(b, 1)?;
    "-"(a: Interval, b: Interval) -> Interval = a.add(b, -1)?;
    "-"(span: Interval) -> Interval = span.negate()?;
    "*"(span: Interval, factor: Float8) -> Interval = span.scale(|part| part * factor)?;
    "*"(factor: Float8, span: Interval) -> Interval = span.scale(|part| part * factor)?;
    "/"(span: Interval, divisor: Float8) -> Interval = span.divide(divisor)?;
};

static FUNCTIONS: &[Function] = overloads! {
    "now" | "current_timestamp" | "transaction_timestamp"() [context] -> TimestampTz = context.now;
    "localtimestamp"() [context] -> Timestamp = context.zone.to_local(context.now);
    "localtime"() [context] -> Time = context.zone.to_local(context.now).rem_euclid(DAY);
    "make_time"(hour: Int4, minute: Int4, second: Float8) -> Time = make_time(hour, minute, second)? as i64;
    "extract"(unit: Text, time: Time) -> Numeric = field_of_time(unit, time)?;
    "date_part"(unit: Text, time: Time) -> Float8 = field_of_time(unit, time)?.to_float()?;
    "current_date"() [context] -> Date = today(context);
    "date"(date: Date) -> Date = date;
    "date"(at: Timestamp) -> Date = time::date_of(at);
    "date"(at: TimestampTz) [context] -> Date = time::add_days(time::date_of(context.zone.to_local(at)), 0)?;
    "isfinite"(date: Date) -> Bool = time::is_finite_date(date);
    "isfinite"(at: Timestamp) -> Bool = time::is_finite(at);
    "isfinite"(at: TimestampTz) -> Bool = time::is_finite(at);
    "isfinite"(_span: Interval) -> Bool = true;
    "timezone"(zone: Text, at: Timestamp) -> TimestampTz = zone_for(zone, at)?.instant_of(at)?;
    "timezone"(zone: Text, at: TimestampTz) -> Timestamp = UTC.instant_of(zone_for(zone, at)?.to_local(at))?;
    "age"(a: Timestamp, b: Timestamp) -> Interval = time::age(a, b, &UTC)?;
    "age"(a: TimestampTz, b: TimestampTz) [context] -> Interval = time::age(a, b, &context.zone)?;
    "age"(at: Timestamp) [context] -> Interval = time::age(midnight_of(today(context))?, at, &UTC)?;
    "age"(at: TimestampTz) [context] -> Interval = time::age(context.zone.instant_of(midnight_of(today(context))?)?, at, &context.zone)?;
    "justify_hours"(span: Interval) -> Interval = span.justify_hours()?;
    "justify_days"(span: Interval) -> Interval = span.justify_days()?;
    "justify_interval"(span: Interval) -> Interval = span.justify()?;
    "make_date"(year: Int4, month: Int4, day: Int4) -> Date = time::checked_date(make_date(year, month, day)?.days())?;
    "make_timestamp"(year: Int4, month: Int4, day: Int4, hour: Int4, minute: Int4, second: Float8) -> Timestamp =
        UTC.to_universal(make_date(year, month, day)?.microseconds() + make_time(hour, minute, second)?)?;
    "make_interval"(years: Int4, months: Int4, weeks: Int4, days: Int4, hours: Int4, minutes: Int4, seconds: Float8) -> Interval =
        make_interval(12 * years + months, 7 * weeks + days, hours * HOUR + minutes * MINUTE, seconds)?;
    "to_timestamp"(seconds: Float8) -> TimestampTz = from_unix_time(seconds)?;
    "date_trunc"(unit: Text, at: Timestamp) -> Timestamp = truncate(unit, at, &UTC)?;
    "date_trunc"(unit: Text, at: TimestampTz) [context] -> TimestampTz = truncate(unit, at, &context.zone)?;
    "date_trunc"(unit: Text, at: TimestampTz, zone: Text) -> TimestampTz = truncate(unit, at, &zone_for(zone, at)?)?;
    "extract"(unit: Text, date: Date) -> Numeric = field_of_date(unit, date)?;
    "extract"(unit: Text, at: Timestamp) -> Numeric = field_of_timestamp(unit, at, None)?;
    "extract"(unit: Text, at: TimestampTz) [context] -> Numeric = field_of_timestamp(unit, at, Some(&context.zone))?;
    "extract"(unit: Text, span: Interval) -> Numeric = field_of_interval(unit, span)?;
    "date_part"(unit: Text, date: Date) -> Float8 = field_of_timestamp(unit, midnight_of(date)?, None)?.to_float()?;
    "date_part"(unit: Text, at: Timestamp) -> Float8 = float_field(unit, &field_of_timestamp(unit, at, None)?)?;
    "date_part"(unit: Text, at: TimestampTz) [context] -> Float8 = float_field(unit, &field_of_timestamp(unit, at, Some(&context.zone))?)?;
    "date_part"(unit: Text, span: Interval) -> Float8 = float_field_of_interval(unit, span)?;
};

static MISSING: &[Function] = &[
    Function::missing(&["date"], &[Type::Text]),
    Function::missing(&["date_trunc"], &[Type::Text, Type::Interval]),
    Function::missing(&["timezone"], &[Type::Interval, Type::Timestamp]),
    Function::missing(&["timezone"], &[Type::Interval, Type::TimestampTz]),
];

/// An infinite timestamp is the same everywhere, even in a zone that does not exist.
fn zone_for(name: &str, at: i64) -> Result<TimeZone> {
    if time::is_finite(at) { TimeZone::find(name) } else { Ok(TimeZone::UTC) }
}

fn today(context: &Context) -> i32 {
    time::date_of(context.zone.to_local(context.now))
}

fn days_between(later: i32, earlier: i32) -> Result<i64> {
    if !time::is_finite_date(later) || !time::is_finite_date(earlier) {
        return Err(SqlError::new(
            SqlState::DATETIME_FIELD_OVERFLOW,
            "cannot subtract infinite dates",
        ));
    }
    Ok(i64::from(later) - i64::from(earlier))
}

fn make_date(year: i64, month: i64, day: i64) -> Result<Civil> {
    let civil = Civil::date(if year < 0 { year + 1 } else { year }, month, day);
    if year != 0 && civil.is_valid() { Ok(civil) } else { Err(time::overflow("date field value")) }
}

fn make_time(hour: i64, minute: i64, second: f64) -> Result<i128> {
    let valid =
        (0..=24).contains(&hour) && (0..60).contains(&minute) && (0.0..=60.0).contains(&second);
    let time =
        valid.then(|| hour * HOUR + minute * MINUTE + (second * 1e6).round_ties_even() as i64);
    time.filter(|&time| time <= DAY)
        .map(i128::from)
        .ok_or_else(|| time::overflow("time field value"))
}

fn make_interval(months: i64, days: i64, microseconds: i64, seconds: f64) -> Result<Interval> {
    let fraction = Some((seconds * 1e6).round_ties_even())
        .filter(|fraction| fraction.abs() < 1e19)
        .ok_or_else(|| time::overflow("interval"))?;
    Interval::checked(months.into(), days.into(), i128::from(microseconds) + fraction as i128)
}

fn from_unix_time(seconds: f64) -> Result<i64> {
    if seconds.is_nan() {
        return Err(SqlError::new(SqlState::DATETIME_FIELD_OVERFLOW, "timestamp cannot be NaN"));
    }
    let microseconds = ((seconds + (UNIX_EPOCH_DAYS * 86_400) as f64) * 1e6).round_ties_even();
    if seconds.is_infinite() {
        Ok(seconds as i64)
    } else {
        time::checked_timestamp(microseconds as i128)
    }
}

/// The full name of a unit, which may be given in the plural or abbreviated.
fn unit_name(unit: &str) -> Result<&'static str> {
    const NAMES: &[&[&str]] = &[
        &["microsecond", "us", "usec", "usecond"],
        &["millisecond", "ms", "msec", "msecond"],
        &["second", "s", "sec"],
        &["minute", "m", "min"],
        &["hour", "h", "hr"],
        &["day", "d"],
        &["week", "w"],
        &["month", "mon"],
        &["quarter", "qtr"],
        &["year", "y", "yr"],
        &["decade", "dec"],
        &["century", "centuries", "c", "cent"],
        &["millennium", "millennia", "mil"],
        &["epoch"],
        &["dow"],
        &["isodow"],
        &["doy"],
        &["isoyear"],
        &["julian", "j", "jd"],
        &["timezone"],
        &["timezone_hour"],
        &["timezone_minute"],
    ];
    let unit = unit.to_ascii_lowercase();
    let find = |name: &str| NAMES.iter().find(|names| names.contains(&name)).map(|names| names[0]);
    let found = find(&unit).or_else(|| find(unit.strip_suffix('s')?));
    found.ok_or_else(|| SqlError::invalid_parameter(format!("unit \"{unit}\" not recognized")))
}

fn unsupported_unit(unit: &str) -> SqlError {
    SqlError::unsupported(format_args!("the unit \"{unit}\" for this type"))
}

fn truncate(unit: &str, at: i64, zone: &TimeZone) -> Result<i64> {
    if !time::is_finite(at) {
        return Ok(at);
    }
    let local = zone.to_local(at);
    let civil = Civil::of_timestamp(local);
    // Within a day the offset is kept, so that an hour which the clock shows twice stays apart.
    let to_multiple = |length: i64| time::checked_timestamp((at - local.rem_euclid(length)).into());
    let first_of_period =
        |years: i64| Civil::date((civil.year - 1).div_euclid(years) * years + 1, 1, 1);
    let start = match unit_name(unit)? {
        "microsecond" => return Ok(at),
        "millisecond" => return to_multiple(1000),
        "second" => return to_multiple(SECOND),
        "minute" => return to_multiple(MINUTE),
        "hour" => return to_multiple(HOUR),
        "day" => Civil::of_date(civil.days()),
        "week" => Civil::of_date(civil.days() - civil.iso_weekday() + 1),
        "month" => Civil::date(civil.year, civil.month, 1),
        "quarter" => Civil::date(civil.year, (civil.month - 1) / 3 * 3 + 1, 1),
        "year" => first_of_period(1),
        "decade" => Civil::date(civil.year.div_euclid(10) * 10, 1, 1),
        "century" => first_of_period(100),
        "millennium" => first_of_period(1000),
        other if other.starts_with("timezone") => return Err(unsupported_unit(unit)),
        _ => return Err(SqlError::invalid_parameter(format!("unit \"{unit}\" not recognized"))),
    };
    zone.to_universal(start.microseconds())
}

fn calendar_field(unit: &str, civil: &Civil) -> Option<i64> {
    let year = civil.common_year();
    let period = |years: i64| year.signum() * ((year.abs() + years - 1) / years);
    Some(match unit {
        "day" => civil.day,
        "week" => civil.iso_week(),
        "month" => civil.month,
        "quarter" => (civil.month + 2) / 3,
        "year" => year,
        "isoyear" => civil.thursday().common_year(),
        "decade" => civil.year.div_euclid(10),
        "century" => period(100),
        "millennium" => period(1000),
        "dow" => civil.weekday(),
        "isodow" => civil.iso_weekday(),
        "doy" => civil.day_of_year(),
        _ => return None,
    })
}

fn clock_field(unit: &str, time: i64) -> Option<Numeric> {
    let within_minute = i128::from(time % MINUTE);
    Some(match unit {
        "microsecond" => Numeric::new(within_minute, 0),
        "millisecond" => Numeric::new(within_minute, 3),
        "second" => Numeric::new(within_minute, 6),
        "minute" => (time / MINUTE % 60).into(),
        "hour" => (time / HOUR).into(),
        _ => return None,
    })
}

/// PostgreSQL puts these together from parts, each of which is rounded.
fn float_field(unit: &str, field: &Numeric) -> Result<f64> {
    let per_unit = match unit_name(unit)? {
        "second" => 1e6,
        "millisecond" => 1e3,
        "epoch" => return Ok(field.multiply(&SECOND.into())?.to_float()? / 1e6),
        _ => return field.to_float(),
    };
    let microseconds = (field.to_float()? * per_unit).round();
    Ok((microseconds / 1e6).trunc() * (1e6 / per_unit) + microseconds % 1e6 / per_unit)
}

fn float_field_of_interval(unit: &str, span: Interval) -> Result<f64> {
    if unit_name(unit)? != "epoch" {
        return float_field(unit, &field_of_interval(unit, span)?);
    }
    let days = [(365.25, span.months / 12), (30.0, span.months % 12), (1.0, span.days)];
    let seconds = days.map(|(days, count)| days * 86_400.0 * f64::from(count));
    Ok(seconds.into_iter().fold(span.microseconds as f64 / 1e6, |sum, part| sum + part))
}

fn field_of_infinity() -> SqlError {
    SqlError::unsupported("extracting a field from an infinite date or timestamp")
}

fn field_of_date(unit: &str, date: i32) -> Result<Numeric> {
    match unit_name(unit)? {
        _ if !time::is_finite_date(date) => Err(field_of_infinity()),
        "epoch" => Ok(((i64::from(date) - UNIX_EPOCH_DAYS) * 86_400).into()),
        name => calendar_field(name, &Civil::of_date(date.into()))
            .map(Numeric::from)
            .ok_or_else(|| unsupported_unit(unit)),
    }
}

fn field_of_timestamp(unit: &str, at: i64, zone: Option<&TimeZone>) -> Result<Numeric> {
    let name = unit_name(unit)?;
    if !time::is_finite(at) {
        return Err(field_of_infinity());
    }
    let offset = zone.map(|zone| zone.offset_at(at));
    let civil = Civil::of_timestamp(at + offset.unwrap_or(0));
    let field = match (name, offset) {
        ("epoch", _) => Some(Numeric::new(i128::from(at) - i128::from(UNIX_EPOCH_DAYS * DAY), 6)),
        ("timezone", Some(offset)) => Some((offset / SECOND).into()),
        ("timezone_hour", Some(offset)) => clock_field("hour", offset),
        ("timezone_minute", Some(offset)) => clock_field("minute", offset),
        _ => clock_field(name, civil.time)
            .or_else(|| calendar_field(name, &civil).map(Numeric::from)),
    };
    field.ok_or_else(|| unsupported_unit(unit))
}

fn field_of_interval(unit: &str, span: Interval) -> Result<Numeric> {
    let (years, months) = (i64::from(span.months / 12), i64::from(span.months % 12));
    Ok(match unit_name(unit)? {
        "day" => i64::from(span.days).into(),
        "month" => months.into(),
        "quarter" => (months / 3 + 1).into(),
        "year" => years.into(),
        "decade" => (years / 10).into(),
        "century" => (years / 100).into(),
        "millennium" => (years / 1000).into(),
        // Here a year has 365.25 days, not twelve times thirty.
        "epoch" => Numeric::new(span.span() + i128::from(years) * i128::from(5 * DAY + DAY / 4), 6),
        name => clock_field(name, span.microseconds).ok_or_else(|| unsupported_unit(unit))?,
    })
}

fn span_of(microseconds: i64) -> Interval {
    Interval { microseconds, ..Interval::default() }
}

fn field_of_time(unit: &str, time: i64) -> Result<Numeric> {
    let known = ["hour", "minute", "second", "milliseconds", "microseconds", "epoch"];
    match known.iter().any(|known| unit.eq_ignore_ascii_case(known)) {
        true => field_of_interval(unit, span_of(time)),
        false => Err(SqlError::unsupported(format_args!("the unit \"{unit}\" for type time"))),
    }
}
