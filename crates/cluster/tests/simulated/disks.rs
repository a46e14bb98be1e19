//! Disks that die, pause, restart, or come back blank or old.

use std::ops::Range;
use std::time::Duration;

use conclave_cluster::testing::Shape;
use conclave_cluster::{Change, DiskEvent, DiskState, ProposeError, Refusal, Stamp, observe};
use conclave_simulator::{DeviceFailure, DeviceSpeed, NetworkPath, Process, World, simulate};
use conclave_types::DiskId;

use crate::harness::*;

const SEEDS: Range<u64> = 0..6;

async fn start_small(world: &World) -> Cluster {
    start(world, Shape::new(3, 6)).await
}

fn state(cluster: &Cluster, disk: u16) -> DiskState {
    membership(cluster, 1).view().disks[&DiskId(disk)].state
}

/// Vote disks and others in turn.
fn victim(world: &World) -> u16 {
    world.seed() as u16 % 6 + 1
}

fn stop_everything(cluster: &Cluster) {
    [cluster.nodes(), cluster.disks()].concat().iter().for_each(Process::kill);
}

#[test]
fn a_dead_or_paused_disk_goes_offline_in_time_and_is_resynced_when_it_returns() {
    simulate(0..18, |world| async move {
        let (stop, limit, event): (fn(&Process), _, _) = match world.seed() / 6 % 3 {
            0 => (Process::kill, millis(750), DiskEvent::Died),
            1 => (Process::pause, millis(2500), DiskEvent::Silent),
            _ => (Process::cut_power, millis(2500), DiskEvent::Silent),
        };
        let (cluster, disk) = (start_small(&world).await, victim(&world));
        let epoch = settle_in(&cluster).await;
        stop(&cluster.disk(disk));
        world.until(limit, || state(&cluster, disk) == DiskState::Offline).await;
        world.within(millis(50), membership(&cluster, 2).confirm()).await.unwrap();
        world.heal_and_demand(seconds(5), cluster.whole()).await;
        let events = disk_events_after(&cluster, epoch, disk);
        assert_eq!(events, [event, DiskEvent::Returned, DiskEvent::Resynced]);
        assert_eq!(events_after(&cluster, epoch).len(), 3);
    });
}

#[test]
fn confirmations_ask_only_a_majority_and_hardly_wait_for_one_that_falls_silent() {
    simulate(SEEDS, |world| async move {
        let cluster = start_small(&world).await;
        settle_in(&cluster).await;
        let confirm = async |times| {
            for _ in 0..times {
                world.within(millis(15), membership(&cluster, 2).confirm()).await.unwrap();
            }
        };
        // The first rounds, which connect, make the disks seem far.
        confirm(100).await;
        world.configure(|settings| settings.hiccup_chance = 0.0);
        let packets = || world.carried(NetworkPath::DiskControl).0;
        let before = packets();
        confirm(500).await;
        assert!(packets() - before < 500 * 2 * 4, "{} packets", packets() - before);
        for disk in cluster.disks() {
            disk.pause();
            confirm(5).await;
            disk.resume();
        }
    });
}

#[test]
fn a_disk_that_restarts_at_once_is_resynced() {
    simulate(SEEDS, |world| async move {
        let (cluster, disk) = (start_small(&world).await, victim(&world));
        let epoch = settle_in(&cluster).await;
        cluster.disk(disk).restart();
        world.within(millis(500), membership(&cluster, 1).view_after(epoch)).await.unwrap();
        world.within(seconds(1), cluster.whole()).await;
        let events = disk_events_after(&cluster, epoch, disk);
        assert_eq!(events, [DiskEvent::Restarted, DiskEvent::Resynced]);
    });
}

/// Every disk loses its power for the `outage`. The last answer of one may go `unheard` by a node.
async fn every_disk_restarts(world: World, unheard: Option<u16>, outage: Range<Duration>) {
    let cluster = start_small(&world).await;
    let epoch = settle_in(&cluster).await;
    if let Some(disk) = unheard {
        world.cut_one_way(&cluster.disk(disk), &cluster.node(2));
        world.sleep(millis(250)).await;
    }
    cluster.disks().iter().for_each(Process::cut_power);
    world.repair_network();
    world.sleep(world.random_duration(outage)).await;
    for disk in cluster.disks() {
        disk.restart();
        world.sleep(millis(100)).await;
    }
    let confirmed =
        async { while cluster.next_life(1).await.membership.confirm().await.is_err() {} };
    world.within(seconds(4), confirmed).await;
    settle_in(&cluster).await;
    let view = cluster.whole().await;
    assert_eq!((view.epoch, view.founded), (epoch.next(), epoch.next()));
    for disk in 1..=6 {
        assert_eq!(disk_events_after(&cluster, epoch, disk), [DiskEvent::Reopened]);
    }
}

