//! Members that follow each other's logs, while pages move, rounds cut, and members die.

use std::time::Duration;

use conclave_cluster::testing::Shape;
use conclave_pages::testing::Setup;
use conclave_pages::{Event, Mode, Observation};
use conclave_runtime::Bug;
use conclave_simulator::{Mayhem, NetworkPath, Probe, World, catch_bug, simulate};

use crate::common::Workload;
use crate::rig::{Rig, SECOND};
use crate::scenarios::{change, change_all, quiet};

/// Every member changes every page, which is the worst case: warm spare copies are always out of date.
async fn start(world: &World) -> Rig {
    let shape = Shape::new(world.random_in(2..5) as u16, 3);
    let mut setup = Setup::varied(world, *world.choose(&[150, 1000]));
    setup.pages.follow_interval = Duration::from_millis(*world.choose(&[5, 25, 200]));
    let pages = *world.choose(&[12, 60, 300]);
    let workload = Workload::new(pages, 1, *world.choose(&[1, 5]), *world.choose(&[0, 200]));
    let rig = Rig::start(world, shape, setup, workload).await;
    rig.run_clients();
    rig
}

/// Has each member follow the next, for ever.
async fn cast(rig: &Rig) {
    loop {
        for life in (1..=rig.cluster.nodes().len()).filter_map(|it| rig.cluster.life(it as u16)) {
            life.runtime.clone().spawn(async move {
                let (pages, membership) = (&life.layers, life.layers.membership());
                let members = &membership.view().members;
                let next = members.iter().find(|&&it| it > membership.me()).or(members.first());
                pages.stand_by_for(next.copied());
            });
        }
        rig.world.sleep(SECOND / 5).await;
    }
}

async fn with_warm_spares(rig: &Rig, faults: impl Future<Output = ()>) {
    tokio::select! {
        biased;
        () = faults => {}
        () = cast(rig) => {}
    }
    rig.heal_and_verify().await;
}

/// Some deaths come during the recovery from the last, or with a return that interrupts it.
async fn deaths(world: World) {
    let rig = start(&world).await;
    let faults = async {
        for _ in 0..6 {
            world.sleep(world.random_duration(SECOND / 2..3 * SECOND)).await;
            for _ in 0..*world.choose(&[1, 1, 2, 3]) {
                drop(world.choose(&rig.cluster.nodes()).restart());
                world.sleep(world.random_duration(Duration::ZERO..SECOND / 5)).await;
            }
        }
    };
    with_warm_spares(&rig, faults).await;
}

#[test]
fn a_warm_spare_recovers_its_primary_and_loses_nothing() {
    simulate(0..24, deaths).assert_reached(&[
        "pages: a standby recovered its primary",
        "pages: a lost page was rebuilt from its standby copy",
        "pages: a standby copy spared a page's transfer",
        "pages: old standby copies were dropped",
    ]);
}

#[test]
fn warm_spares_come_through_any_faults() {
    simulate(0..12, |world| async move {
        let rig = start(&world).await;
        let victims = [rig.cluster.nodes(), rig.cluster.disks()].concat();
        let mayhem = Mayhem::new(&victims);
        with_warm_spares(&rig, mayhem.run(&world, 15 * SECOND)).await;
    });
}

/// Node 3 has changed every page, and node 2 is ready to take its place.
async fn rehearsed(world: &World) -> Rig {
    let rig = quiet(world, Setup::small(1000)).await;
    rehearse(&rig).await;
    rig
}

async fn rehearse(rig: &Rig) {
    let (warm_spare, primary) = (rig.life(2).layers, rig.life(3).layers.membership().me());
    change_all(rig, 1).await;
    warm_spare.stand_by_for(Some(primary));
    rig.world.sleep(SECOND).await;
    change_all(rig, 3).await;
    rig.world.sleep(SECOND).await;
    assert!(warm_spare.stand_by_for(Some(primary)));
}

#[test]
fn a_ready_warm_spare_reads_no_page_from_disk() {
    simulate(0..4, |world| async move {
        let rig = rehearsed(&world).await;
        let before = rig.life(2).layers.statistics().pages_read;
        rig.cluster.node(3).kill();
        world.sleep(SECOND).await;
        rig.verify_on(1).await;
        let after = rig.life(2).layers.statistics();
        assert_eq!((after.rebuilt_pages, after.pages_read), (rig.workload.page_count, before));
        let adopted = world.probe_count("pages: a standby copy became a frame at once");
        assert_eq!(adopted, rig.workload.page_count);
    });
}

