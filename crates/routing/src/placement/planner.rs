//! Which group has which home: **begin gathered, split slowly, and gather again at once.**
//!
//! A group, or each part of a divided one, is at the hub until it is moved. One move is made at a time, from a busy home to the least
//! busy member, and the next waits until that one has its pages. Only members without any work are given some side by side,
//! and no more of them than there are other homes. Groups that come to be used together
//! get one home in the same interval. A home whose pages keep coming and going loses its groups to the hub,
//! unless as many moved while all was gathered, and those stay there for longer each time. Of a divided group a
//! fight takes only that home's ranges, until half of the homes have lost theirs.
//!
//! After a move the old home still has calls in its queue, which take the pages back. So neither end is judged for a while.
//! The hub never is: it has nobody to give its rows back to, and its pages move with those of another home.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use conclave_runtime::Runtime;
use conclave_transaction::{SampledRow, TreeId};
use conclave_tree::Side;
use conclave_types::{KeyRange, Member};
use serde::{Deserialize, Serialize};

use super::divider::Grain;
use super::groups::Group;
use super::hot::Verdict;
use super::judge::Load;
use super::map::{Map, Ranges};
use super::pace::Pace;
use super::payoff::{Payoff, Spread};
use crate::Settings;

/// Traffic must have lasted for so many intervals before anything is moved for it.
const INTERVALS_OF_WATCHING: u64 = 8;
/// A move takes so many, by how soon its pages have come.
const INTERVALS_OF_A_MOVE: Range<u64> = 3..10;
const MOVES_AT_ONCE_MAX: usize = 4;
const INTERVALS_OF_FIGHTING: u32 = 3;
/// The two ends of a move are not judged for so many.
const INTERVALS_OF_GRACE: u64 = 16;
const INTERVALS_OF_REST: u64 = 120;
const REST_DOUBLINGS: u32 = 5;

/// With more, moving pages costs about as much as the transactions do.
const PAGES_PER_TRANSACTION_MAX: f64 = 0.25;
/// The same for a home of ranges, which more transactions may cross.
const PAGES_PER_TRANSACTION_OF_RANGES: f64 = 1.0;
/// A home that gains more is still slowed by its last move.
const PAGES_PER_TRANSACTION_OF_SETTLING: f64 = 0.05;
/// In an interval. Fewer are moved by any work.
const FEW_PAGES: u64 = 16;
/// Homes are to blame only if all members together move so many times their usual number.
const UNUSUAL_CHURN: f64 = 2.0;
const CHURN_FADING: f64 = 0.8;

/// A member takes groups only from a home beside which it has less than this share of the load,
const LIGHTER: f64 = 0.7;
/// and only such as are less than this share of the difference. So noise moves nothing back.
const NARROWING: f64 = 0.75;
/// A group with less than this share of [`Settings::split_rate`] is not worth a move.
const LEAST_SHARE: f64 = 0.05;

const GROUPS_SHOWN: usize = 128;

/// A busy group of trees, or what one home has of it, for operators.
#[derive(Clone, Debug)]
pub struct PlacedGroup {
    pub home: Member,
    /// From the busiest on, but one that is to blame for its restraint comes first.
    pub trees: Vec<TreeId>,
    /// If it is divided: how many of its parts this home has, and how many there are.
    pub parts: Option<(usize, usize)>,
    pub transactions_per_second: f64,
    pub restraint: Option<Restraint>,
}

/// Why a group is not moved, or not divided.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Restraint {
    /// Its transactions take advisory locks, which the hub keeps.
    AdvisoryLocks,
    /// It has lately had another home, whose pages kept coming and going, or which settled less than the hub can.
    FoughtOver,
    Light,
    /// Its keys fall into ranges, but too many transactions cross those.
    Crossing,
    /// They do in most trees, but not in one, or all draw from one sequence.
    Scattered,
    /// Its transactions ask for locks, and one member keeps all those of a table.
    RowLocks,
    /// A few long pipelines mix its ranges.
    Pipelines,
}

/// A group, or a part of one.
struct Lot {
    home: Member,
    load: f64,
    may_move: bool,
}

/// For how many intervals something is left alone after one more failure.
pub(super) fn rest_after(failures: &mut u32) -> u64 {
    INTERVALS_OF_REST << std::mem::replace(failures, REST_DOUBLINGS.min(*failures + 1))
}

