//! Disks stay away, or restart without their mirrors, and no operator acts.

use std::collections::BTreeSet;
use std::sync::Arc;

use conclave_cluster::View;
use conclave_runtime::Bug;
use conclave_simulator::{DeviceSpeed, Probe, catch_bug, simulate};
use conclave_storage::{BlockFormat, Obstacle, Options, Reshape};
use conclave_types::DiskId;

use crate::mayhem::{NODES, start_workers, verify};
use crate::reshape::CAPACITY;
use crate::*;

const SECOND: Duration = Duration::from_secs(1);
const COPY_PATIENCE: Duration = Duration::from_secs(15);

async fn start(world: &World, disks: u16, vote_disks: u16, failure_groups: u16) -> Cluster {
    start_with(world, (disks, vote_disks, failure_groups), testing::settings()).await
}

async fn start_with(
    world: &World,
    (disks, vote_disks, failure_groups): (u16, u16, u16),
    settings: Settings,
) -> Cluster {
    world.configure(|settings| settings.time_limit = 3600 * SECOND);
    let shape = Shape {
        disk_capacity: CAPACITY,
        vote_disks,
        failure_groups,
        ..Shape::new(NODES as u16, disks)
    };
    let settings = Settings { copy_patience: Some(COPY_PATIENCE), ..settings };
    Cluster::start(world, shape, settings).await
}

async fn view_where(
    cluster: &Cluster,
    limit: Duration,
    holds: impl Fn(&View) -> bool,
) -> Arc<View> {
    let view = || cluster.life(1).map(|life| life.membership.view()).filter(|view| holds(view));
    cluster.world.until(limit, || view().is_some()).await;
    view().unwrap()
}

fn is_paired(view: &View, disk: DiskId) -> bool {
    view.mirror_sets.concat().contains(&disk)
}

fn mirror_of(view: &View, disk: DiskId) -> DiskId {
    let pair = view.mirror_sets.iter().find(|pair| pair.contains(&disk)).unwrap();
    *pair.iter().find(|other| **other != disk).unwrap()
}

fn voting_groups(view: &View) -> usize {
    BTreeSet::from_iter(view.vote_disks().map(|disk| view.disks[&disk].failure_group)).len()
}

#[test]
fn a_dead_disk_loses_its_vote_and_its_copies_whenever_the_control_node_dies_and_gets_a_share_back()
{
    const STEPS: [&str; 6] = [
        "storage: step file reseated",
        "storage: step seat filled",
        "storage: step seat moved",
        "storage: copies began to leave an absent disk",
        "storage: step move copied",
        "storage: step move switched",
    ];
    simulate(0..STEPS.len() as u64, |world| async move {
        let cluster = start(&world, 6, 3, u16::MAX).await;
        cluster.group(1).await.create("wide", CAPACITY / 8, Options::plain()).await.unwrap();
        let (workers, histories) = start_workers(&cluster).await;
        let step = STEPS[world.seed() as usize % STEPS.len()];
        let mut is_armed = true;
        world.observe(move |origin, Probe(name)| {
            if *name == step && std::mem::take(&mut is_armed) {
                origin.process.restart();
            }
        });
        let (dead, mirror) = (DiskId(1), mirror_of(&*cluster.whole().await, DiskId(1)));
        for disk in [dead, mirror] {
            cluster.disk(disk.0).kill();
            view_where(&cluster, 5 * PATIENCE, |it| !it.disks[&disk].vote && !is_paired(it, disk))
                .await;
        }
        assert!(world.probe_count(step) > 0);
        cluster.drive(dead.0).wipe();
        [dead, mirror].iter().for_each(|disk| cluster.disk(disk.0).revive());
        view_where(&cluster, 5 * PATIENCE, |it| is_paired(it, dead) && is_paired(it, mirror)).await;
        drop(workers);
        cluster.stop_everything();
        world.heal_and_demand(PATIENCE, cluster.whole()).await;
        verify(&cluster, &histories).await;
    });
}

