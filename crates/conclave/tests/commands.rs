//! What an operator sees of the commands: their output, their exit codes and their files.

use std::fs;
use std::io::{BufRead, BufReader};
use std::os::unix::fs::PermissionsExt;
use std::process::{Command, Output, Stdio};

use conclave_instance::config::{DiskConfig, Layout};
use conclave_instance::status::{DiskState, InstanceState, Status};
use conclave_testbed::{Options, Process, Testbed};
use conclave_types::Level;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};

const PROGRAM: &str = env!("CARGO_BIN_EXE_conclave");

fn small() -> Options {
    Options { instances: 2, disks: 4, ..Options::default() }
}

#[track_caller]
fn assert_fails(output: Output, code: i32, complaint: &str) {
    let stderr = String::from_utf8_lossy(&output.stderr);
    assert_eq!(output.status.code(), Some(code), "{stderr}");
    assert!(stderr.contains(complaint), "{stderr}");
}

fn signal(pid: Option<u32>, signal: Signal) {
    kill_process(Pid::from_raw(pid.unwrap() as i32).unwrap(), signal).unwrap();
}

fn pids(status: &Status) -> Vec<Option<u32>> {
    status.instances.iter().map(|it| it.pid).chain(status.disks.iter().map(|it| it.pid)).collect()
}

/// Stops what `up` started, even if the test fails.
struct DownOnDrop<'a>(&'a Testbed);

impl Drop for DownOnDrop<'_> {
    fn drop(&mut self) {
        self.0.run(["down"], &[]);
    }
}

#[test]
fn init_writes_private_secrets_once_and_mistakes_are_explained() {
    let root = tempfile::tempdir().unwrap();
    let directory = root.path().join("new");
    let run = |line: &str| {
        Command::new(PROGRAM).args(line.split(' ')).arg("--dir").arg(&directory).output().unwrap()
    };
    assert_fails(run("status"), 1, "holds no cluster");
    assert_fails(run("init --disks 2"), 2, "from 3 to");
    assert_fails(run("init --cache lots"), 2, "is not a size");
    assert!(!directory.exists());

    let made = run("init --port 7000 --instance-hosts db1.invalid,db2.invalid");
    assert!(made.status.success());
    assert!(String::from_utf8(made.stdout).unwrap().contains("Leave secrets/authority.key out"));
    assert_fails(run("init"), 1, "already holds a cluster");
    assert_fails(run("disk 7"), 2, "no disk 7");
    for secret in ["", "cluster-key", "password", "peer.key", "server.key", "authority.key"] {
        let mode = directory.join("secrets").join(secret).metadata().unwrap().permissions().mode();
        assert_eq!(mode & 0o077, 0, "{secret}");
    }
    let password = fs::read_to_string(directory.join("secrets/password")).unwrap();
    let expected = format!(
        "export PGHOST=db2.invalid PGPORT=7000 PGUSER=conclave PGPASSWORD={} PGDATABASE=conclave \
         PGSSLMODE=verify-full PGSSLROOTCERT={}/secrets/authority.pem\n",
        password.trim(),
        directory.display()
    );
    assert_eq!(String::from_utf8(run("env --instance 2").stdout).unwrap(), expected);
    let neighbour = expected.replace("db2.invalid PGPORT=7000", "db1.invalid PGPORT=7001");
    assert_eq!(String::from_utf8(run("env --instance 3").stdout).unwrap(), neighbour);

    fs::remove_file(directory.join("secrets/authority.key")).unwrap();
    assert_fails(run("secrets renew"), 1, "authority.key: it is missing, and is needed to sign");

    let config = directory.join("cluster.toml");
    let text = fs::read_to_string(&config).unwrap();
    let line = 1 + text.lines().position(|line| line == "tls = true").unwrap();
    fs::write(&config, text.replace("tls = true", "tls = 1")).unwrap();
    assert_fails(run("instance 1"), 1, &format!("cluster.toml: line {line}:"));
}

