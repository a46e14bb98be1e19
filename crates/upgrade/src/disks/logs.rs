//! Reading what the redo logs of format 5 hold beyond their cuts.
//!
//! ```text
//! ring:       directory cut-mark (log-block | filler)*
//! hedge logs: two tracks of (log-block | zeros)*
//! any block:  checksum:u32 kind:u8 version:u8 node:u16 order:u64 order:u64 ...
//! log block:  its order is its life and its number; then lag:u16 used:u16 first_start:u16 last_end:u16 payload
//! ```
//!
//! A log block lies at its number modulo the length of its track. A position is a block's number times
//! its size, plus an offset in it. The payloads, joined, are records: each a `u32` length and so many bytes.

use std::ops::Range;

use bytes::{Buf, Bytes, BytesMut};
use conclave_runtime::Bug;
use conclave_types::codec;
use serde::Deserialize;
use serde::de::DeserializeOwned;

use super::catalog::{BlockFormat, File};
use super::io::{BLOCK, Copies, Disks, is_sound, newest_of_two, number_at};
use super::metadata::OldGroup;
use super::notes::Topic;
use super::{Error, Result};

const VERSION: u8 = 5;
/// The directory and the cut mark.
const LEADING_BLOCKS: u64 = 2;
/// A log can have holes only among so many blocks at its end.
const WINDOW: u64 = 256;
const HEADER_BYTES: usize = 32;
/// So many blocks are read at once.
const STEP_BLOCKS: u64 = 1024;

#[derive(Deserialize)]
pub struct Directory {
    order: [u64; 2],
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

/// What one life has logged since its last cut.
pub struct Log {
    pub life: u64,
    /// A position between two records.
    start: u64,
    /// The block after its last.
    end: u64,
    /// Of its payloads.
    pub bytes: u64,
}

impl Log {
    pub fn end_position(&self) -> u64 {
        self.end * BLOCK
    }

    /// Its blocks, in pieces that can be read at once.
    pub fn steps(&self) -> Vec<Range<u64>> {
        let firsts = (self.start / BLOCK..self.end).step_by(STEP_BLOCKS as usize);
        firsts.map(|first| first..self.end.min(first + STEP_BLOCKS)).collect()
    }
}

/// Takes the first record from `payloads`, if it is all there. One that a log ends amid was never durable.
pub fn take_record(payloads: &mut BytesMut) -> Option<BytesMut> {
    let (length, rest) = payloads.split_first_chunk()?;
    let length = Some(u32::from_le_bytes(*length) as usize).filter(|&it| it <= rest.len())?;
    payloads.advance(size_of::<u32>());
    Some(payloads.split_to(length))
}

/// The rings that hold anything which the pages may lack, each with such logs, oldest first.
pub async fn find<'a>(disks: &'a Disks, group: &'a OldGroup) -> Result<Vec<(Ring<'a>, Vec<Log>)>> {
    let mut rings = Vec::new();
    for file in group.catalog.files() {
        // A ring is one block short of an even number until it has been made.
        let is_made = file.size > 0 && file.size.is_multiple_of(2 * BLOCK);
        if let (BlockFormat::Log { writer: node }, true) = (file.options.format, is_made) {
            let ring = Ring { disks, group, file, node };
            rings.push((ring, ring.logs().await?));
        }
    }
    rings.retain(|(_, logs)| !logs.is_empty());
    Ok(rings)
}

#[derive(Clone, Copy)]
pub struct Ring<'a> {
    disks: &'a Disks,
    group: &'a OldGroup,
    file: &'a File,
    pub node: u16,
}

fn order(block: &Bytes) -> [u64; 2] {
    [number_at(block, 8), number_at(block, 16)]
}

