//! Writers and disks that die, and disks that come back.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use conclave_cluster::{Change, DiskState};
use conclave_disk::Event;
use conclave_simulator::{DeviceFailure, LinkQuality, Probe, Process, World, simulate};
use conclave_storage::Options;
use conclave_types::DiskId;
use futures::future::join_all;

use crate::*;

const BLOCKS: u64 = 256;
const IN_FULL: &str = "storage: a disk was compared in full";

pub async fn cluster_with_file(world: &World, options: Options) -> (Cluster, File) {
    let cluster = Cluster::small(world, 3, 4).await;
    let file = cluster.group(1).await.create("file", BLOCKS * BLOCK, options).await.unwrap();
    fill(&file, 1).await;
    (cluster, file)
}

pub async fn fill(file: &File, value: u64) {
    file.write(0, block_of(value).repeat(BLOCKS as usize).into(), Priority::Read).await.unwrap();
}

pub async fn assert_filled(file: &File, value: u64) {
    let copies = file.read_copies(0, (BLOCKS * BLOCK) as usize, Priority::Read).await.unwrap();
    assert!(copies.agree(), "the copies differ");
    assert!(read_all(file).await.chunks(BLOCK_SIZE).all(|block| value_of(block) == value));
}

pub async fn until_state(cluster: &Cluster, disk: u16, state: DiskState, limit: Duration) {
    let membership = cluster.next_life(1).await.membership;
    cluster.world.until(limit, || membership.view().disks[&DiskId(disk)].state == state).await;
}

#[test]
fn all_readers_agree_after_a_writer_dies_between_its_mirror_writes() {
    let coverage = simulate(0..24, |world| async move {
        let options = Options { copies: 2 + world.seed() as u8 % 2, ..Options::plain() };
        let (cluster, file) = cluster_with_file(&world, options).await;
        let (writer, mut writes_left) =
            (cluster.node(3), world.random_in(0..options.copies.into()));
        world.observe(move |_, event: &Event| {
            if matches!(event, Event::Written { data: Some(data), .. } if *data == block_of(2)) {
                if writes_left == 0 {
                    writer.kill();
                }
                writes_left = writes_left.wrapping_sub(1);
            }
        });
        let (doomed, other) = (cluster.file(3, "file").await, cluster.file(2, "file").await);
        let write = cluster
            .next_life(3)
            .await
            .runtime
            .spawn_owned(async move { write_block(&doomed, 0, 2).await });
        assert!(write.await.is_err(), "the writer was killed");

        let seen = read_block(&file, 0).await;
        for _ in 0..200 {
            assert_eq!((read_block(&file, 0).await, read_block(&other, 0).await), (seen, seen));
            world.sleep(Duration::from_millis(10)).await;
        }
        assert!(file.read_copies(0, BLOCK_SIZE, Priority::Read).await.unwrap().agree());
        cluster.disk(first_mirrors(&cluster).await[0]).kill();
        assert_eq!(read_block(&other, 0).await, seen);
    });
    coverage.assert_reached(&["storage: a dead writer's mirrors were made equal"]);
}

#[test]
fn a_dead_writer_does_not_wait_for_ever_behind_one_that_dies_later() {
    simulate(0..4, |world| async move {
        let (cluster, file) = cluster_with_file(&world, Options::plain()).await;
        let first = cluster.node(2);
        world.observe(move |_, event: &Event| {
            if matches!(event, Event::Written { data: Some(data), .. } if *data == block_of(2)) {
                first.pause();
            }
        });
        for node in [2, 3] {
            let (life, file) = (cluster.next_life(node).await, cluster.file(node, "file").await);
            life.runtime.spawn(async move { write_block(&file, 0, node.into()).await });
            world.sleep(Duration::from_millis(100)).await;
        }
        cluster.node(3).kill();
        world.within(Duration::from_secs(10), write_block(&file, 0, 4)).await;
    });
}

/// The disks of the file's first extent, the one that is read first.
pub async fn first_mirrors(cluster: &Cluster) -> [u16; 2] {
    let map = map_of(&cluster.group(1).await, "file").await.unwrap();
    let mirrors = map.extents().next().unwrap();
    [mirrors[0].disk.0, mirrors[1].disk.0]
}

