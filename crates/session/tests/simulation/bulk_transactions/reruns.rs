//! No transaction is run again without end, nor beyond its client's limits.

use std::time::Duration;

use conclave_session::Settings;
use conclave_simulator::{World, simulate};

use super::{fill, start, start_with};
use crate::connection::Outcome;
use crate::{connect, small_settings};

const SCHEMA: &str =
    "CREATE TABLE busy (id int PRIMARY KEY, n int); INSERT INTO busy VALUES (1, 0);
    CREATE VIEW latest AS SELECT 1 n";
const PAY: &str = "UPDATE busy SET n = n + 1 WHERE id = 1";

/// Runs `own` while another client repeats `rival`. Returns its outcome, and how long it took.
async fn beside(world: &World, rival: &str, own: &str) -> (Outcome, Duration) {
    let cluster = start(world).await;
    let (mut a, mut b) = (connect(&cluster, 1).await, connect(&cluster, 2).await);
    a.run(SCHEMA).await;
    let rival = async {
        loop {
            a.run(rival).await;
            world.sleep(Duration::from_millis(50)).await;
        }
    };
    let (began, own) = (world.elapsed(), world.within(Duration::from_secs(30), b.query(own)));
    let outcome = tokio::select! { biased; outcome = own => outcome, () = rival => unreachable!() };
    (outcome, world.elapsed() - began)
}

/// Each of these has the reads so far confirmed, which is no sign that the transaction will get through.
#[test]
fn a_slow_transaction_commits_whatever_it_does_on_the_way() {
    for first in [
        "SELECT pg_advisory_lock(1); SELECT pg_advisory_unlock(1);".to_owned(),
        "SELECT pg_cancel_backend(-1);".to_owned(),
        "CREATE TABLE new (id int, pad text);".to_owned() + &fill("new", "g, 'x'", 1, 1000),
    ] {
        simulate(0..1, move |world| {
            let own = format!("{first} {PAY}; SELECT pg_sleep(0.5)");
            async move { assert_eq!(beside(&world, PAY, &own).await.0.err(), None) }
        });
    }
}

#[test]
fn all_runs_of_a_statement_share_its_timeout() {
    for work in [
        "INSERT INTO busy SELECT 2, n FROM busy WHERE id = 1",
        "LOCK latest_rows; SELECT count(*) FROM busy",
    ] {
        simulate(0..1, move |world| async move {
            let own = format!(
                "CREATE TABLE latest_rows (); CREATE OR REPLACE VIEW latest AS SELECT 2 n;
                SET statement_timeout = 1500; {work}; SELECT pg_sleep(1)"
            );
            let (outcome, took) = beside(&world, PAY, &own).await;
            assert_eq!(outcome.err().as_deref(), Some("57014"), "{work}");
            assert!(took < Duration::from_secs(2), "it was answered after {took:?}");
        });
    }
}

/// Neither an earlier statement nor an earlier request uses it up.
#[test]
fn each_statement_has_a_timeout_of_its_own() {
    simulate(0..1, |world| async move {
        let cluster = start(&world).await;
        let mut a = connect(&cluster, 1).await;
        a.run(&format!("{SCHEMA}; SET statement_timeout = 1500")).await;
        for text in ["BEGIN", "SELECT pg_sleep(1); SELECT pg_sleep(1)", "SELECT pg_sleep(1)"] {
            a.run(text).await;
            world.sleep(Duration::from_secs(2)).await;
        }
        a.run("LOCK busy; SELECT pg_sleep(1); COMMIT").await;
    });
}

/// Each of its runs waits for a table that another has locked anew, which counts as no conflict.
#[test]
fn a_transaction_that_always_meets_another_hold_gives_up_in_the_end() {
    simulate(0..1, |world| async move {
        let cluster = start(&world).await;
        let (mut a, mut b) = (connect(&cluster, 1).await, connect(&cluster, 1).await);
        a.run("CREATE TABLE one (n int); CREATE TABLE two (n int)").await;
        let mut lockers = [(a, "BEGIN; LOCK one"), (connect(&cluster, 1).await, "BEGIN; LOCK two")];
        lockers[1].0.run(lockers[1].1).await;
        let take_turns = async {
            loop {
                lockers[0].0.run(lockers[0].1).await;
                lockers[1].0.run("COMMIT").await;
                world.sleep(Duration::from_millis(10)).await;
                lockers.reverse();
            }
        };
        let insert = b.refusal("INSERT INTO one VALUES (1); INSERT INTO two VALUES (1)");
        let insert = world.within(Duration::from_secs(120), insert);
        tokio::select! { biased; state = insert => assert_eq!(state, "40001"), () = take_turns => {} }
    });
}

