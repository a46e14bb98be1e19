//! Binds calls of functions and procedures.

use conclave_syntax::ast::{
    Expr, ExprKind, FunctionCall, Privilege, QueryBody, SelectItem, TypeName, schema_of,
    unqualified,
};
use conclave_syntax::quote_identifier;
use conclave_types::Level;
use conclave_value::{
    Cast, Coercion, DeclaredType, Function, NoChoice, Resolved, Result, SqlError, SqlState, Type,
    Value, choose_overload, is_aggregate, resolve_function,
};

use super::overloads::Candidate;
use super::scalar::types_of;
use super::scope::Scope;
use super::{Binder, parts};
use crate::catalog::{Object, Routine, Seniority, parse_name, spell_fully};
use crate::plan::{
    Builtin, Call, Expression, ListSource, LockRequest, Node, Operation, Series, Task, ValueOrigin,
};
use crate::protocol::Field;
use crate::stop::{error, fail, unsupported};
use crate::system;

pub(crate) const BUILTINS: &[(&str, &[Type], Type, Builtin)] = {
    use Type::*;
    &[
        ("random", &[], Float8, Builtin::Random),
        ("gen_random_uuid", &[], Uuid, Builtin::RandomUuid),
        ("uuid_generate_v4", &[], Uuid, Builtin::RandomUuid),
        ("clock_timestamp", &[], TimestampTz, Builtin::Clock),
        ("statement_timestamp", &[], TimestampTz, Builtin::StatementTime),
        ("current_query", &[], Text, Builtin::CurrentQuery),
        ("pg_notify", &[Text, Text], Void, Builtin::Notify),
        ("pg_sleep", &[Float8], Void, Builtin::Sleep),
        ("nextval", &[Text], Int8, Builtin::NextValue),
        ("currval", &[Text], Int8, Builtin::CurrentValue),
        ("lastval", &[], Int8, Builtin::LastValue),
        ("setval", &[Text, Int8], Int8, SET_VALUE),
        ("setval", &[Text, Int8, Bool], Int8, SET_VALUE),
        ("current_setting", &[Text], Text, Builtin::CurrentSetting),
        ("current_setting", &[Text, Bool], Text, Builtin::CurrentSetting),
        ("set_config", &[Text, Text, Bool], Text, Builtin::SetSetting),
        ("current_user", &[], Name, Builtin::CurrentUser),
        ("current_role", &[], Name, Builtin::CurrentUser),
        ("user", &[], Name, Builtin::CurrentUser),
        ("nextval", &[RegClass], Int8, Builtin::NextValue),
        ("currval", &[RegClass], Int8, Builtin::CurrentValue),
        ("setval", &[RegClass, Int8], Int8, SET_VALUE),
        ("setval", &[RegClass, Int8, Bool], Int8, SET_VALUE),
        ("pg_sequence_last_value", &[RegClass], Int8, Builtin::SequencePlace),
        ("pg_blocking_pids", &[Int4], Array(&Int4), Builtin::BlockingPids),
        ("pg_cancel_backend", &[Int4], Bool, Builtin::CancelBackend),
        ("pg_terminate_backend", &[Int4], Bool, Builtin::TerminateBackend),
        ("pg_stat_statements_reset", &[], Void, Builtin::ResetStatistics),
    ]
};

/// PostgreSQL has these in extensions, which may be in any schema.
const OF_EXTENSIONS: [&str; 5] =
    ["gen_random_uuid", "uuid_generate_v4", "digest", "hmac", "pg_stat_statements_reset"];

/// Whether a built-in function has this name and just these parameters.
pub fn is_built_in(name: &str, parameters: &[Type]) -> bool {
    let is_system = system::function(name, parameters).ok().flatten();
    (conclave_value::has_function(name, parameters) && !OF_EXTENSIONS.contains(&name))
        || BUILTINS.iter().any(|it| (it.0, it.1) == (name, parameters))
        || is_system.is_some_and(|function| function.parameters == parameters)
}

/// What a call of a function comes to.
pub(super) enum Called {
    Value(Expression),
    /// The value of a routine, and the name of its `OUT` parameter.
    Named(String, Expression),
    /// Rows, and the names and values of their columns.
    Rows(Node, Vec<(String, Expression)>),
}

