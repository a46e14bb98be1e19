//! `ALTER TABLE`.

use std::sync::Arc;

use conclave_plan::bind::{Authorized, bind_defaults, validate_default};
use conclave_plan::catalog::*;
use conclave_plan::stop::{Flow, Stop, fail};
use conclave_syntax::ast;
use conclave_syntax::ast::{AlterAction, ConstraintKind, ObjectKind};
use conclave_value::Value;

use super::Definer;
use super::columns::no_constraint;
use super::drop::depended_on;
use super::meanings::Fate;
use super::retype::Retype;
use super::table::{append_constraint, bind_generated};
use crate::executor::Frame;
use crate::large::bulk_transaction::Filler;

/// The actions of one statement are taken in this order, as in PostgreSQL, however they are written.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Pass {
    Drops,
    Types,
    /// Of the columns that a `USING` reads.
    LateDrops,
    NewColumns,
    NotNull,
    Keys,
    OtherConstraints,
    Rest,
}

impl Pass {
    fn of(action: &AlterAction, retypes: &[Retype]) -> Self {
        use AlterAction::*;
        match action {
            DropColumn { name, .. } if retypes.iter().any(|it| it.may_read(name)) => {
                Self::LateDrops
            }
            DropColumn { .. }
            | DropConstraint { .. }
            | DropIdentity { .. }
            | DropExpression { .. }
            | SetDefault { default: None, .. }
            | SetNotNull { not_null: false, .. } => Self::Drops,
            SetType { .. } => Self::Types,
            AddColumn { .. } => Self::NewColumns,
            SetNotNull { .. } => Self::NotNull,
            AdoptIndex { .. }
            | AddConstraint(ast::Constraint {
                kind: ConstraintKind::PrimaryKey(_) | ConstraintKind::Unique { .. },
                ..
            }) => Self::Keys,
            AddConstraint(_) | SetDefault { .. } | AddIdentity { .. } => Self::OtherConstraints,
            _ => Self::Rest,
        }
    }
}

impl Definer<'_, '_> {
    pub(super) async fn alter_table(&mut self, alter: &ast::AlterTable) -> Flow<()> {
        if let (Err(error), false) =
            (self.catalog().table(&alter.name), self.catalog().is_name_taken(&alter.name))
        {
            return self.excuse(error, alter.if_exists);
        }
        // `ALTER TABLE` renames any relation.
        let kind = match self.catalog().relation(&alter.name) {
            Ok(Object::Sequence(_)) => Some(ObjectKind::Sequence),
            Ok(Object::View(_)) => Some(ObjectKind::View),
            other => other.is_err().then_some(ObjectKind::Index),
        };
        match (kind, &alter.actions[..]) {
            (Some(kind), [AlterAction::Rename(to)]) => {
                return self.rename(kind, &alter.name, to, false).await;
            }
            (_, [AlterAction::RenameColumn { from, to }])
                if let Ok(Object::View(view)) = self.catalog().relation(&alter.name) =>
            {
                let view = View::clone(view);
                return self.types().rename_view_column(view, from, to).await;
            }
            (Some(ObjectKind::View), [AlterAction::SetDefault { .. }, ..]) => {
                conclave_plan::stop::unsupported!("changing a column of a view")
            }
            _ => {}
        }
        let retypes = Vec::from_iter(alter.actions.iter().filter_map(Retype::of));
        let mut actions = Vec::from_iter(&alter.actions);
        actions.sort_by_key(|action| Pass::of(action, &retypes));
        let is_one_step =
            |a: &&AlterAction, b: &&AlterAction| Retype::of(a).is_some() && Retype::of(b).is_some();
        for action in Vec::from_iter(actions.chunk_by(is_one_step).map(|step| step[0])) {
            let before = self.executor.work.attempt.catalog.clone();
            let old = before.table(&alter.name)?.clone();
            self.executor.await_access(&old).await?;
            self.changer().refuse_if_pending(&old)?;
            if !is_rename(action) {
                self.changer().refuse_if_unsettled(&old)?;
            }
            match action {
                AlterAction::SetType { .. } => {
                    Box::pin(self.begin_late_drops(alter)).await?;
                    let old = self.catalog().table(&alter.name)?.clone();
                    Box::pin(self.retype(&old, &retypes)).await?
                }
                _ => Box::pin(self.alter(&old, action)).await?,
            }
            let what = &format!("a part of table {}", old.name);
            let fate = match *action {
                AlterAction::DropColumn { cascade, .. }
                | AlterAction::DropConstraint { cascade, .. } => Fate::Drop { what, cascade },
                AlterAction::DropIdentity { .. } => Fate::Drop { what, cascade: false },
                _ => Fate::Refuse,
            };
            Box::pin(self.keep_meanings(&before, fate)).await?;
        }
        Ok(())
    }

