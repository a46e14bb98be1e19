//! A disk goes back by less than a stamp, and the other copies of the logs fail just after the cold start.

use conclave_cluster::Published;
use conclave_redo::Lsn;
use conclave_simulator::{Process, World, simulate};
use conclave_types::{BLOCK_SIZE, DiskId, NodeId};

use crate::{Cluster, SECOND, commit, read_all, restart, ring_of, start};

type Records = Vec<(Lsn, Vec<u8>)>;

fn stop_everything(cluster: &Cluster) {
    [cluster.nodes(), cluster.disks()].concat().iter().for_each(Process::cut_power);
}

/// Leaves disk 1 without the last commits of node 2, which it returns. With `is_new`, the disk does
/// not even know of their log.
async fn go_back(cluster: &Cluster, is_new: bool) -> Records {
    let redo = cluster.next_life(2).await.layers.redo;
    let mut written = vec![(commit(&redo, b"first").await.unwrap(), b"first".to_vec())];
    cluster.world.sleep(3 * SECOND).await;
    let (mut redo, mut copy) = (redo, cluster.drive(1).snapshot());
    if is_new {
        let (drive, latest) =
            (cluster.drive(1), std::sync::Arc::new(parking_lot::Mutex::new(None)));
        let taken = latest.clone();
        cluster.world.observe(move |_, Published { view, .. }| {
            if view.members.len() == 2 && taken.lock().is_none() {
                *taken.lock() = Some(drive.snapshot());
            }
        });
        redo = restart(cluster, 2).await.layers.redo;
        (copy, written) = (latest.lock().clone().unwrap(), Vec::new());
    }
    written.push((commit(&redo, b"last").await.unwrap(), b"last".to_vec()));
    stop_everything(cluster);
    cluster.drive(1).restore(copy);
    written
}

/// Starts everything, and stops the `failing` disks as soon as the cold start has taken effect.
fn start_and_lose(cluster: &Cluster, failing: impl IntoIterator<Item = u16>) {
    let mut failing = Vec::from_iter(failing.into_iter().map(|disk| cluster.disk(disk)));
    cluster.world.observe(move |_, Published { .. }| failing.drain(..).for_each(|it| it.kill()));
    cluster.world.heal();
}

async fn assert_kept(cluster: &Cluster, written: &Records) {
    let (redo, mut found) = (cluster.next_life(1).await.layers.redo, Vec::new());
    let logs = redo.sealed_logs().await.unwrap();
    for span in logs.into_iter().filter(|log| log.member.node == NodeId(2)) {
        found.extend(read_all(&redo, span, 4 * BLOCK_SIZE).await.unwrap());
    }
    assert!(found.ends_with(written), "a commit is lost");
}

/// Also returns the disks other than 1 that hold the log of node 2.
async fn start_with_two_or_three_copies(world: &World) -> (Cluster, Vec<u16>) {
    let disks = [2, 6][world.seed() as usize % 2];
    let cluster = start(world, 2, disks, ring_of(1 << 20)).await;
    let files = cluster.next_life(1).await.layers.group.list().await.unwrap();
    let ring = files.iter().find(|file| file.name == "db/redo-2").unwrap();
    let copies = ring.extents().next().unwrap();
    assert!(copies.iter().any(|copy| copy.disk == DiskId(1)), "{copies:?}");
    (cluster, copies.iter().map(|copy| copy.disk.0).filter(|disk| *disk != 1).collect())
}

#[test]
fn no_log_is_sealed_from_one_copy_that_may_have_gone_back() {
    simulate(0..16, |world| async move {
        let (cluster, others) = start_with_two_or_three_copies(&world).await;
        let written = go_back(&cluster, world.seed() / 2 % 2 == 1).await;
        start_and_lose(&cluster, others.iter().copied());
        world.sleep(15 * SECOND).await;
        if world.seed() / 4 % 2 == 1 {
            stop_everything(&cluster);
            start_and_lose(&cluster, []);
            others.iter().for_each(|disk| cluster.disk(*disk).kill());
            world.sleep(15 * SECOND).await;
        }
        world.heal_and_demand(60 * SECOND, assert_kept(&cluster, &written)).await;
    });
}

#[test]
fn the_operator_can_give_up_the_disk_that_sealing_waits_for() {
    simulate(0..2, |world| async move {
        let cluster = start(&world, 2, 2, ring_of(1 << 20)).await;
        let end = commit(&cluster.next_life(2).await.layers.redo, b"last").await.unwrap();
        stop_everything(&cluster);
        start_and_lose(&cluster, [2]);
        world.sleep(15 * SECOND).await;
        cluster.nodes().iter().for_each(Process::kill);
        cluster.give_up_missing_disks(1);
        world.within(10 * SECOND, assert_kept(&cluster, &vec![(end, b"last".to_vec())])).await;
    });
}

#[test]
fn sealing_waits_for_no_disk_while_two_copies_are_left_or_once_it_is_done() {
    simulate(0..4, |world| async move {
        let (cluster, others) = start_with_two_or_three_copies(&world).await;
        let written = go_back(&cluster, false).await;
        start_and_lose(&cluster, others[1..].iter().copied());
        world.within(15 * SECOND, assert_kept(&cluster, &written)).await;
        cluster.disk(others[0]).kill();
        world.sleep(5 * SECOND).await;
        cluster.nodes().iter().for_each(|node| drop(node.restart()));
        world.within(15 * SECOND, assert_kept(&cluster, &written)).await;
    });
}
