//! Bounds the memory that queries hold, each and together.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use conclave_value::{Result, Value};
use smallvec::SmallVec;

use crate::Engine;
use crate::stop::error;

/// An operator may hold this much without asking, so that small queries share no counter.
const GRAIN: usize = 32 << 10;

/// The bytes that all of an instance's operators have reserved.
#[derive(Default)]
pub(crate) struct MemoryPool(AtomicUsize);

/// The memory that one operator holds. It is given back when this is dropped.
#[derive(Default)]
pub(crate) struct Charge {
    used: usize,
    reserved: Option<(usize, Arc<MemoryPool>)>,
}

impl Charge {
    pub fn used(&self) -> usize {
        self.used
    }

    #[inline]
    pub fn add(&mut self, bytes: usize, engine: &Engine) -> Result<()> {
        self.used += bytes;
        let allowed = GRAIN + self.reserved.as_ref().map_or(0, |(reserved, _)| *reserved);
        if self.used <= allowed { Ok(()) } else { self.reserve(engine) }
    }

    /// For a row that is a vector of its own, in a table or a list.
    pub fn add_row(&mut self, row: &[Value], engine: &Engine) -> Result<()> {
        const OVERHEAD: usize = 64;
        self.add(OVERHEAD + size_of_values(row), engine)
    }

    fn reserve(&mut self, engine: &Engine) -> Result<()> {
        let (reserved, pool) = self.reserved.get_or_insert_with(|| (0, engine.memory().clone()));
        let more = self.used - *reserved;
        *reserved += more;
        let total = pool.0.fetch_add(more, Ordering::Relaxed) + more;
        let settings = engine.settings();
        let detail = if self.used > settings.operator_memory_bytes {
            format!("One step of a query may hold {} MiB.", settings.operator_memory_bytes >> 20)
        } else if total > settings.query_memory_bytes {
            format!(
                "All queries on an instance may hold {} MiB.",
                settings.query_memory_bytes >> 20
            )
        } else {
            return Ok(());
        };
        Err(error!(OUT_OF_MEMORY, "out of memory for the query")
            .with_detail(detail)
            .with_hint("Select fewer rows, or sort, group and join by the columns of a key."))
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        if let Some((reserved, pool)) = &self.reserved {
            pool.0.fetch_sub(*reserved, Ordering::Relaxed);
        }
    }
}

fn size_of_values(values: &[Value]) -> usize {
    values.iter().map(Value::memory_size).sum()
}

/// Rows of one width.
#[derive(Default)]
pub(crate) struct RowStore {
    values: SmallVec<[Value; 2]>,
    width: usize,
    count: usize,
    charge: Charge,
}

impl RowStore {
    pub fn len(&self) -> usize {
        self.count
    }

    pub fn bytes(&self) -> usize {
        self.charge.used()
    }

    pub fn get(&self, position: usize) -> Option<&[Value]> {
        (position < self.count).then(|| &self.values[position * self.width..][..self.width])
    }

    pub fn add_value(&mut self, value: Value) {
        self.values.push(value);
    }

    /// Makes a row of the values added since the last one.
    pub fn end_row(&mut self, engine: &Engine) -> Result<()> {
        let row = &self.values[self.count * self.width..];
        assert!(self.count == 0 || row.len() == self.width, "rows of different widths");
        (self.width, self.count) = (row.len(), self.count + 1);
        self.charge.add(size_of_values(row), engine)
    }

    /// Forgets the values of a row that an error left unfinished.
    pub fn drop_unfinished(&mut self) {
        self.values.truncate(self.count * self.width);
    }

    pub fn push(&mut self, row: impl IntoIterator<Item = Value>, engine: &Engine) -> Result<()> {
        self.values.extend(row);
        self.end_row(engine)
    }
}
