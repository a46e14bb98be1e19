//! Judges, with real processes, for the lines of testing/promises.md that the audit's clients cannot see.
//! None has an upper bound on time. Where one instance will do there is no other, to find it slow.

#![expect(clippy::disallowed_methods, reason = "real processes are timed in real time")]

use std::fs::{self, File};
use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpStream;
use std::os::unix::fs::FileExt;
use std::process::Stdio;
use std::time::{Duration, Instant};

use conclave_instance::Directory;
use conclave_instance::config::{ByteSize, Tuning};
use conclave_storage::{Location, Settings};
use conclave_testbed::{Options, Process, Testbed};
use conclave_transport::{PROTOCOL_VERSION, Tls};
use conclave_types::BLOCK_SIZE;
use rcgen::{BasicConstraints, CertificateParams, CertifiedIssuer, DnType, IsCa, KeyPair};
use serde_json::Value;

use crate::peer::*;
use crate::security::{doors, knock, succeed};

const PROGRAM: &str = env!("CARGO_BIN_EXE_conclave");
const REFERENCE: &str = include_str!("../../../../docs/reference.md");

fn lone() -> Options {
    Options { instances: 1, disks: 3, ..Options::default() }
}

fn json(cluster: &Testbed, line: &str) -> Value {
    serde_json::from_str(&cluster.succeed(line.split(' ').chain(["--json"]))).unwrap()
}

/// Every field of `stated` must be in `given`, and of the same type unless one of them is null.
fn assert_shaped(given: &Value, stated: &Value, path: &str) {
    match (given, stated) {
        (Value::Object(given), Value::Object(stated)) => {
            // Only the processes that `up` started have these.
            for (name, stated) in stated.iter().filter(|it| !["pid", "path"].contains(&&**it.0)) {
                let given = given.get(name).unwrap_or_else(|| panic!("{path} lacks {name}"));
                assert_shaped(given, stated, &format!("{path}.{name}"));
            }
        }
        (Value::Array(given), Value::Array(stated)) => {
            let pairs = given.iter().flat_map(|given| stated.iter().map(move |it| (given, it)));
            pairs.for_each(|(given, stated)| assert_shaped(given, stated, path));
        }
        (Value::Null, _) | (_, Value::Null) => {}
        _ => assert_eq!(std::mem::discriminant(given), std::mem::discriminant(stated), "{path}"),
    }
}

/// What the reference's table of JSON has in backquotes for a command.
fn quoted_for(command: &str) -> Vec<&'static str> {
    let (_, table) = REFERENCE.split_once("| `--json` of |").unwrap();
    let rows = table.lines().filter_map(|line| line.split_once(" | "));
    let (_, text) = { rows }.find(|row| row.0.contains(&format!("`{command}`"))).unwrap();
    text.split('`').skip(1).step_by(2).collect()
}

/// P49 and P78.
#[test]
fn each_command_gives_the_json_that_the_reference_states() {
    let cluster = Testbed::start(PROGRAM, lone());
    let backup = cluster.scratch_path("backup").display().to_string();
    for (command, more) in [
        ("check", ""),
        ("scrub", ""),
        ("top", " --once"),
        ("backup", &format!(" {backup}")),
        ("verify-backup", &format!(" {backup}")),
        ("backups", &format!(" {backup}")),
    ] {
        let given = json(&cluster, &format!("{command}{more}"));
        // These are of each problem, and of `status`.
        let elsewhere = match command {
            "check" => &["layer", "description", "repaired"][..],
            "scrub" => &["running", "last"],
            _ => &[],
        };
        for name in quoted_for(command).into_iter().filter(|name| !elsewhere.contains(name)) {
            assert!(given.get(name).is_some(), "{command} lacks {name}: {given}");
        }
    }
    let stated = serde_json::from_str(quoted_for("fs ls")[0]).unwrap();
    assert_shaped(&json(&cluster, "fs ls"), &stated, "fs ls");

    let stated = REFERENCE.split("```json").nth(1).unwrap().split("```").next().unwrap();
    let stated: Value = serde_json::from_str(stated).unwrap();
    let status = cluster.await_until("all is known", || {
        let status = json(&cluster, "status");
        let parts = [&status["runs"], &status["scrub"], &status["instances"][0]["progress"]];
        parts.iter().all(|part| part.is_object()).then(|| status.clone())
    });
    assert_shaped(&status, &stated, "status");

    cluster.kill_all(&[cluster.instances(), cluster.disks()].concat());
    let status = json(&cluster, "status");
    assert_shaped(&status, &stated, "status");
    for name in ["epoch", "control", "formatted", "runs", "scrub"] {
        assert!(status[name].is_null(), "{name}: {status}");
    }
    assert!(status["serving"] == false && !cluster.succeed(["status"]).contains("All is well"));
}