/// What the planner goes by in one interval.
pub(super) struct Scene<'a> {
    pub runtime: &'a Runtime,
    pub settings: &'a Settings,
    pub hub: Member,
    pub trees: &'a Verdict,
    /// Of the members that are on duty, and have been for a while.
    pub loads: &'a BTreeMap<Member, Load>,
    /// Whether the members stay the same, and each is heard and has recovered. A move needs them all, as lock masters.
    pub is_calm: bool,
}

#[derive(Default)]
pub(super) struct Planner {
    /// Time is counted in these.
    intervals: u64,
    /// Since when there has been calm, and enough traffic to split.
    busy_since: u64,
    /// By their new homes, until those have settled.
    moves: BTreeMap<Member, Move>,
    /// For how many intervals each home's pages have been coming and going.
    fighting: BTreeMap<Member, u32>,
    /// When each member was last an end of a move, within the grace.
    moved_at: BTreeMap<Member, u64>,
    rests: BTreeMap<TreeId, Rest>,
    /// The ranges that each lost fight has sent back to the hub.
    taken_back: Vec<(Vec<(TreeId, KeyRange)>, Rest)>,
    /// The pages that came and went in an interval, on all members, while the hub was the only home. A running average.
    usual_churn: f64,
    pace: Pace,
    payoff: Payoff,
    /// When a member last got its first work.
    dealt_at: u64,
    pub shown: Vec<PlacedGroup>,
}

struct Move {
    began: u64,
    is_under_way: bool,
    /// Work that waits for its pages seems light. So until then its home neither takes more nor gives any.
    settles: u64,
}

#[derive(Clone, Copy, Default)]
struct Rest {
    until: u64,
    count: u32,
}

impl Rest {
    fn begin(&mut self, now: u64) {
        self.until = now + rest_after(&mut self.count);
    }

    fn is_remembered(self, now: u64) -> bool {
        now < self.until + (INTERVALS_OF_REST << REST_DOUBLINGS)
    }
}

impl Scene<'_> {
    /// The load from which a home is split.
    pub fn split_load(&self) -> f64 {
        let Settings { split_rate, placement_interval, .. } = self.settings;
        split_rate.map_or(f64::INFINITY, |rate| f64::from(rate) * placement_interval.as_secs_f64())
    }
}

impl Planner {
    pub fn close_interval(&mut self, map: &mut Map, groups: &[Group], scene: &Scene) {
        self.intervals += 1;
        let is_busy = groups.iter().map(|group| group.load).sum::<f64>() >= scene.split_load();
        if !is_busy || !scene.is_calm {
            self.busy_since = self.intervals;
        }
        // A new hub has yet to hear which cold trees go with the hot ones.
        if self.intervals > INTERVALS_OF_WATCHING {
            let grouped = BTreeSet::from_iter(groups.iter().flat_map(Group::trees));
            map.retain(|tree| scene.trees.is_hot(tree) || grouped.contains(&tree));
        }
        if !scene.settings.always_divide {
            self.end_fights(map, scene);
            self.judge_spreading(map, scene);
        }
        let mut lots = Vec::from_iter(groups.iter().map(|it| self.lots_of(it, map, scene)));
        self.follow_moves(scene);
        let load_of = |member| {
            (member, lots.iter().flatten().filter(|it| it.home == member).map(|it| it.load).sum())
        };
        let loads = Vec::from_iter(scene.loads.keys().copied().map(load_of));
        self.pace.close_interval(&loads, |home| self.moved_at.contains_key(&home), scene);
        if self.fighting.is_empty() && self.intervals >= self.busy_since + INTERVALS_OF_WATCHING {
            self.relieve_a_home(&mut Vec::from_iter(lots.iter_mut().flatten()), loads, scene);
        }
        self.shown.clear();
        for (group, lots) in groups.iter().zip(&lots) {
            for tree in group.trees() {
                match &group.grain {
                    Grain::Divided(division, _)
                        if lots.len() > 1 && division.trees.contains_key(&tree) =>
                    {
                        map.assign_ranges(tree, division.trees[&tree].map(|part| lots[part].home));
                    }
                    _ => map.assign([tree], lots[0].home),
                }
            }
            if self.shown.len() < GROUPS_SHOWN {
                self.show(group, lots, scene);
            }
        }
        if is_busy {
            stray_on_a_whim(map, groups, scene);
        }
        map.leave_out(scene.hub);
    }

