//! Choosing one move after another, and making several at a time while data lacks a copy.
//!
//! An agenda is drawn up from the whole catalog, and then serves for some seconds. It only guesses which move is best: each is
//! planned from its file's present map and the present free space. Moves that run together share no file.
//!
//! Each move belongs to a [`Pipeline`], of which there are several while several disks' data lacks a copy. Pipelines share no disk
//! that they read and none that they write. So each disk keeps to the rate of one, and has one watch.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use conclave_cluster::View;
use conclave_runtime::{Instant, Watched};
use conclave_types::{DiskId, Level};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use tokio::sync::MutexGuard;

use super::Control;
use super::moves::Pipeline;
use super::rebalance::is_offline;
use crate::metadata::layout::Geometry;
use crate::metadata::map::{FileId, FileMap, Location, Mirrors, Move, Rows};
use crate::metadata::space::{Lane, disks_of};
use crate::reshape::{Distribution, Goal, Shift};
use crate::{Error, Kind, Obstacle, Placement};

/// An agenda serves for so many pauses, or for so many times as long as it took to draw up.
const PAUSES_PER_AGENDA: u32 = 5;
const USE_PER_DRAFTING: u32 = 50;

/// A repair's pipeline takes another move while it has fewer than so many, and they would all be copied within this time.
/// So long moves go one by one, and a failure undoes little more than one.
const MOVES_PER_PIPELINE: usize = 16;
const PIPELINE_BACKLOG: Duration = Duration::from_secs(1);

pub(super) struct Agenda {
    view: Arc<View>,
    goal: Goal,
    geometry: Geometry,
    pub distribution: Distribution,
    /// The files that have extents on each combination of disks. Those with the longest lanes are first.
    files: BTreeMap<Lane, VecDeque<FileId>>,
    /// Moving part of a lane makes its map longer, for which the catalog may have no room.
    may_split: bool,
    ends_at: Instant,
    pipelines: usize,
    moves_per_pipeline: usize,
    under_way: Vec<Step>,
    /// After a move that was given up, the guesses are off.
    is_spoilt: bool,
}

#[derive(Clone)]
pub(super) struct Step {
    file: Arc<FileMap>,
    planned: Move,
    /// Its copy is given up unread.
    absent: Option<DiskId>,
    pipeline: usize,
}

impl Agenda {
    /// Those that may take another move, if each copies `backlog_max` extents in the time allowed. The idle ones are first.
    fn pipelines_with_room(&self, backlog_max: u64) -> Vec<usize> {
        let mut loads = Vec::from_iter((0..self.pipelines).map(|pipeline| (0, 0, pipeline)));
        for step in &self.under_way {
            let (moves, extents, _) = &mut loads[step.pipeline];
            *moves += 1;
            *extents += u64::from(step.planned.rows.count) * step.planned.gained().count() as u64;
        }
        let moves_max = self.moves_per_pipeline;
        loads.retain(|&(moves, extents, _)| {
            moves == 0 || moves < moves_max && extents < backlog_max
        });
        loads.sort_unstable();
        loads.into_iter().map(|(.., pipeline)| pipeline).collect()
    }

    fn is_free(&self, shift: &Shift, pipeline: usize) -> bool {
        self.under_way.iter().filter(|it| it.pipeline != pipeline).all(
            |Step { planned, .. }| {
                let is_read =
                    |it: &Location| self.view.is_online(it.disk) && shift.from.contains(&it.disk);
                !planned.from.iter().any(is_read)
                    && planned.gained().all(|copy| shift.gainers().all(|disk| disk != copy.disk))
            },
        )
    }

    /// The switches of plain files would all take the same turn.
    fn is_busy(&self, file: &FileMap) -> bool {
        let is_plain = |file: &FileMap| file.options.kind == Kind::Plain;
        self.under_way
            .iter()
            .any(|it| it.file.id == file.id || is_plain(&it.file) && is_plain(file))
    }
}

