//! Keeping the second copy of old rows while no pair of disks is whole, as when a site is away.
//!
//! A run from before has a copy on the absent disks, and whatever replaced it would have none. So it is *spared*: it may
//! change its rank, but is not written anew. Younger runs have one copy anyway, and are merged in levels of their own above it.

use std::sync::Arc;

use conclave_storage::Purpose;
use conclave_types::KeyRange;

use crate::file::storage_error;
use crate::levels::into_layers;
use crate::{Compaction, Levels, NewRun, Result, Run, Store};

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
            if purpose != Purpose::Merging || !run.is_unmirrored().await {
                return purpose;
            }
        }
        Purpose::Tidying
    }

    /// Invariant 8. Disks may have left or returned while the `outputs` were written.
    pub(crate) async fn require_as_many_copies(
        &self,
        (inputs, outputs): (&[Arc<Run>], &[NewRun]),
        purpose: Purpose,
    ) -> Result<()> {
        for id in outputs.iter().map(|run| run.meta.id) {
            let check = self.open_file(id).await?.file.require_whole_pairs(purpose).await;
            if check.is_err() && self.purpose_for(inputs, purpose).await != Purpose::Tidying {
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
