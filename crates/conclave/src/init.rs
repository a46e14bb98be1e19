//! `conclave init`, whose flags `up` shares.

use anyhow::Result;
use conclave_cluster::{Refusal, check_vote_groups};
use conclave_instance::Directory;
use conclave_instance::config::{ByteSize, Clients, Config, Host, Layout, Network, Tolerance};
use conclave_runtime::Runtime;
use conclave_types::ClusterId;

use crate::{WrongUsage, print};

#[derive(clap::Args)]
pub struct Shape {
    /// How many instances.
    #[arg(long, value_name = "N", default_value_t = Layout::default().instances)]
    instances: u16,
    /// How many disks hold data. Of all disks, 3 or 5 also vote.
    #[arg(long, value_name = "N", default_value_t = Layout::default().disks)]
    disks: u16,
    /// The size of each disk's file, which is sparse. By default 4GiB for each instance.
    #[arg(long, value_name = "SIZE")]
    disk_size: Option<ByteSize>,
    /// The size of each instance's cache.
    #[arg(long, value_name = "SIZE", default_value_t = Layout::default().cache)]
    cache: ByteSize,
    /// The size of each instance's redo log. By default they take three eighths of a vote disk
    /// together, and at most 1536MiB each.
    #[arg(long, value_name = "SIZE")]
    redo: Option<ByteSize>,
    /// The SQL port of each machine's first instance. All other ports lie within the next 1,000.
    #[arg(long, default_value_t = Layout::default().port)]
    port: u16,
    /// Assigned to the instances in turn.
    #[arg(long, value_name = "HOSTS", value_delimiter = ',', default_values_t = Layout::default().instance_hosts)]
    instance_hosts: Vec<String>,
    /// Assigned to the disks in turn. Disks on one host share a failure group, unless there is
    /// only one host.
    #[arg(long, value_name = "HOSTS", value_delimiter = ',', default_values_t = Layout::default().disk_hosts)]
    disk_hosts: Vec<String>,
    /// The name by which clients open the database.
    #[arg(long, value_name = "NAME", default_value_t = Layout::default().database)]
    database: String,
    /// More names for the certificate that clients see, such as a load balancer's.
    #[arg(long, value_name = "HOSTS", value_delimiter = ',')]
    names: Vec<Host>,
    /// The addresses, or ranges, of load balancers that speak the PROXY protocol. They must then use it.
    #[arg(long, value_name = "ADDRESSES", value_delimiter = ',')]
    proxies: Vec<Network>,
    /// Each gets one more disk, a small one that holds only a vote, the logs and the metadata. Use
    /// them to bring the disks' hosts up to five.
    #[arg(long, value_name = "HOSTS", value_delimiter = ',')]
    vote_hosts: Vec<String>,
    /// The size of each of those.
    #[arg(long, value_name = "SIZE", default_value_t = Layout::default().vote_disk_size)]
    vote_disk_size: ByteSize,
    /// Stretch the cluster over sites, which count from 1. They are assigned to the disks in turn,
    /// as the hosts are. See docs/sites.md.
    #[arg(long, value_name = "SITES", value_delimiter = ',', requires = "instance_sites")]
    disk_sites: Vec<u16>,
    /// The same for the instances.
    #[arg(long, value_name = "SITES", value_delimiter = ',', requires = "disk_sites")]
    instance_sites: Vec<u16>,
    /// The same for --vote-hosts.
    #[arg(long, value_name = "SITES", value_delimiter = ',', requires_all = ["disk_sites", "vote_hosts"])]
    vote_sites: Vec<u16>,
    /// Whether all connections, of clients and between processes, use TLS.
    #[arg(long, value_enum, default_value_t = Tls::Auto)]
    tls: Tls,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Tls {
    On,
    Off,
    /// On, unless every host is loopback.
    Auto,
}

impl Shape {
    pub fn layout(&self) -> Layout {
        Layout {
            instances: self.instances,
            disks: self.disks,
            disk_size: self.disk_size.unwrap_or(Layout::disk_size_for(self.instances)),
            cache: self.cache,
            redo: self.redo,
            port: self.port,
            database: self.database.clone(),
            clients: Clients { names: self.names.clone(), proxies: self.proxies.clone() },
            instance_hosts: self.instance_hosts.clone(),
            disk_hosts: self.disk_hosts.clone(),
            vote_hosts: self.vote_hosts.clone(),
            vote_disk_size: self.vote_disk_size,
            instance_sites: self.instance_sites.clone(),
            disk_sites: self.disk_sites.clone(),
            vote_sites: self.vote_sites.clone(),
            tls: match self.tls {
                Tls::On => Some(true),
                Tls::Off => Some(false),
                Tls::Auto => None,
            },
        }
    }
}

/// Must follow any advice to copy the cluster's directory to a host.
pub const KEEP_AUTHORITY_KEY: &str =
    "Leave secrets/authority.key out of each copy: it signs certificates, and no host needs it.";

pub fn run(runtime: &Runtime, directory: &Directory, shape: &Shape) -> Result<()> {
    let tolerance = create(runtime, directory, shape)?;
    print(format_args!(
        "Wrote {}. On one machine, run `conclave up`. On several, copy that directory to each, run\n\
         `conclave disk ID` for every disk, `conclave format` once, and `conclave instance ID` for\n\
         every instance.\n{KEEP_AUTHORITY_KEY}\n{tolerance}\n",
        directory.path().display()
    ))
}

pub fn create(runtime: &Runtime, directory: &Directory, shape: &Shape) -> Result<Tolerance> {
    let config = shape.layout().plan(ClusterId(runtime.random())).map_err(WrongUsage)?;
    check_votes(&config).map_err(|refusal| WrongUsage(refusal.to_string()))?;
    directory.create(runtime, &config)?;
    let tolerance = Tolerance::of(&config.disks);
    for warning in tolerance.warning().into_iter().chain(crate::sites::warning(&config)) {
        eprintln!("conclave: WARNING: {warning}");
    }
    Ok(tolerance)
}

/// For each command that makes a new cluster. Reading `cluster.toml` asks for less, so that older ones still open.
pub fn check_votes(config: &Config) -> Result<(), Refusal> {
    check_vote_groups(config.disks.iter().filter(|disk| disk.vote).map(|disk| disk.failure_group))
}
