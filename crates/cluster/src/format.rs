//! Making blank disks into a cluster.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use conclave_disk::Survey;
use conclave_runtime::Runtime;
use conclave_types::{DiskId, Epoch, Incarnation, Member, NodeId};

use crate::change::check_vote_count;
use crate::observe::survey_all;
use crate::record::{FORMATTER, MemberInfo, Record, Token};
use crate::{Config, Disk, DiskEvent, DiskState, Error, Event, Membership, ProposeError, Timeline};

/// How long the disks get to answer, as they may have just been started, and then to vote.
pub(crate) const PATIENCE: Duration = Duration::from_secs(10);

/// Makes the configured disks a cluster whose only member is the caller, as node [`FORMATTER`]. The
/// caller lays out whatever else the disks should hold, then calls [`Membership::finish_format`].
/// Until then no node can join, and formatting may be started over.
pub async fn format(runtime: &Runtime, config: &Config) -> Result<Membership, Error> {
    let membership = resume_format(runtime, config).await?;
    membership.start_format_over().await?;
    Ok(membership)
}

/// Like [`format()`], but keeps whatever an unfinished attempt has laid out.
pub async fn resume_format(runtime: &Runtime, config: &Config) -> Result<Membership, Error> {
    resume(runtime, config, false).await
}

/// Like [`resume_format`], and every epoch from here on says that the format is a restore.
pub async fn resume_restore(runtime: &Runtime, config: &Config) -> Result<Membership, Error> {
    let membership = resume(runtime, config, true).await?;
    let mark = |draft: &mut Record, _: &_| {
        if !std::mem::replace(&mut draft.is_restore, true) {
            draft.note(Event::StorageRootChanged);
        }
        Ok(())
    };
    membership.agent().amend(mark).await?;
    Ok(membership)
}

async fn resume(runtime: &Runtime, config: &Config, is_restore: bool) -> Result<Membership, Error> {
    let vote_disks = config.disks.values().filter(|disk| disk.vote).count();
    check_vote_count(vote_disks).map_err(ProposeError::from)?;
    let surveys = survey_every_disk(runtime, config).await?;
    let mut base = Record { is_restore, ..Record::genesis(blank_disks(config, &surveys)) };
    base.view.level = config.settings.first_level;
    for record in unfinished_records(&surveys)? {
        base = std::cmp::max_by_key(base, record, Record::epoch);
    }
    let joining = Membership::obtain(runtime, config, FORMATTER, Some(base));
    let membership = runtime.timeout(PATIENCE, joining).await.map_err(|_| Error::NotAdmitted)??;
    // The ballot may have carried an earlier attempt's last step, which no disk had shown.
    let (record, _) = membership.agent().know(|it| it.evidence()).expect("a member has a record");
    if record.formatted {
        runtime.probe("cluster: a formatter completed the last step of another");
        let disk = record.view.vote_disks().next().expect("some disks vote");
        return Err(Error::AlreadyFormatted(disk));
    }
    Ok(membership)
}

impl Membership {
    /// Whether any attempt at this format was begun by [`resume_restore`].
    pub fn is_restore(&self) -> bool {
        self.agent().know(|it| it.record.as_ref().is_some_and(|record| record.is_restore))
    }

    /// Forgets what [`resume_format`] kept.
    pub async fn start_format_over(&self) -> Result<(), ProposeError> {
        let (zones, level) = (self.agent().config.zones.clone(), self.settings().first_level);
        let start_over = move |draft: &mut Record, _: &_| {
            forget_earlier_attempt(draft);
            // The earlier attempt may have been for a database of another level.
            if !draft.formatted && std::mem::replace(&mut draft.view.level, level) != level {
                draft.note(Event::LevelRaised(level));
            }
            if draft.formatted { Ok(()) } else { draft.set_zones(&zones) }
        };
        self.agent().amend(start_over).await.map(drop)
    }

    /// Ends what [`format()`] began, and leaves the cluster to the nodes.
    pub async fn finish_format(&self) -> Result<(), ProposeError> {
        self.finish_format_after(BTreeMap::new(), None).await
    }

