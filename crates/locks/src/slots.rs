//! A digest of the table, small enough for every commit to look at.
//!
//! Locks share slots by a hash. That can only send a commit to the table in vain, or have it run again.
//!
//! Commits and draws share the digest, and write to no common line but those of the slots whose endings they count.
//! Grants, releases and changes of master have all of it to themselves.

use std::hash::BuildHasher;
use std::sync::PoisonError;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU32};

use conclave_transaction::{Lock, LockKind, LockMode, Note};
use conclave_types::HashMap;
use crossbeam_utils::sync::{ShardedLock, ShardedLockReadGuard, ShardedLockWriteGuard};
use rustc_hash::FxBuildHasher;

use crate::claim::{Domain, Modes, modes_in};
use crate::demand::MANY;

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

#[derive(Default)]
pub(crate) struct Digest {
    /// Set by the first commit that finds the masters known.
    pub is_loaded: AtomicBool,
    pub taken: TakenDomains,
    slots: ShardedLock<Slots>,
}

impl Digest {
    pub fn slots(&self) -> ShardedLockReadGuard<'_, Slots> {
        self.slots.read().unwrap_or_else(PoisonError::into_inner)
    }

    pub fn slots_mut(&self) -> ShardedLockWriteGuard<'_, Slots> {
        self.slots.write().unwrap_or_else(PoisonError::into_inner)
    }
}

/// How many domains have a master, by a hash. A commit in vacant domains looks at nothing else.
pub(crate) struct TakenDomains(Box<[AtomicU32; DOMAIN_SLOTS]>);

impl Default for TakenDomains {
    fn default() -> Self {
        Self(Box::new([const { AtomicU32::new(0) }; DOMAIN_SLOTS]))
    }
}

impl TakenDomains {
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

/// A domain that has a master.
#[derive(Default)]
pub(crate) struct Mastered {
    is_served_here: bool,
    /// Whether a value has lately been drawn under one of its locks.
    is_watched: AtomicBool,
    /// How many of its locks this member's commits have lately noted, up to about [`MANY`].
    notes: AtomicU32,
}

impl Mastered {
    /// It seldom writes, since every commit reads this cache line.
    pub fn note_watch(&self) {
        if !self.is_watched.load(Relaxed) {
            self.is_watched.store(true, Relaxed);
        }
    }

    /// Whether there has been one since the last call.
    pub fn take_watch(&self) -> bool {
        self.is_watched.swap(false, Relaxed)
    }

    /// It seldom writes either.
    pub fn count_note(&self) {
        if self.notes.load(Relaxed) < MANY {
            self.notes.fetch_add(1, Relaxed);
        }
    }

    pub fn take_notes(&self) -> u32 {
        self.notes.swap(0, Relaxed)
    }
}

/// Its slots are absent until this member first serves.
#[derive(Default)]
pub(crate) struct Slots {
    domains: HashMap<Domain, Mastered>,
    /// So many of those are not served here.
    foreign_domains: usize,
    /// For each slot and mode.
    holders: Vec<[u32; 8]>,
    /// The sum of those.
    all_holders: usize,
    /// For each slot and mode, how many locks have ended, also those that were only noted.
    endings: Vec<[AtomicU32; 8]>,
    /// How often a gate has been closed, or a domain lost. Neither names any locks, so each counts for all.
    upheavals: u32,
}

impl Slots {
    /// A new term begins, in which it is not served here yet.
    pub fn adopt(&mut self, domain: Domain, has_master: bool) {
        self.replace(domain, has_master.then(Mastered::default));
    }

    pub fn serve(&mut self, domain: Domain) {
        self.holders.resize(SLOTS, [0; 8]);
        self.endings.resize_with(SLOTS, Default::default);
        self.replace(domain, Some(Mastered { is_served_here: true, ..Mastered::default() }));
    }

    fn replace(&mut self, domain: Domain, new: Option<Mastered>) {
        match self.domains.remove(&domain) {
            Some(old) if old.is_served_here => self.upheavals = self.upheavals.wrapping_add(1),
            Some(_) => self.foreign_domains -= 1,
            None => {}
        }
        if let Some(new) = new {
            self.foreign_domains += usize::from(!new.is_served_here);
            self.domains.insert(domain, new);
        }
    }

    pub fn served(&self, domain: Domain) -> Option<&Mastered> {
        self.domains.get(&domain).filter(|it| it.is_served_here)
    }

    pub fn apply(&mut self, change: Change) {
        match change {
            Change::Began(slot, modes) => {
                modes.iter().for_each(|mode| self.holders[slot][mode as usize] += 1);
                self.all_holders += modes.iter().count();
                self.upheavals = self.upheavals.wrapping_add((slot == SLOT_OF_GATES).into());
            }
            Change::Ended(slot, modes) => modes.iter().for_each(|mode| {
                self.holders[slot][mode as usize] -= 1;
                self.all_holders -= 1;
                self.count_ending(slot, mode);
            }),
        }
    }

    #[inline]
    pub fn is_surely_free(&self, Note { lock, mode, .. }: &Note) -> bool {
        let may_be_opposed = || {
            let holders = &self.holders[slot_of(lock)];
            modes_in(mode.opponents()).any(|other| holders[other as usize] > 0)
        };
        (self.all_holders == 0 && self.foreign_domains == 0)
            || self
                .domains
                .get(&Domain::of(lock))
                .is_none_or(|it| it.is_served_here && !may_be_opposed())
    }

    pub fn count_ending(&self, slot: usize, mode: LockMode) {
        self.endings[slot][mode as usize].fetch_add(1, SeqCst);
    }

    /// Rises by one whenever a lock of that slot ends which opposes `mode`.
    pub fn opposing_endings(&self, slot: usize, mode: LockMode) -> u32 {
        let endings = &self.endings[slot];
        let counts = modes_in(mode.opponents()).map(|it| endings[it as usize].load(SeqCst));
        counts.fold(self.upheavals, u32::wrapping_add)
    }
}
