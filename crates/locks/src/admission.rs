//! The check of a commit's notes, and the watch on those under which it has drawn values.
//!
//! A transaction that only notes a lock has it for one instant, that of its commit. A value that it drew earlier
//! would lie outside that tenure: another could take the lock in between, draw a later value and commit first.
//! So the draw remembers how many opposing locks had ended, and the commit requires that no more have.

use std::sync::atomic::Ordering::{Acquire, Release};
use std::sync::{Arc, Weak};

use conclave_masters::Service;
use conclave_runtime::{Bug, BusyMutex};
use conclave_transaction::{
    Claimant, LockCheck, LockKind, LockMode, LockVerdict, Note, Notes, Result, SessionId, Tenure,
    Watch,
};
use smallvec::SmallVec;

use crate::Locks;
use crate::claim::{Domain, Modes};
use crate::service::{Shared, State};
use crate::slots::{Digest, Slots, slot_of};

pub(crate) struct Check {
    /// Most commits need only this, and so leave the count of references to the rest alone.
    digest: Arc<Digest>,
    shared: Weak<Shared>,
}

/// What opposes the weak locks on a table is never just noted.
fn orders_draws(note: &Note) -> bool {
    matches!(note.lock.kind, LockKind::Row | LockKind::Key | LockKind::Advisory)
}

/// A commit that only inserts a key need not be counted. Its rivals find the key taken, unless a removal follows.
fn is_counted(note: &Note) -> bool {
    orders_draws(note) && (note.lock.kind != LockKind::Key || note.mode == LockMode::REMOVES_KEY)
}

impl Check {
    pub fn of(shared: &Arc<Shared>) -> Self {
        Self { digest: shared.digest.clone(), shared: Arc::downgrade(shared) }
    }
}

impl LockCheck for Check {
    fn admit(&self, claimant: Claimant, notes: &mut Notes) -> LockVerdict {
        if !self.digest.is_loaded.load(Acquire) {
            match self.shared.upgrade() {
                None => return LockVerdict::Abandoned,
                Some(shared) if !shared.masters.is_loaded() => return LockVerdict::Locked,
                Some(_) => self.digest.is_loaded.store(true, Release),
            }
        }
        if claimant.principal.is_none() {
            let is_vacant = |note: &Note| !self.digest.taken.may_have(Domain::of(&note.lock));
            if notes.watches.is_empty() && notes.pending().all(is_vacant) {
                return LockVerdict::Admitted;
            }
            let slots = self.digest.slots();
            if notes.pending().all(|note| slots.is_surely_free(note)) {
                return slots.end_notes(notes);
            }
        }
        self.shared
            .upgrade()
            .map_or(LockVerdict::Abandoned, |it| it.admit_by_table(claimant, notes))
    }
}

/// Nobody keeps the digest up to date any more.
impl Drop for Shared {
    fn drop(&mut self) {
        self.digest.is_loaded.store(false, Release);
    }
}

