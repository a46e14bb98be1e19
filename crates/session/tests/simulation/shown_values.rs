//! A value of a sequence that a client has been shown goes to nobody else, whatever becomes of its transaction.

use std::collections::BTreeSet;
use std::time::Duration;

use conclave_simulator::simulate;
use futures::future::join;

use crate::connection::Connection;
use crate::{assert_sound, connect, pair, start, waits_for};

const DRAW: &str = "SELECT nextval('s') FROM generate_series(1, 5)";
/// Each of these makes a transaction costly to run again.
const LARGE: [&str; 3] =
    ["CREATE TABLE new ()", "LOCK t", "INSERT INTO t SELECT generate_series(1, 3000)"];
const SETUP: &str = "CREATE SEQUENCE s; CREATE TABLE t (n int)";

fn assert_distinct(lists: &[&str]) {
    let mut given = BTreeSet::new();
    for value in lists.iter().flat_map(|list| list.split(' ')) {
        assert!(given.insert(value), "{value} was given twice: {lists:?}");
    }
}

#[test]
fn a_transaction_that_is_lost_keeps_the_values_that_it_drew_after_a_setval() {
    for (large, end) in LARGE.into_iter().flat_map(|it| [0, 1, 2].map(|end| (it, end))) {
        simulate(0..1, move |world| async move {
            let cluster = start(&world, 3).await;
            let (mut a, mut b) = (connect(&cluster, 1).await, connect(&cluster, 2).await);
            a.run(SETUP).await;
            a.run(&format!("BEGIN; {large}; SELECT setval('s', 2)")).await;
            let (shown, meanwhile) = (a.run(DRAW).await, b.run(DRAW).await);
            assert_eq!(shown, "3 4 5 6 7");
            let more = a.run(DRAW).await;
            match end {
                0 => _ = a.refusal("SET statement_timeout = 100; SELECT pg_sleep(9)").await,
                1 => drop(a),
                _ => cluster.node(1).kill(),
            }
            world.sleep(Duration::from_secs(8)).await;
            assert_distinct(&[&shown, &meanwhile, &more, &b.run(DRAW).await]);
        });
    }
}

#[test]
fn a_setval_to_the_last_value_given_ends_the_stock_beyond_it() {
    simulate(0..2, |world| async move {
        let (_cluster, mut a, _) = pair(&world).await;
        a.run(SETUP).await;
        a.run("INSERT INTO t SELECT nextval('s') FROM generate_series(1, 300)").await;
        a.run("BEGIN; CREATE TABLE new (); SELECT setval('s', max(n)) FROM t").await;
        let shown = a.run(DRAW).await;
        a.refusal("SET statement_timeout = 100; SELECT pg_sleep(9)").await;
        a.run("ROLLBACK").await;
        assert_distinct(&[&shown, &a.run(DRAW).await]);
    });
}

#[test]
fn a_block_that_was_shown_stays_reserved() {
    for large in LARGE {
        simulate(0..1, move |world| async move {
            let (_cluster, mut a, mut b) = pair(&world).await;
            a.run(SETUP).await;
            a.run(&format!("BEGIN; {large}")).await;
            assert_eq!(a.run("SELECT setval('s', nextval('s') + 99)").await, "100");
            a.run("ROLLBACK; SELECT nextval('s')").await;
            a.run(&format!("BEGIN; {large}; SELECT setval('s', 200)")).await;
            drop(a);
            assert_eq!(b.run("SELECT nextval('s')").await, "201");
        });
    }
}

#[test]
fn a_block_within_the_stock_stays_reserved() {
    for large in LARGE {
        simulate(0..1, move |world| async move {
            let (_cluster, mut a, mut b) = pair(&world).await;
            a.run(&format!("{SETUP}; ALTER SEQUENCE s CACHE 100")).await;
            a.run(&format!("BEGIN; {large}")).await;
            let end = a.run("SELECT setval('s', nextval('s') + 9)").await.parse::<i64>().unwrap();
            drop(a);
            assert_eq!(b.run("SELECT nextval('s')").await, (end + 1).to_string());
        });
    }
}

#[test]
fn a_whole_transaction_that_fails_shows_no_value_that_others_get() {
    let long = "SELECT nextval('s') FROM generate_series(1, 2000); SELECT pg_sleep(9)";
    let short = "SELECT nextval('s') FROM generate_series(1, 5); SELECT pg_sleep(2); SELECT 1 / 0";
    let kept = format!("BEGIN; SAVEPOINT p; {short}; COMMIT");
    for text in [long.to_owned(), short.to_owned(), kept] {
        simulate(0..1, move |world| {
            let text = format!("DO 'BEGIN PERFORM setval(''s'', 2); END'; {text}");
            async move {
                let (_cluster, mut a, mut b) = pair(&world).await;
                a.run(&format!("{SETUP}; SET statement_timeout = 5000")).await;
                let meanwhile = async {
                    world.sleep(Duration::from_secs(1)).await;
                    b.run("SELECT nextval('s') FROM generate_series(1, 3)").await
                };
                let meanwhile = join(a.refusal(&text), meanwhile).await.1;
                let shown = a.inbox.rows_before_error.join(" ");
                assert_distinct(&[shown.trim(), &meanwhile, &b.run(DRAW).await]);
            }
        });
    }
}

