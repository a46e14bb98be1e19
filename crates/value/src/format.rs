//! Values as clients send and receive them: as text, and in PostgreSQL's binary formats.

use std::io::Write;
use std::num::IntErrorKind;

use crate::value::copy_text;
use crate::{Blob, Context, Inet, Interval, Numeric, Result, SqlError, SqlState, Type, Value};
use crate::{array, fuel, json, record, time, user};

/// Checks text from a client: UTF-8 without zero bytes.
pub fn client_text(bytes: &[u8]) -> Result<&str> {
    let offender = match str::from_utf8(bytes) {
        Ok(text) if !bytes.contains(&0) => return Ok(text),
        Ok(_) => 0,
        Err(error) => bytes[error.valid_up_to()],
    };
    let message = format!("invalid byte sequence for encoding \"UTF8\": {offender:#04x}");
    Err(SqlError::new(SqlState::CHARACTER_NOT_IN_REPERTOIRE, message))
}

impl Value {
    pub fn from_text(target: Type, text: &str, context: &Context) -> Result<Self> {
        Ok(match target {
            Type::Int2 | Type::Int4 | Type::Int8 => Self::Int(parse_integer(target, text)?),
            Type::Unknown | Type::Text | Type::Varchar => Self::Text(copy_text(text)),
            Type::Void => Self::text(""),
            Type::Char => Self::Char(text.into()),
            Type::Bool => {
                Self::Bool(parse_bool(text).ok_or_else(|| SqlError::invalid_input(target, text))?)
            }
            Type::Numeric => Self::Numeric(Numeric::parse(text)?),
            Type::Float8 => Self::Float(parse_float(text)?),
            Type::Bytea => Self::Bytes(parse_bytea(text)?),
            Type::Inet => Inet::parse(text)?.value(),
            Type::Uuid => {
                Self::Uuid(parse_uuid(text).ok_or_else(|| SqlError::invalid_input(target, text))?)
            }
            Type::Date => Self::Date(time::parse_date(text, context)?),
            Type::Timestamp => Self::Timestamp(time::parse_timestamp(text, target, context)?),
            Type::TimestampTz => Self::TimestampTz(time::parse_timestamp(text, target, context)?),
            Type::Interval => Self::Interval(Interval::parse(text, context.reading)?),
            _ => Self::from_rare_text(target, text, context)?,
        })
    }

    fn from_rare_text(target: Type, text: &str, context: &Context) -> Result<Self> {
        Ok(match target {
            Type::Float4 => Self::Real(parse_real(text)?),
            Type::Time => Self::Time(time::parse_time(text)?),
            Type::Lsn => crate::Lsn::parse(text)?.value(),
            Type::Xid8 => crate::Xid8::parse(text)?.value(),
            Type::Bit | Type::VarBit => crate::bits::parse(text)?,
            Type::Json | Type::Jsonb => json::parse(target, text)?,
            Type::Name => Self::text(&text[..text.floor_char_boundary(63)]),
            Type::Letter if text.is_ascii() && !text.starts_with('\\') => {
                Self::text(&text[..text.len().min(1)])
            }
            Type::Oid => Self::Int(checked_oid(parse_integer(Type::Oid, text)?, true)?),
            _ if target.element().is_some() => array::from_text(target, text, context)?,
            _ if target.is_row() => record::from_text(target, text, context)?,
            Type::User(_) => user::enum_value(target, text)?,
            _ => return Err(SqlError::unsupported(format_args!("this input of {target}"))),
        })
    }

    /// Writes nothing for a null.
    pub fn write_text(&self, context: &Context, output: &mut Vec<u8>) {
        match self {
            Self::Null => {}
            Self::Bool(truth) => output.push(if *truth { b't' } else { b'f' }),
            Self::Int(integer) => {
                output.extend_from_slice(itoa::Buffer::new().format(*integer).as_bytes())
            }
            Self::Numeric(number) => _ = write!(output, "{number}"),
            Self::Float(float) => write_float(*float, output),
            Self::Text(text) | Self::Char(text) => output.extend_from_slice(text.as_bytes()),
            Self::Bytes(bytes) => {
                output.extend_from_slice(b"\\x");
                write_hex(bytes, output);
            }
            Self::Inet(inet) => output.extend(inet.to_string().bytes()),
            Self::Uuid(bytes) => {
                for group in [&bytes[..4], &bytes[4..6], &bytes[6..8], &bytes[8..10]] {
                    write_hex(group, output);
                    output.push(b'-');
                }
                write_hex(&bytes[10..], output);
            }
            Self::Date(date) => time::write_date(*date, output),
            Self::Timestamp(at) => time::write_timestamp(*at, None, output),
            Self::TimestampTz(at) => time::write_timestamp(*at, Some(&context.zone), output),
            Self::Interval(interval) => interval.write_text(context.interval_style, output),
            Self::Real(float) => write_real(*float, output),
            Self::Time(time) => time::write_time(*time, output),
            Self::Json(text) | Self::Jsonb(text) => output.extend_from_slice(text.as_bytes()),
            Self::Labeled(labeled) => output.extend_from_slice(labeled.label.as_bytes()),
            Self::Array(array) => array.write_text(context, output),
            Self::Record(record) => record.write_text(context, output),
        }
    }

