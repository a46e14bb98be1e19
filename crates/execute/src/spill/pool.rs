//! The memory of one operator, which all its workers share.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};

use conclave_plan::memory::Charge;
use conclave_value::Result;
use parking_lot::Mutex;

use crate::Engine;

#[derive(Clone)]
pub struct Pool(Arc<Shared>);

struct Shared {
    engine: Engine,
    limit: usize,
    charge: Mutex<Charge>,
    is_full: AtomicBool,
    spilled_bytes: Option<Arc<AtomicUsize>>,
}

/// Bytes taken from a pool. They are given back when this is dropped.
pub struct Lease {
    pool: Pool,
    bytes: usize,
}

impl Pool {
    /// What is spilled is added to `spilled_bytes`.
    pub fn new(engine: &Engine, spilled_bytes: Option<Arc<AtomicUsize>>) -> Self {
        let (limit, (charge, is_full)) =
            (engine.settings().operator_memory_bytes, Default::default());
        Self(Arc::new(Shared { engine: engine.clone(), limit, charge, is_full, spilled_bytes }))
    }

    /// Another of the same size.
    pub fn twin(&self) -> Self {
        Self::new(self.engine(), self.0.spilled_bytes.clone())
    }

    pub fn engine(&self) -> &Engine {
        &self.0.engine
    }

    pub fn limit(&self) -> usize {
        self.0.limit
    }

    pub(crate) fn lease(&self) -> Lease {
        Lease { pool: self.clone(), bytes: 0 }
    }

    /// Whether one who holds so many bytes should spill them. Too few are not worth a tree.
    #[inline]
    pub(crate) fn wants_back(&self, held: usize) -> bool {
        held >= self.0.limit / 32 && self.0.is_full.load(Relaxed)
    }

    pub(super) fn note_spill(&self, bytes: usize) {
        self.0.spilled_bytes.iter().for_each(|total| _ = total.fetch_add(bytes, Relaxed));
    }
}

impl Lease {
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// Fails only if the instance's budget is used up. A pool is full long before that: at its own
    /// limit, or when it holds twice what it leaves for others.
    pub fn resize(&mut self, bytes: usize) -> Result<()> {
        if bytes == self.bytes {
            return Ok(());
        }
        let Shared { engine, limit, charge, is_full, .. } = &*self.pool.0;
        let mut charge = charge.lock();
        let used = charge.used() + bytes - std::mem::replace(&mut self.bytes, bytes);
        let outcome = charge.resize(used, engine);
        is_full.store(used > *limit || used / 2 > charge.room(), Relaxed);
        outcome
    }
}

impl Drop for Lease {
    fn drop(&mut self) {
        // Only growth can be refused, and whoever grew has been told.
        _ = self.resize(0);
    }
}
