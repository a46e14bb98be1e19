//! What lets a transaction run again without its client being able to tell (invariant 13).

pub(crate) mod calls;
pub(crate) mod candidates;
pub mod cursors;
mod deferral;
pub mod effects;
pub mod order;
pub mod promise;
pub mod read_committed;
pub mod repeatable_read;
pub mod sights;
pub mod signal;
pub mod spending;
pub mod tape;
pub mod writes;
