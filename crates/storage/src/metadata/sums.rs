//! The checksums of a plain file. They lie in a database file of their own, which has the next id.
//!
//! Each block of that covers one *group* of the file's blocks. After its label it has two sums for
//! each: a write first adds the new one, then writes the data, and then drops the old one. So a block
//! matches at whichever step its writer dies, and a copy that has lost a finished write does not.
//! The sum of zeros is zero, so new space needs no writing.
//!
//! They have as many copies as a log. So a disk that loses a write and its sum, while its mirror is
//! away, is still found out.

use std::ops::Range;

use bytes::Bytes;
use conclave_types::BLOCK_SIZE;

use super::map::{FileId, FileMap, Kind, Options, Sequence};
use crate::blocks::{LABEL_BYTES, Quality, UNREADABLE, invert_checksum, is_set_aside};
use crate::{BlockFormat, Copies};

const NAME_PREFIX: &str = "sums/";
const TAG: u32 = u32::from_le_bytes(*b"sum1");
pub(crate) const FORMAT: BlockFormat = BlockFormat::Versioned { tag: TAG };

pub(crate) const GROUP_BLOCKS: u64 = ((BLOCK_SIZE - LABEL_BYTES) / size_of::<Entry>()) as u64;
pub(crate) const GROUP_BYTES: u64 = GROUP_BLOCKS * BLOCK_SIZE as u64;

/// Room for the versions that are written between two records of the catalog.
const VERSIONS_PER_RECORD: u64 = 1 << 16;

pub(crate) fn name_for(file: FileId) -> String {
    format!("{NAME_PREFIX}{file}")
}

pub(crate) fn options_with(copies: u8) -> Options {
    Options { copies, vouches: true, ..Options::database_of(FORMAT) }
}

pub(crate) fn size_for(file_size: u64) -> u64 {
    file_size.div_ceil(GROUP_BYTES) * BLOCK_SIZE as u64
}

pub(crate) fn is_hidden(file: &FileMap) -> bool {
    file.options.kind == Kind::Database && file.options.format == FORMAT
}

/// The groups that some `bytes` of a plain file touch.
pub(crate) fn groups_of(bytes: &Range<u64>) -> Range<u64> {
    bytes.start / GROUP_BYTES..bytes.end.div_ceil(GROUP_BYTES)
}

/// The two contents that a block may have. They are the same unless it is being written.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Entry([u32; 2]);

impl Entry {
    /// For a block whose contents are no longer known.
    pub const LOST: Self = Self([u32::MAX; 2]);

    pub fn of(block: &[u8]) -> Self {
        static OF_ZEROS: std::sync::LazyLock<u32> =
            std::sync::LazyLock::new(|| crc32c::crc32c(&[0; BLOCK_SIZE]));
        let sum = crc32c::crc32c(block) ^ *OF_ZEROS;
        Self([sum.min(u32::MAX - 1); 2])
    }

    pub fn admits(self, block: &[u8]) -> bool {
        self.0.contains(&Self::of(block).0[0])
    }

    /// For the time in which a block goes from `self` to `next`.
    pub fn or(self, next: Self) -> Self {
        Self([self.0[0], next.0[0]])
    }
}

/// One block of checksums, as the best of its copies has it.
#[derive(Clone, Debug)]
pub(crate) struct Group {
    pub number: u64,
    version: u64,
    pub entries: Vec<Entry>,
    /// No copy is sound, and not all are known to be zeros.
    pub is_in_doubt: bool,
    /// Whether the online copies differ, or are all damaged.
    pub is_damaged: bool,
    /// Whether a copy could not be read, and may be better.
    pub has_copy_away: bool,
}

