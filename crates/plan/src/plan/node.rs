//! The operators that produce rows.

use std::ops::Range;
use std::sync::Arc;

use conclave_transaction::LockMode;
use conclave_transaction::{Direction, Intent};
use conclave_value::copy::CopyOptions;
use conclave_value::{Aggregate, DeclaredType};
use serde::Serialize;

use super::{Call, Expression, Rescan, Slot, Subquery};
use crate::catalog::{Path, Table};

#[derive(Clone, Default, Serialize)]
pub enum Node {
    /// One row, with no columns.
    #[default]
    Once,
    Scan(Box<Scan>),
    Values {
        rows: Vec<Vec<Expression>>,
        slots: Range<Slot>,
    },
    /// `generate_series`.
    Series(Box<Series>),
    /// The rows of built-in functions that return sets, or of a system relation.
    Unnest(Box<Unnest>),
    /// The rows that a function returns.
    Routine {
        call: Call,
        slots: Range<Slot>,
    },
    /// The rows that one of the plan's preludes returned.
    Prelude {
        position: usize,
        slots: Range<Slot>,
        /// It changes one row at most.
        is_single: bool,
    },
    /// The rows of a query that is run once, however many nodes read it and however often.
    Spooled {
        source: Arc<Spooled>,
        slots: Range<Slot>,
    },
    CopyIn(Box<CopyIn>),
    Filter {
        input: Box<Node>,
        conditions: Vec<Expression>,
    },
    /// At the top of a subquery, `hides_input` says that nothing above reads the input's slots.
    Project {
        input: Box<Node>,
        assignments: Vec<(Slot, Expression)>,
        hides_input: bool,
    },
    Join(Box<Join>),
    Aggregate(Box<Grouping>),
    Window(Box<Window>),
    Sort(Box<Sort>),
    /// The first row for each value of the keys, which are slots. It is planned as a grouping.
    Distinct {
        input: Box<Node>,
        keys: Vec<Expression>,
    },
    Limit {
        input: Box<Node>,
        limit: Box<Limit>,
    },
    /// The rows of each branch in turn. They all write the same slots.
    Append(Vec<Node>),
    Recursion(Box<Recursion>),
    /// `INTERSECT` or `EXCEPT`, over groups that say how often each side has them.
    SetOperation {
        input: Box<Node>,
        counts: [Slot; 2],
        keeps_matches: bool,
        all: bool,
    },
    /// The right rows that the [`Apply`] with this result has found for its current left row.
    Matches {
        result: Slot,
        slots: Vec<Slot>,
    },
    Adaptive(Box<Adaptive>),
    Rescan(Box<Rescan>),
}

/// Two runs of a query may differ: in how they break ties, in the rows that they find locked, and in
/// what their functions do. So one that is read in several places keeps the rows of one run.
#[derive(Serialize)]
pub struct Spooled {
    /// Its slots are its own: no reader writes them.
    pub rows: Subquery,
    /// The slots that it reads of an outer query's row.
    pub outer: Vec<Expression>,
    /// If there are any, a slot that is made null for each such row. It is then run anew.
    pub is_current: Option<Slot>,
    /// It goes only as far as its readers do, and so no worker can be one.
    pub is_lazy: bool,
}

/// A query that is planned again, by cost, if it turns out long enough to need a snapshot.
#[derive(Clone, Serialize)]
pub struct Adaptive {
    pub by_rules: Node,
    /// As the binder made it.
    pub logical: Node,
    /// The slots of its rows that anything reads.
    pub needed: Vec<Slot>,
    /// The slots from outside that change from one run of it to the next.
    pub outer: Vec<Slot>,
}

#[derive(Clone, Serialize)]
pub struct Scan {
    pub table: Arc<Table>,
    /// Where the row goes.
    pub base: Slot,
    /// Which of its values anything reads.
    pub wanted: Vec<bool>,
    pub access: Access,
    pub filter: Vec<Expression>,
    #[serde(serialize_with = "super::by_name")]
    pub intent: Intent,
    /// The client will take the rows that it is given for locked.
    pub is_locked: bool,
    /// The mode in which a row that passes the filter is almost sure to be locked.
    pub early_lock: Option<LockMode>,
    /// Any row may be passed over, so none counts as read until it is locked.
    pub skips_locked: bool,
    /// How many rows are likely to be enough.
    pub enough: Option<Limit>,
    /// Ascending keys at which it may be divided among workers.
    pub cuts: Vec<Vec<u8>>,
    /// If a join looks up so many keys in it at once, they are expected to lie close together.
    pub dense_from: usize,
    pub estimate: Option<Estimate>,
}

