//! Nodes that die, pause, or are cut off, and exactly who survives them.

use conclave_cluster::testing::Shape;
use conclave_cluster::{Event, Evicted, Reason};
use conclave_disk::{ControlClient, Priority};
use conclave_runtime::Bug;
use conclave_simulator::{DeviceSpeed, LinkQuality, Process, World, catch_bug, simulate};
use conclave_types::{DiskId, NodeId};

use crate::harness::*;

const SEEDS: std::ops::Range<u64> = 0..4;

async fn start_eight(world: &World) -> Cluster {
    start(world, Shape::new(8, 6)).await
}

fn processes(cluster: &Cluster, nodes: &[u16]) -> Vec<Process> {
    nodes.iter().map(|&node| cluster.node(node)).collect()
}

fn all_but(nodes: &[u16]) -> Vec<u16> {
    (1..=8).filter(|node| !nodes.contains(node)).collect()
}

#[test]
fn a_cold_start_of_the_full_size_forms_one_cluster_in_one_epoch() {
    simulate(SEEDS, |world| async move {
        let cluster = start(&world, Shape::new(8, 24)).await;
        assert!(world.elapsed() < millis(500), "took {:?}", world.elapsed());
        let history = membership(&cluster, 1).history();
        let events = &history.last().unwrap().events;
        assert_eq!(events.iter().filter(|it| matches!(it, Event::Admitted(_))).count(), 8);
    });
}

#[test]
fn a_killed_node_is_evicted_at_once_and_rejoins_as_a_new_incarnation() {
    simulate(0..8, |world| async move {
        let cluster = start_eight(&world).await;
        let epoch = settle_in(&cluster).await;
        let victim = world.seed() as u16 % 8 + 1;
        let old = membership(&cluster, victim).me();
        cluster.node(victim).kill();
        let view = world.within(millis(100), cluster.members(all_but(&[victim]))).await;
        assert_eq!(view.control.node, NodeId(if victim == 1 { 2 } else { 1 }));
        cluster.node(victim).restart();
        let whole = world.within(millis(500), cluster.whole()).await;
        assert_eq!(whole.member_on(old.node).unwrap().incarnation, old.incarnation.next());
        assert_eq!(whole.control, view.control);
        assert_eq!(evictions_after(&cluster, epoch), [(victim, Reason::Died)]);
    });
}

#[test]
fn a_node_restarted_at_once_replaces_its_last_life() {
    simulate(SEEDS, |world| async move {
        let cluster = start_eight(&world).await;
        let epoch = settle_in(&cluster).await;
        cluster.node(1).restart();
        world.within(millis(500), cluster.whole()).await;
        assert_eq!(evictions_after(&cluster, epoch), [(1, Reason::Died)]);
    });
}

/// The victim queues writes as it is paused, and again before it can learn that it was evicted.
async fn pause_with_writes_in_flight(world: World) {
    let cluster = start_eight(&world).await;
    let epoch = settle_in(&cluster).await;
    let (victim, life) = (cluster.node(3), cluster.life(3).unwrap());
    let old = life.membership.me();
    // These clients belong to the process and outlive the incarnation, as a kernel's queues would.
    let runtime = victim.runtime();
    let clients: Vec<_> =
        (1..=6).map(|disk| data_client(&runtime, &life.membership, DiskId(disk))).collect();
    for client in &clients {
        write(client, Priority::Background).await.unwrap();
    }
    let _in_flight: Vec<_> = clients.iter().map(|it| write(it, Priority::Background)).collect();
    world.sleep(world.random_duration(millis(0)..millis(1))).await;
    victim.pause();
    world.within(seconds(3), cluster.members(all_but(&[3]))).await;
    world.sleep(seconds(17)).await;

    let late: Vec<_> = clients.iter().map(|client| write(client, Priority::Background)).collect();
    let confirmed = life.membership.confirm();
    victim.resume();
    assert_eq!(confirmed.await, Err(Evicted), "a paused node was confirmed");
    for write in late {
        assert_eq!(write.await, Err(conclave_disk::Error::Revoked(old)));
    }
    let view = world.within(seconds(1), cluster.whole()).await;
    assert_eq!(view.member_on(old.node).unwrap().incarnation, old.incarnation.next());
    assert_eq!(evictions_after(&cluster, epoch), [(3, Reason::Silent)]);
}

