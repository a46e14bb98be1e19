//! Moving some copies of a file to other disks, while every member goes on using it.
//!
//! A move takes four records. After each but the last, the control node waits until every member has
//! the new map and has ended its I/O by older ones, or has been fenced. So members are never more than
//! one step apart, and any two neighbouring steps agree on what must be written.
//!
//! | after         | read           | written      | meanwhile                         |
//! |---------------|----------------|--------------|-----------------------------------|
//! | `BeginMove`   | the old copies | old and new  | the data is copied, under a watch |
//! | `SwitchMove`  | the new copies | old and new  |                                   |
//! | `EndMove`     | the new copies | the new ones | the old ones stay the file's      |
//! | `ReleaseMove` | the new copies | the new ones | the old ones are free             |
//!
//! Until the switch, anything amiss ends the move the other way round, and the new copies are freed.
//! A new control node does the same with each move that it finds, or finishes it if it has switched.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use conclave_cluster::{Awaited, Job, JobKind, View};
use conclave_disk::Priority;
use conclave_runtime::{Bug, Instant};
use conclave_types::{DiskId, Level};
use futures::future::try_join_all;
use tokio::sync::{Mutex, MutexGuard};

use super::Control;
use super::watch::{Dealt, RACES_BEFORE_HOLD};
use crate::fill::{Copied, Mandate, MayNeed, Slices, is_in_doubt};
use crate::metadata::catalog::{Catalog, Intent, Record, RequestId};
use crate::metadata::map::{FileId, FileMap, Kind, Location, Move, Options};
use crate::mirror::{ChunkMask, Chunks, Verifier};
use crate::protocol::MemberRequest;
use crate::{Copies, Error, File};

/// The turn that a switch takes among a plain file's writers. It is no member's, so it never dies.
pub(super) const SWITCH_TURN: RequestId = RequestId::NOBODYS;

/// The rate is kept over times this short, so that the disks see no long bursts.
const BURSTS_PER_SECOND: u64 = 32;

/// Payments wait behind whatever else their member sends at once.
const SLICE_BYTES: u64 = 256 << 10;
/// The rest of a window's time is left for its watch, which is not kept long even at a low rate.
const TRICKLE_SHARE: f64 = 0.7;
const TRICKLE_MAX: Duration = Duration::from_millis(200);

/// How many extents are asked about at once whether they are holes.
const HOLES_AT_ONCE: usize = 64;

/// An error that comes and goes can let the owner read a block that the move cannot, but hardly so often in a row.
const FAILED_READS_MAX: u32 = 8;

/// Junk or zeros on a disk that stays in the cluster are taken for rot after so long.
/// Otherwise a lost block would stop a rebalancing for ever.
const JUNK_PATIENCE: Duration = Duration::from_secs(30);
/// The same junk is given that time again after this.
const JUNK_MEMORY: Duration = Duration::from_mins(5);

/// Some chunks of one new copy, which may not be right yet.
#[derive(Clone, Copy)]
struct Piece {
    row: u32,
    chunks: ChunkMask,
    races: u32,
    /// Whether an earlier attempt has met damage.
    was_damaged: bool,
    failed_reads: u32,
}

const NEW_MAP: Awaited = Awaited::Named("the instances to take a new map");

/// Moves that take turns to copy, and share one rate. The records of a short move take many round trips, and others copy meanwhile.
pub(super) struct Pipeline {
    /// Held for each watch, since a member has only one for a disk.
    copying: Mutex<()>,
    /// When the last rest ended. It is held for each.
    rested_at: Mutex<Instant>,
}

impl Pipeline {
    pub fn new(now: Instant) -> Self {
        Self { copying: Mutex::new(()), rested_at: Mutex::new(now) }
    }
}

