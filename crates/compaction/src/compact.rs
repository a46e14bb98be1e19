//! Compacting runs, away from the hub.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use conclave_runs::{Compaction, Edit, Levels, NewRun, Pace, Purpose, RunId};
use conclave_runtime::Bug;
use conclave_transaction::{Error, Result, TreeId};
use conclave_types::Member;
use futures::FutureExt;
use parking_lot::Mutex;
use tokio::sync::OwnedMutexGuard;

use crate::room::Room;
use crate::{Compactor, Settings};

/// This member's compactions under way.
#[derive(Default)]
struct Busy {
    compactions: usize,
    inputs: BTreeSet<RunId>,
}

/// A merge is at least this much quicker than its tree grows. Each byte is merged about a dozen times, and
/// the merges of one tree mostly take turns.
const PACE_PER_GROWTH: u64 = 8;

/// The size of each tree's runs, and what has been added to them within about `Settings::debt_horizon`.
#[derive(Default)]
struct Arrivals(BTreeMap<TreeId, (u64, u64)>);

impl Arrivals {
    /// To be called once for each tick.
    fn note(&mut self, sizes: impl Iterator<Item = (TreeId, u64)>, settings: &Settings) {
        let kept = 1.0 - settings.tick.div_duration_f64(settings.debt_horizon);
        let update = |(tree, size): (TreeId, u64)| {
            let (before, recent) = self.0.get(&tree).copied().unwrap_or((size, 0));
            (tree, (size, (recent as f64 * kept) as u64 + size.saturating_sub(before)))
        };
        self.0 = sizes.map(update).collect();
    }

    /// The debt for which a merge of so many bytes would keep up with the tree.
    fn as_debt(&self, tree: TreeId, input_bytes: u64) -> u64 {
        (self.0[&tree].1 * PACE_PER_GROWTH).saturating_sub(input_bytes)
    }
}

impl Compactor {
    pub(crate) async fn keep_compacting(self) {
        let busy = Arc::new(Mutex::new(Busy::default()));
        let mut arrivals = Arrivals::default();
        loop {
            self.runtime().sleep(self.settings.tick).await;
            let (mut members, me, room) =
                (self.compacting_members(), self.database().me(), self.room.get());
            let manifests = self.database().known_manifests();
            arrivals.note(
                manifests.iter().map(|(&tree, it)| (tree, it.levels.bytes())),
                &self.settings,
            );
            let mut compactions_max = self.settings.compactions_max;
            if room.is_tight {
                // Several at once could each take a part of the headroom, and all fail.
                members.truncate(1);
                compactions_max = 1;
            }
            // The trees are dealt out in turn. Members that disagree on that only waste some work.
            let dealt = manifests.into_iter().zip(members.iter().cycle());
            let is_mine = |member| member == me || self.runtime().buggify("compaction: a rival");
            let mut trees = Vec::from_iter(dealt.filter(|(_, it)| is_mine(**it)).map(|it| it.0));
            trees.sort_by_key(|(_, manifest)| std::cmp::Reverse(manifest.levels.depth()));
            for (tree, manifest) in trees {
                self.retirement.lock().note_dealt(tree);
                let mut state = busy.lock();
                if state.compactions < compactions_max
                    && let Some(compaction) =
                        self.choose((tree, &manifest.levels), &state.inputs, room)
                {
                    state.compactions += 1;
                    state.inputs.extend(compaction.input_ids());
                    let debt = manifest.levels.debt_bytes()
                        + self.retirement.lock().debt_bytes(tree, &manifest.levels);
                    let debt = debt.max(arrivals.as_debt(tree, compaction.input_bytes()));
                    self.runtime().spawn(self.clone().work_on(
                        tree,
                        compaction,
                        debt,
                        busy.clone(),
                    ));
                }
            }
        }
    }

