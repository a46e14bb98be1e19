//! The views of the schema `conclave`, which describe the catalog.
//!
//! A view is bound as a list of values, which ties its plan to one version of the catalog.

use conclave_syntax::ast::{Expr, ExprKind, Query, QueryBody, ReferentialAction};
use conclave_value::{Result, Type, Value};

use crate::catalog::{Catalog, Column, ColumnDefault, ForeignKey, Object, Path, Routine, Table};
use crate::stop::fail;

type Rows = Vec<Vec<Value>>;

struct SystemView {
    name: &'static str,
    columns: &'static [(&'static str, Type)],
    rows: fn(&Catalog) -> Rows,
}

const VIEWS: &[SystemView] = {
    use Type::{Bool, Int8, Text};
    &[
        SystemView {
            name: "relations",
            columns: &[("name", Text), ("kind", Text), ("owned_by", Text), ("definition", Text)],
            rows: relations,
        },
        SystemView {
            name: "columns",
            columns: &[
                ("relation", Text),
                ("position", Int8),
                ("name", Text),
                ("type", Text),
                ("not_null", Bool),
                ("default_value", Text),
                ("identity", Text),
            ],
            rows: columns,
        },
        SystemView {
            name: "indexes",
            columns: &[
                ("relation", Text),
                ("name", Text),
                ("is_primary", Bool),
                ("is_unique", Bool),
                ("is_constraint", Bool),
                ("columns", Text),
            ],
            rows: indexes,
        },
        SystemView {
            name: "constraints",
            columns: &[("relation", Text), ("name", Text), ("parent", Text), ("definition", Text)],
            rows: constraints,
        },
        SystemView {
            name: "sequences",
            columns: &[
                ("name", Text),
                ("start", Int8),
                ("minimum", Int8),
                ("maximum", Int8),
                ("increment", Int8),
                ("cache", Int8),
                ("cycles", Bool),
            ],
            rows: sequences,
        },
        SystemView {
            name: "routines",
            columns: &[("name", Text), ("kind", Text), ("arguments", Text), ("result", Text)],
            rows: routines,
        },
        SystemView {
            name: "roles",
            columns: &[
                ("name", Text),
                ("is_superuser", Bool),
                ("can_log_in", Bool),
                ("connection_limit", Int8),
            ],
            rows: roles,
        },
    ]
};

/// A view's rows as a query, and the names of its columns.
pub fn view(catalog: &Catalog, name: &str) -> Result<(Query, Vec<String>)> {
    let Some(view) = VIEWS.iter().find(|view| view.name == name) else {
        fail!(UNDEFINED_TABLE, "relation \"conclave.{name}\" does not exist");
    };
    if !matches!(name, "roles" | "routines") {
        catalog.note_all_absent();
    }
    let literal = |value: Value, base| {
        let dotted = value.as_str().map(|text| Value::text(text.replace('\0', ".")));
        Expr { kind: ExprKind::Literal(dotted.unwrap_or(value), base), position: 1 }
    };
    let typed = |row: Vec<Value>| {
        row.into_iter().zip(view.columns).map(|(value, (_, base))| literal(value, *base)).collect()
    };
    // A list of values cannot be empty, so it starts with a row that is passed over.
    let rows = [vec![Value::Null; view.columns.len()]].into_iter().chain((view.rows)(catalog));
    let query = Query {
        offset: Some(literal(Value::Int(1), Type::Int8)),
        ..QueryBody::Values(rows.map(typed).collect()).into()
    };
    Ok((query, view.columns.iter().map(|(name, _)| (*name).to_owned()).collect()))
}

fn text(text: impl AsRef<str>) -> Value {
    Value::text(text.as_ref())
}

fn optional(value: Option<impl AsRef<str>>) -> Value {
    value.map_or(Value::Null, text)
}

/// Every index with its table, a primary key being one too.
fn paths(catalog: &Catalog) -> impl Iterator<Item = (&Table, Path)> {
    let all = catalog.tables().flat_map(|table| table.paths().map(move |path| (&**table, path)));
    all.filter(|(table, path)| !table.columns_of(*path).is_empty())
}

fn column_list(table: &Table, columns: &[usize]) -> String {
    columns.iter().map(|&column| quote(&table.columns[column].name)).collect::<Vec<_>>().join(", ")
}

fn relations(catalog: &Catalog) -> Rows {
    let row = |name: &str, kind, owner, definition| vec![text(name), text(kind), owner, definition];
    let column_name = |(table, position): &(String, usize)| {
        Some(format!(
            "{}.{}",
            quote(table),
            quote(&catalog.table(table).ok()?.columns[*position].name)
        ))
    };
    (catalog.tables().map(|table| row(&table.name, "table", Value::Null, Value::Null)))
        .chain(catalog.views().map(|view| row(&view.name, "view", Value::Null, text(&view.text))))
        .chain(catalog.sequences().map(|sequence| {
            row(
                &sequence.name,
                "sequence",
                optional(sequence.owner.as_ref().and_then(column_name)),
                Value::Null,
            )
        }))
        .chain(
            paths(catalog).map(|(table, path)| {
                row(table.name_of(path), "index", text(&table.name), Value::Null)
            }),
        )
        .collect()
}

