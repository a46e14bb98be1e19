//! How a new cluster's processes are dealt out to hosts and ports.

use conclave_types::{ClusterId, DiskId, NodeId};

use super::{
    Address, ByteSize, Config, DISKS_MAX, DiskConfig, INSTANCES_MAX, InstanceConfig, REDO_MIN,
    Tuning, VERSION,
};

// Where each kind of port starts, counting from the first SQL port.
const MESH_PORTS: u16 = 100;
const DISK_PORTS: u16 = 200;
const HEARTBEAT_PORTS: u16 = 400;
const ADMIN_PORTS: u16 = 500;
const INSTANCE_MONITOR_PORTS: u16 = 600;
const DISK_MONITOR_PORTS: u16 = 700;
const ALL_PORTS: u16 = 1000;

const DEFAULT_REDO_MAX: ByteSize = ByteSize(1536 << 20);

/// The shape of a new cluster.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Layout {
    pub instances: u16,
    pub disks: u16,
    pub disk_size: ByteSize,
    /// For each instance.
    pub cache: ByteSize,
    /// For each instance. The default depends on the size of the disks.
    pub redo: Option<ByteSize>,
    /// The first instance's SQL port.
    pub port: u16,
    pub database: String,
    pub instance_hosts: Vec<String>,
    pub disk_hosts: Vec<String>,
    /// Unless this says otherwise, TLS is on if any host is not loopback.
    pub tls: Option<bool>,
}

impl Default for Layout {
    fn default() -> Self {
        Self {
            instances: 3,
            disks: 6,
            disk_size: ByteSize(4 << 30),
            cache: ByteSize(1 << 30),
            redo: None,
            port: 5433,
            database: "conclave".into(),
            instance_hosts: vec!["127.0.0.1".into()],
            disk_hosts: vec!["127.0.0.1".into()],
            tls: None,
        }
    }
}

impl Layout {
    /// The configuration of a cluster of this shape, or what is wrong with the shape.
    pub fn plan(&self, id: ClusterId) -> Result<Config, String> {
        self.validate()?;
        let instances: Vec<_> = (0..self.instances).map(|index| self.instance(index)).collect();
        let mut disks: Vec<_> = (0..self.disks).map(|index| self.disk(index)).collect();
        group_and_enfranchise(&mut disks);
        let mut addresses =
            instances.iter().map(|it| &it.sql).chain(disks.iter().map(|it| &it.address));
        let config = Config {
            version: VERSION,
            // TOML has no integer beyond 63 bits.
            id: ClusterId(id.0 & i64::MAX as u64),
            tls: self.tls.unwrap_or_else(|| !addresses.all(Address::is_loopback)),
            user: "conclave".into(),
            database: self.database.clone(),
            tuning: Tuning::default(),
            instances,
            disks,
        };
        config.validate().map_err(|(_, (_, message))| message)?;
        Ok(config)
    }

    fn validate(&self) -> Result<(), String> {
        let mut hosts = self.instance_hosts.iter().chain(&self.disk_hosts);
        if !(1..=INSTANCES_MAX).contains(&self.instances) {
            Err(format!("a cluster has from 1 to {INSTANCES_MAX} instances"))
        } else if !(3..=DISKS_MAX).contains(&self.disks) {
            Err(format!("a cluster has from 3 to {DISKS_MAX} disks"))
        } else if !(1..=u16::MAX - ALL_PORTS).contains(&self.port) {
            Err(format!("the port must be from 1 to {}", u16::MAX - ALL_PORTS))
        } else if self.instance_hosts.is_empty() || self.disk_hosts.is_empty() {
            Err("a list of hosts is empty".into())
        } else if let Some(host) = hosts.find(|host| !Address::is_host(host)) {
            Err(format!("`{host}` is not a host name or an IP address"))
        } else {
            Ok(())
        }
    }

    /// The instance that holds the hot rows writes nearly all the redo, and each time that its log
    /// fills, every dirty page must be written. So logs are large: with their three copies, up to
    /// three eighths of the space.
    fn default_redo(&self) -> ByteSize {
        let mirrored = self.disk_size.0.saturating_mul(self.disks.into()) / 2;
        let share = mirrored / 4 / u64::from(self.instances);
        ByteSize((share - share % REDO_MIN.0).clamp(REDO_MIN.0, DEFAULT_REDO_MAX.0))
    }

    fn address(&self, hosts: &[String], ports: u16, index: u16) -> Address {
        let host = hosts[usize::from(index) % hosts.len()].clone();
        Address { host, port: self.port + ports + index }
    }

    fn instance(&self, index: u16) -> InstanceConfig {
        let address = |ports| self.address(&self.instance_hosts, ports, index);
        InstanceConfig {
            id: NodeId(index + 1),
            sql: address(0),
            mesh: address(MESH_PORTS),
            heartbeat: address(HEARTBEAT_PORTS),
            admin: address(ADMIN_PORTS),
            monitor: Some(address(INSTANCE_MONITOR_PORTS)),
            cache: self.cache,
            redo: self.redo.unwrap_or_else(|| self.default_redo()),
            threads: None,
        }
    }

    fn disk(&self, index: u16) -> DiskConfig {
        DiskConfig {
            id: DiskId(index + 1),
            address: self.address(&self.disk_hosts, DISK_PORTS, index),
            monitor: Some(self.address(&self.disk_hosts, DISK_MONITOR_PORTS, index)),
            size: self.disk_size,
            failure_group: index + 1,
            vote: false,
            path: None,
        }
    }
}

/// Gives each host's disks one failure group, unless there is only one host, and spreads the votes
/// over the groups as evenly as can be.
fn group_and_enfranchise(disks: &mut [DiskConfig]) {
    let hosts: Vec<String> = disks.iter().map(|disk| disk.address.host.clone()).collect();
    let one_host = hosts.iter().all(|host| *host == hosts[0]);
    let mut by_rank_on_host = Vec::new();
    for (index, (disk, host)) in disks.iter_mut().zip(&hosts).enumerate() {
        let first = hosts.iter().position(|it| it == host).expect("a host is in its own list");
        if !one_host {
            disk.failure_group = first as u16 + 1;
        }
        by_rank_on_host.push((hosts[..index].iter().filter(|it| *it == host).count(), index));
    }
    by_rank_on_host.sort_unstable();
    let votes = if disks.len() >= 5 { 5 } else { 3 };
    for &(_, index) in &by_rank_on_host[..votes] {
        disks[index].vote = true;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn groups_and_votes(layout: &Layout) -> Vec<(u16, bool)> {
        let disks = layout.plan(ClusterId(1)).unwrap().disks;
        disks.iter().map(|disk| (disk.failure_group, disk.vote)).collect()
    }

    #[test]
    fn on_one_host_each_disk_is_its_own_failure_group() {
        let layout = Layout { disks: 4, ..Layout::default() };
        assert_eq!(groups_and_votes(&layout), [(1, true), (2, true), (3, true), (4, false)]);
        assert!(!layout.plan(ClusterId(1)).unwrap().tls);
    }

    #[test]
    fn on_several_hosts_votes_are_spread_and_tls_is_on() {
        let disk_hosts = ["a", "a", "a", "b", "b", "c"].map(String::from).to_vec();
        let layout = Layout { disk_hosts, ..Layout::default() };
        let expected = [(1, true), (1, true), (1, false), (4, true), (4, true), (6, true)];
        assert_eq!(groups_and_votes(&layout), expected);
        assert!(layout.plan(ClusterId(1)).unwrap().tls);
    }
}
