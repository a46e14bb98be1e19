//! Keeps out of the database what the previous release could not load, for as long as that may still run.

use conclave_types::Level;
use conclave_value::{Result, Type, Value};

use super::{Formula, Object};
use crate::plan::Expression;
use crate::stop::error;

/// What stored text can have before a parenthesis only since release 0.4,
const NEW_CALLS: &str = "cube digest grouping hashint4 hashint8 hashtext hashtextextended hmac json_to_record \
    json_to_recordset jsonb_to_record jsonb_to_recordset pg_lsn_larger pg_lsn_smaller pg_notify pg_wal_lsn_diff \
    pg_current_wal_flush_lsn pg_current_wal_insert_lsn pg_current_wal_lsn pg_current_xact_id \
    rollup sets sha224 sha384 to_number txid_current uuid_hash";
/// and what anywhere.
const NEW_NAMES: &str = "ctid pg_lsn xid8";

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
            require_finalized(Level::V0_3, "storing an infinite numeric")
        }
        _ => require_former_values(value.items().unwrap_or_default()),
    })
}

/// Those of `words` that are in `text`, each as often as it comes before `next`.
fn found_in(text: &str, words: &'static str, next: &str) -> Vec<&'static str> {
    let (text, is_inner) =
        (text.to_ascii_lowercase(), |it: char| it.is_alphanumeric() || it == '_');
    let mut found = Vec::new();
    for word in words.split_whitespace() {
        for (at, _) in text.match_indices(word) {
            let rest = &text[at + word.len()..];
            let is_whole = !text[..at].ends_with(is_inner) && !rest.starts_with(is_inner);
            if is_whole && rest.trim_start_matches('"').trim_start().starts_with(next) {
                found.push(word);
            }
        }
    }
    found
}

impl Formula {
    /// Dates and floats could always be infinite. A numeric may have been folded away.
    fn may_have_infinite_numeric(&self) -> bool {
        use Type::*;
        let is_new = |it: &Expression| {
            it.as_constant()
                .is_some_and(|it| require_former_values(std::slice::from_ref(it)).is_err())
        };
        let is_former = |it: &Expression| {
            it.as_constant().is_some()
                && matches!(it.base(), Date | Timestamp | TimestampTz | Float4 | Float8 | Text)
        };
        self.bound.any(&is_new)
            || !(found_in(&self.text, "inf infinity", "'").is_empty() || self.bound.any(&is_former))
    }
}

impl Object {
    /// Whether it has more of anything new than the definition that it replaces.
    pub(super) fn needs_release_0_4(&self, replaced: Option<&Self>) -> bool {
        let (now, before) = (self.novelties(), replaced.map(Self::novelties).unwrap_or_default());
        let count = |all: &[&str], one| all.iter().filter(|it| **it == one).count();
        now.iter().any(|&it| count(&now, it) > count(&before, it))
    }

    /// Names each use of what release 0.3 lacks. A function of the user's may pass for one.
    fn novelties(&self) -> Vec<&'static str> {
        let (mut all, mut formulas) = (Vec::new(), Vec::new());
        match self {
            Self::Table(table) => {
                for &at in table.paths().flat_map(|it| table.columns_of(it)) {
                    let base = table.columns[at].declared.base;
                    all.extend((base.is_json() || base.element().is_some()).then_some("key"));
                }
                for column in &table.columns {
                    let is_new =
                        require_former_values(std::slice::from_ref(&column.missing)).is_err();
                    all.extend(is_new.then_some("infinity"));
                    formulas.extend(column.formula());
                }
                all.extend(table.has_row_security.then_some("row security"));
                formulas.extend(table.checks.iter().map(|it| &it.condition));
                formulas.extend(
                    table.indexes.iter().flat_map(|it| it.expressions.iter().chain(&it.predicate)),
                );
            }
            Self::Domain(domain) => formulas.extend(domain.checks.iter().map(|it| &it.condition)),
            Self::Routine(it) if it.aggregate.is_some() || it.is_polymorphic() => {
                all.push("routine")
            }
            _ => {}
        }
        all.extend(
            formulas.into_iter().filter(|it| it.may_have_infinite_numeric()).map(|_| "infinity"),
        );
        for text in self.clone().texts_mut() {
            all.extend(found_in(text, NEW_CALLS, "("));
            all.extend(found_in(text, NEW_NAMES, ""));
        }
        all
    }
}
