//! The feed with its real clients. Each is killed within a transaction, as are the instances, and must end with the ledger.

use std::collections::BTreeMap;
use std::io::{BufRead, BufReader, Read};
use std::os::unix::net::UnixStream;
use std::process::{Child, ChildStdout, Command, Stdio};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use bytes::Buf;
use conclave_follower::{Replica, Row};
use conclave_testbed::{Process, Testbed};

use crate::oracle::Oracle;
use crate::peer::{Peer, connect, message, query, variable};
use crate::start_cluster;

const DEBEZIUM: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../target/tools/debezium/*");
const DRIVER: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/compatibility/drivers/Feed.java");
const READ_COMMITTED: &str = "SET default_transaction_isolation = 'read committed'";
/// With the columns of their keys.
const TABLES: [(&str, &str); 3] =
    [("accounts", "id"), ("transfers", "bank reference"), ("entries", "account number")];
/// It takes far more than a pipe holds.
const LARGE: &str = "UPDATE accounts SET holder = 'renamed' || repeat('.', 100) || md5(holder)";

/// It is killed when dropped.
struct Running(Child, BufReader<ChildStdout>);

impl Running {
    fn start(command: &mut Command) -> Self {
        let mut child = command.stdout(Stdio::piped()).spawn().expect("run `make test-tools`");
        let output = BufReader::new(child.stdout.take().unwrap());
        Self(child, output)
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        drop((self.0.kill(), self.0.wait()));
    }
}

fn run(mut psql: Command, sql: &str) -> String {
    let output = psql.args(["-XAtq", "--command", sql]).output().unwrap();
    assert!(output.status.success(), "{sql}: {}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap().trim().to_owned()
}

fn ask(cluster: &Testbed, sql: &str) -> String {
    run(cluster.client("psql", 1), sql)
}

fn bench(cluster: &Testbed, steps: &str) -> Command {
    cluster.command(format!("bench --quiet --accounts=10000 --connections=4 --rate=500 --warmup=0s --duration=2s --steps={steps}").split(' '))
}

/// Runs `meanwhile` beside some payments.
fn pay<T>(cluster: &Testbed, meanwhile: impl FnOnce() -> T) -> T {
    let mut paying = Running::start(&mut bench(cluster, "run"));
    let outcome = meanwhile();
    assert!(paying.0.wait().unwrap().success());
    outcome
}

fn start_ledger() -> Testbed {
    let cluster = start_cluster(false);
    assert!(bench(&cluster, "load,run").output().unwrap().status.success());
    cluster
}

fn kill_instances(cluster: &Testbed) {
    cluster.kill_all(&cluster.instances());
    cluster.instances().into_iter().for_each(|instance: Process| cluster.restart(instance));
    cluster.await_all_serving();
}

fn rows_of(cluster: &Testbed, table: &str) -> Vec<Row> {
    let text = ask(cluster, &format!("COPY {table} TO STDOUT (FORMAT csv, HEADER)"));
    let names = || text.lines().next().unwrap().split(',').map(Into::into);
    text.lines()
        .skip(1)
        .map(|line| names().zip(line.split(',').map(|it| Some(it.into()))).collect())
        .collect()
}

#[test]
fn a_postgresql_subscriber_ends_with_the_ledger() {
    let (cluster, oracle) = (&start_ledger(), Oracle::start());
    let theirs = |sql: &str| {
        let mut psql = Command::new("psql");
        psql.args(["--dbname", &oracle.address()]);
        run(psql, sql)
    };
    ask(cluster, "CREATE PUBLICATION books FOR TABLE accounts, transfers, entries;
        CREATE USER copier REPLICATION PASSWORD 'secret'; GRANT SELECT ON accounts, transfers, entries TO copier");
    let dump = cluster
        .client("pg_dump", 1)
        .args(["--schema-only", "--no-owner", "--no-privileges"])
        .output()
        .unwrap();
    let dump = String::from_utf8(dump.stdout).unwrap();
    assert!(dump.contains("ALTER PUBLICATION books ADD TABLE ONLY public.entries"), "{dump}");
    theirs(&Vec::from_iter(dump.lines().filter(|line| !line.starts_with('\\'))).join("\n"));
    let [one, two] = [1, 2].map(|instance| cluster.sql_address(instance));
    let source =
        format!("postgres://copier:secret@{one},{two}/{}", variable(cluster, "PGDATABASE"));
    pay(cluster, || {
        theirs(&format!("CREATE SUBSCRIPTION books CONNECTION '{source}' PUBLICATION books"))
    });
    let holds = |sql: &str| (theirs(sql) == "t").then_some(());
    cluster.await_until("the tables are copied", || {
        holds("SELECT count(*) = 3 FROM pg_subscription_rel WHERE srsubstate = 'r'")
    });

    let digests = TABLES
        .map(|(table, _)| {
            format!("SELECT count(*), md5(string_agg(t::text, '' ORDER BY t::text)) FROM {table} t")
        })
        .join(";");
    let agree = || {
        cluster.await_until("both have the same rows", || {
            (theirs(&digests) == ask(cluster, &digests)).then_some(())
        })
    };
    for kills_client in [true, false] {
        agree();
        let mut blocker = oracle.connect();
        blocker.query("BEGIN; SELECT FROM accounts WHERE id = 5000 FOR UPDATE");
        ask(cluster, LARGE);
        pay(cluster, || {
            cluster
                .await_until("it is halfway", || holds("SELECT bool_or(NOT granted) FROM pg_locks"))
        });
        if kills_client { oracle.crash() } else { kill_instances(cluster) }
    }
    pay(cluster, || ());
    agree();
    assert!(cluster.succeed(["status"]).contains("The replication slot books is"));
    theirs("DROP SUBSCRIPTION books");
    assert_eq!(ask(cluster, "SELECT count(*) FROM pg_replication_slots"), "0");
}

/// pg_recvlogical writes a line feed after each message, and no length.
fn read_message(input: &mut impl BufRead) -> Option<Vec<u8>> {
    fn read(input: &mut impl BufRead, layout: &str, message: &mut Vec<u8>) -> Option<u64> {
        let mut number = 0;
        for field in layout.chars() {
            let start = message.len();
            match field.to_digit(10) {
                None => _ = input.read_until(0, message).ok()?,
                Some(size) => {
                    input.take(size.into()).read_to_end(message).ok()?;
                    number = (&message[start..]).try_get_uint(size as usize).ok()?;
                }
            }
        }
        Some(number)
    }
    let mut message = Vec::new();
    let tag = read(input, "1", &mut message)? as u8;
    let layout =
        [(b'B', "884"), (b'C', "1888"), (b'R', "4ss12")].into_iter().find(|it| it.0 == tag);
    let columns = read(input, layout.map_or("412", |it| it.1), &mut message)?;
    for _ in (0..columns).take_while(|_| !b"BC".contains(&tag)) {
        let length = read(input, if tag == b'R' { "1s44" } else { "14" }, &mut message)?;
        input.take(if tag == b'R' { 0 } else { length }).read_to_end(&mut message).ok()?;
    }
    read(input, "1", &mut Vec::new()).map(|_| message)
}

#[test]
fn pg_recvlogical_ends_with_the_ledger() {
    let cluster = &start_ledger();
    ask(cluster, "CREATE PUBLICATION books FOR TABLE accounts, transfers, entries");
    let client = |instance, action: &str| {
        let mut command = cluster.client("pg_recvlogical", instance);
        command
            .args(["--dbname", &variable(cluster, "PGDATABASE"), "--slot=books"])
            .args(action.split(' '));
        command
    };
    let copy = || {
        let mut replica = Replica::at(0);
        for (table, _) in TABLES {
            replica.load(
                ask(cluster, &format!("SELECT '{table}'::regclass::oid")).parse().unwrap(),
                table,
                rows_of(cluster, table),
            );
        }
        replica
    };
    assert!(client(1, "--create-slot --plugin=pgoutput").status().unwrap().success());
    let mut replica = copy();
    let start = "--start --no-loop --file=- --fsync-interval=1 --status-interval=1 --option=proto_version=1 --option=publication_names=books";
    for (round, instance) in [1, 2, 1].into_iter().enumerate() {
        pay(cluster, || ask(cluster, LARGE));
        let end = ask(cluster, "SELECT pg_current_wal_lsn()");
        let mut running = Running::start(&mut client(instance, &format!("{start} --endpos={end}")));
        replica.reconnect();
        // It shows the positions of commits alone.
        let mut ordinal = 0;
        while let Some(message) = read_message(&mut running.1) {
            ordinal = if message[0] == b'B' { 0 } else { ordinal + 1 };
            replica
                .take(
                    if message[0] == b'C' { (&message[10..]).get_u64() } else { ordinal },
                    &message,
                )
                .unwrap();
            match (round, ordinal) {
                (0, 3000) => running.0.kill().unwrap(),
                (1, 3000) => kill_instances(cluster),
                _ => {}
            }
        }
        assert!(round < 2 || running.0.wait().unwrap().success());
    }
    replica.agrees_with(&copy()).unwrap();
    assert!(client(2, "--drop-slot").status().unwrap().success());
}

/// Debezium on this instance, with a role of its own as the manual has it. That may read the tables that there are now.
fn debezium(cluster: &Testbed, instance: u16) -> Command {
    if ask(cluster, "SELECT count(*) FROM pg_roles WHERE rolname = 'reader'") == "0" {
        ask(
            cluster,
            &format!(
                "CREATE USER reader REPLICATION PASSWORD 'secret'; ALTER ROLE reader {READ_COMMITTED};
                GRANT SELECT ON ALL TABLES IN SCHEMA public TO reader"
            ),
        );
    }
    let mut java = cluster.client("java", instance);
    java.envs([("PGUSER", "reader"), ("PGPASSWORD", "secret")]).args(["-cp", DEBEZIUM, DRIVER]);
    java.arg(cluster.scratch_path("offsets"));
    java
}

#[test]
fn debezium_is_told_that_its_role_needs_read_committed() {
    let cluster = &start_cluster(false);
    let mut java = debezium(cluster, 1);
    ask(cluster, "ALTER ROLE reader RESET default_transaction_isolation");
    // By default it tries again for ever, and so begins to work once the role has been given the level.
    let output = java.args(["errors.max.retries", "0"]).output().unwrap();
    let complaint = String::from_utf8_lossy(&output.stderr);
    let hint = format!("ALTER ROLE reader {READ_COMMITTED}");
    assert!(!output.status.success() && complaint.contains(&hint), "{complaint}");
}

/// Debezium may repeat events, so its consumers keep the last of each key.
#[test]
fn debezium_ends_with_the_ledger() {
    let cluster = &start_ledger();
    let mut seen = BTreeMap::new();
    let mut read_until = |running: &mut Running, marker: &str, mut count: usize| {
        let mut line = String::new();
        while count > 0 && running.1.read_line(&mut line).is_ok() && line.ends_with('\n') {
            let event: serde_json::Value =
                serde_json::from_str(&line).unwrap_or_else(|_| panic!("{line}"));
            if let Some((table, key)) = TABLES.iter().find(|it| event["source"]["table"] == it.0) {
                let row = &event["after"];
                seen.insert(
                    (*table, Vec::from_iter(key.split(' ').map(|it| row[it].to_string()))),
                    row.clone(),
                );
            }
            count -= usize::from(std::mem::take(&mut line).contains(marker));
        }
        count == 0
    };
    // As the administrator, it makes its own publication.
    ask(cluster, &format!("ALTER ROLE CURRENT_USER {READ_COMMITTED}"));
    let start = |instance| {
        let mut java = cluster.client("java", instance);
        Running::start(java.args(["-cp", DEBEZIUM, DRIVER]).arg(cluster.scratch_path("offsets")))
    };
    let mut running = start(1);
    assert!(read_until(&mut running, r#""op":"r""#, 1));
    assert!(pay(cluster, || read_until(&mut running, r#""op":"c""#, 100)));
    for (marker, next) in [("first", 2), ("second", 1)] {
        pay(cluster, || ask(cluster, &LARGE.replace("renamed", marker)));
        assert!(read_until(&mut running, &format!("{marker}..."), 6000));
        if next == 1 {
            kill_instances(cluster);
        }
        running.0.kill().unwrap();
        read_until(&mut running, "", usize::MAX);
        running = start(next);
    }
    ask(cluster, "UPDATE accounts SET holder = 'the end' WHERE id = 1");
    assert!(read_until(&mut running, "the end", 1));
    for (table, key) in TABLES {
        for row in rows_of(cluster, table) {
            let key = key.split(' ').map(|it| row[it].clone().unwrap()).collect();
            let theirs = seen.remove(&(table, key)).unwrap_or_else(|| panic!("{row:?} is missing"));
            for (name, value) in row {
                let text = theirs[&*name].as_str().map_or(theirs[&*name].to_string(), String::from);
                // It writes a time in another way.
                let digits = |text: &str| {
                    text.replace(|it: char| !it.is_ascii_digit(), "")
                        .trim_end_matches('0')
                        .to_owned()
                };
                let value = value.unwrap();
                assert!(
                    text == value || (&*name == "booked_at" && digits(&text) == digits(&value)),
                    "{theirs}: {value}"
                );
            }
        }
    }
    assert_eq!(seen, BTreeMap::new());
}

#[test]
fn debeziums_incremental_snapshot_has_every_row_of_a_busy_table() {
    let cluster = &start_ledger();
    ask(
        cluster,
        "CREATE TABLE signals (id text PRIMARY KEY, type text, data text);
        CREATE PUBLICATION dbz_publication FOR TABLE accounts, signals",
    );
    ask(cluster, "SELECT pg_create_logical_replication_slot('debezium', 'pgoutput')");
    let mut java = debezium(cluster, 1);
    ask(cluster, "GRANT ALL ON signals TO reader");
    java.args(["snapshot.mode", "no_data"]);
    java.args(["signal.data.collection", "public.signals"]);
    java.args(["notification.enabled.channels", "sink", "notification.sink.topic.name", "notes"]);
    let mut running = Running::start(&mut java);
    let mut lines = running.1.by_ref().lines().map(Result::unwrap);
    ask(cluster, "UPDATE accounts SET holder = 'the start' WHERE id = 1");
    assert!(lines.any(|it| it.contains("the start")));
    let signal = r#"INSERT INTO signals VALUES ('all', 'execute-snapshot', '{"data-collections": ["public.accounts"]}')"#;
    let seen: std::collections::BTreeSet<i64> = pay(cluster, || {
        assert!(lines.any(|it| it.contains(r#""op":"u""#)));
        ask(cluster, signal);
        // It says so before it has given its last chunk.
        let ends = |it: &str| ["COMPLETED", "ABORTED"].iter().any(|word| it.contains(word));
        let mark = || ask(cluster, "UPDATE accounts SET holder = 'the end' WHERE id = 1");
        let events = lines.inspect(|it| drop(ends(it).then(mark)));
        let id = |line: String| {
            serde_json::from_str::<serde_json::Value>(&line).ok()?["after"]["id"].as_i64()
        };
        events.take_while(|it| !it.contains("the end")).filter_map(id).collect()
    });
    assert_eq!(seen.len().to_string(), ask(cluster, "SELECT count(*) FROM accounts"));
}

#[test]
#[expect(clippy::disallowed_methods, reason = "it reads the output of a real process")]
fn debezium_copies_busy_tables_for_a_slot_that_exists() {
    let cluster = &start_ledger();
    ask(
        cluster,
        "CREATE TABLE a (id int PRIMARY KEY, n int); INSERT INTO a VALUES (1, 0);
        CREATE TABLE b (id int PRIMARY KEY); INSERT INTO b SELECT generate_series(1, 20000);
        CREATE PUBLICATION dbz_publication FOR TABLE a, b",
    );
    ask(cluster, "SELECT pg_create_logical_replication_slot('debezium', 'pgoutput')");
    let mut java = debezium(cluster, 1);
    let mut running = Running::start(java.args(["errors.max.retries", "0"]));
    let copying = std::thread::spawn(move || {
        running
            .1
            .by_ref()
            .lines()
            .any(|it| it.unwrap().contains(r#""id":20000"#))
            .then(|| drop(running))
    });
    let mut payer = Peer::log_in(cluster, 2);
    while !copying.is_finished() {
        assert!(!payer.query("UPDATE a SET n = n + 1").is_error());
    }
    assert!(copying.join().unwrap().is_some(), "its copy has failed");
}

/// The copy stands still while its output is not read. The other slot is older, and is never read either.
#[test]
fn debezium_hears_of_rows_that_were_deleted_between_two_attempts_at_its_first_copy() {
    for has_other_slot in [false, true] {
        let cluster = &start_cluster(false);
        ask(
            cluster,
            "CREATE TABLE a (id int PRIMARY KEY, pad text); CREATE TABLE b (LIKE a INCLUDING ALL);
            INSERT INTO a SELECT generate_series(1, 15000); INSERT INTO b VALUES (0);
            CREATE PUBLICATION dbz_publication FOR TABLE a, b",
        );
        if has_other_slot {
            assert!(!replicate(cluster).query(&create_slot("other", "export")).is_error());
            ask(cluster, "INSERT INTO b VALUES (-1)");
        }
        assert_eq!(deletes_heard_after_an_upload(cluster, "b"), 100);
    }
}

/// A hundred rows of `a` are deleted while Debezium copies that, and then there is an upload to this `table`.
fn deletes_heard_after_an_upload(cluster: &Testbed, table: &str) -> usize {
    let mut java = debezium(cluster, 1);
    let mut running = Running::start(java.args(["retriable.restart.connector.wait.ms", "100"]));
    let mut lines = running.1.by_ref().lines().map(Result::unwrap);
    assert!(lines.any(|it| it.contains(r#""id":200,"#)));
    ask(cluster, "DELETE FROM a WHERE id <= 100");
    let rows = "SELECT n, repeat('x', 200) FROM generate_series(100001, 140000) n";
    ask(cluster, &format!("INSERT INTO {table} {rows}"));
    assert!(lines.any(|it| it.contains(r#""table":"b""#)));
    ask(cluster, "UPDATE b SET pad = 'the end' WHERE id = 0");
    let is_last = |it: &str| it.contains("the end") && it.contains(r#""op":"u""#);
    lines.take_while(|it| !is_last(it)).filter(|it| it.contains(r#""op":"d""#)).count()
}

#[test]
fn debezium_hears_of_deletes_after_a_failed_copy_for_a_slot_that_was_made_for_it() {
    let cluster = &start_cluster(false);
    ask(
        cluster,
        "CREATE TABLE a (id int PRIMARY KEY, pad text); CREATE TABLE b (LIKE a INCLUDING ALL);
        INSERT INTO a SELECT generate_series(1, 60000), repeat('x', 300); INSERT INTO b VALUES (0);
        CREATE PUBLICATION dbz_publication FOR TABLE a, b",
    );
    ask(cluster, "SELECT pg_create_logical_replication_slot('debezium', 'pgoutput')");
    assert_eq!(deletes_heard_after_an_upload(cluster, "a"), 100, "its consumers keep deleted rows");
}

/// A subscriber whose drop of a slot has failed goes on with that slot.
#[test]
fn a_slot_is_as_its_client_was_told_after_a_drain_or_a_pause() {
    let (cluster, victim) = (&start_cluster(false), Process::Instance(2));
    for round in 0..4 {
        let is_over = &AtomicBool::new(false);
        // Returns whether the slot exists, if that is known.
        let churn = |number| {
            let (name, mut peer) = (format!("s{round}_{number}"), replicate(cluster));
            let commands = match number % 2 {
                0 => [create_slot(&name, "export"), format!("DROP_REPLICATION_SLOT {name} WAIT")],
                _ => [
                    format!("SELECT pg_create_logical_replication_slot('{name}', 'pgoutput')"),
                    format!("SELECT pg_drop_replication_slot('{name}')"),
                ],
            };
            move || {
                for (exists, command) in [false, true].into_iter().zip(commands).cycle() {
                    let answer = peer.query(&command);
                    if answer.is_error() || answer.has("closed") || is_over.load(Relaxed) {
                        let is_refused = answer.has("ERROR 57P03") || answer.has("FATAL 57P01");
                        let is_done = !answer.is_error() && !answer.has("closed");
                        return (is_refused != is_done).then_some((name, exists != is_done));
                    }
                }
                unreachable!("it is a cycle")
            }
        };
        let told = std::thread::scope(|scope| {
            let clients = Vec::from_iter((0..6).map(churn).map(|it| scope.spawn(it)));
            let mark = format!("slot=\"s{round}_0\"");
            let has_begun = || cluster.log(victim).matches(&mark).count() > 2;
            cluster.await_until("slots come and go", || has_begun().then_some(()));
            if round < 3 {
                cluster.terminate(victim);
                cluster.launch(victim);
            } else {
                cluster.pause(victim);
                cluster.await_serving(&[1]);
                cluster.resume(victim);
            }
            is_over.store(true, Relaxed);
            Vec::from_iter(clients.into_iter().filter_map(|it| it.join().unwrap()))
        });
        cluster.await_all_serving();
        for (name, exists) in told {
            let found =
                format!("SELECT count(*) FROM pg_replication_slots WHERE slot_name = '{name}'");
            assert_eq!(ask(cluster, &found) == "1", exists, "{name}");
        }
    }
}

fn create_slot(name: &str, snapshot: &str) -> String {
    format!("CREATE_REPLICATION_SLOT {name} LOGICAL pgoutput (SNAPSHOT '{snapshot}')")
}

/// The changes of the next transaction, without positions, times and oids of tables.
fn next_transaction(peer: &mut Peer) -> Vec<String> {
    let mut lines = Vec::new();
    loop {
        let (tag, body) = peer.receive().unwrap();
        assert_ne!(tag, b'E', "{}", body.escape_ascii());
        match body.strip_prefix(b"w").map(|rest| &rest[24..]) {
            Some([b'C', ..]) => return lines,
            Some([b'T', rest @ ..]) => lines.push(format!("T {}", rest[..5].escape_ascii())),
            Some([tag @ (b'I' | b'U' | b'D' | b'R'), rest @ ..]) => {
                lines.push(format!("{} {}", char::from(*tag), rest[4..].escape_ascii()))
            }
            _ => {}
        }
    }
}

#[test]
fn the_messages_are_those_of_postgresql() {
    compare_messages(false, "UTF8");
    compare_messages(true, "UTF8");
}

#[test]
fn the_messages_are_in_the_clients_encoding() {
    compare_messages(false, "LATIN1");
    compare_messages(true, "WIN1252");
}

fn replicate(cluster: &Testbed) -> Peer {
    let [user, database, password] =
        ["PGUSER", "PGDATABASE", "PGPASSWORD"].map(|name| variable(cluster, name));
    let mut reader = connect(cluster, 2);
    reader.start(
        &user,
        &(database + "\0replication\0database\0client_encoding\0LATIN1"),
        &password,
    );
    reader
}

fn start_reading(cluster: &Testbed, slot: &str, publication: &str) -> Peer {
    let mut reader = replicate(cluster);
    reader.send(&query(&format!(
        "START_REPLICATION SLOT {slot} LOGICAL 0/0 (proto_version '1', publication_names '{publication}')"
    )));
    reader
}

#[test]
fn a_client_that_is_far_behind_is_heard() {
    let cluster = &start_cluster(false);
    ask(
        cluster,
        "CREATE TABLE t (id serial PRIMARY KEY, note text); CREATE PUBLICATION p FOR TABLE t",
    );
    ask(cluster, "SELECT pg_create_logical_replication_slot('s', 'pgoutput')");
    let ends = [(); 3].map(|()| {
        ask(cluster, "INSERT INTO t (note) VALUES ('')");
        ask(cluster, "SELECT pg_current_wal_lsn() - '0/0'")
    });
    for _ in 0..30 {
        ask(cluster, "INSERT INTO t (note) SELECT repeat('x', 1000) FROM generate_series(1, 1000)");
    }
    let mut reader = start_reading(cluster, "s", "p");
    for end in ends {
        next_transaction(&mut reader);
        let position = end.parse::<u64>().unwrap().to_be_bytes();
        reader.send(&message(b'd', &[&b"r"[..], &position.repeat(4), &[0]].concat()));
        cluster.await_until("the slot has moved", || {
            let confirmed = "SELECT confirmed_flush_lsn - '0/0' FROM pg_replication_slots";
            (ask(cluster, confirmed) == end).then_some(())
        });
    }
    let shown = "SELECT state || ' ' || backend_type FROM pg_stat_activity JOIN pg_replication_slots ON pid = active_pid";
    assert_eq!(ask(cluster, shown), "active walsender");
}

/// The last byte of each row that a slot gives, up to a `9` or an error's code.
fn read_slot(cluster: &Testbed, slot: &str, publication: &str) -> String {
    read_on(start_reading(cluster, slot, publication))
}

fn read_on(mut reader: Peer) -> String {
    let mut seen = String::new();
    while !seen.ends_with('9') {
        match reader.receive().unwrap() {
            (b'E', body) => {
                let code = body.split(|&it| it == 0).find_map(|it| it.strip_prefix(b"C"));
                return format!("{seen} {}", code.unwrap().escape_ascii());
            }
            (_, body) if body[0] == b'w' && body[25] == b'I' => {
                seen.push(body[body.len() - 1].into())
            }
            _ => {}
        }
    }
    seen
}

#[test]
fn a_slot_gives_every_row_or_an_error_whatever_becomes_of_its_publication() {
    const INSERT: &str = "INSERT INTO t# VALUES (2)";
    const OTHER: &str = "INSERT INTO u# DEFAULT VALUES";
    const RETYPE: &str = "ALTER TABLE t# ALTER id TYPE varchar(1)";
    const DROP: &str = "DROP PUBLICATION p#";
    const CREATE: &str = "CREATE PUBLICATION p# FOR TABLE t#";
    let cluster = &start_cluster(false);
    let cases: [(&[&str], _, _); 23] = [
        (&[DROP, RETYPE, CREATE], "p#", "19"),
        (
            &[DROP, "CREATE INDEX ON t# (lower(id))", "SELECT nextval('u#_id_seq')", CREATE],
            "p#",
            "19",
        ),
        (&[DROP, RETYPE, INSERT, CREATE], "p#", "1 42704"),
        (&[DROP, "CREATE TEMP TABLE x# AS SELECT 1", "TRUNCATE u#", OTHER, CREATE], "p#", "19"),
        (&[&[DROP, OTHER, CREATE].join(";")], "p#", "19"),
        (&[DROP, &[RETYPE, INSERT].join(";"), CREATE], "p#", "1 42704"),
        (&[DROP, &[INSERT, RETYPE].join(";"), CREATE], "p#", "1 42704"),
        (&[DROP, INSERT, RETYPE, CREATE], "p#", "1 42704"),
        (&[DROP, "DROP TABLE t#; CREATE TABLE t# AS SELECT '2' id", CREATE], "p#", "1 42704"),
        (&["ALTER PUBLICATION p# RENAME TO q#", INSERT], "q#", "129"),
        (&[DROP, CREATE, INSERT], "p#", "129"),
        (&[&[DROP, CREATE, INSERT].join(";")], "p#", "129"),
        (&[DROP, INSERT, CREATE], "p#", "1 42704"),
        (&[DROP, &[INSERT, CREATE].join(";")], "p#", "1 42704"),
        (&[DROP, "TRUNCATE t#", CREATE], "p#", "1 42704"),
        (&[&[DROP, "TRUNCATE t#", CREATE].join(";")], "p#", "1 42704"),
        (&[&[DROP, RETYPE, INSERT, CREATE].join(";")], "p#", "1 42704"),
        (&[&[DROP, RETYPE, CREATE, INSERT].join(";")], "p#", "129"),
        (&[&[DROP, INSERT, CREATE].join(";")], "p#", "1 42704"),
        (&[&[DROP, INSERT].join(";"), CREATE], "p#", "1 42704"),
        (&[DROP, "CREATE PUBLICATION q# FOR TABLE t#"], "q#", " 42704"),
        (
            &["ALTER PUBLICATION p# DROP TABLE t#", INSERT, "ALTER PUBLICATION p# ADD TABLE t#"],
            "p#",
            "19",
        ),
        (&["INSERT INTO t# VALUES (chr(8364))"], "p#", "1 22P05"),
    ];
    for (number, (statements, asked, expected)) in cases.into_iter().enumerate() {
        let numbered = |text: &str| text.replace('#', &number.to_string());
        let before = [
            "CREATE TABLE t# (id text PRIMARY KEY); CREATE TABLE u# (id serial UNIQUE)",
            CREATE,
            "SELECT pg_create_logical_replication_slot('s#', 'pgoutput')",
            "INSERT INTO t# VALUES (1)",
        ];
        for sql in [&before, statements, &["INSERT INTO t# VALUES (9)"]].concat() {
            ask(cluster, &numbered(sql));
        }
        assert_eq!(
            read_slot(cluster, &numbered("s#"), &numbered(asked)),
            expected,
            "{statements:?}"
        );
    }
}

#[test]
fn a_backlog_is_read_by_a_name_that_has_been_given_up() {
    let cluster = &start_cluster(false);
    for sql in [
        "CREATE TABLE t (id int); CREATE TABLE u (id int); CREATE TABLE added (id int)",
        "CREATE PUBLICATION p FOR TABLE t; CREATE PUBLICATION next FOR TABLE t, u",
        "SELECT pg_create_logical_replication_slot('s', 'pgoutput')",
        "SELECT pg_create_logical_replication_slot('misspelt', 'pgoutput')",
        "INSERT INTO t VALUES (1); INSERT INTO u VALUES (2)",
        "DROP PUBLICATION p; ALTER PUBLICATION next RENAME TO p",
        "ALTER PUBLICATION p ADD TABLE added; INSERT INTO added VALUES (3)",
    ] {
        ask(cluster, sql);
    }
    assert_eq!(read_slot(cluster, "s", "next"), "12 42704");
    assert_eq!(read_slot(cluster, "misspelt", "nest"), " 42704");
}

#[test]
fn a_new_publication_stops_no_change_that_another_sends() {
    let cluster = &start_cluster(false);
    for sql in [
        "CREATE TABLE t (id serial PRIMARY KEY); CREATE TABLE fees (id int); CREATE PUBLICATION p FOR TABLE t",
        "SELECT pg_create_logical_replication_slot('s', 'pgoutput')",
        "INSERT INTO t DEFAULT VALUES",
        "CREATE PUBLICATION added FOR TABLE fees; INSERT INTO fees VALUES (9)",
    ] {
        ask(cluster, sql);
    }
    assert_eq!(read_slot(cluster, "s", "p,added"), "19");
}

#[test]
fn no_horizon_and_no_kept_load_is_passed_over_while_a_publication_is_missing() {
    let cluster = &start_cluster(false);
    let rise = "ALTER TABLE t SET (retain_from = 5)";
    let load = "INSERT INTO t SELECT g, repeat('x', 1500), 7 FROM generate_series(1, 20000) g";
    let cases = [
        ("SELECT", rise),
        ("BEGIN", rise),
        ("CREATE PUBLICATION other FOR TABLE t", rise),
        ("BEGIN", load),
    ];
    for (number, (first, change)) in cases.into_iter().enumerate() {
        let mut job = Peer::log_in(cluster, 1);
        for sql in [
            "DROP PUBLICATION IF EXISTS p; DROP TABLE IF EXISTS t",
            "CREATE TABLE t (id int PRIMARY KEY, note text, day int NOT NULL)
                WITH (retention_column = day, retire_silently); CREATE PUBLICATION p FOR TABLE t",
            &format!("SELECT pg_create_logical_replication_slot('s{number}', 'pgoutput')"),
            first,
            "DROP PUBLICATION p",
            change,
            "CREATE PUBLICATION p FOR TABLE t",
        ] {
            assert!(!job.query(sql).is_error(), "{sql}");
        }
        // An open transaction then runs again.
        ask(cluster, &format!("CREATE TABLE unrelated{number} ()"));
        assert!(!job.query("COMMIT; INSERT INTO t VALUES (0, '', 9)").is_error());
        assert_eq!(read_slot(cluster, &format!("s{number}"), "p"), " 42704", "{first}; {change}");
    }
}

#[test]
fn a_connected_client_misses_no_row_of_a_table_that_its_publication_comes_back_with() {
    let cluster = &start_cluster(false);
    let (fill, create) = ("INSERT INTO u# VALUES (2)", "CREATE PUBLICATION p# FOR TABLE u#");
    let rebuild = format!("DROP TABLE u#; CREATE TABLE u# (id text); {fill}");
    let cases = [fill, &rebuild].into_iter().flat_map(|it| [(it, ";"), (it, "\n")]);
    for (number, (change, separator)) in cases.enumerate() {
        let run = |sql: &str| ask(cluster, &sql.replace('#', &number.to_string()));
        run("CREATE TABLE u# (id text); CREATE PUBLICATION p#");
        run("SELECT pg_create_logical_replication_slot('s#', 'pgoutput')");
        let mut reader = start_reading(cluster, &format!("s{number}"), &format!("p{number}"));
        reader.receive().unwrap();
        let migration = ["DROP PUBLICATION p#", change, create].join(separator);
        migration.lines().chain(["INSERT INTO u# VALUES (9)"]).for_each(|sql| drop(run(sql)));
        assert_eq!(read_on(reader), " 42704", "{migration}");
    }
}

#[test]
fn the_staging_table_of_large_work_is_not_taken_for_anothers_new_table() {
    let cluster = &start_cluster(false);
    ask(cluster, "CREATE TABLE spare (); CREATE PUBLICATION p FOR ALL TABLES");
    ask(cluster, "SELECT pg_create_logical_replication_slot('s', 'pgoutput')");
    let mut job = Peer::log_in(cluster, 1);
    assert!(
        !job.query("BEGIN; LOCK spare; CREATE TABLE staging (); DROP TABLE staging").is_error()
    );
    ask(cluster, "CREATE TABLE t (id text PRIMARY KEY)");
    assert!(!job.query("COMMIT; INSERT INTO t VALUES (1), (9)").is_error());
    assert_eq!(read_slot(cluster, "s", "p"), "19");
}

#[test]
fn a_dropped_tables_rows_from_a_time_without_the_publication_stop_a_slot_as_in_postgresql() {
    let (cluster, oracle) = (&start_cluster(false), Oracle::start());
    let mut theirs = oracle.connect();
    for sql in [
        "CREATE TABLE t (id serial PRIMARY KEY); CREATE TABLE gone (id int)",
        "SELECT pg_create_logical_replication_slot('s', 'pgoutput')",
        "INSERT INTO gone VALUES (1)",
        "DROP TABLE gone",
        "CREATE PUBLICATION p FOR TABLE t",
        "INSERT INTO t VALUES (9)",
    ] {
        ask(cluster, sql);
        assert!(!theirs.query(sql).is_error());
    }
    let answer = theirs.query(
        "SELECT pg_logical_slot_get_binary_changes('s', NULL, NULL, 'proto_version', '1', 'publication_names', 'p')",
    );
    let ours = read_slot(cluster, "s", "p");
    assert!(ours == " 42704" && answer.to_string().contains("42704"), "{ours}, against {answer}");
}

fn compare_messages(binary: bool, encoding: &str) {
    let replicating = format!("\0replication\0database\0client_encoding\0{encoding}");
    let (cluster, oracle) = (start_cluster(false), Oracle::start());
    let [user, database, password] =
        ["PGUSER", "PGDATABASE", "PGPASSWORD"].map(|name| variable(&cluster, name));
    let socket =
        format!("{}/.s.PGSQL.5432", &oracle.address().split(' ').next().unwrap()["host=".len()..]);
    let (mut ours, mut theirs) =
        (connect(&cluster, 2), Peer::over(UnixStream::connect(socket).unwrap()));
    ours.start(&user, &(database + &replicating), &password);
    theirs.start("oracle", &format!("postgres{replicating}"), "");
    let [ours, theirs] = [(ours, Peer::log_in(&cluster, 1)), (theirs, oracle.connect())].map(|(mut reader, mut writer)| {
        let mut lines = writer.query(
            "CREATE TABLE t (note text, id numeric(5, 2), c char(3), at timestamptz, day date, span interval, f float8, b bytea,
                j jsonb, list int[], u uuid, ok bool, twice int GENERATED ALWAYS AS (id * 2) STORED, PRIMARY KEY (c, id));
            CREATE TABLE whole (n int, m int); ALTER TABLE whole REPLICA IDENTITY FULL; CREATE TABLE other (n int);
            CREATE TABLE added (n int PRIMARY KEY, größe int); CREATE PUBLICATION p FOR TABLE t, whole;
            CREATE PUBLICATION q FOR TABLE added WITH (publish = 'insert')",
        ).lines;
        assert!(!reader.query("CREATE_REPLICATION_SLOT s TEMPORARY LOGICAL pgoutput NOEXPORT_SNAPSHOT").is_error());
        let script = [
            r#"INSERT INTO t VALUES ('é', 1.5, 'a', '2027-01-08 12:00:00.25+01', '2027-01-08', '1 mon 2 s', 0.1, '\x00ff', '{"a": [1]}', '{1,NULL}',
                'a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11', true); INSERT INTO t (id, c) VALUES (2, 'b'); INSERT INTO other VALUES (1)"#,
            "UPDATE t SET note = 'x' WHERE id = 2; UPDATE t SET id = 3 WHERE id = 2; DELETE FROM t WHERE c = 'a'",
            "INSERT INTO whole VALUES (1, NULL); UPDATE whole SET m = 2; DELETE FROM whole",
            "INSERT INTO added VALUES (1); UPDATE added SET n = 2; DELETE FROM added",
            "ALTER TABLE whole ADD more text DEFAULT 'd', DROP n; INSERT INTO whole VALUES (5)",
            "TRUNCATE t, whole, added RESTART IDENTITY",
        ];
        script.iter().for_each(|sql| lines.extend(writer.query(sql).lines));
            reader.send(&query(&format!("START_REPLICATION SLOT s LOGICAL 0/0 (proto_version '1', publication_names 'p,q', binary '{binary}')")));
            script.iter().for_each(|_| lines.extend(next_transaction(&mut reader)));
            lines.extend(reader.exchange(&[message(b'c', &[])]).lines.into_iter().filter(|it| !it.starts_with("d k")));
        lines
    });
    assert_eq!(ours, theirs);
}
