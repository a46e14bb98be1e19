//! A bulk transaction that locks a row sees what the earlier holders have committed.

use std::cell::Cell;
use std::time::Duration;

use conclave_runtime::Bug;
use conclave_simulator::{World, catch_bug, simulate};
use futures::future::join;

use crate::connection::Connection;
use crate::{pair, waits_for};

const SETUP: &str = "CREATE TABLE books (id int PRIMARY KEY); INSERT INTO books VALUES (1);
    CREATE TABLE entries (id serial PRIMARY KEY, pad text); CREATE TABLE closings (id int, total int);
    INSERT INTO entries (pad) SELECT repeat('x', 500) FROM generate_series(1, 3000)";
const LOCK: &str = "SELECT FROM books WHERE id = 1 FOR UPDATE";
const ENTER: &str = "INSERT INTO entries DEFAULT VALUES";
const CLOSE: &str = "INSERT INTO closings SELECT nextval('entries_id_seq'), count(*) FROM entries";
const BEGUN_AGAIN: &str = "sql: a draft was begun again";

/// Does the `work` while the client keeps sending the `payment`.
async fn beside(world: &World, (client, payment): (&mut Connection, &str), work: impl Future) {
    let is_done = Cell::new(false);
    let pay = async {
        while !is_done.get() {
            client.run(payment).await;
            world.sleep(Duration::from_millis(20)).await;
        }
    };
    let work = async {
        work.await;
        is_done.set(true);
    };
    join(work, pay).await;
}

#[test]
fn a_closing_counts_all_entries_with_lower_numbers() {
    for (begin, end) in [("", ""), ("BEGIN", "COMMIT")] {
        simulate(0..3, move |world| async move {
            let (_cluster, mut a, mut b) = pair(&world).await;
            a.run(SETUP).await;
            let close = async {
                for _ in 0..3 {
                    a.run(&format!("{begin}; {LOCK}; SELECT pg_sleep(0); {CLOSE}")).await;
                    a.run(end).await;
                }
            };
            beside(&world, (&mut b, &format!("{LOCK}; {ENTER}")), close).await;
            let missed =
                "SELECT (SELECT count(*) FROM entries WHERE id < c.id) - total FROM closings c";
            assert_eq!(a.run(missed).await, "0 0 0");
        });
    }
}

async fn count_behind_an_open_holder(world: World) {
    let (_cluster, mut a, mut b) = pair(&world).await;
    a.run(SETUP).await;
    for (count, query) in (3001..).zip([
        "SELECT count(*) FROM entries",
        "CREATE TABLE copy AS SELECT count(*) FROM entries; TABLE copy",
        "INSERT INTO closings SELECT nextval('entries_id_seq'), count(*) FROM entries RETURNING total",
    ]) {
        b.run(&format!("BEGIN; {LOCK}; {ENTER}")).await;
        let text = format!("{LOCK}; {query}");
        let answer = waits_for(&world, a.run(&text), b.run("COMMIT")).await;
        assert_eq!(answer.trim(), count.to_string(), "an entry is missed: {query}");
    }
}

#[test]
fn a_long_query_sees_the_holder_that_it_has_waited_for() {
    simulate(0..3, count_behind_an_open_holder);
}

#[test]
fn a_missed_holder_is_noticed() {
    catch_bug(Bug("BulkIgnoresLateLocks"), 0..3, count_behind_an_open_holder);
}

#[test]
fn draws_under_locks_on_its_own_input_cost_no_further_run() {
    for job in [
        "INSERT INTO archive (entry) SELECT id FROM entries",
        "INSERT INTO archive (entry) SELECT id FROM entries FOR SHARE",
    ] {
        simulate(0..2, move |world| async move {
            let (_cluster, mut a, mut b) = pair(&world).await;
            a.run(&format!("{SETUP}; CREATE TABLE archive (id serial PRIMARY KEY, entry int)"))
                .await;
            let before = world.probe_count(BEGUN_AGAIN);
            beside(&world, (&mut b, ENTER), a.run(job)).await;
            // To become a bulk transaction, to find that its input changes, and to lock its table.
            let lost = world.probe_count(BEGUN_AGAIN) - before;
            assert!(lost <= 3, "{job}: {lost}");
        });
    }
}

