//! One test for each rule of a move that random faults seldom put to the proof.

use conclave_cluster::DiskState;
use conclave_simulator::{DeviceSpeed, Drive, LinkQuality, Probe, World, simulate};
use conclave_storage::{Options, Reshape};
use conclave_types::DiskId;
use tokio::sync::oneshot;

use crate::mirrors::until_state;
use crate::reshape::{CAPACITY, remove, replace};
use crate::rot::{LABELLED, sealed_block};
use crate::*;

const MILLISECOND: Duration = Duration::from_millis(1);
const SECOND: Duration = Duration::from_secs(1);
const NEW: u16 = 9;
const BLOCKS: u64 = 4;

/// A file of one extent with every block at 1, its copies, and a server for disk [`NEW`].
async fn prepare(world: &World, options: Options) -> (Cluster, File, Vec<Location>) {
    let shape = Shape { disk_capacity: CAPACITY, ..Shape::new(3, 4) };
    let cluster = Cluster::start(world, shape, testing::settings()).await;
    let group = cluster.group(2).await;
    let file = group.create("file", BLOCKS * BLOCK, options).await.unwrap();
    file.write(0, block_of(1).repeat(BLOCKS as usize).into(), Priority::Read).await.unwrap();
    group.raise_stamp().await.unwrap();
    cluster.start_disk(NEW);
    let copies = map_of(&group, "file").await.unwrap().extents().next().unwrap().to_vec();
    (cluster, file, copies)
}

/// Pauses the next process that comes to `step`, and returns it.
fn pause_at(world: &World, step: &'static str) -> impl Future<Output = Process> + use<> {
    let (sender, receiver) = oneshot::channel();
    let mut sender = Some(sender);
    world.observe(move |origin, Probe(name)| {
        if let Some(sender) = sender.take_if(|_| *name == step) {
            origin.process.pause();
            drop(sender.send(origin.process.clone()));
        }
    });
    async { receiver.await.unwrap() }
}

async fn assert_every_copy_is_whole(cluster: &Cluster, file: &File) {
    cluster.world.within(PATIENCE, cluster.carry_out(&Reshape::default())).await;
    cluster.world.within(PATIENCE, cluster.whole()).await;
    let copies = file.read_copies(0, (BLOCKS * BLOCK) as usize, Priority::Read).await.unwrap();
    assert!(copies.agree() && copies.current[0] == block_of(1).repeat(BLOCKS as usize));
}

#[test]
fn copies_do_not_agree_while_a_dead_writer_could_have_missed_a_new_one() {
    simulate(0..2, |world| async move {
        let (cluster, file, copies) = prepare(&world, Options::database()).await;
        let control = pause_at(&world, "storage: step move copied");
        cluster.begin(&replace(copies[0].disk.0, NEW)).await;
        let control = control.await;
        assert!(!file.read_copies(0, BLOCK_SIZE, Priority::Read).await.unwrap().agree());
        control.resume();
        assert_every_copy_is_whole(&cluster, &file).await;
    });
}

#[test]
fn the_rot_of_the_copy_that_stays_is_not_doubled() {
    simulate(0..4, |world| async move {
        let (cluster, file, copies) = prepare(&world, Options::database()).await;
        let [old, stays] = [0, 1].map(|it| copies[(world.seed() as usize + it) % 2]);
        cluster.drive(stays.disk.0).corrupt(device_offset(&cluster.group(1).await, stays));
        cluster.carry_out(&replace(old.disk.0, NEW)).await;
        let copies = file.read_copies(0, BLOCK_SIZE, Priority::Read).await.unwrap();
        assert!(copies.current.contains(&block_of(1)));
    });
}

#[test]
fn a_move_is_given_up_if_its_target_loses_what_was_copied() {
    simulate(0..4, |world| async move {
        let (cluster, file, copies) = prepare(&world, Options::database()).await;
        let control = pause_at(&world, "storage: step move copied some");
        let at = |rate| Reshape { bytes_per_second: Some(rate), ..Reshape::default() };
        cluster
            .begin(&Reshape { bytes_per_second: Some(1), ..replace(copies[0].disk.0, NEW) })
            .await;
        control.await.resume();
        world.sleep(100 * MILLISECOND).await;
        cluster.disk(NEW).kill();
        until_state(&cluster, NEW, DiskState::Offline, PATIENCE).await;
        cluster.drive(NEW).wipe();
        cluster.disk(NEW).restart();
        // Its resync knows nothing of a copy that is only being made.
        until_state(&cluster, NEW, DiskState::Online, PATIENCE).await;
        cluster.begin(&at(1 << 20)).await;
        assert_every_copy_is_whole(&cluster, &file).await;
    });
}

