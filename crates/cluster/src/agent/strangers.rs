//! Keeping out the disks that hold another history (invariant 11).

use std::collections::{BTreeMap, BTreeSet};

use conclave_disk::{ControlClient, Error, Header};
use conclave_transport::OtherRelease;
use conclave_types::DiskId;

use super::Agent;
use crate::Error::UnknownFormat;
use crate::lineage::prevailing;
use crate::record::{FORMAT_VERSION, Record};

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
        let is_older = |error| matches!(error, UnknownFormat(format) if format < FORMAT_VERSION);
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

    /// A newcomer gives up if it cannot talk to the release that most disk servers run.
    pub(super) fn note_other_release(&self, disk: DiskId, other: OtherRelease) {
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
        let right = right.cloned();
        if right.is_some() {
            strangers.right_record = right;
            drop(strangers);
            self.end("the vote disks hold another history");
        }
    }
}
