//! Replies to forwarded transactions, while they wait for the log or for the vote disks.
//!
//! On a hub, thousands wait at a time. If each kept its whole transaction, with a timer, the next
//! would always begin in memory that the processor has long forgotten. So the transaction ends when
//! it happens, and leaves only its reply here.

use std::time::Duration;

use parking_lot::Mutex;
use smallvec::SmallVec;
use tokio::sync::{Notify, oneshot};

use crate::commit::{Commit, Happened};
use crate::{Database, Error, Stopwatch, Ticket};

/// The longest that readers are left to gather while the vote disks are asked for earlier ones.
const LONGEST_GATHERING: Duration = Duration::from_millis(20);

#[derive(Default)]
pub(crate) struct Replies {
    /// Nearly in the order of their records. The origin bounds their wait.
    pub of_commits: Debts<Commit>,
    pub of_reads: Debts<Happened>,
}

/// It needs no limit of its own: each entry stands for a client connection that is waiting.
#[repr(align(64))]
pub(crate) struct Debts<T> {
    owed: Mutex<Vec<Owed<T>>>,
    arrival: Notify,
}

struct Owed<T> {
    outcome: T,
    ticket: Ticket,
    reply: SmallVec<[u8; 64]>,
    stopwatch: Stopwatch,
}

impl<T> Default for Debts<T> {
    fn default() -> Self {
        Self { owed: Mutex::default(), arrival: Notify::new() }
    }
}

impl<T> Debts<T> {
    pub fn owe(&self, outcome: T, ticket: Ticket, reply: &[u8], stopwatch: Stopwatch) {
        let entry = Owed { outcome, ticket, reply: SmallVec::from_slice(reply), stopwatch };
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

impl Database {
    pub(crate) async fn reply_to_commits(self) {
        let mut batch = Vec::new();
        loop {
            self.0.replies.of_commits.take(&mut batch).await;
            for Owed { outcome, ticket, reply, stopwatch } in batch.drain(..) {
                // Otherwise this hub is evicted, and the origin will look in its log.
                if self.release(outcome).await.is_ok() {
                    self.0.forwarder.send_reply(ticket, &reply);
                }
                drop(stopwatch);
            }
        }
    }

    pub(crate) async fn reply_to_reads(self) {
        loop {
            let mut batch = Vec::new();
            self.0.replies.of_reads.take(&mut batch).await;
            let (asking, asked) = oneshot::channel();
            self.0.runtime.spawn(self.clone().reply_to_batch_of_reads(batch, asking));
            let _ = self.0.runtime.timeout(LONGEST_GATHERING, asked).await;
        }
    }

    /// `asking` is dropped once the vote disks have answered.
    async fn reply_to_batch_of_reads(
        self,
        mut batch: Vec<Owed<Happened>>,
        asking: oneshot::Sender<()>,
    ) {
        batch.sort_unstable_by_key(|owed| std::cmp::Reverse(owed.outcome.logged_at));
        let replying = async {
            self.confirm_membership().await?;
            drop(asking);
            while let Some(Owed { outcome, ticket, reply, .. }) = batch.last() {
                self.await_release(outcome).await?;
                self.0.counters.checks.increment();
                self.0.forwarder.send_reply(*ticket, reply);
                batch.pop();
            }
            Ok::<_, Error>(())
        };
        if self.unless_blocked(replying).await.is_err() {
            self.0.runtime.probe("forward: readers were blocked on the hub");
            batch.iter().for_each(|owed| self.0.forwarder.send_blocked(owed.ticket));
        }
    }
}