/// P26.
#[test]
fn reused_space_reads_as_zeros_and_the_databases_files_can_only_be_listed() {
    let cluster = Testbed::start(PROGRAM, lone());
    let fs = |line: &str, input: &[u8]| cluster.run(format!("fs {line}").split(' '), input);
    let done = |line: &str, input: &[u8]| assert!(fs(line, input).status.success(), "{line}");
    let ones = vec![1; 9_000_000];
    done("create a 9000000", &[]);
    done("write a 0", &ones);
    done("truncate a 1000", &[]);
    done("extend a 9000000", &[]);
    assert!(fs("read a 0 9000000", &[]).stdout == [&ones[..1000], &vec![0; 8_999_000]].concat());
    done("write a 0", &ones);
    done("rm a", &[]);
    done("create b 9000000", &[]);
    assert!(fs("read b 0 9000000", &[]).stdout == vec![0; 9_000_000]);

    let files = json(&cluster, "fs ls");
    let names = files.as_array().unwrap().iter().map(|file| file["name"].as_str().unwrap());
    let names = Vec::from_iter(names.filter(|&name| name != "b"));
    assert!(names.contains(&"db/pages") && names.iter().any(|name| name.starts_with("sums/")));
    for name in names {
        for line in ["read _ 0 1", "write _ 0", "truncate _ 0", "extend _ 1GiB", "rm _"] {
            let line = line.replace('_', name);
            assert_eq!(fs(&line, b"x").status.code(), Some(1), "{line}");
        }
    }
    assert_eq!(fs("create db/mine 1", &[]).status.code(), Some(1));
    cluster.succeed(["check"]);
}

/// Statements that are each just beyond a limit of docs/limits.md.
fn excesses() -> Vec<(&'static str, String)> {
    let list =
        |count, item: &dyn Fn(usize) -> String| Vec::from_iter((0..count).map(item)).join(", ");
    let long = "repeat('x', 16000000)";
    vec![
        ("54000", "INSERT INTO keyed VALUES (repeat('x', 1000))".into()),
        ("54000", format!("CREATE USER wordy PASSWORD '{}'", "x".repeat(1025))),
        ("54000", "SELECT repeat('x', 16777217)".into()),
        ("54000", format!("SELECT {}", list(20, &|_| format!("length(md5({long}))")))),
        ("54000", format!("DO $$ BEGIN RAISE '% %', {long}, {long}; END $$")),
        ("54001", format!("SELECT 1 IN ({})", list(1 << 19, &|_| "1".into()))),
        ("54001", format!("SELECT {}1{}", "abs(".repeat(129), ")".repeat(129))),
        ("54001", format!("SELECT FROM {}", list(33, &|n| format!("keyed t{n}")))),
        ("54001", format!("SELECT {}", list(257, &|_| "(SELECT 1 FROM keyed)".into()))),
        ("54001", format!("WITH {} SELECT 1", list(1025, &|n| format!("q{n} AS (SELECT 1)")))),
        ("54001", "SELECT deeper(1)".into()),
        ("54011", format!("CREATE TABLE wide ({})", list(1601, &|n| format!("c{n} int")))),
        ("54011", format!("SELECT {}", list(1665, &|_| "1".into()))),
        ("54000", (0..1001).map(|n| format!("DECLARE c{n} CURSOR FOR SELECT 1;")).collect()),
        ("54000", (0..10_001).map(|n| format!("PREPARE p{n} AS SELECT 1;")).collect()),
        ("53200", "SELECT count(*) FROM plenty()".into()),
        (
            "53400",
            "SELECT length(min(t)) FROM (SELECT g || repeat('x', 1000000) t \
                   FROM generate_series(1, 400) g ORDER BY 1 OFFSET 1) it"
                .into(),
        ),
    ]
}

