//! Laying out the metadata for files that are on the disks already, as an upgrade must. No I/O happens here.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use conclave_cluster::{Stamp, View};
use conclave_types::{BLOCK_SIZE, DiskId, Epoch, codec};

use crate::headroom::leave_headroom;
use crate::metadata::catalog::{Catalog, Contents, NewExtents, Record, RequestId};
use crate::metadata::frame::{self, CheckpointId};
use crate::metadata::layout::{DiskShape, Geometry, Halves, Root};
use crate::metadata::map::{ExtentMap, Run};
use crate::metadata::space::Space;
use crate::metadata::sums;
use crate::metadata::tenure::Zeroing;
use crate::register::Register;
use crate::{Edition, Error, FileMap, Kind, Location, Mirrors, Options, Placement, Purpose};

/// Some bytes for a disk, and where in its data they go.
pub type DiskWrite = (DiskId, u64, Bytes);

/// A new catalog in the making. All that is reserved or kept must be named before anything is created.
///
/// What it asks to be written lies only in extents that were free, so nothing changes for the old
/// metadata until the new root is in the epoch record.
pub struct Import {
    root: Root,
    geometry: Geometry,
    vote_disks: BTreeSet<DiskId>,
    epoch: Epoch,
    /// With what is merely reserved.
    taken: Space,
    /// The files that are kept, until all are known and their checksums can be placed.
    kept: Vec<(String, Options, u64, ExtentMap)>,
    catalog: Catalog,
}

impl Import {
    /// `capacities` are in bytes. Every disk must be online in `epoch`.
    pub fn new(
        extent_size: u64,
        salt: u32,
        capacities: BTreeMap<DiskId, u64>,
        vote_disks: Vec<DiskId>,
        epoch: Epoch,
    ) -> Self {
        let shape = |(disk, bytes)| (disk, DiskShape::new(0, bytes / extent_size, true));
        let disks = capacities.into_iter().map(shape).collect();
        Self {
            root: Root { extent_size, salt },
            geometry: Geometry { extent_size, disks, pairs: Vec::new() },
            vote_disks: vote_disks.into_iter().collect(),
            epoch,
            taken: Space::default(),
            kept: Vec::new(),
            catalog: Catalog::new(extent_size, Contents::default()).expect("it is empty"),
        }
    }

    /// Keeps these extents from being written. They are free once the new root is in force.
    pub fn reserve(&mut self, disk: DiskId, extents: Range<u32>) {
        self.taken.include(&[Run { disk, extents }]);
    }

    /// Lists a file that stays where it is. Each stripe has its number of extents, and where its lanes start.
    pub fn keep(
        &mut self,
        name: &str,
        options: Options,
        size: u64,
        stripes: Vec<(u64, Vec<Mirrors>)>,
    ) -> Result<(), Error> {
        let mut extents = ExtentMap::default();
        stripes.into_iter().for_each(|(count, lanes)| extents.push_stripe(lanes, count));
        let fits = extents.len() == size.div_ceil(self.root.extent_size);
        if !fits || self.taken.take(&extents.runs_from(0)).is_err() {
            return Err(Error::Damaged(format!("the extents of {name:?} cannot be its own")));
        }
        self.kept.push((name.to_owned(), options, size, extents));
        Ok(())
    }

    /// Places a new file on the vote disks. The caller writes every block of a register's extents, and
    /// zeroes those of any other file.
    pub fn create(
        &mut self,
        name: &str,
        options: Options,
        size: u64,
    ) -> Result<Arc<FileMap>, Error> {
        assert_eq!(options.placement, Placement::VoteDisks, "an import knows no pairs");
        self.list_kept()?;
        let extents = self.allocate(size)?;
        self.list(name.to_owned(), options, size, extents)
    }

    /// The checksums of a plain file that is kept. The caller writes every block of their extents.
    pub fn sums_of(&mut self, name: &str) -> Result<Arc<FileMap>, Error> {
        self.list_kept()?;
        let sums = self.catalog.named(name).and_then(|file| self.catalog.sums_of(file.id));
        sums.cloned().ok_or_else(|| Error::NotFound(name.to_owned()))
    }