    fn show(&mut self, group: &Group, lots: &[Lot], scene: &Scene) {
        let (mut trees, mut restraint) =
            (Vec::from_iter(group.trees()), self.restraint(group, scene));
        if let (None, &Grain::Restrained(reason, to_blame)) = (restraint, &group.grain) {
            trees.sort_by_key(|&tree| Some(tree) != to_blame);
            restraint = Some(reason);
        }
        for home in BTreeSet::from_iter(lots.iter().map(|lot| lot.home)) {
            let loads = || lots.iter().filter(|lot| lot.home == home).map(|lot| lot.load);
            self.shown.push(PlacedGroup {
                home,
                trees: trees.clone(),
                parts: (lots.len() > 1).then(|| (loads().count(), lots.len())),
                transactions_per_second: loads().sum::<f64>()
                    / scene.settings.placement_interval.as_secs_f64(),
                restraint,
            });
        }
    }

    fn judge_spreading(&mut self, map: &mut Map, scene: &Scene) {
        let spread = if map.is_empty() {
            Spread::Gathered
        } else if self.intervals < self.dealt_at + INTERVALS_OF_A_MOVE.end {
            Spread::Dealing
        } else {
            Spread::Dealt
        };
        self.payoff.close_interval(spread, scene);
        map.retain(|_| !self.payoff.gathers());
    }

    /// In a move pages go only one way.
    fn end_fights(&mut self, map: &mut Map, scene: &Scene) {
        let churn = |load: &Load| load.pages_in.min(load.pages_out);
        let total = scene.loads.values().map(churn).sum::<u64>() as f64;
        if map.is_empty() && scene.is_calm {
            self.usual_churn += (1.0 - CHURN_FADING) * (total - self.usual_churn);
        }
        let (now, is_unusual) = (self.intervals, total > self.usual_churn * UNUSUAL_CHURN);
        self.moved_at.retain(|_, at| now < *at + INTERVALS_OF_GRACE);
        let fights = |home: &Member| {
            let has_ranges = map.divided.values().any(|it| it.values().any(|it| it == *home));
            let most = if has_ranges {
                PAGES_PER_TRANSACTION_OF_RANGES
            } else {
                PAGES_PER_TRANSACTION_MAX
            };
            *home != scene.hub
                && !self.moved_at.contains_key(home)
                && scene
                    .loads
                    .get(home)
                    .is_some_and(|it| is_much(churn(it), it, most) && is_unusual)
        };
        let longer = |home| (home, self.fighting.get(&home).map_or(1, |intervals| intervals + 1));
        self.fighting = map.homes().into_iter().filter(fights).map(longer).collect();
        self.rests.retain(|_, rest| rest.is_remembered(now));
        self.taken_back.retain(|(_, rest)| rest.is_remembered(now));
        if self
            .rests
            .values()
            .chain(self.taken_back.iter().map(|it| &it.1))
            .any(|it| it.until == now)
        {
            self.pace.begin_anew();
        }
        let losers = self.fighting.iter().filter(|it| *it.1 >= INTERVALS_OF_FIGHTING);
        for home in Vec::from_iter(losers.map(|it| *it.0)) {
            tracing::info!(%home, pages = total, usual = self.usual_churn, "gathering its tables, as their pages keep moving");
            self.take_back(home, map, scene);
        }
    }

