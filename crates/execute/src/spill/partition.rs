//! Divides records by the hashes of their keys, so that each part can be dealt with alone.

use conclave_plan::stop::Flow;
use conclave_value::Result;

use super::{Pool, Record, Spool, spill};

const BITS: u32 = 7;
/// A partition that is too large is divided again by the next bits, so many times at most.
pub const LEVEL_MAX: u32 = 3;

pub struct Partitioner {
    pool: Pool,
    level: u32,
    parts: Vec<Spool>,
    memory_bytes: usize,
}

#[inline]
pub(super) fn part_of(hash: u64, level: u32) -> usize {
    (hash << (BITS * level) >> (64 - BITS)) as usize
}

impl Partitioner {
    pub fn new(pool: &Pool, level: u32) -> Self {
        let parts = (0..1 << BITS).map(|_| Spool::default()).collect();
        Self { pool: pool.clone(), level, parts, memory_bytes: 0 }
    }

    #[inline]
    pub fn push(&mut self, hash: u64, record: Record) -> Result<()> {
        self.memory_bytes += self.parts[part_of(hash, self.level)].push(record, &self.pool)?;
        Ok(())
    }

    #[inline]
    pub(crate) fn must_spill(&self) -> bool {
        self.pool.wants_back(self.memory_bytes)
    }

    pub async fn spill(&mut self) -> Flow<()> {
        self.memory_bytes = 0;
        spill(&mut self.parts, &self.pool).await
    }
}

/// Puts together what several workers have made. There must be one at least.
pub fn merge_partitions(mut all: impl Iterator<Item = Partitioner>) -> Vec<Spool> {
    let mut parts = all.next().expect("there is a worker").parts;
    for other in all {
        parts.iter_mut().zip(other.parts).for_each(|(part, more)| part.append(more));
    }
    parts
}
