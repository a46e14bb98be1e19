//! What a transaction reads after it has locked a row includes the commits of all earlier holders (journal 1360).
//!
//! A bulk transaction reads a snapshot, and may take its place in history there. A lock that it gets after that
//! snapshot is *late*. So what it has read since it asked for the lock must still stand once it holds it. Otherwise it
//! runs again with the lock, which then is older than its snapshot.
//!
//! Locks in the tables that it changes need none of this. It holds those from before its snapshot, or catches up at its commit.

use std::collections::BTreeSet;

use conclave_locks::Claim;
use conclave_plan::stop::{Abort, Flow, Stop, not_serializable};
use conclave_runtime::Bug;
use conclave_transaction::{LockKind, Note, Tenure, TreeId};

use crate::locks::taking::Locking;
use crate::work::Work;

/// More locked rows than this are the transaction's input, and not how it takes turns with others.
const FEW_ROWS: usize = 64;
/// A run after the first has late locks only if it finds other rows to lock.
const RERUNS_MAX: u32 = 3;

#[derive(Default)]
pub(crate) struct LateLocks {
    /// How many runs have been lost to them.
    reruns: u32,
    /// The trees in which this run's queries have locked rows.
    asked: BTreeSet<TreeId>,
    /// Those in which it did not have all these locks from an earlier run.
    late: BTreeSet<TreeId>,
    /// Answers have left in the middle of this request.
    has_streamed: bool,
}

impl LateLocks {
    pub(crate) fn for_next_run(&self) -> Self {
        Self { reruns: self.reruns, ..Self::default() }
    }
}

impl Work {
    /// For a bulk transaction whose query locks a row.
    pub(super) fn note_asked_row(&mut self, tree: TreeId) {
        self.bulk_transaction().late_locks.asked.insert(tree);
        self.transaction.list_further_reads();
    }

    /// Must precede a bulk transaction's request for the claims.
    pub(super) fn note_late_claims(&mut self, claims: &[Claim]) {
        let Some(bulk_transaction) = &mut self.bulk_transaction else { return };
        let LateLocks { asked, late, .. } = &mut bulk_transaction.late_locks;
        for claim in claims.iter().filter(|it| it.lock.kind == LockKind::Row && it.is_real()) {
            let tree = claim.lock.tree;
            if asked.contains(&tree)
                && !late.contains(&tree)
                && !self.locks.locker().is_some_and(|it| it.has(claim))
            {
                late.insert(tree);
            }
        }
    }

    /// The locks on rows of the tables that a bulk transaction's queries have locked, and that it does not change.
    fn asked_rows(&self) -> Vec<Claim> {
        let bulk_transaction = self.bulk_transaction.as_ref().expect("it is a draft");
        let is_asked = |Note { lock, tenure, .. }: &&Note| {
            (lock.kind, *tenure) == (LockKind::Row, Tenure::Lasting)
                && bulk_transaction.late_locks.asked.contains(&lock.tree)
                && !bulk_transaction.targets.contains(&lock.tree)
        };
        let notes = self.transaction.notes().all().iter().filter(is_asked);
        notes.map(|it| Claim::real(it.lock.clone(), it.mode)).collect()
    }

    /// Whether its queries have locked rows in a table that it does not change.
    fn has_asked_rows(&self) -> bool {
        (self.bulk_transaction.as_ref())
            .is_some_and(|it| !it.late_locks.asked.is_subset(&it.targets))
    }
}

impl Locking<'_, '_> {
    /// For a run that is about to end in order to lock a table. That saves the next from being lost under the table's lock.
    pub(super) async fn take_asked_rows_early(&mut self) -> Flow<()> {
        let claims = self.executor.work.asked_rows();
        if (1..=FEW_ROWS).contains(&claims.len()) {
            self.take(&claims, false).await?;
        }
        Ok(())
    }

    /// Must precede the last answers to a request, and those that leave `midway`.
    #[inline]
    pub(crate) async fn catch_up_with_holders_of_rows(&mut self, is_midway: bool) -> Flow<()> {
        match self.executor.work.has_asked_rows() {
            true => Box::pin(self.require_reads_under_locks(is_midway)).await,
            false => Ok(()),
        }
    }

    async fn require_reads_under_locks(&mut self, is_midway: bool) -> Flow<()> {
        let work = &mut *self.executor.work;
        let state = &mut work.bulk_transaction().late_locks;
        let (has_streamed, reruns) =
            (std::mem::replace(&mut state.has_streamed, is_midway), state.reruns);
        if (is_midway && has_streamed)
            || work.has_asked_for_one_snapshot()
            || self.executor.engine.runtime().planted(Bug("BulkIgnoresLateLocks"))
        {
            return Ok(());
        }
        let mut read = work.transaction.take_further_reads();
        if read.is_empty() {
            return Ok(());
        }
        let (claims, order) = (work.asked_rows(), &work.attempt.effects.order);
        let (are_few, is_last) = (claims.len() <= FEW_ROWS, reruns >= RERUNS_MAX);
        // Without a draw, nothing that it stores or shows contradicts a place before those holders.
        let has_drawn = order.has_drawn || order.writes_with_draws.is_some();
        if !has_drawn && (!are_few || is_last || has_streamed || !work.history.is_replayable) {
            return Ok(());
        }
        self.take(&claims, false).await?;
        let work = &mut *self.executor.work;
        let bulk_transaction = work.bulk_transaction();
        let late = &bulk_transaction.late_locks.late - &bulk_transaction.targets;
        if late.is_empty() {
            return Ok(());
        }
        // A query that locks all the rows of a growing table would find new ones in every run.
        if !are_few || reruns > 0 {
            let tables = bulk_transaction.base.tables();
            let locked = tables.filter(|it| it.trees().any(|tree| late.contains(&tree)));
            locked.flat_map(|it| it.trees()).for_each(|tree| _ = read.remove(&tree));
        }
        let outcome = work.transaction.require_current_reads_of(&read).await;
        if outcome.is_err() && work.transaction.is_stale() {
            work.bulk_transaction().late_locks.reruns += 1;
            if is_last {
                let detail = "It keeps finding new rows to lock, and reads tables that keep changing. LOCK them.";
                return Err(Stop::Abort(Abort::Lost(not_serializable(detail))));
            }
        }
        Ok(outcome?)
    }
}
