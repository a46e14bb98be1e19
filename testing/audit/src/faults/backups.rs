//! Backups that are taken under load, and restored once it has ended.

use std::collections::BTreeSet;
use std::ffi::OsStr;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::process::{Child, Stdio};
use std::sync::atomic::Ordering;
use std::time::{Duration, SystemTime};

use conclave_instance::Directory;
use conclave_instance::status::Status;
use conclave_testbed::{Options, Process, Running, Testbed};

use super::minorities::Site;
use super::{LINGER, instances, sleep_up_to};
use crate::clients::Crowd;
use crate::record::{Backup, CopyKind, Moment};
use crate::stage::{RELEASE_BOUND, Stage, list_files};
use crate::{Claim, MIB};

/// Bytes a second at which a backup lasts through a failure.
const SLOWLY: u64 = 4 * MIB;

/// An archiver writes at least once in so long.
const OUTAGE: Duration = Duration::from_secs(2);

const SLOW_LINK: Duration = Duration::from_millis(40);

/// The longest that any attempt at an instant holds commits.
const PAUSE_BOUND: Duration = Duration::from_millis(500);

/// For which a silent backup's runs are kept.
const SILENCE_BORNE: Duration = Duration::from_secs(15);

/// The files of a load are so large, and those of the clients' flushes are not.
const LARGE_RUN: u64 = 8 * MIB;

/// Where a backup is, and when its command ran.
pub struct Taken {
    pub(super) path: PathBuf,
    pub(super) choice: Choice,
    pub(super) span: Range<Moment>,
}

/// What is to be restored from there.
pub(super) enum Choice {
    Number(u64),
    Time(SystemTime),
    /// Nothing: this cluster is promoted instead.
    Standby(Box<Testbed>),
    /// Or this is opened.
    Site(Box<Site>),
}

fn next_path(stage: &Stage) -> PathBuf {
    stage.cluster.scratch_path(&format!("backup-{}", stage.backups.len()))
}

fn kill_soon(mut command: Child) {
    sleep_up_to(1000);
    drop((command.kill(), command.wait()));
}

pub fn back_up(stage: &mut Stage) {
    let (path, began) = (next_path(stage), stage.crowd.now());
    stage.plan(&[]);
    stage.cluster.back_up(&path);
    stage.repair();
    stage.backups.push(Taken { path, choice: Choice::Number(1), span: began..stage.crowd.now() });
}

fn large_runs(stage: &Stage) -> BTreeSet<String> {
    let mut runs = list_files(stage.cluster);
    runs.retain(|it| it.name.starts_with("db/runs/") && it.size >= LARGE_RUN);
    runs.iter().map(|it| it.name.clone()).collect()
}

/// Returns the table's runs. A compaction of the clients' rows may have added one or two of its own.
fn load_into_runs(stage: &Stage) -> BTreeSet<String> {
    let others = large_runs(stage);
    // Runs are compressed.
    let padding = Vec::from_iter((0..16).map(|part| format!("md5((g * 16 + {part})::text)")));
    // A load into an empty table would build it anew, in pages.
    stage.insist(
        "DROP TABLE IF EXISTS audit_kept; CREATE TABLE audit_kept (id int PRIMARY KEY, padding text); \
         INSERT INTO audit_kept SELECT -g, '' FROM generate_series(1, 5000) g",
    );
    stage.insist(&format!(
        "INSERT INTO audit_kept SELECT g, {} FROM generate_series(1, 80000) g",
        padding.join(" || ")
    ));
    &large_runs(stage) - &others
}