#[test]
fn what_a_reader_has_seen_of_an_unfinished_write_survives_the_disk_it_read() {
    simulate(0..4, |world| async move {
        let (cluster, file) = cluster_with_file(&world, Options::plain()).await;
        let [read_disk, _] = first_mirrors(&cluster).await;
        let (writer, doomed) = (cluster.next_life(3).await, cluster.file(3, "file").await);
        world.observe(|origin, probe: &Probe| {
            if probe.0 == "storage: step one copy written" && &*origin.process.name() == "node3" {
                origin.process.cut_power();
            }
        });
        assert_eq!(writer.run(async move { write_block(&doomed, 0, 2).await }).await, None);
        let seen = read_block(&file, 0).await;
        cluster.disk(read_disk).kill();
        assert!(read_block(&file, 0).await >= seen);
    });
}

#[test]
fn no_write_skips_a_disk_that_some_member_may_still_read() {
    simulate(0..16, |world| async move {
        let (cluster, file) = cluster_with_file(&world, Options::database()).await;
        let disk = DiskId(first_mirrors(&cluster).await[0]);
        let (laggard, its_file) = (cluster.next_life(3).await, cluster.file(3, "file").await);
        cluster.node(3).pause();
        let membership = cluster.next_life(1).await.membership;
        let boot = membership.view().disks[&disk].boot;
        membership.propose(Change::DiskFailed { disk, boot }).await.unwrap();

        let patience = Duration::from_millis(500);
        let written = world.runtime().timeout(patience, write_block(&file, 0, 2)).await;
        let least = if written.is_ok() { 2 } else { 1 };
        let read = laggard.runtime.spawn_owned(async move { read_block(&its_file, 0).await });
        cluster.node(3).resume();
        assert!(read.await.unwrap() >= least, "a stale copy was read");
    });
}

#[test]
fn a_resync_waits_for_a_slow_write_that_has_skipped_the_disk() {
    simulate(0..4, |world| async move {
        let (cluster, file) = cluster_with_file(&world, Options::database()).await;
        let ([away, present], its_file) =
            (first_mirrors(&cluster).await, cluster.file(3, "file").await);
        world.sleep(Duration::from_secs(12)).await;
        cluster.disk(away).kill();
        until_state(&cluster, away, DiskState::Offline, PATIENCE).await;
        world.sleep(Duration::from_millis(300)).await;

        let delay = Duration::from_millis(800)..Duration::from_millis(900);
        world.set_link_quality(
            &cluster.node(3),
            &cluster.disk(present),
            LinkQuality { delay, loss: 0.0 },
        );
        cluster.disk(away).restart();
        write_block(&its_file, 0, 2).await;
        world.heal_and_demand(PATIENCE, cluster.whole()).await;
        assert!(file.read_copies(0, BLOCK_SIZE, Priority::Read).await.unwrap().agree());
    });
}

#[test]
fn a_dead_or_paused_disk_goes_offline_in_time_and_service_goes_on() {
    simulate(0..16, |world| async move {
        let (cluster, file) = cluster_with_file(&world, Options::database()).await;
        let disk = 1 + world.seed() as u16 % 4;
        match world.seed() / 4 % 3 {
            0 => cluster.disk(disk).kill(),
            1 => cluster.disk(disk).cut_power(),
            _ => cluster.disk(disk).pause(),
        }
        let offline = until_state(&cluster, disk, DiskState::Offline, Duration::from_millis(2500));
        let io = async { tokio::join!(fill(&file, 2), read_all(&file)) };
        tokio::join!(offline, world.within(Duration::from_secs(3), io));
        cluster.group(2).await.create("made-meanwhile", 100_000, Options::plain()).await.unwrap();
        world.heal();
        assert_sound(&cluster).await;
        assert_filled(&file, 2).await;
    });
}

#[test]
fn a_disk_whose_device_fails_is_given_up_and_taken_back() {
    use DeviceFailure::*;
    simulate(0..10, |world| async move {
        let (cluster, file) = cluster_with_file(&world, Options::database()).await;
        let failure = [Full, Reads, Writes, Everything, Frozen][world.seed() as usize % 5];
        cluster.drive(4 - world.seed() as u16 / 5 % 4).fail(failure);
        for value in 2..20 {
            world.within(Duration::from_secs(5), fill(&file, value)).await;
            let read = world.within(Duration::from_secs(5), read_all(&file)).await;
            assert!(read.chunks(BLOCK_SIZE).all(|block| value_of(block) == value));
            world.sleep(Duration::from_millis(500)).await;
        }
        world.heal();
        assert_sound(&cluster).await;
        assert_filled(&file, 19).await;
    });
}

