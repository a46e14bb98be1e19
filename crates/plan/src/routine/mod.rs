//! Procedures and functions, in PL/pgSQL or SQL.
//!
//! A routine is compiled into a flat list of instructions over one frame, for as long as its basis holds.
//! The positions of the instructions and the slots of the variables depend on the source alone: a
//! statement that cannot be bound becomes an instruction that fails. So a routine that changes the
//! schema is simply compiled again, and goes on from the same position in the same frame.

pub mod compile;
mod control;
mod cursors;
pub mod fill;
mod readings;
mod reads;
mod records;
mod result;
mod trigger;
pub mod variables;

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use conclave_syntax::ast;
use conclave_syntax::ast::{Condition, RaiseLevel};
use conclave_value::{DeclaredType, Result, SqlError, SqlState, Type};

pub(crate) use self::compile::or_fail;
pub use self::cursors::{CursorAction, Destination};
pub use self::readings::Readings;
pub use self::variables::Variables;
use crate::catalog::allowance::Keep;
use crate::catalog::{
    Basis, Catalog, Grants, Rights, Routine, RoutineId, SearchPath, Table, parse_search_path,
    schemas_of,
};
use crate::plan::{Expression, Operation, Plan, Slot, Uses};
use crate::protocol::Field;

/// A routine with its body parsed.
pub struct Source {
    pub routine: Arc<Routine>,
    body: Result<Body>,
    pub owner: Option<Arc<str>>,
    pub shapes: variables::Shapes,
    /// It is a trigger's `WHEN`.
    is_condition: bool,
}

enum Body {
    Procedural(ast::Block),
    Sql(Vec<ast::Statement>),
}

#[repr(align(64))] // Keeps the hot reference count off the fields' cache lines.
pub struct Program {
    pub source: Arc<Source>,
    pub basis: Basis,
    /// By which its names were found.
    pub path: SearchPath,
    pub instructions: Vec<Instruction>,
    /// For each instruction, what its expressions use, if they use anything.
    pub uses: Vec<Option<Box<Uses>>>,
    /// For each instruction, the slots of the records that it reads, and the shapes that it expects.
    pub records: Vec<Vec<(Slot, i64)>>,
    /// For each instruction that has any, the literal times that PostgreSQL would read only once.
    pub moments: BTreeMap<usize, Vec<Expression>>,
    /// For each instruction, whether it has none of those three.
    pub is_bare: Vec<bool>,
    /// For each instruction, how many of the first slots are those of variables.
    pub variable_counts: Vec<usize>,
    pub slot_count: usize,
    /// A guess.
    pub memory_bytes: usize,
    /// Present for a large one of a role's, if a catalog has compiled it.
    pub(crate) allowance: std::sync::OnceLock<Keep>,
    /// The types of variables that depend on the catalog, and where each is declared.
    pub borrowed_types: Vec<(usize, DeclaredType)>,
    /// Where `FOUND` is. The row count follows it.
    pub found: Slot,
    /// Whether it changes something itself, and which routines it calls.
    pub writes: bool,
    pub callees: Vec<RoutineId>,
    /// The tables that it reads or changes itself.
    pub tables: Vec<Arc<Table>>,
    /// It has an `EXECUTE`, fires triggers or may set the search path, and so may use any.
    pub is_dynamic: bool,
    /// See [`Uses::involves_session`].
    pub involves_session: bool,
    /// See [`Uses::minds_order`].
    pub minds_order: bool,
    /// See [`Uses::reads_clock`].
    pub reads_clock: bool,
    /// See [`Uses::acts`].
    pub acts: bool,
    /// See [`Uses::heeds_others`].
    pub heeds_others: bool,
}

/// The records that instructions have found, by the positions of those.
pub type Findings = BTreeMap<usize, Vec<variables::Record>>;

/// Where a row's values go.
pub type Targets = Vec<Target>;

#[derive(Clone)]
pub struct Target {
    pub slot: Slot,
    /// The type of the row in the slot, and which of its fields, if only that is replaced.
    pub field: Option<(Type, usize)>,
    /// Over a frame that is just the row.
    pub value: Expression,
}

impl Target {
    fn whole(slot: Slot, value: Expression) -> Self {
        Self { slot, field: None, value }
    }

