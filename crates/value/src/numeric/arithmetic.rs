//! Decimal arithmetic. Results are exact or correctly rounded, at the scales PostgreSQL 15 chooses.

use num_integer::Integer;
use num_traits::{Signed, ToPrimitive, Zero};

use super::{Numeric, SCALE_MAX, overflow, power_of_ten, small_power_of_ten};
use crate::{Result, SqlError, SqlState};

/// An inexact result gets at least this many significant digits, and at most this scale.
const SIGNIFICANT_DIGITS_MIN: i64 = 16;
const CHOSEN_SCALE_MAX: i64 = 1000;
/// Of the exact value of a power, before it is rounded.
const WORKING_BITS_MAX: u64 = 500_000;

#[derive(Clone, Copy)]
pub(crate) enum Rounding {
    HalfAwayFromZero,
    TowardZero,
    Down,
    Up,
}

/// The divisor must not be the least of its type, nor the quotient overflow.
fn divide<T: Integer + Signed>(dividend: &T, divisor: &T, rounding: Rounding) -> T {
    let (quotient, rest) = dividend.div_rem(divisor);
    let away = rest.signum() * divisor.signum();
    let goes_away = match rounding {
        Rounding::TowardZero => false,
        Rounding::Down => away.is_negative(),
        Rounding::Up => away.is_positive(),
        Rounding::HalfAwayFromZero => rest.abs() >= divisor.abs() - rest.abs(),
    };
    if goes_away { quotient + away } else { quotient }
}

impl Numeric {
    #[inline]
    pub fn add(&self, other: &Self) -> Result<Self> {
        match self.aligned(other) {
            Some((a, b, scale)) => Ok(Self::new(a + b, scale)),
            None => self.add_any(other),
        }
    }

    fn add_any(&self, other: &Self) -> Result<Self> {
        if !self.is_finite() || !other.is_finite() {
            return Ok(self.beyond_numbers(other, |a, b| a + b));
        }
        let scale = self.scale().max(other.scale());
        match (self.small_at(scale), other.small_at(scale)) {
            (Some(a), Some(b)) => Ok(Self::new(a + b, scale as u16)),
            _ => Self::from_big(self.coefficient_at(scale) + other.coefficient_at(scale), scale),
        }
    }

    pub fn subtract(&self, other: &Self) -> Result<Self> {
        match self.aligned(other) {
            Some((a, b, scale)) => Ok(Self::new(a - b, scale)),
            None => self.add_any(&other.negate()?),
        }
    }

    pub fn negate(&self) -> Result<Self> {
        self.multiply(&Self::from(-1))
    }

    pub(crate) fn abs(&self) -> Result<Self> {
        if self.is_negative() { self.negate() } else { Ok(self.clone()) }
    }

    pub(crate) fn sign(&self) -> Self {
        if self.is_nan() { Self::NAN } else { Self::from(self.cmp(&Self::from(0)) as i64) }
    }

    pub fn multiply(&self, other: &Self) -> Result<Self> {
        if !self.is_finite() || !other.is_finite() {
            return Ok(self.beyond_numbers(other, |a, b| a * b));
        }
        let scale = self.scale() + other.scale();
        match (self.small_coefficient(), other.small_coefficient()) {
            (Some(a), Some(b)) if scale <= SCALE_MAX => {
                Ok(Self::new(i128::from(a) * i128::from(b), scale as u16))
            }
            _ => {
                let product = &*self.coefficient() * &*other.coefficient();
                let excess = power_of_ten(scale.saturating_sub(SCALE_MAX));
                Self::from_big(
                    divide(&product, &excess, Rounding::HalfAwayFromZero),
                    scale.min(SCALE_MAX),
                )
            }
        }
    }

    pub fn divide(&self, divisor: &Self) -> Result<Self> {
        let (weight, leading) = self.leading_group();
        let (divisor_weight, divisor_leading) = divisor.leading_group();
        let quotient_weight = weight - divisor_weight - i64::from(leading <= divisor_leading);
        let scale = chosen_scale(4 * quotient_weight, self.scale().max(divisor.scale()));
        self.divide_at(divisor, scale, Rounding::HalfAwayFromZero)
    }