impl Binder<'_> {
    pub(super) fn function(&mut self, call: &FunctionCall) -> Result<Expression> {
        if let Some(value) = self.own_aggregate(call)? {
            return Ok(value);
        }
        if call.over.is_some() {
            return self.window_function(call);
        }
        if is_aggregate(&call.name) {
            return self.aggregate(call);
        }
        match self.plain_function(call)? {
            Called::Value(value) | Called::Named(_, value) => Ok(value),
            Called::Rows(..) if self.scope().forbids_windows.is_some() => {
                unsupported!("a set-returning function here")
            }
            Called::Rows(Node::Routine { call, .. }, _)
                if let Some(routine) = self.catalog.routine(call.routine)
                    && !routine.returns_set =>
            {
                self.row_of_outputs(routine, call)
            }
            Called::Rows(mut node, columns) => {
                if let Node::Routine { call, .. } = &mut node {
                    call.is_selected = true;
                }
                let scope = self.scope();
                scope.set_count += 1;
                scope.set_function = Some(parts::zip(scope.set_function.take(), node)?);
                let value = self.value_of_set(&call.name, columns)?;
                self.scope().set_type = Some(value.declared);
                Ok(value)
            }
        }
    }

    fn value_of_set(
        &mut self,
        function: &str,
        mut columns: Vec<(String, Expression)>,
    ) -> Result<Expression> {
        if columns.len() == 1 {
            return Ok(columns.remove(0).1);
        }
        let (names, values): (Vec<_>, Vec<_>) =
            columns.into_iter().map(|(name, value)| (name.into(), value)).unzip();
        match system::row_type_of(function, &names, &values) {
            Some(base) => self.convert_row(values, base, Coercion::Implicit),
            None => Ok(parts::row(values, names)),
        }
    }

    /// A call is part of its expression, and so is made only if that needs it. Its copies share one task.
    fn row_of_outputs(&mut self, routine: &Routine, call: Call) -> Result<Expression> {
        let task = Task::Routine {
            id: routine.id,
            is_volatile: routine.volatile,
            collation: call.collation,
        };
        let outputs = self.task(task, call.arguments, Type::Record);
        let (mut names, mut values) = (Vec::new(), Vec::new());
        for ((name, base), declared) in
            routine.results().into_iter().zip(routine.result_declarations())
        {
            let operands = vec![self.copy(&outputs)?];
            let value = Expression::new(Operation::Field(values.len()), operands, base);
            values.push(self.convert(value, declared, Coercion::Assignment)?);
            names.push(name.into());
        }
        Ok(parts::unless_null(outputs, parts::row(values, names)))
    }

    pub(super) fn plain_function(&mut self, call: &FunctionCall) -> Result<Called> {
        require_plain(unqualified(&call.name), call)?;
        let mut arguments = self.arguments(call)?;
        if let ("regclass", [written], [value]) =
            (unqualified(&call.name), &call.arguments[..], &arguments[..])
            && self.spells_relation(written, value)
        {
            return Ok(Called::Value(self.relation_named(arguments.remove(0))));
        }
        let is_unary = arguments.len() == 1;
        self.function_of(call, arguments).map_err(|error| match error.state {
            SqlState::UNDEFINED_FUNCTION if is_unary && self.names_rare_type(call) => {
                SqlError::unsupported(format_args!("{} as a cast", unqualified(&call.name)))
            }
            _ => error,
        })
    }

    /// Whether PostgreSQL may take the call for a cast, although [`Self::cast_named`] never does.
    fn names_rare_type(&self, call: &FunctionCall) -> bool {
        let name = unqualified(&call.name);
        let is_refused = |error: SqlError| error.state == SqlState::FEATURE_NOT_SUPPORTED;
        let own = TypeName::Named { name: call.name.clone(), is_array: false };
        match conclave_syntax::parse_type(&quote_identifier(name)) {
            Ok(TypeName::BuiltIn(it)) => it.base.element().is_some() || !is_cast_by_call(it.base),
            Ok(_) => self.catalog.declared(&own).is_err_and(is_refused),
            Err(error) => is_refused(error),
        }
    }

    pub(super) fn function_of(
        &mut self,
        call: &FunctionCall,
        mut arguments: Vec<Expression>,
    ) -> Result<Called> {
        let name = unqualified(&call.name);
        // JDBC marks the place of a function's result with a parameter of this type.
        arguments.retain(|argument| argument.base() != Type::Void || argument.as_slot().is_none());
        let types = types_of(&arguments);
        let built_in = resolve_function(name, &types);
        if let Some(candidate) = self.choose_routine_for(call, &arguments)?
            && self.prefers(call, &candidate, built_in.as_ref().ok(), &types)?
        {
            if built_in.is_err() {
                self.refuse_rival_of_cast(call, &candidate, &types)?;
            }
            let name = || (candidate.types() != types).then(|| call.name.clone());
            self.trace(|trace| trace.inexact_calls.extend(name()));
            return self.routine_function(candidate, arguments);
        }
        if built_in.is_err()
            && let Some(target) = self.cast_named(call, &types)
        {
            self.note_novelty(|| format!("{name} as a cast"));
            return self
                .convert(arguments.remove(0), target, Coercion::Explicit)
                .map(Called::Value);
        }
        require_built_in(call, &types)?;
        self.require_one_meaning(name, &types)?;
        self.note_call(name, &types);
        match (name, &types[..]) {
            ("pg_typeof", [_]) => return self.type_of(call, &arguments[0]).map(Called::Value),
            ("unnest", [_, _, ..]) => return self.unnest_each(arguments),
            _ => {}
        }
        if let Some(request) = LockRequest::named(name) {
            return self.advisory_lock(name, request, arguments).map(Called::Value);
        }
        if let Some(function) = crate::replication::FeedFunction::named(name) {
            return self.feed_function(name, function, arguments);
        }
        if let Some((size, parameter)) = system::Size::of_function(name) {
            if choose_overload(&[&[parameter]], &types).is_err() {
                unsupported!("this form of the function {name}");
            }
            let arguments = self.convert_all(arguments, &[parameter])?;
            return Ok(Called::Value(self.task(Task::Size(size), arguments, Type::Int8)));
        }
        if let Some(function) = system::function(name, &types)? {
            let arguments = self.convert_all(arguments, function.parameters)?;
            let value = self.task(Task::System(function), arguments, function.result);
            let columns =
                function.yields.iter().map(|(name, base)| ((*name).to_owned(), (*base).into()));
            return Ok(match function.yields {
                [] => Called::Value(value),
                _ => self.unnest(ListSource::Array(value), columns.collect()),
            });
        }
        if name == "generate_series" {
            return self.series(arguments);
        }
        let fits = |(own, parameters, ..): &&(&str, &[Type], _, _)| {
            *own == name && choose_overload(&[parameters], &types).is_ok()
        };
        Ok(Called::Value(match BUILTINS.iter().find(fits) {
            Some(&(_, parameters, result, builtin)) => {
                let builtin = self.note_sequence(builtin, call, &arguments);
                let arguments = self.convert_all(arguments, parameters)?;
                self.task(Task::Builtin(builtin), arguments, result)
            }
            None => return self.built_in(name, built_in?, arguments),
        }))
    }

    /// For a call that fits the user's function. Before release 0.6 no type's name was a cast, so an older one comes first.
    fn refuse_rival_of_cast(
        &self,
        call: &FunctionCall,
        own: &Candidate,
        types: &[Type],
    ) -> Result<()> {
        let is_clear =
            own.types() == types || self.is_lenient() || own.routine.predates(Level::V0_6);
        if is_clear || self.cast_named(call, types).is_none() {
            return Ok(());
        }
        let what = format_args!("choosing between the function {} and the cast", call.name);
        Err(SqlError::unsupported(what).with_hint(
            "For the function, cast its argument to the parameter's type. For the cast, write ::.",
        ))
    }

    /// Traces the call of a built-in function.
    fn note_call(&mut self, name: &str, types: &[Type]) {
        self.trace(|it| it.is_stable |= name == "pg_typeof");
        if self.trace.is_some() && crate::catalog::added_at(name, types) == Some(Level::V0_6) {
            self.note_novelty(|| format!("this use of {name}"));
        }
    }

    fn advisory_lock(
        &mut self,
        name: &str,
        request: LockRequest,
        arguments: Vec<Expression>,
    ) -> Result<Expression> {
        let types = types_of(&arguments);
        let forms: [&[Type]; 3] = [&[], &[Type::Int8], &[Type::Int4, Type::Int4]];
        let forms = if request.takes_key() { &forms[1..] } else { &forms[..1] };
        let form = choose_overload(forms, &types)
            .map_err(|why| no_routine("function", name, &types, why))?;
        let arguments = self.convert_all(arguments, forms[form])?;
        let task = Task::Builtin(Builtin::Lock(request));
        Ok(self.task(task, arguments, request.result()))
    }

    /// The name of any type but a row's is also a cast, if the argument has one to that.
    fn cast_named(&self, call: &FunctionCall, types: &[Type]) -> Option<DeclaredType> {
        let (&[given], [], false) = (types, &call.named_arguments[..], call.variadic) else {
            return None;
        };
        let target = match Type::from_internal_name(&call.name) {
            Some(base) => is_cast_by_call(base).then(|| base.into()),
            // Stored text has the schema of each of the user's types written in.
            None if call.is_built_in || (self.is_in_view && schema_of(&call.name).is_none()) => {
                None
            }
            None if conclave_value::is_built_in(&call.name) => None,
            None => {
                let name = TypeName::Named { name: call.name.clone(), is_array: false };
                self.catalog.declared(&name).ok()
            }
        }?;
        // A domain has no functions of its own, so only what needs none can come to it.
        let is_cast = Cast::find(given, target.base, Coercion::Explicit).is_some_and(|it| {
            let is_by_text =
                [given, target.base].iter().any(|it| it.is_string() || *it == Type::Unknown);
            target.domain().is_none() || it.is_noop() || is_by_text
        });
        (is_cast
            && has_function_for_cast(given, target.base)
            && !given.is_row()
            && !target.base.is_row())
        .then_some(target)
    }

    /// Whether a call that both fit means the user's routine, and not the built-in function.
    fn prefers(
        &self,
        call: &FunctionCall,
        candidate: &Candidate,
        built_in: Option<&Resolved<&'static Function>>,
        types: &[Type],
    ) -> Result<bool> {
        let (routine, name) = (&candidate.routine, &call.name);
        let fits_better = || self.fits_better(call, candidate, built_in, types);
        let is_first = || !self.catalog.comes_after_built_in(routine, name);
        match routine.seniority(name, types) {
            Seniority::Older => Ok(true),
            Seniority::Younger => fits_better(),
            Seniority::Unknown if is_first() && fits_better()? => Ok(true),
            Seniority::Unknown => Err(error!(AMBIGUOUS_FUNCTION, "function {name} is not unique")
                .with_detail(format!(
                    "Up to release 0.3 this call meant {}, and in 0.4 the built-in function.",
                    spell_fully(&routine.name)
                ))
                .with_hint(
                    "To keep yours, end the search path with pg_catalog. Otherwise drop it, or write the schema in the call.",
                )),
        }
    }

    /// The same by PostgreSQL's rules alone.
    fn fits_better(
        &self,
        call: &FunctionCall,
        candidate: &Candidate,
        built_in: Option<&Resolved<&'static Function>>,
        types: &[Type],
    ) -> Result<bool> {
        let (own, name) = (candidate.types(), unqualified(&call.name));
        let rival = built_in.map(|it| it.arguments.clone()).or_else(|| other_form(name, types));
        let is_open = schema_of(&call.name).is_none() && call.named_arguments.is_empty();
        let Some(rival) = rival.filter(|_| is_open) else { return Ok(true) };
        // It would be hidden if it were declared just so, and came later in the search path.
        if own == rival {
            return Ok(own == candidate.routine.input_types());
        } else if built_in.is_some() && !conclave_value::has_function(name, &rival) {
            // No argument counts as a match for a parameter that takes any type.
            let is_akin = |(&given, &wanted): (&Type, &Type)| {
                given == wanted
                    || (wanted == Type::Text && (given.is_string() || given == Type::Unknown))
            };
            if !types.iter().zip(&own).all(is_akin) {
                unsupported!("choosing between the function {} and the built-in one", call.name);
            }
            return Ok(true);
        }
        let chosen = choose_overload(&[&candidate.declared_types(), &rival], types);
        Ok(chosen.map_err(|why| no_routine("function", &call.name, types, why))? == 0)
    }

    /// A call is taken for an aggregate by its name, before its types tell whether it means the user's function.
    /// `wanted` are the types of the aggregate that fits.
    pub(super) fn refuse_rival_of_aggregate(
        &self,
        call: &FunctionCall,
        types: &[Type],
        wanted: Option<&[Type]>,
    ) -> Result<()> {
        let Some(rival) = self.choose_routine(call, types)? else { return Ok(()) };
        let takes_any_type = call.name == "count"
            || call.name.ends_with("_agg")
            || types.iter().any(|it| it.element().is_some() || it.user().is_some());
        if takes_any_type || wanted != Some(types) || rival.types() == types {
            unsupported!("choosing between the function {} and the aggregate", call.name);
        }
        Ok(())
    }

    /// Notes the sequence that the call names, if any, and returns the function to call.
    fn note_sequence(
        &mut self,
        builtin: Builtin,
        call: &FunctionCall,
        arguments: &[Expression],
    ) -> Builtin {
        if matches!(builtin, Builtin::NextValue | Builtin::CurrentValue | Builtin::SetValue(_))
            && arguments[0].base() == Type::Unknown
            && let Some(Value::Text(name)) = arguments[0].as_constant()
        {
            self.stored.sequences.push(self.catalog.resolve(&parse_name(name)).into_owned());
            self.trace(|trace| trace.note_conversion(&arguments[0], Type::RegClass));
        }
        match builtin {
            Builtin::NextValue if self.is_in_view => Builtin::StoredNextValue,
            Builtin::SetValue(unknown) => {
                Builtin::SetValue(call.arguments.get(1).and_then(origin_of).unwrap_or(unknown))
            }
            other => other,
        }
    }

    fn built_in(
        &mut self,
        name: &str,
        resolved: Resolved<&'static Function>,
        arguments: Vec<Expression>,
    ) -> Result<Called> {
        let (function, types) = (resolved.function, resolved.arguments.clone());
        let value = self.apply(resolved, arguments)?;
        Ok(match function.yields {
            None => Called::Value(value),
            Some(_) => self.set_function(name, function, value, &types),
        })
    }

    /// `unnest` of several arrays.
    fn unnest_each(&mut self, arrays: Vec<Expression>) -> Result<Called> {
        let (mut all, mut columns) = (None, Vec::new());
        for array in arrays {
            let resolved = resolve_function("unnest", &[array.base()])?;
            if let Called::Rows(node, own) = self.built_in("unnest", resolved, vec![array])? {
                all = Some(parts::zip(all, node)?);
                columns.extend(own);
            }
        }
        Ok(Called::Rows(all.unwrap_or_default(), columns))
    }

    pub(super) fn task(
        &mut self,
        task: Task,
        operands: Vec<Expression>,
        result: Type,
    ) -> Expression {
        self.uses.has_effects |= !task.is_reproducible();
        self.uses.has_calls |=
            !matches!(task, Task::Builtin(Builtin::Random | Builtin::RandomUuid));
        self.note_order(&task, &operands);
        self.uses.reads_session |= matches!(
            task,
            Task::Builtin(
                Builtin::CurrentValue
                    | Builtin::LastValue
                    | Builtin::CurrentSetting
                    | Builtin::CurrentUser
                    | Builtin::StatementTime
                    | Builtin::CurrentQuery
            )
        );
        if let Task::Builtin(Builtin::SetSetting) = task {
            self.note_setting(operands[0].as_constant().and_then(Value::as_str));
        }
        let expression = Expression::task(task, operands, result);
        self.volatile_count += usize::from(expression.is_volatile());
        expression
    }

    /// Notes what the task does or asks that makes it matter when it is performed.
    fn note_order(&mut self, task: &Task, operands: &[Expression]) {
        use Builtin::*;
        let sequence = || {
            let name = operands.first()?.as_constant()?.as_str()?;
            Some(unqualified(&parse_name(name)).to_owned())
        };
        match task {
            Task::Identity | Task::Builtin(NextValue | StoredNextValue) => {
                self.uses.sequences.drawn.push(sequence())
            }
            Task::Builtin(CurrentValue | LastValue | SequencePlace) => {
                self.uses.sequences.recalled.push(sequence())
            }
            Task::Builtin(Clock) => self.uses.reads_clock = true,
            Task::Builtin(Random | RandomUuid | CurrentSetting | CurrentUser) => {}
            Task::Builtin(StatementTime | CurrentQuery) => {}
            Task::Builtin(_) => self.uses.acts = true,
            Task::Subquery(_)
            | Task::Routine { .. }
            | Task::IsUnchanged(_)
            | Task::System(_)
            | Task::LockRow(_)
            | Task::Inlined { .. }
            | Task::Fold { .. }
            | Task::Size(_) => {}
        }
    }

    fn type_of(&self, call: &FunctionCall, value: &Expression) -> Result<Expression> {
        let (base, spell) = (value.base(), |key| self.catalog.spell(key));
        self.admit_bigint_for_xid8(&[base])?;
        let is_made = matches!(&call.arguments[..], [Expr { kind: ExprKind::Row(_), .. }]);
        let name = match (self.catalog.domain_of(value.declared), base.user()) {
            (Some(domain), _) => spell(&domain.name),
            (_, Some(user)) => spell(&user.name) + base.element().map_or("", |_| "[]"),
            // It may be a table's whole row, which has forgotten its table.
            _ if base.element().unwrap_or(base) == Type::Record && !is_made => {
                unsupported!("the type of a whole row")
            }
            _ => base.to_string(),
        };
        Ok(Expression::constant(Value::labeled(value.declared.oid().into(), name), Type::RegType))
    }

    /// Without a `name`, it may set anything. The role decides what `$user` means.
    pub(super) fn note_setting(&mut self, name: Option<&str>) {
        self.uses.may_set_path |= name.is_none_or(|name| {
            ["search_path", "role"].iter().any(|it| it.eq_ignore_ascii_case(name))
        });
    }

    fn arguments(&mut self, call: &FunctionCall) -> Result<Vec<Expression>> {
        let named = call.named_arguments.iter().map(|(_, value)| value);
        call.arguments.iter().chain(named).map(|argument| self.expression(argument)).collect()
    }

    fn series(&mut self, mut arguments: Vec<Expression>) -> Result<Called> {
        let form = series_form(&types_of(&arguments))?;
        arguments.resize(3, Expression::constant(Value::Int(1), Type::Int4));
        let base = form[0];
        let bounds = self.convert_all(arguments, &[base, base, *form.get(2).unwrap_or(&base)])?;
        let slot = self.allocate(2).start;
        let (value, step) =
            (Expression::slot(slot, base), Expression::slot(slot + 1, bounds[2].base()));
        let successor = self.operator("+", Some(value.clone()), step)?;
        let bounds = bounds.try_into().unwrap_or_else(|_| unreachable!("there are three"));
        let node = Node::Series(Box::new(Series { bounds, slot, successor }));
        Ok(Called::Rows(node, vec![("generate_series".to_owned(), value)]))
    }

    /// Puts the arguments in the order of the parameters, and fills in the defaults.
    fn routine_call(&mut self, candidate: &Candidate, given: Vec<Expression>) -> Result<Call> {
        let routine = &candidate.routine;
        let mut arguments = vec![None; routine.parameters.len()];
        let as_passed =
            |(it, base): (&Expression, _)| Expression::null(base).collated(it.collation).collation;
        let collation =
            given.iter().zip(candidate.types()).map(as_passed).max().unwrap_or_default();
        for ((&position, argument), base) in
            candidate.positions.iter().zip(given).zip(candidate.types())
        {
            if candidate.spread == Some(position) {
                let empty = || {
                    Expression::new(Operation::Array, Vec::new(), routine.parameters[position].base)
                };
                arguments[position]
                    .get_or_insert_with(empty)
                    .operands
                    .push(self.widen(argument, base)?);
            } else {
                arguments[position] = Some(argument);
            }
        }
        let complete = routine.declared_parameters().zip(arguments).map(
            |((parameter, declared), argument)| match (argument, &parameter.default) {
                (Some(argument), _) if parameter.is_input && declared.domain().is_some() => {
                    self.convert(argument, declared, Coercion::Assignment)
                }
                (Some(argument), _) if parameter.is_input => {
                    self.widen(argument, parameter.base).map(|it| self.label_oids_of_record(it))
                }
                (None, Some(text)) => {
                    let default = self.stored_expression(text, parameter.base)?;
                    self.convert(default, declared, Coercion::Assignment)
                }
                _ => Ok(Expression::null(parameter.base)),
            },
        );
        let arguments = complete.collect::<Result<_>>()?;
        self.need(Object::Routine(routine.clone()), Privilege::Execute);
        self.trace(|trace| trace.meaning.uses.push(super::Use::Routine(routine.oid)));
        self.uses.routines.push(routine.id);
        self.uses.has_calls = true;
        Ok(Call { routine: routine.id, arguments, collation, is_selected: false })
    }

    /// Binds a text from the catalog, which sees none of the statement's names.
    /// A literal is read as `base` at once, but fitted to a length or a scale only when it is used.
    pub fn stored_expression(&mut self, text: &str, base: Type) -> Result<Expression> {
        self.isolated(super::Lender::Nobody, |binder| binder.default_expression(text, base))
    }

    pub(super) fn default_expression(&mut self, text: &str, base: Type) -> Result<Expression> {
        let expr = conclave_syntax::parse_expression(text)?;
        let value = self
            .within(Scope::default(), "DEFAULT expressions", |binder| binder.expression(&expr))?;
        if value.base() == Type::Unknown { self.widen(value, base) } else { Ok(value) }
    }

    fn routine_function(
        &mut self,
        candidate: Candidate,
        mut given: Vec<Expression>,
    ) -> Result<Called> {
        let routine = &candidate.routine;
        if routine.is_procedure {
            let error = error!(WRONG_OBJECT_TYPE, "{} is a procedure", routine.name);
            return Err(error.with_hint("To call a procedure, use CALL."));
        }
        if routine.returns == Some(Type::Trigger) {
            unsupported!("calling a trigger function but as a trigger");
        }
        if routine.is_polymorphic() {
            let shared =
                given.iter_mut().zip(candidate.declared_types()).filter(|it| it.1.is_polymorphic());
            let (mut values, types): (Vec<_>, Vec<_>) =
                shared.map(|(it, base)| (it, base.instantiated(candidate.element))).unzip();
            self.share_domain(&mut values, &types, routine.sharing())?;
            let mut arguments = Vec::from_iter(
                candidate.positions.iter().zip(self.convert_all(given, &candidate.types())?),
            );
            arguments.sort_by_key(|(position, _)| **position);
            let result = routine.returns.unwrap_or(Type::Void).instantiated(candidate.element);
            return self
                .polymorphic_call(routine, arguments.into_iter().map(|it| it.1).collect(), result)
                .map(Called::Value);
        }
        let call = self.routine_call(&candidate, given)?;
        let (results, declarations) = (routine.results(), routine.result_declarations());
        let collation = call.collation;
        if let (false, [(name, base)]) = (routine.returns_set, &results[..]) {
            let task = Task::Routine { id: routine.id, is_volatile: routine.volatile, collation };
            let value = self.task(task, call.arguments, *base).collated(collation);
            let value = self.convert(value, declarations[0], Coercion::Assignment)?;
            return Ok(match routine.names_its_result() {
                true => Called::Named(name.clone(), value),
                false => Called::Value(value),
            });
        }
        self.volatile_count += usize::from(routine.volatile);
        let slots = self.allocate(results.len());
        // The fields of a row have their own.
        let collation = if results.len() == 1 { collation } else { Default::default() };
        let column = |(((name, base), declared), slot)| {
            let value = Expression::slot(slot, base).collated(collation);
            Ok((name, self.convert(value, declared, Coercion::Assignment)?))
        };
        let columns = results.into_iter().zip(declarations).zip(slots.clone()).map(column);
        let columns = columns.collect::<Result<_>>()?;
        Ok(Called::Rows(Node::Routine { call, slots }, columns))
    }

    pub(super) fn procedure_call(&mut self, call: &FunctionCall) -> Result<(Call, Vec<Field>)> {
        let (candidate, given) = self.choose_procedure(call)?;
        let results = candidate.routine.results().into_iter();
        let fields = results.map(|(name, base)| Field::new(name, base)).collect();
        Ok((self.routine_call(&candidate, given)?, fields))
    }

    /// For each output parameter of the procedure that `call` means, the position of its argument.
    pub(crate) fn output_arguments(mut self, call: &FunctionCall) -> Result<Vec<Option<usize>>> {
        let (Candidate { routine, positions, .. }, _) = self.choose_procedure(call)?;
        let outputs = routine.arguments().filter(|(_, parameter)| parameter.is_output);
        Ok(outputs.map(|(output, _)| positions.iter().position(|&at| at == output)).collect())
    }

    fn choose_procedure(&mut self, call: &FunctionCall) -> Result<(Candidate, Vec<Expression>)> {
        require_plain(unqualified(&call.name), call)?;
        let given =
            self.within(Scope::default(), "CALL arguments", |binder| binder.arguments(call))?;
        let is_subquery = |part: &Expression| matches!(&part.operation, Operation::Task(task) if matches!(**task, Task::Subquery(_)));
        if given.iter().any(|argument| argument.any(&is_subquery)) {
            unsupported!("a subquery in a CALL argument");
        }
        let types = types_of(&given);
        match self.choose_routine(call, &types)? {
            Some(candidate) if candidate.routine.is_procedure => Ok((candidate, given)),
            None if !is_built_in(&call.name, &types) => {
                Err(no_routine("procedure", &call.name, &types, NoChoice::NoneFits))
            }
            _ => Err(error!(WRONG_OBJECT_TYPE, "{} is not a procedure", call.name)
                .with_hint("To call a function, use SELECT.")),
        }
    }
}

