//! Waiting in a hub's queue, for the hub's own clients and for others'.

use conclave_execute::executor::timed_out;
use conclave_execute::{Engine, Identity};
use conclave_plan::stop::{Abort, Flow, Stop, error};
use conclave_routing::{Refusal, Standing, Terms};
use conclave_runtime::Instant;
use conclave_transaction::AccessSet;
use conclave_value::SqlError;

use crate::script::Script;
use crate::step::Step;

pub(super) fn refused(refusal: Refusal) -> SqlError {
    match refusal {
        Refusal::TimedOut => timed_out(),
        Refusal::Overloaded => error!(CANNOT_CONNECT_NOW, "the cluster is overloaded")
            .with_hint("Nothing was changed. Try again after a pause."),
    }
}

fn uses_no_row(step: &Step) -> bool {
    let Step::Execute(run) = step else { return step.is_framing() };
    match &run.bound {
        Some((plan, _)) => {
            plan.is_plain_query() && plan.uses.tables.is_empty() && !plan.uses.has_effects
        }
        None => step.control().is_some() || step.setting().is_some(),
    }
}

impl Script {
    /// For the new steps, the first of which times out at `deadline`.
    pub(super) fn terms(&self, engine: &Engine, deadline: Option<Instant>) -> Terms {
        let is_whole = self.first == 0
            && !self.work.request.is_interactive
            && self.work.locks.locker().is_none();
        Terms {
            role: engine.role().unwrap_or_default(),
            calls: self.new_steps().iter().filter(|step| !step.is_framing()).count() as u32,
            standing: if is_whole { Standing::Whole } else { Standing::Begun },
            timeout: deadline.map(|at| at - engine.runtime().now()),
        }
    }

    /// Whether the new steps are the first of an open transaction that may use rows. Nobody can be waiting for it
    /// yet, and it has shown nothing that could change meanwhile, so this is where it can be held back.
    pub(super) fn is_opening(&self, identity: &Identity) -> bool {
        self.work.request.is_interactive
            && self.work.locks.locker().is_none()
            && self.steps[..self.first].iter().all(uses_no_row)
            && self.new_steps().iter().any(|step| step.is_query() && !uses_no_row(step))
            && identity.locks.is_empty()
    }

    /// On a hub that is behind, has an open transaction wait in line before it begins there. Returns whether it has.
    pub(crate) async fn wait_to_open(
        &mut self,
        engine: &Engine,
        identity: &Identity,
        access_set: &mut AccessSet,
    ) -> bool {
        if !self.is_opening(identity) {
            return false;
        }
        // Only its plan shows that a check of the connection needs no row.
        self.predict(engine, self.first, access_set);
        access_set.clear();
        let terms = self.terms(engine, self.deadlines(engine.runtime()).statement);
        let terms = Terms { standing: Standing::Opening, ..terms };
        self.is_opening(identity)
            && engine.router().give_way(&mut self.work.transaction, terms).await.is_ok()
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
