//! Moving a tree's rows into runs, a slice of its leaves at a time.

use std::sync::atomic::Ordering::Relaxed;

use conclave_cluster::{Awaited, Job, JobKind};
use conclave_pages::Mode;
use conclave_runs::{NewRun, Pace, Purpose};
use conclave_runtime::{Bug, Task};
use conclave_transaction::{
    Coverage, Direction, Error, FlushRequest, KeyRange, Result, RowAge, Rows, TreeId,
    unless_tombstone,
};
use conclave_tree::{Generation, Key, Leaf, Side, Step, Want};
use futures::TryFutureExt;
use tokio::sync::mpsc;

use crate::Compactor;
use crate::policy::{Flush, FlushCause, LEAF_BYTES, Outcome};

/// About a tenth of a millisecond of work, after which payments get a turn.
const ROWS_PER_TURN: usize = 1024;
const LEAVES_PER_TURN: usize = 8;

/// How often in a row a flush that was asked for may lose a slice to a rival.
const DEFEATS_MAX: usize = 32;
/// Bytes a second for a flush that a bulk transaction waits for.
const BULK_TRANSACTION_PACE: u64 = 128 << 20;

const TICKS_PER_LOOK_AT_THE_MAP: u32 = 2;

/// With its wait for the slices before it to be published.
type Writing = Task<Result<(Slice, NewRun, Box<dyn Send>)>>;

/// Which entries a flush moves. One that it leaves is like one that has changed since it was copied.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Take {
    All,
    /// All, and the emptied leaves are merged at once, as they are too many to fill again.
    AllAndLeaves,
    /// All, as they lie beneath an ingested run.
    ForBulkTransaction(Purpose),
    Tombstones,
    /// The rows before a settled horizon, which become tombstones, and those.
    Retired(RowAge),
}

impl Take {
    fn of(flush: &Flush) -> Self {
        match (flush.horizon, flush.cause) {
            (Some(horizon), _) => Self::Retired(horizon),
            (None, FlushCause::FullDisks | FlushCause::TightDisks) => Self::Tombstones,
            (None, cause) if cause.frees_leaves() => Self::AllAndLeaves,
            (None, _) => Self::All,
        }
    }

    fn purpose(self) -> Purpose {
        match self {
            Self::All | Self::AllAndLeaves => Purpose::Tidying,
            Self::ForBulkTransaction(purpose) => purpose,
            Self::Tombstones | Self::Retired(_) => Purpose::FlushingDeletes,
        }
    }

    fn takes_live_rows(self) -> bool {
        !matches!(self, Self::Tombstones | Self::Retired(_))
    }

    /// What the run gets for a leaf's value.
    fn value_of(self, stored: &[u8]) -> Option<&[u8]> {
        unless_tombstone(stored)
            .filter(|_| !matches!(self, Self::Retired(horizon) if horizon.retires(stored)))
    }
}

/// Neighbouring leaves' entries, each as it was when its leaf was marked.
struct Slice {
    tree: TreeId,
    coverage: Coverage,
    entries: Rows,
    take: Take,
    pace: Pace,
    job: Job,
    /// The watchdog follows the job for as long as the slice lives.
    _watch: Box<dyn Send + Sync>,
}

impl Compactor {
    /// Each range of a tree is flushed by its home, which has most of its leaves. Rivals would undo each other's work.
    pub(crate) async fn flush_or_rest(self, flush: Flush, pace: Pace) -> Outcome {
        let (began, take) = (self.runtime().now(), Take::of(&flush));
        let Flush { tree, cause, start, .. } = flush;
        self.note_start(cause);
        let mut own = self.router.own_ranges(tree);
        let outcome = loop {
            // Tests have it be a rival.
            let mut ranges = if own.is_empty() { vec![KeyRange::all()] } else { own.clone() };
            ranges.iter_mut().for_each(|range| range.advance_to(&start, Direction::Forward));
            own = tokio::select! {
                biased;
                outcome = self.flush_in_turn((tree, ranges), take, pace.clone()) => break outcome,
                left = self.loss_of_ranges(tree, &own), if take.takes_live_rows() => left,
            };
            self.runtime().probe("flush: its keys went to another home");
            if own.is_empty() {
                return Outcome::Abandoned;
            }
        };
        match outcome {
            Ok(()) => {
                let elapsed = self.runtime().now() - began;
                tracing::info!(%tree, cause = %cause.name(), ?elapsed, "flushed a tree");
                Outcome::Flushed
            }
            Err(error) => {
                self.rest_after(&error, &format!("a flush for {}", cause.name()), tree).await;
                Outcome::Failed
            }
        }
    }

