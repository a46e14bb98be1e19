//! What a statement names once is evaluated once, whatever workers, spills and other clients do.

use std::time::Duration;

use conclave_session::Request;
use conclave_simulator::simulate;
use futures::future::join;

use crate::connection::extended;
use crate::pair;
use crate::reports::start;

#[test]
fn all_mentions_see_the_same_ties_broken_the_same_way() {
    simulate(0..3, |world| async move {
        let (_cluster, _, mut tight) = start(&world).await;
        tight.run("BEGIN READ ONLY").await;
        for (query, expected) in [
            (
                "WITH x AS (SELECT k, row_number() OVER (ORDER BY n) AS line FROM a)
                 SELECT count(*) FROM x JOIN x y USING (k, line)",
                "1500",
            ),
            (
                "WITH x AS (SELECT k FROM a ORDER BY n LIMIT 700)
                 SELECT count(*) FROM x WHERE k NOT IN (SELECT k FROM x)",
                "0",
            ),
            (
                "SELECT count(*), count(DISTINCT x.k)
                 FROM (SELECT k, row_number() OVER (ORDER BY n) AS line FROM b) y
                 FULL JOIN (SELECT k, row_number() OVER (ORDER BY n) AS line FROM a) x USING (line)",
                "1500|1500",
            ),
            ("SELECT count(*) FROM a WHERE k NOT IN (SELECT k FROM a ORDER BY n LIMIT 1400)", "100"),
            ("SELECT count(*) FROM a WHERE k NOT IN (SELECT v FROM a ORDER BY k LIMIT 1400)", "0"),
        ] {
            assert_eq!(tight.run(query).await, expected, "{query}");
        }
        assert!(world.probe_count("sql: started a worker") > 0);
        let explain =
            "EXPLAIN ANALYZE SELECT FROM a WHERE k NOT IN (SELECT k FROM a ORDER BY n LIMIT 1400)";
        assert!(tight.run(explain).await.contains("CTE Scan"));
    });
}

#[test]
fn rows_that_are_read_twice_spill() {
    simulate(0..1, |world| async move {
        let (_cluster, _, mut tight) = start(&world).await;
        for value in ["k", "random()"] {
            let spills = world.probe_count("sql: an operator spilled");
            let query = format!(
                "WITH x AS (SELECT repeat(t, 20) AS t, {value} AS r FROM a)
                 SELECT (SELECT sum(r) FROM x) = (SELECT sum(r) FROM x), (SELECT sum(length(t)) FROM x)"
            );
            assert_eq!(tight.run(&query).await, "t|960000");
            assert!(world.probe_count("sql: an operator spilled") > spills);
        }
    });
}

#[test]
fn a_job_that_is_let_go_meanwhile_is_not_deleted_in_place_of_the_one_taken() {
    simulate(0..3, |world| async move {
        let (_cluster, mut holder, mut taker) = pair(&world).await;
        holder.run("CREATE TABLE queue (id int PRIMARY KEY); CREATE TABLE taken (id int)").await;
        holder.run("INSERT INTO queue VALUES (1), (2), (3)").await;
        holder.run("BEGIN; SELECT FROM queue WHERE id = 1 FOR UPDATE").await;
        let let_go = async {
            world.sleep(Duration::from_millis(100)).await;
            holder.run("ROLLBACK").await;
        };
        let take = taker.run(
            "WITH next AS (SELECT id FROM queue ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED),
                 copied AS (INSERT INTO taken SELECT id FROM next RETURNING pg_sleep(1)::text)
             DELETE FROM queue WHERE id IN (SELECT id FROM next) RETURNING pg_sleep(1)::text",
        );
        join(let_go, take).await;
        assert_eq!(taker.run("TABLE taken; TABLE queue").await, "2 1 3");
    });
}

