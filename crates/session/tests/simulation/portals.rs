//! What a driver prepares and closes leaves no trace in the transactions that follow.

use bytes::Bytes;
use conclave_session::{Request, Target, TransactionStatus};
use conclave_simulator::simulate;

use crate::connection::{Connection, extended};
use crate::read_committed::{GRANT, log_in};
use crate::{pair, waits_for};

const TABLE: &str =
    "CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t SELECT generate_series(1, 1000), 0";
const CREDIT: &str = "UPDATE t SET n = n + 1 WHERE id = 1 RETURNING n";
const BALANCE: &str = "SELECT n FROM t WHERE id = 1";

async fn fetch_one(client: &mut Connection, text: &str, closes: bool) {
    let close = closes.then(|| Request::Close(Target::Portal(Bytes::new())));
    client
        .send(extended(text, &[], 1).into_iter().chain(close).chain([Request::Sync]))
        .await
        .unwrap();
}

#[test]
fn read_committed_sees_past_a_portal_that_has_lost_its_name() {
    simulate(0..2, async |world| {
        let (cluster, _, mut other) = pair(&world).await;
        other.run(&format!("{TABLE}; {GRANT}")).await;
        let mut client = log_in(&cluster, 1).await;
        for first in ["SELECT count(*) FROM t", "SELECT n FROM t WHERE id = 2", BALANCE] {
            for ending in ["close", "bind", "query"] {
                client.run("BEGIN").await;
                fetch_one(&mut client, first, ending == "close").await;
                for _ in 0..2 {
                    let committed = other.query(CREDIT).await;
                    let portal = extended(BALANCE, &[], 1).into_iter().chain([Request::Sync]);
                    let read = match ending {
                        "bind" => client.send(portal).await,
                        _ => client.query(BALANCE).await,
                    };
                    assert_eq!(read, committed, "{first}, {ending}");
                }
                client.run("COMMIT").await;
            }
        }
    });
}

#[test]
fn a_closed_portal_is_not_read_on_nor_opened_again_by_a_replay() {
    let coverage = simulate(0..2, async |world| {
        let (_cluster, mut client, mut other) = pair(&world).await;
        other.run(TABLE).await;
        client.run(&format!("BEGIN ISOLATION LEVEL REPEATABLE READ; {CREDIT}")).await;
        fetch_one(&mut client, "SELECT n FROM t ORDER BY id", true).await;
        other.run("UPDATE t SET n = 9 WHERE id = 900").await;
        client.run(&format!("{CREDIT}; COMMIT")).await;

        let exists = "SELECT id FROM t WHERE id = 900";
        client.run(&format!("BEGIN; {CREDIT}")).await;
        for _ in 0..1001 {
            let two = [extended(exists, &[], 1), extended(exists, &[], 1)].concat();
            client.send(two.into_iter().chain([Request::Sync])).await.unwrap();
        }
        other.run("UPDATE t SET n = 10 WHERE id = 900").await;
        client.run(&format!("{exists}; DECLARE c CURSOR FOR SELECT 1; COMMIT")).await;
    });
    coverage.assert_reached(&["sql: replayed an interactive transaction"]);
}

#[test]
fn a_report_reads_as_of_its_first_query_whatever_precedes_that() {
    simulate(0..2, async |world| {
        let (_cluster, mut client, mut other) = pair(&world).await;
        other.run(TABLE).await;
        client.run("SET default_transaction_read_only = on").await;
        client.run("SET idle_in_transaction_session_timeout = 500").await;
        for before in ["", "BEGIN", "BEGIN; SAVEPOINT s", "BEGIN; PREPARE p AS TABLE t"] {
            let [parse, rest @ ..] = extended(BALANCE, &[], 0);
            client.run(before).await;
            client.send([parse]).await.unwrap();
            let is_idle = client.session.idle_limit().is_none() && !client.session.holds_engine();
            assert_eq!(is_idle, before.is_empty());
            let committed = other.query(CREDIT).await;
            assert_eq!(client.send(rest.into_iter().chain([Request::Sync])).await, committed);
            if !before.is_empty() {
                other.run(CREDIT).await;
                assert_eq!(client.query(&format!("{BALANCE}; COMMIT")).await, committed);
            }
        }
    });
}

#[test]
fn a_copy_that_is_cancelled_as_it_begins_passes_over_its_first_sync() {
    simulate(0..2, async |world| {
        let (_cluster, mut client, _) = pair(&world).await;
        client.run(TABLE).await;
        client.inbox.cancels_copy = Some(client.session.canceller().clone());
        for before in ["", "BEGIN", "BEGIN; SAVEPOINT s"] {
            client.run(before).await;
            let copy = extended("COPY t FROM STDIN", &[], 0).into_iter().chain([Request::Sync]);
            assert_eq!(client.send(copy).await.unwrap_err(), "57014");
            assert_eq!(client.inbox.status, None);
            client.send([Request::Sync]).await.unwrap();
            assert_eq!(client.inbox.status == Some(TransactionStatus::Idle), before.is_empty());
            client.run("ROLLBACK").await;
        }
    });
}

