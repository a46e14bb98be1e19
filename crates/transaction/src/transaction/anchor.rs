//! A transaction's *anchor*: a snapshot that outlasts its attempts, and with which all its later reads must agree.
//!
//! It only ever refuses what would otherwise be allowed, so no invariant rests on it.

use std::collections::BTreeSet;
use std::sync::Arc;

use conclave_runtime::{Bug, Runtime};
use conclave_tree::{Fetch, TreeId};
use futures::future::try_join_all;

use crate::fresh::reference_key;
use crate::overflow::Header;
use crate::retention::{RowAge, decode_horizon, horizon_key, if_kept};
use crate::snapshot::Snapshot;
use crate::{
    Direction, Error, KeptSnapshot, KeyRange, RESERVED, ReadMark, Result, Rows, Transaction,
};

/// An anchor that has been given up fails every attempt on it. So many in a row are taken to show that.
const ATTEMPTS_MAX: u32 = 8;
const QUESTIONS_AT_ONCE: usize = 128;

pub(crate) struct Anchor {
    snapshot: Arc<Snapshot>,
    /// Those that have begun on it since it was last agreed with.
    attempts: u32,
    /// No other snapshot may stand in for it.
    is_imported: bool,
    /// Some of those that there were, with their horizons.
    trees: BTreeSet<(TreeId, Option<RowAge>)>,
}

impl Anchor {
    pub fn snapshot_for_attempt(&mut self, runtime: &Runtime) -> Result<Option<Arc<Snapshot>>> {
        // Each further attempt would replay all earlier statements, only to come to the same rows.
        if self.snapshot.take_meeting_with_lost_rows()
            && self.attempts > 0
            && !runtime.planted(Bug("LostAnchorIsTriedAgain"))
        {
            self.attempts = self.attempts.max(ATTEMPTS_MAX);
        }
        self.attempts += 1;
        match self.attempts <= ATTEMPTS_MAX {
            false if self.is_imported => Err(Error::Starved),
            may_last => Ok(may_last.then(|| self.snapshot.clone())),
        }
    }
}

impl Transaction {
    /// Its reads so far agree with the anchor if the next `confirm` succeeds.
    pub async fn set_anchor(&mut self) -> Result<()> {
        let mut snapshot = self.snapshot_of_reads().await?.0;
        if !self.is_bulk_transaction() {
            snapshot = snapshot.outlasting_deaths();
            self.attempt.snapshot.iter_mut().for_each(|own| *own = snapshot.clone());
        }
        self.anchor =
            Some(Anchor { snapshot, attempts: 0, is_imported: false, trees: BTreeSet::new() });
        Ok(())
    }

    /// Makes an exported snapshot its anchor, for good. Returns false if none has this name.
    pub async fn import_snapshot(&mut self, name: &str) -> Result<bool> {
        let Some(snapshot) =
            Snapshot::borrow(&self.database, name, crate::snapshot::Coverage::All).await?
        else {
            return Ok(false);
        };
        self.anchor =
            Some(Anchor { snapshot, attempts: 0, is_imported: true, trees: BTreeSet::new() });
        Ok(true)
    }

    pub fn has_imported_snapshot(&self) -> bool {
        self.anchor.as_ref().is_some_and(|anchor| anchor.is_imported)
    }

    pub fn has_anchor(&self) -> bool {
        self.anchor.is_some()
    }

    pub(crate) fn snapshot_of_anchor(&self) -> Option<Arc<Snapshot>> {
        self.anchor.as_ref().map(|anchor| anchor.snapshot.clone())
    }

