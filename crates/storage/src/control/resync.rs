//! Bringing a disk that has returned up to date, while every member goes on writing to it.
//!
//! Once all members write to the disk, a block that is found equal to its mirror stays so. One that
//! is not is copied, under a `watch`, by any member (`errand`).

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use conclave_cluster::{Change, DiskState, ProposeError, Stamp, View};
use conclave_disk::Priority;
use conclave_runtime::{Bug, Task};
use conclave_types::{DiskId, Epoch};
use futures::future::join_all;
use futures::{StreamExt, TryStreamExt, stream};
use serde::de::DeserializeOwned;

use super::Control;
use super::watch::{Dealt, RACES_BEFORE_HOLD};
use crate::errand::{Doubts, Errand, Patch, Target};
use crate::metadata::absences::Absence;
use crate::metadata::catalog::Catalog;
use crate::mirror::{Blocks, Changes, Chunks};
use crate::node::Node;
use crate::protocol::MemberRequest;
use crate::{Error, File, Location, Placement, ResyncProgress};

/// The most extents that one watch covers, and that are asked about at once whether they are holes.
const WINDOW_EXTENTS: usize = 64;

const ZEROINGS_AT_ONCE: usize = 8;

/// Some chunks of one extent, which the disk may have wrong.
#[derive(Clone)]
struct Suspect {
    file: File,
    patch: Patch,
    /// Which blocks of the disk are in doubt, if they lie in those chunks.
    blocks: Arc<Blocks>,
    /// Whether the catalog lists all that the disk lacks of it. The writes that skipped it have ended.
    is_listed: bool,
    is_mirrored: bool,
    races: u32,
}

/// Why an attempt at a resync ended early.
enum Stop {
    /// The disk has failed or changed its state, or its data cannot be read for now.
    Interrupted,
    Evicted,
}

impl From<Error> for Stop {
    fn from(error: Error) -> Self {
        if error == Error::Evicted {
            return Self::Evicted;
        }
        tracing::error!(%error, "a resync cannot go on");
        Self::Interrupted
    }
}

impl Control {
    /// Keeps one task for each disk. An attempt is never cancelled, since a copy that it has sent
    /// must end before the next attempt starts.
    pub(super) async fn resync_disks(self: Arc<Self>) -> Result<(), Error> {
        let mut tenders: BTreeMap<DiskId, Task<_>> = BTreeMap::new();
        loop {
            let has_new = |view: &View| view.disks.keys().any(|disk| !tenders.contains_key(disk));
            for disk in self.node.disks.view_when(has_new).await?.disks.keys() {
                let keep = || self.node.runtime.spawn_owned(self.clone().keep_in_sync(*disk));
                tenders.entry(*disk).or_insert_with(keep);
            }
        }
    }

    /// Fills the copies of a disk that is about to get a vote, and has been online `since`. Returns whether it could.
    pub(super) async fn fill_new_vote_slot(
        &self,
        disk: DiskId,
        since: Epoch,
    ) -> Result<bool, Error> {
        let changes = Changes { anywhere: true, has_gone_back: true, ..Changes::default() };
        match (Resync { control: self, disk, since }).catch_up_as_a_vote_slot(&changes).await {
            Err(Stop::Evicted) => Err(Error::Evicted),
            outcome => Ok(outcome.is_ok()),
        }
    }

    async fn keep_in_sync(self: Arc<Self>, disk: DiskId) -> Result<(), Error> {
        let state = |view: &View| view.disks.get(&disk).map(|disk| disk.state);
        loop {
            let view =
                self.node.disks.view_when(|view| state(view) == Some(DiskState::Resyncing)).await?;
            let outcome =
                Resync { control: &self, disk, since: view.disks[&disk].since }.run().await;
            self.resyncs.lock().remove(&disk);
            if let Err(Stop::Evicted) = outcome {
                return Err(Error::Evicted);
            }
            let changed = self.node.disks.view_when(|later| later.epoch > view.epoch);
            self.node.runtime.timeout(self.node.settings.retry_pause, changed).await.ok();
        }
    }
}

/// One attempt to bring one disk online.
struct Resync<'a> {
    control: &'a Control,
    disk: DiskId,
    /// The epoch in which the disk began to be resynced.
    since: Epoch,
}

