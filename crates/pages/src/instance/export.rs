//! Pages and their redo on the way out to a backup, and back into a new data file.
//!
//! Both leave as entries of redo, a page as its image. No lock is taken and no cache is touched.

use std::ops::Range;

use conclave_redo::{Lsn, Redo};
use conclave_storage::{File, Priority};
use conclave_types::BLOCK_SIZE;

pub use crate::cache::entry::{Change, FORMAT, changes};
use crate::cache::{entry, image};
use crate::error::Error;
use crate::file::{join_neighbours, offset_of};
use crate::instance::Pages;
use crate::page::{self, Apply, BLANK, Block, Body, PageCopy, PageId, Version};

impl Pages {
    /// The logs, for reading.
    pub fn logs(&self) -> &Redo {
        &self.0.redo
    }

    /// How many pages exist, by the word of the control node.
    pub async fn page_count(&self) -> Result<u64, Error> {
        Ok(self.0.file.blocks().refresh().await? / BLOCK_SIZE as u64)
    }

    /// Whether a page that reads as blank may have contents on a disk that is away. It cannot if no
    /// log has ever held a record.
    pub async fn may_be_elsewhere(&self, page: PageId) -> Result<bool, Error> {
        if self.0.file.copies_of(page).await?.complete {
            return Ok(false);
        }
        let lives = self.0.redo.lives().await?;
        Ok(lives.iter().any(|life| life.end.unwrap_or(life.start) > Lsn::default()))
    }

    /// Images of those of `pages` that were ever written, in order. Each has a durable version, and
    /// lacks no change that had been cut from the logs when the call began.
    pub async fn export(&self, pages: Range<u64>) -> Result<Vec<u8>, Error> {
        let (file, priority) = (self.0.file.blocks(), Priority::Background);
        let offset = offset_of(PageId(pages.start));
        let length = (offset_of(PageId(pages.end)) - offset) as usize;
        let copies = file.read_copies(offset, length, priority).await?;
        let mut entries = Vec::with_capacity(length);
        for (index, page) in pages.map(PageId).enumerate() {
            let blocks = Vec::from_iter(copies.of_block(index).map(|it| Block::parse(page, it)));
            match Block::best(&blocks) {
                Some((version, body)) if version > Version(0) => {
                    append_image(&mut entries, page, version, body);
                }
                _ if !blocks.iter().any(Block::is_damaged) => {}
                // A cache or the logs may have what the disks have not.
                _ => {
                    self.0
                        .context
                        .runtime
                        .probe("pages: a doubtful page was exported by way of its owner");
                    let copy = self.borrow(page).await?;
                    append_image(&mut entries, page, copy.version, &copy.body);
                }
            }
        }
        Ok(entries)
    }
}

fn append_image(entries: &mut Vec<u8>, page: PageId, version: Version, body: &Body) {
    let mut bytes = Vec::new();
    image::append(&mut bytes, body);
    entry::append_image(entries, page, version, &bytes);
}

impl PageCopy {
    /// The page before its first change.
    pub fn blank(page: PageId) -> Self {
        Self::new(page, Version(0), &BLANK)
    }

    /// Takes a change of this page if it is the next one, or a later image.
    pub fn advance(&mut self, apply: Apply, change: &Change<'_>) {
        if change.is_image && change.version > self.version {
            image::unpack(change.bytes, &mut self.body);
        } else if change.version == self.version.next() {
            apply(&mut self.body, change.bytes);
        } else {
            return;
        }
        self.version = change.version;
    }
}

/// Writes `pages`, which are in order, into a data file that no instance has opened yet.
pub async fn import(file: &File, pages: Vec<PageCopy>) -> Result<(), conclave_storage::Error> {
    let mut blocks = Vec::with_capacity(pages.len() * BLOCK_SIZE);
    for copy in &pages {
        page::append_block(&mut blocks, copy.page, copy.version, &copy.body);
    }
    blocks.chunks_mut(BLOCK_SIZE).for_each(page::set_checksum);
    let ids: Vec<PageId> = pages.into_iter().map(|copy| copy.page).collect();
    file.write_many(join_neighbours(&ids, blocks.into()), Priority::Background).await
}
