//! The forms of transaction, and what each does about a conflict.

use std::time::Duration;

use bytes::Bytes;
use conclave_routing::Router;
use conclave_session::{Request, Settings, TransactionStatus};
use conclave_simulator::{Process, simulate};
use conclave_transaction::testing;
use futures::future::{join, join_all};

use crate::connection::extended;
use crate::{connect, pair, small_settings, start};

const COUNTERS: &str = "CREATE TABLE t (id int PRIMARY KEY, n int CHECK (n >= 0));
                        INSERT INTO t VALUES (1, 10), (2, 10)";

/// Lets others change the rows that an open transaction has updated, which makes it replay.
const DEFER: &str = "SET defer_updates = on";

#[test]
fn a_blind_update_is_replayed_and_commits() {
    let coverage = simulate(0..3, |world| async move {
        let (_cluster, mut a, mut b) = pair(&world).await;
        a.run(COUNTERS).await;
        a.run(DEFER).await;
        a.run("BEGIN; UPDATE t SET n = n + 1 WHERE id = 1").await;
        b.run("UPDATE t SET n = n + 100 WHERE id = 1").await;
        a.run("UPDATE t SET n = n + 1 WHERE id = 2").await;
        b.run("UPDATE t SET n = n + 100").await;
        a.run("COMMIT").await;
        assert_eq!(b.run("SELECT n FROM t ORDER BY id").await, "211 111");
    });
    coverage.assert_reached(&["sql: replayed an interactive transaction"]);
}

#[test]
fn a_transaction_fails_if_what_it_was_shown_has_changed() {
    simulate(0..3, |world| async move {
        let (_cluster, mut a, mut b) = pair(&world).await;
        a.run(COUNTERS).await;
        a.run(DEFER).await;
        // A row, a count of rows, the absence of an error, and an error.
        let cases = [
            ("SELECT n FROM t WHERE id = 1", "UPDATE t SET n = 5 WHERE id = 1"),
            ("UPDATE t SET n = n WHERE n > 1", "INSERT INTO t VALUES (3, 3)"),
            ("UPDATE t SET n = n - 5 WHERE id = 1", "UPDATE t SET n = 4 WHERE id = 1"),
            ("SAVEPOINT s; INSERT INTO t VALUES (3, 0)", "DELETE FROM t WHERE id = 3"),
        ];
        for (shown, change) in cases {
            a.run("BEGIN; UPDATE t SET n = 99 WHERE id = 2").await;
            if a.query(shown).await.is_err() {
                a.run("ROLLBACK TO s").await;
            }
            b.run(change).await;
            assert_eq!(a.refusal("COMMIT").await, "40001", "{shown}");
            assert_eq!(a.inbox.status, Some(TransactionStatus::Idle));
            assert_eq!(b.run("SELECT n FROM t WHERE id = 2").await, "10");
        }
    });
}

#[test]
fn no_answer_leaves_that_does_not_fit_the_earlier_ones() {
    simulate(0..3, |world| async move {
        let (_cluster, mut a, mut b) = pair(&world).await;
        a.run(COUNTERS).await;
        a.run("BEGIN; SELECT n FROM t WHERE id = 1").await;
        b.run("UPDATE t SET n = n + 3 - 2 * id").await;
        assert_eq!(a.refusal("SELECT n FROM t WHERE id = 2").await, "40001");
        assert_eq!(a.refusal("SELECT 1").await, "25P02");
        a.run("COMMIT").await;
        assert_eq!(a.inbox.tags, ["ROLLBACK"]);

        a.run("BEGIN READ ONLY").await;
        assert_eq!(a.run("SELECT n FROM t WHERE id = 1").await, "11");
        b.run("UPDATE t SET n = n + 3 - 2 * id").await;
        assert_eq!(a.run("SELECT n FROM t WHERE id = 2; COMMIT").await, "9");
    });
}

#[test]
fn a_replay_draws_the_same_time_random_numbers_and_sequence_values() {
    simulate(0..3, |world| async move {
        let (_cluster, mut a, mut b) = pair(&world).await;
        a.run(COUNTERS).await;
        let columns =
            "id serial, at timestamptz DEFAULT now(), clock timestamptz DEFAULT clock_timestamp(),
                       tag uuid DEFAULT gen_random_uuid(), luck float8 DEFAULT random()";
        a.run(&format!("CREATE TABLE log ({columns}); {DEFER}")).await;
        let shown = a
            .run("BEGIN; INSERT INTO log DEFAULT VALUES RETURNING *; UPDATE t SET n = n + 1")
            .await;
        b.run("UPDATE t SET n = n + 1; SELECT nextval('log_id_seq')").await;
        a.run("COMMIT").await;
        assert_eq!(b.run("SELECT * FROM log").await, shown);
        assert_eq!(a.run("SELECT currval('log_id_seq')").await, "1");
    });
}

