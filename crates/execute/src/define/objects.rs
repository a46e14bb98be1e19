//! Creates sequences, views and routines.

use std::sync::Arc;

use conclave_plan::bind::{
    admit_default, bind_stored_view, bind_view, require_plain_view, result_of_aggregate,
};
use conclave_plan::catalog::*;
use conclave_plan::routine::Source;
use conclave_plan::stop::{Flow, error, fail, unsupported};
use conclave_syntax::ast;
use conclave_syntax::ast::{Language, ParameterMode};
use conclave_types::Level;
use conclave_value::{Context, Type};

use super::Definer;
use crate::Engine;
use crate::locks::table_lock::change_table_locks;

/// Stores the vintages of an earlier release's routines, so that backups and standbys have them. Returns whether it could.
pub async fn store_vintages(engine: &Engine) -> bool {
    let Ok(catalog) = engine.current_catalog().await else { return false };
    catalog.storing_of_vintages().is_empty()
        || change_table_locks(engine, Catalog::storing_of_vintages).await.is_ok()
}

impl Definer<'_, '_> {
    pub(super) async fn create_sequence(
        &mut self,
        name: &str,
        options: &ast::SequenceOptions,
        owner: Option<(String, usize)>,
    ) -> Flow<()> {
        self.claim_name(name, false)?;
        let grants = match owner.as_ref().and_then(|it| self.catalog().table(&it.0).ok()) {
            Some(table) => {
                self.new_grants_of(table.grants.owner(), Class::Sequence, Some(schema_name(name)))
            }
            None => self.new_grants(Class::Sequence, name),
        };
        let mut sequence = Sequence {
            oid: NEW_OID,
            id: SequenceId(self.executor.random()),
            name: name.to_owned(),
            tree: Table::NO_TREE,
            base: Type::Int8,
            start: 0,
            first: 0,
            increment: 1,
            minimum: 0,
            maximum: 0,
            cache: 1,
            cycle: false,
            owner,
            grants,
        };
        self.apply_options(&mut sequence, options, true)?;
        let first = options.restart.flatten().unwrap_or(sequence.start);
        self.executor.drawing().create_sequence(sequence, first).await
    }

    fn apply_options(
        &self,
        sequence: &mut Sequence,
        options: &ast::SequenceOptions,
        is_new: bool,
    ) -> Flow<()> {
        let greatest = |base| match base {
            Type::Int2 => Ok(i16::MAX.into()),
            Type::Int4 => Ok(i32::MAX.into()),
            Type::Int8 => Ok(i64::MAX),
            _ => Err(error!(
                INVALID_PARAMETER_VALUE,
                "sequence type must be smallint, integer, or bigint"
            )),
        };
        let Sequence { base, start, increment, minimum, maximum, cache, cycle, owner, .. } =
            sequence;
        let (was_greatest, greatest) = (greatest(*base)?, greatest(options.base.unwrap_or(*base))?);
        (*base, *cycle) = (options.base.unwrap_or(*base), options.cycle.unwrap_or(*cycle));
        (*increment, *cache) =
            (options.increment.unwrap_or(*increment), options.cache.unwrap_or(*cache));
        // A limit that was the type's follows the type.
        if is_new || options.unlimited[0] || *minimum == -was_greatest - 1 {
            *minimum =
                if *increment > 0 && *minimum != -was_greatest - 1 { 1 } else { -greatest - 1 };
        }
        if is_new || options.unlimited[1] || *maximum == was_greatest {
            *maximum = if *increment > 0 || *maximum == was_greatest { greatest } else { -1 };
        }
        (*minimum, *maximum) =
            (options.minimum.unwrap_or(*minimum), options.maximum.unwrap_or(*maximum));
        let natural = if *increment > 0 { *minimum } else { *maximum };
        *start = options.start.unwrap_or(if is_new { natural } else { *start });
        if *increment == 0 || *cache < 1 {
            fail!(
                INVALID_PARAMETER_VALUE,
                "INCREMENT must not be zero, and CACHE must be positive"
            );
        }
        let fits = |value| [-greatest - 1, *minimum, value, *maximum, greatest].is_sorted();
        if *minimum >= *maximum || !fits(*start) || !options.restart.flatten().is_none_or(fits) {
            fail!(
                INVALID_PARAMETER_VALUE,
                "START and RESTART must lie between MINVALUE ({minimum}) and a greater MAXVALUE ({maximum}), within the type"
            );
        }
        if let Some(new) = &options.owner {
            let position =
                |(table, column): &(String, String)| self.catalog().table(table)?.column(column);
            *owner =
                new.as_ref().map(|it| position(it).map(|at| (it.0.clone(), at))).transpose()?;
        }
        self.follow_owner_of_table(sequence)
    }

