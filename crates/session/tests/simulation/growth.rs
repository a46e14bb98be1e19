//! Where an equality ties two tables, four times the rows take about four times the work, and not sixteen.

use conclave_simulator::{World, simulate};

use crate::connection::Connection;
use crate::{Router, Settings, connect, start, testing};

/// What a row of `b` is tied to a row of `a` by.
const EQUALITIES: &[&str] = &["b.r = a.r", "a.r = b.r + 0", "b.r::text = a.r::text"];
const BESIDE: &[&str] = &[
    "true",
    "b.id < a.id",
    "b.id >= a.id",
    "b.id BETWEEN a.id - 5000 AND a.id - 1",
    "b.tenant = a.tenant",
    "b.tenant = a.tenant AND b.id > a.id",
    "b.id <> a.id AND random() < 2",
];
const SOURCES: &[&str] = &["t b", "t b", "t b", "(SELECT DISTINCT * FROM t) b", "kept b"];
/// `@` stands for the source of `b`, and `#` for its conditions. Each gives one row.
const QUERIES: &[&str] = &[
    "SELECT sum(a.id + 3 * b.id) FROM t a JOIN @ ON #",
    "SELECT sum(a.id + 3 * b.id) FROM t a LEFT JOIN @ ON #",
    "SELECT sum(a.id) FROM t a WHERE EXISTS (SELECT FROM @ WHERE #)",
    "SELECT sum(a.id) FROM t a WHERE a.id = 1 OR NOT EXISTS (SELECT FROM @ WHERE #)",
    "SELECT sum(a.id) FROM t a WHERE a.tenant IN (SELECT b.tenant FROM @ WHERE #)",
    "SELECT sum((SELECT max(b.id) FROM @ WHERE #)) FROM t a",
    "SELECT sum((SELECT b.id FROM @ WHERE # ORDER BY b.id DESC LIMIT 1)) FROM t a WHERE random() < 2",
    "SELECT sum(l.id) FROM t a, LATERAL (SELECT b.id FROM @ WHERE # ORDER BY b.id LIMIT 1) l",
    "SELECT sum(b.id) FROM t a, LATERAL (VALUES (a.r), (-a.r)) v (r) JOIN @ ON b.r = v.r WHERE #",
    "SELECT sum(c.id) FROM t a LEFT JOIN t c ON c.id = a.id AND EXISTS (SELECT FROM @ WHERE #)",
    "SELECT count(*) FROM (SELECT FROM t a GROUP BY id, r, tenant HAVING EXISTS (SELECT FROM @ WHERE #)) g",
    "SELECT sum(id) FROM (SELECT a.id FROM t a WHERE NOT EXISTS (SELECT FROM @ WHERE #) ORDER BY a.id LIMIT 9000 FOR UPDATE OF a SKIP LOCKED) l",
    "SELECT sum(id) FROM (SELECT a.id FROM t a JOIN @ ON # FOR SHARE OF a) l",
    "SELECT sum(a.id) FROM t a WHERE (SELECT count(*) FROM @ JOIN t c ON c.r = b.r WHERE #) > 1 AND random() < 2",
    ", gone AS (DELETE FROM t a WHERE EXISTS (SELECT FROM @ WHERE #) RETURNING id) SELECT sum(id) FROM gone",
    ", gone AS (DELETE FROM t a USING @ WHERE # RETURNING a.id) SELECT sum(id) FROM gone",
    ", new AS (UPDATE t a SET r = (SELECT min(b.id) FROM @ WHERE #) RETURNING r) SELECT sum(r) FROM new",
    ", new AS (UPDATE t a SET r = -1 FROM @ WHERE # RETURNING a.id) SELECT sum(id) FROM new",
    ", chain AS (SELECT *, 0 AS depth FROM t UNION ALL SELECT b.*, depth + 1 FROM chain a JOIN @ ON # WHERE depth = 0) SELECT sum(id) FROM chain",
];

/// Half of the rows have one twin, far away.
async fn fill(client: &mut Connection, key: &str, rows: u32) {
    let columns = format!("id int, r int, tenant int, PRIMARY KEY ({key})");
    let values =
        format!("g, nullif(g % ({rows} * 3 / 4), 7), g % 3 FROM generate_series(1, {rows}) g");
    let table = format!("DROP TABLE IF EXISTS t; CREATE TABLE t ({columns})");
    client.run(&format!("{table}; INSERT INTO t SELECT {values}")).await;
}

