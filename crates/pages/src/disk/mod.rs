//! The data file: reading pages (`load`), writing them (`write`), choosing which to drop (`evict`),
//! and comparing their copies (`check`).

pub(crate) mod check;
pub(crate) mod evict;
pub(crate) mod load;
pub(crate) mod write;
