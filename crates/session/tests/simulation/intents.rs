//! Queries that read a row without a lock, in transactions that go on to update it.

use std::time::Duration;

use conclave_runtime::Bug;
use conclave_session::Engine;
use conclave_simulator::{World, catch_bug, simulate};
use conclave_transaction::testing::Cluster;
use futures::future::{join, join_all};

use crate::connect;
use crate::connection::Connection;
use crate::remote_sessions::hot_table;

const WAITED: &str = "sql: a query waited for a row that it will update";
const SOON: Duration = Duration::from_millis(200);

fn read(id: u16) -> String {
    format!("SELECT n FROM t WHERE id = {id}")
}

/// Reads the rows in this order, and writes them in that of their keys. Returns whether it has committed.
async fn add_one(connection: &mut Connection, reads: &[String], ids: &[u16]) -> bool {
    let attempt = async {
        connection.run("BEGIN").await;
        let mut rows = Vec::new();
        for (read, id) in reads.iter().zip(ids) {
            rows.push((id, connection.query(read).await?[0].parse::<u32>().unwrap()));
        }
        rows.sort_unstable();
        for (id, n) in rows {
            connection.query(&format!("UPDATE t SET n = {} WHERE id = {id}", n + 1)).await?;
        }
        connection.query("COMMIT").await
    };
    let Err(state) = attempt.await else { return true };
    assert_eq!(state, "40001");
    connection.run("ROLLBACK").await;
    false
}

/// Has `a` lose a row to `b`.
async fn teach(a: &mut Connection, b: &mut Connection) {
    a.run("BEGIN").await;
    a.run(&read(3)).await;
    b.run("UPDATE t SET n = n + 1 WHERE id = 3").await;
    assert_eq!(a.refusal("UPDATE t SET n = 0 WHERE id = 3").await, "40001");
    a.run("ROLLBACK").await;
}

#[test]
fn few_fail_that_read_a_busy_row_and_then_update_it() {
    let coverage = simulate(0..9, |world| async move {
        world.configure(|settings| settings.buggify = false);
        let (cluster, mut a, _) = hot_table(&world).await;
        let ways =
            [&read(1), "SELECT n FROM t WHERE id IN (1, 7)", "SELECT n FROM t WHERE name = 'a'"];
        if world.seed() % 3 == 2 {
            a.run("ALTER TABLE t ADD name text UNIQUE").await;
            a.run("UPDATE t SET name = 'a' WHERE id = 1").await;
        }
        let query = [ways[world.seed() as usize % ways.len()].to_owned()];
        let clients = (0..9).map(async |client| {
            let (mut connection, mut done) = (connect(&cluster, 1 + client % 3).await, 0);
            for _ in 0..60 {
                // Some only add, in one statement.
                done += match client {
                    0 => connection.query("UPDATE t SET n = n + 1 WHERE id = 1").await.is_ok(),
                    _ => add_one(&mut connection, &query, &[1]).await,
                } as u32;
            }
            done
        });
        let done: u32 = join_all(clients).await.into_iter().sum();
        assert_eq!(a.run(&read(1)).await, done.to_string());
        assert!(done >= 540 * 95 / 100, "only {done} of 540 have committed");
    });
    coverage.assert_reached(&[WAITED]);
}

/// They update in order, so PostgreSQL would find no deadlock.
#[test]
fn reads_in_any_order_cause_no_deadlock_and_lose_no_update() {
    let coverage = simulate(0..6, |world| async move {
        let (cluster, mut a, _) = hot_table(&world).await;
        let clients = (0..6).map(async |client| {
            let (mut connection, mut done) = (connect(&cluster, 1 + client % 3).await, 0);
            let ids = if client % 2 == 0 { [1, 2] } else { [2, 1] };
            for _ in 0..30 {
                if client == 5 {
                    for step in [
                        "BEGIN",
                        "UPDATE t SET n = n + 1 WHERE id = 1",
                        "UPDATE t SET n = n + 1 WHERE id = 2",
                    ] {
                        connection.run(step).await;
                    }
                    connection.run("COMMIT").await;
                }
                done +=
                    u32::from(client == 5 || add_one(&mut connection, &ids.map(read), &ids).await);
            }
            done
        });
        let done: u32 = join_all(clients).await.into_iter().sum();
        assert_eq!(a.run("SELECT n FROM t WHERE id < 3").await, format!("{done} {done}"));
    });
    coverage.assert_reached(&["sql: gave up its intents in a deadlock"]);
}

