//! Setting a goal for the disk group's shape, and working towards it one step at a time.
//!
//! Each step follows from the catalog and the view alone, so nothing is lost with the control node,
//! or with the command that set the goal. In order: the new pairs become mirror sets, so that the
//! cluster service protects them before any data depends on one. Votes leave the disks that are to go.
//! Data moves, even if a vote has nowhere to go. Pairs that hold nothing any more are dissolved, and the empty disks removed.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use conclave_cluster::{Change, Disk, ProposeError, View};
use conclave_types::{DiskId, Level, Member};
use futures::future::try_join_all;
use tokio::sync::MutexGuard;

use super::Control;
use super::repair::{PAUSES_BEFORE_RETRY, is_rescue};
use crate::headroom::{headroom_bytes, slack_bytes};
use crate::metadata::catalog::{Catalog, Record};
use crate::metadata::layout::Geometry;
use crate::reshape::{Distribution, Goal, Outcome, votes_after};
use crate::{Error, Mistake, NewDisk, Obstacle, Rebalancing, Reshape};

/// How long an order waits to see a disk either answer or go offline.
const VERDICT_PATIENCE: Duration = Duration::from_secs(5);

const REFUSED_REPAIR: &str = "the data of an absent disk cannot be copied to the others";

const NO_ROOM_FOR_A_VOTE: &str = "no disk that could take the vote has room for its logs and other \
    files; add a disk, which may be --vote-only, or delete some data";

/// Why a step was not taken.
pub(super) enum Halt {
    Obstacle(Obstacle),
    Evicted,
}

impl From<Error> for Halt {
    fn from(error: Error) -> Self {
        match error {
            Error::Evicted => Self::Evicted,
            other => Self::Obstacle(Obstacle::Other(other.to_string())),
        }
    }
}

impl From<Obstacle> for Halt {
    fn from(obstacle: Obstacle) -> Self {
        Self::Obstacle(obstacle)
    }
}

impl Control {
    /// Sets the goal that `request` leads to, and returns about how many bytes are left to move.
    pub async fn reshape(&self, asker: Member, request: Reshape) -> Result<u64, Error> {
        self.reshape_without((asker, request), &BTreeSet::new(), self.reshaping.lock().await).await
    }

    /// The same, and the data is to leave the disks that are `overdue`.
    pub(super) async fn reshape_without(
        &self,
        (asker, request): (Member, Reshape),
        overdue: &BTreeSet<DiskId>,
        _reshaping: MutexGuard<'_, ()>,
    ) -> Result<u64, Error> {
        let (node, extent_size) = (&self.node, self.node.root.extent_size);

        let view = node.disks.catch_up().await?;
        let before = self.goal();
        let copies = self.list().iter().map(|file| file.options.copies).fold(2, u8::max);
        let named = [request.keep, request.add.as_ref().map(|new| new.id)];
        let mut absent = &self.unpaired_disks(&view) | overdue;
        absent.retain(|&disk| is_offline(&view, disk) && !named.contains(&Some(disk)));
        let Outcome { leaving, staying, paired: mut geometry, online } =
            request.outcome(&view, extent_size, before.as_ref(), copies.into(), &absent)?;
        // Data that has lost a copy does not wait for the votes of an earlier order.
        if overdue.is_empty() {
            votes_after(&view, &staying, &online).ok_or(Mistake::Votes)?;
        }
        self.require_room_for_a_vote(&view, &request)?;
        if request.remove.is_some_and(|old| view.vote_disks().any(|disk| disk == old)) {
            let votes = self.votes_that_fit(&view, &staying, &online);
            // The votes move first, and so take their room from the data.
            for disk in votes.map_err(Error::Refused)? {
                let lacking = self.catalog.read(|it| it.extents_lacking_for_a_vote_slot(disk));
                geometry
                    .disks
                    .entry(disk)
                    .and_modify(|it| it.extents = it.extents.saturating_sub(lacking as u32));
            }
        }
        let pairs = geometry.pairs.clone();
        // A second copy that nobody has asked for must not take the room that clients are about to need.
        let spare_bytes = match overdue.is_empty() {
            true => request.remove.map(|_| 0),
            false => {
                Some(self.catalog.read(|it| headroom_bytes(it, &geometry)) + slack_bytes(&geometry))
            }
        };
        let to_move = self.rehearse(geometry, spare_bytes, overdue.is_empty()).await?;
        if request.dry_run {
            return Ok(to_move * extent_size);
        }
        if let Some(NewDisk { id: disk, address, failure_group, holds_data, .. }) = request.add
            && !view.disks.contains_key(&disk)
        {
            if node.membership.knows_evicted(asker) {
                return Err(Error::Evicted);
            }
            self.propose(Change::AddDisk { disk, address, failure_group, holds_data }).await?;
            node.runtime.probe("storage: step disk added");
        }
        let unnamed = match view.level >= Level::V0_6 {
            true => 0,
            false => node.settings.rebalance_bytes_per_second,
        };
        let bytes_per_second = (request.bytes_per_second.map(|rate| rate.max(1)))
            .or(before.as_ref().map(|goal| goal.bytes_per_second))
            .unwrap_or(unnamed);
        let dead = match request.remove {
            Some(disk) if self.is_dead(disk).await? => Some(disk),
            _ => None,
        };
        let _changing = self.changing.lock().await;
        let moved_extents = self.goal().map_or(0, |goal| goal.moved_extents);
        let total_extents = moved_extents + to_move;
        let (mut given_up, now) =
            (self.goal().map(|goal| goal.given_up).unwrap_or_default(), node.disks.view()?);
        given_up.extend(dead);
        given_up.retain(|disk| leaving.contains(disk) && is_offline(&now, *disk));
        let goal =
            Goal { leaving, given_up, pairs, bytes_per_second, moved_extents, total_extents };
        tracing::info!(?goal, "rebalancing");
        self.commit_for(asker, Record::Aim(Some(goal))).await?;
        (*self.obstacle.lock(), *self.achieved_rate.lock()) = (None, None);
        Ok(to_move * extent_size)
    }

