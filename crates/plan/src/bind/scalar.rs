//! Binds expressions, but for calls of functions.

use std::mem::take;

use conclave_syntax::ast;
use conclave_syntax::ast::{Expr, ExprKind};
use conclave_value::{
    Coercion, Collation, Comparison, Context, DeclaredType, Function, Resolved, Result, Type,
    Value, common_type, is_aggregate, resolve_operator,
};

use super::Binder;
use super::comparison::searches_an_array;
use super::domains::{Sharing, makes_an_array};
use super::former::Construct;
use super::parts::{field, row};
use crate::plan::{Expression, Node, Operation, Query, Slot, Subquery, SubqueryKind, Task, effort};
use crate::protocol::Field;
use crate::stop::{error, fail, unsupported};

impl Binder<'_> {
    pub(super) fn expression(&mut self, expr: &Expr) -> Result<Expression> {
        let bound = self.trace_position(expr, |binder| binder.expression_kind(expr));
        bound.map_err(|error| error.at(expr.position))
    }

    pub(super) fn expressions(&mut self, exprs: &[Expr]) -> Result<Vec<Expression>> {
        exprs.iter().map(|expr| self.expression(expr)).collect()
    }

    fn expression_kind(&mut self, expr: &Expr) -> Result<Expression> {
        let test = |operation, operand| Expression::condition(operation, vec![operand]);
        match &expr.kind {
            ExprKind::Literal(value, base) => Ok(Expression::constant(value.clone(), *base)),
            ExprKind::Parameter(position) => self.parameter(*position),
            ExprKind::Column { table, name } => self.named(|it| it.column(table.as_deref(), name)),
            ExprKind::ColumnIn(names) => self.named(|it| it.column_in(names)),
            ExprKind::WholeRow(name) => self.named(|it| it.row_named(name)),
            ExprKind::Default => fail!(SYNTAX_ERROR, "DEFAULT is not allowed in this context"),
            ExprKind::Operator { symbol, left, right } => {
                if let ("<" | "<=" | ">" | ">=", Some(ExprKind::Row(lefts)), ExprKind::Row(rights)) =
                    (&**symbol, left.as_ref().map(|it| &it.kind), &right.kind)
                    && !lefts.is_empty()
                    && lefts.len() == rights.len()
                {
                    return self.order_of_rows(symbol, lefts, rights);
                }
                let xmax = left.as_ref().and_then(|it| self.test_of_xmax(symbol, [it, right]));
                if let Some(test) = xmax {
                    return Ok(test);
                }
                let left = left.as_ref().map(|left| self.expression(left)).transpose()?;
                let right = self.expression(right)?;
                self.operator(symbol, left, right)
            }
            ExprKind::And(operands) => self.connective(Operation::And, operands, "AND"),
            ExprKind::Or(operands) => self.connective(Operation::Or, operands, "OR"),
            ExprKind::Not(operand) => Ok(self.condition(operand, "NOT")?.negated()),
            ExprKind::IsNull(operand) => self.null_test(operand, true),
            ExprKind::IsNotNull(operand) => self.null_test(operand, false),
            ExprKind::IsTruth(operand, truth) => {
                Ok(test(Operation::IsTruth(*truth), self.condition(operand, "IS")?))
            }
            ExprKind::IsDistinctFrom(left, right) => self.is_distinct(left, right),
            ExprKind::InList(sought, list) => self.in_list(sought, list),
            ExprKind::Quantified { left, symbol, all, query } => {
                self.quantified(left, symbol, *all, query)
            }
            ExprKind::QuantifiedArray { left, symbol, all, array } => {
                self.quantified_array(left, symbol, *all, array)
            }
            ExprKind::Array(items) => self.array(items, None),
            ExprKind::ArrayOf(query) => self.array_of(query),
            ExprKind::Subscript(array, subscripts) => self.subscript(array, subscripts),
            ExprKind::Field(row, name) => {
                let row = self.expression(row)?;
                if self.trace.is_some() {
                    let base = self.named_type(&row).unwrap_or(row.base());
                    self.trace(|trace| trace.note_fields(base, |own| own == name));
                }
                field(row, name)
            }
            ExprKind::Exists(query) => self.exists(query),
            ExprKind::Subquery(query) => Ok(self.scalar_subquery(query)?.0),
            ExprKind::Row(items) => Ok(row(self.expressions(items)?, Vec::new())),
            ExprKind::Case { operand, branches, otherwise } => self.without_sets("CASE", |it| {
                it.case(operand.as_deref(), branches, otherwise.as_deref())
            }),
            ExprKind::Cast(inner, target) => self.cast(expr, inner, target),
            ExprKind::Collate(operand, collation) => self.collate(operand, *collation),
            ExprKind::Coalesce(operands) => self.without_sets("COALESCE", |it| {
                it.of_one_type(Operation::Coalesce, operands, "COALESCE")
            }),
            ExprKind::Greatest(operands) => {
                self.of_one_type(Operation::Greatest, operands, "GREATEST")
            }
            ExprKind::Least(operands) => self.of_one_type(Operation::Least, operands, "LEAST"),
            ExprKind::Grouping(keys) => self.grouping_of(keys),
            ExprKind::NullIf(left, right) => self.null_if(left, right),
            ExprKind::Function(call) => self.function(call),
        }
    }

    fn cast(&mut self, expr: &Expr, inner: &Expr, target: &ast::TypeName) -> Result<Expression> {
        let written = self.catalog.declared(target)?;
        let is_named = matches!(target, ast::TypeName::Named { .. });
        let target = match written.domain() {
            None => DeclaredType { base: self.as_stored(written.base), ..written },
            Some(_) => written,
        };
        let operand = match (&inner.kind, target.element()) {
            (ExprKind::Array(items), element @ Some(_)) => self.array(items, element)?,
            _ => self.expression(inner)?,
        };
        if target != written && operand.base().element().unwrap_or(operand.base()).is_string() {
            self.admit_former(Construct::TransactionId)?;
        }
        let is_spelt = matches!(inner.kind, ExprKind::Array(_) | ExprKind::Literal(..));
        if operand.declared == target && !is_spelt {
            self.trace(|it| it.idle_casts.push([expr.position, inner.position]));
        }
        if target == Type::RegClass.into() && self.spells_relation(inner, &operand) {
            return Ok(self.relation_named(operand));
        }
        let may_lack_type = is_named
            && target.base.fields().is_some()
            && self.variables.is_some_and(|it| it.is_held_row(&operand));
        let mut converted = self.convert(operand, target, Coercion::Explicit)?;
        if may_lack_type {
            let error = error!(CANNOT_COERCE, "cannot cast type record to {target}");
            converted = crate::routine::or_fail(converted, error);
        }
        Ok(self.without_domain_of_elements(converted))
    }

    fn collate(&mut self, operand: &Expr, collation: Collation) -> Result<Expression> {
        let value = self.expression(operand)?;
        match value.base().element().unwrap_or(value.base()) {
            Type::Name if collation == Collation::Chosen => {
                unsupported!("the default collation for a name")
            }
            // Its type is yet to be inferred, and the conversion keeps this.
            Type::Unknown => Ok(Expression { collation, ..value }),
            base if base == Type::Name || base.is_string() => Ok(value.collated(collation)),
            base => fail!(DATATYPE_MISMATCH, "collations are not supported by type {base}"),
        }
    }

    /// Counts the parts of what a name means, since it may be a whole row.
    fn named(&mut self, bind: impl FnOnce(&mut Self) -> Result<Expression>) -> Result<Expression> {
        let value = bind(self)?;
        self.count_parts(size_of(&value) - 1).map(|()| value)
    }

    /// A function that gives a set would multiply the rows even where its branch is not taken.
    fn without_sets(
        &mut self,
        construct: &str,
        bind: impl FnOnce(&mut Self) -> Result<Expression>,
    ) -> Result<Expression> {
        let before = self.scope().set_count;
        let bound = bind(self)?;
        if self.scope().set_count > before {
            unsupported!("a set-returning function in {construct}");
        }
        Ok(bound)
    }

    fn parameter(&mut self, position: usize) -> Result<Expression> {
        if let Some(arguments) = &self.inlined {
            let missing = || error!(UNDEFINED_PARAMETER, "there is no parameter ${}", position + 1);
            return Ok(self.read(&arguments.get(position).ok_or_else(missing)?.clone()));
        }
        let (slot, collation) = match self.variables {
            Some(variables) => (variables.read_numbered(position), Collation::OfCall),
            None => {
                (Some(position).filter(|_| position < self.parameters.len()), Collation::Default)
            }
        };
        let Some(slot) = slot.filter(|_| !self.is_in_view) else {
            fail!(UNDEFINED_PARAMETER, "there is no parameter ${}", position + 1);
        };
        self.uses.needs_literals |= self.inferred.contains(&slot);
        Ok(Expression::slot(slot, self.parameters[slot]).collated(collation))
    }

    pub(super) fn condition(&mut self, expr: &Expr, construct: &str) -> Result<Expression> {
        let bound = self.expression(expr)?;
        self.argument_of(construct, bound, Type::Bool).map_err(|error| error.at(expr.position))
    }

    pub(super) fn argument_of(
        &mut self,
        construct: &str,
        value: Expression,
        target: Type,
    ) -> Result<Expression> {
        let found = value.base();
        self.try_convert(value, target.into(), Coercion::Assignment)?.ok_or_else(|| {
            error!(
                DATATYPE_MISMATCH,
                "argument of {construct} must be type {target}, not type {found}"
            )
        })
    }

    fn connective(
        &mut self,
        operation: Operation,
        exprs: &[Expr],
        name: &str,
    ) -> Result<Expression> {
        let operands = exprs.iter().map(|expr| self.condition(expr, name));
        Ok(Expression::condition(operation, operands.collect::<Result<_>>()?))
    }

    pub fn operator(
        &mut self,
        symbol: &str,
        left: Option<Expression>,
        right: Expression,
    ) -> Result<Expression> {
        // What a name is compared with is cut to the length of one.
        let is_name = left.as_ref().is_some_and(|it| it.base() == Type::Name);
        let right = match (is_name, symbol, right.base()) {
            (true, "=" | "<>" | "<" | "<=" | ">" | ">=", Type::Unknown) => {
                self.widen(right, Type::Name)?
            }
            _ => right,
        };
        let Some(left) = left else {
            return self.apply(resolve_operator(symbol, None, right.base())?, vec![right]);
        };
        self.require_one_meaning(symbol, &[left.base(), right.base()])?;
        let [left, right] = match symbol {
            "=" | "<>" | "<" | "<=" | ">" | ">=" => self.checked_alike([left, right])?,
            _ => [left, right],
        };
        let resolved = self.operator_between(symbol, [&left, &right], right.base())?;
        if resolved.function.comparison().is_none() {
            return self.apply(resolved, vec![left, right]);
        }
        let sides = self.compared([left, right])?;
        self.apply(resolved, sides.into())
    }

    /// In PostgreSQL these calls also fit types that we lack. Stored text has been accepted before.
    pub(super) fn require_one_meaning(&self, name: &str, types: &[Type]) -> Result<()> {
        let noun = match (name, types) {
            _ if self.is_lenient() => return Ok(()),
            ("age" | "trunc", [Type::Unknown]) => "function",
            ("@>" | "<@" | "?|", [Type::Unknown, Type::Unknown]) => "operator",
            _ => return Ok(()),
        };
        Err(conclave_value::NoChoice::Ambiguous.explain(noun, name, types))
    }

    pub(super) fn apply(
        &mut self,
        mut resolved: Resolved<&'static Function>,
        mut arguments: Vec<Expression>,
    ) -> Result<Expression> {
        let function = resolved.function;
        self.trace(|it| it.is_stable |= function.is_stable_in_postgresql(&types_of(&arguments)));
        let joins = makes_an_array(resolved.function.name());
        if (joins || searches_an_array(&resolved) || resolved.function.comparison().is_some())
            && resolved.arguments.iter().any(|it| it.element().is_some())
        {
            self.share_domain(
                &mut Vec::from_iter(&mut arguments),
                &resolved.arguments,
                Sharing::Elements,
            )?;
        }
        resolved.function = resolved.function.collated(Expression::collation_of(&arguments));
        let mut arguments = match resolved.function.comparison() {
            Some(_) => self.convert_compared(arguments, &resolved.arguments)?,
            None => self.convert_all(arguments, &resolved.arguments)?,
        };
        if let (true, [left, right, ..]) = (searches_an_array(&resolved), &mut arguments[..]) {
            self.require_comparable([&*left, right])?;
            [*left, *right] = self.compared([take(left), take(right)])?;
        }
        if resolved.result.is_json() {
            arguments = self.label_oids_for_json(arguments)?;
        }
        let later = arguments.get(1..).unwrap_or_default();
        resolved.function = self.reading_patterns(resolved.function, later)?;
        let call =
            Expression::new(Operation::Function(resolved.function), arguments, resolved.result);
        self.uses.reads_context |= !resolved.function.is_immutable();
        let folded = resolved.function.is_immutable().then(|| self.fold(&call)).flatten();
        Ok(folded.and_then(Result::ok).unwrap_or(call))
    }

    /// Counts the constant that it makes, and makes none once the plan is too large or has taken too long.
    pub(super) fn fold(&mut self, expression: &Expression) -> Option<Result<Expression>> {
        let pads = matches!(&expression.operation, Operation::Cast(it) if it.padded_length() > PADDING_MAX);
        if pads || self.count_parts(0).is_err() {
            return None;
        }
        // The literals of stored text must all be read now.
        let context = &self.literal_reading().context();
        let folded = if self.is_in_view {
            fold(expression, context)?
        } else {
            self.ration.run(|| fold(expression, context))??
        };
        let constant = folded.as_ref().ok().and_then(Expression::as_constant);
        self.size.part_count += constant.map_or(0, Value::handling_size) / super::PART_BYTES;
        Some(folded)
    }

    /// Binds `left = right` without folding it, so that its two converted sides can be taken out.
    fn equality(&mut self, left: Expression, right: Expression) -> Result<Expression> {
        let resolved = self.operator_between("=", [&left, &right], right.base())?;
        let mut sides = self.compared([left, right])?;
        if resolved.arguments.iter().all(|it| it.element().is_some()) {
            self.share_domain(&mut sides.each_mut(), &resolved.arguments, Sharing::Elements)?;
        }
        let sides = self.convert_compared(sides.into(), &resolved.arguments)?;
        Ok(Expression::condition(Operation::Function(resolved.function), sides))
    }

    fn is_distinct(&mut self, left: &Expr, right: &Expr) -> Result<Expression> {
        let are_written = [left, right].iter().all(|it| matches!(it.kind, ExprKind::Row(_)));
        let (left, right) = (self.expression(left)?, self.expression(right)?);
        // A formula must go on meaning what its table's rows were admitted and indexed by.
        if are_written
            && !self.is_in_formula
            && left.operands.len() == right.operands.len()
            && self.require_comparable([&left, &right]).is_err()
        {
            let pairs = left.operands.into_iter().zip(right.operands);
            let tests = pairs.map(|(left, right)| self.distinction(left, right));
            return Ok(Expression::condition(Operation::Or, tests.collect::<Result<_>>()?));
        }
        self.distinction(left, right)
    }

    fn distinction(&mut self, left: Expression, right: Expression) -> Result<Expression> {
        let [left, right] = self.checked_alike([left, right])?;
        let equality = self.equality(left, right)?;
        if equality.as_comparison().is_none() {
            unsupported!("IS DISTINCT FROM between values of different types");
        }
        Ok(Expression::condition(Operation::IsDistinct, equality.operands))
    }

    fn null_if(&mut self, left: &Expr, right: &Expr) -> Result<Expression> {
        let (left, right) = (self.expression(left)?, self.expression(right)?);
        // PostgreSQL compares these across types, and so does not convert the result.
        let is_moment = matches!(left.base(), Type::Date | Type::Timestamp);
        // Keys have been made from formulas that did convert these.
        let is_narrow = matches!(left.base(), Type::Float4 | Type::Name) && !self.is_in_formula;
        let are_integers = left.base().is_integer() && right.base().is_integer();
        let unconverted = (is_moment || is_narrow || are_integers).then(|| left.clone());
        let own = left.base();
        let equality = self.equality(left, right)?;
        if matches!(own, Type::Float4 | Type::Name)
            && !is_narrow
            && equality.operands[0].base() != own
        {
            self.admit_former(Construct::NarrowNullIf)?;
        }
        let value = unconverted.unwrap_or_else(|| equality.operands[0].clone());
        let collation = Expression::collation_of(&equality.operands);
        let declared = value.declared.without_domain();
        self.count_parts(size_of(&value))?;
        if size_of(&value) > COPIED_SIZE_MAX {
            fail!(STATEMENT_TOO_COMPLEX, "the first argument of NULLIF is too large");
        }
        Ok(Expression::new(
            Operation::Case,
            vec![equality, Expression::null(declared).collated(collation), value],
            declared,
        ))
    }

    /// An operand that is compared with `count` values, and so is copied that often.
    fn compared_operand(&mut self, expr: &Expr, count: usize) -> Result<Expression> {
        let operand = self.expression(expr)?;
        if count > 1 && size_of(&operand) > COPIED_SIZE_MAX {
            fail!(STATEMENT_TOO_COMPLEX, "the expression that is compared is too large");
        }
        Ok(operand)
    }

    /// As in PostgreSQL, items that name no column are given one type if they are several. Any other
    /// is compared as `=` would compare it, but two rows that are spelt out go by their fields even if they are cast.
    fn in_list(&mut self, sought: &Expr, list: &[Expr]) -> Result<Expression> {
        let seeks_row = sought.is_spelt_row();
        let (mut sought, mut fixed, mut others) =
            (self.compared_operand(sought, list.len())?, Vec::new(), Vec::new());
        for expr in list {
            let (before, item) = (self.references.len(), self.expression(expr)?);
            let mut item = self.compared_with(&sought, item)?;
            if sought.base().element().is_some() {
                self.refuse_string_beside_hidden_domain(&[&sought, &item])?;
            }
            if let (Type::Unknown, Some(domain)) = (item.base(), self.domain_of_elements(&sought)) {
                self.fit_string(&mut item, sought.base(), domain)?;
            }
            sought = self.compared_with(&item, sought)?;
            let are_rows = seeks_row
                && expr.is_spelt_row()
                && [&sought, &item].iter().all(|it| matches!(it.operation, Operation::Row(_)));
            if are_rows && self.is_in_formula {
                self.admit_former(Construct::CastRowsInList)?;
            }
            let are_rows = are_rows && !self.is_in_formula;
            let own = self.scopes.last().map(|scope| &scope.names);
            let is_own = |&slot: &Slot| own.is_some_and(|names| names.owner_of(slot).is_some());
            if self.references[before..].iter().any(is_own) { &mut others } else { &mut fixed }
                .push((item, are_rows));
        }
        let types = Vec::from_iter(
            [&sought].into_iter().chain(fixed.iter().map(|it| &it.0)).map(Expression::base),
        );
        if let (Ok(common), 2..) = (common_type(&types, "IN"), fixed.len()) {
            let has_record = types.contains(&Type::Record);
            for (item, are_rows) in &mut fixed {
                *are_rows &= has_record;
                if !*are_rows {
                    *item = self.widen(take(item), common)?;
                }
            }
        }
        // Items that are compared as the same type share a list, which may give a scan its keys.
        let mut tests: Vec<Expression> = Vec::new();
        for (item, are_rows) in fixed.into_iter().chain(others) {
            if are_rows {
                tests.push(self.copy(&sought).and_then(|it| self.equality_of_fields(it, item))?);
                continue;
            }
            let compared = self.operator_between("=", [&sought, &item], item.base())?;
            let (is_plain, base) =
                (compared.function.comparison().is_some(), compared.arguments[1]);
            let fits = |it: &&mut Expression| {
                is_plain && matches!(it.operation, Operation::In) && it.operands[0].base() == base
            };
            if let Some(list) = tests.last_mut().filter(fits) {
                list.operands.push(self.widen_compared(item, base)?);
                continue;
            }
            let test = self.copy(&sought).and_then(|sought| self.equality(sought, item))?;
            tests.push(if is_plain {
                Expression::condition(Operation::In, test.operands)
            } else {
                test
            });
        }
        Ok(if tests.len() == 1 {
            tests.remove(0)
        } else {
            Expression::condition(Operation::Or, tests)
        })
    }

    /// Unlike a comparison of whole rows, it is null if only nulls keep them from being equal.
    fn equality_of_fields(&mut self, left: Expression, right: Expression) -> Result<Expression> {
        if left.operands.len() != right.operands.len() {
            fail!(SYNTAX_ERROR, "unequal number of entries in row expressions");
        }
        let pairs = left.operands.into_iter().zip(right.operands);
        let tests = pairs.map(|(left, right)| self.operator("=", Some(left), right));
        Ok(Expression::condition(Operation::And, tests.collect::<Result<_>>()?))
    }

    /// `<`, `<=`, `>` or `>=` between two rows: the first pair that differs decides. Each field is
    /// bound once, so that its copies share its calls.
    fn order_of_rows(
        &mut self,
        symbol: &str,
        lefts: &[Expr],
        rights: &[Expr],
    ) -> Result<Expression> {
        let (lefts, rights) = (self.expressions(lefts)?, self.expressions(rights)?);
        let mut compare = |symbol, at: usize| {
            let (left, right) = (self.copy(&lefts[at])?, self.copy(&rights[at])?);
            self.operator(symbol, Some(left), right)
        };
        let mut deciders = Vec::new();
        for at in 0..lefts.len() {
            let mut tests =
                (0..at).map(|before| compare("=", before)).collect::<Result<Vec<_>>>()?;
            tests.push(compare(if at + 1 == lefts.len() { symbol } else { &symbol[..1] }, at)?);
            deciders.push(Expression::condition(Operation::And, tests));
        }
        let exact = Expression::condition(Operation::Or, deciders);
        // The bound lets an index narrow the search, but is then evaluated apart from the rest.
        let bound = compare(if symbol.starts_with('<') { "<=" } else { ">=" }, 0)?;
        Ok(if bound.is_steady() {
            Expression::condition(Operation::And, vec![bound, exact])
        } else {
            exact
        })
    }

    fn case(
        &mut self,
        operand: Option<&Expr>,
        branches: &[(Expr, Expr)],
        otherwise: Option<&Expr>,
    ) -> Result<Expression> {
        let operand =
            operand.map(|expr| self.compared_operand(expr, branches.len())).transpose()?;
        let operand = operand.map(|operand| self.settle(operand)).transpose()?;
        let (mut conditions, mut results) = (Vec::new(), Vec::new());
        for (condition, result) in branches {
            conditions.push(match &operand {
                Some(operand) => {
                    let (operand, value) = (self.copy(operand)?, self.expression(condition)?);
                    self.equality(operand, value)?
                }
                None => self.condition(condition, "CASE/WHEN")?,
            });
            results.push(self.expression(result)?);
        }
        // As in PostgreSQL, the last result has the first say in their common type.
        results
            .insert(0, otherwise.map_or(Ok(Expression::default()), |expr| self.expression(expr))?);
        let (mut results, declared) = self.unify(results, "CASE")?;
        let otherwise = results.remove(0);
        let pairs = conditions.into_iter().zip(results).flat_map(|(when, then)| [when, then]);
        Ok(Expression::new(Operation::Case, pairs.chain([otherwise]).collect(), declared))
    }

    fn of_one_type(
        &mut self,
        operation: Operation,
        exprs: &[Expr],
        name: &str,
    ) -> Result<Expression> {
        let operands = self.expressions(exprs)?;
        let (operands, declared) = self.unify(operands, name)?;
        if !matches!(operation, Operation::Coalesce) {
            self.require_comparable(&operands)?;
        }
        Ok(Expression::new(operation, operands, declared))
    }

    /// Binds and optimizes a subquery. Returns also the slots that it reads from outside.
    pub(super) fn subquery(
        &mut self,
        query: &ast::Query,
    ) -> Result<(Bound, Vec<Expression>, Vec<Field>)> {
        let (first_slot, first_reference) = (self.slot_count, self.references.len());
        let (Query { node: logical, outputs }, fields) = self.logical(query)?;
        (self.uses.has_subqueries, self.uses.has_written_subqueries) = (true, true);
        let outside = self.outer_references(first_slot, first_reference);
        let node = self.optimize(logical.clone(), Some(&outputs), &outside)?;
        let logical = (logical, self.allocate(outputs.len().max(2)).start);
        let query = Bound { query: Query { node, outputs }, logical };
        let outside = outside.into_iter().map(|slot| Expression::slot(slot, Type::Void));
        Ok((query, outside.collect(), fields))
    }

    /// The slots of outer queries that have been read since a query began.
    pub(super) fn outer_references(&self, first_slot: Slot, first_reference: usize) -> Vec<Slot> {
        let mut outside: Vec<Slot> = self.references[first_reference..].to_vec();
        outside.retain(|&slot| slot < first_slot);
        outside.sort_unstable();
        outside.dedup();
        outside
    }

    fn exists(&mut self, query: &ast::Query) -> Result<Expression> {
        let (query, outside, _) = self.subquery(query)?;
        Ok(subquery_task(SubqueryKind::Exists, query, Vec::new(), outside, Type::Bool.into()))
    }

    /// In `(SELECT sum(x))`, the aggregate belongs to the query that `x` does.
    fn own_aggregate_in<'q>(&mut self, query: &'q ast::Query) -> Result<Option<&'q Expr>> {
        let ast::QueryBody::Select(select) = &query.body else { return Ok(None) };
        let ([ast::SelectItem::Expr { expr, .. }], []) = (&select.items[..], &select.from[..])
        else {
            return Ok(None);
        };
        let ExprKind::Function(call) = &expr.kind else { return Ok(None) };
        if !is_aggregate(&call.name) || call.over.is_some() {
            return Ok(None);
        }
        let bare = ast::Select { items: select.items.clone(), ..Default::default() };
        if *query != ast::QueryBody::Select(Box::new(bare)).into() {
            return Ok(None);
        }
        let first = self.references.len();
        self.expressions(&call.arguments)?;
        let is_own =
            |slot: &Slot| self.scopes.last().is_some_and(|it| it.names.owner_of(*slot).is_some());
        Ok(self.references[first..].iter().any(is_own).then_some(expr))
    }

    /// Returns also the name of its column.
    pub(super) fn scalar_subquery(&mut self, query: &ast::Query) -> Result<(Expression, String)> {
        if let Some(call) = self.own_aggregate_in(query)? {
            return Ok((
                self.expression(call)?,
                query.first_column_name().unwrap_or_default().to_owned(),
            ));
        }
        let (query, outside, fields) = self.subquery(query)?;
        let Ok([Field { name, declared, .. }]) = <[_; 1]>::try_from(fields) else {
            fail!(SYNTAX_ERROR, "subquery must return only one column");
        };
        Ok((subquery_task(SubqueryKind::Scalar, query, Vec::new(), outside, declared), name))
    }

    fn quantified(
        &mut self,
        left: &Expr,
        symbol: &str,
        all: bool,
        query: &ast::Query,
    ) -> Result<Expression> {
        let left = match &left.kind {
            ExprKind::Row(_) if all || symbol != "=" => unsupported!("this comparison of rows"),
            ExprKind::Row(items) => self.expressions(items)?,
            _ => vec![self.expression(left)?],
        };
        let (mut bound, outside, _) = self.subquery(query)?;
        let query = &mut bound.query;
        if left.len() != query.outputs.len() {
            let amount = if left.len() < query.outputs.len() { "many" } else { "few" };
            fail!(SYNTAX_ERROR, "subquery has too {amount} columns");
        }
        let (mut tests, mut operands) = (Vec::new(), Vec::new());
        for (mut operand, output) in left.into_iter().zip(&mut query.outputs) {
            let resolved = self.operator_between(symbol, [&operand, output], output.base())?;
            if resolved.result != Type::Bool {
                fail!(DATATYPE_MISMATCH, "operator {symbol} must return type boolean");
            }
            let test =
                resolved.function.collated(operand.collation.max(output.collation.implied()));
            tests.push(self.reading_patterns(test, std::slice::from_ref(output))?);
            if resolved.function.comparison().is_some() {
                [operand, *output] = self.compared([operand, take(output)])?;
            }
            operands.push(self.widen_compared(operand, resolved.arguments[0])?);
            *output = self.widen_compared(take(output), resolved.arguments[1])?;
        }
        // "Unequal to all" is "not equal to any", which a hash table answers.
        if all && tests[0].comparison() == Some(Comparison::NotEqual) {
            let base = query.outputs[0].base();
            let tests = vec![resolve_operator("=", Some(base), base)?.function];
            let kind = SubqueryKind::Quantified { tests, all: false };
            return Ok(subquery_task(kind, bound, operands, outside, Type::Bool.into()).negated());
        }
        let kind = SubqueryKind::Quantified { tests, all };
        Ok(subquery_task(kind, bound, operands, outside, Type::Bool.into()))
    }
}

