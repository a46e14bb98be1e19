//! A stable external merge sort of records by their keys.

use std::cmp::Ordering;

use conclave_plan::stop::Flow;
use conclave_value::Result;

use super::spool::READ_BYTES;
use super::{Lease, Pool, Reader, Record, Spool, spill};

/// So many records are sorted at once, without a pause: about a millisecond's work.
const BATCH_RECORDS: usize = 1 << 15;
const PREFIX_BYTES: usize = 12;

pub struct Sorter {
    pool: Pool,
    /// Only so many of the first records are wanted.
    needed: usize,
    /// That many are known to come before any later one with this key or a greater.
    cutoff: Option<Vec<u8>>,
    batch: Vec<u8>,
    /// For each record of the batch, the start of its key above its place.
    entries: Vec<u128>,
    lease: Lease,
    /// Sorted, and in the order in which their records came.
    on_disk: Vec<Spool>,
    in_memory: Vec<Spool>,
    memory_bytes: usize,
}

#[inline]
fn prefix(key: &[u8]) -> u128 {
    let mut bytes = [0; 16];
    match key.first_chunk::<PREFIX_BYTES>() {
        Some(first) => bytes[..PREFIX_BYTES].copy_from_slice(first),
        None => bytes[..key.len()].copy_from_slice(key),
    }
    u128::from_be_bytes(bytes)
}

impl Sorter {
    pub fn new(pool: &Pool, needed: usize) -> Self {
        let (cutoff, batch, entries, on_disk, in_memory) = Default::default();
        let (pool, lease) = (pool.clone(), pool.lease());
        Self { pool, needed, cutoff, batch, entries, lease, on_disk, in_memory, memory_bytes: 0 }
    }

    pub(crate) fn has_spilled(&self) -> bool {
        !self.on_disk.is_empty()
    }

    #[inline]
    pub fn wants(&self, key: &[u8]) -> bool {
        self.cutoff.as_deref().is_none_or(|cutoff| key < cutoff)
    }

    /// Returns whether [`Self::relieve`] must be called before the next.
    #[inline]
    pub fn push(&mut self, record: Record) -> Result<bool> {
        self.entries.push(prefix(record.key) | self.batch.len() as u128);
        record.write(&mut self.batch);
        self.lease.resize(self.batch.capacity() + 16 * self.entries.capacity())?;
        Ok(self.entries.len() >= BATCH_RECORDS.min(self.needed.saturating_mul(2).max(1024))
            || self.batch.len() >= self.pool.limit() / 128)
    }

    fn sort_batch(&mut self) -> impl Iterator<Item = Record<'_>> {
        let Self { batch, entries, .. } = self;
        let record =
            |entry: &u128| Record::parse(&batch[*entry as u32 as usize..]).expect("it is whole").0;
        entries.sort_unstable();
        for ties in entries.chunk_by_mut(|a, b| a >> 32 == b >> 32).filter(|ties| ties.len() > 1) {
            ties.sort_by(|a, b| record(a).key.cmp(record(b).key));
        }
        entries.iter().take(self.needed).map(record)
    }

    fn seal(&mut self) -> Result<()> {
        let (pool, needed, mut sorted) = (self.pool.clone(), self.needed, Spool::default());
        let (mut grown, mut cutoff) = (0, None);
        for record in self.sort_batch() {
            grown += sorted.push(record, &pool)?;
            if sorted.len() == needed {
                cutoff = Some(record.key.to_vec());
            }
        }
        self.cutoff = cutoff.or(self.cutoff.take());
        self.memory_bytes += grown;
        self.in_memory.push(sorted);
        self.batch.clear();
        self.entries.clear();
        Ok(())
    }

    /// Sorts the batch, and makes room if there is too little.
    pub async fn relieve(&mut self) -> Flow<()> {
        self.seal()?;
        self.pool.engine().runtime().yield_now().await;
        if self.pool.wants_back(self.memory_bytes) {
            self.memory_bytes = 0;
            let spools = std::mem::take(&mut self.in_memory);
            let mut merged = self.merge(spools.into_iter()).await?;
            if merged.is_spilled() || merged.bytes() > self.pool.limit() / 64 {
                spill(std::slice::from_mut(&mut merged), &self.pool).await?;
                self.on_disk.push(merged);
            } else {
                self.in_memory.push(merged);
            }
        }
        Ok(())
    }

    async fn merge(&self, spools: impl Iterator<Item = Spool>) -> Flow<Spool> {
        let mut merger = Merger::new(spools.map(Spool::into_reader).collect());
        let (mut merged, mut held) = ([Spool::default()], 0);
        while merged[0].len() < self.needed && merger.advance().await? {
            held += merged[0].push(merger.record(), &self.pool)?;
            if held > self.pool.limit() / 8 && self.pool.wants_back(held) {
                spill(&mut merged, &self.pool).await?;
                held = 0;
            } else if merged[0].len().is_multiple_of(BATCH_RECORDS / 8) {
                self.pool.engine().runtime().yield_now().await;
            }
        }
        Ok(std::mem::take(&mut merged[0]))
    }

    /// All the records of several workers. Ties go to the earlier sorter.
    pub async fn finish(mut sorters: Vec<Self>) -> Flow<Merger> {
        if let [only] = &mut sorters[..]
            && only.on_disk.is_empty()
            && only.in_memory.is_empty()
            && only.batch.len() <= conclave_plan::memory::GRAIN
        {
            let mut bytes = Vec::with_capacity(only.batch.len());
            only.sort_batch().for_each(|record| record.write(&mut bytes));
            return Ok(Merger::new(vec![Reader::over(bytes)]));
        }
        // Each one that is read from disk needs a buffer.
        let width = (sorters[0].pool.limit() / READ_BYTES / 4 / sorters.len()).max(2);
        let mut readers = Vec::new();
        for mut sorter in sorters {
            sorter.seal()?;
            while sorter.on_disk.len() > width {
                let mut spools = std::mem::take(&mut sorter.on_disk).into_iter();
                while spools.len() > 0 {
                    let merged = sorter.merge(spools.by_ref().take(width)).await?;
                    sorter.on_disk.push(merged);
                    spill(sorter.on_disk.last_chunk_mut::<1>().expect("pushed"), &sorter.pool)
                        .await?;
                }
            }
            readers
                .extend(sorter.on_disk.into_iter().chain(sorter.in_memory).map(Spool::into_reader));
        }
        Ok(Merger::new(readers))
    }
}

