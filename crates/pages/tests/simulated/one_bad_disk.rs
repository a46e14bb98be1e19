//! One disk is damaged all over, under load, and machines then restart with no wait between them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use conclave_cluster::DiskState;
use conclave_cluster::testing::disk_address;
use conclave_disk::RESERVED_BYTES;
use conclave_pages::testing::{PATIENCE, Setup, Shape};
use conclave_pages::{Error, Flaw, PageId, Pages};
use conclave_simulator::{BlocksWritten, Drive, Process, Snapshot, World, simulate};
use conclave_storage::{NewDisk, Reshape};
use conclave_types::{BLOCK_SIZE, DiskId};
use parking_lot::Mutex;

use crate::common::Workload;
use crate::rig::{Rig, SECOND};

#[derive(Clone, Copy, PartialEq)]
enum Damage {
    FlippedBits,
    Garbage,
    Zeros,
    BadSectors,
    LostWrites,
}

impl Damage {
    fn strike(self, world: &World, drive: &Drive, earlier: Snapshot) {
        self.strike_some(world, drive, earlier, |_| true);
    }

    fn strike_some(self, world: &World, drive: &Drive, earlier: Snapshot, hit: fn(&[u8]) -> bool) {
        let old = world.drive("an earlier image");
        old.restore(earlier);
        let data = drive.used_blocks().into_iter().filter(|offset| *offset >= RESERVED_BYTES);
        for offset in data.filter(|it| hit(&drive.peek(*it, BLOCK_SIZE)) && world.chance(0.2)) {
            match self {
                Self::FlippedBits => drive.corrupt(offset),
                Self::Garbage => drive.poke(offset, &[0xa5; BLOCK_SIZE]),
                Self::Zeros => drive.poke(offset, &[0; BLOCK_SIZE]),
                Self::BadSectors => drive.spoil_sector(offset),
                Self::LostWrites => drive.poke(offset, &old.peek(offset, BLOCK_SIZE)),
            }
        }
    }
}

const REFUSALS: &[&str] =
    &["redo: a log is damaged", "storage: the end of the metadata is in doubt"];

/// What a disk's logs, of redo and of the metadata, held before it was damaged.
struct SoundLogs {
    drive: Drive,
    /// Without those that have been written since.
    blocks: Arc<Mutex<BTreeMap<u64, Bytes>>>,
}

impl SoundLogs {
    fn before(rig: &Rig, disk: u16, damage: impl FnOnce(&Drive)) -> Self {
        let drive = rig.cluster.drive(disk);
        let all = drive.used_blocks().into_iter().map(|at| (at, drive.peek(at, BLOCK_SIZE)));
        let mut blocks = BTreeMap::from_iter(all.filter(|(_, block)| !is_page_or_sheet(block)));
        damage(&drive);
        blocks.retain(|at, block| drive.peek(*at, BLOCK_SIZE) != *block);
        let blocks = Arc::new(Mutex::new(blocks));
        let unwritten = blocks.clone();
        rig.world.observe(move |_, BlocksWritten { path, offset, data, .. }| {
            if path.ends_with(format!("disk{disk}")) {
                unwritten
                    .lock()
                    .retain(|at, _| !(*offset..offset + data.len() as u64).contains(at));
            }
        });
        Self { drive, blocks }
    }

    /// The cluster has stopped. It must have had one of these `doubts`, and must go on once no log is damaged.
    async fn expect_to_end_the_stop(&self, rig: &Rig, doubts: &[&str]) {
        assert!(doubts.iter().any(|it| rig.world.probe_count(it) > 0), "the cluster has stopped");
        rig.world.runtime().probe("test: damaged logs stopped the cluster");
        self.blocks.lock().iter().for_each(|(at, block)| self.drive.poke(*at, block));
        rig.cluster.nodes().iter().for_each(|node| drop(node.restart()));
        assert!(!stays_stopped(rig).await, "the cluster stays stopped with sound logs");
    }
}

/// Begins to replace one of the `disks`.
pub async fn begin_move(rig: &Rig, disks: &[DiskId]) {
    rig.cluster.start_disk(11);
    let (id, capacity_bytes) = (DiskId(11), rig.cluster.shape.disk_capacity);
    let add = Some(NewDisk {
        id,
        address: disk_address(11),
        failure_group: 11,
        capacity_bytes,
        holds_data: true,
    });
    let remove = Some(disks[rig.world.random_in(1..1 + disks.len() as u64) as usize - 1]);
    let request = Reshape { add, remove, ..Reshape::default() };
    rig.on(1, |pages, _| async move { pages.group().reshape(request).await.unwrap() }).await;
}