#[test]
fn every_way_to_lock_and_to_end_sees_the_holder_that_it_has_waited_for() {
    const COUNT: &str = "SELECT count(*) FROM entries";
    let upsert = "INSERT INTO books VALUES (1) ON CONFLICT (id) DO UPDATE SET id = 1 WHERE false";
    let requests = [
        format!("BEGIN; {LOCK}; {COUNT}; ROLLBACK"),
        format!("BEGIN; SAVEPOINT s; {LOCK}; {COUNT}; ROLLBACK TO s; COMMIT"),
        format!("{LOCK}; DELETE FROM books WHERE id = -1; {COUNT}"),
        format!("{upsert}; {COUNT}"),
        format!("BEGIN; UPDATE books SET n = 1; {COUNT}; ROLLBACK"),
        format!("INSERT INTO notes VALUES (1); {COUNT}"),
        format!(
            "SELECT FROM books FOR UPDATE; INSERT INTO closings SELECT 1, ({COUNT}) RETURNING total"
        ),
        format!(
            "{LOCK}; WITH gone AS (DELETE FROM entries WHERE pad = 'none' RETURNING id) {COUNT}"
        ),
    ];
    for text in requests {
        simulate(0..2, |world| {
            let text = text.clone();
            async move {
                let (_cluster, mut a, mut b) = pair(&world).await;
                a.run(SETUP).await;
                a.run(
                    "ALTER TABLE books ADD n int; CREATE TABLE notes (book int REFERENCES books)",
                )
                .await;
                a.run("INSERT INTO books SELECT generate_series(2, 70)").await;
                b.run(&format!("BEGIN; {LOCK}; {ENTER}")).await;
                let answer = waits_for(&world, a.run(&text), b.run("COMMIT")).await;
                assert_eq!(answer.trim(), "3001", "an entry is missed: {text}");
            }
        });
    }
}

#[test]
fn a_delete_finds_the_rows_of_the_holder_that_it_has_waited_for() {
    simulate(0..2, |world| async move {
        let (_cluster, mut a, mut b) = pair(&world).await;
        a.run(SETUP).await;
        b.run(&format!("BEGIN; {LOCK}; {ENTER}")).await;
        let text = format!("{LOCK}; DELETE FROM entries WHERE pad IS NULL RETURNING id");
        assert_eq!(waits_for(&world, a.run(&text), b.run("COMMIT")).await.trim(), "3001");
    });
}

#[test]
fn a_closing_that_locks_ever_new_rows_commits_and_misses_nothing() {
    for lock in [
        "SELECT FROM entries WHERE id <= 65 FOR UPDATE",
        "SELECT FROM books FOR SHARE",
        "SELECT FROM books WHERE id IN (1, (SELECT max(id) FROM books)) FOR UPDATE",
        "DO $$ DECLARE n int; BEGIN FOR n IN SELECT id FROM books LOOP PERFORM FROM books WHERE id = n FOR UPDATE; END LOOP; END $$",
    ] {
        simulate(0..2, move |world| async move {
            let (_cluster, mut a, mut b) = pair(&world).await;
            a.run(SETUP).await;
            let turn = if lock.contains("books") {
                LOCK
            } else {
                "SELECT FROM entries WHERE id = 1 FOR UPDATE"
            };
            let payment =
                format!("INSERT INTO books SELECT max(id) + 1 FROM books; {turn}; {ENTER}");
            beside(&world, (&mut b, &payment), a.run(&format!("{lock}; {CLOSE}"))).await;
            let missed =
                "SELECT (SELECT count(*) FROM entries WHERE id < c.id) - total FROM closings c";
            assert_eq!(a.run(missed).await, "0", "{lock}");
        });
    }
}

#[test]
fn a_fee_run_commits_beside_new_accounts() {
    simulate(0..3, |world| async move {
        let (_cluster, mut a, mut b) = pair(&world).await;
        a.run(SETUP).await;
        let payment = format!("INSERT INTO books SELECT max(id) + 1 FROM books; {ENTER}");
        let job = format!("SELECT FROM books FOR SHARE; {CLOSE}; SELECT pg_sleep(2)");
        // The table is closed only until the job has its rows.
        b.run("SET lock_timeout = 1500").await;
        beside(&world, (&mut b, &payment), a.run(&job)).await;
    });
}

#[test]
fn a_row_lock_after_a_copy_asks_nothing_of_the_copys_reads() {
    simulate(0..3, |world| async move {
        let (_cluster, mut a, mut b) = pair(&world).await;
        a.run(SETUP).await;
        let copy = async {
            let read = "SELECT pad FROM entries WHERE id = 5";
            // Its first run must be lost, or it could not commit with or without the lock.
            let fill = "SELECT pg_sleep(0.1); INSERT INTO closings SELECT id, 0 FROM entries";
            for text in ["BEGIN", fill, LOCK, read, "COMMIT"] {
                a.run(text).await;
                world.sleep(Duration::from_millis(100)).await;
            }
        };
        beside(&world, (&mut b, ENTER), copy).await;
    });
}
