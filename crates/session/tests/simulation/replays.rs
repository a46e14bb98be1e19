//! What one run of a transaction leaves behind must not show in the next.

use conclave_simulator::simulate;

use crate::{assert_sound, pair};

const SETUP: &str = "CREATE TABLE rate AS SELECT 1 AS n; CREATE VIEW shown AS SELECT 1 AS n;
    CREATE TABLE big (id serial PRIMARY KEY, n int);
    CREATE TABLE small (n int); CREATE TABLE pair (n int); INSERT INTO pair VALUES (1), (1);";
const LOAD: &str = "INSERT INTO big (n) SELECT 1 FROM generate_series(1, 1000)";

/// Commits `statements` after another client has made `change`, and compares the rows of `query`.
///
/// Sent whole, they always commit. Once they have been answered, they do so exactly if the change is unrelated.
fn after_race(statements: &[&str], change: &str, query: &str, expected: &str) {
    let statements: Vec<_> = statements.iter().map(|&text| text.to_owned()).collect();
    let [change, query, expected] = [change, query, expected].map(str::to_owned);
    for is_whole in [false, true] {
        let (statements, change) = (statements.clone(), change.clone());
        let (query, expected) = (query.clone(), expected.clone());
        simulate(0..2, move |world| {
            let (statements, change) = (statements.clone(), change.clone());
            let (query, expected) = (query.clone(), expected.clone());
            async move {
                let (cluster, mut a, mut b) = pair(&world).await;
                a.run(SETUP).await;
                let outcome = if is_whole {
                    let all = statements.join("; ") + "; SELECT pg_sleep(10)";
                    let race = async {
                        world.sleep(std::time::Duration::from_secs(5)).await;
                        b.run(&change).await
                    };
                    futures::future::join(a.query(&all), race).await.0
                } else {
                    a.run("BEGIN").await;
                    for statement in &statements {
                        a.run(statement).await;
                    }
                    b.run(&change).await;
                    a.query("COMMIT").await
                };
                if is_whole || change.contains("unrelated") {
                    assert_eq!((outcome.err(), a.run(&query).await), (None, expected));
                } else {
                    assert_eq!(outcome, Err("40001".into()));
                    assert_eq!(a.run("SELECT count(*) FROM big; TABLE pair").await, "0 1 1");
                }
                assert_sound(&cluster, 2).await;
            }
        });
    }
}

#[test]
fn currval_follows_a_load_that_is_kept() {
    after_race(
        &["SELECT nextval('big_id_seq')", LOAD, "INSERT INTO small SELECT currval('big_id_seq')"],
        "CREATE TABLE unrelated ()",
        "SELECT (SELECT max(id) FROM big) - n FROM small",
        "0",
    );
}

#[test]
fn a_load_follows_a_setting() {
    after_race(
        &[
            "DO 'BEGIN PERFORM set_config(''app.n'', n::text, true) FROM rate; END'",
            "INSERT INTO big (n) SELECT current_setting('app.n')::int FROM generate_series(1, 1000)",
        ],
        "UPDATE rate SET n = 2",
        "SELECT DISTINCT n FROM big",
        "2",
    );
}

