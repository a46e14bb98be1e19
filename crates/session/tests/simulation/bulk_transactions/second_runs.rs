//! A bulk transaction that runs again holds the tables that it writes. All else moves on, and no check may forget that.

use conclave_simulator::simulate;
use futures::future::join;

use super::{fill, start};
use crate::connection::Connection;
use crate::read_committed::{GRANT, log_in};
use crate::{assert_sound, connect};

const SCHEMA: &str = "CREATE TABLE rates AS SELECT 1 AS rate; CREATE TABLE receipts (id serial, note text);
    CREATE TABLE accounts (id int PRIMARY KEY, is_open bool); INSERT INTO accounts VALUES (1, true), (7, true);
    CREATE TABLE entries (id int PRIMARY KEY, account int REFERENCES accounts ON UPDATE CASCADE);
    CREATE INDEX ON entries (account); INSERT INTO entries SELECT generate_series(1, 100), 1;
    INSERT INTO receipts DEFAULT VALUES";
const ISSUE: &str = "INSERT INTO receipts SELECT FROM generate_series(1, 10)";
const CATCH_UP: &str = "SELECT setval('receipts_id_seq', max(id)) FROM receipts";

async fn enter_second_run(job: &mut Connection, other: &mut Connection) {
    job.run(&format!("BEGIN; {}", fill("entries", "-g, 1", 1, 1000))).await;
    other.run("UPDATE rates SET rate = 2").await;
    assert_eq!(job.run("TABLE rates").await, "2");
}

#[test]
fn nobody_commits_ahead_of_it_on_reads_that_read_committed_has_forgotten() {
    const BOOK: &str = "INSERT INTO entries VALUES (500, 7)";
    const CLOSE: &str = "SELECT pg_advisory_xact_lock(7)
        SELECT count(*) FROM entries WHERE account = 7
        UPDATE accounts SET is_open = false WHERE id = 7";
    const BOOK_IF_OPEN: &str = "SELECT pg_advisory_xact_lock(7);
        INSERT INTO entries SELECT 500, id FROM accounts WHERE id = 7 AND is_open";
    for (small, large) in [
        ("DELETE FROM accounts WHERE id = 7", BOOK),
        ("UPDATE accounts SET id = 8 WHERE id = 7", BOOK),
        (CLOSE, BOOK_IF_OPEN),
    ] {
        simulate(0..2, move |world| async move {
            let cluster = start(&world).await;
            let (mut job, mut other) = (connect(&cluster, 1).await, connect(&cluster, 2).await);
            other.run(&format!("{SCHEMA}; {GRANT}")).await;
            let mut clerk = log_in(&cluster, 2).await;
            let mut statements = ["BEGIN"].into_iter().chain(small.lines());
            for statement in statements.by_ref().take(3) {
                clerk.run(statement).await;
            }
            enter_second_run(&mut job, &mut other).await;
            for statement in statements {
                clerk.run(statement).await;
            }
            let go_on = async {
                world.sleep(std::time::Duration::from_secs(1)).await;
                _ = job.query(large).await;
                job.query("COMMIT").await.is_ok() && job.inbox.tags == ["COMMIT"]
            };
            let (small_outcome, has_committed) = join(clerk.query("COMMIT"), go_on).await;
            assert!(small_outcome.is_ok() || has_committed, "both have failed");
            let strays = "SELECT count(*) FROM entries
                WHERE account NOT IN (SELECT id FROM accounts WHERE is_open)";
            assert_eq!(other.run(strays).await, "0", "{small}");
            assert_sound(&cluster, 2).await;
        });
    }
}

#[test]
fn its_setval_does_not_go_back_over_values_of_a_table_that_it_only_reads() {
    simulate(0..2, |world| async move {
        let cluster = start(&world).await;
        let (mut job, mut other) = (connect(&cluster, 1).await, connect(&cluster, 2).await);
        other.run(SCHEMA).await;
        enter_second_run(&mut job, &mut other).await;
        other.run(ISSUE).await;
        assert_eq!(job.run(CATCH_UP).await, "11");
        assert_eq!(job.run("COMMIT; SELECT nextval('receipts_id_seq')").await, "12");
    });
}

#[test]
fn nor_does_that_of_a_transaction_which_a_cursor_has_moved_to_a_snapshot() {
    simulate(0..2, |world| async move {
        let cluster = start(&world).await;
        let (mut job, mut other) = (connect(&cluster, 1).await, connect(&cluster, 2).await);
        other.run(SCHEMA).await;
        job.run("BEGIN; DECLARE c CURSOR FOR TABLE entries; FETCH c").await;
        other.run(ISSUE).await;
        assert_eq!(job.run(CATCH_UP).await, "11");
    });
}
