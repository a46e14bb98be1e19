//! A value, and how values compare.

use std::cmp::Ordering;
use std::hash::{Hash, Hasher};
use std::sync::Arc;

use ecow::{EcoString, EcoVec};
use serde::{Deserialize, Serialize};

use crate::{Array, Inet, Interval, Labeled, Numeric, Record, fuel, json};

/// A string that is stored inline if short, and shared if not.
pub type Text = EcoString;
pub type Blob = EcoVec<u8>;

/// `Text::from` copies byte by byte.
#[inline]
pub(crate) fn copy_text(text: &str) -> Text {
    let mut copy = Text::with_capacity(text.len());
    copy.push_str(text);
    copy
}

/// Equality, order and hash are those of `GROUP BY` and `ORDER BY`: `1.0` equals `1.00`, NaN equals
/// itself and follows all numbers, and null equals itself and follows everything. Text is ordered
/// by its bytes, as in the "C" collation.
#[derive(Debug, Default, Serialize, Deserialize)]
pub enum Value {
    Bool(bool),
    /// Of any width: the type is known when a statement is bound, and its operators check the range.
    Int(i64),
    Numeric(Numeric),
    Float(f64),
    /// `text`, `varchar`, and literals of a type yet unknown.
    Text(Text),
    Char(Text),
    Bytes(Blob),
    Uuid([u8; 16]),
    /// Days since 2000-01-01. The least and the greatest value stand for the infinities.
    Date(i32),
    /// Microseconds since 2000-01-01 00:00. Infinities as for a date.
    Timestamp(i64),
    /// The same, in UTC.
    TimestampTz(i64),
    Interval(Interval),
    #[default]
    Null,
    Real(f32),
    /// Microseconds since midnight.
    Time(i64),
    /// As it was written.
    Json(Text),
    /// As it is shown: keys sorted and distinct, and spacing regular.
    Jsonb(Text),
    Labeled(Arc<Labeled>),
    Array(Arc<Array>),
    Record(Arc<Record>),
    Inet(Arc<Inet>),
}

const _: () = assert!(size_of::<crate::Result<Value>>() <= 24);

/// Most values are integers, which should cost neither a call nor a table of jumps.
impl Clone for Value {
    #[inline(always)]
    fn clone(&self) -> Self {
        if let Self::Int(integer) = *self { Self::Int(integer) } else { self.clone_any() }
    }

    #[inline(always)]
    fn clone_from(&mut self, other: &Self) {
        match *other {
            Self::Int(integer) => self.set(Self::Int(integer)),
            _ => self.set(other.clone_any()),
        }
    }
}

impl Value {
    fn clone_any(&self) -> Self {
        match self {
            Self::Null => Self::Null,
            Self::Bool(it) => Self::Bool(*it),
            Self::Int(it) => Self::Int(*it),
            Self::Float(it) => Self::Float(*it),
            Self::Uuid(it) => Self::Uuid(*it),
            Self::Date(it) => Self::Date(*it),
            Self::Timestamp(it) => Self::Timestamp(*it),
            Self::TimestampTz(it) => Self::TimestampTz(*it),
            Self::Interval(it) => Self::Interval(*it),
            Self::Real(it) => Self::Real(*it),
            Self::Time(it) => Self::Time(*it),
            Self::Numeric(it) => Self::Numeric(it.clone()),
            Self::Text(it) => Self::Text(it.clone()),
            Self::Char(it) => Self::Char(it.clone()),
            Self::Bytes(it) => Self::Bytes(it.clone()),
            Self::Json(it) => Self::Json(it.clone()),
            Self::Jsonb(it) => Self::Jsonb(it.clone()),
            Self::Labeled(it) => Self::Labeled(it.clone()),
            Self::Array(it) => Self::Array(it.clone()),
            Self::Record(it) => Self::Record(it.clone()),
            Self::Inet(it) => Self::Inet(it.clone()),
        }
    }

    /// An assignment, without the call that would drop a value which owns nothing.
    #[inline(always)]
    pub fn set(&mut self, value: Self) {
        if !matches!(self, Self::Bool(_) | Self::Int(_) | Self::Null) {
            *self = Self::Null;
        }
        std::mem::forget(std::mem::replace(self, value));
    }

    pub fn text(text: impl Into<Text>) -> Self {
        Self::Text(text.into())
    }

    pub fn labeled(number: i64, label: impl Into<Text>) -> Self {
        Self::Labeled(Arc::new(Labeled { number, label: label.into() }))
    }

