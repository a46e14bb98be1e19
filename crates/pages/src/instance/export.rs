//! Pages and their redo on the way out to a backup, and back into a new data file.
//!
//! Both leave as entries of redo, a page as its image. No lock is taken and no cache is touched.

use std::ops::Range;

use conclave_redo::{Lsn, Redo};
use conclave_storage::{DiskGroup, File, Priority};
use conclave_types::BLOCK_SIZE;

pub use crate::cache::entry::{Change, FORMAT, FORMATS_READ, changes};
use crate::cache::{entry, image};
use crate::error::Error;
use crate::file::{self, join_neighbours, marks_of};
use crate::instance::Pages;
use crate::page::{self, Apply, BLANK, Body, DATA_FILE, PageCopy, PageId, Version};
use crate::witness::{self, Book, WITNESS_FILE};

impl Pages {
    /// The logs, for reading.
    pub fn logs(&self) -> &Redo {
        &self.0.redo
    }

    /// How many pages exist, by the word of the control node.
    pub async fn page_count(&self) -> Result<u64, Error> {
        self.0.file.page_count().await
    }

    /// Whether a page that reads as blank may have contents on a disk that is away. It cannot if no
    /// log has ever held a record.
    pub async fn may_be_elsewhere(&self, page: PageId) -> Result<bool, Error> {
        if self.0.file.read_page(page).await?.is_complete() {
            return Ok(false);
        }
        let lives = self.0.redo.lives().await?;
        Ok(lives.iter().any(|life| life.end.unwrap_or(life.start) > Lsn::default()))
    }

    /// Images of those of `pages` that were ever written, in order. Each has a durable version, and
    /// lacks no change that had been cut from the logs when the call began.
    pub async fn export(&self, pages: Range<u64>) -> Result<Vec<u8>, Error> {
        let count = pages.end - pages.start;
        let stored = self.0.file.read(PageId(pages.start), count, Priority::Background).await?;
        let mut entries = Vec::with_capacity(count as usize * BLOCK_SIZE);
        for page in pages.map(PageId) {
            let stored = stored.page(page);
            match stored.current() {
                Some((version, body)) if version > Version(0) => {
                    append_image(&mut entries, page, version, body);
                }
                Some(_) if !stored.is_damaged() => {}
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

/// The way into a data file that no instance has opened yet. There must be only one at a time.
pub struct Import {
    file: File,
    book: tokio::sync::Mutex<Book>,
}

impl Import {
    /// Makes an empty data file of `size` bytes, and its witness.
    pub async fn create(group: &DiskGroup, size: u64) -> Result<(), conclave_storage::Error> {
        file::create(group, size).await
    }

    /// What the witness of such a file takes of all disks together.
    pub fn witness_bytes(group: &DiskGroup, size: u64) -> u64 {
        witness::size_for(group, size)
            * group.view().map_or(0, |view| view.vote_disks().count() as u64)
    }

    pub async fn open(group: &DiskGroup) -> Result<Self, conclave_storage::Error> {
        let book = Book::new(group, group.open_file(WITNESS_FILE).await?).into();
        Ok(Self { file: group.open_file(DATA_FILE).await?, book })
    }

    /// Writes `pages`, which are in order.
    pub async fn write(&self, pages: Vec<PageCopy>) -> Result<(), conclave_storage::Error> {
        let mut blocks = Vec::with_capacity(pages.len() * BLOCK_SIZE);
        for copy in &pages {
            page::append_block(&mut blocks, copy.page, copy.version, &copy.body);
        }
        let tag = file::tags_of(&self.file).written;
        blocks.chunks_mut(BLOCK_SIZE).for_each(|block| page::seal(tag, block));
        let (marks, ids) = (marks_of(&blocks), Vec::from_iter(pages.into_iter().map(|it| it.page)));
        self.file.fill(join_neighbours(&ids, blocks.into()), Priority::Background).await?;
        self.book.lock().await.record_all(&marks).await
    }
}
