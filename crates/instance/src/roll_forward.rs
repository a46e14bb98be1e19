//! Applying an archive to a restored backup, on disks that no instance can join yet.
//!
//! The formatter opens the layers up to compaction, as a cluster of one, with a log of its own. It has no SQL
//! engine, so nothing but the archive changes any row. At the end all is in the pages, and that log is deleted.

use std::sync::Arc;

use anyhow::{Context, Result};
use conclave_backup::Restoration;
use conclave_compaction::{Compactor, Gate, Prefixers};
use conclave_pages::{Pages, ring_of_file};
use conclave_plan::catalog::{Catalog, read_version};
use conclave_profile::Profiler;
use conclave_routing::Router;
use conclave_runs::Prefixer;
use conclave_stream::Applier;
use conclave_transaction::{Database, TreeId};
use conclave_tree::Forest;

use crate::Settings;
use crate::formatting::Formatting;

pub(crate) async fn run(
    Formatting { scope, membership, group }: &Formatting,
    restoration: &mut Restoration<'_>,
    settings: Settings,
) -> Result<()> {
    let lower = scope.runtime().scope();
    let pages =
        Pages::open(&lower.runtime(), membership, group, settings.pages, conclave_tree::apply)
            .await;
    let pages = pages.context("cannot open the database's pages")?;
    let forest =
        Forest::open(pages.clone(), settings.tree).await.context("cannot open the trees")?;
    {
        let upper = lower.runtime().scope();
        let database =
            Database::open(&upper.runtime(), membership, &pages, &forest, settings.transaction);
        let router = Router::start(&database, &Profiler::new(&upper.runtime()), settings.routing);
        let closed: Gate = Arc::new(|_, _| Box::pin(async { Ok(false) }));
        let _compactor =
            Compactor::start(&router, prefixers_of(&database), closed, settings.compaction);
        restoration.roll_forward(Applier::new(&database, &settings.stream)).await?;
    }
    forest.tidy().await;
    pages.checkpoint().await?;
    let (_hold, mut written) = (pages.hold_log(), None);
    while written.replace(pages.log_end()) != Some(pages.log_end()) {
        pages.checkpoint().await?;
    }
    drop(lower);
    // A disk that comes back without those pages must be recognised.
    group.raise_stamp().await?;
    for file in group.list().await? {
        if ring_of_file(&file.name) == Some(membership.me().node) {
            group.delete(&file.name).await?;
        }
    }
    Ok(())
}

fn prefixers_of(database: &Database) -> Prefixers {
    let database = database.clone();
    Arc::new(move |tree| Box::pin(prefixer(database.clone(), tree)))
}

/// The catalog may be half applied. A run that is made without its prefixer is only slower to search.
async fn prefixer(database: Database, tree: TreeId) -> Option<Prefixer> {
    let mut transaction = database.begin_for_system();
    let version = read_version(&mut transaction).await.ok()?;
    Catalog::default().catch_up(&mut transaction, version).await.ok()?.prefixer(tree)
}
