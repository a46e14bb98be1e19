//! Sequences and the clock in transactions that run more than once.

use std::time::Duration;

use conclave_simulator::{World, simulate};
use futures::future::{join, join_all};

use crate::connection::Connection;
use crate::{assert_sound, connect, pair, start};

/// Each entry has the balance of the latest before it, plus one.
async fn ledger(a: &mut Connection, order: &str) {
    a.run(&format!(
        "CREATE TABLE accounts (id int PRIMARY KEY, entries int); INSERT INTO accounts VALUES (1, 0);
         CREATE TABLE entries (id bigserial, at timestamptz DEFAULT clock_timestamp(), balance int);
         INSERT INTO entries (balance) VALUES (0);
         CREATE VIEW latest AS SELECT balance FROM entries ORDER BY {order} DESC LIMIT 1"
    ))
    .await;
}

const PAY: &str = "UPDATE accounts SET entries = entries + 1 WHERE id = 1;
    INSERT INTO entries (balance) SELECT balance + 1 FROM latest";

async fn after_a_second(world: &World, connection: &mut Connection, text: &str) -> String {
    world.sleep(Duration::from_secs(1)).await;
    connection.run(text).await
}

#[test]
fn a_second_run_draws_after_the_rows_that_it_has_read() {
    for (order, node) in [("id", 1), ("id", 2), ("at", 1)] {
        simulate(0..2, move |world| async move {
            let (cluster, mut a, _) = pair(&world).await;
            let mut b = connect(&cluster, node).await;
            ledger(&mut a, order).await;
            world.sleep(Duration::from_secs(1)).await;
            let slow = format!("{PAY}; SELECT pg_sleep(2)");
            join(a.run(&slow), after_a_second(&world, &mut b, PAY)).await;
            assert_eq!(a.run("SELECT * FROM latest").await, "2");

            a.run(&format!("BEGIN; {PAY}")).await;
            b.run(PAY).await;
            a.run("COMMIT").await;
            assert_eq!(a.run("SELECT * FROM latest").await, "4");

            a.run(&format!("BEGIN; {PAY} RETURNING {order}")).await;
            b.run(PAY).await;
            assert_eq!(a.refusal("COMMIT").await, "40001");
            assert_eq!(a.run("SELECT * FROM latest").await, "5");
        });
    }
}

#[test]
fn a_value_that_was_shown_survives_a_conflict_that_came_after_it() {
    simulate(0..2, |world| async move {
        let (_cluster, mut a, mut b) = pair(&world).await;
        ledger(&mut a, "id").await;
        let id = a.run("BEGIN; INSERT INTO entries (balance) VALUES (-1) RETURNING id").await;
        a.run("UPDATE accounts SET entries = entries + 1, id = id WHERE clock_timestamp() > '2000-01-01'").await;
        b.run(PAY).await;
        a.run("COMMIT").await;
        assert_eq!(a.run("SELECT id FROM entries WHERE balance = -1").await, id);
    });
}

#[test]
fn a_lone_client_finds_no_gaps() {
    simulate(0..2, |world| async move {
        let (_cluster, mut a, _) = pair(&world).await;
        const LOAD: &str = "INSERT INTO t (n) SELECT 1 FROM generate_series(1, 3000)";
        a.run("CREATE TABLE t (id serial, n int)").await;
        a.run(&format!("{LOAD}; CREATE INDEX ON t (n); LOCK t")).await;
        assert_eq!(a.run("SELECT min(id), max(id) FROM t").await, "1|3000");

        a.run("BEGIN; CREATE SEQUENCE s; SELECT nextval('s'); SELECT last_value FROM s").await;
        a.run("SELECT nextval('s')").await;
        a.run("LOCK t; COMMIT").await;
        assert_eq!(a.run("SELECT nextval('s')").await, "3");
    });
}

#[test]
fn no_row_comes_in_below_the_last_id_of_a_locked_table() {
    simulate(0..2, |world| async move {
        let (_cluster, mut a, mut b) = pair(&world).await;
        const LOOK: &str = "BEGIN; LOCK events; SELECT last_value FROM events_id_seq; ROLLBACK";
        a.run("CREATE TABLE events (id bigserial PRIMARY KEY)").await;
        a.run("BEGIN; INSERT INTO events DEFAULT VALUES").await;
        let last = b.run(LOOK).await;
        a.run("COMMIT").await;
        assert_eq!(a.run(&format!("SELECT id > {last} FROM events")).await, "t");

        a.run("BEGIN; INSERT INTO events DEFAULT VALUES RETURNING id").await;
        b.run(LOOK).await;
        assert_eq!(a.refusal("COMMIT").await, "40001");
    });
}

