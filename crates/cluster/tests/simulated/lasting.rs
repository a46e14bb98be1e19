//! Faults that are never repaired. If the cluster can survive them, it must serve while they last.

use std::time::Duration;

use conclave_cluster::testing::{Life, Shape};
use conclave_disk::Priority;
use conclave_simulator::{Process, World, simulate};
use conclave_types::Epoch;
use futures::future::join_all;

use crate::harness::*;

/// From the last fault until the cluster serves.
const BOUND: Duration = seconds(10);

/// Whether this member can do all that serving takes: be confirmed, write to every disk of the
/// group, and call every other member.
async fn is_able(life: Life<()>) -> bool {
    let (runtime, membership) = (life.runtime.clone(), life.membership.clone());
    let trial = async move {
        let view = membership.view();
        let clients = view.group().map(|(disk, _)| data_client(&runtime, &membership, disk));
        let clients = Vec::from_iter(clients);
        let writes = join_all(clients.iter().map(|it| write(it, Priority::Redo))).await;
        let calls = join_all(view.members.iter().map(|&it| echo(&membership, it))).await;
        membership.confirm().await.is_ok()
            && writes.iter().all(Result::is_ok)
            && calls.iter().all(Result::is_ok)
    };
    life.run(trial).await == Some(true)
}

/// The epoch in which the members last changed, if they all serve.
async fn serving_since(cluster: &Cluster) -> Option<Epoch> {
    let lives = (1..=cluster.shape.nodes).filter_map(|node| cluster.life(node));
    let view = lives.map(|life| life.membership.view()).max_by_key(|view| view.epoch)?;
    let lives: Option<Vec<_>> = view.members.iter().map(|it| cluster.life(it.node.0)).collect();
    let trials = join_all(lives?.into_iter().map(is_able));
    let outcomes = cluster.world.runtime().timeout(millis(200), trials).await.ok()?;
    outcomes.iter().all(|&is_able| is_able).then_some(view.members_since)
}

/// Demands service in time, and that the members then come to rest.
async fn demand_service(cluster: &Cluster) {
    let world = &cluster.world;
    let served = async || loop {
        match serving_since(cluster).await {
            Some(epoch) => return epoch,
            None => world.sleep(millis(50)).await,
        }
    };
    world.within(BOUND, served()).await;
    world.sleep(BOUND).await;
    let epoch = world.within(seconds(1), served()).await;
    world.sleep(BOUND).await;
    assert_eq!(world.within(seconds(1), served()).await, epoch, "the members keep changing");
}

#[test]
fn a_member_cut_from_mirrors_that_restart_gives_way_to_the_others() {
    simulate(0..12, |world| async move {
        let cluster = start(&world, Shape::new(3, 6)).await;
        settle_in(&cluster).await;
        // With no vote disk among them, or with one.
        let pair = if world.seed() % 2 == 0 { [5, 6] } else { [3, 4] }.map(|it| cluster.disk(it));
        let victim = world.seed() as u16 / 2 % 3 + 1;
        world.partition(&[cluster.node(victim)], &pair);
        pair.iter().for_each(|disk| drop(disk.restart()));
        world.sleep(seconds(3)).await;
        assert!(serving_since(&cluster).await.is_some() && cluster.life(victim).is_none());
        demand_service(&cluster).await;
    });
}

#[test]
fn the_others_are_not_admitted_again_and_again_by_a_member_that_is_cut_off() {
    simulate(0..6, |world| async move {
        let cluster = start(&world, Shape::new(3, 6)).await;
        let epoch = settle_in(&cluster).await;
        let pair = [5, 6].map(|it| cluster.disk(it));
        world.partition(&[cluster.node(world.seed() as u16 % 3 + 1)], &pair);
        pair.iter().for_each(|disk| drop(disk.restart()));
        demand_service(&cluster).await;
        let evictions = evictions_after(&cluster, epoch);
        assert!(evictions.len() <= 3, "{evictions:?}");
    });
}

