//! Replies to forwarded transactions, while they wait for the log or for the vote disks.
//!
//! On a hub, thousands wait at a time. If each kept its whole transaction, with a timer, the next
//! would always begin in memory that the processor has long forgotten. So the transaction ends when
//! it is validated, and leaves only its reply here.

use std::sync::Arc;
use std::time::Duration;

use conclave_profile::Stopwatch;
use conclave_runtime::Bug;
use conclave_transaction::{Commit, Database, Error, Validated};
use parking_lot::Mutex;
use smallvec::SmallVec;
use tokio::sync::{Notify, oneshot};

use super::{Forwarder, RequestId};

/// The longest that readers are left to pile up while the vote disks are asked for earlier ones.
/// Any longer, and between machines they would wait for three round trips, the earlier two in vain.
const LONGEST_BATCHING: Duration = Duration::from_millis(1);

pub(crate) struct Replies {
    database: Database,
    forwarder: Arc<Forwarder>,
    /// Nearly in the order of their records. The origin bounds their wait.
    pub of_commits: Debts<Commit>,
    pub of_reads: Debts<Validated>,
}

/// It needs no limit of its own: each entry stands for a client connection that is waiting.
#[repr(align(64))]
pub(crate) struct Debts<T> {
    owed: Mutex<Vec<Owed<T>>>,
    arrival: Notify,
}

struct Owed<T> {
    outcome: T,
    id: RequestId,
    reply: SmallVec<[u8; 64]>,
    stopwatch: Stopwatch,
}

impl<T> Default for Debts<T> {
    fn default() -> Self {
        Self { owed: Mutex::default(), arrival: Notify::new() }
    }
}

impl<T> Debts<T> {
    pub fn owe(&self, outcome: T, id: RequestId, reply: &[u8], stopwatch: Stopwatch) {
        let entry = Owed { outcome, id, reply: SmallVec::from_slice(reply), stopwatch };
        let mut owed = self.owed.lock();
        owed.push(entry);
        let is_first = owed.len() == 1;
        drop(owed);
        if is_first {
            self.arrival.notify_one();
        }
    }

    /// Waits until some are owed, and exchanges them for `batch`, which is empty.
    async fn take(&self, batch: &mut Vec<Owed<T>>) {
        self.arrival.notified().await;
        std::mem::swap(batch, &mut *self.owed.lock());
    }
}

impl Replies {
    pub fn start(database: &Database, forwarder: &Arc<Forwarder>) -> Arc<Self> {
        let replies = Arc::new(Self {
            database: database.clone(),
            forwarder: forwarder.clone(),
            of_commits: Debts::default(),
            of_reads: Debts::default(),
        });
        database.runtime().spawn(replies.clone().reply_to_commits());
        database.runtime().spawn(replies.clone().reply_to_reads());
        replies
    }

    async fn reply_to_commits(self: Arc<Self>) {
        let mut batch = Vec::new();
        loop {
            self.of_commits.take(&mut batch).await;
            for Owed { outcome, id, reply, stopwatch } in batch.drain(..) {
                // Otherwise this hub is evicted, and the origin will look in its log.
                if self.database.committer().release(outcome).await.is_ok() {
                    self.forwarder.send_reply(id, &reply);
                }
                drop(stopwatch);
            }
        }
    }

    async fn reply_to_reads(self: Arc<Self>) {
        loop {
            let mut batch = Vec::new();
            self.of_reads.take(&mut batch).await;
            let (asking, asked) = oneshot::channel();
            self.database.runtime().spawn(self.clone().reply_to_batch_of_reads(batch, asking));
            let _ = self.database.runtime().timeout(LONGEST_BATCHING, asked).await;
        }
    }

    /// `asking` is dropped once the vote disks have answered.
    async fn reply_to_batch_of_reads(
        self: Arc<Self>,
        mut batch: Vec<Owed<Validated>>,
        asking: oneshot::Sender<()>,
    ) {
        batch.sort_unstable_by_key(|owed| std::cmp::Reverse(owed.outcome.logged_at()));
        let replying = async {
            let confirmation = self.database.committer().confirm_membership().await?;
            drop(asking);
            while let Some(Owed { outcome, id, reply, .. }) = batch.last() {
                if !self.database.runtime().planted(Bug::ReplyToReadsEarly) {
                    self.database.committer().release_reads(outcome, &confirmation).await?;
                }
                self.forwarder.send_reply(*id, reply);
                batch.pop();
            }
            Ok::<_, Error>(())
        };
        if self.database.unless_blocked(replying).await.is_err() {
            self.database.runtime().probe("forward: readers were blocked on the hub");
            batch.iter().for_each(|owed| self.forwarder.send_blocked(owed.id));
        }
    }
}
