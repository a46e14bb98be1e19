//! A hub's workers run the calls of many sessions in the same memory.

use std::cell::Cell;
use std::time::Duration;

use conclave_plan::stop::Decline;
use conclave_runtime::Bug;
use conclave_session::{CallForm, CallPart, Engine, PortalCall};
use conclave_simulator::{World, catch_bug, simulate};
use conclave_transaction::testing::Cluster;
use futures::future::{join, join_all};

use crate::connect;
use crate::connection::Connection;
use crate::remote_sessions::hot_table;

/// One text means something else to each of them, and each call leaves something behind.
async fn sessions_that_differ_share_the_workers(world: World) {
    const CALL: &str = "UPDATE t SET n = n + 1 WHERE id = 1 RETURNING (SELECT extract(hour FROM at) FROM own), nextval('s')";
    let (cluster, mut a, _) = hot_table(&world).await;
    a.run(
        "CREATE TABLE own AS SELECT timestamptz '2020-01-01 12:00Z' AS at; CREATE ROLE guest LOGIN;
         CREATE SCHEMA other; CREATE TABLE other.own AS SELECT timestamptz '2020-01-01 05:00Z' AS at",
    )
    .await;
    let kinds = [
        ("conclave", "SELECT 1", Ok("12")),
        ("conclave", "SET TimeZone = 'Asia/Tokyo'", Ok("21")),
        ("conclave", "SET search_path = other, public", Ok("5")),
        ("conclave", "SET default_transaction_read_only = on", Err("25006")),
        ("guest", "SELECT 1", Err("42501")),
    ];
    let clients = (0..30).map(async |number| {
        let (role, setting, expected) = kinds[usize::from(number) % kinds.len()];
        let mut client = Connection::new(
            cluster.next_life(1 + number % 3).await.layers,
            role,
            role == "conclave",
        );
        client.run(setting).await;
        let mut drawn = Vec::new();
        for _ in 0..20 {
            let answer = client.call(CALL).await;
            let row = answer
                .as_ref()
                .map(|rows| rows[0].split_once('|').unwrap())
                .map_err(String::as_str);
            assert_eq!(row.map(|it| it.0), expected, "it ran with another's settings");
            drawn.extend(row.map(|it| it.1.to_owned()));
        }
        if let Some(last) = drawn.last() {
            assert_eq!(&client.run("SELECT lastval()").await, last);
        }
        drawn
    });
    let drawn = std::collections::BTreeSet::from_iter(join_all(clients).await.concat());
    assert_eq!((drawn.len(), a.run("SELECT n FROM t WHERE id = 1").await), (360, "360".into()));
}

#[test]
fn a_call_inherits_nothing_from_the_one_before() {
    simulate(0..4, sessions_that_differ_share_the_workers);
}

#[test]
fn a_worker_that_keeps_settings_is_caught() {
    let message =
        catch_bug(Bug("WorkerKeepsSettings"), 0..4, sessions_that_differ_share_the_workers);
    assert!(message.contains("another's settings"), "{message}");
}

fn declines(cluster: &Cluster<Engine>, reason: Decline) -> u64 {
    let count = |node| {
        let engine = cluster.life(node).unwrap().layers;
        engine.retry_counts().declines().find(|it| it.0 == reason).unwrap().1
    };
    (1..=3).map(count).sum()
}

#[test]
fn a_hub_knows_each_call_s_user_address_and_parameters() {
    const CALL: &str = "UPDATE t SET n = n + 1 WHERE id = 1 RETURNING session_user, current_user,
        inet_client_addr(), current_database(), current_setting('App.Till'), path()";
    simulate(0..2, |world| async move {
        let (cluster, mut a, _) = hot_table(&world).await;
        a.run(
            "CREATE ROLE guest LOGIN; GRANT ALL ON t TO guest; CREATE SCHEMA guest; GRANT USAGE ON SCHEMA guest TO guest;
             CREATE FUNCTION path() RETURNS text LANGUAGE plpgsql SECURITY DEFINER AS
                $$ BEGIN RETURN current_user || ' ' || current_schema(); END $$;
             GRANT EXECUTE ON FUNCTION path TO guest",
        )
        .await;
        join_all((0..12).map(async |number| {
            let (user, acting) =
                [("conclave", "conclave"), ("conclave", "guest"), ("guest", "guest")][number / 4];
            let layers = cluster.next_life(1 + number as u16 % 3).await.layers;
            let mut client = Connection::new(layers, user, user == "conclave");
            client.session.set_client_address(&format!("10.0.0.{number}:5000"));
            client.run(&format!("SET ROLE {acting}")).await;
            for till in 0..12 {
                client.run(&format!("SET app.till = '{}'", till / 2)).await;
                let expected =
                    format!("{user}|{acting}|10.0.0.{number}|conclave|{}|conclave public", till / 2);
                assert_eq!(client.call(CALL).await, Ok(vec![expected]));
            }
        }))
        .await;
        assert_eq!(declines(&cluster, Decline::NeedsSession), 0);

        // More than can be lent is still shown.
        a.run(&format!("SET app.till = '{}'", "x".repeat(9000))).await;
        for _ in 0..8 {
            assert_eq!(a.call(CALL).await.unwrap()[0].matches('x').count(), 9000);
        }
    })
    .assert_reached(&["sql: a hub was lent a session"]);
}