    /// The columns that are to go and are still there lose their constraints and indexes.
    async fn begin_late_drops(&mut self, alter: &ast::AlterTable) -> Flow<()> {
        for action in &alter.actions {
            let table = self.catalog().table(&alter.name)?.clone();
            if let AlterAction::DropColumn { name, cascade, .. } = action
                && let Some(position) = table.find_column(name)
            {
                self.drop_parts_reading(&table, position, *cascade).await?;
            }
        }
        Ok(())
    }

    async fn alter(&mut self, old: &Arc<Table>, action: &AlterAction) -> Flow<()> {
        let mut new = Table::clone(old);
        match action {
            AlterAction::AddColumn { column, if_not_exists: true, .. }
                if let Err(error) = old.refuse_taken(&column.name) =>
            {
                self.excuse(error, true)
            }
            AlterAction::AddColumn { column, constraints, .. } => {
                self.add_column(old, column).await?;
                for constraint in constraints {
                    self.add_constraint(&self.catalog().table(&old.name)?.clone(), constraint)
                        .await?;
                }
                Ok(())
            }
            AlterAction::DropColumn { name, if_exists, cascade } => match old.column(name) {
                Ok(position) => self.drop_column(old, position, *cascade).await,
                Err(error) => self.excuse(error, *if_exists),
            },
            AlterAction::AddConstraint(constraint) => self.add_constraint(old, constraint).await,
            AlterAction::DropConstraint { name, if_exists, cascade } => {
                match old.find_constraint(name) {
                    Some(part) => {
                        // A key that is added again `NOT VALID` would not check those rows.
                        self.changer().refuse_if_deferred(old, |it| it == part)?;
                        self.drop_named_part(old, part, *cascade).await
                    }
                    None => self.excuse(no_constraint(old, name), *if_exists),
                }
            }
            AlterAction::SetDefault { column, default } => {
                let column = &mut new.columns[old.column(column)?];
                if let Some(ColumnDefault::Identity { .. } | ColumnDefault::Generated(_)) =
                    column.default
                {
                    fail!(
                        SYNTAX_ERROR,
                        "column \"{}\" is an identity or a generated column",
                        column.name
                    );
                }
                column.default =
                    default.as_ref().map(|value| ColumnDefault::Text(value.text.clone()));
                validate_default(self.catalog(), column, &self.executor.work.context)?;
                self.put_table(new).await
            }
            AlterAction::SetNotNull { column, not_null } => {
                self.set_not_null(old, column, *not_null).await
            }
            AlterAction::RenameColumn { from, to } => {
                old.refuse_taken(to)?;
                super::triggers::rename_in_conditions(&mut new, from, to)?;
                new.columns[old.column(from)?].name.clone_from(to);
                self.put_table(new).await
            }
            AlterAction::Rename(name) => self.rename_table(old, name).await,
            AlterAction::SetRetention(options) => Box::pin(self.set_retention(old, options)).await,
            AlterAction::ResetRetention => Box::pin(self.reset_retention(old)).await,
            _ => Box::pin(self.alter_rarer_part(old, action)).await,
        }
    }