#[test]
fn when_every_disk_restarts_the_cluster_begins_cold_and_nothing_needs_a_resync() {
    simulate(SEEDS, |world| every_disk_restarts(world, None, millis(0)..seconds(10)));
}

/// The last answers of a disk's mirror then still make it seem to have kept running.
#[test]
fn so_it_does_if_the_first_is_back_before_the_others_are_missed() {
    simulate(0..12, |world| every_disk_restarts(world, None, millis(0)..millis(300)));
}

/// The request has arrived and is not sent again, so its connection stays half open.
#[test]
fn so_it_does_if_one_owed_a_node_an_answer() {
    simulate(SEEDS, |world| every_disk_restarts(world, Some(6), millis(0)..seconds(8)))
        .assert_reached(&["disk: a silent control connection was prodded"]);
}

#[test]
fn an_eviction_waits_for_the_last_copy_of_a_mirror_set() {
    simulate(SEEDS, |world| async move {
        let cluster = start_small(&world).await;
        settle_in(&cluster).await;
        cluster.disk(5).kill();
        world.until(seconds(1), || state(&cluster, 5) == DiskState::Offline).await;
        cluster.disk(6).pause();
        cluster.node(3).kill();
        cluster.disk(5).restart();
        world.sleep(seconds(15)).await;
        assert_eq!(membership(&cluster, 1).view().members.len(), 3, "it was not fenced on disk 6");
        let seen = observe(&world.runtime(), &cluster.shape.config()).await.unwrap();
        assert!(!seen.settled);
        cluster.disk(6).resume();
        world.within(seconds(1), cluster.members([1, 2])).await;
        assert_eq!(state(&cluster, 6), DiskState::Online);
    });
}

#[test]
fn of_two_dead_mirrors_neither_is_given_up_so_that_either_may_return() {
    simulate(SEEDS, |world| async move {
        let cluster = start_small(&world).await;
        let epoch = settle_in(&cluster).await;
        let (blank, sound) = if world.seed() % 2 == 0 { (5, 6) } else { (6, 5) };
        cluster.disk(5).kill();
        cluster.disk(6).kill();
        cluster.drive(blank).wipe();
        world.sleep(seconds(5)).await;
        cluster.disk(blank).restart();
        world.sleep(seconds(5)).await;
        assert_eq!(events_after(&cluster, epoch), []);
        // Nothing vouches for the sound one, so the members give way to a cold start.
        let confirmed =
            async { while cluster.next_life(1).await.membership.confirm().await.is_err() {} };
        world
            .heal_and_demand(seconds(2), async {
                membership(&cluster, 1).evicted().await;
                confirmed.await
            })
            .await;
        assert!(membership(&cluster, 1).view().founded > epoch);
        assert_eq!(disk_events_after(&cluster, epoch, sound), [DiskEvent::Reopened]);
        assert_eq!(disk_events_after(&cluster, epoch, blank), [DiskEvent::RolledBack]);
    });
}

#[test]
fn a_disk_that_is_blank_or_old_is_recognised_even_across_a_whole_stop() {
    simulate(0..36, |world| async move {
        let (cluster, disk) = (start_small(&world).await, victim(&world));
        let (age, whole_stop) = (world.seed() / 6 % 3, world.seed() / 18 % 2 == 1);
        settle_in(&cluster).await;
        let copy = cluster.drive(disk).snapshot();
        if age == 1 {
            membership(&cluster, 2).raise_stamp().await.unwrap();
        } else {
            cluster.node(3).restart();
        }
        let epoch = cluster.whole().await.epoch;
        if whole_stop {
            stop_everything(&cluster)
        } else {
            cluster.disk(disk).kill()
        }
        if age == 0 {
            cluster.drive(disk).wipe()
        } else {
            cluster.drive(disk).restore(copy)
        }
        world.heal();
        settle_in(&cluster).await;
        let events = disk_events_after(&cluster, epoch, disk);
        assert_eq!(events, [DiskEvent::RolledBack, DiskEvent::Resynced]);
        let held = membership(&cluster, 1).view().disks[&DiskId(disk)].held;
        assert_eq!(held == Stamp::default(), age == 0);
    });
}

