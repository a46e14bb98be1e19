//! A day's ordinary work holds up only what it must, and is served in turn.

use std::time::Duration;

use conclave_simulator::simulate;
use futures::future::join_all;

use super::{fill, start};
use crate::connect;

#[test]
fn the_longest_waiter_learns_of_a_tables_release_as_soon_as_a_newcomer() {
    simulate(0..4, |world| async move {
        let cluster = start(&world).await;
        let mut holder = connect(&cluster, 1).await;
        holder.run("CREATE TABLE t (id int PRIMARY KEY)").await;
        holder.run(&fill("t", "-g", 1, 100)).await;
        holder.run("BEGIN; LOCK t").await;
        let wait = async |since: i32| {
            let mut uploader = connect(&cluster, 1).await;
            world.sleep(Duration::from_millis(since as u64)).await;
            uploader.run(&fill("t", "g", since, since)).await;
            world.elapsed()
        };
        let release = async {
            world.sleep(Duration::from_secs(3)).await;
            holder.run("COMMIT").await;
            world.elapsed()
        };
        let (first, second, released) = tokio::join!(biased; wait(0), wait(2900), release);
        let is_prompt = |end| end < released + Duration::from_millis(30);
        assert!(is_prompt(first) && is_prompt(second), "{first:?}, {second:?} after {released:?}");
    });
}

#[test]
fn batches_that_draw_take_turns_without_deadlocks() {
    simulate(0..1, |world| async move {
        let cluster = start(&world).await;
        let mut watcher = connect(&cluster, 1).await;
        watcher.run("CREATE TABLE accounts (id int PRIMARY KEY, n int)").await;
        watcher.run("CREATE TABLE entries (id bigserial PRIMARY KEY)").await;
        watcher.run(&fill("accounts", "g, 0", 0, 29)).await;
        let payment = |_| {
            let id = world.random_in(0..30);
            format!(
                "UPDATE accounts SET n = n + 1 WHERE id = {id}; INSERT INTO entries DEFAULT VALUES;"
            )
        };
        let pay = async |node: u16| {
            let mut payer = connect(&cluster, node).await;
            for _ in 0..4 {
                payer.run(&String::from_iter((0..20).map(payment))).await;
            }
        };
        join_all([1, 2].repeat(8).into_iter().map(pay)).await;
        assert_eq!(watcher.run("SELECT count(*) FROM entries").await, "1280");
        assert_eq!(world.probe_count("sql: let go of its locks in a deadlock"), 0);
        assert_eq!(world.probe_count("sql: waited for a cycle to end"), 0);
        let queued = world.probe_count("sql: a wide transaction queued for its turn");
        assert!(queued <= 64, "a batch has lost its place: {queued}");
    });
}

#[test]
#[should_panic(expected = "it reads the whole table")]
fn known_issue_an_index_with_a_computed_pattern_is_used() {
    simulate(0..1, |world| async move {
        let cluster = start(&world).await;
        let (mut clerk, key) = (connect(&cluster, 1).await, "regexp_replace(code, noise, '')");
        clerk.run("CREATE TABLE codes (id int PRIMARY KEY, code text, noise text)").await;
        clerk.run(&format!("CREATE INDEX plain ON codes ({key})")).await;
        let plan = clerk.run(&format!("EXPLAIN SELECT id FROM codes WHERE {key} = 'a7'")).await;
        assert!(plan.contains("plain"), "it reads the whole table: {plan}");
    });
}

#[test]
fn renaming_a_label_rewrites_no_table() {
    simulate(0..1, |world| async move {
        let cluster = start(&world).await;
        let (mut clerk, mut report) = (connect(&cluster, 1).await, connect(&cluster, 2).await);
        clerk.run("CREATE TYPE state AS ENUM ('open', 'done'); CREATE TABLE days ()").await;
        clerk.run("CREATE TABLE orders (id int PRIMARY KEY, state state)").await;
        clerk.run(&fill("orders", "g, 'open'", 1, 3000)).await;
        report.run("BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; TABLE days").await;
        clerk.run("ALTER TYPE state RENAME VALUE 'done' TO 'settled'").await;
        assert_eq!(report.run("SELECT count(*) FROM orders").await, "3000");
        clerk.run("ALTER TYPE state RENAME VALUE 'open' TO 'done'").await;
        assert_eq!(clerk.run("SELECT state, count(*) FROM orders GROUP BY 1").await, "done|3000");
        assert_eq!(clerk.run("SELECT state FROM orders WHERE id = 7").await, "done");
    });
}
