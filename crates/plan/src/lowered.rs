//! A short statement as a flat list of steps over one frame, with its routines and triggers inlined.
//!
//! `conclave_execute::lowered` makes and runs these. A slot of that frame is called a register, to tell it from
//! those that plans and programs speak of.

use std::sync::Arc;

use conclave_transaction::{Columns, Direction, Intent, LockMode};
use conclave_value::{Collation, Result, Text, Type, Value};

use crate::catalog::{
    Need, Oid, Path, Referrer, RoutineId, SchemaVersion, Table, encode_columns, has_null,
};
use crate::memory::Reservation;
use crate::plan::{Expression, Operation, Slot};
use crate::routine::Program;

pub type Register = Slot;
/// The position of a step.
pub type Label = usize;
/// The position of a savepoint among those of the statements that are running.
pub type Point = usize;

#[derive(Default)]
pub struct Lowered {
    /// It holds for this one only.
    pub version: SchemaVersion,
    /// Empty if the statement cannot be lowered.
    pub steps: Vec<Step>,
    /// One for each step.
    pub origins: Vec<Origin>,
    /// A caller comes before its callees.
    pub calls: Vec<InlinedCall>,
    /// The first have the statement's arguments.
    pub register_count: usize,
    pub constants: Vec<(Register, Value)>,
    /// What its command tag says.
    pub verb: &'static str,
    pub count: Option<Register>,
    /// What the session's role must have been granted, whichever branches are taken.
    pub needs: Vec<Need>,
    /// The tables that it finds by their names, and not through a plan.
    pub parents: Vec<Arc<Table>>,
    /// It changes or locks rows.
    pub writes: bool,
    /// That of the role which had it made.
    pub payment: Option<Reservation>,
}

/// What a step is a part of.
#[derive(Clone, Copy, Default)]
pub struct Origin {
    /// Absent for the client's statement itself.
    pub call: Option<u16>,
    /// That of an instruction of the call's program.
    pub position: u32,
    /// It differs from one instruction to the next, and from row to row.
    pub turn: u32,
}

/// A place where a routine is called, or a trigger fires.
pub struct InlinedCall {
    pub caller: Origin,
    pub callee: (RoutineId, Collation),
    pub program: Arc<Program>,
    /// As of which the calling statement reads.
    pub as_of: Option<Point>,
    /// That statement is in the middle of reading tables.
    pub reads_tables: bool,
    /// It is within a block that has handlers.
    pub is_confined: bool,
    pub is_trigger: bool,
    /// It or one of its callers has rights or a search path of its own.
    pub has_own_authority: bool,
    pub depth: usize,
    pub variables: Vec<(Slot, Place)>,
    /// Empty if the result is not wanted.
    pub results: Vec<Place>,
    /// Where each instruction begins, and where the last ends.
    pub starts: Vec<Label>,
}

/// Where a variable is.
#[derive(Clone, PartialEq)]
pub enum Place {
    Whole(Register),
    /// A row whose fields have registers of their own. They are null while the row is.
    Spread {
        is_there: Register,
        fields: Vec<Register>,
        names: Arc<[Text]>,
    },
}

/// A *flag* is a register that says whether a statement has found or changed one of its possible rows.
pub enum Step {
    /// If it `counts`, a long value is part of the effort for its row.
    Copy {
        to: Register,
        from: Register,
        counts: bool,
    },
    /// Several that do not count, as pairs of `to` and `from`.
    Copies(Box<[(Register, Register)]>),
    /// The expression has no task. See [`Expression::is_brief`].
    Evaluate {
        to: Register,
        value: Box<Expression>,
        is_brief: bool,
    },
    /// The expression has tasks, but none that runs a query or a routine. One may look at who calls it.
    Perform {
        to: Register,
        value: Box<Expression>,
        minds_caller: bool,
    },
    Jump(Label),
    /// The only step that goes back.
    Repeat(Label),
    JumpUnless(Register, Label),
    JumpUnlessFalse(Register, Label),
    JumpIfNull(Register, Label),
    ClearFlags(Box<[Register]>),
    CountFlags {
        to: Register,
        flags: Box<[Register]>,
    },
    /// For `INTO`.
    RequireRows {
        count: Register,
        is_strict: bool,
        admits_many: bool,
    },
    /// Puts the values of a list in the order of a scan, with a null in place of each repetition.
    SortKeys {
        first: Register,
        count: usize,
        direction: Direction,
    },
    SetPoint(Point),
    /// Adds a row to the client's.
    Output(Box<[Register]>),

    BeginLocking(Box<[Arc<Table>]>),
    BeginWriting(Arc<Table>),
    /// Jumps if there is no such row.
    Find(Box<Lookup>, Label),
    /// `FOR UPDATE` and its kin, without `NOWAIT`. Only the row's key need be there.
    LockRow {
        table: Arc<Table>,
        row: Register,
        mode: LockMode,
    },
    /// Gives a row its hidden key and its generated columns.
    CompleteRow {
        table: Arc<Table>,
        row: Register,
        is_insert: bool,
    },
    /// Jumps unless a row is in the way of an insert.
    MeetObstacle(Box<Conflict>, Label),
    RequireUnwritten {
        table: Arc<Table>,
        row: Register,
        since: Point,
    },
    LockForTrigger(Box<RowChange>),
    Write(Box<RowChange>),
    CheckReference(Box<Reference>),
    /// Leaves a trigger, with these arguments, to the commit.
    Defer(Oid, Box<[Register]>),

