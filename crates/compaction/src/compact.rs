//! Compacting runs, away from the hub.
//!
//! Every member that compacts works out the same plan from a tree's manifest, and takes the merges whose lots
//! fall to it. Members that disagree only waste some work.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use conclave_runs::{Compaction, Edit, Levels, Pace, Purpose, RunId};
use conclave_runtime::{Bug, Task};
use conclave_transaction::{Error, Result, TreeId};
use conclave_types::Member;
use futures::FutureExt;
use tokio::sync::OwnedMutexGuard;

use crate::Compactor;
use crate::policy::{FreeSpace, MergeLoad};

/// One of this member's compactions under way.
pub(crate) struct Job {
    inputs: Vec<RunId>,
    pub load: MergeLoad,
    pub pace: Pace,
    task: Task<()>,
}

impl Job {
    pub fn has_ended(&mut self) -> bool {
        (&mut self.task).now_or_never().is_some()
    }
}

/// Each tree's runs, of which the due compactions spare those that keep a copy on absent disks.
pub(crate) type Survey = Vec<(TreeId, Arc<Levels>)>;

impl Compactor {
    /// This waits only while no pair of disks is whole.
    pub(crate) async fn survey_runs(self) -> Survey {
        let mut trees = Vec::new();
        for (tree, manifest) in self.database().known_manifests() {
            trees.push((tree, manifest.levels.sparing().await));
        }
        trees
    }

    /// Starts at most one job for each tree, the deepest first.
    pub(crate) fn deal_compactions(&self, survey: Survey, jobs: &mut Vec<Job>) {
        let (members, me) = (self.merging_members(), self.database().me());
        let sharers = members.len().max(1);
        let mut trees = Vec::from_iter(survey.into_iter().enumerate());
        trees.sort_by_key(|(_, (_, levels))| std::cmp::Reverse(levels.depth()));
        let mut spared_depths = BTreeMap::new();
        for (turn, (tree, levels)) in trees {
            let share = members.iter().cycle().skip(turn).take(sharers).position(|&it| it == me);
            let is_rival = self.runtime().buggify("compaction: a rival");
            let is_mine =
                |it: &Compaction| is_rival || share == Some((it.lot() % sharers as u64) as usize);
            if levels.spares_any() {
                spared_depths.insert(tree, levels.depth() - levels.unspared_depth());
            }
            if is_rival || share.is_some() {
                self.retirement.lock().note_dealt(tree);
                self.start_next((tree, &levels), jobs, is_mine);
            }
            for Job { load, .. } in jobs.iter_mut().filter(|job| job.load.tree == tree) {
                load.due_merges = levels.due_compactions().len();
                load.expiry_debt_bytes = self.retirement.lock().debt_bytes(tree, &levels);
            }
        }
        self.spared_depths.set(spared_depths);
    }

    /// Those among whom the compactions are dealt out now.
    pub(crate) fn merging_members(&self) -> Vec<Member> {
        let mut members = self.compacting_members();
        if self.space.get().is_tight {
            // Several at once could each take a part of the headroom, and all fail.
            members.truncate(1);
        }
        members
    }

    fn start_next(
        &self,
        (tree, levels): (TreeId, &Arc<Levels>),
        jobs: &mut Vec<Job>,
        is_mine: impl Fn(&Compaction) -> bool,
    ) {
        let space = self.space.get();
        // Flushed runs have places of their own, or they would pile up behind long merges.
        let has_place = |for_flushed: bool| match space.is_tight {
            true => jobs.is_empty(),
            false => {
                let alike = jobs.iter().filter(|job| job.load.takes_flushed_runs == for_flushed);
                alike.count() < self.settings.compactions_max
            }
        };
        let busy = BTreeSet::from_iter(jobs.iter().flat_map(|job| &job.inputs).copied());
        let may = |it: &Compaction| {
            is_mine(it)
                && has_place(it.takes_flushed_runs())
                && it.avoids(&busy)
                && !it.rewrites_a_spared_run()
        };
        let Some(compaction) = self.choose((tree, levels), space, may) else { return };
        let (inputs, pace) =
            (Vec::from_iter(compaction.input_ids()), Pace::new(self.settings.least_pace));
        let load = MergeLoad {
            tree,
            bytes: compaction.input_bytes(),
            takes_flushed_runs: compaction.takes_flushed_runs(),
            due_merges: 0,
            expiry_debt_bytes: 0,
        };
        let task = self.runtime().spawn_owned(self.clone().work_on(tree, compaction, pace.clone()));
        jobs.push(Job { inputs, load, pace, task });
    }