#[test]
fn currval_shows_nothing_that_was_lost_with_its_setval() {
    simulate(0..1, |world| async move {
        let (_cluster, mut a, mut b) = pair(&world).await;
        a.run(&format!("{SETUP}; SET statement_timeout = 500")).await;
        a.refusal("SELECT setval('s', 2), nextval('s'), pg_sleep(9)").await;
        let shown = a.query("SELECT currval('s')").await.unwrap_or_default();
        assert_distinct(&[&shown.join(" "), &b.run(DRAW).await]);
    });
}

async fn copy(client: &mut Connection, table: &str) {
    client.supply((1..=5000).map(|it| it.to_string()), true);
    client.run(&format!("COPY {table} (n) FROM STDIN")).await;
}

#[test]
fn loads_survive_the_setvals_between_them() {
    simulate(0..2, |world| async move {
        let (cluster, mut a, _) = pair(&world).await;
        a.run("CREATE TABLE t (id serial, n int); CREATE TABLE u (id serial, n int)").await;
        a.run("CREATE TABLE v (id serial, n int)").await;
        a.run("BEGIN; CREATE TABLE new (); SELECT setval('v_id_seq', 50)").await;
        a.run("SELECT setval('u_id_seq', 7, false)").await;
        copy(&mut a, "t").await;
        a.run("SELECT setval('t_id_seq', 9000)").await;
        copy(&mut a, "u").await;
        assert_eq!(a.run("SELECT last_value FROM v_id_seq").await, "50");
        a.run("INSERT INTO t (n) VALUES (0); INSERT INTO v (n) VALUES (0)").await;
        a.run("COMMIT").await;
        let ids = "SELECT min(id), max(id) FROM";
        assert_eq!(a.run(&format!("{ids} t; {ids} u; {ids} v")).await, "1|9001 7|5006 51|51");
        assert_sound(&cluster, 2).await;
    });
}

#[test]
fn a_transaction_that_cannot_run_again_reserves_what_it_shows() {
    simulate(0..1, |world| async move {
        let (_cluster, mut a, mut b) = pair(&world).await;
        const SLOW: &str = "SELECT repeat('x', 1000), CASE n WHEN 30 THEN pg_sleep(9) END
            FROM generate_series(1, 30) n";
        a.run(&format!("{SETUP}; CREATE SEQUENCE r; SELECT setval('r', 9)")).await;
        a.run("BEGIN; CREATE TABLE new (); SAVEPOINT p; SET LOCAL statement_timeout = 500").await;
        assert_eq!(a.refusal(SLOW).await, "57014");
        assert_eq!(a.run("ROLLBACK TO p; SELECT setval('r', 1), nextval('r')").await, "1|2");
        let shown = a.run(&format!("ROLLBACK TO p; SELECT setval('s', 2); {DRAW}; {DRAW}")).await;
        assert_distinct(&[&shown, &b.run(DRAW).await, &a.run(DRAW).await]);
        assert_eq!(a.run("SELECT nextval('r')").await, "3");
    });
}

#[test]
fn a_report_looks_at_a_sequence_that_has_been_set_since_its_snapshot() {
    simulate(0..2, |world| async move {
        let (_cluster, mut a, mut b) = pair(&world).await;
        a.run(SETUP).await;
        for (begin, value) in [("BEGIN READ ONLY", 50), ("BEGIN; CREATE TABLE new ()", 70)] {
            a.run(&format!("{begin}; SELECT count(*) FROM t")).await;
            b.run(&format!("SELECT setval('s', {value})")).await;
            assert_eq!(a.run("SELECT last_value FROM s; COMMIT").await, value.to_string());
        }
    });
}

#[test]
fn a_report_does_not_take_a_restarted_sequence_for_that_of_its_rows() {
    simulate(0..2, |world| async move {
        let (_cluster, mut a, mut b) = pair(&world).await;
        a.run("CREATE TABLE t (id serial, n int); INSERT INTO t (n) VALUES (0), (0)").await;
        assert_eq!(a.run("BEGIN READ ONLY; SELECT max(id) FROM t").await, "2");
        b.run("TRUNCATE t RESTART IDENTITY").await;
        world.sleep(Duration::from_secs(1)).await;
        match a.query("SELECT last_value >= 2 FROM t_id_seq").await {
            Ok(rows) => assert_eq!(rows, ["t"]),
            Err(state) => assert_eq!(state, "40001"),
        }
    });
}

