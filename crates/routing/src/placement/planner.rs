//! Which group has which home: **begin gathered, split slowly, and gather again at once.**
//!
//! A group is at the hub until it is moved. One move is made at a time, from a busy home to the least
//! busy member, and the next waits until that one has its pages. Groups that come to be used together
//! get one home in the same interval. A home whose pages keep coming and going loses its groups to the hub,
//! whatever the cause, and those stay there for longer each time.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use conclave_runtime::Runtime;
use conclave_transaction::TreeId;
use conclave_tree::Side;
use conclave_types::Member;
use serde::{Deserialize, Serialize};

use super::groups::Group;
use super::hot::Verdict;
use super::judge::Load;
use super::map::Map;
use crate::Settings;

/// Traffic must have lasted for so many intervals before anything is moved for it.
const INTERVALS_OF_WATCHING: u64 = 8;
/// A move takes so many, by how soon its pages have come.
const INTERVALS_OF_A_MOVE: Range<u64> = 3..10;
const INTERVALS_OF_FIGHTING: u32 = 3;
const INTERVALS_OF_REST: u64 = 120;
const REST_DOUBLINGS: u32 = 5;

/// With more, moving pages costs about as much as the transactions do.
const PAGES_PER_TRANSACTION_MAX: f64 = 0.25;
/// In an interval. Fewer are moved by any work.
const FEW_PAGES: u64 = 16;

/// A member takes groups only from a home beside which it has less than this share of the load,
const LIGHTER: f64 = 0.7;
/// and only such as are less than this share of the difference. So noise moves nothing back.
const NARROWING: f64 = 0.75;
/// A group with less than this share of [`Settings::split_rate`] is not worth a move.
const LEAST_SHARE: f64 = 0.05;

const GROUPS_SHOWN: usize = 128;

/// A busy group of trees, for operators.
#[derive(Clone, Debug)]
pub struct PlacedGroup {
    pub home: Member,
    /// From the busiest on.
    pub trees: Vec<TreeId>,
    pub transactions_per_second: f64,
    pub restraint: Option<Restraint>,
}

/// Why a group is not moved.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Restraint {
    /// Its transactions take advisory locks, which the hub keeps.
    AdvisoryLocks,
    /// It has lately had another home, whose pages kept coming and going.
    FoughtOver,
    Light,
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
    /// When the last move began, and where to.
    last_move: Option<(u64, Member)>,
    /// For how many intervals each home's pages have been coming and going.
    fighting: BTreeMap<Member, u32>,
    rests: BTreeMap<TreeId, Rest>,
    pub shown: Vec<PlacedGroup>,
}

#[derive(Clone, Copy, Default)]
struct Rest {
    until: u64,
    count: u32,
}

impl Scene<'_> {
    /// The load from which a home is split.
    fn split_load(&self) -> f64 {
        let Settings { split_rate, placement_interval, .. } = self.settings;
        split_rate.map_or(f64::INFINITY, |rate| f64::from(rate) * placement_interval.as_secs_f64())
    }
}

impl Planner {
    pub fn close_interval(&mut self, map: &mut Map, mut groups: Vec<Group>, scene: &Scene) {
        self.intervals += 1;
        groups.retain(|group| group.trees().any(|tree| scene.trees.is_hot(tree)));
        let is_busy = groups.iter().map(|group| group.load).sum::<f64>() >= scene.split_load();
        if !is_busy || !scene.is_calm {
            self.busy_since = self.intervals;
        }
        // A new hub has yet to hear which cold trees go with the hot ones.
        if self.intervals > INTERVALS_OF_WATCHING {
            let grouped = BTreeSet::from_iter(groups.iter().flat_map(Group::trees));
            map.retain(|tree| scene.trees.is_hot(tree) || grouped.contains(&tree));
        }
        self.end_fights(map, scene);
        let mut placed =
            Vec::from_iter(groups.into_iter().map(|it| (self.unite(&it, map, scene), it)));
        if self.may_move(scene) {
            self.relieve_a_home(&mut placed, scene);
        }
        placed.iter().for_each(|(home, group)| map.assign(group.trees(), *home));
        if is_busy {
            stray_on_a_whim(map, &placed, scene);
        }
        map.leave_out(scene.hub);
        let show = |(home, group): &(Member, Group)| PlacedGroup {
            home: *home,
            trees: group.trees().collect(),
            transactions_per_second: group.load / scene.settings.placement_interval.as_secs_f64(),
            restraint: self.restraint(group, scene),
        };
        self.shown = placed.iter().take(GROUPS_SHOWN).map(show).collect();
    }

    /// In a move pages go only one way.
    fn end_fights(&mut self, map: &mut Map, scene: &Scene) {
        let fights = |home: &Member| {
            scene.loads.get(home).is_some_and(|it| is_much(it.pages_in.min(it.pages_out), it))
        };
        let longer = |home| (home, self.fighting.get(&home).map_or(1, |intervals| intervals + 1));
        self.fighting = map.homes().into_iter().filter(fights).map(longer).collect();
        let (now, longest) = (self.intervals, INTERVALS_OF_REST << REST_DOUBLINGS);
        self.rests.retain(|_, rest| now < rest.until + longest);
        for (&home, _) in self.fighting.iter().filter(|it| *it.1 >= INTERVALS_OF_FIGHTING) {
            scene.runtime.probe("placement: a home that was fought over was given up");
            tracing::info!(%home, "gathering its tables, as their pages keep moving");
            let trees = map.trees_of(home);
            for &tree in trees.iter().filter(|&&it| scene.trees.is_hot(it)) {
                let rest = self.rests.entry(tree).or_default();
                rest.until = now + (INTERVALS_OF_REST << rest.count);
                rest.count = REST_DOUBLINGS.min(rest.count + 1);
            }
            map.retain(|tree| !trees.contains(&tree));
        }
    }