#[test]
fn the_draws_of_a_statement_that_timed_out_serve_no_other() {
    simulate(0..2, |world| async move {
        let (_cluster, mut a, mut b) = pair(&world).await;
        a.run("CREATE SEQUENCE s; SET statement_timeout = 500").await;
        a.run("BEGIN; SAVEPOINT p").await;
        assert_eq!(a.refusal("SELECT nextval('s'), random(), pg_sleep(1)").await, "57014");
        a.run("ROLLBACK TO p; SELECT nextval('s'), random()").await;
        b.run("CREATE TABLE unrelated ()").await;
        a.run("CREATE TABLE t (); COMMIT").await;
    });
}

#[test]
fn only_the_run_that_counts_sets_a_sequence() {
    for (before, after) in [("SELECT", "SELECT"), ("BEGIN", "COMMIT")] {
        simulate(0..2, move |world| async move {
            let cluster = start(&world, 3).await;
            let mut a = connect(&cluster, 1).await;
            a.run(
                "CREATE TABLE today AS SELECT 0 AS day; CREATE SEQUENCE numbers;
                 CREATE TABLE invoices (day int, number bigint);
                 CREATE PROCEDURE invoice(now int) LANGUAGE plpgsql AS $$ BEGIN
                     UPDATE today SET day = now WHERE day < now;
                     IF FOUND THEN PERFORM setval('numbers', 1, false); END IF;
                     INSERT INTO invoices VALUES (now, nextval('numbers')); END $$",
            )
            .await;
            for day in 1..=8 {
                let invoice = async |node| {
                    let mut client = connect(&cluster, node).await;
                    for text in [before, &format!("CALL invoice({day})"), after] {
                        client.run(text).await;
                    }
                };
                join_all([1, 2, 3, 1, 2, 3].map(invoice)).await;
            }
            let distinct = "SELECT count(*) FROM (SELECT DISTINCT * FROM invoices) it";
            assert_eq!(a.run(distinct).await, "48");
        });
    }
}

#[test]
fn setval_is_applied_once() {
    simulate(0..2, |world| async move {
        let (cluster, mut a, mut b) = pair(&world).await;
        const SKIP: &str = "SELECT setval('s', last_value + 100) FROM s";
        a.run("CREATE SEQUENCE s; SELECT nextval('s')").await;
        assert_eq!(a.run(SKIP).await, "101");
        a.run("BEGIN; SELECT last_value FROM s").await;
        assert_eq!(a.run(SKIP).await, "201");
        assert_eq!(b.run("SELECT nextval('s')").await, "202");
        a.run("SELECT last_value FROM s; COMMIT").await;
        assert_eq!(a.refusal(&format!("{SKIP}; SELECT nextval('s'); SELECT 1 / 0")).await, "22012");
        assert_eq!(b.run("SELECT nextval('s')").await, "304");
        assert_sound(&cluster, 2).await;
    });
}

#[test]
fn a_load_commits_with_many_setvals() {
    simulate(0..2, |world| async move {
        let (cluster, mut a, _) = pair(&world).await;
        let create = String::from_iter((0..20).map(|it| format!("CREATE SEQUENCE s{it};")));
        a.run(&format!("{create} CREATE TABLE t (id int PRIMARY KEY)")).await;
        a.run("BEGIN; LOCK t; INSERT INTO t SELECT generate_series(1, 3000)").await;
        for it in 0..20 {
            a.run(&format!("SELECT setval('s{it}', 100)")).await;
        }
        a.run("COMMIT").await;
        assert_eq!(a.run("SELECT nextval('s0'), nextval('s19')").await, "101|101");
        assert_sound(&cluster, 2).await;
    });
}

#[test]
fn a_migration_does_not_set_a_sequence_back_behind_the_draws_of_others() {
    simulate(0..2, |world| async move {
        let (_cluster, mut a, mut b) = pair(&world).await;
        a.run("CREATE SEQUENCE s; CREATE TABLE t (n bigint); CREATE TABLE other ()").await;
        a.run("BEGIN; LOCK other; SELECT setval('s', 10)").await;
        b.run("INSERT INTO t SELECT nextval('s') FROM generate_series(1, 20)").await;
        _ = a.query("COMMIT").await;
        assert_eq!(a.run("SELECT nextval('s') > max(n) FROM t").await, "t");
    });
}

#[test]
fn a_sequence_that_is_altered_goes_on_after_the_draws_of_others() {
    simulate(0..2, |world| async move {
        let (cluster, mut a, mut b) = pair(&world).await;
        const DRAW: &str = "INSERT INTO drawn SELECT nextval('s') FROM generate_series(1, 3)";
        a.run("CREATE SEQUENCE s AS int; CREATE TABLE drawn (n bigint UNIQUE); CREATE TABLE t ()")
            .await;
        a.run("BEGIN; LOCK t; ALTER SEQUENCE s AS bigint INCREMENT 2; SELECT nextval('s')").await;
        b.run(DRAW).await;
        a.run(&format!("{DRAW}; COMMIT")).await;
        b.run(DRAW).await;
        assert_sound(&cluster, 2).await;
    });
}

