//! What a batch, an ingested run or a kept load leaves out must not show.

use std::time::Duration;

use conclave_session::Settings;
use conclave_simulator::{World, simulate};

use super::{fill, start, start_with};
use crate::{Cluster, Connection, Engine, assert_sound, connect, small_settings};

#[test]
fn an_idle_hub_judges_a_batch_by_the_last_ingested_run() {
    simulate(0..2, |world| async move {
        let cluster = start(&world).await;
        for node in [1, 2] {
            let (mut own, t) = (connect(&cluster, node).await, format!("t{node}"));
            own.run(&format!("CREATE TABLE {t} (id int PRIMARY KEY, n int)")).await;
            own.run(&format!("CREATE TABLE c{node} (id int REFERENCES {t})")).await;
            own.run(&fill(&t, "g, 1", 1, 100)).await;
            own.run(&fill(&t, "g, 1", 1001, 2000)).await;
            own.run(&fill(&t, "g, 1", 3001, 4000)).await;
            assert_eq!(own.refusal(&fill(&t, "g, 2", 3001, 3030)).await, "23505");

            own.run(&format!("DELETE FROM {t} WHERE id BETWEEN 1001 AND 2000")).await;
            assert_eq!(own.refusal(&fill(&format!("c{node}"), "g", 1001, 1030)).await, "23503");

            own.run(&fill(&t, "g, 1", 5001, 6000)).await;
            own.run(&format!("DELETE FROM {t} WHERE id = 5001; {}", fill(&t, "g, 1", 7001, 7030)))
                .await;
            assert_eq!(own.run(&format!("SELECT count(*), max(n) FROM {t}")).await, "2129|1");
        }
    })
    .assert_reached(&["sql: the hub judged a batch", "transaction: patches were listed"]);
}

#[test]
fn a_batch_whose_table_is_truncated_runs_again_at_once() {
    simulate(0..2, |world| async move {
        let cluster = start(&world).await;
        let tables = "CREATE TABLE t (id int PRIMARY KEY); CREATE TABLE u (id int PRIMARY KEY)";
        connect(&cluster, 1).await.run(tables).await;
        for node in [1, 2] {
            let (mut own, mut other) = (connect(&cluster, node).await, connect(&cluster, 1).await);
            own.run(&format!(
                "BEGIN; SAVEPOINT s; {} ROLLBACK TO s; INSERT INTO u VALUES ({node})",
                fill("t", "g", node as i32 * 100, node as i32 * 100 + 29)
            ))
            .await;
            other.run("TRUNCATE t").await;
            world.sleep(Duration::from_secs(3)).await;
            own.run("COMMIT").await;
            assert_eq!(other.run("SELECT count(*) FROM u").await, node.to_string());
        }
    });
}

#[test]
fn a_large_insert_returns_its_rows_in_every_run() {
    simulate(0..2, |world| async move {
        let cluster = start(&world).await;
        let (mut a, mut b) = (connect(&cluster, 1).await, connect(&cluster, 2).await);
        a.run("CREATE TABLE t (id int PRIMARY KEY); CREATE TABLE said (n bigint)").await;
        a.run(&fill("t", "g", 1, 100)).await;
        let insert = "WITH new AS (INSERT INTO t SELECT g FROM generate_series(1001, 3000) g
            RETURNING id) SELECT count(*) FROM new";
        assert_eq!(a.run(&format!("BEGIN; {insert}")).await, "2000");
        b.run("CREATE TABLE unrelated (); ALTER TABLE said ADD m int").await;
        a.run("INSERT INTO said VALUES (1); COMMIT").await;
        assert_eq!(b.run("SELECT count(*) FROM t").await, "2100");
    });
}

/// The statement asks whether its table is small while its workers are still reading that.
#[test]
fn a_bulk_transaction_rests_on_all_that_its_workers_read() {
    simulate(0..3, |world| async move {
        let settings = Settings { parallel_rows: 100, ..small_settings() };
        let cluster = start_with(&world, settings, conclave_transaction::Settings::small()).await;
        let (mut a, mut b) = (connect(&cluster, 1).await, connect(&cluster, 2).await);
        a.run("CREATE TABLE days (); CREATE TABLE t (id int PRIMARY KEY, is_due bool, pad text)")
            .await;
        a.run(&fill("t", "g, g <= 100, repeat('x', 200)", 1, 2000)).await;
        for id in (150..2000).step_by(150) {
            a.run("BEGIN; LOCK days; INSERT INTO t SELECT -id, false, '' FROM t WHERE is_due")
                .await;
            let update = format!("UPDATE t SET is_due = true WHERE id = {id}");
            let came_first = b.query(&format!("SET lock_timeout = 500; {update}")).await.is_ok();
            let committed = a.query("COMMIT").await.is_ok();
            assert!(!(came_first && committed), "row {id} has no reversal");
            a.run(&format!(
                "DELETE FROM t WHERE id < 0; UPDATE t SET is_due = false WHERE id = {id}"
            ))
            .await;
        }
    })
    .assert_reached(&["sql: started a worker"]);
}

