//! How long clients wait for a disk that is away, and the waits that only its return can end.

use conclave_cluster::{DiskWait, Need, Published};
use conclave_instance::config::Layout;
use conclave_instance::status::DiskState;
use conclave_instance::testing::SimulatedCluster;
use conclave_simulator::{Process, World, simulate};
use conclave_types::{BLOCK_SIZE, DiskId};

use crate::drains::{Clients, start_as};
use crate::files::inside;
use crate::lasting::write_everywhere;
use crate::one_bad_disk::{blocks_of, is_page};
use crate::run::{PATIENCE, SECOND};
use crate::stalls::longest_wait;

/// With the timings of production. The disks are dealt out to the hosts in turn, and on one host each is a
/// failure group.
async fn start(world: &World, disks: u16, hosts: usize) -> SimulatedCluster {
    world.heal();
    let disk_hosts = ["a", "b", "c"][..hosts].iter().map(|it| (*it).into()).collect();
    let cluster = start_as(world, Layout { disks, disk_hosts, ..Layout::default() }, |settings| {
        (settings.storage, settings.pages) = Default::default();
        (settings.transaction, settings.routing) = Default::default();
        settings.pages.cache_bytes = 16 << 20;
        settings.pages.redo.capacity_bytes = 16 << 20;
    });
    cluster.await
}

/// P31.
async fn strike_within_the_bound(cluster: &SimulatedCluster, disk: u16, fault: fn(&Process)) {
    let strike = async {
        cluster.world.sleep(SECOND).await;
        fault(&cluster.disk(disk));
        cluster.world.sleep(4 * SECOND).await;
    };
    let stall = longest_wait(cluster, &[1, 2, 3], strike).await;
    assert!(stall <= 3 * SECOND, "disk {disk} stalled a client for {stall:?}");
}

#[test]
fn a_disk_that_dies_or_pauses_stalls_nobody_for_three_seconds() {
    simulate(0..10, |world| async move {
        let shapes = [(3, 1), (4, 1), (6, 1), (4, 2), (6, 2)];
        let (disks, hosts) = shapes[world.seed() as usize / 2 % shapes.len()];
        let cluster = start(&world, disks, hosts).await;
        let fault = [Process::kill, Process::pause][world.seed() as usize % 2];
        strike_within_the_bound(&cluster, 1 + world.random_in(0..disks.into()) as u16, fault).await;
    });
}

#[test]
fn nor_does_one_that_pauses_while_another_of_its_host_is_dead() {
    simulate(0..2, |world| async move {
        let cluster = start(&world, 6, 2).await;
        strike_within_the_bound(&cluster, 2, Process::kill).await;
        strike_within_the_bound(&cluster, [4, 6][world.seed() as usize % 2], Process::pause).await;
    });
}

/// P20. Of two failure groups, the one with fewer votes goes, and with it the control node or another.
#[test]
fn a_machine_that_dies_with_an_instance_and_its_disks_is_not_waited_for() {
    simulate(0..6, |world| async move {
        let cluster = start(&world, 4, 2).await;
        let clients = Clients::start(&cluster);
        world.sleep(2 * SECOND).await;
        let machine = [cluster.node(1 + world.seed() as u16 % 3), cluster.disk(2), cluster.disk(4)];
        machine.iter().for_each([Process::pause, Process::kill][world.seed() as usize % 2]);
        world.within(4 * SECOND, write_everywhere(&cluster)).await;
        // Unlike a power cut, this also ends the waits of its clients, who have no timeouts.
        machine.iter().for_each(Process::kill);
        world.heal_and_demand(PATIENCE, cluster.whole()).await;
        clients.finish(&cluster).await;
    });
}

fn stop_everything(cluster: &SimulatedCluster) {
    [cluster.nodes(), cluster.disks()].concat().iter().for_each(Process::cut_power);
}