#[test]
fn a_disk_that_merely_restarted_is_compared_only_where_it_was_written() {
    let coverage = simulate(0..10, |world| async move {
        let (cluster, file) = cluster_with_file(&world, Options::database()).await;
        // A member's death is no reason for a full comparison once a stamp has followed it.
        cluster.node(3).restart();
        world.sleep(Duration::from_secs(12)).await;
        let full = world.probe_count("storage: a disk was compared in full");
        cluster.disk(2).cut_power();
        join_all((0..16).map(|block| write_block(&file, block, 2))).await;
        cluster.disk(2).restart();
        // The read follows the view at once, so this member's storage may have yet to adopt it.
        let life = cluster.next_life(1).await;
        let mut view = life.membership.view();
        while !view.is_online(DiskId(2)) {
            view = world.within(PATIENCE, life.membership.view_after(view.epoch)).await.unwrap();
        }
        if life.layers.view().unwrap().epoch < view.epoch {
            world.runtime().probe("test: a reader was ahead of its routes");
        }
        assert_eq!(world.probe_count("storage: a disk was compared in full"), full);
        assert!(
            file.read_copies(0, (BLOCKS * BLOCK) as usize, Priority::Read).await.unwrap().agree()
        );
    });
    coverage.assert_reached(&[
        "storage: a disk was compared only where it was written",
        "test: a reader was ahead of its routes",
    ]);
}

#[test]
fn a_disk_that_returns_old_or_blank_is_never_read_until_it_is_resynced() {
    simulate(0..32, |world| async move {
        let [blank, cluster_down, plain] = [1, 2, 4].map(|bit| world.seed() & bit != 0);
        let options = if plain { Options::plain() } else { Options::database() };
        let (cluster, file) = cluster_with_file(&world, options).await;
        let disk = 1 + world.seed() as u16 / 8 % 4;
        let old = cluster.drive(disk).snapshot();
        fill(&file, 2).await;
        match (cluster_down, plain) {
            (true, false) => cluster.group(1).await.raise_stamp().await.unwrap(),
            (true, true) => {}
            (false, _) => {
                world.sleep(world.random_duration(Duration::ZERO..Duration::from_secs(8))).await
            }
        }
        if cluster_down {
            cluster.stop_everything()
        } else {
            cluster.disk(disk).kill()
        }
        if blank {
            cluster.drive(disk).wipe()
        } else {
            cluster.drive(disk).restore(old)
        }
        world.heal();

        let file = world.within(PATIENCE, cluster.file(2, "file")).await;
        for _ in 0..40 {
            assert!(read_all(&file).await.chunks(BLOCK_SIZE).all(|block| value_of(block) == 2));
            world.sleep(Duration::from_millis(50)).await;
        }
        assert_sound(&cluster).await;
        assert_filled(&file, 2).await;
    });
}

#[test]
fn a_stray_write_of_an_evicted_node_is_wiped_from_a_returning_disk() {
    simulate(0..24, |world| async move {
        let (cluster, file) = cluster_with_file(&world, Options::database()).await;
        let group = cluster.group(1).await;
        let copies = map_of(&group, "file").await.unwrap().extents().next().unwrap();
        let (copy, doomed) = (copies[0], cluster.file(3, "file").await);
        world.sleep(Duration::from_secs(12)).await;
        // Node 3 writes this copy and not the other.
        world.cut(&cluster.node(3), &cluster.disk(copies[1].disk.0));
        let writer = cluster.next_life(3).await.runtime;
        writer.spawn(async move { write_block(&doomed, 0, 666).await });
        let stray = || cluster.drive(copy.disk.0).peek(device_offset(&group, copy), BLOCK_SIZE);
        world.until(Duration::from_secs(1), || stray() == block_of(666)).await;
        cluster.disk(copy.disk.0).kill();
        // It may never hear that the disk has gone, or die just as it does, or later.
        if world.seed() % 3 == 0 {
            cluster.node(3).pause();
        }
        until_state(&cluster, copy.disk.0, DiskState::Offline, PATIENCE).await;
        world.sleep(Duration::from_millis(world.seed() % 3 / 2 * 500)).await;
        cluster.node(3).kill();
        world.sleep(Duration::from_millis(100)).await;
        world.heal();
        assert_sound(&cluster).await;
        assert_filled(&file, 1).await;
    });
}

