//! Records in the order in which they came, in memory or on disk.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use conclave_plan::memory::Reservation;
use conclave_plan::stop::{Flow, fail};
use conclave_transaction as transaction;
use conclave_transaction::KeyRange;
use conclave_value::Result;

use super::{Lease, Pool, Record};

/// Blocks grow with their spool, so that many short spools waste little.
const BLOCK_BYTES: Range<usize> = 256..32 << 10;
/// Four of these fill a leaf.
const PIECE_BYTES: usize = 976;
/// What a reader fetches from disk at a time.
const PIECES_PER_READ: u32 = 256;
pub(super) const READ_BYTES: usize = PIECE_BYTES * PIECES_PER_READ as usize;

struct Block {
    bytes: Vec<u8>,
    _lease: Option<Lease>,
}

#[derive(Clone)]
enum Chunk {
    Memory(Arc<Block>),
    /// Records end to end, cut into the pieces that have these numbers.
    Disk(Arc<Scratch>, Range<u32>),
}

struct Scratch {
    pieces: transaction::Scratch,
    pool: Pool,
    _space: Reservation,
}

#[derive(Default)]
pub struct Spool {
    chunks: Vec<Chunk>,
    open: Option<Block>,
    bytes: usize,
    memory_bytes: usize,
    count: usize,
}

/// Frees each block as it passes it, unless the spool has been kept.
#[derive(Clone, Default)]
pub struct Reader {
    chunks: VecDeque<Chunk>,
    block: Option<Arc<Block>>,
    /// Of the current record, within the block.
    key: Range<usize>,
    end: usize,
}

impl Spool {
    pub fn len(&self) -> usize {
        self.count
    }

    pub fn is_empty(&self) -> bool {
        self.count == 0
    }

    /// Of all its records.
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn memory_bytes(&self) -> usize {
        self.memory_bytes
    }

    pub(crate) fn is_spilled(&self) -> bool {
        self.chunks.iter().any(|chunk| matches!(chunk, Chunk::Disk(..)))
    }

    /// Returns how much more memory it holds.
    #[inline]
    pub fn push(&mut self, record: Record, pool: &Pool) -> Result<usize> {
        let size = record.size_max();
        let has_room = |block: &Block| block.bytes.capacity() - block.bytes.len() >= size;
        let grown =
            if self.open.as_ref().is_some_and(has_room) { 0 } else { self.grow(size, pool)? };
        let block = &mut self.open.as_mut().expect("it has just grown").bytes;
        let before = block.len();
        record.write(block);
        (self.bytes, self.count) = (self.bytes + block.len() - before, self.count + 1);
        Ok(grown)
    }

    #[cold]
    fn grow(&mut self, needed: usize, pool: &Pool) -> Result<usize> {
        self.close();
        let size = (self.memory_bytes / 4).clamp(BLOCK_BYTES.start, BLOCK_BYTES.end).max(needed);
        let mut lease = pool.lease();
        lease.resize(size)?;
        self.open = Some(Block { bytes: Vec::with_capacity(size), _lease: Some(lease) });
        self.memory_bytes += size;
        Ok(size)
    }

    fn close(&mut self) {
        self.chunks.extend(self.open.take().map(|block| Chunk::Memory(Arc::new(block))));
    }

    pub fn append(&mut self, mut other: Self) {
        self.close();
        other.close();
        self.chunks.append(&mut other.chunks);
        self.bytes += other.bytes;
        self.memory_bytes += other.memory_bytes;
        self.count += other.count;
    }

    pub(crate) fn into_reader(mut self) -> Reader {
        self.close();
        Reader { chunks: self.chunks.into(), ..Reader::default() }
    }

    /// For a spool that will be read again.
    pub fn reader(&mut self) -> Reader {
        self.close();
        Reader { chunks: self.chunks.iter().cloned().collect(), ..Reader::default() }
    }
}

