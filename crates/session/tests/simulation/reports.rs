//! Neither workers, nor spills, nor a plan by cost change an answer.

use std::time::Duration;

use conclave_routing::Router;
use conclave_session::{Engine, Settings};
use conclave_simulator::{World, simulate};
use conclave_transaction::testing::{self, Cluster};
use futures::future::join;

use crate::connect;
use crate::connection::Connection;

/// A third of the rows of `b` have one `g`, and a ninth have none.
const TABLES: &str = "
    CREATE TABLE a (g int, k int, v int, n numeric, t text, PRIMARY KEY (g, k));
    CREATE TABLE b (k int PRIMARY KEY, g int, v int, n numeric, t text);
    CREATE INDEX ON b (v);
    INSERT INTO a SELECT i / 7, i, nullif(i * 31 % 997, 5), i % 40 * 0.5, md5((i % 900)::text)
        FROM generate_series(1, 1500) i;
    INSERT INTO b SELECT i * 2, CASE WHEN i % 3 = 0 THEN 8 WHEN i % 9 <> 1 THEN i * 17 % 400 END,
        i * 7 % 1200, i % 30, md5((i % 1100)::text) FROM generate_series(1, 1200) i";

/// Each is ordered in full, or by a key that the plan may claim to keep.
const QUERIES: &[&str] = &[
    "SELECT t, count(*), sum(v), avg(n), min(k), max(t), var_pop(v) FROM a GROUP BY t ORDER BY t",
    "SELECT count(*), sum(v::bigint + 9223372036854770000), max(t) FROM a WHERE k % 5 <> 0",
    "SELECT count(*), sum(v) FROM a WHERE k < 0",
    "SELECT g, sum(v), count(DISTINCT n) FROM a GROUP BY g ORDER BY g",
    "SELECT v % 9, count(DISTINCT t), string_agg(t, '' ORDER BY k DESC) FROM a GROUP BY 1 ORDER BY 1",
    "SELECT v % 3, md5(string_agg(t, '')) FROM (SELECT * FROM a ORDER BY g, k) s GROUP BY 1 ORDER BY 1",
    "SELECT DISTINCT t, n FROM b ORDER BY t DESC, n",
    "SELECT DISTINCT ON (t) t, k FROM a ORDER BY t, v NULLS FIRST, k",
    "SELECT t, v, k FROM a ORDER BY t DESC, v DESC NULLS LAST, k",
    "SELECT t, k FROM a ORDER BY t, k LIMIT 700 OFFSET 600",
    "SELECT t FROM a EXCEPT ALL SELECT t FROM b ORDER BY 1",
    "SELECT t FROM a INTERSECT SELECT t FROM b UNION SELECT k::text FROM b ORDER BY 1",
    "SELECT k, sum(v) OVER (ORDER BY t, k), lag(t, 700) OVER (ORDER BY k), count(*) OVER (ORDER BY n > 3) FROM a ORDER BY k",
    "SELECT k, sum(v) OVER (PARTITION BY g ORDER BY k ROWS 2 PRECEDING) FROM a ORDER BY g, k",
    "SELECT DISTINCT count(*) OVER () FROM a LEFT JOIN b ON a.g = b.g",
    "SELECT a.k, b.k, b.t FROM a JOIN b ON a.t = b.t ORDER BY 1, 2",
    "SELECT a.k, count(b.t), max(b.t) FROM a LEFT JOIN b ON a.g = b.g AND a.v < b.v GROUP BY a.g, a.k ORDER BY a.g, a.k",
    "SELECT a.k, b.k FROM a FULL JOIN b ON a.t = b.t AND a.n = b.n ORDER BY 1, 2",
    "SELECT a.k, b.t FROM a LEFT JOIN b ON b.k = a.k + 1 ORDER BY a.g, a.k",
    "SELECT x.k, y.t, b.n FROM a x JOIN a y ON y.g = x.g JOIN b ON b.v = y.v WHERE x.k % 400 = 1 ORDER BY 1, y.k, b.k",
    "SELECT k FROM a WHERE NOT EXISTS (SELECT FROM b WHERE b.t = a.t AND b.v <> a.v) ORDER BY g, k",
    "SELECT k FROM a WHERE t IN (SELECT t FROM b) AND v NOT IN (SELECT g FROM b WHERE g > 0) ORDER BY k",
    "SELECT count(*) FROM a WHERE v NOT IN (SELECT g FROM b)",
    "SELECT k FROM b WHERE g NOT IN (SELECT v FROM a WHERE a.t = b.t) ORDER BY k",
    "SELECT k, (SELECT max(t) FROM b WHERE b.g = a.g), (SELECT count(*) FROM b WHERE b.t = a.t) FROM a ORDER BY g, k",
    "SELECT k, (SELECT t FROM b WHERE b.g = a.g ORDER BY v, k LIMIT 1) FROM a WHERE g < 12 ORDER BY k",
    "SELECT k, CASE WHEN g = 9999 THEN (SELECT t FROM b WHERE b.g = a.g) END FROM a ORDER BY k",
    "WITH RECURSIVE r (n) AS (SELECT min(k) FROM a UNION SELECT k * 3 FROM r JOIN a ON k = r.n + 1) SELECT n FROM r ORDER BY 1",
    "SELECT t FROM b WHERE k IN (SELECT v FROM a) AND v > (SELECT avg(v) FROM a) ORDER BY k",
];