#[test]
fn a_large_update_obeys_the_constraints_on_generated_columns() {
    simulate(0..1, |world| async move {
        let cluster = start(&world).await;
        let mut a = connect(&cluster, 1).await;
        let twice = "id int, n int, twice int GENERATED ALWAYS AS (2 * n) STORED";
        a.run(&format!("CREATE TABLE parents ({twice} UNIQUE)")).await;
        a.run(&format!("CREATE TABLE children ({twice} REFERENCES parents (twice))")).await;
        a.run(&format!("CREATE TABLE keyed ({twice} PRIMARY KEY)")).await;
        for table in ["parents", "children", "keyed"] {
            a.run(&fill(table, "g, g", 1, 1000)).await;
        }
        assert_eq!(a.refusal("UPDATE children SET n = n + 5000 WHERE id > 1").await, "23503");
        assert_eq!(a.refusal("UPDATE parents SET n = n + 5000").await, "23503");
        a.run("TRUNCATE children").await;
        for table in ["parents", "keyed"] {
            let update = format!("UPDATE {table} SET n = CASE id WHEN 2 THEN 1 ELSE -n END");
            assert_eq!(a.refusal(&format!("{update} WHERE id > 1")).await, "23505");
            a.run(&format!("UPDATE {table} SET n = n + 5000 WHERE id > 1")).await;
        }
        assert_sound(&cluster, 2).await;
    });
}

#[test]
fn only_a_trigger_for_its_own_event_keeps_a_statement_from_bulk() {
    let changes = [
        ("INSERT", fill("t", "g, g", 1001, 2000), "2000|4002000"),
        ("UPDATE", "UPDATE t SET n = 1".into(), "1000|2000"),
        ("UPDATE", "UPDATE t SET n = 1 WHERE id > 0".into(), "1000|2000"),
        ("DELETE", "DELETE FROM t WHERE id > 0".into(), "0|0"),
    ];
    for ((event, change, after), watched) in
        changes.iter().flat_map(|it| ["INSERT", "UPDATE", "DELETE"].map(|watched| (it, watched)))
    {
        simulate(0..1, |world| async move {
            let cluster = start(&world).await;
            let mut a = connect(&cluster, 1).await;
            a.run("CREATE TABLE t (id int PRIMARY KEY, n int, twice int GENERATED ALWAYS AS (2 * n) STORED)").await;
            a.run(&fill("t", "g, g", 1, 1000)).await;
            a.run(&format!(
                "CREATE FUNCTION refuse() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RAISE check_violation; END';
                CREATE TRIGGER refuse BEFORE {watched} ON t FOR EACH ROW EXECUTE FUNCTION refuse()"
            ))
            .await;
            if *event == watched {
                return assert_eq!(a.refusal(change).await, "23514");
            }
            let before = world.probe_count("sql: a statement was run in bulk");
            a.run(change).await;
            assert!(world.probe_count("sql: a statement was run in bulk") > before, "{change}");
            assert_eq!(a.run("SELECT count(*), coalesce(sum(twice), 0) FROM t").await, *after);
            assert_sound(&cluster, 2).await;
        });
    }
}

