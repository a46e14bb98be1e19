//! Which trees have lately had rows shown to a holder, so that commits on all others need not ask.
//!
//! The queue master tells every member. Trees share slots, which can only make a commit ask in vain.

use std::hash::BuildHasher;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use conclave_runtime::Instant;
use conclave_tree::TreeId;
use rustc_hash::FxBuildHasher;

use super::RowHash;

const SLOT_BITS: u32 = 8;
const NEVER: u64 = 0;

/// Its top bits depend on the tree alone.
pub(crate) fn hash_of(tree: TreeId, key: &[u8]) -> RowHash {
    FxBuildHasher.hash_one(tree) << (u64::BITS - SLOT_BITS)
        | FxBuildHasher.hash_one((tree, key)) >> SLOT_BITS
}

/// It may be in another tree of the same slot.
pub(crate) fn may_be_in(row: RowHash, tree: TreeId) -> bool {
    (row ^ hash_of(tree, &[])).leading_zeros() >= SLOT_BITS
}

/// Until when each slot's trees count as locked.
pub(super) struct LockedTrees([AtomicU64; 1 << SLOT_BITS]);

impl LockedTrees {
    pub fn new() -> Self {
        Self(std::array::from_fn(|_| AtomicU64::new(NEVER)))
    }

    pub fn has(&self, row: RowHash) -> bool {
        self.slot(row).load(Relaxed) != NEVER
    }

    pub fn lasts_until(&self, row: RowHash, time: Instant) -> bool {
        self.slot(row).load(Relaxed) >= time.as_nanos()
    }

    pub fn add(&self, row: RowHash, until: Instant) {
        self.slot(row).store(until.as_nanos(), Relaxed);
    }

    pub fn expire(&self, now: Instant) {
        let expired = |until| (until != NEVER && until < now.as_nanos()).then_some(NEVER);
        self.0.iter().for_each(|slot| _ = slot.fetch_update(Relaxed, Relaxed, expired));
    }

    fn slot(&self, row: RowHash) -> &AtomicU64 {
        &self.0[(row >> (u64::BITS - SLOT_BITS)) as usize]
    }
}
