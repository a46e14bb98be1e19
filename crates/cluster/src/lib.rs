//! The cluster service: which nodes are members, and which disks are in the group.
//!
//! Every node beats to its peers and to the vote disks. When the heartbeats call for a change, a
//! node drafts the next *epoch record*, has the vote disks decide it, fences the disks with it, and
//! marks it settled. Only then do the members see it, as a [`View`]. There is no coordinator and no
//! leader: any member can take any step, or finish one that another began.
//!
//! # Invariants
//!
//! None of these depends on a clock. Timeouts decide only when to act.
//!
//! 1. One epoch has one record. Each is decided by Paxos among the vote disks of the one before.
//! 2. A member that is absent from a view never writes to a disk of the group again, and is never a
//!    member again. A view is published only once every disk in its group has acknowledged its
//!    fence, and an offline disk is fenced before it is taken back.
//! 3. If [`Membership::confirm`] succeeds, no view without this member had been published anywhere
//!    when it was called: that takes a fence on a majority of the vote disks, and a majority has
//!    since denied having one.
//! 4. Every mirror set has an online disk. If that disk is unreachable, no view is published.
//!    Likewise a majority of the vote slots stay online, in two groups; or two, if the others are lost for good.
//!    They lie in one group only if another is proven to lie, or on the operator's word. That group is then believed.
//! 5. A disk that restarts serves no data, and confirms no member, until a record names its new
//!    boot. That record was decided after the restart, and has judged what the disk may have lost.
//! 6. A disk that is blank, or older than the last settled epoch or raised stamp, is never online.
//!    A stamp outranks all that any disk had begun to write when it was asked for.
//! 7. The control node changes only when the last one is no longer a member.
//! 8. A mirror stays online through a restart only in a cold start, or if it is the last of its set and every member finds
//!    its receipt on it (`knowledge::receipts`). Otherwise it may have lost what was written
//!    since the last stamp, which only a replay of every log puts right. A vote slot stays online through
//!    a restart whenever it cannot be spared, since nothing is believed on the word of one.
//! 9. No cold start goes on without the vote slots of 4. It waits for the disks that are missing, unless the
//!    operator gives them up.
//! 10. Restarted disks vote only if the disks that answer can show that no epoch was settled behind
//!     their backs, even if one failure group among them is an old copy. Otherwise the service waits
//!     for those that are missing, or for the operator's word. (`ballot`)
//! 11. A disk whose record is of another format, or of a history that has parted from this one, is
//!     taken for absent. Nothing is learnt from it, and nothing is written to it. One that has parted
//!     within an epoch is known by the stamp that it has recorded, and stays offline. (`lineage`)
//! 12. An image of a disk from during its resync never passes for that disk once it is online: a stamp comes between.
//! 13. Each vote disk has one vote slot, which says when it last left, came online or moved ([`View::vote_slots`]).
//!     One that is suspended counts as away, and is online again in any record that would leave too few others.
//! 14. The level never falls, and a record is written in the format of its own level. It rises only while every
//!     member, and every disk in the group, supports the new one. From then on no other program is admitted, or heard as a disk.
//! 15. A vote slot counts towards what may be lost only once the control node has found every ring whole on it
//!     ([`View::has_whole_logs`]), and only until it next changes.
//! 16. From level 7 on, a vote slot is *stale* from its suspension until it has been online throughout a renewal of all marks and
//!     metadata. Only a stale one may lack any of those. A suspension leaves three groups that are not stale.
//!
//! Only an operator can step outside these, by opening a [`Minority`]. That begins another history, to which they apply anew.
//!
//! These also hold while the votes move to other disks. The old voters decide the record that names the
//! new ones, and those decide the next. It takes effect only once a majority of each is fenced with it,
//! so a node that has not heard of the move can neither confirm itself nor decide anything. Likewise a
//! record that drops a mirror set takes effect only once a disk of that set is fenced with it.
//!
//! A disk that returns blank or old has forgotten its votes, and may look like one that merely
//! restarted. By 10 it can make the cluster forget only an epoch that never took effect. A disk that
//! was fenced with such an epoch then falls under 11.
//!
//! # Rules of judgement
//!
//! Safety needs none of these, but service does.
//!
//! - *Late is not silent.* A disk's silence counts only from when its answer is overdue, going by how
//!   late answers have been, and by whether it still answers on its data path (`knowledge::lateness`).
//!   While only heartbeats are late, ballots, fences, stamps and confirmations go by the data path, and
//!   it is silence on that path which puts a disk out.
//! - *Each path is proved.* Heartbeats say nothing of the way that blocks and pages take. Those paths
//!   are tried before a node is admitted, and by all as soon as one member's work stalls
//!   (`knowledge::trials`). A disk goes only if most members lack it; otherwise the member does.
//! - *A slow node or link goes only beside a quick one* (`verdict::slow`, `verdict::links`). A link is
//!   judged by its quickest answers, and the mesh early only while every member's tasks run at once, or
//!   its mesh to some other is quick. So a machine that is merely full costs nobody a vote slot. Beside one that
//!   lags, a member goes early only if its mesh brings nobody anything, while that of the others does.
//! - *A disk whose link loses many packets goes,* if it does so for every member and the links to its mirrors do not. Between
//!   sites such a link first counts as cut, so that one side's members are left.
//! - *Members and their disks stay together.* Of the sides of a split, one that reaches all the data goes before a larger one,
//!   and no disk that some side reaches goes before that is settled.
//! - *A member whose tasks wait for each other is stuck,* on its own word ([`Membership::note_impasse`]). It also resigns
//!   if its recovery or checkpoint stands still, and waits for nothing outside it (`jobs`).
//! - *A node whose lives are short rests,* for longer each time (`knowledge::relapses`). The layers above
//!   can also keep all newcomers out for a while ([`Membership::hold_newcomers`]), and slow members in.
//! - *Nothing grows with age.* Every list in a heartbeat has a limit, and a record that has no room
//!   left takes nothing more in (`Record::has_room`).
//!
//! # Layout
//!
//! `verdict`, `ballot`, `fence` and `change` make the decisions, from the `evidence` that
//! `knowledge` collects. None of them does I/O; the model check drives the same code. `agent` holds
//! the tasks that do, on a thread of their own. `verdict::rules` lists what evicts a member, and `takeover` times
//! the stages that follow, up to the layers above.

