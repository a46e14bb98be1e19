//! Cutting a range of keys out of all the runs of a tree.

use std::sync::Arc;

use conclave_storage::{Priority, Purpose};
use conclave_types::{Direction, KeyRange};

use crate::filter::KeyHash;
use crate::layout::{Digest, RunId};
use crate::{Edit, Error, Levels, Listed, NewRun, Pace, Prefixer, Rank, Result, Run, Scan};

/// About a tenth of a millisecond of work, after which other tasks get a turn.
const ENTRIES_PER_TURN: usize = 512;

/// The runs that reach into a range, and what is left of them without it, at the same ranks.
pub struct Excision {
    pub range: KeyRange,
    pub edit: Edit,
    pub remnants: Vec<NewRun>,
}

/// How remnants are written.
pub struct Remnants {
    pub prefixer: Option<Prefixer>,
    pub pace: Pace,
    /// The size of the one just above the range. Each further one is twice as large, so that cutting
    /// out range after range does not rewrite a large run each time.
    pub first_bytes: u64,
}

impl Levels {
    pub async fn excise(&self, range: &KeyRange, remnants: &Remnants) -> Result<Excision> {
        let (mut edit, mut cut, mut all) = (Edit::default(), Vec::new(), Vec::new());
        for (rank, run) in self.reaching_into(range) {
            edit.removed.push((rank, run.meta().id));
            let keys = &run.meta().keys;
            if keys.low < range.low || range.high < keys.high {
                let left = remnants.of(run, range).await?;
                edit.added.extend(left.iter().map(|it| Listed { rank, meta: it.meta.clone() }));
                cut.push(run.clone());
                all.extend(left);
            }
        }
        self.store.stamp(&all).await?;
        self.store.require_as_many_copies((&cut, &all), Purpose::Merging).await?;
        Ok(Excision { range: range.clone(), edit, remnants: all })
    }

    /// Whether just the same runs still reach into the range. Each remnant then takes the place of a
    /// run that spanned it, which keeps invariant 4.
    pub fn admits_excision(&self, excision: &Excision) -> bool {
        let id = |(rank, run): (Rank, &Arc<Run>)| -> (Rank, RunId) { (rank, run.meta().id) };
        self.reaching_into(&excision.range).map(id).eq(excision.edit.removed.iter().copied())
    }

    fn reaching_into(&self, range: &KeyRange) -> impl Iterator<Item = (Rank, &Arc<Run>)> {
        self.runs().filter(|(_, run)| run.meta().keys.overlaps(range))
    }
}

impl Remnants {
    /// Invariant 5 holds here too.
    async fn of(&self, run: &Arc<Run>, range: &KeyRange) -> Result<Vec<NewRun>> {
        let (layer, reading) = (Arc::from([run.clone()]), (Priority::Background, usize::MAX));
        let mut scan = Scan::new(&[layer], KeyRange::all(), Direction::Forward, reading);
        let (below, above) =
            (KeyRange::new(&[], &range.low), KeyRange::new(&range.high, KeyRange::END));
        let mut outputs = Vec::from_iter(self.write(run, &mut scan, &below, u64::MAX).await?);
        let mut digest = Digest::default();
        while scan.rest().overlaps(range) {
            scan.read().await?;
            scan.advance_within(range, |key, value| {
                digest += Digest::of(KeyHash::of(key), value);
                true
            });
            run.store.runtime().yield_now().await;
        }
        let mut bytes = self.first_bytes;
        while !scan.rest().is_empty() {
            outputs.extend(self.write(run, &mut scan, &above, bytes).await?);
            bytes = bytes.saturating_mul(2);
        }
        outputs.iter().for_each(|it| digest += it.meta.digest);
        if digest == run.meta().digest {
            return Ok(outputs);
        }
        Err(Error::Damaged(run.meta().id, format!("cutting it up gave {digest:?}")))
    }

    /// Makes a run of about the next `bytes` of the scan that are within `range`.
    async fn write(
        &self,
        run: &Arc<Run>,
        scan: &mut Scan,
        range: &KeyRange,
        bytes: u64,
    ) -> Result<Option<NewRun>> {
        let writer = run.store.writer(self.prefixer.clone(), bytes.min(run.meta().bytes()));
        let purpose = run.store.purpose_for(std::slice::from_ref(run), Purpose::Merging).await;
        let mut writer = writer.paced(self.pace.clone()).for_purpose(purpose);
        while !range.is_empty() && scan.rest().overlaps(range) && writer.bytes() < bytes {
            scan.read().await?;
            let mut count = 0;
            scan.advance_within(range, |key, value| {
                writer.push(key, value);
                count += 1;
                count < ENTRIES_PER_TURN
            });
            writer.drain().await?;
            run.store.runtime().yield_now().await;
        }
        writer.finish_unstamped().await
    }
}
