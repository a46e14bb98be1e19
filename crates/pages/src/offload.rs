//! Off-load files, which take the writes of pages while both disks of their pair are slow.
//!
//! No log is cut until its pages are written, so one slow pair would stop every commit. A member therefore writes those
//! pages to another pair, in a file of its own that stands in for some extents of the data file. That is a write like any other: it has its mark,
//! and the page is clean afterwards. Nothing lists where a page has gone. A reader that does not find the marked write in the
//! data file looks in all the off-load files of that extent.
//!
//! A file is deleted once it takes no more writes, and each of its pages has been written again (`instance::write_back`).
//!
//! Making a file takes stamps, and so round trips to the slow disks. One therefore serves all the extents that are then in need,
//! within a *window* of the data file. Its name lists them, and it holds them in order. Each block is labelled with its place there
//! and the file's own tag, so storage can judge it.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use conclave_runtime::Instant;
use conclave_storage::{BlockFormat, Copies, DiskGroup, Error, File, MISSED, Options, Priority};
use conclave_types::{BLOCK_SIZE, Incarnation, Level, Member, NodeId};
use tokio::sync::{Mutex, Notify, RwLock};

use crate::context::Context;
use crate::page::{self, PageId, Tag};

/// Begins the name of each such file. The number is the version of the format.
pub const OFFLOAD_PREFIX: &str = "db/offload1-";

/// How often a write that has not ended looks whether its disks have been found slow.
pub(crate) const LOOK_INTERVAL: Duration = Duration::from_millis(100);

/// For how long no file is made, after there was no quick pair with room for one.
const REST: Duration = Duration::from_secs(5);

const WINDOW_EXTENTS: u64 = u128::BITS as u64;

/// What the name of an off-load file says.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Name {
    window: u64,
    /// A bit for each extent of the window.
    extents: u128,
    pub writer: Member,
    number: u64,
}

impl Name {
    pub fn parse(name: &str) -> Option<Self> {
        let [window, extents, node, life, number] =
            Vec::from_iter(name.strip_prefix(OFFLOAD_PREFIX)?.split('-'))[..]
        else {
            return None;
        };
        let (node, incarnation) = (NodeId(node.parse().ok()?), Incarnation(life.parse().ok()?));
        Some(Self {
            window: window.parse().ok()?,
            extents: u128::from_str_radix(extents, 16).ok()?,
            writer: Member { node, incarnation },
            number: number.parse().ok()?,
        })
    }

    /// Those of the data file that it stands in for.
    pub fn extents(self) -> impl Iterator<Item = u64> {
        let listed = (0..WINDOW_EXTENTS).filter(move |bit| self.extents >> bit & 1 == 1);
        listed.map(move |bit| self.window * WINDOW_EXTENTS + bit)
    }

    /// Which of its own extents stands in for `extent`.
    fn slot_of(self, extent: u64) -> Option<u64> {
        self.extents().position(|it| it == extent).map(|slot| slot as u64)
    }

    /// The page that its block at `place` stands in for.
    pub fn page_at(self, group: &DiskGroup, place: u64) -> Option<PageId> {
        let count = pages_of(group, 0).end;
        Some(PageId(self.extents().nth((place / count) as usize)? * count + place % count))
    }

    /// No other file that has lain on these disks is likely to have the same.
    fn tag(self, group: &DiskGroup) -> Tag {
        Tag(crc32c::crc32c_append(group.identity(), self.to_string().as_bytes()).max(1))
    }

    /// One of its blocks, as it would be in a data file with this `tag`.
    pub fn at_home(self, group: &DiskGroup, block: &[u8], tag: Tag) -> Vec<u8> {
        let (mut block, (place, _)) = (block.to_vec(), page::label_of(block));
        let page = self.page_at(group, place.0).unwrap_or(place);
        relabel(&mut block, (self.tag(group), place), (tag, page));
        block
    }
}

impl std::fmt::Display for Name {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Self { window, extents, writer: Member { node, incarnation }, number } = self;
        let (node, life) = (node.0, incarnation.0);
        write!(formatter, "{OFFLOAD_PREFIX}{window}-{extents:x}-{node}-{life}-{number}")
    }
}

/// The pages that may lie in the extent with this `block` of the file with this `name`, if it is an off-load file.
pub fn offloaded_pages(group: &DiskGroup, name: &str, block: u64) -> Option<Range<u64>> {
    let slot = block / pages_of(group, 0).end;
    Some(pages_of(group, Name::parse(name)?.extents().nth(slot as usize)?))
}

fn pages_of(group: &DiskGroup, extent: u64) -> Range<u64> {
    let count = group.extent_size() / BLOCK_SIZE as u64;
    extent * count..(extent + 1) * count
}

