//! The feed as SQL sees it: who may use it, its functions, `pg_replication_slots`, and imported snapshots.

use std::sync::OnceLock;

use conclave_plan::catalog::{Catalog, Object, Rights};
use conclave_plan::plan::Plan;
use conclave_plan::replication::{FeedFunction, Preparing, Slots, require_plugin};
use conclave_plan::stop::{Flow, RetryCause, Stop, error, fail, not_serving};
use conclave_plan::system::{Rows, add};
use conclave_runtime::Bug;
use conclave_value::{Lsn, Result, SqlError, Value};

use crate::Engine;
use crate::executor::Executor;
use crate::large::feed_order::outwait_feed_holds;
use crate::replay::outside::Grounds;
use crate::work::Work;

/// An engine's part.
#[derive(Default)]
pub(crate) struct Feed {
    slots: OnceLock<Box<dyn Slots>>,
}

/// What a transaction has asked, which may show that it is about to copy the tables.
#[derive(Default)]
pub(crate) struct Calls {
    /// The first statements that have asked for the feed's position, and for the identifier.
    position_asked_in: Option<u32>,
    identifier_asked_in: Option<u32>,
    has_used_a_table: bool,
}

fn lacks_right() -> SqlError {
    error!(INSUFFICIENT_PRIVILEGE, "must be superuser or replication role to use replication slots")
}

impl Engine {
    /// May be called once. The slots must not keep the engine.
    pub fn set_slots(&self, slots: Box<dyn Slots>) {
        assert!(self.feed().slots.set(slots).is_ok(), "an engine has one set of slots");
    }

    pub fn slots(&self) -> Result<&dyn Slots> {
        self.feed().slots.get().map(Box::as_ref).ok_or_else(not_serving)
    }

    /// Fails unless this handle's role may read the feed at some instant during the call.
    pub async fn admit_to_feed(&self) -> Result<()> {
        let catalog = self.serving(self.current_catalog()).await?;
        may_read_feed(&catalog, self.role()).then_some(()).ok_or_else(lacks_right)
    }
}

/// The administrator has no `role`.
fn may_read_feed(catalog: &Catalog, role: Option<u32>) -> bool {
    role.is_none_or(|oid| matches!(catalog.owner_of(oid), Some(Object::Role(it)) if it.is_superuser || it.can_replicate))
}

/// The transaction's identifier, unless that takes a wait. All its attempts have the same, wherever they run.
pub(crate) fn try_transaction_id(executor: &mut Executor<'_>) -> Flow<Option<Value>> {
    executor.session()?;
    let work = &mut *executor.work;
    work.tape.feed_calls.identifier_asked_in.get_or_insert(work.attempt.statement);
    let id = match work.tape.draws.identifier() {
        None => executor.engine.slots()?.try_new_transaction_id(),
        known => known,
    };
    Ok(id.map(|id| keep_transaction_id(work, id)))
}

fn keep_transaction_id(work: &mut Work, id: i64) -> Value {
    // This instance must still be a member. Each answer of an open transaction proves that, and its earlier reads may have aged.
    if !work.request.is_interactive {
        work.transaction.rely_on_reads();
    }
    work.tape.draws.keep_identifier(id);
    Value::Int(id)
}

pub(crate) async fn call(
    executor: &mut Executor<'_>,
    function: FeedFunction,
    arguments: &[Value],
) -> Flow<Value> {
    let (engine, statement) = (executor.engine, executor.work.attempt.statement);
    match function {
        FeedFunction::TransactionId => {
            if let Some(id) = try_transaction_id(executor)? {
                return Ok(id);
            }
            executor.work.transaction.confirm_midway().await?;
            let id = engine.slots()?.new_transaction_id();
            let id = match executor.is_forwarded() {
                true => id.await?,
                false => executor.await_workers(id).await??,
            };
            Ok(keep_transaction_id(executor.work, id))
        }
        FeedFunction::TransactionStatus => {
            Box::pin(executor.transaction_status(&arguments[0])).await
        }
        FeedFunction::CurrentLsn => {
            executor.identity()?;
            executor.work.transaction.confirm_midway().await?;
            executor.work.tape.feed_calls.position_asked_in.get_or_insert(statement);
            // Any place that a replay has taken in the feed is later than the first run's answer.
            if let Some(position) = executor.work.repeated_sight() {
                return Ok(position);
            }
            executor.work.give_up_place_in_feed();
            let position = match is_beginning_a_copy(executor) {
                true => engine.slots()?.begin_copy(),
                false => engine.slots()?.current_lsn(),
            };
            // A bulk transaction that holds the feed moves up what has been committed, and may take a position below the answer.
            let is_hasty = engine.runtime().planted(Bug("LargeWorkOutwaitsNoHold"))
                && executor.work.is_bulk_transaction();
            let settled = async {
                if is_hasty {
                    return Ok(position.await?);
                }
                outwait_feed_holds(engine).await?;
                let position = position.await?;
                outwait_feed_holds(engine).await?;
                Flow::Ok(position)
            };
            let position = executor.await_workers(Box::pin(settled)).await??;
            Ok(executor.work.sight(position.value()))
        }
        _ => change_slot_once(executor, function, arguments).await,
    }
}