    fn note_start(&self, cause: FlushCause) {
        self.counters.flushes_started[cause as usize].fetch_add(1, Relaxed);
        let runtime = self.runtime();
        match cause {
            FlushCause::Cache => runtime.probe("flush: the trees were about to outgrow the cache"),
            FlushCause::Checkpoints => runtime.probe("flush: a tree's writes were scattered"),
            FlushCause::TightDisks => {
                runtime.probe("flush: tombstones were taken before the disks were full")
            }
            FlushCause::ExpiredRows => {
                runtime.probe("flush: retired rows were taken from the leaves")
            }
            _ => {}
        }
    }

    /// Waits until some of these keys are at home elsewhere, and returns those that are at home here. A flush that went
    /// on would take the new home's leaves back one by one, which passes for a fight. That home flushes them again,
    /// which tight disks cannot afford.
    async fn loss_of_ranges(&self, tree: TreeId, ranges: &[KeyRange]) -> Vec<KeyRange> {
        loop {
            self.runtime().sleep(self.settings.tick * TICKS_PER_LOOK_AT_THE_MAP).await;
            let own = self.router.own_ranges(tree);
            if !ranges.iter().all(|keys| is_within(keys, &own)) && !self.space.get().is_tight {
                return own;
            }
        }
    }

    async fn flush_in_turn(
        &self,
        (tree, ranges): (TreeId, Vec<KeyRange>),
        take: Take,
        pace: Pace,
    ) -> Result<()> {
        if take != Take::Tombstones && self.was_last_flushed_elsewhere(tree, &ranges) {
            // New marks would stop its trim, and the runs would then have those rows twice.
            self.runtime().probe("flush: it waited for another member's trim");
            self.runtime().sleep(self.settings.retry_pause).await;
        }
        let _counted = self.counters.under_way.clone();
        self.flush_at((tree, ranges), take, pace).await
    }

    fn was_last_flushed_elsewhere(&self, tree: TreeId, ranges: &[KeyRange]) -> bool {
        let Some(manifest) = self.database().known_manifests().remove(&tree) else { return false };
        let flushed = manifest.levels.runs().take_while(|(rank, _)| rank.is_flushed());
        let last = flushed.map(|(_, run)| run.meta()).find(|meta| is_within(&meta.keys, ranges));
        last.is_some_and(|meta| meta.id.maker != self.database().me())
    }

    /// Moves into runs the rows that `tree` has now, but for those that change meanwhile.
    /// It stops early if the disks cannot afford more runs.
    pub async fn flush(&self, tree: TreeId) -> Result<()> {
        self.flush_range(tree, KeyRange::all()).await
    }

    /// The same for some of its keys. Other members may flush others meanwhile.
    pub async fn flush_range(&self, tree: TreeId, keys: KeyRange) -> Result<()> {
        self.note_start(FlushCause::Request);
        self.flush_at((tree, vec![keys]), Take::All, Pace::new(Pace::UNLIMITED)).await
    }

