//! The disks of 20d960c to 0.4.1 are upgraded in place, or refused and left as they are. Later ones just open.

use std::fs;
use std::net::TcpStream;
use std::process::Stdio;
use std::time::{Duration, Instant};

use conclave_disk::RESERVED_BYTES;
use conclave_fixtures::{Fixture, blocks_of, plain_files};
use conclave_instance::config::DiskConfig;
use conclave_testbed::{Options, Process, Testbed};
use conclave_types::Level;

use crate::{PROGRAM, assert_whole, launch_all};

fn adopt(name: &str) -> (Fixture, Testbed) {
    adopt_from("20d960c", name)
}

pub fn adopt_from(release: &'static str, name: &str) -> (Fixture, Testbed) {
    let fixture = Fixture::unpack(release, name);
    let cluster = Testbed::adopt(PROGRAM, &fixture.path("cluster"));
    (fixture, cluster)
}

pub fn assert_opens_whole(cluster: &Testbed, fixture: &Fixture, name: &str) {
    launch_all(cluster);
    for (name, contents) in plain_files() {
        let read = || cluster.run(["fs", "read", name, "0", &contents.len().to_string()], &[]);
        assert!(read().status.success() && read().stdout == contents, "{name}");
        cluster.succeed(["fs", "extend", name, "13MiB"]);
        assert!(cluster.run(["fs", "write", name, "12000000"], b"more").status.success());
        assert!(read().stdout == contents, "{name}");
    }
    assert_whole(cluster, fixture, name);
}

fn assert_upgrades(name: &str) -> Testbed {
    assert_upgrades_from("20d960c", name, name)
}

fn assert_upgrades_from(release: &'static str, name: &str, answers: &str) -> Testbed {
    let (fixture, cluster) = adopt_from(release, name);
    assert!(cluster.succeed(["upgrade"]).contains("Upgraded"));
    assert!(cluster.succeed(["upgrade"]).contains("already"));
    assert_opens_whole(&cluster, &fixture, answers);
    cluster.restart_everything();
    cluster.succeed(["bench", "--quiet", "--accounts=200", "--steps=verify"]);
    cluster
}

/// All that the disks hold, but for their superblocks.
fn data_of(cluster: &Testbed) -> Vec<(u64, Vec<u8>)> {
    let paths = cluster.config().disks.into_iter().map(|disk| cluster.disk_path(disk.id.0));
    let blocks = paths.filter(|path| path.exists()).flat_map(|path| blocks_of(&path));
    blocks.filter(|(offset, _)| *offset >= RESERVED_BYTES).collect()
}

#[track_caller]
fn assert_refused(cluster: &Testbed, command: &[&str], reason: &str) {
    let (before, output) = (data_of(cluster), cluster.run(command, &[]));
    let said = String::from_utf8_lossy(&output.stderr);
    assert!(
        output.status.code() == Some(if command[0] == "instance" { 2 } else { 1 })
            && said.contains(reason),
        "{}: {said}",
        output.status
    );
    assert!(data_of(cluster) == before, "{command:?} has written to the disks");
}

#[test]
fn disks_are_upgraded_after_a_clean_stop_and_can_then_be_removed() {
    let cluster = assert_upgrades("clean");
    cluster.remove_disk(1, &[]).finish();
    cluster.succeed(["check"]);
}

#[test]
fn the_old_release_s_backups_are_built_upon_after_an_upgrade() {
    assert_backups_go_on("clean", "clean");
}

#[test]
fn the_old_release_s_backups_are_built_upon_after_its_logs_were_carried() {
    assert_backups_go_on("killed", "recovered");
}

fn assert_backups_go_on(name: &str, answers: &str) {
    let ((fixture, cluster), backups) = (adopt(name), Fixture::unpack("20d960c", "backup"));
    cluster.succeed(["upgrade"]);
    launch_all(&cluster);
    let [path, key] = ["backup", "key"].map(|it| backups.path(it).display().to_string());
    let said = cluster.succeed(["backup", &path, "--key-file", &key]);
    assert!(said.contains("was there already") && said.contains("Backup 3"), "{said}");
    let restored = Testbed::new(PROGRAM, Options { instances: 1, ..Options::default() });
    restored.succeed(["restore", &path, "--key-file", &key]);
    launch_all(&restored);
    assert_whole(&restored, &fixture, answers);
}

