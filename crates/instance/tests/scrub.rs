//! The scrub, on whole instances in the simulator.

use std::time::Duration;

use conclave_disk::RESERVED_BYTES;
use conclave_instance::Settings;
use conclave_instance::admin::Session;
use conclave_instance::scrub::{Order, Pass, Scrub};
use conclave_instance::testing::{PATIENCE, SimulatedCluster};
use conclave_pages::log_block_claim;
use conclave_pages::{DATA_FILE, PageId};
use conclave_simulator::{Drive, Probe, Process, World, simulate};
use conclave_tree::TreeId;
use conclave_types::{BLOCK_SIZE, DiskId, NodeId};

const SECOND: Duration = Duration::from_secs(1);
const FAST: Order = Order::Run { bytes_per_second: 1 << 30 };

/// A cluster with some rows on disk, some more only in a log, and a plain file.
async fn start(world: &World, copies: u8, change: impl FnOnce(&mut Settings)) -> SimulatedCluster {
    let mut settings = Settings::varied(world, 512);
    settings.pages.redo.capacity_bytes = 512 << 10;
    settings.pages.redo_target_bytes = Some(1 << 30);
    settings.pages.checkpoint_interval = 1000 * SECOND;
    settings.storage.extent_size = 16 << 10;
    settings.scrub.save_period = SECOND / 4;
    change(&mut settings);
    let cluster = SimulatedCluster::start(world, 3, 4, settings).await;
    let stack = cluster.stack(2).unwrap();
    let fill = stack.runtime.clone().spawn_owned(async move {
        for row in 0..60_u8 {
            let written =
                stack.forest.write(TreeId::ROOT, &[(&[255, row], Some(&[row; 900]))]).await;
            stack.pages.durable(written.unwrap()).await.unwrap();
            if row == 40 {
                stack.pages.checkpoint().await.unwrap();
            }
        }
    });
    fill.await.unwrap();
    let mut session = attach(&cluster).await;
    session.create("plain".into(), 1 << 20, copies).await.unwrap();
    session.open("plain".into()).await.unwrap();
    session.write(0, vec![7; 100_000].into()).await.unwrap();
    cluster
}

async fn revive(cluster: &SimulatedCluster) {
    cluster.world.sleep(SECOND / 10).await;
    cluster.world.heal_and_demand(PATIENCE, cluster.whole()).await;
}

async fn attach(cluster: &SimulatedCluster) -> Session {
    Session::attach(&cluster.world.runtime(), &cluster.deployment, None).await.unwrap()
}

async fn order(cluster: &SimulatedCluster, order: Order) -> Scrub {
    let ask = || (1..=3).find_map(|id| cluster.stack(id)?.scrubber.order(order));
    cluster
        .world
        .until(PATIENCE, || {
            (1..=3).any(|id| {
                cluster.stack(id).is_some_and(|stack| stack.scrubber.order(Order::Look).is_some())
            })
        })
        .await;
    ask().unwrap()
}

async fn until(cluster: &SimulatedCluster, condition: impl Fn(&Scrub) -> bool) -> Scrub {
    let look = async {
        loop {
            let scrub = order(cluster, Order::Look).await;
            if condition(&scrub) {
                return scrub;
            }
            cluster.world.sleep(SECOND / 50).await;
        }
    };
    cluster.world.within(10 * PATIENCE, look).await
}

async fn scrub(cluster: &SimulatedCluster) -> Pass {
    order(cluster, FAST).await;
    until(cluster, |scrub| scrub.running.is_none()).await.last.unwrap()
}

/// Where the copies of a block of a file are.
async fn copies_of(cluster: &SimulatedCluster, name: &str, block: u64) -> Vec<(Drive, u64)> {
    let (files, offset) = (attach(cluster).await.list().await.unwrap(), block * BLOCK_SIZE as u64);
    let size = cluster.stack(1).unwrap().group.extent_size();
    let file = files.iter().find(|file| file.name == name).unwrap();
    let mirrors = file.extents().nth((offset / size) as usize).unwrap();
    let within = RESERVED_BYTES + offset % size;
    mirrors
        .iter()
        .map(|it| (cluster.drive(it.disk.0), within + u64::from(it.extent) * size))
        .collect()
}

/// Where in its file the blocks of instance 2's log are, the latest first.
async fn log_blocks(cluster: &SimulatedCluster) -> Vec<u64> {
    let mut blocks = Vec::new();
    for block in 0..128 {
        let (drive, offset) = copies_of(cluster, "db/redo-2", block).await.remove(0);
        blocks.extend(log_block_claim(&drive.peek(offset, BLOCK_SIZE)).map(|claim| (claim, block)));
    }
    blocks.sort();
    blocks.into_iter().rev().map(|(_, block)| block).collect()
}

