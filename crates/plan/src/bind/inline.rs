//! The routines that are bound in place of their calls: polymorphic functions in SQL, and the user's aggregates.

use std::mem::{replace, take};
use std::sync::Arc;

use conclave_syntax::Referent;
use conclave_syntax::ast::{self, FunctionCall, Privilege, Statement};
use conclave_value::{Coercion, Result, Type, Value, resolve_function};

use super::Binder;
use super::call::Called;
use super::scalar::types_of;
use super::scope::{Name, Names, Scope};
use crate::catalog::{AggregateDefinition, Catalog, Object, Routine, schema_name};
use crate::plan::{Expression, Operation, Task};
use crate::stop::{fail, unsupported};

impl Routine {
    pub fn is_polymorphic(&self) -> bool {
        self.parameters.iter().map(|it| it.base).chain(self.returns).any(Type::is_polymorphic)
    }

    /// That of a polymorphic function, for its first row only.
    pub fn only_query(&self) -> Result<Box<ast::Query>> {
        let is_plain = self.is_sql
            && !self.returns_set
            && !self.security_definer
            && self.search_path.is_none()
            && self
                .returns
                .is_some_and(|it| it.is_polymorphic() || !(it.is_pseudo() || it.is_row()))
            && self.parameters.iter().any(|it| it.base.is_polymorphic())
            && self
                .parameters
                .iter()
                .all(|it| !it.is_output && !it.is_variadic && it.default.is_none());
        if is_plain
            && let Ok([only]) = <[_; 1]>::try_from(conclave_syntax::parse_paced(&self.body)?)
            && let Statement::Query(mut query) = only.tree
        {
            let one =
                ast::Expr { kind: ast::ExprKind::Literal(Value::Int(1), Type::Int4), position: 0 };
            if *query.limit.get_or_insert(one.clone()) == one {
                return Ok(query);
            }
        }
        unsupported!("a polymorphic function that is more than one query in SQL for one value")
    }
}

impl Catalog {
    /// Those that cannot do without this function, which it no longer has.
    pub fn aggregates_using(&self, dropped: &Object) -> Vec<Object> {
        let Object::Routine(dropped) = dropped else { return Vec::new() };
        let name = ast::qualified(schema_name(&dropped.name), ast::unqualified(&dropped.name));
        let dropped = dropped.clone();
        let uses = move |it: &AggregateDefinition| {
            (it.step == name || it.finish.as_ref() == Some(&name))
                && (dropped.is_polymorphic() || dropped.input_types().first() == Some(&it.state))
        };
        self.search(
            move |it| matches!(it, Object::Routine(it) if it.aggregate.as_ref().is_some_and(&uses)),
        )
    }
}

