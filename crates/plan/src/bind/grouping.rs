//! Binds aggregates, `GROUP BY` and window functions.

use conclave_syntax::ast;
use conclave_syntax::ast::{FrameBound, FrameUnit, FunctionCall};
use conclave_value::{DeclaredType, Result, Type, Value, is_aggregate, resolve_aggregate};

use super::Binder;
use super::call::refuse_named_arguments;
use super::domains::Sharing;
use super::query::limit_list;
use super::scalar::types_of;
use super::scope::{BoundWindow, Names, Scope};
use crate::plan::*;
use crate::stop::{fail, unsupported};

pub(super) fn is_window_function(name: &str) -> bool {
    matches!(
        name,
        "row_number" | "rank" | "dense_rank" | "lag" | "lead" | "first_value" | "last_value"
    )
}

impl Binder<'_> {
    pub(super) fn aggregate(&mut self, call: &FunctionCall) -> Result<Expression> {
        let (first_reference, volatile_count) = (self.references.len(), self.volatile_count);
        let (mut bound, result) = self.row_by_row("an aggregate's arguments", |binder| {
            let (function, arguments, result) = binder.aggregate_arguments(call)?;
            let bound = AggregateCall {
                slot: 0,
                name: call.name.clone(),
                function,
                arguments,
                is_distinct: call.distinct,
                order: binder.sort_keys(&call.order_by)?,
                filter: call.filter.as_ref().map(|f| binder.condition(f, "FILTER")).transpose()?,
            };
            let is_argument = |(item, key): (&ast::OrderItem, &SortKey)| call.arguments.contains(&item.expr) || bound.arguments.contains(&key.expression);
            if call.distinct && !call.order_by.iter().zip(&bound.order).all(is_argument) {
                fail!(INVALID_COLUMN_REFERENCE, "in an aggregate with DISTINCT, ORDER BY expressions must appear in argument list");
            }
            Ok((bound, result))
        })?;
        // PostgreSQL finds the distinct values by sorting, and that shows in what collects them.
        if call.distinct && bound.order.is_empty() && call.name.ends_with("_agg") {
            bound
                .order
                .extend(bound.arguments.iter().map(|it| SortKey::natural(it.clone(), false)));
        }
        self.require_own_group("aggregate functions", first_reference)?;
        let own = self.scopes.last().expect("it was just used");
        let collation = Expression::collation_of(&bound.arguments);
        let is_twin =
            |other: &&AggregateCall| AggregateCall { slot: other.slot, ..bound.clone() } == **other;
        let may_share = own.may_repeat_outputs || self.volatile_count == volatile_count;
        if let Some(twin) = own.aggregates.iter().find(is_twin).filter(|_| may_share) {
            return Ok(Expression::slot(twin.slot, result).collated(collation));
        }
        limit_list(own.aggregates.len() + 1)?;
        bound.slot = self.allocate(1).start;
        if matches!(&*call.name, "min" | "max" | "array_agg") {
            self.note_shape(bound.slot, &bound.arguments);
        }
        self.note_identifier(bound.slot, &bound.arguments);
        let value = Expression::slot(bound.slot, result).collated(collation);
        self.scope().aggregates.push(bound);
        Ok(value)
    }

    /// For an aggregate or a `GROUPING`, whose arguments have made the references from `first` on.
    pub(super) fn require_own_group(&self, what: &str, first: usize) -> Result<()> {
        let (own, outer) = self.scopes.split_last().expect("expressions are bound within a scope");
        let reads = |scope: &Scope| {
            self.references[first..].iter().any(|&slot| scope.names.owner_of(slot).is_some())
        };
        if !reads(own)
            && let Some(owner) = outer.iter().rfind(|it| reads(it))
        {
            match owner.forbids_aggregates {
                Some(clause) => fail!(GROUPING_ERROR, "{what} are not allowed in {clause}"),
                None => unsupported!("an aggregate of an outer query's columns"),
            }
        } else if let Some(clause) = own.forbids_aggregates {
            fail!(GROUPING_ERROR, "{what} are not allowed in {clause}");
        }
        Ok(())
    }

    fn aggregate_arguments(
        &mut self,
        call: &FunctionCall,
    ) -> Result<(conclave_value::Aggregate, Vec<Expression>, Type)> {
        if call.name == "count" && call.arguments.is_empty() && !call.star {
            fail!(
                WRONG_OBJECT_TYPE,
                "count(*) must be used to call a parameterless aggregate function"
            );
        }
        refuse_named_arguments(call)?;
        let arguments = self.expressions(&call.arguments)?;
        let types = types_of(&arguments);
        let resolved = resolve_aggregate(&call.name, &types);
        self.refuse_rival_of_aggregate(
            call,
            &types,
            resolved.as_ref().ok().map(|it| &*it.arguments),
        )?;
        let resolved = resolved?;
        if call.distinct || matches!(&*call.name, "min" | "max") {
            arguments.iter().try_for_each(|it| self.require_comparable([it]))?;
        }
        let mut arguments = self.convert_all(arguments, &resolved.arguments)?;
        if resolved.result.is_json() {
            arguments = self.label_oids_for_json(arguments)?;
        }
        Ok((resolved.function, arguments, resolved.result))
    }

    fn sort_keys(&mut self, items: &[ast::OrderItem]) -> Result<Vec<SortKey>> {
        limit_list(items.len())?;
        let key = |item: &ast::OrderItem| {
            let expression = self.expression(&item.expr)?;
            self.require_comparable([&expression])?;
            let ast::OrderItem { descending, nulls_first, .. } = *item;
            Ok(SortKey { expression: self.settle(expression)?, descending, nulls_first })
        };
        items.iter().map(key).collect()
    }

    /// Groups `input`, and restates the expressions that are evaluated for each group.
    pub(super) fn group<'e>(
        &mut self,
        input: Node,
        keys: Vec<Expression>,
        calls: Vec<AggregateCall>,
        names: &Names,
        after: impl Iterator<Item = &'e mut Expression>,
    ) -> Result<Node> {
        let slots = self.allocate(keys.len());
        self.note_shapes(slots.start, &keys);
        let keys = slots.zip(keys).collect();
        let mut grouping = Grouping { input, keys, calls, is_streamed: false, carried: Vec::new() };
        for expression in after {
            restate(expression, names, &mut grouping)?;
        }
        self.trace(|trace| trace.note_grouping(names, &grouping));
        Ok(Node::Aggregate(Box::new(grouping)))
    }

    pub(super) fn window_function(&mut self, call: &FunctionCall) -> Result<Expression> {
        if let Some(clause) = self.scope().forbids_windows {
            fail!(WINDOWING_ERROR, "window functions are not allowed in {clause}");
        }
        if call.distinct || !call.order_by.is_empty() {
            unsupported!("DISTINCT or ORDER BY in a window function's arguments");
        }
        let window = self.complete_window(call.over.clone().unwrap_or_default(), 0)?;
        let (bound, result) = self.without_windows("a window function's arguments", |binder| {
            let (function, arguments, result, hides_domain) = binder.window_arguments(call)?;
            limit_list(window.partition_by.len())?;
            let partition = binder.expressions(&window.partition_by)?;
            partition.iter().try_for_each(|it| binder.require_comparable([it]))?;
            let call = WindowCall {
                slot: binder.allocate(1).start,
                function,
                arguments,
                filter: call.filter.as_ref().map(|f| binder.condition(f, "FILTER")).transpose()?,
                frame: binder.frame(window.frame.as_ref())?,
            };
            binder.hidden_domains.extend(hides_domain.then_some(call.slot));
            let (partition, order) =
                (binder.settle_all(partition)?, binder.sort_keys(&window.order_by)?);
            Ok((BoundWindow { partition, order, call }, result))
        })?;
        self.count_relation()?;
        let collation = Expression::collation_of(&bound.call.arguments);
        let value = Expression::slot(bound.call.slot, result).collated(collation);
        self.note_identifier(bound.call.slot, &bound.call.arguments);
        // The second is a distance or a separator.
        self.note_shape(bound.call.slot, bound.call.arguments.iter().step_by(2));
        if matches!(
            bound.call.function,
            WindowFunction::Shift { .. } | WindowFunction::FirstValue | WindowFunction::LastValue
        ) {
            self.note_one_of_them(bound.call.slot, result);
        }
        self.scope().windows.push(bound);
        Ok(value)
    }

    /// Fills in what a window takes from the `WINDOW` clause, ignoring the last `hidden` entries.
    fn complete_window(&mut self, window: ast::Window, hidden: usize) -> Result<ast::Window> {
        let Some(name) = &window.base else { return Ok(window) };
        let named = &self.scope().named_windows;
        let Some(at) = named[..named.len() - hidden].iter().position(|(own, _)| own == name) else {
            fail!(UNDEFINED_OBJECT, "window \"{name}\" does not exist");
        };
        let (base, hidden) = (named[at].1.clone(), named.len() - at);
        let mut base = self.descend(1, |binder| binder.complete_window(base, hidden))?;
        let extends = !window.order_by.is_empty() || window.frame.is_some();
        if !window.partition_by.is_empty()
            || (!window.order_by.is_empty() && !base.order_by.is_empty())
            || (extends && base.frame.is_some())
        {
            fail!(WINDOWING_ERROR, "cannot override a clause of window \"{name}\"");
        }
        base.order_by.extend(window.order_by);
        Ok(ast::Window { frame: window.frame.or(base.frame), ..base })
    }

    /// Also returns whether PostgreSQL's result has a domain that the arguments no longer share.
    fn window_arguments(
        &mut self,
        call: &FunctionCall,
    ) -> Result<(WindowFunction, Vec<Expression>, DeclaredType, bool)> {
        let name = &*call.name;
        if is_aggregate(name) {
            let (function, arguments, result) = self.aggregate_arguments(call)?;
            return Ok((WindowFunction::Aggregate(function), arguments, result.into(), false));
        }
        if call.filter.is_some() || !is_window_function(name) {
            unsupported!("{name} as a window function, in this form,");
        }
        refuse_named_arguments(call)?;
        let mut arguments = self.expressions(&call.arguments)?;
        let own = arguments
            .first()
            .map(|it| self.type_of_one(it.base().into(), arguments.iter().step_by(2)));
        let mut hides_domain = false;
        let function = match (name, arguments.len()) {
            ("row_number", 0) => WindowFunction::RowNumber,
            ("rank", 0) => WindowFunction::Rank,
            ("dense_rank", 0) => WindowFunction::DenseRank,
            ("first_value", 1) => WindowFunction::FirstValue,
            ("last_value", 1) => WindowFunction::LastValue,
            ("lag" | "lead", 1..=3) => {
                if let [value, _, default] = &mut arguments[..] {
                    let types = [value.base(); 2];
                    self.share_domain(&mut [value, default], &types, Sharing::Whole)?;
                }
                let default = arguments.get(2).cloned().unwrap_or_default();
                let one = || Expression::constant(Value::Int(1), Type::Int4);
                let distance = self.argument_of(
                    name,
                    arguments.get(1).cloned().unwrap_or_else(one),
                    Type::Int4,
                )?;
                let had_domain = self.domain_within([&arguments[0], &default]).is_some();
                arguments = self.unify(vec![arguments.swap_remove(0), default], name)?.0;
                // A null default has just been given the base type.
                hides_domain = had_domain && self.domain_within(&arguments).is_none();
                arguments.insert(1, distance);
                WindowFunction::Shift { backward: name == "lag" }
            }
            _ => fail!(UNDEFINED_FUNCTION, "function {name} does not take these arguments"),
        };
        let arguments = self.settle_all(arguments)?;
        let result = arguments.first().map_or(Type::Int8, Expression::base);
        let result = own.filter(|it| it.base == result).unwrap_or(result.into());
        Ok((function, arguments, result, hides_domain))
    }

    fn frame(&mut self, frame: Option<&ast::Frame>) -> Result<[FrameEdge; 2]> {
        let Some(frame) = frame else { return Ok([FrameEdge::Partition, FrameEdge::Peers]) };
        let mut edge = |bound: &FrameBound| match (bound, frame.unit) {
            (FrameBound::UnboundedPreceding | FrameBound::UnboundedFollowing, _) => {
                Ok(FrameEdge::Partition)
            }
            (FrameBound::CurrentRow, FrameUnit::Range) => Ok(FrameEdge::Peers),
            (_, FrameUnit::Range) => unsupported!("RANGE with a distance"),
            (FrameBound::CurrentRow, FrameUnit::Rows) => {
                let distance = Expression::constant(Value::Int(0), Type::Int8);
                Ok(FrameEdge::Row { distance, backward: false })
            }
            (
                FrameBound::Preceding(distance) | FrameBound::Following(distance),
                FrameUnit::Rows,
            ) => {
                let input = self.scope().names.clone();
                let distance = self.row_count(distance, "ROWS", &input)?;
                Ok(FrameEdge::Row { distance, backward: matches!(bound, FrameBound::Preceding(_)) })
            }
        };
        Ok([edge(&frame.start)?, edge(&frame.end)?])
    }
}