async fn await_move(rig: &Rig) {
    let is_moving = |pages: Pages, _| async move {
        pages.group().status().await.unwrap().rebalancing.is_some()
    };
    while rig.on(1, is_moving).await {
        rig.world.sleep(SECOND).await;
    }
}

async fn restart_at_random(world: &World, machines: &[Process]) {
    for _ in 0..4 {
        let victims = Vec::from_iter(machines.iter().filter(|_| world.chance(0.4)).cloned());
        victims.iter().for_each(Process::cut_power);
        for victim in victims {
            world.sleep(world.random_duration(SECOND / 100..2 * SECOND)).await;
            victim.revive();
        }
        world.sleep(world.random_duration(SECOND / 100..SECOND)).await;
    }
}

async fn scenario(world: World, damage: Damage) {
    scenario_with(world, damage, false).await;
}

async fn scenario_with(world: World, damage: Damage, has_move: bool) {
    let workload = Workload::new(300, 1, 5, 0);
    let rig = Rig::start(&world, Shape::new(3, 4), Setup::small(16), workload).await;
    let (cluster, bad) = (&rig.cluster, 1 + world.seed() as u16 % 4);
    rig.run_clients();
    world.sleep(SECOND).await;
    let earlier = cluster.drive(bad).snapshot();
    world.sleep(SECOND).await;
    rig.on(1, |pages, _| async move { pages.checkpoint().await.unwrap() }).await;
    damage.strike(&world, &cluster.drive(bad), earlier);

    // While its mirror is away, only a flipped bit leaves enough to show which copy is current.
    let disks =
        if damage == Damage::FlippedBits { cluster.disks() } else { vec![cluster.disk(bad)] };
    let machines = [cluster.nodes(), disks].concat();
    if has_move {
        begin_move(&rig, &[1, 2, 3, 4].map(DiskId)).await;
        world.sleep(world.random_duration(SECOND / 100..SECOND)).await;
    }
    restart_at_random(&world, &machines).await;
    world.heal_and_demand(PATIENCE, rig.settled()).await;
    await_move(&rig).await;
    let report = rig.on(1, |pages, _| async move { pages.check(true).await.unwrap() }).await;
    assert!(report.is_sound(), "{report:?}");
    rig.heal_and_verify().await;
}

#[test]
fn flipped_bits_lose_nothing_whatever_restarts() {
    simulate(0..8, |world| scenario(world, Damage::FlippedBits));
}

#[test]
fn garbage_zeros_and_bad_sectors_lose_nothing() {
    for damage in [Damage::Garbage, Damage::Zeros, Damage::BadSectors] {
        simulate(0..4, |world| scenario(world, damage));
    }
}

#[test]
fn lost_writes_lose_nothing() {
    simulate(0..4, |world| scenario(world, Damage::LostWrites));
}

#[test]
fn no_damage_to_one_disk_loses_anything_in_a_move() {
    use Damage::{BadSectors, FlippedBits, Garbage, LostWrites, Zeros};
    simulate(0..5, |world| {
        let damage =
            [FlippedBits, Garbage, Zeros, BadSectors, LostWrites][world.seed() as usize % 5];
        scenario_with(world, damage, true)
    });
}

