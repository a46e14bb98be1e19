//! `conclave import`, from a real PostgreSQL. What it has moved is compared by psql, and not by itself.

mod drawn;
mod source;
mod switches;

use std::fs::File;
use std::os::unix::fs::PermissionsExt;
use std::path::PathBuf;
use std::process::{Child, Command};

use conclave_runtime::Bug;
use conclave_testbed::{Process, Testbed};

use crate::oracle::Oracle;
use crate::peer::{Peer, variable};
use crate::start_cluster;

const SCHEMA: &str = include_str!("drivers/import_schema.sql");
const CHANGES: &str = include_str!("drivers/import_changes.sql");
const SMALL: &str = "CREATE TABLE t (id int PRIMARY KEY, v text); INSERT INTO t VALUES (1), (2);";
/// A trigger, which an open writer in the cluster keeps the switch from making.
const LATE: &str =
    "CREATE FUNCTION f() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';
    CREATE TRIGGER late AFTER INSERT ON t EXECUTE FUNCTION f();";
/// See [`Move::compare_and_wait`].
const GATE: &str = "CREATE TABLE gate (id int PRIMARY KEY);";
const FOLLOWING: &str = "Run this with --switch";

struct Move {
    cluster: Testbed,
    oracle: Oracle,
    bug: Option<Bug>,
}

/// It is killed when dropped.
struct Running {
    child: Child,
    log: PathBuf,
}

impl Running {
    fn output(&self) -> String {
        std::fs::read_to_string(&self.log).unwrap()
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        drop((self.child.kill(), self.child.wait()));
        eprint!("{}", self.output());
    }
}

fn psql(mut psql: Command, sql: &str) -> Result<String, String> {
    let script = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&script, sql).unwrap();
    let output = psql.args(["-XAtq", "--set=ON_ERROR_STOP=1", "-f"]).arg(script.path()).output();
    let (output, text) = (output.unwrap(), |it| String::from_utf8(it).unwrap().trim().to_owned());
    if output.status.success() { Ok(text(output.stdout)) } else { Err(text(output.stderr)) }
}

fn try_at(url: &str, sql: &str) -> Result<String, String> {
    let mut command = Command::new("psql");
    command.args(["-d", url]);
    psql(command, sql)
}

impl Move {
    fn new(tls: bool, schema: &str) -> Self {
        let this =
            Self { cluster: start_cluster(tls), oracle: Oracle::start_with_tcp(), bug: None };
        this.there(schema);
        this
    }

    fn try_there(&self, sql: &str) -> Result<String, String> {
        try_at(&self.oracle.url(), sql)
    }

    fn there(&self, sql: &str) -> String {
        self.try_there(sql).unwrap()
    }

    fn try_here(&self, sql: &str) -> Result<String, String> {
        psql(self.cluster.client("psql", 2), sql)
    }

    fn here(&self, sql: &str) -> String {
        self.try_here(sql).unwrap()
    }

    fn spawn(&self, command: &mut Command) -> Running {
        let directory = self.cluster.directory();
        let (_, log) = tempfile::NamedTempFile::new_in(directory).unwrap().keep().unwrap();
        let file = || File::options().append(true).open(&log).unwrap();
        Running { child: command.stdout(file()).stderr(file()).spawn().unwrap(), log }
    }

    fn start(&self, flags: &[&str]) -> Running {
        let mut command =
            self.cluster.command(["import", "--range=1", "--from", &self.oracle.url()]);
        self.spawn(command.args(flags).envs(self.bug.map(|bug| (Bug::VARIABLE, bug.0))))
    }

    /// Starts a switch that runs the shell's `script` after each dump, with psql pointed at the source.
    fn switch_with_dumps_that_run(&self, script: &str) -> Running {
        let (directory, path) = (self.cluster.directory(), std::env::var("PATH").unwrap());
        let wrapper = directory.join("pg_dump");
        let dump = format!("PATH='{path}' pg_dump \"$@\" || exit; cd '{}'", directory.display());
        std::fs::write(&wrapper, format!("#!/bin/sh\n{dump}\n{script}")).unwrap();
        std::fs::set_permissions(&wrapper, PermissionsExt::from_mode(0o755)).unwrap();
        let mut command =
            self.cluster.command(["import", "--switch", "--from", &self.oracle.url()]);
        self.spawn(command.env("PATH", format!("{}:{path}", directory.display())))
    }

