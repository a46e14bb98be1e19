//! Deciding which filter planes and prefix ends are in memory.
//!
//! They are never paged: a filter that had to be read would cost more than the read that it saves.
//! Instead each is worth the reads that it saves for each of its bytes, and the most worthy are kept.
//! Small layers therefore come first, and less memory costs a little more I/O.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Weak};

use conclave_storage::Priority;
use futures::future::try_join_all;
use futures::{StreamExt, stream};
use parking_lot::Mutex;

use crate::filter::PLANES;
use crate::layout::{Section, Segment};
use crate::run::{Parts, Resident};
use crate::{Levels, Result, Run, Store};

/// How much of a tree's demand is remembered from one decision to the next.
const MEMORY_OF_DEMAND: f64 = 0.98;
/// The demand of a tree that nobody has looked into, which someone may at any moment.
const IDLE_DEMAND: f64 = 0.01;
/// What is in memory counts for this much more, so that near ties cost no I/O.
const INCUMBENCY: f64 = 1.5;
/// The block cache keeps at least the rest, and half while the filters are wanted by nobody.
const SHARE_IN_DEMAND: f64 = 0.8;
const SHARE_WHEN_IDLE: f64 = 0.5;

const RUNS_AT_ONCE: usize = 4;
const SEGMENTS_AT_ONCE: usize = 8;

/// How often one tree's runs are looked into.
#[derive(Default)]
pub(crate) struct Demand {
    /// Look-ups and scans that prefix ends settled, or might have.
    of_ends: AtomicU64,
    of_filters: AtomicU64,
}

impl Demand {
    pub fn count(&self, needs_filters: bool) {
        if needs_filters { &self.of_filters } else { &self.of_ends }.fetch_add(1, Relaxed);
    }
}

pub(crate) struct Residency {
    memory_bytes: AtomicU64,
    resident_bytes: AtomicU64,
    trees: Mutex<Vec<Tree>>,
}

/// A tree whose runs are in use, and its recent demand.
struct Tree {
    levels: Weak<Levels>,
    demand: Arc<Demand>,
    of_ends: f64,
    of_filters: f64,
    /// What the last decision gave to the layer of each size, for runs that come before the next.
    worth_threshold: f64,
}

/// One layer's prefix ends, or one plane of its filters.
struct Candidate {
    worth: f64,
    bytes: u64,
    is_in_demand: bool,
    layer: usize,
    is_ends: bool,
}

/// What a run is to have in memory.
#[derive(Clone, Copy, Default)]
struct Allowance {
    ends: bool,
    planes: usize,
}

impl Residency {
    pub fn new(memory_bytes: u64) -> Self {
        let (resident_bytes, trees) = Default::default();
        Self { memory_bytes: memory_bytes.into(), resident_bytes, trees }
    }

    pub fn resident_bytes(&self) -> u64 {
        self.resident_bytes.load(Relaxed)
    }

    /// Decides for every run in use.
    fn decide(&self) -> Vec<(Arc<Run>, Allowance)> {
        let mut trees = self.trees.lock();
        trees.retain(|tree| tree.levels.strong_count() > 0);
        let (mut layers, mut candidates) = (Vec::new(), Vec::new());
        for tree in trees.iter_mut() {
            tree.note_demand();
            for layer in tree.levels.upgrade().iter().flat_map(|levels| &levels.layers) {
                candidates.extend(tree.candidates(layer, layers.len()));
                layers.push((layer.clone(), Allowance::default()));
            }
        }
        candidates.sort_by(|one, other| other.worth.total_cmp(&one.worth));
        let memory = self.memory_bytes.load(Relaxed) as f64;
        let (mut used, mut threshold) = (0, 0.0f64);
        for candidate in candidates {
            let share = if candidate.is_in_demand { SHARE_IN_DEMAND } else { SHARE_WHEN_IDLE };
            if (used + candidate.bytes) as f64 > memory * share {
                threshold = threshold.max(candidate.worth);
                continue;
            }
            used += candidate.bytes;
            layers[candidate.layer].1.grant(&candidate);
        }
        self.resident_bytes.store(used, Relaxed);
        trees.iter_mut().for_each(|tree| tree.worth_threshold = threshold);
        let runs = layers.iter().flat_map(|(layer, it)| layer.iter().map(|run| (run.clone(), *it)));
        runs.collect()
    }
}