    /// The same, for a row whose only column has as its fields what this takes for columns.
    fn within_column(self) -> Option<Self> {
        let value = self.value.substitute(&|position, read| {
            let column = Expression::slot(0, Type::Record);
            Some(Expression::new(Operation::Field(position), vec![column], read.declared))
        })?;
        Some(Self { value, ..self })
    }
}

/// `EXECUTE`.
pub struct Dynamic {
    pub text: Expression,
    pub using: Vec<Expression>,
    pub into: Destination,
    pub mode: DynamicMode,
}

#[derive(Clone, Copy, PartialEq)]
pub enum DynamicMode {
    First {
        strict: bool,
    },
    /// Each row is added to the routine's result.
    Return,
    /// It is as [`Instruction::Open`].
    Open,
}

pub enum Instruction {
    Assign(Slot, Expression),
    Jump(usize),
    JumpUnless(Expression, usize),
    /// Runs a statement. `strict` demands exactly one row.
    Run {
        plan: Arc<Plan>,
        into: Option<Targets>,
        strict: bool,
    },
    /// Runs a statement, and keeps its rows for the loop that follows.
    Open {
        plan: Arc<Plan>,
        /// For `RETURN QUERY`, how a row becomes one of the result.
        returned: Option<Targets>,
    },
    Fetch {
        shape: Vec<Field>,
        into: Targets,
        /// If there are no rows at all, the targets are made null.
        clears: bool,
        exit: usize,
    },
    /// Adds a row to the routine's result.
    Emit(Vec<Expression>),
    Execute(Box<Dynamic>),
    /// The slot only tells the cursor from others.
    Cursor(Slot, Box<CursorAction>),
    EndTransaction {
        commits: bool,
    },
    Raise(Box<Raise>),
    /// Raises again what the block whose `SQLSTATE` is in this slot has caught.
    Reraise(Slot),
    /// Stores a field of that same error, as a row of one text.
    Diagnose(Slot, ast::ErrorField, Targets),
    Protect(Arc<Protection>),
    /// No handler of this routine gets the errors of what follows.
    Unprotect,
    Fail(SqlError),
}

pub struct Raise {
    pub level: RaiseLevel,
    pub state: Option<SqlState>,
    /// All of type text. The message is the concatenation of its parts.
    pub message: Vec<Expression>,
    pub detail: Option<Expression>,
    pub hint: Option<Expression>,
    pub code: Option<Expression>,
}

/// A block with an `EXCEPTION` clause.
pub struct Protection {
    pub body: Range<usize>,
    pub handlers: Vec<(Vec<Condition>, usize)>,
    /// Where `SQLSTATE` is. `SQLERRM` follows it.
    pub state: Slot,
}

impl Instruction {
    /// Where it puts the values of a row.
    pub fn targets(&self) -> &[Target] {
        match self {
            Self::Run { into: Some(into), .. }
            | Self::Fetch { into, .. }
            | Self::Diagnose(_, _, into) => into,
            _ => &[],
        }
    }
}

impl Raise {
    pub fn parts(&self) -> impl Iterator<Item = &Expression> {
        self.message.iter().chain([&self.detail, &self.hint, &self.code].into_iter().flatten())
    }
}

impl Source {
    fn new(routine: Arc<Routine>, body: Result<Body>) -> Self {
        let owner = routine.grants.owner().map(Arc::from);
        Self { routine, body, owner, shapes: Default::default(), is_condition: false }
    }

    pub fn parse(routine: Arc<Routine>) -> Self {
        let body = match routine.is_sql {
            true => conclave_syntax::parse_paced(&routine.body).map(|statements| {
                Body::Sql(statements.into_iter().map(|statement| statement.tree).collect())
            }),
            false => conclave_syntax::parse_block(&routine.body).map(Body::Procedural),
        };
        Self::new(routine, body)
    }

    /// The body of a `DO` statement.
    pub(crate) fn anonymous(block: &ast::Block) -> Self {
        let routine = Routine::anonymous();
        Self::new(Arc::new(routine), Ok(Body::Procedural(block.clone())))
    }

