//! Who may run which definition (invariant 18).
//!
//! What [`Definer::authorize_definition`] does not know is the administrator's. A name that means nothing passes, and is
//! left to the statement. As in PostgreSQL, the owner of an object may drop whatever depends on it, whoever owns that.

use std::collections::BTreeSet;

use conclave_plan::catalog::*;
use conclave_plan::stop::{Flow, error, fail, unsupported};
use conclave_runtime::Bug;
use conclave_syntax::ast::{
    self, AccessStatement, AlterAction, ConstraintKind, ExtensionStatement, ObjectKind, ObjectName,
    Privilege, ReferentialAction, Statement,
};

use super::Definer;
use super::drop::find_object;

impl Definer<'_, '_> {
    /// For a statement whose names are keys.
    pub(super) fn authorize_definition(&self, statement: &Statement) -> Flow<()> {
        use Statement::*;
        if !self.executor.rights().are_limited() {
            return Ok(());
        }
        match statement {
            // These judge each object that they meet.
            Truncate { .. } | AlterRole { .. } | Grant(_) | Revoke(_) => Ok(()),
            _ if self.executor.work.transaction.level() < conclave_types::Level::V0_6 => {
                self.require_administrator()
            }
            Access(it) if !matches!(**it, AccessStatement::SetDatabaseOwner { .. }) => Ok(()),
            CreateTable(create) | CreateTableAs { table: create, .. } => {
                self.require_creation_of(&create.name)?;
                create.likenesses.iter().try_for_each(|it| self.authorize_likeness(&it.table))?;
                self.authorize_references(&create.constraints)
            }
            AlterTable(alter) => {
                self.require_owner_of_relation(&alter.name)?;
                alter.actions.iter().try_for_each(|action| match action {
                    AlterAction::AddColumn { column, constraints, .. } => {
                        // It runs before `authorize_names` can see it.
                        if let Some(ast::ColumnDefault::Expr(default)) = &column.default {
                            let names = names_in(&default.text);
                            names.iter().try_for_each(|it| self.authorize_written(it))?;
                        }
                        self.authorize_references(constraints)
                    }
                    AlterAction::AddConstraint(it) => {
                        self.authorize_references(std::slice::from_ref(it))
                    }
                    _ => Ok(()),
                })
            }
            CreateIndex(create) => {
                self.require_owner_of_relation(&create.table)?;
                self.require_creation_of(&create.table)
            }
            CreateSequence { name, options, .. } | AlterSequence { name, options, .. } => {
                // Another's table is refused as in PostgreSQL, since the two must have one owner.
                let tables = options
                    .owner
                    .iter()
                    .flatten()
                    .filter_map(|it| self.catalog().relation(&it.0).ok());
                tables
                    .filter(|it| self.executor.rights().include(it.owner()))
                    .try_for_each(|it| self.require_owner(it))?;
                match statement {
                    CreateSequence { .. } => self.require_creation_of(name),
                    _ => self.require_owner_of_relation(name),
                }
            }
            // Whoever replaces one must also own it.
            CreateView { name, .. } | CreateType { name, .. } => self.require_creation_of(name),
            CreateRoutine(create) => self.require_creation_of(&create.name),
            AddLabel(ast::AddLabel { name, .. })
            | AlterType { name, .. }
            | AlterDomain { name, .. }
            | Rename { from: name, .. } => self.require_owner_of_relation(name),
            CreateTrigger(create) => self.authorize_trigger(create),
            CreateSchema { .. } => self.require_on_database(Privilege::Create),
            Extension(it) => self.authorize_extension(it),
            Comment { kind, object, .. }
            | SetOwner { kind, object, .. }
            | AlterRoutine { kind, object, .. }
            | RenameRoutine { kind, object, .. }
            | SetSchema { kind, object, .. } => {
                self.subject(*kind, object)?.map_or(Ok(()), |it| self.require_owner(&it))
            }
            Drop(drop) => self.authorize_drop(drop),
            _ => self.require_administrator(),
        }
    }

