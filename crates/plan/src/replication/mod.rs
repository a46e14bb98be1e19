//! What the SQL layers and the feed say to each other: the changes that transactions log, and the uses of slots.

mod record;

use conclave_runtime::Watched;
use conclave_transaction::ExportedSnapshot;
use conclave_transaction::{Database, Transaction};
use conclave_value::keywords::quote_identifier;
use conclave_value::{Context, Lsn, Result, SqlError};
use futures::future::BoxFuture;
use futures::stream::BoxStream;

pub use self::record::{Action, Attribute, Record, Relation, SerialPlace};
use crate::protocol::User;
use crate::stop::{Flow, Stop};
use crate::stop::{error, unsupported};

/// The only output plugin.
pub const PLUGIN: &str = "pgoutput";

pub fn require_plugin(name: &str) -> Result<()> {
    if name != PLUGIN {
        unsupported!("the output plugin \"{name}\", or any but {PLUGIN},");
    }
    Ok(())
}

/// For a session that takes the name `application`, and has not been given `READ COMMITTED`. This refusal is the only
/// thing that depends on a client's name.
///
/// Debezium's incremental snapshot reads a chunk and writes a signal in one transaction, and counts on PostgreSQL's
/// default level. After any error there it skips the rest of the table and reports success, so no later error would be heard.
pub fn refuse_client_that_needs_read_committed(application: &str, user: &User) -> Result<()> {
    if application != "Debezium General" {
        return Ok(());
    }
    let role = quote_identifier(&user.name);
    Err(error!(OBJECT_NOT_IN_PREREQUISITE_STATE, "Debezium needs a role that has READ COMMITTED")
        .with_detail("At any other level its incremental snapshots skip rows of busy tables.")
        .with_hint(format!(
            "Give it a role of its own, and run ALTER ROLE {role} SET default_transaction_isolation = 'read committed'."
        )))
}

/// The replication slots of the cluster. The caller checks rights, and gives the `pid` of its session.
/// Each future may be dropped at any point. Those that change a slot only prepare that, and give a [`Decision`].
pub trait Slots: Send + Sync {
    fn list(&self) -> BoxFuture<'_, Result<Vec<SlotReport>>>;

    /// It is past all commits that were acknowledged before the call, if no bulk transaction holds the feed at that time.
    fn current_lsn(&self) -> BoxFuture<'_, Result<Lsn>>;

    /// The position from which a client that now copies the tables must read on: where its first attempt began. It is stored,
    /// since a later attempt's position would pass over the deletion of rows that an earlier one has shown.
    fn begin_copy(&self) -> BoxFuture<'_, Result<Lsn>>;

    /// [`Self::new_transaction_id`], if that needs no waiting.
    fn try_new_transaction_id(&self) -> Option<i64>;

    /// It is like no other, and above all that were given before the call, provided that the caller is still a member.
    /// So that must commit, or prove its membership afresh, before it shows the number.
    fn new_transaction_id(&self) -> BoxFuture<'_, Result<i64>>;

    fn create<'a>(
        &'a self,
        name: &'a str,
        pid: i32,
        is_temporary: bool,
        is_exported: bool,
    ) -> Preparing<'a, NewSlot>;

    fn remove<'a>(&'a self, name: &'a str, pid: i32) -> Preparing<'a, ()>;

    /// Returns how far it has then been confirmed.
    fn advance<'a>(&'a self, name: &'a str, pid: i32, target: Lsn) -> Preparing<'a, Lsn>;

    fn start<'a>(
        &'a self,
        name: &'a str,
        pid: i32,
        options: FeedOptions,
    ) -> BoxFuture<'a, Result<Transmission>>;
}

/// The step by which a change of a slot takes effect. Like a commit it ends by itself, and is not to be interrupted,
/// since only it can tell the outcome. Any error but 08007 means that the slot is as it was.
pub type Decision<'a, T> = BoxFuture<'a, Result<T>>;

/// It has no effect on the slot, whether it ends, fails or is dropped.
pub type Preparing<'a, T> = BoxFuture<'a, Result<Decision<'a, T>>>;

/// For an `error` that has come when a slot may have changed already.
pub fn in_doubt(error: SqlError) -> SqlError {
    error!(TRANSACTION_RESOLUTION_UNKNOWN, "the replication slot may have been changed")
        .with_detail(error.to_string())
        .with_hint("Look at pg_replication_slots.")
}

/// A row of `pg_replication_slots`. A slot has one only between the commits that make and drop it.
pub struct SlotReport {
    pub name: String,
    pub is_temporary: bool,
    pub active_pid: Option<i32>,
    /// From where the stream is kept for it.
    pub restart: Lsn,
    pub confirmed: Lsn,
    pub is_lost: bool,
}

pub struct NewSlot {
    /// The snapshot shows just the commits before this, and the slot gives just those after it.
    pub start: Lsn,
    pub snapshot: ExportedSnapshot,
    /// A temporary slot lasts while this does.
    pub tenure: Option<Box<dyn Send + Sync>>,
}

#[derive(Default)]
pub struct FeedOptions {
    /// Transactions that commit before this are not sent.
    pub from: Lsn,
    pub publications: Vec<String>,
    /// As it is when the client asks.
    pub catalog: std::sync::Arc<crate::catalog::Catalog>,
    pub is_binary: bool,
    pub wants_messages: bool,
    pub context: Context,
}

/// A slot that is being read. Dropping it frees the slot.
pub struct Transmission {
    pub chunks: BoxStream<'static, Result<Chunk>>,
    /// How far the client says that it has stored the transactions.
    pub confirmed: Watched<Lsn>,
    /// Once the chunks have been dropped and the slot is free: how far it is confirmed.
    pub ended: BoxFuture<'static, Result<Lsn>>,
}

pub struct Chunk {
    /// Whole `CopyData` messages.
    pub bytes: Vec<u8>,
    /// All transactions before this end in it, or in an earlier one.
    pub through: Lsn,
}

impl Transmission {
    pub async fn finish(self) -> Result<Lsn> {
        drop(self.chunks);
        self.ended.await
    }
}

/// The row of the root tree that names the tree of transactions' outcomes.
pub const OUTCOMES_KEY: &[u8] = &[13, 0, b'o'];

/// Runs and commits a transaction of the system's own, as often as it conflicts.
pub async fn transact<T>(
    database: &Database,
    attempt: impl for<'t> Fn(&'t mut Transaction) -> BoxFuture<'t, Flow<T>>,
) -> Result<T> {
    let mut transaction = database.begin_for_system();
    let run = async {
        loop {
            // An error too may rest on reads that do not stand.
            let outcome = match attempt(&mut transaction).await {
                outcome @ (Ok(_) | Err(Stop::Error(_))) => {
                    transaction.commit().await.map_err(Stop::from).and(outcome)
                }
                outcome => outcome,
            };
            match outcome {
                Err(stop) if stop.is_conflict() => transaction.restart().await?,
                outcome => return outcome,
            }
        }
    };
    run.await.map_err(Stop::into_error)
}

/// The functions that concern the feed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize)]
pub enum FeedFunction {
    CurrentLsn,
    TransactionId,
    CreateSlot,
    DropSlot,
    AdvanceSlot,
    TransactionStatus,
}
