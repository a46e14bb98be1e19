//! Reads single rows, and limits the waits for them.

use std::time::Duration;

use conclave_plan::catalog::Table;
use conclave_plan::configuration::Configuration;
use conclave_plan::stop::{Flow, Stop, error};
use conclave_transaction as transaction;
use conclave_transaction::{Direction, Intent, KEY_LENGTH_MAX, Savepoint, TreeId};
use conclave_value::Value;

use crate::executor::{Executor, timed_out};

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
