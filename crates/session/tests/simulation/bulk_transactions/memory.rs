//! A bulk transaction takes bounded memory, and leaves some to others.

use conclave_simulator::simulate;

use super::{fill, start, start_with};
use crate::connection::Connection;
use crate::{assert_sound, connect, small_settings};

#[test]
fn a_loop_of_updates_is_watched_only_so_far() {
    simulate(0..1, |world| async move {
        let cluster = start(&world).await;
        let (mut a, mut b) = (connect(&cluster, 1).await, connect(&cluster, 2).await);
        a.run("CREATE TABLE days (); CREATE TABLE t (id int PRIMARY KEY, n int, done bool)").await;
        a.run(&format!("CREATE INDEX ON t (n); {}", fill("t", "g, g", 1, 200))).await;
        let update = "FOR i IN 1..200 LOOP UPDATE t SET done = true WHERE n = i; END LOOP";
        a.run("SET defer_updates = on").await;
        a.run(&format!("BEGIN; LOCK days; DO 'BEGIN {update}; END'")).await;
        b.run("INSERT INTO t VALUES (0, 199)").await;
        // It was answered for 200 rows, and must not pass over the new one.
        assert_eq!(a.refusal("COMMIT").await, "40001");
        assert_eq!(b.run("SELECT count(*) FROM t WHERE done").await, "0");
    })
    .assert_reached(&["sql: a draft had no room for another watch"]);
}

#[test]
fn long_values_are_checked_and_followed_a_few_at_a_time() {
    simulate(0..1, |world| async move {
        let cluster = start(&world).await;
        let (mut a, mut b) = (connect(&cluster, 1).await, connect(&cluster, 2).await);
        a.run("CREATE TABLE parents (id int PRIMARY KEY); INSERT INTO parents VALUES (1)").await;
        a.run("CREATE TABLE t (id int PRIMARY KEY, parent int REFERENCES parents, body text)")
            .await;
        a.run(&fill("t", "-g, 1", 1, 100)).await;
        let orphan_last = fill("t", "g, 1 + g / 30, repeat('x', 50000)", 1, 30);
        assert_eq!(a.refusal(&orphan_last).await, "23503");
        a.run("BEGIN; CREATE INDEX ON t (parent)").await;
        for id in 1..=100 {
            b.run(&format!(
                "UPDATE t SET parent = NULL, body = repeat('x', 12000) WHERE id = -{id}"
            ))
            .await;
        }
        a.run("COMMIT").await;
        assert_sound(&cluster, 2).await;
    })
    .assert_reached(&[
        "transaction: long values cut a batch of a patch short",
        "transaction: long values cut a batch of changes short",
    ]);
}

/// Opens transactions as `user` until not even a small one gets any of the budget.
async fn hoard(engine: &crate::Engine, user: &str) -> Vec<Connection> {
    let mut idle = Vec::new();
    for rows in [100, 30] {
        loop {
            let mut own = Connection::new(engine.clone(), user, user == "conclave");
            let insert = fill("notes", "repeat('x', 1200)", 1, rows).replace(';', "");
            match own.query(&format!("BEGIN; {insert} ON CONFLICT DO NOTHING")).await {
                Ok(_) => idle.push(own),
                Err(_) => break,
            }
        }
    }
    idle
}

#[test]
fn open_transactions_leave_memory_for_other_roles_and_for_the_system() {
    simulate(0..1, |world| async move {
        let below = conclave_transaction::Settings {
            transaction_memory_bytes: 1 << 20,
            ..conclave_transaction::Settings::small()
        };
        let cluster = start_with(&world, small_settings(), below).await;
        let (mut a, mut b) = (connect(&cluster, 1).await, connect(&cluster, 2).await);
        a.run("CREATE TABLE notes (note text); CREATE USER bank; GRANT INSERT ON notes TO bank")
            .await;
        a.run("CREATE TABLE history (key text PRIMARY KEY)").await;
        a.run(&fill("history", "g", 1, 100)).await;
        b.run("SELECT 1").await;
        let engine = cluster.next_life(2).await.layers;
        let _bank = hoard(&engine, "bank").await;
        let others = hoard(&engine, "conclave").await;
        // Its manifest has many runs with long keys.
        for first in (0..40).map(|it| it * 100) {
            a.run(&fill("history", "g || repeat('k', 900)", first, first + 29)).await;
        }
        assert_eq!(b.run("SELECT 1").await, "1");
        assert!(others.len() > 2, "a role has taken all the memory");
    });
}
