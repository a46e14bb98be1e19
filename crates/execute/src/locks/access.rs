//! Reads and locks single rows.

use std::time::Duration;

use conclave_plan::catalog::Table;
use conclave_plan::configuration::Configuration;
use conclave_plan::stop::{Flow, Stop, error};
use conclave_transaction as transaction;
use conclave_transaction::{Direction, Intent, KEY_LENGTH_MAX, Savepoint, Transaction, TreeId};
use conclave_value::Value;

use super::waiting::CHECK_INTERVAL;
use crate::executor::{Executor, Frame, interruptible, timed_out};

/// More rows than a transaction has places for are not locked anyway.
const ROWS_COMPARED_MAX: usize = 512;

/// How long a statement may wait for a lock.
#[derive(Clone, Copy, Default)]
pub struct Patience {
    limit: Option<Duration>,
    is_of_statement: bool,
}

impl Patience {
    pub fn of(configuration: &Configuration) -> Self {
        let Configuration { lock_timeout, statement_timeout, .. } = *configuration;
        let limit = lock_timeout.into_iter().chain(statement_timeout).min();
        Self { limit, is_of_statement: limit == statement_timeout }
    }
}

impl Executor<'_> {
    /// Looks a key up in one of the table's trees.
    pub async fn get(
        &mut self,
        table: &Table,
        tree: TreeId,
        key: &[u8],
        intent: Intent,
        as_of: Option<Savepoint>,
    ) -> Flow<Option<&[u8]>> {
        if key.len() > KEY_LENGTH_MAX {
            return Ok(None);
        }
        if self.is_loading && self.is_still(table) {
            return Box::pin(self.get_still(tree, key)).await;
        }
        Ok(self.work.transaction.get_as_of(tree, key, intent, as_of).await?)
    }

    /// Whether the transaction has left the row with this key alone since that point. An outer join
    /// may give one of nulls.
    pub(crate) async fn is_unchanged(
        &mut self,
        table: &Table,
        values: &[Value],
        since: Option<Savepoint>,
    ) -> Flow<bool> {
        let Some(point) = since.filter(|_| self.work.written.contains(&table.tree)) else {
            return Ok(true);
        };
        let (mut row, mut key) = (vec![Value::Null; table.width()], Vec::new());
        table.key_positions().zip(values).for_each(|(at, value)| row[at] = value.clone());
        if values.iter().any(Value::is_null) {
            return Ok(true);
        }
        table.encode_key(&row, &mut key);
        if self.work.transaction.has_written_since(table.tree, &key, point) {
            return Ok(false);
        }
        // A large change is not among the buffered writes.
        let then = self.get(table, table.tree, &key, Intent::Read, since).await?.map(Vec::from);
        Ok(self.get(table, table.tree, &key, Intent::Read, None).await? == then.as_deref())
    }

    async fn get_still(&mut self, tree: TreeId, key: &[u8]) -> Flow<Option<&[u8]>> {
        let next = [key, &[0]].concat();
        let mut cursor =
            transaction::Cursor::new(tree, key, Some(&next), Direction::Forward, Intent::Read);
        let rows = self.engine.database().scan_still(&mut cursor).await?;
        let Some((_, value)) = rows.get(0) else { return Ok(None) };
        value.clone_into(&mut self.work.value);
        Ok(Some(&self.work.value))
    }

    /// Whether the rows that are read for update are queued for. A routine does so if it asks for it.
    pub(crate) fn takes_places(&self, frame: &Frame) -> bool {
        self.queues || (frame.locks_rows && self.work.is_interactive)
    }

    /// A draft reads a snapshot, and must not pass off an old row as locked. In a table that it changes,
    /// its commit sees to that.
    pub(crate) async fn require_latest(&mut self, tree: TreeId, key: &[u8]) -> Flow<()> {
        let is_own = self.work.is_fresh(tree) || key.len() > KEY_LENGTH_MAX;
        let Some(draft) = self.work.draft.as_mut().filter(|_| !is_own) else { return Ok(()) };
        if draft.targets.contains(&tree) || draft.rows_compared == ROWS_COMPARED_MAX {
            return Ok(());
        }
        draft.rows_compared += 1;
        let latest = self.read_apart(tree, key).await?;
        let seen = self.work.transaction.get(tree, key, Intent::Read).await?;
        if seen == latest.as_deref() { Ok(()) } else { Err(Stop::Conflict) }
    }

    pub(crate) async fn queue(&mut self, tree: TreeId, key: &[u8]) -> Flow<()> {
        if key.len() > KEY_LENGTH_MAX {
            return Ok(());
        }
        self.wait_in_queues(Some((tree, key))).await
    }

    /// The client takes the rows that it has changed to be locked, and may be about to rely on that.
    pub async fn queue_for_changed_rows(&mut self) -> Flow<()> {
        if self.work.transaction.has_deferred_places() {
            Box::pin(self.wait_in_queues(None)).await?;
        }
        Ok(())
    }

    async fn wait_in_queues(&mut self, row: Option<(TreeId, &[u8])>) -> Flow<()> {
        if self.origin.is_none() {
            let (patience, wait) = (self.work.patience, join(&mut self.work.transaction, row));
            let queued = self.engine.runtime().timeout(patience, wait).await;
            return queued.map_err(|_| Stop::Queued)?.map_err(|_| Stop::Dismissed);
        }
        let (identity, deadline) = (self.identity()?, self.lock_deadline());
        let runtime = self.engine.runtime();
        // The row's holder may be waiting for an advisory lock that this run does not need.
        let mut check = (!identity.locks.is_empty()).then(|| runtime.now() + CHECK_INTERVAL);
        loop {
            let wait = identity.deadline.suspended(runtime, join(&mut self.work.transaction, row));
            let until = deadline.into_iter().chain(check).min();
            if let Some(queued) = interruptible(self.engine, identity, until, wait).await {
                return Ok(queued?);
            }
            if check.take().is_none_or(|at| runtime.now() < at) {
                return Err(self.lock_timeout());
            }
            Box::pin(self.release_unclaimed_locks(true)).await?;
        }
    }

    /// When a wait for another transaction that begins now must end.
    pub(crate) fn lock_deadline(&self) -> Option<conclave_runtime::Instant> {
        let span = self.replay_patience.map_or(self.work.configuration.lock_timeout, |it| it.limit);
        let own = span.map(|span| self.engine.runtime().now() + span);
        own.into_iter().chain(self.deadline).min()
    }

    pub fn lock_timeout(&self) -> Stop {
        let timeout = || match self.replay_patience {
            Some(Patience { limit: Some(_), is_of_statement: true }) => timed_out(),
            _ => error!(LOCK_NOT_AVAILABLE, "canceling statement due to lock timeout"),
        };
        self.check_interrupts().err().unwrap_or_else(|| Stop::Interrupted(timeout()))
    }
}

async fn join(
    transaction: &mut Transaction,
    row: Option<(TreeId, &[u8])>,
) -> transaction::Result<()> {
    match row {
        Some((tree, key)) => transaction.queue_for(tree, key).await,
        None => transaction.queue_for_deferred().await,
    }
}