#[test]
fn a_recovery_does_not_wait_for_one_vote_disk_that_dies_as_it_begins() {
    simulate(0..1, |world| async move {
        let cluster = start(&world, 4, 2).await;
        stop_everything(&cluster);
        let mut failing = Some(cluster.disk(2));
        world.observe(move |_, Published { .. }| failing.take().iter().for_each(Process::kill));
        world.heal();
        world.sleep(10 * SECOND).await;
        assert!(!cluster.disk(2).is_alive() && cluster.status().await.disk_waits.is_empty());
        assert_serves(&cluster).await;
        world.heal_and_demand(PATIENCE, cluster.whole()).await;
        assert!(cluster.status().await.disk_waits.is_empty());
    });
}

/// One failure group goes, the other loses the blocks that `is_hit`, and every cache is lost.
async fn assert_status_names_the_lost_group(world: World, need: Need, is_hit: fn(&[u8]) -> bool) {
    let cluster = start(&world, 4, 2).await;
    for instance in 1..=3 {
        let stack = cluster.stack(instance).unwrap();
        inside(stack, |it| async move { it.pages.checkpoint().await }).await;
    }
    world.sleep(3 * SECOND).await;
    let away = [2, 4].map(DiskId);
    away.iter().for_each(|disk| cluster.disk(disk.0).kill());
    world.sleep(3 * SECOND).await;
    cluster.nodes().iter().for_each(Process::kill);
    for drive in [1, 3].map(|disk| cluster.drive(disk)) {
        let hit = blocks_of(drive.clone()).filter(|(_, block)| is_hit(block));
        hit.for_each(|(offset, _)| drive.poke(offset, &[0xa5; BLOCK_SIZE]));
    }
    cluster.nodes().iter().for_each(|node| drop(node.restart()));
    let is_it = |it: &DiskWait| it.need == need && it.disks.iter().all(|id| away.contains(id));
    let is_named = async {
        while !cluster.status().await.disk_waits.iter().any(is_it) {
            world.sleep(SECOND / 10).await;
        }
    };
    tokio::select! {
        biased;
        () = world.within(20 * SECOND, is_named) => {}
        () = write_everywhere(&cluster) => panic!("nothing waits"),
    }
}

#[test]
fn status_names_the_disks_that_have_the_only_sound_copy_of_a_page() {
    let holds_rows =
        |block: &[u8]| is_page(block) && block.windows(200).any(|it| it == [b'x'; 200]);
    simulate(0..1, |world| assert_status_names_the_lost_group(world, Need::SoundData, holds_rows));
}

#[test]
fn status_names_those_that_have_the_only_sound_copy_of_the_metadata() {
    simulate(0..1, |world| assert_status_names_the_lost_group(world, Need::SoundLog, |_| true));
}

#[test]
fn status_names_the_mirrors_whose_last_copy_has_come_back_old() {
    simulate(0..1, |world| async move {
        let cluster = start(&world, 6, 1).await;
        let pair = cluster.stack(1).unwrap().membership.view().mirror_sets[0].clone();
        let (drive, old) = (cluster.drive(pair[0].0), cluster.drive(pair[0].0).snapshot());
        cluster.disk(pair[1].0).kill();
        world.sleep(3 * SECOND).await;
        stop_everything(&cluster);
        let current = drive.snapshot();
        drive.restore(old);
        world.heal();
        world.sleep(10 * SECOND).await;
        assert_eq!(cluster.status().await.lost_mirror_sets, std::slice::from_ref(&pair));
        stop_everything(&cluster);
        drive.restore(current);
        cluster.disks().iter().for_each(|disk| drop(disk.restart()));
        world.sleep(SECOND).await;
        assert!(cluster.status().await.lost_mirror_sets.is_empty());
        world.heal_and_demand(PATIENCE, cluster.whole()).await;
    });
}

async fn assert_serves(cluster: &SimulatedCluster) {
    let served = cluster.world.runtime().timeout(20 * SECOND, write_everywhere(cluster)).await;
    assert!(served.is_ok(), "it waits for the disks that are missing");
}