#[test]
fn after_a_scrub_any_disk_can_stand_in_for_one_that_had_rotted_all_over() {
    let coverage = simulate(0..16, |world| async move {
        let cluster = start(&world, 3, |_| {}).await;
        let rotten = 1 + world.seed() as u16 % 4;
        let drive = cluster.drive(rotten);
        for offset in drive.used_blocks().into_iter().filter(|&offset| offset >= RESERVED_BYTES) {
            match world.random_in(0..3) {
                0 => drive.corrupt(offset),
                1 => drive.poke(offset, &[0; BLOCK_SIZE]),
                _ => {}
            }
        }
        let pass = scrub(&cluster).await;
        assert!(pass.repaired > 0 && pass.unrepairable == 0 && !pass.missed_copies, "{pass:?}");
        assert_eq!(pass.done_bytes, pass.total_bytes);
        assert_eq!(scrub(&cluster).await.repaired, 0);

        cluster.nodes().iter().for_each(Process::kill);
        let other = 1 + (rotten + world.seed() as u16 / 4 % 3) % 4;
        cluster.disk(other).kill();
        cluster.drive(other).wipe();
        revive(&cluster).await;
        let report = attach(&cluster).await.check(false).await.unwrap();
        assert!(report.problems.is_empty() && report.entries >= 60, "{report:?}");
    });
    coverage.assert_reached(&["redo: damaged copies are mended"]);
}

#[test]
fn redo_that_no_copy_has_is_made_needless() {
    simulate(0..4, |world| async move {
        let cluster = start(&world, 2, |_| {}).await;
        let block = log_blocks(&cluster).await[1];
        for (drive, offset) in copies_of(&cluster, "db/redo-2", block).await {
            drive.corrupt(offset);
        }
        assert!(!attach(&cluster).await.check(false).await.unwrap().sound);
        assert_eq!(scrub(&cluster).await.unrepairable, 0);
        cluster.nodes().iter().for_each(Process::kill);
        revive(&cluster).await;
        assert!(attach(&cluster).await.check(false).await.unwrap().entries >= 60);
    });
}

#[test]
fn what_nothing_can_repair_is_reported_and_never_guessed() {
    simulate(0..4, |world| async move {
        // A leaf that is in no cache. To refill a reserve, a new incarnation would read it.
        let cluster = start(&world, 2, |settings| settings.tree.reserve_pages = 0).await;
        cluster.nodes().iter().for_each(Process::kill);
        revive(&cluster).await;
        cluster.stack(1).unwrap().pages.checkpoint().await.unwrap();
        cluster.nodes().iter().for_each(Process::kill);
        revive(&cluster).await;
        for page in 256.. {
            let copies = copies_of(&cluster, DATA_FILE, page).await;
            if copies[0].0.peek(copies[0].1, BLOCK_SIZE).windows(900).any(|it| it == [9; 900]) {
                let is_cached = |id| cluster.stack(id).unwrap().pages.read(PageId(page)).is_some();
                assert!(!(1..=3).any(is_cached), "the leaf could be mended from a cache");
                for (drive, offset) in copies {
                    match world.seed() % 2 {
                        0 => drive.corrupt(offset),
                        _ => drive.poke(offset, &[0; BLOCK_SIZE]),
                    }
                }
                break;
            }
        }
        let plain = copies_of(&cluster, "plain", 3).await;
        plain.iter().for_each(|(drive, offset)| drive.corrupt(*offset));
        let look = || Vec::from_iter(plain.iter().map(|(drive, at)| drive.peek(*at, BLOCK_SIZE)));
        let rotten = look();

        let pass = scrub(&cluster).await;
        assert_eq!((pass.unrepairable, pass.problems.len()), (2, 2), "{pass:?}");
        assert!(look() == rotten);
        assert_eq!(cluster.status().await.scrub.unwrap().unrepairable(), 2);
    });
}

#[test]
fn a_check_goes_on_to_every_layer_beside_a_loss_and_names_the_tree_of_a_lost_page() {
    simulate(0..2, |world| async move {
        let cluster = start(&world, 2, |_| {}).await;
        copies_of(&cluster, "plain", 0).await.iter().for_each(|(drive, at)| drive.corrupt(*at));
        let report = attach(&cluster).await.check(true).await.unwrap();
        assert!(!report.sound && report.entries >= 60, "{report:?}");

        let stack = cluster.stack(2).unwrap();
        let checkpoint = async move { stack.pages.checkpoint().await.unwrap() };
        cluster.stack(2).unwrap().runtime.spawn_owned(checkpoint).await.unwrap();
        let mut leaves = Vec::new();
        for page in 0..report.pages {
            let has_row = |(drive, at): &(Drive, u64)| {
                drive.peek(*at, BLOCK_SIZE).windows(900).any(|it| it == [30; 900])
            };
            leaves.extend(copies_of(&cluster, DATA_FILE, page).await.into_iter().filter(has_row));
        }
        cluster.nodes().iter().for_each(Process::kill);
        leaves.iter().for_each(|(drive, at)| drive.corrupt(*at));
        revive(&cluster).await;
        let after = attach(&cluster).await.check(true).await.unwrap();
        let tree = format!("tree {} is damaged", TreeId::ROOT);
        assert!(after.problems.iter().any(|it| it.description.contains(&tree)), "{after:?}");
    });
}

