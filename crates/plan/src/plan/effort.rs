//! A bound on the work done for one row.
//!
//! Evaluation never gives its thread up, and a short statement can ask for minutes of it, or for
//! gigabytes: `md5(repeat('x', 16000000))` a thousand times over. An instance whose threads are all
//! kept that long resigns. So large values are counted as they pass, and not timed, which would make
//! a statement's fate depend on the machine's load.

use std::cell::Cell;

use conclave_value::{Function, Result, VALUE_SIZE_MAX, Value, fuel};

use crate::stop::fail;

/// The limit on a statement's tokens bounds what shorter values can cost.
const LONG_BYTES: usize = 256;
const BYTES_MAX: usize = 16 * VALUE_SIZE_MAX;

/// A hub knows nothing of how much the sender's role has asked for, so it does only what is quick.
const FORWARDED_BYTES_MAX: usize = 1 << 20;

/// The fuel for what is computed ahead for one statement, which nothing interrupts: by its binder, by
/// its planner, and to predict its rows.
pub const FOLDING_FUEL: usize = 64 << 20;
pub(super) const ESTIMATING_FUEL: usize = 16 << 20;
pub const PREDICTING_FUEL: usize = 4 << 20;

/// What it takes to bind one expression.
pub const BINDING_FUEL: usize = 128;

/// What it takes to evaluate one operand, however short. An expression may have a million.
pub const PART_FUEL: usize = 4;

/// For a routine that is compiled or walked where nothing interrupts: on a hub, or for a prediction.
pub const COMPILING_FUEL: usize = 64 << 20;

/// These make large values from short ones.
const EXPANDING: [&str; 4] = ["repeat", "lpad", "rpad", "format"];

/// What a logarithm or an exponential of a `numeric` counts for.
const SERIES_BYTES: usize = 16 << 10;

/// Bytes of large values that have been read or made.
#[derive(Default)]
pub struct Effort {
    bytes: Cell<usize>,
    is_forwarded: bool,
}

impl Effort {
    pub fn starting_at(bytes: usize, is_forwarded: bool) -> Self {
        Self { bytes: Cell::new(bytes), is_forwarded }
    }

    pub fn bytes(&self) -> usize {
        self.bytes.get()
    }

    #[inline(always)]
    pub fn count(&self, value: &Value) -> Result<()> {
        if is_long(value) { self.add(length(value)) } else { Ok(()) }
    }

    /// For a value that is compared once more. Most are told from another by their first bytes.
    #[inline]
    pub(crate) fn count_comparison(&self, value: &Value) -> Result<()> {
        match value {
            Value::Jsonb(_) | Value::Array(_) | Value::Record(_) | Value::Numeric(_) => {
                self.count(value)?
            }
            _ => {}
        }
        fuel::burn(0)
    }

    #[inline]
    pub(crate) fn count_series(&self, function: &Function, arguments: &[Value]) -> Result<()> {
        match arguments {
            [first @ Value::Numeric(_), rest @ ..] => {
                match hidden_bytes(function, first, rest.first()) {
                    ..LONG_BYTES => Ok(()),
                    bytes => self.add(bytes),
                }
            }
            _ => Ok(()),
        }
    }

    /// Matching may try all of the pattern at every place in the text, up to a limit of its own. A
    /// search of an array reads what is sought once for each element.
    #[inline(always)]
    pub(crate) fn count_matching(&self, function: &Function, pair: &[Value; 2]) -> Result<()> {
        match is_long(&pair[0]) || matches!(pair[0], Value::Array(_)) {
            true => self.count_long_matching(function, pair),
            false => Ok(()),
        }
    }

    fn count_long_matching(&self, function: &Function, [text, pattern]: &[Value; 2]) -> Result<()> {
        if is_long(text) && function.name().contains('~') {
            return self.add((length(text) * length(pattern)).min(4 * VALUE_SIZE_MAX));
        }
        if let (Value::Array(_), Value::Jsonb(_) | Value::Record(_) | Value::Numeric(_)) =
            (text, pattern)
            && matches!(function.name(), "array_remove" | "array_position")
            && is_long(pattern)
        {
            return self.add(text.items().map_or(0, <[_]>::len) * length(pattern));
        }
        Ok(())
    }

    #[cold]
    fn add(&self, bytes: usize) -> Result<()> {
        self.bytes.set(self.bytes() + bytes);
        if self.bytes() > if self.is_forwarded { FORWARDED_BYTES_MAX } else { BYTES_MAX } {
            fail!(
                PROGRAM_LIMIT_EXCEEDED,
                "one row's expressions handle more than {BYTES_MAX} bytes"
            );
        }
        fuel::burn(bytes)
    }
}

/// Whether a call is too costly to make while planning, which nothing interrupts.
pub fn is_costly<'a>(function: &Function, mut arguments: impl Iterator<Item = &'a Value>) -> bool {
    let (first, second) = (arguments.next(), arguments.next());
    EXPANDING.contains(&function.name())
        || first.into_iter().chain(second).chain(arguments).any(is_long)
        || first.is_some_and(|first| hidden_bytes(function, first, second) >= SERIES_BYTES)
}

/// The work of a call on short numbers, which neither they nor its result show.
#[inline]
fn hidden_bytes(function: &Function, first: &Value, second: Option<&Value>) -> usize {
    match (function.name(), first, second) {
        ("^" | "power" | "pow", Value::Numeric(base), Some(Value::Numeric(exponent))) => {
            base.working_size_of_power(exponent).map_or(SERIES_BYTES, |it| it + it.pow(2) / 1024)
        }
        ("exp" | "ln" | "log" | "log10", Value::Numeric(_), _) => SERIES_BYTES,
        _ => 0,
    }
}

#[inline(always)]
pub fn is_long(value: &Value) -> bool {
    match value {
        Value::Bool(_) | Value::Int(_) => false,
        Value::Text(text) => text.len() >= LONG_BYTES,
        Value::Numeric(number) if number.is_compact() => false,
        _ => length(value) >= LONG_BYTES,
    }
}

fn length(value: &Value) -> usize {
    match value {
        Value::Text(text) | Value::Char(text) => text.len(),
        Value::Bytes(bytes) => bytes.len(),
        Value::Numeric(_)
        | Value::Json(_)
        | Value::Jsonb(_)
        | Value::Array(_)
        | Value::Record(_) => value.handling_size(),
        _ => 0,
    }
}
