//! How the owner of a file tells storage which blocks are sound.
//!
//! It is data, not code, and is kept in the catalog: whichever member becomes the control node can
//! judge any file, even before the layers above have opened.
//!
//! Blocks that are written again and again begin with a common *label*, in little-endian numbers:
//!
//! | bytes | field                                                        |
//! |-------|--------------------------------------------------------------|
//! | 0..4  | CRC-32C of the rest of the block                             |
//! | 4..8  | the owner's tag                                              |
//! | 8..24 | the block's place in its file, and its version               |

use conclave_types::BLOCK_SIZE;
use serde::{Deserialize, Serialize};

const CHECKSUM_BYTES: usize = size_of::<u32>();
pub(crate) const LABEL_BYTES: usize = 24;

/// Stands in for a block that a disk cannot read. It is sound in no format.
pub(crate) static UNREADABLE: [u8; BLOCK_SIZE] = [0xdb; BLOCK_SIZE];

/// What a new copy of a labelled block or a register holds where no copy can be read.
/// Zeros would testify that the place was never written. It is sound in no format.
pub static MISSED: [u8; BLOCK_SIZE] = [0xd7; BLOCK_SIZE];

/// So many blocks at the start of a ring say that its owner has yet to write them, on a disk that is about to get a vote.
pub const RING_HEAD_BLOCKS: u64 = 5;
/// They hold this over and over. Zeros could as well be damage.
pub(crate) const UNTOUCHED: &[u8; 16] = b"untouched seat. ";

/// Whether these blocks of a ring's head are as they were before their disk got its vote.
pub fn is_untouched(blocks: &[u8]) -> bool {
    blocks.chunks(UNTOUCHED.len()).all(|it| it == UNTOUCHED)
}

/// By this a stray block's checksum is wrong.
const STRAY: u32 = 0x5a5a_5a5a;

/// What the blocks of a file look like.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum BlockFormat {
    /// Storage cannot judge them, so the online copies are believed.
    Opaque,
    /// Labelled with `tag`, the block's place in the file, and its version.
    Versioned { tag: u32 },
    /// A place only ever has one content, which ends in [`write_once_checksum`].
    WriteOnce { seed: u32 },
    /// Its owner reads and writes each vote disk by itself. Storage never copies a block of it: that could turn
    /// one disk's word that a place is unwritten into two.
    Ring,
    /// Storage labels each sector, and believes the newest of those that two failure groups have sound.
    /// See [`crate::File::read_editions`].
    Register { tag: u32 },
    /// Like `Versioned`, while its owner changes the tag. It writes `tag`, and `other` is as sound. From level 6 on.
    Retagged { tag: u32, other: u32 },
}

/// How good a copy of a block is. A greater one is never overwritten with a lesser.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Quality {
    Junk,
    Zeros,
    /// See [`is_set_aside`].
    SetAside,
    /// With the numbers of its label, if it has one.
    Sound(u64, u64),
}

impl Quality {
    pub fn is_sound(self) -> bool {
        matches!(self, Self::Sound(..))
    }

    pub fn of_unsound(block: &[u8]) -> Self {
        if block.iter().all(|byte| *byte == 0) { Self::Zeros } else { Self::Junk }
    }
}

impl BlockFormat {
    pub(crate) fn is_labelled(self) -> bool {
        matches!(self, Self::Versioned { .. } | Self::Retagged { .. })
    }

    pub(crate) fn is_write_once(self) -> bool {
        matches!(self, Self::WriteOnce { .. })
    }

    /// Judges a copy of the file's block number `place`.
    pub(crate) fn quality(self, place: u64, block: &[u8]) -> Quality {
        let has_label = |tag: u32| block[4..8] == tag.to_le_bytes() && number_at(block, 8) == place;
        let is_ours = match self {
            Self::Opaque if block == UNREADABLE => return Quality::Junk,
            Self::Opaque => return Quality::Sound(0, 0),
            Self::Ring | Self::Register { .. } => {
                unreachable!("no single copy of them is believed")
            }
            Self::WriteOnce { seed } => {
                let (payload, sum) = block.split_at(BLOCK_SIZE - CHECKSUM_BYTES);
                if sum == write_once_checksum(seed, place, payload) {
                    return Quality::Sound(0, 0);
                }
                false
            }
            Self::Versioned { tag } => has_label(tag),
            Self::Retagged { tag, other } => has_label(tag) || has_label(other),
        };
        match is_ours.then(|| checksum_error(block)) {
            Some(0) => Quality::Sound(number_at(block, 8), number_at(block, 16)),
            Some(u32::MAX) => Quality::SetAside,
            _ => Quality::of_unsound(block),
        }
    }
}

/// Never zero, so that a block of zeros never passes.
pub fn write_once_checksum(seed: u32, place: u64, payload: &[u8]) -> [u8; CHECKSUM_BYTES] {
    let start = crc32c::crc32c_append(seed, &place.to_le_bytes());
    crc32c::crc32c_append(start, payload).max(1).to_le_bytes()
}

/// Whether a resync has *set aside* this labelled block, by inverting its checksum.
///
/// It does so where a returning disk has the last sound copy, and nothing shows whether that is
/// current. To serve it might be a stale answer, and to overwrite it might lose data.
pub fn is_set_aside(block: &[u8]) -> bool {
    checksum_error(block) == u32::MAX
}

/// Sets a labelled block aside, or gives back the one that was.
pub fn invert_checksum(block: &[u8]) -> Vec<u8> {
    let mut block = block.to_vec();
    block[..CHECKSUM_BYTES].iter_mut().for_each(|byte| *byte = !*byte);
    block
}

/// Whether a resync has kept this labelled block as a *stray*, by spoiling its checksum.
///
/// It does so where no other copy is sound, and the block may as well be left from an earlier file. So unlike
/// one that is set aside it shows nothing, and passes for damage unless its owner knows it by other means.
pub fn is_stray(block: &[u8]) -> bool {
    checksum_error(block) == STRAY
}

/// Of a block that is sound, set aside or stray.
pub(crate) fn to_stray(block: &[u8]) -> Vec<u8> {
    let rest = &block[CHECKSUM_BYTES..];
    [&(crc32c::crc32c(rest) ^ STRAY).to_le_bytes(), rest].concat()
}

/// Whether `rotten`, which fails its checksum, was once the same write as the labelled block `sound`.
/// Each write has a label of its own, and rot that spares two parts of three has forged neither.
pub(crate) fn is_same_write(rotten: &[u8], sound: &[u8]) -> bool {
    let parts = [0..CHECKSUM_BYTES, CHECKSUM_BYTES..LABEL_BYTES, LABEL_BYTES..BLOCK_SIZE];
    let equal = parts.into_iter().filter(|part| rotten[part.clone()] == sound[part.clone()]);
    !is_set_aside(rotten) && equal.count() == 2
}

fn checksum_error(block: &[u8]) -> u32 {
    let (stored, rest) = block.split_first_chunk().expect("a whole block");
    u32::from_le_bytes(*stored) ^ crc32c::crc32c(rest)
}

fn number_at(block: &[u8], at: usize) -> u64 {
    u64::from_le_bytes(*block[at..].first_chunk().expect("a whole block"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn neither_zeros_nor_the_stand_in_for_a_bad_sector_pass_for_sound() {
        for block in [&[0; BLOCK_SIZE], &UNREADABLE, &MISSED] {
            assert!(![0, u32::MAX, STRAY].contains(&checksum_error(block)));
        }
    }
}
