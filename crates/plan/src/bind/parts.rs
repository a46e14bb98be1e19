//! Binds the values that have parts, arrays and rows, and the functions that give sets.

use conclave_syntax::ast;
use conclave_syntax::ast::Expr;
use conclave_value::{
    Cast, Coercion, Collation, Comparison, DeclaredType, Function, Resolved, Result, SqlState,
    Text, Type, Value, resolve_aggregate, resolve_function, resolve_operator,
};

use super::Binder;
use super::call::Called;
use super::domains::is_empty;
use super::scalar::{Bound, size_of, subquery_task, types_of};
use crate::plan::*;
use crate::stop::{error, fail, unsupported};
use crate::system;

/// A row of no declared type.
pub fn row(values: Vec<Expression>, names: Vec<Text>) -> Expression {
    Expression::new(Operation::Row(names.into()), values, Type::Record)
}

/// The row of a relation, or null if an outer join has left its `witness` null.
pub(super) fn optional_row(witness: Slot, row: Expression) -> Expression {
    unless_null(Expression::slot(witness, Type::Void), row)
}

/// `witness` is such a slot, or the call whose outputs the row has.
pub(super) fn unless_null(witness: Expression, row: Expression) -> Expression {
    let is_absent = Expression::condition(Operation::IsNull, vec![witness]);
    Expression::new(
        Operation::Case,
        vec![is_absent, Expression::null(Type::Record), row],
        Type::Record,
    )
}

/// Undoes [`unless_null`], for those to whom a row of nulls is as good as none.
fn with_fields(mut row: Expression) -> Expression {
    let is_witness = |it: &Expression| match &it.operation {
        Operation::Task(task) => {
            matches!(**task, Task::Routine { .. }) && it.base() == Type::Record
        }
        _ => it.as_slot().is_some() && it.base() == Type::Void,
    };
    match (&row.operation, &row.operands[..]) {
        (Operation::Case, [test, _, _]) if test.operands.first().is_some_and(is_witness) => {
            row.operands.remove(2)
        }
        _ => row,
    }
}

pub fn field(row: Expression, name: &str) -> Result<Expression> {
    let (base, mut row) = (row.base(), with_fields(row));
    if let Operation::Row(names) = &row.operation
        && let Some(position) = names.iter().position(|own| own == name)
    {
        return Ok(row.operands.swap_remove(position));
    }
    let Some(fields) = base.fields() else {
        if base == Type::Record {
            unsupported!("selecting a field of a row whose type is not declared");
        }
        fail!(WRONG_OBJECT_TYPE, "column notation .{name} applied to type {base}");
    };
    let position = fields.iter().position(|(own, _)| own == name).ok_or_else(|| {
        if super::scope::is_system_column(name) {
            return conclave_value::SqlError::unsupported(format_args!(
                "the system column {name} of a row"
            ));
        }
        error!(UNDEFINED_COLUMN, "column \"{name}\" not found in data type {base}")
    })?;
    Ok(Expression::new(Operation::Field(position), vec![row], fields[position].1))
}

/// One expression for each field of a row whose type is declared. The row is evaluated for each.
pub fn fields(row: &Expression) -> Option<Vec<(String, Expression)>> {
    let select = |(position, (name, declared)): (_, &(Text, DeclaredType))| {
        (
            name.to_string(),
            Expression::new(Operation::Field(position), vec![row.clone()], *declared),
        )
    };
    Some(row.base().fields()?.iter().enumerate().map(select).collect())
}

/// The elements of a short array that the statement spells out, if it has any.
fn listed(array: &Expression) -> Option<Vec<Expression>> {
    let element = array.base().element()?;
    let items = match &array.operation {
        Operation::Array => array.operands.clone(),
        Operation::Constant(value) => {
            let items = value.items().filter(|items| items.len() <= 64)?;
            items.iter().map(|item| Expression::constant(item.clone(), element)).collect()
        }
        _ => return None,
    };
    (!items.is_empty()).then_some(items)
}

fn array_type(element: DeclaredType) -> Result<DeclaredType> {
    match element.base.array() {
        Some(base) => Ok(DeclaredType { base, ..element.without_domain() }),
        None => unsupported!("an array of {element}"),
    }
}