#[test]
fn votes_return_to_a_failure_group_that_was_away() {
    simulate(0..2, |world| async move {
        let cluster = start(&world, 10, 5, 5).await;
        [1, 6].iter().for_each(|disk| cluster.disk(*disk).kill());
        view_where(&cluster, 20 * SECOND, |view| voting_groups(view) == 4).await;
        [1, 6].iter().for_each(|disk| cluster.disk(*disk).revive());
        view_where(&cluster, PATIENCE, |view| voting_groups(view) == 5).await;
    });
}

#[test]
fn no_vote_returns_while_checksums_are_sound_on_one_disk_alone() {
    simulate(0..2, |world| async move {
        let cluster = start(&world, 10, 5, 5).await;
        let group = cluster.group(1).await;
        write_block(&group.create("file", BLOCK, Options::plain()).await.unwrap(), 0, 7).await;
        [1, 6].iter().for_each(|disk| cluster.disk(*disk).kill());
        let before = view_where(&cluster, 20 * SECOND, |view| voting_groups(view) == 4).await;
        world.sleep(SECOND).await;
        let maps = cluster.group(1).await.list_all().await.unwrap();
        let sums = maps.iter().find(|map| map.name != "file").unwrap();
        for copy in sums.extents().next().unwrap().into_iter().filter(|copy| copy.disk.0 <= 5) {
            cluster.drive(copy.disk.0).poke(device_offset(&group, copy), &[0xa5; BLOCK_SIZE]);
        }
        [1, 6].iter().for_each(|disk| cluster.disk(*disk).revive());
        world.sleep(20 * SECOND).await;
        assert!(cluster.whole().await.vote_disks().eq(before.vote_disks()));
        write_block(&cluster.file(1, "file").await, 0, 8).await;
        view_where(&cluster, PATIENCE, |view| voting_groups(view) == 5).await;
    });
}

#[test]
fn nor_does_one_move_at_an_order_until_its_disk_is_stopped() {
    simulate(0..2, |world| async move {
        let cluster = start(&world, 6, 3, u16::MAX).await;
        let (group, disk) = (cluster.group(1).await, DiskId(1));
        write_block(&group.create("file", BLOCK, Options::plain()).await.unwrap(), 0, 7).await;
        let maps = group.list_all().await.unwrap();
        let sums = maps.iter().find(|map| map.name != "file").unwrap();
        for copy in sums.extents().next().unwrap().into_iter().filter(|copy| copy.disk != disk) {
            cluster.drive(copy.disk.0).poke(device_offset(&group, copy), &[0xa5; BLOCK_SIZE]);
        }
        group.reshape(Reshape { remove: Some(disk), ..Reshape::default() }).await.unwrap();
        world.sleep(5 * SECOND).await;
        let rebalancing = cluster.group(1).await.status().await.unwrap().rebalancing;
        assert_eq!(rebalancing.and_then(|it| it.obstacle), Some(Obstacle::Doubt(disk)));
        cluster.disk(disk.0).kill();
        view_where(&cluster, PATIENCE, |view| view.vote_disks().all(|it| it != disk)).await;
    });
}

#[test]
fn no_failure_group_is_given_a_majority_and_no_disk_is_filled() {
    simulate(0..2, |world| async move {
        let cluster = start(&world, 6, 3, 3).await;
        cluster.group(1).await.create("large", CAPACITY * 7 / 4, Options::plain()).await.unwrap();
        let before = cluster.whole().await;
        [1, 4].iter().for_each(|disk| cluster.disk(*disk).kill());
        world.sleep(3 * COPY_PATIENCE).await;
        let after = view_where(&cluster, PATIENCE, |view| view.disks_away().count() == 2).await;
        assert!(after.vote_disks().eq(before.vote_disks()));
        assert_eq!(after.mirror_sets, before.mirror_sets);
        let stuck = obstacle(&cluster).await.expect("nothing says that the mending is stuck");
        assert!(stuck.to_string().contains("no room"), "{stuck}");
    });
}

async fn obstacle(cluster: &Cluster) -> Option<Obstacle> {
    cluster.group(1).await.status().await.unwrap().rebalancing?.obstacle
}

