//! Resyncs whose copying is dealt out to the members.

use std::collections::BTreeMap;

use conclave_cluster::DiskState;
use conclave_disk::Event;
use conclave_runtime::{Bug, Watched};
use conclave_simulator::{NetworkPath, catch_bug, simulate};
use conclave_storage::Options;
use conclave_types::{DiskId, NodeId};

use crate::mirrors::until_state;
use crate::*;

const SECOND: Duration = Duration::from_secs(1);
const ERRAND: &str = "storage: a member copies for a resync";

async fn make_file(cluster: &Cluster, extents: u64) -> u64 {
    let group = cluster.group(1).await;
    let size = extents * group.extent_size();
    let file = group.create("file", size, Options::database()).await.unwrap();
    file.write(0, block_of(1).repeat((size / BLOCK) as usize).into(), Priority::Read)
        .await
        .unwrap();
    size
}

async fn blank(cluster: &Cluster, disks: &[u16]) {
    for &disk in disks {
        cluster.disk(disk).kill();
        cluster.drive(disk).wipe();
        until_state(cluster, disk, DiskState::Offline, PATIENCE).await;
    }
    disks.iter().for_each(|&disk| cluster.disk(disk).revive());
}

async fn assert_mirrors_agree(cluster: &Cluster) {
    let file = cluster.file(2, "file").await;
    let copies = file.read_copies(0, file.size() as usize, Priority::Read).await.unwrap();
    assert!(copies.agree(), "the mirrors differ");
}

#[test]
fn each_disk_has_its_own_rate_and_the_members_that_are_not_busy_share_the_copying() {
    simulate(0..4, |world| async move {
        world.heal();
        let (shape, mut settings) =
            (Shape { vote_disks: 5, ..Shape::new(4, 6) }, testing::settings());
        settings.resync_bytes_per_second = 8 * settings.extent_size;
        let cluster = Cluster::start(&world, shape, settings).await;
        make_file(&cluster, 3 * 80).await;
        cluster.next_life(1).await.membership.set_pivotal(true);
        blank(&cluster, &[4, 5, 6]).await;
        world.sleep(2 * SECOND).await;
        let writes = Watched::new(BTreeMap::<NodeId, u32>::new());
        let counted = writes.clone();
        world.observe(move |_, event: &Event| {
            if let Event::Written { member, .. } = event {
                counted.update(|writes| *writes.entry(member.node).or_default() += 1);
            }
        });
        world.within(12 * SECOND, cluster.whole()).await;
        let copiers = Vec::from_iter(writes.get().into_keys().map(|node| node.0));
        assert_eq!(copiers, [2, 3, 4]);
        assert_mirrors_agree(&cluster).await;
    });
}

/// Member 3 has read the source, and its write is slow. Meanwhile the block is written again.
async fn end_a_member_during_an_errand(world: World, victim: u16) {
    let cluster =
        Cluster::start(&world, Shape { nodes: 3, ..five_votes() }, testing::settings()).await;
    make_file(&cluster, 1).await;
    let file = cluster.file(2, "file").await;
    let set_busy = async |node| cluster.next_life(node).await.membership.set_pivotal(true);
    futures::future::join_all([1, 2].map(set_busy)).await;
    let delay = SECOND * 8 / 10..SECOND * 9 / 10;
    world.delay_path(&cluster.node(3), &cluster.disk(7), NetworkPath::DiskData, delay);
    blank(&cluster, &[7]).await;
    world.until(PATIENCE, || world.probe_count(ERRAND) > 0).await;
    cluster.next_life(2).await.membership.set_pivotal(false);
    world.sleep(SECOND / 20).await;
    cluster.node(victim).kill();
    write_block(&file, 0, 2).await;
    world.sleep(10 * SECOND).await;
    world.heal_and_demand(PATIENCE, cluster.whole()).await;
    assert_mirrors_agree(&cluster).await;
}

#[test]
fn an_errand_undoes_no_write_whichever_of_its_two_members_dies() {
    for victim in [1, 3] {
        simulate(0..6, |world| end_a_member_during_an_errand(world, victim));
    }
    let failure =
        catch_bug(Bug("ResyncOvertakesErrands"), 0..6, |it| end_a_member_during_an_errand(it, 1));
    assert!(failure.contains("the mirrors differ"), "{failure}");
}

#[test]
fn a_disk_that_is_lost_with_a_member_gets_all_its_writes() {
    simulate(0..12, |world| async move {
        let cluster =
            Cluster::start(&world, Shape { nodes: 3, ..five_votes() }, testing::settings()).await;
        let (blocks, victim) =
            (make_file(&cluster, 8).await / BLOCK, 1 + 2 * (world.seed() as u16 % 2));
        let (file, old) = (cluster.file(victim, "file").await, cluster.drive(7).snapshot());
        write_block(&file, world.random_in(0..blocks), 2).await;
        [cluster.node(victim), cluster.disk(7)].iter().for_each(Process::cut_power);
        let has_gone_back = world.seed().is_multiple_of(3);
        if has_gone_back {
            cluster.drive(7).restore(old);
        }
        write_block(&cluster.file(2, "file").await, world.random_in(0..blocks), 3).await;
        world.sleep(5 * SECOND).await;
        world.heal_and_demand(PATIENCE, cluster.whole()).await;
        assert_mirrors_agree(&cluster).await;
    });
}

/// The mirror takes a write before some epoch's fence, and the disk is still online in that epoch.
#[test]
fn a_write_that_straddles_an_epoch_is_copied_although_its_member_has_left_no_will() {
    simulate(0..8, |world| async move {
        world.heal();
        let cluster =
            Cluster::start(&world, Shape { nodes: 4, ..five_votes() }, testing::settings()).await;
        make_file(&cluster, 1).await;
        let (file, writer, disk) =
            (cluster.file(3, "file").await, cluster.node(3), cluster.disk(7));
        world.sleep(5 * SECOND).await;
        world.cut_path(&writer, &disk, NetworkPath::DiskData);
        let lose_the_disk = async {
            world.sleep(SECOND / 50).await;
            cluster.disk(5).kill();
            until_state(&cluster, 5, DiskState::Offline, PATIENCE).await;
            assert!(cluster.next_life(1).await.membership.view().is_online(DiskId(7)));
            disk.kill();
        };
        tokio::join!(biased; write_block(&file, 0, 2), lose_the_disk);
        // A change of members outdates the will.
        writer.pause();
        cluster.node(4).kill();
        world.within(PATIENCE, cluster.members([1, 2])).await;
        world.heal_and_demand(PATIENCE, cluster.whole()).await;
        assert_mirrors_agree(&cluster).await;
    });
}
