//! The data file, in which page `n` is block `n`: reading it, writing it and growing it.

use std::collections::BTreeMap;

use bytes::Bytes;
use conclave_storage::{BlockFormat, Copies, DiskGroup, File, Options, Priority, Purpose};
use conclave_types::BLOCK_SIZE;

use crate::context::Context;
use crate::error::Error;
use crate::event::Event;
use crate::page::{self, Body, DATA_FILE, PageId, Tag, Tags, Version};
use crate::stored::Stored;
use crate::witness::{self, Mark, Marks, Witness};

/// The most pages in one write. A disk lets redo go ahead only between writes.
const WRITE_PAGES_MAX: usize = 32;

/// Makes an empty data file in a new disk group.
pub async fn format(group: &DiskGroup) -> Result<(), Error> {
    Ok(create(group, group.extent_size()).await?)
}

/// Makes a data file of `size` bytes, and its witness.
pub(crate) async fn create(group: &DiskGroup, size: u64) -> Result<(), conclave_storage::Error> {
    witness::create(group, size).await?;
    let Tag(tag) = Tag::naming(group.identity());
    group
        .create(DATA_FILE, size, Options::database_of(BlockFormat::Versioned { tag }))
        .await
        .map(drop)
}

pub(crate) fn tags_of(file: &File) -> Tags {
    match file.format() {
        Some(BlockFormat::Versioned { tag }) => Tags::only(Tag(tag)),
        Some(BlockFormat::Retagged { tag, other }) => {
            Tags { written: Tag(tag), also_read: Tag(other) }
        }
        _ => Tags::only(Tag::NAMELESS),
    }
}

pub(crate) fn marks_of(blocks: &[u8]) -> Marks {
    blocks.chunks(BLOCK_SIZE).map(|block| (page::label_of(block).0, Mark::of(block))).collect()
}

pub(crate) fn offset_of(page: PageId) -> u64 {
    page.0 * BLOCK_SIZE as u64
}

/// One write for each run of neighbouring pages.
pub(crate) fn join_neighbours(pages: &[PageId], mut blocks: Bytes) -> Vec<(u64, Bytes)> {
    let runs = pages.chunk_by(|a, b| a.next() == *b).flat_map(|run| run.chunks(WRITE_PAGES_MAX));
    runs.map(|run| (offset_of(run[0]), blocks.split_to(run.len() * BLOCK_SIZE))).collect()
}

pub(crate) struct DataFile {
    context: Context,
    group: DiskGroup,
    file: File,
    witness: Witness,
    growing: tokio::sync::Mutex<()>,
    /// What these pages are to hold, should a load find them lost. It takes out those that it stores.
    pub stand_ins: parking_lot::Mutex<BTreeMap<PageId, Box<Body>>>,
}

impl DataFile {
    pub fn group(&self) -> &DiskGroup {
        &self.group
    }

    pub fn storage(&self) -> &File {
        &self.file
    }

    /// Blocks that have been read are judged by those from after the read.
    pub fn tags(&self) -> Tags {
        tags_of(&self.file)
    }

    pub fn note_loss(&self, page: PageId) {
        self.file.note_loss(page.0);
    }

    pub async fn open(context: &Context, group: &DiskGroup) -> Result<Self, Error> {
        let (file, witness) =
            tokio::join!(biased; group.open_file(DATA_FILE), Witness::open(context, group));
        let (file, witness) = (file?, witness?);
        witness.speak_for(&file);
        Ok(Self {
            context: context.clone(),
            group: group.clone(),
            file,
            witness,
            growing: Default::default(),
            stand_ins: Default::default(),
        })
    }

    pub fn witness(&self) -> &Witness {
        &self.witness
    }

    /// How many pages exist, by the word of the control node.
    pub async fn page_count(&self) -> Result<u64, Error> {
        Ok(self.file.refresh().await? / BLOCK_SIZE as u64)
    }

    /// They can be judged only beside their marks, by [`StoredPage`](crate::stored::StoredPage).
    pub async fn read_copies(
        &self,
        first: PageId,
        count: u64,
        priority: Priority,
    ) -> Result<Copies, conclave_storage::Error> {
        self.file.read_copies(offset_of(first), count as usize * BLOCK_SIZE, priority).await
    }

