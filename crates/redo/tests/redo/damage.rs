//! Blocks that rot, or go back in time, after they were acknowledged.

use conclave_redo::{Error, Lsn, Settings};
use conclave_runtime::Watched;
use conclave_simulator::{DeviceFailure, DeviceSpeed, Drive, Probe, simulate};
use conclave_types::{BLOCK_SIZE, NodeId};

use crate::{Cluster, SECOND, commit, read_all, restart, start};

const RECORDS: usize = 40;

/// For tests that count and damage every copy of a block, which must then have none in a hedge log.
pub fn ring_of(capacity_bytes: u64) -> Settings {
    Settings { hedged_writes: false, ..crate::ring_of(capacity_bytes) }
}

/// Commits records on node 2, each in a block of its own.
pub async fn fill(cluster: &Cluster) -> Vec<(Lsn, Vec<u8>)> {
    let redo = cluster.next_life(2).await.layers.redo;
    let mut written = Vec::new();
    for number in 0..RECORDS {
        let record = format!("record number {number:03}").into_bytes();
        written.push((commit(&redo, &record).await.unwrap(), record));
    }
    written
}

/// The blocks that hold a record.
pub fn copies_of(cluster: &Cluster, record: &[u8]) -> Vec<(Drive, u64)> {
    let mut copies = Vec::new();
    for drive in (1..=cluster.shape.disks).map(|disk| cluster.drive(disk)) {
        let holds_it = |&offset: &u64| {
            drive.peek(offset, 64).windows(record.len()).any(|bytes| bytes == record)
        };
        copies.extend(
            drive.used_blocks().into_iter().filter(holds_it).map(|offset| (drive.clone(), offset)),
        );
    }
    copies
}

pub fn both_copies_of(cluster: &Cluster, record: &[u8]) -> Vec<(Drive, u64)> {
    let copies = copies_of(cluster, record);
    assert_eq!(copies.len(), 2);
    copies
}

#[test]
fn one_sound_copy_of_each_block_is_enough() {
    let coverage = simulate(0..8, |world| async move {
        let cluster = start(&world, 2, 2, ring_of(1 << 20)).await;
        let written = fill(&cluster).await;
        for (_, record) in &written {
            let copies = both_copies_of(&cluster, record);
            let (drive, offset) = world.choose(&copies);
            if world.chance(0.5) {
                drive.corrupt(*offset)
            } else {
                drive.poke(*offset, &[0; BLOCK_SIZE])
            }
        }
        let redo = restart(&cluster, 2).await.layers.redo;
        let span = redo.sealed_logs().await.unwrap()[0];
        assert!(read_all(&redo, span, 4 * BLOCK_SIZE).await.unwrap() == written);
    });
    coverage.assert_reached(&["redo: a reader turns to the other copies"]);
}

#[test]
fn a_block_lost_on_every_copy_is_an_error_and_not_a_shorter_log() {
    simulate(0..RECORDS as u64 - 1, |world| async move {
        let cluster = start(&world, 2, 2, ring_of(1 << 20)).await;
        let written = fill(&cluster).await;
        // The loss of the very last block cannot be told from its never having been written.
        let (_, victim) = &written[world.seed() as usize % (RECORDS - 1)];
        both_copies_of(&cluster, victim).iter().for_each(|(drive, offset)| drive.corrupt(*offset));
        cluster.node(2).kill();
        cluster.members([1]).await;
        let redo = cluster.next_life(1).await.layers.redo;
        let recovery = async { read_all(&redo, redo.sealed_logs().await?[0], BLOCK_SIZE).await };
        assert!(matches!(recovery.await, Err(Error::Corrupt { .. })));
    });
}

#[test]
fn a_disk_rolled_back_while_everything_was_down_loses_nothing() {
    simulate(0..8, |world| async move {
        let cluster = start(&world, 2, 3, crate::ring_of(1 << 20)).await;
        let drive = cluster.drive(1 + world.seed() as u16 % 3);
        let before = drive.snapshot();
        let written = fill(&cluster).await;
        cluster.nodes().iter().chain(&cluster.disks()).for_each(|process| process.cut_power());
        drive.restore(before);
        world.heal_and_demand(60 * SECOND, cluster.whole()).await;

        let redo = cluster.next_life(1).await.layers.redo;
        let span = redo
            .sealed_logs()
            .await
            .unwrap()
            .into_iter()
            .find(|span| span.member.node.0 == 2)
            .unwrap();
        assert!(read_all(&redo, span, 4 * BLOCK_SIZE).await.unwrap() == written);
    });
}

