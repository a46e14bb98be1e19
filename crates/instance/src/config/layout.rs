//! How a new cluster's processes are dealt out to hosts and ports.

use conclave_types::{ClusterId, DiskId, NodeId};

use super::{
    Address, ByteSize, Clients, Config, DISKS_MAX, DiskConfig, INSTANCES_MAX, InstanceConfig,
    REDO_MIN, Tuning, VERSION,
};

// Where each kind of port starts, counting from the first SQL port.
const MESH_PORTS: u16 = 100;
const DISK_PORTS: u16 = 200;
const HEARTBEAT_PORTS: u16 = 400;
const ADMIN_PORTS: u16 = 500;
const INSTANCE_MONITOR_PORTS: u16 = 600;
const DISK_MONITOR_PORTS: u16 = 700;
const HUB_PORTS: u16 = 900;
const ALL_PORTS: u16 = 1000;

const VOTES_MAX: usize = 5;
/// Packed, that is about as much as checkpoints let the logs keep.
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
    /// The SQL port of each machine's first instance.
    pub port: u16,
    pub database: String,
    pub clients: Clients,
    pub instance_hosts: Vec<String>,
    pub disk_hosts: Vec<String>,
    /// Each gets one more disk, which holds only a vote.
    pub vote_hosts: Vec<String>,
    pub vote_disk_size: ByteSize,
    /// These are dealt out in turn, as the hosts are. All are empty in a cluster without sites.
    pub instance_sites: Vec<u16>,
    pub disk_sites: Vec<u16>,
    pub vote_sites: Vec<u16>,
    /// Unless this says otherwise, TLS is on if any host is not loopback.
    pub tls: Option<bool>,
}

impl Default for Layout {
    fn default() -> Self {
        Self {
            instances: 3,
            disks: 6,
            disk_size: Self::disk_size_for(3),
            cache: ByteSize(1 << 30),
            redo: None,
            port: 5433,
            database: "conclave".into(),
            clients: Clients::default(),
            instance_hosts: vec!["127.0.0.1".into()],
            disk_hosts: vec!["127.0.0.1".into()],
            vote_hosts: Vec::new(),
            vote_disk_size: ByteSize(32 << 30),
            instance_sites: Vec::new(),
            disk_sites: Vec::new(),
            vote_sites: Vec::new(),
            tls: None,
        }
    }
}

impl Layout {
    /// A size for sparse disks that leaves room for logs of the full size, of which each vote disk has all.
    pub fn disk_size_for(instances: u16) -> ByteSize {
        ByteSize(u64::from(instances) * (4 << 30))
    }

    /// The configuration of a cluster of this shape, or what is wrong with the shape.
    pub fn plan(&self, id: ClusterId) -> Result<Config, String> {
        self.validate()?;
        let instances: Vec<_> = (0..self.instances).map(|index| self.instance(index)).collect();
        let mut disks: Vec<_> =
            (0..self.disks).map(|index| self.disk(&self.disk_hosts, index)).collect();
        for (index, host) in (self.disks..).zip(&self.vote_hosts) {
            let disk = self.disk(std::slice::from_ref(host), index);
            let site = dealt(&self.vote_sites, index - self.disks);
            disks.push(DiskConfig { size: self.vote_disk_size, vote_only: true, site, ..disk });
        }
        group_by_host(&mut disks);
        spread_votes(&mut disks);
        let mut addresses =
            instances.iter().map(|it| &it.sql).chain(disks.iter().map(|it| &it.address));
        let config = Config {
            version: VERSION,
            // TOML has no integer beyond 63 bits.
            id: ClusterId(id.0 & i64::MAX as u64),
            tls: self.tls.unwrap_or_else(|| !addresses.all(Address::is_loopback)),
            user: "conclave".into(),
            database: self.database.clone(),
            clients: self.clients.clone(),
            tuning: Tuning::default(),
            instances,
            disks,
        };
        config.validate().map_err(|(_, (_, message))| message)?;
        Ok(config)
    }

    fn validate(&self) -> Result<(), String> {
        let mut hosts = self.instance_hosts.iter().chain(&self.disk_hosts).chain(&self.vote_hosts);
        let disks = usize::from(self.disks) + self.vote_hosts.len();
        if !(1..=INSTANCES_MAX).contains(&self.instances) {
            Err(format!("a cluster has from 1 to {INSTANCES_MAX} instances"))
        } else if self.vote_hosts.len() > VOTES_MAX {
            Err(format!("at most {VOTES_MAX} disks vote"))
        } else if !(3..=DISKS_MAX.into()).contains(&disks) {
            Err(format!("a cluster has from 3 to {DISKS_MAX} disks"))
        } else if !(1..=u16::MAX - ALL_PORTS).contains(&self.port) {
            Err(format!("the port must be from 1 to {}", u16::MAX - ALL_PORTS))
        } else if self.instance_hosts.is_empty() || self.disk_hosts.is_empty() {
            Err("a list of hosts is empty".into())
        } else if self.instance_sites.is_empty() && !self.disk_sites.is_empty() {
            Err("the instances need sites too, since the disks have them".into())
        } else if self.vote_sites.len() > self.vote_hosts.len() {
            Err("there are more sites than hosts for votes".into())
        } else if let Some(host) = hosts.find(|host| !Address::is_host(host)) {
            Err(format!("`{host}` is not a host name or an IP address"))
        } else {
            Ok(())
        }
    }