/// The extents of a file that have a copy on one of these `disks`.
async fn extents_on(cluster: &Cluster, name: &str, disks: &[u16]) -> Vec<usize> {
    let map = map_of(&cluster.group(1).await, name).await.unwrap();
    let found = map
        .extents()
        .enumerate()
        .filter(|(_, all)| all.iter().any(|it| disks.contains(&it.disk.0)));
    found.map(|(index, _)| index).collect()
}

#[test]
fn a_third_copy_that_has_no_place_keeps_no_other_file_from_its_second() {
    simulate(0..3, |world| async move {
        let cluster = start(&world, 6, 3, 3).await;
        let (group, dead) = (cluster.group(1).await, [1, 4].map(|it| it + world.seed() as u16 % 3));
        let contents = Bytes::from(block_of(7).repeat(48));
        for (name, copies) in [("two", 2), ("three", 3)] {
            let file = group.create(name, 48 * BLOCK, Options { copies, ..Options::plain() }).await;
            file.unwrap().write(0, contents.clone(), Priority::Read).await.unwrap();
        }
        dead.iter().for_each(|disk| cluster.disk(*disk).kill());
        world.sleep(2 * COPY_PATIENCE).await;
        assert_eq!(extents_on(&cluster, "two", &dead).await, [0; 0]);
        assert!(
            matches!(obstacle(&cluster).await, Some(Obstacle::Away(it)) if dead.contains(&it.0))
        );

        world.heal_and_demand(PATIENCE, cluster.whole()).await;
        world.sleep(2 * COPY_PATIENCE).await;
        assert_eq!(cluster.group(1).await.status().await.unwrap().rebalancing, None);
        assert!(read_all(&cluster.file(1, "three").await).await == contents);
        assert_sound(&cluster).await;
    });
}

#[test]
fn damage_in_blocks_that_do_not_count_keeps_no_copy_on_a_dead_disk() {
    simulate(0..8, |world| async move {
        world.configure(|settings| settings.buggify = false);
        let cluster = start(&world, 6, 3, u16::MAX).await;
        for node in 1..=NODES as u16 {
            cluster.group(node).await.before_a_copy_is_given_up(|_, _| Box::pin(async { true }));
        }
        // The damage lies beyond what the owner has written, or beyond the file.
        let (format, size) = match world.seed() % 2 {
            0 => (BlockFormat::WriteOnce { seed: 1 }, 4 * BLOCK),
            _ => (BlockFormat::Versioned { tag: 1 }, BLOCK),
        };
        let group = cluster.group(1).await;
        group.create("file", size, Options::database_of(format)).await.unwrap();
        let copies = map_of(&group, "file").await.unwrap().extents().next().unwrap();
        let (drive, place) =
            (cluster.drive(copies[0].disk.0), device_offset(&group, copies[0]) + 2 * BLOCK);
        drive.poke(place, b"rot");
        if world.seed() / 2 % 2 == 1 {
            drive.spoil_sector(place);
        }
        cluster.disk(copies[1].disk.0).kill();
        world.sleep(2 * COPY_PATIENCE).await;
        assert_eq!(extents_on(&cluster, "file", &[copies[1].disk.0]).await, [0; 0]);
    });
}

#[test]
fn an_extent_that_needs_a_dead_disk_keeps_no_other_there() {
    simulate(0..4, |world| async move {
        let cluster = start(&world, 6, 3, u16::MAX).await;
        let (group, contents) = (cluster.group(1).await, Bytes::from(block_of(7).repeat(128)));
        let file = group.create("file", 128 * BLOCK, Options::plain()).await.unwrap();
        file.write(0, contents.clone(), Priority::Read).await.unwrap();
        let index = 5 * (world.seed() as usize % 4);
        let copies = map_of(&group, "file").await.unwrap().extents().nth(index).unwrap();
        cluster.disk(copies[1].disk.0).kill();
        cluster.drive(copies[0].disk.0).poke(device_offset(&group, copies[0]), b"rot");
        world.sleep(2 * COPY_PATIENCE).await;
        assert_eq!(extents_on(&cluster, "file", &[copies[1].disk.0]).await, [index]);
        assert_eq!(obstacle(&cluster).await, Some(Obstacle::LastCopy(copies[1].disk)));
        world.heal_and_demand(PATIENCE, cluster.whole()).await;
        assert!(read_all(&cluster.file(1, "file").await).await == contents);
    });
}

