//! What a node is told before it joins.

use std::collections::BTreeMap;
use std::time::Duration;

use conclave_transport::Credentials;
use conclave_types::{DiskId, NodeId};
use serde::{Deserialize, Serialize};

use crate::{LogEnd, MissingDisks};

/// Where the cluster's processes are.
///
/// Once the disks are formatted, the epoch record says which disks belong to the cluster and which
/// of them vote. Nodes and disks that were added later are found through the record, but an address
/// given here always wins over the recorded one, so that a process can be moved.
#[derive(Clone)]
pub struct Config {
    pub credentials: Credentials,
    pub nodes: BTreeMap<NodeId, NodeAddresses>,
    pub disks: BTreeMap<DiskId, DiskConfig>,
    /// The addresses of other disks that the cluster has had. They are asked if it is slow to be found,
    /// since all of `disks` may have been replaced.
    pub remembered_disks: BTreeMap<DiskId, String>,
    /// Used only by a format.
    pub zones: crate::Zones,
    pub settings: Settings,
}

/// Where a node listens, each as `host:port`.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct NodeAddresses {
    pub mesh: String,
    pub heartbeat: String,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct DiskConfig {
    pub address: String,
    /// Disks with the same number may fail together.
    pub failure_group: u16,
    pub vote: bool,
    /// See [`Disk::holds_data`](crate::Disk::holds_data).
    pub holds_data: bool,
}

/// When the service acts. No duration here can make it act wrongly, only too soon or too late.
#[derive(Clone, Debug)]
pub struct Settings {
    /// Between two heartbeats to a peer or a vote disk.
    pub beat_period: Duration,
    /// Between two polls of a disk that does not vote.
    pub poll_period: Duration,
    /// Replaces `beat_period` for the vote disks while a new epoch is expected.
    pub hurried_period: Duration,
    /// A link silent for this long counts as broken once some other link has timed out. Links cut
    /// together are thus judged together, although their timers do not expire at the same moment.
    pub suspicion: Duration,
    /// Silence between two nodes for this long evicts one of them.
    pub node_timeout: Duration,
    /// The same for a member that all others wait for, if they are well and none of them hears it.
    pub pivot_timeout: Option<Duration>,
    /// Silence of a disk for this long takes it offline.
    pub disk_timeout: Duration,
    /// The same for a disk whose sockets are closed, if its mirrors are beyond doubt.
    pub closed_disk_timeout: Duration,
    /// A node that its peers hear, but that is cut from disks which they reach, is evicted after
    /// this long. It is long because a late heartbeat on disk is no sign of death.
    pub cut_timeout: Duration,
    /// A node refuses new work after this long without an answer from a majority of the vote disks.
    pub contact_timeout: Duration,
    /// A disk that answers on its data path may be this late with a heartbeat before that counts as silence.
    pub late_limit: Duration,
    /// A node resigns when none of its ordinary tasks has run for this long.
    pub hang_timeout: Duration,
    /// A node whose heartbeats take this long, and far longer than the others', is slow. Without it,
    /// nobody is evicted for any kind of slowness.
    pub slow_limit: Option<Duration>,
    /// A member that has been slow for this long is evicted.
    pub slow_patience: Duration,
    /// How long it then stays out at least. It doubles if such evictions go on.
    pub slow_node_rest: Duration,
    /// A life that ends sooner than this has cost the others more than it gave them.
    pub short_life: Duration,
    /// How long a node stays out after a few of those in a row. It doubles with each further one.
    pub relapse_rest: Duration,
    /// A ballot is given up, and a connection made anew, after this long without an answer.
    pub request_timeout: Duration,
    /// How long the other nodes leave a decision or a fence to the one whose turn it is.
    pub stagger: Duration,
    /// How long the first nodes of a cold start wait for the rest.
    pub founding_wait: Duration,
    /// How long newcomers wait at most for a member that is still opening its layers.
    pub opening_patience: Duration,
    /// How long a failed disk that still answers stays offline. It doubles with each failure.
    pub failed_disk_rest: Duration,
    /// What the operator has given up with `--give-up-missing-disks`.
    pub given_up_disks: Option<MissingDisks>,
    /// And with `--give-up-damaged-log-ends`. The layers above read this.
    pub given_up_log_ends: Vec<LogEnd>,
    /// That of a cluster which is formatted. Only tests lower it, to stand for one that is being upgraded.
    pub first_level: conclave_types::Level,
    pub disk: conclave_disk::Settings,
    pub mesh: conclave_mesh::Settings,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            beat_period: Duration::from_millis(100),
            poll_period: Duration::from_millis(200),
            hurried_period: Duration::from_millis(10),
            suspicion: Duration::from_secs(1),
            node_timeout: Duration::from_secs(2),
            pivot_timeout: Some(Duration::from_millis(600)),
            disk_timeout: Duration::from_secs(2),
            closed_disk_timeout: Duration::from_millis(300),
            cut_timeout: Duration::from_secs(7),
            contact_timeout: Duration::from_secs(3),
            late_limit: Duration::from_secs(5),
            hang_timeout: Duration::from_secs(10),
            slow_limit: Some(Duration::from_millis(20)),
            slow_patience: Duration::from_secs(1),
            slow_node_rest: Duration::from_secs(4),
            short_life: Duration::from_secs(15),
            relapse_rest: Duration::from_secs(4),
            request_timeout: Duration::from_secs(6),
            stagger: Duration::from_millis(250),
            founding_wait: Duration::from_millis(500),
            opening_patience: Duration::from_secs(2),
            failed_disk_rest: Duration::from_secs(5),
            given_up_disks: None,
            given_up_log_ends: Vec::new(),
            first_level: conclave_types::Level::CURRENT,
            disk: conclave_disk::Settings::default(),
            mesh: conclave_mesh::Settings::default(),
        }
    }
}
