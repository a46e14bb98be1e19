//! Nodes whose heartbeats are sound although they are not. Each must cost only itself.

use conclave_cluster::testing::Shape;
use conclave_cluster::{Event, Reason, join};
use conclave_simulator::{NetworkPath, simulate};
use conclave_types::{Epoch, NodeId};

use crate::harness::*;

fn admissions_after(cluster: &Cluster, epoch: Epoch) -> usize {
    events_after(cluster, epoch).iter().filter(|it| matches!(it, Event::Admitted(_))).count()
}

#[test]
fn a_node_without_a_mesh_goes_whatever_its_number_and_stays_out_until_it_has_one() {
    simulate(0..6, |world| async move {
        let cluster = start(&world, Shape::new(3, 4)).await;
        let epoch = settle_in(&cluster).await;
        let victim = world.seed() as u16 % 3 + 1;
        let others = Vec::from_iter((1..=3).filter(|&it| it != victim));
        for &other in &others {
            world.cut_path(&cluster.node(victim), &cluster.node(other), NetworkPath::Mesh);
        }
        // Only one of its links has anything to carry.
        let (caller, callee) = (membership(&cluster, others[1]), membership(&cluster, victim).me());
        world.within(seconds(11), echo(&caller, callee)).await.unwrap_err();
        world.sleep(seconds(40)).await;
        assert_eq!(events_after(&cluster, epoch).len(), 1, "{:?}", events_after(&cluster, epoch));
        world.heal_and_demand(seconds(2), cluster.whole()).await;
    });
}

#[test]
fn a_node_without_a_mesh_is_out_within_four_seconds() {
    simulate(0..4, |world| async move {
        let cluster = start(&world, Shape::new(3, 4)).await;
        settle_in(&cluster).await;
        for other in [1, 2] {
            world.cut_path(&cluster.node(3), &cluster.node(other), NetworkPath::Mesh);
        }
        let (caller, callee) = (membership(&cluster, 1), membership(&cluster, 3).me());
        let call = world.runtime().timeout(seconds(4), echo(&caller, callee)).await;
        assert!(call.is_ok(), "the others still wait for it");
    });
}

#[test]
fn a_node_whose_blocks_do_not_reach_a_disk_is_not_admitted() {
    simulate(0..4, |world| async move {
        let cluster = start(&world, Shape::new(3, 4)).await;
        let epoch = settle_in(&cluster).await;
        let (node, disk) = (cluster.node(3), cluster.disk(4));
        match world.seed() % 2 {
            0 => world.cut_path(&node, &disk, NetworkPath::DiskData),
            _ => cluster.disks().iter().for_each(|disk| {
                world.delay_path(&node, disk, NetworkPath::DiskData, seconds(3)..seconds(4));
            }),
        }
        node.restart();
        world.sleep(seconds(40)).await;
        assert_eq!(events_after(&cluster, epoch).len(), 1);
        world.heal_and_demand(seconds(5), cluster.whole()).await;
    });
}

#[test]
fn a_node_that_keeps_crashing_rests_for_longer_each_time() {
    simulate(0..2, |world| async move {
        let cluster = start(&world, Shape::new(3, 4)).await;
        let epoch = settle_in(&cluster).await;
        let crashes = async {
            loop {
                let life = cluster.next_life(2).await;
                world.sleep(millis(100)).await;
                match world.seed() % 2 {
                    0 => drop(cluster.node(2).restart()),
                    _ => life.membership.leave().await,
                }
            }
        };
        let _ = world.runtime().timeout(seconds(100), crashes).await;
        assert!(admissions_after(&cluster, epoch) <= 8, "{}", admissions_after(&cluster, epoch));
        world.within(seconds(33), cluster.whole()).await;
        // One life of ordinary length wipes the slate.
        world.sleep(seconds(30)).await;
        cluster.node(2).restart();
        world.within(millis(500), cluster.whole()).await;
    });
}

#[test]
fn a_node_that_is_started_twice_does_not_cost_the_first_its_membership() {
    simulate(0..4, |world| async move {
        let count = [3, 1][world.seed() as usize % 2];
        let cluster = start(&world, Shape::new(count, 4)).await;
        let epoch = settle_in(&cluster).await;
        let mut config = cluster.shape.config();
        let addresses = config.nodes.get_mut(&NodeId(1)).unwrap();
        (addresses.mesh, addresses.heartbeat) = ("twin:1".to_owned(), "twin:2".to_owned());
        let runtime = world.process("twin").boot();
        runtime.clone().spawn(async move {
            let _membership = join(&runtime, &config, NodeId(1)).await;
            std::future::pending::<()>().await
        });
        world.sleep(seconds(30)).await;
        assert_eq!(cluster.life(1).map(|it| it.membership.view().epoch), Some(epoch));
    });
}

/// Its repair may be a while ago, and what then kills it something else.
#[test]
fn a_node_that_has_outlived_its_crash_loop_is_soon_back_after_its_next_death() {
    simulate(0..2, |world| async move {
        let cluster = start(&world, Shape::new(3, 4)).await;
        for _ in 0..8 {
            cluster.next_life(2).await;
            world.sleep(millis(500)).await;
            cluster.node(2).restart();
        }
        cluster.whole().await;
        world.sleep(seconds(4)).await;
        cluster.node(2).restart();
        world.within(seconds(9), cluster.whole()).await;
    });
}

#[test]
fn a_hiccup_at_the_moment_that_a_link_times_out_costs_no_membership() {
    simulate(0..8, |world| async move {
        let cluster = start(&world, Shape::new(4, 4)).await;
        let epoch = settle_in(&cluster).await;
        world.cut(&cluster.node(1), &cluster.node(2));
        world.sleep(millis(700)).await;
        cluster.node(4).pause();
        world.sleep(millis(1600)).await;
        cluster.node(4).resume();
        world.sleep(seconds(5)).await;
        assert_eq!(evictions_after(&cluster, epoch), [(2, Reason::Partitioned)]);
    });
}
