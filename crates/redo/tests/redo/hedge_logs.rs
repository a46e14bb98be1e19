//! Writing round disks that are late.

use conclave_runtime::Watched;
use conclave_simulator::{Probe, World, simulate};
use conclave_types::{BLOCK_SIZE, DiskId, NodeId};

use crate::damage::copies_of;
use crate::{Cluster, Layers, Life, SECOND, commit, read_all, ring_of, start};

/// Enough for a hedge log to share no disk with the start of the ring.
const DISKS: u16 = 24;

/// A cluster in which node 2 has logged one record, and the disks that its next few will go to.
async fn begin(world: &World) -> (Cluster, Life, Vec<DiskId>) {
    let cluster = start(world, 2, DISKS, ring_of(2 << 20)).await;
    let writer = cluster.next_life(2).await;
    commit(&writer.layers.redo, b"first").await.unwrap();
    world.sleep(SECOND).await;
    let files = writer.layers.group.list().await.unwrap();
    let ring = files.iter().find(|file| file.name == "db/redo-2").unwrap();
    let disks = ring.extents().next().unwrap().iter().map(|copy| copy.disk).collect();
    (cluster, writer, disks)
}

#[test]
fn a_paused_disk_does_not_hold_up_commits() {
    simulate(0..6, |world| async move {
        let (cluster, writer, disks) = begin(&world).await;
        cluster.disk(disks[world.seed() as usize % 3].0).pause();
        for _ in 0..20 {
            world.within(SECOND / 5, commit(&writer.layers.redo, b"next")).await.unwrap();
        }
    });
}

#[test]
fn commits_that_reached_only_a_hedge_log_are_read_and_survive_their_writer() {
    let coverage = simulate(0..12, |world| async move {
        let (cluster, writer, disks) = begin(&world).await;
        let (redo, reader) = (&writer.layers.redo, cluster.next_life(1).await.layers.redo);
        disks.iter().for_each(|disk| world.cut(&cluster.node(2), &cluster.disk(disk.0)));
        let mut written = Vec::new();
        for number in 0..10 {
            let record = vec![number; 100 + 700 * usize::from(number)];
            written.push((world.within(SECOND / 5, commit(redo, &record)).await.unwrap(), record));
        }
        assert!(read_all(&reader, redo.span(), 8 << 10).await.unwrap()[1..] == written);

        cluster.node(2).cut_power();
        world.repair_network();
        cluster.members([1]).await;
        let span = reader.sealed_logs().await.unwrap()[0];
        // The node's next life takes the hedge logs over, so the ring must have it all by now.
        let files = cluster.next_life(1).await.layers.group;
        let hedge_logs = files.open_file("db/sidings-2").await.unwrap();
        let zeros = vec![0; hedge_logs.size() as usize].into();
        hedge_logs.write(0, zeros, conclave_storage::Priority::Redo).await.unwrap();
        assert!(read_all(&reader, span, 8 << 10).await.unwrap()[1..] == written);
    });
    coverage.assert_reached(&[
        "redo: a reader turns to the hedge logs",
        "redo: sealing takes blocks from a hedge log",
    ]);
}

#[test]
fn one_sound_copy_of_a_block_in_a_hedge_log_is_enough() {
    simulate(0..12, |world| async move {
        let (cluster, writer, disks) = begin(&world).await;
        let reader = cluster.next_life(1).await.layers.redo;
        disks.iter().for_each(|disk| world.cut(&cluster.node(2), &cluster.disk(disk.0)));
        let mut written = Vec::new();
        for number in 0..10 {
            let record = format!("record number {number}").into_bytes();
            written.push((commit(&writer.layers.redo, &record).await.unwrap(), record));
        }
        cluster.node(2).cut_power();
        // All are found first, since a flipped bit can turn one record's number into another's.
        let places = Vec::from_iter(written.iter().map(|(_, record)| copies_of(&cluster, record)));
        for mut copies in places {
            assert!(copies.len() >= 3);
            copies.swap_remove(world.random_in(0..copies.len() as u64) as usize);
            copies.iter().for_each(|(drive, offset)| drive.corrupt(*offset));
        }
        world.repair_network();
        cluster.members([1]).await;
        let span = reader.sealed_logs().await.unwrap()[0];
        assert!(read_all(&reader, span, 8 << 10).await.unwrap()[1..] == written);
    });
}

