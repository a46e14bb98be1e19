//! Rows that have expired: what a merge makes of them, and which runs are worth a merge for their sake.

use std::sync::Arc;

use conclave_storage::Priority;

use crate::file::PAYLOAD_SIZE;
use crate::list::List;
use crate::{Compaction, Levels, Rank, Result, Run, RunId};

/// Says of a value whether it has expired, and so counts as a tombstone.
pub type Expiry = Arc<dyn Fn(&[u8]) -> bool + Send + Sync>;

impl Run {
    /// What `look` makes of the values in up to `count` blocks of rows, which lie at even distances.
    pub async fn sample_values<T>(
        &self,
        count: u64,
        look: impl Fn(&[u8]) -> T,
    ) -> Result<Vec<Vec<T>>> {
        let (directory, mut samples) = (self.directory().await?, Vec::new());
        let places = || directory.segments.iter().flat_map(|segment| segment.blocks.clone());
        let step = places().count().div_ceil(count as usize).max(1);
        for place in Vec::from_iter(places().skip(step / 2).step_by(step)) {
            let block = self.read(directory, place..place + 1, Priority::Background).await?;
            let values = List::of_rows(&block[..PAYLOAD_SIZE]).and_then(|rows| {
                let (mut rows, mut values) = (rows.cursor(), Vec::new());
                while rows.advance()? {
                    values.extend(rows.value().map(&look));
                }
                Ok(values)
            });
            samples.push(values.map_err(|it| self.malformed(it))?);
        }
        Ok(samples)
    }
}

impl Levels {
    /// A compaction that takes the listed run `id` down a level, or at the bottom writes it anew.
    pub fn rewriting(self: &Arc<Self>, id: RunId) -> Option<Compaction> {
        let at = self.runs.iter().position(|(_, run)| run.meta().id == id)?;
        if self.runs[at].0 > Rank::BOTTOM {
            return self.sinking(move |run| run.meta().id == id).next();
        }
        let mut compaction = Compaction::new(self, vec![self.runs[at].clone()], Rank::BOTTOM);
        let least = compaction.run_bytes() / 2;
        let is_small = |(_, run): &&(Rank, Arc<Run>)| run.meta().bytes() < least;
        match is_small(&&self.runs[at]) {
            // Runs would otherwise only ever get smaller.
            true => compaction.inputs.extend(self.runs.get(at + 1).filter(is_small).cloned()),
            false => compaction.lot = id.number,
        }
        Some(compaction)
    }
}

impl Compaction {
    pub fn expiring(self, expiry: Option<Expiry>) -> Self {
        Self { expiry, ..self }
    }
}
