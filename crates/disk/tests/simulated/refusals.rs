//! Bad requests, bad devices and strangers get a clear error, and harm nothing.

use conclave_disk::Durability::Durable;
use conclave_disk::Priority::{Read, Redo};
use conclave_disk::{RECORD_BYTES_MAX, SLOT_BYTES_MAX, TRANSFER_MAX};
use conclave_simulator::{DeviceFailure, simulate};
use conclave_transport::{Purpose, append_frame};
use tokio::io::AsyncWriteExt;

use super::*;

#[test]
fn bad_requests_are_refused_and_the_session_goes_on() {
    simulate(0..3, |world| async move {
        let (rig, boot) = Rig::open(&world).await;
        let (data, before) = (rig.client(ONE, boot), rig.drive.used_blocks());
        for offset in [1, CAPACITY, u64::MAX - BLOCK + 1] {
            let refusal = Err(Error::OutOfRange { offset, length: BLOCK, capacity: CAPACITY });
            assert_eq!(data.write(offset, block(1), Durable, Redo).await, refusal);
            assert_eq!(data.zero(offset, BLOCK, Redo).await, refusal);
            assert_eq!(data.read(offset, BLOCK_SIZE, Read).await.map(drop), refusal);
        }
        let huge = |limit: usize| Bytes::from(vec![1; limit + BLOCK_SIZE]);
        let oversized = FenceRecord { payload: huge(RECORD_BYTES_MAX), ..record(2, &[]) };
        for refused in [
            data.read(0, 2 * TRANSFER_MAX, Read).await.map(drop),
            data.write(0, huge(TRANSFER_MAX), Durable, Redo).await,
            rig.control.beat(ONE, huge(SLOT_BYTES_MAX)).await.map(drop),
            rig.control.fence(boot, oversized, true).await.map(drop),
            rig.fence(2, &[ONE, member(1, 2)]).await.map(drop),
            rig.fence(2, &[member(1, u64::MAX)]).await.map(drop),
        ] {
            assert!(matches!(refused, Err(Error::Invalid(_))), "{refused:?}");
        }
        assert_eq!(rig.drive.used_blocks(), before);
        data.write(0, block(1), Durable, Redo).await.unwrap();
    });
}

#[test]
fn garbage_harms_nothing_before_or_after_the_handshake() {
    simulate(0..20, |world| async move {
        let (rig, boot) = Rig::open(&world).await;
        let runtime = world.runtime();
        let noise = |length| (0..length).map(|_| world.random_in(0..6) as u8).collect::<Vec<_>>();
        let mut stranger = runtime.connect(ADDRESS).await.unwrap();
        stranger.write_all(&noise(100)).await.unwrap();
        for purpose in [Purpose::DiskControl, Purpose::DiskData].repeat(20) {
            let connection =
                conclave_transport::connect(&runtime, &credentials(), ADDRESS, purpose).await;
            let mut frames = Vec::new();
            for _ in 0..5 {
                append_frame(&mut frames, |frame| frame.extend(noise(world.random_in(1..8))));
            }
            frames.extend([0xff; 8]);
            connection.unwrap().writer.write_frames(&frames).await.unwrap();
        }
        assert_eq!(rig.header().await.epoch, Some(Epoch(1)));
        rig.client(ONE, boot).write(0, block(1), Durable, Redo).await.unwrap();
    });
}

#[test]
fn a_client_that_expects_another_disk_is_told_so() {
    simulate(0..2, |world| async move {
        let (_rig, boot) = Rig::open(&world).await;
        let (runtime, settings) = (world.runtime(), Settings::default());
        let other = Endpoint { disk: DiskId(2), ..endpoint() };
        let wrong = Err(Error::WrongDisk { expected: DiskId(2), found: DiskId(1) });
        let control = ControlClient::new(&runtime, &credentials(), other.clone(), &settings);
        assert_eq!(control.fence(boot, record(2, &[]), true).await.map(drop), wrong);
        let data = DataClient::new(&runtime, &credentials(), other, ONE, boot, &settings);
        assert_eq!(data.write(0, block(1), Durable, Redo).await, wrong);
    });
}

#[test]
fn a_device_that_is_not_this_disk_is_left_untouched() {
    simulate(0..2, |world| async move {
        let (rig, _) = Rig::open(&world).await;
        rig.server.kill();
        let refusal = async |cluster, disk| {
            let (before, process) = (rig.drive.peek(0, 1 << 20), world.process("other"));
            let (runtime, credentials) =
                (process.boot(), Credentials::new(ClusterId(cluster), [1; 32]));
            let refusal = start_as(&runtime, &credentials, DiskId(disk)).await.err().unwrap();
            process.kill();
            assert!(rig.drive.peek(0, 1 << 20) == before);
            refusal
        };
        assert!(matches!(refusal(2, 1).await, StartError::OtherCluster));
        assert!(matches!(refusal(1, 2).await, StartError::OtherDisk { .. }));
        rig.drive.poke(20, b"damage");
        rig.drive.poke((256 << 10) + 20, b"damage");
        assert!(matches!(refusal(1, 1).await, StartError::Damaged));
        rig.drive.wipe();
        rig.drive.poke(1024, b"someone's file system");
        assert!(matches!(refusal(1, 1).await, StartError::NotBlank));
    });
}

