//! Binds checks, the parts of indexes, and generated columns.
//!
//! Every instance does so whenever it loads their table or domain, and keeps the result. A short text can stand for
//! much of that, since `BETWEEN`, `IN` and `CASE` copy an operand. So each formula has a weight.

use std::cell::Cell;

use conclave_syntax::{Referent, ast};
use conclave_value::{Context, Result, SqlError, fuel};

use super::Binder;
use crate::catalog::{Catalog, Column, Formula};
use crate::plan::Expression;
use crate::stop::{error, unsupported};

/// No formula is added to a table or a domain beyond this weight in all. What is stored has no limit.
const WEIGHT_MAX: usize = 8 << 20;

/// Binds formulas over a frame that is just a row of some columns.
pub struct FormulaBinder<'c> {
    columns: &'c [Column],
    /// A formula is bound whenever its table is loaded, and so may rest on nothing else in the real one.
    catalog: Catalog,
    /// How much more weight new formulas may have. Absent for stored ones.
    room: Option<usize>,
}

fn too_heavy() -> SqlError {
    error!(
        PROGRAM_LIMIT_EXCEEDED,
        "the checks, indexes and generated columns of a table or a domain can take at most {} MiB of memory",
        WEIGHT_MAX >> 20
    )
}

fn bytes_of_constants(bound: &Expression) -> usize {
    let own = bound.as_constant().map_or(0, |it| it.memory_size());
    own + bound.operands.iter().map(bytes_of_constants).sum::<usize>()
}

impl<'c> FormulaBinder<'c> {
    pub(crate) fn of_stored(columns: &'c [Column]) -> Self {
        Self { columns, catalog: Catalog::of_columns(columns), room: None }
    }

    /// For formulas that are to join others, which have this `weight`.
    pub fn beside(columns: &'c [Column], weight: usize) -> Self {
        Self { room: Some(WEIGHT_MAX.saturating_sub(weight)), ..Self::of_stored(columns) }
    }

    /// The text may use the columns by these `names`. Returns also the positions of those that it does.
    pub fn bind(
        &mut self,
        text: &str,
        names: Vec<(String, usize)>,
        is_condition: bool,
        context: &Context,
    ) -> Result<(Formula, Vec<usize>)> {
        let catalog = &self.catalog;
        let mut binder = Binder::of_formula(catalog, self.columns, &names);
        binder.reading = context.reading;
        let (expr, is_foreign) = (conclave_syntax::parse_expression(text)?, Cell::new(false));
        // What the user has defined has had its schema written before it.
        conclave_syntax::rewrite(text, |referent, name| {
            let is_object = matches!(referent, Referent::Function | Referent::Type)
                && ast::schema_of(name).is_some();
            is_foreign
                .update(|it| it || is_object && !catalog.is_name_taken(&catalog.resolve(name)));
            None
        })?;
        if is_foreign.get() {
            unsupported!(
                "a user's function, or a type that no column has, in a constraint or an index"
            );
        }
        let mut bind = || {
            fuel::measured(|| {
                binder.row_by_row("constraints and indexes", |binder| match is_condition {
                    true => binder.condition(&expr, "CHECK"),
                    false => binder.expression(&expr),
                })
            })
        };
        let (bound, burnt) = match self.room {
            Some(room) => fuel::within(room, bind).ok_or_else(too_heavy)?,
            None => bind(),
        };
        let bound = bound?;
        if bound.has_task() {
            unsupported!("a subquery or a volatile function in a constraint or an index");
        }
        binder.require_lasting(context)?;
        // A part burns about as much as it has bytes. One that is folded away takes no room, but as much time.
        let weight = burnt + bytes_of_constants(&bound) + self.columns.len();
        if let Some(room) = &mut self.room {
            *room = room.checked_sub(weight).ok_or_else(too_heavy)?;
        }
        let (text, reading) = (text.to_owned(), context.reading);
        Ok((Formula { text, columns: names, bound, reading, weight }, binder.references))
    }
}
