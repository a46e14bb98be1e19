//! What a node tells the others with every heartbeat, over the network and through the vote disks.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use conclave_disk::BootId;
use conclave_types::{DiskId, Epoch, Member, NodeId, codec};
use serde::{Deserialize, Serialize};

use crate::record::{MemberInfo, Token};
use crate::{Settings, Slowness, Timing};

/// The most members, and as many newcomers, that a report speaks of.
pub(crate) const NODES_MAX: usize = 64;
pub(crate) const DISKS_MAX: usize = 256;
pub(crate) const TIMINGS_MAX: usize = 8;
pub(crate) const INTACT_DISKS_MAX: usize = 32;

/// Longer than any timeout, and short to encode.
pub(crate) const SILENCE_MAX: Duration = Duration::from_secs(3600);

/// A call to a peer, or its answer.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Beat {
    pub report: Option<Report>,
    /// A settled record that has the peer as a member, and that it is slow to learn from the disks.
    pub settled: Option<Bytes>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Report {
    /// The life that the sender has, or asks for.
    pub member_info: MemberInfo,
    /// Rises with every report, so that the newest is known whichever way it came.
    pub sequence: u64,
    /// The epoch of the last view that the sender was given.
    pub published: Epoch,
    /// That view's members. A node that is cut from the disks learns of its eviction from these.
    pub members: Vec<Member>,
    pub leaving: bool,
    /// It is yet to be admitted, or has just been and is opening its layers, or has other cause to
    /// keep newcomers out.
    pub opening: bool,
    /// Its ordinary tasks have lately waited long for a thread, so its mesh may well be stalled.
    pub overloaded: bool,
    /// They have hardly waited at all in the last seconds, so they are not what holds its mesh up.
    pub brisk: bool,
    /// The other members' work passes through it.
    pub pivotal: bool,
    /// Its blocks wait, so all are to try their data paths.
    pub doubts_data_paths: bool,
    /// A link of its mesh has stalled, so all are to try theirs.
    pub doubts_mesh: bool,
    /// For how long the answers of a majority of the vote disks have been overdue.
    pub vote_silence: Duration,
    /// How late they may be without that.
    pub vote_allowance: Duration,
    /// How long a majority of the vote disks took to answer the last heartbeat.
    pub vote_latency: Duration,
    pub vigour: Vigour,
    /// The nodes that it has found slow for long enough to evict them, for operators. Also itself, while it is loading.
    pub slow_nodes: BTreeMap<NodeId, Slowness>,
    /// The disks without a mirror that have restarted, and have lost none of the sender's writes.
    pub intact_disks: BTreeMap<DiskId, BootId>,
    pub peers: Contacts<Token>,
    pub disks: Contacts<DiskId>,
    /// Those that the record does not hold yet.
    pub timings: BTreeMap<Epoch, Timing>,
}

/// By their far ends, in order. A large cluster copies and decodes thousands of these in a second.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Contacts<End>(Vec<(End, Contact)>);

impl<End: Copy + Ord> Contacts<End> {
    fn get(&self, end: End) -> Contact {
        self.0
            .binary_search_by_key(&end, |it| it.0)
            .map(|place| self.0[place].1)
            .unwrap_or_default()
    }

    pub fn values(&self) -> impl Iterator<Item = &Contact> {
        self.0.iter().map(|(_, contact)| contact)
    }
}

impl<End: Copy + Ord> FromIterator<(End, Contact)> for Contacts<End> {
    fn from_iter<All: IntoIterator<Item = (End, Contact)>>(all: All) -> Self {
        let mut all = Vec::from_iter(all);
        all.sort_unstable_by_key(|it| it.0);
        Self(all)
    }
}

/// How one end of a link finds the other.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Contact {
    /// Since the last answer, not counting any time for which this end was itself paused, nor the
    /// lateness that a disk is allowed.
    pub silence: Duration,
    /// The other end has hung up, and cannot be connected to.
    pub closed: bool,
    /// The last answer is recent, and came no later than was allowed.
    pub prompt: bool,
    /// How long its answers have lately taken.
    pub delay: Duration,
    /// And the quickest of them, in milliseconds. Load makes some answers late, and a slow link all.
    pub least_delay_millis: u16,
    /// It has lately lost several packets.
    pub lossy: bool,
    /// A disk's answers have lately been late, or the next one is, and blocks may wait in the same queue.
    /// A peer's mesh is not quick, but has lately brought an answer.
    pub queued: bool,
    /// The way that work takes: the mesh to a peer, and the data path to a disk.
    pub path: PathHealth,
    pub flow: Flow,
}

/// What the first seconds of a trial show. That is acted on only if all else is seen to be well, and
/// otherwise the [`PathHealth`] decides, which takes longer.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub(crate) enum Flow {
    /// There is no trial, or it has only just begun.
    #[default]
    Untried,
    /// The last answer was quick, and none has lately been slow.
    Quick,
    Fair,
    /// The last answer was slow, or the next is.
    Strained,
    /// All have been, for as long as a member may be silent.
    Clogged,
}