/// What the planner expects of a node. Scanning one row costs 1.
#[derive(Clone, Copy, Default, Serialize)]
pub struct Estimate {
    pub rows: f64,
    pub cost: f64,
}

/// Which keys of which tree to read.
#[derive(Clone, Serialize)]
pub struct Access {
    pub path: Path,
    /// The values that each of the first columns may have.
    pub equal: Vec<Choices>,
    /// Bounds on the column after those, and whether each is inclusive.
    pub lower: Option<(Expression, bool)>,
    pub upper: Option<(Expression, bool)>,
    #[serde(serialize_with = "super::by_name")]
    pub direction: Direction,
}

#[derive(Clone, Serialize)]
pub enum Choices {
    One(Expression),
    List(Vec<Expression>),
    /// A task that is `(…, column, …) IN (subquery)`, whose subquery is not correlated, and the column's place in it.
    Subquery(Expression, usize),
    /// The same place for another column of an earlier column's subquery, with one value for each of its rows.
    PairedOutput(usize),
    /// One for each value of the list of an earlier column.
    Paired(Vec<Expression>),
    Null,
}

#[derive(Clone, Serialize)]
pub struct Series {
    /// The start, the stop and the step.
    pub bounds: [Expression; 3],
    pub slot: Slot,
    /// The slot's value plus the step, which is in the slot after it.
    pub successor: Expression,
}

/// Lists side by side. One that has run out gives nulls.
#[derive(Clone, Serialize)]
pub struct Unnest {
    pub lists: Vec<List>,
    /// Where the row's number goes.
    pub ordinal: Slot,
}

#[derive(Clone, Serialize)]
pub struct List {
    pub source: ListSource,
    pub slots: Range<Slot>,
    /// Each element is a row, whose fields go to the slots.
    pub is_spread: bool,
}

