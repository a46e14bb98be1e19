//! What one node knows of the others and of the disks at one moment: all that a decision may use.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use conclave_disk::{BootId, Stamp};
use conclave_types::{DiskId, Epoch, Level};

use crate::record::{MemberInfo, Token};
use crate::report::{Contact, PathHealth, Report};
use crate::view::majority;
use crate::{Disk, Settings, Slowness, View};

#[derive(Clone, Debug)]
pub(crate) struct Evidence {
    pub me: Token,
    /// Every member, and every node that is heard asking to become one, in order of node.
    pub nodes: Vec<NodeEvidence>,
    pub disks: DiskEvidence,
    /// How many nodes a cold start hopes for.
    pub expected_nodes: usize,
    /// The longest silence that may count towards evicting a pivotal member early.
    pub alert_for: Duration,
    /// Only a planted bug does.
    pub ignores_zones: bool,
}

#[derive(Clone, Debug)]
pub(crate) struct NodeEvidence {
    pub member_info: MemberInfo,
    pub report: Option<Arc<Report>>,
    /// Since the judge first heard of this life.
    pub known_for: Duration,
    /// Over the network, from the judge.
    pub contact: Contact,
    /// For how long the answers of the vote disks have been overdue by its own word, or any
    /// heartbeat of its own has been, whichever is longer.
    pub vote_silence: Duration,
    /// A majority of the vote disks have lost their connection to it.
    pub closed_on_disks: bool,
    /// For a member, since when it has been slow. For a newcomer, why it must wait.
    pub limp: Option<Limp>,
    /// Its last lives were short, so it stays out for now.
    pub is_resting: bool,
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Limp {
    pub slowness: Slowness,
    pub lasted: Duration,
}

impl NodeEvidence {
    pub fn peer(&self, other: &Self) -> Contact {
        self.report.as_ref().map(|report| report.peer(other.member_info.token)).unwrap_or_default()
    }

    /// Whether more than half of the disks in the group of `view` have a data path like this to it.
    pub fn has_mostly(&self, view: &View, path: impl Fn(PathHealth) -> bool) -> bool {
        let such = view.group().filter(|&(disk, _)| path(self.disk(disk).path));
        such.count() >= majority(view.group().count())
    }

    pub fn disk(&self, disk: DiskId) -> Contact {
        self.report.as_ref().map(|report| report.disk(disk)).unwrap_or_default()
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct DiskEvidence {
    pub sightings: BTreeMap<DiskId, Sighting>,
    /// The highest stamp that any disk has shown as recorded.
    pub recorded: Stamp,
    /// The operator has given up every disk that is missing. That counts only until the judge is in.
    pub gives_up_missing: bool,
    /// For how long the judge has been running, and hearing a majority of the vote disks, without a
    /// gap. It believes no silence longer than that: the fault may have been its own.
    pub steady_for: Duration,
}

/// What the judge last saw of a disk.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Sighting {
    pub contact: Contact,
    pub shown: Option<Shown>,
    /// Since the request that it last answered was sent.
    pub answer_age: Duration,
    /// Since its present boot first answered.
    pub met_for: Duration,
    /// For how long it has been answering without a gap.
    pub reached_for: Duration,
    /// Since the judge learnt of the disk's last change of state.
    pub unchanged_for: Duration,
    /// For how long it has lacked an epoch that most disks have.
    pub unfenced_for: Duration,
    /// It alone takes seconds to answer, and its data path is not seen to do better.
    pub straggles: bool,
    /// It has failed, and has not just shown that its link and its device are quick.
    pub is_unproven: bool,
    pub loss: Loss,
}

/// How much of the last seconds a link has spent waiting for packets that had to be sent again.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) enum Loss {
    #[default]
    Slight,
    /// Its answers are late, and not as losses would make them.
    Unclear,
    /// Enough to keep a disk out, but not to put it out.
    Lingering,
    Heavy,
}

/// The part of a disk's header that decisions use.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Shown {
    pub boot: BootId,
    pub capacity: u64,
    /// Zero for a blank disk.
    pub epoch: Epoch,
    pub stamp: Stamp,
    pub recorded: Stamp,
    /// Its device has failed since its server was started. A failed write ends the boot.
    pub device_failed: bool,
    /// For how long its device has had work and finished none.
    pub stalled_for: Duration,
    pub newest_level: Level,
}

/// How a disk that answers compares with what the record says of it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Condition {
    /// It has run without a break since the record named it, and so has forgotten nothing.
    Unchanged,
    /// It has restarted, and nothing shows that it lost anything durable.
    Restarted,
    /// It has restarted blank, or with an older copy of its contents.
    RolledBack,
}

impl Shown {
    /// `recorded` is the highest stamp that any disk has shown as such.
    pub fn condition(self, disk: &Disk, recorded: Stamp) -> Condition {
        if self.boot == disk.boot {
            Condition::Unchanged
        } else if self.stamp < disk.least_stamp(recorded) {
            Condition::RolledBack
        } else {
            Condition::Restarted
        }
    }
}

impl DiskEvidence {
    pub fn sighting(&self, disk: DiskId) -> Sighting {
        self.sightings.get(&disk).copied().unwrap_or_default()
    }

    /// As much of `silence` as the judge can vouch for.
    pub fn believed(&self, silence: Duration) -> Duration {
        silence.min(self.steady_for)
    }

    /// What `disk` shows, if it is answering no later than it is allowed to.
    pub fn present(&self, disk: DiskId) -> Option<Shown> {
        let sighting = self.sighting(disk);
        sighting.shown.filter(|_| sighting.contact.prompt)
    }

    /// `None` unless the disk is [present](Self::present).
    pub fn condition(&self, id: DiskId, disk: &Disk) -> Option<Condition> {
        Some(self.present(id)?.condition(disk, self.recorded))
    }

    /// Whether the disk neither answers nor has been given its full time to.
    pub fn is_awaited(&self, disk: DiskId, settings: &Settings) -> bool {
        let contact = self.sighting(disk).contact;
        !contact.prompt && self.believed(contact.silence) < settings.disk_timeout
    }
}