#[test]
fn a_disk_that_is_too_small_for_a_vote_is_refused_one() {
    simulate(0..4, |world| async move {
        let cluster = start(&world, 6, 3, u16::MAX).await;
        let group = cluster.group(1).await;
        let mut order = match world.seed() % 2 {
            0 => crate::reshape::add(11),
            _ => crate::reshape::replace(1, 11),
        };
        let new = order.add.as_mut().unwrap();
        (new.capacity_bytes, new.holds_data) = (group.extent_size(), world.seed() == 1);
        order.dry_run = world.seed() < 2;
        let refusal = group.reshape(order).await.expect_err("it is accepted").to_string();
        assert!(refusal.contains("disk 11 is too small for a vote"), "{refusal}");
        assert_eq!(group.status().await.unwrap().rebalancing, None);
    });
}

/// It is smaller than its order has said.
#[test]
fn a_disk_that_is_too_small_for_a_vote_holds_up_no_repairing() {
    simulate(0..2, |world| async move {
        let cluster = start(&world, 6, 3, u16::MAX).await;
        let group = cluster.group(1).await;
        let extent_size = group.extent_size();
        let file = group.create("file", 24 * extent_size, Options::plain()).await.unwrap();
        write_block(&file, 0, 7).await;
        Shape { disk_capacity: extent_size, ..cluster.shape.clone() }.start_disk(&world, 11);
        let mut order = crate::reshape::add(11);
        order.add.as_mut().unwrap().holds_data = false;
        group.reshape(order).await.unwrap();
        assert_ne!(extents_on(&cluster, "file", &[6]).await, [0; 0]);
        cluster.disk(6).kill();
        world.sleep(3 * COPY_PATIENCE).await;
        assert_eq!(extents_on(&cluster, "file", &[6]).await, [0; 0]);
    });
}

/// Disks 1 to 3 vote, and do nothing else. Their files take three quarters of a disk.
async fn start_with_large_vote_slots(world: &World) -> Cluster {
    world.configure(|settings| settings.time_limit = 3600 * SECOND);
    let shape =
        Shape { disk_capacity: CAPACITY, vote_only_disks: 3, ..Shape::new(NODES as u16, 9) };
    let settings = Settings { copy_patience: Some(COPY_PATIENCE), ..testing::settings() };
    let cluster = Cluster::start(world, shape, settings).await;
    cluster.group(1).await.create("marks", CAPACITY * 3 / 4, Options::register(1)).await.unwrap();
    cluster
}

#[test]
fn an_order_whose_vote_has_no_room_is_refused() {
    simulate(0..2, |world| async move {
        let cluster = start_with_large_vote_slots(&world).await;
        let group = cluster.group(1).await;
        group.create("file", CAPACITY, Options::database()).await.unwrap();
        let order = Reshape { dry_run: world.seed() % 2 == 0, ..crate::reshape::remove(1) };
        let refusal = group.reshape(order).await.expect_err("it is accepted").to_string();
        assert!(refusal.contains("no disk that could take the vote has room"), "{refusal}");
        assert_eq!(group.status().await.unwrap().rebalancing, None);
    });
}

/// The one disk that has room for the vote does not answer.
#[test]
fn a_vote_that_has_no_room_holds_up_no_repairing_and_moves_once_it_has() {
    simulate(0..2, |world| async move {
        let cluster = start_with_large_vote_slots(&world).await;
        let group = cluster.group(1).await;
        group.create("file", CAPACITY, Options::database()).await.unwrap();
        let mut order = crate::reshape::replace(1, 11);
        order.add.as_mut().unwrap().holds_data = false;
        group.reshape(order).await.unwrap();
        assert_ne!(extents_on(&cluster, "file", &[9]).await, [0; 0]);
        cluster.disk(9).kill();
        world.sleep(3 * COPY_PATIENCE).await;
        assert_eq!(extents_on(&cluster, "file", &[9]).await, [0; 0], "the mending is held up");
        assert!(!is_paired(&group.view().unwrap(), DiskId(9)));
        let obstacle = obstacle(&cluster).await.unwrap().to_string();
        assert!(obstacle.contains("no disk that could take the vote has room"), "{obstacle}");
        cluster.start_disk(11);
        view_where(&cluster, PATIENCE, |view| !view.disks.contains_key(&DiskId(1))).await;
    });
}