#[test]
fn a_device_error_ends_the_boot_only_if_writes_may_be_lost() {
    simulate(0..10, |world| async move {
        let (rig, boot) = Rig::open(&world).await;
        let data = rig.client(ONE, boot);
        rig.drive.fail(DeviceFailure::Full);
        assert_eq!(data.write(0, block(1), Durable, Redo).await, Err(Error::Full));
        rig.drive.fail(DeviceFailure::Reads);
        assert!(matches!(data.read(0, BLOCK_SIZE, Read).await, Err(Error::Device(_))));
        assert_eq!(rig.header().await.boot, boot);

        rig.drive.fail(DeviceFailure::Writes);
        assert!(matches!(data.flush(Redo).await, Err(Error::Device(_) | Error::Rebooted)));
        assert!(matches!(rig.fence(2, &[ONE]).await, Err(Error::Device(_))));
        rig.drive.repair();
        assert_eq!(data.flush(Redo).await, Err(Error::Rebooted));
        let header = rig.header().await;
        assert!(!header.open && header.boot != boot && header.epoch == Some(Epoch(1)));
        assert!(rig.fence(2, &[ONE]).await.unwrap().open);
    });
}

#[test]
fn contents_that_are_replaced_at_any_moment_never_get_a_current_header() {
    simulate(0..60, |world| async move {
        let (rig, boot) = Rig::open(&world).await;
        let stamp = |count| conclave_disk::Stamp { epoch: Epoch(1), count };
        let old = if world.chance(0.5) { rig.drive.snapshot() } else { Default::default() };
        rig.control.raise_stamps(boot, stamp(1), stamp(0)).await.unwrap();
        let keep_storing = async {
            let mut count = 2;
            while rig.control.raise_stamps(boot, stamp(count), stamp(0)).await.is_ok() {
                count += 1;
            }
        };
        let replace = async {
            world.sleep(world.random_duration(Duration::ZERO..SECOND / 50)).await;
            rig.drive.restore(old);
        };
        world.within(SECOND, async { tokio::join!(keep_storing, replace) }).await;
        assert!(!rig.header().await.open);
        rig.server.restart();
        assert!(rig.header().await.stamp < stamp(1));
    });
}

#[test]
fn one_blank_copy_of_the_header_is_repaired_while_the_disk_serves() {
    simulate(0..4, |world| async move {
        let (rig, boot) = Rig::open(&world).await;
        rig.drive.poke(world.seed() % 2 * (256 << 10), &[0; BLOCK_SIZE]);
        world.sleep(SECOND).await;
        assert_eq!(rig.fence(2, &[ONE]).await.unwrap().boot, boot);
        assert_eq!(rig.drive.peek(0, BLOCK_SIZE), rig.drive.peek(256 << 10, BLOCK_SIZE));
    });
}

/// Seed 147699 of the whole stack: one flipped bit made a copy of the header look older.
#[test]
fn flipped_bits_in_the_header_or_the_pulse_are_not_taken_for_a_swap() {
    const SEQUENCE_AT: u64 = 16;
    simulate(0..60, |world| async move {
        let (rig, boot) = Rig::open(&world).await;
        let stamp = |count| conclave_disk::Stamp { epoch: Epoch(1), count };
        world.sleep(SECOND).await;
        let keep_storing = async {
            for count in 1..20 {
                rig.control.raise_stamps(boot, stamp(count), stamp(0)).await.unwrap();
            }
        };
        let damage = async {
            world.sleep(world.random_duration(Duration::ZERO..SECOND / 50)).await;
            let (headers, pulse) = ([0, 256 << 10], [512 << 10, 516 << 10]);
            for block in *world.choose(&[&headers[..1], &headers[1..], &headers, &pulse]) {
                let byte = rig.drive.peek(block + SEQUENCE_AT, 1)[0];
                rig.drive.poke(block + SEQUENCE_AT, &[byte & byte.wrapping_sub(1)]);
            }
        };
        tokio::join!(biased; keep_storing, damage);
        world.sleep(SECOND).await;
        let header = rig.fence(2, &[ONE]).await.unwrap();
        assert!(header.open && header.boot == boot);
        assert_eq!(rig.drive.peek(0, BLOCK_SIZE), rig.drive.peek(256 << 10, BLOCK_SIZE));
    });
}
