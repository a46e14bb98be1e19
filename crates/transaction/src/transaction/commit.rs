//! Ending a transaction: handing its proposal to the committer until that takes it, and the wait
//! before anyone is told of it.

use conclave_pages::Mode;
use conclave_profile::Wait;
use conclave_runtime::Bug;
use conclave_tree::TreeId;
use smallvec::SmallVec;

use super::proof::EarlyProof;
use crate::commit::{Goal, LARGE_COMMIT_BYTES, Obstacle, Proposal};
use crate::speculation::End;
use crate::{ChangePart, Commit, Error, RESERVED, Result, Transaction, Validated};

/// A copy applies a smaller commit in a few milliseconds.
const HELD_COMMIT_BYTES: usize = 1 << 20;

impl Transaction {
    /// Checks that all reads so far fit one instant and are durable, and that this instance is still
    /// a member. Nothing that depends on data may leave before this or `commit` has succeeded. It
    /// asks the vote disks even if nothing new was read, since a lock or a master's word ends with the membership too.
    pub fn confirm(&mut self) -> impl Future<Output = Result<()>> {
        self.confirm_by(EarlyProof::default())
    }

    pub(super) async fn confirm_by(&mut self, proof: EarlyProof) -> Result<()> {
        let had_read = self.attempt.unconfirmed;
        self.confirm_reads(proof).await?;
        if !had_read {
            self.await_confirmation(None, proof).await?;
        } else if !self.is_on_snapshot() {
            // A reader that keeps losing its snapshot just after its first answers must give up in the end.
            self.forget_conflicts();
        }
        Ok(())
    }

    /// Whether its reads so far no longer stand, and so may never have fitted one instant.
    pub async fn has_torn_reads(&mut self) -> bool {
        !self.is_on_snapshot()
            && self.propose(Goal::Check).await.is_err_and(|it| it == Error::Conflict)
    }

    /// For an answer that rests on no new read.
    pub async fn confirm_membership(&mut self) -> Result<()> {
        self.await_confirmation(None, EarlyProof::default()).await
    }

    /// Like [`Self::confirm`] within a request, but free if nothing was read since either last succeeded.
    /// Its conflicts go on counting, or it might lose at its end for ever.
    pub fn confirm_midway(&mut self) -> impl Future<Output = Result<()>> {
        self.confirm_reads(EarlyProof::default())
    }

    async fn confirm_reads(&mut self, proof: EarlyProof) -> Result<()> {
        self.note_activity();
        if !self.attempt.unconfirmed {
            self.let_go();
            self.fetches.go_on();
            return self.require_premise(false);
        }
        // A snapshot reads durable copies only, and is checked batch by batch.
        let validated = match self.is_on_snapshot() {
            true => None,
            false => Some(self.propose(Goal::Check).await.map_err(|error| self.outgrow(error))?),
        };
        self.await_confirmation(validated, proof).await?;
        self.attempt.unconfirmed = false;
        self.fetches.go_on();
        if !std::mem::replace(&mut self.is_counted, true) {
            self.database.0.counters.checks.increment();
        }
        Ok(())
    }

    async fn await_confirmation(
        &mut self,
        validated: Option<Validated>,
        proof: EarlyProof,
    ) -> Result<()> {
        let (database, shared) = (&self.database, &self.database.0);
        // The question leaves now, so the two waits overlap.
        let is_proved = proof.covers(validated.as_ref())
            || shared.runtime.planted(Bug("NoMembershipCheckOnReads"));
        let asked = (!is_proved).then(|| shared.membership.confirm());
        if let Some(validated) = &validated {
            // A hot row changes hands once for each write of the log, so it sets the pace.
            if self.locking.holds_locks {
                shared.pages.hurry(validated.logged_at());
            }
            let _waiting = self.stopwatch.wait(Wait::Redo);
            database.unless_blocked(database.committer().await_release(validated)).await?;
        }
        if let Some(answer) = asked {
            let _waiting = self.stopwatch.wait(Wait::Membership);
            database.unless_blocked(answer).await?;
        }
        Ok(())
    }

    /// Commits, and returns when that is durable. Without writes it is [`Self::confirm`]. Whoever
    /// drops this future midway cannot know the outcome.
    pub fn commit(&mut self) -> impl Future<Output = Result<()>> {
        self.commit_and(|| ())
    }

    /// The same. If there are writes, it calls `applied` before it waits for the log.
    pub async fn commit_and(&mut self, applied: impl FnOnce()) -> Result<()> {
        let Some(commit) = self.commit_noting(&[]).await? else { return Ok(()) };
        applied();
        let _waiting = self.stopwatch.wait(Wait::Redo);
        let released =
            self.database.unless_blocked(self.database.committer().release(commit)).await;
        released.map_err(|_| Error::Unknown)
    }

    /// Ends a transaction that commits nothing, and leaves the wait to [`Database::release_reads`].
    /// Returns nothing, and does nothing, unless it has reads to validate.
    pub async fn end_reading(&mut self) -> Result<Option<Validated>> {
        // Reads that were confirmed earlier have had their instant, and need not still stand.
        if !self.attempt.unconfirmed || self.is_on_snapshot() {
            return Ok(None);
        }
        let validated = self.propose(Goal::Check).await.map_err(|error| self.outgrow(error))?;
        self.note_rows();
        Ok(Some(validated))
    }

