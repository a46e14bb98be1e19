//! The locks that one attempt has *noted*: those that PostgreSQL would have taken by now.
//!
//! Noting costs no message and keeps nobody out. The layer above makes the notes *real* before an answer
//! that precedes the commit. Otherwise they are only checked, under the latches, by the [`LockCheck`].

use conclave_tree::TreeId;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::{Lock, LockKind, LockMode, SessionId};

/// A new note is compared with so many of the last, which keeps a loop over a few rows from adding any.
const RECENT_NOTES: usize = 4;

/// Room for so many serves the next transaction too.
const KEPT_NOTES_MAX: usize = 32;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Note {
    pub lock: Lock,
    pub mode: LockMode,
    pub tenure: Tenure,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Tenure {
    /// It has been had and given up.
    Past,
    /// Its holders are to be waited for, but it is not to be kept.
    Momentary,
    /// Until the transaction ends.
    Lasting,
}

/// How things stood with a noted lock when the attempt drew a value under it.
#[derive(Clone, Copy)]
pub struct Watch {
    /// The note's position.
    pub note: usize,
    pub slot: usize,
    pub mode: LockMode,
    pub endings: u32,
}

/// For whom notes are checked.
#[derive(Clone, Copy)]
pub struct Claimant {
    pub session: SessionId,
    /// The number of its locker on this member.
    pub locker: Option<u64>,
    /// That of its locker at its origin, if that is another member.
    pub principal: Option<u64>,
}

#[derive(Default)]
pub struct Notes {
    list: Vec<Note>,
    /// These count only from a draw or the commit on.
    deferred: Vec<Note>,
    has_deferred_rows: bool,
    waits_at_commit: usize,
    /// Those of tables, with their positions. That of a table's definition has no mode.
    tables: SmallVec<[(TreeId, Option<LockMode>, usize); 4]>,
    /// So many of the first have been made real.
    pub real: usize,
    /// So many of the first are as they were when answers last left.
    pub told: usize,
    /// So many of the first came before the last draw.
    pub drawn_under: usize,
    pub watches: Vec<Watch>,
    /// While this is present, validation checks the notes.
    pub claimant: Option<Claimant>,
}

pub enum LockVerdict {
    Admitted,
    /// Another may hold one of the locks.
    Locked,
    /// Another may have held a lock since the attempt drew under it.
    Overtaken,
    /// The transaction's origin has given it up, and its locks with it.
    Abandoned,
}

/// The lock table, as a commit sees it.
pub trait LockCheck: Send + Sync {
    /// Called under all the transaction's latches, so it must be quick. It may be called again for the
    /// same commit.
    fn admit(&self, claimant: Claimant, notes: &mut Notes) -> LockVerdict;
}

impl Notes {
    /// Becomes the default, but keeps its list's buffer.
    pub(crate) fn clear(&mut self) {
        self.list.clear();
        self.list.shrink_to(KEPT_NOTES_MAX);
        *self = Self { list: std::mem::take(&mut self.list), ..Self::default() };
    }

    pub fn all(&self) -> &[Note] {
        &self.list
    }

    pub fn len(&self) -> usize {
        self.list.len()
    }

    pub fn is_empty(&self) -> bool {
        self.list.is_empty()
    }

    /// Those that are not real yet.
    pub fn pending(&self) -> impl Iterator<Item = &Note> {
        self.list[self.real..].iter().filter(|note| note.tenure > Tenure::Past)
    }

    pub fn are_real(&self) -> bool {
        self.real == self.list.len()
    }

    #[inline]
    pub fn add(&mut self, note: Note) {
        let Note { lock, mode, .. } = &note;
        if lock.kind == LockKind::Table {
            if self.has_table(lock.tree, *mode) {
                return;
            }
            self.tables.push((lock.tree, Some(*mode), self.list.len()));
        } else if self
            .list
            .iter()
            .rev()
            .take(RECENT_NOTES)
            .any(|it| it.mode == *mode && it.lock == *lock && it.tenure >= note.tenure)
        {
            return;
        }
        if self.list.capacity() == 0 {
            self.list.reserve(8);
        }
        self.list.push(note);
    }

    /// Notes a lasting lock on a table, which most statements find noted already.
    #[inline]
    pub fn add_table(&mut self, tree: TreeId, mode: LockMode) {
        if !self.has_table(tree, mode) {
            self.add(Note { lock: Lock::table(tree), mode, tenure: Tenure::Lasting });
        }
    }

    #[inline]
    fn has_table(&self, tree: TreeId, mode: LockMode) -> bool {
        self.tables.iter().any(|it| (it.0, it.1) == (tree, Some(mode)))
    }

    /// Whether it has a lock on the table under which nobody else can lock or change a row.
    pub fn keeps_lockers_out_of(&self, tree: TreeId) -> bool {
        self.has_table(tree, LockMode::Exclusive) || self.has_table(tree, LockMode::AccessExclusive)
    }

    /// Whether it has a lock on the table for which every change of the definition waits.
    pub fn keeps_definition_of(&self, tree: TreeId) -> bool {
        self.tables.iter().any(|it| it.0 == tree && it.1 != Some(LockMode::AccessShare))
    }

    /// Shares the table's definition, unless it keeps that already.
    pub fn add_definition(&mut self, tree: TreeId) {
        let mode = LockMode::AccessShare;
        if !self.keeps_definition_of(tree) {
            self.tables.push((tree, None, self.list.len()));
            self.list.push(Note { lock: Lock::definition(tree), mode, tenure: Tenure::Lasting });
        }
    }

    pub fn defer(&mut self, note: Note) {
        self.has_deferred_rows |= note.lock.kind == LockKind::Row;
        self.waits_at_commit += usize::from(note.tenure == Tenure::Momentary);
        self.deferred.push(note);
    }

    pub fn has_deferred_rows(&self) -> bool {
        self.has_deferred_rows
    }

    /// Adds those that are to last at least so long. A momentary one is of use only at the commit.
    #[inline]
    pub fn add_deferred(&mut self, least: Tenure) {
        if !self.deferred.is_empty() {
            self.add_due(least);
        }
    }

    fn add_due(&mut self, least: Tenure) {
        let due = Vec::from_iter(self.deferred.extract_if(.., |note| note.tenure >= least));
        due.into_iter().for_each(|note| self.add(note));
    }

    /// How many of the deferred ones are for the commit to wait for others.
    #[inline]
    pub fn waits_at_commit(&self) -> usize {
        self.waits_at_commit
    }

    /// Keeps only the first so many of those, since the changes that needed the rest are undone.
    pub fn undo_waits_at_commit(&mut self, kept: usize) {
        if kept < self.waits_at_commit {
            let mut left = 0..kept;
            self.deferred.retain(|it| it.tenure != Tenure::Momentary || left.next().is_some());
            self.waits_at_commit = kept;
        }
    }

    /// For a rollback to a savepoint.
    pub fn undo_from(&mut self, position: usize) {
        for note in self.list.iter_mut().skip(position) {
            note.tenure = note.tenure.min(Tenure::Momentary);
        }
        self.tables.retain(|it| it.2 < position);
        if position < self.told {
            self.told = 0;
        }
    }

    /// Forgets all from this position on.
    pub fn truncate(&mut self, position: usize) {
        self.undo_from(position);
        self.list.truncate(position);
        self.watches.retain(|watch| watch.note < position);
        (self.real, self.drawn_under) = (self.real.min(position), self.drawn_under.min(position));
    }

    /// For a replay that has caught up: an earlier attempt has waited for what was undone so far.
    pub fn pass_over_undone(&mut self) {
        let undone = self.list.iter_mut().filter(|note| note.tenure == Tenure::Momentary);
        undone.for_each(|note| note.tenure = Tenure::Past);
    }

    pub(crate) fn check(&mut self, table: Option<&dyn LockCheck>) -> LockVerdict {
        match self.claimant {
            Some(claimant) if !self.list.is_empty() || claimant.principal.is_some() => {
                table.expect("whoever claims locks has set their table").admit(claimant, self)
            }
            _ => LockVerdict::Admitted,
        }
    }
}