#[derive(Clone, Serialize)]
pub enum ListSource {
    Array(Expression),
    Sequence(#[serde(serialize_with = "super::never_the_same")] Arc<crate::catalog::Sequence>),
    System(
        #[serde(serialize_with = "super::never_the_same")] &'static crate::system::SystemTable,
        #[serde(skip)] Option<super::SystemKey>,
    ),
}

/// The rows of the first term, and those of the second for each row that either has given.
#[derive(Clone, Serialize)]
pub struct Recursion {
    /// Both write `slots`.
    pub terms: [Node; 2],
    pub slots: Range<Slot>,
    /// Where the second term finds its row.
    pub current: Range<Slot>,
    /// If not, a row that has been given before is dropped.
    pub all: bool,
}

#[derive(Clone, Serialize)]
pub struct CopyIn {
    #[serde(serialize_with = "super::by_name")]
    pub options: CopyOptions,
    pub table: String,
    pub columns: Vec<(String, DeclaredType)>,
    pub slots: Range<Slot>,
}

#[derive(Clone, Serialize)]
pub struct Join {
    pub left: Node,
    pub right: Node,
    pub conditions: Vec<Expression>,
    pub kind: JoinKind,
    /// The right side reads the left one's slots.
    pub is_lateral: bool,
    pub method: Method,
    /// Unless it is a loop: the expressions that must be equal, of the left side and of the right.
    pub keys: [Vec<Expression>; 2],
    /// The slots of each side that must be kept with its rows.
    pub carried: [Vec<Slot>; 2],
    /// Its rows must come in the order of the left side's, even if it spills.
    pub keeps_order: bool,
    /// Present if it is run again and again with the same right side, whose table is then kept under this address.
    #[serde(skip)]
    pub fixed_right: Option<Arc<()>>,
    pub estimate: Option<Estimate>,
}

#[derive(Clone, Serialize)]
pub enum JoinKind {
    Inner,
    /// A left row without a partner is kept, with nulls for the right side.
    Left,
    /// Each left row that has a partner, once.
    Semi,
    /// Each left row that has none.
    Anti,
    /// Each left row once, with the value of a subquery over its partners.
    Apply(Box<Apply>),
}

/// A subquery that is computed ahead of need, so its error must wait until its value is asked for.
#[derive(Clone, Serialize)]
pub struct Apply {
    /// It reads [`Node::Matches`] where it used to read its tables.
    pub subquery: Expression,
    /// Where its value goes. The next slot says whether there is one; if not, whoever needs it
    /// runs the subquery as it was written.
    pub result: Slot,
    /// Rows with the same partners get the same value.
    pub depends_only_on_matches: bool,
    /// What it costs to run the subquery as it was written.
    pub plain_cost: f64,
}

#[derive(Clone, Copy, PartialEq, Serialize)]
pub enum Method {
    /// The right side is read again for each left row.
    Loop,
    /// It is read once, into a hash table.
    Hash,
    /// The same, but the left side is read first, and only right rows with its keys are kept.
    ReducedHash,
    /// It is a scan by key. The keys of a batch of left rows are read together, into a hash table.
    Lookup,
}

/// For each group it gives the keys, the aggregates, and the input's slots as of its first row.
#[derive(Clone, Serialize)]
pub struct Grouping {
    pub input: Node,
    pub keys: Vec<(Slot, Expression)>,
    pub calls: Vec<AggregateCall>,
    /// The rows of a group arrive together.
    pub is_streamed: bool,
    pub carried: Vec<Slot>,
}

#[derive(Clone, PartialEq, Serialize)]
pub struct AggregateCall {
    pub slot: Slot,
    pub name: String,
    #[serde(serialize_with = "super::by_name")]
    pub function: Aggregate,
    pub arguments: Vec<Expression>,
    pub is_distinct: bool,
    pub order: Vec<SortKey>,
    pub filter: Option<Expression>,
}

/// One window function, over an input that is sorted by partition and then by order.
#[derive(Clone, Serialize)]
pub struct Window {
    pub input: Node,
    pub partition: Vec<Expression>,
    pub order: Vec<Expression>,
    pub call: WindowCall,
    pub carried: Vec<Slot>,
}

#[derive(Clone, Serialize)]
pub struct WindowCall {
    pub slot: Slot,
    pub function: WindowFunction,
    pub arguments: Vec<Expression>,
    pub filter: Option<Expression>,
    pub frame: [FrameEdge; 2],
}

#[derive(Clone, Copy, Serialize)]
pub enum WindowFunction {
    RowNumber,
    Rank,
    DenseRank,
    /// `lag` or `lead`. Its arguments are the value, the distance and the default.
    Shift {
        backward: bool,
    },
    FirstValue,
    LastValue,
    #[serde(serialize_with = "super::by_name")]
    Aggregate(Aggregate),
}

/// The first or the last row of a window frame.
#[derive(Clone, Serialize)]
pub enum FrameEdge {
    Partition,
    /// Of the rows that the order does not tell from the current one.
    Peers,
    Row {
        distance: Expression,
        backward: bool,
    },
}

#[derive(Clone, Serialize)]
pub struct Sort {
    pub input: Node,
    pub keys: Vec<SortKey>,
    /// Rows beyond it need not be kept.
    pub limit: Option<Limit>,
    /// Rows with equal keys must keep their order, even if workers make them.
    pub is_stable: bool,
    /// Its input is in the order of so many of the first keys, so under a limit not all of that is read.
    pub presorted: usize,
    pub carried: Vec<Slot>,
}

#[derive(Clone, PartialEq, Serialize)]
pub struct SortKey {
    pub expression: Expression,
    pub descending: bool,
    pub nulls_first: bool,
}

#[derive(Clone, Serialize)]
pub struct Limit {
    /// Either is null if it was not given.
    pub count: Expression,
    pub offset: Expression,
}

impl SortKey {
    pub fn natural(expression: Expression, descending: bool) -> Self {
        Self { expression, descending, nulls_first: descending }
    }
}

impl Limit {
    pub fn one() -> Self {
        use conclave_value::{Type, Value};
        let count = Expression::constant(Value::Int(1), Type::Int8);
        Self { count, offset: Expression::null(Type::Int8) }
    }
}

impl Scan {
    pub fn new(table: Arc<Table>, base: Slot) -> Self {
        Self {
            wanted: vec![true; table.width()],
            table,
            base,
            access: Access::whole(Path::Primary),
            filter: Vec::new(),
            intent: Intent::Read,
            is_locked: false,
            early_lock: None,
            skips_locked: false,
            enough: None,
            cuts: Vec::new(),
            dense_from: usize::MAX,
            estimate: None,
        }
    }

    #[inline]
    pub fn row(&self) -> Range<Slot> {
        self.base..self.base + self.table.width()
    }

