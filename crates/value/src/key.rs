//! Keys: bytes that sort as their values do, with nulls last.
//!
//! No value's encoding is a prefix of another's of the same type, so the columns of a key are
//! simply written one after another. None begins with 0x00 or 0xFF: complementing every byte gives
//! the descending order with the same properties, and a prefix followed by 0xFF is greater than
//! every key that has that prefix.
//!
//! | value | bytes |
//! |---|---|
//! | null | `FE` |
//! | integer, boolean, date, timestamp | 0 to 236: one byte from `09`. Else a byte that gives sign and length, then 1 to 8 bytes |
//! | text | each byte plus two, which UTF-8 has room for, then `01` |
//! | bytea | `80`, the bytes with `00` written as `00 FF`, then `00 01` |
//! | uuid, float | `80`, then 16 or 8 bytes |
//! | enum, time | as an integer |
//! | array, row | each part after `02`, then `01`. A row is never decoded |
//! | interval | whole days and the remaining microseconds, as integers |
//! | numeric | a class; then the exponent, pairs of digits plus one, and `00`, complemented if negative |

use crate::numeric::Scientific;
use crate::row::push_tagged;
use crate::time::DAY;
use crate::value::{float_order, unpadded};
use crate::{Interval, Numeric, Result, SqlError, SqlState, Text, Type, Value};

const NULL: u8 = 0xFE;
const PRESENT: u8 = 0x80;
const INTEGER_ZERO: u8 = 0x09;
const INTEGER_INLINE_MAX: u8 = 0xF5;
const NO_MORE_PARTS: u8 = 0x01;
const ANOTHER_PART: u8 = 0x02;
const TEXT_END: u8 = 0x01;
const TEXT_SHIFT: u8 = 2;
const NUMERIC_NEGATIVE_INFINITY: u8 = 0x7E;
const NUMERIC_NEGATIVE: u8 = 0x7F;
const NUMERIC_ZERO: u8 = 0x80;
const NUMERIC_POSITIVE: u8 = 0x81;
const NUMERIC_NAN: u8 = 0x82;

#[inline(always)]
pub fn encode(value: &Value, output: &mut Vec<u8>) {
    match *value {
        Value::Int(integer) => encode_integer(integer, output),
        Value::Text(ref text) => encode_text(text, output),
        _ => encode_any(value, output),
    }
}

#[inline(never)]
fn encode_any(value: &Value, output: &mut Vec<u8>) {
    match value {
        Value::Int(integer) | Value::Timestamp(integer) | Value::TimestampTz(integer) => {
            encode_integer(*integer, output)
        }
        Value::Null => output.push(NULL),
        Value::Bool(truth) => encode_integer((*truth).into(), output),
        Value::Date(date) => encode_integer((*date).into(), output),
        Value::Text(text) => encode_text(text, output),
        Value::Char(text) => encode_text(unpadded(text), output),
        Value::Bytes(bytes) => encode_bytes(bytes, output),
        Value::Numeric(number) => encode_numeric(number, output),
        Value::Inet(inet) => output.extend([PRESENT].into_iter().chain(inet.to_bytes())),
        Value::Uuid(bytes) => {
            output.push(PRESENT);
            output.extend_from_slice(bytes);
        }
        Value::Float(float) => {
            output.push(PRESENT);
            output.extend(float_order(*float).to_be_bytes());
        }
        Value::Interval(interval) => {
            encode_integer(interval.span().div_euclid(DAY.into()) as i64, output);
            encode_integer(interval.span().rem_euclid(DAY.into()) as i64, output);
        }
        _ => encode_rare(value, output),
    }
}

#[inline(never)]
fn encode_rare(value: &Value, output: &mut Vec<u8>) {
    match value {
        Value::Real(float) => encode(&Value::Float((*float).into()), output),
        Value::Time(time) => encode_integer(*time, output),
        Value::Labeled(labeled) => encode_integer(labeled.number, output),
        Value::Json(text) => encode_text(text, output),
        Value::Jsonb(text) => output.extend(crate::json::sort_key(text)),
        _ => {
            for item in value.items().expect("`encode` knows the others") {
                output.push(ANOTHER_PART);
                encode(item, output);
            }
            output.push(NO_MORE_PARTS);
            if let Value::Array(array) = value {
                encode_integer(array.first.into(), output);
            }
        }
    }
}

/// In the opposite order, with nulls first.
pub fn encode_descending(value: &Value, output: &mut Vec<u8>) {
    let start = output.len();
    encode(value, output);
    complement(&mut output[start..]);
}

fn complement(bytes: &mut [u8]) {
    bytes.iter_mut().for_each(|byte| *byte = !*byte);
}

