//! The list of files and the records that change it, in format 5 of the storage metadata.

#![expect(dead_code, reason = "the encoding is positional, so every field has to be decoded")]

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use serde::Deserialize;

use super::extents::{ExtentMap, Lane, Rows};
use super::{Error, Result};

type FileId = u64;
/// A member's node and life, the request's number, and a lower one.
type RequestId = (u16, u64, u64, u64);

// What only a resync needs. With every disk online, none of it matters.
type Stamp = (u64, u64);
type Zeroing = (u64, Stamp);
type Tenure = (Vec<(u64, Zeroing)>, Vec<(u16, Rows, Stamp)>, BTreeMap<u16, Stamp>);
type Runs = Vec<(u16, Range<u32>)>;
type Absence = (u16, u64);
type Chunks = BTreeMap<u32, u64>;
type Changes = (Chunks, Option<Chunks>, [bool; 3], Option<u64>);
type Handover = (u64, Changes, Stamp, Option<u64>);
type Estate = (BTreeMap<u16, u64>, BTreeMap<u16, (u64, Handover)>);

/// The end of a rebalancing.
type Goal = (BTreeSet<u16>, BTreeSet<u16>, Vec<[u16; 2]>, [u64; 3]);

pub const SUMS_TAG: [u8; 4] = *b"sum1";

#[derive(Clone, Copy, PartialEq, Deserialize)]
pub enum Kind {
    Plain,
    Database,
}

#[derive(Clone, Copy, PartialEq, Deserialize)]
pub enum BlockFormat {
    Opaque,
    Versioned { tag: u32 },
    Log { writer: u16 },
    SparseLog { writer: u16 },
    WriteOnce { seed: u32 },
}

#[derive(Clone, Copy, Deserialize)]
pub struct Options {
    pub copies: u8,
    pub kind: Kind,
    pub format: BlockFormat,
    /// It holds marks or checksums.
    pub vouches: bool,
}

#[derive(Deserialize)]
pub struct File {
    id: FileId,
    generation: u64,
    pub name: String,
    pub options: Options,
    pub size: u64,
    pub extents: ExtentMap,
    moving: Option<Move>,
    tenure: Tenure,
}

#[derive(Deserialize)]
pub struct Move {
    rows: Rows,
    from: Lane,
    to: Lane,
    has_switched: bool,
}

/// A write to a plain file, whose copies may differ until it has ended.
#[derive(Deserialize)]
pub struct Intent {
    request: RequestId,
    file: FileId,
    bytes: Range<u64>,
}

#[derive(Deserialize)]
pub struct NewExtents {
    data: ExtentMap,
    sums: ExtentMap,
    sums_copies: u8,
    zeroing: Zeroing,
}

#[derive(Deserialize)]
pub enum Record {
    Create { request: RequestId, name: String, options: Options, size: u64, extents: NewExtents },
    Extend { request: RequestId, file: FileId, size: u64, extents: NewExtents },
    Truncate { request: RequestId, file: FileId, size: u64 },
    Delete { request: RequestId, file: FileId },
    Release { file: FileId },
    BeginWrite(Intent),
    EndWrite(RequestId),
    Aim(Option<Goal>),
    BeginMove { file: FileId, planned: Move },
    SwitchMove { file: FileId, stamp: Stamp },
    EndMove { file: FileId },
    ReleaseMove,
    Leave(Option<Estate>),
    Miss(Absence, Option<Chunks>),
    EndAbsence(Absence),
}

/// What a checkpoint holds.
#[derive(Deserialize)]
pub struct Catalog {
    /// Counts the records.
    pub sequence: u64,
    last_file: FileId,
    files: BTreeMap<FileId, File>,
    /// The files whose shrinking is unfinished. Nothing reads the extents that they have given up.
    quarantine: BTreeMap<FileId, Runs>,
    intents: Vec<Intent>,
    receipts: BTreeMap<u16, (u64, BTreeMap<u64, FileId>)>,
    vacated: Option<(FileId, Runs)>,
    goal: Option<Goal>,
    estate: Option<Estate>,
    absences: BTreeMap<Absence, Option<Chunks>>,
}