    /// A column's sequence belongs to whoever has the table. One that is being created has the same creator.
    fn follow_owner_of_table(&self, sequence: &mut Sequence) -> Flow<()> {
        let table = sequence.owner.as_ref().and_then(|it| self.catalog().table(&it.0).ok());
        let Some(table) = table else { return Ok(()) };
        if sequence.grants.owner().is_some_and(|own| Some(own) != table.grants.owner()) {
            fail!(
                OBJECT_NOT_IN_PREREQUISITE_STATE,
                "sequence must have same owner as table it is linked to"
            );
        }
        sequence.grants.follow(&table.grants);
        Ok(())
    }

    pub(super) async fn alter_sequence(
        &mut self,
        name: &str,
        if_exists: bool,
        options: &ast::SequenceOptions,
    ) -> Flow<()> {
        let old = match self.catalog().sequence(name) {
            Ok(old) => old.clone(),
            Err(error) => return self.excuse(error, if_exists),
        };
        if let (Some((table, column)), Some(_)) = (&old.owner, &options.owner)
            && let Some(ColumnDefault::Identity { .. }) =
                self.catalog().table(table)?.columns[*column].default
        {
            fail!(FEATURE_NOT_SUPPORTED, "cannot change ownership of identity sequence");
        }
        let mut new = Sequence::clone(&old);
        self.apply_options(&mut new, options, false)?;
        match options.restart {
            Some(value) => {
                self.executor.drawing().restart_sequence(&new, value.unwrap_or(new.start)).await
            }
            None => self.executor.drawing().redefine_sequence(&old, new).await,
        }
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
        let (mut oid, mut grants) = (NEW_OID, self.new_grants(Class::Relation, name));
        match self.catalog().relation(name) {
            Ok(object @ Object::View(old)) if or_replace => {
                self.require_owner(object)?;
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
                (oid, grants) = (old.oid, old.grants.clone());
            }
            Ok(_) if or_replace => fail!(WRONG_OBJECT_TYPE, "\"{name}\" is not a view"),
            _ => drop(self.claim_name(name, false)?),
        }
        let (text, context) = (query.text.clone(), self.executor.work.context.clone());
        let view = View { oid, name: name.to_owned(), text, columns, uses: Vec::new(), grants };
        require_plain_view(self.catalog(), &view)?;
        self.put_view(view, &context).await
    }

    pub(super) async fn create_routine(&mut self, create: &ast::CreateRoutine) -> Flow<()> {
        let oid = self.executor.next_oid(&create.name).await?;
        let make = |catalog: &Catalog| {
            let level = self.executor.work.transaction.level();
            let mut routine = routine_of(catalog, create, oid, level)?;
            if let Some(options) = &create.aggregate {
                make_aggregate(catalog, &mut routine, options)?;
            }
            Flow::Ok(routine)
        };
        let mut routine = self.executor.without_impostors(None, make, |_| &[])??;
        if create.keeps_current_path {
            routine.search_path =
                Some(self.executor.work.attempt.configuration.search_path().to_owned());
        }
        routine.grants = self.new_grants(Class::Routine, &create.name);
        let (name, kind) = (&create.name, routine.kind());
        if !routine.is_procedure && routine.results().is_empty() {
            fail!(INVALID_FUNCTION_DEFINITION, "function result type must be specified");
        }
        let is_other_kind =
            |it: &Arc<Routine>| it.aggregate.is_some() != routine.aggregate.is_some();
        if self.catalog().overloads(name).iter().any(is_other_kind) {
            unsupported!("an aggregate and a function of one name");
        }
        require_no_former_twin(self.catalog(), &routine)?;
        let is_same = |other: &&Arc<Routine>| other.input_types() == routine.input_types();
        if let Some(old) = self.catalog().overloads(name).iter().find(is_same) {
            if old.domains != routine.domains {
                unsupported!("two functions that differ only in domains");
            }
            if !create.or_replace {
                fail!(
                    DUPLICATE_FUNCTION,
                    "{} \"{name}\" already exists with same argument types",
                    old.kind()
                );
            }
            self.require_owner(&Object::Routine(old.clone()))?;
            if old.is_procedure != routine.is_procedure {
                fail!(WRONG_OBJECT_TYPE, "cannot change routine kind: \"{name}\" is not a {kind}");
            }
            // A statement that is running may go on to call it with the arguments of the old one.
            let shape = |routine: &Routine| {
                let modes: Vec<_> =
                    routine.parameters.iter().map(|p| (p.base, p.is_input, p.is_output)).collect();
                (modes, routine.result_declarations(), routine.returns_set)
            };
            if shape(old) != shape(&routine) {
                fail!(INVALID_FUNCTION_DEFINITION, "cannot change return type of existing {kind}");
            }
            require_same_calls(old, &routine)?;
            (routine.oid, routine.id, routine.grants) = (old.oid, old.id, old.grants.clone());
            routine.vintage = old.vintage;
        }
        for Parameter { default, base, .. } in &routine.parameters {
            let context = &self.executor.work.context;
            default.iter().try_for_each(|it| admit_default(self.catalog(), it, *base, context))?;
        }
        require_sound_signature(&routine)?;
        let routine = Arc::new(routine);
        let validate = || match routine.aggregate {
            Some(_) => Ok(()),
            None if routine.is_polymorphic() => routine.only_query().map(drop),
            None => Source::parse(routine.clone()).validate(self.catalog()),
        };
        self.executor.interrupts().run(validate)??;
        self.executor.put_object(Object::Routine(routine.clone())).await?;
        self.check_body(&routine)
    }

