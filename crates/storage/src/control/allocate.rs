//! Finding new extents for a file, and clearing them.

use std::ops::Range;

use conclave_cluster::View;
use conclave_disk::Priority;
use conclave_runtime::Bug;
use conclave_types::{BLOCK_SIZE, DiskId};

use super::Control;
use crate::headroom::leave_headroom;
use crate::metadata::catalog::{Catalog, NewExtents, Record};
use crate::metadata::layout::Geometry;
use crate::metadata::map::{ExtentMap, FileId, Run};
use crate::metadata::space::Space;
use crate::metadata::sums;
use crate::mirror::{Payload, Put, Span};
use crate::protocol::FileState;
use crate::register::Register;
use crate::{
    BlockFormat, Edition, Error, FileMap, Kind, Mirrors, Placement, Purpose, RUN_FILE_PREFIX,
    SearchedSpace,
};

/// For so many extents that are free on all disks together, each vote disk keeps one. That is enough for the
/// marks or checksums of whatever fills them, so a vote disk that fills up early does not strand the others' space.
const FREE_EXTENTS_PER_SPARED: u64 = 512;

const BLOCK: u64 = BLOCK_SIZE as u64;

impl Control {
    /// Finds and clears the extents that `file` needs to reach `size`. They stay free until a record says
    /// otherwise, so a crash leaves nothing to undo. The caller must hold `changing`.
    /// Those of a run or of a large growth come `zeroed` and stamped.
    pub(super) async fn allocate(
        &self,
        file: &FileMap,
        (size, purpose): (u64, Purpose),
        zeroed: Option<NewExtents>,
    ) -> Result<NewExtents, Error> {
        let (node, is_zeroed) = (&self.node, zeroed.is_some());
        let metadata_extents = || self.catalog.read(|catalog| catalog.metadata().len());
        let mut extents = match zeroed {
            Some(extents) => extents,
            None => loop {
                let (mut extents, before) = (self.plan(file, size, purpose)?, metadata_extents());
                self.make_room(extents.catalog_bytes(file)).await?;
                if metadata_extents() == before {
                    extents.zeroing.began_in = node.disks.view()?.epoch;
                    break extents;
                }
            },
        };
        let runs = extents.runs();
        let has_grown = !runs.is_empty();
        match Register::of(file, node.root.salt) {
            Some(register) => {
                let (first, per_extent) = (file.extents.len(), node.root.extent_size / BLOCK);
                let blocks = first * per_extent..(first + extents.data.len()) * per_extent;
                self.blank(register, blocks, |index| extents.data.mirrors(index - first)).await?;
            }
            None if is_zeroed => {}
            None => self.zero(runs).await?,
        }
        if file.is_ring() && file.size == 0 && has_grown {
            let voting = node.disks.view()?.vote_disks().collect();
            self.mark_untouched(&extents.data, &(&extents.data.disks() - &voting)).await?;
        }
        // A disk rolled back to before the zeros would show another file's data, or what was cut off.
        if has_grown && !is_zeroed || file.options.kind == Kind::Plain && size > file.size {
            extents.zeroing.stamp = node.stamps.raise().await?;
        }
        Ok(extents)
    }

    /// Zeroes only that part of the last of the `extents` which lies beyond a file of `size`.
    pub(super) async fn zero_beyond(&self, size: u64, extents: &NewExtents) -> Result<(), Error> {
        let (disks, extent_size) = (&self.node.disks, self.node.root.extent_size);
        let mirrors = extents.data.mirrors(extents.data.len() - 1);
        let rest =
            Span { mirrors, shadows: Mirrors::new(), bytes: size % extent_size..extent_size };
        let puts = disks.puts(&rest, Payload::Zeros(rest.len() as u64));
        disks.write(&Vec::from_iter(puts), Priority::Read).await?;
        self.node.runtime.probe("storage: a run was given extents as they were");
        Ok(())
    }

    /// See [`DiskGroup::size_to_fill`](crate::DiskGroup::size_to_fill). Earlier releases ask only for whole extents.
    pub(super) fn will_be_filled(&self, file: &FileMap, size: u64) -> bool {
        file.name.starts_with(RUN_FILE_PREFIX)
            && matches!(file.options.format, BlockFormat::WriteOnce { .. })
            && !size.is_multiple_of(self.node.root.extent_size)
    }

    pub(super) fn plan(
        &self,
        file: &FileMap,
        size: u64,
        purpose: Purpose,
    ) -> Result<NewExtents, Error> {
        let (view, all, mut to_fill) =
            (self.node.disks.view()?, self.geometry()?, self.geometry_to_fill()?);
        let gained =
            |old: u64, new: u64| new.div_ceil(all.extent_size) - old.div_ceil(all.extent_size);
        let sums_count = match file.options.kind {
            Kind::Plain => gained(sums::size_for(file.size), sums::size_for(size)),
            Kind::Database => 0,
        };
        let (count, mut extents) = (gained(file.size, size), NewExtents::default());
        self.catalog.read(|catalog| {
            let (space, holders) = (catalog.space(), catalog.metadata().disks());
            let copies = match file.options.placement {
                Placement::Pairs => {
                    spare_vote_disks(catalog, &mut to_fill);
                    let wanted = (count, file.options.copies);
                    extents.data = self.plan_on_pairs(space, (&view, &to_fill), wanted, purpose)?;
                    file.options.copies
                }
                Placement::VoteDisks => {
                    extents.data = space.plan_on(&all, &holders, count)?;
                    holders.iter().filter(|disk| to_fill.disks.contains_key(disk)).count() as u8
                }
            };
            if sums_count > 0 {
                let mut left = space.clone();
                left.include(&extents.data.runs_from(0));
                extents.sums = left.plan_on(&all, &holders, sums_count)?;
            }
            leave_headroom(catalog, &to_fill, (count + sums_count, copies), purpose)
        })?;
        Ok(extents)
    }

