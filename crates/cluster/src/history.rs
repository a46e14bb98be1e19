//! What happened in recent epochs, for operators and for the rests of nodes. Safety depends on none of it.
//! The epoch of an upgrade with a stop is kept for good: see [`EpochSummary::upgraded_from`].

use std::fmt;
use std::time::{Duration, SystemTime};

use conclave_types::{DiskId, Epoch, Level, Member, NodeId};
use serde::{Deserialize, Serialize};

use crate::Role;
use crate::record::FORMATTER;

/// How many epochs the record remembers.
pub const HISTORY_LENGTH: usize = 32;

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct EpochSummary {
    pub epoch: Epoch,
    /// By the clock of the node that proposed it, in milliseconds since 1970.
    pub(crate) proposed_at_millis: u64,
    pub events: Vec<Event>,
    pub timing: Timing,
}

impl EpochSummary {
    pub fn proposed_at(&self) -> SystemTime {
        SystemTime::UNIX_EPOCH + Duration::from_millis(self.proposed_at_millis)
    }

    /// The level from which this epoch has upgraded a stopped cluster. That level and the new one are noted in a row,
    /// since release 0.5 must be able to read the record, and so no event can be added.
    pub fn upgraded_from(&self) -> Option<Level> {
        self.events.windows(2).find_map(|pair| match *pair {
            [Event::LevelRaised(from), Event::LevelRaised(_)] => Some(from),
            _ => None,
        })
    }

    pub(crate) fn slow_evictions(&self) -> impl Iterator<Item = (NodeId, Slowness)> {
        self.events.iter().filter_map(|event| match *event {
            Event::Evicted { member, reason: Reason::Slow(how), .. } => Some((member.node, how)),
            _ => None,
        })
    }

    /// The member, if any, that was put out for a silence shorter than `timeout`.
    pub(crate) fn early_eviction(&self, timeout: Duration) -> Option<Member> {
        let early = |event: &Event| match *event {
            Event::Evicted { member, reason: Reason::Silent | Reason::Partitioned, detection } => {
                (detection < timeout).then_some(member)
            }
            _ => None,
        };
        // A split that has timed out takes along those whose links are a little younger.
        self.events.iter().find_map(early).filter(|_| self.detection() < Some(timeout))
    }

    /// The longest that a member which this epoch put out had been unheard, or cut off. Leaving on
    /// purpose does not count.
    pub fn detection(&self) -> Option<Duration> {
        let detection = |event: &Event| match *event {
            Event::Evicted { reason, detection, .. } if reason != Reason::Left => Some(detection),
            _ => None,
        };
        self.events.iter().filter_map(detection).max()
    }
}

/// How long the steps after a verdict took. Each is absent until some node has reported it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Timing {
    /// From the start of the ballot until every disk enforced the epoch.
    pub fencing: Option<Duration>,
    /// From then until the slowest member had recovered what the evicted ones left.
    pub recovery: Option<Duration>,
}