    /// One fight may be chance, and must not cost the homes of all other ranges their work.
    fn take_back(&mut self, home: Member, map: &mut Map, scene: &Scene) {
        let (now, trees) = (self.intervals, map.trees_of(home));
        let own = |(&tree, homes): (&TreeId, &Ranges<Member>)| {
            Vec::from_iter(homes.iter().filter(|it| it.1 == home).map(|it| (tree, it.0)))
        };
        let ranges = Vec::from_iter(map.divided.iter().flat_map(own));
        let losers = self.taken_back.iter().filter(|(_, rest)| now < rest.until).count();
        let others = map.homes().iter().filter(|&&it| it != scene.hub && it != home).count();
        if !ranges.is_empty() && losers < others {
            scene.runtime.probe("placement: only the ranges that were fought over were taken back");
            let is_again = |(tree, keys): &(TreeId, KeyRange)| {
                ranges.iter().any(|it| it.0 == *tree && it.1.overlaps(keys))
            };
            let earlier = self.taken_back.extract_if(.., |it| it.0.iter().any(is_again));
            let mut rest = earlier.map(|it| it.1).max_by_key(|it| it.count).unwrap_or_default();
            rest.begin(now);
            self.taken_back.push((ranges, rest));
            self.fighting.remove(&home);
            return map.replace(home, scene.hub);
        }
        scene.runtime.probe("placement: a home that was fought over was given up");
        for &tree in trees.iter().filter(|&&it| scene.trees.is_hot(it)) {
            self.rests.entry(tree).or_default().begin(now);
        }
        map.retain(|tree| !trees.contains(&tree));
    }

    fn restraint(&self, group: &Group, scene: &Scene) -> Option<Restraint> {
        let rests = |tree| self.rests.get(&tree).is_some_and(|rest| self.intervals < rest.until);
        if group.trees().any(|tree| tree == TreeId::ROOT) {
            Some(Restraint::AdvisoryLocks)
        } else if self.payoff.gathers() || group.trees().any(rests) {
            Some(Restraint::FoughtOver)
        } else {
            let is_light = scene.settings.split_rate.is_some()
                && group.load < scene.split_load() * LEAST_SHARE;
            is_light.then_some(Restraint::Light)
        }
    }

    /// Each of the group's parts where it is now, or else the whole.
    fn lots_of(&self, group: &Group, map: &Map, scene: &Scene) -> Vec<Lot> {
        let restraint = self.restraint(group, scene);
        let lot = |home, share: f64| Lot {
            home,
            load: share * group.load,
            may_move: restraint.is_none(),
        };
        match (restraint, &group.grain) {
            (Some(Restraint::AdvisoryLocks | Restraint::FoughtOver), _) => {
                vec![lot(scene.hub, 1.0)]
            }
            (_, Grain::Divided(division, shares)) => {
                let part = |(row, &share): (&SampledRow, _)| {
                    let home = map.home_of(row.tree, &row.key, Side::At).unwrap_or(scene.hub);
                    let lot = lot(home, share);
                    Lot { may_move: lot.may_move && !self.is_resting(row), ..lot }
                };
                division.landmarks.iter().zip(shares).map(part).collect()
            }
            _ => vec![lot(self.unite(group, map, scene), 1.0)],
        }
    }

    fn is_resting(&self, row: &SampledRow) -> bool {
        let resting = self.taken_back.iter().filter(|(_, rest)| self.intervals < rest.until);
        resting.flat_map(|it| &it.0).any(|it| it.0 == row.tree && it.1.contains(&row.key))
    }

    /// The home of all the group's trees: where most of its work is now. Ranges go back to the hub.
    fn unite(&self, group: &Group, map: &Map, scene: &Scene) -> Member {
        let mut shares = BTreeMap::<Member, f64>::new();
        for &(tree, load) in &group.trees {
            let home =
                map.home_of(tree, &[], Side::At).filter(|_| !map.divided.contains_key(&tree));
            *shares.entry(home.unwrap_or(scene.hub)).or_default() += load;
        }
        if shares.len() > 1 {
            scene.runtime.probe("placement: a group was gathered");
        }
        shares.into_iter().max_by(|a, b| a.1.total_cmp(&b.1)).map_or(scene.hub, |it| it.0)
    }

    fn follow_moves(&mut self, scene: &Scene) {
        let (now, Range { start, end }) = (self.intervals, INTERVALS_OF_A_MOVE);
        self.moves.retain(|home, it| {
            let load = scene.loads.get(home).copied().unwrap_or_default();
            let fetches = |rate| is_much(load.pages_in.saturating_sub(load.pages_out), &load, rate);
            it.is_under_way &=
                now < it.began + if fetches(PAGES_PER_TRANSACTION_MAX) { end } else { start };
            if fetches(PAGES_PER_TRANSACTION_OF_SETTLING) {
                it.settles = (now + INTERVALS_OF_WATCHING).min(it.began + INTERVALS_OF_REST);
            }
            it.is_under_way || now < it.settles
        });
    }

