//! Conversions between types.

use crate::format::{checked_oid, checked_real, fits};
use crate::types::Category;
use crate::value::unpadded;
use crate::{
    Array, Context, DeclaredType, Modifier, Numeric, Result, SqlError, SqlState, Text, Type, Value,
    Xid8, bits, time,
};

/// Where a cast takes place. Each allows all that those before it do.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Coercion {
    Implicit,
    Assignment,
    /// An assignment in PL/pgSQL, which goes through text if there is no other way.
    Procedural,
    Explicit,
}

/// A conversion, with the rounding, padding or length check of the target's modifier.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Cast {
    from: Type,
    to: DeclaredType,
    through_text: bool,
    /// An explicit cast cuts a string that is too long, where any other fails.
    truncates: bool,
    /// See [`Self::for_comparison`].
    is_compared: bool,
}

/// The least [`Coercion`] that converts between the two, if any does.
fn required(from: Type, to: Type) -> Option<Coercion> {
    match (from.category(), to.category()) {
        _ if from == to => Some(Coercion::Implicit),
        (Category::Unknown, _) | (Category::String, Category::String) => Some(Coercion::Implicit),
        // The types of these two categories are declared from the narrowest to the widest.
        (Category::Number, Category::Number) | (Category::Moment, Category::Moment) => {
            Some(if from < to { Coercion::Implicit } else { Coercion::Assignment })
        }
        (Category::Array, Category::Array) if matches!(to, Type::Array(_)) => {
            required(from.element()?, to.element()?)
        }
        _ if let Some(coercion) = special(from, to) => Some(coercion),
        (_, Category::String) => Some(Coercion::Assignment),
        (Category::String, _) => Some(Coercion::Explicit),
        _ => None,
    }
}

/// The casts that do not follow from the categories.
fn special(from: Type, to: Type) -> Option<Coercion> {
    use Type::*;
    let is_identifier = |base: Type| base.category() == Category::Identifier;
    Some(match (from, to) {
        (Letter, Text) | (Text | Varchar, RegClass) | (Time, Interval) => Coercion::Implicit,
        (RegProc, RegProcedure) | (RegProcedure, RegProc) => Coercion::Implicit,
        (Int2 | Int4 | Int8 | Oid, _) if is_identifier(to) => Coercion::Implicit,
        (_, Oid) if is_identifier(from) => Coercion::Implicit,
        (Record, other) | (other, Record) if other.is_row() => Coercion::Implicit,
        (_, Int4 | Int8) if is_identifier(from) => Coercion::Assignment,
        (Text | Varchar | Char, Letter) | (Json, Jsonb) | (Jsonb, Json) => Coercion::Assignment,
        (Timestamp | TimestampTz | Interval, Time) => Coercion::Assignment,
        // PostgreSQL has none of these. Columns and routines from before release 0.6 have `bigint` for `xid8`.
        (Xid8, Int8) | (Int2 | Int4, Xid8) => Coercion::Implicit,
        (Int8, Xid8) => Coercion::Assignment,
        (Xid8, _) if to.category() == Category::Number => Coercion::Assignment,
        (Bit, VarBit) | (VarBit, Bit) => Coercion::Implicit,
        (Int4 | Int8, Bit) | (Bit, Int4 | Int8) => Coercion::Explicit,
        (Int4, Bool) | (Bool, Int4) | (Jsonb, Bool) => Coercion::Explicit,
        (Jsonb, _) if to.category() == Category::Number => Coercion::Explicit,
        _ => return None,
    })
}

pub(crate) fn is_implicit(from: Type, to: Type) -> bool {
    required(from, to) == Some(Coercion::Implicit)
}

impl Cast {
    /// From [`Type::Unknown`] there is always one: it parses the text.
    pub fn find(from: Type, to: impl Into<DeclaredType>, coercion: Coercion) -> Option<Self> {
        let to = to.into().without_collation();
        let direct = required(from, to.base).is_some_and(|required| required <= coercion);
        let truncates = coercion == Coercion::Explicit;
        let cast = Self { from, to, through_text: !direct, truncates, is_compared: false };
        (direct || coercion == Coercion::Procedural).then_some(cast)
    }

