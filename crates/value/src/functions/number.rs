//! Arithmetic.

use num_integer::Integer;

use super::*;
use crate::Numeric;
use crate::cast::narrowed;
use crate::numeric::Rounding;

pub(super) static TABLES: &[&[Function]] =
    &[INT2, INT4, INT8, BITS, NUMERIC, FLOAT, REAL, LSN, MISSING];

static LSN: &[Function] = overloads! {
    "-" | "pg_wal_lsn_diff"(a: Lsn, b: Lsn) -> Numeric = Numeric::parse(&(i128::from(a) - i128::from(b)).to_string())?;
    "pg_lsn_larger"(a: Lsn, b: Lsn) -> Lsn = a.max(b);
    "pg_lsn_smaller"(a: Lsn, b: Lsn) -> Lsn = a.min(b);
};

/// Computing in double precision and rounding once more gives the same as single precision would.
static REAL: &[Function] = overloads! {
    "+"(a: Float4, b: Float4) -> Float4 = a + b;
    "-"(a: Float4, b: Float4) -> Float4 = a - b;
    "*"(a: Float4, b: Float4) -> Float4 = a * b;
    "/"(a: Float4, b: Float4) -> Float4 = if b == 0.0 && !a.is_nan() { return Err(SqlError::division_by_zero()) } else { a / b };
    "+"(a: Float4) -> Float4 = a;
    "-"(a: Float4) -> Float4 = -a;
    "abs" | "@"(a: Float4) -> Float4 = a.abs();
};

/// Like `overloads`, for bodies that take and give plain integers.
macro_rules! arithmetic {
    ($($($name:literal)|+ ($($argument:ident: $kind:ident),*) -> $result:ident = $body:expr;)*) => {
        &[$(Function::new(&[$($name),+], &[$(Type::$kind),*], Type::$result, Body::Integer(|a, b| {
            let [$($argument,)* ..] = [a, b];
            narrowed(Type::$result, i128::from($body).try_into().ok())
        }))),*]
    };
}

/// Integers are computed in 128 bits, which nothing overflows, and then checked against their type.
macro_rules! integer_overloads {
    ($width:ident) => {
        arithmetic! {
            "+"(a: $width, b: $width) -> $width = wide(a) + wide(b);
            "-"(a: $width, b: $width) -> $width = wide(a) - wide(b);
            "*"(a: $width, b: $width) -> $width = wide(a) * wide(b);
            "/"(a: $width, b: $width) -> $width = a.checked_div(divisor(b)?).map_or(-wide(a), wide);
            "%" | "mod"(a: $width, b: $width) -> $width = a.wrapping_rem(divisor(b)?);
            "+"(a: $width) -> $width = a;
            "-"(a: $width) -> $width = -wide(a);
            "abs" | "@"(a: $width) -> $width = a.unsigned_abs();
            "&"(a: $width, b: $width) -> $width = a & b;
            "|"(a: $width, b: $width) -> $width = a | b;
            "#"(a: $width, b: $width) -> $width = a ^ b;
            "~"(a: $width) -> $width = !a;
        }
    };
}

static INT2: &[Function] = integer_overloads!(Int2);
static INT4: &[Function] = integer_overloads!(Int4);
static INT8: &[Function] = integer_overloads!(Int8);

static BITS: &[Function] = overloads! {
    "<<"(a: Int2, by: Int4) -> Int2 = (a as i32).wrapping_shl(by as u32) as i16;
    "<<"(a: Int4, by: Int4) -> Int4 = (a as i32).wrapping_shl(by as u32);
    "<<"(a: Int8, by: Int4) -> Int8 = a.wrapping_shl(by as u32);
    ">>"(a: Int2, by: Int4) -> Int2 = (a as i32).wrapping_shr(by as u32);
    ">>"(a: Int4, by: Int4) -> Int4 = (a as i32).wrapping_shr(by as u32);
    ">>"(a: Int8, by: Int4) -> Int8 = a.wrapping_shr(by as u32);
    "gcd"(a: Int4, b: Int4) -> Int4 = wide(a).gcd(&wide(b));
    "gcd"(a: Int8, b: Int8) -> Int8 = wide(a).gcd(&wide(b));
    "lcm"(a: Int4, b: Int4) -> Int4 = wide(a).lcm(&wide(b));
    "lcm"(a: Int8, b: Int8) -> Int8 = wide(a).lcm(&wide(b));
    "to_hex"(a: Int4) -> Text = format!("{:x}", a as i32);
    "to_hex"(a: Int8) -> Text = format!("{a:x}");
};