/// Every write of a block heals it. So whichever disks then leave and return, each block has a good copy.
///
/// Three vote disks outlast faults in only one failure group, so they may stop unless it `spares_their_logs`.
async fn scenario_of_outages(world: World, spares_their_logs: bool) {
    use Damage::{BadSectors, FlippedBits, Garbage, Zeros};
    let damage = [Garbage, Zeros, BadSectors, FlippedBits][world.seed() as usize % 4];
    let shape = match world.seed() % 3 {
        0 => Shape::new(3, 3),
        1 => Shape::new(3, 4),
        _ => Shape { vote_disks: 5, ..Shape::new(3, 6) },
    };
    let workload = Workload::new(*world.choose(&[300, 1500]), 1, 5, 0);
    let rig = Rig::start(&world, shape.clone(), Setup::small(16), workload).await;
    let (cluster, bad) = (&rig.cluster, world.random_in(1..1 + u64::from(shape.disks)) as u16);
    rig.expect_lost_pages();
    rig.run_clients();
    world.sleep(SECOND).await;
    rig.stop_clients().await;
    rig.on(1, |pages, _| async move { pages.checkpoint().await.unwrap() }).await;
    let (drive, is_hit) = (cluster.drive(bad), world.chance(0.5));
    let hit: fn(&[u8]) -> bool = match (is_hit, shape.vote_disks) {
        _ if !spares_their_logs => |_| true,
        (false, _) => is_page,
        (true, 3) => |block| !is_of_a_log(block),
        (true, _) => |_| true,
    };
    let logs =
        SoundLogs::before(&rig, bad, |it| damage.strike_some(&world, it, Snapshot::default(), hit));
    for _ in 0..8 {
        damage.strike_some(&world, &drive, Snapshot::default(), |it| it[4..8] == *b"wit2");
    }
    for _ in 0..2 {
        let mut victims = cluster.disks();
        victims.retain(|it| *it != cluster.disk(bad) && world.chance(0.6));
        for victim in &victims {
            victim.kill();
            world.sleep(*world.choose(&[SECOND / 1000, SECOND / 10, SECOND])).await;
        }
        world.sleep(*world.choose(&[SECOND / 10, 3 * SECOND])).await;
        cluster.nodes().iter().for_each(|node| drop(node.restart()));
        world.sleep(*world.choose(&[SECOND / 10, 3 * SECOND])).await;
        if world.chance(0.5) {
            rig.run_clients();
            restart_at_random(&world, &[victims.clone(), cluster.nodes()].concat()).await;
        }
        victims.iter().for_each(Process::revive);
        world.sleep(world.random_duration(SECOND / 100..3 * SECOND)).await;
    }
    world.heal();
    if !spares_their_logs && shape.vote_disks == 3 && stays_stopped(&rig).await {
        let wait = ["redo: too few deny the block after a log's end"];
        logs.expect_to_end_the_stop(&rig, &[REFUSALS, &wait].concat()).await;
    }
    world.heal_and_demand(PATIENCE, rig.settled()).await;
    let report = rig.on(1, |pages, _| async move { pages.check(true).await.unwrap() }).await;
    assert!(report.is_sound(), "{report:?}");
    rig.run_clients();
    rig.heal_and_verify().await;
}

#[test]
fn rot_in_pages_and_their_sheets_loses_nothing_whichever_other_disks_leave() {
    simulate(0..6, |world| scenario_of_outages(world, true));
}

#[test]
fn nor_does_rot_in_the_logs_too() {
    simulate(0..12, |world| scenario_of_outages(world, false));
}

/// Of a redo log, or the start of a frame of the metadata's log, whose header has three small numbers.
fn is_of_a_log(block: &[u8]) -> bool {
    let has_small_numbers =
        block[4] != 0 && [8, 16, 24].iter().all(|&at| block[at..at + 4] == [0; 4]);
    (block[4..8] == block[516..520] && b"DCRLF".contains(&block[4]))
        || (has_small_numbers && !is_page(block))
}

fn is_page_or_sheet(block: &[u8]) -> bool {
    is_page(block) || block[4..8] == *b"wit2"
}

pub fn is_page(block: &[u8]) -> bool {
    block[4] == 1 && block[..4] == crc32c::crc32c(&block[4..]).to_le_bytes()
}

/// The pages whose latest version is on `bad` alone.
fn only_on(rig: &Rig, bad: u16) -> BTreeSet<PageId> {
    let labels = |disk: u16| {
        let drive = rig.cluster.drive(disk);
        let blocks = drive.used_blocks().into_iter().map(move |it| drive.peek(it, BLOCK_SIZE));
        blocks
            .filter(|block| is_page(block))
            .map(|block| [8, 16].map(|at| u64::from_le_bytes(*block[at..].first_chunk().unwrap())))
    };
    let elsewhere = BTreeSet::from_iter(
        (1..=rig.cluster.shape.disks).filter(|disk| *disk != bad).flat_map(labels),
    );
    labels(bad).filter(|label| !elsewhere.contains(label)).map(|[page, _]| PageId(page)).collect()
}