#[test]
fn readers_for_update_queue_and_none_fails() {
    simulate(0..3, |world| async move {
        let cluster = start(&world, 3).await;
        connect(&cluster, 1).await.run(COUNTERS).await;
        let clients = (0..9).map(async |client| {
            let mut connection = connect(&cluster, 1 + client % 3).await;
            let read = [
                "SELECT n FROM t WHERE id = 1 FOR UPDATE",
                "UPDATE t SET n = n WHERE id = 1 RETURNING n",
            ];
            let count: i32 = connection
                .run(&format!("BEGIN; {}", read[usize::from(client) % 2]))
                .await
                .parse()
                .unwrap();
            world.sleep(Duration::from_millis(20)).await;
            connection.run(&format!("UPDATE t SET n = {} WHERE id = 1; COMMIT", count + 1)).await;
        });
        join_all(clients).await;
        assert_eq!(connect(&cluster, 2).await.run("SELECT n FROM t WHERE id = 1").await, "19");
    });
}

#[test]
fn a_row_has_one_queue_however_it_is_found() {
    simulate(0..1, |world| async move {
        let (_cluster, mut a, mut b) = pair(&world).await;
        for key in ["PRIMARY KEY", ""] {
            a.run(&format!("CREATE TABLE t (id int {key}, code int UNIQUE, n int)")).await;
            a.run("INSERT INTO t VALUES (1, 1, 1), (2, 2, 2)").await;
            a.run("BEGIN; SELECT n FROM t WHERE id = 1 FOR UPDATE").await;
            b.run("BEGIN; SET LOCAL lock_timeout = 500").await;
            assert_eq!(b.run("SELECT n FROM t WHERE code = 2 FOR UPDATE").await, "2");
            assert_eq!(b.refusal("SELECT n FROM t WHERE code = 1 FOR UPDATE").await, "55P03");
            b.run("ROLLBACK").await;
            a.run("DROP TABLE t; COMMIT").await;
        }
    });
}

#[test]
fn those_who_read_back_their_update_queue_too() {
    simulate(0..3, |world| async move {
        let cluster = start(&world, 3).await;
        connect(&cluster, 1).await.run(COUNTERS).await;
        let clients = (0..6).map(async |client| {
            let mut connection = connect(&cluster, 1 + client % 3).await;
            connection.run("BEGIN; UPDATE t SET n = n + 1 WHERE id = 1").await;
            let shown = connection.run("SELECT n FROM t WHERE id = 1").await;
            world.sleep(Duration::from_millis(20)).await;
            connection.run("COMMIT").await;
            shown
        });
        let mut shown = join_all(clients).await;
        shown.sort();
        assert_eq!(shown, ["11", "12", "13", "14", "15", "16"]);
    });
}

#[test]
fn a_pipeline_is_one_transaction() {
    simulate(0..2, |world| async move {
        let (_cluster, mut a, mut b) = pair(&world).await;
        a.run(COUNTERS).await;
        let add = |id, amount| extended("UPDATE t SET n = n + $2 WHERE id = $1", &[id, amount], 0);
        let failing = [add(1, 1), add(2, -11), add(2, 1)].into_iter().flatten();
        assert_eq!(a.send(failing.chain([Request::Sync])).await.unwrap_err(), "23514");
        assert_eq!(a.inbox.tags.len(), 2);

        // Without its Sync it is answered but not committed, and after an error it is passed over.
        a.send(add(1, 1)).await.unwrap();
        assert_eq!((a.inbox.status, &*b.run("SELECT sum(n) FROM t").await), (None, "20"));
        a.send([Request::Sync]).await.unwrap();
        assert_eq!(b.run("SELECT sum(n) FROM t").await, "21");
        a.send(add(1, -100)).await.unwrap_err();
        a.send(add(1, 1).into_iter().chain([Request::Sync])).await.unwrap();
        assert_eq!((a.inbox.tags.len(), a.inbox.status), (0, Some(TransactionStatus::Idle)));
        assert_eq!(b.run("SELECT sum(n) FROM t").await, "21");
    });
}

#[test]
fn a_long_result_streams_from_one_snapshot_while_it_is_written() {
    simulate(0..3, |world| async move {
        let (_cluster, mut a, mut b) = pair(&world).await;
        a.run("CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t SELECT generate_series(1, 3000), 0").await;
        let shuffle = async {
            for id in 1..60 {
                b.run(&format!("UPDATE t SET n = n - 1 WHERE id = {id}; UPDATE t SET n = n + 1 WHERE id = 3000 - {id}")).await;
            }
        };
        let read = async {
            for text in
                ["SELECT n FROM t", "COPY t (n) TO STDOUT", "SELECT n FROM t ORDER BY id DESC"]
            {
                let rows = a.query(text).await.unwrap();
                let sum: i32 = rows.iter().map(|n| n.parse::<i32>().unwrap()).sum();
                assert_eq!((rows.len(), sum), (3000, 0));
                assert!(a.inbox.flushes > 5);
            }
        };
        join(shuffle, read).await;
    });
}

