//! Random faults under load, and planted bugs to show that they would be noticed.

use std::time::Duration;

use conclave_pages::testing::PATIENCE;
use conclave_pages::{Event, Observation};
use conclave_runtime::Bug;
use conclave_simulator::{Mayhem, World, catch_bug, simulate};

use crate::rig::{Rig, SECOND};

async fn no_faults(world: World) {
    let rig = Rig::varied(&world).await;
    world.sleep(5 * SECOND).await;
    rig.heal_and_verify().await;
    assert_eq!(rig.unavailable(), 0, "a request starved");
}

async fn node_faults(world: World) {
    let rig = Rig::varied(&world).await;
    Mayhem::new(&rig.cluster.nodes()).run(&world, 15 * SECOND).await;
    rig.heal_and_verify().await;
}

async fn node_and_disk_faults(world: World) {
    let rig = Rig::varied(&world).await;
    let victims = [rig.cluster.nodes(), rig.cluster.disks()].concat();
    Mayhem::new(&victims).run(&world, 15 * SECOND).await;
    rig.heal_and_verify().await;
}

/// Each death comes within moments of the last change of membership, whether a death or a join.
async fn deaths_during_recovery(world: World) {
    let rig = Rig::varied(&world).await;
    let (adopted, mut adoptions) = tokio::sync::mpsc::channel(1);
    world.observe(move |_, observation: &Observation| {
        if matches!(observation.event, Event::Adopted { .. }) {
            let _ = adopted.try_send(());
        }
    });
    for _ in 0..12 {
        if world.chance(0.3) {
            world.sleep(world.random_duration(Duration::ZERO..SECOND)).await;
        }
        let victim = world.choose(&rig.cluster.nodes()).clone();
        if victim.is_alive() && world.chance(0.6) {
            victim.kill();
        } else {
            victim.restart();
        }
        let _ = adoptions.try_recv();
        let _ = world.runtime().timeout(SECOND, adoptions.recv()).await;
        let scale = Duration::from_micros(100 << world.random_in(0..11));
        world.sleep(world.random_duration(Duration::ZERO..scale)).await;
    }
    rig.heal_and_verify().await;
}

/// Deaths and joins while pages are always in transit, and rounds always under way.
async fn storm(world: World) {
    let rig = Rig::varied(&world).await;
    rig.set_storm(true);
    for _ in 0..8 {
        world.sleep(world.random_duration(Duration::ZERO..SECOND / 3)).await;
        let victim = world.choose(&rig.cluster.nodes()).clone();
        if let Some(life) = rig.cluster.life(world.random_in(1..3) as u16) {
            life.runtime.clone().spawn(async move { drop(life.layers.checkpoint().await) });
            world.sleep(world.random_duration(Duration::ZERO..SECOND / 10)).await;
        }
        if victim.is_alive() && world.chance(0.5) {
            victim.kill();
        } else {
            victim.restart();
        }
    }
    rig.set_storm(false);
    rig.heal_and_verify().await;
}

/// A write that has begun keeps its pages from moving until every wait for them has run out of
/// patience. Then it ends, or some node dies first.
async fn held_writes(world: World) {
    const HOLD: Duration = Duration::from_millis(1600);
    let rig = Rig::varied(&world).await;
    let (began, mut writers) = tokio::sync::mpsc::channel(1);
    world.observe(move |_, observation: &Observation| {
        if let Event::Writing { owner, is_in_flight: true, .. } = observation.event {
            let _ = began.try_send(owner.node.0);
        }
    });
    for is_fatal in [false, false, true, true] {
        world.until(PATIENCE, || rig.cluster.life(1).is_some()).await;
        let life = rig.life(1);
        rig.set_storm(true);
        let _ = writers.try_recv();
        life.runtime.clone().spawn(async move { drop(life.layers.checkpoint().await) });
        let writer = rig.cluster.node(world.within(PATIENCE, writers.recv()).await.unwrap());
        rig.cluster.disks().iter().for_each(|disk| world.cut(&writer, disk));
        rig.set_storm(false);
        world.sleep(HOLD).await;
        if is_fatal {
            world.choose(&rig.cluster.nodes()).restart();
        } else {
            assert_eq!(rig.unavailable(), 0, "a request starved");
        }
        world.repair_network();
        world.sleep(3 * SECOND).await;
    }
    rig.heal_and_verify().await;
}

async fn power_cuts(world: World) {
    let rig = Rig::varied(&world).await;
    for _ in 0..4 {
        world.sleep(world.random_duration(Duration::ZERO..4 * SECOND)).await;
        rig.cluster.nodes().iter().chain(&rig.cluster.disks()).for_each(|it| it.cut_power());
        rig.cluster.nodes().iter().chain(&rig.cluster.disks()).for_each(|it| drop(it.restart()));
    }
    rig.heal_and_verify().await;
}

#[test]
fn nobody_starves_in_tiny_caches_and_logs() {
    simulate(0..16, no_faults).assert_reached(&[
        "pages: a wave outlasted its patience",
        "pages: a recall crossed an eviction",
        "pages: a recall waited for a write",
        "pages: a page was written before it left",
        "pages: a miss waited for a frame",
    ]);
}

#[test]
fn nothing_is_lost_or_stale_when_nodes_fail() {
    simulate(0..16, node_faults).assert_reached(&[
        "pages: a lost page was still cached",
        "pages: a message came before its generation",
        "pages: a dead log was retired",
    ]);
}

#[test]
fn nothing_is_lost_or_stale_when_nodes_and_disks_fail() {
    simulate(0..16, node_and_disk_faults);
}

#[test]
fn recovery_can_be_interrupted_anywhere() {
    simulate(0..16, deaths_during_recovery).assert_reached(&["pages: recovery took another pass"]);
}

#[test]
fn pages_in_transit_survive_deaths_and_joins() {
    simulate(0..16, storm).assert_reached(&[
        "pages: a request was repeated",
        "pages: a checkpoint is writing a batch",
    ]);
}

#[test]
fn pages_outlast_a_write_that_is_held_up() {
    simulate(0..16, held_writes).assert_reached(&[
        "pages: a recall waited for a write",
        "pages: a wave outlasted its patience",
    ]);
    catch_bug(Bug("ShipWhileWriting"), 0..16, held_writes);
}

#[test]
fn nothing_is_lost_when_everything_loses_power() {
    simulate(0..16, power_cuts);
}

#[test]
fn sending_or_writing_a_page_before_its_redo_is_caught() {
    for bug in [Bug("ShipBeforeRedo"), Bug("WriteBeforeRedo")] {
        assert!(catch_bug(bug, 0..100, no_faults).contains("ahead of its redo"));
    }
}

#[test]
fn sending_a_page_while_it_is_written_is_caught() {
    catch_bug(Bug("ShipWhileWriting"), 0..100, no_faults);
}

#[test]
fn cutting_the_log_early_is_caught() {
    catch_bug(Bug("CutLogEarly"), 0..100, deaths_during_recovery);
}

#[test]
fn a_checkpoint_that_overlooks_moving_pages_is_caught() {
    catch_bug(Bug("OverlookMovingPages"), 0..400, deaths_during_recovery);
}
