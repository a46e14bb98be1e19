//! `pg_stat_statements` counts each call once, wherever and however often it has run.

use std::time::Duration;

use conclave_session::{Engine, Request};
use conclave_simulator::{World, simulate};
use conclave_transaction::testing::Cluster;
use futures::future::join;

use crate::connection::{Connection, extended};
use crate::remote_sessions::hot_table;
use crate::{connect, pair, start};

const ADD: &str = "UPDATE t SET n = n + 1 WHERE id IN (1, 2)";
const ADDS: &str = "UPDATE t SET n = n + $_ WHERE id IN%";

/// Of the statements whose texts are like the pattern.
pub async fn shown(watcher: &mut Connection, columns: &str, pattern: &str) -> String {
    let rows = format!("SELECT {columns} FROM pg_stat_statements WHERE query LIKE '{pattern}'");
    watcher.run(&format!("{rows} ORDER BY query")).await
}

/// With a connection to another instance than the home of the hot table, and the number of that home.
pub async fn away_from_home(world: &World) -> (Cluster<Engine>, Connection, u16) {
    world.configure(|settings| settings.buggify = false);
    let (cluster, mut a, mut b) = hot_table(world).await;
    let mut homes = Vec::new();
    for client in [&mut a, &mut b] {
        client.run("SELECT pg_stat_statements_reset()").await;
        client.run(ADD).await;
        homes.push(shown(client, "home_calls", ADDS).await);
    }
    a.run("SELECT pg_stat_statements_reset()").await;
    match [&*homes[0], &*homes[1]] {
        ["0", "1"] => (cluster, b, 1),
        ["1", "0"] => (cluster, a, 2),
        ["1", "1"] => (cluster, a, 3),
        other => panic!("the table has no home: {other:?}"),
    }
}

#[test]
fn a_call_is_counted_once_on_every_path() {
    let coverage = simulate(0..4, |world| async move {
        let (cluster, mut client, home) = away_from_home(&world).await;
        let engine = client.engine.clone().unwrap();
        client.run("update t set n = n + 7 where id in (1, 3) -- not lifted").await;
        let portal = extended("UPDATE t SET n = n + $1 WHERE id IN (1, $2)", &[1, 4], 0);
        client.send(portal.into_iter().chain([Request::Sync])).await.unwrap();
        for statement in ["BEGIN", ADD, ADD, "COMMIT"] {
            client.run(statement).await;
        }
        let mut client = Connection::new(engine.clone(), "conclave", true);
        for _ in 0..6 {
            client.call(ADD).await.unwrap();
        }
        client.pipeline(&format!("BEGIN; {ADD}; COMMIT"), 20).await;
        assert_eq!(
            client.call("UPDATE t SET n = n + -99 WHERE id IN (3, 3)").await,
            Err("23514".into())
        );
        let mut at_home = connect(&cluster, home).await;
        at_home.run(ADD).await;

        // Each new shape is seen once, and then has three trials.
        let columns = "calls, rows, origin_calls, home_calls, fast_path_calls, slow_path_reasons";
        let expected = r#"31|61|1|30|18|{"form": 3, "on_trial": 8, "open_transaction": 2}"#;
        let query = format!(
            "SELECT {columns} FROM pg_stat_statements WHERE query ILIKE '{ADDS}'
             AND 0 < min_exec_time AND min_exec_time < mean_exec_time AND mean_exec_time < max_exec_time"
        );
        assert_eq!(at_home.run(&query).await, expected);
        assert_eq!(shown(&mut client, "calls, rows", "COMMIT").await, "21|0");
    });
    coverage.assert_reached(&[
        "sql: an interactive transaction moved to the hub",
        "sql: a hub went on with a chain",
    ]);
}

#[test]
fn rows_and_times_are_those_of_the_statement() {
    simulate(0..1, |world| async move {
        let (_cluster, mut a, mut b) = pair(&world).await;
        let resume = || Request::Execute { portal: Default::default(), row_limit: 2 };
        let opening = extended("SELECT generate_series(1, 5)", &[], 2);
        a.send(opening.into_iter().chain([resume(), resume(), Request::Sync])).await.unwrap();
        assert_eq!(shown(&mut b, "calls, rows", "SELECT generate%").await, "1|5");

        a.run("SELECT pg_sleep(1)").await;
        b.run("BEGIN; SELECT pg_sleep(4); SELECT pg_sleep(6); COMMIT").await;
        let times =
            "calls, shared_time_calls, round(total_exec_time / 1000), round(min_exec_time / 1000),
            round(mean_exec_time / 1000), round(max_exec_time / 1000)";
        assert_eq!(shown(&mut a, times, "SELECT pg_sleep%").await, "3|2|11|1|4|5");
        assert_eq!(shown(&mut a, "calls, total_exec_time", "BEGIN").await, "1|0");
    });
}

