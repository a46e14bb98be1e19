//! Exact decimal numbers of any length.

mod arithmetic;
mod format;
mod transcendental;

use std::borrow::Cow;
use std::cmp::Ordering;
use std::hash::{Hash, Hasher};
use std::sync::Arc;

use num_bigint::{BigInt, Sign};
use num_traits::ToPrimitive;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

pub(crate) use arithmetic::Rounding;

use crate::{Result, SqlError, fuel};

/// PostgreSQL's limits on the digits before and after the point.
const INTEGER_DIGITS_MAX: i64 = 131_072;
pub(crate) const SCALE_MAX: u32 = 16_383;

/// A coefficient divided by ten to the power of a scale, an infinity, or NaN. The scale is also the number of
/// digits that are printed after the point.
#[derive(Clone, Debug)]
pub struct Numeric(Form);

#[derive(Clone, Debug)]
enum Form {
    /// Amounts of money take this form, which needs no allocation.
    Small(i64, u16),
    /// Only for coefficients that do not fit the small form.
    Wide(Arc<BigInt>, u16),
    NaN,
    Infinite {
        is_negative: bool,
    },
}

/// A number as `sign × 0.digits × 10^exponent`, in ASCII digits without leading or trailing zeros.
pub(crate) struct Scientific {
    pub negative: bool,
    pub digits: Vec<u8>,
    pub exponent: i64,
}

impl Numeric {
    pub const NAN: Self = Self(Form::NaN);

    pub(crate) const fn infinity(is_negative: bool) -> Self {
        Self(Form::Infinite { is_negative })
    }

    #[inline]
    pub fn is_finite(&self) -> bool {
        matches!(self.0, Form::Small(..) | Form::Wide(..))
    }

    /// For operands that are not both finite. Only their signs matter then, as with floats.
    #[cold]
    fn beyond_numbers(&self, other: &Self, operation: fn(f64, f64) -> f64) -> Self {
        let [a, b] = [self, other].map(|it| match it.0 {
            Form::NaN => f64::NAN,
            _ if it.is_zero() => 0.0,
            _ => {
                (if it.is_finite() { 1.0 } else { f64::INFINITY })
                    * if it.is_negative() { -1.0 } else { 1.0 }
            }
        });
        match operation(a, b) {
            result if result.is_nan() => Self::NAN,
            result if result.is_finite() => 0.into(),
            result => Self::infinity(result < 0.0),
        }
    }

    /// `coefficient / 10^scale`.
    #[inline]
    pub fn new(coefficient: i128, scale: u16) -> Self {
        assert!(u32::from(scale) <= SCALE_MAX);
        Self(match i64::try_from(coefficient) {
            Ok(small) => Form::Small(small, scale),
            Err(_) => Form::Wide(Arc::new(coefficient.into()), scale),
        })
    }

    pub(crate) fn from_big(coefficient: BigInt, scale: u32) -> Result<Self> {
        if scale > SCALE_MAX {
            return Err(overflow());
        }
        if let Some(small) = coefficient.to_i64() {
            return Ok(Self(Form::Small(small, scale as u16)));
        }
        // A digit takes more than three bits, which spares most numbers the exact comparison.
        let digits_max = INTEGER_DIGITS_MAX as u32 + scale;
        if coefficient.bits() > 3 * u64::from(digits_max)
            && coefficient.magnitude() >= power_of_ten(digits_max).magnitude()
        {
            return Err(overflow());
        }
        Ok(Self(Form::Wide(Arc::new(coefficient), scale as u16)))
    }

    #[inline]
    pub fn is_nan(&self) -> bool {
        matches!(self.0, Form::NaN)
    }

    pub fn is_zero(&self) -> bool {
        matches!(self.0, Form::Small(0, _))
    }

    pub fn is_negative(&self) -> bool {
        match &self.0 {
            Form::Small(coefficient, _) => *coefficient < 0,
            Form::Wide(coefficient, _) => coefficient.sign() == Sign::Minus,
            Form::NaN => false,
            Form::Infinite { is_negative } => *is_negative,
        }
    }

    #[inline]
    pub fn scale(&self) -> u32 {
        match self.0 {
            Form::Small(_, scale) | Form::Wide(_, scale) => scale.into(),
            Form::NaN | Form::Infinite { .. } => 0,
        }
    }

    /// Whether it surely takes little room, even when it is printed.
    #[inline]
    pub fn is_compact(&self) -> bool {
        matches!(self.0, Form::Small(_, ..=64))
    }

    #[inline]
    pub(crate) fn heap_size(&self) -> usize {
        if let Form::Wide(coefficient, _) = &self.0 {
            coefficient.bits() as usize / 8 + 64
        } else {
            0
        }
    }

    #[inline]
    pub(crate) fn small_coefficient(&self) -> Option<i64> {
        if let Form::Small(coefficient, _) = self.0 { Some(coefficient) } else { None }
    }

