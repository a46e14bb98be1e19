//! Changes of schema, and sequences, as several instances see them.

use std::collections::BTreeSet;

use conclave_simulator::simulate;
use futures::future::join_all;

use crate::{assert_sound, connect, pair, start};

#[test]
fn a_change_is_seen_everywhere_once_committed_and_nowhere_before() {
    simulate(0..3, |world| async move {
        let (_cluster, mut a, mut b) = pair(&world).await;
        a.run("BEGIN; CREATE TABLE t (x int); INSERT INTO t VALUES (1)").await;
        assert_eq!(b.refusal("SELECT * FROM t").await, "42P01");
        a.run("COMMIT").await;
        assert_eq!(b.run("SELECT * FROM t").await, "1");
        a.run("DROP TABLE t; CREATE TABLE t (y text, z int); INSERT INTO t VALUES ('a', 2)").await;
        assert_eq!(b.run("SELECT * FROM t").await, "a|2");
    });
}

#[test]
fn an_instance_loads_a_change_once_however_many_connections_meet_it() {
    simulate(0..2, |world| async move {
        let (cluster, mut a, mut b) = pair(&world).await;
        a.run("CREATE TABLE t (x int PRIMARY KEY)").await;
        b.run("SELECT * FROM t").await;
        a.run("CREATE TABLE u (x int)").await;
        let before = world.probe_count("sql: loaded the catalog");
        let read = async |_| connect(&cluster, 2).await.run("SELECT * FROM u").await;
        join_all((0..50).map(read)).await;
        assert_eq!(world.probe_count("sql: loaded the catalog"), before + 1);
    });
}

#[test]
fn an_instance_catches_up_with_renames_and_with_more_changes_than_are_logged() {
    simulate(0..1, |world| async move {
        let (_cluster, mut a, mut b) = pair(&world).await;
        a.run("CREATE TABLE z (x serial PRIMARY KEY); CREATE TABLE c (x int REFERENCES z)").await;
        a.run("SET check_function_bodies = off").await;
        a.run("CREATE FUNCTION f() RETURNS bigint LANGUAGE sql AS 'SELECT count(*) FROM a'").await;
        assert_eq!(b.refusal("SELECT f()").await, "42P01");
        a.run("ALTER TABLE z RENAME TO a; INSERT INTO a DEFAULT VALUES; INSERT INTO c VALUES (1)")
            .await;
        assert_eq!(b.run("SELECT f()").await, "1");
        assert_eq!(b.refusal("DELETE FROM a").await, "23503");
        assert_eq!(b.refusal("CREATE TABLE z_pkey ()").await, "42P07");
        a.run("DROP TABLE c; CREATE ROLE r").await;
        a.run("DO $$ BEGIN FOR i IN 1..17000 LOOP ALTER ROLE r LOGIN; END LOOP; END $$").await;
        assert_eq!(b.run("DELETE FROM a; SELECT f()").await, "0");
    });
}

#[test]
fn a_plan_made_for_a_change_that_was_rolled_back_is_not_used_again() {
    simulate(0..2, |world| async move {
        let (_cluster, mut a, mut b) = pair(&world).await;
        a.run("CREATE TABLE t (x int); INSERT INTO t VALUES (1)").await;
        a.run("BEGIN; ALTER TABLE t ADD COLUMN y int DEFAULT 2").await;
        assert_eq!(a.run("SELECT * FROM t").await, "1|2");
        a.run("ROLLBACK").await;
        // This change takes the version number that the other had.
        b.run("ALTER TABLE t ADD COLUMN y int DEFAULT 3").await;
        assert_eq!(a.run("SELECT * FROM t").await, "1|3");
    });
}