/// Nobody can fence a disk that only the evicted node reaches, so its write does land there.
#[test]
fn a_write_that_lands_after_its_writers_eviction_is_wiped_from_a_returning_disk() {
    simulate(0..24, |world| async move {
        let (cluster, file) = cluster_with_file(&world, Options::database()).await;
        let group = cluster.group(1).await;
        let copy = map_of(&group, "file").await.unwrap().extents().next().unwrap()[0];
        let (away, doomed) = (copy.disk.0, cluster.file(3, "file").await);
        world.sleep(Duration::from_secs(12)).await;
        let writer = cluster.next_life(3).await.runtime;
        cluster.node(3).pause();
        writer.spawn(async move { write_block(&doomed, 0, 666).await });
        (1..=2).for_each(|node| world.cut(&cluster.node(node), &cluster.disk(away)));
        until_state(&cluster, away, DiskState::Offline, PATIENCE).await;
        cluster.members([1, 2]).await;
        // It must not hear of its eviction before it has written.
        let others = (1..=4).filter(|&disk| disk != away).map(|disk| cluster.disk(disk));
        for other in others.chain([cluster.node(1), cluster.node(2)]) {
            world.cut(&cluster.node(3), &other);
        }
        cluster.node(3).resume();
        let stray = || cluster.drive(away).peek(device_offset(&group, copy), BLOCK_SIZE);
        world.until(Duration::from_secs(1), || stray() == block_of(666)).await;
        cluster.node(3).kill();
        world.heal();
        assert_sound(&cluster).await;
        assert_filled(&file, 1).await;
    });
}

#[test]
fn a_resync_keeps_to_its_rate_shows_progress_and_ends_under_constant_writes() {
    let coverage = simulate(0..12, |world| async move {
        let (shape, mut settings) = (Shape::new(3, 4), testing::settings());
        settings.resync_bytes_per_second = 256 << 10;
        let cluster = Cluster::start(&world, shape, settings).await;
        let group = cluster.group(1).await;
        let file = group.create("file", BLOCKS * BLOCK, Options::database()).await.unwrap();
        fill(&file, 1).await;
        cluster.disk(4).kill();
        cluster.drive(4).wipe();
        until_state(&cluster, 4, DiskState::Offline, PATIENCE).await;
        cluster.disk(4).restart();
        until_state(&cluster, 4, DiskState::Resyncing, PATIENCE).await;

        let (start, done) = (world.elapsed(), Arc::new(AtomicU64::new(0)));
        let hammer = async |block: u64| {
            let file = cluster.file(1 + block as u16 % 3, "file").await;
            while done.load(Ordering::Relaxed) == 0 {
                let write = write_block(&file, block * 3, world.random_in(0..1000));
                world.within(Duration::from_millis(500), write).await;
            }
        };
        let watch = async {
            let mut seen = Vec::new();
            while cluster.next_life(1).await.membership.view().disks[&DiskId(4)].state
                != DiskState::Online
            {
                seen.extend(
                    group.status().await.unwrap().disks[3].resync.map(|so_far| so_far.done_bytes),
                );
                world.sleep(Duration::from_millis(200)).await;
            }
            done.store(1, Ordering::Relaxed);
            assert!(seen.is_sorted() && seen.first() < seen.last(), "{seen:?}");
        };
        world.within(PATIENCE, async { tokio::join!(join_all((0..4).map(hammer)), watch) }).await;
        assert!(
            world.elapsed() - start >= Duration::from_secs(2),
            "half a MiB was copied too fast"
        );
        assert!(
            file.read_copies(0, (BLOCKS * BLOCK) as usize, Priority::Read).await.unwrap().agree()
        );
    });
    coverage.assert_reached(&[
        "storage: a resync raced with a write",
        "storage: a write gave way to a resync",
    ]);
}

#[test]
fn data_waits_for_the_last_current_disk_of_a_pair() {
    simulate(0..4, |world| async move {
        let (cluster, file) = cluster_with_file(&world, Options::database()).await;
        let map = map_of(&cluster.group(1).await, "file").await.unwrap();
        // The pair that leaves a majority of the vote disks: disks 1 to 3 vote.
        let (index, _) = (0..)
            .zip(map.extents())
            .find(|(_, copies)| copies.iter().any(|copy| copy.disk == DiskId(4)))
            .unwrap();
        let block = index * cluster.group(1).await.extent_size() / BLOCK;
        cluster.disk(2).kill();
        write_block(&file, block, 2).await;
        cluster.disk(4).kill();
        cluster.disk(2).restart();
        let read = world.runtime().timeout(Duration::from_secs(10), read_block(&file, block)).await;
        assert!(read.is_err(), "the stale copy was read");
        world.heal();
        assert_eq!(world.within(PATIENCE, read_block(&file, block)).await, 2);
        assert_sound(&cluster).await;
    });
}

