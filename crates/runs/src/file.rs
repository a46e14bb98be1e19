//! A run's file: blocks that each end in a checksum of their run, their place and their bytes.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use bytes::Bytes;
use conclave_runtime::{Bug, Runtime};
use conclave_storage::{self as storage, BlockFormat, File, Options, Priority};
use conclave_types::BLOCK_SIZE;

use crate::layout::{FORMAT, RunId, Section};
use crate::{Error, Result};

pub(crate) const PAYLOAD_SIZE: usize = BLOCK_SIZE - size_of::<u32>();

const BLOCK: u64 = BLOCK_SIZE as u64;

fn seed(run: RunId) -> u32 {
    crc32c::crc32c([u64::from(FORMAT), run.number].map(u64::to_le_bytes).as_flattened())
}

fn checksum(run: RunId, place: u64, payload: &[u8]) -> [u8; 4] {
    storage::write_once_checksum(seed(run), place, payload)
}

impl RunId {
    /// How its file must be made, so that the storage manager can tell its sound blocks.
    pub fn file_options(self) -> Options {
        Options::database_of(BlockFormat::WriteOnce { seed: seed(self) })
    }
}

/// Whether `block` is the one that `run` has at this place.
pub fn verify_block(run: RunId, place: u64, block: &[u8]) -> bool {
    let parts = block.split_at_checked(PAYLOAD_SIZE);
    parts.is_some_and(|(payload, sum)| checksum(run, place, payload) == sum)
}

/// Appends `bytes` as whole blocks, from `place` on. Returns how many.
pub(crate) fn append_blocks(run: RunId, place: u64, bytes: &[u8], output: &mut Vec<u8>) -> u64 {
    for (place, payload) in (place..).zip(bytes.chunks(PAYLOAD_SIZE)) {
        let start = output.len();
        output.extend_from_slice(payload);
        output.resize(start + PAYLOAD_SIZE, 0);
        let sum = checksum(run, place, &output[start..]);
        output.extend_from_slice(&sum);
    }
    bytes.len().div_ceil(PAYLOAD_SIZE) as u64
}

pub(crate) fn payloads(blocks: &[u8]) -> impl DoubleEndedIterator<Item = &[u8]> {
    blocks.chunks(BLOCK_SIZE).map(|block| &block[..PAYLOAD_SIZE])
}

pub(crate) fn storage_error(run: RunId, error: storage::Error) -> Error {
    match error {
        storage::Error::NotFound(_) => Error::Deleted(run),
        storage::Error::PastEnd { .. } => Error::Damaged(run, error.to_string()),
        storage::Error::Unreadable => Error::Unreadable,
        other => Error::Storage(other),
    }
}

/// What a look at every copy of some blocks found.
#[derive(Clone, Debug, Default)]
pub struct Flaws {
    pub checked: u64,
    /// Blocks that are bad on some copies. They have been repaired, if that was asked for.
    pub damaged: u64,
    /// Blocks that are bad on every copy.
    pub lost: Vec<u64>,
}

#[derive(Clone)]
pub(crate) struct RunFile {
    pub id: RunId,
    pub file: File,
    pub runtime: Runtime,
    /// How many blocks [`RunFile::read`] has found damaged on some copy, and repaired.
    pub repaired: Arc<AtomicU64>,
}

impl RunFile {
    /// Sound blocks, from whichever copies have them. They may share their memory with other reads.
    pub async fn read(&self, blocks: Range<u64>, priority: Priority) -> Result<Bytes> {
        let (offset, length) = extent_of(&blocks);
        let read = self.file.read_soonest(offset, length, priority).await;
        let bytes = read.map_err(|error| storage_error(self.id, error))?;
        let mut places = blocks.clone().zip(bytes.chunks(BLOCK_SIZE));
        if places.all(|(place, block)| verify_block(self.id, place, block)) {
            return Ok(bytes);
        }
        if self.runtime.planted(Bug("DamagedRunReadsAsEmpty")) {
            return Ok(vec![0; length].into());
        }
        let (repaired, flaws) = Box::pin(self.compare_copies(blocks, true, priority)).await?;
        self.repaired.fetch_add(flaws.damaged, Ordering::Relaxed);
        match flaws.lost.first() {
            None => Ok(repaired),
            Some(place) => {
                Err(Error::Damaged(self.id, format!("no copy of block {place} is sound")))
            }
        }
    }

    pub async fn read_section(&self, section: Section, priority: Priority) -> Result<Box<[u8]>> {
        Ok(section_of(&self.read(section.blocks(), priority).await?, section))
    }

    /// Reads every copy, and returns the blocks that are sound on any. Repairing needs no lock: a
    /// block only ever has one content.
    pub async fn compare_copies(
        &self,
        blocks: Range<u64>,
        repairs: bool,
        priority: Priority,
    ) -> Result<(Bytes, Flaws)> {
        let (offset, length) = extent_of(&blocks);
        let copies = self.file.read_copies(offset, length, priority).await;
        let copies = copies.map_err(|error| storage_error(self.id, error))?.current;
        let (mut sound, mut flaws) = (Vec::with_capacity(length), Flaws::default());
        for (index, place) in blocks.enumerate() {
            let versions = copies.iter().map(|it| &it[index * BLOCK_SIZE..][..BLOCK_SIZE]);
            let good = versions.clone().find(|block| verify_block(self.id, place, block));
            flaws.checked += 1;
            sound.extend_from_slice(good.unwrap_or(&[0; BLOCK_SIZE]));
            let Some(good) = good else {
                self.file.note_loss(place);
                flaws.lost.push(place);
                continue;
            };
            if versions.clone().any(|block| block != good) {
                flaws.damaged += 1;
                if repairs {
                    self.repair(place, good, priority).await?;
                }
            }
        }
        Ok((sound.into(), flaws))
    }

    async fn repair(&self, place: u64, block: &[u8], priority: Priority) -> Result<()> {
        self.runtime.probe("runs: a block was mended from its mirror");
        tracing::warn!(run = %self.id, block = place, "a damaged block is mended from its mirror");
        let write = self.file.write(place * BLOCK, Bytes::copy_from_slice(block), priority);
        write.await.map_err(|error| storage_error(self.id, error))
    }
}

/// The first of `blocks` must be the section's.
pub(crate) fn section_of(blocks: &[u8], section: Section) -> Box<[u8]> {
    let mut skip = (section.start % PAYLOAD_SIZE as u64) as usize;
    let mut bytes = Vec::with_capacity(section.length as usize);
    for payload in payloads(blocks).take(section.blocks().count()) {
        let payload = &payload[std::mem::take(&mut skip)..];
        let wanted = section.length as usize - bytes.len();
        bytes.extend_from_slice(&payload[..wanted.min(payload.len())]);
    }
    bytes.into()
}

fn extent_of(blocks: &Range<u64>) -> (u64, usize) {
    (blocks.start * BLOCK, ((blocks.end - blocks.start) * BLOCK) as usize)
}