    fn restraint(&self, group: &Group, scene: &Scene) -> Option<Restraint> {
        let rests = |tree| self.rests.get(&tree).is_some_and(|rest| self.intervals < rest.until);
        if group.trees().any(|tree| tree == TreeId::ROOT) {
            Some(Restraint::AdvisoryLocks)
        } else if group.trees().any(rests) {
            Some(Restraint::FoughtOver)
        } else {
            let is_light = scene.settings.split_rate.is_some()
                && group.load < scene.split_load() * LEAST_SHARE;
            is_light.then_some(Restraint::Light)
        }
    }

    /// The home of all the group's trees: where most of its work is now.
    fn unite(&self, group: &Group, map: &Map, scene: &Scene) -> Member {
        let mut shares = BTreeMap::<Member, f64>::new();
        for &(tree, load) in &group.trees {
            *shares.entry(map.home_of(tree, &[], Side::At).unwrap_or(scene.hub)).or_default() +=
                load;
        }
        if shares.len() > 1 {
            scene.runtime.probe("placement: a group was gathered");
        }
        match self.restraint(group, scene) {
            Some(Restraint::AdvisoryLocks | Restraint::FoughtOver) => scene.hub,
            _ => shares.into_iter().max_by(|a, b| a.1.total_cmp(&b.1)).map_or(scene.hub, |it| it.0),
        }
    }

    fn may_move(&self, scene: &Scene) -> bool {
        let has_ended = |(began, home): (u64, Member)| {
            let is_fetching = scene.loads.get(&home).is_some_and(|it| is_much(it.pages_in, it));
            let Range { start, end } = INTERVALS_OF_A_MOVE;
            self.intervals >= began + if is_fetching { end } else { start }
        };
        self.fighting.is_empty()
            && self.intervals >= self.busy_since + INTERVALS_OF_WATCHING
            && self.last_move.is_none_or(has_ended)
    }

    /// Gives the least busy member its share of the groups of the busiest home that can spare any.
    fn relieve_a_home(&mut self, placed: &mut [(Member, Group)], scene: &Scene) {
        let load_of = |member| placed.iter().filter(|it| it.0 == member).map(|it| it.1.load).sum();
        let mut loads: Vec<(Member, f64)> =
            scene.loads.keys().map(|&it| (it, load_of(it))).collect();
        // Of equals the first member comes last, as it is usually the control node.
        loads.sort_by(|a, b| a.1.total_cmp(&b.1).then(b.0.cmp(&a.0)));
        let Some(&(to, least)) = loads.first() else { return };
        for &(from, load) in loads.iter().rev() {
            if load < scene.split_load() || least >= load * LIGHTER {
                return;
            }
            let takers = loads.iter().filter(|it| it.1 < load * LIGHTER).count();
            let own = Vec::from_iter(placed.iter_mut().filter(|it| it.0 == from));
            let (share, mut gap, mut moved) = ((own.len() / (1 + takers)).max(1), load - least, 0);
            // Its busiest stays.
            for (home, group) in own.into_iter().skip(1) {
                if moved < share
                    && group.load < gap * NARROWING
                    && self.restraint(group, scene).is_none()
                {
                    (*home, gap, moved) = (to, gap - 2.0 * group.load, moved + 1);
                }
            }
            if moved > 0 {
                scene.runtime.probe("placement: a group was moved");
                tracing::info!(%from, %to, groups = moved, "moving tables to another home");
                self.last_move = Some((self.intervals, to));
                return;
            }
        }
    }
}

fn is_much(pages: u64, load: &Load) -> bool {
    pages > FEW_PAGES
        && pages as f64 > (load.commits + load.readers) as f64 * PAGES_PER_TRANSACTION_MAX
}

/// No answer rests on the map, so in tests any group, or a part of one, may go anywhere.
fn stray_on_a_whim(map: &mut Map, placed: &[(Member, Group)], scene: &Scene) {
    let any = |count: usize| scene.runtime.random_in(0..count.max(1) as u64) as usize;
    if scene.runtime.buggify("placement: move trees for no reason")
        && let Some((_, group)) = placed.get(any(placed.len()))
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
                self.planner.close_interval(&mut self.map, self.ties.close_interval(), &scene);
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
    fn a_ledger_that_takes_advisory_locks_stays_with_them() {
        with_members(2, |rig| {
            let mut traffic = ledgers(&[2000, 1000]);
            traffic[1].0.push((TreeId::ROOT, Intent::Write));
            rig.run(30, &traffic);
            assert_eq!(rig.map.home_of(tree(2), &[], Side::At), None);
        });
    }
}
