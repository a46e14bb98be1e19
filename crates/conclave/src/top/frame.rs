//! What happened between two samples. Rates are per second.

use std::collections::BTreeMap;
use std::time::{Duration, SystemTime};

use conclave_instance::monitor::{Histogram, Life, PerWait, Pid, Rates, Reading, Report, Wait};
use conclave_instance::status::{DiskState, DiskStatus, InstanceStatus, Runs, unix_ms};
use conclave_types::{DiskId, NodeId};
use serde::Serialize;

use super::Sample;

const TABLES_NAMED: usize = 8;
const KEYS_NAMED: usize = 8;
const STATEMENTS_NAMED: usize = 8;
const NOTICEABLE: Duration = Duration::from_millis(100);

#[derive(Serialize)]
pub struct Frame {
    pub unix_ms: u64,
    pub seconds: f64,
    /// The first line of `conclave status`.
    pub health: String,
    pub total: Work,
    pub runs: Option<Runs>,
    /// All reads and writes that the disks counted, which includes every copy, redo and compaction.
    pub ios_per_commit: Option<f64>,
    /// Where the time of all clients' requests went, the largest part first. The hub's part of a
    /// forwarded one is under its own headings, so `forwarding` is only the way there and back.
    pub waits: Vec<Share>,
    pub instances: Vec<Instance>,
    pub homes: Vec<conclave_instance::homes::HomeStatus>,
    pub tables: Vec<Busy>,
    pub keys: Vec<Busy>,
    pub disks: Vec<Disk>,
    /// The oldest transactions that have been open for a noticeable time.
    pub statements: Vec<Statement>,
    /// The statements that have taken most time.
    pub queries: Vec<super::costs::Cost>,
}

#[derive(Serialize)]
pub struct Statement {
    pub pid: Pid,
    pub instance: NodeId,
    pub user: String,
    pub state: &'static str,
    /// The age of its transaction.
    pub seconds: f64,
    pub wait_event: Option<&'static str>,
    pub blocked_by: Vec<Pid>,
    pub stage: Option<&'static str>,
    pub rows_read: u64,
    pub rows_written: u64,
    pub text: String,
}

fn statements(lives: &[&Life]) -> Vec<Statement> {
    let mut reports: Vec<_> = lives.iter().flat_map(|it| &it.sessions).cloned().collect();
    let lock_waits: Vec<_> = lives.iter().flat_map(|it| &it.lock_waits).cloned().collect();
    Report::connect(&mut reports, &lock_waits);
    reports.retain(|report| report.transaction_age >= Some(NOTICEABLE));
    reports.sort_by_key(|report| std::cmp::Reverse(report.transaction_age));
    let statement = |report: Report| Statement {
        pid: report.pid,
        instance: report.node,
        user: report.user.to_string(),
        state: report.state(),
        seconds: report.transaction_age.unwrap_or_default().as_secs_f64(),
        wait_event: report.wait_event().map(|(_, name)| name),
        stage: report.idle.is_none().then(|| report.progress.stage.name()),
        rows_read: report.progress.rows_read,
        rows_written: report.progress.rows_written,
        blocked_by: report.blocked_by,
        text: report.statement,
    };
    reports.into_iter().take(STATEMENTS_NAMED).map(statement).collect()
}

#[derive(Clone, Default, Serialize)]
pub struct Work {
    pub connections: usize,
    /// This and the latencies are of an instance's own clients, and come from a sample.
    pub requests: f64,
    pub p50_ms: Option<f64>,
    pub p99_ms: Option<f64>,
    pub p999_ms: Option<f64>,
    /// Failed statements, other than by the client's own mistake.
    pub errors: f64,
    /// Counted on the instance that made them.
    pub commits: f64,
    pub conflicts: f64,
    pub forwarded: f64,
    pub pages_received: f64,
    pub pages_read: f64,
    /// Reads of runs from the disks, for any purpose.
    pub run_reads: f64,
    /// Looks into a run's block for a key that a filter could not rule out.
    pub false_positives: f64,
    pub flushed_bytes: f64,
    pub compacted_bytes: f64,
    /// Not a rate: the filters and prefix ends that are in memory.
    pub filter_bytes: u64,
}

#[derive(Serialize)]
pub struct Share {
    pub wait: &'static str,
    pub fraction: f64,
    pub ms_per_request: f64,
    /// How many were in this wait at the end. Their time is counted once they finish.
    pub under_way: u64,
}

#[derive(Serialize)]
pub struct Instance {
    pub id: NodeId,
    pub state: String,
    pub is_hub: bool,
    pub heartbeat_ms: Option<f64>,
    /// Absent unless it answered both times.
    pub work: Option<Work>,
    /// Of the time that was spent on this instance, for its own clients or another's.
    pub waits: BTreeMap<&'static str, f64>,
}

