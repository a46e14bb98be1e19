//! Every way in which an answer can leave before the commit, with every way to go on from there.

use std::time::Duration;

use conclave_runtime::Bug;
use conclave_session::Request;
use conclave_simulator::{World, catch_bug, simulate};
use futures::future::join;

use crate::connection::{Connection, extended};
use crate::remote_sessions::{MOVED, heat, hot_table};

const SCHEMA: &str = "CREATE TABLE rate AS SELECT 1 AS n, 0 AS unread;
    CREATE TABLE booked (id int PRIMARY KEY, n int); CREATE TABLE upload (n int);
    CREATE PROCEDURE copy_rate() LANGUAGE plpgsql AS $$ BEGIN
        INSERT INTO booked SELECT 1, n FROM rate; END $$;
    CREATE PROCEDURE book_if_open() LANGUAGE plpgsql AS $$ BEGIN
        IF (SELECT n FROM rate) = 1 THEN INSERT INTO booked VALUES (1, 1); END IF; END $$;
    CREATE PROCEDURE book_on_hub() LANGUAGE plpgsql AS $$ BEGIN
        UPDATE t SET n = n + 1 WHERE id = 1; INSERT INTO booked SELECT 1, n FROM rate; END $$;
    CREATE FUNCTION book_and_chat() RETURNS void LANGUAGE plpgsql AS $$ BEGIN
        CALL copy_rate(); FOR i IN 1..300 LOOP RAISE NOTICE 'booked'; END LOOP; PERFORM pg_sleep(2); END $$";
const WRITES: [&str; 3] = ["CALL copy_rate()", "CALL book_if_open()", "CALL book_on_hub()"];
const LONG: &str = "SELECT generate_series(1, 1000)";
const COPY: &str = "COPY upload FROM STDIN";
/// The rate changes meanwhile.
const SLEEP: &str = "SELECT pg_sleep(2)";

#[derive(Clone, Debug)]
enum Batch {
    Query(String),
    /// A query that divides by zero.
    Failing(String),
    /// These are executed, and followed by a `Flush`, or by a `Sync`.
    Flush(Vec<String>),
    Sync(Vec<String>),
    ParseAndSync,
    /// The rate changes meanwhile.
    Wait,
}

use Batch::*;

fn texts(texts: &[&str]) -> Vec<String> {
    texts.iter().map(|&it| it.to_owned()).collect()
}

fn query(text: &str) -> Batch {
    Query(text.to_owned())
}

/// Each sends the `write`, lets its answer leave, waits, and commits.
fn ways(write: &str) -> Vec<Vec<Batch>> {
    let implicit_starts = [
        vec![Flush(texts(&[write]))],
        vec![Flush(texts(&["SELECT 1"])), Flush(texts(&[write]))],
        vec![Flush(texts(&[write, LONG]))],
        // A `Sync` before the data does not count.
        vec![Sync(texts(&[write, COPY]))],
    ];
    let implicit_ends = [
        vec![Sync(Vec::new())],
        vec![ParseAndSync],
        vec![Sync(texts(&["SELECT 1"]))],
        vec![Flush(texts(&["SELECT 1"])), Sync(Vec::new())],
        vec![query("SELECT 1")],
    ];
    let back = || query("ROLLBACK TO s");
    let explicit_starts = [
        vec![Query(format!("BEGIN; {write}"))],
        vec![Sync(texts(&["BEGIN", write]))],
        vec![Failing(format!("BEGIN; {write}; SAVEPOINT s; SELECT 1 / 0; COMMIT")), back()],
        vec![Failing(format!("BEGIN; {write}; SAVEPOINT s; SELECT 1 / 0; ROLLBACK")), back()],
        vec![
            query("BEGIN"),
            Failing(format!("{write}; SAVEPOINT s; SELECT 1 / 0; COMMIT")),
            back(),
        ],
    ];
    let explicit_ends = [
        vec![query("COMMIT")],
        vec![Sync(texts(&["COMMIT"]))],
        vec![ParseAndSync, query("COMMIT")],
        vec![query("SAVEPOINT later; TABLE upload; COMMIT")],
    ];
    let mut all = Vec::new();
    for (starts, ends) in
        [(&implicit_starts[..], &implicit_ends[..]), (&explicit_starts, &explicit_ends)]
    {
        for start in starts {
            all.extend(ends.iter().map(|end| [start, &[Wait][..], end].concat()));
        }
    }
    for exit in [LONG, COPY] {
        all.push(vec![Query(format!("{write}; {exit}; {SLEEP}"))]);
        all.push(vec![Query(format!("BEGIN; {write}; {exit}; {SLEEP}; COMMIT"))]);
        all.push(vec![query("BEGIN"), Query(format!("{write}; {exit}; {SLEEP}; COMMIT"))]);
        all.push(vec![Query(format!("{LONG}; {write}; {exit}; {SLEEP}"))]);
    }
    all.push(vec![Sync(texts(&[write, LONG, SLEEP]))]);
    all
}

