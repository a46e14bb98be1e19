//! Starting again. Each conflict brings a stronger measure against the next: a snapshot for a long
//! reader; for a writer, keeping other instances off its leaves, and at last a priority of its own.

use std::time::Duration;

use conclave_pages::Mode;
use conclave_profile::Wait;
use conclave_tree::TreeId;

use super::{Attempt, Transaction};
use crate::speculation::End;
use crate::{Error, Result};

/// A transaction that reads more than this is wide: it is unlikely to slip in between writers.
const WIDE_READS: usize = 12;

/// After this many conflicts, a narrow transaction too keeps other instances off its leaves.
const CONFLICTS_BEFORE_INSISTING: u32 = 6;

/// A small transaction on a hot row soon gets through by chance, which is far cheaper than making
/// the others wait for it. So it takes a priority only when it has made this many reads in vain,
const READS_LOST_BEFORE_PRIORITY: usize = 128;
/// of which each run counts for at least this many.
const LEAST_READS_LOST: usize = 8;

/// How long a transaction keeps other instances off its leaves. It doubles with each conflict,
/// since nothing tells how long the transaction needs.
const FIRST_HOLD: Duration = Duration::from_millis(2);

/// After conflicts on such a tree for so long, it is too slow to get through in those moments.
const SPARED_PATIENCE: Duration = Duration::from_millis(200);
/// The longest that either measure keeps writers off a tree that is to be spared.
const SPARED_HOLD_MAX: Duration = Duration::from_millis(10);

/// One that has lost so many runs, over half of `blocked_limit`, is too slow for these measures.
const CONFLICTS_OF_STARVING: u32 = 2;

impl Attempt {
    fn has_lost_on_spared_tree(&self) -> bool {
        self.changed_tree.is_some_and(|tree| self.spared.contains(&tree))
    }
}

impl Transaction {
    /// Whether it has met a conflict before this one or is in the serial queue, so that [`Self::restart`] will take measures.
    pub fn keeps_losing(&self) -> bool {
        (self.conflicts > 0 || self.serial_queue.is_some()) && !self.is_on_snapshot()
    }

    /// Whether it has kept losing for so long that the layer above must keep its rivals away.
    pub fn is_starving(&self) -> bool {
        let (now, limit) =
            (self.database.0.runtime.now(), self.database.0.settings.blocked_limit / 2);
        self.conflicts >= CONFLICTS_OF_STARVING
            && !self.is_on_snapshot()
            && self.conflicting_since.is_some_and(|since| now - since > limit)
    }

    /// The tree in which its validation found a read changed.
    pub fn changed_tree(&self) -> Option<TreeId> {
        self.attempt.changed_tree
    }

    /// Has the next [`Self::restart`] hold up the writers of these trees for a moment at most. Returns
    /// whether that has been tried in vain, so that only a snapshot can help.
    pub fn spare(&mut self, trees: Vec<TreeId>) -> bool {
        self.attempt.spared = trees;
        let now = self.database.0.runtime.now();
        self.attempt.has_lost_on_spared_tree()
            && self.conflicting_since.is_some_and(|since| now - since > SPARED_PATIENCE)
    }

    /// Forgets all reads and writes, when there has been no conflict.
    pub fn rewind(&mut self) {
        self.end_speculation(End::Otherwise);
        self.attempt.clear();
        self.database.0.memory.give_back(&mut self.memory);
        self.let_go();
    }

    /// The same for one that only reads a snapshot, which it keeps.
    pub fn rewind_on_snapshot(&mut self) {
        assert!(
            self.is_on_snapshot() && !self.is_bulk_transaction(),
            "only a report may keep its snapshot"
        );
        let snapshot = self.attempt.snapshot.take();
        self.rewind();
        (self.attempt.snapshot, self.attempt.unconfirmed) = (snapshot, true);
    }

