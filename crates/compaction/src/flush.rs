//! Moving a tree's rows into runs, a slice of its leaves at a time.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use conclave_runs::{NewRun, Pace, Purpose};
use conclave_runtime::{Bug, Task};
use conclave_transaction::{
    Error, FlushRequest, Growth, KeyRange, Result, Rows, TreeId, unless_tombstone,
};
use conclave_tree::{Generation, Key, Leaf, Step};
use futures::FutureExt;
use parking_lot::Mutex;
use tokio::sync::mpsc;

use crate::Compactor;
use crate::report::{Advice, Agenda, Reporter};

/// About a tenth of a millisecond of work, after which payments get a turn.
const ROWS_PER_TURN: usize = 1024;
const LEAVES_PER_TURN: usize = 8;
/// What a leaf of a delta typically holds.
pub(crate) const LEAF_BYTES: usize = 2048;

/// How often in a row a flush that was asked for may lose a slice to a rival.
const DEFEATS_MAX: usize = 32;
/// Its bytes a second.
const DRAFT_PACE: u64 = 128 << 20;

/// Each has up to three slices in memory.
const FLUSHES_MAX: usize = 2;

/// Bytes a second. Until its flush ends, an oversized tree costs more than that.
const OVERSIZED_PACE: u64 = 48 << 20;

type Writing = Task<Result<(Slice, NewRun)>>;

/// Which entries a flush moves. One that it leaves is like one that has changed since it was copied.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Take {
    All,
    /// All, and the emptied leaves are merged at once, as they are too many to fill again.
    AllAndLeaves,
    /// All, as they lie beneath a patch.
    ForDraft(Purpose),
    Tombstones,
}

impl Take {
    fn purpose(self) -> Purpose {
        match self {
            Self::All | Self::AllAndLeaves => Purpose::Tidying,
            Self::ForDraft(purpose) => purpose,
            Self::Tombstones => Purpose::FlushingDeletes,
        }
    }
}

/// Neighbouring leaves' entries, each as it was when its leaf was marked.
struct Slice {
    tree: TreeId,
    flush: Generation,
    low: Vec<u8>,
    /// Where the next slice begins, unless this is the last.
    high: Option<Vec<u8>>,
    entries: Rows,
    take: Take,
    pace: Pace,
}

impl Compactor {
    /// A tree is flushed by its home, which has most of its leaves. Rivals would undo each other's work.
    pub(crate) async fn keep_flushing(self) {
        let (database, agenda) = (self.database(), Arc::new(Mutex::new(Agenda::default())));
        self.serve_reports(&agenda);
        self.runtime().spawn(self.clone().keep_measuring(agenda.clone()));
        let (pace, mut reporter) = (Pace::new(Pace::UNLIMITED), Reporter::default());
        let mut busy = BTreeMap::<TreeId, Task<()>>::new();
        loop {
            self.runtime().sleep(self.settings.tick).await;
            busy.retain(|_, task| task.now_or_never().is_none());
            agenda.lock().budget.note_flushes_under_way(|tree| busy.contains_key(&tree));
            let is_rival = self.runtime().buggify("flush: a rival");
            let home_of = |tree| self.router.other_owner(tree, &[]).filter(|_| !is_rival);
            let hub = home_of(TreeId::MANIFESTS);
            let is_home = hub.is_none() || self.router.owners().contains(&database.me());
            let reports = {
                let agenda = &mut *agenda.lock();
                reporter.next(database, agenda, &self.settings, home_of, hub.filter(|_| !is_home))
            };
            let outlook = is_home.then(|| {
                self.start_what_is_due(&agenda, &mut busy, &pace, |tree| home_of(tree).is_none());
                agenda.lock().close_tick(database, &self.settings)
            });
            let advice = self.exchange(reports, outlook.unwrap_or_default(), hub, &agenda).await;
            advice.as_ref().inspect(|it| reporter.note_bequest(&it.of_all.bequest, home_of));
            let Advice { of_all, memories } = advice.unwrap_or_default();
            self.choose_proxies(&memories);
            database.meters().growth.set_too_fast(of_all.is_behind);
            database.meters().lookups.set_warm_trees(of_all.warm_trees);
        }
    }

