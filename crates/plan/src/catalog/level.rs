//! Keeps out of the database what the previous release could not load, for as long as that may still run.

use conclave_types::Level;
use conclave_value::{Result, Value};

use super::{Object, Table};
use crate::stop::error;

/// The functions and literals that a formula can have only since release 0.4.
const NEW_WORDS: &str = "convert_from convert_to digest hashint4 hashint8 hashtext hashtextextended hmac inf infinity \
    sha224 sha384 to_number uuid_hash";

pub fn require_finalized(level: Level, what: &str) -> Result<()> {
    match level >= Level::V0_4 {
        true => Ok(()),
        false => Err(error!(
            OBJECT_NOT_IN_PREREQUISITE_STATE,
            "{what} must wait until the upgrade is finalized"
        )
        .with_hint("Run `conclave upgrade finalize`.")),
    }
}

/// Refuses what release 0.3 could not read from a row.
#[cold]
pub fn require_former_values(values: &[Value]) -> Result<()> {
    values.iter().try_for_each(|value| match value {
        Value::Numeric(it) if !it.is_finite() && !it.is_nan() => {
            require_finalized(Level::PREVIOUS, "storing an infinite numeric")
        }
        _ => require_former_values(value.items().unwrap_or_default()),
    })
}

impl Object {
    /// It may say so of one that does not.
    pub(super) fn may_need_release_0_4(&self) -> bool {
        let has_new_key = |table: &Table| {
            let mut types = table
                .paths()
                .flat_map(|it| table.columns_of(it))
                .map(|&at| table.columns[at].declared.base);
            types.any(|it| it.is_json() || it.element().is_some())
        };
        let is_new =
            |word: &str| NEW_WORDS.split_whitespace().any(|it| it.eq_ignore_ascii_case(word));
        matches!(self, Self::Table(table) if has_new_key(table) || table.has_row_security)
            || matches!(self, Self::Routine(it) if it.aggregate.is_some() || it.is_polymorphic())
            || self
                .clone()
                .texts_mut()
                .iter()
                .any(|it| it.split(|it: char| !it.is_alphanumeric() && it != '_').any(is_new))
    }
}