    /// Has the interpreter run the instruction.
    Interpret(Box<Exchange>),
    /// The same, unless the record with this register has the fields that the following steps expect.
    ExpectShape(Register, i64),
    /// The instruction begins a block with handlers.
    Protect,
    /// The instruction begins a loop, over those of these rows that are there.
    Open(Box<[PossibleRow]>),
    /// Puts the loop's next row at this register, or jumps.
    Fetch(Register, Label),
    /// A call with this number begins, which has the rights of its owner.
    Excuse(u16),
    /// Drops the excuse, loops, marks and errors of a call that has ended.
    Leave(u16),
}

/// The variables that the interpreter is given for an instruction.
pub struct Exchange {
    pub only_read: Vec<(Slot, Place)>,
    /// It gives these back.
    pub written: Vec<(Slot, Place)>,
}

#[derive(Clone)]
pub struct PossibleRow {
    pub flag: Register,
    pub values: Vec<Register>,
}

/// Reads a row by a unique key.
pub struct Lookup {
    pub table: Arc<Table>,
    pub path: Path,
    /// One for each column or expression of the path.
    pub key: Box<[Register]>,
    pub row: Register,
    pub wanted: Vec<bool>,
    /// The same among the stored values.
    pub columns: Columns,
    pub intent: Intent,
    pub as_of: Option<Point>,
}

#[derive(Clone)]
pub struct RowChange {
    pub table: Arc<Table>,
    pub old: Option<Register>,
    pub new: Option<Register>,
    /// The client is given the row.
    pub is_returned: bool,
}

/// `ON CONFLICT`. The row that is in the way becomes the change's old one.
pub struct Conflict {
    pub change: RowChange,
    pub arbiters: Vec<Path>,
    pub updates: bool,
    pub as_of: Option<Point>,
}

/// A foreign key of a row that has been written.
pub struct Reference {
    pub change: RowChange,
    pub referrer: Referrer,
    pub parent: Arc<Table>,
    pub path: Path,
    /// A trigger may have fired since.
    pub is_disturbed: bool,
}

impl Step {
    pub fn target_mut(&mut self) -> Option<&mut Label> {
        match self {
            Self::Jump(target)
            | Self::Repeat(target)
            | Self::JumpUnless(_, target)
            | Self::JumpUnlessFalse(_, target)
            | Self::JumpIfNull(_, target)
            | Self::Find(_, target)
            | Self::MeetObstacle(_, target)
            | Self::Fetch(_, target) => Some(target),
            _ => None,
        }
    }
}

impl Lookup {
    /// Returns false if a part of the key is null, which equals nothing.
    #[inline]
    pub fn encode_key(&self, registers: &[Value], output: &mut Vec<u8>) -> bool {
        encode_columns(&self.key, registers, output);
        !has_null(&self.key, registers)
    }
}

impl RowChange {
    /// The old row and the new one.
    #[inline]
    pub fn rows<'r>(&self, registers: &'r [Value]) -> (Option<&'r [Value]>, Option<&'r [Value]>) {
        let row = |first: Register| &registers[first..][..self.table.width()];
        (self.old.map(row), self.new.map(row))
    }
}

impl Place {
    pub fn registers(&self) -> impl Iterator<Item = Register> {
        let (first, rest) = match self {
            Self::Whole(register) => (register, &[][..]),
            Self::Spread { is_there, fields, .. } => (is_there, &fields[..]),
        };
        [first].into_iter().chain(rest).copied()
    }

    /// Over the registers.
    pub fn value(&self) -> Expression {
        let read = |&register: &Register| Expression::slot(register, Type::Void);
        match self {
            Self::Whole(register) => read(register),
            Self::Spread { is_there, fields, names } => {
                let fields = fields.iter().map(read).collect();
                let row = Expression::new(Operation::Row(names.clone()), fields, Type::Record);
                let branches = vec![read(is_there), row, Expression::null(Type::Record)];
                Expression::new(Operation::Case, branches, Type::Record)
            }
        }
    }

    #[inline]
    pub fn load(&self, registers: &[Value]) -> Result<Value> {
        match self {
            Self::Whole(register) => Ok(registers[*register].clone()),
            Self::Spread { is_there, fields, names } if registers[*is_there].is_true() => {
                Value::record_with(names, fields.iter().map(|&it| registers[it].clone()).collect())
            }
            Self::Spread { .. } => Ok(Value::Null),
        }
    }

    #[inline]
    pub fn store(&self, value: Value, registers: &mut [Value]) {
        match self {
            Self::Whole(register) => registers[*register].set(value),
            Self::Spread { is_there, fields, .. } => {
                registers[*is_there].set(Value::Bool(!value.is_null()));
                let mut values = value.items().unwrap_or_default().iter().cloned();
                fields.iter().for_each(|&it| registers[it].set(values.next().unwrap_or_default()));
            }
        }
    }
}