#[test]
fn framing_that_has_left_is_not_sent_again_by_another_run() {
    simulate(0..2, async |world| {
        let (_cluster, mut client, mut other) = pair(&world).await;
        client.run(TABLE).await;
        other.run(&format!("BEGIN; {CREDIT}")).await;
        let [parse, ..] = extended(BALANCE, &[], 0);
        let many = std::iter::repeat_n(parse, 5000).chain(extended(CREDIT, &[], 0));
        (client.inbox.parsed, client.inbox.described) = (0, 0);
        let sent = waits_for(&world, client.send(many.chain([Request::Sync])), other.run("COMMIT"));
        assert_eq!(sent.await.unwrap(), ["2"]);
        assert!(client.inbox.flushes > 0);
        assert_eq!((client.inbox.parsed, client.inbox.described), (5001, 1));
    });
}

#[test]
fn a_cursor_whose_fetch_has_timed_out_skips_no_rows() {
    simulate(0..2, async |world| {
        let (_cluster, mut client, mut other) = pair(&world).await;
        client.run(&format!("{TABLE}; SET lock_timeout = 300")).await;
        let (query, portal) = ("SELECT id FROM t ORDER BY id FOR UPDATE", || Bytes::from("p"));
        let execute = vec![Request::Execute { portal: portal(), row_limit: 10 }, Request::Sync];
        for fetch in [execute, vec![Request::Query("FETCH 10 FROM c".into())]] {
            other.run("BEGIN; SELECT FROM t WHERE id = 15 FOR UPDATE").await;
            client.run(&format!("BEGIN; DECLARE c CURSOR FOR {query}")).await;
            let [parse, Request::Bind(mut bind), ..] = extended(query, &[], 0) else {
                unreachable!("a statement is bound once it is parsed")
            };
            bind.portal = portal();
            client
                .send([parse, Request::Bind(bind)].into_iter().chain(fetch.clone()))
                .await
                .unwrap();
            client.run("SAVEPOINT s").await;
            assert_eq!(client.send(fetch.clone()).await.unwrap_err(), "55P03");
            client.run("ROLLBACK TO s").await;
            other.run("ROLLBACK").await;
            assert_eq!(client.send(fetch).await.unwrap_err(), "55000");
            client.run("ROLLBACK").await;
        }
    });
}

#[test]
fn no_text_is_read_in_an_encoding_that_its_batch_has_left() {
    simulate(0..1, async |world| {
        let (_cluster, mut client, _) = pair(&world).await;
        let latin = "SELECT FROM set_config('client_encoding', 'latin1', false)";
        for (first, answer) in [("SET lock_timeout = 1", Ok("1")), (latin, Err("0A000"))] {
            let both = [extended(first, &[], 0), extended("SELECT length('é')", &[], 0)].concat();
            let outcome = client.send(both.into_iter().chain([Request::Sync])).await;
            assert_eq!(outcome.map(|it| it.concat()).as_deref().map_err(|it| &**it), answer);
        }
    });
}

#[test]
fn a_portal_of_read_committed_keeps_its_rows_beside_a_later_commit() {
    simulate(0..2, async |world| {
        let (cluster, _, mut other) = pair(&world).await;
        other.run(&format!("{TABLE}; {GRANT}")).await;
        let (mut client, portal) = (log_in(&cluster, 1).await, || Bytes::from("p"));
        let fetch = || [Request::Execute { portal: portal(), row_limit: 1 }, Request::Sync];
        for begin in ["BEGIN READ ONLY", "BEGIN"] {
            let [parse, Request::Bind(mut bind), ..] =
                extended("SELECT n FROM t ORDER BY id", &[], 0)
            else {
                unreachable!("a statement is bound once it is parsed")
            };
            bind.portal = portal();
            client.run(begin).await;
            let first = client.send([parse, Request::Bind(bind)].into_iter().chain(fetch())).await;
            other.run("UPDATE t SET n = n + 1 WHERE id < 9").await;
            assert_eq!(client.send(fetch()).await, first);
            assert_eq!(client.run(BALANCE).await, other.run(BALANCE).await);
            assert_eq!(client.send(fetch()).await, first);
            client.run("COMMIT").await;
        }
    });
}

#[test]
fn a_portal_that_is_older_than_a_savepoint_is_spent_but_not_gone_after_going_back() {
    simulate(0..1, async |world| {
        let (_cluster, mut client, _) = pair(&world).await;
        client.run(TABLE).await;
        let run = || [Request::Execute { portal: "p".into(), row_limit: 0 }, Request::Sync];
        for text in
            ["SELECT 1 / (9 - id) FROM t", "DELETE FROM t WHERE id = 1", "INSERT INTO t VALUES (1)"]
        {
            let [parse, Request::Bind(mut bind), ..] = extended(text, &[], 0) else {
                unreachable!("a statement is bound once it is parsed")
            };
            bind.portal = "p".into();
            client.run("BEGIN").await;
            client.send([parse, Request::Bind(bind), Request::Sync]).await.unwrap();
            client.run("SAVEPOINT s").await;
            assert_eq!(client.send(run()).await.is_ok(), text.starts_with("DELETE"));
            client.run("ROLLBACK TO s").await;
            assert_eq!(client.send(run()).await, Err("55000".into()), "{text}");
            client.run("ROLLBACK").await;
        }
    });
}

