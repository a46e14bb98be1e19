//! Honest work that PostgreSQL does not refuse.

use std::time::Duration;

use conclave_session::{Session, User};
use conclave_simulator::simulate;

use crate::{connect, pair};

const TABLE: &str =
    "CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t SELECT generate_series(1, 50), 0";

#[test]
fn new_jobs_do_not_disturb_a_worker_that_removes_its_own_by_an_array() {
    simulate(0..2, async |world| {
        world.configure(|settings| settings.buggify = false);
        let (_cluster, mut worker, mut other) = pair(&world).await;
        other.run(&format!("{TABLE}; CREATE TABLE done (id int)")).await;
        let take = "SELECT id FROM t ORDER BY id LIMIT 2 FOR UPDATE SKIP LOCKED";
        worker.run(&format!("BEGIN; DELETE FROM t WHERE id = ANY (ARRAY({take}))")).await;
        worker.run(&format!("WITH next AS ({take}) INSERT INTO done TABLE next")).await;
        worker.run("DELETE FROM t WHERE id = ANY (ARRAY(TABLE done))").await;
        let replays = || world.probe_count("sql: replayed an interactive transaction");
        let before = replays();
        other.run("INSERT INTO t VALUES (51, 0)").await;
        worker.run("TABLE done").await;
        worker.run("COMMIT").await;
        assert_eq!((replays(), &*other.run("SELECT count(*) FROM t").await), (before, "47"));
    });
}

#[test]
fn a_repeatable_read_outlasts_another_instances_death() {
    simulate(0..1, async |world| {
        let (cluster, mut client, _) = pair(&world).await;
        client.run(TABLE).await;
        client.run("BEGIN ISOLATION LEVEL REPEATABLE READ; UPDATE t SET n = 1 WHERE id = 1").await;
        cluster.node(2).kill();
        world.sleep(Duration::from_secs(5)).await;
        client.run("UPDATE t SET n = 1 WHERE id = 2; COMMIT").await;
    });
}

#[test]
fn a_repeatable_read_sees_nothing_that_a_dead_instance_has_changed() {
    let changes = [
        "UPDATE t SET n = 1 WHERE id = 3",
        "DELETE FROM t WHERE id = 3",
        "INSERT INTO t VALUES (51, 1)",
    ];
    simulate(0..6, move |world| async move {
        let (cluster, mut client, mut other) = pair(&world).await;
        other.run(TABLE).await;
        client.run("BEGIN ISOLATION LEVEL REPEATABLE READ; UPDATE t SET n = 1 WHERE id = 1").await;
        other.run(changes[world.seed() as usize % 3]).await;
        cluster.node(2).kill();
        client.run("UPDATE t SET n = 1 WHERE id = 2").await;
        assert_eq!(client.refusal("SELECT n FROM t WHERE id IN (3, 51)").await, "40001");
    });
}

#[test]
fn a_repeatable_read_is_failed_by_just_the_changes_that_its_statement_would_show() {
    let add = "UPDATE t SET n = 2 WHERE id = 2";
    let cases = [
        (add, "SELECT id FROM t WHERE id < 4", Ok("1 2 3")),
        (add, "SELECT id FROM t WHERE id = 2", Ok("2")),
        (add, "SELECT n FROM t WHERE id IN (1, 2) AND n = 1", Ok("1")),
        (add, "UPDATE t SET n = 3 WHERE n = 1 RETURNING id", Ok("1")),
        (
            "INSERT INTO t VALUES (51, 0); DELETE FROM t WHERE id = 9",
            "SELECT id FROM t WHERE n > 0",
            Ok("1"),
        ),
        (add, "SELECT id FROM t WHERE n > 0", Err("40001")),
        (add, "SELECT count(*) FROM t WHERE n = 0", Err("40001")),
        (add, "SELECT sum(n) FROM t", Err("40001")),
        (add, "SELECT t FROM t WHERE id = 2", Err("40001")),
        (add, "SELECT id FROM t WHERE id = 2 FOR SHARE", Err("40001")),
        (add, "DELETE FROM t WHERE id = 2", Err("40001")),
        (add, "UPDATE t SET n = 7 WHERE id < 4", Err("40001")),
        (add, "SELECT id FROM t WHERE n = (SELECT 2)", Err("40001")),
        ("DELETE FROM t WHERE id = 9", "SELECT count(*) FROM t", Err("40001")),
    ];
    simulate(0..2, move |world| async move {
        let (_cluster, mut client, mut other) = pair(&world).await;
        for (change, statement, expected) in cases {
            other.run(&format!("DROP TABLE IF EXISTS t; {TABLE}")).await;
            client
                .run("BEGIN ISOLATION LEVEL REPEATABLE READ; UPDATE t SET n = 1 WHERE id = 1")
                .await;
            other.run(change).await;
            let outcome = client.query(statement).await.map(|it| it.join(" "));
            assert_eq!(outcome.as_deref().map_err(|it| &**it), expected, "{statement}");
            client.run("COMMIT").await;
        }
    });
}

