//! Where the metadata lies, and moving a vote with all the files that go with it.
//!
//! The new disk first gets a copy of each such file, which every member writes and none reads. It catches
//! up as in a resync, so its rings stay blank. One epoch then moves the vote slot. Once every log is whole on the
//! new vote slots, the old disk's copies are freed. Each step follows from the catalog and the view.

use std::collections::BTreeSet;
use std::sync::Arc;

use conclave_cluster::{Change, ProposeError, View};
use conclave_disk::Priority;
use conclave_runtime::Bug;
use conclave_types::{BLOCK_SIZE, DiskId};

use super::rebalance::Halt;
use super::{Control, Log};
use crate::blocks::{RING_HEAD_BLOCKS, UNTOUCHED};
use crate::metadata::catalog::Record;
use crate::metadata::layout::Halves;
use crate::metadata::map::ExtentMap;
use crate::mirror::{Payload, Span};
use crate::protocol::MemberRequest;
use crate::register::span_of;
use crate::{Error, FileMap, Mirrors, Obstacle, Placement};

impl Control {
    /// Sees to it that the catalog may grow by `bytes`. The caller must hold `changing`, and have no
    /// plans for free extents.
    pub(super) async fn make_room(&self, bytes: u64) -> Result<(), Error> {
        let mut log = self.log.lock().await;
        while log.payload_bytes + bytes > log.contents_limit() {
            let (geometry, mut extents) = (self.geometry()?, log.halves.extents.clone());
            let (holders, count) = (extents.disks(), extents.len());
            extents
                .append(&self.catalog.read(|it| it.space().plan_on(&geometry, &holders, count))?);
            self.place_metadata(&mut log, extents).await?;
            self.node.runtime.probe("storage: step metadata grown");
        }
        Ok(())
    }

    /// Only this node uses the metadata, so a new root is all that it takes. New extents need no zeros:
    /// nothing in them can pass for a frame of the current checkpoint.
    async fn place_metadata(&self, log: &mut Log, extents: ExtentMap) -> Result<(), Error> {
        let (node, halves) = (&self.node, Halves { extents, ..log.halves });
        let [expected, new] = [&log.halves, &halves].map(|it| node.root.encode(it).into());
        match node.membership.propose(Change::SetStorageRoot { expected, new }).await {
            Ok(_) => {}
            Err(ProposeError::Evicted(_)) => return Err(Error::Evicted),
            Err(ProposeError::Refused(refusal)) => return Err(Error::Refused(refusal.to_string())),
        }
        log.halves = halves;
        self.catalog.update(|catalog| catalog.place_metadata(&log.halves.extents))
    }

    /// Takes a step towards `votes` being the vote disks. Returns false if none is left to take.
    pub(super) async fn move_vote_slots(
        &self,
        view: &View,
        votes: BTreeSet<DiskId>,
    ) -> Result<bool, Halt> {
        let (node, voting) = (&self.node, BTreeSet::from_iter(view.vote_disks()));
        let votes = one_move_towards(votes, &voting, view);
        // Until then a member may count on the word of a vote slot that has moved.
        node.disks.await_adoption(view.epoch).await?;
        let holders = &votes | &voting;
        // A former vote slot has counted for blocks up to its last moment, and may have the only sound copy of one.
        let loses_a_copy = |file: &Arc<FileMap>| !file.extents.disks().is_subset(&holders);
        if self.list().iter().filter(|file| file.is_ring()).any(loses_a_copy)
            && !node.runtime.planted(Bug("SeatLeavesWithItsRings"))
        {
            self.require_whole_logs(view).await?;
        }
        if self.give_copies_to(&holders, view).await? {
            return Ok(true);
        }
        if votes == voting {
            return Ok(false);
        }
        for &disk in votes.difference(&voting) {
            if !self.fill_new_vote_slot(disk, view.disks[&disk].since).await? {
                return Err(Obstacle::Away(disk).into());
            }
        }
        for &disk in voting.difference(&votes) {
            if view.has_online_vote_slot(disk) {
                if self.has_lone_registers(view, disk).await? {
                    return Err(Obstacle::Doubt(disk).into());
                }
            } else if !self.leaving().contains(&disk) && !self.vouches_for_vote_slots().await? {
                return Err(Obstacle::LastCopy(disk).into());
            }
        }
        // A disk that is rolled back to before the copying must not pass for one that has it.
        node.stamps.raise().await?;
        node.runtime.probe("storage: step seat filled");
        self.require_whole_logs(view).await?;
        let now = node.disks.catch_up().await?;
        // All that may have taken minutes, and `status` may have counted a vote that has come back.
        if voting.difference(&votes).any(|&disk| has_come_back(disk, view, &now))
            && !node.runtime.planted(Bug("VoteLeavesADiskThatIsBack"))
        {
            return Ok(true);
        }
        if let Some(disk) = witness_to_await(&now, &votes) {
            return Err(Obstacle::Away(disk).into());
        }
        node.runtime.probe("storage: a seat is about to move");
        self.propose(Change::SetVoteDisks(votes)).await?;
        node.runtime.probe("storage: step seat moved");
        Ok(true)
    }

