//! Going on with a minority of the votes, on the operator's word that the rest is stopped for good.
//!
//! The majority may have gone on without these disks, and nothing on them could show it. So this is never
//! lossless. What it does promise is a database as of one moment: the disks that are kept were all current
//! in their newest record, and their vote slots have the redo of every page that was written. A vote slot that had only just
//! come online may lack some. Only the logs show that, so it is recovery that refuses.
//!
//! No ballot can decide the new record, so it is simply put on those disks. It begins a history of its own, in which
//! the others are strangers until they are blank (invariant 11). A cold start follows.

use std::collections::BTreeSet;
use std::time::Duration;

use conclave_disk::{BootId, ControlClient, Endpoint, Survey};
use conclave_runtime::{Bug, Runtime};
use conclave_types::{DiskId, Epoch, Level, NodeId};

use crate::format::PATIENCE;
use crate::observe::{Surveys, blank_or_old, find_disks, refuse_strangers};
use crate::record::{Hindsight, Record, Token};
use crate::{Config, DiskEvent, DiskState, Error, Event, MissingDisks, Reason};
use crate::{Role, Timeline, View};

/// So many epochs are skipped, so that the disks refuse the fences of a majority that was not stopped after all.
const EPOCHS_SKIPPED: u64 = 10_000;

/// Why the disks that answer cannot be opened by themselves.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Unopenable {
    #[error("no formatted disk answers; start the disk servers that are left")]
    NoDisks,
    #[error("the disks are those of {}; open the site with that release, and then upgrade", .0.release())]
    NeedsUpgrade(Level),
    #[error(
        "a majority of the vote disks answers, so nothing has to be opened; see `conclave status`"
    )]
    HasMajority,
    #[error("instance {0} is running; stop every instance first")]
    StillRunning(NodeId),
    #[error(
        "no current copy of the data of disk {0} answers; start every disk server that is left, or \
         restore a backup"
    )]
    LacksData(DiskId),
    #[error(
        "the vote disks that answer may lack commits of which the pages hold a part; start every \
         disk server that is left, or restore a backup"
    )]
    LacksRedo,
}

/// The disks that answer, and the record that would make them a cluster of their own.
pub struct Minority {
    /// What the operator has to give up. `None` if that was done, and the opening is only being finished.
    pub missing: Option<MissingDisks>,
    record: Record,
    targets: Vec<(Endpoint, BootId)>,
}

impl Minority {
    /// Changes nothing.
    pub async fn find(runtime: &Runtime, config: &Config) -> Result<Self, Error> {
        let (mut surveys, base) = find_disks(runtime, config).await?;
        let base = base.filter(|it| it.formatted).ok_or(Unopenable::NoDisks)?;
        let mut slots = surveys.values().flatten().flat_map(|survey| &survey.slots);
        if let Some(slot) = slots.find(|it| it.connected && it.age < config.settings.node_timeout) {
            return Err(Unopenable::StillRunning(slot.member.node).into());
        }
        let (record, missing) = if base.events().contains(&Event::MinorityOpened) {
            runtime.probe("cluster: the opening of a minority is resumed");
            (base, None)
        } else {
            refuse_strangers(&mut surveys, &base);
            let kept = choose_disks(runtime, &base.view, &surveys)?;
            let disks = base.view.disks.keys().copied().filter(|it| !kept.contains(it)).collect();
            let missing = MissingDisks { epoch: base.epoch(), disks };
            (break_away(runtime, &base, &kept, &surveys), Some(missing))
        };
        // The fence would hide that a disk has been swapped since the first attempt.
        let is_as_judged = |survey: &&Survey| {
            let held = survey.record.as_ref().and_then(|it| Record::decode(&it.payload).ok());
            survey.header.stamp >= record.view.disks[&survey.header.disk].held
                && held.is_some_and(|it| {
                    it.is_related_to(&record) || record.lineage.supersedes(&it.lineage)
                })
        };
        let mut targets = Vec::new();
        for (disk, recorded) in record.view.group() {
            let survey = surveys[&disk].as_ref().ok().filter(is_as_judged);
            let boot = survey.ok_or(Unopenable::LacksData(disk))?.header.boot;
            let address = config.disks.get(&disk).map_or(&recorded.address, |it| &it.address);
            targets.push((Endpoint { disk, address: address.clone() }, boot));
        }
        // Nothing can be decided until the voters have the record, so they get it last.
        targets.sort_by_key(|(endpoint, _)| record.view.disks[&endpoint.disk].vote);
        Ok(Self { missing, record, targets })
    }

