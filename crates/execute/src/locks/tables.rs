//! Locks on whole tables, which `LOCK` and changes of schema take.
//!
//! A writer that arrives whole only notes its lock on a table. It could draw a key or read the clock before another's
//! `LOCK` has ended, and commit after that. So `LOCK` goes on to *table lock* the table, if it keeps writers out. That
//! changes the schema's version: such writers run again, and new ones wait before they begin.

use std::borrow::Cow;
use std::sync::Arc;

use conclave_locks::{Claim, Manner, Modes, Taken};
use conclave_plan::catalog::{Sequence, Table};
use conclave_plan::stop::{Abort, Flow, RetryCause, Stop, error, fail};
use conclave_runtime::Bug;
use conclave_transaction::{Lock, LockKind, LockMode, TreeId};

use crate::locks::taking::Locking;
use crate::replay::promise::Promise;

impl Locking<'_, '_> {
    /// Waits for all who have an opposing lock, and keeps them out until the transaction ends.
    pub(crate) async fn lock_table(&mut self, table: &Table, mode: LockMode) -> Flow<()> {
        if let Some(tree) = self.executor.work.tree_to_lock(table) {
            Box::pin(self.lock_now(Lock::table(tree), mode, true)).await?;
        }
        Ok(())
    }

    /// For `TRUNCATE` and `DROP`. The definition comes first, since its sharers may go on to write the table.
    pub(crate) async fn lock_to_remove(&mut self, table: &Table) -> Flow<()> {
        let mode = LockMode::AccessExclusive;
        if let Some(tree) = self.executor.work.tree_to_lock(table) {
            Box::pin(self.lock_now(Lock::definition(tree), mode, true)).await?;
        }
        self.lock_table(table, mode).await
    }

    /// Must precede a lock on the sequence. The writers of its table come to wait for that with a lock on the table, which
    /// a migration's commit waits for. So one that has given way in a deadlock keeps them out first. It does not do so at
    /// once, since that also holds up open transactions that would never draw.
    pub(crate) async fn outwait_writers_of_owner(&mut self, sequence: &Sequence) -> Flow<()> {
        let (work, engine) = (&*self.executor.work, self.executor.engine);
        let is_due = work.locks.has_yielded
            && !work.answers.is_replaying()
            && !engine.runtime().planted(Bug("MigrationRepeatsItsDeadlock"));
        let shared = engine.latest_catalog();
        let owner = shared.sequence_by_id(sequence.id).and_then(|it| it.owner.as_ref());
        if let Some(table) = owner.and_then(|it| shared.table(&it.0).ok()).filter(|_| is_due) {
            engine.runtime().probe("sql: a migration outwaited the writers of a sequence's table");
            self.take(&[Claim::pass(Lock::table(table.storage_id()), LockMode::Exclusive)], false)
                .await?;
        }
        Ok(())
    }