impl Allowance {
    fn grant(&mut self, candidate: &Candidate) {
        self.ends |= candidate.is_ends;
        self.planes += usize::from(!candidate.is_ends);
    }
}

impl Tree {
    fn note_demand(&mut self) {
        let recent = |count: &AtomicU64| count.swap(0, Relaxed) as f64;
        self.of_ends = self.of_ends * MEMORY_OF_DEMAND + recent(&self.demand.of_ends);
        self.of_filters = self.of_filters * MEMORY_OF_DEMAND + recent(&self.demand.of_filters);
    }

    fn candidates(&self, runs: &[Arc<Run>], layer: usize) -> Vec<Candidate> {
        let resident = runs[runs.len() / 2].resident.load();
        let candidate = |is_ends, demand: f64, saving: f64, bytes: u64, is_resident: bool| {
            let bonus = if is_resident { INCUMBENCY } else { 1.0 };
            let worth = demand.max(IDLE_DEMAND) * saving * bonus / bytes as f64;
            Candidate { worth, bytes, is_in_demand: demand >= 1.0, layer, is_ends }
        };
        let bytes = runs.iter().map(|run| run.meta().plane_bytes()).sum();
        let plane = |plane: usize| {
            let saving = 0.5f64.powi(plane as i32 + 1);
            candidate(false, self.of_filters, saving, bytes, plane < resident.planes.len())
        };
        let mut candidates = Vec::from_iter((0..PLANES).map(plane));
        let bytes: u64 = runs.iter().map(|run| run.meta().ends_bytes).sum();
        // Until the ends are here, the look-ups that they would settle go to the filters.
        let demand =
            self.of_ends + if resident.ends.is_none() { self.of_filters / 64.0 } else { 0.0 };
        candidates.extend(
            (bytes > 0).then(|| candidate(true, demand, 1.0, bytes, resident.ends.is_some())),
        );
        candidates
    }
}

impl Store {
    /// Changes the memory for filters, prefix ends and cached blocks. It takes effect within moments.
    pub fn set_memory(&self, bytes: u64) {
        self.residency().memory_bytes.store(bytes, Relaxed);
        self.cache().set_capacity(bytes.saturating_sub(self.residency().resident_bytes()));
    }

    pub(crate) async fn keep_filters_resident(self) {
        loop {
            self.runtime().sleep(self.settings().residency_interval).await;
            let mut decisions = self.residency().decide();
            decisions.retain(|(run, allowance)| run.shed(*allowance));
            self.set_memory(self.residency().memory_bytes.load(Relaxed));
            load_all(decisions).await;
        }
    }
}

impl Levels {
    /// Makes these the tree's runs whose filters are kept in memory, for as long as they are in use.
    pub fn put_in_use(self: &Arc<Self>) {
        let (levels, mut trees) = (Arc::downgrade(self), self.store.residency().trees.lock());
        match trees.iter_mut().find(|tree| Arc::ptr_eq(&tree.demand, &self.demand)) {
            Some(tree) => tree.levels = levels,
            None => {
                let (demand, (of_ends, of_filters, worth_threshold)) =
                    (self.demand.clone(), Default::default());
                trees.push(Tree { levels, demand, of_ends, of_filters, worth_threshold });
            }
        }
    }

