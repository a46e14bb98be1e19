//! A retry blocks only what it writes, and nobody gets past it there.

use std::cell::Cell;
use std::time::Duration;

use conclave_runtime::Bug;
use conclave_simulator::{World, catch_bug, simulate};
use futures::future::{join, join_all};

use super::{fill, start};
use crate::connect;
use crate::connection::Connection;

const NARROW: &str = "sql: a draft locked only its rows";
/// Computing takes no time otherwise.
const LONG: &str = "SELECT pg_sleep(0.1); SELECT count(*) FROM entries; SELECT pg_sleep(3)";

async fn make_ledger(client: &mut Connection) {
    client.run("CREATE TABLE accounts (id int PRIMARY KEY, n int, at timestamptz); CREATE INDEX ON accounts (at)").await;
    client.run("CREATE TABLE entries (id serial PRIMARY KEY, amount int, pad text)").await;
    client.run("CREATE TABLE tariffs (id int PRIMARY KEY, fee int)").await;
    client.run(&(fill("accounts", "g, 0", 1, 20) + &fill("tariffs", "g, 1", 1, 2))).await;
    client.run(&fill("entries", "-g, 0, repeat('x', 500)", 1, 3000)).await;
}

/// Does the `work` beside payments, of which none may wait for a second.
async fn beside_payments(world: &World, payer: Connection, work: impl Future) {
    beside_some_payments(world, (payer, true), work).await
}

/// The same. Half of them are interactive, if they `may_be_open`.
async fn beside_some_payments(
    world: &World,
    (mut payer, may_be_open): (Connection, bool),
    work: impl Future,
) {
    let is_done = Cell::new(false);
    let pay = async {
        payer.run("SET lock_timeout = 1000").await;
        while !is_done.get() {
            let update =
                "UPDATE accounts SET n = n + (SELECT fee FROM tariffs WHERE id = 1) WHERE id = 5";
            let insert = "INSERT INTO entries (amount) VALUES (1)";
            if !may_be_open || world.random_in(0..2) == 0 {
                payer.run(&format!("{update}; {insert}")).await;
            } else {
                for text in ["BEGIN", update, insert, "COMMIT"] {
                    payer.run(text).await;
                }
            }
            world.sleep(Duration::from_millis(20)).await;
        }
    };
    join(pay, async {
        work.await;
        is_done.set(true);
    })
    .await;
}

async fn run_job(world: World, requests: Vec<String>, may_be_open: bool) {
    let cluster = start(&world).await;
    let mut job = connect(&cluster, 1).await;
    make_ledger(&mut job).await;
    let work = async {
        for text in &requests {
            job.run(text).await;
        }
    };
    beside_some_payments(&world, (connect(&cluster, 2).await, may_be_open), work).await;
}

#[test]
fn a_few_writes_and_a_long_query_stop_no_payment() {
    let update = "UPDATE accounts SET n = 1 WHERE id = 20";
    let insert = "INSERT INTO entries (amount) VALUES (0)";
    for requests in [
        vec![format!("{update}; {LONG}")],
        vec![format!("{LONG}; {update}")],
        vec!["BEGIN".into(), update.into(), LONG.into(), "COMMIT".into()],
        vec!["BEGIN".into(), format!("{LONG}; {update}"), "COMMIT".into()],
        vec![format!("{insert}; {LONG}")],
        vec![format!("INSERT INTO entries VALUES (0, 0); {LONG}")],
        vec![format!("{LONG}; {insert}; {update}")],
        vec![format!("UPDATE accounts SET at = clock_timestamp() WHERE id = 20; {LONG}")],
        vec![format!("DELETE FROM accounts WHERE id = 20; {LONG}")],
        vec![format!("UPDATE tariffs SET fee = 2 WHERE id = 2; {LONG}")],
        vec![format!("{LONG}; INSERT INTO entries (amount) SELECT 0 FROM entries; {LONG}")],
    ] {
        let may_be_open = !requests.iter().any(|it| it.contains("entries (amount)"));
        simulate(0..1, |world| run_job(world, requests.clone(), may_be_open))
            .assert_reached(&[NARROW]);
    }
}