    /// The vote disks among those of `staying`, or why there are none. A lack of room may pass, so it never makes five votes three.
    fn votes_that_fit(
        &self,
        view: &View,
        staying: &Geometry,
        online: &BTreeSet<DiskId>,
    ) -> Result<BTreeSet<DiskId>, String> {
        let wanted =
            votes_after(view, staying, online).ok_or_else(|| Mistake::Votes.to_string())?;
        let mut roomy = online.clone();
        roomy.retain(|disk| {
            let fits =
                |shape| self.catalog.read(|it| it.room_beside_a_vote_slot(*disk, shape).is_some());
            staying.disks.get(disk).is_some_and(fits)
        });
        let fewest = wanted.len().min(view.vote_disks().count());
        let votes = votes_after(view, staying, &roomy).filter(|votes| votes.len() >= fewest);
        votes.ok_or_else(|| NO_ROOM_FOR_A_VOTE.to_owned())
    }

    /// Refuses a new disk that is meant for a vote, and could never hold one.
    fn require_room_for_a_vote(&self, view: &View, request: &Reshape) -> Result<(), Error> {
        let votes = |disk: DiskId| view.disks.get(&disk).is_some_and(|it| it.vote);
        let needed =
            self.catalog.read(|it| it.maps_of_a_vote_slot().map(|map| map.len()).sum::<u64>())
                * self.node.root.extent_size;
        match &request.add {
            Some(new)
                if new.capacity_bytes < needed
                    && (!new.holds_data || request.remove.is_some_and(votes)) =>
            {
                Err(Error::Refused(format!(
                    "disk {} is too small for a vote, whose logs and other files take {} MiB; use a larger disk",
                    new.id,
                    needed.div_ceil(1 << 20)
                )))
            }
            _ => Ok(()),
        }
    }

    /// Whether `disk` is offline, or goes so without serving another read: the operator may have seen it die
    /// before any epoch says so. If time runs out it counts as alive, which at worst makes a move wait.
    async fn is_dead(&self, disk: DiskId) -> Result<bool, Error> {
        let disks = &self.node.disks;
        let since = |view: &View| view.disks.get(&disk).map(|it| it.since);
        let verdict = async {
            let before = disks.view()?;
            if disks.can_read(disk).await? {
                return Ok(false);
            }
            let is_judged = |view: &View| is_offline(view, disk) || since(view) != since(&before);
            Ok(is_offline(&*disks.view_when(is_judged).await?, disk))
        };
        self.node.runtime.timeout(VERDICT_PATIENCE, verdict).await.unwrap_or(Ok(false))
    }

