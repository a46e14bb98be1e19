//! The part of a session that its statements can see.

use std::sync::Arc;

use conclave_plan::catalog::{Catalog, Routine};
use conclave_plan::configuration::{Configuration, SessionFacts};
use conclave_plan::plan::Expression;
use conclave_plan::protocol::{ChangeStage, Client, User};
use conclave_plan::routine::Readings;
use conclave_plan::stop::Flow;
use conclave_runtime::Instant;
use conclave_value::SqlError;

use crate::Canceller;
use crate::activity::{Activity, Listing, Pid};
use crate::deadline::Deadline;
use crate::executor::{HeldCursors, Tenancy, timed_out};
use crate::locks::advisory::AdvisoryLocks;
use crate::locks::oversight::Excuses;
use crate::sequence::Drawn;
use crate::work::Work;

/// What a running statement may want to know of its session.
pub struct Identity {
    pub user: User,
    pub facts: Arc<SessionFacts>,
    /// Whether it is of the maintenance database, whose channels and advisory locks are not the ledger's.
    pub is_apart: bool,
    pub canceller: Canceller,
    pub deadline: Arc<Deadline>,
    pub excuses: Arc<Excuses>,
    pub activity: Arc<Activity>,
    /// Present once the session has met an engine.
    pub listing: Option<Listing>,
    /// What `RESET` goes back to.
    pub startup: Arc<Configuration>,
    /// By earlier transactions.
    pub drawn: Drawn,
    pub held_cursors: HeldCursors,
    pub locks: AdvisoryLocks,
    pub readings: parking_lot::Mutex<Readings>,
    /// Present once it has tried to create a temporary object.
    pub tenancy: parking_lot::Mutex<Option<Tenancy>>,
    /// A statement has done what a hub would have declined.
    pub was_needed: std::sync::atomic::AtomicBool,
}

impl Identity {
    /// The error of a request that has been given up for a cancel or a timeout.
    pub fn interruption(&self, now: Instant) -> Option<SqlError> {
        let is_interrupted = self.deadline.is_interrupted(&self.canceller, now);
        is_interrupted.then(|| self.canceller.reason().unwrap_or_else(timed_out))
    }

    /// Logs the changes of schema that the session has made.
    pub fn audit(&self, catalog: &Catalog, stage: ChangeStage, client: &mut dyn Client) {
        let mut changes = Vec::from_iter(&catalog.changes);
        changes.dedup();
        let is_limited = !self.user.is_administrator
            && catalog.rights_of(self.startup.role.as_ref()).role().is_some();
        for change in changes.into_iter().rev() {
            if is_limited {
                client.audit_change(change, stage);
            } else {
                stage.log(&self.user.name, self.pid().0.cast_unsigned(), change, None);
            }
        }
    }

    /// A rollback takes a cursor's declaration back, but not what was fetched from it.
    pub fn keep_cursors(&mut self, work: &mut Work, has_committed: bool) {
        if let Some(mut cursors) = work.tape.cursors.take() {
            cursors.retain(|_, cursor| cursor.declared_by.take().is_none() || has_committed);
            self.held_cursors = cursors;
        }
    }

    pub fn pid(&self) -> Pid {
        self.listing.as_ref().map(|listing| listing.pid).unwrap_or_default()
    }
}

impl crate::executor::Executor<'_> {
    /// Must precede a look at the session's parameters. Unlike [`Self::identity`], it keeps no work from a hub,
    /// provided that the session can be lent.
    #[inline]
    pub fn session(&self) -> Flow<&Arc<SessionFacts>> {
        if let Some(lender) = self.work.attempt.configuration.lender() {
            return Ok(&lender.facts);
        }
        match self.origin.as_ref().filter(|_| self.work.can_lend_session()) {
            Some(origin) => Ok(&origin.identity.facts),
            None => Ok(&self.identity()?.facts),
        }
    }

    /// Only its first reading of a routine's literal times needs the session itself.
    pub(crate) fn require_same_reading(
        &self,
        place: (&Routine, usize),
        literals: &[Expression],
    ) -> Flow<()> {
        self.session()?;
        let (work, check) =
            (&*self.work, |it: &Readings| it.check(place, literals, &self.work.context));
        let is_known = match &self.origin {
            Some(origin) => origin.identity.readings.lock().lent().map(check),
            None => work.attempt.configuration.lender().map(|it| check(&it.readings)),
        };
        match is_known.transpose()? {
            Some(true) => Ok(()),
            _ => self.identity()?.readings.lock().require_same(place, literals, &work.context),
        }
    }

    /// The work of such a session is never forwarded.
    pub(crate) fn is_apart(&self) -> bool {
        self.origin.as_ref().is_some_and(|origin| origin.identity.is_apart)
    }
}
