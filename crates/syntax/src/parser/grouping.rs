//! `GROUP BY`, with its sets spelt out.

use conclave_value::Result;

use super::Parser;
use crate::ast::{Expr, ExprKind, Select};
use crate::lexer::too_complex;

/// The input is read once for each.
const SETS_MAX: usize = 64;

type Sets = Vec<Vec<usize>>;

/// Each of the first together with each of the second.
fn product(first: Sets, second: Sets) -> Result<Sets> {
    if first.len() * second.len() > SETS_MAX {
        return Err(too_complex("has too many grouping sets"));
    }
    Ok(first.iter().flat_map(|a| second.iter().map(|b| [&a[..], b].concat())).collect())
}

impl Parser<'_> {
    pub(super) fn group_by(&mut self, select: &mut Select) -> Result<()> {
        let elements = self.list(|parser| parser.grouping_element(&mut select.group_by))?;
        if select.group_by.is_empty() || elements.iter().any(|it| it.len() > 1) {
            self.allow_copies(elements.len().pow(2), 1)?;
            select.grouping_sets = elements.into_iter().try_fold(vec![Vec::new()], product)?;
        }
        Ok(())
    }

    fn grouping_element(&mut self, keys: &mut Vec<Expr>) -> Result<Sets> {
        if self.eat("( )") {
            return Ok(vec![Vec::new()]);
        } else if self.eat("grouping sets") {
            return Ok(self
                .parenthesized(|it| it.list(|it| it.nested(|it| it.grouping_element(keys))))?
                .concat());
        }
        let Some(is_cube) = self.eat_one_of(&[("cube (", true), ("rollup (", false)]) else {
            return Ok(vec![self.group_keys(keys)?]);
        };
        let parts = self.list(|parser| parser.group_keys(keys))?;
        self.expect(")")?;
        if is_cube || parts.len() >= SETS_MAX {
            return parts
                .into_iter()
                .map(|it| vec![it, Vec::new()])
                .try_fold(vec![Vec::new()], product);
        }
        Ok((0..=parts.len()).rev().map(|count| parts[..count].concat()).collect())
    }

    /// Adds one key, or several in parentheses, and returns their positions.
    fn group_keys(&mut self, keys: &mut Vec<Expr>) -> Result<Vec<usize>> {
        let first = keys.len();
        match (self.at("("), self.expression()?) {
            (true, Expr { kind: ExprKind::Row(several), .. }) => keys.extend(several),
            (_, key) => keys.push(key),
        }
        Ok((first..keys.len()).collect())
    }
}