#[test]
fn env_takes_back_a_demand_for_tls_if_the_cluster_has_none() {
    let cluster = Testbed::new(PROGRAM, Options { tls: false, ..small() });
    for (before, after) in [("verify-full", "|"), ("require", "|"), ("disable", "disable|a.pem")] {
        let script =
            r#"eval "$("$0" env --dir "$1")" && printf %s "$PGUSER|$PGSSLMODE|$PGSSLROOTCERT""#;
        let mut shell = Command::new("sh");
        shell.args(["-c", script, PROGRAM]).arg(cluster.directory().as_os_str());
        let output = shell.env("PGSSLMODE", before).env("PGSSLROOTCERT", "a.pem").output().unwrap();
        assert_eq!(String::from_utf8(output.stdout).unwrap(), format!("conclave|{after}"));
    }
}

#[test]
fn a_secret_that_others_can_read_is_refused() {
    let cluster = Testbed::new(PROGRAM, Options { tls: true, ..small() });
    let (secrets, key) = (cluster.directory().join("secrets"), cluster.scratch_path("key"));
    let chmod = |path: &std::path::Path, mode| {
        fs::set_permissions(path, fs::Permissions::from_mode(mode)).unwrap()
    };
    let folders = secrets.ancestors().take_while(|it| *it != std::env::temp_dir());
    folders.filter(|it| it.starts_with(std::env::temp_dir())).for_each(|it| chmod(it, 0o755));
    for name in ["cluster-key", "password", "peer.key", "server.key"] {
        chmod(&secrets.join(name), 0o644);
        assert_fails(cluster.run(["check"], &[]), 1, "every user of this machine can read it");
        chmod(&secrets.join(name), 0o640);
    }
    assert_fails(cluster.run(["check"], &[]), 1, "no instance is serving");
    fs::write(&key, "5a".repeat(32)).unwrap();
    chmod(&key, 0o644);
    let listing = cluster.run(["backups", "absent", "--key-file", key.to_str().unwrap()], &[]);
    assert_fails(listing, 1, "every user of this machine can read it");
}

#[test]
fn up_makes_no_empty_database_where_one_has_served() {
    let cluster = Testbed::new(PROGRAM, small());
    let _down = DownOnDrop(&cluster);
    cluster.succeed(["up", "--detach"]);
    cluster.succeed(["down"]);
    for disk in cluster.config().disks {
        std::fs::remove_file(cluster.disk_path(disk.id.0)).unwrap();
    }
    assert_fails(cluster.run(["up", "--detach"], &[]), 1, "has served before");
}

