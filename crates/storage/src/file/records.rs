//! Files that are a row of *records*, each of whole blocks, and what can be known of one.
//!
//! In a [write-once](BlockFormat::WriteOnce) file each block stands by itself:
//!
//! | bytes | field                                         |
//! |-------|-----------------------------------------------|
//! | 0..4  | how many blocks of its record follow          |
//! | 4..8  | how many precede                              |
//! | 8..   | a part of the record, padded with zeros       |
//! | last 4| see [`write_once_checksum`]                   |
//!
//! An opaque file has only the records, padded with zeros, and their owner's test is all that judges them.

use std::ops::Range;

use bytes::Bytes;
use conclave_disk::Priority;
use conclave_types::BLOCK_SIZE;
use futures::{StreamExt, stream};

use super::{BLOCK, Copies, File};
use crate::register::SECTOR_BYTES;
use crate::{BlockFormat, DiskGroup, Error, Options, write_once_checksum};

const HEADER_BYTES: usize = 8;
const CHECKSUM_BYTES: usize = 4;
const PART_BYTES: usize = BLOCK_SIZE - HEADER_BYTES - CHECKSUM_BYTES;

/// The least that is read at a time, and the most that is written in one piece.
const PIECE_BYTES: usize = 256 << 10;
/// Redo may have to wait behind these. But the writer waits for them too, so they hold a usual record.
const PIECES_AT_ONCE: usize = 4;

/// If the copies of an opaque record differ in no more blocks, every mixture of them is tried.
const MIXED_BLOCKS_MAX: usize = 6;

/// What the copies say of some blocks. Nothing may be deleted, overwritten or passed over on [`Self::Unknown`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[must_use]
pub enum Verdict<T> {
    Sound(T),
    /// Every copy has zeros, at least from some block on.
    Unwritten,
    /// No copy is sound.
    Lost,
    /// A copy is away, and no other is sound. Zeros prove nothing, since a disk may drop a write.
    Unknown,
}

/// What a look at every copy has found.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Flaws {
    /// In blocks.
    pub checked: u64,
    /// Blocks that are bad on some copies. They have been repaired, if that was asked for.
    pub damaged: u64,
    /// Whether anything that counts is sound on no copy that is online.
    pub has_gap: bool,
}

fn is_blank(bytes: &[u8]) -> bool {
    bytes.iter().all(|&byte| byte == 0)
}

impl Copies {
    /// By the owner's `test`.
    pub fn judge<T>(&self, test: impl FnMut(&Bytes) -> Option<T>) -> Verdict<T> {
        self.current.iter().find_map(test).map_or_else(|| self.as_unsound(), Verdict::Sound)
    }

    fn as_unsound<T>(&self) -> Verdict<T> {
        match self.complete {
            false => Verdict::Unknown,
            true if self.current.iter().all(|copy| is_blank(copy)) => Verdict::Unwritten,
            true => Verdict::Lost,
        }
    }

    fn of_blocks(&self, blocks: Range<usize>) -> Self {
        let slice = |copy: &Bytes| copy.slice(blocks.start * BLOCK_SIZE..blocks.end * BLOCK_SIZE);
        Self { current: self.current.iter().map(slice).collect(), ..*self }
    }

    fn block_count(&self) -> usize {
        self.current[0].len() / BLOCK_SIZE
    }

    /// A sound copy of the write-once block at `index`, which has this `place` in its file.
    fn sound_block(&self, seed: u32, (index, place): (usize, u64)) -> Option<&[u8]> {
        self.of_block(index).find(|block| {
            let (payload, checksum) = block.split_at(BLOCK_SIZE - CHECKSUM_BYTES);
            checksum == write_once_checksum(seed, place, payload)
        })
    }

    /// Each copy, and then the ways to take some blocks from the first and the others from the last.
    fn mixtures(&self) -> impl Iterator<Item = Bytes> {
        let ends = |index| (self.of_block(index).next(), self.of_block(index).next_back());
        let differing =
            Vec::from_iter((0..self.block_count()).filter(|&it| ends(it).0 != ends(it).1));
        let count = if differing.len() <= MIXED_BLOCKS_MAX { 1 << differing.len() } else { 0 };
        self.current.iter().cloned().chain((2..count).map(move |choice: usize| {
            let mut mixture = self.current[0].to_vec();
            for (_, &index) in
                differing.iter().enumerate().filter(|it| (choice - 1) >> it.0 & 1 == 1)
            {
                let block = ends(index).1.expect("there is a copy");
                mixture[index * BLOCK_SIZE..][..BLOCK_SIZE].copy_from_slice(block);
            }
            mixture.into()
        }))
    }
}

