//! The instant at which a transaction is validated and applied, and the wait before anyone is told of it.

use conclave_pages::{Lsn, Mode, PageId};
use conclave_profile::Wait;
use conclave_runtime::Bug;
use conclave_tree::{Generation, Latched, Leaf, Needs, Side, Supplies, TreeId, Want, Write};
use smallvec::SmallVec;

use crate::cold::{Entry, TOMBSTONE};
use crate::growth::Growth;
use crate::patch::{Mark, Patch};
use crate::proof::MembershipProof;
use crate::reads::Verdict;
use crate::snapshot::Stamp;
use crate::transaction::Attempt;
use crate::turns::Blocker;
use crate::{Database, Error, FreshTree, KeyBuffer, RESERVED, Result, Transaction};

/// A commit with so many bytes of writes is always measured, and may be slowed.
const LARGE_COMMIT_BYTES: usize = 16 << 10;

type Wants<'a> = SmallVec<[Want<'a>; 16]>;

/// Where the last fetch found each wanted leaf, which the inner-node cache may not know. Empty until then.
type Located = Vec<Option<PageId>>;

/// Whether the buffered writes are to be applied, and with what note in their redo record.
#[derive(Clone, Copy)]
enum Goal<'a> {
    Check,
    Apply { note: &'a [u8] },
}

/// A transaction's place in history, and so what its answer must wait for.
#[must_use]
pub struct Validated {
    logged_at: Lsn,
    stamp: Stamp,
}

impl Validated {
    /// How far the log must be durable.
    pub fn logged_at(&self) -> Lsn {
        self.logged_at
    }
}

/// The vote disks' word that this instance was a member after the clock had reached a stamp.
pub struct Confirmation(Stamp);

/// Why a transaction could not be validated and applied just now. None of these has changed anything.
enum Obstacle {
    Changed(TreeId),
    MissingLeaves,
    Split(Vec<(usize, KeyBuffer)>),
    Flushed(Vec<(usize, Generation)>),
    /// A snapshot needs the old values of these rows, which are in the runs and were not read.
    Unread(Vec<(TreeId, KeyBuffer)>),
    /// A snapshot was cut before its before-images were handed in, so a draft may have missed them.
    Late,
    /// Its before-images must wait for a spill of earlier ones.
    Spill,
    /// It is large, and its before-images had better wait for one.
    Crowded,
    Turn(Blocker),
    /// Another transaction may have been shown a row that this one changes.
    Held,
    Supplies(Needs),
    /// The instance that forwarded it has been evicted.
    Orphaned,
}

/// Writes that have been applied, and of which nobody may be told yet.
#[must_use]
pub struct Commit {
    validated: Validated,
    /// Their handles stay alive until the outcome is known.
    _attached: Vec<FreshTree>,
    _patched: Vec<(TreeId, Patch)>,
    dropped_a_tree: bool,
}

impl Database {
    /// Waits until a client may hear of the transaction.
    async fn await_release(&self, &Validated { logged_at, stamp }: &Validated) -> Result<()> {
        self.0.pages.durable(logged_at).await?;
        self.0.snapshots.may_answer(stamp).await;
        Ok(())
    }

    /// What readers need in place of a write to the log. It covers all that were validated before.
    pub async fn confirm_membership(&self) -> Result<Confirmation> {
        let asked_at = Stamp(self.0.pages.clock().now());
        if !self.0.runtime.planted(Bug::NoMembershipCheckOnReads) {
            self.0.pages.confirm().await?;
        }
        Ok(Confirmation(asked_at))
    }

    /// Waits until a client may hear what [`Transaction::end_reading`] has validated.
    pub async fn release_reads(&self, reads: &Validated, member: &Confirmation) -> Result<()> {
        assert!(
            reads.stamp.0 <= member.0.0,
            "invariant 2: membership is confirmed after the reads"
        );
        self.await_release(reads).await?;
        self.0.counters.checks.increment();
        Ok(())
    }

    /// Waits until a client may hear of `commit`. After an error its outcome is unknown.
    pub async fn release(&self, commit: Commit) -> Result<()> {
        self.await_release(&commit.validated).await?;
        self.0.counters.commits.increment();
        if commit.dropped_a_tree {
            self.0.fresh.note_drop();
        }
        Ok(())
    }
}

impl Transaction {
    /// Checks that all reads so far fit one instant and are durable, and that this instance is still
    /// a member. Nothing that depends on data may leave before this or `commit` has succeeded. It
    /// is free if nothing was read since it last did.
    pub async fn confirm(&mut self) -> Result<()> {
        let had_read = self.attempt.unconfirmed;
        self.confirm_midway().await?;
        if had_read {
            // A reader that keeps losing its snapshot just after its first answers must give up in the end.
            if !self.is_on_snapshot() {
                self.forget_conflicts();
            }
        }
        Ok(())
    }

