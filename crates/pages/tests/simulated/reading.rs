//! How much of the logs a recovery reads: none of a living member's, and little of one that was read ahead.

use conclave_pages::testing::{Setup, Shape};
use conclave_pages::{Mode, Statistics};
use conclave_runtime::Bug;
use conclave_simulator::{World, catch_bug, simulate};

use crate::common::Workload;
use crate::rig::{Rig, SECOND};
use crate::scenarios::{change_all, quiet};

const CHUNK_BYTES: u64 = 8 << 10;

fn total(rig: &Rig, nodes: &[u16], count: fn(Statistics) -> u64) -> u64 {
    nodes.iter().map(|&node| count(rig.life(node).layers.statistics())).sum()
}

/// Node 3 takes pages that node 1 has changed, and dies without a change of its own, so no gap shows what is missing.
/// Returns how much of the logs was read.
async fn lose_what_a_living_member_changed(world: World, past_images: usize) -> u64 {
    let mut setup = Setup::small(1000);
    setup.pages.past_images = past_images;
    let rig = quiet(&world, setup).await;
    change_all(&rig, 1).await;
    rig.on(3, |pages, workload| async move {
        let all = (0..workload.page_count).map(|index| (workload.page(index), Mode::Exclusive));
        pages.claim(pages.age_now()).acquire(&Vec::from_iter(all)).await.unwrap();
    })
    .await;
    rig.cluster.node(3).kill();
    world.sleep(SECOND).await;
    rig.verify_on(2).await;
    total(&rig, &[1, 2], |it| it.scanned_bytes)
}

#[test]
fn past_images_stand_for_the_log_of_a_living_member() {
    let scenario =
        |world| async move { assert_eq!(lose_what_a_living_member_changed(world, 8192).await, 0) };
    simulate(0..4, scenario).assert_reached(&["pages: a past image stood for a living log"]);
    let failure = catch_bug(Bug("ForgetPastImages"), 0..4, scenario);
    assert!(failure.contains("was lost"), "{failure}");
}

#[test]
fn without_room_for_past_images_that_log_is_read() {
    let scenario =
        |world| async move { assert!(lose_what_a_living_member_changed(world, 2).await > 0) };
    simulate(0..4, scenario).assert_reached(&["pages: a page left without a past image"]);
}

/// The writer of a long log dies just after its last changes, and another member a moment later.
async fn die_with_a_long_log(world: World, chunks: u64, chunk_bytes: u64) {
    let mut setup = Setup::small(1000);
    setup.pages.scan_chunk_bytes = chunk_bytes as usize;
    setup.pages.redo.capacity_bytes = 256 << 20;
    setup.pages.checkpoint_duration = 60 * SECOND;
    let rig = quiet(&world, setup).await;
    let length = || rig.life(3).layers.durable_position().0;
    while length() < chunks * chunk_bytes {
        change_all(&rig, 3).await;
    }
    world.sleep(SECOND).await;
    let read_ahead = length();
    change_all(&rig, 3).await;
    let tail = length() - read_ahead;
    rig.cluster.node(3).kill();
    world.sleep(SECOND).await;
    rig.verify_on(2).await;
    let (scanned, by_first) =
        (total(&rig, &[1, 2], |it| it.scanned_bytes), total(&rig, &[1], |it| it.scanned_bytes));
    assert!(scanned <= tail + 3 * chunk_bytes, "{scanned} bytes were read");
    rig.cluster.node(2).kill();
    world.sleep(SECOND).await;
    rig.verify_on(1).await;
    assert!(total(&rig, &[1], |it| it.scanned_bytes) - by_first < read_ahead * 7 / 8);
}

#[test]
fn a_log_that_no_warm_spare_follows_is_read_ahead_and_kept_for_a_second_death() {
    for (chunks, chunk_bytes) in [(24, CHUNK_BYTES), (32, 2 * CHUNK_BYTES)] {
        let scenario = |world| die_with_a_long_log(world, chunks, chunk_bytes);
        simulate(0..4, scenario).assert_reached(&["pages: a recovery used what was read ahead"]);
        let failure = catch_bug(Bug("KeepUnfinishedChunk"), 0..4, scenario);
        assert!(failure.contains("stale") || failure.contains("Corrupt"), "{failure}");
    }
}

/// The checkpoints while node 3 writes 160 chunks, of which 20 are too many without a warm spare.
async fn count_rounds(world: &World, page_count: u64, is_followed: bool) -> u64 {
    world.configure(|settings| settings.buggify = false);
    let mut setup = Setup::small(4000);
    setup.pages.unfollowed_redo_bytes = 10 * CHUNK_BYTES;
    setup.pages.redo.capacity_bytes = 256 << 20;
    let rig =
        Rig::start(world, Shape::new(3, 3), setup, Workload::new(page_count, 1, 5, 200)).await;
    let pages = rig.life(3).layers;
    let follow = || rig.life(2).layers.stand_by_for(Some(pages.membership().me()));
    world.until(5 * SECOND, || !is_followed || follow()).await;
    while pages.durable_position().0 < 160 * CHUNK_BYTES {
        world.sleep(SECOND / 10).await;
        change_all(&rig, 3).await;
    }
    let rounds = pages.statistics().checkpoints;
    rig.cluster.node(3).kill();
    world.sleep(SECOND).await;
    rig.verify_on(1).await;
    rounds
}

#[test]
fn a_log_without_a_warm_spare_is_kept_short_if_that_costs_few_writes() {
    for (page_count, is_followed, is_short) in
        [(20, false, true), (20, true, false), (1000, false, false)]
    {
        simulate(0..2, |world| async move {
            let rounds = count_rounds(&world, page_count, is_followed).await;
            assert!(
                if is_short { (5..=8).contains(&rounds) } else { rounds == 0 },
                "{rounds} rounds"
            );
        });
    }
}

/// Nodes 4 and 5 each have a long log, and die in turn. What is left beside either log is too much for one member.
#[test]
fn each_of_two_busy_members_is_recovered_by_its_own_warm_spare() {
    simulate(0..2, |world| async move {
        world.configure(|settings| settings.buggify = false);
        let mut setup = Setup::small(1000);
        (setup.pages.recovery_bytes, setup.pages.redo_target_bytes) =
            (4 * CHUNK_BYTES, Some(1 << 30));
        setup.pages.redo.capacity_bytes = 32 << 20;
        setup.pages.checkpoint_duration = 60 * SECOND;
        let rig = Rig::start(&world, Shape::new(5, 3), setup, Workload::new(60, 1, 5, 200)).await;
        for (primary, warm_spare) in [(4, 2), (5, 3)] {
            let pages = rig.life(primary).layers;
            while pages.durable_position().0 < 3 * CHUNK_BYTES {
                change_all(&rig, primary).await;
            }
            let follow = || rig.life(warm_spare).layers.stand_by_for(Some(pages.membership().me()));
            world.until(5 * SECOND, follow).await;
        }
        for (count, primary) in [(1, 4), (2, 5)] {
            rig.cluster.node(primary).kill();
            world.sleep(SECOND).await;
            assert_eq!(world.probe_count("pages: a standby recovered its primary"), count);
        }
        rig.verify_on(1).await;
    });
}