#[test]
fn an_open_transaction_shows_nothing_from_the_stock_before_a_setval() {
    for earlier in ["SELECT FROM t", LARGE[2], "LOCK t; INSERT INTO t VALUES (1)"] {
        simulate(0..1, move |world| async move {
            let (_cluster, mut a, mut b) = pair(&world).await;
            a.run(&format!("{SETUP}; ALTER SEQUENCE s CACHE 100")).await;
            let first = a.run(DRAW).await;
            a.run(&format!("BEGIN; {earlier}")).await;
            b.run("SELECT setval('s', 5)").await;
            assert_distinct(&[&first, &b.run(DRAW).await, &a.run(DRAW).await]);
        });
    }
}

#[test]
fn an_open_transaction_shows_no_serial_of_a_table_that_has_been_locked() {
    simulate(0..2, |world| async move {
        let (_cluster, mut a, mut b) = pair(&world).await;
        const INSERT: &str = "INSERT INTO t (n) VALUES (0) RETURNING id";
        a.run("CREATE TABLE t (id serial, n int); SET lock_timeout = 500").await;
        a.run("BEGIN; TABLE t").await;
        b.run("BEGIN; LOCK t IN EXCLUSIVE MODE").await;
        assert_eq!(a.refusal(INSERT).await, "55P03");
    });
}

#[test]
fn a_setval_onwards_from_what_was_seen_does_not_go_back() {
    for look in ["SELECT last_value FROM s", "SELECT nextval('s')"] {
        simulate(0..1, move |world| async move {
            let (_cluster, mut a, mut b) = pair(&world).await;
            a.run(&format!("{SETUP}; {DRAW}")).await;
            let seen: i64 = a.run(&format!("BEGIN; {look}")).await.parse().unwrap();
            b.run(DRAW).await;
            assert_eq!(a.refusal(&format!("SELECT setval('s', {})", seen + 1)).await, "40001");
        });
    }
}

#[test]
fn a_client_that_is_alone_may_set_a_sequence_between_its_look_and_its_stock() {
    simulate(0..2, |world| async move {
        let (_cluster, mut a, _) = pair(&world).await;
        a.run(SETUP).await;
        for look in ["SELECT last_value FROM s", "SELECT nextval('s')"] {
            a.run(&format!("BEGIN; SELECT pg_advisory_xact_lock(1); {look}")).await;
            a.run("INSERT INTO t SELECT nextval('s') FROM generate_series(1, 300)").await;
            a.run("SELECT setval('s', max(n)) FROM t").await;
            a.run(&format!("{DRAW}; {look}")).await;
            a.run("SELECT setval('s', currval('s') + 2); COMMIT").await;
        }
    });
}

#[test]
fn a_block_that_is_reserved_in_two_statements_under_a_lock_is_nobody_elses() {
    for (begin, length) in [("BEGIN", 10), ("BEGIN", 500), ("", 10), ("", 500)] {
        simulate(0..1, move |world| async move {
            let (_cluster, mut a, mut b) = pair(&world).await;
            a.run(&format!("{SETUP}; ALTER SEQUENCE s CACHE 100")).await;
            let before = [a.run(DRAW).await, b.run(DRAW).await].join(" ");
            a.run("SELECT pg_advisory_lock(1)").await;
            let mut block = Vec::new();
            for _ in 0..2 {
                let first: i64 =
                    a.run(&format!("{begin}; SELECT nextval('s')")).await.parse().unwrap();
                let reserved =
                    a.query(&format!("SELECT setval('s', {})", first + length - 1)).await;
                a.run("COMMIT").await;
                match reserved {
                    Ok(_) => block.extend((first..first + length).map(|it| it.to_string())),
                    Err(state) => assert_eq!(state, "40001"),
                }
            }
            assert!(!block.is_empty(), "a second try succeeds");
            let after = b.run("SELECT nextval('s') FROM generate_series(1, 200)").await;
            assert_distinct(&[&before, &block.join(" "), &after]);
        });
    }
}

#[test]
fn a_block_under_a_lock_is_nobody_elses_although_another_sequence_was_drawn_from_since() {
    for is_apart in [false, true] {
        simulate(0..1, move |world| async move {
            let (_cluster, mut a, mut b) = pair(&world).await;
            a.run(&format!("{SETUP}; CREATE SEQUENCE other START 100")).await;
            a.run("SELECT pg_advisory_lock(1)").await;
            if is_apart {
                a.run("SELECT nextval('s')").await;
                a.run("SELECT nextval('other')").await;
            } else {
                a.run("SELECT nextval('s'), nextval('other')").await;
            }
            assert_eq!(b.run("SELECT nextval('s')").await, "2");
            assert_eq!(a.query("SELECT setval('s', 20)").await.unwrap_err(), "40001");
            a.run("SELECT setval('other', 120)").await;
        });
    }
}

