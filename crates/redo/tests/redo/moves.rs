//! Vote slots that move at the worst moment, and who may put a vote disk out.

use conclave_cluster::Published;
use conclave_cluster::testing::{PATIENCE, Shape, disk_address};
use conclave_runtime::Bug;
use conclave_simulator::{NetworkPath, Outcome, Probe, World, catch_bug, simulate};
use conclave_storage::{NewDisk, Reshape};
use conclave_types::DiskId;

use crate::scene::{CUT_MARK, GARBAGE, REACH, Scene, ZEROS};
use crate::{SECOND, commit, ring_of, start_as};

/// The vote slot of disk 11 is then blank, and no block of the log knows of it.
fn kill_the_writer_at_the_move(scene: &Scene) {
    let mut writer = Some(scene.cluster.node(2));
    scene.cluster.world.observe(move |_, Published { view, .. }| {
        if view.has_online_vote_slot(DiskId(11)) {
            writer.take().inspect(|writer| writer.cut_power());
        }
    });
}

/// Adds a disk that only votes, in a failure group of its own.
async fn add_a_host(scene: &Scene, disk: u16, remove: Option<DiskId>) {
    let (cluster, group) = (&scene.cluster, scene.cluster.next_life(1).await.layers.group);
    cluster.start_disk(disk);
    let add = Some(NewDisk {
        id: DiskId(disk),
        address: disk_address(disk),
        failure_group: disk,
        capacity_bytes: cluster.shape.disk_capacity,
        holds_data: false,
    });
    group.reshape(Reshape { add, remove, ..Reshape::default() }).await.unwrap();
    cluster.world.sleep(10 * SECOND).await;
}

async fn the_writer_dies_as_hosts_are_added(scene: Scene, disks: &[u16], remove: Option<DiskId>) {
    kill_the_writer_at_the_move(&scene);
    for &disk in disks {
        add_a_host(&scene, disk, remove).await;
    }
    assert!(!scene.cluster.node(2).is_alive());
    scene.expect(Outcome::Whole).await;
}

#[test]
fn a_writer_that_dies_as_a_vote_slot_moves_needs_no_operator() {
    for (vote_slots, groups) in [(3, 3), (5, 3), (5, 4), (5, 5)] {
        simulate(0..2 * u64::from(vote_slots), |world| async move {
            let scene = Scene::with(&world, vote_slots, groups, 1 << 20).await;
            kill_the_writer_at_the_move(&scene);
            let old = 1 + world.seed() as u16 % vote_slots;
            scene.order_move(old, 11).await;
            world.sleep(10 * SECOND).await;
            assert!(!scene.cluster.node(2).is_alive());
            scene.expect(Outcome::Whole).await;
            // The old disk is kept until the log is retired, or until its node has refilled the new vote slot.
            if world.seed() % 2 == 0 {
                scene.retire_and_await_removal(old).await;
            } else {
                scene.cluster.node(2).revive();
                scene.await_removal(old).await;
                scene.cluster.disk(old).kill();
                scene.expect(Outcome::Whole).await;
            }
        });
    }
}

#[test]
fn nor_does_one_that_dies_as_three_vote_slots_become_five() {
    simulate(0..4, |world| async move {
        the_writer_dies_as_hosts_are_added(Scene::set(&world, 3).await, &[11, 12], None).await;
    });
}

#[test]
fn nor_does_one_that_dies_as_two_hosts_become_three() {
    for vote_slots in [3, 5] {
        simulate(0..2, |world| async move {
            the_writer_dies_as_hosts_are_added(
                Scene::with(&world, vote_slots, 2, 1 << 20).await,
                &[11],
                Some(DiskId(1)),
            )
            .await;
        });
    }
}

#[test]
fn a_writer_may_die_as_one_of_three_vote_slots_moves_and_another_is_away() {
    simulate(0..16, |world| async move {
        let scene = Scene::set(&world, 3).await;
        scene.stop(&[3]).await;
        // The vote slot first moves to another disk, and then the three become five.
        kill_the_writer_at_the_move(&scene);
        let mut writer = (world.seed() / 2 % 2 == 1).then(|| scene.cluster.node(2));
        world.observe(move |_, Published { view, .. }| {
            writer
                .take_if(|_| !view.has_online_vote_slot(DiskId(2)))
                .inspect(|writer| writer.cut_power());
        });
        scene.order_move(2, 11).await;
        world.until(PATIENCE, || !scene.cluster.node(2).is_alive()).await;
        // The absent disk returns before the writer's eviction, with it, after it, or never.
        if world.seed() / 8 % 2 == 1 {
            if world.seed() % 2 == 1 {
                world.sleep(world.random_duration(SECOND..2 * SECOND)).await;
            }
            scene.cluster.disk(3).revive();
        }
        scene.kill_writer().await;
        if world.seed() % 2 == 0 {
            scene.bring_back(&[3]).await;
        }
        scene.expect(Outcome::Whole).await;
    });
}