#[test]
fn a_hub_goes_by_a_session_s_dates_and_by_its_first_reading_of_a_literal() {
    const CALL: &str = "SELECT pay('01/02/2020')";
    simulate(0..2, |world| async move {
        let (cluster, mut a, _) = hot_table(&world).await;
        a.run(
            "CREATE FUNCTION pay(day text) RETURNS text LANGUAGE plpgsql AS $$ BEGIN
                UPDATE t SET n = n + 1 WHERE id = 1 AND now() < '9999-12-31';
                RETURN day::date;
             END $$",
        )
        .await;
        for (node, order, day) in [(1, "DMY", "2020-02-01"), (2, "MDY", "2020-01-02")] {
            let mut client = connect(&cluster, node).await;
            client.run(&format!("SET DateStyle = {order}")).await;
            let before = declines(&cluster, Decline::NeedsSession);
            for _ in 0..12 {
                assert_eq!(client.call(CALL).await, Ok(vec![day.into()]));
            }
            client.run("SET TimeZone = 'Asia/Tokyo'").await;
            assert_eq!(client.call(CALL).await, Err("0A000".into()));
            assert!(declines(&cluster, Decline::NeedsSession) <= before + 1);
            client.run("DISCARD PLANS").await;
            assert_eq!(client.call(CALL).await, Ok(vec![day.into()]));
        }
    })
    .assert_reached(&["sql: a hub was lent a session"]);
}

#[test]
fn a_local_lock_timeout_holds_on_a_hub() {
    const ADD: &str = "UPDATE t SET n = n + 1 WHERE id = 1";
    simulate(0..2, |world| async move {
        let (cluster, mut a, mut holder) = hot_table(&world).await;
        let pay = |limit| format!("SET LOCAL lock_timeout = {limit}; {ADD}");
        a.run("SET lock_timeout = 100").await;
        for limit in [0, 500].repeat(6) {
            a.call(&pay(limit)).await.unwrap();
        }
        assert_eq!(declines(&cluster, Decline::NeedsSession), 0);
        holder.run(&format!("BEGIN; {ADD}")).await;
        let require_timeout = async |outcome: Result<_, String>, began: Duration| {
            assert_eq!(outcome, Err::<Vec<String>, _>("55P03".into()));
            assert!((500..600).contains(&(world.elapsed() - began).as_millis()));
        };
        let began = world.elapsed();
        require_timeout(a.call(&pay(500)).await, began).await;
        a.run("BEGIN; SET LOCAL lock_timeout = 500").await;
        let began = world.elapsed();
        require_timeout(a.query(ADD).await, began).await;
        a.run("ROLLBACK").await;
        crate::waits_for(&world, a.call(&pay(0)), holder.run("COMMIT")).await.unwrap();
    });
}

/// Their plans go stale between their staging and their runs, and half of them wait for a lock.
#[test]
fn calls_keep_their_arguments_through_waits_and_changes_of_schema() {
    simulate(0..4, |world| async move {
        let (cluster, mut a, _) = hot_table(&world).await;
        let clients = join_all((1..=24).map(async |number| {
            let mut client = connect(&cluster, 1 + number % 3).await;
            for _ in 0..40 {
                let text = format!("UPDATE t SET n = n + {number} WHERE id = {}", 1 + number % 2);
                client.call(&text).await.unwrap();
            }
        }));
        let disturber = async {
            for column in 0..10 {
                a.run("BEGIN; SELECT FROM t WHERE id = 1 FOR UPDATE").await;
                world.sleep(Duration::from_millis(10)).await;
                a.run("COMMIT").await;
                a.run(&format!("ALTER TABLE t ADD COLUMN c{column} int")).await;
            }
        };
        join(clients, disturber).await;
        assert_eq!(a.run("SELECT n / 40.0 = 156 - 12 * (id - 1) FROM t WHERE id < 3").await, "t t");
    })
    .assert_reached(&["forward: a worker passed on the rest of its group"]);
}

