//! A fenced member writes nothing, now or ever.

use conclave_disk::Durability::{Durable, Volatile};
use conclave_disk::{Priority, RESERVED_BYTES};
use conclave_runtime::Bug;
use conclave_simulator::{DeviceFailure, DeviceSpeed, catch_bug, simulate};

use super::*;

/// The writer is paused with requests in its queue, on the wire and at the device.
async fn fence_a_paused_writer(world: World) {
    world.configure(|settings| settings.buggify = false);
    let (rig, boot) = Rig::open(&world).await;
    rig.drive
        .set_speed(DeviceSpeed { service: SECOND / 500, latency: Duration::ZERO..SECOND / 10 });
    let node = world.process("node");
    let data = client_on(&node.boot(), ONE, boot);
    data.ready().await.unwrap();
    let write = |n: u64| data.write(n * BLOCK, block(1), Durable, *world.choose(&Priority::ALL));
    let early: Vec<_> = (0..200).map(write).collect();
    world.sleep(world.random_duration(Duration::ZERO..SECOND / 5)).await;
    node.pause();
    let late: Vec<_> = (200..250).map(write).collect();

    rig.fence(2, &[TWO]).await.unwrap();
    let contents = || rig.drive.peek(RESERVED_BYTES, 250 * BLOCK_SIZE);
    let fenced = contents();
    world.sleep(20 * SECOND).await;
    node.resume();
    world.sleep(5 * SECOND).await;
    assert!(contents() == fenced, "a write landed after the fence");

    for (writing, landed) in early.into_iter().zip(fenced.chunks(BLOCK_SIZE)) {
        assert!(writing.await.is_err() || number_in(landed) == 1);
    }
    for writing in late {
        assert_eq!(writing.await, Err(Error::Revoked(ONE)));
    }
    assert_eq!(data.read(0, BLOCK_SIZE, Priority::Read).await, Err(Error::Revoked(ONE)));
    assert!(!rig.control.confirm(ONE).await.unwrap().admitted);
    assert!(rig.control.confirm(TWO).await.unwrap().admitted);
    assert!(rig.header().await.refused_writes > 0);
}

#[test]
fn no_write_lands_after_its_member_is_fenced() {
    simulate(0..30, fence_a_paused_writer);
}

#[test]
fn without_the_fence_one_does() {
    let failure = catch_bug(Bug("SkipFence"), 0..5, fence_a_paused_writer);
    assert!(failure.contains("landed after the fence"), "{failure}");
}

/// No fence waits for a read, so the device may serve one after a successor's write.
#[test]
fn no_read_shows_what_was_written_after_its_members_fence() {
    simulate(0..10, |world| async move {
        world.configure(|settings| settings.buggify = false);
        let (rig, boot) = Rig::open(&world).await;
        let (reader, writer) = (rig.client(ONE, boot), rig.client(TWO, boot));
        reader.write(0, block(1), Durable, Priority::Redo).await.unwrap();
        writer.ready().await.unwrap();
        let speed = |latency| DeviceSpeed { service: Duration::ZERO, latency };
        rig.drive.set_speed(speed(SECOND / 2..SECOND));
        let reading = reader.read(0, BLOCK_SIZE, Priority::Read);
        world.sleep(SECOND / 10).await;
        rig.drive.set_speed(speed(Duration::ZERO..SECOND / 1000));
        rig.fence(2, &[TWO]).await.unwrap();
        writer.write(0, block(2), Durable, Priority::Redo).await.unwrap();
        assert_eq!(reading.await.map(|it| number_in(&it)), Err(Error::Revoked(ONE)));
    });
}

#[test]
fn records_only_move_forwards_even_across_a_power_cut() {
    simulate(0..10, |world| async move {
        let (rig, _) = Rig::open(&world).await;
        rig.fence(3, &[TWO]).await.unwrap();
        let header = rig.power_cycle().await;
        assert_eq!((header.epoch, header.stamp.epoch), (Some(Epoch(3)), Epoch(3)));

        assert_eq!(rig.fence(2, &[ONE, TWO]).await, Err(Error::Superseded { epoch: Epoch(3) }));
        assert_eq!(rig.fence(3, &[]).await, Err(Error::Conflict { epoch: Epoch(3) }));
        assert_eq!(rig.fence(4, &[ONE, TWO]).await, Err(Error::Resurrection(ONE)));
        assert!(!rig.header().await.open);
        rig.fence(3, &[TWO]).await.unwrap();
        let boot = rig.fence(4, &[member(1, 2), TWO]).await.unwrap().boot;

        let write = async |member| {
            rig.client(member, boot).write(0, block(1), Durable, Priority::Redo).await
        };
        assert_eq!(write(ONE).await, Err(Error::Revoked(ONE)));
        assert_eq!(write(member(1, 2)).await, Ok(()));
    });
}

