//! Links between nodes that are slow, although no one node is slow beside most others.

use std::time::Duration;

use conclave_cluster::testing::Shape;
use conclave_simulator::{LinkQuality, NetworkPath, Process, World, simulate};
use futures::future::join_all;

use crate::harness::*;

fn slow_down(cluster: &Cluster, one: &Process, other: &Process, each_way: Duration) {
    let quality = LinkQuality { delay: each_way..each_way + millis(1), loss: 0.0 };
    cluster.world.set_link_quality(one, other, quality.clone());
    cluster.world.set_link_quality(other, one, quality);
}

/// Exactly `survivors` go on, and the others stay out for as long as the fault lasts.
async fn demand_survivors(cluster: &Cluster, survivors: &[u16], bound: Duration) {
    let view = cluster.world.within(bound, cluster.members(survivors.iter().copied())).await;
    cluster.world.sleep(seconds(20)).await;
    assert_eq!(membership(cluster, survivors[0]).view().epoch, view.epoch);
}

/// Whatever either of the two asks of the other takes long, and the rest wait behind that.
#[test]
fn one_end_of_a_slow_link_goes() {
    simulate(0..9, |world| async move {
        let count = [4, 3, 2][world.seed() as usize % 3];
        let each_way = millis([400, 120, 850][world.seed() as usize / 3 % 3]);
        let cluster = start(&world, Shape::new(count, 4)).await;
        settle_in(&cluster).await;
        slow_down(&cluster, &cluster.node(1), &cluster.node(2), each_way);
        let survivors = Vec::from_iter((1..=count).filter(|&it| it != 2));
        demand_survivors(&cluster, &survivors, millis(3500)).await;
        world.heal_and_demand(seconds(5), cluster.whole()).await;
    });
}

#[test]
fn one_link_that_only_lengthens_a_payment_costs_no_membership() {
    simulate(0..2, |world| async move {
        let cluster = start(&world, Shape::new(3 + world.seed() as u16 % 2, 4)).await;
        let epoch = settle_in(&cluster).await;
        slow_down(&cluster, &cluster.node(1), &cluster.node(2), millis(40));
        world.sleep(seconds(10)).await;
        assert_eq!(events_after(&cluster, epoch), []);
    });
}

#[test]
fn the_quick_nodes_go_on_although_half_or_more_are_behind_slow_links() {
    simulate(0..6, |world| async move {
        let (count, slow, each_way) =
            [(4, 2, 30), (4, 2, 400), (4, 3, 400), (3, 2, 150), (8, 5, 30), (2, 1, 400)]
                [world.seed() as usize % 6];
        let cluster = start(&world, Shape::new(count, 4)).await;
        settle_in(&cluster).await;
        for node in 1..=slow {
            for other in [cluster.nodes(), cluster.disks()].concat() {
                slow_down(&cluster, &cluster.node(node), &other, millis(each_way));
            }
        }
        demand_survivors(&cluster, &Vec::from_iter(slow + 1..=count), millis(3500)).await;
        world.heal_and_demand(seconds(5), cluster.whole()).await;
    });
}

#[test]
fn the_steady_nodes_go_on_although_half_or_more_run_in_fits() {
    simulate(0..4, |world| async move {
        let limping = 2 + world.seed() as u16 % 2;
        let cluster = start(&world, Shape::new(4, 4)).await;
        settle_in(&cluster).await;
        let limp = async |node: Process| loop {
            node.pause();
            world.sleep(millis(900)).await;
            node.resume();
            world.sleep(millis(20)).await;
        };
        let survivors = Vec::from_iter(limping + 1..=4);
        tokio::select! {
            biased;
            () = demand_survivors(&cluster, &survivors, seconds(4)) => {}
            _ = join_all((1..=limping).map(|it| limp(cluster.node(it)))) => unreachable!(),
        }
        world.heal_and_demand(seconds(5), cluster.whole()).await;
    });
}

