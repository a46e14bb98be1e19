//! Every wait for a lock ends, and in its turn.

use std::time::Duration;

use conclave_runtime::Bug;
use conclave_session::{Disconnected, Request};
use conclave_simulator::{World, catch_bug_by, simulate};
use futures::future::{join, join_all, join3};

use crate::connection::{Connection, Outcome};
use crate::{connect, pair, start};

const TABLES: &str = "CREATE TABLE t (id int PRIMARY KEY); CREATE TABLE u (id int PRIMARY KEY);
    CREATE TABLE rows (id int PRIMARY KEY); INSERT INTO rows VALUES (1)";

/// It leaves no lock, but a replay of it waits for whoever holds the table.
const UNDONE_INSERT: &str =
    "DO 'BEGIN INSERT INTO t VALUES (1); PERFORM 1 / 0; EXCEPTION WHEN division_by_zero THEN END'";

async fn later(world: &World, millis: u64, client: &mut Connection, text: &str) -> Outcome {
    world.sleep(Duration::from_millis(millis)).await;
    client.query(text).await
}

#[test]
fn a_deadlock_of_any_locks_ends_one_transaction_within_two_seconds() {
    const ADVISORY: [&str; 2] = ["SELECT pg_advisory_xact_lock(1)"; 2];
    const SHARED: [&str; 2] =
        ["SELECT pg_advisory_xact_lock_shared(2)", "SELECT pg_advisory_xact_lock(2)"];
    const TABLE: [&str; 2] = ["LOCK t", "INSERT INTO t VALUES (1)"];
    const OTHER: [&str; 2] = ["LOCK u"; 2];
    const ROW: [&str; 2] = ["SELECT FROM rows WHERE id = 1 FOR UPDATE"; 2];
    let cycles = [
        (ADVISORY, SHARED),
        (SHARED, SHARED),
        (TABLE, ADVISORY),
        (TABLE, OTHER),
        (ROW, ADVISORY),
        (TABLE, ROW),
    ];
    for ([first, wants_first], [second, wants_second]) in cycles {
        simulate(0..1, move |world| async move {
            let (_cluster, mut a, mut b) = pair(&world).await;
            a.run(TABLES).await;
            a.run(&format!("SET lock_timeout = 2000; BEGIN; {first}")).await;
            b.run(&format!("SET lock_timeout = 2000; BEGIN; {second}")).await;
            let outcomes = join(a.query(wants_second), b.query(wants_first)).await;
            let errors =
                Vec::from_iter(<[_; 2]>::from(outcomes).into_iter().filter_map(Result::err));
            assert_eq!(errors, ["40P01"], "{first}, {second}");
        });
    }
}

/// A session's lock hides the cycle from the masters, as would a second master. The whole transaction waits for a row, and so has the lowest rank.
async fn meet_in_a_cycle_that_only_a_survey_finds(world: World) {
    let (cluster, mut a, mut b) = pair(&world).await;
    let mut whole = connect(&cluster, 1 + world.seed() as u16 % 2).await;
    a.run(TABLES).await;
    a.run("BEGIN; SELECT FROM rows WHERE id = 1 FOR UPDATE").await;
    b.run("SELECT pg_advisory_lock(1)").await;
    b.run("BEGIN; LOCK u").await;
    let of_whole = "DO 'BEGIN PERFORM pg_advisory_xact_lock(2); PERFORM pg_sleep(0.05);
        PERFORM FROM rows WHERE id = 1 FOR UPDATE; END'";
    let of_b = async {
        let outcome = later(&world, 200, &mut b, "SELECT pg_advisory_xact_lock(2)").await;
        b.run("ROLLBACK").await;
        b.run("SELECT pg_advisory_unlock(1)").await;
        outcome
    };
    let of_a = later(&world, 200, &mut a, "SELECT pg_advisory_xact_lock(1); COMMIT");
    let outcomes = join3(whole.query(of_whole), of_a, of_b);
    let errors = Vec::from_iter(<[_; 3]>::from(outcomes.await).into_iter().filter_map(Result::err));
    assert!(errors.is_empty(), "somebody has failed with {errors:?}");
}

