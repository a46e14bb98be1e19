//! A statement that has been answered commits what it has worked out, or nothing.
//!
//! No answer need show that. So a run sums up all that it changes or locks (`sums`), and one that repeats answers must come
//! to the same sum before it goes on. **An answer leaves before the commit only from a run that was summed.** A request that
//! is expected to end its transaction saves itself that work. The two exits check the guess: [`Work::require_open_form`]
//! at the end of a request, and `Work::require_sum` in the middle of one.
//!
//! The sum lacks the values of deferred rows, until a value is next drawn, and the columns that an update leaves alone.
//! Those can come from a later commit. So they count too while the transaction has an anchor or a cursor, which must show none.

use conclave_plan::catalog::Table;
use conclave_plan::stop::{Flow, RetryCause, Stop};
use conclave_runtime::{Bug, Runtime};
use conclave_transaction::LockMode;
use conclave_types::Level;
use conclave_value::Value;
use serde::{Deserialize, Serialize};

use super::sums::{RowSums, Writes, hash_of};
use crate::work::Work;

/// What a run has written up to some answer.
#[derive(Clone, Copy, Default)]
pub(super) struct Sum {
    ordered: u64,
    images: u64,
}

/// The sums of the statements that have been answered.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct AnsweredWrites {
    /// For other members.
    unordered: Option<u64>,
    /// The same, from level 7 on.
    ordered: Option<u64>,
    /// Present if this member has given the answers.
    #[serde(skip)]
    own: Option<Sum>,
}

/// The sums of the answers that have left in the middle of a request.
#[derive(Default)]
pub struct EarlyWrites {
    /// Up to the request's `answered_steps`.
    before_step: Sum,
    /// Up to the last row or notice that has left.
    at_last_answer: Option<Sum>,
}

fn require(is_same: bool) -> Flow<()> {
    if is_same { Ok(()) } else { Err(Stop::Retry(RetryCause::Diverged)) }
}

impl Work {
    /// Whether the running statement is, or has been, answered before the commit.
    #[inline]
    pub(crate) fn sums_writes(&self) -> bool {
        self.request.is_interactive || self.request.may_answer_early || self.answers.is_replaying()
    }

    /// The only way to the sums, so that a run knows whether it has left something out.
    #[inline]
    fn sums(&mut self) -> Option<&mut Writes> {
        let (is_summed, order) = (self.sums_writes(), &mut self.attempt.effects.order);
        order.has_unsummed |= !is_summed;
        is_summed.then_some(&mut order.writes)
    }

    /// Must follow each change of a single row.
    #[inline]
    pub(crate) fn note_row(
        &mut self,
        table: &Table,
        (old, new): (Option<&[Value]>, Option<&[Value]>),
        is_deferred: bool,
    ) {
        if new.or(old).is_none() {
            return;
        }
        let is_shared = is_deferred && self.shares_trees_of(table);
        match self.sums() {
            Some(sums) if is_deferred => sums.add_deferred((table, is_shared), old, new),
            Some(sums) => sums.add_changes(RowSums::of(table, old, new)),
            None => {}
        }
    }

    /// Must follow that for an insert which only a rollback has kept from being deferred.
    pub(crate) fn note_insert_after_undone_deferral(
        &mut self,
        table: &Table,
        new: Option<&[Value]>,
    ) {
        if let Some(sums) = self.sums() {
            sums.defer_in_unordered(RowSums::of(table, None, new));
        }
    }

    /// The same for rows that are written in bulk.
    pub(crate) fn note_bulk(&mut self, changes: RowSums) {
        self.sums().into_iter().for_each(|sums| sums.add_changes(changes));
    }

    /// The same for whatever else the commit will do, such as a change of schema or a notification.
    pub(crate) fn note_effect(&mut self, effect: &impl Serialize) {
        if let Some(sums) = self.sums() {
            sums.add(hash_of(effect));
            sums.begin_phase();
        }
    }

    /// The same for one whose place among the others does not matter, such as a lock.
    pub(crate) fn note_unordered_effect(&mut self, effect: &impl Serialize) {
        self.sums().into_iter().for_each(|sums| sums.add(hash_of(effect)));
    }

    /// The same for a row that a query locks.
    #[inline]
    pub(crate) fn note_locked_row(&mut self, table: &Table, key: &[u8], mode: LockMode) {
        if mode == LockMode::FOR_KEY_SHARE && self.is_bulk_transaction() {
            self.attempt.effects.key_shared.insert(table.storage_id());
        }
        if self.sums().is_some() {
            // The opaque key of a row that it has inserted differs from run to run.
            let lasts = !table.key.is_empty()
                || (self.shares_trees_of(table)
                    && !self.attempt.written.contains(&table.storage_id()));
            self.note_unordered_effect(&(&table.name, lasts.then_some(key), mode));
        }
    }

    /// The same for what no rollback to a savepoint undoes, but only its reverse.
    pub(crate) fn note_lasting_effect(&mut self, effect: &impl Serialize, is_reverse: bool) {
        if self.sums().is_some() {
            let sum = &mut self.attempt.effects.order.lasting_effects;
            let hash = hash_of(effect);
            *sum = if is_reverse { sum.wrapping_sub(hash) } else { sum.wrapping_add(hash) };
        }
    }

    /// What counts beside the changes, in both forms of the sum.
    fn sum_of_rest(&self) -> u64 {
        let order = &self.attempt.effects.order;
        order.writes_with_draws.map_or(0, |it| it.deferred).wrapping_add(order.lasting_effects)
    }

