//! Turns the names in a definition into the catalog's keys, before anything else looks at it.
//!
//! Texts that are to be stored get the schemas of what they name written into them, so that they
//! mean the same under any search path.

use conclave_syntax::Referent;
use conclave_syntax::ast::*;
use conclave_value::Result;

use crate::catalog::{Catalog, beside, is_temporary, schema_name, spell_fully};
use crate::stop::unsupported;

struct Resolver<'c>(&'c Catalog);

pub(super) fn resolve_names(catalog: &Catalog, statement: &mut Statement) -> Result<()> {
    Resolver(catalog).statement(statement)
}

impl Resolver<'_> {
    fn old(&self, name: &mut String) {
        *name = self.0.resolve(name).into_owned();
    }

    fn place(&self, name: &mut String) -> Result<()> {
        self.0.place(name).map(|key| *name = key)
    }

    fn text<T>(&self, source: &mut Sourced<T>) -> Result<()> {
        // Only one schema can be written before a call.
        for (referent, name) in conclave_syntax::references(&source.text)? {
            if referent == Referent::Function
                && let forms = self.0.visible_routines(&name)
                && forms.iter().any(|it| it.name != forms[0].name)
            {
                unsupported!(
                    "storing a call of {name}, which has forms in several schemas, without its schema"
                );
            }
        }
        self.0.respell(&source.text, spell_fully).map(|text| source.text = text)
    }

    fn statement(&self, statement: &mut Statement) -> Result<()> {
        use Statement::*;
        match statement {
            CreateTable(create) | CreateTableAs { table: create, .. } => {
                self.place(&mut create.name)?;
                create.likenesses.iter_mut().for_each(|like| self.old(&mut like.table));
                create.columns.iter_mut().try_for_each(|column| self.column(column))?;
                create
                    .constraints
                    .iter_mut()
                    .try_for_each(|it| self.constraint(it, &create.name))?;
            }
            AlterTable(alter) => {
                self.old(&mut alter.name);
                alter.actions.iter_mut().try_for_each(|it| self.action(it, &alter.name))?;
            }
            CreateIndex(create) => {
                self.old(&mut create.table);
                let parts = create.columns.iter_mut().map(|column| &mut column.value);
                parts.chain(&mut create.predicate).try_for_each(|part| self.text(part))?;
            }
            CreateView { name, query, .. } => self.place(name).and_then(|()| self.text(query))?,
            CreateRoutine(create) => {
                self.place(&mut create.name)?;
                create
                    .parameters
                    .iter_mut()
                    .flat_map(|it| &mut it.default)
                    .try_for_each(|it| self.text(it))?;
            }
            CreateTrigger(create) => {
                self.old(&mut create.table);
                create.function = self.0.resolve_routine(&create.function).into_owned();
                create.condition.iter_mut().try_for_each(|it| self.text(it))?;
            }
            CreateType { name, definition: TypeDefinition::Domain(_, actions) } => {
                self.place(name)?;
                actions.iter_mut().try_for_each(|action| self.domain_action(action))?;
            }
            AlterDomain { name, action } => self.domain_action(action).map(|()| self.old(name))?,
            CreateType { name, .. } => self.place(name)?,
            CreateSequence { name, options, .. } => {
                self.place(name).and_then(|()| self.options(options))?
            }
            AlterSequence { name, options, .. } => {
                self.options(options).map(|()| self.old(name))?
            }
            AddLabel(self::AddLabel { name, .. }) | Rename { from: name, .. } => self.old(name),
            Comment { kind, object, .. } | SetOwner { kind, object, .. } => {
                self.object(*kind, object)
            }
            Drop(drop) => drop.objects.iter_mut().for_each(|object| self.object(drop.kind, object)),
            Grant(grant) | Revoke(grant) => grant
                .objects
                .iter_mut()
                .flatten()
                .for_each(|object| self.object(grant.kind, object)),
            Truncate { tables, .. } | Vacuum(tables) | Analyze(tables) | Lock(tables, _) => {
                tables.iter_mut().for_each(|table| self.old(table))
            }
            _ => {}
        }
        Ok(())
    }

    fn object(&self, kind: ObjectKind, object: &mut ObjectName) {
        use ObjectKind::*;
        match (kind, &mut object.table) {
            (_, Some(table)) => self.old(table),
            (Role | Schema, _) => {}
            (Function | Procedure | Routine, _) => {
                object.name = self.0.resolve_routine(&object.name).into_owned()
            }
            _ => self.old(&mut object.name),
        }
    }

    fn domain_action(&self, action: &mut DomainAction) -> Result<()> {
        match action {
            DomainAction::SetDefault(Some(it)) | DomainAction::AddCheck { condition: it, .. } => {
                self.text(it)
            }
            _ => Ok(()),
        }
    }

    fn options(&self, options: &mut SequenceOptions) -> Result<()> {
        options.owner.iter_mut().flatten().for_each(|(table, _)| self.old(table));
        options.name.iter_mut().try_for_each(|name| self.place(name))
    }

    fn column(&self, column: &mut ColumnDefinition) -> Result<()> {
        match &mut column.default {
            Some(ColumnDefault::Expr(value) | ColumnDefault::Generated(value)) => self.text(value),
            Some(ColumnDefault::Identity { options, .. }) => self.options(options),
            _ => Ok(()),
        }
    }

    fn constraint(&self, constraint: &mut Constraint, table: &str) -> Result<()> {
        match &mut constraint.kind {
            ConstraintKind::Check(condition) => self.text(condition)?,
            // A table that is being created may refer to itself.
            ConstraintKind::ForeignKey(key)
                if self.0.place(&key.parent).is_ok_and(|it| it == table)
                    || (is_temporary(schema_name(table)) && key.parent == unqualified(table)) =>
            {
                table.clone_into(&mut key.parent)
            }
            ConstraintKind::ForeignKey(key) => self.old(&mut key.parent),
            ConstraintKind::PrimaryKey(_) | ConstraintKind::Unique(_) => {}
        }
        Ok(())
    }

    fn action(&self, action: &mut AlterAction, table: &str) -> Result<()> {
        match action {
            AlterAction::AddColumn { column, constraints, .. } => {
                self.column(column)?;
                constraints.iter_mut().try_for_each(|it| self.constraint(it, table))?;
            }
            AlterAction::AddConstraint(constraint) => self.constraint(constraint, table)?,
            AlterAction::SetDefault { default: Some(value), .. } => self.text(value)?,
            AlterAction::AddIdentity { options, .. } => self.options(options)?,
            AlterAction::Rename(name) => *name = beside(table, name).into_owned(),
            _ => {}
        }
        Ok(())
    }
}
