//! Disks that cannot show that they are current, and disks of another history.

use conclave_cluster::testing::{Life, Shape, disk_address, install_checkers};
use conclave_cluster::{Change, DiskState, Evicted, Membership, observe};
use conclave_disk::Error;
use conclave_runtime::Runtime;
use conclave_simulator::{Process, Snapshot, World, simulate};
use conclave_types::DiskId;

use crate::harness::*;

/// Three pairs of mirrors, and members that do not mind the epochs going back.
async fn start_idle(world: &World) -> Cluster {
    start_idle_with(world, 6).await
}

async fn start_idle_with(world: &World, disks: u16) -> Cluster {
    let format = move |_, membership: Membership| async move {
        let pairs = (1..=disks / 2).map(|pair| vec![DiskId(2 * pair - 1), DiskId(2 * pair)]);
        membership.propose(Change::SetMirrorSets(pairs.collect())).await.unwrap();
    };
    let open = |runtime: Runtime, membership| {
        runtime.spawn(keep_resyncing(runtime.clone(), membership));
        async { Ok::<(), Evicted>(()) }
    };
    Cluster::start(world, Shape::new(2, disks), format, open).await
}

fn stop_everything(cluster: &Cluster) {
    [cluster.nodes(), cluster.disks()].concat().iter().for_each(Process::kill);
}

fn start_all_but(cluster: &Cluster, missing: &[u16]) {
    let present = (1..=cluster.shape.disks).filter(|disk| !missing.contains(disk));
    let processes = present.map(|disk| cluster.disk(disk)).chain(cluster.nodes());
    processes.for_each(|process| drop(process.restart()));
}

async fn go_offline(world: &World, cluster: &Cluster, disk: u16) {
    let is_offline =
        |life: Life<()>| life.membership.view().disks[&DiskId(disk)].state == DiskState::Offline;
    world.until(seconds(10), || cluster.life(1).is_some_and(is_offline)).await;
}

/// Only disks 1 and 3 hear of the later epochs. Then disk 1 comes back old, and disk 3 is late.
#[test]
fn an_old_vote_disk_and_a_stale_one_wait_for_the_disk_that_knows_better() {
    simulate(0..6, |world| async move {
        let cluster = start(&world, Shape::new(2, 3)).await;
        settle_in(&cluster).await;
        let copy = cluster.drive(1).snapshot();
        cluster.disk(2).kill();
        go_offline(&world, &cluster, 2).await;
        let epoch = membership(&cluster, 1).view().epoch;
        stop_everything(&cluster);
        cluster.drive(1).restore(copy);
        start_all_but(&cluster, &[3]);
        world.sleep(seconds(30)).await;
        assert!((1..=2).all(|node| cluster.life(node).is_none()), "the past is served");
        cluster.disk(3).restart();
        world.sleep(seconds(30)).await;
        let seen = observe(&world.runtime(), &cluster.shape.config()).await.unwrap();
        assert!(seen.view.unwrap().epoch >= epoch && seen.disks.values().all(Result::is_ok));
    });
}

/// Has the pair of disks 5 and 6 dropped just as it dies, with the disks in `others`.
async fn drop_a_dying_pair(cluster: &Cluster, others: &[u16]) {
    [5, 6].iter().chain(others).for_each(|&disk| cluster.disk(disk).kill());
    let pairs = [[1, 2], [3, 4]].map(|pair| pair.map(DiskId).into());
    let (membership, change) = (membership(cluster, 1), Change::SetMirrorSets(pairs.into()));
    let _ = cluster.world.runtime().timeout(seconds(20), membership.propose(change)).await;
}

/// Disks 5 and 6 would seem to show that no epoch was settled behind their backs.
#[test]
fn a_dropped_mirror_set_never_vouches_for_the_past() {
    simulate(0..6, |world| async move {
        let cluster = start_idle(&world).await;
        let before = settle_in(&cluster).await;
        let copy = cluster.drive(1).snapshot();
        drop_a_dying_pair(&cluster, &[2, 4]).await;
        let went_on = membership(&cluster, 1).view().epoch > before;
        stop_everything(&cluster);
        cluster.drive(1).restore(copy);
        world.drop_observers();
        start_all_but(&cluster, &[3]);
        world.sleep(seconds(30)).await;
        assert!(!went_on || cluster.life(1).is_none(), "the past is served");
    });
}