    fn authorize_likeness(&self, source: &str) -> Flow<()> {
        self.executor.authorize_naming(source)?;
        self.catalog()
            .relation(source)
            .map_or(Ok(()), |it| self.executor.authorize(it, Privilege::Select))
    }

    fn authorize_extension(&self, statement: &ExtensionStatement) -> Flow<()> {
        match statement {
            ExtensionStatement::Create { name, .. }
                if name == PLPGSQL || self.catalog().created_extension(name).is_some() =>
            {
                Ok(())
            }
            ExtensionStatement::Create { name, .. } if name != STATEMENT_STATISTICS => {
                self.require_on_database(Privilege::Create)
            }
            ExtensionStatement::Comment { .. } => Ok(()),
            _ => self.require_administrator(),
        }
    }

    /// The owner of a schema may drop what is in it.
    fn authorize_drop(&self, drop: &ast::DropStatement) -> Flow<()> {
        drop.objects.iter().try_for_each(|name| {
            let Some(object) = self.subject(drop.kind, name)? else { return Ok(()) };
            let schema = self.catalog().guard_of_schema(schema_name(object.name()));
            let has_schema = !matches!(drop.kind, ObjectKind::Schema | ObjectKind::Trigger)
                && schema.is_some_and(|it| self.owns(&it));
            if has_schema { Ok(()) } else { self.require_owner(&object) }
        })
    }

    /// The object whose owner may change what is named, if there is one.
    fn subject(&self, kind: ObjectKind, name: &ObjectName) -> Flow<Option<Object>> {
        use ObjectKind::*;
        let key = name.table.as_ref().unwrap_or(&name.name);
        if kind != Schema {
            self.executor.authorize_naming(key)?;
        }
        match kind {
            Role => self.require_administrator().map(|()| None),
            Schema => Ok(self.catalog().guard_of_schema(key)),
            Function | Procedure | Routine => Ok(find_object(self.catalog(), kind, name).ok()),
            _ => Ok(self.relation_or_indexed(key)),
        }
    }

    fn relation_or_indexed(&self, key: &str) -> Option<Object> {
        let indexed = || self.catalog().index(key).cloned().map(Object::Table);
        self.catalog().relation(key).ok().cloned().or_else(indexed)
    }

    /// A trigger runs with the rights of whoever changes its table, and for as long as it likes. `GRANT ALL` must not allow that.
    fn authorize_trigger(&self, create: &ast::CreateTrigger) -> Flow<()> {
        self.require_owner_of_relation(&create.table)?;
        self.executor.authorize_naming(&create.function)?;
        let function = self.catalog().trigger_function(&create.function).cloned();
        function
            .map_or(Ok(()), |it| self.executor.authorize(&Object::Routine(it), Privilege::Execute))
    }

    /// Must precede the check of the rows, which tells what keys the parent has.
    fn authorize_references(&self, constraints: &[ast::Constraint]) -> Flow<()> {
        for constraint in constraints {
            let ConstraintKind::ForeignKey(key) = &constraint.kind else { continue };
            let Ok(parent) = self.catalog().table(&key.parent) else { continue };
            let object = Object::Table(parent.clone());
            self.executor.authorize_naming(&key.parent)?;
            let named = parent.distinct_columns(&key.parent_columns)?;
            for &column in if named.is_empty() { &parent.key } else { &named } {
                self.executor.authorize_on(&object, Privilege::References, Part::Column(column))?;
            }
            // It would fire the child's triggers within the payments of those who change the parent.
            let acts =
                |it| !matches!(it, ReferentialAction::NoAction | ReferentialAction::Restrict);
            if (acts(key.on_delete) || acts(key.on_update)) && !self.owns(&object) {
                unsupported!("a role's foreign key with an action on another owner's table");
            }
        }
        Ok(())
    }