/// What is left of the statement must not go on in trees that the trigger has replaced.
#[test]
fn a_trigger_may_change_much_of_its_own_table_by_another_event() {
    let load = &*fill("t", "g, NULL, 1", 1001, 2000);
    let rewrite = "UPDATE t SET n = n + 1;";
    let cases = [
        ("z AFTER UPDATE", load, "UPDATE t SET n = 7 WHERE id = 1", "2000|1007", true),
        ("z BEFORE UPDATE", load, "UPDATE t SET n = 7 WHERE id <= 2", "2000|1014", false),
        (r#""A" AFTER UPDATE"#, load, "UPDATE t SET up = 1500 WHERE id = 1", "2000|1000", false),
        ("z AFTER DELETE", rewrite, "DELETE FROM t WHERE id = 1", "999|999", true),
        ("z AFTER DELETE", rewrite, "DELETE FROM t WHERE id <= 2", "997|997", false),
        ("z BEFORE DELETE", rewrite, "DELETE FROM t WHERE id = 1", "0A000", false),
    ];
    for (trigger, work, change, outcome, is_in_bulk) in cases {
        simulate(0..1, |world| async move {
            let cluster = start(&world).await;
            let mut a = connect(&cluster, 1).await;
            a.run(
                "CREATE TABLE t (id int PRIMARY KEY, up int REFERENCES t ON DELETE CASCADE, n int)",
            )
            .await;
            a.run(&fill("t", "g, CASE g WHEN 3 THEN 2 END, 0", 1, 1000)).await;
            a.run(&format!(
                "CREATE FUNCTION work() RETURNS trigger LANGUAGE plpgsql AS
                    'BEGIN IF old.id = 1 THEN {work} END IF; RETURN coalesce(new, old); END';
                CREATE TRIGGER {trigger} ON t FOR EACH ROW EXECUTE FUNCTION work()"
            ))
            .await;
            if outcome == "0A000" {
                return assert_eq!(a.refusal(change).await, outcome);
            }
            let before = world.probe_count("sql: a statement was run in bulk");
            a.run(change).await;
            assert_eq!(a.run("SELECT count(*), sum(n) FROM t").await, outcome, "{change}");
            assert!(!is_in_bulk || world.probe_count("sql: a statement was run in bulk") > before);
            assert_sound(&cluster, 2).await;
        });
    }
}

#[test]
fn a_waiting_trigger_sees_what_was_changed_in_bulk_meanwhile() {
    let changes = [
        "BEGIN; INSERT INTO t VALUES (0, 4); UPDATE t SET n = n + 1; COMMIT",
        "WITH u AS (UPDATE t SET n = n + 1) INSERT INTO t VALUES (0, 5)",
        "WITH i AS (INSERT INTO t VALUES (0, 5) RETURNING id) UPDATE t SET n = n + (SELECT count(*) FROM i)",
    ];
    for (index, change) in changes.into_iter().enumerate() {
        simulate(0..1, |world| async move {
            let cluster = start(&world).await;
            let mut a = connect(&cluster, 1).await;
            a.run("CREATE TABLE t (id int PRIMARY KEY, n int); CREATE TABLE seen (n bigint)").await;
            a.run(&fill("t", "g, 0", 1, 1000)).await;
            a.run(
                "CREATE FUNCTION look() RETURNS trigger LANGUAGE plpgsql AS
                    'BEGIN INSERT INTO seen SELECT sum(n) FROM t; RETURN NULL; END';
                CREATE CONSTRAINT TRIGGER look AFTER INSERT ON t INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION look()",
            )
            .await;
            let before = world.probe_count("sql: a statement was run in bulk");
            a.run(change).await;
            assert_eq!(a.run("SELECT n FROM seen").await, "1005", "{change}");
            assert!(index > 0 || world.probe_count("sql: a statement was run in bulk") > before);
        });
    }
}

/// The child saw its parent as it was, so it came first. Then the delete would have failed.
#[test]
fn a_late_child_is_not_saved_by_a_parent_that_comes_again() {
    simulate(0..1, |world| async move {
        let cluster = start(&world).await;
        let (mut a, mut b) = (connect(&cluster, 1).await, connect(&cluster, 2).await);
        a.run("CREATE TABLE t (id int PRIMARY KEY, n int)").await;
        a.run("CREATE TABLE child (id int REFERENCES t, n int)").await;
        a.run(&fill("t", "g, 0", 1, 1000)).await;
        a.run("BEGIN; DELETE FROM t WHERE id > 1; INSERT INTO t VALUES (5, 1)").await;
        b.run("INSERT INTO child SELECT * FROM t WHERE id = 5").await;
        assert_eq!(a.refusal("COMMIT").await, "40001");
    });
}

#[test]
fn the_first_report_after_a_reload_finds_the_new_trees() {
    simulate(0..2, |world| async move {
        let settings = Settings { parallel_rows: 100, ..small_settings() };
        let cluster = start_with(&world, settings, conclave_transaction::Settings::small()).await;
        for node in [1, 2] {
            let (mut a, mut b) = (connect(&cluster, node).await, connect(&cluster, 3 - node).await);
            a.run(&format!("CREATE TABLE t{node} (id int PRIMARY KEY, pad text)")).await;
            b.run(&format!("SELECT FROM t{node}")).await;
            let rows = fill(&format!("t{node}"), "g, repeat('x', 100)", 1, 2000);
            a.run(&format!("TRUNCATE t{node}; {rows}")).await;
            assert_eq!(b.run(&format!("SELECT sum(id) FROM t{node}")).await, "2001000");
        }
    });
}

/// Row by row, it would have the limits of an ordinary transaction.
#[test]
fn a_large_move_is_made_in_bulk_unless_something_could_tell() {
    simulate(0..1, |world| async move {
        let cluster = start(&world).await;
        let mut a = connect(&cluster, 1).await;
        a.run(
            "CREATE TABLE pending (id int PRIMARY KEY); CREATE TABLE settled (n serial, note text);
            CREATE SEQUENCE batches; SELECT nextval('batches');
            CREATE FUNCTION half(n int) RETURNS int LANGUAGE sql AS 'SELECT n / 2';
            CREATE FUNCTION fee(n int) RETURNS int LANGUAGE sql AS 'SELECT half(n) + 1';
            CREATE FUNCTION keep() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END'",
        )
        .await;
        a.run(&fill("pending", "g", 1, 3000)).await;
        let trigger =
            "CREATE TRIGGER t BEFORE UPDATE ON pending FOR EACH ROW EXECUTE FUNCTION keep()";
        for (setup, note) in
            [("", "fee(id)"), ("", "currval('batches')"), ("", "pg_backend_pid()"), (trigger, "id")]
        {
            a.run(setup).await;
            let before = world.probe_count("transaction: patches were listed");
            a.run(&format!(
                "WITH gone AS (DELETE FROM pending RETURNING id)
                INSERT INTO settled (note) SELECT {note} FROM gone"
            ))
            .await;
            assert!(world.probe_count("transaction: patches were listed") > before, "{note}");
            assert_eq!(a.run("SELECT count(*) % 3000 FROM settled").await, "0");
            a.run(&fill("pending", "g", 1, 3000)).await;
        }
    });
}

/// A cluster with a table `t` that is too large for an ordinary transaction to change.
async fn with_large_table(world: &World) -> (Cluster<Engine>, Connection) {
    let mut below = conclave_transaction::Settings::small();
    below.transaction_memory_bytes = 256 << 10;
    let settings = Settings { operator_memory_bytes: 64 << 20, ..small_settings() };
    let cluster = start_with(world, settings, below).await;
    let mut a = connect(&cluster, 1).await;
    a.run("CREATE TABLE t (id int PRIMARY KEY, code int UNIQUE, pad text)").await;
    let row = "g, g, repeat('x', CASE g % 500 WHEN 0 THEN 9000 ELSE 500 END)";
    assert!(a.query(&fill("t", row, 1, 1000)).await.is_ok());
    (cluster, a)
}

const CONTENTS: &str = "SELECT count(*), sum(id), sum(code), sum(length(pad)) FROM t";

#[test]
fn a_large_move_within_one_table_is_made_in_bulk() {
    const GONE: &str = "WITH gone AS (DELETE FROM t RETURNING *)";
    simulate(0..1, |world| async move {
        let (cluster, mut a) = with_large_table(&world).await;
        let joined = "SELECT id, -code, left(CASE id % 100 WHEN 0
            THEN (SELECT pad FROM t WHERE id = gone.id) ELSE pad END, 600) FROM gone";
        let postponed = "WITH kept AS (INSERT INTO t SELECT -id, -code, pad FROM t) DELETE FROM t";
        let doubled = "WITH old AS (UPDATE t SET pad = pad || 'y' RETURNING *)
            INSERT INTO t SELECT id + 1000, -code, CASE id % 100 WHEN 0
            THEN (SELECT pad FROM t WHERE id = old.id) ELSE left(pad, -1) END FROM old";
        // Each part reads the table as it was.
        for (text, contents) in [
            (
                &*format!("{GONE} INSERT INTO t SELECT -id, code, pad FROM gone"),
                "1000|-500500|500500|517000",
            ),
            (&*format!("{GONE} INSERT INTO t {joined}"), "1000|-500500|-500500|500200"),
            (postponed, "1000|500500|500500|500200"),
            (doubled, "2000|2001000|0|1001400"),
        ] {
            assert_eq!(a.query(text).await.err(), None, "{text}");
            assert_eq!(a.run(CONTENTS).await, contents, "{text}");
        }
        let clash = "WITH gone AS (DELETE FROM t WHERE id > 1 RETURNING *)
            INSERT INTO t SELECT id - 1, code, pad FROM gone ORDER BY id DESC";
        assert_eq!(a.refusal(clash).await, "23505");
        assert_sound(&cluster, 2).await;
    });
}