impl Control {
    /// The caller must hold `changing`.
    pub(super) async fn draw_up(
        &self,
        view: &Arc<View>,
        goal: &Goal,
        geometry: &Geometry,
    ) -> Agenda {
        let may_split = self.make_room(0).await.is_ok();
        let (began, mut lanes) = (self.node.runtime.now(), BTreeMap::<Lane, Vec<_>>::new());
        for (number, file) in self.list().iter().enumerate() {
            self.for_each_lane(file, |rows, lane| {
                lanes.entry(disks_of(lane)).or_default().push((rows.count, file.id));
            });
            if number % 256 == 255 {
                self.node.runtime.yield_now().await;
            }
        }
        let sizes = lanes.iter().flat_map(|(lane, all)| all.iter().map(|it| (lane.clone(), it.0)));
        let distribution =
            self.catalog.read(|it| Distribution::new(geometry.clone(), it.space(), sizes));
        let by_length = |(lane, mut all): (Lane, Vec<(u32, FileId)>)| {
            all.sort_by_key(|&(count, _)| std::cmp::Reverse(count));
            (lane, all.into_iter().map(|(_, file)| file).collect())
        };
        let files = lanes.into_iter().map(by_length).collect();
        let lost = distribution.disks_with_strays().filter(|disk| !view.is_online(*disk)).count();
        let repairs = match view.level >= Level::V0_6 {
            true => lost.min(view.on_duty().count().max(1)),
            false => 0,
        };
        *self.repairs_at_once.lock() = repairs;
        // A disk that has returned gets its copies back from its resync.
        let is_urgent =
            repairs > 0 && distribution.disks_with_strays().any(|it| is_offline(view, it));
        let (now, pause) = (self.node.runtime.now(), self.node.settings.retry_pause);
        Agenda {
            view: view.clone(),
            goal: goal.clone(),
            geometry: geometry.clone(),
            distribution,
            files,
            may_split,
            ends_at: now + (pause * PAUSES_PER_AGENDA).max((now - began) * USE_PER_DRAFTING),
            pipelines: repairs.max(1),
            moves_per_pipeline: if is_urgent { MOVES_PER_PIPELINE } else { 1 },
            under_way: Vec::new(),
            is_spoilt: false,
        }
    }

    pub(super) fn distribution(&self, geometry: Geometry) -> Distribution {
        let mut lanes = Vec::new();
        for file in self.list() {
            self.for_each_lane(&file, |rows, lane| lanes.push((disks_of(lane), rows.count)));
        }
        self.catalog.read(|it| Distribution::new(geometry, it.space(), lanes.into_iter()))
    }

    /// Makes the move of `first`, which `changing` has kept possible, and those that follow it. Returns once none is under way.
    pub(super) async fn follow(
        &self,
        agenda: Agenda,
        first: Step,
        changing: MutexGuard<'_, ()>,
    ) -> Result<(), Error> {
        let (view, began) = (agenda.view.clone(), self.node.runtime.now());
        let pipelines = Vec::from_iter((0..agenda.pipelines).map(|_| Pipeline::new(began)));
        let (agenda, ends) = (Mutex::new(agenda), Watched::new(0_u64));
        let carry_out = |(step, changing): (Step, _)| {
            let (view, agenda, ends, pipeline) = (&view, &agenda, &ends, &pipelines[step.pipeline]);
            async move {
                let Step { file, planned, absent, .. } = step;
                let moved =
                    self.make_move((view, pipeline), &file, (planned, absent), changing).await;
                let mut agenda = agenda.lock();
                agenda.under_way.retain(|step| step.file.id != file.id);
                agenda.is_spoilt |= moved != Ok(true);
                ends.update(|count| *count += 1);
                moved.map(drop)
            }
        };
        let (mut moves, mut next, mut outcome) =
            (FuturesUnordered::new(), Some((first, changing)), Ok(()));
        while let Some(step) = next {
            moves.push(carry_out(step));
            let mut chosen = std::pin::pin!(self.await_step(&agenda, &ends));
            next = loop {
                tokio::select! {
                    biased;
                    Some(moved) = moves.next() => outcome = outcome.and(moved),
                    next = &mut chosen => break next,
                }
            };
        }
        while let Some(moved) = moves.next().await {
            outcome = outcome.and(moved);
        }
        outcome?;
        self.note_achieved_rate(&agenda.lock(), began);
        if agenda.lock().is_spoilt {
            self.node.runtime.sleep(self.node.settings.retry_pause / 10).await;
        }
        Ok(())
    }

