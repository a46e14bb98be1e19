//! `cluster.toml`: which processes a cluster has, and where they are.

mod address;
mod disks;
mod edit;
mod layout;
mod size;

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;

use conclave_types::{ClusterId, DiskId, NodeId};
use serde::{Deserialize, Serialize};
use toml::Spanned;

pub use self::address::Address;
pub use self::edit::ConfigEdit;
pub(crate) use self::edit::edit_text;
pub use self::layout::Layout;
pub use self::size::{BadSize, ByteSize};

const VERSION: u32 = 1;
const MAX_INSTANCES: u16 = conclave_pages::NODE_MAX;
const MAX_DISKS: u16 = 200;
const MIN_CACHE: ByteSize = ByteSize(8 << 20);
const MIN_REDO: ByteSize = ByteSize(4 << 20);
const MIN_DISK_SIZE: ByteSize = ByteSize(32 << 20);

const PREAMBLE: &str = "\
# A Conclave cluster. This file and secrets/ are the same on every host.
# An instance may also have `threads = N`, and a disk `path = \"/dev/...\"`.
# A [tuning] table may set redo_target, checkpoint_interval_seconds, forwarding, gathering, leasing,
# understudy, snapshot_memory, scrub_interval_hours and scrub_rate.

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
    pub database: String,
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
    /// Whether transactions on busy rows are sent to one instance, rather than their pages fetched.
    pub forwarding: Option<bool>,
    /// Whether the other transactions are sent there too, while it has room for all their pages.
    pub gathering: Option<bool>,
    /// Whether another instance then keeps copies of those pages, to take over at once.
    pub understudy: Option<bool>,
    /// Each instance's memory for the old rows that long reports need. From half of it on they spill.
    pub snapshot_memory: Option<ByteSize>,
    /// From the start of one scrub to the start of the next. Zero leaves only `conclave scrub`.
    pub scrub_interval_hours: Option<u16>,
    /// How much of the files the background scrub checks each second.
    pub scrub_rate: Option<ByteSize>,
    /// Whether their senders fetch and write their quiet pages. By default they do once that
    /// instance has no room for them.
    pub leasing: Option<bool>,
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
    pub mesh: Address,
    pub heartbeat: Address,
    pub admin: Address,
    /// Where it answers HTTP requests for `/metrics` and `/ready`, if it does.
    pub monitor: Option<Address>,
    pub cache: ByteSize,
    /// The size of its redo log, which is fixed when it first starts.
    pub redo: ByteSize,
    /// Worker threads. The default depends on the machine's cores, and on who shares them.
    pub threads: Option<usize>,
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
    pub vote: bool,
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