#[test]
fn a_check_finds_copies_that_differ_and_repairs_them_by_majority() {
    simulate(0..3, |world| async move {
        let (cluster, file) =
            cluster_with_file(&world, Options { copies: 3, ..Options::plain() }).await;
        let group = cluster.group(2).await;
        let copy = map_of(&group, "file").await.unwrap().extents().nth(5).unwrap()
            [world.seed() as usize % 3];
        cluster.drive(copy.disk.0).corrupt(device_offset(&group, copy));
        let report = group.check(false).await.unwrap();
        assert!(!report.is_sound() && report.problems[0].description.contains("from extent 5"));
        assert!(group.check(true).await.unwrap().is_sound());
        assert_filled(&file, 1).await;
    });
}

#[test]
fn a_write_to_the_last_copy_goes_on_once_its_device_has_room_again() {
    simulate(0..4, |world| async move {
        let (cluster, file) = cluster_with_file(&world, Options::database()).await;
        let [dead, last] = first_mirrors(&cluster).await;
        cluster.disk(dead).kill();
        until_state(&cluster, dead, DiskState::Offline, PATIENCE).await;
        cluster.drive(last).fail(DeviceFailure::Full);
        let make_room = async {
            world.sleep(Duration::from_millis(500)).await;
            cluster.drive(last).repair();
        };
        let write = async { tokio::join!(write_block(&file, 0, 2), make_room) };
        world.within(Duration::from_secs(3), write).await;
    });
}

#[test]
fn a_device_that_fails_reads_fails_no_read_of_a_file() {
    simulate(0..8, |world| async move {
        let options = if world.seed() & 4 == 0 { Options::plain() } else { Options::database() };
        let (cluster, file) = cluster_with_file(&world, options).await;
        cluster.drive(1 + world.seed() as u16 % 4).fail(DeviceFailure::Reads);
        let contents = world.within(PATIENCE, read_all(&file)).await;
        assert!(contents.chunks(BLOCK_SIZE).all(|block| value_of(block) == 1));
    });
}

/// A write that failed may show in the disk's cache, where a resync takes it for one that is there.
#[test]
fn what_a_resync_found_in_place_survives_a_power_cut() {
    simulate(0..12, |world| async move {
        let (cluster, file) = cluster_with_file(&world, Options::database()).await;
        let [_, failing] = first_mirrors(&cluster).await;
        cluster.drive(failing).fail(DeviceFailure::Full);
        futures::future::join_all((0..4).map(|block| write_block(&file, 2 * block, 2))).await;
        cluster.drive(failing).repair();
        until_state(&cluster, failing, DiskState::Online, PATIENCE).await;
        cluster.stop_everything();
        world.heal_and_demand(PATIENCE, cluster.whole()).await;
        let file = cluster.file(1, "file").await;
        assert!(file.read_copies(0, 8 * BLOCK_SIZE, Priority::Read).await.unwrap().agree());
    });
}

#[test]
fn a_disk_that_was_away_while_members_died_catches_up_on_what_changed() {
    simulate(0..24, |world| async move {
        let cluster = Cluster::small(&world, 3, 4).await;
        let blocks = 16 * BLOCKS;
        let group = cluster.group(1).await;
        let file = group.create("file", blocks * BLOCK, Options::database()).await.unwrap();
        file.write(0, block_of(1).repeat(blocks as usize).into(), Priority::Read).await.unwrap();
        world.sleep(Duration::from_secs(12)).await;
        let write_some = async |value| {
            for node in 1..=3 {
                let file = cluster.file(node, "file").await;
                write_block(&file, world.random_in(0..blocks), value).await;
            }
        };
        let (disk, full) = (1 + world.seed() as u16 % 4, world.probe_count(IN_FULL));
        world.choose(&[Process::kill, Process::cut_power, Process::pause])(&cluster.disk(disk));
        write_some(2).await;
        until_state(&cluster, disk, DiskState::Offline, PATIENCE).await;
        for value in 3..6 {
            world.sleep(Duration::from_secs(20)).await;
            write_some(value).await;
            // The control node among them, and later its heir.
            cluster.node(1 + (value as u16 + world.seed() as u16) % 3).restart();
        }
        world.sleep(Duration::from_secs(1)).await;
        world.heal_and_demand(PATIENCE, cluster.whole()).await;
        assert_eq!(world.probe_count(IN_FULL), full);
        let file = cluster.file(1, "file").await;
        let copies = file.read_copies(0, (blocks * BLOCK) as usize, Priority::Read).await;
        assert!(copies.unwrap().agree());
    });
}