    /// An array's elements, or a row's fields.
    #[inline]
    pub fn items(&self) -> Option<&[Self]> {
        match self {
            Self::Array(array) => Some(&array.items),
            Self::Record(record) => Some(&record.values),
            _ => None,
        }
    }

    #[inline]
    pub fn is_null(&self) -> bool {
        matches!(self, Self::Null)
    }

    /// Whether `WHERE` keeps the row: neither false nor null does.
    #[inline]
    pub fn is_true(&self) -> bool {
        matches!(self, Self::Bool(true))
    }

    #[inline]
    pub fn as_bool(&self) -> Option<bool> {
        if let Self::Bool(truth) = self { Some(*truth) } else { None }
    }

    #[inline]
    pub fn as_int(&self) -> Option<i64> {
        if let Self::Int(integer) = self { Some(*integer) } else { None }
    }

    #[inline]
    pub fn as_str(&self) -> Option<&str> {
        if let Self::Text(text) | Self::Char(text) = self { Some(text) } else { None }
    }

    /// Whether the two would look the same to a client, which equal values need not.
    #[inline]
    pub fn is_identical(&self, other: &Self) -> bool {
        if let (Self::Int(a), Self::Int(b)) = (self, other) {
            a == b
        } else {
            self.looks_like(other)
        }
    }

    fn looks_like(&self, other: &Self) -> bool {
        match (self, other) {
            (Self::Numeric(a), Self::Numeric(b)) => a == b && a.scale() == b.scale(),
            (Self::Float(a), Self::Float(b)) => a.to_bits() == b.to_bits(),
            (Self::Char(a), Self::Char(b)) => a == b,
            (Self::Interval(a), Self::Interval(b)) => {
                (a.months, a.days, a.microseconds) == (b.months, b.days, b.microseconds)
            }
            (Self::Real(a), Self::Real(b)) => a.to_bits() == b.to_bits(),
            (Self::Jsonb(a), Self::Jsonb(b)) => a == b,
            (Self::Record(a), Self::Record(b)) if a.names != b.names => false,
            _ if let (Some(a), Some(b)) = (self.items(), other.items()) => {
                self == other && a.iter().zip(b).all(|(a, b)| a.is_identical(b))
            }
            _ => self == other,
        }
    }

    /// Roughly how many bytes this takes, for a query's memory limit.
    #[inline]
    pub fn memory_size(&self) -> usize {
        size_of::<Self>() + if let Self::Int(_) = self { 0 } else { self.heap_size() }
    }

    fn heap_size(&self) -> usize {
        match self {
            Self::Text(text) | Self::Char(text) if text.len() > Text::INLINE_LIMIT => text.len(),
            Self::Bytes(bytes) => bytes.len(),
            // Zeros after the point take no room until they are shown, and then very much.
            Self::Numeric(number) => {
                number.heap_size() + number.scale().saturating_sub(64) as usize
            }
            Self::Json(text) | Self::Jsonb(text) => text.len(),
            Self::Labeled(labeled) => size_of::<Labeled>() + labeled.label.len(),
            Self::Array(array) => array.bytes,
            Self::Record(record) => record.bytes,
            _ => 0,
        }
    }

    /// The same, but more for a wide number: to divide, parse or print one takes time that grows with its square.
    #[inline]
    pub fn handling_size(&self) -> usize {
        let size = self.memory_size();
        match self {
            Self::Numeric(_) => size + (size - size_of::<Self>()).pow(2) / 1024,
            _ => size,
        }
    }

    /// Orders values of different kinds, which only nulls are in a well-typed statement.
    fn rank(&self) -> u8 {
        match self {
            Self::Bool(_) => 0,
            Self::Int(_) => 1,
            Self::Numeric(_) => 2,
            Self::Float(_) => 3,
            Self::Text(_) => 4,
            Self::Char(_) => 5,
            Self::Bytes(_) => 6,
            Self::Uuid(_) => 7,
            Self::Date(_) => 8,
            Self::Timestamp(_) => 9,
            Self::TimestampTz(_) => 10,
            Self::Interval(_) => 11,
            Self::Real(_) => 12,
            Self::Time(_) => 13,
            Self::Json(_) => 14,
            Self::Jsonb(_) => 15,
            Self::Labeled(_) => 16,
            Self::Array(_) => 17,
            Self::Record(_) => 18,
            Self::Inet(_) => 19,
            Self::Null => 20,
        }
    }