/// A table of the backup's instant is dropped, so its runs are kept for nothing else. The backup must
/// then find a later instant.
pub fn back_up_and_fall_silent(stage: &mut Stage) {
    let (cluster, path, runs) = (stage.cluster, next_path(stage), load_into_runs(stage));
    let began = stage.crowd.now();
    stage.plan(&[]);
    stage.bound_stalls(PAUSE_BOUND);
    let command = cluster.start_backup(&path, 16 * SLOWLY);
    stage.await_probe("backup: commits were released");
    cluster.silence_command(&command, || {
        let (silent_since, kept) = (stage.crowd.now(), &large_runs(stage) & &runs);
        stage.repair();
        stage.insist("DROP TABLE IF EXISTS audit_kept");
        let is_freed = || ((&large_runs(stage) & &kept).len() <= kept.len() / 4).then_some(());
        cluster.await_until("the table's runs are freed", is_freed);
        let waited = stage.crowd.now() - silent_since;
        let news = format!("a silent backup kept {} runs for {waited:.1?}", kept.len());
        stage.remarks.push(format!("After its instant, {news}."));
        if stage.crowd.load.is_strict && waited > SILENCE_BORNE + RELEASE_BOUND {
            stage.crowd.object(Claim::Prompt, news);
        } else if stage.crowd.load.is_strict && waited < SILENCE_BORNE - LINGER {
            stage.crowd.object(Claim::Exercised, news);
        }
    });
    let output = command.wait_with_output().expect("a child can be waited for");
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    stage.backups.push(Taken { path, choice: Choice::Number(1), span: began..stage.crowd.now() });
}

/// The hub is asked for the end of its log long after the others, and commits go on meanwhile.
pub fn back_up_over_slow_link(stage: &mut Stage, hub: u16) {
    let (cluster, path, asker) = (stage.cluster, next_path(stage), stage.any_but(&[hub]));
    let began = stage.crowd.now();
    stage.strike(&[], None);
    cluster.delay(Process::Instance(asker), Process::Instance(hub), SLOW_LINK);
    let through = format!("--instance={asker}");
    cluster.succeed([OsStr::new("backup"), path.as_os_str(), through.as_ref()]);
    stage.repair();
    cluster.heal();
    stage.backups.push(Taken { path, choice: Choice::Number(1), span: began..stage.crowd.now() });
}

pub fn back_up_through_failures(stage: &mut Stage, hub: u16, disk: u16) {
    let (cluster, path) = (stage.cluster, next_path(stage));
    kill_soon(cluster.start_backup(&path, SLOWLY));
    if cluster.verify_backup(&path).is_ok() {
        stage.crowd.object(Claim::Backup, "a backup that was interrupted passed for whole");
    }
    let (began, mut command) = (stage.crowd.now(), cluster.start_backup(&path, SLOWLY));
    sleep_up_to(1000);
    cluster.restart(Process::Disk(disk));
    if command.try_wait().is_ok_and(|status| status.is_some()) {
        stage.crowd.object(Claim::Exercised, "the backup had ended before the failures");
    }
    instances::kill(stage, &[hub]);
    let output = command.wait_with_output().expect("a child can be waited for");
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    stage.backups.push(Taken { path, choice: Choice::Number(1), span: began..stage.crowd.now() });
}

/// Each builds on the one before, once runs have been replaced and redo has been cut. The second is
/// removed, which must harm none of the others.
pub fn back_up_incrementally(stage: &mut Stage) {
    let (cluster, path) = (stage.cluster, next_path(stage));
    for number in 1..=4 {
        if number > 1 {
            stage.repeat();
            stage.await_probe("compaction: a run was deleted");
            stage.await_probe("pages: a checkpoint is writing a batch");
        }
        let began = stage.crowd.now();
        if number == 3 {
            kill_soon(cluster.start_backup(&path, SLOWLY / 4));
            instances::kill(stage, &[stage.hub()]);
        } else if number == 4 {
            let doomed = cluster.start_backup(&path, SLOWLY / 64);
            fail_the_store(&path, || ());
            kill_soon(doomed);
        }
        let output = cluster.run([OsStr::new("backup"), path.as_os_str()], &[]);
        if !output.status.success() {
            stage.crowd.object(Claim::Backup, String::from_utf8_lossy(&output.stderr));
        }
        if number != 3 {
            stage.repair();
        }
        if number != 2 {
            stage.backups.push(Taken {
                path: path.clone(),
                choice: Choice::Number(number),
                span: began..stage.crowd.now(),
            });
        }
    }
    cluster.succeed([OsStr::new("backups"), path.as_os_str(), "--remove=2".as_ref()]);
}

