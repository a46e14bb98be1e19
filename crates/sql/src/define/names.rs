//! Turns the names in a definition into the catalog's keys, before anything else looks at it.
//!
//! Texts that are to be stored get the schemas of what they name written into them, so that they
//! mean the same under any search path.

use std::sync::Arc;

use conclave_syntax::Referent;
use conclave_syntax::ast::*;
use conclave_value::Result;

use crate::bind::{Trace, Use, trace_condition, trace_query};
use crate::catalog::{Catalog, Routine, beside, is_temporary, schema_name, spell_fully};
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

    /// Enough for a check, an index or a generated column, which may call no user's function.
    fn formula<T>(&self, source: &mut Sourced<T>) -> Result<()> {
        self.0.respell(&source.text, spell_fully).map(|text| source.text = text)
    }

    fn text<T>(&self, source: &mut Sourced<T>) -> Result<()> {
        self.text_by(source, |text| trace_query(self.0, &format!("SELECT {text}\n")))
    }

    /// `trace` binds it, in case its calls cannot be told from their names.
    fn text_by<T>(
        &self,
        source: &mut Sourced<T>,
        trace: impl Fn(&str) -> Result<Trace>,
    ) -> Result<()> {
        let references = conclave_syntax::references(&source.text)?;
        let is_unclear =
            |referent, name: &str| referent == Referent::Function && self.is_unclear(name);
        let Some((_, unclear)) = references.iter().find(|it| is_unclear(it.0, &it.1)) else {
            return self.formula(source);
        };
        let meant = trace(&source.text)?.meaning;
        let is_called = |it: &&Arc<Routine>| meant.uses.contains(&Use::Routine(it.oid));
        let text = conclave_syntax::rewrite(&source.text, |referent, name| {
            if !is_unclear(referent, name) {
                return self.0.respelt(referent, name, spell_fully);
            }
            let mut forms = self.0.visible_routines(name).into_iter();
            forms
                .find(|it| is_called(it) && !self.0.is_hidden(it, name))
                .map(|it| spell_fully(&it.name))
        })?;
        // Every call by one name has been given the same schema.
        if !trace(&text).is_ok_and(|it| it.meaning.uses == meant.uses) {
            unsupported!("storing calls of {unclear} in several schemas, without their schemas,");
        }
        source.text = text;
        Ok(())
    }

    /// Whether only a call's arguments tell which schema this name of a function means.
    fn is_unclear(&self, name: &str) -> bool {
        let forms = self.0.visible_routines(name);
        let home = |it: &Routine| (!self.0.is_hidden(it, name)).then(|| it.name.clone());
        forms.iter().any(|it| home(it) != home(forms[0]))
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
                parts.chain(&mut create.predicate).try_for_each(|part| self.formula(part))?;
            }
            CreateView { name, query, .. } => {
                self.place(name)?;
                self.text_by(query, |text| trace_query(self.0, text))?
            }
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
                let trace =
                    |text: &str| trace_condition(self.0, self.0.table(&create.table)?, text);
                create.condition.iter_mut().try_for_each(|it| self.text_by(it, trace))?;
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
            DomainAction::SetDefault(Some(it)) => self.text(it),
            DomainAction::AddCheck { condition, .. } => self.formula(condition),
            _ => Ok(()),
        }
    }

    fn options(&self, options: &mut SequenceOptions) -> Result<()> {
        options.owner.iter_mut().flatten().for_each(|(table, _)| self.old(table));
        options.name.iter_mut().try_for_each(|name| self.place(name))
    }

    fn column(&self, column: &mut ColumnDefinition) -> Result<()> {
        match &mut column.default {
            Some(ColumnDefault::Expr(value)) => self.text(value),
            Some(ColumnDefault::Generated(value)) => self.formula(value),
            Some(ColumnDefault::Identity { options, .. }) => self.options(options),
            _ => Ok(()),
        }
    }

    fn constraint(&self, constraint: &mut Constraint, table: &str) -> Result<()> {
        match &mut constraint.kind {
            ConstraintKind::Check(condition) => self.formula(condition)?,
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