impl DiskGroup {
    /// For a new mirrored file of records. Those of releases before 0.5 are opaque.
    pub fn options_for_records(&self) -> Options {
        Options::database_of(BlockFormat::WriteOnce { seed: self.runtime().random() as u32 })
    }
}

/// The most that a record of this `length` takes of a file.
pub fn room_for_record(length: usize) -> u64 {
    length.div_ceil(PART_BYTES) as u64 * BLOCK
}

fn seal(seed: u32, first: u64, record: &[u8]) -> Vec<u8> {
    let count = record.len().div_ceil(PART_BYTES);
    let mut blocks = vec![0; count * BLOCK_SIZE];
    for (before, (part, block)) in
        record.chunks(PART_BYTES).zip(blocks.chunks_mut(BLOCK_SIZE)).enumerate()
    {
        let (payload, checksum) = block.split_at_mut(BLOCK_SIZE - CHECKSUM_BYTES);
        let counts = [count - 1 - before, before].map(|it| (it as u32).to_le_bytes());
        payload[..HEADER_BYTES].copy_from_slice(counts.as_flattened());
        payload[HEADER_BYTES..][..part.len()].copy_from_slice(part);
        checksum.copy_from_slice(&write_once_checksum(seed, first + before as u64, payload));
    }
    blocks
}

/// How many blocks of its record follow a sound block, and how many precede it.
fn counts_of(block: &[u8]) -> [usize; 2] {
    [0, 4].map(|at| u32::from_le_bytes(*block[at..].first_chunk().expect("a block")) as usize)
}

impl File {
    /// `None` if it is no write-once file.
    fn seed(&self) -> Result<Option<u32>, Error> {
        Ok(match self.cached.map().ok_or_else(|| self.not_found())?.options.format {
            BlockFormat::WriteOnce { seed } => Some(seed),
            _ => None,
        })
    }

    /// Returns where the next record begins. It is read back with zeros at its end.
    pub async fn write_record(&self, offset: u64, record: &[u8]) -> Result<u64, Error> {
        let mut blocks =
            self.seed()?.map_or_else(|| record.to_vec(), |it| seal(it, offset / BLOCK, record));
        blocks.resize(blocks.len().next_multiple_of(BLOCK_SIZE), 0);
        let blocks = Bytes::from(blocks);
        let write = |start: usize| {
            let piece = blocks.slice(start..blocks.len().min(start + PIECE_BYTES));
            self.write(offset + start as u64, piece, Priority::Read)
        };
        // None may be left under way, to land on a later record.
        let writes = stream::iter((0..blocks.len()).step_by(PIECE_BYTES)).map(write);
        let outcomes: Vec<_> = writes.buffer_unordered(PIECES_AT_ONCE).collect().await;
        outcomes.into_iter().collect::<Result<(), _>>().map(|()| offset + blocks.len() as u64)
    }

    /// Reads from `offset` on. `length_of` gives the length that the first block of an opaque record claims.
    pub fn records(&self, offset: u64, length_of: fn(&[u8]) -> usize) -> Records {
        let (window, last) = (None, None);
        Records { file: self.clone(), length_of, priority: Priority::Read, offset, window, last }
    }

    /// Looks at every copy of some `blocks` of a write-once file, which must not be being written.
    pub async fn check_copies(&self, blocks: Range<u64>, repair: bool) -> Result<Flaws, Error> {
        let (seed, mut flaws) = (self.seed()?.expect("it is written once"), Flaws::default());
        let step = PIECE_BYTES / BLOCK_SIZE;
        for first in blocks.clone().step_by(step) {
            let count = step.min((blocks.end - first) as usize);
            let copies =
                self.read_copies(first * BLOCK, count * BLOCK_SIZE, Priority::Background).await?;
            for (index, place) in (0..count).zip(first..) {
                match copies.sound_block(seed, (index, place)) {
                    Some(right) => {
                        self.repair((&copies, index), (place, right), repair, &mut flaws).await?
                    }
                    None => flaws.has_gap = true,
                }
            }
        }
        Ok(flaws)
    }

