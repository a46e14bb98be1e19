//! Who is in the cluster, and who masters the locks of which pages.

use conclave_cluster::View;
use conclave_types::{Epoch, Member, NodeId};
use serde::{Deserialize, Serialize};

use crate::page::PageId;

/// The directory is divided into this many partitions.
pub(crate) const PARTITION_COUNT: usize = 1024;

/// Neighbouring pages fall in one partition, so that recovery can read them together.
pub(crate) const RUN_PAGES: u64 = 16;

/// One part of the lock directory.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) struct Partition(pub u16);

impl Partition {
    pub fn of(page: PageId) -> Self {
        Self((scramble(page.0 / RUN_PAGES) % PARTITION_COUNT as u64) as u16)
    }

    pub fn all() -> impl Iterator<Item = Self> {
        (0..PARTITION_COUNT as u16).map(Self)
    }

    pub fn index(self) -> usize {
        usize::from(self.0)
    }
}

/// The SplitMix64 finaliser. Every member must compute the same, whatever its build.
pub(crate) fn scramble(mut value: u64) -> u64 {
    value = (value ^ (value >> 30)).wrapping_mul(0xBF58_476D_1CE4_E5B9);
    value = (value ^ (value >> 27)).wrapping_mul(0x94D0_49BB_1331_11EB);
    value ^ (value >> 31)
}

/// The highest node number that can hold pages.
pub const NODE_MAX: u16 = 64;

/// Of the nodes up to [`NODE_MAX`], and of node 0, which is a restore.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
#[repr(C, packed(4))] // The directory has one for each cached page.
pub(crate) struct NodeSet(u128);

impl NodeSet {
    pub fn of(node: NodeId) -> Self {
        Self(1 << node.0)
    }

    pub fn is_empty(self) -> bool {
        self.0 == 0
    }

    pub fn contains(self, node: NodeId) -> bool {
        self.0 & Self::of(node).0 != 0
    }

    pub fn insert(&mut self, node: NodeId) {
        self.0 |= Self::of(node).0;
    }

    #[must_use]
    pub fn without(self, others: Self) -> Self {
        Self(self.0 & !others.0)
    }

    pub fn first(self) -> Option<NodeId> {
        (!self.is_empty()).then(|| NodeId(self.0.trailing_zeros() as u16))
    }

    pub fn iter(mut self) -> impl Iterator<Item = NodeId> {
        std::iter::from_fn(move || {
            self.first().inspect(|&node| self = self.without(Self::of(node)))
        })
    }
}

impl FromIterator<NodeId> for NodeSet {
    fn from_iter<I: IntoIterator<Item = NodeId>>(nodes: I) -> Self {
        Self(nodes.into_iter().fold(0, |all, node| all | Self::of(node).0))
    }
}

/// The members during one *generation*: the time from one change of members or of their duties to
/// the next.
#[derive(Debug, Default)]
pub(crate) struct Roster {
    /// The epoch at which the generation began.
    pub generation: Epoch,
    /// In order of node.
    pub members: Vec<Member>,
    masters: Vec<NodeId>,
}

impl Roster {
    pub fn of(view: &View) -> Self {
        Self::new(view.duties_since, view.members.clone(), &Vec::from_iter(view.on_duty()))
    }

    /// Each partition goes to the node on duty that scores highest on it, so a change moves only the
    /// partitions of the nodes that came or went.
    pub fn new(generation: Epoch, mut members: Vec<Member>, on_duty: &[Member]) -> Self {
        members.sort_unstable();
        assert!(members.iter().all(|member| member.node.0 <= NODE_MAX));
        let master = |partition: Partition| {
            let score = |node: &NodeId| scramble(u64::from(partition.0) << 16 | u64::from(node.0));
            on_duty.iter().map(|member| member.node).max_by_key(score).expect("a member")
        };
        Self { generation, masters: Partition::all().map(master).collect(), members }
    }

    /// The node that keeps `partition` of the directory. Only the empty roster has none.
    pub fn master(&self, partition: Partition) -> Option<NodeId> {
        self.masters.get(partition.index()).copied()
    }

    pub fn member(&self, node: NodeId) -> Member {
        *self.members.iter().find(|member| member.node == node).expect("the node is a member")
    }

    pub fn contains(&self, member: Member) -> bool {
        self.members.contains(&member)
    }

    pub fn nodes(&self) -> NodeSet {
        self.members.iter().map(|member| member.node).collect()
    }

    /// The member that leads checkpoint rounds.
    pub fn coordinator(&self) -> NodeId {
        self.members[0].node
    }

    /// The nodes whose life in this roster has ended by `next`, even if they have begun another.
    pub fn departed_by(&self, next: &Self) -> NodeSet {
        let departed = self.members.iter().filter(|&&member| !next.contains(member));
        departed.map(|member| member.node).collect()
    }
}

#[cfg(test)]
pub(crate) mod tests {
    use conclave_types::Incarnation;

    use super::*;

    pub fn roster(generation: u64, nodes: &[u16]) -> Roster {
        let member = |&node| Member { node: NodeId(node), incarnation: Incarnation(1) };
        let members = Vec::from_iter(nodes.iter().map(member));
        Roster::new(Epoch(generation), members.clone(), &members)
    }

    #[test]
    fn only_the_partitions_of_a_departed_node_move() {
        let before = roster(1, &[1, 2, 3, 4, 5, 6, 7, 64]);
        let after = roster(2, &[1, 2, 4, 5, 6, 7, 64]);
        assert_eq!(before.departed_by(&after).iter().collect::<Vec<_>>(), [NodeId(3)]);
        for partition in Partition::all() {
            let moved = before.master(partition) != after.master(partition);
            assert_eq!(moved, before.master(partition) == Some(NodeId(3)));
        }
    }

    #[test]
    fn partitions_are_spread_evenly() {
        let roster = roster(1, &[1, 2, 3, 4, 5, 6, 7, 8]);
        for node in roster.nodes().iter() {
            let count = Partition::all()
                .filter(|&partition| roster.master(partition) == Some(node))
                .count();
            assert!((96..=160).contains(&count), "node {node} has {count} partitions");
        }
    }
}