/// The `setval` finds the sequence as the session left it, and another draws before it commits.
#[test]
fn a_block_that_is_overtaken_while_its_second_transaction_runs_is_nobody_elses() {
    for end in ["", "; INSERT INTO t VALUES (1)", "; CREATE TABLE new ()"] {
        simulate(0..1, move |world| async move {
            let (_cluster, mut a, mut b) = pair(&world).await;
            a.run(SETUP).await;
            a.run("SELECT pg_advisory_lock(1)").await;
            assert_eq!(a.run("SELECT nextval('s')").await, "1");
            let reserve = format!("SELECT setval('s', 20); SELECT pg_sleep(1){end}");
            let draw = async {
                world.sleep(Duration::from_millis(500)).await;
                b.run("SELECT nextval('s')").await
            };
            match join(a.query(&reserve), draw).await {
                (Ok(_), drawn) => assert_eq!(drawn, "21", "{reserve}"),
                (Err(state), _) => assert_eq!(state, "40001"),
            }
        });
    }
}

/// Both instances have a stock, and the block would reach from the earlier into the later.
#[test]
fn a_block_that_is_reserved_under_the_lock_of_a_row_is_nobody_elses() {
    for lock in ["SELECT FROM t FOR UPDATE", "UPDATE t SET n = 1"] {
        simulate(0..1, move |world| async move {
            let (_cluster, mut a, mut b) = pair(&world).await;
            a.run(&format!("{SETUP}; ALTER SEQUENCE s CACHE 100; INSERT INTO t VALUES (0)")).await;
            let before = [a.run(DRAW).await, b.run(DRAW).await].join(" ");
            let reserve = "SELECT nextval('s'); SELECT setval('s', currval('s') + 499)";
            let ends = a.run(&format!("{lock}; {reserve}")).await;
            let ends = Vec::from_iter(ends.split_whitespace().map(|it| it.parse::<i64>().unwrap()));
            let block = Vec::from_iter((ends[0]..=ends[1]).map(|it| it.to_string()));
            assert_distinct(&[&before, &block.join(" "), &b.run(DRAW).await]);
        });
    }
}

#[test]
fn a_block_that_an_open_transaction_reserves_under_a_row_is_nobody_elses() {
    for lock in ["SELECT FROM t FOR UPDATE", "UPDATE t SET n = 1"] {
        simulate(0..1, move |world| async move {
            let (_cluster, mut a, mut b) = pair(&world).await;
            a.run(&format!("{SETUP}; INSERT INTO t VALUES (0); ALTER SEQUENCE s CACHE 100")).await;
            let before = [a.run(DRAW).await, b.run(DRAW).await].join(" ");
            let mut block = Vec::new();
            for _ in 0..2 {
                a.run(&format!("BEGIN; {lock}")).await;
                let first: i64 = a.run("SELECT nextval('s')").await.parse().unwrap();
                match a.query(&format!("SELECT setval('s', {})", first + 499)).await {
                    Ok(_) => block.extend((first..first + 500).map(|it| it.to_string())),
                    Err(state) => assert_eq!(state, "40001"),
                }
                a.run("COMMIT").await;
            }
            assert!(!block.is_empty(), "a second try succeeds");
            assert_distinct(&[&before, &block.join(" "), &b.run(DRAW).await]);
        });
    }
}

/// Nothing tells the database that the two belong together.
#[test]
fn a_block_that_is_reserved_in_two_transactions_is_nobody_elses() {
    for (draw, length) in [("nextval('s')", 5000), ("nextval('s')", 2), ("next()", 5000)] {
        simulate(0..1, move |world| async move {
            let (_cluster, mut a, mut b) = pair(&world).await;
            a.run(SETUP).await;
            a.run("CREATE FUNCTION next() RETURNS bigint LANGUAGE sql AS 'SELECT nextval(''s'')'")
                .await;
            a.run("SELECT max(nextval('s')) FROM generate_series(1, 300)").await;
            let given = b.run(DRAW).await;
            let first: i64 = a.run(&format!("SELECT {draw}")).await.parse().unwrap();
            a.run(&format!("SELECT setval('s', {})", first + length - 1)).await;
            let block = Vec::from_iter((first..first + length).map(|it| it.to_string()));
            let after = b.run("SELECT nextval('s') FROM generate_series(1, 1000)").await;
            assert_distinct(&[&given, &block.join(" "), &after]);
        });
    }
}

