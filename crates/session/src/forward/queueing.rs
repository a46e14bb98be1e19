//! Waiting in a hub's queue, for the hub's own clients and for others'.

use conclave_execute::Engine;
use conclave_execute::executor::timed_out;
use conclave_plan::stop::{Abort, Flow, Stop, error};
use conclave_routing::{Refusal, Terms};
use conclave_runtime::Instant;
use conclave_value::SqlError;

use crate::script::Script;

pub(super) fn refused(refusal: Refusal) -> SqlError {
    match refusal {
        Refusal::TimedOut => timed_out(),
        Refusal::Overloaded => error!(CANNOT_CONNECT_NOW, "the cluster is overloaded")
            .with_hint("Nothing was changed. Try again after a pause."),
    }
}

impl Script {
    /// For the new steps, the first of which times out at `deadline`.
    pub(super) fn terms(&self, engine: &Engine, deadline: Option<Instant>) -> Terms {
        Terms {
            role: engine.role().unwrap_or_default(),
            calls: self.new_steps().iter().filter(|step| !step.is_framing()).count() as u32,
            is_new: self.first == 0
                && !self.work.request.is_interactive
                && self.work.locks.locker().is_none(),
            timeout: deadline.map(|at| at - engine.runtime().now()),
        }
    }

    /// On a hub that is behind with forwarded work, waits in line with that.
    pub(crate) async fn give_way(&mut self, engine: &Engine) -> Flow<()> {
        if !engine.router().is_behind() {
            return Ok(());
        }
        let terms = self.terms(engine, self.deadlines(engine.runtime()).statement);
        let turn = Box::pin(engine.router().give_way(&mut self.work.transaction, terms)).await;
        turn.map_err(|refusal| Stop::Abort(Abort::Lost(refused(refusal))))
    }

    /// Has the first new statement's timeout count all that it waits for before it runs. It `began` before `now` if it
    /// has been in a chain.
    pub(crate) fn start_timeout(&mut self, began: Instant, now: Instant) {
        self.time_in_chain = now - began;
        if self.work.attempt.configuration.statement_timeout.is_some()
            && let Some(step) = self.new_steps().iter().position(|step| !step.is_framing())
        {
            self.work.tape.spending.begin_step(step, began);
        }
    }
}
