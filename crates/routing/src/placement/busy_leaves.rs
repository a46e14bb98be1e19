//! The busiest leaves of all homes, so that **a transaction that crosses homes leaves those where they are.**
//!
//! A leaf that another home fetches is away for two writes of logs, and all who need it wait. If a leaf is so busy that it is
//! fetched that often, they queue without bound. So each home tells all members which leaves it writes most, and a transaction
//! runs where its written leaves weigh most. Only the quieter ones then move (journal 1420).

use std::collections::BTreeMap;

use conclave_transaction::LeafWrites;
use conclave_tree::{Side, TreeId, Want};
use conclave_types::{KeyRange, Member};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::Settings;

const LEAVES_TOLD_MAX: usize = 128;
const LEAVES_KEPT_MAX: usize = 2048;
/// What a home has told counts for so many intervals.
const INTERVALS_OF_MEMORY: u64 = 6;
/// How much of a running average is left after an interval.
const FADING: f64 = 0.9;
/// A leaf with fewer than this share of the writes of a busy one is forgotten.
const FAINT: f64 = 0.15;

/// The writes a second from which a leaf is busy. Every leaf weighs that much beside its own: a chain ends at a call for another
/// home, which a small difference is not worth.
fn least_rate(settings: &Settings) -> u32 {
    settings.hot_writes_per_second.saturating_mul(2)
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct BusyLeaf {
    pub tree: TreeId,
    pub keys: KeyRange,
    pub writes_per_second: u32,
}

/// This instance's writes a second, as running averages.
#[derive(Default)]
pub(super) struct OwnLeaves(LeafWrites);

impl OwnLeaves {
    pub fn close_interval(&mut self, writes: LeafWrites, settings: &Settings) {
        let (faint, interval) =
            (f64::from(least_rate(settings)) * FAINT, settings.placement_interval);
        self.0.retain(|_, (_, rate)| {
            *rate *= FADING;
            *rate >= faint
        });
        for (leaf, (low, count)) in writes {
            if self.0.len() < LEAVES_KEPT_MAX || self.0.contains_key(&leaf) {
                let known = self.0.entry(leaf).or_default();
                *known = (low, known.1 + (1.0 - FADING) * count / interval.as_secs_f64());
            }
        }
    }

    pub fn busiest(&self, settings: &Settings) -> Vec<BusyLeaf> {
        let busy = self.0.iter().filter(|(_, (_, rate))| *rate >= f64::from(least_rate(settings)));
        let mut busy = Vec::from_iter(busy.map(|((tree, high), (low, rate))| BusyLeaf {
            tree: *tree,
            keys: KeyRange::new(low, high),
            writes_per_second: *rate as u32,
        }));
        busy.sort_by_key(|it| std::cmp::Reverse(it.writes_per_second));
        busy.truncate(LEAVES_TOLD_MAX);
        busy
    }
}

/// What each home has last told, and how many intervals ago.
#[derive(Default)]
pub(super) struct ToldLeaves(BTreeMap<Member, (Vec<BusyLeaf>, u64)>);

impl ToldLeaves {
    pub fn hear(&mut self, home: Member, leaves: Vec<BusyLeaf>) {
        self.0.insert(home, (leaves, 0));
    }

    pub fn close_interval(&mut self, settings: &Settings) -> BusyLeaves {
        self.0.retain(|_, (_, age)| {
            *age += 1;
            *age <= INTERVALS_OF_MEMORY
        });
        let mut all = Vec::from_iter(self.0.values().flat_map(|it| it.0.iter().cloned()));
        all.sort_by(|a, b| (a.tree, &a.keys.high).cmp(&(b.tree, &b.keys.high)));
        // A leaf that keeps moving is written at several homes.
        all.dedup_by(|next, kept| {
            let is_same = (next.tree, &next.keys.high) == (kept.tree, &kept.keys.high);
            let more = if is_same { next.writes_per_second } else { 0 };
            kept.writes_per_second = kept.writes_per_second.saturating_add(more);
            is_same
        });
        BusyLeaves { all, least_rate: least_rate(settings) }
    }
}

#[derive(Default)]
pub(super) struct BusyLeaves {
    /// By their trees and high fences.
    all: Vec<BusyLeaf>,
    least_rate: u32,
}

impl BusyLeaves {
    /// The home whose leaves weigh most, given each written leaf's. Of equals, the first.
    pub fn heaviest<'a>(
        &self,
        written: impl Iterator<Item = (Want<'a>, Member)>,
    ) -> Option<Member> {
        let mut homes = SmallVec::<[(Member, u64); 4]>::new();
        for (want, home) in written {
            let weight = u64::from(self.least_rate.max(1)) + u64::from(self.rate_of(&want));
            match homes.iter_mut().find(|it| it.0 == home) {
                Some(known) => known.1 += weight,
                None => homes.push((home, weight)),
            }
        }
        homes.into_iter().rev().max_by_key(|it| it.1).map(|it| it.0)
    }

    fn rate_of(&self, want: &Want) -> u32 {
        let (key, is_below) = match want.side {
            Side::At => (want.key, false),
            Side::Below => (want.key, true),
            Side::Last => (KeyRange::END, true),
        };
        let is_passed = |fence: &[u8]| fence < key || fence == key && !is_below;
        let place = self.all.partition_point(|it| {
            it.tree < want.tree || it.tree == want.tree && is_passed(&it.keys.high)
        });
        let leaf = self.all.get(place).filter(|it| it.tree == want.tree && is_passed(&it.keys.low));
        leaf.map_or(0, |it| it.writes_per_second)
    }
}

#[cfg(test)]
mod tests {
    use conclave_pages::Mode;
    use conclave_types::{Incarnation, KeyBuffer, NodeId};

    use super::super::groups::tests::tree;
    use super::*;

    fn member(node: u16) -> Member {
        Member { node: NodeId(node), incarnation: Incarnation(1) }
    }

    /// After five seconds in which the leaves of tree 1 between these fences have had so many writes in each interval.
    fn told(leaves: &[(u8, u8, f64)]) -> ToldLeaves {
        let (mut own, mut told, settings) =
            (OwnLeaves::default(), ToldLeaves::default(), Settings::default());
        let fence = |byte| KeyBuffer::from_slice(&[byte]);
        let count = |&(low, high, count)| ((tree(1), fence(high)), (fence(low), count));
        (0..20).for_each(|_| own.close_interval(leaves.iter().map(count).collect(), &settings));
        told.hear(member(2), own.busiest(&settings));
        told
    }

    /// Of a transaction that writes the keys 1 to 3 at home 1, and one more at home 2.
    fn home(told: &mut ToldLeaves, key: u8, side: Side) -> u16 {
        let keys = [[1], [2], [3], [key]];
        let wants = keys.iter().map(|key| Want::new(tree(1), key, side, Mode::Exclusive));
        let busy = told.close_interval(&Settings::default());
        busy.heaviest(wants.zip([1, 1, 1, 2].map(member))).unwrap().node.0
    }

    #[test]
    fn a_busy_leaf_outweighs_more_quiet_ones_but_no_busier_one() {
        let mut leaves = told(&[(10, 20, 100.0), (20, 30, 20.0)]);
        assert_eq!([9, 10, 19, 20].map(|key| home(&mut leaves, key, Side::At)), [1, 2, 2, 1]);
        assert_eq!([10, 20].map(|key| home(&mut leaves, key, Side::Below)), [1, 2]);
        assert_eq!(home(&mut leaves, 15, Side::At), 1, "what is not told again is forgotten");
        assert_eq!(home(&mut told(&[(10, 20, 100.0), (3, 5, 150.0)]), 15, Side::At), 1);
    }

    #[test]
    fn the_writes_of_one_leaf_at_several_homes_add_up() {
        let mut leaves = told(&[(10, 20, 25.0)]);
        assert_eq!(home(&mut leaves, 15, Side::At), 1);
        leaves.hear(member(3), leaves.0[&member(2)].0.clone());
        assert_eq!(home(&mut leaves, 15, Side::At), 2);
    }
}
