//! What a transaction has read, and the check that it still stands.

use std::cell::OnceCell;

use conclave_pages::{Lsn, Mode, PageId};
use conclave_runtime::Bug;
use conclave_tree::{Forest, Generation, Latched, Leaf, Seen, Side, Slot, Source, TreeId, Want};
use conclave_types::{Direction, KeyBuffer, KeyRange, compare_keys};

use crate::batch::{Assumption, Fact};
use crate::cold::{Beneath, Cold, Entry, Portion, unless_tombstone};
use crate::commit::LastWrites;
use crate::overflow::Header;
use crate::{Columns, CompareRows, Database, Error, Result, Rows};

/// More lookups than an ordinary transaction makes, and than a table has indexes.
const RUN_POINTS: usize = 16;

/// Where a key was looked up.
#[derive(Clone, Copy)]
pub(crate) struct Spot {
    pub source: Source,
    pub slot: Slot,
}

impl Spot {
    #[inline]
    pub fn of(leaf: &Leaf, key: &[u8]) -> Self {
        Self { source: Source::of(leaf), slot: leaf.slot_of(key) }
    }
}

/// One key that was looked up. Its key and value are the row of the same index in `point_rows`.
struct Point {
    tree: TreeId,
    present: bool,
    /// Only that the row exists was read.
    is_any_value: bool,
    /// Only these were used, if they were named. Its row is then not an overflow value.
    columns: Option<Columns>,
    /// It need not agree with the anchor.
    is_exempt: bool,
    /// A generation whose runs are known to give this value, if it is not `NONE`.
    agrees_with: Generation,
    source: Source,
    slot: Slot,
}

impl Point {
    /// Whether the row is just what was read, if the reads stand.
    fn is_exact(&self) -> bool {
        !self.is_any_value && self.columns.is_none_or(|it| it == Columns::ALL)
    }
}

/// A range of keys within one leaf, and all the rows that it held, in ascending order.
pub(crate) struct Segment {
    tree: TreeId,
    range: KeyRange,
    rows: Rows,
    /// What the runs have in the range, whether or not the leaf hid it.
    cold: Cold,
    source: Option<Source>,
    is_exempt: bool,
}

pub(crate) enum Verdict {
    Stand,
    Changed(TreeId),
    /// These segments now span several leaves. Each must be cut at the key, and checked again.
    Split(Vec<(usize, KeyBuffer)>),
    /// The leaves of these reads have been trimmed, by these generations. Their runs must be read again.
    Flushed(Vec<(usize, Generation)>),
}

#[derive(Default)]
pub(crate) struct ReadSet {
    points: Vec<Point>,
    point_rows: Rows,
    segments: Vec<Segment>,
    segment_bytes: usize,
    /// How often a segment has been cut in two.
    cuts: usize,
    /// So many points and segments need no more comparing with the anchor.
    compared: (usize, usize),
    /// For the points that have columns.
    compare_rows: Option<CompareRows>,
    /// Whether a point may have a value that nobody has committed.
    has_guesses: bool,
}

/// Finds what was read of a key. The reads are sorted only if it is asked, and they are many.
pub(crate) struct Lookup<'a> {
    reads: &'a ReadSet,
    points: OnceCell<Vec<(TreeId, &'a [u8], usize)>>,
    segments: OnceCell<Vec<&'a Segment>>,
}

/// How much had been read at some point of an attempt.
#[derive(Clone, Copy)]
pub struct ReadMark {
    points: usize,
    segments: usize,
    segment_bytes: usize,
    /// How often a segment has been cut in two.
    cuts: usize,
}

impl ReadSet {
    /// Forgets all, and keeps its buffers.
    pub fn clear(&mut self) {
        let Self {
            points,
            point_rows,
            segments,
            segment_bytes,
            cuts,
            compared,
            compare_rows: _,
            has_guesses,
        } = self;
        points.clear();
        point_rows.truncate(0);
        (*segments, *segment_bytes, *cuts, *compared, *has_guesses) = Default::default();
    }

    pub fn capacity_bytes(&self) -> usize {
        self.points.capacity() * size_of::<Point>() + self.point_rows.capacity_bytes()
    }