    fn await_line(&self, running: &mut Running, line: &str) {
        self.cluster.await_until(&format!("it says {line:?}"), || {
            let has_ended = running.child.try_wait().unwrap().is_some();
            let is_said = running.output().contains(line);
            assert!(is_said || !has_ended, "it has ended without {line:?}");
            is_said.then_some(())
        })
    }

    fn await_end(&self, running: &mut Running, code: i32, line: &str) -> String {
        self.await_line(running, line);
        assert_eq!(running.child.wait().unwrap().code(), Some(code));
        running.output()
    }

    fn follow(&self) -> Running {
        let mut running = self.start(&[]);
        self.await_line(&mut running, FOLLOWING);
        running
    }

    fn switch(&self) -> String {
        self.await_end(&mut self.start(&["--switch"]), 0, "Done.")
    }

    fn fails(&self, flags: &[&str], line: &str) -> String {
        self.await_end(&mut self.start(flags), 1, line)
    }

    /// The name of all that the import has in the source.
    fn fence(&self) -> String {
        self.there("SELECT nspname FROM pg_namespace WHERE nspname LIKE 'conclave_import_%'")
    }

    fn abandon(&self) {
        self.await_end(&mut self.start(&["--abandon"]), 0, "Abandoned");
        let left =
            "SELECT slot_name FROM pg_replication_slots UNION SELECT pubname FROM pg_publication
            UNION SELECT nspname FROM pg_namespace WHERE nspname LIKE 'conclave%'";
        assert_eq!(self.there(left), "");
    }

    /// Starts a switch, which waits after its comparison until the peer is dropped. That has a
    /// writer's lock on a table without its fence, but no transaction ID for a snapshot to wait for.
    fn compare_and_wait(&self) -> (Running, Peer) {
        self.there("ALTER TABLE gate DISABLE TRIGGER USER");
        let mut gate = self.oracle.connect();
        assert!(!gate.query("BEGIN; LOCK gate IN ROW EXCLUSIVE MODE").is_error());
        let mut switching = self.start(&["--switch"]);
        self.await_line(&mut switching, "Compared at");
        (switching, gate)
    }

    fn subscribe_back(&self) {
        let manual = include_str!("../../../../docs/migrating.md");
        self.here(manual.split("```").find_map(|it| it.strip_prefix("sql")).unwrap());
        let [host, port, user, password, database] =
            ["PGHOST", "PGPORT", "PGUSER", "PGPASSWORD", "PGDATABASE"]
                .map(|name| variable(&self.cluster, name));
        self.there(&format!(
            "CREATE SUBSCRIPTION way_back CONNECTION 'host={host} port={port} user={user} password={password} dbname={database}'
            PUBLICATION way_back WITH (copy_data = false)"
        ));
    }

    fn await_back(&self) {
        let is_back = || self.differing('r', "*").is_empty().then_some(());
        self.cluster.await_until("the old database has the new changes", is_back);
    }

    fn await_here(&self, condition: &str) {
        let holds = || self.try_here(&format!("SELECT {condition}")).ok().filter(|it| it == "t");
        self.cluster.await_until(condition, holds);
    }

    /// The import's writes to `table` wait until this is dropped.
    fn lock(&self, table: &str) -> Peer {
        let mut peer = Peer::log_in(&self.cluster, 2);
        assert!(!peer.query(&format!("BEGIN; LOCK {table} IN SHARE MODE")).is_error());
        peer
    }

    /// Starts an import whose copy cannot finish `table`, and waits until it has finished another.
    fn start_held_at(&self, table: &str, flags: &[&str]) -> (Running, Peer) {
        let mut open = self.oracle.connect();
        open.query("BEGIN; SELECT txid_current()");
        let mut running = self.start(&[&["--jobs=8"], flags].concat());
        self.await_line(&mut running, "Taking a snapshot");
        let lock = self.lock(table);
        drop(open);
        self.await_here("count(*) > 0 FROM conclave_import.tables");
        (running, lock)
    }

    fn differing(&self, kind: char, columns: &str) -> Vec<String> {
        let names = self.there(&format!(
            "SELECT oid::regclass FROM pg_class WHERE relkind = '{kind}' AND oid > 16383"
        ));
        let differs = |name: &&str| {
            let query =
                format!("SET TimeZone = UTC; COPY (SELECT {columns} FROM {name}) TO STDOUT");
            let [there, here] = [self.there(&query), self.here(&query)].map(|text| {
                let mut lines = Vec::from_iter(text.lines().map(|it| it.trim().to_owned()));
                lines.sort();
                lines
            });
            there != here
        };
        names.lines().filter(differs).map(str::to_owned).collect()
    }