/// P61, and the spill of P80.
#[test]
fn each_limit_gives_its_sqlstate_and_has_no_effect() {
    let tuning = Tuning { spill: Some(ByteSize(16 << 20)), ..Tuning::default() };
    let cluster = Testbed::start(PROGRAM, Options { tuning, ..lone() });
    let mut peer = Peer::log_in(&cluster, 1);
    succeed(
        &mut peer,
        "CREATE TABLE keyed (key text PRIMARY KEY); CREATE TABLE effects (id int);
         CREATE USER bank PASSWORD 'secret' CONNECTION LIMIT 0;
         CREATE FUNCTION deeper(n int) RETURNS int LANGUAGE plpgsql
             AS 'BEGIN RETURN deeper(n + 1); END';
         CREATE FUNCTION plenty() RETURNS SETOF text LANGUAGE plpgsql
             AS $$ BEGIN FOR n IN 1..400 LOOP RETURN NEXT n || repeat('x', 1000000); END LOOP; END $$",
    );
    let mut wrong = Vec::new();
    for (code, sql) in excesses() {
        let message = format!("INSERT INTO effects VALUES (1); {sql}");
        let answer = Peer::log_in(&cluster, 1).query(&message);
        if !answer.has(&format!("ERROR {code}")) {
            wrong.push(format!("{sql:.70}: {}", answer.shown_from(answer.lines.len() - 2)));
        }
    }
    assert!(wrong.is_empty(), "{}", wrong.join("\n"));
    assert!(peer.query("SELECT count(*) FROM effects").has("row '0'"));
    assert!(connect(&cluster, 1).start("bank", "conclave", "secret").has("FATAL 53300"));
    let header = [&b"Q"[..], &(41_u32 << 20).to_be_bytes()].concat();
    let answer = peer.exchange(&[header]);
    assert!(answer.has("FATAL 08P01") && answer.has("closed"), "{answer}");
}

