//! Passes answers on in the middle of a statement, and waits for the client.

use std::collections::VecDeque;
use std::sync::Arc;

use conclave_plan::catalog::{Catalog, Table};
use conclave_plan::memory::{GRAIN, Reservation};
use conclave_plan::plan::{Plan, Uses};
use conclave_plan::protocol::{Client, Disconnected, Formats, Outcome};
use conclave_plan::stop::{Abort, Decline, Flow, RetryCause, Stop, error, fail, unsupported};
use conclave_profile::Wait;
use conclave_value::{Context, SqlError};
use futures::future::BoxFuture;

use super::{Executor, Frame, RowStore, interruptible};
use crate::Engine;
use crate::locks::advisory::release_is_blocked;
use crate::query::Cursor;
use crate::replay::cursors::Fidelity;
use crate::work::Work;

/// A statement whose client takes its rows a few at a time.
pub struct Portal {
    pub id: u64,
    /// If `DECLARE` made it.
    pub name: Option<String>,
    /// The commit runs it to its end, and keeps those rows.
    pub is_held: bool,
    /// The number of the statement that opened it.
    pub statement: u32,
    pub plan: Arc<Plan>,
    pub formats: Formats,
    pub frame: Frame,
    pub cursor: Cursor,
    /// If it has run to its end: its rows, how many have been sent, and its outcome.
    pub stored: Option<(RowStore, usize, Outcome)>,
    /// The error that comes after those rows.
    pub failure: Option<SqlError>,
    /// What it has read its literals in, or worked those rows out in, if they may depend on it.
    pub bound_to: Option<Context>,
    /// The schema that it was opened in.
    pub catalog: Arc<Catalog>,
    pub fidelity: Fidelity,
}

impl Portal {
    /// What is left of a cursor that has failed: its name, until it is closed.
    pub fn into_failed(self) -> Self {
        let name = self.name.as_deref().unwrap_or_default();
        Self {
            failure: Some(error!(
                OBJECT_NOT_IN_PREREQUISITE_STATE,
                "portal \"{name}\" cannot be run"
            )),
            stored: Some((RowStore::default(), 0, Outcome::counted("SELECT", 0))),
            frame: Frame::default(),
            cursor: Cursor::Fresh,
            is_held: false,
            bound_to: None,
            fidelity: Fidelity::default(),
            ..self
        }
    }

    /// Whether `DECLARE` has opened it on this table, and it has not failed.
    pub(crate) fn is_cursor_on(&self, table: &Table) -> bool {
        self.name.is_some()
            && self.failure.is_none()
            && self.plan.uses.tables.iter().any(|it| it.oid == table.oid)
    }

    /// Must precede reading on.
    pub fn require_fit(&self, executor: &Executor) -> Flow<()> {
        let now = &executor.work.context;
        if let Some(then) = &self.bound_to
            && !then.has_styles_of(now)
        {
            unsupported!("reading on in this cursor under another time zone or style of times");
        }
        if self.catalog.version != executor.catalog().version || self.catalog.is_private {
            self.plan.require_same_labels(executor.catalog())?;
        }
        match self.stored {
            Some(_) => Ok(()),
            None if self.frame.snapshot.is_some() => Ok(()),
            None => executor.require_schema_of_cursor(&self.plan.uses, &self.catalog),
        }
    }
}

impl Executor<'_> {
    /// For a cursor that began in an `earlier` catalog. Its tables may be gone, and its stable functions
    /// may be planned for trees that were not there at its start, as of which they read.
    pub(crate) fn require_schema_of_cursor(&self, uses: &Uses, earlier: &Catalog) -> Flow<()> {
        let catalog = self.catalog();
        if earlier.version == catalog.version {
            return Ok(());
        }
        if !uses.tables.iter().all(|table| catalog.has_table(table))
            || self.reach().may_use_changes(&self.reach().stable_routines(uses), earlier)
        {
            self.check_interrupts()?;
            unsupported!(
                "reading on in a cursor that cannot read ahead, after this change of schema,"
            );
        }
        Ok(())
    }
}

/// The latest portals that have given all their rows. Any other that is not open has been lost.
#[derive(Default)]
pub struct FinishedPortals(VecDeque<(u64, Option<Outcome>, u32)>);