#[test]
fn blocks_beyond_a_torn_write_never_come_back() {
    let coverage = simulate(0..8, |world| async move {
        let cluster = start(&world, 2, 2, ring_of(1 << 20)).await;
        let written = fill(&cluster).await;
        // One write of five blocks, of which the third reaches neither disk.
        let old = cluster.next_life(2).await.layers.redo;
        let unwritten = both_copies_of(&cluster, &written[RECORDS - 1].1).remove(0);
        let unwritten = unwritten.0.peek(unwritten.1 + BLOCK_SIZE as u64, BLOCK_SIZE);
        let padded =
            |number: u8| [format!("torn record {number}").into_bytes(), vec![0; 4047]].concat();
        let ends: Vec<_> = (0..5)
            .map(|number| old.append(old.try_reserve(4060).unwrap(), &padded(number)))
            .collect();
        old.durable(old.end()).await.unwrap();
        for (drive, offset) in both_copies_of(&cluster, b"torn record 2") {
            drive.poke(offset, &unwritten);
        }

        // The next life fills the hole, right in front of the two blocks that did land.
        let new = restart(&cluster, 2).await.layers.redo;
        let filler = commit(&new, &padded(9)).await.unwrap();
        assert_eq!(filler, ends[2]);
        let redo = restart(&cluster, 2).await.layers.redo;
        let [first, second] = redo.sealed_logs().await.unwrap()[..] else {
            panic!("two lives have ended")
        };
        let kept = [written, vec![(ends[0], padded(0)), (ends[1], padded(1))]].concat();
        assert!(read_all(&redo, first, BLOCK_SIZE).await.unwrap() == kept);
        assert!(read_all(&redo, second, BLOCK_SIZE).await.unwrap() == [(filler, padded(9))]);
    });
    coverage.assert_reached(&["redo: sealing drops blocks beyond a hole"]);
}

#[test]
fn even_the_last_block_is_missed_if_every_copy_of_it_has_rotted() {
    simulate(0..8, |world| async move {
        let cluster = start(&world, 2, 2, ring_of(1 << 20)).await;
        let (_, victim) = fill(&cluster).await.pop().unwrap();
        for (drive, offset) in both_copies_of(&cluster, &victim) {
            match world.seed() % 2 {
                0 => drive.corrupt(offset),
                _ => drive.poke(offset, &world.random_in(1..u64::MAX).to_le_bytes().repeat(512)),
            }
        }
        cluster.node(2).kill();
        cluster.members([1]).await;
        let redo = cluster.next_life(1).await.layers.redo;
        assert!(matches!(redo.sealed_logs().await, Err(Error::Corrupt { .. })));
    });
}

#[test]
fn rot_of_one_copy_just_beyond_the_end_of_a_log_is_no_error() {
    simulate(0..4, |world| async move {
        let cluster = start(&world, 2, 2, ring_of(1 << 20)).await;
        let written = fill(&cluster).await;
        let copies = both_copies_of(&cluster, &written[RECORDS - 1].1);
        let (drive, offset) = &copies[world.seed() as usize % 2];
        drive.poke(offset + BLOCK_SIZE as u64, &[0xa5; BLOCK_SIZE]);
        let redo = restart(&cluster, 2).await.layers.redo;
        let span = redo.sealed_logs().await.unwrap()[0];
        assert!(read_all(&redo, span, 4 * BLOCK_SIZE).await.unwrap() == written);
    });
}

#[test]
fn a_log_whose_last_blocks_have_turned_to_zeros_is_an_error_and_not_a_shorter_log() {
    simulate(0..8, |world| async move {
        // The smaller ring is in its second lap.
        let size = [1 << 20, 56 * BLOCK_SIZE as u64][world.seed() as usize % 2];
        let cluster = start(&world, 2, 2, ring_of(size)).await;
        let redo = cluster.next_life(2).await.layers.redo;
        for _ in 0..30 {
            redo.cut(commit(&redo, b"earlier").await.unwrap()).await.unwrap();
        }
        let written = fill(&cluster).await;
        for (_, record) in &written[RECORDS - [1, 2, 9, RECORDS][world.seed() as usize / 2 % 4]..] {
            for (drive, offset) in both_copies_of(&cluster, record) {
                drive.poke(offset, &[0; BLOCK_SIZE]);
            }
        }
        cluster.node(2).kill();
        cluster.members([1]).await;
        let redo = cluster.next_life(1).await.layers.redo;
        assert!(matches!(redo.sealed_logs().await, Err(Error::Corrupt { .. })));
    });
}

