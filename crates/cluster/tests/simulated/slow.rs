//! Nodes that are slow rather than dead.

use std::future::pending;
use std::time::Duration;

use conclave_cluster::testing::Shape;
use conclave_cluster::{Reason, Slowness, observe};
use conclave_simulator::{LinkQuality, Process, simulate};
use conclave_types::NodeId;
use futures::future::join_all;

use crate::harness::*;

#[derive(Clone, Copy, Debug)]
pub enum Limp {
    Delay(u64),
    Loss(f64),
    /// Milliseconds of running, and of being stopped.
    Fits(u64, u64),
    Starvation,
    Deadlock,
}

pub const LIMPS: [Limp; 8] = [
    Limp::Delay(30),
    Limp::Delay(400),
    Limp::Loss(0.2),
    Limp::Fits(20, 900),
    Limp::Fits(10, 90),
    Limp::Fits(100, 400),
    Limp::Starvation,
    Limp::Deadlock,
];

impl Limp {
    pub fn slowness(self) -> Slowness {
        match self {
            Self::Starvation => Slowness::Starved,
            Self::Deadlock => Slowness::Stuck,
            _ => Slowness::Late,
        }
    }

    /// It never ends. Once it is dropped, healing the world undoes the rest.
    pub async fn afflict(self, cluster: &Cluster, victim: Process) {
        let world = &cluster.world;
        let degrade = |delay: u64, loss| {
            let quality = LinkQuality { delay: millis(delay)..millis(delay + 1), loss };
            for other in [cluster.nodes(), cluster.disks()].concat() {
                world.set_link_quality(&victim, &other, quality.clone());
            }
        };
        match self {
            Self::Delay(delay) => degrade(delay, 0.0),
            Self::Loss(loss) => degrade(0, loss),
            Self::Starvation => victim.starve(millis(20)),
            Self::Deadlock => victim.hang(),
            Self::Fits(running, stopped) => loop {
                victim.pause();
                world.sleep(millis(stopped)).await;
                victim.resume();
                world.sleep(millis(running)).await;
            },
        }
        pending().await
    }
}

pub async fn during<T>(fault: impl Future, course: impl Future<Output = T>) -> T {
    tokio::select! {
        biased;
        _ = fault => unreachable!("it never ends"),
        outcome = course => outcome,
    }
}

#[test]
fn a_slow_node_is_out_within_three_seconds_and_named_and_stays_out_until_it_is_well() {
    simulate(0..24, |world| async move {
        let limp = LIMPS[world.seed() as usize % LIMPS.len()];
        let count = [2, 3, 8][world.seed() as usize % 3];
        let cluster = start(&world, Shape::new(count, 4)).await;
        let epoch = settle_in(&cluster).await;
        let victim = 1 + world.random_in(0..count.into()) as u16;
        let course = async {
            world.within(seconds(3), cluster.members((1..=count).filter(|&it| it != victim))).await;
            world.sleep(seconds(30)).await;
            let seen = observe(&world.runtime(), &cluster.shape.config()).await.unwrap();
            let slow = seen.nodes.iter().filter_map(|(&id, it)| Some((id, it.slowness?)));
            assert_eq!(Vec::from_iter(slow), [(NodeId(victim), limp.slowness())], "{limp:?}");
            assert_eq!(events_after(&cluster, epoch).len(), 1, "{limp:?}");
        };
        during(limp.afflict(&cluster, cluster.node(victim)), course).await;
        world.heal_and_demand(seconds(5), cluster.whole()).await;
        assert_eq!(evictions_after(&cluster, epoch), [(victim, Reason::Slow(limp.slowness()))]);
    });
}

/// A hub is not excused, and neither is a node that crawls.
#[test]
fn a_node_that_is_late_during_its_own_bulk_load_stays_until_that_has_ended() {
    simulate(0..8, |world| async move {
        let limps = [Limp::Delay(30), Limp::Fits(40, 60), Limp::Delay(30), Limp::Delay(400)];
        let (case, count) = (world.seed() as usize % 4, [3, 8][world.seed() as usize / 4 % 2]);
        let cluster = start(&world, Shape::new(count, 4)).await;
        let (epoch, loader) = (settle_in(&cluster).await, membership(&cluster, 2));
        loader.set_pivotal(case == 2);
        let course = async {
            let loading = loader.begin_bulk_load();
            world.sleep(seconds(if case < 2 { 15 } else { 3 })).await;
            assert_eq!(evictions_after(&cluster, epoch).is_empty(), case < 2);
            drop(loading);
            world.within(seconds(5), cluster.members((1..=count).filter(|&it| it != 2))).await;
        };
        during(limps[case].afflict(&cluster, cluster.node(2)), course).await;
    });
}

