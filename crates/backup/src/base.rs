//! The pages that a backup shares with the one before.
//!
//! Pages are stored in layers, each of which holds the images that were newer than those of all below.
//! A backup inherits its predecessor's layers and adds one. A rebuild merges them as it does the redo.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::sync::Arc;

use conclave_pages::PageId;
use conclave_pages::export::changes;

use crate::part::{Kind, Part, Reader};
use crate::run::BLOCK;
use crate::{Error, Manifest, Result, Store};

/// A restore reads all layers, so now and then they begin again.
const LAYERS_MAX: u32 = 16;

/// The parts that a backup of `page_count` pages should inherit from `latest`, and the number of its
/// own layer.
pub(crate) fn inheritance(latest: &Manifest, page_count: u64) -> (Vec<Part>, u32) {
    let parts = Vec::from_iter(latest.parts.iter().copied().filter(|it| it.layer().is_some()));
    let next = parts.iter().filter_map(Part::layer).max().map_or(0, |top| top + 1);
    let bytes: u64 = parts.iter().map(|part| part.bytes).sum();
    let is_worth_it = next < LAYERS_MAX && bytes < 2 * latest.page_count * BLOCK;
    // A page beyond the end is of another history, and would never be compared.
    let is_within = parts.iter().all(|part| part.last_page.0 < page_count);
    if is_worth_it && is_within { (parts, next) } else { (Vec::new(), 0) }
}

/// A reader for each layer among `parts`.
pub(crate) fn readers(
    store: &Arc<dyn Store>,
    parts: impl IntoIterator<Item = Part>,
    read_bytes: usize,
) -> Vec<Reader> {
    let mut layers = BTreeMap::<u32, VecDeque<Part>>::new();
    for part in parts {
        if let Kind::Pages { layer } = part.kind {
            layers.entry(layer).or_default().push_back(part);
        }
    }
    let read_bytes = read_bytes / layers.len().max(1);
    layers.into_values().map(|parts| Reader::new(store.clone(), parts, read_bytes)).collect()
}

/// Goes through the inherited layers, beside the pages that are being copied.
pub(crate) struct Base(pub Vec<Reader>);

impl Base {
    /// Those of `images`, which are all that the database has of `pages`, that the layers lack. Also
    /// returns how many they have.
    pub async fn lacking(&mut self, pages: Range<u64>, images: &[u8]) -> Result<(Vec<u8>, u64)> {
        let mut held = BTreeMap::new();
        for reader in &mut self.0 {
            loop {
                reader.fill().await.map_err(|error| match error {
                    Error::Damaged(why) => Error::UnfitBase(why),
                    Error::Io(error) => Error::UnfitBase(error.to_string()),
                    other => other,
                })?;
                let Some(image) = reader.peek().filter(|it| it.page < PageId(pages.end)) else {
                    break;
                };
                if image.page >= PageId(pages.start) {
                    held.insert(image.page, (image.version, image.encoded.to_vec()));
                }
                reader.skip(image.encoded.len());
            }
        }
        let (mut lacking, mut unchanged) = (Vec::new(), 0);
        for image in changes(images) {
            match held.get(&image.page) {
                Some((_, bytes)) if bytes == image.encoded => unchanged += 1,
                Some(&(version, _)) if version >= image.version => continue,
                _ => lacking.extend_from_slice(image.encoded),
            }
            held.remove(&image.page);
        }
        // The database has lost such a page, or has another history of it, and an old image must not pass for it.
        match held.into_keys().next() {
            Some(page) => Err(Error::UnfitBase(format!("page {page} has gone back"))),
            None => Ok((lacking, unchanged)),
        }
    }
}