    /// Gives the least busy member its share of the load of the busiest home that can spare any.
    fn relieve_a_home(
        &mut self,
        lots: &mut [&mut Lot],
        mut loads: Vec<(Member, f64)>,
        scene: &Scene,
    ) {
        loads.iter_mut().for_each(|(member, load)| *load *= self.pace.handicap_of(*member));
        // Of equals the first member comes last, as it is usually the control node.
        loads.sort_by(|a, b| a.1.total_cmp(&b.1).then(b.0.cmp(&a.0)));
        let settled = Vec::from_iter(loads.iter().filter(|it| !self.moves.contains_key(&it.0)));
        let Some(&&(to, least)) = settled.iter().find(|it| !self.pace.lags(it.0)) else {
            return;
        };
        let under_way = self.moves.values().filter(|it| it.is_under_way).count();
        let homes = loads.iter().filter(|it| it.1 > 0.0).count().saturating_sub(under_way);
        if under_way >= if least > 0.0 { 1 } else { homes.min(MOVES_AT_ONCE_MAX) } {
            return;
        }
        let mean = loads.iter().map(|it| it.1).sum::<f64>() / loads.len() as f64;
        for &(from, load) in settled.into_iter().rev() {
            if load < scene.split_load() || least >= load * LIGHTER {
                return;
            } else if least > 0.0 && !self.pace.may_give(from, load / mean) {
                continue;
            }
            let [giving, taking] = [from, to].map(|it| self.pace.handicap_of(it));
            let takers = || loads.iter().map(|it| it.1).filter(|&it| it < load * LIGHTER);
            let even = (load + takers().sum::<f64>()) / (1 + takers().count()) as f64;
            let mut own = Vec::from_iter(lots.iter_mut().filter(|it| it.home == from));
            // Its busiest stays. The others go in the order of their keys, so that ranges stay few.
            let busiest = (0..own.len()).rev().max_by(|&a, &b| own[a].load.total_cmp(&own[b].load));
            busiest.into_iter().for_each(|place| _ = own.remove(place));
            let (mut given, mut moved) = (0.0, 0);
            for lot in own.into_iter().filter(|it| it.may_move && it.load > 0.0) {
                if (moved == 0 || least + (given + lot.load / 2.0) * taking <= even)
                    && lot.load * giving.midpoint(taking)
                        < (load - least - (giving + taking) * given) * NARROWING
                {
                    (lot.home, given, moved) = (to, given + lot.load, moved + 1);
                }
            }
            if moved > 0 {
                scene.runtime.probe("placement: a group was moved");
                tracing::info!(%from, %to, count = moved, share = given * giving / load, "moving tables or ranges to another home");
                self.moves
                    .insert(to, Move { began: self.intervals, is_under_way: true, settles: 0 });
                self.pace.note_move();
                if least == 0.0 {
                    self.dealt_at = self.intervals;
                    self.pace.begin_anew();
                }
                self.moved_at.extend([from, to].map(|end| (end, self.intervals)));
                return;
            }
        }
    }
}

fn is_much(pages: u64, load: &Load, per_transaction: f64) -> bool {
    pages > FEW_PAGES && pages as f64 > (load.commits + load.readers) as f64 * per_transaction
}

/// No answer rests on the map, so in tests any group, or a part of one, may go anywhere.
fn stray_on_a_whim(map: &mut Map, groups: &[Group], scene: &Scene) {
    let any = |count: usize| scene.runtime.random_in(0..count.max(1) as u64) as usize;
    if scene.runtime.buggify("placement: move trees for no reason")
        && let Some(group) = groups.get(any(groups.len()))
        && let Some(&home) = scene.loads.keys().nth(any(scene.loads.len()))
    {
        let count = 1 + any(2 * group.trees.len());
        map.assign(group.trees().filter(|&tree| tree != TreeId::ROOT).take(count), home);
    }
}

#[cfg(test)]
mod tests {
    use conclave_transaction::{Footprint, Intent};
    use conclave_types::{Incarnation, NodeId};

    use super::super::groups::Ties;
    use super::super::groups::tests::{footprint, tree};
    use super::super::judge::Strain;
    use super::*;

    fn member(node: u16) -> Member {
        Member { node: NodeId(node), incarnation: Incarnation(1) }
    }

