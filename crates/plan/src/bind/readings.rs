//! Gives the patterns and literals of stored text the [`Reading`] of the cluster's level.
//!
//! A text is *disputed* if two releases read it differently. That is found by reading it in each way, and not from a list.
//! A disputed text is a former meaning (see `former`), so a cluster at the newest level has none.

use conclave_syntax::ast::Statement;
use conclave_types::Level;
use conclave_value::{Function, Reading, Result, Type, Value};

use super::Binder;
use super::former::Construct;
use crate::catalog::{Catalog, Routine};
use crate::plan::{Expression, Moment, Operation, Plan};

/// Binds the text of an `EXECUTE` in `routine`, whose patterns are read as those of its body are.
pub fn bind_dynamic(
    catalog: &Catalog,
    routine: &Routine,
    (statement, parameters): (&Statement, &[Type]),
    read_at: &Moment,
    is_cursor: bool,
) -> Result<Plan> {
    if matches!(statement, Statement::Declare { .. }) || parameters.len() > super::PARAMETERS_MAX {
        return super::bind(catalog, statement, parameters, Some(read_at));
    }
    let binder = Binder {
        read_at: Some(read_at),
        is_in_old_routine: routine.predates(Level::V0_6),
        ..Binder::new(catalog, parameters.to_vec())
    };
    if is_cursor { binder.plan_cursor(statement) } else { binder.plan(statement) }
}

impl Binder<'_> {
    fn is_stored(&self) -> bool {
        self.is_in_view || self.is_strict() || self.variables.is_some_and(|it| it.are_of_condition)
    }

    /// That of the literals in this text.
    pub(super) fn literal_reading(&self) -> Reading {
        if self.is_stored() { self.reading } else { Reading::Current }
    }

    /// Must precede giving a cast of a constant its value.
    pub(super) fn admit_cast_of_constant(&self, cast: &Expression) -> Result<()> {
        let read = |reading: Reading| cast.evaluate(&[], &reading.context()).ok();
        let is_disputed =
            || Reading::FORMER.map(read).iter().any(|it| *it != read(Reading::Current));
        match self.is_strict() && is_disputed() {
            true => self.admit_former(Construct::DisputedTime),
            false => Ok(()),
        }
    }

    /// The form of `function` to call. `later` are its arguments after the first, and the next may be an array for a quantifier.
    pub(super) fn reading_patterns(
        &mut self,
        function: &'static Function,
        later: &[Expression],
    ) -> Result<&'static Function> {
        let (true, [patterns, rest @ ..]) = (self.is_stored() || self.is_in_old_routine, later)
        else {
            return Ok(function);
        };
        let Some(forgiving) = function.reading_pattern(Reading::Forgiving) else {
            return Ok(function);
        };
        let mut pieces = Vec::new();
        patterns.list_texts(&mut pieces);
        let patterns = match &patterns.operation {
            Operation::Array => {
                Vec::from_iter(patterns.operands.iter().map(Expression::as_constant))
            }
            Operation::Constant(value) if let Some(items) = value.items() => {
                items.iter().map(Some).collect()
            }
            _ => vec![patterns.as_constant()],
        };
        let rest = Vec::from_iter(rest.iter().map(Expression::as_constant));
        let known = || patterns.iter().filter_map(|it| it.and_then(Value::as_str));
        if self.trace.is_some() && !known().all(|it| function.was_answered_by_0_5(it, &rest)) {
            self.note_novelty(|| "this regular expression".to_owned());
        }
        // A pattern that is computed may be any one of its literals, or be put together from them.
        let joined = patterns.contains(&None).then(|| pieces.concat());
        if !pieces.into_iter().chain(joined.as_deref()).any(|it| function.disputes(it, &rest)) {
            return Ok(if patterns.contains(&None) { forgiving } else { function });
        }
        self.admit_former(Construct::DisputedPattern)?;
        Ok(function
            .reading_pattern(self.literal_reading().min(Reading::Forgiving))
            .unwrap_or(forgiving))
    }
}

impl Expression {
    /// Adds the texts among its constants, from left to right.
    fn list_texts<'e>(&'e self, texts: &mut Vec<&'e str>) {
        if let Some(value) = self.as_constant() {
            let values = value.items().unwrap_or(std::slice::from_ref(value));
            texts.extend(values.iter().filter_map(Value::as_str));
        }
        self.operands.iter().for_each(|it| it.list_texts(texts));
    }

    /// Whether it has a disputed pattern. An index on it may have entries from each release that has run.
    pub fn has_disputed_pattern(&self) -> bool {
        self.any(&|part| match part.operation {
            Operation::Function(it) | Operation::Quantified(it, _) => it.is_former(),
            _ => false,
        })
    }
}
