//! Where a file's extents are.
//!
//! A map lists stripes, not extents, so its size follows the number of times the file grew and
//! not the size of the file: 12 TB allocated at once take a few hundred bytes.

use std::collections::BTreeSet;
use std::ops::Range;

use conclave_types::{DiskId, number_type};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::space::Space;
use super::tenure::Tenure;
use crate::BlockFormat;

number_type! {
    /// Names a file for life. It is never used for another.
    FileId(u64)
}

impl FileId {
    /// See [`crate::File::identity`].
    pub(crate) fn seed(self, salt: u32) -> u32 {
        crc32c::crc32c_append(salt, &self.0.to_le_bytes())
    }
}

number_type! {
    /// Counts the records ever applied to the catalog.
    Sequence(u64)
}

/// One copy of one extent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Location {
    pub disk: DiskId,
    /// Counts extents from the start of the disk's data.
    pub extent: u32,
}

impl Location {
    pub(crate) fn plus(self, extents: u32) -> Self {
        Self { extent: self.extent + extents, ..self }
    }
}

/// The copies of one extent. Reads go to the first that is online.
pub type Mirrors = SmallVec<[Location; 5]>;

/// Neighbouring extents of one disk.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Run {
    pub disk: DiskId,
    pub extents: Range<u32>,
}

/// Who keeps a file's mirrors equal when a writer dies.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Kind {
    /// The storage manager does. Any member may write any bytes at any time.
    Plain,
    /// The file's owner does, and also keeps two writes of one block apart. In return a write
    /// costs only its own I/O. Offsets and sizes are whole blocks.
    Database,
}

/// Which disks have the copies of a file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Placement {
    /// Each extent is on some mirror pair.
    Pairs,
    /// Each vote disk has all of it.
    VoteDisks,
}

/// How a file is stored.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Options {
    /// On pairs 2 or 3, each in a different failure group. Otherwise 0; see [`FileMap::copies`].
    pub copies: u8,
    pub kind: Kind,
    pub format: BlockFormat,
    pub placement: Placement,
}

impl Options {
    /// A plain file with two copies.
    pub const fn plain() -> Self {
        Self { kind: Kind::Plain, ..Self::database() }
    }

    /// A database file with two copies, whose blocks only its owner can judge.
    pub const fn database() -> Self {
        Self::database_of(BlockFormat::Opaque)
    }

    /// A database file with two copies.
    pub const fn database_of(format: BlockFormat) -> Self {
        Self { copies: 2, kind: Kind::Database, format, placement: Placement::Pairs }
    }

    /// A database file with a copy on each vote disk. Its format must be that of a ring or of a register, or else
    /// [`BlockFormat::WriteOnce`], in which case its owner looks among all copies for a sound one.
    pub const fn on_vote_disks(format: BlockFormat) -> Self {
        Self { copies: 0, kind: Kind::Database, format, placement: Placement::VoteDisks }
    }

    /// Whether a block is overwritten in place, and is of no use once it has torn.
    pub(crate) fn needs_whole_blocks(self) -> bool {
        self.kind == Kind::Plain || self.format.is_labelled()
    }

    /// See [`BlockFormat::Ring`].
    pub const fn ring() -> Self {
        Self::on_vote_disks(BlockFormat::Ring)
    }

    /// See [`BlockFormat::Register`].
    pub const fn register(tag: u32) -> Self {
        Self::on_vote_disks(BlockFormat::Register { tag })
    }
}

/// Everything about one file, at one moment.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FileMap {
    pub(crate) id: FileId,
    /// The record that last changed the file.
    pub(crate) generation: Sequence,
    pub name: String,
    pub options: Options,
    pub size: u64,
    pub(crate) extents: ExtentMap,
    pub(crate) moving: Option<Move>,
    /// Kept only for plain files and labelled blocks. What another file left passes for no others.
    /// Of a run, only the birth is known.
    pub(crate) tenure: Tenure,
}

/// Neighbouring extents of one lane.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Rows {
    /// Which of the file's extents is the first.
    pub first: u64,
    /// How many lanes its stripe has.
    pub step: u64,
    pub count: u32,
}

impl Rows {
    /// Which row the file's extent `index` is, if any.
    pub fn row_of(&self, index: u64) -> Option<u32> {
        let distance = index.checked_sub(self.first).filter(|it| it.is_multiple_of(self.step))?;
        u32::try_from(distance / self.step).ok().filter(|row| *row < self.count)
    }

    pub fn last(&self) -> u64 {
        self.index_of(self.count - 1)
    }

    pub fn index_of(&self, row: u32) -> u64 {
        self.first + u64::from(row) * self.step
    }
}