    struct Rig {
        runtime: Runtime,
        ties: Ties,
        planner: Planner,
        map: Map,
        loads: BTreeMap<Member, Load>,
    }

    fn with_members(count: u16, test: impl FnOnce(&mut Rig) + Send + 'static) {
        let loads = (1..=count).map(|node| (member(node), Load::default())).collect();
        let (ties, planner, map) = Default::default();
        Runtime::run(1, async move |runtime| test(&mut Rig { runtime, ties, planner, map, loads }))
            .unwrap();
    }

    /// Ledger `n` has the trees `2n` and `2n + 1`. Loads are for each interval.
    fn ledgers(loads: &[u64]) -> Vec<(Footprint, u64)> {
        (0..).zip(loads).map(|(n, &load)| (footprint(&[2 * n, 2 * n + 1], &[]), load)).collect()
    }

    impl Rig {
        /// Returns how often the map changed. Each load wavers by a fifth either way.
        fn run(&mut self, seconds: u64, traffic: &[(Footprint, u64)]) -> usize {
            let trees = Verdict { hot: (0..128).map(tree).collect(), private: Vec::new() };
            let (runtime, settings, loads) = (&self.runtime, &Settings::default(), &self.loads);
            let scene =
                Scene { runtime, settings, hub: member(1), trees: &trees, loads, is_calm: true };
            let changes = |interval: &u64| {
                let waver = |(n, (it, load)): (u64, &(Footprint, u64))| {
                    (it.clone(), load * (80 + (interval * 7 + n * 13) % 41) / 100)
                };
                self.ties.transactions.count((0..).zip(traffic).map(waver).collect());
                let before = self.map.clone();
                self.planner.close_interval(&mut self.map, &self.ties.close_interval(), &scene);
                self.map != before
            };
            (0..4 * seconds).filter(changes).count()
        }

        fn groups_of_each(&self) -> Vec<usize> {
            let count = |&home| self.planner.shown.iter().filter(|it| it.home == home).count();
            self.loads.keys().map(count).collect()
        }
    }

    #[test]
    fn busy_ledgers_are_dealt_out_within_thirty_seconds_and_then_stay() {
        for (members, count) in [(8, 8), (2, 8), (4, 64), (32, 32)] {
            with_members(members, move |rig| {
                let traffic = ledgers(&vec![1000; count]);
                assert_eq!(rig.run(1, &traffic), 0);
                rig.run(29, &traffic);
                // It evens out loads, and their wavering adds up to one ledger in sixteen.
                let (share, shares) = (count / usize::from(members), rig.groups_of_each());
                assert!(shares.iter().all(|it| it.abs_diff(share) <= share / 16), "{shares:?}");
                assert_eq!(rig.run(100, &traffic), 0);
            });
        }
    }

    #[test]
    fn slow_moves_begin_singly_and_reach_sixteen_members_within_twenty_seconds() {
        with_members(16, |rig| {
            let (traffic, fetching) =
                (ledgers(&[1000; 32]), Load { pages_in: 1000, ..Load::default() });
            rig.loads.values_mut().for_each(|load| *load = fetching);
            assert_eq!(rig.run(4, &traffic), 1);
            rig.run(16, &traffic);
            assert!(!rig.groups_of_each().contains(&0), "{:?}", rig.groups_of_each());
        });
    }

    #[test]
    fn a_home_that_seems_idle_because_it_waits_for_pages_gets_no_more() {
        with_members(2, |rig| {
            rig.loads.insert(member(2), Load { commits: 200, pages_in: 500, ..Load::default() });
            assert_eq!(rig.run(3, &ledgers(&[1000; 6])), 1);
            let load = |n: u8| rig.map.home_of(tree(2 * n), &[], Side::At).map_or(1000, |_| 100);
            let slowed = ledgers(&Vec::from_iter((0..6).map(load)));
            assert_eq!(rig.run(20, &slowed), 0);
            rig.loads.insert(member(2), Load::default());
            assert_eq!(rig.run(5, &slowed), 1);
        });
    }

