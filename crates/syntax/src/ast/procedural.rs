//! PL/pgSQL.

use conclave_value::SqlState;

use super::{Expr, Query, Statement, TypeName};

#[derive(Clone, Debug, PartialEq)]
pub struct Block {
    pub label: Option<String>,
    pub declarations: Vec<Declaration>,
    pub body: Vec<Step>,
    pub handlers: Vec<Handler>,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Declaration {
    pub name: String,
    pub declared: VariableType,
    pub constant: bool,
    pub not_null: bool,
    pub initial: Option<Expr>,
}

#[derive(Clone, Debug, PartialEq)]
pub enum VariableType {
    /// Also `table%ROWTYPE`.
    Named(TypeName),
    /// `table.column%TYPE`, or `variable%TYPE`.
    TypeOf(Variable),
    Record,
    /// `ALIAS FOR $1`.
    OtherName(usize),
    /// Without a query it is a `refcursor`.
    Cursor(Option<Box<BoundCursor>>),
}

#[derive(Clone, Debug, PartialEq)]
pub struct BoundCursor {
    pub parameters: Vec<Declaration>,
    pub query: Statement,
}

/// What a cursor is opened on.
#[derive(Clone, Debug, PartialEq)]
pub enum CursorSource {
    /// The query that the cursor of this name was declared with, and its arguments.
    Bound(String, Vec<Expr>),
    Query(Box<Statement>),
    Dynamic(Box<Dynamic>),
}

/// `name`, or `qualifier.name`, where the qualifier is a record or a label.
#[derive(Clone, Debug, PartialEq)]
pub struct Variable {
    pub qualifier: Option<String>,
    pub name: String,
}

/// One `WHEN` of an `EXCEPTION` clause.
#[derive(Clone, Debug, PartialEq)]
pub struct Handler {
    pub conditions: Vec<Condition>,
    pub body: Vec<Step>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Condition {
    Others,
    /// To be matched with [`SqlState::covers`].
    State(SqlState),
}

/// One statement of a routine. `NULL;` leaves none.
#[derive(Clone, Debug, PartialEq)]
pub enum Step {
    Block(Box<Block>),
    Assign {
        target: Variable,
        value: Expr,
    },
    /// `target[subscript] := value`.
    AssignElement {
        target: Variable,
        subscript: Expr,
        value: Expr,
    },
    Execute {
        command: Box<Dynamic>,
        into: Option<IntoClause>,
    },
    ReturnExecute(Box<Dynamic>),
    Open(String, CursorSource),
    /// `MOVE` has no targets.
    Fetch(String, Vec<Variable>),
    Close(String),
    EndTransaction {
        commits: bool,
    },
    If {
        branches: Vec<(Expr, Vec<Step>)>,
        otherwise: Vec<Step>,
    },
    /// With an operand, each branch lists the values that select it; without, one condition.
    /// If none is taken and there is no `otherwise`, that is the error `CASE_NOT_FOUND`.
    Case {
        operand: Option<Expr>,
        branches: Vec<(Vec<Expr>, Vec<Step>)>,
        otherwise: Option<Vec<Step>>,
    },
    Loop {
        label: Option<String>,
        kind: LoopKind,
        body: Vec<Step>,
    },
    /// The parser has checked that there is such a loop or block around it.
    Exit {
        label: Option<String>,
        when: Option<Expr>,
    },
    Continue {
        label: Option<String>,
        when: Option<Expr>,
    },
    Return(Option<Expr>),
    ReturnNext(Option<Expr>),
    ReturnQuery(Statement),
    Raise(Box<Raise>),
    /// `RAISE;`
    Reraise,
    Assert {
        condition: Expr,
        message: Option<Expr>,
    },
    Perform(Box<Query>),
    /// `GET DIAGNOSTICS target = ROW_COUNT`.
    GetRowCount(Variable),
    /// `GET STACKED DIAGNOSTICS`.
    GetErrorFields(Vec<(Variable, ErrorField)>),
    /// Any SQL statement, `CALL` included.
    Sql {
        statement: Statement,
        into: Option<IntoClause>,
    },
}

/// What a handler can ask about the error that it has caught.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum ErrorField {
    State,
    Message,
    Detail,
    Hint,
    Table,
    Column,
    Constraint,
}

#[derive(Clone, Debug, PartialEq)]
pub enum LoopKind {
    Forever,
    While(Expr),
    Range {
        variable: String,
        reverse: bool,
        from: Box<Expr>,
        to: Box<Expr>,
        by: Option<Expr>,
    },
    /// `FOREACH`.
    Elements {
        targets: Vec<Variable>,
        array: Expr,
    },
    Cursor {
        targets: Vec<Variable>,
        source: CursorSource,
    },
    /// The statement is a query, or has `RETURNING`.
    Rows {
        targets: Vec<Variable>,
        statement: Statement,
    },
}

#[derive(Clone, Debug, PartialEq)]
pub struct IntoClause {
    pub strict: bool,
    pub targets: Vec<Variable>,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Raise {
    pub level: RaiseLevel,
    /// From `RAISE condition_name` or `RAISE SQLSTATE '…'`.
    pub state: Option<SqlState>,
    /// The format, split where arguments go: always one piece more than there are arguments. For
    /// `RAISE condition_name` without a `MESSAGE` it is that name; with one, it is empty.
    pub format: Vec<String>,
    pub arguments: Vec<Expr>,
    /// `USING MESSAGE = …`, and so on.
    pub message: Option<Expr>,
    pub detail: Option<Expr>,
    pub hint: Option<Expr>,
    /// A code or a condition's name, for [`SqlState::parse`].
    pub error_code: Option<Expr>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum RaiseLevel {
    Debug,
    Log,
    Info,
    Notice,
    Warning,
    Exception,
}

/// What follows `EXECUTE`.
#[derive(Clone, Debug, PartialEq)]
pub struct Dynamic {
    pub text: Expr,
    pub using: Vec<Expr>,
}