/// P16. A disk that is there may be an old copy, which only the missing ones could show.
#[test]
#[should_panic(expected = "it waits for the disks")]
fn known_issue_a_cold_start_goes_on_without_a_failure_group() {
    simulate(0..1, |world| async move {
        let cluster = start(&world, 4, 2).await;
        stop_everything(&cluster);
        let present = [cluster.nodes(), vec![cluster.disk(1), cluster.disk(3)]].concat();
        present.iter().for_each(|it| drop(it.restart()));
        assert_serves(&cluster).await;
    });
}

/// P16. Likewise for one disk of six on three hosts: it and the two voters of another host are a majority.
#[test]
#[should_panic(expected = "it waits for the disks")]
fn known_issue_a_cold_start_on_three_hosts_goes_on_without_any_one_disk() {
    simulate(0..1, |world| async move {
        let cluster = start(&world, 6, 3).await;
        stop_everything(&cluster);
        let present = [cluster.nodes(), [1, 2, 3, 5, 6].map(|it| cluster.disk(it)).into()].concat();
        present.iter().for_each(|it| drop(it.restart()));
        world.sleep(5 * SECOND).await;
        assert!(cluster.status().await.disk_waits.iter().all(|it| it.disks == [DiskId(4)]));
        assert_serves(&cluster).await;
    });
}

/// In the two tests above, the disks that are there hold what they held when the power failed. So do they here,
/// where some had left at that moment, and the others of one host have been put back to it after one more commit.
#[test]
fn to_go_on_there_would_lose_a_commit_in_a_history_that_leaves_the_same_disks() {
    simulate(0..2, |world| async move {
        let (cluster, left, put_back): (_, &[u16], &[u16]) = match world.seed() % 2 {
            0 => (start(&world, 4, 2).await, &[3], &[1]),
            _ => (start(&world, 6, 3).await, &[1, 3, 6], &[2, 5]),
        };
        let copies = Vec::from_iter(put_back.iter().map(|it| cluster.drive(*it).snapshot()));
        left.iter().for_each(|disk| cluster.disk(*disk).kill());
        world.sleep(5 * SECOND).await;
        crate::archive_rules::run(&cluster, 1, &crate::drains::increment(1)).await;
        stop_everything(&cluster);
        put_back.iter().zip(copies).for_each(|(disk, copy)| cluster.drive(*disk).restore(copy));
        let present = left.iter().chain(put_back).map(|disk| cluster.disk(*disk));
        present.chain(cluster.nodes()).for_each(|it| drop(it.restart()));
        world.sleep(20 * SECOND).await;
        assert!((1..=3).all(|id| cluster.stack(id).is_none()), "it serves without the commit");
        assert!(cluster.status().await.lost_mirror_sets.is_empty(), "it waits for another reason");
    });
}

/// P16.
#[test]
fn service_goes_on_if_a_disk_restarts_as_its_mirror_is_lost_while_a_third_is_behind() {
    simulate(0..1, |world| async move {
        let cluster = start(&world, 6, 1).await;
        let pair = cluster.stack(1).unwrap().membership.view().mirror_sets[0].clone();
        let third = (1..=6).rfind(|it| !pair.contains(&DiskId(*it))).unwrap();
        cluster.disk(third).kill();
        world.sleep(3 * SECOND).await;
        cluster.disk(pair[1].0).kill();
        cluster.disk(pair[0].0).restart();
        world.sleep(20 * SECOND).await;
        let status = cluster.status().await;
        assert!(status.disks.iter().any(|it| it.id == pair[0] && it.state == DiskState::Online));
        assert_serves(&cluster).await;
    });
}

/// P18.
#[test]
fn a_disk_that_restarts_while_its_mirror_is_down_evicts_nobody() {
    simulate(0..4, |world| async move {
        let cluster = start(&world, 6, 1).await;
        let membership = cluster.stack(1).unwrap().membership;
        let pair = membership.view().mirror_sets[0].clone();
        cluster.disk(pair[1].0).kill();
        world.sleep(3 * SECOND).await;
        cluster.disk(pair[0].0).restart();
        world.sleep(3 * SECOND).await;
        assert_serves(&cluster).await;
        assert!(!membership.is_evicted(), "a healthy instance was evicted");
    });
}
