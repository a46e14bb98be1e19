//! A failure group that lags.

use conclave_simulator::{DeviceSpeed, World, simulate};
use conclave_types::{BLOCK_SIZE, DiskId};

use crate::scene::{REACH, Scene};
use crate::{SECOND, commit, read_all};

fn assert_disk_1_has_caught_up(scene: &Scene) {
    for block in (0..=scene.last_block()).filter(|&block| block != REACH) {
        assert!(scene.peek(1, block) == scene.peek(2, block), "it lacks block {block}");
    }
}

#[test]
fn a_host_with_two_vote_slots_that_stutters_holds_up_no_commit_and_no_reader() {
    simulate(0..4, |world| async move {
        world.configure(|settings| settings.buggify = false);
        let scene = Scene::with(&world, 5, 4, 16 << 20).await;
        let (redo, reader) = (scene.writer().await, scene.cluster.next_life(1).await.layers.redo);
        let (vote_slots, host) =
            (scene.vote_slots().await, [1, 5].map(|disk| scene.cluster.disk(disk)));
        for _ in 0..4 {
            host.iter().for_each(|disk| disk.pause());
            let (start, until) = (redo.end(), world.elapsed() + SECOND / 5);
            while world.elapsed() < until {
                world.within(SECOND / 20, commit(&redo, b"a payment")).await.unwrap();
            }
            let span = conclave_redo::LogSpan { start, ..redo.span() };
            assert!(
                !world
                    .within(SECOND / 8, read_all(&reader, span, 1 << 20))
                    .await
                    .unwrap()
                    .is_empty()
            );
            host.iter().for_each(|disk| disk.resume());
            world.sleep(SECOND * 7 / 10).await;
            assert_disk_1_has_caught_up(&scene);
        }
        assert_eq!(scene.vote_slots().await, vote_slots);
    });
}

#[test]
fn a_disk_that_falls_too_far_behind_goes_offline_and_is_refilled_when_it_returns() {
    let coverage = simulate(0..4, |world| async move {
        let scene =
            Scene::with(&world, 5, u16::MAX, [256 << 10, 16 << 20][world.seed() as usize % 2])
                .await;
        let redo = scene.writer().await;
        let slow = DeviceSpeed { service: SECOND / 3, ..Default::default() };
        scene.cluster.drive(1).set_speed(slow);
        let load = async {
            while scene
                .vote_slots()
                .await
                .iter()
                .any(|vote_slot| vote_slot.disk == DiskId(1) && vote_slot.online)
            {
                commit(&redo, b"a payment").await.unwrap();
                world.sleep(SECOND / 20).await;
            }
        };
        world.within(20 * SECOND, load).await;
        commit(&redo, b"a payment").await.unwrap();
        world.heal_and_demand(60 * SECOND, scene.cluster.whole()).await;
        redo.wait_until_whole().await.unwrap();
        world.sleep(SECOND).await;
        assert_disk_1_has_caught_up(&scene);
    });
    coverage.assert_reached(&["redo: a vote disk lags too far"]);
}

#[test]
fn with_three_disks_online_commits_wait_for_each() {
    simulate(0..4, |world| async move {
        let scene = Scene::set(&world, 5).await;
        scene.stop(&[4, 5]).await;
        let redo = scene.writer().await;
        scene.cluster.disk(1).pause();
        let position = redo.append(redo.try_reserve(BLOCK_SIZE).unwrap(), b"a payment");
        assert!(world.runtime().timeout(3 * SECOND, redo.durable(position)).await != Ok(Ok(())));
    });
}

/// The disks take the place of the reader's link, whose bandwidth the simulator does not limit.
#[test]
fn a_reader_that_finds_every_vote_slot_busy_does_not_ask_them_all() {
    simulate(0..4, |world| async move {
        world.configure(|settings| settings.buggify = false);
        let scene = Scene::with(&world, 5, u16::MAX, 16 << 20).await;
        let (redo, reader) = (scene.writer().await, scene.cluster.next_life(1).await.layers);
        for _ in 0..200 {
            let record = (0..500).flat_map(|_| world.runtime().random().to_le_bytes());
            commit(&redo, &Vec::from_iter(record)).await.unwrap();
        }
        let count_reads = async || {
            let before = reader.group.ios();
            assert_eq!(read_all(&reader.redo, redo.span(), 8 << 10).await.unwrap().len(), 201);
            reader.group.ios() - before
        };
        count_reads().await;
        let usual = count_reads().await;
        let busy = DeviceSpeed { service: SECOND / 100, ..Default::default() };
        (1..=5).for_each(|disk| scene.cluster.drive(disk).set_speed(busy.clone()));
        let reads = count_reads().await;
        assert!(usual > 0 && reads <= usual * 5 / 4, "{reads} reads, where {usual} will do");
    });
}

/// A life begins by comparing all copies of its node's earlier logs, here 40 MB of them on a link of 40 MB a second.
async fn a_life_begins_on_a_narrow_link(world: World) {
    world.heal();
    let scene = Scene::with(&world, 5, u16::MAX, 32 << 20).await;
    let record = Vec::from_iter((0..1 << 18).map(|_| world.random_in(0..256) as u8));
    for _ in 0..32 {
        commit(&scene.writer().await, &record).await.unwrap();
    }
    let millisecond = std::time::Duration::from_millis(1);
    world.configure(|settings| settings.link.delay = millisecond..millisecond);
    world.limit_link_speed(&scene.cluster.node(2), 40_000_000);
    let redo = crate::restart(&scene.cluster, 2).await.layers.redo;
    let began = world.elapsed();
    read_all(&redo, redo.sealed_logs().await.unwrap()[0], 1 << 20).await.unwrap();
    let took = world.elapsed() - began;
    assert!(took < 450 * millisecond, "reading the dead log took {took:?}");
}

#[test]
fn the_refill_leaves_the_link_to_a_recovery() {
    simulate(0..1, a_life_begins_on_a_narrow_link);
    let bug = conclave_runtime::Bug("RefillFillsTheLink");
    conclave_simulator::catch_bug_by(bug, &["log took"], 0..1, a_life_begins_on_a_narrow_link);
}