    async fn set_not_null(&mut self, old: &Arc<Table>, name: &str, not_null: bool) -> Flow<()> {
        let mut new = Table::clone(old);
        let position = old.column(name)?;
        if !not_null && old.key.contains(&position) {
            fail!(INVALID_TABLE_DEFINITION, "column \"{name}\" is in a primary key");
        }
        if !not_null
            && matches!(old.columns[position].default, Some(ColumnDefault::Identity { .. }))
        {
            fail!(SYNTAX_ERROR, "column \"{name}\" is an identity column");
        }
        new.columns[position].not_null = not_null;
        if not_null {
            self.changer().put_verified(old, new).await
        } else {
            self.put_table(new).await
        }
    }

    pub(super) async fn put_table(&mut self, table: Table) -> Flow<()> {
        self.executor.put_object(Object::Table(Arc::new(table))).await
    }

    async fn add_column(
        &mut self,
        old: &Arc<Table>,
        definition: &ast::ColumnDefinition,
    ) -> Flow<()> {
        let mut new = Table::clone(old);
        self.append_column(&mut new, definition).await?;
        let width = new.columns.len();
        if new.columns[width - 1].formula().is_some() {
            bind_generated(&mut new, width - 1, &self.executor.work.context)?;
            return self.changer().rebuild(old, new, &[Path::Primary], None).await;
        }
        let column = new.columns.last_mut().expect("it was just added");
        let Authorized { mut bound, slot_count, uses } =
            bind_defaults(self.catalog(), [&*column], width)?.authorize(self.executor)?;
        let default = bound.remove(0);
        // The definition is written back afterwards, so no routine may change the schema meanwhile.
        let mut frame = Frame::new(&[], slot_count);
        frame.reads_tables = true;
        let missing = match default.is_volatile() {
            true => None,
            false => match self.executor.value(&default, &mut frame).await {
                // A domain objects to its value only if there is a row.
                Err(Stop::Error(_)) if column.declared.domain().is_some() => None,
                value => Some(value?),
            },
        };
        let Some(missing) = missing else {
            let calls_routines = !uses.routines.is_empty();
            let filler = Filler { values: vec![(width - 1, default)], slot_count, calls_routines };
            return self.changer().rebuild(old, new, &[Path::Primary], Some(filler)).await;
        };
        column.admit(&missing)?;
        self.executor.work.note_effect(&missing);
        column.missing = missing;
        if column.not_null && column.missing.is_null() {
            self.changer().put_verified(old, new).await
        } else {
            self.put_table(new).await
        }
    }

    pub(super) async fn add_constraint(
        &mut self,
        old: &Arc<Table>,
        constraint: &ast::Constraint,
    ) -> Flow<()> {
        let mut new = Table::clone(old);
        append_constraint(self.catalog(), &mut new, constraint, &self.executor.work.context)?;
        match &constraint.kind {
            ConstraintKind::PrimaryKey(_) => self.rekey(old, new).await,
            ConstraintKind::Unique { .. } => self.changer().add_index(old, new).await,
            _ if constraint.is_unproven => self.put_table(new).await,
            ConstraintKind::Check(_) => self.changer().put_verified(old, new).await,
            ConstraintKind::ForeignKey(_) => {
                let last = new.foreign_keys.len() - 1;
                self.put_with_verified_key(old, new, last).await
            }
        }
    }

    pub(super) async fn put_with_verified_key(
        &mut self,
        old: &Arc<Table>,
        new: Table,
        position: usize,
    ) -> Flow<()> {
        self.catalog().admit_retention(&new)?;
        let key = &new.foreign_keys[position];
        self.changer().verify_new_key(old, key).await?;
        self.put_table(new).await
    }

    /// Writes the table anew, under another primary key or none.
    async fn rekey(&mut self, old: &Arc<Table>, mut new: Table) -> Flow<()> {
        new.lay_out();
        self.changer().rebuild(old, new, &old.paths().collect::<Vec<_>>(), None).await
    }