    /// PostgreSQL compares dates and timestamps of different types without converting either. So a value beyond
    /// the range of the other type is then refused, and is no error that a handler could catch.
    pub fn for_comparison(self) -> Self {
        let from = self.from.element().unwrap_or(self.from);
        Self { is_compared: from.category() == Category::Moment, ..self }
    }

    /// If so (int4 to int8, varchar to text), leave it out: order and key encoding are the same too.
    pub fn is_noop(&self) -> bool {
        let is_text = |base| matches!(base, Type::Text | Type::Varchar);
        let (from, to) = (self.from, self.to.base);
        self.to.modifier.is_none()
            && (from == to
                || (from.is_integer() && to.is_integer() && from < to)
                || ((is_text(from) || matches!(from, Type::Name | Type::Letter)) && is_text(to)))
    }

    /// False if the result may depend on the [`Context`], and so must not be kept in a plan.
    pub fn is_immutable(&self) -> bool {
        let [from, to] = [self.from, self.to.base].map(|base| base.element().unwrap_or(base));
        if from.is_row() || to.is_row() {
            return from == to;
        }
        let reads_moment = to.category() == Category::Moment && from.category() != Category::Moment;
        let writes_interval = from == Type::Interval && to.is_string();
        from == to
            || !(reads_moment
                || writes_interval
                || from == Type::TimestampTz
                || to == Type::TimestampTz)
    }

    /// Whether PostgreSQL takes it to depend on the session, although it may not here.
    pub fn is_stable_in_postgresql(&self) -> bool {
        let elements = self.from.element().zip(self.to.base.element());
        let (from, to) = elements.unwrap_or((self.from, self.to.base));
        (from.has_stable_text() && to.is_string())
            || (from.is_string() && (to.has_stable_text() || to == Type::Time))
    }

    /// The length to which it pads a text, or each text of an array.
    pub fn padded_length(&self) -> usize {
        match (self.to.base.element().unwrap_or(self.to.base), self.to.modifier) {
            (Type::Char | Type::Bit, Some(Modifier::Length(length))) => length as usize,
            _ => 0,
        }
    }

    /// Null stays null.
    #[inline]
    pub fn apply(&self, value: Value, context: &Context) -> Result<Value> {
        let converted = match value {
            Value::Null => return Ok(value),
            Value::Array(array) if matches!(self.to.base, Type::Array(_)) => {
                return self.apply_to_each(&array, context);
            }
            _ if self.from == self.to.base => value,
            Value::Int(oid) if self.from == Type::Oid && self.to.base == Type::Int4 => {
                Value::Int((oid as i32).into())
            }
            Value::Int(integer) if self.to.base.is_integer() => {
                checked_integer(self.to.base, Some(integer))?
            }
            Value::Int(integer) if self.to.base == Type::Oid => {
                Value::Int(checked_oid(integer, self.from != Type::Int8)?)
            }
            _ if self.through_text => {
                Value::from_text(self.to.base, &value.to_text(context), context)?
            }
            Value::Int(integer) if self.to.base == Type::Bit => {
                bits::of_integer(integer, self.padded_length().max(1))
            }
            Value::Text(text) if self.from == Type::Bit && self.to.base.is_integer() => {
                bits::to_integer(&text, self.to.base)?
            }
            _ if self.is_compared => convert(value, self.to.base, context).map_err(|_| {
                SqlError::unsupported("comparing a timestamp with a moment beyond its range")
            })?,
            Value::Labeled(id) if self.from == Type::Xid8 && !self.to.base.is_string() => {
                let integer = checked_integer(Type::Int8, Xid8::of(&id).0.try_into().ok())?;
                return Self { from: Type::Int8, ..*self }.apply(integer, context);
            }
            _ => convert(value, self.to.base, context)?,
        };
        match self.to.modifier {
            None => Ok(converted),
            Some(modifier) => self.fit(converted, modifier),
        }
    }

