//! Catching up: moving a bulk transaction to a newer snapshot, and looking at what has changed in between.
//!
//! The older snapshot's before-images name exactly those rows. None is missed, since a commit hands
//! them in before its member's clock leaves its era, or else takes a new stamp.

use std::collections::BTreeSet;
use std::sync::Arc;

use conclave_runtime::Bug;
use conclave_tree::{Fetch, TreeId};
use conclave_types::{KeyBuffer, KeyRange};
use futures::future::try_join_all;

use super::Applied;
use super::footprint::Reads;
use crate::scan::{end_of_batch, rows_in_batch};
use crate::snapshot::Snapshot;
use crate::{Database, Error, RESERVED, Result, RowAge, Rows, Transaction};

/// A round races the writers, and between machines each look-up takes several round trips.
const LOOK_UPS_AT_ONCE: usize = 8;
const KEYS_PER_LOOK_UP: usize = 1024;
const BEFORE_BYTES_MAX: usize = 1 << 20;

/// The time between two snapshots.
#[derive(Clone)]
pub struct Round {
    database: Database,
    from: Arc<Snapshot>,
    to: Arc<Snapshot>,
}

/// The rows of one tree that were written during a round, in ascending order.
pub struct Changes {
    round: Round,
    tree: TreeId,
    horizon: Option<RowAge>,
    rest: KeyRange,
    /// They are as they are stored. Their long values did not fit the last batch.
    untaken: Option<Changed>,
}

/// Some of them: their keys, and those that existed at the start of the round and at its end.
pub struct Changed {
    pub keys: Vec<KeyBuffer>,
    pub before: Rows,
    pub after: Rows,
}

impl Round {
    /// An aged tree needs its `horizon`.
    pub fn changes(&self, tree: TreeId, horizon: Option<RowAge>) -> Changes {
        let rest = KeyRange::new(&[], &[RESERVED]);
        Changes { round: self.clone(), tree, horizon, rest, untaken: None }
    }

    /// Takes some of the ascending `keys`, and gives the rows that they have at the end of the round.
    pub async fn look_up_some(
        &self,
        (tree, horizon): (TreeId, Option<RowAge>),
        keys: &mut &[&[u8]],
    ) -> Result<Rows> {
        let sought = &keys[..keys.len().min(KEYS_PER_LOOK_UP * LOOK_UPS_AT_ONCE)];
        let stored = self
            .to
            .look_up_all(&self.database, (tree, Fetch::Borrow), sought)
            .await?
            .kept_from(horizon)?;
        let (count, edge) = (rows_in_batch(&stored), end_of_batch(&stored));
        *keys =
            &keys[edge.map_or(sought.len(), |edge| sought.partition_point(|key| **key < *edge))..];
        self.to.with_overflows(&self.database, tree, &stored, count).await
    }
}

impl Changed {
    /// Leaves as many as fit a batch once their long values are in it, and returns any others.
    fn split_off_excess(&mut self) -> Option<Self> {
        let edge = [&self.before, &self.after].into_iter().filter_map(end_of_batch).min()?;
        let keys = self.keys.split_off(self.keys.partition_point(|key| *key < edge));
        Some(Self {
            keys,
            before: self.before.split_off(&edge),
            after: self.after.split_off(&edge),
        })
    }
}

impl Changes {
    /// `after` is left empty, and long values are their headers.
    async fn next_keys(&mut self) -> Result<Option<Changed>> {
        if self.rest.is_empty() {
            return Ok(None);
        }
        let Round { from, to, .. } = &self.round;
        if !from.covers(self.tree) {
            return Err(Error::Conflict);
        }
        let (keys, before) = from.changed_until(to, self.tree, &mut self.rest).await?;
        Ok(Some(Changed { keys, before, after: Rows::default() }))
    }

