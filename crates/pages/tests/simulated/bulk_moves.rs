//! Many pages on their way to a warm spare or an heir, and deaths in the middle of that.

use std::ops::Range;
use std::time::Duration;

use conclave_pages::testing::{PATIENCE, Setup, Shape};
use conclave_pages::{Mode, Statistics};
use conclave_runtime::Bug;
use conclave_simulator::{Probe, Process, World, catch_bug, simulate};
use conclave_types::NodeId;

use crate::common::Workload;
use crate::rig::{Rig, SECOND};

const BUSY: Range<u64> = 0..600;
const IDLE: Range<u64> = 600..1000;

const SEEDED: &str = "pages: a standby read a page from the disks";
const STOOD_IN: &str = "pages: a standby recovered its primary";
const ABSORBED: &str = "pages: a standby absorbed a dead log";
const PASSED_ON: &str = "pages: inherited pages were passed on";

/// Node 5 has the busy pages, and has changed each twice since they were written. No further round ends.
async fn start(world: &World) -> Rig {
    world.configure(|settings| settings.buggify = false);
    let mut setup = Setup::small(1000);
    (setup.pages.redo.capacity_bytes, setup.pages.redo_target_bytes) = (8 << 20, Some(64 << 20));
    (setup.pages.scan_chunk_bytes, setup.pages.checkpoint_duration) = (8 << 10, 3600 * SECOND);
    (setup.pages.pending_bytes, setup.pages.leftover_redo_bytes) = (64 << 20, None);
    let rig = Rig::start(world, Shape::new(5, 4), setup, Workload::new(IDLE.end, 4, 1, 200)).await;
    change(&rig, 5, BUSY).await;
    rig.on(5, |pages, _| async move { pages.checkpoint().await.unwrap() }).await;
    change(&rig, 5, BUSY).await;
    change(&rig, 5, BUSY).await;
    rig
}

async fn change(rig: &Rig, node: u16, indexes: impl Iterator<Item = u64> + Send + 'static) {
    rig.on(node, |pages, workload| async move {
        let wanted = Vec::from_iter(indexes.map(|it| (workload.page(it), Mode::Exclusive)));
        for some in wanted.chunks(20) {
            workload.transact(&pages, some).await.unwrap();
        }
    })
    .await;
}

/// Brings the pages to `node`, and leaves no word of them in its log.
async fn fetch(rig: &Rig, node: u16, indexes: Range<u64>) {
    rig.on(node, |pages, workload| async move {
        let wanted = Vec::from_iter(indexes.map(|it| (workload.page(it), Mode::Exclusive)));
        for some in wanted.chunks(200) {
            pages.claim(pages.age_now()).acquire(some).await.unwrap();
        }
    })
    .await;
}

/// Returns whether the warm spare is ready.
fn follow(rig: &Rig, spare: u16, primary: u16) -> impl Fn() -> bool + use<> {
    let (spare, primary) = (rig.life(spare).layers, rig.life(primary).membership.me());
    spare.stand_by_for(Some(primary));
    move || spare.stand_by_for(Some(primary))
}

fn statistics(rig: &Rig, node: u16) -> Statistics {
    rig.life(node).layers.statistics()
}

fn scanned_bytes(rig: &Rig, nodes: Range<u16>) -> u64 {
    nodes.map(|node| statistics(rig, node).scanned_bytes).sum()
}

