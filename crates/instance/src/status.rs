//! The state of a cluster, as `conclave status` gives it. The disks' word decides who is a member;
//! the instances only add whether they are ready.
//!
//! Silence is no fact about the cluster, since the observer may be the one who is slow or cut off. What
//! could be known only from a process that did not answer in time is told as not known.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::pin::pin;
use std::time::{Duration, SystemTime};

use conclave_cluster::{
    DiskWait, EpochSummary, Event, MissingDisks, Need, NodeState, Observation, Role, Slowness,
    Standstill,
};
use conclave_runtime::{Runtime, Watched};
use conclave_storage::{DiskUsage, Rebalancing, ResyncProgress};
use conclave_transport::Offer;
use conclave_types::{DiskId, Epoch, Incarnation, Level, Member, NodeId};
use futures::future::{Either, join_all, select};
use serde::{Deserialize, Serialize};

use crate::admin::{Report, ask_for_report};
use crate::config::{Address, DiskConfig, InstanceConfig, Tolerance};
use crate::failover::Failover;
use crate::homes::{GroupStatus, HomeStatus};
use crate::logs;
pub use crate::logs::Logs;
use crate::monitor::Progress;
use crate::scrub::Scrub;
use crate::sites::SiteStatus;
use crate::{Deployment, Stack};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Status {
    /// Zero if no disk that answered has been formatted. Absent if nothing that knows it answered.
    pub epoch: Option<Epoch>,
    /// Selects the formats and the protocol. Absent unless a disk showed the epoch.
    pub level: Option<Level>,
    /// Absent likewise.
    #[serde(default)]
    pub role: Option<Role>,
    /// A standby has all the primary's commits up to this time. Absent unless its control node answered.
    #[serde(default)]
    pub standby_through: Option<conclave_stream::Time>,
    pub control: Option<NodeId>,
    /// Absent when `epoch` is.
    pub formatted: Option<bool>,
    /// Whether some instance takes work, and the votes and all the data can be reached. Absent
    /// if that rests on processes that were silent.
    pub serving: Option<bool>,
    /// Whether more requests were blocked or refused in the last second than were committed.
    pub stalled: bool,
    /// The sets of mirrors of which no disk that is up to date answered.
    pub lost_mirror_sets: Vec<Vec<DiskId>>,
    /// What the instances are waiting to have from disks that are not online.
    #[serde(default)]
    pub disk_waits: BTreeSet<DiskWait>,
    /// Whether the epoch is in force. If not, it is being fenced, or is waiting for a disk.
    pub settled: bool,
    /// Whether a majority of the vote disks answered, not counting those that are blank or old.
    pub vote_majority: bool,
    /// What the disks of the epoch can lose at this moment.
    #[serde(default)]
    pub tolerance: Tolerance,
    /// Empty in a cluster without sites.
    #[serde(default)]
    pub sites: Vec<SiteStatus>,
    pub instances: Vec<InstanceStatus>,
    /// Empty unless the hub answered.
    #[serde(default)]
    pub homes: Vec<HomeStatus>,
    /// Those of the epoch, and any that are configured and have yet to be added.
    pub disks: Vec<DiskStatus>,
    /// Whether disks have been added or removed since `cluster.toml` was written. Votes move by themselves, and do not count.
    pub disks_have_changed: bool,
    /// Known only while the control node answers.
    pub rebalancing: Option<Rebalancing>,
    /// Absent unless the control node answered.
    pub scrub: Option<Scrub>,
    /// The archives and the last backup. Likewise.
    #[serde(default)]
    pub stream: Option<conclave_stream::Status>,
    /// Absent unless a serving instance answered.
    pub runs: Option<Runs>,
    /// Over the last second, if anything was committed in it.
    pub ios_per_commit: Option<f64>,
    /// The clocks of instances and vote disks that differ from the cluster's time of day by 0.1 s or more.
    #[serde(default)]
    pub wrong_clocks: Vec<conclave_stream::WrongClock>,
    /// When the first of this host's certificates does, if it has any.
    pub certificates_expire_unix_ms: Option<u64>,
    /// The recent epochs, oldest first.
    pub history: Vec<EpochStatus>,
    /// It takes another question to each instance, so [`Status::collect`] leaves it to [`Failover::collect`].
    #[serde(default)]
    pub last_failover: Option<Failover>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct InstanceStatus {
    pub id: NodeId,
    pub state: InstanceState,
    /// The last one admitted, or zero.
    pub incarnation: Incarnation,
    /// Whether the epoch admits that incarnation. A dead one stays until someone evicts it.
    pub member: bool,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub pid: Option<u32>,
    pub sql: Address,
    /// The highest that its program supports, if it is running.
    pub newest_level: Option<Level>,
    /// Which release it runs, if this program cannot talk to that.
    pub other_release: Option<String>,
    /// How long a majority of the vote disks took to answer its last heartbeat.
    pub heartbeat_ms: Option<f64>,
    /// How it is slower than the others. If it is no member, that is why it is kept out.
    pub slow: Option<Slowness>,
    /// Why it cannot read the SQL catalog, and so fails every statement.
    pub catalog_error: Option<String>,
    /// Its long jobs that have finished nothing for some seconds.
    #[serde(default)]
    pub standstills: Vec<Standstill>,
    pub progress: Option<Progress>,
    pub activity: Option<Activity>,
}

/// What an instance's present incarnation has done so far.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Activity {
    pub pages: conclave_pages::Statistics,
    pub transactions: conclave_routing::Statistics,
    pub runs: conclave_compaction::Statistics,
    #[serde(default)]
    pub groups: Vec<GroupStatus>,
}