mod agent;
mod ballot;
mod change;
mod config;
mod evidence;
mod fence;
#[cfg(test)]
mod fixture;
mod format;
mod give_up;
mod history;
mod jobs;
mod knowledge;
mod lineage;
mod membership;
mod minority;
#[cfg(test)]
mod model;
mod observe;
mod record;
mod report;
mod role;
mod takeover;
#[cfg(feature = "testing")]
pub mod testing;
mod upgrade;
mod verdict;
mod view;
mod vote_slots;
mod waits;
mod zones;

use std::io;

use conclave_types::codec::Malformed;
use conclave_types::{DiskId, NodeId};

pub use agent::clocks::DiskClocks;
pub use change::{Change, Refusal, STORAGE_ROOT_LIMIT};
pub use conclave_disk::{BootId, Stamp};
pub use config::{Config, DiskConfig, NodeAddresses, Settings};
pub use format::{format, require_unformatted, resume_format, resume_restore};
pub use give_up::{LogEnd, MissingDisks};
pub use history::{DiskEvent, EpochSummary, Event, HISTORY_LENGTH, Reason, Slowness, Timing};
pub use jobs::{Awaited, Job, JobKind, Standstill};
pub use knowledge::Loading;
pub use membership::{Membership, Published, Question, join};
pub use minority::{Minority, Unopenable};
pub use observe::{NodeState, NodeStatus, Observation, observe};
pub use record::FORMATTER;
pub use role::{Lives, Role, RoleChange};
pub use takeover::{Stage, Takeover};
pub use upgrade::join_to_upgrade;
pub use verdict::Rule;
pub use view::{Behind, Demotion, Disk, DiskState, Timeline, View};
pub use vote_slots::{VOTE_GROUPS_MIN, VoteSlot, check_vote_groups};
pub use waits::{DiskWait, Need, Waiting};
pub use zones::{Indispensable, Zones};

/// This incarnation is no longer a member, and never will be again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("this instance is no longer a member of the cluster")]
pub struct Evicted;

/// Why a [`Change`] was not made.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ProposeError {
    #[error(transparent)]
    Refused(#[from] Refusal),
    /// The change may or may not have been made.
    #[error(transparent)]
    Evicted(#[from] Evicted),
}

/// Why a node cannot join, or the disks cannot be formatted.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("there is no instance {0} in the configuration")]
    UnknownNode(NodeId),
    #[error("cannot listen on {address}: {source}")]
    Listen { address: String, source: io::Error },
    #[error(
        "the disks are in format {0}, and this program knows only format {known}. Nothing on them \
         was changed: run the release of Conclave that made them, and move the data as SQL",
        known = record::FORMAT_VERSION
    )]
    UnknownFormat(u8),
    #[error(
        "the disks are those of {}, and this program does not serve at their level. No data was changed: \
         stop every instance cleanly, and run `conclave upgrade`",
        .0.release()
    )]
    NeedsUpgrade(conclave_types::Level),
    #[error("the disks hold no database of an earlier release")]
    NothingToUpgrade,
    #[error("disk {0} is not online; let the old release bring it up to date, or remove it")]
    DiskBehind(DiskId),
    #[error("instance {0} is still running")]
    StillRunning(NodeId),
    #[error(transparent)]
    Outdated(#[from] conclave_transport::Outdated),
    #[error("most disk servers are like that of disk {0}: {1}")]
    OtherRelease(DiskId, conclave_transport::OtherRelease),
    #[error("the epoch record is damaged: {0}")]
    DamagedRecord(Malformed),
    #[error("disk {disk} does not answer: {source}")]
    DiskUnreachable { disk: DiskId, source: conclave_disk::Error },
    #[error("disk {0} already belongs to a formatted cluster")]
    AlreadyFormatted(DiskId),
    #[error("the vote disks did not admit the formatter in time")]
    NotAdmitted,
    #[error(transparent)]
    Change(#[from] ProposeError),
    #[error(transparent)]
    Unopenable(#[from] Unopenable),
}
