//! Statements that change the schema or the roles.

use conclave_value::{Collation, DeclaredType, Type};

use super::{Expr, Sourced};

#[derive(Clone, Debug, PartialEq)]
pub enum TypeName {
    BuiltIn(DeclaredType),
    /// A type that only the catalog knows, or an array of it.
    Named {
        name: String,
        is_array: bool,
    },
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct CreateTable {
    pub name: String,
    pub if_not_exists: bool,
    pub columns: Vec<ColumnDefinition>,
    /// Those written on a column too, in the order written.
    pub constraints: Vec<Constraint>,
    pub likenesses: Vec<Likeness>,
    pub on_commit: Option<OnCommit>,
    pub retention: RetentionOptions,
}

/// A table's parameters `retention_column`, `retain_from` and `retire_silently`.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct RetentionOptions {
    pub column: Option<String>,
    pub from: Option<String>,
    pub is_silent: Option<bool>,
}

/// `LIKE table`, with what it is to include.
#[derive(Clone, Debug, PartialEq)]
pub struct Likeness {
    pub table: String,
    /// How many of the columns were written before it.
    pub position: usize,
    /// Each is a word such as `defaults` or `indexes`.
    pub included: Vec<&'static str>,
}

/// What becomes of a temporary table at the end of each transaction.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum OnCommit {
    #[default]
    PreserveRows,
    DeleteRows,
    Drop,
}

#[derive(Clone, Debug, PartialEq)]
pub struct ColumnDefinition {
    pub name: String,
    pub declared: TypeName,
    pub collation: Option<Collation>,
    /// Also set for serial and identity columns, but not for those of the primary key.
    pub not_null: bool,
    pub default: Option<ColumnDefault>,
}

#[derive(Clone, Debug, PartialEq)]
pub enum ColumnDefault {
    Expr(Sourced<Expr>),
    Serial,
    Generated(Sourced<Expr>),
    Identity { always: bool, options: SequenceOptions },
}

#[derive(Clone, Debug, PartialEq)]
pub struct Constraint {
    pub name: Option<String>,
    pub kind: ConstraintKind,
    /// `NOT VALID`: the rows that are there already need not meet it.
    pub is_unproven: bool,
}

/// When a constraint is checked.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Deferral {
    pub is_deferrable: bool,
    pub is_initially_deferred: bool,
}

#[derive(Clone, Debug, PartialEq)]
pub enum ConstraintKind {
    PrimaryKey(Vec<String>),
    Unique { columns: Vec<String>, has_equal_nulls: bool },
    Check(Sourced<Expr>),
    ForeignKey(ForeignKey),
}

