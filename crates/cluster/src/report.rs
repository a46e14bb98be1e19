//! What a node tells the others with every heartbeat, over the network and through the vote disks.

use std::collections::BTreeMap;
use std::time::Duration;

use conclave_types::{DiskId, Epoch, Member, NodeId};
use serde::{Deserialize, Serialize};

use crate::record::{Seat, Token};
use crate::{Settings, Slowness, Timing};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Report {
    /// The life that the sender has, or asks for.
    pub seat: Seat,
    /// Rises with every report, so that the newest is known whichever way it came.
    pub sequence: u64,
    /// The epoch of the last view that the sender was given.
    pub published: Epoch,
    /// That view's members. A node that is cut from the disks learns of its eviction from these.
    pub members: Vec<Member>,
    pub leaving: bool,
    /// It is yet to be admitted, or has just been and is opening its layers.
    pub opening: bool,
    /// Its ordinary tasks have lately waited long for a thread, so its mesh may well be stalled.
    pub overloaded: bool,
    /// The other members' work passes through it.
    pub pivotal: bool,
    /// Since a majority of the vote disks last answered.
    pub vote_silence: Duration,
    /// How long a majority of the vote disks took to answer the last heartbeat.
    pub vote_latency: Duration,
    pub vigour: Vigour,
    /// The nodes that it has found slow for long enough to evict them. For operators.
    pub slow_nodes: BTreeMap<NodeId, Slowness>,
    pub peers: BTreeMap<Token, Contact>,
    pub disks: BTreeMap<DiskId, Contact>,
    /// Those that the record does not hold yet.
    pub timings: BTreeMap<Epoch, Timing>,
}

/// How one end of a link finds the other.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Contact {
    /// Since the last answer, not counting any time for which this end was itself paused.
    pub silence: Duration,
    /// The other end has hung up, and cannot be connected to.
    pub closed: bool,
    /// The last answer is recent, and came quickly.
    pub prompt: bool,
    /// How long its answers have lately taken.
    pub delay: Duration,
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
    pub losses: Losses,
    /// For how long its ordinary threads together have run in each second.
    pub running: Duration,
    /// And for how long they have waited for a processor.
    pub waiting: Duration,
    /// The processor time that its machine has left unused in each second.
    pub spare: Duration,
    /// One of them is asleep in the middle of a task, and does not wake.
    pub is_stuck: bool,
}

impl Contact {
    pub fn is_lost(&self, settings: &Settings) -> bool {
        self.closed || self.silence >= settings.suspicion
    }
}

impl Report {
    pub fn peer(&self, token: Token) -> Contact {
        self.peers.get(&token).copied().unwrap_or_default()
    }

    pub fn disk(&self, disk: DiskId) -> Contact {
        self.disks.get(&disk).copied().unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn fuzz_heartbeats() {
        conclave_simulator::fuzz_codec!(Report);
    }
}
