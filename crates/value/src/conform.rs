//! Whether a value is one of those that a type has. Values do not carry their types, so this is the
//! last defence of stored rows against a mistake in the typing of a statement.

use crate::format::fits;
use crate::{DeclaredType, Modifier, Numeric, SqlState, Type, Value, time};

impl Value {
    /// Fails with the state that says what is wrong: the kind of value, its range or its length.
    #[inline(always)]
    pub fn conform_to(&self, declared: &DeclaredType) -> Result<(), SqlState> {
        match (self, &declared.base) {
            (Self::Int(_), Type::Int8) => Ok(()),
            (Self::Int(integer), Type::Int4) if fits(Type::Int4, *integer) => Ok(()),
            _ => self.conform_to_any(declared),
        }
    }

    fn conform_to_any(&self, declared: &DeclaredType) -> Result<(), SqlState> {
        use SqlState as State;
        let (base, modifier) = (declared.base, || declared.without_collation().modifier);
        let require = |holds, state| if holds { Ok(()) } else { Err(state) };
        match (self, base) {
            (Self::Null, _) => Ok(()),
            (Self::Int(integer), Type::Int2 | Type::Int4 | Type::Int8) => {
                require(fits(base, *integer), State::NUMERIC_VALUE_OUT_OF_RANGE)
            }
            (Self::Int(oid), Type::Oid) => {
                require(u32::try_from(*oid).is_ok(), State::NUMERIC_VALUE_OUT_OF_RANGE)
            }
            (Self::Numeric(number), Type::Numeric) => {
                require(has_digits(number, modifier()), State::NUMERIC_VALUE_OUT_OF_RANGE)
            }
            (Self::Text(text), Type::Text | Type::Varchar | Type::Name | Type::Letter)
            | (Self::Char(text), Type::Char) => {
                require(has_length(text, modifier()), State::STRING_DATA_RIGHT_TRUNCATION)
            }
            (Self::Date(date), Type::Date) => {
                require(time::add_days(*date, 0).is_ok(), State::DATETIME_FIELD_OVERFLOW)
            }
            (Self::Timestamp(at), Type::Timestamp) | (Self::TimestampTz(at), Type::TimestampTz) => {
                let exists = !time::is_finite(*at) || time::checked_timestamp((*at).into()).is_ok();
                require(exists, State::DATETIME_FIELD_OVERFLOW)
            }
            (Self::Time(time), Type::Time) => {
                require(time::checked_time(*time).is_ok(), State::DATETIME_FIELD_OVERFLOW)
            }
            (Self::Bool(_), Type::Bool)
            | (Self::Real(_), Type::Float4)
            | (Self::Float(_), Type::Float8)
            | (Self::Bytes(_), Type::Bytea)
            | (Self::Uuid(_), Type::Uuid)
            | (Self::Interval(_), Type::Interval)
            | (Self::Json(_), Type::Json)
            | (Self::Jsonb(_), Type::Jsonb)
            | (Self::Inet(_), Type::Inet) => Ok(()),
            _ => self.conform_in_parts(declared.without_collation()),
        }
    }

    #[inline(never)]
    fn conform_in_parts(&self, declared: DeclaredType) -> Result<(), SqlState> {
        let base = declared.base;
        match (self, declared.element(), base.fields(), base.labels()) {
            (Self::Text(bits), None, ..) if base.has_bits() => {
                let length = declared.modifier.filter(|_| base == Type::Bit);
                let is_short =
                    matches!(length, Some(Modifier::Length(it)) if bits.len() < it as usize);
                let are_digits = bits.bytes().all(|it| matches!(it, b'0' | b'1'));
                match are_digits && !is_short && has_length(bits, declared.modifier) {
                    true => Ok(()),
                    false => Err(SqlState::STRING_DATA_LENGTH_MISMATCH),
                }
            }
            (Self::Labeled(_), ..)
                if base.is_reference() || matches!(base, Type::Lsn | Type::Xid8) =>
            {
                Ok(())
            }
            (Self::Labeled(own), .., Some(labels)) if labels.contains(own) => Ok(()),
            (Self::Array(array), Some(element), ..) => {
                array.items.iter().try_for_each(|item| item.conform_to(&element))
            }
            (Self::Record(record), _, Some(fields), _) if record.values.len() == fields.len() => {
                let mut pairs = record.values.iter().zip(fields);
                pairs.try_for_each(|(value, (_, declared))| value.conform_to(declared))
            }
            _ => Err(SqlState::DATATYPE_MISMATCH),
        }
    }
}

fn has_digits(number: &Numeric, modifier: Option<Modifier>) -> bool {
    let Some(Modifier::Numeric { precision, scale }) = modifier else { return true };
    number.surely_fits(precision, scale)
        || number.fit(precision, scale).is_ok_and(|fitted| fitted == *number)
}

fn has_length(text: &str, modifier: Option<Modifier>) -> bool {
    let Some(Modifier::Length(length)) = modifier else { return true };
    text.len() <= length as usize || text.chars().count() <= length as usize
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_value_has_only_its_own_types() {
        let declare = |base, modifier| DeclaredType { base, modifier: Some(modifier) };
        let cents = declare(Type::Numeric, Modifier::Numeric { precision: 4, scale: 2 });
        let number = |text| Value::Numeric(Numeric::parse(text).unwrap());
        let pair = declare(Type::Varchar, Modifier::Length(2));
        let integers = Type::Array(&Type::Int2).into();
        for (declared, sound, unsound) in [
            (Type::Int4.into(), Value::Int(-1), Value::Int(1 << 31)),
            (Type::Int8.into(), Value::Null, number("1")),
            (cents, number("99.50"), number("100")),
            (cents, number("NaN"), number("0.001")),
            (pair, Value::text("éé"), Value::text("abc")),
            (Type::Date.into(), Value::Date(i32::MAX), Value::Date(i32::MAX - 1)),
            (integers, Value::list([Value::Int(1)]), Value::list([Value::Int(1 << 15)])),
        ] {
            assert_eq!(sound.conform_to(&declared), Ok(()), "{declared}");
            assert!(unsound.conform_to(&declared).is_err(), "{declared}");
        }
    }
}