/// The pages are changed elsewhere and come back. Those changes are cut, but the primary dies
/// before it has cut its own, earlier ones.
async fn a_cut_overtakes_the_warm_spare_copies(world: World) {
    overtake_the_copies(rehearsed(&world).await, 1).await;
}

/// The warm spare has read the marks once before.
async fn a_cut_overtakes_the_copies_of_a_second_primary(world: World) {
    let rig = rehearsed(&world).await;
    drop(rig.cluster.node(3).restart());
    world.sleep(10 * SECOND).await;
    rig.cluster.whole().await;
    rig.on(1, |pages, _| async move { pages.checkpoint().await.unwrap() }).await;
    rehearse(&rig).await;
    // The new life's admission may have begun that recovery again.
    let earlier = world.probe_count("pages: a standby recovered its primary");
    assert!((1..=2).contains(&earlier));
    overtake_the_copies(rig, earlier + 1).await;
}

#[test]
fn a_recovery_does_not_go_by_the_marks_that_an_earlier_one_has_read() {
    simulate(0..4, a_cut_overtakes_the_copies_of_a_second_primary);
    let bug = Bug("MarksOutliveTheirRecovery");
    catch_bug(bug, 0..4, a_cut_overtakes_the_copies_of_a_second_primary);
}

async fn overtake_the_copies(rig: Rig, recoveries: u64) {
    let world = &rig.world;
    change_all(&rig, 1).await;
    rig.on(3, |pages, workload| async move {
        let all = (0..workload.page_count).map(|index| (workload.page(index), Mode::Exclusive));
        pages.claim(pages.age_now()).acquire(&Vec::from_iter(all)).await.unwrap();
    })
    .await;
    let primary = rig.cluster.node(3);
    world.observe(move |origin, observation: &Observation| {
        if matches!(observation.event, Event::Cut { .. }) && origin.process == primary {
            primary.pause();
        }
    });
    rig.on(1, |pages, _| async move { pages.checkpoint().await.unwrap() }).await;
    rig.cluster.node(3).kill();
    world.sleep(SECOND).await;
    assert_eq!(world.probe_count("pages: a standby recovered its primary"), recoveries);
    rig.verify_on(1).await;
}

#[test]
fn a_warm_spare_copy_is_not_trusted_past_a_cut() {
    simulate(0..4, a_cut_overtakes_the_warm_spare_copies);
    assert!(
        catch_bug(Bug("TrustOldStandbyCopies"), 0..4, a_cut_overtakes_the_warm_spare_copies)
            .contains("stale")
    );
}

const THINNED: &str = "pages: a standby dropped entries that waited for their pages";

/// More entries wait for their pages than the warm spare has memory for. Returns whether it stood in.
async fn a_warm_spare_is_flooded(world: World, is_given_time: bool) -> bool {
    let mut setup = Setup::small(1000);
    (setup.pages.recovery_bytes, setup.pages.redo_target_bytes) = (12 << 10, Some(16 << 20));
    let rig = quiet(&world, setup).await;
    let (warm_spare, primary) = (rig.life(2).layers, rig.life(3).layers);
    change_all(&rig, 1).await;
    for _ in 0..4 {
        change_all(&rig, 3).await;
    }
    // Its loans come after its reads.
    let (node, lag) = (rig.cluster.node(3), Duration::from_millis(10));
    world.delay_path(&node, &rig.cluster.node(2), NetworkPath::Mesh, lag..2 * lag);
    world.observe(move |_, Probe(name)| {
        if *name == THINNED && !is_given_time {
            node.kill();
        }
    });
    let follow = || warm_spare.stand_by_for(Some(primary.membership().me()));
    world.until(5 * SECOND, || follow() || !rig.cluster.node(3).is_alive()).await;
    rig.cluster.node(3).kill();
    world.sleep(3 * SECOND).await;
    rig.verify_on(1).await;
    assert!(world.probe_count(THINNED) > 0);
    world.probe_count("pages: a standby recovered its primary") > 0
}