#[derive(Serialize)]
pub struct Busy {
    pub relation: String,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub key: Option<String>,
    pub reads: f64,
    pub writes: f64,
}

#[derive(Serialize)]
pub struct Disk {
    pub id: DiskId,
    pub state: DiskState,
    /// Absent unless it answered both times.
    pub work: Option<DiskWork>,
}

#[derive(Serialize)]
pub struct DiskWork {
    pub reads: f64,
    pub writes: f64,
    pub bytes_read: f64,
    pub bytes_written: f64,
    /// The mean number of operations at the device.
    pub queue: f64,
    pub mean_ms: Option<f64>,
}

/// What one instance, or all, did between the samples.
#[derive(Default)]
struct Change {
    work: Work,
    latency: Histogram,
    own: PerWait,
    for_others: PerWait,
}

impl Frame {
    pub fn between(earlier: &Sample, later: &Sample, now: SystemTime) -> Self {
        let seconds = (later.taken_at - earlier.taken_at).as_secs_f64();
        let changes: BTreeMap<NodeId, Change> = (later.readings.iter())
            .filter_map(|(&id, it)| Some((id, Change::between(earlier.readings.get(&id)?, it)?)))
            .collect();
        let total = changes.values().fold(Change::default(), Change::plus);
        let lives: Vec<&Life> = later.readings.values().flat_map(|it| &it.life).collect();
        let under_way =
            lives.iter().fold(PerWait::default(), |sum, it| sum.plus(it.profile.under_way));
        let instance = |status: &InstanceStatus| {
            Instance::new(status, later.readings.get(&status.id), changes.get(&status.id))
        };
        let disk = |status: &DiskStatus| {
            let before = earlier.status.disks.iter().find(|it| it.id == status.id);
            let work = before.and_then(|before| DiskWork::between(before, status, seconds));
            Disk { id: status.id, state: status.state, work }
        };
        let disks = Vec::from_iter(later.status.disks.iter().map(disk));
        let ios: f64 = disks.iter().flat_map(|it| &it.work).map(|it| it.reads + it.writes).sum();
        Self {
            runs: later.status.runs,
            ios_per_commit: (total.work.commits > 0.0).then(|| ios / total.work.commits),
            unix_ms: unix_ms(now),
            seconds,
            health: crate::status::headline(&later.status, now),
            waits: total.shares(under_way),
            total: total.summary(),
            instances: later.status.instances.iter().map(instance).collect(),
            homes: later.status.homes.clone(),
            tables: busiest(&lives, false, TABLES_NAMED),
            keys: busiest(&lives, true, KEYS_NAMED),
            statements: statements(&lives),
            queries: super::costs::between(earlier, later, seconds),
            disks,
        }
    }
}

impl Change {
    /// Returns nothing if the process has restarted, or joined anew.
    fn between(earlier: &Reading, later: &Reading) -> Option<Self> {
        let seconds = later.taken_at.checked_sub(earlier.taken_at)?.as_secs_f64();
        let rate = |before: u64, after: u64| after.saturating_sub(before) as f64 / seconds;
        let (connections, errors) = (later.connections, rate(earlier.errors, later.errors));
        let refusing = Work { connections, errors, ..Work::default() };
        let Some(after) = &later.life else {
            return Some(Self { work: refusing, ..Self::default() });
        };
        let before = earlier.life.as_ref().filter(|before| before.member == after.member)?;
        let counted = |count: fn(&Life) -> u64| rate(count(before), count(after));
        let work = Work {
            requests: counted(|it| it.profile.latency.count()),
            commits: counted(|it| it.activity.transactions.commits),
            conflicts: counted(|it| it.activity.transactions.conflicts),
            forwarded: counted(|it| it.activity.transactions.forwarded),
            pages_received: counted(|it| it.activity.pages.transfers_in),
            pages_read: counted(|it| it.activity.pages.pages_read),
            run_reads: counted(|it| it.activity.runs.store.reads),
            false_positives: counted(|it| it.activity.runs.store.false_positives),
            flushed_bytes: counted(|it| it.activity.runs.flushed_bytes),
            compacted_bytes: counted(|it| it.activity.runs.compacted_bytes),
            filter_bytes: after.activity.runs.store.resident_bytes,
            ..refusing
        };
        Some(Self {
            work,
            latency: after.profile.latency.since(&before.profile.latency),
            own: after.profile.own.since(before.profile.own),
            for_others: after.profile.for_others.since(before.profile.for_others),
        })
    }

