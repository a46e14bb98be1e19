//! A transaction that names `REPEATABLE READ` or `SERIALIZABLE` sees nothing that is committed after its first query.

use conclave_runtime::Bug;
use conclave_session::Request;
use conclave_simulator::{World, catch_bug, simulate};
use futures::future::join_all;

use crate::connection::{Connection, extended};
use crate::{connect, pair};

const TABLES: &str =
    "CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 0), (2, 0);
    CREATE TABLE child (id serial PRIMARY KEY, t int REFERENCES t, pad text)";
const BEGIN: &str = "BEGIN ISOLATION LEVEL REPEATABLE READ";
const ADD: &str = "UPDATE t SET n = n + 1 WHERE id = 1";
const READ: &str = "SELECT n FROM t WHERE id = 1";
const WRITE: &str = "INSERT INTO child (t) VALUES (1)";

fn with_two(test: impl AsyncFn(&mut Connection, &mut Connection) + Copy + Send + Sync + 'static) {
    simulate(0..4, move |world| async move {
        let (_cluster, mut a, mut b) = pair(&world).await;
        a.run(TABLES).await;
        test(&mut a, &mut b).await;
    });
}

async fn a_reader_keeps_its_moment(world: World) {
    let (_cluster, mut a, mut b) = pair(&world).await;
    a.run(TABLES).await;
    for begin in [
        BEGIN,
        "BEGIN ISOLATION LEVEL REPEATABLE READ, READ ONLY",
        "BEGIN\nSET TRANSACTION ISOLATION LEVEL REPEATABLE READ",
        "BEGIN\nSET transaction_isolation = 'repeatable read'\nSAVEPOINT s\nLOCK t IN ACCESS SHARE MODE",
        "BEGIN ISOLATION LEVEL SERIALIZABLE",
        "SET default_transaction_isolation = 'repeatable read'\nBEGIN",
        "SET SESSION CHARACTERISTICS AS TRANSACTION ISOLATION LEVEL SERIALIZABLE\nBEGIN",
    ] {
        for first in ["SELECT 1", READ] {
            for text in begin.lines() {
                a.run(text).await;
            }
            b.run("UPDATE t SET n = 7; DELETE FROM child").await;
            a.run(first).await;
            for (query, seen) in [
                (READ, "7"),
                ("SELECT count(*) FROM child", "0"),
                ("SELECT sum(n) FROM t, pg_advisory_xact_lock(1); COMMIT", "14"),
            ] {
                b.run(&format!("{ADD}; {WRITE}")).await;
                assert_eq!(a.run(query).await, seen, "{begin}");
            }
        }
    }
}

#[test]
fn a_reader_sees_the_moment_of_its_first_query_however_the_level_is_named() {
    simulate(0..6, a_reader_keeps_its_moment)
        .assert_reached(&["sql: a repeatable read met a later commit"]);
    catch_bug(Bug("AnchorIsIgnored"), 0..2, a_reader_keeps_its_moment);
}

#[test]
fn a_writer_fails_rather_than_see_a_later_commit() {
    with_two(async |a, b| {
        let large = "INSERT INTO child (pad) SELECT repeat('x', 900) FROM generate_series(1, 3000)";
        let copy = "INSERT INTO child (pad) SELECT sum(n) FROM t; COMMIT";
        for (first, next) in [
            (WRITE, READ),
            (WRITE, copy),
            ("SELECT 1", copy),
            ("SELECT 1", ADD),
            (large, READ),
            ("SELECT 1", &format!("{large}; {READ}")),
        ] {
            a.run(&format!("{BEGIN}; {first}")).await;
            let before = b.run(&format!("{READ}; {ADD}")).await;
            match a.query(next).await {
                Err(state) => assert_eq!(state, "40001"),
                // A bulk transaction has a snapshot of its own.
                Ok(_) => assert_eq!((first, a.run(READ).await), (large, before), "{next}"),
            }
            a.run("ROLLBACK").await;
        }
    });
}

