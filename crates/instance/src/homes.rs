//! The homes and their groups of tables, for operators.

pub use conclave_routing::Restraint;
use conclave_routing::{Home, PlacedGroup};
use conclave_types::NodeId;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::Stack;
use crate::status::InstanceStatus;

const RELATIONS_NAMED: usize = 16;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct HomeStatus {
    pub instance: NodeId,
    pub is_hub: bool,
    /// The instance that is ready to take its place at once.
    pub standby: Option<NodeId>,
    /// From the busiest on.
    pub groups: Vec<GroupStatus>,
}

/// Tables, indexes and sequences that too many transactions use together for them to have separate homes,
/// or one home's ranges of their keys.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct GroupStatus {
    pub home: NodeId,
    /// Those in most of its transactions come first, after any that its restraint is about.
    pub relations: Vec<String>,
    pub relation_count: usize,
    /// If its keys are divided: how many of the ranges this home has, and how many there are.
    #[serde(default)]
    pub ranges: Option<(usize, usize)>,
    pub transactions_per_second: f64,
    pub restraint: Option<Restraint>,
}

/// Ends a group in a message.
#[derive(Serialize, Deserialize)]
enum Remark {
    None,
    Restrained(Restraint),
    Divided((usize, usize), Option<Restraint>),
}

impl Serialize for GroupStatus {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if serializer.is_human_readable() {
            return Self::serialize(self, serializer);
        }
        let remark = match self.ranges {
            Some(ranges) => Remark::Divided(ranges, self.restraint),
            None => self.restraint.map_or(Remark::None, Remark::Restrained),
        };
        (self.home, &self.relations, self.relation_count, self.transactions_per_second, remark)
            .serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for GroupStatus {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        if deserializer.is_human_readable() {
            return Self::deserialize(deserializer);
        }
        let (home, relations, relation_count, transactions_per_second, remark) =
            Deserialize::deserialize(deserializer)?;
        let (ranges, restraint) = match remark {
            Remark::None => (None, None),
            Remark::Restrained(restraint) => (None, Some(restraint)),
            Remark::Divided(ranges, restraint) => (Some(ranges), restraint),
        };
        Ok(Self { home, relations, relation_count, ranges, transactions_per_second, restraint })
    }
}

impl GroupStatus {
    /// Only the hub knows any.
    pub(crate) fn all(stack: &Stack) -> Vec<Self> {
        let names = std::cell::LazyCell::new(|| stack.engine.names_of_trees());
        let describe = |PlacedGroup { home, trees, parts, transactions_per_second, restraint }| {
            let named = || trees.iter().filter_map(|tree| names.get(tree));
            Self {
                home: home.node,
                relations: named().take(RELATIONS_NAMED).cloned().collect(),
                relation_count: named().count(),
                ranges: parts,
                transactions_per_second,
                restraint,
            }
        };
        stack.router.groups().into_iter().map(describe).collect()
    }
}

impl HomeStatus {
    /// By the hub's own word.
    pub(crate) fn all(instances: &[InstanceStatus]) -> Vec<Self> {
        let of_hub = instances.iter().find_map(|instance| {
            let activity = instance.activity.as_ref()?;
            (activity.transactions.hub?.node == instance.id).then_some(activity)
        });
        let Some(activity) = of_hub else { return Vec::new() };
        let describe = |&Home { member, standby }: &Home| Self {
            instance: member.node,
            is_hub: activity.transactions.hub == Some(member),
            standby: standby.map(|it| it.node),
            groups: activity.groups.iter().filter(|it| it.home == member.node).cloned().collect(),
        };
        activity.transactions.homes.iter().map(describe).collect()
    }
}
