//! A role keeps writers out of a table only if it may write that itself.

use std::cell::Cell;
use std::future::pending;
use std::pin::pin;
use std::time::Duration;

use conclave_session::CopyInput;
use conclave_simulator::{World, simulate};
use futures::future::{Either, join, join_all, select};

use super::{fill, start};
use crate::connection::{Connection, Outcome};
use crate::{Cluster, Engine, connect};

/// Reading all of `wide` makes a writer a bulk transaction.
async fn ledger(cluster: &Cluster<Engine>) -> Connection {
    let mut payer = connect(cluster, 1).await;
    let schema =
        "CREATE TABLE accounts (id int PRIMARY KEY, n int); INSERT INTO accounts VALUES (1, 0);
        CREATE TABLE wide (id int PRIMARY KEY, pad text); CREATE USER guest;
        CREATE PROCEDURE pay() LANGUAGE sql SECURITY DEFINER
            AS 'UPDATE accounts SET n = n + 1 WHERE id = 1';
        CREATE PROCEDURE remark() LANGUAGE plpgsql SECURITY DEFINER
            AS $$ BEGIN COMMENT ON TABLE wide IS 'read'; END $$;
        GRANT SELECT ON wide, accounts TO guest";
    payer.run(schema).await;
    payer.run(&fill("wide", "g, repeat('x', 900)", 1, 3000)).await;
    payer
}

const LONG_READ: &str = "PERFORM count(*) FROM wide WHERE pad = '';";
/// It also looks for the row that the guest inserts, so a lock on that key alone keeps it waiting.
const PAY_AND_COUNT: &str = "CALL pay(); SELECT count(*) FROM accounts";
const SLEEP_UNDER_TABLE_LOCKS: &str = "PERFORM pg_sleep(1000) FROM pg_locks
    WHERE pid = pg_backend_pid() AND mode = 'ExclusiveLock';";

/// Returns the longest wait of a payment, and how many were made, while `attack` is sent again and again.
async fn pay_beside(world: &World, attack: &str) -> (Duration, usize) {
    let cluster = start(world).await;
    let payer = ledger(&cluster).await;
    pay_beside_through(world, payer, &[cluster.next_life(2).await.layers], attack).await
}

async fn pay_beside_through(
    world: &World,
    mut payer: Connection,
    engines: &[Engine],
    attack: &str,
) -> (Duration, usize) {
    let attack = join_all(engines.iter().map(async |engine| {
        loop {
            let mut guest = Connection::new(engine.clone(), "guest", false);
            _ = guest.query(&format!("DO $$ BEGIN {attack} END $$")).await;
        }
    }));
    let (mut longest, mut count, end) =
        (Duration::ZERO, 0, world.elapsed() + Duration::from_secs(20));
    let pay = async {
        while world.elapsed() < end {
            let began = world.elapsed();
            world.within(Duration::from_secs(30), payer.run("CALL pay()")).await;
            (longest, count) = (longest.max(world.elapsed() - began), count + 1);
            world.sleep(Duration::from_millis(10)).await;
        }
    };
    select(pin!(pay), pin!(attack)).await;
    (longest, count)
}

#[test]
fn a_role_that_writes_through_a_routine_cannot_sleep_on_a_table() {
    simulate(0..2, |world| async move {
        let attack =
            format!("CALL pay(); {LONG_READ} PERFORM pg_sleep(0.5); {SLEEP_UNDER_TABLE_LOCKS}");
        let (longest, count) = pay_beside(&world, &attack).await;
        assert!(longest < Duration::from_secs(5) && count > 300, "{longest:?}, {count} payments");
    });
}

#[test]
fn a_role_never_runs_while_it_holds_a_table_that_it_only_reads() {
    for change in ["ALTER ROLE guest PASSWORD NULL;", "CALL remark();"] {
        simulate(0..2, move |world| async move {
            let read = "PERFORM FROM accounts WHERE id = 1;";
            let attack = format!("{change} {LONG_READ} {SLEEP_UNDER_TABLE_LOCKS} {read}");
            let (longest, _) = pay_beside(&world, &attack).await;
            assert!(longest < Duration::from_secs(2), "{longest:?}");
        });
    }
}

#[test]
fn a_routine_may_hold_a_table_for_as_long_as_nobody_waits() {
    simulate(0..1, |world| async move {
        let cluster = start(&world).await;
        let close = "CREATE PROCEDURE close_day() LANGUAGE plpgsql SECURITY DEFINER
            AS 'BEGIN LOCK accounts; PERFORM pg_sleep(30); CALL pay(); END'";
        ledger(&cluster).await.run(close).await;
        let mut guest = Connection::new(cluster.next_life(2).await.layers, "guest", false);
        assert_eq!(guest.run("CALL close_day(); SELECT n FROM accounts").await, "1");
    });
}

