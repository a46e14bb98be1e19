//! A digest of the table, small enough for every commit to look at.
//!
//! Locks share slots by a hash. That can only send a commit to the table in vain, or have it run again.
//!
//! Commits and draws share the digest, and exclude each other only on the slots whose endings they use. Grants,
//! releases and changes of master have all of it to themselves.

use std::hash::BuildHasher;
use std::sync::Arc;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU32};

use conclave_masters::Term;
use conclave_transaction::{Lock, LockKind, LockMode};
use conclave_types::HashMap;
use parking_lot::{Mutex, MutexGuard};
use rustc_hash::FxBuildHasher;

use crate::claim::{Domain, Modes, modes_in};

const SLOTS_OF_A_KIND: usize = 1 << 14;
/// All gates share the last slot.
const SLOT_OF_GATES: usize = 2 * SLOTS_OF_A_KIND;
const SLOTS: usize = SLOT_OF_GATES + 1;
const DOMAIN_SLOTS: usize = 1 << 10;

/// Keys have slots of their own, which are quiet, so that a loop of inserts is not overtaken by every update.
pub(crate) fn slot_of(lock: &Lock) -> usize {
    let slot = FxBuildHasher.hash_one(lock) as usize % SLOTS_OF_A_KIND;
    match lock.kind {
        LockKind::Gate => SLOT_OF_GATES,
        LockKind::Key => SLOTS_OF_A_KIND + slot,
        _ => slot,
    }
}

/// What has happened to a lock of this slot.
pub(crate) enum Change {
    Began(usize, Modes),
    Ended(usize, Modes),
}

/// How many domains have a master, by a hash. A commit in vacant domains looks at nothing else.
#[derive(Clone)]
pub(crate) struct TakenDomains(Arc<[AtomicU32; DOMAIN_SLOTS]>);

impl TakenDomains {
    pub fn new() -> Self {
        Self(Arc::new([const { AtomicU32::new(0) }; DOMAIN_SLOTS]))
    }

    pub fn may_have(&self, domain: Domain) -> bool {
        self.count(domain).load(SeqCst) > 0
    }

    pub fn add(&self, domain: Domain) {
        self.count(domain).fetch_add(1, SeqCst);
    }

    pub fn remove(&self, domain: Domain) {
        self.count(domain).fetch_sub(1, SeqCst);
    }

    fn count(&self, domain: Domain) -> &AtomicU32 {
        &self.0[FxBuildHasher.hash_one(domain) as usize % DOMAIN_SLOTS]
    }
}

/// How many locks of each mode have ended in one slot, also those that were only noted.
#[derive(Default)]
pub(crate) struct Endings([u32; 8]);

impl Endings {
    pub fn count(&mut self, mode: LockMode) {
        self.0[mode as usize] = self.0[mode as usize].wrapping_add(1);
    }
}

/// A domain that has a master.
#[derive(Default)]
pub(crate) struct Mastered {
    /// Present while it is served here.
    pub term: Option<Term>,
    /// Whether a value has lately been drawn under one of its locks.
    pub is_watched: AtomicBool,
}

impl Mastered {
    /// It seldom writes, since every commit reads this cache line.
    pub fn note_watch(&self) {
        if !self.is_watched.load(Relaxed) {
            self.is_watched.store(true, Relaxed);
        }
    }
}

/// Its slots are absent until this member first serves.
#[derive(Default)]
#[repr(align(64))] // Keeps the hot count of readers off the fields' cache lines.
pub(crate) struct Slots {
    pub domains: HashMap<Domain, Mastered>,
    /// For each slot and mode.
    holders: Vec<[u32; 8]>,
    endings: Vec<Mutex<Endings>>,
    /// How often a gate has been closed.
    bulk_changes: u32,
}

impl Slots {
    pub fn serve(&mut self, domain: Domain, term: Term) {
        self.holders.resize(SLOTS, [0; 8]);
        self.endings.resize_with(SLOTS, Mutex::default);
        self.domains.insert(domain, Mastered { term: Some(term), ..Mastered::default() });
    }

    pub fn apply(&mut self, change: Change) {
        match change {
            Change::Began(slot, modes) => {
                modes.iter().for_each(|mode| self.holders[slot][mode as usize] += 1);
                self.bulk_changes = self.bulk_changes.wrapping_add((slot == SLOT_OF_GATES).into());
            }
            Change::Ended(slot, modes) => modes.iter().for_each(|mode| {
                self.holders[slot][mode as usize] -= 1;
                self.endings[slot].get_mut().count(mode);
            }),
        }
    }

    pub fn may_be_opposed(&self, slot: usize, mode: LockMode) -> bool {
        modes_in(mode.opponents()).any(|other| self.holders[slot][other as usize] > 0)
    }

    /// Moves whenever a lock of that slot ends which opposes `mode`. A bulk change names no locks, so it counts for all.
    pub fn opposing(&self, endings: &Endings, mode: LockMode) -> u32 {
        let counts = modes_in(mode.opponents()).map(|it| endings.0[it as usize]);
        counts.fold(self.bulk_changes, u32::wrapping_add)
    }

    /// Whoever needs several at once takes them in the order of their slots.
    pub fn endings(&self, slot: usize) -> MutexGuard<'_, Endings> {
        self.endings[slot].lock()
    }
}