/// Its answer, and its work in thousands of turns of the executor's loops.
async fn measure(
    world: &World,
    client: &mut Connection,
    [first, text]: [&str; 2],
) -> (String, u64) {
    client.run(&format!("BEGIN; {first}")).await;
    let before = world.probe_count("sql: a loop paused");
    let answer = client.run(text).await;
    let work = 2 * (world.probe_count("sql: a loop paused") - before);
    client.run("ROLLBACK").await;
    (answer, work)
}

#[test]
fn no_drawn_join_or_subquery_compares_every_pair() {
    simulate(0..6, |world| async move {
        world.configure(|settings| settings.buggify = false);
        let cluster = start(&world, 1).await;
        let mut client = connect(&cluster, 1).await;
        client.run("CREATE TABLE notes (id int)").await;
        let mut failures = Vec::new();
        for query in QUERIES {
            let (equality, beside) = (*world.choose(EQUALITIES), *world.choose(BESIDE));
            let (source, key) = (*world.choose(SOURCES), *world.choose(&["id", "tenant, id"]));
            let first = *world.choose(&["SELECT 1", "INSERT INTO notes VALUES (1)"]);
            let spell = |equality: &str| {
                let query =
                    query.replace('@', source).replace('#', &format!("{equality} AND {beside}"));
                let kind = if query.contains("chain") { "RECURSIVE" } else { "" };
                format!("WITH {kind} kept AS MATERIALIZED (TABLE t) {query}")
            };
            let mut text = spell(equality);
            if world.chance(0.3) {
                let body = format!("DECLARE n numeric; BEGIN {text} INTO n; RETURN n; END");
                let head = "CREATE OR REPLACE FUNCTION f() RETURNS numeric LANGUAGE plpgsql";
                client.run(&format!("{head} AS $$ {body} $$")).await;
                text = "SELECT f()".to_owned();
            }
            fill(&mut client, key, 300).await;
            let (answer, small) = measure(&world, &mut client, [first, &text]).await;
            let unhashable = spell(&format!("({equality}) IS TRUE"));
            assert_eq!(
                answer,
                measure(&world, &mut client, [first, &unhashable]).await.0,
                "{unhashable}"
            );
            fill(&mut client, key, 1200).await;
            let (_, large) = measure(&world, &mut client, [first, &text]).await;
            // Every pair of a third of the rows would be 480.
            if large > 6 * small + 80 {
                failures.push(format!("{small}, then {large}: {first}; {}", spell(equality)));
            }
        }
        assert!(failures.is_empty(), "it compares every pair: {failures:#?}");
        assert!(world.probe_count("sql: hashed the rows of a rescan") > 0);
    });
}

#[test]
fn a_rescan_raises_no_error_for_a_row_that_it_would_have_passed_over() {
    simulate(0..1, |world| async move {
        let cluster = start(&world, 1).await;
        let mut client = connect(&cluster, 1).await;
        fill(&mut client, "id", 300).await;
        let earlier = "SELECT FROM t b WHERE b.id < a.id AND b.r + 0 / (b.id - 300) = a.r";
        assert_eq!(
            client
                .run(&format!("SELECT count(*) FROM t a WHERE EXISTS ({earlier}) AND random() < 2"))
                .await,
            "74"
        );
    });
}

#[test]
#[should_panic(expected = "it compares every pair")]
fn known_issue_a_rescan_hashes_more_rows_than_fit_in_memory() {
    simulate(0..1, |world| async move {
        let open = async |runtime, database| {
            let settings = Settings { operator_memory_bytes: 8 << 10, ..Settings::default() };
            conclave_session::start(runtime, Router::small(&database), settings)
        };
        let cluster = testing::start(&world, 1, Default::default(), open).await;
        cluster.whole().await;
        let mut client = connect(&cluster, 1).await;
        client.run("CREATE TABLE t (id int PRIMARY KEY, r int)").await;
        // More at once would not fit either.
        for first in (0..1200).step_by(20) {
            let ids = format!("generate_series({first}, {first} + 19)");
            client.run(&format!("INSERT INTO t SELECT g, g % 900 FROM {ids} g")).await;
        }
        let earlier = "SELECT FROM t b WHERE b.r = a.r AND b.id < a.id";
        let text = format!("SELECT count(*) FROM t a WHERE EXISTS ({earlier}) AND random() < 2");
        let (_, work) = measure(&world, &mut client, ["SELECT 1", &text]).await;
        assert!(work < 80, "it compares every pair: {work}");
    });
}
