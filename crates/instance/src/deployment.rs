//! All that a process needs to know to take part in a cluster.

use anyhow::Context;
use conclave_cluster::{DiskConfig, NodeAddresses};
use conclave_transport::Credentials;

use crate::config::{Address, Config, InstanceConfig};
use crate::{Directory, RememberedDisks};

/// A cluster's configuration and secrets.
#[derive(Clone)]
pub struct Deployment {
    pub config: Config,
    /// Where it was read.
    pub directory: Option<Directory>,
    pub remembered_disks: RememberedDisks,
    pub credentials: Credentials,
    /// The administrator's.
    pub password: String,
    /// Present if SQL clients must use TLS.
    pub server_identity: Option<ServerIdentity>,
    /// Differs whenever any secret does.
    pub secrets_digest: [u8; 32],
}

/// What an instance shows to SQL clients.
#[derive(Clone)]
pub struct ServerIdentity {
    pub certificate_pem: String,
    pub key_pem: String,
}

impl Deployment {
    /// The same with the disks and instances that the cluster has now, as far as `cluster.toml` or any known disk tells.
    pub async fn brought_up_to_date(&self, runtime: &conclave_runtime::Runtime) -> Self {
        let mut whole = self.clone();
        let stored = self.directory.as_ref().and_then(|it| it.read_config().ok());
        if let Some(stored) = stored.filter(|it| it.id == self.config.id) {
            whole.config = stored;
        }
        let cluster = whole.cluster_config(&Default::default());
        let seen = conclave_cluster::observe(runtime, &cluster).await.ok();
        let Some((view, addresses)) = seen.and_then(|it| Some((it.view?, it.addresses))) else {
            whole.add_instances(self.config.instances.iter().cloned());
            return whole;
        };
        whole.remembered_disks = RememberedDisks::of(&view, &cluster);
        let config = whole.config.clone();
        whole.add_instances(addresses.into_iter().filter_map(|(id, at)| {
            let mesh = Address::try_from(at.mesh).ok()?;
            let mut siblings =
                config.instances.iter().flat_map(|it| config.sibling_of(it, id, &mesh.host));
            siblings.find(|it| it.mesh == mesh)
        }));
        whole
    }

    /// One that has moved to another host is then listed twice.
    fn add_instances(&mut self, instances: impl Iterator<Item = InstanceConfig>) {
        for instance in instances {
            if self.config.instances.iter().all(|it| it.mesh != instance.mesh) {
                self.config.instances.push(instance);
            }
        }
    }

    pub(crate) fn server_tls(&self) -> anyhow::Result<Option<conclave_wire::Tls>> {
        let tls = self.server_identity.as_ref().map(|identity| {
            conclave_wire::Tls::from_pem(
                identity.certificate_pem.as_bytes(),
                identity.key_pem.as_bytes(),
            )
        });
        tls.transpose().context("cannot use the certificate for SQL clients")
    }

    /// The environment with which PostgreSQL's clients connect to `address` as the administrator.
    pub fn client_variables(&self, address: &Address) -> [(&'static str, String); 5] {
        [
            ("PGHOST", address.host.clone()),
            ("PGPORT", address.port.to_string()),
            ("PGUSER", self.config.user.clone()),
            ("PGPASSWORD", self.password.clone()),
            ("PGDATABASE", self.config.database.clone()),
        ]
    }

    pub fn cluster_config(
        &self,
        settings: &conclave_cluster::Settings,
    ) -> conclave_cluster::Config {
        let node = |instance: &InstanceConfig| {
            let [mesh, heartbeat] = [&instance.mesh, &instance.heartbeat].map(Address::to_string);
            (instance.id, NodeAddresses { mesh, heartbeat })
        };
        let disks = self.config.disks.iter().map(|disk| {
            let address = disk.address.to_string();
            (
                disk.id,
                DiskConfig {
                    address,
                    failure_group: disk.failure_group,
                    vote: disk.vote,
                    holds_data: !disk.vote_only,
                },
            )
        });
        conclave_cluster::Config {
            credentials: self.credentials.clone(),
            nodes: self.config.instances.iter().map(node).collect(),
            disks: disks.collect(),
            remembered_disks: self.remembered_disks.addresses(),
            zones: self.config.zones(),
            settings: settings.clone(),
        }
    }
}
