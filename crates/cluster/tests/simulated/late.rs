//! Heartbeats and disks that are late, which is not the same as silent.

use std::ops::Range;
use std::time::Duration;

use conclave_cluster::DiskState;
use conclave_cluster::testing::Shape;
use conclave_simulator::{LinkQuality, NetworkPath, Process, World, simulate};
use conclave_types::DiskId;

use self::Lateness::{OfAll, OfNode1};
use crate::harness::*;

/// Round trips, in milliseconds.
const STEADY: Range<u64> = 1200..1202;
const UNEVEN: Range<u64> = 0..5000;
const WORST: Range<u64> = 5000..5002;
const ROUND_TRIPS: [Range<u64>; 6] = [0..300, 0..1000, STEADY, 0..3000, UNEVEN, WORST];

/// Whose round trips to the vote disks are late, and how.
#[derive(Clone, Debug)]
enum Lateness {
    OfAll(Range<u64>),
    OfNode1(Range<u64>),
}

impl Lateness {
    /// Each twelve seeds take all in turn.
    fn by_seed(world: &World) -> Self {
        let seed = world.seed() as usize;
        [OfAll, OfNode1][seed / 6 % 2](ROUND_TRIPS[seed % 6].clone())
    }
}

/// Returns the worst round trip.
fn make_heartbeats_late(cluster: &Cluster, lateness: &Lateness) -> Duration {
    make_late(cluster, lateness, NetworkPath::DiskControl)
}

fn make_late(cluster: &Cluster, lateness: &Lateness, path: NetworkPath) -> Duration {
    let (late, &Range { start, end }) = match lateness {
        OfAll(round_trips) => (cluster.nodes(), round_trips),
        OfNode1(round_trips) => (vec![cluster.node(1)], round_trips),
    };
    for (node, disk) in late.iter().flat_map(|node| (1..=3).map(move |disk| (node, disk))) {
        let delay = millis(start)..millis(end);
        cluster.world.delay_path(node, &cluster.disk(disk), path, delay);
    }
    millis(end)
}

async fn demand_contact(cluster: &Cluster, length: Duration) {
    let members = Vec::from_iter((1..=cluster.shape.nodes).map(|it| membership(cluster, it)));
    for _ in 0..length.as_millis() / 100 {
        cluster.world.sleep(millis(100)).await;
        assert!(members.iter().all(|member| member.in_contact()), "work is refused");
    }
}

#[test]
fn late_heartbeats_evict_nobody_cost_no_disk_and_refuse_no_work() {
    simulate(0..24, |world| async move {
        let cluster = start(&world, Shape::new([4, 2][world.seed() as usize / 12 % 2], 6)).await;
        let epoch = settle_in(&cluster).await;
        for length in [3, 3, 25] {
            make_heartbeats_late(&cluster, &Lateness::by_seed(&world));
            demand_contact(&cluster, seconds(length)).await;
            world.heal();
            demand_contact(&cluster, seconds(4)).await;
        }
        assert_eq!(events_after(&cluster, epoch), []);
    });
}

/// The bound is that of docs/guarantees.md.
#[test]
fn while_heartbeats_are_late_the_dead_and_the_paused_are_evicted_and_can_rejoin() {
    simulate(0..24, |world| async move {
        let cluster = start(&world, Shape::new(4, 6)).await;
        let epoch = settle_in(&cluster).await;
        let lateness = make_heartbeats_late(&cluster, &Lateness::by_seed(&world));
        world.sleep(world.random_duration(Duration::ZERO..seconds(12))).await;
        let victim = cluster.node(4);
        [Process::kill, Process::pause][world.seed() as usize / 12 % 2](&victim);
        world.within(seconds(4) + lateness, cluster.members(1..=3)).await;
        victim.revive();
        world.within(seconds(3) + lateness * 14, cluster.whole()).await;
        assert_eq!(events_after(&cluster, epoch).len(), 2, "{:?}", events_after(&cluster, epoch));
    });
}