    /// Forgets all scans, and the look-ups of other keys.
    pub fn keep_only(&mut self, is_kept: impl Fn(TreeId, &[u8]) -> bool) {
        let Self { points, point_rows, compare_rows, has_guesses, .. } = std::mem::take(self);
        (self.compare_rows, self.has_guesses) = (compare_rows, has_guesses);
        for (point, (key, value)) in points.into_iter().zip(point_rows.iter()) {
            if is_kept(point.tree, key) {
                self.points.push(point);
                self.point_rows.push(key, value);
            }
        }
    }

    pub fn mark(&self) -> ReadMark {
        let (points, segments) = (self.points.len(), self.segments.len());
        ReadMark { points, segments, segment_bytes: self.segment_bytes, cuts: self.cuts }
    }

    /// The rows that were found between the marks. It may miss some, or give others, once reads have been forgotten.
    pub fn rows_between(
        &self,
        from: ReadMark,
        to: ReadMark,
    ) -> impl Iterator<Item = (TreeId, &[u8])> + Clone {
        let points =
            (from.points..to.points.min(self.points.len())).filter(|&at| self.points[at].present);
        let scanned = self.segments.iter().take(to.segments).skip(from.segments).flat_map(|it| {
            let rows = [&it.rows, &it.cold.rows].into_iter();
            rows.flat_map(move |rows| (0..rows.len()).map(move |at| (it.tree, rows.row(at).0)))
        });
        points.map(|at| (self.points[at].tree, self.point_rows.row(at).0)).chain(scanned)
    }

    /// Does nothing if a validation has cut a segment meanwhile, since a part of an earlier read then lies beyond the mark.
    pub fn truncate(&mut self, mark: ReadMark) {
        if self.cuts != mark.cuts {
            return;
        }
        self.points.truncate(mark.points);
        self.point_rows.truncate(mark.points);
        self.segments.truncate(mark.segments);
        self.segment_bytes = mark.segment_bytes;
        self.compared = (self.compared.0.min(mark.points), self.compared.1.min(mark.segments));
    }

    /// The ranges that have yet to be compared with the anchor, each with its rows.
    pub fn uncompared(&self, is_wanted: impl Fn(TreeId) -> bool) -> Vec<(TreeId, KeyRange, Rows)> {
        self.ranges_from(self.compared, is_wanted)
    }

    pub fn ranges_since(&self, mark: ReadMark) -> Vec<(TreeId, KeyRange, Rows)> {
        self.ranges_from((mark.points, mark.segments), |_| true)
    }

    pub fn exempt_since(&mut self, mark: ReadMark) {
        self.points[mark.points..].iter_mut().for_each(|it| it.is_exempt = true);
        self.segments[mark.segments..].iter_mut().for_each(|it| it.is_exempt = true);
    }

    fn ranges_from(
        &self,
        first: (usize, usize),
        is_wanted: impl Fn(TreeId) -> bool,
    ) -> Vec<(TreeId, KeyRange, Rows)> {
        let points = (first.0..self.points.len())
            .filter(|&at| is_wanted(self.points[at].tree) && !self.points[at].is_exempt)
            .map(|at| {
                let key = self.point_rows.row(at).0;
                let rows = Rows::from_iter(self.value(at).map(|value| (key, value)));
                (self.points[at].tree, KeyRange::only(key), rows)
            });
        let segments =
            self.segments[first.1..].iter().filter(|it| is_wanted(it.tree) && !it.is_exempt);
        points.chain(segments.map(|it| (it.tree, it.range.clone(), it.rows.clone()))).collect()
    }

    /// The keys that were looked up, each with whether it was there.
    pub fn points(&self) -> impl Iterator<Item = (TreeId, &[u8], bool)> {
        let keys = self.point_rows.iter().map(|it| it.0);
        self.points.iter().zip(keys).map(|(point, key)| (point.tree, key, point.present))
    }

    /// Those that were scanned.
    pub fn ranges(&self) -> impl Iterator<Item = (TreeId, &KeyRange)> {
        self.segments.iter().map(|it| (it.tree, &it.range))
    }

    pub fn note_compared(&mut self) {
        self.compared = (self.points.len(), self.segments.len());
    }

    pub fn exempt_last(&mut self, tree: TreeId, key: &[u8]) {
        if let Some(at) = self.points.len().checked_sub(1) {
            self.points[at].is_exempt |=
                (self.points[at].tree, self.point_rows.row(at).0) == (tree, key);
        }
    }

