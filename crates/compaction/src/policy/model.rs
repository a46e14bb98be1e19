//! The real policy, with default settings, for an hour of payments against a model of the disks.
//!
//! Payments add rows to two tables and look into a third, which only takes its part of the cache. The log, each flush and
//! each merge share the disks' bandwidth equally, unless they ask for less. A tree is a stack of layers, and one is
//! merged into the next when it is half as large, or several are as under thrift. A checkpoint writes a fixed number of pages, paced as the real ones are. The model has no faults and no full disks, and nothing gets slower when the
//! cache overflows: its numbers are the best case. Sizes are those of the benchmark's ledger.

use conclave_transaction::Lookups;
use conclave_types::codec;

use super::*;

const HOUR: Duration = Duration::from_secs(3600);
const TERABYTE: f64 = 1e12;
/// Eight times `Settings::delta_bytes`.
const CACHE_PAGES: f64 = 262_144.0;
const LEAVES_OF_ACCOUNTS: f64 = CACHE_PAGES * 0.4;

/// What a payment adds to the leaves of its two tables.
const PAYMENT_BYTES: [f64; 2] = [90.0, 160.0];
const LOG_CAPACITY: f64 = 2500e6;
/// A checkpoint begins when this much is used, and is to end when so much is.
const CHECKPOINT_SPAN: [f64; 2] = [0.6 * LOG_CAPACITY, 0.88 * LOG_CAPACITY];
const CHECKPOINT_PAGES: f64 = 200e3;
/// With both copies and their doublewrites.
const PAGE_BYTES: f64 = 12e3;
const RUN_BYTES_PER_LEAF_BYTE: f64 = 0.35;
const COPIES: f64 = 2.0;

const MERGING_MEMBERS: usize = 6;
/// A larger merge is done in columns, which the members share.
const COLUMN_BYTES: f64 = 512e6;

/// Bytes a second.
#[derive(Clone, Copy, Debug)]
struct Machine {
    disks: f64,
    /// Of leaves, for one flush.
    flush: f64,
    /// Of runs, for one merge.
    merge: f64,
    /// Of pages with their copies, for a checkpoint.
    checkpoint: f64,
    /// What a payment takes of the log, and what that writes with all copies.
    redo_bytes: f64,
    logged_bytes: f64,
    /// A second, by the hub's processors.
    payments_max: f64,
    /// On tight disks there is no thrift, however fast the runs grow.
    allows_thrift: bool,
}

impl Machine {
    fn with_and_without_thrift(self) -> [Self; 2] {
        [true, false].map(|allows_thrift| Self { allows_thrift, ..self })
    }
}

const FAST: Machine = Machine {
    disks: 1400e6,
    flush: 160e6,
    merge: 75e6,
    checkpoint: 400e6,
    redo_bytes: 310.0,
    logged_bytes: 950.0,
    payments_max: 600e3,
    allows_thrift: true,
};

/// Each payment pays its part of a checkpoint at once, so the log never fills. Only the disks limit the rate.
const EVEN: Machine =
    Machine { redo_bytes: 0.0, logged_bytes: 2400.0, payments_max: f64::INFINITY, ..FAST };

#[derive(Default)]
struct Log {
    used_bytes: f64,
    pages_written: f64,
    /// What was used when it began, and the pages that it has yet to write.
    checkpoint: Option<(f64, f64)>,
}

impl Log {
    /// By how many pages the checkpoint is behind its pace.
    fn pages_due(&self) -> f64 {
        let Some((began, left)) = self.checkpoint else { return 0.0 };
        let progress = (self.used_bytes - began) / (CHECKPOINT_SPAN[1] - began).max(1.0);
        (left - CHECKPOINT_PAGES * (1.0 - progress).max(0.0)).max(0.0)
    }

    fn write(&mut self, pages: f64) {
        self.pages_written += pages;
        self.checkpoint.iter_mut().for_each(|(_, left)| *left -= pages);
        if let Some((began, _)) = self.checkpoint.take_if(|(_, left)| *left < 1.0) {
            self.used_bytes -= began;
        }
        if self.checkpoint.is_none() && self.used_bytes >= CHECKPOINT_SPAN[0] {
            self.checkpoint = Some((self.used_bytes, CHECKPOINT_PAGES));
        }
    }