#[test]
fn a_loss_that_a_read_has_met_is_reported_until_it_is_repaired() {
    simulate(0..3, |world| async move {
        let cluster = start(&world, 2, |_| {}).await;
        copies_of(&cluster, "plain", 0).await.iter().for_each(|(drive, at)| drive.corrupt(*at));
        let through = Some(NodeId(1 + world.seed() as u16 % 3));
        let mut session =
            Session::attach(&world.runtime(), &cluster.deployment, through).await.unwrap();
        let damage = async || {
            world.sleep(3 * SECOND).await;
            cluster.status().await.scrub.unwrap().unrepairable()
        };
        session.open("plain".into()).await.unwrap();
        assert!(session.read(0, 1).await.is_err());
        assert_eq!(damage().await, 1);
        session.write(0, vec![8; BLOCK_SIZE].into()).await.unwrap();
        assert_eq!(damage().await, 0);
    });
}

#[test]
fn a_pass_keeps_to_its_rate_and_goes_on_after_deaths_and_restarts() {
    const RATE: u64 = 64 << 10;
    let coverage = simulate(0..6, |world| async move {
        let cluster = start(&world, 2, |settings| {
            settings.scrub.first_after = 10 * SECOND;
            settings.scrub.bytes_per_second = RATE;
        })
        .await;
        let is_at = |offset| {
            move |scrub: &Scrub| scrub.running.as_ref().is_some_and(|pass| pass.offset >= offset)
        };
        until(&cluster, is_at(0)).await;
        let began = world.elapsed();
        for offset in [4 * RATE, 8 * RATE] {
            until(&cluster, is_at(offset)).await;
            assert!(world.elapsed() - began >= (offset / RATE - 1) as u32 * SECOND);
            match world.chance(0.5) {
                true => cluster.node(cluster.status().await.control.unwrap().0).kill(),
                false => {
                    [cluster.nodes(), cluster.disks()].concat().iter().for_each(Process::cut_power)
                }
            }
            revive(&cluster).await;
            let pass = order(&cluster, Order::Look).await.running.unwrap();
            assert!(pass.number == 1 && pass.offset + RATE >= offset, "{pass:?}");
        }
        let last = until(&cluster, |scrub| scrub.running.is_none()).await.last.unwrap();
        assert_eq!((last.number, last.unrepairable), (1, 0));

        // The next is not due for a day, whatever restarts.
        world.sleep(SECOND).await;
        cluster.nodes().iter().for_each(Process::kill);
        revive(&cluster).await;
        world.sleep(20 * SECOND).await;
        let scrub = order(&cluster, Order::Look).await;
        assert_eq!((scrub.running, scrub.last), (None, Some(last)));
    });
    coverage.assert_reached(&["scrub: a new control node went on with a pass"]);
}

#[test]
fn a_pass_knows_of_a_disk_that_left_and_returned_within_one_step() {
    simulate(0..3, |world| async move {
        let cluster = start(&world, 2, |settings| settings.storage.extent_size = 1 << 20).await;
        // So many repairs make the step over this extent last for seconds.
        let (drive, first) = copies_of(&cluster, DATA_FILE, 0).await.remove(0);
        (0..256).for_each(|page| drive.poke(first + page * BLOCK_SIZE as u64, &[0xa5; BLOCK_SIZE]));
        let is_rotten = |disk: &u16| cluster.drive(*disk).peek(first, 8) == [0xa5; 8][..];
        let disk = (1..=4).find(is_rotten).unwrap();
        order(&cluster, FAST).await;
        world.until(PATIENCE, || !is_rotten(&disk)).await;
        cluster.disk(disk).kill();
        world.sleep(SECOND * 3 / 4).await;
        cluster.disk(disk).revive();
        let pass = until(&cluster, |scrub| scrub.running.is_none()).await.last.unwrap();
        assert!(pass.missed_copies, "{pass:?}");
    });
}

