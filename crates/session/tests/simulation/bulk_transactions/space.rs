//! What reports keep, in memory and on the disks.

use std::time::Duration;

use conclave_session::Settings;
use conclave_simulator::{World, simulate};
use futures::future::join_all;

use super::{fill, start, start_sweeping, start_with};
use crate::connection::Outcome;
use crate::{connect, small_settings};

/// The second answer of a report, after a burst of updates of another table.
async fn report_after_a_burst(world: &World, snapshot_spill_bytes: u64) -> Outcome {
    let below = conclave_transaction::Settings {
        snapshot_memory_bytes: 600 << 10,
        snapshot_spill_bytes,
        ..Default::default()
    };
    let cluster = start_with(world, Settings::default(), below).await;
    let (mut a, mut report) = (connect(&cluster, 1).await, connect(&cluster, 2).await);
    a.run("CREATE TABLE total AS SELECT 1 AS n; CREATE TABLE t (id int PRIMARY KEY, pad text)")
        .await;
    for first in (0..1600).step_by(50) {
        a.run(&fill("t", "g, repeat('x', 900)", first, first + 49)).await;
    }
    report.run("BEGIN READ ONLY; SELECT n FROM total").await;
    a.run("UPDATE total SET n = 2").await;
    let write = async |first: i32| {
        let mut own = connect(&cluster, 1).await;
        for low in (first..1600).step_by(400) {
            own.run(&format!("UPDATE t SET pad = '' WHERE id BETWEEN {low} AND {low} + 49")).await;
        }
    };
    join_all((0..400).step_by(50).map(write)).await;
    report.query("SELECT n FROM total").await
}

#[test]
fn a_burst_of_updates_does_not_end_a_report() {
    simulate(0..2, |world| async move {
        assert_eq!(report_after_a_burst(&world, u64::MAX).await, Ok(vec!["1".to_owned()]));
    })
    .assert_reached(&["snapshot: before-images were spilled"]);
}

#[test]
fn a_report_that_must_be_given_up_is_told_why() {
    simulate(0..1, |world| async move {
        assert_eq!(report_after_a_burst(&world, 1).await, Err("72000".to_owned()));
    });
}

/// One instance has made the tree and the other its runs, and neither is due to look for an hour.
#[test]
fn a_truncated_table_gives_its_runs_back_at_once() {
    simulate(0..2, |world| async move {
        let cluster = start(&world).await;
        for (maker, truncater) in [(1, 1), (1, 2), (2, 1), (2, 2)] {
            let (mut a, t) = (connect(&cluster, maker).await, format!("t{maker}{truncater}"));
            a.run(&format!("CREATE TABLE {t} (id int PRIMARY KEY)")).await;
            a.run(&fill(&t, "g", 1, 100)).await;
            connect(&cluster, 3 - maker).await.run(&fill(&t, "g", 1001, 3000)).await;
            world.sleep(Duration::from_secs(5)).await;
            let deleted = || deleted_runs(&world);
            let before = deleted();
            connect(&cluster, truncater).await.run(&format!("TRUNCATE {t}")).await;
            world.until(Duration::from_secs(5), || deleted() > before).await;
            world.sleep(Duration::from_secs(5)).await;
        }
    });
}

fn deleted_runs(world: &World) -> u64 {
    world.probe_count("sweep: a run that nothing listed was deleted")
}

/// Returns how many runs have been deleted so far.
async fn fill_a_table(world: &World, client: &mut crate::Connection) -> u64 {
    client.run("CREATE TABLE t (id int PRIMARY KEY)").await;
    client.run(&fill("t", "g", 1, 100)).await;
    client.run(&fill("t", "g", 1001, 3000)).await;
    world.sleep(Duration::from_secs(5)).await;
    deleted_runs(world)
}

