//! Nothing that a client sends may run, wait or grow without bound.

use std::time::Duration;

use conclave_simulator::simulate;
use futures::future::join;

use crate::{assert_sound, connect, start};

#[test]
fn a_statement_can_be_cancelled_or_timed_out() {
    simulate(0..1, |world| async move {
        let cluster = start(&world, 1).await;
        let mut connection = connect(&cluster, 1).await;
        connection.run("CREATE TABLE t (x int)").await;
        let endless = ["SELECT pg_sleep(1000)", "COPY t FROM STDIN"];
        for text in endless {
            let canceller = connection.session.canceller().clone();
            let cancel = async {
                world.sleep(Duration::from_millis(50)).await;
                canceller.cancel();
            };
            assert_eq!(join(connection.refusal(text), cancel).await.0, "57014");
            assert_eq!(
                connection.refusal(&format!("SET statement_timeout = 50; {text}")).await,
                "57014"
            );
        }
        let busy = [
            "DO $$ BEGIN LOOP BEGIN NULL; EXCEPTION WHEN OTHERS THEN END; END LOOP; END $$",
            "SELECT count(*) FROM generate_series(1, 1e15)",
        ];
        for text in busy {
            let canceller = connection.session.canceller().clone();
            assert_eq!(
                join(connection.refusal(text), async { canceller.cancel() }).await.0,
                "57014"
            );
        }
        assert_eq!(connection.run("SELECT 1").await, "1");
    });
}

#[test]
fn memory_and_nesting_are_bounded() {
    simulate(0..1, |world| async move {
        let cluster = start(&world, 1).await;
        let mut connection = connect(&cluster, 1).await;
        let many = "generate_series(1, 100000) g";
        // What cannot spill.
        for text in [
            "SELECT array_agg(g) FROM {}",
            "SELECT 0 = ANY (SELECT g FROM {})",
            "WITH RECURSIVE r (n) AS (SELECT 1 UNION SELECT n + 1 FROM r) SELECT count(*) FROM r",
        ] {
            assert_eq!(connection.refusal(&text.replace("{}", many)).await, "53200");
        }
        assert_eq!(
            connection.run(&format!("SELECT g FROM {many} ORDER BY -g LIMIT 1")).await,
            "100000"
        );

        let sorted = connection
            .query("SELECT g * 7919 % 9001 FROM generate_series(1, 9000) g ORDER BY 1")
            .await
            .unwrap();
        assert!(sorted.into_iter().eq((1..=9000).map(|n| n.to_string())));

        let deep = format!("{}SELECT f(n + 1){}", "SELECT (".repeat(20), ")".repeat(20));
        for body in ["SELECT f(n + 1)", &deep] {
            connection
                .run(&format!(
                    "CREATE OR REPLACE FUNCTION f(n int) RETURNS int LANGUAGE sql AS '{body}'"
                ))
                .await;
            assert_eq!(connection.refusal("SELECT f(1)").await, "54001");
        }
        connection.run("CREATE VIEW v0 AS SELECT 1 AS x").await;
        for depth in 1.. {
            let view =
                format!("CREATE VIEW v{depth} AS SELECT x + 1 AS x FROM v{} ORDER BY 1", depth - 1);
            match connection.query(&format!("{view}; SELECT x - 1 FROM v{depth}")).await {
                Ok(rows) => assert_eq!(rows, [depth.to_string()]),
                Err(state) => return assert!(depth > 10 && state == "54001"),
            }
        }
    });
}

#[test]
fn a_key_may_be_too_long_to_store_but_not_to_look_for() {
    simulate(0..1, |world| async move {
        let cluster = start(&world, 1).await;
        let mut connection = connect(&cluster, 1).await;
        connection.run("CREATE TABLE t (k text PRIMARY KEY, u text UNIQUE, v text)").await;
        connection.run("INSERT INTO t VALUES (repeat('k', 900), 'u', 'v')").await;
        let long = "k".repeat(5000);
        assert_eq!(connection.refusal(&format!("INSERT INTO t VALUES ('{long}')")).await, "54000");
        assert_eq!(
            connection.refusal(&format!("INSERT INTO t VALUES ('a'), ('{long}')")).await,
            "54000"
        );
        assert_eq!(connection.refusal(&format!("UPDATE t SET u = '{long}'")).await, "54000");
        let counts =
            ["=", "<", ">="].map(|sign| format!("SELECT count(*) FROM t WHERE k {sign} '{long}';"));
        assert_eq!(connection.run(&counts.concat()).await, "0 1 0");
        assert_sound(&cluster, 1).await;
    });
}

#[test]
fn an_overflow_value_may_have_a_long_key() {
    simulate(0..1, |world| async move {
        let cluster = start(&world, 1).await;
        let mut connection = connect(&cluster, 1).await;
        connection.run("CREATE TABLE t (k text PRIMARY KEY, u text UNIQUE, v text)").await;
        connection.run("INSERT INTO t VALUES (repeat('k', 900), 'u', repeat('v', 100000))").await;
        assert_eq!(
            connection.run("UPDATE t SET u = 'w' WHERE u = 'u' RETURNING length(v)").await,
            "100000"
        );
        assert_sound(&cluster, 1).await;
    });
}
