//! Damage to the marks of pages, whose copies are all intact.

use bytes::Bytes;
use conclave_instance::admin::Session;
use conclave_instance::check::CheckReport;
use conclave_instance::testing::SimulatedCluster;
use conclave_instance::{Instance, trust_damaged_marks};
use conclave_runtime::Bug;
use conclave_simulator::{World, catch_bug, simulate};
use conclave_types::NodeId;

use crate::archive_rules::{run, start};
use crate::drains::increment;
use crate::one_bad_disk::blocks_of;
use crate::run::{PATIENCE, SECOND};
use crate::switchovers::query;

fn sheets_on(cluster: &SimulatedCluster, disk: u16) -> Vec<(u64, Bytes)> {
    blocks_of(cluster.drive(disk)).filter(|(_, block)| block[4..8] == *b"wit2").collect()
}

async fn write_a_page(cluster: &SimulatedCluster) {
    run(cluster, 1, &increment(1)).await;
    cluster.stack(1).unwrap().pages.checkpoint().await.unwrap();
}

async fn check(cluster: &SimulatedCluster, repair: bool) -> CheckReport {
    let session = Session::attach(&cluster.world.runtime(), &cluster.deployment, None).await;
    session.unwrap().check(repair).await.unwrap()
}

#[test]
fn a_check_reports_marks_that_have_rotted_or_were_dropped_on_one_disk() {
    simulate(0..4, |world| async move {
        let cluster = &start(&world, 1, |_| {}).await;
        write_a_page(cluster).await;
        let (drive, old) = (cluster.drive(1), sheets_on(cluster, 1));
        write_a_page(cluster).await;
        let is_rot = world.seed() % 2 == 0;
        // Any write of a page may repair it.
        let damage = || {
            for (at, sheet) in &old {
                if is_rot { drive.poke(*at, b"rot") } else { drive.poke(*at, sheet) }
            }
        };
        damage();
        assert!(!check(cluster, false).await.sound, "all is said to be sound");
        damage();
        let repaired = check(cluster, true).await;
        assert!(repaired.sound && (!is_rot || repaired.problems.len() == 1), "{repaired:?}");
        assert_eq!(check(cluster, false).await.problems, []);
    });
}

/// The data file grows into them only after the repair, which is a scrub if the seed is odd.
async fn rot_marks_before_their_pages_exist(world: World) {
    let cluster = &start(&world, 1, |_| {}).await;
    write_a_page(cluster).await;
    let (sheets, pages) = (sheets_on(cluster, 1), cluster.stack(1).unwrap().pages.clone());
    sheets.iter().for_each(|(at, _)| cluster.drive(1).poke(*at, b"rot"));
    match world.seed() % 2 {
        0 => assert!(check(cluster, true).await.sound),
        _ => drop(crate::upkeep::scrub(cluster).await),
    }
    let before = check(cluster, false).await;
    pages.ensure_capacity(before.pages + 2 * conclave_pages::SHEET_PAGES).await.unwrap();
    assert_eq!(check(cluster, false).await.problems, [], "after growth from {before:?}");
}

#[test]
fn marks_that_rot_before_their_pages_exist_are_repaired() {
    simulate(0..4, rot_marks_before_their_pages_exist);
}

#[test]
fn a_repair_that_passes_over_unused_marks_is_caught() {
    for seeds in [[0, 2], [1, 3]] {
        let bug = Bug("UnusedMarksAreNotChecked");
        let failure = catch_bug(bug, seeds, rot_marks_before_their_pages_exist);
        assert!(failure.contains("blocks of marks have a damaged or old copy"), "{failure}");
        assert!(failure.contains("problems: []"), "it showed before the growth: {failure}");
    }
}

/// One commit is only in the log. With an odd seed an instance has first tried to start, and set that redo aside.
#[test]
fn marks_can_be_trusted_although_no_instance_starts_without_them() {
    simulate(0..4, |world| async move {
        let mut settings = None;
        let cluster = &start(&world, 1, |it| settings = Some(it.clone())).await;
        write_a_page(cluster).await;
        run(cluster, 1, &increment(1)).await;
        cluster.node(1).kill();
        world.sleep(SECOND).await;
        for disk in [1, 2] {
            sheets_on(cluster, disk)
                .iter()
                .for_each(|it| cluster.drive(disk).poke(it.0, &[5; 4096]));
        }
        let (settings, mut deployment) = (settings.unwrap(), cluster.deployment.clone());
        let own = &mut deployment.config.instances[0];
        own.move_to("spare");
        own.monitor = None;
        if world.seed() % 2 == 1 {
            let runtime = world.process("spare").restart();
            let instance = Instance::new(&runtime, &deployment, NodeId(1), settings.clone());
            let error = world.within(PATIENCE, instance.unwrap().run()).await.unwrap_err();
            assert!(error.to_string().contains("--trust-damaged-marks"), "{error:#}");
        }
        let runtime = world.process("spare").restart();
        let trust = trust_damaged_marks(&runtime, &deployment, NodeId(1), settings);
        assert!(world.within(PATIENCE, trust).await.unwrap() > 0);
        cluster.node(1).restart();
        world.within(PATIENCE, cluster.whole()).await;
        assert_eq!(query(cluster, 1, "SELECT sum(n)::bigint FROM counts").await, [2]);
        assert!(check(cluster, true).await.sound);
    });
}
