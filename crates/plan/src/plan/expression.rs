//! Typed expressions, and their evaluation.
//!
//! Evaluation never waits. What might (a subquery, a routine, a sequence) is a [`Task`]: on meeting
//! one the evaluator halts, the executor performs it and notes its result, and evaluation starts
//! over. The common expression therefore costs no future, and `CASE` stays lazy.

use std::sync::Arc;

use conclave_value::{
    Cast, Collation, Context, DeclaredType, Function, SqlError, Text, Type, Value, fuel,
};
use serde::Serialize;
use smallvec::SmallVec;

use super::effort::{Effort, PART_FUEL, is_long};
use super::{Node, Query, Slot};
use crate::catalog::{Domain, RoutineId, Table};
use crate::system::SystemFunction;

/// In one test.
const SLOW_COMPARISONS_MAX: usize = 8;

#[derive(Clone, Serialize)]
pub struct Expression {
    pub operation: Operation,
    pub operands: Vec<Expression>,
    pub declared: DeclaredType,
    /// For the binder, which chooses by it among the forms of a function.
    pub collation: Collation,
}

#[derive(Clone, Serialize)]
pub enum Operation {
    Constant(Value),
    Slot(Slot),
    #[serde(serialize_with = "super::by_name")]
    Function(&'static Function),
    #[serde(serialize_with = "super::by_name")]
    Cast(Cast),
    And,
    Or,
    Not,
    IsNull,
    IsTruth(Option<bool>),
    IsDistinct,
    /// Whether the first operand equals one of the others.
    In,
    /// Conditions and results in turn, then the result if none holds.
    Case,
    Coalesce,
    Greatest,
    Least,
    /// An array of the operands.
    Array,
    /// A row of the operands, with these names.
    Row(Arc<[Text]>),
    Field(usize),
    /// Its operand, if that meets the constraints of the domain.
    Check(Arc<Domain>),
    /// The same for the fields at these positions of a row, or of each in an array of rows.
    CheckFields(Vec<(usize, Arc<Domain>)>),
    /// Its operand, as a value of a later version of its type that has fewer fields at some depth.
    DropFields,
    /// Whether the first operand compares so with any element of the second, or with all.
    Quantified(#[serde(serialize_with = "super::by_name")] &'static Function, bool),
    /// An error that counts only if evaluation gets here.
    Fail(SqlError),
    /// Clones share the task, and within one evaluation they share its result.
    Task(Arc<Task>),
}

#[derive(Serialize)]
pub enum Task {
    /// Its operands are the left side of a quantifier, then the slots that it reads from outside.
    Subquery(Subquery),
    /// Its operands are the arguments.
    Routine {
        id: RoutineId,
        is_volatile: bool,
        collation: Collation,
    },
    /// The value of a column of the identity kind, which needs no grant.
    Identity,
    /// Whether the transaction has left a row alone since its statement began. Its operands are the key.
    IsUnchanged(Arc<Table>),
    /// Locks a row, and says whether it has. Its operands are the lock's columns.
    LockRow(super::RowLock),
    Builtin(Builtin),
    System(#[serde(serialize_with = "super::never_the_same")] &'static SystemFunction),
    Size(#[serde(serialize_with = "super::never_the_same")] crate::system::Size),
}

/// The functions that depend on more than their arguments, the time zone and `now()`.
#[derive(Clone, Copy, PartialEq, Serialize)]
pub enum Builtin {
    Random,
    RandomUuid,
    Clock,
    Sleep,
    NextValue,
    /// In a default or a view, whose definer has named the sequence.
    StoredNextValue,
    CurrentValue,
    LastValue,
    /// The last value that anybody has drawn.
    SequencePlace,
    SetValue,
    CurrentSetting,
    SetSetting,
    CurrentUser,
    BlockingPids,
    CancelBackend,
    TerminateBackend,
    Lock(crate::plan::LockRequest),
}

pub struct Subquery {
    pub kind: SubqueryKind,
    pub query: Query,
    /// Its rows as the binder made them, for a join to take over, and slots for that join to use:
    /// two at least, and one for each output.
    pub logical: Option<(Node, Slot)>,
    /// As for nodes. Copies share a subquery, so asking each again could take exponential time.
    pub is_steady: bool,
    pub is_portable: bool,
    /// If not, it is run once for the whole statement.
    pub is_correlated: bool,
    /// The query gives one array, whose elements are the rows.
    pub is_array: bool,
}

#[derive(Clone, Serialize)]
pub enum SubqueryKind {
    Scalar,
    Exists,
    /// Whether, for any row or for all, each test holds between an operand and an output.
    Quantified {
        #[serde(serialize_with = "super::by_name")]
        tests: Vec<&'static Function>,
        all: bool,
    },
}

impl Subquery {
    pub fn new(kind: SubqueryKind, query: Query, is_correlated: bool) -> Self {
        let is_steady = query.is_steady();
        let is_portable =
            query.node.is_portable() && query.outputs.iter().all(Expression::is_portable);
        Self { kind, query, logical: None, is_steady, is_portable, is_correlated, is_array: false }
    }
}

/// Its plan follows from what the binder made, and holds the subqueries within it many times over.
impl Serialize for Subquery {
    fn serialize<S: serde::Serializer>(&self, encoder: S) -> Result<S::Ok, S::Error> {
        let Self { kind, query, logical, is_steady: _, is_portable: _, is_correlated, is_array } =
            self;
        let node = logical.as_ref().map_or(&query.node, |(node, _)| node);
        (kind, node, &query.outputs, is_correlated, is_array).serialize(encoder)
    }
}

impl Task {
    /// Whether it reads nothing but the statement's tables, the session's configuration and identity,
    /// and the tape, and changes nothing but its place on the tape and what `currval` answers.
    pub fn is_reproducible(&self) -> bool {
        use Builtin::*;
        matches!(
            self,
            Self::Subquery(_)
                | Self::Identity
                | Self::Builtin(Random | RandomUuid | Clock | NextValue | CurrentSetting)
                | Self::Builtin(CurrentUser | StoredNextValue)
        )
    }
}

impl Default for Expression {
    fn default() -> Self {
        Self::null(Type::Unknown)
    }
}

/// Two expressions are equal if they compute the same thing in the same way.
impl PartialEq for Expression {
    fn eq(&self, other: &Self) -> bool {
        use Operation::*;
        let same_operation = match (&self.operation, &other.operation) {
            (Constant(a), Constant(b)) => a.is_identical(b) && self.base() == other.base(),
            (Slot(a), Slot(b)) => a == b,
            (Function(a), Function(b)) => std::ptr::eq(*a, *b),
            (Cast(a), Cast(b)) => a == b,
            (IsTruth(a), IsTruth(b)) => a == b,
            (Fail(a), Fail(b)) => a == b,
            (Array, Array) => self.base() == other.base(),
            (Row(a), Row(b)) => a == b && self.base() == other.base(),
            (Field(a), Field(b)) => a == b,
            (Check(a), Check(b)) => a.oid == b.oid,
            (Quantified(a, all), Quantified(b, other_all)) => (a, all) == (b, other_all),
            (Task(a), Task(b)) => match (&**a, &**b) {
                (
                    self::Task::Routine { id: a, collation, .. },
                    self::Task::Routine { id: b, collation: other, .. },
                ) => (a, collation) == (b, other),
                (self::Task::Size(a), self::Task::Size(b)) => a == b,
                (self::Task::Builtin(a), self::Task::Builtin(b)) => a == b,
                (self::Task::System(a), self::Task::System(b)) => std::ptr::eq(*a, *b),
                _ => Arc::ptr_eq(a, b),
            },
            (a, b) => std::mem::discriminant(a) == std::mem::discriminant(b),
        };
        same_operation && self.operands == other.operands
    }
}

impl Expression {
    pub fn new(
        operation: Operation,
        operands: Vec<Self>,
        declared: impl Into<DeclaredType>,
    ) -> Self {
        let declared: DeclaredType = declared.into();
        let collation = Self::collation_of(&operands).max(declared.collation());
        Self { operation, operands, declared: declared.without_collation(), collation }
            .collated(collation)
    }

    pub(crate) fn collation_of<'a>(values: impl IntoIterator<Item = &'a Self>) -> Collation {
        values.into_iter().map(|it| it.collation).max().unwrap_or_default()
    }

    /// As one that is made from values of this collation. Only a text keeps it, and a `name` has its own.
    pub fn collated(self, collation: Collation) -> Self {
        let collation = match self.base().element().unwrap_or(self.base()) {
            Type::Name => Collation::Ascii,
            base if base.is_string() => collation,
            _ => Collation::Default,
        };
        Self { collation, ..self }
    }

    /// The type of a column or a field that is made of it.
    pub(crate) fn kept_type(&self) -> DeclaredType {
        self.declared.with_collation(self.collation.implied())
    }

    /// Its value, once that has been put into a slot.
    pub(crate) fn kept_in(&self, slot: Slot) -> Self {
        Self::slot(slot, self.declared).collated(self.collation)
    }

    pub fn constant(value: Value, declared: impl Into<DeclaredType>) -> Self {
        Self::new(Operation::Constant(value), Vec::new(), declared)
    }

    pub fn null(declared: impl Into<DeclaredType>) -> Self {
        Self::constant(Value::Null, declared)
    }

    pub fn slot(slot: Slot, declared: impl Into<DeclaredType>) -> Self {
        Self::new(Operation::Slot(slot), Vec::new(), declared)
    }

    pub fn condition(operation: Operation, operands: Vec<Self>) -> Self {
        Self::new(operation, operands, Type::Bool)
    }

    pub fn failure(error: SqlError, declared: impl Into<DeclaredType>) -> Self {
        Self::new(Operation::Fail(error), Vec::new(), declared)
    }

    pub fn task(task: Task, operands: Vec<Self>, declared: impl Into<DeclaredType>) -> Self {
        Self::new(Operation::Task(Arc::new(task)), operands, declared)
    }

    pub(crate) fn negated(self) -> Self {
        Self::condition(Operation::Not, vec![self])
    }

    pub fn base(&self) -> Type {
        self.declared.base
    }

    pub fn as_slot(&self) -> Option<Slot> {
        if let Operation::Slot(slot) = self.operation { Some(slot) } else { None }
    }

    pub fn as_subquery(&self) -> Option<&Subquery> {
        let Operation::Task(task) = &self.operation else { return None };
        if let Task::Subquery(subquery) = &**task { Some(subquery) } else { None }
    }

    pub(crate) fn as_constant(&self) -> Option<&Value> {
        if let Operation::Constant(value) = &self.operation { Some(value) } else { None }
    }

    /// Whether `test` holds for any part of this.
    pub fn any(&self, test: &impl Fn(&Self) -> bool) -> bool {
        test(self) || self.operands.iter().any(|operand| operand.any(test))
    }

    pub fn reads(&self, is_among: impl Fn(Slot) -> bool) -> bool {
        self.any(&|part| part.as_slot().is_some_and(&is_among))
    }

    /// A planner asks this of every condition for every pair of inputs.
    pub fn reads_any(&self, slots: &[Slot]) -> bool {
        self.reads(|slot| !fuel::note(4 + slots.len() / 4) || slots.contains(&slot))
    }

    pub fn has_task(&self) -> bool {
        self.any(&|part| matches!(part.operation, Operation::Task(_)))
    }

    /// Whether its value depends on nothing but the slots that it reads.
    pub fn is_immutable(&self) -> bool {
        !self.any(&|part| match &part.operation {
            Operation::Function(function) | Operation::Quantified(function, _) => {
                !function.is_immutable()
            }
            Operation::Cast(cast) => !cast.is_immutable(),
            operation => matches!(operation, Operation::Task(_)),
        })
    }

    /// Whether it matters how often it is evaluated.
    pub fn is_volatile(&self) -> bool {
        use Builtin::*;
        self.any(&|part| match &part.operation {
            Operation::Task(task) => match **task {
                Task::Subquery(_) | Task::System(_) | Task::Size(_) => false,
                Task::Routine { is_volatile, .. } => is_volatile,
                Task::Identity | Task::IsUnchanged(_) | Task::LockRow(_) => true,
                Task::Builtin(builtin) => matches!(
                    builtin,
                    Random
                        | RandomUuid
                        | Clock
                        | Sleep
                        | NextValue
                        | StoredNextValue
                        | SetValue
                        | SetSetting
                        | CancelBackend
                        | TerminateBackend
                        | Lock(_)
                ),
            },
            _ => false,
        })
    }

    /// A copy in which each slot is replaced, unless `replace` gives up on one. It gives up on a
    /// task too, which may read slots by itself.
    pub(crate) fn substitute(
        &self,
        replace: &impl Fn(Slot, &Self) -> Option<Self>,
    ) -> Option<Self> {
        match self.operation {
            Operation::Slot(slot) => replace(slot, self),
            Operation::Task(_) => None,
            _ => {
                let operands = self.operands.iter().map(|operand| operand.substitute(replace));
                Some(Self::new(
                    self.operation.clone(),
                    operands.collect::<Option<_>>()?,
                    self.declared,
                ))
            }
        }
    }

    /// The conditions that must all hold for this one to.
    pub(crate) fn into_conjuncts(self) -> Vec<Self> {
        match self.operation {
            Operation::And => self.operands.into_iter().flat_map(Self::into_conjuncts).collect(),
            Operation::Constant(Value::Bool(true)) => Vec::new(),
            _ => vec![self],
        }
    }

    /// Whether [`Self::test`] can judge it, and soon: nothing interrupts that.
    pub fn is_test(&self) -> bool {
        self.only_compares() && self.slow_comparisons() <= SLOW_COMPARISONS_MAX
    }

    /// Whether it only compares slots and constants.
    fn only_compares(&self) -> bool {
        // What has no fixed size may be long, and then the evaluator must count it.
        let is_short = |it: &Self| match &it.operation {
            Operation::Constant(value) => !super::effort::is_long(value),
            _ => false,
        };
        let is_fixed = |it: &Self| {
            it.as_slot().is_some()
                && (it.base().is_integer()
                    || matches!(
                        it.base(),
                        Type::Date | Type::Timestamp | Type::TimestampTz | Type::Numeric
                    ))
        };
        let are_plain = |operands: &[Self]| {
            operands.iter().all(|it| it.as_slot().is_some() || is_short(it))
                && operands.iter().filter(|it| !is_short(it) && !is_fixed(it)).count() <= 1
        };
        match &self.operation {
            Operation::And | Operation::Or => self.operands.iter().all(Self::only_compares),
            Operation::In | Operation::IsNull => are_plain(&self.operands),
            _ => self.as_comparison().is_some() && are_plain(&self.operands),
        }
    }

    /// How many comparisons it makes with a value that each may have to read whole.
    fn slow_comparisons(&self) -> usize {
        let weight = |it: &Self| match it.base() {
            _ if it.as_slot().is_none() => 0,
            Type::Char | Type::Numeric => 1,
            base if base == Type::Jsonb || base.is_row() || base.element().is_some() => {
                SLOW_COMPARISONS_MAX + 1
            }
            _ => 0,
        };
        match &self.operation {
            Operation::And | Operation::Or => {
                self.operands.iter().map(Self::slow_comparisons).sum()
            }
            Operation::IsNull => 0,
            _ => self.operands.iter().map(weight).max().unwrap_or(0) * (self.operands.len() - 1),
        }
    }

    /// Whether it is true, without a copy of any value.
    #[inline]
    pub fn test(&self, slots: &[Value]) -> bool {
        fn value<'v>(operand: &'v Expression, slots: &'v [Value]) -> Option<&'v Value> {
            let value =
                operand.as_slot().map(|slot| &slots[slot]).or_else(|| operand.as_constant());
            value.filter(|value| !value.is_null())
        }
        fn counted(operands: &[Expression]) -> std::slice::Iter<'_, Expression> {
            fuel::note(PART_FUEL * operands.len());
            operands.iter()
        }
        match (&self.operation, &self.operands[..]) {
            (Operation::Function(function), [left, right]) => {
                let pair = value(left, slots).zip(value(right, slots));
                pair.zip(function.comparison()).is_some_and(|((a, b), it)| it.holds(a.cmp(b)))
            }
            (Operation::In, [sought, list @ ..]) => {
                fuel::note(PART_FUEL * list.len());
                let sought = value(sought, slots);
                sought.is_some() && list.iter().any(|item| value(item, slots) == sought)
            }
            (Operation::IsNull, [operand]) => value(operand, slots).is_none(),
            (Operation::And, all) => counted(all).all(|it| it.test(slots)),
            (Operation::Or, all) => counted(all).any(|it| it.test(slots)),
            _ => unreachable!("it is not a test"),
        }
    }

    /// Evaluates an expression that has no tasks.
    pub fn evaluate(&self, slots: &[Value], context: &Context) -> Result<Value, SqlError> {
        let evaluator = Evaluator { slots, context, performed: &[], effort: Effort::default() };
        evaluator.evaluate(self).map_err(|halt| match halt {
            Halt::Error(error) => error,
            _ => SqlError::unsupported("a subquery or a volatile function here"),
        })
    }
}

impl Expression {
    /// Its value, if that only needs copying and is too short to count as effort. Most arguments
    /// and inserted columns are so, and a copy costs a fraction of an evaluation.
    #[inline]
    pub fn copy(&self, slots: &[Value]) -> Option<Value> {
        let value = match &self.operation {
            Operation::Slot(slot) => &slots[*slot],
            Operation::Constant(value) => value,
            _ => return None,
        };
        (!is_long(value)).then(|| value.clone())
    }
}

pub enum Halt<'e> {
    Error(SqlError),
    /// The task must be performed, on these operands.
    Needs(&'e Task, &'e [Expression]),
    /// Its executor has stopped it.
    Interrupted,
}

impl From<SqlError> for Halt<'_> {
    fn from(error: SqlError) -> Self {
        Self::Error(error)
    }
}