impl Binder<'_> {
    fn note_inlined(&mut self, routine: &Arc<Routine>) {
        self.need(Object::Routine(routine.clone()), Privilege::Execute);
        self.trace(|trace| trace.meaning.uses.push(super::Use::Routine(routine.oid)));
    }

    /// A view must mean the same under any search path, such as the empty one of a dump.
    fn require_full_names(&self, routine: &Routine) -> Result<()> {
        let query = routine.body.trim_matches(|it: char| it == ';' || it.is_whitespace());
        let Ok(references) = conclave_syntax::references(query) else {
            unsupported!("a view of a polymorphic function with a comment after its semicolon")
        };
        for (referent, name) in references.iter().filter(|it| ast::schema_of(&it.1).is_none()) {
            let is_the_users = match referent {
                Referent::Function => !self.catalog.visible_routines(name).is_empty(),
                Referent::Relation | Referent::Type => {
                    self.catalog.relation(&self.catalog.resolve(name)).is_ok()
                }
                _ => false,
            };
            if is_the_users {
                unsupported!(
                    "a view of a polymorphic function that names {name} without its schema"
                );
            }
        }
        Ok(())
    }

    /// The `arguments` have the types that the parameters stand for.
    pub(super) fn polymorphic_call(
        &mut self,
        routine: &Arc<Routine>,
        mut arguments: Vec<Expression>,
        result: Type,
    ) -> Result<Expression> {
        self.note_inlined(routine);
        if self.is_in_view || self.trace.is_some() {
            self.require_full_names(routine)?;
        }
        let (query, slots) = (routine.only_query()?, self.allocate(arguments.len()));
        self.note_shapes(slots.start, &arguments);
        let domain = self.domain_of_result(routine, &arguments);
        let names = routine.parameters.iter().map(|it| it.name.clone().unwrap_or_default());
        let name = |((name, slot), value): (_, &Expression)| Name {
            name,
            slot,
            declared: value.declared,
            collation: value.collation,
        };
        let columns = Vec::from_iter(names.zip(slots.clone()).zip(&arguments).map(name));
        let nulls = columns
            .iter()
            .map(|it| Expression::condition(Operation::IsNull, vec![it.expression()]));
        let has_null = Expression::condition(Operation::Or, nulls.collect());

        // The body sees none of the caller's names, but has its rights.
        let (inlined, table_count) =
            (self.inlined.replace(columns.clone()), self.uses.tables.len());
        let scopes =
            replace(&mut self.scopes, vec![Scope::new(Names { relations: Vec::new(), columns })]);
        let hidden = (
            take(&mut self.common_tables),
            self.variables.take(),
            take(&mut self.is_in_view),
            take(&mut self.lender),
            self.trace.take(),
            replace(&mut self.is_in_old_routine, routine.predates(conclave_types::Level::V0_6)),
        );
        let (value, _) = self.descend(1, |binder| binder.scalar_subquery(&query))?;
        (
            self.common_tables,
            self.variables,
            self.is_in_view,
            self.lender,
            self.trace,
            self.is_in_old_routine,
        ) = hidden;
        (self.scopes, self.inlined) = (scopes, inlined);
        if routine.volatile
            && (self.uses.tables.len() > table_count || !value.reads(|it| slots.contains(&it)))
        {
            unsupported!(
                "a volatile polymorphic function that reads tables, or none of its arguments,"
            );
        }
        // A part of the body that reads no argument is run only once for all calls.
        if !value.is_steady() {
            unsupported!("a polymorphic function that calls a volatile one, or one for rows,");
        }

        let mut value = match domain {
            Some(domain) => self.give_domain_unless_null(value, result, domain)?,
            None => {
                let converted = self.convert(value, result, Coercion::Assignment)?;
                self.without_domain_of_elements(converted)
            }
        };
        let declared = self.type_of_one(result.into(), domain.map(|_| &value));
        if routine.strict {
            value = Expression::new(
                Operation::Case,
                vec![has_null, Expression::null(result), value],
                result,
            );
        }
        arguments.push(value);
        let task = Task::Inlined { first: slots.start, is_volatile: routine.volatile };
        Ok(Expression { declared, ..self.task(task, arguments, result) })
    }

    /// The user's aggregate that this call means, if any has its name. It collects its group, and then goes through that.
    pub(super) fn own_aggregate(&mut self, call: &FunctionCall) -> Result<Option<Expression>> {
        if call.is_built_in
            || self.catalog.visible_routines(&call.name).iter().all(|it| it.aggregate.is_none())
        {
            return Ok(None);
        } else if call.over.is_some() {
            unsupported!("the user's aggregate as a window function");
        }
        let group =
            self.aggregate(&FunctionCall { name: "array_agg".to_owned(), ..call.clone() })?;
        let given = group.base().element().expect("it is an array");
        let Some((routine, wanted)) = self.choose_aggregate(call, given)? else {
            fail!(UNDEFINED_FUNCTION, "function {}({given}) does not exist", call.name);
        };
        let group = self.widen(group, wanted.array().unwrap_or(wanted))?;
        self.note_inlined(&routine);
        self.fold_group(routine.aggregate.as_ref().expect("it is one"), group).map(Some)
    }

    /// What the aggregate makes of the elements of `group`.
    pub fn fold_group(
        &mut self,
        definition: &AggregateDefinition,
        group: Expression,
    ) -> Result<Expression> {
        let AggregateDefinition { step, finish, state, initial } = definition;
        let (element, first) =
            (group.base().element().expect("it is an array"), self.allocate(2).start);
        self.note_shape(first + 1, [&group]);
        let state = state.instantiated(element);
        let start = initial.as_deref().map_or(Value::Null, Value::text);
        let start =
            self.convert(Expression::constant(start, Type::Unknown), state, Coercion::Explicit)?;
        let (step, is_strict) = self.call_by_name(
            step,
            vec![Expression::slot(first, state), Expression::slot(first + 1, element)],
        )?;
        if step.base() != state {
            fail!(DATATYPE_MISMATCH, "return type of the transition function is not {state}");
        }
        let is_alike = state == element
            || [state, element].iter().all(|it| matches!(it, Type::Text | Type::Varchar));
        if is_strict && initial.is_none() && !is_alike {
            fail!(
                INVALID_FUNCTION_DEFINITION,
                "a strict transition function needs an initial value, since {element} is not {state}"
            );
        }
        let folded = self.task(Task::Fold { first, is_strict }, vec![group, start, step], state);
        match finish {
            Some(name) => Ok(self.call_by_name(name, vec![folded])?.0),
            None => Ok(folded),
        }
    }

    /// Returns also whether the function is strict. A name without a schema is built in.
    fn call_by_name(
        &mut self,
        name: &str,
        arguments: Vec<Expression>,
    ) -> Result<(Expression, bool)> {
        let call = FunctionCall {
            name: name.to_owned(),
            is_built_in: ast::schema_of(name).is_none(),
            ..Default::default()
        };
        let types = types_of(&arguments);
        let is_strict = match self.choose_routine(&call, &types)? {
            Some(candidate) => candidate.routine.strict,
            None => resolve_function(name, &types)?.function.is_strict(),
        };
        match self.function_of(&call, arguments)? {
            Called::Value(value) | Called::Named(_, value) => Ok((value, is_strict)),
            Called::Rows(..) => fail!(DATATYPE_MISMATCH, "function {name} returns a set"),
        }
    }
}
