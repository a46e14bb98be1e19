//! Restoring the backups of releases bd4fd95 and 4faee0d.
//!
//! A backup is never changed: its pages are converted as they are read (`pages`). Both releases get a
//! new root tree, because their catalogs' stored texts have to be restated (`texts`). Those of bd4fd95
//! also have another manifest (`manifest`), other objects (`objects`) and other nodes (`node`, `changes`).

mod changes;
mod manifest;
mod node;
mod objects;
mod pages;
#[cfg(test)]
mod tests;
mod texts;

use std::sync::Arc;

use conclave_backup::{Contents, Error, Manifest, Result, Settings, Store};
use conclave_transaction::{cut_long_values, join_long_values};

use self::node::Format;
use self::pages::{ConvertedPages, Survey};

/// The row of the root tree whose first byte is the catalog's format.
const VERSION_KEY: &[u8] = &[0];
/// Begins the keys of the catalog's objects.
const OBJECT_PREFIX: u8 = 1;
const CATALOG_OF_4FAEE0D: u8 = 6;

/// A backup of any release.
pub struct Backup {
    store: Arc<dyn Store>,
    pub manifest: Manifest,
    pages: Option<ConvertedPages>,
    /// The stored texts that this release would not accept in a new definition, and why.
    pub warnings: Vec<String>,
}

impl Backup {
    /// Opens the backup with this `number`, or the latest.
    pub async fn open(store: Arc<dyn Store>, number: Option<u64>) -> Result<Self> {
        if let Some(manifest) = manifest::of_bd4fd95(&*store, number).await? {
            return Self::convert(store, manifest, Format::WithoutMarks).await;
        }
        let manifest = Manifest::open_number(&*store, number).await?;
        let rows = Contents::from((&store, &manifest)).root_rows(&Settings::default()).await?;
        match rows.get(VERSION_KEY).and_then(|row| row.first()) {
            Some(&CATALOG_OF_4FAEE0D) => Self::convert(store, manifest, Format::WithMarks).await,
            _ => Ok(Self { store, manifest, pages: None, warnings: Vec::new() }),
        }
    }

    async fn convert(store: Arc<dyn Store>, manifest: Manifest, format: Format) -> Result<Self> {
        let (survey, entries) = Survey::take(store.clone(), manifest.clone(), format).await?;
        let mut rows = join_long_values(entries).map_err(damaged)?;
        if format == Format::WithoutMarks {
            objects::convert(&mut rows)?;
        }
        let warnings = texts::restate(&mut rows)?;
        let pages = Some(survey.with_root_tree(cut_long_values(rows).map_err(damaged)?)?);
        Ok(Self { store, manifest, pages, warnings })
    }

    pub fn contents(&self) -> Contents<'_> {
        let conversion = self.pages.as_ref().map(|pages| pages as _);
        Contents { store: &self.store, manifest: &self.manifest, conversion, route: None }
    }
}

fn damaged(cause: impl std::fmt::Display) -> Error {
    Error::Damaged(format!("it cannot be converted from its release's formats ({cause})"))
}
