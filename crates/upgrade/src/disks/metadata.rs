//! The log of the storage metadata, in format 5.
//!
//! Its file has two halves. The one in use starts with a checkpoint, which frames of records follow,
//! and then fillers. A frame is padded to whole blocks, and a filler is one with no payload.
//!
//! ```text
//! frame: header's checksum:u32 checkpoint:u64 payload's length:u32 payload's checksum:u32 payload
//! ```

use std::ops::Range;

use conclave_types::{BLOCK_SIZE, codec};
use futures::future::try_join_all;

use super::catalog::{Catalog, File, Record};
use super::extents::ExtentMap;
use super::io::{BLOCK, Copies, Disks, number_at};
use super::notes::{Notes, Topic};
use super::{Error, Result};

const FORMAT: u32 = 5;
const HEADER_BYTES: usize = 20;
const STEP_BLOCKS: u64 = 256;

/// The disk group as the old release left it.
pub struct OldGroup {
    pub extent_size: u64,
    /// It is kept, since backups know their database by it.
    pub salt: u32,
    /// The extents of the metadata itself.
    pub metadata: ExtentMap,
    pub catalog: Catalog,
    pub notes: Notes,
}

impl OldGroup {
    pub async fn read(
        &self,
        disks: &Disks,
        file: &File,
        blocks: Range<u64>,
    ) -> Result<Vec<Copies>> {
        if blocks.end * BLOCK > file.extents.len() * self.extent_size {
            return Err(Error::Damaged(format!("the file {:?} is too short", file.name)));
        }
        disks.read((&file.extents, self.extent_size), blocks).await
    }
}

pub async fn read(disks: &Disks, root: &[u8], notes: Notes) -> Result<OldGroup> {
    let Ok((FORMAT, extent_size, salt, metadata)) = codec::decode::<(_, u64, u32, ExtentMap)>(root)
    else {
        return Err(damaged("has no root of release 20d960c"));
    };
    let (file, length) = ((&metadata, extent_size), metadata.len() * extent_size / BLOCK / 2);
    let halves =
        [0..length, length..2 * length].map(|blocks| Half::read(disks, file, blocks, salt));
    let halves = try_join_all(halves).await?.into_iter();
    // A checkpoint that was torn, or has rotted, is left for the old release to judge.
    let (number, half) = halves
        .filter_map(|half| Some((half.latest_checkpoint()?, half)))
        .max_by_key(|&(number, _)| number)
        .ok_or_else(|| damaged("has no checkpoint"))?;
    let catalog = half.replay(number, extent_size)?;
    let [checkpoint, point, _] = notes.on(Topic::Metadata);
    if point > 0 && number <= checkpoint && !half.points(checkpoint).any(|it| it == point) {
        return Err(Error::NotClean("no copy of the storage metadata has its last write".into()));
    }
    Ok(OldGroup { extent_size, salt, metadata, catalog, notes })
}

fn damaged(flaw: &str) -> Error {
    Error::Damaged(format!("the storage metadata {flaw}"))
}

#[derive(Clone, Copy)]
struct Header {
    checkpoint: u64,
    length: usize,
    checksum: u32,
}

struct Half {
    salt: u32,
    /// In blocks.
    length: usize,
    /// From its start to beyond the first fillers.
    blocks: Vec<Copies>,
}

impl Half {
    async fn read(
        disks: &Disks,
        file: (&ExtentMap, u64),
        blocks: Range<u64>,
        salt: u32,
    ) -> Result<Self> {
        let mut half =
            Self { salt, length: (blocks.end - blocks.start) as usize, blocks: Vec::new() };
        for first in blocks.clone().step_by(STEP_BLOCKS as usize) {
            let known = half.blocks.len();
            half.blocks.extend(disks.read(file, first..blocks.end.min(first + STEP_BLOCKS)).await?);
            if (known..half.blocks.len()).any(|at| half.has_two_fillers(at)) {
                break;
            }
        }
        Ok(half)
    }