#[test]
fn a_directory_that_has_turned_to_zeros_is_an_error_and_not_an_empty_ring() {
    simulate(0..4, |world| async move {
        let cluster = start(&world, 2, 2, ring_of(1 << 20)).await;
        let written = fill(&cluster).await;
        cluster.nodes().iter().for_each(|node| node.kill());
        for (drive, offset) in both_copies_of(&cluster, &written[0].1) {
            // With three, nothing of the ring's start is left.
            let blocks = [1, 3][world.seed() as usize / 2 % 2];
            drive.poke(offset - 2 * BLOCK_SIZE as u64, &vec![0; blocks * BLOCK_SIZE]);
        }
        cluster.node(1).restart();
        let redo = cluster.next_life(1).await.layers.redo;
        assert!(matches!(redo.sealed_logs().await, Err(Error::Corrupt { .. })));
    });
}

#[test]
fn mending_the_place_that_the_log_writes_next_does_not_overwrite_a_commit() {
    simulate(0..8, |world| async move {
        let cluster = start(&world, 2, 2, ring_of(1 << 20)).await;
        let (redo, is_mending) = (cluster.next_life(2).await.layers.redo, Watched::new(false));
        commit(&redo, b"the first record").await.unwrap();
        world.sleep(SECOND).await;
        let copies = both_copies_of(&cluster, b"the first record");
        copies[0].0.corrupt(copies[0].1 + BLOCK_SIZE as u64);
        // Writes that are under way together then land in any order.
        let speed = || DeviceSpeed { latency: SECOND / 1000..SECOND / 20, ..Default::default() };
        copies.iter().for_each(|(drive, _)| drive.set_speed(speed()));
        let flag = is_mending.clone();
        world.observe(move |_, Probe(name)| {
            if *name == "redo: damaged copies are mended" {
                flag.set(true);
            }
        });
        let race = async {
            is_mending.wait_until(|&it| it).await;
            commit(&redo, b"the second record").await.unwrap();
        };
        let (flaws, ()) = tokio::join!(biased; redo.check(NodeId(2), 0..1 << 20, true), race);
        assert_eq!(flaws.unwrap().damaged, 1);
        both_copies_of(&cluster, b"the second record");
    });
}

/// A write that fails on every disk may yet be readable on all of them, from their caches.
#[test]
fn a_block_that_was_sealed_after_its_write_failed_survives_a_power_cut() {
    simulate(0..40, |world| async move {
        let cluster = start(&world, 2, 2, ring_of(1 << 20)).await;
        let written = fill(&cluster).await;
        let life = cluster.next_life(2).await;
        let drives = [cluster.drive(1), cluster.drive(2)];
        drives.iter().for_each(|drive| drive.fail(DeviceFailure::Writes));
        let redo = &life.layers.redo;
        redo.append(redo.reserve(5).await.unwrap(), b"doubt");
        world.sleep(SECOND).await;
        cluster.node(2).kill();
        drives.iter().for_each(Drive::repair);

        let sealed = async || loop {
            let redo = cluster.next_life(1).await.layers.redo;
            let logs = redo.sealed_logs().await.unwrap_or_default();
            if let Some(&span) = logs.iter().find(|it| it.member == life.membership.me()) {
                return read_all(&redo, span, 1 << 20).await.unwrap();
            }
            world.sleep(SECOND / 10).await;
        };
        let before = world.within(60 * SECOND, sealed()).await;
        assert!(before.starts_with(&written));
        cluster.node(1).cut_power();
        cluster.disks().iter().for_each(|disk| disk.cut_power());
        (1..=2).for_each(|disk| cluster.start_disk(disk));
        cluster.start_node(1);
        assert_eq!(world.within(60 * SECOND, sealed()).await, before);
    });
}
