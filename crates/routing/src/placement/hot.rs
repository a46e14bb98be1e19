//! The hub's judgement of which leaves are hot.

use conclave_pages::PageId;
use conclave_transaction::KeyRange;
use conclave_tree::{Side, TreeId, Want};
use conclave_types::HashMap;
use serde::{Deserialize, Serialize};

use super::traffic::LeafTraffic;

const HOT_LEAVES_MAX: usize = 8192;

/// How much of a leaf's heat is left after an interval.
const COOLING: f64 = 0.75;

/// A hot leaf stays so until it has cooled to this share of the threshold, and others are then
/// forgotten. Leaves near the threshold would otherwise come and go all the time.
const COLD_SHARE: f64 = 0.15;

/// How long a new hub goes by the old hub's ranges. Recovery must end before traffic can be judged.
const INHERITED_INTERVALS: u32 = 20;

/// Key ranges that do not overlap, in order of tree and key.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct HotRanges(Vec<(TreeId, KeyRange)>);

impl HotRanges {
    fn merging(mut ranges: Vec<(TreeId, KeyRange)>) -> Self {
        ranges.sort_unstable_by(|left, right| (left.0, &left.1.low).cmp(&(right.0, &right.1.low)));
        ranges.dedup_by(|(tree, next), (kept_tree, kept)| {
            let joins = tree == kept_tree && next.low <= kept.high;
            if joins && next.high > kept.high {
                kept.high = next.high.clone();
            }
            joins
        });
        Self(ranges)
    }

    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn contain(&self, want: &Want) -> bool {
        let reaches =
            |edge: &[u8]| if want.side == Side::At { want.key >= edge } else { want.key > edge };
        let ended = self.0.partition_point(|(tree, range)| {
            *tree < want.tree || (*tree == want.tree && reaches(&range.high))
        });
        self.0.get(ended).is_some_and(|(tree, range)| *tree == want.tree && reaches(&range.low))
    }
}

#[derive(Default)]
pub(super) struct HeatMap {
    leaves: HashMap<PageId, Heat>,
    inherited: HotRanges,
    inherited_intervals: u32,
}

struct Heat {
    tree: TreeId,
    range: KeyRange,
    /// Touches in this interval.
    touches: u64,
    /// A running average of the touches in an interval.
    average: f64,
    /// Those seen in this interval, and in the one before.
    origins: [u64; 2],
    /// Falls while nobody writes the leaf. All instances can share one that is only read.
    writing: f64,
    hot: bool,
}

impl HeatMap {
    pub fn inherit(&mut self, ranges: HotRanges) {
        *self =
            Self { inherited: ranges, inherited_intervals: INHERITED_INTERVALS, ..Self::default() };
    }

    pub fn count(&mut self, leaves: Vec<LeafTraffic>) {
        for LeafTraffic { page, tree, range, touches, origins, written } in leaves {
            let heat = self.leaves.entry(page).or_insert_with(|| Heat {
                tree,
                range: range.clone(),
                touches: 0,
                average: 0.0,
                origins: [0; 2],
                writing: 0.0,
                hot: false,
            });
            (heat.tree, heat.range) = (tree, range);
            heat.touches += touches;
            heat.origins[0] |= origins;
            if written {
                heat.writing = 1.0;
            }
        }
    }

    /// The ranges of the leaves that are now hot, given how many touches in an interval make one so.
    pub fn close_interval(&mut self, threshold: f64) -> HotRanges {
        self.leaves.retain(|_, heat| heat.close_interval(threshold));
        let mut hot: Vec<_> = self.leaves.values().filter(|heat| heat.hot).collect();
        hot.sort_by(|left, right| right.average.total_cmp(&left.average));
        hot.truncate(HOT_LEAVES_MAX);
        let mut ranges: Vec<_> = hot.iter().map(|heat| (heat.tree, heat.range.clone())).collect();
        if self.inherited_intervals > 0 {
            self.inherited_intervals -= 1;
            ranges.extend_from_slice(&self.inherited.0);
        }
        HotRanges::merging(ranges)
    }
}

impl Heat {
    /// Returns whether the leaf is worth remembering.
    fn close_interval(&mut self, threshold: f64) -> bool {
        let touches = std::mem::take(&mut self.touches) as f64;
        // Capped, so that the hottest leaf is let go as soon as any other when its traffic moves.
        self.average = (self.average * COOLING + touches * (1.0 - COOLING)).min(threshold * 4.0);
        let shared = (self.origins[0] | self.origins[1]).count_ones() > 1;
        let written = self.writing > COLD_SHARE;
        self.hot = written && (self.hot || (shared && self.average >= threshold));
        self.origins = [0, self.origins[0]];
        self.writing *= COOLING;
        self.average >= threshold * COLD_SHARE
    }
}

#[cfg(test)]
mod tests {
    use conclave_pages::Mode;

    use super::*;

    fn traffic(low: u8, touches: u64, origins: u64, written: bool) -> LeafTraffic {
        let (page, range) = (PageId(low.into()), KeyRange::new(&[low], &[low + 1]));
        LeafTraffic { page, tree: TreeId::ROOT, range, touches, origins, written }
    }

    fn holds(ranges: &HotRanges, key: &[u8], side: Side) -> bool {
        ranges.contain(&Want::new(TreeId::ROOT, key, side, Mode::Shared))
    }

    #[test]
    fn a_leaf_is_hot_if_often_touched_by_several_and_written() {
        let mut heat_map = HeatMap::default();
        heat_map.count(vec![
            traffic(10, 100, 0b11, true),
            traffic(20, 5, 0b11, true),
            traffic(30, 100, 0b01, true),
            traffic(40, 100, 0b11, false),
        ]);
        let ranges = heat_map.close_interval(10.0);
        let hot = [10, 20, 30, 40].map(|low| holds(&ranges, &[low, 7], Side::At));
        assert_eq!(hot, [true, false, false, false]);
        assert!(holds(&ranges, &[11], Side::Below) && !holds(&ranges, &[11], Side::At));
        assert!(holds(&ranges, &[10], Side::At) && !holds(&ranges, &[10], Side::Below));
    }

    #[test]
    fn a_leaf_is_let_go_when_its_traffic_ends() {
        let mut heat_map = HeatMap::default();
        heat_map.count(vec![traffic(10, 1_000_000, 0b11, true)]);
        let counts: Vec<_> = (0..10).map(|_| heat_map.close_interval(10.0).len()).collect();
        assert_eq!((counts[0], counts[9]), (1, 0));
    }
}