    /// Forgets all reads and writes after a `Conflict`, and takes measures against meeting it
    /// again. The transaction keeps its age.
    pub async fn restart(&mut self) -> Result<()> {
        self.end_speculation(End::Lost);
        let (failed, shared) = (&self.attempt, &self.database.0);
        shared.memory.give_back(&mut self.memory);
        shared.counters.conflicts.increment();
        self.conflicts += 1;
        // Whoever waits for a priority is bound to lose. If that counted, each priority would breed more.
        if !failed.waited_for_a_priority {
            self.reads_lost += failed.proposal.reads.len().max(LEAST_READS_LOST);
        }
        let long = failed.snapshot.is_some() || self.is_long(failed);
        let wide = failed.proposal.reads.len() > WIDE_READS;
        if self.conflicts == 1 && !long && self.serial_queue.is_none() {
            self.attempt.clear();
            return Ok(());
        }
        let failed = std::mem::take(&mut self.attempt);
        Box::pin(self.escalate(failed, long, wide)).await
    }

    /// Whether it has lost so often that it needs the measures which work only on this member.
    pub fn may_have_insisted(&self) -> bool {
        let is_wide = self.attempt.proposal.reads.len() > WIDE_READS;
        self.conflicts >= if is_wide { 2 } else { CONFLICTS_BEFORE_INSISTING }
    }

    pub(crate) fn is_long(&self, attempt: &Attempt) -> bool {
        attempt.is_outgrown || attempt.leaves_scanned > self.database.0.settings.long_read_leaves
    }

    async fn escalate(&mut self, mut failed: Attempt, long: bool, wide: bool) -> Result<()> {
        failed.snapshot = None;
        self.priority = None;
        let _waiting = self.stopwatch.wait(Wait::Conflict);
        self.back_off().await?;
        if !self.will_write && (long || wide) {
            return self.use_snapshot().await;
        }
        if wide || self.conflicts >= CONFLICTS_BEFORE_INSISTING {
            let (limit, left_alone) = match failed.has_lost_on_spared_tree() {
                true => (SPARED_HOLD_MAX, &[][..]),
                false => (self.database.0.settings.priority_limit, &failed.spared[..]),
            };
            let leaves = || failed.proposal.reads.leaves_outside(left_alone);
            let read = leaves().map(|(_, page)| (page, Mode::Shared));
            let written =
                failed.proposal.writes.iter().filter_map(|write| Some(write.spot?.source.page));
            let wanted: Vec<_> = read.chain(written.map(|page| (page, Mode::Exclusive))).collect();
            // The claim keeps other instances' writers off the leaves, and the priority this one's.
            let hold = FIRST_HOLD * (1 << self.conflicts.min(16));
            match self.claim.insist(&wanted, hold.min(limit)).await {
                // Too many to keep. The next run may well read less, and must get its chance.
                Err(conclave_pages::Error::TooLarge) => {
                    self.database.0.runtime.probe("transaction: too wide to insist on its leaves");
                    return Ok(());
                }
                outcome => outcome?,
            }
            if self.reads_lost >= READS_LOST_BEFORE_PRIORITY || self.serial_queue.is_some() {
                self.priority = Some(self.database.0.priorities.take(
                    self.age,
                    leaves().map(|(_, page)| page).collect(),
                    limit,
                ));
            }
        }
        Ok(())
    }

    /// Gives up in the end, and before that keeps a hopeless loop from occupying a thread.
    async fn back_off(&mut self) -> Result<()> {
        let shared = &self.database.0;
        let now = shared.runtime.now();
        let elapsed = now.duration_since(*self.conflicting_since.get_or_insert(now));
        if self.conflicts > 2 * CONFLICTS_BEFORE_INSISTING {
            if elapsed > shared.settings.blocked_limit {
                return Err(Error::Starved);
            }
            self.claim.release();
            let micros = shared.runtime.random_in(0..100 * u64::from(self.conflicts));
            shared.runtime.sleep(Duration::from_micros(micros)).await;
        }
        Ok(())
    }

    /// An interactive transaction that has got through starts afresh with its next statement.
    pub(crate) fn forget_conflicts(&mut self) {
        self.conflicts = self.conflicts.min(1);
        self.reads_lost = 0;
        self.conflicting_since = None;
    }
}