    /// One slice is copied and written while the one before is published and trimmed.
    async fn flush_at(
        &self,
        (tree, ranges): (TreeId, Vec<KeyRange>),
        take: Take,
        pace: Pace,
    ) -> Result<()> {
        assert!(!TreeId::FIXED.contains(&tree), "a fixed tree has no runs");
        let _precedence = self.database().forest().pages().take_precedence();
        let (written, mut to_publish) = mpsc::channel::<Writing>(1);
        let publish_all = async {
            let mut own = Vec::new();
            while let Some(writing) = to_publish.recv().await {
                let (mut slice, run, queued) = writing.await.map_err(|_| Error::Unavailable)??;
                drop(queued);
                // Its earlier slices have other keys, whether or not the manifest can tell.
                while own.binary_search(&slice.coverage.after.next()).is_ok() {
                    slice.coverage.after = slice.coverage.after.next();
                }
                let generation = self.publish(&slice, &[run]).await?;
                own.push(generation);
                self.trim(&slice, generation).await?;
            }
            Ok(())
        };
        tokio::try_join!(biased; publish_all, self.write_slices((tree, ranges), take, pace, written))
            .map(drop)
    }

    async fn write_slices(
        &self,
        (tree, ranges): (TreeId, Vec<KeyRange>),
        take: Take,
        pace: Pace,
        written: mpsc::Sender<Writing>,
    ) -> Result<()> {
        let mut mark = Generation::NONE;
        let owner = |key: &[u8]| self.router.other_owner(tree, key);
        let first_owner = ranges.iter().find(|it| !it.is_empty()).and_then(|it| owner(&it.low));
        // Going on would take the leaves from another owner.
        let is_in_place = |key: &[u8]| owner(key).is_none_or(|it| Some(it) == first_owner);
        for mut rest in ranges {
            while !rest.is_empty() && is_in_place(&rest.low) {
                let place = written.reserve().await.map_err(|_| Error::Unavailable)?;
                if take == Take::All && self.is_crowded_by_waste().await {
                    self.runtime().probe("flush: put off, as runs are mostly padding");
                    return Ok(());
                }
                let after = self.database().read_manifest(tree).await?.generation();
                // The least generation that the slice can get, as those before it come first.
                mark = mark.max(after.next());
                let slice =
                    self.copy(tree, (after, mark), (&rest, &rest), take, pace.clone()).await?;
                rest.low = slice.coverage.keys.high.clone();
                if !slice.entries.is_empty() {
                    let writing = self.clone().write(slice).map_ok(|(slice, run)| {
                        let queued = Box::new(slice.job.wait(Awaited::Turn)) as _;
                        (slice, run, queued)
                    });
                    place.send(self.runtime().spawn_owned(writing));
                    mark = mark.next();
                }
            }
        }
        Ok(())
    }

