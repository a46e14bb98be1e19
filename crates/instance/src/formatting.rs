//! Making blank disks into a disk group, for an empty database or for a restore.

use anyhow::{Result, ensure};
use conclave_backup::Bookmark;
use conclave_cluster::Membership;
use conclave_runtime::{Runtime, Scope};
use conclave_storage::DiskGroup;

use crate::{Deployment, Settings};

/// Makes running, blank disks into a disk group with an empty database. If it is interrupted, it
/// can be run again.
pub async fn format(runtime: &Runtime, deployment: &Deployment, settings: &Settings) -> Result<()> {
    format_over(runtime, deployment, settings, UnfinishedRestore::Refuse).await
}

/// Like [`format()`], with a say in what becomes of an unfinished restore.
pub async fn format_over(
    runtime: &Runtime,
    deployment: &Deployment,
    settings: &Settings,
    restore: UnfinishedRestore,
) -> Result<()> {
    let formatting = Formatting::begin(runtime, deployment, settings, Aim::Empty(restore)).await?;
    conclave_pages::format(&formatting.group).await?;
    Ok(formatting.membership.finish_format().await?)
}

/// What becomes of an unfinished restore when the disks are formatted.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum UnfinishedRestore {
    Refuse,
    Discard,
}

/// What a format is to end in.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Aim {
    Empty(UnfinishedRestore),
    Restore { backup: u64 },
}

/// A disk group that no instance can join yet.
pub(crate) struct Formatting {
    pub scope: Scope,
    pub membership: Membership,
    pub group: DiskGroup,
}

impl Formatting {
    /// Makes an empty group, unless the disks hold a part of the backup that is to be restored.
    pub async fn begin(
        runtime: &Runtime,
        deployment: &Deployment,
        settings: &Settings,
        aim: Aim,
    ) -> Result<Self> {
        let config = deployment.cluster_config(&settings.cluster);
        // Afterwards the epoch record says which disks vote, whatever the file does.
        let votes = config.disks.values().filter(|disk| disk.vote).count();
        ensure!(
            matches!(votes, 3 | 5),
            "3 or 5 disks of cluster.toml must have a vote, but {votes} do"
        );
        let mut scope = runtime.scope();
        let mut membership = match aim {
            Aim::Empty(_) => conclave_cluster::resume_format(&scope.runtime(), &config).await?,
            Aim::Restore { .. } => {
                conclave_cluster::resume_restore(&scope.runtime(), &config).await?
            }
        };
        // An empty database must not quietly take the place of one that was being restored.
        ensure!(
            !membership.is_restore() || aim != Aim::Empty(UnfinishedRestore::Refuse),
            "the disks hold an unfinished restore; run the command that was interrupted again: \
             `conclave standby create` for a standby, and otherwise `conclave restore`. Or make an \
             empty database with `conclave format --discard-restore`"
        );
        if let Aim::Restore { backup } = aim
            && !membership.view().storage_root.is_empty()
        {
            match DiskGroup::open(&scope.runtime(), &membership, settings.storage.clone()).await {
                Ok(group) => {
                    if Bookmark::find(&group).await?.is_some_and(|it| it.backup == Some(backup)) {
                        return Ok(Self { scope, membership, group });
                    }
                }
                Err(error) => tracing::warn!(%error, "an unfinished format cannot be read"),
            }
            // A member opens a disk group only once.
            scope = runtime.scope();
            membership = conclave_cluster::resume_format(&scope.runtime(), &config).await?;
        }
        membership.start_format_over().await?;
        let storage = settings.storage.clone();
        let group = conclave_storage::format(&scope.runtime(), &membership, storage).await?;
        Ok(Self { scope, membership, group })
    }
}
