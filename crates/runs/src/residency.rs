//! Deciding which filter planes, prefix ends and block indexes are in memory.
//!
//! They are never paged: a filter that had to be read would cost more than the read that it saves.
//! Instead each is worth the reads that it saves for each of its bytes, and the most worthy are kept.
//! Small layers therefore come first, and less memory costs a little more I/O.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::Duration;

use conclave_runtime::Watched;
use conclave_storage::Priority;
use conclave_types::KeyRange;
use futures::future::try_join_all;
use futures::{StreamExt, stream};
use parking_lot::Mutex;

use crate::ends::Ends;
use crate::filter::{PLANES, PLANES_MIN};
use crate::layout::Segment;
use crate::run::Resident;
use crate::share::WEIGHT_OF_FOREIGN_KEYS;
use crate::{Levels, Result, Run, Store};

/// How much of a demand is remembered from one decision to the next.
const MEMORY_OF_DEMAND: f64 = 0.98;
/// The demand of a tree that nobody has looked into, which someone may at any moment.
const IDLE_DEMAND: f64 = 0.01;
/// A part is in demand if it would save the reads that load it within so many times the span for which
/// demand is remembered.
const REPAYMENT_WINDOWS: f64 = 64.0;
/// What is in memory counts for this much more, so that near ties cost no I/O.
const INCUMBENCY: f64 = 1.5;
/// The block cache keeps at least the rest, and half while the filters are wanted by nobody.
const SHARE_IN_DEMAND: f64 = 0.8;
const SHARE_WHEN_IDLE: f64 = 0.5;
/// What is in memory may stay beyond those, since the memory varies from moment to moment.
const SHARE_OF_TOLERANCE: f64 = 0.1;
/// New runs may have so much before the runs that they replace have let go of theirs.
const SHARE_OF_NEW_RUNS: f64 = 0.125;
/// Until they are warm, a member's findings may be too old for the hub. So they wait for little that nobody wants.
const IDLE_WARMING_BYTES: u64 = 4 << 20;

/// Memory is short once that costs one look-up in so many a read.
const LOOKUPS_PER_NEEDLESS_READ: f64 = 32.0;

/// Between these, loading has as many reads under way as readers have. Readers that lack filters can fill the link, and
/// whoever has fewer reads in its queue gets less of it.
const RUNS_AT_ONCE_MIN: usize = 4;
const RUNS_AT_ONCE_MAX: usize = 128;
const SEGMENTS_AT_ONCE: usize = 8;
/// Filters that nobody wants yet get this much more of the memory with each decision, so that a short
/// spell of plenty costs no reading.
const IDLE_GROWTH: f64 = 1.0 / 128.0;
/// After loading for so many intervals, the rest is decided afresh.
const INTERVALS_OF_LOADING: u32 = 2;

/// A count of recent events, which fades with each decision.
#[derive(Default)]
pub(crate) struct Fading {
    new: AtomicU64,
    /// The bits of an `f64`.
    faded: AtomicU64,
}

impl Fading {
    pub fn count(&self) {
        self.new.fetch_add(1, Relaxed);
    }

    fn fade(&self) {
        let faded = self.get() * MEMORY_OF_DEMAND + self.new.swap(0, Relaxed) as f64;
        self.faded.store(faded.to_bits(), Relaxed);
    }

    fn get(&self) -> f64 {
        f64::from_bits(self.faded.load(Relaxed))
    }
}

/// How often one tree's runs are looked into.
#[derive(Default)]
pub(crate) struct Demand {
    /// Look-ups and scans that prefix ends settled, or might have.
    of_ends: Fading,
    of_filters: Fading,
    pub own_keys: Mutex<Option<KeyRange>>,
}

impl Demand {
    pub fn count(&self, needs_filters: bool) {
        if needs_filters { &self.of_filters } else { &self.of_ends }.count();
    }
}