impl BoundWindow {
    pub fn expressions(&mut self) -> impl Iterator<Item = &mut Expression> {
        let order = self.order.iter_mut().map(|key| &mut key.expression);
        let call = self.call.arguments.iter_mut().chain(&mut self.call.filter);
        self.partition.iter_mut().chain(order).chain(call)
    }

    /// Functions over the same window follow each other, so that one sort breaks ties for them all.
    pub(crate) fn all_over(mut windows: Vec<Self>, mut input: Node) -> Node {
        while !windows.is_empty() {
            let first = windows.remove(0);
            let is_same = |it: &Self| it.partition == first.partition && it.order == first.order;
            let same = Vec::from_iter(windows.extract_if(.., |it| is_same(it)));
            input = [first].into_iter().chain(same).fold(input, |input, window| window.over(input));
        }
        input
    }

    fn over(self, input: Node) -> Node {
        let Self { partition, order, call } = self;
        let leading = partition.iter().map(|key| SortKey::natural(key.clone(), false));
        let input = input.sorted(leading.chain(order.iter().cloned()).collect());
        let order = order.into_iter().map(|key| key.expression).collect();
        Node::Window(Box::new(Window { input, partition, order, call, carried: Vec::new() }))
    }
}

/// Makes an expression read the group's keys, and checks that it has one value for each group.
fn restate(expression: &mut Expression, names: &Names, grouping: &mut Grouping) -> Result<()> {
    conclave_value::fuel::burn(grouping.keys.len() + grouping.carried.len())?;
    let is_key = |slot| grouping.keys.iter().any(|(_, key)| key.as_slot() == Some(slot));
    if let Some(slot) = expression.as_slot() {
        let Some((relation, column)) = names.owner_of(slot) else { return Ok(()) };
        let is_determined = !relation.key.is_empty() && relation.key.iter().copied().all(is_key);
        if !is_key(slot) && !is_determined {
            let asks = |it: &Expression| it.as_subquery().is_some();
            if grouping.keys.iter().any(|(_, key)| key.any(&asks) && key.reads(|it| it == slot)) {
                unsupported!("repeating a key of GROUP BY that has a subquery, but as a column,");
            }
            fail!(
                GROUPING_ERROR,
                "column \"{}.{column}\" must appear in the GROUP BY clause or be used in an aggregate function",
                relation.alias
            );
        }
        if !grouping.carried.contains(&slot) {
            grouping.carried.push(slot);
        }
    } else if let Some((slot, _)) = grouping.keys.iter().find(|(_, key)| key == expression) {
        *expression = expression.kept_in(*slot);
    }
    expression.operands.iter_mut().try_for_each(|operand| restate(operand, names, grouping))
}
