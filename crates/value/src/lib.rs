//! SQL's types and values: their formats, encodings, casts, operators and functions.
//!
//! # Invariants
//!
//! 1. An answer is the one that PostgreSQL 15 gives, with the "C.UTF-8" locale, or else the error
//!    0A000. Where PostgreSQL has an overload or a notation that we lack, it is recognised and
//!    refused, rather than left to match something else.
//! 2. Exact arithmetic never wraps and never rounds unasked. Integers are computed wider than
//!    their type and then checked; a decimal grows until PostgreSQL's limit, and then fails.
//! 3. [`Value`]'s order, equality and hash agree with each other and with the bytes of [`key`].
//!    An index, a sort and a hash table therefore always group and order rows alike.
//! 4. A result depends only on the arguments and the [`Context`], never on the host. A transaction
//!    can thus be run again, or on another instance, with the same outcome.
//! 5. No input makes a decoder panic, and no function makes a value above [`VALUE_SIZE_MAX`].
//! 6. Whatever may take much longer than to copy its arguments burns [`fuel`] as it goes, and so can be stopped.
//! 7. What a text meant in an earlier release, it still means under that release's [`Reading`].

mod aggregate;
mod array;
mod bits;
mod cast;
mod conform;
pub mod copy;
mod encoding;
mod error;
mod format;
pub mod fuel;
mod functions;
mod inet;
mod json;
pub mod key;
pub mod keywords;
mod lsn;
mod numeric;
mod password;
mod reading;
mod record;
mod resolve;
pub mod row;
mod state;
mod time;
mod types;
mod user;
mod value;
mod xid8;

pub use aggregate::{Accumulator, Aggregate, is_aggregate, resolve_aggregate};
pub use array::Array;
pub use cast::{Cast, Coercion};
pub use encoding::Encoding;
pub use error::{ErrorFields, Result, SqlError};
pub use format::{client_text, parse_bool};
pub use functions::{
    Comparison, Function, function_count, has_function, is_built_in, resolve_function,
    resolve_operator,
};
pub use inet::Inet;
pub use lsn::Lsn;
pub use numeric::Numeric;
pub use password::prepare_password;
pub use reading::Reading;
pub use record::Record;
pub use resolve::{NoChoice, Resolved, choose_overload, common_type};
pub use state::SqlState;
pub use time::{DateOrder, Interval, IntervalStyle, TimeZone, timestamp_of};
pub use types::{DeclaredType, Modifier, Type};
pub use user::{Labeled, Shape, UserType};
pub use value::{Blob, Text, Value};
use xid8::Xid8;

/// The largest text, `bytea`, JSON, array or row that a function makes, in bytes.
pub const VALUE_SIZE_MAX: usize = 16 << 20;

/// Which letters of a text have a case. What is made from several texts has the greatest of theirs.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    serde::Serialize,
    serde::Deserialize,
)]
pub enum Collation {
    #[default]
    Default,
    /// A routine's variables have that of the arguments of its call.
    OfCall,
    /// "C", which a `name` has: only those of ASCII.
    Ascii,
    /// The default, named with `COLLATE`.
    Chosen,
}

impl Collation {
    /// As a column, a subquery or an argument hands it on, after which it overrules no other.
    pub fn implied(self) -> Self {
        if self == Self::Chosen { Self::Default } else { self }
    }

    pub fn is_ascii(self, context: &Context) -> bool {
        self == Self::Ascii || (self == Self::OfCall && context.is_called_with_name)
    }
}

impl Context {
    /// Whether both read and write times alike.
    pub fn has_styles_of(&self, other: &Self) -> bool {
        (&self.zone, self.interval_style, self.date_order)
            == (&other.zone, other.interval_style, other.date_order)
    }
}

/// All that a value's text or a function's result may depend on, besides its arguments.
#[derive(Clone, Debug, Default)]
pub struct Context {
    pub zone: TimeZone,
    /// When the transaction began, as in [`Value::TimestampTz`].
    pub now: i64,
    pub interval_style: IntervalStyle,
    pub date_order: DateOrder,
    /// The client's.
    pub encoding: Encoding,
    /// The running routine was called with a `name`, so its variables have the collation "C".
    pub is_called_with_name: bool,
    /// A former one only for the literals of a stored definition.
    pub reading: Reading,
}