#[test]
fn while_heartbeats_are_late_a_node_that_is_cut_off_evicts_nobody_else() {
    simulate(0..12, |world| async move {
        let cluster = start(&world, Shape::new(3, 4)).await;
        let epoch = settle_in(&cluster).await;
        let lateness = make_heartbeats_late(&cluster, &Lateness::by_seed(&world));
        world.sleep(seconds(12)).await;
        world.partition(&[cluster.node(1)], &cluster.nodes()[1..]);
        world.within(seconds(4) + lateness, cluster.members([2, 3])).await;
        assert_eq!(events_after(&cluster, epoch).len(), 1);
    });
}

#[test]
fn a_vote_disk_whose_heartbeats_alone_are_late_stays_online() {
    simulate(0..4, |world| async move {
        let cluster = start(&world, Shape::new(3, 4)).await;
        let epoch = settle_in(&cluster).await;
        for node in cluster.nodes() {
            let least = seconds(world.seed() % 2 * 5);
            world.delay_path(
                &node,
                &cluster.disk(2),
                NetworkPath::DiskControl,
                least..millis(5002),
            );
        }
        world.sleep(world.random_duration(Duration::ZERO..seconds(15))).await;
        cluster.node(3).kill();
        world.within(seconds(6), cluster.members([1, 2])).await;
        world.sleep(seconds(15)).await;
        assert_eq!(events_after(&cluster, epoch).len(), 1);
    });
}

/// Every checkpoint raises stamps, and the logs fill if that takes long.
#[test]
fn late_heartbeats_hold_up_no_stamp_and_no_confirmation() {
    simulate(0..2, |world| async move {
        let cluster = start(&world, Shape::new(3, 4)).await;
        settle_in(&cluster).await;
        make_heartbeats_late(&cluster, &OfAll(WORST));
        world.within(seconds(1), membership(&cluster, 2).confirm()).await.unwrap();
        for _ in 0..20 {
            world.sleep(seconds(1)).await;
            world.within(millis(100), membership(&cluster, 2).raise_stamp()).await.unwrap();
            world.within(millis(100), membership(&cluster, 2).confirm()).await.unwrap();
        }
    });
}

#[test]
fn if_blocks_are_as_late_the_dead_are_still_evicted() {
    for lateness in &[STEADY, UNEVEN, WORST].map(OfAll) {
        for stop in [Process::kill, Process::pause] {
            simulate(0..2, |world| async move {
                let cluster = start(&world, Shape::new(4, 6)).await;
                settle_in(&cluster).await;
                let worst = make_heartbeats_late(&cluster, lateness).max(make_late(
                    &cluster,
                    lateness,
                    NetworkPath::DiskData,
                ));
                world.sleep(seconds(12)).await;
                stop(&cluster.node(4));
                world.within(seconds(4) + worst * 5, cluster.members(1..=3)).await;
            });
        }
    }
}

#[test]
fn a_confirmation_takes_one_late_round_trip_and_not_two() {
    simulate(0..2, |world| async move {
        let cluster = start(&world, Shape::new(3, 4)).await;
        settle_in(&cluster).await;
        make_heartbeats_late(&cluster, &OfAll(WORST));
        make_late(&cluster, &OfAll(WORST), NetworkPath::DiskData);
        for _ in 0..5 {
            world.sleep(world.random_duration(Duration::ZERO..seconds(5))).await;
            world.within(seconds(6), membership(&cluster, 2).confirm()).await.unwrap();
        }
    });
}

fn slow_down(world: &World, nodes: &[Process], disk: &Process, delay: Range<Duration>) {
    let quality = LinkQuality { delay: delay.start / 2..delay.end / 2, loss: 0.0 };
    for node in nodes {
        world.set_link_quality(node, disk, quality.clone());
        world.set_link_quality(disk, node, quality.clone());
    }
}