    /// The same within a request. Its conflicts go on counting, or it might lose at its end for ever.
    pub async fn confirm_midway(&mut self) -> Result<()> {
        self.note_activity();
        if !self.attempt.unconfirmed {
            self.let_go();
            return Ok(());
        }
        // A snapshot reads durable copies only, and is checked batch by batch.
        let validated = match self.is_on_snapshot() {
            true => None,
            false => Some(
                self.validate_and_apply(Goal::Check).await.map_err(|error| self.outgrow(error))?,
            ),
        };
        self.await_confirmation(validated).await?;
        self.attempt.unconfirmed = false;
        Ok(())
    }

    async fn await_confirmation(&mut self, validated: Option<Validated>) -> Result<()> {
        let (database, shared) = (&self.database, &self.database.0);
        let mut arrivals = shared.pages.arrivals() + shared.manifests.arrivals();
        if shared.runtime.planted(Bug::ProofOutlivesArrivals) {
            arrivals = 0;
        }
        let wanted = MembershipProof { at: shared.runtime.now(), arrivals };
        self.standing.note_time(wanted.at);
        let is_proved = validated.is_some() && shared.proofs.cover(&self.standing, wanted);
        // The question leaves now, so the two waits overlap.
        let asked = (!is_proved && !shared.runtime.planted(Bug::NoMembershipCheckOnReads))
            .then(|| shared.membership.confirm());
        if let Some(validated) = &validated {
            // A hot row changes hands once for each write of the log, so it sets the pace.
            if self.has_number() {
                shared.pages.hurry(validated.logged_at);
            }
            let _waiting = self.stopwatch.wait(Wait::Redo);
            database.unless_blocked(database.await_release(validated)).await?;
        }
        if let Some(answer) = asked {
            let _waiting = self.stopwatch.wait(Wait::Membership);
            database.unless_blocked(answer).await?;
            shared.proofs.add(wanted);
        }
        if self.standing.note_answer() {
            shared.counters.checks.increment();
        }
        Ok(())
    }

    /// Commits, and returns when that is durable. Without writes it is [`Self::confirm`]. Whoever
    /// drops this future midway cannot know the outcome.
    pub async fn commit(&mut self) -> Result<()> {
        let Some(commit) = self.commit_noting(&[]).await? else { return Ok(()) };
        let _waiting = self.stopwatch.wait(Wait::Redo);
        let released = self.database.unless_blocked(self.database.release(commit)).await;
        released.map_err(|_| Error::Unknown)
    }

    /// Ends a transaction that has only read, and leaves the wait to [`Database::release_reads`].
    /// Returns nothing, and does nothing, unless it has reads to validate and no writes.
    pub async fn end_reading(&mut self) -> Result<Option<Validated>> {
        // Reads that were confirmed earlier have had their instant, and need not still stand.
        if self.has_writes() || !self.attempt.unconfirmed || self.is_on_snapshot() {
            return Ok(None);
        }
        let validated =
            self.validate_and_apply(Goal::Check).await.map_err(|error| self.outgrow(error))?;
        self.note_rows();
        self.places = None;
        Ok(Some(validated))
    }

    /// Commits with `note` in the redo record, and leaves the wait to [`Database::release`]. Returns
    /// nothing if there were no writes, and so nothing is left to wait for.
    pub async fn commit_noting(&mut self, note: &[u8]) -> Result<Option<Commit>> {
        if !self.has_writes() {
            self.confirm().await?;
            self.note_rows();
            self.places = None;
            return Ok(None);
        }
        if self.attempt.writes.memory_bytes() > LARGE_COMMIT_BYTES && self.may_be_slowed() {
            self.let_go();
            let _waiting = self.stopwatch.wait(Wait::Space);
            Box::pin(self.database.await_flushes()).await;
        }
        let validated = self.validate_and_apply(Goal::Apply { note }).await?;
        self.note_rows();
        if self.is_awaited() {
            self.database.0.pages.hurry(validated.logged_at);
        }
        // The next in a row's queue can start at once: its own record will follow this one.
        self.places = None;
        let Attempt { attached, patched, dropped_a_tree, .. } = std::mem::take(&mut self.attempt);
        Ok(Some(Commit { validated, _attached: attached, _patched: patched, dropped_a_tree }))
    }

