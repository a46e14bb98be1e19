//! Rows: values one after another, each describing itself and restored exactly.
//!
//! Each value begins with a tag, which may hold all of a small integer or the length of a short
//! text. Counts and lengths after a tag are themselves written as integer values.

use num_bigint::BigInt;

use crate::value::copy_text;
use crate::{Array, Interval, Numeric, Result, SqlError, SqlState, Value};

/// Up to here, the tag is the integer itself.
const TINY_INTEGER_MAX: u8 = 0x7F;
/// Plus the length, then the bytes.
const SHORT_TEXT: u8 = 0x80;
/// Plus the length less one, then that many bytes of two's complement, the least significant first.
const INTEGER: u8 = 0xC0;
const NULL: u8 = 0xC8;
const FALSE: u8 = 0xC9;
const TRUE: u8 = 0xCA;
const NAN: u8 = 0xCB;
const INFINITY: u8 = 0xE0;
const NEGATIVE_INFINITY: u8 = 0xE1;
// Then a length and the bytes.
const TEXT: u8 = 0xCC;
const CHAR: u8 = 0xCD;
const BYTES: u8 = 0xCE;
// Then one integer.
const DATE: u8 = 0xCF;
const TIMESTAMP: u8 = 0xD0;
const TIMESTAMP_TZ: u8 = 0xD1;
const FLOAT: u8 = 0xD2;
/// Then the scale and the coefficient.
const SMALL_NUMERIC: u8 = 0xD3;
/// Then the scale, a length, and the coefficient in two's complement.
const WIDE_NUMERIC: u8 = 0xD4;
/// Then months, days and microseconds.
const INTERVAL: u8 = 0xD5;
/// Then 16 bytes.
const UUID: u8 = 0xD6;
// Then one integer.
const REAL: u8 = 0xD7;
const TIME: u8 = 0xD8;
// Then a length and the bytes.
const JSON: u8 = 0xD9;
const JSONB: u8 = 0xDA;
/// Then the number, a length and the label.
const LABELED: u8 = 0xDB;
/// Then the first subscript, whether it is a vector, a count and the elements.
const ARRAY: u8 = 0xDC;
/// Then a count, and each field's name and value.
const RECORD: u8 = 0xDD;
/// Then the bytes of its key.
const INET: u8 = 0xDE;
/// The limit on a value's size keeps it less deep than this.
const DEPTH_MAX: usize = 24;

#[inline]
pub fn encode(value: &Value, output: &mut Vec<u8>) {
    match *value {
        Value::Int(integer) => encode_integer(integer, output),
        _ => encode_any(value, output),
    }
}

fn encode_any(value: &Value, output: &mut Vec<u8>) {
    match value {
        Value::Int(integer) => encode_integer(*integer, output),
        Value::Null => output.push(NULL),
        Value::Bool(truth) => output.push(if *truth { TRUE } else { FALSE }),
        Value::Text(text) if text.len() < usize::from(INTEGER - SHORT_TEXT) => {
            output.push(SHORT_TEXT + text.len() as u8);
            output.extend_from_slice(text.as_bytes());
        }
        Value::Text(text) => encode_tagged(TEXT, &[text.len() as i64], text.as_bytes(), output),
        Value::Char(text) => encode_tagged(CHAR, &[text.len() as i64], text.as_bytes(), output),
        Value::Bytes(bytes) => encode_tagged(BYTES, &[bytes.len() as i64], bytes, output),
        Value::Date(date) => encode_tagged(DATE, &[(*date).into()], &[], output),
        Value::Timestamp(at) => encode_tagged(TIMESTAMP, &[*at], &[], output),
        Value::TimestampTz(at) => encode_tagged(TIMESTAMP_TZ, &[*at], &[], output),
        Value::Float(float) => encode_tagged(FLOAT, &[float.to_bits() as i64], &[], output),
        Value::Inet(inet) => encode_tagged(INET, &[], &inet.to_bytes(), output),
        Value::Uuid(bytes) => encode_tagged(UUID, &[], bytes, output),
        Value::Interval(span) => encode_tagged(
            INTERVAL,
            &[span.months.into(), span.days.into(), span.microseconds],
            &[],
            output,
        ),
        Value::Numeric(number) if number.is_nan() => output.push(NAN),
        Value::Numeric(number) if !number.is_finite() => {
            output.push(if number.is_negative() { NEGATIVE_INFINITY } else { INFINITY })
        }
        Value::Numeric(number) => match number.small_coefficient() {
            Some(coefficient) => {
                encode_tagged(SMALL_NUMERIC, &[number.scale().into(), coefficient], &[], output)
            }
            None => {
                let bytes = number.coefficient().to_signed_bytes_le();
                encode_tagged(
                    WIDE_NUMERIC,
                    &[number.scale().into(), bytes.len() as i64],
                    &bytes,
                    output,
                );
            }
        },
        _ => encode_rare(value, output),
    }
}