    pub fn note_slow(&self, disks: Vec<DiskId>) {
        self.node.disks.note_slow(disks);
    }

    /// A pair that lacks a disk keeps one copy. So it is the last resort, and none for rows that have two. A slow pair comes just before it.
    fn plan_on_pairs(
        &self,
        space: &Space,
        (view, geometry): (&View, &Geometry),
        (count, copies): (u64, u8),
        purpose: Purpose,
    ) -> Result<ExtentMap, Error> {
        let is_whole = |pair: &[DiskId; 2]| pair.iter().all(|disk| view.is_online(*disk));
        let pairs = Vec::from_iter(geometry.pairs.iter().copied().filter(is_whole));
        let anywhere = space.plan(geometry, count, copies)?;
        let quick =
            Vec::from_iter(pairs.iter().copied().filter(|it| !self.node.disks.are_slow(*it)));
        if quick.len() < pairs.len()
            && let Ok(planned) =
                space.plan(&Geometry { pairs: quick, ..geometry.clone() }, count, copies)
        {
            self.node.runtime.probe("storage: new extents avoided a slow pair");
            return Ok(planned);
        }
        if pairs.len() == geometry.pairs.len()
            || count == 0
            || self.node.runtime.planted(Bug("AllocateOnHalfAPair"))
        {
            return Ok(anywhere);
        }
        let whole = Geometry { pairs, ..geometry.clone() };
        match space.plan(&whole, count, copies) {
            Err(_) if purpose.rewrites_runs() => {
                self.node.runtime.probe("storage: a compaction waited for a whole pair");
                let free = space.free_in(&geometry.clone().only(whole.pairs));
                let [needed, free] = [count, free].map(|it| it * geometry.extent_size);
                Err(Error::NoSpace { needed, place: SearchedSpace::WholePairs, free })
            }
            planned => Ok(planned.unwrap_or(anywhere)),
        }
    }

    pub(super) async fn zero(&self, runs: Vec<Run>) -> Result<(), Error> {
        let extent_size = self.node.root.extent_size;
        let zeros = |Run { disk, extents }| Put {
            disk,
            offset: u64::from(extents.start) * extent_size,
            payload: Payload::Zeros(extents.len() as u64 * extent_size),
        };
        if !runs.is_empty() {
            self.node
                .disks
                .write(&Vec::from_iter(runs.into_iter().map(zeros)), Priority::Read)
                .await?;
            self.node.runtime.probe("storage: step zeroed");
        }
        Ok(())
    }

    /// Gives labels to those of some `blocks` of a file of checksums that have none, and to the rest of their
    /// extents. Nobody writes a block before the record, so a crash leaves nothing to undo.
    pub async fn label(&self, file: FileId, blocks: Range<u64>) -> Result<FileState, Error> {
        let (_changing, node) = (self.changing.lock().await, &self.node);
        let per_extent = node.root.extent_size / BLOCK;
        while let Some(map) = self.find_id(file).map {
            let end = blocks.end.div_ceil(per_extent).min(map.extents.len());
            let wanted = blocks.start / per_extent * per_extent..end * per_extent;
            let Some(gap) = map.tenure.first_unlabelled(&wanted) else { break };
            // What joins the last labelled stretch makes the catalog no longer.
            let has_room = self.make_room(size_of::<Range<u64>>() as u64).await.is_ok();
            let start = if has_room { gap.start.max(wanted.start) } else { gap.start };
            let blocks = start..gap.end.min(wanted.end);
            let register = Register::of(&map, node.root.salt).expect("checksums are a register");
            self.blank(register, blocks.clone(), |index| map.extents.mirrors(index)).await?;
            // A disk rolled back to before the labels must not pass for one that has them.
            node.stamps.raise().await?;
            self.commit(Record::Label { file, blocks }).await?;
        }
        Ok(self.find_id(file))
    }

    /// Fills some `blocks` of a register with sound ones, so that zeros there are damage like any other.
    /// `mirrors` finds the copies of one of its extents.
    async fn blank(
        &self,
        register: Register<'_>,
        blocks: Range<u64>,
        mirrors: impl Fn(u64) -> Mirrors,
    ) -> Result<(), Error> {
        let (disks, extent_size, blank) =
            (&self.node.disks, self.node.root.extent_size, Edition::default());
        for (index, bytes) in Span::cut(blocks.start * BLOCK..blocks.end * BLOCK, extent_size) {
            let (start, mut data) = (index * extent_size, Vec::new());
            for offset in bytes.clone().step_by(BLOCK_SIZE) {
                register.encode((start + offset) / BLOCK_SIZE as u64, &blank, &mut data);
            }
            let span = Span { mirrors: mirrors(index), shadows: Mirrors::new(), bytes };
            let puts = Vec::from_iter(disks.puts(&span, Payload::Data(data.into())));
            let (puts, _) = disks.past_suspended(&puts, register.holds_marks()).await?;
            disks.write(&puts, Priority::Read).await?;
        }
        Ok(())
    }
}

fn spare_vote_disks(catalog: &Catalog, geometry: &mut Geometry) {
    let spared = catalog.space().free_in(geometry).div_ceil(FREE_EXTENTS_PER_SPARED);
    for disk in catalog.metadata().disks() {
        geometry
            .disks
            .entry(disk)
            .and_modify(|it| it.spared = spared.try_into().unwrap_or(u32::MAX));
    }
}
