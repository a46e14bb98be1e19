//! `cluster.toml`: which processes a cluster has, and where they are.

mod address;
mod clients;
mod disks;
mod edit;
mod layout;
mod parse;
mod sites;
mod size;
mod tolerance;

use std::collections::BTreeSet;
use std::path::PathBuf;

use conclave_types::{ClusterId, DiskId, NodeId};
use serde::{Deserialize, Serialize};

pub use self::address::Address;
pub use self::clients::{Clients, Host, Network};
pub use self::edit::ConfigEdit;
pub(crate) use self::edit::edit_text;
pub use self::layout::Layout;
use self::parse::check_id;
pub use self::size::{BadSize, ByteSize};
pub use self::tolerance::Tolerance;

const VERSION: u32 = 1;
const INSTANCES_MAX: u16 = conclave_pages::NODE_MAX;
const DISKS_MAX: u16 = 200;
const CACHE_MIN: ByteSize = ByteSize(8 << 20);
const REDO_MIN: ByteSize = ByteSize(4 << 20);
const DISK_SIZE_MIN: ByteSize = ByteSize(32 << 20);

const PREAMBLE: &str = "\
# A Conclave cluster. This file and secrets/ are the same on every host.
# An instance may also have `threads = N`, and a disk `path = \"/dev/...\"`.
# A [tuning] table may set redo_target, checkpoint_interval_seconds,
# standby, slow_instance_ms, snapshot_memory, spill, delta, scrub_interval_hours and scrub_rate.

";

/// The contents of `cluster.toml`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    pub version: u32,
    pub id: ClusterId,
    /// Whether cluster processes use mutual TLS, and clients must use TLS.
    pub tls: bool,
    /// The administrator's name. The password is among the secrets.
    pub user: String,
    /// The name that a new database takes, and that commands connect to.
    pub database: String,
    #[serde(default, skip_serializing_if = "Clients::is_empty")]
    pub clients: Clients,
    #[serde(default, skip_serializing_if = "Tuning::is_empty")]
    pub tuning: Tuning,
    #[serde(rename = "instance")]
    pub instances: Vec<InstanceConfig>,
    #[serde(rename = "disk")]
    pub disks: Vec<DiskConfig>,
}

/// Departures from the defaults. None of them affects safety.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Tuning {
    /// How much redo the cluster aims to keep, and so how much a recovery has to read.
    pub redo_target: Option<ByteSize>,
    /// The longest that redo waits for a checkpoint.
    pub checkpoint_interval_seconds: Option<u32>,
    /// For tests of the page locks: only transactions on hot leaves go to the hub, even if it has room.
    pub always_spread: Option<bool>,
    /// Whether another instance keeps copies of the hub's pages, to take over at once.
    pub standby: Option<bool>,
    /// The transactions a second from which a home passes groups of tables, or ranges of them, on. With zero the hub keeps all.
    pub split_rate: Option<u32>,
    /// The same from which one of few homes sends its clients to the other instances. By default none does.
    pub shed_rate: Option<u32>,
    /// For tests: ranges of keys keep their homes, however badly they fare there.
    pub always_divide: Option<bool>,
    /// An instance whose heartbeats take this long, and five times the others', is evicted. With zero,
    /// nobody is evicted for any kind of slowness.
    pub slow_instance_ms: Option<u32>,
    /// A busy hub that nobody has heard for this long is evicted. With zero it gets 2 s, like any other.
    pub silent_hub_ms: Option<u32>,
    /// The vote of a disk that has been away for this long moves to another. With zero, only an operator moves it.
    pub move_votes_after_seconds: Option<u32>,
    /// The same for its copies of data.
    pub move_copies_after_seconds: Option<u32>,
    /// How much of each returning disk is compared with its mirrors in a second.
    pub resync_rate: Option<ByteSize>,
    /// Each instance's memory for the before-images that long reports need. From half of it on they spill.
    pub snapshot_memory: Option<ByteSize>,
    /// What the sorts, groups and joins of each instance may have on the disks at a time.
    pub spill: Option<ByteSize>,
    /// How much the tables grow before rows are flushed into runs. The sizes of runs follow it.
    pub delta: Option<ByteSize>,
    /// From the start of one scrub to the start of the next. Zero leaves only `conclave scrub`.
    pub scrub_interval_hours: Option<u16>,
    /// How much of the files the background scrub checks each second.
    pub scrub_rate: Option<ByteSize>,
}