#[test]
fn either_disk_of_a_dropped_mirror_set_lets_the_cluster_go_on_even_if_it_is_blank() {
    simulate(0..8, |world| async move {
        let cluster = start_idle(&world).await;
        settle_in(&cluster).await;
        drop_a_dying_pair(&cluster, &[]).await;
        let disk = 5 + world.seed() as u16 % 2;
        if world.seed() / 2 % 2 == 0 {
            cluster.drive(disk).wipe();
        }
        cluster.disk(disk).restart();
        let has_two_sets = |life: Life<()>| life.membership.view().mirror_sets.len() == 2;
        world.until(seconds(10), || cluster.life(1).is_some_and(has_two_sets)).await;
    });
}

/// All disks are put back from copies, and one later returns from the future that was given up.
#[test]
fn a_disk_of_another_history_is_kept_out_and_left_as_it_is() {
    simulate(0..24, |world| async move {
        let cluster = start_idle(&world).await;
        let (stranger, is_ahead) = (world.seed() as u16 % 6 + 1, world.seed() / 6 % 2 == 0);
        let pass_epochs = async |count| {
            for _ in 0..count {
                cluster.node(2).restart();
                world.sleep(seconds(70)).await;
                settle_in(&cluster).await;
            }
        };
        settle_in(&cluster).await;
        let copies = Vec::from_iter((1..=6).map(|disk| cluster.drive(disk).snapshot()));
        pass_epochs(if is_ahead { 4 } else { 1 }).await;
        let given_up = cluster.drive(stranger).snapshot();
        stop_everything(&cluster);
        (1..).zip(copies).for_each(|(disk, copy)| cluster.drive(disk).restore(copy));
        world.drop_observers();
        install_checkers(&world);
        start_all_but(&cluster, &[]);
        pass_epochs(1).await;

        let is_cold = world.seed() / 12 % 2 == 0;
        if is_cold {
            stop_everything(&cluster)
        } else {
            cluster.disk(stranger).kill()
        }
        cluster.drive(stranger).restore(given_up);
        world.heal();
        go_offline(&world, &cluster, stranger).await;
        world.sleep(seconds(10)).await;
        let view = world.within(seconds(1), cluster.members(1..=2)).await;
        assert_eq!(view.disks[&DiskId(stranger)].state, DiskState::Offline);
        let seen = observe(&world.runtime(), &cluster.shape.config()).await.unwrap();
        assert_eq!(seen.view.unwrap().epoch, view.epoch);
        assert_eq!(seen.disks[&DiskId(stranger)], Err(Error::OtherHistory));

        cluster.disk(stranger).kill();
        cluster.drive(stranger).wipe();
        world.heal_and_demand(seconds(5), cluster.whole()).await;
    });
}

/// Has a cluster of three disks go on from copies. Returns what disk 3 held in the history that was given up.
async fn fork_a_history(cluster: &Cluster) -> Snapshot {
    settle_in(cluster).await;
    stop_everything(cluster);
    let copies = Vec::from_iter((1..=3).map(|disk| cluster.drive(disk).snapshot()));
    start_all_but(cluster, &[]);
    settle_in(cluster).await;
    stop_everything(cluster);
    let given_up = cluster.drive(3).snapshot();
    (1..).zip(copies).for_each(|(disk, copy)| cluster.drive(disk).restore(copy));
    cluster.world.drop_observers();
    install_checkers(&cluster.world);
    start_all_but(cluster, &[]);
    settle_in(cluster).await;
    given_up
}

async fn add_disk(cluster: &Cluster, disk: u16) {
    cluster.start_disk(disk);
    let (address, failure_group) = (disk_address(disk), disk);
    let add = Change::AddDisk { disk: DiskId(disk), address, failure_group, holds_data: true };
    membership(cluster, 1).propose(add).await.unwrap();
    cluster.whole().await;
}

