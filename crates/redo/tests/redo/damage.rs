//! Blocks that rot or tear.

use conclave_redo::Error;
use conclave_runtime::{Bug, Watched};
use conclave_simulator::{
    DeviceFailure, DeviceSpeed, Outcome, Probe, World, catch_bug_by, simulate,
};
use conclave_types::{BLOCK_SIZE, NodeId};

use crate::scene::{CUT_MARK, DIRECTORY, GARBAGE, REACH, Scene, ZEROS};
use crate::{SECOND, commit, read_all, restart};

const RECORDS: usize = 40;

/// Commits records, each in a block of its own, and returns where those are.
async fn fill(scene: &mut Scene) -> Vec<u64> {
    let mut blocks = Vec::new();
    for number in 0..RECORDS {
        blocks.push(scene.commit(format!("record number {number:03}").as_bytes()).await);
    }
    blocks
}

async fn filled(world: &World) -> (Scene, Vec<u64>) {
    let mut scene = Scene::set(world, *world.choose(&[3, 5])).await;
    let blocks = fill(&mut scene).await;
    (scene, blocks)
}

fn spoil(scene: &Scene, disk: u16, block: u64) {
    match scene.cluster.world.random_in(0..3) {
        0 => scene.cluster.drive(disk).corrupt(scene.offset(disk, block)),
        1 => scene.poke(disk, block, &ZEROS),
        _ => scene.poke(disk, block, &GARBAGE),
    }
}

fn spoil_all_copies_but_one(scene: &Scene, blocks: &[u64]) {
    for &block in blocks {
        let spared = *scene.cluster.world.choose(&scene.disks());
        scene.disks().into_iter().filter(|&it| it != spared).for_each(|it| spoil(scene, it, block));
    }
}

#[test]
fn one_sound_copy_of_each_block_is_enough() {
    let coverage = simulate(0..8, |world| async move {
        let (scene, blocks) = filled(&world).await;
        spoil_all_copies_but_one(&scene, &blocks);
        let redo = scene.writer().await;
        assert!(read_all(&redo, redo.span(), BLOCK_SIZE).await.unwrap() == scene.written);
        scene.kill_writer().await;
        scene.expect(Outcome::Whole).await;
    });
    coverage.assert_reached(&["redo: a reader turns to the other copies"]);
}

#[test]
fn a_check_repairs_the_blocks_of_an_earlier_life_from_their_last_copies() {
    simulate(0..4, |world| async move {
        let (scene, blocks) = filled(&world).await;
        let redo = restart(&scene.cluster, 2).await.layers.redo;
        world.sleep(SECOND).await;
        let image = scene.image(1);
        spoil_all_copies_but_one(&scene, &blocks);
        let flaws = redo.check(NodeId(2), 0..u64::MAX, true).await.unwrap();
        assert_eq!((flaws.damaged, flaws.beyond_repair), (RECORDS as u64, 0));
        assert!(scene.image(1) == image);
    });
}

#[test]
fn a_block_lost_on_every_copy_is_an_error_and_not_a_shorter_log() {
    simulate(0..RECORDS as u64, |world| async move {
        let (scene, blocks) = filled(&world).await;
        let victim = blocks[world.seed() as usize % RECORDS];
        scene.disks().into_iter().for_each(|disk| spoil(&scene, disk, victim));
        scene.kill_writer().await;
        assert!(matches!(scene.recover().await, Some(Err(Error::Corrupt { .. }))));
    });
}

/// Every disk denies a stretch of blocks that were durable. Only one block, up to 120 further on, shows that.
async fn a_far_block_speaks_against_a_hole(world: World) {
    let mut scene = Scene::set(&world, 3).await;
    let (hole, redo) = (scene.commit(b"the last before the hole").await + 1, scene.writer().await);
    for _ in 0..[2, 17, 65, 120][world.seed() as usize % 4] {
        commit(&redo, b"a payment").await.unwrap();
    }
    let last = scene.commit(b"the witness").await;
    for disk in scene.disks() {
        let filler = scene.peek(disk, last + 1);
        (hole..last).for_each(|block| scene.poke(disk, block, &filler));
    }
    scene.kill_writer().await;
    scene.expect(Outcome::Stops).await;
}

#[test]
fn the_search_beyond_a_hole_is_wide_although_it_reads_only_heads() {
    simulate(0..4, a_far_block_speaks_against_a_hole);
    let bug = Bug("SealerStopsAtAHole");
    catch_bug_by(bug, &["the outcome is Silent"], 0..4, a_far_block_speaks_against_a_hole);
}

