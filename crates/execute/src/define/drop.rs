//! `DROP`, and what depends on what.

use std::sync::Arc;

use conclave_plan::catalog::{Audience, Catalog, Object, PUBLIC, Routine, Securable, Table};
use conclave_plan::stop::{Flow, error, fail};
use conclave_syntax::ast;
use conclave_syntax::ast::{ObjectKind, ObjectName};
use conclave_value::{DeclaredType, Result, SqlError};

use super::Definer;
use super::meanings::Fate;
use super::types::contents_of;

pub(super) fn depended_on(what: &str, dependent: &str) -> SqlError {
    error!(DEPENDENT_OBJECTS_STILL_EXIST, "cannot drop {what} because other objects depend on it")
        .with_detail(format!("{dependent} depends on {what}"))
        .with_hint("Use DROP ... CASCADE to drop the dependent objects too.")
}

/// For a dependent that `CASCADE` cannot take along.
pub(super) fn refuse_to_drop(what: &str, dependent: &str, cascade: bool) -> SqlError {
    match cascade {
        true => SqlError::unsupported(format!("dropping {dependent} along with {what}")),
        false => depended_on(what, dependent),
    }
}

/// Those that have the arguments of `wanted`, if it lists any.
pub(super) fn routines_meant<'r>(
    catalog: &Catalog,
    routines: impl IntoIterator<Item = &'r Arc<Routine>>,
    wanted: &ObjectName,
) -> Result<Vec<&'r Arc<Routine>>> {
    let mut routines = Vec::from_iter(routines);
    if let Some(names) = &wanted.arguments {
        let types: Vec<_> = names.iter().map(|it| catalog.declared(it)).collect::<Result<_>>()?;
        let identity = |it: DeclaredType| (it.base, it.domain());
        routines.retain(|routine| {
            let fits = |with_outputs: bool| {
                let own =
                    routine.declared_parameters().filter(|(it, _)| it.is_input || with_outputs);
                own.map(|(_, it)| identity(it)).eq(types.iter().copied().map(identity))
            };
            fits(false) || wanted.may_list_outputs && routine.is_procedure && fits(true)
        });
    }
    Ok(routines)
}

/// Finds an object of this kind. An index is given as its table.
pub(super) fn find_object(
    catalog: &Catalog,
    kind: ObjectKind,
    wanted: &ObjectName,
) -> Result<Object> {
    let name = ast::unqualified(&wanted.name);
    find_own_object(catalog, kind, wanted).map_err(|error| match error.state {
        conclave_value::SqlState::UNDEFINED_FUNCTION if conclave_value::is_built_in(name) => {
            SqlError::unsupported(format_args!("changing the built-in function {name}"))
        }
        _ => error,
    })
}