/// Each step of each task waits for up to so many milliseconds, from the `TRUNCATE` on and from its answer on.
/// Returns whether the runs are gone 10 s after that.
async fn truncate_with_lags(world: World, [during, after]: [u64; 2]) -> bool {
    // A hub or a master that moved on a whim would make the `TRUNCATE` itself overdue.
    world.configure(|settings| settings.buggify &= during == 0);
    let cluster = start(&world).await;
    let mut client = connect(&cluster, 1).await;
    let before = fill_a_table(&world, &mut client).await;
    let deleted = || deleted_runs(&world);
    let overload =
        |lag| (1..=2).for_each(|id| cluster.node(id).overload(Duration::from_millis(lag)));
    overload(during);
    assert_eq!(client.query("TRUNCATE t").await, Ok(Vec::new()));
    overload(after);
    world.sleep(Duration::from_secs(10)).await;
    let in_time = deleted() > before;
    world.until(Duration::from_secs(120), || deleted() > before).await;
    in_time
}

#[test]
fn saturated_machines_answer_a_truncate_and_give_its_space_back() {
    simulate(0..12, async |world| _ = truncate_with_lags(world, [400, 800]).await);
}

/// Its commit has too many steps for the 10 s in which it must be answered.
#[test]
#[should_panic(expected = "08007")]
fn known_issue_saturated_machines_answer_every_truncate() {
    simulate(0..12, async |world| _ = truncate_with_lags(world, [800, 800]).await);
}

/// Whatever it is answered, and although hubs and masters move on a whim.
#[test]
fn a_truncate_on_saturated_machines_is_done_with_its_space_or_not_at_all() {
    simulate(0..12, |world| async move {
        // After an unknown outcome, only a sweep frees the tree.
        let below = conclave_transaction::Settings::small();
        let cluster = start_sweeping(&world, small_settings(), below).await;
        let mut client = connect(&cluster, 1).await;
        let before = fill_a_table(&world, &mut client).await;
        (1..=2).for_each(|id| cluster.node(id).overload(Duration::from_millis(800)));
        let answer = client.query("TRUNCATE t").await;
        world.heal();
        world.sleep(Duration::from_secs(10)).await;
        let count = connect(&cluster, 2).await.run("SELECT count(*) FROM t").await;
        match (answer.as_ref().map_err(String::as_str), count.as_str()) {
            (Ok(_) | Err("08007"), "0") => {
                world.until(Duration::from_secs(120), || deleted_runs(&world) > before).await
            }
            (Err("57P03" | "08007"), "2100") => {}
            _ => panic!("{count} rows are left after {answer:?}"),
        }
    });
}

/// Freeing takes many steps.
#[test]
#[should_panic(expected = "the runs are still there")]
fn known_issue_saturated_machines_give_space_back_in_ten_seconds() {
    simulate(0..2, async |world| {
        assert!(truncate_with_lags(world, [0, 800]).await, "the runs are still there after 10 s");
    });
}

#[test]
fn the_disks_get_back_what_a_sort_has_spilled() {
    simulate(0..1, |world| async move {
        let open = async |runtime, database: conclave_transaction::Database| {
            let engine =
                conclave_session::start(runtime, crate::Router::small(&database), small_settings());
            (engine, database)
        };
        let cluster = crate::testing::start(&world, 1, Default::default(), open).await;
        let (engine, database) = cluster.next_life(1).await.layers;
        let group = database.forest().pages().group();
        let used = async || {
            let mut bytes = 0;
            for name in group.names("").await.unwrap() {
                bytes += group.open_file(&name).await.map_or(0, |file| file.size());
            }
            bytes
        };
        let mut own = crate::Connection::new(engine, "conclave", true);
        own.run("CREATE TABLE t ()").await;
        let before = used().await;
        let sorted = "SELECT repeat(md5(g::text), 30) FROM generate_series(1, 6000) g ORDER BY 1";
        assert_eq!(own.query(sorted).await.unwrap().len(), 6000);
        world.sleep(Duration::from_secs(30)).await;
        // A few small spills go into the file of pages.
        assert!(used().await < before + (1 << 20));
    })
    .assert_reached(&["sql: an operator spilled"]);
}