/// Whether the position that is being asked for is the one from which the client will read its slot, after it has copied
/// the tables. No command of PostgreSQL says that. The sign is the one that Debezium gives: a transaction that has written
/// nothing asks for the position, for its identifier and for the position again, in a statement each. Its role must have
/// been set up for such a client too, with the right to the feed and with `READ COMMITTED`.
fn is_beginning_a_copy(executor: &Executor<'_>) -> bool {
    let (work, rights) = (&*executor.work, executor.rights());
    let calls = &work.tape.feed_calls;
    let has_asked_in_turn = (calls.position_asked_in.zip(calls.identifier_asked_in))
        .is_some_and(|(position, id)| position < id && id < work.attempt.statement);
    has_asked_in_turn
        && work.request.is_interactive
        && !work.answers.is_replaying()
        && !work.transaction.has_writes()
        && work.attempt.configuration.may_read_committed()
        && !matches!(rights, Rights::None)
        && may_read_feed(&executor.engine.latest_catalog(), rights.role().map(|it| it.oid))
}

async fn change_slot_once(
    executor: &mut Executor<'_>,
    function: FeedFunction,
    arguments: &[Value],
) -> Flow<Value> {
    executor.identity()?;
    let call = executor.work.call_of(&(function, arguments));
    if let Some(result) = executor.work.repeat_deed(&call)? {
        return Ok(result);
    }
    let grounds = executor.ground().await?;
    match executor.rights() {
        Rights::None => return Err(lacks_right().into()),
        rights => {
            executor.engine.clone().for_role(rights.role().map(|it| it.oid)).admit_to_feed().await?
        }
    }
    let (slots, pid) = (executor.engine.slots()?, executor.identity()?.pid().0);
    let name = arguments[0].as_str().unwrap_or_default();
    let row = |lsn: Lsn| Value::list([Value::list([Value::text(name), lsn.value()])]);
    let result = match (function, arguments) {
        (FeedFunction::CreateSlot, [_, Value::Text(plugin)]) => {
            require_plugin(plugin)?;
            row(decide(executor, grounds, slots.create(name, pid, false, false)).await?.start)
        }
        (FeedFunction::AdvanceSlot, [_, Value::Labeled(target)]) => {
            row(decide(executor, grounds, slots.advance(name, pid, Lsn::of(target))).await?)
        }
        (FeedFunction::DropSlot, _) => {
            decide(executor, grounds, slots.remove(name, pid)).await?;
            Value::text("")
        }
        _ => fail!(INTERNAL_ERROR, "the arguments of {function:?} have other types"),
    };
    Ok(executor.work.record_deed(call, result))
}

/// Carries out a change of a slot. Only its preparation can be interrupted.
async fn decide<T>(
    executor: &mut Executor<'_>,
    grounds: Grounds,
    change: Preparing<'_, T>,
) -> Flow<T> {
    let decision = executor.await_workers(change).await??;
    executor.work.begin_outside_effect(grounds);
    Ok(decision.await?)
}

pub(crate) async fn list_slots(executor: &mut Executor<'_>, rows: &mut Rows<'_>) -> Flow<()> {
    executor.identity()?;
    let Some(slots) = executor.engine.feed().slots.get() else { return Ok(()) };
    executor.work.transaction.confirm_midway().await?;
    for slot in slots.list().await? {
        add!(rows,
            slot_name: slot.name, database: executor.catalog().database_name(), temporary: slot.is_temporary,
            active: slot.active_pid.is_some(), active_pid: slot.active_pid,
            restart_lsn: (!slot.is_lost).then(|| slot.restart.value()),
            confirmed_flush_lsn: slot.confirmed.value(),
            wal_status: if slot.is_lost { "lost" } else { "reserved" },
        );
    }
    Ok(())
}

impl Work {
    /// Must precede each statement. Whoever asks for the feed's position and an identifier, and then begins by scanning a
    /// published table, is copying the tables. Its snapshot must come after that position, and before any rows are shown.
    #[inline]
    pub fn prepare_for_copy(&mut self, plan: &Plan) -> Flow<()> {
        let (calls, uses) = (&mut self.tape.feed_calls, &plan.uses);
        let is_first =
            !uses.tables.is_empty() && !std::mem::replace(&mut calls.has_used_a_table, true);
        let is_copy = is_first
            && calls.position_asked_in.is_some()
            && self.tape.draws.identifier().is_some()
            && matches!(&uses.tables[..], [table] if table.is_published())
            && uses.scans
            && plan.is_plain_query()
            && self.request.is_interactive
            && self.history.is_replayable
            && !self.history.expects_writes
            && !self.transaction.has_writes();
        if !is_copy
            || self.will_read_snapshot()
            || self.has_asked_for_one_snapshot()
            || self.is_read_committed()
        {
            return Ok(());
        }
        Err(Stop::Retry(RetryCause::NeedsSnapshot))
    }

    /// `SET TRANSACTION SNAPSHOT`.
    pub async fn import_snapshot(&mut self, name: &str) -> Flow<()> {
        if self.attempt.has_queried || self.transaction.has_set_savepoints() {
            fail!(
                ACTIVE_SQL_TRANSACTION,
                "SET TRANSACTION SNAPSHOT must be called before any query"
            );
        } else if !self.attempt.isolation.or_serializable().has_one_snapshot()
            || self.is_read_committed()
        {
            fail!(
                FEATURE_NOT_SUPPORTED,
                "a snapshot-importing transaction must have isolation level SERIALIZABLE or REPEATABLE READ"
            );
        }
        self.attempt.has_queried = true;
        if self.transaction.has_imported_snapshot() {
            return Ok(());
        } else if !self.transaction.import_snapshot(name).await? {
            fail!(INVALID_PARAMETER_VALUE, "invalid snapshot identifier: \"{name}\"");
        }
        self.history.has_asked_for_snapshot = true;
        // A run that has read the catalog has done so outside the snapshot.
        if self.has_read() { Err(Stop::Retry(RetryCause::NeedsSnapshot)) } else { Ok(()) }
    }
}
