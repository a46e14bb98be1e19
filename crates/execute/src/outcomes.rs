//! `pg_xact_status`: what has become of a transaction whose identifier its client was shown.
//!
//! No other transaction leaves a trace here. The rows have a tree of their own, which is made on first use.
//!
//! | key | value |
//! |---|---|
//! | `0` | the greatest identifier whose row has expired |
//! | an identifier, big-endian | a [`Row`] |
//!
//! # Invariants
//!
//! 1. **Only a row that says so makes an answer "committed" or "aborted",** and no such row changes. Without a row the answer is null.
//! 2. **A shown transaction that writes commits its row with its writes, and fails if that says "aborted",** or may have said so
//!    before it expired. So an asker's write and a late commit conflict, and one of them loses.
//! 3. **Its row is stored before the answers of its open transaction leave,** unless the disks are full.
//!
//! Whether a session lives decides only when an asker writes "aborted". A mistake in that would cost a 40001.

use std::sync::OnceLock;
use std::time::Duration;

use conclave_plan::catalog::require_finalized;
use conclave_plan::replication::{OUTCOMES_KEY, transact};
use conclave_plan::stop::{Abort, Flow, Stop, error, fail, not_serializable, not_serving};
use conclave_runtime::Bug;
use conclave_transaction::{Allowance, Cursor, Direction, Intent, Transaction, TreeId};
use conclave_types::codec;
use conclave_value::{Result, SqlState, Value};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::Engine;
use crate::activity::{Pid, is_in_transaction};
use crate::executor::Executor;
use crate::replay::tape::Showing;
use crate::work::Work;

const HORIZON_KEY: &[u8] = &[0];
const EXPIRED_AT_ONCE: usize = 256;
/// It outlasts the eviction of a silent instance, and the recovery of its pages.
const PATIENCE: Duration = Duration::from_secs(10);

/// An engine's part.
#[derive(Default)]
pub(crate) struct Outcomes(OnceLock<TreeId>);

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
struct Row {
    state: State,
    /// Its `now()`. That tells it from the other transactions of its session, and says when the row expires.
    began: i64,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
enum State {
    Open(Pid),
    Committed,
    Aborted,
}

fn key_of(id: i64) -> [u8; 8] {
    id.to_be_bytes()
}

fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Flow<T> {
    codec::decode(bytes)
        .map_err(|cause| error!(DATA_CORRUPTED, "a bad row of outcomes: {cause}").into())
}

async fn read<T: DeserializeOwned>(
    transaction: &mut Transaction,
    (tree, key): (TreeId, &[u8]),
    intent: Intent,
) -> Flow<Option<T>> {
    transaction.get(tree, key, intent).await?.map(decode).transpose()
}

async fn find_tree(engine: &Engine) -> Result<Option<TreeId>> {
    let known = &engine.outcomes().0;
    if let Some(&tree) = known.get() {
        return Ok(Some(tree));
    }
    let place = (TreeId::ROOT, OUTCOMES_KEY);
    let found = transact(engine.database(), |it| Box::pin(read(it, place, Intent::Read))).await?;
    Ok(found.map(|tree| *known.get_or_init(|| tree)))
}

async fn provide_tree(engine: &Engine) -> Result<TreeId> {
    loop {
        if let Some(tree) = find_tree(engine).await? {
            return Ok(tree);
        }
        let fresh = engine.database().create_tree_within(Allowance::Reserve).await;
        let fresh = fresh.map_err(|it| Stop::from(it).into_error())?;
        transact(engine.database(), |transaction| {
            let fresh = fresh.clone();
            Box::pin(async move {
                if transaction.get(TreeId::ROOT, OUTCOMES_KEY, Intent::Write).await?.is_none() {
                    transaction.attach_tree(&fresh)?;
                    transaction.put(TreeId::ROOT, OUTCOMES_KEY, &codec::encode(&fresh.id()))?;
                }
                Ok(())
            })
        })
        .await?;
    }
}

/// Writes the `row`, unless the outcome is settled. Returns the state after that.
async fn advance(transaction: &mut Transaction, tree: TreeId, id: i64, row: Row) -> Flow<State> {
    match read(transaction, (tree, &key_of(id)), Intent::Write).await? {
        Some(Row { state: State::Open(_), .. }) => {}
        Some(Row { state, .. }) => return Ok(state),
        None if read(transaction, (tree, HORIZON_KEY), Intent::Read).await? >= Some(id) => {
            return Ok(State::Aborted);
        }
        None => {}
    }
    transaction.put(tree, &key_of(id), &codec::encode(&row))?;
    Ok(row.state)
}

/// The same in a transaction of its own.
async fn store(engine: &Engine, id: i64, row: Row) -> Result<State> {
    let tree = provide_tree(engine).await?;
    transact(engine.database(), |it| Box::pin(advance(it, tree, id, row))).await
}

fn lose(error: conclave_value::SqlError) -> Stop {
    Stop::Abort(Abort::Lost(error))
}

fn unless_aborted(state: State, engine: &Engine) -> Flow<()> {
    if state != State::Aborted {
        return Ok(());
    }
    engine.runtime().probe("sql: a commit came after it was said to be aborted");
    Err(lose(not_serializable("pg_xact_status may have said that it was aborted.")))
}

/// The part of a commit with writes. For a bulk transaction, `transaction` is the one that commits it.
pub(crate) async fn record_commit(
    engine: &Engine,
    transaction: &mut Transaction,
    (id, began): (i64, i64),
) -> Flow<()> {
    let (tree, row) =
        (provide_tree(engine).await.map_err(lose)?, Row { state: State::Committed, began });
    let state = advance(transaction, tree, id, row).await?;
    if engine.runtime().planted(Bug("CommitIgnoresAbortedRow")) {
        return Ok(transaction.put(tree, &key_of(id), &codec::encode(&row))?);
    }
    unless_aborted(state, engine)
}

impl Work {
    /// Its identifier and its `now()`, if its client has been shown the former.
    #[inline]
    pub fn shown_identifier(&self) -> Option<(i64, i64)> {
        let draws = &self.tape.draws;
        draws.identifier().filter(|_| draws.showing() != Showing::No).zip(Some(self.context.now))
    }