    fn start_what_is_due(
        &self,
        shared: &Arc<Mutex<Agenda>>,
        busy: &mut BTreeMap<TreeId, Task<()>>,
        pace: &Pace,
        is_own: impl Fn(TreeId) -> bool,
    ) {
        let (manifests, mut agenda) = (self.database().known_manifests(), shared.lock());
        let depth = |tree| manifests.get(&tree).map_or(0, |manifest| manifest.levels.depth());
        let may = |tree| {
            is_own(tree) && depth(tree) < self.settings.depth_max && !busy.contains_key(&tree)
        };
        if busy.len() < FLUSHES_MAX
            && let Some((tree, take)) = self.next_flush(&mut agenda, may)
        {
            let flush = self.clone().flush_or_rest(tree, take, pace.clone(), shared.clone());
            busy.insert(tree, self.runtime().spawn_owned(flush));
        }
        let has_room = busy.len() <= FLUSHES_MAX && !self.room.get().is_full;
        let may = |tree| has_room && is_own(tree) && !busy.contains_key(&tree);
        if let Some((tree, retrieval)) = agenda.retrievals.take_due(&self.settings, may) {
            let retrieval = self.clone().retrieve_or_rest(tree, retrieval, shared.clone());
            busy.insert(tree, self.runtime().spawn_owned(retrieval));
        }
        pace.set(agenda.budget.pace(&self.settings));
    }

    fn next_flush(
        &self,
        Agenda { budget, usage, .. }: &mut Agenda,
        may: impl Fn(TreeId) -> bool,
    ) -> Option<(TreeId, Take)> {
        let with_runs = || self.database().known_manifests().into_keys().filter(|&it| may(it));
        if self.room.get().is_full
            && let Some(tree) =
                budget.take_deleting(&may).or_else(|| budget.take_unsearched(with_runs()))
        {
            return Some((tree, Take::Tombstones));
        }
        let is_wanted = !self.room.get().is_full && self.settings.promoted_bytes < u64::MAX;
        let oversized = usage.take_oversized(|tree| is_wanted && may(tree));
        oversized.inspect(|&tree| budget.note_oversized(tree, &self.settings));
        let grown = || Some((budget.take_due(&self.settings, may)?, Take::All));
        oversized.map(|tree| (tree, Take::AllAndLeaves)).or_else(grown)
    }

    async fn flush_or_rest(self, tree: TreeId, take: Take, pace: Pace, agenda: Arc<Mutex<Agenda>>) {
        let began = self.runtime().now();
        let start = if take == Take::All {
            agenda.lock().retrievals.start_of_flush(tree)
        } else {
            Vec::new()
        };
        let pace = if take == Take::AllAndLeaves { Pace::new(OVERSIZED_PACE) } else { pace };
        match self.flush_at((tree, start), take, pace).await {
            Ok(()) if take == Take::AllAndLeaves => {
                tracing::info!(%tree, elapsed = ?self.runtime().now() - began, "flushed an oversized tree");
                agenda.lock().usage.forget_misses();
            }
            Ok(()) => {
                tracing::info!(%tree, elapsed = ?self.runtime().now() - began, "flushed a tree")
            }
            Err(error) => {
                self.rest_after(&error, "a flush", tree).await;
                // It may have tombstones, which full disks must not forget.
                let growth = Growth { tombstones: 1, ..Growth::default() };
                agenda.lock().budget.add([(tree, growth)], &self.settings);
            }
        }
    }

    /// Moves into runs the rows that `tree` has now, but for those that change meanwhile.
    /// It stops early if the disks cannot afford more runs.
    pub async fn flush(&self, tree: TreeId) -> Result<()> {
        self.flush_at((tree, Vec::new()), Take::All, Pace::new(Pace::UNLIMITED)).await
    }

    /// One slice is copied and written while the one before is published and trimmed.
    async fn flush_at(
        &self,
        (tree, start): (TreeId, Vec<u8>),
        take: Take,
        pace: Pace,
    ) -> Result<()> {
        assert!(!TreeId::FIXED.contains(&tree), "a fixed tree has no runs");
        let (written, mut to_publish) = mpsc::channel::<Writing>(1);
        let publish_all = async {
            // It stops at the first that fails, so no slice follows a rival's.
            while let Some(writing) = to_publish.recv().await {
                let (slice, run) = writing.await.map_err(|_| Error::Unavailable)??;
                self.publish(&slice, &[run]).await?;
                self.trim(&slice).await?;
            }
            Ok(())
        };
        tokio::try_join!(biased; publish_all, self.write_slices((tree, start), take, pace, written))
            .map(drop)
    }

