//! The time between a bulk transaction's place in history and its commit, as backups and reports meet it.

use std::time::Duration;

use conclave_session::Engine;
use conclave_simulator::{World, simulate};
use conclave_transaction::testing::Cluster;
use futures::future::{join, join_all};

use crate::connection::Connection;
use crate::{assert_sound, connect, pair};

const SECOND: Duration = Duration::from_secs(1);

/// Both store the number of rows that `t` has at their place.
const SUMMARY: &str = "INSERT INTO s SELECT (SELECT count(*) FROM t) FROM generate_series(1, 4000)";
const COPY: &str = "CALL copy()";

async fn start(world: &World) -> (Cluster<Engine>, Connection, Engine) {
    let (cluster, mut a, _) = pair(world).await;
    a.run(
        "CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t SELECT generate_series(1, 200);
        CREATE TABLE s (n bigint); INSERT INTO s SELECT 0 FROM generate_series(1, 100);
        CREATE TABLE other (n bigint); CREATE ROLE guest LOGIN; GRANT ALL ON t, s TO guest;
        CREATE PROCEDURE copy() LANGUAGE plpgsql SECURITY DEFINER AS $$ BEGIN
            CREATE TABLE u AS SELECT (SELECT count(*) FROM t) AS n FROM generate_series(1, 4000); END $$",
    )
    .await;
    let engine = cluster.next_life(2).await.layers;
    (cluster, a, engine)
}

async fn beside_a_writer<T>(
    world: &World,
    cluster: &Cluster<Engine>,
    work: impl Future<Output = T>,
) -> T {
    let mut writer = connect(cluster, 2).await;
    let write = async {
        loop {
            writer.run("INSERT INTO t SELECT max(id) + 1 FROM t").await;
            world.sleep(Duration::from_millis(20)).await;
        }
    };
    tokio::select! {
        biased;
        result = work => result,
        () = write => unreachable!("it writes for ever"),
    }
}

/// What was committed when the gaps were closed is what a backup would have.
#[test]
fn a_roles_work_comes_after_the_instant_at_which_its_gap_was_closed() {
    for (work, table) in [(SUMMARY, "s"), (COPY, "u")] {
        simulate(0..3, move |world| async move {
            let (cluster, mut a, engine) = start(&world).await;
            let mut guest = Connection::new(engine.clone(), "guest", false);
            let text = format!("{work}; SELECT clock_timestamp(); SELECT pg_sleep(1.5)");
            let back_up = async {
                while engine.has_gap().await != Some(true) {
                    world.sleep(SECOND / 10).await;
                }
                world.sleep(SECOND / 2).await;
                let _closed = engine.close_gaps().await;
                assert_eq!(engine.has_gap().await, Some(false));
                let count = a.run("SELECT count(*) FROM t").await;
                world.sleep(world.random_duration(Duration::ZERO..3 * SECOND)).await;
                assert_eq!(engine.has_gap().await, Some(false));
                count
            };
            let (_, count) =
                beside_a_writer(&world, &cluster, join(guest.run(&text), back_up)).await;
            assert_eq!(a.run(&format!("SELECT max(n) >= {count} FROM {table}")).await, "t");
            assert_sound(&cluster, 2).await;
        });
    }
}

#[test]
fn no_stream_of_a_roles_bulk_transactions_gets_past_closed_gaps() {
    simulate(0..2, |world| async move {
        let (cluster, _, engine) = start(&world).await;
        let attack = join_all(["CREATE TEMP TABLE w AS", "INSERT INTO s"].map(async |start| {
            let mut guest = Connection::new(engine.clone(), "guest", false);
            loop {
                let rows = "SELECT id FROM t, generate_series(1, 20)";
                _ = guest.query(&format!("BEGIN; {start} {rows}; SELECT pg_sleep(0.2)")).await;
                _ = guest.query("ROLLBACK").await;
            }
        }));
        let back_up = async {
            for _ in 0..3 {
                while engine.has_gap().await != Some(true) {
                    world.sleep(SECOND / 10).await;
                }
                let _closed = engine.close_gaps().await;
                for _ in 0..10 {
                    assert_eq!(engine.has_gap().await, Some(false));
                    world.sleep(SECOND / 10).await;
                }
            }
        };
        tokio::select! {
            biased;
            () = beside_a_writer(&world, &cluster, back_up) => {}
            _ = attack => unreachable!("it never ends"),
        }
    });
}

/// The report comes after a writer that the summary has missed, and so after the summary.
#[test]
fn a_report_that_has_waited_for_a_table_goes_on_only_if_its_holder_has_not_committed() {
    let elsewhere = format!("ROLLBACK; {}", SUMMARY.replace("INTO s", "INTO other"));
    for (end, outcome) in
        [("ROLLBACK", Ok("100")), (&elsewhere, Ok("100")), ("COMMIT", Err("40001"))]
    {
        simulate(0..2, move |world| async move {
            let (cluster, mut a, engine) = start(&world).await;
            let mut report = connect(&cluster, 2).await;
            let work = async {
                a.run(&format!("BEGIN; {SUMMARY}; SELECT pg_sleep(0.2); {SUMMARY}")).await;
                assert_eq!(engine.has_gap().await, Some(true));
                let count = report.run("BEGIN READ ONLY; SELECT count(*) FROM t").await;
                let finish = async {
                    world.sleep(SECOND).await;
                    a.run(end).await
                };
                let look = report.query("SELECT count(*) FROM s");
                let answer = join(look, finish).await.0.map(|rows| rows.concat());
                assert_eq!(answer, outcome.map(String::from).map_err(String::from), "{end}");
                if outcome.is_ok() {
                    assert_eq!(report.run("SELECT count(*) FROM t").await, count);
                    report.run("COMMIT").await;
                }
            };
            beside_a_writer(&world, &cluster, work).await;
        });
    }
}
