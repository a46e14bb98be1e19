//! Which data to move next, and where to.
//!
//! Only the amounts matter here: how many extents have their copies on each combination of disks.
//! Data that may not stay where it is goes first. After that, each shift lowers the sum over all
//! disks of used² / capacity, which is least when all are equally full. So the shifts come to an end.

use std::collections::{BTreeMap, BTreeSet};

use conclave_types::DiskId;

use crate::metadata::layout::Geometry;
use crate::metadata::space::{Lane, Space};

/// A copy is made only between disks that differ by this share of the mean fullness.
const TOLERANCE: f64 = 0.03;

/// One shift takes at most one part in this many of the smallest disk. That bounds both the work that
/// a failure undoes, and how finely a rebalancing cuts up the maps.
const SHIFTS_PER_DISK: u32 = 128;

/// Some extents that are to have their copies on other disks. A disk in both lanes keeps its copy.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Shift {
    pub from: Lane,
    pub to: Lane,
    pub extents: u32,
}

impl Shift {
    /// The disks that get a copy.
    pub fn gainers(&self) -> impl Iterator<Item = DiskId> {
        self.to.iter().copied().filter(|disk| !self.from.contains(disk))
    }

    fn losers(&self) -> impl Iterator<Item = DiskId> {
        self.from.iter().copied().filter(|disk| !self.to.contains(disk))
    }
}

/// How much data there is on each combination of disks, beside the shape that they are to have.
pub(crate) struct Distribution {
    geometry: Geometry,
    /// The extents that can be moved.
    lanes: BTreeMap<Lane, u64>,
    used: BTreeMap<DiskId, u32>,
    /// What making one copy counts for, as a fullness.
    toll: f64,
}

impl Distribution {
    pub fn new(
        geometry: Geometry,
        space: &Space,
        lanes: impl Iterator<Item = (Lane, u32)>,
    ) -> Self {
        let used = geometry.disks.keys().map(|disk| (*disk, space.taken_on(*disk))).collect();
        let mut totals = BTreeMap::new();
        lanes.for_each(|(lane, extents)| *totals.entry(lane).or_default() += u64::from(extents));
        let copies: u64 = totals.iter().map(|(lane, extents)| lane.len() as u64 * extents).sum();
        let capacity: u64 = geometry.disks.values().map(|disk| u64::from(disk.extents)).sum();
        let toll = TOLERANCE * copies as f64 / capacity.max(1) as f64;
        Self { geometry, lanes: totals, used, toll }
    }

    /// How many extents may not stay where they are.
    pub fn strays(&self) -> u64 {
        self.lanes.iter().filter(|(lane, _)| !self.geometry.allows(lane)).map(|(_, it)| it).sum()
    }

    /// Those that have a copy of such an extent.
    pub fn disks_with_strays(&self) -> impl Iterator<Item = DiskId> {
        let strays = self.lanes.keys().filter(|lane| !self.geometry.allows(lane));
        BTreeSet::from_iter(strays.flatten().copied()).into_iter()
    }

    pub fn strays_with_two_copies(&self) -> u64 {
        let is_stray = |lane: &Lane| lane.len() == 2 && !self.geometry.allows(lane);
        self.lanes.iter().filter(|(lane, _)| is_stray(lane)).map(|(_, it)| it).sum()
    }

    /// How many extents are free on all disks together.
    pub fn free(&self) -> u64 {
        let free = self
            .used
            .iter()
            .map(|(disk, used)| self.geometry.disks[disk].extents.saturating_sub(*used));
        free.map(u64::from).sum()
    }

    /// The next shift, if any is needed or worthwhile, onto pairs and disks that are `online`.
    pub fn next(&self, online: impl Fn(DiskId) -> bool) -> Option<Shift> {
        self.next_among(online, |_| true)
    }

    /// The same, of those that `are_free` to begin. Nothing is evened out while one that is needed must wait.
    pub fn next_among(
        &self,
        online: impl Fn(DiskId) -> bool,
        are_free: impl Fn(&Shift) -> bool,
    ) -> Option<Shift> {
        let (mut strays, settled): (Vec<&Lane>, Vec<&Lane>) =
            self.lanes.keys().partition(|lane| !self.geometry.allows(lane));
        // Data that has lost a copy is the most urgent.
        strays.sort_by_key(|lane| lane.iter().filter(|disk| online(**disk)).count());
        let cheapest = |shifts: Vec<Shift>| {
            shifts
                .into_iter()
                .filter(&are_free)
                .min_by(|one, other| self.cost(one).total_cmp(&self.cost(other)))
        };
        if let Some(shift) = strays.iter().find_map(|lane| cheapest(self.options(lane, &online))) {
            return Some(shift);
        }
        if strays.iter().any(|lane| !self.options(lane, &online).is_empty()) {
            return None;
        }
        let mut disks: Vec<DiskId> = self.used.keys().copied().collect();
        disks.sort_by(|one, other| self.fullness(*other).total_cmp(&self.fullness(*one)));
        disks.into_iter().find_map(|fullest| {
            let lanes = settled.iter().filter(|lane| lane.contains(&fullest));
            let shifts = lanes.flat_map(|lane| self.options(lane, &online));
            cheapest(shifts.filter_map(|shift| self.if_it_evens_out(shift)).collect())
        })
    }

    /// Counts `shift` as made.
    pub fn apply(&mut self, shift: &Shift) {
        let left = self.lanes.get_mut(&shift.from).expect("a shift starts from a lane");
        // A file may have grown since its lanes were counted.
        let extents = u64::from(shift.extents).min(*left);
        *left -= extents;
        *self.lanes.entry(shift.to.clone()).or_default() += extents;
        self.lanes.retain(|_, extents| *extents > 0);
        for (disk, used) in &mut self.used {
            *used += if shift.to.contains(disk) { extents as u32 } else { 0 };
            *used -= if shift.from.contains(disk) { extents as u32 } else { 0 };
        }
    }

