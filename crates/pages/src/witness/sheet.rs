//! One block of the witness, which is a register (see [`conclave_storage::Edition`]).
//!
//! Each of its parts has the marks of 41 pages: a version and the checksum of the page's block, little-endian.

use std::ops::Range;

use bytes::{Buf, BufMut};
use conclave_storage::{Edition, Heard, Options, PART_BYTES, PARTS};
use serde::{Deserialize, Serialize};

use crate::page::{self, Body, PageId, Tag, Tags, Version};

/// How the witness is stored.
pub const OPTIONS: Options = Options::register(u32::from_le_bytes(*b"wit2"));

const MARK_BYTES: usize = 12;
const PART_PAGES: usize = PART_BYTES / MARK_BYTES;
/// How many pages have their marks in one block of the witness.
pub const SHEET_PAGES: u64 = (PARTS * PART_PAGES) as u64;

/// Is set in the version of a mark that too few vote disks had sound. No copy of the page reaches that.
const DOUBT: u64 = 1 << 63;

/// A write of a page that has been made, or is about to be. The default is that of a blank page.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Mark {
    pub version: Version,
    checksum: u32,
}

impl Mark {
    /// Is never stored. Recording it ends the doubt about a page's mark, on an operator's word.
    pub const TRUST: Self = Self::at_least(Version(0));

    /// Says only that the page has reached `version`, and names no write.
    pub const fn at_least(version: Version) -> Self {
        Self { version, checksum: u32::MAX }
    }

    fn within(edition: &Edition, page: PageId) -> Self {
        let (part, bytes) = place_of(page);
        let mut mark = &edition.parts[part][bytes];
        Self { version: Version(mark.get_u64_le()), checksum: mark.get_u32_le() }
    }

    pub fn names_a_write(self) -> bool {
        self.version > Version(0) && self != Self::at_least(self.version)
    }

    /// Its page may have been written since, so it is not served until it is written again from a cache.
    pub fn is_in_doubt(self) -> bool {
        self.version.0 & DOUBT != 0
    }

    fn doubted(self) -> Self {
        Self { version: Version(self.version.0 | DOUBT), ..self }
    }

    /// What this mark becomes when `new` is recorded. Marks come in any order, and more than once.
    fn after(self, new: Self) -> Self {
        let old = Self { version: Version(self.version.0 & !DOUBT), ..self };
        let says_more = new.names_a_write() && old == Self::at_least(new.version);
        let latest = if new.version > old.version || says_more { new } else { old };
        let is_settled = new == Self::TRUST || new.names_a_write() && new == latest;
        if self.is_in_doubt() && !is_settled { latest.doubted() } else { latest }
    }

    /// Whether this is the mark of a write with these contents.
    pub fn names(self, (tags, page): (Tags, PageId), version: Version, body: &Body) -> bool {
        let mut block = Vec::new();
        page::append_block(&mut block, page, version, body);
        let mut has_mark = |tag: Tag| {
            page::seal(tag, &mut block);
            Self::of(&block) == self
        };
        version > Version(0) && (has_mark(tags.written) || has_mark(tags.also_read))
    }

    /// Of a page's block that is sound, or zeros.
    pub fn of(block: &[u8]) -> Self {
        let (_, version) = page::label_of(block);
        let checksum = u32::from_le_bytes(*block.first_chunk().expect("a whole block"));
        let checksum = checksum.min(u32::MAX - 1);
        if version == Version(0) { Self::default() } else { Self { version, checksum } }
    }
}

pub(super) struct Sheet {
    pub number: u64,
    /// Some of its marks are in doubt, and a vote disk that is away may have them.
    pub is_awaited: bool,
    /// Whether the copies that it was read from differ, or are damaged.
    pub is_flawed: bool,
    oldest: Option<Edition>,
    pub edition: Edition,
}

pub(super) fn number_of(page: PageId) -> u64 {
    page.0 / SHEET_PAGES
}

/// Which part of its sheet has a page's mark, and where.
fn place_of(page: PageId) -> (usize, Range<usize>) {
    let index = (page.0 % SHEET_PAGES) as usize;
    let start = index % PART_PAGES * MARK_BYTES;
    (index / PART_PAGES, start..start + MARK_BYTES)
}

/// The first edition of a sheet with these stored marks, for an upgrade.
pub fn sheet_of_marks(marks: &[[u8; MARK_BYTES]]) -> Edition {
    assert!(marks.len() as u64 <= SHEET_PAGES, "they are of one sheet");
    let mut edition = Edition { version: 1, ..Edition::default() };
    for ((part, bytes), mark) in (0..).map(PageId).map(place_of).zip(marks) {
        edition.parts[part][bytes].copy_from_slice(mark);
    }
    edition
}

impl Sheet {
    pub fn new(number: u64, heard: Heard) -> Self {
        let is_awaited = !heard.is_certain && heard.has_copy_away;
        let mut sheet = Self {
            number,
            is_awaited,
            is_flawed: heard.is_flawed,
            oldest: heard.oldest,
            edition: heard.newest,
        };
        let in_doubt = (0..PARTS).filter(|part| !heard.is_part_certain[*part]);
        for index in in_doubt.flat_map(|part| part * PART_PAGES..(part + 1) * PART_PAGES) {
            let page = PageId(index as u64);
            sheet.set(page, sheet.mark(page).doubted());
        }
        sheet
    }

    pub fn mark(&self, page: PageId) -> Mark {
        Mark::within(&self.edition, page)
    }

    /// Whether a copy is damaged, or lacks the mark of a `version` of `page` that was on disk before this was read.
    pub fn has_bad_copy(&self, page: PageId, version: Version) -> bool {
        let lacks_it = |oldest| {
            let old = Mark::within(oldest, page);
            old.version < version && old != self.mark(page)
        };
        self.is_flawed && self.oldest.as_ref().is_none_or(lacks_it)
    }

    fn set(&mut self, page: PageId, Mark { version, checksum }: Mark) {
        let (part, bytes) = place_of(page);
        let mut mark = &mut self.edition.parts[part][bytes];
        mark.put_u64_le(version.0);
        mark.put_u32_le(checksum);
    }

    pub fn enter(&mut self, page: PageId, mark: Mark) {
        self.set(page, self.mark(page).after(mark));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_stored_bytes_of_a_mark_stay_as_they_are() {
        let mut marks = [[0; MARK_BYTES]; 43];
        marks[42] = [2, 1, 0, 0, 0, 0, 0, 0, 6, 5, 4, 3];
        let edition = sheet_of_marks(&marks);
        assert_eq!(edition.parts[1][12..24], marks[42]);
        let sheet = Sheet { number: 1, is_awaited: false, is_flawed: false, oldest: None, edition };
        assert_eq!(
            sheet.mark(PageId(370)),
            Mark { version: Version(0x102), checksum: 0x0304_0506 }
        );
    }
}