#[test]
fn queries_that_draw_in_turns_are_in_order_and_waste_little() {
    for step in [1i64, -3] {
        simulate(0..2, move |world| async move {
            let (_cluster, mut a, mut b) = pair(&world).await;
            a.run(&format!("CREATE SEQUENCE s INCREMENT {step}")).await;
            let mut last = 0;
            for turn in 0..400 {
                let client = if turn % 7 % 3 == 0 { &mut a } else { &mut b };
                let value =
                    client.run("SELECT nextval('s')").await.parse::<i64>().unwrap() * step.signum();
                assert!(value > last, "{value} came after {last}");
                last = value;
            }
            assert!(last < 1200 * step.abs(), "{last}");
        });
    }
}

const TIME_OUT: &str = "SET statement_timeout = 100; SELECT pg_sleep(9)";

#[test]
fn a_setval_that_was_answered_outlives_its_transaction() {
    // With a stock of 1,000, the sequence's row is beyond the new place.
    let cases = LARGE.into_iter().flat_map(|it| [(it, 1), (it, 1000)]);
    for ((large, cache), end) in cases.flat_map(|it| [0, 1, 2].map(|end| (it, end))) {
        simulate(0..1, move |world| async move {
            let (_cluster, mut a, mut b) = pair(&world).await;
            a.run(&format!("{SETUP}; ALTER SEQUENCE s CACHE {cache}")).await;
            a.run("CREATE TABLE u AS SELECT 1 AS n").await;
            b.run(DRAW).await;
            a.run(&format!("BEGIN; {large}; TABLE u")).await;
            a.run("SELECT setval('s', 500)").await;
            match end {
                0 => _ = a.refusal(TIME_OUT).await,
                1 => {
                    b.run("UPDATE u SET n = 2").await;
                    _ = a.query("UPDATE u SET n = n + 1; COMMIT").await;
                }
                _ => {
                    drop(a);
                    world.sleep(Duration::from_secs(1)).await;
                }
            }
            let next: i64 = b.run("SELECT nextval('s')").await.parse().unwrap();
            assert!(next == 501 || (cache > 1 && next > 500), "{large}, {cache}, {end}: {next}");
        });
    }
}

#[test]
fn a_setval_in_large_work_is_seen_at_once() {
    let cases = LARGE.into_iter().flat_map(|it| [(it, 500), (it, 2)]);
    for ((large, place), is_killed) in cases.flat_map(|it| [(it, false), (it, true)]) {
        simulate(0..1, move |world| async move {
            let cluster = start(&world, 3).await;
            let (mut a, mut b) = (connect(&cluster, 1).await, connect(&cluster, 2).await);
            a.run(&format!("{SETUP}; CREATE TABLE u (id bigint DEFAULT nextval('s'))")).await;
            b.run("INSERT INTO u SELECT FROM generate_series(1, 100)").await;
            a.run(&format!("BEGIN; {large}; SELECT setval('s', {place})")).await;
            if is_killed {
                cluster.node(1).kill();
                world.sleep(Duration::from_secs(8)).await;
            }
            let next = b.run("INSERT INTO u DEFAULT VALUES RETURNING id").await;
            assert_eq!(next, (place + 1).to_string(), "others see it");
            if !is_killed {
                a.run("COMMIT").await;
                assert_eq!(a.run("SELECT nextval('s')").await, (place + 2).to_string());
            }
        });
    }
}

#[test]
fn a_setval_of_a_whole_transaction_is_seen_once_its_answer_has_left() {
    simulate(0..1, |world| async move {
        let (_cluster, mut a, mut b) = pair(&world).await;
        a.run(SETUP).await;
        let text =
            "LOCK t; SELECT setval('s', 500); SELECT generate_series(1, 2000); SELECT pg_sleep(3)";
        let meanwhile = async {
            world.sleep(Duration::from_secs(2)).await;
            b.run("SELECT nextval('s')").await
        };
        assert_eq!(join(a.run(text), meanwhile).await.1, "501");
        assert_eq!(a.run("SELECT nextval('s')").await, "502");
    });
}

#[test]
fn many_setvals_cost_large_work_few_runs() {
    for large in LARGE {
        simulate(0..1, move |world| async move {
            let (_cluster, mut a, mut b) = pair(&world).await;
            let create = String::from_iter((0..60).map(|it| format!("CREATE SEQUENCE s{it};")));
            a.run(&format!("{create} {SETUP}")).await;
            a.run(&format!("BEGIN; {large}; SELECT last_value FROM s7; SELECT nextval('s9')"))
                .await;
            for it in 0..60 {
                a.run(&format!("SELECT setval('s{it}', 100)")).await;
                assert_eq!(b.run(&format!("SELECT nextval('s{it}')")).await, "101");
            }
            assert_eq!(a.run("SELECT nextval('s3'), last_value FROM s4").await, "102|101");
            a.run("SELECT setval('s5', 200); COMMIT").await;
            assert_eq!(b.run("SELECT nextval('s0'), nextval('s5')").await, "102|201");
        });
    }
}