#[test]
fn a_node_whose_mesh_alone_is_slow_goes_and_stays_out() {
    simulate(0..6, |world| async move {
        let cluster = start(&world, Shape::new(3, 4)).await;
        settle_in(&cluster).await;
        let delay = millis([500, 800, 3000][world.seed() as usize % 3]);
        for other in [2, 3] {
            world.delay_path(
                &cluster.node(1),
                &cluster.node(other),
                NetworkPath::Mesh,
                delay..delay * 9 / 8,
            );
        }
        let (caller, callee) = (membership(&cluster, 2), membership(&cluster, 1).me());
        let calls = async { while echo(&caller, callee).await.is_ok() {} };
        tokio::join!(biased; calls, demand_survivors(&cluster, &[2, 3], millis(3500)));
        world.heal_and_demand(seconds(8), cluster.whole()).await;
    });
}

/// The mesh runs among the ordinary tasks, so it is as slow as they are.
#[test]
fn a_mesh_that_is_slow_because_its_nodes_are_busy_costs_nobody_a_membership() {
    simulate(0..12, |world| async move {
        let cluster = start(&world, Shape::new(3, 4)).await;
        let epoch = settle_in(&cluster).await;
        let lag = millis([30, 80, 150, 250, 500, 1500][world.seed() as usize % 6]);
        let busy = 1 + 2 * (world.seed() as usize / 6 % 2);
        let (caller, callee) = (membership(&cluster, 2), membership(&cluster, 1).me());
        let calls = async {
            while echo(&caller, callee).await.is_ok() {
                world.sleep(millis(20)).await;
            }
        };
        let bursts = async {
            for lag in [lag, Duration::ZERO].repeat(4) {
                cluster.nodes()[..busy].iter().for_each(|node| node.overload(lag));
                world.sleep(world.random_duration(seconds(1)..seconds(6))).await;
            }
        };
        tokio::select! { biased; () = bursts => {}, () = calls => {} }
        assert_eq!(events_after(&cluster, epoch), []);
    });
}

/// One node's tasks wait for `lag`, and another loses its mesh. The seed says which they are.
async fn lose_a_mesh_beside_an_overloaded_node(world: &World, lag: Duration) {
    let cluster = start(world, Shape::new(3, 4)).await;
    let epoch = settle_in(&cluster).await;
    let [busy, sound, victim] =
        [[1, 2, 3], [1, 3, 2], [3, 2, 1], [2, 3, 1]][world.seed() as usize % 4];
    cluster.node(busy).overload(lag);
    for other in [busy, sound] {
        world.cut_path(&cluster.node(victim), &cluster.node(other), NetworkPath::Mesh);
    }
    let (caller, callee) = (membership(&cluster, sound), membership(&cluster, victim).me());
    let _ = world.runtime().timeout(seconds(4), echo(&caller, callee)).await;
    assert!(!caller.view().contains(callee), "the others still wait for it");
    assert_eq!(caller.view().members.len(), 2, "{:?}", events_after(&cluster, epoch));
}

#[test]
fn beside_an_overloaded_node_one_without_a_mesh_is_out_within_four_seconds() {
    simulate(0..8, |world| async move {
        lose_a_mesh_beside_an_overloaded_node(&world, millis(50)).await;
    });
}

#[test]
fn beside_a_node_that_hardly_runs_one_without_a_mesh_is_out_within_four_seconds() {
    simulate(0..8, |world| async move {
        lose_a_mesh_beside_an_overloaded_node(&world, millis(500)).await;
    });
}

async fn lose_the_mesh_of_an_overloaded_node(world: &World, lag: Duration) {
    let cluster = start(world, Shape::new(3, 4)).await;
    settle_in(&cluster).await;
    cluster.node(1).overload(lag);
    for other in [2, 3] {
        world.cut_path(&cluster.node(1), &cluster.node(other), NetworkPath::Mesh);
    }
    let (caller, callee) = (membership(&cluster, 2), membership(&cluster, 1).me());
    let _ = world.runtime().timeout(seconds(4), echo(&caller, callee)).await;
    assert!(!caller.view().contains(callee), "the others still wait for it");
    assert_eq!(caller.view().members.len(), 2);
}

#[test]
fn an_overloaded_node_without_a_mesh_is_out_within_four_seconds() {
    simulate(0..4, |world| async move {
        lose_the_mesh_of_an_overloaded_node(&world, millis(50)).await;
    });
}

#[test]
fn a_node_that_hardly_runs_and_has_no_mesh_is_out_within_four_seconds() {
    simulate(0..8, |world| async move {
        lose_the_mesh_of_an_overloaded_node(&world, millis(500)).await;
    });
}
