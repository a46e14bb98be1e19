//! `xid8`: the identifier of a transaction.

use crate::{Labeled, Result, SqlError, Value};

#[derive(Clone, Copy)]
pub(crate) struct Xid8(pub u64);

impl Xid8 {
    /// In decimal, or in octal after `0`, or in hexadecimal after `0x`. A minus counts down from the end of the range.
    /// PostgreSQL 15 reads any other text as far as it can, with no error.
    pub(crate) fn parse(text: &str) -> Result<Self> {
        let signed = text.trim_ascii();
        let unsigned = signed.strip_prefix(['-', '+']).unwrap_or(signed);
        let (digits, radix) = match unsigned.as_bytes() {
            [b'0', b'x' | b'X', ..] => (&unsigned[2..], 16),
            [b'0', ..] => (unsigned, 8),
            _ => (unsigned, 10),
        };
        match u64::from_str_radix(digits, radix) {
            Ok(number) if !digits.starts_with('+') => {
                Ok(Self(if signed.starts_with('-') { number.wrapping_neg() } else { number }))
            }
            _ => Err(SqlError::unsupported(format_args!("the notation \"{text}\" for an xid8"))),
        }
    }

    pub(crate) fn value(self) -> Value {
        Value::labeled(Labeled::rank_of(self.0), self.0.to_string())
    }

    pub(crate) fn of(value: &Labeled) -> Self {
        Self(Labeled::unsigned_of(value.number))
    }
}

impl TryFrom<i64> for Xid8 {
    type Error = SqlError;

    fn try_from(integer: i64) -> Result<Self> {
        integer.try_into().map(Self).map_err(|_| SqlError::out_of_range("xid8 out of range"))
    }
}
