//! What a planner and its workers need: samples of trees, and readers that share a snapshot.

use conclave_tree::TreeId;

use crate::overflow::Header;
use crate::{Database, RESERVED, Result, Rows, Transaction};

/// Rows that were there at about the time of the call. No answer may rest on them.
pub struct Sample {
    /// About how many rows the tree has.
    pub row_count: f64,
    /// Stretches of adjacent rows at even distances, in order. Overflow values are left empty.
    pub stretches: Vec<Rows>,
}

impl Database {
    /// Reads at most `stretches` places of the tree.
    pub async fn sample(&self, tree: TreeId, stretches: usize) -> Result<Sample> {
        let (leaves, total) = self.0.forest.sample_leaves(tree, stretches).await?;
        let rows_of = |copy: &conclave_tree::LeafCopy| {
            let mut rows = Rows::default();
            for (key, value) in copy.leaf().range(&[], Some(&[RESERVED])) {
                rows.push(&key.to_vec(), if Header::is_one(value) { &[] } else { value });
            }
            rows
        };
        let stretches: Vec<_> = leaves.iter().map(rows_of).collect();
        let seen: usize = stretches.iter().map(Rows::len).sum();
        Ok(Sample { row_count: seen as f64 * total / stretches.len().max(1) as f64, stretches })
    }
}

impl Transaction {
    /// Whether all that it sees is a snapshot, which others can read for it.
    pub fn can_fork(&self) -> bool {
        self.is_on_snapshot() && !self.has_writes()
    }

    /// Another reader of the same snapshot. See [`Self::adopt_reads`].
    pub fn fork(&self) -> Self {
        assert!(self.can_fork(), "invariant 3: only a snapshot can be shared");
        let mut reader = self.database.begin();
        reader.attempt.snapshot.clone_from(&self.attempt.snapshot);
        reader
    }

    /// Makes the next `confirm` cover what its forks have read so far.
    pub fn adopt_reads(&mut self) {
        self.attempt.unconfirmed = true;
    }
}
