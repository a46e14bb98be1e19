//! Reaching either of two clusters for a command of `conclave_standby`, and making a standby.

use std::sync::Arc;
use std::time::Duration;

use anyhow::ensure;
use bytes::Bytes;
use conclave_backup::{Manifest, Progress, Store};
use conclave_runtime::{Runtime, Watched};
use conclave_standby::{Error, Order, Peer, Reply, require_level_of_standbys, take_base};
use conclave_types::Level;
use futures::FutureExt;
use futures::future::BoxFuture;

use crate::admin;
use crate::backup::{Cluster, restore_as};
use crate::{Deployment, Settings};

/// The control node may change just as an order is sent on to it.
const REDIRECTIONS_MAX: usize = 3;

impl Peer for Cluster {
    fn name(&self) -> String {
        self.deployment.config.id.to_string()
    }

    fn order(&self, order: Order, patience: Duration) -> BoxFuture<'_, Result<Bytes, Error>> {
        self.keep_track();
        let attach = |instance| self.attach(instance);
        let give = async move {
            let idle = self.idle_at_control.lock().pop();
            let mut session = if let Some(idle) = idle { idle } else { attach(None).await? };
            for _ in 0..REDIRECTIONS_MAX {
                match session.order_standby(order.clone(), patience).await? {
                    Reply::Elsewhere(control) => session = attach(Some(control)).await?,
                    Reply::Done(answer) => {
                        self.idle_at_control.lock().push(session);
                        return Ok(answer);
                    }
                }
            }
            Err(admin::Error::Failed("its control node is changing".into()))
        };
        let for_now = |(admin::Error::Failed(why) | admin::Error::Unknown(why))| {
            self.idle_at_control.lock().clear();
            let error =
                if why == admin::Session::OUTDATED { Error::Refused } else { Error::ForNow };
            Err(error(format!("in cluster {}, {why}", self.name())))
        };
        give.map(move |answer| answer.unwrap_or_else(for_now)).boxed()
    }
}

/// Ends the rolling upgrade of a cluster, unless one of its standbys would be left behind.
pub async fn finalize_after_standbys(
    runtime: &Runtime,
    deployment: &Deployment,
) -> anyhow::Result<Level> {
    let mut session = admin::Session::attach(runtime, deployment, None).await?;
    let (level, config) =
        (deployment.credentials.newest_level(), deployment.cluster_config(&Default::default()));
    let seen = conclave_cluster::observe(runtime, &config).await?;
    // The cluster's own refusal names a member that runs an earlier release.
    let is_mixed = seen.nodes.values().any(|node| node.newest_level.is_some_and(|it| it < level));
    if !is_mixed && seen.view.is_none_or(|view| (Level::OLDEST..level).contains(&view.level)) {
        let cluster = Cluster::new(runtime, deployment);
        require_level_of_standbys(runtime, &cluster, level, &Default::default()).await?;
    }
    Ok(session.finalize(deployment).await?)
}

/// Makes running, blank disks into a standby of `primary`, by way of a backup in `store`, which it returns. Run
/// again, it goes on from where it was.
pub async fn create(
    runtime: &Runtime,
    (deployment, settings): (&Deployment, &Settings),
    (primary, store): (Arc<Cluster>, Arc<dyn Store>),
    progress: &Watched<Progress>,
) -> anyhow::Result<Manifest> {
    let name = deployment.config.id.to_string();
    ensure!(
        name != primary.name(),
        "both directories are of one cluster; make another with `conclave init`"
    );
    // The primary is about to forget what it has kept for this cluster.
    let own = deployment.cluster_config(&settings.cluster);
    match conclave_cluster::require_unformatted(runtime, &own).await {
        Err(conclave_cluster::Error::AlreadyFormatted(_)) => anyhow::bail!(
            "its disks hold a database, and a standby never overwrites one; make a new cluster with `conclave init`"
        ),
        outcome => outcome?,
    }
    let theirs = primary.deployment.cluster_config(&settings.cluster);
    let level = conclave_cluster::observe(runtime, &theirs).await?.view.map(|view| view.level);
    if let Some(level) = level.filter(|&level| level < Level::OLDEST) {
        anyhow::bail!("in the primary, {}", conclave_cluster::Error::NeedsUpgrade(level));
    }
    let base = take_base(runtime, (primary, &name), store.clone(), &settings.backup, progress);
    let (manifest, bookmark) = base.await?;
    restore_as(
        runtime,
        deployment,
        settings,
        ((&store, &manifest).into(), Some(&bookmark)),
        progress,
    )
    .await?;
    Ok(manifest)
}
