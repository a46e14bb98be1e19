//! Hash tables of records, in memory.

use std::ops::Range;

use conclave_plan::stop::Flow;

use super::{Lease, Pool, Record, Spool, hash};

/// Records with distinct keys, numbered in the order in which they came.
#[derive(Default)]
pub struct KeyTable {
    /// Zero, or the low half of a hash above a number plus one. Probing is linear.
    places: Vec<u64>,
    starts: Vec<u32>,
    bytes: Vec<u8>,
}

impl KeyTable {
    pub fn with_capacity(count: usize) -> Self {
        let places = vec![0; (3 * count / 2).next_power_of_two().max(8)];
        Self { places, starts: Vec::with_capacity(count), bytes: Vec::new() }
    }

    pub fn len(&self) -> usize {
        self.starts.len()
    }

    pub fn memory_bytes(&self) -> usize {
        8 * self.places.capacity() + 4 * self.starts.capacity() + self.bytes.capacity()
    }

    #[inline]
    pub fn get(&self, number: usize) -> Record<'_> {
        Record::parse(&self.bytes[self.starts[number] as usize..]).expect("it was written whole").0
    }

    pub fn iter(&self) -> impl Iterator<Item = Record<'_>> {
        Record::all(&self.bytes)
    }

    #[inline]
    pub fn find(&self, hash: u64, key: &[u8]) -> Option<usize> {
        let (mask, tag) = (self.places.len().checked_sub(1)?, hash as u32);
        let mut at = tag as usize & mask;
        loop {
            let number = (self.places[at] as u32 as usize).checked_sub(1)?;
            if (self.places[at] >> 32) as u32 == tag && self.get(number).key == key {
                return Some(number);
            }
            at = (at + 1) & mask;
        }
    }

    /// The key must be absent. Returns its number.
    pub fn insert(&mut self, hash: u64, record: Record) -> usize {
        if 3 * self.len() >= 2 * self.places.len() {
            let grown = vec![0; (2 * self.places.len()).max(8)];
            let old = std::mem::replace(&mut self.places, grown);
            old.into_iter().filter(|&entry| entry != 0).for_each(|entry| self.place(entry));
        }
        self.starts.push(u32::try_from(self.bytes.len()).expect("memory bounds a table"));
        record.write(&mut self.bytes);
        self.place(hash << 32 | self.len() as u64);
        self.len() - 1
    }

    fn place(&mut self, entry: u64) {
        let mask = self.places.len() - 1;
        let mut at = (entry >> 32) as usize & mask;
        while self.places[at] != 0 {
            at = (at + 1) & mask;
        }
        self.places[at] = entry;
    }
}

/// Records sorted by bucket, so that a probe reads one place of an index and one run of bytes.
/// Those with the same key keep their order.
#[derive(Default)]
pub struct JoinTable {
    /// Where each bucket begins, and the last ends.
    starts: Vec<u32>,
    bytes: Vec<u8>,
    _lease: Option<Lease>,
}

impl JoinTable {
    /// So many records are placed between two chances for other tasks to run.
    const RECORDS_PER_YIELD: usize = 1 << 14;

    pub async fn build(records: Spool, pool: &Pool) -> Flow<Self> {
        if records.is_empty() {
            return Ok(Self::default());
        }
        let (count, size) = (records.len(), records.bytes());
        let buckets = count.div_ceil(2).next_power_of_two();
        let (mut lease, mut reader) = (pool.lease(), records.into_reader());
        lease.resize(2 * size + 4 * (buckets + count))?;
        let (mut unsorted, mut homes) = (Vec::with_capacity(size), Vec::with_capacity(count));
        let mut starts = vec![0u32; buckets + 2];
        while reader.advance().await? {
            let (home, before) =
                (hash(reader.record().key) as usize & (buckets - 1), unsorted.len());
            reader.record().write(&mut unsorted);
            starts[home + 2] += (unsorted.len() - before) as u32;
            homes.push(home as u32);
            if homes.len().is_multiple_of(Self::RECORDS_PER_YIELD) {
                pool.engine().runtime().yield_now().await;
            }
        }
        (2..starts.len()).for_each(|at| starts[at] += starts[at - 1]);
        let (mut bytes, mut rest) = (vec![0; size], &unsorted[..]);
        for homes in homes.chunks(Self::RECORDS_PER_YIELD) {
            // Each entry moves from its bucket's start to its end, which is the next one's start.
            for &home in homes {
                let size = Record::parse(rest).expect("it was written whole").1;
                let (at, record) = (&mut starts[home as usize + 1], rest.split_off(..size));
                bytes[*at as usize..][..size].copy_from_slice(record.expect("it was parsed"));
                *at += size as u32;
            }
            if homes.len() == Self::RECORDS_PER_YIELD {
                pool.engine().runtime().yield_now().await;
            }
        }
        starts.pop();
        lease.resize(size + 4 * buckets)?;
        Ok(Self { starts, bytes, _lease: Some(lease) })
    }

    /// Which of the tables that were built from the first level of partitions has this hash.
    #[inline]
    pub(crate) fn shard(hash: u64, count: usize) -> usize {
        if count == 1 { 0 } else { super::partition::part_of(hash, 0) }
    }

    /// The bytes in which any records with this hash are.
    #[inline]
    pub(crate) fn bucket(&self, hash: u64) -> Range<usize> {
        let Some(mask) = self.starts.len().checked_sub(2) else { return 0..0 };
        let at = hash as usize & mask;
        self.starts[at] as usize..self.starts[at + 1] as usize
    }

    /// Takes the next record with this key off what is left of a bucket, and returns its payload.
    #[inline]
    pub(crate) fn next_match(&self, bucket: &mut Range<usize>, key: &[u8]) -> Option<&[u8]> {
        loop {
            let (record, size) = Record::parse(&self.bytes[bucket.clone()])?;
            bucket.start += size;
            if record.key == key {
                return Some(record.payload);
            }
        }
    }
}
