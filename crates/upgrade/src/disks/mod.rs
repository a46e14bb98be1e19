//! Taking the disks of an earlier release across. Those of 0.2 to 0.4 only need their level raised.
//!
//! For those of 20d960c, the old list of files is read (`metadata`, `catalog`, `extents`), and the ends of the logs
//! are found (`logs`). Both must have all that was noted of them (`notes`).
//! Then the new files are placed (`plan`), the marks and checksums (`registers`) and what the logs
//! still hold (`rings`) are copied into them, and one epoch switches to the new list.

mod catalog;
mod extents;
mod io;
mod logs;
mod metadata;
mod notes;
mod plan;
mod registers;
mod rings;
#[cfg(test)]
mod tests;

use conclave_cluster::{Membership, ProposeError};
use conclave_instance::{Deployment, Settings};
use conclave_runtime::{Bug, Runtime};
use conclave_types::{DiskId, Level, NodeId};

use self::io::Disks;
use self::notes::Notes;
use self::plan::Plan;

const START_AND_STOP: &str = "start the old release again, wait until `conclave status` says that \
                              all is well, stop it cleanly, and run this again";

/// Why the disks were not upgraded. They are still the old release's, unless it says otherwise.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("the disks hold no database, so there is nothing to upgrade")]
    Blank,
    #[error("instance {0} is still running; stop every instance cleanly, and run this again")]
    StillRunning(NodeId),
    #[error("the old release was not stopped cleanly ({0}); {START_AND_STOP}")]
    NotClean(String),
    #[error(
        "disk {disk} does not answer ({why}). Stop the old release everywhere, run every disk's server \
         with this one, and run this again. If the disk is gone, first remove it with the old release"
    )]
    DiskMissing { disk: DiskId, why: String },
    #[error("disk {0} is blank or behind the others; bring back its device, or {START_AND_STOP}")]
    DiskBehind(DiskId),
    #[error(
        "data is being moved between disks; start the old release again, let `conclave disks \
         rebalance` finish, stop it cleanly, and run this again"
    )]
    Moving,
    #[error(
        "the vote disks lack room for the logs and marks, which now have a copy on each ({0}). \
         Lower each instance's `redo` in cluster.toml, or make room with the old release: add a \
         disk, or remove data. Then run this again"
    )]
    NoRoom(conclave_storage::Error),
    #[error(
        "{0}; start the old release again, run `conclave check --repair`, stop it cleanly, and run \
         this again"
    )]
    Damaged(String),
    #[error("the upgrade may or may not have taken effect ({0}); run this again")]
    Unsettled(ProposeError),
    #[error(transparent)]
    Cluster(conclave_cluster::Error),
}

impl From<conclave_storage::Error> for Error {
    fn from(error: conclave_storage::Error) -> Self {
        match error {
            conclave_storage::Error::NoSpace { .. } => Self::NoRoom(error),
            other => Self::Damaged(other.to_string()),
        }
    }
}

impl From<conclave_cluster::Error> for Error {
    fn from(error: conclave_cluster::Error) -> Self {
        use conclave_cluster::Error::{DiskBehind, DiskUnreachable, StillRunning};
        match error {
            DiskUnreachable { disk, source } => Self::DiskMissing { disk, why: source.to_string() },
            DiskBehind(disk) => Self::DiskBehind(disk),
            StillRunning(node) => Self::StillRunning(node),
            other => Self::Cluster(other),
        }
    }
}

type Result<T> = std::result::Result<T, Error>;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outcome {
    Upgraded,
    /// The disks had a level that this release serves already.
    NothingToDo,
}

/// Upgrades a stopped cluster whose disk servers are this release's. It may be dropped at any point.
pub async fn upgrade(
    runtime: &Runtime,
    deployment: &Deployment,
    settings: &Settings,
) -> Result<Outcome> {
    let (scope, config) = (runtime.scope(), deployment.cluster_config(&settings.cluster));
    let runtime = &scope.runtime();
    let membership = match conclave_cluster::join_to_upgrade(runtime, &config).await {
        Err(conclave_cluster::Error::NothingToUpgrade) => {
            let is_formatted = conclave_cluster::observe(runtime, &config).await?.formatted;
            return if is_formatted { Ok(Outcome::NothingToDo) } else { Err(Error::Blank) };
        }
        joined => joined?,
    };
    if membership.view().level != Level::LEGACY {
        return Ok(Outcome::Upgraded);
    }
    match prepare(runtime, &membership, deployment, settings).await {
        Ok(root) => membership.finish_upgrade(root).await.map_err(Error::Unsettled)?,
        Err(refusal) => {
            membership.leave().await;
            return Err(refusal);
        }
    }
    Ok(Outcome::Upgraded)
}

/// Writes all that the new root leads to, and returns that.
async fn prepare(
    runtime: &Runtime,
    membership: &Membership,
    deployment: &Deployment,
    settings: &Settings,
) -> Result<bytes::Bytes> {
    let (view, disks) =
        (membership.view(), Disks::new(runtime, membership, &settings.storage.disk));
    let notes = Notes::read(&disks, membership, &settings.storage.disk).await?;
    let old = metadata::read(&disks, &view.storage_root, notes).await?;
    old.catalog.require_at_rest()?;
    let mut logs = logs::find(&disks, &old).await?;
    logs.retain(|_| !runtime.planted(Bug("UpgradeDropsLogs")));
    let plan = Plan::make(&old, logs, &view, &deployment.config)?;
    registers::convert_all(&plan.registers, (&disks, &old), &plan.import).await?;
    for ring in &plan.rings {
        disks.zero(&ring.new, old.extent_size).await?;
        ring.carry(&disks, &plan.import, &view).await?;
    }
    let (root, writes) = plan.import.finish()?;
    disks.write(writes).await?;
    Ok(root)
}
