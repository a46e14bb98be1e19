//! The disks that an instance has known, beyond those of its `cluster.toml`.
//!
//! They only help to find the epoch record, which says all the rest. So a memory that is old, or lost,
//! can cost a wait but never an answer.

use std::collections::BTreeMap;

use conclave_cluster::View;
use conclave_types::DiskId;
use serde::{Deserialize, Serialize};

use crate::config::Config;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct RememberedDisks {
    /// What `cluster.toml` said then. Whoever has changed that since may mean other disks, as after a restore.
    configured: BTreeMap<DiskId, String>,
    others: BTreeMap<DiskId, String>,
}

impl RememberedDisks {
    pub(crate) fn of(view: &View, config: &conclave_cluster::Config) -> Self {
        let configured = config.disks.iter().map(|(&id, disk)| (id, disk.address.clone()));
        let others = view.disks.iter().filter(|(id, _)| !config.disks.contains_key(id));
        let others = others.map(|(&id, disk)| (id, disk.address.clone()));
        Self { configured: configured.collect(), others: others.collect() }
    }

    pub(crate) fn addresses(&self) -> BTreeMap<DiskId, String> {
        self.others.clone()
    }

    pub(crate) fn encode(&self) -> String {
        toml::to_string(&Text::from(self)).expect("tables of strings")
    }

    /// `None` if it is damaged, or was written for other disks than `config` has.
    pub(crate) fn decode(text: &str, config: &Config) -> Option<Self> {
        let Text { configured, others } = toml::from_str(text).ok()?;
        let parse = |disks: BTreeMap<String, String>| {
            let entry = |(id, address): (String, _)| Some((DiskId(id.parse().ok()?), address));
            disks.into_iter().map(entry).collect::<Option<BTreeMap<_, _>>>()
        };
        let found = Self { configured: parse(configured)?, others: parse(others)? };
        let now = config.disks.iter().map(|disk| (disk.id, disk.address.to_string()));
        (found.configured == now.collect()).then_some(found)
    }
}

/// The keys of a table are strings.
#[derive(Serialize, Deserialize)]
struct Text {
    configured: BTreeMap<String, String>,
    others: BTreeMap<String, String>,
}

impl From<&RememberedDisks> for Text {
    fn from(disks: &RememberedDisks) -> Self {
        let table = |disks: &BTreeMap<DiskId, String>| {
            disks.iter().map(|(id, address)| (id.to_string(), address.clone())).collect()
        };
        Self { configured: table(&disks.configured), others: table(&disks.others) }
    }
}
