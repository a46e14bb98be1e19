//! Faults that overlap. A *storm* is a series of blows and repairs, each of which comes before the
//! cluster has recovered from the last. No wait is bounded in one, but nothing may be lost, no answer
//! may be wrong, and all must serve again once it is over.
//!
//! Only one failure group forgets anything, and only if all other disks were current when it died. Beyond
//! that the last copy of some data could go, which no promise covers.

use std::collections::BTreeMap;
use std::ffi::OsStr;
use std::thread::sleep;
use std::time::Duration;

use conclave_instance::status::DiskState;
use conclave_testbed::{Drain, NetworkPath, Process, Reshaping};

use super::backups::{Choice, Taken};
use super::disks::{Return, swap, take_image};
use super::{damage, reshaping, sleep_up_to};
use crate::draws::{chance, random_range};
use crate::record::DAMAGED;
use crate::stage::{Stage, any};
use crate::{Claim, MIB};

/// The longest gaps after a blow: within an epoch's change, a recovery, and a silence that is borne.
const GAPS_MILLISECONDS: &[u64] = &[30, 300, 300, 1200, 3000];

/// With the repairs, a storm must end before a paused instance's clients give up.
const LENGTH_MAX: Duration = Duration::from_secs(12);

const PATHS: &[NetworkPath] =
    &[NetworkPath::DiskControl, NetworkPath::DiskData, NetworkPath::Mesh, NetworkPath::Heartbeat];

#[derive(Clone, Copy, Debug)]
enum Blow {
    Kill,
    KillAll,
    Pause,
    Drain,
    Isolate,
    Split,
    CutOneWay,
    DelayPath,
    KillDisk,
    KillAllDisks,
    PauseDisk,
    CutFromDisk,
    KillEverything,
    LoseDisk,
    Repair,
    Heal,
}

const OF_INSTANCES: &[Blow] = &[Blow::Kill, Blow::Kill, Blow::Pause, Blow::Isolate, Blow::Drain];
const OF_DISKS: &[Blow] = &[Blow::KillDisk, Blow::PauseDisk, Blow::CutFromDisk];
const RARE: &[Blow] = &[
    Blow::KillAll,
    Blow::KillAllDisks,
    Blow::KillEverything,
    Blow::Split,
    Blow::CutOneWay,
    Blow::DelayPath,
];
const REPAIRS: &[Blow] = &[Blow::Repair, Blow::Repair, Blow::Repair, Blow::Heal];

enum Harm<'a> {
    Dead,
    Paused,
    Draining(Drain<'a>),
}

struct Storm<'a, 's> {
    stage: &'s mut Stage<'a>,
    harmed: BTreeMap<Process, Harm<'a>>,
    /// The instances that had a role at the start.
    favourites: Vec<u16>,
    /// The disks that are yet to be lost, and what they will return with.
    doomed: Option<(Vec<u16>, Return)>,
}

/// Any faults, in any order.
pub fn anywhere(stage: &mut Stage) {
    let mut storm = Storm::gather(stage, chance(0.5));
    storm.begin();
    storm.rage(random_range(2..12));
}

/// The hub fails, and a disk while it is evicted or recovered.
pub fn in_recovery(stage: &mut Stage, hub: u16) {
    let mut storm = Storm::gather(stage, chance(0.7));
    storm.begin();
    storm.kill(&[Process::Instance(hub)]);
    sleep_up_to(any(&[10, 150, 600]));
    storm.deal(if storm.doomed.is_some() { Blow::LoseDisk } else { any(OF_DISKS) });
    storm.rage(random_range(0..5));
}

pub fn in_drain(stage: &mut Stage, leaver: u16) {
    let mut storm = Storm::gather(stage, chance(0.3));
    storm.begin();
    storm.drain(leaver);
    storm.rage(random_range(1..6));
}

/// The backups of a round are one series. Its command may be killed too, and is then run again.
pub fn in_backup(stage: &mut Stage) {
    let (cluster, began) = (stage.cluster, stage.crowd.now());
    let path = cluster.scratch_path("backup-series");
    let number = 1 + stage.backups.iter().filter(|it| it.path == path).count() as u64;
    let mut storm = Storm::gather(stage, chance(0.4));
    storm.begin();
    let mut command = cluster.start_backup(&path, any(&[2, 8, 32]) * MIB);
    // A cluster that is down at the start refuses the command.
    sleep(Duration::from_millis(random_range(500..1500)));
    storm.rage(random_range(1..8));
    let is_killed = chance(0.3) && command.kill().is_ok();
    let output = command.wait_with_output().expect("a child can be waited for");
    if !output.status.success() {
        if !is_killed {
            stage.crowd.object(Claim::Backup, String::from_utf8_lossy(&output.stderr));
        }
        stage.await_whole();
        cluster.back_up(&path);
    }
    cluster.succeed([OsStr::new("verify-backup"), path.as_os_str()]);
    stage.backups.push(Taken {
        path,
        choice: Choice::Number(number),
        span: began..stage.crowd.now(),
    });
}

