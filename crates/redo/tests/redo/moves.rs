//! Seats that move at the worst moment, and who may put a vote disk out.

use conclave_cluster::Published;
use conclave_cluster::testing::{PATIENCE, Shape};
use conclave_simulator::{Lane, Outcome, simulate};
use conclave_types::DiskId;

use crate::scene::Scene;
use crate::{SECOND, commit, ring_of, start_as};

/// The new seat is blank, and no block of the log knows of it.
#[test]
fn a_writer_that_dies_as_a_seat_moves_needs_no_operator() {
    for (seats, groups) in [(3, 3), (5, 3), (5, 4), (5, 5)] {
        simulate(0..seats.into(), |world| async move {
            let mut scene = Scene::with(&world, seats, groups, 1 << 20).await;
            let mut writer = Some(scene.cluster.node(2));
            world.observe(move |_, Published { view, .. }| {
                if view.has_online_seat(DiskId(11)) {
                    writer.take().inspect(|writer| writer.cut_power());
                }
            });
            scene.move_seat(1 + world.seed() as u16 % seats, 11).await;
            assert!(!scene.cluster.node(2).is_alive());
            scene.expect(Outcome::Whole).await;
        });
    }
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
                    world.delay_lane(&node, &disk, Lane::DiskData, delay..delay * 21 / 20)
                }
                None => world.cut_lane(&node, &disk, Lane::DiskData),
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