#[test]
fn a_portal_that_was_bound_after_a_savepoint_goes_with_that() {
    simulate(0..1, async |world| {
        let (_cluster, mut client, _) = pair(&world).await;
        client.run(TABLE).await;
        let bind = || {
            let [parse, Request::Bind(mut bind), ..] = extended(CREDIT, &[], 0) else {
                unreachable!("a statement is bound once it is parsed")
            };
            bind.portal = "p".into();
            [parse, Request::Bind(bind), Request::Sync]
        };
        let run = || [Request::Execute { portal: "p".into(), row_limit: 0 }, Request::Sync];
        let cases: [(&[&str], bool); 7] = [
            (&["ROLLBACK TO s"], false),
            (&["MOVE nowhere", "ROLLBACK TO s"], false),
            (&["SAVEPOINT s; RELEASE s; ROLLBACK TO s"], false),
            (&["SAVEPOINT u; SELECT 1 / 0; SAVEPOINT s", "ROLLBACK TO s"], false),
            (&["SAVEPOINT s; ROLLBACK TO s"], true),
            (&["SAVEPOINT u; SELECT 1 / 0; ROLLBACK TO s", "ROLLBACK TO u"], true),
            (&["SAVEPOINT u; SELECT 1 / 0; COMMIT", "ROLLBACK TO u"], true),
        ];
        for ((texts, is_kept), is_run) in cases.into_iter().flat_map(|it| [(it, true), (it, false)])
        {
            client.run("BEGIN; SAVEPOINT s").await;
            client.send(bind()).await.unwrap();
            for text in texts {
                _ = client.query(text).await;
            }
            let (outcome, error) = match is_run {
                true => (client.send(run()).await, (!is_kept).then_some("34000")),
                false => (client.send(bind()).await, is_kept.then_some("42P03")),
            };
            assert_eq!(outcome.err().as_deref(), error, "{texts:?}");
            client.run("ROLLBACK").await;
        }
    });
}

#[test]
fn a_close_after_an_error_is_skipped() {
    simulate(0..1, async |world| {
        let (_cluster, mut client, _) = pair(&world).await;
        let [parse, Request::Bind(mut bind), ..] = extended("SELECT 1", &[], 0) else {
            unreachable!("a statement is bound once it is parsed")
        };
        bind.portal = "p".into();
        client.run("BEGIN").await;
        client.send([parse, Request::Bind(bind), Request::Sync]).await.unwrap();
        client.run("SAVEPOINT s").await;
        let rest = [Request::Close(Target::Portal("p".into())), Request::Sync];
        client.send(extended("SELECT 1 / 0", &[], 0).into_iter().chain(rest)).await.unwrap_err();
        client.run("ROLLBACK TO s").await;
        client
            .send([Request::Execute { portal: "p".into(), row_limit: 0 }, Request::Sync])
            .await
            .unwrap();
    });
}

#[test]
fn what_is_skipped_after_an_error_leaves_a_portal_where_it_was() {
    simulate(0..1, async |world| {
        let (_cluster, mut client, _) = pair(&world).await;
        client.run(TABLE).await;
        let close = || Request::Close(Target::Portal("p".into()));
        let next = || Request::Execute { portal: "p".into(), row_limit: 1 };
        let bind = |text| {
            let [parse, Request::Bind(mut bind), ..] = extended(text, &[], 0) else {
                unreachable!("a statement is bound once it is parsed")
            };
            bind.portal = "p".into();
            [parse, Request::Bind(bind)]
        };
        for (mistake, count, later) in [
            ("SELECT 1 / 0", 4, "SELECT"),
            ("SELECT 1 / 0", 4, "RELEASE s"),
            ("SELECT 1 / 0", 4, "COMMIT"),
            ("TABLE nowhere", 1, ""),
        ] {
            for is_skipped in [true, false] {
                client.run("BEGIN").await;
                let opening = bind("SELECT generate_series(1, 5)").into_iter();
                client.send(opening.chain([next(), Request::Sync])).await.unwrap();
                client.run("SAVEPOINT s").await;
                let mut batch = Vec::from_iter(extended(mistake, &[], 0).into_iter().take(count));
                batch.extend(extended(later, &[], 0).into_iter().filter(|_| !later.is_empty()));
                batch.insert(if is_skipped { batch.len() } else { 0 }, close());
                batch.extend(bind("SELECT 9").into_iter().chain([next(), Request::Sync]));
                client.send(batch).await.unwrap_err();
                client.run("ROLLBACK TO s").await;
                let expected = if is_skipped { Ok(vec!["2".into()]) } else { Err("34000".into()) };
                assert_eq!(client.send([next(), Request::Sync]).await, expected, "{mistake}");
                client.run("ROLLBACK").await;
            }
        }
    });
}