    fn choose(
        &self,
        (tree, levels): (TreeId, &Arc<Levels>),
        space: FreeSpace,
        may: impl Fn(&Compaction) -> bool,
    ) -> Option<Compaction> {
        let planned = std::cell::LazyCell::new(|| {
            let inputs = levels.due_compactions().flat_map(|it| Vec::from_iter(it.input_ids()));
            BTreeSet::from_iter(inputs)
        });
        let is_free = |it: &Compaction| may(it) && it.avoids(&planned);
        let purge = || space.is_full.then(|| levels.purges().find(is_free))?;
        let gather =
            || levels.gatherings(self.extent_size()).find(is_free).filter(|_| self.is_padded());
        let bytes = match self.runtime().buggify("compaction: there is little room") {
            true => levels.bytes() / 4,
            false => space.compaction_bytes,
        };
        let retirement = self.retirement.lock();
        // On full disks it comes first, as it needs the least room and frees the most.
        let urgent = space.is_full.then(|| retirement.next_compaction((tree, levels), &may, true));
        let compaction = (urgent.flatten())
            .or_else(|| levels.due_compactions().find(&may))
            .or_else(|| levels.burials().find(is_free))
            .or_else(|| retirement.next_compaction((tree, levels), is_free, false))
            .or_else(purge)
            .or_else(gather)?;
        Some(compaction.within(bytes).expiring(retirement.expiry(tree)))
    }

    pub(crate) fn compacting_members(&self) -> Vec<Member> {
        let view = self.membership().view();
        let owners = self.router.owners();
        let mut members = Vec::from_iter(view.on_duty());
        if members.len() >= 2 * owners.len() {
            members.retain(|member| !owners.contains(member));
        }
        members
    }

    async fn work_on(self, tree: TreeId, compaction: Compaction, pace: Pace) {
        let began = self.runtime().now();
        match self.compact(tree, &compaction, pace).await {
            Ok(()) => {
                let (bytes, rank) = (compaction.input_bytes(), compaction.target());
                let elapsed = self.runtime().now() - began;
                tracing::info!(%tree, %rank, bytes, ?elapsed, "compacted runs");
            }
            Err(error) => {
                self.rest_after(&error, "a compaction", tree).await;
                if error == Error::NoSpace {
                    // What it had written takes up the room for the next.
                    let _ = self.sweep().await;
                }
            }
        }
        // The next must not be chosen from the runs as they were.
        let _ = self.database().read_manifest(tree).await;
    }

    /// Carries out and publishes `compaction`.
    pub async fn compact(&self, tree: TreeId, compaction: &Compaction, pace: Pace) -> Result<()> {
        if let Some(edit) = compaction.as_move() {
            self.runtime().probe("compaction: runs were moved down as they were");
            return self.publish_edit(tree, compaction, &edit).await;
        }
        let turn = self.take_headroom_turn().await;
        let purpose = if turn.is_some() { Purpose::Compacting } else { Purpose::Merging };
        let outputs = compaction.merge((self.prefixers)(tree).await, pace, purpose).await?;
        self.runtime().probe("compaction: merged");
        if self.runtime().planted(Bug("DeleteRunsBeforePublishing")) {
            self.clone().delete(compaction.input_ids().collect(), self.settings.delete_delay).await;
        }
        let published = self.publish_edit(tree, compaction, &compaction.edit(&outputs)).await;
        let (unlisted, delay) = match published {
            // The next merge waits for their space. A reader that is late finds the new runs.
            Ok(()) if turn.is_some() => (compaction.input_ids().collect(), Duration::ZERO),
            Ok(()) => (compaction.input_ids().collect(), self.settings.delete_delay),
            // Nobody can be reading what was never listed.
            Err(Error::Conflict) => {
                (outputs.iter().map(|run| run.meta.id).collect(), Duration::ZERO)
            }
            // Either may be listed, which a sweep will find out.
            Err(_) => (Vec::new(), Duration::ZERO),
        };
        self.runtime().spawn(self.clone().delete(unlisted, delay).map(|()| drop(turn)));
        self.counters
            .compacted_bytes
            .fetch_add(outputs.iter().map(|it| it.meta.bytes()).sum(), Relaxed);
        published
    }

    /// Only on tight disks, and on one member.
    async fn take_headroom_turn(&self) -> Option<OwnedMutexGuard<()>> {
        let is_first = self.compacting_members().first() == Some(&self.database().me());
        if !is_first || !self.space.get().is_tight {
            return None;
        }
        Some(self.headroom_turn.clone().lock_owned().await)
    }

    /// `Conflict` means that the edit surely has not been made.
    async fn publish_edit(&self, tree: TreeId, compaction: &Compaction, edit: &Edit) -> Result<()> {
        if !self.database().publish_compaction(tree, edit, compaction.target()).await? {
            self.runtime().probe("compaction: a rival came first");
            return Err(Error::Conflict);
        }
        self.runtime().probe("compaction: published");
        self.counters.compactions.fetch_add(1, Relaxed);
        Ok(())
    }

    pub(crate) async fn delete(self, runs: Vec<RunId>, delay: Duration) {
        self.runtime().sleep(delay).await;
        for run in runs {
            if let Err(error) = self.database().runs().delete(run).await {
                tracing::debug!(%run, %error, "a run was left for a sweep");
            }
            self.runtime().probe("compaction: a run was deleted");
        }
    }
}