/// P62. The dump is stuck in its first table for as long as nobody reads its output.
#[test]
fn a_dump_is_of_one_snapshot_and_keeps_no_writer_waiting() {
    let cluster = Testbed::start(PROGRAM, lone());
    let mut writer = Peer::log_in(&cluster, 1);
    for table in ["early", "late"] {
        let rows = "SELECT g, 'old', repeat('x', 200) FROM generate_series(1, 5000) g";
        let columns = "id int PRIMARY KEY, age text, padding text";
        succeed(
            &mut writer,
            &format!("CREATE TABLE {table} ({columns}); INSERT INTO {table} {rows}"),
        );
    }
    let mut dump = cluster.client("pg_dump", 1).stdout(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(dump.stdout.take().unwrap()).lines().map(Result::unwrap);
    lines.find(|line| line.starts_with("COPY public.early")).unwrap();
    for table in ["early", "late"] {
        succeed(&mut writer, &format!("UPDATE {table} SET age = 'new' WHERE id = 4999"));
        succeed(&mut writer, &format!("DELETE FROM {table} WHERE id = 5000"));
        succeed(&mut writer, &format!("INSERT INTO {table} VALUES (5001, 'new')"));
    }
    assert_eq!(dump.try_wait().unwrap(), None);
    let ages = Vec::from_iter(lines.filter_map(|line| Some(line.split('\t').nth(1)? == "old")));
    assert!(dump.wait().unwrap().success());
    assert!(ages == [true; 10_000], "the dump has {} rows, or some are too new", ages.len());
}

/// P64. A busy machine only makes this take longer.
#[test]
fn after_six_wrong_passwords_one_a_second_is_judged() {
    let cluster = Testbed::start(PROGRAM, lone());
    succeed(&mut Peer::log_in(&cluster, 1), "CREATE USER bank PASSWORD 'secret'");
    let began = Instant::now();
    let guess = || assert!(connect(&cluster, 1).start("bank", "x", "guess").has("FATAL 28P01"));
    std::thread::scope(|scope| (0..11).for_each(|_| drop(scope.spawn(guess))));
    assert!(began.elapsed() >= Duration::from_secs(4), "{:?}", began.elapsed());
}

/// P50. To PostgreSQL the statements of one message are a block, from the first on.
#[test]
fn a_message_may_begin_with_lock_or_declare() {
    let mut comparison = crate::Comparison::start();
    comparison.statement("CREATE TABLE t (id int)");
    comparison.statement("LOCK t; SELECT count(*) FROM t");
    comparison.statement("DECLARE c CURSOR FOR SELECT 1; FETCH ALL c");
}

/// P60.
#[test]
fn a_session_is_cancelled_and_ended_from_another_instance() {
    let cluster = crate::start_cluster(false);
    let mut overseer = Peer::log_in(&cluster, 1);
    succeed(&mut overseer, "CREATE TABLE effects (id int)");
    let mut sleeper = Peer::log_in(&cluster, 2);
    for (signal, end) in [("cancel", "ERROR 57014"), ("terminate", "FATAL 57P01")] {
        sleeper.send(&query("INSERT INTO effects VALUES (1); SELECT pg_sleep(3600)"));
        let send = format!(
            "SELECT pg_{signal}_backend(pid) FROM pg_stat_activity \
             WHERE instance = 2 AND wait_event = 'PgSleep'"
        );
        let is_sent = || overseer.query(&send).has("row 't'").then_some(());
        cluster.await_until("the sleeper is signalled", is_sent);
        let answer = sleeper.exchange(&[]);
        assert!(answer.has(end) && !answer.has("ERROR 57P01"), "{answer}");
    }
    assert!(sleeper.exchange(&[]).has("closed"));
    assert!(overseer.query("SELECT count(*) FROM effects").has("row '0'"));
}

/// P68. Whatever must not be logged has `hush` in it.
#[test]
fn the_audit_log_has_what_it_should_and_nothing_else() {
    let cluster = Testbed::start(PROGRAM, lone());
    let mut administrator = Peer::log_in(&cluster, 1);
    succeed(&mut administrator, "CREATE USER bank PASSWORD 'hush'");
    succeed(&mut administrator, "CREATE TABLE ledger (note text PRIMARY KEY DEFAULT 'hush')");
    succeed(&mut administrator, "BEGIN; CREATE TABLE abandoned (); ROLLBACK");
    assert!(administrator.query("INSERT INTO ledger VALUES ('hush'), ('hush')").is_error());
    assert!(connect(&cluster, 1).start("bank", "conclave", "hush hush").has("FATAL 28P01"));
    let mut bank = connect(&cluster, 1);
    assert!(bank.start("bank", "conclave", "hush").has("ready I"));
    assert!(bank.query("SELECT FROM ledger WHERE note = 'hush'").has("ERROR 42501"));
    succeed(&mut bank, "ALTER ROLE bank PASSWORD 'hushed'");
    succeed(&mut administrator, "CREATE TABLE the_end ()");

    let log = cluster.await_until("all is logged", || {
        Some(cluster.log(Process::Instance(1))).filter(|log| log.contains("the_end"))
    });
    let of_bank = "user=\"bank\"";
    for words in [
        ["role bank", "user=\"conclave\""],
        ["table", "ledger"],
        ["wrong password", of_bank],
        ["logged in", of_bank],
        ["denied", of_bank],
        ["role bank", of_bank],
    ] {
        let has_them =
            |line: &str| line.contains("audit") && words.iter().all(|it| line.contains(it));
        assert!(log.lines().any(has_them), "no line has {words:?}:\n{log}");
    }
    assert!(!log.contains("hush") && !log.contains("abandoned"), "{log}");
}

/// P68.
#[test]
fn a_change_whose_instance_dies_as_it_commits_is_in_the_audit_log() {
    let (cluster, instance) =
        (Testbed::start(PROGRAM, Options { traps: true, ..lone() }), Process::Instance(1));
    let mut administrator = Peer::log_in(&cluster, 1);
    let kill = cluster.kill_at(instance, "sql: committed a change of schema");
    administrator.send(&query("CREATE USER intruder SUPERUSER"));
    kill();
    let log = cluster.log(instance);
    assert!(log.lines().any(|it| it.contains("audit") && it.contains("role intruder")), "{log}");
}

/// P74.
#[test]
fn a_process_of_another_protocol_is_told_ours_and_sent_away() {
    let cluster = Testbed::start(PROGRAM, lone());
    for door in doors(&cluster) {
        for version in [PROTOCOL_VERSION - 1, PROTOCOL_VERSION + 1] {
            let (mut stream, mut answer) = (TcpStream::connect(&door.0).unwrap(), Vec::new());
            let hello = [&b"CONCLAVE"[..], &version.to_le_bytes(), &[0; 26]].concat();
            stream.write_all(&hello).unwrap();
            stream.read_to_end(&mut answer).unwrap();
            assert_eq!(answer[8..10], PROTOCOL_VERSION.to_le_bytes(), "{door:?}");
            assert_ne!(answer[10], 0, "{door:?} did not refuse");
        }
        knock(&cluster.deployment().credentials, &door).unwrap();
    }
}

/// P67, for the one secret that has no command. The steps are those of docs/security.md.
#[test]
fn the_authority_can_be_changed_while_the_cluster_serves() {
    let cluster = Testbed::start(PROGRAM, Options { tls: true, ..lone() });
    let (secrets, life) =
        (cluster.directory().join("secrets"), cluster.status().instances[0].incarnation);
    let install = |files: &[(String, String)]| {
        for (name, text) in files {
            fs::write(secrets.join("draft"), text).unwrap();
            fs::rename(secrets.join("draft"), secrets.join(name)).unwrap();
        }
        Directory::new(cluster.directory()).load().unwrap().credentials
    };
    let await_doors = |credentials, opens| {
        for door in doors(&cluster) {
            let is_so = || (knock(credentials, &door).is_ok() == opens).then_some(());
            cluster.await_until(&format!("{door:?} has the new secrets"), is_so);
        }
    };
    let mut authority = CertificateParams::default();
    authority.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
    authority.distinguished_name.push(DnType::CommonName, "The successor");
    let authority = CertifiedIssuer::self_signed(authority, KeyPair::generate().unwrap()).unwrap();
    let old = fs::read_to_string(secrets.join("authority.pem")).unwrap();
    install(&[("authority.pem".into(), old + &authority.pem())]);
    let leaves = [("peer", Tls::PEER_NAME), ("server", &cluster.sql_address(1).host)];
    let leaves = leaves.map(|(file, name)| {
        let key = KeyPair::generate().unwrap();
        let leaf = CertificateParams::new([name.into(), "127.0.0.9".into()]).unwrap();
        let leaf = leaf.signed_by(&key, &authority);
        [(format!("{file}.pem"), leaf.unwrap().pem()), (format!("{file}.key"), key.serialize_pem())]
    });
    let between = install(leaves.as_flattened());
    await_doors(&between, true);
    let last = install(&[("authority.pem".into(), authority.pem())]);
    await_doors(&last, true);
    await_doors(&cluster.deployment().credentials, false);

    let mut psql = cluster.client("psql", 1);
    psql.env("PGSSLMODE", "verify-full").env("PGSSLROOTCERT", secrets.join("authority.pem"));
    assert!(psql.args(["-Xc", "CREATE TABLE t ()"]).output().unwrap().status.success());
    assert_eq!(cluster.status().instances[0].incarnation, life);
    cluster.succeed(["instances", "add", "2", "--host", "127.0.0.9"]);
}

/// P40.
#[test]
fn an_encrypted_backup_cannot_be_altered() {
    let cluster = Testbed::start(PROGRAM, lone());
    succeed(&mut Peer::log_in(&cluster, 1), "CREATE TABLE notes AS SELECT 'a row' AS text");
    let [path, key] = ["backup", "key"].map(|it| cluster.scratch_path(it).display().to_string());
    fs::write(&key, "01".repeat(32)).unwrap();
    let run =
        |command: &str| cluster.run([command, &path, "--key-file", &key], &[]).status.success();
    assert!(run("backup"));
    for file in fs::read_dir(&path).unwrap().map(|entry| entry.unwrap().path()) {
        let sound = fs::read(&file).unwrap();
        for place in [0, sound.len() / 2, sound.len() - 1] {
            let mut altered = sound.clone();
            altered[place] ^= 1;
            fs::write(&file, altered).unwrap();
            assert!(!run("verify-backup"), "byte {place} of {file:?} was altered unseen");
        }
        fs::write(&file, sound).unwrap();
    }
    assert!(run("verify-backup"));
}

/// P7. A run ends with its last segment's filter, and then a directory of one block.
#[test]
fn a_filter_that_is_lost_on_every_copy_is_done_without() {
    // What fits half of the cache is loaded as pages.
    let cluster = Testbed::start(PROGRAM, Options { cache: 16 << 20, ..lone() });
    let mut peer = Peer::log_in(&cluster, 1);
    succeed(&mut peer, "CREATE TABLE t (id int PRIMARY KEY)");
    succeed(&mut peer, "INSERT INTO t SELECT 2 * g FROM generate_series(1, 1500000) g");
    let files = json(&cluster, "fs ls");
    let is_run = |file: &&Value| file["name"].as_str().unwrap().starts_with("db/runs/");
    let runs = Vec::from_iter(files.as_array().unwrap().iter().filter(is_run));
    assert!(!runs.is_empty(), "the rows are in no run");
    cluster.terminate(Process::Instance(1));
    let mut extent = vec![0; Settings::default().extent_size as usize];
    for run in runs {
        let extents: Vec<Vec<Location>> = serde_json::from_value(run["extents"].clone()).unwrap();
        for copy in extents.last().unwrap() {
            let disk = File::options().read(true).write(true).open(cluster.disk_path(copy.disk.0));
            let start =
                conclave_disk::RESERVED_BYTES + u64::from(copy.extent) * extent.len() as u64;
            disk.as_ref().unwrap().read_exact_at(&mut extent, start).unwrap();
            let directory = extent.iter().rposition(|&byte| byte != 0).unwrap() / BLOCK_SIZE;
            let filter = start + ((directory - 2) * BLOCK_SIZE) as u64;
            disk.unwrap().write_all_at(&[0xa5; 64], filter).unwrap();
        }
    }
    cluster.launch(Process::Instance(1));
    cluster.await_all_serving();
    let mut peer = Peer::log_in(&cluster, 1);
    for id in (2_999_000..3_000_000).step_by(7) {
        let answer = peer.query(&format!("INSERT INTO t VALUES ({id}) ON CONFLICT DO NOTHING"));
        assert!(answer.has(&format!("done INSERT 0 {}", id % 2)), "{id}: {answer}");
    }
    assert!(!cluster.run(["check"], &[]).status.success(), "no filter was damaged");
}
