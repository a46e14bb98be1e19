//! What makes one transaction wait for another: locks on rows and tables, and advisory locks.

pub mod access;
pub mod advisory;
pub mod bars;
pub mod hold;
pub mod oversight;
pub mod waiting;
