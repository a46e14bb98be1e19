//! Keeps writers out of a table while it is read whole.
//!
//! A hold is an entry of the catalog, committed by a transaction of its own. Committing it raises
//! the schema version, so every writer that has not seen it fails its check and sees it next time;
//! and writers that see it wait. From then on the table stands still, and can be read at any size
//! with nothing to check afterwards. A hold is void once its instance is no longer a member,
//! because that instance can never commit what it built.

use std::sync::Arc;
use std::time::Duration;

use conclave_profile::Wait;
use conclave_transaction::{Error, Transaction, TreeId};

use super::Executor;
use crate::Engine;
use crate::activity::Blockage;
use crate::catalog::{Catalog, Hold, Object, ObjectKey, Table, write_change};
use crate::stop::{Flow, Stop, error, fail};

const POLL_INTERVAL_MAX: Duration = Duration::from_millis(250);

/// The holds that one transaction has asked for. They are removed when this is dropped.
pub(super) struct Holds {
    engine: Engine,
    token: u64,
}

impl Drop for Holds {
    fn drop(&mut self) {
        let (engine, token) = (self.engine.clone(), self.token);
        self.engine.runtime().spawn(async move {
            let (database, me) = (engine.database(), engine.database().me());
            let release = |catalog: &Catalog| {
                removal(catalog, |hold| hold.member == me && hold.token == token)
            };
            while change_holds(&engine, release).await.is_err()
                && database.is_member(me).await == Ok(true)
            {
                engine.runtime().sleep(POLL_INTERVAL_MAX).await;
            }
        });
    }
}

type HoldChanges = Vec<(TreeId, Option<Hold>)>;

fn removal(catalog: &Catalog, is_void: impl Fn(&Hold) -> bool) -> HoldChanges {
    catalog.holds().filter(|hold| is_void(hold)).map(|hold| (hold.tree, None)).collect()
}

/// Commits the changes that `decide` makes for the current catalog.
async fn change_holds(engine: &Engine, decide: impl Fn(&Catalog) -> HoldChanges) -> Flow<()> {
    async fn attempt(
        engine: &Engine,
        transaction: &mut Transaction,
        decide: &impl Fn(&Catalog) -> HoldChanges,
    ) -> Flow<()> {
        let mut catalog = engine.read_catalog(transaction).await?;
        for (tree, hold) in decide(&catalog) {
            let (key, object) = (ObjectKey::Hold(tree), hold.map(Object::Hold));
            catalog = write_change(transaction, &catalog, key, object).await?.into();
        }
        // Whatever became of the hold, the transaction that wants it has had no effect.
        Ok(transaction
            .commit()
            .await
            .map_err(|error| if error == Error::Unknown { Error::Unavailable } else { error })?)
    }
    let mut transaction = engine.database().begin();
    loop {
        match attempt(engine, &mut transaction, &decide).await {
            Err(Stop::Conflict) => transaction.restart().await?,
            other => return other,
        }
    }
}

impl Executor<'_> {
    fn is_mine(&self, hold: Hold) -> bool {
        let holds = self.work.tape.holds.as_ref();
        holds.is_some_and(|holds| {
            holds.token == hold.token && self.engine.database().me() == hold.member
        })
    }

    /// Whether no other transaction can change the table.
    pub fn is_held(&self, table: &Table) -> bool {
        self.work.is_fresh(table.tree)
            || self.catalog().hold_on(table.tree).is_some_and(|hold| self.is_mine(hold))
    }

    /// Whether the table's trees are all there is to it, and stay as they are.
    pub fn is_still(&self, table: &Table) -> bool {
        self.is_held(table) && !self.work.written.contains(&table.tree)
    }

    pub(crate) fn refuse_if_read_only(&self, what: &str) -> Flow<()> {
        if self.work.configuration.is_read_only {
            fail!(READ_ONLY_SQL_TRANSACTION, "cannot execute {what} in a read-only transaction");
        }
        Ok(())
    }

    /// Must precede any change of the table's rows or definition.
    pub(crate) async fn await_access(&mut self, table: &Table) -> Flow<()> {
        self.work.expect_writes();
        match self.catalog().hold_on(table.tree) {
            Some(hold) if !self.is_mine(hold) => Box::pin(self.wait_out(hold)).await,
            _ => Ok(()),
        }
    }

    /// Waits until the hold is gone. That changes the schema version, so it ends in a conflict.
    async fn wait_out(&mut self, hold: Hold) -> Flow<()> {
        let _blocked = self.identity()?.deadline.behind_another();
        let _shown = self.identity()?.activity.wait(Blockage::Table(hold.token));
        let (engine, runtime) = (self.engine, self.engine.runtime());
        runtime.probe("sql: waited for a held table");
        self.work.transaction.confirm().await?;
        let _waiting = self.work.transaction.stopwatch().wait(Wait::HeldTable);
        // Of two holders that wait for each other, the one with the greater token gives way.
        let may_deadlock =
            self.work.tape.holds.as_ref().is_some_and(|holds| holds.token > hold.token);
        let (started, deadline) = (runtime.now(), self.lock_deadline());
        while engine.current_catalog().await?.hold_on(hold.tree) == Some(hold) {
            if !engine.database().is_member(hold.member).await? {
                runtime.probe("sql: removed the hold of a dead instance");
                change_holds(engine, |catalog| {
                    removal(catalog, |other| other.member == hold.member)
                })
                .await?;
                break;
            }
            let waited = runtime.now().duration_since(started);
            if may_deadlock && waited > engine.settings().deadlock_timeout {
                return Err(Stop::Lost(error!(DEADLOCK_DETECTED, "deadlock detected")));
            }
            if waited > engine.settings().hold_wait_limit
                || deadline.is_some_and(|at| runtime.now() >= at)
            {
                return Err(self.lock_timeout());
            }
            self.sleep((waited / 4).clamp(Duration::from_millis(1), POLL_INTERVAL_MAX)).await?;
        }
        Err(Stop::Conflict)
    }

    /// Keeps other writers out of the tables. The first time, that ends in a conflict.
    pub async fn hold(&mut self, tables: &[Arc<Table>]) -> Flow<()> {
        self.identity()?;
        let mut trees = Vec::new();
        for table in tables {
            self.await_access(table).await?;
            trees.extend(
                (!self.is_held(table) && !trees.contains(&table.tree)).then_some(table.tree),
            );
        }
        if trees.is_empty() {
            return Ok(());
        }
        // This lets go of the page that the other transaction is about to change.
        self.work.transaction.confirm().await?;
        let (engine, member) = (self.engine, self.engine.database().me());
        let new = || Holds { engine: engine.clone(), token: engine.runtime().random() };
        let token = self.work.tape.holds.get_or_insert_with(new).token;
        self.identity()?.activity.note_hold(token);
        let all_or_none = |catalog: &Catalog| match trees
            .iter()
            .all(|&tree| catalog.hold_on(tree).is_none())
        {
            true => trees.iter().map(|&tree| (tree, Some(Hold { tree, member, token }))).collect(),
            false => Vec::new(),
        };
        change_holds(engine, all_or_none).await?;
        Err(Stop::Conflict)
    }
}
