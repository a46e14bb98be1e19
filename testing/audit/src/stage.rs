//! A cluster with clients at work on it, and the notes of what is done to it.

use std::collections::BTreeMap;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::Path;
use std::sync::Arc;
use std::thread::sleep;
use std::time::{Duration, Instant};

use conclave_instance::Directory;
use conclave_instance::admin::Session;
use conclave_instance::status::{DiskState, InstanceState, Status};
use conclave_runtime::Runtime;
use conclave_storage::FileMap;
use conclave_testbed::{Options, Process, Testbed};
use conclave_types::{Incarnation, NodeId};

use crate::clients::{Crowd, Load, SECRET, TAKE_REGISTERS};
use crate::faults::Taken;
use crate::judge::Faults;
use crate::record::{Episode, Exchange, Moment, Outcome};
use crate::{Claim, Placement, Trade, Verdict};

/// Between two faults: long enough for the hot rows to be found again, and for anything left over
/// from the last fault to have ended.
const CALM: Duration = Duration::from_secs(2);

/// Before a fault, each instance must settle so many payments.
const PAYMENTS_MIN: u64 = 50;

/// At a fault that takes its rare path only if the timing is right.
const ATTEMPTS_MAX: usize = 10;

/// The longest that a drain should make the other instances' clients wait.
const DRAIN_STALL_BOUND: Duration = Duration::from_millis(250);

/// For a hub that has all the work and falls silent, up to so many times a minute.
const BUSY_HUB_STALL_BOUND: Duration = Duration::from_millis(2500);
const BUSY_HUB_SILENCES_MAX: usize = 3;

const RECOVERY_LAG: Duration = Duration::from_millis(300);

/// "About ten seconds", in which `TRUNCATE` and `DROP` give space back.
pub const RELEASE_BOUND: Duration = Duration::from_secs(12);

/// "About zero".
const DEBT_MAX: u64 = 1 << 20;

pub const SIDE_BY_SIDE: &str = "transaction: a flush followed one of other keys";

pub const BALLAST_ROW_BYTES: usize = 1000;
pub const BALLAST_ROWS_AT_ONCE: u64 = 500;

pub struct Stage<'a> {
    pub cluster: &'a Testbed,
    pub crowd: Arc<Crowd>,
    episodes: Vec<Episode>,
    has_forwarded: bool,
    placement: Placement,
    /// Of each instance, when the cluster was last whole.
    incarnations: BTreeMap<NodeId, Incarnation>,
    /// The length of the cluster's trail when the last fault came.
    trail_mark: usize,
    last_disk: u16,
    /// They are restored after the last fault.
    pub backups: Vec<Taken>,
    /// Measurements for the verdict.
    pub remarks: Vec<String>,
}

/// Starts a cluster and its clients, runs `play`, and judges the record. A panic in `play`, which
/// is how the testbed reports a crash or a wait in vain, is one more finding.
pub fn perform(
    program: &Path,
    options: Options,
    load: Load,
    play: impl FnOnce(&mut Stage),
) -> Verdict {
    let is_meant_to_fail = !options.bugs.is_empty();
    perform_on(&Testbed::start(program, options), is_meant_to_fail, load, play)
}

