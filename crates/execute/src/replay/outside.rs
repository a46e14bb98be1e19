//! The one gate for what no rollback undoes: a signal, a `setval`, a change of a slot, a reset of the statistics, and a line
//! in the log (invariant 13).
//!
//! 1. It rests on real locks and on confirmed reads. Only [`Executor::ground`] gives the proof of that.
//! 2. Every later run owes it, and gets 40001 unless it comes to the same call ([`Tape::owes_an_effect`]). A line in the log
//!    is not owed: it changes nothing, and tells what one run has truly seen.

use std::collections::BTreeMap;

use conclave_plan::stop::{Flow, RetryCause, Stop, error};
use conclave_runtime::Bug;
use conclave_types::codec;
use conclave_value::{SqlError, SqlState, Value};
use serde::Serialize;

use super::tape::Tape;
use crate::executor::Executor;
use crate::work::Work;

/// Proves that the run has its locks, and that its reads are of one instant and durable.
#[must_use]
pub(crate) struct Grounds(());

/// A statement's number, and what it has called.
pub(crate) struct Call(u32, Vec<u8>);

/// The calls that have been carried out: their results, and how many of those this run has been given.
#[derive(Default)]
pub(crate) struct Deeds(BTreeMap<(u32, Vec<u8>), (Vec<Value>, usize)>);

impl Deeds {
    pub(super) fn rewind(&mut self) {
        self.0.values_mut().for_each(|(_, given)| *given = 0);
    }

    pub(super) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// For a statement that no later run will repeat.
    pub(super) fn forget_from(&mut self, statement: u32) {
        self.0.retain(|(own, _), _| *own < statement);
    }

    fn is_any_owed(&self) -> bool {
        self.0.values().any(|(results, given)| *given < results.len())
    }
}

impl Tape {
    /// Whether an earlier run has done something for good that this one has yet to come to.
    #[inline]
    pub(super) fn owes_an_effect(&self) -> bool {
        self.draws.owes_a_setting() || self.signals.is_any_owed() || self.deeds.is_any_owed()
    }
}

impl Work {
    /// Must precede each such effect. From then on, [`Self::admit_outside_effect`] applies.
    pub(crate) fn begin_outside_effect(&mut self, _: Grounds) {
        self.request.has_outside_effect = true;
    }

    /// Every error passes through here on its way to the client. One that says that the request was not served, and so
    /// has had no effect, becomes 08007 once that may be untrue. One that invites a retry gets a warning.
    pub fn admit_outside_effect(&self, error: SqlError) -> SqlError {
        const HINT: &str = "Look for that effect before you send it again.";
        const EFFECTS: &str = "the transaction was rolled back, but it may have changed a replication slot, set a sequence or sent a signal";
        match error.state {
            _ if !self.request.has_outside_effect => error,
            SqlState::CANNOT_CONNECT_NOW | SqlState::ADMIN_SHUTDOWN => {
                let unknown = error!(TRANSACTION_RESOLUTION_UNKNOWN, "{EFFECTS}");
                unknown.with_detail(error.to_string()).with_hint(HINT)
            }
            SqlState::SERIALIZATION_FAILURE => {
                error.with_hint(format!("Mind that {EFFECTS}. {HINT}"))
            }
            _ => error,
        }
    }

    /// Names a call of the running statement.
    pub(crate) fn call_of(&self, subject: &impl Serialize) -> Call {
        Call(self.attempt.statement, codec::encode(subject))
    }

    /// The result that an earlier run had of this call. Without one it is to be carried out, which only a run may do that
    /// has repeated all that earlier ones have answered and done.
    pub(crate) fn repeat_deed(&mut self, Call(statement, subject): &Call) -> Flow<Option<Value>> {
        if let Some((results, given)) = self.tape.deeds.0.get_mut(&(*statement, subject.clone()))
            && let Some(result) = results.get(*given)
        {
            *given += 1;
            return Ok(Some(result.clone()));
        }
        match self.answers.is_replaying() || self.tape.deeds.is_any_owed() {
            true => Err(Stop::Retry(RetryCause::Diverged)),
            false => Ok(None),
        }
    }

    pub(crate) fn record_deed(&mut self, Call(statement, subject): Call, result: Value) -> Value {
        let (results, given) = self.tape.deeds.0.entry((statement, subject)).or_default();
        results.push(result.clone());
        *given += 1;
        result
    }
}

impl Executor<'_> {
    /// Whether an effect is due at all may rest on reads, and on rows that the client takes to be locked.
    pub(crate) async fn ground(&mut self) -> Flow<Grounds> {
        if !self.engine.runtime().planted(Bug("OutsideEffectsAreUngrounded")) {
            self.locking().make_locks_real().await?;
            self.work.transaction.confirm_midway().await?;
        }
        Ok(Grounds(()))
    }
}
