//! The rows of a window's partition: any of them can be had by its number, and few are in memory.

use std::mem::take;

use conclave_plan::memory::size_of_values;
use conclave_plan::stop::Flow;
use conclave_value::{Value, row};

use crate::executor::Executor;
use crate::spill;
use crate::spill::{Lease, Pool, Record, Spool, take_value};

/// A window reads at this many places at most: its row, its peers, and the ends of its frame.
const RESIDENT_MAX: usize = 6;
const BLOCK_BYTES: usize = 256 << 10;

pub(super) struct Partition {
    width: usize,
    count: usize,
    /// The latest used first.
    resident: Vec<Block>,
    /// The first row of each block, and its rows once it has been encoded.
    starts: Vec<usize>,
    encoded: Vec<Spool>,
    encoded_bytes: usize,
    lease: Lease,
    pool: Pool,
}

#[derive(Default)]
struct Block {
    start: usize,
    count: usize,
    values: Vec<Value>,
    bytes: usize,
}

impl Partition {
    pub fn new(width: usize, pool: Pool) -> Self {
        let (starts, encoded, lease, resident) =
            (Vec::new(), Vec::new(), pool.lease(), vec![Block::default()]);
        Self { width, count: 0, resident, starts, encoded, encoded_bytes: 0, lease, pool }
    }

    pub fn len(&self) -> usize {
        self.count
    }

    pub fn clear(&mut self) {
        let mut values = take(&mut self.resident[0].values);
        values.clear();
        self.resident.clear();
        self.resident.push(Block { values, ..Block::default() });
        self.starts.clear();
        self.encoded.clear();
        (self.count, self.encoded_bytes) = (0, 0);
    }

    /// Takes the row's values. All are pushed before any is read.
    #[inline]
    pub async fn push(&mut self, row: &mut Vec<Value>, executor: &mut Executor<'_>) -> Flow<()> {
        if self.resident[0].bytes >= BLOCK_BYTES.min(self.pool.limit() / 64) {
            Box::pin(self.seal(executor)).await?;
        }
        let block = &mut self.resident[0];
        (block.count, block.bytes) = (block.count + 1, block.bytes + size_of_values(row));
        block.values.append(row);
        self.count += 1;
        Ok(())
    }

    /// Must follow the last push.
    pub async fn finish(&mut self, executor: &mut Executor<'_>) -> Flow<()> {
        if self.starts.is_empty() { Ok(()) } else { Box::pin(self.seal(executor)).await }
    }

    async fn seal(&mut self, executor: &mut Executor<'_>) -> Flow<()> {
        let (block, mut payload, mut spool) = (&mut self.resident[0], Vec::new(), Spool::default());
        self.lease.resize(self.lease.bytes().max(RESIDENT_MAX * block.bytes))?;
        block.values.drain(..).for_each(|value| row::encode(&value, &mut payload));
        self.encoded_bytes += spool.push(Record { key: &[], payload: &payload }, &self.pool)?;
        self.starts.push(block.start);
        self.encoded.push(spool);
        (block.start, block.count, block.bytes) = (self.count, 0, 0);
        executor.note_copied(payload.len());
        if self.pool.wants_back(self.encoded_bytes) {
            self.encoded_bytes = 0;
            spill::spill(&mut self.encoded, &self.pool).await?;
        }
        Ok(())
    }

    #[inline]
    pub async fn row(&mut self, position: usize) -> Flow<&[Value]> {
        let holds = |block: &Block| position.wrapping_sub(block.start) < block.count;
        if !holds(&self.resident[0]) {
            match self.resident.iter().position(holds) {
                Some(at) => self.resident[..=at].rotate_right(1),
                None => Box::pin(self.load(position)).await?,
            }
        }
        let block = &self.resident[0];
        Ok(&block.values[(position - block.start) * self.width..][..self.width])
    }

    async fn load(&mut self, position: usize) -> Flow<()> {
        let number = self.starts.partition_point(|&start| start <= position) - 1;
        let (start, mut reader) = (self.starts[number], self.encoded[number].reader());
        let count = self.starts.get(number + 1).unwrap_or(&self.count) - start;
        assert!(reader.advance().await?, "a block is one record");
        let mut payload = reader.record().payload;
        let values = (0..count * self.width).map(|_| take_value(&mut payload)).collect();
        self.resident.truncate(RESIDENT_MAX - 1);
        self.resident.insert(0, Block { start, count, values, bytes: 0 });
        Ok(())
    }
}