#[test]
fn a_repeatable_read_may_pass_a_changed_row_that_it_does_not_want() {
    simulate(0..1, async |world| {
        let (_cluster, mut client, mut other) = pair(&world).await;
        client.run(TABLE).await;
        client.run("BEGIN ISOLATION LEVEL REPEATABLE READ; UPDATE t SET n = 1 WHERE id = 1").await;
        other.run("UPDATE t SET n = 2 WHERE id = 2").await;
        client.run("SELECT id FROM t WHERE n = 1; COMMIT").await;
    });
}

/// How many pages its rows take is known only once they are put into them.
#[test]
#[should_panic(expected = "it is refused only at its commit")]
fn known_issue_large_work_with_triggers_is_refused_as_soon_as_it_is_too_large() {
    simulate(0..1, async |world| {
        let cluster = crate::bulk_transactions::start(&world).await;
        let mut client = connect(&cluster, 1).await;
        let log = "CREATE TABLE log (id int PRIMARY KEY, entry text);
            CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
                INSERT INTO log VALUES (new.id, repeat('x', 200000)); RETURN NULL;
            END $$;
            CREATE TRIGGER note AFTER UPDATE ON t FOR EACH ROW EXECUTE FUNCTION note()";
        client.run(&format!("{TABLE}; {log}")).await;
        if client.query("BEGIN; LOCK t; UPDATE t SET n = 1").await.is_ok() {
            let outcome = client.query("COMMIT").await;
            assert_ne!(outcome, Err("54000".into()), "it is refused only at its commit");
        }
    });
}

const SIGNALS: &str =
    "CREATE TABLE signals (id varchar(42) PRIMARY KEY, type varchar(32), data varchar(2048))";

/// As Debezium's incremental snapshot does. It skips the rest of its table after an error.
fn read_a_chunk_and_then_signal(grant: &str, application: &str, error: Option<&str>) {
    simulate(0..1, async |world| {
        let (cluster, _, mut other) = pair(&world).await;
        other.run(&format!("{TABLE}; {SIGNALS}; {grant}")).await;
        let mut reader = crate::read_committed::log_in_as(&cluster, 1, application).await;
        reader.run("BEGIN; SELECT * FROM t ORDER BY id LIMIT 10").await;
        other.run("UPDATE t SET n = 1 WHERE id = 1").await;
        let signal = reader.query("INSERT INTO signals VALUES ('1', 'close', NULL)").await;
        assert_eq!(signal.and(reader.query("COMMIT").await).err().as_deref(), error);
    });
}

#[test]
fn a_reader_with_read_committed_may_signal_after_its_chunk_has_changed() {
    read_a_chunk_and_then_signal(crate::read_committed::GRANT, "", None);
}

#[test]
fn a_serializable_reader_may_not_signal_after_its_chunk_has_changed() {
    read_a_chunk_and_then_signal("", "payments", Some("40001"));
}

#[test]
fn debezium_may_signal_to_a_table_of_any_shape() {
    for shape in [
        "",
        "ALTER TABLE signals ADD created timestamptz DEFAULT now()",
        "CREATE TYPE kind AS ENUM ('close'); DROP TABLE signals;
            CREATE TABLE signals (id text PRIMARY KEY, type kind, data text)",
        "CREATE TABLE audit (n int); CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql
                AS 'BEGIN INSERT INTO audit VALUES (1); RETURN NULL; END';
            CREATE TRIGGER early AFTER INSERT ON signals FOR EACH ROW EXECUTE FUNCTION note();
            CREATE CONSTRAINT TRIGGER late AFTER INSERT ON signals INITIALLY DEFERRED
                FOR EACH ROW EXECUTE FUNCTION note()",
    ] {
        let setup = format!("{}; {shape}", crate::read_committed::GRANT);
        read_a_chunk_and_then_signal(&setup, "Debezium General", None);
    }
}

