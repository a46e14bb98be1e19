//! The few constructs that mean something else in a stored definition than in a query.
//!
//! A check, an index, a generated column, a default, a view or a trigger's condition is kept as text, and rows rest on what that text meant
//! when it was stored. So the binder always gives stored text its *former meaning*, that of the release which could
//! first store it. In a *strict* binding each construct whose former meaning is not PostgreSQL's is an error instead.
//! Every new definition must pass a strict binding, and every stored one before an upgrade is finalized.

use conclave_value::{Context, Result, SqlError, SqlState, Type, Value};

use super::Binder;
use super::trace::{Trace, bind_condition};
use crate::catalog::{Catalog, Column, ColumnDefault, Formula, Object, Table, View};

/// What stored text reads otherwise than PostgreSQL does.
#[derive(Clone, Copy)]
pub(super) enum Construct {
    NarrowNullIf,
    CastRowsInList,
    StringBesideDomain,
    WholeRowsInFrom,
    TransactionId,
    OidInJson,
    DisputedPattern,
    DisputedTime,
}

impl Construct {
    pub(super) fn refusal(self) -> SqlError {
        let (what, hint) = match self {
            Self::NarrowNullIf => (
                "NULLIF of a name, or of a real and another type",
                "Cast a name to text, and numbers to one type.",
            ),
            Self::CastRowsInList => {
                ("IN between rows that are cast to a type", "Leave out the casts, or use =.")
            }
            Self::StringBesideDomain => (
                "a string beside an array of a domain",
                "Cast the string, or the domain's values, to the domain's base type.",
            ),
            Self::WholeRowsInFrom => (
                "a function in FROM that gives a table's whole rows",
                "Write each row as ROW(...)::table.",
            ),
            Self::TransactionId => (
                "an xid8 that is read from a text, made into JSON or told from a bigint",
                "Use bigint and txid_current().",
            ),
            Self::OidInJson => (
                "an oid that is made into JSON",
                "Cast it to text for a string, or to bigint for a number.",
            ),
            Self::DisputedPattern => (
                "a regular expression that earlier releases read otherwise",
                "In brackets, put a dash last, give small and capital letters a range each, and let one range span U+D7FF and U+E000.",
            ),
            Self::DisputedTime => (
                "a date or an interval that earlier releases read otherwise",
                "Write it as in ISO 8601.",
            ),
        };
        SqlError::unsupported(format_args!("{what}, in a stored definition,")).with_hint(hint)
    }
}

impl Binder<'_> {
    pub(super) fn is_strict(&self) -> bool {
        self.trace.as_ref().is_some_and(|it| it.is_strict)
    }

    /// Whether the text may have been accepted by an earlier release, and so must go on being accepted.
    pub(super) fn is_lenient(&self) -> bool {
        self.is_in_view && !self.is_strict()
    }

    /// Must precede giving the construct its former meaning.
    pub(super) fn admit_former(&self, construct: Construct) -> Result<()> {
        if self.is_strict() { Err(construct.refusal()) } else { Ok(()) }
    }

    /// Must precede whatever would tell an `xid8` from a value of these types, which may be one.
    pub(super) fn admit_bigint_for_xid8(&self, types: &[Type]) -> Result<()> {
        let may_be_one = |it: &Type| it.element().unwrap_or(*it) == Type::Int8;
        match self.trace.as_ref().is_some_and(|it| it.has_former_xid8) {
            true if types.iter().any(may_be_one) => self.admit_former(Construct::TransactionId),
            _ => Ok(()),
        }
    }

    /// In stored text `xid8` is `bigint`, as it was everywhere before release 0.6.
    pub(super) fn as_stored(&mut self, base: Type) -> Type {
        if !self.is_in_view || !base.has_xid8() {
            return base;
        }
        self.trace(|it| it.has_former_xid8 = true);
        base.with_bigint_for_xid8()
    }
}

impl Trace {
    /// For one of a strict binding. Rows or index entries hold the results of a text that `is_kept`.
    fn require_plain(self, is_kept: bool) -> Result<()> {
        if is_kept && self.is_stable {
            let message =
                "functions and casts in an index or a generated column must be marked IMMUTABLE";
            return Err(SqlError::new(SqlState::INVALID_OBJECT_DEFINITION, message).with_hint(
                "Use extract for the parts of a date, or have a trigger fill a plain column.",
            ));
        }
        self.require_same_xid8()
    }

    /// A `bigint` does for an `xid8`, but for the notations that it is read from and its form in JSON.
    fn require_same_xid8(self) -> Result<()> {
        let read = |base, text| {
            let context = Context::default();
            Value::from_text(base, text, &context).ok().map(|it| it.to_text(&context))
        };
        let is_misread = self.literals.iter().any(|it| match it.base {
            Type::Int8 => read(it.base, &it.text) != read(Type::Xid8, &it.text),
            Type::Array(Type::Int8) => {
                read(it.base, &it.text) != read(Type::Array(&Type::Xid8), &it.text)
            }
            _ => false,
        });
        match self.has_former_xid8 && (is_misread || self.makes_json) {
            true => Err(Construct::TransactionId.refusal()),
            false => Ok(()),
        }
    }
}

/// Fails unless the check, the part of an index or the generated value means what its text does in a query.
pub fn require_plain_formula(columns: &[Column], formula: &Formula) -> Result<()> {
    Trace::strict().of_formula(columns, formula)?.require_same_xid8()
}