impl Tuning {
    fn is_empty(&self) -> bool {
        *self == Self::default()
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct InstanceConfig {
    pub id: NodeId,
    pub sql: Address,
    /// A second address for SQL, which takes logins only while this instance is the hub.
    pub hub_sql: Option<Address>,
    pub mesh: Address,
    pub heartbeat: Address,
    pub admin: Address,
    /// Where it answers HTTP requests for `/metrics`, `/ready` and `/hub`, if it does.
    pub monitor: Option<Address>,
    pub cache: ByteSize,
    /// The size of its redo log, which is fixed when it first starts.
    pub redo: ByteSize,
    /// Worker threads. The default depends on the machine's cores, and on who shares them.
    pub threads: Option<usize>,
    /// See [`DiskConfig::site`].
    pub site: Option<u16>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct DiskConfig {
    pub id: DiskId,
    pub address: Address,
    /// Where it answers HTTP requests for `/metrics` and `/ready`, if it does.
    pub monitor: Option<Address>,
    /// Used only to create a missing file.
    pub size: ByteSize,
    /// Disks with the same number may fail together, so they never mirror each other.
    pub failure_group: u16,
    /// All that has the same number, from 1 on, may be lost together. Either every disk has one, or none has.
    pub site: Option<u16>,
    pub vote: bool,
    /// It holds no pages or runs, only a vote and the logs and metadata that go with one.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub vote_only: bool,
    /// Relative to the cluster's directory. The default is `disks/ID`.
    pub path: Option<PathBuf>,
}

/// A mistake in `cluster.toml`.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("line {line}: {message}")]
pub struct ConfigError {
    pub line: usize,
    pub message: String,
}

impl Config {
    pub fn to_toml(&self) -> String {
        PREAMBLE.to_owned() + &toml::to_string(self).expect("a configuration can be written")
    }

    pub fn instance(&self, id: NodeId) -> Option<&InstanceConfig> {
        self.instances.iter().find(|instance| instance.id == id)
    }

    pub fn disk(&self, id: DiskId) -> Option<&DiskConfig> {
        self.disks.iter().find(|disk| disk.id == id)
    }

    /// How many worker threads `instance` gets on a machine of `cores`. Instances that share a
    /// machine get four times their share each, since the one that holds the hot rows does most of the
    /// work.
    pub fn threads_for(&self, instance: &InstanceConfig, cores: usize) -> usize {
        let usual = (4 * cores / self.instances_beside(instance)).min(cores).max(2);
        instance.threads.unwrap_or(usual)
    }

    /// How many of those `cores` it may count on, unless it is the only instance there. A quarter is left to disks and clients.
    pub fn share_for(&self, instance: &InstanceConfig, cores: usize) -> Option<usize> {
        let instances = self.instances_beside(instance);
        (instances > 1).then(|| (3 * cores / 4 / instances).max(2))
    }

    /// Those on its machine, counting itself.
    fn instances_beside(&self, instance: &InstanceConfig) -> usize {
        self.instances.iter().filter(|it| it.sql.shares_a_machine_with(&instance.sql)).count()
    }

    /// An instance like `model`, but for its id and host. The ports that the cluster itself uses are as far from the
    /// model's as its id is. So are those for clients, but on a machine of its own it has the model's.
    pub fn sibling_of(
        &self,
        model: &InstanceConfig,
        id: NodeId,
        host: &str,
    ) -> Result<InstanceConfig, String> {
        if !Address::is_host(host) {
            return Err(format!("`{host}` is not a host name or an IP address"));
        }
        check_id(id.0, INSTANCES_MAX, &mut BTreeSet::new())?;
        let mut sibling = InstanceConfig { id, site: None, ..model.clone() };
        sibling.move_to(host);
        let is_neighbour =
            |it: &&InstanceConfig| it.id != id && it.sql.shares_a_machine_with(&sibling.sql);
        let taken = Vec::from_iter(
            self.instances.iter().filter(is_neighbour).map(|it| i32::from(it.sql.port)),
        );
        let by_id = i32::from(id.0) - i32::from(model.id.0);
        let for_clients = (if taken.is_empty() { 0 } else { by_id }..)
            .find(|offset| !taken.contains(&(i32::from(model.sql.port) + offset)))
            .expect("few ports are taken");
        for (offset, address) in sibling.addresses_mut([by_id, for_clients]) {
            let port = i32::from(address.port) + offset;
            address.port = u16::try_from(port).map_err(|_| format!("there is no port {port}"))?;
        }
        Ok(sibling)
    }
}

impl InstanceConfig {
    pub fn move_to(&mut self, host: &str) {
        self.addresses_mut([(); 2]).for_each(|((), address)| address.host = host.to_owned());
    }

    /// Each comes with the first of `tags` if the cluster itself uses it, and with the second if clients or their balancers do.
    fn addresses_mut<T: Copy>(&mut self, tags: [T; 2]) -> impl Iterator<Item = (T, &mut Address)> {
        let own = [&mut self.mesh, &mut self.heartbeat, &mut self.admin];
        let for_clients =
            [&mut self.sql].into_iter().chain(&mut self.hub_sql).chain(&mut self.monitor);
        own.into_iter().map(move |it| (tags[0], it)).chain(for_clients.map(move |it| (tags[1], it)))
    }
}