#[test]
fn one_who_can_let_go_unseen_gives_way_also_in_a_cycle_that_no_master_sees() {
    let test = meet_in_a_cycle_that_only_a_survey_finds;
    simulate(0..8, test).assert_reached(&["sql: gave way in a cycle that no master saw"]);
    catch_bug_by(Bug("SurveysIgnoreWhoCanGiveWay"), &["40P01"], 0..4, test);
}

/// The whole transaction is in such a cycle, in which a session keeps beginning a new wait. It may be in a lasting one too.
async fn meet_in_a_changing_cycle(world: World, has_lasting_one: bool) {
    let (cluster, _, _) = pair(&world).await;
    let mut restless = connect(&cluster, 1).await;
    let mut b = connect(&cluster, 1).await;
    let mut a = connect(&cluster, 1).await;
    let mut whole = connect(&cluster, 1 + world.seed() as u16 % 2).await;
    a.run(TABLES).await;
    restless.run("SET lock_timeout = 250").await;
    restless.run("BEGIN; SELECT FROM rows WHERE id = 1 FOR SHARE; SAVEPOINT s").await;
    a.run(if has_lasting_one { "BEGIN; SELECT FROM rows WHERE id = 1 FOR SHARE" } else { "BEGIN" })
        .await;
    b.run("SELECT pg_advisory_lock(1)").await;
    b.run("BEGIN; LOCK u").await;
    let of_whole = "DO 'BEGIN PERFORM pg_advisory_xact_lock(2); PERFORM pg_sleep(0.05);
        PERFORM FROM rows WHERE id = 1 FOR UPDATE; END'";
    let of_b = async {
        let outcome = later(&world, 200, &mut b, "SELECT pg_advisory_xact_lock(2)").await;
        b.run("ROLLBACK").await;
        b.run("SELECT pg_advisory_unlock(1)").await;
        outcome
    };
    let of_restless = async {
        let mut waits = 0;
        while restless.query("SELECT pg_advisory_xact_lock_shared(1)").await.is_err() {
            waits += 1;
            assert!(waits < 8, "nobody has given way within two seconds");
            restless.run("ROLLBACK TO s").await;
        }
        restless.run("COMMIT").await;
    };
    let of_a = later(&world, 200, &mut a, "SELECT pg_advisory_xact_lock_shared(1); COMMIT");
    let (outcomes, ()) = join(join3(whole.query(of_whole), of_a, of_b), of_restless).await;
    let errors = Vec::from_iter(<[_; 3]>::from(outcomes).into_iter().filter_map(Result::err));
    assert!(errors.is_empty(), "somebody has failed with {errors:?}");
}

#[test]
fn it_gives_way_also_if_each_survey_shows_another_cycle() {
    let probes = ["sql: gave way in a cycle that no master saw"];
    simulate(0..8, |world| meet_in_a_changing_cycle(world, true)).assert_reached(&probes);
    let test = |world| meet_in_a_changing_cycle(world, false);
    simulate(0..8, test).assert_reached(&probes);
    catch_bug_by(
        Bug("GivesWayOnlyInTheSameCycle"),
        &["40P01", "nobody has given way"],
        0..16,
        test,
    );
}

/// The victim is in two cycles that no master sees. In the first a session keeps beginning a new wait.
async fn meet_in_a_deadlock_beside_a_restless_waiter(world: World) {
    let (cluster, _, _) = pair(&world).await;
    let mut restless = connect(&cluster, 1).await;
    let mut a = connect(&cluster, 1).await;
    let mut victim = connect(&cluster, 1 + world.seed() as u16 % 2).await;
    let patience = [250, 700][world.seed() as usize / 2 % 2];
    restless.run(&format!("SET lock_timeout = {patience}")).await;
    restless.run("SELECT pg_advisory_lock_shared(1)").await;
    a.run("SELECT pg_advisory_lock_shared(1)").await;
    victim.run("SELECT pg_advisory_lock(2)").await;
    let wait = async |client: &mut Connection, text| {
        let outcome = later(&world, 100, client, text).await;
        client.run("SELECT pg_advisory_unlock_all()").await;
        outcome.err()
    };
    let of_restless = async {
        let mut waited = 0;
        while restless.query("SELECT pg_advisory_xact_lock_shared(2)").await.is_err() {
            waited += patience;
            assert!(waited < 3000, "nobody has got 40P01 within three seconds");
        }
        restless.run("SELECT pg_advisory_unlock_all()").await;
    };
    let of_a = wait(&mut a, "SELECT pg_advisory_xact_lock_shared(2)");
    let of_victim = wait(&mut victim, "SELECT pg_advisory_xact_lock(1)");
    let (of_a, of_victim, ()) = join3(of_a, of_victim, of_restless).await;
    assert_eq!(Vec::from_iter(of_a.into_iter().chain(of_victim)), ["40P01"]);
}