    /// One that has met a conflict would only meet more, and an edit of a manifest is what flushes wait for.
    fn may_be_slowed(&self) -> bool {
        self.conflicting_since.is_none()
            && self.database.is_slowing_large_commits()
            && self.attempt.writes.iter().all(|write| write.tree != TreeId::MANIFESTS)
    }

    fn note_rows(&self) {
        let Attempt { reads, writes, .. } = &self.attempt;
        self.stopwatch.note_rows(|| {
            let written = writes.iter().map(|write| (write.tree, write.key, Mode::Exclusive));
            let read = reads.wants().filter(|want| !self.has_written(want.tree, want.key));
            let all = written.chain(read.map(|want| (want.tree, want.key, Mode::Shared)));
            all.filter(|&(tree, key, _)| tree != TreeId::ROOT && key.first() != Some(&RESERVED))
        });
    }

    /// Keeps nobody off its leaves any longer.
    pub fn let_go(&mut self) {
        self.claim.release();
        self.turn = None;
    }

    /// Must precede a wait for another transaction that may write `tree`. That one is younger, so it would sit out
    /// this one's turn, and so would every instance that needs one of its leaves.
    pub fn make_way_in(&mut self, tree: TreeId) {
        if let Some(turn) = self.turn.take_if(|turn| turn.covers(tree)) {
            self.claim.release();
            self.turn = Some(self.database.0.turns.narrow(turn, tree));
        }
    }

    async fn validate_and_apply(&mut self, goal: Goal<'_>) -> Result<Validated> {
        assert!(!self.is_on_snapshot(), "invariant 1: reads on a snapshot cannot be validated");
        let is_batch = !self.attempt.assumptions.is_empty();
        if is_batch {
            Box::pin(self.settle_assumptions()).await?;
        }
        let mut supplies = Supplies::default();
        let (is_large, mut turn) = (self.is_large(), None);
        let mut located = Located::new();
        if is_large {
            let inserts = is_batch && matches!(goal, Goal::Apply { .. });
            turn = Box::pin(self.await_large_turn(inserts.then_some(&mut supplies))).await;
        }
        if turn.is_some() {
            // Finding its leaves afresh costs less than latching them all to learn that one has split.
            let find = self.overcome(Obstacle::MissingLeaves, goal, &mut located, &mut supplies);
            Box::pin(find).await?;
        }
        let mut patience = self.database.patience();
        loop {
            let began = is_large.then(|| self.database.0.runtime.now());
            let outcome = self.try_validate_and_apply(goal, &located, &mut supplies);
            began.inspect(|&began| self.database.rest_after_large_commit(began));
            turn.take_if(|_| {
                matches!(outcome, Err(Obstacle::Held | Obstacle::Turn(_) | Obstacle::Crowded))
            });
            match outcome {
                Ok(validated) => {
                    self.let_go();
                    return Ok(validated);
                }
                Err(Obstacle::Changed(tree)) => {
                    self.attempt.changed_tree = Some(tree);
                    return Err(Error::Conflict);
                }
                Err(obstacle) => {
                    patience.check(&self.database.0.runtime)?;
                    Box::pin(self.overcome(obstacle, goal, &mut located, &mut supplies)).await?;
                }
            }
        }
    }