#[test]
fn a_setval_back_is_not_worked_out_from_an_old_snapshot() {
    simulate(0..2, |world| async move {
        let (_cluster, mut a, mut b) = pair(&world).await;
        const INSERT: &str = "INSERT INTO u SELECT FROM generate_series(1, 10)";
        a.run(&format!("{SETUP}; CREATE TABLE u (id bigint DEFAULT nextval('s') UNIQUE)")).await;
        b.run(INSERT).await;
        let set = "SELECT setval('s', (SELECT max(id) FROM u) + length(pg_sleep(2)::text))";
        let meanwhile = async {
            world.sleep(Duration::from_secs(1)).await;
            b.run(INSERT).await
        };
        a.run("BEGIN; LOCK t").await;
        assert_eq!(join(a.run(set), meanwhile).await.0, "20");
        b.run(INSERT).await;
    });
}

#[test]
fn nobody_inserts_into_a_table_that_is_being_emptied_from_its_sequence_set_back() {
    simulate(0..2, |world| async move {
        let (_cluster, mut a, mut b) = pair(&world).await;
        const INSERT: &str = "INSERT INTO u DEFAULT VALUES RETURNING id";
        b.run(&format!("CREATE TABLE u (id serial); {INSERT}; SET lock_timeout = 500")).await;
        a.run("BEGIN; TRUNCATE u; SELECT setval('u_id_seq', 1, false)").await;
        assert_eq!(b.refusal(INSERT).await, "55P03");
        assert_eq!(a.run(&format!("{INSERT}; COMMIT")).await, "1");
        assert_eq!(b.run(INSERT).await, "2");
    });
}

/// Leaves a transaction open that has more statements than are kept.
async fn outgrow_replay(client: &mut Connection) {
    for _ in 0..4 {
        client.run(&format!("SELECT length('{}')", "x".repeat(3 << 20))).await;
    }
}

#[test]
fn a_setval_onwards_is_seen_although_its_transaction_cannot_run_again() {
    for (large, is_early) in LARGE.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        simulate(0..1, move |world| async move {
            let (_cluster, mut a, mut b) = pair(&world).await;
            a.run(SETUP).await;
            a.run(&format!("BEGIN; {large}")).await;
            if !is_early {
                outgrow_replay(&mut a).await;
            }
            a.run("SELECT setval('s', 500)").await;
            assert_eq!(b.run("SELECT nextval('s')").await, "501");
            outgrow_replay(&mut a).await;
            a.run("COMMIT").await;
            assert_eq!(b.run("SELECT nextval('s')").await, "502");
        });
    }
}

#[test]
fn a_setval_ends_all_stocks_although_its_transaction_cannot_run_again() {
    const INSERT: &str = "INSERT INTO u DEFAULT VALUES RETURNING id";
    let cases = ["SELECT", LARGE[2]].into_iter().flat_map(|it| [(it, 2), (it, 500)]);
    for ((large, place), is_killed) in cases.flat_map(|it| [(it, false), (it, true)]) {
        simulate(0..1, move |world| async move {
            let cluster = start(&world, 3).await;
            let (mut a, mut b) = (connect(&cluster, 1).await, connect(&cluster, 2).await);
            a.run(&format!("{SETUP}; ALTER SEQUENCE s CACHE 10")).await;
            a.run("CREATE TABLE u (id bigint DEFAULT nextval('s'))").await;
            b.run(DRAW).await;
            a.run(&format!("BEGIN; {large}; {DRAW}")).await;
            outgrow_replay(&mut a).await;
            a.run(&format!("SELECT setval('s', {place})")).await;
            if is_killed {
                cluster.node(1).kill();
                world.sleep(Duration::from_secs(8)).await;
            }
            let next = b.run(INSERT).await;
            assert_eq!(next, (place + 1).to_string(), "others see it");
            if !is_killed {
                let own = a.run(&format!("{DRAW}; {DRAW}; {DRAW}")).await;
                a.run("COMMIT").await;
                let later = b.run("SELECT nextval('s') FROM generate_series(1, 50)").await;
                assert_distinct(&[&next, &own, &later, &a.run(DRAW).await]);
            }
        });
    }
}

#[test]
fn a_transaction_that_cannot_run_again_may_leave_a_value_to_be_given() {
    for (is_drawn, end) in [(false, "COMMIT"), (false, "ROLLBACK"), (true, "COMMIT")] {
        simulate(0..1, move |world| async move {
            let (_cluster, mut a, mut b) = pair(&world).await;
            const LOOK: &str = "SELECT last_value, is_called FROM s";
            b.run(&format!("{SETUP}; {DRAW}")).await;
            a.run("BEGIN").await;
            outgrow_replay(&mut a).await;
            a.run("SELECT setval('s', 1, false)").await;
            assert_eq!(b.run(LOOK).await, "1|f");
            a.run("SELECT setval('s', 3, false)").await;
            if is_drawn {
                assert_eq!(b.run("SELECT nextval('s')").await, "3");
            }
            let stands = if is_drawn { "3|t" } else { "3|f" };
            assert_eq!(a.run(LOOK).await, stands);
            a.run(end).await;
            assert_eq!(b.run(LOOK).await, stands);
        });
    }
}