    /// For a disk that has come back. The operator gave it up as dead, and that does not hold for its next absence.
    pub(super) async fn reprieve(&self, disk: DiskId) -> Result<(), Error> {
        let _changing = self.changing.lock().await;
        let Some(mut goal) = self.goal().filter(|goal| goal.given_up.contains(&disk)) else {
            return Ok(());
        };
        goal.given_up.retain(|other| *other != disk);
        self.commit(Record::Aim(Some(goal))).await
    }

    /// Makes every shift on paper, and returns how many copies of extents that took. With `spare_bytes`
    /// all data must fit, and leave so much free. That with three copies must only if it `counts_thirds`.
    async fn rehearse(
        &self,
        geometry: Geometry,
        spare_bytes: Option<u64>,
        counts_thirds: bool,
    ) -> Result<u64, Mistake> {
        let (mut distribution, mut copies) = (self.distribution(geometry), 0);
        while let Some(shift) = distribution.next(|_| true) {
            copies += u64::from(shift.extents) * shift.gainers().count() as u64;
            distribution.apply(&shift);
            self.node.runtime.yield_now().await;
        }
        let strays = if counts_thirds {
            distribution.strays()
        } else {
            distribution.strays_with_two_copies()
        };
        let [strays, free] =
            [strays, distribution.free()].map(|it| it * self.node.root.extent_size);
        match spare_bytes.map(|spare| strays + spare.saturating_sub(free)) {
            Some(bytes @ 1..) => Err(Mistake::NoRoom { bytes }),
            _ => Ok(copies),
        }
    }

    pub(super) fn goal(&self) -> Option<Goal> {
        self.catalog.read(|catalog| catalog.contents().goal.clone())
    }

    pub(super) fn leaving(&self) -> BTreeSet<DiskId> {
        self.goal().map(|goal| goal.leaving).unwrap_or_default()
    }

    /// That of each pipeline.
    pub(super) fn move_rate(&self) -> Option<u64> {
        self.catalog.read(|catalog| Some(self.rates_of(catalog.contents().goal.as_ref()?).0))
    }

    /// That of each pipeline, and of all together.
    pub(super) fn rates_of(&self, goal: &Goal) -> (u64, u64) {
        let (settings, repairs) = (&self.node.settings, *self.repairs_at_once.lock() as u64);
        let usual = settings.rebalance_bytes_per_second;
        let all = match (goal.bytes_per_second, repairs) {
            (0, 0) => usual,
            (0, _) => usual.max(settings.resync_bytes_per_second).saturating_mul(repairs),
            (named, _) => named,
        };
        ((all / repairs.max(1)).max(1), all)
    }

    pub(super) fn rebalancing(&self) -> Option<Rebalancing> {
        let (refusal, extent_size) =
            (self.refused_repair.lock().clone(), self.node.root.extent_size);
        let obstacle = self.obstacle.lock().clone();
        let Some(goal) = self.goal() else {
            let obstacle = Some(refusal.or(obstacle)?);
            return Some(Rebalancing { obstacle, ..Rebalancing::default() });
        };
        let achieved = self.achieved_rate.lock().unwrap_or(u64::MAX);
        Some(Rebalancing {
            bytes_per_second: self.rates_of(&goal).1.min(achieved),
            leaving: goal.leaving,
            moved_bytes: goal.moved_extents * extent_size,
            total_bytes: goal.total_extents.max(goal.moved_extents) * extent_size,
            obstacle,
        })
    }

    /// Where new extents may go: on pairs that are mirror sets, and are to remain so.
    pub(super) fn geometry_to_fill(&self) -> Result<Geometry, Error> {
        let geometry = self.geometry()?;
        // The old pairs serve until the new ones are ready.
        let is_ready = |goal: &Goal| goal.pairs.iter().all(|pair| geometry.has_pair(*pair));
        let pairs = self.goal().filter(is_ready).map_or(geometry.pairs.clone(), |goal| goal.pairs);
        Ok(geometry.only(pairs))
    }

