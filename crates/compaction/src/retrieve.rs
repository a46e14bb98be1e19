//! Taking a range of rows back from the runs, just ahead of those who delete them.
//!
//! Whoever consumes a table from one end leaves a tombstone for each row that is in a run, just where
//! every scan begins. A row that no run holds needs none. So a *retrieval* is a flush in reverse:
//!
//! 1. **Mark** the range's leaves with the next generation. No entry can now leave them.
//! 2. **Promote** the runs' rows, by ordinary transactions that write them again unchanged. Snapshots, and
//!    whoever keeps writers out, therefore need know nothing of it.
//! 3. **Publish** a generation, with the range cut out of all runs. No answer changes, since the
//!    leaves hide every row that goes.
//! 4. **Trim** the range's tombstones, which hide nothing any more.

use std::collections::BTreeSet;
use std::sync::atomic::Ordering::Relaxed;

use conclave_runs::{Excision, Levels, Pace, Remnants};
use conclave_runtime::Bug;
use conclave_transaction::{
    Coverage, Direction, Error, Intent, KeyRange, Result, Rows, TreeId, unless_tombstone,
};
use conclave_tree::{Generation, Key, Leaf};
use parking_lot::Mutex;

use crate::Compactor;
use crate::flush::Walk;
use crate::policy::{Frontier, LEAF_BYTES, Outcome, Retrieval, URGENCY};

/// Of a transaction that promotes. A larger one would more often meet a consumer.
const PROMOTED_BYTES: usize = 12 << 10;

/// Bytes a second. It must outrun any consumer.
const PACE: u64 = 128 << 20;

/// After a retrieval, reports of the clutter that it has cleared may come for so many ticks.
const TICKS_OF_ECHO: u32 = 3;

impl Compactor {
    pub(crate) async fn retrieve_or_rest(self, tree: TreeId, retrieval: Retrieval) -> Outcome {
        let (began, is_urgent) = (self.runtime().now(), retrieval.witness.is_none());
        match self.retrieve(tree, retrieval).await {
            Ok(None) => Outcome::Abandoned,
            Ok(Some((frontier, bytes))) => {
                let elapsed = self.runtime().now() - began;
                tracing::info!(%tree, is_urgent, bytes, ?elapsed, "retrieved rows");
                Outcome::Retrieved { frontier, bytes }
            }
            Err(error) => {
                self.rest_after(&error, "a retrieval", tree).await;
                Outcome::Failed
            }
        }
    }

    /// Returns where it ended, and how much it brought back.
    async fn retrieve(
        &self,
        tree: TreeId,
        mut retrieval: Retrieval,
    ) -> Result<Option<(Frontier, u64)>> {
        // It covers all of the home's range, so that the leaves at its own edges need no more tombstones either.
        let mut own = self.router.own_ranges(tree);
        own.retain(|keys| keys.overlaps(&retrieval.rest));
        let first =
            if retrieval.direction == Direction::Forward { own.first() } else { own.last() };
        let Some(keys) = first.cloned() else { return Ok(None) };
        retrieval.rest.advance_to(&keys.low, Direction::Forward);
        retrieval.rest.advance_to(&keys.high, Direction::Backward);
        if retrieval.rest.is_empty() || self.is_there(tree, retrieval.witness.as_deref()).await? {
            return Ok(None);
        }
        if self.is_crowded_by_waste().await {
            self.runtime().probe("retrieval: put off, as runs are mostly padding");
            return Ok(None);
        }
        let manifest = self.database().read_manifest(tree).await?;
        let (coverage, levels) =
            (Coverage { after: manifest.generation(), keys }, &manifest.levels);
        let (rows, mut range) = self.first_rows(levels, &retrieval).await?;
        if levels.sparing().await.spares_any_in(&range) {
            self.runtime().probe("retrieval: put off, as it would cost rows a copy");
            self.runtime().sleep(self.settings.retry_pause).await;
            return Ok(None);
        }
        self.mark((tree, coverage.after.next()), &mut range, &retrieval).await?;
        let rows = Rows::from_iter(rows.iter().filter(|(key, _)| range.contains(key)));
        let (prefixer, pace) = ((self.prefixers)(tree).await, Pace::new(PACE));
        // Each file is one more wait in which a rival may come first, and takes a whole extent anyway.
        let first_bytes = self.extent_size().max(self.settings.retrieval_bytes() as u64);
        let remnants = Remnants { prefixer, pace, first_bytes };
        let excise = async { Ok(levels.excise(&range, &remnants).await?) };
        let ((), excision) =
            tokio::try_join!(biased; self.promote(tree, &coverage, &rows), excise)?;
        self.runtime().probe("retrieval: promoted");
        let after = self.publish_excision(tree, &coverage, excision).await?;
        if self.runtime().buggify("retrieval: a trim is slow") {
            self.runtime().sleep(self.settings.retry_pause / 8).await;
        }
        self.trim_tombstones(tree, &Coverage { after, ..coverage }, &range).await?;
        Ok(Some((self.frontier_after(retrieval, &range, &rows), rows.memory_bytes() as u64)))
    }

    async fn is_there(&self, tree: TreeId, key: Option<&[u8]>) -> Result<bool> {
        let Some(key) = key else { return Ok(false) };
        Ok(self.database().begin().get(tree, key, Intent::Read).await?.is_some())
    }

