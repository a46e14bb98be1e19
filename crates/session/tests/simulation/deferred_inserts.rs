//! Payments whose client never sees a balance, and whose entries are worked out again with their updates.

use std::time::Duration;

use conclave_runtime::Bug;
use conclave_simulator::{World, catch_bug, simulate};
use futures::future::join_all;

use crate::connection::Connection;
use crate::remote_sessions::{MOVED, hot_table};
use crate::{connect, waits_for};

const SCHEMA: &str =
    "CREATE TABLE entries (id int REFERENCES t, number int, PRIMARY KEY (id, number));
    CREATE TABLE payments (key int PRIMARY KEY, id int REFERENCES t, rate int);
    CREATE TABLE rates AS SELECT 1 AS rate";
const DEFER: &str = "SET defer_updates = on; SET defer_inserts = on";
const ADD: &str = "UPDATE t SET n = n + 1 WHERE id = 1";
const ENTER: &str = "INSERT INTO entries SELECT id, n FROM t WHERE id = 1";

async fn run_all(connection: &mut Connection, steps: &[&str]) {
    for step in steps {
        connection.run(step).await;
    }
}

#[test]
fn entries_have_no_gaps_and_nobody_fails_even_if_the_hub_dies() {
    let coverage = simulate(0..8, |world| async move {
        let (cluster, mut a, _) = hot_table(&world).await;
        a.run(SCHEMA).await;
        let (dies, origins) = (world.seed() % 2 == 1, 3 - world.seed() as u16 % 2);
        let clients = (0..8).map(async |client| {
            let mut connection = connect(&cluster, 1 + client % origins).await;
            connection.run(DEFER).await;
            for round in 0..10 {
                let pay = format!("INSERT INTO payments VALUES ({}, 1)", 100 * client + round);
                run_all(&mut connection, &["BEGIN", &pay, ADD, ENTER]).await;
                if dies && (client, round) == (0, 5) {
                    cluster.node(3).kill();
                }
                connection.run(if round == 3 { "ROLLBACK" } else { "COMMIT" }).await;
            }
        });
        join_all(clients).await;
        let books = "SELECT count(*), max(number), (SELECT n FROM t WHERE id = 1), (SELECT count(*) FROM payments) FROM entries";
        assert_eq!(a.run(books).await, "72|72|72|72");
    });
    coverage.assert_reached(&[MOVED]);
}

#[test]
fn an_entry_is_worked_out_again_only_by_choice_and_if_it_was_not_shown() {
    simulate(0..3, |world| async move {
        let (_cluster, mut a, mut b) = hot_table(&world).await;
        a.run(SCHEMA).await;
        let shown = format!("{ENTER} RETURNING number");
        for (settings, enter, is_through) in
            [("SET defer_updates = on", ENTER, false), (DEFER, &shown, false), (DEFER, ENTER, true)]
        {
            run_all(&mut a, &[settings, "BEGIN", ADD, enter]).await;
            world.within(Duration::from_secs(5), b.run(ADD)).await;
            assert_eq!(a.query("COMMIT").await.err().as_deref(), (!is_through).then_some("40001"));
        }
        assert_eq!(b.run("TABLE entries").await, "1|4");
    });
}

async fn insert_what_rests_on_nothing_deferred(world: World) {
    let (_cluster, mut a, mut b) = hot_table(&world).await;
    run_all(&mut a, &[SCHEMA, DEFER, "BEGIN", ADD, "INSERT INTO payments VALUES (1, 1)"]).await;
    assert_eq!(
        waits_for(&world, b.refusal("INSERT INTO payments VALUES (1, 2)"), a.run("COMMIT")).await,
        "23505"
    );

    run_all(&mut a, &["BEGIN", ADD, "INSERT INTO payments SELECT 2, 1, rate FROM rates"]).await;
    b.run("UPDATE rates SET rate = 2").await;
    assert_eq!(a.refusal("COMMIT").await, "40001");
}

#[test]
fn other_inserts_keep_their_locks_and_their_rows() {
    simulate(0..3, insert_what_rests_on_nothing_deferred);
    catch_bug(Bug("AllLaterInsertsAreDeferred"), 0..1, insert_what_rests_on_nothing_deferred);
}