/// Gives a block another tag and place. Its checksum stays as right or wrong as it was, and one with another label becomes junk.
fn relabel(block: &mut [u8], from: (Tag, PageId), (tag, place): (Tag, PageId)) {
    let checksum = |block: &[u8]| crc32c::crc32c(&block[4..]);
    if (Tag::of(block), page::label_of(block).0) == from {
        let stored = u32::from_le_bytes(*block.first_chunk().expect("a whole block"));
        let error = stored ^ checksum(block);
        block[4..8].copy_from_slice(&tag.0.to_le_bytes());
        block[8..16].copy_from_slice(&place.0.to_le_bytes());
        let stored = checksum(block) ^ error;
        block[..4].copy_from_slice(&stored.to_le_bytes());
    } else if *block != MISSED && block.iter().any(|byte| *byte != 0) {
        block.fill(0xff);
    }
}

#[derive(Default)]
struct Maker {
    made: u64,
    rests_until: Instant,
}

pub(crate) struct OffloadFiles {
    context: Context,
    group: DiskGroup,
    /// This member's that take writes, by the extent of the data file.
    open: parking_lot::Mutex<BTreeMap<u64, (Name, File)>>,
    maker: Mutex<Maker>,
    /// Shared by the writes that may yet count.
    writing: RwLock<()>,
    /// This member has made one.
    pub made: Notify,
}

impl OffloadFiles {
    pub fn new(context: &Context, group: &DiskGroup) -> Self {
        let (open, maker, writing, made) = Default::default();
        Self { context: context.clone(), group: group.clone(), open, maker, writing, made }
    }

    pub fn extent_of(&self, page: PageId) -> u64 {
        page.0 / pages_of(&self.group, 0).end
    }

    pub fn pages_in(&self, extent: u64) -> Range<u64> {
        pages_of(&self.group, extent)
    }

    /// The block of a file that stands in for `page`.
    fn place_of(&self, name: Name, page: PageId) -> u64 {
        let extent = self.extent_of(page);
        let slot = name.slot_of(extent).expect("the file stands in for that extent");
        self.pages_in(slot).start + page.0 - self.pages_in(extent).start
    }

    /// Everybody's, or just those that stand in for one extent.
    pub async fn list(&self, extent: Option<u64>) -> Result<Vec<Name>, Error> {
        let window = extent.map(|it| format!("{}-", it / WINDOW_EXTENTS)).unwrap_or_default();
        let names = self.group.names(&format!("{OFFLOAD_PREFIX}{window}")).await?;
        let names = names.iter().filter_map(|name| Name::parse(name));
        Ok(names.filter(|name| extent.is_none_or(|it| name.slot_of(it).is_some())).collect())
    }

    /// What a file has of some `pages` of one extent, as blocks of a data file with this `tag`. Nothing, if it has been deleted.
    pub async fn read(
        &self,
        (name, tag): (Name, Tag),
        pages: Range<u64>,
        priority: Priority,
    ) -> Result<Option<Copies>, Error> {
        let (first, own_tag) = (self.place_of(name, PageId(pages.start)), name.tag(&self.group));
        let read = async {
            let count = (pages.end - pages.start) as usize;
            let file = self.group.open_file(&name.to_string()).await?;
            file.read_copies(first * BLOCK_SIZE as u64, count * BLOCK_SIZE, priority).await
        };
        let mut copies = match read.await {
            Err(Error::NotFound(_)) => return Ok(None),
            copies => copies?,
        };
        for copy in &mut copies.current {
            let mut blocks = copy.to_vec();
            for (page, block) in pages.clone().zip(blocks.chunks_mut(BLOCK_SIZE)) {
                relabel(block, (own_tag, PageId(first + page - pages.start)), (tag, PageId(page)));
            }
            *copy = blocks.into();
        }
        Ok(Some(copies))
    }

    /// Makes `writes`, which were meant for one extent of the data file. Returns false if no quick pair has room for them.
    /// If that takes a new file, it also stands in for the extents of the pages that are `next`.
    /// This future must not be dropped while the instance lives.
    pub async fn write<Next: Future<Output = Vec<PageId>>>(
        &self,
        (extent, writes): (u64, &[(u64, Bytes)]),
        next: impl Fn() -> Next,
        priority: Priority,
    ) -> Result<bool, Error> {
        let (_writing, runtime) = (self.writing.read().await, &self.context.runtime);
        while let Some((name, file)) = self.open(extent, &next).await? {
            let tag = name.tag(&self.group);
            let moved = |(offset, blocks): &(u64, Bytes)| {
                let first = self.place_of(name, PageId(offset / BLOCK_SIZE as u64));
                let mut blocks = blocks.to_vec();
                for (place, block) in (first..).zip(blocks.chunks_mut(BLOCK_SIZE)) {
                    relabel(block, (Tag::of(block), page::label_of(block).0), (tag, PageId(place)));
                }
                (first * BLOCK_SIZE as u64, blocks.into())
            };
            let mut write = Box::pin(file.write_many(writes.iter().map(moved).collect(), priority));
            loop {
                match runtime.timeout(LOOK_INTERVAL, &mut write).await {
                    Ok(outcome) => return outcome.map(|()| true),
                    Err(_) if !self.takes(&(name, file.clone()), extent) => break,
                    Err(_) => {}
                }
            }
            // It goes on, and may land at any time. So no later write goes to that place.
            drop(write);
            runtime.probe("pages: an off-load file became slow itself");
            self.open.lock().retain(|it, (open, _)| (*it, *open) != (extent, name));
        }
        Ok(false)
    }