    #[test]
    fn a_slow_home_that_seems_idle_gets_no_more_and_gives_work_away() {
        with_members(4, |rig| {
            rig.run(30, &ledgers(&[1000; 32]));
            let is_slow = |n: u8| rig.map.home_of(tree(2 * n), &[], Side::At) == Some(member(2));
            let slowed = Vec::from_iter((0..32).map(|n| if is_slow(n) { 600 } else { 1000 }));
            let strain = Strain { queue: 500_000, ..Strain::default() };
            rig.loads.insert(member(2), Load { strain, ..Load::default() });
            assert_eq!(rig.run(2, &ledgers(&slowed)), 0);
            rig.run(5, &ledgers(&slowed));
            let kept = rig.groups_of_each()[1];
            assert!(kept <= 6, "{:?}", rig.groups_of_each());
            rig.loads.insert(member(2), Load::default());
            rig.run(20, &ledgers(&[1000; 32]));
            assert!(rig.groups_of_each()[1] <= kept, "{:?}", rig.groups_of_each());
        });
    }

    #[test]
    fn loads_that_keep_changing_are_followed_ever_more_rarely() {
        with_members(16, |rig| {
            rig.run(30, &ledgers(&[1000; 64]));
            let mut minute = |minute: u64| -> usize {
                let load = |turn, n: u64| if (n * 7 + turn * 5) % 16 < 4 { 2000 } else { 600 };
                let traffic = |turn| ledgers(&Vec::from_iter((0..64).map(|n| load(turn, n))));
                (12 * minute..12 * (minute + 1)).map(|turn| rig.run(5, &traffic(turn))).sum()
            };
            let moves = [0, 1, 2].map(&mut minute);
            assert!(moves[0] <= 10 && moves[1] <= 2 && moves[2] <= 1, "{moves:?}");
        });
    }

    /// Has the two members settle so many in an interval, with the hub's `queue` and this share of `paging`.
    fn feel(rig: &mut Rig, commits: u64, queue: u64, paging: f64) {
        let (worked, pages) = (1_000_000, (1000.0 * paging) as u64);
        let strain = Strain { waited: worked, worked, paging: 1000 * pages, queue };
        let load = Load { commits, pages_in: pages, pages_out: pages, strain, ..Load::default() };
        rig.loads.insert(member(1), load);
    }

    /// Returns once the second of two ledgers has left a hub that had 10,000 in an interval, and this `queue`.
    fn spread(rig: &mut Rig, queue: u64) -> Vec<(Footprint, u64)> {
        let traffic = ledgers(&[2000, 1000]);
        feel(rig, 10_000, queue, 0.0);
        assert_eq!(rig.run(3, &traffic), 1);
        traffic
    }

    #[test]
    fn homes_that_settle_less_than_the_hub_are_gathered_and_tried_again_only_if_it_has_a_queue() {
        for (paging, queue) in [(0.6, 9000), (0.0, 9000), (0.6, 0)] {
            with_members(2, move |rig| {
                let traffic = spread(rig, queue);
                feel(rig, 6000, 0, paging);
                assert_eq!(rig.run(4, &traffic), 1);
                assert_eq!(rig.planner.shown[1].restraint, Some(Restraint::FoughtOver));
                feel(rig, 10_000, queue, 0.0);
                assert_eq!(rig.run(55, &traffic), 0);
                assert_eq!(rig.run(10, &traffic), usize::from(queue > 0));
            });
        }
    }

    #[test]
    fn homes_stay_if_they_settle_more_or_clients_send_less_or_something_else_slows_them_later() {
        with_members(2, |rig| {
            let traffic = spread(rig, 9000);
            feel(rig, 5000, 0, 0.0);
            rig.loads.values_mut().for_each(|load| load.strain.waited /= 2);
            assert_eq!(rig.run(20, &traffic), 0);
            feel(rig, 25_000, 0, 0.6);
            assert_eq!(rig.run(30, &traffic), 0);
            feel(rig, 3000, 0, 0.0);
            assert_eq!(rig.run(30, &traffic), 0);
        });
    }

    #[test]
    fn the_last_requests_of_a_load_that_has_ended_gather_nothing() {
        with_members(2, |rig| {
            let traffic = spread(rig, 9000);
            feel(rig, 600, 0, 0.9);
            rig.loads.values_mut().for_each(|load| load.strain.waited /= 10);
            assert_eq!(rig.run(8, &traffic), 0);
        });
    }

