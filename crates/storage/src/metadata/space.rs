//! Which extents are taken, and which to take next.
//!
//! This is never stored: it is worked out from the catalog, so an extent cannot leak.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use conclave_types::DiskId;
use rangemap::RangeSet;
use smallvec::SmallVec;

use super::layout::Geometry;
use super::map::{ExtentMap, Location, Mirrors, Run};
use crate::{Error, SearchedSpace};

/// The disks of one lane of a stripe.
pub(crate) type Lane = SmallVec<[DiskId; 3]>;

pub(crate) fn disks_of(copies: &Mirrors) -> Lane {
    copies.iter().map(|copy| copy.disk).collect()
}

/// The extents that belong to a file or are in quarantine.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Space {
    taken: BTreeMap<DiskId, RangeSet<u32>>,
}

impl Space {
    /// Takes `runs`. Fails with the first of them that is taken already.
    pub fn take(&mut self, runs: &[Run]) -> Result<(), Run> {
        for run in runs {
            let taken = self.taken.entry(run.disk).or_default();
            if taken.overlaps(&run.extents) {
                return Err(run.clone());
            }
            taken.insert(run.extents.clone());
        }
        Ok(())
    }

    /// Takes those of `runs` that are free.
    pub fn include(&mut self, runs: &[Run]) {
        for run in runs.iter().filter(|run| !run.extents.is_empty()) {
            self.taken.entry(run.disk).or_default().insert(run.extents.clone());
        }
    }

    pub fn free_within(&self, run: &Run) -> Vec<Run> {
        let Some(taken) = self.taken.get(&run.disk) else { return vec![run.clone()] };
        taken.gaps(&run.extents).map(|extents| Run { disk: run.disk, extents }).collect()
    }

    pub fn give_back(&mut self, runs: &[Run]) {
        for run in runs {
            let taken = self.taken.entry(run.disk).or_default();
            assert!(
                taken.gaps(&run.extents).next().is_none(),
                "storage invariant 1: {run:?} is freed twice"
            );
            taken.remove(run.extents.clone());
        }
        self.taken.retain(|_, taken| !taken.is_empty());
    }

    /// How many extents are free on all disks together.
    pub fn free_in(&self, geometry: &Geometry) -> u64 {
        let free =
            geometry.disks.iter().map(|(id, it)| it.extents.saturating_sub(self.taken_on(*id)));
        free.map(u64::from).sum()
    }

    pub fn taken_on(&self, disk: DiskId) -> u32 {
        let runs = self.taken.get(&disk).into_iter().flat_map(RangeSet::iter);
        runs.map(|run| run.end - run.start).sum()
    }

    /// Finds `count` free extents with `copies` copies each, spread over all disks. Takes nothing.
    pub fn plan(&self, geometry: &Geometry, count: u64, copies: u8) -> Result<ExtentMap, Error> {
        let mut groups: Vec<_> = geometry.disks.values().map(|disk| disk.failure_group).collect();
        groups.sort_unstable();
        groups.dedup();
        if groups.len() < usize::from(copies) {
            return Err(Error::TooFewFailureGroups(copies));
        }
        let free = geometry
            .disks
            .iter()
            .map(|(id, disk)| (*id, self.gaps(*id, disk.extents).sparing(disk.spared)));
        let mut planner = Planner { geometry, copies, free: free.collect() };
        let free: u64 = planner.free.values().map(|gaps| u64::from(gaps.total)).sum();
        let mut map = ExtentMap::default();
        while map.len() < count {
            let Some((lanes, extents)) = planner.next_stripe(count - map.len()) else {
                let needed = count.saturating_mul(geometry.extent_size);
                return Err(Error::NoSpace {
                    needed,
                    place: SearchedSpace::Pairs { copies },
                    free: free * geometry.extent_size,
                });
            };
            map.push_stripe(lanes, extents);
        }
        Ok(map)
    }

    /// Chooses free extents for `count` more of a file that has a copy on each of the `holders`.
    pub fn plan_on(
        &self,
        geometry: &Geometry,
        holders: &BTreeSet<DiskId>,
        count: u64,
    ) -> Result<ExtentMap, Error> {
        let mut nowhere = ExtentMap::default();
        if count > u32::MAX.into() {
            return Err(self.no_room_on(
                geometry,
                *holders.first().expect("some disk votes"),
                count,
            ));
        }
        if count > 0 {
            nowhere.push_stripe(vec![Mirrors::new()], count);
        }
        self.replan(geometry, &nowhere, holders)
    }

