//! `nextval` of a sequence that others can see.
//!
//! **A value is drawn after all that its run has read or locked before,** or a ledger's latest entry would not
//! have the highest key. So a run takes several values at once only while it learns nothing new, and uses
//! those of an earlier run only if nobody has used the sequence since. The exception is a value that has had
//! an effect outside, which must be repeated.

use std::sync::Arc;

use conclave_plan::catalog::Sequence;
use conclave_plan::stop::{Flow, RetryCause, Stop};
use conclave_runtime::Bug;
use conclave_sequences::{Block, Pause, Version};
use conclave_transaction::{LockMode, TreeId};

use super::{definition_of, stop_for};
use crate::replay::tape::{Position, Source};
use crate::sequence::Drawing;

const BLOCK_LENGTH_MAX: u64 = 1 << 13;
/// A block of a guessed length is this part of what the statement has drawn. That bounds the gaps.
const GUESS_DIVISOR: u64 = 4;

/// What a transaction has from the masters of sequences, across its runs.
#[derive(Default)]
pub(crate) struct Supplies {
    all: Vec<Supply>,
    /// How many rows the list or series that last gave one has left, counting that one.
    pub rows_ahead: u64,
}

struct Supply {
    sequence: Arc<Sequence>,
    /// The latest. It is empty between steps.
    block: Block,
    /// From here on the tape has its values with no gap, and nobody else has looked in between.
    unbroken_from: Position,
    streak: Streak,
    /// For the next run, if this one has lost a reservation.
    pause: Option<Box<Pause>>,
}

/// The draws of one step between which its run has learnt nothing new.
#[derive(Default)]
struct Streak {
    /// See [`Executor::knowledge`].
    knowledge: Option<usize>,
    length: u64,
    /// At the last draw.
    rows_ahead: u64,
    /// The step has had to give up a block, so it no longer counts on the rows ahead.
    is_wary: bool,
}

impl Streak {
    /// Counts a draw, and says how many are likely to come, with this one.
    fn advance(&mut self, rows_ahead: u64) -> u64 {
        let draws_for_each_row =
            std::mem::replace(&mut self.rows_ahead, rows_ahead) == rows_ahead.wrapping_add(1);
        let is_known = draws_for_each_row && self.length > 0 && !self.is_wary;
        self.length += 1;
        if is_known { rows_ahead } else { self.length / GUESS_DIVISOR }.clamp(1, BLOCK_LENGTH_MAX)
    }
}

impl Supplies {
    fn of(&mut self, sequence: &Arc<Sequence>) -> &mut Supply {
        let found = self.all.iter().position(|it| it.sequence.tree == sequence.tree);
        let index = found.unwrap_or_else(|| {
            let (block, unbroken_from, streak, pause) = Default::default();
            self.all.push(Supply {
                sequence: sequence.clone(),
                block,
                unbroken_from,
                streak,
                pause,
            });
            self.all.len() - 1
        });
        &mut self.all[index]
    }

    pub(super) fn pause_of(&self, tree: TreeId) -> Option<&Pause> {
        self.all.iter().find(|it| it.sequence.tree == tree)?.pause.as_deref()
    }

    pub(super) fn set_pause(&mut self, sequence: &Arc<Sequence>, pause: Option<Pause>) {
        self.of(sequence).pause = pause.map(Box::new);
    }

    /// For a run that has come to its end.
    pub fn end_pauses(&mut self) {
        self.all.iter_mut().for_each(|supply| supply.pause = None);
    }

    /// The transaction's own look, which has ended the `version`, does not keep it from using its values again.
    pub(super) fn note_look(&mut self, sequence: &Arc<Sequence>, version: Version) {
        let block = &mut self.of(sequence).block;
        if block.version == version {
            block.version = version.next();
        }
    }
}

impl Drawing<'_, '_> {
    /// Changes whenever the run may have learnt what others have done.
    fn knowledge(&self) -> usize {
        self.executor.work.transaction.read_volume() + self.executor.work.attempt.effects.waits
    }

    /// No value is shown or committed while another transaction is altering the sequence.
    pub(super) fn note_use_of(&mut self, sequence: &Sequence) {
        self.executor.work.transaction.notes_mut().add_table(sequence.tree, LockMode::RowExclusive);
    }

    /// Whether the run is still repeating what has had an effect outside: an answer, or a `setval` of the sequence.
    pub(super) fn must_repeat(&self, sequence: &Sequence) -> bool {
        self.executor.work.answers.is_replaying()
            || self.executor.work.tape.draws.has_more(Source::Setting(sequence.id))
    }

