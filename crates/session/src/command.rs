//! Performs one step, and deals with the statements that concern the session and not the data.

use std::ops::RangeInclusive;
use std::sync::Arc;

use conclave_execute::change::Changer;
use conclave_execute::define::Definer;
use conclave_execute::executor::Executor;
use conclave_execute::lifetimes::Attempt;
use conclave_execute::replay::tape::Showing;
use conclave_execute::routine::Continuation;
use conclave_execute::statement::Statement;
use conclave_execute::work::{Mark, Work};
use conclave_plan::configuration::{Configuration, Isolation, is_for_superusers};
use conclave_plan::memory::Charge;
use conclave_plan::plan::{Body, LockRequest, Moment, Plan};
use conclave_plan::protocol::{Field, Formats, Outcome, Response, Severity};
use conclave_plan::stop::{Abort, Flow, Stop, error, fail};
use conclave_syntax::ast;
use conclave_syntax::ast::{TransactionControl, TransactionModes};
use conclave_types::Level;
use conclave_value::{SqlError, Type, Value};

use crate::respond::{Responder, drop_portal};
use crate::script::Ending;
use crate::step::{Arguments, Execute, Sent, Step, Surroundings, result_fields};

const SAVEPOINTS_MAX: usize = 100_000;

/// What transaction control has made of one run of a transaction.
#[derive(Default)]
pub(super) struct Block {
    pub is_explicit: bool,
    pub is_failed: bool,
    /// Each with the memory that it and those before it keep.
    savepoints: Vec<(String, Mark, usize)>,
    charge: Charge,
    verdict: Option<Ending>,
    /// The statements that it has rolled back, until its client has been told.
    pub undone: Vec<RangeInclusive<u32>>,
}

pub(super) fn in_failed_transaction() -> SqlError {
    error!(
        IN_FAILED_SQL_TRANSACTION,
        "current transaction is aborted, commands ignored until end of transaction block"
    )
}

pub(super) fn no_such_savepoint(name: &str) -> SqlError {
    error!(INVALID_SAVEPOINT_SPECIFICATION, "savepoint \"{name}\" does not exist")
}

/// The columns of a statement that has no plan.
pub(super) fn fields_of(statement: &Statement) -> Option<Vec<Field>> {
    let Some(ast::Statement::Show(name)) = &statement.tree else { return None };
    let names = name
        .as_deref()
        .map_or(vec!["name", "setting", "description"], |name| vec![Configuration::spelling(name)]);
    Some(names.into_iter().map(|name| Field::new(name, Type::Text)).collect())
}

impl Block {
    /// What becomes of the transaction, now that its steps have run.
    pub fn ending(&self, closes: bool) -> Ending {
        self.verdict.unwrap_or(match (self.is_explicit, self.is_failed) {
            (false, true) => Ending::RolledBack,
            (false, false) if closes => Ending::Committed,
            (true, true) if self.savepoints.is_empty() => Ending::Failed,
            _ => Ending::Stays,
        })
    }

    /// Whether a commit must be preceded by [`Block::discharge`].
    #[inline]
    pub fn has_duties(&self, work: &Work) -> bool {
        let has_tables =
            || work.attempt.catalog.path.is_some() && !work.tables_ending_with_commit().is_empty();
        self.verdict.is_none()
            && (!work.attempt.deferred.is_empty()
                || has_tables()
                || work.attempt.portals.iter().any(|it| it.is_held))
    }

    /// Does what was deferred until the commit. If that fails, it is a rollback.
    pub async fn discharge(&mut self, executor: &mut Executor<'_>) -> Flow<()> {
        executor.work.read_catalog(executor.engine).await?;
        let mut outcome = executor.act_for_session();
        if outcome.is_ok() {
            outcome = finish_deferred(executor).await;
        }
        let tables = executor.work.tables_ending_with_commit();
        if outcome.is_ok() && !tables.is_empty() {
            // Cursors end first, and so keep no table from being dropped.
            executor.work.attempt.portals.retain(|it| it.name.is_none());
            outcome = Definer::new(executor).end_with_commit(tables).await;
        }
        if let Err(Stop::Error(_)) = outcome {
            // An origin takes a hub's answers for those of statements, and would not see this one.
            executor.identity()?;
            self.verdict = Some(Ending::RolledBack);
        }
        outcome
    }