#[test]
fn so_it_is_if_a_member_dies_that_may_have_written_some_copies_only() {
    simulate(0..2, |world| async move {
        let (cluster, file, copies) = prepare(&world, Options::database()).await;
        let other = cluster.node([3, 1][usize::from(cluster.control().await == 3)]);
        let control = pause_at(&world, "storage: step move copied some");
        let at = |rate| Reshape { bytes_per_second: Some(rate), ..replace(copies[0].disk.0, NEW) };
        cluster.begin(&at(1)).await;
        control.await.resume();
        other.kill();
        world.sleep(3 * SECOND).await;
        cluster.carry_out(&at(1 << 20)).await;
        assert_eq!(world.probe_count("storage: a move was given up"), 1);
        other.restart();
        assert_every_copy_is_whole(&cluster, &file).await;
    });
}

#[test]
fn a_stamp_follows_the_switch_before_the_old_copies_are_freed() {
    simulate(0..2, |world| async move {
        let (cluster, _, copies) = prepare(&world, Options::database()).await;
        let stamp = async || {
            let seen = conclave_cluster::observe(&world.runtime(), &cluster.shape.config()).await;
            seen.unwrap().disks[&copies[1].disk].as_ref().unwrap().stamp
        };
        let switched = pause_at(&world, "storage: step move switched");
        let told = pause_at(&world, "storage: step move switched everywhere");
        cluster.begin(&replace(copies[0].disk.0, NEW)).await;
        let control = switched.await;
        let before = stamp().await;
        control.resume();
        told.await;
        assert!(stamp().await > before);
    });
}

#[test]
fn a_target_that_goes_back_to_before_the_copy_is_compared_in_full() {
    simulate(0..6, |world| async move {
        let (cluster, file, copies) = prepare(&world, Options::database()).await;
        let begun = pause_at(&world, "storage: step move begun");
        let switched = pause_at(&world, "storage: step move switched");
        cluster.begin(&replace(copies[0].disk.0, NEW)).await;
        let control = begun.await;
        let before = cluster.drive(NEW).snapshot();
        control.resume();
        let control = switched.await;
        cluster.disk(NEW).kill();
        cluster.drive(NEW).restore(before);
        cluster.disk(NEW).restart();
        control.resume();
        assert_every_copy_is_whole(&cluster, &file).await;
    });
}

#[test]
fn the_metadata_can_be_read_after_moving_to_where_a_file_once_lay() {
    simulate(0..16, |world| async move {
        let (cluster, ..) = prepare(&world, Options::database()).await;
        let group = cluster.group(1).await;
        group.create("gone", CAPACITY, Options::database()).await.unwrap();
        for number in 0..world.random_in(0..4) {
            group.create(&format!("padding-{number}"), 0, Options::plain()).await.unwrap();
        }
        group.delete("gone").await.unwrap();
        let (control, request) =
            (pause_at(&world, "storage: step metadata moved"), remove(world.seed() as u16 % 4 + 1));
        tokio::select! {
            biased;
            control = control => drop(control.restart()),
            () = cluster.carry_out(&request) => {}
        }
        world.within(PATIENCE, cluster.whole()).await;
        assert_every_copy_is_whole(&cluster, &cluster.file(2, "file").await).await;
        assert_sound(&cluster).await;
        cluster.carry_out(&request).await;
        assert_every_copy_is_whole(&cluster, &cluster.file(2, "file").await).await;
        assert_sound(&cluster).await;
    })
    .assert_reached(&["storage: step metadata moved"]);
}

#[test]
fn readers_of_a_plain_file_agree_on_either_side_of_a_switch() {
    simulate(0..12, |world| async move {
        let (cluster, _, copies) = prepare(&world, Options::plain()).await;
        let control = cluster.control().await;
        let [writer, late] = [0, 1].map(|it| (control + it) % 3 + 1);
        let slow = |from: Process, to: Process, millis: u32| {
            let delay = millis * MILLISECOND..millis * 2 * MILLISECOND;
            world.set_link_quality(&from, &to, LinkQuality { delay, ..LinkQuality::default() });
        };
        slow(cluster.node(control), cluster.node(late), 40);
        copies.iter().for_each(|copy| slow(cluster.node(writer), cluster.disk(copy.disk.0), 40));
        let file = cluster.file(writer, "file").await;
        let readers = [cluster.file(control, "file").await, cluster.file(late, "file").await];
        let write = async {
            for value in 2.. {
                write_block(&file, 0, value).await;
            }
        };
        let read = async {
            let mut seen = 0;
            for reader in readers.iter().cycle() {
                let value = read_block(reader, 0).await;
                assert!(std::mem::replace(&mut seen, value) <= value, "a reader went back");
            }
        };
        let request = replace(copies[0].disk.0, NEW);
        let moved = world.within(100 * SECOND, cluster.carry_out(&request));
        tokio::select! { biased; () = write => {}, () = read => {}, () = moved => {} }
    });
}