    async fn repair(
        &self,
        (copies, index): (&Copies, usize),
        (place, right): (u64, &[u8]),
        repair: bool,
        flaws: &mut Flaws,
    ) -> Result<(), Error> {
        let is_damaged = copies.of_block(index).any(|copy| copy != right);
        flaws.checked += 1;
        flaws.damaged += u64::from(is_damaged);
        if is_damaged && repair {
            self.write(place * BLOCK, Bytes::copy_from_slice(right), Priority::Background).await?;
        }
        Ok(())
    }
}

/// Reads a file's records, each block from whichever copy has it sound.
pub struct Records {
    file: File,
    length_of: fn(&[u8]) -> usize,
    pub priority: Priority,
    /// Where the next begins.
    pub offset: u64,
    /// What has been read ahead, and its offset.
    window: Option<(u64, Copies)>,
    last: Option<Last>,
}

/// The record that was last looked at.
struct Last {
    copies: Copies,
    /// Its blocks as they should be, if it is sound and opaque.
    right: Option<Bytes>,
}

impl Records {
    /// Only what passes the owner's `test` is sound, and only then does it move on.
    pub async fn next<T>(
        &mut self,
        test: impl Fn(&Bytes) -> Option<T>,
    ) -> Result<Verdict<T>, Error> {
        self.last = None;
        let Some(first) = self.copies(1).await? else { return Ok(Verdict::Unwritten) };
        let (seed, place) = (self.file.seed()?, self.offset / BLOCK);
        let claim = |copy: &Bytes| (self.length_of)(copy).div_ceil(BLOCK_SIZE);
        let mut counts = match seed {
            Some(seed) => {
                Vec::from_iter(first.sound_block(seed, (0, place)).map(|it| counts_of(it)[0] + 1))
            }
            None => first.current.iter().map(claim).collect(),
        };
        counts.dedup();
        let mut last = Last { copies: first, right: None };
        for count in counts {
            let Some(copies) = self.copies(count).await? else { continue };
            let found = match seed {
                Some(seed) => unseal(seed, place, &copies).and_then(|record| test(&record)),
                None => copies.mixtures().find_map(|mixture| {
                    let is_whole = (self.length_of)(&mixture).div_ceil(BLOCK_SIZE) == count;
                    test(last.right.insert(mixture)).filter(|_| is_whole)
                }),
            };
            last.copies = copies;
            if let Some(found) = found {
                (self.offset, self.last) = (self.offset + count as u64 * BLOCK, Some(last));
                return Ok(Verdict::Sound(found));
            }
        }
        let copies = &self.last.insert(last).copies;
        let is_bad = |&index: &usize| {
            seed.is_some_and(|seed| {
                copies.sound_block(seed, (index, place + index as u64)).is_none()
            })
        };
        let bad = (0..copies.block_count()).find(is_bad).map(|it| copies.of_blocks(it..it + 1));
        Ok(bad.as_ref().unwrap_or(copies).as_unsound())
    }

    /// Moves past a record that is not sound, to the next that begins soundly, if there is one. In an opaque file
    /// there is no telling.
    pub async fn skip(&mut self) -> Result<bool, Error> {
        let Some(seed) = self.file.seed()? else { return Ok(false) };
        loop {
            self.offset += BLOCK;
            let Some(copies) = self.copies(1).await? else { return Ok(false) };
            if copies
                .sound_block(seed, (0, self.offset / BLOCK))
                .is_some_and(|it| counts_of(it)[1] == 0)
            {
                return Ok(true);
            }
        }
    }

    /// Whether the opaque record that was not sound is as the death of its writer may leave one.
    pub fn looks_unfinished(&self) -> bool {
        let has_blank_sector = |copy: &Bytes| {
            let sectors = (self.length_of)(copy).div_ceil(SECTOR_BYTES);
            let is_within = sectors <= copy.len() / SECTOR_BYTES;
            is_within && copy.chunks(SECTOR_BYTES).take(sectors).any(is_blank)
        };
        self.last.as_ref().is_none_or(|last| last.copies.current.iter().all(has_blank_sector))
    }