    pub(super) async fn draw_shared(&mut self, sequence: &Arc<Sequence>) -> Flow<i64> {
        self.note_use_of(sequence);
        self.executor.work.transaction.require_committed_reads()?;
        self.executor.locking().before_draw().await?;
        self.executor.work.attempt.effects.order.has_drawn = true;
        let source = Source::Sequence(sequence.tree);
        if self.must_repeat(sequence)
            || self.executor.engine.runtime().planted(Bug("RerunsKeepOldDraws"))
        {
            if let Some(value) = self.executor.work.tape.draws.repeat(source) {
                return Ok(value);
            } else if self.executor.work.tape.draws.has_more(Source::Setting(sequence.id)) {
                return Err(Stop::Retry(RetryCause::Diverged));
            }
        }
        let knowledge = Some(self.knowledge());
        let supply = self.executor.work.tape.supplies.of(sequence);
        if supply.streak.knowledge != knowledge {
            let is_first = std::mem::replace(&mut supply.streak.knowledge, knowledge).is_none();
            supply.streak.length = 0;
            supply.streak.is_wary |= supply.block.left > 0;
            if supply.block.left > 0 || self.executor.work.tape.draws.has_more(source) {
                Box::pin(self.drop_stale_values(sequence)).await?;
            }
            if is_first && self.executor.work.transaction.is_on_snapshot() {
                Box::pin(self.require_current(sequence)).await?;
            }
        }
        let value = self.take_value(sequence).await?;
        // The sequence must not have been replaced, nor this instance evicted, by the time of the draw.
        self.executor.work.transaction.rely_on_reads();
        // Another run may draw anew and leave a gap, which saving one leaf is not worth.
        self.executor.work.transaction.stop_at_hot_leaves(None);
        Ok(value)
    }

    async fn take_value(&mut self, sequence: &Arc<Sequence>) -> Flow<i64> {
        let definition = definition_of(sequence);
        let (source, tape) = (Source::Sequence(sequence.tree), &mut self.executor.work.tape);
        let rows_ahead = tape.supplies.rows_ahead;
        let supply = tape.supplies.of(sequence);
        let count = supply.streak.advance(rows_ahead);
        if let Some(value) = tape.draws.repeat(source) {
            return Ok(value);
        }
        if supply.block.left == 0 {
            let sequences = self.executor.engine.sequences();
            let pause = supply.pause.as_deref();
            let is_simple = count == 1 && pause.is_none();
            let block = match is_simple.then(|| sequences.try_draw(&definition)).flatten() {
                Some(block) => Ok(block),
                None => Box::pin(sequences.draw(&definition, count, pause)).await,
            };
            let block = block.map_err(|error| stop_for(sequence, error))?;
            if (block.last_taken(), block.version) != (supply.block.last, supply.block.version) {
                supply.unbroken_from = tape.draws.position(source);
            }
            supply.block = block;
        }
        Ok(tape.draws.record(source, supply.block.take_one().expect("no new block is empty")))
    }

    /// Leaves only those of an earlier run's values that are as good as new. Taking them leaves no gap.
    async fn drop_stale_values(&mut self, sequence: &Arc<Sequence>) -> Flow<()> {
        let is_latest = self.give_back(sequence).await?;
        let (source, tape) = (Source::Sequence(sequence.tree), &mut self.executor.work.tape);
        let position = tape.draws.position(source);
        if !is_latest || position < tape.supplies.of(sequence).unbroken_from {
            tape.forget_from((source, position), self.executor.work.attempt.statement);
        }
        Ok(())
    }

    /// Empties the block. Returns whether nobody else has used the sequence since that was drawn.
    async fn give_back(&mut self, sequence: &Arc<Sequence>) -> Flow<bool> {
        let Supply { block, pause, .. } = self.executor.work.tape.supplies.of(sequence);
        let (unused, definition) = (*block, definition_of(sequence));
        (block.last, block.left) = (unused.last_taken(), 0);
        let answer =
            self.executor.engine.sequences().give_back(&definition, unused, pause.as_deref()).await;
        let version = answer.map_err(|error| stop_for(sequence, error))?;
        Ok(version.map(|version| block.version = version).is_some())
    }

    /// Has the sequence stand at the run's last value, if nobody has drawn since.
    pub(super) async fn end_block(&mut self, sequence: &Arc<Sequence>) -> Flow<()> {
        if self.executor.work.tape.supplies.of(sequence).block.left > 0 {
            self.executor.engine.runtime().probe("sql: gave back the rest of a block of values");
            Box::pin(self.give_back(sequence)).await?;
        }
        Ok(())
    }

    /// Must follow each step, however it has ended.
    #[inline]
    pub async fn end_draws(&mut self) {
        self.executor.work.attempt.effects.order.end_step();
        let supplies = &mut self.executor.work.tape.supplies.all;
        supplies.iter_mut().for_each(|supply| supply.streak = Streak::default());
        if supplies.iter().any(|supply| supply.block.left > 0) {
            Box::pin(self.end_blocks()).await;
        }
    }

    async fn end_blocks(&mut self) {
        for index in 0..self.executor.work.tape.supplies.all.len() {
            let sequence = self.executor.work.tape.supplies.all[index].sequence.clone();
            // A failure only leaves a gap.
            drop(self.end_block(&sequence).await);
        }
    }

    /// A sequence that has been replaced overlaps its successor. A commit would notice the change of schema,
    /// but nothing checks a run on a snapshot that only reads, or whose answers leave before it commits.
    pub(super) async fn require_current(&mut self, sequence: &Sequence) -> Flow<()> {
        if !self.executor.work.transaction.is_on_snapshot() {
            return Ok(());
        }
        self.executor.locking().make_locks_real().await?;
        let catalog = self.executor.engine.current_catalog().await?;
        let is_current =
            catalog.sequence_by_id(sequence.id).is_some_and(|it| it.tree == sequence.tree);
        if is_current { Ok(()) } else { Err(Stop::Retry(RetryCause::Conflict)) }
    }
}