/// The damage falls on the only online copy, and also on writes that its mirror has never had. Those may
/// be lost, and must then be errors. The workload and the checkers see to it that nothing is stale.
///
/// The two disks may be two of only three that vote. Damage that shows is then beyond the budget, and may also
/// give the two errors that ask for an operator: for a log's end, and for a page's mark.
///
/// A lost write shows only in a ring's first lap, where it leaves zeros. Once all `have_lapped`, it excuses no stop.
async fn scenario_without_mirror(world: World, shape: Shape, damage: Damage, have_lapped: bool) {
    let (workload, mut setup) = (Workload::new(300, 1, 5, 0), Setup::small(16));
    if have_lapped {
        setup.pages.redo.capacity_bytes = 512 << 10;
    }
    let ring_blocks = setup.pages.redo.capacity_bytes / BLOCK_SIZE as u64;
    let rig = Rig::start(&world, shape, setup, workload).await;
    let (cluster, bad) = (&rig.cluster, DiskId(world.random_in(1..5) as u16));
    let view = cluster.whole().await;
    let pair = view.mirror_sets.iter().find(|pair| pair.contains(&bad)).unwrap();
    let away = *pair.iter().find(|disk| **disk != bad).unwrap();
    rig.expect_lost_pages();
    rig.run_clients();
    if have_lapped {
        // Each write begins a block.
        let has_lapped = |node| rig.life(node).layers.statistics().redo_writes > ring_blocks;
        world.until(PATIENCE, || (1..=3).all(has_lapped)).await;
    }
    world.sleep(SECOND).await;
    let earlier = cluster.drive(bad.0).snapshot();
    world.sleep(SECOND).await;
    cluster.disk(away.0).kill();
    let state = || rig.life(1).membership.view().disks[&away].state;
    world.until(PATIENCE, || state() == DiskState::Offline).await;
    world.sleep(world.random_duration(SECOND / 100..SECOND)).await;
    if world.chance(0.7) {
        rig.on(1, |pages, _| async move { pages.checkpoint().await.unwrap() }).await;
    }
    let at_risk = only_on(&rig, bad.0);
    let are_two_of_three =
        view.vote_slots().len() == 3 && pair.iter().all(|disk| view.disks[disk].vote);
    let is_beyond_budget = damage != Damage::LostWrites && are_two_of_three;
    let undamaged = cluster.drive(bad.0).snapshot();
    let mut machines = cluster.nodes();
    let logs = SoundLogs::before(&rig, bad.0, |drive| {
        if world.chance(0.5) {
            damage.strike(&world, drive, earlier);
        } else {
            // With a third disk away, a log may be written to the bad one alone, and be lost with it.
            damage.strike_some(&world, drive, earlier, is_page_or_sheet);
            machines.extend(cluster.disks().into_iter().filter(|it| *it != cluster.disk(away.0)));
        }
    });
    if world.chance(0.3) {
        begin_move(&rig, view.mirror_sets.iter().find(|other| *other != pair).unwrap()).await;
    }
    world.sleep(world.random_duration(SECOND / 100..2 * SECOND)).await;
    machines.extend(world.chance(0.5).then(|| cluster.disk(away.0)));
    restart_at_random(&world, &machines).await;
    world.heal();
    let has_stopped = stays_stopped(&rig).await;
    if has_stopped && damage == Damage::LostWrites && are_two_of_three && !have_lapped {
        expect_to_lack_only_fillers(&rig, &cluster.drive(bad.0), undamaged).await;
    } else if has_stopped {
        assert!(is_beyond_budget, "the cluster has stopped");
        logs.expect_to_end_the_stop(&rig, REFUSALS).await;
    }
    if is_beyond_budget {
        // A vote does not move while marks are sound on one disk alone.
        rig.on(1, |pages, _| async move { pages.check(true).await.unwrap() }).await;
    }
    await_move(&rig).await;
    rig.stop_clients().await;

    rig.on(1, |pages, _| async move { pages.check(true).await.unwrap() }).await;
    cluster.nodes().iter().for_each(|node| drop(node.restart()));
    world.within(PATIENCE, rig.settled()).await;
    expect_all_pages_but(&rig, at_risk, is_beyond_budget).await;
}

async fn stays_stopped(rig: &Rig) -> bool {
    rig.world.runtime().timeout(PATIENCE / 2, rig.settled()).await.is_err()
}

