//! `pg_lsn`: a position in the feed.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::{Result, SqlError, Type, Value};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Lsn(pub u64);

/// Flipped in a value's number, which is compared as a signed one.
const SIGN: u64 = 1 << 63;

impl Lsn {
    pub fn parse(text: &str) -> Result<Self> {
        let half = |digits: &str| {
            let is_plain = digits.len() <= 8 && !digits.starts_with('+');
            u64::from_str_radix(digits, 16).ok().filter(|_| is_plain)
        };
        let whole =
            text.split_once('/').and_then(|(high, low)| Some(half(high)? << 32 | half(low)?));
        whole.map(Self).ok_or_else(|| SqlError::invalid_input(Type::Lsn, text))
    }

    pub fn value(self) -> Value {
        Value::labeled((self.0 ^ SIGN).cast_signed(), self.to_string())
    }

    pub fn of(value: &crate::Labeled) -> Self {
        Self(value.number.cast_unsigned() ^ SIGN)
    }
}

impl fmt::Display for Lsn {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:X}/{:X}", self.0 >> 32, self.0 as u32)
    }
}