#[test]
fn debeziums_name_gets_no_weaker_level_but_a_refusal() {
    simulate(0..1, async |world| {
        let (cluster, mut client, mut other) = pair(&world).await;
        let user = User { name: "conclave".into(), is_administrator: true };
        let serializable =
            "ALTER ROLE CURRENT_USER SET default_transaction_isolation = 'serializable'";
        for stored in [TABLE, serializable] {
            other.run(stored).await;
            let engine = cluster.next_life(1).await.layers;
            let admission = engine.admit("conclave", None).await.unwrap();
            for (name, value) in [
                ("application_name", "Debezium General"),
                ("options", r"-c application_name=Debezium\ General"),
            ] {
                let login =
                    Session::admitted(user.clone(), &admission, &[(name.into(), value.into())]);
                let hint = login.err().expect("it is admitted").hint.clone().unwrap();
                assert!(hint.contains("ALTER ROLE conclave SET default_transaction_isolation"));
            }
        }
        // A pooler sets the name only after its login.
        for later in [
            "SET application_name = 'Debezium General'",
            "SELECT set_config('application_name', 'Debezium General', false)",
        ] {
            assert_eq!(client.refusal(later).await, "55000");
        }
        client.run("BEGIN; SELECT n FROM t WHERE id = 1").await;
        other.run("UPDATE t SET n = n + id - 2 WHERE id IN (1, 3)").await;
        let second = client.query("SELECT n FROM t WHERE id = 3").await;
        assert_ne!(second, Ok(vec!["1".into()]), "it is shown half of a transfer");
    });
}

#[test]
fn a_report_outlasts_an_idle_instances_death() {
    simulate(0..4, async |world| {
        let (cluster, mut client, _) = pair(&world).await;
        client.run(TABLE).await;
        let begin = "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; SELECT sum(n) FROM t";
        let first = client.run(begin).await;
        cluster.node(2).kill();
        connect(&cluster, 1).await.run("UPDATE t SET n = 1").await;
        assert_eq!(client.run("SELECT sum(n) FROM t").await, first);
    });
}

#[test]
fn a_report_outlasts_the_instance_that_has_changed_its_rows() {
    simulate(0..8, async |world| {
        let (cluster, mut client, mut other) = pair(&world).await;
        other
            .run("CREATE TABLE t (id int PRIMARY KEY, n int, note text); CREATE INDEX ON t (n)")
            .await;
        other
            .run("INSERT INTO t SELECT g, g, repeat('x', g * 200) FROM generate_series(1, 30) g")
            .await;
        let mode = ["READ ONLY", "ISOLATION LEVEL REPEATABLE READ"][world.seed() as usize % 2];
        let query =
            "SELECT sum(n), sum(length(note)), (SELECT count(*) FROM t WHERE n < 20) FROM t";
        let first = client.run(&format!("BEGIN {mode}; {query}")).await;
        other.run("UPDATE t SET n = 99 WHERE id = 1").await;
        world.sleep(std::time::Duration::from_secs(2)).await;
        other
            .run("UPDATE t SET n = -n, note = '' WHERE id IN (2, 29); DELETE FROM t WHERE id = 30")
            .await;
        other.run("INSERT INTO t VALUES (31, 0, 'new')").await;
        cluster.node(2).kill();
        connect(&cluster, 1).await.run("UPDATE t SET n = 1 WHERE id < 4").await;
        assert_eq!(client.run(query).await, first);
        client.run("COMMIT").await;
    })
    .assert_reached(&["snapshot: a replica answered for a dead member"]);
}

#[test]
fn what_needs_no_snapshot_is_not_the_first_query_of_a_repeatable_read() {
    simulate(0..1, async |world| {
        let (_cluster, mut client, mut other) = pair(&world).await;
        other.run(TABLE).await;
        for first in ["SET CONSTRAINTS ALL DEFERRED", "LISTEN news", "UNLISTEN *", "NOTIFY news"] {
            for (mode, lock) in [("", ""), ("", "LOCK t IN SHARE MODE"), ("READ ONLY", "")] {
                if mode.is_empty() || !first.starts_with("NOTIFY") {
                    client.run(&format!("BEGIN ISOLATION LEVEL REPEATABLE READ {mode}")).await;
                    client.run(first).await;
                    let latest = other.run("UPDATE t SET n = n + 1 WHERE id = 1 RETURNING n").await;
                    let query = format!("{lock}; SELECT n FROM t WHERE id = 1");
                    assert_eq!(client.run(&query).await, latest, "{first}; {mode}{lock}");
                    client.run("ROLLBACK").await;
                }
            }
        }
    });
}

/// It must also see what the lock's last holder has committed, and nothing says who that was.
#[test]
#[should_panic(expected = "40001")]
fn known_issue_a_report_keeps_its_snapshot_under_an_advisory_lock() {
    simulate(0..1, async |world| {
        let (_cluster, mut client, mut other) = pair(&world).await;
        other.run(TABLE).await;
        client.run("BEGIN READ ONLY; SELECT n FROM t WHERE id = 1").await;
        other.run("UPDATE t SET n = 1").await;
        client.run("SELECT pg_advisory_xact_lock(1); SELECT n FROM t WHERE id = 2").await;
    });
}
