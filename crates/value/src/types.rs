//! The types, and the modifiers that a column may put on them.

use std::fmt;

use serde::{Deserialize, Serialize};

/// The catalog stores these by their place in this list, so new ones go at the end. Numbers and
/// moments are listed from the narrowest to the widest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Type {
    /// A string literal, `NULL` or a parameter, until its use says what it is.
    Unknown,
    /// The result of a function that returns nothing. Its value is the empty text.
    Void,
    Bool,
    Int2,
    Int4,
    Int8,
    Numeric,
    Float8,
    Text,
    Varchar,
    /// `character(n)`, padded with spaces that do not count in comparisons.
    Char,
    Bytea,
    Uuid,
    Date,
    Timestamp,
    TimestampTz,
    Interval,
    // Only a parameter of `ANY` or `ALL` can have one of these.
    Int2Array,
    Int4Array,
    Int8Array,
    NumericArray,
    TextArray,
    VarcharArray,
    UuidArray,
    DateArray,
}

/// Implicit casts stay within a category, and each has a type that is preferred in a tie.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Category {
    Unknown,
    Boolean,
    Number,
    String,
    Moment,
    Span,
    Other,
}

impl Type {
    /// But for arrays.
    pub const ALL: [Self; 17] = {
        use Type::*;
        [
            Unknown,
            Void,
            Bool,
            Int2,
            Int4,
            Int8,
            Numeric,
            Float8,
            Text,
            Varchar,
            Char,
            Bytea,
            Uuid,
            Date,
            Timestamp,
            TimestampTz,
            Interval,
        ]
    };

    /// PostgreSQL's identifier, size in bytes, name in the catalog, and name in messages.
    const fn facts(self) -> (u32, i16, &'static str, &'static str) {
        match self {
            Self::Unknown => (705, -2, "unknown", "unknown"),
            Self::Void => (2278, 4, "void", "void"),
            Self::Bool => (16, 1, "bool", "boolean"),
            Self::Int2 => (21, 2, "int2", "smallint"),
            Self::Int4 => (23, 4, "int4", "integer"),
            Self::Int8 => (20, 8, "int8", "bigint"),
            Self::Numeric => (1700, -1, "numeric", "numeric"),
            Self::Float8 => (701, 8, "float8", "double precision"),
            Self::Text => (25, -1, "text", "text"),
            Self::Varchar => (1043, -1, "varchar", "character varying"),
            Self::Char => (1042, -1, "bpchar", "character"),
            Self::Bytea => (17, -1, "bytea", "bytea"),
            Self::Uuid => (2950, 16, "uuid", "uuid"),
            Self::Date => (1082, 4, "date", "date"),
            Self::Timestamp => (1114, 8, "timestamp", "timestamp without time zone"),
            Self::TimestampTz => (1184, 8, "timestamptz", "timestamp with time zone"),
            Self::Interval => (1186, 16, "interval", "interval"),
            Self::Int2Array => (1005, -1, "_int2", "smallint[]"),
            Self::Int4Array => (1007, -1, "_int4", "integer[]"),
            Self::Int8Array => (1016, -1, "_int8", "bigint[]"),
            Self::NumericArray => (1231, -1, "_numeric", "numeric[]"),
            Self::TextArray => (1009, -1, "_text", "text[]"),
            Self::VarcharArray => (1015, -1, "_varchar", "character varying[]"),
            Self::UuidArray => (2951, -1, "_uuid", "uuid[]"),
            Self::DateArray => (1182, -1, "_date", "date[]"),
        }
    }

    pub const fn oid(self) -> u32 {
        self.facts().0
    }

    /// As a row description gives it: negative if it varies.
    pub const fn size(self) -> i16 {
        self.facts().1
    }

    pub const fn internal_name(self) -> &'static str {
        self.facts().2
    }

    pub const fn name(self) -> &'static str {
        self.facts().3
    }

    /// Zero, which a client sends for "work it out", gives [`Type::Unknown`].
    pub fn from_oid(oid: u32) -> Option<Self> {
        if oid == 0 {
            Some(Self::Unknown)
        } else {
            Self::ALL.into_iter().chain(Self::arrays()).find(|t| t.oid() == oid)
        }
    }

    pub fn from_internal_name(name: &str) -> Option<Self> {
        Self::ALL.into_iter().find(|candidate| candidate.internal_name() == name)
    }

    pub const fn is_integer(self) -> bool {
        matches!(self, Self::Int2 | Self::Int4 | Self::Int8)
    }

    pub const fn is_string(self) -> bool {
        matches!(self, Self::Text | Self::Varchar | Self::Char)
    }

    /// Whether [`crate::key::decode`] gives back the very value that was encoded. If not, it gives
    /// an equal one that may print otherwise: 1.5 for 1.50, 'a' for 'a  ', 0 for -0, 30 days for
    /// 1 month.
    pub const fn key_is_lossless(self) -> bool {
        !matches!(self, Self::Numeric | Self::Char | Self::Float8 | Self::Interval)
    }

    pub(crate) const fn category(self) -> Category {
        match self {
            Self::Unknown => Category::Unknown,
            Self::Bool => Category::Boolean,
            Self::Int2 | Self::Int4 | Self::Int8 | Self::Numeric | Self::Float8 => Category::Number,
            Self::Text | Self::Varchar | Self::Char => Category::String,
            Self::Date | Self::Timestamp | Self::TimestampTz => Category::Moment,
            Self::Interval => Category::Span,
            _ => Category::Other,
        }
    }

    pub(crate) const fn is_preferred(self) -> bool {
        matches!(self, Self::Bool | Self::Float8 | Self::Text | Self::TimestampTz | Self::Interval)
    }
}

impl fmt::Display for Type {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(self.name())
    }
}

/// A type as a column, a variable or a cast declares it, such as `numeric(12, 2)`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct DeclaredType {
    pub base: Type,
    pub modifier: Option<Modifier>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Modifier {
    /// Characters, for `varchar` and `char`.
    Length(u32),
    Numeric {
        precision: u16,
        scale: i16,
    },
    /// Digits after the seconds' point, for timestamps.
    Fraction(u8),
}

impl DeclaredType {
    /// The modifier as a row description gives it.
    pub fn wire_modifier(self) -> i32 {
        match self.modifier {
            None => -1,
            Some(Modifier::Length(length)) => length as i32 + 4,
            Some(Modifier::Numeric { precision, scale }) => {
                ((i32::from(precision) << 16) | (i32::from(scale) & 0x7ff)) + 4
            }
            Some(Modifier::Fraction(digits)) => digits.into(),
        }
    }
}

impl From<Type> for DeclaredType {
    fn from(base: Type) -> Self {
        Self { base, modifier: None }
    }
}

impl fmt::Display for DeclaredType {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let name = self.base.name();
        match self.modifier {
            None => formatter.write_str(name),
            Some(Modifier::Length(length)) => write!(formatter, "{name}({length})"),
            Some(Modifier::Numeric { precision, scale }) => {
                write!(formatter, "{name}({precision},{scale})")
            }
            Some(Modifier::Fraction(digits)) => {
                write!(formatter, "timestamp({digits}){}", name.trim_start_matches("timestamp"))
            }
        }
    }
}