    pub(crate) fn divide_at(&self, divisor: &Self, scale: u32, rounding: Rounding) -> Result<Self> {
        if self.is_nan() || divisor.is_nan() {
            return Ok(Self::NAN);
        }
        if divisor.is_zero() {
            return Err(SqlError::division_by_zero());
        } else if !self.is_finite() || !divisor.is_finite() {
            return Ok(self.beyond_numbers(divisor, |a, b| a / b));
        }
        let common = self.scale().max(divisor.scale());
        let at = |number: &Self, scale: u32| {
            let factor = 10i128.checked_pow(scale - number.scale())?;
            factor.checked_mul(number.small_coefficient()?.into())
        };
        if let (Some(a), Some(b), ..=SCALE_MAX) =
            (at(self, common + scale), at(divisor, common), scale)
        {
            return Ok(Self::new(divide(&a, &b, rounding), scale as u16));
        }
        let quotient =
            divide(&self.coefficient_at(common + scale), &divisor.coefficient_at(common), rounding);
        Self::from_big(quotient, scale)
    }

    pub(crate) fn remainder(&self, divisor: &Self) -> Result<Self> {
        if self.is_finite() && !divisor.is_finite() && !divisor.is_nan() {
            return Ok(self.clone());
        }
        self.subtract(&self.divide_at(divisor, 0, Rounding::TowardZero)?.multiply(divisor)?)
    }

    /// To `scale` digits after the point, or before it if negative.
    pub(crate) fn round(&self, scale: i64, rounding: Rounding) -> Result<Self> {
        if !self.is_finite() || scale == i64::from(self.scale()) {
            return Ok(self.clone());
        }
        let scale = scale.clamp(-super::INTEGER_DIGITS_MAX - 1, SCALE_MAX.into());
        if scale > self.scale().into() {
            return match self.small_at(scale as u32) {
                Some(small) => Ok(Self::new(small, scale as u16)),
                None => Self::from_big(self.coefficient_at(scale as u32), scale as u32),
            };
        }
        if let (Some(small), Ok(scale)) = (self.small_coefficient(), u16::try_from(scale))
            && let Some(unit) = small_power_of_ten(self.scale() - u32::from(scale))
        {
            return Ok(Self::new(divide(&small, &unit, rounding).into(), scale));
        }
        // A small number with a small result must take no time. To drop more digits than it has changes nothing.
        let coefficient = self.coefficient();
        let dropped = ((i64::from(self.scale()) - scale) as u64).min(coefficient.bits() / 3 + 2);
        let kept = divide(&*coefficient, &power_of_ten(dropped as u32), rounding);
        let zeros = if kept.is_zero() { 0 } else { (-scale).max(0) as u32 };
        Self::from_big(kept * power_of_ten(zeros), scale.max(0) as u32)
    }

    /// Whether it is plain to see that [`Self::fit`] would change nothing.
    #[inline]
    pub(crate) fn surely_fits(&self, precision: u16, scale: i16) -> bool {
        let is_short = |small: i64| {
            small_power_of_ten(precision.into()).is_none_or(|it| small.unsigned_abs() < it as u64)
        };
        i64::from(self.scale()) == i64::from(scale)
            && self.small_coefficient().is_some_and(is_short)
    }

    /// Makes this a `numeric(precision, scale)`.
    pub(crate) fn fit(&self, precision: u16, scale: i16) -> Result<Self> {
        if self.surely_fits(precision, scale) {
            return Ok(self.clone());
        }
        let rounded = self.round(scale.into(), Rounding::HalfAwayFromZero)?;
        let integer_digits = i64::from(precision) - i64::from(scale);
        let length = match rounded.small_coefficient() {
            Some(0) => return Ok(rounded),
            Some(small) => {
                i64::from(small.unsigned_abs().ilog10()) + 1 - i64::from(rounded.scale())
            }
            None => rounded.scientific().exponent,
        };
        if (length <= integer_digits && rounded.is_finite()) || rounded.is_nan() {
            return Ok(rounded);
        }
        let bound = if integer_digits == 0 { "1".into() } else { format!("10^{integer_digits}") };
        Err(SqlError::out_of_range("numeric field overflow").with_detail(format!(
            "A field with precision {precision}, scale {scale} must round to an absolute value less than {bound}."
        )))
    }

    /// Rounds to an integer. `None` for NaN, and if that is too large.
    pub fn to_i64(&self) -> Option<i64> {
        self.round(0, Rounding::HalfAwayFromZero).ok()?.small_coefficient()
    }

    pub(crate) fn square_root(&self) -> Result<Self> {
        self.square_root_at(chosen_scale(2 * self.leading_group().0 + 1, self.scale()))
    }

