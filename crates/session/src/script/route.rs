//! Predicting the new steps, and choosing where they run.

use std::sync::Arc;

use conclave_execute::executor::{Interrupts, Origin, timed_out};
use conclave_execute::locks::access::Patience;
use conclave_execute::work::Work;
use conclave_execute::{Engine, Identity};
use conclave_plan::catalog::Catalog;
use conclave_plan::configuration::Isolation;
use conclave_plan::plan::effort::PREDICTING_FUEL;
use conclave_plan::plan::{Body, Plan};
use conclave_plan::stop::{Abort, Detour, Flow, Stop};
use conclave_syntax::ast::TransactionControl;
use conclave_transaction::{AccessSet, WaitLimits};
use conclave_types::Level;
use conclave_value::{SqlError, SqlState, fuel};

use super::{Ended, Phase, Script, Site};
use crate::step::{Step, Surroundings};

impl Script {
    /// Runs the new steps, here or on a hub. The answers are left to be delivered.
    pub async fn advance(
        &mut self,
        engine: &Engine,
        mut origin: Origin<'_>,
        access_set: &mut AccessSet,
    ) -> Flow<Ended> {
        access_set.clear();
        if self.first > 0 {
            self.heed_leading_timeouts(origin.identity);
        }
        self.limit_waits(engine, origin.identity);
        self.work.request.is_interactive = !self.will_end();
        match self.work.request.is_interactive {
            true => self.work.transaction.begin_request(false),
            false => self.work.transaction.forget_early_proof(),
        }
        // Moving takes a replay, which would have to read the same again. Nor can an anchor move.
        let stays = (self.work.is_read_committed() || self.work.has_asked_for_one_snapshot())
            && (self.work.request.is_interactive || self.first > 0);
        let may_go_remote = match self.site {
            Site::Local(_) if stays => false,
            Site::Local(_) => {
                self.work.request.is_interactive
                    && engine.router().other_owner_of(access_set).is_some()
            }
            Site::Remote(_) => true,
            Site::Pinned(_) | Site::Forwarded(_) => false,
        };
        if may_go_remote {
            if let Some(ended) =
                Box::pin(self.advance_on_hub(engine, &mut origin, access_set)).await?
            {
                return Ok(ended);
            }
            access_set.clear();
        }
        if engine.router().is_behind()
            && !Box::pin(self.wait_to_open(engine, origin.identity, access_set)).await
            && !may_go_remote
            && self.first > 0
        {
            self.give_way(engine).await?;
        }
        let rolls_back = self
            .steps
            .last()
            .is_some_and(|step| step.runs(|control| *control == TransactionControl::Rollback));
        let will_commit = !self.work.request.is_interactive && !rolls_back && !self.block.is_failed;
        let may_travel =
            will_commit && !stays && (self.first == 0 || self.work.transaction.has_writes());
        let mut may_be_rerouted = may_travel && self.first == 0;
        loop {
            if may_travel
                && let Some(ended) = self.travel(engine, &mut origin, None, access_set).await?
            {
                return Ok(ended);
            }
            if self.phase == Phase::InDoubt {
                // The hub has said, or its log has shown, that nothing happened there.
                (self.phase, may_be_rerouted) = (Phase::Running, false);
            }
            self.work.request.may_be_rerouted =
                std::mem::take(&mut may_be_rerouted) && self.work.history.is_brief;
            match self.run(engine, Some(&mut origin), access_set).await {
                Err(Stop::Detour(Detour::Rerouted)) => access_set.clear(),
                outcome => return outcome,
            }
        }
    }

