//! What a page is, and how it lies on disk.
//!
//! | bytes  | field                                               |
//! |--------|-----------------------------------------------------|
//! | 0..4   | CRC-32C of the rest of the block                    |
//! | 4      | format, now 1; 0 once marked a page that was lost   |
//! | 5..8   | its database, or zeros if that has no name yet      |
//! | 8..16  | the page's id                                       |
//! | 16..24 | its version                                         |
//! | 24..   | its body                                            |
//!
//! Numbers are little-endian. A block of zeros is a page that was never written.

use conclave_types::{BLOCK_SIZE, number_type};
use serde::{Deserialize, Serialize};

number_type! {
    /// A page's place in the database, counting from 0.
    PageId(u64)
}

number_type! {
    /// Counts the changes that a page has ever had. A page that was never written is at 0.
    Version(u64)
}

/// The file of the disk group in which page `n` is block `n`.
pub const DATA_FILE: &str = "db/pages";

pub(crate) const FORMAT: u32 = 1;
const FORMAT_CONDEMNED: u32 = 0;

/// The format and the database. A used device holds pages of another, should it drop the write of one of ours.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Tag(pub u32);

impl Tag {
    pub const NAMELESS: Self = Self(FORMAT);

    pub fn naming(database: u32) -> Self {
        Self((database >> 8).max(1) << 8 | FORMAT)
    }

    pub fn of(block: &[u8]) -> Self {
        Self(u32::from_le_bytes(block[4..8].try_into().expect("four bytes")))
    }
}

/// Those that a database's pages may have. They differ only while it is being given a name (`instance::naming`).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Tags {
    pub written: Tag,
    pub also_read: Tag,
}

impl Tags {
    pub const fn only(tag: Tag) -> Self {
        Self { written: tag, also_read: tag }
    }

    pub fn contains(self, tag: Tag) -> bool {
        tag == self.written || tag == self.also_read
    }
}

/// Bytes of each block that hold its checksum, format, identity and version.
const HEADER_SIZE: usize = 24;

/// Bytes of each page that belong to the layer above.
pub const BODY_SIZE: usize = BLOCK_SIZE - HEADER_SIZE;

/// The contents of a page. Runs of zeros cost nothing to move between caches.
pub type Body = [u8; BODY_SIZE];

/// Makes a logged change to a page. It must depend on nothing but its arguments, because recovery
/// calls it again.
pub type Apply = fn(body: &mut Body, change: &[u8]);

/// Steps that have the processor load what applying a change will touch. Each may read what the one before has loaded.
pub type Prefetch = &'static [fn(body: &Body, change: &[u8])];

/// How strongly a page is locked. Exclusive includes shared.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Mode {
    Shared,
    Exclusive,
}

/// A page as it was at one instant, held under no lock.
#[derive(Clone, Debug)]
pub struct PageCopy {
    pub(crate) page: PageId,
    pub(crate) version: Version,
    pub(crate) body: Box<Body>,
}

impl PageCopy {
    pub fn new(page: PageId, version: Version, body: &Body) -> Self {
        Self { page, version, body: Box::new(*body) }
    }

    pub fn page(&self) -> PageId {
        self.page
    }

    pub fn version(&self) -> Version {
        self.version
    }

    pub fn body(&self) -> &Body {
        &self.body
    }
}

/// The body of a page that was never written.
pub(crate) static BLANK: Body = [0; BODY_SIZE];

/// What one copy of a page turned out to hold.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Block<'a> {
    Sound(Version, &'a Body),
    /// Never written, unless a mirror says otherwise: damage can leave zeros too.
    Zeros,
    Damaged,
    /// Sound, but perhaps out of date. It is never served, and shows that the page was written.
    SetAside,
}

impl<'a> Block<'a> {
    pub fn parse(tags: Tags, page: PageId, block: &'a [u8]) -> Self {
        let (header, body) = (&block[..HEADER_SIZE], body_of(block));
        let (found, version) = label_of(block);
        let is_ours = tags.contains(Tag::of(block)) && found == page;
        let is_sound = is_ours && header[..4] == crc32c::crc32c(&block[4..]).to_le_bytes();
        if is_sound {
            Self::Sound(version, body)
        } else if header == [0; HEADER_SIZE] && *body == BLANK {
            Self::Zeros
        } else if is_ours && conclave_storage::is_set_aside(block) {
            Self::SetAside
        } else {
            Self::Damaged
        }
    }

    pub fn is_damaged(&self) -> bool {
        matches!(self, Self::Damaged | Self::SetAside)
    }

    /// The newest sound one of a page's copies. Without one, zeros mean that it was never written,
    /// even beside a damaged copy: that takes one bad disk, and any other reading takes two.
    /// The witness may know better.
    pub fn best(copies: &[Self]) -> Option<(Version, &'a Body)> {
        let sound = copies.iter().filter_map(|copy| match *copy {
            Self::Sound(version, body) => Some((version, body)),
            Self::Zeros | Self::Damaged | Self::SetAside => None,
        });
        let is_blank = copies.contains(&Self::Zeros) && !copies.contains(&Self::SetAside);
        sound.max_by_key(|(version, _)| *version).or(is_blank.then_some((Version(0), &BLANK)))
    }
}

