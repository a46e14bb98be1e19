//! The sizes and timeouts of one seed's cluster and load.

use std::time::Duration;

use conclave_instance::Settings;
use conclave_instance::config::{ByteSize, Layout};
use conclave_routing::WarmSparePolicy;
use conclave_simulator::World;

const KIB: usize = 1 << 10;

#[derive(Debug)]
pub struct Shape {
    pub layout: Layout,
    pub settings: Settings,
    pub accounts: i64,
    /// Decides how many accounts share a page.
    pub holder_bytes: i64,
    /// How many accounts are busy, and the share of postings that they get.
    pub hot_accounts: i64,
    pub hot_share: f64,
    /// The clients that pay.
    pub banks: i64,
    pub shelves: i64,
    /// The longest break between two reports.
    pub report_pause: Duration,
    /// The clients that move pegs.
    pub players: i64,
    /// The longest break between two changes of the ledger's schema.
    pub schema_pause: Duration,
    /// The longest break between two presses of a lamp.
    pub press_pause: Duration,
    /// The same between flushes and compactions that are not due.
    pub meddling_pause: Duration,
    pub backs_up: bool,
    pub archives: bool,
    pub has_feed: bool,
    pub has_standby: bool,
}

impl Shape {
    pub fn draw(world: &World) -> Self {
        vary_machines(world);
        let mut layout = Layout {
            instances: *world.choose(&[1, 2, 2, 2, 3, 3, 3, 3, 3, 4, 4, 5, 8]),
            disks: *world.choose(&[3, 3, 4, 4, 5, 6]),
            disk_size: ByteSize(64 << 20),
            ..Layout::default()
        };
        if layout.disks == 6 && world.chance(0.5) {
            layout.disk_hosts = ["rack1", "rack2", "rack3"].map(String::from).into();
        }
        let mut settings = Settings::varied(world, *world.choose(&[128, 256, 2048]));
        vary_cluster(world, &mut settings.cluster);
        vary_storage(world, &mut settings);
        vary_transactions(world, &mut settings);
        vary_runs(world, &mut settings);
        Self {
            layout,
            settings,
            accounts: *world.choose(&[12, 100, 500]),
            holder_bytes: *world.choose(&[8, 150, 600]),
            hot_accounts: *world.choose(&[1, 2, 6]),
            hot_share: *world.choose(&[0.0, 0.3, 0.8]),
            banks: *world.choose(&[3, 6, 10]),
            shelves: *world.choose(&[0, 1, 1, 2]),
            report_pause: millis(world, &[1000, 4000, 4000]),
            players: *world.choose(&[0, 0, 2, 4]),
            schema_pause: Duration::from_secs(*world.choose(&[3, 10, 1000])),
            press_pause: millis(world, &[200, 1000]),
            meddling_pause: millis(world, &[1000, 4000, 1_000_000]),
            backs_up: world.seed() % 5 == 4,
            archives: false,
            has_feed: false,
            has_standby: false,
        }
    }

    /// Trees keep being divided at any rows, among any instances, and in half of the seeds stay so whatever it costs.
    pub fn with_ranges(mut self, world: &World) -> Self {
        world.force_buggify("placement: divide trees for no reason", 0.05);
        self.layout.instances = self.layout.instances.clamp(3, 5);
        let routing = &mut self.settings.routing;
        (routing.forwarding, routing.split_rate, routing.hot_writes_per_second) =
            (true, Some(1), 1);
        (routing.always_divide, routing.part_samples) = (world.chance(0.5), 16);
        routing.placement_interval = Duration::from_millis(50);
        self
    }

    /// The fewest disks, and the largest logs and extents.
    pub fn with_scarce_extents(mut self, instances: u16) -> Self {
        (self.layout.instances, self.layout.disks) = (instances, 3);
        self.layout.disk_hosts = Layout::default().disk_hosts;
        let settings = &mut self.settings;
        (settings.storage.extent_size, settings.pages.redo.capacity_bytes) = (1 << 20, 4 << 20);
        (settings.compaction.slice_bytes, settings.transaction.runs.run_bytes) = (1 << 16, 1 << 19);
        self
    }
}

fn millis(world: &World, choices: &[u64]) -> Duration {
    Duration::from_millis(*world.choose(choices))
}

/// Slow disks, slow links and busy processors each widen different windows.
fn vary_machines(world: &World) {
    let (device, link) = (millis(world, &[1, 1, 8]), millis(world, &[0, 0, 0, 3]));
    let (hiccup_chance, hiccup) = *world.choose(&[(0.01, 2), (0.1, 1), (0.005, 40)]);
    world.configure(|settings| {
        settings.device.latency.end = device;
        settings.link.delay.end += link;
        settings.hiccup_chance = hiccup_chance;
        settings.longest_hiccup = Duration::from_millis(hiccup);
    });
}