    fn sum(&self) -> Sum {
        let Writes { ordered, images, .. } = self.attempt.effects.order.writes;
        Sum { ordered: ordered.wrapping_add(self.sum_of_rest()), images }
    }

    fn unordered_sum(&self) -> u64 {
        self.attempt.effects.order.writes.unordered.wrapping_add(self.sum_of_rest())
    }

    /// Whether it has promised to show no later commit, which one of its own rows could carry.
    fn shows_the_past(&self) -> bool {
        self.transaction.has_anchor() || !self.tape.openings.is_empty()
    }

    fn require_same(&self, then: Sum) -> Flow<()> {
        let now = self.sum();
        require(
            then.ordered == now.ordered && (then.images == now.images || !self.shows_the_past()),
        )
    }

    /// Has the new steps run again, with all their writes summed, unless no replay could follow anyway.
    fn run_again_summed(&mut self, runtime: &Runtime) -> Flow<()> {
        if !self.history.is_replayable || runtime.planted(Bug("UnsummedAnswersLeave")) {
            return Ok(());
        }
        runtime.probe("sql: ran again to answer early");
        (self.request.may_be_rerouted, self.attempt.effects.order.has_unsummed) = (false, false);
        self.tape.forget_unsummed_loads();
        Err(Stop::Retry(RetryCause::EarlyAnswer))
    }

    /// Must precede the last answers to a request that leaves its transaction open. One that was expected to end it has
    /// failed before its `COMMIT`, and has kept nothing of what an open transaction needs.
    pub fn require_open_form(&mut self, runtime: &Runtime) -> Flow<()> {
        match std::mem::replace(&mut self.request.is_interactive, true) {
            true => Ok(()),
            false => self.run_again_summed(runtime),
        }
    }

    /// Must precede answers that leave in the middle of a request.
    pub(crate) fn require_sum(&mut self, runtime: &Runtime) -> Flow<()> {
        self.request.may_answer_early = true;
        match self.attempt.effects.order.has_unsummed {
            true => self.run_again_summed(runtime),
            false => Ok(()),
        }
    }

    /// For a transaction that stays open, and whose answers are about to leave.
    pub(super) fn settle_writes(&mut self) {
        assert!(self.request.is_interactive, "invariant 13: it stays open, and was not summed");
        let sum = self.sum();
        self.locks.choices.writes = AnsweredWrites {
            unordered: Some(self.unordered_sum()),
            ordered: (self.transaction.level() >= Level::V0_7).then_some(sum.ordered),
            own: Some(sum),
        };
    }

    /// For a replay that has come to the new steps. Unless those `may_read`, nothing can show its own rows any more.
    pub(super) fn require_answered_writes(&self, may_read: bool) -> Flow<()> {
        let AnsweredWrites { unordered, ordered, own } = self.locks.choices.writes;
        // Release 0.5 has sent something else in its place.
        let ordered = ordered.filter(|_| self.transaction.level() >= Level::V0_7);
        match (own, ordered) {
            (Some(own), _) if may_read => self.require_same(own),
            (Some(Sum { ordered, .. }), _) | (None, Some(ordered)) => {
                require(ordered == self.sum().ordered)
            }
            (None, None) => require(unordered.unwrap_or(0) == self.unordered_sum()),
        }
    }

    /// For answers that leave in the middle of a request. The steps before the running one are then answered for good.
    pub(crate) fn settle_earlier_steps(&mut self) {
        self.request.answered_steps = self.attempt.step;
        let before_step = self.attempt.effects.order.sum_before_step;
        self.request.early_writes = EarlyWrites { before_step, at_last_answer: None };
    }

    /// Must precede each step.
    #[inline]
    pub(crate) fn require_earlier_steps(&mut self) -> Flow<()> {
        let is_due = self.attempt.step > 0 && self.attempt.step == self.request.answered_steps;
        self.attempt.effects.order.sum_before_step = self.sum();
        if is_due { self.require_same(self.request.early_writes.before_step) } else { Ok(()) }
    }

    /// For a row or a notice that has just left. It too may tell of a write, as with `RETURNING`.
    pub(crate) fn settle_last_answer(&mut self) {
        self.request.early_writes.at_last_answer = Some(self.sum());
        self.attempt.effects.order.is_past_last_answer = true;
    }

    /// Must follow each row and each notice.
    #[inline]
    pub(crate) fn require_last_answer(&mut self) -> Flow<()> {
        match self.request.early_writes.at_last_answer {
            Some(then) if !self.answers.is_replaying() => {
                let order = &mut self.attempt.effects.order;
                let is_past = std::mem::replace(&mut order.is_past_last_answer, true);
                if is_past { Ok(()) } else { self.require_same(then) }
            }
            _ => Ok(()),
        }
    }
}

#[cfg(test)]
mod tests {
    use conclave_types::codec;

    use super::*;

    #[test]
    fn golden_bytes_of_answered_writes() {
        let own = Some(Sum { ordered: 8, images: 9 });
        let writes = AnsweredWrites { unordered: Some(7), ordered: None, own };
        assert_eq!(codec::encode(&writes), b"\x01\x07\0");
        assert_eq!(
            codec::encode(&AnsweredWrites { ordered: Some(8), ..writes }),
            b"\x01\x07\x01\x08"
        );
    }
}