    /// Marks the head of a ring on these disks, before any member knows of its copies there.
    pub(super) async fn mark_untouched(
        &self,
        ring: &ExtentMap,
        newcomers: &BTreeSet<DiskId>,
    ) -> Result<(), Error> {
        let (disks, extent_size) = (&self.node.disks, self.node.root.extent_size);
        let head = (RING_HEAD_BLOCKS * BLOCK_SIZE as u64).min(ring.len() * extent_size);
        let mut puts = Vec::new();
        for (index, bytes) in Span::cut(0..head, extent_size) {
            let span = Span { mirrors: ring.mirrors(index), shadows: Mirrors::new(), bytes };
            let marks = UNTOUCHED.repeat(span.len() / UNTOUCHED.len());
            puts.extend(disks.puts(&span, Payload::Data(marks.into())));
        }
        puts.retain(|put| newcomers.contains(&put.disk));
        disks.write(&puts, Priority::Read).await
    }

    async fn require_whole_logs(&self, view: &View) -> Result<(), Halt> {
        let node = &self.node;
        // A member that has yet to open its logs knows of nothing to wait for. One that has asks about all.
        let is_unwatched = node.before_a_vote_slot_moves.lock().is_none();
        if is_unwatched && self.list().iter().any(|file| file.is_ring())
            || node
                .ask_all(view, MemberRequest::VoteSlotMayMove)
                .await?
                .iter()
                .any(|it| *it != Some(true))
        {
            return Err(Obstacle::Sealing.into());
        }
        Ok(())
    }

    /// Puts the metadata, or else one more file of the vote disks, on just these `holders`, which include
    /// the vote disks of `view`. Returns false if all are there.
    async fn give_copies_to(&self, holders: &BTreeSet<DiskId>, view: &View) -> Result<bool, Halt> {
        let (changing, geometry) = (self.changing.lock().await, self.geometry()?);
        let replan =
            |old: &ExtentMap| self.catalog.read(|it| it.space().replan(&geometry, old, holders));
        if !self.catalog.read(|catalog| catalog.metadata().is_all_on(holders)) {
            let mut log = self.log.lock().await;
            let extents = replan(&log.halves.extents)?;
            self.place_metadata(&mut log, extents).await?;
            self.node.runtime.probe("storage: step metadata moved");
            return Ok(true);
        }
        let mut files = self.list();
        files.retain(|it| {
            it.options.placement == Placement::VoteDisks && !it.extents.is_all_on(holders)
        });
        let Some(file) = files.first() else { return Ok(false) };
        let extents = replan(&file.extents)?;
        self.zero(extents.runs_beyond(&file.extents)).await?;
        if file.is_ring() {
            self.mark_untouched(&extents, &(holders - &file.extents.disks())).await?;
        }
        // No resync would make up for zeros that a ring has missed.
        let (now, old) = (self.node.disks.view()?, file.extents.disks());
        let has_left = |disk: &&DiskId| now.disks[disk].since != view.disks[disk].since;
        if let Some(&disk) = holders.difference(&old).find(has_left) {
            return Err(Obstacle::Away(disk).into());
        }
        self.commit(Record::Reseat { file: file.id, extents }).await?;
        drop(changing);
        self.node.runtime.probe("storage: step file reseated");
        self.finish_move(file.id).await?;
        Ok(true)
    }
}

/// Whether `disk`, or another of its zone, was offline `then` and is no longer.
fn has_come_back(disk: DiskId, then: &View, now: &View) -> bool {
    let is_near = |other| {
        other == disk || !then.zones.is_empty() && then.zone_of(other) == then.zone_of(disk)
    };
    let was_offline = |other| then.disks.get(&other).is_some_and(|it| !it.in_group());
    now.group().any(|(other, _)| was_offline(other) && is_near(other))
}

/// A vote slot that is away, and without which a log could not be ended whose writer dies as the vote slots become `votes`.
/// New vote slots can deny a block at once, unless the others come to count in other groups. Lost ones never can.
fn witness_to_await(view: &View, votes: &BTreeSet<DiskId>) -> Option<DiskId> {
    let vote_slots = view.vote_slots();
    let groups =
        span_of(vote_slots.iter().map(|vote_slot| view.disks[&vote_slot.disk].failure_group));
    let is_rescue =
        vote_slots.len() < 3 || vote_slots.iter().any(|it| !it.online && !votes.contains(&it.disk));
    let lacks_denials = votes.len() < vote_slots.len() || groups < 3;
    vote_slots
        .iter()
        .find(|vote_slot| !vote_slot.online && lacks_denials && !is_rescue)
        .map(|vote_slot| vote_slot.disk)
}

/// Vote slots move one at a time, those that are away first.
fn one_move_towards(
    votes: BTreeSet<DiskId>,
    voting: &BTreeSet<DiskId>,
    view: &View,
) -> BTreeSet<DiskId> {
    let old = voting.difference(&votes).min_by_key(|disk| view.is_online(**disk));
    match old.zip(votes.difference(voting).next()) {
        Some((old, new)) => {
            voting.iter().filter(|disk| *disk != old).chain([new]).copied().collect()
        }
        None => votes,
    }
}
