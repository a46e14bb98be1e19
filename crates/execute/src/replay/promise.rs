//! What an open transaction's client has been promised that its statements will see.
//!
//! Many tactics move a run onto a snapshot or off it. None of them has to know of the promise, since it is checked before
//! every answer. Where it is not kept the transaction runs again, and if that would change an earlier answer it gets 40001.

use std::collections::BTreeSet;

use conclave_plan::plan::Uses;
use conclave_plan::stop::{Flow, RetryCause, Stop};
use conclave_transaction::TreeId;

use crate::Engine;
use crate::executor::Executor;
use crate::work::Work;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Promise {
    /// All its answers are of one place in the serial order.
    Serial,
    /// They are, and show nothing that is committed after its first query (`repeatable_read`).
    Snapshot,
    /// Each statement sees all that was committed before it (`read_committed`).
    Fresh,
    /// Both the first and the last. It has asked for `READ COMMITTED`, but may write, and has not been given that level.
    SerialAndFresh,
}

/// What the new steps have read of a snapshot that is older than their request.
#[derive(Default)]
pub(crate) struct OldReads {
    /// Otherwise only cursors have been read on, whose rows are rightly old.
    has_statement: bool,
    /// By the trees of their rows.
    tables: BTreeSet<TreeId>,
    /// Those of them of which a bulk transaction cannot say what it has read, or a new cursor will.
    unbounded: BTreeSet<TreeId>,
}

impl Work {
    /// It follows from the level that was asked for and the first mode, which both are fixed by the first statement.
    #[inline]
    pub fn promise(&self) -> Promise {
        let (attempt, configuration) = (&self.attempt, &self.attempt.configuration);
        if self.has_asked_for_one_snapshot() {
            Promise::Snapshot
        } else if attempt.isolation.or_serializable().has_one_snapshot() {
            if configuration.is_read_only && self.is_report() {
                Promise::Snapshot
            } else {
                Promise::Serial
            }
        } else if attempt.began_read_only || configuration.gives_read_committed(attempt.isolation) {
            Promise::Fresh
        } else {
            Promise::SerialAndFresh
        }
    }

    pub fn is_read_committed(&self) -> bool {
        self.promise() == Promise::Fresh
    }

    /// Whether it reads a snapshot, and cannot write there.
    pub(crate) fn is_report(&self) -> bool {
        self.transaction.is_on_snapshot() && !self.is_bulk_transaction()
    }

    /// Must precede every answer of a transaction that commits or `stays` open.
    #[inline]
    pub async fn keep_promise(&mut self, engine: &Engine, stays: bool) -> Flow<()> {
        if self.promise() == Promise::Snapshot {
            return self.keep_to_first_query(engine, stays).await;
        }
        // It has been read-only only within a savepoint.
        self.transaction.forget_anchor();
        match self.attempt.effects.old_reads.as_mut().filter(|it| it.has_statement) {
            Some(OldReads { tables, unbounded, .. }) => {
                let (mut tables, unbounded) = (std::mem::take(tables), std::mem::take(unbounded));
                tables.append(&mut self.transaction.take_trees_read_lately());
                Box::pin(self.require_fresh_rows(engine, &tables, &unbounded)).await
            }
            None => Ok(()),
        }
    }

    /// Its snapshot, if it has one, is older than all the requests to come.
    pub(crate) fn age_snapshot(&mut self) {
        let matters = self.transaction.is_on_snapshot()
            && matches!(self.promise(), Promise::Fresh | Promise::SerialAndFresh);
        self.attempt.effects.old_reads = matters.then(OldReads::default);
        self.transaction.take_trees_read_lately();
    }

    /// Whether the running statement reads a snapshot that may lack commits which it must see.
    pub(crate) fn may_miss_commits(&self) -> bool {
        self.attempt.effects.old_reads.as_ref().is_some_and(|it| it.has_statement)
    }

    /// Counts any commit to these trees as one that it has missed.
    pub(crate) fn note_unbounded_reads(&mut self, trees: impl IntoIterator<Item = TreeId>) {
        if let Some(reads) = &mut self.attempt.effects.old_reads {
            reads.unbounded.extend(trees);
        }
    }

    /// Must precede the binding of each of the client's statements. Even one that reads no row rests on the schema.
    #[inline]
    pub fn note_statement_for_promise(&mut self) {
        if matches!(self.promise(), Promise::Fresh | Promise::SerialAndFresh) {
            self.transaction.rely_on_reads();
            self.attempt.effects.old_reads.iter_mut().for_each(|it| it.has_statement = true);
        }
    }

    /// Whether the schema has changed since the attempt read its version.
    pub async fn has_old_catalog(&mut self, engine: &Engine) -> Flow<bool> {
        Ok(engine.current_catalog().await?.version != self.attempt.effects.order.version)
    }

    async fn require_fresh_rows(
        &mut self,
        engine: &Engine,
        tables: &BTreeSet<TreeId>,
        unbounded: &BTreeSet<TreeId>,
    ) -> Flow<()> {
        let latest = engine.current_catalog().await?;
        let has_schema = match &self.bulk_transaction {
            Some(bulk_transaction) => {
                self.attempt.catalog.lookups_stand(&bulk_transaction.base, &latest)
            }
            None => latest.version == self.attempt.effects.order.version,
        };
        if has_schema && !self.transaction.is_any_written_since_snapshot(unbounded).await? {
            if !self.transaction.is_any_written_since_snapshot(tables).await? {
                return Ok(());
            } else if self.is_bulk_transaction() {
                return Ok(self.transaction.require_current_reads().await?);
            }
        }
        engine.runtime().probe("sql: a statement needed a later snapshot");
        Err(Stop::Retry(RetryCause::StaleSnapshot))
    }
}

impl Executor<'_> {
    /// Must precede each statement or expression that is not lowered.
    #[inline]
    pub(crate) fn note_uses_for_promise(&mut self, uses: &Uses) {
        if let Some(reads) = &mut self.work.attempt.effects.old_reads {
            // A cursor's volatile function must see the latest rows too.
            reads.has_statement |= self.as_of.is_none();
            reads.tables.extend(uses.tables.iter().map(|it| it.storage_id()));
        }
    }
}