/// The predictions that come along name trees that are dropped meanwhile, and spare the hub no check of rights.
#[test]
fn calls_with_computed_keys_take_their_predictions_along() {
    const CALL: &str = "UPDATE t SET n = n + 1 WHERE id = length(trim($1::text || ' ' || ' '))";
    simulate(0..4, |world| async move {
        let (cluster, mut a, _) = hot_table(&world).await;
        let function =
            format!("CREATE PROCEDURE pay(text) LANGUAGE plpgsql AS $$ BEGIN {CALL}; END $$");
        a.run(&format!("{function}; CREATE ROLE guest LOGIN; GRANT ALL ON t TO guest")).await;
        let (paid, is_revoked) = (Cell::new([0; 2]), Cell::new(false));
        let clients = join_all((0..6).map(async |number| {
            let layers = cluster.next_life(1 + number % 3).await.layers;
            let (mut client, row) =
                (Connection::new(layers, "guest", false), usize::from(number % 2));
            loop {
                let was_revoked = is_revoked.get();
                if let Err(code) = client.call(["CALL pay('a')", "CALL pay('ab')"][row]).await {
                    return assert_eq!(code, "42501");
                }
                assert!(!was_revoked);
                paid.update(|mut all| {
                    all[row] += 1;
                    all
                });
            }
        }));
        let disturber = async {
            for _ in 0..3 {
                for change in ["CREATE INDEX i ON t (id, n)", "DROP INDEX i"] {
                    world.sleep(Duration::from_millis(100)).await;
                    a.run(change).await;
                }
            }
            a.run("REVOKE ALL ON t FROM guest").await;
            is_revoked.set(true);
        };
        join(clients, disturber).await;
        let [first, second] = paid.get();
        assert_eq!(a.run("SELECT n FROM t WHERE id < 3").await, format!("{first} {second}"));
    })
    .assert_reached(&["sql: a chain took its predictions along"]);
}

/// Neither the origin nor the worker has heard of the change when the next call is staged.
#[test]
fn the_next_call_heeds_what_another_instance_has_changed() {
    simulate(0..4, |world| async move {
        let (cluster, mut a, _) = hot_table(&world).await;
        a.run(
            "CREATE ROLE guest LOGIN; CREATE TABLE own AS SELECT 1 AS n; GRANT SELECT ON t, own TO guest;
             CREATE FUNCTION fee() RETURNS int LANGUAGE sql AS 'SELECT 0'; GRANT EXECUTE ON FUNCTION fee TO guest",
        )
        .await;
        let call = [
            "SELECT n + fee() FROM own",
            "SELECT own.n + fee() FROM own, t WHERE t.id = 1",
        ][world.seed() as usize % 2];
        let mut guest = Connection::new(cluster.next_life(2).await.layers, "guest", false);
        guest.run("SELECT").await;
        for (change, expected) in [
            ("SELECT", Ok("1")),
            ("CREATE OR REPLACE FUNCTION fee() RETURNS int LANGUAGE sql AS 'SELECT 1'", Ok("2")),
            ("CREATE SCHEMA guest; CREATE TABLE guest.own AS SELECT 5 AS n", Ok("2")),
            ("GRANT USAGE ON SCHEMA guest TO guest", Err("42501")),
            ("GRANT SELECT ON guest.own TO guest", Ok("6")),
            ("REVOKE USAGE ON SCHEMA guest FROM guest", Ok("2")),
            ("REVOKE SELECT ON own FROM guest", Err("42501")),
        ] {
            a.run(change).await;
            for _ in 0..6 {
                let answer = guest.call(call).await.map(|rows| rows.concat());
                assert_eq!(answer.as_deref().map_err(String::as_str), expected, "{change}");
            }
        }
    })
    .assert_reached(&["sql: a hub declined a call of a chain"]);
}

#[test]
fn a_chain_describes_a_bounded_number_of_columns() {
    simulate(0..1, |world| async move {
        let (_cluster, mut a, _) = crate::batches::hot_table(&world).await;
        let columns = Vec::from_iter((0..500).map(|it| format!("c{it} int")));
        a.run(&format!("CREATE TABLE wide ({})", columns.join(", "))).await;
        let call = || {
            let (parameter_formats, parameters, result_formats) = Default::default();
            let portal = PortalCall {
                parse: Some((b"TABLE wide", Default::default())),
                statement: b"",
                parameter_formats,
                parameters,
                result_formats,
                is_described: true,
            };
            CallPart { bytes: 1, form: CallForm::Portal(portal), is_last: true }
        };
        let engine = a.engine.clone().unwrap();
        for _ in 0..3 {
            assert!(a.session.begin_chain(&engine, [call()].into_iter()).is_none());
            a.run("TABLE wide").await;
        }
        let mut chain = a.session.begin_chain(&engine, (0..500).map(|_| call())).unwrap();
        let answered = a.session.run_chain(&engine, &mut chain, &mut a.inbox).await;
        assert!((2..20).contains(&answered), "{answered}");
    });
}

