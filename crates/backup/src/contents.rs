//! A backup's pages as this release stores them, and the rows of the root tree among them.

use std::collections::BTreeMap;
use std::sync::Arc;

use conclave_pages::{PageCopy, PageId};
use conclave_transaction::{RowMap, join_long_values};
use conclave_tree::{LeafCopy, TreeId};
use conclave_types::Level;
use futures::stream::BoxStream;
use futures::{StreamExt, TryFutureExt, TryStreamExt};

use crate::{Error, Manifest, Rebuild, Result, Route, Settings, Store};

/// Pages in order, leaving out the blank ones.
pub type PageStream<'a> = BoxStream<'a, Result<PageCopy>>;

/// Stands in for the pages of a backup that an earlier release made.
pub trait Conversion: Send + Sync {
    fn page_count(&self) -> u64;

    /// They are the same each time, so that a restore can go on where another ended.
    fn pages(&self) -> PageStream<'_>;
}

/// What is to be restored.
#[derive(Clone, Copy)]
pub struct Contents<'a> {
    pub store: &'a Arc<dyn Store>,
    pub manifest: &'a Manifest,
    pub conversion: Option<&'a dyn Conversion>,
    /// What is to be applied to the backup.
    pub route: Option<&'a Route>,
}

impl<'a> From<(&'a Arc<dyn Store>, &'a Manifest)> for Contents<'a> {
    fn from((store, manifest): (&'a Arc<dyn Store>, &'a Manifest)) -> Self {
        Self { store, manifest, conversion: None, route: None }
    }
}

impl<'a> Contents<'a> {
    /// Tells one restore from another.
    pub fn id(self) -> u64 {
        self.manifest.id ^ self.route.map_or(0, Route::id)
    }

    /// The level that the database had at the moment which is restored. An earlier release's gets the oldest that is
    /// served, and so passes the checks of a finalization like any other.
    pub async fn level(self) -> Result<Level> {
        let of_backup = self.manifest.level.unwrap_or(Level::OLDEST);
        let Some(route) = self.route else { return Ok(of_backup) };
        Ok(route.level(&**self.store).await?.map_or(of_backup, |level| level.max(of_backup)))
    }

    pub fn page_count(self) -> u64 {
        self.conversion.map_or(self.manifest.page_count, Conversion::page_count)
    }

    pub fn pages_from(self, first: PageId, settings: &'a Settings) -> PageStream<'a> {
        if let Some(conversion) = self.conversion {
            let is_wanted = move |copy: &PageCopy| std::future::ready(copy.page() >= first);
            return conversion.pages().try_filter(is_wanted).boxed();
        }
        let rebuild = Rebuild::start(self.store, self.manifest, first, settings);
        rebuild.map_ok(Rebuild::into_stream).try_flatten_stream().boxed()
    }

    /// The rows of the root tree, which has the SQL catalog. This reads only as far as its last leaf.
    pub async fn root_rows(self, settings: &'a Settings) -> Result<RowMap> {
        let (mut pages, mut rows) = (self.pages_from(PageId(0), settings), RowMap::new());
        // The leaves divide all keys among them. Those from `wanted` on are yet to be seen, but for these.
        let (mut high_fences, mut wanted) = (BTreeMap::new(), Some(Vec::new()));
        while let Some(low) = &wanted {
            if let Some(high) = high_fences.remove(low) {
                wanted = high;
                continue;
            }
            let lacking = || Error::Damaged("a leaf of its catalog is missing".into());
            let page = pages.try_next().await?.ok_or_else(lacking)?;
            if let Some(copy) = LeafCopy::of(page, TreeId::ROOT) {
                let leaf = copy.leaf();
                rows.extend(leaf.entries().map(|(key, value)| (key.to_vec(), value.to_vec())));
                high_fences.insert(leaf.low().to_vec(), leaf.high().map(<[u8]>::to_vec));
            }
        }
        join_long_values(rows).map_err(|error| Error::Damaged(error.to_string()))
    }
}
