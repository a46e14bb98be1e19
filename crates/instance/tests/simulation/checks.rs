//! A check that all instances share, and that goes on from its bookmark.

use std::collections::BTreeMap;

use conclave_instance::check::{self, CheckReport, Progress};
use conclave_instance::testing::SimulatedCluster;
use conclave_plan::catalog::Path;
use conclave_runtime::{Bug, Watched};
use conclave_simulator::{Probe, World, catch_bug_by, simulate};
use conclave_transaction::{Cursor, Direction, Intent};

use crate::archive_rules::run;
use crate::drains::{self, ask, connect};
use crate::run::{MILLISECOND, PATIENCE, SECOND};

const PART: &str = "check: a part of a table is next";
const RUN: &str = "runs: a run is checked";

/// Four instances, and a table whose rows are in runs.
async fn start(world: &World, has_index: bool) -> SimulatedCluster {
    world.heal();
    let cluster = drains::start_with(world, 4, |settings| {
        settings.transaction.runs = conclave_runs::Settings::small();
    })
    .await;
    let index = if has_index { "CREATE INDEX ON notes (bank)" } else { "" };
    run(
        &cluster,
        1,
        &format!("DROP TABLE counts; CREATE TABLE notes (id int PRIMARY KEY, bank int, body text); {index}"),
    )
    .await;
    let stack = cluster.stack(1).unwrap();
    for first in (0..4000).step_by(200) {
        let rows = format!(
            "SELECT i, i * 7919 % 101, repeat('x', 60) FROM generate_series({first}, {first} + 199) i"
        );
        run(&cluster, 1, &format!("INSERT INTO notes {rows}")).await;
        for tree in stack.engine.latest_catalog().table("notes").unwrap().trees() {
            stack.compactor.flush(tree).await.unwrap();
        }
    }
    world.sleep(5 * SECOND).await;
    cluster
}

async fn check_all(cluster: &SimulatedCluster, progress: &Watched<Progress>) -> CheckReport {
    let runtime = cluster.world.runtime();
    let checking = check::run(&runtime, &cluster.deployment, (false, None), progress);
    cluster.world.within(2 * PATIENCE, checking).await.unwrap()
}

#[test]
fn no_instance_does_over_twice_its_share_of_a_check() {
    simulate(0..4, |world| async move {
        let cluster = start(&world, world.seed() % 2 == 1).await;
        let counts = Watched::new(BTreeMap::<_, BTreeMap<String, u64>>::new());
        let counted = counts.clone();
        world.observe(move |origin, Probe(name)| {
            if let Some(kind) = [PART, RUN].into_iter().find(|it| it == name) {
                let process = format!("{:?}", origin.process);
                counted
                    .update(|all| *all.entry(kind).or_default().entry(process).or_default() += 1);
            }
        });
        let progress = Watched::default();
        assert!(check_all(&cluster, &progress).await.sound);
        for kind in [PART, RUN] {
            let counts = &counts.get()[kind];
            let all: u64 = counts.values().sum();
            assert!(all >= 12 && counts.values().all(|own| *own <= all / 2), "{kind}: {counts:?}");
        }
        let Progress { done_bytes, total_bytes, skipped_bytes, .. } = progress.get();
        assert!(done_bytes == total_bytes && total_bytes > 0 && skipped_bytes == 0);
    });
}

/// Rows change all the while, and whoever is given one of the parts is killed, or paused for good. Or that
/// befalls the snapshot's opener, which no replica outlasts.
async fn lose_an_instance_during_a_check(world: World, has_index: bool, is_opener: bool) {
    let cluster = start(&world, has_index).await;
    let (mut left, is_paused) = (world.random_in(14..24), world.seed() % 2 == 1);
    let mut opener = None;
    world.observe(move |origin, Probe(name)| {
        if *name == "check: a table is opened" && is_opener {
            opener = Some(origin.process.clone());
        } else if *name == PART {
            left = left.wrapping_sub(1);
            let victim = opener.as_ref().unwrap_or(&origin.process);
            match (left, is_paused) {
                (0, true) => victim.pause(),
                (0, false) => drop(victim.restart()),
                _ => {}
            }
        }
    });
    let write = async |instance| loop {
        let connection = world.runtime().timeout(SECOND, connect(&cluster, instance)).await;
        if let Ok(Ok(mut connection)) = connection {
            let change =
                format!("UPDATE notes SET bank = bank + 1 WHERE id = {}", world.random_in(0..4000));
            _ = world.runtime().timeout(SECOND, connection.query(&[change.into()])).await;
        }
        world.sleep(5 * MILLISECOND).await;
    };
    let progress = Watched::default();
    let report = tokio::select! {
        biased;
        report = check_all(&cluster, &progress) => report,
        _ = futures::future::join(write(1), write(3)) => unreachable!("they write for ever"),
    };
    assert_eq!(report.problems, [], "a check cried wolf");
    assert!(is_opener || world.probe_count("check: a request went to another instance") > 0);
}

