//! Seeing that the redo logs of format 5 hold nothing which the pages lack.
//!
//! ```text
//! ring:       directory cut-mark (log-block | filler)*
//! hedge logs: two tracks of (log-block | zeros)*
//! any block:  checksum:u32 kind:u8 version:u8 node:u16 order:u64 order:u64 ...
//! log block:  its order is its life and its number; then lag:u16 used:u16 ...
//! ```
//!
//! A log block lies at its number modulo the length of its track. A position is a block's number times
//! its size, plus an offset in it.

use bytes::Bytes;
use conclave_runtime::Bug;
use conclave_types::codec;
use serde::Deserialize;
use serde::de::DeserializeOwned;

use super::catalog::{BlockFormat, File};
use super::io::{BLOCK, Copies, Disks, is_sound, newest_of_two, number_at};
use super::metadata::OldGroup;
use super::{Error, Result};

const VERSION: u8 = 5;
/// The directory and the cut mark.
const LEADING_BLOCKS: u64 = 2;
/// A log can have holes only among so many blocks at its end.
const WINDOW: u64 = 256;

#[derive(Deserialize)]
pub struct Directory {
    _order: [u64; 2],
    /// Those that recovery has yet to retire.
    sealed: Vec<Span>,
    open_life: Option<u64>,
    _opened_in: u64,
    open_start: u64,
}

impl Directory {
    /// The life whose log is not sealed, and the position from which that is needed.
    pub fn open_log(&self, (cut_life, cut): (u64, u64)) -> Option<(u64, u64)> {
        let life = self.open_life?;
        Some((life, self.open_start.max(if cut_life == life { cut } else { 0 })))
    }
}

#[derive(Deserialize)]
struct Span {
    _node: u16,
    life: u64,
    /// What was cut is left out.
    start: u64,
    end: u64,
}

pub async fn require_empty(disks: &Disks, group: &OldGroup) -> Result<()> {
    for file in group.catalog.files() {
        // A ring is one block short of an even number until it has been made.
        let is_made = file.size > 0 && file.size.is_multiple_of(2 * BLOCK);
        if let (BlockFormat::Log { writer: node }, true) = (file.options.format, is_made)
            && !(Ring { disks, group, file, node }).is_empty().await?
        {
            return Err(Error::NotClean(format!("the log of instance {node} holds commits")));
        }
    }
    Ok(())
}

struct Ring<'a> {
    disks: &'a Disks,
    group: &'a OldGroup,
    file: &'a File,
    node: u16,
}

fn order(block: &Bytes) -> [u64; 2] {
    [number_at(block, 8), number_at(block, 16)]
}

impl Ring<'_> {
    async fn is_empty(&self) -> Result<bool> {
        let leading = self.group.read(self.disks, self.file, 0..LEADING_BLOCKS).await?;
        let directory: Directory = self.register(b'D', &leading[0])?;
        let open_log = directory.open_log(self.register(b'C', &leading[1])?);
        for Span { life, start, end, .. } in directory.sealed {
            if end > start.next_multiple_of(BLOCK) || !self.ends_its_block(life, start).await? {
                return Ok(false);
            }
        }
        let Some((life, start)) = open_log else { return Ok(true) };
        Ok(self.ends_its_block(life, start).await?
            && self.has_no_block_from(life, start.div_ceil(BLOCK)).await?)
    }

    fn is_of_kind(&self, kind: u8, block: &[u8]) -> bool {
        block[4..6] == [kind, VERSION] && block[6..8] == self.node.to_le_bytes() && is_sound(block)
    }

    fn register<T: DeserializeOwned>(&self, kind: u8, copies: &Copies) -> Result<T> {
        let sound = copies.iter().filter(|block| self.is_of_kind(kind, block)).cloned();
        let decode = |block: Bytes| Some(codec::decode_prefix(&block[24..]).ok()?.0);
        newest_of_two(sound, order).and_then(decode).ok_or_else(|| self.damage())
    }

    /// Whether nothing follows `position` within the block that it is in.
    async fn ends_its_block(&self, life: u64, position: u64) -> Result<bool> {
        let (number, offset) = (position / BLOCK, position % BLOCK);
        if offset == 0 {
            return Ok(true);
        }
        let mut copies = self.read_ring(number, 1).await?.into_iter().flatten();
        let block = copies.find(|it| self.is_of_kind(b'L', it) && order(it) == [life, number]);
        let block = block.ok_or_else(|| self.damage())?;
        Ok(u64::from(u16::from_le_bytes([block[26], block[27]])) <= offset)
    }

    async fn has_no_block_from(&self, life: u64, first: u64) -> Result<bool> {
        let mut places = self.read_ring(first, WINDOW).await?;
        let hedge_logs = self.group.catalog.named(&format!("db/sidings-{}", self.node))?;
        let length = hedge_logs.size / BLOCK / 2;
        if !self.disks.runtime.planted(Bug::UpgradeIgnoresHedgeLogs) {
            for base in [0, length] {
                places.extend(self.read_track((hedge_logs, base, length), first, WINDOW).await?);
            }
        }
        let is_later = |it: &Bytes| self.is_of_kind(b'L', it) && order(it) >= [life, first];
        if places.iter().flatten().any(is_later) {
            return Ok(false);
        }
        let denies = |block: &&Bytes| self.is_of_kind(b'F', block) || self.is_of_kind(b'L', block);
        if places[0].iter().filter(denies).count() >= 2 { Ok(true) } else { Err(self.damage()) }
    }

    async fn read_ring(&self, first: u64, count: u64) -> Result<Vec<Copies>> {
        let length = self.file.size / BLOCK - LEADING_BLOCKS;
        self.read_track((self.file, LEADING_BLOCKS, length), first, count).await
    }

    /// The places of up to `count` blocks from number `first` on, among the `length` that begin at `base`.
    async fn read_track(
        &self,
        (file, base, length): (&File, u64, u64),
        first: u64,
        count: u64,
    ) -> Result<Vec<Copies>> {
        let (start, end) = (first % length, first % length + count.min(length));
        let read = |from, to| self.group.read(self.disks, file, base + from..base + to);
        Ok([read(start, end.min(length)).await?, read(0, end.saturating_sub(length)).await?]
            .concat())
    }

    fn damage(&self) -> Error {
        Error::Damaged(format!("too few copies of the log of instance {} are sound", self.node))
    }
}