#[test]
fn an_open_job_that_outgrows_its_lock_commits_when_it_is_sent_again() {
    const LATER: [&str; 3] = [
        "DELETE FROM accounts WHERE id = 20",
        "UPDATE accounts SET n = 1 WHERE id = 19",
        "INSERT INTO entries (amount) VALUES (0)",
    ];
    simulate(0..3, |world| async move {
        let cluster = start(&world).await;
        let (mut job, mut payer) = (connect(&cluster, 1).await, connect(&cluster, 2).await);
        make_ledger(&mut job).await;
        let is_done = Cell::new(false);
        let pay = async {
            while !is_done.get() {
                payer.run("UPDATE accounts SET n = n + 1 WHERE id = 5; INSERT INTO entries (amount) VALUES (1)").await;
                world.sleep(Duration::from_millis(20)).await;
            }
        };
        let later = LATER[world.seed() as usize % LATER.len()];
        let mut attempt = async || {
            for text in ["BEGIN", "UPDATE accounts SET n = 1 WHERE id = 20", LONG, later, "COMMIT"]
            {
                if let Err(code) = job.query(text).await {
                    assert_eq!(code, "40001");
                    job.run("ROLLBACK").await;
                    return false;
                }
            }
            true
        };
        let work = async {
            assert!(attempt().await || attempt().await, "it fails every time: {later}");
            is_done.set(true);
        };
        join(pay, work).await;
    });
}

/// Runs the `job` while another client keeps adding an entry, and the next of the `tags`. A third has locked the first tag.
async fn run_beside_new_tags(world: World, job: String, holds_a_tag: bool) {
    let cluster = start(&world).await;
    let (mut clerk, mut other) = (connect(&cluster, 1).await, connect(&cluster, 2).await);
    make_ledger(&mut clerk).await;
    clerk.run("CREATE TABLE tags (id int PRIMARY KEY); INSERT INTO tags VALUES (0)").await;
    let mut holder = connect(&cluster, 2).await;
    holder.run(if holds_a_tag { "BEGIN; SELECT FROM tags FOR UPDATE" } else { "" }).await;
    let is_done = Cell::new(false);
    let add = async {
        for id in (1..).take_while(|_| !is_done.get()) {
            other.run("INSERT INTO entries (amount) VALUES (1)").await;
            other.run(&format!("INSERT INTO tags VALUES ({id}) ON CONFLICT DO NOTHING")).await;
            world.sleep(Duration::from_millis(50)).await;
        }
    };
    let work = async {
        world.within(Duration::from_secs(30), clerk.run(&job)).await;
        is_done.set(true);
    };
    join(add, work).await;
}

#[test]
fn an_insert_whose_keys_others_keep_taking_commits() {
    let insert = "INSERT INTO tags SELECT generate_series(1, 900) ON CONFLICT DO NOTHING";
    simulate(0..2, |world| run_beside_new_tags(world, format!("{LONG}; {insert}"), false));
}

fn lock_new_tags(holds_a_tag: bool) {
    let job =
        format!("SELECT FROM tags FOR UPDATE SKIP LOCKED; {LONG}; UPDATE tariffs SET fee = 2");
    simulate(0..1, |world| run_beside_new_tags(world, job.clone(), holds_a_tag));
}

#[test]
fn a_long_job_that_keeps_finding_new_rows_to_lock_commits() {
    lock_new_tags(false);
}

/// It closes the table, and so waits for all that hold a row there.
#[test]
#[should_panic(expected = "did not happen within 30s")]
fn known_issue_a_long_job_skips_the_rows_that_others_hold() {
    lock_new_tags(true);
}

#[test]
fn a_retry_that_locks_its_whole_table_is_caught() {
    let job = format!("UPDATE accounts SET n = 1 WHERE id = 20; {LONG}");
    catch_bug(Bug("RetriesLockWholeTables"), 0..1, |world| run_job(world, vec![job.clone()], true));
}

#[test]
#[should_panic(expected = "55P03")]
fn known_issue_an_insert_with_a_serial_key_and_a_long_query_stop_no_interactive_payment() {
    let job = format!("INSERT INTO entries (amount) VALUES (0); {LONG}");
    simulate(0..1, |world| run_job(world, vec![job.clone()], true));
}