#[test]
fn a_long_query_gives_its_rows_in_the_same_order_each_time() {
    simulate(0..3, |world| async move {
        let (_cluster, _, mut tight) = start(&world).await;
        for query in [
            "SELECT k FROM a ORDER BY n LIMIT 700",
            "SELECT v % 50, count(*) FROM a GROUP BY 1",
            "SELECT a.k, b.k FROM a JOIN b ON a.v = b.v % 100",
        ] {
            tight.run("BEGIN READ ONLY").await;
            let first = tight.run(query).await;
            for _ in 0..4 {
                assert!(tight.run(query).await == first, "{query}");
            }
            tight.run("COMMIT").await;
        }
    });
}

/// PostgreSQL's main statement pulls one row at a time from the change, and gives 1 2 3.
#[test]
fn a_change_in_with_goes_only_as_far_as_its_reader() {
    simulate(0..1, |world| async move {
        let (_cluster, mut client, _) = pair(&world).await;
        client.run("CREATE TABLE t (n int)").await;
        client
            .run("CREATE FUNCTION so_far() RETURNS bigint LANGUAGE sql AS 'SELECT count(*) FROM t'")
            .await;
        let query =
            "WITH i AS (INSERT INTO t VALUES (1), (2), (3) RETURNING n) SELECT so_far() FROM i";
        assert_eq!(client.run(query).await, "1 2 3", "a change in WITH ran ahead of its reader");
    });
}

#[test]
fn a_record_may_be_filled_in_two_branches() {
    simulate(0..1, |world| async move {
        let (_cluster, mut client, _) = pair(&world).await;
        let block = "DO $$ DECLARE r record; BEGIN
            IF true THEN SELECT 0.5 AS rate INTO r; ELSE SELECT 0 AS rate INTO r; END IF;
            PERFORM r.rate; END $$";
        assert!(
            client.query(block).await.is_ok(),
            "a record has other fields than the text gives it"
        );
    });
}

#[test]
fn a_view_may_call_functions_of_one_name_in_two_schemas() {
    simulate(0..1, |world| async move {
        let (_cluster, mut client, _) = pair(&world).await;
        client.run("CREATE SCHEMA other").await;
        client.run("SET search_path = public, other").await;
        client.run("CREATE FUNCTION f(int) RETURNS int LANGUAGE sql AS 'SELECT 1'").await;
        client.run("CREATE FUNCTION other.f(bool) RETURNS int LANGUAGE sql AS 'SELECT 2'").await;
        let view = client.query("CREATE VIEW v AS SELECT f(1) + f(true)").await;
        assert!(view.is_ok(), "one name is given one schema");
    });
}

#[test]
fn a_cursor_with_volatile_and_stable_functions_outlives_a_change_of_schema() {
    simulate(0..1, |world| async move {
        let (_cluster, mut client, _) = pair(&world).await;
        client.run("CREATE FUNCTION one() RETURNS int STABLE LANGUAGE sql AS 'SELECT 1'").await;
        client.run("BEGIN").await;
        client.run("DECLARE c CURSOR FOR SELECT one(), random() FROM generate_series(1, 2)").await;
        client.run("CREATE TABLE t (n int)").await;
        let row = client.query("FETCH 1 FROM c").await;
        assert!(row.is_ok(), "a cursor did not outlive a change of schema");
    });
}

#[test]
fn a_portal_that_locks_passes_over_the_rows_that_its_transaction_has_changed() {
    simulate(0..1, |world| async move {
        let (_cluster, mut client, _) = pair(&world).await;
        client.run("CREATE TABLE t (id int PRIMARY KEY, n int)").await;
        client.run("INSERT INTO t VALUES (1, 3), (2, 2), (3, 1); BEGIN").await;
        let [parse, mut bind, ..] = extended("SELECT id FROM t ORDER BY n FOR UPDATE", &[], 0);
        if let Request::Bind(bind) = &mut bind {
            bind.portal = "p".into();
        }
        let fetch = |row_limit| Request::Execute { portal: "p".into(), row_limit };
        assert_eq!(client.send([parse, bind, fetch(1)]).await.unwrap(), ["3"]);
        client.run("UPDATE t SET n = 0 WHERE id > 1").await;
        assert_eq!(client.send([fetch(0)]).await.unwrap(), ["1"]);
    });
}