    /// Of several equal unique keys, a foreign key goes with the one that it was made on.
    pub(super) async fn drop_named_part(
        &mut self,
        table: &Table,
        part: Oid,
        cascade: bool,
    ) -> Flow<()> {
        for referrer in self.catalog().referrers(table).to_vec() {
            let keys = keys_under(table, referrer.key());
            let Some(&path) = keys.iter().find(|&&it| table.oid_of(it) == part) else { continue };
            if keys.len() == 1 {
                self.drop_referrer(&referrer, table.name_of(path), cascade).await?;
            } else if cascade {
                conclave_plan::stop::unsupported!(
                    "CASCADE for one of two equal keys under a foreign key"
                );
            }
        }
        self.drop_part(&table.name, part, cascade).await
    }

    /// Drops the table's constraint or index that has this oid.
    pub(super) async fn drop_part(&mut self, table: &str, part: Oid, cascade: bool) -> Flow<()> {
        let mut old = self.catalog().table(table)?.clone();
        self.executor.await_access(&old).await?;
        if let Some(path) = old.path_of(part) {
            let columns = old.columns_of(path);
            let is_last = old.unique_paths().any(|own| own == path)
                && !old
                    .unique_paths()
                    .any(|other| other != path && old.columns_of(other) == columns);
            let referrers = self.catalog().referrers(&old).to_vec();
            for referrer in referrers
                .iter()
                .filter(|referrer| is_last && referrer.key().parent_columns == columns)
            {
                self.drop_referrer(referrer, old.name_of(path), cascade).await?;
            }
            old = self.catalog().table(table)?.clone();
        }
        let mut new = Table::clone(&old);
        if old.key_oid == part {
            (new.key, new.key_name) = Default::default();
            return self.rekey(&old, new).await;
        }
        for index in new.indexes.extract_if(.., |index| index.oid == part) {
            self.executor.work.transaction.drop_tree(index.tree)?;
        }
        new.checks.retain(|check| check.oid != part);
        new.foreign_keys.retain(|key| key.oid != part);
        self.put_table(new).await
    }

    /// Drops a foreign key that depends on `what`.
    pub(super) async fn drop_referrer(
        &mut self,
        referrer: &Referrer,
        what: &str,
        cascade: bool,
    ) -> Flow<()> {
        let name = &referrer.key().name;
        if !cascade {
            return Err(depended_on(
                what,
                &format!("constraint {name} on table {}", referrer.child.name),
            )
            .into());
        }
        let mut child = Table::clone(self.catalog().table(&referrer.child.name)?);
        self.executor.await_access(&child).await?;
        child.foreign_keys.retain(|key| key.oid != referrer.key().oid);
        self.put_table(child).await
    }

    pub(super) async fn drop_column(
        &mut self,
        old: &Arc<Table>,
        position: usize,
        cascade: bool,
    ) -> Flow<()> {
        if let Some((user, column)) = old.generated_from(position) {
            if !cascade {
                let what = format!("column {}", old.columns[position].name);
                return Err(depended_on(&what, &format!("column {}", column.name)).into());
            }
            Box::pin(self.drop_column(old, user, cascade)).await?;
            let rest = self.catalog().table(&old.name)?.clone();
            return Box::pin(self.drop_column(&rest, position, cascade)).await;
        }
        self.changer().refuse_if_pending(old)?;
        let names_it = |trigger: &Trigger| trigger.columns.contains(&position);
        match old.triggers.iter().find(|trigger| names_it(trigger)) {
            Some(_) if cascade => self.drop_triggers(old, names_it).await?,
            Some(trigger) => {
                let what = format!("column {}", old.columns[position].name);
                return Err(depended_on(&what, &format!("trigger {}", trigger.name)).into());
            }
            None => {}
        }
        self.drop_parts_reading(old, position, cascade).await?;
        for sequence in self.sequences_of(&old.name, |column| column == position) {
            self.remove(&Object::Sequence(sequence)).await?;
        }
        let key = ObjectKey::Comment(old.oid, position + 1);
        let comment = self.catalog().comments_on(old.oid).find(|it| it.key() == key).cloned();
        if let Some(comment) = comment {
            self.executor.work.remove_object(&comment).await?;
        }
        let mut new = Table::clone(self.catalog().table(&old.name)?);
        new.grants.forget_column(position);
        let column = &mut new.columns[position];
        (column.is_dropped, column.not_null, column.default, column.missing) =
            (true, false, None, Value::Null);
        self.put_table(new).await
    }

