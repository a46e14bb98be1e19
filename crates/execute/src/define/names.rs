//! Turns the names in a definition into the catalog's keys, before anything else looks at it.
//!
//! Texts that are to be stored get the schemas of what they name written into them, so that they
//! mean the same under any search path.

use std::cell::RefCell;
use std::collections::BTreeMap;

use conclave_plan::bind::{Trace, Use, trace_condition, trace_query};
use conclave_plan::catalog::{Catalog, Rights, Routine, beside, spell_fully};
use conclave_plan::stop::fail;
use conclave_syntax::Referent;
use conclave_syntax::ast::*;
use conclave_value::Result;

use super::drop::routines_meant;
use super::literals::mark_references;

struct Resolver<'c> {
    catalog: &'c Catalog,
    /// Whether the statement may name the temporary objects of other sessions.
    reaches_any_session: bool,
}

/// An administrator may drop what is another session's. `VACUUM` and `ANALYZE` do nothing to it.
pub(super) fn resolve_names(
    catalog: &Catalog,
    statement: &mut Statement,
    rights: Rights,
) -> Result<()> {
    let reaches_any_session = match statement {
        Statement::Drop(_) => !rights.are_limited(),
        _ => matches!(statement, Statement::Vacuum(_) | Statement::Analyze(_)),
    };
    Resolver { catalog, reaches_any_session }.statement(statement)
}

pub enum TextKind<'t> {
    Query,
    Default,
    /// Of a trigger on this table.
    Condition(&'t conclave_plan::catalog::Table),
}

/// `text` as a definition would store it.
pub fn resolve_text(catalog: &Catalog, text: &str, kind: TextKind) -> Result<String> {
    let resolver = Resolver { catalog, reaches_any_session: false };
    let source = &mut Sourced { tree: (), text: text.to_owned() };
    match kind {
        TextKind::Query => resolver.text_by(source, false, |text| trace_query(catalog, text)),
        TextKind::Default => resolver.text(source),
        TextKind::Condition(table) => {
            resolver.text_by(source, false, |text| trace_condition(catalog, table, text))
        }
    }?;
    Ok(std::mem::take(&mut source.text))
}

