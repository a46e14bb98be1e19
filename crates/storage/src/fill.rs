//! Filling the new copies of a move, on the control node or as an errand of another member.
//!
//! The control node keeps the watch, and judges whatever is amiss. An errand may outlive it. So an errand writes only
//! through the very map that it was given for: the move's end waits for such I/O, and no later move has that map.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use conclave_disk::Priority;
use conclave_runtime::Bug;
use conclave_types::{BLOCK_SIZE, DiskId, Epoch};
use futures::future::join_all;
use serde::{Deserialize, Serialize};

use crate::errand::OWNED_PREFIX;
use crate::file::unstoppable;
use crate::metadata::map::{FileId, Location, Mirrors, Sequence};
use crate::mirror::{ChunkMask, Span, Verifier};
use crate::node::Node;
use crate::{BlockFormat, Copies, Error, File, FileMap, Kind, Placement};

/// How some copying has gone, from best to worst.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Copied {
    Intact,
    /// Some block was damaged on every source.
    WithDamage,
    /// The copy that is to be freed has a block that could not be read aright. It may be the only good one.
    Unread,
    Not,
}

impl Copied {
    pub fn worst(all: impl IntoIterator<Item = Result<Self, Error>>) -> Result<Self, Error> {
        all.into_iter().try_fold(Self::Intact, |worst, one| Ok(worst.max(one?)))
    }
}

/// Some chunks of some rows of one new copy, which are begun a `gap` apart.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Slices {
    pub target: Location,
    pub slices: Vec<(u32, ChunkMask)>,
    pub gap: Duration,
}

/// The map and the view by which the control node has given an errand.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Mandate {
    pub file: FileId,
    pub generation: Sequence,
    pub epoch: Epoch,
}

/// Whether this disk, which gave the first of these copies, may have the only good one of a block that it did not read aright.
pub(crate) type MayNeed<'a> = &'a (dyn Fn(DiskId, &Verifier, &Copies) -> bool + Sync);

pub(crate) fn is_in_doubt(verifier: &Verifier, sources: &Copies) -> bool {
    verifier.may_need_the_first(sources, true) || verifier.may_have_misread_zeros(sources)
}

impl Node {
    /// Returns whether all was copied, and intact, or `None` if this member declines.
    pub async fn fill_as_errand(
        self: &Arc<Self>,
        mandate: Mandate,
        slices: Slices,
    ) -> Result<Option<bool>, Error> {
        let node = self.clone();
        let run = async move {
            let Some(file) = node.accept(mandate).await? else { return Ok(None) };
            node.runtime.probe("storage: a member copies for a move");
            let is_hasty = node.runtime.planted(Bug("ErrandAnswersEarly"));
            let (runtime, node) = (node.runtime.clone(), node.clone());
            let copy = async move {
                let is_current = |map: &FileMap| map.generation == mandate.generation;
                let may_need: MayNeed = &|_, verifier, sources| is_in_doubt(verifier, sources);
                let priority = Priority::Background;
                Copied::worst(node.fill((&file, &is_current), &slices, may_need, priority).await)
            };
            if is_hasty {
                runtime.spawn(async { drop(copy.await) });
                return Ok(Some(true));
            }
            Ok(Some(copy.await? == Copied::Intact))
        };
        unstoppable(&self.runtime, run).await
    }

    /// Returns whether it vouches for all these extents, or `None` if this member declines.
    pub async fn vouch_as_errand(
        self: &Arc<Self>,
        mandate: Mandate,
        indexes: Vec<u64>,
    ) -> Result<Option<bool>, Error> {
        let Some(file) = self.accept(mandate).await? else { return Ok(None) };
        let verdicts = join_all(indexes.into_iter().map(|index| self.examine(&file, index))).await;
        Ok(Some(verdicts.into_iter().all(|verdict| verdict == Ok(true))))
    }