    /// Whether each choice of values is the whole of a unique key.
    #[inline]
    pub fn has_whole_keys(&self) -> bool {
        self.access.has_whole_keys(&self.table)
    }

    /// Whether it reads one row by its primary key.
    #[inline]
    pub fn is_point(&self) -> bool {
        self.access.path == Path::Primary && self.is_single()
    }

    #[inline]
    pub fn is_single(&self) -> bool {
        let is_one = |choices| matches!(choices, &Choices::One(_));
        self.has_whole_keys() && self.access.equal.iter().all(is_one)
    }
}

impl Grouping {
    /// Whether parts of a group can be aggregated apart.
    pub fn is_divisible(&self) -> bool {
        let is_plain = |call: &AggregateCall| !call.is_distinct && call.order.is_empty();
        self.calls.iter().all(|call| is_plain(call) && call.function.is_divisible())
    }

    /// The slots that a group takes from its first row, once the keys have been computed.
    pub fn kept_slots(&self) -> Vec<Slot> {
        let computed = self.keys.iter().filter(|(_, key)| key.as_slot().is_none());
        self.carried.iter().copied().chain(computed.map(|(slot, _)| *slot)).collect()
    }
}

impl Join {
    pub fn new(left: Node, right: Node, conditions: Vec<Expression>, kind: JoinKind) -> Self {
        let (keys, carried, is_lateral, keeps_order, estimate) = Default::default();
        let method = Method::Loop;
        Self {
            left,
            right,
            conditions,
            kind,
            is_lateral,
            method,
            keys,
            carried,
            keeps_order,
            fixed_right: None,
            estimate,
        }
    }

    /// The slots that it adds to those of a left row.
    pub fn added_slots(&self) -> Vec<Slot> {
        match &self.kind {
            JoinKind::Inner | JoinKind::Left => self.right.slots(),
            JoinKind::Semi | JoinKind::Anti => Vec::new(),
            JoinKind::Apply(apply) => vec![apply.result, apply.result + 1],
        }
    }
}

impl Choices {
    pub fn is_one(&self) -> bool {
        matches!(self, Self::One(_) | Self::Null)
    }
}

impl Access {
    #[inline]
    pub(super) fn has_whole_keys(&self, table: &Table) -> bool {
        self.equal.len() == table.key_length(self.path)
            && table.is_unique(self.path)
            && !self.equal.iter().any(|it| matches!(it, Choices::Null))
    }

    /// The values of its equalities, which must have one each.
    pub fn values(&self) -> Vec<Expression> {
        self.expressions().take(self.equal.len()).cloned().collect()
    }

    pub fn expressions(&self) -> impl Iterator<Item = &Expression> {
        let equal = self.equal.iter().flat_map(|choices| match choices {
            Choices::One(value) | Choices::Subquery(value, _) => std::slice::from_ref(value),
            Choices::List(values) | Choices::Paired(values) => values,
            Choices::Null | Choices::PairedOutput(_) => &[],
        });
        equal.chain(self.lower.iter().chain(&self.upper).map(|(bound, _)| bound))
    }

    pub fn whole(path: Path) -> Self {
        Self { path, equal: Vec::new(), lower: None, upper: None, direction: Direction::Forward }
    }
}

impl Node {
    pub(crate) fn filtered(self, conditions: Vec<Expression>) -> Self {
        if conditions.is_empty() {
            self
        } else {
            Self::Filter { input: Box::new(self), conditions }
        }
    }

    pub(crate) fn projected(self, assignments: Vec<(Slot, Expression)>, hides_input: bool) -> Self {
        if assignments.is_empty() && !hides_input {
            return self;
        }
        Self::Project { input: Box::new(self), assignments, hides_input }
    }

    pub fn sorted(self, keys: Vec<SortKey>) -> Self {
        if keys.is_empty() {
            return self;
        }
        Self::Sort(Box::new(Sort {
            input: self,
            keys,
            limit: None,
            is_stable: false,
            presorted: 0,
            carried: Vec::new(),
        }))
    }

    pub fn limited(self, limit: Limit) -> Self {
        Self::Limit { input: Box::new(self), limit: Box::new(limit) }
    }

    pub fn joined(self, right: Self, conditions: Vec<Expression>, kind: JoinShape) -> Self {
        let JoinShape { is_outer, is_lateral } = kind;
        let kind = if is_outer { JoinKind::Left } else { JoinKind::Inner };
        Self::Join(Box::new(Join { is_lateral, ..Join::new(self, right, conditions, kind) }))
    }