#[test]
fn a_disk_that_is_in_use_cannot_stand_in_as_a_replacement() {
    simulate(0..1, |world| async move {
        let (cluster, ..) = prepare(&world, Options::database()).await;
        let mistake = conclave_storage::Mistake::NotNew { new: DiskId(2), old: DiskId(1) };
        assert_eq!(cluster.mistake(replace(1, 2)).await, mistake);
    });
}

/// Damages the copy that stays, and starts to replace the other's disk, which then fails.
async fn fail_while_leaving(world: &World, damage: &[u8]) -> (Cluster, File, u16) {
    let (cluster, file, copies) = prepare(world, LABELLED).await;
    let blocks = [sealed_block(1), block_of(0).repeat(BLOCKS as usize - 1).into()];
    file.write(0, blocks.concat().into(), Priority::Read).await.unwrap();
    let (old, group) = (copies[0].disk.0, cluster.group(2).await);
    group.raise_stamp().await.unwrap();
    cluster.drive(copies[1].disk.0).poke(device_offset(&group, copies[1]), damage);
    let control = pause_at(world, "storage: step move begun");
    cluster.begin(&replace(old, NEW)).await;
    let control = control.await;
    cluster.disk(old).kill();
    control.resume();
    world.sleep(10 * SECOND).await;
    (cluster, file, old)
}

async fn restart_while_leaving(world: World, damage: &[u8]) {
    let (cluster, file, old) = fail_while_leaving(&world, damage).await;
    cluster.disk(old).restart();
    world.within(PATIENCE, cluster.carry_out(&Reshape::default())).await;
    let found = file.read_copies(0, BLOCK_SIZE, Priority::Read).await.unwrap().current;
    assert!(found.contains(&sealed_block(1)), "the last good copy is gone");
}

#[test]
fn a_disk_that_restarts_while_it_leaves_is_not_given_up_with_the_last_good_copy() {
    simulate(0..2, |world| restart_while_leaving(world, &[0xa5; BLOCK_SIZE]));
}

/// Storage cannot tell zeros from a place that was never written.
#[test]
fn nor_is_it_given_up_beside_zeros() {
    simulate(0..1, |world| restart_while_leaving(world, &[0; BLOCK_SIZE]));
}

#[test]
fn the_operator_gives_up_a_disk_that_died_while_it_left_by_asking_again() {
    simulate(0..2, |world| async move {
        let (cluster, _, old) = fail_while_leaving(&world, &[0xa5; BLOCK_SIZE]).await;
        world.within(PATIENCE, cluster.carry_out(&replace(old, NEW))).await;
    });
}

#[test]
fn a_disk_that_died_just_before_it_was_to_leave_is_not_waited_for() {
    simulate(0..2, |world| async move {
        let (cluster, _, copies) = prepare(&world, LABELLED).await;
        let offset = device_offset(&cluster.group(2).await, copies[1]);
        cluster.drive(copies[1].disk.0).spoil_sector(offset);
        cluster.disk(copies[0].disk.0).kill();
        world.within(PATIENCE, cluster.carry_out(&replace(copies[0].disk.0, NEW))).await;
    });
}

/// Damages the copy that stays. Returns the disk of the other, and an order to replace it that takes hours.
async fn prepare_to_crawl(world: &World) -> (Cluster, File, u16, Reshape) {
    let (cluster, file, copies) = prepare(world, LABELLED).await;
    file.write(0, sealed_block(1), Priority::Read).await.unwrap();
    let (old, group) = (copies[0].disk.0, cluster.group(2).await);
    // Its extents move first.
    group.create("longer", 40 * group.extent_size(), Options::database()).await.unwrap();
    let longer = group.open_file("longer").await.unwrap();
    let blocks = block_of(1).repeat((longer.size() / BLOCK) as usize);
    longer.write(0, blocks.into(), Priority::Read).await.unwrap();
    group.raise_stamp().await.unwrap();
    cluster.drive(copies[1].disk.0).poke(device_offset(&group, copies[1]), &[0; BLOCK_SIZE]);
    (cluster, file, old, Reshape { bytes_per_second: Some(1), ..replace(old, NEW) })
}

/// The moves could end while `old` is away.
async fn assert_it_is_waited_for(cluster: &Cluster, file: &File, old: u16) {
    cluster.disk(old).kill();
    until_state(cluster, old, DiskState::Offline, PATIENCE).await;
    cluster.begin(&Reshape { bytes_per_second: Some(1 << 30), ..Reshape::default() }).await;
    cluster.world.sleep(10 * SECOND).await;
    cluster.disk(old).restart();
    cluster.world.within(PATIENCE, cluster.carry_out(&Reshape::default())).await;
    let found = file.read_copies(0, BLOCK_SIZE, Priority::Read).await.unwrap().current;
    let set_aside = conclave_storage::invert_checksum(&sealed_block(1)).into();
    let is_kept = found.contains(&sealed_block(1)) || found.contains(&set_aside);
    assert!(is_kept, "the last good copy is gone");
}