impl Control {
    /// Takes `changing` for a move, so that any other change is behind two of them at most.
    pub(super) async fn take_turn_of_move(&self) -> MutexGuard<'_, ()> {
        let _next = self.next_move.lock().await;
        self.changing.lock().await
    }

    /// Begins `planned`, which `changing` has kept possible, and sees it to one of its ends. Returns whether
    /// the data has moved. The new copies must be on disks that are online in `view`. The copy of a disk that is
    /// `absent` is given up only if the others are vouched for.
    pub(super) async fn make_move(
        &self,
        (view, pipeline): (&View, &Pipeline),
        file: &FileMap,
        (planned, absent): (Move, Option<DiskId>),
        changing: MutexGuard<'_, ()>,
    ) -> Result<bool, Error> {
        let job = &Job::default();
        let _watch = self.node.membership.watch_job(JobKind::Move, job);
        let begin = self.commit(Record::BeginMove { file: file.id, planned: planned.clone() });
        job.during(Awaited::Logs, begin).await?;
        drop(changing);
        self.node.runtime.probe("storage: step move begun");
        let attempt = async {
            job.during(NEW_MAP, self.tell_of_map(file.id)).await?;
            let _waiting = job.wait(Awaited::Disks);
            let (options, file) = (file.options, File::from_id(&self.node, file.id).await?);
            let (control, planned) = (self, &planned);
            let mover = Mover { control, view, file, options, planned, absent, job, pipeline };
            Ok(mover.copy_beside_writers().await? && mover.switch().await?)
        };
        let moved = attempt.await;
        job.during(NEW_MAP, self.finish_move(file.id)).await?;
        moved
    }

    /// Leaves `id` with no move under way. It needs nothing but the catalog, so a new control node starts here.
    pub(super) async fn finish_move(&self, id: FileId) -> Result<(), Error> {
        let runtime = &self.node.runtime;
        let moving = || self.find_id(id).map.filter(|file| file.moving.is_some());
        if let Some(file) = moving().filter(|file| file.is_switching()) {
            if !runtime.planted(Bug("MoveEndsEarly")) {
                self.tell_of_map(file.id).await?;
            }
            // Should the switch be lost with a disk that is rolled back, the old copies are needed.
            self.node.stamps.raise().await?;
            runtime.probe("storage: step move switched everywhere");
        }
        let is_its_turn = |it: &Intent| it.request == SWITCH_TURN && it.file == id;
        if self.catalog.read(|catalog| catalog.contents().intents.iter().any(is_its_turn)) {
            self.end_write(SWITCH_TURN).await?;
        }
        let changing = self.take_turn_of_move().await;
        if let Some(file) = moving() {
            if !file.is_switching() {
                runtime.probe("storage: a move was given up");
            }
            self.commit(Record::EndMove { file: file.id }).await?;
            runtime.probe("storage: step move ended");
        }
        drop(changing);
        if let Some(release) = self.catalog.read(|catalog| catalog.release_of(id)) {
            self.tell_of_map(id).await?;
            self.commit(release).await?;
        }
        Ok(())
    }

    /// Returns once no member does I/O to `file` by an older map than the catalog's.
    async fn tell_of_map(&self, file: FileId) -> Result<(), Error> {
        // A member admitted after this view can only be given the new map.
        let (view, news) = (self.node.disks.view()?, MemberRequest::Remapped(self.find_id(file)));
        self.node.ask_all::<()>(&view, news).await.map(drop)
    }
}

/// One attempt at one move.
struct Mover<'a> {
    control: &'a Control,
    /// The view in which it was planned.
    view: &'a View,
    file: File,
    options: Options,
    planned: &'a Move,
    absent: Option<DiskId>,
    job: &'a Job,
    pipeline: &'a Pipeline,
}