fn series_form(types: &[Type]) -> Result<Vec<Type>> {
    use Type::{Int4, Int8, Numeric, Timestamp, TimestampTz};
    let steps = |base| match base {
        Timestamp | TimestampTz => vec![base, base, Type::Interval],
        _ => vec![base; types.len().clamp(2, 3)],
    };
    let forms = [Int4, Int8, Numeric, Timestamp, TimestampTz].map(steps);
    let chosen = choose_overload(&forms.each_ref().map(Vec::as_slice), types);
    Ok(forms[chosen.map_err(|why| no_routine("function", "generate_series", types, why))?].clone())
}

/// The parameters of the built-in function that fits, of those that are more than functions of values.
fn other_form(name: &str, types: &[Type]) -> Option<Vec<Type>> {
    if name == "generate_series" {
        return series_form(types).ok();
    }
    let system = system::function(name, types).ok().flatten().map(|it| it.parameters);
    let own = BUILTINS.iter().filter(|it| it.0 == name).map(|it| it.1);
    system.into_iter().chain(own).find(|it| choose_overload(&[it], types).is_ok()).map(Vec::from)
}

pub(super) fn no_routine(kind: &str, name: &str, types: &[Type], why: NoChoice) -> SqlError {
    let types = types.iter().map(Type::to_string).collect::<Vec<_>>().join(", ");
    match why {
        NoChoice::NoneFits => error!(UNDEFINED_FUNCTION, "{kind} {name}({types}) does not exist"),
        NoChoice::Ambiguous => error!(AMBIGUOUS_FUNCTION, "{kind} {name}({types}) is not unique"),
    }
    .with_hint("You might need to add explicit type casts.")
}