    /// As in PostgreSQL, the locks since the last savepoint go at once.
    pub fn fail(&mut self, work: &mut Work) {
        (self.is_failed, self.verdict) = (true, self.verdict.and(Some(Ending::RolledBack)));
        self.savepoints.last().inspect(|(_, mark, _)| work.unlock_since(mark));
    }

    pub fn savepoint_count(&self) -> usize {
        self.savepoints.len()
    }

    /// For steps that are run again. Before them it had not failed, and had so many savepoints.
    pub fn reopen(&mut self, savepoints: usize) {
        self.savepoints.truncate(savepoints);
        (self.is_failed, self.verdict) = (false, None);
    }

    pub fn has_savepoints(&self) -> bool {
        !self.savepoints.is_empty()
    }

    pub async fn perform(&mut self, step: &mut Step, executor: &mut Executor<'_>) -> Flow<()> {
        if self.is_failed && !step.is_way_out() {
            return Err(in_failed_transaction().into());
        }
        if !step.is_way_out() {
            executor.give_way_between_steps().await?;
        }
        let is_query = step.is_query();
        match step {
            Step::Execute(run) => {
                count_statement(run, &mut executor.work.attempt);
                executor.runs_alone = !self.is_explicit && run.sent != Sent::InBlock;
                match run.prepared.statement.planned() {
                    Some(ast::Statement::Vacuum(_)) if self.is_explicit => {
                        fail!(
                            ACTIVE_SQL_TRANSACTION,
                            "VACUUM cannot run inside a transaction block"
                        )
                    }
                    Some(
                        ast::Statement::Declare { is_held: false, .. }
                        | ast::Statement::Lock { .. },
                    ) if !self.is_block(run.sent, executor.work) => {
                        fail!(
                            NO_ACTIVE_SQL_TRANSACTION,
                            "this statement can only be used in transaction blocks"
                        )
                    }
                    Some(_) => {
                        executor.work.attempt.has_queried |= is_query;
                        let reads = executor.work.transaction.mark_reads();
                        run_planned(run, executor).await?;
                        if let Some(query) = run.unlocked_query() {
                            executor.locking().follow_unlocked_query(query, reads).await?;
                        }
                        if executor.work.attempt.continuation.is_none() {
                            return Ok(());
                        }
                        Box::pin(self.end_for_routine(executor)).await
                    }
                    None => Box::pin(self.command(run, executor)).await,
                }
            }
            Step::Resume { portal, limit, .. } => {
                executor.work.read_catalog(executor.engine).await?;
                executor.begin_statement()?;
                Box::pin(Responder::new(executor).resume_portal(*portal, *limit)).await
            }
            Step::Continue(run, rest, _) => Box::pin(self.go_on(run, rest, executor)).await,
            Step::Drop { portal, was_open } => {
                *was_open = drop_portal(executor.work, *portal);
                Ok(())
            }
            Step::Require(encoding) if *encoding != executor.work.context.encoding => {
                conclave_plan::stop::unsupported!(
                    "text that is not ASCII between a change of client_encoding and the next Sync"
                )
            }
            Step::Fail(_) | Step::FailToCommit(_) => self.repeat_failure(step, executor.work),
            _ if let Some(name) = step.described_cursor() => describe_cursor(step, name, executor),
            framing => {
                if let Some(prepared) = framing.to_be_planned() {
                    Box::pin(executor.work.read_catalog(executor.engine)).await?;
                    prepared.pay(executor)?;
                }
                let mut responses = framing.frame(executor.catalog(), &executor.work.context)?;
                responses.try_for_each(|response| executor.work.answers.put(&response))
            }
        }
    }

    /// Performs a step that is only its error.
    pub fn repeat_failure(&mut self, step: &Step, work: &mut Work) -> Flow<()> {
        let (Step::Fail(error) | Step::FailToCommit(error)) = step else { return Ok(()) };
        if step.ends_transaction() {
            self.verdict = Some(Ending::RolledBack);
        }
        work.attempt.statement += 1;
        Err(error.clone().into())
    }