/// The same on a cluster that is running already.
pub fn perform_on(
    cluster: &Testbed,
    is_meant_to_fail: bool,
    load: Load,
    play: impl FnOnce(&mut Stage),
) -> Verdict {
    let (target, deployment) =
        crate::reach(&Directory::new(cluster.directory())).expect("a directory");
    let crowd = Crowd::prepare(target, Some(deployment), load).expect("the tables can be made");
    let mut stage = Stage {
        cluster,
        crowd: crowd.clone(),
        episodes: Vec::new(),
        has_forwarded: false,
        placement: Placement::Spread,
        incarnations: BTreeMap::new(),
        trail_mark: 0,
        last_disk: cluster.disks().len() as u16,
        backups: Vec::new(),
        remarks: Vec::new(),
    };
    let guarded = |claim, work: &mut dyn FnMut()| {
        let panic = catch_unwind(AssertUnwindSafe(work)).err();
        let text =
            panic.as_ref().map(|it| it.downcast_ref::<String>().map_or("a panic", String::as_str));
        text.inspect(|text| crowd.object(claim, text)).is_none()
    };
    let mut play = Some(play);
    let is_whole = crowd.work(|| {
        let is_whole = guarded(Claim::Recovers, &mut || {
            stage.await_calm();
            play.take().expect("it is played once")(&mut stage);
            stage.await_calm();
        });
        if is_whole && load.is_strict {
            guarded(Claim::Reclaimed, &mut || await_end_of_debt(cluster));
        }
        is_whole
    });
    if !is_whole && !cluster.is_attached() {
        // What was acknowledged must be there all the same.
        guarded(Claim::Recovers, &mut || cluster.restart_everything());
    }
    if !stage.has_forwarded {
        crowd.object(Claim::Exercised, "no transaction was forwarded to a hub");
    }
    stage.check();
    guarded(Claim::Reclaimed, &mut || await_reclaim(cluster));
    let mut backups = Vec::new();
    for backup in &stage.backups {
        guarded(Claim::Backup, &mut || backups.push(backup.restore(cluster.program(), &crowd)));
    }
    guarded(Claim::Rights, &mut || look_for_secrets(cluster));
    let mut record = crowd.finish();
    if load.is_strict && record.remains.is_some() {
        guarded(Claim::Reclaimed, &mut || time_release(cluster, &crowd));
        record.findings.extend(crowd.take_findings());
    }
    record.backups = backups;
    record.is_local = !cluster.is_attached();
    record.episodes = stage.episodes;
    let mut verdict = Verdict::on(&record, Faults::Known, load, stage.remarks);
    if !verdict.findings.is_empty() && !is_meant_to_fail {
        verdict.keep(&record, &cluster.keep_logs().join("record.txt"));
    }
    verdict
}