#[test]
fn a_deadlock_is_found_although_another_session_keeps_beginning_to_wait() {
    simulate(0..8, meet_in_a_deadlock_beside_a_restless_waiter);
}

#[test]
fn a_long_wait_without_a_cycle_is_no_deadlock() {
    simulate(0..1, |world| async move {
        let cluster = start(&world, 2).await;
        let mut a = connect(&cluster, 1).await;
        a.run(&String::from_iter((0..7).map(|it| format!("CREATE TABLE t{it} (n int);")))).await;
        a.run("BEGIN; LOCK t0").await;
        let wait = async |it: u16| {
            let mut client = connect(&cluster, 1 + it % 2).await;
            client.run(&format!("BEGIN; LOCK t{it}")).await;
            client.run("INSERT INTO t0 VALUES (1); ROLLBACK").await;
        };
        join(join_all((1..7).map(wait)), later(&world, 35_000, &mut a, "COMMIT")).await.1.unwrap();
    });
}

#[test]
fn waiters_are_served_in_order() {
    for lock in ["SELECT pg_advisory_xact_lock(1)", "LOCK t"] {
        simulate(0..1, move |world| async move {
            let cluster = start(&world, 2).await;
            let mut a = connect(&cluster, 1).await;
            a.run(&format!("{TABLES}; CREATE TABLE served (turn int, client int)")).await;
            a.run(&format!("BEGIN; {lock}")).await;
            let wait = async |it: u16| {
                let mut client = connect(&cluster, 1 + it % 2).await;
                let text = format!(
                    "BEGIN; {lock}; INSERT INTO served SELECT count(*), {it} FROM served; COMMIT"
                );
                later(&world, 330 * u64::from(it), &mut client, &text).await.unwrap();
            };
            join(join_all((0..6).map(wait)), later(&world, 3000, &mut a, "COMMIT"))
                .await
                .1
                .unwrap();
            assert_eq!(a.run("SELECT client FROM served ORDER BY turn").await, "0 1 2 3 4 5");
        });
    }
}

#[test]
fn a_shared_lock_waits_behind_an_exclusive_one_unless_that_would_be_a_deadlock() {
    simulate(0..1, |world| async move {
        let (cluster, mut a, mut b) = pair(&world).await;
        let mut c = connect(&cluster, 2).await;
        a.run("BEGIN; SELECT pg_advisory_xact_lock_shared(1)").await;
        c.run("BEGIN; SELECT pg_advisory_xact_lock(2)").await;
        let latecomer = async {
            let tried = later(&world, 100, &mut c, "SELECT pg_try_advisory_xact_lock_shared(1)");
            assert_eq!(tried.await.unwrap(), ["f"]);
            c.run("SELECT pg_advisory_xact_lock_shared(1); COMMIT").await;
        };
        let holder = a.run("SELECT pg_advisory_xact_lock(2); COMMIT");
        join3(b.run("SELECT pg_advisory_xact_lock(1)"), latecomer, holder).await;
    });
}

#[test]
fn a_wait_ends_when_its_client_has_gone() {
    for lock in ["SELECT pg_advisory_xact_lock(1)", "LOCK t"] {
        simulate(0..1, move |world| async move {
            let (_cluster, mut a, mut b) = pair(&world).await;
            a.run(TABLES).await;
            a.run(&format!("BEGIN; {lock}")).await;
            b.run("SET lock_timeout = 2000").await;
            b.inbox.has_gone = true;
            let mut requests = vec![Request::Query(format!("BEGIN; {lock}").into())];
            let outcome = b.session.run(b.engine.as_ref(), &mut requests, &mut b.inbox).await;
            assert!(matches!(outcome, Err(Disconnected)));
        });
    }
}

