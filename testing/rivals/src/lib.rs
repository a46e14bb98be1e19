//! Transactions that compete for locks, keys and numbers, and the judge of their answers. The simulator
//! and the audit each send them in their own way, whole or a statement at a time.
//!
//! There are ledgers whose running balances go by a serial key, outboxes, a queue whose workers use
//! `SKIP LOCKED`, and keys that several insert with `ON CONFLICT DO NOTHING`. Serializability alone makes
//! none of them right. Pipelines are in [`tabs`].
//!
//! # Invariants
//!
//! 1. **A breach is a proof.** PostgreSQL would cause none, however slowly it answered.
//! 2. **Nothing here touches a cluster, a clock or a source of chance,** so a seed replays.

mod judge;
pub mod tabs;
mod task;

use std::time::Duration;

pub use self::judge::{Breach, judge, untried};
pub use self::task::{Book, Mode, Task};

/// Makes the tables, replacing those of an earlier run.
pub const SCHEMA: &str = include_str!("schema.sql");

/// The judge needs their results, once nothing changes any more.
pub const FINAL_QUERIES: [&str; 4] = [
    "SELECT book, serial, ticket, balance FROM audit_journal ORDER BY book, serial",
    "SELECT job FROM audit_backlog ORDER BY job",
    "SELECT job, worker FROM audit_done ORDER BY worker, job",
    "SELECT key, ticket FROM audit_firsts ORDER BY key",
];

pub type Rows = Vec<Vec<i64>>;

/// One attempt at one transaction. All times are on one clock.
#[derive(Clone, Debug)]
pub struct Visit {
    /// Positive, and its own.
    pub ticket: i64,
    pub task: Task,
    /// Whether each statement, and the `COMMIT`, was sent only after the answer before it.
    pub is_interactive: bool,
    pub sent: Duration,
    /// The result of each statement that gave one, and a time by which it had arrived.
    pub answers: Vec<(Duration, Rows)>,
    /// `None` if that is unknown.
    pub has_committed: Option<bool>,
}
