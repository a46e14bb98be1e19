//! Which leaves the commits of this instance write most, from which it is decided where a transaction that crosses homes runs.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use conclave_tree::{Latched, TreeId};
use conclave_types::{HashMap, KeyRange};
use parking_lot::Mutex;

use crate::KeyBuffer;
use crate::commit::Proposal;

const WRITES_MAX: usize = 16;
const LEAVES_MAX: usize = 4096;
const FENCE_BYTES_MAX: usize = 128;

/// Each leaf's low fence and its writes, by its tree and its high fence. The last leaf of a row of appends keeps that through its splits.
pub type LeafWrites = HashMap<(TreeId, KeyBuffer), (KeyBuffer, f64)>;

#[derive(Default)]
pub struct LeafWriteMeter {
    is_on: AtomicBool,
    writes: Mutex<LeafWrites>,
}

impl LeafWriteMeter {
    /// Counts a proposal that is about to be applied, and stands for `weight` transactions.
    pub(crate) fn add(&self, proposal: &Proposal, latched: &Latched, weight: u64) {
        if !self.is_on.load(Relaxed) || proposal.request.is_of_system {
            return;
        }
        let mut all = self.writes.lock();
        for (want, write) in proposal.placed_writes().take(WRITES_MAX) {
            let leaf = latched.leaf(want);
            let (low, high) = (leaf.low(), leaf.high().unwrap_or(KeyRange::END));
            if all.len() < LEAVES_MAX && low.len().max(high.len()) <= FENCE_BYTES_MAX {
                let counted = all.entry((write.tree, KeyBuffer::from_slice(high))).or_default();
                *counted = (KeyBuffer::from_slice(low), counted.1 + weight as f64);
            }
        }
    }

    /// The writes since the last call, estimated from a sample. More are counted only if they are `wanted`.
    pub fn take(&self, wanted: bool) -> LeafWrites {
        self.is_on.store(wanted, Relaxed);
        std::mem::take(&mut *self.writes.lock())
    }
}