    /// For a transaction that stays open, before its answers leave; or for one without writes, once it `has_committed`.
    pub async fn store_outcome(&mut self, engine: &Engine, has_committed: bool) -> Flow<()> {
        let is_stored = self.tape.draws.showing() == Showing::Stored;
        let Some((id, began)) = self.shown_identifier().filter(|_| has_committed || !is_stored)
        else {
            return Ok(());
        };
        let open = State::Open(Pid::of(self.locks.session().pid));
        let state = if has_committed { State::Committed } else { open };
        match store(engine, id, Row { state, began }).await {
            Err(error) if error.state == SqlState::DISK_FULL && !is_stored => return Ok(()),
            state => unless_aborted(state.map_err(lose)?, engine)?,
        }
        self.tape.draws.note_showing(Showing::Stored);
        Ok(())
    }
}

impl Executor<'_> {
    /// Must precede the commit or the confirmation of a shown transaction. Returns whether
    /// [`Work::store_outcome`] must follow that.
    pub async fn prepare_outcome(&mut self, shown: (i64, i64), commits: bool) -> Flow<bool> {
        if !commits {
            return self.work.store_outcome(self.engine, false).await.map(|()| false);
        } else if self.work.is_bulk_transaction_with_changes() {
            return Ok(false);
        } else if !self.work.transaction.has_writes() {
            // A write would have its reads validated. A hub cannot wait with its answer, and so declines.
            return self.identity().map(|_| true);
        }
        record_commit(self.engine, &mut self.work.transaction, shown).await.map(|()| false)
    }