    /// Gives "null" for a null, as in the detail of an error.
    pub fn to_text(&self, context: &Context) -> String {
        if self.is_null() {
            return "null".into();
        }
        let mut output = Vec::new();
        self.write_text(context, &mut output);
        String::from_utf8(output).expect("every text format is UTF-8")
    }

    pub fn from_binary(target: Type, bytes: &[u8]) -> Result<Self> {
        let timestamp = || match i64::from_be_bytes(exactly(bytes)?) {
            at if time::is_finite(at) => time::checked_timestamp(at.into()),
            infinite => Ok(infinite),
        };
        Ok(match target {
            Type::Int2 => Self::Int(i16::from_be_bytes(exactly(bytes)?).into()),
            Type::Int4 => Self::Int(i32::from_be_bytes(exactly(bytes)?).into()),
            Type::Int8 => Self::Int(i64::from_be_bytes(exactly(bytes)?)),
            Type::Unknown | Type::Void | Type::Text | Type::Varchar => {
                Self::Text(copy_text(client_text(bytes)?))
            }
            Type::Char => Self::Char(client_text(bytes)?.into()),
            Type::Bool => Self::Bool(exactly(bytes)? != [0]),
            Type::Numeric => Self::Numeric(Numeric::from_binary(bytes)?),
            Type::Float8 => Self::Float(f64::from_be_bytes(exactly(bytes)?)),
            Type::Bytea => Self::Bytes(bytes.into()),
            Type::Inet => Inet::from_binary(bytes)
                .ok_or_else(|| {
                    SqlError::new(
                        SqlState::INVALID_BINARY_REPRESENTATION,
                        "invalid external \"inet\" value",
                    )
                })?
                .value(),
            Type::Uuid => Self::Uuid(exactly(bytes)?),
            Type::Date => Self::Date(time::add_days(i32::from_be_bytes(exactly(bytes)?), 0)?),
            Type::Timestamp => Self::Timestamp(timestamp()?),
            Type::TimestampTz => Self::TimestampTz(timestamp()?),
            Type::Interval => {
                let packed = i128::from_be_bytes(exactly(bytes)?);
                Self::Interval(Interval {
                    microseconds: (packed >> 64) as i64,
                    days: (packed >> 32) as i32,
                    months: packed as i32,
                })
            }
            Type::Float4 => Self::Real(f32::from_be_bytes(exactly(bytes)?)),
            Type::Time => Self::Time(time::checked_time(i64::from_be_bytes(exactly(bytes)?))?),
            Type::Oid => Self::Int(u32::from_be_bytes(exactly(bytes)?).into()),
            Type::Lsn => crate::Lsn(u64::from_be_bytes(exactly(bytes)?)).value(),
            Type::Xid8 => crate::Xid8(u64::from_be_bytes(exactly(bytes)?)).value(),
            Type::Bit | Type::VarBit => {
                crate::bits::from_binary(bytes).ok_or_else(invalid_binary)?
            }
            Type::Letter if bytes == [0] => Self::text(""),
            Type::Jsonb => {
                let text = bytes.strip_prefix(&[JSONB_VERSION]).ok_or_else(invalid_binary)?;
                json::parse(target, client_text(text)?)?
            }
            _ if target.element().is_some() => array::from_binary(target, bytes)?,
            _ if target.is_row() => record::from_binary(target, bytes)?,
            _ => Self::from_rare_text(target, client_text(bytes)?, &Context::default())?,
        })
    }