#[test]
fn a_large_move_may_call_a_routine_that_draws_from_a_sequence() {
    simulate(0..1, |world| async move {
        let (_cluster, mut a) = with_large_table(&world).await;
        a.run(
            "CREATE SEQUENCE ids; CREATE TABLE u (id bigint PRIMARY KEY, pad text);
            CREATE FUNCTION next_id() RETURNS bigint LANGUAGE sql AS $$ SELECT nextval('ids') $$",
        )
        .await;
        let text = "WITH gone AS (DELETE FROM t RETURNING pad) INSERT INTO u SELECT next_id(), pad FROM gone";
        assert_eq!(a.query(text).await.err(), None);
        assert_eq!(a.run("SELECT count(*), (SELECT count(*) FROM t) FROM u").await, "1000|0");
    });
}

/// Each row's `currval` must follow its own draw, so it goes row by row.
#[test]
#[should_panic(expected = "54000")]
fn known_issue_a_large_move_may_ask_for_the_values_that_it_draws() {
    simulate(0..1, |world| async move {
        let (_cluster, mut a) = with_large_table(&world).await;
        a.run("CREATE TABLE u (id serial, pad text)").await;
        let text = "WITH new AS (INSERT INTO u (pad) SELECT pad FROM t RETURNING id)
            SELECT max(currval('u_id_seq') - id) FROM new";
        assert_eq!(a.query(text).await.err(), None);
    });
}