    async fn go_on(
        &mut self,
        run: &Execute,
        rest: &Continuation,
        executor: &mut Executor<'_>,
    ) -> Flow<()> {
        executor.work.attempt.statement += 1;
        executor.work.read_catalog(executor.engine).await?;
        executor.begin_statement()?;
        executor.heed_revocations().await?;
        let (plan, _) = run.bound.as_ref().expect("it has been run");
        Responder::new(executor).answer_rest(plan, rest, &run.formats, run.limit).await?;
        self.end_for_routine(executor).await
    }

    /// Does the `COMMIT` or `ROLLBACK` at which a routine has stopped, if it has.
    async fn end_for_routine(&mut self, executor: &mut Executor<'_>) -> Flow<()> {
        match &executor.work.attempt.continuation {
            Some(rest) => self.end(rest.commits, executor).await,
            None => Ok(()),
        }
    }

    async fn end(&mut self, commits: bool, executor: &mut Executor<'_>) -> Flow<()> {
        if commits && self.has_duties(executor.work) {
            Box::pin(self.discharge(executor)).await?;
        }
        self.verdict = Some(if commits { Ending::Committed } else { Ending::RolledBack });
        Ok(())
    }

    async fn command(&mut self, run: &Execute, executor: &mut Executor<'_>) -> Flow<()> {
        use ast::Statement::*;
        let statement = &run.prepared.statement;
        if let Some(Set { name, .. } | Reset(Some(name))) = &statement.tree
            && is_for_superusers(name)
        {
            executor.work.read_catalog(executor.engine).await?;
            executor.act_for_session()?;
        }
        let verb = match &statement.tree {
            None => return executor.work.answers.put(&Response::EmptyQuery),
            Some(Transaction(control)) => self.control(control, run.sent, executor).await?,
            Some(Set { name, value, local }) => {
                if *local {
                    self.warn_outside_block("SET LOCAL", run.sent, executor)?;
                }
                if name == "role" && value.is_some() {
                    executor.work.read_catalog(executor.engine).await?;
                }
                executor.set_parameter(name, value.as_deref(), *local).await.map(|()| "SET")?
            }
            Some(Reset(Some(name))) => {
                executor.set_parameter(name, None, false).await.map(|()| "RESET")?
            }
            Some(DiscardAll) if self.is_block(run.sent, executor.work) => {
                fail!(ACTIVE_SQL_TRANSACTION, "DISCARD ALL cannot run inside a transaction block")
            }
            Some(tree @ (Reset(None) | DiscardAll)) => {
                executor.leave_lock_timeout().await?;
                reset_all(executor, *tree != DiscardAll)?;
                executor.work.attempt.drawn.forgets_earlier |= *tree == DiscardAll;
                if *tree == DiscardAll {
                    executor.identity()?.readings.lock().forget();
                    Responder::new(executor).close_cursor(None)?;
                    executor.locking().advisory_lock(LockRequest::UNLOCK_ALL, &[]).await?;
                    Definer::new(executor).discard_temporary().await?;
                }
                if *tree == DiscardAll { "DISCARD ALL" } else { "RESET" }
            }
            Some(DiscardTemporary) => {
                Definer::new(executor).discard_temporary().await.map(|()| "DISCARD TEMP")?
            }
            Some(DiscardPlans) => {
                executor.identity()?.readings.lock().forget();
                "DISCARD PLANS"
            }
            Some(Close(name)) => Responder::new(executor).close_cursor(name.as_deref())?,
            Some(Fetch { name, count, gives_rows }) => {
                executor.work.read_catalog(executor.engine).await?;
                executor.begin_statement()?;
                let formats = gives_rows.then_some(&run.formats);
                return Responder::new(executor)
                    .fetch(name, *count, formats, run.sent.describes())
                    .await;
            }
            Some(Show(name)) => show(name.as_deref(), run, executor).map(|()| "SHOW")?,
            Some(Prepare { .. }) if let Arguments::Naming(prepared) = &run.arguments => {
                executor.work.read_catalog(executor.engine).await?;
                prepared.pay(executor)?;
                let parse = Step::Parse(prepared.clone());
                parse.frame(executor.catalog(), &executor.work.context).map(|_| "PREPARE")?
            }
            Some(Deallocate(None)) => "DEALLOCATE ALL",
            Some(Deallocate(Some(_))) => "DEALLOCATE",
            Some(_) => conclave_plan::stop::unsupported!("this statement here"),
        };
        Responder::new(executor).complete(Outcome::of(verb))
    }

