//! For each [`Type`], the Rust types in which a function's body gets an argument and gives a result.

use super::{checked_size, mismatch};
use crate::cast::checked_integer;
use crate::{Blob, Result, Type, Value};

pub trait IntoText: AsRef<str> + Sized {
    #[inline]
    fn into_text(self) -> crate::Text {
        crate::value::copy_text(self.as_ref())
    }
}

impl<T: AsRef<str> + ?Sized> IntoText for &T {}
impl IntoText for String {}
impl IntoText for std::borrow::Cow<'_, str> {}

impl IntoText for crate::Text {
    #[inline]
    fn into_text(self) -> Self {
        self
    }
}

macro_rules! kinds {
    ($($kind:ident: $variant:ident($inner:ident) => $unpacked:ty = $unpack:expr, $packed:ty => $pack:expr;)*) => {$(
        pub struct $kind;

        impl $kind {
            #[inline]
            pub fn unpack(value: &Value) -> Result<$unpacked> {
                if let Value::$variant($inner) = value { Ok($unpack) } else { Err(mismatch()) }
            }

            #[inline]
            pub fn pack($inner: $packed) -> Result<Value> {
                $pack
            }
        }
    )*};
}

kinds! {
    Int2: Int(integer) => i64 = *integer, impl TryInto<i64> => checked_integer(Type::Int2, integer.try_into().ok());
    Int4: Int(integer) => i64 = *integer, impl TryInto<i64> => checked_integer(Type::Int4, integer.try_into().ok());
    Int8: Int(integer) => i64 = *integer, impl TryInto<i64> => checked_integer(Type::Int8, integer.try_into().ok());
    Numeric: Numeric(number) => &crate::Numeric = number, crate::Numeric => Ok(Value::Numeric(number));
    Float8: Float(float) => f64 = *float, f64 => Ok(Value::Float(float));
    Float4: Real(float) => f64 = (*float).into(), f64 => crate::format::checked_real(float as f32, float).map(Value::Real);
    Inet: Inet(inet) => &crate::Inet = inet, crate::Inet => Ok(inet.value());
    Lsn: Labeled(position) => u64 = crate::Lsn::of(position).0, u64 => Ok(crate::Lsn(position).value());
    Time: Time(time) => i64 = *time, i64 => Ok(Value::Time(time));
    Json: Json(text) => &str = text, impl AsRef<str> => crate::json::parse(Type::Json, text.as_ref());
    Jsonb: Jsonb(text) => &str = text, impl AsRef<str> => crate::json::parse(Type::Jsonb, text.as_ref());
    AnyArray: Array(array) => &crate::Array = array, crate::Array => array.checked();
    Text: Text(text) => &str = text, impl IntoText => checked_size(text.as_ref().len()).map(|_| Value::Text(text.into_text()));
    Bit: Text(bits) => &str = bits, String => Text::pack(bits);
    VarBit: Text(bits) => &str = bits, String => Text::pack(bits);
    Bytea: Bytes(bytes) => &[u8] = bytes, impl AsRef<[u8]> => checked_size(bytes.as_ref().len()).map(|_| Value::Bytes(Blob::from(bytes.as_ref())));
    Date: Date(date) => i32 = *date, i32 => Ok(Value::Date(date));
    Timestamp: Timestamp(at) => i64 = *at, i64 => Ok(Value::Timestamp(at));
    TimestampTz: TimestampTz(at) => i64 = *at, i64 => Ok(Value::TimestampTz(at));
    Interval: Interval(interval) => crate::Interval = *interval, crate::Interval => Ok(Value::Interval(interval));
}

/// With its padding. No function returns one.
pub struct Char;

impl Char {
    pub fn unpack(value: &Value) -> Result<&str> {
        value.as_str().ok_or_else(mismatch)
    }
}

/// No function returns one.
pub struct Uuid;

impl Uuid {
    pub fn unpack(value: &Value) -> Result<[u8; 16]> {
        if let Value::Uuid(bytes) = value { Ok(*bytes) } else { Err(mismatch()) }
    }
}

/// No function takes one.
pub struct Bool;

impl Bool {
    pub fn pack(truth: bool) -> Result<Value> {
        Ok(Value::Bool(truth))
    }
}

pub struct AnyElement;

impl AnyElement {
    pub fn unpack(value: &Value) -> Result<&Value> {
        Ok(value)
    }

    pub fn pack(value: Value) -> Result<Value> {
        Ok(value)
    }
}

pub use AnyElement as Any;
