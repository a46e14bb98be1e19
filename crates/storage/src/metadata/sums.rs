//! The checksums of a plain file. They lie in a register of their own, which has the next id.
//!
//! Each block of that covers one *group* of the file's blocks. It has two sums for each: a write first
//! adds the new one, then writes the data, and then drops the old one. So a block matches at whichever
//! step its writer dies, and a copy that has lost a finished write does not.
//!
//! A sum of zero admits zeros, and new space needs no writing: a block of this register is blank, whatever the
//! disks hold, until the catalog says that it has labels. That precedes its first write. From then on zeros
//! there are damage like any other.

use std::ops::Range;
use std::sync::LazyLock;

use conclave_runtime::Bug;
use conclave_types::BLOCK_SIZE;

use super::map::{FileId, FileMap, Options, Sequence};
use crate::{Copies, Edition, Heard, PART_BYTES, PARTS};

const NAME_PREFIX: &str = "sums/";
pub(crate) const OPTIONS: Options = Options::register(u32::from_le_bytes(*b"sum2"));

const PART_ENTRIES: usize = PART_BYTES / size_of::<Entry>();
pub(crate) const GROUP_BLOCKS: u64 = (PARTS * PART_ENTRIES) as u64;
pub(crate) const GROUP_BYTES: u64 = GROUP_BLOCKS * BLOCK_SIZE as u64;

/// Room for the versions that are written between two records of the catalog.
const VERSIONS_PER_RECORD: u64 = 1 << 16;

pub(crate) fn name_for(file: FileId) -> String {
    format!("{NAME_PREFIX}{file}")
}

/// Whatever was written before `record` has a lower version, and whatever after it a higher one.
pub(crate) fn first_version(record: Sequence) -> u64 {
    record.0 * VERSIONS_PER_RECORD
}

pub(crate) fn size_for(file_size: u64) -> u64 {
    file_size.div_ceil(GROUP_BYTES) * BLOCK_SIZE as u64
}

pub(crate) fn is_hidden(file: &FileMap) -> bool {
    file.options == OPTIONS
}

/// The groups that some `bytes` of a plain file touch.
pub(crate) fn groups_of(bytes: &Range<u64>) -> Range<u64> {
    bytes.start / GROUP_BYTES..bytes.end.div_ceil(GROUP_BYTES)
}

/// Makes a disk group as releases before 0.5 left it, for the tests of the renewal of sums.
pub(crate) const OLD_SUMS: Bug = Bug("SumsAreCrcs");

/// The two contents that a block may have. They are the same unless it is being written.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Entry([u32; 2]);

impl Entry {
    /// For a block whose contents are no longer known.
    pub const LOST: Self = Self([u32::MAX; 2]);

    pub fn of(block: &[u8]) -> Self {
        Self([hash(block); 2])
    }

    /// As releases before 0.5 wrote it.
    pub fn old(block: &[u8]) -> Self {
        Self([crc(block); 2])
    }

    pub fn admits(self, block: &[u8]) -> bool {
        self.0.contains(&hash(block)) || self.0.contains(&crc(block))
    }

    /// Whether it admits this block only by a CRC, which others may share.
    pub fn is_old_for(self, block: &[u8]) -> bool {
        !self.is_of_zeros() && self.0[0] == self.0[1] && self.0[0] != hash(block)
    }

    pub fn is_of_zeros(self) -> bool {
        static OF_ZEROS: LazyLock<u32> = LazyLock::new(|| hash(&[0; BLOCK_SIZE]));
        self.0 == [0; 2] || self.0 == [*OF_ZEROS; 2]
    }

    /// For the time in which a block goes from `self` to `next`.
    pub fn or(self, next: Self) -> Self {
        Self([self.0[0], next.0[0]])
    }
}

fn hash(block: &[u8]) -> u32 {
    (xxhash_rust::xxh3::xxh3_64(block) as u32).clamp(1, u32::MAX - 1)
}

/// What releases before 0.5 wrote. It is one and the same for all blocks that end in their own CRC-32C.
fn crc(block: &[u8]) -> u32 {
    static OF_ZEROS: LazyLock<u32> = LazyLock::new(|| crc32c::crc32c(&[0; BLOCK_SIZE]));
    (crc32c::crc32c(block) ^ *OF_ZEROS).min(u32::MAX - 1)
}

/// One block of checksums, as the best of its copies has it.
#[derive(Clone, Debug)]
pub(crate) struct Group {
    pub number: u64,
    pub version: u64,
    pub entries: Vec<Entry>,
    /// Some are sound in too few failure groups. Those are [`Entry::LOST`].
    pub is_in_doubt: bool,
    /// Whether the online copies differ, or are all damaged.
    pub is_damaged: bool,
    /// Whether a copy could not be read, and may be better.
    pub has_copy_away: bool,
}

impl Group {
    pub fn parse(number: u64, heard: &Heard) -> Self {
        let mut entries = Vec::with_capacity(GROUP_BLOCKS as usize);
        for (part, is_certain) in heard.newest.parts.iter().zip(heard.is_part_certain) {
            let (pairs, _) = part.as_chunks().0.as_chunks::<2>();
            let stored = pairs.iter().map(|pair| Entry(pair.map(u32::from_le_bytes)));
            entries.extend(stored.map(|entry| if is_certain { entry } else { Entry::LOST }));
        }
        Self {
            number,
            version: heard.newest.version,
            entries,
            is_in_doubt: !heard.is_certain,
            is_damaged: heard.is_flawed,
            has_copy_away: heard.has_copy_away,
        }
    }

    /// The next version. It follows the record that began the writer's `turn`, and so is also newer than
    /// whatever a dead writer has left on a disk that is away.
    pub fn next_edition(&mut self, turn: Sequence) -> Edition {
        self.version = self.version.max(first_version(turn)) + 1;
        let mut edition = Edition { version: self.version, ..Edition::default() };
        let (places, _) = edition.parts.as_flattened_mut().as_chunks_mut();
        let sums = self.entries.iter().flat_map(|entry| entry.0);
        places.iter_mut().zip(sums).for_each(|(place, sum)| *place = sum.to_le_bytes());
        edition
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
    /// first copy that matches, unless an old sum cannot tell it from another.
    pub fn pick<'a>(&self, place: u64, copies: &'a Copies, index: usize) -> Option<&'a [u8]> {
        let entry = self.entry(place);
        let first = copies.of_block(index).find(|copy| entry.admits(copy))?;
        let is_rival =
            |it: &[u8]| it != first && crc(it) == crc(first) && entry.0.contains(&crc(it));
        let is_being_written = entry.0[0] != entry.0[1];
        (is_being_written || !copies.of_block(index).any(is_rival)).then_some(first)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn golden_sums() {
        let sums = [Entry::old, Entry::of].map(|entry| entry(&[7; BLOCK_SIZE]));
        assert_eq!(sums.map(|it| it.0[0]), [259_995_936, 1_958_118_813]);
        assert!(sums.iter().all(|it| it.admits(&[7; BLOCK_SIZE]) && !it.admits(&[8; BLOCK_SIZE])));
    }
}