#[inline]
fn encode_integer(integer: i64, output: &mut Vec<u8>) {
    if (0..=i64::from(INTEGER_INLINE_MAX - INTEGER_ZERO)).contains(&integer) {
        return output.push(INTEGER_ZERO + integer as u8);
    }
    let magnitude = if integer < 0 { !integer } else { integer };
    let length = 8 - ((magnitude | 1).leading_zeros() / 8) as u8;
    let tag = if integer < 0 { INTEGER_ZERO - length } else { INTEGER_INLINE_MAX + length };
    push_tagged(tag, (integer << (64 - 8 * length)).to_be_bytes(), length.into(), output);
}

#[inline(never)]
fn encode_text(text: &str, output: &mut Vec<u8>) {
    // Whole words are shifted, in which no byte carries over to the next.
    let start = output.len();
    output.extend_from_slice(text.as_bytes());
    let end = output.len();
    output.extend_from_slice(&[0; 7]);
    for word in output[start..].as_chunks_mut().0 {
        let shifted = u64::from_ne_bytes(*word).wrapping_add(u64::from_ne_bytes([TEXT_SHIFT; 8]));
        *word = shifted.to_ne_bytes();
    }
    output.truncate(end);
    output.push(TEXT_END);
}

fn encode_bytes(bytes: &[u8], output: &mut Vec<u8>) {
    output.push(PRESENT);
    for &byte in bytes {
        output.push(byte);
        if byte == 0 {
            output.push(0xFF);
        }
    }
    output.extend([0, 1]);
}

#[inline(never)]
fn encode_numeric(number: &Numeric, output: &mut Vec<u8>) {
    if number.is_nan() || number.is_zero() {
        return output.push(if number.is_nan() { NUMERIC_NAN } else { NUMERIC_ZERO });
    }
    // No class is free below NaN's, so the positive one has a null for its exponent.
    if !number.is_finite() {
        return output.extend_from_slice(if number.is_negative() {
            &[NUMERIC_NEGATIVE_INFINITY]
        } else {
            &[NUMERIC_POSITIVE, NULL]
        });
    }
    let Scientific { negative, digits, exponent } = number.scientific();
    output.push(if negative { NUMERIC_NEGATIVE } else { NUMERIC_POSITIVE });
    let start = output.len();
    encode_integer(exponent, output);
    output.extend(
        digits
            .chunks(2)
            .map(|pair| (pair[0] - b'0') * 10 + pair.get(1).map_or(0, |digit| digit - b'0') + 1),
    );
    output.push(0);
    if negative {
        complement(&mut output[start..]);
    }
}

/// Takes one value off the front of `input`. See [`Type::key_is_lossless`].
#[inline]
pub fn decode(base: Type, input: &mut &[u8]) -> Result<Value> {
    Reader { input, mask: 0 }.value(base).ok_or_else(malformed)
}

/// The same, in place of another value.
#[inline]
pub fn decode_into(base: Type, input: &mut &[u8], value: &mut Value) -> Result<()> {
    if let Type::Int4 | Type::Int8 = base {
        value.set(Value::Int(Reader { input, mask: 0 }.integer().ok_or_else(malformed)?));
    } else {
        value.set(decode(base, input)?);
    }
    Ok(())
}

pub fn decode_descending(base: Type, input: &mut &[u8]) -> Result<Value> {
    Reader { input, mask: 0xFF }.value(base).ok_or_else(malformed)
}

fn malformed() -> SqlError {
    SqlError::new(SqlState::DATA_CORRUPTED, "a stored key is malformed")
}

struct Reader<'a, 'b> {
    input: &'a mut &'b [u8],
    /// Undoes the complement, if there was one.
    mask: u8,
}

impl Reader<'_, '_> {
    #[inline]
    fn byte(&mut self) -> Option<u8> {
        Some(self.input.split_off_first()? ^ self.mask)
    }

    fn fixed<const N: usize>(&mut self) -> Option<[u8; N]> {
        let bytes: [u8; N] = self.input.split_off(..=N)?[1..].try_into().ok()?;
        Some(bytes.map(|byte| byte ^ self.mask))
    }