#[test]
fn a_serializable_writer_stores_no_later_commit_unless_it_has_named_no_level() {
    with_two(async |a, b| {
        for (setting, outcome) in [("serializable", Err("40001")), ("DEFAULT", Ok(()))] {
            a.run(&format!("SET default_transaction_isolation TO {setting}")).await;
            a.run(&format!("BEGIN; {WRITE}")).await;
            b.run(ADD).await;
            let stored = a.query("INSERT INTO child (pad) SELECT sum(n) FROM t; COMMIT").await;
            assert_eq!(stored.map(drop), outcome.map_err(String::from));
        }
    });
}

#[test]
fn a_writer_reads_its_own_new_tables_but_none_that_another_has_written_anew() {
    with_two(async |a, b| {
        a.run(&format!("{BEGIN}; SELECT 1")).await;
        a.run("CREATE TABLE own AS TABLE t; CREATE INDEX ON own (n)").await;
        assert_eq!(a.run("SELECT count(*) FROM own WHERE n = 0; COMMIT").await, "2");

        a.run(&format!("{BEGIN}; {ADD}")).await;
        b.run("ALTER TABLE own ALTER n TYPE bigint USING 5").await;
        assert_eq!(a.refusal("SELECT sum(n) FROM own").await, "40001");
    });
}

#[test]
fn a_writer_commits_beside_changes_of_other_rows_of_its_parents_and_of_sequences() {
    with_two(async |a, b| {
        a.run(BEGIN).await;
        for text in ["SELECT id FROM t", WRITE, "UPDATE t SET n = 9 WHERE id = 2", WRITE, "COMMIT"]
        {
            a.run(text).await;
            b.run(&format!("{ADD}; {WRITE}")).await;
        }
        assert_eq!(b.run("SELECT sum(n) FROM t; SELECT count(*) FROM child").await, "14 7");
    });
}

#[test]
fn those_whose_first_query_locks_a_busy_row_never_fail() {
    simulate(0..4, |world| async move {
        let (cluster, mut first, _) = pair(&world).await;
        first.run(TABLES).await;
        let work = async |node| {
            let mut client = connect(&cluster, node).await;
            for _ in 0..10 {
                let n = client.run(&format!("{BEGIN}; {READ} FOR UPDATE")).await;
                client.run(&format!("UPDATE t SET n = {n} + 1 WHERE id = 1")).await;
                client.run("COMMIT").await;
            }
        };
        join_all([1, 2, 1, 2].map(work)).await;
        assert_eq!(first.run(READ).await, "40");
    });
}

#[test]
fn skip_locked_skips_no_row_of_the_snapshot_that_nobody_holds() {
    with_two(async |a, b| {
        a.run("CREATE TABLE spare ()").await;
        for before in ["SELECT 1", "LOCK spare; SELECT 1"] {
            for condition in ["n = 0", "id = 1 AND n = 0"] {
                for change in [ADD, "DELETE FROM t WHERE id = 1"] {
                    b.run("DELETE FROM t; INSERT INTO t VALUES (1, 0), (2, 0)").await;
                    a.run(&format!("{BEGIN}; {before}")).await;
                    b.run(change).await;
                    let take = format!("SELECT id FROM t WHERE {condition} FOR UPDATE SKIP LOCKED");
                    assert_eq!(
                        a.query(&take).await,
                        Err("40001".into()),
                        "{before}; {change}; {take}"
                    );
                    a.run("ROLLBACK").await;
                }
            }
        }
    });
}

#[test]
fn a_report_that_loses_its_snapshot_is_not_given_another_in_silence() {
    simulate(0..2, |world| async move {
        let cluster = crate::bulk_transactions::start(&world).await;
        let (mut a, mut b) = (connect(&cluster, 1).await, connect(&cluster, 2).await);
        b.run("CREATE TABLE aged (id int PRIMARY KEY) WITH (retention_column = id)").await;
        b.run(&format!("{TABLES}; INSERT INTO aged SELECT generate_series(1, 100)")).await;
        a.run(&format!("BEGIN READ ONLY; {READ}")).await;
        b.run("INSERT INTO aged SELECT generate_series(101, 2000)").await;
        b.run("ALTER TABLE aged SET (retain_from = 51)").await;
        assert_eq!(a.refusal("SELECT count(*) FROM aged WHERE id / 51 = 0").await, "40001");
    });
}

