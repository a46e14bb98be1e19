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
//! A new control node does the same with a move that it finds, or finishes it if it has switched.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use conclave_cluster::{Awaited, Job, JobKind, View};
use conclave_disk::Priority;
use conclave_runtime::{Bug, Instant};
use conclave_types::DiskId;
use futures::future::{join_all, try_join_all};
use tokio::sync::MutexGuard;

use super::Control;
use super::repair::is_rescue;
use super::watch::RACES_BEFORE_HOLD;
use crate::metadata::catalog::{Catalog, Intent, Record, RequestId};
use crate::metadata::map::{FileId, FileMap, Kind, Location, Mirrors, Move, Options};
use crate::mirror::{ChunkMask, Chunks, Span, Verifier};
use crate::node::Node;
use crate::protocol::MemberRequest;
use crate::{Copies, Error, File};

/// The turn that a switch takes among a plain file's writers. It is no member's, so it never dies.
pub(super) const SWITCH_TURN: RequestId = RequestId::NOBODYS;

/// The rate is kept over times this short, so that the disks see no long bursts.
const BURSTS_PER_SECOND: u64 = 32;

/// The control node may be the hub, whose redo waits behind whatever else it sends at once.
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

/// How some copying has gone, from best to worst.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Copied {
    Intact,
    /// Some block was damaged on every source.
    WithDamage,
    /// The copy that is to be freed has a block that could not be read aright. It may be the only good one.
    Unread,
    Not,
}

impl Copied {
    fn worst(all: Vec<Result<Self, Error>>) -> Result<Self, Error> {
        all.into_iter().try_fold(Self::Intact, |worst, one| Ok(worst.max(one?)))
    }
}

const NEW_MAP: Awaited = Awaited::Named("the instances to take a new map");