    async fn overcome(
        &mut self,
        obstacle: Obstacle,
        goal: Goal<'_>,
        located: &mut Located,
        supplies: &mut Supplies,
    ) -> Result<()> {
        let shared = &self.database.0;
        if matches!(
            obstacle,
            Obstacle::Held | Obstacle::Turn(_) | Obstacle::Spill | Obstacle::Crowded
        ) {
            // These waits are long. Nobody else must wait with it, least of all for the catalog's leaf.
            supplies.give_back_log_room();
            self.claim.release();
        }
        match obstacle {
            Obstacle::Changed(_) => return Err(Error::Conflict),
            Obstacle::Orphaned => {
                shared.runtime.probe("transaction: its origin had been evicted");
                return Err(Error::Unavailable);
            }
            Obstacle::MissingLeaves => {
                let mut wants = wants(&self.attempt, goal, located);
                let waiting = self.stopwatch.wait(Wait::PageTransfer);
                // Every transaction reads the root tree. Recalling it from all instances while one
                // is silent would hold them all up until its eviction; this holds up only us.
                if wants.iter().any(|it| it.tree == TreeId::ROOT && it.mode == Mode::Exclusive) {
                    shared.pages.call_roll().await?;
                }
                shared.forest.acquire(&mut self.claim, &mut wants).await?;
                self.blame_delay(waiting);
                *located = wants.iter().map(|want| want.near).collect();
            }
            Obstacle::Split(cuts) => {
                shared.runtime.probe("transaction: a scanned leaf was split");
                self.attempt.reads.cut_segments(cuts);
                located.clear();
            }
            Obstacle::Flushed(flushed) => {
                shared.runtime.probe("transaction: what was read had been flushed");
                let _waiting = self.stopwatch.wait(Wait::DiskRead);
                self.attempt.reads.catch_up(&self.database, flushed).await?;
            }
            Obstacle::Unread(rows) => {
                shared.runtime.probe("transaction: a before-image was read from the runs");
                for (tree, key) in rows {
                    self.read_stored(tree, &key).await?;
                }
                located.clear();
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
                let until = *self.attempt.makes_way_until.get_or_insert(limit);
                let _waiting = self.stopwatch.wait(Wait::Snapshot);
                _ = shared.runtime.timeout_at(until, shared.snapshots.await_spill()).await;
            }
            Obstacle::Turn(blocker) => {
                self.attempt.waited_for_a_turn = true;
                let _waiting = self.stopwatch.wait(Wait::Conflict);
                shared.turns.wait_for(blocker).await;
            }
            Obstacle::Held => self.wait_for_holders().await,
            Obstacle::Supplies(needs) => {
                // Making room may need the very pages that are claimed.
                self.claim.release();
                let _waiting = self.stopwatch.wait(Wait::Space);
                self.database.unless_blocked(shared.forest.provide(needs, supplies)).await?;
            }
        }
        Ok(())
    }

    /// Everything that is done under latches.
    fn try_validate_and_apply(
        &self,
        goal: Goal,
        located: &Located,
        supplies: &mut Supplies,
    ) -> Result<Validated, Obstacle> {
        let shared = &self.database.0;
        let wants = wants(&self.attempt, goal, located);
        let latched = shared.forest.latch(&wants).ok_or(Obstacle::MissingLeaves)?;
        match self.attempt.reads.check(&self.database, &latched) {
            Verdict::Stand => {}
            Verdict::Changed(tree) => return Err(Obstacle::Changed(tree)),
            Verdict::Split(cuts) => return Err(Obstacle::Split(cuts)),
            Verdict::Flushed(flushed) => return Err(Obstacle::Flushed(flushed)),
        }
        let stamp = Stamp(shared.pages.clock().tick());
        if stamp.0.is_multiple_of(shared.settings.growth_sampling) {
            shared.lookups.add(&self.attempt.reads);
        }
        let logged_at = match goal {
            Goal::Check => self.attempt.reads.logged_at(&latched, &shared.last_writes),
            // This record follows all that the transaction saw, in the same log.
            Goal::Apply { note } => self.apply(latched, stamp, note, supplies)?,
        };
        Ok(Validated { logged_at, stamp })
    }

    fn apply(
        &self,
        latched: Latched,
        stamp: Stamp,
        note: &[u8],
        supplies: &mut Supplies,
    ) -> Result<Lsn, Obstacle> {
        let shared = &self.database.0;
        // No recovery ends before this member has its view. Whoever looks after that finds these
        // leaves latched or changed, or else they never will be.
        if self.origin.is_some_and(|origin| self.database.has_evicted(origin)) {
            return Err(Obstacle::Orphaned);
        }
        let indexed = || (self.attempt.reads.len()..).zip(self.attempt.writes.iter());
        let pages = indexed().map(|(index, _)| latched.leaf(index).page());
        if let Some(blocker) = shared.turns.blocker(self.age, pages) {
            return Err(Obstacle::Turn(blocker));
        }
        if self.must_wait_for_holders() {
            return Err(Obstacle::Held);
        }
        // If `apply` then lacks supplies, these rows are still what they were at the cut.
        self.keep_before_images(&latched, stamp)?;
        let growth = self.measure_growth(&latched, stamp);
        let writes: SmallVec<[Write; 8]> = indexed()
            .map(|(want, write)| {
                let tombstone = || {
                    self.needs_tombstone((write.tree, write.key), &latched.leaf(want))
                        .then_some(TOMBSTONE)
                };
                Write { want, key: write.key, value: write.value.or_else(tombstone) }
            })
            .collect();
        // A draft's deletes come with the end of its hold, in a fixed tree.
        let mut of_tables =
            self.attempt.writes.iter().filter(|it| !TreeId::FIXED.contains(&it.tree));
        if of_tables.all(|write| write.value.is_none()) {
            supplies.note_only_deletes();
        }
        let rows = self.attempt.writes.iter().map(|write| (write.tree, write.key));
        let logged = |position| shared.last_writes.note(rows, position);
        let position = latched.apply_and_tell(&writes, note, supplies, logged);
        position.inspect(|_| shared.growth.add(&growth)).map_err(Obstacle::Supplies)
    }

