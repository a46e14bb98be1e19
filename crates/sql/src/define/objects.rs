//! Creates sequences, views and routines.

use std::sync::Arc;

use conclave_syntax::ast::{self, Language, ParameterMode, Privilege};
use conclave_transaction::Allowance;
use conclave_value::Type;

use super::Definer;
use super::callers::diverted_caller;
use crate::bind::{Binder, bind_stored_view, bind_view};
use crate::catalog::*;
use crate::routine::Source;
use crate::stop::{Flow, fail, unsupported};

impl Definer<'_, '_> {
    pub(super) async fn create_sequence(
        &mut self,
        name: &str,
        options: &ast::SequenceOptions,
        owner: Option<(String, usize)>,
    ) -> Flow<()> {
        let greatest = match options.base.unwrap_or(Type::Int8) {
            Type::Int2 => i16::MAX.into(),
            Type::Int4 => i32::MAX.into(),
            Type::Int8 => i64::MAX,
            _ => {
                fail!(INVALID_PARAMETER_VALUE, "sequence type must be smallint, integer, or bigint")
            }
        };
        let (increment, cache) = (options.increment.unwrap_or(1), options.cache.unwrap_or(1));
        let minimum = options.minimum.unwrap_or(if increment > 0 { 1 } else { -greatest - 1 });
        let maximum = options.maximum.unwrap_or(if increment > 0 { greatest } else { -1 });
        let start = options.start.unwrap_or(if increment > 0 { minimum } else { maximum });
        if increment == 0 || cache < 1 {
            fail!(
                INVALID_PARAMETER_VALUE,
                "INCREMENT must not be zero, and CACHE must be positive"
            );
        }
        if minimum >= maximum || ![-greatest - 1, minimum, start, maximum, greatest].is_sorted() {
            fail!(
                INVALID_PARAMETER_VALUE,
                "START ({start}) must lie between MINVALUE ({minimum}) and a greater MAXVALUE ({maximum}), within the type"
            );
        }
        let sequence = Sequence {
            id: SequenceId(self.executor.random()),
            name: name.to_owned(),
            tree: Table::NO_TREE,
            start,
            first: start.into(),
            increment,
            minimum,
            maximum,
            cache,
            cycle: options.cycle,
            owner,
            grants: Grants::default(),
        };
        self.executor.put_sequence(sequence, Allowance::Ordinary).await
    }

    pub(super) async fn restart_sequence_at(&mut self, name: &str, value: Option<i64>) -> Flow<()> {
        let sequence = self.catalog().sequence(name)?.clone();
        let Sequence { start, minimum, maximum, .. } = *sequence;
        let value = value.unwrap_or(start);
        if !(minimum..=maximum).contains(&value) {
            fail!(
                INVALID_PARAMETER_VALUE,
                "RESTART value ({value}) must lie between {minimum} and {maximum}"
            );
        }
        self.executor.restart_sequence(&sequence, value.into()).await
    }

    pub(super) async fn create_view(
        &mut self,
        name: &str,
        or_replace: bool,
        names: &[String],
        query: &ast::Sourced<ast::Query>,
    ) -> Flow<()> {
        let fields = bind_view(self.catalog(), &query.tree)?;
        if names.len() > fields.len() {
            fail!(SYNTAX_ERROR, "CREATE VIEW specifies more column names than columns");
        }
        let mut columns: Vec<ViewColumn> = Vec::new();
        for (position, field) in fields.into_iter().enumerate() {
            let name = names.get(position).unwrap_or(&field.name).clone();
            if columns.iter().any(|column| column.name == name) {
                fail!(DUPLICATE_COLUMN, "column \"{name}\" specified more than once");
            }
            columns.push(ViewColumn { name, source: field.name, declared: field.declared });
        }
        let mut grants = Grants::default();
        match self.catalog().relation(name) {
            Ok(Object::View(old)) if or_replace => {
                let is_kept = |(old, new): (&ViewColumn, &ViewColumn)| {
                    old.name == new.name && old.declared == new.declared
                };
                if columns.len() < old.columns.len()
                    || !old.columns.iter().zip(&columns).all(is_kept)
                {
                    fail!(
                        INVALID_TABLE_DEFINITION,
                        "cannot drop, rename or retype the columns of a view"
                    );
                }
                grants = old.grants.clone();
            }
            Ok(_) if or_replace => fail!(WRONG_OBJECT_TYPE, "\"{name}\" is not a view"),
            _ => drop(self.claim_name(name, false)?),
        }
        let (text, uses, context) = (query.text.clone(), Vec::new(), &self.executor.work.context);
        let mut view = View { name: name.to_owned(), text, columns, uses, grants };
        let (bound, basis) = self.catalog().derive(|it| bind_stored_view(it, &view, context));
        view.uses = bound.map(|_| basis.names().cloned().collect())?;
        self.executor.work.put_object(Object::View(Arc::new(view))).await?;
        self.require_sound_views(name)
    }

