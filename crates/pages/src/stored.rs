//! What the disks hold of some pages, and how far the witness lets that be believed.

use conclave_storage::{Copies, MISSED, is_stray};
use conclave_types::BLOCK_SIZE;
use smallvec::SmallVec;

use crate::page::{self, Block, Body, PageId, Tags, Version};
use crate::witness::{Mark, Testimony};

static ZEROS: [u8; BLOCK_SIZE] = [0; BLOCK_SIZE];

/// Neighbouring pages. Their copies and their marks are read side by side, so a write that is under way
/// can make a page look outdated, but never current. No mark is older than its copies.
pub(crate) struct Stored {
    pub tags: Tags,
    pub first: PageId,
    pub copies: Copies,
    /// What off-load files have, each from some page on. They are read only where the data file leaves a doubt.
    pub offloaded: Vec<(PageId, Copies)>,
    pub testimony: Testimony,
}

impl Stored {
    /// The copies of `page` in each place that was read, the data file first.
    fn places(&self, page: PageId) -> impl Iterator<Item = (&Copies, usize)> + Clone {
        let all = [(self.first, &self.copies)].into_iter();
        let all = all.chain(self.offloaded.iter().map(|(first, copies)| (*first, copies)));
        all.filter_map(move |(first, copies)| {
            let index = page.0.checked_sub(first.0)? as usize;
            (index < copies.current[0].len() / BLOCK_SIZE).then_some((copies, index))
        })
    }

    /// A place whose mirrors all have the last write speaks alone. Otherwise every copy has a say.
    pub fn page(&self, page: PageId) -> StoredPage<'_> {
        let (mark, mut places) = (self.testimony.mark(page), self.places(page));
        let among =
            |copies, is_complete| StoredPage::of((self.tags, page), copies, is_complete, mark);
        let mut each =
            self.places(page).map(|(it, index)| among(it.of_block(index).collect(), it.complete));
        let home = each.next().expect("the page was read");
        if self.offloaded.is_empty() || home.is_last_write() {
            return home;
        }
        each.find(StoredPage::is_last_write).unwrap_or_else(|| {
            // Zeros in an off-load file do not say that the page is blank.
            let others = places.clone().skip(1).flat_map(|(copies, index)| copies.of_block(index));
            let others = others.filter(|copy| *copy != ZEROS && *copy != MISSED);
            let all = home.copies.into_iter().chain(others).collect();
            StoredPage { has_several_places: true, ..among(all, places.all(|it| it.0.complete)) }
        })
    }

    pub fn has_a_copy_ahead(&self, page: PageId) -> bool {
        let copies = self.places(page).flat_map(|(copies, index)| copies.of_block(index));
        let mut labels = copies.map(page::label_of);
        labels.any(|(id, version)| id == page && version > self.testimony.mark(page).version)
    }

    /// Whether no copy is away.
    pub fn is_complete(&self) -> bool {
        self.copies.complete && self.offloaded.iter().all(|(_, copies)| copies.complete)
    }
}

