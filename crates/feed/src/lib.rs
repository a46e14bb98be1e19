//! The feed: replication slots, and the changes of published tables in PostgreSQL's format `pgoutput`.
//!
//! A transaction logs what it does to published tables, and the change stream carries that with its commit. A *slot*
//! is a reader of the stream, and a row that says how far its client has come. Any member can serve it.
//!
//! | module | idea |
//! |---|---|
//! | `slot`, `tenure` | a slot's rows, and the one session that may use them |
//! | `source` | the stream's commits, each at its position |
//! | `order` | a bulk transaction, which comes before its commit in the serial order |
//! | `create` | finding a position that is also a snapshot |
//! | `decode`, `pgoutput` | from change logs to messages |
//! | `selection` | which publications a client's names mean at each position |
//! | `send` | reading a slot, and moving it on |
//! | `starts` | the positions from which a slot's client may start |
//! | `positions`, `identifiers` | numbers that must go on rising in another history, or after all members have died |
//!
//! # Invariants
//!
//! 1. **A change has one position, for every slot and on every member.** It counts the bytes of the change logs before it.
//!    Conflicting transactions come in their serial order. That is the stream's, but for a bulk transaction. (`source`, `order`)
//! 2. **A slot's snapshot shows just the transactions before its start.** (`create`)
//! 3. **A slot moves only past what its client has confirmed.** Its row is durable before the stream lets go, and has
//!    the tables' definitions at the very place from which it would be read again. (`send`)
//! 4. **One session uses a slot at a time.** Its row names that session, and each change of the row checks so. (`tenure`)
//! 5. **Nothing is passed over in silence.** A slot that the stream has broken or does not know is *lost* for good. Damage,
//!    or a commit that wrote a published table and logged nothing, is an error that names its place. So is a change from a time
//!    when a publication that is asked for did not exist. (`source`, `decode`, `selection`)
//! 6. **Memory is bounded** by a few segments and the largest row, however large a transaction is.
//! 7. **A copy's slots begin above the positions of the database that it was copied from,** whatever the clocks say. (`positions`)
//!    No commit is passed over for a position that lies beyond the end, or that the stream has leapt over. (`send`)
//! 8. **A transaction's identifier is above all that its history has given,** whatever the clocks say.
//!    With right clocks it is also above those that a restore or a promotion has left out. (`identifiers`)
//! 9. **One commit makes or drops a slot, and the client is told the outcome of that,** whatever befalls the other steps. (`create`, `tenure`)
//! 10. **A client starts only from a position that this history can have given it.** (`starts`, `send`)
//! 11. **A copy that is begun again reads on from where its first attempt began.** (`starts`)

#![recursion_limit = "256"] // A transaction's future nests those of all the layers below.

mod create;
mod decode;
mod identifiers;
mod order;
mod pgoutput;
mod positions;
mod selection;
mod send;
mod slot;
mod source;
mod starts;
mod tenure;

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use conclave_plan::replication::{
    FeedOptions, NewSlot, Preparing, SlotReport, Slots, Transmission,
};
use conclave_plan::stop::{error, not_serving};
use conclave_runtime::Runtime;
use conclave_sequences::Sequences;
use conclave_stream::{Error, Kind, Order, Reach, Request, Stream, Survey};
use conclave_transaction::Database;
use conclave_types::codec;
use conclave_value::{Lsn, Result, SqlError};
use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use serde::de::DeserializeOwned;

use crate::identifiers::Identifiers;
use crate::tenure::Tenure;

const RETRY_PAUSE: Duration = Duration::from_millis(50);
/// For how long the stream is asked again. It outlasts a change of the control node.
const STREAM_PATIENCE: Duration = Duration::from_secs(30);

/// One incarnation's handle on the slots. Cheap to clone.
#[derive(Clone)]
pub struct Feed {
    database: Database,
    stream: Stream,
    /// Those of this member's sessions, by name.
    temporary_slots: Arc<Mutex<BTreeMap<String, Weak<Tenure>>>>,
    identifiers: Arc<Identifiers>,
}

impl Feed {
    pub fn start(database: &Database, stream: &Stream, sequences: &Sequences) -> Self {
        let feed = Self {
            database: database.clone(),
            stream: stream.clone(),
            temporary_slots: Arc::default(),
            identifiers: Arc::new(Identifiers::new(sequences)),
        };
        feed.serve_identifiers();
        database.runtime().spawn(feed.clone().keep_sweeping());
        feed
    }