#[test]
fn a_node_paused_for_twenty_seconds_is_fenced_and_rejoins() {
    simulate(SEEDS, pause_with_writes_in_flight);
}

#[test]
fn without_the_fence_a_paused_node_writes_after_its_eviction() {
    let failure = catch_bug(Bug("SkipFence"), SEEDS, pause_with_writes_in_flight);
    assert!(failure.contains("after its eviction"), "{failure}");
}

#[test]
fn without_asking_the_vote_disks_a_paused_node_is_confirmed() {
    let failure = catch_bug(Bug("ConfirmWithoutAsking"), 0..16, pause_with_writes_in_flight);
    assert!(failure.contains("was confirmed"), "{failure}");
}

#[test]
fn a_short_pause_of_one_node_or_a_long_one_of_everything_evicts_nobody() {
    simulate(SEEDS, |world| async move {
        let cluster = start_eight(&world).await;
        let epoch = settle_in(&cluster).await;
        let everything = [cluster.nodes(), cluster.disks()].concat();
        for (paused, length) in [(vec![cluster.node(1)], millis(1700)), (everything, seconds(30))] {
            paused.iter().for_each(Process::pause);
            world.sleep(length).await;
            for process in paused {
                process.resume();
                world.sleep(millis(50)).await;
            }
            assert_eq!(settle_in(&cluster).await, epoch);
        }
    });
}

#[test]
fn a_pivotal_node_that_is_paused_or_cut_off_goes_early_but_only_thrice_in_a_minute() {
    simulate(0..12, |world| async move {
        let cluster = start_eight(&world).await;
        for (victim, limit) in [(1, 850), (8, 850), (2, 850), (3, 2300)] {
            let epoch = settle_in(&cluster).await;
            membership(&cluster, victim).set_pivotal(true);
            world.sleep(millis(300)).await;
            let (process, peers) = (cluster.node(victim), processes(&cluster, &all_but(&[victim])));
            let began = world.elapsed();
            match world.seed() % 3 {
                0 => process.pause(),
                1 => world
                    .partition(&processes(&cluster, &[victim]), &[peers, cluster.disks()].concat()),
                _ => world.partition(&processes(&cluster, &[victim]), &peers),
            }
            world.within(millis(limit), cluster.members(all_but(&[victim]))).await;
            assert!(world.elapsed() - began > millis(limit / 2));
            process.resume();
            world.heal();
            world.within(seconds(10), cluster.whole()).await;
            assert_eq!(evictions_after(&cluster, epoch).len(), 1);
        }
    });
}

/// Both sides reach most votes. The others outnumber it, but lack both disks of a pair.
#[test]
fn a_pivotal_node_wins_a_split_if_only_it_reaches_all_the_data() {
    simulate(0..8, |world| async move {
        let cluster = start(&world, Shape { vote_disks: 5, ..Shape::new(3, 6) }).await;
        settle_in(&cluster).await;
        let pivot = membership(&cluster, 3);
        pivot.set_pivotal(true);
        world.sleep(world.random_duration(millis(300)..millis(500))).await;
        let pair = [[1, 2], [5, 6]][world.seed() as usize % 2].map(|it| cluster.disk(it));
        world.partition(&[&pair[..], &[cluster.node(3)]].concat(), &processes(&cluster, &[1, 2]));
        world.sleep(seconds(3)).await;
        assert_eq!(pivot.view().members, [pivot.me()], "the side that can work has not won");
    });
}

