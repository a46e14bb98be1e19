//! Keeps out of the database what the previous release could not load, for as long as that may still run.

use conclave_syntax::ast::unqualified;
use conclave_types::Level;
use conclave_value::{Context, Result, Type, Value};

use super::{Catalog, ColumnDefault, Formula, Object, Routine, Table};
use crate::bind::{Trace, trace_condition, trace_default, trace_formula, trace_view};
use crate::plan::{Expression, Operation};
use crate::stop::error;

/// What stored text can have before a parenthesis only since release 0.4,
const NEW_CALLS: &str = "cube digest grouping hashint4 hashint8 hashtext hashtextextended hmac json_to_record \
    json_to_recordset jsonb_to_record jsonb_to_recordset pg_lsn_larger pg_lsn_smaller pg_notify pg_wal_lsn_diff \
    pg_current_wal_flush_lsn pg_current_wal_insert_lsn pg_current_wal_lsn pg_current_xact_id \
    rollup sets sha224 sha384 to_number txid_current uuid_hash";
/// and what anywhere.
const NEW_NAMES: &str = "ctid pg_lsn xid8";
/// What a statement of a routine can begin with only since then,
const NEW_STATEMENTS: [&str; 6] = ["commit", "listen", "notify", "open", "rollback", "unlisten"];
/// and what else it can say.
const NEW_PHRASES: [&str; 4] = [" cursor for ", " cursor ( ", " refcursor ", " in execute "];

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

impl Table {
    /// [`require_former_values`] for a row, and for the keys that are computed from it.
    #[cold]
    pub fn require_former_row(&self, row: &[Value], context: &Context) -> Result<()> {
        let parts = self.indexes.iter().flat_map(|it| &it.expressions);
        let parts = parts.filter(|it| it.may_make_infinite_numeric());
        require_former_values(row)?;
        require_former_values(&Vec::from_iter(parts.flat_map(|it| it.bound.evaluate(row, context))))
    }
}

impl Formula {
    fn may_make_infinite_numeric(&self) -> bool {
        let element = |it: &Expression| it.base().element().unwrap_or(it.base());
        self.bound.any(&|it| {
            matches!(it.operation, Operation::Cast(_))
                && element(it) == Type::Numeric
                && (matches!(element(&it.operands[0]), Type::Float4 | Type::Float8)
                    || element(&it.operands[0]).is_string())
        })
    }
}

/// Whether release 0.3 would fail every login that has this among its stored settings.
fn is_new_setting((name, value): &(String, String)) -> bool {
    let former: &[&str] = match name.as_str() {
        "datestyle" => &["iso", "iso,mdy", "iso,us", "mdy"],
        "client_encoding" => &["utf8", "unicode", "sqlascii"],
        _ => return false,
    };
    !former.contains(&&*value.to_ascii_lowercase().replace([' ', '-', '_', '\''], ""))
}

/// A body may name what does not exist yet, so it is judged by its words. What `EXECUTE` is given cannot be.
fn novelties_of_body(routine: &Routine, catalog: &Catalog) -> Vec<&'static str> {
    let words = format!("; {} ;", conclave_syntax::words_of(&routine.body));
    let is_the_users = |name: &str| {
        let names = catalog.objects_of_database().map(|it| it.name().to_owned());
        names.chain([routine.name.clone()]).any(|it| unqualified(&it) == name)
    };
    let mut all = found_in(&words, NEW_CALLS, "(");
    all.retain(|name| !is_the_users(name));
    all.extend(found_in(&words, NEW_NAMES, ""));
    for statement in NEW_STATEMENTS {
        let starts = [";", "begin", "then", "else", "loop"].map(|it| format!("{it} {statement} "));
        for (at, start) in starts.iter().flat_map(|it| words.match_indices(it)) {
            let is_variable = words[at + start.len()..].starts_with([':', '=', '[', '.']);
            all.extend((!is_variable).then_some(statement));
        }
    }
    for phrase in NEW_PHRASES {
        all.extend(words.matches(phrase).map(|_| phrase));
    }
    all
}

impl Object {
    /// Whether it has more of anything new than the definition that it replaces.
    pub(super) fn needs_release_0_4(&self, catalog: &Catalog) -> bool {
        let before = catalog.object(&self.key()).map(|it| it.novelties(catalog));
        let (now, before) = (self.novelties(catalog), before.unwrap_or_default());
        let count = |all: &[&str], one| all.iter().filter(|it| **it == one).count();
        now.iter().any(|&it| count(&now, it) > count(&before, it))
    }

    /// Names each use of what release 0.3 lacks. A function of the user's may pass for one.
    fn novelties(&self, catalog: &Catalog) -> Vec<&'static str> {
        let mut all = Vec::new();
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
                }
                all.extend(table.has_row_security.then_some("row security"));
                // The rows that it is built from are not looked at.
                let parts = table.indexes.iter().flat_map(|it| &it.expressions);
                all.extend(
                    parts.filter(|it| it.may_make_infinite_numeric()).map(|_| "computed key"),
                );
            }
            Self::Routine(it) if it.aggregate.is_some() || it.is_polymorphic() => {
                all.push("routine")
            }
            Self::Routine(it) => all = novelties_of_body(it, catalog),
            Self::Defaults(it) => {
                all.extend(it.settings.iter().filter(|it| is_new_setting(it)).map(|_| "setting"))
            }
            _ => {}
        }
        for Trace { novelty_count, literals, .. } in self.traces(catalog).into_iter().flatten() {
            all.extend(std::iter::repeat_n("form", novelty_count));
            for it in literals {
                let value = Value::from_text(it.base, &it.text, &Context::default());
                all.extend(require_former_values(&Vec::from_iter(value)).err().map(|_| "infinity"));
            }
        }
        for text in self.clone().texts_mut() {
            all.extend(found_in(text, NEW_CALLS, "("));
            all.extend(found_in(text, NEW_NAMES, ""));
        }
        all
    }

    /// One for each text that it stores.
    fn traces(&self, catalog: &Catalog) -> Vec<Result<Trace>> {
        let mut all = Vec::new();
        match self {
            Self::Table(table) => {
                for column in &table.columns {
                    if let Some(ColumnDefault::Text(text)) = &column.default {
                        all.push(trace_default(catalog, text, column.declared.base));
                    }
                }
                let parts =
                    table.indexes.iter().flat_map(|it| it.expressions.iter().chain(&it.predicate));
                let generated = table.columns.iter().filter_map(|it| it.formula());
                let formulas =
                    table.checks.iter().map(|it| &it.condition).chain(parts).chain(generated);
                all.extend(formulas.map(|it| trace_formula(&table.columns, it)));
                let conditions = table.triggers.iter().flat_map(|it| &it.condition);
                all.extend(conditions.map(|it| trace_condition(catalog, table, it)));
            }
            Self::View(view) => all.push(trace_view(catalog, view)),
            Self::Domain(domain) => {
                all.extend(
                    domain.default.iter().map(|it| trace_default(catalog, it, domain.over.base)),
                );
                all.extend(
                    domain.checks.iter().map(|it| trace_formula(&[domain.column()], &it.condition)),
                );
            }
            Self::Routine(routine) => {
                for it in &routine.parameters {
                    all.extend(it.default.iter().map(|text| trace_default(catalog, text, it.base)));
                }
            }
            _ => {}
        }
        all
    }
}
