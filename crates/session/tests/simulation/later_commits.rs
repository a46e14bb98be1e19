//! Nothing shows a commit that it must not: neither a snapshot or a cursor through the transaction's own rows, nor an
//! error or a line in the log that comes from half of one.

use std::time::Duration;

use conclave_runtime::Bug;
use conclave_session::Request;
use conclave_simulator::{World, catch_bug, simulate};
use futures::future::join;

use crate::connection::extended;
use crate::{bulk_transactions, connect, pair, waits_for};

const ACCOUNTS: &str = "DROP TABLE IF EXISTS accounts, rate;
    CREATE TABLE accounts (id int PRIMARY KEY, balance int, fee int); CREATE TABLE rate AS SELECT 1 AS n, 0 AS unread;
    INSERT INTO accounts SELECT g, 1000, 0 FROM generate_series(1, 2000) g";
const WITHDRAW: &str = "UPDATE accounts SET balance = balance - 100 WHERE id = 1500";
const DEPOSIT: &str = "UPDATE accounts SET balance = balance + 50 WHERE id = 1500";
const READ: &str = "SELECT balance FROM accounts WHERE id = 1500";
const DECLARE: &str =
    "DECLARE c CURSOR FOR SELECT balance FROM accounts WHERE id <= 1500 ORDER BY id; FETCH 1 c";

#[test]
fn no_update_is_deferred_beside_a_snapshot_or_a_cursor() {
    simulate(0..2, |world| async move {
        let (_cluster, mut client, mut other) = pair(&world).await;
        client.run("SET defer_updates = on").await;
        for begin in [
            "BEGIN ISOLATION LEVEL REPEATABLE READ",
            "BEGIN ISOLATION LEVEL SERIALIZABLE",
            &format!("BEGIN; {DECLARE}"),
        ] {
            other.run(ACCOUNTS).await;
            client.run(begin).await;
            client.run(WITHDRAW).await;
            let rest = async {
                assert_eq!(client.run(READ).await, "900");
                client.run("COMMIT").await
            };
            waits_for(&world, other.run(DEPOSIT), rest).await;
        }
    });
}

/// The client has left the row unlocked, by a deferred update or a bulk change, and the rate makes it run again.
#[test]
fn own_rows_that_are_worked_out_again_show_no_later_commit() {
    simulate(0..2, |world| async move {
        let cluster = bulk_transactions::start(&world).await;
        let (mut client, mut other) = (connect(&cluster, 1).await, connect(&cluster, 2).await);
        let (defer, fees) =
            ("BEGIN; SET LOCAL defer_updates = on", "UPDATE accounts SET fee = 1 WHERE id > 1");
        let again = "LOCK rate IN SHARE MODE";
        let cases: [(&[&str], _, _); 3] = [
            (&[defer, WITHDRAW, DECLARE], "TABLE rate; FETCH ALL c", "900"),
            (&["BEGIN", fees, DECLARE], &format!("{again}; FETCH ALL c"), "1000"),
            (&["BEGIN ISOLATION LEVEL REPEATABLE READ", fees], &format!("{again}; {READ}"), "1000"),
        ];
        for (before, after, balance) in cases {
            other.run(ACCOUNTS).await;
            for text in before {
                client.run(text).await;
            }
            world.within(Duration::from_secs(1), other.run(DEPOSIT)).await;
            let seen = client.query(after).await.map(|mut rows| rows.pop().unwrap());
            let seen = seen.unwrap_or_else(|error| error);
            assert!(seen == balance || seen == "40001", "{seen} after {before:?}");
            client.run("ROLLBACK").await;
        }
    });
}

#[test]
fn nor_do_they_after_a_replay_for_a_mere_parse() {
    simulate(0..2, |world| async move {
        let (_cluster, mut client, mut other) = pair(&world).await;
        other.run(ACCOUNTS).await;
        for text in ["BEGIN; SET LOCAL defer_updates = on", WITHDRAW, DECLARE] {
            client.run(text).await;
        }
        other.run(DEPOSIT).await;
        other.run("CREATE TABLE made_meanwhile ()").await;
        let [parse, ..] = extended("TABLE made_meanwhile", &[], 0);
        let seen = match client.send([parse, Request::Sync]).await {
            Ok(_) => client.query("FETCH ALL c").await.map(|mut rows| rows.pop().unwrap()),
            Err(error) => Err(error),
        };
        let seen = seen.unwrap_or_else(|error| error);
        assert!(seen == "900" || seen == "40001", "{seen}");
    });
}

#[test]
fn nor_does_a_snapshot_whose_first_answers_have_left_early() {
    simulate(0..2, |world| async move {
        let (_cluster, mut client, mut other) = pair(&world).await;
        other.run(ACCOUNTS).await;
        let text = format!(
            "BEGIN ISOLATION LEVEL REPEATABLE READ; UPDATE rate SET unread = 1; SELECT generate_series(1, 1000);
            SELECT pg_sleep(2); {READ}; COMMIT"
        );
        let deposit = async {
            world.sleep(Duration::from_secs(1)).await;
            other.run(DEPOSIT).await
        };
        let seen = join(client.query(&text), deposit).await.0.map(|mut rows| rows.pop().unwrap());
        let seen = seen.unwrap_or_else(|error| error);
        assert!(seen == "1000" || seen == "40001", "{seen}");
    });
}