/// The key whose value is wrong, and why.
type Mistake = (&'static str, String);

/// The table with a mistake that is not one of syntax.
enum Place {
    Instance(usize),
    Disk(usize),
}

/// Where in the text each [`Place`] is.
#[derive(Deserialize)]
struct Outline {
    version: Spanned<u32>,
    #[serde(default)]
    instance: Vec<Keys>,
    #[serde(default)]
    disk: Vec<Keys>,
}

type Keys = BTreeMap<String, Spanned<serde::de::IgnoredAny>>;

impl Config {
    pub fn parse(text: &str) -> Result<Self, ConfigError> {
        let at = |offset: usize, message: String| {
            let line = 1 + text.bytes().take(offset).filter(|&byte| byte == b'\n').count();
            ConfigError { line, message }
        };
        let syntax = |error: toml::de::Error| {
            at(error.span().map_or(0, |span| span.start), error.message().to_owned())
        };
        let outline: Outline = toml::from_str(text).map_err(syntax)?;
        if *outline.version.get_ref() != VERSION {
            let message = format!("this program reads only version {VERSION} of this file");
            return Err(at(outline.version.span().start, message));
        }
        let config: Self = toml::from_str(text).map_err(syntax)?;
        config.validate().map_err(|(place, (key, message))| {
            let table = match place {
                Place::Instance(index) => outline.instance.get(index),
                Place::Disk(index) => outline.disk.get(index),
            };
            at(table.and_then(|keys| keys.get(key)).map_or(0, |value| value.span().start), message)
        })?;
        Ok(config)
    }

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
    /// machine get three times their share each, since the one that holds the busy rows does most of the
    /// work.
    pub fn threads_for(&self, instance: &InstanceConfig, cores: usize) -> usize {
        let neighbours =
            self.instances.iter().filter(|it| it.sql.shares_a_machine_with(&instance.sql));
        instance.threads.unwrap_or_else(|| (3 * cores / neighbours.count()).min(cores).max(2))
    }

    fn validate(&self) -> Result<(), (Place, Mistake)> {
        let (mut addresses, mut nodes, mut disks) = Default::default();
        for (index, instance) in self.instances.iter().enumerate() {
            let checked = instance.validate(&mut nodes, &mut addresses);
            let explain = |(key, why)| {
                (Place::Instance(index), (key, format!("instance {}: {why}", instance.id)))
            };
            checked.map_err(explain)?;
        }
        for (index, disk) in self.disks.iter().enumerate() {
            let checked = disk.validate(&mut disks, &mut addresses);
            checked.map_err(|(key, why)| {
                (Place::Disk(index), (key, format!("disk {}: {why}", disk.id)))
            })?;
        }
        let votes = self.disks.iter().filter(|disk| disk.vote).count();
        let groups: BTreeSet<u16> = self.disks.iter().map(|disk| disk.failure_group).collect();
        if self.instances.is_empty() {
            Err((Place::Instance(0), ("id", "a cluster needs at least one instance".into())))
        } else if votes != 3 && votes != 5 {
            Err((
                Place::Disk(0),
                ("vote", format!("3 or 5 disks must have a vote, but {votes} do")),
            ))
        } else if groups.len() < 2 {
            Err((
                Place::Disk(0),
                ("failure_group", "mirrors need disks in at least two failure groups".into()),
            ))
        } else {
            Ok(())
        }
    }
}

impl InstanceConfig {
    /// An instance like this one, but for its id and host. Its ports are as far from these as its
    /// id is, as in a new cluster.
    pub fn sibling(&self, id: NodeId, host: &str) -> Result<Self, String> {
        if !Address::is_host(host) {
            return Err(format!("`{host}` is not a host name or an IP address"));
        }
        check_id(id.0, MAX_INSTANCES, &mut BTreeSet::new())?;
        let mut sibling = Self { id, ..self.clone() };
        for address in sibling.addresses_mut() {
            let port = i32::from(address.port) + i32::from(id.0) - i32::from(self.id.0);
            let port = u16::try_from(port).map_err(|_| format!("there is no port {port}"))?;
            *address = Address { host: host.to_owned(), port };
        }
        Ok(sibling)
    }

    fn addresses_mut(&mut self) -> impl Iterator<Item = &mut Address> {
        [&mut self.sql, &mut self.mesh, &mut self.heartbeat, &mut self.admin]
            .into_iter()
            .chain(&mut self.monitor)
    }

    fn validate(
        &self,
        ids: &mut BTreeSet<u16>,
        taken: &mut BTreeSet<Address>,
    ) -> Result<(), Mistake> {
        check_id(self.id.0, MAX_INSTANCES, ids).map_err(|why| ("id", why))?;
        check_address("sql", &self.sql, taken)?;
        check_address("mesh", &self.mesh, taken)?;
        check_address("heartbeat", &self.heartbeat, taken)?;
        check_address("admin", &self.admin, taken)?;
        self.monitor.iter().try_for_each(|address| check_address("monitor", address, taken))?;
        if self.cache < MIN_CACHE {
            return Err(("cache", format!("the cache must be at least {MIN_CACHE}")));
        }
        if self.redo < MIN_REDO {
            return Err(("redo", format!("the redo log must be at least {MIN_REDO}")));
        }
        match self.threads {
            None | Some(1..=1024) => Ok(()),
            Some(_) => Err(("threads", "threads must be from 1 to 1024".into())),
        }
    }
}

impl DiskConfig {
    fn validate(
        &self,
        ids: &mut BTreeSet<u16>,
        taken: &mut BTreeSet<Address>,
    ) -> Result<(), Mistake> {
        // The id of a removed disk is never used again, so ids may outrun the number of disks.
        check_id(self.id.0, u16::MAX, ids).map_err(|why| ("id", why))?;
        if ids.len() > MAX_DISKS.into() {
            return Err(("id", format!("a cluster has at most {MAX_DISKS} disks")));
        }
        check_address("address", &self.address, taken)?;
        self.monitor.iter().try_for_each(|address| check_address("monitor", address, taken))?;
        if self.size < MIN_DISK_SIZE || self.size.0 > 1 << 60 {
            return Err((
                "size",
                format!("the size must be at least {MIN_DISK_SIZE}, and under 1024PiB"),
            ));
        }
        Ok(())
    }
}

fn check_id(id: u16, max: u16, taken: &mut BTreeSet<u16>) -> Result<(), String> {
    if !(1..=max).contains(&id) {
        return Err(format!("the id must be from 1 to {max}"));
    }
    if taken.insert(id) { Ok(()) } else { Err("that id is used twice".into()) }
}

fn check_address(
    key: &'static str,
    address: &Address,
    taken: &mut BTreeSet<Address>,
) -> Result<(), Mistake> {
    if taken.insert(address.clone()) {
        Ok(())
    } else {
        Err((key, format!("{address} is used twice")))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_configuration_reads_back_as_written() {
        let config = Layout::default().plan(ClusterId(7)).unwrap();
        assert_eq!(Config::parse(&config.to_toml()), Ok(config));
    }

    #[test]
    fn the_monitor_addresses_may_be_left_out() {
        let text = Layout::default().plan(ClusterId(7)).unwrap().to_toml();
        let lines: Vec<_> = text.lines().filter(|line| !line.starts_with("monitor")).collect();
        assert_eq!(Config::parse(&lines.join("\n")).unwrap().instances[0].monitor, None);
    }

    #[test]
    fn a_mistake_is_reported_with_its_line() {
        let good = Layout::default().plan(ClusterId(7)).unwrap().to_toml();
        for (from, to, complaint) in [
            ("version = 1", "version = 2", "only version 1"),
            ("tls = false", "tls = maybe", "must be quoted"),
            ("cache = \"1GiB\"", "cache = \"1 gig\"", "is not a size"),
            ("failure_group = 2", "failure_grope = 2", "unknown field"),
            ("\"127.0.0.1:5434\"", "\"127.0.0.1\"", "host:port"),
            ("id = 3", "id = 2", "instance 2: that id is used twice"),
            ("127.0.0.1:5634", "127.0.0.1:5433", "disk 2: 127.0.0.1:5433 is used twice"),
            ("127.0.0.1:6134", "127.0.0.1:6033", "disk 2: 127.0.0.1:6033 is used twice"),
            ("127.0.0.1:5434", "127.0.0.1:99999", "host:port"),
            ("cache = \"1GiB\"", "cache = \"1KiB\"", "must be at least"),
            ("id = 2", "id = -2", "expected u16"),
            ("user = ", "tls = ", "duplicate key"),
            ("[[disk]]", "[[disk]", "expected"),
            ("vote = true", "vote = false", "3 or 5 disks"),
        ] {
            let line = 1 + good.lines().position(|line| line.contains(from)).unwrap();
            let error = Config::parse(&good.replacen(from, to, 1)).unwrap_err();
            assert!(error.message.contains(complaint), "{error}");
            assert_eq!(error.line, line, "{error}");
        }
    }
}