/// The first instance has plenty of memory, and the second so little that everything spills.
pub async fn start(world: &World) -> (Cluster<Engine>, Connection, Connection) {
    let open = async |runtime, database: conclave_transaction::Database| {
        let settings = match database.me().node.0 {
            1 => Settings::default(),
            _ => Settings {
                operator_memory_bytes: 128 << 10,
                parallel_rows: 100,
                spill_bytes: 8 << 20,
                ..Settings::default()
            },
        };
        conclave_session::start(runtime, Router::small(&database), settings)
    };
    let cluster = testing::start(world, 2, Default::default(), open).await;
    cluster.whole().await;
    let (mut roomy, tight) = (connect(&cluster, 1).await, connect(&cluster, 2).await);
    roomy.run(TABLES).await;
    (cluster, roomy, tight)
}

#[test]
fn workers_and_spills_change_no_answer() {
    simulate(0..2, |world| async move {
        let (_cluster, mut roomy, mut tight) = start(&world).await;
        for query in QUERIES {
            // A writer has no snapshot, so it keeps the plan that the rules make.
            let as_writer = format!("DELETE FROM b WHERE k = -1; {query}");
            let expected = roomy.run(&as_writer).await;
            assert_eq!(tight.run(&as_writer).await, expected, "by rules: {query}");
            tight.run("BEGIN READ ONLY").await;
            assert_eq!(tight.run(query).await, expected, "by cost: {query}");
            tight.run("COMMIT").await;
        }
        for probe in [
            "sql: started a worker",
            "sql: an operator spilled",
            "sql: partitioned a join",
            "sql: sorted a spilled join back into its order",
            "sql: joined one key's rows from disk",
        ] {
            assert!(world.probe_count(probe) > 0, "{probe}");
        }
    });
}

#[test]
fn workers_see_one_instant_while_rows_change() {
    simulate(0..3, |world| async move {
        let (_cluster, mut writer, mut reader) = start(&world).await;
        let report = "SELECT sum(total) FROM (SELECT sum(b.n) AS total FROM b JOIN b c USING (k) GROUP BY c.t) s";
        let expected = reader.run(report).await;
        let write = async {
            for _ in 0..100 {
                let [from, to] = [(); 2].map(|()| 2 * world.random_in(1..1201));
                let moves = format!(
                    "UPDATE b SET n = n - 1 WHERE k = {from}; UPDATE b SET n = n + 1 WHERE k = {to}"
                );
                writer.run(&moves).await;
            }
        };
        let read = async {
            for _ in 0..4 {
                reader.run("BEGIN READ ONLY").await;
                assert_eq!(reader.run(report).await, expected);
                reader.run("COMMIT").await;
            }
        };
        join(write, read).await;
    });
}