#[test]
fn a_setting_follows_a_load() {
    after_race(
        &["INSERT INTO big (n) SELECT set_config('app.n', g::text, false)::int
           FROM generate_series(1, 1000) g"],
        "CREATE TABLE unrelated ()",
        "SHOW app.n",
        "1000",
    );
}

#[test]
fn a_load_follows_a_view() {
    after_race(
        &["INSERT INTO big (n) SELECT n FROM shown, generate_series(1, 1000)"],
        "CREATE OR REPLACE VIEW shown AS SELECT 2 AS n",
        "SELECT DISTINCT n FROM big",
        "2",
    );
}

#[test]
fn the_restart_of_a_sequence_follows_a_load_that_has_drawn_from_it() {
    simulate(0..2, |world| async move {
        let (_cluster, mut a, mut b) = pair(&world).await;
        a.run(SETUP).await;
        a.run(&format!("BEGIN; {LOAD}")).await;
        let restart = b.run("ALTER SEQUENCE big_id_seq RESTART 5001");
        crate::waits_for(&world, restart, a.run("COMMIT")).await;
        assert_eq!(a.run("SELECT min(id), nextval('big_id_seq') FROM big").await, "1|5001");
    });
}

#[test]
fn a_load_tells_a_source_that_is_emptied_from_one_that_is_untouched() {
    after_race(
        &[
            "DO 'BEGIN IF (SELECT n FROM rate) = 2 THEN DELETE FROM pair; END IF; END'",
            "INSERT INTO big (n) SELECT (SELECT count(*) FROM pair) FROM generate_series(1, 1000)",
        ],
        "UPDATE rate SET n = 2",
        "SELECT DISTINCT n FROM big",
        "0",
    );
}

#[test]
fn values_drawn_before_setval_stay_before_it() {
    after_race(
        &[
            "INSERT INTO big (n) SELECT n FROM shown, generate_series(1, 1000)",
            "SELECT setval('big_id_seq', 5000)",
        ],
        "CREATE OR REPLACE VIEW shown AS SELECT 2 AS n",
        "SELECT max(id), nextval('big_id_seq') FROM big",
        "1000|5001",
    );
}

#[test]
fn setval_follows_the_rows_that_it_was_computed_from() {
    const SET: &str = "INSERT INTO small SELECT setval('big_id_seq', n * 100) - n * 100 FROM rate";
    const QUERY: &str = "SELECT (SELECT min(n) FROM small), nextval('big_id_seq')";
    simulate(0..2, |world| async move {
        let (cluster, mut a, mut b) = pair(&world).await;
        a.run(SETUP).await;
        let change = async {
            world.sleep(std::time::Duration::from_secs(1)).await;
            b.run("UPDATE rate SET n = 2").await
        };
        let whole = format!("CREATE TABLE new (); {SET}; SELECT pg_sleep(2)");
        futures::future::join(a.run(&whole), change).await;
        assert_eq!(a.run(QUERY).await, "0|201");
        assert_sound(&cluster, 2).await;
    });
    // These have taken effect already, and cannot be called a second time.
    for before in ["", "CREATE TABLE new ()"] {
        simulate(0..2, move |world| async move {
            let (_cluster, mut a, mut b) = pair(&world).await;
            a.run(SETUP).await;
            a.run(&format!("BEGIN; {before}; {SET}")).await;
            b.run("UPDATE rate SET n = 2").await;
            assert_eq!(a.refusal("COMMIT").await, "40001");
            assert_eq!(a.run(QUERY).await, "|101");
        });
    }
}

#[test]
fn arguments_are_read_in_the_zone_of_their_statement() {
    simulate(0..2, |world| async move {
        let (_cluster, mut a, mut b) = pair(&world).await;
        a.run("CREATE TABLE t (at timestamptz); PREPARE put AS INSERT INTO t VALUES ($1)").await;
        a.run("BEGIN; EXECUTE put('2020-01-01 00:00')").await;
        a.run("SET TIME ZONE 'Asia/Tokyo'").await;
        b.run("CREATE TABLE unrelated (); SELECT 1").await;
        a.run("COMMIT").await;
        assert_eq!(b.run("SELECT at FROM t").await, "2020-01-01 00:00:00+00");

        a.run("RESET timezone; DELETE FROM t; CREATE TABLE flag AS SELECT 1 AS n").await;
        a.run("BEGIN; DO 'BEGIN PERFORM set_config(''timezone'', ''Asia/Tokyo'', true) FROM flag; END'")
            .await;
        a.run("EXECUTE put('2020-01-01 00:00')").await;
        b.run("DELETE FROM flag").await;
        // The replay reads its argument in another zone, and so would write another row.
        assert_eq!(a.refusal("COMMIT").await, "40001");
    });
}

#[test]
fn a_timeout_limits_a_replay_that_the_same_message_causes() {
    for (timeout, state) in [("lock_timeout", "55P03"), ("statement_timeout", "57014")] {
        for before in ["", "SHOW search_path;"] {
            simulate(0..1, move |world| async move {
                let (_cluster, mut a, mut b) = pair(&world).await;
                a.run(SETUP).await;
                a.run("BEGIN; DO 'BEGIN INSERT INTO small VALUES (1); PERFORM 1 / 0; EXCEPTION WHEN division_by_zero THEN END'")
                    .await;
                b.run("BEGIN; LOCK small IN EXCLUSIVE MODE").await;
                let text = format!("{before} SET {timeout} = 200; TABLE rate");
                let limit = std::time::Duration::from_secs(2);
                tokio::select! {
                    biased;
                    refusal = a.refusal(&text) => assert_eq!(refusal, state),
                    () = world.sleep(limit) => panic!("it waits on: {text}"),
                }
            });
        }
    }
}

/// The first run has only widened the sequence, and needed no lock.
#[test]
fn a_replay_does_not_take_a_sequence_for_locked_that_others_still_draw_from() {
    simulate(0..2, |world| async move {
        let (_cluster, mut a, mut b) = pair(&world).await;
        a.run("CREATE SEQUENCE s MAXVALUE 1000").await;
        a.run("BEGIN; ALTER SEQUENCE s MAXVALUE 2000").await;
        b.run("ALTER SEQUENCE s MAXVALUE 3000").await;
        b.run("BEGIN; SELECT nextval('s')").await;
        let draw = async {
            world.sleep(std::time::Duration::from_secs(1)).await;
            b.run("SELECT nextval('s'); COMMIT").await
        };
        assert_eq!(futures::future::join(a.query("COMMIT"), draw).await.1, "2");
        assert_eq!(b.run("SELECT nextval('s')").await, "3");
    });
}
