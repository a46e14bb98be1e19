//! What `status` says of each site.

use std::collections::BTreeSet;

use conclave_cluster::Observation;
use conclave_types::{DiskId, NodeId};
use serde::{Deserialize, Serialize};

use crate::status::{InstanceState, InstanceStatus};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SiteStatus {
    pub id: u16,
    pub instances: Vec<NodeId>,
    pub disks: Vec<DiskId>,
    pub votes: usize,
    /// Whether the cluster would go on by itself, with every commit, if this site were lost now.
    pub can_be_lost: bool,
    /// If not, why not.
    pub needed_because: Option<String>,
}

impl SiteStatus {
    pub(crate) fn all(seen: &Observation, instances: &[InstanceStatus]) -> Vec<Self> {
        let Some(mut view) = seen.view.clone().filter(|it| !it.zones.is_empty()) else {
            return Vec::new();
        };
        let serves =
            |id| instances.iter().any(|it| it.id == id && it.state == InstanceState::Serving);
        view.members.retain(|member| serves(member.node));
        let answers = |id| seen.disks[&id].as_ref().is_ok_and(|it| it.boot == view.disks[&id].boot);
        let site = |id| {
            let disks =
                Vec::from_iter(view.disks.keys().copied().filter(|&it| view.zone_of(it) == id));
            let instances =
                instances.iter().map(|it| it.id).filter(|&it| view.zones.of_node(it) == id);
            let need = view.needs_zone(id, answers);
            Self {
                id,
                instances: instances.collect(),
                votes: disks.iter().filter(|disk| view.disks[disk].vote).count(),
                disks,
                can_be_lost: need.is_none(),
                needed_because: need.map(|need| need.to_string()),
            }
        };
        BTreeSet::from_iter(view.disks.keys().map(|&it| view.zone_of(it)))
            .into_iter()
            .map(site)
            .collect()
    }
}
