//! The storage manager's promises, with real processes.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::process::{Command, Output};
use std::thread;

use conclave_disk::RESERVED_BYTES;
use conclave_instance::status::DiskState;
use conclave_runtime::Bug;
use conclave_storage::{Location, Settings};
use conclave_testbed::{Options, Process, Testbed};
use conclave_types::BLOCK_SIZE;
use serde::Deserialize;

const PROGRAM: &str = env!("CARGO_BIN_EXE_conclave");
const MIB: u64 = 1 << 20;

fn fs(cluster: &Testbed, line: &str, input: &[u8]) -> Output {
    cluster.run(["fs"].into_iter().chain(line.split(' ')), input)
}

#[track_caller]
fn done(cluster: &Testbed, line: &str, input: &[u8]) -> Vec<u8> {
    let output = fs(cluster, line, input);
    assert!(output.status.success(), "{line}: {}", String::from_utf8_lossy(&output.stderr));
    output.stdout
}

#[derive(Deserialize)]
struct Listed {
    name: String,
    size: u64,
    extents: Vec<Vec<Location>>,
}

/// Every file. No extent may be listed twice.
fn list(cluster: &Testbed) -> Vec<Listed> {
    let files: Vec<Listed> = serde_json::from_slice(&done(cluster, "ls --json", &[])).unwrap();
    let mut seen = BTreeSet::new();
    let mut copies = files.iter().flat_map(|file| &file.extents).flatten();
    assert!(copies.all(|copy| seen.insert(*copy)), "an extent has two owners");
    files
}

fn find(cluster: &Testbed, name: &str) -> Option<Listed> {
    list(cluster).into_iter().find(|file| file.name == name)
}

fn contents(cluster: &Testbed, name: &str) -> Option<Vec<u8>> {
    let size = find(cluster, name)?.size;
    Some(done(cluster, &format!("read {name} 0 {size}"), &[]))
}

/// What each copy of the block at `offset` of `file` holds, read behind the cluster's back.
fn copies_of(cluster: &Testbed, file: &Listed, offset: u64) -> Vec<[u8; BLOCK_SIZE]> {
    let extent_size = Settings::default().extent_size;
    let read = |copy: &Location| {
        let position = RESERVED_BYTES + u64::from(copy.extent) * extent_size + offset % extent_size;
        let mut block = [0; BLOCK_SIZE];
        let device = File::open(cluster.disk_path(copy.disk.0)).unwrap();
        device.read_exact_at(&mut block, position).unwrap();
        block
    };
    file.extents[(offset / extent_size) as usize].iter().map(read).collect()
}

fn await_online(cluster: &Testbed) {
    cluster.await_status("every disk is online", |status| {
        status.disks.iter().all(|disk| disk.state == DiskState::Online)
    });
}

mod quarantine {
    use conclave_audit::scenarios::quarantine;

    use super::*;

    #[test]
    fn no_write_lands_in_another_file() {
        assert_eq!(stray_writes(Vec::new()), 0);
    }

    #[test]
    fn without_the_quarantine_some_do() {
        assert!(stray_writes(vec![Bug("NoQuarantine")]) > 0);
    }

    /// The customer's second scenario, on six disks and with no payments.
    fn stray_writes(bugs: Vec<Bug>) -> usize {
        let options = quarantine::cluster(Options { bugs, ..Options::default() });
        quarantine::stray_writes(&Testbed::start(PROGRAM, options)).1
    }
}

mod takeover {
    use super::*;

    const GROWING: &[&str] = &["asked", "zeroed", "logged", "done"];
    const SHRINKING: &[&str] = &["asked", "logged", "members told", "ready to release", "done"];
    const TAKING_OVER: &[&str] = &["log read", "took over"];
    const SIZE: usize = 5_000_000;

    #[test]
    fn a_creation_happens_once() {
        at_every_step(GROWING, "create file 5000000", None, Some(vec![0; SIZE]));
    }

