//! Reading a log in chunks that need nothing from each other.

use std::collections::VecDeque;
use std::ops::Range;

use bytes::Bytes;
use conclave_types::{BLOCK_SIZE, Member};
use serde::{Deserialize, Serialize};

use crate::frame::{Boundary, Frame, LENGTH_BYTES, Unpacker};
use crate::locate::Reader;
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

    pub fn start(&self) -> Lsn {
        self.from
    }

    /// Where the next chunk begins.
    pub fn end(&self) -> Lsn {
        self.to
    }

    /// Divides it, in order, into chunks of at most `bytes`.
    pub fn pieces(self, bytes: usize) -> impl Iterator<Item = Self> {
        let piece =
            move |from| Self { from: Lsn(from), to: self.to.min(Lsn(from + bytes as u64)), ..self };
        (self.from.0..self.to.0).step_by(bytes).map(piece)
    }
}

impl LogSpan {
    /// The length of its records, unpacked.
    pub fn bytes(&self) -> u64 {
        self.end.0.saturating_sub(self.start.0)
    }

    /// Divides it, in order, into chunks of about `bytes`. Each record is in exactly one.
    pub fn chunks(&self, bytes: usize) -> impl Iterator<Item = Chunk> + use<> {
        self.chunks_from(self.start.0, bytes.max(BLOCK_SIZE))
    }

    /// The same at multiples of `bytes`, so that all but the first and the last are those of any longer span.
    pub fn aligned_chunks(&self, bytes: usize) -> impl Iterator<Item = Chunk> + use<> {
        let bytes = bytes.max(BLOCK_SIZE);
        self.chunks_from(self.start.0 - self.start.0 % bytes as u64, bytes)
    }

    fn chunks_from(&self, origin: u64, bytes: usize) -> impl Iterator<Item = Chunk> + use<> {
        let span = *self;
        let chunk = move |from| Chunk {
            span,
            from: span.start.max(Lsn(from)),
            to: span.end.min(Lsn(from.saturating_add(bytes as u64))),
        };
        (origin..span.end.0).step_by(bytes).map(chunk).filter(|chunk| chunk.from < chunk.to)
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

pub(crate) async fn read(reader: &Reader, chunk: Chunk) -> Result<Records, Error> {
    let block = reader.locate(chunk.from, false).await?;
    let outcome = match read_from(reader, chunk, block).await {
        // A cut at the chunk's start releases the empty frames that lie there. They may be overwritten, and no new disk is given them.
        Err(error @ (Error::Cut | Error::Corrupt { .. })) => {
            match reader.locate(chunk.from, true).await {
                Ok(later) if later > block => {
                    reader
                        .source
                        .ring
                        .runtime
                        .probe("redo: a reader passes over empty frames that are gone");
                    read_from(reader, chunk, later).await
                }
                _ => Err(error),
            }
        }
        outcome => outcome,
    };
    outcome.map_err(|error| match error {
        Error::Corrupt { detail, .. } => reader.source.ring.damage(detail),
        other => other,
    })
}

async fn read_from(reader: &Reader, chunk: Chunk, block: u64) -> Result<Records, Error> {
    let mut frames = Frames::new(reader, Boundary { lsn: chunk.from, block });
    let (mut index, mut wanted) = (Vec::new(), chunk.to);
    while frames.next.lsn < wanted {
        frames.unpack_next(wanted).await?;
        wanted = frames.index(&chunk, &mut index);
    }
    Ok(Records { bytes: frames.bytes.into(), index })
}

/// Consecutive frames of a log, unpacked and joined.
struct Frames<'a> {
    reader: &'a Reader,
    unpacker: Unpacker,
    bytes: Vec<u8>,
    /// Where they end.
    next: Boundary,
    /// The blocks that have been read from there on.
    blocks: VecDeque<Bytes>,
    /// The start of the first record that has not been looked at, once that is known.
    cursor: Option<Lsn>,
    /// How many reads there have been.
    reads: u32,
}

impl<'a> Frames<'a> {
    fn new(reader: &'a Reader, next: Boundary) -> Self {
        let (unpacker, bytes, blocks) = Default::default();
        Self { reader, unpacker, bytes, next, blocks, cursor: None, reads: 0 }
    }

    /// Adds one frame. If it must read, it reads about as far as is `wanted`.
    async fn unpack_next(&mut self, wanted: Lsn) -> Result<(), Error> {
        let number = self.next.block;
        let (ring, flaw) = (&self.reader.source.ring, "does not hold what its header says");
        let damage = || ring.flaw(format!("the frame at block {number} {flaw}"));
        self.fetch(1, wanted).await?;
        let follows = |frame: &Frame| match self.bytes.is_empty() {
            true => frame.start.block == number && frame.start.lsn <= self.next.lsn,
            false => frame.start == self.next,
        };
        let frame = Frame::of(number, &self.blocks[0]).filter(follows).ok_or_else(damage)?;
        let count = (frame.end().block - number) as usize;
        self.fetch(count, wanted).await?;
        let blocks = self.blocks.drain(..count);
        self.unpacker.unpack(&frame, blocks, &mut self.bytes).ok_or_else(damage)?;
        self.cursor = self.cursor.or(frame.first_record());
        self.next = frame.end();
        if self.next.lsn >= wanted || self.blocks.is_empty() {
            self.reader.remember(&frame);
        }
        Ok(())
    }

    /// Reads until at least `count` blocks are here.
    async fn fetch(&mut self, count: usize, wanted: Lsn) -> Result<(), Error> {
        while self.blocks.len() < count {
            let first = self.next.block + self.blocks.len() as u64;
            // Each guess that falls short makes the next bolder.
            let guess = self.reader.guess(wanted).max(self.next.block + count as u64) - first;
            let length = guess + guess / 8 + (2 << self.reads.min(8));
            self.blocks.extend(self.reader.source.read_some(first, length).await?);
            self.reads += 1;
        }
        Ok(())
    }

    /// Adds the chunk's records that are here in full. Returns how far the log is needed for the rest.
    fn index(&mut self, chunk: &Chunk, index: &mut Vec<(Lsn, Range<usize>)>) -> Lsn {
        let base = self.next.lsn.0 - self.bytes.len() as u64;
        while let Some(start) = self.cursor.filter(|&start| start < chunk.to) {
            let offset = (start.0 - base) as usize;
            let length = self.bytes[offset..].first_chunk().map_or(0, |it| u32::from_le_bytes(*it));
            let contents = offset + LENGTH_BYTES..offset + LENGTH_BYTES + length as usize;
            let end = Lsn(base + contents.end as u64);
            let is_wanted = start >= chunk.from && end <= chunk.span.end;
            if end > self.next.lsn {
                return if is_wanted { end.max(chunk.to) } else { chunk.to };
            }
            index.extend(is_wanted.then_some((end, contents)));
            self.cursor = Some(end);
        }
        chunk.to
    }
}