    #[inline]
    pub fn len(&self) -> usize {
        self.points.len() + self.segments.len()
    }

    #[inline]
    pub fn memory_bytes(&self) -> usize {
        self.points.len() * size_of::<Point>() + self.point_rows.memory_bytes() + self.segment_bytes
    }

    /// `agrees_with` is the generation of the runs that gave the value, if the leaf did not.
    #[inline(always)]
    pub fn add_point(
        &mut self,
        (tree, key): (TreeId, &[u8]),
        (agrees_with, value): (Generation, Option<&[u8]>),
        Spot { source, slot }: Spot,
    ) {
        if self.points.capacity() == 0 {
            // Growing by doubling from nothing would cost a typical transaction eight allocations.
            self.points.reserve(8);
            self.point_rows.reserve(8, 256);
        }
        self.points.push(Point {
            tree,
            present: value.is_some(),
            is_any_value: false,
            columns: None,
            is_exempt: false,
            agrees_with,
            source,
            slot,
        });
        self.point_rows.push(key, value.unwrap_or_default());
    }

    /// Adds a point for what another attempt has written, and whose leaf was at this `page`.
    #[inline]
    pub fn add_guess(&mut self, row: (TreeId, &[u8]), stored: &[u8], page: PageId) {
        // No leaf is in that state, so a commit compares what was read, and searches for what is written.
        let spot = Spot { source: Source::unseen(page), slot: Slot::UNSEEN };
        self.add_point(row, (Generation::NONE, Some(stored)), spot);
        self.has_guesses = true;
    }

    #[inline]
    pub fn has_guesses(&self) -> bool {
        self.has_guesses
    }

    /// Whether the leaves are here, and have all that was guessed. The commit still compares it again.
    pub fn settle_guesses(&mut self, forest: &Forest) -> bool {
        let is_in_leaf = |(index, want): (usize, Want)| {
            let admits = |leaf: &Leaf, slot| matches!(Entry::at(leaf, slot), Entry::Decided(now) if self.admits(index, now));
            self.points[index].slot != Slot::UNSEEN || forest.look_up(&want, admits) == Some(true)
        };
        let are_settled = self.wants().take(self.points.len()).enumerate().all(is_in_leaf);
        self.has_guesses = !are_settled;
        are_settled
    }

    /// What the latest `add_point` found.
    #[inline(always)]
    pub fn last_value(&self) -> Option<&[u8]> {
        self.value(self.points.len() - 1)
    }

    /// From now on it matters only that the latest `add_point` found a row.
    pub fn disregard_last_value(&mut self) {
        self.points.last_mut().expect("there is a point").is_any_value = true;
    }

    /// From now on only these columns matter of the row that the latest `add_point` found.
    #[inline]
    pub fn narrow_last(&mut self, columns: Columns, compare: CompareRows) {
        if self.last_value().is_some_and(|it| !Header::is_one(it)) {
            self.points.last_mut().expect("there is a point").columns = Some(columns);
            self.compare_rows = Some(compare);
        }
    }

    /// The first lookup of the same key as the latest, if that found something else.
    pub fn contradicted_by_last(&self) -> Option<usize> {
        let (last, place) =
            (self.points.len() - 1, |at: usize| (self.points[at].tree, self.point_rows.row(at).0));
        (0..last)
            .find(|&at| place(at) == place(last))
            .filter(|&at| self.value(at) != self.value(last))
    }

    /// Has the latest lookup take the place of an `earlier` one.
    pub fn replace_by_last(&mut self, earlier: usize) {
        self.points.swap_remove(earlier);
        let (rows, last) = (std::mem::take(&mut self.point_rows), self.points.len());
        for (key, value) in (0..last).map(|at| rows.row(if at == earlier { last } else { at })) {
            self.point_rows.push(key, value);
        }
    }

    fn admits(&self, index: usize, now: Option<&[u8]>) -> bool {
        now == self.value(index)
            || (self.points[index].is_any_value && now.is_some())
            || self.changed_columns(index, now).is_some_and(|(changed, used)| !changed.meets(used))
    }

