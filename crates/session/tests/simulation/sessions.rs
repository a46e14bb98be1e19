//! A session and its client agree on whether a transaction is open, committed or at its end.

use bytes::Bytes;
use conclave_session::{Bind, Formats, Request, TransactionStatus};
use conclave_simulator::simulate;

use crate::connection::{Connection, Outcome, extended};
use crate::pair;
use crate::remote_sessions::{MOVED, hot_table};

#[test]
fn a_rollback_that_is_only_prepared_drops_no_commit() {
    let coverage = simulate(0..3, |world| async move {
        let (_cluster, mut a, mut b) = hot_table(&world).await;
        for client in [&mut a, &mut b] {
            client.send(extended("UPDATE t SET n = n + 1 WHERE id = 1", &[], 0)).await.unwrap();
            let (name, text) = (Bytes::new(), "ROLLBACK".into());
            let parse = Request::Parse { name, text, parameter_types: Vec::new() };
            client.send([parse, Request::Sync]).await.unwrap();
        }
        assert_eq!(a.run("SELECT n FROM t WHERE id = 1").await, "2");
    });
    coverage.assert_reached(&[MOVED]);
}

#[test]
fn a_begin_that_is_refused_fails_its_block() {
    simulate(0..1, |world| async move {
        let (_cluster, mut a, _) = pair(&world).await;
        a.run("CREATE TABLE t (n int)").await;
        for begin in ["BEGIN", "SELECT 1; START TRANSACTION; INSERT INTO t VALUES (1)"] {
            let engine = a.engine.take();
            assert_eq!(a.refusal(begin).await, "57P03");
            assert_eq!(a.inbox.status, Some(TransactionStatus::Failed));
            a.engine = engine;
            assert_eq!(a.refusal("INSERT INTO t VALUES (2)").await, "25P02");
            a.run("COMMIT").await;
            assert_eq!(a.inbox.tags, ["ROLLBACK"]);
        }
        let engine = a.engine.take();
        assert_eq!(a.refusal("BEGIN; SELECT 1; COMMIT").await, "57P03");
        assert_eq!(a.inbox.status, Some(TransactionStatus::Idle));

        // A driver that prepares its BEGIN first.
        let [parse, rest @ ..] = extended("BEGIN", &[], 0);
        assert_eq!(a.send([parse]).await, Err("57P03".to_owned()));
        a.engine = engine;
        a.send(rest.into_iter().chain([Request::Sync])).await.unwrap();
        assert_eq!(a.refusal("INSERT INTO t VALUES (2)").await, "25P02");
    });
}

const TEN: &str = "CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t SELECT g, 0 FROM generate_series(1, 10) g";

async fn open_portal(client: &mut Connection, name: &'static str, text: &str) {
    let [parse, ..] = extended(text, &[], 0);
    let (portal, formats) = (Bytes::from(name), Formats::default);
    let bind = Request::Bind(Bind {
        portal: portal.clone(),
        statement: Bytes::new(),
        parameter_formats: formats(),
        parameters: Vec::new(),
        result_formats: formats(),
    });
    client
        .send([parse, bind, Request::Execute { portal, row_limit: 3 }, Request::Sync])
        .await
        .unwrap();
}

async fn rest_of(client: &mut Connection, name: &'static str) -> Outcome {
    client.send([Request::Execute { portal: name.into(), row_limit: 0 }, Request::Sync]).await
}

