//! What lets a transaction run again without its client being able to tell (invariant 13).

pub(crate) mod calls;
pub(crate) mod candidates;
pub mod cursors;
pub(crate) mod deferral;
pub mod effects;
mod missing;
pub mod order;
pub(crate) mod outside;
pub mod promise;
pub mod read_committed;
pub mod repeatable_read;
pub mod sights;
pub mod signal;
pub mod spending;
pub mod sums;
pub mod tape;
pub mod writes;