impl Shared {
    fn admit_by_table(&self, claimant: Claimant, notes: &mut Notes) -> LockVerdict {
        let state = self.state.lock_busy();
        let slots = self.digest.slots();
        let principal = claimant.principal.map(|number| (claimant.session.origin, number));
        if principal.is_some_and(|it| state.abandoned.contains(&it)) {
            return LockVerdict::Abandoned;
        }
        if !notes.pending().all(|it| slots.is_surely_free(it) || state.is_free_for(claimant, it))
            && !self.runtime.planted(Bug("CommitsIgnoreLocks"))
        {
            return LockVerdict::Locked;
        }
        // Whoever commits elsewhere is counted only when its pass is released, which may be after this.
        let is_passed_elsewhere = |Note { lock, mode, .. }: &Note| {
            let opponents = Modes::real(*mode).opponents();
            state.table.rivals(lock, claimant.session, opponents).any(|it| it.keeper != self.me)
        };
        match notes.watches.iter().map(|watch| &notes.all()[watch.note]).any(is_passed_elsewhere) {
            true => LockVerdict::Overtaken,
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
    /// Returns false at a note whose domain is not served here.
    fn watch(&self, notes: &mut Notes) -> bool {
        while Locks::needs_watch(notes) {
            let Note { lock, mode, .. } = &notes.all()[notes.drawn_under];
            let Some(domain) = self.served(Domain::of(lock)) else { return false };
            domain.note_watch();
            let (slot, mode) = (slot_of(lock), *mode);
            let endings = self.opposing_endings(slot, mode);
            notes.watches.push(Watch { note: notes.drawn_under, slot, mode, endings });
            notes.drawn_under += 1;
        }
        true
    }

    fn is_overtaken(&self, watches: &[Watch]) -> bool {
        watches.iter().any(|then| self.opposing_endings(then.slot, then.mode) != then.endings)
    }

    /// It counts before its last check. So of two commits that watch one lock, at least one sees the other.
    fn end_notes(&self, notes: &mut Notes) -> LockVerdict {
        // This check only spares others the counts of a commit that will not be.
        if self.is_overtaken(&notes.watches) {
            return LockVerdict::Overtaken;
        }
        let mut own = SmallVec::<[_; 8]>::new();
        for note @ Note { lock, mode, .. } in notes.pending() {
            let Some(domain) = self.served(Domain::of(lock)) else { continue };
            domain.count_note();
            if is_counted(note) {
                let slot = slot_of(lock);
                self.count_ending(slot, *mode);
                own.push((slot, *mode));
            }
        }
        if notes.watches.is_empty() {
            return LockVerdict::Admitted;
        }
        // It must not be overtaken by itself, neither now nor if it lacks a page and comes again.
        own.sort_unstable_by_key(|it| it.0);
        for Watch { slot, mode, endings, .. } in &mut notes.watches {
            let same = own[own.partition_point(|it| it.0 < *slot)..].iter();
            let opposing = same
                .take_while(|it| it.0 == *slot)
                .filter(|it| mode.opponents() >> it.1 as u8 & 1 == 1);
            *endings = endings.wrapping_add(opposing.count() as u32);
        }
        if self.is_overtaken(&notes.watches) {
            LockVerdict::Overtaken
        } else {
            LockVerdict::Admitted
        }
    }
}

fn unwatched(notes: &Notes) -> impl Iterator<Item = &Note> {
    notes.all()[notes.drawn_under..].iter().filter(|it| orders_draws(it))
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

    /// [Watches](Self::watch) the notes if surely nobody holds their locks. Returns whether that is all done.
    pub fn watch_if_free(&self, notes: &mut Notes) -> bool {
        let slots = self.0.digest.slots();
        unwatched(notes).all(|note| slots.is_surely_free(note)) && slots.watch(notes)
    }

    /// Whether another session holds one of the noted locks that are mastered here, so that a draw would be in vain.
    pub fn is_any_held(&self, session: SessionId, notes: &Notes) -> bool {
        let table = &self.0.state.lock_busy().table;
        unwatched(notes).any(|it| {
            table.rivals(&it.lock, session, Modes::pass(it.mode).opponents()).next().is_some()
        })
    }

    /// Makes this member the master of the noted locks that have none, if it is their home. Returns whether it masters
    /// all. It may have yet to call the roll, which a pass waits for.
    pub async fn master_at_home(&self, notes: &Notes) -> bool {
        let Shared { masters, me, .. } = &*self.0;
        let mut domains = Vec::from_iter(unwatched(notes).map(|note| Domain::of(&note.lock)));
        domains.dedup();
        for domain in domains {
            if self.0.heir(domain) != *me
                || !masters.find(domain, *me).await.is_ok_and(|it| it.0 == *me)
            {
                return false;
            }
        }
        true
    }

    /// Must precede a draw. Returns false if some lock is not mastered here, so that it has to be made real.
    pub fn watch(&self, notes: &mut Notes) -> bool {
        self.0.digest.slots().watch(notes)
    }

    /// For notes that have been made real. Returns whether nobody has had their locks since the draws.
    pub fn end_watches(&self, notes: &mut Notes) -> bool {
        let watches = std::mem::take(&mut notes.watches);
        watches.is_empty() || !self.0.digest.slots().is_overtaken(&watches)
    }

    /// Until then no commit with notes is admitted, since any domain may have a master.
    pub async fn loaded(&self) -> Result<()> {
        self.0.masters.loaded().await
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::AtomicUsize;
    use std::sync::atomic::Ordering::SeqCst;

    use conclave_transaction::Lock;

    use super::*;

    /// The simulator runs one task at a time, so it never puts one commit between another's count and its check.
    #[test]
    fn of_two_threads_that_watch_one_lock_at_most_one_commits() {
        const ROUNDS: usize = 20_000;
        let (lock, mut slots, arrivals) =
            (Lock::advisory(b"k"), Slots::default(), AtomicUsize::new(0));
        slots.serve(Domain::of(&lock));
        let meet = || {
            let both = (arrivals.fetch_add(1, SeqCst) + 1).next_multiple_of(2);
            for spins in (0..).take_while(|_| arrivals.load(SeqCst) < both) {
                if spins > 10_000_u64 {
                    std::thread::yield_now();
                }
            }
        };
        let commits = |_| {
            let mut notes = Notes::default();
            notes.add(Note {
                lock: lock.clone(),
                mode: LockMode::Exclusive,
                tenure: Tenure::Lasting,
            });
            meet();
            assert!(slots.watch(&mut notes));
            meet();
            matches!(slots.end_notes(&mut notes), LockVerdict::Admitted)
        };
        let [first, second] = std::thread::scope(|scope| {
            let threads =
                [(); 2].map(|()| scope.spawn(|| Vec::from_iter((0..ROUNDS).map(commits))));
            threads.map(|it| it.join().unwrap())
        });
        assert!(first.iter().chain(&second).any(|it| *it));
        assert_eq!(first.iter().zip(&second).filter(|it| *it.0 && *it.1).count(), 0);
    }
}