    pub(super) async fn rebalance(self: Arc<Self>) -> Result<(), Error> {
        let node = &self.node;
        let unfinished = self.catalog.read(Catalog::moving_files).into_iter();
        try_join_all(Vec::from_iter(unfinished.map(|file| self.finish_move(file)))).await?;
        let (pause, mut repair_at) = (node.settings.retry_pause, node.runtime.now());
        let mut repaired_in = node.disks.view()?.epoch;
        loop {
            let view = node.disks.view()?;
            if node.runtime.now() >= repair_at || view.epoch > repaired_in {
                let refusal = self.repair_pairs().await.err().map(|error| {
                    tracing::warn!(%error, "{REFUSED_REPAIR}");
                    repair_at = node.runtime.now() + pause * PAUSES_BEFORE_RETRY;
                    Obstacle::Other(format!("{REFUSED_REPAIR}: {error}"))
                });
                (*self.refused_repair.lock(), repaired_in) = (refusal, view.epoch);
            }
            if self.goal().is_none()
                && self.are_vote_slots_tidy(&view)
                && self.votes_to_repair(&view).is_none()
            {
                *self.obstacle.lock() = None;
                let ordered =
                    self.catalog.wait_for(|catalog| catalog.contents().goal.as_ref().map(drop));
                node.runtime.timeout(pause, ordered).await.ok();
                continue;
            }
            let obstacle = match self.take_step().await {
                Ok(()) => None,
                Err(Halt::Obstacle(obstacle)) => Some(obstacle),
                Err(Halt::Evicted) => return Err(Error::Evicted),
            };
            let before = std::mem::replace(&mut *self.obstacle.lock(), obstacle.clone());
            let Some(obstacle) = obstacle else { continue };
            if before.as_ref() != Some(&obstacle) {
                tracing::warn!(%obstacle, "the rebalancing has to wait");
            }
            let changed = node.disks.view_when(|later| later.epoch > view.epoch);
            node.runtime.timeout(pause, changed).await.ok();
        }
    }

    async fn take_step(&self) -> Result<(), Halt> {
        // The goal stays as it is while the epoch record is changed to suit it.
        let reshaping = self.reshaping.lock().await;
        let view = self.node.disks.catch_up().await?;
        let (goal, repaired) = (self.goal(), self.votes_to_repair(&view));
        // An order that cannot go on must not keep a vote on a dead disk.
        let Some(goal) =
            goal.filter(|_| repaired.as_ref().is_none_or(|votes| !is_rescue(&view, votes)))
        else {
            let votes = repaired.unwrap_or_else(|| view.vote_disks().collect());
            return self.move_vote_slots(&view, votes).await.map(drop);
        };
        let geometry = goal.geometry(&view, self.node.root.extent_size);
        if let Some(change) = preparation(&view, &geometry)? {
            return Ok(self.propose(change).await?);
        }
        let mut staying = self.geometry()?;
        staying.disks.retain(|disk, shape| !goal.leaving.contains(disk) && shape.extents > 0);
        let online = view.disks.keys().copied().filter(|it| view.is_online(*it)).collect();
        let stuck_votes = match self.votes_that_fit(&view, &staying, &online) {
            Ok(votes) => match self.move_vote_slots(&view, votes).await? {
                true => return Ok(()),
                false => None,
            },
            Err(why) => Some(Obstacle::Other(why)),
        };
        self.move_data(view, (goal, geometry), stuck_votes, reshaping).await
    }