#[test]
fn others_see_at_once_that_such_a_value_is_yet_to_be_given() {
    let cases =
        [("", 3), ("", 500), ("INCREMENT -2", -7), ("MINVALUE -9223372036854775808", i64::MIN)];
    for ((options, place), is_killed) in cases.into_iter().flat_map(|it| [(it, false), (it, true)])
    {
        simulate(0..1, move |world| async move {
            let cluster = start(&world, 3).await;
            let (mut a, mut b) = (connect(&cluster, 1).await, connect(&cluster, 2).await);
            b.run(&format!("CREATE SEQUENCE s {options}; {DRAW}")).await;
            a.run("BEGIN").await;
            outgrow_replay(&mut a).await;
            a.run(&format!("SELECT setval('s', '{place}', false)")).await;
            if is_killed {
                cluster.node(1).kill();
                world.sleep(Duration::from_secs(8)).await;
            }
            assert_eq!(b.run("SELECT last_value, is_called FROM s").await, format!("{place}|f"));
            assert_eq!(b.run("SELECT nextval('s')").await, place.to_string());
            assert_sound(&cluster, 2).await;
        });
    }
}

/// All that is drawn once the call has been answered lies beyond its place, so no stock has outlived it.
#[test]
fn no_value_is_given_twice_after_such_a_setval_whoever_dies_during_it() {
    const INSERT: &str = "INSERT INTO u SELECT FROM generate_series(1, 30) RETURNING id";
    simulate(0..8, |world| async move {
        let cluster = start(&world, 3).await;
        let mut a = connect(&cluster, 1).await;
        a.run("CREATE SEQUENCE s CACHE 100; CREATE TABLE u (id bigint DEFAULT nextval('s'))").await;
        let mut others = Vec::new();
        for node in 1..=3 {
            others.push(connect(&cluster, node).await);
            others[usize::from(node - 1)].run(INSERT).await;
        }
        a.run("BEGIN").await;
        outgrow_replay(&mut a).await;
        let (place, victim) = (*world.choose(&[5, 150, 1000]), *world.choose(&[1u16, 2, 3]));
        let set = format!("SELECT setval('s', {place}, {})", world.choose(&[false, true]));
        let kill = async {
            world
                .sleep(Duration::from_micros(*world.choose(&[0, 200, 500, 1000, 2000, 5000])))
                .await;
            cluster.node(victim).kill();
            world.sleep(Duration::from_secs(12)).await;
        };
        let mut is_answered = false;
        tokio::select! {
            biased;
            () = kill => {}
            () = async { is_answered = a.query(&set).await.is_ok(); std::future::pending().await } => {}
        }
        others.remove(usize::from(victim - 1));
        let mut given = Vec::new();
        for turn in 0..20 {
            given.push(others[turn % 2].run(INSERT).await);
        }
        assert_distinct(&Vec::from_iter(given.iter().map(String::as_str)));
        let least = given.iter().flat_map(|it| it.split(' ')).flat_map(str::parse::<i64>).min();
        assert!(!is_answered || least >= Some(place), "{least:?} came after {set}");
    });
}

#[test]
fn a_reload_waits_for_an_insert_whose_values_it_will_give_again() {
    const FILL: &str = "INSERT INTO u SELECT FROM generate_series(1, 100)";
    let reloads = [("TRUNCATE u", 20), ("LOCK u; DELETE FROM u", 20), ("TRUNCATE u", 900)];
    for ((empty, count), rows) in reloads.into_iter().flat_map(|it| [(it, 1), (it, 3000)]) {
        simulate(0..1, move |world| async move {
            let (cluster, mut a, mut b) = pair(&world).await;
            b.run(&format!("CREATE TABLE u (id serial); {FILL}")).await;
            b.run(&format!("BEGIN; INSERT INTO u SELECT FROM generate_series(1, {rows})")).await;
            let reload =
                format!("BEGIN; {empty}; INSERT INTO u SELECT generate_series(1, {count})");
            waits_for(&world, a.run(&reload), b.run("COMMIT")).await;
            outgrow_replay(&mut a).await;
            a.run("SELECT setval('u_id_seq', max(id)) FROM u").await;
            a.run("COMMIT").await;
            b.run(FILL).await;
            let twice = a.run("SELECT count(*) - count(DISTINCT id) FROM u").await;
            assert_eq!(twice, "0", "given twice: {empty}, {count}, {rows}");
            assert_sound(&cluster, 2).await;
        });
    }
}