/// Some rows of a lane, on their way to other disks. Before level 5 they are its first. A copy that stays is in both places.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Move {
    pub rows: Rows,
    pub from: Mirrors,
    pub to: Mirrors,
    /// Whether the file's extents are now those of `to`.
    pub has_switched: bool,
}

impl Move {
    pub fn gained(&self) -> impl Iterator<Item = Location> {
        self.to.iter().copied().filter(|copy| !self.from.contains(copy))
    }

    pub fn lost(&self) -> impl Iterator<Item = Location> {
        self.from.iter().copied().filter(|copy| !self.to.contains(copy))
    }

    pub fn replaced_by(&self, target: Location) -> Option<Location> {
        self.gained().zip(self.lost()).find(|(new, _)| *new == target).map(|(_, old)| old)
    }

    /// The old copies of `row`, starting with the one that `target` replaces. Where no checksum decides, that
    /// keeps each copy as it was, while taking its mirror would make two of any damage.
    pub fn sources(&self, target: Location, row: u32) -> Mirrors {
        let mut sources = self.from.clone();
        sources.sort_by_key(|source| self.replaced_by(target) != Some(*source));
        sources.iter().map(|source| source.plus(row)).collect()
    }

    /// Where the copies start that are written but not read.
    fn shadows(&self) -> Mirrors {
        if self.has_switched { self.lost().collect() } else { self.gained().collect() }
    }

    pub fn shadow_runs(&self) -> Vec<Run> {
        let run =
            |it: Location| Run { disk: it.disk, extents: it.extent..it.extent + self.rows.count };
        self.shadows().into_iter().map(run).collect()
    }
}

impl FileMap {
    /// A file that has no extents yet.
    pub(crate) fn empty(id: FileId, name: &str, options: Options) -> Self {
        let (generation, size, extents, moving, tenure) = Default::default();
        Self { id, generation, name: name.to_owned(), options, size, extents, moving, tenure }
    }

    /// How many copies each extent has.
    pub fn copies(&self) -> usize {
        self.extents().next().map_or(self.options.copies.into(), |copies| copies.len())
    }

    pub(crate) fn is_register(&self) -> bool {
        matches!(self.options.format, BlockFormat::Register { .. })
    }

    /// Whether its writes pass the suspended vote slots, as those of the metadata do (invariant 16).
    pub(crate) fn holds_marks(&self) -> bool {
        self.is_register() && self.name == crate::WITNESS_FILE
    }

    pub(crate) fn is_ring(&self) -> bool {
        self.options.format == BlockFormat::Ring
    }

    /// The copies of extent `index` that a move needs written, beside those that are read.
    pub(crate) fn shadows(&self, index: u64) -> Mirrors {
        let shadows = |moving: &Move| {
            let row = moving.rows.row_of(index)?;
            Some(moving.shadows().iter().map(|start| start.plus(row)).collect())
        };
        self.moving.as_ref().and_then(shadows).unwrap_or_default()
    }

    /// Whether members may disagree on which copies to read.
    pub(crate) fn is_switching(&self) -> bool {
        self.moving.as_ref().is_some_and(|moving| moving.has_switched)
    }

    /// The copies of each of the file's extents, in order.
    pub fn extents(&self) -> impl Iterator<Item = Mirrors> {
        (0..self.extents.len()).map(|index| self.extents.mirrors(index))
    }
}

/// The extents of a file, in order.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ExtentMap {
    stripes: Vec<Stripe>,
}

/// Extents dealt out in turn to some lanes, each of which is a run of extents on each of its disks.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Stripe {
    /// Which of the file's extents these are.
    indexes: Range<u64>,
    /// Where each lane starts.
    lanes: Vec<Mirrors>,
}

impl Stripe {
    /// How many of the extents before the file's extent `index` fall in `lane`.
    fn rows_before(&self, index: u64, lane: usize) -> u32 {
        let dealt = index.clamp(self.indexes.start, self.indexes.end) - self.indexes.start;
        let rows = dealt.saturating_sub(lane as u64).div_ceil(self.lanes.len() as u64);
        u32::try_from(rows).expect("a lane fits on its disk")
    }

    /// The rest of this stripe after so many `rows`. It may be empty.
    fn after(&self, rows: u32) -> Self {
        let start = self.indexes.start + u64::from(rows) * self.lanes.len() as u64;
        let shifted = |lane: &Mirrors| lane.iter().map(|start| start.plus(rows)).collect();
        Self { indexes: start..self.indexes.end, lanes: self.lanes.iter().map(shifted).collect() }
    }