    pub async fn next(&mut self) -> Result<Option<Changed>> {
        let stored = match self.untaken.take() {
            None => self.next_stored().await?,
            untaken => untaken,
        };
        let Some(mut stored) = stored else { return Ok(None) };
        self.untaken = stored.split_off_excess();
        let Changed { keys, before, after } = stored;
        let (Round { database, from, to }, tree) = (&self.round, self.tree);
        if self.untaken.is_some() {
            database.0.runtime.probe("transaction: long values cut a batch of changes short");
        }
        let after = to.with_overflows(database, tree, &after, after.len()).await?;
        let before = from.with_overflows(database, tree, &before, before.len()).await?;
        Ok(Some(Changed { keys, before, after }))
    }

    /// Long values are their headers.
    async fn next_stored(&mut self) -> Result<Option<Changed>> {
        let Some(Changed { mut keys, mut before, .. }) = self.next_keys().await? else {
            return Ok(None);
        };
        while keys.len() < KEYS_PER_LOOK_UP * LOOK_UPS_AT_ONCE
            && before.memory_bytes() < BEFORE_BYTES_MAX
            && let Some(more) = self.next_keys().await?
        {
            keys.extend(more.keys);
            before.append(more.before);
        }
        let (Round { database, to, .. }, tree) = (&self.round, self.tree);
        let sought = Vec::from_iter(keys.iter().map(|key| &key[..]));
        let look_up = |keys| to.look_up_all(database, (tree, Fetch::Borrow), keys);
        let mut after = Rows::default();
        for found in
            try_join_all(Vec::from_iter(sought.chunks(KEYS_PER_LOOK_UP).map(look_up))).await?
        {
            after.append(found);
        }
        let (before, after) = (before.kept_from(self.horizon)?, after.kept_from(self.horizon)?);
        Ok(Some(Changed { keys, before, after }))
    }
}

impl Transaction {
    /// Moves the bulk transaction to a new snapshot. It is stale, and this a `Conflict`, if anything in its
    /// footprint has changed. What was excused is for the caller to check.
    pub async fn next_round(&mut self) -> Result<Round> {
        let round = self.open_round().await?;
        self.attempt.snapshot = Some(round.to.for_commit());
        self.attempt.read_ahead = Default::default();
        self.check_footprint(&round).await.map(|()| round)
    }

    /// The same check, but the bulk transaction stays on its snapshot.
    pub async fn require_current_reads(&mut self) -> Result<()> {
        let round = self.open_round().await?;
        self.check_footprint(&round).await
    }

