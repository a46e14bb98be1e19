//! A session and its client agree on whether a transaction is open, committed or at its end.

use bytes::Bytes;
use conclave_simulator::simulate;
use conclave_sql::{Request, TransactionStatus};

use crate::connection::extended;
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