#[test]
fn disks_that_fall_silent_with_a_pivotal_node_go_with_it_and_no_others() {
    simulate(0..8, |world| async move {
        let cluster = start(&world, Shape { vote_disks: 5, ..Shape::new(4, 8) }).await;
        settle_in(&cluster).await;
        membership(&cluster, 4).set_pivotal(true);
        world.sleep(world.random_duration(millis(300)..millis(500))).await;
        [cluster.node(4), cluster.disk(2), cluster.disk(7)].iter().for_each(Process::pause);
        let view = world.within(millis(950), cluster.members(1..=3)).await;
        assert!(view.disks_away().map(|disk| disk.0).eq([2, 7]));
    });
}

#[test]
fn a_pivotal_node_stays_through_a_hiccup_and_through_any_pause_that_the_others_share() {
    simulate(0..16, |world| async move {
        let cluster = start_eight(&world).await;
        let epoch = settle_in(&cluster).await;
        membership(&cluster, 8).set_pivotal(true);
        for shared in [0, 400, 450, 900, 5000] {
            let paused = if shared == 0 { vec![cluster.node(8)] } else { cluster.nodes() };
            paused.iter().for_each(Process::pause);
            world.sleep(millis(shared)).await;
            processes(&cluster, &all_but(&[8])).iter().for_each(Process::resume);
            world.sleep(millis(400)).await;
            cluster.node(8).resume();
            assert_eq!(settle_in(&cluster).await, epoch);
        }
    });
}

#[test]
fn in_a_split_the_larger_side_survives_and_then_the_one_with_the_lowest_node() {
    let splits: [(&[u16], &[u16]); 5] = [
        (&[1, 6, 7, 8], &[2, 3, 4, 5]),
        (&[4, 5, 6, 7, 8], &[1, 2, 3]),
        (&[1, 3, 5, 7, 8], &[2, 4, 6]),
        (&[2, 3, 4, 5, 6, 7, 8], &[1]),
        (&[1, 2, 3, 4, 5, 6, 7], &[8]),
    ];
    simulate(0..10, |world| async move {
        let (winners, losers) = splits[world.seed() as usize % splits.len()];
        let cluster = start_eight(&world).await;
        let epoch = settle_in(&cluster).await;
        world.partition(&processes(&cluster, winners), &processes(&cluster, losers));
        let view = world.within(seconds(3), cluster.members(winners.to_vec())).await;
        world.sleep(seconds(5)).await;
        assert!(losers.iter().all(|&node| cluster.life(node).is_none()), "a loser goes on");
        assert_eq!(membership(&cluster, winners[0]).view().epoch, view.epoch, "it did not rest");
        world.heal_and_demand(seconds(5), cluster.whole()).await;
        let expected: Vec<_> = losers.iter().map(|&node| (node, Reason::Partitioned)).collect();
        assert_eq!(evictions_after(&cluster, epoch), expected);
    });
}

#[test]
fn a_one_way_cut_evicts_the_higher_of_its_two_nodes() {
    simulate(SEEDS, |world| async move {
        let cluster = start_eight(&world).await;
        let epoch = settle_in(&cluster).await;
        let (from, to) = if world.seed() % 2 == 0 { (2, 5) } else { (5, 2) };
        world.cut_one_way(&cluster.node(from), &cluster.node(to));
        world.within(seconds(3), cluster.members(all_but(&[5]))).await;
        world.sleep(seconds(5)).await;
        world.heal_and_demand(seconds(5), cluster.whole()).await;
        assert_eq!(evictions_after(&cluster, epoch), [(5, Reason::Partitioned)]);
    });
}

#[test]
fn a_node_cut_from_a_majority_of_the_vote_disks_is_evicted_and_no_disk_is_blamed() {
    simulate(SEEDS, |world| async move {
        let cluster = start_eight(&world).await;
        let epoch = settle_in(&cluster).await;
        let victim = membership(&cluster, 1);
        let disks = cluster.disks();
        let cut = if world.seed() % 2 == 0 { &disks[..2] } else { &disks[..] };
        world.partition(&[cluster.node(1)], cut);
        world.until(seconds(4), || !victim.in_contact()).await;
        world.within(seconds(5), cluster.members(2..=8)).await;
        world.within(millis(500), victim.evicted()).await;
        assert!(matches!(
            events_after(&cluster, epoch)[..],
            [Event::Evicted { reason: Reason::CutFromVoteDisks, .. }]
        ));
        world.heal_and_demand(seconds(5), cluster.whole()).await;
    });
}