impl Resync<'_> {
    async fn run(&self) -> Result<(), Stop> {
        let Control { node, catalog, .. } = self.control;
        self.control.reprieve(self.disk).await?;
        let changes = self.collect_changes().await?;
        node.runtime.probe(match changes.anywhere {
            true => "storage: a disk was compared in full",
            false => "storage: a disk was compared only where it was written",
        });
        if changes.mirrored_since.is_some() {
            node.runtime.probe("storage: mirrors told where a dead member had written");
        }
        if self.view()?.may_hold_foreign_vote_files(self.disk)
            && !node.runtime.planted(Bug("BlankDiskKeepsItsVoteFiles"))
        {
            self.zero_vote_files().await?;
        }
        if !self.view()?.has_online_vote_slot(self.disk) {
            self.catch_up_as_a_vote_slot(&changes).await?;
            if self.view()?.disks[&self.disk].vote {
                self.propose(Change::VoteSlotResynced { disk: self.disk, since: self.since })
                    .await?;
            }
        }
        let suspects = self.suspects(&changes, Placement::Pairs).await?;
        let total_bytes = self.bytes_in(&suspects);
        tracing::info!(disk = %self.disk, full = changes.anywhere, total_bytes, "resyncing");
        self.report(0, total_bytes);
        let suspects = self.without_holes(suspects).await?;
        self.copy_all(suspects, Some(total_bytes)).await?;
        self.flush().await?;

        // The disk may become the copy that is read, so it must not lack what a dead writer left.
        self.control.after_dead_turns().await;
        // Nor may a member still read from it what a move has taken away, and this has passed over.
        let is_switching = |it: &Catalog| it.contents().files.values().any(|it| it.is_switching());
        catalog.wait_for(|it| (!is_switching(it)).then_some(())).await;
        self.propose(Change::Resynced { disk: self.disk, since: self.since }).await
    }

    async fn propose(&self, change: Change) -> Result<(), Stop> {
        let node = &self.control.node;
        match node.membership.propose(change).await {
            Ok(view) => Ok(node.disks.view_when(|now| now.epoch >= view.epoch).await.map(drop)?),
            Err(ProposeError::Evicted(_)) => Err(Stop::Evicted),
            Err(ProposeError::Refused(_)) => Err(Stop::Interrupted),
        }
    }

    /// Makes a disk that has come back blank as blank as it says, in the metadata and in every file of the vote disks.
    /// Their readers take the newest of any copy. A write that this undoes is copied afterwards, like all the rest.
    async fn zero_vote_files(&self) -> Result<(), Stop> {
        let Control { node, changing, log, .. } = self.control;
        // Extents that were zeroed without the disk are in the catalog once this lock is free.
        drop(changing.lock().await);
        let mut maps = self.control.list();
        maps.retain(|map| map.options.placement == Placement::VoteDisks);
        for map in maps {
            let file = &File::from_id(node, map.id).await?;
            let zero = |(index, extent)| async move {
                // This keeps the extent from going to another file.
                let Some(access) = file.access().await else { return Ok(()) };
                match (Patch { index, extent, chunks: 0 }).mirrors(self.disk, &access.map) {
                    Some(_) => self.zero(extent).await,
                    None => Ok(()),
                }
            };
            let extents = stream::iter(Vec::from_iter(map.extents.on_disk(self.disk)));
            // All of them end, even if one fails: a late one could land on what the next attempt has copied.
            let outcomes: Vec<_> = extents.map(zero).buffered(ZEROINGS_AT_ONCE).collect().await;
            outcomes.into_iter().collect::<Result<(), Stop>>()?;
        }
        let log = log.lock().await;
        for (_, extent) in Vec::from_iter(log.halves.extents.on_disk(self.disk)) {
            self.zero(extent).await?;
        }
        Ok(())
    }

    async fn zero(&self, extent: u32) -> Result<(), Stop> {
        self.view()?;
        let copy = Location { disk: self.disk, extent };
        self.control.node.disks.zero_copy(copy).await?.then_some(()).ok_or(Stop::Interrupted)
    }

    /// Copies the metadata and the other files of the vote disks, if the disk has any. They come first, and are small
    /// enough to keep to no rate.
    async fn catch_up_as_a_vote_slot(&self, changes: &Changes) -> Result<(), Stop> {
        let suspects = self.suspects(changes, Placement::VoteDisks).await?;
        self.rewrite_metadata().await?;
        self.copy_all(self.without_holes(suspects).await?, None).await?;
        self.flush().await
    }

    /// What was found equal may be a failed or unflushed write, that only the disk's cache holds.
    async fn flush(&self) -> Result<(), Stop> {
        self.control.node.disks.flush(self.disk).await?.then_some(()).ok_or(Stop::Interrupted)
    }

    /// The adopted view, if the disk is still as it was.
    fn view(&self) -> Result<Arc<View>, Stop> {
        let view = self.control.node.disks.view()?;
        let unchanged = view.disks.get(&self.disk).is_some_and(|disk| disk.since == self.since);
        if unchanged { Ok(view) } else { Err(Stop::Interrupted) }
    }

    /// Asks every member. Returns `None` if one came or went meanwhile, and so was not heard.
    async fn ask_all<T: DeserializeOwned>(
        &self,
        view: &View,
        request: MemberRequest,
    ) -> Result<Option<Vec<T>>, Stop> {
        let answers = self.control.node.ask_all(view, request).await?;
        let same_members = self.view()?.members_since == view.members_since;
        Ok(answers.into_iter().collect::<Option<_>>().filter(|_| same_members))
    }

    /// From the return on, every write to the disk's extents goes to the disk.
    async fn collect_changes(&self) -> Result<Changes, Stop> {
        loop {
            let view = self.view()?;
            let request = MemberRequest::Changes { disk: self.disk, since: self.since };
            if let Some(answers) = self.ask_all::<Option<Changes>>(&view, request).await? {
                let anywhere =
                    view.disks[&self.disk].behind.is_some_and(|behind| behind.rolled_back);
                let mut all = Changes { anywhere, has_gone_back: anywhere, ..Changes::default() };
                for changes in answers {
                    all.merge(&changes.ok_or(Stop::Interrupted)?);
                }
                all.anywhere |= all.before_joining;
                return Ok(all);
            }
        }
    }

    async fn suspects(
        &self,
        changes: &Changes,
        placement: Placement,
    ) -> Result<Vec<Suspect>, Stop> {
        let Control { node, changing, .. } = self.control;
        // Extents that were zeroed without the disk are in the catalog once this lock is free.
        drop(changing.lock().await);
        let (written, all) = (Arc::new(changes.blocks.clone()), Arc::new(Blocks::ALL));
        let mut suspects = Vec::new();
        let everything = if changes.anywhere { node.disks.grain.whole_extent() } else { 0 };
        for map in self
            .control
            .list()
            .into_iter()
            .filter(|it| it.options.placement == placement && !it.is_ring())
        {
            let found: Vec<_> = (map.extents.on_disk(self.disk))
                .map(|(index, extent)| (index, extent, everything | changes.chunks.of(extent)))
                .filter(|(_, _, chunks)| *chunks != 0 || changes.mirrored_since.is_some())
                .collect();
            if !found.is_empty() {
                let file = File::from_id(node, map.id).await?;
                suspects.extend(found.into_iter().map(|(index, extent, chunks)| Suspect {
                    file: file.clone(),
                    patch: Patch { index, extent, chunks },
                    blocks: if changes.anywhere { all.clone() } else { written.clone() },
                    is_listed: map.is_register() && !changes.has_gone_back,
                    is_mirrored: placement == Placement::Pairs,
                    races: 0,
                }));
            }
        }
        match changes.mirrored_since {
            Some(epoch) => self.with_writes_since(epoch, suspects).await,
            None => Ok(suspects),
        }
    }

    /// Memory is a better source than any disk. The checkpoint also supersedes a record that a dead
    /// control node may have left on this disk alone, beyond the log's end.
    async fn rewrite_metadata(&self) -> Result<(), Stop> {
        let mut log = self.control.log.lock().await;
        if log.halves.extents.disks().contains(&self.disk) {
            self.control.checkpoint(&mut log).await?;
        }
        Ok(())
    }

    /// Adds what the mirrors remember, and leaves out the extents that nobody has written.
    async fn with_writes_since(
        &self,
        epoch: Epoch,
        all: Vec<Suspect>,
    ) -> Result<Vec<Suspect>, Stop> {
        let (disks, any_block) = (&self.control.node.disks, &Arc::new(Blocks::ALL));
        let widen = |mut suspect: Suspect| async move {
            self.view()?;
            let Some(access) = suspect.file.access().await else { return Ok(None) };
            let Some(mirrors) = suspect.patch.mirrors(self.disk, &access.map) else {
                return Ok(None);
            };
            let written = disks.written_since(&mirrors, epoch).await?;
            drop(access);
            if written != 0 {
                (suspect.patch.chunks, suspect.blocks) =
                    (suspect.patch.chunks | written, any_block.clone());
            }
            Ok((suspect.patch.chunks != 0).then_some(suspect))
        };
        let looked_at = stream::iter(all).map(widen).buffered(WINDOW_EXTENTS);
        looked_at.try_filter_map(|suspect| std::future::ready(Ok(suspect))).try_collect().await
    }

    /// Leaves out the extents that were never written, which sparse disks know without reading.
    async fn without_holes(&self, suspects: Vec<Suspect>) -> Result<VecDeque<Suspect>, Stop> {
        let disks = &self.control.node.disks;
        let unless_hole = |suspect: Suspect| async move {
            self.view()?;
            let Some(access) = suspect.file.access().await else { return Ok(None) };
            let Some(mirrors) = suspect.patch.mirrors(self.disk, &access.map) else {
                return Ok(None);
            };
            let whole = suspect.patch.chunks == disks.grain.whole_extent();
            let is_hole = whole && disks.is_hole(&mirrors).await?;
            // Not before: a copy that a move has vacated may be a hole in another file.
            drop(access);
            Ok((!is_hole).then_some(suspect))
        };
        let looked_at = stream::iter(suspects).map(unless_hole).buffered(WINDOW_EXTENTS);
        looked_at.try_filter_map(|suspect| std::future::ready(Ok(suspect))).try_collect().await
    }

    /// With `total_bytes` it keeps to the rate, and reports how far it has come.
    async fn copy_all(
        &self,
        mut suspects: VecDeque<Suspect>,
        total_bytes: Option<u64>,
    ) -> Result<(), Stop> {
        let Node { runtime, settings, .. } = &*self.control.node;
        let (mut left, mut next_at) = (self.bytes_in(&suspects), runtime.now());
        while !suspects.is_empty() {
            let window = self.next_window(&mut suspects);
            let bytes = self.bytes_in(&window);
            if let Some(total_bytes) = total_bytes {
                self.report(total_bytes - left, total_bytes);
                runtime.sleep_until(next_at).await;
                let seconds = bytes as f64 / settings.resync_bytes_per_second as f64;
                next_at = runtime.now() + Duration::from_secs_f64(seconds);
            }
            let raced = self.copy_window(window).await?;
            left = left - bytes + self.bytes_in(&raced);
            suspects.extend(raced);
        }
        total_bytes.inspect(|all| self.report(*all, *all));
        Ok(())
    }

    /// Takes a batch of suspects, or just one if writers are to hold back for it.
    fn next_window(&self, suspects: &mut VecDeque<Suspect>) -> Vec<Suspect> {
        let node = &self.control.node;
        let limit = node.settings.batch_extents as u64 * node.root.extent_size;
        let mut window = Vec::from_iter(suspects.pop_front());
        while window.len() < WINDOW_EXTENTS
            && self.bytes_in(&window) < limit
            && window[0].races < RACES_BEFORE_HOLD
            && let Some(next) = suspects.pop_front_if(|next| next.races < RACES_BEFORE_HOLD)
        {
            window.push(next);
        }
        window
    }

    /// Copies `window`, and returns the chunks of it that a write may have raced with.
    async fn copy_window(&self, window: Vec<Suspect>) -> Result<Vec<Suspect>, Stop> {
        let node = &self.control.node;
        self.view()?;
        let mut chunks = Chunks::default();
        chunks.add(window.iter().map(|suspect| (suspect.patch.extent, suspect.patch.chunks)));
        let copy = |priority| self.have_copied(&window, priority);
        let (copied, written) =
            self.control.watched_copy(self.disk, chunks, window[0].races, copy).await?;
        copied?.then_some(()).ok_or(Stop::Interrupted)?;

        let raced = |suspect: Suspect| {
            let chunks = suspect.patch.chunks & written.of(suspect.patch.extent);
            (chunks != 0).then(|| Suspect {
                patch: Patch { chunks, ..suspect.patch },
                races: suspect.races + 1,
                ..suspect
            })
        };
        Ok(window
            .into_iter()
            .filter_map(raced)
            .inspect(|_| node.runtime.probe("storage: a resync raced with a write"))
            .collect())
    }

    /// Returns whether it could, and only once every write has ended or its writer is fenced.
    async fn have_copied(&self, window: &[Suspect], priority: Priority) -> Result<bool, Stop> {
        let view = self.view()?;
        if window.iter().all(|it| it.is_mirrored && *it.blocks == Blocks::ALL && it.races == 0) {
            let patches = window.iter().map(|it| (it.file.id(), it.patch)).collect();
            let errand = Errand { target: Target { disk: self.disk, since: self.since }, patches };
            match self.control.deal_out(&view, self.disk, MemberRequest::Copy(errand)).await? {
                Dealt::Ended(is_done) => return Ok(is_done),
                // The watch sees that a member has gone, and has all of it copied again.
                Dealt::Lost => return Ok(true),
                Dealt::Declined => {}
            }
        }
        let copies = join_all(window.iter().map(|it| self.copy(it, &view, priority))).await;
        Ok(copies.into_iter().try_fold(true, |all, one| one.map(|one| all & one))?)
    }

    async fn copy(
        &self,
        suspect: &Suspect,
        view: &View,
        priority: Priority,
    ) -> Result<bool, Error> {
        // A blank disk proves nothing.
        let has_lied = view.disks[&self.disk]
            .behind
            .is_some_and(|it| it.rolled_back && it.lowest_stamp > Some(Stamp::default()));
        let vote_slot = view.vote_slots().into_iter().find(|vote_slot| vote_slot.disk == self.disk);
        let liar = vote_slot.filter(|_| has_lied).map(|it| it.group);
        let absence = Absence::of(self.disk, view).filter(|_| suspect.is_listed);
        let missed =
            absence.map(|it| self.control.catalog.read(|all| all.contents().absences.missed(it)));
        // Should a copy undo a write that races with it, this attempt may not live to put that right.
        let announce = move |blocks| async move {
            match absence {
                Some(absence) => self.control.note_miss(absence, blocks).await,
                None => Ok(()),
            }
        };
        let doubts = Doubts { blocks: &suspect.blocks, missed: missed.as_ref(), liar };
        let (target, patch) =
            (Target { disk: self.disk, since: self.since }, (&suspect.file, suspect.patch));
        self.control.node.resync_patch(target, patch, doubts, announce, priority).await
    }

    fn bytes_in<'a>(&self, suspects: impl IntoIterator<Item = &'a Suspect>) -> u64 {
        let grain = self.control.node.disks.grain;
        suspects.into_iter().map(|suspect| grain.bytes_in(suspect.patch.chunks)).sum()
    }

    fn report(&self, done_bytes: u64, total_bytes: u64) {
        self.control.resyncs.lock().insert(self.disk, ResyncProgress { done_bytes, total_bytes });
    }
}

