//! SQL's types and values: their formats, encodings, casts, operators and functions.
#![allow(unused_variables, dead_code)]

mod error;
mod state;
mod types;
mod value;

pub use error::{ErrorFields, Result, SqlError};
pub use state::SqlState;
pub use types::{DeclaredType, Modifier, Type};
pub use value::{Blob, Text, Value};

#[derive(
    Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, serde::Serialize, serde::Deserialize,
)]
pub struct Numeric(i64);
impl Numeric {
    pub fn scale(&self) -> u32 {
        todo!()
    }
    pub(crate) fn heap_size(&self) -> usize {
        todo!()
    }
}

#[derive(Clone, Copy, Debug, Default, serde::Serialize, serde::Deserialize)]
pub struct Interval {
    pub months: i32,
    pub days: i32,
    pub microseconds: i64,
}
impl Interval {
    pub(crate) fn span(&self) -> i128 {
        todo!()
    }
}

/// Cheap to clone, and serialized as its name. The default is UTC.
#[derive(Clone, Debug, Default, PartialEq, serde::Serialize, serde::Deserialize)]
pub struct TimeZone;
impl TimeZone {
    /// Takes what `SET TIME ZONE` takes.
    pub fn parse(name: &str) -> Result<Self> {
        todo!()
    }
    pub fn name(&self) -> &str {
        todo!()
    }
}

/// All that a value's text or a function's result may depend on, besides its arguments.
#[derive(Clone, Debug, Default)]
pub struct Context {
    pub zone: TimeZone,
    /// When the transaction began, as in [`Value::TimestampTz`].
    pub now: i64,
}

/// As in [`Value::TimestampTz`].
pub fn timestamp_of(time: std::time::SystemTime) -> i64 {
    todo!()
}

/// Checks text from a client: UTF-8 without zero bytes.
pub fn client_text(bytes: &[u8]) -> Result<&str> {
    todo!()
}