    /// Whether `next` goes on just where each lane of this one ends.
    fn runs_into(&self, next: &Self) -> bool {
        let rest = self.after(self.rows_before(u64::MAX, 0));
        rest.indexes.start == next.indexes.start && rest.lanes == next.lanes
    }
}

impl ExtentMap {
    pub fn len(&self) -> u64 {
        self.stripes.last().map_or(0, |stripe| stripe.indexes.end)
    }

    /// The copies of extent `index`, which must exist.
    pub fn mirrors(&self, index: u64) -> Mirrors {
        let stripe = &self.stripes[self.stripe_of(index)];
        let dealt = index - stripe.indexes.start;
        let width = stripe.lanes.len() as u64;
        let row = (dealt / width) as u32;
        let mut mirrors: Mirrors =
            stripe.lanes[(dealt % width) as usize].iter().map(|start| start.plus(row)).collect();
        // The copies take turns at coming first, so that reads reach every disk.
        let first = mirrors[0].extent as usize % mirrors.len();
        mirrors.rotate_left(first);
        mirrors
    }

    fn stripe_of(&self, index: u64) -> usize {
        self.stripes.partition_point(|stripe| stripe.indexes.end <= index)
    }

    /// Adds `count` extents, dealt out in turn to the lanes that start at `lanes`.
    pub fn push_stripe(&mut self, lanes: Vec<Mirrors>, count: u64) {
        assert!(!lanes.is_empty() && count > 0, "a stripe holds something");
        let start = self.len();
        self.stripes.push(Stripe { indexes: start..start + count, lanes });
    }

    pub fn append(&mut self, more: &ExtentMap) {
        for stripe in &more.stripes {
            self.push_stripe(stripe.lanes.clone(), stripe.indexes.end - stripe.indexes.start);
        }
    }

    /// Keeps the first `count` extents.
    pub fn truncate(&mut self, count: u64) {
        self.stripes.retain(|stripe| stripe.indexes.start < count);
        if let Some(last) = self.stripes.last_mut() {
            last.indexes.end = last.indexes.end.min(count);
        }
    }

    /// The space taken by every copy of the extents from `index` on.
    pub fn runs_from(&self, index: u64) -> Vec<Run> {
        let mut runs = Vec::new();
        for stripe in &self.stripes[self.stripe_of(index)..] {
            for (lane, starts) in stripe.lanes.iter().enumerate() {
                let rows = stripe.rows_before(index, lane)..stripe.rows_before(u64::MAX, lane);
                runs.extend(starts.iter().filter(|_| !rows.is_empty()).map(|start| Run {
                    disk: start.disk,
                    extents: start.extent + rows.start..start.extent + rows.end,
                }));
            }
        }
        runs
    }

    /// The space that this map takes, and `other` does not.
    pub fn runs_beyond(&self, other: &Self) -> Vec<Run> {
        let mut theirs = Space::default();
        theirs.include(&other.runs_from(0));
        self.runs_from(0).iter().flat_map(|run| theirs.free_within(run)).collect()
    }

    /// Those that have a copy of some extent.
    pub fn disks(&self) -> BTreeSet<DiskId> {
        self.lanes().flat_map(|(_, lane)| lane).map(|copy| copy.disk).collect()
    }

    /// Whether every extent has its copies on just these disks.
    pub fn is_all_on(&self, disks: &BTreeSet<DiskId>) -> bool {
        self.lanes().all(|(_, lane)| BTreeSet::from_iter(lane.iter().map(|it| it.disk)) == *disks)
    }

    /// The extents that have a copy on `disk`: the index of each in the file, and on the disk.
    pub fn on_disk(&self, disk: DiskId) -> impl Iterator<Item = (u64, u32)> {
        self.stripes.iter().flat_map(move |stripe| {
            let width = stripe.lanes.len() as u64;
            let lanes = stripe.lanes.iter().enumerate().filter_map(move |(lane, starts)| {
                Some((lane, starts.iter().find(|start| start.disk == disk)?.extent))
            });
            lanes.flat_map(move |(lane, start)| {
                let first = stripe.indexes.start + lane as u64;
                (0..stripe.rows_before(u64::MAX, lane))
                    .map(move |row| (first + u64::from(row) * width, start + row))
            })
        })
    }

    /// Every lane that holds something, and where its copies start.
    pub fn lanes(&self) -> impl Iterator<Item = (Rows, &Mirrors)> {
        let lanes = self.stripes.iter().flat_map(|stripe| {
            stripe.lanes.iter().enumerate().map(|(lane, starts)| {
                let (first, step) = (stripe.indexes.start + lane as u64, stripe.lanes.len() as u64);
                (Rows { first, step, count: stripe.rows_before(u64::MAX, lane) }, starts)
            })
        });
        lanes.filter(|(rows, _)| rows.count > 0)
    }

