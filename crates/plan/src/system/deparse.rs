//! Definitions as SQL, for the `pg_get_…` functions. Expressions and queries are as they were
//! written, but for names, which are spelt as they are now and as the search path needs.

use conclave_syntax::ast::{Deferral, ExprKind, ReferentialAction, TypeName, unqualified};
use conclave_syntax::{Referent, quote_identifier as quote};
use conclave_value::{Context, DeclaredType, Result, Type, Value};

use super::parts::Kind;
use crate::bind::bind_view;
use crate::catalog::{
    Catalog, Check, Column, ColumnDefault, Formula, Index, Path, Routine, Table, Trigger, View,
    spell_fully,
};

/// In PostgreSQL's order.
pub(super) const EVENTS: [&str; 4] = ["INSERT", "DELETE", "UPDATE", "TRUNCATE"];

fn literal(text: &str) -> String {
    format!("'{}'", text.replace('\'', "''"))
}

fn joined(parts: impl Iterator<Item = String>) -> String {
    parts.collect::<Vec<_>>().join(", ")
}

fn equal_nulls(table: &Table, path: Path) -> &'static str {
    if table.index(path).is_some_and(|it| it.has_equal_nulls) { " NULLS NOT DISTINCT" } else { "" }
}

fn column_list(table: &Table, columns: &[usize]) -> String {
    joined(columns.iter().map(|&column| quote(&table.columns[column].name)))
}

/// Without the parentheses around the whole.
pub(super) fn bare(text: &str) -> &str {
    let inner = text.trim().strip_prefix('(').and_then(|rest| rest.strip_suffix(')'));
    inner.filter(|it| conclave_syntax::parse_expression(it).is_ok()).map_or(text, bare)
}

/// The type of a constant.
fn type_name(base: Type) -> String {
    let brackets = base.element().map_or("", |_| "[]");
    match base.user() {
        Some(user) => spell_fully(&user.name) + brackets,
        None if base.element().unwrap_or(base) == Type::Char => format!("bpchar{brackets}"),
        None if base.element().unwrap_or(base) == Type::Bit => format!("\"bit\"{brackets}"),
        None => base.to_string(),
    }
}

/// A default that is just a literal, with any casts, as PostgreSQL shows it. Tools take that form apart, and
/// would take any other for a value.
fn normal_literal(kind: &ExprKind, base: Type) -> Option<String> {
    let (value, own) = match kind {
        ExprKind::Literal(Value::Null, _) => return Some(format!("NULL::{}", type_name(base))),
        ExprKind::Literal(Value::Text(text), Type::Unknown) => {
            (Value::from_text(base, text, &Context::default()).ok()?, base)
        }
        ExprKind::Literal(value, own) => (value.clone(), *own),
        ExprKind::Cast(inner, target) => return normal_cast(&inner.kind, target),
        _ => return None,
    };
    let shown = value.to_text(&Context::default());
    Some(match own {
        Type::Bool => value.is_true().to_string(),
        Type::Int4 if !shown.starts_with('-') => shown,
        Type::Numeric if shown.contains('.') && !shown.starts_with('-') => shown,
        _ => format!("{}::{}", literal(&shown), type_name(own)),
    })
}

fn normal_cast(inner: &ExprKind, target: &TypeName) -> Option<String> {
    let (name, plain) = match target {
        TypeName::BuiltIn(it) if it.base.is_reference() => return None,
        TypeName::BuiltIn(it) if it.modifier.is_none() => (type_name(it.base), Some(it.base)),
        TypeName::BuiltIn(it) => (it.to_string(), None),
        TypeName::Named { name, is_array } => {
            (spell_fully(name) + if *is_array { "[]" } else { "" }, None)
        }
    };
    match (inner, plain) {
        (ExprKind::Literal(_, own), Some(base)) if [Type::Unknown, base].contains(own) => {
            normal_literal(inner, base)
        }
        (ExprKind::Literal(Value::Null, _), _) => Some(format!("NULL::{name}")),
        (ExprKind::Literal(Value::Text(text), _), _) => Some(format!("{}::{name}", literal(text))),
        _ => Some(format!("({})::{name}", normal_literal(inner, Type::Text)?)),
    }
}

impl Column {
    /// PostgreSQL does not keep a `DEFAULT NULL` that changes nothing. So that is not shown, and cannot overrule
    /// a later domain's.
    pub fn has_idle_default(&self) -> bool {
        let Some(ColumnDefault::Text(text)) = &self.default else { return false };
        let base = self.declared.base;
        self.declared.without_collation().modifier.is_none()
            && normal_default(text, base) == format!("NULL::{}", type_name(base))
    }
}