    /// There is no way back from the first disk on. If it fails, find the minority and open it again.
    pub async fn open(self, runtime: &Runtime, config: &Config) -> Result<(), Error> {
        for (endpoint, boot) in self.targets {
            let (disk, settings) = (endpoint.disk, &config.settings.disk);
            let client = ControlClient::new(runtime, &config.credentials, endpoint, settings);
            let fence = client.fence(boot, self.record.to_fence(), false);
            let answer = runtime.timeout(PATIENCE, fence).await;
            answer
                .unwrap_or(Err(conclave_disk::Error::Silent))
                .map_err(|source| Error::DiskUnreachable { disk, source })?;
            runtime.probe("cluster: a disk of a minority is opened");
        }
        Ok(())
    }
}

/// Those that answer and were current, if they are enough.
fn choose_disks(
    runtime: &Runtime,
    view: &View,
    surveys: &Surveys,
) -> Result<BTreeSet<DiskId>, Unopenable> {
    let old = blank_or_old(surveys, view);
    let is_sound = |disk: &DiskId| surveys[disk].is_ok() && !old.contains(disk);
    let is_lax = runtime.planted(Bug("StaleSiteOpens"));
    if view.level < Level::OLDEST {
        return Err(Unopenable::NeedsUpgrade(view.level));
    } else if view.vote_disks().filter(is_sound).count() >= view.vote_majority() {
        return Err(Unopenable::HasMajority);
    }
    let has_data = |disk: &DiskId| is_sound(disk) && (view.is_online(*disk) || is_lax);
    if let Some(set) = view.mirror_sets.iter().find(|set| !set.iter().any(has_data)) {
        return Err(Unopenable::LacksData(set[0]));
    }
    // Only one failure group may lack a durable block, and no zone with data does.
    let online = view.vote_slots().into_iter().filter(|vote_slot| vote_slot.online);
    let (kept, lost): (Vec<_>, Vec<_>) = online.partition(|vote_slot| is_sound(&vote_slot.disk));
    let has_every_block = kept.iter().any(|vote_slot| {
        vote_slot.group != kept[0].group
            || vote_slot.zone_holds_data && lost.iter().all(|other| other.zone != vote_slot.zone)
    });
    if !has_every_block || kept.iter().all(|it| view.stale_vote_slots.contains(&it.disk)) {
        return Err(Unopenable::LacksRedo);
    }
    Ok(view.disks.keys().copied().filter(has_data).chain(kept.iter().map(|it| it.disk)).collect())
}

fn break_away(
    runtime: &Runtime,
    base: &Record,
    kept: &BTreeSet<DiskId>,
    surveys: &Surveys,
) -> Record {
    let recorded =
        surveys.values().flatten().map(|it| it.header.recorded).max().unwrap_or_default();
    let mut before = base.clone();
    before.view.epoch = Epoch(base.epoch().0 + EPOCHS_SKIPPED);
    let (timings, wall_clock) = (Default::default(), runtime.wall_clock());
    let mut record = before.successor(&Hindsight { recorded, timings, wall_clock });
    let (epoch, id) = (record.epoch(), runtime.random());
    record.note(Event::MinorityOpened);
    base.view.members.iter().for_each(|&it| record.evict(it, Reason::Left, Duration::ZERO));
    for &disk in base.view.disks.keys() {
        if !kept.contains(&disk) {
            // A server that the record names is not asked for its history, and this one may only be cut off.
            record.move_disk(disk, DiskState::Offline, DiskEvent::Silent).boot = BootId::default();
        }
        let entry = record.view.disks.get_mut(&disk).expect("a successor has the same disks");
        if let Some(Survey { header, .. }) =
            surveys[&disk].as_ref().ok().filter(|_| entry.in_group())
        {
            (entry.boot, entry.held, entry.since) = (header.boot, header.stamp, epoch);
        }
        if entry.behind.is_some() {
            entry.mark_rolled_back();
        }
    }
    let voters = kept.iter().copied().filter(|&disk| base.view.has_online_vote_slot(disk));
    record.view.keep_only_vote_slots(&voters.collect());
    (record.former_vote_disks, record.former_mirror_sets) = Default::default();
    if !runtime.planted(Bug("OpenedSiteKeepsLineage")) {
        record.lineage.break_away(Token(id));
    }
    let old = base.view.timeline;
    record.view.timeline = match base.view.role() {
        Role::Primary => Timeline { id, parent: Some(old.id), since: epoch },
        // The majority may have been promoted, and have committed on the old one.
        Role::Standby => Timeline { id, ..old },
        Role::Demoted => old,
    };
    record
}
