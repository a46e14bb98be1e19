//! Transactions that read or change too much to be validated row by row (invariant 4).

pub mod bulk_transaction;
pub(crate) mod extents;
pub mod feed_order;
pub mod gaps;
pub mod newcomers;