#[test]
fn a_transaction_that_cannot_run_again_commits_beside_draws_and_repeats_none() {
    for large in ["SELECT", LARGE[0], LARGE[1], LARGE[2], "LOCK t; ALTER SEQUENCE s CACHE 3"] {
        simulate(0..2, move |world| async move {
            let (cluster, mut a, mut b) = pair(&world).await;
            a.run(SETUP).await;
            a.run(&format!("BEGIN; {large}")).await;
            outgrow_replay(&mut a).await;
            a.run("SELECT setval('s', 500)").await;
            let draw = async {
                let mut given = Vec::new();
                for _ in 0..40 {
                    given.push(b.run(DRAW).await);
                    world.sleep(Duration::from_millis(1)).await;
                }
                given.join(" ")
            };
            let commit = async {
                world.sleep(Duration::from_millis(10)).await;
                a.query("COMMIT").await
            };
            let (given, outcome) = join(draw, commit).await;
            assert_eq!(outcome.err(), None, "{large}");
            assert_distinct(&[&given, &a.run(DRAW).await]);
            assert_sound(&cluster, 2).await;
        });
    }
}

#[test]
fn a_lone_migration_may_use_a_sequence_again_after_it_has_set_another() {
    let looks = ["SELECT last_value FROM s", "SELECT nextval('s')"];
    for (large, look) in LARGE.into_iter().flat_map(|it| looks.map(|look| (it, look))) {
        simulate(0..1, move |world| async move {
            let (_cluster, mut a, _) = pair(&world).await;
            a.run(&format!("{SETUP}; CREATE SEQUENCE r")).await;
            const OTHER: &str = "SELECT setval('r', 50)";
            for steps in
                [[OTHER, DRAW], [OTHER, "SELECT setval('s', 1)"], ["SELECT setval('s', 9)", OTHER]]
            {
                for step in
                    ["BEGIN", large, look, steps[0], steps[1], "DROP TABLE IF EXISTS new; COMMIT"]
                {
                    a.run(step).await;
                }
            }
        });
    }
}

#[test]
fn a_whole_migration_may_look_at_a_busy_sequence_and_set_another() {
    let looks = ["SELECT last_value FROM s", "SELECT nextval('s')"];
    for (large, look) in LARGE.into_iter().flat_map(|it| looks.map(|look| (it, look))) {
        simulate(0..1, move |world| async move {
            let (_cluster, mut a, mut b) = pair(&world).await;
            a.run(&format!("{SETUP}; CREATE SEQUENCE r")).await;
            let draw = async {
                loop {
                    b.run("SELECT nextval('s')").await;
                    world.sleep(Duration::from_millis(100)).await;
                }
            };
            let text = format!("{large}; {look}; SELECT setval('r', 50), pg_sleep(0.5)");
            tokio::select! {
                biased;
                _ = a.run(&text) => {}
                () = draw => {}
            }
        });
    }
}

#[test]
fn a_sequence_stands_still_from_its_handover_on_if_postgresql_would_keep_its_drawers_out() {
    let looks = ["(SELECT last_value FROM s)", "nextval('s')"];
    let locks = [
        "ALTER TABLE u ADD m int",
        "ALTER SEQUENCE s OWNED BY NONE",
        "LOCK u",
        "LOCK u IN SHARE MODE",
    ];
    for (look, lock) in looks.into_iter().flat_map(|it| locks.map(|lock| (it, lock))) {
        simulate(0..1, move |world| async move {
            const INSERT: &str = "INSERT INTO u SELECT FROM generate_series(1, 5)";
            let (_cluster, mut a, mut b) = pair(&world).await;
            b.run(&format!("{SETUP}; CREATE TABLE u (id int UNIQUE DEFAULT nextval('s'))")).await;
            b.run(INSERT).await;
            a.run(&format!("BEGIN; {lock}; CREATE SEQUENCE heir; SELECT setval('heir', {look})"))
                .await;
            let switch = a.run("ALTER TABLE u ALTER id SET DEFAULT nextval('heir'); COMMIT");
            waits_for(&world, b.run(INSERT), switch).await;
            b.run(INSERT).await;
        });
    }
}

#[test]
fn a_migration_and_a_new_session_draw_beyond_all_others_despite_a_cache() {
    for before in ["LOCK t", "CREATE SEQUENCE heir", ""] {
        simulate(0..1, move |world| async move {
            let (cluster, mut a, mut b) = pair(&world).await;
            a.run(&format!("{SETUP}; ALTER SEQUENCE s CACHE 100")).await;
            a.run(DRAW).await;
            b.run(DRAW).await;
            if before.is_empty() {
                a = connect(&cluster, 1).await;
            }
            assert_eq!(a.run(&format!("{before}; {DRAW}")).await, "11 12 13 14 15");
        });
    }
}