    pub fn may_be_made(&self) -> bool {
        self.context.membership.view().level >= Level::V0_6 && self.group.has_a_quick_pair()
    }

    /// Whether the file's place for `extent` is on a pair that is not slow.
    fn takes(&self, (name, file): &(Name, File), extent: u64) -> bool {
        name.slot_of(extent).is_some_and(|slot| !file.is_slow_at(slot * self.group.extent_size()))
    }

    async fn open<Next: Future<Output = Vec<PageId>>>(
        &self,
        extent: u64,
        next: &impl Fn() -> Next,
    ) -> Result<Option<(Name, File)>, Error> {
        let Context { runtime, me, .. } = &self.context;
        let find = || self.open.lock().get(&extent).filter(|it| self.takes(it, extent)).cloned();
        if let found @ Some(_) = find() {
            return Ok(found);
        }
        let mut maker = self.maker.lock().await;
        if find().is_some() || runtime.now() < maker.rests_until || !self.may_be_made() {
            return Ok(find());
        }
        let (window, bit) = (extent / WINDOW_EXTENTS, |it: u64| 1_u128 << (it % WINDOW_EXTENTS));
        let mut others = BTreeSet::from_iter(next().await.into_iter().map(|it| self.extent_of(it)));
        others.retain(|it| it / WINDOW_EXTENTS == window && !self.open.lock().contains_key(it));
        let all = others.into_iter().fold(bit(extent), |all, it| all | bit(it));
        self.group.report_slow_disks().await?;
        // Where space is short, one extent may still fit.
        for extents in [all, bit(extent)].into_iter().take(all.count_ones() as usize) {
            maker.made += 1;
            let name = Name { window, extents, writer: *me, number: maker.made };
            match self.make(name).await {
                Ok(file) => {
                    tracing::warn!(%name, "a pair of disks is slow, so its pages are written elsewhere");
                    self.open.lock().extend(name.extents().map(|it| (it, (name, file.clone()))));
                    break;
                }
                Err(Error::Evicted) => return Err(Error::Evicted),
                Err(error) => tracing::warn!(%error, "pages cannot be written past a slow pair"),
            }
        }
        if find().is_none() {
            maker.rests_until = runtime.now() + REST;
        }
        Ok(find())
    }

    async fn make(&self, name: Name) -> Result<File, Error> {
        let options = Options::database_of(BlockFormat::Versioned { tag: name.tag(&self.group).0 });
        let size = name.extents().count() as u64 * self.group.extent_size();
        let file = self.group.create(&name.to_string(), size, options).await?;
        self.made.notify_one();
        file.require_whole_pairs().await.map(|()| file)
    }

    /// From the return on, no write to these files counts, if they are this member's.
    pub async fn close(&self, names: &[Name]) {
        let _alone = self.writing.write().await;
        self.open.lock().retain(|_, (name, _)| !names.contains(name));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::page::{BODY_SIZE, Version};

    #[test]
    fn golden_bytes_of_a_name_and_a_block() {
        let writer = Member { node: NodeId(2), incarnation: Incarnation(9) };
        let name = Name { window: 1, extents: 0x25, writer, number: 3 };
        assert!(name.extents().eq([128, 130, 133]) && name.slot_of(133) == Some(2));
        assert_eq!(name.to_string(), "db/offload1-1-25-2-9-3");
        assert_eq!(Name::parse("db/offload1-1-25-2-9-3"), Some(name));

        let (mut block, home) = (Vec::new(), (Tag::naming(0x700), PageId(1029)));
        page::append_block(&mut block, home.1, Version(6), &[7; BODY_SIZE]);
        page::seal(home.0, &mut block);
        for original in [block.clone(), conclave_storage::invert_checksum(&block)] {
            let (mut moved, away) = (original.clone(), (Tag(0x0403_0201), PageId(5)));
            relabel(&mut moved, home, away);
            assert_eq!(
                moved[4..25],
                [1, 2, 3, 4, 5, 0, 0, 0, 0, 0, 0, 0, 6, 0, 0, 0, 0, 0, 0, 0, 7]
            );
            assert_eq!(moved[..4] == crc32c::crc32c(&moved[4..]).to_le_bytes(), original == block);
            relabel(&mut moved, away, home);
            assert!(moved == original);
            relabel(&mut moved, away, home);
            assert!(moved == [0xff; BLOCK_SIZE]);
        }
    }
}