#[test]
fn a_bad_sector_beside_a_sound_copy_of_a_run_holds_up_no_move() {
    simulate(0..2, |world| async move {
        let cluster = start(&world, 6, 3, u16::MAX).await;
        let (group, format) = (cluster.group(1).await, BlockFormat::WriteOnce { seed: 1 });
        let file = group.create("file", BLOCK, Options::database_of(format)).await.unwrap();
        let rows = block_of(7).slice(4..);
        let block = [&rows[..], &conclave_storage::write_once_checksum(1, 0, &rows)].concat();
        file.write(0, block.into(), Priority::Read).await.unwrap();
        let bad = map_of(&group, "file").await.unwrap().extents().next().unwrap()[0];
        cluster.drive(bad.disk.0).spoil_sector(device_offset(&group, bad));
        group.reshape(Reshape { remove: Some(bad.disk), ..Reshape::default() }).await.unwrap();
        world.until(PATIENCE, || !group.view().unwrap().disks.contains_key(&bad.disk)).await;
    });
}

/// The read error passes, or else the operator stops that disk and gives it up.
#[test]
fn a_move_frees_no_copy_that_it_could_not_read_beside_a_rotten_one() {
    simulate(0..8, |world| async move {
        let cluster = start(&world, 6, 3, u16::MAX).await;
        let group = cluster.group(1).await;
        write_block(&group.create("file", BLOCK, Options::plain()).await.unwrap(), 0, 7).await;
        let copies = map_of(&group, "file").await.unwrap().extents().next().unwrap();
        let [rotten, good] = [0, 1].map(|it| copies[(it + world.seed() as usize) % 2]);
        let (drive, offset) = (cluster.drive(good.disk.0), device_offset(&group, good));
        cluster.drive(rotten.disk.0).poke(device_offset(&group, rotten), b"rot");
        if world.seed() / 4 % 2 == 0 {
            drive.spoil_sector(offset)
        } else {
            drive.corrupt(offset)
        }
        let removal = Reshape { remove: Some(good.disk), ..Reshape::default() };
        group.reshape(removal.clone()).await.unwrap();
        world.sleep(COPY_PATIENCE).await;
        assert_eq!(obstacle(&cluster).await, Some(Obstacle::LastCopy(good.disk)));
        let passes = world.seed() / 2 % 2 == 0;
        if passes {
            drive.poke(offset, &block_of(7));
        } else {
            cluster.disk(good.disk.0).kill();
            group.reshape(removal).await.unwrap();
        }
        world.sleep(PATIENCE).await;
        assert!(!group.view().unwrap().disks.contains_key(&good.disk));
        let block = cluster.file(1, "file").await.read(0, BLOCK_SIZE, Priority::Read).await;
        assert_eq!(block.ok(), passes.then(|| block_of(7)));
    });
}

#[test]
fn nor_one_that_a_disk_which_stays_misreads() {
    add_disks_while_others_misread_for(15 * SECOND, false);
}

/// That is beyond the fault model: until it ends, the disks answer just as if the blocks had rotted on both copies.
#[test]
fn a_block_that_is_misread_for_minutes_in_a_move_beside_a_rotten_mirror_is_an_error() {
    add_disks_while_others_misread_for(120 * SECOND, true);
}

/// The same disks as there, but the blocks never come back. No wait is long enough for one history and short enough for the other.
#[test]
fn blocks_that_have_rotted_on_both_copies_keep_no_new_disk_waiting() {
    simulate(0..2, |world| async move {
        let cluster = start(&world, 6, 3, u16::MAX).await;
        let group = cluster.group(1).await;
        let file = group.create("file", 24 * group.extent_size(), Options::plain()).await.unwrap();
        for index in 0..24 {
            write_block(&file, index * group.extent_size() / BLOCK, 7).await;
        }
        for copies in map_of(&group, "file").await.unwrap().extents() {
            for (copy, junk) in copies.iter().zip([&b"rot"[..], &[11; 9]]) {
                cluster.drive(copy.disk.0).poke(device_offset(&group, *copy), junk);
            }
        }
        cluster.start_disk(11);
        group.reshape(crate::reshape::add(11)).await.unwrap();
        world.sleep(120 * SECOND + PATIENCE).await;
        assert_eq!(group.status().await.unwrap().rebalancing, None);
    });
}

