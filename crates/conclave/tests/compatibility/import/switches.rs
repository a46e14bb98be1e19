//! "Switched" and "Done" are said only of sides that are equal, and of a source that is fenced.

use super::*;

const MOVED: &str = "this database has moved";

#[test]
fn a_source_that_has_gone_on_is_not_called_switched() {
    let it = Move::new(false, &format!("{SMALL} CREATE SEQUENCE numbers"));
    it.switch();
    let name = it.fence();
    let refuses = |cause: &str| {
        let output = it.fails(&["--switch"], cause);
        assert!(!output.contains("Switched") && !output.contains("Done"));
    };
    it.there("SELECT nextval('numbers')");
    refuses("sequences public.numbers have gone on");
    it.there("SELECT setval('numbers', 1, false)");
    it.there(
        "CREATE SUBSCRIPTION other CONNECTION 'host=/nowhere' PUBLICATION p WITH (connect = false);
        ALTER SUBSCRIPTION other ENABLE",
    );
    refuses("the subscription other");
    it.there("ALTER SUBSCRIPTION other DISABLE");
    assert!(it.switch().contains("Switched already"));
    it.there(&format!(
        "DROP EVENT TRIGGER {name}; ALTER TABLE t DISABLE TRIGGER USER; INSERT INTO t VALUES (3);
        ALTER TABLE t ENABLE ALWAYS TRIGGER {name}"
    ));
    refuses("the fence of public.t");
    it.there(&format!("DROP SCHEMA {name} CASCADE; INSERT INTO t VALUES (4)"));
    refuses("the fence, ");
    assert_eq!(it.fence(), "");
}

#[test]
fn no_table_of_the_source_loses_its_fence_by_accident() {
    let it = Move::new(false, SMALL);
    it.switch();
    for sql in [
        "ALTER TABLE t DISABLE TRIGGER ALL",
        "SET session_replication_role = replica; ALTER TABLE t ENABLE TRIGGER USER",
        &format!("DROP TRIGGER {} ON t", it.fence()),
        "CREATE TABLE new AS SELECT 1",
    ] {
        assert!(it.try_there(sql).unwrap_err().contains(MOVED), "{sql}");
    }
    it.there("CREATE TEMP TABLE report AS TABLE t");
    it.there(&format!("DROP SCHEMA {} CASCADE; ALTER TABLE t DISABLE TRIGGER ALL", it.fence()));
}

#[test]
#[should_panic(expected = "the source has taken a write")]
fn known_issue_an_owner_passes_the_fence_of_a_role_that_is_no_superuser() {
    let grants = "CREATE ROLE app LOGIN REPLICATION; GRANT CREATE ON DATABASE postgres TO app;";
    let it = Move::new(false, &format!("{SMALL} {grants} ALTER TABLE t OWNER TO app"));
    it.here("CREATE ROLE app");
    let source = it.oracle.url().replace("oracle@", "app@");
    let mut command = it.cluster.command(["import", "--switch", "--from", &source]);
    it.await_end(&mut it.spawn(&mut command), 0, "Done.");
    let write = "SET ROLE app; ALTER TABLE t DISABLE TRIGGER USER; INSERT INTO t VALUES (3)";
    assert!(it.try_there(write).is_err(), "the source has taken a write");
}

