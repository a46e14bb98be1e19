//! Makes an ordinary routine of a trigger's function, for one table.

use std::sync::Arc;

use conclave_syntax::ast;
use conclave_syntax::ast::{Expr, ExprKind, Step, unqualified};
use conclave_value::{Result, Type, Value};

use super::{Body, Program, Source};
use crate::catalog::{Catalog, Object, Parameter, Routine, Table, Trigger, schema_name};

impl Program {
    /// Its arguments are the new row, the old row and the event. It returns a row.
    pub(crate) fn of_trigger(catalog: &Catalog, table: &Arc<Table>, position: usize) -> Arc<Self> {
        let trigger = &table.triggers[position];
        let function = catalog.trigger_function(&trigger.function).expect("it cannot be dropped");
        let (row, parameters) = parameters(table);
        let routine =
            Routine { parameters, returns: Some(row), strict: false, ..Routine::clone(function) };
        let body = surrounded(table, trigger, &routine.body).map(Body::Procedural);
        Self::of_source(catalog, &Arc::new(Source::new(Arc::new(routine), body)))
    }

    /// A trigger's `WHEN`, which takes the same arguments. It is part of the statement that changes the
    /// row, so it has neither the rights nor the search path of the trigger's function.
    pub(crate) fn of_condition(
        catalog: &Catalog,
        table: &Arc<Table>,
        position: usize,
    ) -> Arc<Self> {
        let text = table.triggers[position].condition.as_deref().unwrap_or_default();
        let routine = Routine {
            parameters: parameters(table).1,
            returns: Some(Type::Bool),
            is_procedure: false,
            volatile: false,
            ..Routine::anonymous()
        };
        let body = conclave_syntax::parse_expression(text).map(|condition| {
            let (declarations, handlers) = Default::default();
            let body = vec![Step::Return(Some(condition))];
            Body::Procedural(ast::Block { label: None, declarations, body, handlers })
        });
        let source = Source { is_condition: true, ..Source::new(Arc::new(routine), body) };
        Self::of_source(catalog, &Arc::new(source))
    }
}

/// Returns also the type of the table's rows.
fn parameters(table: &Arc<Table>) -> (Type, Vec<Parameter>) {
    let row = Object::Table(table.clone()).own_type().expect("a table has a type");
    let parameter = |(name, base): (&str, _)| Parameter {
        name: Some(name.to_owned()),
        base,
        is_input: true,
        is_output: false,
        is_variadic: false,
        is_column: false,
        default: None,
    };
    (row, [("new", row), ("old", row), ("tg_op", Type::Text)].map(parameter).into())
}

/// The body, inside a block that declares the other special variables.
fn surrounded(table: &Table, trigger: &Trigger, body: &str) -> Result<ast::Block> {
    let expr = |kind| Expr { kind, position: 0 };
    let constant = |(name, value, base): (&str, Value, Type)| ast::Declaration {
        name: name.to_owned(),
        declared: ast::VariableType::Named(ast::TypeName::BuiltIn(base.into())),
        constant: true,
        not_null: false,
        initial: Some(expr(ExprKind::Literal(value, base))),
    };
    let arguments = trigger.arguments.iter().map(|it| Value::text(it.as_str()));
    let arguments =
        if trigger.arguments.is_empty() { Value::Null } else { Value::list_from_zero(arguments) };
    let declarations = [
        ("tg_name", Value::text(&*trigger.name), Type::Name),
        ("tg_when", Value::text(if trigger.is_before { "BEFORE" } else { "AFTER" }), Type::Text),
        (
            "tg_level",
            Value::text(if trigger.is_for_each_row { "ROW" } else { "STATEMENT" }),
            Type::Text,
        ),
        ("tg_relid", Value::Int(table.oid.into()), Type::Oid),
        ("tg_relname", Value::text(unqualified(&table.name)), Type::Name),
        ("tg_table_name", Value::text(unqualified(&table.name)), Type::Name),
        ("tg_table_schema", Value::text(schema_name(&table.name)), Type::Name),
        ("tg_nargs", Value::Int(trigger.arguments.len() as i64), Type::Int4),
        ("tg_argv", arguments, Type::Array(&Type::Text)),
    ];
    // A body that mentions none of them need not pay for setting them.
    let lower = body.to_lowercase();
    let declarations =
        declarations.into_iter().filter(|it| lower.contains(it.0)).map(constant).collect();
    let steps = vec![Step::Block(Box::new(conclave_syntax::parse_block(body)?))];
    Ok(ast::Block { label: None, declarations, body: steps, handlers: Vec::new() })
}
