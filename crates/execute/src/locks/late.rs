//! The statements that follow a row lock see the commits of all its earlier holders (journal 1430).
//!
//! A bulk transaction reads a snapshot, so it must have had the lock before that. **A run first takes the row locks that
//! the lost runs have asked for.** Any other lock is *late*. No answer leaves, and no run takes its place at its snapshot,
//! unless all that was read after a late lock is shown to be unchanged once the lock is held.
//!
//! A transaction may find new rows to lock in every run. It then first *closes* their table to other lockers: until it
//! has those rows, or, if that does not help, for a whole run.

use std::collections::{BTreeMap, BTreeSet};

use conclave_locks::Claim;
use conclave_plan::stop::{Abort, Flow, RetryCause, Stop, not_serializable};
use conclave_runtime::Bug;
use conclave_transaction::{Lock, LockKind, LockMode, Note, Tenure, TreeId};
use conclave_types::HashSet;

use super::access::Patience;
use super::oversight::Title;
use crate::change::Changer;
use crate::locks::taking::Locking;
use crate::work::Work;

/// More parents than this are the transaction's input, and not how it takes turns with others.
const FEW_PARENTS: usize = 64;

/// What the next run does about the rows of one table. Each step follows a run that the one before has not saved.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Measure {
    TakeRows,
    /// The run ends as soon as it knows its rows.
    CloseToFindRows,
    /// The run opens the table once it finds that it has its rows.
    CloseUntilRowsAreFound,
    CloseThroughout,
}

#[derive(Default)]
pub(crate) struct LateLocks {
    // What earlier runs have taught.
    measures: BTreeMap<TreeId, Measure>,
    /// The locks that a statement has followed, in order. Only those of the trees with measures are taken first.
    wanted: Vec<Claim>,
    known: HashSet<Claim>,
    /// That of the last statement which has followed one.
    patience: Patience,
    /// How often its locker had waited before this run's snapshot.
    earlier_waits: u32,
    /// The tables that have been closed since before that snapshot.
    closed: BTreeSet<TreeId>,
    run: Run,
}

#[derive(Default)]
struct Run {
    /// The trees in which its queries have locked rows.
    asked: BTreeSet<TreeId>,
    /// Those in which it has got a lock on a row, each with whether that was only for a key's sake.
    gained: BTreeSet<(TreeId, bool)>,
    /// So many of its notes have been followed by a statement.
    followed: usize,
    /// The trees with late locks, but for those that only foreign keys have taken.
    late: BTreeSet<TreeId>,
    /// The trees of those, and their number.
    late_parents: (BTreeSet<TreeId>, usize),
    /// The watches from this one on have followed a late lock, and have yet to be checked.
    first_watch: Option<usize>,
    /// Answers have left that rest on its snapshot.
    has_answered: bool,
}

fn closure(tree: TreeId) -> Claim {
    Claim::real(Lock::table(tree), LockMode::Exclusive)
}

impl LateLocks {
    pub(crate) fn begin_run(&mut self) {
        self.run = Run::default();
    }

    pub(super) fn has_asked_for_rows_of(&self, tree: TreeId) -> bool {
        self.run.asked.contains(&tree)
    }

    fn want(&mut self, claim: Claim) {
        if self.known.insert(claim.clone()) {
            self.wanted.push(claim);
        }
    }

    /// For a run that is lost to its late locks in this tree.
    fn escalate(&mut self, tree: TreeId) {
        let next = match self.measures.get(&tree) {
            None => Measure::TakeRows,
            Some(Measure::TakeRows) => Measure::CloseToFindRows,
            Some(_) => Measure::CloseThroughout,
        };
        self.measures.insert(tree, next);
    }

    /// For a run that has ended for any reason. What its queries have locked is meant to keep others out.
    fn end_run(&mut self) {
        for &tree in &self.run.asked {
            self.measures.entry(tree).or_insert(Measure::TakeRows);
        }
    }
}

impl Work {
    /// For a bulk transaction whose query locks a row.
    pub(super) fn note_asked_row(&mut self, tree: TreeId) {
        self.bulk_transaction().late_locks.run.asked.insert(tree);
    }

    /// Must precede a request for the claims.
    pub(super) fn note_late_claims(&mut self, claims: &[Claim]) {
        let Some(bulk_transaction) = &mut self.bulk_transaction else { return };
        let state = &mut bulk_transaction.late_locks;
        for claim in claims.iter().filter(|it| it.lock.kind == LockKind::Row && it.is_real()) {
            let is_for_key = claim.modes == conclave_locks::Modes::real(LockMode::FOR_KEY_SHARE);
            let kind = (claim.lock.tree, is_for_key);
            if !state.run.gained.contains(&kind)
                && !self.locks.locker().is_some_and(|it| it.has(claim))
            {
                state.run.gained.insert(kind);
            }
        }
    }

    fn waits(&self) -> u32 {
        self.locks.locker().map_or(0, |it| it.waits())
    }