    /// It is in the catalog already, since it may call itself. What `$user` stands for is known only at a call.
    fn check_body(&self, routine: &Arc<Routine>) -> Flow<()> {
        if routine.is_sql
            && !(routine.is_polymorphic() || routine.aggregate.is_some())
            && routine.search_path.as_ref().is_none_or(|it| !it.contains("$user"))
            && self.executor.work.attempt.configuration.show("check_function_bodies")?.1 == "on"
        {
            let validate = || Source::parse(routine.clone()).validate_names(self.catalog());
            self.executor.interrupts().run(validate)??;
        }
        Ok(())
    }

    /// `context` is that in which its text was written.
    pub(super) async fn put_view(&mut self, mut view: View, context: &Context) -> Flow<()> {
        let (bound, basis) = self.catalog().derive(|it| bind_stored_view(it, &view, context));
        view.uses = bound.map(|()| basis.names().cloned().collect())?;
        self.executor.put_object(Object::View(Arc::new(view))).await
    }
}

/// A routine that was declared with `xid8` before release 0.6 has `bigint` there. Its new definition
/// would not replace it, and calls with the older columns would still run the old body.
pub(super) fn require_no_former_twin(catalog: &Catalog, routine: &Routine) -> Flow<()> {
    let own = routine.input_types();
    let former = Vec::from_iter(own.iter().map(|it| it.with_bigint_for_xid8()));
    if former != own && catalog.overloads(&routine.name).iter().any(|it| it.input_types() == former)
    {
        let error = conclave_value::SqlError::unsupported(
            "two routines that differ only in xid8 and bigint",
        );
        return Err(error.with_hint("Write bigint, or drop the other routine first.").into());
    }
    Ok(())
}

fn make_aggregate(
    catalog: &Catalog,
    routine: &mut Routine,
    options: &ast::AggregateOptions,
) -> Flow<()> {
    let Some(group) = (match &routine.parameters[..] {
        [only] if !only.is_output => only.base.instantiated(Type::Numeric).array(),
        _ => None,
    }) else {
        unsupported!("an aggregate of an array, or of more or less than one argument,")
    };
    let in_full = |name: &String| match catalog.visible_routines(name).first() {
        Some(own) => ast::qualified(schema_name(&own.name), ast::unqualified(name)),
        None => name.clone(),
    };
    let (step, finish, initial) =
        (in_full(&options.step), options.finish.as_ref().map(in_full), options.initial.clone());
    let definition = AggregateDefinition {
        step,
        finish,
        state: catalog.declared(&options.state)?.base,
        initial,
    };
    routine.returns = Some(match (routine.is_polymorphic(), &definition.finish) {
        (true, Some(_)) => unsupported!("a polymorphic aggregate with a final function"),
        (true, None) => definition.state,
        (false, _) => result_of_aggregate(catalog, &definition, group)?,
    });
    routine.aggregate = Some(definition);
    Ok(())
}