    /// Commits with `note` in the redo record, and leaves the wait to [`Database::release`]. Returns
    /// nothing if there were no writes, and so nothing is left to wait for.
    pub async fn commit_noting(&mut self, note: &[u8]) -> Result<Option<Commit>> {
        if !self.has_writes() {
            self.confirm().await?;
            self.note_rows();
            return Ok(None);
        }
        if self.attempt.proposal.writes.memory_bytes() > LARGE_COMMIT_BYTES && self.may_be_slowed()
        {
            self.let_go();
            let _waiting = self.stopwatch.wait(Wait::Space);
            Box::pin(self.database.committer().await_flushes()).await;
        }
        if self.database.clock().may_be_behind() {
            self.let_go();
            Box::pin(self.database.clock().day().compare()).await;
        }
        self.attempt.proposal.request.note = SmallVec::from_slice(note);
        let admission = if self.is_slow_to_copy() {
            Some(Box::pin(self.await_admission()).await)
        } else {
            None
        };
        let validated = self.propose(Goal::Apply).await?;
        drop(admission);
        self.note_rows();
        if self.is_awaited() {
            self.database.0.pages.hurry(validated.logged_at());
        } else if self.locking.has_conversed {
            self.database.0.pages.write_when_idle(validated.logged_at());
        }
        let mut commit = Commit::of(&mut self.attempt.proposal, validated);
        commit.is_of_system = self.memory.is_of_system();
        self.attempt.clear();
        Ok(Some(commit))
    }

    fn is_slow_to_copy(&self) -> bool {
        let Proposal { writes, attachments, .. } = &self.attempt.proposal;
        writes.memory_bytes() > HELD_COMMIT_BYTES
            || attachments.iter().any(|it| !ChangePart::is_one(it))
    }

    /// See [`Database::hold_large_commits`].
    async fn await_admission(&mut self) -> tokio::sync::OwnedRwLockReadGuard<()> {
        let gate = self.database.0.large_commits.clone();
        match gate.clone().try_read_owned() {
            Ok(admission) => admission,
            Err(_) => {
                self.let_go();
                gate.read_owned().await
            }
        }
    }

    /// One that has met a conflict would only meet more, and an edit of a manifest is what flushes wait for.
    fn may_be_slowed(&self) -> bool {
        self.conflicting_since.is_none()
            && self.database.meters().growth.is_too_fast()
            && self.attempt.proposal.writes.iter().all(|write| write.tree != TreeId::MANIFESTS)
    }

    fn note_rows(&self) {
        let Proposal { reads, writes, .. } = &self.attempt.proposal;
        self.stopwatch.note_rows(|| {
            let written = writes.iter().map(|write| (write.tree, write.key, Mode::Exclusive));
            let read = reads.wants().filter(|want| !self.has_written(want.tree, want.key));
            let all = written.chain(read.map(|want| (want.tree, want.key, Mode::Shared)));
            all.filter(|&(tree, key, _)| tree != TreeId::ROOT && key.first() != Some(&RESERVED))
        });
    }

    /// Keeps nobody off its leaves any longer, and leaves the serial queue.
    pub fn let_go(&mut self) {
        self.claim.release();
        self.priority = None;
        if let Some(place) = self.serial_queue.take() {
            drop(place);
            self.database.0.runtime.add_thread();
        }
    }

    /// Offers the proposal to the committer, and waits out each obstacle that it meets.
    async fn propose(&mut self, goal: Goal) -> Result<Validated> {
        assert!(!self.is_on_snapshot(), "invariant 1: reads on a snapshot cannot be validated");
        self.require_premise(goal == Goal::Apply)?;
        if goal == Goal::Check && !self.database.is_primary() {
            Box::pin(self.require_whole_copy()).await?;
        }
        let mut renewals = 0..Self::RENEWALS_MAX;
        let is_batch = !self.attempt.proposal.assumptions.is_empty();
        if is_batch {
            Box::pin(self.settle_assumptions()).await?;
        }
        let proposal = &mut self.attempt.proposal;
        (proposal.goal, proposal.request.age, proposal.request.origin) =
            (goal, self.age, self.origin);
        proposal.request.role = self.memory.role();
        proposal.request.is_of_system = self.memory.is_of_system();
        // Whoever gives up must keep no room in the log.
        let mut this = scopeguard::guard(self, |this| this.attempt.proposal.withdraw());
        let this = &mut **this;
        let (is_large, mut priority) = (this.attempt.proposal.is_large(), None);
        // One that has met a conflict would only meet more.
        if is_large && this.conflicting_since.is_none() && !this.attempt.proposal.is_urgent() {
            this.claim.release();
            let _waiting = this.stopwatch.wait(Wait::HubQueue);
            let (committer, inserts) = (this.database.committer(), is_batch && goal == Goal::Apply);
            priority =
                Box::pin(committer.await_large_turn(&mut this.attempt.proposal, inserts)).await;
        }
        if priority.is_some() {
            // Finding its leaves afresh costs less than latching them all to learn that one has split.
            Box::pin(this.overcome(Obstacle::MissingLeaves)).await?;
        }
        let (mut patience, shared) = (this.database.patience(), &this.database.0);
        this.speculation.await_predecessors((&shared.speculations, &shared.runtime), true);
        loop {
            this.database.committer().commit(std::slice::from_mut(&mut this.attempt.proposal));
            match this.attempt.proposal.take_outcome() {
                Ok(validated) => {
                    this.end_speculation(if goal == Goal::Apply {
                        End::Committed
                    } else {
                        End::Otherwise
                    });
                    this.let_go();
                    return Ok(validated);
                }
                Err(Obstacle::Changed(TreeId::ROOT))
                    if renewals.next().is_some() && Box::pin(this.renew_premise()).await? => {}
                Err(Obstacle::Changed(tree)) => {
                    this.end_speculation(End::Lost);
                    this.attempt.changed_tree = Some(tree);
                    return Err(Error::Conflict);
                }
                Err(obstacle) => {
                    priority
                        .take_if(|_| matches!(obstacle, Obstacle::Priority(_) | Obstacle::Crowded));
                    patience.check(&this.database.0.runtime)?;
                    Box::pin(this.overcome(obstacle)).await?;
                }
            }
        }
    }