#[test]
fn a_savepoint_that_is_rolled_back_or_fails_gives_up_its_locks() {
    const ADVISORY: &str = "SELECT pg_advisory_xact_lock(1)";
    for (lock, wait) in [(ADVISORY, ADVISORY), ("LOCK t", "INSERT INTO t VALUES (1)")] {
        for end in ["ROLLBACK TO s", "SELECT 1 / 0"] {
            simulate(0..1, move |world| async move {
                let (_cluster, mut a, mut b) = pair(&world).await;
                a.run(TABLES).await;
                a.run(&format!("BEGIN; LOCK u; SAVEPOINT s; {lock}")).await;
                _ = a.query(end).await;
                b.run("SET lock_timeout = 1000").await;
                b.run(wait).await;
                a.run("ROLLBACK TO s; INSERT INTO u VALUES (1)").await;
                assert_eq!(b.refusal("INSERT INTO u VALUES (2)").await, "55P03");
                b.run("DELETE FROM t WHERE id = 2").await;
                let seen = a.run("SELECT count(*) FROM t; COMMIT").await;
                assert_eq!(b.run("SELECT count(*) FROM t").await, seen);
            });
        }
    }
}

#[test]
fn a_replay_is_not_held_to_the_timeouts_of_its_statements() {
    simulate(0..1, |world| async move {
        let (_cluster, mut a, mut b) = pair(&world).await;
        a.run(TABLES).await;
        a.run("BEGIN; SET LOCAL statement_timeout = 300; SET LOCAL lock_timeout = 300").await;
        a.run(UNDONE_INSERT).await;
        a.run("INSERT INTO rows VALUES (2)").await;
        a.run("SET LOCAL statement_timeout = 0; SET LOCAL lock_timeout = 0").await;
        b.run("BEGIN; LOCK t IN EXCLUSIVE MODE").await;
        let began = world.elapsed();
        let commit = async {
            a.run("COMMIT").await;
            assert!(world.elapsed() - began >= Duration::from_secs(1), "its replay has not waited");
        };
        join(commit, later(&world, 1000, &mut b, "COMMIT")).await.1.unwrap();
    });
}

#[test]
fn a_savepoint_survives_a_cancel_that_meets_a_replay() {
    simulate(0..1, |world| async move {
        let (_cluster, mut a, mut b) = pair(&world).await;
        a.run(TABLES).await;
        a.run(&format!("BEGIN; {UNDONE_INSERT}; INSERT INTO rows VALUES (2); SAVEPOINT s")).await;
        b.run("BEGIN; LOCK t IN EXCLUSIVE MODE").await;
        let canceller = a.session.canceller().clone();
        let cancel = async {
            world.sleep(Duration::from_millis(500)).await;
            canceller.cancel();
            later(&world, 500, &mut b, "COMMIT").await.unwrap();
        };
        assert_eq!(join(a.refusal("INSERT INTO u VALUES (1)"), cancel).await.0, "57014");
        a.run("ROLLBACK TO s; COMMIT").await;
        assert_eq!(a.run("SELECT (SELECT count(*) FROM rows), count(*) FROM u").await, "2|0");
    });
}

#[test]
fn a_transaction_that_has_made_a_table_gives_up_a_lock_that_it_rolls_back() {
    simulate(0..1, |world| async move {
        let (_cluster, mut a, mut b) = pair(&world).await;
        a.run(TABLES).await;
        a.run("BEGIN; CREATE TABLE new (); SAVEPOINT s; LOCK t; ROLLBACK TO s").await;
        b.run("SET lock_timeout = 1000; INSERT INTO t VALUES (1)").await;
        a.supply((1..=5000).map(|it| it.to_string()), true);
        a.run("COPY u FROM STDIN").await;
        a.run("SAVEPOINT s; LOCK t, u; ROLLBACK TO s").await;
        b.run("INSERT INTO t VALUES (2)").await;
        a.run("COMMIT").await;
        assert_eq!(
            b.run("SELECT count(*) FROM t; SELECT count(*) FROM u; SELECT FROM new").await,
            "2 5000"
        );
    });
}

