//! Backups of real clusters under settlement load, and what is restored from them.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Stdio};

use conclave_testbed::{Options, Process, Testbed};

const PROGRAM: &str = env!("CARGO_BIN_EXE_conclave");
const BENCH: &str = "bench --quiet --accounts=20000 --connections=12";

fn bench(cluster: &Testbed, more: &str) -> std::process::Command {
    cluster.command(BENCH.split(' ').chain(more.split(' ')))
}

fn finish(child: Child) {
    let output = child.wait_with_output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
}

fn query_as(cluster: &Testbed, login: Option<(&str, &str)>, sql: &str) -> String {
    let mut command = cluster.client("psql", 1);
    command.envs(login.iter().flat_map(|it| [("PGUSER", it.0), ("PGPASSWORD", it.1)]));
    command.args(["--no-psqlrc", "--no-align", "--tuples-only", "--quiet", "--command", sql]);
    let output = command.output().expect("PostgreSQL's clients are installed");
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap().trim().to_owned()
}

fn query(cluster: &Testbed, sql: &str) -> String {
    query_as(cluster, None, sql)
}

fn transfers(cluster: &Testbed) -> u64 {
    query(cluster, "SELECT count(*) FROM transfers").parse().unwrap()
}

fn files_in(path: &Path) -> Vec<PathBuf> {
    fs::read_dir(path).unwrap().map(|entry| entry.unwrap().path()).collect()
}

#[track_caller]
fn assert_refused(outcome: Result<(), String>, reason: &str) {
    assert!(outcome.as_ref().is_err_and(|why| why.contains(reason)), "{outcome:?}");
}

fn outcome_of(cluster: &Testbed, arguments: &[&str]) -> Result<(), String> {
    let output = cluster.run(arguments, &[]);
    output.status.success().then_some(()).ok_or(String::from_utf8(output.stderr).unwrap())
}

#[test]
fn a_url_is_never_taken_for_a_directory() {
    let cluster = Testbed::start(PROGRAM, Options { instances: 1, disks: 3, ..Options::default() });
    let place = tempfile::tempdir().unwrap();
    let run = |arguments| cluster.command(arguments).current_dir(&place).output().unwrap();
    for command in ["archive", "backup", "backups", "verify-backup", "restore"] {
        for url in ["gs://ledger/daily", "s3:/ledger", "file:///backups", "me@vault:ledger"] {
            let output = run([command, url]);
            let said = String::from_utf8_lossy(&output.stderr);
            assert!(output.status.code() == Some(2) && said.contains("URL"), "{url}: {said}");
        }
    }
    assert!(files_in(place.path()).is_empty());
    for path in ["./s3:/ledger", "daily-23:00"] {
        assert!(run(["backup", path]).status.success(), "{path}");
    }
}

#[test]
fn commands_that_are_under_way_outlive_a_change_of_the_cluster_key() {
    let options = Options { instances: 1, disks: 4, ..Options::default() };
    let (cluster, place) = (Testbed::start(PROGRAM, options), tempfile::tempdir().unwrap());
    let path = &place.path().join("backup");
    finish(bench(&cluster, "--steps=load").spawn().unwrap());
    let removal = cluster.remove_disk(4, &["--rate", "1KiB"]);
    cluster.await_status("the removal begins", |status| status.rebalancing.is_some());
    let mut backup = cluster.start_backup(path, 4 << 20);
    cluster.await_until("the backup begins", || path.join("draft").exists().then_some(()));
    cluster.silence_command(&backup, || {
        cluster.succeed(["secrets", "add-key"]);
        cluster.succeed(["secrets", "retire-key"]);
        // Connections that are open would stay so.
        cluster.restart_everything();
    });
    cluster.succeed(["disks", "rebalance", "--rate=1GiB", "--detach"]);
    cluster.await_until("the backup ends", || backup.try_wait().unwrap());
    finish(backup);
    removal.finish();
}

#[test]
fn a_backup_under_load_outlives_deaths_and_is_restored_in_another_shape() {
    let (cluster, place) =
        (Testbed::start(PROGRAM, Options::default()), tempfile::tempdir().unwrap());
    let path = &place.path().join("backup");
    finish(bench(&cluster, "--steps=load").spawn().unwrap());
    query(&cluster, "CREATE TABLE notes (number serial, text text)");
    query(&cluster, "INSERT INTO notes (text) VALUES ('first'), ('second')");
    query(&cluster, "CREATE ROLE clerk LOGIN PASSWORD 'quill'; GRANT SELECT ON notes TO clerk");
    let mut load = bench(&cluster, "--steps=run --rate=500 --duration=10m");
    let mut load = scopeguard::guard(load.stdout(Stdio::null()).spawn().unwrap(), |mut load| {
        drop((load.kill(), load.wait()));
    });
    cluster.await_until("payments flow", || (transfers(&cluster) > 100).then_some(()));

    let mut first = cluster.start_backup(path, 1 << 10);
    cluster.await_until("the backup begins", || path.join("draft").exists().then_some(()));
    assert_refused(cluster.verify_backup(path), "another command is using it");
    drop((first.kill(), first.wait()));
    assert_refused(cluster.verify_backup(path), "never finished");
    cluster.restart(Process::Instance(1));
    cluster.await_all_serving();

    let before = transfers(&cluster);
    let second = cluster.start_backup(path, 2 << 20);
    cluster.restart(Process::Instance(2));
    cluster.kill(Process::Instance(3));
    finish(second);
    cluster.await_serving(&[1, 2]);
    let after = transfers(&cluster);
    assert_eq!(load.try_wait().unwrap(), None, "the load ended early");
    drop((load, cluster));
    for file in files_in(path).iter().chain([path]) {
        assert_eq!(fs::metadata(file).unwrap().permissions().mode() & 0o077, 0, "{file:?}");
    }

    let shape = Options { instances: 2, disks: 4, disk_size: 1 << 30, ..Options::default() };
    let restored = Testbed::restore(PROGRAM, shape, path);
    assert!((before..=after).contains(&transfers(&restored)));
    finish(bench(&restored, "--steps=verify").spawn().unwrap());
    // Rows without a key are named after their instance's life, which must not be a repeat.
    query(&restored, "INSERT INTO notes (text) VALUES ('third')");
    let notes = "SELECT count(DISTINCT number), count(DISTINCT text) FROM notes";
    assert_eq!(query_as(&restored, Some(("clerk", "quill")), notes), "3|3");
    query(&restored, "CALL settle(-1, 1, 1, 2, 5)");
    restored.succeed(["check"]);
}