fn require_plain(name: &str, call: &FunctionCall) -> Result<()> {
    if call.star || call.distinct || call.filter.is_some() || !call.order_by.is_empty() {
        fail!(WRONG_OBJECT_TYPE, "{name} is not an aggregate function");
    }
    Ok(())
}

/// For a call that means none of the user's routines: nothing that it says may be passed over.
fn require_built_in(call: &FunctionCall, types: &[Type]) -> Result<()> {
    let name = unqualified(&call.name);
    let is_known = conclave_value::is_built_in(name) || OF_EXTENSIONS.contains(&name);
    if (schema_of(&call.name).is_some() && !OF_EXTENSIONS.contains(&name))
        || !(is_known || call.named_arguments.is_empty())
    {
        return Err(no_routine("function", &call.name, types, NoChoice::NoneFits));
    } else if super::grouping::is_window_function(name) {
        fail!(WRONG_OBJECT_TYPE, "window function {name} requires an OVER clause");
    } else if call.variadic {
        unsupported!("VARIADIC in a call of {name}");
    }
    refuse_named_arguments(call)
}

pub(super) fn refuse_named_arguments(call: &FunctionCall) -> Result<()> {
    if !call.named_arguments.is_empty() {
        unsupported!("naming the arguments of {}", call.name);
    }
    Ok(())
}