#[test]
fn a_portal_that_is_lost_gives_an_error() {
    simulate(0..1, |world| async move {
        let (_cluster, mut a, _) = pair(&world).await;
        a.run(TEN).await;
        for end in ["ROLLBACK TO s", "COMMIT; BEGIN"] {
            a.run("BEGIN; SAVEPOINT s").await;
            open_portal(&mut a, "p", "SELECT id FROM t").await;
            a.run(end).await;
            assert_eq!(rest_of(&mut a, "p").await, Err("34000".to_owned()));
            a.run("ROLLBACK").await;
        }
        a.run("BEGIN").await;
        open_portal(&mut a, "failing", "SELECT 10 / (8 - id) FROM t").await;
        open_portal(&mut a, "p", "SELECT id FROM t").await;
        a.run("INSERT INTO t VALUES (11)").await;
        assert_eq!(rest_of(&mut a, "p").await.unwrap().len(), 7);
        assert_eq!(rest_of(&mut a, "p").await.unwrap().len(), 0);
        assert_eq!(rest_of(&mut a, "failing").await, Err("22012".to_owned()));
    });
}

#[test]
fn a_portal_has_the_columns_that_were_described() {
    simulate(0..1, |world| async move {
        let (_cluster, mut a, mut b) = pair(&world).await;
        a.run(TEN).await;
        let [parse, bind, describe, execute] = extended("SELECT * FROM t", &[], 0);
        a.send([parse, bind, describe]).await.unwrap();
        b.run("ALTER TABLE t DROP n").await;
        assert_eq!(a.send([execute, Request::Sync]).await, Err("0A000".to_owned()));
    });
}

#[test]
fn a_held_cursor_is_where_its_client_left_it_or_gone_with_its_rows() {
    simulate(0..1, |world| async move {
        let (_cluster, mut a, mut b) = pair(&world).await;
        const DECLARE: &str = "DECLARE c CURSOR WITH HOLD FOR SELECT id FROM t";
        a.run(TEN).await;
        a.run(&format!("BEGIN; SAVEPOINT s; {DECLARE}; ROLLBACK TO s; COMMIT")).await;
        assert_eq!(a.refusal("FETCH c").await, "34000");
        a.run(DECLARE).await;
        a.run(&format!("BEGIN; CLOSE c; {DECLARE}; ROLLBACK")).await;
        assert_eq!(a.refusal("FETCH c").await, "34000");

        a.run(DECLARE).await;
        a.run("BEGIN; SELECT n FROM t WHERE id = 1; FETCH 2 c").await;
        b.run("UPDATE t SET n = 100000").await;
        assert_eq!(a.refusal("UPDATE t SET n = 2 WHERE id = 1").await, "40001");
        assert_eq!(a.run("ROLLBACK; FETCH c").await, "3");
    });
}

#[test]
fn a_row_that_is_locked_is_the_latest() {
    for before in ["DECLARE c CURSOR FOR SELECT * FROM other", "LOCK other"] {
        simulate(0..1, move |world| async move {
            let (_cluster, mut a, mut b) = pair(&world).await;
            a.run(&format!("{TEN}; CREATE TABLE other (n int)")).await;
            a.run(&format!("BEGIN; {before}")).await;
            b.run("UPDATE t SET n = 1; DELETE FROM t WHERE id = 1").await;
            assert_eq!(
                a.run("SELECT * FROM t ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED").await,
                "2|1"
            );
            b.run("UPDATE t SET n = 2 WHERE id = 3").await;
            assert_eq!(a.run("SELECT n FROM t WHERE id = 3 FOR UPDATE").await, "2");
        });
    }
}

#[test]
fn the_holder_of_an_advisory_lock_sees_what_the_last_has_committed() {
    simulate(0..1, |world| async move {
        let (_cluster, mut a, mut b) = pair(&world).await;
        a.run(&format!("{TEN}; CREATE TABLE other (n int)")).await;
        a.run("BEGIN; DECLARE c CURSOR FOR SELECT * FROM other").await;
        b.run("SELECT pg_advisory_xact_lock(1); UPDATE t SET n = 1").await;
        a.run("SELECT pg_advisory_xact_lock(1)").await;
        assert_eq!(a.run("SELECT n FROM t WHERE id = 1").await, "1");
    });
}