#[test]
fn the_commit_of_a_lock_fails_no_read_only_transaction() {
    simulate(0..1, |world| async move {
        let (cluster, mut a, mut b) = pair(&world).await;
        let mut c = connect(&cluster, 2).await;
        a.run(TABLES).await;
        let locker = async {
            loop {
                a.run("BEGIN; LOCK t; INSERT INTO t SELECT count(*) + (SELECT count(*) FROM u) FROM t; COMMIT")
                    .await;
            }
        };
        let reader = async {
            for _ in 0..300 {
                b.run("BEGIN READ ONLY; SELECT id FROM rows").await;
                c.run("UPDATE rows SET id = id + 1").await;
                b.run("SELECT FROM t LIMIT 0; COMMIT").await;
            }
        };
        tokio::select! { biased; () = locker => {}, () = reader => {} }
    });
}

#[test]
fn a_lock_that_overtakes_the_holder_of_a_row_is_no_deadlock() {
    simulate(0..1, |world| async move {
        let (_cluster, mut a, mut b) = pair(&world).await;
        const TAKE: &str = "SELECT FROM rows WHERE id = 1 FOR UPDATE";
        a.run(TABLES).await;
        a.run(&format!("BEGIN; {TAKE}")).await;
        let lock = async {
            b.run(&format!("BEGIN; LOCK rows; {TAKE}")).await;
            b.run("COMMIT").await
        };
        let change = later(&world, 1000, &mut a, "DELETE FROM rows; COMMIT");
        join(change, lock).await.0.unwrap();
    });
}

#[test]
fn a_lock_that_is_unlocked_before_a_wait_is_in_no_deadlock() {
    for other in ["SELECT pg_advisory_xact_lock(2)", "SELECT FROM rows WHERE id = 1 FOR UPDATE"] {
        simulate(0..6, move |world| async move {
            let (_cluster, mut a, mut b) = pair(&world).await;
            a.run(&format!("{TABLES}; SELECT pg_advisory_lock(1)")).await;
            b.run(&format!("BEGIN; {other}")).await;
            let unlock = format!("BEGIN; SELECT pg_advisory_unlock(1); {other}");
            let lock = b.run("SELECT pg_advisory_lock(1); COMMIT");
            join(lock, later(&world, 2000, &mut a, &unlock)).await.1.unwrap();
        });
    }
}

/// In PostgreSQL none of them would have a deadlock.
#[test]
fn clients_that_keep_to_one_order_of_rows_and_locks_meet_no_deadlock() {
    const TAKE: [&str; 2] = ["UPDATE counts SET n = n + 1 WHERE", "SELECT FROM counts WHERE"];
    simulate(0..4, |world| async move {
        let cluster = start(&world, 2).await;
        let mut a = connect(&cluster, 1).await;
        a.run("CREATE TABLE counts AS SELECT generate_series(1, 2) AS id, 0 AS n").await;
        a.run("ALTER TABLE counts ADD PRIMARY KEY (id)").await;
        let row = |id| match *world.choose(&TAKE) {
            take if take == TAKE[0] => format!("{take} id = {id}"),
            take => format!("{take} id = {id} FOR UPDATE"),
        };
        let work = async |node| {
            let mut client = connect(&cluster, node).await;
            for _ in 0..25 {
                let lock = |key| format!("SELECT pg_advisory_xact_lock({key})");
                let brief = "SELECT pg_advisory_lock(3), pg_advisory_unlock(3)".to_owned();
                let steps = [brief, row(1), lock(1), row(2), lock(2)];
                let mut text = "BEGIN".to_owned();
                for step in steps.iter().filter(|_| world.chance(0.7)) {
                    text += if world.chance(0.5) { ";" } else { "\n" };
                    text += step;
                }
                for message in text.lines().chain(["COMMIT"]) {
                    let state = client.query(message).await.err().unwrap_or_default();
                    assert_ne!(state, "40P01", "{text}");
                }
            }
        };
        join_all([1, 2, 1, 2].map(work)).await;
    });
}

/// As when the vote disks cannot be reached for a moment.
#[test]
fn the_locks_of_an_instance_that_stops_serving_and_is_not_evicted_are_released() {
    simulate(0..2, |world| async move {
        let cluster = start(&world, 2).await;
        let mut other = connect(&cluster, 2).await;
        for lock in ["SELECT pg_advisory_lock(1)", "BEGIN; SELECT pg_advisory_xact_lock(1)"] {
            let mut holder = connect(&cluster, 1).await;
            holder.run(lock).await;
            holder.session.release_engine();
            assert!(holder.query("SELECT 1").await.is_err());
            drop(holder);
            world.sleep(Duration::from_secs(1)).await;
            assert_eq!(other.run("SELECT pg_try_advisory_xact_lock(1)").await, "t", "{lock}");
        }
    });
}