    /// `base` gives an integer its width. Writes nothing for a null.
    pub fn write_binary(&self, base: Type, output: &mut Vec<u8>) {
        match self {
            Self::Null => {}
            Self::Bool(truth) => output.push((*truth).into()),
            Self::Int(integer) if base == Type::Int2 => {
                output.extend((*integer as i16).to_be_bytes())
            }
            Self::Int(integer) if matches!(base, Type::Int4 | Type::Oid) => {
                output.extend((*integer as i32).to_be_bytes())
            }
            Self::Int(integer) | Self::Timestamp(integer) | Self::TimestampTz(integer) => {
                output.extend(integer.to_be_bytes())
            }
            Self::Real(float) => output.extend(float.to_be_bytes()),
            Self::Time(time) => output.extend(time.to_be_bytes()),
            Self::Text(text) if text.is_empty() && base == Type::Letter => output.push(0),
            Self::Text(bits) if matches!(base, Type::Bit | Type::VarBit) => {
                crate::bits::write_binary(bits, output)
            }
            Self::Json(text) => output.extend_from_slice(text.as_bytes()),
            Self::Jsonb(text) => output.extend([JSONB_VERSION].into_iter().chain(text.bytes())),
            Self::Labeled(it) if matches!(base, Type::Lsn | Type::Xid8) => {
                output.extend(crate::Labeled::unsigned_of(it.number).to_be_bytes())
            }
            Self::Labeled(it) if base.is_reference() => {
                output.extend((it.number as u32).to_be_bytes())
            }
            Self::Labeled(labeled) => output.extend_from_slice(labeled.label.as_bytes()),
            Self::Array(array) => array.write_binary(base.element().unwrap_or(base), output),
            Self::Record(record) => record.write_binary(base, output),
            Self::Numeric(number) => number.write_binary(output),
            Self::Float(float) => output.extend(float.to_be_bytes()),
            Self::Text(text) | Self::Char(text) => output.extend_from_slice(text.as_bytes()),
            Self::Bytes(bytes) => output.extend_from_slice(bytes),
            Self::Inet(inet) => inet.write_binary(output),
            Self::Uuid(bytes) => output.extend_from_slice(bytes),
            Self::Date(date) => output.extend(date.to_be_bytes()),
            Self::Interval(interval) => {
                output.extend(interval.microseconds.to_be_bytes());
                output.extend(interval.days.to_be_bytes());
                output.extend(interval.months.to_be_bytes());
            }
        }
    }
}

const JSONB_VERSION: u8 = 1;

pub(crate) fn take_integer(input: &mut &[u8]) -> Result<i32> {
    exactly(input.split_off(..4).ok_or_else(invalid_binary)?).map(i32::from_be_bytes)
}

/// Takes a value after its length, which is negative for a null.
pub(crate) fn take_counted(base: Type, input: &mut &[u8]) -> Result<Value> {
    let Ok(length) = usize::try_from(take_integer(input)?) else { return Ok(Value::Null) };
    Value::from_binary(base, input.split_off(..length).ok_or_else(invalid_binary)?)
}

pub(crate) fn write_counted(value: &Value, base: Type, output: &mut Vec<u8>) {
    output.extend((-1i32).to_be_bytes());
    if !value.is_null() {
        let start = output.len();
        value.write_binary(base, output);
        let length = (output.len() - start) as u32;
        output[start - 4..start].copy_from_slice(&length.to_be_bytes());
    }
}

/// If it `wraps`, a negative number of 32 bits stands for the same bits without a sign.
pub(crate) fn checked_oid(number: i64, wraps: bool) -> Result<i64> {
    let wrapped = i32::try_from(number).ok().filter(|_| wraps).map(i32::cast_unsigned);
    let oid = wrapped.or(u32::try_from(number).ok());
    oid.map(i64::from).ok_or_else(|| SqlError::out_of_range("OID out of range"))
}

pub(crate) fn invalid_binary() -> SqlError {
    SqlError::new(SqlState::INVALID_BINARY_REPRESENTATION, "incorrect binary data format")
}

fn exactly<const N: usize>(bytes: &[u8]) -> Result<[u8; N]> {
    match bytes.try_into() {
        Ok(array) => Ok(array),
        Err(_) if bytes.len() > N => Err(invalid_binary()),
        Err(_) => {
            Err(SqlError::new(SqlState::PROTOCOL_VIOLATION, "insufficient data left in message"))
        }
    }
}