impl Mover<'_> {
    /// It is asked once these `rows` have been copied, since their source can rot at any time before.
    async fn may_give_up_the_absent(&self, rows: Vec<u32>) -> Result<bool, Error> {
        let control = self.control;
        for row in rows.into_iter().filter(|_| self.absent.is_some()) {
            let began = control.node.runtime.now();
            if !self.may_go_on().await? {
                return Ok(false);
            }
            if !control.vouches_for(&self.file, self.planned.rows.index_of(row)).await? {
                self.hold(row, self.absent);
                return Ok(false);
            }
            self.job.advance(1);
            control.node.runtime.sleep(control.node.runtime.now() - began).await;
        }
        Ok(true)
    }

    /// The same, but it is first left to another member, whose rest is the move's.
    async fn may_give_up_the_copied(
        &self,
        target: Location,
        rows: Vec<u32>,
    ) -> Result<bool, Error> {
        if let Some(mandate) = self.mandate().filter(|_| self.absent.is_some()) {
            let indexes = rows.iter().map(|&row| self.planned.rows.index_of(row)).collect();
            let errand = MemberRequest::Vouch(mandate, indexes);
            if let Dealt::Ended(true) =
                self.control.deal_out(self.view, target.disk, errand).await?
            {
                return Ok(true);
            }
        }
        self.may_give_up_the_absent(rows).await
    }

    /// Present if other members may help with this move.
    fn mandate(&self) -> Option<Mandate> {
        let map = self.control.find_id(self.file.id()).map.filter(|map| self.is_move_of(map))?;
        let mandate = Mandate { file: map.id, generation: map.generation, epoch: self.view.epoch };
        (self.view.level >= Level::V0_6 && self.options.kind == Kind::Database).then_some(mandate)
    }

    /// Leaves `row` out of the next moves, so that the others get their turn.
    fn hold(&self, row: u32, disk: Option<DiskId>) {
        let (extent, now) =
            ((self.file.id(), self.planned.rows.index_of(row)), self.control.node.runtime.now());
        self.control.unvouched.lock().extend(disk.map(|disk| (extent, (disk, now))));
    }

    /// Whether a copy that was made of damage will do, although it may have been a failed read of a sound block.
    fn bears_damage(&self, piece: Piece) -> bool {
        // The checksums of a plain file can be ahead of its blocks for a moment, so those are judged only once.
        self.absent.is_none() || self.options.kind == Kind::Plain
    // It was there before and after its owner found all that counts whole, so it lies beyond that.
    || self.options.format.is_write_once() && piece.was_damaged
    }

    async fn may_go_on(&self) -> Result<bool, Error> {
        let view = self.control.node.disks.view()?;
        Ok(!self.control.is_vote_due(&view) && self.is_undisturbed().await?)
    }

    /// Returns whether every new copy was made equal to an old one.
    async fn copy_beside_writers(&self) -> Result<bool, Error> {
        let Control { node, .. } = self.control;
        for target in self.planned.gained() {
            let mut pieces = self.pieces(target).await?;
            let is_hole = |row: &u32| pieces.binary_search_by_key(row, |it| it.row).is_err();
            let holes = (0..self.planned.rows.count).filter(is_hole).collect();
            if !self.may_give_up_the_absent(holes).await? {
                return Ok(false);
            }
            while !pieces.is_empty() {
                let Some(rate) = self.control.move_rate() else { return Ok(false) };
                let window = self.next_window(&mut pieces, rate);
                let mut chunks = Chunks::default();
                chunks.add(window.iter().map(|it| (target.extent + it.row, it.chunks)));
                let copy = |priority| self.trickle(target, &window, rate, priority);
                let turn = self.job.during(Awaited::Turn, self.pipeline.copying.lock()).await;
                let (copied, written) =
                    self.control.watched_copy(target.disk, chunks, window[0].races, copy).await?;
                drop(turn);
                let rows = window.iter().map(|piece| piece.row).collect();
                if !self.may_give_up_the_copied(target, rows).await? || !self.may_go_on().await? {
                    return Ok(false);
                }
                let copied = copied?;
                if copied.contains(&Copied::Not) {
                    return Ok(false);
                }
                node.runtime.probe("storage: step move copied some");
                for (piece, copied) in window.iter().zip(copied) {
                    let chunks = piece.chunks & written.of(target.extent + piece.row);
                    if copied == Copied::Unread
                        && chunks != piece.chunks
                        && piece.failed_reads < FAILED_READS_MAX
                    {
                        let index = self.planned.rows.index_of(piece.row);
                        if !self.control.vouches_for(&self.file, index).await? {
                            self.hold(piece.row, self.culprit(target));
                            return Ok(false);
                        }
                        pieces.push_back(Piece { failed_reads: piece.failed_reads + 1, ..*piece });
                        continue;
                    }
                    if copied == Copied::WithDamage && !self.bears_damage(*piece) {
                        if piece.was_damaged {
                            self.hold(piece.row, self.absent);
                            return Ok(false);
                        }
                        pieces.push_back(Piece { was_damaged: true, ..*piece });
                        continue;
                    }
                    if chunks != 0 && !node.runtime.planted(Bug("MoveIgnoresRaces")) {
                        node.runtime.probe("storage: a move raced with a write");
                        pieces.push_back(Piece { chunks, races: piece.races + 1, ..*piece });
                    } else {
                        self.job.advance(1);
                    }
                }
                self.job.during(Awaited::Turn, self.keep_pace(self.bytes_in(&window))).await;
            }
        }
        Ok(true)
    }

    /// Copies `window` in slices, spread over most of its time, unless writers are holding back for it.
    async fn trickle(
        &self,
        target: Location,
        window: &[Piece],
        rate: u64,
        priority: Priority,
    ) -> Result<Vec<Copied>, Error> {
        let (node, disks) = (&self.control.node, &self.control.node.disks);
        let slices = window.iter().flat_map(|piece| {
            disks.grain.slices(piece.chunks, SLICE_BYTES).map(|chunks| (piece.row, chunks))
        });
        let slices = Vec::from_iter(slices);
        let seconds = TRICKLE_SHARE * self.bytes_in(window) as f64 / rate as f64;
        let gap = match window[0].races < RACES_BEFORE_HOLD {
            true => Duration::from_secs_f64(seconds).min(TRICKLE_MAX) / slices.len() as u32,
            false => Duration::ZERO,
        };
        let slices = Slices { target, slices, gap };
        // Whatever has gone amiss, before or now, is for this node to judge.
        let is_new = |it: &Piece| it.races == 0 && it.failed_reads == 0 && !it.was_damaged;
        if let Some(mandate) = self.mandate().filter(|_| window.iter().all(is_new)) {
            let errand = MemberRequest::Fill(mandate, slices.clone());
            match self.control.deal_out(self.view, target.disk, errand).await? {
                Dealt::Ended(true) => return Ok(vec![Copied::Intact; window.len()]),
                Dealt::Lost => return Ok(vec![Copied::Not; window.len()]),
                Dealt::Ended(false) | Dealt::Declined => {}
            }
        }
        let is_current = |map: &FileMap| self.is_move_of(map);
        let may_need: MayNeed = &|disk, verifier, sources| self.may_need(disk, verifier, sources);
        let copies = node.fill((&self.file, &is_current), &slices, may_need, priority).await;
        let outcome = |piece: &Piece| {
            let own = slices.slices.iter().zip(&copies).filter(|((row, _), _)| *row == piece.row);
            Copied::worst(own.map(|(_, copied)| copied.clone()))
        };
        window.iter().map(outcome).collect()
    }

    /// Rests until copying `bytes` has taken its time. The rate may be changed meanwhile.
    ///
    /// All time since the last rest counts, since the records of a short move take as long as its copying.
    async fn keep_pace(&self, bytes: u64) {
        let Control { node, catalog, .. } = self.control;
        let mut rested_at = self.pipeline.rested_at.lock().await;
        while let Some(rate) = self.control.move_rate() {
            let due = *rested_at + Duration::from_secs_f64(bytes as f64 / rate as f64);
            let is_changed = |catalog: &Catalog| {
                catalog
                    .contents()
                    .goal
                    .as_ref()
                    .is_none_or(|it| self.control.rates_of(it).0 != rate)
            };
            let changed = catalog.wait_for(|catalog| is_changed(catalog).then_some(()));
            if node.runtime.timeout_at(due, changed).await.is_err() {
                break;
            }
        }
        *rested_at = node.runtime.now();
    }

    /// The extents that `target` may lack: all but those that are a hole on every disk.
    async fn pieces(&self, target: Location) -> Result<VecDeque<Piece>, Error> {
        let (disks, mut pieces) = (&self.control.node.disks, VecDeque::new());
        let unless_hole = |row: u32| async move {
            let mut copies = self.planned.sources(target, row);
            copies.push(target.plus(row));
            let piece = Piece {
                row,
                chunks: disks.grain.whole_extent(),
                races: 0,
                was_damaged: false,
                failed_reads: 0,
            };
            Ok::<_, Error>((!disks.is_hole(&copies).await?).then_some(piece))
        };
        for rows in Vec::from_iter(0..self.planned.rows.count).chunks(HOLES_AT_ONCE) {
            pieces.extend(
                try_join_all(rows.iter().copied().map(unless_hole)).await?.into_iter().flatten(),
            );
        }
        Ok(pieces)
    }

    /// Takes a burst's worth of pieces, or just one if writers are to hold back for it.
    fn next_window(&self, pieces: &mut VecDeque<Piece>, rate: u64) -> Vec<Piece> {
        let node = &self.control.node;
        let limit = (rate / BURSTS_PER_SECOND)
            .min(node.settings.batch_extents as u64 * node.root.extent_size);
        let mut window = Vec::from_iter(pieces.pop_front());
        while self.bytes_in(&window) < limit
            && window[0].races < RACES_BEFORE_HOLD
            && let Some(next) = pieces.pop_front_if(|next| next.races < RACES_BEFORE_HOLD)
        {
            window.push(next);
        }
        window
    }

    fn bytes_in(&self, pieces: &[Piece]) -> u64 {
        pieces.iter().map(|piece| self.control.node.disks.grain.bytes_in(piece.chunks)).sum()
    }

    /// Whether `disk`, which gave the first of `sources`, may have the only good copy of a block that it did not read aright.
    fn may_need(&self, disk: DiskId, verifier: &Verifier, sources: &Copies) -> bool {
        if !self.view.is_online(disk) || !is_in_doubt(verifier, sources) {
            return false;
        }
        if verifier.may_need_the_first(sources, false) || self.control.leaving().contains(&disk) {
            return true;
        }
        let (now, mut junk_since) =
            (self.control.node.runtime.now(), self.control.junk_since.lock());
        junk_since.retain(|_, since| now - *since < JUNK_MEMORY);
        now - *junk_since.entry((disk, verifier.checksum_of_losses(sources))).or_insert(now)
            < JUNK_PATIENCE
    }

    /// Whom `status` names for a copy that was not read. The operator should sooner give up a disk that is to leave anyway.
    fn culprit(&self, target: Location) -> Option<DiskId> {
        let (leaving, mut disks) =
            (self.control.leaving(), self.planned.from.iter().map(|it| it.disk));
        let unwanted = disks.find(|it| leaving.contains(it) && self.view.is_online(*it));
        unwanted.or(self.planned.replaced_by(target).map(|it| it.disk))
    }

    /// Not if a truncation has taken the extents away.
    fn is_move_of(&self, map: &FileMap) -> bool {
        map.moving.as_ref() == Some(self.planned)
    }

    /// Whether the members, and the disks that take part, are all as they were when it was planned.
    /// Then no write has skipped a new copy, and no resync, which knows nothing of those, has run.
    async fn is_undisturbed(&self) -> Result<bool, Error> {
        let now = self.control.node.disks.catch_up().await?;
        let since = |view: &View, disk: DiskId| view.disks.get(&disk).map(|disk| disk.since);
        let mut copies = self.planned.from.iter().chain(&self.planned.to);
        Ok(now.members_since == self.view.members_since
            && copies.all(|copy| since(&now, copy.disk) == since(self.view, copy.disk)))
    }

    async fn switch(&self) -> Result<bool, Error> {
        let Control { node, catalog, .. } = self.control;
        let file = self.file.id();
        // A disk that is rolled back to before the copy must not pass for one that has it.
        let stamp = node.stamps.raise().await?;
        node.runtime.probe("storage: step move copied");
        if self.file.kind() == Kind::Plain {
            // Members that read different copies must not both see a write that is under way.
            self.control
                .begin_write(Intent { request: SWITCH_TURN, file, bytes: 0..u64::MAX })
                .await?;
        }
        // A resync that starts after this look waits for the lock, and then finds the new copies.
        let _changing = self.control.take_turn_of_move().await;
        let map: Option<Arc<FileMap>> = catalog.read(|catalog| catalog.file(file).cloned());
        if !map.is_some_and(|map| self.is_move_of(&map)) || !self.is_undisturbed().await? {
            return Ok(false);
        }
        self.control.commit(Record::SwitchMove { file, stamp }).await?;
        node.runtime.probe("storage: step move switched");
        Ok(true)
    }
}