#[derive(Clone, Debug, PartialEq)]
pub struct ForeignKey {
    pub columns: Vec<String>,
    pub parent: String,
    /// Empty for the parent's primary key.
    pub parent_columns: Vec<String>,
    pub on_delete: ReferentialAction,
    pub on_update: ReferentialAction,
    pub deferral: Deferral,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum ReferentialAction {
    #[default]
    NoAction,
    Restrict,
    Cascade,
    SetNull,
    SetDefault,
}

#[derive(Clone, Debug, PartialEq)]
pub struct AlterTable {
    pub says_view: bool,
    pub name: String,
    pub if_exists: bool,
    pub actions: Vec<AlterAction>,
}

#[derive(Clone, Debug, PartialEq)]
pub enum AlterAction {
    AddColumn {
        column: ColumnDefinition,
        constraints: Vec<Constraint>,
        if_not_exists: bool,
    },
    DropColumn {
        name: String,
        if_exists: bool,
        cascade: bool,
    },
    AddConstraint(Constraint),
    DropConstraint {
        name: String,
        if_exists: bool,
        cascade: bool,
    },
    SetDefault {
        column: String,
        default: Option<Sourced<Expr>>,
    },
    SetNotNull {
        column: String,
        not_null: bool,
    },
    RenameColumn {
        from: String,
        to: String,
    },
    Rename(String),
    RenameConstraint {
        from: String,
        to: String,
    },
    ValidateConstraint(String),
    SetType {
        column: String,
        declared: TypeName,
        using: Option<Sourced<Expr>>,
    },
    AddIdentity {
        column: String,
        always: bool,
        options: SequenceOptions,
    },
    SetIdentity {
        column: String,
        always: Option<bool>,
        options: SequenceOptions,
    },
    SetDeferral(String, Deferral),
    /// `ADD CONSTRAINT name UNIQUE USING INDEX index`, or the same with `PRIMARY KEY`.
    AdoptIndex {
        name: String,
        is_primary: bool,
        index: String,
    },
    /// What only concerns PostgreSQL's storage, of the table or of a column.
    Tune(Option<String>),
    /// `USING INDEX` is given as `FULL`, which tells all that it would, and `NOTHING` as `DEFAULT`.
    ReplicaIdentity {
        is_full: bool,
    },
    SetRetention(RetentionOptions),
    ResetRetention,
    SetRowSecurity(bool),
    DropExpression {
        column: String,
        if_exists: bool,
    },
    DropIdentity {
        column: String,
        if_exists: bool,
    },
    /// Absent for all triggers.
    EnableTrigger {
        name: Option<String>,
        is_enabled: bool,
    },
}

#[derive(Clone, Debug, PartialEq)]
pub struct CreateIndex {
    pub name: Option<String>,
    pub if_not_exists: bool,
    pub unique: bool,
    pub has_equal_nulls: bool,
    pub table: String,
    pub columns: Vec<IndexColumn>,
    /// `INCLUDE`, which only saves PostgreSQL a look at the row.
    pub included: Vec<String>,
    /// `USING gin`.
    pub is_inverted: bool,
    pub predicate: Option<Sourced<Expr>>,
}

#[derive(Clone, Debug, PartialEq)]
pub struct IndexColumn {
    /// Usually just a column.
    pub value: Sourced<Expr>,
    /// One of those that order text by its bytes, as all do here.
    pub operator_class: Option<String>,
    /// Its class is one of `char(n)`, to which trailing spaces mean nothing.
    pub ignores_padding: bool,
    pub descending: bool,
    pub nulls_first: bool,
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct SequenceOptions {
    pub base: Option<Type>,
    pub increment: Option<i64>,
    pub minimum: Option<i64>,
    pub maximum: Option<i64>,
    pub start: Option<i64>,
    pub cache: Option<i64>,
    pub cycle: Option<bool>,
    /// `Some(None)` for `RESTART` at the start.
    pub restart: Option<Option<i64>>,
    /// A table and its column, or `Some(None)` for `OWNED BY NONE`.
    pub owner: Option<Option<(String, String)>>,
    /// Of an identity column's sequence.
    pub name: Option<String>,
    /// `NO MINVALUE` and `NO MAXVALUE`.
    pub unlimited: [bool; 2],
}

#[derive(Clone, Debug, PartialEq)]
pub struct CreateRoutine {
    pub name: String,
    pub or_replace: bool,
    pub is_procedure: bool,
    /// The columns of `RETURNS TABLE` follow the others.
    pub parameters: Vec<RoutineParameter>,
    /// Absent for a procedure, and for a function whose `Out` parameters say what it returns.
    pub returns: Option<TypeName>,
    /// `RETURNS SETOF` or `RETURNS TABLE`.
    pub returns_set: bool,
    pub language: Language,
    /// For `parse_block` or `parse`, according to the language. It has not been parsed yet.
    pub body: String,
    pub strict: bool,
    /// False if declared `STABLE` or `IMMUTABLE`.
    pub volatile: bool,
    pub immutable: bool,
    pub security_definer: bool,
    /// From `SET search_path`.
    pub search_path: Option<String>,
    /// `SET search_path FROM CURRENT`.
    pub keeps_current_path: bool,
    pub aggregate: Option<AggregateOptions>,
}

#[derive(Clone, Debug, PartialEq)]
pub struct AggregateOptions {
    pub step: String,
    pub finish: Option<String>,
    pub state: TypeName,
    pub initial: Option<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Language {
    PlPgSql,
    Sql,
}

#[derive(Clone, Debug, PartialEq)]
pub struct RoutineParameter {
    pub name: Option<String>,
    pub mode: ParameterMode,
    /// PostgreSQL discards its modifier.
    pub declared: TypeName,
    pub default: Option<Sourced<Expr>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ParameterMode {
    In,
    Out,
    InOut,
    Variadic,
    /// A column of `RETURNS TABLE`.
    Table,
}

#[derive(Clone, Debug, PartialEq)]
pub struct DropStatement {
    /// An aggregate is otherwise taken for a function.
    pub says_aggregate: bool,
    pub kind: ObjectKind,
    pub objects: Vec<ObjectName>,
    pub if_exists: bool,
    pub cascade: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ObjectKind {
    Table,
    Index,
    Sequence,
    View,
    Function,
    Procedure,
    /// A function or a procedure.
    Routine,
    Role,
    Type,
    Domain,
    Schema,
    // These belong to a table.
    Column,
    Constraint,
    Trigger,
}

#[derive(Clone, Debug, PartialEq)]
pub struct ObjectName {
    pub name: String,
    /// A routine's input types, if they were given.
    pub arguments: Option<Vec<TypeName>>,
    /// They may also be all the parameters of a procedure, since none says that it is an input or an output.
    pub may_list_outputs: bool,
    /// That which a column, a constraint or a trigger belongs to.
    pub table: Option<String>,
}

#[derive(Clone, Debug, PartialEq)]
pub enum TypeDefinition {
    Enum(Vec<String>),
    Composite(Vec<(String, TypeName)>),
    Domain(TypeName, Vec<DomainAction>),
}

/// A clause of `CREATE DOMAIN` or `ALTER DOMAIN`.
#[derive(Clone, Debug, PartialEq)]
pub enum DomainAction {
    SetDefault(Option<Sourced<Expr>>),
    SetNotNull(bool),
    AddCheck { name: Option<String>, condition: Sourced<Expr>, is_unproven: bool },
    Validate(String),
    DropCheck { name: String, if_exists: bool },
}

#[derive(Clone, Debug, PartialEq)]
pub enum TypeAction {
    RenameLabel { from: String, to: String },
    RenameField { from: String, to: String },
    AddField(String, TypeName),
    RetypeField(String, TypeName),
    DropField(String),
}

/// `ALTER TYPE … ADD VALUE`.
#[derive(Clone, Debug, PartialEq)]
pub struct AddLabel {
    pub name: String,
    pub label: String,
    pub if_not_exists: bool,
    /// Another label, and whether the new one goes after it.
    pub beside: Option<(String, bool)>,
}

#[derive(Clone, Debug, PartialEq)]
pub struct CreateTrigger {
    pub name: String,
    pub table: String,
    pub or_replace: bool,
    /// Present for a constraint trigger.
    pub deferral: Option<Deferral>,
    pub is_before: bool,
    /// Each is `INSERT`, `DELETE`, `UPDATE` or `TRUNCATE`.
    pub events: Vec<&'static str>,
    /// `UPDATE OF`.
    pub columns: Vec<String>,
    pub is_for_each_row: bool,
    pub condition: Option<Sourced<Expr>>,
    pub function: String,
    pub arguments: Vec<String>,
}

#[derive(Clone, Debug, PartialEq)]
pub enum RoutineAttribute {
    SecurityDefiner(bool),
    SearchPath(Option<String>),
    /// `SET search_path FROM CURRENT`.
    CurrentPath,
    Volatility {
        volatile: bool,
        immutable: bool,
    },
    Strict(bool),
    /// One for PostgreSQL's planner, such as `COST`.
    Hint,
}

impl RoutineAttribute {
    pub fn is_for_functions(&self) -> bool {
        matches!(self, Self::Volatility { .. } | Self::Strict(_) | Self::Hint)
    }
}