#[test]
fn a_disk_that_is_slow_when_it_is_told_to_leave_is_not_given_up() {
    simulate(0..2, |world| async move {
        let (cluster, file, old, order) = prepare_to_crawl(&world).await;
        let latency = 1100 * MILLISECOND..1200 * MILLISECOND;
        cluster.begin(&Reshape { remove: None, ..order.clone() }).await;
        cluster.drive(old).set_speed(DeviceSpeed { latency, ..DeviceSpeed::default() });
        cluster.begin(&Reshape { add: None, ..order }).await;
        cluster.drive(old).set_speed(DeviceSpeed::default());
        world.sleep(2 * SECOND).await;
        assert_it_is_waited_for(&cluster, &file, old).await;
    });
}

#[test]
fn a_disk_that_was_given_up_and_has_come_back_is_waited_for_again() {
    simulate(0..2, |world| async move {
        let (cluster, file, old, order) = prepare_to_crawl(&world).await;
        crate::rot::while_away(&cluster, old, cluster.begin(&order)).await;
        assert_it_is_waited_for(&cluster, &file, old).await;
    });
}

/// If it could, the resync would find holes in another file's extents, and leave its disk blank there.
/// Only a third copy can stay on a disk that is being resynced while both others move.
#[test]
fn a_move_frees_no_copy_that_a_resync_is_asking_about() {
    simulate(0..4, |world| async move {
        let shape = Shape { disk_capacity: CAPACITY, ..Shape::new(3, 6) };
        let cluster = Cluster::start(&world, shape, testing::settings()).await;
        let (group, options) =
            (cluster.group(2).await, Options { copies: 3, ..Options::database() });
        group.create("earlier", 3 * 70 * group.extent_size(), Options::database()).await.unwrap();
        let file = group.create("file", BLOCKS * BLOCK, options).await.unwrap();
        file.write(0, block_of(1).repeat(BLOCKS as usize).into(), Priority::Read).await.unwrap();
        group.raise_stamp().await.unwrap();
        let mut copies = map_of(&group, "file").await.unwrap().extents().next().unwrap();
        let (view, disks) =
            (cluster.whole().await, Vec::from_iter(copies.iter().map(|it| it.disk)));
        let pair = view.mirror_sets.iter().find(|set| set.iter().all(|it| disks.contains(it)));
        copies.sort_by_key(|copy| !pair.unwrap().contains(&copy.disk));
        let [one, other, third] = copies[..] else { panic!("three copies") };
        let place = |copy: &Location| (cluster.drive(copy.disk.0), device_offset(&group, *copy));
        let hold = |(drive, offset): &(Drive, u64)| drive.hold_question(*offset);

        // The resync is held up in the earlier file until the move has made its copies.
        let earlier = map_of(&group, "earlier").await.unwrap();
        let pair = earlier.extents().find(|it| it.iter().any(|copy| copy.disk == third.disk));
        let partner = pair.unwrap().into_iter().find(|copy| copy.disk != third.disk).unwrap();
        let delay = hold(&place(&partner));
        cluster.disk(third.disk.0).kill();
        cluster.drive(third.disk.0).wipe();
        cluster.disk(third.disk.0).restart();
        until_state(&cluster, third.disk.0, DiskState::Resyncing, PATIENCE).await;
        world.sleep(100 * MILLISECOND).await;
        let (sender, copied) = oneshot::channel();
        let (mut sender, mut count) = (Some(sender), 0);
        world.observe(move |_, Probe(name)| {
            count += usize::from(*name == "storage: step move copied some");
            sender.take_if(|_| count == 2).map(|sender| sender.send(()));
        });
        let orders = [one, other].map(|copy| remove(copy.disk.0));
        let sources = [one, other].each_ref().map(place);
        let race = async {
            copied.await.unwrap();
            let questions = sources.each_ref().map(hold);
            drop(delay);
            let mut ended = Box::pin(pause_at(&world, "storage: step move ended"));
            let early = world.runtime().timeout(SECOND, &mut ended).await.ok();
            if early.is_some() {
                let zeros = [0; BLOCKS as usize * BLOCK_SIZE];
                sources.iter().for_each(|(drive, offset)| drive.poke(*offset, &zeros));
            }
            drop(questions);
            match early {
                Some(control) => control.resume(),
                None => ended.await.resume(),
            }
        };
        tokio::join!(biased; cluster.begin(&orders[0]), cluster.begin(&orders[1]), race);
        assert_every_copy_is_whole(&cluster, &file).await;
        let copies = map_of(&group, "file").await.unwrap().extents().next().unwrap();
        assert!(copies.contains(&third));
    });
}