    pub(crate) async fn transaction_status(&mut self, id: &Value) -> Flow<Value> {
        self.identity()?;
        require_finalized(self.work.transaction.level(), "pg_xact_status")?;
        let (engine, Some(id)) = (self.engine, id.as_int()) else { return Ok(Value::Null) };
        if let Some(status) = self.work.repeated_sight() {
            return Ok(status);
        }
        let state = match self.work.tape.draws.identifier() == Some(id) {
            true => Some(State::Open(Pid::default())),
            false => {
                let settling = Box::pin(engine.runtime().timeout(PATIENCE, settle(engine, id)));
                self.await_workers(settling).await?.map_err(|_| lose(not_serving()))??
            }
        };
        Ok(self.work.sight(state.map_or(Value::Null, |state| {
            Value::text(match state {
                State::Open(_) => "in progress",
                State::Committed => "committed",
                State::Aborted => "aborted",
            })
        })))
    }
}

/// Aborts the transaction, if it has not committed and its session has left it.
async fn settle(engine: &Engine, id: i64) -> Result<Option<State>> {
    let is_primary = engine.database().is_primary();
    let row = match find_tree(engine).await? {
        None => None,
        Some(tree) => {
            transact(engine.database(), |transaction| {
                Box::pin(async move { read(transaction, (tree, &key_of(id)), Intent::Read).await })
            })
            .await?
        }
    };
    match row {
        None if is_primary && id >= engine.slots()?.new_transaction_id().await? => {
            fail!(INVALID_PARAMETER_VALUE, "transaction ID {id} is in the future")
        }
        Some(Row { state: State::Open(pid), began })
            if is_primary
                && (engine.runtime().buggify("sql: take a live transaction for lost")
                    || !is_in_transaction(engine, pid, began).await) =>
        {
            if engine.runtime().planted(Bug("AbortIsNotStored")) {
                return Ok(Some(State::Aborted));
            }
            engine.runtime().probe("sql: settled the outcome of a lost transaction");
            settle_lost(engine, id, began).await
        }
        row => Ok(row.map(|it| it.state)),
    }
}

/// Its row may have been committed, and have expired, since it was read.
async fn settle_lost(engine: &Engine, id: i64, began: i64) -> Result<Option<State>> {
    let (tree, row) = (provide_tree(engine).await?, Row { state: State::Aborted, began });
    transact(engine.database(), |transaction| {
        Box::pin(async move {
            match transaction.get(tree, &key_of(id), Intent::Write).await? {
                Some(_) => advance(transaction, tree, id, row).await.map(Some),
                None => Ok(None),
            }
        })
    })
    .await
}

/// Deletes the rows of the earliest transactions, up to the first that began at `limit` or later.
pub async fn expire(engine: &Engine, limit: i64) -> Result<()> {
    let Some(tree) = find_tree(engine).await? else { return Ok(()) };
    while transact(engine.database(), |it| Box::pin(expire_some(it, tree, limit))).await? {}
    Ok(())
}

/// Returns whether there were any.
async fn expire_some(transaction: &mut Transaction, tree: TreeId, limit: i64) -> Flow<bool> {
    let horizon: i64 = read(transaction, (tree, HORIZON_KEY), Intent::Read).await?.unwrap_or(0);
    let mut cursor =
        Cursor::new(tree, &key_of(horizon + 1), None, Direction::Forward, Intent::Read);
    let mut last = None;
    for (key, value) in transaction.scan(&mut cursor, EXPIRED_AT_ONCE).await?.iter() {
        if decode::<Row>(value)?.began >= limit {
            break;
        }
        transaction.delete(tree, key)?;
        last = key.last_chunk().copied().map(i64::from_be_bytes);
    }
    last.map(|it| transaction.put(tree, HORIZON_KEY, &codec::encode(&it))).transpose()?;
    Ok(last.is_some())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn golden_bytes() {
        let rows = [State::Open(Pid(7)), State::Committed, State::Aborted]
            .map(|state| codec::encode(&Row { state, began: 3 }));
        assert_eq!(rows, [&[0, 14, 6][..], &[1, 6], &[2, 6]]);
        assert_eq!(key_of(258), [0, 0, 0, 0, 0, 0, 1, 2]);
        assert_eq!(OUTCOMES_KEY, b"\x0d\0o");
    }

    #[test]
    fn fuzz_rows() {
        conclave_simulator::fuzz_codec!(Row);
    }
}
