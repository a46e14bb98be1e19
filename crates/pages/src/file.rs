//! The data file, in which page `n` is block `n`: reading it, writing it and growing it.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use conclave_runtime::Bug;
use conclave_storage::{BlockFormat, Copies, DiskGroup, File, Options, Priority, Purpose};
use conclave_types::BLOCK_SIZE;
use futures::TryFutureExt;

use crate::context::Context;
use crate::error::Error;
use crate::event::Event;
use crate::offload::{Name, OffloadFiles};
use crate::page::{self, Body, DATA_FILE, PageId, Tag, Tags, Version};
use crate::stored::{Stored, StoredPage};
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

/// Lets storage ask which copies are the marked ones, in every file that holds pages.
fn recognise_last_writes(context: &Context, group: &DiskGroup, data: &File, witness: &Witness) {
    let (own_group, data, witness) = (group.clone(), data.clone(), witness.clone());
    let asks_nobody = context.runtime.planted(Bug("OffloadResyncAsksNobody"));
    group.recognise_last_writes(move |name| {
        let (group, data, witness) = (own_group.clone(), data.clone(), witness.clone());
        if name == DATA_FILE {
            return Some(Arc::new(move |block| witness.names(block)));
        }
        let name = Name::parse(name).filter(|_| !asks_nobody)?;
        Some(Arc::new(move |block| {
            witness.names(&name.at_home(&group, block, tags_of(&data).written))
        }))
    });
}

pub(crate) struct DataFile {
    context: Context,
    group: DiskGroup,
    file: File,
    witness: Witness,
    offload: OffloadFiles,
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
        recognise_last_writes(context, group, &file, &witness);
        Ok(Self {
            context: context.clone(),
            group: group.clone(),
            file,
            witness,
            offload: OffloadFiles::new(context, group),
            growing: Default::default(),
            stand_ins: Default::default(),
        })
    }

    pub fn witness(&self) -> &Witness {
        &self.witness
    }

    pub fn offload(&self) -> &OffloadFiles {
        &self.offload
    }

    /// Whether writes of `page` should be off-loaded. None is until the database has its name, since a block there keeps no tag.
    pub fn is_slow_at(&self, page: PageId) -> bool {
        self.file.is_slow_at(offset_of(page))
            && !self.tags().contains(Tag::NAMELESS)
            && !self.context.runtime.planted(Bug("SlowPairIsWaitedFor"))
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

    /// What the data file alone has of some pages, together with their marks.
    pub async fn read_in_place(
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
        let (copies, testimony, offloaded) = (copies?, testimony?, Vec::new());
        Ok(Stored { tags: self.tags(), first, copies, offloaded, testimony })
    }

    /// Reads pages together with their marks.
    pub async fn read(
        &self,
        first: PageId,
        count: u64,
        priority: Priority,
    ) -> Result<Stored, conclave_storage::Error> {
        let mut stored = self.read_in_place(first, count, priority).await?;
        let pages = || (first.0..first.0 + count).map(PageId);
        let doubtful = pages().filter(|page| !stored.page(*page).is_last_write());
        let extents = BTreeSet::from_iter(doubtful.map(|page| self.offload.extent_of(page)));
        if !extents.is_empty() {
            let read = self.read_offloaded(extents, first.0..first.0 + count, priority);
            stored.offloaded = Box::pin(read).await?;
        }
        if pages().any(|page| stored.has_a_copy_ahead(page)) {
            // A write may have come between the reads.
            let again = self.witness.read(first.0..first.0 + count, priority);
            stored.testimony = Box::pin(again).await?;
        }
        Ok(stored)
    }

    async fn read_offloaded(
        &self,
        extents: BTreeSet<u64>,
        pages: Range<u64>,
        priority: Priority,
    ) -> Result<Vec<(PageId, Copies)>, conclave_storage::Error> {
        let mut found = Vec::new();
        for extent in extents {
            for name in self.offload.list(Some(extent)).await? {
                self.context.runtime.probe("pages: a read looked in an off-load file");
                let held = self.offload.pages_in(extent);
                let wanted = held.start.max(pages.start)..held.end.min(pages.end);
                let read = self.offload.read((name, self.tags().written), wanted.clone(), priority);
                found.extend(read.await?.map(|copies| (PageId(wanted.start), copies)));
            }
        }
        Ok(found)
    }

    /// Those of `pages`, which are in order and in one extent, whose marked write is on no online copy of an off-load file.
    /// It does not read the data file, whose pair may be slow.
    pub async fn not_offloaded(
        &self,
        mut pages: Vec<PageId>,
    ) -> Result<Vec<PageId>, conclave_storage::Error> {
        let (Some(&first), Some(last)) = (pages.first(), pages.last()) else { return Ok(pages) };
        let (range, extent) = (first.0..last.0 + 1, self.offload.extent_of(first));
        let found =
            self.read_offloaded([extent].into(), range.clone(), Priority::Background).await?;
        let testimony = self.witness.read(range, Priority::Read).await?;
        pages.retain(|&page| {
            let mark = testimony.mark(page);
            !found.iter().any(|(first, copies)| {
                StoredPage::among((self.tags(), *first, copies), page, mark).current().is_some()
            })
        });
        Ok(pages)
    }

    pub async fn read_page(&self, page: PageId) -> Result<Stored, conclave_storage::Error> {
        self.read(page, 1, Priority::Read).await
    }

    /// Marks the blocks of `pages`, which are in order, and then puts them on every mirror.
    pub async fn store(
        &self,
        pages: &[PageId],
        blocks: Vec<u8>,
        priority: Priority,
    ) -> Result<(), Error> {
        let blocks = Bytes::from(blocks);
        let writes = join_neighbours(pages, blocks.clone());
        let write = self.write_unless(writes, priority, std::future::pending()).map_ok(drop);
        self.store_by(&blocks, write).await
    }

    /// Only for blocks that have their marks. If it is `given_up` first, it returns false once nothing more of it can land.
    pub async fn write_unless(
        &self,
        writes: Vec<(u64, Bytes)>,
        priority: Priority,
        given_up: impl Future<Output = ()> + Send + 'static,
    ) -> Result<bool, Error> {
        self.context.counters.disk_writes.add(writes.len());
        Ok(self.file.write_many_unless(writes, priority, given_up).await?)
    }

    /// Marks `blocks`, and then has them written by `write`.
    /// A block without a mark could not be told from an earlier database's, once it is set aside.
    pub async fn store_by(
        &self,
        blocks: &[u8],
        write: impl Future<Output = Result<(), Error>>,
    ) -> Result<(), Error> {
        self.context.counters.pages_written.add(blocks.len() / BLOCK_SIZE);
        if !blocks.is_empty() {
            self.witness.record(&marks_of(blocks)).await?;
        }
        write.await?;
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
