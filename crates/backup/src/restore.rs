//! Writing a backup's pages into a disk group that is being formatted.

use std::collections::VecDeque;
use std::sync::Arc;

use conclave_pages::{DATA_FILE, PageId, export};
use conclave_runtime::{Runtime, Watched};
use conclave_storage::{DiskGroup, File, Options, Priority};
use conclave_types::{BLOCK_SIZE, codec};
use serde::{Deserialize, Serialize};

use crate::{Error, Manifest, Progress, Rebuild, Result, Settings, Store, outcome_of};

/// Exists from before the first page is restored until after the last.
const BOOKMARK_FILE: &str = "db/restore";

/// How far a restore has come. On disk it is one block: a CRC-32C of the rest, and this.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Bookmark {
    /// The id of the backup, if it is known.
    pub backup: Option<u64>,
    next_page: PageId,
}

impl Bookmark {
    /// That of the unfinished restore in `group`, if there is one.
    pub async fn find(group: &DiskGroup) -> Result<Option<Self>> {
        let file = match group.open_file(BOOKMARK_FILE).await {
            Err(conclave_storage::Error::NotFound(_)) => return Ok(None),
            file => file?,
        };
        let block = file.read(0, BLOCK_SIZE, Priority::Read).await?;
        let (checksum, rest) = block.split_at(size_of::<u32>());
        let is_sound = checksum == crc32c::crc32c(rest).to_le_bytes();
        let bookmark = codec::decode_prefix(rest).ok().filter(|_| is_sound);
        Ok(Some(bookmark.map_or_else(Self::default, |(bookmark, _)| bookmark)))
    }

    async fn write(self, group: &DiskGroup, file: &File) -> Result<()> {
        // A disk that comes back without the pages before it must be recognised.
        group.raise_stamp().await?;
        let mut rest = codec::encode(&self);
        rest.resize(BLOCK_SIZE - size_of::<u32>(), 0);
        let block = [&crc32c::crc32c(&rest).to_le_bytes()[..], &rest].concat();
        Ok(file.write(0, block.into(), Priority::Read).await?)
    }
}

/// Makes the data file in `group`, which must be empty or have this backup's [`Bookmark`]. It is
/// refused unless `spare_bytes` of the disks remain free. It may be dropped at any point.
pub async fn restore(
    runtime: &Runtime,
    (store, manifest): (&Arc<dyn Store>, &Manifest),
    (group, spare_bytes): (&DiskGroup, u64),
    settings: &Settings,
    progress: &Watched<Progress>,
) -> Result<()> {
    let size = (manifest.page_count * BLOCK_SIZE as u64).next_multiple_of(group.extent_size());
    let (first, file, bookmark_file) = match Bookmark::find(group).await? {
        Some(Bookmark { backup, next_page }) => {
            assert_eq!(backup, Some(manifest.id), "the disks hold a part of another backup");
            runtime.probe("backup: a restore went on from an earlier run");
            (next_page, group.open_file(DATA_FILE).await?, group.open_file(BOOKMARK_FILE).await?)
        }
        None => {
            let file = create_data_file(group, size, spare_bytes).await?;
            let block = BLOCK_SIZE as u64;
            (PageId(0), file, group.create(BOOKMARK_FILE, block, Options::database()).await?)
        }
    };
    let bookmark = |next_page| Bookmark { backup: Some(manifest.id), next_page };
    bookmark(first).write(group, &bookmark_file).await?;
    let (done_pages, total_pages) = (first.0, manifest.page_count);
    progress.set(Progress {
        done_pages,
        total_pages,
        resumed_pages: first.0,
        ..Progress::default()
    });

    let mut rebuild = Rebuild::start(store, manifest, first, settings).await?;
    let (mut writes, mut saved_at) = (VecDeque::new(), runtime.now());
    loop {
        while writes.len() < settings.writes {
            let (pages, file) = (rebuild.next_pages(settings.batch_pages).await?, file.clone());
            let Some(next_page) = pages.last().map(|last| last.page().next()) else { break };
            let write = async move { Ok(export::import(&file, pages).await?) };
            writes.push_back((next_page, runtime.spawn_owned(write)));
        }
        let Some((next_page, write)) = writes.pop_front() else { break };
        outcome_of(write).await?;
        progress.update(|progress| progress.done_pages = next_page.0);
        if runtime.now() - saved_at >= settings.save_period {
            bookmark(next_page).write(group, &bookmark_file).await?;
            saved_at = runtime.now();
        }
    }
    group.raise_stamp().await?;
    group.delete(BOOKMARK_FILE).await?;
    progress.update(|progress| progress.done_pages = total_pages);
    Ok(())
}

async fn create_data_file(group: &DiskGroup, size: u64, spare_bytes: u64) -> Result<File> {
    let options = Options::database();
    let disks = group.status().await?.disks;
    let free = disks.iter().map(|disk| disk.capacity_bytes - disk.used_bytes).sum();
    let needed = (size + group.extent_size()) * u64::from(options.copies) + spare_bytes;
    if needed > free {
        return Err(Error::NoRoom { needed, free });
    }
    Ok(group.create(DATA_FILE, size, options).await?)
}