    /// The same rows, for each run of which the spools that have these slots are filled anew.
    pub(crate) fn renewing(self, spools: impl Iterator<Item = Slot>) -> Self {
        let null = |slot| (slot, Expression::null(conclave_value::Type::Bool));
        let assignments = Vec::from_iter(spools.map(null));
        if assignments.is_empty() {
            return self;
        }
        let shape = JoinShape { is_lateral: true, is_outer: false };
        Self::Once.projected(assignments, false).joined(self, Vec::new(), shape)
    }

    /// Whether it gives one row at most.
    pub fn is_single(&self) -> bool {
        match self {
            Self::Once => true,
            Self::Prelude { is_single, .. } => *is_single,
            Self::Scan(scan) => scan.is_single(),
            Self::Filter { input, .. } | Self::Project { input, .. } => input.is_single(),
            Self::Join(join) => {
                join.method == Method::Loop && join.left.is_single() && join.right.is_single()
            }
            _ => false,
        }
    }

    pub fn is_limited_to_one(&self) -> bool {
        match self {
            Self::Limit { limit, .. } => limit.count == Limit::one().count,
            Self::Adaptive(adaptive) => adaptive.by_rules.is_limited_to_one(),
            _ => false,
        }
    }

    pub fn inputs(&self) -> Vec<&Self> {
        match self {
            Self::Once | Self::Scan(_) | Self::Values { .. } | Self::Series(_) => Vec::new(),
            Self::Unnest(_) | Self::Spooled { .. } => Vec::new(),
            Self::Routine { .. } | Self::Prelude { .. } | Self::CopyIn(_) => Vec::new(),
            Self::Filter { input, .. } | Self::Project { input, .. } => vec![input],
            Self::Distinct { input, .. } | Self::Limit { input, .. } => vec![input],
            Self::Join(join) => vec![&join.left, &join.right],
            Self::Aggregate(grouping) => vec![&grouping.input],
            Self::Window(window) => vec![&window.input],
            Self::Sort(sort) => vec![&sort.input],
            Self::Append(branches) => branches.iter().collect(),
            Self::Recursion(recursion) => recursion.terms.iter().collect(),
            Self::SetOperation { input, .. } => vec![input],
            Self::Matches { .. } => Vec::new(),
            Self::Adaptive(adaptive) => vec![&adaptive.by_rules],
            Self::Rescan(rescan) => vec![&rescan.input],
        }
    }

    pub(crate) fn has_range_scan(&self) -> bool {
        self.any_scan(&|scan| !scan.is_single())
    }

    /// The slots that make up one of its rows.
    pub fn slots(&self) -> Vec<Slot> {
        let of_inputs = || self.inputs().into_iter().flat_map(Self::slots);
        match self {
            Self::Scan(scan) => scan.row().filter(|slot| scan.wanted[slot - scan.base]).collect(),
            Self::Values { slots, .. } | Self::Routine { slots, .. } => slots.clone().collect(),
            Self::Prelude { slots, .. } | Self::Spooled { slots, .. } => slots.clone().collect(),
            Self::Matches { slots, .. } => slots.clone(),
            Self::Join(join) => [join.left.slots(), join.added_slots()].concat(),
            Self::CopyIn(copy) => copy.slots.clone().collect(),
            Self::Series(series) => vec![series.slot],
            Self::Unnest(unnest) => unnest
                .lists
                .iter()
                .flat_map(|it| it.slots.clone())
                .chain([unnest.ordinal])
                .collect(),
            Self::Project { assignments, hides_input, .. } => {
                let assigned = assignments.iter().map(|(slot, _)| *slot);
                if *hides_input {
                    assigned.collect()
                } else {
                    of_inputs().chain(assigned).collect()
                }
            }
            Self::Aggregate(grouping) => {
                let keys = grouping.keys.iter().map(|(slot, _)| *slot);
                let results = grouping.calls.iter().map(|call| call.slot);
                grouping.carried.iter().copied().chain(keys).chain(results).collect()
            }
            Self::Window(window) => of_inputs().chain([window.call.slot]).collect(),
            Self::Append(branches) => branches[0].slots(),
            Self::Recursion(recursion) => recursion.slots.clone().collect(),
            _ => of_inputs().collect(),
        }
    }
}

#[derive(Clone, Copy, Default)]
pub struct JoinShape {
    pub is_outer: bool,
    pub is_lateral: bool,
}