/// A disk is added, replaced or removed, and the command is interrupted at the start.
pub fn in_move(stage: &mut Stage) {
    let (cluster, old) = (stage.cluster, stage.any_disk(chance(0.7)));
    let is_removal = cluster.disks().len() > reshaping::DISKS_MIN;
    let new = (!is_removal).then(|| stage.new_disk());
    let old = (is_removal || chance(0.6)).then_some(old);
    let command = |rate: &str| -> Reshaping<'_> {
        match (old, new) {
            (Some(old), Some(new)) => cluster.replace_disk(old, new, &["--rate", rate]),
            (Some(old), None) => cluster.remove_disk(old, &["--rate", rate]),
            (None, new) => cluster.add_disk(new.expect("it is no removal"), &["--rate", rate]),
        }
    };
    let mut storm = Storm::gather(stage, chance(0.4));
    storm.begin();
    storm.note(format_args!("disk {old:?} goes, and {new:?} comes"));
    let first = command(any(&["8MiB", "32MiB"]));
    storm.stage.await_probe("storage: step move switched");
    drop(first);
    storm.rage(random_range(1..8));
    // An order that is repeated gives up a leaving disk that is away.
    cluster.await_status("every disk is back, or out", |status| {
        let is_out = |id| Some(id) == old && status.rebalancing.is_none();
        status.serving == Some(true)
            && status.disks.iter().all(|it| it.state == DiskState::Online || is_out(it.id.0))
    });
    cluster.await_all_serving();
    command("64MiB").finish();
    stage.await_whole();
    stage.check();
}

/// One disk has rotted, and a scrub is under way. While a mirror is away, the rot is an error.
pub fn in_scrub(stage: &mut Stage, disk: u16) {
    damage::rot(stage, disk);
    stage.cluster.succeed(["scrub", "--rate", "32MiB", "--detach"]);
    stage.excuse_error(DAMAGED);
    let mut storm = Storm::gather(stage, false);
    storm.begin();
    storm.rage(random_range(2..8));
    stage.await_whole();
    damage::repair(stage, false);
}

/// One disk, or its whole failure group unless that has most of the votes.
fn draw_disks(stage: &Stage) -> Vec<u16> {
    let (mut group, one) = (stage.cluster.config().disks, stage.any_disk(chance(0.8)));
    let number = group.iter().find(|it| it.id.0 == one).map(|it| it.failure_group);
    group.retain(|it| Some(it.failure_group) == number);
    let votes = group.iter().filter(|it| it.vote).count();
    match 2 * votes < stage.cluster.vote_disks().len() && chance(0.7) {
        true => group.iter().map(|it| it.id.0).collect(),
        false => vec![one],
    }
}

impl<'a, 's> Storm<'a, 's> {
    fn gather(stage: &'s mut Stage<'a>, loses_a_disk: bool) -> Self {
        let lot = || (draw_disks(stage), any(&[Return::Blank, Return::Old]));
        let doomed = loses_a_disk.then(lot);
        if let Some((disks, Return::Old)) = &doomed {
            disks.iter().for_each(|&disk| take_image(stage, disk));
            stage.await_whole();
        }
        let favourites = vec![stage.hub(), stage.control()];
        Self { stage, harmed: BTreeMap::new(), favourites, doomed }
    }

    fn begin(&mut self) {
        self.stage.strike(&Vec::from_iter(self.stage.instances()), None);
        self.stage.excuse_victims();
        self.stage.let_victims_convalesce();
        self.note(format_args!("hub and control are {:?}", self.favourites));
    }

    /// Deals so many blows, and then repairs everything, in any order.
    fn rage(mut self, blows: usize) {
        let end = self.stage.crowd.now() + LENGTH_MAX;
        for _ in 0..blows {
            sleep_up_to(any(GAPS_MILLISECONDS));
            if self.stage.crowd.now() < end {
                self.deal(self.draw());
            }
        }
        sleep_up_to(any(GAPS_MILLISECONDS));
        self.stage.repair();
        let heals_first = chance(0.5);
        if heals_first {
            self.deal(Blow::Heal);
        }
        while self.repair_one() {
            sleep_up_to(any(&[1, 30, 1000]));
        }
        if !heals_first {
            self.deal(Blow::Heal);
        }
        self.stage.repair();
        for (process, harm) in std::mem::take(&mut self.harmed) {
            let Harm::Draining(drain) = harm else { unreachable!("all else has been repaired") };
            let status = drain.finish();
            assert!(status.success(), "{process} did not stop cleanly: {status}");
            self.stage.cluster.launch(process);
        }
    }

    fn draw(&self) -> Blow {
        if self.doomed.is_some() && chance(0.4) {
            return Blow::LoseDisk;
        }
        let repairs = if self.harmed.is_empty() { OF_INSTANCES } else { REPAIRS };
        any(any(&[OF_INSTANCES, OF_INSTANCES, OF_DISKS, OF_DISKS, RARE, repairs, repairs]))
    }

