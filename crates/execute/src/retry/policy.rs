//! What follows from each cause of a retry. Nothing here reads a clock, waits or touches a transaction.

use std::time::Duration;

use conclave_plan::stop::RetryCause;
use conclave_transaction::TreeId;

/// How attempts are made. Only [`next`] makes one that differs from the first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Strategy {
    reads: Reads,
    prefers_loads: bool,
    is_interpreted: bool,
    weighs_changes: bool,
    space: Space,
    forgoes_log_of_deletes: bool,
}

/// Within one statement, attempts only ever move down this list.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Reads {
    /// The latest rows, which are validated before each answer.
    #[default]
    Latest,
    /// A snapshot, unless the transaction is known to write.
    Snapshot,
    /// A snapshot, as a bulk transaction that catches up at its commit.
    Bulk,
}

/// What the ingested runs of a bulk transaction have found of the disks, from the most room to the least.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Space {
    #[default]
    Ample,
    /// As the next, and so does a delete of few rows, however wide. Its ingested run would have little in it, and
    /// the rows that lie between would have to be flushed.
    Scarce,
    /// An ingested run takes a whole extent for each tree, so smaller changes go through the leaves.
    Tight,
    /// All changes do, since deleting there may need no room.
    Full,
}

impl Strategy {
    #[inline]
    pub fn reads(&self) -> Reads {
        self.reads
    }

    /// The transaction was too large, so even middling changes are made in bulk.
    #[inline]
    pub(crate) fn prefers_loads(&self) -> bool {
        self.prefers_loads
    }

    /// No statement runs in its lowered form.
    #[inline]
    pub(crate) fn is_interpreted(&self) -> bool {
        self.is_interpreted
    }

    /// The transaction has met rows that differ from its anchor's, so each scan asks whether it would show that.
    #[inline]
    pub(crate) fn weighs_changes(&self) -> bool {
        self.weighs_changes
    }

    pub(crate) fn space(&self) -> Space {
        self.space
    }

    /// Full disks must be emptied, even if that costs the feed's slots.
    pub(crate) fn forgoes_log_of_deletes(&self) -> bool {
        self.forgoes_log_of_deletes
    }

    /// In `READ COMMITTED`, a statement does not inherit the snapshot that an earlier one has needed.
    pub(crate) fn for_new_statements(self) -> Self {
        Self { reads: Reads::Latest, ..self }
    }

    fn reading(self, reads: Reads) -> Self {
        Self { reads: self.reads.max(reads), ..self }
    }
}

/// How things stand after the attempt that has ended.
#[derive(Clone, Copy, Debug, Default)]
pub struct Facts {
    /// The transaction runs where its client is connected, and not on a hub.
    pub is_at_origin: bool,
    /// All its steps have been kept.
    pub is_replayable: bool,
    /// Its loads cannot all be built anew, since the data of a `COPY` is not kept.
    pub spends_a_copy: bool,
    pub expects_writes: bool,
    /// It is bound to the snapshot of its first query.
    pub has_anchor: bool,
    /// Some attempt of this request has had a snapshot that was given up for lack of room.
    pub was_snapshot_too_old: bool,
    /// It is in `READ COMMITTED`, and its new statements can be undone and repeated by themselves.
    pub can_repeat_statements: bool,
    /// A replay may have diverged only because it has left the snapshot on which its queries were planned by cost.
    pub may_need_its_plans: bool,
    pub ingested_runs: IngestedRuns,
    /// It only deletes, and has tried to put the deleted rows' change log on the disks.
    pub has_spilled_log_of_deletes: bool,
    pub contention: Contention,
}

/// What the attempt of a bulk transaction has written as ingested runs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum IngestedRuns {
    #[default]
    None,
    WithoutDeletes,
    WithDeletes,
}