    async fn overcome(&mut self, obstacle: Obstacle) -> Result<()> {
        let (shared, proposal) = (&self.database.0, &mut self.attempt.proposal);
        if obstacle.lasts_long() {
            // Nobody else must wait with it, least of all for the catalog's leaf.
            proposal.supplies.give_back_log_room();
            self.claim.release();
        }
        match obstacle {
            Obstacle::Changed(_) => return Err(Error::Conflict),
            Obstacle::Orphaned => {
                shared.runtime.probe("transaction: its origin had been evicted");
                return Err(Error::Unavailable);
            }
            Obstacle::MissingLeaves => self.fetch_for_proposal().await?,
            Obstacle::Split(cuts) => {
                shared.runtime.probe("transaction: a scanned leaf was split");
                proposal.reads.cut_segments(cuts);
                proposal.located.clear();
            }
            Obstacle::Flushed(flushed) => {
                shared.runtime.probe("transaction: what was read had been flushed");
                let _waiting = self.stopwatch.wait(Wait::DiskRead);
                proposal.reads.catch_up(&self.database, flushed).await?;
            }
            Obstacle::Unread(rows) => {
                shared.runtime.probe("transaction: a before-image was read from the runs");
                proposal.located.clear();
                for (tree, key) in rows {
                    self.read_stored(tree, &key, crate::Intent::Write).await?;
                }
            }
            Obstacle::Late => shared.runtime.probe("transaction: a commit took a new stamp"),
            Obstacle::Spill => {
                let limit = shared.runtime.now() + shared.settings.commit_wait_limit;
                let until = *self.attempt.awaits_room_until.get_or_insert(limit);
                let _waiting = self.stopwatch.wait(Wait::Snapshot);
                shared.snapshots.await_room(until).await;
            }
            Obstacle::Crowded => {
                let limit = shared.runtime.now() + shared.settings.blocked_limit / 2;
                let until = *proposal.makes_way_until.get_or_insert(limit);
                let _waiting = self.stopwatch.wait(Wait::Snapshot);
                _ = shared.runtime.timeout_at(until, shared.snapshots.await_spill()).await;
            }
            Obstacle::Priority(blocker) => {
                self.attempt.waited_for_a_priority = true;
                let _waiting = self.stopwatch.wait(Wait::Conflict);
                shared.priorities.wait_for(blocker).await;
            }
            Obstacle::Locked => return Err(Error::Locked),
            Obstacle::Overtaken => return Err(self.note_overtaken()),
            Obstacle::Supplies(needs) => {
                // Making room may need the very pages that are claimed.
                self.claim.release();
                let _waiting = self.stopwatch.wait(Wait::Space);
                let provide = shared.forest.provide(needs, &mut proposal.supplies);
                self.database.unless_blocked(provide).await?;
            }
        }
        Ok(())
    }

    async fn fetch_for_proposal(&mut self) -> Result<()> {
        let (shared, mut wants) = (&self.database.0, self.attempt.proposal.wants());
        self.fetches.begin(&self.database, &wants)?;
        let waiting = self.stopwatch.wait(Wait::PageTransfer);
        // Every transaction reads the root tree. Recalling it from all instances while one
        // is silent would hold them all up until its eviction; this holds up only us.
        if wants.iter().any(|it| it.tree == TreeId::ROOT && it.mode == Mode::Exclusive)
            && !std::mem::take(&mut self.attempt.has_called_roll)
        {
            shared.pages.call_roll().await?;
        }
        shared.forest.acquire(&mut self.claim, &mut wants).await?;
        self.fetches.end(self.claim.last_delay());
        self.blame_delay(waiting);
        self.attempt.proposal.located = wants.into_iter().map(|want| want.near).collect();
        Ok(())
    }
}