/// What the trial of a path shows, from good to bad.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub(crate) enum PathHealth {
    /// It has been quick for some seconds.
    Clear,
    Passable,
    /// There is no trial, or it has only just begun.
    #[default]
    Untried,
    /// An answer has taken a second, or is about to.
    Late,
    /// So has the first, which is yet to come.
    Unanswered,
    /// All have, for many seconds.
    Slow,
    /// An answer is overdue by seconds.
    Lost,
    /// And by so many that the disk would have gone by now, if that were at fault.
    Cut,
}

impl PathHealth {
    pub fn works(self) -> bool {
        self <= Self::Passable
    }

    pub fn is_troubled(self) -> bool {
        self >= Self::Late
    }
}

/// How many of a node's heartbeats seem to have lost a packet.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Losses {
    /// In the last second or two, unless that has stopped.
    pub now: u32,
    /// In four times as long.
    pub lately: u32,
}

/// What a node can tell of its own pace, without asking a peer.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Vigour {
    /// How late its timers have lately been, or the vote disks' answers if those were later.
    pub delay: Duration,
    /// The same for its timers alone.
    pub lateness: Duration,
    pub losses: Losses,
    /// For how long its ordinary threads together have run in each second.
    pub running: Duration,
    /// And for how long they have waited for a processor, or their machine for its host.
    pub waiting: Duration,
    /// The processor time that its machine has left unused in each of the last few seconds.
    pub spare: Duration,
    /// One of them is asleep in the middle of a task, and does not wake; or its tasks wait for each other.
    pub is_stuck: bool,
}

impl Contact {
    pub fn least_delay(&self) -> Duration {
        Duration::from_millis(self.least_delay_millis.into())
    }

    pub fn is_lost(&self, settings: &Settings) -> bool {
        self.closed || self.silence >= settings.suspicion
    }
}

impl Report {
    pub fn is_loading(&self) -> bool {
        self.slow_nodes.get(&self.member_info.member.node) == Some(&Slowness::Loading)
    }

    /// So much of an encoded report says whose it is.
    pub const HEAD_BYTES: usize = 23;

    pub fn token_of(head: &[u8]) -> Option<Token> {
        codec::decode_prefix::<(Member, Token)>(head).ok().map(|((_, token), _)| token)
    }

    pub fn peer(&self, token: Token) -> Contact {
        self.peers.get(token)
    }

    pub fn disk(&self, disk: DiskId) -> Contact {
        self.disks.get(disk)
    }
}

#[cfg(test)]
mod tests {
    use conclave_types::Incarnation;

    use super::*;
    use crate::NodeAddresses;

    #[test]
    fn the_longest_heartbeat_fits_its_slot() {
        let (long, most) = (Duration::MAX, u64::MAX);
        let silence = SILENCE_MAX - Duration::from_nanos(1);
        let contact =
            Contact { silence, delay: silence, least_delay_millis: u16::MAX, ..Contact::default() };
        let node = |number| NodeId(u16::MAX - number as u16);
        let member = |number| Member { node: node(number), incarnation: Incarnation(most) };
        // The longest name that resolves, and a port.
        let address = "x".repeat(253 + 6);
        let addresses = Some(NodeAddresses { mesh: address.clone(), heartbeat: address });
        let (losses, timing) = (
            Losses { now: u32::MAX, lately: u32::MAX },
            Timing { fencing: Some(long), recovery: Some(long) },
        );
        let newest_level = conclave_types::Level(u16::MAX);
        let report = Report {
            member_info: MemberInfo {
                member: member(0),
                token: Token(most),
                addresses,
                newest_level,
            },
            sequence: most,
            published: Epoch(most),
            members: (0..NODES_MAX).map(member).collect(),
            leaving: true,
            opening: true,
            overloaded: true,
            brisk: true,
            pivotal: true,
            doubts_data_paths: true,
            doubts_mesh: true,
            vote_silence: long,
            vote_allowance: long,
            vote_latency: long,
            vigour: Vigour {
                delay: long,
                lateness: long,
                losses,
                running: long,
                waiting: long,
                spare: long,
                is_stuck: true,
            },
            slow_nodes: (0..NODES_MAX).map(|it| (node(it), Slowness::Late)).collect(),
            intact_disks: (0..INTACT_DISKS_MAX)
                .map(|it| (DiskId(u16::MAX - it as u16), BootId(most)))
                .collect(),
            peers: (0..2 * NODES_MAX).map(|it| (Token(most - it as u64), contact)).collect(),
            disks: (0..DISKS_MAX).map(|it| (DiskId(u16::MAX - it as u16), contact)).collect(),
            timings: (0..TIMINGS_MAX).map(|it| (Epoch(most - it as u64), timing)).collect(),
        };
        let encoded = codec::encode(&report);
        assert!(encoded.len() <= conclave_disk::SLOT_BYTES_MAX);
        assert_eq!(Report::token_of(&encoded[..Report::HEAD_BYTES]), Some(Token(most)));
    }

    #[test]
    fn fuzz_heartbeats() {
        conclave_simulator::fuzz_codec!(Report, Beat);
    }
}