/// Moves all that the spools have in memory to the disks.
pub async fn spill(spools: &mut [Spool], pool: &Pool) -> Flow<()> {
    let engine = pool.engine();
    engine.runtime().probe("sql: an operator spilled");
    let bytes = spools.iter().map(Spool::memory_bytes).sum();
    let _space = Reservation::on_disk(bytes, engine)?;
    let (mut load, mut next, mut places) =
        (engine.database().scratch(bytes).await?, 0u32, Vec::new());
    let mut pending = Vec::new();
    for spool in spools.iter_mut() {
        spool.close();
        let kept = spool.chunks.iter().rposition(|chunk| matches!(chunk, Chunk::Disk(..)));
        let (first, mut blocks) =
            (next, spool.chunks.split_off(kept.map_or(0, |at| at + 1)).into_iter());
        while let Some(Chunk::Memory(block)) = blocks.next() {
            pending.extend_from_slice(&block.bytes);
            pool.note_spill(block.bytes.len());
            let rest = if blocks.len() == 0 { 0 } else { pending.len() % PIECE_BYTES };
            for piece in pending[..pending.len() - rest].chunks(PIECE_BYTES) {
                load.push(&next.to_be_bytes(), piece).await?;
                next += 1;
                if next.is_multiple_of(PIECES_PER_READ) {
                    engine.runtime().yield_now().await;
                }
            }
            pending.drain(..pending.len() - rest);
        }
        spool.memory_bytes = 0;
        places.push(first..next);
    }
    let scratch = Arc::new(Scratch { pieces: load.finish().await?, pool: pool.clone(), _space });
    for (spool, pieces) in spools.iter_mut().zip(places).filter(|(_, pieces)| !pieces.is_empty()) {
        spool.chunks.push(Chunk::Disk(scratch.clone(), pieces));
    }
    Ok(())
}

impl Reader {
    /// Over records that have been written end to end, and that the caller accounts for.
    pub fn over(bytes: Vec<u8>) -> Self {
        Self { block: Some(Arc::new(Block { bytes, _lease: None })), ..Self::default() }
    }

    fn bytes(&self) -> &[u8] {
        self.block.as_ref().map_or(&[], |block| &block.bytes)
    }

    /// The record that it has last moved to.
    #[inline]
    pub fn record(&self) -> Record<'_> {
        let bytes = self.bytes();
        Record { key: &bytes[self.key.clone()], payload: &bytes[self.key.end..self.end] }
    }

    /// Moves to the next record if that is at hand.
    #[inline]
    pub(crate) fn try_advance(&mut self) -> bool {
        let Some((record, size)) = Record::parse(&self.bytes()[self.end..]) else { return false };
        let (key, payload) = (record.key.len(), record.payload.len());
        self.end += size;
        self.key = self.end - payload - key..self.end - payload;
        true
    }

    /// Moves to the next record, if there is one.
    #[inline]
    pub async fn advance(&mut self) -> Flow<bool> {
        while !self.try_advance() {
            match self.chunks.pop_front() {
                None => return Ok(false),
                Some(Chunk::Memory(block)) => (self.block, self.end) = (Some(block), 0),
                Some(Chunk::Disk(scratch, pieces)) => Box::pin(self.fetch(scratch, pieces)).await?,
            }
        }
        Ok(true)
    }

    async fn fetch(&mut self, scratch: Arc<Scratch>, pieces: Range<u32>) -> Flow<()> {
        // A record that is longer than a read must not be copied once for each.
        let mut bytes = self.bytes()[self.end..].to_vec();
        let count = PIECES_PER_READ.max((bytes.len() / PIECE_BYTES) as u32);
        let end = pieces.end.min(pieces.start + count);
        let range = KeyRange::new(&pieces.start.to_be_bytes(), &end.to_be_bytes());
        let wanted = (end - pieces.start) as usize;
        bytes.reserve_exact(wanted * PIECE_BYTES);
        if scratch.pieces.read(range, &mut bytes).await? != wanted {
            fail!(DATA_CORRUPTED, "rows that a query had spilled are missing");
        }
        let mut lease = scratch.pool.lease();
        lease.resize(bytes.len())?;
        (self.block, self.end) = (Some(Arc::new(Block { bytes, _lease: Some(lease) })), 0);
        if end < pieces.end {
            self.chunks.push_front(Chunk::Disk(scratch, end..pieces.end));
        }
        Ok(())
    }
}