#[test]
fn a_portal_gives_the_rows_of_the_time_when_it_was_opened() {
    simulate(0..2, |world| async move {
        let (_cluster, mut a, mut b) = pair(&world).await;
        a.run("CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t SELECT generate_series(1, 100); BEGIN").await;
        a.run("COMMIT; BEGIN").await;
        let portal = || Bytes::from("rows");
        let more = |row_limit| [Request::Execute { portal: portal(), row_limit }, Request::Sync];
        let open = || {
            let [parse, Request::Bind(bind), ..] = extended("SELECT id FROM t", &[], 0) else {
                unreachable!("a statement is bound once it is parsed")
            };
            let bind = conclave_session::Bind { portal: portal(), ..bind };
            [parse, Request::Bind(bind)].into_iter().chain(more(2))
        };
        assert_eq!(a.send(open()).await.unwrap(), ["1", "2"]);
        b.run("DELETE FROM t WHERE id > 50 OR id = 1").await;
        assert_eq!(a.send(more(1)).await.unwrap(), ["3"]);
        assert_eq!(a.inbox.tags, ["suspended"]);
        assert_eq!(a.send(more(0)).await.unwrap().len(), 97);

        a.run("COMMIT; BEGIN").await;
        a.send(open()).await.unwrap();
        a.run("DELETE FROM t").await;
        assert_eq!(a.send(more(0)).await.unwrap().len(), 47);
    });
}

#[test]
fn a_session_outlives_its_engine_but_its_transaction_does_not() {
    simulate(0..2, |world| async move {
        let (_cluster, mut a, mut b) = pair(&world).await;
        a.run(COUNTERS).await;
        a.run("PREPARE add (int) AS UPDATE t SET n = n + $1 WHERE id = 1; BEGIN; EXECUTE add (5)")
            .await;
        a.engine = None;
        assert_eq!(a.refusal("SELECT 1").await, "57P03");
        a.run("ROLLBACK").await;
        assert_eq!(a.refusal("SELECT 1").await, "57P03");

        a.engine = b.engine.clone();
        a.run("BEGIN; EXECUTE add (7)").await;
        a.session.release_engine();
        assert_eq!(a.refusal("COMMIT").await, "57P03");
        a.send(extended("DELETE FROM t", &[], 0)).await.unwrap();
        a.session.release_engine();
        assert_eq!(a.send([Request::Sync]).await.unwrap_err(), "57P03");

        a.run("EXECUTE add (1)").await;
        assert_eq!(b.run("SELECT n FROM t WHERE id = 1").await, "11");
    });
}

#[test]
fn a_commit_that_meets_its_deadline_is_unknown_and_a_read_has_had_no_effect() {
    let coverage = simulate(0..4, |world| async move {
        let open = async |runtime, database| {
            let settings = Settings { request_limit: Duration::from_secs(1), ..small_settings() };
            conclave_session::start(runtime, Router::small(&database), settings)
        };
        world.configure(|settings| settings.buggify = false);
        let cluster =
            testing::start(&world, 1, conclave_transaction::Settings::small(), open).await;
        let mut a = connect(&cluster, 1).await;
        a.run("CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 0)").await;
        // Otherwise the update would be blocked while it loads the catalog, before its commit.
        let update = "UPDATE t SET n = n + 1 WHERE id = 1";
        a.run(update).await;
        for (statement, state) in [(update, "08007"), ("SELECT n FROM t", "57P03")] {
            cluster.disks().iter().for_each(Process::pause);
            assert_eq!(a.refusal(statement).await, state);
            cluster.disks().iter().for_each(Process::resume);
            assert_eq!(a.run("SELECT n FROM t").await, "2");
        }
    });
    coverage.assert_reached(&["sql: gave up an overdue request"]);
}

#[test]
fn each_part_of_a_routine_that_commits_takes_effect_once() {
    simulate(0..6, async |world| {
        let cluster = crate::start(&world, 3).await;
        let mut client = crate::connect(&cluster, 1).await;
        client.run("CREATE TABLE pot AS SELECT 0 AS n; CREATE TABLE paid (who int, part int, PRIMARY KEY (who, part));
            CREATE PROCEDURE pay(me int, INOUT parts int) LANGUAGE plpgsql AS $$ DECLARE r record; BEGIN
                FOR r IN SELECT generate_series(1, 30) AS part LOOP
                    UPDATE pot SET n = n + 1; parts := parts + 1; INSERT INTO paid VALUES (me, r.part); COMMIT;
                END LOOP; END $$").await;
        let mut doomed = crate::connect(&cluster, 3).await;
        cluster
            .next_life(3)
            .await
            .runtime
            .spawn(async move { _ = doomed.query("CALL pay(3, 0)").await });
        let pay = async |node| {
            crate::connect(&cluster, node).await.run(&format!("CALL pay({node}, 0)")).await
        };
        let kill = async {
            world.sleep(Duration::from_millis(world.random_in(5..60))).await;
            cluster.node(3).kill();
        };
        assert_eq!(
            futures::future::join3(pay(1), pay(2), kill).await,
            ("30".to_owned(), "30".to_owned(), ())
        );
        let check = "SELECT count(*) = max(part) AND sum(count(*)) OVER () = (SELECT n FROM pot) FROM paid GROUP BY who";
        assert!(["t t", "t t t"].contains(&&*client.run(check).await));
    });
}
