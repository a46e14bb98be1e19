//! Faults that are not repaired. If the cluster can survive them, it must settle while they last.

use std::time::Duration;

use conclave_instance::testing::SimulatedCluster;
use conclave_simulator::{LinkQuality, Process, World, simulate};
use futures::future::select_all;

use crate::drains::{Clients, ask, code, connect, increment, start, start_on};
use crate::run::{MILLISECOND, SECOND};

/// From the last fault until every row can be read and written again.
const BOUND: Duration = Duration::from_secs(10);

/// Returns once a transaction that writes to every leaf has committed through some instance.
pub async fn write_everywhere(cluster: &SimulatedCluster) {
    let through = |instance| async move {
        let attempt = async || {
            let mut connection = connect(cluster, instance).await.ok()?;
            let update = ["UPDATE counts SET filler = filler WHERE id % 10 = 0".to_owned().into()];
            connection.query(&update).await.ok().filter(|reply| code(reply).is_none())
        };
        while attempt().await.is_none() {
            cluster.world.sleep(50 * MILLISECOND).await;
        }
    };
    let instances = cluster.deployment.config.instances.iter();
    select_all(instances.map(|it| Box::pin(through(it.id.0)))).await;
}

fn harm_for_good(cluster: &SimulatedCluster, node: &Process) {
    let world = &cluster.world;
    let cut_from_some = |others: Vec<Process>| {
        let share = *world.choose(&[0.3, 0.6, 1.0]);
        let others = others.iter().filter(|&other| other != node && world.chance(share));
        others.for_each(|other| world.cut(node, other));
    };
    match world.random_in(0..8) {
        0 => world.choose(&[Process::kill, Process::cut_power, Process::pause])(node),
        1..=3 => cut_from_some(cluster.disks()),
        4 => cut_from_some(cluster.nodes()),
        5 => cut_from_some([cluster.nodes(), cluster.disks()].concat()),
        _ => {}
    }
}

/// The faults are those of the cluster service's test of the same name.
#[test]
fn whatever_else_stays_broken_one_sound_node_is_enough() {
    simulate(0..24, |world| async move {
        let cluster = start(&world, 2 + world.seed() as u16 % 3).await;
        let _load = Clients::start(&cluster);
        world.sleep(2 * SECOND).await;
        let (mut nodes, mut disks) = (cluster.nodes(), cluster.disks());
        let spared = world.random_in(0..nodes.len() as u64) as usize;
        nodes.remove(spared);
        let (mut shares, mut lacks_a_witness) = (&[0.0, 0.3, 0.7, 1.0][..], false);
        if world.chance(0.3) {
            shares = &[0.0, 1.0];
            let lost = disks.remove(world.random_in(0..disks.len() as u64) as usize);
            world.choose(&[Process::kill, Process::cut_power, Process::pause])(&lost);
            lacks_a_witness = lost != cluster.disk(4);
        }
        nodes.iter().for_each(|node| harm_for_good(&cluster, node));
        let share = *world.choose(shares);
        disks.iter().filter(|_| world.chance(share)).for_each(|disk| drop(disk.restart()));
        if lacks_a_witness && share == 1.0 {
            cluster.give_up_missing_disks(spared as u16 + 1);
        }

        world.within(BOUND, write_everywhere(&cluster)).await;
        world.sleep(BOUND).await;
        world.within(SECOND, write_everywhere(&cluster)).await;
    });
}

/// Unlike three of four, five disks of six can show that they are current, and need no operator.
#[test]
fn six_disks_that_restart_without_one_serve_again_by_themselves() {
    simulate(0..6, |world| async move {
        let cluster = start_on(&world, (2, 6), |_| {}).await;
        let _load = Clients::start(&cluster);
        world.sleep(2 * SECOND).await;
        let mut disks = cluster.disks();
        let lost = disks.remove(world.seed() as usize % 6);
        world.choose(&[Process::kill, Process::cut_power, Process::pause])(&lost);
        disks.iter().for_each(|disk| drop(disk.restart()));

        world.within(BOUND, write_everywhere(&cluster)).await;
        world.sleep(BOUND).await;
        world.within(SECOND, write_everywhere(&cluster)).await;
    });
}