    /// And those that were used, if the point has any and the row is still there.
    fn changed_columns(&self, index: usize, now: Option<&[u8]>) -> Option<(Columns, Columns)> {
        let (used, now) = self.points[index].columns.zip(now.filter(|it| !Header::is_one(it)))?;
        let changed = (self.compare_rows?)(self.value(index)?, now);
        Some((changed, used))
    }

    pub fn scanned_bytes(&self) -> usize {
        self.segment_bytes
    }

    pub fn has_ranges(&self) -> bool {
        !self.segments.is_empty()
    }

    /// All of them, for another member to check.
    pub fn as_assumptions(&self) -> impl Iterator<Item = Assumption> {
        let ranges = self.segments.iter().map(|Segment { tree, range, rows, .. }| {
            let rows = rows.iter().map(|(key, value)| (key.into(), value.to_vec())).collect();
            Assumption::new(*tree, &range.low, Fact::Rows { high: range.high.clone(), rows })
        });
        let points = self.points.iter().enumerate().map(|(index, point)| {
            let fact = match self.value(index) {
                None => Fact::Absent,
                Some(_) if point.is_any_value => Fact::Present,
                Some(value) => Fact::Stored(value.to_vec()),
            };
            Assumption::new(point.tree, self.point_rows.row(index).0, fact)
        });
        points.chain(ranges)
    }

    #[inline(always)]
    fn value(&self, index: usize) -> Option<&[u8]> {
        self.points[index].present.then(|| self.point_rows.row(index).1)
    }

    /// The leaf of a large transaction's last lookup in `tree`. A load in order of key wants the same
    /// again, and the inner-node cache may not know it yet.
    #[inline]
    pub fn page_of_run(&self, tree: TreeId) -> Option<PageId> {
        let recent = self.points.get(RUN_POINTS..)?.iter().rev().take(RUN_POINTS);
        recent.filter(|point| point.tree == tree).map(|point| point.source.page).next()
    }

    /// Where `key` was just looked up, if it was: a write usually follows its read.
    #[inline]
    pub fn recent_spot(&self, tree: TreeId, key: &[u8]) -> Option<Spot> {
        let mut recent = self.points.len().saturating_sub(4)..self.points.len();
        let Point { source, slot, .. } =
            self.points[recent.rfind(|&at| self.is_of(at, tree, key))?];
        Some(Spot { source, slot })
    }

    #[inline]
    fn is_of(&self, index: usize, tree: TreeId, key: &[u8]) -> bool {
        self.points[index].tree == tree && compare_keys(self.point_rows.row(index).0, key).is_eq()
    }

    /// `rows` and `cold` are in the order of `direction`.
    pub fn add_segment(
        &mut self,
        (tree, range): (TreeId, KeyRange),
        (rows, cold, direction): (&Rows, Cold, Direction),
        source: Source,
    ) {
        let rows = rows.clone().ordered(direction);
        let cold = Cold { rows: cold.rows.ordered(direction), ..cold };
        self.segment_bytes += size_of::<Segment>() + rows.memory_bytes() + cold.rows.memory_bytes();
        self.segments.push(Segment {
            tree,
            range,
            rows,
            cold,
            source: Some(source),
            is_exempt: false,
        });
    }

    /// The tree of each key that was looked up, and whether that needed its runs.
    pub fn lookups(&self) -> impl Iterator<Item = (TreeId, bool)> {
        self.points.iter().map(|point| (point.tree, point.agrees_with > Generation::NONE))
    }

    pub fn leaves_outside(&self, trees: &[TreeId]) -> impl Iterator<Item = (TreeId, PageId)> {
        let wants = self.wants().filter(|want| !trees.contains(&want.tree));
        wants.filter_map(|want| Some((want.tree, want.near?)))
    }