#[test]
fn three_disks_are_upgraded() {
    assert_upgrades("three-disks");
}

#[test]
fn after_kills_an_upgrade_gives_what_the_old_release_s_recovery_gave() {
    let (fixture, cluster) = adopt("killed");
    cluster.succeed(["upgrade"]);
    assert_opens_whole(&cluster, &fixture, "recovered");
}

#[test]
fn disks_that_the_old_release_has_recovered_are_upgraded() {
    assert_upgrades("recovered");
}

#[test]
#[expect(clippy::disallowed_methods, reason = "this drives real processes in real time")]
fn a_command_that_is_killed_leaves_none_of_its_disk_servers() {
    let (_fixture, cluster) = adopt("clean");
    // The command waits for this one.
    fs::remove_file(cluster.disk_path(6)).unwrap();
    let mut command = cluster.command(["upgrade"]).spawn().unwrap();
    let await_servers = |count| {
        let (disks, deadline) = (cluster.config().disks, Instant::now() + Duration::from_secs(20));
        let connect = |disk: &DiskConfig| TcpStream::connect(disk.address.to_string());
        while disks.iter().flat_map(connect).count() != count {
            assert!(Instant::now() < deadline, "there are not {count} servers");
            std::thread::sleep(Duration::from_millis(20));
        }
    };
    await_servers(5);
    command.kill().unwrap();
    assert_eq!(command.wait().unwrap().code(), None);
    await_servers(0);
}

#[test]
fn disks_are_upgraded_only_once_a_move_has_ended() {
    assert_refused(&adopt("moving").1, &["upgrade"], "being moved");
    assert_upgrades("moved");
}

#[test]
fn full_disks_are_refused() {
    assert_refused(&adopt("full").1, &["upgrade"], "lack room");
}

#[test]
fn a_disk_that_is_missing_or_blank_is_waited_for() {
    let (fixture, cluster) = adopt("clean");
    let (path, elsewhere) = (cluster.disk_path(6), cluster.scratch_path("unmounted"));
    fs::rename(&path, &elsewhere).unwrap();
    assert_refused(&cluster, &["upgrade"], "disk 6 does not answer");
    assert!(!path.exists());
    cluster.launch(Process::Disk(6));
    assert_refused(&cluster, &["upgrade"], "disk 6 is blank or behind");
    cluster.kill(Process::Disk(6));
    fs::rename(elsewhere, path).unwrap();
    cluster.succeed(["upgrade"]);
    assert_opens_whole(&cluster, &fixture, "clean");
}

#[test]
fn no_other_command_touches_old_disks() {
    let ((fixture, cluster), backup) = (adopt("clean"), Fixture::unpack("20d960c", "backup"));
    assert_refused(&cluster, &["up", "--detach"], "conclave upgrade");
    cluster.disks().into_iter().for_each(|disk| cluster.launch(disk));
    assert_refused(&cluster, &["instance", "1"], "conclave upgrade");
    assert_refused(&cluster, &["format"], "already");
    let [path, key] = ["backup", "key"].map(|it| backup.path(it).display().to_string());
    assert_refused(&cluster, &["restore", &path, "--key-file", &key], "never overwrites");
    cluster.succeed(["upgrade"]);
    assert_opens_whole(&cluster, &fixture, "clean");
}

#[test]
fn blank_disks_are_refused() {
    let cluster = Testbed::new(PROGRAM, Options { disks: 3, ..Options::default() });
    cluster.disks().into_iter().for_each(|disk| cluster.launch(disk));
    assert_refused(&cluster, &["upgrade"], "no database");
}