/// Recovery takes a dead log that has been cut for one that has been retired, and reads on.
#[test]
fn nor_does_it_pass_for_a_cut_after_the_log_has_lapped_its_ring() {
    simulate(0..4, |world| async move {
        let scene = Scene::with(&world, 3, u16::MAX, 2 << 20).await;
        let (redo, mut last_cut) = (scene.writer().await, 0);
        for _ in 0..2 {
            redo.cut(redo.end()).await.unwrap();
            last_cut = scene.last_block();
            while redo.try_reserve(9).is_some() {
                commit(&redo, b"a payment").await.unwrap();
            }
        }
        scene.kill_writer().await;
        let first = scene.after(last_cut);
        scene.disks().into_iter().for_each(|disk| spoil(&scene, disk, first));
        let error = scene.recover().await.and_then(Result::err);
        assert!(matches!(error, Some(Error::Corrupt { .. })), "{error:?}");
    });
}

#[test]
fn a_disk_rolled_back_while_everything_was_down_loses_nothing() {
    simulate(0..8, |world| async move {
        let mut scene = Scene::set(&world, 3).await;
        let drive = scene.cluster.drive(1 + world.seed() as u16 % 3);
        let before = drive.snapshot();
        fill(&mut scene).await;
        scene.cut_all_power();
        drive.restore(before);
        world.heal_and_demand(60 * SECOND, scene.cluster.whole()).await;
        scene.expect(Outcome::Whole).await;
    });
}

#[test]
fn blocks_beyond_a_torn_write_never_come_back() {
    let coverage = simulate(0..8, |world| async move {
        let mut scene = Scene::set(&world, 3).await;
        let noise =
            |blocks| Vec::from_iter((0..blocks * 3800).map(|_| world.random_in(0..256) as u8));
        // One write of five blocks, of which the third reaches no disk.
        let last = scene.commit(&noise(5)).await;
        scene.disks().into_iter().for_each(|disk| scene.drop_write(disk, last - 2));
        scene.written.pop();

        // The next life fills the hole, right in front of the two blocks that did land.
        scene.kill_writer().await;
        let strays = [last - 1, last].map(|block| (block, scene.peek(1, block)));
        scene.cluster.node(2).restart();
        assert_eq!(scene.commit(&noise(3)).await, last - 2);
        scene.kill_writer().await;
        strays.iter().for_each(|(block, contents)| scene.poke(1, *block, contents));
        assert!(scene.recover().await == Some(Ok(scene.written)));
    });
    coverage.assert_reached(&["redo: sealing drops blocks beyond a hole"]);
}

/// Leaves each copy of `block` with some sectors as they were in `images`, and some as they are.
fn tear(scene: &Scene, images: &[Vec<bytes::Bytes>], block: u64) {
    for (disk, image) in scene.disks().into_iter().zip(images) {
        let lost = scene.cluster.world.random_in(1..255);
        for sector in (0..8).filter(|sector| lost >> sector & 1 == 1) {
            let old = &image[block as usize][sector * 512..][..512];
            scene.cluster.drive(disk).poke(scene.offset(disk, block) + sector as u64 * 512, old);
        }
    }
}

#[test]
fn a_power_cut_that_tears_a_write_on_every_copy_needs_no_operator() {
    simulate(0..12, |world| async move {
        let mut scene = Scene::with(&world, *world.choose(&[3, 5]), u16::MAX, 128 << 10).await;
        for _ in 0..*world.choose(&[1, 40]) {
            scene.cut().await;
            scene.commit(b"a payment").await;
        }
        let (written, disks) = (scene.written.clone(), scene.disks());
        let images = Vec::from_iter(disks.iter().map(|&disk| scene.image(disk)));
        let blocks = match world.seed() % 3 {
            0 => vec![scene.commit(&[7; 3000]).await],
            1 => {
                scene.cut().await;
                CUT_MARK.collect()
            }
            _ => {
                scene.kill_writer().await;
                scene.expect(Outcome::Whole).await;
                DIRECTORY.collect()
            }
        };
        scene.cut_all_power();
        tear(&scene, &images, blocks[0]);
        for (&disk, image) in disks.iter().zip(&images) {
            blocks[1..].iter().for_each(|&block| scene.poke(disk, block, &image[block as usize]));
        }
        world.heal();
        assert!(scene.recover().await == Some(Ok(written)));
    });
}

