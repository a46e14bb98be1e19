//! Time zones. Their rules are compiled in, so that every instance has the same ones.

use jiff::tz::AmbiguousOffset;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::calendar::CYCLE_DAYS;
use super::{
    DAY, HOUR, MINUTE, SECOND, UNIX_EPOCH_DAYS, checked_timestamp, is_finite, overflow,
    write_offset,
};
use crate::{Result, SqlError, Text};

/// The abbreviations in common use, and their minutes east of Greenwich.
const ABBREVIATIONS: &[(&str, i64)] = &[
    ("z", 0),
    ("zulu", 0),
    ("ut", 0),
    ("utc", 0),
    ("uct", 0),
    ("gmt", 0),
    ("wet", 0),
    ("bst", 60),
    ("cet", 60),
    ("met", 60),
    ("cest", 120),
    ("eet", 120),
    ("eest", 180),
    ("hkt", 480),
    ("jst", 540),
    ("kst", 540),
    ("aest", 600),
    ("aedt", 660),
    ("nzst", 720),
    ("nzdt", 780),
    ("edt", -240),
    ("est", -300),
    ("cdt", -300),
    ("cst", -360),
    ("mdt", -360),
    ("mst", -420),
    ("pdt", -420),
    ("pst", -480),
    ("hst", -600),
];

/// Cheap to clone, and serialized as its name. The default is UTC.
#[derive(Clone, Debug)]
pub struct TimeZone {
    name: Text,
    rules: Rules,
}

#[derive(Clone, Debug)]
enum Rules {
    /// Microseconds east of Greenwich.
    Fixed(i64),
    Named(jiff::tz::TimeZone),
}

impl TimeZone {
    pub const UTC: Self = Self { name: Text::inline("UTC"), rules: Rules::Fixed(0) };

    /// Takes what `SET TIME ZONE` takes: a name, hours east of Greenwich, or POSIX's `UTC+3`, in
    /// which the hours count westwards.
    pub fn parse(name: &str) -> Result<Self> {
        let zone = match name.parse::<f64>() {
            Ok(hours) => {
                (hours.abs() < 168.0).then(|| Self::fixed((hours * 3600.0) as i64 * SECOND))
            }
            Err(_) => Self::named(name).or_else(|| Self::posix(name)),
        };
        zone.ok_or_else(|| {
            let mut rest = name.chars().skip_while(|it| !it.is_ascii_digit());
            if !name.contains('/') && rest.any(|it| it.is_ascii_alphabetic()) || name.contains(",M")
            {
                return SqlError::unsupported("a time zone with rules in the notation of POSIX");
            }
            SqlError::invalid_parameter(format!(
                "invalid value for parameter \"TimeZone\": \"{name}\""
            ))
        })
    }

    /// Takes what may follow a time, or `AT TIME ZONE`.
    pub(crate) fn find(name: &str) -> Result<Self> {
        if let Some((_, minutes)) =
            ABBREVIATIONS.iter().find(|(known, _)| known.eq_ignore_ascii_case(name))
        {
            return Ok(Self::fixed(minutes * MINUTE));
        }
        Self::named(name).or_else(|| Self::posix(name)).ok_or_else(|| {
            let may_be_abbreviation = name.len() <= 6 && name.ends_with(['t', 'T'])
                || ["msk", "msd", "mez", "mesz"].contains(&&*name.to_lowercase());
            if may_be_abbreviation {
                SqlError::unsupported(format_args!("time zone abbreviation \"{name}\""))
            } else {
                SqlError::invalid_parameter(format!("time zone \"{name}\" not recognized"))
            }
        })
    }

    pub(crate) fn fixed(offset: i64) -> Self {
        let mut name = vec![b'<'];
        write_offset(offset, &mut name);
        name.push(b'>');
        let sign = name.len();
        write_offset(offset, &mut name);
        name[sign] = if offset < 0 { b'+' } else { b'-' };
        Self { name: String::from_utf8_lossy(&name).as_ref().into(), rules: Rules::Fixed(offset) }
    }

