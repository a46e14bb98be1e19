//! Looking up many keys at once, as a bulk insert does to prove that its own are free.
//!
//! For one key a filter is never worth reading. For a hundred in the same segment it is: its missing
//! planes cost less than the false positives that they prevent.

use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;

use conclave_storage::Priority;
use conclave_types::BLOCK_SIZE;
use futures::future::{try_join, try_join_all};

use crate::filter::{self, KeyHash};
use crate::layout::Segment;
use crate::list::List;
use crate::residency::Demand;
use crate::run::{Directory, Probe};
use crate::{Levels, Result, Run};

const SEGMENTS_AT_ONCE: usize = 32;
const BLOCKS_AT_ONCE: usize = 256;

/// A key, and its place among those that were asked for.
#[derive(Clone, Copy)]
struct Sought<'a> {
    place: usize,
    key: &'a [u8],
    hash: KeyHash,
}

/// The keys that one segment may hold.
struct InSegment<'a> {
    run: &'a Run,
    directory: &'a Directory,
    number: usize,
    segment: &'a Segment,
    keys: Vec<Sought<'a>>,
}

/// The keys that one block of rows may hold.
struct InBlock<'a> {
    run: &'a Run,
    directory: &'a Directory,
    block: u64,
    keys: Vec<Sought<'a>>,
}

/// The place of a key, and its value unless it has a tombstone.
type Found = (usize, Option<Vec<u8>>);

impl Levels {
    /// What [`Self::get`] gives for each of these ascending keys.
    pub async fn get_all(&self, keys: &[&[u8]]) -> Result<Vec<Option<Vec<u8>>>> {
        let sought = |(place, &key)| Sought { place, key, hash: KeyHash::of(key) };
        let sought = Vec::from_iter(keys.iter().enumerate().map(sought));
        let (mut segments, mut blocks) = (Vec::new(), Vec::new());
        // The oldest come first, so that the newest entry of a key has the last word.
        for run in self.layers.iter().rev().flat_map(|layer| layer.iter()) {
            let keys = &sought[within(&sought, &run.meta().keys)];
            if !keys.is_empty() {
                segments.extend(run.sift(keys, &self.demand).await?);
            }
        }
        for wave in segments.chunks(SEGMENTS_AT_ONCE) {
            let found = try_join_all(Vec::from_iter(wave.iter().map(InSegment::blocks))).await?;
            blocks.extend(found.into_iter().flatten());
        }
        let mut values = vec![None; keys.len()];
        for wave in blocks.chunks(BLOCKS_AT_ONCE) {
            let found = try_join_all(Vec::from_iter(wave.iter().map(InBlock::entries))).await?;
            found.into_iter().flatten().for_each(|(place, value)| values[place] = value);
        }
        Ok(values)
    }
}

fn within(sought: &[Sought], range: &conclave_types::KeyRange) -> Range<usize> {
    let place_of = |edge: &[u8]| sought.partition_point(|it| it.key < edge);
    place_of(&range.low)..place_of(&range.high)
}

impl Run {
    /// Leaves out the keys that memory shows to be absent. Memory saves a segment one read, however
    /// many its keys are, so that is its demand.
    async fn sift<'a>(
        &'a self,
        keys: &[Sought<'a>],
        demand: &Demand,
    ) -> Result<Vec<InSegment<'a>>> {
        let directory = self.directory().await?;
        let in_segment = |(number, segment): (usize, &'a Segment)| {
            let (mut keys, mut needs_filters) = (keys[within(keys, &segment.keys)].to_vec(), false);
            keys.first()?;
            keys.retain(|it| {
                let probe = self.probe(it.key, it.hash);
                needs_filters |= probe != Probe::InGap;
                probe == Probe::Maybe
            });
            demand.count(needs_filters);
            (!keys.is_empty()).then_some(InSegment { run: self, directory, number, segment, keys })
        };
        Ok(directory.segments.iter().enumerate().filter_map(in_segment).collect())
    }
}

impl<'a> InSegment<'a> {
    async fn blocks(&self) -> Result<Vec<InBlock<'a>>> {
        let Self { run, directory, number, segment, .. } = *self;
        let (keys, index) =
            try_join(self.filtered(), run.index(directory, number, Priority::Read)).await?;
        let mut blocks = Vec::<InBlock>::new();
        for sought in keys {
            let block = run.block_of(segment, &index, sought.key)?;
            match blocks.last_mut().filter(|last| last.block == block) {
                Some(last) => last.keys.push(sought),
                None => blocks.push(InBlock { run, directory, block, keys: vec![sought] }),
            }
        }
        Ok(blocks)
    }

    /// The keys that pass the planes that are not in memory too, if those are worth reading.
    async fn filtered(&self) -> Result<Vec<Sought<'a>>> {
        let missing = self.run.resident.load().planes.len()..self.segment.plane_count();
        let length = missing.len() * self.segment.plane_bytes();
        let mut keys = self.keys.clone();
        if length > 0 && keys.len() > 1 + length / BLOCK_SIZE {
            let segment = (self.directory, self.segment);
            let planes = self.run.read_planes(segment, missing, Priority::Read).await?;
            let planes = planes.chunks(self.segment.plane_bytes());
            keys.retain(|it| planes.clone().all(|plane| filter::may_contain(plane, it.hash)));
        }
        Ok(keys)
    }
}

impl InBlock<'_> {
    async fn entries(&self) -> Result<Vec<Found>> {
        let (run, mut found) = (self.run, Vec::new());
        let block = run.block(self.directory, self.block).await?;
        let rows = List::of_rows(&block).map_err(|it| run.malformed(it))?;
        for sought in &self.keys {
            let row = rows.row(sought.key).map_err(|it| run.malformed(it))?;
            found.extend(row.map(|value| (sought.place, value.map(<[u8]>::to_vec))));
        }
        run.store.counters().false_positives.fetch_add(found.is_empty().into(), Relaxed);
        Ok(found)
    }
}