#[test]
fn no_lock_error_or_replay_shows_a_later_commit() {
    const KEEP: &str =
        "DO 'BEGIN PERFORM set_config(''app.n'', n::text, true) FROM t WHERE id = 1; END'";
    with_two(async |a, b| {
        for (first, then) in [
            ("SELECT 1".to_owned(), "LOCK t IN SHARE MODE; SELECT sum(n) FROM t".to_owned()),
            ("SELECT 1".into(), format!("{READ}; ROLLBACK")),
            ("SELECT 1".into(), "SELECT 0 / (1 - n) FROM t WHERE id = 1".into()),
            (
                format!("{WRITE}; DECLARE c CURSOR WITH HOLD FOR {READ}"),
                format!("{WRITE}; FETCH c"),
            ),
            (format!("{WRITE}; {KEEP}"), format!("{WRITE}; SHOW app.n")),
        ] {
            b.run("UPDATE t SET n = 0").await;
            a.run(&format!("{BEGIN}; {first}")).await;
            b.run(ADD).await;
            let seen = a.query(&then).await.map_or_else(|state| state, |rows| rows.concat());
            assert!(["0", "40001"].contains(&&*seen), "{first}; {then}: {seen}");
            a.run("ROLLBACK").await;
        }
        a.run(&format!("{BEGIN}; {WRITE}")).await;
        b.run("INSERT INTO t VALUES (3)").await;
        assert_eq!(a.refusal("INSERT INTO t VALUES (3)").await, "23505");
    });
}

#[test]
fn a_report_sees_what_the_holder_of_its_table_has_committed() {
    simulate(0..2, |world| async move {
        let (_cluster, mut a, mut b) = pair(&world).await;
        a.run(TABLES).await;
        for begin in ["BEGIN READ ONLY".to_owned(), format!("{BEGIN} READ ONLY")] {
            let latest = b.run(&format!("BEGIN; LOCK t; {ADD} RETURNING n")).await;
            let report = format!("{begin}; LOCK t IN ACCESS SHARE MODE; {READ}");
            assert_eq!(crate::waits_for(&world, a.run(&report), b.run("COMMIT")).await, latest);
            a.run("COMMIT").await;
        }
    });
}

#[test]
fn a_bulk_change_finds_the_rows_of_the_snapshot_whatever_becomes_of_others() {
    simulate(0..2, |world| async move {
        let cluster = crate::bulk_transactions::start(&world).await;
        let (mut a, mut b) = (connect(&cluster, 1).await, connect(&cluster, 2).await);
        b.run(&format!("{TABLES}; INSERT INTO child (t) SELECT 1 FROM generate_series(1, 1000)"))
            .await;
        for change in [
            "UPDATE child SET pad = 'x' WHERE t = 1",
            "UPDATE child SET pad = 'x' FROM t WHERE t.id = child.t AND t.id < 2",
        ] {
            for (other, error) in [
                ("INSERT INTO child (t) VALUES (2)", None),
                (WRITE, Some("40001")),
                ("DELETE FROM child WHERE id = (SELECT min(id) FROM child)", Some("40001")),
            ] {
                a.run(&format!("{BEGIN}; SELECT 1")).await;
                b.run(other).await;
                assert_eq!(a.query(change).await.err().as_deref(), error, "{other}; {change}");
                a.run("ROLLBACK").await;
            }
        }
    });
}