/// Waits until an archive or a standby has all that was committed before.
fn catch_up(stage: &Stage) {
    let now = SystemTime::now().into();
    let readers = |status: &Status| {
        let all = status.stream.clone().into_iter().flat_map(|it| it.readers);
        all.filter(|(name, _)| !name.starts_with("slot:")).map(|(_, reader)| reader)
    };
    let status = stage.cluster.await_status("the reader has caught up", |status| {
        readers(status).any(|it| it.has_base && it.through > now)
    });
    if let Some((_, why)) = readers(&status).find_map(|it| it.last_break) {
        stage.crowd.object(Claim::Backup, format!("the reader was broken, as {why}"));
    }
}

/// The store is gone for some seconds, as a file system that is not mounted. Every request to it fails `meanwhile`.
fn fail_the_store(path: &Path, meanwhile: impl FnOnce()) {
    let away = path.with_extension("away");
    sleep_up_to(1000);
    std::fs::rename(path, &away).expect("the store is there");
    meanwhile();
    std::thread::sleep(OUTAGE);
    std::fs::rename(away, path).expect("nothing has taken its place");
}

fn recover(stage: &mut Stage) {
    stage.await_whole();
    std::thread::sleep(LINGER);
    stage.repeat();
}

fn note_moment(stage: &mut Stage, path: &Path) {
    let (began, choice) = (stage.crowd.now(), Choice::Time(SystemTime::now()));
    stage.backups.push(Taken { path: path.into(), choice, span: began..stage.crowd.now() });
}

/// A moment is restored at which the hub's clock is wrong, and one after all clocks have been, either way.
pub fn archive_through_wrong_clocks(stage: &mut Stage) {
    let (cluster, path) = (stage.cluster, next_path(stage));
    let set = |processes: &[Process], seconds| {
        processes.iter().for_each(|&process| cluster.set_wall_clock(process, seconds));
        // A process looks at its clock's setting once a second.
        std::thread::sleep(std::time::Duration::from_secs(2));
        sleep_up_to(1000);
    };
    let all = [cluster.instances(), cluster.disks()].concat();
    set(&all, 0);
    let archiver = Running::start(cluster.command([OsStr::new("archive"), path.as_os_str()]));
    catch_up(stage);
    set(&[Process::Instance(stage.hub())], 86_400);
    note_moment(stage, &path);
    catch_up(stage);
    set(&all, 50);
    fail_the_store(&path, || set(&all, -3600));
    set(&all, 0);
    catch_up(stage);
    note_moment(stage, &path);
    catch_up(stage);
    drop(archiver);
    cluster.succeed([OsStr::new("archive"), path.as_os_str(), "--forget".as_ref()]);
}

/// A moment just before the hub's death is restored, and one after all the failures.
pub fn archive_through_failures(stage: &mut Stage) {
    let (cluster, path) = (stage.cluster, next_path(stage));
    let start = || Running::start(cluster.command([OsStr::new("archive"), path.as_os_str()]));
    let first = start();
    catch_up(stage);
    note_moment(stage, &path);
    instances::kill_with_redo_unwritten(stage, stage.hub());
    recover(stage);
    drop(first);
    instances::kill(stage, &[stage.control()]);
    let second = start();
    recover(stage);
    instances::kill_everything(stage, 1);
    stage.await_whole();
    std::thread::sleep(LINGER);
    fail_the_store(&path, || note_moment(stage, &path));
    catch_up(stage);
    drop(second);
    cluster.succeed([OsStr::new("archive"), path.as_os_str(), "--forget".as_ref()]);
}

/// The standby is then left behind, and is promoted after the last fault.
pub fn follow_through_failures(stage: &mut Stage) {
    let cluster = stage.cluster;
    let standby = cluster.create_standby(Options { instances: 2, disks: 4, ..Options::default() });
    let first = standby.start_standby_command("follow", cluster);
    if !stage.bring_on_flushes_side_by_side() {
        stage.crowd.object(Claim::Exercised, "no standby followed flushes side by side");
    }
    catch_up(stage);
    standby.restart(Process::Instance(1));
    instances::kill_with_redo_unwritten(stage, stage.hub());
    recover(stage);
    drop(first);
    instances::kill(stage, &[stage.control()]);
    let second = standby.start_standby_command("follow", cluster);
    recover(stage);
    standby.restart_everything();
    instances::kill_everything(stage, 1);
    leave_behind(stage, standby, second);
}

