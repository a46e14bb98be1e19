//! What a transaction has read, and the check that it still stands.

use conclave_pages::{Lsn, Mode, PageId, Version};
use conclave_tree::{Latched, Leaf, Side, TreeId, Want};

use crate::KeyBuffer;
use crate::last_writes::LastWrites;
use crate::rows::{Direction, KeyRange, Rows};

/// More lookups than an ordinary transaction makes, and than a table has indexes.
const RUN_POINTS: usize = 16;

/// The state of a leaf when it was read. While it is unchanged, so is whatever was read from it.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Source {
    page: PageId,
    version: Version,
}

impl Source {
    pub fn of(leaf: &Leaf) -> Self {
        Self { page: leaf.page(), version: leaf.version() }
    }
}

/// One key that was looked up. Its key and value are the row of the same index in `point_rows`.
struct Point {
    tree: TreeId,
    present: bool,
    source: Source,
}

/// A range of keys within one leaf, and all the rows that it held, in ascending order.
struct Segment {
    tree: TreeId,
    range: KeyRange,
    rows: Rows,
    source: Option<Source>,
}

pub(crate) enum Verdict {
    Stand,
    Changed,
    /// These segments now span several leaves. Each must be cut at the key, and checked again.
    Split(Vec<(usize, KeyBuffer)>),
}

#[derive(Default)]
pub(crate) struct ReadSet {
    points: Vec<Point>,
    point_rows: Rows,
    segments: Vec<Segment>,
    segment_bytes: usize,
}

impl ReadSet {
    pub fn len(&self) -> usize {
        self.points.len() + self.segments.len()
    }

    pub fn memory_bytes(&self) -> usize {
        self.points.len() * size_of::<Point>() + self.point_rows.memory_bytes() + self.segment_bytes
    }

    pub fn add_point(&mut self, tree: TreeId, key: &[u8], leaf: &Leaf) {
        let value = leaf.get(key);
        if self.points.is_empty() {
            // Growing by doubling from nothing would cost a typical transaction eight allocations.
            self.points.reserve(8);
            self.point_rows.reserve(8, 256);
        }
        self.points.push(Point { tree, present: value.is_some(), source: Source::of(leaf) });
        self.point_rows.push(key, value.unwrap_or_default());
    }

    /// What the latest `add_point` found.
    pub fn last_value(&self) -> Option<&[u8]> {
        self.value(self.points.len() - 1)
    }

    fn value(&self, index: usize) -> Option<&[u8]> {
        self.points[index].present.then(|| self.point_rows.row(index).1)
    }

    /// The leaf of a large transaction's last lookup in `tree`. A load in order of key wants the same
    /// again, and the inner-node cache may not know it yet.
    pub fn page_of_run(&self, tree: TreeId) -> Option<PageId> {
        let recent = self.points.get(RUN_POINTS..)?.iter().rev().take(RUN_POINTS);
        recent.filter(|point| point.tree == tree).map(|point| point.source.page).next()
    }

    /// The leaf in which `key` was just looked up, if it was: a write usually follows its read.
    pub fn recent_page(&self, tree: TreeId, key: &[u8]) -> Option<PageId> {
        let mut recent = self.points.iter().zip(0..self.points.len()).rev().take(4);
        let found = recent
            .find(|&(point, index)| point.tree == tree && self.point_rows.row(index).0 == key);
        found.map(|(point, _)| point.source.page)
    }

    pub fn add_segment(
        &mut self,
        tree: TreeId,
        range: KeyRange,
        (rows, direction): (&Rows, Direction),
        source: Source,
    ) {
        let rows = match direction {
            Direction::Forward => rows.clone(),
            Direction::Backward => collect(rows.iter().rev()),
        };
        self.segment_bytes += size_of::<Segment>() + rows.memory_bytes();
        self.segments.push(Segment { tree, range, rows, source: Some(source) });
    }

    pub fn pages(&self) -> impl Iterator<Item = PageId> {
        let points = self.points.iter().map(|point| point.source);
        let segments = self.segments.iter().filter_map(|segment| segment.source);
        points.chain(segments).map(|source| source.page)
    }

    /// One leaf for each read, in the order that `check` expects.
    pub fn wants(&self) -> impl Iterator<Item = Want<'_>> {
        let want = |tree, key, source: Option<Source>| {
            let near = source.map(|source| source.page);
            Want::new(tree, key, Side::At, Mode::Shared).near(near)
        };
        let points = self.points.iter().zip(self.point_rows.iter());
        let points = points.map(move |(point, (key, _))| want(point.tree, key, Some(point.source)));
        let segments = self.segments.iter();
        points.chain(segments.map(move |read| want(read.tree, &read.range.low, read.source)))
    }

    /// Compares the reads with `latched`, whose first leaves are those of `wants`.
    pub fn check(&self, latched: &Latched) -> Verdict {
        for (index, point) in self.points.iter().enumerate() {
            let leaf = latched.leaf(index);
            let key = self.point_rows.row(index).0;
            if Source::of(&leaf) != point.source && leaf.get(key) != self.value(index) {
                return Verdict::Changed;
            }
        }
        let mut cuts = Vec::new();
        for (index, segment) in self.segments.iter().enumerate() {
            let leaf = latched.leaf(self.points.len() + index);
            if segment.source == Some(Source::of(&leaf)) {
                continue;
            }
            match leaf.high().filter(|&edge| edge < &segment.range.high[..]) {
                Some(edge) => cuts.push((index, KeyBuffer::from_slice(edge))),
                None if segment.matches(&leaf) => {}
                None => return Verdict::Changed,
            }
        }
        if cuts.is_empty() { Verdict::Stand } else { Verdict::Split(cuts) }
    }

    /// What the reads saw is durable once the log is, up to this position. They must have stood.
    pub fn logged_at(&self, latched: &Latched, last_writes: &LastWrites) -> Lsn {
        let of_read = |index: usize| match (latched.leaf(index).logged_at(), self.points.get(index))
        {
            (leaf, Some(point)) => {
                leaf.min(last_writes.bound(point.tree, self.point_rows.row(index).0))
            }
            (leaf, None) => leaf,
        };
        (0..self.len()).map(of_read).max().unwrap_or_default()
    }

    pub fn cut_segments(&mut self, cuts: Vec<(usize, KeyBuffer)>) {
        for (index, edge) in cuts {
            let lower = &mut self.segments[index];
            let high = std::mem::replace(&mut lower.range.high, edge.clone());
            let rows = collect(lower.rows.iter().filter(|row| row.0 >= &edge[..]));
            lower.rows = collect(lower.rows.iter().filter(|row| row.0 < &edge[..]));
            let range = KeyRange { low: edge, high };
            let upper = Segment { tree: lower.tree, range, rows, source: None };
            self.segments.push(upper);
        }
    }
}

impl Segment {
    fn matches(&self, leaf: &Leaf) -> bool {
        let KeyRange { low, high } = &self.range;
        let mut found = leaf.range(low, Some(high));
        let all_there = self.rows.iter().all(|(key, value)| {
            found.next().is_some_and(|row| row.0.compare(key).is_eq() && row.1 == value)
        });
        all_there && found.next().is_none()
    }
}

fn collect<'a>(source: impl Iterator<Item = (&'a [u8], &'a [u8])>) -> Rows {
    let mut rows = Rows::default();
    source.for_each(|(key, value)| rows.push(key, value));
    rows
}