impl FinishedPortals {
    /// As many as a session can name.
    const MAX: usize = 1000;

    /// Only one that gave rows has an `outcome` to repeat. The `statement` has opened it.
    pub fn add(&mut self, id: u64, outcome: Option<Outcome>, statement: u32) {
        if self.0.len() == Self::MAX {
            self.0.pop_front();
        }
        self.0.push_back((id, outcome, statement));
    }

    pub(crate) fn forget_after(&mut self, statement: u32) {
        self.0.retain(|it| it.2 <= statement);
    }

    /// What running it once more comes to.
    pub fn run_again(&self, id: u64) -> Flow<Outcome> {
        match self.0.iter().rfind(|it| it.0 == id) {
            Some((_, Some(outcome), _)) => {
                Ok(Outcome { count: outcome.count.map(|_| 0), ..*outcome })
            }
            Some(_) => fail!(OBJECT_NOT_IN_PREREQUISITE_STATE, "the portal cannot be run again"),
            None => fail!(INVALID_CURSOR_NAME, "the portal does not exist any more"),
        }
    }
}

impl Work {
    /// Lets the held answers leave. If the transaction is lost later, its cursors stay where these leave them.
    pub fn deliver(&mut self, client: &mut dyn Client, goes_on: bool) {
        // The notices of a session that can be lent have been judged as they were raised.
        let judge = Some(&*self.attempt.configuration)
            .filter(|it| it.has_message_level() && !self.can_lend_session());
        self.answers.deliver(client, judge, goes_on);
        self.tape.cursors.clone_from(&self.attempt.held_cursors);
    }
}