#[inline(never)]
fn encode_rare(value: &Value, output: &mut Vec<u8>) {
    match value {
        Value::Real(float) => encode_tagged(REAL, &[float.to_bits().into()], &[], output),
        Value::Time(time) => encode_tagged(TIME, &[*time], &[], output),
        Value::Json(text) => encode_tagged(JSON, &[text.len() as i64], text.as_bytes(), output),
        Value::Jsonb(text) => encode_tagged(JSONB, &[text.len() as i64], text.as_bytes(), output),
        Value::Labeled(it) => {
            encode_tagged(LABELED, &[it.number, it.label.len() as i64], it.label.as_bytes(), output)
        }
        Value::Array(array) => {
            let header = [array.first.into(), array.is_vector.into(), array.items.len() as i64];
            encode_tagged(ARRAY, &header, &[], output);
            array.items.iter().for_each(|item| encode(item, output));
        }
        Value::Record(record) => {
            encode_tagged(RECORD, &[record.values.len() as i64], &[], output);
            for (position, value) in record.values.iter().enumerate() {
                encode(&Value::Text(record.name(position)), output);
                encode(value, output);
            }
        }
        _ => unreachable!("`encode` knows the others"),
    }
}

#[inline(always)]
fn encode_tagged(tag: u8, integers: &[i64], bytes: &[u8], output: &mut Vec<u8>) {
    output.push(tag);
    integers.iter().for_each(|&integer| encode_integer(integer, output));
    output.extend_from_slice(bytes);
}

#[inline]
fn encode_integer(integer: i64, output: &mut Vec<u8>) {
    if (0..=TINY_INTEGER_MAX.into()).contains(&integer) {
        return output.push(integer as u8);
    }
    let magnitude = if integer < 0 { !integer } else { integer };
    let length = (64 - magnitude.leading_zeros() as usize) / 8 + 1;
    push_tagged(INTEGER + length as u8 - 1, integer.to_le_bytes(), length, output);
}

/// Adds a tag and the start of a word. A copy of fixed length and a truncation cost less than a copy of variable length.
#[inline(always)]
pub(crate) fn push_tagged(tag: u8, word: [u8; 8], length: usize, output: &mut Vec<u8>) {
    let (mut bytes, end) = ([tag; 9], output.len().wrapping_add(1 + length));
    bytes[1..].copy_from_slice(&word);
    output.extend_from_slice(&bytes);
    output.truncate(end);
}

/// Takes one value off the front of `input`.
#[inline]
pub fn decode(input: &mut &[u8]) -> Result<Value> {
    take_value(input, 0).ok_or_else(malformed)
}

/// The same, in place of another value. That is quickest if the two are of one kind.
#[inline]
pub fn decode_into(input: &mut &[u8], value: &mut Value) -> Result<()> {
    match (input.first(), value) {
        (Some(..=TINY_INTEGER_MAX | INTEGER..NULL), value) => {
            value.set(Value::Int(take_integer(input).ok_or_else(malformed)?))
        }
        (Some(&DATE), Value::Date(date)) => {
            input.split_off_first();
            *date = take_integer(input).and_then(|it| it.try_into().ok()).ok_or_else(malformed)?
        }
        (Some(&SMALL_NUMERIC), Value::Numeric(number)) => {
            input.split_off_first();
            *number = take_numeric(SMALL_NUMERIC, input).ok_or_else(malformed)?
        }
        (_, value) => value.set(decode(input)?),
    }
    Ok(())
}

/// Like [`decode`], without the cost of making the value.
#[inline]
pub fn skip(input: &mut &[u8]) -> Result<()> {
    let skipped = match input.first() {
        Some(..=TINY_INTEGER_MAX | INTEGER..NULL) => skip_integer(input).is_some(),
        Some(&tag @ (DATE | TIMESTAMP | TIMESTAMP_TZ | SMALL_NUMERIC)) => {
            input.split_off_first();
            (tag != SMALL_NUMERIC || skip_integer(input).is_some()) && skip_integer(input).is_some()
        }
        Some(&tag @ SHORT_TEXT..INTEGER) => {
            input.split_off(..=usize::from(tag - SHORT_TEXT)).is_some()
        }
        Some(&(TEXT | CHAR | BYTES | JSON | JSONB)) => {
            input.split_off_first().and_then(|_| take_counted(input)).is_some()
        }
        _ => take_value(input, 0).is_some(),
    };
    if skipped { Ok(()) } else { Err(malformed()) }
}

fn malformed() -> SqlError {
    SqlError::new(SqlState::DATA_CORRUPTED, "a stored row is malformed")
}

