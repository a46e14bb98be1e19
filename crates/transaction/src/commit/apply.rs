//! Applying a proposal whose reads stand, under its latches.

use conclave_pages::{CommitHeader, Lsn};
use conclave_runtime::Bug;
use conclave_tree::{Edit, Generation, Latched, Leaf, Logging, Supplies, TreeId};

use super::rows::RowsOf;
use super::{Committer, LARGE_COMMIT_BYTES, Obstacle, Proposal};
use crate::RESERVED;
use crate::cold::{Entry, TOMBSTONE};
use crate::growth::Growth;
use crate::ingested_run::Mark;
use crate::snapshot::{Departures, Timestamp};
use crate::writes::Pending;

impl Committer<'_> {
    /// Must precede the check of the locks, which counts the proposal as their last holder. Otherwise each rival
    /// that a priority holds back would overtake the draws of the one whose turn it is.
    pub(super) fn respect_priorities(
        self,
        proposal: &Proposal,
        latched: &Latched,
    ) -> Result<(), Obstacle> {
        let pages = proposal.placed_writes().map(|(want, _)| latched.leaf(want).page());
        self.shared()
            .priorities
            .blocker(proposal.request.age, pages)
            .map_or(Ok(()), |it| Err(Obstacle::Priority(it)))
    }

    pub(super) fn apply(
        self,
        proposal: &Proposal,
        latched: &mut Latched,
        header: CommitHeader,
        supplies: &mut Supplies,
    ) -> Result<Lsn, Obstacle> {
        let (shared, request) = (self.shared(), &proposal.request);
        let timestamp = Timestamp(header.position.timestamp);
        // No recovery ends before this member has its view. Whoever looks after that finds these
        // leaves latched or changed, or else they never will be.
        if request.origin.is_some_and(|origin| self.0.has_evicted(origin))
            || !self.may_apply(proposal)
        {
            return Err(Obstacle::Orphaned);
        }

        // If it then lacks supplies, these rows are still what they were at the cut.
        let before_images = &self.keep_before_images(proposal, latched, timestamp)?;
        let growth = self.measure_growth(proposal, latched, timestamp);
        let (mut edits, mut only_deletes) = (Vec::with_capacity(proposal.writes.len()), true);
        let (first_want, is_hasty) =
            (proposal.reads.len(), shared.runtime.planted(Bug("SlotOutlivesVersion")));
        proposal.writes.for_each(|write| {
            let want = first_want + edits.len();
            let tombstone =
                || self.needs_tombstone(proposal, &write, &latched.leaf(want)).then_some(TOMBSTONE);
            let spot = write.spot.filter(|spot| spot.source == latched.source(want) || is_hasty);
            edits.push(Edit::new(
                want,
                write.key,
                write.value.or_else(tombstone),
                spot.map(|spot| spot.slot),
            ));
            // A bulk transaction's deletes come with the end of its table lock, in a fixed tree.
            only_deletes =
                only_deletes && (write.value.is_none() || TreeId::FIXED.contains(&write.tree));
        });
        if only_deletes {
            supplies.note_only_deletes();
        }
        let rows = proposal.writes.iter().map(|write| (write.tree, write.key));
        let logged = |end| shared.committing.last_writes.note(rows, end);
        let commit = Logging {
            header: CommitHeader { role: request.role, ..header },
            rows: &RowsOf::new(proposal),
            attachments: &proposal.attachments,
            note: &request.note,
            before_images,
        };
        let end = latched.apply_as(&commit, &mut edits, supplies, logged);
        let is_small = proposal.writes.memory_bytes() <= LARGE_COMMIT_BYTES;
        end.inspect(|_| shared.meters.growth.add(&growth, is_small)).map_err(Obstacle::Supplies)
    }

    /// The manifest does not have the runs that this very commit lists. Every leaf above those has been
    /// copied, and one that never was would take a tombstone for a row.
    fn needs_tombstone(self, proposal: &Proposal, write: &Pending, leaf: &Leaf) -> bool {
        let may_be_ingested = proposal.ingested.iter().any(|it| it.0 == write.tree)
            && leaf.marks().copied > Generation::NONE
            && !self.shared().runtime.planted(Bug("PatchDropsTombstones"));
        may_be_ingested || self.0.needs_tombstone(write.tree, leaf, write.key)
    }

    /// The reads have just been found to stand, so they give the rows that are in the runs. Returns what is to be logged.
    fn keep_before_images(
        self,
        proposal: &Proposal,
        latched: &Latched,
        timestamp: Timestamp,
    ) -> Result<Vec<u8>, Obstacle> {
        let shared = self.shared();
        let Some(mut before_images) = shared.snapshots.before_image_writer(timestamp) else {
            return Ok(shared.snapshots.entry_without_writer());
        };
        let is_covered = || proposal.writes.iter().any(|it| before_images.covers(it.tree));
        if before_images.lacks_room() && is_covered() {
            return Err(Obstacle::Spill);
        } else if before_images.is_crowded() && self.may_make_way(proposal) && is_covered() {
            return Err(Obstacle::Crowded);
        }
        let (read, mut unread) = (proposal.reads.lookup(), Vec::new());
        let mut departures = Departures::default();
        for (want, write) in proposal.placed_writes() {
            if !before_images.covers(write.tree) {
                continue;
            }
            let old = match Entry::of(&latched.leaf(want), write.key) {
                Entry::Decided(value) => Some(value),
                Entry::InRuns(_) if shared.runtime.planted(Bug("BeforeImageIgnoresRuns")) => {
                    Some(None)
                }
                Entry::InRuns(_) => read.value(write.tree, write.key),
            };
            let Some(old) = old else {
                unread.push((write.tree, write.key.into()));
                continue;
            };
            // See `RowsOf` for when the log would not call it an insert.
            match old.is_none() && proposal.ingested.is_empty() && write.tree != TreeId::MANIFESTS {
                true => before_images.keep_absence(write.tree, write.key),
                false => before_images.keep(write.tree, write.key, old),
            }
            if !write.key.starts_with(&[RESERVED])
                && old.is_some()
                && (write.value.is_none() || proposal.writes.is_reinsertion(&write))
            {
                departures.add(write.tree, write.key);
            }
        }
        if !unread.is_empty() {
            return Err(Obstacle::Unread(unread));
        }
        departures.keep_in(&mut before_images, &proposal.rekeyed);
        for (tree, ingested_run) in &proposal.ingested {
            ingested_run.keys().inspect(|keys| before_images.keep(*tree, &Mark::of(keys), None));
        }
        let logged = before_images.finish(proposal.writes.memory_bytes());
        let is_in_time = Timestamp(shared.pages.clock().now()).era() == timestamp.era();
        if is_in_time { Ok(logged) } else { Err(Obstacle::Late) }
    }

    /// Payments do not wait for a report while there is room, nor does a commit that others are waiting for.
    fn may_make_way(self, proposal: &Proposal) -> bool {
        // A delete is small, and leaves its whole row.
        proposal.memory_bytes() > LARGE_COMMIT_BYTES
            && proposal.makes_way_until.is_none_or(|until| self.shared().runtime.now() < until)
            && !proposal.is_urgent()
    }

    /// Nothing, unless this commit is large or falls into the sample.
    fn measure_growth(
        self,
        proposal: &Proposal,
        latched: &Latched,
        timestamp: Timestamp,
    ) -> Vec<(TreeId, Growth)> {
        let mut trees = Vec::<(TreeId, Growth)>::new();
        let is_large = proposal.writes.memory_bytes() > LARGE_COMMIT_BYTES;
        let weight = if is_large { 1 } else { self.shared().settings.growth_sampling };
        if !timestamp.0.is_multiple_of(weight) {
            return trees;
        }
        let mut last_page = None;
        let dirties = |(want, write): (usize, Pending)| {
            let page = latched.source(want).page;
            (write.tree, last_page.replace(page) != Some(page) && latched.is_clean(want))
        };
        self.shared().meters.dirt.add(proposal.placed_writes().map(dirties), weight);
        let read = proposal.reads.lookup();
        for (want, write) in proposal.placed_writes() {
            let was_read = || read.value(write.tree, write.key).flatten().is_some();
            let growth = Growth::of(self.0, (&write, &latched.leaf(want)), weight, was_read);
            match trees.last_mut() {
                Some((tree, sum)) if *tree == write.tree => *sum += growth,
                _ => trees.push((write.tree, growth)),
            }
        }
        trees
    }
}