/// The course of an episode.
impl Stage<'_> {
    /// Runs `fault`, which calls [`Stage::strike`] and [`Stage::repair`], and waits for the recovery.
    pub fn episode(&mut self, name: &str, fault: impl FnOnce(&mut Self)) {
        eprintln!("{:7.1} s  {name}", self.crowd.now().as_secs_f64());
        self.open(name.into());
        fault(self);
        self.close();
        // The next fault's evictions would release a lock that has been left behind.
        if self.crowd.load.trades.contains(&Trade::Registers) {
            self.insist(TAKE_REGISTERS);
        }
        self.await_calm();
    }

    fn open(&mut self, name: String) {
        self.episodes.push(Episode { name, opened: self.crowd.now(), ..Episode::default() });
        self.strike(&[], None);
    }

    fn close(&mut self) {
        self.await_whole();
        self.look_for_evictions();
        let Episode { opened, repaired, .. } = *self.current();
        self.current().whole = self.crowd.now();
        self.settle_unknown(1, |it| opened < it.answered && it.answered < repaired);
    }

    /// A fault that has a bound, or is no failure, must cost no instance but its victims.
    fn look_for_evictions(&mut self) {
        if !self.crowd.load.is_strict {
            return;
        }
        let Status { instances, history, .. } = self.cluster.status();
        let episode = self.episodes.last().filter(|it| it.whole == Duration::MAX);
        let may_go = |id| {
            episode.is_some_and(|it| {
                it.victims.contains(&id) || it.stall_bound.is_none() && !it.is_planned
            })
        };
        for now in &instances {
            let before = self.incarnations.get(&now.id).unwrap_or(&now.incarnation);
            if now.incarnation != *before && !may_go(now.id.0) {
                let life = format!("instance {}.{before} ", now.id);
                let why = history.iter().flat_map(|it| &it.events).filter(|it| it.contains(&life));
                let (when, why) = (episode.map_or("calm", |it| &it.name), Vec::from_iter(why));
                self.crowd.object(Claim::Spared, format!("in {when}, {life}ended: {why:?}"));
            }
        }
        self.incarnations = instances.iter().map(|it| (it.id, it.incarnation)).collect();
    }

    /// Waits for the end of every recovery, after which what is not found must never take effect.
    fn settle_unknown(&self, survivor: u16, is_settled: impl Fn(&Exchange) -> bool) {
        if self.crowd.load.is_strict {
            // The disks know of an epoch a moment before the members begin to recover.
            sleep(RECOVERY_LAG);
            self.cluster.await_status("every recovery has ended", |status| {
                let members = status.instances.iter().filter(|it| it.member);
                members.filter_map(|it| it.activity.as_ref()).all(|it| !it.pages.is_recovering)
            });
            self.crowd.look_up_unknown(survivor, is_settled);
        }
    }

    /// Ends this episode and begins another like it, with no calm between them.
    pub fn repeat(&mut self) {
        self.close();
        let name = self.current().name.clone();
        self.open(name);
    }

    /// Notes that an operator's command comes now, which drains the victims and fails nothing.
    pub fn plan(&mut self, victims: &[u16]) {
        self.strike(victims, None);
        let episode = self.current();
        episode.is_planned = true;
        episode.stall_bound = victims.first().map(|_| DRAIN_STALL_BOUND);
    }

    pub fn bound_stalls(&mut self, bound: Duration) {
        self.current().stall_bound = Some(bound);
    }

    /// Notes that the fault comes now.
    pub fn strike(&mut self, victims: &[u16], stall_bound_seconds: Option<u64>) {
        self.trail_mark = self.cluster.trail().len();
        let (now, episode) = (self.crowd.now(), self.current());
        (episode.began, episode.repaired, episode.whole) = (now, Duration::MAX, Duration::MAX);
        episode.victims = victims.to_vec();
        episode.stall_bound = stall_bound_seconds.map(Duration::from_secs);
    }

    /// The same for instances that pause, or are cut off from everything.
    pub fn silence(&mut self, victims: &[u16]) {
        let is_recent = |it: &&Episode| self.crowd.now() - it.began < Duration::from_secs(60);
        let recent = self.episodes.iter().filter(is_recent);
        let silences = recent.filter(|it| it.stall_bound == Some(BUSY_HUB_STALL_BOUND)).count();
        let is_busy_hub = self.placement == Placement::OnHub && victims == [self.hub()];
        self.strike(victims, Some(4));
        if is_busy_hub && silences < BUSY_HUB_SILENCES_MAX {
            self.current().stall_bound = Some(BUSY_HUB_STALL_BOUND);
        }
    }

    /// Waits until the victims are out and the others settle payments without them.
    pub fn await_eviction(&mut self) {
        self.await_recovery();
        self.await_survivors();
    }

    /// The same without the payments, which may be waiting for a row.
    pub fn await_recovery(&mut self) {
        let victims = self.current().victims.clone();
        let what = format!("the instances {victims:?} are evicted");
        let status = self.cluster.await_status(&what, |status| {
            let mut members = status.instances.iter().filter(|it| it.member);
            status.settled && !members.any(|it| victims.contains(&it.id.0))
        });
        self.forbid_victims();
        if self.crowd.load.is_strict {
            victims.iter().for_each(|&victim| self.look_for_reason(&status, victim));
        }
        let Episode { opened, evicted, .. } = *self.current();
        if let Some(survivor) = self.instances().find(|id| !victims.contains(id)) {
            self.settle_unknown(survivor, |it| {
                victims.contains(&it.instance) && opened < it.answered && Some(it.sent) < evicted
            });
        }
    }

    /// The last that `status` says of an instance which is out must be that it left, or why it was evicted.
    fn look_for_reason(&self, status: &Status, victim: u16) {
        let mut events = status.history.iter().flat_map(|epoch| &epoch.events);
        let last = events.rfind(|event| event.starts_with(&format!("instance {victim}.")));
        if last.is_none_or(|event| !event.contains("was evicted: ") && !event.contains(" left")) {
            self.crowd.object(Claim::Shown, format!("instance {victim} is out after {last:?}"));
        }
    }

    /// Notes that the victims must serve nothing from now until the repair.
    pub fn forbid_victims(&mut self) {
        let now = self.crowd.now();
        self.current().evicted.get_or_insert(now);
    }

    /// Names the victims of a fault whose time was noted before they were known.
    pub fn name_victims(&mut self, victims: &[u16]) {
        self.current().victims = victims.to_vec();
    }

    pub fn await_survivors(&mut self) {
        let victims = self.current().victims.clone();
        self.await_payments(&Vec::from_iter(self.instances().filter(|id| !victims.contains(id))));
    }

    /// Notes that the victims are paused, and so excused from answering.
    pub fn excuse_victims(&mut self) {
        self.current().victims_sleep = true;
    }

    /// Notes that the victims may be kept out for a while after the repair.
    pub fn let_victims_convalesce(&mut self) {
        self.current().victims_convalesce = true;
    }

    /// Notes that any request may get this error until the cluster is whole.
    pub fn excuse_error(&mut self, code: &'static str) {
        self.current().excused = Some(code);
    }

    /// Notes that the repair comes now.
    pub fn repair(&mut self) {
        self.repair_at(self.crowd.now());
    }

    pub fn repair_at(&mut self, moment: Moment) {
        self.current().repaired = moment;
    }

    pub fn await_payments(&self, instances: &[u16]) {
        let settled = |&instance: &u16| self.crowd.settled_by(instance);
        let before: Vec<u64> = instances.iter().map(settled).collect();
        self.cluster.await_until(&format!("the instances {instances:?} settle payments"), || {
            let mut counts = instances.iter().map(settled).zip(&before);
            counts.all(|(now, before)| now >= before + PAYMENTS_MIN).then_some(())
        });
    }

    pub fn await_whole(&self) {
        self.cluster.await_status("every instance serves and every disk is online", |status| {
            status.settled
                && status.instances.iter().all(|it| it.member && it.state == InstanceState::Serving)
                && status.disks.iter().all(|disk| disk.state == DiskState::Online)
        });
        self.await_payments(&Vec::from_iter(self.instances()));
    }

    fn await_calm(&mut self) {
        sleep(CALM);
        self.await_whole();
        self.look_for_evictions();
        let mut activities =
            self.cluster.status().instances.into_iter().filter_map(|it| it.activity);
        self.has_forwarded |= activities.any(|activity| activity.transactions.forwarded > 0);
    }

    fn current(&mut self) -> &mut Episode {
        self.episodes.last_mut().expect("an episode has begun")
    }
}