    fn load(&self) -> LogLoad {
        let is_late =
            self.pages_due() > CHECKPOINT_PAGES / 16.0 || self.used_bytes >= CHECKPOINT_SPAN[1];
        LogLoad {
            used_bytes: self.used_bytes as u64,
            capacity_bytes: LOG_CAPACITY as u64,
            pages_written: self.pages_written as u64,
            late_pages: self.checkpoint.filter(|_| is_late).map(|(_, left)| left as u64),
            ..LogLoad::default()
        }
    }
}

struct Tree {
    id: TreeId,
    leaf_bytes: f64,
    flush: Option<Flushing>,
    /// The oldest first.
    layers: Vec<Layer>,
}

struct Flushing {
    cause: FlushCause,
    bytes: f64,
    left_bytes: f64,
}

struct Layer {
    bytes: f64,
    is_flushed: bool,
    /// The layers of a merge under way count as one, with the depth that they had.
    depth: usize,
    /// What that merge has yet to read.
    left_bytes: f64,
}

impl Layer {
    fn columns(&self) -> usize {
        let columns = if self.is_flushed { 1 } else { (self.bytes / COLUMN_BYTES) as usize };
        columns.clamp(1, MERGING_MEMBERS)
    }
}

impl Tree {
    fn merges(&self) -> impl Iterator<Item = &Layer> {
        self.layers.iter().filter(|it| it.depth > 1)
    }

    fn start_merges(&mut self, is_thrifty: bool) {
        let flushed = self.layers.iter().rev().take_while(|it| it.is_flushed).count();
        let first = self.layers.len() - flushed;
        if flushed >= if is_thrifty { 4 } else { 2 } && self.layers[first].depth == 1 {
            self.merge(first..self.layers.len());
        }
        let due_on = |base: usize| {
            let (part, most) = match base {
                0 if is_thrifty => (1.0, 4),
                1..6 if is_thrifty => (1.5, 4),
                6..9 if is_thrifty => (0.8, 4),
                _ => (0.5, 2),
            };
            let idle = self.layers[base..].iter().take_while(|it| it.depth == 1 && !it.is_flushed);
            let sizes = Vec::from_iter(idle.take(most).map(|it| it.bytes));
            let (bytes, above) = sizes.split_first()?;
            (above.iter().sum::<f64>() >= part * bytes).then_some(base..base + sizes.len())
        };
        let running: usize = self.merges().filter(|it| !it.is_flushed).map(Layer::columns).sum();
        if let Some(layers) = (0..self.layers.len()).rev().find_map(due_on)
            && running < MERGING_MEMBERS * Settings::default().compactions_max
        {
            self.merge(layers);
        }
    }

    fn merge(&mut self, layers: std::ops::Range<usize>) {
        let (depth, is_flushed) = (layers.len(), self.layers[layers.start].is_flushed);
        let bytes = self.layers[layers.clone()].iter().map(|it| it.bytes).sum();
        self.layers.splice(layers, [Layer { bytes, is_flushed, depth, left_bytes: bytes }]);
    }

    fn load(&self) -> TreeLoad {
        TreeLoad {
            run_bytes: self.layers.iter().map(|it| it.bytes).sum::<f64>() as u64,
            depth: self.layers.iter().map(|it| it.depth).sum(),
            spared_depth: None,
            debt_bytes: self.merges().map(|it| it.left_bytes).sum::<f64>() as u64,
        }
    }
}

#[derive(Debug, Default)]
struct Record {
    payments_per_second: f64,
    /// In the worst tick.
    least_payments_per_second: f64,
    greatest_depth: usize,
    mean_depth: f64,
    /// What merges have asked of the disks, in MB/s.
    mean_merging: f64,
    most_merging: f64,
    /// All leaves, as a part of the cache.
    most_leaves: f64,
    /// Parts of the hour.
    throttled: f64,
    overflowing_unthrottled: f64,
}

struct Model {
    machine: Machine,
    offered: f64,
    settings: Arc<Settings>,
    policy: Policy,
    trees: [Tree; 2],
    log: Log,
    done: Work,
    samples: Vec<Sample>,
}

fn tree_id(number: u8) -> TreeId {
    codec::decode(&[number, 1]).unwrap()
}