    #[test]
    fn an_extension_happens_once() {
        let extended = [vec![1; SIZE], vec![0; SIZE]].concat();
        at_every_step(GROWING, "extend file 10000000", Some(vec![1; SIZE]), Some(extended));
    }

    #[test]
    fn a_truncation_happens_once() {
        at_every_step(SHRINKING, "truncate file 1000", Some(vec![1; SIZE]), Some(vec![1; 1000]));
    }

    #[test]
    fn a_deletion_happens_once() {
        at_every_step(SHRINKING, "rm file", Some(vec![1; SIZE]), None);
    }

    /// Kills the control node at each step of `command`, and then its successor at some step of the
    /// takeover. A third instance asked, and must be told that it worked.
    fn at_every_step(
        steps: &[&str],
        command: &str,
        before: Option<Vec<u8>>,
        after: Option<Vec<u8>>,
    ) {
        let cluster =
            &Testbed::start(PROGRAM, Options { disks: 4, traps: true, ..Options::default() });
        let overhead = unlisted_bytes(cluster);
        for (step, second_step) in steps.iter().zip(TAKING_OVER.iter().cycle()) {
            if let Some(before) = &before {
                done(cluster, &format!("create file {SIZE}"), &[]);
                done(cluster, "write file 0", before);
            }
            let control = cluster.await_all_serving().control.unwrap().0;
            let [successor, asker] = Vec::from_iter((1..=3).filter(|id| *id != control))[..] else {
                unreachable!()
            };
            let victims = [(control, step), (successor, second_step)];
            let kills = victims.map(|(id, step)| {
                cluster.kill_at(Process::Instance(id), &format!("storage: step {step}"))
            });
            thread::scope(|scope| {
                scope.spawn(|| done(cluster, &format!("{command} --instance {asker}"), &[]));
                kills.into_iter().for_each(|kill| kill());
            });
            victims.iter().for_each(|(id, _)| cluster.launch(Process::Instance(*id)));
            cluster.await_all_serving();

            assert!(contents(cluster, "file") == after, "killed when it had {step}");
            assert_eq!(unlisted_bytes(cluster), overhead, "extents leaked when it had {step}");
            cluster.succeed(["check"]);
            fs(cluster, "rm file", &[]);
        }
    }

    /// The space that is taken, but by no file: the metadata's own, unless some has leaked.
    fn unlisted_bytes(cluster: &Testbed) -> u64 {
        let copies = || list(cluster).iter().flat_map(|file| &file.extents).flatten().count();
        // The database's file grows in the background, and must not do so between the two answers.
        cluster.await_until("the usage is known", || {
            let listed = copies();
            let used: Option<u64> = cluster.status().disks.iter().map(|disk| disk.used_bytes).sum();
            let extent_size = Settings::default().extent_size;
            used.filter(|_| copies() == listed).map(|used| used - listed as u64 * extent_size)
        })
    }
}

#[test]
fn all_readers_agree_after_a_writer_is_killed_between_its_mirror_writes() {
    let cluster = &Testbed::start(PROGRAM, Options { traps: true, ..Options::default() });
    done(cluster, "create file 4096", &[]);
    done(cluster, "write file 0", &[1; BLOCK_SIZE]);
    let file = find(cluster, "file").unwrap();
    let kill = cluster.kill_at(Process::Instance(3), "storage: step one copy written");
    let read = |instance| done(cluster, &format!("read file 0 4096 --instance {instance}"), &[]);
    let seen = thread::scope(|scope| {
        let write = scope.spawn(|| fs(cluster, "write file 0 --instance 3", &[2; BLOCK_SIZE]));
        cluster.await_until("the copies differ", || {
            (copies_of(cluster, &file, 0) == [[1; BLOCK_SIZE], [2; BLOCK_SIZE]]).then_some(())
        });
        let seen = read(1);
        kill();
        assert_eq!(write.join().unwrap().status.code(), Some(3), "the outcome is unknown");
        seen
    });
    cluster.await_until("the copies are equal", || {
        assert!(read(1) == seen && read(2) == seen);
        copies_of(cluster, &file, 0).iter().all(|copy| *copy == *seen).then_some(())
    });
    cluster.kill(Process::Disk(file.extents[0][0].disk.0));
    assert!(read(2) == seen);
}