/// The same for the part of an index or a generated value, which PostgreSQL must also take for immutable.
pub fn require_immutable_formula(columns: &[Column], formula: &Formula) -> Result<()> {
    Trace::strict().of_formula(columns, formula)?.require_plain(true)
}

/// Fails unless the default means what its text does in a query.
pub fn require_plain_default(catalog: &Catalog, text: &str, base: Type) -> Result<()> {
    Trace::strict().of_default(catalog, text, base)?.require_same_xid8()
}

/// Fails unless the view means what its text does as a query. The views that it reads are not judged.
pub fn require_plain_view(catalog: &Catalog, view: &View) -> Result<()> {
    Trace::strict().of_view_text(catalog, view)?.require_same_xid8()
}

/// Fails unless the trigger's `WHEN` means what its text does in a query.
pub fn require_plain_condition(catalog: &Catalog, table: &Table, text: &str) -> Result<()> {
    bind_condition(Trace::strict(), catalog, table, text).map(drop)
}

impl Table {
    /// Those of its checks, indexes and generated columns, each with what it belongs to.
    pub fn formulas(&self) -> impl Iterator<Item = (String, &Formula)> {
        self.conditions().chain(self.kept_formulas())
    }

    fn conditions(&self) -> impl Iterator<Item = (String, &Formula)> {
        self.checks.iter().map(|it| (format!("check {}", it.name), &it.condition))
    }

    /// Those whose results are stored.
    pub fn kept_formulas(&self) -> impl Iterator<Item = (String, &Formula)> {
        let parts = self.indexes.iter().flat_map(|index| {
            let parts = index.expressions.iter().chain(&index.predicate);
            parts.map(|it| (format!("index {}", index.name), it))
        });
        let generated = self.live_columns().filter_map(|(_, column)| {
            Some((format!("generated column {}", column.name), column.formula()?))
        });
        parts.chain(generated)
    }
}

/// One of the texts that an object stores.
struct Traced {
    part: String,
    /// See [`Trace::require_plain`].
    is_kept: bool,
    trace: Result<Trace>,
}

impl Catalog {
    /// Names each stored definition that has a former meaning, and says how to write it anew.
    pub fn former_meanings(&self) -> Vec<String> {
        // Any other error is one that the definition has at each use, and so hides no meaning.
        const REFUSALS: [SqlState; 3] = [
            SqlState::FEATURE_NOT_SUPPORTED,
            SqlState::AMBIGUOUS_FUNCTION,
            SqlState::INVALID_OBJECT_DEFINITION,
        ];
        let describe = |object: &Object, Traced { part, is_kept, trace }| {
            let verdict = trace.and_then(|it| it.require_plain(is_kept));
            let error = verdict.err().filter(|it| REFUSALS.contains(&it.state))?;
            let hint = error.hint.as_ref().map_or(String::new(), |it| format!(" {it}"));
            Some(format!("{part} of {}: {}.{hint}", object.title(), error.message))
        };
        let of_object = |it| {
            self.traces(it, Trace::strict).into_iter().filter_map(move |text| describe(it, text))
        };
        self.objects().flat_map(of_object).collect()
    }

    /// What the object's texts use that release 0.5 lacks.
    pub(crate) fn novelties_of(&self, object: &Object) -> Vec<String> {
        let traces = self.traces(object, Trace::default).into_iter();
        traces.flat_map(|it| it.trace).flat_map(|it| it.novelties).collect()
    }

    /// Binds each text that the object stores.
    fn traces(&self, object: &Object, begin: fn() -> Trace) -> Vec<Traced> {
        let traced = |part, trace| Traced { part, is_kept: false, trace };
        let default = |owner: &str, text: &str, base| {
            traced(format!("the default{owner}"), begin().of_default(self, text, base))
        };
        let mut all = Vec::new();
        match object {
            Object::Table(table) => {
                let formula = |(part, it)| traced(part, begin().of_formula(&table.columns, it));
                all.extend(table.conditions().map(formula));
                all.extend(table.kept_formulas().map(|it| Traced { is_kept: true, ..formula(it) }));
                for it in &table.triggers {
                    let part = || format!("the condition of trigger {}", it.name);
                    let bind = |text| traced(part(), bind_condition(begin(), self, table, text));
                    all.extend(it.condition.as_deref().map(bind));
                }
                for (_, it) in table.live_columns() {
                    if let Some(ColumnDefault::Text(text)) = &it.default {
                        all.push(default(
                            &format!(" of column {}", it.name),
                            text,
                            it.declared.base,
                        ));
                    }
                }
            }
            Object::View(view) => {
                all.push(traced("the query".to_owned(), begin().of_view_text(self, view)))
            }
            Object::Domain(domain) => {
                all.extend(domain.default.iter().map(|it| default("", it, domain.over.base)));
                for it in &domain.checks {
                    let trace = begin().of_formula(&[domain.column()], &it.condition);
                    all.push(traced(format!("check {}", it.name), trace));
                }
            }
            Object::Routine(routine) => {
                for it in &routine.parameters {
                    all.extend(
                        it.default.iter().map(|text| default(" of a parameter", text, it.base)),
                    );
                }
            }
            _ => {}
        }
        all
    }
}
