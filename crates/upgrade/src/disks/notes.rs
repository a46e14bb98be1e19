//! What the old release noted in every disk's superblock, of writes that may have had just one copy.
//!
//! Copies that caught up from that one agree with it even if it dropped the write. Only a note shows the loss.

use std::collections::BTreeMap;

use conclave_cluster::Membership;
use conclave_disk::{ControlClient, Settings};
use conclave_runtime::Bug;
use conclave_types::codec;
use serde::Deserialize;

use super::io::Disks;
use super::{Error, Result};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Deserialize)]
#[cfg_attr(test, derive(serde::Serialize))]
pub enum Topic {
    /// A node's life, and the block before which its log was acknowledged.
    Log(u16),
    /// The order of the last write of a ring's directory.
    Directory(u16),
    /// A checkpoint of the storage metadata, and then the end of a frame above the checksum of all up to there.
    Metadata,
    OldCopy,
}

/// Numbers that only rise, the first counting most.
type Note = [u64; 3];

/// The highest note that any disk has on each topic.
#[derive(Default)]
pub struct Notes(BTreeMap<Topic, Note>);

impl Notes {
    pub async fn read(disks: &Disks, membership: &Membership, settings: &Settings) -> Result<Self> {
        let mut highest = Self::default();
        for &disk in membership.view().disks.keys() {
            let endpoint = membership.endpoint(disk).expect("the view has this disk");
            let client =
                ControlClient::new(&disks.runtime, membership.credentials(), endpoint, settings);
            let survey = disks.answer(disk, client.survey()).await?;
            let notes: BTreeMap<Topic, Note> = codec::decode(&survey.legacy_notes)
                .map_err(|_| Error::Damaged(format!("the notes of disk {disk} cannot be read")))?;
            for (topic, note) in notes {
                highest.0.insert(topic, note.max(highest.on(topic)));
            }
        }
        highest.0.retain(|_, _| !disks.runtime.planted(Bug("UpgradeIgnoresNotes")));
        Ok(highest)
    }

    /// Zeros, if there is none.
    pub fn on(&self, topic: Topic) -> Note {
        self.0.get(&topic).copied().unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn fuzz_notes() {
        conclave_simulator::fuzz_codec!(BTreeMap<Topic, Note>);
    }
}