impl Activity {
    pub(crate) fn of(stack: &Stack) -> Self {
        Self {
            pages: stack.pages.statistics(),
            transactions: stack.router.statistics(),
            runs: stack.compactor.statistics(),
            groups: GroupStatus::all(stack),
        }
    }
}

/// The runs of all trees.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Runs {
    pub count: u64,
    /// Of one copy.
    pub bytes: u64,
    /// The most runs that a look-up in any tree has to consider.
    pub depth: u64,
    /// What waits to be compacted.
    pub debt_bytes: u64,
}

impl Runs {
    /// Each instance knows them all, but for one that has only just started.
    fn of(instances: &[InstanceStatus]) -> Option<Self> {
        let known = instances.iter().filter_map(|it| Some(&it.activity.as_ref()?.runs));
        let most = known.max_by_key(|runs| runs.run_bytes)?;
        Some(Self {
            count: most.runs,
            bytes: most.run_bytes,
            depth: most.depth,
            debt_bytes: most.debt_bytes,
        })
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum InstanceState {
    Serving,
    /// It takes no new clients, and is handing its work to the others in order to stop.
    Draining,
    Joining,
    /// Voted out, although its process does not seem to have ended: paused, or cut off.
    Evicted,
    Down,
    /// It was silent, and so were the vote disks or the instances that could tell of it. In JSON this is `null`.
    #[serde(untagged)]
    Unknown,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DiskStatus {
    pub id: DiskId,
    pub state: DiskState,
    pub vote: bool,
    /// Absent unless it has a vote. While they are being refilled, its state is resyncing.
    #[serde(default)]
    pub logs: Option<Logs>,
    /// It holds no pages or runs.
    #[serde(default)]
    pub vote_only: bool,
    /// Writes of fenced members that it has turned away since its server started.
    pub refused_writes: Option<u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub pid: Option<u32>,
    pub address: Address,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub path: Option<PathBuf>,
    pub failure_group: u16,
    /// The highest that its program supports, if it is running.
    pub newest_level: Option<Level>,
    /// Which release it runs, if this program cannot talk to that.
    pub other_release: Option<String>,
    /// Why it did not answer, if it did not.
    pub unreachable: Option<String>,
    /// It has restarted without what it is known to have held, and no epoch has taken it back yet.
    #[serde(default)]
    pub blank_or_old: bool,
    pub capacity_bytes: u64,
    /// The capacity that its device must have, if it has less and so is kept out.
    #[serde(default)]
    pub needed_bytes: Option<u64>,
    pub used_bytes: Option<u64>,
    /// Its share of the free space that only deleting and compacting may use.
    pub headroom_bytes: Option<u64>,
    pub resync: Option<ResyncProgress>,
    /// For how long its device has had work and finished none.
    pub stalled_ms: Option<f64>,
    /// `io_uring` or `threads`, if it answered.
    pub engine: Option<String>,
    /// The most that its device is known to write whole or not at all.
    pub sector_bytes: Option<u32>,
    /// Since its server started.
    pub counters: Option<conclave_disk::Counters>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum DiskState {
    Online,
    Offline,
    Resyncing,
    /// It was silent, but no epoch is known to have taken it out. In JSON this is `null`.
    #[serde(untagged)]
    Unknown,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct EpochStatus {
    pub epoch: Epoch,
    /// When it was proposed, in milliseconds since 1970.
    pub unix_ms: u64,
    pub events: Vec<String>,
    /// Whether a member was put out that had not asked to leave.
    pub evicts: bool,
    /// The longest that a member evicted in this epoch had been unheard, or cut off.
    pub detection_ms: Option<f64>,
    pub fencing_ms: Option<f64>,
    pub recovery_ms: Option<f64>,
}

impl Status {
    /// The control node, if it runs a release that cannot tell when a vote disk has the logs.
    pub fn earlier_control_node(&self) -> Option<NodeId> {
        let control = self.instances.iter().find(|it| Some(it.id) == self.control)?;
        (control.newest_level? < Level::V0_7).then_some(control.id)
    }

    /// Asks every disk and every instance. Those that are silent cost one timeout between them.
    pub async fn collect(
        runtime: &Runtime,
        deployment: &Deployment,
        settings: &conclave_cluster::Settings,
    ) -> Result<Self, conclave_cluster::Error> {
        let config = &deployment.config;
        let (mut seen, reports) = ask_everyone(runtime, deployment, settings).await?;
        let control = reports.values().flatten().find(|report| report.storage.is_some());
        let word = logs::learn_from(&mut seen, control);
        let logs_on = |disk| Logs::on(disk, &seen, word);
        let storage = control.and_then(|report| report.storage.as_ref());
        let usage = storage.map_or(&[][..], |storage| &storage.disks);
        let disks = seen.view.as_ref().map_or(config.disks.clone(), |view| config.disks_in(view));
        let is_added = |it: &&DiskConfig| {
            seen.view.as_ref().is_none_or(|view| view.disks.contains_key(&it.id))
        };
        let instance = |it: &InstanceConfig| instance_status(it, &seen, &reports);
        let instances = Vec::from_iter(config.instances.iter().map(instance));
        let (epoch, formatted) = epoch_and_format(&seen, &reports).unzip();
        let lost_mirror_sets = lost_mirror_sets(&seen);
        let takes_work = instances.iter().any(|it| it.state == InstanceState::Serving);
        let disk_waits = reports.values().flatten().flat_map(|report| report.disk_waits.clone());
        let disk_waits = disk_waits
            .chain(wait_of_a_restarted_disk(&seen).filter(|_| takes_work))
            .chain(wait_for_vote_slots(&seen));
        let (role, mut standby_through) = (seen.view.as_ref().map(|view| view.role()), None);
        if role == Some(Role::Standby) && storage.is_some() {
            let (cluster, own) =
                (crate::backup::Cluster::new(runtime, deployment), Default::default());
            let standing =
                runtime.timeout(settings.suspicion, conclave_standby::look(&cluster, &own)).await;
            standby_through = standing.ok().and_then(|it| Some(it.ok()?.progress?.through));
        }
        Ok(Self {
            epoch,
            role,
            standby_through,
            level: seen.view.as_ref().map(|view| view.level),
            control: seen
                .view
                .as_ref()
                .and_then(|view| view.contains(view.control).then_some(view.control.node)),
            formatted,
            serving: is_serving(&instances, &seen, &lost_mirror_sets),
            stalled: progress_of(&instances).is_stalled(),
            runs: Runs::of(&instances),
            homes: HomeStatus::all(&instances),
            sites: SiteStatus::all(&seen, &instances),
            ios_per_commit: progress_of(&instances).ios_per_commit(),
            wrong_clocks: wrong_clocks(reports.values().flatten()),
            lost_mirror_sets,
            disk_waits: disk_waits.collect(),
            settled: seen.settled,
            vote_majority: seen.has_vote_majority,
            tolerance: Tolerance::now(
                &Vec::from_iter(disks.iter().filter(is_added).cloned()),
                |disk| logs_on(disk).map_or(seen.view.is_some(), Logs::counts),
                is_all_mirrored(&seen),
            ),
            instances,
            disks: disks.iter().map(|it| disk_status(it, &seen, usage, logs_on(it.id))).collect(),
            disks_have_changed: seen.view.as_ref().is_some_and(|it| !config.has_the_disks_of(it)),
            rebalancing: storage.and_then(|storage| storage.rebalancing.clone()),
            scrub: Scrub::of_reports(
                reports.values().flatten().filter_map(|report| report.scrub.clone()),
            ),
            stream: reports.values().flatten().find_map(|report| report.stream.clone()),
            certificates_expire_unix_ms: deployment.credentials.expiry().map(unix_ms),
            history: seen.history.iter().map(epoch_status).collect(),
            last_failover: None,
        })
    }

    /// The same, taking a process for silent after `patience`.
    pub async fn glance(
        runtime: &Runtime,
        deployment: &Deployment,
        patience: Duration,
    ) -> Result<Self, conclave_cluster::Error> {
        let settings = conclave_cluster::Settings { suspicion: patience, ..Default::default() };
        Self::collect(runtime, deployment, &settings).await
    }

    pub fn progress(&self) -> Progress {
        progress_of(&self.instances)
    }

    /// What a cold start would have to give up now, if it waits for the disks that do not answer.
    pub fn missing_disks(&self) -> Option<MissingDisks> {
        let missing = self.disks.iter().filter(|disk| disk.unreachable.is_some());
        let disks = BTreeSet::from_iter(missing.map(|disk| disk.id));
        Some(MissingDisks { epoch: self.epoch?, disks }).filter(|it| !it.disks.is_empty())
    }

    pub fn all_serve(&self) -> bool {
        self.instances.iter().all(|instance| instance.state == InstanceState::Serving)
    }
}

/// An instance that is not serving refuses its clients as it should.
fn progress_of(instances: &[InstanceStatus]) -> Progress {
    let serving = instances.iter().filter(|it| it.state == InstanceState::Serving);
    serving.filter_map(|it| it.progress).sum()
}

fn is_serving(
    instances: &[InstanceStatus],
    seen: &Observation,
    lost_mirror_sets: &[Vec<DiskId>],
) -> Option<bool> {
    let any = |state| instances.iter().any(|it| it.state == state);
    if any(InstanceState::Serving) && seen.has_vote_majority && lost_mirror_sets.is_empty() {
        return Some(true);
    }
    let may_serve = (any(InstanceState::Serving) || any(InstanceState::Unknown))
        && (seen.has_vote_majority || are_votes_unheard(seen))
        && lost_mirror_sets.iter().all(|set| set.iter().any(|&disk| is_unheard(seen, disk)));
    (!may_serve).then_some(false)
}

/// One that this program cannot talk to says as little.
fn is_silent(seen: &Observation, disk: DiskId) -> bool {
    use conclave_disk::Error::{OtherRelease, Refused, Silent};
    matches!(seen.disks[&disk], Err(Silent | OtherRelease(_) | Refused(_)))
}

/// Whether the disk was silent, and may be in use for all that the others say.
fn is_unheard(seen: &Observation, disk: DiskId) -> bool {
    let recorded = seen.view.as_ref().and_then(|view| view.disks.get(&disk));
    is_silent(seen, disk)
        && recorded.is_none_or(|it| it.state != conclave_cluster::DiskState::Offline)
}

/// Whether a majority of the vote disks is missing only for want of the silent ones.
fn are_votes_unheard(seen: &Observation) -> bool {
    let Some(view) = &seen.view else {
        return seen.disks.keys().any(|&disk| is_silent(seen, disk));
    };
    let voters = || view.disks.iter().filter(|(_, disk)| disk.vote).map(|(&id, _)| id);
    let may_vote = |id| seen.disks[&id].is_ok() && !seen.blank_or_old.contains(&id);
    let possible = voters().filter(|&id| may_vote(id) || is_silent(seen, id));
    !seen.has_vote_majority && 2 * possible.count() > voters().count()
}

/// Blank disks are believed only if no instance knows better.
fn epoch_and_format(seen: &Observation, reports: &Reports) -> Option<(Epoch, bool)> {
    let recorded = seen.view.as_ref().map(|view| (view.epoch, seen.formatted));
    let reported = reports.values().flatten().filter_map(|report| report.epoch).max();
    let blank = seen.disks.values().any(Result::is_ok).then_some((Epoch(0), false));
    recorded.or(reported.map(|epoch| (epoch, true))).or(blank)
}

fn lost_mirror_sets(seen: &Observation) -> Vec<Vec<DiskId>> {
    let sets = seen.view.iter().flat_map(|view| &view.mirror_sets);
    sets.filter(|set| !set.iter().any(|&disk| has_current_data(seen, disk))).cloned().collect()
}

fn is_all_mirrored(seen: &Observation) -> bool {
    let mut disks = seen.view.iter().flat_map(|view| view.mirror_sets.iter().flatten());
    disks.all(|&disk| has_current_data(seen, disk))
}

fn has_current_data(seen: &Observation, disk: DiskId) -> bool {
    seen.view.as_ref().is_some_and(|view| view.is_online(disk))
        && seen.disks[&disk].is_ok()
        && !seen.blank_or_old.contains(&disk)
}

/// No epoch may take a restarted disk back without its mirror. The members then stay, and know of no wait.
fn wait_of_a_restarted_disk(seen: &Observation) -> Option<DiskWait> {
    let view = seen.view.as_ref()?;
    let online =
        |set: &[DiskId]| Vec::from_iter(set.iter().copied().filter(|it| view.is_online(*it)));
    let has_restarted =
        |disk: &DiskId| seen.disks[disk].as_ref().is_ok_and(|it| it.boot != view.disks[disk].boot);
    let sets = view.mirror_sets.iter().map(|set| online(set));
    let mirrors = sets.filter(|set| set.iter().any(has_restarted)).flatten();
    let missing = BTreeSet::from_iter(mirrors.filter(|disk| seen.disks[disk].is_err()));
    (!missing.is_empty()).then(|| DiskWait { need: Need::LogEnd, disks: Vec::from_iter(missing) })
}

/// Enough disks may vote, but no epoch can do without those that are missing, since too few others are current.
fn wait_for_vote_slots(seen: &Observation) -> Option<DiskWait> {
    let vote_slots = seen.view.as_ref().filter(|_| seen.has_vote_majority)?.vote_slots();
    let online =
        vote_slots.iter().filter(|vote_slot| vote_slot.online).map(|vote_slot| vote_slot.disk);
    let (present, disks): (Vec<_>, Vec<_>) = online.partition(|disk| seen.disks[disk].is_ok());
    let waits = 2 * present.len() < vote_slots.len() && !disks.is_empty();
    waits.then_some(DiskWait { need: Need::LogEnd, disks })
}

/// An instance that was silent is absent.
type Reports = BTreeMap<NodeId, Result<Report, Unreported>>;

#[derive(Clone, Copy)]
enum Unreported {
    Unreachable,
    OtherRelease(Offer),
    /// It runs, but does not accept this host's secrets.
    Refused,
}

/// While an instance is silent the disks are asked again and again. So their word is fresh, and the
/// wait ends as soon as they say that it has been evicted.
async fn ask_everyone(
    runtime: &Runtime,
    deployment: &Deployment,
    settings: &conclave_cluster::Settings,
) -> Result<(Observation, Reports), conclave_cluster::Error> {
    let (instances, cluster) = (&deployment.config.instances, deployment.cluster_config(settings));
    let (reports, deadline) = (Watched::new(Reports::new()), runtime.now() + settings.suspicion);
    let ask = async |instance: &InstanceConfig| {
        let report =
            ask_for_report(runtime, deployment, instance).await.map_err(|error| match error {
                conclave_transport::Error::OtherRelease(other) => {
                    Unreported::OtherRelease(other.theirs)
                }
                _ if error.is_about_credentials() => Unreported::Refused,
                _ => Unreported::Unreachable,
            });
        reports.update(|reports| reports.insert(instance.id, report));
    };
    let observing = async {
        loop {
            let seen = conclave_cluster::observe(runtime, &cluster).await?;
            let is_evicted = |id| seen.nodes[&id].state == NodeState::Evicted;
            let complete = reports.wait_until(|reports| {
                instances.iter().all(|it| reports.contains_key(&it.id) || is_evicted(it.id))
            });
            if runtime.timeout(settings.beat_period, complete).await.is_ok()
                || runtime.now() >= deadline
            {
                return Ok((seen, reports.get()));
            }
        }
    };
    match select(pin!(observing), pin!(join_all(instances.iter().map(ask)))).await {
        Either::Left((outcome, _)) => outcome,
        Either::Right((_, observing)) => observing.await,
    }
}

fn instance_status(
    instance: &InstanceConfig,
    seen: &Observation,
    reports: &Reports,
) -> InstanceStatus {
    let (node, report) = (seen.nodes[&instance.id], reports.get(&instance.id));
    let last = Member { node: instance.id, incarnation: node.incarnation };
    let member = seen.view.as_ref().is_some_and(|view| view.contains(last));
    let state = match (report, node.state) {
        (Some(Ok(report)), _) if member && report.serving && report.member == Some(last) => {
            InstanceState::Serving
        }
        (Some(Ok(report)), _) if report.serving && are_votes_unheard(seen) => {
            InstanceState::Serving
        }
        (Some(Ok(report)), _) if report.draining => InstanceState::Draining,
        (Some(Err(Unreported::OtherRelease(_) | Unreported::Refused)), _) => InstanceState::Unknown,
        (None, NodeState::Down) if are_votes_unheard(seen) => InstanceState::Unknown,
        (_, NodeState::Evicted) => InstanceState::Evicted,
        (Some(Ok(_)), _) | (_, NodeState::Joining) => InstanceState::Joining,
        // If all are silent, none may be left to evict it.
        (None, NodeState::Member) if reports.values().all(Result::is_err) => InstanceState::Unknown,
        // Perhaps only this command is cut off from it. If not, it will soon be evicted.
        (None, NodeState::Member) => InstanceState::Serving,
        (None, NodeState::Down) if !member && node.incarnation > Incarnation(0) => {
            InstanceState::Evicted
        }
        _ => InstanceState::Down,
    };
    InstanceStatus {
        id: instance.id,
        state,
        incarnation: node.incarnation,
        member,
        pid: None,
        sql: instance.sql.clone(),
        newest_level: node.newest_level.filter(|_| node.state == NodeState::Member),
        other_release: match report {
            Some(Err(Unreported::OtherRelease(offer))) => Some(offer.to_string()),
            _ => None,
        },
        heartbeat_ms: node
            .heartbeat_latency
            .filter(|_| state != InstanceState::Evicted)
            .map(milliseconds),
        slow: node.slowness.filter(|_| state != InstanceState::Down),
        standstills: report.into_iter().flatten().flat_map(|it| it.standstills.clone()).collect(),
        progress: report.and_then(|report| report.as_ref().ok()?.progress),
        activity: report.and_then(|report| report.as_ref().ok()?.activity.clone()),
        catalog_error: report.and_then(|report| report.as_ref().ok()?.catalog_error.clone()),
    }
}

/// Every instance tells of a disk's clock, and one account is enough.
fn wrong_clocks<'a>(reports: impl Iterator<Item = &'a Report>) -> Vec<conclave_stream::WrongClock> {
    let all = reports.flat_map(|report| &report.wrong_clocks);
    BTreeMap::from_iter(all.map(|clock| (clock.owner, *clock))).into_values().collect()
}

fn disk_status(
    disk: &DiskConfig,
    seen: &Observation,
    usage: &[DiskUsage],
    logs: Option<Logs>,
) -> DiskStatus {
    let recorded = seen.view.as_ref().and_then(|view| view.disks.get(&disk.id));
    let answer = seen.disks[&disk.id].as_ref();
    // The record of a cluster with no instance running says nothing of what has happened since.
    let is_as_recorded = |boot| answer.is_ok_and(|header| header.boot == boot);
    let state = match recorded.filter(|it| is_as_recorded(it.boot)).map(|it| it.state) {
        _ if is_unheard(seen, disk.id) => DiskState::Unknown,
        _ if logs == Some(Logs::Refilling) => DiskState::Resyncing,
        Some(conclave_cluster::DiskState::Online) => DiskState::Online,
        Some(conclave_cluster::DiskState::Resyncing) => DiskState::Resyncing,
        Some(conclave_cluster::DiskState::Offline) | None => DiskState::Offline,
    };
    let usage = usage.iter().find(|usage| usage.disk == disk.id);
    DiskStatus {
        id: disk.id,
        state,
        vote: recorded.map_or(disk.vote, |recorded| recorded.vote),
        logs,
        vote_only: disk.vote_only,
        refused_writes: answer.ok().map(|header| header.refused_writes),
        pid: None,
        address: disk.address.clone(),
        path: None,
        failure_group: recorded.map_or(disk.failure_group, |recorded| recorded.failure_group),
        newest_level: answer.ok().map(|header| header.newest_level),
        other_release: match answer {
            Err(conclave_disk::Error::OtherRelease(other)) => Some(other.theirs.to_string()),
            _ => None,
        },
        unreachable: answer.err().map(ToString::to_string),
        blank_or_old: seen.blank_or_old.contains(&disk.id),
        capacity_bytes: answer
            .map_or(recorded.map_or(0, |it| it.capacity), |header| header.capacity),
        needed_bytes: recorded
            .map(|it| it.capacity)
            .filter(|&needed| answer.is_ok_and(|header| header.capacity < needed)),
        used_bytes: usage.map(|usage| usage.used_bytes),
        headroom_bytes: usage.map(|usage| usage.headroom_bytes),
        resync: usage.and_then(|usage| usage.resync).filter(|it| it.total_bytes > 0),
        stalled_ms: answer.ok().map(|header| milliseconds(header.stalled_for)),
        engine: answer.ok().map(|it| if it.uses_io_uring { "io_uring" } else { "threads" }.into()),
        sector_bytes: answer.ok().map(|header| header.sector_bytes),
        counters: answer.ok().map(|header| header.counters),
    }
}

fn epoch_status(summary: &EpochSummary) -> EpochStatus {
    let detection = summary.detection();
    EpochStatus {
        epoch: summary.epoch,
        unix_ms: unix_ms(summary.proposed_at()),
        events: summary.events.iter().map(Event::to_string).collect(),
        evicts: detection.is_some(),
        detection_ms: detection.map(milliseconds),
        fencing_ms: summary.timing.fencing.map(milliseconds),
        recovery_ms: summary.timing.recovery.map(milliseconds),
    }
}

/// Milliseconds since 1970, as all JSON gives a time.
pub fn unix_ms(time: SystemTime) -> u64 {
    time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_millis() as u64
}

pub(crate) fn milliseconds(duration: Duration) -> f64 {
    duration.as_micros() as f64 / 1000.0
}