impl Catalog {
    pub fn files(&self) -> impl Iterator<Item = &File> {
        self.files.values()
    }

    pub fn named(&self, name: &str) -> Result<&File> {
        let file = self.files().find(|file| file.name == name);
        file.ok_or_else(|| Error::Damaged(format!("the file {name:?} is missing")))
    }

    pub fn sums_of(&self, plain: &File) -> Result<&File> {
        let sums = self.files.get(&(plain.id + 1)).filter(|it| it.options.vouches);
        sums.ok_or_else(|| Error::Damaged(format!("{:?} has no checksums", plain.name)))
    }

    /// Fails if the old release has work on the files to finish.
    pub fn require_at_rest(&self) -> Result<()> {
        if self.goal.is_some() || self.files().any(|file| file.moving.is_some()) {
            return Err(Error::Moving);
        }
        let unfinished = self.intents.iter().map(|it| &it.file).chain(self.quarantine.keys());
        let mut unfinished = unfinished.filter_map(|id| self.files.get(id));
        match unfinished.find(|file| file.options.kind == Kind::Plain) {
            Some(file) => Err(Error::NotClean(format!("{:?} was being changed", file.name))),
            None => Ok(()),
        }
    }

    /// `None` if the record cannot follow those before it.
    pub fn apply(&mut self, record: Record, extent_size: u64) -> Option<()> {
        self.sequence += 1;
        match record {
            Record::Create { name, options, size, extents, .. } => {
                let file = self.create(name, options);
                if options.kind == Kind::Plain {
                    let format = BlockFormat::Versioned { tag: u32::from_le_bytes(SUMS_TAG) };
                    let (copies, kind) = (extents.sums_copies, Kind::Database);
                    self.create(
                        format!("sums/{file}"),
                        Options { copies, kind, format, vouches: true },
                    );
                }
                self.grow(file, size, extents)?;
            }
            Record::Extend { file, size, extents, .. } => self.grow(file, size, extents)?,
            Record::Truncate { file: id, size, .. } => {
                let (file, count) = (self.files.get_mut(&id)?, size.div_ceil(extent_size));
                file.moving.take_if(|moving| moving.rows.last() >= count);
                file.extents.truncate(count);
                file.size = size;
                self.quarantine.insert(id, Runs::new());
            }
            Record::Delete { file, .. } => drop(self.files.remove(&file)?),
            Record::Release { file } => drop(self.quarantine.remove(&file)),
            Record::BeginWrite(intent) => self.intents.push(intent),
            Record::EndWrite(request) => self.intents.retain(|intent| intent.request != request),
            Record::Aim(goal) => self.goal = goal,
            Record::BeginMove { file, planned } => {
                self.files.get_mut(&file)?.moving = Some(planned)
            }
            Record::SwitchMove { file, .. } => {
                let File { extents, moving, .. } = self.files.get_mut(&file)?;
                let Move { rows, to, .. } = moving.as_ref()?;
                extents.relocate(*rows, to.clone());
            }
            Record::EndMove { file } => self.files.get_mut(&file)?.moving = None,
            Record::ReleaseMove | Record::Leave(_) | Record::Miss(..) | Record::EndAbsence(_) => {}
        }
        Some(())
    }

    fn create(&mut self, name: String, options: Options) -> FileId {
        self.last_file += 1;
        let (id, (generation, size, extents, moving, tenure)) =
            (self.last_file, Default::default());
        self.files
            .insert(id, File { id, generation, name, options, size, extents, moving, tenure });
        id
    }

    /// The size of a file's checksums follows from its own, and is not kept up.
    fn grow(&mut self, id: FileId, size: u64, extents: NewExtents) -> Option<()> {
        let file = self.files.get_mut(&id)?;
        file.size = size;
        file.extents.append(extents.data);
        if file.options.kind == Kind::Plain {
            self.files.get_mut(&(id + 1))?.extents.append(extents.sums);
        }
        Some(())
    }
}