pub(crate) struct StoredPage<'a> {
    tags: Tags,
    page: PageId,
    /// Just one, if all that are online are equal.
    pub copies: SmallVec<[&'a [u8]; 3]>,
    /// What each of those holds.
    pub blocks: SmallVec<[Block<'a>; 3]>,
    /// Whether no copy is away.
    pub is_complete: bool,
    pub mark: Mark,
    /// Whether off-load files were read too. A write then changes only the copies in one place.
    pub has_several_places: bool,
}

impl<'a> StoredPage<'a> {
    /// Of `copies` that begin with page `first`.
    pub fn among(
        (tags, first, copies): (Tags, PageId, &'a Copies),
        page: PageId,
        mark: Mark,
    ) -> Self {
        let blocks = copies.of_block((page.0 - first.0) as usize).collect();
        Self::of((tags, page), blocks, copies.complete, mark)
    }

    fn of(
        (tags, page): (Tags, PageId),
        mut copies: SmallVec<[&'a [u8]; 3]>,
        is_complete: bool,
        mark: Mark,
    ) -> Self {
        // Whether a disk has missed a write, the mark tells.
        copies.iter_mut().filter(|copy| **copy == MISSED).for_each(|copy| *copy = &ZEROS);
        // Equal copies need only one checksum.
        copies.dedup();
        let blocks = copies.iter().map(|copy| Block::parse(tags, page, copy)).collect();
        let mut stored =
            Self { tags, page, copies, blocks, is_complete, mark, has_several_places: false };
        stored.disown_strangers();
        stored
    }

    /// A mark precedes its write, so a sound copy beyond it was left by an earlier database or history, on a disk
    /// that has dropped a write. Unless another copy bears the mark out, it may also be the mark that has gone back.
    fn disown_strangers(&mut self) {
        let mark = self.mark;
        let judged = self.blocks.iter().zip(&self.copies);
        let is_borne_out =
            judged.clone().any(|(it, copy)| !it.is_damaged() && Mark::of(copy) == mark);
        for (block, copy) in self.blocks.iter_mut().zip(&self.copies) {
            let Block::Sound(version, _) = *block else { continue };
            if is_borne_out && version >= mark.version && Mark::of(copy) != mark {
                *block = Block::Damaged;
            } else if version > mark.version {
                *block = Block::SetAside;
            }
        }
    }

    /// What the mark would be if the newest copy that passes its checksum were believed.
    pub fn mark_by_copies(&self) -> Option<Mark> {
        let is_sound =
            |copy: &&&[u8]| matches!(Block::parse(self.tags, self.page, copy), Block::Sound(..));
        self.copies.iter().filter(is_sound).map(|copy| Mark::of(copy)).max_by_key(|it| it.version)
    }

    /// Whether only a copy beyond the mark could be served.
    pub fn is_beyond_its_mark(&self) -> bool {
        self.current().is_none()
            && self.mark_by_copies().is_some_and(|it| it.version > self.floor())
    }

    /// No older version may be served.
    pub fn floor(&self) -> Version {
        self.mark.version
    }

    /// The newest copy that is sound, or is set aside and known for the marked write. It may be outdated.
    pub fn best(&self) -> Option<(Version, &'a Body)> {
        let marked = self.set_aside().find(|&(version, body)| self.is_marked(version, body));
        Block::best(&self.blocks).into_iter().chain(marked).max_by_key(|(version, _)| *version)
    }

    /// Each may be out of date, or even left by an earlier database.
    pub fn set_aside(&self) -> impl Iterator<Item = (Version, &'a Body)> {
        let copies = self.blocks.iter().zip(&self.copies);
        let copies = copies.filter(|(block, copy)| match block {
            Block::Damaged => is_stray(copy) && page::label_of(copy).0 == self.page,
            other => **other == Block::SetAside,
        });
        copies.map(|(_, copy)| (page::label_of(copy).1, page::body_of(copy)))
    }

    /// Whether this is what the page's last write held.
    fn is_marked(&self, version: Version, body: &Body) -> bool {
        self.mark.names((self.tags, self.page), version, body)
    }

    /// The best copy, unless a later write has ended.
    pub fn current(&self) -> Option<(Version, &'a Body)> {
        self.best().filter(|(version, _)| *version >= self.floor())
    }

    /// The only copy, if it is the very write that the mark names.
    pub fn marked_write(&self) -> Option<(Version, &'a Body)> {
        let is_marked = self.mark.names_a_write() && Mark::of(self.copies[0]) == self.mark;
        self.current().filter(|_| is_marked && self.is_unanimous())
    }

    /// Whether all its copies are current.
    pub fn is_last_write(&self) -> bool {
        self.is_unanimous() && self.current().is_some()
    }

    pub fn is_damaged(&self) -> bool {
        self.blocks.iter().any(Block::is_damaged)
    }

    /// Whether the copies are all alike, and none is damaged.
    pub fn is_unanimous(&self) -> bool {
        self.copies.len() == 1 && !self.is_damaged()
    }
}