pub(crate) fn trim_space(text: &str) -> &str {
    text.trim_matches(|next| matches!(next, ' ' | '\t'..='\r'))
}

/// Whether an integer type can hold the value.
#[inline]
pub(crate) fn fits(target: Type, integer: i64) -> bool {
    match target {
        Type::Int2 => i16::try_from(integer).is_ok(),
        Type::Int4 => i32::try_from(integer).is_ok(),
        _ => true,
    }
}

fn parse_integer(target: Type, text: &str) -> Result<i64> {
    match trim_space(text).parse::<i64>() {
        Ok(integer) if fits(target, integer) => Ok(integer),
        Err(error)
            if !matches!(error.kind(), IntErrorKind::PosOverflow | IntErrorKind::NegOverflow) =>
        {
            Err(SqlError::invalid_input(target, text))
        }
        _ => Err(SqlError::out_of_range(format!(
            "value \"{text}\" is out of range for type {target}"
        ))),
    }
}

/// Takes `true`, `yes`, `on`, `1`, their opposites, and any beginning of them that is unambiguous.
pub fn parse_bool(text: &str) -> Option<bool> {
    let word = trim_space(text).to_ascii_lowercase();
    let begins =
        |candidates: [&str; 4]| candidates.iter().any(|candidate| candidate.starts_with(&word));
    let (truth, falsehood) =
        (begins(["true", "yes", "on", "1"]), begins(["false", "no", "off", "0"]));
    (truth != falsehood).then_some(truth)
}

pub(crate) fn parse_float(text: &str) -> Result<f64> {
    let number = trim_space(text);
    let float = number.parse::<f64>().map_err(|_| SqlError::invalid_input(Type::Float8, text))?;
    let mantissa = number.split(['e', 'E']).next().unwrap_or(number);
    if (float.is_infinite() || float == 0.0)
        && mantissa.contains(|digit| matches!(digit, '1'..='9'))
    {
        return Err(SqlError::out_of_range(format!(
            "\"{text}\" is out of range for type double precision"
        )));
    }
    Ok(float)
}

fn parse_real(text: &str) -> Result<f32> {
    let wide = parse_float(text)?;
    checked_real(trim_space(text).parse().unwrap_or(wide as f32), wide)
}

/// Fails if `real` has overflowed or underflowed on its way from `wide`.
pub(crate) fn checked_real(real: f32, wide: f64) -> Result<f32> {
    match (real.is_infinite() && wide.is_finite()) || (real == 0.0 && wide != 0.0) {
        true => Err(SqlError::out_of_range("value out of range for type real")),
        false => Ok(real),
    }
}

fn write_real(float: f32, output: &mut Vec<u8>) {
    match float.is_finite() && float != 0.0 {
        true => write_decimal(shortest_decimal(float), 6, output),
        false => write_float(float.into(), output),
    }
}

fn write_float(float: f64, output: &mut Vec<u8>) {
    if float.is_infinite() {
        return output.extend_from_slice(if float < 0.0 { b"-Infinity" } else { b"Infinity" });
    }
    if float == 0.0 || float.is_nan() {
        return output.extend_from_slice(float.to_string().as_bytes());
    }
    write_decimal(shortest_decimal(float), 15, output);
}

/// With an exponent, if that is below -4 or at least `limit`.
fn write_decimal((digits, scale): (i128, i32), limit: i32, output: &mut Vec<u8>) {
    let places = digits.unsigned_abs().ilog10();
    let exponent = places as i32 - scale;
    _ = match (-4..limit).contains(&exponent) {
        true if scale < 0 => write!(output, "{}", digits * 10i128.pow(scale.unsigned_abs())),
        true => write!(output, "{}", Numeric::new(digits, scale as u16)),
        false => write!(output, "{}e{exponent:+03}", Numeric::new(digits, places as u16)),
    };
}