/// The `LOCK` is rolled back by the very request that makes the transaction too large to run again.
#[test]
fn a_transaction_that_gives_up_a_lock_keeps_what_it_needs_to_run_again() {
    simulate(0..1, |world| async move {
        let settings = Settings { replay_bytes: 96 << 10, ..small_settings() };
        let cluster = start_with(&world, settings, conclave_transaction::Settings::small()).await;
        let mut a = connect(&cluster, 1).await;
        a.run(&format!("{SCHEMA}; CREATE TABLE notes (s text)")).await;
        a.run("BEGIN; SAVEPOINT s; LOCK busy").await;
        a.run(&format!("ROLLBACK TO s; INSERT INTO notes VALUES ('{:40000}')", "")).await;
        a.run("SELECT FROM busy").await;
        assert_eq!(a.run("COMMIT; SELECT count(*) FROM notes").await, "1");
    });
}

/// With nobody else connected, each of these ends the run and has the sleep repeated.
#[test]
fn a_rerun_that_a_statement_asks_for_costs_earlier_ones_nothing() {
    for last in [
        "LOCK busy".to_owned(),
        "LOCK busy; LOCK big".to_owned(),
        "CREATE INDEX ON big (pad, id)".to_owned(),
        "SELECT setval('ids', 1000); SELECT nextval('ids')".to_owned(),
        "UPDATE big SET pad = 'y'".to_owned(),
        fill("big", "g, 'x'", 3001, 6000),
    ] {
        simulate(0..1, move |world| {
            let own = format!("BEGIN; SELECT pg_sleep(2); {last}");
            async move {
                let cluster = start(&world).await;
                let mut a = connect(&cluster, 1).await;
                a.run(SCHEMA).await;
                a.run("CREATE SEQUENCE ids; CREATE TABLE big (id int PRIMARY KEY, pad text)").await;
                a.run(&fill("big", "g, 'x'", 1, 3000)).await;
                a.run("SET statement_timeout = 3000").await;
                assert_eq!(a.query(&own).await.err(), None, "{own}");
                assert_eq!(a.query("COMMIT").await.err(), None, "{own}");
            }
        });
    }
}

/// Each `LOCK` costs a run, but those are not lost.
#[test]
fn a_request_locks_over_a_thousand_tables_one_by_one() {
    simulate(0..1, |world| async move {
        let settings = conclave_transaction::Settings::default();
        let cluster = start_with(&world, Settings::default(), settings).await;
        let mut a = connect(&cluster, 1).await;
        let for_each = |command: &str| {
            format!(
                "DO $$ BEGIN FOR i IN 1..1100 LOOP EXECUTE format('{command}', i); END LOOP; END $$"
            )
        };
        assert!(a.query(&for_each("CREATE TABLE t%s ()")).await.is_ok());
        assert_eq!(a.query(&for_each("LOCK t%s")).await.err(), None);
    });
}

/// A long query has the message run again on a snapshot, and a write after it has it leave that.
#[test]
fn a_move_to_a_snapshot_or_off_it_costs_earlier_statements_nothing() {
    for text in [
        "SELECT pg_sleep(2); SELECT count(*) FROM big",
        "SELECT pg_sleep(2); SELECT * FROM big",
        "SELECT count(*) FROM big; SELECT pg_sleep(2); INSERT INTO big VALUES (0, '')",
        "SELECT count(*) FROM big; SELECT pg_sleep(2); SELECT pg_advisory_xact_lock(1)",
    ] {
        simulate(0..1, move |world| async move {
            let cluster = start(&world).await;
            let mut a = connect(&cluster, 1).await;
            a.run("CREATE TABLE big (id int PRIMARY KEY, pad text)").await;
            a.run(&fill("big", "g, repeat('x', 200)", 1, 3000)).await;
            a.run("SET statement_timeout = 3000").await;
            assert_eq!(a.query(text).await.err(), None, "{text}");
        });
    }
}

