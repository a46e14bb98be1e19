//! Logarithms and exponentials of decimals, at the scales PostgreSQL 15 chooses.
//!
//! They are summed as series in fixed point, with enough further digits to round correctly.

use num_bigint::BigInt;
use num_traits::Zero;

use super::arithmetic::chosen_scale;
use super::{Numeric, Rounding, power_of_ten};
use crate::{Result, SqlError, SqlState};

const GUARD_DIGITS: u32 = 40;
/// The time that a series takes grows with the cube of its digits.
const DIGITS_MAX: i64 = 500;

/// Arithmetic on integers that stand for multiples of `10^-scale`.
struct FixedPoint {
    scale: u32,
    one: BigInt,
}

impl FixedPoint {
    /// For a result of that scale, where no quantity has more than `magnitude` digits before the
    /// point or zeros after it.
    fn new(scale: u32, magnitude: f64) -> Result<Self> {
        if f64::from(scale) + magnitude > DIGITS_MAX as f64 {
            return Err(SqlError::unsupported("a logarithm or a power with so many digits"));
        }
        let scale = scale + 2 * magnitude as u32 + GUARD_DIGITS;
        Ok(Self { scale, one: power_of_ten(scale) })
    }

    fn of(&self, number: &Numeric) -> BigInt {
        &*number.coefficient() * &self.one / power_of_ten(number.scale())
    }

    fn rounded(&self, value: BigInt, scale: u32) -> Result<Numeric> {
        Numeric::from_big(value, self.scale)?.round(scale.into(), Rounding::HalfAwayFromZero)
    }

    /// Square roots bring the argument near 1, where `2 artanh((x - 1) / (x + 1))` converges fast.
    fn logarithm(&self, number: &Numeric) -> BigInt {
        const ROOTS: u32 = 16;
        let near_one = (0..ROOTS).fold(self.of(number), |value, _| (value * &self.one).sqrt());
        let mut power = (&near_one - &self.one) * &self.one / (&near_one + &self.one);
        let square = &power * &power / &self.one;
        let (mut sum, mut divisor) = (BigInt::ZERO, 1);
        while !power.is_zero() {
            sum += &power / divisor;
            (power, divisor) = (power * &square / &self.one, divisor + 2);
        }
        sum << (ROOTS + 1)
    }

    /// Halvings bring the argument near 0, and squarings undo them.
    fn exponential(&self, value: &BigInt) -> BigInt {
        const HALVINGS: u32 = 16;
        let (mut sum, mut term, mut count) = (BigInt::ZERO, self.one.clone(), 0u64);
        while !term.is_zero() {
            sum += &term;
            count += 1;
            term = term * value / &self.one / (count << HALVINGS);
        }
        (0..HALVINGS).fold(sum, |value, _| &value * &value / &self.one)
    }
}

impl Numeric {
    pub(crate) fn exponential(&self) -> Result<Self> {
        if !self.is_finite() {
            return Ok(self.beyond_numbers(self, |it, _| it.exp()));
        }
        let digits = self.approximately() * std::f64::consts::LOG10_E;
        let scale = chosen_scale(i64::from(digits as i32), self.scale());
        let fixed = FixedPoint::new(scale, digits.abs())?;
        fixed.rounded(fixed.exponential(&fixed.of(self)), scale)
    }

    /// To the base `e`, unless another is given.
    pub(crate) fn logarithm(&self, base: Option<&Self>) -> Result<Self> {
        if self.is_nan() || base.is_some_and(Self::is_nan) {
            return Ok(Self::NAN);
        }
        if !self.is_finite() || base.is_some_and(|it| !it.is_finite()) {
            return Err(SqlError::unsupported("a logarithm with an infinite numeric"));
        }
        let base_weight = base.map_or(Ok(0), Self::logarithm_weight)?;
        let scale = chosen_scale(
            self.logarithm_weight()? - base_weight,
            self.scale().max(base.map_or(0, Self::scale)),
        );
        let fixed = FixedPoint::new(
            scale,
            self.magnitude() + base.map_or(0.0, Self::magnitude) + base_weight.abs() as f64,
        )?;
        match base.map(|base| fixed.logarithm(base)) {
            None => fixed.rounded(fixed.logarithm(self), scale),
            Some(divisor) if divisor.is_zero() => Err(SqlError::division_by_zero()),
            Some(divisor) => fixed.rounded(fixed.logarithm(self) * &fixed.one / divisor, scale),
        }
    }

    /// Of a number that is not negative.
    pub(super) fn fractional_power(&self, exponent: &Self) -> Result<Self> {
        if self.is_zero() {
            return Ok(Self::new(0, 16));
        }
        let digits = self.digits_of_power(exponent)?;
        let scale = chosen_scale(i64::from(digits as i32), self.scale().max(exponent.scale()));
        let fixed = FixedPoint::new(
            scale,
            self.magnitude() + exponent.magnitude() + digits.abs().min(f64::MAX),
        )?;
        fixed.rounded(
            fixed.exponential(&(fixed.logarithm(self) * fixed.of(exponent) / &fixed.one)),
            scale,
        )
    }

    /// PostgreSQL's estimate, from a logarithm of eight digits. For a power of ten it may fall just
    /// short of the whole number, which shows in the scale.
    fn digits_of_power(&self, exponent: &Self) -> Result<f64> {
        #[expect(clippy::approx_constant, reason = "its last digit decides")]
        const LOG10_OF_E: f64 = 0.434_294_481_903_252;
        let (base, places) = (self.approximately(), 8 - self.logarithm_weight()?);
        if !(0..=12).contains(&places) || !base.is_normal() {
            return Ok(base.log10() * exponent.approximately());
        }
        let logarithm = (base.ln() * 10_f64.powi(places as i32)).round() as i128;
        let product = Self::new(logarithm, places as _).multiply(exponent)?;
        Ok(product.round(places as _, Rounding::HalfAwayFromZero)?.approximately() * LOG10_OF_E)
    }

    fn approximately(&self) -> f64 {
        self.to_float().unwrap_or(f64::INFINITY)
    }

    fn magnitude(&self) -> f64 {
        self.scientific().exponent.abs() as f64
    }

    /// PostgreSQL's estimate of the power of ten that leads the natural logarithm.
    fn logarithm_weight(&self) -> Result<i64> {
        if self.is_zero() || self.is_negative() {
            let what = if self.is_zero() { "zero" } else { "a negative number" };
            return Err(SqlError::new(
                SqlState::INVALID_ARGUMENT_FOR_LOGARITHM,
                format!("cannot take logarithm of {what}"),
            ));
        }
        if (Self::new(9, 1)..=Self::new(11, 1)).contains(self) {
            let distance = self.subtract(&1.into())?;
            return Ok(if distance.is_zero() { 0 } else { distance.scientific().exponent - 1 });
        }
        let (weight, groups) = self.groups();
        let leading =
            f64::from(groups[0]) + groups.get(1).map_or(0.0, |&group| f64::from(group) / 1e4);
        Ok((leading.ln() + 4.0 * weight as f64 * std::f64::consts::LN_10).abs().log10() as i64)
    }
}
