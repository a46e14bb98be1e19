//! From format 6 of the SQL catalog to format 8. Objects have the same bytes, but not their stored texts.
//!
//! Format 6 wrote the schema of a user's function before each call by that name, even one that meant the
//! built-in function, and format 2 wrote no schemas at all. So those schemas are taken out, each call is
//! decided as the old release did, and the text is resolved as it would be in a new definition.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::sync::Arc;

use conclave_execute::define::{TextKind, resolve_text};
use conclave_plan::bind::{bind_stored_view, trace_condition, trace_query};
use conclave_plan::catalog::{Catalog, ColumnDefault, Object, PUBLIC, spell_fully};
use conclave_syntax::ast::{schema_of, unqualified};
use conclave_syntax::{Referent, quote_identifier};
use conclave_transaction::RowMap;
use conclave_types::codec;
use conclave_value::{Context, Result};

use super::{OBJECT_PREFIX, VERSION_KEY, damaged};

const FORMAT: u8 = 8;
/// They have ended with their instances.
const HOLDS: &[u8] = &[OBJECT_PREFIX, 3];

/// Returns a warning for each object with a text that no longer binds.
pub fn restate(rows: &mut RowMap) -> conclave_backup::Result<Vec<String>> {
    rows.entry(VERSION_KEY.into()).and_modify(|head| head[0] = FORMAT);
    rows.retain(|key, _| !key.starts_with(HOLDS));
    let mut objects = BTreeMap::new();
    for (key, value) in rows.iter_mut().filter(|(key, _)| key[0] == OBJECT_PREFIX) {
        let mut object = codec::decode(value).map_err(damaged)?;
        let schemas = open_calls(&mut object);
        *value = codec::encode(&object);
        objects.insert(key.clone(), (object, schemas));
    }
    let catalog = Catalog::of_rows(rows).map_err(|stop| damaged(&stop.into_error().message))?;
    let mut warnings = Vec::new();
    for (key, (mut object, schemas)) in objects {
        // A user's function came before the built-in one with the same parameters.
        let path = schemas.into_iter().chain([PUBLIC, "pg_catalog"].map(String::from));
        let searching = catalog.with_path(Some(path.collect()));
        if let Err(error) =
            resolve(&searching, &mut object).and_then(|()| note_uses(&catalog, &mut object))
        {
            warnings.push(format!("{} has to be defined again: {}", object.title(), error.message));
        }
        rows.insert(key, codec::encode(&object));
    }
    Ok(warnings)
}

/// Takes the schemas off the calls that may mean a built-in function, and returns them.
fn open_calls(object: &mut Object) -> Vec<String> {
    let texts: Vec<&mut String> = match object {
        Object::Table(table) => Arc::make_mut(table).texts_mut().collect(),
        Object::View(view) => vec![&mut Arc::make_mut(view).text],
        Object::Domain(domain) => {
            let domain = Arc::make_mut(domain);
            domain
                .checks
                .iter_mut()
                .map(|it| &mut it.condition.text)
                .chain(&mut domain.default)
                .collect()
        }
        other => defaults_of(other),
    };
    let schemas = RefCell::new(Vec::new());
    let open = |referent, name: &str| {
        let is_shared =
            referent == Referent::Function && conclave_value::is_built_in(unqualified(name));
        let schema = schema_of(name).filter(|&schema| is_shared && schema != "pg_catalog")?;
        schemas.borrow_mut().push(schema.to_owned());
        Some(quote_identifier(unqualified(name)))
    };
    for text in texts {
        // One that does not parse is reported when it is resolved.
        if let Ok(opened) = conclave_syntax::rewrite(text, open) {
            *text = opened;
        }
    }
    let mut schemas = schemas.into_inner();
    schemas.retain(|schema| schema != PUBLIC);
    schemas.sort();
    schemas.dedup();
    schemas
}

fn defaults_of(object: &mut Object) -> Vec<&mut String> {
    match object {
        Object::Table(table) => {
            let defaults = Arc::make_mut(table).columns.iter_mut().flat_map(|it| &mut it.default);
            defaults
                .filter_map(|it| if let ColumnDefault::Text(it) = it { Some(it) } else { None })
                .collect()
        }
        Object::Routine(routine) => {
            Arc::make_mut(routine).parameters.iter_mut().flat_map(|it| &mut it.default).collect()
        }
        Object::Domain(domain) => Arc::make_mut(domain).default.iter_mut().collect(),
        _ => Vec::new(),
    }
}

fn resolve(catalog: &Catalog, object: &mut Object) -> Result<()> {
    for text in defaults_of(object) {
        *text = restate_text(catalog, text, TextKind::Default)?;
    }
    match object {
        Object::View(view) => {
            Arc::make_mut(view).text = restate_text(catalog, &view.text, TextKind::Query)?;
        }
        Object::Table(table) => {
            let whole = table.clone();
            for text in Arc::make_mut(table).triggers.iter_mut().flat_map(|it| &mut it.condition) {
                *text = restate_text(catalog, text, TextKind::Condition(&whole))?;
            }
        }
        _ => {}
    }
    Ok(())
}

/// The old releases called the user's function only if its types were just those of the arguments, or
/// no built-in one would do. Inner calls come first, as they give the outer ones their types.
fn restate_text(catalog: &Catalog, text: &str, kind: TextKind) -> Result<String> {
    let trace = |text: &str| match kind {
        TextKind::Query => trace_query(catalog, text),
        TextKind::Default => trace_query(catalog, &format!("SELECT {text}\n")),
        TextKind::Condition(table) => trace_condition(catalog, table, text),
    };
    let calls = RefCell::new(BTreeMap::new());
    let mut text = conclave_syntax::rewrite_at(text, |referent, name, position| {
        if referent == Referent::Function && conclave_value::is_built_in(name) {
            let own = catalog.respelt(referent, name, spell_fully)?;
            calls.borrow_mut().insert(position, (name.to_owned(), own));
        }
        None
    })?;
    for (position, (name, own)) in calls.into_inner().into_iter().rev() {
        let calling = |function: String| {
            conclave_syntax::rewrite_at(&text, |_, _, at| {
                (at == position).then(|| function.clone())
            })
        };
        let is_it = |call: &String| schema_of(call).is_some() && unqualified(call) == name;
        let is_exact = trace(&calling(own)?).is_ok_and(|it| !it.inexact_calls.iter().any(is_it));
        let built_in = calling(format!("pg_catalog.{}", quote_identifier(&name)))?;
        if !is_exact && trace(&built_in).is_ok() {
            text = built_in;
        }
    }
    resolve_text(catalog, &text, kind)
}

fn note_uses(catalog: &Catalog, object: &mut Object) -> Result<()> {
    let Object::View(view) = object else { return Ok(()) };
    let (bound, basis) = catalog.derive(|it| bind_stored_view(it, view, &Context::default()));
    bound.map(|()| Arc::make_mut(view).uses = basis.names().cloned().collect())
}