async fn answers_and_then_commits(world: conclave_simulator::World, shown: &str, later: &str) {
    let settings = Settings { parallel_rows: 100, ..crate::small_settings() };
    let cluster = start_with(&world, settings, conclave_transaction::Settings::default()).await;
    let mut a = connect(&cluster, 1).await;
    a.run("CREATE TABLE big (id int PRIMARY KEY, pad text); CREATE TABLE log (n int)").await;
    a.run(&fill("big", "g, repeat('x', 200)", 1, 3000)).await;
    for text in ["BEGIN", shown, later, "COMMIT"] {
        assert_eq!(a.query(text).await.err(), None, "{shown}; {later}");
    }
}

/// By cost its groups are merged from those of several workers.
#[test]
fn a_lone_client_may_write_after_a_long_query_without_an_order() {
    for query in ["SELECT id % 7, count(*) FROM big GROUP BY 1", "SELECT DISTINCT id % 99 FROM big"]
    {
        simulate(0..1, move |world| {
            answers_and_then_commits(world, query, "INSERT INTO log VALUES (1)")
        });
    }
}

#[test]
fn a_lone_client_may_lock_after_it_was_shown_sessions_locks_or_timings() {
    for shown in [
        "SELECT * FROM pg_stat_activity",
        "SELECT pg_advisory_xact_lock(1); SELECT * FROM pg_locks",
        "EXPLAIN ANALYZE SELECT pg_sleep(0.01), * FROM log; EXPLAIN ANALYZE SELECT pg_sleep(0.01)",
    ] {
        simulate(0..1, move |world| answers_and_then_commits(world, shown, "LOCK log"));
    }
}

#[test]
fn a_lone_client_may_lock_after_a_million_random_numbers() {
    const SUM: &str = "SELECT sum(random()) FROM generate_series(1, 1000000)";
    simulate(0..1, |world| answers_and_then_commits(world, SUM, "LOCK log"));
}

/// Each loser used to leave a gap eight times as wide as the winner's, until a few thousand took all identifiers.
#[test]
fn rival_bulk_transactions_do_not_use_up_the_identifiers() {
    simulate(0..2, |world| async move {
        let cluster = start(&world).await;
        let migrate = async |node: u16| {
            let (mut own, table) = (connect(&cluster, node).await, format!("t{node}"));
            own.run(&format!("CREATE TABLE {table} (id int); {}", fill(&table, "g", 1, 200))).await;
            for _ in 0..25 {
                own.run(&format!("ALTER TABLE {table} DROP IF EXISTS n, ADD n serial")).await;
            }
            own.run("SELECT max(oid::bigint) FROM pg_class").await.parse::<u32>().unwrap()
        };
        let (one, other) = futures::future::join(migrate(1), migrate(2)).await;
        assert!(one.max(other) < 1 << 20, "the identifiers have come to {one} and {other}");
    })
    .assert_reached(&["sql: reserved identifiers", "sql: a transaction became a draft"]);
}

/// On a snapshot, each look-up that no window answers asks every member.
#[test]
fn a_move_is_as_quick_without_a_key_and_a_slow_one_keeps_to_its_timeout() {
    simulate(0..1, |world| async move {
        let cluster = start_with(&world, Settings::default(), Default::default()).await;
        let mut a = connect(&cluster, 1).await;
        world.configure(|settings| settings.buggify = false);
        let mut spans = Vec::new();
        for key in ["PRIMARY KEY", ""] {
            a.run(&format!(
                "DROP TABLE IF EXISTS old, new, spare; CREATE TABLE old (id int {key});
                CREATE TABLE new (id int PRIMARY KEY); CREATE TABLE spare (); {}",
                fill("old", "g", 1, 500)
            ))
            .await;
            let began = world.elapsed();
            a.run("LOCK spare; WITH gone AS (DELETE FROM old WHERE id > 0 RETURNING id) INSERT INTO new TABLE gone").await;
            spans.push(world.elapsed() - began);
        }
        let slow = "DO 'BEGIN FOR i IN 1..300 LOOP PERFORM FROM new WHERE id = i; END LOOP; END'";
        // As if the keys lay far apart in a large table.
        world.plant(conclave_runtime::Bug("ReadsFetchNoWindows"));
        a.run("BEGIN; LOCK spare").await;
        let began = world.elapsed();
        a.run(slow).await;
        let limit = (world.elapsed() - began).as_millis() / 4;
        let outcome = a.query(&format!("SET statement_timeout = {limit}; {slow}")).await;
        assert!(
            spans[1] < 3 * spans[0] && outcome == Err("57014".into()),
            "{spans:?}, {limit} ms: {outcome:?}"
        );
    });
}
