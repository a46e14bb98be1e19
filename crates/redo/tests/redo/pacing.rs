//! How many writes a log makes, and what its commits wait for.

use std::time::Duration;

use conclave_redo::Redo;
use conclave_simulator::{DeviceSpeed, LinkQuality, World, simulate};
use futures::future::join_all;

use crate::commit;
use crate::scene::Scene;

const MILLISECOND: Duration = Duration::from_millis(1);
const MOMENT: Duration = Duration::from_micros(1);

async fn writer_behind(world: &World, round_trip: Duration, service: Duration) -> Redo {
    world.configure(|settings| settings.buggify = false);
    let scene = Scene::with(world, 5, u16::MAX, 32 << 20).await;
    for disk in 1..=5 {
        let (cluster, delay) = (&scene.cluster, round_trip / 2..round_trip / 2 + MOMENT);
        for (from, to) in
            [(cluster.node(2), cluster.disk(disk)), (cluster.disk(disk), cluster.node(2))]
        {
            world.set_link_quality(&from, &to, LinkQuality { delay: delay.clone(), loss: 0.0 });
        }
        cluster.drive(disk).set_speed(DeviceSpeed { service, latency: Duration::ZERO..MOMENT });
    }
    scene.writer().await
}

/// The median wait of 2,000 commits in a second, and how many writes they took.
async fn steady_load(world: &World, redo: &Redo) -> (Duration, u64) {
    let before = redo.usage().writes;
    let pay = |number| async move {
        world.sleep(MILLISECOND / 2 * number).await;
        let start = world.elapsed();
        commit(redo, &[7; 280]).await.unwrap();
        world.elapsed() - start
    };
    let mut waits = join_all((0..2000).map(pay)).await;
    waits.sort_unstable();
    println!("{:?}, {}", waits[1000], redo.usage().writes - before);
    (waits[1000], redo.usage().writes - before)
}

#[test]
fn a_commit_takes_a_round_trip_and_a_write() {
    simulate(0..2, |world| async move {
        let redo = writer_behind(&world, 3 * MILLISECOND, MILLISECOND / 2).await;
        let (wait, _) = steady_load(&world, &redo).await;
        assert!(wait < 5 * MILLISECOND, "it took {wait:?}");
    });
}

#[test]
fn commits_are_grouped_and_not_queued_for_a_device_that_takes_few_writes() {
    simulate(0..2, |world| async move {
        let service = MILLISECOND * [11, 20][world.seed() as usize % 2] / 10;
        let redo = writer_behind(&world, 3 * MILLISECOND, service).await;
        let (wait, _) = steady_load(&world, &redo).await;
        assert!(wait < 3 * MILLISECOND + 4 * service, "it took {wait:?}");
    });
}

#[test]
fn busy_logs_share_the_writes_of_a_device() {
    simulate(0..6, |world| async move {
        let redo = writer_behind(&world, MILLISECOND / 5, 10 * MOMENT).await;
        assert!(steady_load(&world, &redo).await.1 > 450);
        redo.set_busy_logs(64);
        assert!(steady_load(&world, &redo).await.1 <= 20_000 / 64 + 1);
    });
}

#[test]
fn a_commit_may_wait_only_for_the_write_in_flight() {
    simulate(0..2, |world| async move {
        let redo = &writer_behind(&world, 2 * MILLISECOND, 10 * MOMENT).await;
        // Writes are now 50 ms apart.
        redo.set_busy_logs(1000);
        let (world, before) = (&world, redo.usage().writes);
        let pay = |number| async move {
            world.sleep(MILLISECOND / 10 * number).await;
            let position = redo.append(redo.reserve(280).await.unwrap(), &[7; 280]);
            redo.write_when_idle(position);
            world.within(15 * MILLISECOND, redo.durable(position)).await.unwrap();
        };
        join_all((0..1000).map(pay)).await;
        assert!(redo.usage().writes - before <= 52, "those who come meanwhile share a write");
    });
}