impl Binder<'_> {
    /// `element` is given if the array is cast at once.
    pub(super) fn array(
        &mut self,
        items: &[Expr],
        element: Option<DeclaredType>,
    ) -> Result<Expression> {
        let items = self.expressions(items)?;
        let (items, element) = match element {
            Some(element) => {
                let items =
                    items.into_iter().map(|it| self.convert(it, element, Coercion::Explicit));
                (items.collect::<Result<_>>()?, element)
            }
            None if items.is_empty() => {
                fail!(INDETERMINATE_DATATYPE, "cannot determine type of empty array")
            }
            None => self.unify(items, "ARRAY")?,
        };
        let array = Expression::new(Operation::Array, items, array_type(element)?);
        self.fold(&array).unwrap_or(Ok(array))
    }

    /// Collects the rows in the order in which the query gives them.
    pub(super) fn array_of(&mut self, query: &ast::Query) -> Result<Expression> {
        let (Bound { query: Query { node, outputs }, logical }, outside, _) =
            self.subquery(query)?;
        if outputs.len() != 1 {
            fail!(SYNTAX_ERROR, "subquery must return only one column");
        }
        let (declared, slot) = (array_type(outputs[0].declared)?, self.allocate(1).start);
        let gathered = Expression::slot(slot, declared).collated(outputs[0].collation);
        self.note_shape(slot, &outputs);
        let call = AggregateCall {
            slot,
            name: "array_agg".to_owned(),
            function: resolve_aggregate("array_agg", &types_of(&outputs))?.function,
            arguments: outputs,
            is_distinct: false,
            order: Vec::new(),
            filter: None,
        };
        let collected = |input| {
            let ((keys, carried), calls) = (Default::default(), vec![call.clone()]);
            Node::Aggregate(Box::new(Grouping { input, keys, calls, is_streamed: true, carried }))
        };
        let choices = vec![gathered, Expression::constant(Value::list([]), declared)];
        let outputs = vec![Expression::new(Operation::Coalesce, choices, declared)];
        let query = Bound {
            query: Query { node: collected(node), outputs },
            logical: (collected(logical.0), logical.1),
        };
        Ok(subquery_task(SubqueryKind::Scalar, query, Vec::new(), outside, declared))
    }

    pub(super) fn subscript(&mut self, array: &Expr, subscripts: &[Expr]) -> Result<Expression> {
        let mut arguments = vec![self.expression(array)?];
        let declared = arguments[0].declared;
        if declared.base == Type::Jsonb {
            unsupported!("a subscript of jsonb");
        }
        let letter =
            (declared.base == Type::Name && subscripts.len() == 1).then_some(Type::Letter.into());
        let Some(element) = declared.element().or(letter) else {
            fail!(
                DATATYPE_MISMATCH,
                "cannot subscript type {declared} because it does not support subscripting"
            );
        };
        for subscript in self.expressions(subscripts)? {
            arguments.push(self.argument_of("a subscript", subscript, Type::Int4)?);
        }
        if letter.is_some() {
            let function = resolve_function("name[]", &[Type::Text, Type::Int4])?.function;
            return Ok(Expression::new(Operation::Function(function), arguments, element));
        }
        let name = if subscripts.len() == 1 { "[]" } else { "[:]" };
        let Resolved { function, result, .. } = resolve_function(name, &types_of(&arguments))?;
        let declared = self.type_of_one(DeclaredType { base: result, ..element }, &arguments[..1]);
        Ok(Expression::new(Operation::Function(function), arguments, declared))
    }

    pub(super) fn quantified_array(
        &mut self,
        left: &Expr,
        symbol: &str,
        all: bool,
        array: &Expr,
    ) -> Result<Expression> {
        let left = self.expression(left)?;
        let (first_slot, first_reference) = (self.slot_count, self.references.len());
        let array = self.expression(array)?;
        let Some(element) =
            array.base().element().or(Some(array.base()).filter(|it| *it == Type::Unknown))
        else {
            fail!(WRONG_OBJECT_TYPE, "op ANY/ALL (array) requires array on right side");
        };
        let resolved = self.operator_between(symbol, [&left, &array], element)?;
        if resolved.result != Type::Bool {
            fail!(WRONG_OBJECT_TYPE, "op ANY/ALL (array) requires operator to yield boolean");
        }
        // An aggregate, a window function or a function that gives a set has a slot, but is no reference.
        let is_fixed = self.outer_references(first_slot, first_reference).is_empty()
            && !array.reads(|slot| slot >= self.parameters.len())
            && !array.is_volatile();
        let function = resolved.function.collated(left.collation.max(array.collation));
        let left = self.widen_compared(left, resolved.arguments[0])?;
        let is_membership = match resolved.function.comparison() {
            Some(Comparison::Equal) => !all,
            Some(Comparison::NotEqual) => all,
            _ => false,
        };
        let compares = resolved.function.comparison().is_some();
        let [left, array] = match compares && array.base() != Type::Unknown {
            true => self.compared([left, array])?,
            false => [left, array],
        };
        if let (true, Some(items)) = (is_membership, listed(&array)) {
            let items =
                items.into_iter().map(|item| self.widen_compared(item, resolved.arguments[1]));
            let operands = std::iter::once(Ok(left)).chain(items).collect::<Result<_>>()?;
            let is_member = Expression::condition(Operation::In, operands);
            return Ok(if all { is_member.negated() } else { is_member });
        }
        let was_unknown = array.base() == Type::Unknown;
        let array = self.widen_compared(array, array_type(resolved.arguments[1].into())?.base)?;
        let array = if compares && was_unknown { self.compared_with(&left, array)? } else { array };
        // What does not change from row to row is a subquery: it is hashed, and can pick a scan's keys.
        if !is_membership || !is_fixed || self.is_in_view || first_reference == 0 {
            let function = self.reading_patterns(function, std::slice::from_ref(&array))?;
            let operation = Operation::Quantified(function, all);
            return Ok(Expression::condition(operation, vec![left, array]));
        }
        let tests = vec![resolve_operator("=", Some(left.base()), left.base())?.function];
        let (kind, query) = (
            SubqueryKind::Quantified { tests, all: false },
            Query { node: Node::Once, outputs: vec![array] },
        );
        let subquery = Subquery { is_array: true, ..Subquery::new(kind, query, false) };
        self.uses.has_subqueries = true;
        let is_member = Expression::task(Task::Subquery(subquery), vec![left], Type::Bool);
        Ok(if all { is_member.negated() } else { is_member })
    }

    /// `ctid`: a text that tells a table's row from all others, and from what it was before a change.
    pub(super) fn row_identity(&mut self, alias: Option<&str>) -> Option<Result<Expression>> {
        let mut tables =
            self.scopes.last()?.names.relations.iter().filter(|it| !it.stored_key.is_empty());
        let relation = match alias {
            Some(alias) => self.find_relation(alias).filter(|it| !it.stored_key.is_empty()),
            None => tables.next().filter(|_| tables.next().is_none()),
        };
        let (key, columns) = (&relation?.stored_key, &relation?.columns);
        let length = Expression::constant(Value::Int(key.len() as i64), Type::Int4);
        let slots = Vec::from_iter(key.iter().copied().chain(columns.iter().map(|it| it.slot)));
        self.references.extend(&slots);
        slots.iter().for_each(|&slot| self.need_to_read(slot));
        let row = slots.into_iter().map(|slot| Expression::slot(slot, Type::Void));
        let key = [length].into_iter().chain(row).collect();
        Some(
            resolve_function("text of key", &[])
                .map(|it| Expression::new(Operation::Function(it.function), key, Type::Text)),
        )
    }

    /// Those of a function that gives records, with the columns that `alias` defines.
    pub(super) fn rows_as_defined(
        &mut self,
        call: &ast::FunctionCall,
        alias: &ast::Alias,
    ) -> Result<Called> {
        if matches!(call.name.trim_end_matches("set"), "json_to_record" | "jsonb_to_record") {
            return self.rows_of_json(call, alias);
        }
        let (node, row) = match self.plain_function(call)? {
            Called::Rows(node, mut columns) if matches!(&columns[..], [(_, only)] if only.base() == Type::Record) => {
                (node, columns.remove(0).1)
            }
            Called::Value(row) if row.base() == Type::Record => {
                let slot = self.allocate(1).start;
                (
                    Node::Once.projected(vec![(slot, row)], false),
                    Expression::slot(slot, Type::Record),
                )
            }
            _ => fail!(
                SYNTAX_ERROR,
                "a column definition list is only allowed for functions returning \"record\""
            ),
        };
        let (function, mut columns) =
            (resolve_function("text of field", &[])?.function, Vec::new());
        for (position, (name, declared)) in alias.columns.iter().zip(&alias.types).enumerate() {
            let [position, count] = [position, alias.types.len()]
                .map(|it| Expression::constant(Value::Int(it as i64), Type::Int4));
            let text = Expression::new(
                Operation::Function(function),
                vec![row.clone(), position.clone(), count],
                Type::Text,
            );
            let read =
                self.convert(text, self.catalog.declared(declared)?, Coercion::Procedural)?;
            let (check, declared) =
                (resolve_function("field as defined", &[])?.function, read.declared);
            let operands = vec![row.clone(), position, read];
            columns.push((
                name.clone(),
                Expression::new(Operation::Function(check), operands, declared),
            ));
        }
        Ok(Called::Rows(node, columns))
    }

    fn rows_of_json(&mut self, call: &ast::FunctionCall, alias: &ast::Alias) -> Result<Called> {
        let ([json], []) = (&call.arguments[..], &call.named_arguments[..]) else {
            fail!(UNDEFINED_FUNCTION, "function {} takes one argument", call.name);
        };
        let json = self.expression(json)?;
        let json = self.argument_of(
            &call.name,
            json,
            if call.name.starts_with("jsonb") { Type::Jsonb } else { Type::Json },
        )?;
        let json = vec![self.widen(json, Type::Json)?];
        let objects = match call.name.ends_with("set") {
            true => self.apply(resolve_function("json_array_elements", &[Type::Json])?, json)?,
            false => Expression::new(Operation::Array, json, Type::Array(&Type::Json)),
        };
        let Called::Rows(node, object) =
            self.unnest(ListSource::Array(objects), vec![(String::new(), Type::Json.into())])
        else {
            unreachable!("it gives rows")
        };
        let mut columns = Vec::new();
        for (name, declared) in alias.columns.iter().zip(&alias.types) {
            let declared = self.catalog.declared(declared)?;
            let function = match declared.base.element() {
                None if declared.base.is_json() => "member as json",
                None if !declared.base.is_row() => "member as text",
                Some(element) if !element.is_row() && !element.is_json() => "member as array",
                _ => unsupported!("taking a column of type {declared} from JSON"),
            };
            let arguments =
                vec![object[0].1.clone(), Expression::constant(Value::text(&**name), Type::Text)];
            let text = self.apply(resolve_function(function, &types_of(&arguments))?, arguments)?;
            columns.push((name.clone(), self.convert(text, declared, Coercion::Procedural)?));
        }
        Ok(Called::Rows(node, columns))
    }

    /// A row is null if all its fields are, and not null if none is.
    pub(super) fn null_test(&mut self, operand: &Expr, is_null: bool) -> Result<Expression> {
        let test = |value| match Expression::condition(Operation::IsNull, vec![value]) {
            test if is_null => test,
            test => test.negated(),
        };
        let operand = with_fields(self.expression(operand)?);
        let values = match (&operand.operation, operand.base().fields()) {
            (Operation::Row(_), _) => operand.operands,
            _ if !operand.base().is_row() => return Ok(test(operand)),
            (_, Some(own)) if !operand.has_task() => {
                self.count_parts(own.len() * (size_of(&operand) + 2))?;
                fields(&operand).into_iter().flatten().map(|(_, it)| it).collect()
            }
            _ => unsupported!("IS NULL of this row"),
        };
        Ok(Expression::condition(Operation::And, values.into_iter().map(test).collect()))
    }

    /// Makes a row of a declared type from one value for each of its fields.
    pub(crate) fn convert_row(
        &mut self,
        values: Vec<Expression>,
        target: Type,
        coercion: Coercion,
    ) -> Result<Expression> {
        let fields = target.fields().unwrap_or_default();
        if values.len() != fields.len() {
            fail!(CANNOT_COERCE, "cannot cast type record to {target}");
        }
        self.refuse_arrays_of_domains(target, |at| {
            !matches!(values[at].operation, Operation::Field(_)) && !is_empty(&values[at])
        })?;
        let coercion = coercion.max(Coercion::Assignment);
        let values = values
            .into_iter()
            .zip(fields)
            .map(|(value, field)| self.convert(value, field.1, coercion));
        let names = fields.iter().map(|(name, _)| name.clone()).collect();
        Ok(Expression::new(Operation::Row(names), values.collect::<Result<_>>()?, target))
    }

    /// To `regclass` or one of its relatives, by way of the object's name or its identifier.
    pub(super) fn convert_to_reference(
        &mut self,
        value: Expression,
        target: Type,
        coercion: Coercion,
    ) -> Result<Option<Expression>> {
        if Cast::find(value.base(), target, coercion).is_none() {
            return Ok(None);
        }
        let is_literal = value.base() == Type::Unknown;
        let is_name = value.base().is_string() || is_literal;
        let is_text = self.is_relation_name(&value) && !self.is_from_client(&value);
        let value =
            self.convert(value, if is_name { Type::Text } else { Type::Oid }, Coercion::Explicit)?;
        if let Some(name) = value.as_constant().and_then(Value::as_str).filter(|_| is_literal) {
            self.require_object(target, name)?;
        }
        Ok(Some(self.task(Task::System(system::cast_to(target, is_text)), vec![value], target)))
    }

    /// Whether digits in it would be a name. A stored definition keeps its meaning.
    fn is_relation_name(&self, value: &Expression) -> bool {
        matches!(value.base(), Type::Text | Type::Varchar) && !self.is_in_view && !self.is_strict()
    }

    /// The same, for the operand of a cast. A bare parameter, or a lifted literal, is a text only here.
    pub(super) fn spells_relation(&self, written: &Expr, value: &Expression) -> bool {
        self.is_relation_name(value) && !matches!(written.kind, ast::ExprKind::Parameter(_))
    }

    pub(super) fn relation_named(&mut self, name: Expression) -> Expression {
        self.task(Task::System(system::cast_to(Type::RegClass, true)), vec![name], Type::RegClass)
    }

    /// A literal that names nothing is an error even if no row comes to need it. Our own catalog has less
    /// than PostgreSQL's, so its names are left to their use.
    fn require_object(&self, kind: Type, name: &str) -> Result<()> {
        let is_of_catalog = ["pg_", "information_schema"].iter().any(|it| name.contains(it));
        // A routine is compiled anew as it runs, also for the statements that it has passed.
        let is_stored = self.is_in_view || self.trace.is_some() || self.variables.is_some();
        if is_stored || is_of_catalog || name.starts_with('_') {
            return Ok(());
        }
        match kind {
            Type::RegClass | Type::RegType => match system::identify(self.catalog, kind, name) {
                Err(error) if error.state != SqlState::FEATURE_NOT_SUPPORTED => Err(error),
                _ => Ok(()),
            },
            _ => Ok(()),
        }
    }

    /// The rows of a built-in function that gives a set as an array.
    pub(super) fn set_function(
        &mut self,
        name: &str,
        function: &Function,
        array: Expression,
        arguments: &[Type],
    ) -> Called {
        let column = |&(own, declared): &(&str, Type)| {
            (
                if own.is_empty() { name } else { own }.to_owned(),
                function.instantiate(declared, arguments).into(),
            )
        };
        self.unnest(
            ListSource::Array(array),
            function.yields.unwrap_or_default().iter().map(column).collect(),
        )
    }

    pub(super) fn unnest(
        &mut self,
        source: ListSource,
        mut columns: Vec<(String, DeclaredType)>,
    ) -> Called {
        let (slots, ordinal) = (self.allocate(columns.len()), self.allocate(1).start);
        let collation = match &source {
            ListSource::Array(array) => {
                Expression::collation_of(array.operands.iter().chain([array]))
            }
            ListSource::System(..) | ListSource::Sequence(_) => Collation::Default,
        };
        if let (ListSource::Array(array), 1) = (&source, columns.len()) {
            self.note_shape(slots.start, [array]);
            if matches!(array.operation, Operation::Function(it) if it.name() == "unnest") {
                columns[0].1 = self.type_of_one(columns[0].1, &array.operands);
                self.note_shape(slots.start, &array.operands);
                self.note_one_of_them(slots.start, columns[0].1);
            }
        }
        let list = List { source, slots: slots.clone(), is_spread: columns.len() > 1 };
        let column = |((name, declared), slot): ((_, DeclaredType), _)| {
            (name, Expression::slot(slot, declared).collated(collation))
        };
        let columns = columns.into_iter().zip(slots).map(column).collect();
        Called::Rows(Node::Unnest(Box::new(Unnest { lists: vec![list], ordinal })), columns)
    }
}

/// Makes the rows of two functions go side by side.
pub(super) fn zip(first: Option<Node>, second: Node) -> Result<Node> {
    match (first, second) {
        (None, only) => Ok(only),
        (Some(Node::Unnest(mut both)), Node::Unnest(second)) => {
            let written: Vec<_> = both.lists.iter().flat_map(|list| list.slots.clone()).collect();
            let is_nested = |list: &List| matches!(&list.source, ListSource::Array(it) if it.reads_any(&written));
            if second.lists.iter().any(is_nested) {
                unsupported!("a set-returning function inside another");
            }
            both.lists.extend(second.lists);
            Ok(Node::Unnest(both))
        }
        _ => unsupported!("this set-returning function beside another"),
    }
}