#[test]
fn the_smaller_side_survives_if_only_it_has_the_vote_disks() {
    simulate(SEEDS, |world| async move {
        let cluster = start_eight(&world).await;
        settle_in(&cluster).await;
        let loser = membership(&cluster, 1);
        let disks =
            |numbers: &[u16]| numbers.iter().map(|&it| cluster.disk(it)).collect::<Vec<_>>();
        let small = [processes(&cluster, &[7, 8]), disks(&[1, 3, 5])].concat();
        let large = [processes(&cluster, &all_but(&[7, 8])), disks(&[2, 4, 6])].concat();
        world.partition(&small, &large);
        world.within(seconds(3), cluster.members([7, 8])).await;
        world.until(seconds(2), || !loser.in_contact()).await;
        world.within(seconds(5), loser.evicted()).await;
        world.heal_and_demand(seconds(10), cluster.whole()).await;
    });
}

#[test]
fn a_node_that_alone_cannot_reach_a_disk_is_evicted() {
    simulate(SEEDS, |world| async move {
        let cluster = start_eight(&world).await;
        let epoch = settle_in(&cluster).await;
        world.cut(&cluster.node(1), &cluster.disk(5));
        world.within(seconds(8), cluster.members(2..=8)).await;
        world.sleep(seconds(5)).await;
        assert_eq!(events_after(&cluster, epoch).len(), 1);
        assert_eq!(evictions_after(&cluster, epoch), [(1, Reason::CutFromDisk(DiskId(5)))]);
    });
}

#[test]
fn a_lone_survivor_of_eight_goes_on() {
    simulate(0..6, |world| async move {
        let cluster = start_eight(&world).await;
        settle_in(&cluster).await;
        let stop = [Process::kill, Process::pause, Process::cut_power][world.seed() as usize % 3];
        processes(&cluster, &all_but(&[6])).iter().for_each(stop);
        let survivor = cluster.life(6).unwrap();
        let view = world.within(seconds(3), cluster.members([6])).await;
        assert_eq!(view.control, survivor.membership.me());
        survivor.membership.confirm().await.unwrap();
        let client = data_client(&survivor.runtime, &survivor.membership, DiskId(4));
        write(&client, Priority::Read).await.unwrap();
        world.heal_and_demand(seconds(5), cluster.whole()).await;
    });
}

#[test]
fn a_node_whose_tasks_hang_resigns() {
    simulate(0..2, |world| async move {
        let cluster = start(&world, Shape::new(3, 4)).await;
        settle_in(&cluster).await;
        cluster.node(1).hang();
        world.within(seconds(13), cluster.members([2, 3])).await;
        world.heal_and_demand(seconds(5), cluster.whole()).await;
    });
}

/// Keeps five seconds of writes queued on every disk.
async fn kill_under_deep_queues(world: World) {
    const SERVICE_MILLIS: u64 = 5;
    let cluster = start_eight(&world).await;
    let epoch = settle_in(&cluster).await;
    let life = cluster.life(1).unwrap();
    for disk in 1..=6 {
        let speed = DeviceSpeed { service: millis(SERVICE_MILLIS), ..DeviceSpeed::default() };
        cluster.drive(disk).set_speed(speed);
        let client = data_client(&life.runtime, &life.membership, DiskId(disk));
        let send = move || write(&client, Priority::Background);
        life.runtime.spawn(async move {
            let mut queue: std::collections::VecDeque<_> =
                (0..5000 / SERVICE_MILLIS).map(|_| send()).collect();
            while queue.pop_front().unwrap().await.is_ok() {
                queue.push_back(send());
            }
        });
    }
    world.sleep(seconds(12)).await;
    assert_eq!(events_after(&cluster, epoch), []);
    cluster.node(4).kill();
    world.within(seconds(1), cluster.members(all_but(&[4]))).await;
    assert_eq!(events_after(&cluster, epoch).len(), 1);
}