    /// Writers come to wait for its rows with a lock on their table. So once keeping those out has closed a cycle,
    /// the next runs do that before they lock a row.
    pub(super) fn after_contested_tables<'c>(&self, claims: &'c [Claim]) -> Cow<'c, [Claim]> {
        let tables = &self.executor.work.locks.contested_tables[..];
        if tables.is_empty()
            || !claims.iter().any(|it| it.lock.is_of_row_or_key())
            || self.executor.engine.runtime().planted(Bug("MigrationRepeatsItsDeadlock"))
        {
            return claims.into();
        }
        self.executor.engine.runtime().probe("sql: a migration locked a table before its rows");
        [tables, claims].concat().into()
    }

    /// The same, before it only tries a row. It would come to wait for those tables in the same request.
    pub(super) async fn take_contested_tables(&mut self) -> Flow<()> {
        let tables = self.executor.work.locks.contested_tables.clone();
        if !tables.is_empty() {
            Box::pin(self.take(&tables, false)).await?;
        }
        Ok(())
    }

    /// Those that have closed a cycle in spite of the earlier ones come before them. So does a table whose rows have:
    /// their holders may be waiting for one of the earlier ones.
    pub(super) fn note_contested_tables(&mut self, claims: &[Claim]) {
        let tables = &mut self.executor.work.locks.contested_tables;
        let of_tables = claims
            .iter()
            .filter(|it| matches!(it.lock.kind, LockKind::Table | LockKind::Definition));
        let new = of_tables.filter_map(|it| {
            if it.modes.opposes(Modes::real(LockMode::RowExclusive)) {
                return Some(it.clone());
            }
            (it.modes.opposes(Modes::real(LockMode::Exclusive)) && !tables.is_empty())
                .then(|| Claim::real(it.lock.clone(), LockMode::Exclusive))
        });
        *tables = new.filter(|it| !tables.contains(it)).chain(tables.iter().cloned()).collect();
    }

    /// Whether another session has written or locked in the table, and is still open.
    pub(crate) async fn has_other_lockers(&mut self, table: &Table) -> Flow<bool> {
        let locker =
            self.executor.engine.locks().for_transaction(self.executor.work.locks.session());
        let pass = Claim::pass(Lock::table(table.storage_id()), LockMode::Exclusive);
        let outcome = locker.take(&[pass], Manner { only_tries: true, ..Manner::default() }).await;
        Ok(self.judge_outcome(outcome)?.is_none())
    }

    /// `LOCK`.
    pub(crate) async fn lock_tables(
        &mut self,
        tables: &[Arc<Table>],
        mode: LockMode,
        waits: bool,
    ) -> Flow<()> {
        let work = &*self.executor.work;
        let tables =
            &Vec::from_iter(tables.iter().map(|it| work.original_of(it).unwrap_or(it).clone()));
        let read =
            if mode == LockMode::AccessExclusive { self.with_readers(tables) } else { Vec::new() };
        if !read.is_empty() {
            self.have_readers_lock(&read).await?;
        }
        let mut taken = Taken::Before;
        for table in tables {
            taken = taken.max(self.lock_named_table(table, mode, waits).await?);
            // No notice finds a reader whose first answer is still on its way from a hub that has died.
            if mode == LockMode::AccessExclusive && self.executor.work.shares_trees_of(table) {
                self.executor.work.transaction.outwait_sharers_of(table.storage_id());
            }
        }
        let work = &mut *self.executor.work;
        if taken > Taken::Before && work.is_report() && !work.attempt.has_queried {
            // Its first query must see what the last holder has committed.
            work.tape.spending.note_progress();
            return Err(Stop::Retry(RetryCause::StaleSnapshot));
        }
        self.require_tables_as_named(tables).await?;
        if mode >= LockMode::Share {
            self.executor.holding().obey_lock_statements(tables, mode == LockMode::Share).await?;
        }
        if read.is_empty() { Ok(()) } else { self.require_no_readers(&read).await }
    }

    /// For tables that it has just locked. An earlier holder may have dropped or renamed one, or written it anew.
    async fn require_tables_as_named(&mut self, tables: &[Arc<Table>]) -> Flow<()> {
        let work = &*self.executor.work;
        if work.answers.is_replaying() || work.attempt.catalog.is_private {
            return Ok(());
        }
        let latest = self.executor.engine.current_catalog().await?;
        for table in tables {
            let now = latest.table(&table.name);
            if now.as_ref().is_ok_and(|it| it.storage_id() == table.storage_id()) {
                continue;
            } else if work.promise() != Promise::Snapshot || !work.attempt.has_queried {
                return Err(Stop::Retry(RetryCause::StaleSnapshot));
            }
            now?;
        }
        Ok(())
    }

    /// Those of the tables whose open readers this statement has yet to wait for.
    fn with_readers(&self, tables: &[Arc<Table>]) -> Vec<TreeId> {
        let (work, token) = (&*self.executor.work, self.executor.table_lock_token());
        let is_cleared = |tree| {
            work.answers.is_replaying()
                || work.locks.cleared.contains(&(work.attempt.statement, tree, token))
        };
        let shared = tables.iter().filter(|it| work.shares_trees_of(it));
        shared.map(|it| it.storage_id()).filter(|&tree| !is_cleared(tree)).collect()
    }

    /// For tables that it has locked and held. A reader that began unseen cannot be waited for any more.
    async fn require_no_readers(&mut self, trees: &[TreeId]) -> Flow<()> {
        let has_none = self.have_readers_lock(trees).await?;
        let (token, work) = (self.executor.table_lock_token(), &mut *self.executor.work);
        work.locks.notice = None;
        if !has_none {
            let error = error!(
                SERIALIZATION_FAILURE,
                "a transaction began to read the table while it was being locked"
            );
            return Err(Stop::Abort(Abort::Lost(error)));
        }
        work.locks.cleared.extend(trees.iter().map(|&tree| (work.attempt.statement, tree, token)));
        Ok(())
    }

    /// `ALTER TABLE` waits for that, and not for `ACCESS SHARE`. A report that has its snapshot, as `pg_dump` has by
    /// then, cannot see the change, and must not keep writers waiting behind it.
    fn must_lock_definition(&self, tree: TreeId) -> bool {
        let work = &*self.executor.work;
        let has_snapshot = work.attempt.has_queried && !work.is_read_committed();
        let is_report = work.attempt.configuration.is_read_only && has_snapshot;
        !is_report && !work.transaction.notes().keeps_definition_of(tree)
    }

    async fn lock_named_table(
        &mut self,
        table: &Table,
        mode: LockMode,
        waits: bool,
    ) -> Flow<Taken> {
        let Some(tree) = self.executor.work.tree_to_lock(table) else { return Ok(Taken::Before) };
        let (lock, statement) = (Lock::table(tree), self.executor.work.attempt.statement);
        let was_free = waits
            || !self.executor.work.answers.is_replaying()
            || self.executor.work.locks.choices.was_taken(statement, &lock);
        let mut taken = was_free.then_some(Taken::Before);
        if was_free && mode == LockMode::AccessShare && self.must_lock_definition(tree) {
            taken = Box::pin(self.lock_now(Lock::definition(tree), mode, waits)).await?;
        }
        if let Some(first) = taken {
            let second = Box::pin(self.lock_now(lock.clone(), mode, waits)).await?;
            taken = second.map(|it| it.max(first));
        }
        let Some(taken) = taken else {
            fail!(LOCK_NOT_AVAILABLE, "could not obtain lock on relation \"{}\"", table.name);
        };
        if !waits {
            self.executor.work.locks.choices.note_taken(statement, &lock);
        }
        Ok(taken)
    }
}