    /// Lets a timeout or a cancel end a wait for a failed member's pages. That loses the whole transaction, so beside a
    /// savepoint each step has limits of its own.
    pub(super) fn limit_waits(&mut self, engine: &Engine, identity: &Identity) {
        let mut limits = WaitLimits::default();
        if !self.has_savepoints {
            let timeout = self.work.attempt.configuration.statement_timeout;
            limits = wait_limits(
                identity,
                timeout.filter(|_| !self.new_steps().iter().any(may_be_a_setting)),
            );
            // A replay of earlier steps is not charged to it.
            if self.work.request.is_one_statement && self.first == 0 {
                limits.until = self.deadlines(engine.runtime()).statement;
            }
        }
        identity.deadline.time_out_at(limits.longest.map(|it| engine.runtime().now() + it));
        self.allow_interruption(identity);
        self.work.transaction.limit_waits(limits);
    }

    /// Lets a timeout or a cancel end any other wait too, until the transaction may commit.
    pub(super) fn allow_interruption(&self, identity: &Identity) {
        identity.deadline.set_interruptible(!self.has_savepoints);
    }

    /// Words the loss of a transaction that has given up such a wait, for this `reason` or else for its timeout.
    pub(crate) fn blame_interruption(&self, stop: Stop, reason: Option<SqlError>) -> Stop {
        match is_given_up(&stop, &self.work) {
            true => Stop::Abort(Abort::Lost(reason.unwrap_or_else(timed_out))),
            false => stop,
        }
    }

    /// A replay may come before any of the new steps, but is on behalf of the first that is no `SET`.
    fn heed_leading_timeouts(&mut self, identity: &Identity) {
        let steps = self.new_steps().iter().filter(|it| !it.is_framing());
        let mut configuration = self.work.attempt.configuration.clone();
        for (name, value) in steps.map_while(Step::setting) {
            if ["lock_timeout", "statement_timeout"].contains(&name) {
                // A bad value is reported by its own step.
                _ = Arc::make_mut(&mut configuration).set(name, value, &identity.user);
            }
        }
        self.patience = Patience::of(&configuration);
    }

    /// Notes the rows that the steps from `start` on will touch, and says whether another instance
    /// could run them.
    pub fn predict(&mut self, engine: &Engine, start: usize, access_set: &mut AccessSet) -> bool {
        // A hub is not sent those steps, and would let a routine commit although it must be the last.
        let ends_with_framing = self.steps.last().is_some_and(Step::is_framing);
        let work = &mut self.work;
        // The earlier steps would be bound to other tables than they have used.
        if start < self.first
            && !work.attempt.configuration.has_search_path_of(work.initial_configuration())
        {
            return false;
        }
        // A hub must be told whose membership an open transaction rests on.
        let role = work.attempt.configuration.role.as_ref();
        let acts_as_group =
            engine.role().is_some_and(|login| role.is_some_and(|it| it.oid != Some(login)));
        let (mut is_forwardable, mut only_reads, mut scans) = (
            work.history.is_replayable
                && !work.wants_snapshot()
                && !work.attempt.catalog.has_lapsed(engine.role(), role)
                && (!acts_as_group || work.can_lend_session())
                && work.attempt.configuration.can_be_borrowed(|| work.can_lend_session()),
            true,
            false,
        );
        // A plan that a role has yet to pay for ends the prediction, which would keep them all.
        let is_charged = work.attempt.configuration.role.is_some();
        let (catalog, context, interrupts) =
            (&*work.attempt.catalog, &work.context, Interrupts::Nothing);
        let (around, mut burnt) = (Surroundings { engine, catalog, context, interrupts }, 0);
        let level = work.transaction.level();
        fuel::take();
        for step in &mut self.steps[start..] {
            // Nothing interrupts this.
            burnt += fuel::take();
            if burnt > PREDICTING_FUEL {
                return false;
            }
            let travels_as_it_is = travels_without_plan(step, work);
            match step {
                Step::Execute(_) if travels_as_it_is => {}
                Step::Execute(run)
                    if run.prepared.statement.planned().is_some()
                        && !work.attempt.catalog.is_private =>
                {
                    let takes_all_rows = run.limit.is_none();
                    let Ok((plan, arguments)) = run.bind(around) else {
                        return false;
                    };
                    if is_charged && plan.is_unpaid() {
                        return false;
                    }
                    let role = work.attempt.configuration.role.as_ref();
                    let asker = (&*work.attempt.catalog, work.attempt.catalog.rights_of(role));
                    if !plan.predict(asker, arguments, &work.context, &mut work.key, access_set) {
                        return false;
                    }
                    is_forwardable &= plan.is_forwardable()
                        && !(ends_with_framing && may_end_transaction(plan, catalog))
                        && !plan.may_be_misread_at(level)
                        && (takes_all_rows || plan.fields.is_none());
                    (only_reads, scans) =
                        (only_reads && plan.is_plain_query(), scans || plan.uses.scans);
                }
                _ if step.is_framing()
                    && step.described_cursor().is_none()
                    && step.to_be_planned().is_none_or(|prepared| {
                        prepared.fits(&work.attempt.catalog, is_charged)
                    }) => {}
                // What follows may mean something else by the time that it runs.
                _ => return false,
            }
        }
        work.history.is_brief = is_forwardable && self.first == 0 && !work.request.is_interactive;
        if only_reads && scans && start == 0 && !self.work.request.is_interactive {
            self.expect_trees();
        }
        is_forwardable && self.work.is_portable() && !self.may_go_uncompared(engine)
    }

