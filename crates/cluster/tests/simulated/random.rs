//! Faults drawn at random, under the checkers, ending with everything healed and whole.

use std::sync::Arc;
use std::time::Duration;

use conclave_cluster::testing::Shape;
use conclave_cluster::{Change, Published};
use conclave_simulator::{
    DeviceFailure, DeviceSpeed, Fault, Mayhem, Probe, Process, World, simulate,
};
use conclave_types::{DiskId, Epoch};
use parking_lot::Mutex;

use crate::harness::*;

const STORM: Duration = seconds(30);

/// Failed disks rest for longer each time, and connections that were cut take a while to time out.
const HEALING: Duration = seconds(60);

fn random_shape(world: &World) -> Shape {
    let mut shape = Shape::new(world.random_in(1..6) as u16, 2 * world.random_in(2..5) as u16);
    if shape.disks > 4 && world.chance(0.3) {
        shape.vote_disks = 5;
    }
    // Far too hasty in some runs, so that wrong verdicts and rival ballots are common.
    let haste = *world.choose(&[1, 1, 4, 10]);
    let settings = &mut shape.settings;
    for timeout in
        [&mut settings.node_timeout, &mut settings.disk_timeout, &mut settings.cut_timeout]
    {
        *timeout /= haste.min(4);
    }
    settings.suspicion /= haste.min(3);
    settings.failed_disk_rest = millis(500);
    settings.stagger = if haste == 10 { Duration::ZERO } else { settings.stagger };
    shape
}

/// Stops processes at the steps of an epoch change, where chance would seldom find them.
fn strike_between_steps(world: &World, until: Duration) {
    let its_world = world.clone();
    world.observe(move |origin, &Probe(name)| {
        let world = its_world.clone();
        if name.starts_with("cluster: step") && origin.time < until && world.chance(0.15) {
            let process = origin.process.clone();
            let stop = *world.choose(&[Process::kill, Process::pause, Process::cut_power]);
            world.runtime().spawn(async move {
                world.sleep(world.random_duration(Duration::ZERO..millis(2))).await;
                stop(&process);
                world.sleep(world.random_duration(Duration::ZERO..seconds(4))).await;
                process.revive();
            });
        }
    });
}

async fn keep_doing(world: &World, until: Duration, mut act: impl AsyncFnMut()) {
    let repeat = async {
        loop {
            world.sleep(world.random_duration(Duration::ZERO..seconds(6))).await;
            act().await;
        }
    };
    let _: Result<(), _> =
        world.runtime().timeout(until.saturating_sub(world.elapsed()), repeat).await;
}

async fn harm_a_device(cluster: &Cluster) {
    let world = &cluster.world;
    let drive = cluster.drive(world.random_in(0..cluster.shape.disks.into()) as u16 + 1);
    match world.random_in(0..3) {
        0 => drive.fail(DeviceFailure::Frozen),
        1 => drive.fail(DeviceFailure::Writes),
        _ => drive.set_speed(DeviceSpeed { latency: millis(0)..millis(300), ..Default::default() }),
    }
    world.sleep(world.random_duration(Duration::ZERO..seconds(4))).await;
    drive.repair();
}

async fn move_the_votes(cluster: &Cluster) {
    move_the_votes_to(cluster, 3).await;
}

async fn move_the_votes_to(cluster: &Cluster, count: usize) {
    let world = &cluster.world;
    let Some(life) = cluster.life(world.random_in(0..cluster.shape.nodes.into()) as u16 + 1) else {
        return;
    };
    let mut disks = std::collections::BTreeSet::new();
    while disks.len() < count {
        disks.insert(DiskId(world.random_in(0..cluster.shape.disks.into()) as u16 + 1));
    }
    let _ = life.membership.propose(Change::SetVoteDisks(disks)).await;
}

async fn heal_and_demand_service(cluster: &Cluster) {
    let serve = async {
        // A timer that was already running may yet evict someone. Then it has to come to rest.
        loop {
            let epoch = cluster.whole().await.epoch;
            cluster.world.sleep(seconds(10)).await;
            if cluster.whole().await.epoch == epoch {
                break;
            }
        }
        for node in 1..=cluster.shape.nodes {
            let member = membership(cluster, node);
            member.confirm().await.unwrap();
            member.raise_stamp().await.unwrap();
        }
    };
    cluster.world.heal_and_demand(HEALING, serve).await;
}