#[test]
fn the_work_leaves_a_slow_hub_within_three_seconds() {
    simulate(0..12, |world| slow_down_the_hub(world, false));
}

#[test]
fn the_work_leaves_a_slow_hub_however_unlucky_the_others_are() {
    simulate(0..12, |world| slow_down_the_hub(world, true));
}

#[test]
fn the_work_leaves_a_hub_whose_link_is_lossy() {
    simulate(0..4, |world| async move {
        let cluster = start(&world, 3).await;
        let _load = Clients::start(&cluster);
        world.sleep(2 * SECOND).await;
        let hub = cluster.stack(1).unwrap().router.statistics().hub.unwrap().node.0;
        world.configure(|settings| settings.buggify = false);
        let lossy = LinkQuality { delay: Duration::ZERO..MILLISECOND, loss: 0.2 };
        for other in [cluster.nodes(), cluster.disks()].concat() {
            world.set_link_quality(&cluster.node(hub), &other, lossy.clone());
        }
        world.sleep(3 * SECOND).await;
        let mut connection = connect(&cluster, hub % 3 + 1).await.unwrap();
        for row in 1..=20 {
            let paid = world.within(SECOND / 4, ask(&mut connection, &increment(row))).await;
            assert_eq!(code(&paid), None);
            world.sleep(SECOND / 4).await;
        }
    });
}

/// Where the simulator puts a sound instance to sleep, for up to 2 s, while others wait for pages.
const STALL: &str = "pages: hear of a generation late";

/// After 3 s no payment may take over 250 ms. Only the time of those sleeps is excused, and once.
async fn slow_down_the_hub(world: World, may_stall: bool) {
    let cluster = start(&world, 3).await;
    let _load = Clients::start(&cluster);
    world.sleep(2 * SECOND).await;
    let hub = cluster.stack(1).unwrap().router.statistics().hub.unwrap().node.0;
    let (victim, other) = (cluster.node(hub), hub % 3 + 1);
    world.configure(|settings| settings.buggify = may_stall);
    let stalls = || world.probe_count(STALL) as u32;
    let (earlier, stall_max) = (stalls(), cluster.stack(other).unwrap().pages.lateness_max());
    let limp = async {
        match world.seed() % 4 {
            0 => victim.starve(20 * MILLISECOND),
            1 => victim.hang(),
            2 => {
                let late = LinkQuality { delay: 30 * MILLISECOND..31 * MILLISECOND, loss: 0.0 };
                let others = [cluster.nodes(), cluster.disks()].concat();
                others.iter().for_each(|to| world.set_link_quality(&victim, to, late.clone()));
            }
            _ => {
                for _ in 0..10 {
                    victim.pause();
                    world.sleep(900 * MILLISECOND).await;
                    victim.resume();
                    world.sleep(20 * MILLISECOND).await;
                }
            }
        }
    };
    let watch = async {
        world.sleep(3 * SECOND).await;
        let mut connection = connect(&cluster, other).await.unwrap();
        assert_eq!(cluster.stack(other).unwrap().membership.view().members.len(), 2);
        let mut late = Duration::ZERO;
        for row in 1..=20 {
            let asked = world.elapsed();
            let paid = world.within(BOUND, ask(&mut connection, &increment(row))).await;
            assert_eq!(code(&paid), None);
            late += (world.elapsed() - asked).saturating_sub(SECOND / 4);
            assert!(late <= stall_max * (stalls() - earlier), "payments were {late:?} late");
        }
        assert!(cluster.status().await.instances[usize::from(hub) - 1].slow.is_some());
    };
    tokio::join!(biased; limp, watch);
}