#[test]
fn a_sequence_hands_over_its_latest_place() {
    let places = ["nextval('old')", "(SELECT last_value FROM old)"];
    let sizes = ["", "CREATE INDEX ON entries (n);"];
    for (place, size) in places.into_iter().flat_map(|place| sizes.map(|size| (place, size))) {
        simulate(0..2, move |world| async move {
            let (_cluster, mut a, mut b) = pair(&world).await;
            const INSERT: &str = "INSERT INTO entries (n) SELECT generate_series(1, 70)";
            a.run(
                "CREATE SEQUENCE old; CREATE TABLE entries (id int DEFAULT nextval('old'), n int)",
            )
            .await;
            a.run(INSERT).await;
            b.run(INSERT).await;
            a.run(&format!(
                "BEGIN; {size} ALTER TABLE entries ALTER id DROP DEFAULT;
                 ALTER TABLE entries ALTER id SET NOT NULL, ALTER id ADD GENERATED ALWAYS AS IDENTITY;
                 DO $$ BEGIN PERFORM setval('entries_id_seq', {place}); END $$"
            ))
            .await;
            b.run(INSERT).await;
            a.run("DROP SEQUENCE old; COMMIT").await;
            for _ in 0..4 {
                a.run(INSERT).await;
            }
            assert_eq!(a.run("SELECT count(*) - count(DISTINCT id) FROM entries").await, "0");
        });
    }
}

#[test]
fn a_new_serial_column_numbers_the_rows_that_come_in_meanwhile() {
    simulate(0..2, |world| async move {
        let (cluster, mut a, mut b) = pair(&world).await;
        a.run("CREATE TABLE t (n int PRIMARY KEY); INSERT INTO t SELECT generate_series(1, 200)")
            .await;
        a.run("BEGIN; ALTER TABLE t ADD id serial").await;
        b.run("INSERT INTO t VALUES (0)").await;
        a.run("COMMIT; INSERT INTO t VALUES (-1)").await;
        assert_eq!(a.run("SELECT count(DISTINCT id), max(id) FROM t").await, "202|202");
        assert_sound(&cluster, 2).await;
    });
}

#[test]
fn a_value_that_was_shown_survives_a_writer_who_draws_none() {
    for draw in
        ["nextval('entries_id_seq')", "setval('entries_id_seq', nextval('entries_id_seq') + 9)"]
    {
        simulate(0..2, move |world| async move {
            let (_cluster, mut a, mut b) = pair(&world).await;
            ledger(&mut a, "id").await;
            a.run(&format!("BEGIN; UPDATE accounts SET entries = entries + 1; SELECT {draw}"))
                .await;
            b.run("UPDATE accounts SET entries = entries + 1").await;
            a.run("COMMIT").await;
        });
    }
}

const BUSY: &str = "CREATE SEQUENCE s; CREATE TABLE t (id bigint DEFAULT nextval('s') UNIQUE)";
const LEAD: &str = "SELECT last_value - (SELECT max(id) FROM t) FROM s";

fn draws(count: u64) -> String {
    format!("INSERT INTO t SELECT FROM generate_series(1, {count})")
}

#[test]
fn last_value_is_the_last_draw_on_any_instance_and_looking_leaves_no_gap() {
    simulate(0..2, |world| async move {
        let (_cluster, mut a, mut b) = pair(&world).await;
        a.run(BUSY).await;
        for count in [2, 1, 5, 50, 300] {
            a.run(&draws(count)).await;
            assert_eq!(a.run(LEAD).await, "0");
            a.run(&draws(count)).await;
            world.sleep(Duration::from_secs(1)).await;
            assert_eq!(b.run(LEAD).await, "0");
        }
        assert_eq!(a.run("SELECT max(id) - count(*) FROM t").await, "0");
    });
}

#[test]
fn looks_at_last_value_beside_draws_miss_no_value_and_have_none_given_twice() {
    simulate(0..4, |world| async move {
        let (cluster, mut a, _) = pair(&world).await;
        a.run(BUSY).await;
        let client = async |number: u64| {
            let mut own = connect(&cluster, 1 + number as u16 % 2).await;
            for turn in 0..25 {
                let text = format!("{} RETURNING id", draws(1 + (number + 7 * turn) % 40));
                let ids = own.query(&text).await.expect("no value is given twice");
                if (number + turn).is_multiple_of(3) {
                    let text = format!("SELECT last_value >= {} FROM s", ids[ids.len() - 1]);
                    assert_eq!(own.run(&text).await, "t");
                }
            }
        };
        join_all((0..4).map(client)).await;
        assert_sound(&cluster, 2).await;
    });
}

/// It takes nothing back, since a dump must not wait.
#[test]
#[should_panic(expected = "it is ahead")]
fn known_issue_a_read_only_transaction_sees_the_last_draw_of_a_busy_sequence() {
    simulate(0..1, |world| async move {
        let (_cluster, mut a, _) = pair(&world).await;
        a.run(BUSY).await;
        a.run(&draws(50)).await;
        a.run("BEGIN READ ONLY").await;
        assert_eq!(a.run(LEAD).await, "0", "it is ahead");
    });
}