/// Making sure that a fault finds what it is aimed at.
impl Stage<'_> {
    pub fn await_placement(&mut self, placement: Placement) {
        self.placement = placement;
        match placement {
            Placement::Spread => {}
            Placement::OnHub => drop(self.standby()),
            Placement::Homes | Placement::Ranges => drop(self.other_home()),
        }
    }

    /// Whether any process has reached `probe` since the fault came.
    pub fn has_reached(&self, probe: &str) -> bool {
        self.cluster.trail()[self.trail_mark..].iter().any(|it| it == probe)
    }

    pub fn await_probe(&self, probe: &str) {
        let what = format!("a process reaches {probe:?}");
        self.cluster.await_until(&what, || self.has_reached(probe).then_some(()));
    }

    /// In a round with tenants, raises the load until two homes flush one table at once. Returns false if it gives up.
    pub fn bring_on_flushes_side_by_side(&self) -> bool {
        let count = || self.cluster.trail().iter().filter(|it| *it == SIDE_BY_SIDE).count();
        let before = count();
        let attempt = |_| {
            let deadline = self.crowd.now() + conclave_testbed::PATIENCE / 2;
            let is_over =
                || (count() > before || self.crowd.now() > deadline).then_some(count() > before);
            self.cluster.await_until("homes flush", is_over)
        };
        !self.crowd.load.has_tenants || self.crowd.in_a_rush(|| (0..ATTEMPTS_MAX / 2).any(attempt))
    }

    /// Inflicts `fault` until it has led to `probe`. Every attempt is judged.
    pub fn aim_at(&mut self, probe: &str, mut fault: impl FnMut(&mut Self)) {
        for attempt in 0..ATTEMPTS_MAX {
            if attempt > 0 {
                self.await_calm();
                self.repeat();
            }
            fault(self);
            if self.has_reached(probe) {
                return;
            }
        }
        self.crowd.object(Claim::Exercised, format!("no process reached {probe:?}"));
    }
}