fn cut_somehow(world: &World, one: &Process, other: &Process) {
    match world.random_in(0..4) {
        0 => world.cut_one_way(one, other),
        1 => world.cut_one_way(other, one),
        _ => world.cut(one, other),
    }
}

fn harm_for_good(cluster: &Cluster, node: &Process) {
    let world = &cluster.world;
    let cut_from_some = |others: Vec<Process>| {
        let share = *world.choose(&[0.2, 0.5, 1.0]);
        let others = others.iter().filter(|&other| other != node && world.chance(share));
        others.for_each(|other| cut_somehow(world, node, other));
    };
    match world.random_in(0..10) {
        0 => world.choose(&[Process::kill, Process::cut_power, Process::pause])(node),
        1..=4 => cut_from_some(cluster.disks()),
        5 => cut_from_some(cluster.nodes()),
        6 => cut_from_some([cluster.nodes(), cluster.disks()].concat()),
        _ => {}
    }
}

/// One node is spared. Any disks restart, or else one is lost and all or none of the others restart:
/// a cold start with one disk lost and another behind its mirror waits, by invariant 9. So does one
/// of only four disks that has lost a vote disk, by invariant 10, until the operator gives that up.
#[test]
fn whatever_else_stays_broken_one_sound_node_is_enough() {
    simulate(0..64, |world| async move {
        let shape = Shape::new(world.random_in(2..6) as u16, 2 * world.random_in(2..4) as u16);
        let cluster = start(&world, shape).await;
        settle_in(&cluster).await;
        let (mut nodes, mut disks) = (cluster.nodes(), cluster.disks());
        let spared = world.random_in(0..nodes.len() as u64) as usize;
        nodes.remove(spared);
        let (mut shares, mut lacks_a_witness) = (&[0.0, 0.3, 0.7, 1.0][..], false);
        if world.chance(0.3) {
            shares = &[0.0, 1.0];
            let lost = disks.remove(world.random_in(0..disks.len() as u64) as usize);
            world.choose(&[Process::kill, Process::cut_power, Process::pause])(&lost);
            lacks_a_witness = cluster.shape.disks == 4 && lost != cluster.disk(4);
        }
        nodes.iter().for_each(|node| harm_for_good(&cluster, node));
        let longest = *world.choose(&[millis(1), seconds(3)]);
        world.sleep(world.random_duration(Duration::ZERO..longest)).await;
        let share = *world.choose(shares);
        disks.iter().filter(|_| world.chance(share)).for_each(|disk| drop(disk.restart()));
        if lacks_a_witness && share == 1.0 {
            cluster.give_up_missing_disks(spared as u16 + 1);
        }
        demand_service(&cluster).await;
    });
}

#[test]
fn a_ballot_does_not_wait_for_a_voter_that_has_fallen_silent() {
    simulate(0..8, |world| async move {
        let cluster = start(&world, Shape::new(3, 6)).await;
        settle_in(&cluster).await;
        cluster.disk(1).cut_power();
        cluster.node(1).kill();
        cluster.disk(3).restart();
        world.within(seconds(3), cluster.members([2, 3])).await;
    });
}

#[test]
fn nobody_is_evicted_by_load() {
    simulate(0..12, |world| async move {
        let cluster = start(&world, Shape::new(3, 4)).await;
        let epoch = settle_in(&cluster).await;
        let busy = if world.seed() % 4 == 0 { cluster.nodes() } else { vec![cluster.node(2)] };
        busy.iter().for_each(|node| node.overload(seconds(1 + world.seed() % 3)));
        let (caller, callee) = (membership(&cluster, 1), membership(&cluster, 2).me());
        let mut call = std::pin::pin!(echo(&caller, callee));
        let early = world.runtime().timeout(seconds(40), &mut call).await;
        let late = async { if let Ok(reply) = early { reply } else { call.await } };
        world.heal_and_demand(seconds(5), late).await.unwrap();
        assert_eq!(settle_in(&cluster).await, epoch);
    });
}
