//! Keeps the values of sequences and of the clock in the order of the transactions that draw them.
//!
//! A later run may read rows that were committed after an earlier run's draws, so it draws anew. Only a
//! replay repeats the values of statements that have been answered. Those must then write the same rows as
//! before, which a digest tells.

use conclave_plan::catalog::{SchemaVersion, Table};
use conclave_plan::stop::Flow;
use conclave_types::codec;
use conclave_value::{Value, timestamp_of};

use crate::answers::Hasher;
use crate::replay::tape::Source;
use crate::sequence::Drawing;
use crate::work::Work;

/// What one run has read of the schema, and written.
pub struct Order {
    /// The committed version that it has read.
    pub(crate) version: SchemaVersion,
    /// A digest of its rows, as long as it covers them all.
    pub(crate) writes: Option<u64>,
    /// The same after the last step that has drawn.
    pub(crate) writes_with_draws: Option<u64>,
    /// Whether the running step has drawn, from a sequence or the clock.
    pub(crate) has_drawn: bool,
}

impl Default for Order {
    fn default() -> Self {
        Self {
            version: SchemaVersion::default(),
            writes: Some(0),
            writes_with_draws: None,
            has_drawn: false,
        }
    }
}

impl Order {
    pub(crate) fn end_step(&mut self) {
        if std::mem::take(&mut self.has_drawn) {
            self.writes_with_draws = self.writes;
        }
    }
}

fn digest_of(table: &Table, row: &[Value]) -> u64 {
    // An opaque key differs from run to run, and nothing depends on it.
    let values = row.iter().take(table.columns.len()).enumerate();
    let values = Vec::from_iter(values.filter(|(_, value)| !value.is_null()));
    let mut hasher = Hasher::default();
    hasher.add(&codec::encode(&values));
    u128::from_le_bytes(hasher.finish()) as u64
}

impl Work {
    /// Must follow each row that is written, with its new values or else its old ones.
    #[inline]
    pub(crate) fn note_row(&mut self, table: &Table, row: &[Value]) {
        self.attempt.effects.sightings.note_row(row);
        let may_be_checked = self.request.is_interactive || self.answers.is_replaying();
        let writes = &mut self.attempt.effects.order.writes;
        // How a change of schema writes its rows depends on whether the run is a draft.
        let sum = writes.filter(|_| may_be_checked && !self.attempt.catalog.is_private);
        *writes = sum.map(|sum| sum.wrapping_add(digest_of(table, row)));
    }

    /// The same for rows that are written in bulk.
    pub(crate) fn note_bulk(&mut self) {
        self.attempt.effects.order.writes = None;
        self.attempt.effects.sightings.note_bulk();
    }
}

impl Drawing<'_, '_> {
    pub(crate) async fn read_clock(&mut self) -> Flow<i64> {
        self.executor.locking().before_draw().await?;
        self.executor.work.attempt.effects.order.has_drawn = true;
        self.executor.work.tape.naps.note_clock();
        self.executor.work.note_clock_in_draft();
        let repeated = self
            .executor
            .work
            .answers
            .is_replaying()
            .then(|| self.executor.work.tape.draws.repeat(Source::Clock));
        Ok(repeated.flatten().unwrap_or_else(|| {
            let now = timestamp_of(self.executor.engine.runtime().wall_clock());
            self.executor.work.tape.record_anew(
                Source::Clock,
                self.executor.work.attempt.statement,
                now,
            )
        }))
    }
}