    #[inline]
    fn value(&mut self, base: Type) -> Option<Value> {
        if self.input.first()? ^ self.mask == NULL {
            return self.byte().map(|_| Value::Null);
        }
        Some(match base {
            Type::Int2 | Type::Int4 | Type::Int8 | Type::Oid => Value::Int(self.integer()?),
            Type::Bool => Value::Bool(self.integer()? != 0),
            Type::Date => Value::Date(self.integer()?.try_into().ok()?),
            Type::Timestamp => Value::Timestamp(self.integer()?),
            Type::TimestampTz => Value::TimestampTz(self.integer()?),
            Type::Unknown
            | Type::Void
            | Type::Text
            | Type::Varchar
            | Type::Name
            | Type::Letter
            | Type::Bit
            | Type::VarBit => Value::Text(self.text()?),
            Type::Char => Value::Char(self.text()?),
            Type::Bytea => Value::Bytes(self.bytes()?.into()),
            Type::Inet => crate::Inet::from_bytes(self.fixed()?)?.value(),
            Type::Uuid => Value::Uuid(self.fixed()?),
            Type::Numeric => Value::Numeric(self.numeric()?),
            Type::Float4 => Value::Real(self.float()? as f32),
            Type::Float8 => Value::Float(self.float()?),
            Type::Time => Value::Time(crate::time::checked_time(self.integer()?).ok()?),
            Type::Xid8 => crate::Xid8(crate::Labeled::unsigned_of(self.integer()?)).value(),
            Type::User(_) => {
                let number = self.integer()?;
                Value::Labeled(base.labels()?.iter().find(|it| it.number == number)?.clone())
            }
            Type::Interval => {
                let span =
                    i128::from(self.integer()?) * i128::from(DAY) + i128::from(self.integer()?);
                Value::Interval(Interval::of_span(span).ok()?)
            }
            Type::Array(element) => {
                let mut items = Vec::new();
                while self.byte()? == ANOTHER_PART {
                    items.push(self.value(*element)?);
                }
                crate::Array::new(items, self.integer()?.try_into().ok()?, false).checked().ok()?
            }
            Type::Jsonb => Value::Jsonb(self.json(0)?.into()),
            _ => return None,
        })
    }

    /// Undoes [`crate::json::sort_key`].
    fn json(&mut self, depth: usize) -> Option<String> {
        use crate::json::{DEPTH_MAX, array, object, quote};
        Some(match self.byte().filter(|_| depth <= DEPTH_MAX)? {
            1 => "[]".to_owned(),
            2 => self.byte().map(|_| "null".to_owned())?,
            3 => quote(&self.text()?),
            4 => self.numeric().filter(Numeric::is_finite)?.to_string(),
            5 => (self.integer()? != 0).to_string(),
            6 => array(
                (0..self.integer()?).map(|_| self.json(depth + 1)).collect::<Option<Vec<_>>>()?,
                ", ",
            ),
            7 => {
                let members = (0..self.integer()?)
                    .map(|_| Some((self.text()?.to_string(), self.json(depth + 1)?)));
                object(members.collect::<Option<Vec<_>>>()?, [": ", ", "])
            }
            _ => return None,
        })
    }

    #[inline]
    fn integer(&mut self) -> Option<i64> {
        let (mut integer, length) = match self.byte()? {
            first @ INTEGER_ZERO..=INTEGER_INLINE_MAX => {
                return Some((first - INTEGER_ZERO).into());
            }
            first @ 1..INTEGER_ZERO => (-1, INTEGER_ZERO - first),
            0 | NULL.. => return None,
            first => (0, first - INTEGER_INLINE_MAX),
        };
        for byte in self.input.split_off(..usize::from(length))? {
            integer = integer << 8 | i64::from(byte ^ self.mask);
        }
        Some(integer)
    }

    fn float(&mut self) -> Option<f64> {
        let order = u64::from_be_bytes(self.fixed()?);
        Some(f64::from_bits(if order >> 63 == 1 { order ^ 1 << 63 } else { !order }))
    }

    fn text(&mut self) -> Option<Text> {
        let length = memchr::memchr(TEXT_END ^ self.mask, self.input)?;
        let shifted = &self.input.split_off(..=length)?[..length];
        let (mut short, mut long) = ([0; 64], Vec::new());
        let bytes = short.get_mut(..length).unwrap_or_else(|| {
            long.resize(length, 0);
            &mut long
        });
        for (byte, shifted) in bytes.iter_mut().zip(shifted) {
            *byte = (shifted ^ self.mask).wrapping_sub(TEXT_SHIFT);
        }
        str::from_utf8(bytes).ok().map(Text::from)
    }

    fn bytes(&mut self) -> Option<Vec<u8>> {
        self.byte()?;
        let mut bytes = Vec::new();
        loop {
            match self.byte()? {
                0 if self.byte()? != 0xFF => return Some(bytes),
                byte => bytes.push(byte),
            }
        }
    }

    fn numeric(&mut self) -> Option<Numeric> {
        let negative = match self.byte()? {
            NUMERIC_NAN => return Some(Numeric::NAN),
            NUMERIC_ZERO => return Some(0.into()),
            NUMERIC_NEGATIVE_INFINITY => return Some(Numeric::infinity(true)),
            NUMERIC_POSITIVE if self.input.first()? ^ self.mask == NULL => {
                return self.byte().map(|_| Numeric::infinity(false));
            }
            class => class == NUMERIC_NEGATIVE,
        };
        if negative {
            self.mask = !self.mask;
        }
        let exponent = i32::try_from(self.integer()?).ok()?.into();
        let mut digits = Vec::new();
        while let Some(pair) = self.byte()?.checked_sub(1) {
            digits.extend([b'0' + pair / 10 % 10, b'0' + pair % 10]);
        }
        if negative {
            self.mask = !self.mask;
        }
        digits.pop_if(|digit| *digit == b'0');
        Numeric::from_scientific(&Scientific { negative, digits, exponent }, 0).ok()
    }
}