    fn has_two_fillers(&self, at: usize) -> bool {
        self.headers(at).filter(|header| header.length == 0).count() >= 2
    }

    /// The sound ones among the copies of block `at`.
    fn headers(&self, at: usize) -> impl Iterator<Item = Header> {
        self.blocks.get(at).into_iter().flatten().filter_map(|block| {
            let word = |at| number_at(block, at) as u32;
            let (checkpoint, length, checksum) = (number_at(block, 4), word(12) as usize, word(16));
            let is_sound = word(0) == crc32c::crc32c_append(self.salt, &block[4..HEADER_BYTES]);
            is_sound.then_some(Header { checkpoint, length, checksum })
        })
    }

    /// The checkpoints that the frames from block `first` on belong to.
    fn checkpoints_from(&self, first: usize) -> impl Iterator<Item = u64> {
        let headers = (first..self.blocks.len()).flat_map(|at| self.headers(at));
        headers.filter(|header| header.length > 0).map(|header| header.checkpoint)
    }

    fn latest_checkpoint(&self) -> Option<u64> {
        self.checkpoints_from(0).max()
    }

    /// The payload of the frame at block `at`, from any copy that has it whole. Moves on past it.
    fn take_frame(&self, checkpoint: u64, at: &mut usize) -> Option<Vec<u8>> {
        let header = self.headers(*at).find(|it| it.checkpoint == checkpoint && it.length > 0)?;
        let end = HEADER_BYTES + header.length;
        let blocks = self.blocks.get(*at..*at + end.div_ceil(BLOCK_SIZE))?;
        let payload_on = |copy: usize| {
            let frame = Vec::from_iter(blocks.iter().map(|copies| &copies[copy][..])).concat();
            frame[HEADER_BYTES..end].to_vec()
        };
        let mut payloads = (0..blocks[0].len()).map(payload_on);
        payloads.find(|it| crc32c::crc32c(it) == header.checksum).inspect(|_| *at += blocks.len())
    }

    /// For each frame, where it ends and the checksum of the headers up to there, as they are noted.
    fn points(&self, checkpoint: u64) -> impl Iterator<Item = u64> {
        let (mut at, mut chain) = (0, 0);
        std::iter::from_fn(move || {
            let payload = self.take_frame(checkpoint, &mut at)?;
            let rest = u64::from(crc32c::crc32c(&payload)) << 32 | payload.len() as u64;
            let header = [checkpoint, rest].map(u64::to_le_bytes);
            chain = crc32c::crc32c_append(chain, header.as_flattened());
            Some((at as u64 * BLOCK) << 32 | u64::from(chain))
        })
    }

    fn replay(&self, checkpoint: u64, extent_size: u64) -> Result<Catalog> {
        let mut at = 0;
        let contents = self.take_frame(checkpoint, &mut at).and_then(|it| codec::decode(&it).ok());
        let mut catalog: Catalog = contents.ok_or_else(|| damaged("has no whole checkpoint"))?;
        while let Some(payload) = self.take_frame(checkpoint, &mut at) {
            let frame = codec::decode::<(u64, Vec<Record>)>(&payload).ok();
            let applied = frame.filter(|(after, _)| *after == catalog.sequence).and_then(|frame| {
                frame.1.into_iter().try_for_each(|record| catalog.apply(record, extent_size))
            });
            applied.ok_or_else(|| damaged("has a record that cannot be read"))?;
        }
        let is_end = self.has_two_fillers(at) || at == self.length;
        if !is_end || self.checkpoints_from(at).any(|it| it == checkpoint) {
            return Err(damaged("does not show where it ends"));
        }
        Ok(catalog)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn fuzz_checkpoints_and_records() {
        crate::fuzz_decoder::<Catalog>();
        crate::fuzz_decoder::<(u64, Vec<Record>)>();
    }
}