#[derive(Default)]
pub(crate) struct Residency {
    memory_bytes: AtomicU64,
    resident_bytes: AtomicU64,
    /// The memory that has been there for a while.
    steady_bytes: AtomicU64,
    is_short: AtomicBool,
    /// See [`Store::warm_up`].
    is_warming: Watched<bool>,
    /// The bits of the greatest worth that the last decision refused, for runs that come before the next.
    worth_refused: AtomicU64,
    trees: Mutex<Vec<Tree>>,
    /// What the readers' reads have taken together since the last decision.
    waited_nanos: AtomicU64,
}

/// A tree whose runs are in use.
struct Tree {
    levels: Weak<Levels>,
    demand: Arc<Demand>,
}

/// What a run can have in memory.
#[derive(Clone, Copy)]
enum Part {
    Ends,
    Indexes,
    Plane(usize),
}

/// One part of a layer's runs: of those that have it, or of the others.
struct Candidate {
    part: Part,
    is_resident: bool,
    /// The reads that it would lately have saved, and the same for each byte.
    saving: f64,
    worth: f64,
    is_in_demand: bool,
    layer: usize,
}

/// The parts that a run has, or is to have.
#[derive(Clone, Copy, Default, PartialEq)]
struct Allowance {
    ends: bool,
    indexes: bool,
    planes: usize,
}

struct Decision {
    run: Arc<Run>,
    has: Allowance,
    allowance: Allowance,
    /// That of the best part that it lacks and is allowed.
    urgency: f64,
}

impl Residency {
    pub fn new(memory_bytes: u64) -> Self {
        Self {
            memory_bytes: memory_bytes.into(),
            steady_bytes: memory_bytes.into(),
            ..Self::default()
        }
    }

    pub fn resident_bytes(&self) -> u64 {
        self.resident_bytes.load(Relaxed)
    }

    pub fn count_wait(&self, priority: Priority, time: Duration) {
        if priority == Priority::Read {
            self.waited_nanos.fetch_add(time.as_nanos() as u64, Relaxed);
        }
    }

    /// How many runs to load at once, `elapsed` after the last call.
    fn take_width(&self, elapsed: Duration) -> usize {
        let waited = Duration::from_nanos(self.waited_nanos.swap(0, Relaxed));
        let reads_under_way = waited.div_duration_f64(elapsed) as usize;
        (reads_under_way / SEGMENTS_AT_ONCE).clamp(RUNS_AT_ONCE_MIN, RUNS_AT_ONCE_MAX)
    }

    /// Decides for every run in use.
    fn decide(&self) -> Vec<Decision> {
        let (mut layers, mut candidates, mut lookups) = (Vec::new(), Vec::new(), 0.0);
        for levels in self.levels_in_use() {
            let Demand { of_ends, of_filters, .. } = &*levels.demand;
            [of_ends, of_filters].into_iter().for_each(Fading::fade);
            levels.runs().for_each(|(_, run)| run.index_demand.fade());
            lookups += of_ends.get() + of_filters.get();
            for (layer, weight) in levels.weighed_layers() {
                candidates.extend(levels.demand.candidates(&layer, layers.len(), weight));
                layers.push(Vec::from_iter(layer.iter().map(Decision::about)));
            }
        }
        candidates.sort_by(|one, other| other.worth.total_cmp(&one.worth));
        let memory = self.memory_bytes.load(Relaxed) as f64;
        let growth = if self.is_warming.get() { 1.0 } else { IDLE_GROWTH };
        let steady = memory.min(self.steady_bytes.load(Relaxed) as f64 + memory * growth);
        self.steady_bytes.store(steady.ceil() as u64, Relaxed);
        let mut used: u64 = layers.iter().flatten().map(|it| it.run.directory_bytes()).sum();
        let (mut worth_refused, mut needless_reads) = (0.0f64, 0.0);
        for candidate in candidates {
            let limit = match (candidate.is_in_demand, candidate.is_resident) {
                (true, true) => memory * (SHARE_IN_DEMAND + SHARE_OF_TOLERANCE),
                (true, false) => memory * SHARE_IN_DEMAND,
                (false, true) => memory * (SHARE_WHEN_IDLE + SHARE_OF_TOLERANCE),
                (false, false) => steady * SHARE_WHEN_IDLE,
            };
            let refused = candidate.grant(&mut layers[candidate.layer], &mut used, limit as u64);
            if refused > 0.0 {
                worth_refused = worth_refused.max(candidate.worth);
                needless_reads += candidate.saving * refused;
            }
        }
        self.resident_bytes.store(used, Relaxed);
        self.worth_refused.store(worth_refused.to_bits(), Relaxed);
        self.is_short.store(needless_reads * LOOKUPS_PER_NEEDLESS_READ > lookups + 1.0, Relaxed);
        layers.into_iter().flatten().collect()
    }

