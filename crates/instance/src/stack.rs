//! The layers of one incarnation, from the bottom up.

use anyhow::{Context, Result};
use conclave_cluster::Membership;
use conclave_runtime::Runtime;
use conclave_storage::DiskGroup;

use crate::Deployment;
use crate::config::InstanceConfig;

/// The timeouts and sizes of every layer.
#[derive(Clone, Default)]
pub struct Settings {
    pub cluster: conclave_cluster::Settings,
    pub storage: conclave_storage::Settings,
}

impl Settings {
    /// The settings that suit `instance` of `deployment`.
    pub fn of(_deployment: &Deployment, _instance: &InstanceConfig) -> Self {
        Self::default()
    }
}

/// The open layers of one incarnation. Cheap to clone. A clone that outlives the incarnation is of
/// no use, and keeps its cache from being freed.
#[derive(Clone)]
pub struct Stack {
    /// Tasks spawned here end with the incarnation.
    pub runtime: Runtime,
    pub membership: Membership,
    pub group: DiskGroup,
}

impl Stack {
    pub(crate) async fn open(
        runtime: Runtime,
        membership: Membership,
        settings: &Settings,
    ) -> Result<Self> {
        let group = DiskGroup::open(&runtime, &membership, settings.storage.clone())
            .await
            .context("cannot open the disk group")?;
        Ok(Self { runtime, membership, group })
    }
}

/// Makes running, blank disks into a disk group with an empty database. If it is interrupted, it
/// can be run again.
pub async fn format(runtime: &Runtime, deployment: &Deployment, settings: &Settings) -> Result<()> {
    let scope = runtime.scope();
    let runtime = scope.runtime();
    let config = deployment.cluster_config(&settings.cluster);
    let membership = conclave_cluster::format(&runtime, &config).await?;
    conclave_storage::format(&runtime, &membership, settings.storage.clone()).await?;
    Ok(membership.finish_format().await?)
}