    /// The same, and quicker for the numbers of which keys of text are made.
    #[inline]
    pub fn apply_to_integer(&self, integer: i64, context: &Context) -> Result<Value> {
        match (self.to.base, self.to.modifier) {
            (Type::Text, None) => Ok(text_of_integer(integer)),
            _ => self.apply(Value::Int(integer), context),
        }
    }

    #[inline(never)]
    fn apply_to_each(&self, array: &Array, context: &Context) -> Result<Value> {
        let to = self.to.element().unwrap_or(self.to);
        let each = Self { from: self.from.element().unwrap_or(to.base), to, ..*self };
        let items = array.items.iter().map(|item| each.apply(item.clone(), context));
        Array::new(Array::collect(items)?, array.first, false).checked()
    }

    fn fit(&self, value: Value, modifier: Modifier) -> Result<Value> {
        Ok(match (value, modifier) {
            (Value::Array(array), _) => {
                Self { from: self.to.base, ..*self }.apply_to_each(&array, &Context::default())?
            }
            (Value::Time(time), Modifier::Fraction(digits)) => {
                Value::Time(time::round_timestamp(time, digits))
            }
            (Value::Numeric(number), Modifier::Numeric { precision, scale }) => {
                Value::Numeric(number.fit(precision, scale)?)
            }
            (Value::Timestamp(at), Modifier::Fraction(digits)) => {
                Value::Timestamp(time::round_timestamp(at, digits))
            }
            (Value::TimestampTz(at), Modifier::Fraction(digits)) => {
                Value::TimestampTz(time::round_timestamp(at, digits))
            }
            (Value::Text(text), Modifier::Length(length)) if self.to.base.has_bits() => {
                bits::fit(&text, (self.to, length as usize), self.truncates)?
            }
            (Value::Text(text), Modifier::Length(length)) => {
                Value::Text(self.shorten(text, length as usize)?)
            }
            (Value::Char(text), Modifier::Length(length)) => {
                let mut text = self.shorten(text, length as usize)?;
                let missing = length as usize - text.chars().count();
                if missing > 0 {
                    text.push_str(&" ".repeat(missing));
                }
                Value::Char(text)
            }
            (value, _) => value,
        })
    }

    fn shorten(&self, text: Text, length: usize) -> Result<Text> {
        if text.len() <= length {
            return Ok(text);
        }
        let end = text.char_indices().nth(length).map_or(text.len(), |(offset, _)| offset);
        if self.truncates || unpadded(&text).len() <= end {
            return Ok(text[..end].into());
        }
        Err(SqlError::new(
            SqlState::STRING_DATA_RIGHT_TRUNCATION,
            format!("value too long for type {}", self.to),
        ))
    }
}

#[inline]
pub(crate) fn checked_integer(target: Type, integer: Option<i64>) -> Result<Value> {
    narrowed(target, integer).map(Value::Int)
}

#[inline]
pub(crate) fn narrowed(target: Type, integer: Option<i64>) -> Result<i64> {
    #[cold]
    fn overflow(target: Type) -> SqlError {
        SqlError::out_of_range(format!("{target} out of range"))
    }
    integer.filter(|&it| fits(target, it)).ok_or_else(|| overflow(target))
}

fn text_of_integer(integer: i64) -> Value {
    Value::text(itoa::Buffer::new().format(integer))
}

