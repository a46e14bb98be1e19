//! Compiles a routine's cursors, and the loops over those and over `EXECUTE`.

use std::sync::Arc;

use conclave_syntax::ast::{BoundCursor, CursorSource, Expr, Statement, Step, Variable};
use conclave_value::{Result, Type};

use super::compile::{Compiler, Reader};
use super::control::LATER;
use super::fill::{fill, fill_record};
use super::variables::{Kind, Record, Scalar};
use super::{DynamicMode, Instruction, Source, Targets};
use crate::catalog::Catalog;
use crate::plan::Slot;
use crate::protocol::Field;
use crate::stop::{error, fail};

/// Those of one routine. Only `EXECUTE` can make so many.
const SHAPES_MAX: usize = 4096;

#[derive(Clone)]
pub struct Cursor {
    slot: Slot,
    bound: Option<Arc<BoundCursor>>,
    /// How many names its query can see.
    name_count: usize,
}

pub enum CursorAction {
    /// Takes the rows that the last instruction has opened. A loop's cursor outlives a commit.
    Keep {
        is_of_loop: bool,
        reads_ahead: bool,
    },
    /// If there is no row, the targets are made null or left alone.
    Fetch {
        into: Destination,
        found: Slot,
        clears: bool,
    },
    Close,
    /// The same, whether it is open or not.
    Forget,
}

/// Where a row goes whose columns are known only once it is there.
#[derive(Clone)]
pub enum Destination {
    Scalars(Vec<Scalar>),
    Record(Slot),
}

impl Destination {
    pub const NOWHERE: Self = Self::Scalars(Vec::new());

    pub fn targets(&self, catalog: &Catalog, source: &Source, fields: &[Field]) -> Result<Targets> {
        match *self {
            Self::Scalars(ref scalars) => fill(catalog, scalars, fields),
            Self::Record(_) if source.shapes.count() > SHAPES_MAX => {
                fail!(
                    PROGRAM_LIMIT_EXCEEDED,
                    "a routine's records can have at most {SHAPES_MAX} lists of fields"
                )
            }
            Self::Record(slot) => fill_record(
                catalog,
                Record { slot, fields: fields.to_vec(), shape: source.shapes.number(fields) },
            ),
        }
    }
}