/// A lost filler leaves zeros. With one of three vote slots away, they look just like a commit that has rotted
/// there, and that the last vote slot has dropped. Recovery must stop for that, and for no other lost write.
async fn expect_to_lack_only_fillers(rig: &Rig, drive: &Drive, undamaged: Snapshot) {
    let restart = || rig.cluster.nodes().iter().for_each(|node| drop(node.restart()));
    let doubts = rig.world.probe_count("redo: too few deny the block after a log's end");
    restart();
    assert!(doubts > 0 && stays_stopped(rig).await, "the cluster has stopped");
    let image = rig.world.drive("the undamaged image");
    image.restore(undamaged);
    for offset in fillers_on(&image) {
        if drive.peek(offset, BLOCK_SIZE) == [0; BLOCK_SIZE][..] {
            drive.poke(offset, &image.peek(offset, BLOCK_SIZE));
        }
    }
    restart();
    assert!(!stays_stopped(rig).await, "the cluster has stopped");
}

#[test]
fn a_cluster_that_stops_for_lost_fillers_lacks_nothing_else() {
    simulate(0..2, |world| async move {
        let workload = Workload::new(300, 1, 5, 0);
        let rig = Rig::start(&world, Shape::new(3, 4), Setup::small(16), workload).await;
        rig.run_clients();
        rig.cluster.disk(1).kill();
        world.sleep(2 * SECOND).await;
        rig.cluster.node(2).cut_power();
        let drive = rig.cluster.drive(3);
        let undamaged = drive.snapshot();
        fillers_on(&drive).into_iter().for_each(|offset| drive.poke(offset, &[0; BLOCK_SIZE]));
        world.sleep(5 * SECOND).await;
        world.heal();
        assert!(stays_stopped(&rig).await);
        expect_to_lack_only_fillers(&rig, &drive, undamaged).await;
        rig.heal_and_verify().await;
    });
}

fn fillers_on(drive: &Drive) -> Vec<u64> {
    let is_filler = |block: &[u8]| block[4] == b'F' && block[..512] == block[512..1024];
    let data = drive.used_blocks().into_iter().filter(|offset| *offset >= RESERVED_BYTES);
    data.filter(|offset| is_filler(&drive.peek(*offset, BLOCK_SIZE))).collect()
}

async fn expect_all_pages_but(rig: &Rig, at_risk: BTreeSet<PageId>, is_beyond_budget: bool) {
    let its_at_risk = at_risk.clone();
    rig.on(2, |pages, workload| async move {
        for page in (0..workload.page_count).map(|index| workload.page(index)) {
            match workload.borrow(&pages, page).await {
                Err(Error::Corrupt(_)) if is_beyond_budget || its_at_risk.contains(&page) => {}
                outcome => outcome.expect("a page with a good copy is served"),
            }
        }
    })
    .await;
    if is_beyond_budget {
        // For the pages at risk, the operator's word may be wrong.
        crate::damage::trust_damaged_marks(rig).await;
        rig.on(2, |pages, workload| async move {
            let all = (0..workload.page_count).map(|index| workload.page(index));
            for page in all.filter(|page| !at_risk.contains(page)) {
                workload.borrow(&pages, page).await.expect("a page with a good copy is served");
            }
        })
        .await;
    }
}

fn with_three_votes_and_five() -> [Shape; 2] {
    [Shape::new(3, 4), Shape { vote_disks: 5, ..Shape::new(3, 6) }]
}

#[test]
fn lost_writes_of_the_only_online_copy_give_no_old_page() {
    for shape in with_three_votes_and_five() {
        simulate(0..8, |world| {
            scenario_without_mirror(world, shape.clone(), Damage::LostWrites, false)
        })
        .assert_reached(&["pages: the witness refused an old page"]);
    }
}

#[test]
fn lost_writes_of_the_only_online_copy_stop_nothing_after_the_rings_first_lap() {
    simulate(0..8, |world| {
        scenario_without_mirror(world, Shape::new(3, 4), Damage::LostWrites, true)
    })
    .assert_reached(&["pages: the witness refused an old page"]);
}

#[test]
fn zeros_or_garbage_on_the_only_online_copy_give_no_old_page() {
    for shape in with_three_votes_and_five() {
        simulate(0..8, |world| {
            let damage = [Damage::Zeros, Damage::Garbage][world.seed() as usize % 2];
            scenario_without_mirror(world, shape.clone(), damage, false)
        });
    }
}

const UNAIDED: &str = "test: marks that had healed needed no operator";