/// Each change comes after the comparison, and is then undone.
#[test]
fn what_the_check_relied_on_is_checked_at_the_switch() {
    let key = "CONSTRAINT fk FOREIGN KEY (id) REFERENCES t ON DELETE CASCADE";
    let it = Move::new(
        false,
        &format!(
            "{SMALL} {GATE} CREATE TABLE a (id int PRIMARY KEY, {key}); CREATE TABLE b (id int PRIMARY KEY, {key})"
        ),
    );
    drop(it.follow());
    let name = it.fence();
    for (change, cause, undo) in [
        ("SELECT lo_create(7)", "there are large objects", "SELECT lo_unlink(7)"),
        (
            "ALTER TABLE b DROP CONSTRAINT fk",
            "constraint b fk",
            &format!("ALTER TABLE b ADD {key}"),
        ),
        (
            "ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO PUBLIC",
            "DEFAULT PRIVILEGES FOR TABLES",
            "ALTER DEFAULT PRIVILEGES REVOKE SELECT ON TABLES FROM PUBLIC",
        ),
        (
            &format!("ALTER PUBLICATION {name} DROP TABLE b"),
            "no longer has all changes of public.b",
            &format!("ALTER PUBLICATION {name} ADD TABLE b"),
        ),
        // It is told once, and the next command goes on.
        (
            "ALTER SYSTEM SET DateStyle = 'ISO, DMY'; SELECT pg_reload_conf()",
            "DateStyle is ISO, DMY there",
            "",
        ),
    ] {
        let (mut switching, gate) = it.compare_and_wait();
        it.there(change);
        drop(gate);
        it.await_end(&mut switching, 1, cause);
        it.there(&format!("UPDATE t SET v = random(); {undo}"));
    }
    it.switch();
    it.assert_equal();
}

#[test]
fn values_that_are_generated_after_the_comparison_are_compared() {
    for key in ["PRIMARY KEY (id)", "CHECK (true)"] {
        let it = Move::new(
            false,
            &format!(
                "{GATE} UPDATE pg_database SET datctype = 'C';
                CREATE TABLE t (id int, v text, {key}, g text GENERATED ALWAYS AS (upper(v)) STORED);
                ALTER TABLE t REPLICA IDENTITY FULL"
            ),
        );
        let (mut switching, gate) = it.compare_and_wait();
        it.there("INSERT INTO t SELECT n, nullif(n, 7) FROM generate_series(1, 5000) n; INSERT INTO t VALUES (0, 'Müller')");
        drop(gate);
        it.await_end(&mut switching, 1, "the rows differ in public.t. Conclave computes");
        it.there("INSERT INTO t VALUES (-1)");
    }
}

/// The second command finds the switch committed, and the user not yet told.
#[test]
fn no_number_that_the_source_has_given_before_the_switch_is_given_again() {
    let it = Move::new(false, &format!("{SMALL} {LATE} CREATE SEQUENCE numbers"));
    drop(it.follow());
    let mut open = Peer::log_in(&it.cluster, 2);
    assert!(!open.query("BEGIN; LOCK t IN ROW EXCLUSIVE MODE").is_error());
    let mut switching = it.start(&["--switch"]);
    let draw = || it.try_there("SET lock_timeout = '100ms'; SELECT nextval('numbers')");
    it.cluster.await_until("the sequence is held", || draw().err());
    drop(open);
    it.await_end(&mut switching, 0, "Done.");
    it.assert_equal();

    it.there(&format!("COMMENT ON SCHEMA {} IS NULL; SELECT nextval('numbers')", it.fence()));
    assert!(it.switch().contains("Switched already"));
    it.assert_equal();
    it.there(&format!("COMMENT ON SCHEMA {} IS NULL; SELECT nextval('numbers')", it.fence()));
    it.here("SELECT nextval('numbers')");
    it.fails(&["--switch"], "sequences public.numbers have gone on");
}

#[test]
fn the_check_names_settings_owners_and_what_cannot_go_back() {
    let it = Move::new(
        false,
        "CREATE ROLE tallyman; CREATE TABLE t (id int PRIMARY KEY); ALTER TABLE t OWNER TO tallyman;
        CREATE TABLE notes (j json); ALTER TABLE notes REPLICA IDENTITY FULL;
        CREATE TABLE twice (a int, b int GENERATED ALWAYS AS (2 * a) STORED PRIMARY KEY); ALTER TABLE twice REPLICA IDENTITY FULL",
    );
    it.oracle.crash_into("-c timezone=Asia/Tokyo -c datestyle=iso,dmy");
    let output = it.fails(&["--check"], "Refused: the role tallyman owns objects");
    for line in [
        "TimeZone is Asia/Tokyo there, and UTC here",
        "DateStyle is ISO, DMY there, and ISO, MDY here",
        "the way back cannot follow updates and deletes of public.notes",
        "the way back cannot follow public.twice",
    ] {
        assert!(output.contains(line), "{line}");
    }
    assert_eq!(output.matches(" there, and ").count(), 2);
}