/// The same, as if no function were built in.
fn find_own_object(catalog: &Catalog, kind: ObjectKind, wanted: &ObjectName) -> Result<Object> {
    let (name, noun) = (&wanted.name, format!("{kind:?}").to_lowercase());
    let object = match kind {
        ObjectKind::Role => catalog.role(name).cloned().map(Object::Role),
        ObjectKind::Schema => match catalog.schema(name) {
            None => fail!(INVALID_SCHEMA_NAME, "schema \"{name}\" does not exist"),
            found => found.cloned().map(Object::Schema),
        },
        ObjectKind::Type => catalog
            .relation(name)
            .ok()
            .filter(|it| matches!(it, Object::Type(_) | Object::Domain(_)))
            .cloned(),
        ObjectKind::Domain => match catalog.relation(name) {
            Ok(domain @ Object::Domain(_)) => Some(domain.clone()),
            Ok(_) => fail!(WRONG_OBJECT_TYPE, "\"{name}\" is not a domain"),
            Err(_) => None,
        },
        ObjectKind::Trigger => {
            let table = catalog.table(wanted.table.as_deref().unwrap_or_default())?;
            super::triggers::find_trigger(table, name)
                .map(|_| Some(Object::Table(table.clone())))?
        }
        ObjectKind::Index if catalog.relation(name).is_err() => {
            catalog.index(name).cloned().map(Object::Table)
        }
        ObjectKind::Function | ObjectKind::Procedure | ObjectKind::Routine => {
            let mut found = routines_meant(catalog, catalog.overloads(name), wanted)?.into_iter();
            match (found.next(), found.next()) {
                (None, _) => fail!(UNDEFINED_FUNCTION, "{noun} {name} does not exist"),
                (Some(_), Some(_)) => {
                    fail!(AMBIGUOUS_FUNCTION, "{noun} name \"{name}\" is not unique")
                }
                (Some(routine), None) if kind == ObjectKind::Routine || routine.kind() == noun => {
                    Some(Object::Routine(routine.clone()))
                }
                (Some(_), None) => fail!(WRONG_OBJECT_TYPE, "{name} is not a {noun}"),
            }
        }
        _ if !catalog.is_name_taken(name) => {
            fail!(UNDEFINED_TABLE, "{noun} \"{name}\" does not exist")
        }
        _ => match (kind, catalog.relation(name)?) {
            (ObjectKind::Table, object @ Object::Table(_))
            | (ObjectKind::View, object @ Object::View(_))
            | (ObjectKind::Sequence, object @ Object::Sequence(_)) => Some(object.clone()),
            _ => fail!(WRONG_OBJECT_TYPE, "\"{name}\" is not a {noun}"),
        },
    };
    object.ok_or_else(|| error!(UNDEFINED_OBJECT, "{noun} \"{name}\" does not exist"))
}