    fn runtime(&self) -> &Runtime {
        self.database.runtime()
    }

    /// Asks the stream on behalf of a slot.
    async fn ask(&self, slot: &str, request: Request) -> Result<Bytes> {
        self.insist(slot, || self.stream.answer(request.clone())).await
    }

    async fn insist<T, F>(&self, slot: &str, attempt: impl Fn() -> F) -> Result<T>
    where
        F: Future<Output = conclave_stream::Result<T>>,
    {
        let deadline = self.runtime().now() + STREAM_PATIENCE;
        loop {
            match attempt().await {
                Ok(answer) => return Ok(answer),
                Err(Error::Broken(why)) => return Err(lost(slot, why)),
                Err(Error::Refused(why)) => {
                    return Err(error!(
                        CONFIGURATION_LIMIT_EXCEEDED,
                        "replication slot \"{slot}\" is refused, as {why}"
                    ));
                }
                Err(Error::ForNow(why)) if self.runtime().now() > deadline => {
                    return Err(not_serving().with_detail(why));
                }
                Err(Error::ForNow(_)) => self.runtime().sleep(RETRY_PAUSE).await,
            }
        }
    }

    async fn order<T: DeserializeOwned>(&self, slot: &str, order: Order) -> Result<T> {
        Ok(codec::decode(&self.ask(slot, Request::Order(order)).await?)
            .expect("members speak one protocol"))
    }

    async fn survey(&self, reach: Reach) -> Result<Survey> {
        self.order("", Order::Survey(reach)).await
    }

    async fn reports(&self) -> Result<Vec<SlotReport>> {
        let mut slots = self.all_slots().await?;
        slots.retain(|(_, slot)| !self.is_abandoned(slot));
        if slots.is_empty() {
            return Ok(Vec::new());
        }
        let readers = self.survey(Reach::AsItIs).await?.status.readers;
        let report = |(name, slot): (String, slot::Slot)| {
            let progress = slot.progress?;
            Some(SlotReport {
                is_temporary: !slot.is_lasting,
                active_pid: self.user_of(&slot).map(|it| it.pid),
                restart: progress.restart,
                confirmed: progress.confirmed,
                is_lost: readers.get(&Kind::Slot.reader(&name)).is_none_or(|it| it.is_broken),
                name,
            })
        };
        Ok(slots.into_iter().filter_map(report).collect())
    }
}

fn lost(slot: &str, why: impl std::fmt::Display) -> SqlError {
    error!(OBJECT_NOT_IN_PREREQUISITE_STATE, "replication slot \"{slot}\" is lost, as {why}")
        .with_hint("Drop the slot, and begin again from a new snapshot.")
}

impl Slots for Feed {
    fn list(&self) -> BoxFuture<'_, Result<Vec<SlotReport>>> {
        Box::pin(self.reports())
    }

    fn current_lsn(&self) -> BoxFuture<'_, Result<Lsn>> {
        Box::pin(async { Ok(Lsn(self.survey(Reach::Acknowledged).await?.offset)) })
    }

    fn begin_copy(&self) -> BoxFuture<'_, Result<Lsn>> {
        Box::pin(self.place_copy())
    }

    fn try_new_transaction_id(&self) -> Option<i64> {
        self.try_new_identifier()
    }

    fn new_transaction_id(&self) -> BoxFuture<'_, Result<i64>> {
        Box::pin(self.new_identifier())
    }

    fn create<'a>(
        &'a self,
        name: &'a str,
        pid: i32,
        is_temporary: bool,
        is_exported: bool,
    ) -> Preparing<'a, NewSlot> {
        Box::pin(create::create(self, (name, pid), is_temporary, is_exported))
    }

    fn remove<'a>(&'a self, name: &'a str, pid: i32) -> Preparing<'a, ()> {
        Box::pin(async move {
            let tenure = Tenure::take(self, name, pid).await?;
            Ok(async move { tenure.remove().await }.boxed())
        })
    }

    fn advance<'a>(&'a self, name: &'a str, pid: i32, target: Lsn) -> Preparing<'a, Lsn> {
        Box::pin(send::advance(self, name, pid, target))
    }

    fn start<'a>(
        &'a self,
        name: &'a str,
        pid: i32,
        options: FeedOptions,
    ) -> BoxFuture<'a, Result<Transmission>> {
        Box::pin(send::start(self, (name, pid), options, None))
    }
}