    /// Puts some `rows` of a lane at `starts`. That may cut its stripe, or heal a cut.
    pub fn relocate(&mut self, rows: Rows, starts: &Mirrors) {
        let mut at = self.stripe_of(rows.first);
        let stripe = &mut self.stripes[at];
        if let skipped @ 1.. = (rows.first - stripe.indexes.start) / stripe.lanes.len() as u64 {
            let rest = stripe.after(skipped as u32);
            stripe.indexes.end = rest.indexes.start;
            at += 1;
            self.stripes.insert(at, rest);
        }
        let stripe = &mut self.stripes[at];
        let (lane, rest) = ((rows.first - stripe.indexes.start) as usize, stripe.after(rows.count));
        assert!(rows.step == stripe.lanes.len() as u64, "{rows:?} are not of one lane");
        let is_whole_lane = rows.count == stripe.rows_before(u64::MAX, lane);
        stripe.lanes[lane] = starts.clone();
        if !is_whole_lane {
            stripe.indexes.end = rest.indexes.start;
            self.stripes.insert(at + 1, rest);
        }
        self.stripes.dedup_by(|next, stripe| {
            let joins = stripe.runs_into(next);
            stripe.indexes.end = if joins { next.indexes.end } else { stripe.indexes.end };
            joins
        });
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use proptest::prelude::*;

    use super::*;

    /// A map whose lanes cannot overlap, since each starts 100 extents after the one before.
    fn map_of(stripes: &[(u16, u64)]) -> ExtentMap {
        let mut map = ExtentMap::default();
        let mut extent = 0;
        for &(width, count) in stripes {
            let lane = |lane: u16| {
                extent += 100;
                [lane, lane + 1].map(|disk| Location { disk: DiskId(disk), extent })[..].into()
            };
            map.push_stripe((1..=width).map(lane).collect(), count);
        }
        map
    }

    proptest! {
        #[test]
        fn relocating_rows_changes_those_extents_and_no_others(
            stripes in prop::collection::vec((1..5_u16, 1..40_u64), 1..5),
            moves in prop::collection::vec((any::<prop::sample::Index>(), 0..3_u32, 1..20_u32), 1..8),
        ) {
            let (mut map, mut free) = (map_of(&stripes), 0);
            let copies = |map: &ExtentMap, index| BTreeSet::from_iter(map.mirrors(index));
            for (lane, skipped, count) in moves {
                let before = map.clone();
                let (rows, _) = *lane.get(&Vec::from_iter(before.lanes()));
                let skipped = skipped % rows.count; let rows = Rows { first: rows.index_of(skipped), count: count.min(rows.count - skipped), ..rows };
                let starts = [8, 9].map(|disk| Location { disk: DiskId(disk), extent: free });
                free += rows.count;
                map.relocate(rows, &starts[..].into());
                prop_assert_eq!(map.len(), before.len());
                for index in 0..map.len() {
                    let moved = rows.row_of(index).map(|row| starts.map(|it| it.plus(row)).into());
                    prop_assert_eq!(copies(&map, index), moved.unwrap_or(copies(&before, index)));
                }
            }
        }

        #[test]
        fn every_view_of_a_map_agrees_with_its_extents(
            stripes in prop::collection::vec((1..5_u16, 1..40_u64), 1..5),
            cut in 0..160_u64,
        ) {
            let map = map_of(&stripes);
            let cut = cut.min(map.len());

            let tail: BTreeSet<_> = (cut..map.len()).flat_map(|index| map.mirrors(index)).collect();
            let in_runs: Vec<_> = map.runs_from(cut).into_iter()
                .flat_map(|run| run.extents.map(move |extent| Location { disk: run.disk, extent }))
                .collect();
            prop_assert_eq!(in_runs.len() as u64, 2 * (map.len() - cut));
            prop_assert_eq!(BTreeSet::from_iter(in_runs), tail);

            let disk = DiskId(2);
            let expected: BTreeSet<_> = (0..map.len())
                .filter_map(|index| {
                    Some((index, map.mirrors(index).iter().find(|copy| copy.disk == disk)?.extent))
                })
                .collect();
            prop_assert_eq!(map.on_disk(disk).collect::<BTreeSet<_>>(), expected);

            let mut head = map.clone();
            head.truncate(cut);
            prop_assert_eq!(head.len(), cut);
            prop_assert!((0..cut).all(|index| head.mirrors(index) == map.mirrors(index)));
        }
    }
}