    pub(super) async fn create_routine(&mut self, create: &ast::CreateRoutine) -> Flow<()> {
        let parameters = create.parameters.iter().map(|parameter| Parameter {
            name: parameter.name.clone(),
            base: parameter.base,
            is_input: parameter.mode != ParameterMode::Out,
            is_output: parameter.mode != ParameterMode::In,
            default: parameter.default.as_ref().map(|default| default.text.clone()),
        });
        let mut routine = Routine {
            id: RoutineId(self.catalog().version.next().0),
            name: create.name.clone(),
            is_procedure: create.is_procedure,
            parameters: parameters.collect(),
            returns: create.returns.map(|declared| declared.base),
            returns_set: create.returns_set,
            is_sql: create.language == Language::Sql,
            body: create.body.clone(),
            strict: create.strict,
            volatile: create.volatile,
            security_definer: create.security_definer,
            grants: Grants::default(),
        };
        routine.grants.set(Grants::EVERYONE, Privilege::Execute, true);
        let (name, kind) = (&create.name, routine.kind());
        if !routine.is_procedure && routine.results().is_empty() {
            fail!(INVALID_FUNCTION_DEFINITION, "function result type must be specified");
        }
        let is_same = |other: &&Arc<Routine>| other.input_types() == routine.input_types();
        if let Some(old) = self.catalog().overloads(name).iter().find(is_same) {
            if !create.or_replace {
                fail!(
                    DUPLICATE_FUNCTION,
                    "{} \"{name}\" already exists with same argument types",
                    old.kind()
                );
            }
            if old.is_procedure != routine.is_procedure {
                fail!(WRONG_OBJECT_TYPE, "cannot change routine kind: \"{name}\" is not a {kind}");
            }
            // A statement that is running may go on to call it with the arguments of the old one.
            let shape = |routine: &Routine| {
                let modes: Vec<_> =
                    routine.parameters.iter().map(|p| (p.base, p.is_input, p.is_output)).collect();
                (modes, routine.returns, routine.returns_set)
            };
            if shape(old) != shape(&routine) {
                fail!(INVALID_FUNCTION_DEFINITION, "cannot change return type of existing {kind}");
            }
            (routine.id, routine.grants) = (old.id, old.grants.clone());
        }
        for Parameter { default, base, .. } in &routine.parameters {
            let mut binder = Binder::new(self.catalog(), Vec::new());
            default.as_ref().map(|text| binder.stored_expression(text, *base)).transpose()?;
            binder.require_lasting(&self.executor.work.context)?;
        }
        let routine = Arc::new(routine);
        Source::parse(routine.clone()).validate(self.catalog())?;
        let before = self.executor.work.catalog.clone();
        self.executor.work.put_object(Object::Routine(routine)).await?;
        // Looking at every default is slow, and needless for the first function of its name.
        let is_rival = self.catalog().overloads(name).len() > before.overloads(name).len().max(1);
        match is_rival.then(|| diverted_caller(&before, self.catalog(), name)).flatten() {
            Some(caller) => unsupported!("a function that would change the meaning of {caller}"),
            None => Ok(()),
        }
    }
}