    /// The runs' next rows, and the range that they are all of.
    async fn first_rows(&self, levels: &Levels, retrieval: &Retrieval) -> Result<(Rows, KeyRange)> {
        let (mut rows, mut scan) =
            (Rows::default(), levels.scan(retrieval.rest.clone(), retrieval.direction));
        while !scan.rest().is_empty() && rows.memory_bytes() < retrieval.bytes {
            scan.read().await?;
            scan.advance(|key, value| {
                value.into_iter().for_each(|value| rows.push_parts(&[], key, value));
                rows.memory_bytes() < retrieval.bytes
            });
            self.runtime().yield_now().await;
        }
        Ok((rows, retrieval.rest.before(scan.rest(), retrieval.direction)))
    }

    /// Shortens a forward `range` that has far more leaves than its rows would fill.
    async fn mark(
        &self,
        (tree, generation): (TreeId, Generation),
        range: &mut KeyRange,
        retrieval: &Retrieval,
    ) -> Result<()> {
        let mut walk = Walk::over(tree, range, &Pace::new(PACE));
        let mut leaves = 0;
        while let Some(key) = walk.next(self).await? {
            if retrieval.direction == Direction::Forward
                && leaves > URGENCY * self.settings.retrieval_bytes().div_ceil(LEAF_BYTES)
            {
                range.high = key[..].into();
                break;
            }
            walk.step =
                self.database().forest().mark_copied((tree, &key), generation, |_| ()).await?;
            leaves += 1;
        }
        self.runtime().probe("retrieval: marked");
        Ok(())
    }

    async fn promote(&self, tree: TreeId, coverage: &Coverage, rows: &Rows) -> Result<()> {
        let bytes = PROMOTED_BYTES.min(self.settings.retrieval_bytes() / URGENCY);
        let count = (rows.len() * bytes / rows.memory_bytes().max(1)).max(1);
        let skips_some = self.runtime().planted(Bug("RetrievalSkipsRows"));
        for first in (0..rows.len()).step_by(count) {
            let indexes = first + usize::from(skips_some)..rows.len().min(first + count);
            let mut transaction = self.database().begin_for_system();
            transaction.expect_writes();
            loop {
                let attempt = async {
                    let rows = indexes.clone().map(|index| rows.row(index));
                    let is_welcome = (self.gate)(&mut transaction, tree).await?
                        && transaction.promote(tree, coverage, rows).await?;
                    transaction.commit().await.map(|()| is_welcome)
                };
                match attempt.await {
                    Err(Error::Conflict) => transaction.restart().await?,
                    Ok(true) => break,
                    outcome => return outcome.and(Err(Error::Conflict)),
                }
            }
        }
        Ok(())
    }

    /// The marks, and the entries that were seen, precede this commit in the log or were durable.
    async fn publish_excision(
        &self,
        tree: TreeId,
        coverage: &Coverage,
        excision: Excision,
    ) -> Result<Generation> {
        let published = self.database().publish_retrieval(tree, coverage, &excision).await?;
        let unlisted = match published {
            Some(_) => excision.edit.removed.iter().map(|&(_, run)| run).collect(),
            None => excision.remnants.iter().map(|run| run.meta.id).collect(),
        };
        self.runtime().spawn(self.clone().delete(unlisted, self.settings.delete_delay));
        let Some(generation) = published else {
            self.runtime().probe("retrieval: a rival came first");
            return Err(Error::Conflict);
        };
        self.runtime().probe("retrieval: published");
        self.counters.retrievals.fetch_add(1, Relaxed);
        Ok(generation)
    }

    /// An ingested run marks no leaf, so a tombstone that is newer than a later generation may hide its row. The
    /// first pass therefore only ends the need for tombstones, and notes those that are there.
    async fn trim_tombstones(
        &self,
        tree: TreeId,
        published: &Coverage,
        range: &KeyRange,
    ) -> Result<()> {
        let retrieval = (published.after, &published.keys);
        let (forest, seen) = (self.database().forest(), Mutex::new(BTreeSet::new()));
        let note = |key: Key, stored: &[u8]| {
            let key = unless_tombstone(stored).is_none().then(|| key.to_vec());
            seen.lock().extend(key.filter(|key| range.contains(key)));
            false
        };
        let mut walk = Walk::over(tree, range, &Pace::new(PACE));
        while let Some(key) = walk.next(self).await? {
            (walk.step, _) = forest.trim((tree, &key), retrieval, |_: &Leaf| note).await?;
        }
        if self.database().may_be_rivalled(tree, published).await?
            && !self.runtime().planted(Bug("RetrievalTrimsAnyTombstone"))
        {
            return Ok(());
        }
        let seen = seen.into_inner();
        let goes = |key: Key, stored: &[u8]| {
            unless_tombstone(stored).is_none() && seen.contains(&key.to_vec())
        };
        let mut next = seen.first();
        while let Some(key) = next {
            let (step, _) = forest.trim((tree, key), retrieval, |_: &Leaf| goes).await?;
            forest.offer_if_small(tree, key);
            next = step.next.and_then(|edge| seen.range(edge..).next());
            self.runtime().yield_now().await;
        }
        self.runtime().probe("retrieval: trimmed");
        Ok(())
    }

    /// The next retrieval is due when a third of these `rows` has been deleted.
    fn frontier_after(&self, last: Retrieval, range: &KeyRange, rows: &Rows) -> Frontier {
        let Retrieval { mut rest, direction, .. } = last;
        rest.advance_to(range.end(direction), direction);
        let witness = rows.get(0).map(|(key, _)| key.into());
        let next = Retrieval { rest, direction, bytes: self.settings.retrieval_bytes(), witness };
        let lead_bytes = if rows.is_empty() { u64::MAX } else { rows.memory_bytes() as u64 / 3 };
        Frontier { next, lead_bytes, echo_ticks: TICKS_OF_ECHO }
    }
}
