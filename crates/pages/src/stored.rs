//! What the disks hold of some pages, and how far the witness lets that be believed.

use conclave_storage::{Copies, MISSED, is_stray};
use conclave_types::BLOCK_SIZE;
use smallvec::SmallVec;

use crate::page::{self, Block, Body, PageId, Version};
use crate::witness::{Mark, Testimony};

static ZEROS: [u8; BLOCK_SIZE] = [0; BLOCK_SIZE];

/// Neighbouring pages. Their copies and their marks are read side by side, so a write that is under way
/// can make a page look outdated, but never current.
pub(crate) struct Stored {
    pub first: PageId,
    pub copies: Copies,
    pub testimony: Testimony,
}

impl Stored {
    pub fn page(&self, page: PageId) -> StoredPage<'_> {
        StoredPage::among((self.first, &self.copies), page, self.testimony.mark(page))
    }
}

pub(crate) struct StoredPage<'a> {
    page: PageId,
    /// Just one, if all that are online are equal.
    pub copies: SmallVec<[&'a [u8]; 3]>,
    /// What each of those holds.
    pub blocks: SmallVec<[Block<'a>; 3]>,
    /// Whether no copy is away.
    pub is_complete: bool,
    pub mark: Mark,
}

impl<'a> StoredPage<'a> {
    /// Of `copies` that begin with page `first`.
    pub fn among((first, copies): (PageId, &'a Copies), page: PageId, mark: Mark) -> Self {
        // Whether a disk has missed a write, the mark tells.
        let plain = |copy| if copy == MISSED { &ZEROS[..] } else { copy };
        let (index, is_complete) = ((page.0 - first.0) as usize, copies.complete);
        let mut copies: SmallVec<[_; 3]> = copies.of_block(index).map(plain).collect();
        // Equal copies need only one checksum.
        copies.dedup();
        let blocks = copies.iter().map(|copy| Block::parse(page, copy)).collect();
        Self { page, copies, blocks, is_complete, mark }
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
        self.mark.names(self.page, version, body)
    }

    /// The best copy, unless a later write has ended.
    pub fn current(&self) -> Option<(Version, &'a Body)> {
        self.best().filter(|(version, _)| *version >= self.floor())
    }

    pub fn is_damaged(&self) -> bool {
        self.blocks.iter().any(Block::is_damaged)
    }

    /// Whether the copies are all alike, and none is damaged.
    pub fn is_unanimous(&self) -> bool {
        self.copies.len() == 1 && !self.is_damaged()
    }
}
