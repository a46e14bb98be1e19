//! The storage manager's promises, with real processes.

#![expect(clippy::disallowed_methods, reason = "this drives real processes in real time")]

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::process::{Command, Output};
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::Duration;

use bytes::Bytes;
use conclave_disk::RESERVED_BYTES;
use conclave_instance::admin::Session;
use conclave_instance::status::DiskState;
use conclave_runtime::{Bug, Runtime};
use conclave_storage::{Location, Settings};
use conclave_testbed::{Options, Process, Testbed};
use conclave_types::{BLOCK_SIZE, NodeId};
use serde::Deserialize;

const PROGRAM: &str = env!("CARGO_BIN_EXE_conclave");
const BLOCK: u64 = BLOCK_SIZE as u64;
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
    use super::*;

    const LARGE: u64 = 200_000_000_000 / BLOCK * BLOCK;
    const SMALL: u64 = 1 << 30;

    #[test]
    fn no_write_lands_in_another_file() {
        assert_eq!(stray_writes(Vec::new()), 0);
    }

    #[test]
    fn without_the_quarantine_some_do() {
        assert!(stray_writes(vec![Bug::NoQuarantine]) > 0);
    }

    /// Instance 1 extends and truncates a 200 GB file while the other seven write to it.
    fn stray_writes(bugs: Vec<Bug>) -> usize {
        let options = Options {
            instances: 8,
            disk_size: 80 << 30,
            cuttable: true,
            bugs,
            ..Options::default()
        };
        let cluster = &Testbed::start(PROGRAM, options);
        done(cluster, &format!("create large {SMALL}"), &[]);
        let (offsets, stop) = (&Mutex::new(Vec::new()), &AtomicBool::new(false));
        thread::scope(|scope| {
            let _stop = StopOnDrop(stop);
            scope.spawn(|| {
                let writers = async |runtime: Runtime| {
                    let instances = (2..=8).flat_map(|instance| [instance; 4]);
                    let write = |id| keep_writing(&runtime, cluster, id, offsets, stop);
                    futures::future::join_all(instances.map(write)).await;
                };
                Runtime::run(1, writers).unwrap();
            });
            (0..3).map(|round| one_round(cluster, round, offsets)).sum()
        })
    }

    fn one_round(cluster: &Testbed, round: u16, offsets: &Mutex<Vec<u64>>) -> usize {
        cluster.await_all_serving();
        await_online(cluster);
        done(cluster, &format!("extend large {LARGE} --instance 1"), &[]);
        let large = find(cluster, "large").unwrap();
        offsets.lock().unwrap().clear();
        cluster.await_until("the writers write", || {
            (offsets.lock().unwrap().len() > 100).then_some(())
        });

        // Every pair of mirrors has one of these disks, and none of them votes.
        let delayed = [2, 3, 4].map(Process::Instance);
        cluster.partition(&delayed, &[4, 5, 6].map(Process::Disk));
        let paused = [5, 6].map(Process::Instance);
        paused.iter().for_each(|instance| cluster.pause(*instance));
        thread::scope(|scope| {
            scope.spawn(|| {
                thread::sleep(Duration::from_millis(200));
                done(cluster, &format!("truncate large {SMALL} --instance 1"), &[]);
                done(cluster, &format!("create other {} --instance 1", LARGE - SMALL), &[]);
            });
            thread::sleep(Duration::from_millis(1500));
            cluster.heal();
            cluster.resume(paused[0]);
            // In the last round the other one stays away until it has been evicted.
            if round == 2 {
                cluster.await_status("it is evicted", |status| !status.instances[5].member);
            }
            cluster.resume(paused[1]);
        });
        thread::sleep(Duration::from_millis(500));

        let other = find(cluster, "other").unwrap();
        let reused: BTreeSet<&Location> = other.extents.iter().flatten().collect();
        let extent_size = Settings::default().extent_size;
        let mut offsets = offsets.lock().unwrap().clone();
        offsets.retain(|offset| {
            large.extents[(offset / extent_size) as usize].iter().all(|copy| reused.contains(copy))
        });
        assert!(offsets.len() > 50, "the other file reused too few of the places written to");
        let is_stray = |offset: &&u64| copies_of(cluster, &large, **offset) != [[0; BLOCK_SIZE]; 2];
        let strays = offsets.iter().filter(is_stray).count();
        done(cluster, "rm other --instance 1", &[]);
        strays
    }

    /// Writes at random through one handle for as long as it lasts, noting where beforehand.
    async fn keep_writing(
        runtime: &Runtime,
        cluster: &Testbed,
        instance: u16,
        offsets: &Mutex<Vec<u64>>,
        stop: &AtomicBool,
    ) {
        let mut session = None;
        while !stop.load(Ordering::Relaxed) {
            runtime.sleep(Duration::from_millis(20)).await;
            let Some(open) = &mut session else {
                session = open_large(runtime, cluster, instance).await;
                continue;
            };
            let offset = runtime.random_in(0..LARGE / BLOCK) * BLOCK;
            offsets.lock().unwrap().push(offset);
            let written = open.write(offset, Bytes::from_static(&[0xbd; BLOCK_SIZE])).await;
            if let Err(conclave_instance::admin::Error::Unknown(_)) = written {
                session = None;
            }
        }
    }

    async fn open_large(runtime: &Runtime, cluster: &Testbed, instance: u16) -> Option<Session> {
        let session = Session::attach(runtime, cluster.deployment(), Some(NodeId(instance)));
        let mut session = session.await.ok()?;
        session.open("large".to_owned()).await.ok()?;
        Some(session)
    }

    struct StopOnDrop<'a>(&'a AtomicBool);

    impl Drop for StopOnDrop<'_> {
        fn drop(&mut self) {
            self.0.store(true, Ordering::Relaxed);
        }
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
        let used: u64 = cluster.await_until("the usage is known", || {
            cluster.status().disks.iter().map(|disk| disk.used_bytes).sum()
        });
        let copies: usize = list(cluster).iter().flat_map(|file| &file.extents).map(Vec::len).sum();
        used - copies as u64 * Settings::default().extent_size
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