    fn compare(&self, other: &Self) -> Ordering {
        match (self, other) {
            (Self::Int(a), Self::Int(b))
            | (Self::Timestamp(a), Self::Timestamp(b))
            | (Self::TimestampTz(a), Self::TimestampTz(b)) => a.cmp(b),
            (Self::Bool(a), Self::Bool(b)) => a.cmp(b),
            (Self::Numeric(a), Self::Numeric(b)) => a.cmp(b),
            (Self::Float(a), Self::Float(b)) => float_order(*a).cmp(&float_order(*b)),
            (Self::Text(a), Self::Text(b)) => a.cmp(b),
            (Self::Char(a), Self::Char(b)) => unpadded(a).cmp(unpadded(b)),
            (Self::Bytes(a), Self::Bytes(b)) => a.cmp(b),
            (Self::Uuid(a), Self::Uuid(b)) => a.cmp(b),
            (Self::Inet(a), Self::Inet(b)) => a.cmp(b),
            (Self::Date(a), Self::Date(b)) => a.cmp(b),
            (Self::Interval(a), Self::Interval(b)) => a.span().cmp(&b.span()),
            _ => self.compare_rare(other),
        }
    }

    /// Kept apart, so that comparing the common kinds needs no stack.
    #[inline(never)]
    fn compare_rare(&self, other: &Self) -> Ordering {
        match (self, other) {
            (Self::Real(a), Self::Real(b)) => {
                float_order((*a).into()).cmp(&float_order((*b).into()))
            }
            (Self::Time(a), Self::Time(b)) => a.cmp(b),
            (Self::Json(a), Self::Json(b)) => a.cmp(b),
            (Self::Jsonb(a), Self::Jsonb(b)) if a != b => json::sort_key(a).cmp(&json::sort_key(b)),
            (Self::Labeled(a), Self::Labeled(b)) => a.number.cmp(&b.number),
            (Self::Array(a), Self::Array(b)) => (&a.items, a.first).cmp(&(&b.items, b.first)),
            (Self::Record(a), Self::Record(b)) => a.values.cmp(&b.values),
            _ => self.rank().cmp(&other.rank()),
        }
    }
}

pub(crate) fn unpadded(text: &str) -> &str {
    let kept = text.trim_end_matches(' ');
    if text.len() - kept.len() > fuel::ITEM {
        fuel::note(text.len() - kept.len());
    }
    kept
}

/// Maps floats to integers in SQL's order, with one zero and one NaN.
pub(crate) fn float_order(float: f64) -> u64 {
    let bits = if float.is_nan() { f64::NAN.abs() } else { float + 0.0 }.to_bits();
    if bits >> 63 == 0 { bits | 1 << 63 } else { !bits }
}

impl Ord for Value {
    #[inline]
    fn cmp(&self, other: &Self) -> Ordering {
        if let (Self::Int(a), Self::Int(b)) = (self, other) {
            a.cmp(b)
        } else {
            self.compare(other)
        }
    }
}

impl PartialOrd for Value {
    #[inline]
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for Value {
    #[inline]
    fn eq(&self, other: &Self) -> bool {
        self.cmp(other).is_eq()
    }
}

impl Eq for Value {}

impl Hash for Value {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        match self {
            Self::Int(integer) | Self::Timestamp(integer) | Self::TimestampTz(integer) => {
                integer.hash(hasher)
            }
            Self::Bool(truth) => truth.hash(hasher),
            Self::Numeric(number) => number.hash(hasher),
            Self::Float(float) => float_order(*float).hash(hasher),
            Self::Text(text) => text.hash(hasher),
            Self::Char(text) => unpadded(text).hash(hasher),
            Self::Bytes(bytes) => bytes.hash(hasher),
            Self::Uuid(bytes) => bytes.hash(hasher),
            Self::Inet(inet) => inet.hash(hasher),
            Self::Date(days) => days.hash(hasher),
            Self::Interval(interval) => interval.span().hash(hasher),
            Self::Null => self.rank().hash(hasher),
            Self::Real(float) => float_order((*float).into()).hash(hasher),
            Self::Time(time) => time.hash(hasher),
            Self::Json(text) => text.hash(hasher),
            Self::Jsonb(text) => json::sort_key(text).hash(hasher),
            Self::Labeled(labeled) => labeled.number.hash(hasher),
            Self::Array(_) | Self::Record(_) => self.items().hash(hasher),
        }
    }
}
