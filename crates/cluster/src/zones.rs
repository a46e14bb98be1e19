//! Zones: the sites of a stretched cluster, each of which may be lost with all its failure groups.
//!
//! They count from 1, and zone 0 is none. Either every disk has one, or none has. In the record an instance
//! counts as a failure group of its own, numbered downwards from the highest.

use std::collections::{BTreeMap, BTreeSet};

use conclave_types::{DiskId, NodeId};
use serde::{Deserialize, Serialize};

use crate::record::Record;
use crate::report::NODES_MAX;
use crate::{Event, Refusal, View, VoteSlot};

/// The zone of each failure group and of each instance.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Zones(BTreeMap<u16, u16>);

impl Zones {
    /// The highest failure group that can have a zone.
    pub const GROUP_MAX: u16 = u16::MAX - 1 - NODES_MAX as u16;

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn of_group(&self, group: u16) -> u16 {
        self.0.get(&group).copied().filter(|_| group <= Self::GROUP_MAX).unwrap_or_default()
    }

    pub fn of_node(&self, node: NodeId) -> u16 {
        self.0.get(&(u16::MAX - node.0)).copied().unwrap_or_default()
    }

    pub fn put_group(&mut self, group: u16, zone: u16) {
        self.0.insert(group, zone);
    }

    pub fn put_node(&mut self, node: NodeId, zone: u16) {
        self.0.insert(u16::MAX - node.0, zone);
    }
}

/// Why the cluster would not go on by itself without some zone.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Indispensable {
    #[error("it has the only current copy of some data, on disk {0}")]
    Data(DiskId),
    #[error("too few vote disks are online at the other sites")]
    Votes,
    #[error("the vote disks at the other sites are still catching up on the logs")]
    Logs,
    #[error("the other sites' votes are in too few failure groups to show where a log ends")]
    Groups,
    #[error("no instance serves at another site")]
    Instances,
}

impl View {
    /// `disk` must be in this view.
    pub fn zone_of(&self, disk: DiskId) -> u16 {
        self.zones.of_group(self.disks[&disk].failure_group)
    }

    /// The disks of `zone` that are there for pages and runs.
    pub fn data_disks_in(&self, zone: u16) -> impl Iterator<Item = DiskId> + '_ {
        let for_data = self.disks.iter().filter(|(_, disk)| disk.holds_data);
        for_data.map(|(&id, _)| id).filter(move |&id| self.zone_of(id) == zone)
    }

    /// What would stop the cluster if `zone` were lost now. Only the disks that `answer` count.
    pub fn needs_zone(&self, zone: u16, answers: impl Fn(DiskId) -> bool) -> Option<Indispensable> {
        let survives = |disk| self.zone_of(disk) != zone && answers(disk);
        let is_lost =
            |set: &&Vec<DiskId>| !set.iter().any(|&it| self.is_online(it) && survives(it));
        let mut in_lost_sets = self.mirror_sets.iter().filter(is_lost).flatten();
        let online = self.vote_slots().into_iter().filter(|vote_slot| vote_slot.online);
        let (left, lost): (Vec<_>, Vec<_>) = online.partition(|vote_slot| survives(vote_slot.disk));
        let groups = |vote_slots: &[VoteSlot]| {
            BTreeSet::from_iter(vote_slots.iter().map(|it| it.group)).len()
        };
        if let Some(&disk) = in_lost_sets.find(|disk| self.zone_of(**disk) == zone) {
            Some(Indispensable::Data(disk))
        } else if left.len() < self.vote_majority() {
            Some(Indispensable::Votes)
        } else if groups(&left) < 3 && groups(&lost) > 1 {
            // The lost vote slots and one group that lies would be a quorum.
            Some(Indispensable::Groups)
        } else if left.iter().any(|vote_slot| !self.has_whole_logs(vote_slot.disk)) {
            Some(Indispensable::Logs)
        } else {
            let mut zones = self.members.iter().map(|member| self.zones.of_node(member.node));
            zones.all(|it| it == zone || it == 0).then_some(Indispensable::Instances)
        }
    }
}

impl Record {
    pub(crate) fn set_zones(&mut self, zones: &Zones) -> Result<(), Refusal> {
        let view = &self.view;
        if view.zones == *zones {
            return Ok(());
        }
        let mut with_data = BTreeSet::new();
        for (&id, disk) in view.disks.iter().filter(|_| !zones.is_empty()) {
            match zones.of_group(disk.failure_group) {
                0 => return Err(Refusal::NoZone(id)),
                zone => with_data.extend(disk.holds_data.then_some(zone)),
            }
        }
        if with_data.len() == 1 {
            return Err(Refusal::OneDataZone);
        }
        self.view.rezone_vote_slots(zones.clone());
        self.note(Event::ZonesChanged);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use conclave_types::codec;

    use super::*;
    use crate::fixture;

    #[test]
    fn zones_keep_their_bytes() {
        let mut zones = Zones::default();
        zones.put_group(7, 1);
        zones.put_node(NodeId(1), 2);
        assert_eq!(codec::encode(&zones), [2, 7, 1, 0xfe, 0xff, 3, 2]);
        assert_eq!((zones.of_node(NodeId(1)), zones.of_group(u16::MAX - 1)), (2, 0));
    }

    #[test]
    fn every_disk_needs_a_zone_and_the_data_needs_two() {
        let first = fixture::first_record(1, 3, &[]);
        let set = |of_disks: &[u16]| {
            let (mut draft, mut zones) =
                (first.successor(&fixture::hindsight(Default::default())), Zones::default());
            for (disk, &zone) in draft.view.disks.values().zip(of_disks) {
                zones.put_group(disk.failure_group, zone);
            }
            draft.set_zones(&zones)
        };
        assert_eq!(set(&[1, 2]), Err(Refusal::NoZone(DiskId(3))));
        assert_eq!(set(&[1, 1, 1]), Err(Refusal::OneDataZone));
        assert_eq!(set(&[1, 2, 3]), Ok(()));
    }
}