impl Value {
    pub fn from_text(target: Type, text: &str, context: &Context) -> Result<Self> {
        todo!()
    }
    pub fn from_binary(target: Type, bytes: &[u8]) -> Result<Self> {
        todo!()
    }
    /// Writes nothing for a null.
    pub fn write_text(&self, context: &Context, output: &mut Vec<u8>) {
        todo!()
    }
    /// Gives "null" for a null, as in the detail of an error.
    pub fn to_text(&self, context: &Context) -> String {
        todo!()
    }
    pub fn write_binary(&self, base: Type, output: &mut Vec<u8>) {
        todo!()
    }
}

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
pub struct Cast;
impl Cast {
    /// From [`Type::Unknown`] there is always one: it parses the text.
    pub fn find(from: Type, to: impl Into<DeclaredType>, coercion: Coercion) -> Option<Self> {
        todo!()
    }
    /// If so (int4 to int8, varchar to text), leave it out: order and key encoding are the same too.
    pub fn is_noop(&self) -> bool {
        todo!()
    }
    /// False if the result may depend on the [`Context`], and so must not be kept in a plan.
    pub fn is_immutable(&self) -> bool {
        todo!()
    }
    /// Null stays null.
    pub fn apply(&self, value: Value, context: &Context) -> Result<Value> {
        todo!()
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Comparison {
    Equal,
    NotEqual,
    Less,
    LessOrEqual,
    Greater,
    GreaterOrEqual,
}
impl Comparison {
    pub fn holds(self, ordering: std::cmp::Ordering) -> bool {
        todo!()
    }
    /// The comparison that says the same with its sides exchanged.
    pub fn commuted(self) -> Self {
        todo!()
    }
}

/// A built-in operator or function. None is volatile: `random`, `nextval`, `clock_timestamp` and
/// `gen_random_uuid` are the executor's. `now()` and its relatives are here, and read the context.
#[derive(Debug, PartialEq)]
pub struct Function {
    pub name: &'static str,
    pub result: Type,
}
impl Function {
    /// Deals with nulls itself.
    pub fn call(&self, arguments: &[Value], context: &Context) -> Result<Value> {
        todo!()
    }
    /// False if the result may depend on the [`Context`], and so must not be kept in a plan.
    pub fn is_immutable(&self) -> bool {
        todo!()
    }
    /// Set if this compares two values of one type in the order of `Value::cmp` and of keys.
    pub fn comparison(&self) -> Option<Comparison> {
        todo!()
    }
}

/// A choice among overloads. Cast each argument to its entry of `arguments` with
/// [`Coercion::Explicit`], which cannot fail to be found.
#[derive(Debug)]
pub struct Resolved<F> {
    pub function: F,
    pub arguments: Vec<Type>,
    pub result: Type,
}

/// Fails with 42883, 42725 (ambiguous), or 0A000 for what PostgreSQL has and we lack.
pub fn resolve_operator(
    symbol: &str,
    left: Option<Type>,
    right: Type,
) -> Result<Resolved<&'static Function>> {
    todo!()
}
/// Fails as [`resolve_operator`] does, so look for aggregates and the user's routines first.
pub fn resolve_function(name: &str, arguments: &[Type]) -> Result<Resolved<&'static Function>> {
    todo!()
}
/// The type of a `CASE`, `COALESCE`, `UNION`, `VALUES`…, which `construct` names for the error.
pub fn common_type(types: &[Type], construct: &str) -> Result<Type> {
    todo!()
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum NoChoice {
    NoneFits,
    Ambiguous,
}
/// PostgreSQL's choice among overloads, for the user's routines: an index into `candidates`.
pub fn choose_overload(candidates: &[&[Type]], arguments: &[Type]) -> Result<usize, NoChoice> {
    todo!()
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Aggregate;
pub fn is_aggregate(name: &str) -> bool {
    todo!()
}
/// `count(*)` is `count` without arguments.
pub fn resolve_aggregate(name: &str, arguments: &[Type]) -> Result<Resolved<Aggregate>> {
    todo!()
}

#[derive(Clone, Debug)]
pub struct Accumulator;
impl Accumulator {
    pub fn new(aggregate: Aggregate) -> Self {
        todo!()
    }
    /// Skips nulls itself.
    pub fn add(&mut self, arguments: &[Value]) -> Result<()> {
        todo!()
    }
    /// The result so far; more may be added afterwards, for a running total.
    pub fn result(&self) -> Result<Value> {
        todo!()
    }
    pub fn memory_size(&self) -> usize {
        todo!()
    }
}

/// Keys whose bytes sort as their values do, nulls last. Self-delimiting: no value's encoding is a
/// prefix of another's, and none begins with 0xFF, so prefix + 0xFF bounds all keys with that prefix.
pub mod key {
    use super::*;
    pub fn encode(value: &Value, output: &mut Vec<u8>) {
        todo!()
    }
    /// In the opposite order, nulls first.
    pub fn encode_descending(value: &Value, output: &mut Vec<u8>) {
        todo!()
    }
    /// Takes one value off the front of `input`. See [`Type::key_is_lossless`].
    pub fn decode(base: Type, input: &mut &[u8]) -> Result<Value> {
        todo!()
    }
    pub fn decode_descending(base: Type, input: &mut &[u8]) -> Result<Value> {
        todo!()
    }
}

/// Rows: values one after another, each describing itself, and restored exactly.
pub mod row {
    use super::*;
    pub fn encode(value: &Value, output: &mut Vec<u8>) {
        todo!()
    }
    /// Takes one value off the front of `input`.
    pub fn decode(input: &mut &[u8]) -> Result<Value> {
        todo!()
    }
    pub fn skip(input: &mut &[u8]) -> Result<()> {
        todo!()
    }
}

/// The data formats of `COPY`.
pub mod copy {
    use super::*;
    #[derive(Clone, Copy, Debug, PartialEq, Eq)]
    pub enum CopyFormat {
        Text,
        Csv,
        Binary,
    }
    /// Checked, and with the defaults filled in.
    #[derive(Clone, Debug, PartialEq, Eq)]
    pub struct CopyOptions {
        pub format: CopyFormat,
        pub delimiter: u8,
        pub null: String,
        pub header: bool,
        pub quote: u8,
        pub escape: u8,
    }

    /// Turns the client's data, cut anywhere, into rows.
    pub struct CopyDecoder;
    impl CopyDecoder {
        pub fn new(
            options: CopyOptions,
            table: &str,
            columns: Vec<(String, DeclaredType)>,
        ) -> Self {
            todo!()
        }
        pub fn push(&mut self, data: &[u8]) -> Result<()> {
            todo!()
        }
        /// No more data will come. Call `next_row` again: the last line may lack its newline.
        pub fn finish(&mut self) {
            todo!()
        }
        /// Replaces `row` with the next one, cast to the columns' types. False if more data is needed.
        pub fn next_row(&mut self, row: &mut Vec<Value>, context: &Context) -> Result<bool> {
            todo!()
        }
    }

    pub struct CopyEncoder;
    impl CopyEncoder {
        pub fn new(options: CopyOptions, columns: Vec<(String, Type)>) -> Self {
            todo!()
        }
        /// What goes before the first row, and after the last. Either may be nothing.
        pub fn write_header(&self, output: &mut Vec<u8>) {
            todo!()
        }
        pub fn write_trailer(&self, output: &mut Vec<u8>) {
            todo!()
        }
        pub fn write_row(&self, row: &[Value], context: &Context, output: &mut Vec<u8>) {
            todo!()
        }
    }
}