#[test]
fn a_cursor_or_a_procedure_locks_its_rows() {
    const LOCK: &str = "FROM t WHERE id = 1 FOR UPDATE";
    simulate(0..1, |world| async move {
        let (_cluster, mut a, mut b) = pair(&world).await;
        a.run(&format!(
            "{TEN}; CREATE PROCEDURE take() LANGUAGE plpgsql AS 'BEGIN PERFORM {LOCK}; END'"
        ))
        .await;
        for text in ["FETCH c", "CALL take()"] {
            a.run("BEGIN").await;
            if text == "FETCH c" {
                a.run(&format!("DECLARE c CURSOR FOR SELECT id {LOCK}")).await;
            }
            a.run(text).await;
            assert_eq!(b.refusal(&format!("SELECT {LOCK} NOWAIT")).await, "55P03");
            a.run("ROLLBACK").await;
        }
    });
}

#[test]
fn a_transaction_that_becomes_read_only_meets_no_conflict() {
    simulate(0..1, |world| async move {
        let (_cluster, mut a, mut b) = pair(&world).await;
        a.run(TEN).await;
        for begin in ["SET transaction_read_only = on", "SELECT 1; SET TRANSACTION READ ONLY"] {
            a.run(&format!("BEGIN; {begin}")).await;
            let first = a.run("SELECT n FROM t WHERE id = 1").await;
            b.run("UPDATE t SET n = n + 1").await;
            assert_eq!(a.run("SELECT n FROM t WHERE id = 2").await, first);
            a.run("COMMIT").await;
        }
    });
}

#[test]
fn reset_all_keeps_the_role() {
    simulate(0..1, |world| async move {
        let (_cluster, mut a, _) = pair(&world).await;
        a.run("CREATE ROLE clerk; SET ROLE clerk").await;
        assert_eq!(a.run("RESET ALL; SELECT current_user").await, "clerk");
        assert_eq!(a.run("SHOW role").await, "clerk");
        a.run("DISCARD ALL").await;
        assert_eq!(a.run("SELECT current_user").await, "conclave");
    });
}

#[test]
fn a_commit_that_fails_leaves_what_was_prepared() {
    simulate(0..1, |world| async move {
        let (_cluster, mut a, _) = pair(&world).await;
        a.run(&format!("{TEN}; CREATE TABLE child (id int REFERENCES t INITIALLY DEFERRED)")).await;
        assert_eq!(a.refusal("INSERT INTO child VALUES (0); PREPARE p AS SELECT 1").await, "23503");
        assert_eq!(a.run("EXECUTE p").await, "1");
    });
}

#[test]
fn the_warning_of_a_deferred_trigger_comes_back_from_the_hub() {
    simulate(0..2, |world| async move {
        let (_cluster, mut a, mut b) = hot_table(&world).await;
        a.run(
            "CREATE FUNCTION warn() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN RAISE WARNING 'look'; RETURN NULL; END $$;
             CREATE CONSTRAINT TRIGGER warn AFTER UPDATE ON t INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION warn()",
        )
        .await;
        for client in [&mut a, &mut b] {
            client.run("UPDATE t SET n = n + 1 WHERE id = 1").await;
            assert_eq!(client.inbox.notices, 1);
        }
    });
}

#[test]
fn earlier_statements_keep_their_search_path_when_a_commit_is_routed() {
    simulate(0..2, |world| async move {
        let (_cluster, mut a, mut b) = hot_table(&world).await;
        a.run("CREATE SCHEMA other; CREATE TABLE other.t (id text PRIMARY KEY, n int)").await;
        for client in [&mut a, &mut b] {
            let update = extended("UPDATE t SET n = n + 1 WHERE id = $1", &[1], 0);
            let [parse, bind, _, execute] =
                extended("SELECT set_config('search_path', 'other', true)", &[], 0);
            let begin = extended("BEGIN", &[], 0);
            let requests =
                begin.into_iter().chain(update).chain([parse, bind, execute, Request::Sync]);
            client.send(requests).await.unwrap();
            client.run("COMMIT").await;
        }
        assert_eq!(a.run("SELECT n FROM t WHERE id = 1").await, "2");
    });
}