#[test]
fn when_all_are_equally_slow_nothing_moves() {
    simulate(0..21, |world| async move {
        let limp = LIMPS[world.seed() as usize % (LIMPS.len() - 1)];
        let cluster = start(&world, Shape::new([2, 3, 8][world.seed() as usize % 3], 4)).await;
        let epoch = settle_in(&cluster).await;
        let all = join_all(cluster.nodes().into_iter().map(|node| limp.afflict(&cluster, node)));
        during(all, world.sleep(seconds(20))).await;
        world.heal();
        settle_in(&cluster).await;
        let mut evictions = evictions_after(&cluster, epoch);
        // Much loss may silence a link for as long as a cut does.
        evictions
            .retain(|(_, why)| matches!(why, Reason::Slow(_)) || !matches!(limp, Limp::Loss(_)));
        assert_eq!(evictions, [], "{limp:?}");
    });
}

#[test]
fn hiccups_are_no_limp() {
    simulate(0..8, |world| async move {
        let cluster = start(&world, Shape::new(3, 4)).await;
        let epoch = settle_in(&cluster).await;
        for _ in 0..20 {
            cluster.node(1).pause();
            world.sleep(world.random_duration(Duration::ZERO..millis(1700))).await;
            cluster.node(1).resume();
            world.sleep(world.random_duration(seconds(1)..seconds(3))).await;
        }
        assert_eq!(events_after(&cluster, epoch), []);
    });
}

/// Whoever has the work is slow, and is well as soon as it has lost it.
#[test]
fn slowness_that_follows_the_work_does_not_chase_it_around() {
    simulate(0..2, |world| async move {
        let cluster = start(&world, Shape::new(4, 4)).await;
        let epoch = settle_in(&cluster).await;
        while world.elapsed() < seconds(300) {
            let view = (1..=4).find_map(|it| cluster.life(it)).unwrap().membership.view();
            assert!(view.members.len() >= 2, "{:?}", view.members);
            let busy = view.control.node.0;
            let evicted = async { membership(&cluster, busy).evicted().await };
            during(Limp::Starvation.afflict(&cluster, cluster.node(busy)), evicted).await;
            world.heal();
            world.sleep(millis(200)).await;
        }
        let evictions = evictions_after(&cluster, epoch);
        assert!(evictions.len() <= 10, "{evictions:?}");
    });
}

#[test]
fn a_node_at_work_may_fill_its_own_link_but_goes_if_every_answer_is_late() {
    simulate(0..6, |world| async move {
        let count = [3, 8][world.seed() as usize % 2];
        let cluster = start(&world, Shape::new(count, 4)).await;
        let (epoch, busy) = (settle_in(&cluster).await, cluster.node(count));
        busy.overload(Duration::from_micros(100));
        world.sleep(seconds(2)).await;
        for other in [cluster.nodes(), cluster.disks()].concat() {
            let queue = LinkQuality { delay: millis(0)..millis(60), loss: 0.0 };
            world.set_link_quality(&busy, &other, queue);
        }
        world.sleep(seconds(20)).await;
        assert_eq!(events_after(&cluster, epoch), []);
        let eviction = world.within(seconds(3), cluster.members(1..count));
        during(Limp::Delay(30).afflict(&cluster, busy), eviction).await;
    });
}