    async fn control(
        &mut self,
        control: &TransactionControl,
        sent: Sent,
        executor: &mut Executor<'_>,
    ) -> Flow<&'static str> {
        use TransactionControl::*;
        if matches!(control, Savepoint(_) | Release(_) | RollbackTo(_)) && !self.is_explicit {
            fail!(NO_ACTIVE_SQL_TRANSACTION, "savepoints can only be used in transaction blocks");
        }
        Ok(match control {
            Begin(modes) | Start(modes) => {
                if std::mem::replace(&mut self.is_explicit, true) {
                    let busy = error!(
                        ACTIVE_SQL_TRANSACTION,
                        "there is already a transaction in progress"
                    );
                    executor.notice(Severity::Warning, busy)?;
                }
                set_modes(*modes, executor)?;
                if matches!(control, Begin(_)) { "BEGIN" } else { "START TRANSACTION" }
            }
            Commit | Rollback => {
                if !self.is_explicit {
                    let idle =
                        error!(NO_ACTIVE_SQL_TRANSACTION, "there is no transaction in progress");
                    executor.notice(Severity::Warning, idle)?;
                }
                let commits = *control == Commit && !self.is_failed;
                self.end(commits, executor).await?;
                if commits { "COMMIT" } else { "ROLLBACK" }
            }
            Savepoint(name) => self.add_savepoint(name, executor).await.map(|()| "SAVEPOINT")?,
            Release(name) => {
                let position = self.savepoint(name)?;
                executor.work.release(&self.savepoints[position].1);
                self.savepoints.truncate(position);
                "RELEASE"
            }
            RollbackTo(name) => {
                let position = self.savepoint(name)?;
                self.savepoints.truncate(position + 1);
                self.undone.push(executor.work.statements_since(&self.savepoints[position].1));
                executor.work.roll_back_to(&self.savepoints[position].1);
                executor.work.attempt.effects.rollbacks += 1;
                self.is_failed = false;
                "ROLLBACK"
            }
            SetModes(modes) => {
                self.warn_outside_block("SET TRANSACTION", sent, executor)?;
                set_modes(*modes, executor)?;
                "SET"
            }
            SetSnapshot(name) => {
                self.warn_outside_block("SET TRANSACTION", sent, executor)?;
                executor.identity()?;
                executor.work.import_snapshot(name).await.map(|()| "SET")?
            }
            SetDefaultModes(modes) => set_default_modes(*modes, executor).map(|()| "SET")?,
        })
    }

    async fn add_savepoint(&mut self, name: &str, executor: &mut Executor<'_>) -> Flow<()> {
        if self.savepoints.len() == SAVEPOINTS_MAX {
            fail!(
                PROGRAM_LIMIT_EXCEEDED,
                "a transaction can have at most {SAVEPOINTS_MAX} savepoints"
            );
        }
        executor.work.read_catalog(executor.engine).await?;
        executor.work.attempt.is_mode_fixed = true;
        let (mark, last) = (executor.work.mark(), self.savepoints.last());
        let bytes =
            last.map_or(0, |it| it.2) + name.len() + mark.memory_bytes(last.map(|it| &it.1));
        self.charge
            .resize_for_role(bytes, executor.engine)
            .map_err(|error| Stop::Abort(Abort::Lost(error)))?;
        self.savepoints.push((name.to_owned(), mark, bytes));
        Ok(())
    }

    fn savepoint(&self, name: &str) -> Flow<usize> {
        Ok(self
            .savepoints
            .iter()
            .rposition(|(own, ..)| own == name)
            .ok_or_else(|| no_such_savepoint(name))?)
    }

    /// Whether the statement shares its transaction with others, so that what it sets up has a use.
    fn is_block(&self, sent: Sent, work: &Work) -> bool {
        self.is_explicit || sent == Sent::InBlock || work.attempt.statement > 1
    }

    fn warn_outside_block(&self, what: &str, sent: Sent, executor: &mut Executor) -> Flow<()> {
        if self.is_block(sent, executor.work) {
            return Ok(());
        }
        executor.notice(
            Severity::Warning,
            error!(NO_ACTIVE_SQL_TRANSACTION, "{what} can only be used in transaction blocks"),
        )
    }
}

