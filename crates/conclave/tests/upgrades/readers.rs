//! What rests on a level goes on after an upgrade with a stop: archives, slots, standbys, and users' functions.

use std::io::{BufRead, BufReader};
use std::process::Stdio;

use conclave_fixtures::Fixture;
use conclave_testbed::{Options, Testbed};

use crate::{PROGRAM, assert_whole, launch_all, run_script, words_in_feed};

const CALLS: &str = "SELECT hashtext('a') = 7, bucket() = 7";

fn upgrade(fixture: &Fixture, name: &str) -> Testbed {
    let cluster = Testbed::adopt(PROGRAM, &fixture.path(name));
    assert!(cluster.succeed(["upgrade"]).contains("Upgraded"));
    launch_all(&cluster);
    cluster
}

fn restore(arguments: &[&str]) -> Testbed {
    let cluster = Testbed::new(PROGRAM, Options { instances: 1, disks: 3, ..Options::default() });
    cluster.succeed([&["restore"], arguments].concat());
    launch_all(&cluster);
    cluster
}

/// The archive ends before the payments amid which the old release was killed. The restore begins at that one's backup.
fn assert_archive_goes_on(release: &'static str) {
    let [disks, backups] = ["killed", "backup"].map(|name| Fixture::unpack(release, name));
    let cluster = upgrade(&disks, "cluster");
    let [path, key] = ["backup", "key"].map(|it| backups.path(it).display().to_string());
    let mut archiver = cluster.command(["archive", &path, "--key-file", &key]);
    let mut archiver = archiver.stdout(Stdio::piped()).spawn().unwrap();
    let mut said = BufReader::new(archiver.stdout.take().unwrap()).lines();
    said.next().expect("it says when it has caught up").unwrap();
    cluster.succeed(["upgrade", "finalize"]);
    assert_eq!(run_script(&cluster, "CREATE TABLE later AS SELECT 5 AS n"), "");
    cluster.terminate_command(&archiver);
    assert!(archiver.wait().unwrap().success());

    let restored = restore(&[&path, "--key-file", &key, "--number=2", "--to-time=latest"]);
    assert_eq!(restored.status().level, Some(conclave_types::Level::CURRENT));
    assert_eq!(run_script(&restored, "TABLE later; DROP TABLE later"), "5\n");
    assert_whole(&restored, &disks, "recovered");
}

#[test]
fn the_archive_of_0_3_goes_on_without_a_gap() {
    assert_archive_goes_on("0.3.0");
}

#[test]
fn the_archive_of_0_4_1_goes_on_without_a_gap() {
    assert_archive_goes_on("0.4.1");
}

#[test]
fn a_function_from_level_3_keeps_its_calls_also_in_a_backup() {
    let cluster = upgrade(&Fixture::unpack("0.5.0", "level-3"), "cluster");
    assert_eq!(run_script(&cluster, CALLS), "t|t\n");
    cluster.restart_everything();
    assert_eq!(run_script(&cluster, CALLS), "t|t\n");
    cluster.succeed(["upgrade", "finalize"]);
    let path = cluster.scratch_path("backup");
    cluster.back_up(&path);
    assert_eq!(run_script(&restore(&[path.to_str().unwrap()]), CALLS), "t|t\n");

    let replace =
        "CREATE OR REPLACE FUNCTION hashtext(text) RETURNS int LANGUAGE sql AS 'SELECT 7';
        CREATE OR REPLACE FUNCTION bucket() RETURNS int LANGUAGE plpgsql
            AS $$ BEGIN RETURN hashtext('a'); END $$";
    assert_eq!(run_script(&cluster, &format!("{replace}; {CALLS}")), "t|t\n");

    let later = "CREATE FUNCTION hashint4(int) RETURNS int LANGUAGE sql AS 'SELECT 7';
        SELECT hashint4(1) = pg_catalog.hashint4(1)";
    assert_eq!(run_script(&cluster, later), "t\n");
}

#[test]
fn a_slot_and_a_standby_of_level_4_go_on_without_a_gap() {
    let fixture = Fixture::unpack("0.5.0", "level-4");
    let [second, first] = &["standby", "cluster"].map(|name| upgrade(&fixture, name));
    for cluster in [first, second] {
        assert_eq!(run_script(cluster, CALLS), "f|f\n", "at level 4 the built-in one came first");
    }
    assert_eq!(run_script(first, "INSERT INTO vouchers VALUES ('fourth')"), "");
    let _relay = second.start_standby_command("follow", first);
    for cluster in [second, first] {
        cluster.succeed(["upgrade", "finalize"]);
    }
    assert_eq!(run_script(first, "INSERT INTO vouchers VALUES ('fifth')"), "");
    let (all, names) =
        ("SELECT name FROM vouchers ORDER BY xid", ["first", "second", "third", "fourth", "fifth"]);
    assert_eq!(Vec::from_iter(run_script(first, all).lines()), names);

    assert_eq!(words_in_feed(first, &names), names[1..]);

    second.standby_command("switchover", first).unwrap();
    assert_eq!(Vec::from_iter(run_script(second, all).lines()), names);
    assert!(first.standby_command("compare", second).unwrap().contains("Differences: 0"));
    second.succeed(["check"]);
    second.succeed(["bench", "--quiet", "--accounts=200", "--steps=verify"]);
}

/// It was just the key in hexadecimal, and would find no row.
#[test]
fn a_ctid_that_a_client_has_kept_from_level_4_is_refused() {
    let cluster = upgrade(&Fixture::unpack("0.5.0", "level-4"), "cluster");
    let find = |ctid: &str| {
        run_script(&cluster, &format!("SELECT name FROM vouchers WHERE ctid = '{ctid}'"))
    };
    let ctid = run_script(&cluster, "SELECT ctid FROM vouchers WHERE name = 'first'");
    assert_eq!(find(ctid.trim()), "first\n");
    let (key, _) = ctid.split_once('.').expect("a digest follows the key");
    assert_eq!(find(key), "ERROR:  0A000\n");
}
