//! Clusters of many nodes: what their heartbeats cost, and that failures are found as soon as among few.

use conclave_cluster::Reason;
use conclave_cluster::testing::Shape;
use conclave_simulator::{NetworkPath, World, simulate};

use crate::harness::*;
use crate::slow::{LIMPS, during};

const MANY: u16 = 32;

async fn start_many(world: &World, nodes: u16, disks: u16) -> Cluster {
    start(world, Shape { vote_disks: 5, ..Shape::new(nodes, disks) }).await
}

fn all_but(victim: u16) -> impl Iterator<Item = u16> {
    (1..=MANY).filter(move |&node| node != victim)
}

fn any_node(world: &World) -> u16 {
    1 + world.random_in(0..MANY.into()) as u16
}

#[test]
fn the_largest_cluster_forms_at_once_and_is_cheap_while_idle() {
    simulate([0], |world| async move {
        let cluster = start_many(&world, 64, 24).await;
        assert!(world.elapsed() < seconds(2), "took {:?}", world.elapsed());
        world.sleep(seconds(1)).await;
        let carried = || {
            let [peers, disks] =
                [NetworkPath::Heartbeat, NetworkPath::DiskControl].map(|it| world.carried(it));
            (peers.0 + disks.0, peers.1 + disks.1)
        };
        let (epoch, before) = (cluster.whole().await.epoch, carried());
        world.sleep(seconds(1)).await;
        let (packets, megabytes) = (carried().0 - before.0, (carried().1 - before.1) >> 20);
        assert!(packets < 64_000 && megabytes < 170, "{packets}, {megabytes} MiB");
        assert_eq!(events_after(&cluster, epoch), []);
    });
}

#[test]
fn among_many_a_death_or_a_silence_is_found_as_soon_and_a_hiccup_is_borne() {
    simulate(0..3, |world| async move {
        let cluster = start_many(&world, MANY, 6).await;
        let (epoch, victim) = (settle_in(&cluster).await, any_node(&world));
        cluster.node(victim).pause();
        world.sleep(millis(1700)).await;
        cluster.node(victim).resume();
        assert_eq!(settle_in(&cluster).await, epoch);
        let (limit, is_pivotal, reason) = [
            (100, false, Reason::Died),
            (2400, false, Reason::Silent),
            (1000, true, Reason::Silent),
        ][world.seed() as usize % 3];
        membership(&cluster, victim).set_pivotal(is_pivotal);
        world.sleep(seconds(1)).await;
        if reason == Reason::Died {
            cluster.node(victim).kill()
        } else {
            cluster.node(victim).pause()
        }
        world.within(millis(limit), cluster.members(all_but(victim))).await;
        assert_eq!(evictions_after(&cluster, epoch), [(victim, reason)]);
        world.heal_and_demand(seconds(5), cluster.whole()).await;
    });
}

#[test]
fn among_many_the_larger_side_of_a_split_survives() {
    simulate(0..2, |world| async move {
        let cluster = start_many(&world, MANY, 6).await;
        settle_in(&cluster).await;
        world.partition(&cluster.nodes()[..15], &cluster.nodes()[15..]);
        world.within(seconds(3), cluster.members(16..=MANY)).await;
    });
}

#[test]
fn among_many_a_slow_node_is_out_within_three_seconds() {
    simulate(0..LIMPS.len() as u64, |world| async move {
        let limp = LIMPS[world.seed() as usize % LIMPS.len()];
        let cluster = start_many(&world, MANY, 6).await;
        let (epoch, victim) = (settle_in(&cluster).await, any_node(&world));
        let eviction = world.within(seconds(3), cluster.members(all_but(victim)));
        during(limp.afflict(&cluster, cluster.node(victim)), eviction).await;
        assert_eq!(evictions_after(&cluster, epoch), [(victim, Reason::Slow(limp.slowness()))]);
    });
}

/// The others judge less often, and only the ends of a link can tell that it is cut.
#[test]
fn at_each_tempo_a_cut_link_and_the_silence_of_all_alert_members_are_found_in_time() {
    simulate(0..3, |world| async move {
        let nodes = [9, 17, 25][world.seed() as usize % 3];
        let cluster = start_many(&world, nodes, 6).await;
        settle_in(&cluster).await;
        world.partition(&[cluster.node(nodes - 1)], &[cluster.node(nodes)]);
        world.within(seconds(3), cluster.members(1..nodes)).await;
        world.heal_and_demand(seconds(30), cluster.whole()).await;
        settle_in(&cluster).await;
        (1..=4).for_each(|node| cluster.node(node).pause());
        world.within(seconds(3), cluster.members(5..=nodes)).await;
    });
}