/// Must precede it. An empty one does not count, and so makes no block of what follows.
#[inline]
fn count_statement(run: &Execute, attempt: &mut Attempt) {
    attempt.statement += u32::from(run.prepared.statement.tree.is_some());
    if let Some(portal) = run.portal.filter(|_| run.is_overtaken) {
        // It is spent even if it fails.
        attempt.effects.finished_portals.add(portal, None, 0);
    }
}

fn describe_cursor(step: &Step, name: &str, executor: &mut Executor) -> Flow<()> {
    let fields = Responder::new(executor).cursor_fields(name)?;
    if let Step::Describe(_, None) = step {
        executor.work.answers.put(&Response::ParameterDescription(Vec::new()))?;
    }
    let formats =
        if let Step::Describe(_, Some(it)) = step { it.clone() } else { Formats::default() };
    executor.work.answers.put(&Response::RowDescription(fields, formats))
}

fn reset_all(executor: &mut Executor, keeps_role: bool) -> Flow<()> {
    let temporary_schema = executor.catalog().temporary_schema();
    let mut lasting = executor.identity()?.startup.with_temporary_schema(temporary_schema);
    let (mut current, work) = (lasting.clone(), &mut *executor.work);
    current.is_read_only = work.attempt.configuration.is_read_only;
    if keeps_role {
        (current.channels, lasting.channels) = (
            work.attempt.configuration.channels.clone(),
            work.attempt.configuration.channels.clone(),
        );
        current.take_role_of(&work.attempt.configuration);
        lasting.take_role_of(work.attempt.lasting.as_ref().unwrap_or(&work.attempt.configuration));
    }
    let current = Arc::new(current).knowing_names_of(&work.attempt.configuration);
    work.configure(current, Some(Arc::new(lasting)));
    Ok(())
}

fn set_modes(modes: TransactionModes, executor: &mut Executor) -> Flow<()> {
    let work = &mut *executor.work;
    if let Some(level) = modes.isolation.and_then(Isolation::named) {
        work.ask_for_isolation(level)?;
    }
    if let Some(is_read_only) = modes.read_only {
        work.permit_mode(is_read_only)?;
        work.set_read_only(is_read_only);
    }
    // A report of several statements should never fail because the data has moved on.
    work.history.has_asked_for_snapshot |= work.attempt.configuration.is_read_only
        && work.request.is_interactive
        && !work.is_read_committed();
    Ok(())
}

fn set_default_modes(modes: TransactionModes, executor: &mut Executor) -> Flow<()> {
    if modes.isolation.is_some() {
        executor.assign_parameter("default_transaction_isolation", modes.isolation, false)?;
    }
    let Some(read_only) = modes.read_only else { return Ok(()) };
    executor.assign_parameter("default_transaction_read_only", Some(&read_only.to_string()), false)
}

fn show(name: Option<&str>, run: &Execute, executor: &mut Executor) -> Flow<()> {
    let (configuration, fields) = (
        executor.work.attempt.configuration.clone(),
        fields_of(&run.prepared.statement).unwrap_or_default(),
    );
    let value = name.map(|name| executor.work.show(name).map(|it| it.1.to_owned())).transpose()?;
    let rows: Vec<Vec<&str>> = match &value {
        Some(value) => vec![vec![value]],
        None => configuration.all().map(|(name, value)| vec![name, value, ""]).collect(),
    };
    if run.sent.describes() {
        executor.work.answers.put(&Response::RowDescription(fields.clone(), Formats::default()))?;
    }
    let put = |row: Vec<&str>| {
        Responder::new(executor).put_row(
            &fields,
            &run.formats,
            &row.into_iter().map(Value::text).collect::<Vec<_>>(),
        )
    };
    rows.into_iter().try_for_each(put)
}