/// The facts that matter only if a conflict has the whole transaction run again.
#[derive(Clone, Copy, Debug, Default)]
pub struct Contention {
    /// The transaction can still be routed, and its rows have got another home since it began.
    pub belongs_elsewhere: bool,
    /// It writes, and is too long or too slow ever to slip in between other writers.
    pub is_outrun: bool,
    /// It keeps losing on tables that its role may not write, whose writers it must not hold up.
    pub loses_on_spared_tables: bool,
    /// It is long by nature, and has kept losing for half of the time that it may be blocked.
    pub is_starving: bool,
    /// It is starving on a table that it writes and has yet to lock.
    pub can_lock_rivals_out: bool,
    /// The serial queue for its kind, if nobody can be waiting for it.
    pub queue: Option<Queue>,
    /// It has just waited in that queue.
    pub has_queued: bool,
    /// It has lost before or is in a serial queue, so its next attempt may get priority.
    pub keeps_losing: bool,
    /// How long the attempt took, if it was slow and is of a user who is not the administrator.
    pub slow_attempt: Option<Duration>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Queue {
    /// The instance's one for writers of many statements.
    OfWide,
    /// One for each tree, for writers that compute too long for a hub. This is the first tree that it has written.
    OfLong(TreeId),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Next {
    pub from: Start,
    pub strategy: Strategy,
    pub wait: Wait,
    pub place: Place,
    pub loss: Loss,
    /// The running statement has ended the attempt by its own doing, so the others get their timeouts anew.
    pub forgives_other_steps: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Start {
    /// The transaction's first step.
    Transaction,
    /// The same, on the snapshot that the last attempt had.
    TransactionOnItsSnapshot,
    /// The first step that has not been answered.
    NewStatements,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Wait {
    Nothing,
    /// Until it is first in this serial queue. That changes the [`Contention`], so [`next`] must then be asked again.
    InQueue(Queue),
    /// Priority holds others up like a short table lock, so a role backs off for an attempt that took this long.
    BackOff(Duration),
    /// Until it has locked the tables that it writes.
    TableLocks,
}

/// Where the next attempt runs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Place {
    Here,
    /// Wherever the router now sends it.
    Home,
    /// The hub declines it.
    Origin,
}

/// How the attempt that has ended counts against the request.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Loss {
    /// Not at all, since something else bounds such attempts.
    Free,
    /// Towards the request's limit on attempts.
    Counted,
    /// Also as a defeat, after which `Transaction::restart` or the bulk transaction takes stronger measures.
    Defeat,
}

/// There is no further attempt, and the client is told this.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum GiveUp {
    /// The error of the cause itself.
    AsRaised,
    SnapshotTooOld,
    DiskFull,
}

type Choice = Result<Next, GiveUp>;

/// Chooses the attempt that follows one which was made by `strategy` and has ended for this `cause`.
pub fn next(cause: RetryCause, strategy: Strategy, facts: &Facts) -> Choice {
    use RetryCause::*;
    let mut next = match cause {
        Conflict | TableLock | WriteOnSnapshot => after_conflict(strategy, facts),
        LongRead => after_conflict(strategy.reading(Reads::Snapshot), facts),

        StaleSnapshot | YieldedLocks | MissedName | EarlyAnswer | StatementTime => {
            by_own_doing(strategy, facts)
        }
        NeedsSnapshot | LockedAfterSnapshot => {
            by_own_doing(strategy.reading(Reads::Snapshot), facts)
        }
        NotLowered => by_own_doing(Strategy { is_interpreted: true, ..strategy }, facts),
        // A reader goes back to the anchor. A writer cannot, but its scans may turn out not to show the change.
        ChangedSinceFirstQuery if facts.is_replayable && !strategy.weighs_changes => {
            let weighs_changes = facts.expects_writes;
            let is_interpreted = strategy.is_interpreted || weighs_changes;
            by_own_doing(Strategy { weighs_changes, is_interpreted, ..strategy }, facts)
        }
        TableUnlocked if facts.is_replayable => {
            Ok(Next { from: Start::TransactionOnItsSnapshot, ..Next::of(strategy, Loss::Counted) })
        }

        Diverged | ChangedSinceFirstQuery if facts.is_at_origin && facts.may_need_its_plans => {
            Ok(in_bulk(strategy, facts))
        }
        Diverged | ChangedSinceFirstQuery => Err(after_lost_reads(facts)),
        NeedsBulk if facts.is_replayable => Ok(in_bulk(strategy, facts).forgiving()),
        // It is too large only because there was no room for its ingested runs.
        TooLarge if strategy.prefers_loads && strategy.space == Space::Full => {
            with_less_space(strategy, facts).map(Next::forgiving).ok_or(GiveUp::DiskFull)
        }
        TooLarge if facts.is_replayable && facts.expects_writes && !strategy.prefers_loads => {
            Ok(in_bulk(Strategy { prefers_loads: true, ..strategy }, facts).forgiving())
        }
        DiskFull => with_less_space(strategy, facts).ok_or(GiveUp::AsRaised),
        TableUnlocked | NeedsBulk | TooLarge => Err(GiveUp::AsRaised),

        HomeMoved => Ok(at_home(strategy)),
        Interrupted | LeftHub | LockWait | TableLockUndone | EarlySnapshot => {
            Ok(Next::of(strategy, Loss::Free))
        }
    }?;
    // Only a snapshot can give a replay the rows of its anchor.
    if facts.has_anchor && next.from != Start::NewStatements {
        next.strategy = next.strategy.reading(Reads::Snapshot);
    }
    Ok(next)
}

impl Next {
    /// From the first step, here and at once.
    fn of(strategy: Strategy, loss: Loss) -> Self {
        Self {
            from: Start::Transaction,
            strategy,
            wait: Wait::Nothing,
            place: Place::Here,
            loss,
            forgives_other_steps: false,
        }
    }

