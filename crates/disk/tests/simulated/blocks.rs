//! Reading, writing and zeroing, across restarts and reconnections.

use conclave_disk::Durability::{Durable, Volatile};
use conclave_disk::Priority::{Background, Read, Redo};
use conclave_disk::{Priority, RESERVED_BYTES, TRANSFER_MAX};
use conclave_simulator::{BlocksWritten, DeviceSpeed, simulate};
use futures::future::try_join_all;

use super::*;

#[test]
fn blocks_read_back_as_written_or_zeroed() {
    simulate(0..10, |world| async move {
        let (rig, boot) = Rig::open(&world).await;
        let (one, two) = (rig.client(ONE, boot), rig.client(TWO, boot));
        let writes = (0..200).map(|n| one.write(n * BLOCK, block(n + 1), Volatile, Background));
        try_join_all(writes).await.unwrap();
        one.write(CAPACITY - BLOCK, block(7), Durable, Redo).await.unwrap();
        two.zero(100 * BLOCK, CAPACITY - 101 * BLOCK, Background).await.unwrap();

        let data = two.read(0, TRANSFER_MAX, Read).await.unwrap();
        let numbers: Vec<u64> = data.chunks(BLOCK_SIZE).map(number_in).collect();
        assert_eq!(numbers, (1..=100).chain([0; 156]).collect::<Vec<_>>());
        assert_eq!(two.read(CAPACITY - BLOCK, BLOCK_SIZE, Read).await, Ok(block(7)));
        assert_eq!(two.holds_data(99 * BLOCK, 2 * BLOCK, Read).await, Ok(true));
    });
}

#[test]
fn durable_and_flushed_writes_survive_a_power_cut() {
    simulate(0..30, |world| async move {
        let (rig, boot) = Rig::open(&world).await;
        let data = rig.client(ONE, boot);
        data.write(0, block(1), Volatile, Background).await.unwrap();
        data.write(2 * BLOCK, block(3), Volatile, Background).await.unwrap();
        data.flush(Background).await.unwrap();
        data.write(BLOCK, block(2), Durable, Redo).await.unwrap();
        data.zero(2 * BLOCK, BLOCK, Background).await.unwrap();
        rig.power_cycle().await;

        let boot = rig.fence(1, &[ONE, TWO]).await.unwrap().boot;
        let data = rig.client(ONE, boot).read(0, 3 * BLOCK_SIZE, Read).await.unwrap();
        assert_eq!(data.chunks(BLOCK_SIZE).map(number_in).collect::<Vec<_>>(), [1, 2, 0]);
    });
}

#[test]
fn a_restarted_disk_is_closed_and_ends_the_clients_of_its_last_boot() {
    simulate(0..10, |world| async move {
        let (rig, boot) = Rig::open(&world).await;
        let old = rig.client(ONE, boot);
        old.write(0, block(1), Volatile, Background).await.unwrap();
        let header = rig.power_cycle().await;
        assert!(!header.open && header.boot != boot);
        assert_eq!(old.flush(Background).await, Err(Error::Rebooted));
        assert_eq!(rig.control.fence(boot, record(2, &[ONE]), true).await, Err(Error::Rebooted));

        let new = rig.client(ONE, header.boot);
        let mut reading = new.read(0, BLOCK_SIZE, Read);
        assert!(world.runtime().timeout(SECOND, &mut reading).await.is_err());
        rig.fence(1, &[ONE, TWO]).await.unwrap();
        world.within(SECOND, reading).await.unwrap();
    });
}

/// Writes rising numbers to one block, each after the last has ended one way or another, while
/// connections break and clients are replaced. An abandoned copy must never land on a later one.
#[test]
fn a_write_is_never_overtaken_by_one_from_an_earlier_session() {
    let coverage = simulate(0..40, |world| async move {
        let (rig, boot) = Rig::open(&world).await;
        rig.drive
            .set_speed(DeviceSpeed { latency: Duration::ZERO..SECOND / 5, ..Default::default() });
        let mut newest = 0;
        world.observe(move |_, write: &BlocksWritten| {
            if write.offset == RESERVED_BYTES {
                assert!(number_in(&write.data) >= newest, "an old write landed on a newer one");
                newest = number_in(&write.data);
            }
        });
        let node = world.process("node");
        let runtime = node.boot();
        let mut data = client_on(&runtime, ONE, boot);
        for number in 1..40 {
            let writing = data.write(0, block(number), Durable, *world.choose(&Priority::ALL));
            world.sleep(world.random_duration(Duration::ZERO..SECOND / 20)).await;
            if world.chance(0.3) {
                data.close();
                data = client_on(&runtime, ONE, boot);
                continue;
            }
            world.break_connections(&node, &rig.server);
            world.within(10 * SECOND, writing).await.unwrap();
        }
        world.sleep(SECOND).await;
    });
    coverage.assert_reached(&["disk: waited for the writes of a fenced or replaced session"]);
}

#[test]
fn draining_waits_for_abandoned_requests_and_closing_fails_them() {
    simulate(0..10, |world| async move {
        let (rig, boot) = Rig::open(&world).await;
        let data = rig.client(ONE, boot);
        drop(data.write(0, block(1), Durable, Background));
        data.drain().await;
        assert_eq!(rig.drive.peek(RESERVED_BYTES, BLOCK_SIZE), block(1));

        rig.server.pause();
        let writing = data.write(0, block(2), Durable, Redo);
        world.sleep(2 * SECOND).await;
        assert!(data.silent_for() >= 2 * SECOND);
        data.close();
        assert_eq!(writing.await, Err(Error::ClientClosed));
        assert_eq!(data.flush(Read).await, Err(Error::ClientClosed));
        world.within(SECOND, data.drain()).await;
    });
}
