//! Where a file's extents are, in format 5 of the storage metadata.

use std::ops::Range;

use conclave_types::DiskId;
use serde::Deserialize;

/// One copy of one extent.
#[derive(Clone, Copy, PartialEq, Deserialize)]
pub struct Location {
    pub disk: DiskId,
    pub extent: u32,
}

/// Where each copy of some neighbouring extents begins.
pub type Lane = Vec<Location>;

/// The first extents of one lane of a stripe.
#[derive(Clone, Copy, Deserialize)]
pub struct Rows {
    first: u64,
    step: u64,
    count: u32,
}

impl Rows {
    pub fn last(self) -> u64 {
        self.first + u64::from(self.count - 1) * self.step
    }
}

#[derive(Default, Deserialize)]
pub struct ExtentMap(Vec<Stripe>);

/// Those of the file's extents that have these `indexes`, dealt out in turn to the `lanes`.
#[derive(Deserialize)]
struct Stripe {
    indexes: Range<u64>,
    lanes: Vec<Lane>,
}

fn shifted(lane: &Lane, rows: u32) -> Lane {
    lane.iter().map(|&start| Location { extent: start.extent + rows, ..start }).collect()
}

impl Stripe {
    fn len(&self) -> u64 {
        self.indexes.end - self.indexes.start
    }

    fn rows_of(&self, lane: usize) -> u32 {
        self.len().saturating_sub(lane as u64).div_ceil(self.lanes.len() as u64) as u32
    }

    /// What is left after so many `rows`.
    fn after(&self, rows: u32) -> Self {
        let start = self.indexes.start + u64::from(rows) * self.lanes.len() as u64;
        let lanes = self.lanes.iter().map(|lane| shifted(lane, rows)).collect();
        Self { indexes: start..self.indexes.end, lanes }
    }
}

impl ExtentMap {
    pub fn len(&self) -> u64 {
        self.0.last().map_or(0, |stripe| stripe.indexes.end)
    }

    /// Those of extent `index`, which must exist.
    pub fn copies(&self, index: u64) -> Lane {
        let stripe = &self.0[self.stripe_of(index)];
        let (dealt, width) = (index - stripe.indexes.start, stripe.lanes.len() as u64);
        shifted(&stripe.lanes[(dealt % width) as usize], (dealt / width) as u32)
    }

    fn stripe_of(&self, index: u64) -> usize {
        self.0.partition_point(|stripe| stripe.indexes.end <= index)
    }

    /// All the space that it takes.
    pub fn runs(&self) -> impl Iterator<Item = (DiskId, Range<u32>)> {
        let lanes = self.0.iter().flat_map(|stripe| {
            stripe.lanes.iter().enumerate().map(|(index, lane)| (lane, stripe.rows_of(index)))
        });
        let lanes = lanes.filter(|&(_, rows)| rows > 0);
        lanes.flat_map(|(lane, rows)| {
            lane.iter().map(move |it| (it.disk, it.extent..it.extent + rows))
        })
    }

    /// As [`conclave_storage::Import::keep`] takes them.
    pub fn stripes(&self) -> Vec<(u64, Vec<conclave_storage::Mirrors>)> {
        let copy = |&Location { disk, extent }: &_| conclave_storage::Location { disk, extent };
        let lane = |lane: &Lane| lane.iter().map(copy).collect();
        self.0.iter().map(|it| (it.len(), it.lanes.iter().map(lane).collect())).collect()
    }

    pub fn append(&mut self, more: Self) {
        for stripe in more.0 {
            let start = self.len();
            self.0.push(Stripe { indexes: start..start + stripe.len(), lanes: stripe.lanes });
        }
    }

    pub fn truncate(&mut self, count: u64) {
        self.0.retain(|stripe| stripe.indexes.start < count);
        if let Some(last) = self.0.last_mut() {
            last.indexes.end = last.indexes.end.min(count);
        }
    }

    /// Puts `rows` at `starts`. Later records name rows by the very stripes that this cuts and joins.
    pub fn relocate(&mut self, rows: Rows, starts: Lane) {
        let at = self.stripe_of(rows.first);
        let stripe = &mut self.0[at];
        let (lane, rest) = ((rows.first - stripe.indexes.start) as usize, stripe.after(rows.count));
        stripe.lanes[lane] = starts;
        if rows.count != stripe.rows_of(lane) {
            stripe.indexes.end = rest.indexes.start;
            self.0.insert(at + 1, rest);
        }
        self.0.dedup_by(|next, stripe| {
            let rest = stripe.after(stripe.rows_of(0));
            let joins = rest.indexes.start == next.indexes.start && rest.lanes == next.lanes;
            stripe.indexes.end = if joins { next.indexes.end } else { stripe.indexes.end };
            joins
        });
    }
}
