//! Samples of trees, for a planner.

use conclave_runs::Levels;
use conclave_tree::{Generation, TreeId};
use conclave_types::{BLOCK_SIZE, Direction, KeyBuffer, KeyRange};
use futures::future::try_join_all;

use crate::cold::{Beneath, Portion, unless_tombstone};
use crate::overflow::Header;
use crate::{Database, RESERVED, Result, RowAge, Rows};

/// Rows that were there at about the time of the call. No answer may rest on them.
pub struct Sample {
    /// About how many rows the tree has.
    pub row_count: f64,
    /// Stretches of adjacent rows at even distances, in order. Overflow values are left empty.
    pub stretches: Vec<Rows>,
}

impl Database {
    /// Reads at most `stretches` places of the tree.
    pub async fn sample(
        &self,
        tree: TreeId,
        stretches: usize,
        horizon: Option<RowAge>,
    ) -> Result<Sample> {
        let Sample { row_count, stretches } = self.sample_stored(tree, stretches).await?;
        let count =
            |stretches: &[Rows]| stretches.iter().map(Rows::len).sum::<usize>().max(1) as f64;
        let stored = count(&stretches);
        let kept = |rows: Rows| {
            Ok(rows.kept_from(horizon)?.iter().map(|(key, value)| (key, short(value))).collect())
        };
        let stretches = stretches.into_iter().map(kept).collect::<Result<Vec<Rows>>>()?;
        Ok(Sample { row_count: row_count * (count(&stretches) / stored), stretches })
    }

    async fn sample_stored(&self, tree: TreeId, stretches: usize) -> Result<Sample> {
        let mut sample = self.sample_leaves(tree, stretches).await?;
        let Some(manifest) = self.0.manifests.known(tree) else { return Ok(sample) };
        let digests = manifest.levels.runs().map(|(_, run)| run.meta().digest);
        let rows = digests.map(|it| it.entries as f64 - 2.0 * it.tombstones as f64).sum::<f64>();
        if rows > sample.row_count {
            sample.stretches = self.sample_runs(tree, &manifest.levels, stretches).await?;
        }
        sample.row_count += rows.max(0.0);
        Ok(sample)
    }

    async fn sample_leaves(&self, tree: TreeId, stretches: usize) -> Result<Sample> {
        let (leaves, total) = self.0.forest.sample_leaves(tree, stretches).await?;
        let rows_of = |copy: &conclave_tree::LeafCopy| {
            let mut rows = Rows::default();
            for (key, stored) in copy.leaf().range(&[], Some(&[RESERVED])) {
                unless_tombstone(stored).inspect(|value| rows.push(&key.to_vec(), value));
            }
            rows
        };
        let stretches: Vec<_> = leaves.iter().map(rows_of).collect();
        let seen: usize = stretches.iter().map(Rows::len).sum();
        Ok(Sample { row_count: seen as f64 * total / stretches.len().max(1) as f64, stretches })
    }

    async fn sample_runs(&self, tree: TreeId, levels: &Levels, count: usize) -> Result<Vec<Rows>> {
        let dividers = self.unless_blocked(levels.dividers(count)).await.unwrap_or_default();
        let starts =
            [KeyBuffer::new()].into_iter().chain(dividers).filter(|it| it[..] < [RESERVED][..]);
        let read = |low: KeyBuffer| async move {
            let range = KeyRange::new(&low, &[RESERVED]);
            let beneath = Beneath { tree, range: &range, rest: &range, trimmed: Generation::NONE };
            let portion =
                Portion { bytes: BLOCK_SIZE, ..Portion::rows(Direction::Forward, usize::MAX) };
            let (cold, _) = self.cold_rows(&mut None, beneath, portion).await?;
            Ok(cold.rows)
        };
        try_join_all(Vec::from_iter(starts.map(read))).await
    }
}

fn short(value: &[u8]) -> &[u8] {
    if Header::is_one(value) { &[] } else { value }
}