fn normal_default(text: &str, base: Type) -> String {
    let tree = conclave_syntax::parse_expression(text).ok();
    tree.and_then(|it| normal_literal(&it.kind, base)).unwrap_or_else(|| enclosed(text))
}

/// The same for `column IN ('a', 'b')`, which is how many tools make an enum.
fn normal_choice(table: &Table, text: &str) -> Option<String> {
    let ExprKind::InList(sought, list) = conclave_syntax::parse_expression(text).ok()?.kind else {
        return None;
    };
    let ExprKind::Column { name, .. } = &sought.kind else { return None };
    let choices = list.iter().map(|it| match &it.kind {
        ExprKind::Literal(Value::Text(text), _) => Some(format!("{}::text", literal(text))),
        _ => None,
    });
    let choices = choices.collect::<Option<Vec<_>>>()?.join(", ");
    (list.len() > 1 && table.columns[table.find_column(name)?].declared == Type::Text.into())
        .then(|| format!("{} = ANY (ARRAY[{choices}])", quote(name)))
}

/// A default as a dump may write it. `SET DEFAULT` takes any expression, but a column's definition does not.
pub(super) fn enclosed(text: &str) -> String {
    match conclave_syntax::fits_after_default(text) {
        Ok(false) => format!("({text})"),
        _ => text.to_owned(),
    }
}

pub fn default(table: &Table, column: &Column) -> Result<Option<String>> {
    let Some(default) = &column.default else { return Ok(None) };
    Ok(match default {
        ColumnDefault::Generated(it) => Some(format!("({})", formula(table, it)?)),
        ColumnDefault::Text(_) if column.has_idle_default() => None,
        ColumnDefault::Text(text) => Some(normal_default(text, column.declared.base)),
        ColumnDefault::Serial { sequence } => {
            Some(format!("nextval({}::regclass)", literal(&spell_fully(sequence))))
        }
        ColumnDefault::Identity { .. } => None,
    })
}

pub fn formula(table: &Table, formula: &Formula) -> Result<String> {
    conclave_syntax::rewrite(bare(&formula.text), |referent, name| {
        let (_, at) = formula.columns.iter().find(|(old, _)| old == name)?;
        (referent == Referent::Column).then(|| quote(&table.columns[*at].name))
    })
}

pub(super) struct IndexPart<'t> {
    pub column: Option<usize>,
    pub text: String,
    pub base: Type,
    pub remark: &'t str,
}

pub(super) fn index_parts(table: &Table, path: Path) -> Result<Vec<IndexPart<'_>>> {
    let (index, mut parts) = (table.index(path), Vec::new());
    let plain =
        |at: usize| (Some(at), quote(&table.columns[at].name), table.columns[at].declared.base);
    parts.extend(table.columns_of(path).iter().map(|&at| plain(at)));
    for part in index.iter().flat_map(|index| &index.expressions) {
        parts.push(match part.bound.as_slot() {
            Some(at) => plain(at),
            None => {
                let text = formula(table, part)?;
                let is_call =
                    matches!(conclave_syntax::parse_expression(&text)?.kind, ExprKind::Function(_));
                (None, if is_call { text } else { format!("({text})") }, part.bound.base())
            }
        });
    }
    let remark = |at| index.and_then(|index| index.remarks.get(at)).map_or("", String::as_str);
    let part = |(at, (column, text, base))| IndexPart { column, text, base, remark: remark(at) };
    Ok(parts.into_iter().enumerate().map(part).collect())
}

pub(super) fn result_type(routine: &Routine) -> DeclaredType {
    match routine.result_declarations()[..] {
        [] => Type::Void.into(),
        [only] if !routine.is_procedure => only,
        _ => Type::Record.into(),
    }
}

fn deferral(deferral: Deferral) -> &'static str {
    match deferral {
        Deferral { is_initially_deferred: true, .. } => " DEFERRABLE INITIALLY DEFERRED",
        Deferral { is_deferrable: true, .. } => " DEFERRABLE",
        _ => "",
    }
}

pub(super) fn action(event: &str, action: ReferentialAction) -> String {
    let action = match action {
        ReferentialAction::NoAction => return String::new(),
        ReferentialAction::Restrict => "RESTRICT",
        ReferentialAction::Cascade => "CASCADE",
        ReferentialAction::SetNull => "SET NULL",
        ReferentialAction::SetDefault => "SET DEFAULT",
    };
    format!(" ON {event} {action}")
}

pub(super) struct Deparser<'c> {
    pub catalog: &'c Catalog,
    /// Leaves out parentheses and schemas that are not needed.
    pub is_pretty: bool,
}

