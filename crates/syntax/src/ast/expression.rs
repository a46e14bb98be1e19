//! Scalar expressions.

use conclave_value::{Collation, Type, Value};

use super::{OrderItem, Query, TypeName, unqualified};

#[derive(Clone, Debug)]
pub struct Expr {
    pub kind: ExprKind,
    /// Where an error in this expression should point, in characters, counted from 1.
    pub position: u32,
}

/// Two expressions are equal if they say the same, wherever they stand.
impl PartialEq for Expr {
    fn eq(&self, other: &Self) -> bool {
        self.kind == other.kind
    }
}

#[derive(Clone, Debug, PartialEq)]
pub enum ExprKind {
    /// A string is a [`Value::Text`] of [`Type::Unknown`]; `NULL` is of that type too. A number has
    /// the narrowest of `Int4`, `Int8` and `Numeric` that holds it, with a minus sign folded in.
    Literal(Value, Type),
    /// `$1` is `Parameter(0)`.
    Parameter(usize),
    /// A column, or a variable of a routine.
    Column {
        table: Option<String>,
        name: String,
    },
    /// `schema.table.column`, or `label.record.field`.
    ColumnIn(Box<[String; 3]>),
    /// `name.*`, within an expression. The name may be [`qualified`](super::qualified).
    WholeRow(String),
    /// The word `DEFAULT`, which is legal only as a whole item of `INSERT … VALUES` or `SET`.
    Default,
    /// Any operator that `resolve_operator` knows; `left` is absent for a prefix operator. `!=` is
    /// given as `<>`, and `[NOT] [I]LIKE` as `~~`, `!~~`, `~~*` and `!~~*`. `BETWEEN` is expanded.
    Operator {
        symbol: String,
        left: Option<Box<Expr>>,
        right: Box<Expr>,
    },
    And(Vec<Expr>),
    Or(Vec<Expr>),
    /// Also stands for the `NOT` of `IS NOT …`, `NOT IN` and `NOT BETWEEN`.
    Not(Box<Expr>),
    IsNull(Box<Expr>),
    /// For a row, this is not the opposite of `IS NULL`.
    IsNotNull(Box<Expr>),
    /// `IS TRUE`, `IS FALSE`, or for `None`, `IS UNKNOWN`.
    IsTruth(Box<Expr>, Option<bool>),
    IsDistinctFrom(Box<Expr>, Box<Expr>),
    /// `x = ANY (array)`, and the like.
    QuantifiedArray {
        left: Box<Expr>,
        symbol: String,
        all: bool,
        array: Box<Expr>,
    },
    /// `ARRAY[a, b]`.
    Array(Vec<Expr>),
    /// `ARRAY(query)`.
    ArrayOf(Box<Query>),
    /// `array[subscript]`, or with two of them `array[from:to]`.
    Subscript(Box<Expr>, Vec<Expr>),
    /// `(row).field`.
    Field(Box<Expr>, String),
    /// `x IN (a, b)`.
    InList(Box<Expr>, Vec<Expr>),
    /// `left symbol ANY (query)` or `ALL (query)`. `x IN (query)` is given as `x = ANY (query)`.
    Quantified {
        left: Box<Expr>,
        symbol: String,
        all: bool,
        query: Box<Query>,
    },
    Exists(Box<Query>),
    Subquery(Box<Query>),
    /// `(a, b)` or `ROW(a, b)`. The parser expands comparisons and `IN` lists of such rows, so one
    /// remains only as the left side of [`ExprKind::Quantified`], or as a value.
    Row(Vec<Expr>),
    Case {
        operand: Option<Box<Expr>>,
        branches: Vec<(Expr, Expr)>,
        otherwise: Option<Box<Expr>>,
    },
    /// `CAST(x AS t)`, `x::t` and `t 'literal'`.
    Cast(Box<Expr>, TypeName),
    /// `x COLLATE "C"`. In an order it is an expression, and so never the name of a result's column.
    Collate(Box<Expr>, Collation),
    Coalesce(Vec<Expr>),
    Grouping(Vec<Expr>),
    NullIf(Box<Expr>, Box<Expr>),
    Greatest(Vec<Expr>),
    Least(Vec<Expr>),
    /// Special forms become the calls that they are in PostgreSQL: `extract('year', x)`,
    /// `substring`, `position`, `overlay`, `btrim`, `timezone`; and `current_timestamp`,
    /// `current_date`, `localtimestamp`, `current_user` and the like, without arguments.
    Function(Box<FunctionCall>),
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct FunctionCall {
    pub name: String,
    /// It names `pg_catalog`, or stands for syntax such as `TRIM`, and so never means a user's routine.
    pub is_built_in: bool,
    pub arguments: Vec<Expr>,
    /// `name => value` arguments, which follow the others.
    pub named_arguments: Vec<(String, Expr)>,
    /// The last argument is an array that stands for several.
    pub variadic: bool,
    /// `count(*)`.
    pub star: bool,
    pub distinct: bool,
    pub order_by: Vec<OrderItem>,
    pub filter: Option<Expr>,
    pub over: Option<Window>,
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Window {
    /// The entry of the `WINDOW` clause that this one refers to or extends.
    pub base: Option<String>,
    pub partition_by: Vec<Expr>,
    pub order_by: Vec<OrderItem>,
    pub frame: Option<Frame>,
}

/// The parser has checked that the bounds are in a legal order.
#[derive(Clone, Debug, PartialEq)]
pub struct Frame {
    pub unit: FrameUnit,
    pub start: FrameBound,
    pub end: FrameBound,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FrameUnit {
    Rows,
    Range,
}

#[derive(Clone, Debug, PartialEq)]
pub enum FrameBound {
    UnboundedPreceding,
    Preceding(Box<Expr>),
    CurrentRow,
    Following(Box<Expr>),
    UnboundedFollowing,
}

impl Expr {
    /// The name that PostgreSQL gives to a result column made of this expression.
    pub fn column_name(&self) -> &str {
        self.own_name().or_else(|| self.fallback_name()).unwrap_or("?column?")
    }

    /// Whether it is a list of fields, which may be cast.
    pub fn is_spelt_row(&self) -> bool {
        match &self.kind {
            ExprKind::Cast(inner, _) => inner.is_spelt_row(),
            kind => matches!(kind, ExprKind::Row(_)),
        }
    }

    /// A name that survives a cast or a `CASE` around the expression.
    fn own_name(&self) -> Option<&str> {
        match &self.kind {
            ExprKind::Column { name, .. } => Some(name),
            ExprKind::WholeRow(name) => Some(unqualified(name)),
            ExprKind::Collate(inner, _) => inner.own_name(),
            ExprKind::ColumnIn(names) => Some(&names[2]),
            ExprKind::Function(call) => Some(unqualified(&call.name)),
            ExprKind::Cast(inner, _) | ExprKind::Subscript(inner, _) => inner.own_name(),
            ExprKind::Field(_, name) => Some(name),
            ExprKind::Array(_) | ExprKind::ArrayOf(_) => Some("array"),
            ExprKind::Case { otherwise, .. } => otherwise.as_ref()?.own_name(),
            ExprKind::Coalesce(_) => Some("coalesce"),
            ExprKind::Grouping(_) => Some("grouping"),
            ExprKind::NullIf(..) => Some("nullif"),
            ExprKind::Greatest(_) => Some("greatest"),
            ExprKind::Least(_) => Some("least"),
            ExprKind::Exists(_) => Some("exists"),
            ExprKind::Row(_) => Some("row"),
            ExprKind::Subquery(query) => query.first_column_name(),
            _ => None,
        }
    }

    fn fallback_name(&self) -> Option<&str> {
        match &self.kind {
            ExprKind::Cast(_, TypeName::BuiltIn(target)) => Some(target.base.internal_name()),
            ExprKind::Cast(_, TypeName::Named { name, .. }) => Some(unqualified(name)),
            ExprKind::Case { .. } => Some("case"),
            ExprKind::Subscript(inner, _) | ExprKind::Collate(inner, _) => inner.fallback_name(),
            _ => None,
        }
    }
}