    /// The map of such a file once it has these `holders`. The copies that they have stay where they are.
    pub fn replan(
        &self,
        geometry: &Geometry,
        old: &ExtentMap,
        holders: &BTreeSet<DiskId>,
    ) -> Result<ExtentMap, Error> {
        let (mut left, mut new) = (self.clone(), ExtentMap::default());
        for (rows, lane) in old.lanes() {
            assert_eq!(rows.step, 1, "a file on the vote disks has one lane in each stripe");
            let mut done = 0;
            while done < rows.count {
                let (mut starts, mut count) = (Mirrors::new(), rows.count - done);
                for &disk in holders {
                    if let Some(kept) = lane.iter().find(|copy| copy.disk == disk) {
                        starts.push(kept.plus(done));
                        continue;
                    }
                    let gap = left.gap_for(disk, geometry.disks[&disk].extents, count);
                    if gap.is_empty() {
                        return Err(self.no_room_on(geometry, disk, old.len()));
                    }
                    count = count.min(gap.end - gap.start);
                    starts.push(Location { disk, extent: gap.start });
                }
                new.push_stripe(vec![starts], count.into());
                left.include(&new.runs_from(new.len() - u64::from(count)));
                done += count;
            }
        }
        Ok(new)
    }

    fn no_room_on(&self, geometry: &Geometry, disk: DiskId, count: u64) -> Error {
        let free = u64::from(self.gaps(disk, geometry.disks[&disk].extents).total);
        let [needed, free] = [count, free].map(|it| it.saturating_mul(geometry.extent_size));
        Error::NoSpace { needed, place: SearchedSpace::VoteDisk(disk), free }
    }

    /// The lowest free run of at least `wanted` among the `extents` of `disk`, or else the longest.
    pub fn gap_for(&self, disk: DiskId, extents: u32, wanted: u32) -> Range<u32> {
        let gaps = self.gaps(disk, extents).stack.into_iter();
        gaps.max_by_key(|gap| wanted.min(gap.end - gap.start)).unwrap_or_default()
    }

    fn gaps(&self, disk: DiskId, extents: u32) -> Gaps {
        let nothing = RangeSet::new();
        let taken = self.taken.get(&disk).unwrap_or(&nothing);
        let mut stack: Vec<_> = taken.gaps(&(0..extents)).collect();
        stack.reverse();
        Gaps { total: stack.iter().map(|gap| gap.end - gap.start).sum(), stack }
    }
}

/// The free extents of one disk. The lowest are used first, which keeps sparse devices small.
struct Gaps {
    /// The lowest gap is on top.
    stack: Vec<Range<u32>>,
    total: u32,
}

impl Gaps {
    /// All but the `count` highest.
    fn sparing(mut self, mut count: u32) -> Self {
        while count > 0
            && let Some(gap) = self.stack.first_mut()
        {
            let spared = count.min(gap.end - gap.start);
            (gap.end, self.total, count) = (gap.end - spared, self.total - spared, count - spared);
            if gap.start == gap.end {
                self.stack.remove(0);
            }
        }
        self
    }

    fn next_length(&self) -> u32 {
        self.stack.last().map_or(0, |gap| gap.end - gap.start)
    }

    fn take(&mut self, count: u32) -> u32 {
        assert!(count <= self.next_length(), "a lane lies within one gap");
        let gap = self.stack.last_mut().expect("a lane is never empty");
        let start = gap.start;
        gap.start += count;
        self.total -= count;
        self.stack.pop_if(|gap| gap.start == gap.end);
        start
    }
}

struct Planner<'a> {
    geometry: &'a Geometry,
    copies: u8,
    free: BTreeMap<DiskId, Gaps>,
}