    /// Not if payments pass through this member, or it has yet to open the database, which alone can judge its blocks.
    async fn accept(self: &Arc<Self>, mandate: Mandate) -> Result<Option<File>, Error> {
        if self.membership.is_pivotal() {
            return Ok(None);
        }
        self.disks.view_when(|view| view.epoch >= mandate.epoch).await?;
        let file = match File::from_id(self, mandate.file).await {
            Err(Error::NotFound(_)) => return Ok(None),
            file => file?,
        };
        let can_judge = !file.name().starts_with(OWNED_PREFIX) || self.voucher.lock().is_some();
        Ok(can_judge.then_some(file))
    }

    /// Tells how each slice has gone, and only once every write that it sent has ended. It writes nothing by a map that is not current.
    pub async fn fill(
        &self,
        (file, is_current): (&File, &(dyn Fn(&FileMap) -> bool + Sync)),
        Slices { target, slices, gap }: &Slices,
        may_need: MayNeed<'_>,
        priority: Priority,
    ) -> Vec<Result<Copied, Error>> {
        let copy = |(&(row, chunks), place): (_, u32)| async move {
            self.runtime.sleep(*gap * place).await;
            // Like any other I/O, this keeps the extents from going to another file.
            let access = file.access().await.filter(|access| is_current(&access.map));
            let Some((access, planned)) =
                access.as_ref().and_then(|it| Some((it, it.map.moving.as_ref()?)))
            else {
                return Ok(Copied::Not);
            };
            let (index, old) = (planned.rows.index_of(row), planned.replaced_by(*target));
            let copy_piece = |bytes: Range<u64>| async move {
                let verifier = file.verifier(access, (index, &bytes), priority).await?;
                let mirrors = planned.sources(*target, row);
                let span = Span { mirrors, shadows: Mirrors::new(), bytes };
                Ok(match self.disks.fill(target.plus(row), (&span, &verifier), priority).await? {
                    Some(sources)
                        if old.is_some_and(|it| may_need(it.disk, &verifier, &sources)) =>
                    {
                        Copied::Unread
                    }
                    Some(sources) if verifier.are_intact(&sources) => Copied::Intact,
                    Some(_) => Copied::WithDamage,
                    None => Copied::Not,
                })
            };
            let pieces = self.disks.grain.pieces(chunks).into_iter();
            Copied::worst(join_all(Vec::from_iter(pieces.map(copy_piece))).await)
        };
        join_all(Vec::from_iter(slices.iter().zip(0..).map(copy))).await
    }

    /// Whether the online copies of extent `index` lack nothing that an absent one may have.
    pub async fn examine(&self, file: &File, index: u64) -> Result<bool, Error> {
        let (node, priority, block) = (self, Priority::Background, BLOCK_SIZE as u64);
        let Some(access) = file.access().await else { return Ok(true) };
        let (map, start) = (access.map.clone(), index * node.root.extent_size);
        let bytes = start..map.size.next_multiple_of(block).min(start + node.root.extent_size);
        if bytes.is_empty() {
            return Ok(true);
        }
        if map.is_register() {
            drop(access);
            let heard =
                file.read_editions(bytes.start / block..bytes.end / block, priority).await?;
            return Ok(heard.iter().all(|it| it.is_certain));
        }
        let is_opaque = map.options.format == BlockFormat::Opaque;
        let has_an_owner =
            map.options.placement == Placement::Pairs && map.options.kind == Kind::Database;
        if is_opaque || !has_an_owner {
            for span in access.spans(bytes.clone()) {
                let verifier = file.verifier(&access, (index, &span.bytes), priority).await?;
                if !verifier.are_intact(&node.disks.read_copies(&[span], priority).await?[0]) {
                    return Ok(false);
                }
            }
        }
        drop(access);
        if !has_an_owner {
            return Ok(true);
        }
        Ok(node.ask_owner(map, bytes).await.unwrap_or(is_opaque))
    }
}