    /// One request at a time, since two might be rivals.
    pub(crate) async fn serve_bulk_transactions(
        self,
        mut requests: mpsc::UnboundedReceiver<FlushRequest>,
    ) {
        while let Some(FlushRequest { tree, range, purpose, mut done }) = requests.recv().await {
            self.note_start(FlushCause::BulkTransaction);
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
        let (mut rest, mut defeats, take) = (range.clone(), 0, Take::ForBulkTransaction(purpose));
        while !rest.is_empty() {
            let (began, all) = (self.runtime().now(), KeyRange::all());
            let after = self.database().read_manifest(tree).await?.generation();
            let (slice, run) = match self
                .copy(
                    tree,
                    (after, after.next()),
                    (&rest, &all),
                    take,
                    Pace::new(BULK_TRANSACTION_PACE),
                )
                .await?
            {
                slice if slice.entries.is_empty() => (slice, None),
                slice => self.clone().write(slice).await.map(|(slice, run)| (slice, Some(run)))?,
            };
            match self.publish(&slice, run.as_slice()).await {
                Ok(generation) if self.trim(&slice, generation).await? => {
                    (rest.low, defeats) = (slice.coverage.keys.high, 0);
                }
                Ok(_) | Err(Error::Conflict) if defeats < DEFEATS_MAX => defeats += 1,
                outcome => return outcome.and(Err(Error::Conflict)),
            }
            // Two that both insist would otherwise spoil each other's trims for ever.
            let longest = (self.runtime().now() - began) * ((1 << defeats.min(4)) - 1);
            let share = self.runtime().random_in(0..1024) as u32;
            self.runtime().sleep(longest.min(4 * self.settings.retry_pause) * share / 1024).await;
        }
        Ok(())
    }

    /// Copies the first leaves of the `wanted` keys, whole as far as they are `within` the other range. The
    /// `mark` is above the generation that it comes `after`.
    async fn copy(
        &self,
        tree: TreeId,
        (after, mark): (Generation, Generation),
        (wanted, within): (&KeyRange, &KeyRange),
        take: Take,
        pace: Pace,
    ) -> Result<Slice> {
        let (forest, job) = (self.database().forest(), Job::default());
        let _watch = Box::new(self.database().membership().watch_job(JobKind::Flush, &job));
        let fetching = job.wait(Awaited::Pages);
        // A bulk transaction's flush cannot be put off, so where extents are scarce each slice fills one.
        let is_thrifty = matches!(take, Take::ForBulkTransaction(_)) && self.may_be_crowded();
        let least = if is_thrifty { self.extent_size() as usize } else { 0 };
        // The tombstones of an index are as large as its entries, and must fit the headroom.
        let is_retiring = matches!(take, Take::Retired(_));
        let most = if is_retiring { self.space.get().compaction_bytes } else { u64::MAX };
        let slice_bytes = (self.settings.slice_bytes.max(least) as u64).min(most).max(1) as usize;
        let (mut entries, mut walk) = (Rows::default(), Walk::over(tree, wanted, &pace));
        let mut keys = within.clone();
        while let Some(key) = walk.next(self).await? {
            let copy = |leaf: &Leaf| {
                let mut low = &key[..];
                if low == &wanted.low[..] {
                    keys.advance_to(leaf.low(), Direction::Forward);
                    low = &keys.low;
                }
                let high =
                    Some(&within.high[..]).filter(|&it| it < leaf.high().unwrap_or(KeyRange::END));
                let rest = leaf.range(low, high);
                let rest =
                    rest.filter(|it| take.takes_live_rows() || take.value_of(it.1).is_none());
                rest.for_each(|(key, value)| entries.push_parts(key.prefix, key.suffix, value));
            };
            walk.step = forest.mark_copied((tree, &key), mark, copy).await?;
            self.runtime().probe("flush: a leaf was marked");
            job.advance(1);
            self.counters.passed_leaves.fetch_add(1, Relaxed);
            if entries.memory_bytes() >= slice_bytes {
                break;
            }
        }
        self.runtime().probe("flush: copied");
        // Leaves that have stayed empty are merged now, while the others are still full.
        forest.tidy().await;
        drop(fetching);
        let _waiting = job.wait(Awaited::Logs);
        self.database().unless_blocked(forest.pages().durable(walk.step.logged_at)).await?;
        walk.step.next.inspect(|high| keys.advance_to(high, Direction::Backward));
        Ok(Slice { tree, coverage: Coverage { after, keys }, entries, take, pace, job, _watch })
    }

    async fn write(self, slice: Slice) -> Result<(Slice, NewRun)> {
        let prefixer = slice.job.during(Awaited::Pages, (self.prefixers)(slice.tree)).await;
        let _waiting = slice.job.wait(Awaited::Disks);
        let left_out = match slice.take {
            Take::Retired(_) => slice.entries.iter().map(|(_, stored)| stored.len()).sum(),
            _ => 0,
        };
        let expected_bytes = (slice.entries.memory_bytes() - left_out) as u64 * 5 / 8;
        let writer = self.database().runs().writer(prefixer, expected_bytes);
        let mut writer = writer.paced(slice.pace.clone()).for_purpose(slice.take.purpose());
        if slice.take == Take::Tombstones {
            self.runtime().probe("flush: only tombstones were taken");
        }
        for (index, (key, stored)) in slice.entries.iter().enumerate() {
            writer.push(key, slice.take.value_of(stored));
            if index % ROWS_PER_TURN == 0 {
                writer.drain().await?;
                slice.job.advance(1);
                self.runtime().yield_now().await;
            }
        }
        let run = writer.finish().await?.expect("the slice has entries");
        self.runtime().probe("flush: written");
        Ok((slice, run))
    }

    async fn publish(&self, slice: &Slice, runs: &[NewRun]) -> Result<Generation> {
        if self.runtime().planted(Bug("TrimBeforePublishing")) {
            self.trim(slice, slice.coverage.after.next()).await?;
        }
        let _waiting = slice.job.wait(Awaited::Named("the commit of its run"));
        let published = self.database().publish_flush(slice.tree, &slice.coverage, runs).await?;
        let Some(generation) = published else {
            self.runtime().probe("flush: a rival came first");
            for run in runs {
                self.database().runs().delete(run.meta.id).await?;
            }
            return Err(Error::Conflict);
        };
        self.runtime().probe("flush: published");
        self.counters.flushes.fetch_add(1, Relaxed);
        self.counters.flushed_bytes.fetch_add(runs.iter().map(|it| it.meta.bytes()).sum(), Relaxed);
        self.runtime().sleep(self.settings.trim_delay).await;
        Ok(generation)
    }

    /// Returns false if a later flush has kept it from some leaf.
    async fn trim(&self, slice: &Slice, generation: Generation) -> Result<bool> {
        let (mut is_whole, keys) = (true, &slice.coverage.keys);
        let (forest, mut walk) =
            (self.database().forest(), Walk::over(slice.tree, keys, &slice.pace));
        let ignores_values = self.runtime().planted(Bug("TrimIgnoresValues"));
        let _waiting = slice.job.wait(Awaited::Pages);
        while let Some(key) = walk.next(self).await? {
            if self.runtime().buggify("flush: a trim is slow") {
                self.runtime().sleep(self.settings.retry_pause / 8).await;
            }
            let judge = |leaf: &Leaf| slice.judge_from(leaf.low(), ignores_values);
            let is_trimmed;
            (walk.step, is_trimmed) =
                forest.trim((slice.tree, &key), (generation, keys), judge).await?;
            is_whole &= is_trimmed;
            slice.job.advance(1);
            self.runtime().probe("flush: a leaf was trimmed");
            self.counters.passed_leaves.fetch_add(1, Relaxed);
            if matches!(slice.take, Take::AllAndLeaves | Take::Retired(_)) {
                forest.offer_if_small(slice.tree, &key);
            }
        }
        self.runtime().probe("flush: trimmed");
        Ok(is_whole)
    }
}

fn is_within(keys: &KeyRange, ranges: &[KeyRange]) -> bool {
    ranges.iter().any(|range| range.joined_with(keys) == *range)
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

/// Goes along the leaves of a range, and fetches those that are not here in waves.
pub(crate) struct Walk {
    tree: TreeId,
    high: Vec<u8>,
    pub step: Step,
    leaves: usize,
    fetched: usize,
    pace: Pace,
}

impl Walk {
    pub fn over(tree: TreeId, keys: &KeyRange, pace: &Pace) -> Self {
        let step = Step { next: Some(keys.low.to_vec()), logged_at: Default::default() };
        Self { tree, high: keys.high.to_vec(), step, leaves: 0, fetched: 0, pace: pace.clone() }
    }

    /// A key of the next leaf.
    pub async fn next(&mut self, compactor: &Compactor) -> Result<Option<Vec<u8>>> {
        let Some(key) = self.step.next.take_if(|key| *key < self.high) else { return Ok(None) };
        let forest = compactor.database().forest();
        // Merges make the count wrong, and a full cache may have dropped the rest of a wave.
        let is_here = || forest.has_leaf(Want::new(self.tree, &key, Side::At, Mode::Exclusive));
        if self.leaves == self.fetched || !is_here() {
            self.fetched = self.leaves + forest.fetch_for_walk(self.tree, &key, &self.high).await?;
        }
        self.leaves += 1;
        if self.leaves.is_multiple_of(LEAVES_PER_TURN) {
            self.pace.spend(compactor.runtime(), LEAVES_PER_TURN * LEAF_BYTES).await;
        }
        Ok(Some(key))
    }
}
