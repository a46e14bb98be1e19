//! A transaction's places in the queues for rows; see `queue`.

use conclave_profile::Wait;
use conclave_tree::TreeId;
use conclave_types::Member;

use super::Transaction;
use crate::Result;
use crate::queue::Places;

impl Transaction {
    /// Waits for this row's cluster-wide queue, and keeps the place until the transaction ends. For
    /// interactive transactions only. Call it before reading the row, or read the row again. If the
    /// future is dropped, the next call for that row goes on from the same place.
    pub async fn queue_for(&mut self, tree: TreeId, key: &[u8]) -> Result<()> {
        self.claim.release();
        self.join_queue(tree, key, true).await.map(drop)
    }

    /// Like [`Self::queue_for`], but returns false rather than wait for another transaction.
    pub async fn try_queue_for(&mut self, tree: TreeId, key: &[u8]) -> Result<bool> {
        self.join_queue(tree, key, false).await
    }

    async fn join_queue(&mut self, tree: TreeId, key: &[u8], may_wait: bool) -> Result<bool> {
        self.will_write = true;
        // If the row was read earlier, the next `confirm` must notice what those ahead did to it.
        self.attempt.unconfirmed = true;
        self.number();
        let (shared, places) = (&self.database.0, self.places.as_mut().expect("it has a number"));
        shared.last_writes.keep_for_a_while(&shared.pages);
        let _waiting = self.stopwatch.wait(Wait::RowQueue);
        places.join(shared.queue_master(), tree, key, may_wait).await
    }

    /// Says whose it is, for [`Database::row_waits`](crate::Database::row_waits).
    pub fn set_session(&mut self, session: u32) {
        self.session = session;
    }

    /// Names the transaction to other instances, for [`Self::stand_in_for`].
    pub fn number(&mut self) -> u64 {
        let queues = &self.database.0.queues;
        let new = || {
            Places::new(
                queues,
                self.database.me(),
                queues.new_number() << 32 | u64::from(self.session),
            )
        };
        self.places.get_or_insert_with(new).number()
    }

    /// Whether it may have places in queues.
    pub fn has_number(&self) -> bool {
        self.places.is_some()
    }

    /// Whether it has had to wait for a row, so that others are probably waiting for it in turn.
    pub fn is_awaited(&self) -> bool {
        self.places.as_ref().is_some_and(|places| places.has_waited)
    }

    /// Makes this new transaction share the places of the one to which `origin` gave that number.
    /// They are all given up when either ends, if that has joined a queue.
    pub fn stand_in_for(&mut self, origin: Member, number: u64) {
        self.places = Some(Places::new(&self.database.0.queues, origin, number));
    }

    /// For a transaction that a failure has blocked: fails those that are queued behind it, which
    /// would otherwise be blocked for as long each, one after another.
    pub fn dismiss_queues(&mut self) {
        if let Some(places) = &self.places {
            places.dismiss_waiters(self.database.0.queue_master());
        }
    }
}