fn columns(catalog: &Catalog) -> Rows {
    let row =
        |relation: &str, position: usize, name: &str, declared: String, column: Option<&Column>| {
            let (default, identity) = match column.and_then(|column| column.default.as_ref()) {
                Some(ColumnDefault::Text(expression)) => (text(expression), None),
                Some(ColumnDefault::Serial { sequence }) => {
                    (text(format!("nextval('{}')", quote(sequence))), None)
                }
                Some(ColumnDefault::Identity { always, .. }) => {
                    (Value::Null, Some(if *always { "always" } else { "default" }))
                }
                Some(ColumnDefault::Generated(formula)) => (text(&formula.text), None),
                None => (Value::Null, None),
            };
            let not_null = Value::Bool(column.is_some_and(|column| column.not_null));
            vec![
                text(relation),
                Value::Int(position as i64 + 1),
                text(name),
                text(declared),
                not_null,
                default,
                optional(identity),
            ]
        };
    let mut rows = Rows::new();
    for table in catalog.tables() {
        rows.extend(table.live_columns().map(|(position, column)| {
            row(&table.name, position, &column.name, column.declared.to_string(), Some(column))
        }));
    }
    for view in catalog.views() {
        rows.extend(view.columns.iter().enumerate().map(|(position, column)| {
            row(&view.name, position, &column.name, column.declared.to_string(), None)
        }));
    }
    for (table, path) in paths(catalog) {
        let indexed =
            table.columns_of(path).iter().map(|&column| &table.columns[column]).enumerate();
        rows.extend(indexed.map(|(position, column)| {
            row(table.name_of(path), position, &column.name, column.declared.to_string(), None)
        }));
    }
    rows
}

fn indexes(catalog: &Catalog) -> Rows {
    let row = |(table, path): (&Table, Path)| {
        let is_constraint =
            if let Path::Index(index) = path { table.indexes[index].is_constraint } else { true };
        let [is_primary, is_unique, is_constraint] =
            [path == Path::Primary, table.is_unique(path), is_constraint].map(Value::Bool);
        vec![
            text(&table.name),
            text(table.name_of(path)),
            is_primary,
            is_unique,
            is_constraint,
            text(column_list(table, table.columns_of(path))),
        ]
    };
    paths(catalog).map(row).collect()
}

/// Checks and foreign keys. The other constraints are among the indexes.
fn constraints(catalog: &Catalog) -> Rows {
    let mut rows = Rows::new();
    for table in catalog.tables() {
        let row = |name: &str, parent, definition| {
            vec![text(&table.name), text(name), parent, optional(definition)]
        };
        rows.extend(table.checks.iter().map(|check| {
            row(&check.name, Value::Null, Some(format!("CHECK ({})", check.condition.text)))
        }));
        rows.extend(
            table
                .foreign_keys
                .iter()
                .map(|key| row(&key.name, text(&key.parent), foreign_key(catalog, table, key))),
        );
    }
    rows
}

fn foreign_key(catalog: &Catalog, table: &Table, key: &ForeignKey) -> Option<String> {
    let action = |event, action| match action {
        ReferentialAction::NoAction => String::new(),
        ReferentialAction::Restrict => format!(" ON {event} RESTRICT"),
        ReferentialAction::Cascade => format!(" ON {event} CASCADE"),
        ReferentialAction::SetNull => format!(" ON {event} SET NULL"),
        ReferentialAction::SetDefault => format!(" ON {event} SET DEFAULT"),
    };
    let (own, referenced) = (
        column_list(table, &key.columns),
        column_list(catalog.table(&key.parent).ok()?, &key.parent_columns),
    );
    let actions = action("UPDATE", key.on_update) + &action("DELETE", key.on_delete);
    Some(format!("FOREIGN KEY ({own}) REFERENCES {}({referenced}){actions}", quote(&key.parent)))
}

fn sequences(catalog: &Catalog) -> Rows {
    let rows = catalog.sequences().map(|sequence| {
        let numbers = [
            sequence.start,
            sequence.minimum,
            sequence.maximum,
            sequence.increment,
            sequence.cache,
        ]
        .map(Value::Int);
        [text(&sequence.name)]
            .into_iter()
            .chain(numbers)
            .chain([Value::Bool(sequence.cycle)])
            .collect()
    });
    rows.collect()
}

fn routines(catalog: &Catalog) -> Rows {
    catalog
        .routines()
        .map(|routine| {
            vec![
                text(&routine.name),
                text(routine.kind()),
                text(arguments(routine)),
                optional(result(routine)),
            ]
        })
        .collect()
}

fn arguments(routine: &Routine) -> String {
    let described = routine.parameters.iter().map(|parameter| {
        let mode = match (parameter.is_input, parameter.is_output) {
            (true, true) => "INOUT ",
            (false, _) => "OUT ",
            _ if routine.is_procedure => "IN ",
            _ => "",
        };
        let name = parameter.name.as_ref().map(|name| quote(name) + " ").unwrap_or_default();
        let default = parameter
            .default
            .as_ref()
            .map(|default| format!(" DEFAULT {default}"))
            .unwrap_or_default();
        format!("{mode}{name}{}{default}", parameter.base)
    });
    described.collect::<Vec<_>>().join(", ")
}

fn result(routine: &Routine) -> Option<String> {
    let row = if let [(_, base)] = routine.results()[..] { base } else { Type::Record };
    (!routine.is_procedure)
        .then(|| format!("{}{row}", if routine.returns_set { "SETOF " } else { "" }))
}

fn roles(catalog: &Catalog) -> Rows {
    let rows = catalog.objects().filter_map(|object| match object {
        Object::Role(role) => Some(vec![
            text(&role.name),
            Value::Bool(role.is_superuser),
            Value::Bool(role.can_log_in),
            Value::Int(role.connection_limit.map_or(-1, i64::from)),
        ]),
        _ => None,
    });
    rows.collect()
}

/// A name, or a key with its schema.
fn quote(name: &str) -> String {
    Vec::from_iter(name.split('\0').map(conclave_syntax::quote_identifier)).join(".")
}