/// A run would keep its holds only if the first payment that spoils it came just before its last round.
/// The rest after an earlier hold makes that moment last for seconds.
#[test]
fn a_run_that_is_spoilt_in_its_last_round_keeps_no_table_that_it_only_reads() {
    for change in ["ALTER ROLE guest PASSWORD NULL;", "CALL remark();"] {
        simulate(0..1, move |world| async move {
            let cluster = start(&world).await;
            let mut payer = ledger(&cluster).await;
            let linger = "CREATE PROCEDURE linger() LANGUAGE plpgsql SECURITY DEFINER
                AS 'BEGIN LOCK wide; PERFORM pg_sleep(2); END'";
            payer.run(linger).await;
            let mut guest = Connection::new(cluster.next_life(2).await.layers, "guest", false);
            guest.run("CALL linger()").await;
            let attack = async {
                let read = "PERFORM FROM accounts WHERE id = 1;";
                let text = format!(
                    "DO $$ BEGIN {change} {LONG_READ} {SLEEP_UNDER_TABLE_LOCKS} {read} END $$"
                );
                _ = guest.query(&text).await;
                pending::<()>().await
            };
            let pay = async {
                world.sleep(Duration::from_secs(4)).await;
                for _ in 0..80 {
                    world.within(Duration::from_secs(1), payer.run("CALL pay()")).await;
                    world.sleep(Duration::from_millis(100)).await;
                }
            };
            select(pin!(pay), pin!(attack)).await;
        });
    }
}

#[test]
fn a_role_that_may_only_insert_cannot_sleep_on_a_table() {
    simulate(0..1, |world| async move {
        let cluster = start(&world).await;
        let mut payer = ledger(&cluster).await;
        payer.run("GRANT INSERT ON accounts TO guest").await;
        let mut guest = Connection::new(cluster.next_life(2).await.layers, "guest", false);
        let attack = format!(
            "DO $$ BEGIN INSERT INTO accounts SELECT 2, n FROM accounts WHERE id = 1;
             {LONG_READ} PERFORM pg_sleep(0.5); {SLEEP_UNDER_TABLE_LOCKS} END $$"
        );
        let mut longest = Duration::ZERO;
        let pay = async {
            while longest < Duration::from_secs(1) {
                let began = world.elapsed();
                world.within(Duration::from_secs(4), payer.run(PAY_AND_COUNT)).await;
                longest = longest.max(world.elapsed() - began);
                world.sleep(Duration::from_millis(50)).await;
            }
        };
        let (state, ()) = join(guest.refusal(&attack), pay).await;
        assert_eq!(state, "57P01");
    });
}

#[test]
fn a_role_that_may_only_insert_uploads_at_its_own_pace_and_holds_nothing_meanwhile() {
    simulate(0..1, |world| async move {
        let cluster = start(&world).await;
        let mut payer = ledger(&cluster).await;
        let table =
            "CREATE TABLE inbox (id int PRIMARY KEY, pad text); GRANT INSERT ON inbox TO guest";
        payer.run(table).await;
        let mut guest = Connection::new(cluster.next_life(2).await.layers, "guest", false);
        let rows = || (1..=3000).map(|id| CopyInput::Data(format!("{id}\t{:900}\n", "").into()));
        guest.inbox.copy = rows().collect();
        let other = async {
            world.sleep(Duration::from_secs(5)).await;
            world.within(Duration::from_secs(1), payer.run("INSERT INTO inbox VALUES (0)")).await;
        };
        select(pin!(other), pin!(guest.run("COPY inbox FROM STDIN"))).await;
        let mut guest = Connection::new(cluster.next_life(2).await.layers, "guest", false);
        guest.inbox.copy = rows().chain([CopyInput::Done]).collect();
        guest.run("COPY inbox FROM STDIN").await;
        assert_eq!(payer.run("SELECT count(*) FROM inbox").await, "3001");
    });
}