    fn named(name: &str) -> Option<Self> {
        if name.eq_ignore_ascii_case("utc") {
            return Some(Self::UTC);
        }
        let rules = jiff::tz::TimeZone::get(name).ok()?;
        Some(Self { name: rules.iana_name()?.into(), rules: Rules::Named(rules) })
    }

    fn posix(name: &str) -> Option<Self> {
        let offset = match name.strip_prefix('<') {
            Some(quoted) => quoted.split_once('>')?.1,
            None => name.trim_start_matches(|letter: char| letter.is_ascii_alphabetic()),
        };
        let mut west = 0;
        let mut units = [(HOUR, 167), (MINUTE, 59), (SECOND, 59)].into_iter();
        for part in offset.strip_prefix(['+', '-']).unwrap_or(offset).split(':') {
            let (unit, limit) = units.next()?;
            west += unit * i64::from(part.parse::<u8>().ok().filter(|&count| count <= limit)?);
        }
        let east = if offset.starts_with('-') { west } else { -west };
        Some(Self { name: name.to_ascii_uppercase().into(), rules: Rules::Fixed(east) })
    }

    pub fn name(&self) -> &str {
        &self.name
    }

    /// Microseconds east of Greenwich at an instant.
    pub(crate) fn offset_at(&self, at: i64) -> i64 {
        match &self.rules {
            Rules::Fixed(offset) => *offset,
            Rules::Named(rules) => {
                i64::from(rules.to_offset(equivalent_instant(at)).seconds()) * SECOND
            }
        }
    }

    /// What the wall clock shows at an instant. Infinities stay as they are.
    pub(crate) fn to_local(&self, at: i64) -> i64 {
        if is_finite(at) { at + self.offset_at(at) } else { at }
    }

    /// When the wall clock shows `local`. A time that it skips is read by the offset before the
    /// change, and one that it shows twice by the offset after.
    pub(crate) fn to_universal(&self, local: i128) -> Result<i64> {
        let offset = match &self.rules {
            Rules::Fixed(offset) => *offset,
            Rules::Named(rules) => {
                let local = i64::try_from(local).map_err(|_| overflow("timestamp"))?;
                let clock = jiff::tz::Offset::UTC.to_datetime(equivalent_instant(local));
                let (AmbiguousOffset::Unambiguous { offset }
                | AmbiguousOffset::Gap { before: offset, .. }
                | AmbiguousOffset::Fold { after: offset, .. }) =
                    rules.to_ambiguous_timestamp(clock).offset();
                i64::from(offset.seconds()) * SECOND
            }
        };
        checked_timestamp(local - i128::from(offset))
    }

    /// The same for a timestamp, which may be infinite.
    pub(crate) fn instant_of(&self, local: i64) -> Result<i64> {
        if is_finite(local) { self.to_universal(local.into()) } else { Ok(local) }
    }
}

/// The rules reach only to the year 9999, but by then they have long repeated with the calendar.
fn equivalent_instant(at: i64) -> jiff::Timestamp {
    const CYCLE: i64 = CYCLE_DAYS * DAY;
    let at = if at > CYCLE { CYCLE + at % CYCLE } else { at.max(-CYCLE) };
    jiff::Timestamp::from_second((at - UNIX_EPOCH_DAYS * DAY).div_euclid(SECOND))
        .expect("a year between 1600 and 2800")
}

impl Default for TimeZone {
    fn default() -> Self {
        Self::UTC
    }
}

impl PartialEq for TimeZone {
    fn eq(&self, other: &Self) -> bool {
        self.name == other.name
    }
}

impl Serialize for TimeZone {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.name.serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for TimeZone {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Self::parse(&Text::deserialize(deserializer)?).map_err(serde::de::Error::custom)
    }
}