fn require_sound_signature(routine: &Routine) -> Flow<()> {
    let mut after_default = routine.arguments().skip_while(|(_, it)| it.default.is_none());
    let mut after_variadic = routine.arguments().skip_while(|(_, it)| !it.is_variadic).skip(1);
    let outputs = Vec::from_iter(routine.parameters.iter().filter(|it| it.is_output));
    let implied = if let [only] = outputs[..] { only.base } else { Type::Record };
    if outputs.iter().any(|it| !it.is_input && it.default.is_some()) {
        fail!(INVALID_FUNCTION_DEFINITION, "only input parameters can have default values");
    } else if after_default.any(|(_, it)| it.default.is_none()) {
        fail!(
            INVALID_FUNCTION_DEFINITION,
            "parameters after one with a default value must also have defaults"
        );
    } else if after_variadic.next().is_some() {
        fail!(INVALID_FUNCTION_DEFINITION, "VARIADIC parameter must be the last parameter");
    } else if !outputs.is_empty() && routine.returns.is_some_and(|it| it != implied) {
        fail!(
            INVALID_FUNCTION_DEFINITION,
            "function result type must be {implied} because of OUT parameters"
        );
    }
    Ok(())
}

/// Those that call `old` by the names of its parameters, or without some of them, must mean the same.
fn require_same_calls(old: &Routine, new: &Routine) -> Flow<()> {
    if old.results().len() > 1 && old.results() != new.results() {
        fail!(INVALID_FUNCTION_DEFINITION, "cannot change return type of existing {}", new.kind());
    }
    for (was, is) in old.parameters.iter().zip(&new.parameters).filter(|it| it.0.is_input) {
        if let Some(name) = was.name.as_ref().filter(|_| was.name != is.name) {
            fail!(INVALID_FUNCTION_DEFINITION, "cannot change name of input parameter \"{name}\"");
        } else if was.default.is_some() && is.default.is_none() {
            fail!(
                INVALID_FUNCTION_DEFINITION,
                "cannot remove parameter defaults from existing function"
            );
        }
    }
    Ok(())
}

fn routine_of(
    catalog: &Catalog,
    create: &ast::CreateRoutine,
    oid: Oid,
    level: Level,
) -> Flow<Routine> {
    /// PostgreSQL allows 100 inputs, and as many outputs as a query can have.
    const PARAMETERS_MAX: usize = 100 + 1664;
    if create.parameters.len() > PARAMETERS_MAX {
        fail!(TOO_MANY_ARGUMENTS, "a routine can have at most {PARAMETERS_MAX} parameters");
    }
    let (mut parameters, mut domains) = (Vec::new(), std::collections::BTreeMap::new());
    for ast::RoutineParameter { name, mode, declared, default } in &create.parameters {
        let declared = catalog.declared(declared)?;
        let base = declared.base;
        domains.extend(declared.domain().map(|it| (parameters.len(), it)));
        let is_input = !matches!(mode, ParameterMode::Out | ParameterMode::Table);
        let is_variadic = *mode == ParameterMode::Variadic;
        if (is_variadic && base.element().is_none())
            || (is_input && parameters.iter().any(|it: &Parameter| it.is_variadic))
        {
            fail!(
                INVALID_FUNCTION_DEFINITION,
                "VARIADIC parameter must be an array, and the last input"
            );
        }
        let is_output = !matches!(mode, ParameterMode::In | ParameterMode::Variadic);
        let clashes = |it: &Parameter| {
            it.name == *name && (it.is_input && is_input || it.is_output && is_output)
        };
        if let Some(name) = name.as_ref().filter(|_| parameters.iter().any(clashes)) {
            fail!(INVALID_FUNCTION_DEFINITION, "parameter name \"{name}\" used more than once");
        }
        parameters.push(Parameter {
            name: name.clone(),
            base,
            is_input,
            is_output,
            is_variadic,
            is_column: *mode == ParameterMode::Table,
            default: default.as_ref().map(|default| default.text.clone()),
        });
    }
    let returned = create.returns.as_ref().map(|it| catalog.declared(it)).transpose()?;
    domains.extend(returned.and_then(|it| it.domain()).map(|it| (parameters.len(), it)));
    Ok(Routine {
        oid,
        id: RoutineId::of(oid),
        name: create.name.clone(),
        is_procedure: create.is_procedure,
        parameters,
        returns: returned.map(|it| it.base),
        domains,
        aggregate: None,
        vintage: Vintage::Seen(level),
        returns_set: create.returns_set,
        is_sql: create.language == Language::Sql,
        body: create.body.clone(),
        strict: create.strict,
        volatile: create.volatile,
        immutable: create.immutable,
        security_definer: create.security_definer,
        search_path: create.search_path.clone(),
        grants: Grants::default(),
    })
}
