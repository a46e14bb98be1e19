//! A vote slot counts only once every ring is whole on it, whoever has that ring.

use conclave_cluster::testing::PATIENCE;
use conclave_disk::RESERVED_BYTES;
use conclave_runtime::Bug;
use conclave_simulator::{Outcome, Probe, World, catch_bug_by, simulate};
use conclave_types::{BLOCK_SIZE, DiskId, NodeId};

use crate::scene::{CUT_MARK, DIRECTORY, GARBAGE, REACH, Scene, ZEROS};
use crate::{EXTENT_BYTES, SECOND, restart};

fn counts(scene: &Scene, disk: u16) -> bool {
    let life = scene.cluster.life(1);
    life.is_some_and(|life| life.membership.view().has_whole_logs(DiskId(disk)))
}

async fn swap_every_vote_disk(scene: &Scene) {
    for disk in scene.disks() {
        scene.make_blank(disk).await;
        scene.cluster.world.until(PATIENCE, || counts(scene, disk)).await;
    }
}

async fn scene_with_a_long_log(world: &World) -> Scene {
    let mut scene = Scene::with(world, *world.choose(&[3, 5]), u16::MAX, 4 << 20).await;
    for _ in 0..8 {
        scene.commit(&Vec::from_iter((0..200_000).map(|_| world.random_in(0..256) as u8))).await;
    }
    scene
}

async fn swap_beside_a_log_that_is_live_or_sealed(world: World) {
    let scene = scene_with_a_long_log(&world).await;
    world.limit_link_speed(&scene.cluster.node(2), 2 << 20);
    if world.seed() % 2 == 1 {
        scene.kill_writer().await;
        scene.expect(Outcome::Whole).await;
    }
    swap_every_vote_disk(&scene).await;
    scene.restart_everything().await;
    scene.expect(Outcome::Whole).await;
}

#[test]
fn a_live_or_sealed_log_outlasts_the_swap_of_every_vote_disk() {
    simulate(0..8, swap_beside_a_log_that_is_live_or_sealed)
        .assert_reached(&["redo: the control node refills a sealed log"]);
    for seed in 0..2 {
        let (bug, scene) = (Bug("VoteSlotCountsAtOnce"), swap_beside_a_log_that_is_live_or_sealed);
        catch_bug_by(bug, &["the outcome is"], seed..seed + 1, scene);
    }
}

/// Each change of the vote slots adds one to an idle log.
#[test]
fn a_log_is_read_without_the_empty_frames_that_were_cut_before_its_disks_were_swapped() {
    simulate(0..4, |world| async move {
        let mut scene = Scene::set(&world, *world.choose(&[3, 5])).await;
        scene.cut().await;
        restart(&scene.cluster, 2).await;
        swap_every_vote_disk(&scene).await;
        scene.cut().await;
        swap_every_vote_disk(&scene).await;
        scene.commit(b"a payment").await;
        scene.kill_writer().await;
        scene.expect(Outcome::Whole).await;
        assert_eq!(world.probe_count("redo: a log is damaged"), 0);
    })
    .assert_reached(&["redo: a reader passes over empty frames that are gone"]);
}

#[test]
fn what_the_control_node_has_found_outlasts_it() {
    simulate(0..2, |world| async move {
        let scene = Scene::set(&world, 5).await;
        scene.make_blank(3).await;
        world.until(PATIENCE, || counts(&scene, 3)).await;
        // Nobody seals the dead logs here, so it could not be found anew.
        scene.cluster.node(1).kill();
        world.within(PATIENCE, scene.cluster.members([2])).await;
        assert!(scene.cluster.next_life(2).await.membership.view().has_whole_logs(DiskId(3)));
    });
}

#[test]
fn a_block_that_no_disk_has_keeps_a_vote_slot_from_counting_until_the_log_is_cut() {
    simulate(0..4, |world| async move {
        let mut scene = Scene::set(&world, 5).await;
        let lost = scene.commit(b"a payment").await;
        scene.commit(b"another").await;
        (1..=5).for_each(|disk| scene.poke(disk, lost, &GARBAGE));
        scene.make_blank(3).await;
        world.within(PATIENCE, scene.writer().await.wait_for_gaps()).await.unwrap();
        world.sleep(10 * SECOND).await;
        assert!(!counts(&scene, 3));
        scene.cut().await;
        world.until(PATIENCE, || counts(&scene, 3)).await;
    });
}

/// Where each copy of the ring of `node` begins.
async fn heads_of(scene: &Scene, node: u16) -> Vec<(u16, u64)> {
    let files = scene.cluster.next_life(1).await.layers.group.list().await.unwrap();
    let ring = files.iter().find(|file| file.name == format!("db/redo-{node}")).unwrap();
    let offset = |extent: u32| RESERVED_BYTES + u64::from(extent) * EXTENT_BYTES;
    ring.extents().next().unwrap().iter().map(|it| (it.disk.0, offset(it.extent))).collect()
}