    async fn write_slices(
        &self,
        (tree, start): (TreeId, Vec<u8>),
        take: Take,
        pace: Pace,
        written: mpsc::Sender<Writing>,
    ) -> Result<()> {
        let mut flush = self.database().read_manifest(tree).await?.generation().next();
        let owner = |key: &[u8]| self.router.other_owner(tree, key);
        let (first_owner, mut next) = (owner(&start), Some(start));
        // Going on would take the leaves from another owner.
        let is_in_place = |key: &Vec<u8>| owner(key).is_none_or(|it| Some(it) == first_owner);
        while let Some(low) = next.filter(is_in_place) {
            let place = written.reserve().await.map_err(|_| Error::Unavailable)?;
            if take == Take::All && self.is_crowded_by_waste().await {
                self.runtime().probe("flush: put off, as runs are mostly padding");
                break;
            }
            let slice = self.copy((tree, flush), (low, KeyRange::END), take, pace.clone()).await?;
            next = slice.high.clone();
            if !slice.entries.is_empty() {
                place.send(self.runtime().spawn_owned(self.clone().write(slice)));
                flush = flush.next();
            }
        }
        Ok(())
    }

    /// One request at a time, since two might be rivals.
    pub(crate) async fn serve_drafts(self, mut requests: mpsc::UnboundedReceiver<FlushRequest>) {
        while let Some(FlushRequest { tree, range, purpose, mut done }) = requests.recv().await {
            tokio::select! {
                biased;
                () = done.closed() => {}
                outcome = self.flush_thoroughly(tree, &range, purpose) => drop(done.send(outcome)),
            }
        }
    }

    /// Unlike a flush that only makes room, this leaves out no slice and no leaf, however empty.
    async fn flush_thoroughly(
        &self,
        tree: TreeId,
        range: &KeyRange,
        purpose: Purpose,
    ) -> Result<()> {
        let (mut next, mut defeats, take) = (Some(range.low.to_vec()), 0, Take::ForDraft(purpose));
        while let Some(low) = next.clone().filter(|low| low[..] < range.high[..]) {
            let began = self.runtime().now();
            let flush = self.database().read_manifest(tree).await?.generation().next();
            let (slice, run) = match self
                .copy((tree, flush), (low, &range.high), take, Pace::new(DRAFT_PACE))
                .await?
            {
                slice if slice.entries.is_empty() => (slice, None),
                slice => self.clone().write(slice).await.map(|(slice, run)| (slice, Some(run)))?,
            };
            match self.publish(&slice, run.as_slice()).await {
                Ok(()) if self.trim(&slice).await? => (next, defeats) = (slice.high, 0),
                Ok(()) | Err(Error::Conflict) if defeats < DEFEATS_MAX => defeats += 1,
                outcome => return outcome.and(Err(Error::Conflict)),
            }
            // Two that both insist would otherwise spoil each other's trims for ever.
            let longest = (self.runtime().now() - began) * ((1 << defeats.min(4)) - 1);
            let share = self.runtime().random_in(0..1024) as u32;
            self.runtime().sleep(longest.min(4 * self.settings.retry_pause) * share / 1024).await;
        }
        Ok(())
    }

    /// Stops at the leaf that has `high`, or earlier.
    async fn copy(
        &self,
        (tree, flush): (TreeId, Generation),
        (low, high): (Vec<u8>, &[u8]),
        take: Take,
        pace: Pace,
    ) -> Result<Slice> {
        let forest = self.database().forest();
        // A draft's flush cannot be put off, so where extents are scarce each slice fills one.
        let is_thrifty = matches!(take, Take::ForDraft(_)) && self.may_be_crowded();
        let least = if is_thrifty { self.extent_size() as usize } else { 0 };
        let slice_bytes = self.settings.slice_bytes.max(least);
        let (mut entries, mut walk) = (Rows::default(), Walk::from(tree, &low, &pace));
        while let Some(key) = walk.next(self).await? {
            let copy = |leaf: &Leaf| {
                let rest = leaf.range(&key, None).filter(|&(_, value)| {
                    take != Take::Tombstones || unless_tombstone(value).is_none()
                });
                rest.for_each(|(key, value)| entries.push_parts(key.prefix, key.suffix, value));
            };
            walk.step = forest.mark_copied((tree, &key), flush, copy).await?;
            self.runtime().probe("flush: a leaf was marked");
            let is_beyond = walk.step.next.as_deref().is_some_and(|next| next >= high);
            if is_beyond || entries.memory_bytes() >= slice_bytes {
                break;
            }
        }
        self.runtime().probe("flush: copied");
        // Leaves that have stayed empty are merged now, while the others are still full.
        forest.tidy().await;
        self.database().unless_blocked(forest.pages().durable(walk.step.logged_at)).await?;
        Ok(Slice { tree, flush, low, high: walk.step.next, entries, take, pace })
    }

