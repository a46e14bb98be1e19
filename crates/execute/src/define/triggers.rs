//! Triggers, and when constraints are checked.

use conclave_plan::bind::{Literal, Use, require_plain_condition, trace_condition};
use conclave_plan::catalog::*;
use conclave_plan::stop::{Flow, error, fail, unsupported};
use conclave_syntax::{Referent, ast};
use conclave_value::{Cast, Coercion, Context, Result, Type};

use super::Definer;
use super::drop::depended_on;
use super::literals::pin;

pub(super) fn find_trigger<'t>(table: &'t Table, name: &str) -> Result<&'t Trigger> {
    let found = table.triggers.iter().find(|trigger| trigger.name == name);
    found.ok_or_else(|| {
        error!(UNDEFINED_OBJECT, "trigger \"{name}\" for table \"{}\" does not exist", table.name)
    })
}

/// The foreign keys and triggers of this name, in the first schema that has any constraint of it.
fn deferrables_named(catalog: &Catalog, written: &str) -> Result<Vec<Oid>> {
    let name = ast::unqualified(written);
    let has_it = |table: &&std::sync::Arc<Table>| {
        table.has_constraint(name) || find_trigger(table, name).is_ok()
    };
    let owners = Vec::from_iter(catalog.tables().filter(has_it));
    for key in catalog.candidates(written) {
        let mut tables = owners.clone();
        tables.retain(|table| schema_name(&table.name) == schema_name(&key));
        if !tables.is_empty() {
            let keys = tables.iter().flat_map(|it| &it.foreign_keys).filter(|it| it.name == name);
            let triggers = tables.iter().filter_map(|it| find_trigger(it, name).ok());
            return Ok(keys.map(|it| it.oid).chain(triggers.map(|it| it.oid)).collect());
        }
    }
    fail!(UNDEFINED_OBJECT, "constraint \"{name}\" does not exist")
}

/// A condition is kept as text, which names columns.
pub(super) fn rename_in_conditions(table: &mut Table, from: &str, to: &str) -> Result<()> {
    let rename = |referent, name: &str| {
        (referent == Referent::Column && name == from)
            .then(|| conclave_syntax::quote_identifier(to))
    };
    for text in table.triggers.iter_mut().flat_map(|trigger| &mut trigger.condition) {
        if matches!(from, "new" | "old") {
            unsupported!("renaming a column \"{from}\" of a table whose trigger has a condition");
        }
        *text = conclave_syntax::rewrite(text, rename)?;
    }
    Ok(())
}

/// The text to keep, in which the times are fixed as they are in `context`.
fn condition_of(
    catalog: &Catalog,
    table: &Table,
    create: &ast::CreateTrigger,
    context: &Context,
) -> Result<Option<String>> {
    let Some(condition) = &create.condition else { return Ok(None) };
    let trace = trace_condition(catalog, table, &condition.text)?;
    require_plain_condition(catalog, table, &condition.text)?;
    for (row, event) in [("old", "INSERT"), ("new", "DELETE")] {
        let reads_it = |it: &Use| matches!(it, Use::Column { owner, name, .. } if owner.as_ref().map_or(name, |it| &it.1) == row);
        if (!create.is_for_each_row || create.events.contains(&event))
            && trace.meaning.uses.iter().any(reads_it)
        {
            fail!(
                INVALID_OBJECT_DEFINITION,
                "this trigger's WHEN condition cannot reference {} values",
                row.to_uppercase()
            );
        }
    }
    if create.is_before && trace.meaning.uses.iter().any(|it| reads_new_generated(table, it)) {
        fail!(
            INVALID_OBJECT_DEFINITION,
            "BEFORE trigger's WHEN condition cannot reference NEW generated columns"
        );
    }
    let is_moment = |it: &Literal| {
        Cast::find(Type::Unknown, it.base, Coercion::Explicit).is_some_and(|it| !it.is_immutable())
    };
    pin(&condition.text, &trace.literals, is_moment, context).map(Some)
}

/// Those have no values yet when the triggers before a change are tested.
fn reads_new_generated(table: &Table, used: &Use) -> bool {
    let name = match used {
        Use::Row(row) if row == "new" => row,
        Use::Column { owner, name, .. } if owner.as_ref().map_or(name, |it| &it.1) == "new" => name,
        _ => return false,
    };
    table.generated.iter().any(|(at, _)| name == "new" || *name == table.columns[*at].name)
}