/// One client with two connections, as with Spring's `REQUIRES_NEW`.
async fn wait_for_oneself(world: World) {
    world.configure(|settings| settings.buggify = false);
    let (_cluster, mut a, mut b) = hot_table(&world).await;
    teach(&mut a, &mut b).await;
    a.run("BEGIN").await;
    assert_eq!(a.run(&read(1)).await, "0");
    for way in ["NOWAIT", "SKIP LOCKED"] {
        assert_eq!(world.within(SOON, b.run(&format!("{} FOR UPDATE {way}", read(1)))).await, "0");
    }
    let began = world.elapsed();
    world.within(5 * SOON, b.run("UPDATE t SET n = 5 WHERE id = 1")).await;
    assert!(world.elapsed() - began > SOON, "there was no intent");
    assert_eq!(a.refusal("UPDATE t SET n = 1 WHERE id = 1").await, "40001");
    a.run("ROLLBACK").await;

    b.run("BEGIN; UPDATE t SET n = 6 WHERE id = 1").await;
    for limit in ["0", "100", "700"] {
        a.run(&format!("SET lock_timeout = 10; SET statement_timeout = {limit}")).await;
        a.run("BEGIN").await;
        assert_eq!(world.within(6 * SOON, a.run(&read(1))).await, "5");
        a.run("ROLLBACK").await;
    }
}

#[test]
fn an_intent_makes_nobody_fail_or_hang() {
    simulate(0..3, wait_for_oneself).assert_reached(&["sql: a query read on without its intent"]);
    catch_bug(Bug("IntentsNeverEnd"), 0..1, wait_for_oneself);
}

#[test]
fn a_query_whose_rows_are_no_longer_updated_stops_waiting() {
    simulate(0..3, |world| async move {
        world.configure(|settings| settings.buggify = false);
        let (_cluster, mut a, mut b) = hot_table(&world).await;
        teach(&mut a, &mut b).await;
        for step in ["BEGIN", &read(1), "COMMIT"].repeat(40) {
            a.run(step).await;
        }
        b.run("BEGIN; UPDATE t SET n = 6 WHERE id = 1").await;
        a.run("BEGIN").await;
        assert_eq!(world.within(SOON, a.run(&read(1))).await, "0");
    })
    .assert_reached(&["sql: learnt that a query's rows are updated"]);
}

/// Two connections, of which the first is at the hub and has lost a row to the second.
async fn taught(world: &World) -> (Cluster<Engine>, Connection, Connection) {
    world.configure(|settings| settings.buggify = false);
    let (cluster, _, mut b) = hot_table(world).await;
    let mut a = connect(&cluster, 3).await;
    a.run("INSERT INTO t SELECT g, 0 FROM generate_series(10, 30) g").await;
    teach(&mut a, &mut b).await;
    (cluster, a, b)
}

#[test]
fn later_queries_do_not_prolong_an_intent() {
    simulate(0..3, |world| async move {
        let (_cluster, mut a, mut b) = taught(&world).await;
        a.run(&format!("BEGIN; {}", read(1))).await;
        let reader = async {
            for id in 10..20 {
                world.sleep(SOON).await;
                a.run(&read(id)).await;
            }
        };
        let began = world.elapsed();
        let writer = async {
            world.within(4 * SOON, b.run("UPDATE t SET n = n WHERE id = 1")).await;
            assert!(world.elapsed() - began > SOON, "there was no intent");
        };
        join(reader, writer).await;
    });
}

#[test]
fn whoever_has_locked_a_row_past_an_intent_may_change_it() {
    simulate(0..3, |world| async move {
        let (_cluster, mut a, mut b) = taught(&world).await;
        a.run("BEGIN; SELECT n FROM t WHERE id = 1; SELECT n FROM t WHERE id = 2").await;
        b.run("SET lock_timeout = 100").await;
        b.run(
            "WITH job AS (SELECT id FROM t WHERE id = 1 FOR UPDATE SKIP LOCKED)
               UPDATE t SET n = 1 FROM job WHERE t.id = job.id",
        )
        .await;
        b.run(&format!("BEGIN; {} FOR NO KEY UPDATE NOWAIT", read(2))).await;
        b.run("DELETE FROM t WHERE id = 2").await;
        b.run("COMMIT").await;
        assert_eq!(b.run("SELECT n FROM t WHERE id < 3").await, "1");
    });
}

/// The reader waits in a way that it cannot give up unseen.
#[test]
fn a_cycle_through_an_intent_is_no_deadlock() {
    simulate(0..3, |world| async move {
        let (_cluster, mut a, mut b) = taught(&world).await;
        b.run("BEGIN; SELECT pg_advisory_xact_lock(1)").await;
        a.run(&format!("BEGIN; {}", read(1))).await;
        let writer = async {
            world.sleep(SOON / 2).await;
            b.run("UPDATE t SET n = n WHERE id = 1").await;
            b.run("ROLLBACK").await;
        };
        join(a.run("SELECT pg_advisory_lock(1)"), writer).await;
    });
}

#[test]
fn waits_for_intents_use_up_no_time_limit() {
    simulate(0..3, |world| async move {
        let (_cluster, mut a, mut b) = taught(&world).await;
        b.run("SET lock_blocking_budget = 0; BEGIN; UPDATE t SET n = 6 WHERE id >= 10").await;
        a.run(&format!("BEGIN; SET LOCAL statement_timeout = 300; {}", read(10))).await;
        a.run("ROLLBACK").await;
        a.run("BEGIN").await;
        world.within(20 * SOON, a.run(&Vec::from_iter((10..25).map(read)).join(";"))).await;
    })
    .assert_reached(&["sql: a query read on without its intent"]);
}