/// The statement's own rows or notices leave before it has ended.
fn ways_within_a_statement() -> Vec<Vec<Batch>> {
    let returning = "WITH new AS (INSERT INTO booked SELECT 1, n FROM rate RETURNING id)
        SELECT id FROM new, generate_series(1, 1000)";
    let texts = [
        "SELECT book_and_chat()".to_owned(),
        "BEGIN; SELECT book_and_chat(); COMMIT".to_owned(),
        format!("{returning}; {SLEEP}"),
    ];
    texts.map(|it| vec![Query(it)]).into()
}

/// Returns the first error that is not meant.
async fn send(world: &World, client: &mut Connection, way: &[Batch]) -> Result<(), String> {
    let messages = |all: &[String]| Vec::from_iter(all.iter().flat_map(|it| extended(it, &[], 0)));
    for batch in way {
        client.supply(std::iter::once("1".to_owned()), true);
        match batch {
            Query(text) => _ = client.query(text).await?,
            Failing(text) => assert_eq!(client.refusal(text).await, "22012"),
            Flush(all) => _ = client.send(messages(all)).await?,
            Sync(all) => _ = client.send(messages(all).into_iter().chain([Request::Sync])).await?,
            ParseAndSync => {
                let [parse, ..] = extended("TABLE booked", &[], 0);
                client.send([parse, Request::Sync]).await?;
            }
            Wait => world.sleep(Duration::from_secs(2)).await,
        }
    }
    Ok(())
}

async fn assert_bound_to_the_rate(world: World, ways: Vec<Vec<Batch>>) {
    let (_cluster, mut client, mut other) = hot_table(&world).await;
    other.run(SCHEMA).await;
    for way in ways {
        for (column, expected) in [("unread", (None, "1|1")), ("n", (Some("40001"), ""))] {
            other.run("DELETE FROM booked; UPDATE rate SET n = 1, unread = 0").await;
            let change = async {
                world.sleep(Duration::from_secs(1)).await;
                other.run(&format!("UPDATE rate SET {column} = 2")).await
            };
            let error = join(send(&world, &mut client, &way), change).await.0.err();
            _ = client.send([Request::Sync]).await;
            client.run("ROLLBACK").await;
            let stored = other.run("TABLE booked").await;
            assert_eq!((error.as_deref(), &stored[..]), expected, "{column}: {way:?}");
        }
    }
}

#[test]
fn however_an_answer_has_left_its_rows_commit_or_nothing_does() {
    let coverage = simulate(0..WRITES.len() as u64, |world| {
        let ways = ways(WRITES[world.seed() as usize % WRITES.len()]);
        assert_bound_to_the_rate(world, ways)
    });
    coverage.assert_reached(&[MOVED, "sql: ran again to answer early"]);
}

#[test]
fn so_do_those_of_a_statement_that_has_begun_to_answer() {
    let test = |world| assert_bound_to_the_rate(world, ways_within_a_statement());
    simulate(0..2, test);
    catch_bug(Bug("UnsummedAnswersLeave"), 0..1, test);
}

#[test]
fn a_run_that_is_repeated_without_a_conflict_spends_no_timeout() {
    simulate(0..2, |world| async move {
        let (_cluster, mut client, _) = crate::pair(&world).await;
        client.run(SCHEMA).await;
        client.run("SET statement_timeout = 1500").await;
        let insert = "INSERT INTO upload SELECT 1 FROM pg_sleep(1), generate_series(1, 20) RETURNING repeat('x', 1000)";
        let timed = ["UPDATE rate SET n = 2", "SELECT pg_sleep(1), statement_timestamp()"];
        assert_eq!(send(&world, &mut client, &[query(insert), Sync(texts(&timed))]).await, Ok(()));
        assert_eq!(client.refusal(&insert.replace("pg_sleep(1)", "pg_sleep(2)")).await, "57014");
    })
    .assert_reached(&["sql: ran again to answer early"]);
}

#[test]
fn no_hub_commits_for_a_bare_sync_before_the_upgrade_is_finalized() {
    simulate(0..2, |world| async move {
        let (_cluster, a, b) = heat(&world, crate::start_at_level_5(&world).await).await;
        let way = [Flush(texts(&["UPDATE t SET n = n + 1 WHERE id = 1"])), Sync(Vec::new())];
        for (mut client, total) in [(a, "5"), (b, "10")] {
            for _ in 0..5 {
                send(&world, &mut client, &way).await.unwrap();
            }
            assert_eq!(client.run("SELECT n FROM t WHERE id = 1").await, total);
        }
    })
    .assert_reached(&[MOVED, "sql: kept a bare Sync from a hub that may be old"]);
}