fn convert(value: Value, to: Type, context: &Context) -> Result<Value> {
    let zone = &context.zone;
    Ok(match (value, to) {
        (Value::Text(text), Type::Text | Type::Varchar) => Value::Text(text),
        (Value::Char(text), Type::Text | Type::Varchar) => Value::text(unpadded(&text)),
        (Value::Char(text), Type::Name) => Value::from_text(to, unpadded(&text), context)?,
        (Value::Text(text) | Value::Char(text), _) => Value::from_text(to, &text, context)?,
        (Value::Bool(truth), Type::Int4) => Value::Int(truth.into()),
        (Value::Bool(truth), _) if to != Type::Name => {
            Value::from_text(to, if truth { "true" } else { "false" }, context)?
        }
        (Value::Int(integer), Type::Text | Type::Varchar) => text_of_integer(integer),
        (Value::Int(integer), Type::Bool) => Value::Bool(integer != 0),
        (Value::Int(integer), Type::Numeric) => Value::Numeric(integer.into()),
        (Value::Int(integer), Type::Float8) => Value::Float(integer as f64),
        (Value::Numeric(number), Type::Float8) => Value::Float(number.to_float()?),
        (Value::Numeric(number), _) if to.is_integer() && !number.is_finite() => {
            return Err(SqlError::new(
                SqlState::FEATURE_NOT_SUPPORTED,
                format!(
                    "cannot convert {} to {to}",
                    if number.is_nan() { "NaN" } else { "infinity" }
                ),
            ));
        }
        (Value::Numeric(number), _) if to.is_integer() => checked_integer(to, number.to_i64())?,
        (Value::Float(float), Type::Numeric) => Value::Numeric(Numeric::from_float(float)?),
        (Value::Float(float), _) if to.is_integer() => checked_integer(
            to,
            i64::try_from(float.round_ties_even() as i128).ok().filter(|_| !float.is_nan()),
        )?,
        (Value::Date(date), Type::Timestamp) => Value::Timestamp(time::midnight_of(date)?),
        (Value::Date(date), Type::TimestampTz) => {
            Value::TimestampTz(zone.instant_of(time::midnight_of(date)?)?)
        }
        (Value::Timestamp(at), Type::Date) => Value::Date(time::date_of(at)),
        (Value::Timestamp(at), Type::TimestampTz) => Value::TimestampTz(zone.instant_of(at)?),
        (Value::TimestampTz(at), Type::Date) => {
            Value::Date(time::add_days(time::date_of(zone.to_local(at)), 0)?)
        }
        (Value::TimestampTz(at), Type::Timestamp) => {
            Value::Timestamp(crate::TimeZone::UTC.instant_of(zone.to_local(at))?)
        }
        (value, _) => convert_rare(value, to, context)?,
    })
}

fn convert_rare(value: Value, to: Type, context: &Context) -> Result<Value> {
    let time_of = |at: i64, local: i64| match time::is_finite(at) {
        true => Value::Time(local.rem_euclid(time::DAY)),
        false => Value::Null,
    };
    Ok(match (value, to) {
        (Value::Int(integer), Type::Xid8) => Xid8::try_from(integer)?.value(),
        (Value::Int(integer), Type::Float4) => Value::Real(integer as f32),
        (Value::Float(float), Type::Float4) => Value::Real(checked_real(float as f32, float)?),
        (Value::Real(float), Type::Float8) => Value::Float(float.into()),
        // Six digits are all that a `real` is sure to have.
        (Value::Real(float), Type::Numeric) => convert(
            Value::Float(format!("{float:.5e}").parse().unwrap_or(float.into())),
            to,
            context,
        )?,
        (Value::Real(float), _) if to.is_integer() => {
            convert(Value::Float(float.into()), to, context)?
        }
        (Value::Timestamp(at), Type::Time) => time_of(at, at),
        (Value::TimestampTz(at), Type::Time) => time_of(at, context.zone.to_local(at)),
        (Value::Interval(span), Type::Time) => time_of(0, span.microseconds),
        (Value::Time(microseconds), Type::Interval) => {
            Value::Interval(crate::Interval { microseconds, ..Default::default() })
        }
        (Value::Labeled(it), Type::Int4) => Value::Int((it.number as i32).into()),
        (Value::Labeled(it), Type::Oid | Type::Int8) => Value::Int(it.number),
        (Value::Jsonb(text), _)
            if matches!(to.category(), Category::Number | Category::Boolean) =>
        {
            match crate::json::scalar(&text, to)? {
                number @ Value::Numeric(_) if to != Type::Numeric => convert(number, to, context)?,
                scalar => scalar,
            }
        }
        (Value::Inet(inet), _) if to.is_string() && to != Type::Name => {
            Value::from_text(to, &format!("{}/{}", inet.host_text(), inet.prefix()), context)?
        }
        (record @ Value::Record(_), Type::Record) => record,
        (value, _) => Value::from_text(to, &value.to_text(context), context)?,
    })
}