    /// The steps that follow once the pairs and the votes are as the goal has them. With `stuck_votes` no disk is removed.
    async fn move_data(
        &self,
        view: Arc<View>,
        (goal, geometry): (Goal, Geometry),
        stuck_votes: Option<Obstacle>,
        reshaping: MutexGuard<'_, ()>,
    ) -> Result<(), Halt> {
        let (now, settings) = (self.node.runtime.now(), &self.node.settings);
        self.unvouched.lock().retain(|_, (disk, found_at)| {
            let is_as_it_was = self.node.disks.steady_for(*disk) >= now - *found_at;
            let is_settled = view.disks.contains_key(disk)
                && (is_offline(&view, *disk) || view.is_online(*disk));
            is_as_it_was && is_settled && !goal.given_up.contains(disk)
        });
        let needed_back = self.unvouched.lock().values().next().map(|(disk, _)| *disk);
        let changing = self.changing.lock().await;
        let mut agenda = self.draw_up(&view, &goal, &geometry).await;
        if agenda.distribution.strays() == 0
            && needed_back.is_none()
            && let Some(change) = conclusion(&view, &goal, &geometry)
            && (stuck_votes.is_none() || !matches!(change, Change::RemoveDisk(_)))
        {
            // No more strays can arise, but members may still be doing I/O to truncated ones.
            // What is truncated later has none, and waiting for that too might never end.
            let shrinking =
                self.catalog.read(|it| Vec::from_iter(it.contents().quarantine.keys().copied()));
            drop(changing);
            for file in shrinking {
                self.after_quarantine(file).await;
            }
            // A large growth notices within one piece that a disk is to go.
            let is_clear = |it: &Catalog| {
                it.reserved().values().flatten().all(|run| !goal.leaving.contains(&run.disk))
            };
            self.catalog.wait_for(|catalog| is_clear(catalog).then_some(())).await;
            return Ok(self.propose(change).await?);
        }
        if let Some(step) = self.next_step(&mut agenda)? {
            drop(reshaping);
            *self.obstacle.lock() = None;
            return Ok(self.follow(agenda, step, changing).await?);
        }
        if let Some(disk) = needed_back {
            // Not before all else has moved, or looking at these again could take all the time.
            let patience = settings.retry_pause * PAUSES_BEFORE_RETRY;
            self.unvouched.lock().retain(|_, (_, found_at)| now - *found_at < patience);
            return Err(Obstacle::LastCopy(disk).into());
        }
        if let Some(obstacle) =
            stuck_votes.or_else(|| self.last_obstacle(&view, &geometry, &agenda.distribution))
        {
            return Err(obstacle.into());
        }
        tracing::info!("the disk group is balanced");
        Ok(self.commit(Record::Aim(None)).await?)
    }

    /// What keeps a goal from ending, once no more data can move.
    fn last_obstacle(
        &self,
        view: &View,
        geometry: &Geometry,
        distribution: &Distribution,
    ) -> Option<Obstacle> {
        let has_died = |id, disk: &Disk| {
            disk.capacity > 0 && self.is_overdue(view, id, self.node.settings.vote_patience)
        };
        let vacated = view.disks.iter().filter(|(_, disk)| !disk.holds_data && !disk.vote);
        let vacated = vacated.filter(|(id, disk)| !has_died(**id, disk));
        let mut needed = geometry.disks.keys().chain(vacated.map(|(id, _)| id));
        if let Some(&disk) = needed.find(|disk| !view.is_online(**disk)) {
            return Some(Obstacle::Away(disk));
        }
        if distribution.strays() > 0 {
            // A third copy may have no other place than on a disk that has lost the rest.
            let away = self.unpaired_disks(view).into_iter().find(|it| !view.is_online(*it));
            let away = away.filter(|_| distribution.strays_with_two_copies() == 0);
            return Some(away.map_or(Obstacle::NoRoom, Obstacle::Away));
        }
        None
    }

    pub(super) async fn propose(&self, change: Change) -> Result<(), Error> {
        match self.node.membership.propose(change).await {
            Ok(_) => self.node.runtime.probe("storage: step reshaped"),
            Err(ProposeError::Evicted(_)) => return Err(Error::Evicted),
            Err(ProposeError::Refused(refusal)) => return Err(Error::Refused(refusal.to_string())),
        }
        self.node.disks.catch_up().await.map(drop)
    }
}

pub(super) fn is_offline(view: &View, disk: DiskId) -> bool {
    !view.disks.get(&disk).is_some_and(Disk::in_group)
}

/// What must change in the epoch record before data can move, if anything.
fn preparation(view: &View, goal: &Geometry) -> Result<Option<Change>, Obstacle> {
    let now = Geometry::of(view, goal.extent_size);
    let new = Vec::from_iter(goal.pairs.iter().filter(|pair| !now.has_pair(**pair)));
    // With one disk away, a mirror set would keep the other from ever being given up.
    if let Some(&disk) = new.iter().copied().flatten().find(|disk| !view.is_online(**disk)) {
        return Err(Obstacle::Away(disk));
    }
    let sets = view.mirror_sets.iter().cloned().chain(new.iter().copied().map(Vec::from));
    Ok((!new.is_empty()).then(|| Change::SetMirrorSets(sets.collect())))
}

/// What is left to change in the epoch record once all data is where it may stay, if anything.
fn conclusion(view: &View, goal: &Goal, geometry: &Geometry) -> Option<Change> {
    if view.mirror_sets.len() > geometry.pairs.len() {
        return Some(Change::SetMirrorSets(geometry.pairs.iter().map(Vec::from).collect()));
    }
    goal.leaving.iter().copied().find(|disk| view.disks.contains_key(disk)).map(Change::RemoveDisk)
}