    /// Like [`Membership::finish_format`], for data that comes from another cluster and may name
    /// its members. Here the lives up to `lives` count as evicted, and are never given out. With a
    /// `followed` timeline, it is a standby.
    pub async fn finish_format_after(
        &self,
        lives: BTreeMap<NodeId, Incarnation>,
        followed: Option<u64>,
    ) -> Result<(), ProposeError> {
        let finish = move |draft: &mut Record, _: &_| {
            if !std::mem::replace(&mut draft.formatted, true) {
                for (&node, &incarnation) in lives.iter().filter(|(node, _)| **node != FORMATTER) {
                    let member = Member { node, incarnation };
                    draft.view.latest_lives.insert(node, incarnation);
                    let (token, newest_level) = (Token(0), draft.view.level);
                    draft
                        .member_infos
                        .insert(node, MemberInfo { member, token, addresses: None, newest_level });
                }
                draft.view.timeline = Timeline::first(&draft.view);
                if let Some(followed) = followed {
                    draft.become_standby(followed, draft.view.timeline.id, &lives);
                }
                draft.note(Event::Formatted);
            }
            Ok(())
        };
        self.agent().amend(finish).await?;
        self.agent().end("the disks are formatted");
        Ok(())
    }
}

/// Fails unless every configured disk answers, and none holds a finished format.
pub async fn require_unformatted(runtime: &Runtime, config: &Config) -> Result<(), Error> {
    unfinished_records(&survey_every_disk(runtime, config).await?).map(drop)
}

fn unfinished_records(surveys: &BTreeMap<DiskId, Survey>) -> Result<Vec<Record>, Error> {
    let fences = surveys.iter().filter_map(|(&disk, it)| Some((disk, it.record.as_ref()?)));
    let decoded = fences.map(|(disk, fence)| match Record::decode(&fence.payload)? {
        record if record.formatted => Err(Error::AlreadyFormatted(disk)),
        record => Ok(record),
    });
    decoded.collect()
}

pub(crate) async fn survey_every_disk(
    runtime: &Runtime,
    config: &Config,
) -> Result<BTreeMap<DiskId, Survey>, Error> {
    let deadline = runtime.now() + PATIENCE;
    loop {
        let addresses = config.disks.iter().map(|(&id, disk)| (id, disk.address.clone())).collect();
        let surveys = survey_all(runtime, config, addresses).await.into_iter();
        let surveys = surveys.map(|(disk, survey)| match survey {
            Ok(survey) => Ok((disk, survey)),
            Err(source) => Err(Error::DiskUnreachable { disk, source }),
        });
        match surveys.collect() {
            Err(_) if runtime.now() < deadline => runtime.sleep(config.settings.beat_period).await,
            outcome => return outcome,
        }
    }
}

pub(crate) fn blank_disks(
    config: &Config,
    surveys: &BTreeMap<DiskId, Survey>,
) -> BTreeMap<DiskId, Disk> {
    let disks = config.disks.iter().map(|(&id, configured)| {
        let header = &surveys[&id].header;
        let mut disk = Disk::unseen(configured.address.clone(), configured.failure_group, Epoch(0));
        (disk.vote, disk.boot, disk.capacity) = (configured.vote, header.boot, header.capacity);
        disk.holds_data = configured.holds_data;
        disk.enter(DiskState::Online, Epoch(0));
        (id, disk)
    });
    disks.collect()
}

/// The disks hold nothing worth keeping yet, so none of them can be behind.
fn forget_earlier_attempt(draft: &mut Record) {
    if draft.formatted {
        return;
    }
    if !draft.view.storage_root.is_empty() || !draft.view.mirror_sets.is_empty() {
        (draft.view.storage_root, draft.view.mirror_sets) = (Bytes::new(), Vec::new());
        draft.note(Event::StorageRootChanged);
    }
    let behind = draft.view.group().filter(|(_, disk)| disk.state == DiskState::Resyncing);
    for disk in behind.map(|(id, _)| id).collect::<Vec<_>>() {
        draft.move_disk(disk, DiskState::Online, DiskEvent::Resynced);
    }
}