#[test]
fn an_open_transaction_keeps_the_index_that_was_added_meanwhile() {
    simulate(0..3, |world| async move {
        let (cluster, mut a, mut b) = pair(&world).await;
        a.run("CREATE TABLE t (id int PRIMARY KEY, n int)").await;
        a.run("BEGIN; TABLE t").await;
        b.run("CREATE INDEX ON t (n)").await;
        a.run("INSERT INTO t VALUES (1, 7)").await;
        crate::waits_for(&world, b.run("CREATE INDEX ON t (n, id)"), a.run("COMMIT")).await;
        a.run("BEGIN; INSERT INTO t VALUES (2, 0)").await;
        let check = b.refusal("ALTER TABLE t ADD CHECK (n > 0)");
        assert_eq!(crate::waits_for(&world, check, a.run("COMMIT")).await, "23514");
        assert_eq!(b.run("SELECT id FROM t WHERE n = 7").await, "1");
        assert_sound(&cluster, 1).await;
    });
}

#[test]
fn a_routine_goes_on_with_the_schema_that_it_has_made() {
    simulate(0..2, |world| async move {
        let (cluster, mut a, mut b) = pair(&world).await;
        let block = "DO $$ DECLARE r record; total int := 0; BEGIN
            CREATE TABLE t (id int PRIMARY KEY);
            FOR round IN 1..3 LOOP
                TRUNCATE t;
                INSERT INTO t SELECT generate_series(1, 1000 * round);
                BEGIN DROP TABLE t; RAISE 'undo'; EXCEPTION WHEN OTHERS THEN INSERT INTO t VALUES (-round); END;
            END LOOP;
            FOR r IN SELECT id FROM t WHERE id < 3 LOOP total := total + r.id; END LOOP;
            INSERT INTO t VALUES (total);
        END $$";
        a.run(block).await;
        assert_eq!(b.run("SELECT count(*), min(id) FROM t WHERE id <= 0").await, "2|-3");
        assert_sound(&cluster, 2).await;
    });
}

#[test]
fn a_sequence_never_repeats_and_setval_reaches_every_instance() {
    simulate(0..3, |world| async move {
        let cluster = start(&world, 3).await;
        connect(&cluster, 1).await.run("CREATE SEQUENCE s").await;
        let draw = async |node| {
            connect(&cluster, node)
                .await
                .query("SELECT nextval('s') FROM generate_series(1, 100)")
                .await
        };
        let mut values = BTreeSet::new();
        for _ in 0..2 {
            values.extend(
                join_all([1, 2, 3, 1, 2, 3].map(&draw)).await.into_iter().flat_map(Result::unwrap),
            );
            cluster.node(3).kill();
            cluster.node(3).restart();
            cluster.whole().await;
        }
        assert_eq!(values.len(), 1200);
        connect(&cluster, 1).await.run("SELECT setval('s', 1000000)").await;
        assert_eq!(connect(&cluster, 2).await.run("SELECT nextval('s')").await, "1000001");
    });
}

#[test]
fn a_parent_and_its_child_cannot_be_deleted_and_inserted_past_each_other() {
    simulate(0..2, |world| async move {
        let (_cluster, mut a, mut b) = pair(&world).await;
        a.run("CREATE TABLE parent (id int PRIMARY KEY); CREATE TABLE child (id int REFERENCES parent)").await;
        a.run("INSERT INTO parent VALUES (1)").await;
        a.run("BEGIN; DELETE FROM parent").await;
        let commit = async {
            world.sleep(std::time::Duration::from_secs(1)).await;
            a.run("COMMIT").await
        };
        let insert = b.refusal("BEGIN; INSERT INTO child VALUES (1)");
        assert_eq!(futures::future::join(insert, commit).await.0, "23503");
    });
}