#[test]
fn a_warm_spare_that_has_dropped_entries_stands_in_only_once_it_has_their_pages() {
    simulate(0..4, async |world| assert!(a_warm_spare_is_flooded(world, true).await));
    simulate(0..4, async |world| assert!(!a_warm_spare_is_flooded(world, false).await));
}

/// One page of many is changed elsewhere, and then very often by the primary, which dies before it has lent it.
async fn a_ready_warm_spare_is_flooded(world: World) {
    let mut setup = Setup::small(1000);
    (setup.pages.recovery_bytes, setup.pages.redo_target_bytes) = (8 << 10, Some(16 << 20));
    let rig = quiet(&world, setup).await;
    let (warm_spare, primary) = (rig.life(2).layers, rig.life(3).layers.membership().me());
    change_all(&rig, 3).await;
    world.until(5 * SECOND, || warm_spare.stand_by_for(Some(primary))).await;
    let (node, lag) = (rig.cluster.node(3), Duration::from_millis(10));
    for changer in [1, 3] {
        change(&rig, changer, rig.workload.page(0)).await.unwrap();
    }
    rig.cluster.node(2).pause();
    for _ in 0..100 {
        change(&rig, 3, rig.workload.page(0)).await.unwrap();
    }
    world.delay_path(&node, &rig.cluster.node(2), NetworkPath::Mesh, lag..2 * lag);
    world.observe(move |_, Probe(name)| {
        if *name == THINNED {
            node.kill();
        }
    });
    rig.cluster.node(2).resume();
    world.sleep(5 * SECOND).await;
    assert_eq!(world.probe_count(THINNED), 1);
    rig.verify_on(1).await;
}

#[test]
fn nor_does_one_that_was_ready() {
    simulate(0..4, a_ready_warm_spare_is_flooded);
    catch_bug(Bug("TrustThinnedStandbyCopies"), 0..4, a_ready_warm_spare_is_flooded);
}

#[test]
fn a_warm_spare_stands_in_beside_an_older_dead_log_that_fits_its_memory() {
    simulate(0..2, |world| async move {
        let mut setup = Setup::small(1000);
        (setup.pages.recovery_bytes, setup.pages.redo_target_bytes) = (64 << 10, Some(64 << 20));
        setup.pages.redo.capacity_bytes = 32 << 20;
        setup.pages.checkpoint_duration = 600 * SECOND;
        let rig = quiet(&world, setup).await;
        while rig.life(1).layers.durable_position().0 < 40 << 10 {
            change_all(&rig, 1).await;
        }
        rig.cluster.node(1).kill();
        change_all(&rig, 3).await;
        let (warm_spare, primary) = (rig.life(2).layers, rig.life(3).layers.membership().me());
        world.until(5 * SECOND, || warm_spare.stand_by_for(Some(primary))).await;
        assert_eq!(world.probe_count("pages: a dead log was retired"), 0);
        rig.cluster.node(3).kill();
        world.sleep(SECOND).await;
        rig.verify_on(2).await;
        assert!(world.probe_count("pages: a standby recovered its primary") > 0);
    });
}

/// In a hurry it passes over a long log, and then the primary dies instead of leaving.
#[test]
fn a_warm_spare_that_has_skipped_some_of_the_log_does_not_stand_for_it() {
    let coverage = simulate(0..2, |world| async move {
        let mut setup = Setup::small(1000);
        setup.pages.scan_chunk_bytes = 8 << 10;
        setup.pages.redo.capacity_bytes = 64 << 20;
        let rig = quiet(&world, setup).await;
        let (warm_spare, primary) = (rig.life(2).layers, rig.life(3).layers);
        while primary.durable_position().0 < 128 << 10 {
            change_all(&rig, 3).await;
        }
        primary.hurry_warm_spare();
        let follow = || warm_spare.stand_by_for(Some(primary.membership().me()));
        world.until(5 * SECOND, follow).await;
        rig.cluster.node(3).kill();
        world.sleep(SECOND).await;
        rig.verify_on(1).await;
    });
    coverage.assert_reached(&["pages: a standby skipped to the end of the log"]);
}