    /// The places that have room for some of `from`.
    fn options(&self, from: &Lane, online: impl Fn(DiskId) -> bool) -> Vec<Shift> {
        let smallest = self.geometry.disks.values().map(|disk| disk.extents).min().unwrap_or(0);
        let most = self.lanes[from].min((smallest / SHIFTS_PER_DISK).max(1).into()) as u32;
        let room = |disk: DiskId| match from.contains(&disk) {
            true => most,
            false if online(disk) => {
                self.geometry.disks[&disk].extents.saturating_sub(self.used[&disk])
            }
            false => 0,
        };
        let price = |disk: &DiskId| {
            self.fullness(*disk) + if from.contains(disk) { 0.0 } else { self.toll }
        };
        let option = |pair: &[DiskId; 2]| {
            let mut to = Lane::from_slice(pair);
            if from.len() > 2 {
                let apart = |third: &DiskId| {
                    pair.iter().all(|it| !self.geometry.fail_together(*it, *third))
                };
                let thirds = self.used.keys().copied().filter(apart).filter(|it| room(*it) > 0);
                to.push(thirds.min_by(|one, other| price(one).total_cmp(&price(other)))?);
            }
            let extents = to.iter().map(|disk| room(*disk)).fold(most, u32::min);
            (extents > 0).then(|| Shift { from: from.clone(), to, extents })
        };
        let pairs = self.geometry.pairs.iter().filter(|pair| pair.iter().all(|disk| online(*disk)));
        pairs.filter_map(option).collect()
    }

    /// As much of `shift` as brings its disks closer to being equally full, if that is worth it.
    fn if_it_evens_out(&self, shift: Shift) -> Option<Shift> {
        let changed = shift.gainers().chain(shift.losers());
        let per_extent: f64 = changed.map(|disk| 1.0 / self.capacity(disk)).sum();
        let extents = shift.extents.min((-self.slope(&shift) / per_extent) as u32);
        (self.cost(&shift) < 0.0 && extents > 0).then_some(Shift { extents, ..shift })
    }

    fn cost(&self, shift: &Shift) -> f64 {
        self.slope(shift) + self.toll * shift.gainers().count() as f64
    }

    /// By how much the disks that gain are fuller than those that lose.
    fn slope(&self, shift: &Shift) -> f64 {
        let fullness = |disk| self.fullness(disk);
        shift.gainers().map(fullness).sum::<f64>() - shift.losers().map(fullness).sum::<f64>()
    }

    /// Zero for a disk that is leaving.
    fn fullness(&self, disk: DiskId) -> f64 {
        self.used.get(&disk).map_or(0.0, |used| f64::from(*used) / self.capacity(disk))
    }

    fn capacity(&self, disk: DiskId) -> f64 {
        self.geometry.disks[&disk].extents.max(1).into()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::metadata::space::disks_of;
    use crate::reshape::pairs;

    /// Fills `before` disks of 10,000 extents to `percent`, and shifts the data onto the disks
    /// `after`. Returns the copies made, the strays left, and the least and most that a disk holds.
    fn rebalance(before: u16, percent: u64, after: &[u16]) -> (u64, u64, [u32; 2]) {
        let old = Geometry::example(&Vec::from_iter(0..before), 10_000);
        let (mut space, mut lanes) = (Space::default(), Vec::new());
        for (count, copies) in
            [(20 * u64::from(before), 3), (50 * (percent - 1) * u64::from(before), 2)]
        {
            let map = space.plan(&old, count, copies).unwrap();
            space.take(&map.runs_from(0)).unwrap();
            lanes.extend(map.lanes().map(|(rows, lane)| (disks_of(lane), rows.count)));
        }
        let mut new = Geometry::example(&Vec::from_iter(0..30), 10_000);
        new.disks.retain(|disk, _| after.contains(&disk.0));
        new.pairs = pairs::after(&old.pairs, &new, &BTreeSet::new());
        let (mut distribution, mut copies) = (Distribution::new(new, &space, lanes.into_iter()), 0);
        while let Some(shift) = distribution.next(|_| true) {
            copies += u64::from(shift.extents) * shift.gainers().count() as u64;
            distribution.apply(&shift);
        }
        let used = || distribution.used.values().copied();
        (copies, distribution.strays(), [used().min().unwrap(), used().max().unwrap()])
    }

    #[test]
    fn one_disk_more_or_fewer_leaves_all_about_equally_full() {
        for before in [4, 5, 6, 24] {
            for after in [Vec::from_iter(1..=before + 1), Vec::from_iter(2..=before)] {
                let (copies, strays, [least, most]) = rebalance(before, 50, &after);
                println!("{before} to {} disks: {copies} copies, {least} to {most}", after.len());
                assert!(strays == 0 && most - least < most / 10, "{before}: {least} to {most}");
                assert!(copies < 3 * 5000, "{before} disks: {copies} copies");
            }
        }
    }

    #[test]
    fn a_replacement_copies_little_more_than_the_one_disk_even_if_that_is_full() {
        for percent in [50, 99] {
            let (copies, strays, _) = rebalance(24, percent, &Vec::from_iter(2..=25));
            assert!(strays == 0 && copies <= percent * 102, "{copies} copies");
        }
    }

    #[test]
    fn what_does_not_fit_is_left_over() {
        assert_eq!(rebalance(6, 80, &[1, 2, 3, 4, 5]).1, 0);
        assert!(rebalance(6, 85, &[1, 2, 3, 4, 5]).1 > 0);
    }
}
