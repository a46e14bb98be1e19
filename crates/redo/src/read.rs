//! Reading a log in chunks that need nothing from each other.

use std::ops::Range;

use bytes::Bytes;
use conclave_runtime::Runtime;
use conclave_types::{BLOCK_SIZE, Member};
use serde::{Deserialize, Serialize};

use crate::block::{HEADER_BYTES, Header, LENGTH_BYTES, PAYLOAD_BYTES};
use crate::ring::{Found, Ring, Track, fill_gaps};
use crate::{Error, LogSpan, Lsn};

/// The records of a span that start in one stretch of it. The last may run on beyond the stretch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Chunk {
    span: LogSpan,
    from: Lsn,
    to: Lsn,
}

impl Chunk {
    /// Whose log it is part of.
    pub fn member(&self) -> Member {
        self.span.member
    }

    /// Where the next chunk begins.
    pub fn end(&self) -> Lsn {
        self.to
    }
}

impl LogSpan {
    /// The space that it takes in its ring.
    pub fn bytes(&self) -> u64 {
        self.end.0.saturating_sub(self.start.0)
    }

    /// Divides it, in order, into chunks of about `bytes`. Each record is in exactly one.
    pub fn chunks(&self, bytes: usize) -> impl Iterator<Item = Chunk> + use<> {
        let (span, blocks) = (*self, (bytes / BLOCK_SIZE).max(1));
        let firsts = (span.start.block()..span.end.next_block()).step_by(blocks);
        let chunks = firsts.map(move |first| Chunk {
            span,
            from: span.start.max(Lsn::at(first, 0)),
            to: span.end.min(Lsn::at(first + blocks as u64, 0)),
        });
        chunks.filter(|chunk| chunk.from < chunk.to)
    }
}

/// The records of one [`Chunk`].
#[derive(Debug, Default)]
pub struct Records {
    bytes: Bytes,
    index: Vec<(Lsn, Range<usize>)>,
}

impl Records {
    /// Each record, in order, with the position of its end.
    pub fn iter(&self) -> impl DoubleEndedIterator<Item = (Lsn, &[u8])> + ExactSizeIterator {
        self.index.iter().map(|(end, range)| (*end, &self.bytes[range.clone()]))
    }

    /// The buffer that every record is a part of, so that parts can be kept without a copy.
    pub fn buffer(&self) -> &Bytes {
        &self.bytes
    }
}

pub(crate) async fn read(runtime: &Runtime, ring: &Ring, chunk: Chunk) -> Result<Records, Error> {
    let (first, limit) = (chunk.from.block(), chunk.span.end.next_block());
    let mut payloads = Payloads::new(first);
    // One block more than is sure to be needed usually saves a second round trip.
    let mut wanted = limit.min(chunk.to.next_block() + 1);
    let (mut index, mut cursor) = (Vec::new(), Cursor::default());
    while payloads.next_block() < wanted {
        let blocks = fetch(runtime, ring, chunk.member(), payloads.next_block()..wanted).await?;
        payloads.bytes.reserve_exact(blocks.len() * PAYLOAD_BYTES);
        for (header, block) in blocks {
            payloads.push(&header, &block);
        }
        let missing = payloads.index(&chunk, &mut cursor, &mut index);
        wanted = limit.min(payloads.next_block() + missing.div_ceil(PAYLOAD_BYTES) as u64);
    }
    Ok(Records { bytes: payloads.bytes.into(), index })
}

/// Reads from one copy, and turns to the others only if that one fails.
async fn fetch(
    runtime: &Runtime,
    ring: &Ring,
    member: Member,
    numbers: Range<u64>,
) -> Result<Vec<(Header, Bytes)>, Error> {
    if numbers.end - numbers.start > ring.blocks {
        return Err(Error::Cut);
    }
    let mut found = ring.read(member, numbers.clone()).await?;
    if !found.iter().all(|found| matches!(found, Found::Block(..))) {
        runtime.probe("redo: a reader turns to the other copies");
        found = ring.read_copies(Track::Ring, member, numbers.clone()).await?.0;
    }
    if found.iter().any(|found| matches!(found, Found::Nothing)) {
        runtime.probe("redo: a reader turns to the hedge logs");
        ring.look_in_hedge_logs(member, numbers.start, &mut found).await?;
        // A block that has lost its place in a hedge log meanwhile has reached the ring.
        fill_gaps(&mut found, ring.read_copies(Track::Ring, member, numbers.clone()).await?.0);
    }
    let blocks = numbers.zip(found).map(|(number, found)| match found {
        Found::Block(header, block) => Ok((header, block)),
        Found::Overwritten => Err(Error::Cut),
        Found::Nothing => Err(ring.damage(format!("block {number} is sound on no copy"))),
    });
    blocks.collect()
}

/// The payloads of consecutive blocks, joined.
struct Payloads {
    first_block: u64,
    bytes: Vec<u8>,
    /// For each block, where its payload ends in `bytes`.
    ends: Vec<usize>,
    /// Where in `bytes` the first record to start in them does.
    first_start: Option<usize>,
}

/// How far the records have been indexed.
#[derive(Default)]
struct Cursor {
    offset: usize,
    /// The index of a block that is not beyond `offset`.
    block: usize,
}

impl Payloads {
    fn new(first_block: u64) -> Self {
        Self { first_block, bytes: Vec::new(), ends: Vec::new(), first_start: None }
    }

    fn next_block(&self) -> u64 {
        self.first_block + self.ends.len() as u64
    }

    fn push(&mut self, header: &Header, block: &[u8]) {
        if self.first_start.is_none() && header.marks.first_start != 0 {
            self.first_start = Some(self.bytes.len() + header.marks.first_start - HEADER_BYTES);
        }
        self.bytes.extend_from_slice(&block[HEADER_BYTES..header.marks.used]);
        self.ends.push(self.bytes.len());
    }

    /// Adds the chunk's records that are here in full. Returns how many bytes the next one lacks at
    /// the least, or zero if the chunk has no more.
    fn index(
        &self,
        chunk: &Chunk,
        cursor: &mut Cursor,
        index: &mut Vec<(Lsn, Range<usize>)>,
    ) -> usize {
        let Some(first_start) = self.first_start else { return 0 };
        cursor.offset = cursor.offset.max(first_start);
        while cursor.offset < self.bytes.len() {
            let start = self.position_of(cursor.offset, &mut cursor.block);
            if start >= chunk.to {
                break;
            }
            let Some(length) = self.bytes[cursor.offset..].first_chunk() else {
                return LENGTH_BYTES;
            };
            let contents = cursor.offset + LENGTH_BYTES;
            let next = contents + u32::from_le_bytes(*length) as usize;
            if next > self.bytes.len() {
                return if start >= chunk.from { next - self.bytes.len() } else { 0 };
            }
            let end = self.position_of(next - 1, &mut cursor.block).next();
            if start >= chunk.from && end <= chunk.span.end {
                index.push((end, contents..next));
            }
            cursor.offset = next;
        }
        0
    }

    /// The position just before `bytes[offset]`. Moves `block` on to the block that holds it.
    fn position_of(&self, offset: usize, block: &mut usize) -> Lsn {
        while self.ends[*block] <= offset {
            *block += 1;
        }
        let start = block.checked_sub(1).map_or(0, |previous| self.ends[previous]);
        Lsn::at(self.first_block + *block as u64, HEADER_BYTES + offset - start)
    }
}
