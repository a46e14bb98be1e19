//! `pg_lsn`: a position in the feed.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::{Labeled, Result, SqlError, Type, Value};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Lsn(pub u64);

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
        Value::labeled(Labeled::rank_of(self.0), self.to_string())
    }

    pub fn of(value: &Labeled) -> Self {
        Self(Labeled::unsigned_of(value.number))
    }
}

impl fmt::Display for Lsn {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:X}/{:X}", self.0 >> 32, self.0 as u32)
    }
}