/// Appends a block that [`seal`] has yet to finish, which it can do outside the latch.
pub(crate) fn append_block(blocks: &mut Vec<u8>, page: PageId, version: Version, body: &Body) {
    blocks.extend([0; 4]);
    blocks.extend(FORMAT.to_le_bytes());
    blocks.extend(page.0.to_le_bytes());
    blocks.extend(version.0.to_le_bytes());
    blocks.extend(body);
}

/// The format of a block that is sound, but not in this program's. It must not pass for damage,
/// which is overwritten.
pub(crate) fn unknown_format(page: PageId, block: &[u8]) -> Option<u32> {
    let format = u32::from(block[4]);
    let is_foreign = ![FORMAT, FORMAT_CONDEMNED].contains(&format) && label_of(block).0 == page;
    (is_foreign && block[..4] == crc32c::crc32c(&block[4..]).to_le_bytes()).then_some(format)
}

/// What a block says that it is.
pub(crate) fn label_of(block: &[u8]) -> (PageId, Version) {
    let number = |at: usize| u64::from_le_bytes(block[at..][..8].try_into().expect("eight bytes"));
    (PageId(number(8)), Version(number(16)))
}

pub(crate) fn body_of(block: &[u8]) -> &Body {
    block[HEADER_SIZE..].try_into().expect("a whole block")
}

pub(crate) fn seal(tag: Tag, block: &mut [u8]) {
    block[4..8].copy_from_slice(&tag.0.to_le_bytes());
    let checksum = crc32c::crc32c(&block[4..]);
    block[..4].copy_from_slice(&checksum.to_le_bytes());
}

#[cfg(test)]
mod tests {
    use super::*;

    const NAMELESS: Tags = Tags::only(Tag::NAMELESS);

    fn block(page: u64, version: u64) -> Vec<u8> {
        let mut block = Vec::new();
        append_block(&mut block, PageId(page), Version(version), &[7; BODY_SIZE]);
        seal(Tag::NAMELESS, &mut block);
        block
    }

    #[test]
    fn golden_bytes_of_a_tag() {
        let mut block = block(5, 9);
        seal(Tag::naming(0x0403_02ff), &mut block);
        assert_eq!(block[4..8], [1, 2, 3, 4]);
        assert_eq!(Block::parse(NAMELESS, PageId(5), &block), Block::Damaged);
    }

    #[test]
    fn golden_bytes_of_a_page() {
        let block = block(0x105, 0x209);
        let label = [[1, 0, 0, 0], [5, 1, 0, 0], [0; 4], [9, 2, 0, 0], [0; 4]];
        assert_eq!(block[4..], [label.as_flattened(), &[7; BODY_SIZE]].concat());
        assert_eq!(block[..4], crc32c::crc32c(&block[4..]).to_le_bytes());
    }

    #[test]
    fn any_changed_byte_is_noticed() {
        let sound = block(5, 9);
        assert_eq!(
            Block::parse(NAMELESS, PageId(5), &sound),
            Block::Sound(Version(9), &[7; BODY_SIZE])
        );
        for offset in 0..BLOCK_SIZE {
            let mut damaged = sound.clone();
            damaged[offset] ^= 1;
            assert_eq!(Block::parse(NAMELESS, PageId(5), &damaged), Block::Damaged);
        }
    }

    #[test]
    fn misplaced_and_condemned_blocks_are_damaged() {
        assert_eq!(Block::parse(NAMELESS, PageId(6), &block(5, 9)), Block::Damaged);
        let mut condemned = block(0, 0);
        condemned[4..8].copy_from_slice(&FORMAT_CONDEMNED.to_le_bytes());
        assert_eq!(Block::parse(NAMELESS, PageId(0), &condemned), Block::Damaged);
    }

    #[test]
    fn the_newest_sound_copy_is_best() {
        let sound = |version| Block::Sound(Version(version), &BLANK);
        let best = |copies: &[Block]| Block::best(copies).map(|(version, _)| version.0);
        assert_eq!(best(&[sound(3), sound(4), Block::Damaged]), Some(4));
        assert_eq!(best(&[Block::Zeros, sound(3)]), Some(3));
        assert_eq!(best(&[Block::Zeros, Block::Zeros]), Some(0));
        assert_eq!(best(&[Block::Zeros, Block::Damaged]), Some(0));
        assert_eq!(best(&[Block::Damaged, Block::Damaged]), None);
    }

    #[test]
    fn fuzz_pages() {
        let (sound, zeros) = (block(5, 9), [0; BLOCK_SIZE]);
        conclave_simulator::fuzz("pages", &[&sound, &zeros], |input| {
            let mut block = input.to_vec();
            block.resize(BLOCK_SIZE, 0);
            match Block::parse(NAMELESS, PageId(5), &block) {
                Block::Sound(..) => assert_eq!(block, sound),
                Block::Zeros => assert_eq!(block, zeros),
                Block::Damaged | Block::SetAside => return None,
            }
            Some(block)
        });
    }
}
