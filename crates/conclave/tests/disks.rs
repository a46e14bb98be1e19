//! Adding, replacing and removing disks on real processes.

use std::fs;
use std::process::Stdio;

use conclave_instance::status::{DiskState, Status};
use conclave_testbed::{Options, Process, Testbed};

const PROGRAM: &str = env!("CARGO_BIN_EXE_conclave");
const LEDGER: [&str; 7] =
    ["bench", "--accounts", "20000", "--connections", "12", "--quiet", "--steps"];

fn small() -> Options {
    Options { disks: 4, disk_size: 512 << 20, redo: 16 << 20, ..Options::default() }
}

fn ids(status: &Status) -> Vec<u16> {
    assert!(status.disks.iter().all(|disk| disk.state == DiskState::Online));
    status.disks.iter().map(|disk| disk.id.0).collect()
}

#[track_caller]
fn assert_refused(cluster: &Testbed, arguments: &str, advice: &str) {
    let before = cluster.config();
    let output = cluster.run(arguments.split(' '), &[]);
    let stderr = String::from_utf8_lossy(&output.stderr);
    assert!(output.status.code() == Some(1) && stderr.contains(advice), "{stderr}");
    assert_eq!(cluster.config(), before);
}

#[test]
fn the_books_verify_after_disks_come_and_go_under_load_while_processes_die() {
    // The instances of such a testbed never get the new cluster.toml.
    let cluster = Testbed::start(PROGRAM, Options { cuttable: true, ..small() });
    cluster.succeed([&LEDGER[..], &["load"]].concat());
    let run = ["run,verify", "--rate", "300", "--duration", "15s", "--warmup", "0s"];
    let bench =
        cluster.command([&LEDGER[..], &run].concat()).stdout(Stdio::piped()).spawn().unwrap();
    let has_moved =
        |status: &Status| status.rebalancing.as_ref().is_some_and(|it| it.moved_bytes > 0);

    let interrupted = cluster.replace_disk(1, 5, &["--rate", "1MiB"]);
    let control = cluster.await_status("data moves", has_moved).control.unwrap();
    drop(interrupted);
    cluster.restart(Process::Instance(control.0));
    cluster.restart(Process::Disk(5));
    cluster.await_all_serving();
    cluster.replace_disk(1, 5, &["--rate", "64MiB"]).finish();

    cluster.add_disk(6, &[]).finish();
    cluster.kill(Process::Disk(2));
    cluster.remove_disk(2, &[]).finish();
    let output = bench.wait_with_output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stdout));

    cluster.restart_everything();
    let status = cluster.await_status("every disk is online", |status| {
        status.disks.iter().all(|disk| disk.state == DiskState::Online)
    });
    assert_eq!((ids(&status), cluster.vote_disks().len()), (vec![3, 4, 5, 6], 3));
    assert!(!status.disks_have_changed);
    cluster.succeed([&LEDGER[..], &["verify"]].concat());
    cluster.succeed(["check"]);
}

#[test]
fn on_one_machine_the_commands_start_and_stop_the_servers_and_refuse_mistakes() {
    let cluster = Testbed::new(PROGRAM, small());
    let _down = scopeguard::guard((), |()| drop(cluster.run(["down"], &[])));
    let path = cluster.directory().join("cluster.toml");
    let first = fs::read_to_string(&path).unwrap() + "# The last word.\n";
    fs::write(&path, &first).unwrap();
    cluster.succeed(["up", "--detach"]);

    cluster.succeed(["fs", "create", "big", "800MiB"]);
    assert_refused(&cluster, "disks remove 1", "first add a disk");
    assert_refused(&cluster, "disks replace 1 --with 5 --size 64MiB", "no room");
    assert_refused(&cluster, "disks replace 1 --with 5 --path /dev/null/5", "disk 5 ended");
    assert_refused(&cluster, "disks remove 9", "there is no disk 9");
    cluster.succeed(["fs", "rm", "big"]);

    cluster.succeed(["disks", "replace", "1", "--with", "5"]);
    cluster.succeed(["disks", "remove", "2"]);
    cluster.succeed(["disks", "remove", "2"]);
    assert_refused(&cluster, "disks remove 3", "at least 3 disks");
    assert_refused(&cluster, "disks add 1", "never used again");
    assert!(fs::read_to_string(&path).unwrap().contains("# The last word."));
    let status = cluster.status();
    assert!(ids(&status) == [3, 4, 5] && status.disks.iter().all(|it| it.vote && it.pid.is_some()));

    // A host that was never told sees the disks as they are, and can catch up.
    let current = cluster.config();
    fs::write(&path, &first).unwrap();
    assert!(cluster.succeed(["status"]).contains("conclave disks sync"));
    assert_eq!(ids(&cluster.status()), [3, 4, 5]);
    cluster.succeed(["disks", "sync"]);
    assert_eq!(cluster.disks().len(), current.disks.len());

    assert!(cluster.succeed(["down"]).contains("3 disk servers"));
    cluster.succeed(["up", "--detach"]);
    cluster.succeed(["check"]);
}

#[test]
fn instances_find_the_cluster_after_every_disk_of_their_configuration_was_replaced() {
    // The instances of such a testbed never get the new cluster.toml.
    let options = Options {
        instances: 1,
        disks: 3,
        cuttable: true,
        disk_size: 128 << 20,
        redo: 4 << 20,
        ..small()
    };
    let cluster = Testbed::start(PROGRAM, options);
    let (first, path) = (cluster.config(), cluster.directory().join("cluster.toml"));
    for old in 1..=3 {
        cluster.replace_disk(old, old + 3, &["--rate", "1GiB"]).finish();
    }
    cluster.restart_everything();
    cluster.await_all_serving();

    // A host that has known none of the new disks is told what may be wrong.
    cluster.kill_all(&cluster.disks());
    cluster.restart(Process::Instance(1));
    fs::write(path, first.to_toml()).unwrap();
    cluster.await_until("status gives the advice", || {
        let output = cluster.run(["status"], &[]);
        String::from_utf8_lossy(&output.stdout).contains("cluster.toml is too old").then_some(())
    });
}