/// The most that anybody gets of `capacity`, if those who want less get what they want.
fn fair_share(mut capacity: f64, mut wants: Vec<f64>) -> f64 {
    wants.sort_by(|one, other| other.total_cmp(one));
    while let Some(least) = wants.pop() {
        if least * (wants.len() + 1) as f64 > capacity {
            return capacity / (wants.len() + 1) as f64;
        }
        capacity -= least;
    }
    f64::INFINITY
}

impl Model {
    fn leaves(&self) -> f64 {
        let bytes: f64 = self.trees.iter().map(|it| it.leaf_bytes).sum();
        LEAVES_OF_ACCOUNTS + bytes / LEAF_BYTES as f64
    }

    fn load(&mut self, now: Instant) -> Load<'static> {
        let with_runs = self.trees.iter().filter(|it| !it.layers.is_empty());
        let merges = self.trees.iter().flat_map(|tree| {
            tree.merges().map(|layer| MergeLoad {
                tree: tree.id,
                bytes: (layer.bytes as u64).min(COLUMN_BYTES as u64),
                takes_flushed_runs: layer.is_flushed,
                due_merges: tree.merges().map(Layer::columns).sum(),
                expiry_debt_bytes: 0,
            })
        });
        Load {
            trees: with_runs.map(|it| (it.id, it.load())).collect(),
            merges: merges.collect(),
            merging_members: MERGING_MEMBERS,
            cache: CacheLoad {
                capacity_pages: CACHE_PAGES as u64,
                used_pages: self.leaves().min(CACHE_PAGES) as u64,
                lookup_sampling: 1,
            },
            log: self.log.load(),
            is_flushing: self.trees.iter().any(|it| it.flush.is_some()),
            are_clients_waiting: true,
            done: self.done,
            samples: std::mem::take(&mut self.samples),
            ..Load::idle(now)
        }
    }

    fn start(&mut self, plan: &Plan) {
        if let Some(Flush { tree, cause, .. }) = plan.flush {
            let tree = self.trees.iter_mut().find(|it| it.id == tree).expect("only those grow");
            let bytes = tree.leaf_bytes;
            tree.flush = Some(Flushing { cause, bytes, left_bytes: bytes });
        }
        for request in &plan.samples {
            let SampleRequest::Census(request) = request else { panic!("nothing calls for it") };
            let leaves_of = |id| match self.trees.iter().find(|it| it.id == id) {
                Some(tree) => tree.leaf_bytes / LEAF_BYTES as f64,
                None => LEAVES_OF_ACCOUNTS,
            };
            let mut census =
                request.census(request.trees.iter().map(|&it| (it, leaves_of(it))).collect());
            census.leaves_with_space = census.is_crowded.then_some(f64::INFINITY);
            self.samples.push(Sample::Census(Some(census)));
        }
    }

    /// Lets a tick pass under the `plan`, and returns the bytes a second that merges wanted.
    fn work(&mut self, plan: &Plan) -> f64 {
        let (machine, tick) = (self.machine, self.settings.tick.as_secs_f64());
        let (flush_cost, merge_cost) = (RUN_BYTES_PER_LEAF_BYTE * COPIES, 1.0 + COPIES);
        let flush_rate = |it: &Flushing| (plan.flush_rate(it.cause) as f64).min(machine.flush);
        let merge_rates = || plan.merge_rates.iter().map(|&it| (it as f64).min(machine.merge));
        let admitted =
            plan.throttle.map_or(self.offered, |it| it.calls_per_second.min(self.offered));
        let admitted = admitted
            .min(machine.payments_max)
            .min((LOG_CAPACITY - self.log.used_bytes) / machine.redo_bytes / tick);
        let checkpoint_rate = (self.log.pages_due() * PAGE_BYTES / tick).min(machine.checkpoint);
        let mut wants = vec![admitted * machine.logged_bytes, checkpoint_rate];
        wants.extend(
            self.trees.iter().flat_map(|it| &it.flush).map(|it| flush_rate(it) * flush_cost),
        );
        let others = wants.len();
        for (layer, rate) in self.trees.iter().flat_map(Tree::merges).zip(merge_rates()) {
            wants.extend(std::iter::repeat_n(rate * merge_cost, layer.columns()));
        }
        let merging = wants[others..].iter().sum();
        let share = fair_share(machine.disks, wants);

        let layers = self.trees.iter_mut().flat_map(|it| &mut it.layers);
        for (layer, rate) in layers.filter(|it| it.depth > 1).zip(merge_rates()) {
            layer.left_bytes -= rate.min(share / merge_cost) * layer.columns() as f64 * tick;
            if layer.left_bytes <= 0.0 {
                (layer.depth, layer.is_flushed) = (1, false);
            }
        }
        for tree in &mut self.trees {
            let Some(flush) = &mut tree.flush else { continue };
            let moved = (flush_rate(flush).min(share / flush_cost) * tick).min(flush.left_bytes);
            flush.left_bytes -= moved;
            tree.leaf_bytes -= moved;
            self.done.flushed_bytes += moved;
            if let Some(flush) = tree.flush.take_if(|it| it.left_bytes <= 0.0) {
                let bytes = flush.bytes * RUN_BYTES_PER_LEAF_BYTE;
                tree.layers.push(Layer { bytes, is_flushed: true, depth: 1, left_bytes: 0.0 });
                self.policy.note_end(tree.id, Outcome::Flushed);
            }
        }
        self.log.write(checkpoint_rate.min(share) * tick / PAGE_BYTES);
        self.pay(admitted.min(share / machine.logged_bytes) * tick);
        merging
    }

    fn pay(&mut self, payments: f64) {
        let lookups = vec![(tree_id(100), Lookups { all: 2 * payments as u64, cold: 0 })];
        let mut activity = Activity { lookups, ..Activity::default() };
        self.done.commits += payments;
        self.log.used_bytes += payments * self.machine.redo_bytes;
        for (tree, bytes) in self.trees.iter_mut().zip(PAYMENT_BYTES.map(|it| it * payments)) {
            tree.leaf_bytes += bytes;
            self.done.added_bytes += bytes;
            activity.growth.push((tree.id, Growth { added: bytes as u64, ..Growth::default() }));
        }
        self.policy.hear(activity);
    }
}