impl Executor<'_> {
    /// A client may send any number of steps, and even those without rows have answers.
    #[inline]
    pub async fn make_room_for_step(&mut self) -> Flow<()> {
        if self.work.attempt.statement == u32::MAX {
            let error = error!(PROGRAM_LIMIT_EXCEEDED, "the transaction has too many statements");
            return Err(Stop::Abort(Abort::Lost(error)));
        }
        self.work.require_earlier_steps()?;
        self.relieve(false).await
    }

    /// Passes the answers on if they have grown too many to hold. `is_scanning` says that many
    /// more rows may yet be read.
    #[inline]
    pub async fn relieve(&mut self, is_scanning: bool) -> Flow<()> {
        self.work.require_last_answer()?;
        let (held, settings) = (self.work.answers.held().len(), self.engine.settings());
        if held < settings.stream_chunk_bytes {
            return Ok(());
        }
        self.identity()?;
        self.work.weigh(self.engine, self.depth + self.work.nesting)?;
        if is_scanning {
            self.move_to_snapshot()?;
        }
        if !self.must_pass_on() {
            return Ok(());
        }
        Box::pin(self.pass_on()).await?;
        self.work.settle_last_answer();
        Ok(())
    }

    /// What has left cannot be taken back, so a transaction that may yet meet a conflict holds on for longer.
    pub fn must_pass_on(&self) -> bool {
        let (held, settings) = (self.work.answers.held().len(), self.engine.settings());
        held >= settings.stream_chunk_bytes
            && (held >= settings.held_answer_bytes || self.work.transaction.is_on_snapshot())
    }

    /// Has a transaction that only reads run again on a snapshot, where no conflict can reach it.
    pub fn move_to_snapshot(&self) -> Flow<()> {
        let work = &*self.work;
        if work.history.expects_writes || work.wants_snapshot() || work.transaction.is_on_snapshot()
        {
            return Ok(());
        }
        Err(Stop::Retry(RetryCause::LongRead))
    }

    /// Must follow each step. One that has become read-only between two answers must meet no conflict later.
    pub fn follow_mode(&mut self) -> Flow<()> {
        let work = &mut *self.work;
        let is_report = work.attempt.configuration.is_read_only
            && work.request.is_interactive
            && !work.history.expects_writes;
        if !is_report
            || work.is_read_committed()
            || work.transaction.is_on_snapshot()
            || self.origin.is_none()
        {
            return Ok(());
        }
        work.history.has_asked_for_snapshot = true;
        if work.has_read() && work.history.is_replayable {
            Err(Stop::Retry(RetryCause::NeedsSnapshot))
        } else {
            Ok(())
        }
    }

    /// Has a transaction that takes a lock read the latest rows, unless it has asked for one snapshot.
    pub(crate) fn leave_snapshot(&mut self) -> Flow<()> {
        let work = &mut *self.work;
        if work.attempt.configuration.is_read_only
            || work.is_bulk_transaction()
            || !work.transaction.is_on_snapshot()
        {
            return Ok(());
        }
        work.expect_writes();
        Err(Stop::Retry(RetryCause::WriteOnSnapshot))
    }

    /// Sends the answers so far, in the middle of a statement.
    pub(crate) async fn pass_on(&mut self) -> Flow<()> {
        self.identity()?;
        self.work.require_sum(self.engine.runtime())?;
        self.locking().require_locks()?;
        self.holding().require_locks_on_writes().await?;
        self.locking().make_locks_real().await?;
        self.locking().catch_up_with_holders_of_rows(true).await?;
        if self.holding().has_unsettled_absences() {
            Box::pin(self.holding().settle_absences()).await?;
        }
        let may_read_on = self.work.request.is_interactive || !self.work.request.is_one_statement;
        self.work.keep_promise(self.engine, may_read_on).await?;
        let origin = self.origin.as_mut().ok_or(Stop::declined(Decline::NeedsSession))?;
        self.work.transaction.confirm().await?;
        self.work.locks.settle(self.work.transaction.notes_mut());
        let released = origin.identity.locks.settle(&self.work.attempt.effects.locks);
        let (released, limit) =
            (released.and(self.work.locks.take_releases()), self.engine.settings().request_limit);
        if self.engine.runtime().timeout(limit, released.done()).await.is_err() {
            return Err(Stop::Abort(Abort::Lost(release_is_blocked())));
        }
        self.work.deliver(origin.client, true);
        self.work.settle_earlier_steps();
        self.await_client(|client| client.flush()).await?;
        self.check_interrupts()
    }

    /// Waits for the client, but not past an interruption or an eviction, nor for long if writers
    /// are waiting meanwhile.
    pub(crate) async fn await_client<T>(
        &mut self,
        wait: for<'c> fn(&'c mut dyn Client) -> BoxFuture<'c, Result<T, Disconnected>>,
    ) -> Flow<T> {
        let (engine, started) = (self.engine, self.engine.runtime().now());
        // From now on it goes at the client's pace.
        self.identity()?.deadline.lift();
        self.identity()?.deadline.note_progress();
        let _waiting = self.work.transaction.stopwatch().wait(Wait::Client);
        let _shown = self.identity()?.activity.wait(crate::Blockage::Client);
        loop {
            let (deadline, origin) = (self.next_look(), self.origin()?);
            if let Some(result) =
                interruptible(engine, origin.identity, Some(deadline), wait(origin.client)).await
            {
                return Ok(result?);
            }
            self.pause().await?;
            let silence = engine.runtime().now().duration_since(started);
            if self.work.tape.has_table_locks()
                && silence > engine.settings().table_locks.holder_silence_limit
            {
                let error = error!(
                    QUERY_CANCELED,
                    "canceling statement: the client is silent, and writers are kept out of a table"
                );
                return Err(Stop::Abort(Abort::Lost(error)));
            }
        }
    }
}

/// The cursors that were declared `WITH HOLD`, by their names.
pub type HeldCursors = std::collections::BTreeMap<String, HeldCursor>;

#[derive(Clone)]
pub struct HeldCursor {
    pub plan: Arc<Plan>,
    pub rows: Arc<RowStore>,
    pub position: usize,
    /// The statement that has declared it, until its transaction commits.
    pub declared_by: Option<u32>,
    /// A role's, for what the plan and the rows have without asking. A session may have many cursors.
    _payment: Option<Arc<Reservation>>,
}

impl HeldCursor {
    pub fn new(plan: Arc<Plan>, rows: RowStore, statement: u32, engine: &Engine) -> Flow<Self> {
        let bytes = plan.memory_bytes.min(GRAIN) + rows.bytes().min(GRAIN);
        let payment = engine.role().map(|_| Reservation::for_statement(bytes, engine));
        let _payment = payment.transpose()?.map(Arc::new);
        Ok(Self { plan, rows: Arc::new(rows), position: 0, declared_by: Some(statement), _payment })
    }
}