#[test]
fn a_backup_that_counts_is_sound_in_all_the_runs_that_it_shares() {
    let small = Options { instances: 1, disks: 3, ..Options::default() };
    let (cluster, place) = (Testbed::start(PROGRAM, small), tempfile::tempdir().unwrap());
    let path = &place.path().join("backup");
    finish(bench(&cluster, "--steps=load --history=500000").spawn().unwrap());
    cluster.back_up(path);
    for flag in
        [None, None, None, Some("--read-all"), Some("--read-all=false"), Some("--read-all=false")]
    {
        let runs = files_in(path).into_iter().filter(|it| it.to_str().unwrap().contains("/run-"));
        let largest = runs.max_by_key(|it| fs::metadata(it).unwrap().len()).unwrap();
        let mut bytes = fs::read(&largest).unwrap();
        let middle = bytes.len() / 2;
        bytes[middle] = bytes[middle].wrapping_add(1);
        fs::write(&largest, bytes).unwrap();
        assert_refused(cluster.verify_backup(path), "damaged");
        cluster.succeed(["backup", path.to_str().unwrap(), "--keep=1"].into_iter().chain(flag));
        cluster.verify_backup(path).unwrap();
    }
    cluster.succeed(["backup", path.to_str().unwrap(), "--read-all=false"]);
    cluster.verify_backup(path).unwrap();
}

#[test]
fn mistakes_and_damage_are_refused_and_nothing_partial_is_served() {
    let small = Options { instances: 1, disks: 3, ..Options::default() };
    let (cluster, place) = (Testbed::start(PROGRAM, small.clone()), tempfile::tempdir().unwrap());
    let path = &place.path().join("backup");
    query(&cluster, "CREATE TABLE t (n int PRIMARY KEY, text text)");
    query(&cluster, "INSERT INTO t SELECT n, repeat('x', 200) FROM generate_series(1, 20000) n");
    cluster.back_up(path);
    cluster.verify_backup(path).unwrap();
    cluster.succeed(["backup", path.to_str().unwrap(), "--keep=1"]);
    assert_refused(
        outcome_of(&cluster, &["backups", path.to_str().unwrap(), "--remove=2"]),
        "latest",
    );
    assert_refused(
        outcome_of(&cluster, &["verify-backup", path.to_str().unwrap(), "--number=1"]),
        "no backup 1",
    );
    let parent = place.path().to_str().unwrap();
    assert_refused(outcome_of(&cluster, &["backup", parent]), "no part of a backup");
    assert_refused(cluster.verify_backup(place.path()), "no backup there");
    assert_refused(cluster.try_restore(path), "never overwrites");
    assert_eq!(query(&cluster, "SELECT count(*) FROM t"), "20000");

    for file in files_in(path) {
        let sound = fs::read(&file).unwrap();
        let mut flipped = sound.clone();
        flipped[sound.len() * 3 / 4] ^= 1;
        for damaged in [&flipped, &sound[..sound.len() - 1]] {
            fs::write(&file, damaged).unwrap();
            assert_refused(cluster.verify_backup(path), "damaged");
        }
        fs::remove_file(&file).unwrap();
        assert_refused(cluster.verify_backup(path), "is missing");
        fs::write(&file, sound).unwrap();
    }
    let manifest = fs::read(path.join("manifest")).unwrap();
    fs::write(path.join("manifest"), [&manifest[..16], &[99], &manifest[17..]].concat()).unwrap();
    assert_refused(cluster.verify_backup(path), "format 99");
    fs::write(path.join("manifest"), manifest).unwrap();
    drop(cluster);

    let cramped = Testbed::new(PROGRAM, Options { disk_size: 80 << 20, ..small.clone() });
    assert_refused(cramped.try_restore(path), "more or larger disks");

    let largest = files_in(path).into_iter().max_by_key(|it| fs::metadata(it).unwrap().len());
    let (largest, target) = (largest.unwrap(), Testbed::new(PROGRAM, small));
    let sound = fs::read(&largest).unwrap();
    fs::write(&largest, [&sound[..sound.len() - 1], &[!sound[sound.len() - 1]]].concat()).unwrap();
    assert_refused(target.try_restore(path), "fails its checksum");
    assert_ne!(target.status().formatted, Some(true));
    assert_refused(outcome_of(&target, &["format"]), "unfinished restore");
    fs::write(&largest, sound).unwrap();
    target.try_restore(path).unwrap();
    target.launch(Process::Instance(1));
    target.await_all_serving();
    assert_eq!(query(&target, "SELECT count(*) FROM t"), "20000");
    target.succeed(["check"]);
}
