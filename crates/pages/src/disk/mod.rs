//! Moving pages between the cache and the data file: reading those that the locks ask for (`load`),
//! writing dirty ones (`write`), and choosing which to drop (`evict`).

mod divert;
mod evict;
mod load;
mod write;

pub(crate) use self::evict::Evictor;
pub(crate) use self::load::{Loader, busiest_sheets_first, extent_of, runs_of};
pub(crate) use self::write::PageWriter;