fn add_disks_while_others_misread_for(length: Duration, loses_blocks: bool) {
    simulate(0..2, |world| async move {
        let cluster = start(&world, 6, 3, u16::MAX).await;
        let group = cluster.group(1).await;
        let blocks_apart = group.extent_size() / BLOCK;
        let file = group.create("file", 24 * group.extent_size(), Options::plain()).await.unwrap();
        for index in 0..24 {
            write_block(&file, index * blocks_apart, 7).await;
        }
        for new in [11, 12, 13, 14] {
            let map = map_of(&group, "file").await.unwrap();
            let copies = |side: usize| map.extents().map(move |it| it[side % 2]);
            let poke = |copy: conclave_storage::Location, block: &[u8]| {
                cluster.drive(copy.disk.0).poke(device_offset(&group, copy), block)
            };
            let side = world.seed() as usize;
            copies(side + 1).for_each(|copy| poke(copy, b"rot"));
            copies(side).for_each(|copy| poke(copy, &[new as u8; 9]));
            cluster.start_disk(new);
            group.reshape(crate::reshape::add(new)).await.unwrap();
            world.sleep(length).await;
            let kept = Vec::from_iter(map_of(&group, "file").await.unwrap().extents().flatten());
            copies(side).filter(|it| kept.contains(it)).for_each(|it| poke(it, &block_of(7)));
            world.sleep(PATIENCE).await;
            assert!(group.status().await.unwrap().rebalancing.is_none());
            group.check(true).await.unwrap();
        }
        let mut lost = 0;
        for index in 0..24 {
            match file.read(index * group.extent_size(), BLOCK_SIZE, Priority::Read).await {
                Err(Error::Rotten { .. }) => lost += 1,
                block => assert!(block == Ok(block_of(7)), "a block is wrong"),
            }
        }
        assert_eq!(lost > 0, loses_blocks, "the move has freed the last copy of {lost} blocks");
    });
}

/// A block rots, of a file or of its checksums, so that it can be read only with the help of a disk that is away.
async fn rot_beside_an_absent_disk(world: World, is_of_checksums: bool) {
    let cluster = start(&world, 6, 3, u16::MAX).await;
    let group = cluster.group(1).await;
    write_block(&group.create("file", BLOCK, Options::plain()).await.unwrap(), 0, 7).await;
    group.raise_stamp().await.unwrap();
    let maps = group.list_all().await.unwrap();
    let map = maps.iter().find(|map| (map.name != "file") == is_of_checksums).unwrap();
    let copies = map.extents().next().unwrap();
    let (rotten, absent) = (copies[0], copies[1].disk);
    cluster.disk(absent.0).kill();
    cluster.drive(rotten.disk.0).poke(device_offset(&group, rotten), &[0xa5; BLOCK_SIZE]);
    world.sleep(2 * COPY_PATIENCE).await;
    assert!(world.probe_count("storage: an absent disk may have the last sound copy") > 0);
    let rebalancing = cluster.group(1).await.status().await.unwrap().rebalancing;
    world.heal_and_demand(PATIENCE, cluster.whole()).await;
    let block = cluster.file(1, "file").await.read(0, BLOCK_SIZE, Priority::Read).await;
    assert!(block == Ok(block_of(7)), "the last copy was given up");
    assert_eq!(rebalancing.unwrap().obstacle, Some(Obstacle::LastCopy(absent)));
}

#[test]
fn no_timer_gives_up_the_last_sound_copy() {
    for is_of_checksums in [false, true] {
        let scenario = move |world| rot_beside_an_absent_disk(world, is_of_checksums);
        simulate(0..4, scenario);
        let failure = catch_bug(Bug("TimerGivesUpLastCopy"), 0..4, scenario);
        assert!(failure.contains("the last copy was given up"), "{failure}");
    }
}

