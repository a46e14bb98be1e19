//! Attempts that end early are counted by their cause, and a hub's declines by their reason.

use std::time::Duration;

use conclave_runtime::Bug;
use conclave_session::Engine;
use conclave_simulator::{World, catch_bug, simulate};

use crate::pair;
use crate::remote_sessions::hot_table;

/// How many attempts have ended for this cause.
fn ended(engine: &Engine, cause: &str) -> u64 {
    let mut causes = engine.retry_counts().causes();
    causes.find(|(it, _)| format!("{it:?}") == cause).unwrap().1
}

#[test]
fn attempts_are_counted_by_their_cause() {
    simulate(0..4, |world| async move {
        world.configure(|settings| settings.buggify = false);
        let (_cluster, mut a, mut b) = pair(&world).await;
        a.run("CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 0), (2, 0)")
            .await;
        let engine = a.engine.clone().unwrap();
        let counts = || ["Conflict", "Diverged", "NeedsSnapshot"].map(|it| ended(&engine, it));

        // The table is not hot, so the transaction stays at its origin.
        a.run("BEGIN ISOLATION LEVEL READ COMMITTED; SELECT n FROM t WHERE id = 1").await;
        let [conflicts, diverged, snapshots] = counts();
        b.run("UPDATE t SET n = 1 WHERE id = 1").await;
        assert_eq!(a.refusal("UPDATE t SET n = 1 WHERE id = 2").await, "40001");
        a.run("ROLLBACK").await;
        assert!(counts()[0] > conflicts);
        assert_eq!(counts()[1..], [diverged + 1, snapshots]);

        a.run("BEGIN; SELECT 1; SET transaction_read_only = on").await;
        assert_eq!(counts()[1..], [diverged + 1, snapshots + 1]);
    });
}

#[test]
fn declines_are_counted_on_the_hub_by_their_reason() {
    simulate(0..2, |world| async move {
        world.configure(|settings| settings.buggify = false);
        let (cluster, mut a, mut b) = hot_table(&world).await;
        let raise = "CREATE PROCEDURE complain() LANGUAGE plpgsql AS 'BEGIN
            UPDATE t SET n = 1 WHERE id = 1; RAISE EXCEPTION ''%'', repeat(''x'', 200000); END'";
        a.run(raise).await;
        for _ in 0..3 {
            _ = (a.refusal("CALL complain()").await, b.refusal("CALL complain()").await);
        }
        let mut counted = 0;
        for node in 1..=3 {
            let engine = cluster.next_life(node).await.layers;
            let mut declines = engine.retry_counts().declines();
            counted += declines.find(|(it, _)| format!("{it:?}") == "LargeAnswer").unwrap().1;
        }
        assert!(counted >= 3, "{counted}");
        assert!(counted <= world.probe_count("sql: a hub declined a transaction"));
    });
}

async fn a_report_comes_to_rows_of_the_dead(world: World) {
    world.configure(|settings| settings.buggify = false);
    let (cluster, mut report, mut other) = pair(&world).await;
    other
        .run("CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 0), (2, 0)")
        .await;
    report.run("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT n FROM t WHERE id = 1").await;
    other.run("UPDATE t SET n = 1 WHERE id = 2").await;
    cluster.node(2).kill();
    world.sleep(Duration::from_secs(5)).await;
    assert_eq!(report.run("SELECT n FROM t WHERE id = 1").await, "0");
    let engine = report.engine.clone().unwrap();
    let before = ended(&engine, "Conflict");
    assert_eq!(report.refusal("SELECT n FROM t WHERE id = 2").await, "40001");
    let conflicts = ended(&engine, "Conflict") - before;
    assert!(conflicts <= 2, "it has come to those rows {conflicts} times");
}

#[test]
fn a_report_does_not_keep_coming_back_to_rows_that_have_died() {
    simulate(0..4, a_report_comes_to_rows_of_the_dead);
    catch_bug(Bug("LostAnchorIsTriedAgain"), 0..2, a_report_comes_to_rows_of_the_dead);
}