/// The simulator has each write in turn. Here the time until the kill grows, until an upgrade has ended.
#[test]
#[expect(clippy::disallowed_methods, reason = "this drives real processes in real time")]
fn an_upgrade_and_its_disks_can_be_killed_again_and_again() {
    let (fixture, cluster) = adopt("clean");
    let (disks, mut life, mut kills) = (cluster.disks(), Duration::from_millis(2), 0);
    loop {
        disks.iter().filter(|&&it| cluster.pid(it).is_none()).for_each(|&it| cluster.launch(it));
        let mut command = cluster.command(["upgrade"]).stdout(Stdio::null()).spawn().unwrap();
        let deadline = Instant::now() + life;
        while command.try_wait().unwrap().is_none() && Instant::now() < deadline {
            std::thread::sleep(Duration::from_millis(1));
        }
        command.kill().unwrap();
        if kills % 2 == 1 {
            cluster.kill_all(&disks);
        }
        if let Some(code) = command.wait().unwrap().code() {
            assert!(code == 0 && kills > 3, "it ended with {code} after {kills} kills");
            break;
        }
        (life, kills) = (life.mul_f64(1.15), kills + 1);
    }
    assert_opens_whole(&cluster, &fixture, "clean");
}

fn assert_refused_until_upgraded(release: &'static str) {
    let (fixture, cluster) = adopt_from(release, "clean");
    assert_refused(&cluster, &["up", "--detach"], "conclave upgrade");
    cluster.disks().into_iter().for_each(|disk| cluster.launch(disk));
    assert_refused(&cluster, &["instance", "1"], &format!("those of release {}", &release[..3]));
    let before = data_of(&cluster);
    cluster.succeed(["upgrade"]);
    assert!(data_of(&cluster) == before, "something was converted");
    assert_opens_whole(&cluster, &fixture, "clean");
    assert_eq!(cluster.status().level, Some(Level::OLDEST));
}

fn assert_whole_once_finalized(release: &'static str) {
    let (fixture, cluster) = adopt_from(release, "killed");
    cluster.succeed(["upgrade"]);
    launch_all(&cluster);
    cluster.succeed(["upgrade", "finalize"]);
    cluster.restart_everything();
    assert_eq!(cluster.status().level, Some(Level::CURRENT));
    assert_opens_whole(&cluster, &fixture, "recovered");
}

fn assert_move_is_finished(release: &'static str) {
    let (fixture, cluster) = adopt_from(release, "moving");
    cluster.succeed(["upgrade"]);
    launch_all(&cluster);
    cluster.succeed(["disks", "remove", "2", "--rate", "1GiB"]);
    assert_whole(&cluster, &fixture, "moved");
}

macro_rules! upgrades_with_a_stop {
    ($($module:ident: $release:literal),*) => {$(
        mod $module {
            #[test]
            fn the_disks_are_refused_by_name_until_they_are_upgraded() {
                super::assert_refused_until_upgraded($release);
            }

            #[test]
            fn the_disks_are_upgraded_after_kills() {
                super::assert_upgrades_from($release, "killed", "recovered");
            }

            #[test]
            fn the_disks_are_whole_once_finalized() {
                super::assert_whole_once_finalized($release);
            }

            #[test]
            fn a_move_is_finished_after_the_upgrade() {
                super::assert_move_is_finished($release);
            }
        }
    )*};
}

upgrades_with_a_stop!(from_0_2_0: "0.2.0", from_0_3_0: "0.3.0", from_0_4_0: "0.4.0", from_0_4_1: "0.4.1");

#[test]
fn the_disks_of_0_5_are_whole_once_finalized() {
    assert_whole_once_finalized("0.5.0");
}

fn assert_open_as_they_are(release: &'static str, level: Level) {
    for (name, answers) in [("clean", "clean"), ("killed", "recovered")] {
        let (fixture, cluster) = adopt_from(release, name);
        assert_opens_whole(&cluster, &fixture, answers);
        assert_eq!(cluster.status().level, Some(level));
    }
}

fn assert_move_goes_on(release: &'static str) {
    let (fixture, cluster) = adopt_from(release, "moving");
    launch_all(&cluster);
    cluster.succeed(["disks", "remove", "2", "--rate", "1GiB"]);
    assert_whole(&cluster, &fixture, "moved");
}

#[test]
fn the_disks_of_0_5_open_as_they_are() {
    assert_open_as_they_are("0.5.0", Level::OLDEST);
}

#[test]
fn a_move_that_0_5_began_is_finished() {
    assert_move_goes_on("0.5.0");
}

#[test]
fn the_disks_of_0_6_open_as_they_are() {
    assert_open_as_they_are("0.6.0", Level::V0_6);
}

#[test]
fn a_move_that_0_6_began_is_finished() {
    assert_move_goes_on("0.6.0");
}