pub struct Evaluator<'a> {
    pub slots: &'a [Value],
    pub context: &'a Context,
    pub performed: &'a [(&'a Task, Value)],
    pub effort: Effort,
}

impl Evaluator<'_> {
    #[inline(always)]
    pub fn evaluate<'e>(&self, expression: &'e Expression) -> Result<Value, Halt<'e>> {
        let value = match &expression.operation {
            Operation::Slot(slot) => self.slots[*slot].clone(),
            Operation::Constant(value) => value.clone(),
            _ => self.compute(expression)?,
        };
        self.effort.count(&value)?;
        Ok(value)
    }

    fn compute<'e>(&self, expression: &'e Expression) -> Result<Value, Halt<'e>> {
        let operands = expression.operands.as_slice();
        fuel::burn(PART_FUEL * operands.len())?;
        let operand = |position: usize| self.evaluate(&operands[position]);
        Ok(match &expression.operation {
            Operation::Slot(_) | Operation::Constant(_) => self.evaluate(expression)?,
            Operation::Function(function) if operands.len() == 2 => {
                let arguments = [operand(0)?, operand(1)?];
                self.effort.count_matching(function, &arguments)?;
                self.effort.count_series(function, &arguments)?;
                function.call(&arguments, self.context)?
            }
            Operation::Function(function) => {
                let arguments: SmallVec<[Value; 4]> =
                    (0..operands.len()).map(operand).collect::<Result<_, _>>()?;
                self.effort.count_series(function, &arguments)?;
                function.call(&arguments, self.context)?
            }
            Operation::Cast(cast) => cast.apply(operand(0)?, self.context)?,
            Operation::And => self.connect(operands, false)?,
            Operation::Or => self.connect(operands, true)?,
            Operation::Not => {
                operand(0)?.as_bool().map_or(Value::Null, |truth| Value::Bool(!truth))
            }
            Operation::IsNull => Value::Bool(operand(0)?.is_null()),
            Operation::IsTruth(truth) => Value::Bool(operand(0)?.as_bool() == *truth),
            Operation::IsDistinct => Value::Bool(operand(0)? != operand(1)?),
            Operation::In => self.search(operand(0)?, &operands[1..])?,
            Operation::Case => {
                let (branches, otherwise) = operands.as_chunks();
                for [condition, result] in branches {
                    if self.evaluate(condition)?.is_true() {
                        return self.evaluate(result);
                    }
                }
                self.evaluate(&otherwise[0])?
            }
            Operation::Coalesce => {
                let mut values = (0..operands.len()).map(operand);
                values.find(|value| !matches!(value, Ok(Value::Null))).unwrap_or(Ok(Value::Null))?
            }
            Operation::Greatest => self.extreme(operands, |value, best| value > best)?,
            Operation::Least => self.extreme(operands, |value, best| value < best)?,
            Operation::Array
            | Operation::Row(_)
            | Operation::Field(_)
            | Operation::Check(_)
            | Operation::CheckFields(_)
            | Operation::DropFields
            | Operation::Quantified(..) => self.compute_with_parts(expression)?,
            Operation::Fail(error) => return Err(error.clone().into()),
            Operation::Task(task) => {
                let found = self.performed.iter().find(|(done, _)| std::ptr::eq(*done, &**task));
                found.ok_or(Halt::Needs(task, operands))?.1.clone()
            }
        })
    }

    #[inline(never)]
    fn compute_with_parts<'e>(&self, expression: &'e Expression) -> Result<Value, Halt<'e>> {
        let operands = expression.operands.iter().map(|operand| self.evaluate(operand));
        let operands: Vec<_> = operands.collect::<Result<_, _>>()?;
        Ok(match (&expression.operation, &operands[..]) {
            (Operation::Array, _) => Value::array(operands)?,
            (Operation::Row(names), _) => Value::record(names.clone(), operands)?,
            (Operation::Check(domain), [value]) => {
                domain.check(value, self.context).map(|()| value.clone())?
            }
            (Operation::CheckFields(checks), [value]) => {
                let elements = expression.base().element().and(value.items());
                let rows = elements.unwrap_or(std::slice::from_ref(value));
                for fields in rows.iter().filter_map(Value::items) {
                    for (position, domain) in checks {
                        domain
                            .check(fields.get(*position).unwrap_or(&Value::Null), self.context)?;
                    }
                }
                value.clone()
            }
            (Operation::DropFields, [value]) => {
                drop_fields(value, expression.operands[0].base(), expression.base())?
            }
            (Operation::Field(position), [row]) => {
                row.items().and_then(|fields| fields.get(*position)).cloned().unwrap_or_default()
            }
            (Operation::Quantified(test, all), [left, array])
                if let Some(items) = array.items() =>
            {
                let mut result = Value::Bool(*all);
                for item in items {
                    fuel::burn(1)?;
                    let pair = [left.clone(), item.clone()];
                    self.effort.count(left).and(self.effort.count_matching(test, &pair))?;
                    match test.call(&pair, self.context)?.as_bool() {
                        Some(holds) if holds != *all => return Ok(Value::Bool(holds)),
                        Some(_) => {}
                        None => result = Value::Null,
                    }
                }
                result
            }
            _ => Value::Null,
        })
    }

    /// `AND`, which false decides, or `OR`, which true decides.
    fn connect<'e>(&self, operands: &'e [Expression], decisive: bool) -> Result<Value, Halt<'e>> {
        let mut result = Value::Bool(!decisive);
        for operand in operands {
            match self.evaluate(operand)?.as_bool() {
                Some(truth) if truth == decisive => return Ok(Value::Bool(decisive)),
                Some(_) => {}
                None => result = Value::Null,
            }
        }
        Ok(result)
    }

    fn search<'e>(&self, sought: Value, list: &'e [Expression]) -> Result<Value, Halt<'e>> {
        let mut result = Value::Bool(false);
        for item in list {
            let item = self.evaluate(item)?;
            self.effort.count_comparison(&sought)?;
            if item.is_null() || sought.is_null() {
                result = Value::Null;
            } else if item == sought {
                return Ok(Value::Bool(true));
            }
        }
        Ok(result)
    }

    fn extreme<'e>(
        &self,
        operands: &'e [Expression],
        beats: fn(&Value, &Value) -> bool,
    ) -> Result<Value, Halt<'e>> {
        let mut best = Value::Null;
        for operand in operands {
            let value = self.evaluate(operand)?;
            self.effort.count_comparison(&best)?;
            if !value.is_null() && (best.is_null() || beats(&value, &best)) {
                best = value;
            }
        }
        Ok(best)
    }
}

fn drop_fields(value: &Value, from: Type, to: Type) -> Result<Value, SqlError> {
    let Some(items) = value.items().filter(|_| !from.is_same_version(to)) else {
        return Ok(value.clone());
    };
    if let Some((from, to)) = from.element().zip(to.element()) {
        let items = items.iter().map(|item| drop_fields(item, from, to));
        return Value::array(items.collect::<Result<Vec<_>, _>>()?);
    }
    let (mut names, mut values) = (Vec::new(), Vec::new());
    for ((name, old), item) in from.fields().unwrap_or_default().iter().zip(items) {
        if let Some((_, new)) = to.fields().unwrap_or_default().iter().find(|it| it.0 == *name) {
            names.push(name.clone());
            values.push(drop_fields(item, old.base, new.base)?);
        }
    }
    Value::record(names.into(), values)
}