    fn levels_in_use(&self) -> Vec<Arc<Levels>> {
        let mut trees = self.trees.lock();
        trees.retain(|tree| tree.levels.strong_count() > 0);
        trees.iter().filter_map(|tree| tree.levels.upgrade()).collect()
    }
}

impl Demand {
    fn candidates(&self, runs: &[Arc<Run>], layer: usize, weight: f64) -> Vec<Candidate> {
        let has = Allowance::of(&runs[runs.len() / 2].resident.load());
        let segments: u64 = runs.iter().map(|run| run.segment_count()).sum();
        let candidate = |part, demand: f64, share: f64| {
            let bytes: u64 = runs.iter().map(|run| run.bytes_of(part)).sum();
            // The further planes get only memory that is spare, so their lack never makes it short.
            let (saving, weight) = match part {
                Part::Plane(PLANES_MIN..) => (0.0, weight.min(WEIGHT_OF_FOREIGN_KEYS)),
                _ => (demand * share, weight),
            };
            let worth = demand.max(IDLE_DEMAND) * share * weight / bytes as f64;
            let is_in_demand = saving * REPAYMENT_WINDOWS >= segments as f64 && demand >= 1.0;
            let new = Candidate { part, is_resident: false, saving, worth, is_in_demand, layer };
            (bytes > 0)
                .then_some([Candidate { is_resident: true, worth: worth * INCUMBENCY, ..new }, new])
        };
        let of_filters = self.of_filters.get();
        let plane = |it| candidate(Part::Plane(it), of_filters, 0.5f64.powi(it as i32 + 1));
        // Until the ends are here, the look-ups that they would settle go to the filters. If this were
        // left out once they are, ends that settle nothing would be dropped and read again for ever.
        let of_ends = self.of_ends.get() + of_filters / 64.0;
        // A few indexes are better left to the block cache than all of them read.
        let of_indexes: f64 = runs.iter().map(|run| run.index_demand.get()).sum();
        let repays = of_indexes * if has.indexes { 64.0 } else { 4.0 } > segments as f64 + 64.0;
        let indexes = candidate(Part::Indexes, of_indexes, 1.0).filter(|_| repays);
        (0..PLANES)
            .map(plane)
            .chain([candidate(Part::Ends, of_ends, 1.0), indexes])
            .flatten()
            .flatten()
            .collect()
    }
}

impl Candidate {
    /// Allows it to its runs as far as `limit` lets. Returns the part of the layer that goes without.
    fn grant(&self, layer: &mut [Decision], used: &mut u64, limit: u64) -> f64 {
        let mut refused = 0;
        for decision in layer.iter_mut().filter(|it| it.has.covers(self.part) == self.is_resident) {
            let bytes = decision.run.bytes_of(self.part);
            if *used + bytes > limit || !decision.allowance.add(self.part) {
                refused += 1;
                continue;
            }
            *used += bytes;
            if !self.is_resident {
                decision.urgency = decision.urgency.max(self.worth);
            }
        }
        f64::from(refused) / layer.len() as f64
    }
}

impl Allowance {
    fn of(resident: &Resident) -> Self {
        let (ends, indexes) = (resident.ends.is_some(), resident.indexes.is_some());
        Self { ends, indexes, planes: resident.planes.len() }
    }

    fn covers(self, part: Part) -> bool {
        match part {
            Part::Ends => self.ends,
            Part::Indexes => self.indexes,
            Part::Plane(number) => number < self.planes,
        }
    }