    /// The instance that holds the hot rows writes nearly all the redo, and each time that its log
    /// fills, every dirty page must be written. So logs are large: together, up to three eighths of a
    /// vote disk, each of which has a copy of them all.
    fn default_redo(&self) -> ByteSize {
        let small = self.vote_hosts.first().map_or(self.disk_size, |_| self.vote_disk_size);
        let share = self.disk_size.min(small).0 / 8 * 3 / u64::from(self.instances);
        ByteSize((share - share % REDO_MIN.0).clamp(REDO_MIN.0, DEFAULT_REDO_MAX.0))
    }

    fn address(&self, hosts: &[String], ports: u16, index: u16) -> Address {
        let host = hosts[usize::from(index) % hosts.len()].clone();
        Address { host, port: self.port + ports + index }
    }

    fn instance(&self, index: u16) -> InstanceConfig {
        let address = |ports| self.address(&self.instance_hosts, ports, index);
        // Some clients take only one port for all their hosts.
        let is_neighbour = |&other: &u16| {
            self.address(&self.instance_hosts, 0, other).shares_a_machine_with(&address(0))
        };
        let rank = (0..index).filter(is_neighbour).count() as u16;
        let for_clients = |ports| Address { port: self.port + ports + rank, ..address(0) };
        InstanceConfig {
            id: NodeId(index + 1),
            sql: for_clients(0),
            hub_sql: Some(for_clients(HUB_PORTS)),
            mesh: address(MESH_PORTS),
            heartbeat: address(HEARTBEAT_PORTS),
            admin: address(ADMIN_PORTS),
            monitor: Some(for_clients(INSTANCE_MONITOR_PORTS)),
            cache: self.cache,
            redo: self.redo.unwrap_or_else(|| self.default_redo()),
            threads: None,
            site: dealt(&self.instance_sites, index),
        }
    }

    fn disk(&self, hosts: &[String], index: u16) -> DiskConfig {
        DiskConfig {
            id: DiskId(index + 1),
            address: self.address(hosts, DISK_PORTS, index),
            monitor: Some(self.address(hosts, DISK_MONITOR_PORTS, index)),
            size: self.disk_size,
            failure_group: index + 1,
            site: dealt(&self.disk_sites, index),
            vote: false,
            vote_only: false,
            path: None,
        }
    }
}

fn dealt(sites: &[u16], index: u16) -> Option<u16> {
    sites.iter().copied().cycle().nth(index.into())
}

/// Gives each host's disks one failure group, unless there is only one host.
fn group_by_host(disks: &mut [DiskConfig]) {
    let hosts: Vec<String> = disks.iter().map(|disk| disk.address.host.clone()).collect();
    if hosts.iter().any(|host| *host != hosts[0]) {
        for (disk, host) in disks.iter_mut().zip(&hosts) {
            let first = hosts.iter().position(|it| it == host).expect("a host is in its own list");
            disk.failure_group = first as u16 + 1;
        }
    }
}

/// Five disks vote, of each site in turn. Three do if there are no five, or if only that keeps one group from having most votes.
fn spread_votes(disks: &mut [DiskConfig]) {
    let votes_beside = |voters: &[usize], index: usize| {
        voters.iter().filter(|&&it| disks[it].failure_group == disks[index].failure_group).count()
    };
    let mut voters = Vec::new();
    while voters.len() < VOTES_MAX.min(disks.len()) {
        let others = (0..disks.len()).filter(|index| !voters.contains(index));
        let demerit = |&index: &usize| {
            let is_there = |other: &DiskConfig| other.site == disks[index].site;
            let in_site = voters.iter().filter(|&&it: &&usize| is_there(&disks[it])).count();
            let lacks_data = disks.iter().all(|it| it.vote_only || !is_there(it));
            (in_site, lacks_data, !disks[index].vote_only, votes_beside(&voters, index))
        };
        voters.extend(others.min_by_key(demerit));
    }
    let is_spread = |all: &[usize]| all.iter().all(|&it| 2 * votes_beside(all, it) < all.len());
    let three_are_better =
        || !is_spread(&voters) && is_spread(&voters[..3]) && !disks[voters[3]].vote_only;
    if voters.len() < VOTES_MAX || three_are_better() {
        voters.truncate(3);
    }
    voters.into_iter().for_each(|index| disks[index].vote = true);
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
    fn clients_find_the_same_ports_on_every_host() {
        let instance_hosts = vec!["a".into(), "b".into()];
        let mut config = Layout { instances: 4, instance_hosts, ..Layout::default() }
            .plan(ClusterId(1))
            .unwrap();
        config.instances.remove(1);
        for (id, host) in [(5, "c"), (6, "c"), (2, "a")] {
            config
                .instances
                .push(config.sibling_of(&config.instances[0], NodeId(id), host).unwrap());
        }
        let ports = |it: &InstanceConfig| {
            [Some(&it.sql), it.monitor.as_ref(), it.hub_sql.as_ref()].map(|it| it.unwrap().port)
        };
        let expected = [0, 1, 1, 0, 5, 2].map(|rank| [5433 + rank, 6033 + rank, 6333 + rank]);
        assert_eq!(Vec::from_iter(config.instances.iter().map(ports)), expected);
        assert!(config.validate().is_ok());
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
