//! What makes one transaction wait for another: locks, and holds on tables. The table of locks is in `conclave_locks`.
//!
//! An attempt *notes* each lock that PostgreSQL would take. The notes become *real*, in order, before any answer
//! that precedes the commit, and before whatever else makes time pass for others, such as a sleep. What was read
//! before a wait is validated after it. Locks that the client knows of outlive reruns, so a replay takes none. What
//! only a lost attempt or an undone statement has taken is released when answers leave.

pub mod access;
pub mod advisory;
pub mod blockade;
mod bulk;
pub mod exclusive_locks;
pub mod held;
pub mod intents;
pub(crate) mod late;
mod line;
pub mod oversight;
pub(crate) mod readers;
pub(crate) mod rows;
pub mod table_lock;
mod tables;
pub(crate) mod taking;
mod turns;
pub mod waiting;
