//! The rarer parts of `ALTER TABLE`: identities, and the names and validity of constraints.

use std::sync::Arc;

use conclave_plan::catalog::*;
use conclave_plan::stop::{Flow, error, fail, unsupported};
use conclave_syntax::ast;
use conclave_syntax::ast::{AlterAction, TypeName};
use conclave_value::{DeclaredType, Type};

use super::{Definer, invent_name};

pub(super) fn no_constraint(table: &Table, name: &str) -> conclave_value::SqlError {
    error!(UNDEFINED_OBJECT, "constraint \"{name}\" of relation \"{}\" does not exist", table.name)
}

impl Definer<'_, '_> {
    pub(super) fn column_type(&self, name: &str, declared: &TypeName) -> Flow<DeclaredType> {
        let declared =
            self.executor.without_impostors(None, |it| it.declared(declared), |_| &[])??;
        let element = declared.base.element().unwrap_or(declared.base);
        let definition = element.user().and_then(|user| self.catalog().relation(&user.name).ok());
        if declared.base.is_pseudo() || element.oid() == Type::Record.oid() {
            fail!(INVALID_TABLE_DEFINITION, "column \"{name}\" has pseudo-type {declared}");
        } else if element.is_reference()
            || matches!(definition, Some(Object::Table(_) | Object::View(_)))
        {
            unsupported!("a column of type {declared}");
        }
        Ok(declared)
    }

    pub(super) fn sequence_name(&self, table: &Table, column: &str) -> String {
        let is_taken = |name: &str| {
            self.catalog().is_name_taken(&beside(&table.name, name)) || table.has_index(name)
        };
        beside(&table.name, &invent_name(&[ast::unqualified(&table.name), column], "seq", is_taken))
            .into_owned()
    }

    pub(super) async fn alter_rarer_part(
        &mut self,
        old: &Arc<Table>,
        action: &AlterAction,
    ) -> Flow<()> {
        let mut new = Table::clone(old);
        match action {
            AlterAction::RenameConstraint { from, to } if from == to && old.has_constraint(to) => {
                fail!(DUPLICATE_OBJECT, "constraint \"{to}\" already exists")
            }
            AlterAction::RenameConstraint { from, to } => {
                let part = old.find_constraint(from).ok_or_else(|| no_constraint(old, from))?;
                return self.rename_part(old, part, to).await;
            }
            AlterAction::ValidateConstraint(name) => {
                if let Some(position) = new.foreign_keys.iter().position(|key| key.name == *name) {
                    new.foreign_keys[position].is_unproven = false;
                    return self.put_with_verified_key(old, new, position).await;
                }
                let check = new.checks.iter_mut().find(|check| check.name == *name);
                check.ok_or_else(|| no_constraint(old, name))?.is_unproven = false;
                return self.changer().put_verified(old, new).await;
            }
            AlterAction::AddIdentity { column, always, options } => {
                self.add_identity(&mut new, column, *always, options).await?
            }
            AlterAction::DropIdentity { column, if_exists } => {
                let Some(ColumnDefault::Identity { sequence, .. }) =
                    new.columns[old.column(column)?].default.take()
                else {
                    let error = error!(
                        OBJECT_NOT_IN_PREREQUISITE_STATE,
                        "column \"{column}\" is not an identity column"
                    );
                    return self.excuse(error, *if_exists);
                };
                self.remove(&self.catalog().relation(&sequence)?.clone()).await?;
            }
            AlterAction::DropExpression { column, if_exists } => {
                let default = new.columns[old.column(column)?].default.take();
                if !matches!(default, Some(ColumnDefault::Generated(_))) {
                    let error = error!(
                        OBJECT_NOT_IN_PREREQUISITE_STATE,
                        "column \"{column}\" is not a stored generated column"
                    );
                    return self.excuse(error, *if_exists);
                }
            }
            AlterAction::EnableTrigger { name, is_enabled } => {
                name.as_ref().map(|name| super::triggers::find_trigger(old, name)).transpose()?;
                let meant = new
                    .triggers
                    .iter_mut()
                    .filter(|it| name.as_ref().is_none_or(|name| it.name == *name));
                meant.for_each(|trigger| trigger.is_enabled = *is_enabled);
            }
            _ => return self.alter_rarest_part(old, action).await,
        }
        self.put_table(new).await
    }