    /// Judges what the statement has made of `before`: every new name takes `CREATE` on its schema. And since stored text
    /// looks into any schema, whoever writes it must be allowed to.
    pub(super) fn authorize_names(&self, before: &Catalog) -> Flow<()> {
        if !self.executor.rights().are_limited() {
            return Ok(());
        }
        let own_names = |object: &Object| {
            let indexes = if let Object::Table(it) = object { Some(it.index_keys()) } else { None };
            BTreeSet::from_iter(indexes.into_iter().flatten().chain([object.name().to_owned()]))
        };
        for object in self.catalog().objects_changed_since(before) {
            if matches!(object, Object::Schema(_)) {
                continue;
            }
            let old = before.owner_of(object.oid());
            let names = old.map(own_names).unwrap_or_default();
            own_names(&object)
                .difference(&names)
                .try_for_each(|it| self.require_creation_of(it))?;
            if self.owns(&object) {
                let known = old.map(Object::written_names).unwrap_or_default();
                object
                    .written_names()
                    .difference(&known)
                    .try_for_each(|it| self.authorize_written(it))?;
            }
        }
        Ok(())
    }

    /// For a name in a stored text. The key of what is built in looks like one of `public`.
    fn authorize_written(&self, key: &str) -> Flow<()> {
        let catalog = self.catalog();
        let is_free = schema_name(key) == PUBLIC
            && (catalog.closed_public().is_none()
                || !catalog.is_name_taken(key) && catalog.overloads(key).is_empty());
        if is_free { Ok(()) } else { self.executor.authorize_naming(key) }
    }

    pub(super) fn require_administrator(&self) -> Flow<()> {
        if self.executor.rights().are_limited() {
            fail!(INSUFFICIENT_PRIVILEGE, "permission denied: only an administrator may do this");
        }
        Ok(())
    }

    pub(super) fn owns(&self, object: &Object) -> bool {
        self.executor.has_right(|rights, catalog| {
            !rights.are_limited() || rights.own(catalog, self.executor.counterpart(object, catalog))
        })
    }

    pub(super) fn require_owner(&self, object: &Object) -> Flow<()> {
        if self.owns(object) || self.executor.engine.runtime().planted(Bug("AnyRoleOwns")) {
            return Ok(());
        }
        let refusal = error!(INSUFFICIENT_PRIVILEGE, "must be owner of {}", object.title());
        Err(match self.executor.rights().include(object.owner()) {
            true => refusal.with_hint(
                "It was given before the upgrade to 0.6. An administrator must repeat OWNER TO.",
            ),
            false => refusal,
        }
        .into())
    }

    pub(super) fn require_owner_of_relation(&self, key: &str) -> Flow<()> {
        self.executor.authorize_naming(key)?;
        self.relation_or_indexed(key).map_or(Ok(()), |it| self.require_owner(&it))
    }

    /// `role` is absent for the administrator.
    pub(super) fn require_membership(&self, role: Option<&str>) -> Flow<()> {
        if !self.executor.has_right(|rights, _| rights.may_become(role)) {
            let name = role.unwrap_or(&self.executor.engine.settings().administrator);
            fail!(INSUFFICIENT_PRIVILEGE, "must be member of role \"{name}\"");
        }
        Ok(())
    }

    pub(super) fn require_creation_of(&self, key: &str) -> Flow<()> {
        let schema = schema_name(key);
        if is_temporary(schema) || schema == ast::TEMPORARY {
            return self.require_on_database(Privilege::Temporary);
        } else if !self.executor.has_right(|rights, catalog| rights.may_create_in(catalog, schema))
        {
            fail!(INSUFFICIENT_PRIVILEGE, "permission denied for schema {schema}");
        }
        Ok(())
    }

    pub(super) fn require_on_database(&self, privilege: Privilege) -> Flow<()> {
        if !self.executor.has_right(|rights, catalog| rights.allow_on_database(catalog, privilege))
        {
            let name = self.executor.engine.database_name_in(self.catalog());
            let what = if privilege == Privilege::Temporary {
                "to create temporary tables in"
            } else {
                "for"
            };
            fail!(INSUFFICIENT_PRIVILEGE, "permission denied {what} database \"{name}\"");
        }
        Ok(())
    }
}