#[test]
fn a_disk_that_returns_current_old_or_blank_is_resynced() {
    let cluster =
        &Testbed::start(PROGRAM, Options { instances: 2, disks: 4, ..Options::default() });
    let (disk, path) = (Process::Disk(4), cluster.disk_path(4));
    let image = path.with_extension("old");
    done(cluster, "create file 24MiB", &[]);
    let file = find(cluster, "file").unwrap();
    let cases = ["current", "old", "blank"].map(|returns| [(returns, false), (returns, true)]);
    for ((returns, all_down), value) in cases.into_iter().flatten().zip(1..) {
        let data = vec![value; 24 * MIB as usize];
        let copied = Command::new("cp").arg("--sparse=always").args([&path, &image]).status();
        assert!(copied.unwrap().success());
        let down =
            if all_down { [cluster.instances(), cluster.disks()].concat() } else { vec![disk] };
        if returns == "current" && !all_down {
            cluster.kill(disk);
            done(cluster, "write file 0", &data);
        } else {
            done(cluster, "write file 0", &data);
            cluster.kill_all(&down);
        }
        match returns {
            "old" => fs::rename(&image, &path).unwrap(),
            "blank" => fs::remove_file(&path).unwrap(),
            _ => {}
        }
        down.iter().rev().for_each(|process| cluster.launch(*process));

        cluster.await_all_serving();
        assert!(contents(cluster, "file").unwrap() == data, "{returns}, all down: {all_down}");
        await_online(cluster);
        cluster.succeed(["check"]);
        for offset in (0..file.size).step_by(MIB as usize) {
            assert!(copies_of(cluster, &file, offset) == [[value; BLOCK_SIZE]; 2]);
        }
    }
}

#[test]
#[expect(clippy::disallowed_methods, reason = "the test runs outside any runtime")]
fn a_disk_file_that_is_replaced_under_its_server_is_never_read() {
    let cluster = Testbed::start(PROGRAM, Options { instances: 2, ..Options::default() });
    done(&cluster, "create file 4096", &[]);
    let disk = find(&cluster, "file").unwrap().extents[0][0].disk.0;
    let (server, path) = (Process::Disk(disk), cluster.disk_path(disk));
    let shell = |script: &str| {
        cluster.pause(server);
        let mut command = Command::new("sh");
        command.args(["-c", script]).env("DISK", &path).env("OLD", path.with_extension("old"));
        assert!(command.status().unwrap().success());
        cluster.resume(server);
    };
    let swaps = [
        "cp $OLD $DISK",
        "dd if=$OLD of=$DISK bs=1M conv=notrunc,sparse status=none",
        "truncate -s 0 $DISK && truncate -r $OLD $DISK",
        "mv $OLD $DISK",
    ];
    for (round, swap) in (1..).zip(swaps) {
        shell("cp --sparse=always $DISK $OLD");
        done(&cluster, "write file 0", &[round; BLOCK_SIZE]);
        thread::sleep(std::time::Duration::from_millis(200));
        shell(swap);
        assert_eq!(done(&cluster, "read file 0 4096", &[]), [round; BLOCK_SIZE], "{swap}");
        assert!(!cluster.await_exit(server).success(), "{swap}");
        cluster.await_status("the disk is offline", |status| {
            status.disks[usize::from(disk - 1)].state == DiskState::Offline
        });
        cluster.launch(server);
        await_online(&cluster);
        cluster.succeed(["check"]);
    }
}
