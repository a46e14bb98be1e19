//! Decimal numbers as text, in PostgreSQL's binary format, and as floats.

use std::fmt;

use super::{Numeric, Rounding, SCALE_MAX, Scientific, overflow};
use crate::format::{invalid_binary, parse_float, trim_space};
use crate::{Result, SqlError, Type};

const POSITIVE: u16 = 0;
const NEGATIVE: u16 = 0x4000;
const NOT_A_NUMBER: u16 = 0xC000;
const INFINITIES: [u16; 2] = [0xD000, 0xF000];

impl Scientific {
    /// From all the ASCII digits of a number, `exponent` of which stand before the point.
    fn trimmed(negative: bool, mut digits: Vec<u8>, exponent: i64) -> Self {
        while digits.pop_if(|digit| *digit == b'0').is_some() {}
        let leading = digits.iter().take_while(|&&digit| digit == b'0').count();
        digits.drain(..leading);
        Self { negative, digits, exponent: exponent - leading as i64 }
    }
}

impl Numeric {
    pub fn parse(text: &str) -> Result<Self> {
        let invalid = || SqlError::invalid_input(Type::Numeric, text);
        let signed = trim_space(text);
        let unsigned = signed.strip_prefix(['+', '-']).unwrap_or(signed);
        if signed.eq_ignore_ascii_case("nan") {
            return Ok(Self::NAN);
        }
        if unsigned.eq_ignore_ascii_case("infinity") || unsigned.eq_ignore_ascii_case("inf") {
            return Ok(Self::infinity(signed.starts_with('-')));
        }
        let (mantissa, exponent) = unsigned.split_once(['e', 'E']).unwrap_or((unsigned, "0"));
        let (whole, fraction) = mantissa.split_once('.').unwrap_or((mantissa, ""));
        let digits = [whole.as_bytes(), fraction.as_bytes()].concat();
        let exponent_digits = exponent.strip_prefix(['+', '-']).unwrap_or(exponent).as_bytes();
        if [&digits[..], exponent_digits]
            .iter()
            .any(|part| part.is_empty() || !part.iter().all(u8::is_ascii_digit))
        {
            return Err(invalid());
        }
        let exponent = exponent
            .parse::<i64>()
            .ok()
            .filter(|exponent| exponent.unsigned_abs() < (i32::MAX / 2) as u64);
        let exponent = exponent.ok_or_else(overflow)?;
        let number =
            Scientific::trimmed(signed.starts_with('-'), digits, whole.len() as i64 + exponent);
        Self::from_scientific(&number, fraction.len() as i64 - exponent)
    }

    /// The digits in base 10,000, and the power of that base which the first one stands for.
    pub(super) fn groups(&self) -> (i64, Vec<u16>) {
        let Scientific { digits, exponent, .. } = self.scientific();
        if digits.is_empty() {
            return (0, Vec::new());
        }
        let mut padded = vec![b'0'; (-exponent).rem_euclid(4) as usize];
        padded.extend(digits);
        padded.resize(padded.len().next_multiple_of(4), b'0');
        let group =
            |digits: &[u8]| digits.iter().fold(0, |sum, digit| sum * 10 + u16::from(digit - b'0'));
        ((exponent - 1).div_euclid(4), padded.chunks(4).map(group).collect())
    }

    pub(crate) fn write_binary(&self, output: &mut Vec<u8>) {
        let (weight, groups) = self.groups();
        let sign = match self {
            _ if self.is_nan() => NOT_A_NUMBER,
            _ if !self.is_finite() => INFINITIES[usize::from(self.is_negative())],
            _ if self.is_negative() => NEGATIVE,
            _ => POSITIVE,
        };
        // PostgreSQL sends a bit of an infinity's sign as its scale.
        let scale = if INFINITIES.contains(&sign) { 32 } else { self.scale() as u16 };
        let header = [groups.len() as u16, weight as u16, sign, scale];
        output.extend(header.iter().chain(&groups).flat_map(|word| word.to_be_bytes()));
    }

    pub(crate) fn from_binary(bytes: &[u8]) -> Result<Self> {
        let (words, odd) = bytes.as_chunks::<2>();
        let words: Vec<u16> = words.iter().copied().map(u16::from_be_bytes).collect();
        let [count, weight, sign, scale, ref groups @ ..] = words[..] else {
            return Err(invalid_binary());
        };
        if !odd.is_empty()
            || groups.len() != usize::from(count)
            || u32::from(scale) > SCALE_MAX
            || groups.iter().any(|&group| group > 9999)
        {
            return Err(invalid_binary());
        }
        match sign {
            POSITIVE | NEGATIVE => {}
            NOT_A_NUMBER => return Ok(Self::NAN),
            _ if INFINITIES.contains(&sign) => return Ok(Self::infinity(sign == INFINITIES[1])),
            _ => return Err(invalid_binary()),
        }
        let digits = groups
            .iter()
            .flat_map(|group| [1000, 100, 10, 1].map(|unit| b'0' + (group / unit % 10) as u8));
        let number = Scientific::trimmed(
            sign == NEGATIVE,
            digits.collect(),
            4 * (i64::from(weight as i16) + 1),
        );
        Self::from_scientific(&number, 0)?.round(scale.into(), Rounding::TowardZero)
    }

    /// Keeps the fifteen digits that every float holds.
    pub(crate) fn from_float(float: f64) -> Result<Self> {
        Self::parse(&format!("{float:.14e}"))?.trim_scale()
    }

    pub(crate) fn to_float(&self) -> Result<f64> {
        parse_float(&self.to_string())
    }

    /// Without the zeros at the end of the fraction.
    pub(crate) fn trim_scale(&self) -> Result<Self> {
        if !self.is_finite() {
            Ok(self.clone())
        } else {
            Self::from_scientific(&self.scientific(), 0)
        }
    }
}

impl fmt::Display for Numeric {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.is_nan() {
            return formatter.write_str("NaN");
        } else if !self.is_finite() {
            return formatter.write_str(if self.is_negative() { "-Infinity" } else { "Infinity" });
        }
        let scale = self.scale() as usize;
        let digits = match self.small_coefficient() {
            Some(small) => format!("{:01$}", small.unsigned_abs(), scale + 1),
            None => format!("{:0>1$}", self.wide_digits(), scale + 1),
        };
        let (whole, fraction) = digits.split_at(digits.len() - scale);
        let sign = if self.is_negative() { "-" } else { "" };
        let point = if scale > 0 { "." } else { "" };
        write!(formatter, "{sign}{whole}{point}{fraction}")
    }
}