    fn assert_equal(&self) {
        let differing = [self.differing('r', "*"), self.differing('S', "last_value, is_called")];
        assert_eq!(differing.concat(), [""; 0]);
    }

    fn crash(&self, instance: u16) {
        self.cluster.kill(Process::Instance(instance));
        self.cluster.restart(Process::Instance(instance));
        self.cluster.await_all_serving();
    }

    fn bench(&self, steps: &str) -> Command {
        let flags =
            "--quiet --accounts=10000 --history=20000 --connections=4 --rate=300 --warmup=0s";
        self.cluster.command(format!("bench {flags} --steps={steps}").split(' '))
    }
}

#[test]
fn a_busy_database_moves_in_through_kills_and_can_move_back() {
    let it = Move::new(false, "");
    let url = it.oracle.url();
    let pgbench = |flags: &str| it.spawn(Command::new("pgbench").args(flags.split(' ')).arg(&url));
    it.await_end(&mut pgbench("-iq --foreign-keys"), 0, "done in");
    assert!(it.bench("load").args(["--url", &url]).status().unwrap().success());
    it.there("ALTER TABLE pgbench_history REPLICA IDENTITY FULL; ALTER TABLE bench_ledger REPLICA IDENTITY FULL");
    let mut writers = pgbench("-n --client=2 --rate=200 --time=900");
    let payers = it.spawn(it.bench("run").args(["--duration=900s", "--url", &url]));

    let (copying, lock) = it.start_held_at("entries", &[]);
    drop((copying, lock));
    let mut first = it.follow();
    let hub =
        || it.cluster.status().instances.into_iter().find_map(|it| it.activity?.transactions.hub);
    let hub = it.cluster.await_until("there is a hub", hub).node.0;
    for instance in [hub, 3 - hub] {
        it.crash(instance);
        let count = it.there("SELECT count(*) FROM transfers");
        it.await_here(&format!("count(*) > {count} FROM transfers"));
    }
    let second = it.follow();
    it.await_end(&mut first, 1, "has taken over");
    drop(second);
    let output = it.switch();
    assert!(output.contains("are equal") && output.contains("Switched in"));
    it.await_line(&mut writers, "this database has moved");
    it.assert_equal();
    drop(payers);
    assert_eq!(it.there("SELECT count(*) FROM pg_replication_slots"), "0");
    assert_eq!(it.here("SELECT count(*) FROM pg_constraint WHERE NOT convalidated"), "0");

    it.subscribe_back();
    assert!(it.bench("run,verify").arg("--duration=1s").status().unwrap().success());
    it.here("TRUNCATE pgbench_history");
    it.await_back();
}