/// The clients stay where they are, so they read a standby meanwhile. The other cluster must have all that they were told.
pub fn switch_over_and_back(stage: &mut Stage, hub: u16) {
    let cluster = stage.cluster;
    let standby = cluster.create_standby(Options { instances: 2, disks: 4, ..Options::default() });
    let relay = standby.start_standby_command("follow", cluster);
    catch_up(stage);
    stage.strike(&Vec::from_iter(stage.instances()), None);
    stage.excuse_error("25006");
    stage.crowd.role_changes.fetch_add(1, Ordering::SeqCst);
    let interrupted = standby.start_standby_command("switchover", cluster);
    sleep_up_to(1000);
    cluster.restart(Process::Instance(hub));
    drop(interrupted);
    for (old, new) in [(cluster, &standby), (&standby, cluster)] {
        new.await_until("the switchover is finished", || {
            new.standby_command("switchover", old).ok()
        });
        old.await_status("the old primary follows", |it| {
            it.all_serve() && it.standby_through.is_some()
        });
        if std::ptr::eq(new, cluster) {
            stage.crowd.role_changes.fetch_add(1, Ordering::SeqCst);
        }
        std::thread::sleep(LINGER);
    }
    stage.repair();
    leave_behind(stage, standby, relay);
}

fn leave_behind(stage: &mut Stage, standby: Testbed, relay: Running) {
    let cluster = stage.cluster;
    stage.await_whole();
    if let Err(said) = standby.standby_command("compare", cluster) {
        stage.crowd.object(Claim::Backup, said);
    }
    let began = stage.crowd.now();
    catch_up(stage);
    standby.kill_all(&[standby.instances(), standby.disks()].concat());
    drop(relay);
    cluster.succeed(["standby", "forget", &standby.config().id.to_string()]);
    let (path, span) = (standby.directory().to_owned(), began..stage.crowd.now());
    stage.backups.push(Taken { path, choice: Choice::Standby(standby.into()), span });
}

impl Taken {
    /// Restores into a cluster of another shape, at the second attempt, and reads all of it.
    pub fn restore(&self, program: &Path, maker: &Crowd) -> Backup {
        let choice = match self.choice {
            Choice::Standby(ref standby) => {
                standby.restart_everything();
                standby.succeed(["standby", "promote", "--accept-loss"]);
                return Backup { kind: CopyKind::Standby, ..self.read(standby, maker) };
            }
            Choice::Site(ref site) => {
                return Backup { kind: CopyKind::Fork, ..self.read(site.open(), maker) };
            }
            Choice::Number(number) => format!("--number={number}"),
            Choice::Time(time) => format!("--to-time={}", humantime::format_rfc3339_micros(time)),
        };
        let cluster =
            Testbed::new(program, Options { instances: 2, disks: 4, ..Options::default() });
        let arguments = |command| [OsStr::new(command), self.path.as_os_str(), choice.as_ref()];
        cluster.succeed(arguments("verify-backup"));
        cluster.disks().into_iter().for_each(|disk| cluster.launch(disk));
        let mut command = cluster.command(arguments("restore"));
        command.stdout(Stdio::null()).stderr(Stdio::null());
        kill_soon(command.spawn().expect("the program can be run"));
        if cluster.status().formatted != Some(true) {
            cluster.succeed(arguments("restore"));
        }
        cluster.restart_everything();
        self.read(&cluster, maker)
    }

    fn read(&self, cluster: &Testbed, maker: &Crowd) -> Backup {
        cluster.succeed(["check"]);
        let (mut target, _) =
            crate::reach(&Directory::new(cluster.directory())).expect("a directory");
        let mut running = cluster.instances().into_iter().map(|it| cluster.pid(it).is_some());
        target.hosts.retain(|_| running.next() == Some(true));
        let record = maker.read_copy(target).expect("a target");
        assert!(record.findings.is_empty(), "in the restored database:\n{}", record.findings);
        let Range { start: began, end: ended } = self.span;
        Backup {
            began,
            ended,
            kind: CopyKind::Instant,
            restored: record.remains.expect("it was read"),
        }
    }
}
