//! The check of a commit's notes, and the watch on those under which it has drawn values.
//!
//! A transaction that only notes a lock has it for one instant, that of its commit. A value that it drew earlier
//! would lie outside that tenure: another could take the lock in between, draw a later value and commit first.
//! So the draw remembers how many opposing locks had ended, and the commit requires that no more have.

use std::sync::{Arc, OnceLock, Weak};

use conclave_runtime::Bug;
use conclave_transaction::{
    Admission, Claimant, Lock, LockCheck, LockKind, LockMode, Note, Notes, Result, SessionId,
    Tenure, Watch,
};
use smallvec::SmallVec;

use crate::Locks;
use crate::claim::{Domain, Modes};
use crate::service::{Shared, State};
use crate::slots::{Slots, TakenDomains, slot_of};

type Few<T> = SmallVec<[T; 8]>;

pub(crate) struct Check {
    shared: Weak<Shared>,
    /// Set once it is known which domains have masters. Most commits need no more, and so share no count.
    taken: OnceLock<TakenDomains>,
}

impl Check {
    pub fn of(shared: &Arc<Shared>) -> Self {
        Self { shared: Arc::downgrade(shared), taken: OnceLock::new() }
    }
}

/// What opposes the weak locks on a table is never just noted.
fn orders_draws(note: &Note) -> bool {
    matches!(note.lock.kind, LockKind::Row | LockKind::Key | LockKind::Advisory)
}

/// A commit that only inserts a key need not be counted. Its rivals find the key taken, unless a removal follows.
fn is_counted(note: &Note) -> bool {
    orders_draws(note) && (note.lock.kind != LockKind::Key || note.mode == LockMode::REMOVES_KEY)
}

impl LockCheck for Check {
    fn admit(&self, claimant: Claimant, notes: &mut Notes) -> Admission {
        let is_vacant = |taken: &TakenDomains| {
            claimant.principal.is_none()
                && notes.watches.is_empty()
                && !notes.pending().any(|note| taken.may_have(Domain::of(&note.lock)))
        };
        if self.taken.get().is_some_and(is_vacant) {
            return Admission::Admitted;
        }
        match self.shared.upgrade() {
            None => Admission::Abandoned,
            Some(it) if !it.masters.is_loaded() => Admission::Locked,
            Some(it) if is_vacant(self.taken.get_or_init(|| it.taken.clone())) => {
                Admission::Admitted
            }
            Some(it) => it.admit(claimant, notes),
        }
    }
}

impl Shared {
    fn admit(&self, claimant: Claimant, notes: &mut Notes) -> Admission {
        if claimant.principal.is_none() {
            let slots = self.slots.read();
            if notes.pending().all(|note| slots.is_surely_free(note)) {
                return slots.end_notes(notes);
            }
        }
        let state = self.state.lock();
        let slots = self.slots.read();
        let principal = claimant.principal.map(|number| (claimant.session.origin, number));
        if principal.is_some_and(|it| state.abandoned.contains(&it)) {
            return Admission::Abandoned;
        }
        if !notes.pending().all(|it| slots.is_surely_free(it) || state.is_free_for(claimant, it))
            && !self.runtime.planted(Bug::CommitsIgnoreLocks)
        {
            return Admission::Locked;
        }
        // Whoever commits elsewhere is counted only when its pass is released, which may be after this.
        let is_passed_elsewhere = |Note { lock, mode, .. }: &Note| {
            let opponents = Modes::real(*mode).opponents();
            state.table.rivals(lock, claimant.session, opponents).any(|it| it.keeper != self.me)
        };
        match notes.watches.iter().map(|watch| &notes.all()[watch.note]).any(is_passed_elsewhere) {
            true => Admission::Overtaken,
            false => slots.end_notes(notes),
        }
    }
}

impl State {
    fn is_free_for(&self, claimant: Claimant, note @ Note { lock, mode, .. }: &Note) -> bool {
        let ledger = claimant.locker.and_then(|number| self.ledgers.get(&number));
        let opponents = Modes::pass(*mode).opponents();
        ledger.is_some_and(|ledger| ledger.covers(note))
            || (self.serves(Domain::of(lock))
                && self.table.rivals(lock, claimant.session, opponents).next().is_none())
    }
}

impl Slots {
    fn is_surely_free(&self, Note { lock, mode, .. }: &Note) -> bool {
        let domain = self.domains.get(&Domain::of(lock));
        domain.is_none_or(|it| it.term.is_some() && !self.may_be_opposed(slot_of(lock), *mode))
    }

