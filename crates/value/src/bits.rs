//! `bit` and `bit varying`. A value is the text of its digits, which sorts as PostgreSQL sorts the bits.

use crate::functions::checked_size;
use crate::{DeclaredType, Result, SqlError, SqlState, Type, Value};

/// In binary, perhaps after a `b`, or in hexadecimal after an `x`.
pub(crate) fn parse(text: &str) -> Result<Value> {
    let (digits, width, kind) = match text.strip_prefix(['x', 'X']) {
        Some(digits) => (digits, 4, "hexadecimal"),
        None => (text.strip_prefix(['b', 'B']).unwrap_or(text), 1, "binary"),
    };
    let mut bits = String::with_capacity(checked_size(digits.len() * width)?);
    for digit in digits.chars() {
        let number = digit.to_digit(1 << width).ok_or_else(|| {
            let message = format!("\"{digit}\" is not a valid {kind} digit");
            SqlError::new(SqlState::INVALID_TEXT_REPRESENTATION, message)
        })?;
        bits.extend(digits_of(number.into(), width));
    }
    Ok(Value::text(bits))
}

/// The last so many, with the sign to their left.
fn digits_of(number: i64, width: usize) -> impl Iterator<Item = char> {
    (0..width).rev().map(move |place| if number >> place.min(63) & 1 == 1 { '1' } else { '0' })
}

fn number_of(bits: &[u8]) -> u64 {
    bits.iter().fold(0, |number, digit| number << 1 | u64::from(*digit == b'1'))
}

pub(crate) fn from_binary(bytes: &[u8]) -> Option<Value> {
    let (length, packed) = bytes.split_first_chunk()?;
    let length = checked_size(i32::from_be_bytes(*length).try_into().ok()?).ok()?;
    let bits = packed.iter().flat_map(|&byte| digits_of(byte.into(), 8)).take(length);
    (packed.len() == length.div_ceil(8)).then(|| Value::text(String::from_iter(bits)))
}

pub(crate) fn write_binary(bits: &str, output: &mut Vec<u8>) {
    output.extend((bits.len() as i32).to_be_bytes());
    output.extend(bits.as_bytes().chunks(8).map(|it| (number_of(it) << (8 - it.len())) as u8));
}

pub(crate) fn of_integer(integer: i64, length: usize) -> Value {
    Value::text(String::from_iter(digits_of(integer, length)))
}

pub(crate) fn to_integer(bits: &str, target: Type) -> Result<Value> {
    match (target, bits.len()) {
        (Type::Int4, ..=32) => Ok(Value::Int((number_of(bits.as_bytes()) as i32).into())),
        (Type::Int8, ..=64) => Ok(Value::Int(number_of(bits.as_bytes()).cast_signed())),
        _ => Err(SqlError::out_of_range(format!("{target} out of range"))),
    }
}

/// Only an explicit cast cuts them, or adds zeros.
pub(crate) fn fit(
    bits: &str,
    (to, length): (DeclaredType, usize),
    is_explicit: bool,
) -> Result<Value> {
    let (state, message) = match to.base {
        Type::VarBit if is_explicit || bits.len() <= length => {
            return Ok(Value::text(&bits[..length.min(bits.len())]));
        }
        Type::VarBit => {
            (SqlState::STRING_DATA_RIGHT_TRUNCATION, format!("bit string too long for type {to}"))
        }
        _ if is_explicit || bits.len() == length => {
            let padded = bits.chars().chain(std::iter::repeat('0'));
            return Ok(Value::text(String::from_iter(padded.take(length))));
        }
        _ => (
            SqlState::STRING_DATA_LENGTH_MISMATCH,
            format!("bit string length {} does not match type {to}", bits.len()),
        ),
    };
    Err(SqlError::new(state, message))
}