/// Kills `victims` when `probe` is reached for the `nth` time.
fn kill_at(world: &World, (probe, mut nth): (&'static str, u64), victims: Vec<Process>) {
    world.observe(move |_, Probe(name)| {
        if *name == probe && nth > 0 {
            nth -= 1;
            victims.iter().filter(|_| nth == 0).for_each(Process::kill);
        }
    });
}

async fn two_warm_spares_are_filled(world: World) {
    let rig = start(&world).await;
    let spares = [3, 4].map(|node| follow(&rig, node, 5));
    world.until(2 * SECOND, || spares.iter().all(|is_ready| is_ready())).await;
    let loans = [3, 4].map(|node| statistics(&rig, node).borrowed_pages);
    assert_eq!(loans, [0; 2], "the primary has lent pages");
    rig.cluster.node(5).kill();
    world.sleep(SECOND).await;
    let heir = statistics(&rig, 3);
    assert_eq!((heir.rebuilt_pages, heir.pages_read), (BUSY.end, 0));
    rig.verify_on(1).await;
}

#[test]
fn warm_spares_are_filled_from_the_disks_and_cost_their_primary_nothing() {
    simulate(0..2, two_warm_spares_are_filled);
    let failure = catch_bug(Bug("BorrowEverySeed"), 0..1, two_warm_spares_are_filled);
    assert!(failure.contains("has lent"), "{failure}");
}

async fn the_primary_dies_while_its_warm_spare_is_filled(world: World) {
    let rig = start(&world).await;
    kill_at(&world, (SEEDED, world.random_in(1..BUSY.end)), vec![rig.cluster.node(5)]);
    drop(follow(&rig, 4, 5));
    world.sleep(2 * SECOND).await;
    assert!(world.probe_count(STOOD_IN) == 1, "the copies were thrown away");
    assert_eq!(scanned_bytes(&rig, 1..5), 0);
    let heir = statistics(&rig, 4);
    assert!(heir.rebuilt_pages == BUSY.end && heir.pages_read < BUSY.end, "{heir:?}");
    rig.verify_on(1).await;
}

#[test]
fn a_half_filled_warm_spare_stands_in_with_what_it_has() {
    let test = the_primary_dies_while_its_warm_spare_is_filled;
    simulate(0..4, test);
    assert!(catch_bug(Bug("OnlyReadyStandbysRecover"), 0..1, test).contains("thrown away"));
}

/// Node 4 has taken the place of node 5, whose log stays. Most pages have no later change.
async fn start_beside_a_dead_log(world: &World) -> Rig {
    let rig = start(world).await;
    rig.cluster.node(5).kill();
    fetch(&rig, 4, BUSY).await;
    change(&rig, 4, 0..40).await;
    rig
}

async fn the_heir_dies_too(world: World) {
    let rig = start_beside_a_dead_log(&world).await;
    world.until(3 * SECOND, follow(&rig, 3, 4)).await;
    let before = (scanned_bytes(&rig, 1..4), statistics(&rig, 3).pages_read);
    rig.cluster.node(4).kill();
    world.sleep(SECOND).await;
    let after = (scanned_bytes(&rig, 1..4), statistics(&rig, 3).pages_read);
    rig.verify_on(1).await;
    assert_eq!((before, world.probe_count(STOOD_IN)), (after, 1));
    assert_eq!(world.probe_count("pages: a dead log was retired"), 0);
}

#[test]
fn a_new_warm_spare_stands_for_the_dead_logs_as_well() {
    simulate(0..2, the_heir_dies_too);
    let failure = catch_bug(Bug("CoverUnreadLogs"), 0..2, the_heir_dies_too);
    assert!(!failure.contains("left == right"), "it was only slow: {failure}");
}

/// The warm spare's own clients take the memory of its copies.
async fn the_copies_of_a_dead_log_are_dropped(world: World) {
    let rig = start_beside_a_dead_log(&world).await;
    let is_ready = follow(&rig, 3, 4);
    world.until(3 * SECOND, &is_ready).await;
    assert_eq!(world.probe_count(ABSORBED), 1);
    fetch(&rig, 3, IDLE).await;
    world.sleep(SECOND).await;
    assert!(is_ready() && world.probe_count("pages: old standby copies were dropped") > 0);
    rig.cluster.node(4).kill();
    world.sleep(SECOND).await;
    assert_eq!(world.probe_count(STOOD_IN), 1);
    rig.verify_on(1).await;
}

#[test]
fn but_not_once_it_has_dropped_their_copies() {
    simulate(0..2, the_copies_of_a_dead_log_are_dropped);
    catch_bug(Bug("CoverForgottenLogs"), 0..2, the_copies_of_a_dead_log_are_dropped);
}

/// One or two of the nodes, or all.
fn draw_victims(rig: &Rig) -> Vec<Process> {
    let (world, nodes) = (&rig.world, rig.cluster.nodes());
    match world.seed() % 8 {
        0 => nodes,
        1..5 => vec![rig.cluster.node(world.seed() as u16 % 8)],
        _ => vec![rig.cluster.node(4), world.choose(&nodes[..3]).clone()],
    }
}

/// Node 4 is the primary, nodes 2 and 3 its warm spares, and all are lock masters. Clients change the pages meanwhile.
#[test]
fn anybody_may_die_while_warm_spares_are_filled() {
    let coverage = simulate(0..16, |world| async move {
        let rig = start_beside_a_dead_log(&world).await;
        world.force_buggify("pages: an unready standby recovers", 0.5);
        rig.run_clients();
        let (second, primary) = (rig.life(2).layers, rig.life(4).membership.me());
        second.stand_second_for(primary);
        drop(follow(&rig, 3, 4));
        let victims = draw_victims(&rig);
        if world.seed() < 8 {
            kill_at(&world, (SEEDED, world.random_in(1..BUSY.end)), victims.clone());
        } else {
            let log_bytes = 2 * BUSY.end * 200;
            let bytes = world.random_in(1..log_bytes);
            while statistics(&rig, 3).followed_bytes < bytes {
                world.sleep(Duration::from_micros(200)).await;
            }
            victims.iter().for_each(Process::kill);
        }
        world.until(PATIENCE, || !victims[0].is_alive()).await;
        world.sleep(SECOND / 2).await;
        // The second goes on with what it has, and its next primary dies too.
        if [2, 3].iter().all(|&node| rig.cluster.node(node).is_alive()) {
            drop(follow(&rig, 2, 3));
            world.sleep(world.random_duration(Duration::ZERO..SECOND / 4)).await;
            rig.cluster.node(3).kill();
            world.sleep(SECOND / 2).await;
        }
        rig.heal_and_verify().await;
    });
    coverage.assert_reached(&[
        STOOD_IN,
        ABSORBED,
        "pages: a standby kept its copies for the next primary",
    ]);
}

/// In odd seeds all have died. Node 4 uses half of the pages.
async fn an_heir_begins_without_pages(world: World) {
    let rig = start(&world).await;
    rig.cluster.node(5).kill();
    if world.seed() % 2 == 1 {
        rig.cluster.nodes().iter().for_each(|node| drop(node.restart()));
        world.within(PATIENCE, rig.cluster.whole()).await;
    }
    change(&rig, 4, BUSY.step_by(2)).await;
    world.sleep(SECOND / 4).await;
    let misses = statistics(&rig, 4).lock_requests;
    change(&rig, 4, BUSY).await;
    assert_eq!(statistics(&rig, 4).lock_requests, misses, "the heir has missed pages");
    rig.verify_on(1).await;
}

#[test]
fn lost_pages_go_to_the_member_that_has_begun_to_use_them() {
    simulate(0..4, an_heir_begins_without_pages);
    for seed in 0..2 {
        let failure = catch_bug(Bug("LostPagesStayPut"), [seed], an_heir_begins_without_pages);
        assert!(failure.contains("has missed"), "{failure}");
    }
}

#[test]
fn they_stay_if_several_use_them() {
    simulate(0..2, |world| async move {
        let rig = start(&world).await;
        rig.cluster.node(5).kill();
        for index in BUSY.step_by(2) {
            change(&rig, 1 + index as u16 / 2 % 4, index..index + 1).await;
        }
        world.sleep(SECOND).await;
        assert_eq!(world.probe_count(PASSED_ON), 0);
    });
}

#[test]
fn or_if_their_first_user_is_about_to_forward_its_work() {
    simulate(0..2, |world| async move {
        let rig = start(&world).await;
        (1..=4).for_each(|node| rig.life(node).layers.set_homes([NodeId(4)]));
        rig.cluster.node(5).kill();
        change(&rig, 3, BUSY.step_by(3)).await;
        world.sleep(SECOND).await;
        assert_eq!(world.probe_count(PASSED_ON), 0);
        change(&rig, 4, BUSY.step_by(3)).await;
        world.until(SECOND, || world.probe_count(PASSED_ON) > 0).await;
    });
}

/// Node 4 is the heir, and the others are passing pages on to it.
#[test]
fn anybody_may_die_while_lost_pages_are_passed_on() {
    simulate(0..16, |world| async move {
        let rig = start(&world).await;
        rig.cluster.node(5).kill();
        let victims = draw_victims(&rig);
        kill_at(&world, (PASSED_ON, world.random_in(1..3)), victims.clone());
        let (life, workload) = (rig.life(4), rig.workload.clone());
        life.runtime.clone().spawn(async move {
            for first in (0..BUSY.end).step_by(20) {
                let wanted = (first..first + 5).map(|it| (workload.page(it), Mode::Exclusive));
                drop(workload.transact(&life.layers, &Vec::from_iter(wanted)).await);
            }
        });
        world.until(PATIENCE, || !victims[0].is_alive()).await;
        rig.run_clients();
        world.sleep(SECOND / 2).await;
        rig.heal_and_verify().await;
    });
}