impl Resolver<'_> {
    fn old(&self, name: &mut String) -> Result<()> {
        self.reachable(self.catalog.resolve(name).into_owned()).map(|key| *name = key)
    }

    fn reachable(&self, key: String) -> Result<String> {
        if !self.reaches_any_session {
            self.catalog.require_own(&key)?;
        }
        Ok(key)
    }

    fn place(&self, name: &mut String) -> Result<()> {
        self.catalog.place(name).map(|key| *name = key)
    }

    /// Enough for a check, an index or a generated column, which may call no user's function.
    fn formula<T>(&self, source: &mut Sourced<T>) -> Result<()> {
        self.catalog.respell(&source.text, spell_fully).map(|text| source.text = text)
    }

    /// A default, which may name the table that it comes with.
    fn text<T>(&self, source: &mut Sourced<T>) -> Result<()> {
        const PREFIX: &str = "SELECT ";
        self.text_by(source, true, |text| {
            let mut trace = trace_query(self.catalog, &format!("{PREFIX}{text}\n"))?;
            trace.literals.iter_mut().for_each(|it| it.position -= PREFIX.len() as u32);
            Ok(trace)
        })
    }

    /// `trace` binds it, since only that tells what its strings and its calls mean.
    fn text_by<T>(
        &self,
        source: &mut Sourced<T>,
        may_be_made: bool,
        trace: impl Fn(&str) -> Result<Trace>,
    ) -> Result<()> {
        // What is wrong with it will be found when it is bound in its place.
        if let Ok(Trace { literals, .. }) = trace(&source.text) {
            source.text = mark_references(self.catalog, &source.text, &literals, may_be_made)?;
        }
        let references = conclave_syntax::references(&source.text)?;
        if references.iter().any(|(referent, name)| self.is_unclear_call(*referent, name)) {
            self.spell_calls(&source.text, trace).map(|text| source.text = text)
        } else {
            self.formula(source)
        }
    }

    /// Writes before each unclear call the schema with which the text means what it does now.
    fn spell_calls(&self, text: &str, trace: impl Fn(&str) -> Result<Trace>) -> Result<String> {
        /// Each try binds the whole text, without a pause.
        const TRIES_MAX: usize = 64;
        let meant = trace(text)?.meaning.uses;
        let means_it = |text: &str| trace(text).is_ok_and(|it| it.meaning.uses == meant);
        let homes = |name: &str| {
            let mut forms = self.catalog.visible_routines(name);
            forms.retain(|it| {
                meant.contains(&Use::Routine(it.oid)) && !self.catalog.is_hidden(it, name)
            });
            let mut homes = Vec::from_iter(forms.into_iter().map(|it| spell_fully(&it.name)));
            homes.dedup();
            homes
        };
        let spelt = |home: &dyn Fn(&str, u32) -> Option<String>| {
            conclave_syntax::rewrite_at(text, |referent, name, position| {
                match self.is_unclear_call(referent, name) {
                    true => home(name, position),
                    false => self.catalog.respelt(referent, name, spell_fully),
                }
            })
        };
        // Most often, all the calls by one name have the same.
        let calls = RefCell::new(Vec::new());
        let alike = spelt(&|name, position| {
            calls.borrow_mut().push((position, name.to_owned()));
            homes(name).into_iter().next()
        })?;
        if means_it(&alike) {
            return Ok(alike);
        }
        let (mut chosen, mut tries) = (BTreeMap::new(), 0);
        for (position, name) in calls.into_inner() {
            for home in homes(&name) {
                tries += 1;
                if tries > TRIES_MAX {
                    fail!(STATEMENT_TOO_COMPLEX, "too many calls of {name} lack their schemas");
                }
                chosen.insert(position, home);
                if means_it(&spelt(&|_, position| chosen.get(&position).cloned())?) {
                    break;
                }
                chosen.remove(&position);
            }
        }
        spelt(&|_, position| chosen.get(&position).cloned())
    }

    fn is_unclear_call(&self, referent: Referent, name: &str) -> bool {
        referent == Referent::Function && self.is_unclear(name)
    }

    /// Whether only a call's arguments tell which schema this name of a function means.
    fn is_unclear(&self, name: &str) -> bool {
        let forms = self.catalog.visible_routines(name);
        let home = |it: &Routine| (!self.catalog.is_hidden(it, name)).then(|| it.name.clone());
        let may_be_built_in = !forms.is_empty() && conclave_value::is_built_in(name);
        may_be_built_in || forms.iter().any(|it| home(it) != home(forms[0]))
    }

    fn statement(&self, statement: &mut Statement) -> Result<()> {
        use Statement::*;
        match statement {
            CreateTable(create) | CreateTableAs { table: create, .. } => {
                self.place(&mut create.name)?;
                create.likenesses.iter_mut().try_for_each(|like| self.old(&mut like.table))?;
                create.columns.iter_mut().try_for_each(|it| self.column(it, &create.name))?;
                create
                    .constraints
                    .iter_mut()
                    .try_for_each(|it| self.constraint(it, &create.name))?;
            }
            AlterTable(alter) => {
                self.old(&mut alter.name)?;
                alter.actions.iter_mut().try_for_each(|it| self.action(it, &alter.name))?;
            }
            CreateIndex(create) => {
                self.old(&mut create.table)?;
                let parts = create.columns.iter_mut().map(|column| &mut column.value);
                parts.chain(&mut create.predicate).try_for_each(|part| self.formula(part))?;
            }
            CreateView { name, query, .. } => {
                self.place(name)?;
                self.text_by(query, false, |text| trace_query(self.catalog, text))?
            }
            CreateRoutine(create) => {
                self.place(&mut create.name)?;
                let mut defaults = create.parameters.iter_mut().flat_map(|it| &mut it.default);
                defaults.try_for_each(|it| self.text(it))?;
            }
            CreateTrigger(create) => self.trigger(create)?,
            CreateType { name, definition: TypeDefinition::Domain(_, actions) } => {
                self.place(name)?;
                actions.iter_mut().try_for_each(|action| self.domain_action(action))?;
            }
            AlterDomain { name, action } => {
                self.domain_action(action).and_then(|()| self.old(name))?
            }
            CreateType { name, .. } => self.place(name)?,
            CreateSequence { name, options, .. } => {
                self.place(name).and_then(|()| self.options(options))?
            }
            AlterSequence { name, options, .. } => {
                self.options(options)?;
                self.old(name)?
            }
            AddLabel(self::AddLabel { name, .. })
            | Rename { from: name, .. }
            | AlterType { name, .. }
            | Reindex(Some(name)) => self.old(name)?,
            Comment { kind, object, .. }
            | SetOwner { kind, object, .. }
            | AlterRoutine { kind, object, .. }
            | RenameRoutine { kind, object, .. }
            | SetSchema { kind, object, .. } => self.object(*kind, object)?,
            Drop(drop) => drop.objects.iter_mut().try_for_each(|it| self.object(drop.kind, it))?,
            Grant(grant) | Revoke(grant) => grant
                .objects
                .iter_mut()
                .flatten()
                .try_for_each(|object| self.object(grant.kind, object))?,
            Truncate { tables, .. } | Vacuum(tables) | Analyze(tables) | Lock { tables, .. } => {
                tables.iter_mut().try_for_each(|table| self.old(table))?
            }
            _ => {}
        }
        Ok(())
    }

    fn trigger(&self, create: &mut CreateTrigger) -> Result<()> {
        self.old(&mut create.table)?;
        let (name, arguments) = (create.function.clone(), Some(Vec::new()));
        let wanted = ObjectName { name, arguments, may_list_outputs: false, table: None };
        create.function = self.routine(&wanted)?;
        let trace =
            |text: &str| trace_condition(self.catalog, self.catalog.table(&create.table)?, text);
        create.condition.iter_mut().try_for_each(|it| self.text_by(it, false, trace))
    }

    fn object(&self, kind: ObjectKind, object: &mut ObjectName) -> Result<()> {
        use ObjectKind::*;
        match (kind, &mut object.table) {
            (_, Some(table)) => self.old(table)?,
            (Role | Schema, _) => {}
            (Function | Procedure | Routine, _) => object.name = self.routine(object)?,
            _ => self.old(&mut object.name)?,
        }
        Ok(())
    }

    /// The first schema that has the name need not have it with these arguments.
    fn routine(&self, wanted: &ObjectName) -> Result<String> {
        let name = &wanted.name;
        // What is wrong with its types is found later, when `IF EXISTS` can excuse it.
        let meant = routines_meant(self.catalog, self.catalog.visible_routines(name), wanted);
        match &meant.unwrap_or_default()[..] {
            [] => self.reachable(self.catalog.resolve_routine(name).into_owned()),
            [only] => self.reachable(only.name.clone()),
            _ => fail!(AMBIGUOUS_FUNCTION, "routine name \"{name}\" is not unique"),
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
        options.owner.iter_mut().flatten().try_for_each(|(table, _)| self.old(table))
    }

    /// Its sequence lies beside its `table`.
    fn identity(&self, options: &mut SequenceOptions, table: &str) -> Result<()> {
        match &mut options.name {
            Some(name) if schema_of(name).is_some() => self.place(name)?,
            Some(name) => *name = beside(table, name).into_owned(),
            None => {}
        }
        Ok(())
    }

    fn column(&self, column: &mut ColumnDefinition, table: &str) -> Result<()> {
        match &mut column.default {
            Some(ColumnDefault::Expr(value)) => self.text(value),
            Some(ColumnDefault::Generated(value)) => self.formula(value),
            Some(ColumnDefault::Identity { options, .. }) => self.identity(options, table),
            _ => Ok(()),
        }
    }

    fn constraint(&self, constraint: &mut Constraint, table: &str) -> Result<()> {
        match &mut constraint.kind {
            ConstraintKind::Check(condition) => self.formula(condition)?,
            ConstraintKind::ForeignKey(key) if self.will_mean(&key.parent, table) => {
                table.clone_into(&mut key.parent)
            }
            ConstraintKind::ForeignKey(key) => self.old(&mut key.parent)?,
            ConstraintKind::PrimaryKey(_) | ConstraintKind::Unique { .. } => {}
        }
        Ok(())
    }

    /// Whether the name means `table`, once that exists.
    fn will_mean(&self, name: &str, table: &str) -> bool {
        let mut keys = self.catalog.candidates(name);
        keys.find(|it| it == table || self.catalog.is_name_taken(it)).is_some_and(|it| it == table)
    }

    fn action(&self, action: &mut AlterAction, table: &str) -> Result<()> {
        match action {
            AlterAction::AddColumn { column, constraints, .. } => {
                self.column(column, table)?;
                constraints.iter_mut().try_for_each(|it| self.constraint(it, table))?;
            }
            AlterAction::AddConstraint(constraint) => self.constraint(constraint, table)?,
            AlterAction::SetDefault { default: Some(value), .. } => self.text(value)?,
            AlterAction::AddIdentity { options, .. } => self.identity(options, table)?,
            AlterAction::Rename(name) => *name = beside(table, name).into_owned(),
            _ => {}
        }
        Ok(())
    }
}