impl Definer<'_, '_> {
    pub(super) async fn drop_objects(
        &mut self,
        statement: &ast::DropStatement,
    ) -> Flow<&'static str> {
        let ast::DropStatement { kind, if_exists, cascade, .. } = *statement;
        let (mut dropped, before) = (Vec::new(), self.executor.work.attempt.catalog.clone());
        for wanted in &statement.objects {
            match find_own_object(self.catalog(), kind, wanted) {
                found if kind == ObjectKind::Schema && (found.is_ok() || wanted.name == PUBLIC) => {
                    self.remove_schema(&wanted.name, cascade, &mut dropped).await?
                }
                Ok(Object::Table(table)) if kind == ObjectKind::Trigger => {
                    self.drop_triggers(&table, |trigger| trigger.name == wanted.name).await?
                }
                Ok(Object::Table(table)) if kind == ObjectKind::Index => {
                    Box::pin(self.drop_index(&table, ast::unqualified(&wanted.name), cascade))
                        .await?;
                }
                Ok(Object::Routine(it))
                    if kind == ObjectKind::Function
                        && it.aggregate.is_some() != statement.says_aggregate =>
                {
                    fail!(
                        WRONG_OBJECT_TYPE,
                        "{} is {}an aggregate",
                        it.name,
                        if statement.says_aggregate { "not " } else { "" }
                    )
                }
                Ok(object) => {
                    self.remove(&object).await?;
                    dropped.push(object);
                }
                Err(mut error) if if_exists && error.message.ends_with("does not exist") => {
                    error.state = conclave_value::SqlState::SUCCESSFUL_COMPLETION;
                    self.excuse(error, true)?;
                }
                Err(error) => return Err(error.into()),
            }
        }
        // Only now, so that objects which depend on each other can go together.
        for object in &dropped {
            self.drop_dependents(object, cascade).await?;
        }
        let names = Vec::from_iter(statement.objects.iter().map(|it| &*it.name));
        let what = &format!("{} {}", format!("{kind:?}").to_lowercase(), names.join(", "));
        Box::pin(self.keep_meanings(&before, Fate::Drop { what, cascade })).await?;
        Ok(super::tags(kind)[1])
    }

    /// Adds what it removes to `dropped`, whose dependents are left to the caller. `public` is only emptied.
    pub(super) async fn remove_schema(
        &mut self,
        name: &str,
        cascade: bool,
        dropped: &mut Vec<Object>,
    ) -> Flow<()> {
        let contents = contents_of(self.catalog(), name);
        if let (Some(first), false) = (contents.first(), cascade) {
            return Err(depended_on(&format!("schema {name}"), &first.title()).into());
        }
        self.drop_extensions_in(name, cascade).await?;
        let oid = self.oid_of_schema(name).expect("it has been found");
        for defaults in self.catalog().default_privileges_in(oid) {
            self.executor.work.remove_object(&defaults).await?;
        }
        let schema = self.catalog().schema(name).cloned().map(Object::Schema);
        for object in contents.into_iter().chain(schema) {
            // A table takes its sequences along.
            if self.catalog().object(&object.key()).is_some() {
                self.remove(&object).await?;
                dropped.push(object);
            }
        }
        Ok(())
    }

    async fn drop_index(&mut self, table: &Table, name: &str, cascade: bool) -> Flow<()> {
        let part = table.find_index(name).expect("the table was found by it");
        if table.find_constraint(name) == Some(part) {
            fail!(
                DEPENDENT_OBJECTS_STILL_EXIST,
                "cannot drop index {name} because constraint {name} on table {} requires it",
                table.name
            );
        }
        self.drop_named_part(table, part, cascade).await
    }

    /// Takes an object out of the catalog with its trees, whatever depends on it.
    pub(super) async fn remove(&mut self, object: &Object) -> Flow<()> {
        match object {
            Object::Table(table) => {
                self.executor.locking().lock_to_remove(table).await?;
                self.executor.await_access(table).await?;
                self.changer().refuse_if_pending(table)?;
                self.changer().refuse_if_unsettled(table)?;
                table
                    .trees()
                    .try_for_each(|tree| self.executor.work.transaction.drop_tree(tree))?;
                for sequence in self.sequences_of(&table.name, |_| true) {
                    Box::pin(self.remove(&Object::Sequence(sequence))).await?;
                }
            }
            Object::Sequence(sequence) => {
                self.executor.drawing().lock_sequence(sequence).await?;
                self.executor.work.transaction.drop_tree(sequence.tree)?;
            }
            Object::Type(_) | Object::Domain(_) => {
                let unowned = self.catalog().initial_acl(Securable::Type(object.oid()));
                self.put_granted(Object::Acl(unowned.into())).await?;
            }
            _ => {}
        }
        self.executor.work.remove_object(object).await?;
        self.executor.work.drop_comments(object).await
    }

    /// Those that are not texts, which are left to [`Definer::keep_meanings`].
    pub(super) async fn drop_dependents(&mut self, object: &Object, cascade: bool) -> Flow<()> {
        let what = object.title();
        for aggregate in self.catalog().aggregates_using(object) {
            if !cascade {
                return Err(depended_on(&what, &aggregate.title()).into());
            }
            self.remove(&aggregate).await?;
        }
        match object {
            Object::Table(table) => {
                for referrer in self.catalog().referrers(table).to_vec() {
                    self.drop_referrer(&referrer, &what, cascade).await?;
                }
            }
            Object::Role(role) => {
                let current = self.executor.work.attempt.configuration.role.as_ref();
                if current.is_some_and(|it| *it.name == role.name) {
                    fail!(OBJECT_IN_USE, "current user cannot be dropped");
                }
                self.catalog().note_any_absent();
                if let Some(granted) = self.catalog().object_that_mentions(&role.name) {
                    let error = depended_on(&what, &format!("a privilege on {}", granted.title()));
                    return Err(error.with_hint("Revoke its privileges first.").into());
                }
                self.access().dismiss_members_of(&role.name).await?;
                for is_in_database in [false, true] {
                    self.access()
                        .drop_defaults(Audience { role: Some(role.oid), is_in_database })
                        .await?;
                }
            }
            Object::Domain(domain) => {
                Box::pin(self.types().drop_users_of_domain(domain, cascade)).await?
            }
            Object::Routine(routine) => self.drop_triggers_of(routine, cascade).await?,
            _ => {}
        }
        self.types().drop_users_of_type(object, cascade).await
    }
}