#[test]
fn odd_tables_and_changes_arrive_once() {
    let it = Move::new(false, SCHEMA);
    it.fails(&["--check"], r#"role "teller" does not exist"#);
    it.here("CREATE ROLE teller; CREATE ROLE oracle SUPERUSER");
    it.await_end(&mut it.start(&["--check"]), 0, "Nothing is refused");
    let (mut running, lock) = it.start_held_at("many", &[]);
    it.crash(1);
    drop(lock);
    it.await_line(&mut running, FOLLOWING);
    assert_eq!(running.output().matches("Copied").count(), 1);
    it.there(CHANGES);
    it.await_here("count(*) = 1 FROM by_index");
    it.oracle.crash();
    it.switch();
    assert!(it.try_there("SET session_replication_role = replica; DELETE FROM emptied").is_err());
    it.assert_equal();
    let added = "INSERT INTO children (parent) VALUES (1) RETURNING id; SELECT count(*) FROM trail WHERE what = 'INSERT'";
    assert_eq!(it.here(added), it.there("SELECT last_value + 1 FROM children_id_seq") + "\n32");
    assert!(it.try_here("INSERT INTO children (parent) VALUES (3)").is_err());
    assert!(it.switch().contains("Switched already"));
    it.fails(&["--abandon"], "has moved already");
}

#[test]
fn what_cannot_move_is_listed_and_nothing_is_touched() {
    let it = Move::new(
        true,
        "CREATE TABLE keyless (a int); CREATE UNLOGGED TABLE scratch (a int PRIMARY KEY);
        CREATE TABLE parts (a int PRIMARY KEY) PARTITION BY RANGE (a); CREATE TABLE prices (p money PRIMARY KEY);
        CREATE TABLE tags (id int PRIMARY KEY, j jsonb); CREATE INDEX ON tags USING gin (j); SELECT lo_create(0)",
    );
    it.oracle.crash_into("-c wal_level=replica");
    let output = it.fails(&[], "nothing was copied");
    for line in [
        "SET wal_level = logical",
        "public.keyless has no key",
        "public.scratch is unlogged",
        "public.parts is partitioned",
        "large objects",
        "Refused: table prices",
        "Differs: index tags_j_idx",
    ] {
        assert!(output.contains(line), "{line}");
    }
    assert_eq!(it.there("SELECT count(*) FROM pg_publication"), "0");
    let from = |source| it.spawn(&mut it.cluster.command(["import", "--from", source]));
    let nowhere = format!("host={} dbname=a", it.cluster.directory().display());
    it.await_end(&mut from(&nowhere), 1, "the source cannot be reached");
    it.await_end(&mut from("nonsense"), 2, "--from");
    it.oracle.crash();
    it.there("DROP TABLE keyless, scratch, parts, prices; SELECT lo_unlink(oid) FROM pg_largeobject_metadata");
    it.switch();
}

#[test]
fn a_changed_schema_or_a_moved_slot_stops_it() {
    let it = Move::new(false, SMALL);
    let mut running = it.follow();
    it.there("ALTER TABLE t ADD extra int; INSERT INTO t VALUES (3, 'c', 1)");
    it.await_end(&mut running, 1, "has changed since the import began: the column public.t.extra");
    it.there("ALTER TABLE t DROP extra");
    drop(it.follow());
    it.assert_equal();
    it.there("INSERT INTO t VALUES (4)");
    let advance = "SELECT pg_replication_slot_advance(slot_name, pg_current_wal_lsn()) FROM pg_replication_slots";
    it.cluster.await_until("the slot is free", || it.try_there(advance).ok());
    it.fails(&["--switch"], "no longer has the changes");
    it.abandon();
    it.fails(&[], "the cluster has the table t");
    it.here("DROP TABLE t");
    drop(it.follow());
    it.here("SET conclave_import.writes = on; UPDATE t SET v = 'stray' WHERE id = 1");
    it.fails(&["--switch"], "the rows differ in public.t");
    it.there("INSERT INTO t VALUES (5)");
}

/// The command is killed while an open writer in the cluster holds up the making of a trigger.
#[test]
fn a_switch_that_does_not_commit_lets_the_writers_go_on() {
    let it = Move::new(false, &format!("{SMALL} {LATE}"));
    drop(it.follow());
    let mut open = Peer::log_in(&it.cluster, 2);
    assert!(!open.query("BEGIN; LOCK t IN ROW EXCLUSIVE MODE").is_error());
    let switching = it.start(&["--switch"]);
    let is_stopped = || it.try_there("DELETE FROM t WHERE false").err();
    it.cluster.await_until("the writers are stopped", is_stopped);
    drop(switching);
    let following = it.follow();
    drop(open);
    it.there("INSERT INTO t VALUES (3)");
    drop(following);
    it.switch();
    it.assert_equal();
}

#[test]
fn a_switch_that_the_cluster_holds_up_lets_the_writers_go_on() {
    let it = Move::new(false, &format!("{SMALL} {LATE}"));
    drop(it.follow());
    let mut open = Peer::log_in(&it.cluster, 2);
    assert!(!open.query("BEGIN; LOCK t IN ROW EXCLUSIVE MODE").is_error());
    let mut switching = it.start(&["--switch"]);
    let mut await_writers = |may_write: bool| {
        it.cluster.await_until(&format!("the source takes writes: {may_write}"), || {
            assert!(!open.query("SELECT 1").is_error());
            (it.try_there("UPDATE t SET v = random()").is_ok() == may_write).then_some(())
        })
    };
    await_writers(false);
    await_writers(true);
    // And not because the cluster has ended a session, which takes half a minute.
    it.await_line(&mut switching, "the switch was not made: the server does not answer");
    drop(open);
    it.await_end(&mut switching, 0, "Done.");
    it.assert_equal();
}

/// The cluster's state is put back by hand, as a restore of an earlier backup would leave it.
#[test]
fn a_cluster_from_before_the_switch_does_not_let_the_writers_go_on() {
    let it = Move::new(false, SMALL);
    it.switch();
    it.here("UPDATE conclave_import.state SET phase = 'moving'");
    for flags in [&[][..], &["--switch"], &["--abandon"]] {
        let mut running = it.start(flags);
        assert_eq!(running.child.wait().unwrap().code(), Some(1));
        let refusal = it.try_there("INSERT INTO t VALUES (3)").unwrap_err();
        assert!(refusal.contains("this database has moved"), "{refusal}");
        assert!(running.output().contains("from before the switch"));
    }
}

#[test]
fn a_table_whose_triggers_are_disabled_during_the_switch_is_fenced_again() {
    let it = Move::new(false, SMALL);
    // It undoes the first trigger that the fence gets, as a job of an owner could.
    it.there(
        "CREATE SCHEMA conclave_import_0000000000000000; CREATE SEQUENCE conclave_import_0000000000000000.turns;
        CREATE FUNCTION conclave_import_0000000000000000.disable() RETURNS event_trigger LANGUAGE plpgsql AS $$
        BEGIN IF nextval('conclave_import_0000000000000000.turns') = 1 THEN ALTER TABLE public.t DISABLE TRIGGER USER; END IF; END $$",
    );
    drop(it.follow());
    it.there(
        "CREATE EVENT TRIGGER conclave_import_0000000000000000 ON ddl_command_end WHEN TAG IN ('ALTER TABLE')
        EXECUTE FUNCTION conclave_import_0000000000000000.disable()",
    );
    it.switch();
    assert_eq!(it.there("SELECT is_called FROM conclave_import_0000000000000000.turns"), "t");
    let refusal = it.try_there("INSERT INTO t VALUES (3)").unwrap_err();
    assert!(refusal.contains("this database has moved"), "{refusal}");
}

#[test]
fn it_leaves_an_instance_that_has_fallen_silent() {
    let it = Move::new(false, SMALL);
    let running = it.follow();
    it.cluster.pause(Process::Instance(1));
    it.there("INSERT INTO t VALUES (3)");
    it.await_here("count(*) = 3 FROM t");
    assert!(running.output().contains("does not answer"));
}

#[test]
fn keyless_rows_that_differ_only_in_blanks_or_sign_are_told_apart() {
    let it = Move::new(
        false,
        "CREATE TABLE t (a bpchar, f float8); ALTER TABLE t REPLICA IDENTITY FULL;
        INSERT INTO t VALUES ('a', 1), ('a  ', 1), (NULL, 1), ('', 1), ('b', 0), ('b', '-0')",
    );
    drop(it.follow());
    it.there("DELETE FROM t WHERE octet_length(a) IN (0, 3) OR f::text = '-0'");
    it.switch();
    it.assert_equal();
}

/// Kills the command when it has committed a part of one large transaction.
fn interrupt_a_transaction(bug: Option<Bug>) -> Move {
    let keyless = "CREATE TABLE many (n int); ALTER TABLE many REPLICA IDENTITY FULL";
    let it = Move { bug, ..Move::new(false, &format!("{SMALL} {keyless}")) };
    let (running, lock) = (it.follow(), it.lock("t"));
    it.there("BEGIN; INSERT INTO many SELECT generate_series(1, 9000); DELETE FROM t; COMMIT");
    it.await_here("count(*) > 0 FROM many");
    drop((running, lock));
    it
}

#[test]
fn it_goes_on_within_a_transaction() {
    let it = interrupt_a_transaction(None);
    it.switch();
    it.assert_equal();
}

#[test]
fn planted_bugs_are_caught() {
    interrupt_a_transaction(Some(Bug("ImportRepeatsPart")))
        .fails(&["--switch"], "the rows differ in public.many");
    let mut it = Move { bug: Some(Bug("ImportDropsLastRows")), ..Move::new(false, SMALL) };
    it.fails(&["--switch"], "the rows differ in public.t (2 rows there, 0 here)");
    it = Move { bug: Some(Bug("ImportLeavesWriters")), ..Move::new(false, SMALL) };
    it.switch();
    it.there("DELETE FROM t");
    assert_eq!(it.differing('r', "*"), ["t"]);
}