const CREDIT: &str = "UPDATE credits SET n = n + 1 WHERE id = 1";

/// A client that has made so many `calls`, whose row is then with a paused instance.
async fn behind_a_paused_instance(
    world: &World,
    calls: usize,
) -> (crate::Cluster<conclave_session::Engine>, Connection) {
    let (cluster, mut client, mut other) = crate::pair(world).await;
    client
        .run("CREATE TABLE credits (id int PRIMARY KEY, n int); INSERT INTO credits VALUES (1, 0)")
        .await;
    for _ in 0..calls {
        client.call(CREDIT).await.unwrap();
    }
    other.run(CREDIT).await;
    cluster.node(2).pause();
    (cluster, client)
}

/// By the seed it runs in its session, or on a worker.
#[test]
fn a_call_that_waits_for_a_paused_instance_heeds_a_cancel_and_the_next_does_not() {
    simulate(0..2, async |world| {
        let calls = 5 * (world.seed() as usize % 2);
        let (_cluster, mut client) = behind_a_paused_instance(&world, calls).await;
        let (canceller, moment) = (client.session.canceller().clone(), Duration::from_millis(100));
        let cancel = async {
            world.sleep(moment).await;
            canceller.cancel();
        };
        let (answer, ()) = join(world.within(4 * moment, client.call(CREDIT)), cancel).await;
        assert_eq!(answer.unwrap_err(), "57014");
        client.call(CREDIT).await.unwrap();
        assert_eq!(client.run("SELECT n FROM credits").await, (calls + 2).to_string());
    });
}

fn time_out_after_a_savepoint(first: &'static str) {
    simulate(0..2, move |world| async move {
        let (cluster, mut client, mut other) = crate::pair(&world).await;
        client.run("CREATE TABLE credits (id int PRIMARY KEY, n int); INSERT INTO credits VALUES (1, 0); CREATE TABLE log (id int PRIMARY KEY)").await;
        client
            .run(&format!(
                "BEGIN; INSERT INTO log VALUES (1); {first}; SET LOCAL statement_timeout = 200"
            ))
            .await;
        other.run("INSERT INTO credits VALUES (2, 0)").await;
        cluster.node(2).pause();
        let text = format!("SAVEPOINT s; {CREDIT}");
        let answer = world.runtime().timeout(Duration::from_secs(1), client.query(&text)).await;
        assert_eq!(answer.expect("it has outlasted its timeout"), Err("57014".into()));
        client.run(&format!("ROLLBACK TO s; RESET statement_timeout; {CREDIT}; COMMIT")).await;
        assert_eq!(client.run("SELECT n FROM credits JOIN log USING (id)").await, "1");
    });
}

#[test]
fn a_wait_for_a_paused_instance_heeds_its_timeout_after_a_savepoint() {
    simulate(0..1, async |world| {
        let (_cluster, mut client) = behind_a_paused_instance(&world, 0).await;
        client.run("SET statement_timeout = 200").await;
        let block = Request::Query(format!("BEGIN; SAVEPOINT s; {CREDIT}").into());
        let answer = world.runtime().timeout(Duration::from_secs(1), client.send([block])).await;
        assert!(answer.is_ok(), "it has outlasted its timeout");
    });
    time_out_after_a_savepoint("");
}

/// Its earlier reads are validated before any answer. Giving that up would lose the savepoints too.
#[test]
#[should_panic(expected = "it has outlasted its timeout")]
fn known_issue_a_validation_heeds_a_timeout_after_a_savepoint() {
    time_out_after_a_savepoint("SELECT n FROM credits WHERE id = 1");
}