impl Compiler<'_> {
    pub(super) fn act_on(&mut self, slot: Slot, action: CursorAction) {
        self.push(Instruction::Cursor(slot, action.into()));
    }

    fn allocate_cursor(&mut self) -> Slot {
        let slot = self.variables.allocate(Type::Void).slot;
        self.act_on(slot, CursorAction::Forget);
        slot
    }

    pub(super) fn declare_cursor(
        &mut self,
        name: &str,
        bound: Option<&BoundCursor>,
        label: Option<&str>,
    ) {
        let (slot, name_count) = (self.allocate_cursor(), self.variables.level().0);
        self.variables.declare(
            name,
            label,
            Kind::Cursor(Cursor { slot, bound: bound.cloned().map(Arc::new), name_count }),
        );
    }

    fn cursor(&mut self, name: &str) -> Option<Cursor> {
        let error = match self.variables.find(None, name) {
            Some(Kind::Cursor(cursor)) => return Some(cursor.clone()),
            Some(_) => {
                error!(DATATYPE_MISMATCH, "variable \"{name}\" must be of type cursor or refcursor")
            }
            None => error!(SYNTAX_ERROR, "\"{name}\" is not a known variable"),
        };
        self.reject(error);
        None
    }

    pub(super) fn destination(&mut self, targets: &[Variable]) -> Result<Destination> {
        match targets {
            [only] if let Kind::Record(record) = self.target(only)? => {
                Ok(Destination::Record(record.slot))
            }
            _ => targets
                .iter()
                .map(|it| self.scalar_target(it))
                .collect::<Result<_>>()
                .map(Destination::Scalars),
        }
    }

    /// The same, and a record is expected to have the fields that the text has last given this cursor.
    fn destination_from(&mut self, cursor: Slot, targets: &[Variable]) -> Result<Destination> {
        let into = self.destination(targets)?;
        if let (&Destination::Record(slot), Some(fields)) = (&into, self.opened.get(&cursor)) {
            self.variables.reshape(Record {
                slot,
                fields: fields.clone(),
                shape: self.program.source.shapes.number(fields),
            });
        }
        Ok(into)
    }

    pub(super) fn cursor_step(&mut self, step: &Step) {
        let (Step::Open(name, _) | Step::Fetch(name, _) | Step::Close(name)) = step else {
            unreachable!("it has no cursor")
        };
        let Some(Cursor { slot, bound, .. }) = self.cursor(name) else { return };
        match step {
            Step::Open(_, source)
                if bound.is_some() && !matches!(source, CursorSource::Bound(..)) =>
            {
                self.reject(error!(SYNTAX_ERROR, "cursor \"{name}\" has a query already"))
            }
            Step::Open(_, source) => self.open(slot, source, false),
            Step::Fetch(_, targets) => {
                let (into, found) = (self.destination_from(slot, targets), self.program.found);
                self.push_or_fail(into.map(|into| {
                    Instruction::Cursor(
                        slot,
                        CursorAction::Fetch { into, found, clears: true }.into(),
                    )
                }));
            }
            _ => self.act_on(slot, CursorAction::Close),
        }
    }

    fn open(&mut self, slot: Slot, source: &CursorSource, is_of_loop: bool) {
        self.opened.remove(&slot);
        match source {
            CursorSource::Bound(name, arguments) => self.open_bound(slot, name, arguments),
            CursorSource::Query(query) => self.open_query(slot, query),
            CursorSource::Dynamic(command) => {
                let execute = self.dynamic(command, Destination::NOWHERE, DynamicMode::Open);
                self.push(execute);
            }
        }
        self.act_on(
            slot,
            CursorAction::Keep {
                is_of_loop,
                reads_ahead: is_of_loop && matches!(source, CursorSource::Dynamic(_)),
            },
        );
    }

    fn open_query(&mut self, slot: Slot, query: &Statement) {
        let plan = self.plan_for(query, Reader::Cursor);
        self.opened.extend(plan.iter().filter_map(|it| Some((slot, it.fields.clone()?))));
        self.push_or_fail(plan.map(|plan| Instruction::Open { plan, returned: None }));
    }

    /// The arguments have the names that are in scope here, and the query those of its declaration.
    fn open_bound(&mut self, slot: Slot, name: &str, arguments: &[Expr]) {
        let Some(Cursor { bound, name_count, .. }) = self.cursor(name) else { return };
        let Some(bound) = bound.filter(|it| it.parameters.len() == arguments.len()) else {
            return self.reject(error!(
                SYNTAX_ERROR,
                "cursor \"{name}\" has no query for {} arguments",
                arguments.len()
            ));
        };
        let later = self.variables.hide(name_count);
        let mut scalars = Vec::new();
        for parameter in &bound.parameters {
            self.declare(parameter, Some(name));
            scalars.push(
                self.scalar_target(&Variable { qualifier: None, name: parameter.name.clone() }),
            );
        }
        let parameters = self.variables.hide(name_count);
        self.variables.reveal(later);
        for (scalar, argument) in scalars.into_iter().zip(arguments) {
            match scalar {
                Ok(scalar) => self.assign(scalar, argument),
                Err(error) => self.reject(error),
            }
        }
        let later = self.variables.hide(name_count);
        self.variables.reveal(parameters);
        self.open_query(slot, &bound.query);
        self.variables.hide(name_count);
        self.variables.reveal(later);
    }

    pub(super) fn each_fetched(
        &mut self,
        label: Option<&str>,
        targets: &[Variable],
        source: &CursorSource,
        body: &[Step],
    ) {
        let bound =
            if let CursorSource::Bound(name, _) = source { self.cursor(name) } else { None };
        let slot = bound.map_or_else(|| self.allocate_cursor(), |it| it.slot);
        let [found, has_turned] = [(); 2].map(|()| self.variables.allocate(Type::Bool));
        self.open(slot, source, true);
        if let (CursorSource::Bound(..), [only]) = (source, targets) {
            let record = self.variables.allocate_record();
            self.variables.declare(&only.name, label, Kind::Record(record));
        }
        let into = self.destination_from(slot, targets);
        let fetch = |clears| match into.clone() {
            Ok(into) => Instruction::Cursor(
                slot,
                CursorAction::Fetch { into, found: found.slot, clears }.into(),
            ),
            Err(error) => Instruction::Fail(error),
        };
        self.push(fetch(true));
        self.noted_turns(
            has_turned,
            label,
            Ok(Instruction::JumpUnless(found.value(), LATER)),
            |this| {
                this.enclosures.last_mut().expect("it was opened").cursor = Some(slot);
                this.steps(body)
            },
            Some(fetch(false)),
        );
        self.act_on(slot, CursorAction::Forget);
    }
}