/// A copy of a disk can hold a stamp whose write has not been answered yet.
#[test]
fn a_stamp_outranks_one_that_was_being_written_when_it_was_asked_for() {
    simulate(SEEDS, |world| async move {
        world.configure(|settings| settings.buggify = false);
        let cluster = start_small(&world).await;
        settle_in(&cluster).await;
        for disk in 1..=6 {
            let speed = DeviceSpeed { latency: millis(60)..millis(70), ..DeviceSpeed::default() };
            cluster.drive(disk).set_speed(speed);
        }
        let (one, other) = (membership(&cluster, 1), membership(&cluster, 2));
        let later = async {
            world.sleep(millis(30)).await;
            other.raise_stamp().await
        };
        let (first, second) = futures::future::join(one.raise_stamp(), later).await;
        assert!(second.unwrap() > first.unwrap());
    });
}

#[test]
fn a_blank_or_old_vote_disk_makes_no_majority() {
    simulate(SEEDS, |world| async move {
        let cluster = start_small(&world).await;
        settle_in(&cluster).await;
        let copy = cluster.drive(1).snapshot();
        membership(&cluster, 1).raise_stamp().await.unwrap();
        cluster.node(3).restart();
        settle_in(&cluster).await;
        stop_everything(&cluster);
        if world.seed() % 2 == 0 {
            cluster.drive(1).wipe()
        } else {
            cluster.drive(1).restore(copy)
        }
        for process in [cluster.nodes(), cluster.disks()].concat() {
            if process != cluster.disk(3) {
                process.restart();
            }
        }
        world.sleep(seconds(20)).await;
        assert!((1..=3).all(|node| cluster.life(node).is_none()));
        world.heal_and_demand(seconds(2), cluster.whole()).await;
    });
}

#[test]
fn a_cold_start_goes_on_without_one_disk() {
    simulate(SEEDS, |world| async move {
        let (cluster, disk) = (start_small(&world).await, victim(&world));
        let epoch = settle_in(&cluster).await;
        stop_everything(&cluster);
        for process in [cluster.nodes(), cluster.disks()].concat() {
            if process != cluster.disk(disk) {
                process.restart();
            }
        }
        let view = world.within(seconds(3), cluster.members(1..=3)).await;
        assert_eq!(view.epoch, epoch.next());
        assert_eq!(disk_events_after(&cluster, epoch, disk), [DiskEvent::Died]);
    });
}

#[test]
fn a_cold_start_goes_on_without_a_vote_disk_whose_device_hangs_or_fails() {
    simulate(SEEDS, |world| async move {
        let cluster = start_small(&world).await;
        stop_everything(&cluster);
        cluster.disks().iter().for_each(|disk| drop(disk.restart()));
        world.sleep(millis(100)).await;
        let failure = [DeviceFailure::Frozen, DeviceFailure::Writes][world.seed() as usize % 2];
        cluster.drive(victim(&world).div_ceil(2)).fail(failure);
        cluster.nodes().iter().for_each(|node| drop(node.restart()));
        world.within(seconds(20), cluster.members(1..=3)).await;
    });
}

#[test]
fn a_disk_whose_device_hangs_does_not_hold_up_an_eviction() {
    simulate(SEEDS, |world| async move {
        let (cluster, disk) = (start_small(&world).await, victim(&world));
        let epoch = settle_in(&cluster).await;
        cluster.drive(disk).fail(DeviceFailure::Frozen);
        cluster.node(3).kill();
        world.within(millis(2500), cluster.members([1, 2])).await;
        assert_eq!(disk_events_after(&cluster, epoch, disk), [DiskEvent::Unfenced]);
        world.heal_and_demand(seconds(7), cluster.whole()).await;
    });
}

#[test]
fn a_failed_disk_rests_and_its_last_mirror_cannot_be_failed() {
    simulate(0..2, |world| async move {
        let cluster = start_small(&world).await;
        settle_in(&cluster).await;
        let member = membership(&cluster, 2);
        let fail = |disk| Change::DiskFailed { disk, boot: member.view().disks[&disk].boot };
        let view = member.propose(fail(DiskId(1))).await.unwrap();
        assert_eq!(view.disks[&DiskId(1)].state, DiskState::Offline);
        let refusal = ProposeError::Refused(Refusal::LastCopy(DiskId(2)));
        assert_eq!(member.propose(fail(DiskId(2))).await, Err(refusal));
        world.sleep(seconds(4)).await;
        assert_eq!(member.view().epoch, view.epoch);
        world.within(seconds(2), cluster.whole()).await;
    });
}
