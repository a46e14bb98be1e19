//! Keeping out the disks that hold another history (invariant 11).

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use conclave_disk::{ControlClient, Error, Header};
use conclave_transport::OtherRelease;
use conclave_types::DiskId;

use super::Agent;
use crate::Error::UnknownFormat;
use crate::lineage::prevailing;
use crate::observe::{records_in, survey_all};
use crate::record::{FORMAT_WITHOUT_WHOLE_LOGS, Record};

/// The disks that were last found to hold a record of another history, and those records.
#[derive(Default)]
pub(crate) struct Strangers {
    held: BTreeMap<DiskId, Record>,
    /// Those whose servers run a release that this one cannot talk to.
    of_other_release: BTreeSet<DiskId>,
    /// Set if it was this node that had begun with the wrong history.
    pub right_record: Option<Record>,
}

impl Agent {
    /// Reads the record of a boot that has not answered before. Unless this succeeds, nothing that
    /// the disk says may be believed: its stamps count the epochs of whichever history it has.
    pub(super) async fn meet(&self, client: &ControlClient, header: &Header) -> Result<(), Error> {
        let named = self.record.get().and_then(|it| Some(it.view.disks.get(&header.disk)?.boot));
        if header.epoch.is_none() || named == Some(header.boot) {
            self.strangers.lock().held.remove(&header.disk);
            return self.catch_up(client, header).await;
        }
        let survey = client.survey().await?;
        let fence = survey.record.filter(|_| survey.header.boot == header.boot);
        let fence = fence.ok_or(Error::Rebooted)?;
        // One disk from an older release must not stop the members of this one.
        let is_older =
            |error| matches!(error, UnknownFormat(format) if format < FORMAT_WITHOUT_WHOLE_LOGS);
        if self.record.get().is_some() && Record::decode(&fence.payload).is_err_and(is_older) {
            return Err(Error::OtherHistory);
        }
        let Some(record) = self.decode(&fence.payload) else { return Ok(()) };
        let stranger = self.know(|knowledge| match &knowledge.record {
            Some(known) if !known.is_related_to(&record) => Some(record),
            _ => {
                knowledge.learn(record);
                None
            }
        });
        let Some(record) = stranger else {
            self.strangers.lock().held.remove(&header.disk);
            return Ok(());
        };
        self.runtime.probe("cluster: a disk of another history is refused");
        self.note_stranger(header.disk, record);
        Err(Error::OtherHistory)
    }

    /// A newcomer gives up if it cannot talk to the release that most disk servers run. Anybody may claim to be
    /// one, so without proof it waits as for any disk that does not answer.
    pub(super) fn note_other_release(&self, disk: DiskId, other: OtherRelease) {
        if !other.is_proven {
            return;
        }
        let mut strangers = self.strangers.lock();
        strangers.of_other_release.insert(disk);
        let is_hopeless = 2 * strangers.of_other_release.len() > self.config.disks.len();
        drop(strangers);
        if is_hopeless && self.settled.get().is_none() {
            self.fail(crate::Error::OtherRelease(disk, other));
        }
    }

    /// A newcomer believes the first disk that answers, which may have been the odd one out.
    fn note_stranger(&self, disk: DiskId, record: Record) {
        let believed = self.record.get().filter(|_| self.settled.get().is_none());
        let known = self.record.get().map(|it| it.lineage.clone()).unwrap_or_default();
        if known.supersedes(&record.lineage) {
            return;
        }
        let mut strangers = self.strangers.lock();
        strangers.held.insert(disk, record);
        let held = Vec::from_iter(strangers.held.iter().map(|(&disk, record)| (disk, record)));
        // Its own vote disks may have been added since, and this node asks only those of the record that it believes.
        let displaces =
            |record: &Record| believed.as_ref().is_some_and(|it| record.has_voters_of(it, &held));
        let right = prevailing(&held).filter(|it| {
            it.has_voters_among(&held) || displaces(it) || it.lineage.supersedes(&known)
        });
        let Some(right) = right.cloned() else { return };
        drop(strangers);
        self.change_over(right);
    }

    /// If the record that a newcomer believes is the odd one out, its other vote disks may be gone, and it
    /// may name none of the right ones. So while most are silent, this asks the disks that only the
    /// configuration or a stranger names.
    pub(super) async fn look_beyond_the_record(self: Arc<Self>) {
        let is_stuck =
            || self.settled.get().is_none() && !self.know(|it| it.hears_most_vote_disks());
        while self.settled.get().is_none() {
            self.runtime.sleep(self.settings().suspicion).await;
            let Some(believed) = self.record.get().filter(|_| is_stuck()) else { continue };
            let mut held = self.strangers.lock().held.clone();
            let named = held.values().flat_map(|record| &record.view.disks);
            let mut addresses =
                BTreeMap::from_iter(named.map(|(&id, it)| (id, it.address.clone())));
            addresses.extend(self.config.disks.iter().map(|(&id, it)| (id, it.address.clone())));
            addresses.retain(|disk, _| !believed.view.disks.contains_key(disk));
            let surveys = survey_all(&self.runtime, &self.config, addresses).await;
            held.extend(records_in(&surveys).unwrap_or_default());
            held.retain(|_, it| {
                !believed.is_related_to(it) && !believed.lineage.supersedes(&it.lineage)
            });
            let held = Vec::from_iter(held.iter().map(|(&disk, record)| (disk, record)));
            if let Some(right) = prevailing(&held)
                && right.has_voters_among(&held)
                && is_stuck()
            {
                self.runtime.probe("cluster: the right history was found beyond the record");
                return self.change_over(right.clone());
            }
        }
    }

    fn change_over(&self, right: Record) {
        self.strangers.lock().right_record = Some(right);
        self.end("the vote disks hold another history");
    }
}