    /// PostgreSQL binds a body in SQL as it is created, so no mistake replaces a routine that works.
    pub fn validate_names(self, catalog: &Catalog) -> Result<()> {
        // It is an administrator who creates it.
        let catalog =
            catalog.with_path(catalog.path_for(Rights::All, &self.routine.own_view(catalog).path));
        let (program, _) = compile::compile(&catalog, Arc::new(self), &Findings::new());
        program.instructions.into_iter().try_for_each(|instruction| match instruction {
            Instruction::Fail(error) if error.state.as_str().starts_with("42") => Err(error),
            _ => Ok(()),
        })
    }

    /// Fails if the body has a mistake that does not depend on the catalog.
    pub fn validate(self, catalog: &Catalog) -> Result<()> {
        match self.routine.returns {
            // It can be compiled only for a table.
            Some(Type::Trigger) => self.body.map(drop),
            _ => {
                compile::compile(&self.routine.own_view(catalog), Arc::new(self), &Findings::new())
                    .1
            }
        }
    }
}

impl Routine {
    /// One that is not in the catalog.
    pub(crate) fn anonymous() -> Self {
        Self {
            oid: crate::catalog::NEW_OID,
            id: RoutineId::default(),
            name: "inline_code_block".to_owned(),
            is_procedure: true,
            parameters: Vec::new(),
            returns: None,
            domains: Default::default(),
            aggregate: None,
            vintage: crate::catalog::Vintage::Seen(conclave_types::Level::CURRENT),
            returns_set: false,
            is_sql: false,
            body: String::new(),
            strict: false,
            volatile: true,
            immutable: false,
            security_definer: false,
            search_path: None,
            grants: Grants::default(),
        }
    }

    /// Whether a select list gets its rows one at a time.
    pub fn may_pause(&self) -> bool {
        self.is_sql && self.returns_set
    }

    /// The catalog, with the search path by which this finds names.
    fn own_view(&self, catalog: &Catalog) -> Catalog {
        let own = |text| parse_search_path(text, catalog.temporary_schema(), None);
        let path = self.search_path.as_deref().map_or_else(|| catalog.path.clone(), own);
        catalog.with_path(match self.security_definer && catalog.may_close(&path) {
            true => catalog.path_for(catalog.rights_of_owner(self.grants.owner()), &path),
            false => path,
        })
    }
}

impl Program {
    /// Whether its own instructions leave the schema, the path and the transaction as they are, and assign only to
    /// their [`Instruction::targets`]. Only such a routine is inlined.
    pub fn keeps_surroundings(&self) -> bool {
        use Instruction::*;
        let keeps = |instruction: &Instruction| match instruction {
            Run { plan, .. } | Open { plan, .. } => {
                plan.is_forwardable() && !plan.uses.may_set_path
            }
            Assign(..) | Jump(_) | JumpUnless(..) | Fetch { .. } | Emit(_) | Fail(_) => true,
            Raise(_) | Reraise(_) | Diagnose(..) | Protect(_) | Unprotect => true,
            _ => false,
        };
        self.instructions.iter().all(keeps) && !self.uses.iter().flatten().any(|it| it.may_set_path)
    }

    /// Whether all that it does from this position on is to return its variables.
    pub fn only_returns_from(&self, mut position: usize) -> bool {
        let is_variable = |it: &Expression| matches!(it.operation, Operation::Slot(_));
        loop {
            position = match self.instructions.get(position) {
                None => return true,
                Some(&Instruction::Jump(target)) if target > position => target,
                Some(Instruction::Emit(values)) if values.iter().all(is_variable) => position + 1,
                Some(_) => return false,
            };
        }
    }

    pub fn ends_transactions(&self) -> bool {
        self.instructions.iter().any(|it| matches!(it, Instruction::EndTransaction { .. }))
    }

    /// Whether the instruction at this position is within a block that has handlers.
    pub fn is_protected(&self, position: usize) -> bool {
        let protects = |it: &Instruction| matches!(it, Instruction::Protect(it) if it.body.contains(&position));
        self.instructions.iter().any(protects)
    }

    pub fn may_use(&self, table: &Table) -> bool {
        self.is_dynamic || self.tables.iter().any(|it| it.storage_id() == table.storage_id())
    }

    /// The catalog by which its callees find names, if that is not its caller's.
    pub fn view_for_callees(&self, catalog: &Catalog) -> Option<Catalog> {
        let routine = &self.source.routine;
        let may_open_schemas = routine.security_definer && self.path != catalog.path;
        let has_own =
            (routine.search_path.is_some() || may_open_schemas) && !self.callees.is_empty();
        has_own.then(|| routine.own_view(catalog)).filter(|own| own.path != catalog.path)
    }

