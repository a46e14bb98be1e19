//! Damage that could pass for the end of a log, or for a node without logs.

use conclave_cluster::DiskState;
use conclave_redo::Error;
use conclave_simulator::simulate;
use conclave_types::{BLOCK_SIZE, DiskId};

use crate::damage::{both_copies_of, fill, ring_of};
use crate::{Cluster, SECOND, read_all, start};

async fn assert_next_start_finds_damage(cluster: &Cluster) {
    cluster.nodes().iter().for_each(|node| node.kill());
    cluster.node(1).restart();
    let logs = cluster.next_life(1).await.layers.redo.sealed_logs().await;
    assert!(matches!(logs, Err(Error::Corrupt { .. })), "{logs:?}");
}

async fn stop_disk_2(cluster: &Cluster) {
    let membership = cluster.next_life(1).await.membership;
    cluster.disk(2).kill();
    let is_offline = || membership.view().disks[&DiskId(2)].state == DiskState::Offline;
    cluster.world.until(60 * SECOND, is_offline).await;
}

#[test]
fn the_same_garbage_on_every_copy_of_the_last_block_is_an_error() {
    simulate(0..2, |world| async move {
        let cluster = start(&world, 2, 2, ring_of(1 << 20)).await;
        let (_, last) = fill(&cluster).await.pop().unwrap();
        for (drive, offset) in both_copies_of(&cluster, &last) {
            drive.poke(offset, &[0xa5; BLOCK_SIZE]);
        }
        assert_next_start_finds_damage(&cluster).await;
    });
}

#[test]
fn zeros_over_the_start_of_a_ring_are_an_error() {
    simulate(0..2, |world| async move {
        let cluster = start(&world, 2, 2, ring_of(1 << 20)).await;
        for (drive, offset) in both_copies_of(&cluster, &fill(&cluster).await[0].1) {
            drive.poke(offset - 2 * BLOCK_SIZE as u64, &[0; 3 * BLOCK_SIZE]);
        }
        assert_next_start_finds_damage(&cluster).await;
    });
}

#[test]
fn a_ring_without_its_hedge_logs_is_an_error() {
    simulate(0..2, |world| async move {
        let cluster = start(&world, 2, 2, ring_of(1 << 20)).await;
        fill(&cluster).await;
        cluster.next_life(1).await.layers.group.delete("db/sidings-2").await.unwrap();
        assert_next_start_finds_damage(&cluster).await;
    });
}

#[test]
fn a_resync_keeps_blocks_of_a_log_that_its_source_has_lost() {
    simulate(0..4, |world| async move {
        let cluster = start(&world, 2, 2, ring_of(1 << 20)).await;
        let written = fill(&cluster).await;
        let (drive, offset) = both_copies_of(&cluster, &written.last().unwrap().1).remove(0);
        let filler = drive.peek(offset + BLOCK_SIZE as u64, BLOCK_SIZE);
        stop_disk_2(&cluster).await;
        drive.poke(offset, [&filler[..], &[0xa5; BLOCK_SIZE]][world.seed() as usize % 2]);
        world.heal_and_demand(60 * SECOND, cluster.whole()).await;
        cluster.node(2).kill();
        cluster.members([1]).await;
        let redo = cluster.next_life(1).await.layers.redo;
        let span = redo.sealed_logs().await.unwrap()[0];
        assert!(read_all(&redo, span, 4 * BLOCK_SIZE).await.unwrap() == written);
    });
}

#[test]
fn the_only_copy_of_a_log_cannot_go_back_unnoticed() {
    simulate(0..4, |world| async move {
        let cluster = start(&world, 2, 2, ring_of(1 << 20)).await;
        stop_disk_2(&cluster).await;
        let redo = cluster.next_life(2).await.layers.redo;
        let stamp = async || {
            let seen = conclave_cluster::observe(&world.runtime(), &cluster.shape.config()).await;
            seen.unwrap().disks[&DiskId(1)].as_ref().unwrap().stamp
        };
        for _ in 0..5 {
            let before = stamp().await;
            crate::commit(&redo, b"a payment").await.unwrap();
            assert!(stamp().await > before, "an image from before the commit would pass");
        }
    });
}
