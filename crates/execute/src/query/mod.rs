//! Queries. A [`Cursor`] pulls rows from a plan, and each operator keeps its state to itself.

mod adaptive;
mod copy;
mod decode;
mod group;
mod hash_group;
mod hash_join;
mod join;
mod parallel;
mod partition;
mod ready;
mod recursion;
mod rescan;
mod returned;
mod rows;
mod scan;
mod sort;
mod spooled;
mod subquery;
mod sweep;
mod unnest;
mod window;

pub(crate) use self::hash_join::Matches;
pub use self::returned::{Producer, Returned};
pub use self::rows::Cursor;
pub use self::scan::TableReader;
pub(crate) use self::scan::entry_without_row;
pub(crate) use self::spooled::Filling;
pub(crate) use self::subquery::{Memo, Shared, subquery};