#[test]
fn failed_attempts_and_declines_belong_to_their_statement() {
    simulate(0..2, |world| async move {
        let (_cluster, mut client, _) = away_from_home(&world).await;
        let procedure = "CREATE PROCEDURE speak(size int) LANGUAGE plpgsql AS 'BEGIN UPDATE t SET n = 1 WHERE id = 1;
            IF size > 0 THEN RAISE EXCEPTION ''%'', repeat(''x'', size); END IF; END'";
        client.run(procedure).await;
        for _ in 0..6 {
            client.call("CALL speak(0)").await.unwrap();
        }
        // It is declined in its chain, and again the long way.
        assert_eq!(client.call("CALL speak(200000)").await, Err("P0001".into()));
        let columns = "calls, declines, decline_reasons";
        assert_eq!(shown(&mut client, columns, "CALL speak%").await, r#"6|2|{"large_answer": 2}"#);

        let columns = "calls, failed_attempts, failed_attempt_causes";
        client.run("BEGIN; SELECT 2 AS two; SET transaction_read_only = on").await;
        client.run("COMMIT").await;
        assert_eq!(
            shown(&mut client, columns, "SELECT $1 AS two").await,
            r#"1|1|{"needs_snapshot": 1}"#
        );
    });
}

#[test]
fn a_call_that_outlives_its_hub_is_counted_once() {
    simulate(0..6, |world| async move {
        let (cluster, mut client, home) = away_from_home(&world).await;
        let pay = async {
            for _ in 0..20 {
                client.call(ADD).await.unwrap();
                for statement in ["BEGIN", ADD, "COMMIT"] {
                    client.run(statement).await;
                }
            }
        };
        let kill = async {
            world.sleep(Duration::from_micros(*world.choose(&[8000, 13_000, 21_000]))).await;
            cluster.node(home).kill();
        };
        join(pay, kill).await;
        assert_eq!(shown(&mut client, "calls, rows, home_calls > 0", ADDS).await, "40|80|t");
    });
}

#[test]
fn a_flood_of_shapes_evicts_neither_the_frequent_nor_the_slow() {
    simulate(0..1, |world| async move {
        let cluster = start(&world, 1).await;
        let mut client = connect(&cluster, 1).await;
        client.run("SELECT pg_sleep(1)").await;
        client.run(&"SELECT 1 AS often;".repeat(500)).await;
        for round in 0..25 {
            let shapes = (0..100).map(|it| format!("SELECT 1 AS c{round}_{it};"));
            client.run(&String::from_iter(shapes)).await;
        }
        client.run(&format!("SELECT pg_sleep(1){}", ", current_date".repeat(200))).await;
        let bounds = "SELECT count(*), max(octet_length(query)) FROM pg_stat_statements";
        assert_eq!(client.run(bounds).await, "903|1024");
        assert_eq!(
            client.run("SELECT dealloc, stats_reset < now() FROM pg_stat_statements_info").await,
            "16|t"
        );
        assert_eq!(shown(&mut client, "calls", "%often").await, "500");
        assert_eq!(shown(&mut client, "calls", "SELECT pg_sleep($1)").await, "1");
    });
}

#[test]
fn a_role_sees_only_its_own_texts_and_nobody_sees_a_value() {
    simulate(0..2, |world| async move {
        let (cluster, mut administrator, _) = pair(&world).await;
        administrator.run("CREATE USER bank PASSWORD 'secret'; CREATE USER rival").await;
        administrator.run("DO $$ BEGIN PERFORM 'secret'; END $$ /* secret */").await;
        let log_in =
            async |node, name| Connection::new(cluster.next_life(node).await.layers, name, false);
        let (mut bank, mut rival) = (log_in(1, "bank").await, log_in(2, "rival").await);
        bank.run("SELECT 'secret' AS ours").await;
        rival.run("SELECT 'secret' AS theirs").await;
        let all = "SELECT query, queryid IS NULL, count(*) FROM pg_stat_statements GROUP BY 1, 2 ORDER BY 2";
        assert_eq!(bank.run(all).await, "SELECT $1 AS ours|f|1 <insufficient privilege>|t|4");
        let owner = "(SELECT rolname FROM pg_roles WHERE oid = userid)";
        assert_eq!(shown(&mut administrator, owner, "%AS theirs").await, "rival");
        assert_eq!(shown(&mut administrator, "query", "%secret%").await, "");
        let created = "CREATE USER bank PASSWORD $1";
        assert_eq!(shown(&mut administrator, "query", "%PASSWORD%").await, created);

        assert_eq!(rival.refusal("SELECT pg_stat_statements_reset()").await, "42501");
        administrator.run("SELECT pg_stat_statements_reset()").await;
        assert_eq!(
            shown(&mut administrator, "query", "%").await,
            "SELECT pg_stat_statements_reset()"
        );
    });
}

#[test]
fn a_replay_resets_nothing() {
    simulate(0..1, |world| async move {
        let (_cluster, mut a, mut b) = pair(&world).await;
        a.run("BEGIN; SELECT pg_stat_statements_reset()").await;
        b.run("SELECT 1 AS later").await;
        a.run("SET transaction_read_only = on").await;
        assert_eq!(shown(&mut b, "failed_attempts", "SET%").await, "1");
        assert_eq!(shown(&mut b, "calls", "%later").await, "1");
    });
}

#[test]
fn the_extension_is_recorded() {
    simulate(0..1, |world| async move {
        let (_cluster, mut a, mut b) = pair(&world).await;
        let listed = "SELECT extversion FROM pg_extension WHERE extname = 'pg_stat_statements'";
        a.run("CREATE EXTENSION pg_stat_statements").await;
        assert_eq!(b.run(listed).await, "1.10");
        assert_eq!(b.refusal("CREATE EXTENSION pg_stat_statements").await, "42710");
        a.run("DROP EXTENSION pg_stat_statements").await;
        assert_eq!(b.run(listed).await, "");
    });
}

#[test]
fn nobody_is_asked_until_the_upgrade_is_finalized() {
    simulate(0..1, |world| async move {
        let cluster = crate::start_at_level_5(&world).await;
        let mut client = connect(&cluster, 1).await;
        for statement in [
            "TABLE pg_stat_statements",
            "TABLE pg_stat_statements_info",
            "SELECT pg_stat_statements_reset()",
            "CREATE EXTENSION pg_stat_statements",
        ] {
            assert_eq!(client.refusal(statement).await, "55000");
        }
    });
}
