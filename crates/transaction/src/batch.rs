//! Batches: transactions that write many rows, and go to their leaves instead of fetching them.
//!
//! All that an insert reads is that its keys are free and that its parents exist. So it may *assume*
//! that, and touch no leaf. The assumptions are settled before the transaction is validated: by the
//! member that it is exported to, or else here. They then are reads like any other. If one is
//! wrong the transaction conflicts, and its next run assumes nothing and finds the error.
//!
//! A small change of the catalog is exported likewise, with all its reads as assumptions (`root_change`).
//!
//! The member that imports a batch may have run nothing for a long time. So it first checks the reads of
//! the root tree, which say that the other trees still exist, and then heeds all ingested runs (`ingested_run`, rule 3).

use conclave_runtime::Bug;
use conclave_tree::{Generation, Leaf, Side, TreeId, Want};
use conclave_types::codec;
use futures::StreamExt;
use serde::{Deserialize, Serialize};

use crate::cold::Entry;
use crate::findings::decode_all;
use crate::manifest::Manifest;
use crate::reads::Spot;
use crate::retention::if_kept;
use crate::{Cursor, Direction, Error, Intent, KeyBuffer, KeyRange, Result, Transaction};

/// So many leaves are fetched together, and then other tasks get a turn.
const WAVE: usize = 256;
const COLD_READS_AT_ONCE: usize = 32;

#[derive(Serialize, Deserialize)]
pub(crate) struct Assumption {
    pub tree: TreeId,
    key: KeyBuffer,
    fact: Fact,
    /// A generation whose runs are known to agree, if it is not `NONE`.
    agrees_with: Generation,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Fact {
    Absent,
    /// With any value.
    Present,
    Stored(Vec<u8>),
    /// From level 6 on: these are all the stored rows from the key up to `high`.
    Rows {
        high: KeyBuffer,
        rows: Vec<(KeyBuffer, Vec<u8>)>,
    },
}

type Write<'a> = (TreeId, &'a [u8], Option<&'a [u8]>);

impl Fact {
    fn admits(&self, stored: Option<&[u8]>) -> bool {
        match self {
            Self::Absent => stored.is_none(),
            Self::Present => stored.is_some(),
            Self::Stored(value) => stored == Some(value),
            Self::Rows { .. } => unreachable!("a range is scanned"),
        }
    }
}

impl Assumption {
    pub fn new(tree: TreeId, key: &[u8], fact: Fact) -> Self {
        Self { tree, key: key.into(), fact, agrees_with: Generation::NONE }
    }

    /// Its key, and whether that is taken to be there. Only an import has ranges.
    pub fn as_point(&self) -> (TreeId, &[u8], bool) {
        (self.tree, &self.key, !matches!(self.fact, Fact::Absent))
    }

    fn is_range(&self) -> bool {
        matches!(self.fact, Fact::Rows { .. })
    }

    fn want(&self) -> Want<'_> {
        let is_insert = matches!(self.fact, Fact::Absent) && self.tree != TreeId::ROOT;
        let intent = if is_insert { Intent::Write } else { Intent::Read };
        Want::new(self.tree, &self.key, Side::At, intent.mode())
    }
}

impl Transaction {
    pub fn may_assume(&self) -> bool {
        !self.has_assumed_wrongly && !self.is_on_snapshot()
    }

    /// Whether there is a row `key`. Unless the transaction has written it, the answer is `guess`.
    pub fn assume_exists(&mut self, tree: TreeId, key: &[u8], guess: bool) -> Result<bool> {
        assert!(self.may_assume(), "invariant 1: an assumption would never be settled");
        if let Some(written) = self.attempt.proposal.writes.get(tree, key, None) {
            return Ok(written
                .map_or(Ok(None), |it| if_kept(it, self.horizons.of(tree)))?
                .is_some());
        }
        let fact = if guess { Fact::Present } else { Fact::Absent };
        self.attempt.proposal.assumptions.push(Assumption::new(tree, key, fact));
        self.attempt.unconfirmed = true;
        self.account_for_memory().map(|()| guess)
    }

    pub fn is_batch(&self) -> bool {
        !self.attempt.proposal.assumptions.is_empty()
    }

    /// One of its rows, if their owner had better confirm or commit it, and can. Forwarded work is never
    /// sent on: its origin looks for the outcome in this member's log alone.
    pub fn row_of_batch(&self) -> Option<(TreeId, &[u8])> {
        let proposal = &self.attempt.proposal;
        let assumption = proposal.assumptions.first()?;
        let changes_trees = !proposal.attached.is_empty() || proposal.dropped_a_tree;
        // Only this member can tell whether a draw lies within the tenure of its locks.
        let can_leave = proposal.locks.watches.is_empty()
            && self.origin.is_none()
            && !proposal.reads.has_ranges()
            && !proposal.change_log.has_spilled()
            && proposal.rekeyed.is_empty()
            && !changes_trees;
        can_leave.then_some((assumption.tree, &assumption.key[..]))
    }