    async fn alter_rarest_part(&mut self, old: &Arc<Table>, action: &AlterAction) -> Flow<()> {
        let mut new = Table::clone(old);
        match action {
            AlterAction::Tune(column) => {
                return Ok(column.iter().try_for_each(|it| old.column(it).map(drop))?);
            }
            AlterAction::ReplicaIdentity { is_full } => new.publishing.has_full_identity = *is_full,
            AlterAction::SetIdentity { column, always, options } => {
                let Some(ColumnDefault::Identity { sequence, always: own }) =
                    &mut new.columns[old.column(column)?].default
                else {
                    fail!(
                        OBJECT_NOT_IN_PREREQUISITE_STATE,
                        "column \"{column}\" is not an identity column"
                    );
                };
                *own = always.unwrap_or(*own);
                self.alter_sequence(sequence, false, options).await?;
            }
            AlterAction::SetRowSecurity(is_on) => new.has_row_security = *is_on,
            AlterAction::SetDeferral(name, deferral) => {
                match new.foreign_keys.iter_mut().find(|it| it.name == *name) {
                    Some(key) => key.deferral = *deferral,
                    None if old.has_constraint(name) => {
                        fail!(WRONG_OBJECT_TYPE, "constraint \"{name}\" is not a foreign key")
                    }
                    None => return Err(no_constraint(old, name).into()),
                }
            }
            AlterAction::AdoptIndex { name, index, is_primary } => {
                let part = match new.indexes.iter_mut().find(|it| it.name == *index) {
                    Some(it) if it.is_unique && it.is_plain() && !it.is_constraint => {
                        it.is_constraint = true;
                        it.oid
                    }
                    Some(_) => fail!(WRONG_OBJECT_TYPE, "\"{index}\" is not a plain unique index"),
                    None => fail!(UNDEFINED_OBJECT, "index \"{index}\" does not exist"),
                };
                if *is_primary {
                    // Rows lie in the order of their primary key, so the table is written anew all the same.
                    let adopted = new.indexes.remove(
                        new.indexes.iter().position(|it| it.oid == part).expect("it was found"),
                    );
                    let columns =
                        adopted.columns.iter().map(|&at| old.columns[at].name.clone()).collect();
                    let (interim, kind) =
                        (format!("key of {part}"), ast::ConstraintKind::PrimaryKey(columns));
                    Box::pin(self.add_constraint(
                        old,
                        &ast::Constraint { name: Some(interim), kind, is_unproven: false },
                    ))
                    .await?;
                    Box::pin(self.drop_part(&old.name, part, false)).await?;
                    let keyed = self.catalog().table(&old.name)?.clone();
                    return self.rename_part(&keyed, keyed.key_oid, name).await;
                } else if name != index {
                    return self.rename_part(&new, part, name).await;
                }
            }
            _ => unreachable!("`alter` knows the others"),
        }
        self.put_table(new).await
    }

    async fn add_identity(
        &mut self,
        table: &mut Table,
        name: &str,
        always: bool,
        options: &ast::SequenceOptions,
    ) -> Flow<()> {
        let position = table.column(name)?;
        let column = &table.columns[position];
        if !column.not_null || column.default.is_some() {
            fail!(
                OBJECT_NOT_IN_PREREQUISITE_STATE,
                "column \"{name}\" must be NOT NULL, and have no default"
            );
        }
        let sequence = options.name.clone().unwrap_or_else(|| self.sequence_name(table, name));
        let options = ast::SequenceOptions { base: Some(column.declared.base), ..options.clone() };
        self.create_sequence(&sequence, &options, Some((table.name.clone(), position))).await?;
        table.columns[position].default = Some(ColumnDefault::Identity { sequence, always });
        Ok(())
    }

    /// Renames a constraint or an index.
    pub(super) async fn rename_part(&mut self, old: &Table, part: Oid, to: &str) -> Flow<()> {
        if old.path_of(part).is_some() {
            self.claim_name(&beside(&old.name, to), false)?;
        }
        let mut new = old.clone();
        let names = [(new.key_oid, &mut new.key_name)]
            .into_iter()
            .chain(new.indexes.iter_mut().map(|it| (it.oid, &mut it.name)))
            .chain(new.checks.iter_mut().map(|it| (it.oid, &mut it.name)))
            .chain(new.foreign_keys.iter_mut().map(|it| (it.oid, &mut it.name)));
        names.filter(|(oid, _)| *oid == part).for_each(|(_, name)| to.clone_into(name));
        new.checks.sort_by(|a, b| a.name.cmp(&b.name));
        self.executor.await_access(old).await?;
        self.put_table(new).await?;
        match old.path_of(part) {
            Some(path) => {
                self.follow_rename(
                    &self.executor.work.attempt.catalog.clone(),
                    &beside(&old.name, old.name_of(path)),
                    &beside(&old.name, to),
                )
                .await
            }
            None => Ok(()),
        }
    }
}
