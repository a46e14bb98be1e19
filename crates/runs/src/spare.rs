//! Keeping the second copy of old rows while no pair of disks is whole, as when a site is away.
//!
//! A run from before has a copy on the absent disks, and whatever replaced it would have none. So it is *spared*: it may
//! change its rank, but is not written anew. Younger runs have one copy anyway, and are merged in levels of their own above it.
//! It goes once it has no row left.

use std::sync::Arc;

use conclave_storage::{Priority, Purpose};
use conclave_types::{Direction, KeyRange};

use crate::file::storage_error;
use crate::levels::into_layers;
use crate::{Compaction, Expiry, Levels, NewRun, Rank, Result, Run, RunId, Scan, Store};

impl Run {
    /// One that cannot be opened may have a second copy.
    async fn is_unmirrored(&self) -> bool {
        self.directory().await.is_ok_and(|directory| directory.file.file.is_unmirrored())
    }
}

impl Store {
    fn has_a_whole_pair(&self) -> bool {
        let Ok(view) = self.group().view() else { return true };
        view.mirror_sets.iter().any(|pair| pair.iter().all(|&disk| view.is_online(disk)))
    }

    /// What a rewriting of `inputs` is for. Only one that would cost a copy needs whole pairs.
    pub(crate) async fn purpose_for(&self, inputs: &[Arc<Run>], purpose: Purpose) -> Purpose {
        for run in inputs {
            if !purpose.rewrites_runs() || !run.is_unmirrored().await {
                return purpose;
            }
        }
        if purpose == Purpose::Compacting { Purpose::Rescuing } else { Purpose::Tidying }
    }

    /// Invariant 8. Disks may have left or returned while the `outputs` were written.
    pub(crate) async fn require_as_many_copies(
        &self,
        (inputs, outputs): (&[Arc<Run>], &[NewRun]),
        purpose: Purpose,
    ) -> Result<()> {
        for id in outputs.iter().map(|run| run.meta.id) {
            let check = self.open_file(id).await?.file.require_whole_pairs().await;
            if check.is_err() && self.purpose_for(inputs, purpose).await.rewrites_runs() {
                return check.map_err(|error| storage_error(id, error));
            }
        }
        Ok(())
    }
}

impl Levels {
    /// The same runs. If no pair is whole, their due compactions spare those that have two copies.
    pub async fn sparing(self: &Arc<Self>) -> Arc<Self> {
        if self.store.has_a_whole_pair() {
            return self.clone();
        }
        let mut levels = self.edited(&Default::default());
        let spared = &mut Arc::get_mut(&mut levels).expect("it is new").spared;
        for (_, run) in &self.runs {
            if !run.is_unmirrored().await {
                spared.insert(run.meta().id);
            }
        }
        levels
    }

    pub fn spares_any(&self) -> bool {
        !self.spared.is_empty()
    }

    pub(crate) fn spares(&self, run: &Run) -> bool {
        self.spared.contains(&run.meta().id)
    }

    /// That part of the depth which merges can do something about.
    pub fn unspared_depth(&self) -> usize {
        if !self.spares_any() {
            return self.depth();
        }
        let unspared = self.runs.iter().filter(|(_, run)| !self.spares(run));
        into_layers(&Vec::from_iter(unspared.cloned())).len()
    }

    /// The spared runs that lie over no others, each with the number of entries in those that lie over it.
    pub fn lowest_spared(&self) -> impl Iterator<Item = (Rank, &Run, u64)> {
        self.runs().filter(|(_, run)| self.spares(run)).filter_map(|(rank, run)| {
            let column = self.column(&run.meta().keys);
            let (lowest, above) = column.split_last()?;
            let entries = above.iter().map(|it| it.meta().digest.entries).sum();
            Arc::ptr_eq(lowest, run).then_some((rank, &**run, entries))
        })
    }

    /// The runs that reach into `keys`. Of two that overlap, the newer comes first.
    fn column(&self, keys: &KeyRange) -> Vec<&Arc<Run>> {
        Vec::from_iter(self.layers.iter().flat_map(|layer| {
            let first = layer.partition_point(|run| run.meta().keys.high <= keys.low);
            layer[first..].iter().take_while(|run| run.meta().keys.low < keys.high)
        }))
    }

    /// Whether one of the lowest runs has a row that is neither hidden nor expired. It hides nothing itself, so it can only
    /// add to the rows of those above it, and it is enough to count.
    pub async fn gives_a_row(&self, id: RunId, expiry: Option<Expiry>) -> Result<bool> {
        let (_, run) = self.runs().find(|(_, run)| run.meta().id == id).expect("it is listed");
        let (keys, mut column) = (&run.meta().keys, self.runs.to_vec());
        column.retain(|(_, other)| other.meta().keys.overlaps(keys));
        let (lowest, above) = column.split_last().expect("it overlaps itself");
        assert_eq!(lowest.1.meta().id, id, "a run that lies over others may hide their rows");
        let mut counts = [0u64; 2];
        for (runs, count) in [&column[..], above].into_iter().zip(&mut counts) {
            let reading = (Priority::Background, usize::MAX);
            let mut scan = Scan::new(&into_layers(runs), keys.clone(), Direction::Forward, reading);
            while !scan.rest().is_empty() {
                scan.read().await?;
                scan.advance(|_, value| {
                    let is_kept = |value| !expiry.as_ref().is_some_and(|it| it(value));
                    *count += u64::from(value.is_some_and(is_kept));
                    true
                });
                self.store.runtime().yield_now().await;
            }
        }
        Ok(counts[0] != counts[1])
    }

    pub fn spares_any_in(&self, range: &KeyRange) -> bool {
        self.runs().any(|(_, run)| self.spares(run) && run.meta().keys.overlaps(range))
    }
}

impl Compaction {
    pub fn rewrites_a_spared_run(&self) -> bool {
        self.takes_a_spared_run() && self.as_move().is_none()
    }

    pub(crate) fn takes_a_spared_run(&self) -> bool {
        !self.avoids(&self.levels.spared)
    }
}