    /// Loads what the runs that are not among `before` will be allowed, so that they cost no needless
    /// read once they are in use.
    pub async fn warm(&self, before: &Self) {
        let known = std::collections::BTreeSet::from_iter(before.runs().map(|it| it.1.meta().id));
        let mut decisions = Vec::new();
        for layer in &self.layers {
            let allowance = self.allowance_of(layer);
            let new = layer.iter().filter(|run| !known.contains(&run.meta().id));
            decisions.extend(new.map(|run| (run.clone(), allowance)));
        }
        load_all(decisions).await;
    }

    fn allowance_of(&self, layer: &[Arc<Run>]) -> Allowance {
        let trees = self.store.residency().trees.lock();
        let Some(tree) = trees.iter().find(|tree| Arc::ptr_eq(&tree.demand, &self.demand)) else {
            return Allowance::default();
        };
        let memory = self.store.residency().memory_bytes.load(Relaxed);
        let (mut allowance, mut used) = (Allowance::default(), 0);
        for candidate in tree.candidates(layer, 0) {
            let is_worthy = candidate.worth * INCUMBENCY > tree.worth_threshold;
            if is_worthy && (used + candidate.bytes) as f64 <= memory as f64 * SHARE_IN_DEMAND {
                used += candidate.bytes;
                allowance.grant(&candidate);
            }
        }
        allowance
    }
}

async fn load_all(decisions: Vec<(Arc<Run>, Allowance)>) {
    let load = |(run, allowance): (Arc<Run>, Allowance)| async move {
        // Without them a look-up reads the run itself, and meets the same error if it matters.
        if let Err(error) = run.load(allowance).await {
            tracing::debug!(%error, "a run's filter was not loaded");
        }
    };
    stream::iter(decisions).for_each_concurrent(RUNS_AT_ONCE, load).await;
}

impl Run {
    /// Drops what is beyond the allowance. Returns whether anything within it is missing.
    fn shed(&self, allowance: Allowance) -> bool {
        let resident = self.resident.load();
        if resident.planes.len() > allowance.planes || (resident.ends.is_some() && !allowance.ends)
        {
            let planes = resident.planes.iter().take(allowance.planes).cloned().collect();
            let ends = resident.ends.clone().filter(|_| allowance.ends);
            self.resident.store(Arc::new(Resident { ends, planes }));
        }
        resident.planes.len() < allowance.planes || self.lacks_ends(&resident, allowance)
    }

    fn lacks_ends(&self, resident: &Resident, allowance: Allowance) -> bool {
        allowance.ends && resident.ends.is_none() && self.meta().ends_bytes > 0
    }

    async fn load(&self, allowance: Allowance) -> Result<()> {
        let segments = &self.directory().await?.segments;
        let mut resident = Resident::clone(&self.resident.load());
        if self.lacks_ends(&resident, allowance) {
            resident.ends = Some(self.read_parts(Segment::ends).await?.into());
        }
        let missing = resident.planes.len()..allowance.planes;
        if !missing.is_empty() {
            let parts = self.read_parts(|segment| segment.planes(missing.clone())).await?;
            let plane = |number: usize| {
                let of_segment = |(part, segment): (&[u8], &Segment)| {
                    Box::from(&part[number * segment.plane_bytes()..][..segment.plane_bytes()])
                };
                parts.iter().map(|part| &part[..]).zip(segments).map(of_segment).collect::<Parts>()
            };
            resident.planes.extend((0..missing.len()).map(plane));
        }
        self.resident.store(Arc::new(resident));
        Ok(())
    }

    async fn read_parts(&self, section: impl Fn(&Segment) -> Section) -> Result<Vec<Box<[u8]>>> {
        let (directory, mut parts) = (self.directory().await?, Vec::new());
        for segments in directory.segments.chunks(SEGMENTS_AT_ONCE) {
            let read = |it| self.read_section(&directory.file, section(it), Priority::Background);
            parts.extend(try_join_all(segments.iter().map(read).collect::<Vec<_>>()).await?);
        }
        Ok(parts)
    }
}