    /// The next move, once one can begin. `None` ends the agenda.
    async fn await_step(
        &self,
        agenda: &Mutex<Agenda>,
        ends: &Watched<u64>,
    ) -> Option<(Step, MutexGuard<'_, ()>)> {
        loop {
            let (changing, seen) = (self.take_turn_of_move().await, ends.get());
            {
                let agenda = &mut *agenda.lock();
                if !self.still_holds(agenda) {
                    return None;
                }
                match self.next_step(agenda) {
                    Ok(Some(step)) => return Some((step, changing)),
                    Ok(None) if !agenda.under_way.is_empty() => {}
                    // The next agenda finds the obstacle again.
                    Ok(None) | Err(_) => return None,
                }
            }
            drop(changing);
            ends.wait_until(|&count| count > seen).await;
        }
    }

    /// Only an agenda that has served its time, for the goal that still stands, says anything about the rest.
    fn note_achieved_rate(&self, agenda: &Agenda, began: Instant) {
        let now = self.node.runtime.now();
        if let Some(moved) = self.extents_moved_under(agenda).filter(|_| now >= agenda.ends_at)
            && moved > 0
        {
            let bytes = (moved * self.node.root.extent_size) as f64;
            *self.achieved_rate.lock() = Some((bytes / (now - began).as_secs_f64()).ceil() as u64);
        }
    }

    /// `None` if its goal has been changed.
    fn extents_moved_under(&self, Agenda { goal: drawn, .. }: &Agenda) -> Option<u64> {
        let goal = self.goal()?;
        let moved = goal.moved_extents.saturating_sub(drawn.moved_extents);
        (Goal { moved_extents: drawn.moved_extents, ..goal } == *drawn).then_some(moved)
    }

    fn still_holds(&self, agenda: &Agenda) -> bool {
        !agenda.is_spoilt
            && self.node.runtime.now() < agenda.ends_at
            && self.node.disks.view().is_ok_and(|now| now.epoch == agenda.view.epoch)
            && self.extents_moved_under(agenda).is_some()
            && !self.is_vote_due(&agenda.view)
    }

    /// A move that can begin now, and which counts as under way from here on. The caller must hold `changing`.
    pub(super) fn next_step(&self, agenda: &mut Agenda) -> Result<Option<Step>, Obstacle> {
        // Files that come and go can unbalance the disks as fast as moves even them out.
        let is_chasing = |goal: Goal| goal.moved_extents > goal.total_extents / 2 * 3 + 1;
        if agenda.distribution.strays() == 0 && self.goal().is_none_or(is_chasing) {
            return Ok(None);
        }
        let backlog_bytes = self.move_rate().unwrap_or(0) as f64 * PIPELINE_BACKLOG.as_secs_f64();
        for pipeline in
            agenda.pipelines_with_room(backlog_bytes as u64 / self.node.root.extent_size)
        {
            if let Some(step) = self.next_step_in(agenda, pipeline)? {
                return Ok(Some(step));
            }
        }
        Ok(None)
    }

    fn next_step_in(&self, agenda: &mut Agenda, pipeline: usize) -> Result<Option<Step>, Obstacle> {
        let (view, mut passed_over) = (agenda.view.clone(), BTreeSet::new());
        loop {
            let is_free =
                |it: &Shift| !passed_over.contains(&it.from) && agenda.is_free(it, pipeline);
            let Some(shift) = agenda.distribution.next_among(|it| view.is_online(it), is_free)
            else {
                return Ok(None);
            };
            let Some((file, planned)) = self.find_move(agenda, &shift) else {
                passed_over.insert(shift.from);
                continue;
            };
            let absent = Vec::from_iter(may_hold_a_last_copy(&view, &agenda.goal, &planned));
            let patience = self.node.settings.copy_patience;
            if let Some(&disk) = absent.iter().find(|it| !self.is_overdue(&view, **it, patience)) {
                return Err(Obstacle::Away(disk));
            }
            if !agenda.under_way.is_empty() {
                self.node.runtime.probe("storage: a move began beside another");
            }
            if agenda.under_way.iter().any(|it| it.pipeline == pipeline) {
                self.node.runtime.probe("storage: a move began behind another in its pipeline");
            }
            agenda.distribution.apply(&Shift { extents: planned.rows.count, ..shift });
            let step = Step { file, planned, absent: absent.first().copied(), pipeline };
            agenda.under_way.push(step.clone());
            return Ok(Some(step));
        }
    }

