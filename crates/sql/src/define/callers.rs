//! Views and defaults are kept as text, so adding or dropping one form of a function could change
//! which form they call. In PostgreSQL it cannot, so such a change is not let through.

use std::collections::BTreeMap;

use conclave_value::{Result, Type};

use crate::bind::{Binder, routines_of_view};
use crate::catalog::{Catalog, ColumnDefault, Object, RoutineId};

/// The routines that a default calls. Fails if it needs something that is not there.
pub(super) fn routines_of_default(
    catalog: &Catalog,
    text: &str,
    base: Type,
) -> Result<Vec<RoutineId>> {
    let mut binder = Binder::new(catalog, Vec::new());
    binder.stored_expression(text, base)?;
    binder.require_lasting(&Default::default())?;
    Ok(binder.finish().1.routines)
}

/// The first of the views and defaults that calls other forms of `name` after a change than before.
pub(super) fn diverted_caller(before: &Catalog, after: &Catalog, name: &str) -> Option<String> {
    let before = callers(before, name);
    let mut after = callers(after, name).into_iter();
    after.find(|(title, calls)| before.get(title).is_some_and(|old| old != calls)).map(|it| it.0)
}

/// What each view and default that may name the function calls, if it can be bound.
fn callers(catalog: &Catalog, name: &str) -> BTreeMap<String, Option<Vec<RoutineId>>> {
    let mut callers = BTreeMap::new();
    for object in catalog.dependents(name) {
        if let Object::View(view) = object {
            callers.insert(object.title(), routines_of_view(catalog, view).ok());
        }
    }
    let name = conclave_syntax::ast::unqualified(name).to_lowercase().replace('"', "\"\"");
    let mut add = |text: &str, base, title: &dyn Fn() -> String| {
        if text.contains('(') && text.to_lowercase().contains(&name) {
            callers.insert(title(), routines_of_default(catalog, text, base).ok());
        }
    };
    for table in catalog.tables() {
        for (_, column) in table.live_columns() {
            let Some(ColumnDefault::Text(text)) = &column.default else { continue };
            let title =
                || format!("default value for column {} of table {}", column.name, table.name);
            add(text, column.declared.base, &title);
        }
    }
    for routine in catalog.routines() {
        for (position, parameter) in routine.parameters.iter().enumerate() {
            let Some(text) = &parameter.default else { continue };
            let (name, types) = (&routine.name, routine.input_types());
            add(text, parameter.base, &|| format!("parameter {} of {name}{types:?}", position + 1));
        }
    }
    callers
}
