//! Typed expressions.

use std::sync::Arc;

use conclave_value::{Cast, Collation, DeclaredType, Function, SqlError, Text, Type, Value, fuel};
use serde::Serialize;

use super::effort::PART_FUEL;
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
    /// The same for each element of an array. Each domain is over the next.
    CheckElements(Vec<Arc<Domain>>),
    /// The same for the fields at these positions of a row, or of each in an array of rows. It also rounds them.
    CheckFields(Vec<(usize, Arc<Domain>)>),
    /// Its operand, as a value of a later version of its type that has fewer fields, or other labels, at some depth.
    ToVersion,
    /// Its operand, in which each oid has its digits as a label.
    LabelOids(OidPlaces),
    /// Whether the first operand compares so with any element of the second, or with all.
    Quantified(#[serde(serialize_with = "super::by_name")] &'static Function, bool),
    /// An error that counts only if evaluation gets here.
    Fail(SqlError),
    /// Clones share the task, and within one evaluation they share its result.
    Task(Arc<Task>),
}

/// Where a value, or each element of an array, has oids.
#[derive(Clone, PartialEq, Serialize)]
pub enum OidPlaces {
    Whole,
    Fields(Vec<(usize, Self)>),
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
    /// Its operands go to the slots from `first` on, but for the last, which reads those and is its value.
    Inlined {
        first: Slot,
        is_volatile: bool,
    },
    /// Its operands are an array, a state, and the next state, from that in `first` and an element in the slot after.
    Fold {
        first: Slot,
        is_strict: bool,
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

impl Task {
    pub fn is_volatile(&self) -> bool {
        use Builtin::*;
        match *self {
            Self::Subquery(_) | Self::System(_) | Self::Size(_) | Self::Fold { .. } => false,
            Self::Routine { is_volatile, .. } | Self::Inlined { is_volatile, .. } => is_volatile,
            Self::Identity | Self::IsUnchanged(_) | Self::LockRow(_) => true,
            Self::Builtin(builtin) => matches!(
                builtin,
                Random
                    | RandomUuid
                    | Clock
                    | Sleep
                    | NextValue
                    | StoredNextValue
                    | SetValue(_)
                    | Notify
                    | SetSetting
                    | CancelBackend
                    | TerminateBackend
                    | ResetStatistics
                    | Feed(_)
                    | Lock(_)
            ),
        }
    }
}

/// What the text of a `setval` shows of its value. It may add something to either.
#[derive(Clone, Copy, PartialEq, Serialize)]
pub enum ValueOrigin {
    Unknown,
    /// The sequence's `last_value`.
    Look,
    /// The `max` or `min` of some rows.
    Rows,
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
    SetValue(ValueOrigin),
    CurrentSetting,
    SetSetting,
    CurrentUser,
    BlockingPids,
    Notify,
    CancelBackend,
    TerminateBackend,
    Lock(crate::plan::LockRequest),
    Feed(crate::replication::FeedFunction),
    ResetStatistics,
    StatementTime,
    CurrentQuery,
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
                | Self::Inlined { .. }
                | Self::Fold { .. }
                | Self::Builtin(Random | RandomUuid | Clock | NextValue | CurrentSetting)
                | Self::Builtin(CurrentUser | StoredNextValue)
        )
    }
}

impl Operation {
    /// Whether the operand at this position is evaluated, after those before it, whatever their values are.
    pub fn always_evaluates(&self, position: usize) -> bool {
        position == 0
            || !matches!(self, Self::And | Self::Or | Self::In | Self::Case | Self::Coalesce)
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

    pub fn negated(self) -> Self {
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

    pub fn as_row_lock(&self) -> Option<&super::RowLock> {
        let Operation::Task(task) = &self.operation else { return None };
        if let Task::LockRow(lock) = &**task { Some(lock) } else { None }
    }

    pub(crate) fn as_constant(&self) -> Option<&Value> {
        if let Operation::Constant(value) = &self.operation { Some(value) } else { None }
    }

    /// Whether it is a constant, or a row that is written as one.
    pub(crate) fn is_spelt_out(&self) -> bool {
        self.as_constant().is_some()
            || matches!(&self.operation, Operation::Row(it) if it.is_empty())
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
        self.any(&|part| matches!(&part.operation, Operation::Task(task) if task.is_volatile()))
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
}