impl Timing {
    #[must_use]
    pub(crate) fn merged(self, other: Self) -> Self {
        Self {
            fencing: self.fencing.max(other.fencing),
            recovery: self.recovery.max(other.recovery),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Event {
    /// No member was left, and this epoch's members founded the cluster anew.
    ColdStart,
    Admitted(Member),
    /// `detection` is how long the member had been unheard, or cut off, at the verdict.
    Evicted {
        member: Member,
        reason: Reason,
        detection: Duration,
    },
    Disk(DiskId, DiskEvent),
    VoteDisksChanged,
    MirrorSetsChanged,
    StorageRootChanged,
    Formatted,
    Draining(Member),
    LevelRaised(Level),
    RoleChanged(Role),
    LivesPassedOver,
    ZonesChanged,
    /// See [`crate::Minority`].
    MinorityOpened,
    /// From level 7 on. See [`crate::View::has_whole_logs`].
    LogsWhole,
}

/// Why a member was evicted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Reason {
    Left,
    Died,
    Silent,
    Partitioned,
    CutFromVoteDisks,
    CutFromDisk(DiskId),
    Slow(Slowness),
}

/// How a node falls behind the others.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Slowness {
    /// Its heartbeats are: its link is slow or lossy, or its process is stopped again and again.
    Late,
    /// Its threads get far less of the processors than they ask for.
    Starved,
    /// One of its threads is blocked for good, as in a deadlock.
    Stuck,
    /// It may be late through its own bulk load or reads. A node says that only of itself, from level 6 on, and nobody is evicted for it.
    Loading,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum DiskEvent {
    Died,
    Silent,
    Failed,
    Unfenced,
    Returned,
    Restarted,
    RolledBack,
    Reopened,
    Resynced,
    Added,
    Removed,
    VoteSlotResynced,
    RestartedInVoteSlot,
    /// These two need level 6.
    VoteSlotSuspended,
    VoteSlotResumed,
    /// From level 7 on.
    VoteSlotRenewed,
}

impl fmt::Display for Event {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::ColdStart => write!(formatter, "cold start"),
            Self::Admitted(member) => write!(formatter, "instance {member} joined"),
            Self::Evicted { member, .. } if member.node == FORMATTER => {
                write!(formatter, "the format ended")
            }
            Self::Evicted { member, reason, .. } => write!(formatter, "instance {member} {reason}"),
            Self::Disk(disk, event) => write!(formatter, "disk {disk} {event}"),
            Self::VoteDisksChanged => write!(formatter, "the vote disks changed"),
            Self::MirrorSetsChanged => write!(formatter, "the mirror sets changed"),
            Self::StorageRootChanged => write!(formatter, "the storage metadata moved"),
            Self::Draining(member) => write!(formatter, "instance {member} began to drain"),
            Self::LevelRaised(level) => {
                write!(formatter, "the cluster had reached level {level}")
            }
            Self::RoleChanged(Role::Primary) => write!(formatter, "the cluster was promoted"),
            Self::RoleChanged(Role::Demoted) => write!(formatter, "the cluster was demoted"),
            Self::RoleChanged(Role::Standby) => write!(formatter, "the cluster became a standby"),
            Self::LivesPassedOver => write!(formatter, "the primary's incarnations were set aside"),
            Self::ZonesChanged => write!(formatter, "the sites changed"),
            Self::MinorityOpened => {
                write!(formatter, "a minority of the votes was opened, and commits may be lost")
            }
            Self::LogsWhole => write!(formatter, "the vote disks caught up on the logs"),
            Self::Formatted => write!(formatter, "the disks were formatted"),
        }
    }
}

impl fmt::Display for Reason {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Left => write!(formatter, "left"),
            Self::Died => write!(formatter, "was evicted: its sockets closed"),
            Self::Silent => write!(formatter, "was evicted: silent on the network and on disk"),
            Self::Partitioned => write!(formatter, "was evicted: cut from other instances"),
            Self::CutFromVoteDisks => write!(formatter, "was evicted: cut from the vote disks"),
            Self::CutFromDisk(disk) => write!(formatter, "was evicted: cut from disk {disk}"),
            Self::Slow(slowness) => write!(formatter, "was evicted: {slowness}"),
        }
    }
}

impl fmt::Display for Slowness {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::Late => "slow to answer the others",
            Self::Starved => "slow for want of processors",
            Self::Loading => "busy with a bulk load",
            Self::Stuck => "stuck, as in a deadlock",
        })
    }
}

impl fmt::Display for DiskEvent {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::Died => "went offline: its sockets closed",
            Self::Silent => "went offline: it stopped answering",
            Self::Failed => "went offline: its reads or writes failed",
            Self::Unfenced => "went offline: it did not finish a fence",
            Self::Returned => "returned, and is resyncing",
            Self::Restarted => "restarted, and is resyncing",
            Self::RolledBack => "is blank or old, and is resyncing in full",
            Self::Reopened => "restarted with its mirrors, and stays online",
            Self::Resynced => "is resynced and online",
            Self::VoteSlotResynced => "has caught up on the metadata, and takes logs",
            Self::RestartedInVoteSlot => {
                "restarted, and is resyncing all but the logs and metadata"
            }
            Self::VoteSlotSuspended => "is slow, and takes no logs for now",
            Self::VoteSlotResumed => "takes logs again",
            Self::VoteSlotRenewed => "has all marks and metadata again",
            Self::Added => "was added",
            Self::Removed => "was removed",
        })
    }
}