    /// Appends a batch's reads for [`Self::import`], and its writes if it is to be committed.
    pub async fn export(&mut self, with_writes: bool, output: &mut Vec<u8>) -> Result<()> {
        let can_leave = self.row_of_batch().is_some() || self.is_portable_root_change();
        assert!(can_leave, "invariant 1: a part of it would be left behind");
        self.require_premise(with_writes)?;
        self.let_go();
        self.ask_runs().await?;
        let read = Vec::from_iter(self.attempt.proposal.reads.as_assumptions());
        let all = Vec::from_iter(read.iter().chain(&self.attempt.proposal.assumptions));
        codec::encode_into(&all, output);
        for write in self.attempt.proposal.writes.to_repeat().filter(|_| with_writes) {
            codec::encode_into::<Write>(&(write.tree, write.key, write.value), output);
        }
        // The change log passes for a write to the manifests, of which a batch has none.
        let with_changes =
            with_writes && !self.database.0.runtime.planted(Bug("BatchLeavesChangesBehind"));
        for part in self.attempt.proposal.attachments.iter().filter(|_| with_changes) {
            codec::encode_into::<Write>(&(TreeId::MANIFESTS, &part[1..], None), output);
        }
        Ok(())
    }

    /// Whether anything has been read or assumed since the last confirmation.
    pub fn is_unconfirmed(&self) -> bool {
        self.attempt.unconfirmed
    }

    /// Takes note of what the member that it was exported to has said.
    pub fn hear_verdict(&mut self, stands: bool) {
        self.attempt.unconfirmed &= !stands;
        self.has_assumed_wrongly |= !stands && self.is_batch();
        if stands && self.attempt.proposal.dropped_a_tree {
            self.database.0.fresh.note_drop();
        }
    }

    /// Becomes what another member has exported. Once [`Self::may_assume`] is false, it is refuted.
    pub async fn import(&mut self, batch: &[u8]) -> Result<()> {
        let (assumptions, writes): (Vec<Assumption>, _) =
            codec::decode_prefix(batch).expect("members encode them");
        let (of_root, others): (_, Vec<_>) =
            assumptions.into_iter().partition(|it| it.tree == TreeId::ROOT);
        (self.attempt.proposal.assumptions, self.attempt.unconfirmed) = (of_root, true);
        self.will_write = true;
        self.settle_assumptions().await?;
        if !self.database.0.runtime.planted(Bug("ImportIgnoresPatches")) {
            self.heed_all_ingested_runs().await?;
        }
        // Before there are writes, which a scan would show.
        let (ranges, points) = others.into_iter().partition(Assumption::is_range);
        self.attempt.proposal.assumptions = ranges;
        self.settle_assumptions().await?;
        self.attempt.proposal.assumptions = points;
        for (index, (tree, key, value)) in decode_all::<Write>(writes).enumerate() {
            if tree == TreeId::MANIFESTS {
                self.log_change(|log| log.extend_from_slice(key))?;
                continue;
            }
            self.attempt.proposal.writes.set(tree, key, value, None);
            if index % (4 * WAVE) == 0 {
                self.account_for_memory()?;
                self.database.0.runtime.yield_now().await;
            }
        }
        self.account_for_memory()
    }

    /// Its commit fails if another ingested run comes first.
    async fn heed_all_ingested_runs(&mut self) -> Result<()> {
        let count = self.ingested_run_count().await?;
        if !self.database.0.ingestion.has_heeded(count) {
            self.let_go();
        }
        self.database.heed_ingested_runs(count).await
    }

    /// Does the disk reads that the assumptions need, in order of key, so that nobody else has to.
    async fn ask_runs(&mut self) -> Result<()> {
        let (database, assumptions) = (&self.database, &mut self.attempt.proposal.assumptions);
        assumptions.sort_unstable_by(|a, b| (a.tree, &a.key).cmp(&(b.tree, &b.key)));
        let mut unsettled = Vec::new();
        for it in assumptions.iter_mut().filter(|it| matches!(it.fact, Fact::Absent)) {
            let settle = |known: &Manifest| match known.generation() {
                generation if generation == it.agrees_with => Some(generation),
                generation => known.levels.excludes(&it.key).then_some(generation),
            };
            match database.0.manifests.with_known(it.tree, settle) {
                Some(Some(generation)) => it.agrees_with = generation,
                Some(None) => unsettled.push(it),
                None => {}
            }
        }
        // A row in the runs refutes nothing, since its leaf may have a tombstone.
        let reads = unsettled.into_iter().map(|it| async move {
            if let (generation, None) =
                database.cold_value(it.tree, &it.key, it.agrees_with).await?
            {
                it.agrees_with = generation;
            }
            Ok::<_, Error>(())
        });
        let mut reads = futures::stream::iter(Vec::from_iter(reads)).buffered(COLD_READS_AT_ONCE);
        while let Some(outcome) = reads.next().await {
            outcome?;
        }
        Ok(())
    }