/// The other history knows nothing of disk 4, and nor does the configuration.
#[test]
fn a_newcomer_leaves_another_history_also_if_the_votes_have_moved_to_a_new_disk() {
    simulate(0..4, |world| async move {
        let cluster = start_idle_with(&world, 3).await;
        let given_up = fork_a_history(&cluster).await;
        let member = membership(&cluster, 1);
        add_disk(&cluster, 4).await;
        member.propose(Change::SetVoteDisks([2, 3, 4].map(DiskId).into())).await.unwrap();
        let epoch = settle_in(&cluster).await;

        cluster.nodes().iter().for_each(Process::kill);
        cluster.disk(3).kill();
        cluster.drive(3).restore(given_up);
        (1..=2).for_each(|disk| cluster.disk(disk).pause());
        start_all_but(&cluster, &[1, 2]);
        world.sleep(seconds(2)).await;
        (1..=2).for_each(|disk| cluster.disk(disk).resume());
        let view = world.within(seconds(10), cluster.members(1..=2)).await;
        assert!(view.epoch > epoch && view.disks[&DiskId(4)].vote);
    });
}

/// The other history's record names only disks 1 to 3. Disk 1 has gone, and only the record on disk 2 leads to the votes.
#[test]
fn a_newcomer_leaves_another_history_whose_other_vote_disks_are_silent() {
    simulate(0..4, |world| async move {
        let cluster = start_idle_with(&world, 3).await;
        let given_up = fork_a_history(&cluster).await;
        for disk in 4..=5 {
            add_disk(&cluster, disk).await;
        }
        for votes in [[2, 3, 4], [3, 4, 5]] {
            let change = Change::SetVoteDisks(votes.map(DiskId).into());
            membership(&cluster, 1).propose(change).await.unwrap();
            cluster.whole().await;
            settle_in(&cluster).await;
        }
        let epoch = settle_in(&cluster).await;

        cluster.nodes().iter().for_each(Process::kill);
        (1..=3).for_each(|disk| cluster.disk(disk).kill());
        cluster.drive(3).restore(given_up);
        start_all_but(&cluster, &[1, 2]);
        world.sleep(seconds(2)).await;
        cluster.disk(2).restart();
        let view = world.within(seconds(20), cluster.members(1..=2)).await;
        assert!(view.epoch > epoch && view.disks[&DiskId(5)].vote);
    })
    .assert_reached(&["cluster: the right history was found beyond the record"]);
}

/// Stops everything, and puts all disks but `kept` back to before a stamp of the same epoch.
async fn go_back_within_an_epoch(cluster: &Cluster, kept: u16) {
    let epoch = settle_in(cluster).await;
    let copies = Vec::from_iter((1..=6).map(|disk| (disk, cluster.drive(disk).snapshot())));
    assert_eq!(membership(cluster, 1).raise_stamp().await.unwrap().epoch, epoch);
    cluster.world.sleep(seconds(1)).await;
    stop_everything(cluster);
    let others = copies.into_iter().filter(|(disk, _)| *disk != kept);
    others.for_each(|(disk, copy)| cluster.drive(disk).restore(copy));
}

#[test]
fn a_disk_that_alone_was_not_put_back_is_never_mixed_with_the_past() {
    simulate(0..12, |world| async move {
        let (cluster, kept) = (start_idle(&world).await, world.seed() as u16 % 6 + 1);
        go_back_within_an_epoch(&cluster, kept).await;
        if world.seed() / 6 % 2 == 0 {
            start_all_but(&cluster, &[]);
            world.sleep(seconds(20)).await;
            assert!(cluster.life(1).is_none(), "past and present are mixed");
            stop_everything(&cluster);
        }
        start_all_but(&cluster, &[kept]);
        go_offline(&world, &cluster, kept).await;
        cluster.disk(kept).restart();
        world.sleep(seconds(20)).await;
        let state = membership(&cluster, 1).view().disks[&DiskId(kept)].state;
        assert_eq!(state, DiskState::Offline, "past and present are mixed");
        let seen = observe(&world.runtime(), &cluster.shape.config()).await.unwrap();
        assert_eq!(seen.disks[&DiskId(kept)], Err(Error::OtherHistory));

        cluster.disk(kept).kill();
        cluster.drive(kept).wipe();
        world.heal_and_demand(seconds(5), cluster.whole()).await;
    });
}