impl Ring<'_> {
    async fn logs(&self) -> Result<Vec<Log>> {
        let leading = self.group.read(self.disks, self.file, 0..LEADING_BLOCKS).await?;
        let directory: Directory = self.register(b'D', &leading[0])?;
        if directory.order[..] < self.group.notes.on(Topic::Directory(self.node))[..2] {
            return Err(self.doubt("all lack the last write of its directory"));
        }
        let open_log = directory.open_log(self.register(b'C', &leading[1])?);
        let mut logs = Vec::new();
        for Span { life, start, end, .. } in directory.sealed {
            let log = self.follow(life, start, end.div_ceil(BLOCK)).await?;
            if log.end_position() < end {
                return Err(self.damage());
            }
            logs.push(log);
        }
        if let Some((life, start)) = open_log {
            let log = self.follow(life, start, u64::MAX).await?;
            if !self.all_agree_on_the_end(&log).await? {
                return Err(self.doubt("end differently"));
            }
            if [life, log.end][..] < self.group.notes.on(Topic::Log(self.node))[..2] {
                return Err(self.doubt("all lack a commit that was acknowledged"));
            }
            logs.push(log);
        }
        logs.retain(|log| log.bytes > 0);
        Ok(logs)
    }

    /// The log from `start` up to block `limit`, or to the first that no copy of the ring has.
    async fn follow(&self, life: u64, start: u64, limit: u64) -> Result<Log> {
        let mut log = Log { life, start, end: start / BLOCK, bytes: 0 };
        while log.end < limit {
            let step = log.end..limit.min(log.end + STEP_BLOCKS);
            let payloads = self.unbroken_payloads(&log, step.clone()).await?;
            log.end += payloads.len() as u64;
            log.bytes += payloads.iter().map(|it| it.len() as u64).sum::<u64>();
            if log.end < step.end {
                break;
            }
        }
        if log.end_position() < start { Err(self.damage()) } else { Ok(log) }
    }

    /// Those of one of [`Log::steps`].
    pub async fn payloads(&self, log: &Log, step: Range<u64>) -> Result<Vec<Bytes>> {
        let payloads = self.unbroken_payloads(log, step.clone()).await?;
        if payloads.len() == step.count() { Ok(payloads) } else { Err(self.damage()) }
    }

    /// A log block only ever had one content, so any sound copy will do.
    async fn unbroken_payloads(&self, log: &Log, numbers: Range<u64>) -> Result<Vec<Bytes>> {
        let places = self.read_ring(numbers.start, numbers.end - numbers.start).await?;
        let payload = |(number, copies): (u64, Copies)| {
            let block = copies.into_iter().find(|it| self.is_block(it, log.life, number))?;
            let from = HEADER_BYTES.max(log.start.saturating_sub(number * BLOCK) as usize);
            let used = usize::from(u16::from_le_bytes([block[26], block[27]]));
            Some(block.slice_ref(block.get(from..used)?))
        };
        Ok(numbers.zip(places).map_while(payload).collect())
    }

    fn is_block(&self, block: &Bytes, life: u64, number: u64) -> bool {
        self.is_of_kind(b'L', block) && order(block) == [life, number]
    }

    fn is_filler_or_logged(&self, block: &[u8]) -> bool {
        self.is_of_kind(b'F', block) || self.is_of_kind(b'L', block)
    }

    fn is_of_kind(&self, kind: u8, block: &[u8]) -> bool {
        self.looks_like(kind, block) && is_sound(block)
    }

    fn looks_like(&self, kind: u8, block: &[u8]) -> bool {
        block[4..6] == [kind, VERSION] && block[6..8] == self.node.to_le_bytes()
    }

    fn register<T: DeserializeOwned>(&self, kind: u8, copies: &Copies) -> Result<T> {
        let sound = copies.iter().filter(|block| self.is_of_kind(kind, block)).cloned();
        let decode = |block: Bytes| Some(codec::decode_prefix(&block[24..]).ok()?.0);
        newest_of_two(sound, order).and_then(decode).ok_or_else(|| self.damage())
    }

    /// If not, only the old release can judge it, by its notes and receipts.
    async fn all_agree_on_the_end(&self, log: &Log) -> Result<bool> {
        if log.bytes > 0 {
            let last = self.read_ring(log.end - 1, 1).await?;
            // Its writer may have ended between the copies, and a recovery would keep the block too.
            if !last[0].iter().all(|copy| self.is_filler_or_logged(copy)) {
                return Ok(false);
            }
        }
        self.has_no_block_from(log.life, log.end).await
    }

    async fn has_no_block_from(&self, life: u64, first: u64) -> Result<bool> {
        let mut tracks = vec![self.read_ring(first, WINDOW).await?];
        let hedge_logs = self.group.catalog.named(&format!("db/sidings-{}", self.node))?;
        let length = hedge_logs.size / BLOCK / 2;
        if !self.disks.runtime.planted(Bug("UpgradeIgnoresHedgeLogs")) {
            for base in [0, length] {
                tracks.push(self.read_track((hedge_logs, base, length), first, WINDOW).await?);
            }
        }
        // Its checksum does not count, since a resync sets a block aside by spoiling that.
        let is_later = |it: &Bytes| self.looks_like(b'L', it) && order(it) >= [life, first];
        if tracks.iter().flatten().flatten().any(is_later) {
            return Ok(false);
        }
        let denies = |block: &&Bytes| self.is_filler_or_logged(block);
        let is_intact = |block: &Bytes| denies(&block) || block.iter().all(|&byte| byte == 0);
        if tracks[0][0].iter().filter(denies).count() < 2 {
            return Err(self.damage());
        }
        // The block may have gone only to a hedge log whose copies have all rotted there.
        Ok(tracks[1..].iter().all(|places| places[0].iter().any(is_intact)))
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

    fn doubt(&self, flaw: &str) -> Error {
        Error::NotClean(format!("the copies of the log of instance {} {flaw}", self.node))
    }

    fn damage(&self) -> Error {
        Error::Damaged(format!("too few copies of the log of instance {} are sound", self.node))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn fuzz_directories() {
        crate::fuzz_decoder::<Directory>();
    }
}