#[test]
fn a_queue_on_the_way_to_all_disks_evicts_nobody_and_costs_no_disk() {
    simulate(0..6, |world| async move {
        let cluster = start(&world, Shape::new(3, 6)).await;
        let epoch = settle_in(&cluster).await;
        for depth in [200, 1000, 5000, 5000, 500, 5000] {
            let delay = millis(depth / 2 * (world.seed() % 2))..millis(depth);
            for disk in cluster.disks() {
                slow_down(&world, &cluster.nodes(), &disk, delay.clone());
            }
            world.sleep(seconds(6)).await;
        }
        assert_eq!(events_after(&cluster, epoch), []);
    });
}

#[test]
fn a_slow_disk_delays_no_verdict_on_its_mirror_or_on_another() {
    simulate(0..8, |world| async move {
        let cluster = start(&world, Shape::new(3, 6)).await;
        settle_in(&cluster).await;
        slow_down(&world, &cluster.nodes(), &cluster.disk(6), millis(1200)..millis(1210));
        world.sleep(seconds(3)).await;
        let victim = 4 + world.seed() as u16 % 2;
        [Process::kill, Process::pause][world.seed() as usize / 2 % 2](&cluster.disk(victim));
        let state = |disk| membership(&cluster, 1).view().disks[&DiskId(disk)].state;
        world.until(seconds(6), || state(victim) == DiskState::Offline).await;
        // It goes too in the end, unless it is the last copy.
        world.sleep(seconds(20)).await;
        assert_eq!(state(6), if victim == 5 { DiskState::Online } else { DiskState::Offline });
    });
}

/// A new connection takes four round trips.
#[test]
fn a_disk_whose_connections_are_reset_as_heartbeats_turn_late_stays_online() {
    simulate(0..2, |world| async move {
        let cluster = start(&world, Shape::new(3, 4)).await;
        let epoch = settle_in(&cluster).await;
        make_heartbeats_late(&cluster, &OfAll(WORST));
        cluster.nodes().iter().for_each(|node| world.break_connections(node, &cluster.disk(2)));
        world.sleep(seconds(30)).await;
        assert_eq!(disk_events_after(&cluster, epoch, 2), [], "a sound disk went offline");
    });
}

#[test]
fn one_connection_that_is_reset_while_heartbeats_are_late_costs_nothing() {
    for lateness in &[OfAll(STEADY), OfAll(WORST), OfNode1(WORST)] {
        simulate(0..2, |world| async move {
            let cluster = start(&world, Shape::new(3, 4)).await;
            let epoch = settle_in(&cluster).await;
            make_heartbeats_late(&cluster, lateness);
            world.sleep(seconds(12)).await;
            world.break_connections(&cluster.node(1), &cluster.disk(1));
            demand_contact(&cluster, seconds(40)).await;
            assert_eq!(events_after(&cluster, epoch), []);
        });
    }
}

/// Until the first late answer comes, only the other members can show that this is no cut.
#[test]
fn heartbeats_and_blocks_that_turn_late_together_refuse_no_work() {
    simulate(0..2, |world| async move {
        let cluster = start(&world, Shape::new(3, 4)).await;
        settle_in(&cluster).await;
        make_heartbeats_late(&cluster, &OfAll(WORST));
        make_late(&cluster, &OfAll(WORST), NetworkPath::DiskData);
        demand_contact(&cluster, seconds(20)).await;
    });
}

#[test]
fn the_nodes_start_cold_and_take_a_restarted_disk_back_while_heartbeats_are_late() {
    for lateness in &[STEADY, WORST].map(OfAll) {
        simulate(0..2, |world| async move {
            let cluster = start(&world, Shape::new(3, 4)).await;
            settle_in(&cluster).await;
            make_heartbeats_late(&cluster, lateness);
            world.sleep(seconds(12)).await;
            cluster.disk(1).restart();
            world.sleep(seconds(10)).await;
            world.within(seconds(90), cluster.whole()).await;
            cluster.nodes().iter().for_each(|node| drop(node.restart()));
            world.within(seconds(120), cluster.whole()).await;
        });
    }
}
