//! Replies to forwarded commits, while they wait for the log.
//!
//! On a hub, thousands wait at a time. If each kept its whole transaction, with a timer, the next
//! would always begin in memory that the processor has long forgotten. So the transaction ends at
//! its commit, and leaves only its reply here. The origin bounds the wait.

use parking_lot::Mutex;
use smallvec::SmallVec;
use tokio::sync::Notify;

use crate::commit::Commit;
use crate::{Database, Stopwatch, Ticket, Wait};

/// It needs no limit of its own: each entry has a record in the log's buffer, which has one.
#[derive(Default)]
#[repr(align(64))]
pub(crate) struct Replies {
    /// Nearly in the order of their records.
    owed: Mutex<Vec<Owed>>,
    arrival: Notify,
}

struct Owed {
    commit: Commit,
    ticket: Ticket,
    reply: SmallVec<[u8; 64]>,
    stopwatch: Stopwatch,
}

impl Replies {
    pub fn owe(&self, commit: Commit, ticket: Ticket, reply: &[u8], stopwatch: Stopwatch) {
        stopwatch.leave_waiting(Wait::Redo);
        let entry = Owed { commit, ticket, reply: SmallVec::from_slice(reply), stopwatch };
        let mut owed = self.owed.lock();
        owed.push(entry);
        let is_first = owed.len() == 1;
        drop(owed);
        if is_first {
            self.arrival.notify_one();
        }
    }
}

impl Database {
    pub(crate) async fn send_owed_replies(self) {
        let (replies, mut batch) = (&self.0.replies, Vec::new());
        loop {
            replies.arrival.notified().await;
            std::mem::swap(&mut batch, &mut *replies.owed.lock());
            for Owed { commit, ticket, reply, stopwatch } in batch.drain(..) {
                // Otherwise this hub is evicted, and the origin will look in its log.
                if self.release(commit).await.is_ok() {
                    self.0.forwarder.send_reply(ticket, &reply);
                }
                drop(stopwatch);
            }
        }
    }
}
