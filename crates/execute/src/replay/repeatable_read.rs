//! An open transaction that names `REPEATABLE READ` or `SERIALIZABLE`, or no level and `READ ONLY`, sees nothing that is
//! committed after its first query.
//!
//! It sets an anchor just before that query's answer leaves. Later statements still read the latest rows, which are
//! compared with the anchor's before each answer. If they differ, one that has only read runs again on the anchor. One
//! that writes could then not commit as a serializable transaction, and gets 40001, unless a second run shows that its scans
//! would have given the same.

use std::sync::Arc;

use conclave_plan::stop::{Flow, RetryCause, Stop};
use conclave_runtime::Bug;
use conclave_transaction::ReadMark;

use crate::Engine;
use crate::work::Work;

impl Work {
    #[inline]
    pub(super) async fn keep_to_first_query(&mut self, engine: &Engine, stays: bool) -> Flow<()> {
        if self.transaction.has_anchor() {
            Box::pin(self.require_rows_of_anchor(engine)).await?;
        } else if stays && self.attempt.has_queried {
            self.history.given_before_anchor = self.answers.given();
            Box::pin(self.transaction.set_anchor()).await?;
            self.transaction.exempt_reads_from_anchor();
        }
        Ok(())
    }

    /// For reads that need not stand at the commit. What they have found must still be the anchor's.
    pub(crate) async fn forget_reads_since(&mut self, engine: &Engine, mark: ReadMark) -> Flow<()> {
        if self.transaction.has_anchor()
            && !self.transaction.is_on_snapshot()
            && !self.answers.is_replaying()
        {
            Box::pin(self.require_rows_of_anchor(engine)).await?;
        }
        self.transaction.forget_reads_since(mark);
        Ok(())
    }

    async fn require_rows_of_anchor(&mut self, engine: &Engine) -> Flow<()> {
        if engine.runtime().planted(Bug("AnchorIsIgnored"))
            || self.transaction.agrees_with_anchor().await?
        {
            return Ok(());
        }
        engine.runtime().probe("sql: a repeatable read met a later commit");
        Err(Stop::Retry(match self.transaction.is_on_snapshot() {
            true => RetryCause::Diverged,
            false => RetryCause::ChangedSinceFirstQuery,
        }))
    }

    /// For a replay that has come to the new steps. It has given the same answers, so it may have read what it likes,
    /// unless a cursor, a setting or a deferred trigger has kept some of that for later.
    pub(crate) fn exempt_replay_from_anchor(&mut self) {
        let attempt = &self.attempt;
        if attempt.portals.is_empty()
            && attempt.held_cursors.is_none()
            && attempt.deferred.is_empty()
            && Arc::ptr_eq(&attempt.configuration, self.initial_configuration())
        {
            self.transaction.exempt_reads_from_anchor();
        }
    }

    /// Must precede each new attempt. An anchor binds only once an answer has left.
    pub(crate) fn review_anchor(&mut self) {
        if self.transaction.has_anchor() && self.history.given_before_anchor == self.answers.given()
        {
            self.transaction.forget_anchor();
        }
    }
}