#[test]
fn a_discard_that_was_cut_short_is_finished_by_the_next() {
    simulate(0..2, |world| async move {
        let cluster = start(&world, 1, 3, ring_of(2 << 20)).await;
        let Layers { group, redo } = cluster.next_life(1).await.layers;
        let before = group.list().await.unwrap();
        redo.provide_ring(NodeId(2), 1 << 20).await.unwrap();
        // This is what a control node leaves that dies between the two files.
        group.delete("db/redo-2").await.unwrap();
        assert_eq!(redo.discard_ring(NodeId(2)).await, Ok(true));
        assert_eq!(group.list().await.unwrap(), before);
    });
}

#[test]
fn a_full_hedge_log_takes_no_more_until_the_ring_has_caught_up() {
    simulate(0..6, |world| async move {
        let (cluster, writer, disks) = begin(&world).await;
        let (redo, reader) = (&writer.layers.redo, cluster.next_life(1).await.layers.redo);
        disks.iter().for_each(|disk| world.cut(&cluster.node(2), &cluster.disk(disk.0)));
        let mut written = Vec::new();
        // Each takes a block, and a hedge log has 32.
        for number in 0..60 {
            let record = vec![number; 100];
            let Ok(end) = world.runtime().timeout(SECOND / 5, commit(redo, &record)).await else {
                break;
            };
            written.push((end.unwrap(), record));
        }
        assert!(written.len() > 20);

        cluster.node(2).cut_power();
        world.repair_network();
        cluster.members([1]).await;
        let span = reader.sealed_logs().await.unwrap()[0];
        assert!(read_all(&reader, span, 8 << 10).await.unwrap()[1..].starts_with(&written));
    });
}

#[test]
fn a_log_is_not_cut_at_a_block_that_only_a_hedge_log_has() {
    simulate(0..6, |world| async move {
        let (cluster, writer, of_cut_mark) = begin(&world).await;
        let redo = &writer.layers.redo;
        commit(redo, &[1; 128 << 10]).await.unwrap();
        world.sleep(SECOND).await;
        let files = writer.layers.group.list().await.unwrap();
        let ring = files.iter().find(|file| file.name == "db/redo-2").unwrap();
        let copies = ring.extents().nth(1).unwrap();
        for copy in copies.iter().filter(|copy| !of_cut_mark.contains(&copy.disk)) {
            world.cut(&cluster.node(2), &cluster.disk(copy.disk.0));
        }
        let end = world.within(SECOND / 5, commit(redo, b"next")).await.unwrap();
        assert!(world.runtime().timeout(SECOND / 5, redo.cut(end)).await.is_err());
    });
}

/// A block may reach the ring, and lose its place in a hedge log, between a reader's looks at the two.
#[test]
fn a_reader_looks_at_the_ring_again_after_the_hedge_logs() {
    simulate(0..2, |world| async move {
        let cluster = start(&world, 2, 2, crate::damage::ring_of(1 << 20)).await;
        let (redo, record) = (cluster.next_life(2).await.layers.redo, b"a payment".to_vec());
        let end = commit(&redo, &record).await.unwrap();
        let copies = copies_of(&cluster, &record);
        let block = copies[0].0.peek(copies[0].1, BLOCK_SIZE);
        copies.iter().for_each(|(drive, offset)| drive.poke(*offset, &[0; BLOCK_SIZE]));
        let is_missed = Watched::new(false);
        let shared = is_missed.clone();
        world.observe(move |_, Probe(name)| {
            if *name == "redo: a reader turns to the hedge logs" {
                shared.set(true);
            }
        });
        let land = async {
            is_missed.wait_for(|it| it.then_some(())).await;
            copies.iter().for_each(|(drive, offset)| drive.poke(*offset, &block));
        };
        let (found, ()) = tokio::join!(biased; read_all(&redo, redo.span(), BLOCK_SIZE), land);
        assert_eq!(found, Ok(vec![(end, record)]));
    });
}