    /// Finds extents for as much of `shift` as lies in one lane, and fits in one gap of each disk.
    fn find_move(&self, agenda: &mut Agenda, shift: &Shift) -> Option<(Arc<FileMap>, Move)> {
        let Agenda { geometry, may_split, .. } = &*agenda;
        let gap = |disk: DiskId, wanted: u32| {
            self.catalog.read(|it| it.space().gap_for(disk, geometry.disks[&disk].extents, wanted))
        };
        let longest_gap = shift.gainers().map(|disk| gap(disk, u32::MAX).len() as u32).min();
        let room = Some(longest_gap.unwrap_or(u32::MAX)).filter(|room| *room > 0)?;
        let (mut exhausted, mut found) = (Vec::new(), None);
        for (place, &id) in agenda.files.get(&shift.from)?.iter().enumerate() {
            let file = self.find_id(id).map;
            if file.as_ref().is_some_and(|file| agenda.is_busy(file)) {
                continue;
            }
            let mut best: Option<(Rows, Mirrors)> = None;
            file.iter().for_each(|file| {
                self.for_each_lane(file, |rows, lane| {
                    let is_longer = best.as_ref().is_none_or(|(best, _)| best.count < rows.count);
                    let is_whole = rows.count <= room && !geometry.allows(&shift.from);
                    if disks_of(lane) == shift.from && is_longer && (*may_split || is_whole) {
                        best = Some((rows, lane.clone()));
                    }
                });
            });
            found = file.zip(best);
            match found {
                Some(_) => break,
                None => exhausted.push(place),
            }
        }
        let planned = found.map(|(file, (mut rows, from))| {
            rows.count = rows.count.min(room).min(if *may_split { shift.extents } else { room });
            let place = |&disk: &DiskId| {
                let kept = from.iter().find(|copy| copy.disk == disk).copied();
                kept.unwrap_or_else(|| Location { disk, extent: gap(disk, rows.count).start })
            };
            let to = shift.to.iter().map(place).collect();
            (file, Move { rows, from, to, has_switched: false })
        });
        // A lane that is too long for this shift may suit another.
        if agenda.may_split {
            let files = agenda.files.get_mut(&shift.from)?;
            exhausted.into_iter().rev().for_each(|place| _ = files.remove(place));
        }
        planned
    }

    /// Visits every lane of `file` that may be moved. The files of the vote disks move only with a vote.
    fn for_each_lane(&self, file: &FileMap, mut visit: impl FnMut(Rows, &Mirrors)) {
        if file.options.placement != Placement::Pairs {
            return;
        }
        let unvouched = self.unvouched.lock();
        let held = unvouched.range((file.id, 0)..=(file.id, u64::MAX));
        let held = Vec::from_iter(held.map(|((_, index), _)| *index));
        drop(unvouched);
        for (rows, lane) in file.extents.lanes() {
            let mut start = 0;
            for end in held.iter().filter_map(|index| rows.row_of(*index)).chain([rows.count]) {
                if start < end {
                    let part = Rows { first: rows.index_of(start), count: end - start, ..rows };
                    visit(part, &lane.iter().map(|copy| copy.plus(start)).collect());
                }
                start = end + 1;
            }
        }
    }
}

/// The disks whose copies `planned` would free unread, unless they were dead already when the operator asked for
/// their removal. Their mirrors may have damage.
fn may_hold_a_last_copy(view: &View, goal: &Goal, planned: &Move) -> impl Iterator<Item = DiskId> {
    let is_given_up = |disk: &DiskId| goal.given_up.contains(disk) && !view.disks[disk].in_group();
    planned
        .lost()
        .map(|copy| copy.disk)
        .filter(move |disk| !view.is_online(*disk) && !is_given_up(disk))
}