#[test]
fn triggers_and_deferred_keys_hold_while_instances_race() {
    simulate(0..6, |world| async move {
        let cluster = start(&world, 3).await;
        let mut first = connect(&cluster, 1).await;
        let schema = "CREATE TABLE parent (id int PRIMARY KEY); CREATE TABLE total AS SELECT 0 AS n;
            CREATE TABLE child (id int PRIMARY KEY, parent int REFERENCES parent INITIALLY DEFERRED);
            CREATE FUNCTION tally() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
                UPDATE total SET n = n + CASE tg_op WHEN 'INSERT' THEN 1 ELSE -1 END; RETURN NULL; END $$;
            CREATE TRIGGER tally AFTER INSERT OR DELETE ON child FOR EACH ROW EXECUTE FUNCTION tally()";
        first.run(schema).await;
        let books = "SELECT (SELECT count(*) FROM child) - (SELECT n FROM total),
            (SELECT count(*) FROM child WHERE parent NOT IN (SELECT id FROM parent))";
        let work = async |node: u16| {
            let (mut connection, mut committed) = (connect(&cluster, node).await, 0);
            for turn in 0..40 {
                let (id, parent) = (node * 100 + turn, turn % 3);
                let change = match (node + turn) % 4 {
                    0 => format!(
                        "INSERT INTO child VALUES ({id}, {parent}); INSERT INTO parent VALUES ({parent}) ON CONFLICT DO NOTHING"
                    ),
                    1 => format!("INSERT INTO child VALUES ({id}, {parent})"),
                    2 => format!(
                        "DELETE FROM parent WHERE id = {parent}; DELETE FROM child WHERE parent = {parent}"
                    ),
                    _ => format!("DELETE FROM parent WHERE id = {parent}"),
                };
                match connection.query(&change).await {
                    Ok(_) => committed += 1,
                    Err(state) => {
                        assert!(state == "23503" && (node + turn) % 2 == 1, "{change}: {state}")
                    }
                }
                assert_eq!(connection.run(books).await, "0|0");
            }
            committed
        };
        assert!(join_all([1, 2, 3].map(work)).await.iter().sum::<u32>() < 120);
    });
}

#[test]
fn the_functions_of_the_catalog_take_any_identifier() {
    simulate(0..1, |world| async move {
        let (_cluster, mut a, mut b) = pair(&world).await;
        a.run(include_str!("../../../conclave/tests/compatibility/drivers/bank.sql")).await;
        let calls = "o::regclass, o::regtype, o::regproc, o::regprocedure, o::regnamespace, o::regrole,
            format_type(o, n), pg_get_indexdef(o, n, true), pg_get_constraintdef(o), pg_get_triggerdef(o),
            pg_get_viewdef(o), pg_get_functiondef(o), pg_get_function_result(o), pg_table_is_visible(o),
            col_description(o, n), acldefault('?', o), ('é'::name)[n],
            has_table_privilege(o, CASE WHEN n >= 0 THEN 'select' WHEN n < 0 THEN 'usage with grant option' END)";
        let query = format!(
            "SELECT count(DISTINCT ROW({calls})::text) FROM
                (SELECT generate_series::oid o FROM generate_series(16380, 16520)
                    UNION ALL SELECT oid FROM pg_type UNION ALL VALUES (0::oid), (4294967295::oid)) objects,
                (VALUES (NULL), (-2147483647), (-1), (0), (1), (5), (2147483647)) numbers (n)"
        );
        b.run(&query).await;
        for text in ["", ".", "\"", "a.b.c.d", "(", "é(", "ledger.", "f(int,"] {
            for call in [
                "pg_get_expr(?, 0)",
                "?::regclass",
                "?::regtype",
                "?::regprocedure",
                "?::regrole",
                "has_table_privilege(0::oid, ?)",
            ] {
                let query = format!("SELECT {}", call.replace('?', &format!("'{text}'")));
                assert!(
                    b.query(&query).await.is_err_and(|state| !state.starts_with("XX")),
                    "{query}"
                );
            }
        }
    });
}

#[test]
fn only_a_relation_has_a_size() {
    simulate(0..1, |world| async move {
        let (_cluster, mut a, _) = crate::pair(&world).await;
        a.run("CREATE TABLE gone (); CREATE VIEW v AS SELECT 1").await;
        let oid = a.run("SELECT 'gone'::regclass::oid; DROP TABLE gone").await;
        for size in ["pg_relation_size", "pg_indexes_size", "pg_total_relation_size"] {
            assert_eq!(a.run(&format!("SELECT {size}({oid}) IS NULL, {size}('v')")).await, "t|0");
        }
    });
}
