//! A transaction's *anchor*: a snapshot that outlasts its attempts, and with which all its later reads must agree.
//!
//! It only ever refuses what would otherwise be allowed, so no invariant rests on it.

use std::sync::Arc;

use conclave_profile::Wait;
use conclave_tree::TreeId;
use futures::future::try_join_all;

use crate::snapshot::{Coverage, Snapshot};
use crate::{Direction, Error, Result, Transaction};

/// An anchor that has been given up fails every attempt on it. So many in a row are taken to show that.
const ATTEMPTS_MAX: u32 = 8;
const QUESTIONS_AT_ONCE: usize = 128;

pub(crate) struct Anchor {
    snapshot: Arc<Snapshot>,
    /// Those that have begun on it since it was last agreed with.
    attempts: u32,
}

impl Anchor {
    pub fn snapshot_for_attempt(&mut self) -> Option<Arc<Snapshot>> {
        self.attempts += 1;
        (self.attempts <= ATTEMPTS_MAX).then(|| self.snapshot.clone())
    }
}

impl Transaction {
    /// Its reads so far agree with the anchor if the next `confirm` succeeds.
    pub async fn set_anchor(&mut self) -> Result<()> {
        let snapshot = match self.attempt.snapshot.clone() {
            Some(own) => own,
            None => {
                self.rely_on_reads();
                let _waiting = self.stopwatch.wait(Wait::Snapshot);
                self.database.unless_blocked(self.database.0.snapshots.open(Coverage::All)).await?
            }
        };
        self.anchor = Some(Anchor { snapshot, attempts: 0 });
        Ok(())
    }

    pub fn has_anchor(&self) -> bool {
        self.anchor.is_some()
    }

    pub fn forget_anchor(&mut self) {
        self.anchor = None;
    }

    /// What it has read so far need not agree with the anchor.
    pub fn exempt_reads_from_anchor(&mut self) {
        self.attempt.proposal.reads.note_compared();
    }

    /// Nor need this row, which it has just looked up.
    pub fn exempt_row_from_anchor(&mut self, tree: TreeId, key: &[u8]) {
        if self.has_anchor() && !self.has_written(tree, key) {
            self.attempt.proposal.reads.exempt_last(tree, key);
        }
    }

    /// Whether what it has read since it last asked was the same at the anchor.
    pub async fn agrees_with_anchor(&mut self) -> Result<bool> {
        let anchor = self.anchor.as_ref().expect("it has an anchor").snapshot.clone();
        let outcome = match &self.attempt.snapshot {
            Some(own) if Arc::ptr_eq(own, &anchor) => Ok(()),
            Some(_) if self.is_draft() => self.require_reads_unchanged_since(anchor).await,
            Some(_) => Err(Error::Conflict),
            None => self.compare_reads_with(&anchor).await,
        };
        if outcome == Err(Error::Conflict) {
            return Ok(false);
        }
        self.anchor.iter_mut().for_each(|anchor| anchor.attempts = 0);
        outcome.map(|()| true)
    }

    async fn compare_reads_with(&mut self, anchor: &Snapshot) -> Result<()> {
        let proposal = &self.attempt.proposal;
        let is_shared = |tree| {
            !TreeId::FIXED.contains(&tree) && proposal.attached.iter().all(|it| it.id() != tree)
        };
        let reads = proposal.reads.uncompared(is_shared);
        for wave in reads.chunks(QUESTIONS_AT_ONCE) {
            let mut questions = Vec::new();
            for (tree, range, rows) in wave {
                questions.push(anchor.as_of_cut((*tree, Direction::Forward), range, rows.clone()));
            }
            let answers = try_join_all(questions).await?;
            if !wave.iter().zip(answers).all(|((.., now), (then, _))| now.iter().eq(then.iter())) {
                return Err(Error::Conflict);
            }
        }
        self.exempt_reads_from_anchor();
        Ok(())
    }
}
