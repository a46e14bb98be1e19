//! One block of the witness.
//!
//! | bytes  | field                                             |
//! |--------|---------------------------------------------------|
//! | 0..4   | CRC-32C of the rest of the block                  |
//! | 4..8   | `wit1`, for format 1                              |
//! | 8..16  | the sheet's number                                |
//! | 16..24 | its edition, which rises with each write          |
//! | 24..   | for each page, a version and its block's checksum |
//!
//! Numbers are little-endian. A sheet is written before any of its pages exists, so zeros are damage.

use std::ops::Range;

use bytes::Bytes;
use conclave_storage::{BlockFormat, Copies, Error, File, Priority, is_set_aside};
use conclave_types::{BLOCK_SIZE, Epoch};
use serde::{Deserialize, Serialize};

use crate::page::{self, Body, PageId, Version};

const TAG: [u8; 4] = *b"wit1";
pub(super) const FORMAT: BlockFormat = BlockFormat::Versioned { tag: u32::from_le_bytes(TAG) };

const LABEL_BYTES: usize = 24;
const MARK_BYTES: usize = 12;
pub(super) const SHEET_PAGES: u64 = ((BLOCK_SIZE - LABEL_BYTES) / MARK_BYTES) as u64;

/// An edition begins with its epoch, and so is above whatever a disk that left before has.
const EDITIONS_PER_EPOCH: u64 = 1 << 32;

static ZEROS: [u8; BLOCK_SIZE] = [0; BLOCK_SIZE];

/// A write of a page that has been made, or is about to be. The default is that of a blank page.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Mark {
    pub version: Version,
    checksum: u32,
}

impl Mark {
    /// Says only that the page has reached `version`, as when its sheet had no sound copy.
    pub fn lost(version: Version) -> Self {
        Self { version, checksum: u32::MAX }
    }

    /// It stays so until the page is written or scrubbed.
    pub fn is_lost(self) -> bool {
        self == Self::lost(self.version)
    }

    pub fn supersedes(self, old: Self) -> bool {
        self.version > old.version || self.version == old.version && old.is_lost()
    }

    /// Whether this is the mark of a write with these contents.
    pub fn names(self, page: PageId, version: Version, body: &Body) -> bool {
        let mut block = Vec::new();
        page::append_block(&mut block, page, version, body);
        page::set_checksum(&mut block);
        version > Version(0) && Self::of(&block) == self
    }

    /// Of a page's block that is sound, or zeros.
    pub fn of(block: &[u8]) -> Self {
        let (_, version) = page::label_of(block);
        let checksum = u32::from_le_bytes(*block.first_chunk().expect("a whole block"));
        let checksum = checksum.min(u32::MAX - 1);
        if version == Version(0) { Self::default() } else { Self { version, checksum } }
    }
}

/// What the online copies of a sheet amount to.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Standing {
    Sound,
    /// None is sound, and another is away.
    Awaited,
    Lost,
}

pub(super) struct Sheet {
    pub number: u64,
    pub standing: Standing,
    /// Whether the copies that it was read from differ, or are damaged.
    pub is_flawed: bool,
    block: Vec<u8>,
}

pub(super) fn number_of(page: PageId) -> u64 {
    page.0 / SHEET_PAGES
}

pub(super) fn offset_of(number: u64) -> u64 {
    number * BLOCK_SIZE as u64
}

pub(super) async fn read(
    file: &File,
    numbers: Range<u64>,
    priority: Priority,
) -> Result<Vec<Sheet>, Error> {
    let length = offset_of(numbers.end - numbers.start) as usize;
    let copies = file.read_copies(offset_of(numbers.start), length, priority).await?;
    Ok(numbers.enumerate().map(|(index, number)| Sheet::best(number, &copies, index)).collect())
}

fn number_at(block: &[u8], at: usize) -> u64 {
    u64::from_le_bytes(*block[at..].first_chunk().expect("a whole block"))
}

fn is_sound(block: &[u8]) -> bool {
    block[..4] == crc32c::crc32c(&block[4..]).to_le_bytes()
}

impl Sheet {
    pub fn blank(number: u64) -> Self {
        Self { number, standing: Standing::Sound, is_flawed: false, block: ZEROS.to_vec() }
    }

    /// The latest sound edition.
    fn best(number: u64, copies: &Copies, index: usize) -> Self {
        let blocks = || copies.of_block(index);
        let latest = |is_wanted: fn(&[u8]) -> bool| {
            let ours = blocks().filter(|it| it[4..8] == TAG && number_at(it, 8) == number);
            ours.filter(|it| is_wanted(it)).max_by_key(|it| number_at(it, 16))
        };
        if let Some(best) = latest(is_sound) {
            let is_flawed = blocks().any(|it| it != best);
            return Self { number, standing: Standing::Sound, is_flawed, block: best.to_vec() };
        }
        let standing = if copies.complete { Standing::Lost } else { Standing::Awaited };
        Self::lost(number, standing, latest(is_set_aside).unwrap_or(&ZEROS))
    }

    /// Marks only rise, so those of an `earlier` edition still say something.
    fn lost(number: u64, standing: Standing, earlier: &[u8]) -> Self {
        let mut sheet = Self { number, standing, is_flawed: true, block: earlier.to_vec() };
        for page in (0..SHEET_PAGES).map(PageId) {
            sheet.set(page, Mark::lost(sheet.mark(page).version));
        }
        sheet
    }

    fn place_of(page: PageId) -> usize {
        LABEL_BYTES + (page.0 % SHEET_PAGES) as usize * MARK_BYTES
    }

    pub fn mark(&self, page: PageId) -> Mark {
        let at = Self::place_of(page);
        let checksum = self.block[at + 8..].first_chunk().expect("a whole mark");
        Mark {
            version: Version(number_at(&self.block, at)),
            checksum: u32::from_le_bytes(*checksum),
        }
    }

    fn set(&mut self, page: PageId, Mark { version, checksum }: Mark) {
        let mark = &mut self.block[Self::place_of(page)..][..MARK_BYTES];
        mark[..8].copy_from_slice(&version.0.to_le_bytes());
        mark[8..].copy_from_slice(&checksum.to_le_bytes());
    }

    /// Marks come in any order, and more than once, so only a later one counts.
    pub fn enter(&mut self, page: PageId, mark: Mark) {
        if mark.supersedes(self.mark(page)) {
            self.set(page, mark);
        }
    }

    pub fn encode_next(&mut self, epoch: Epoch) -> Bytes {
        let last = number_at(&self.block, 16);
        let edition = last.max(epoch.0 * EDITIONS_PER_EPOCH) + 1;
        self.block[4..8].copy_from_slice(&TAG);
        self.block[8..16].copy_from_slice(&self.number.to_le_bytes());
        self.block[16..24].copy_from_slice(&edition.to_le_bytes());
        page::set_checksum(&mut self.block);
        Bytes::copy_from_slice(&self.block)
    }
}