#[test]
fn a_check_outlives_an_instance_and_compares_no_sums_of_two_snapshots() {
    for has_index in [false, true] {
        simulate(0..4, |world| lose_an_instance_during_a_check(world, has_index, false));
        simulate(0..4, |world| lose_an_instance_during_a_check(world, has_index, true))
            .assert_reached(&["check: a snapshot was lost"]);
    }
    let scenario = |world| lose_an_instance_during_a_check(world, true, true);
    catch_bug_by(Bug("CheckMixesSnapshots"), &["a check cried wolf"], 0..4, scenario);
}

/// Returns the report of a check that goes on from one that had done most of the table, and how many parts that took.
async fn resume(cluster: &SimulatedCluster) -> (CheckReport, u64) {
    let (world, progress) = (&cluster.world, Watched::default());
    let most = |it: &Progress| {
        (it.total_bytes > 0 && it.done_bytes > it.total_bytes / 8 * 7).then_some(())
    };
    tokio::select! {
        biased;
        () = progress.wait_for(most) => {}
        _ = check_all(cluster, &progress) => panic!("it was not interrupted"),
    }
    world.sleep(SECOND).await;
    let (parts, runs) = (world.probe_count(PART), world.probe_count(RUN));
    let progress =
        Watched::new(Progress { bookmark: progress.get().bookmark, ..Progress::default() });
    let report = check_all(cluster, &progress).await;
    assert_eq!(world.probe_count(RUN), runs, "a sound run was checked again");
    (report, world.probe_count(PART) - parts)
}

#[test]
fn a_check_goes_on_from_its_bookmark() {
    simulate(0..2, |world| async move {
        let cluster = start(&world, false).await;
        let (report, parts) = resume(&cluster).await;
        assert!(report.sound && parts < world.probe_count(PART) / 3, "{parts} parts: {report:?}");
    });
}

async fn resume_after_a_bad_row(world: World) {
    let cluster = start(&world, false).await;
    let stack = cluster.stack(1).unwrap();
    let tree = stack.engine.latest_catalog().table("notes").unwrap().tree_of(Path::Primary);
    let mut transaction = stack.database.begin();
    let mut all = Cursor::prefix(tree, &[], Direction::Forward, Intent::Write);
    let rows = transaction.scan(&mut all, 1).await.unwrap();
    transaction.put(tree, rows.row(0).0, &[rows.row(0).1, b"more"].concat()).unwrap();
    transaction.commit().await.unwrap();
    let (report, _) = resume(&cluster).await;
    assert!(!report.sound, "the bookmark has hidden a bad row");
    assert!(report.problems[0].description.contains("longer than its table"), "{report:?}");
}

#[test]
fn a_bookmark_skips_only_what_was_found_sound() {
    simulate(0..2, resume_after_a_bad_row);
    catch_bug_by(
        Bug("CheckSkipsWhatWasUnsound"),
        &["hidden a bad row"],
        0..2,
        resume_after_a_bad_row,
    );
}

/// Writers keep no before-images of other tables for it.
#[test]
fn sql_cannot_import_a_snapshot_of_only_some_trees() {
    simulate(0..1, |world| async move {
        let cluster = drains::start_with(&world, 2, |_| ()).await;
        let database = cluster.stack(1).unwrap().database;
        for (is_whole, error) in [(true, None), (false, Some("22023".to_owned()))] {
            let snapshot = match is_whole {
                true => database.export_snapshot().await.unwrap(),
                false => database.export_snapshot_of(&[]).await.unwrap(),
            };
            let import = format!(
                "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; SET TRANSACTION SNAPSHOT '{}'",
                snapshot.name()
            );
            let reply = ask(&mut connect(&cluster, 2).await.unwrap(), &import).await;
            assert_eq!(reply.error.map(|it| it.0), error);
        }
    });
}