fn take_value(input: &mut &[u8], depth: usize) -> Option<Value> {
    let text = |bytes| str::from_utf8(bytes).ok().map(copy_text);
    if let ..=TINY_INTEGER_MAX | INTEGER..NULL = *input.first()? {
        return take_integer(input).map(Value::Int);
    }
    Some(match *input.split_off_first()? {
        tag @ SHORT_TEXT..INTEGER => {
            Value::Text(text(input.split_off(..usize::from(tag - SHORT_TEXT))?)?)
        }
        NULL => Value::Null,
        FALSE => Value::Bool(false),
        TRUE => Value::Bool(true),
        NAN => Value::Numeric(Numeric::NAN),
        INFINITY => Value::Numeric(Numeric::infinity(false)),
        NEGATIVE_INFINITY => Value::Numeric(Numeric::infinity(true)),
        TEXT => Value::Text(text(take_counted(input)?)?),
        CHAR => Value::Char(text(take_counted(input)?)?),
        BYTES => Value::Bytes(take_counted(input)?.into()),
        DATE => Value::Date(take_integer(input)?.try_into().ok()?),
        TIMESTAMP => Value::Timestamp(take_integer(input)?),
        TIMESTAMP_TZ => Value::TimestampTz(take_integer(input)?),
        FLOAT => Value::Float(f64::from_bits(take_integer(input)? as u64)),
        INET => crate::Inet::from_bytes(input.split_off(..crate::Inet::BYTES)?.try_into().ok()?)?
            .value(),
        UUID => Value::Uuid(input.split_off(..16)?.try_into().ok()?),
        tag @ (SMALL_NUMERIC | WIDE_NUMERIC) => Value::Numeric(take_numeric(tag, input)?),
        INTERVAL => {
            let mut part = || take_integer(input).map(i128::from);
            Value::Interval(Interval::checked(part()?, part()?, part()?).ok()?)
        }
        tag => take_rare(tag, input, depth)?,
    })
}

#[inline(never)]
fn take_rare(tag: u8, input: &mut &[u8], depth: usize) -> Option<Value> {
    let text = |input: &mut &[u8]| str::from_utf8(take_counted(input)?).ok().map(copy_text);
    let part = |input: &mut &[u8]| take_value(input, depth + 1);
    Some(match tag {
        REAL => Value::Real(f32::from_bits(take_integer(input)?.try_into().ok()?)),
        TIME => Value::Time(crate::time::checked_time(take_integer(input)?).ok()?),
        JSON => Value::Json(text(input)?),
        JSONB => Value::Jsonb(text(input)?),
        LABELED => Value::labeled(take_integer(input)?, text(input)?),
        ARRAY if depth < DEPTH_MAX => {
            let (first, is_vector) =
                (take_integer(input)?.try_into().ok()?, take_integer(input)? != 0);
            let items = (0..take_integer(input)?).map(|_| part(input)).collect::<Option<_>>()?;
            Value::Array(Array::new(items, first, is_vector).into())
        }
        RECORD if depth < DEPTH_MAX => {
            let fields = (0..take_integer(input)?)
                .map(|_| Some((part(input)?.as_str()?.into(), part(input)?)));
            let (names, values): (Vec<crate::Text>, _) = fields.collect::<Option<_>>()?;
            Value::stored_record(names.into(), values)
        }
        _ => return None,
    })
}

#[inline]
fn take_integer(input: &mut &[u8]) -> Option<i64> {
    match *input.split_off_first()? {
        tag @ ..=TINY_INTEGER_MAX => Some(tag.into()),
        // Reading a whole word and dropping its excess costs less than a loop.
        tag @ INTEGER..NULL if let Some(&word) = input.first_chunk() => {
            let length = usize::from(tag - INTEGER) + 1;
            *input = &input[length..];
            Some(i64::from_le_bytes(word) << (64 - 8 * length) >> (64 - 8 * length))
        }
        tag @ INTEGER..NULL => {
            let (top, rest) = input.split_off(..=usize::from(tag - INTEGER))?.split_last()?;
            Some(
                rest.iter()
                    .rev()
                    .fold((*top as i8).into(), |high: i64, &byte| high << 8 | i64::from(byte)),
            )
        }
        _ => None,
    }
}

#[inline]
fn skip_integer(input: &mut &[u8]) -> Option<()> {
    let length = match *input.first()? {
        ..=TINY_INTEGER_MAX => 1,
        tag @ INTEGER..NULL => usize::from(tag - INTEGER) + 2,
        _ => return None,
    };
    input.split_off(..length).map(drop)
}

fn take_counted<'a>(input: &mut &'a [u8]) -> Option<&'a [u8]> {
    let length = usize::try_from(take_integer(input)?).ok()?;
    input.split_off(..length)
}

#[inline]
fn take_numeric(tag: u8, input: &mut &[u8]) -> Option<Numeric> {
    let scale = u16::try_from(take_integer(input)?)
        .ok()
        .filter(|&scale| u32::from(scale) <= crate::numeric::SCALE_MAX)?;
    if tag == SMALL_NUMERIC {
        return Some(Numeric::new(take_integer(input)?.into(), scale));
    }
    Numeric::from_big(BigInt::from_signed_bytes_le(take_counted(input)?), scale.into()).ok()
}