#[test]
fn damage_that_was_met_while_its_mirror_was_away_is_mended_when_that_returns() {
    simulate(0..3, |world| async move {
        let cluster = start(&world, 2, |_| {}).await;
        let (drive, offset) = copies_of(&cluster, "plain", 0).await.remove(0);
        let files = attach(&cluster).await.list().await.unwrap();
        let plain = files.iter().find(|file| file.name == "plain").unwrap();
        let mirror = plain.extents().next().unwrap()[1].disk;
        let sound = drive.peek(offset, BLOCK_SIZE);
        cluster.disk(mirror.0).kill();
        let membership = cluster.stack(1).unwrap().pages.membership().clone();
        world.until(PATIENCE, || !membership.view().is_online(mirror)).await;
        drive.corrupt(offset);
        let pass = scrub(&cluster).await;
        assert!(pass.unrepairable > 0 && pass.missed_copies, "{pass:?}");
        world.sleep(10 * SECOND).await;
        assert_eq!(order(&cluster, Order::Look).await.last, Some(pass), "it began again in vain");
        revive(&cluster).await;
        let healed = until(&cluster, |scrub| scrub.unrepairable() == 0).await;
        assert_eq!(drive.peek(offset, BLOCK_SIZE), sound);
        world.sleep(10 * SECOND).await;
        assert_eq!(order(&cluster, Order::Look).await, healed);
    });
}

/// The disk cannot read its copy of a block, nor any of the places by which it is told from a failing device.
async fn spoil_a_copy_and_the_probes(cluster: &SimulatedCluster, name: &str, block: u64) {
    let spoil = spoiler(cluster, name, block).await;
    spoil();
}

/// Does that when it is called.
async fn spoiler(cluster: &SimulatedCluster, name: &str, block: u64) -> impl Fn() + use<> {
    let (drive, offset) = copies_of(cluster, name, block).await.remove(0);
    let view = cluster.stack(1).unwrap().pages.membership().view();
    let stride = view.disks.values().next().unwrap().capacity / BLOCK_SIZE as u64 / 3;
    move || {
        (0..3).for_each(|it| drive.spoil_sector(RESERVED_BYTES + it * stride * BLOCK_SIZE as u64));
        drive.spoil_sector(offset);
    }
}

/// The pass is over before the cluster has heard of that.
#[test]
fn a_pass_knows_of_a_copy_that_a_failing_device_did_not_give() {
    simulate(0..2, |world| async move {
        let cluster = start(&world, 2, |_| {}).await;
        let mut session = attach(&cluster).await;
        session.create("the-last".into(), BLOCK_SIZE as u64, 2).await.unwrap();
        session.open("the-last".into()).await.unwrap();
        session.write(0, vec![7; BLOCK_SIZE].into()).await.unwrap();
        order(&cluster, Order::Run { bytes_per_second: 256 << 10 }).await;
        until(&cluster, |scrub| scrub.running.as_ref().unwrap().file == "plain").await;
        spoil_a_copy_and_the_probes(&cluster, "the-last", 0).await;
        let pass = scrub(&cluster).await;
        assert!(pass.missed_copies, "{pass:?}");
    });
}

/// A [`spoiler`] for the last block of instance 2's log, which only that instance checks, and its disk.
async fn spoiler_of_a_log(cluster: &SimulatedCluster) -> (impl Fn() + use<>, DiskId) {
    let stack = cluster.stack(2).unwrap();
    let block = log_blocks(cluster).await[0];
    let files = attach(cluster).await.list().await.unwrap();
    let ring = files.iter().find(|file| file.name == "db/redo-2").unwrap();
    let extent = block * BLOCK_SIZE as u64 / stack.group.extent_size();
    let disk = ring.extents().nth(extent as usize).unwrap()[0].disk;
    (spoiler(cluster, &ring.name, block).await, disk)
}

#[test]
fn the_check_of_a_log_tells_another_instance_of_such_a_copy() {
    simulate(0..2, |world| async move {
        let cluster = start(&world, 2, |_| {}).await;
        let stack = cluster.stack(1).unwrap();
        let check = || {
            let pages = stack.pages.clone();
            let check = async move { pages.check_ring(NodeId(2), 0..u64::MAX, false).await };
            stack.runtime.spawn_owned(check)
        };
        assert!(!check().await.unwrap().unwrap().missed_copies);
        spoiler_of_a_log(&cluster).await.0();
        assert!(check().await.unwrap().unwrap().missed_copies);
    });
}

/// The logs come last, so the check is over before the cluster has heard of that.
#[test]
fn a_check_names_the_disk_of_such_a_copy_whichever_instance_passed_it_over() {
    simulate(0..4, |world| async move {
        let cluster = start(&world, 2, |_| {}).await;
        let instance = Some(NodeId(1 + world.seed() as u16 % 2));
        let mut session =
            Session::attach(&world.runtime(), &cluster.deployment, instance).await.unwrap();
        assert_eq!(session.check(false).await.unwrap().unchecked_disks, []);
        let (spoil, disk) = spoiler_of_a_log(&cluster).await;
        world.observe(move |_, Probe(name)| {
            if *name == "check: the logs are next" {
                spoil();
            }
        });
        assert_eq!(session.check(false).await.unwrap().unchecked_disks, [disk]);
    });
}