    /// Looks at every copy of the record that was just found sound.
    pub async fn check_last(&self, repair: bool, flaws: &mut Flaws) -> Result<(), Error> {
        let (Last { copies, right }, seed) =
            (self.last.as_ref().expect("there was one"), self.file.seed()?);
        let count = copies.block_count();
        for (index, place) in (0..count).zip(self.offset / BLOCK - count as u64..) {
            let right = match seed {
                Some(seed) => copies.sound_block(seed, (index, place)),
                None => right.as_ref().and_then(|it| it.chunks(BLOCK_SIZE).nth(index)),
            };
            self.file
                .repair((copies, index), (place, right.expect("it was sound")), repair, flaws)
                .await?;
        }
        Ok(())
    }

    /// Of the next `count` blocks, if the file has them.
    async fn copies(&mut self, count: usize) -> Result<Option<Copies>, Error> {
        let size = self.file.cached.map().ok_or_else(|| self.file.not_found())?.size;
        let left = (size.saturating_sub(self.offset) / BLOCK) as usize;
        if count > left {
            return Ok(None);
        }
        if let Some((start, window)) = &self.window
            && let skipped = ((self.offset - start) / BLOCK) as usize
            && skipped + count <= window.block_count()
        {
            return Ok(Some(window.of_blocks(skipped..skipped + count)));
        }
        // The block beyond them gives the length of the next record.
        let wanted = (count + 1).max(PIECE_BYTES / BLOCK_SIZE).min(left) * BLOCK_SIZE;
        let copies = self.file.read_copies(self.offset, wanted, self.priority).await?;
        Ok(Some(self.window.insert((self.offset, copies)).1.of_blocks(0..count)))
    }
}

fn unseal(seed: u32, first: u64, copies: &Copies) -> Option<Bytes> {
    let count = copies.block_count();
    let mut record = Vec::with_capacity(count * PART_BYTES);
    for (index, place) in (0..count).zip(first..) {
        let block = copies.sound_block(seed, (index, place));
        let block = block.filter(|block| counts_of(block) == [count - 1 - index, index])?;
        record.extend_from_slice(&block[HEADER_BYTES..][..PART_BYTES]);
    }
    Some(record.into())
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each has one rotten bit, in this block.
    fn copies_of(sound: &[u8], rotten: [usize; 2]) -> Copies {
        let copy = |block: usize| {
            let mut copy = sound.to_vec();
            copy[block * BLOCK_SIZE + 99] ^= 1;
            copy.into()
        };
        Copies { current: rotten.map(copy).into(), complete: true, is_shadowed: false }
    }

    #[test]
    fn a_record_is_lost_only_if_one_block_is_bad_on_every_copy() {
        let record = vec![7; 3 * PART_BYTES];
        for rotten in (0..9).map(|case| [case / 3, case % 3]) {
            let (blocks, survives) = (seal(5, 8, &record), rotten[0] != rotten[1]);
            let copies = copies_of(&blocks, rotten);
            assert_eq!(unseal(5, 8, &copies), survives.then(|| record.clone().into()));
            assert_eq!(copies.mixtures().any(|it| it == blocks), survives);
        }
    }

    #[test]
    fn nothing_is_lost_or_unwritten_while_a_copy_is_away() {
        for (byte, certain) in [(0, Verdict::<()>::Unwritten), (1, Verdict::Lost)] {
            let copies = |complete| Copies {
                current: vec![vec![byte].into()],
                complete,
                is_shadowed: false,
            };
            assert_eq!(
                [true, false].map(|it| copies(it).judge(|_| None)),
                [certain, Verdict::Unknown]
            );
        }
    }

    #[test]
    fn golden_bytes_of_a_record() {
        let blocks = seal(5, 8, &[7; PART_BYTES + 1]);
        assert_eq!(blocks[..9], [1, 0, 0, 0, 0, 0, 0, 0, 7]);
        assert_eq!(blocks[BLOCK_SIZE..][..10], [0, 0, 0, 0, 1, 0, 0, 0, 7, 0]);
    }
}