/// Only its pauses take simulated time.
#[test]
fn a_long_chain_makes_way_for_another_role() {
    simulate(0..2, |world| async move {
        world.configure(|it| it.parallelism = 1);
        let (cluster, mut quiet, _) = crate::batches::hot_table(&world).await;
        quiet.run("CREATE ROLE gateway LOGIN").await;
        cluster.node(1).overload(Duration::from_millis(2));
        let mut usual_wait = async || {
            let began = world.elapsed();
            for _ in 0..40 {
                quiet.call("SELECT 1").await.unwrap();
            }
            (world.elapsed() - began) / 40
        };
        usual_wait().await;
        let (alone, is_over) = (usual_wait().await, Cell::new(false));
        let gateways = join_all((0..4).map(async |_| {
            let mut client = Connection::new(cluster.next_life(1).await.layers, "gateway", false);
            for _ in 0..5 {
                client.call("SELECT").await.unwrap();
            }
            let Connection { session, engine: Some(engine), inbox, .. } = &mut client else {
                panic!()
            };
            while !is_over.get() {
                let call =
                    || CallPart { bytes: 1, form: CallForm::Query(b"SELECT"), is_last: true };
                let mut chain = session.begin_chain(engine, std::iter::repeat_with(call)).unwrap();
                session.run_chain(engine, &mut chain, inbox).await;
            }
        }));
        let watcher = async {
            world.sleep(Duration::from_millis(500)).await;
            (usual_wait().await, is_over.set(true)).0
        };
        let (_, beside) = join(gateways, watcher).await;
        assert!(beside < alone + Duration::from_millis(10), "{beside:?}, and {alone:?} alone");
    });
}

#[test]
fn the_timeout_of_a_declined_call_counts_its_time_in_the_chain() {
    simulate(0..2, |world| async move {
        let (cluster, mut a, _) = crate::batches::hot_table(&world).await;
        const CALL: &str = "UPDATE own SET n = n + 1 WHERE id = 1";
        a.run("CREATE TABLE own (id int PRIMARY KEY, n int); INSERT INTO own VALUES (1, 0)").await;
        for _ in 0..5 {
            a.call(CALL).await.unwrap();
        }
        let mut holder = connect(&cluster, 1).await;
        holder.run(&format!("BEGIN; {CALL}")).await;
        a.run("SET statement_timeout = 40").await;
        let began = world.elapsed();
        assert_eq!(a.call(CALL).await.unwrap_err(), "57014");
        assert!(
            world.elapsed() - began < Duration::from_millis(50),
            "{:?}",
            world.elapsed() - began
        );
    })
    .assert_reached(&["sql: a hub declined a call of a chain"]);
}

#[test]
fn a_call_begins_after_the_last_reading_of_the_clock_in_its_chain() {
    use conclave_session::{CallForm, CallPart};
    simulate(0..3, async |world| {
        let (_cluster, mut client, _) = crate::pair(&world).await;
        let table = "CREATE TABLE stamps (id int PRIMARY KEY,
            began timestamptz DEFAULT now(), ran timestamptz DEFAULT clock_timestamp())";
        client.run(table).await;
        let texts = Vec::from_iter((0..200).map(|id| format!("INSERT INTO stamps VALUES ({id})")));
        let (engine, mut done) = (client.engine.clone().unwrap(), 5);
        for text in &texts[..done] {
            client.call(text).await.unwrap();
        }
        while done < texts.len() {
            let forms = texts[done..].iter().map(|text| CallForm::Query(text.as_bytes()));
            let calls = forms.map(|form| CallPart { bytes: 1, form, is_last: true });
            let mut chain = client.session.begin_chain(&engine, calls).unwrap();
            world.sleep(std::time::Duration::from_millis(1)).await;
            done += client.session.run_chain(&engine, &mut chain, &mut client.inbox).await;
        }
        let early =
            "SELECT count(*) FROM stamps a JOIN stamps b ON b.id = a.id + 1 AND b.began < a.ran";
        assert_eq!(client.run(early).await, "0");
    });
}