#[test]
fn checks_in_local_time_hold_and_an_identity_index_goes_back() {
    let it = Move::new(
        false,
        "ALTER DATABASE postgres SET timezone = 'Europe/Berlin'; SET timezone = 'Europe/Berlin';
        CREATE TABLE entries (id int PRIMARY KEY, at timestamptz, day date, CHECK (day = at::date));
        INSERT INTO entries VALUES (1, '2027-01-10 00:30', '2027-01-10');
        CREATE ROLE app; CREATE TABLE accounts (id int PRIMARY KEY, iban text NOT NULL UNIQUE, balance int);
        ALTER TABLE accounts REPLICA IDENTITY USING INDEX accounts_iban_key, OWNER TO app;
        INSERT INTO accounts VALUES (1, 'a', 0)",
    );
    it.here("CREATE ROLE app");
    drop(it.follow());
    it.there("INSERT INTO entries VALUES (2, '2027-01-11 00:30', '2027-01-11')");
    it.switch();
    it.subscribe_back();
    it.here("UPDATE accounts SET balance = 1; TRUNCATE accounts; INSERT INTO accounts VALUES (2, 'b', 2)");
    it.await_back();
    assert!(it.switch().contains("Switched already"));
}

#[test]
fn what_no_dump_shows_is_refused_or_copied() {
    let it = Move::new(
        false,
        "CREATE TABLE a (id int PRIMARY KEY); CREATE TABLE b (id int PRIMARY KEY REFERENCES a, u int);
        ALTER TABLE a DISABLE TRIGGER ALL; CREATE UNIQUE INDEX once ON b (u);
        UPDATE pg_index SET indisvalid = false WHERE indexrelid = 'once'::regclass;
        CREATE TABLE member (id int PRIMARY KEY); ALTER EXTENSION plpgsql ADD TABLE member;
        CREATE VIEW shown AS SELECT 1 one; ALTER EXTENSION plpgsql ADD VIEW shown;
        CREATE TABLE information_schema.hidden (id int PRIMARY KEY);
        CREATE SCHEMA conclave_import_notes; CREATE TABLE conclave_import_notes.t (id serial PRIMARY KEY);
        INSERT INTO conclave_import_notes.t DEFAULT VALUES;
        CREATE FUNCTION f() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';
        CREATE TRIGGER conclave_import_mine AFTER INSERT ON b EXECUTE FUNCTION f()",
    );
    let output = it.fails(&["--switch"], "nothing was copied");
    for line in [
        "Refused: the triggers that enforce the constraint b_id_fkey are disabled on public.a",
        "Refused: the unique index public.once is enforced but invalid",
        "Refused: public.member belongs to the extension plpgsql",
        "Refused: information_schema.hidden is in a schema of the system",
        "Differs: the view public.shown was added to the extension plpgsql",
    ] {
        assert!(output.contains(line), "{line}");
    }
    it.there(
        "ALTER TABLE a ENABLE TRIGGER ALL; REINDEX INDEX once; ALTER EXTENSION plpgsql DROP TABLE member;
        ALTER TABLE information_schema.hidden SET SCHEMA public",
    );
    it.oracle.crash_into("-c quote_all_identifiers=on");
    it.switch();
    it.assert_equal();
    assert_eq!(it.here("SELECT tgname FROM pg_trigger"), "conclave_import_mine");
}

#[test]
fn a_table_that_is_made_across_the_switch_never_commits() {
    let it = Move::new(false, GATE);
    it.there("CREATE DATABASE other");
    let (mut switching, gate) = it.compare_and_wait();
    let mut job = it.oracle.connect();
    assert!(!job.query("BEGIN; CREATE TABLE day_end AS SELECT 1 id").is_error());
    let other = it.oracle.url() + "?dbname=other";
    let _stranger = it.spawn(Command::new("psql").args([
        &other,
        "-c",
        "CREATE TABLE t (); SELECT pg_sleep(900)",
    ]));
    let writing = || {
        it.there("SELECT datname FROM pg_stat_activity WHERE backend_xid IS NOT NULL AND backend_type = 'client backend'")
    };
    it.cluster.await_until("both write", || writing().contains("other").then_some(()));
    drop(gate);
    it.await_end(&mut switching, 0, "Done.");
    assert_eq!(writing(), "other");
}