impl Deparser<'_> {
    pub fn text(&self, text: &str) -> Result<String> {
        let text = if self.is_pretty { bare(text) } else { text };
        self.catalog.shown_text(text)
    }

    fn condition(&self, table: &Table, condition: &Formula) -> Result<String> {
        let text = formula(table, condition)?;
        self.text(&format!("({})", normal_choice(table, &text).unwrap_or(text)))
    }

    fn table_name(&self, table: &Table) -> String {
        if self.is_pretty { self.catalog.spell(&table.name) } else { spell_fully(&table.name) }
    }

    pub fn declared(&self, declared: DeclaredType) -> String {
        match declared.base {
            _ if let Some(domain) = self.catalog.domain_of(declared) => {
                self.catalog.spell(&domain.name)
            }
            Type::User(user) => self.catalog.spell(&user.name),
            Type::Array(Type::User(user)) => format!("{}[]", self.catalog.spell(&user.name)),
            _ => declared.to_string(),
        }
    }

    pub fn index(&self, table: &Table, path: Path) -> Result<String> {
        let part = |it: &IndexPart| Ok(self.catalog.shown_text(&it.text)? + it.remark);
        let parts = index_parts(table, path)?.iter().map(part).collect::<Result<Vec<_>>>()?;
        let predicate = match table.index(path).and_then(|index| index.predicate.as_ref()) {
            Some(predicate) => format!(" WHERE {}", self.condition(table, predicate)?),
            None => String::new(),
        };
        let method = if table.index(path).is_some_and(Index::is_inverted) {
            Index::INVERTED
        } else {
            "btree"
        };
        let nulls = equal_nulls(table, path);
        let unique = if table.is_unique(path) { "UNIQUE " } else { "" };
        let (name, table, parts) =
            (quote(table.name_of(path)), self.table_name(table), parts.join(", "));
        Ok(format!(
            "CREATE {unique}INDEX {name} ON {table} USING {method} ({parts}){nulls}{predicate}"
        ))
    }

    pub fn constraint(&self, table: &Table, kind: Kind) -> Result<String> {
        let validity = |is_unproven| if is_unproven { " NOT VALID" } else { "" };
        Ok(match kind {
            Kind::Key(Path::Primary) => format!("PRIMARY KEY ({})", column_list(table, &table.key)),
            Kind::Key(path) => format!(
                "UNIQUE{} ({})",
                equal_nulls(table, path),
                column_list(table, table.columns_of(path))
            ),
            Kind::Check(it) => {
                format!(
                    "CHECK ({}){}",
                    self.condition(table, &it.condition)?,
                    validity(it.is_unproven)
                )
            }
            Kind::Foreign(key) => format!(
                "FOREIGN KEY ({}) REFERENCES {}({}){}{}{}{}",
                column_list(table, &key.columns),
                self.catalog.spell(&key.parent),
                column_list(self.catalog.table(&key.parent)?, &key.parent_columns),
                action("UPDATE", key.on_update),
                action("DELETE", key.on_delete),
                deferral(key.deferral),
                validity(key.is_unproven)
            ),
            Kind::Trigger(trigger) => format!("TRIGGER{}", deferral(trigger.deferral)),
        })
    }

    pub(crate) fn domain_check(&self, check: &Check) -> Result<String> {
        let capitalize =
            |referent, _: &str| (referent == Referent::Column).then(|| "VALUE".to_owned());
        let text = conclave_syntax::rewrite(bare(&check.condition.text), capitalize)?;
        let validity = if check.is_unproven { " NOT VALID" } else { "" };
        Ok(format!("CHECK ({}){validity}", self.text(&format!("({text})"))?))
    }

    pub fn trigger(&self, table: &Table, it: &Trigger) -> Result<String> {
        let events = EVENTS.iter().filter(|event| it.events.iter().any(|own| own == *event));
        let events = Vec::from_iter(events.map(|&event| match event {
            "UPDATE" if !it.columns.is_empty() => {
                format!("UPDATE OF {}", column_list(table, &it.columns))
            }
            _ => event.to_owned(),
        }));
        let condition = it
            .condition
            .as_deref()
            .map(|text| self.text(&format!("({})", bare(text))))
            .transpose()?;
        Ok(format!(
            "CREATE {}TRIGGER {} {} {} ON {}{} FOR EACH {}{} EXECUTE FUNCTION {}({})",
            if it.is_constraint { "CONSTRAINT " } else { "" },
            quote(&it.name),
            if it.is_before { "BEFORE" } else { "AFTER" },
            events.join(" OR "),
            self.table_name(table),
            deferral(it.deferral),
            if it.is_for_each_row { "ROW" } else { "STATEMENT" },
            condition.map(|text| format!(" WHEN ({text})")).unwrap_or_default(),
            self.catalog.spell(&it.function),
            joined(it.arguments.iter().map(|argument| literal(argument)))
        ))
    }

    /// The query is wrapped if it would not give the view's columns by itself.
    pub fn view(&self, view: &View) -> Result<String> {
        let text = self.catalog.shown_text(&view.text)?;
        let bound = match conclave_syntax::parse(&text)?.pop().map(|statement| statement.tree) {
            Some(conclave_syntax::ast::Statement::Query(query)) => bind_view(self.catalog, &query),
            _ => Ok(Vec::new()),
        };
        conclave_value::fuel::burn(0)?;
        // What only an earlier release accepted must not keep the whole database from being dumped.
        let fields = bound.unwrap_or_default();
        if fields.iter().map(|it| &it.name).eq(view.columns.iter().map(|it| &it.name)) {
            return Ok(format!(" {text};"));
        }
        let columns =
            view.columns.iter().map(|it| format!("{} AS {}", quote(&it.source), quote(&it.name)));
        let alias = quote(unqualified(&view.name));
        Ok(match fields.len() == view.columns.len() {
            true => format!(
                " SELECT * FROM ({text}) {alias}({});",
                joined(view.columns.iter().map(|it| quote(&it.name)))
            ),
            false => format!(" SELECT {} FROM ({text}) {alias};", joined(columns)),
        })
    }

    pub fn arguments(&self, routine: &Routine, with_defaults: bool) -> Result<String> {
        let all =
            routine.declared_parameters().filter(|it| !it.0.is_column).map(|(it, declared)| {
                let mode = match (it.is_input, it.is_output) {
                    _ if it.is_variadic => "VARIADIC ",
                    (true, true) => "INOUT ",
                    (false, _) => "OUT ",
                    (true, false) => {
                        if routine.is_procedure {
                            "IN "
                        } else {
                            ""
                        }
                    }
                };
                let name = it.name.as_ref().map(|name| quote(name) + " ").unwrap_or_default();
                let default = it.default.as_ref().filter(|_| with_defaults);
                let default = default.map(|text| self.catalog.shown_text(text)).transpose()?;
                let default = default.map(|text| format!(" DEFAULT {text}")).unwrap_or_default();
                Ok(format!("{mode}{name}{}{default}", self.declared(declared)))
            });
        Ok(all.collect::<Result<Vec<_>>>()?.join(", "))
    }

    pub fn result(&self, routine: &Routine) -> Option<String> {
        let column = |((name, _), declared): ((String, Type), _)| {
            format!("{} {}", quote(&name), self.declared(declared))
        };
        let set = if routine.returns_set { "SETOF " } else { "" };
        (!routine.is_procedure).then(|| match routine.parameters.iter().any(|it| it.is_column) {
            true => format!(
                "TABLE({})",
                joined(
                    routine.results().into_iter().zip(routine.result_declarations()).map(column)
                )
            ),
            false => format!("{set}{}", self.declared(result_type(routine))),
        })
    }

    pub fn routine(&self, it: &Routine) -> Result<String> {
        let mut tag = format!("${}$", it.kind());
        while it.body.contains(&tag[..tag.len() - 1]) {
            tag.insert(tag.len() - 1, 'x');
        }
        let traits = [
            (it.immutable, " IMMUTABLE"),
            (!it.immutable && !it.volatile, " STABLE"),
            (it.strict, " STRICT"),
            (it.security_definer, " SECURITY DEFINER"),
        ];
        let traits: String = traits.iter().filter(|it| it.0).map(|it| it.1).collect();
        let lines = [
            Some(format!(
                "CREATE OR REPLACE {} {}({})",
                it.kind().to_uppercase(),
                spell_fully(&it.name),
                self.arguments(it, true)?
            )),
            self.result(it).map(|result| format!(" RETURNS {result}")),
            Some(format!(" LANGUAGE {}", if it.is_sql { "sql" } else { "plpgsql" })),
            Some(traits).filter(|traits| !traits.is_empty()),
            it.search_path.as_ref().map(|path| format!(" SET search_path TO {path}")),
            Some(format!("AS {tag}{}{tag}", it.body)),
        ];
        Ok(lines.into_iter().flatten().map(|line| line + "\n").collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::catalog::ViewColumn;

    #[test]
    fn a_view_that_is_no_longer_accepted_can_be_shown() {
        let (name, text) = ("v".to_owned(), "SELECT trunc('1') AS v".to_owned());
        let column =
            ViewColumn { name: name.clone(), source: name.clone(), declared: Type::Float8.into() };
        let (columns, (uses, grants)) = (vec![column], Default::default());
        let deparser = Deparser { catalog: &Catalog::default(), is_pretty: false };
        assert_eq!(
            deparser.view(&View { oid: 0, name, text, columns, uses, grants }).as_deref(),
            Ok(" SELECT v AS v FROM (SELECT trunc('1') AS v) v;")
        );
    }
}