/// Finding victims, and other chores.
impl Stage<'_> {
    pub fn instances(&self) -> impl Iterator<Item = u16> + use<> {
        1..=self.cluster.instances().len() as u16
    }

    pub fn control(&self) -> u16 {
        self.cluster.await_until("there is a control node", || self.cluster.status().control).0
    }

    pub fn hub(&self) -> u16 {
        let hub = |status: Status| {
            status.instances.into_iter().find_map(|it| it.activity?.transactions.hub)
        };
        self.cluster.await_until("there is a hub", || hub(self.cluster.status())).node.0
    }

    /// A home other than the hub, or any such instance in a round without those.
    pub fn other_home(&self) -> u16 {
        if !matches!(self.placement, Placement::Homes | Placement::Ranges) {
            return self.any_but(&[self.hub()]);
        }
        let other = |status: Status| {
            let mut others = status.homes.into_iter().skip(1);
            let home = others.find(|home| {
                let mut divided =
                    home.groups.iter().filter(|it| it.ranges.is_some_and(|(own, all)| own < all));
                self.placement == Placement::Homes
                    || divided.any(|it| it.relations.iter().any(|it| it == "audit_entries"))
            });
            Some(home?.instance.0)
        };
        self.cluster.await_until("there are several homes", || other(self.cluster.status()))
    }

    /// Waits until one is ready.
    pub fn standby(&self) -> u16 {
        let ready = |status: Status| {
            status.instances.into_iter().find_map(|it| it.activity?.transactions.standby)
        };
        self.cluster.await_until("a standby is ready", || ready(self.cluster.status())).node.0
    }

    /// Neither the control node nor the hub.
    pub fn ordinary(&self) -> u16 {
        self.any_but(&[self.control(), self.hub()])
    }

    pub fn any_but(&self, others: &[u16]) -> u16 {
        any(&Vec::from_iter(self.instances().filter(|id| !others.contains(id))))
    }

    pub fn any_disk(&self, votes: bool) -> u16 {
        let disks = self.cluster.config().disks.into_iter().filter(|disk| disk.vote == votes);
        any(&Vec::from_iter(disks.map(|disk| disk.id.0)))
    }

    pub fn check(&self) {
        let check = self.cluster.run(["check"], &[]);
        if !check.status.success() {
            let text = [check.stdout, check.stderr].concat();
            self.crowd.object(Claim::Sound, String::from_utf8_lossy(&text));
        }
    }

    /// For a statement that can safely be repeated.
    pub fn insist(&self, sql: &str) {
        let commits = || (self.crowd.attempt(1, sql).0 == Outcome::Committed).then_some(());
        self.cluster.await_until(&format!("{sql} commits"), commits);
    }

    /// An id that the cluster has never had.
    pub fn new_disk(&mut self) -> u16 {
        self.last_disk += 1;
        self.last_disk
    }

    /// Rewrites one batch of wide rows entirely.
    pub fn write_ballast(&self, instance: u16, batch: u64, version: u64) -> Outcome {
        let (first, letter) =
            (batch * BALLAST_ROWS_AT_ONCE, char::from(b'a' + (version % 26) as u8));
        let rows = (first..first + BALLAST_ROWS_AT_ONCE)
            .map(|id| format!("({id}, {version}, repeat('{letter}', {BALLAST_ROW_BYTES}))"));
        let sql = format!(
            "INSERT INTO audit_ballast VALUES {} ON CONFLICT (id) \
             DO UPDATE SET version = excluded.version, padding = excluded.padding",
            Vec::from_iter(rows).join(", ")
        );
        let (outcome, _) = self.crowd.attempt(instance, &sql);
        assert!(outcome == Outcome::Committed || outcome.is_inconclusive(), "ballast: {outcome:?}");
        outcome
    }
}