/// A payment commits between the routine's two reads, and it does `action` if their sum is not 0.
async fn act_on_half_a_payment(world: &World, action: &str) {
    let (_cluster, mut client, mut other) = pair(world).await;
    other.run("CREATE TABLE debit AS SELECT 0 AS n; CREATE TABLE credit AS TABLE debit").await;
    other.run("SELECT pg_advisory_lock(1)").await;
    client.run("SET statement_timeout = '4s'").await;
    let routine = format!(
        "DO $$ DECLARE a int; b int; BEGIN SELECT n INTO a FROM debit; PERFORM pg_advisory_lock(1);
        SELECT n INTO b FROM credit; IF a + b <> 0 THEN {action}; END IF; END $$"
    );
    let pay = async {
        world.sleep(Duration::from_millis(100)).await;
        other.run("UPDATE debit SET n = -1; UPDATE credit SET n = 1").await;
        other.run("SELECT pg_advisory_unlock(1)").await
    };
    assert_eq!(join(client.query(&routine), pay).await.0, Ok(Vec::new()), "{action}");
}

async fn log_half_a_payment(world: World) {
    act_on_half_a_payment(&world, "RAISE LOG 'the books are off'").await;
    assert_eq!(world.probe_count("sql: a routine wrote to the log"), 0);
}

#[test]
fn half_of_a_payment_is_not_logged() {
    simulate(0..2, log_half_a_payment);
    catch_bug(Bug("OutsideEffectsAreUngrounded"), 0..1, log_half_a_payment);
}

/// Only its waits for the other member take simulated time.
#[test]
fn half_of_a_payment_leads_to_no_timeout() {
    simulate(0..2, |world| async move {
        act_on_half_a_payment(
            &world,
            "LOOP PERFORM count(*) FROM pg_locks; FOR i IN 1..200 LOOP END LOOP; END LOOP",
        )
        .await
    });
}

#[test]
fn a_replay_that_has_seen_half_of_a_payment_is_made_again() {
    simulate(0..2, |world| async move {
        let (cluster, mut client, _) = pair(&world).await;
        let mut other = connect(&cluster, 1).await;
        // Asking the other member for its locks takes time.
        let schema = "CREATE TABLE debit AS SELECT 0 AS n; CREATE TABLE credit AS TABLE debit; CREATE TABLE notes ();
            CREATE FUNCTION total() RETURNS int LANGUAGE plpgsql AS $$ DECLARE a int := (TABLE debit); BEGIN
            PERFORM count(*) FROM pg_locks; RETURN a + (TABLE credit); END $$";
        other.run(schema).await;
        let pay = "UPDATE debit SET n = n - 1; UPDATE credit SET n = n + 1";
        for round in 0..100 {
            assert_eq!(client.run("BEGIN; SELECT total()").await, "0");
            other.run(pay).await;
            let meanwhile = async {
                world.sleep(Duration::from_micros(50 * round)).await;
                other.run(pay).await
            };
            join(client.run("INSERT INTO notes DEFAULT VALUES; COMMIT"), meanwhile).await;
        }
    })
    .assert_reached(&["sql: a replay diverged on torn reads"]);
}

#[test]
fn a_line_in_the_log_waits_for_the_locks_before_it() {
    simulate(0..2, |world| async move {
        let (_cluster, mut client, mut other) = pair(&world).await;
        other.run(ACCOUNTS).await;
        other.run(&format!("BEGIN; {READ} FOR UPDATE")).await;
        let release = async {
            assert_eq!(world.probe_count("sql: a routine wrote to the log"), 0);
            other.run("COMMIT").await
        };
        let text = format!("DO $$ BEGIN {WITHDRAW}; RAISE LOG 'paid'; END $$");
        waits_for(&world, client.run(&text), release).await;
        assert_eq!(world.probe_count("sql: a routine wrote to the log"), 1);
    });
}

#[test]
fn a_reset_of_the_statistics_is_owed_by_every_later_run() {
    simulate(0..2, |world| async move {
        let (_cluster, mut client, mut other) = pair(&world).await;
        for (column, error) in [("unread", None), ("n", Some("40001"))] {
            other.run(ACCOUNTS).await;
            let text = "SELECT pg_stat_statements_reset() FROM rate WHERE n = 1; SELECT pg_sleep(2); DELETE FROM accounts WHERE id = 1";
            let change = async {
                world.sleep(Duration::from_secs(1)).await;
                other.run(&format!("UPDATE rate SET {column} = 2")).await
            };
            assert_eq!(join(client.query(text), change).await.0.err().as_deref(), error);
        }
    });
}