/// No timeout may matter for safety, so some are short enough to suspect the innocent.
fn vary_cluster(world: &World, settings: &mut conclave_cluster::Settings) {
    let haste = *world.choose(&[1, 1, 2, 3]);
    for timeout in [
        &mut settings.suspicion,
        &mut settings.node_timeout,
        &mut settings.disk_timeout,
        &mut settings.cut_timeout,
        &mut settings.hang_timeout,
        &mut settings.failed_disk_rest,
    ] {
        *timeout /= haste;
    }
    settings.stagger = millis(world, &[20, 250]);
    settings.founding_wait = millis(world, &[0, 500]);
}

fn vary_storage(world: &World, settings: &mut Settings) {
    let storage = &mut settings.storage;
    storage.extent_size = *world.choose(&[64, 256, 1024]) << 10;
    storage.checkpoint_after_bytes = *world.choose(&[8, 64]) << 10;
    storage.stamp_interval = millis(world, &[200, 5000]);
    storage.resync_bytes_per_second = *world.choose(&[8, 128]) << 20;
    settings.scrub.interval = Some(Duration::from_secs(*world.choose(&[3, 20, 1000])));
    settings.scrub.bytes_per_second = *world.choose(&[1, 8]) << 20;
    settings.scrub.save_period = millis(world, &[100, 5000]);
    let redo = &mut settings.pages.redo;
    redo.capacity_bytes = *world.choose(&[512, 1024, 4096]) << 10;
    redo.write_bytes = *world.choose(&[8, 256]) * KIB;
    redo.writes_in_flight = *world.choose(&[1, 4]);
    settings.pages.growth_bytes = *world.choose(&[64, 1024]) << 10;
    settings.tree.growth_pages = *world.choose(&[8, 1024]);
    settings.tree.spare_pages = *world.choose(&[4, 16]);
    settings.tree.announce_delay = millis(world, &[1, 20, 500]);
    settings.tree.upkeep_delay = millis(world, &[1, 100, 2000]);
}

fn vary_transactions(world: &World, settings: &mut Settings) {
    settings.departure.grace = millis(world, &[50, 10_000]);
    settings.pages.handover_pages_per_second = *world.choose(&[500, 40_000]);
    let routing = &mut settings.routing;
    routing.forwarding = world.chance(0.8);
    routing.always_spread = !world.chance(0.5);
    routing.standby = *world.choose(&[
        WarmSparePolicy::Always,
        WarmSparePolicy::Always,
        WarmSparePolicy::UnderLoad,
    ]);
    routing.hot_writes_per_second = *world.choose(&[3, 10, 25]);
    routing.placement_interval = millis(world, &[50, 250]);
    routing.split_rate =
        routing.split_rate.map(|usual| if world.seed() % 4 == 3 { 1 } else { usual });
    let transaction = &mut settings.transaction;
    transaction.long_read_leaves = *world.choose(&[1, 3, 32]);
    transaction.snapshot_memory_bytes = *world.choose(&[4, 1 << 16, 1 << 16]) * KIB;
    transaction.snapshot_patience = millis(world, &[2, 50, 50, 5000]);
    transaction.merge_fan_in = *world.choose(&[2, 512]);
    transaction.priority_limit = millis(world, &[20, 1000]);
    let remote_idle_limit = millis(world, &[100, 10_000]);
    let lock_report_interval = millis(world, &[4, 300]);
    let sql = &mut settings.sql;
    sql.remote_idle_limit = remote_idle_limit;
    sql.lock_report_interval = lock_report_interval;
    settings.routing.queued_report_interval = remote_idle_limit / 5;
    sql.load_threshold_bytes = *world.choose(&[4, 8192]) * KIB;
    sql.small_table_rows = *world.choose(&[5, 2000]);
    sql.stream_chunk_bytes = *world.choose(&[1, 128]) * KIB;
    sql.held_answer_bytes = *world.choose(&[1, 2048]) * KIB;
}

/// A run takes a whole extent at least, so the sizes follow that.
fn vary_runs(world: &World, settings: &mut Settings) {
    let extent_size = settings.storage.extent_size;
    settings.compaction = conclave_compaction::Settings {
        delta_bytes: *world.choose(&[1, 2, 6]) << 10,
        promoted_bytes: *world.choose(&[1, 64]) << 10,
        slice_bytes: extent_size as usize / 16,
        trim_delay: millis(world, &[0, 2, 25, 200]),
        delete_delay: millis(world, &[0, 2, 1000]),
        depth_max: *world.choose(&[4, 24]),
        retry_pause: millis(world, &[100, 1000]),
        ..conclave_compaction::Settings::small()
    };
    settings.transaction.notice_patience = millis(world, &[0, 500]);
    let runs = &mut settings.transaction.runs;
    runs.run_bytes = extent_size / 2;
    runs.memory_bytes = *world.choose(&[1, 64, 1024]) << 10;
    runs.block_bytes = *world.choose(&[256, 1024, 4000]);
    runs.flushed_depth = *world.choose(&[2, 4]);
}