    /// What puts `edition` in block `number` of a register.
    pub fn write(&self, map: &FileMap, number: u64, edition: &Edition) -> Vec<DiskWrite> {
        let mut block = Vec::new();
        let register = Register::of(map, self.root.salt).expect("only a register has editions");
        register.encode(number, edition, &mut block);
        self.write_block(map, number, &block.into())
    }

    /// What [`crate::File::identity`] will be.
    pub fn identity(&self, map: &FileMap) -> u32 {
        map.id.seed(self.root.salt)
    }

    pub fn write_block(&self, map: &FileMap, number: u64, block: &Bytes) -> Vec<DiskWrite> {
        let offset = number * BLOCK_SIZE as u64;
        let copies = map.extents.mirrors(offset / self.root.extent_size);
        self.writes_to(&copies, offset % self.root.extent_size, block)
    }

    /// Fails unless files of `count` extents can be made on the vote disks once the new root is in force.
    pub fn require_room(&mut self, view: &View, count: u64) -> Result<(), Error> {
        self.list_kept()?;
        let count =
            count + self.plan_halves(&codec::encode(self.catalog.contents()))?.extents.len();
        let geometry = Geometry::of(view, self.root.extent_size);
        self.catalog.space().plan_on(&geometry, &self.vote_disks, count)?;
        let copies = self.vote_disks.len() as u8;
        leave_headroom(&self.catalog, &geometry, (count, copies), Purpose::Growth)
    }

    fn plan_halves(&self, contents: &[u8]) -> Result<Halves, Error> {
        Halves::plan(&self.taken, &self.geometry, &self.vote_disks, 16 * contents.len() as u64)
    }

    /// The root for the epoch record, and the writes that must be durable before it.
    pub fn finish(mut self) -> Result<(Bytes, Vec<DiskWrite>), Error> {
        self.list_kept()?;
        let (contents, salt) = (codec::encode(self.catalog.contents()), self.root.salt);
        let halves = self.plan_halves(&contents)?;
        let checkpoint = CheckpointId { epoch: self.epoch, number: 0 };
        let filler = frame::filler(salt, checkpoint);
        let start = [frame::encode(salt, checkpoint, &contents), filler.clone()].concat();
        let mut writes = Vec::new();
        for (half, mut data) in [(0, Bytes::from(start)), (1, filler)] {
            for span in halves.spans(half, 0..data.len() as u64) {
                let piece = data.split_to(span.len());
                writes.extend(self.writes_to(&span.mirrors, span.bytes.start, &piece));
            }
        }
        Ok((self.root.encode(&halves).into(), writes))
    }

    fn writes_to(&self, copies: &Mirrors, within: u64, data: &Bytes) -> Vec<DiskWrite> {
        let offset = |copy: &Location| u64::from(copy.extent) * self.root.extent_size + within;
        copies.iter().map(|copy| (copy.disk, offset(copy), data.clone())).collect()
    }

    fn allocate(&mut self, size: u64) -> Result<ExtentMap, Error> {
        let count = size.div_ceil(self.root.extent_size);
        let extents = self.taken.plan_on(&self.geometry, &self.vote_disks, count)?;
        self.taken.include(&extents.runs_from(0));
        Ok(extents)
    }

    fn list_kept(&mut self) -> Result<(), Error> {
        for (name, options, size, extents) in std::mem::take(&mut self.kept) {
            self.list(name, options, size, extents)?;
        }
        Ok(())
    }

    fn list(
        &mut self,
        name: String,
        options: Options,
        size: u64,
        data: ExtentMap,
    ) -> Result<Arc<FileMap>, Error> {
        if self.catalog.named(&name).is_some() {
            return Err(Error::AlreadyExists(name));
        }
        let sums =
            self.allocate(if options.kind == Kind::Plain { sums::size_for(size) } else { 0 })?;
        let zeroing =
            Zeroing { began_in: self.epoch, stamp: Stamp { epoch: self.epoch, count: 0 } };
        let blocks = 0..sums.len() * self.root.extent_size / BLOCK_SIZE as u64;
        let file = self.catalog.next_file();
        let (request, extents) = (RequestId::NOBODYS, NewExtents { data, sums, zeroing });
        self.catalog.apply(&Record::Create { request, name: name.clone(), options, size, extents });
        if !blocks.is_empty() {
            self.catalog.apply(&Record::Label { file: file.next(), blocks });
        }
        Ok(self.catalog.named(&name).expect("it was just made").clone())
    }
}