#[test]
fn ddl_after_the_last_dump_stops_the_switch_and_passing_changes_do_not() {
    let run_after_the_dump = |sql: &str| {
        let it =
            Move::new(false, &format!("{SMALL} CREATE TABLE s (id serial PRIMARY KEY, v text)"));
        let mut switching = it.switch_with_dumps_that_run(
            "[ \"$(psql -XAtc 'SELECT count(*) FROM pg_trigger')\" = 0 ] && exit; touch dumped
            for _ in $(seq 600); do [ -e go ] && exit; sleep 0.1; done",
        );
        let file = |name| it.cluster.directory().join(name);
        it.cluster.await_until("it has dumped", || file("dumped").exists().then_some(()));
        let mut session = it.oracle.connect();
        assert!(!session.query(sql).is_error());
        File::create(file("go")).unwrap();
        (switching.child.wait().unwrap().code(), switching.output())
    };
    for (ddl, cause) in [
        ("COMMENT ON TABLE t IS 'late'", "the comment TABLE t"),
        ("ALTER TABLE t SET (fillfactor = 50)", "the table t"),
        ("ALTER SEQUENCE s_id_seq OWNED BY NONE", "the sequence owned by s_id_seq"),
    ] {
        let (code, output) = run_after_the_dump(ddl);
        assert!(code == Some(1) && output.contains(cause) && !output.contains("Switched"));
    }
    let (code, output) = run_after_the_dump(
        "CREATE TEMP TABLE x (id serial PRIMARY KEY, v text DEFAULT '' CHECK (v <> 'a'));
        CREATE TEMP VIEW y AS TABLE x; ANALYZE t; TRUNCATE s RESTART IDENTITY",
    );
    assert!(code == Some(0) && !output.contains("DDL has changed"));
}

#[test]
fn ddl_while_the_switch_commits_is_named() {
    let it = Move::new(false, &format!("{SMALL} {LATE}"));
    drop(it.follow());
    let mut open = Peer::log_in(&it.cluster, 2);
    assert!(!open.query("BEGIN; LOCK t IN ROW EXCLUSIVE MODE").is_error());
    let mut switching = it.start(&["--switch"]);
    let is_held = "SELECT 1 FROM pg_stat_activity WHERE application_name = 'conclave import'
        AND state = 'idle in transaction' AND EXISTS (SELECT FROM pg_event_trigger)";
    it.cluster.await_until("it is fenced", || (it.there(is_held) == "1").then_some(()));
    it.there("COMMENT ON TABLE t IS 'late'");
    drop(open);
    it.await_end(&mut switching, 1, "the comment TABLE t");
}

#[test]
fn no_write_to_the_cluster_after_the_comparison_passes_the_switch() {
    let it = Move::new(false, &format!("{SMALL} {GATE}"));
    let (mut switching, gate) = it.compare_and_wait();
    for write in [
        "DELETE FROM t WHERE id = 1",
        "UPDATE t SET id = 7 WHERE id = 1",
        "INSERT INTO t VALUES (7)",
        "WITH gone AS (DELETE FROM t RETURNING id) TABLE gone",
        "TRUNCATE t",
    ] {
        let refusal = it.try_here(write).expect_err(write);
        assert!(refusal.contains("still being moved in"), "{write}: {refusal}");
    }
    drop(gate);
    it.await_end(&mut switching, 0, "Done.");
    it.assert_equal();
    assert_eq!(it.here("SELECT count(*) FROM pg_trigger"), "0");
    it.here("DELETE FROM t");
}

#[test]
fn the_rows_are_compared_again_if_a_table_of_the_cluster_has_lost_its_guard() {
    let it = Move::new(false, &format!("{SMALL} {GATE}"));
    let (mut switching, gate) = it.compare_and_wait();
    it.here("ALTER TABLE t DISABLE TRIGGER USER; DELETE FROM t WHERE id = 1");
    drop(gate);
    it.await_end(&mut switching, 1, "the rows differ in public.t");
    it.there("INSERT INTO t VALUES (7)");
}
