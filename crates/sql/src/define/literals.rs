//! A quoted literal takes its type, and a time its zone, from where it is read. PostgreSQL reads it
//! once. Here it is kept as text, so what it meant is written into that text before it could change.

use std::cell::RefCell;
use std::collections::BTreeMap;

use conclave_syntax::Referent;
use conclave_value::{Context, Result, Type, Value};

use crate::bind::{Literal, trace_default, trace_formula};
use crate::catalog::{Catalog, ColumnDefault, Table, spell_fully};
use crate::stop::unsupported;

/// Has the defaults, checks and indexes of `new` read their literals as those of `old` did.
pub(super) fn keep_literal_types(catalog: &Catalog, old: &Table, new: &mut Table) -> Result<()> {
    let columns = new.columns.clone();
    let parts =
        new.indexes.iter_mut().flat_map(|it| it.expressions.iter_mut().chain(&mut it.predicate));
    for formula in new.checks.iter_mut().map(|it| &mut it.condition).chain(parts) {
        let before = trace_formula(&old.columns, formula)?.literals;
        let after = trace_formula(&columns, formula).map(|it| it.literals).unwrap_or_default();
        formula.text = pin(&formula.text, &before, |it| !after.contains(it), &Context::default())?;
    }
    for (was, column) in old.columns.iter().zip(&mut new.columns) {
        if let Some(ColumnDefault::Text(text)) = &mut column.default
            && was.declared.base != column.declared.base
        {
            let before = trace_default(catalog, text, was.declared.base)?.literals;
            let after = trace_default(catalog, text, column.declared.base);
            let after = after.map(|it| it.literals).unwrap_or_default();
            *text = pin(text, &before, |it| !after.contains(it), &Context::default())?;
        }
    }
    Ok(())
}

/// The text, with the type of each literal that `is_loose` and the value that it has in `context`.
/// `literals` are all that it has.
pub(super) fn pin(
    text: &str,
    literals: &[Literal],
    is_loose: impl Fn(&Literal) -> bool,
    context: &Context,
) -> Result<String> {
    let strings = RefCell::new(BTreeMap::new());
    conclave_syntax::rewrite_at(text, |referent, string, position| {
        if matches!(referent, Referent::Literal | Referent::TypedLiteral) {
            strings.borrow_mut().insert(position, (referent, string.to_owned()));
        }
        None
    })?;
    let (strings, mut pinned) = (strings.into_inner(), BTreeMap::new());
    for literal in literals.iter().filter(|it| is_loose(it)) {
        // Shorthand such as `BETWEEN` reads one string twice.
        if literals.iter().any(|it| it.position == literal.position && it.base != literal.base) {
            unsupported!("keeping the meaning of '{}', which has two types here,", literal.text);
        }
        let string = strings.range(literal.position..).next();
        let Some((position, (referent, _))) = string.filter(|(_, it)| it.1 == literal.text) else {
            continue;
        };
        let value = Value::from_text(literal.base, &literal.text, context)?;
        let mut spelt = format!("'{}'", value.to_text(&Context::default()).replace('\'', "''"));
        if *referent == Referent::Literal {
            spelt = format!("{spelt}::{}", type_name(literal.base));
        }
        pinned.insert(*position, spelt);
    }
    conclave_syntax::rewrite_at(text, |_, _, position| pinned.get(&position).cloned())
}

fn type_name(base: Type) -> String {
    match base {
        // `character` has a length of one.
        Type::Char => "bpchar".to_owned(),
        Type::Array(element) => format!("{}[]", type_name(*element)),
        Type::User(user) => spell_fully(&user.name),
        _ => base.to_string(),
    }
}