    async fn write(self, slice: Slice) -> Result<(Slice, NewRun)> {
        let prefixer = (self.prefixers)(slice.tree).await;
        let expected_bytes = slice.entries.memory_bytes() as u64 * 5 / 8;
        let writer = self.database().runs().writer(prefixer, expected_bytes);
        let mut writer = writer.paced(slice.pace.clone()).for_purpose(slice.take.purpose());
        if slice.take == Take::Tombstones {
            self.runtime().probe("flush: only tombstones were taken");
        }
        for (index, (key, stored)) in slice.entries.iter().enumerate() {
            writer.push(key, unless_tombstone(stored));
            if index % ROWS_PER_TURN == 0 {
                writer.drain().await?;
                self.runtime().yield_now().await;
            }
        }
        let run = writer.finish().await?.expect("the slice has entries");
        self.runtime().probe("flush: written");
        Ok((slice, run))
    }

    async fn publish(&self, slice: &Slice, runs: &[NewRun]) -> Result<()> {
        if self.runtime().planted(Bug::TrimBeforePublishing) {
            self.trim(slice).await?;
        }
        if !self.database().publish_flush(slice.tree, slice.flush, runs).await? {
            self.runtime().probe("flush: a rival came first");
            for run in runs {
                self.database().runs().delete(run.meta.id).await?;
            }
            return Err(Error::Conflict);
        }
        self.runtime().probe("flush: published");
        self.counters.flushes.fetch_add(1, Relaxed);
        self.counters.flushed_bytes.fetch_add(runs.iter().map(|it| it.meta.bytes()).sum(), Relaxed);
        self.runtime().sleep(self.settings.trim_delay).await;
        Ok(())
    }

    /// Returns false if a later flush has kept it from some leaf.
    async fn trim(&self, slice: &Slice) -> Result<bool> {
        let mut is_whole = true;
        let (forest, mut walk) =
            (self.database().forest(), Walk::from(slice.tree, &slice.low, &slice.pace));
        let ignores_values = self.runtime().planted(Bug::TrimIgnoresValues);
        let is_inside = |key: &Vec<u8>| slice.high.as_ref().is_none_or(|high| key < high);
        while let Some(key) = walk.next(self).await?.filter(is_inside) {
            if self.runtime().buggify("flush: a trim is slow") {
                self.runtime().sleep(self.settings.retry_pause / 8).await;
            }
            let judge = |leaf: &Leaf| slice.judge_from(leaf.low(), ignores_values);
            let is_trimmed;
            (walk.step, is_trimmed) = forest.trim((slice.tree, &key), slice.flush, judge).await?;
            is_whole &= is_trimmed;
            self.runtime().probe("flush: a leaf was trimmed");
            if slice.take == Take::AllAndLeaves {
                forest.offer_if_small(slice.tree, &key);
            }
        }
        self.runtime().probe("flush: trimmed");
        Ok(is_whole)
    }
}

impl Slice {
    /// Says of ascending entries from `low` on whether the slice has just the same.
    fn judge_from<'a>(
        &'a self,
        low: &[u8],
        ignores_values: bool,
    ) -> impl FnMut(Key, &[u8]) -> bool + use<'a> {
        let mut index = self.entries.count_below(low);
        move |key, value| {
            while let Some(copied) = self.entries.get(index) {
                match key.compare(copied.0) {
                    std::cmp::Ordering::Greater => index += 1,
                    order => return order.is_eq() && (value == copied.1 || ignores_values),
                }
            }
            false
        }
    }
}

/// Goes along a tree's leaves, and fetches those that are not here in waves.
pub(crate) struct Walk {
    tree: TreeId,
    pub step: Step,
    leaves: usize,
    fetched: usize,
    pace: Pace,
}

impl Walk {
    pub fn from(tree: TreeId, low: &[u8], pace: &Pace) -> Self {
        let step = Step { next: Some(low.to_vec()), logged_at: Default::default() };
        Self { tree, step, leaves: 0, fetched: 0, pace: pace.clone() }
    }

    /// A key of the next leaf.
    pub async fn next(&mut self, compactor: &Compactor) -> Result<Option<Vec<u8>>> {
        let Some(key) = self.step.next.take() else { return Ok(None) };
        if self.leaves == self.fetched {
            self.fetched += compactor.database().forest().fetch_for_walk(self.tree, &key).await?;
        }
        self.leaves += 1;
        if self.leaves.is_multiple_of(LEAVES_PER_TURN) {
            self.pace.spend(compactor.runtime(), LEAVES_PER_TURN * LEAF_BYTES).await;
        }
        Ok(Some(key))
    }
}
