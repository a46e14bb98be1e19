//! The backups of every release are restored.

use std::ffi::OsString;

use conclave_fixtures::Fixture;
use conclave_testbed::{Options, Testbed};
use conclave_types::Level;

use crate::{PROGRAM, assert_whole, launch_all};

fn assert_restores(release: &'static str, recorded: &str, choice: &[&str]) {
    let fixture = Fixture::unpack(release, "backup");
    let cluster = Testbed::new(PROGRAM, Options { instances: 2, disks: 5, ..Options::default() });
    for command in ["verify-backup", "restore"] {
        let mut arguments: Vec<OsString> = vec![command.into(), fixture.path("backup").into()];
        if fixture.path("key").exists() {
            arguments.extend(["--key-file".into(), fixture.path("key").into()]);
        }
        cluster.succeed(arguments.into_iter().chain(choice.iter().map(OsString::from)));
    }
    launch_all(&cluster);
    let level = if release == "0.6.0" { Level::V0_6 } else { Level::OLDEST };
    assert_eq!(cluster.status().level, Some(level));
    assert_whole(&cluster, &fixture, recorded);
}

#[test]
fn an_encrypted_incremental_backup_of_20d960c_restores_whole() {
    assert_restores("20d960c", "backup", &[]);
}

#[test]
fn the_backup_of_20d960c_before_that_one_restores_whole() {
    assert_restores("20d960c", "backup-1", &["--number=1"]);
}

#[test]
fn a_backup_of_4faee0d_restores_whole() {
    assert_restores("4faee0d", "backup", &[]);
}

#[test]
fn a_backup_of_bd4fd95_restores_whole() {
    assert_restores("bd4fd95", "backup", &[]);
}

#[test]
fn an_encrypted_incremental_backup_of_0_2_restores_whole() {
    assert_restores("0.2.0", "backup", &[]);
    assert_restores("0.2.0", "backup-1", &["--number=1"]);
}

#[test]
fn an_encrypted_incremental_backup_of_0_3_restores_whole() {
    assert_restores("0.3.0", "backup", &["--number=2"]);
    assert_restores("0.3.0", "backup-1", &["--number=1"]);
}

#[test]
fn the_archive_of_0_3_leads_to_its_end_and_to_a_moment_on_the_way() {
    assert_restores("0.3.0", "clean", &[]);
    assert_restores("0.3.0", "midway", &["--to-time", &Fixture::midway("0.3.0")]);
}

#[test]
fn an_encrypted_incremental_backup_of_0_4_restores_whole() {
    assert_restores("0.4.0", "backup", &["--number=2"]);
    assert_restores("0.4.0", "backup-1", &["--number=1"]);
}

#[test]
fn the_archive_of_0_4_leads_to_its_end_and_to_a_moment_on_the_way() {
    assert_restores("0.4.0", "clean", &[]);
    assert_restores("0.4.0", "midway", &["--to-time", &Fixture::midway("0.4.0")]);
}

#[test]
fn an_encrypted_incremental_backup_of_0_4_1_restores_whole() {
    assert_restores("0.4.1", "backup", &["--number=2"]);
    assert_restores("0.4.1", "backup-1", &["--number=1"]);
}

#[test]
fn the_archive_of_0_4_1_leads_to_its_end_and_to_a_moment_on_the_way() {
    assert_restores("0.4.1", "clean", &[]);
    assert_restores("0.4.1", "midway", &["--to-time", &Fixture::midway("0.4.1")]);
}

#[test]
fn an_encrypted_incremental_backup_of_0_5_restores_whole() {
    assert_restores("0.5.0", "backup", &["--number=2"]);
    assert_restores("0.5.0", "backup-1", &["--number=1"]);
}

#[test]
fn the_archive_of_0_5_leads_to_its_end_and_to_a_moment_on_the_way() {
    assert_restores("0.5.0", "clean", &[]);
    assert_restores("0.5.0", "clean", &["--to-time=latest"]);
    assert_restores("0.5.0", "midway", &["--to-time", &Fixture::midway("0.5.0")]);
}

#[test]
fn an_encrypted_incremental_backup_of_0_6_restores_whole() {
    assert_restores("0.6.0", "backup", &["--number=2"]);
    assert_restores("0.6.0", "backup-1", &["--number=1"]);
}

#[test]
fn the_archive_of_0_6_leads_to_its_end_and_to_a_moment_on_the_way() {
    assert_restores("0.6.0", "clean", &[]);
    assert_restores("0.6.0", "midway", &["--to-time", &Fixture::midway("0.6.0")]);
}

#[test]
fn a_restore_says_so_if_its_cluster_has_to_be_finalized() {
    let (fixture, options) = (Fixture::unpack("bd4fd95", "backup"), Options::default);
    let [old, new] = [(); 2].map(|()| Testbed::new(PROGRAM, Options { instances: 1, ..options() }));
    let [first, second] = ["backup", "later"].map(|it| fixture.path(it).display().to_string());
    let said = old.succeed(["restore", &first]);
    assert!(said.contains("conclave upgrade finalize"), "{said}");
    launch_all(&old);
    old.succeed(["upgrade", "finalize"]);
    old.succeed(["backup", &second]);
    let said = new.succeed(["restore", &second]);
    assert!(said.contains("conclave up") && !said.contains("finalize"), "{said}");
}
