//! Procedures and functions, in PL/pgSQL or SQL.
//!
//! A routine is compiled into a flat list of instructions over one frame, for as long as its basis holds.
//! The positions of the instructions and the slots of the variables depend on the source alone: a
//! statement that cannot be bound becomes an instruction that fails. So a routine that changes the
//! schema is simply compiled again, and goes on from the same position in the same frame.

mod compile;
mod control;
mod dispatch;
mod run;
mod variables;

use std::ops::Range;
use std::sync::Arc;

use conclave_syntax::ast::{self, Condition, RaiseLevel};
use conclave_transaction::TreeId;
use conclave_value::{DeclaredType, Result, SqlError, SqlState};

pub(crate) use self::dispatch::run as run_statement;
pub(crate) use self::run::call;
pub(crate) use self::variables::Variables;
use crate::Field;
use crate::catalog::{Basis, Catalog, Grants, Routine, RoutineId};
use crate::plan::{Expression, Plan, Slot, Uses};
use crate::stop::unsupported;

/// A routine with its body parsed.
pub(crate) struct Source {
    routine: Arc<Routine>,
    body: Result<Body>,
}

enum Body {
    Procedural(ast::Block),
    Sql(Vec<ast::Statement>),
}

#[repr(align(64))] // Keeps the hot reference count off the fields' cache lines.
pub(crate) struct Program {
    source: Arc<Source>,
    pub basis: Basis,
    pub instructions: Vec<Instruction>,
    /// For each instruction, what its expressions use, if they use anything.
    uses: Vec<Option<Box<Uses>>>,
    slot_count: usize,
    /// The types of variables that depend on the catalog, and where each is declared.
    borrowed_types: Vec<(usize, DeclaredType)>,
    /// Where `FOUND` is. The row count follows it.
    found: Slot,
    /// Whether it changes something itself, and which routines it calls.
    pub writes: bool,
    pub callees: Vec<RoutineId>,
    /// The tables that it reads or changes itself, by the trees of their rows.
    pub tables: Vec<TreeId>,
}

/// Where a row's values go: each expression is over a frame that is just the row.
pub(crate) type Targets = Vec<(Slot, Expression)>;

pub(crate) enum Instruction {
    Assign(Slot, Expression),
    Jump(usize),
    JumpUnless(Expression, usize),
    /// Runs a statement. `strict` demands exactly one row.
    Run {
        plan: Box<Plan>,
        into: Option<Targets>,
        strict: bool,
    },
    /// Runs a statement, and keeps its rows for a loop, which the slot of its own flag names.
    Open {
        plan: Box<Plan>,
        name: Slot,
        /// For `RETURN QUERY`, how a row becomes one of the result.
        returned: Option<Targets>,
    },
    Fetch {
        name: Slot,
        shape: Vec<Field>,
        into: Targets,
        exit: usize,
    },
    /// Adds a row to the routine's result.
    Emit(Vec<Expression>),
    Raise(Box<Raise>),
    /// Raises again what the block whose `SQLSTATE` is in this slot has caught.
    Reraise(Slot),
    /// Stores a field of that same error, as a row of one text.
    Diagnose(Slot, ast::ErrorField, Targets),
    Protect(Box<Protection>),
    Fail(SqlError),
}

pub(crate) struct Raise {
    level: RaiseLevel,
    state: Option<SqlState>,
    /// All of type text. The message is the concatenation of its parts.
    message: Vec<Expression>,
    detail: Option<Expression>,
    hint: Option<Expression>,
    code: Option<Expression>,
}

/// A block with an `EXCEPTION` clause.
#[derive(Clone)]
pub(crate) struct Protection {
    body: Range<usize>,
    handlers: Vec<(Vec<Condition>, usize)>,
    /// Where `SQLSTATE` is. `SQLERRM` follows it.
    state: Slot,
}

impl Source {
    pub fn parse(routine: Arc<Routine>) -> Self {
        let body = match routine.is_sql {
            true => conclave_syntax::parse(&routine.body).map(|statements| {
                Body::Sql(statements.into_iter().map(|statement| statement.tree).collect())
            }),
            false => conclave_syntax::parse_block(&routine.body).map(Body::Procedural),
        };
        Self { routine, body }
    }

    /// The body of a `DO` statement.
    pub fn anonymous(block: &ast::Block) -> Self {
        let routine = Routine {
            id: RoutineId::default(),
            name: "inline_code_block".to_owned(),
            is_procedure: true,
            parameters: Vec::new(),
            returns: None,
            returns_set: false,
            is_sql: false,
            body: String::new(),
            strict: false,
            volatile: true,
            security_definer: false,
            grants: Grants::default(),
        };
        Self { routine: Arc::new(routine), body: Ok(Body::Procedural(block.clone())) }
    }

    /// Fails if the body has a mistake that does not depend on the catalog.
    pub fn validate(self, catalog: &Catalog) -> Result<()> {
        compile::compile(catalog, Arc::new(self)).1
    }
}

impl Program {
    pub fn is_volatile(&self) -> bool {
        self.source.routine.volatile
    }

    pub fn of_routine(catalog: &Catalog, routine: &Arc<Routine>) -> Arc<Self> {
        Self::of_source(catalog, &Arc::new(Source::parse(routine.clone())))
    }

    /// The same routine for another catalog, to go on from `position`.
    fn recompile(&self, catalog: &Catalog, position: usize) -> Result<Arc<Self>> {
        let program = Self::of_source(catalog, &self.source);
        let mut pairs = self.borrowed_types.iter().zip(&program.borrowed_types);
        if pairs
            .any(|((declared_at, before), (_, after))| *declared_at < position && before != after)
        {
            unsupported!("changing the type of a column while a variable has that type");
        }
        Ok(program)
    }

    fn of_source(catalog: &Catalog, source: &Arc<Source>) -> Arc<Self> {
        let (program, basis) = catalog.derive(|it| compile::compile(it, source.clone()).0);
        Arc::new(Self { basis, ..program })
    }
}