    fn choose(
        &self,
        (tree, levels): (TreeId, &Arc<Levels>),
        busy: &BTreeSet<RunId>,
        room: Room,
    ) -> Option<Compaction> {
        let purge = || levels.next_purge(busy).filter(|_| room.is_full);
        let gather =
            || levels.next_gathering(busy, self.extent_size()).filter(|_| self.is_padded());
        let bytes = match self.runtime().buggify("compaction: there is little room") {
            true => levels.bytes() / 4,
            false => room.compaction_bytes,
        };
        let retirement = self.retirement.lock();
        let retire = |is_urgent| retirement.next_compaction((tree, levels), busy, is_urgent);
        // On full disks it comes first, as it needs the least room and frees the most.
        let compaction = (room.is_full.then(|| retire(true)).flatten())
            .or_else(|| levels.next_compaction(busy))
            .or_else(|| retire(false))
            .or_else(purge)
            .or_else(gather)?;
        Some(compaction.within(bytes).expiring(retirement.expiry(tree)))
    }

    fn compacting_members(&self) -> Vec<Member> {
        let view = self.membership().view();
        let owners = self.router.owners();
        let mut members = Vec::from_iter(view.on_duty());
        if members.len() >= 2 * owners.len() {
            members.retain(|member| !owners.contains(member));
        }
        members
    }

    async fn work_on(
        self,
        tree: TreeId,
        compaction: Compaction,
        debt: u64,
        busy: Arc<Mutex<Busy>>,
    ) {
        let began = self.runtime().now();
        match self.compact(tree, &compaction, debt).await {
            Ok(()) => {
                let (bytes, rank) = (compaction.input_bytes(), compaction.target());
                let elapsed = self.runtime().now() - began;
                tracing::info!(%tree, %rank, bytes, debt, ?elapsed, "compacted runs");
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
        let mut busy = busy.lock();
        busy.compactions -= 1;
        compaction.input_ids().for_each(|id| _ = busy.inputs.remove(&id));
    }

    /// Carries out and publishes `compaction`, the quicker the greater its tree's `debt`.
    pub async fn compact(&self, tree: TreeId, compaction: &Compaction, debt: u64) -> Result<()> {
        if let Some(edit) = compaction.as_move() {
            self.runtime().probe("compaction: runs were moved down as they were");
            return self.publish_edit(tree, compaction, &edit).await;
        }
        let turn = self.take_headroom_turn().await;
        let purpose = if turn.is_some() { Purpose::Compacting } else { Purpose::Merging };
        let outputs = self.merge(tree, compaction, (debt, purpose)).await?;
        self.runtime().probe("compaction: merged");
        if self.runtime().planted(Bug::DeleteRunsBeforePublishing) {
            self.clone().delete(compaction.input_ids().collect(), self.settings.delete_delay).await;
        }
        let published = self.publish_edit(tree, compaction, &compaction.edit(&outputs)).await;
        let (unlisted, delay) = match published {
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
        if !is_first || !self.room.get().is_tight {
            return None;
        }
        Some(self.headroom_turn.clone().lock_owned().await)
    }

    async fn merge(
        &self,
        tree: TreeId,
        compaction: &Compaction,
        (debt, purpose): (u64, Purpose),
    ) -> Result<Vec<NewRun>> {
        let owed = (compaction.input_bytes() + debt) as f64;
        let pace = (owed / self.settings.debt_horizon.as_secs_f64()) as u64;
        let pace = Pace::new(pace.max(self.settings.least_pace));
        Ok(compaction.merge((self.prefixers)(tree).await, pace, purpose).await?)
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_pace_follows_a_trees_growth_and_not_its_size() {
        let (settings, mut arrivals, mut size) =
            (Settings::default(), Arrivals::default(), 1 << 40);
        let mut pace_after = |bytes_per_tick| {
            for _ in 0..2000 {
                size += bytes_per_tick;
                arrivals.note([(TreeId::ROOT, size)].into_iter(), &settings);
            }
            arrivals.as_debt(TreeId::ROOT, 0) / settings.debt_horizon.as_secs() / 1_000_000
        };
        assert_eq!([0, 1_000_000, 0].map(&mut pace_after), [0, 79, 0]);
    }
}
