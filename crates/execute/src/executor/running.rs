//! What a statement can ask about the client's request: when it arrived, and its text.

use std::sync::Arc;

use bytes::Bytes;
use conclave_plan::catalog::require_finalized;
use conclave_plan::stop::{Flow, unsupported};
use conclave_runtime::Bug;
use conclave_value::Value;

use super::Executor;

/// What the client has sent for the step that is running.
#[derive(Default)]
pub enum Running {
    /// A hub does not get the text of a simple query, and a step that resumes a portal has none.
    #[default]
    Unknown,
    Prepared(Arc<dyn AsRef<str> + Send + Sync>),
    /// All its statements.
    Query(Arc<Bytes>),
    /// A procedure goes on after its `COMMIT`.
    Continued,
}

impl Executor<'_> {
    pub(super) fn statement_time(&mut self) -> Flow<i64> {
        require_finalized(self.work.transaction.level(), "statement_timestamp()")?;
        if let Running::Continued = self.running {
            unsupported!("statement_timestamp() after a procedure's COMMIT");
        }
        let (work, is_new) = (&mut *self.work, self.replay_patience.is_none());
        if let Some(arrived) = work.request.arrived {
            if self.engine.runtime().planted(Bug("ReplayHasLatestArrival")) {
                return Ok(arrived);
            } else if is_new {
                work.tape.draws.note_arrival(work.attempt.statement, arrived);
            }
        }
        Ok(work.tape.draws.arrival_of(work.attempt.statement).unwrap_or(work.context.now))
    }

    pub(super) fn current_query(&self) -> Flow<Value> {
        if let Running::Prepared(text) = &self.running {
            return Ok(Value::text((**text).as_ref()));
        }
        self.identity()?;
        match &self.running {
            Running::Query(text) => Ok(Value::text(&*String::from_utf8_lossy(text))),
            _ => unsupported!("current_query() in a portal that is resumed, or after a COMMIT,"),
        }
    }
}
