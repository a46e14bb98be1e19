//! Queries, and the statements that change rows.

use super::{Expr, FunctionCall, Statement, Window};

#[derive(Clone, Debug, PartialEq)]
pub struct Query {
    pub with: Option<With>,
    pub body: QueryBody,
    pub order_by: Vec<OrderItem>,
    pub limit: Option<Expr>,
    pub offset: Option<Expr>,
    pub locking: Option<Locking>,
}

#[derive(Clone, Debug, PartialEq)]
pub enum QueryBody {
    Select(Box<Select>),
    /// The parser has checked that all rows have the same length.
    Values(Vec<Vec<Expr>>),
    SetOperation {
        operator: SetOperator,
        all: bool,
        left: Box<Query>,
        right: Box<Query>,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SetOperator {
    Union,
    Intersect,
    Except,
}

#[derive(Clone, Debug, PartialEq)]
pub struct With {
    pub recursive: bool,
    pub tables: Vec<CommonTable>,
}

#[derive(Clone, Debug, PartialEq)]
pub struct CommonTable {
    pub name: String,
    pub columns: Vec<String>,
    /// A query, an insert, an update or a delete.
    pub statement: Statement,
    /// Whether it says `MATERIALIZED` or `NOT MATERIALIZED`, if it says either.
    pub materialized: Option<bool>,
    /// How often the statement names it, after its own definition.
    pub mentions: usize,
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Select {
    pub distinct: Distinct,
    pub items: Vec<SelectItem>,
    pub from: Vec<FromItem>,
    pub filter: Option<Expr>,
    pub group_by: Vec<Expr>,
    /// Each lists positions in `group_by`. There are none unless the query says `GROUPING SETS`, `ROLLUP`, `CUBE` or `()`.
    pub grouping_sets: Vec<Vec<usize>>,
    pub having: Option<Expr>,
    pub windows: Vec<(String, Window)>,
}

#[derive(Clone, Debug, Default, PartialEq)]
pub enum Distinct {
    #[default]
    No,
    Rows,
    On(Vec<Expr>),
}

/// In the text. All are equal, since two queries are if they say the same.
#[derive(Clone, Copy)]
pub struct Position(pub u32);

/// Like that of an expression.
impl std::fmt::Debug for Position {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(formatter, "{}", self.0)
    }
}

impl PartialEq for Position {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

#[derive(Clone, Debug, PartialEq)]
pub enum SelectItem {
    Expr {
        expr: Expr,
        alias: Option<String>,
    },
    /// `*` or `table.*`.
    Wildcard {
        table: Option<String>,
        position: Position,
    },
}

#[derive(Clone, Debug, PartialEq)]
pub struct OrderItem {
    pub expr: Expr,
    pub descending: bool,
    /// With the default filled in: nulls come first when descending.
    pub nulls_first: bool,
}

/// `FOR UPDATE` and its relatives.
#[derive(Clone, Debug, PartialEq)]
pub struct Locking {
    pub strength: LockStrength,
    /// Empty for all tables.
    pub tables: Vec<String>,
    pub wait: LockWait,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum LockStrength {
    KeyShare,
    Share,
    NoKeyUpdate,
    Update,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LockWait {
    Wait,
    NoWait,
    SkipLocked,
}

#[derive(Clone, Debug, PartialEq)]
pub enum FromItem {
    Table { schema: Option<String>, name: String, alias: Option<Alias>, position: Position },
    Subquery { query: Box<Query>, alias: Alias, lateral: bool },
    Function { call: Box<FunctionCall>, with_ordinality: bool, alias: Option<Alias> },
    Join(Box<Join>),
}

#[derive(Clone, Debug, PartialEq)]
pub struct Alias {
    pub name: String,
    pub columns: Vec<String>,
    /// Those of the columns, after a function whose rows have none of their own.
    pub types: Vec<super::TypeName>,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Join {
    pub kind: JoinKind,
    pub left: FromItem,
    pub right: FromItem,
    pub condition: JoinCondition,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum JoinKind {
    Inner,
    Left,
    Right,
    Full,
}

#[derive(Clone, Debug, PartialEq)]
pub enum JoinCondition {
    Cross,
    On(Expr),
    Using(Vec<String>),
    Natural,
}

/// The table that a statement changes.
#[derive(Clone, Debug, PartialEq)]
pub struct Target {
    pub name: String,
    pub alias: Option<String>,
    pub position: u32,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Insert {
    pub with: Option<With>,
    pub table: Target,
    pub columns: Vec<String>,
    pub overriding_system_value: bool,
    /// Absent for `DEFAULT VALUES`.
    pub source: Option<Query>,
    pub on_conflict: Option<OnConflict>,
    pub returning: Vec<SelectItem>,
}

#[derive(Clone, Debug, PartialEq)]
pub struct OnConflict {
    pub target: ConflictTarget,
    pub action: ConflictAction,
}

#[derive(Clone, Debug, PartialEq)]
pub enum ConflictTarget {
    /// Only with `DO NOTHING`.
    Any,
    /// The columns or expressions of an index, and what implies its predicate.
    Index(Vec<Expr>, Option<Expr>),
    Constraint(String),
}

#[derive(Clone, Debug, PartialEq)]
pub enum ConflictAction {
    Nothing,
    Update { assignments: Vec<Assignment>, filter: Option<Expr> },
}

/// `SET (a, b) = (x, y)` is expanded into two of these.
#[derive(Clone, Debug, PartialEq)]
pub struct Assignment {
    pub column: String,
    /// For `SET column.field`.
    pub field: Option<String>,
    pub value: Expr,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Update {
    pub with: Option<With>,
    pub table: Target,
    pub assignments: Vec<Assignment>,
    pub from: Vec<FromItem>,
    pub filter: Option<Expr>,
    pub returning: Vec<SelectItem>,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Delete {
    pub with: Option<With>,
    pub table: Target,
    pub using: Vec<FromItem>,
    pub filter: Option<Expr>,
    pub returning: Vec<SelectItem>,
}

impl From<QueryBody> for Query {
    fn from(body: QueryBody) -> Self {
        Self { with: None, body, order_by: Vec::new(), limit: None, offset: None, locking: None }
    }
}

impl Query {
    pub fn first_column_name(&self) -> Option<&str> {
        match &self.body {
            QueryBody::Select(select) => match select.items.first()? {
                SelectItem::Expr { expr, alias } => {
                    Some(alias.as_deref().unwrap_or_else(|| expr.column_name()))
                }
                SelectItem::Wildcard { .. } => None,
            },
            QueryBody::Values(_) => Some("column1"),
            QueryBody::SetOperation { left, .. } => left.first_column_name(),
        }
    }
}