#[test]
fn a_role_that_may_only_insert_and_reads_the_whole_table_cannot_sleep_on_it() {
    simulate(0..1, |world| async move {
        let cluster = start(&world).await;
        let mut payer = ledger(&cluster).await;
        payer.run("GRANT INSERT ON accounts TO guest").await;
        let mut guest = Connection::new(cluster.next_life(2).await.layers, "guest", false);
        let attack = format!(
            "DO $$ BEGIN INSERT INTO accounts SELECT 2, n FROM accounts; {LONG_READ}
             PERFORM pg_sleep(0.5); {SLEEP_UNDER_TABLE_LOCKS} END $$"
        );
        let pay = async {
            payer.run("SET lock_timeout = '10s'").await;
            loop {
                assert!(payer.query(PAY_AND_COUNT).await.is_ok(), "a payment waited for 10 s");
                world.sleep(Duration::from_millis(10)).await;
            }
        };
        select(pin!(guest.query(&attack)), pin!(pay)).await;
    });
}

#[test]
fn a_role_that_calls_a_routine_and_sleeps_commits_beside_payments() {
    simulate(0..1, |world| async move {
        let cluster = start(&world).await;
        let mut payer = ledger(&cluster).await;
        let mut guest = Connection::new(cluster.next_life(2).await.layers, "guest", false);
        let slow = async {
            let outcome = guest.query("CALL pay(); SELECT pg_sleep(3)").await;
            assert_eq!(outcome.err(), None);
        };
        let pay = async {
            loop {
                payer.run("CALL pay()").await;
                world.sleep(Duration::from_millis(10)).await;
            }
        };
        select(pin!(slow), pin!(pay)).await;
    });
}

/// Runs `statement` as the guest beside a stream of `others`. Returns its outcome, and their longest wait.
async fn beside(
    world: &World,
    setup: &str,
    statement: &str,
    others: &[&str],
) -> (Outcome, Duration) {
    act_beside(world, setup, async |guest| guest.query(statement).await, others).await
}

async fn act_beside(
    world: &World,
    setup: &str,
    act: impl AsyncFnOnce(&mut Connection) -> Outcome,
    others: &[&str],
) -> (Outcome, Duration) {
    let cluster = start(world).await;
    ledger(&cluster).await.run(setup).await;
    let mut guest = Connection::new(cluster.next_life(2).await.layers, "guest", false);
    let longest = Cell::new(Duration::ZERO);
    let others = join_all(others.iter().map(async |text| {
        let mut other = connect(&cluster, 1).await;
        loop {
            let began = world.elapsed();
            other.run(text).await;
            longest.set(longest.get().max(world.elapsed() - began));
            world.sleep(Duration::from_millis(10)).await;
        }
    }));
    let own = async {
        let outcome = act(&mut guest).await;
        world.sleep(Duration::from_secs(1)).await;
        outcome
    };
    let Either::Left((outcome, _)) = select(pin!(own), pin!(others)).await else { unreachable!() };
    (outcome, longest.get())
}

/// It reads the clock, so that every run has to sleep.
const SLOW_ROUTINE: &str = "CREATE PROCEDURE slow(seconds float) LANGUAGE plpgsql SECURITY DEFINER
    AS 'BEGIN CALL pay(); PERFORM clock_timestamp(); PERFORM pg_sleep(seconds); END'";

#[test]
fn a_slow_routine_of_a_role_commits_beside_payments() {
    simulate(0..1, |world| async move {
        let (outcome, _) = beside(&world, SLOW_ROUTINE, "CALL slow(4)", &["CALL pay()"]).await;
        assert_eq!(outcome.err(), None);
    });
}

/// The fast path declines the slow call, which is then excused as if it had never been there.
#[test]
fn a_routine_that_was_quick_on_the_fast_path_may_be_slow_later() {
    simulate(0..2, |world| async move {
        let setup = SLOW_ROUTINE
            .replace("PERFORM clock", "IF seconds = 0 THEN RETURN; END IF; PERFORM clock");
        let act = async |guest: &mut Connection| {
            guest.run("SELECT 1").await;
            guest.pipeline("CALL slow(0)", 10).await;
            guest.call("CALL slow(4)").await
        };
        let (outcome, longest) = act_beside(&world, &setup, act, &["CALL pay()"]).await;
        assert_eq!(outcome.err(), None);
        assert!(longest > Duration::from_secs(3), "it needed no excuse: {longest:?}");
    });
}

#[test]
fn a_routine_excuses_neither_a_loop_of_its_calls_nor_what_follows_it() {
    for statement in [
        "DO 'BEGIN FOR i IN 1..12 LOOP CALL slow(0.5); END LOOP; END'",
        "CALL slow(0); SELECT pg_sleep(6)",
    ] {
        simulate(0..1, move |world| async move {
            let (outcome, longest) = beside(&world, SLOW_ROUTINE, statement, &["CALL pay()"]).await;
            assert_eq!(outcome.err().as_deref(), Some("25P03"), "{statement}");
            assert!(longest < Duration::from_secs(4), "{longest:?}");
        });
    }
}