    pub fn forget_anchor(&mut self) {
        self.anchor.take_if(|anchor| !anchor.is_imported);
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

    /// Nor need those since the mark, if each row in which they differ `is_moot`, by its key and its values then and now.
    pub async fn exempt_moot_reads(
        &mut self,
        mark: ReadMark,
        mut is_moot: impl FnMut(&[u8], [Option<&[u8]>; 2]) -> bool,
    ) -> Result<()> {
        for (tree, range, now) in self.attempt.proposal.reads.ranges_since(mark) {
            let anchor = self.snapshot_of_anchor().filter(|_| self.is_anchored(tree));
            let Some(anchor) = anchor else { return Ok(()) };
            let then = async {
                self.require_trees_of_anchor(vec![tree]).await?;
                anchor.as_of_cut((tree, Direction::Forward), &range, now.clone()).await
            };
            let (then, _) = match then.await {
                Err(Error::Conflict) => return Ok(()),
                then => then?,
            };
            for (key, _) in then.iter().chain(now.iter()) {
                let stored = [then.find(key), now.find(key)];
                if stored[0] == stored[1] {
                    continue;
                } else if key.first() == Some(&RESERVED)
                    || stored.into_iter().flatten().any(Header::is_one)
                {
                    return Ok(());
                }
                let [old, new] =
                    stored.map(|it| it.map_or(Ok(None), |it| if_kept(it, self.horizons.of(tree))));
                if !is_moot(key, [old?, new?]) {
                    return Ok(());
                }
            }
        }
        self.attempt.proposal.reads.exempt_since(mark);
        Ok(())
    }

    /// Whether what it has read since it last asked was the same at the anchor.
    pub async fn agrees_with_anchor(&mut self) -> Result<bool> {
        let anchor = self.snapshot_of_anchor().expect("it has an anchor");
        let outcome = match &self.attempt.snapshot {
            Some(own) if Arc::ptr_eq(own, &anchor) => Ok(()),
            Some(_) if self.is_bulk_transaction() => {
                self.compare_bulk_transaction_with(anchor).await
            }
            Some(_) => Err(Error::Conflict),
            None => self.compare_reads_with(&anchor).await,
        };
        if outcome == Err(Error::Conflict) {
            return Ok(false);
        }
        self.anchor.iter_mut().for_each(|anchor| anchor.attempts = 0);
        outcome.map(|()| true)
    }

    fn is_anchored(&self, tree: TreeId) -> bool {
        !TreeId::FIXED.contains(&tree)
            && self.attempt.proposal.attached.iter().all(|it| it.id() != tree)
    }

    /// A tree that was filled since, as when a table is written anew, has no before-images to tell of that.
    /// Nor has one whose horizon has risen.
    async fn require_trees_of_anchor(&mut self, trees: Vec<TreeId>) -> Result<()> {
        let (database, anchor) = (&self.database, self.anchor.as_mut().expect("it has an anchor"));
        for tree in trees {
            let horizon = self.horizons.of(tree);
            if !anchor.trees.contains(&(tree, horizon)) {
                let (source, key) = ((TreeId::ROOT, Fetch::Borrow), reference_key(tree));
                if anchor.snapshot.look_up_all(database, source, &[&key[..]]).await?.is_empty() {
                    return Err(Error::Conflict);
                }
                let key = horizon_key(tree);
                let is_own = self.attempt.proposal.writes.get(TreeId::ROOT, &key, None).is_some();
                if horizon.is_some() && !is_own {
                    let rows = anchor.snapshot.look_up_all(database, source, &[&key[..]]).await?;
                    let then = rows.get(0).map(|(key, value)| decode_horizon(key, value));
                    if then.transpose()?.map(|(_, age)| age) != horizon {
                        return Err(Error::Conflict);
                    }
                }
                anchor.trees.insert((tree, horizon));
            }
        }
        Ok(())
    }

    async fn compare_bulk_transaction_with(&mut self, anchor: Arc<Snapshot>) -> Result<()> {
        let trees = self.trees_read().into_iter().filter(|&it| self.is_anchored(it)).collect();
        self.require_trees_of_anchor(trees).await?;
        self.require_reads_unchanged_since(anchor).await
    }

    async fn compare_reads_with(&mut self, anchor: &Snapshot) -> Result<()> {
        let reads = self.attempt.proposal.reads.uncompared(|it| self.is_anchored(it));
        self.require_trees_of_anchor(reads.iter().map(|it| it.0).collect()).await?;
        if !are_as_in(anchor, &reads).await? {
            return Err(Error::Conflict);
        }
        self.exempt_reads_from_anchor();
        Ok(())
    }

    /// For one with neither an anchor nor a snapshot: whether what it has read of these trees was the same in `earlier`.
    pub async fn reads_agree_with(
        &mut self,
        earlier: &KeptSnapshot,
        trees: &[TreeId],
    ) -> Result<bool> {
        let reads = self.attempt.proposal.reads.uncompared(|it| trees.contains(&it));
        match are_as_in(&earlier.0, &reads).await {
            Err(Error::Conflict) => Ok(false),
            outcome => outcome,
        }
    }
}

async fn are_as_in(snapshot: &Snapshot, reads: &[(TreeId, KeyRange, Rows)]) -> Result<bool> {
    for wave in reads.chunks(QUESTIONS_AT_ONCE) {
        let mut questions = Vec::new();
        for (tree, range, rows) in wave {
            questions.push(snapshot.as_of_cut((*tree, Direction::Forward), range, rows.clone()));
        }
        let answers = try_join_all(questions).await?;
        if !wave.iter().zip(answers).all(|((.., now), (then, _))| now.iter().eq(then.iter())) {
            return Ok(false);
        }
    }
    Ok(true)
}