    fn deal(&mut self, blow: Blow) {
        let cluster = self.stage.cluster;
        let id = if chance(0.5) { any(&self.favourites) } else { self.stage.any_but(&[]) };
        let (one, other) = (Process::Instance(id), Process::Instance(self.stage.any_but(&[id])));
        let (disks, instances) = (cluster.disks(), cluster.instances());
        let disk = any(&disks);
        match blow {
            Blow::Kill => self.kill(&[one]),
            Blow::KillAll => self.kill(&instances),
            Blow::KillDisk => self.kill(&[disk]),
            Blow::KillAllDisks => self.kill(&disks),
            Blow::KillEverything => self.kill(&[disks, instances].concat()),
            Blow::Pause => self.pause(one),
            Blow::PauseDisk => self.pause(disk),
            Blow::Drain => self.drain(id),
            Blow::LoseDisk => self.lose_disk(),
            Blow::Repair => drop(self.repair_one()),
            Blow::Heal => {
                self.note("every link is healed");
                cluster.heal();
            }
            Blow::Isolate => self.cut(&[one], &[disks, instances].concat()),
            Blow::CutFromDisk => self.cut(&[one], &[disk]),
            Blow::Split => {
                let all = [disks, instances].concat().into_iter();
                let (side, rest): (Vec<_>, Vec<_>) = all.partition(|_| chance(0.5));
                self.cut(&side, &rest);
            }
            Blow::CutOneWay => {
                let (from, to) = any(&[(one, other), (one, disk), (disk, one)]);
                self.note(format_args!("nothing gets from {from} to {to}"));
                cluster.cut_one_way(from, to);
            }
            Blow::DelayPath => {
                let (path, delay) = (any(PATHS), Duration::from_millis(any(&[50, 500, 5000])));
                self.note(format_args!("{path:?} of {one} is {delay:?} late"));
                cluster.delay_path(&[one], &[disks, instances].concat(), path, delay);
            }
        }
    }

    fn cut(&self, one: &[Process], other: &[Process]) {
        self.note(format_args!("{one:?} is cut from {other:?}"));
        self.stage.cluster.partition(one, other);
    }

    fn kill(&mut self, victims: &[Process]) {
        self.note(format_args!("{victims:?} dies"));
        let mut running = Vec::new();
        for &victim in victims {
            match self.harmed.insert(victim, Harm::Dead) {
                None | Some(Harm::Paused) => running.push(victim),
                Some(Harm::Draining(drain)) => drain.kill(),
                Some(Harm::Dead) => {}
            }
        }
        self.stage.cluster.kill_all(&running);
    }

    fn pause(&mut self, victim: Process) {
        if !self.harmed.contains_key(&victim) {
            self.note(format_args!("{victim} pauses"));
            self.stage.cluster.pause(victim);
            self.harmed.insert(victim, Harm::Paused);
        }
    }

    fn drain(&mut self, id: u16) {
        let (cluster, leaver) = (self.stage.cluster, Process::Instance(id));
        if !self.harmed.contains_key(&leaver) {
            self.note(format_args!("{leaver} drains"));
            self.harmed.insert(leaver, Harm::Draining(cluster.start_drain(id)));
        }
    }

    fn lose_disk(&mut self) {
        let Some((disks, returns)) = self.doomed.take() else { return };
        let lost = Vec::from_iter(disks.iter().copied().map(Process::Disk));
        // A copy from the middle of the storm may hold half of a ballot, a seal or a resync.
        if returns == Return::Old
            && chance(0.5)
            && !lost.iter().any(|it| self.harmed.contains_key(it))
        {
            self.note(format_args!("{lost:?} is copied"));
            disks.iter().for_each(|&disk| take_image(self.stage, disk));
            sleep_up_to(any(GAPS_MILLISECONDS));
        }
        // The instances must have no time to make up for it.
        let company = any(&[0, 0, 1, usize::MAX]);
        let mut instances = self.stage.cluster.instances();
        instances.rotate_left(usize::from(self.favourites[0] - 1));
        self.kill(&Vec::from_iter(lost.into_iter().chain(instances.into_iter().take(company))));
        let others = self.stage.cluster.status().disks.into_iter();
        let mut others = others.filter(|it| !disks.contains(&it.id.0));
        if others.all(|it| it.state == DiskState::Online && it.unreachable.is_none()) {
            self.note(format_args!("disks {disks:?} will return {returns:?}"));
            disks.iter().for_each(|&disk| swap(self.stage, disk, returns));
        }
    }

    /// Returns whether there was one. A drain may not be able to end before all else is repaired.
    fn repair_one(&mut self) -> bool {
        let waiting = self.harmed.iter().filter(|(_, harm)| !matches!(harm, Harm::Draining(_)));
        let waiting = Vec::from_iter(waiting.map(|(&process, _)| process));
        if waiting.is_empty() {
            return false;
        }
        let process = any(&waiting);
        self.note(format_args!("{process} returns"));
        match self.harmed.remove(&process) {
            Some(Harm::Paused) => self.stage.cluster.resume(process),
            _ => self.stage.cluster.launch(process),
        }
        true
    }

    fn note(&self, event: impl std::fmt::Display) {
        let wall = humantime::format_rfc3339_millis(std::time::SystemTime::now());
        eprintln!("{:9.3} s    {wall}  {event}", self.stage.crowd.now().as_secs_f64());
    }
}