impl Control {
    /// Begins `planned`, which `changing` has kept possible, and sees it to one of its ends. Returns whether
    /// the data has moved. The new copies must be on disks that are online in `view`. The copy of a disk that is
    /// `absent` is given up only if the others are vouched for.
    pub(super) async fn make_move(
        &self,
        view: &View,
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
            let mover =
                Mover { control: self, view, file, options, planned: &planned, absent, job };
            Ok(mover.copy_beside_writers().await? && mover.switch().await?)
        };
        let moved = attempt.await;
        job.during(NEW_MAP, self.finish_move()).await?;
        moved
    }

    /// Leaves no move under way. It needs nothing but the catalog, so a new control node starts here.
    pub(super) async fn finish_move(&self) -> Result<(), Error> {
        let runtime = &self.node.runtime;
        let moving = || self.catalog.read(|catalog| catalog.moving_file().cloned());
        if let Some(file) = moving().filter(|file| file.is_switching()) {
            if !runtime.planted(Bug("MoveEndsEarly")) {
                self.tell_of_map(file.id).await?;
            }
            // Should the switch be lost with a disk that is rolled back, the old copies are needed.
            self.node.stamps.raise().await?;
            runtime.probe("storage: step move switched everywhere");
        }
        if self.catalog.read(|catalog| catalog.has_intent(SWITCH_TURN)) {
            self.end_write(SWITCH_TURN).await?;
        }
        let changing = self.changing.lock().await;
        if let Some(file) = moving() {
            if !file.is_switching() {
                runtime.probe("storage: a move was given up");
            }
            self.commit(Record::EndMove { file: file.id }).await?;
            runtime.probe("storage: step move ended");
        }
        drop(changing);
        let vacated =
            |catalog: &Catalog| catalog.contents().vacated.as_ref().map(|(file, _)| *file);
        if let Some(file) = self.catalog.read(vacated) {
            self.tell_of_map(file).await?;
            self.commit(Record::ReleaseMove).await?;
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

    /// A move can take minutes, so it gives way to the vote of a dead disk.
    async fn may_go_on(&self) -> Result<bool, Error> {
        let view = self.control.node.disks.view()?;
        let is_vote_due = view.vote_slots().iter().any(|vote_slot| !vote_slot.online)
            && self.control.votes_to_repair(&view).is_some_and(|votes| is_rescue(&view, &votes));
        Ok(!is_vote_due && self.is_undisturbed().await?)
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
                let (began, Some(rate)) = (node.runtime.now(), self.control.move_rate()) else {
                    return Ok(false);
                };
                let window = self.next_window(&mut pieces, rate);
                let mut chunks = Chunks::default();
                chunks.add(window.iter().map(|it| (target.extent + it.row, it.chunks)));
                let copy = |priority| self.trickle(target, &window, rate, priority);
                let (copied, written) =
                    self.control.watched_copy(target.disk, chunks, window[0].races, copy).await?;
                let rows = window.iter().map(|piece| piece.row).collect();
                if !self.may_give_up_the_absent(rows).await? || !self.may_go_on().await? {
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
                self.job.during(Awaited::Turn, self.keep_pace(began, self.bytes_in(&window))).await;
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
        let Node { runtime, disks, .. } = &*self.control.node;
        let slices = window.iter().flat_map(|piece| {
            disks.grain.slices(piece.chunks, SLICE_BYTES).map(|chunks| (piece.row, chunks))
        });
        let slices = Vec::from_iter(slices);
        let seconds = TRICKLE_SHARE * self.bytes_in(window) as f64 / rate as f64;
        let gap = match window[0].races < RACES_BEFORE_HOLD {
            true => Duration::from_secs_f64(seconds).min(TRICKLE_MAX) / slices.len() as u32,
            false => Duration::ZERO,
        };
        let copy = |((row, chunks), place): (_, u32)| async move {
            runtime.sleep(gap * place).await;
            self.copy(target, row, chunks, priority).await
        };
        let copies = join_all(slices.clone().into_iter().zip(0..).map(copy)).await;
        let outcome = |piece: &Piece| {
            let own = slices.iter().zip(&copies).filter(|((row, _), _)| *row == piece.row);
            Copied::worst(own.map(|(_, copied)| copied.clone()).collect())
        };
        window.iter().map(outcome).collect()
    }

    /// Rests until copying `bytes` has taken its time. The rate may be changed meanwhile.
    ///
    /// All time since the last rest counts, since the records of a short move take as long as its copying.
    async fn keep_pace(&self, began: Instant, bytes: u64) {
        let Control { node, catalog, rested_at, .. } = self.control;
        let began = rested_at.lock().unwrap_or(began);
        while let Some(rate) = self.control.move_rate() {
            let due = began + Duration::from_secs_f64(bytes as f64 / rate as f64);
            let is_changed = |catalog: &Catalog| {
                catalog.contents().goal.as_ref().is_none_or(|goal| goal.bytes_per_second != rate)
            };
            let changed = catalog.wait_for(|catalog| is_changed(catalog).then_some(()));
            if node.runtime.timeout_at(due, changed).await.is_err() {
                break;
            }
        }
        *rested_at.lock() = Some(node.runtime.now());
    }

    /// The extents that `target` may lack: all but those that are a hole on every disk.
    async fn pieces(&self, target: Location) -> Result<VecDeque<Piece>, Error> {
        let (disks, mut pieces) = (&self.control.node.disks, VecDeque::new());
        let unless_hole = |row: u32| async move {
            let mut copies = self.sources(target, row);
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

    fn replaced_by(&self, target: Location) -> Option<Location> {
        let mut pairs = self.planned.gained().zip(self.planned.lost());
        pairs.find(|(new, _)| *new == target).map(|(_, old)| old)
    }

    /// The old copies, starting with the one that `target` replaces. Where no checksum decides, that
    /// keeps each copy as it was, while taking its mirror would make two of any damage.
    fn sources(&self, target: Location, row: u32) -> Mirrors {
        let mut sources = self.planned.from.clone();
        sources.sort_by_key(|source| self.replaced_by(target) != Some(*source));
        sources.iter().map(|source| source.plus(row)).collect()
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

    /// Returns only once every write that it sent has ended.
    async fn copy(
        &self,
        target: Location,
        row: u32,
        chunks: ChunkMask,
        priority: Priority,
    ) -> Result<Copied, Error> {
        let disks = &self.control.node.disks;
        // Like any other I/O, this keeps the extents from going to another file.
        let Some(access) = self.file.access().await.filter(|it| self.is_move_of(&it.map)) else {
            return Ok(Copied::Not);
        };
        let index = self.planned.rows.index_of(row);
        let old = self.replaced_by(target).map(|it| it.disk);
        let copies = disks.grain.pieces(chunks).into_iter().map(async |bytes| {
            let verifier = self.file.verifier(&access, (index, &bytes), priority).await?;
            let span = Span { mirrors: self.sources(target, row), shadows: Mirrors::new(), bytes };
            Ok(match disks.fill(target.plus(row), (&span, &verifier), priority).await? {
                Some(sources) if old.is_some_and(|it| self.may_need(it, &verifier, &sources)) => {
                    Copied::Unread
                }
                Some(sources) if verifier.are_intact(&sources) => Copied::Intact,
                Some(_) => Copied::WithDamage,
                None => Copied::Not,
            })
        });
        Copied::worst(join_all(copies).await)
    }

    /// Whether `disk`, which gave the first of `sources`, may have the only good copy of a block that it did not read aright.
    fn may_need(&self, disk: DiskId, verifier: &Verifier, sources: &Copies) -> bool {
        let is_in_doubt =
            verifier.may_need_the_first(sources, true) || verifier.may_have_misread_zeros(sources);
        if !self.view.is_online(disk) || !is_in_doubt {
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
        unwanted.or(self.replaced_by(target).map(|it| it.disk))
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
        let Control { node, catalog, changing, .. } = self.control;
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
        let _changing = changing.lock().await;
        let map: Option<Arc<FileMap>> = catalog.read(|catalog| catalog.file(file).cloned());
        if !map.is_some_and(|map| self.is_move_of(&map)) || !self.is_undisturbed().await? {
            return Ok(false);
        }
        self.control.commit(Record::SwitchMove { file, stamp }).await?;
        node.runtime.probe("storage: step move switched");
        Ok(true)
    }
}
