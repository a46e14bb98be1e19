//! Advisory locks in transactions that run more than once.

use std::time::Duration;

use conclave_simulator::{World, simulate};
use futures::future::join;

use crate::connection::Connection;
use crate::pair;

const JOBS: &str = "CREATE TABLE jobs (id int PRIMARY KEY, is_due bool);
    INSERT INTO jobs VALUES (1, false), (2, true);
    CREATE VIEW first AS SELECT id FROM jobs ORDER BY id LIMIT 1;
    CREATE FUNCTION claim(job int) RETURNS bool LANGUAGE plpgsql AS $$ BEGIN
        IF NOT pg_try_advisory_lock(job) THEN RETURN false; END IF;
        IF (SELECT is_due FROM jobs WHERE id = job) THEN RETURN true; END IF;
        PERFORM pg_advisory_unlock(job); RETURN false; END $$";
const HELD: &str = "SELECT objid FROM pg_locks WHERE locktype = 'advisory' ORDER BY 1";

/// Runs `slow` twice, because of `change`, and returns its first row.
async fn twice(
    world: &World,
    (a, slow): (&mut Connection, &str),
    (b, change): (&mut Connection, &str),
) -> String {
    let slow = format!("{slow}; SELECT pg_sleep(2); SELECT count(*) FROM jobs");
    let meanwhile = async {
        world.sleep(Duration::from_secs(1)).await;
        b.run(change).await
    };
    join(a.query(&slow), meanwhile).await.0.unwrap().swap_remove(0)
}

#[test]
fn a_session_has_just_the_locks_of_the_run_that_it_saw() {
    simulate(0..2, |world| async move {
        let (_cluster, mut a, mut b) = pair(&world).await;
        a.run(JOBS).await;
        let change = "UPDATE jobs SET is_due = true";
        assert_eq!(twice(&world, (&mut a, "SELECT claim(1)"), (&mut b, change)).await, "t");
        assert_eq!(b.run("SELECT claim(1)").await, "f");

        let (take, change) =
            ("SELECT pg_try_advisory_lock(id + 10) FROM first", "DELETE FROM jobs WHERE id = 1");
        assert_eq!(twice(&world, (&mut a, take), (&mut b, change)).await, "t");
        assert_eq!(b.run(HELD).await, "1 12");

        a.run("SELECT pg_advisory_lock(2)").await;
        let (give, change) =
            ("SELECT pg_advisory_unlock(id) FROM first", "INSERT INTO jobs VALUES (1, true)");
        assert_eq!(twice(&world, (&mut a, give), (&mut b, change)).await, "t");
        assert_eq!(b.run(HELD).await, "2 12");
    });
}

#[test]
fn what_a_lost_run_has_locked_answers_no_later_statement() {
    simulate(0..2, |world| async move {
        let (_cluster, mut a, mut b) = pair(&world).await;
        a.run(JOBS).await;
        a.run("BEGIN; DO 'BEGIN PERFORM pg_advisory_lock(7), pg_advisory_unlock(7) FROM jobs WHERE is_due; END'")
            .await;
        b.run("UPDATE jobs SET is_due = false; SELECT pg_advisory_lock(7)").await;
        a.run("SELECT count(*) FROM jobs; SET lock_timeout = 500").await;
        assert_eq!(a.refusal("SELECT pg_advisory_lock(7)").await, "55P03");
    });
}

#[test]
fn a_replay_neither_waits_for_a_lock_that_it_gave_back_nor_forgets_a_warning() {
    simulate(0..2, |world| async move {
        let (_cluster, mut a, mut b) = pair(&world).await;
        a.run("BEGIN; SELECT pg_advisory_lock(1), pg_advisory_unlock(1), pg_advisory_unlock(2)")
            .await;
        b.run("CREATE TABLE unrelated (); SELECT pg_advisory_lock(1)").await;
        a.run("CREATE TABLE t (); COMMIT").await;
    });
}

#[test]
fn blocks_that_are_reserved_under_a_lock_do_not_overlap() {
    simulate(0..3, |world| async move {
        let (_cluster, mut a, mut b) = pair(&world).await;
        a.run(
            "CREATE SEQUENCE s; CREATE TABLE blocks (first bigint);
             CREATE PROCEDURE reserve() LANGUAGE plpgsql AS $$ DECLARE v bigint; BEGIN
                 PERFORM pg_advisory_lock(1); v := nextval('s'); PERFORM setval('s', v + 99);
                 PERFORM pg_advisory_unlock(1); INSERT INTO blocks VALUES (v); END $$",
        )
        .await;
        let reserve = async |client: &mut Connection, before, after| {
            for _ in 0..10 {
                for text in [before, "CALL reserve()", after] {
                    client.run(text).await;
                }
            }
        };
        join(reserve(&mut a, "SELECT", "SELECT"), reserve(&mut b, "BEGIN", "COMMIT")).await;
        let near = "SELECT count(*) FROM blocks a, blocks b WHERE abs(a.first - b.first) < 100";
        assert_eq!(a.run(near).await, "20");
    });
}

#[test]
fn a_lock_that_is_given_up_before_a_long_wait_is_reported_as_such() {
    for wait in ["SELECT pg_advisory_lock(2)", "INSERT INTO t VALUES (1)"] {
        simulate(0..1, move |world| async move {
            let (_cluster, mut a, mut b) = pair(&world).await;
            a.run("CREATE TABLE t (n int); SELECT pg_advisory_lock(1); SET lock_timeout = 3000")
                .await;
            b.run("BEGIN; LOCK t; SELECT pg_advisory_lock(2)").await;
            assert_eq!(a.refusal(&format!("SELECT pg_advisory_unlock(1); {wait}")).await, "55P03");
            assert_eq!(a.inbox.rows_before_error, ["t"]);
            assert_eq!(b.run("SELECT pg_try_advisory_lock(1)").await, "t");
        });
    }
}