async fn run_planned(run: &mut Execute, executor: &mut Executor<'_>) -> Flow<()> {
    executor.work.read_catalog(executor.engine).await?;
    executor.begin_statement()?;
    executor.heed_revocations().await?;
    executor.work.note_statement_for_promise();
    let (engine, interrupts) = (executor.engine, executor.interrupts());
    let Work { context, attempt: Attempt { catalog, .. }, .. } = &*executor.work;
    run.bind(Surroundings { engine, catalog, context, interrupts })?;
    let (plan, arguments) = run.bound.as_ref().expect("it was just bound");
    let fixed = fix_literal_times(&run.prepared.statement, plan, executor)?;
    let (statement, plan) =
        fixed.as_ref().map_or((&run.prepared.statement, plan), |it| (&it.0, &it.1));
    statement.pay_for(plan, executor.engine).map_err(|error| Stop::Abort(Abort::Lost(error)))?;
    executor.work.prepare_for_copy(plan)?;
    if !executor.work.attempt.portals.is_empty()
        && !plan.is_plain_query()
        && !matches!(plan.body, Body::Declare { .. })
    {
        Box::pin(Responder::new(executor).drain_portals()).await?;
    }
    if let Some(fields) = run.sent.describes().then(|| result_fields(plan)).flatten() {
        let description = description_of(fields, executor);
        executor.work.answers.put(&description)?;
    }
    let shows_identifier =
        plan.shows_identifier && executor.work.transaction.level() >= Level::V0_6;
    match run.limit.filter(|_| plan.fields.is_some() && !matches!(plan.body, Body::CopyOut(..))) {
        Some((portal, limit)) => {
            let own = plan_of_portal(statement, plan, executor)?;
            let plan = own.as_ref().unwrap_or(plan);
            Box::pin(Responder::new(executor).open_portal(
                portal,
                plan,
                arguments,
                &run.formats,
                limit,
            ))
            .await?
        }
        None => {
            let outcome = Responder::new(executor).answer(plan, arguments, &run.formats).await?;
            let outcome = plan.fields.is_some().then_some(outcome);
            let Attempt { effects, statement, .. } = &mut executor.work.attempt;
            let statement = if run.is_overtaken { 0 } else { *statement };
            run.portal.inspect(|&portal| effects.finished_portals.add(portal, outcome, statement));
        }
    }
    if shows_identifier {
        executor.work.tape.draws.note_showing(Showing::Shown);
    }
    Ok(())
}

/// For a simple query, the only kind that a hub describes. Below level 6 its origin may be of release 0.5.
fn description_of(fields: Vec<Field>, executor: &Executor) -> Response<'static> {
    if executor.is_forwarded() && executor.work.transaction.level() < Level::V0_6 {
        let columns = fields.into_iter().map(|it| (it.name, it.declared));
        return Response::DescriptionWithoutSources(columns.collect(), Formats::default());
    }
    Response::RowDescription(fields, Formats::default())
}

/// A statement that may change the time zone as it runs must have read all its literals before.
fn fix_literal_times(
    statement: &Statement,
    plan: &Plan,
    executor: &Executor,
) -> Flow<Option<(Arc<Statement>, Arc<Plan>)>> {
    if !plan.uses.has_moments() || !executor.reach().may_reconfigure(&plan.uses) {
        return Ok(None);
    }
    let fixed = statement.read_at(Moment::of(&executor.work.context));
    let plan = executor.interrupts().run(|| fixed.plan(executor.catalog()))??;
    Ok(Some((fixed, plan)))
}

/// A query that locks needs a plan of its own if other statements may come between its rows.
fn plan_of_portal(
    statement: &Statement,
    plan: &Plan,
    executor: &Executor,
) -> Flow<Option<Arc<Plan>>> {
    let (Body::Query(query), Some(tree)) = (&plan.body, statement.planned()) else {
        return Ok(None);
    };
    if !plan.uses.locks_rows || query.node.is_single() || query.node.is_limited_to_one() {
        return Ok(None);
    }
    let bind = || {
        conclave_plan::bind::bind_cursor(
            executor.catalog(),
            tree,
            &plan.parameters,
            statement.template.read_at.as_ref(),
        )
    };
    let own = executor.interrupts().run(bind)??;
    own.pay(executor.engine)?;
    Ok(Some(Arc::new(own)))
}

/// Triggers first, and then held cursors, as in PostgreSQL.
async fn finish_deferred(executor: &mut Executor<'_>) -> Flow<()> {
    loop {
        Changer::new(executor).discharge_deferred(true).await?;
        if !Box::pin(Responder::new(executor).keep_held_portals()).await? {
            return Ok(());
        }
    }
}