/// Offers so many payments a second, on a history of `history_bytes` in each table.
fn run_for_an_hour(machine: Machine, offered: f64, history_bytes: f64) -> Record {
    let usual = Settings::default();
    let thrifty_growth = if machine.allows_thrift { usual.thrifty_growth } else { u64::MAX };
    let settings = Arc::new(Settings { thrifty_growth, ..usual });
    let trees = [101, 102].map(|number| {
        let sizes = std::iter::successors(Some(history_bytes * 0.75), |bytes| Some(bytes / 4.0));
        let layer = |bytes| Layer { bytes, is_flushed: false, depth: 1, left_bytes: 0.0 };
        let layers = sizes.take_while(|&bytes| bytes > 100e6).map(layer).collect();
        Tree { id: tree_id(number), leaf_bytes: 0.0, flush: None, layers }
    });
    let (policy, tick) = (Policy::new(settings.clone()), settings.tick);
    let (log, done, samples) = Default::default();
    let mut model = Model { machine, offered, settings, policy, trees, log, done, samples };
    let (mut record, ticks) = (Record::default(), HOUR.div_duration_f64(tick));
    record.least_payments_per_second = offered;
    for now in (1..=ticks as u32).map(|it| Instant::default() + tick * it) {
        let is_thrifty = model.policy.arrivals.is_thrifty;
        model.trees.iter_mut().for_each(|tree| tree.start_merges(is_thrifty));
        let load = model.load(now);
        let plan = model.policy.plan(&load);
        model.start(&plan);
        let merging = model.work(&plan) / 1e6;
        record.mean_merging += merging / ticks;
        record.most_merging = record.most_merging.max(merging);
        record.mean_depth += load.depth() as f64 / ticks;
        let leaves = model.leaves() / CACHE_PAGES;
        let rate = (model.done.commits - load.done.commits) / tick.as_secs_f64();
        record.least_payments_per_second = record.least_payments_per_second.min(rate);
        record.greatest_depth = record.greatest_depth.max(load.depth());
        record.most_leaves = record.most_leaves.max(leaves);
        record.throttled += f64::from(plan.throttle.is_some()) / ticks;
        record.overflowing_unthrottled +=
            f64::from(leaves > 1.0 && plan.throttle.is_none()) / ticks;
    }
    record.payments_per_second = model.done.commits / HOUR.as_secs_f64();
    println!("{offered} offered on {history_bytes:e} bytes, {machine:?}: {record:.2?}");
    record
}

