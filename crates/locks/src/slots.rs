//! A digest of the table, small enough for every commit to look at.
//!
//! Locks share slots by a hash. That can only send a commit to the table in vain, or have it run again.

use std::hash::BuildHasher;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::SeqCst;

use conclave_masters::Term;
use conclave_transaction::{Lock, LockMode};
use conclave_types::HashMap;
use rustc_hash::FxBuildHasher;

use crate::claim::{Domain, Modes, modes_in};

const SLOTS: usize = 1 << 14;
const DOMAIN_SLOTS: usize = 1 << 10;

pub(crate) fn slot_of(lock: &Lock) -> usize {
    FxBuildHasher.hash_one(lock) as usize % SLOTS
}

/// What has happened to a lock of this slot.
pub(crate) enum Change {
    Began(usize, Modes),
    Ended(usize, Modes),
}

/// How many domains have a master, by a hash. A commit in vacant domains looks at nothing else.
pub(crate) struct TakenDomains(Box<[AtomicU32; DOMAIN_SLOTS]>);

impl TakenDomains {
    pub fn new() -> Self {
        Self(Box::new([const { AtomicU32::new(0) }; DOMAIN_SLOTS]))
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

/// For each mode.
#[derive(Clone, Copy, Default)]
struct Slot {
    holders: [u32; 8],
    /// Also those of locks that were only noted.
    endings: [u32; 8],
}

/// A domain that has a master.
#[derive(Default)]
pub(crate) struct Mastered {
    /// Present while it is served here.
    pub term: Option<Term>,
    /// Whether a value has lately been drawn under one of its locks.
    pub is_watched: bool,
}

#[derive(Default)]
pub(crate) struct Slots {
    pub domains: HashMap<Domain, Mastered>,
    /// Empty until this member first serves.
    slots: Vec<Slot>,
}

impl Slots {
    pub fn serve(&mut self, domain: Domain, term: Term) {
        self.slots.resize(SLOTS, Slot::default());
        self.domains.insert(domain, Mastered { term: Some(term), is_watched: false });
    }

    pub fn apply(&mut self, change: Change) {
        match change {
            Change::Began(slot, modes) => {
                modes.iter().for_each(|mode| self.slots[slot].holders[mode as usize] += 1);
            }
            Change::Ended(slot, modes) => modes.iter().for_each(|mode| {
                self.slots[slot].holders[mode as usize] -= 1;
                self.count_ending(slot, mode);
            }),
        }
    }

    pub fn count_ending(&mut self, slot: usize, mode: LockMode) {
        let count = &mut self.slots[slot].endings[mode as usize];
        *count = count.wrapping_add(1);
    }

    pub fn may_be_opposed(&self, slot: usize, mode: LockMode) -> bool {
        modes_in(mode.opponents()).any(|other| self.slots[slot].holders[other as usize] > 0)
    }

    pub fn opposing_endings(&self, slot: usize, mode: LockMode) -> u32 {
        let counts = modes_in(mode.opponents()).map(|it| self.slots[slot].endings[it as usize]);
        counts.fold(0, u32::wrapping_add)
    }
}
