//! Who is a member, who is gone, and who has not been heard of yet.

use std::collections::BTreeMap;

use conclave_types::{Member, NodeId};

/// The latest life that the cluster has admitted on one node.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Peer {
    pub member: Member,
    /// Where its mesh listens.
    pub address: String,
    /// False once it has been evicted. Listing such lives lets a member that skipped the epochs in
    /// which one came and went learn that it is gone, rather than still to come.
    pub present: bool,
}

pub(crate) struct Roster {
    me: Member,
    latest: BTreeMap<NodeId, Peer>,
    closed: bool,
}

impl Roster {
    pub(crate) fn new(me: Member) -> Self {
        Self { me, latest: BTreeMap::new(), closed: false }
    }

    pub(crate) fn update(&mut self, peers: &[Peer]) {
        for known in self.latest.values_mut() {
            known.present &= peers.iter().any(|peer| peer.member == known.member);
        }
        for peer in peers {
            if !self.is_gone(peer.member) {
                self.latest.insert(peer.member.node, peer.clone());
            }
        }
        self.closed |= self.is_gone(self.me);
    }

    pub(crate) fn close(&mut self) {
        self.closed = true;
    }

    pub(crate) fn is_closed(&self) -> bool {
        self.closed
    }

    /// Once true, this stays true.
    pub(crate) fn is_gone(&self, member: Member) -> bool {
        let outlived = |latest: &Peer| {
            latest.member.incarnation > member.incarnation
                || (latest.member == member && !latest.present)
        };
        self.closed || self.latest.get(&member.node).is_some_and(outlived)
    }

    /// The address of `member`, if it is known to be one.
    pub(crate) fn address(&self, member: Member) -> Option<String> {
        let peer =
            self.latest.get(&member.node).filter(|peer| peer.member == member && peer.present);
        peer.map(|peer| peer.address.clone())
    }
}