#[test]
fn any_faults_of_processes_links_and_devices() {
    let coverage = simulate(0..48, |world| async move {
        let cluster = start(&world, random_shape(&world)).await;
        let until = world.elapsed() + STORM;
        strike_between_steps(&world, until);
        let mut mayhem = Mayhem::new(&[cluster.nodes(), cluster.disks()].concat());
        mayhem.at_once = world.random_in(1..6) as usize;
        tokio::join!(
            biased;
            mayhem.run(&world, STORM),
            keep_doing(&world, until, async || harm_a_device(&cluster).await),
            keep_doing(&world, until, async || move_the_votes(&cluster).await),
        );
        heal_and_demand_service(&cluster).await;
    });
    coverage.assert_reached(&[
        "cluster: ballot lost",
        "cluster: ballot finishes another's record",
        "cluster: restarted disks vote",
        "cluster: another node's fence resumed",
    ]);
}

/// A disk that was swapped, and the last epoch in which it had changed.
type Swapped = Arc<Mutex<Option<(DiskId, Epoch)>>>;

/// Puts back a copy of one disk that is older than a stamp, now and then with everything stopped.
async fn swap_a_disk(cluster: &Cluster, swapped: &Swapped) {
    let world = &cluster.world;
    let number = world.random_in(0..cluster.shape.disks.into()) as u16 + 1;
    let before = cluster.whole().await;
    let (copy, member) = (cluster.drive(number).snapshot(), membership(cluster, 1));
    if swapped.lock().is_some() || member.raise_stamp().await.is_err() {
        return;
    }
    if world.chance(0.5) {
        world.sleep(world.random_duration(Duration::ZERO..seconds(2))).await;
    }
    let disk = &member.view().disks[&DiskId(number)];
    if disk.since > before.epoch {
        return;
    }
    *swapped.lock() = Some((DiskId(number), disk.since));
    let everything = [cluster.nodes(), cluster.disks()].concat();
    let stopped = if world.chance(0.4) { everything } else { vec![cluster.disk(number)] };
    stopped.iter().for_each(Process::cut_power);
    if world.chance(0.3) {
        cluster.drive(number).wipe()
    } else {
        cluster.drive(number).restore(copy)
    }
    stopped.iter().for_each(Process::revive);
}

fn watch_swaps(world: &World) -> Swapped {
    let swapped = Swapped::default();
    let awaited = swapped.clone();
    world.observe(move |_, Published { view, .. }| {
        let returned = awaited.lock().take_if(|(disk, since)| {
            let disk = &view.disks[disk];
            disk.since > *since && disk.in_group()
        });
        if let Some((disk, _)) = returned {
            let is_recognised = view.disks[&disk].behind.is_some_and(|it| it.rolled_back);
            assert!(is_recognised, "disk {disk} passed for current in epoch {}", view.epoch);
        }
    });
    swapped
}

#[test]
fn disks_come_back_blank_or_old_one_at_a_time_while_nodes_fail() {
    simulate(0..48, |world| async move {
        let cluster = start(&world, random_shape(&world)).await;
        let (until, swapped) = (world.elapsed() + STORM, watch_swaps(&world));
        strike_between_steps(&world, until);
        let mut mayhem = Mayhem::new(&cluster.nodes());
        mayhem.faults = vec![Fault::Kill, Fault::CutPower, Fault::Pause, Fault::BreakConnections];
        mayhem.at_once = 1;
        tokio::join!(
            biased;
            mayhem.run(&world, STORM),
            keep_doing(&world, until, async || swap_a_disk(&cluster, &swapped).await),
        );
        heal_and_demand_service(&cluster).await;
    });
}

/// The model has three voters and one move.
#[test]
fn three_or_five_votes_move_again_and_again_while_disks_come_back_blank_or_old() {
    simulate(0..24, |world| async move {
        let shape = Shape { disks: 8, vote_disks: 5, ..random_shape(&world) };
        let cluster = start(&world, shape).await;
        let (until, swapped) = (world.elapsed() + STORM, watch_swaps(&world));
        strike_between_steps(&world, until);
        let move_in_a_row = async || {
            for _ in 0..3 {
                move_the_votes_to(&cluster, *world.choose(&[3, 5, 5])).await;
            }
        };
        tokio::join!(
            biased;
            keep_doing(&world, until, move_in_a_row),
            keep_doing(&world, until, async || swap_a_disk(&cluster, &swapped).await),
        );
        heal_and_demand_service(&cluster).await;
    });
}