/// Whoever sees an entry that the job has not counted comes after the job, and so must see what that has written.
async fn look_past_the_job(world: World, (job, seen): (&str, &str)) {
    let cluster = start(&world).await;
    let mut clerk = connect(&cluster, 1).await;
    make_ledger(&mut clerk).await;
    let is_done = Cell::new(false);
    let look = async |node: u16| {
        let (mut reader, mut missed_at) = (connect(&cluster, node).await, 0);
        while !is_done.get() {
            let text = format!("SELECT n FROM accounts WHERE id = 5 AND NOT EXISTS ({seen})");
            missed_at = reader.run(&text).await.parse().unwrap_or(missed_at);
            world.sleep(Duration::from_millis(70)).await;
        }
        missed_at
    };
    let work = async {
        let text = format!(
            "{job}; SELECT pg_sleep(0.1); SELECT sum(amount) FROM entries; SELECT pg_sleep(2)"
        );
        let counted: i32 = clerk.run(&text).await.trim().parse().unwrap();
        is_done.set(true);
        counted
    };
    let judge = async {
        let (counted, missed) = join(work, join_all([1, 2].map(look))).await;
        assert!(
            missed.iter().all(|&it| it <= counted),
            "the job at {counted} is missed at {missed:?}"
        );
    };
    beside_payments(&world, connect(&cluster, 2).await, judge).await;
}

#[test]
fn nobody_who_comes_after_a_retry_misses_its_writes() {
    for case in [
        ("UPDATE accounts SET n = 1 WHERE id = 20", "SELECT FROM accounts WHERE id = 20 AND n = 1"),
        ("UPDATE accounts SET n = -1 WHERE id = 20", "SELECT FROM accounts WHERE n = -1"),
        (
            "UPDATE accounts SET at = clock_timestamp() WHERE id = 20",
            "SELECT FROM accounts WHERE at > '2000-01-01'",
        ),
        ("INSERT INTO accounts VALUES (21, 0)", "SELECT FROM accounts WHERE id = 21"),
        (
            "INSERT INTO accounts VALUES (nextval('entries_id_seq') + 100, 0)",
            "SELECT FROM accounts WHERE id > 100",
        ),
        (
            "INSERT INTO accounts VALUES (21, nextval('entries_id_seq'))",
            "SELECT FROM accounts WHERE id = 21",
        ),
    ] {
        simulate(0..2, move |world| look_past_the_job(world, case)).assert_reached(&[NARROW]);
    }
}

#[test]
fn a_reader_of_a_locked_key_is_caught() {
    let case =
        ("UPDATE accounts SET n = 1 WHERE id = 20", "SELECT FROM accounts WHERE id = 20 AND n = 1");
    catch_bug(Bug("LockedKeysAreIgnored"), 0..2, move |world| look_past_the_job(world, case));
}

async fn insert_the_same_key(world: World) {
    let cluster = start(&world).await;
    let (mut clerk, mut rival) = (connect(&cluster, 1).await, connect(&cluster, 2).await);
    make_ledger(&mut clerk).await;
    // Its draw has it lock the gaps, and not the key.
    let text = format!(
        "SELECT nextval('entries_id_seq') * 0; {LONG}; INSERT INTO accounts VALUES (21, 1) ON CONFLICT DO NOTHING"
    );
    let insert = async {
        while world.probe_count(NARROW) == 0 {
            world.sleep(Duration::from_millis(100)).await;
        }
        world.sleep(Duration::from_secs(1)).await;
        rival.run("INSERT INTO accounts VALUES (21, 2)").await;
    };
    beside_payments(&world, connect(&cluster, 2).await, join(clerk.run(&text), insert)).await;
    assert_eq!(clerk.run("SELECT n FROM accounts WHERE id = 21").await, "2", "a row is lost");
}

#[test]
fn a_key_that_another_has_inserted_meanwhile_is_not_overwritten() {
    simulate(0..3, insert_the_same_key);
    catch_bug(Bug("NewKeysGoUnchecked"), 0..3, insert_the_same_key);
}

async fn queue_for_a_table(world: World) {
    let cluster = start(&world).await;
    let mut clerk = connect(&cluster, 1).await;
    make_ledger(&mut clerk).await;
    let job = async |number: u16| {
        let mut client = connect(&cluster, 1 + number % 2).await;
        world.sleep(Duration::from_millis(400) * number.into()).await;
        client.run(&format!("UPDATE accounts SET n = 1 WHERE id = 10 + {number}; {LONG}")).await;
        world.elapsed()
    };
    let jobs = async {
        let ends = join_all((0..5).map(job)).await;
        assert!(ends.is_sorted(), "a newcomer came first: {ends:?}");
    };
    beside_payments(&world, connect(&cluster, 2).await, jobs).await;
}

#[test]
fn retries_get_a_table_in_the_order_of_their_coming() {
    simulate(0..3, queue_for_a_table);
    catch_bug(Bug("WaitersRaceForTables"), 0..3, queue_for_a_table);
}