/// The first life dies as the vote slot moves, and the next as its log opens, so neither has written its cut mark there.
/// That log is opened as by release 0.6, with a filler alone, which the new disk drops. Another vote slot then leaves and returns.
async fn end_two_lives_beside_an_untouched_vote_slot(world: World) {
    // With more failure groups, the three vote slots would become five.
    let mut scene = Scene::with(&world, 3, 3, 1 << 20).await;
    kill_the_writer_at_the_move(&scene);
    scene.order_move(1 + world.seed() as u16 % 2, 11).await;
    world.until(PATIENCE, || !scene.cluster.node(2).is_alive()).await;
    scene.kill_writer().await;
    scene.look_up_ring().await;
    let images = Vec::from_iter(scene.disks().into_iter().map(|disk| (disk, scene.image(disk))));
    let mut victims = Some([scene.cluster.node(2), scene.cluster.disk(3)]);
    world.observe(move |_, Probe(name)| {
        let victims = victims.take_if(|_| *name == "redo: a log has been opened");
        victims.iter().flatten().for_each(|victim| victim.kill());
    });
    scene.cluster.node(2).revive();
    world.until(PATIENCE, || !scene.cluster.disk(3).is_alive()).await;
    scene.stop(&[3]).await;
    scene.kill_writer().await;
    for (disk, image) in images {
        CUT_MARK.chain([REACH]).for_each(|block| scene.poke(disk, block, &image[block as usize]));
    }
    scene.poke(11, scene.after(scene.last_block()), &ZEROS);
    scene.bring_back(&[3]).await;
    assert_eq!(scene.vote_slots().await.len(), 3);
    scene.expect(Outcome::Whole).await;
}

#[test]
fn a_vote_slot_that_no_life_has_written_denies_a_later_cut() {
    simulate(0..4, end_two_lives_beside_an_untouched_vote_slot)
        .assert_reached(&["redo: a seat is untouched since before a log's opening"]);
    let failure = catch_bug(
        Bug("UntouchedSeatDeniesNothing"),
        0..1,
        end_two_lives_beside_an_untouched_vote_slot,
    );
    assert!(failure.contains("how far it was cut"), "{failure}");
}

/// The vote slots then come to count in other groups, and nothing tells which of them is the new one.
#[test]
#[should_panic(expected = "the outcome is Stops")]
fn known_issue_a_writer_and_a_vote_disk_may_die_just_as_two_hosts_become_three() {
    simulate(0..1, |world| async move {
        let scene = Scene::with(&world, 3, 2, 1 << 20).await;
        let mut disk = Some(scene.cluster.disk(3));
        world.observe(move |_, Published { view, .. }| {
            disk.take_if(|_| view.has_online_vote_slot(DiskId(11))).inspect(|disk| disk.kill());
        });
        the_writer_dies_as_hosts_are_added(scene, &[11], Some(DiskId(1))).await;
    });
}

/// The one vote slot that stays drops a commit, and the copy on the vote slot that moves rots: on its old disk, or on its new one.
#[test]
fn a_moved_vote_slot_denies_nothing_that_either_of_its_disks_may_have_had() {
    simulate(0..8, |world| async move {
        let (mut scene, is_late) = (Scene::set(&world, 3).await, world.seed() % 2 == 1);
        scene.stop(&[3]).await;
        let moment =
            if is_late { "storage: step seat moved" } else { "storage: a seat is about to move" };
        let mut to_pause = Some(scene.cluster.node(1));
        world.observe(move |_, Probe(name)| {
            to_pause.take_if(|_| *name == moment).inspect(|control| control.pause());
        });
        scene.order_move(2, 11).await;
        while scene.disks().len() == 3 {
            scene.look_up_ring().await;
        }
        world.until(PATIENCE, || world.probe_count(moment) > 0).await;
        let holder = scene.vote_slots().await[1].disk.0;
        assert_eq!(holder != 2, is_late);
        let last = scene.commit(b"a payment").await;
        scene.cluster.node(2).pause();
        scene.drop_write(1, last);
        scene.poke(holder, last, &GARBAGE);
        scene.cluster.node(1).resume();
        world.sleep(SECOND / 2).await;
        scene.kill_writer().await;
        scene.bring_back(&[3]).await;
        scene.expect(Outcome::Stops).await;
    });
}