#[test]
fn a_log_whose_last_blocks_have_turned_to_zeros_is_an_error_and_not_a_shorter_log() {
    simulate(0..8, |world| async move {
        // The smaller ring is in its second lap.
        let size = [1 << 20, 56 * BLOCK_SIZE as u64][world.seed() as usize % 2];
        let mut scene = Scene::with(&world, 3, u16::MAX, size).await;
        for _ in 0..30 {
            scene.commit(b"earlier").await;
            scene.cut().await;
        }
        let blocks = fill(&mut scene).await;
        for &block in &blocks[RECORDS - [1, 2, 9, RECORDS][world.seed() as usize / 2 % 4]..] {
            scene.disks().into_iter().for_each(|disk| scene.poke(disk, block, &ZEROS));
        }
        scene.kill_writer().await;
        scene.expect(Outcome::Stops).await;
    });
}

#[test]
fn a_directory_that_has_turned_to_zeros_is_an_error_and_not_an_empty_ring() {
    simulate(0..4, |world| async move {
        let scene = Scene::set(&world, 3).await;
        scene.cluster.nodes().iter().for_each(|node| node.kill());
        // With more, nothing of the ring's start is left.
        for block in 0..[DIRECTORY.end, REACH + 2][world.seed() as usize % 2] {
            scene.disks().into_iter().for_each(|disk| scene.poke(disk, block, &ZEROS));
        }
        scene.cluster.node(1).restart();
        scene.expect(Outcome::Stops).await;
    });
}

#[test]
fn the_operator_can_go_on_past_garbage_beyond_the_end_of_a_log_but_only_of_that_one() {
    simulate(0..2, |world| async move {
        let mut scene = Scene::set(&world, 3).await;
        let spoil_the_end = async |scene: &Scene| {
            scene.kill_writer().await;
            let next = scene.last_block() + 1;
            scene.disks().into_iter().for_each(|disk| scene.poke(disk, next, &GARBAGE));
            scene.expect(Outcome::Stops).await;
        };
        spoil_the_end(&scene).await;
        scene.give_up().await;
        scene.expect(Outcome::Whole).await;

        // The next log starts at that place, and may be empty.
        scene.cluster.node(2).restart();
        restart(&scene.cluster, 2).await;
        scene.expect(Outcome::Whole).await;
        scene.commit(b"a payment").await;
        spoil_the_end(&scene).await;
    });
}

#[test]
fn a_block_that_is_damaged_on_every_copy_that_is_online_waits_for_another() {
    simulate(0..4, |world| async move {
        let scene = Scene::set(&world, 3).await;
        let last = scene.last_block();
        scene.kill_writer().await;
        scene.stop(&[3]).await;
        (1..=2).for_each(|disk| spoil(&scene, disk, last));
        let bring_back = async {
            world.sleep(5 * SECOND).await;
            scene.bring_back(&[3]).await;
        };
        tokio::join!(biased; scene.expect(Outcome::Whole), bring_back);
    });
}

#[test]
fn repairing_the_place_that_the_log_writes_next_does_not_overwrite_a_commit() {
    simulate(0..8, |world| async move {
        let scene = Scene::set(&world, 3).await;
        let (redo, is_repairing) = (scene.writer().await, Watched::new(false));
        let next = scene.last_block() + 1;
        scene.poke(1, next, &GARBAGE);
        // Writes that are under way together then land in any order.
        let speed = DeviceSpeed { latency: SECOND / 1000..SECOND / 20, ..Default::default() };
        scene.cluster.drive(1).set_speed(speed);
        let flag = is_repairing.clone();
        world.observe(move |_, Probe(name)| {
            if *name == "redo: damaged copies are mended" {
                flag.set(true);
            }
        });
        let race = async {
            is_repairing.wait_until(|&it| it).await;
            commit(&redo, b"the second record").await.unwrap();
        };
        let (flaws, ()) = tokio::join!(biased; redo.check(NodeId(2), 0..1 << 20, true), race);
        assert_eq!((flaws.unwrap().damaged, scene.last_block()), (1, next));
        assert!(scene.peek(1, next) == scene.peek(2, next));
    });
}

/// A write that fails on every disk may yet be readable on all of them, from their caches.
#[test]
fn a_block_that_was_sealed_after_its_write_failed_survives_a_power_cut() {
    simulate(0..40, |world| async move {
        let scene = Scene::set(&world, 3).await;
        let (redo, drives) = (scene.writer().await, [1, 2, 3].map(|it| scene.cluster.drive(it)));
        drives.iter().for_each(|drive| drive.fail(DeviceFailure::Writes));
        redo.append(redo.reserve(5).await.unwrap(), b"doubt");
        world.sleep(SECOND).await;
        scene.cluster.node(2).kill();
        drives.iter().for_each(|drive| drive.repair());
        scene.kill_writer().await;

        let before = scene.recover().await;
        assert_eq!(scene.outcome_of(&before), Outcome::Whole);
        scene.cut_all_power();
        world.heal();
        assert_eq!(scene.recover().await, before);
    });
}