impl Group {
    /// From the block at `index` of `copies`.
    pub fn parse(number: u64, copies: &Copies, index: usize) -> Self {
        let judged = || copies.of_block(index).map(|block| (FORMAT.quality(number, block), block));
        let (quality, best) = judged().max_by_key(|(quality, _)| *quality).expect("there is one");
        let is_damaged = judged().any(|(it, block)| block != best || it == Quality::Junk);
        let (version, entries) = match quality {
            Quality::Sound(_, version) => {
                let (sums, _) = best[LABEL_BYTES..].as_chunks();
                let (pairs, _) = sums.as_chunks::<2>();
                (version, pairs.iter().map(|pair| Entry(pair.map(u32::from_le_bytes))).collect())
            }
            _ => {
                let may_be_unwritten = judged().any(|(it, _)| it == Quality::Zeros);
                let entry = if may_be_unwritten { Entry::default() } else { Entry::LOST };
                (0, vec![entry; GROUP_BLOCKS as usize])
            }
        };
        let is_unwritten = quality == Quality::Zeros && !is_damaged && copies.complete;
        let is_in_doubt = !quality.is_sound() && !is_unwritten;
        Self { number, version, entries, is_in_doubt, is_damaged, has_copy_away: !copies.complete }
    }

    /// The same group by a `block` of a returning disk. Unless that is newer, it admits nothing.
    pub fn if_newer(&self, block: Option<Bytes>) -> Self {
        let restore = |it: Bytes| if is_set_aside(&it) { invert_checksum(&it).into() } else { it };
        let parse = |block| {
            let copies = Copies {
                current: vec![block],
                complete: false,
                is_shadowed: false,
                labels: Vec::new(),
            };
            Self::parse(self.number, &copies, 0)
        };
        let newer = block.map(restore).map(parse).filter(|own| own.version > self.version);
        newer.unwrap_or(Self { entries: vec![Entry::LOST; GROUP_BLOCKS as usize], ..*self })
    }

    /// The bytes of the plain file that it covers.
    pub fn bytes(&self) -> Range<u64> {
        self.number * GROUP_BYTES..(self.number + 1) * GROUP_BYTES
    }

    /// The next version. It follows the record that began the writer's `turn`, and so is also newer than
    /// whatever a truncation, or another file, has left in its place on a disk that is away.
    pub fn encode_next(&mut self, turn: Sequence) -> Vec<u8> {
        self.version = (self.version + 1).max(turn.0 * VERSIONS_PER_RECORD);
        let label = [self.number, self.version].into_iter().flat_map(u64::to_le_bytes);
        let sums = self.entries.iter().flat_map(|entry| entry.0).flat_map(u32::to_le_bytes);
        let rest = Vec::from_iter(TAG.to_le_bytes().into_iter().chain(label).chain(sums));
        [&crc32c::crc32c(&rest).to_le_bytes()[..], &rest].concat()
    }
}

/// The checksums of some neighbouring groups.
pub(crate) struct Sums(pub Vec<Group>);

impl Sums {
    fn locate(&self, place: u64) -> (usize, usize) {
        ((place / GROUP_BLOCKS - self.0[0].number) as usize, (place % GROUP_BLOCKS) as usize)
    }

    /// For the file's block number `place`. Beyond the file's end there are only zeros.
    pub fn entry(&self, place: u64) -> Entry {
        let Some(first) = self.0.first() else { return Entry::default() };
        let group = self.0.get((place / GROUP_BLOCKS - first.number) as usize);
        group.map_or_else(Entry::default, |group| group.entries[(place % GROUP_BLOCKS) as usize])
    }

    pub fn set(&mut self, place: u64, entry: Entry) {
        let (group, index) = self.locate(place);
        self.0[group].entries[index] = entry;
    }

    /// The right contents of the file's block `place`, which is at `index` of `copies`: those of the
    /// first copy that matches. If the checksums are lost, all copies must be there and agree.
    pub fn pick<'a>(&self, place: u64, copies: &'a Copies, index: usize) -> Option<&'a [u8]> {
        let (entry, (group, _)) = (self.entry(place), self.locate(place));
        if !self.0[group].is_in_doubt {
            return copies.of_block(index).find(|copy| entry.admits(copy));
        }
        let agreed = copies.of_block(index).next().filter(|first| {
            *first != UNREADABLE && copies.of_block(index).all(|other| other == *first)
        });
        agreed.filter(|block| copies.complete || entry.admits(block))
    }
}
