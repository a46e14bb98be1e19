//! The layers of one incarnation, from the bottom up.

use std::time::Duration;

use anyhow::{Context, Result};
use conclave_cluster::Membership;
use conclave_pages::{EmptyCache, Pages};
use conclave_runtime::Runtime;
use conclave_sql::Engine;
use conclave_storage::DiskGroup;
use conclave_transaction::Database;
use conclave_tree::Forest;

use crate::Deployment;
use crate::backup::{Formatting, UnfinishedRestore};
use crate::config::{Config, InstanceConfig};
use crate::scrub::{self, Scrubber};

/// The timeouts and sizes of every layer.
#[derive(Clone, Debug, Default)]
pub struct Settings {
    pub cluster: conclave_cluster::Settings,
    pub storage: conclave_storage::Settings,
    pub pages: conclave_pages::Settings,
    pub tree: conclave_tree::Settings,
    pub transaction: conclave_transaction::Settings,
    pub sql: conclave_sql::Settings,
    pub wire: conclave_wire::Settings,
    pub departure: crate::DepartureSettings,
    pub backup: conclave_backup::Settings,
    pub scrub: scrub::Settings,
}

impl Settings {
    /// The defaults, but for what `config` says of `instance`.
    pub fn of(config: &Config, instance: &InstanceConfig) -> Self {
        let mut settings = Self::default();
        let (pages, tuning) = (&mut settings.pages, &config.tuning);
        // A large cache serves large trees, and gives up a part of itself for more hints.
        let more_hints = instance.cache.0 / 64;
        settings.tree.hint_bytes += more_hints as usize;
        pages.cache_bytes = instance.cache.0 - more_hints;
        pages.redo.capacity_bytes = instance.redo.0;
        pages.redo_target_bytes = tuning.redo_target.map(|target| target.0);
        if let Some(seconds) = tuning.checkpoint_interval_seconds {
            pages.checkpoint_interval = Duration::from_secs(seconds.into());
        }
        if let Some(hours) = tuning.scrub_interval_hours {
            settings.scrub.interval = (hours > 0).then(|| Duration::from_hours(hours.into()));
        }
        if let Some(rate) = tuning.scrub_rate {
            settings.scrub.bytes_per_second = rate.0;
        }
        if let Some(forwarding) = tuning.forwarding {
            settings.transaction.forwarding = forwarding;
        }
        if tuning.understudy == Some(false) {
            settings.transaction.understudy_from_share = None;
        }
        if let Some(gathering) = tuning.gathering {
            settings.transaction.gathering = gathering;
        }
        if let Some(memory) = tuning.snapshot_memory {
            settings.transaction.snapshot_memory_bytes = memory.0 as usize;
        }
        settings.transaction.leasing = tuning.leasing;
        settings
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
    pub pages: Pages,
    pub forest: Forest,
    pub database: Database,
    pub engine: Engine,
    pub backups: conclave_backup::Service,
    pub scrubber: Scrubber,
}

impl Stack {
    pub(crate) async fn open(
        runtime: Runtime,
        membership: Membership,
        cache: EmptyCache,
        settings: Settings,
    ) -> Result<Self> {
        // Nothing slow may come before the pages: a share of the lock directory is waiting for them.
        let group = DiskGroup::open(&runtime, &membership, settings.storage)
            .await
            .context("cannot open the disk group")?;
        let apply = conclave_tree::apply;
        let pages = Pages::open_with(&runtime, &membership, &group, cache, settings.pages, apply)
            .await
            .context("cannot open the database's pages")?;
        let backups = conclave_backup::Service::start(&pages, &group);
        let forest =
            Forest::open(pages.clone(), settings.tree).await.context("cannot open the trees")?;
        let database = Database::open(&runtime, &membership, &pages, &forest, settings.transaction);
        let engine = Engine::start(runtime.clone(), database.clone(), settings.sql);
        let scrubber = Scrubber::start(&group, &forest, settings.scrub);
        Ok(Self { runtime, membership, group, pages, forest, database, engine, backups, scrubber })
    }
}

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
    let formatting =
        Formatting::begin(runtime, deployment, settings, |it| restore.keeps(it)).await?;
    conclave_pages::format(&formatting.group).await?;
    Ok(formatting.membership.finish_format().await?)
}
