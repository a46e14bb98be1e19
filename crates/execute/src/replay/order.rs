//! Keeps the values of sequences and of the clock in the order of the transactions that draw them.
//!
//! A later run may read rows that were committed after an earlier run's draws, so it draws anew. Only a
//! replay repeats the values of statements that have been answered. Those must then write the same rows as
//! before (`writes`).

use conclave_plan::catalog::SchemaVersion;
use conclave_plan::stop::Flow;
use conclave_value::timestamp_of;

use crate::replay::sums::Writes;
use crate::replay::tape::Source;
use crate::replay::writes::Sum;
use crate::sequence::Drawing;

/// What one run has read of the schema, and written.
#[derive(Default)]
pub struct Order {
    /// The committed version that it has read.
    pub(crate) version: SchemaVersion,
    /// The latest that it has been checked against for revocations.
    pub(crate) heeded_version: SchemaVersion,
    pub(crate) writes: Writes,
    /// The same after the last step that has drawn.
    pub(crate) writes_with_draws: Option<Writes>,
    pub(super) lasting_effects: u64,
    pub(super) sum_before_step: Sum,
    /// It has written something that is not in these sums.
    pub(super) has_unsummed: bool,
    /// It has been compared at the last answer that has left in the middle of the request.
    pub(super) is_past_last_answer: bool,
    /// Whether the running step has drawn, from a sequence or the clock.
    pub(crate) has_drawn: bool,
}

impl Order {
    pub(crate) fn end_step(&mut self) {
        if std::mem::take(&mut self.has_drawn) {
            self.writes_with_draws = Some(self.writes);
        }
    }
}

impl Drawing<'_, '_> {
    pub(crate) async fn read_clock(&mut self) -> Flow<i64> {
        self.executor.locking().before_draw().await?;
        let day = self.executor.engine.database().clock().day();
        if day.is_in_doubt() {
            Box::pin(day.compare()).await;
        }
        self.executor.work.attempt.effects.order.has_drawn = true;
        self.executor.work.tape.naps.note_clock();
        self.executor.work.note_clock_in_bulk_transaction();
        let repeated = self
            .executor
            .work
            .answers
            .is_replaying()
            .then(|| self.executor.work.tape.draws.repeat(Source::Clock));
        Ok(repeated.flatten().unwrap_or_else(|| {
            let clock = self.executor.engine.database().clock();
            let now = timestamp_of(clock.stamp());
            self.executor.work.history.latest_time = now;
            self.executor.work.tape.record_anew(
                Source::Clock,
                self.executor.work.attempt.statement,
                now,
            )
        }))
    }
}