    /// Returns false for a plane without those before it.
    fn add(&mut self, part: Part) -> bool {
        match part {
            Part::Ends => self.ends = true,
            Part::Indexes => self.indexes = true,
            Part::Plane(number) => self.planes += usize::from(number == self.planes),
        }
        self.covers(part)
    }
}

impl Decision {
    fn about(run: &Arc<Run>) -> Self {
        let mut has = Allowance::of(&run.resident.load());
        has.ends |= run.meta().ends_bytes == 0;
        if has.planes == run.plane_count() {
            has.planes = PLANES;
        }
        Self { run: run.clone(), has, allowance: Allowance::default(), urgency: 0.0 }
    }
}

impl Store {
    /// Changes the memory for filters, prefix ends and cached blocks. It takes effect within moments.
    pub fn set_memory(&self, bytes: u64) {
        self.residency().memory_bytes.store(bytes, Relaxed);
        self.cache().set_capacity(bytes.saturating_sub(self.residency().resident_bytes()));
    }

    pub fn memory(&self) -> u64 {
        self.residency().memory_bytes.load(Relaxed)
    }

    /// Whether more memory would spare many of the look-ups a read.
    pub fn is_short_of_memory(&self) -> bool {
        self.residency().is_short.load(Relaxed)
    }

    /// Has the filters of the runs in use loaded as far as an idle member's would be in the end, and waits for that.
    pub async fn warm_up(&self) {
        self.residency().is_warming.set(true);
        self.residency().is_warming.wait_until(|&is_warming| !is_warming).await;
    }

    pub(crate) async fn keep_filters_resident(self) {
        let (runtime, interval) = (self.runtime(), self.settings().residency_interval);
        let (mut pause, mut decided_at) = (interval, runtime.now());
        loop {
            runtime.sleep(pause).await;
            let was_warming = self.residency().is_warming.get();
            let mut decisions = self.residency().decide();
            decisions.iter().for_each(|it| it.run.shed(it.allowance));
            self.set_memory(self.memory());
            decisions.retain(|it| it.urgency > 0.0);
            if decisions.is_empty() && was_warming {
                self.residency().is_warming.set(false);
            }
            decisions.sort_by(|one, other| other.urgency.total_cmp(&one.urgency));
            let width = self.residency().take_width(runtime.now() - decided_at);
            decided_at = runtime.now();
            let deadline = decided_at + interval * INTERVALS_OF_LOADING;
            load_all(decisions.into_iter().take_while(|_| runtime.now() < deadline), width).await;
            pause = if runtime.now() < deadline { interval } else { interval / 8 };
        }
    }
}

impl Levels {
    /// Makes these the tree's runs whose filters are kept in memory, for as long as they are in use.
    pub fn put_in_use(self: &Arc<Self>) {
        let (levels, mut trees) = (Arc::downgrade(self), self.store.residency().trees.lock());
        match trees.iter_mut().find(|tree| Arc::ptr_eq(&tree.demand, &self.demand)) {
            Some(tree) => tree.levels = levels,
            None => trees.push(Tree { levels, demand: self.demand.clone() }),
        }
    }

    /// Loads what the runs that are not among `before` will be allowed, so that they cost no needless
    /// read once they are in use.
    pub async fn warm(&self, before: &Self) {
        let known = std::collections::BTreeSet::from_iter(before.runs().map(|it| it.1.meta().id));
        let (mut layers, mut candidates) = (Vec::new(), Vec::new());
        for (layer, weight) in self.weighed_layers() {
            let new = layer.iter().filter(|run| !known.contains(&run.meta().id));
            let new = Vec::from_iter(new.map(Decision::about));
            if !new.is_empty() {
                candidates.extend(self.demand.candidates(&layer, layers.len(), weight));
                layers.push(new);
            }
        }
        let refused = f64::from_bits(self.store.residency().worth_refused.load(Relaxed));
        candidates.retain(|it| it.worth > refused);
        candidates.sort_by(|one, other| other.worth.total_cmp(&one.worth));
        let (limit, mut used) = ((self.store.memory() as f64 * SHARE_OF_NEW_RUNS) as u64, 0);
        for candidate in candidates {
            let limit = if candidate.is_in_demand { limit } else { limit.min(IDLE_WARMING_BYTES) };
            candidate.grant(&mut layers[candidate.layer], &mut used, limit);
        }
        load_all(layers.into_iter().flatten(), RUNS_AT_ONCE_MIN).await;
    }
}