impl Planner<'_> {
    /// The lanes and the length of the widest stripe of at most `wanted` extents.
    fn next_stripe(&mut self, wanted: u64) -> Option<(Vec<Mirrors>, u64)> {
        let (lanes, uses) = self.choose_lanes(wanted);
        let rows_that_fit = uses.iter().map(|(disk, uses)| self.free[disk].next_length() / uses);
        let mut rows = u64::from(rows_that_fit.min()?).min(wanted / lanes.len() as u64).max(1);
        if self.copies > 2 {
            // Third copies load the disks unevenly, so choose them again before any disk is full.
            rows =
                rows.min(uses.keys().map(|disk| u64::from(self.free[disk].total) / 8 + 1).min()?);
        }
        let mut take = |disk: DiskId| {
            let gaps = self.free.get_mut(&disk).expect("lanes are made of known disks");
            Location { disk, extent: gaps.take(rows as u32) }
        };
        let starts = lanes.iter().map(|lane| lane.iter().copied().map(&mut take).collect());
        Some((starts.collect(), rows * lanes.len() as u64))
    }

    /// At most `wanted` lanes, emptiest pair first, and how many of them use each disk.
    fn choose_lanes(&self, wanted: u64) -> (Vec<Lane>, BTreeMap<DiskId, u32>) {
        let mut pairs = self.geometry.pairs.clone();
        pairs.sort_by_key(|[one, other]| {
            let (one, other) = (self.free[one].total, self.free[other].total);
            Reverse((one.min(other), one.max(other)))
        });
        let mut lanes = Vec::new();
        let mut uses = BTreeMap::new();
        for pair in pairs {
            if lanes.len() as u64 == wanted {
                break;
            }
            let left = |disk: &DiskId| self.free[disk].total - uses.get(disk).unwrap_or(&0);
            let mut lane = Lane::from_slice(&pair);
            if self.copies > 2 {
                let apart = |third: &&DiskId| {
                    pair.iter().all(|disk| !self.geometry.fail_together(*disk, **third))
                };
                lane.extend(
                    self.free.keys().filter(apart).max_by_key(|third| left(third)).copied(),
                );
            }
            if lane.len() == usize::from(self.copies) && lane.iter().all(|disk| left(disk) > 0) {
                lane.iter().for_each(|disk| *uses.entry(*disk).or_default() += 1);
                lanes.push(lane);
            }
        }
        (lanes, uses)
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    /// Compaction replaces runs of some gigabytes in any order, while small ones come and go.
    #[test]
    fn the_maps_of_24_terabytes_of_runs_take_little_room() {
        const RUNS: usize = 6000;
        const NAME_AND_OPTIONS_BYTES: usize = 80;
        let settings = crate::Settings::default();
        let groups = Vec::from_iter((0..24).map(|disk| disk % 4));
        let geometry =
            Geometry::example(&groups, (3_200_000_000_000 / settings.extent_size) as u32);
        let mean = 24_000_000_000_000 / settings.extent_size / RUNS as u64;
        let (mut space, mut files) = (Space::default(), vec![ExtentMap::default(); RUNS + 200]);
        let below = |limit: u64, step: usize| {
            let hash = crc32c::crc32c(&(step as u64 * limit).to_le_bytes());
            (u64::from(hash.wrapping_mul(0x9e37_79b9)) * limit) >> 32
        };
        for step in 0..5 * RUNS {
            let (slot, count) = match step.checked_sub(RUNS).map(|_| step % 2) {
                None => (step, mean / 2 + below(mean, step)),
                Some(0) => (below(RUNS as u64, step) as usize, mean / 2 + below(mean, step)),
                Some(_) => (RUNS + below(200, step) as usize, 1 + below(64, step)),
            };
            let new = space.plan(&geometry, count, 2).unwrap();
            space.take(&new.runs_from(0)).unwrap();
            space.give_back(&std::mem::replace(&mut files[slot], new).runs_from(0));
        }
        let bytes =
            conclave_types::codec::encode(&files).len() + files.len() * NAME_AND_OPTIONS_BYTES;
        println!("{bytes} bytes");
        assert!(bytes <= 30 << 20, "{bytes} bytes");
    }

    #[test]
    fn a_file_is_spread_evenly_over_all_disks() {
        for disks in [3, 4, 5, 24] {
            let geometry = Geometry::example(&Vec::from_iter(0..disks), 1000);
            let mut space = Space::default();
            space.take(&space.plan(&geometry, 600, 2).unwrap().runs_from(0)).unwrap();
            let even = 1200 / u32::from(disks);
            let taken: Vec<u32> = geometry.disks.keys().map(|disk| space.taken_on(*disk)).collect();
            assert!(taken.iter().all(|taken| taken.abs_diff(even) <= even / 2), "{taken:?}");
        }
    }

    #[test]
    fn all_space_can_be_used_and_no_more() {
        for disks in [3, 4, 5, 24] {
            let geometry = Geometry::example(&Vec::from_iter(0..disks), 100);
            let all = 50 * u64::from(disks);
            assert_eq!(Space::default().plan(&geometry, all, 2).unwrap().len(), all);
            let too_much = Space::default().plan(&geometry, all + 1, 2);
            assert!(matches!(too_much, Err(Error::NoSpace { .. })));
        }
    }

    #[test]
    fn three_copies_need_three_failure_groups() {
        let geometry = Geometry::example(&[0, 0, 1, 1], 100);
        assert_eq!(Space::default().plan(&geometry, 1, 3), Err(Error::TooFewFailureGroups(3)));
    }

    proptest! {
        #[test]
        fn plans_use_only_free_extents_in_different_failure_groups(
            groups in prop::collection::vec(0..4_u16, 3..9),
            steps in prop::collection::vec((1..30_u64, 2..=3_u8, any::<bool>()), 1..30),
        ) {
            let geometry = Geometry::example(&groups, 40);
            let mut space = Space::default();
            let mut files = Vec::new();
            for (count, copies, delete_oldest) in steps {
                if let Ok(map) = space.plan(&geometry, count, copies) {
                    prop_assert_eq!(map.len(), count);
                    for mirrors in (0..count).map(|index| map.mirrors(index)) {
                        let mut groups: Vec<_> =
                            mirrors.iter().map(|copy| groups[copy.disk.0 as usize - 1]).collect();
                        groups.sort_unstable();
                        groups.dedup();
                        prop_assert_eq!(groups.len(), usize::from(copies));
                        prop_assert!(mirrors.iter().all(|copy| copy.extent < 40));
                    }
                    prop_assert_eq!(space.take(&map.runs_from(0)), Ok(()));
                    files.push(map);
                }
                if delete_oldest && files.len() > 1 {
                    space.give_back(&files.remove(0).runs_from(0));
                }
            }
        }
    }
}