static NUMERIC: &[Function] = overloads! {
    "+"(a: Numeric, b: Numeric) -> Numeric = a.add(b)?;
    "-"(a: Numeric, b: Numeric) -> Numeric = a.subtract(b)?;
    "*"(a: Numeric, b: Numeric) -> Numeric = a.multiply(b)?;
    "/"(a: Numeric, b: Numeric) -> Numeric = a.divide(b)?;
    "%" | "mod"(a: Numeric, b: Numeric) -> Numeric = a.remainder(b)?;
    "div"(a: Numeric, b: Numeric) -> Numeric = a.divide_at(b, 0, Rounding::TowardZero)?;
    "^" | "power" | "pow"(a: Numeric, b: Numeric) -> Numeric = a.power(b)?;
    "+"(a: Numeric) -> Numeric = a.clone();
    "-"(a: Numeric) -> Numeric = a.negate()?;
    "abs" | "@"(a: Numeric) -> Numeric = a.abs()?;
    "sign"(a: Numeric) -> Numeric = a.sign();
    "sqrt"(a: Numeric) -> Numeric = a.square_root()?;
    "exp"(a: Numeric) -> Numeric = a.exponential()?;
    "ln"(a: Numeric) -> Numeric = a.logarithm(None)?;
    "log" | "log10"(a: Numeric) -> Numeric = a.logarithm(Some(&10.into()))?;
    "log"(base: Numeric, a: Numeric) -> Numeric = a.logarithm(Some(base))?;
    "round"(a: Numeric) -> Numeric = a.round(0, Rounding::HalfAwayFromZero)?;
    "round"(a: Numeric, scale: Int4) -> Numeric = a.round(scale, Rounding::HalfAwayFromZero)?;
    "trunc"(a: Numeric) -> Numeric = a.round(0, Rounding::TowardZero)?;
    "trunc"(a: Numeric, scale: Int4) -> Numeric = a.round(scale, Rounding::TowardZero)?;
    "ceil" | "ceiling"(a: Numeric) -> Numeric = a.round(0, Rounding::Up)?;
    "floor"(a: Numeric) -> Numeric = a.round(0, Rounding::Down)?;
    "trim_scale"(a: Numeric) -> Numeric = Numeric::trim_scale(a)?;
    "scale"(a: Numeric) -> Int4 = or_null!(a.is_finite().then(|| a.scale()));
};

static FLOAT: &[Function] = overloads! {
    "+"(a: Float8, b: Float8) -> Float8 = checked_float(a + b, &[a, b])?;
    "-"(a: Float8, b: Float8) -> Float8 = checked_float(a - b, &[a, b])?;
    "*"(a: Float8, b: Float8) -> Float8 = nonzero(checked_float(a * b, &[a, b])?, a != 0.0 && b != 0.0)?;
    "/"(a: Float8, b: Float8) -> Float8 = divide_floats(a, b)?;
    "^" | "power" | "pow"(a: Float8, b: Float8) -> Float8 = float_power(a, b)?;
    "+"(a: Float8) -> Float8 = a;
    "-"(a: Float8) -> Float8 = -a;
    "abs" | "@"(a: Float8) -> Float8 = a.abs();
    "sign"(a: Float8) -> Float8 = f64::from(i8::from(a > 0.0) - i8::from(a < 0.0));
    "sqrt" | "|/"(a: Float8) -> Float8 = if a < 0.0 { return undefined("cannot take square root of a negative number") } else { a.sqrt() };
    "exp"(a: Float8) -> Float8 = nonzero(checked_float(a.exp(), &[a])?, a.is_finite())?;
    "ln"(a: Float8) -> Float8 = logarithm_argument(a)?.ln();
    "log" | "log10"(a: Float8) -> Float8 = logarithm_argument(a)?.log10();
    "round"(a: Float8) -> Float8 = a.round_ties_even();
    "trunc"(a: Float8) -> Float8 = a.trunc();
    "ceil" | "ceiling"(a: Float8) -> Float8 = a.ceil();
    "floor"(a: Float8) -> Float8 = a.floor();
    "pi"() -> Float8 = std::f64::consts::PI;
};

static MISSING: &[Function] =
    &[Function::missing(&["gcd", "lcm"], &[Type::Numeric, Type::Numeric])];

fn wide(integer: i64) -> i128 {
    integer.into()
}

fn divisor(integer: i64) -> Result<i64> {
    if integer == 0 { Err(SqlError::division_by_zero()) } else { Ok(integer) }
}

/// An infinite result is an overflow, unless an operand was infinite.
pub(crate) fn checked_float(result: f64, operands: &[f64]) -> Result<f64> {
    if result.is_infinite() && operands.iter().all(|operand| operand.is_finite()) {
        return Err(SqlError::out_of_range("value out of range: overflow"));
    }
    Ok(result)
}

fn nonzero(result: f64, expected: bool) -> Result<f64> {
    if result == 0.0 && expected {
        Err(SqlError::out_of_range("value out of range: underflow"))
    } else {
        Ok(result)
    }
}

fn undefined<T>(message: &str) -> Result<T> {
    Err(SqlError::new(SqlState::INVALID_ARGUMENT_FOR_POWER_FUNCTION, message))
}

fn divide_floats(a: f64, b: f64) -> Result<f64> {
    if b == 0.0 && !a.is_nan() {
        return Err(SqlError::division_by_zero());
    }
    nonzero(checked_float(a / b, &[a])?, a != 0.0 && b.is_finite())
}

fn float_power(base: f64, exponent: f64) -> Result<f64> {
    if base == 0.0 && exponent < 0.0 {
        return undefined("zero raised to a negative power is undefined");
    }
    if base < 0.0 && exponent.fract().abs() > 0.0 {
        return undefined(
            "a negative number raised to a non-integer power yields a complex result",
        );
    }
    let result = checked_float(base.powf(exponent), &[base, exponent])?;
    nonzero(result, base != 0.0 && base.is_finite() && exponent.is_finite())
}

fn logarithm_argument(float: f64) -> Result<f64> {
    if float <= 0.0 {
        let what = if float == 0.0 { "zero" } else { "a negative number" };
        return Err(SqlError::new(
            SqlState::INVALID_ARGUMENT_FOR_LOGARITHM,
            format!("cannot take logarithm of {what}"),
        ));
    }
    Ok(float)
}