#[test]
fn up_starts_only_what_is_not_running_and_down_stops_it() {
    let cluster = Testbed::new(PROGRAM, small());
    let _down = DownOnDrop(&cluster);
    assert!(cluster.succeed(["up", "--detach"]).contains("psql"));
    let first = cluster.status();
    assert!(first.all_serve() && pids(&first).iter().all(Option::is_some));
    assert_eq!(first.disks[0].path, Some(cluster.disk_path(1)));
    assert!(cluster.succeed(["status"]).starts_with("All is well"));
    cluster.succeed(["fs", "create", "kept", "1MiB"]);
    assert_fails(cluster.run(["format"], &[]), 1, "already belongs");

    signal(first.instances[1].pid, Signal::KILL);
    signal(first.disks[3].pid, Signal::KILL);
    cluster.await_status("the deaths show", |status| {
        status.instances[1].state == InstanceState::Down
            && status.disks[3].state == DiskState::Offline
    });
    cluster.succeed(["up", "--detach"]);
    let second = cluster.status();
    let same: Vec<bool> = pids(&first).iter().zip(pids(&second)).map(|(a, b)| *a == b).collect();
    assert_eq!(same, [true, false, true, true, true, false]);
    assert!(second.instances[1].incarnation > first.instances[1].incarnation);

    signal(second.instances[0].pid, Signal::STOP);
    cluster.succeed(["down"]);
    let stopped = cluster.status();
    assert!(pids(&stopped).iter().all(Option::is_none));
    assert!(stopped.instances.iter().all(|it| it.state == InstanceState::Down));
    assert_fails(cluster.run(["check"], &[]), 1, "no instance is serving");

    let mut foreground = cluster.command(["up"]).stdout(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(foreground.stdout.take().unwrap()).lines();
    assert!(lines.next().unwrap().unwrap().starts_with("Conclave is up"));
    assert!(cluster.succeed(["fs", "ls"]).contains("kept"));
    signal(Some(foreground.id()), Signal::INT);
    assert!(foreground.wait().unwrap().success());
    assert!(pids(&cluster.status()).iter().all(Option::is_none));
}

#[test]
fn files_are_shared_between_instances_over_tls() {
    let cluster = Testbed::start(PROGRAM, Options { tls: true, ..small() });
    let fs =
        |line: &str, input: &[u8]| cluster.run(["fs"].into_iter().chain(line.split(' ')), input);
    let done = |line: &str, input: &[u8]| {
        let output = fs(line, input);
        assert!(output.status.success(), "{line}: {}", String::from_utf8_lossy(&output.stderr));
        output.stdout
    };
    let data: Vec<u8> = (0..5_000_000_u32).map(|index| (index % 251) as u8).collect();
    done("create a 1000", &[]);
    done("extend a 6MiB --instance 2", &[]);
    done("write a 3 --instance 1", &data);
    assert_fails(fs("write a 2MiB", &data), 1, "past the end");
    assert!(done("read a 0 5000004 --instance 2", &[]) == [&[0; 3], &data[..], &[0]].concat());

    done("truncate a 4MiB", &[]);
    let listed: Value = serde_json::from_slice(&done("ls --json", &[])).unwrap();
    let file = listed.as_array().unwrap().iter().find(|file| file["name"] == "a").unwrap();
    assert_eq!(file["size"], json!(4 << 20));
    assert!(file["extents"][0][1]["disk"].is_u64() && file["extents"][0][1]["extent"].is_u64());
    let report: Value = serde_json::from_str(&cluster.succeed(["check", "--json"])).unwrap();
    assert_eq!(report["sound"], json!(true));

    assert_fails(fs("create a 1", &[]), 1, "exists already");
    assert_fails(fs("create b 1PiB", &[]), 1, "out of space");
    assert_fails(fs("read a 4MiB 1", &[]), 1, "past the end");
    assert_fails(fs("extend a", &[]), 2, "SIZE");
    done("rm a", &[]);
    assert_fails(fs("rm a", &[]), 1, "no file");
}

#[test]
fn status_tells_an_evicted_instance_from_a_stopped_one() {
    let cluster = Testbed::start(PROGRAM, Options { cuttable: true, ..Options::default() });
    let state_of = |id: usize, state| {
        cluster.await_status(&format!("instance {id} is {state:?}"), |status| {
            status.instances[id - 1].state == state && !status.instances[id - 1].member
        })
    };
    cluster.pause(Process::Instance(3));
    state_of(3, InstanceState::Evicted);
    cluster.resume(Process::Instance(3));
    cluster.await_all_serving();

    cluster.isolate(Process::Instance(1));
    cluster.await_serving(&[2, 3]);
    assert_fails(cluster.run(["fs", "ls", "--instance", "1"], &[]), 1, "");
    cluster.heal();
    cluster.await_all_serving();

    assert!(cluster.terminate(Process::Instance(2)).success());
    state_of(2, InstanceState::Down);
    cluster.kill_all(&[Process::Instance(1), Process::Instance(3)]);
    let status = cluster.status();
    assert!(
        status.epoch.unwrap().0 > 0 && status.disks.iter().all(|it| it.state == DiskState::Online)
    );
}

#[test]
fn the_log_of_an_interrupted_add_can_be_freed() {
    let cluster = Testbed::start(PROGRAM, small());
    let path = cluster.directory().join("cluster.toml");
    let config = fs::read(&path).unwrap();
    cluster.succeed(["instances", "add", "3"]);
    fs::write(&path, config).unwrap();
    assert!(cluster.succeed(["fs", "ls"]).contains("db/redo-3"));
    cluster.succeed(["instances", "remove", "3"]);
    assert!(!cluster.succeed(["fs", "ls"]).contains("db/redo-3"));
}

#[test]
fn instances_are_added_restarted_and_removed_and_mistakes_are_refused() {
    let testbed = Testbed::new(PROGRAM, Options { instances: 1, tls: true, ..small() });
    let _down = DownOnDrop(&testbed);
    let run = |line: &str| testbed.run(line.split(' '), &[]);
    let succeed = |line: &str| testbed.succeed(line.split(' '));
    succeed("up --detach");
    assert_fails(run("instances remove 1"), 1, "no other instance serves");
    assert_fails(run("instances restart"), 1, "no other instance serves");
    assert_fails(run("instances remove 2"), 2, "no instance 2");
    assert_fails(run("instances add 65"), 2, "from 1 to 64");
    assert_fails(run("instances add 2 --redo 1TiB"), 1, "add disks");
    assert_fails(run("instances add 1 --cache 9MiB"), 1, "already an instance 1");
    assert_eq!(testbed.status().instances.len(), 1);

    let first = pids(&testbed.status())[0];
    let host = testbed.sql_address(1).host.clone() + "0";
    for _ in 0..2 {
        assert!(succeed(&format!("instances add 2 --host {host}")).contains("serves"));
    }
    let before = testbed.status();
    assert!(before.all_serve() && before.instances.len() == 2 && pids(&before)[0] == first);
    let mut psql = testbed.client("psql", 1);
    psql.env("PGHOST", &host).env("PGPORT", before.instances[1].sql.port.to_string());
    psql.env("PGSSLMODE", "verify-full");
    psql.env("PGSSLROOTCERT", testbed.directory().join("secrets/authority.pem"));
    assert!(psql.args(["--no-psqlrc", "--command", "SELECT 1"]).output().unwrap().status.success());

    succeed("instances restart");
    let after = testbed.status();
    assert!(after.all_serve() && (0..2).all(|index| pids(&after)[index] != pids(&before)[index]));

    for _ in 0..2 {
        succeed("instances remove 1");
    }
    let last = testbed.status();
    assert!(last.all_serve() && last.instances.len() == 1 && last.instances[0].id.0 == 2);
    assert!(!succeed("fs ls").contains("db/redo-1"));
    succeed("check");
}

#[test]
fn servers_tell_their_manager_when_they_serve_or_never_will_and_outlive_sighup() {
    let cluster = Testbed::start(PROGRAM, small());
    for process in [Process::Instance(2), Process::Disk(1)] {
        signal(cluster.pid(process), Signal::HUP);
        cluster
            .await_until("it is logged", || cluster.log(process).contains("SIGHUP").then_some(()));
    }

    let path = cluster.scratch_path("notify");
    let manager = std::os::unix::net::UnixDatagram::bind(&path).unwrap();
    manager.set_read_timeout(Some(conclave_testbed::PATIENCE)).unwrap();
    let start = |kind, id| {
        let mut command = cluster.command([kind, id, "--exit-with-stdin"]);
        command.env("NOTIFY_SOCKET", &path).env("CONCLAVE_DISK_ENGINE", "threads");
        let child = command.stdin(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
        let mut message = [0; 7];
        manager.recv(&mut message).unwrap();
        assert_eq!(&message, b"READY=1");
        child
    };
    cluster.kill_all(&[Process::Instance(1), Process::Disk(4)]);
    let (disk, instance) = (start("disk", "4"), start("instance", "1"));
    let status = cluster.status();
    assert!(
        status.all_serve() && status.disks[3].engine.as_deref() == Some("threads"),
        "{status:?}"
    );
    assert!(cluster.succeed(["status"]).contains("in place of io_uring"));
    instance.wait_with_output().unwrap();
    assert_fails(disk.wait_with_output().unwrap(), 1, "threads (no io_uring: CONCLAVE_DISK_ENGINE");

    fs::write(cluster.disk_path(4), vec![1; 2 << 20]).unwrap();
    assert_fails(cluster.run(["disk", "4"], &[]), 2, "other than a Conclave disk");
    cluster.assert_no_crash();
}

/// To the kernel, a client that is stopped with its buffers full is like one that has vanished.
#[test]
fn a_client_that_takes_no_data_loses_its_locks_after_its_tcp_user_timeout() {
    let cluster = Testbed::start(PROGRAM, Options { tls: true, ..small() });
    let psql = |statements: &[&str]| {
        let mut psql = cluster.client("psql", 1);
        psql.arg("-XAtq").args(statements.iter().flat_map(|sql| ["-c", sql]));
        psql
    };
    let ask = |sql| String::from_utf8(psql(&[sql]).output().unwrap().stdout).unwrap();
    assert_eq!(ask("SET tcp_keepalives_idle = '2min'; SHOW tcp_keepalives_idle"), "120\n");
    assert_eq!(ask("SET tcp_keepalives_count = 0; SHOW tcp_keepalives_count"), "9\n");
    assert_fails(psql(&["SET tcp_keepalives_interval = -1"]).output().unwrap(), 1, "invalid value");

    let take = "SELECT pg_advisory_lock(1); SELECT pg_sleep(3)";
    let flood = format!("{take}; SELECT repeat('x', 1000) FROM generate_series(1, 50000)");
    let holder =
        psql(&["SET tcp_user_timeout = 500", &flood]).stdout(Stdio::null()).spawn().unwrap();
    let holder = scopeguard::guard(holder, |mut it| drop((it.kill(), it.wait())));
    let is_free = || ask("SELECT pg_try_advisory_lock(1)") == "t\n";
    cluster.await_until("the lock is taken", || (!is_free()).then_some(()));
    signal(Some(holder.id()), Signal::STOP);
    cluster.await_until("the lock is free", || is_free().then_some(()));
}

#[test]
fn two_hosts_are_never_well_until_small_disks_take_votes_elsewhere() {
    // The first begins with five votes, and the second with three.
    [6, 4].into_iter().for_each(spread_from_two_hosts);
}

fn spread_from_two_hosts(disks: u16) {
    let cluster = Testbed::new(PROGRAM, small());
    let _down = DownOnDrop(&cluster);
    let host = &cluster.sql_address(1).host;
    let succeed = |line: String| cluster.succeed(line.split(' '));
    fs::remove_dir_all(cluster.directory()).unwrap();
    let init = format!(
        "init --instances 2 --disks {disks} --disk-size 256MiB --cache 32MiB --redo 16MiB \
         --instance-hosts {host} --disk-hosts {host}1,{host}2"
    );
    let refusal = "the votes need three failure groups, and have 2";
    assert_fails(cluster.run(init.split(' '), &[]), 2, refusal);
    assert!(!cluster.directory().exists());

    // What `init` and `format` of release 0.5 made of that.
    succeed(format!("{init},{host}3"));
    let layout = Layout {
        disks,
        disk_hosts: vec![format!("{host}1"), format!("{host}2")],
        ..Layout::default()
    };
    let mut config = cluster.config();
    for (disk, planned) in config.disks.iter_mut().zip(layout.plan(config.id).unwrap().disks) {
        *disk = DiskConfig { size: disk.size, ..planned };
    }
    fs::write(cluster.directory().join("cluster.toml"), config.to_toml()).unwrap();
    assert_fails(cluster.run(["format"], &[]), 1, refusal);
    assert_fails(cluster.run(["up", "--detach"], &[]), 1, refusal);
    let disk_servers = Vec::from_iter((1..=disks).map(Process::Disk));
    cluster.succeed(["down"]);
    disk_servers.iter().for_each(|disk| cluster.launch(*disk));
    cluster.format_at(Level::V0_5);
    cluster.kill_all(&disk_servers);

    cluster.succeed(["up", "--detach"]);
    let text = cluster.succeed(["status"]);
    assert!(text.starts_with("Needs attention") && text.contains("2 hosts"), "{text}");
    assert_eq!(cluster.status().tolerance.spare_hosts, 0);
    cluster.succeed(["fs", "create", "kept", "1MiB"]);

    for change in
        ["upgrade finalize", "disks add 7", "disks replace 1 --with 7", "disks remove 1 --dry-run"]
    {
        assert_fails(cluster.run(change.split(' '), &[]), 1, refusal);
    }

    for id in 7..=9 {
        succeed(format!("disks add {id} --vote-only --host {host}{id} --size 128MiB"));
        // One is enough.
        cluster.succeed(["upgrade", "finalize"]);
    }
    let status = cluster.status();
    assert_eq!((status.tolerance.spare_hosts, status.tolerance.spare_vote_groups), (1, 2));
    assert!(cluster.succeed(["status"]).starts_with("All is well"));
    let lost = status.disks.iter().filter(|disk| disk.failure_group == 1 || disk.id.0 == 7);
    lost.for_each(|disk| signal(disk.pid, Signal::KILL));
    cluster.succeed(["fs", "extend", "kept", "2MiB"]);

    cluster.succeed(["down"]);
    fs::remove_dir_all(cluster.directory()).unwrap();
    let text =
        succeed(format!("{init} --vote-hosts {host}7,{host}8,{host}9 --vote-disk-size 128MiB"));
    assert!(text.contains("any one of its 5 failure groups. Its votes and logs can lose two"));
    cluster.succeed(["up", "--detach"]);
    assert!(cluster.succeed(["status"]).starts_with("All is well"));
}

#[test]
fn a_check_refuses_a_bookmark_of_other_disks_and_does_not_advise_resuming() {
    let cluster = Testbed::start(PROGRAM, small());
    let resume = || cluster.run(["check", "--resume"], &[]);
    assert_fails(resume(), 1, "cannot resume from");
    let bookmark = r#"{"identity": 7, "runs": [], "tables": []}"#;
    fs::write(cluster.directory().join("check.json"), bookmark).unwrap();
    let output = resume();
    let said = String::from_utf8_lossy(&output.stderr).into_owned();
    assert!(!said.contains("--resume"), "{said}");
    assert_fails(output, 1, "the bookmark is of other disks");
}

#[test]
fn a_check_that_begins_anew_leaves_no_earlier_bookmark_to_resume() {
    let cluster = Testbed::start(PROGRAM, small());
    let bookmark = cluster.directory().join("check.json");
    fs::write(&bookmark, r#"{"identity": null, "runs": [], "tables": []}"#).unwrap();
    cluster.kill_all(&cluster.instances());
    assert_fails(cluster.run(["check"], &[]), 1, "no instance is serving");
    assert_fails(cluster.run(["check", "--resume"], &[]), 1, "cannot resume from");
}

#[test]
fn a_host_with_outdated_secrets_does_not_know_whether_the_cluster_serves() {
    let cluster = Testbed::start(PROGRAM, Options { tls: true, ..small() });
    let other = Testbed::new(PROGRAM, Options { tls: true, ..small() });
    for outdated in [&["cluster-key"][..], &["authority.pem", "peer.pem", "peer.key"]] {
        let copy = cluster.scratch_path(outdated[0]);
        fs::create_dir_all(copy.join("secrets")).unwrap();
        fs::copy(cluster.directory().join("cluster.toml"), copy.join("cluster.toml")).unwrap();
        for file in fs::read_dir(cluster.directory().join("secrets")).unwrap() {
            let name = file.unwrap().file_name();
            let source = if outdated.iter().any(|it| name == *it) { &other } else { &cluster };
            let secret = |directory: &std::path::Path| directory.join("secrets").join(&name);
            fs::copy(secret(source.directory()), secret(&copy)).unwrap();
        }
        let output = Command::new(PROGRAM).arg("status").arg("--dir").arg(&copy).output().unwrap();
        let said = String::from_utf8_lossy(&output.stdout);
        assert!(
            said.starts_with("Not known: the disk refuses this host"),
            "{outdated:?}: {output:?}"
        );
    }
}