#[test]
fn a_ring_that_was_never_used_is_given_to_every_new_disk() {
    simulate(0..4, |world| async move {
        let scene = Scene::set(&world, *world.choose(&[3, 5])).await;
        // So neither control node has loaded it.
        world.sleep(3 * SECOND).await;
        let group = scene.cluster.next_life(1).await.layers.group;
        conclave_redo::provide_ring(&group, NodeId(3), 1 << 20).await.unwrap();
        swap_every_vote_disk(&scene).await;
        for (disk, head) in heads_of(&scene, 3).await {
            for block in 0..=REACH {
                let found =
                    scene.cluster.drive(disk).peek(head + block * BLOCK_SIZE as u64, BLOCK_SIZE);
                assert!(found != ZEROS[..], "disk {disk} lacks block {block}");
            }
        }
    });
}

/// Release 0.6.0 left it so.
#[test]
fn a_ring_that_was_never_used_is_made_anew_if_no_disk_has_its_head() {
    simulate(0..4, |world| async move {
        let scene = Scene::set(&world, *world.choose(&[3, 5])).await;
        scene.writer().await.provide_ring(NodeId(3), 1 << 20).await.unwrap();
        let heads = heads_of(&scene, 3).await;
        scene.cut_all_power();
        for (disk, head) in heads {
            scene.cluster.drive(disk).poke(head, &ZEROS.repeat(REACH as usize + 1));
        }
        scene.restart_everything().await;
        scene.expect(Outcome::Whole).await;
        let redo = scene.cluster.next_life(1).await.layers.redo;
        assert_eq!(redo.discard_ring(NodeId(3)).await, Ok(true));
    });
}

#[test]
fn a_ring_that_has_had_a_log_is_made_anew_only_on_the_operators_word() {
    simulate(0..2, |world| async move {
        let scene = Scene::set(&world, 5).await;
        restart(&scene.cluster, 2).await;
        scene.cut_all_power();
        (1..=5).for_each(|disk| DIRECTORY.for_each(|block| scene.poke(disk, block, &ZEROS)));
        scene.restart_everything().await;
        scene.expect(Outcome::Stops).await;
        scene.give_up().await;
        world.sleep(SECOND).await;
        assert_eq!(scene.recover().await, Some(Ok(Vec::new())));
    });
}

/// Release 0.6.0 left it so, and nothing can show that those blocks had no commit.
#[test]
fn a_sealed_log_that_no_disk_has_is_given_up_only_on_the_operators_word() {
    simulate(0..2, |world| async move {
        let mut scene = Scene::set(&world, 5).await;
        let last = scene.commit(b"a payment").await;
        scene.kill_writer().await;
        scene.expect(Outcome::Whole).await;
        (1..=5).for_each(|disk| (REACH + 1..=last).for_each(|it| scene.poke(disk, it, &ZEROS)));
        scene.restart_everything().await;
        scene.expect(Outcome::Stops).await;
        scene.give_up().await;
        world.sleep(SECOND).await;
        assert_eq!(scene.recover().await, Some(Ok(Vec::new())));
    });
}

#[test]
fn a_log_can_be_sealed_whose_writer_dies_at_once_on_disks_that_its_node_has_never_written() {
    simulate(0..8, |world| async move {
        let mut scene = Scene::set(&world, *world.choose(&[3, 5])).await;
        scene.cut().await;
        scene.kill_writer().await;
        scene.expect(Outcome::Whole).await;
        for disk in scene.disks() {
            CUT_MARK.chain([REACH]).for_each(|block| scene.poke(disk, block, &ZEROS));
        }
        let mut writer = Some(scene.cluster.node(2));
        world.observe(move |_, Probe(name)| {
            writer.take_if(|_| *name == "redo: a log has been opened").inspect(|it| it.kill());
        });
        scene.cluster.node(2).revive();
        world.until(PATIENCE, || !scene.cluster.node(2).is_alive()).await;
        for disk in scene.disks() {
            assert!(CUT_MARK.chain([REACH]).all(|block| scene.peek(disk, block) != ZEROS[..]));
        }
        scene.restart_everything().await;
        scene.expect(Outcome::Whole).await;
    });
}

/// Release 0.6.0 left it so.
#[test]
fn a_log_without_a_cut_mark_is_sealed_only_if_it_still_has_its_beginning() {
    simulate(0..8, |world| async move {
        let mut scene = Scene::with(&world, *world.choose(&[3, 5]), u16::MAX, 128 << 10).await;
        let has_lapped = world.seed() % 2 == 1;
        for _ in 0..if has_lapped { 40 } else { 0 } {
            scene.cut().await;
            scene.commit(b"a payment").await;
        }
        scene.kill_writer().await;
        for disk in scene.disks() {
            CUT_MARK.chain([REACH]).for_each(|block| scene.poke(disk, block, &ZEROS));
        }
        scene.expect(if has_lapped { Outcome::Stops } else { Outcome::Whole }).await;
    });
}