    /// Turns the assumptions into reads. They stay until that is done, in case it is broken off.
    pub(crate) async fn settle_assumptions(&mut self) -> Result<()> {
        while !self.attempt.proposal.assumptions.is_empty() {
            let first = self.attempt.proposal.assumptions.len().saturating_sub(WAVE);
            let mut wants = Vec::from_iter(
                self.attempt.proposal.assumptions[first..].iter().map(Assumption::want),
            );
            if !self.database.0.forest.warm(&mut wants) {
                self.database.0.forest.acquire(&mut self.claim, &mut wants).await?;
            }
            for near in Vec::from_iter(wants.iter().map(|want| want.near)).into_iter().rev() {
                match self.attempt.proposal.assumptions.last().is_some_and(Assumption::is_range) {
                    true => Box::pin(self.settle_last_range()).await?,
                    false => self.settle_last(near).await?,
                }
                self.attempt.proposal.assumptions.pop();
            }
            self.account_for_memory()?;
            self.database.0.runtime.yield_now().await;
        }
        Ok(())
    }

    async fn settle_last_range(&mut self) -> Result<()> {
        let last = self.attempt.proposal.assumptions.last().expect("one is left");
        let Fact::Rows { high, rows } = &last.fact else { unreachable!("it is a range") };
        let (range, expected) = (KeyRange::new(&last.key, high), rows.clone());
        let mut cursor = Cursor::over(last.tree, range, Direction::Forward, Intent::Read);
        let (mut expected, mut agrees) = (expected.iter().map(|it| (&it.0[..], &it.1[..])), true);
        while agrees && !cursor.rest.is_empty() {
            let found = self.scan_leaf(&mut cursor, WAVE).await?;
            agrees = found.iter().all(|row| expected.next() == Some(row));
        }
        if (agrees && expected.next().is_none())
            || self.database.0.runtime.planted(Bug("ImportIgnoresScans"))
        {
            return Ok(());
        }
        self.database.0.runtime.probe("transaction: an exported scan was refuted");
        self.has_assumed_wrongly = true;
        Err(Error::Conflict)
    }

    async fn settle_last(&mut self, near: Option<conclave_pages::PageId>) -> Result<()> {
        let last = self.attempt.proposal.assumptions.last().expect("one is left");
        let (tree, key, agrees_with) = (last.tree, last.key.clone(), last.agrees_with);
        // As with findings, a generation that has not arrived here is not trusted, nor one before an ingested run.
        let is_current = |it: &Manifest| (it.floor()..=it.generation()).contains(&agrees_with);
        let is_trusted = self.database.0.manifests.with_known(tree, is_current) == Some(true);
        let is_free = |leaf: &Leaf| {
            let spot = Spot::of(leaf, &key);
            match Entry::at(leaf, spot.slot) {
                Entry::Decided(value) => value.is_none().then_some(spot),
                Entry::InRuns(trimmed) => {
                    let agrees = is_trusted && self.database.suffices(agrees_with, trimmed);
                    agrees.then_some(spot)
                }
            }
        };
        let free = matches!(last.fact, Fact::Absent)
            .then(|| self.database.0.forest.read(last.want().near(near), is_free));
        match free.flatten().flatten() {
            Some(source) => {
                self.attempt.proposal.reads.add_point((tree, &key), (agrees_with, None), source)
            }
            None => Box::pin(self.read_stored(tree, &key, crate::Intent::Write)).await?,
        }
        let (fact, reads) = (
            &self.attempt.proposal.assumptions.last().expect("one is left").fact,
            &mut self.attempt.proposal.reads,
        );
        if !fact.admits(reads.last_value()) {
            self.database.0.runtime.probe("transaction: an assumption was wrong");
            self.has_assumed_wrongly = true;
            return Err(Error::Conflict);
        }
        if matches!(fact, Fact::Present) {
            reads.disregard_last_value();
        }
        self.attempt.proposal.writes.locate(tree, &key, reads.recent_spot(tree, &key));
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_assumed_range_keeps_its_bytes() {
        let rows = vec![(KeyBuffer::from_slice(b"k"), b"v".to_vec())];
        let fact = Fact::Rows { high: KeyBuffer::from_slice(b"z"), rows };
        assert_eq!(codec::encode(&fact), b"\x03\x01z\x01\x01k\x01v");
    }
}
