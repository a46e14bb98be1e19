//! What can be said of an object without changing what it does: its comment, its name, its schema.

use std::sync::Arc;

use conclave_plan::catalog::*;
use conclave_plan::stop::{Flow, error, fail, unsupported};
use conclave_plan::system;
use conclave_syntax::ast::{
    AlterAction, AlterTable, ObjectKind, ObjectName, qualified, unqualified,
};

use super::Definer;
use super::drop::find_object;
use super::triggers::find_trigger;

impl Definer<'_, '_> {
    /// The system table that lists the object, its oid there, and the number of its column.
    fn address(&self, kind: ObjectKind, name: &ObjectName) -> Flow<(&'static str, Oid, usize)> {
        let Some(table) = &name.table else {
            if (kind, &*name.name) == (ObjectKind::Schema, PUBLIC) {
                return Ok(("pg_namespace", system::PUBLIC_OID, 0));
            }
            return Ok(match find_object(self.catalog(), kind, name)? {
                Object::Table(table) if kind == ObjectKind::Index => {
                    let path =
                        table.paths().find(|&path| table.name_of(path) == unqualified(&name.name));
                    ("pg_class", table.oid_of(path.expect("it was found by that")), 0)
                }
                Object::Type(base) => ("pg_type", base.oid(), 0),
                Object::Domain(domain) => ("pg_type", domain.declared().oid(), 0),
                Object::Routine(routine) => ("pg_proc", routine.oid, 0),
                Object::Schema(schema) => ("pg_namespace", schema.oid, 0),
                Object::Role(role) => ("pg_authid", role.oid, 0),
                relation => ("pg_class", relation.oid(), 0),
            });
        };
        let name = &name.name;
        if let (ObjectKind::Column, Object::View(view)) = (kind, self.catalog().relation(table)?) {
            let position = view.columns.iter().position(|column| column.name == *name);
            let missing = || {
                error!(UNDEFINED_COLUMN, "column \"{name}\" of relation \"{table}\" does not exist")
            };
            return Ok(("pg_class", view.oid, position.ok_or_else(missing)? + 1));
        }
        let table = self.catalog().table(table)?;
        Ok(match kind {
            ObjectKind::Column => ("pg_class", table.oid, table.column(name)? + 1),
            ObjectKind::Trigger => ("pg_trigger", find_trigger(table, name)?.oid, 0),
            _ => match system::constraints(table).find(|it| it.name == name) {
                Some(constraint) => ("pg_constraint", constraint.oid, 0),
                None => fail!(
                    UNDEFINED_OBJECT,
                    "constraint \"{name}\" for table \"{}\" does not exist",
                    table.name
                ),
            },
        })
    }

    pub(super) async fn comment(
        &mut self,
        kind: ObjectKind,
        name: &ObjectName,
        text: Option<&str>,
    ) -> Flow<()> {
        let (class, oid, column) = self.address(kind, name)?;
        let comment = text.filter(|text| !text.is_empty()).map(|text| {
            Object::Comment(Arc::new(Comment {
                oid,
                column,
                class: system::oid_of(class),
                text: text.to_owned(),
                author: self.executor.rights().role().map(|it| it.name.clone()),
            }))
        });
        match (comment, self.catalog().object(&ObjectKey::Comment(oid, column)).cloned()) {
            (Some(new), _) => self.executor.put_object(new).await,
            (None, Some(old)) => self.executor.work.remove_object(&old).await,
            (None, None) => Ok(()),
        }
    }

    /// As in PostgreSQL, a table takes its indexes and its sequences along.
    pub(super) async fn set_schema(
        &mut self,
        (kind, object): (ObjectKind, &ObjectName),
        schema: &str,
        if_exists: bool,
    ) -> Flow<()> {
        let from = &object.name;
        let found = match (kind, self.catalog().relation(from)) {
            (ObjectKind::Table, Ok(it @ (Object::View(_) | Object::Sequence(_)))) => it.clone(),
            _ => match find_object(self.catalog(), kind, object) {
                Ok(found) => found,
                Err(error) => return self.excuse(error, if_exists),
            },
        };
        if schema.starts_with("pg_") || is_temporary(schema_name(from)) {
            unsupported!("moving an object into or out of a temporary schema, or the catalog's,");
        }
        let to = self.catalog().place(&qualified(schema, unqualified(from)))?;
        let kind = match &found {
            _ if to == *from => return Ok(()),
            Object::Routine(_) => return self.rename_routine((kind, object), &to).await,
            Object::Sequence(it) if it.owner.is_some() => {
                fail!(FEATURE_NOT_SUPPORTED, "cannot move an owned sequence into another schema")
            }
            Object::Table(_) => {
                let (name, actions) = (from.clone(), vec![AlterAction::Rename(to.clone())]);
                self.alter_table(&AlterTable { name, if_exists, actions, says_view: false })
                    .await?;
                for sequence in self.sequences_of(&to, |_| true) {
                    let name = key_in(schema, unqualified(&sequence.name));
                    if name != sequence.name {
                        self.rename(ObjectKind::Sequence, &sequence.name, &name, false).await?;
                    }
                }
                return Ok(());
            }
            Object::View(_) => ObjectKind::View,
            Object::Sequence(_) => ObjectKind::Sequence,
            Object::Type(_) => ObjectKind::Type,
            other => unsupported!("moving {} to another schema", other.title()),
        };
        self.rename(kind, from, &to, false).await
    }

    /// `from` and `to` are keys.
    pub(super) async fn rename(
        &mut self,
        kind: ObjectKind,
        from: &str,
        to: &str,
        if_exists: bool,
    ) -> Flow<()> {
        let wanted = ObjectName {
            name: from.to_owned(),
            arguments: None,
            may_list_outputs: false,
            table: None,
        };
        let before = self.executor.work.attempt.catalog.clone();
        let old = match find_object(self.catalog(), kind, &wanted) {
            Ok(Object::Table(table)) => {
                let part = table.find_index(unqualified(from)).expect("it was found by that");
                return self.rename_part(&table, part, unqualified(to)).await;
            }
            Ok(Object::Sequence(sequence)) => sequence,
            Ok(Object::Type(old)) => return self.types().rename_type(old, to).await,
            Ok(Object::View(old))
                if self.catalog().dependents(from).all(|it| {
                    matches!(it, Object::View(_)) || !it.prerequisites().contains(&from)
                }) =>
            {
                let name = to.to_owned();
                self.claim_name(&name, false)?;
                self.executor.work.remove_object(&Object::View(old.clone())).await?;
                self.executor
                    .put_object(Object::View(Arc::new(View {
                        name: name.clone(),
                        ..View::clone(&old)
                    })))
                    .await?;
                return self.follow_rename(&before, from, &name).await;
            }
            Ok(other) => unsupported!("renaming {}", other.title()),
            Err(error) => return self.excuse(error, if_exists),
        };
        let name = to.to_owned();
        self.claim_name(&name, false)?;
        self.executor.work.remove_object(&Object::Sequence(old.clone())).await?;
        self.executor
            .put_object(Object::Sequence(Arc::new(Sequence {
                name: name.clone(),
                ..Sequence::clone(&old)
            })))
            .await?;
        self.follow_rename(&before, from, &name).await
    }
}