#[test]
fn nor_if_its_mirror_rots_while_it_is_being_copied() {
    simulate(0..4, |world| async move {
        let cluster = start(&world, 6, 3, u16::MAX).await;
        let (group, contents) = (cluster.group(1).await, Bytes::from(block_of(7).repeat(1024)));
        let file = group.create("file", 1024 * BLOCK, Options::plain()).await.unwrap();
        file.write(0, contents.clone(), Priority::Read).await.unwrap();
        group.raise_stamp().await.unwrap();
        let (absent, mirror) = (DiskId(6), mirror_of(&*cluster.whole().await, DiskId(6)));
        let map = group.list().await.unwrap().remove(0);
        let copies = map.extents().flatten().filter(|copy| copy.disk == mirror);
        let mut places = Vec::from_iter(copies.map(|copy| device_offset(&group, copy)));
        let (drive, damage) = (cluster.drive(mirror.0), [0, 0xa5][world.seed() as usize % 2]);
        world.observe(move |_, Probe(name)| {
            if *name == "storage: step move copied some" {
                places.drain(..).for_each(|place| drive.poke(place, &[damage; BLOCK_SIZE]));
            }
        });
        cluster.disk(absent.0).kill();
        world.sleep(2 * COPY_PATIENCE).await;
        assert!(world.probe_count("storage: step move copied some") > 0);
        world.heal_and_demand(PATIENCE, cluster.whole()).await;
        let found = cluster.file(1, "file").await.read(0, contents.len(), Priority::Read).await;
        assert!(found == Ok(contents), "the last copy was given up");
    });
}

#[test]
fn an_order_to_remove_a_disk_holds_although_it_was_about_to_be_taken_back() {
    simulate(0..4, |world| async move {
        world.configure(|settings| settings.buggify = false);
        let settings = Settings { retry_pause: SECOND / 20, ..testing::settings() };
        let (patience, disk) = (settings.vote_patience.unwrap(), DiskId(6));
        let cluster = start_with(&world, (6, 3, u16::MAX), settings).await;
        cluster.disk(disk.0).kill();
        view_where(&cluster, PATIENCE, |view| !is_paired(view, disk)).await;
        cluster.disk(disk.0).revive();
        view_where(&cluster, PATIENCE, |view| view.is_online(disk)).await;
        // The order is still finding out whether the disk lives when its time is up.
        world.sleep(patience - SECOND / 5).await;
        let latency = SECOND / 2..SECOND * 3 / 5;
        cluster.drive(disk.0).set_speed(DeviceSpeed { latency, ..DeviceSpeed::default() });
        let order = Reshape { remove: Some(disk), ..Reshape::default() };
        cluster.group(1).await.reshape(order).await.unwrap();
        cluster.drive(disk.0).set_speed(DeviceSpeed::default());
        view_where(&cluster, PATIENCE, |view| view.removed_disks.contains(&disk)).await;
    });
}

#[test]
fn a_disk_without_a_mirror_loses_power_under_writers_and_nobody_is_evicted() {
    let coverage = simulate(0..12, |world| async move {
        world.configure(|settings| settings.buggify = false);
        // With five disks, some have a second mirror that keeps running.
        let cluster = start(&world, 5 + world.seed() as u16 % 2, 3, u16::MAX).await;
        let (workers, histories) = start_workers(&cluster).await;
        let before = cluster.whole().await;
        let disk = DiskId(world.random_in(1..6) as u16);
        cluster.disk(mirror_of(&before, disk).0).kill();
        for _ in 0..3 {
            world.sleep(2 * SECOND + world.random_duration(Duration::ZERO..SECOND)).await;
            cluster.disk(disk.0).cut_power();
            cluster.disk(disk.0).revive();
            let boot = cluster.next_life(1).await.membership.view().disks[&disk].boot;
            view_where(&cluster, PATIENCE, |view| view.disks[&disk].boot != boot).await;
        }
        drop(workers);
        assert_eq!(world.heal_and_demand(PATIENCE, cluster.whole()).await.members, before.members);
        verify(&cluster, &histories).await;
    });
    coverage.assert_reached(&["storage: a disk without a mirror gave a receipt"]);
}