    /// The same from whichever mirror answers first.
    pub async fn read_one_copy(
        &self,
        first: PageId,
        count: u64,
    ) -> Result<Copies, conclave_storage::Error> {
        let (offset, length) = (offset_of(first), count as usize * BLOCK_SIZE);
        self.file.read_soonest(offset, length, Priority::Read).await.map(Copies::one)
    }

    /// Reads pages together with their marks.
    pub async fn read(
        &self,
        first: PageId,
        count: u64,
        priority: Priority,
    ) -> Result<Stored, conclave_storage::Error> {
        let (copies, testimony) = tokio::join!(
            biased;
            self.read_copies(first, count, priority),
            self.witness.read(first.0..first.0 + count, priority),
        );
        let (copies, mut testimony) = (copies?, testimony?);
        let is_ahead = |index: u64| {
            let page = PageId(first.0 + index);
            let mut labels = copies.of_block(index as usize).map(page::label_of);
            labels.any(|(id, version)| id == page && version > testimony.mark(page).version)
        };
        if (0..count).any(is_ahead) {
            // A write may have come between the two reads.
            let again = self.witness.read(first.0..first.0 + count, priority);
            testimony = Box::pin(again).await?;
        }
        Ok(Stored { tags: self.tags(), first, copies, testimony })
    }

    pub async fn read_page(&self, page: PageId) -> Result<Stored, conclave_storage::Error> {
        self.read(page, 1, Priority::Read).await
    }

    /// Marks the blocks of `pages`, which are in order, and then puts them on every mirror.
    /// A block without a mark could not be told from an earlier database's, once it is set aside.
    pub async fn store(
        &self,
        pages: &[PageId],
        blocks: Vec<u8>,
        priority: Priority,
    ) -> Result<(), Error> {
        let blocks = Bytes::from(blocks);
        let writes = join_neighbours(pages, blocks.clone());
        self.context.counters.disk_writes.add(writes.len());
        self.context.counters.pages_written.add(pages.len());
        if !pages.is_empty() {
            self.witness.record(&marks_of(&blocks)).await?;
        }
        self.file.write_many(writes, priority).await?;
        for (page, version) in blocks.chunks(BLOCK_SIZE).map(page::label_of) {
            self.context.observe(|| Event::Stored { page, version });
        }
        Ok(())
    }

    /// Lets the logs go of a page's redo as far as `version`. No copy of it that is older is served then.
    pub async fn forsake(&self, page: PageId, version: Version) -> Result<(), Error> {
        self.witness.record(&vec![(page, Mark::at_least(version))]).await?;
        self.context.observe(|| Event::Stored { page, version: Version(u64::MAX) });
        Ok(())
    }

    /// Lets a disk that comes back without the writes so far be recognised.
    pub async fn raise_stamp(&self) -> Result<(), Error> {
        self.group.raise_stamp().await?;
        Ok(())
    }

    pub fn capacity(&self) -> u64 {
        self.file.size() / BLOCK_SIZE as u64
    }

    pub fn has_grown_beyond(&self, page_count: u64) -> bool {
        let ample = self.ample_size(offset_of(PageId(page_count)));
        self.file.size() > ample.next_multiple_of(self.group.extent_size())
    }

    pub async fn ensure_capacity(&self, page_count: u64, purpose: Purpose) -> Result<(), Error> {
        let needed = offset_of(PageId(page_count));
        if needed <= self.file.size() {
            return Ok(());
        }
        self.context.unless_blocked(self.grow_file(needed, purpose)).await
    }

    fn ample_size(&self, needed: u64) -> u64 {
        needed + (needed / 4).min(self.context.settings.growth_bytes)
    }

    async fn grow_file(&self, needed: u64, purpose: Purpose) -> Result<(), Error> {
        let _alone = self.growing.lock().await;
        for (size, purpose) in [(self.ample_size(needed), Purpose::Growth), (needed, purpose)] {
            if needed <= self.file.size() {
                return Ok(());
            }
            let size = size.next_multiple_of(self.group.extent_size());
            let extend = async {
                self.witness.cover(size, purpose).await?;
                self.group.for_purpose(purpose).extend(DATA_FILE, size).await
            };
            match extend.await {
                // Another instance may have been quicker, or a smaller step may still fit.
                Ok(_) | Err(conclave_storage::Error::WouldShrink { .. }) => {}
                Err(conclave_storage::Error::NoSpace { .. }) => {}
                Err(error) => return Err(error.into()),
            }
            self.file.refresh().await?;
        }
        if needed <= self.file.size() { Ok(()) } else { Err(Error::NoSpace) }
    }
}