pub fn processes(instances: &[u16]) -> Vec<Process> {
    instances.iter().copied().map(Process::Instance).collect()
}

pub fn any<T: Copy>(choices: &[T]) -> T {
    choices[crate::draws::random_range(0..choices.len())]
}

/// The clients are still at work.
fn await_end_of_debt(cluster: &Testbed) {
    cluster.await_status("compaction's debt returns to about zero", |status| {
        status.runs.is_some_and(|runs| runs.debt_bytes <= DEBT_MAX)
    });
}

/// The clients must have stopped, so that no more runs are made.
fn await_reclaim(cluster: &Testbed) {
    cluster.await_until("every run is listed or deleted", || {
        // After an upgrade the cluster talks only to its own program.
        let report = serde_json::from_slice(&cluster.run(["check", "--json"], &[]).stdout);
        report.ok().filter(|report: &serde_json::Value| report["unlisted_runs"] == 0)
    });
}

/// Empties every table, and times how long their runs stay.
fn time_release(cluster: &Testbed, crowd: &Arc<Crowd>) {
    let (_, tables) =
        crowd.attempt(1, "SELECT tablename FROM pg_tables WHERE schemaname = 'public'");
    let mut tables = tables.concat().concat();
    tables.retain(|table| table.starts_with("audit_"));
    let before = run_bytes(cluster);
    let (outcome, _) = crowd.attempt(1, &format!("TRUNCATE {}", tables.join(", ")));
    assert_eq!(outcome, Outcome::Committed, "the tables cannot be emptied");
    let emptied = Instant::now();
    // The catalog may have runs too.
    cluster.await_until("their runs are gone", || (run_bytes(cluster) <= before / 2).then_some(()));
    if emptied.elapsed() > RELEASE_BOUND {
        crowd
            .object(Claim::Prompt, format!("TRUNCATE gave no space for {:.1?}", emptied.elapsed()));
    }
}

/// No log may have a password, and no monitor port, which answers anyone, even a table's name.
fn look_for_secrets(cluster: &Testbed) {
    for process in [cluster.instances(), cluster.disks()].concat() {
        let log = cluster.log(process);
        let shows =
            |line: &&str| line.contains(SECRET) || line.contains(&cluster.deployment().password);
        assert!(log.lines().find(shows).is_none(), "the log of {process} shows a secret");
    }
    for monitor in cluster.config().instances.into_iter().filter_map(|it| it.monitor) {
        let mut metrics = String::new();
        if let Ok(mut stream) = TcpStream::connect(monitor.to_string()) {
            let _ = stream.write_all(b"GET /metrics HTTP/1.1\r\n\r\n");
            let _ = stream.read_to_string(&mut metrics);
        }
        assert!(!metrics.contains("audit_"), "the monitor at {monitor} names a table");
    }
}

/// After an upgrade the cluster talks only to its own program.
fn run_bytes(cluster: &Testbed) -> u64 {
    let list = || serde_json::from_slice(&cluster.run(["fs", "ls", "--json"], &[]).stdout).ok();
    let files: Vec<serde_json::Value> = cluster.await_until("the files are listed", list);
    let runs =
        files.iter().filter(|it| it["name"].as_str().expect("a name").starts_with("db/runs/"));
    runs.map(|it| it["size"].as_u64().expect("a size")).sum()
}

pub fn list_files(cluster: &Testbed) -> Vec<Arc<FileMap>> {
    let list = async |runtime: Runtime| {
        Session::attach(&runtime, cluster.deployment(), None).await?.list().await
    };
    cluster.await_until("the files are listed", || Runtime::run(1, list).ok()?.ok())
}