/// Its heartbeats are as quick as ever. A bystander that has just gone for being late, and is well again, is no excuse.
#[test]
fn a_hub_goes_if_its_host_withholds_most_of_its_time_and_those_of_the_others_do_not() {
    simulate(0..5, |world| async move {
        let cluster = start(&world, Shape::new(4, 4)).await;
        let (epoch, hub) = (settle_in(&cluster).await, cluster.node(1));
        let (own, others, is_pivotal, goes) = [
            (0.64, 0.04, true, true),
            (0.64, 0.04, true, true),
            (0.64, 0.04, false, false),
            (0.35, 0.04, true, false),
            (0.64, 0.5, true, false),
        ][world.seed() as usize % 5];
        cluster.nodes().iter().for_each(|it| it.withhold(others));
        hub.overload(Duration::from_micros(100));
        cluster.nodes()[1..]
            .iter()
            .filter(|_| others > 0.1)
            .take(2)
            .for_each(|it| it.overload(Duration::from_micros(100)));
        hub.withhold(own);
        world.sleep(seconds(6)).await;
        if world.seed() % 5 == 1 {
            let evicted = async { membership(&cluster, 4).evicted().await };
            during(Limp::Delay(30).afflict(&cluster, cluster.node(4)), evicted).await;
            world.repair_network();
        }
        let life = membership(&cluster, 1);
        life.set_pivotal(is_pivotal);
        let patience = seconds(if goes { 2 } else { 15 });
        assert_eq!(world.runtime().timeout(patience, life.evicted()).await.is_ok(), goes);
        world.sleep(millis(200)).await;
        let starved = (1, Reason::Slow(Slowness::Starved));
        assert_eq!(evictions_after(&cluster, epoch).contains(&starved), goes);
    });
}

#[test]
fn a_hub_whose_own_reads_fill_its_link_stays_unless_it_crawls() {
    simulate(0..4, |world| async move {
        let cluster = start(&world, Shape::new(3, 4)).await;
        let (epoch, hub) = (settle_in(&cluster).await, membership(&cluster, 2));
        let crawls = world.seed() % 2 == 1;
        hub.set_pivotal(true);
        let course = async {
            for _ in 0..40 {
                hub.note_heavy_reads();
                world.sleep(millis(250)).await;
            }
            assert_eq!(evictions_after(&cluster, epoch).is_empty(), !crawls);
            world.within(seconds(5), cluster.members([1, 3])).await;
        };
        let limp = Limp::Delay(if crawls { 200 } else { 30 });
        during(limp.afflict(&cluster, cluster.node(2)), course).await;
    });
}

#[test]
fn a_disk_that_loses_many_packets_goes_and_stays_out_unless_its_mirror_does_too() {
    simulate(0..9, |world| async move {
        let cluster = start(&world, Shape::new(3, 6)).await;
        let epoch = settle_in(&cluster).await;
        let pair =
            membership(&cluster, 1).view().mirror_sets[world.seed() as usize / 3 % 3].clone();
        let (count, loss, goes) =
            [(1, 0.25, true), (1, 0.01, false), (2, 0.1, false)][world.seed() as usize % 3];
        for (node, disk) in
            cluster.nodes().iter().flat_map(|it| pair[..count].iter().map(move |disk| (it, disk)))
        {
            let quality = LinkQuality { delay: millis(0)..millis(1), loss };
            world.set_link_quality(node, &cluster.disk(disk.0), quality.clone());
            world.set_link_quality(&cluster.disk(disk.0), node, quality);
        }
        world.sleep(seconds(20)).await;
        for _ in 0..40 {
            let view = membership(&cluster, 1).view();
            assert_eq!(pair.iter().any(|it| !view.disks[it].in_group()), goes);
            world.sleep(seconds(1)).await;
        }
        assert_eq!(evictions_after(&cluster, epoch), []);
        world.heal_and_demand(seconds(20), cluster.whole()).await;
    });
}

#[test]
fn a_long_recovery_excuses_only_a_link_that_is_somewhat_late() {
    simulate(0..LIMPS.len() as u64, |world| async move {
        let (limp, cluster) =
            (LIMPS[world.seed() as usize % LIMPS.len()], start(&world, Shape::new(4, 4)).await);
        let epoch = settle_in(&cluster).await;
        (1..=4).for_each(|node| membership(&cluster, node).expect_full_links(seconds(10)));
        let course = async {
            if matches!(limp, Limp::Delay(30) | Limp::Fits(_, ..100)) {
                world.sleep(seconds(10)).await;
            }
            if matches!(limp, Limp::Delay(30)) {
                assert_eq!(events_after(&cluster, epoch), []);
            }
            world.within(seconds(3), cluster.members(1..4)).await;
        };
        during(limp.afflict(&cluster, cluster.node(4)), course).await;
    });
}
