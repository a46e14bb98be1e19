//! What one run does outside its transaction, and when that takes effect (invariant 13).

use conclave_plan::protocol::ChangeStage;
use conclave_plan::stop::{Decline, Flow, RetryCause, Stop};

use super::order::Order;
use super::promise::OldReads;
use super::sums::Writes;
use super::tape::Positions;
use crate::executor::stream::FinishedPortals;
use crate::executor::{Executor, Origin};
use crate::locks::advisory::Claims;
use crate::locks::table_lock::Locked;
use crate::sequence::Drawn;
use crate::work::Work;

#[derive(Default)]
pub struct Effects {
    pub(crate) order: Order,
    /// Present if its snapshot is older than its statements may see.
    pub(crate) old_reads: Option<OldReads>,
    pub(crate) sightings: crate::sequence::Sightings,
    /// How often it has slept, or asked for a lock by name.
    pub(crate) waits: usize,
    /// The advisory locks that it takes the session to have, if it has taken or given up any.
    pub locks: Option<Claims>,
    pub(crate) unlocked_queries: Vec<crate::locks::intents::UnlockedQuery>,
    pub(crate) deferral: super::deferral::Deferral,
    pub finished_portals: FinishedPortals,
    /// How many locks it had noted when it came to its `COMMIT`.
    pub(crate) locks_before_commit: Option<usize>,
    /// It has waited for those, so whatever interrupts it now fails that statement.
    pub awaits_only_commit: bool,
    /// The trees in which its queries have asked for `FOR KEY SHARE`, if it is a bulk transaction.
    pub(crate) key_shared: std::collections::BTreeSet<conclave_transaction::TreeId>,
    /// How often its client has gone back to a savepoint.
    pub rollbacks: u64,
    /// The tables that its statements have locked, and whether each of those has been rolled back.
    pub(crate) locked: Vec<Locked>,
    /// The routines of which a call has been excused (`oversight`).
    pub(crate) excused_routines: std::collections::BTreeSet<conclave_plan::catalog::Oid>,
    pub(crate) start_of_step: Option<crate::executor::StartOfStep>,
}

/// How things stood before a step that may be interrupted.
#[derive(Clone)]
pub struct BeforeStep {
    statement: u32,
    positions: Positions,
    drawn: Drawn,
    locks: Option<Claims>,
    noted_locks: usize,
    writes: (Writes, Option<Writes>, u64),
}

impl Work {
    /// For a transaction that stays open, and whose answers are about to leave.
    pub fn settle_locks(&mut self) {
        self.locks.settle(self.transaction.notes_mut());
        self.settle_writes();
        self.age_snapshot();
    }

    /// For a replay that has come to the new steps. What the answered ones write must not have changed unseen.
    /// Even if the new ones `read_nothing`, later requests may.
    pub fn end_replay(&mut self, read_nothing: bool) -> Flow<()> {
        self.transaction.notes_mut().pass_over_undone();
        self.exempt_replay_from_anchor();
        if !self.answers.is_replaying() {
            self.locks.choices.forget_after(self.attempt.statement);
        }
        let has_duties =
            !self.attempt.deferred.is_empty() || self.attempt.portals.iter().any(|it| it.is_held);
        self.require_answered_writes(!read_nothing || self.request.is_interactive || has_duties)
    }

    pub fn before_step(&self) -> BeforeStep {
        let order = &self.attempt.effects.order;
        BeforeStep {
            statement: self.attempt.statement + 1,
            positions: self.tape.draws.positions(),
            drawn: self.attempt.drawn.clone(),
            locks: self.attempt.effects.locks.clone(),
            noted_locks: self.transaction.notes().len(),
            writes: (order.writes, order.writes_with_draws, order.lasting_effects),
        }
    }

    /// No later run will repeat the step, so this one goes on as if it had not begun.
    pub fn forget_step(&mut self, before: BeforeStep) {
        self.tape.forget_since(&before.positions, before.statement);
        (self.attempt.drawn, self.attempt.effects.locks) = (before.drawn, before.locks);
        let order = &mut self.attempt.effects.order;
        (order.writes, order.writes_with_draws, order.lasting_effects) = before.writes;
        order.has_drawn = false;
        self.tape.signals.forget_from(before.statement);
        self.tape.deeds.forget_from(before.statement);
        self.transaction.notes_mut().truncate(before.noted_locks);
        self.attempt.catalog.forget_unsettled_absences();
    }
}

impl Executor<'_> {
    /// Must follow the last of the new steps. Fails unless the run has all that earlier ones have done
    /// for good, and believes in nothing else.
    pub fn require_effects(&mut self) -> Flow<()> {
        self.work.tape.supplies.end_pauses();
        if self.work.tape.owes_an_effect() {
            return Err(Stop::Retry(RetryCause::Diverged));
        }
        self.give_cursors_their_snapshot();
        self.locking().require_locks()
    }

    pub fn has_effects_to_commit(&self) -> bool {
        !self.work.attempt.drawn.own.is_empty()
            || !self.catalog().changes.is_empty()
            || self.catalog().has_table_locks()
    }

    /// Makes them part of the commit. A bulk transaction's guards are left to the transaction that commits it.
    pub async fn commit_effects(&mut self) -> Flow<()> {
        self.outwait_exclusive_locks_on_forgotten_reads().await?;
        self.drawing().store_places()?;
        if self.catalog().changes.is_empty() { Ok(()) } else { self.announce_changes().await }
    }

    /// Has the changes of schema in the audit log before they can be committed.
    async fn announce_changes(&mut self) -> Flow<()> {
        let Origin { client, identity } =
            self.origin.as_mut().ok_or(Stop::declined(Decline::NeedsSession))?;
        let log =
            async { identity.audit(&self.work.attempt.catalog, ChangeStage::Committing, *client) };
        self.engine.runtime().aside(log).await;
        Ok(())
    }
}
