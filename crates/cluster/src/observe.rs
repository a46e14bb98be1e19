//! Looking at a cluster from outside, without joining it or changing anything.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use conclave_disk::{ControlClient, Endpoint, FenceRecord, Header, Slot, Survey};
use conclave_runtime::Runtime;
use conclave_types::{DiskId, Incarnation, Level, Member, NodeId, codec};
use futures::future::join_all;

use crate::evidence::{Condition, Shown};
use crate::lineage::prevailing;
use crate::record::{FORMATTER, Record};
use crate::report::Report;
use crate::{Config, EpochSummary, Error, Event, Reason, Settings, Slowness, View};

/// What the disks say of the cluster.
#[derive(Clone, Debug)]
pub struct Observation {
    /// The newest epoch that is on any disk that answered. `None` if they are all blank.
    pub view: Option<View>,
    /// Whether nodes may join: `false` until a format has been finished.
    pub formatted: bool,
    /// Whether that epoch is in force. If not, it is being fenced, or is waiting for a disk.
    pub settled: bool,
    /// Whether a majority of the vote disks answered, not counting `blank_or_old` ones.
    pub has_vote_majority: bool,
    /// The disks that have restarted without what they are known to have held, and that no epoch has taken back.
    pub blank_or_old: BTreeSet<DiskId>,
    /// Oldest first.
    pub history: Vec<EpochSummary>,
    pub nodes: BTreeMap<NodeId, NodeStatus>,
    /// Where the members listen.
    pub addresses: BTreeMap<NodeId, crate::NodeAddresses>,
    pub disks: BTreeMap<DiskId, Result<Header, conclave_disk::Error>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct NodeStatus {
    pub state: NodeState,
    /// The last one admitted, or zero.
    pub incarnation: Incarnation,
    /// How long a majority of the vote disks took to answer its last heartbeat.
    pub heartbeat_latency: Option<Duration>,
    /// How some member finds it slow, or how it was when it was last evicted.
    pub slowness: Option<Slowness>,
    /// The highest that the program of that incarnation supports.
    pub newest_level: Option<Level>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum NodeState {
    /// In the view, and connected to a vote disk.
    Member,
    /// Asking to be admitted.
    Joining,
    /// Out of the view, though its process does not seem to have ended: paused or cut off.
    Evicted,
    Down,
}

/// Asks every disk once. One that does not answer costs [`Settings::suspicion`].
pub async fn observe(runtime: &Runtime, config: &Config) -> Result<Observation, Error> {
    let (mut surveys, mut record) = find_disks(runtime, config).await?;
    record.iter().for_each(|record| refuse_strangers(&mut surveys, record));

    let answered = |disk| surveys.get(&disk).and_then(|survey| survey.as_ref().ok());
    let beats = freshest_beats(surveys.values().flatten());
    for (_, report) in beats.values() {
        record.iter_mut().for_each(|record| record.add_timings(&report.timings));
    }
    let members = record.iter().flat_map(|record| &record.view.members).map(|member| &member.node);
    let nodes = config.nodes.keys().chain(members).filter(|&&node| node != FORMATTER);
    let status = |node| node_status(node, record.as_ref(), &beats, &config.settings);
    let recorded = |disk| answered(disk).map(|it| it.header.recorded).unwrap_or_default();
    let blank_or_old =
        record.as_ref().map(|it| blank_or_old(&surveys, &it.view)).unwrap_or_default();
    let may_vote = |disk| answered(disk).is_some() && !blank_or_old.contains(&disk);
    let has_majority = |it: &Record| it.holds_on_vote_majority(may_vote);
    let member_infos = record.iter().flat_map(|record| record.admitted());
    Ok(Observation {
        addresses: member_infos
            .filter_map(|it| Some((it.member.node, it.addresses.clone()?)))
            .collect(),
        nodes: nodes.map(|&node| (node, status(node))).collect(),
        formatted: record.as_ref().is_some_and(|record| record.formatted),
        settled: record.as_ref().is_some_and(|record| record.is_settled(recorded)),
        has_vote_majority: record.as_ref().is_some_and(has_majority),
        blank_or_old,
        history: record.as_ref().map(|record| record.history.clone()).unwrap_or_default(),
        view: record.map(|mut record| {
            record.view.members.retain(|member| member.node != FORMATTER);
            record.view
        }),
        disks: surveys.iter().map(|(&id, it)| (id, it.clone().map(|it| it.header))).collect(),
    })
}

pub(crate) type Surveys = BTreeMap<DiskId, Result<Survey, conclave_disk::Error>>;

/// Asks every disk that is configured, remembered or recorded, and finds the newest record.
pub(crate) async fn find_disks(
    runtime: &Runtime,
    config: &Config,
) -> Result<(Surveys, Option<Record>), Error> {
    let addresses = config.disks.iter().map(|(&id, disk)| (id, disk.address.clone())).collect();
    let mut surveys = survey_all(runtime, config, addresses).await;
    let mut record = newest_record(&surveys)?;
    if !record.as_ref().is_some_and(|it| it.holds_on_vote_majority(|id| answers(&surveys, id))) {
        surveys.extend(survey_remembered(runtime, config, record.as_ref()).await);
        record = newest_record(&surveys)?;
    }
    // An outdated configuration leads to an outdated record, and that to the disks added since.
    while let Some(disks) = record.as_ref().map(|record| &record.view.disks) {
        let added = disks.iter().filter(|(id, _)| !surveys.contains_key(id));
        let added = BTreeMap::from_iter(added.map(|(&id, disk)| (id, disk.address.clone())));
        if added.is_empty() {
            break;
        }
        surveys.extend(survey_all(runtime, config, added).await);
        record = newest_record(&surveys)?;
    }
    Ok((surveys, record))
}

pub(crate) async fn survey_all(
    runtime: &Runtime,
    config: &Config,
    addresses: BTreeMap<DiskId, String>,
) -> Surveys {
    let survey = |(disk, address)| async move {
        let (endpoint, settings) = (Endpoint { disk, address }, &config.settings);
        let client = ControlClient::new(runtime, &config.credentials, endpoint, &settings.disk);
        let answer = runtime.timeout(settings.suspicion, client.survey()).await;
        (disk, answer.unwrap_or(Err(conclave_disk::Error::Silent)))
    };
    join_all(addresses.into_iter().map(survey)).await.into_iter().collect()
}

pub(crate) fn blank_or_old(surveys: &Surveys, view: &View) -> BTreeSet<DiskId> {
    let headers = || surveys.values().flatten().map(|survey| &survey.header);
    let recorded = headers().map(|header| header.recorded).max().unwrap_or_default();
    let has_gone_back = |header: &&Header| {
        let condition = |disk| Shown::from(*header).condition(disk, recorded);
        view.disks.get(&header.disk).map(condition) == Some(Condition::RolledBack)
    };
    headers().filter(has_gone_back).map(|header| header.disk).collect()
}

fn answers(surveys: &Surveys, disk: DiskId) -> bool {
    surveys.get(&disk).is_some_and(Result::is_ok)
}

/// Leaves out those that hold nothing of the history of `known`: the configuration says which cluster is
/// meant, and the remembered disks may be those of the database that it has replaced.
pub(crate) async fn survey_remembered(
    runtime: &Runtime,
    config: &Config,
    known: Option<&Record>,
) -> Surveys {
    let is_ours = |fence: &FenceRecord| {
        let held = Record::decode(&fence.payload);
        held.is_ok_and(|held| known.is_none_or(|known| known.is_related_to(&held)))
    };
    let mut surveys = survey_all(runtime, config, config.remembered_disks.clone()).await;
    surveys.retain(|_, it| it.as_ref().is_ok_and(|it| it.record.as_ref().is_some_and(is_ours)));
    surveys
}

/// The records that the disks hold.
pub(crate) fn records_in(surveys: &Surveys) -> Result<Vec<(DiskId, Record)>, Error> {
    let fences =
        surveys.iter().filter_map(|(&id, it)| Some((id, it.as_ref().ok()?.record.as_ref()?)));
    let decoded = fences.map(|(id, fence)| Ok((id, Record::decode(&fence.payload)?)));
    let (records, unreadable): (Vec<_>, Vec<_>) = decoded.partition(Result::is_ok);
    // One disk from an older release must not hide the state of the rest.
    if records.len() > unreadable.len() { records } else { unreadable }.into_iter().collect()
}

pub(crate) fn newest_record(surveys: &Surveys) -> Result<Option<Record>, Error> {
    let records = records_in(surveys)?;
    Ok(prevailing(&Vec::from_iter(records.iter().map(|(id, record)| (*id, record)))).cloned())
}

/// Takes the disks that hold another history than `record` for absent, as the members do.
pub(crate) fn refuse_strangers(surveys: &mut Surveys, record: &Record) {
    for (disk, survey) in surveys {
        let Ok(Survey { record: fence, header, .. }) = survey else { continue };
        let held = fence.as_ref().map(|fence| Record::decode(&fence.payload));
        let is_kept = record.events().contains(&Event::MinorityOpened)
            && record.view.disks.get(disk).is_some_and(|it| it.in_group());
        *survey = Err(match held {
            Some(Ok(held)) if is_kept && record.lineage.supersedes(&held.lineage) => {
                conclave_disk::Error::NotYetOpened
            }
            held if record.lineage.has_given_up(header.recorded)
                || !held.iter().all(|it| it.as_ref().is_ok_and(|it| it.is_related_to(record))) =>
            {
                conclave_disk::Error::OtherHistory
            }
            _ => continue,
        });
    }
}

/// The latest heartbeat of each node, preferring one whose connection is open.
fn freshest_beats<'a>(
    surveys: impl Iterator<Item = &'a Survey>,
) -> BTreeMap<NodeId, (&'a Slot, Report)> {
    let mut slots: Vec<&Slot> = surveys.flat_map(|survey| &survey.slots).collect();
    slots.sort_by_key(|slot| (slot.member, slot.connected, std::cmp::Reverse(slot.age)));
    let decoded =
        |slot: &'a Slot| Some((slot.member.node, (slot, codec::decode(&slot.payload).ok()?)));
    slots.into_iter().filter_map(decoded).collect()
}

fn slowness_at_eviction(record: &Record, life: Member) -> Option<Slowness> {
    record.history.iter().flat_map(|summary| &summary.events).find_map(|event| match *event {
        Event::Evicted { member, reason: Reason::Slow(how), .. } if member == life => Some(how),
        _ => None,
    })
}

fn node_status(
    node: NodeId,
    record: Option<&Record>,
    beats: &BTreeMap<NodeId, (&Slot, Report)>,
    settings: &Settings,
) -> NodeStatus {
    let member_info = record.and_then(|record| record.member_infos.get(&node));
    let beat = beats.get(&node).filter(|(slot, _)| slot.connected);
    let mut judges = beats.values().filter(|(slot, report)| {
        let is_member = record.is_some_and(|it| it.member_with(report.member_info.token).is_some());
        is_member && slot.age < settings.node_timeout
    });
    let suspected = judges.find_map(|(_, report)| {
        report.slow_nodes.get(&node).copied().filter(|it| *it != Slowness::Loading)
    });
    let state = beat.map_or(NodeState::Down, |(slot, report)| {
        let is_admitted =
            member_info.is_some_and(|member_info| member_info.token == report.member_info.token);
        if record.is_some_and(|record| record.member_with(report.member_info.token).is_some()) {
            NodeState::Member
        } else if is_admitted {
            NodeState::Evicted
        } else if slot.age < settings.cut_timeout {
            NodeState::Joining
        } else {
            NodeState::Down
        }
    });
    NodeStatus {
        state,
        incarnation: member_info
            .map(|member_info| member_info.member.incarnation)
            .unwrap_or_default(),
        slowness: suspected.or_else(|| slowness_at_eviction(record?, member_info?.member)),
        newest_level: member_info.map(|member_info| member_info.newest_level),
        heartbeat_latency: beat.map(|(_, report)| report.vote_latency),
    }
}