    fn has_waited_in_run(&mut self) -> bool {
        self.waits() != self.bulk_transaction().late_locks.earlier_waits
    }

    /// The trees whose late locks bind the run. A foreign key's lock on a parent is hardly ever a way to take turns.
    /// So it counts only if the run has had to wait, or if another run is cheap and cannot be seen.
    fn trees_with_late_locks(&mut self) -> BTreeSet<TreeId> {
        let (has_waited, is_replayable) = (self.has_waited_in_run(), self.history.is_replayable);
        let LateLocks { run, measures, .. } = &self.bulk_transaction().late_locks;
        let (parents, count) = &run.late_parents;
        let is_cheap = *count <= FEW_PARENTS && is_replayable && !run.has_answered;
        let counts = |tree: &&TreeId| has_waited || (is_cheap && !measures.contains_key(tree));
        run.late.iter().chain(parents.iter().filter(counts)).copied().collect()
    }

    fn open_table(&mut self, tree: TreeId) {
        if self.bulk_transaction().late_locks.closed.remove(&tree)
            && !self.transaction.notes().keeps_lockers_out_of(tree)
            && let Some(release) = self.locks.locker().map(|it| it.release(vec![closure(tree)]))
        {
            self.locks.note_release(release);
        }
    }
}

impl Locking<'_, '_> {
    /// Must precede a bulk transaction's snapshot, and the table locks for that: the rows' holders would wait for those.
    pub async fn take_rows_of_lost_runs(&mut self) -> Flow<()> {
        let work = &mut *self.executor.work;
        work.bulk_transaction().late_locks.end_run();
        let LateLocks { measures, wanted, patience, .. } = &work.bulk_transaction().late_locks;
        let closed = measures.iter().filter(|it| *it.1 > Measure::TakeRows).map(|it| *it.0);
        let (closed, patience) = (BTreeSet::from_iter(closed), *patience);
        let rows = wanted.iter().filter(|it| measures.contains_key(&it.lock.tree)).cloned();
        let claims = Vec::from_iter(closed.iter().copied().map(closure).chain(rows));
        if !claims.is_empty() {
            self.executor.engine.runtime().probe("sql: a draft took its rows first");
            let own = self.executor.replay_patience.replace(patience);
            let outcome = self.take(&claims, false).await;
            self.executor.replay_patience = own;
            outcome?;
        }
        let waits = self.executor.work.waits();
        let state = &mut self.executor.work.bulk_transaction().late_locks;
        (state.closed, state.earlier_waits) = (closed, waits);
        Ok(())
    }

    /// Must precede each statement of a bulk transaction that reads a table.
    pub(crate) fn follow_row_locks(&mut self) -> Flow<()> {
        let work = &mut *self.executor.work;
        let count = work.transaction.notes().len();
        let first = std::mem::replace(&mut work.bulk_transaction().late_locks.run.followed, count);
        // A replay has had its locks since before it was first answered.
        if first >= count
            || work.answers.is_replaying()
            || work.has_asked_for_one_snapshot()
            || self.executor.engine.runtime().planted(Bug("BulkIgnoresLateLocks"))
        {
            return Ok(());
        }
        let is_open_row = |it: &&Note| {
            (it.lock.kind, it.tenure) == (LockKind::Row, Tenure::Lasting)
                && !self.executor.has_kept_readers_off(&it.lock)
        };
        let notes = self.executor.work.transaction.notes().all()[first..].iter();
        let notes = Vec::from_iter(notes.filter(is_open_row).cloned());
        let mut closed = BTreeMap::new();
        for note in notes {
            if let Some(is_held) = self.follow_row_lock(&note) {
                *closed.entry(note.lock.tree).or_insert(true) &= is_held;
            }
        }
        closed.into_iter().try_for_each(|(tree, has_all)| self.review_closure(tree, has_all))
    }

    /// If the row's table is closed, returns whether the lock is held.
    fn follow_row_lock(&mut self, Note { lock, mode, .. }: &Note) -> Option<bool> {
        let Work { bulk_transaction, transaction, locks, attempt, .. } = &mut *self.executor.work;
        let bulk_transaction = bulk_transaction.as_mut().expect("it is a draft");
        let (state, claim) = (&mut bulk_transaction.late_locks, Claim::real(lock.clone(), *mode));
        let has = |claim: &Claim| locks.locker().is_some_and(|it| it.has(claim));
        let (tree, is_held, is_for_key) =
            (lock.tree, has(&claim), *mode == LockMode::FOR_KEY_SHARE);
        // One that is held outlasts the run anyway, and may have been only tried.
        if !is_held {
            state.patience = Patience::of(&attempt.configuration);
            state.want(claim);
        }
        if state.closed.contains(&tree) && has(&closure(tree)) {
            return Some(is_held);
        } else if is_held && !state.run.gained.contains(&(tree, is_for_key)) {
            return None;
        }
        let run = &mut state.run;
        run.first_watch.get_or_insert(bulk_transaction.watches.len());
        transaction.list_further_reads();
        if is_for_key && !run.asked.contains(&tree) {
            run.late_parents.0.insert(tree);
            run.late_parents.1 += 1;
        } else {
            run.late.insert(tree);
            transaction.rely_on_key(tree, &lock.key);
        }
        None
    }

