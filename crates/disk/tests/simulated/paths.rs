//! What a deep queue of data must not delay.

use conclave_disk::Durability::Durable;
use conclave_disk::Priority::{Background, Redo};
use conclave_runtime::Bug;
use conclave_simulator::{DeviceFailure, DeviceSpeed, catch_bug, simulate};

use super::*;

async fn work_beside_a_queue_five_seconds_deep(world: World) {
    world.configure(|settings| settings.buggify = false);
    let (rig, boot) = Rig::open(&world).await;
    rig.drive.set_speed(DeviceSpeed { service: SECOND / 200, ..Default::default() });
    let (one, two) = (rig.client(ONE, boot), rig.client(TWO, boot));
    for (data, n) in (0..500).flat_map(|n| [(&one, n), (&two, n)]) {
        drop(data.write(n * BLOCK, block(n), Durable, Background));
    }
    for _ in 0..10 {
        world.sleep(SECOND / 10).await;
        let beat = world.runtime().timeout(SECOND / 20, rig.control.beat(ONE, Bytes::new())).await;
        assert!(
            beat.expect("a heartbeat waited for data").unwrap().header.stalled_for < SECOND / 10
        );
        world.within(SECOND / 10, one.write(0, block(0), Durable, Redo)).await.unwrap();
        assert!(one.silent_for() < SECOND / 2);
    }
    world.within(SECOND / 5, rig.fence(2, &[ONE])).await.unwrap();
    assert!(world.runtime().timeout(SECOND, one.drain()).await.is_err(), "the queue was shallow");
}

#[test]
fn heartbeats_fences_and_redo_pass_a_deep_queue() {
    simulate(0..5, work_beside_a_queue_five_seconds_deep);
}

#[test]
fn without_their_path_heartbeats_do_not() {
    let failure = catch_bug(Bug("NoHeartbeatLane"), 0..2, work_beside_a_queue_five_seconds_deep);
    assert!(failure.contains("a heartbeat waited"), "{failure}");
}

#[test]
fn a_frozen_device_shows_as_silence_although_its_server_answers() {
    simulate(0..5, |world| async move {
        let (rig, boot) = Rig::open(&world).await;
        let data = rig.client(ONE, boot);
        data.ready().await.unwrap();
        rig.drive.fail(DeviceFailure::Frozen);
        let writing = data.write(0, block(1), Durable, Redo);
        world.sleep(10 * SECOND).await;
        assert!(data.silent_for() > 9 * SECOND);
        assert!(rig.header().await.stalled_for > 9 * SECOND);
        rig.drive.repair();
        world.within(5 * SECOND, writing).await.unwrap();
    });
}

/// The link would take 20 s for them. Some have landed, and none lands on what another path writes afterwards.
#[test]
fn withdrawn_writes_leave_the_link_and_land_on_no_later_one() {
    simulate(0..8, |world| async move {
        world.configure(|settings| settings.buggify = false);
        let (rig, boot) = Rig::open(&world).await;
        let data = rig.client(ONE, boot);
        data.ready().await.unwrap();
        match world.seed() % 2 {
            0 => world.limit_link_speed(&rig.server, 100_000),
            _ => rig.drive.set_speed(DeviceSpeed { service: SECOND / 25, ..Default::default() }),
        }
        (0..500).for_each(|n| drop(data.write(n * BLOCK, block(1), Durable, Background)));
        let wanted = data.write(500 * BLOCK, block(3), Durable, Background);
        world.sleep(SECOND).await;
        world.within(2 * SECOND, data.withdraw_abandoned(Background)).await;
        world.within(SECOND, wanted).await.unwrap();
        world.limit_link_speed(&rig.server, 1 << 40);
        rig.drive.repair();
        let all = Bytes::from(block(2).repeat(250));
        for first in [250, 0] {
            data.write(first * BLOCK, all.clone(), Durable, Redo).await.unwrap();
        }
        world.sleep(30 * SECOND).await;
        for first in [250, 0] {
            assert!(data.read(first * BLOCK, all.len(), Redo).await.unwrap() == all);
        }
        assert_eq!(data.waiting(Background), 0);
    });
}