/// The change in `WITH` runs last, but finds its rows as they were when the statement began.
#[test]
fn a_large_change_in_with_overwrites_nothing_that_a_trigger_has_written() {
    simulate(0..1, |world| async move {
        let cluster = start(&world).await;
        let mut a = connect(&cluster, 1).await;
        a.run(
            "CREATE TABLE balances (id int PRIMARY KEY, n int); CREATE INDEX ON balances (n);
            CREATE TABLE credits (id int);
            CREATE FUNCTION credit() RETURNS trigger LANGUAGE plpgsql
                AS 'BEGIN UPDATE balances SET n = n + 50 WHERE id = NEW.id; RETURN NEW; END';
            CREATE TRIGGER t BEFORE INSERT ON credits FOR EACH ROW EXECUTE FUNCTION credit()",
        )
        .await;
        a.run(&fill("balances", "g, 100", 1, 3000)).await;
        let beside =
            |change| format!("WITH c AS ({change} WHERE id > 1) INSERT INTO credits VALUES");
        let (update, delete) =
            (beside("UPDATE balances SET n = n + 1"), beside("DELETE FROM balances"));
        assert_eq!(a.refusal(&format!("{update} (5)")).await, "0A000");
        assert_eq!(a.refusal(&format!("{delete} (5)")).await, "0A000");
        a.run(&format!("{update} (1)")).await;
        assert_eq!(a.run("SELECT sum(n) FROM balances").await, "303049");
    });
}

/// In PostgreSQL the cascade follows the whole statement, and finds the rows that it has changed.
#[test]
fn a_cascade_finds_the_rows_of_a_large_change_in_with() {
    simulate(0..1, |world| async move {
        let cluster = start(&world).await;
        let mut a = connect(&cluster, 1).await;
        let schema = "CREATE TABLE parent (id int PRIMARY KEY); INSERT INTO parent VALUES (100), (101);
            CREATE TABLE child (id int PRIMARY KEY, fk int REFERENCES parent ON DELETE CASCADE, pad text)";
        a.run(schema).await;
        assert!(a.query(&fill("child", "g, 100, repeat('x', 100)", 1, 3000)).await.is_ok());
        let both =
            "WITH u AS (UPDATE child SET fk = 101 WHERE id > 0) DELETE FROM parent WHERE id = 101";
        assert_eq!(a.query(both).await.err(), None);
        assert_eq!(a.run("SELECT count(*) FROM child").await, "0");
        // Here the check of the changed rows comes first.
        a.run(&format!(
            "INSERT INTO parent VALUES (101); {}",
            fill("child", "g, 100, ''", 1, 3000)
        ))
        .await;
        let read = "WITH u AS (UPDATE child SET fk = 101 WHERE id > 0 RETURNING fk)
            DELETE FROM parent WHERE id = (SELECT max(fk) FROM u)";
        assert_eq!(a.refusal(read).await, "23503");
        // What the cascade leaves is still checked.
        let stray = "WITH u AS (UPDATE child SET fk = 101 + id / 3000 WHERE id > 0) DELETE FROM parent WHERE id = 101";
        assert_eq!(a.refusal(stray).await, "23503");
    });
}