/// Pages and sheets cannot be read for a while, even last copies, and machines restart all through that.
async fn scenario_of_healing(world: World, shape: Shape) {
    let workload = Workload::new(300, 1, 5, 0);
    let rig = Rig::start(&world, shape, Setup::varied(&world, 16), workload).await;
    let (cluster, bad) = (&rig.cluster, DiskId(world.random_in(1..5) as u16));
    let view = cluster.whole().await;
    let pair = view.mirror_sets.iter().find(|pair| pair.contains(&bad)).unwrap();
    let mirror = *pair.iter().find(|disk| **disk != bad).unwrap();
    rig.expect_lost_pages();
    rig.run_clients();
    world.sleep(*world.choose(&[SECOND / 100, SECOND])).await;
    cluster.disk(mirror.0).kill();
    world.sleep(world.random_duration(SECOND / 100..2 * SECOND)).await;
    let (drive, mut spoilt) = (cluster.drive(bad.0), Vec::new());
    for offset in drive.used_blocks().into_iter().filter(|it| *it >= RESERVED_BYTES) {
        let good = drive.peek(offset, BLOCK_SIZE);
        if is_page_or_sheet(&good) && world.chance(0.3) {
            drive.spoil_sector(offset);
            spoilt.push((offset, drive.peek(offset, BLOCK_SIZE), good));
        }
    }
    restart_at_random(&world, &cluster.nodes()).await;
    cluster.disk(mirror.0).revive();
    restart_at_random(&world, &[cluster.nodes(), cluster.disks()].concat()).await;
    world.sleep(world.random_duration(SECOND / 100..8 * SECOND)).await;
    let has_spoilt_marks = spoilt.iter().any(|(_, _, good)| !is_page(good));
    for (offset, unreadable, good) in spoilt {
        if drive.peek(offset, BLOCK_SIZE) == unreadable {
            drive.poke(offset, &good);
        }
    }
    restart_at_random(&world, &cluster.nodes()).await;
    world.heal_and_demand(PATIENCE, rig.settled()).await;
    let unaided = rig.on(1, |pages, _| async move { pages.check(true).await.unwrap() }).await;
    if unaided.is_sound() {
        has_spoilt_marks.then(|| world.runtime().probe(UNAIDED));
    } else {
        // Two of three vote disks must have had faults.
        assert!(view.vote_slots().len() < 5 && has_spoilt_marks, "{unaided:?}");
        assert!(unaided.problems.iter().all(|it| it.is_repaired || it.flaw == Flaw::NoMark));
        crate::damage::trust_damaged_marks(&rig).await;
    }
    let report = rig.on(1, |pages, _| async move { pages.check(true).await.unwrap() }).await;
    assert!(report.is_sound(), "{report:?}");
    rig.heal_and_verify().await;
}

#[test]
fn no_page_is_lost_on_sectors_that_heal() {
    simulate(0..4, |world| scenario_of_healing(world, Shape { vote_disks: 5, ..Shape::new(3, 6) }));
    simulate(0..8, |world| scenario_of_healing(world, Shape::new(3, 4))).assert_reached(&[UNAIDED]);
}

#[test]
fn nor_is_any_with_two_failure_groups() {
    simulate(0..4, |world| {
        scenario_of_healing(world, Shape { failure_groups: 2, ..Shape::new(3, 4) })
    });
}

/// Each cut finds writes that have reached some copies only, and the recovery from the one before.
#[test]
fn power_cuts_in_a_row_never_pass_for_damage() {
    simulate(0..4, |world| async move {
        let (shape, mut setup) = (Shape::new(2, *world.choose(&[3, 4])), Setup::varied(&world, 16));
        setup.storage.checkpoint_after_bytes = 8 << 10;
        let rig = Rig::start(&world, shape, setup, Workload::new(2000, 1, 1, 0)).await;
        rig.run_clients();
        for _ in 0..6 {
            world.sleep(world.random_duration(SECOND / 100..2 * SECOND)).await;
            let mut victims = [rig.cluster.nodes(), rig.cluster.disks()].concat();
            let share = *world.choose(&[0.5, 1.0]);
            victims.retain(|_| world.chance(share));
            victims.iter().for_each(Process::cut_power);
            let late = world.choose(&rig.cluster.disks()).clone();
            victims.iter().filter(|victim| **victim != late).for_each(|victim| victim.revive());
            world.sleep(world.random_duration(SECOND / 100..8 * SECOND)).await;
            late.revive();
        }
        rig.heal_and_verify().await;
    });
}