impl Record {
    fn assert_bounded(&self) {
        assert!(self.most_leaves <= 1.0, "the leaves have outgrown the cache: {self:?}");
        // At the limit itself flushes stop, so that reaching it would prove nothing.
        assert!(self.greatest_depth < Settings::default().depth_max, "too deep: {self:?}");
    }
}

#[test]
fn depth_and_leaves_stay_bounded_at_any_offered_rate() {
    for history_bytes in [0.0, TERABYTE] {
        for offered in [20e3, 100e3, 200e3, 1000e3] {
            let run = |machine| run_for_an_hour(machine, offered, history_bytes);
            let [fast, even] = [FAST, EVEN].map(|it| it.with_and_without_thrift().map(run));
            for record in fast.iter().chain(&even) {
                record.assert_bounded();
                assert!(record.payments_per_second > offered.min(170e3) * 0.98, "{record:?}");
            }
            let is_free = |all: &[Record]| all.iter().all(|it| it.throttled == 0.0);
            assert!(offered > 200e3 || is_free(&fast), "the background keeps up");
            assert!(is_free(&even), "the flushes keep up with the log");
        }
    }
}

#[test]
fn depth_and_leaves_stay_bounded_on_slow_disks() {
    for disks in [100e6, 400e6] {
        for machine in [FAST, EVEN].into_iter().flat_map(Machine::with_and_without_thrift) {
            let record = run_for_an_hour(Machine { disks, ..machine }, 200e3, TERABYTE);
            record.assert_bounded();
            assert!(record.payments_per_second * EVEN.logged_bytes > disks / 3.0, "{record:?}");
        }
    }
}

/// The flushes of the larger table can carry 93,750 payments a second.
#[test]
fn the_throttle_holds_payments_to_the_pace_of_slow_flushes() {
    for offered in [100e3, 200e3, 1000e3] {
        for machine in [FAST, EVEN].into_iter().flat_map(Machine::with_and_without_thrift) {
            let record = run_for_an_hour(Machine { flush: 15e6, ..machine }, offered, TERABYTE);
            record.assert_bounded();
            assert!((90e3..94e3).contains(&record.payments_per_second), "{record:?}");
        }
    }
}

/// They can carry 625 payments a second, which is less than `Settings::least_admitted`.
#[test]
fn the_throttle_holds_payments_to_the_pace_of_flushes_that_crawl() {
    for offered in [3e3, 20e3] {
        let record = run_for_an_hour(Machine { flush: 0.1e6, ..FAST }, offered, TERABYTE);
        record.assert_bounded();
        assert!(record.payments_per_second > 600.0, "{record:?}");
    }
}

/// The leaves are counted twice a second, and a flush is taken to keep up until it shows otherwise.
#[test]
#[should_panic(expected = "the leaves have outgrown the cache")]
fn known_issue_the_throttle_catches_a_million_payments_a_second_beside_slow_flushes() {
    let machine = Machine { flush: 15e6, payments_max: f64::INFINITY, ..FAST };
    run_for_an_hour(machine, 1000e3, TERABYTE).assert_bounded();
}

/// A checkpoint takes 24 s, in which the log has room for 135,000 payments a second.
#[test]
fn the_throttle_holds_payments_to_the_pace_of_slow_checkpoints_and_never_stops_them() {
    for offered in [200e3, 1000e3] {
        for machine in FAST.with_and_without_thrift() {
            let record =
                run_for_an_hour(Machine { checkpoint: 100e6, ..machine }, offered, TERABYTE);
            record.assert_bounded();
            assert!(record.payments_per_second > 125e3, "{record:?}");
            assert!(record.least_payments_per_second > 10e3, "{record:?}");
        }
    }
}

#[test]
fn the_throttle_holds_payments_to_the_pace_of_slow_merges() {
    for machine in [FAST, EVEN].into_iter().flat_map(Machine::with_and_without_thrift) {
        run_for_an_hour(Machine { merge: 10e6, ..machine }, 200e3, TERABYTE).assert_bounded();
    }
}