impl Definer<'_, '_> {
    pub(super) async fn create_trigger(&mut self, create: &ast::CreateTrigger) -> Flow<()> {
        let ast::CreateTrigger { name, function, is_before, is_for_each_row, .. } = create.clone();
        if let Object::View(_) = self.catalog().relation(&create.table)? {
            unsupported!("a trigger on a view");
        }
        let mut table = Table::clone(self.catalog().table(&create.table)?);
        match self.catalog().trigger_function(&function) {
            None if conclave_value::is_built_in(ast::unqualified(&function)) => {
                unsupported!("the built-in function {function} as a trigger")
            }
            None => fail!(UNDEFINED_FUNCTION, "function {function}() does not exist"),
            Some(routine) if routine.returns != Some(Type::Trigger) || routine.is_sql => {
                fail!(INVALID_OBJECT_DEFINITION, "function {function} must return type trigger")
            }
            Some(_) if is_for_each_row && create.events.contains(&"TRUNCATE") => {
                unsupported!("TRUNCATE FOR EACH ROW")
            }
            Some(_) if !create.or_replace && find_trigger(&table, &name).is_ok() => {
                fail!(
                    DUPLICATE_OBJECT,
                    "trigger \"{name}\" for relation \"{}\" already exists",
                    table.name
                )
            }
            Some(_) if find_trigger(&table, &name).is_ok_and(|it| it.is_constraint) => {
                fail!(DUPLICATE_OBJECT, "trigger \"{name}\" is a constraint trigger")
            }
            Some(_) => {}
        }
        let replaced = find_trigger(&table, &name).map(|it| it.oid).ok();
        if replaced.is_some() {
            // The rows that wait for the old one may not suit the new.
            self.changer().refuse_if_firing(&table)?;
            table.triggers.retain(|trigger| trigger.name != name);
        }
        table.triggers.push(Trigger {
            oid: replaced.unwrap_or(NEW_OID),
            events: create.events.iter().map(|&event| event.to_owned()).collect(),
            columns: table.distinct_columns(&create.columns)?,
            condition: condition_of(self.catalog(), &table, create, &self.executor.work.context)?,
            arguments: create.arguments.clone(),
            is_constraint: create.deferral.is_some(),
            deferral: create.deferral.unwrap_or_default(),
            is_enabled: true,
            name,
            function,
            is_before,
            is_for_each_row,
        });
        table.triggers.sort_by(|a, b| a.name.cmp(&b.name));
        self.executor.await_access(&table).await?;
        self.put_table(table).await
    }

    pub(super) async fn drop_triggers(
        &mut self,
        table: &Table,
        is_meant: impl Fn(&Trigger) -> bool,
    ) -> Flow<()> {
        let mut table = table.clone();
        table.triggers.retain(|trigger| !is_meant(trigger));
        self.executor.await_access(&table).await?;
        self.put_table(table).await
    }

    pub(super) async fn drop_triggers_of(&mut self, gone: &Routine, cascade: bool) -> Flow<()> {
        let is_meant =
            |trigger: &Trigger| gone.parameters.is_empty() && trigger.function == gone.name;
        for user in self.catalog().dependents(&gone.name).cloned().collect::<Vec<_>>() {
            let Object::Table(table) = user else { continue };
            match table.triggers.iter().find(|trigger| is_meant(trigger)) {
                Some(_) if cascade => self.drop_triggers(&table, is_meant).await?,
                Some(trigger) => {
                    let dependent = format!("trigger {} on table {}", trigger.name, table.name);
                    return Err(depended_on(&format!("function {}", gone.name), &dependent).into());
                }
                None => {}
            }
        }
        Ok(())
    }

    pub(super) async fn set_constraints(
        &mut self,
        names: &[String],
        is_deferred: bool,
    ) -> Flow<()> {
        for name in names {
            for oid in deferrables_named(self.catalog(), name)? {
                self.executor.work.attempt.deferred.set_mode(Some(oid), is_deferred);
            }
        }
        if names.is_empty() {
            self.executor.work.attempt.deferred.set_mode(None, is_deferred);
        }
        self.changer().discharge_deferred(false).await
    }
}