    fn plus(mut self, other: &Self) -> Self {
        let (sum, work) = (&mut self.work, &other.work);
        sum.connections += work.connections;
        sum.requests += work.requests;
        sum.errors += work.errors;
        sum.commits += work.commits;
        sum.conflicts += work.conflicts;
        sum.forwarded += work.forwarded;
        sum.pages_received += work.pages_received;
        sum.pages_read += work.pages_read;
        sum.run_reads += work.run_reads;
        sum.false_positives += work.false_positives;
        sum.flushed_bytes += work.flushed_bytes;
        sum.compacted_bytes += work.compacted_bytes;
        sum.filter_bytes += work.filter_bytes;
        self.latency.add(&other.latency);
        self.own = self.own.plus(other.own);
        self.for_others = self.for_others.plus(other.for_others);
        self
    }

    fn summary(&self) -> Work {
        let [p50_ms, p99_ms, p999_ms] =
            [0.5, 0.99, 0.999].map(|it| self.latency.quantile(it).map(milliseconds));
        Work { p50_ms, p99_ms, p999_ms, ..self.work.clone() }
    }

    fn shares(&self, under_way: PerWait) -> Vec<Share> {
        let mut spent = self.own.plus(self.for_others);
        spent[Wait::Forwarding] = spent[Wait::Forwarding].saturating_sub(self.for_others.total());
        let (total, requests) = (spent.total().max(1) as f64, self.latency.count().max(1) as f64);
        let mut waits: Vec<_> =
            spent.iter().filter(|&(wait, time)| time + under_way[wait] > 0).collect();
        waits.sort_by_key(|&(wait, time)| std::cmp::Reverse((time, under_way[wait])));
        let share = |(wait, time): (Wait, u64)| Share {
            wait: wait.name(),
            fraction: time as f64 / total,
            ms_per_request: time as f64 / 1000.0 / requests,
            under_way: under_way[wait],
        };
        waits.into_iter().map(share).collect()
    }
}

impl Instance {
    fn new(status: &InstanceStatus, reading: Option<&Reading>, change: Option<&Change>) -> Self {
        let life = reading.and_then(|reading| reading.life.as_ref());
        let spent = change.map_or_else(PerWait::default, |it| it.own.plus(it.for_others));
        let waits = spent.iter().filter(|&(_, time)| time > 0);
        Self {
            id: status.id,
            state: match reading {
                Some(reading) => reading.readiness.to_string(),
                None if status.member => "silent".into(),
                None => format!("{:?}", status.state).to_lowercase(),
            },
            is_hub: life.is_some_and(|it| it.activity.transactions.hub == Some(it.member)),
            heartbeat_ms: life.map(|it| milliseconds(it.heartbeat)),
            work: change.map(Change::summary),
            waits: waits
                .map(|(wait, time)| (wait.name(), time as f64 / spent.total() as f64))
                .collect(),
        }
    }
}

impl DiskWork {
    /// Returns nothing if the server was silent, or has restarted.
    fn between(earlier: &DiskStatus, later: &DiskStatus, seconds: f64) -> Option<Self> {
        if earlier.unreachable.is_some() || later.unreachable.is_some() {
            return None;
        }
        let (before, after) = (earlier.counters?, later.counters?);
        let rate = |before: u64, after: u64| Some(after.checked_sub(before)? as f64 / seconds);
        let (reads, writes) =
            (rate(before.reads, after.reads)?, rate(before.writes, after.writes)?);
        let queue = rate(before.device_microseconds, after.device_microseconds)? / 1e6;
        Some(Self {
            reads,
            writes,
            bytes_read: rate(before.bytes_read, after.bytes_read)?,
            bytes_written: rate(before.bytes_written, after.bytes_written)?,
            queue,
            mean_ms: (reads + writes > 0.0).then(|| 1000.0 * queue / (reads + writes)),
        })
    }
}

fn busiest(lives: &[&Life], of_keys: bool, count: usize) -> Vec<Busy> {
    let mut sums = BTreeMap::<_, Rates>::new();
    for busy in lives.iter().flat_map(|it| &it.busiest).filter(|it| it.key.is_some() == of_keys) {
        let sum = sums.entry((busy.relation.clone(), busy.key.clone())).or_default();
        sum.reads += busy.rates.reads;
        sum.writes += busy.rates.writes;
    }
    let busy = |((relation, key), Rates { reads, writes })| Busy { relation, key, reads, writes };
    let mut all: Vec<Busy> = sums.into_iter().map(busy).collect();
    all.sort_by(|a, b| (b.reads + b.writes).total_cmp(&(a.reads + a.writes)));
    all.truncate(count);
    all
}

fn milliseconds(time: Duration) -> f64 {
    time.as_secs_f64() * 1000.0
}