/// A commit follows the last look at the log. One vote slot drops it, the copies of others rot, and one is merely late.
async fn leave_the_last_copy_on_the_vote_slot_that_moves(
    world: World,
    vote_slots: u16,
    writer_dies: bool,
) {
    let mut scene = Scene::set(&world, vote_slots).await;
    let (control, redo) = (scene.cluster.node(1), scene.writer().await);
    let (moment, mut to_pause) = ("storage: a seat is about to move", Some(control.clone()));
    world.observe(move |_, Probe(name)| {
        to_pause.take_if(|_| *name == moment).inspect(|control| control.pause());
    });
    scene.order_move(2, 11).await;
    world.until(PATIENCE, || world.probe_count(moment) > 0).await;
    if vote_slots == 5 {
        world.cut_path(&scene.cluster.node(2), &scene.cluster.disk(4), NetworkPath::DiskData);
    }
    let last = scene.commit(b"a payment").await;
    let filler = scene.peek(1, last + 20);
    // A sealer looks only at the end of a log.
    for _ in 0..[0, 20][world.seed() as usize % 2] {
        scene.written.push((commit(&redo, b"another").await.unwrap(), b"another".to_vec()));
    }
    scene.poke(1, last, &filler);
    (3..=vote_slots).step_by(2).for_each(|disk| scene.poke(disk, last, &GARBAGE));
    let mut writer = writer_dies.then(|| scene.cluster.node(2));
    world.observe(move |_, Published { view, .. }| {
        writer
            .take_if(|_| !view.has_online_vote_slot(DiskId(2)))
            .inspect(|writer| writer.cut_power());
    });
    control.resume();
    world.sleep(10 * SECOND).await;
    let view = scene.cluster.next_life(1).await.membership.view();
    assert!(!view.has_online_vote_slot(DiskId(2)));
    assert!(writer_dies || view.removed_disks.contains(&DiskId(2)));
    scene.kill_writer().await;
    scene.expect(Outcome::Whole).await;
    scene.retire_and_await_removal(2).await;
}

#[test]
fn a_vote_slot_that_moves_does_not_take_along_a_commit_of_its_last_moment() {
    for (vote_slots, writer_dies) in [(3, false), (3, true), (5, true)] {
        simulate(0..4, |it| {
            leave_the_last_copy_on_the_vote_slot_that_moves(it, vote_slots, writer_dies)
        });
    }
    let scenario = |it| leave_the_last_copy_on_the_vote_slot_that_moves(it, 5, true);
    let failure = catch_bug(Bug("SeatLeavesWithItsRings"), 0..2, scenario);
    assert!(failure.contains("the outcome is Stops"), "{failure}");
}

#[test]
fn a_vote_disk_that_only_one_writer_cannot_reach_stays_online() {
    for (ring_bytes, delay) in [(1 << 20, None), (16 << 20, None), (16 << 20, Some(3 * SECOND))] {
        simulate(0..3, |world| async move {
            let shape = Shape { vote_disks: 5, ..Shape::new(3, 6) };
            let cluster = start_as(&world, shape, ring_of(ring_bytes)).await;
            let victim = 1 + world.seed() as u16 % 3;
            let redo = cluster.next_life(victim).await.layers.redo;
            world.sleep(20 * SECOND).await;
            world.observe(|_, Published { view, .. }| {
                assert!(view.is_online(DiskId(1)), "one instance has put a sound disk out");
            });
            let (node, disk) = (cluster.node(victim), cluster.disk(1));
            match delay {
                Some(delay) => {
                    world.delay_path(&node, &disk, NetworkPath::DiskData, delay..delay * 21 / 20)
                }
                None => world.cut_path(&node, &disk, NetworkPath::DiskData),
            }
            let work = async {
                while commit(&redo, b"a payment").await.is_ok() {
                    world.sleep(SECOND / 100).await;
                }
            };
            // It ends with the writer's eviction.
            world.within(PATIENCE, work).await;
        });
    }
}

/// Each change of the vote slots is followed by an empty frame. A cut releases those, and leaves the log's start where it was.
#[test]
fn a_log_is_read_from_its_start_once_it_has_overwritten_the_empty_frames_there() {
    simulate(0..2, |world| async move {
        let cluster = start_as(&world, Shape::new(2, 3), ring_of(1 << 20)).await;
        let redo = cluster.next_life(2).await.layers.redo;
        for _ in 0..3 {
            cluster.disk(3).kill();
            world.sleep(3 * SECOND).await;
            world.heal_and_demand(PATIENCE, cluster.whole()).await;
        }
        redo.cut(redo.end()).await.unwrap();
        let mut count = 0;
        while world.runtime().timeout(SECOND, commit(&redo, b"a payment")).await.is_ok() {
            count += 1;
        }
        let chunk = redo.span().chunks(1 << 20).next().unwrap();
        let records = cluster.next_life(1).await.layers.redo.read(chunk).await;
        assert_eq!(records.map(|it| it.iter().count()), Ok(count));
    })
    .assert_reached(&["redo: a reader passes over empty frames that are gone"]);
}