/// Node 2 takes the place of node 3, changes some pages, and dies before any checkpoint.
#[test]
fn a_second_warm_spare_is_ready_for_the_next_primary() {
    simulate(0..8, |world| async move {
        let rig = rehearsed(&world).await;
        let [second, first, primary] = [1, 2, 3].map(|node| rig.life(node).layers);
        world.until(5 * SECOND, || second.stand_second_for(primary.membership().me())).await;
        // The end of this is in no warm spare copy yet.
        change_all(&rig, 3).await;
        rig.cluster.node(3).kill();
        world.sleep(SECOND / 4).await;
        world.until(3 * SECOND, || second.stand_by_for(Some(first.membership().me()))).await;
        assert_eq!(world.probe_count("pages: a standby kept its copies for the next primary"), 1);
        if world.seed() % 2 == 0 {
            change_all(&rig, 2).await;
        }
        rig.cluster.node(2).kill();
        world.sleep(SECOND).await;
        assert_eq!(world.probe_count("pages: a standby recovered its primary"), 2);
        rig.verify_on(1).await;
    });
}

#[test]
fn a_second_warm_spare_stands_in_however_soon_the_next_primary_dies() {
    simulate(0..8, |world| async move {
        let rig = rehearsed(&world).await;
        let [second, first, primary] = [1, 2, 3].map(|node| rig.life(node).layers);
        world.until(5 * SECOND, || second.stand_second_for(primary.membership().me())).await;
        change_all(&rig, 3).await;
        rig.cluster.node(3).kill();
        change_all(&rig, 2).await;
        // It may not even have been told of that primary.
        if world.seed() % 2 == 0 {
            second.stand_by_for(Some(first.membership().me()));
            world.sleep(world.random_duration(Duration::ZERO..SECOND / 2)).await;
        }
        rig.cluster.node(2).kill();
        world.sleep(SECOND).await;
        assert_eq!(world.probe_count("pages: a standby recovered its primary"), 2);
        rig.verify_on(1).await;
    });
}

/// All follow the control node, which dies again and again, so warm spare copies outlive many logs.
#[test]
fn warm_spare_copies_pass_from_primary_to_primary_and_lose_nothing() {
    let coverage = simulate(0..24, |world| async move {
        let mut setup = Setup::varied(&world, 1000);
        setup.pages.follow_interval = Duration::from_millis(5);
        let workload = Workload::new(*world.choose(&[12, 60, 300]), 1, 5, *world.choose(&[0, 200]));
        let rig = Rig::start(&world, Shape::new(4, 3), setup, workload).await;
        rig.run_clients();
        for _ in 0..8 {
            let mut control = 1;
            for _ in 0..world.random_in(4..20) {
                for life in (1..=4).filter_map(|it| rig.cluster.life(it)) {
                    let primary = life.membership.view().control;
                    control = primary.node.0;
                    life.runtime.clone().spawn(async move {
                        life.layers.stand_second_for(primary);
                    });
                }
                world.sleep(SECOND / 10).await;
            }
            rig.cluster.node(control).restart();
        }
        rig.heal_and_verify().await;
    });
    coverage.assert_reached(&["pages: a standby kept its copies for the next primary"]);
}

/// The primary changes five times as many pages as any cache holds, and no round cuts its log.
async fn the_pages_do_not_fit(world: World) {
    world.configure(|settings| settings.buggify = false);
    let mut setup = Setup::small(200);
    setup.pages.redo.capacity_bytes = 32 << 20;
    let rig = Rig::start(&world, Shape::new(3, 4), setup, Workload::new(1000, 4, 1, 0)).await;
    change_all(&rig, 3).await;
    rig.on(3, |pages, _| async move { pages.checkpoint().await.unwrap() }).await;
    let primary = rig.life(3).membership.me();
    let is_ready = || rig.on(2, move |pages, _| async move { pages.stand_by_for(Some(primary)) });
    is_ready().await;
    change_all(&rig, 3).await;
    world.sleep(2 * SECOND).await;
    assert!(is_ready().await, "it is not ready");
    rig.cluster.node(3).kill();
    rig.verify_on(1).await;
    assert_eq!([1, 2].map(|node| rig.life(node).layers.statistics().scanned_bytes), [0; 2]);
}

#[test]
fn a_warm_spare_is_ready_although_the_pages_do_not_fit() {
    simulate(0..2, the_pages_do_not_fit)
        .assert_reached(&["pages: a standby recovered its primary"]);
    let failure = catch_bug(Bug("StandbyNeedsEveryPage"), 0..1, the_pages_do_not_fit);
    assert!(failure.contains("it is not ready"), "{failure}");
}
