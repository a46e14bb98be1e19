//! Statements, and the details of those that neither query nor define.

pub use conclave_types::LockMode;
use conclave_value::DeclaredType;
use conclave_value::copy::CopyOptions;

use super::*;

#[derive(Clone, Debug, PartialEq)]
pub enum Statement {
    Query(Box<Query>),
    Insert(Box<Insert>),
    Update(Box<Update>),
    Delete(Box<Delete>),
    Call(Box<FunctionCall>),
    Do(Box<Block>),
    Copy(Box<CopyStatement>),
    Explain {
        analyze: bool,
        verbose: bool,
        statement: Box<Statement>,
    },
    Transaction(TransactionControl),

    /// The name is in lower case; `SET TIME ZONE` sets `timezone`, and `SET ROLE` sets `role`. The
    /// value is absent for `DEFAULT`, and a list is joined with ", ".
    Set {
        name: String,
        value: Option<String>,
        local: bool,
    },
    /// `RESET name`, which differs from `SET name TO DEFAULT` in its tag. Absent for `RESET ALL`.
    Reset(Option<String>),
    /// Absent for `SHOW ALL`. `SHOW TRANSACTION ISOLATION LEVEL` shows `transaction_isolation`.
    Show(Option<String>),
    DiscardAll,
    DiscardPlans,
    DiscardTemporary,
    Prepare {
        name: String,
        parameters: Vec<DeclaredType>,
        statement: Box<Sourced<Statement>>,
    },
    Execute {
        name: String,
        arguments: Vec<Expr>,
    },
    /// Absent for `DEALLOCATE ALL`.
    Deallocate(Option<String>),
    Declare {
        name: String,
        is_held: bool,
        query: Box<Query>,
    },
    /// `FETCH`, or without the rows `MOVE`. No count stands for all.
    Fetch {
        name: String,
        count: Option<u32>,
        gives_rows: bool,
    },
    /// Absent for `CLOSE ALL`.
    Close(Option<String>),
    Vacuum(Vec<String>),
    Analyze(Vec<String>),

    CreateTable(Box<CreateTable>),
    CreateTableAs {
        /// It has no columns yet.
        table: Box<CreateTable>,
        columns: Vec<String>,
        query: Box<Query>,
        has_data: bool,
    },
    AlterTable(Box<AlterTable>),
    CreateIndex(Box<CreateIndex>),
    CreateSequence {
        name: String,
        if_not_exists: bool,
        options: SequenceOptions,
    },
    AlterSequence {
        name: String,
        if_exists: bool,
        options: SequenceOptions,
    },
    CreateType {
        name: String,
        definition: TypeDefinition,
    },
    AddLabel(AddLabel),
    AlterType {
        name: String,
        action: TypeAction,
    },
    /// There is nothing to rebuild, but the index or the table must exist.
    Reindex(Option<String>),
    Listen(String),
    /// Absent for `UNLISTEN *`.
    Unlisten(Option<String>),
    Notify {
        channel: String,
        payload: String,
    },
    AlterDomain {
        name: String,
        action: DomainAction,
    },
    CreateTrigger(Box<CreateTrigger>),
    CreateSchema {
        /// Absent if it is that of its owner.
        name: Option<String>,
        owner: Option<String>,
        if_not_exists: bool,
    },
    Extension(Box<ExtensionStatement>),
    Comment {
        kind: ObjectKind,
        object: ObjectName,
        text: Option<String>,
    },
    SetOwner {
        kind: ObjectKind,
        object: ObjectName,
        owner: String,
    },
    AlterRoutine {
        kind: ObjectKind,
        object: ObjectName,
        attributes: Vec<RoutineAttribute>,
    },
    RenameRoutine {
        kind: ObjectKind,
        object: ObjectName,
        to: String,
    },
    SetSchema {
        kind: ObjectKind,
        object: ObjectName,
        schema: String,
        if_exists: bool,
    },
    /// Of an index, a sequence, a view or a type.
    Rename {
        kind: ObjectKind,
        from: String,
        to: String,
        if_exists: bool,
    },
    /// No names stand for all.
    SetConstraints {
        names: Vec<String>,
        is_deferred: bool,
    },
    Lock {
        tables: Vec<String>,
        mode: LockMode,
        /// There is no `NOWAIT`.
        waits: bool,
    },
    CreateView {
        name: String,
        or_replace: bool,
        columns: Vec<String>,
        query: Box<Sourced<Query>>,
    },
    CreateRoutine(Box<CreateRoutine>),
    Drop(DropStatement),
    Truncate {
        tables: Vec<String>,
        restart_identity: bool,
        cascade: bool,
    },
    /// Also `CREATE USER`, for which `login` defaults to true.
    CreateRole {
        name: String,
        options: RoleOptions,
    },
    AlterRole {
        name: String,
        options: RoleOptions,
    },
    RenameDatabase {
        from: String,
        to: String,
    },
    SetDefault(Box<SetDefault>),
    Grant(Box<Grant>),
    Revoke(Box<Grant>),
    Access(Box<AccessStatement>),
    Publication(Box<PublicationStatement>),
}

#[derive(Clone, Debug, PartialEq)]
pub enum ExtensionStatement {
    Create { name: String, if_not_exists: bool, schema: Option<String> },
    Drop { names: Vec<String>, if_exists: bool, cascade: bool },
    Comment { name: String, text: Option<String> },
}

/// `SET` or `RESET` in `ALTER ROLE` or `ALTER DATABASE`.
#[derive(Clone, Debug, PartialEq)]
pub struct SetDefault {
    pub role: WhichRole,
    pub database: Option<String>,
    /// Absent for `RESET ALL`.
    pub name: Option<String>,
    pub value: Option<String>,
}

#[derive(Clone, Debug, PartialEq)]
pub enum WhichRole {
    All,
    Current,
    Session,
    Named(String),
}

#[derive(Clone, Debug, PartialEq)]
pub enum TransactionControl {
    Begin(TransactionModes),
    /// The same as `BEGIN`, but for its tag.
    Start(TransactionModes),
    Commit,
    Rollback,
    Savepoint(String),
    Release(String),
    RollbackTo(String),
    /// `SET TRANSACTION …`.
    SetModes(TransactionModes),
    SetSnapshot(String),
    /// `SET SESSION CHARACTERISTICS AS TRANSACTION …`.
    SetDefaultModes(TransactionModes),
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct TransactionModes {
    /// As `SHOW` spells it: "read committed", "serializable", …
    pub isolation: Option<&'static str>,
    pub read_only: Option<bool>,
}

#[derive(Clone, Debug, PartialEq)]
pub struct CopyStatement {
    pub direction: CopyDirection,
    pub options: CopyOptions,
}

#[derive(Clone, Debug, PartialEq)]
pub enum CopyDirection {
    /// `COPY table FROM STDIN`.
    In { table: String, columns: Vec<String> },
    /// `COPY (query) TO STDOUT`. `COPY table TO STDOUT` is given as a query of that table.
    Out(Box<Query>),
    /// The same for a table without a list of columns, whose generated ones are left out.
    OutOfTable(Box<Query>, String),
}