/// The fewest digits that read back as this float, and their scale. Unlike Rust, PostgreSQL never
/// takes a number that lies exactly halfway to the next float, and rounds a last digit to even.
fn shortest_decimal<F: Copy + PartialEq + std::fmt::LowerExp + std::str::FromStr>(
    float: F,
) -> (i128, i32) {
    fuel::note(4 * fuel::ITEM);
    let split = |scientific: String| -> Option<(i128, i32)> {
        let (mantissa, exponent) = scientific.split_once('e')?;
        let digits: i128 = mantissa.replace('.', "").parse().ok()?;
        Some((digits, digits.unsigned_abs().ilog10() as i32 - exponent.parse::<i32>().ok()?))
    };
    let is_well_inside = |&(digits, scale): &(i128, i32)| {
        [-1, 1].iter().all(|nudge| {
            format!("{}e{}", digits * 10i128.pow(20) + nudge, -scale - 20).parse().ok()
                == Some(float)
        })
    };
    let shortest = split(format!("{float:e}")).expect("it is in scientific notation");
    let mut candidates = (shortest.0.unsigned_abs().ilog10() as usize..17)
        .flat_map(|places| split(format!("{float:.places$e}")).into_iter().chain([shortest]));
    candidates.find(is_well_inside).unwrap_or(shortest)
}

pub(crate) fn write_hex(bytes: &[u8], output: &mut Vec<u8>) {
    let start = output.len();
    output.resize(start + 2 * bytes.len(), 0);
    fill_with_hex(bytes, &mut output[start..]);
}

#[inline]
pub(crate) fn fill_with_hex(bytes: &[u8], digits: &mut [u8]) {
    let digit = |half: u8| half.wrapping_add(if half < 10 { b'0' } else { b'a' - 10 });
    for (pair, byte) in digits.as_chunks_mut().0.iter_mut().zip(bytes) {
        *pair = [digit(byte >> 4), digit(byte & 15)];
    }
}

pub(crate) fn parse_hex(text: &str) -> Result<Blob> {
    let digit = |character: char| {
        character.to_digit(16).ok_or_else(|| {
            SqlError::invalid_parameter(format!("invalid hexadecimal digit: \"{character}\""))
        })
    };
    let mut bytes = Vec::with_capacity(text.len() / 2);
    let mut characters = text.chars();
    while let Some(first) = characters.find(|next| !matches!(next, ' ' | '\n' | '\t' | '\r')) {
        let high = digit(first)?;
        let second = characters.next().ok_or_else(|| {
            SqlError::invalid_parameter("invalid hexadecimal data: odd number of digits")
        })?;
        bytes.push((high << 4 | digit(second)?) as u8);
    }
    Ok(bytes.into())
}

fn parse_bytea(text: &str) -> Result<Blob> {
    text.strip_prefix("\\x").map_or_else(|| parse_escaped(text), parse_hex)
}

pub(crate) fn parse_escaped(text: &str) -> Result<Blob> {
    let mut bytes = Vec::with_capacity(text.len());
    let mut rest = text.as_bytes();
    loop {
        let byte;
        (byte, rest) = match rest {
            [] => return Ok(bytes.into()),
            [b'\\', b'\\', rest @ ..] => (b'\\', rest),
            [b'\\', a @ b'0'..=b'3', b @ b'0'..=b'7', c @ b'0'..=b'7', rest @ ..] => {
                ((a & 7) << 6 | (b & 7) << 3 | c & 7, rest)
            }
            [b'\\', ..] => {
                return Err(SqlError::new(
                    SqlState::INVALID_TEXT_REPRESENTATION,
                    "invalid input syntax for type bytea",
                ));
            }
            [byte, rest @ ..] => (*byte, rest),
        };
        bytes.push(byte);
    }
}

/// A hyphen may follow any group of four digits, and braces may surround the whole.
fn parse_uuid(text: &str) -> Option<[u8; 16]> {
    /// Negative for what is no digit.
    static WORTHS: [i8; 256] = {
        let (mut worths, mut byte) = ([-1; 256], 0);
        while byte < worths.len() {
            if let Some(worth) = (byte as u8 as char).to_digit(16) {
                worths[byte] = worth as i8;
            }
            byte += 1;
        }
        worths
    };
    let inner = text.strip_prefix('{').map_or(Some(text), |inner| inner.strip_suffix('}'))?;
    let (mut rest, mut bits) = (inner.as_bytes(), 0u128);
    for group in 0..8 {
        if group > 0 {
            rest = rest.strip_prefix(b"-").unwrap_or(rest);
        }
        let digits: &[u8; 4];
        (digits, rest) = rest.split_first_chunk()?;
        let add = |sum, &digit: &u8| sum << 4 | i32::from(WORTHS[usize::from(digit)]);
        bits = bits << 16 | u128::from(u16::try_from(digits.iter().fold(0, add)).ok()?);
    }
    rest.is_empty().then_some(bits.to_be_bytes())
}