/// The whole transaction is in such a cycle with one open transaction, and then with another.
#[test]
fn one_who_can_let_go_unseen_gives_way_again() {
    const ROW: &str = "SELECT FROM rows WHERE id = 1 FOR UPDATE";
    simulate(0..4, |world| async move {
        let (cluster, mut first, mut second) = pair(&world).await;
        let (mut whole, mut keeper) = (connect(&cluster, 1).await, connect(&cluster, 2).await);
        first.run(TABLES).await;
        first.run(&format!("BEGIN; {ROW}")).await;
        keeper.run("SELECT pg_advisory_lock(1), pg_advisory_lock(3)").await;
        let text = format!("SELECT pg_advisory_xact_lock(2); SELECT pg_sleep(0.05); {ROW}");
        // Each waits for the keeper's session, which waits for the whole transaction.
        let of_keeper = async {
            for (key, millis) in [(1, 400), (3, 1000)] {
                later(&world, millis, &mut keeper, "BEGIN; SELECT pg_advisory_xact_lock(2)")
                    .await?;
                keeper.query(&format!("ROLLBACK; SELECT pg_advisory_unlock({key})")).await?;
            }
            Ok(Vec::new())
        };
        let of_first = later(&world, 400, &mut first, "SELECT pg_advisory_xact_lock(1); COMMIT");
        let of_second = async {
            later(&world, 200, &mut second, &format!("BEGIN; {ROW}")).await?;
            second.query("SELECT pg_advisory_xact_lock(3); COMMIT").await
        };
        let (of_whole, (a, b, c)) =
            join(whole.query(&text), join3(of_keeper, of_first, of_second)).await;
        let errors = Vec::from_iter([of_whole, a, b, c].into_iter().filter_map(Result::err));
        assert!(errors.is_empty(), "somebody has failed with {errors:?}");
        assert!(world.probe_count("sql: gave way in a cycle that no master saw") >= 2);
    });
}

#[test]
fn a_noted_lock_is_waited_for_under_the_timeout_of_its_statement() {
    const ROW: &str = "SELECT FROM rows WHERE id = 1 FOR UPDATE";
    const SHORT: &str = "SET LOCAL lock_timeout = 300";
    simulate(0..2, |world| async move {
        let (_cluster, mut client, mut holder) = pair(&world).await;
        holder.run(TABLES).await;
        let routine = format!(
            "DO $$ BEGIN {SHORT}; DELETE FROM rows; PERFORM set_config('lock_timeout', '0', true); END $$"
        );
        for (text, error) in [
            (format!("{SHORT}; {ROW}; RESET lock_timeout"), Some("55P03")),
            (format!("{SHORT}; {ROW}; RESET ALL"), Some("55P03")),
            (routine, Some("55P03")),
            (format!("{ROW}; {SHORT}; INSERT INTO t VALUES (1)"), None),
        ] {
            holder.run(&format!("BEGIN; {ROW}")).await;
            let outcome =
                join(client.query(&text), later(&world, 2000, &mut holder, "COMMIT")).await.0;
            assert_eq!(outcome.err().as_deref(), error, "{text}");
        }
    });
}

/// A whole transaction waits for all its locks at its commit.
#[test]
#[should_panic(expected = "the waits have added up")]
fn known_issue_each_statement_of_a_request_has_its_own_time_to_wait() {
    simulate(0..1, |world| async move {
        let (cluster, mut first, mut second) = pair(&world).await;
        let mut client = connect(&cluster, 1).await;
        let locks = [1, 2].map(|id| format!("SELECT FROM rows WHERE id = {id} FOR UPDATE"));
        first.run(&format!("{TABLES}, (2)")).await;
        first.run(&format!("BEGIN; {}", locks[0])).await;
        second.run(&format!("BEGIN; {}", locks[1])).await;
        client.run("SET lock_timeout = 2000").await;
        let ends =
            (later(&world, 1200, &mut first, "COMMIT"), later(&world, 2400, &mut second, "COMMIT"));
        let outcome = join3(client.query(&locks.join(";")), ends.0, ends.1).await.0;
        assert!(outcome.is_ok(), "the waits have added up");
    });
}

#[test]
fn a_report_heeds_its_timeout_beside_a_paused_instance() {
    simulate(0..1, async |world| {
        let (_cluster, mut client) = behind_a_paused_instance(&world, 0).await;
        client.run("SET statement_timeout = 200").await;
        let report = client.query("BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; TABLE credits");
        let answer = world.runtime().timeout(Duration::from_secs(1), report).await;
        assert_eq!(answer.expect("it has outlasted its timeout"), Err("57014".into()));
    });
}

