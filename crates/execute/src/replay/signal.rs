//! `pg_cancel_backend` and `pg_terminate_backend`.
//!
//! Nothing undoes a signal. So every later run must choose the same sessions, and sends them nothing. That it
//! can, it is shown the sessions as they were when they were chosen.

use std::collections::BTreeMap;
use std::sync::Arc;

use conclave_plan::protocol::Severity;
use conclave_plan::stop::{Flow, RetryCause, Stop, error};
use conclave_value::Value;

use crate::activity::{Pid, Report, Signal, send_signal};
use crate::executor::Executor;

/// With its texts, a report takes about so many times its own size at most.
const REPORT_WEIGHT: usize = 6;

/// Those that have reached a session, by the statements that sent them.
#[derive(Default)]
pub struct Signals(BTreeMap<(u32, Pid, Signal), Sent>);

struct Sent {
    times: u64,
    /// How many of those this run has come to.
    repeated: u64,
    /// Counts the entries that were made before it.
    turn: usize,
    /// The last survey before the first, and the statement that made that.
    survey: Option<(u32, Arc<[Report]>)>,
}

impl Sent {
    fn is_owed(&self) -> bool {
        self.repeated < self.times
    }
}

impl Signals {
    pub(crate) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub(crate) fn rewind(&mut self) {
        self.0.values_mut().for_each(|sent| sent.repeated = 0);
    }

    pub(crate) fn is_any_owed(&self) -> bool {
        self.0.values().any(Sent::is_owed)
    }

    /// For a statement that no later run will repeat.
    pub(crate) fn forget_from(&mut self, statement: u32) {
        self.0.retain(|&(own, ..), _| own < statement);
    }

    /// The survey that this statement made for the next signal that is owed.
    pub(crate) fn survey_of(&self, statement: u32) -> Option<Arc<[Report]>> {
        let next = self.0.values().filter(|it| it.is_owed()).min_by_key(|it| it.turn)?;
        next.survey.as_ref().filter(|(own, _)| *own == statement).map(|(_, it)| it.clone())
    }

    pub(crate) fn memory_bytes(&self) -> usize {
        let surveys = self.0.values().filter_map(|sent| sent.survey.as_ref());
        let share = |(_, it): &(_, Arc<[Report]>)| {
            size_of_val(&**it) * REPORT_WEIGHT / Arc::strong_count(it)
        };
        self.0.len() * size_of::<Sent>() + surveys.map(share).sum::<usize>()
    }
}

pub(crate) async fn signal(executor: &mut Executor<'_>, pid: Pid, signal: Signal) -> Flow<Value> {
    executor.identity()?;
    let (key, signals) =
        ((executor.work.attempt.statement, pid, signal), &mut executor.work.tape.signals);
    if let Some(sent) = signals.0.get_mut(&key).filter(|sent| sent.is_owed()) {
        sent.repeated += 1;
        return Ok(Value::Bool(true));
    }
    let grounds = executor.ground().await?;
    // A run that has yet to repeat some may only find again that this one has no session.
    let is_repeating =
        executor.work.tape.signals.is_any_owed() || executor.work.answers.is_replaying();
    // A session that signals itself gets the error that it has asked for.
    if !is_repeating && pid != executor.identity()?.pid() {
        executor.work.begin_outside_effect(grounds);
    }
    let is_found = send_signal(executor, pid, (!is_repeating).then_some(signal)).await?;
    if is_found && is_repeating {
        return Err(Stop::Retry(RetryCause::Diverged));
    }
    if is_found {
        let signals = &mut executor.work.tape.signals.0;
        let survey = executor.survey.as_ref().map(|(statement, _, it)| (*statement, it.clone()));
        let new = Sent { times: 0, repeated: 0, turn: signals.len(), survey };
        let sent = signals.entry(key).or_insert(new);
        (sent.times, sent.repeated) = (sent.times + 1, sent.repeated + 1);
    } else {
        let warning = error!(WARNING, "PID {} is not a PostgreSQL backend process", pid.0);
        executor.notice(Severity::Warning, warning)?;
    }
    Ok(Value::Bool(is_found))
}
