//! What a statement finds that comes in a later request than its transaction's first.

use std::time::Duration;

use conclave_runtime::Bug;
use conclave_session::Request;
use conclave_simulator::{World, catch_bug, simulate};

use crate::connection::extended;
use crate::remote_sessions::hot_table;
use crate::{pair, waits_for};

#[test]
fn no_handler_and_no_look_up_misses_a_table_that_was_made_meanwhile() {
    simulate(0..2, |world| async move {
        let (_cluster, mut client, mut other) = pair(&world).await;
        other
            .run(
                "CREATE TABLE old (n int); CREATE FUNCTION rate() RETURNS int LANGUAGE plpgsql AS $$
                BEGIN RETURN (SELECT n FROM new); EXCEPTION WHEN undefined_table THEN RETURN 0; END $$",
            )
            .await;
        for first in ["SELECT", "INSERT INTO old VALUES (1)"] {
            for look in ["SELECT rate()", "SELECT count(to_regclass('new'))"] {
                client.run(&format!("BEGIN; {first}")).await;
                other.run("CREATE TABLE new AS SELECT 1 AS n").await;
                assert_eq!(client.run(look).await, "1", "{first}; {look}");
                client.run("ROLLBACK; DROP TABLE new").await;
            }
        }
    });
}

#[test]
fn a_snapshot_is_not_told_that_a_new_name_is_missing() {
    simulate(0..2, |world| async move {
        let (_cluster, mut client, mut other) = pair(&world).await;
        other.run("CREATE TABLE old AS SELECT generate_series(1, 2000) AS n").await;
        let changes = [
            ("CREATE TABLE new AS SELECT 1 AS n", "TABLE new", "DROP TABLE new"),
            ("CREATE TABLE new ()", "SELECT count(to_regclass('New'))", "DROP TABLE new"),
            (
                "ALTER TABLE old ADD m int DEFAULT 1",
                "SELECT max(m) FROM old",
                "ALTER TABLE old DROP m",
            ),
            (
                "CREATE FUNCTION one() RETURNS int LANGUAGE sql AS 'SELECT 1'",
                "SELECT one()",
                "DROP FUNCTION one",
            ),
        ];
        for (begin, expected) in [
            ("BEGIN; SELECT n FROM old ORDER BY n", "1"),
            ("BEGIN READ ONLY; SELECT count(*) FROM old", "40001"),
            ("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM old", "40001"),
        ] {
            for (change, look, undo) in changes {
                client.run(begin).await;
                other.run(change).await;
                assert_eq!(client.run("SELECT count(to_regclass('missing'))").await, "0");
                let seen = client.query(look).await.map_or_else(|error| error, |it| it.concat());
                assert_eq!(seen, expected, "{begin}; {look}");
                client.run(&format!("ROLLBACK; {undo}")).await;
            }
        }
    });
}

#[test]
fn a_new_column_is_not_taken_for_a_missing_table_or_type() {
    simulate(0..2, |world| async move {
        let (_cluster, mut client, mut other) = pair(&world).await;
        other.run("CREATE TABLE old AS SELECT 1 AS n; CREATE TABLE wider ()").await;
        client.run("BEGIN READ ONLY; SELECT count(*) FROM old").await;
        other.run("ALTER TABLE wider ADD type int, ADD audit int; CREATE TABLE type ()").await;
        assert_eq!(client.run("SELECT count(to_regclass('audit'))").await, "0");
        assert_eq!(client.refusal("SELECT 1::nosuch").await, "42704");
    });
}

#[test]
fn lock_does_not_succeed_on_a_table_that_was_dropped_meanwhile() {
    simulate(0..2, |world| async move {
        let (_cluster, mut client, mut other) = pair(&world).await;
        for begin in ["BEGIN", "BEGIN; SELECT", "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT"] {
            for mode in ["ACCESS SHARE", "ROW EXCLUSIVE", "SHARE", "ACCESS EXCLUSIVE"] {
                other.run("CREATE TABLE doomed (n int)").await;
                client.run(begin).await;
                other.run("BEGIN; DROP TABLE doomed").await;
                let lock = format!("LOCK doomed IN {mode} MODE");
                let outcome = waits_for(&world, client.query(&lock), other.run("COMMIT")).await;
                let error = outcome.err();
                assert!(
                    matches!(error.as_deref(), Some("42P01" | "40001")),
                    "{begin}; {lock}: {error:?}"
                );
                client.run("ROLLBACK").await;
            }
        }
    });
}