#[test]
fn a_cancelled_report_gives_back_what_it_has_spilled() {
    simulate(0..2, |world| async move {
        let (_cluster, _, mut tight) = start(&world).await;
        tight.run("BEGIN READ ONLY").await;
        let canceller = tight.session.canceller().clone();
        let cancel = async {
            while world.probe_count("sql: an operator spilled") < 5 {
                world.sleep(Duration::from_millis(1)).await;
            }
            canceller.cancel();
        };
        let report = "SELECT count(*) FROM (SELECT DISTINCT a.t, b.t FROM a, b) pairs";
        assert_eq!(join(tight.refusal(report), cancel).await.0, "57014");
        world.sleep(Duration::from_secs(30)).await;
        let spills = world.probe_count("sql: an operator spilled");
        // A spill that was cut short may not have made its tree.
        assert!(world.probe_count("transaction: a tree was reclaimed") + 8 >= spills.max(9));
        world.sleep(Duration::from_secs(30)).await;
        assert_eq!(world.probe_count("sql: an operator spilled"), spills);
    });
}

#[test]
fn a_report_cannot_fill_the_disks() {
    simulate(0..1, |world| async move {
        let (_cluster, _, mut tight) = start(&world).await;
        let sorted = |count| {
            format!(
                "SELECT count(*) FROM (SELECT DISTINCT repeat(t, 20) || i FROM a, generate_series(1, {count}) i) s"
            )
        };
        assert_eq!(tight.refusal(&sorted(100)).await, "53400");
        assert_eq!(tight.run(&sorted(1)).await, "900");
    });
}

#[test]
fn what_a_dead_instance_has_spilled_is_reclaimed() {
    simulate(0..3, |world| async move {
        let (cluster, mut other, mut tight) = start(&world).await;
        let report = "SELECT count(*) FROM (SELECT DISTINCT a.t, b.t FROM a, b) pairs";
        let reclaimed = || world.probe_count("transaction: a tree was reclaimed");
        let kill = async {
            while world.probe_count("sql: an operator spilled") < 12 {
                world.sleep(Duration::from_millis(1)).await;
            }
            cluster.node(2).kill();
        };
        tokio::select! {
            biased;
            _ = tight.query(report) => panic!("it ended too soon"),
            () = kill => {}
        }
        world.sleep(Duration::from_secs(40)).await;
        assert!(reclaimed() >= 4, "{}", reclaimed());
        assert_eq!(other.run("SELECT count(*) FROM a").await, "1500");
    });
}

#[test]
fn deep_subqueries_are_planned_at_once() {
    simulate(0..1, |world| async move {
        let (_cluster, mut roomy, _) = start(&world).await;
        roomy.run("BEGIN READ ONLY").await;
        for form in [
            "(SELECT max(v) FROM b {in} WHERE {in}.t = {out}.t AND {in}.k < 0 AND nullif({rest}, 1) > 0)",
            "(SELECT 1 FROM b {in} WHERE {in}.k < 0 AND {in}.v IN (SELECT {rest} FROM b WHERE k < 0))",
        ] {
            let nest = |rest: String, depth: usize| {
                form.replace("{in}", &format!("x{}", depth + 1))
                    .replace("{out}", &format!("x{depth}"))
                    .replace("{rest}", &rest)
            };
            let nested = (0..14).rev().fold("1".to_owned(), nest);
            assert_eq!(roomy.run(&format!("SELECT count({nested}) FROM b x0")).await, "0");
        }
    });
}

#[test]
fn explain_analyze_counts_the_rows_of_all_workers() {
    simulate(0..1, |world| async move {
        let (_cluster, _, mut tight) = start(&world).await;
        tight.run("BEGIN READ ONLY").await;
        let plan =
            tight.run("EXPLAIN ANALYZE SELECT t, count(*) FROM a WHERE k <= 1000 GROUP BY t").await;
        for part in [
            "HashAggregate  (actual rows=900)",
            "Parallel Seq Scan on a",
            "(actual rows=1000)",
            "Execution Time",
        ] {
            assert!(plan.contains(part), "{plan}");
        }
        let plan = tight.run("COMMIT; EXPLAIN ANALYZE DELETE FROM b WHERE k <= 20").await;
        assert!(plan.contains("(actual rows=10)"), "{plan}");
        assert_eq!(tight.run("SELECT count(*) FROM b").await, "1190");
    });
}