async fn load_all(decisions: impl Iterator<Item = Decision>, width: usize) {
    let load = |Decision { run, allowance, .. }| async move {
        // Without them a look-up reads the run itself, and meets the same error if it matters.
        if let Err(error) = run.load(allowance).await {
            tracing::debug!(%error, "a run's filter was not loaded");
        }
    };
    stream::iter(decisions).for_each_concurrent(width, load).await;
}

impl Run {
    /// The memory for a part, with what the allocator loses by rounding.
    fn bytes_of(&self, part: Part) -> u64 {
        let bytes = match part {
            // The index has 8 bytes for 32 ends, which take 4 or more each.
            Part::Ends => self.meta().ends_bytes + self.meta().ends_bytes / 16,
            Part::Indexes => self.index_bytes(),
            Part::Plane(number) if number >= self.plane_count() => 0,
            Part::Plane(_) => self.meta().plane_bytes(),
        };
        bytes + bytes / 8
    }

    fn segment_count(&self) -> u64 {
        self.meta().blocks.div_ceil(self.store.settings().segment_blocks as u64)
    }

    /// Drops what is beyond the allowance.
    fn shed(&self, allowance: Allowance) {
        let resident = self.resident.load();
        let has = Allowance::of(&resident);
        if has.planes > allowance.planes
            || (has.ends && !allowance.ends)
            || (has.indexes && !allowance.indexes)
        {
            self.resident.store(Arc::new(Resident {
                ends: resident.ends.clone().filter(|_| allowance.ends),
                indexes: resident.indexes.clone().filter(|_| allowance.indexes),
                planes: resident.planes.iter().take(allowance.planes).cloned().collect(),
            }));
        }
    }

    async fn load(&self, allowance: Allowance) -> Result<()> {
        let directory = self.directory().await?;
        let segments = &directory.segments;
        let mut resident = Resident::clone(&self.resident.load());
        if allowance.ends && resident.ends.is_none() && self.meta().ends_bytes > 0 {
            let lists = read_parts(segments, |it| self.read_ends((directory, it))).await?;
            resident.ends = Some(Ends::new(&lists).into());
        }
        if allowance.indexes && resident.indexes.is_none() {
            let read =
                |it: &Segment| self.read_section(&directory.file, it.index(), Priority::Background);
            let indexes = read_parts(segments, read).await?;
            resident.indexes = Some(indexes.into_iter().map(Into::into).collect());
        }
        let missing = resident.planes.len()..allowance.planes.min(self.plane_count());
        if !missing.is_empty() {
            let read =
                |it| self.read_planes((directory, it), missing.clone(), Priority::Background);
            let parts = read_parts(segments, read).await?;
            let plane = |number: usize| {
                let of_segments = parts.iter().zip(segments).map(|(part, segment)| {
                    &part[number * segment.plane_bytes()..][..segment.plane_bytes()]
                });
                Arc::from(Vec::from_iter(of_segments).concat())
            };
            resident.planes.extend((0..missing.len()).map(plane));
        }
        self.resident.store(Arc::new(resident));
        Ok(())
    }
}

async fn read_parts<'a, Reading: Future<Output = Result<Box<[u8]>>>>(
    segments: &'a [Segment],
    read: impl Fn(&'a Segment) -> Reading,
) -> Result<Vec<Box<[u8]>>> {
    let mut parts = Vec::new();
    for segments in segments.chunks(SEGMENTS_AT_ONCE) {
        parts.extend(try_join_all(segments.iter().map(&read).collect::<Vec<_>>()).await?);
    }
    Ok(parts)
}
