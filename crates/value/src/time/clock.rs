//! Times of day.

use std::io::Write;

use super::DAY;
use crate::format::trim_space;
use crate::{Result, SqlError, SqlState};

const SECOND: i64 = 1_000_000;

/// `HH:MM`, `HH:MM:SS` or `HH:MM:SS.FFFFFF`.
pub(crate) fn parse_time(text: &str) -> Result<i64> {
    let number = |part: &str| {
        let is_plain = part.bytes().all(|byte| byte.is_ascii_digit()) && part.len() <= 2;
        part.parse::<i64>().ok().filter(|_| is_plain)
    };
    // JDBC adds an offset, which means nothing to this type.
    let is_offset = |offset: &str| {
        let parts: Option<Vec<_>> = offset.split(':').map(number).collect();
        matches!(parts.as_deref(), Some([0..16] | [0..16, 0..60] | [0..16, 0..60, 0..60]))
    };
    let zoned = trim_space(text).split_once(['+', '-']).filter(|(_, offset)| is_offset(offset));
    let local = trim_space(zoned.map_or(text, |(local, _)| local));
    let (clock, fraction) = local.split_once('.').unwrap_or((local, "0"));
    let parts: Option<Vec<_>> = clock.split(':').map(number).collect();
    let is_fraction = fraction.bytes().all(|byte| byte.is_ascii_digit());
    let (hours, minutes, seconds) = match parts.as_deref() {
        Some(&[hours, minutes]) if !text.contains('.') => (hours, minutes, 0),
        Some(&[hours, minutes, seconds]) if is_fraction => (hours, minutes, seconds),
        _ if text.contains(|next: char| next.is_ascii_digit()) || text.contains("now") => {
            return Err(SqlError::unsupported(format_args!("the notation of the time \"{text}\"")));
        }
        _ => {
            let message = format!("invalid input syntax for type time: \"{text}\"");
            return Err(SqlError::new(SqlState::INVALID_DATETIME_FORMAT, message));
        }
    };
    let fraction = format!("0.{fraction}0").parse::<f64>().unwrap_or(0.0) * SECOND as f64;
    let time = ((hours * 60 + minutes) * 60 + seconds) * SECOND + fraction.round_ties_even() as i64;
    checked_time(if minutes < 60 && seconds <= 60 { time } else { -1 })
}

pub(crate) fn checked_time(time: i64) -> Result<i64> {
    match time {
        0..=DAY => Ok(time),
        _ => Err(SqlError::new(SqlState::DATETIME_FIELD_OVERFLOW, "time out of range")),
    }
}

pub(crate) fn write_time(time: i64, output: &mut Vec<u8>) {
    let (seconds, fraction) = (time / SECOND, format!(".{:06}", time % SECOND));
    let (hours, minutes) = (seconds / 3600, seconds / 60 % 60);
    let fraction = fraction.trim_end_matches('0').trim_end_matches('.');
    _ = write!(output, "{hours:02}:{minutes:02}:{:02}{fraction}", seconds % 60);
}