#[cfg(test)]
mod tests {
    use conclave_cluster::testing::disk_address;
    use conclave_simulator::{Probe, simulate};

    use super::*;
    use crate::testing::{self, Shape};
    use crate::{NewDisk, Options, Reshape};

    const SECOND: Duration = Duration::from_secs(1);

    #[test]
    fn no_disk_comes_online_while_a_member_may_read_what_a_move_has_taken_away() {
        simulate(0..2, |world| async move {
            let cluster = testing::start(&world, Shape::new(2, 4), testing::settings()).await;
            let life = cluster.next_life(3 - cluster.whole().await.control.node.0).await;
            let file = life.layers.create("file", 4096, Options::database()).await.unwrap();
            let old = file.access().await.unwrap().map.extents.mirrors(0)[0].disk;
            let is_copied = conclave_runtime::Watched::new(None);
            let shared = is_copied.clone();
            world.observe(move |origin, Probe(name)| {
                if *name == "storage: step move copied" && shared.read(Option::is_none) {
                    origin.process.pause();
                    shared.set(Some(origin.process.clone()));
                }
            });
            cluster.shape.start_disk(&world, 5);
            let (id, capacity_bytes) = (DiskId(5), cluster.shape.disk_capacity);
            let new = NewDisk {
                id,
                address: disk_address(5),
                failure_group: 5,
                capacity_bytes,
                holds_data: true,
            };
            let order = Reshape { add: Some(new), remove: Some(old), ..Reshape::default() };
            life.layers.reshape(order).await.unwrap();
            let control = is_copied.wait_for(Clone::clone).await;
            let reading = file.access().await;
            control.resume();
            world.until(SECOND, || world.probe_count("storage: step move switched") > 0).await;
            cluster.disk(old.0).restart();
            world.sleep(5 * SECOND).await;
            assert!(!life.membership.view().is_online(old));
            drop(reading);
            world.within(60 * SECOND, cluster.whole()).await;
        });
    }
}