    pub(crate) fn is_security_definer(&self) -> bool {
        self.source.routine.security_definer
    }

    pub fn is_sql(&self) -> bool {
        self.source.routine.is_sql
    }

    pub fn is_volatile(&self) -> bool {
        self.source.routine.volatile
    }

    pub(crate) fn of_routine(catalog: &Catalog, routine: &Arc<Routine>) -> Arc<Self> {
        Self::of_source(catalog, &Arc::new(Source::parse(routine.clone())))
    }

    /// Whether it does nothing that its callers have been told that the other does not.
    pub fn is_within(&self, other: &Self) -> bool {
        (other.writes || !self.writes)
            && (other.is_dynamic || !self.is_dynamic)
            && (other.involves_session || !self.involves_session)
            && (other.minds_order || !self.minds_order)
            && (other.reads_clock || !self.reads_clock)
            && (other.heeds_others || !self.heeds_others)
            && self.tables.iter().all(|table| other.may_use(table))
            && self.callees.iter().all(|callee| other.callees.contains(callee))
    }

    /// Whether no catalog keeps it, so that nothing but a call may hold it.
    pub fn is_unkept(&self) -> bool {
        matches!(self.allowance.get(), Some(Keep::ByCaller(_)))
    }

    /// Must precede each call.
    #[inline]
    pub fn pay_if_unkept(&self, payer: &impl crate::memory::Payer) -> Result<()> {
        let Some(Keep::ByCaller(charge)) = self.allowance.get() else { return Ok(()) };
        let mut charge = charge.lock();
        if charge.used() == 0 {
            let mut new = crate::memory::Charge::default();
            new.resize_for_role(self.memory_bytes, payer)?;
            *charge = new;
        }
        Ok(())
    }

    /// Whether it can go on under this catalog and its path, which the routine may have set anew.
    pub fn is_for(&self, catalog: &Catalog) -> bool {
        self.path == catalog.path && self.basis.holds_in(catalog)
    }

    /// Whether a call with these rights searches the schemas that it was compiled for.
    pub fn is_for_rights(&self, catalog: &Catalog, rights: Rights) -> bool {
        catalog.path_for(rights, &self.path) == self.path
    }

    /// Whether `$user` may have a call find other names than were found when it was compiled.
    pub fn depends_on_user(&self, catalog: &Catalog, administrator: &str) -> bool {
        let Source { routine, owner, .. } = &*self.source;
        match &routine.search_path {
            Some(text) => text.contains("$user"),
            None if !routine.security_definer => false,
            // The owner's schema joins the path, and the caller's leaves it.
            None => {
                let is_role = |name: &String| name == administrator || catalog.role(name).is_some();
                catalog.schema_of_user(owner.as_deref().unwrap_or(administrator)).is_some()
                    || catalog.path.iter().any(|path| path.iter().any(is_role))
            }
        }
    }

    pub fn of_source(catalog: &Catalog, source: &Arc<Source>) -> Arc<Self> {
        let program = Self::by_path_of(&source.routine.own_view(catalog), source);
        Arc::new(match source.routine.search_path {
            Some(_) => Self { basis: program.basis.for_any_path(), ..program },
            None if source.routine.security_definer => {
                Self { basis: program.basis.for_any_rights(), ..program }
            }
            None => program,
        })
    }

    /// Once a call has begun, the transaction's path is the routine's.
    pub fn by_path_of(catalog: &Catalog, source: &Arc<Source>) -> Self {
        Self::for_records(catalog, source, &Findings::new())
    }

    pub fn for_records(catalog: &Catalog, source: &Arc<Source>, findings: &Findings) -> Self {
        let (program, basis) = catalog.derive(|it| {
            // A trigger's program rests on its function too.
            it.overloads(&source.routine.name);
            // Its path rests on what its owner may use.
            if source.routine.security_definer && source.owner.is_some() && it.may_close(&it.path) {
                schemas_of(&it.path).for_each(|schema| _ = it.schema_of_user(schema));
            }
            compile::compile(it, source.clone(), findings).0
        });
        Self { basis, ..program }
    }
}
