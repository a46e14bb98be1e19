//! The copying of a resync, which the control node deals out so that no one member's link bounds it.
//!
//! The control node keeps the watch. An errand may outlive it, and then put old blocks over newer ones. So the next
//! resync of that disk begins only once every member has ended its errand, and takes none from an earlier control node.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use conclave_disk::Priority;
use conclave_runtime::Bug;
use conclave_types::{DiskId, Epoch, Member};
use futures::future::{join_all, try_join_all};
use serde::{Deserialize, Serialize};
use tokio::sync::{Mutex, OwnedMutexGuard};

use crate::file::unstoppable;
use crate::metadata::map::{FileId, Location, Mirrors};
use crate::metadata::sums;
use crate::mirror::{Blocks, ChunkMask, Misreads, Span, Verifier};
use crate::node::Node;
use crate::{BlockFormat, Error, File, FileMap};

/// Before level 5 such files have no format, although they hold what nothing else has. So only their owner can say
/// that the online copy is whole, and until it does nothing of theirs is overwritten.
const OPAQUE_SPOOL_PREFIX: &str = "db/stream/spool-";
/// The owner of such a labelled file opens it soon after the disk group, and can then tell whether a write was dropped.
pub(crate) const OWNED_PREFIX: &str = "db/";
/// The owner may itself be waiting for the disk. What is then left unequal is the scrub's to repair.
const OWNER_PATIENCE: Duration = Duration::from_secs(3);
/// One that is at work may have to read a slow pair.
const ANSWER_PATIENCE: Duration = Duration::from_secs(60);

/// A disk, and the epoch in which it began to be resynced.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Target {
    pub disk: DiskId,
    pub since: Epoch,
}

/// Some chunks of one extent.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Patch {
    /// The extent's place in its file, and on the disk.
    pub index: u64,
    pub extent: u32,
    pub chunks: ChunkMask,
}

impl Patch {
    /// Its copies, unless its file has lost it. The next owner zeroes it on all disks.
    pub fn mirrors(self, disk: DiskId, map: &FileMap) -> Option<Mirrors> {
        let mirrors = (self.index < map.extents.len()).then(|| map.extents.mirrors(self.index))?;
        mirrors.contains(&Location { disk, extent: self.extent }).then_some(mirrors)
    }
}

/// What a disk may have wrong. The last two are as in a [`Verifier`].
#[derive(Clone, Copy)]
pub(crate) struct Doubts<'a> {
    pub blocks: &'a Blocks,
    pub missed: Option<&'a Blocks>,
    pub liar: Option<u16>,
}

/// Mirrored data, of which the disk may have any block wrong.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Errand {
    pub target: Target,
    pub patches: Vec<(FileId, Patch)>,
}

/// For each disk, held while this member runs an errand for it.
#[derive(Default)]
pub(crate) struct Errands(parking_lot::Mutex<BTreeMap<DiskId, Arc<Mutex<()>>>>);

impl Errands {
    async fn turn_for(&self, disk: DiskId) -> OwnedMutexGuard<()> {
        let turn = self.0.lock().entry(disk).or_default().clone();
        turn.lock_owned().await
    }
}

impl Node {
    /// Returns whether it could be done, or `None` if this member declines: one that payments pass through does.
    pub async fn run_errand(
        self: &Arc<Self>,
        from: Member,
        errand: Errand,
    ) -> Result<Option<bool>, Error> {
        let (node, Errand { target, patches }) = (self.clone(), errand);
        let run = async move {
            let _turn = node.errands.turn_for(target.disk).await;
            if node.disks.view()?.control != from || node.membership.is_pivotal() {
                return Ok(None);
            }
            let files = try_join_all(patches.iter().map(|it| File::from_id(&node, it.0))).await?;
            node.runtime.probe("storage: a member copies for a resync");
            let doubts = Doubts { blocks: &Blocks::ALL, missed: None, liar: None };
            let copies = files.iter().zip(&patches).map(|(file, &(_, patch))| {
                node.resync_patch(
                    target,
                    (file, patch),
                    doubts,
                    |_| async { Ok(()) },
                    Priority::Background,
                )
            });
            let outcomes = join_all(Vec::from_iter(copies)).await;
            outcomes.into_iter().try_fold(true, |all, one| Ok(all & one?)).map(Some)
        };
        unstoppable(&self.runtime, run).await
    }