    /// One leaf for each read, in the order that `check` expects.
    pub fn wants(&self) -> impl Iterator<Item = Want<'_>> {
        let want = |tree, key, source: Option<Source>| {
            let near = source.map(|source| source.page);
            Want::new(tree, key, Side::At, Mode::Shared).near(near)
        };
        let points = self.points.iter().enumerate();
        let points = points.map(move |(at, point)| {
            want(point.tree, self.point_rows.row(at).0, Some(point.source))
        });
        let segments = self.segments.iter();
        points.chain(segments.map(move |read| want(read.tree, &read.range.low, read.source)))
    }

    /// Adds the state in which each of those leaves was read, unless one was not.
    #[inline]
    pub fn add_leaves_to(&self, seen: &mut Vec<Seen>) -> Option<()> {
        seen.extend(self.points.iter().map(|point| Seen::new(point.source, Mode::Shared)));
        for segment in &self.segments {
            seen.push(Seen::new(segment.source?, Mode::Shared));
        }
        Some(())
    }

    /// Nearly every transaction begins by looking up the same row there.
    pub fn begins_in_root_tree(&self) -> bool {
        self.points.first().is_some_and(|point| point.tree == TreeId::ROOT)
    }

    /// Compares the reads with `latched`, whose first leaves are those of `wants`.
    #[inline]
    pub fn check(&self, database: &Database, latched: &Latched) -> Verdict {
        if latched.is_as_seen() && self.segments.is_empty() {
            Verdict::Stand
        } else {
            self.compare(database, latched)
        }
    }

    fn compare(&self, database: &Database, latched: &Latched) -> Verdict {
        let (mut cuts, mut flushed) = (Vec::new(), Vec::new());
        for (index, point) in self.points.iter().enumerate() {
            let is_excused = point.agrees_with > Generation::NONE
                && database.0.runtime.planted(Bug("RunHitExcusesDelta"))
                || point.slot == Slot::UNSEEN
                    && database.0.runtime.planted(Bug("SpeculativeReadIsTrusted"));
            if latched.source(index) == point.source || is_excused {
                continue;
            }
            match Entry::of(&latched.leaf(index), self.point_rows.row(index).0) {
                Entry::Decided(value) if self.admits(index, value) => {}
                Entry::Decided(value) => {
                    if let Some((changed, _)) = self.changed_columns(index, value) {
                        let key = self.point_rows.row(index).0;
                        database.0.speculations.note_conflict(point.tree, key, changed);
                        database.0.speculations.note_meeting(|| database.0.counters.commits.get());
                    }
                    return Verdict::Changed(point.tree);
                }
                Entry::InRuns(trimmed) if database.suffices(point.agrees_with, trimmed) => {}
                Entry::InRuns(trimmed) => flushed.push((index, trimmed)),
            }
        }
        for (index, segment) in self.segments.iter().enumerate() {
            let leaf = latched.leaf(self.points.len() + index);
            if segment.source == Some(Source::of(&leaf)) {
                continue;
            }
            let trimmed = leaf.marks().trimmed;
            match leaf.high().filter(|&edge| edge < &segment.range.high[..]) {
                Some(edge) => cuts.push((index, KeyBuffer::from_slice(edge))),
                None if !database.suffices(segment.cold.generation, trimmed) => {
                    flushed.push((self.points.len() + index, trimmed));
                }
                None if segment.matches(&leaf) => {}
                None => return Verdict::Changed(segment.tree),
            }
        }
        match (cuts.is_empty(), flushed.is_empty()) {
            (true, true) => Verdict::Stand,
            (true, false) => Verdict::Flushed(flushed),
            (false, _) => Verdict::Split(cuts),
        }
    }

    /// Reads the runs again for the reads that `check` found flushed. So a flush aborts nobody.
    pub async fn catch_up(
        &mut self,
        database: &Database,
        flushed: Vec<(usize, Generation)>,
    ) -> Result<()> {
        for (index, trimmed) in flushed {
            if let Some(segment) = index.checked_sub(self.points.len()) {
                self.segments[segment].catch_up(database, trimmed).await?;
                continue;
            }
            let (tree, key) = (self.points[index].tree, self.point_rows.row(index).0);
            let (generation, value) = database.cold_value(tree, key, trimmed).await?;
            if !self.admits(index, value.as_deref()) {
                return Err(Error::Conflict);
            }
            self.points[index].agrees_with = generation;
        }
        Ok(())
    }

    /// What the reads saw is durable once the log is, up to this position. They must have stood.
    pub fn logged_at(&self, latched: &Latched, last_writes: &LastWrites) -> Lsn {
        let of_read = |index: usize| match (latched.logged_at(index), self.points.get(index)) {
            (leaf, Some(point)) => {
                leaf.min(last_writes.bound(point.tree, self.point_rows.row(index).0))
            }
            (leaf, None) => leaf,
        };
        (0..self.len()).map(of_read).max().unwrap_or_default()
    }

    pub fn cut_segments(&mut self, cuts: Vec<(usize, KeyBuffer)>) {
        self.cuts += cuts.len();
        for (index, edge) in cuts {
            let lower = &mut self.segments[index];
            let high = std::mem::replace(&mut lower.range.high, edge.clone());
            let (rows, generation) = (lower.rows.split_off(&edge), lower.cold.generation);
            let cold = Cold { generation, rows: lower.cold.rows.split_off(&edge) };
            let range = KeyRange { low: edge, high };
            let upper = Segment { range, rows, cold, source: None, ..*lower };
            self.segments.push(upper);
        }
    }

    pub fn lookup(&self) -> Lookup<'_> {
        Lookup { reads: self, points: OnceCell::new(), segments: OnceCell::new() }
    }
}

