//! The types, and the modifiers that a column may put on them.

use std::borrow::Cow;
use std::fmt;

use serde::{Deserialize, Serialize};

use crate::Collation;

use crate::UserType;

/// Declares the built-in types, each with its [`Facts`].
macro_rules! types {
    ($($(#[$doc:meta])* $name:ident $facts:expr,)*) => {
        /// The catalog stores these by their place in this list, so new ones go at the end. Numbers
        /// and moments are listed from the narrowest to the widest.
        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        #[serde(into = "Stored", try_from = "Stored")]
        pub enum Type {
            $($(#[$doc])* $name,)*
            /// Of one dimension.
            Array(&'static Type),
            User(&'static UserType),
        }

        impl Type {
            pub const BUILT_IN: &[Self] = &[$(Self::$name,)*];

            const fn facts(self) -> Facts {
                match self {
                    $(Self::$name => $facts,)*
                    Self::Array(_) | Self::User(_) => (0, 0, -1, "", ""),
                }
            }
        }
    };
}

/// PostgreSQL's identifier, that of its array, its size, and its names in the catalog and in messages.
type Facts = (u32, u32, i16, &'static str, &'static str);

types! {
    /// A string literal, `NULL` or a parameter, until its use says what it is.
    Unknown (705, 0, -2, "unknown", "unknown"),
    /// The result of a function that returns nothing. Its value is the empty text.
    Void (2278, 0, 4, "void", "void"),
    Bool (16, 1000, 1, "bool", "boolean"),
    Int2 (21, 1005, 2, "int2", "smallint"),
    Int4 (23, 1007, 4, "int4", "integer"),
    Int8 (20, 1016, 8, "int8", "bigint"),
    Numeric (1700, 1231, -1, "numeric", "numeric"),
    Float4 (700, 1021, 4, "float4", "real"),
    Float8 (701, 1022, 8, "float8", "double precision"),
    Text (25, 1009, -1, "text", "text"),
    Varchar (1043, 1015, -1, "varchar", "character varying"),
    /// `character(n)`, padded with spaces that do not count in comparisons.
    Char (1042, 1014, -1, "bpchar", "character"),
    Bytea (17, 1001, -1, "bytea", "bytea"),
    Uuid (2950, 2951, 16, "uuid", "uuid"),
    Date (1082, 1182, 4, "date", "date"),
    Timestamp (1114, 1115, 8, "timestamp", "timestamp without time zone"),
    TimestampTz (1184, 1185, 8, "timestamptz", "timestamp with time zone"),
    Interval (1186, 1187, 16, "interval", "interval"),
    Time (1083, 1183, 8, "time", "time without time zone"),
    Jsonb (3802, 3807, -1, "jsonb", "jsonb"),
    Json (114, 199, -1, "json", "json"),
    Oid (26, 1028, 4, "oid", "oid"),
    Name (19, 1003, 64, "name", "name"),
    /// `"char"`: one byte, which the system catalogs use for their codes.
    Letter (18, 1002, 1, "char", "\"char\""),
    // An object's identifier, which is shown as its name.
    RegClass (2205, 2210, 4, "regclass", "regclass"),
    RegType (2206, 2211, 4, "regtype", "regtype"),
    RegProc (24, 1008, 4, "regproc", "regproc"),
    RegProcedure (2202, 2207, 4, "regprocedure", "regprocedure"),
    RegNamespace (4089, 4090, 4, "regnamespace", "regnamespace"),
    RegRole (4096, 4097, 4, "regrole", "regrole"),
    // Arrays that count from zero, and are written with spaces.
    Int2Vector (22, 1006, -1, "int2vector", "int2vector"),
    OidVector (30, 1013, -1, "oidvector", "oidvector"),
    /// A row of no declared type.
    Record (2249, 2287, -1, "record", "record"),
    // Only a function's signature has these.
    Trigger (2279, 0, 4, "trigger", "trigger"),
    Any (2276, 0, 4, "any", "\"any\""),
    AnyElement (2283, 0, 4, "anyelement", "anyelement"),
    AnyArray (2277, 0, -1, "anyarray", "anyarray"),
    /// A type like any other, which came later.
    Inet (869, 1041, -1, "inet", "inet"),
    Lsn (3220, 3221, 8, "pg_lsn", "pg_lsn"),
    /// Stored and sent only from level 6 on.
    Xid8 (5069, 271, 8, "xid8", "xid8"),
    /// So are these two.
    Bit (1560, 1561, -1, "bit", "bit"),
    VarBit (1562, 1563, -1, "varbit", "bit varying"),
}

/// A type as it is stored and sent. The flag makes it an array.
#[derive(Serialize, Deserialize)]
enum Stored {
    BuiltIn(u8, bool),
    User(Cow<'static, UserType>, bool),
}

impl From<Type> for Stored {
    fn from(whole: Type) -> Self {
        match if let Type::Array(element) = whole { (*element, true) } else { (whole, false) } {
            (Type::User(user), is_array) => Self::User(Cow::Borrowed(user), is_array),
            (base, is_array) => {
                let place = Type::BUILT_IN.iter().position(|other| *other == base);
                Self::BuiltIn(place.expect("no array holds arrays") as u8, is_array)
            }
        }
    }
}

impl TryFrom<Stored> for Type {
    type Error = &'static str;

    fn try_from(stored: Stored) -> Result<Self, Self::Error> {
        let (base, is_array) = match stored {
            Stored::BuiltIn(place, is) => (Self::BUILT_IN.get(usize::from(place)).copied(), is),
            Stored::User(user, is_array) => (Some(user.into_owned().intern()), is_array),
        };
        if is_array { base.and_then(Self::array) } else { base }.ok_or("no such type")
    }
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
    Bits,
    Identifier,
    Array,
    Other,
}

impl Type {
    pub fn oid(self) -> u32 {
        match self {
            Self::User(user) => user.oid,
            Self::Array(Self::User(user)) => user.array_oid(),
            Self::Array(element) => element.facts().1,
            _ => self.facts().0,
        }
    }

    /// As a row description gives it: negative if it varies.
    pub fn size(self) -> i16 {
        if self.labels().is_some() { 4 } else { self.facts().2 }
    }

    /// An array has that of its elements.
    pub fn internal_name(self) -> &'static str {
        match self {
            Self::User(user) => &user.name,
            Self::Array(element) => element.internal_name(),
            _ => self.facts().3,
        }
    }

    /// Zero, which a client sends for "work it out", gives [`Type::Unknown`].
    pub fn from_oid(oid: u32) -> Option<Self> {
        let all = Self::BUILT_IN.iter().copied();
        let mut all = all.clone().chain(all.filter_map(Self::array));
        if oid == 0 { Some(Self::Unknown) } else { all.find(|base| base.oid() == oid) }
    }

    pub fn from_internal_name(name: &str) -> Option<Self> {
        Self::BUILT_IN.iter().copied().find(|candidate| candidate.internal_name() == name)
    }

    /// The type of an array of these.
    pub fn array(self) -> Option<Self> {
        match self {
            Self::User(user) => Some(user.array()),
            _ if self.facts().1 == 0 => None,
            _ => Self::BUILT_IN.iter().find(|other| **other == self).map(Self::Array),
        }
    }

    pub const fn element(self) -> Option<Self> {
        match self {
            Self::Array(element) => Some(*element),
            Self::Int2Vector => Some(Self::Int2),
            Self::OidVector => Some(Self::Oid),
            _ => None,
        }
    }

    /// Whether it is one of the `reg…` types, whose names only the catalog knows.
    pub const fn is_reference(self) -> bool {
        matches!(self.category(), Category::Identifier) && !matches!(self, Self::Oid)
    }

    /// Whether no column can have it.
    pub const fn is_pseudo(self) -> bool {
        use Type::*;
        matches!(
            self,
            Unknown | Void | Record | Array(Record) | Trigger | Any | AnyElement | AnyArray
        )
    }

    pub const fn is_polymorphic(self) -> bool {
        matches!(self, Self::AnyElement | Self::AnyArray)
    }

    /// What it stands for where `anyelement` stands for `element`.
    pub fn instantiated(self, element: Self) -> Self {
        match self {
            Self::AnyElement => element,
            Self::AnyArray => element.array().unwrap_or(self),
            other => other,
        }
    }

    pub fn is_row(self) -> bool {
        self == Self::Record || self.fields().is_some()
    }

    /// Whether [`crate::key::decode`] reads it, so that an index can have it.
    pub fn is_indexable(self) -> bool {
        if let Self::Array(element) = self {
            return element.is_indexable();
        }
        !(self.element().is_some() || self.is_row() || self.is_reference() || self == Self::Json)
            && self != Self::Lsn
    }

    /// Whether it is `xid8`, or an array of that.
    pub fn has_xid8(self) -> bool {
        self.element().unwrap_or(self) == Self::Xid8
    }

    /// Whether it is `bit` or `bit varying`, or an array of either.
    pub fn has_bits(self) -> bool {
        matches!(self.element().unwrap_or(self), Self::Bit | Self::VarBit)
    }

    /// Whether it is stored and sent only from that level on.
    pub fn is_of_level_6(self) -> bool {
        self.has_xid8() || self.has_bits()
    }

    /// What its name meant before release 0.6.
    pub fn with_bigint_for_xid8(self) -> Self {
        match self {
            Self::Xid8 => Self::Int8,
            Self::Array(Self::Xid8) => Self::Array(&Self::Int8),
            other => other,
        }
    }

    pub const fn is_json(self) -> bool {
        matches!(self, Self::Json | Self::Jsonb)
    }

    pub const fn is_integer(self) -> bool {
        matches!(self, Self::Int2 | Self::Int4 | Self::Int8)
    }

    pub const fn is_string(self) -> bool {
        matches!(self.category(), Category::String)
    }

    /// Whether PostgreSQL takes the text of its values to depend on the session or the catalog.
    pub(crate) fn has_stable_text(self) -> bool {
        matches!(self, Self::Date | Self::Timestamp | Self::TimestampTz | Self::Interval)
            || self.element().is_some()
            || self.user().is_some()
    }

    /// Whether [`crate::key::decode`] gives back the very value that was encoded. If not, it gives
    /// an equal one that may print otherwise: 1.5 for 1.50, 'a' for 'a  ', 0 for -0, 30 days for
    /// 1 month.
    pub fn key_is_lossless(self) -> bool {
        !matches!(
            self,
            Self::Numeric
                | Self::Char
                | Self::Float4
                | Self::Float8
                | Self::Interval
                | Self::Jsonb
                | Self::Array(_)
        ) && self.is_indexable()
    }

    pub(crate) const fn category(self) -> Category {
        match self {
            Self::Unknown => Category::Unknown,
            Self::Bool => Category::Boolean,
            Self::Int2 | Self::Int4 | Self::Int8 | Self::Numeric | Self::Float4 | Self::Float8 => {
                Category::Number
            }
            Self::Text | Self::Varchar | Self::Char | Self::Name => Category::String,
            Self::Date | Self::Timestamp | Self::TimestampTz => Category::Moment,
            Self::Interval => Category::Span,
            Self::Bit | Self::VarBit => Category::Bits,
            Self::Oid | Self::RegClass | Self::RegType | Self::RegProc => Category::Identifier,
            Self::RegProcedure | Self::RegNamespace | Self::RegRole => Category::Identifier,
            Self::Array(_) | Self::Int2Vector | Self::OidVector => Category::Array,
            _ => Category::Other,
        }
    }

    pub(crate) const fn is_preferred(self) -> bool {
        matches!(
            self,
            Self::Bool
                | Self::Float8
                | Self::Text
                | Self::TimestampTz
                | Self::Interval
                | Self::Oid
                | Self::VarBit
        )
    }
}

impl fmt::Display for Type {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Array(element) => write!(formatter, "{element}[]"),
            Self::User(user) => formatter.write_str(&user.name.replace('\0', ".")),
            _ => formatter.write_str(self.facts().4),
        }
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
    /// Characters, for `varchar` and `char`, or bits.
    Length(u32),
    Numeric {
        precision: u16,
        scale: i16,
    },
    /// Digits after the seconds' point, for timestamps.
    Fraction(u8),
    /// The identifier of a domain over the type. Only the catalog knows what that demands.
    Domain(u32),
    /// A column or a field that keeps the collation of the texts that it was made from. A length of 0 is none.
    Collated {
        collation: Collation,
        length: u32,
    },
    /// The same for one of a domain.
    CollatedDomain {
        collation: Collation,
        oid: u32,
    },
}

impl DeclaredType {
    /// The inverse of [`Self::wire_modifier`].
    pub fn with_wire_modifier(base: Type, number: i32) -> Self {
        let modifier = match base.element().unwrap_or(base) {
            Type::Varchar | Type::Char if number > 4 => Some(Modifier::Length(number as u32 - 4)),
            Type::Bit | Type::VarBit if number > 0 => Some(Modifier::Length(number as u32)),
            Type::Numeric if number >= 4 => Some(Modifier::Numeric {
                precision: ((number - 4) >> 16) as u16,
                scale: (((number - 4) & 0x7ff) ^ 0x400) as i16 - 0x400,
            }),
            Type::Timestamp | Type::TimestampTz | Type::Time => {
                u8::try_from(number).ok().map(Modifier::Fraction)
            }
            _ => None,
        };
        Self { base, modifier }
    }

    /// An array's modifier is that of its elements.
    pub fn element(self) -> Option<Self> {
        Some(Self { base: self.base.element()?, ..self.without_domain() })
    }

    pub fn domain(self) -> Option<u32> {
        match self.modifier {
            Some(Modifier::Domain(oid) | Modifier::CollatedDomain { oid, .. }) => Some(oid),
            _ => None,
        }
    }

    pub fn without_domain(self) -> Self {
        if self.domain().is_some() { self.base.into() } else { self }
    }

    pub fn collation(self) -> Collation {
        match self.modifier {
            Some(
                Modifier::Collated { collation, .. } | Modifier::CollatedDomain { collation, .. },
            ) => collation,
            _ => Collation::Default,
        }
    }

    pub fn with_collation(self, collation: Collation) -> Self {
        let plain = self.without_collation();
        let is_text = self.base.element().unwrap_or(self.base) != Type::Name;
        let modifier = match plain.modifier {
            _ if collation == Collation::Default || !is_text => return plain,
            None => Modifier::Collated { collation, length: 0 },
            Some(Modifier::Length(length)) => Modifier::Collated { collation, length },
            Some(Modifier::Domain(oid)) => Modifier::CollatedDomain { collation, oid },
            Some(_) => return plain,
        };
        Self { modifier: Some(modifier), ..self }
    }

    pub fn without_collation(self) -> Self {
        match self.modifier {
            Some(Modifier::Collated { length, .. }) => {
                Self { modifier: (length > 0).then_some(Modifier::Length(length)), ..self }
            }
            Some(Modifier::CollatedDomain { oid, .. }) => {
                Self { modifier: Some(Modifier::Domain(oid)), ..self }
            }
            _ => self,
        }
    }

    /// As the catalog has it. A row description gives that of a domain's base.
    pub fn oid(self) -> u32 {
        self.domain().unwrap_or(self.base.oid())
    }

    /// The modifier as a row description gives it.
    pub fn wire_modifier(self) -> i32 {
        match self.modifier {
            None | Some(Modifier::Domain(_) | Modifier::CollatedDomain { .. }) => -1,
            Some(Modifier::Collated { .. }) => self.without_collation().wire_modifier(),
            Some(Modifier::Length(length)) if self.base.has_bits() => length as i32,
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
        let name = self.base;
        match self.modifier {
            None | Some(Modifier::Domain(_) | Modifier::CollatedDomain { .. }) => {
                name.fmt(formatter)
            }
            Some(Modifier::Collated { .. }) => self.without_collation().fmt(formatter),
            Some(_) if let Some(element) = self.element() => write!(formatter, "{element}[]"),
            Some(Modifier::Length(length)) => write!(formatter, "{name}({length})"),
            Some(Modifier::Numeric { precision, scale }) => {
                write!(formatter, "{name}({precision},{scale})")
            }
            Some(Modifier::Fraction(digits)) => {
                formatter.write_str(&name.to_string().replacen(' ', &format!("({digits}) "), 1))
            }
        }
    }
}