    /// Present if its domain is served here.
    fn term_of(&self, lock: &Lock) -> Option<u64> {
        Some(self.domains.get(&Domain::of(lock))?.term?.0)
    }

    /// How things stand, if its domain is served here.
    fn watch(&self, position: usize, Note { lock, mode, .. }: &Note) -> Option<Watch> {
        let term = self.term_of(lock)?;
        let endings = self.opposing(&self.endings(slot_of(lock)), *mode);
        Some(Watch { note: position, term, endings })
    }

    fn is_overtaken(&self, notes: &[Note], watches: &[Watch]) -> bool {
        let has_moved = |then: &Watch| {
            let now = self.watch(then.note, &notes[then.note]);
            now.is_none_or(|now| (now.term, now.endings) != (then.term, then.endings))
        };
        watches.iter().any(has_moved)
    }

    /// Checks and counts in one step: it has all the slots concerned from before the first check to the last count.
    fn end_notes(&self, notes: &mut Notes) -> Admission {
        let ending =
            notes.pending().filter(|it| is_counted(it) && self.term_of(&it.lock).is_some());
        let ending: Few<_> = ending.map(|it| (slot_of(&it.lock), it.mode)).collect();
        let mut watched = Few::new();
        for watch in &notes.watches {
            let Note { lock, mode, .. } = &notes.all()[watch.note];
            if self.term_of(lock) != Some(watch.term) {
                return Admission::Overtaken;
            }
            watched.push((slot_of(lock), *mode));
        }

        let mut slots: Few<_> = ending.iter().chain(&watched).map(|it| it.0).collect();
        slots.sort_unstable();
        slots.dedup();
        let mut endings: Few<_> = slots.iter().map(|&slot| self.endings(slot)).collect();
        let at = |slot| slots.binary_search(&slot).expect("it has been listed");

        let mut watches = notes.watches.iter().zip(&watched);
        if watches
            .any(|(then, &(slot, mode))| self.opposing(&endings[at(slot)], mode) != then.endings)
        {
            return Admission::Overtaken;
        }
        ending.into_iter().for_each(|(slot, mode)| endings[at(slot)].count(mode));
        // The commit may yet lack a page and come again, and must not then be overtaken by itself.
        for (watch, (slot, mode)) in notes.watches.iter_mut().zip(watched) {
            watch.endings = self.opposing(&endings[at(slot)], mode);
        }
        Admission::Admitted
    }
}

impl Locks {
    /// Whether a draw must first [watch](Self::watch) some of the notes, or have them made real.
    pub fn needs_watch(notes: &mut Notes) -> bool {
        notes.drawn_under = notes.drawn_under.max(notes.real);
        let is_lasting = |note: &Note| orders_draws(note) && note.tenure == Tenure::Lasting;
        let unseen = &notes.all()[notes.drawn_under..];
        notes.drawn_under += unseen.iter().take_while(|note| !is_lasting(note)).count();
        notes.drawn_under < notes.len()
    }

    /// Whether another session holds one of the noted locks that are mastered here, so that a draw would be in vain.
    pub fn is_any_held(&self, session: SessionId, notes: &Notes) -> bool {
        let mut unseen = notes.all()[notes.drawn_under..].iter().filter(|it| orders_draws(it));
        let slots = self.0.slots.read();
        if unseen.clone().all(|note| slots.is_surely_free(note)) {
            return false;
        }
        drop(slots);
        let table = &self.0.state.lock().table;
        unseen.any(|it| {
            table.rivals(&it.lock, session, Modes::pass(it.mode).opponents()).next().is_some()
        })
    }

    /// Must precede a draw. Returns false if some lock is not mastered here, so that it has to be made real.
    pub fn watch(&self, notes: &mut Notes) -> bool {
        let slots = self.0.slots.read();
        while Self::needs_watch(notes) {
            let note = &notes.all()[notes.drawn_under];
            let Some(watch) = slots.watch(notes.drawn_under, note) else { return false };
            slots.domains[&Domain::of(&note.lock)].note_watch();
            notes.watches.push(watch);
            notes.drawn_under += 1;
        }
        true
    }

    /// For notes that have been made real. Returns whether nobody has had their locks since the draws.
    pub fn end_watches(&self, notes: &mut Notes) -> bool {
        let watches = std::mem::take(&mut notes.watches);
        watches.is_empty() || !self.0.slots.read().is_overtaken(notes.all(), &watches)
    }

    /// Until then no commit with notes is admitted, since any domain may have a master.
    pub async fn loaded(&self) -> Result<()> {
        self.0.masters.loaded().await
    }
}