    async fn drop_parts_reading(
        &mut self,
        old: &Table,
        position: usize,
        cascade: bool,
    ) -> Flow<()> {
        let keys = old
            .foreign_keys
            .iter()
            .filter(|key| key.columns.contains(&position))
            .map(|key| key.oid);
        let checks = old.checks.iter().filter(|check| check.condition.reads(position));
        let reads = |path| {
            old.index(path).map_or(old.key.contains(&position), |it| {
                it.reads(position) || it.included.contains(&position)
            })
        };
        let paths = old.paths().filter(|&path| reads(path));
        let parts: Vec<_> = keys
            .chain(checks.map(|check| check.oid))
            .chain(paths.map(|path| old.oid_of(path)))
            .collect();
        for part in parts {
            self.drop_part(&old.name, part, cascade).await?;
        }
        Ok(())
    }

    async fn rename_table(&mut self, old: &Arc<Table>, name: &str) -> Flow<()> {
        self.claim_name(name, false)?;
        let before = self.executor.work.attempt.catalog.clone();
        // Its lockers know it by its name, which another table may get.
        self.executor.work.transaction.outwait_lockers_of(old.storage_id());
        let routines = Vec::from_iter(
            self.catalog()
                .dependents(&old.name)
                .filter(|it| {
                    matches!(it, Object::Routine(_)) && it.prerequisites().contains(&&*old.name)
                })
                .cloned(),
        );
        let referrers = self.catalog().referrers(old).iter().map(|referrer| referrer.child.clone());
        let tables: Vec<_> = referrers.chain([old.clone()]).collect();
        self.executor.work.remove_object(&Object::Table(old.clone())).await?;
        for table in tables {
            self.executor.await_access(&table).await?;
            let mut table = Table::clone(&table);
            let parents = table.foreign_keys.iter_mut().map(|key| &mut key.parent);
            parents
                .chain([&mut table.name])
                .filter(|own| **own == old.name)
                .for_each(|own| name.clone_into(own));
            self.put_table(table).await?;
        }
        for sequence in self.sequences_of(&old.name, |_| true) {
            let owner = sequence.owner.as_ref().map(|(_, column)| (name.to_owned(), *column));
            self.executor
                .put_object(Object::Sequence(Arc::new(Sequence {
                    owner,
                    ..Sequence::clone(&sequence)
                })))
                .await?;
        }
        let row = self.catalog().relation(name)?.own_type().expect("a table has one");
        for routine in routines {
            self.executor.put_object(routine.retyped(row)).await?;
        }
        self.follow_rename(&before, &old.name, name).await
    }
}

fn is_rename(action: &AlterAction) -> bool {
    use AlterAction::*;
    matches!(action, Rename(_) | RenameColumn { .. } | RenameConstraint { .. })
}

/// The unique keys that a foreign key may have been made on: the oldest on its columns if it named those, or
/// else the primary key. Which it did is not kept.
fn keys_under(parent: &Table, key: &ForeignKey) -> Vec<Path> {
    let fits =
        |&it: &Path| parent.columns_of(it) == key.parent_columns && parent.oid_of(it) < key.oid;
    let mut keys = Vec::from_iter(parent.unique_paths().filter(fits));
    let oldest = keys.iter().copied().min_by_key(|&it| parent.oid_of(it));
    keys.retain(|&it| it == Path::Primary || Some(it) == oldest);
    keys
}
