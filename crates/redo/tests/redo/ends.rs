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

pub async fn stop_disk_2(cluster: &Cluster) {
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

/// The write reached one copy of each place, which a full resync then finds beside zeros.
#[test]
fn a_crash_in_a_hedged_write_does_not_pass_for_damage_once_the_other_disk_is_lost() {
    simulate(0..2, |world| async move {
        let cluster = start(&world, 2, 2, ring_of(1 << 20)).await;
        let written = fill(&cluster).await;
        let (drive, offset) = both_copies_of(&cluster, &written[0].1).remove(0);
        let (block, group) =
            (drive.peek(offset, BLOCK_SIZE), cluster.next_life(1).await.layers.group);
        let files = group.list().await.unwrap();
        let hedge_logs = files.iter().find(|file| file.name == "db/sidings-2").unwrap();
        let copy = hedge_logs.extents().flatten().find(|copy| copy.disk == DiskId(1)).unwrap();
        let start = conclave_disk::RESERVED_BYTES + u64::from(copy.extent) * group.extent_size();
        drive.poke(start, &block.repeat(hedge_logs.size as usize / BLOCK_SIZE));

        let (disk, membership) = (DiskId(1), cluster.next_life(1).await.membership);
        let boot = membership.view().disks[&disk].boot;
        membership.propose(conclave_cluster::Change::Distrust { disk, boot }).await.unwrap();
        world.within(60 * SECOND, cluster.whole()).await;
        stop_disk_2(&cluster).await;
        // Or else sealing waits for that disk, and never judges the lone copy.
        world.sleep(SECOND).await;
        cluster.node(2).kill();
        cluster.members([1]).await;
        let redo = cluster.next_life(1).await.layers.redo;
        let span = redo.sealed_logs().await.unwrap()[0];
        assert!(read_all(&redo, span, 4 * BLOCK_SIZE).await.unwrap() == written);
    });
}

#[test]
fn the_operator_can_go_on_past_garbage_beyond_the_end_of_a_log() {
    simulate(0..2, |world| async move {
        let cluster = start(&world, 2, 2, ring_of(1 << 20)).await;
        let written = fill(&cluster).await;
        for (drive, offset) in both_copies_of(&cluster, &written.last().unwrap().1) {
            drive.poke(offset + BLOCK_SIZE as u64, &[0xa5; BLOCK_SIZE]);
        }
        assert_next_start_finds_damage(&cluster).await;
        cluster.restart_with(1, |settings| settings.give_up_damaged_log_ends = true);
        let redo = cluster.next_life(1).await.layers.redo;
        let logs = redo.sealed_logs().await.unwrap();
        let span = logs.into_iter().find(|log| log.member.node.0 == 2).unwrap();
        assert!(read_all(&redo, span, 4 * BLOCK_SIZE).await.unwrap() == written);

        // The next log starts at that place, and may be empty.
        crate::restart(&cluster, 1).await;
        world.heal_and_demand(60 * SECOND, cluster.whole()).await;
        crate::restart(&cluster, 2).await.layers.redo.sealed_logs().await.unwrap();
    });
}

#[test]
fn a_log_that_is_damaged_on_its_only_online_copy_waits_for_the_other() {
    simulate(0..2, |world| async move {
        let cluster = start(&world, 2, 2, ring_of(1 << 20)).await;
        let written = fill(&cluster).await;
        let (drive, offset) = both_copies_of(&cluster, &written.last().unwrap().1).remove(0);
        stop_disk_2(&cluster).await;
        drive.poke(offset, &[0xa5; BLOCK_SIZE]);
        cluster.node(2).kill();
        cluster.members([1]).await;
        let redo = cluster.next_life(1).await.layers.redo;
        let bring_back = async {
            world.sleep(5 * SECOND).await;
            cluster.disk(2).restart();
        };
        let both = async { tokio::join!(biased; redo.sealed_logs(), bring_back) };
        let span = world.within(60 * SECOND, both).await.0.unwrap()[0];
        assert!(read_all(&redo, span, 4 * BLOCK_SIZE).await.unwrap() == written);
    });
}

/// After a crash of every member the resync sets the mirror's filler aside, and the notes vouch for it.
#[test]
fn damage_at_the_end_of_the_only_online_log_ends_with_the_return_of_its_mirror() {
    simulate(0..1, |world| async move {
        let cluster = start(&world, 2, 2, ring_of(1 << 20)).await;
        let written = fill(&cluster).await;
        let (drive, offset) = both_copies_of(&cluster, &written.last().unwrap().1).remove(0);
        stop_disk_2(&cluster).await;
        cluster.nodes().iter().for_each(|node| node.kill());
        drive.poke(offset + BLOCK_SIZE as u64, &[0xa5; BLOCK_SIZE]);
        cluster.node(1).restart();
        let redo = cluster.next_life(1).await.layers.redo;
        cluster.disk(2).restart();
        world.within(60 * SECOND, redo.sealed_logs()).await.unwrap();
    });
}