/// A cast that pads to more is left to the evaluation, which can be cancelled and is charged for.
const PADDING_MAX: usize = 1024;

/// In parts. Without a limit, copies within copies would grow exponentially.
const COPIED_SIZE_MAX: usize = 256;

pub(super) fn size_of(expression: &Expression) -> usize {
    1 + expression.operands.iter().map(size_of).sum::<usize>()
}

/// A subquery, and what [`Subquery::logical`] keeps of it.
pub(super) struct Bound {
    pub query: Query,
    pub logical: (Node, Slot),
}

pub(super) fn subquery_task(
    kind: SubqueryKind,
    Bound { query, logical }: Bound,
    mut operands: Vec<Expression>,
    outside: Vec<Expression>,
    declared: DeclaredType,
) -> Expression {
    let collation = Expression::collation_of(&query.outputs).implied();
    let subquery =
        Subquery { logical: Some(logical), ..Subquery::new(kind, query, !outside.is_empty()) };
    operands.extend(outside);
    Expression::task(Task::Subquery(subquery), operands, declared).collated(collation)
}

/// Computes an immutable operation now, if all its operands are constants.
fn fold(expression: &Expression, context: &Context) -> Option<Result<Expression>> {
    if let Operation::Function(function) = expression.operation
        && effort::is_costly(
            function,
            expression.operands.iter().filter_map(Expression::as_constant),
        )
    {
        return None;
    }
    let is_constant = expression.operands.iter().all(|operand| operand.as_constant().is_some());
    let value: Result<Value> = is_constant.then(|| expression.evaluate(&[], context))?;
    Some(value.map(|value| {
        Expression::constant(value, expression.declared).collated(expression.collation)
    }))
}

pub(super) fn types_of(values: &[Expression]) -> Vec<Type> {
    values.iter().map(Expression::base).collect()
}