    /// Whether the request commits with no new statement. A hub of release 0.6 compares a replay only when it comes to one.
    #[inline]
    fn may_go_uncompared(&self, engine: &Engine) -> bool {
        let may = self.first > 0
            && !self.work.request.is_interactive
            && self.work.transaction.level() < Level::V0_7
            && self.new_steps().iter().all(Step::is_framing);
        if may {
            engine.runtime().probe("sql: kept a bare Sync from a hub that may be old");
        }
        may
    }

    /// If the transaction comes to need a snapshot, writers of other tables will not pay for it.
    fn expect_trees(&mut self) {
        let plans = self.steps.iter().filter_map(|step| {
            if let Step::Execute(run) = step { run.bound.as_ref() } else { None }
        });
        let tables = plans.flat_map(|(plan, _)| &plan.uses.tables);
        let trees: smallvec::SmallVec<[_; 4]> = tables.flat_map(|table| table.trees()).collect();
        self.work.transaction.expect_trees(&trees);
    }
}

fn may_end_transaction(plan: &Plan, catalog: &Catalog) -> bool {
    let Body::Call(call) = &plan.body else { return false };
    let program = fuel::within(PREDICTING_FUEL, || catalog.program(call.routine));
    program.and_then(Result::ok).is_none_or(|it| it.ends_transactions())
}

/// Whether it is a statement that has no plan, and that a hub can run.
fn travels_without_plan(step: &Step, work: &Work) -> bool {
    use TransactionControl::{Begin, Commit, SetModes, Start};
    match step.control() {
        // A report of several statements needs a snapshot that lasts.
        Some(Begin(modes) | Start(modes) | SetModes(modes)) => {
            let level = modes.isolation.and_then(Isolation::named).unwrap_or_default();
            !work.request.is_interactive
                || (modes.read_only != Some(true) && !level.has_one_snapshot())
        }
        Some(control) => *control == Commit,
        None => step.sets_label() && work.can_lend_session(),
    }
}

pub(super) fn wait_limits(identity: &Identity, longest: Option<std::time::Duration>) -> WaitLimits {
    let canceller = identity.canceller.clone();
    WaitLimits {
        until: None,
        longest,
        is_cancelled: Some(Box::new(move || canceller.reason().is_some())),
    }
}

/// Whether those limits have led to this.
pub(super) fn is_given_up(stop: &Stop, work: &Work) -> bool {
    matches!(stop, Stop::Abort(Abort::Lost(error)) if error.state == SqlState::CANNOT_CONNECT_NOW)
        && work.transaction.has_given_up_a_wait()
}

fn may_be_a_setting(step: &Step) -> bool {
    matches!(step, Step::Execute(run) if run.prepared.statement.planned().is_none())
        && step.control().is_none()
}