fn is_cast_by_call(to: Type) -> bool {
    !to.is_pseudo() && !to.is_reference() && to != Type::Xid8
}

/// A cast that needs a function can be written as a call only if PostgreSQL has named that after the type.
fn has_function_for_cast(from: Type, to: Type) -> bool {
    use Type::*;
    match (from, to) {
        (Int4 | Int8, Bit) | (Bool | Inet, Varchar | Char) => false,
        (Xid8, _) => to.is_string(),
        _ => to != Varchar || from.internal_name() != "char",
    }
}

const SET_VALUE: Builtin = Builtin::SetValue(ValueOrigin::Unknown);

fn origin_of(value: &Expr) -> Option<ValueOrigin> {
    match &value.kind {
        ExprKind::Column { name, .. } if name == "last_value" => Some(ValueOrigin::Look),
        ExprKind::Function(call) => match unqualified(&call.name) {
            "pg_sequence_last_value" => Some(ValueOrigin::Look),
            "max" | "min" => Some(ValueOrigin::Rows),
            _ => None,
        },
        ExprKind::Cast(inner, ..) => origin_of(inner),
        ExprKind::Coalesce(values) => origin_of(values.first()?),
        ExprKind::Operator { symbol, left: Some(left), right } => match symbol.as_str() {
            "+" => origin_of(left).or_else(|| origin_of(right)),
            "-" => origin_of(left),
            _ => None,
        },
        ExprKind::Subquery(query) => match &query.body {
            QueryBody::Select(select) => match &select.items[..] {
                [SelectItem::Expr { expr, .. }] => origin_of(expr),
                _ => None,
            },
            _ => None,
        },
        _ => None,
    }
}