    #[test]
    fn a_jam_has_the_hub_tried_once_at_a_rate_that_it_has_never_had() {
        with_members(2, |rig| {
            let traffic = spread(rig, 0);
            feel(rig, 50_000, 0, 0.7);
            assert_eq!([rig.run(9, &traffic), rig.run(4, &traffic)], [0, 1]);
            feel(rig, 30_000, 9000, 0.0);
            assert_eq!(rig.run(5, &traffic), 1, "the hub is slower still");
            feel(rig, 50_000, 0, 0.7);
            assert_eq!(rig.run(100, &traffic), 0);
        });
    }

    #[test]
    fn one_ledger_stays_at_the_hub_and_so_do_light_ones() {
        with_members(4, |rig| assert_eq!(rig.run(60, &ledgers(&[100_000, 10])), 0));
        with_members(4, |rig| assert_eq!(rig.run(60, &ledgers(&[100; 4])), 0));
    }

    #[test]
    fn small_ledgers_leave_a_large_one() {
        with_members(2, |rig| {
            rig.run(30, &ledgers(&[100_000, 200, 200, 200]));
            assert_eq!(rig.groups_of_each(), [1, 3]);
        });
    }

    #[test]
    fn ledgers_that_come_to_be_used_together_are_gathered_within_a_second() {
        with_members(4, |rig| {
            rig.run(30, &ledgers(&[1000; 4]));
            rig.run(1, &[(footprint(&[0, 1, 2, 3, 4, 5, 6, 7], &[]), 500)]);
            assert_eq!(
                BTreeSet::from_iter((0..8).map(|it| rig.map.home_of(tree(it), &[], Side::At)))
                    .len(),
                1
            );
        });
    }

    #[test]
    fn ledgers_that_cross_now_more_and_now_less_than_the_limit_stay_together() {
        with_members(2, |rig| {
            let crossing =
                |load| [ledgers(&[1000; 2]), vec![(footprint(&[0, 2], &[]), load)]].concat();
            assert_eq!(rig.run(10, &crossing(40)), 1);
            let changes = (0..10).map(|_| rig.run(3, &crossing(65)) + rig.run(3, &crossing(40)));
            assert_eq!(changes.sum::<usize>(), 1);
            assert_eq!(rig.run(10, &crossing(10)), 1);
        });
    }

    #[test]
    fn a_home_whose_pages_come_and_go_is_given_up_for_longer_each_time() {
        with_members(2, |rig| {
            let traffic = ledgers(&[2000, 1000]);
            for rest in [30, 60] {
                assert_eq!(rig.run(10, &traffic), 1);
                let fight = Load { commits: 100, pages_in: 200, pages_out: 200, ..Load::default() };
                rig.loads.insert(member(2), fight);
                rig.run(1, &traffic);
                rig.loads.insert(member(2), Load::default());
                assert!(rig.map.is_empty());
                assert_eq!(rig.run(rest - 2, &traffic), 0);
                assert_eq!(rig.planner.shown[1].restraint, Some(Restraint::FoughtOver));
            }
        });
    }

    #[test]
    fn a_home_is_not_judged_while_it_settles_but_soon_after() {
        with_members(2, |rig| {
            let traffic = ledgers(&[2000, 1000]);
            let fetching = Load { commits: 100, pages_in: 900, ..Load::default() };
            rig.loads.insert(member(2), fetching);
            assert_eq!(rig.run(3, &traffic), 1);
            rig.loads.insert(member(2), Load { pages_out: 172, ..fetching });
            assert_eq!(rig.run(2, &traffic), 0);
            rig.run(3, &traffic);
            assert!(rig.map.is_empty());
        });
    }

    #[test]
    fn pages_that_moved_as_much_beside_one_hub_are_not_held_against_a_home() {
        with_members(2, |rig| {
            let cold_work = Load { commits: 100, pages_in: 200, pages_out: 200, ..Load::default() };
            rig.loads.insert(member(2), cold_work);
            assert_eq!(rig.run(30, &ledgers(&[2000, 1000])), 1);
        });
    }

    #[test]
    fn a_ledger_that_takes_advisory_locks_stays_with_them() {
        with_members(2, |rig| {
            let mut traffic = ledgers(&[2000, 1000]);
            traffic[1].0.push((TreeId::ROOT, Intent::Write));
            rig.run(30, &traffic);
            assert_eq!(rig.map.home_of(tree(2), &[], Side::At), None);
        });
    }
}
