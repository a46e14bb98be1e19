//! A transaction's side of [`crate::speculation`].

use conclave_runtime::Bug;
use conclave_tree::TreeId;

use super::{Lead, Transaction};
use crate::speculation::End;
use crate::{Admission, Columns, CompareRows, Database, Error, Intent, Result};

impl Database {
    /// Must follow [`Transaction::speculate`] as soon as the transaction has ended or has to wait, since others spin for it.
    #[inline]
    pub fn end_speculation(&self, admission: Option<Admission>) {
        admission.inspect(|&it| self.0.speculations.dismiss(it));
    }
}

impl Transaction {
    /// For a short transaction that has yet to begin, and gives no answer before its end. Of the rows that it asks
    /// [`Self::get_columns`] for, only those columns must then stand, and it may be given what others have yet to commit.
    #[inline]
    pub fn speculate(&mut self, compare: CompareRows) -> Option<Admission> {
        self.compare_rows = Some(compare);
        self.speculation.admit(&self.database.0.speculations)
    }

    /// Otherwise it does not matter which columns it asks for.
    #[inline]
    pub fn speculates(&self) -> bool {
        self.compare_rows.is_some()
    }

    /// Waits a moment for the commits of those whose writes it has read. For what must follow those, or be done again.
    #[inline]
    pub fn await_predecessors(&mut self) {
        let shared = &self.database.0;
        self.speculation.await_predecessors((&shared.speculations, &shared.runtime), false);
    }

    /// Must precede whatever another could notice even if this attempt is lost. It is a conflict unless all that the
    /// attempt has read of others' writes has been committed since.
    #[inline]
    pub fn require_committed_reads(&mut self) -> Result<()> {
        if self.attempt.proposal.reads.has_guesses() { self.settle_guesses() } else { Ok(()) }
    }

    fn settle_guesses(&mut self) -> Result<()> {
        self.await_predecessors();
        let shared = &self.database.0;
        if self.attempt.proposal.reads.settle_guesses(&shared.forest)
            || shared.runtime.planted(Bug("EffectsRestOnGuesses"))
        {
            return Ok(());
        }
        shared.runtime.probe("transaction: an effect would have rested on an uncommitted write");
        self.end_speculation(End::Lost);
        Err(Error::Conflict)
    }

    #[inline]
    pub(super) fn end_speculation(&mut self, end: End) {
        let shared = &self.database.0;
        if end != End::Lost && self.speculation.has_met_another() {
            shared.speculations.note_meeting(|| shared.counters.commits.get());
        }
        self.speculation.end_attempt((&shared.speculations, &shared.runtime), end);
    }

    /// [`Self::look_up_here`], for a caller that will use only these columns.
    #[inline]
    pub(super) fn look_up_columns(
        &mut self,
        (tree, key): (TreeId, &[u8]),
        intent: Intent,
        columns: Option<Columns>,
    ) -> Option<Lead> {
        let Some((columns, compare)) = columns.zip(self.compare_rows) else {
            return self.look_up_here(tree, key, None);
        };
        let (shared, reads) = (&self.database.0, &mut self.attempt.proposal.reads);
        let take = |stored: &[u8], page| reads.add_guess((tree, key), stored, page);
        let context = (&shared.speculations, &shared.runtime);
        let lead = if (intent == Intent::Write || self.will_write)
            && self.speculation.read(context, (tree, key), columns, take)
        {
            self.attempt.unconfirmed = true;
            Lead::Read
        } else {
            self.look_up_here(tree, key, None)?
        };
        if matches!(lead, Lead::Read) {
            // A row's age follows its columns, and decides whether it is there.
            let columns = if self.horizons.of(tree).is_some() { Columns::ALL } else { columns };
            let is_careless = self.database.0.runtime.planted(Bug("UsedColumnsAreIgnored"));
            let columns = if is_careless { Columns::NONE } else { columns };
            self.attempt.proposal.reads.narrow_last(columns, compare);
        }
        Some(lead)
    }
}