/// Another's change of a row that it has read, but not shown, has the transaction run again before it commits.
async fn note_times_and_run_again(world: World) {
    let (_cluster, mut client, mut other) = pair(&world).await;
    other
        .run(
            "CREATE TABLE t (id int PRIMARY KEY, n int, unread int); INSERT INTO t VALUES (1, 0, 0);
            CREATE TABLE notes (at timestamptz, what text)",
        )
        .await;
    let note = |n| {
        format!("INSERT INTO notes VALUES (statement_timestamp(), current_query()) RETURNING {n}")
    };
    client.run(&format!("BEGIN; SELECT n FROM t WHERE id = 1; {}", note(0))).await;
    for n in 1..3 {
        world.sleep(Duration::from_secs(1)).await;
        client.run(&note(n)).await;
    }
    other.run("UPDATE t SET unread = 1").await;
    world.sleep(Duration::from_secs(1)).await;
    client.run("COMMIT").await;
    let gaps = "SELECT string_agg(right(what, 1) || ':' || floor(extract(epoch FROM at - (SELECT min(at) FROM notes))), ' ' ORDER BY at) FROM notes";
    assert_eq!(other.run(gaps).await, "0:0 1:1 2:2");
}

#[test]
fn a_statement_keeps_its_time_and_its_text_when_it_is_run_again() {
    simulate(0..4, note_times_and_run_again);
    catch_bug(Bug("ReplayHasLatestArrival"), 0..4, note_times_and_run_again);
}

#[test]
fn each_execute_has_its_own_time_which_follows_the_waits_before_it() {
    simulate(0..2, |world| async move {
        let (_cluster, mut client, mut other) = hot_table(&world).await;
        other.run("CREATE TABLE cold (id int PRIMARY KEY); INSERT INTO cold VALUES (1)").await;
        other.run("CREATE TABLE notes (n int, at timestamptz DEFAULT statement_timestamp() PRIMARY KEY)").await;
        let note = |n| format!("INSERT INTO notes VALUES ({n})");
        let (second, third) = (note(2), note(3));
        for table in ["cold", "t"] {
            let lock = format!("SELECT FROM {table} WHERE id = 1 FOR UPDATE");
            let rest = [&lock[..], &second, &third];
            for (begin, end) in [(&[][..], &[][..]), (&["BEGIN"], &["COMMIT"]), (&["BEGIN"], &[])] {
                other.run(&format!("DELETE FROM notes; COMMIT; BEGIN; {lock}")).await;
                let texts = [begin, &rest, end].concat();
                let batch = texts.iter().flat_map(|it| extended(it, &[], 0)).chain([Request::Sync]);
                // On one instance, the lock changes hands within the same simulated microsecond.
                let first = "INSERT INTO notes VALUES (1, statement_timestamp() - interval '0.000001 seconds'); COMMIT";
                let release = async { other.run(first).await };
                waits_for(&world, client.send(batch), release).await.unwrap();
                client.run("COMMIT").await;
                assert_eq!(
                    other.run("SELECT n FROM notes ORDER BY at").await,
                    "1 2 3",
                    "{texts:?}"
                );
            }
        }
        assert_eq!(client.refusal(&format!("{second}; {third}")).await, "23505");
    });
}

#[test]
fn a_join_passes_over_locked_rows_and_locks_only_those_that_it_gives() {
    simulate(0..4, |world| async move {
        let (_cluster, mut first, mut second) = pair(&world).await;
        first
            .run(
                "CREATE TABLE job (id int PRIMARY KEY, payer int);
                INSERT INTO job VALUES (1, 7), (2, 7), (3, 8), (4, 9), (5, 9)",
            )
            .await;
        let take = |count| {
            format!(
                "BEGIN; WITH head AS (SELECT min(id) AS id FROM job GROUP BY payer)
                SELECT string_agg(id::text, ' ') FROM (SELECT j.id FROM job j JOIN head USING (id)
                ORDER BY j.id LIMIT {count} FOR UPDATE OF j SKIP LOCKED) taken"
            )
        };
        assert_eq!(first.run(&take(1)).await, "1");
        assert_eq!(second.run(&take(5)).await, "3 4");
        let rest = "SELECT string_agg(id::text, ' ') FROM (SELECT id FROM job ORDER BY id FOR UPDATE SKIP LOCKED) free";
        assert_eq!(second.run(rest).await, "2 3 4 5");
        first.run("DELETE FROM job WHERE id = 1; COMMIT").await;
    });
}