/// Each case has what precedes it, and how often it has been called before.
#[test]
fn whatever_cannot_have_committed_heeds_a_timeout_and_a_cancel_beside_a_paused_hub() {
    const READ: &str = "SELECT n FROM t WHERE id = 1";
    const CASES: [(&str, usize, &str); 11] = [
        ("", 0, READ),
        ("", 6, READ),
        ("", 0, "SELECT sum(n) FROM t"),
        ("", 0, "BEGIN; SELECT n FROM t WHERE id = 1; COMMIT"),
        ("BEGIN READ ONLY", 0, READ),
        ("BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; SELECT 1", 0, READ),
        ("BEGIN; DECLARE c CURSOR FOR TABLE t", 0, "FETCH 2 c"),
        ("BEGIN", 0, "UPDATE t SET n = 1 WHERE id = 2"),
        ("BEGIN", 0, "CREATE TABLE copy AS TABLE t"),
        ("BEGIN; UPDATE t SET n = 1 WHERE id = 2", 0, READ),
        ("BEGIN; SELECT pg_advisory_xact_lock(g) FROM generate_series(1, 9) g", 0, READ),
    ];
    let coverage = simulate(0..2 * CASES.len() as u64, async |world| {
        let seed = world.seed() as usize;
        let ((before, calls, text), cancels) = (CASES[seed / 2 % CASES.len()], seed % 2 == 1);
        let (cluster, mut client, _) = crate::remote_sessions::hot_table(&world).await;
        for _ in 0..calls {
            client.call(text).await.unwrap();
        }
        client.run(before).await;
        client.run(if cancels { "" } else { "SET statement_timeout = 100" }).await;
        cluster.node(2).pause();
        cluster.node(3).pause();
        let canceller = client.session.canceller().clone();
        let cancel = async {
            world.sleep(Duration::from_millis(100)).await;
            cancels.then(|| canceller.cancel());
        };
        let runtime = world.runtime();
        let call = runtime.timeout(Duration::from_millis(750), client.call(text));
        let answer = join(call, cancel).await.0;
        let answer = answer.unwrap_or_else(|_| panic!("it has outlasted its limit: {text}"));
        // Now and then it has all that it needs.
        assert!(answer.as_ref().err().is_none_or(|it| it == "57014"), "{text}: {answer:?}");
        cluster.node(2).resume();
        cluster.node(3).resume();
        client.run("ROLLBACK; RESET statement_timeout").await;
        assert_eq!(client.run("SELECT n FROM t WHERE id = 2").await, "0");
    });
    coverage.assert_reached(&["sql: gave up an interrupted request"]);
}

#[test]
fn a_commit_that_a_paused_hub_may_make_outwaits_a_timeout_and_a_cancel() {
    const ADD: &str = "UPDATE t SET n = n + 1 WHERE id = 1";
    simulate(0..4, async |world| {
        let (cluster, mut client, _) = crate::remote_sessions::hot_table(&world).await;
        let calls = 6 * (world.seed() as usize % 2);
        for _ in 0..calls {
            client.call(ADD).await.unwrap();
        }
        client.run("SET statement_timeout = 100").await;
        cluster.node(3).pause();
        let canceller = client.session.canceller().clone();
        let resume = async {
            world.sleep(Duration::from_millis(100)).await;
            (world.seed() >= 2).then(|| canceller.cancel());
            world.sleep(Duration::from_millis(400)).await;
            cluster.node(3).resume();
        };
        let answer = join(client.call(ADD), resume).await.0;
        assert!(answer.as_ref().err().is_none_or(|it| it == "57014"), "{answer:?}");
        world.sleep(Duration::from_secs(1)).await;
        client.run("RESET statement_timeout").await;
        let count = calls + usize::from(answer.is_ok());
        assert_eq!(client.run("SELECT n FROM t WHERE id = 1").await, count.to_string());
    });
}

#[test]
fn a_commits_deferred_work_has_no_timeout() {
    simulate(0..2, async |world| {
        let (_cluster, mut client, _) = pair(&world).await;
        client.run(TABLES).await;
        client.run("CREATE FUNCTION nap() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM pg_sleep(1); RETURN NULL; END'").await;
        client.run("CREATE CONSTRAINT TRIGGER nap AFTER INSERT ON t INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION nap()").await;
        client.run("SET statement_timeout = 300; BEGIN; INSERT INTO t VALUES (1)").await;
        client.run("COMMIT").await;
        assert_eq!(client.run("TABLE t").await, "1");
    });
}
