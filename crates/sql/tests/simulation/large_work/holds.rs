//! A role keeps writers out of a table only if it may write that itself.

use std::future::pending;
use std::pin::pin;
use std::time::Duration;

use conclave_simulator::{World, simulate};
use conclave_sql::CopyInput;
use futures::future::{join, select};

use super::{fill, start};
use crate::connection::Connection;
use crate::{Cluster, Engine, connect};

/// Reading all of `wide` makes a writer a draft.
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
const SLEEP_UNDER_HOLDS: &str = "PERFORM pg_sleep(1000) FROM pg_locks
    WHERE pid = pg_backend_pid() AND locktype = 'relation';";

/// Returns the longest wait of a payment, and how many were made, while `attack` is sent again and again.
async fn pay_beside(world: &World, attack: &str) -> (Duration, usize) {
    let cluster = start(world).await;
    let mut payer = ledger(&cluster).await;
    let engine = cluster.next_life(2).await.layers;
    let attack = async {
        loop {
            let mut guest = Connection::new(engine.clone(), "guest", false);
            _ = guest.query(&format!("DO $$ BEGIN {attack} END $$")).await;
        }
    };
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
        let attack = format!("CALL pay(); {LONG_READ} PERFORM pg_sleep(0.5); {SLEEP_UNDER_HOLDS}");
        let (longest, count) = pay_beside(&world, &attack).await;
        assert!(longest < Duration::from_secs(5) && count > 300, "{longest:?}, {count} payments");
    });
}

#[test]
fn a_role_never_runs_while_it_holds_a_table_that_it_only_reads() {
    for change in ["ALTER ROLE guest PASSWORD NULL;", "CALL remark();"] {
        simulate(0..2, move |world| async move {
            let read = "PERFORM FROM accounts WHERE id = 1;";
            let attack = format!("{change} {LONG_READ} {SLEEP_UNDER_HOLDS} {read}");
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
                let text =
                    format!("DO $$ BEGIN {change} {LONG_READ} {SLEEP_UNDER_HOLDS} {read} END $$");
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
             {LONG_READ} PERFORM pg_sleep(0.5); {SLEEP_UNDER_HOLDS} END $$"
        );
        let mut longest = Duration::ZERO;
        let pay = async {
            while longest < Duration::from_secs(10) {
                let began = world.elapsed();
                world.within(Duration::from_secs(40), payer.run("CALL pay()")).await;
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
#[should_panic(expected = "a payment waited")]
fn known_issue_a_role_that_may_only_insert_can_sleep_on_a_table() {
    simulate(0..1, |world| async move {
        let cluster = start(&world).await;
        let mut payer = ledger(&cluster).await;
        payer.run("GRANT INSERT ON accounts TO guest").await;
        let mut guest = Connection::new(cluster.next_life(2).await.layers, "guest", false);
        let attack = format!(
            "DO $$ BEGIN INSERT INTO accounts SELECT 2, n FROM accounts; {LONG_READ}
             PERFORM pg_sleep(0.5); {SLEEP_UNDER_HOLDS} END $$"
        );
        let pay = async {
            payer.run("SET lock_timeout = '10s'").await;
            loop {
                assert!(payer.query("CALL pay()").await.is_ok(), "a payment waited for 10 s");
                world.sleep(Duration::from_millis(10)).await;
            }
        };
        select(pin!(guest.query(&attack)), pin!(pay)).await;
    });
}

#[test]
#[should_panic(expected = "57P01")]
fn known_issue_a_slow_routine_of_a_role_cannot_commit_beside_payments() {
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