#[test]
fn an_acknowledged_fence_survives_a_torn_successor_or_a_damaged_copy() {
    simulate(0..60, |world| async move {
        let (rig, boot) = Rig::open(&world).await;
        let large = |epoch: u64| FenceRecord {
            payload: vec![epoch as u8; 10 * BLOCK_SIZE].into(),
            ..record(epoch, &[TWO])
        };
        rig.control.fence(boot, large(2), true).await.unwrap();
        if world.chance(0.7) {
            drop(rig.control.fence(boot, large(3), true));
            world.sleep(world.random_duration(Duration::ZERO..SECOND / 300)).await;
        } else {
            rig.drive.corrupt(*world.choose(&[0, 256 << 10]));
        }
        rig.power_cycle().await;
        let found = rig.control.survey().await.unwrap().record.unwrap();
        assert!(found == large(2) || found == large(3));

        // The restart made both copies whole again, so either may now be lost.
        rig.drive.corrupt(*world.choose(&[0, 256 << 10]));
        rig.power_cycle().await;
        assert_eq!(rig.control.survey().await.unwrap().record, Some(found));
    });
}

/// A power cut leaves any sectors of the copy that is being written. The other is old, or new already.
#[test]
fn votes_and_fences_survive_sectors_that_tear() {
    const COPY: usize = 256 << 10;
    simulate(0..48, |world| async move {
        let (rig, boot) = Rig::open(&world).await;
        let bytes = |byte| Bytes::from(vec![byte; world.random_in(600..6000) as usize]);
        let fence = |epoch| FenceRecord { payload: bytes(epoch as u8), ..record(epoch, &[TWO]) };
        let ballot = |round| conclave_disk::Ballot { epoch: Epoch(3), round, proposer: 1 };
        let look = async || {
            let survey = rig.control.survey().await.unwrap();
            ((survey.record, survey.register), rig.drive.peek(0, 8 * BLOCK_SIZE))
        };
        rig.control.fence(boot, fence(2), true).await.unwrap();
        assert!(rig.control.accept(boot, ballot(1), bytes(4)).await.unwrap().granted);
        let (before, old) = look().await;
        match world.seed() % 2 {
            0 => drop(rig.control.fence(boot, fence(3), true).await.unwrap()),
            _ => drop(rig.control.accept(boot, ballot(2), bytes(5)).await.unwrap()),
        }
        let (after, new) = look().await;
        rig.server.cut_power();

        let (torn, was_first) = (*world.choose(&[0, COPY]), world.seed() % 4 < 2);
        rig.drive.poke((COPY - torn) as u64, if was_first { &old } else { &new });
        for at in (0..old.len()).step_by(512).filter(|_| world.chance(0.5)) {
            rig.drive.poke((torn + at) as u64, &old[at..at + 512]);
        }
        rig.power_cycle().await;
        let (found, _) = look().await;
        assert!(before != after && (found == after || was_first && found == before));
        rig.fence(4, &[TWO]).await.unwrap();
    });
}

/// Whoever tidies up after a member takes what every copy shows for durable.
#[test]
fn what_a_fenced_member_left_readable_survives_a_power_cut() {
    simulate(0..24, |world| async move {
        let (rig, boot) = Rig::open(&world).await;
        let (data, blocks) = (rig.client(ONE, boot), Bytes::from(block(1).repeat(16)));
        data.ready().await.unwrap();
        let failures = [None, Some(DeviceFailure::Writes), Some(DeviceFailure::Full)];
        let failure = failures[world.seed() as usize % failures.len()];
        failure.inspect(|&failure| rig.drive.fail(failure));
        let durability = if failure.is_some() { Durable } else { Volatile };
        let written = data.write(0, blocks, durability, Priority::Redo).await;
        assert_eq!(written.is_err(), failure.is_some());
        rig.drive.repair();

        rig.fence(2, &[TWO]).await.unwrap();
        let contents = || rig.drive.peek(RESERVED_BYTES, 16 * BLOCK_SIZE);
        let shown = contents();
        rig.power_cycle().await;
        assert!(contents() == shown, "blocks that could be read after the fence have vanished");
    });
}