#[test]
fn a_slow_summary_by_a_role_that_may_only_insert_commits_beside_its_readers() {
    simulate(0..1, |world| async move {
        let setup = "CREATE TABLE summary (n int); GRANT INSERT ON summary TO guest";
        let statement = format!(
            "DO $$ BEGIN INSERT INTO summary SELECT sum(n) FROM accounts; {LONG_READ}
             PERFORM clock_timestamp(); PERFORM pg_sleep(4); END $$"
        );
        let others = ["CALL pay()", "SELECT count(*) FROM summary"];
        assert_eq!(beside(&world, setup, &statement, &others).await.0.err(), None);
    });
}

/// Neither another instance nor holds that are just short enough spare it the rest.
#[test]
fn a_role_rests_after_its_holds_on_all_instances() {
    let insert = "INSERT INTO accounts SELECT 1e9 * random() + 2, n FROM accounts WHERE id = 1;";
    for write in ["CALL pay();", insert] {
        simulate(0..1, move |world| async move {
            let cluster = start(&world).await;
            let mut payer = ledger(&cluster).await;
            if write == insert {
                payer.run("GRANT INSERT ON accounts TO guest").await;
            }
            let engines = [cluster.next_life(1).await.layers, cluster.next_life(2).await.layers];
            let nap = SLEEP_UNDER_TABLE_LOCKS.replace("1000", "1.2");
            let attack =
                format!("{write} {LONG_READ} PERFORM clock_timestamp(), pg_sleep(0.2); {nap}");
            let (_, count) = pay_beside_through(&world, payer, &engines, &attack).await;

            assert!(count > 1000, "{count} payments");
        });
    }
}

/// It is too small to be a bulk transaction. Looking at the locks takes time as computing would, and keeps the turn.
#[test]
fn a_role_cannot_keep_writers_out_by_one_turn_after_another() {
    simulate(0..1, |world| async move {
        let cluster = start(&world).await;
        let payer = ledger(&cluster).await;
        let engines = vec![cluster.next_life(1).await.layers; 3];
        let attack = "CALL pay(); FOR i IN 1..300 LOOP
            PERFORM FROM wide WHERE id = i; PERFORM count(*) FROM pg_locks; END LOOP;";
        let (_, count) = pay_beside_through(&world, payer, &engines, attack).await;
        assert!(count > 1000, "{count} payments");
    });
}

/// Only an earlier run has asked for the table lock on `accounts`. The last one counts its rows as they stand, and lets
/// go of it to wait for `wide`.
#[test]
fn a_count_that_rests_on_a_hold_is_checked_once_that_has_been_given_up() {
    simulate(0..1, |world| async move {
        let cluster = start(&world).await;
        let (mut payer, mut locker) = (ledger(&cluster).await, connect(&cluster, 1).await);
        let schema = "CREATE TABLE summary (n int); GRANT ALL ON summary, accounts TO guest;
            CREATE PROCEDURE freeze_accounts() LANGUAGE plpgsql SECURITY DEFINER
                AS 'BEGIN LOCK accounts IN EXCLUSIVE MODE; END'";
        payer.run(schema).await;
        locker.run("BEGIN; LOCK wide IN EXCLUSIVE MODE").await;
        let mut guest = Connection::new(cluster.next_life(2).await.layers, "guest", false);
        let summarize = "DO $$ BEGIN
            PERFORM FROM pg_locks WHERE pid = pg_backend_pid() AND mode = 'ExclusiveLock';
            IF NOT FOUND AND clock_timestamp() < now() + '1 s' THEN CALL freeze_accounts(); END IF;
            CALL remark(); PERFORM FROM wide WHERE id = 1;
            PERFORM FROM accounts WHERE id = 1 FOR SHARE;
            INSERT INTO summary SELECT count(*) FROM accounts; END $$";
        let other = async {
            world.sleep(Duration::from_secs(2)).await;
            payer.run("INSERT INTO accounts SELECT 2, count(*) FROM summary").await;
            locker.run("COMMIT").await;
        };
        join(guest.run(summarize), other).await;
        let seen = "SELECT accounts.n, summary.n FROM accounts, summary WHERE id = 2";
        assert_eq!(payer.run(seen).await, "0|2", "each has missed the other");
    });
}
