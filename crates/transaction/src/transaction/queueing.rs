//! A transaction's places in the queues for rows; see `queue`.

use conclave_profile::Wait;
use conclave_tree::TreeId;
use conclave_types::Member;

use super::Transaction;
use crate::database::Shared;
use crate::queue::{PLACES_MAX, Places, Purpose, RowHash, hash_of, may_be_in};
use crate::{Error, Result};

/// While a contended row is held, its holder's next statement should not wait behind those of others.
const ALERT_THREADS: usize = 3;

/// How a commit treats the rows that other transactions have been shown.
#[derive(Clone, Copy, Default, PartialEq)]
pub(crate) enum Courtesy {
    /// It waits only for holders that are getting on.
    #[default]
    Hasty,
    /// Its client is used to waiting.
    Patient,
    /// It has waited.
    Spent,
}

impl Transaction {
    /// Waits for this row's cluster-wide queue, and keeps the place until the transaction ends. For
    /// interactive transactions only. Call it before reading the row, or read the row again. If the
    /// future is dropped, the next call for that row goes on from the same place.
    pub async fn queue_for(&mut self, tree: TreeId, key: &[u8]) -> Result<()> {
        self.queue_for_deferred().await?;
        self.claim.release();
        self.join_to_show(hash_of(tree, key), Purpose::Show).await.map(drop)
    }

    /// Like [`Self::queue_for`], but returns false rather than wait for another transaction.
    pub async fn try_queue_for(&mut self, tree: TreeId, key: &[u8]) -> Result<bool> {
        self.join_to_show(hash_of(tree, key), Purpose::ShowIfFree).await
    }

    /// Notes that a row which exists is changed, and so would be locked in another database.
    pub fn defer_place(&mut self, tree: TreeId, key: &[u8]) {
        if self.attempt.deferred.len() < PLACES_MAX {
            self.attempt.deferred.push(hash_of(tree, key));
        }
    }

    /// The same for a client that may wait for the row's holder, but must not become one.
    pub fn defer_place_to_commit(&mut self, tree: TreeId, key: &[u8]) {
        if self.attempt.deferred.len() < PLACES_MAX {
            self.defer_place(tree, key);
            self.attempt.deferred_to_commit.push(hash_of(tree, key));
        }
    }

    /// Where the first deferred place is that may be taken before the commit.
    fn next_deferred(&self) -> Option<usize> {
        self.attempt.deferred.iter().position(|row| !self.attempt.deferred_to_commit.contains(row))
    }

    pub fn has_deferred_places(&self) -> bool {
        self.next_deferred().is_some()
    }

    /// Takes the deferred places, before the client is shown what it takes them to protect.
    pub async fn queue_for_deferred(&mut self) -> Result<()> {
        while let Some(position) = self.next_deferred() {
            self.claim.release();
            self.join_to_show(self.attempt.deferred[position], Purpose::Show).await?;
            self.attempt.deferred.remove(position);
        }
        Ok(())
    }

    /// Says that the client has been waiting between statements, as those of other databases do.
    pub fn commit_patiently(&mut self) {
        if self.courtesy == Courtesy::Hasty {
            self.courtesy = Courtesy::Patient;
        }
    }

    /// Tells the committer whose holders it must wait for.
    pub(crate) fn note_locks(&mut self) {
        let locks = &mut self.attempt.proposal.locks;
        locks.rows.clear();
        if self.courtesy != Courtesy::Spent {
            locks.rows.extend_from_slice(&self.attempt.deferred);
        }
        locks.owner = self.places.as_ref().map(|places| places.owner);
    }

    pub(crate) async fn wait_for_holders(&mut self) {
        let database = self.database.clone();
        let Shared { runtime, settings, queues, .. } = &*database.0;
        let purpose = match std::mem::replace(&mut self.courtesy, Courtesy::Spent) {
            Courtesy::Patient => Purpose::Commit,
            _ => Purpose::HastyCommit,
        };
        runtime.probe("queue: a commit queued for its rows");
        self.let_go();
        let rows = self.attempt.deferred.clone();
        let join_all = async {
            for &row in &rows {
                self.join(row, purpose).await?;
            }
            Ok::<_, Error>(())
        };
        // The commit itself finds out if this instance can no longer serve.
        if runtime.timeout(settings.commit_wait_limit, join_all).await.is_err() {
            runtime.probe("queue: a commit overtook a holder");
            queues.overtake(database.0.queue_master(), &rows, self.places.as_deref());
        }
    }

    pub(crate) fn note_activity(&mut self) {
        let Shared { runtime, settings, .. } = &*self.database.0;
        if let Some(places) = &mut self.places {
            places.note_activity(runtime.now(), settings.idle_holder_limit);
            if places.has_waited {
                runtime.stay_alert(ALERT_THREADS);
            }
        }
    }

    async fn join_to_show(&mut self, row: RowHash, purpose: Purpose) -> Result<bool> {
        self.will_write = true;
        // If the row was read earlier, the next `confirm` must notice what those ahead did to it.
        self.attempt.unconfirmed = true;
        let shared = &self.database.0;
        shared.committing.last_writes.keep_for_a_while(&shared.pages);
        self.standing.note_time(shared.runtime.now());
        self.join(row, purpose).await
    }

    async fn join(&mut self, row: RowHash, purpose: Purpose) -> Result<bool> {
        self.number();
        let queued = &mut self.attempt.queued;
        queued.extend((queued.len() < PLACES_MAX && !queued.contains(&row)).then_some(row));
        let places = self.places.as_mut().expect("it has a number");
        let _waiting = self.stopwatch.wait(Wait::RowQueue);
        places.join(self.database.0.queue_master(), row, purpose).await
    }

    /// For a transaction that waits for something else, in a cycle: gives up the rows that only earlier attempts
    /// have queued for, and those of a `tree` that it cannot change anyway.
    pub fn yield_places(&mut self, tree: Option<TreeId>) {
        let is_kept = |&row: &RowHash| tree.is_none_or(|tree| !may_be_in(row, tree));
        if let Some(places) = &mut self.places {
            let kept = self.attempt.queued.iter().copied().filter(is_kept).collect();
            places.keep_only(self.database.0.queue_master(), kept);
        }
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
