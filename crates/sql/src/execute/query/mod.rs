//! Queries. A [`Cursor`] pulls rows from a plan, and each operator keeps its state to itself.

mod copy;
mod group;
mod join;
mod recursion;
mod rows;
mod scan;
mod subquery;
mod unnest;
mod window;

pub(crate) use self::rows::Cursor;
pub(crate) use self::scan::TableReader;
pub(super) use self::subquery::{Memo, subquery};