impl<'a> Lookup<'a> {
    fn point(&self, tree: TreeId, key: &[u8]) -> Option<usize> {
        let reads = self.reads;
        let mut exact = (0..reads.points.len()).filter(|&at| reads.points[at].is_exact());
        if reads.points.len() <= RUN_POINTS {
            return exact.find(|&at| reads.is_of(at, tree, key));
        }
        let points = self.points.get_or_init(|| {
            let point = |at: usize| (reads.points[at].tree, reads.point_rows.row(at).0, at);
            let mut points = Vec::from_iter(exact.map(point));
            points.sort_unstable();
            points
        });
        points.binary_search_by(|it| (it.0, it.1).cmp(&(tree, key))).ok().map(|at| points[at].2)
    }

    /// The value that was read for `key`. It finds any that was looked up, and most that were scanned.
    #[inline(never)]
    pub fn value(&self, tree: TreeId, key: &[u8]) -> Option<Option<&'a [u8]>> {
        let reads = self.reads;
        if let Some(point) = self.point(tree, key) {
            return Some(reads.value(point));
        }
        let segments = self.segments.get_or_init(|| {
            let mut segments = Vec::from_iter(&reads.segments);
            segments.sort_by_key(|&segment| (segment.tree, &segment.range.low));
            segments
        });
        let after = segments.partition_point(|it| (it.tree, &it.range.low[..]) <= (tree, key));
        let segment = segments[after.checked_sub(1)?];
        (segment.tree == tree && segment.range.contains(key)).then(|| segment.rows.find(key))
    }
}

impl Segment {
    /// The runs must have been read at a generation that is good for `leaf`.
    fn matches(&self, leaf: &Leaf) -> bool {
        let KeyRange { low, high } = &self.range;
        let mut found = leaf.range(low, Some(high));
        if leaf.marks().copied > Generation::NONE {
            let mut delta = Rows::default();
            found.for_each(|(key, value)| delta.push_parts(key.prefix, key.suffix, value));
            let changes = delta.iter().map(|(key, stored)| (key, unless_tombstone(stored)));
            let rows = self.cold.rows.clone().overlaid(Direction::Forward, changes);
            return rows.iter().eq(self.rows.iter());
        }
        let all_there = self.rows.iter().all(|(key, value)| {
            found.next().is_some_and(|row| row.0.compare(key).is_eq() && row.1 == value)
        });
        all_there && found.next().is_none()
    }

    async fn catch_up(&mut self, database: &Database, trimmed: Generation) -> Result<()> {
        // Beyond the rows that were seen, the runs can have only what the leaf's tombstones hide.
        let most = self.rows.len() + conclave_pages::BODY_SIZE;
        let (mut rest, mut cursor) = (self.range.clone(), None);
        let mut cold = Cold { generation: Generation(u32::MAX), rows: Rows::default() };
        while !rest.is_empty() {
            let beneath = Beneath { tree: self.tree, range: &rest, rest: &rest, trimmed };
            let portion = Portion::rows(Direction::Forward, most);
            let (more, covered) = database.cold_rows(&mut cursor, beneath, portion).await?;
            more.rows.iter().for_each(|(key, value)| cold.rows.push(key, value));
            (cold.generation, rest.low) = (cold.generation.min(more.generation), covered.high);
            if cold.rows.len() > most {
                return Err(Error::Conflict);
            }
        }
        self.cold = cold;
        Ok(())
    }
}