#[test]
fn deep_data_queues_evict_nobody_and_delay_no_eviction() {
    simulate(SEEDS, kill_under_deep_queues);
}

#[test]
fn without_the_heartbeat_path_deep_data_queues_stop_evictions() {
    catch_bug(Bug("NoHeartbeatLane"), SEEDS, kill_under_deep_queues);
}

#[test]
fn heartbeats_that_are_five_seconds_late_evict_no_healthy_node() {
    simulate(SEEDS, |world| async move {
        let cluster = start_eight(&world).await;
        let epoch = settle_in(&cluster).await;
        world.plant(Bug("LateHeartbeats"));
        for _ in 0..30 {
            world.sleep(seconds(1)).await;
            assert!(membership(&cluster, 2).in_contact());
        }
        assert!(membership(&cluster, 2).heartbeat_latency() >= seconds(5));
        assert_eq!(events_after(&cluster, epoch), []);
    });
}

#[test]
fn one_node_whose_heartbeats_are_five_seconds_late_is_not_evicted() {
    simulate(SEEDS, |world| async move {
        let cluster = start_eight(&world).await;
        let epoch = settle_in(&cluster).await;
        for disk in 1..=3 {
            let late = LinkQuality { delay: seconds(5)..millis(5001), loss: 0.0 };
            world.set_link_quality(&cluster.node(1), &cluster.disk(disk), late);
        }
        world.sleep(seconds(30)).await;
        assert_eq!(events_after(&cluster, epoch), []);
    });
}

#[test]
fn a_node_whose_heartbeats_are_late_outlasts_the_eviction_of_another() {
    simulate(SEEDS, |world| async move {
        let cluster = start(&world, Shape::new(3, 3)).await;
        let epoch = settle_in(&cluster).await;
        for disk in cluster.disks() {
            let late = LinkQuality { delay: seconds(5)..millis(5001), loss: 0.0 };
            world.set_link_quality(&cluster.node(1), &disk, late);
        }
        world.sleep(world.random_duration(seconds(5)..seconds(10))).await;
        cluster.node(3).kill();
        world.sleep(seconds(30)).await;
        assert_eq!(evictions_after(&cluster, epoch), [(3, Reason::Died)]);
    });
}

#[test]
fn while_all_vote_disks_stall_nobody_is_evicted() {
    simulate(SEEDS, |world| async move {
        let cluster = start_eight(&world).await;
        let epoch = settle_in(&cluster).await;
        cluster.disks()[..3].iter().for_each(Process::pause);
        world.sleep(seconds(25)).await;
        assert!(!membership(&cluster, 1).in_contact());
        world.heal();
        world.within(seconds(1), membership(&cluster, 1).confirm()).await.unwrap();
        assert_eq!(settle_in(&cluster).await, epoch);
    });
}

#[test]
fn a_restart_of_everything_fences_every_older_incarnation() {
    simulate(0..8, |world| async move {
        let cluster = start_eight(&world).await;
        settle_in(&cluster).await;
        let before = cluster.whole().await;
        let stop = if world.seed() % 2 == 0 { Process::kill } else { Process::cut_power };
        [cluster.nodes(), cluster.disks()].concat().iter().for_each(stop);
        let after = world.heal_and_demand(seconds(1), cluster.whole()).await;
        assert_eq!(after.epoch, before.epoch.next());
        let config = cluster.shape.config();
        for &disk in after.disks.keys() {
            let (endpoint, settings) = (after.endpoint(disk), &config.settings.disk);
            let client =
                ControlClient::new(&world.runtime(), &config.credentials, endpoint, settings);
            for &member in &before.members {
                assert!(!client.confirm(member).await.unwrap().admitted);
            }
        }
    });
}
