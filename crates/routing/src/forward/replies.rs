//! Replies to forwarded chains, while they wait for the log or for the vote disks.
//!
//! On a hub, thousands wait at a time. If each kept its whole transaction, with a timer, the next
//! would always begin in memory that the processor has long forgotten. So a transaction ends when
//! it is validated, and leaves only its answer here.

use std::sync::Arc;
use std::time::Duration;

use conclave_profile::Wait;
use conclave_runtime::Bug;
use conclave_transaction::{Database, Error, Validated};
use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot};

use super::{Chain, Forwarder};

/// The longest that readers are left to pile up while the vote disks are asked for earlier ones.
/// Any longer, and between machines they would wait for three round trips, the earlier two in vain.
const LONGEST_BATCHING: Duration = Duration::from_millis(1);

pub(crate) struct Replies {
    database: Database,
    forwarder: Arc<Forwarder>,
    /// Nearly in the order of their records. The origin bounds their wait.
    of_commits: Debts,
    /// Their commits, if any, are durable.
    of_reads: Debts,
}

/// It needs no limit of its own: each entry stands for a client connection that is waiting.
#[derive(Default)]
#[repr(align(64))]
struct Debts {
    owed: Mutex<Vec<Chain>>,
    arrival: Notify,
}

impl Debts {
    fn owe(&self, chains: impl IntoIterator<Item = Chain>, wait: Wait) {
        let mut owed = self.owed.lock();
        let is_first = owed.is_empty();
        owed.extend(chains.into_iter().inspect(|chain| chain.stopwatch.leave_waiting(wait)));
        drop(owed);
        if is_first {
            self.arrival.notify_one();
        }
    }

    /// Waits until some are owed, and exchanges them for `batch`, which is empty.
    async fn take(&self, batch: &mut Vec<Chain>) {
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
        database.runtime().urgent().spawn(replies.clone().reply_to_commits());
        database.runtime().spawn(replies.clone().reply_to_reads());
        replies
    }

    /// Sends the chain's answers once they may leave.
    pub fn owe(&self, chain: Chain) {
        if !chain.commits.is_empty() {
            self.of_commits.owe([chain], Wait::Redo);
        } else if !chain.reads.is_empty() {
            self.of_reads.owe([chain], Wait::Membership);
        } else {
            self.forwarder.send_answers(chain.id, chain.answers, false);
        }
    }

    /// The same for chains that have all read or committed something.
    pub fn owe_all(&self, chains: &mut Vec<Chain>) {
        if chains.iter().any(|chain| chain.commits.is_empty()) {
            self.of_reads
                .owe(chains.extract_if(.., |chain| chain.commits.is_empty()), Wait::Membership);
        }
        if !chains.is_empty() {
            self.of_commits.owe(chains.drain(..), Wait::Redo);
        }
    }

    async fn reply_to_commits(self: Arc<Self>) {
        let mut batch = Vec::new();
        loop {
            self.of_commits.take(&mut batch).await;
            'chains: for mut chain in batch.drain(..) {
                if self.database.runtime().planted(Bug("ChainsAwaitOneCommit")) {
                    chain.commits.truncate(1);
                }
                for commit in chain.commits.drain(..) {
                    if self.database.committer().release(commit).await.is_err() {
                        // This hub is evicted, and the origin will look in its log.
                        continue 'chains;
                    }
                }
                self.owe(chain);
            }
        }
    }

    async fn reply_to_reads(self: Arc<Self>) {
        loop {
            let mut batch = Vec::new();
            self.of_reads.take(&mut batch).await;
            let (asking, asked) = oneshot::channel();
            self.database
                .runtime()
                .urgent()
                .spawn(self.clone().reply_to_batch_of_reads(batch, asking));
            let _ = self.database.runtime().timeout(LONGEST_BATCHING, asked).await;
        }
    }

    /// `asking` is dropped once the vote disks have answered.
    async fn reply_to_batch_of_reads(
        self: Arc<Self>,
        mut batch: Vec<Chain>,
        asking: oneshot::Sender<()>,
    ) {
        let logged_at = |chain: &Chain| chain.reads.iter().map(Validated::logged_at).max();
        batch.sort_by_cached_key(|chain| std::cmp::Reverse(logged_at(chain)));
        let replying = async {
            let confirmation = self.database.committer().confirm_membership().await?;
            drop(asking);
            while let Some(chain) = batch.last_mut() {
                if !self.database.runtime().planted(Bug("ReplyToReadsEarly")) {
                    for reads in &chain.reads {
                        self.database.committer().release_reads(reads, &confirmation).await?;
                    }
                }
                self.forwarder.send_answers(chain.id, std::mem::take(&mut chain.answers), false);
                batch.pop();
            }
            Ok::<_, Error>(())
        };
        if self.database.unless_blocked(replying).await.is_err() {
            self.database.runtime().probe("forward: readers were blocked on the hub");
            for mut chain in batch {
                chain.answers.0.truncate(chain.noted_bytes);
                self.forwarder.send_answers(chain.id, chain.answers, true);
            }
        }
    }
}