    pub(crate) fn square_root_at(&self, scale: u32) -> Result<Self> {
        if self.is_negative() {
            let message = "cannot take square root of a negative number";
            return Err(SqlError::new(SqlState::INVALID_ARGUMENT_FOR_POWER_FUNCTION, message));
        }
        if !self.is_finite() {
            return Ok(self.clone());
        }
        // Truncating at any greater scale first does not change which way the rounding goes.
        let working = scale.max(self.scale()) + 1;
        let root = self.coefficient_at(2 * working).sqrt();
        Self::from_big(
            divide(&root, &power_of_ten(working - scale), Rounding::HalfAwayFromZero),
            scale,
        )
    }

    fn bits_of_factor(&self) -> u64 {
        self.coefficient().bits().max(4 * u64::from(self.scale()))
    }

    /// The bytes of the widest number on the way to a whole power, which may itself be short.
    /// `None` for any other power.
    pub fn working_size_of_power(&self, exponent: &Self) -> Option<usize> {
        let times = exponent.to_i64().filter(|&times| Self::from(times) == *exponent)?;
        let bits = self.bits_of_factor().saturating_mul(times.unsigned_abs());
        Some(bits.min(WORKING_BITS_MAX) as usize / 8)
    }

    pub(crate) fn power(&self, exponent: &Self) -> Result<Self> {
        if self.is_nan() || exponent.is_nan() {
            let is_one = exponent.is_zero() || *self == Self::from(1);
            return Ok(if is_one { Self::from(1) } else { Self::NAN });
        }
        if !self.is_finite() || !exponent.is_finite() {
            return Err(SqlError::unsupported("a power with an infinite numeric"));
        }
        let undefined =
            |message| Err(SqlError::new(SqlState::INVALID_ARGUMENT_FOR_POWER_FUNCTION, message));
        if self.is_zero() && exponent.is_negative() {
            return undefined("zero raised to a negative power is undefined");
        }
        let whole = exponent.round(0, Rounding::TowardZero)?;
        if whole != *exponent && self.is_negative() {
            return undefined(
                "a negative number raised to a non-integer power yields a complex result",
            );
        }
        if whole != *exponent {
            return self.fractional_power(exponent);
        }
        let bits = self.bits_of_factor();
        let times = whole
            .coefficient()
            .magnitude()
            .to_u32()
            .filter(|&times| u64::from(times) * bits.max(1) <= WORKING_BITS_MAX);
        let times = times.ok_or_else(|| SqlError::unsupported("so high a power of a numeric"))?;
        let mut ratio = (self.coefficient().pow(times), power_of_ten(self.scale() * times));
        if exponent.is_negative() {
            ratio = (ratio.1, ratio.0);
        }
        let scale = chosen_scale(0, self.scale());
        Self::from_big(
            divide(&(ratio.0 * power_of_ten(scale)), &ratio.1, Rounding::HalfAwayFromZero),
            scale,
        )
        .map_err(|_| overflow())
    }

    /// The weight and the value of the first group of four digits: PostgreSQL stores numbers in
    /// such groups, and it shows in the scales that it chooses.
    fn leading_group(&self) -> (i64, u16) {
        if let Some(magnitude @ 1..) = self.small_coefficient().map(i64::unsigned_abs) {
            let place = i64::from(magnitude.ilog10()) - i64::from(self.scale());
            let group = match i64::from(magnitude.ilog10()) - place.rem_euclid(4) {
                excess @ 0.. => magnitude / 10u64.pow(excess as u32),
                lack => magnitude * 10u64.pow(-lack as u32),
            };
            return (place.div_euclid(4), group as u16);
        }
        let (weight, groups) = self.groups();
        (weight, groups.first().copied().unwrap_or(0))
    }
}

pub(super) fn chosen_scale(magnitude_digits: i64, operand_scale: u32) -> u32 {
    (SIGNIFICANT_DIGITS_MIN - magnitude_digits).max(operand_scale.into()).min(CHOSEN_SCALE_MAX)
        as u32
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_leading_group_of_a_small_number_is_the_first_of_its_groups() {
        let coefficients = (0..19).flat_map(|it| [10i64.pow(it), i64::MIN / 10i64.pow(it)]);
        for coefficient in coefficients {
            for number in (0..30).map(|scale| Numeric::new(coefficient.into(), scale)) {
                let (weight, groups) = number.groups();
                assert_eq!(number.leading_group(), (weight, groups[0]), "{number}");
            }
        }
    }
}