/// So nothing on the disks tells whether one that restarts as its mirror dies still has that write, and it takes the logs to make sure.
#[test]
fn a_write_to_a_whole_pair_leaves_no_trace_beside_its_block() {
    simulate(0..4, |world| async move {
        world.configure(|settings| settings.buggify = false);
        let settings = Settings { stamp_interval: 3600 * SECOND, ..testing::settings() };
        let cluster = Cluster::start(&world, five_votes(), settings).await;
        let group = cluster.group(1).await;
        let file = group.create("file", BLOCK, Options::database()).await.unwrap();
        let copies = map_of(&group, "file").await.unwrap().extents().next().unwrap();
        let ([last, mirror], offset) =
            ([copies[0].disk.0, copies[1].disk.0], device_offset(&group, copies[0]));
        world.sleep(3 * SECOND).await;
        let others = || {
            let disks = (1..=cluster.shape.disks).filter(|disk| *disk != mirror);
            let places = disks.flat_map(|disk| {
                cluster.drive(disk).used_blocks().into_iter().map(move |at| (disk, at))
            });
            // The count in the pulse means nothing to the next run of the server.
            let pulse = 512 << 10..(512 << 10) + 2 * BLOCK;
            let places =
                places.filter(|place| *place != (last, offset) && !pulse.contains(&place.1));
            Vec::from_iter(places.map(|(disk, at)| (at, cluster.drive(disk).peek(at, BLOCK_SIZE))))
        };
        let (before, without_it) = (cluster.whole().await, others());
        write_block(&file, 0, 7).await;
        [last, mirror].into_iter().for_each(|disk| cluster.disk(disk).kill());
        assert!(others() == without_it);
        if world.seed() % 2 == 1 {
            cluster.drive(last).poke(offset, &[0; BLOCK_SIZE]);
        }
        cluster.disk(last).revive();
        let boot = |view: &View| view.disks[&DiskId(last)].boot;
        let after = view_where(&cluster, PATIENCE, |view| boot(view) != boot(&before)).await;
        assert!(after.founded > before.founded, "no log is replayed onto the disk");
    });
}

async fn go_back_without_a_mirror(world: World) {
    world.configure(|settings| settings.buggify = false);
    let settings = Settings { stamp_interval: 3600 * SECOND, ..testing::settings() };
    let cluster = Cluster::start(&world, five_votes(), settings).await;
    let format =
        [BlockFormat::Opaque, BlockFormat::Versioned { tag: 1 }][world.seed() as usize / 2 % 2];
    cluster.group(1).await.create("file", 3 * BLOCK, Options::database_of(format)).await.unwrap();
    cluster.disk(7).kill();
    world.sleep(3 * SECOND).await;
    let (before, image) =
        (cluster.next_life(1).await.membership.view(), cluster.drive(6).snapshot());
    let file = cluster.file(1 + world.seed() as u16 % 2, "file").await;
    let writes = vec![(0, block_of(7)), (2 * BLOCK, block_of(7))];
    match world.seed() / 4 % 3 {
        0 => write_block(&file, 0, 7).await,
        1 => file.write_many(writes, Priority::Read).await.unwrap(),
        _ => file.fill(writes, Priority::Read).await.unwrap(),
    }
    cluster.disk(6).kill();
    cluster.drive(6).restore(image);
    cluster.disk(6).revive();
    let boot = |view: &View| view.disks[&DiskId(6)].boot;
    let after = view_where(&cluster, PATIENCE, |view| boot(view) != boot(&before)).await;
    assert!(after.founded > before.founded, "no log is replayed onto the disk");
}

#[test]
fn a_disk_without_a_mirror_that_lacks_one_members_write_is_taken_back_only_by_a_cold_start() {
    simulate(0..12, go_back_without_a_mirror);
    let failure = catch_bug(Bug("IgnoreReceipts"), 0..4, go_back_without_a_mirror);
    assert!(failure.contains("no log is replayed"), "{failure}");
}
