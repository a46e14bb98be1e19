//! Makes an ordinary routine of a trigger's function, for one table.

use std::sync::Arc;

use conclave_syntax::Referent;
use conclave_syntax::ast::{self, Expr, ExprKind, Step, unqualified};
use conclave_value::{Result, Type, Value};

use super::{Body, Program, Source};
use crate::catalog::{Catalog, Object, Parameter, Routine, Table, Trigger, schema_name};

impl Program {
    /// Its arguments are the new row, the old row and the event. It returns a row.
    pub fn of_trigger(catalog: &Catalog, table: &Arc<Table>, position: usize) -> Arc<Self> {
        let trigger = &table.triggers[position];
        let function = catalog.trigger_function(&trigger.function).expect("it cannot be dropped");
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
        let parameters = [("new", row), ("old", row), ("tg_op", Type::Text)].map(parameter).into();
        let routine =
            Routine { parameters, returns: Some(row), strict: false, ..Routine::clone(function) };
        let body = surrounded(table, trigger, &routine.body).map(Body::Procedural);
        Self::of_source(catalog, &Arc::new(Source { routine: Arc::new(routine), body }))
    }
}

/// The body, inside a block that declares the other special variables and tests the condition.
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
        ("tg_argv", Value::list_from_zero(arguments), Type::Array(&Type::Text)),
    ];
    // A body that mentions none of them need not pay for setting them.
    let lower = body.to_lowercase();
    let declarations =
        declarations.into_iter().filter(|it| lower.contains(it.0)).map(constant).collect();
    let mut steps = vec![Step::Block(Box::new(conclave_syntax::parse_block(body)?))];
    if let Some(condition) = &trigger.condition {
        let unchanged =
            Step::Return(Some(conclave_syntax::parse_expression("coalesce(new, old)")?));
        // It is tested inside the trigger, but must not see that.
        let condition = conclave_syntax::rewrite(condition, |referent, name| {
            (referent == Referent::Function && unqualified(name) == "pg_trigger_depth")
                .then(|| "_pg_outer_trigger_depth".to_owned())
        })?;
        let branches = vec![(conclave_syntax::parse_expression(&condition)?, steps)];
        steps = vec![Step::If { branches, otherwise: vec![unchanged] }];
    }
    Ok(ast::Block { label: None, declarations, body: steps, handlers: Vec::new() })
}