    /// Whether the round has left alone all that is on the list of its further reads, which this empties.
    pub async fn do_further_reads_stand(&mut self, round: &Round) -> Result<bool> {
        let further = self.bulk_transaction().footprint.lock().further.as_mut().map(std::mem::take);
        for (tree, mut reads) in further.unwrap_or_default() {
            reads.sort();
            if !self.is_private(tree) && !self.stand(round, tree, &reads, &[]).await? {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// A round that follows the `last`, or else the snapshot, on which the bulk transaction stays. It is stale, and this a
    /// `Conflict`, if others have changed a key in these trees that it writes too.
    pub async fn next_round_of_writes(
        &mut self,
        last: Option<Round>,
        trees: &[TreeId],
    ) -> Result<Round> {
        let mut round = self.open_round().await?;
        round.from = last.map_or(round.from, |it| it.to);
        for &tree in trees {
            let mut written = Reads::default();
            self.written_keys(tree).for_each(|key| written.add(&KeyRange::only(key)));
            written.sort();
            if !self.stand(&round, tree, &written, &self.claims_in(tree)).await?
                && !self.database.0.runtime.planted(Bug("NewKeysGoUnchecked"))
            {
                return Err(self.declare_stale());
            }
        }
        Ok(round)
    }

    /// The check of [`Self::next_round`], for the time from an `earlier` snapshot until the bulk transaction's.
    pub(crate) async fn require_reads_unchanged_since(
        &mut self,
        earlier: Arc<Snapshot>,
    ) -> Result<()> {
        let to = self.attempt.snapshot.clone().expect("it is a draft");
        self.check_footprint(&Round { database: self.database.clone(), from: earlier, to }).await
    }

    /// The time from its anchor to its snapshot, if those are two.
    pub fn round_since_anchor(&self) -> Option<Round> {
        let (from, to) = self.snapshot_of_anchor().zip(self.attempt.snapshot.clone())?;
        (!Arc::ptr_eq(&from, &to)).then(|| Round { database: self.database.clone(), from, to })
    }

    /// Whether others have committed to one of the trees since its snapshot. It need not be a bulk transaction.
    pub async fn is_any_written_since_snapshot(
        &mut self,
        trees: &BTreeSet<TreeId>,
    ) -> Result<bool> {
        if trees.is_empty() {
            return Ok(false);
        }
        let round = self.open_round().await?;
        for &tree in trees {
            let mut changes = round.changes(tree, None);
            while let Some(changed) = changes.next_keys().await? {
                if !changed.keys.is_empty() {
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }

    /// The time from its snapshot until now.
    pub async fn open_round(&mut self) -> Result<Round> {
        let from = self.attempt.snapshot.clone().expect("it is on a snapshot");
        let opening = self.database.open_snapshot(from.coverage());
        let to = self.database.unless_blocked(opening).await?;
        Ok(Round { database: self.database.clone(), from, to })
    }

    async fn check_footprint(&mut self, round: &Round) -> Result<()> {
        let mut trees = self.trees_read();
        trees.extend(self.bulk_transaction().ingested_runs.iter().map(|it| it.tree));
        trees.sort_unstable();
        trees.dedup();
        trees.retain(|&tree| !self.is_private(tree));
        trees.iter().try_for_each(|&tree| self.require_coverage(&round.from, tree))?;
        for wave in trees.chunks(LOOK_UPS_AT_ONCE) {
            let checks = Vec::from_iter(wave.iter().map(|&tree| self.reads_stand(round, tree)));
            if try_join_all(checks).await?.contains(&false)
                && !self.database.0.runtime.planted(Bug("DraftIgnoresChanges"))
            {
                return Err(self.declare_stale());
            }
        }
        Ok(())
    }

    async fn reads_stand(&self, round: &Round, tree: TreeId) -> Result<bool> {
        let reads = self.bulk_transaction().footprint.lock().reads_of(tree);
        self.stand(round, tree, &reads, &self.claims_in(tree)).await
    }

    fn claims_in(&self, tree: TreeId) -> Vec<&Applied> {
        // An entry that has come into the delta since the flush would hide the ingested run's, whatever it holds.
        let is_claim = |it: &&Applied| it.tree == tree && (it.claims_keys || !it.is_undone);
        self.bulk_transaction().ingested_runs.iter().filter(is_claim).collect()
    }

    async fn stand(
        &self,
        round: &Round,
        tree: TreeId,
        reads: &Reads,
        claims: &[&Applied],
    ) -> Result<bool> {
        // The rows keep their ages, since one that is replaced by an older one does not last as long.
        let (mut changes, is_aged) = (round.changes(tree, None), self.horizons.of(tree).is_some());
        let age_of = |stored: &[u8]| RowAge::split(stored).filter(|_| is_aged).map(|it| it.1);
        if !reads.relies_on_rows {
            let spans = claims.iter().filter_map(|it| it.ingested_run.keys()).chain(reads.span());
            let Some(span) = spans.reduce(|a, b| a.joined_with(&b)) else { return Ok(true) };
            changes.rest = span;
        }
        loop {
            let changed = match reads.relies_on_rows {
                true => changes.next_stored().await?,
                false => changes.next_keys().await?,
            };
            let Some(Changed { keys, before, after }) = changed else { return Ok(true) };
            if keys.iter().any(|key| reads.contains(key)) {
                return Ok(false);
            }
            for claim in claims {
                if claim.ingested_run.has_any(&self.database, &keys).await?
                    && !self.database.0.runtime.planted(Bug("PatchIgnoresLateKeys"))
                {
                    return Ok(false);
                }
            }
            let is_gone = |(key, old)| after.find(key).is_none_or(|new| age_of(new) < age_of(old));
            if reads.relies_on_rows && before.iter().any(is_gone) {
                return Ok(false);
            }
        }
    }
}