    /// Zero unless it is finite.
    pub(crate) fn coefficient(&self) -> Cow<'_, BigInt> {
        match &self.0 {
            Form::Small(coefficient, _) => Cow::Owned((*coefficient).into()),
            Form::Wide(coefficient, _) => Cow::Borrowed(coefficient),
            Form::NaN | Form::Infinite { .. } => Cow::Owned(BigInt::ZERO),
        }
    }

    /// The coefficient at a scale no less than this number's own.
    fn coefficient_at(&self, scale: u32) -> BigInt {
        fuel::note(self.heap_size());
        &*self.coefficient() * power_of_ten(scale - self.scale())
    }

    /// The same without allocation, if it fits with room for one addition.
    #[inline]
    fn small_at(&self, scale: u32) -> Option<i128> {
        let factor = small_power_of_ten(scale - self.scale())?;
        Some(i128::from(self.small_coefficient()?) * i128::from(factor))
    }

    /// Both coefficients and their scale, if they are small and have the same.
    #[inline]
    fn aligned(&self, other: &Self) -> Option<(i128, i128, u16)> {
        match (&self.0, &other.0) {
            (&Form::Small(a, scale), &Form::Small(b, same)) if scale == same => {
                Some((a.into(), b.into(), scale))
            }
            _ => None,
        }
    }

    /// Those of its coefficient.
    fn wide_digits(&self) -> String {
        note_digits(self.coefficient().bits() as usize);
        self.coefficient().magnitude().to_string()
    }

    pub(crate) fn scientific(&self) -> Scientific {
        let mut digits = match self.small_coefficient() {
            Some(small) => itoa::Buffer::new().format(small.unsigned_abs()).into(),
            None => self.wide_digits().into_bytes(),
        };
        let exponent = digits.len() as i64 - i64::from(self.scale());
        while digits.pop_if(|digit| *digit == b'0').is_some() {}
        let exponent = if digits.is_empty() { 0 } else { exponent };
        Scientific { negative: self.is_negative(), digits, exponent }
    }

    /// Takes the scale that it is given, or the least that loses nothing if that is greater.
    pub(crate) fn from_scientific(number: &Scientific, scale: i64) -> Result<Self> {
        let length = number.digits.len() as i64;
        let scale = scale.max(if length == 0 { 0 } else { length - number.exponent }).max(0);
        if scale > SCALE_MAX.into() || (length > 0 && number.exponent > INTEGER_DIGITS_MAX) {
            return Err(overflow());
        }
        if length == 0 {
            return Ok(Self::new(0, scale as u16));
        }
        let zeros = (number.exponent - length + scale) as u32;
        if length + i64::from(zeros) <= 38 {
            let digits =
                number.digits.iter().fold(0, |sum, digit| sum * 10 + i128::from(digit - b'0'));
            let magnitude = digits * 10i128.pow(zeros);
            return Ok(Self::new(
                if number.negative { -magnitude } else { magnitude },
                scale as u16,
            ));
        }
        note_digits(number.digits.len());
        let magnitude =
            BigInt::parse_bytes(&number.digits, 10).ok_or_else(overflow)? * power_of_ten(zeros);
        Self::from_big(if number.negative { -magnitude } else { magnitude }, scale as u32)
    }
}

/// The work on a wide number grows with the square of its length.
fn note_digits(count: usize) {
    fuel::note(count + count * count / 4096);
}

#[inline]
fn small_power_of_ten(exponent: u32) -> Option<i64> {
    const POWERS: [i64; 19] = {
        let (mut powers, mut at) = ([1; 19], 1);
        while at < powers.len() {
            powers[at] = 10 * powers[at - 1];
            at += 1;
        }
        powers
    };
    POWERS.get(exponent as usize).copied()
}

fn power_of_ten(exponent: u32) -> BigInt {
    note_digits(exponent as usize);
    BigInt::from(10).pow(exponent)
}

fn overflow() -> SqlError {
    SqlError::out_of_range("value overflows numeric format")
}

impl From<i64> for Numeric {
    fn from(integer: i64) -> Self {
        Self(Form::Small(integer, 0))
    }
}

impl Ord for Numeric {
    #[inline]
    fn cmp(&self, other: &Self) -> Ordering {
        if let Some((a, b, _)) = self.aligned(other) {
            return a.cmp(&b);
        }
        if !self.is_finite() || !other.is_finite() {
            let rank = |it: &Self| {
                (it.is_nan(), i8::from(!it.is_finite()) * if it.is_negative() { -1 } else { 1 })
            };
            return rank(self).cmp(&rank(other));
        }
        let scale = self.scale().max(other.scale());
        match (self.small_at(scale), other.small_at(scale)) {
            (Some(a), Some(b)) => a.cmp(&b),
            _ => self.coefficient_at(scale).cmp(&other.coefficient_at(scale)),
        }
    }
}

impl PartialOrd for Numeric {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for Numeric {
    fn eq(&self, other: &Self) -> bool {
        self.cmp(other).is_eq()
    }
}

impl Eq for Numeric {}

impl Hash for Numeric {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        let Scientific { negative, digits, exponent } = self.scientific();
        (negative, digits, exponent).hash(hasher);
    }
}

impl Serialize for Numeric {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_str(&self.to_string())
    }
}

impl<'de> Deserialize<'de> for Numeric {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Self::parse(&crate::Text::deserialize(deserializer)?).map_err(serde::de::Error::custom)
    }
}