    fn review_closure(&mut self, tree: TreeId, has_all_rows: bool) -> Flow<()> {
        let work = &mut *self.executor.work;
        let is_replayable = work.history.is_replayable;
        let LateLocks { measures, run, .. } = &mut work.bulk_transaction().late_locks;
        let measure = measures.get_mut(&tree).expect("only a measure closes a table");
        match *measure {
            Measure::CloseThroughout => {}
            _ if has_all_rows => work.open_table(tree),
            Measure::CloseToFindRows if is_replayable && !run.has_answered => {
                *measure = Measure::CloseUntilRowsAreFound;
                return Err(Stop::Retry(RetryCause::TableLock));
            }
            _ => *measure = Measure::CloseThroughout,
        }
        Ok(())
    }

    /// For a bulk transaction that is to commit at its snapshot, and has its passes.
    pub(crate) async fn catch_up_with_holders_at_commit(&mut self) -> Flow<()> {
        let work = &mut *self.executor.work;
        let has_waited = work.has_waited_in_run();
        let LateLocks { run, closed, .. } = &work.bulk_transaction().late_locks;
        if (has_waited && !run.asked.is_empty())
            || !closed.is_empty()
            || !work.trees_with_late_locks().is_empty()
        {
            self.make_locks_real().await?;
            self.catch_up_with_holders_of_rows(false).await?;
        }
        Ok(())
    }

    /// Must precede the last answers to a request, and those that leave `midway`. All its locks must be real.
    #[inline]
    pub(crate) async fn catch_up_with_holders_of_rows(&mut self, is_midway: bool) -> Flow<()> {
        match self.executor.work.is_bulk_transaction() {
            true => Box::pin(self.require_reads_under_locks(is_midway)).await,
            false => Ok(()),
        }
    }

    async fn require_reads_under_locks(&mut self, is_midway: bool) -> Flow<()> {
        let work = &mut *self.executor.work;
        let (late, watch_count) = (work.trees_with_late_locks(), work.watch_count());
        let (count, is_replayable) = (work.transaction.notes().len(), work.history.is_replayable);
        let state = &mut work.bulk_transaction().late_locks;
        let has_answered = std::mem::replace(&mut state.run.has_answered, true);
        let first_watch =
            state.run.first_watch.as_mut().map(|it| std::mem::replace(it, watch_count));
        state.run.followed = state.run.followed.min(count);
        // Once some of a result has left, no run could follow if the rest has changed.
        let is_first_loss = late.iter().any(|tree| !state.measures.contains_key(tree));
        let goes_again = is_midway && is_first_loss && is_replayable && !has_answered;
        for tree in state.closed.clone() {
            // It may have let go of the table while it waited for another.
            if !work.locks.locker().is_some_and(|it| it.has(&closure(tree))) {
                return Err(Stop::Retry(RetryCause::Conflict));
            }
            work.open_table(tree);
        }
        if late.is_empty() {
            work.transaction.forget_further_reads();
        } else if goes_again || !self.do_later_reads_stand(first_watch).await? {
            return Err(self.lose_to_late_locks(&late));
        }
        if !is_midway {
            let state = &mut self.executor.work.bulk_transaction().late_locks;
            (state.wanted, state.known, state.measures) = Default::default();
        }
        Ok(())
    }

    async fn do_later_reads_stand(&mut self, first_watch: Option<usize>) -> Flow<bool> {
        let work = &mut *self.executor.work;
        let first_watch = first_watch.expect("it is set by the first late lock");
        if !work.transaction.has_further_reads() && first_watch >= work.watch_count() {
            return Ok(true);
        }
        let round = work.transaction.open_round().await?;
        let stand = work.transaction.do_further_reads_stand(&round).await?
            && Changer::new(self.executor).do_conditions_stand(first_watch, &round).await?;
        if !stand {
            self.executor.work.transaction.declare_stale();
        }
        Ok(stand)
    }

    fn lose_to_late_locks(&mut self, trees: &BTreeSet<TreeId>) -> Stop {
        let work = &mut *self.executor.work;
        let base = work.bulk_transaction().base.clone();
        for &tree in trees {
            let table = base.tables().find(|it| it.storage_id() == tree);
            let may_close = table.is_some_and(|it| work.title_to(it) == Title::Full);
            let has_lost_often = work.bulk_transaction().has_lost_often();
            let state = &mut work.bulk_transaction().late_locks;
            if may_close || !state.measures.contains_key(&tree) {
                state.escalate(tree);
            } else if has_lost_often {
                let detail =
                    "It keeps finding new rows to lock, in a table that its role may not change.";
                return Stop::Abort(Abort::Lost(not_serializable(detail)));
            }
        }
        Stop::Retry(RetryCause::Conflict)
    }
}