/// Another session creates each kind of object between the beginning of a transaction and its first query.
async fn first_queries_find_new_objects(world: World, begin: &str) {
    let (_cluster, mut a, mut b) = pair(&world).await;
    a.run(TABLES).await;
    b.run("CREATE TABLE wide (id int PRIMARY KEY); INSERT INTO wide VALUES (1)").await;
    let firsts = [
        "SET CONSTRAINTS ALL DEFERRED",
        "LISTEN news",
        "LOCK t IN ACCESS SHARE MODE",
        "LOCK t",
        "SAVEPOINT s",
    ];
    let objects = [
        ("CREATE TABLE new AS SELECT 7 AS n", "SELECT n FROM new", "DROP TABLE new"),
        ("ALTER TABLE wide ADD n int DEFAULT 7", "SELECT n FROM wide", "ALTER TABLE wide DROP n"),
        (
            "CREATE FUNCTION f() RETURNS int LANGUAGE sql AS 'SELECT 7'",
            "SELECT f()",
            "DROP FUNCTION f",
        ),
        (
            "CREATE TABLE new AS SELECT 7 AS n",
            "LOCK new IN ACCESS SHARE MODE; TABLE new",
            "DROP TABLE new",
        ),
        ("CREATE DOMAIN d AS int", "SELECT 7::d", "DROP DOMAIN d"),
    ];
    for first in firsts.into_iter().filter(|it| !begin.contains("ONLY") || *it != "LOCK t") {
        for (create, query, drop) in objects {
            let forms = ["simple", "with its commit", "extended", "parsed first", "prepared"];
            for form in forms.into_iter().take(if query.contains(';') { 2 } else { 5 }) {
                a.run(begin).await;
                a.run(first).await;
                b.run(create).await;
                let [parse, rest @ ..] = extended(query, &[], 0);
                let rest = rest.into_iter().chain([Request::Sync]);
                let outcome = match form {
                    "simple" => a.query(query).await,
                    "with its commit" => a.query(&format!("{query}; COMMIT")).await,
                    "extended" => a.send([parse].into_iter().chain(rest)).await,
                    "parsed first" => a.send([parse, Request::Sync]).await.and(a.send(rest).await),
                    _ => a
                        .query(&format!("PREPARE p AS {query}"))
                        .await
                        .and(a.query("EXECUTE p").await),
                };
                assert_eq!(outcome, Ok(vec!["7".to_owned()]), "{begin}; {first}; {query}; {form}");
                a.run("ROLLBACK").await;
                a.run("DEALLOCATE ALL; UNLISTEN *").await;
                b.run(drop).await;
            }
        }
    }
}

#[test]
fn the_first_query_finds_what_was_created_after_earlier_statements() {
    for begin in [BEGIN, "BEGIN ISOLATION LEVEL REPEATABLE READ, READ ONLY", "BEGIN"] {
        let test = move |world| first_queries_find_new_objects(world, begin);
        simulate(0..2, test);
        catch_bug(Bug("FirstQueryKeepsEarlyReads"), 0..1, test);
    }
}

#[test]
fn a_table_stays_locked_through_the_first_query() {
    with_two(async |a, b| {
        b.run("CREATE TABLE other (n int)").await;
        a.run(&format!("{BEGIN}; LOCK t")).await;
        b.run("INSERT INTO other VALUES (7)").await;
        assert_eq!(a.run("SELECT n FROM other").await, "7");
        assert_eq!(b.refusal(&format!("SET lock_timeout = 50; {ADD}")).await, "55P03");
        a.run(&format!("{ADD}; COMMIT")).await;
    });
}

#[test]
fn a_later_statement_finds_a_new_table_unless_its_level_names_one_snapshot() {
    with_two(async |a, b| {
        for begin in ["BEGIN", "BEGIN ISOLATION LEVEL READ COMMITTED"] {
            for is_extended in [false, true] {
                a.run(&format!("{begin}; {ADD}")).await;
                b.run("CREATE TABLE new AS SELECT 7 AS n").await;
                let requests = extended("TABLE new", &[], 0).into_iter().chain([Request::Sync]);
                let outcome =
                    if is_extended { a.send(requests).await } else { a.query("TABLE new").await };
                assert_eq!(outcome, Ok(vec!["7".to_owned()]), "{begin}, {is_extended}");
                assert_eq!(a.refusal("TABLE missing").await, "42P01");
                a.run("ROLLBACK").await;
                b.run("DROP TABLE new").await;
            }
        }
    });
}
