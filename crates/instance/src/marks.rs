//! Trusting damaged marks when no instance can start for lack of them.

use anyhow::{Result, ensure};
use conclave_pages::Pages;
use conclave_runtime::Runtime;
use conclave_storage::DiskGroup;
use conclave_types::NodeId;

use crate::{Deployment, Settings};

pub(crate) const ADVICE: &str = "too few vote disks have the marks of some pages; bring back any that are \
    away, or restore a backup, or see `conclave instance ID --trust-damaged-marks`";

/// Joins as `node`, opens nothing above the pages, and leaves again. See [`Pages::trust_damaged_marks`].
pub async fn trust_damaged_marks(
    runtime: &Runtime,
    deployment: &Deployment,
    node: NodeId,
    settings: Settings,
) -> Result<u64> {
    let (scope, config) = (runtime.scope(), deployment.cluster_config(&settings.cluster));
    let runtime = &scope.runtime();
    let membership = conclave_cluster::join(runtime, &config, node).await?;
    let trust = async {
        ensure!(
            membership.view().members.len() == 1,
            "another instance is running; stop it, or use `conclave check --repair --trust-damaged-marks`"
        );
        let group = DiskGroup::open(runtime, &membership, settings.storage).await?;
        let pages =
            Pages::open(runtime, &membership, &group, settings.pages, conclave_tree::apply).await?;
        Ok(pages.trust_damaged_marks().await?)
    };
    let outcome = trust.await;
    membership.leave().await;
    outcome
}