pub struct Merger {
    readers: Vec<Reader>,
    /// For each reader that has a record, the start of its key above the reader's number.
    heap: Vec<u128>,
    is_started: bool,
}

impl Merger {
    fn new(readers: Vec<Reader>) -> Self {
        Self { readers, heap: Vec::new(), is_started: false }
    }

    #[inline]
    pub fn record(&self) -> Record<'_> {
        self.readers[self.heap[0] as u32 as usize].record()
    }

    /// Moves to the next record if that is at hand.
    #[inline]
    pub(crate) fn try_advance(&mut self) -> bool {
        let top = self.heap.first().map(|&entry| entry as u32 as usize);
        let Some(number) = top.filter(|&number| self.readers[number].try_advance()) else {
            return false;
        };
        self.heap[0] = self.entry(number);
        self.sift_down(0);
        true
    }

    /// Moves to the next record, if there is one.
    #[inline]
    pub async fn advance(&mut self) -> Flow<bool> {
        if !self.is_started {
            Box::pin(self.start()).await?;
        } else if let Some(number) = self.heap.first().map(|&entry| entry as u32 as usize) {
            if self.readers[number].advance().await? {
                self.heap[0] = self.entry(number);
            } else {
                self.readers[number] = Reader::default();
                self.heap.swap_remove(0);
            }
            self.sift_down(0);
        }
        Ok(!self.heap.is_empty())
    }

    async fn start(&mut self) -> Flow<()> {
        self.is_started = true;
        for number in 0..self.readers.len() {
            if self.readers[number].advance().await? {
                self.heap.push(self.entry(number));
            }
        }
        (0..self.heap.len() / 2).rev().for_each(|at| self.sift_down(at));
        Ok(())
    }

    #[inline]
    fn entry(&self, number: usize) -> u128 {
        prefix(self.readers[number].record().key) | number as u128
    }

    #[inline]
    fn precedes(&self, a: u128, b: u128) -> bool {
        if a >> 32 != b >> 32 {
            return a < b;
        }
        let key = |entry: u128| self.readers[entry as u32 as usize].record().key;
        key(a).cmp(key(b)).then(a.cmp(&b)) == Ordering::Less
    }

    #[inline]
    fn sift_down(&mut self, mut at: usize) {
        while let Some(&left) = self.heap.get(2 * at + 1) {
            let is_right =
                self.heap.get(2 * at + 2).is_some_and(|&right| self.precedes(right, left));
            let child = 2 * at + 1 + usize::from(is_right);
            if !self.precedes(self.heap[child], self.heap[at]) {
                return;
            }
            self.heap.swap(at, child);
            at = child;
        }
    }
}