    /// The manifest does not have the runs that this very commit lists. Every leaf above those has been
    /// copied, and one that never was would take a tombstone for a row.
    fn needs_tombstone(&self, (tree, key): (TreeId, &[u8]), leaf: &Leaf) -> bool {
        let may_be_patched = self.attempt.patched.iter().any(|it| it.0 == tree)
            && leaf.marks().copied > Generation::NONE
            && !self.database.0.runtime.planted(Bug::PatchDropsTombstones);
        may_be_patched || self.database.needs_tombstone(tree, leaf, key)
    }

    /// The reads have just been found to stand, so they give the rows that are in the runs.
    fn keep_before_images(&self, latched: &Latched, stamp: Stamp) -> Result<(), Obstacle> {
        let (shared, Attempt { reads, writes, .. }) = (&self.database.0, &self.attempt);
        let Some(mut before_images) = shared.snapshots.before_image_writer(stamp) else {
            return Ok(());
        };
        let is_covered = || writes.iter().any(|it| before_images.covers(it.tree));
        if before_images.lacks_room() && is_covered() {
            return Err(Obstacle::Spill);
        } else if before_images.is_crowded() && self.may_make_way() && is_covered() {
            return Err(Obstacle::Crowded);
        }
        let (read, mut unread) = (reads.lookup(), Vec::new());
        for (index, write) in (reads.len()..).zip(writes.iter()) {
            if !before_images.covers(write.tree) {
                continue;
            }
            let old = match Entry::of(&latched.leaf(index), write.key) {
                Entry::Decided(value) => Some(value),
                Entry::InRuns(_) if shared.runtime.planted(Bug::BeforeImageIgnoresRuns) => {
                    Some(None)
                }
                Entry::InRuns(_) => read.value(write.tree, write.key),
            };
            match old {
                Some(value) => before_images.keep(write.tree, write.key, value),
                None => unread.push((write.tree, write.key.into())),
            }
        }
        if !unread.is_empty() {
            return Err(Obstacle::Unread(unread));
        }
        for (tree, patch) in &self.attempt.patched {
            patch.keys().inspect(|keys| before_images.keep(*tree, &Mark::of(keys), None));
        }
        drop(before_images);
        let is_in_time = Stamp(shared.pages.clock().now()).era() == stamp.era();
        if is_in_time { Ok(()) } else { Err(Obstacle::Late) }
    }

    /// Payments do not wait for a report while there is room, nor does a commit that others are waiting for.
    fn may_make_way(&self) -> bool {
        let Attempt { writes, makes_way_until, .. } = &self.attempt;
        // A delete is small, and leaves its whole row.
        self.memory_bytes() > LARGE_COMMIT_BYTES
            && makes_way_until.is_none_or(|until| self.database.0.runtime.now() < until)
            && !TreeId::FIXED.iter().any(|&tree| writes.touches(tree))
    }

    /// Nothing, unless this commit is large or falls into the sample.
    fn measure_growth(&self, latched: &Latched, stamp: Stamp) -> Vec<(TreeId, Growth)> {
        let (Attempt { reads, writes, .. }, mut trees) =
            (&self.attempt, Vec::<(TreeId, Growth)>::new());
        let is_large = writes.memory_bytes() > LARGE_COMMIT_BYTES;
        let weight = if is_large { 1 } else { self.database.0.settings.growth_sampling };
        if !stamp.0.is_multiple_of(weight) {
            return trees;
        }
        let read = reads.lookup();
        for (index, write) in (reads.len()..).zip(writes.iter()) {
            let was_read = || read.value(write.tree, write.key).flatten().is_some();
            let growth =
                Growth::of(&self.database, (&write, &latched.leaf(index)), weight, was_read);
            match trees.last_mut() {
                Some((tree, sum)) if *tree == write.tree => *sum += growth,
                _ => trees.push((write.tree, growth)),
            }
        }
        trees
    }
}

/// The leaves of the reads, and after them those of the writes.
fn wants<'a>(attempt: &'a Attempt, goal: Goal, located: &Located) -> Wants<'a> {
    let mut wants: Wants = attempt.reads.wants().collect();
    if let Goal::Apply { .. } = goal {
        wants.extend(attempt.writes.iter().map(|write| {
            Want::new(write.tree, write.key, Side::At, Mode::Exclusive).near(write.near)
        }));
    }
    wants.iter_mut().zip(located).for_each(|(want, &page)| want.near = page);
    wants
}