    fn forgiving(self) -> Self {
        Self { forgives_other_steps: true, ..self }
    }
}

/// No rival has won, so no measure is taken against one.
fn by_own_doing(strategy: Strategy, facts: &Facts) -> Choice {
    let again = Next::of(strategy, Loss::Counted);
    if facts.can_repeat_statements {
        Ok(Next { from: Start::NewStatements, ..again })
    } else if facts.is_replayable {
        Ok(again.forgiving())
    } else {
        Err(GiveUp::AsRaised)
    }
}

fn after_conflict(strategy: Strategy, facts: &Facts) -> Choice {
    let (it, again) = (&facts.contention, Next::of(strategy, Loss::Defeat));
    Ok(if facts.can_repeat_statements {
        Next { from: Start::NewStatements, ..again }
    } else if it.belongs_elsewhere {
        // Each further attempt here would take the rows' leaves from their home.
        at_home(strategy)
    } else if !facts.is_replayable {
        return Err(after_lost_reads(facts));
    } else if it.is_outrun || it.loses_on_spared_tables {
        in_bulk(strategy, facts)
    } else if !it.is_starving {
        Next { wait: wait_for_rivals(it), ..again }
    } else if !facts.expects_writes {
        Next { strategy: strategy.reading(Reads::Snapshot), ..again }
    } else if it.can_lock_rivals_out {
        Next { wait: Wait::TableLocks, ..again }
    } else {
        in_bulk(strategy, facts)
    })
}

/// The queue of long writers brings priority too, so the back-off comes after it.
fn wait_for_rivals(it: &Contention) -> Wait {
    match (it.queue, it.has_queued, it.slow_attempt.filter(|_| it.keeps_losing)) {
        (Some(queue @ Queue::OfLong(_)), false, _) | (Some(queue @ Queue::OfWide), false, None) => {
            Wait::InQueue(queue)
        }
        (Some(Queue::OfWide), true, _) | (_, _, None) => Wait::Nothing,
        (_, _, Some(time)) => Wait::BackOff(time),
    }
}

fn after_lost_reads(facts: &Facts) -> GiveUp {
    if facts.was_snapshot_too_old { GiveUp::SnapshotTooOld } else { GiveUp::AsRaised }
}

fn at_home(strategy: Strategy) -> Next {
    Next { place: Place::Home, ..Next::of(strategy, Loss::Free) }
}

/// A bulk transaction needs its session.
fn in_bulk(strategy: Strategy, facts: &Facts) -> Next {
    let place = if facts.is_at_origin { Place::Here } else { Place::Origin };
    Next { place, ..Next::of(strategy.reading(Reads::Bulk), Loss::Defeat) }
}

/// Returns nothing if no attempt could use less.
fn with_less_space(strategy: Strategy, facts: &Facts) -> Option<Next> {
    let with = |space| Strategy { space, ..strategy };
    let strategy = match (strategy.space, facts.ingested_runs) {
        _ if !facts.is_replayable || facts.spends_a_copy => return None,
        (Space::Ample, IngestedRuns::WithDeletes) => with(Space::Scarce),
        (Space::Scarce | Space::Tight, IngestedRuns::WithDeletes) => with(Space::Full),
        (Space::Ample, IngestedRuns::WithoutDeletes) | (Space::Scarce, _) => with(Space::Tight),
        _ if facts.has_spilled_log_of_deletes && !strategy.forgoes_log_of_deletes => {
            Strategy { forgoes_log_of_deletes: true, ..with(Space::Ample) }
        }
        _ => return None,
    };
    Some(Next::of(strategy, Loss::Defeat))
}