    /// From the return on, this member copies to `disk` for no control node before `control`.
    pub async fn end_errands(&self, disk: DiskId, control: Member) -> Result<(), Error> {
        if !self.runtime.planted(Bug("ResyncOvertakesErrands")) {
            self.disks.view_when(|it| it.control == control || it.has_evicted(control)).await?;
            drop(self.errands.turn_for(disk).await);
        }
        Ok(())
    }

    /// Returns whether it could, and only once every write that it sent has ended. `announce` is given the blocks that
    /// are about to be overwritten.
    pub async fn resync_patch<F: Future<Output = Result<(), Error>>>(
        &self,
        target: Target,
        (file, patch): (&File, Patch),
        doubts: Doubts<'_>,
        announce: impl Fn(Blocks) -> F + Copy,
        priority: Priority,
    ) -> Result<bool, Error> {
        let copy = |misreads| {
            self.copy_patch(target, (file, patch), (doubts, misreads), announce, priority)
        };
        if !file.name().starts_with(OWNED_PREFIX) {
            return copy(Misreads::KeepJunk).await;
        }
        // Writers are holding back, so there is no time to ask. Any zeros are those that earlier attempts have kept.
        if priority != Priority::Background {
            return copy(Misreads::KeepBoth).await;
        }
        let listed = parking_lot::Mutex::default();
        let is_done = copy(Misreads::List(&listed)).await?;
        let places = std::mem::take(&mut *listed.lock());
        if !is_done || places.is_empty() {
            return Ok(is_done);
        }
        let word = async {
            let hook = self.dropped_writes.wait_for(Option::clone);
            let hook = self.runtime.timeout(OWNER_PATIENCE, hook).await?;
            self.runtime.timeout(ANSWER_PATIENCE, hook(file.name(), places)).await
        };
        // Without its word, an old block may be what the redo needs, and must have two copies.
        match word.await {
            Ok(true) => copy(Misreads::KeepBoth).await,
            Ok(false) | Err(_) => copy(Misreads::KeepJunk).await,
        }
    }

    async fn copy_patch<F: Future<Output = Result<(), Error>>>(
        &self,
        Target { disk, since }: Target,
        (file, patch): (&File, Patch),
        (Doubts { blocks, missed, liar }, misreads): (Doubts<'_>, Misreads<'_>),
        announce: impl Fn(Blocks) -> F + Copy,
        priority: Priority,
    ) -> Result<bool, Error> {
        // Like any other write, this one keeps the extent from going to another file.
        let Some(access) = &file.access().await else { return Ok(true) };
        let Some(mirrors) = &patch.mirrors(disk, &access.map) else { return Ok(true) };
        let view = self.disks.view()?;
        let Some(entry) = view.disks.get(&disk).filter(|it| it.since == since) else {
            return Ok(false);
        };
        // Nothing passes for a run's block, whatever moves release 0.4.0 may have listed beside its birth.
        let is_foreign = !access.map.options.format.is_write_once()
            && access.map.tenure.may_be_foreign(patch.index, (disk, entry));
        let foreign_from = if is_foreign { 0 } else { u64::MAX };
        // Marks vouch for tables, and always take two groups.
        let liar = liar.filter(|_| sums::is_hidden(&access.map));
        let copy = |bytes: Range<u64>, spares_contents| async move {
            let verifier = file.verifier(access, (patch.index, &bytes), priority).await?;
            let verifier =
                Verifier { foreign_from, liar, missed, spares_contents, misreads, ..verifier };
            let span = Span { mirrors: mirrors.clone(), shadows: Mirrors::new(), bytes };
            self.disks.copy_to(disk, (&span, &verifier), blocks, announce, priority).await
        };
        let copy_all = |spares_contents| async move {
            let pieces = self.disks.grain.pieces(patch.chunks).into_iter();
            let outcomes = join_all(pieces.map(|bytes| copy(bytes, spares_contents))).await;
            outcomes.into_iter().try_fold(true, |all, one| Ok::<_, Error>(all & one?))
        };
        if access.map.options.format == BlockFormat::Opaque
            && access.map.name.starts_with(OPAQUE_SPOOL_PREFIX)
        {
            let (is_done, start) = (copy_all(true).await?, patch.index * self.root.extent_size);
            let word = self.ask_owner(access.map.clone(), start..start + self.root.extent_size);
            if !is_done || self.runtime.timeout(OWNER_PATIENCE, word).await != Ok(Some(true)) {
                return Ok(is_done);
            }
        }
        copy_all(false).await
    }
}
