//! Tests of the hub's judgement, from made-up samples of a ledger's payments to the map.

use std::collections::BTreeMap;

use conclave_simulator::{World, simulate};
use conclave_transaction::{Intent, RowSample, SampledRow};
use conclave_tree::Side;
use conclave_types::{Incarnation, Member, NodeId};

use super::divider::{Divider, Samples, Sequel};
use super::groups::Ties;
use super::groups::tests::{footprint, tree};
use super::hot::Verdict;
use super::judge::Load;
use super::map::Map;
use super::planner::{Planner, Restraint, Scene};
use crate::Settings;

const MEMBERS: u16 = 8;
const TRANSFERS: u8 = 1;
const ACCOUNTS: u8 = 2;
const ENTRIES: u8 = 3;

fn member(node: u16) -> Member {
    Member { node: NodeId(node), incarnation: Incarnation(1) }
}

#[derive(Clone, Copy)]
struct Ledger {
    tenants: u64,
    crossing: f64,
    /// From a tenant and the payment's number.
    transfer_key: fn(u64, u64) -> [u64; 2],
    has_locks: bool,
    /// Whether the calls of a pipeline are of any tenants, if there are pipelines.
    mixes: Option<bool>,
}

const TENANTS: Ledger = Ledger {
    tenants: 64,
    crossing: 0.03,
    transfer_key: |tenant, number| [tenant, number],
    has_locks: false,
    mixes: None,
};

struct Rig {
    world: World,
    ties: Ties,
    divider: Divider,
    planner: Planner,
    map: Map,
    payments: u64,
    /// The members whose pages keep coming and going.
    fighters: Vec<Member>,
}

impl Rig {
    fn new(world: &World, map: Map) -> Self {
        world.configure(|settings| settings.buggify = false);
        let (ties, divider, planner) = Default::default();
        Self {
            world: world.clone(),
            ties,
            divider,
            planner,
            map,
            payments: 0,
            fighters: Vec::new(),
        }
    }

    /// Of 64, the largest has an eighth.
    fn tenant(&self, ledger: Ledger) -> u64 {
        ((self.world.random_in(0..1 << 20).pow(2) * ledger.tenants) >> 40) * 27 % ledger.tenants
    }

    fn payment(&mut self, ledger: Ledger, own: u64) -> RowSample {
        self.payments += 1;
        let world = &self.world;
        let other =
            if world.chance(ledger.crossing) { world.random_in(0..ledger.tenants) } else { own };
        let row = |number, key: &[u64]| {
            let key = Vec::from_iter(key.iter().flat_map(|column| column.to_be_bytes()));
            SampledRow::new(tree(number), &key, Intent::Write)
        };
        let mut rows = vec![row(TRANSFERS, &(ledger.transfer_key)(own, self.payments))];
        for tenant in [own.min(other), own.max(other)] {
            let popular = world.random_in(0..2 << world.random_in(0..14));
            let account = tenant * 31_250 + (popular + 1) * 7919 % 31_250;
            rows.extend([row(ACCOUNTS, &[account]), row(ENTRIES, &[account, self.payments])]);
        }
        RowSample { rows, has_locks: ledger.has_locks }
    }

    /// At 60,000 payments a second. Returns how often the map changed.
    fn run(&mut self, seconds: u64, ledger: Ledger) -> usize {
        let (runtime, settings) = (&self.world.runtime(), &Settings::default());
        let trees = &Verdict { hot: (0..8).map(tree).collect(), private: Vec::new() };
        let fight = Load { commits: 100, pages_in: 172, pages_out: 172, ..Load::default() };
        let load = |it| (it, if self.fighters.contains(&it) { fight } else { Load::default() });
        let loads = &(1..=MEMBERS).map(member).map(load).collect();
        let scene = Scene { runtime, settings, hub: member(1), trees, loads, is_calm: true };
        let mut changes = 0;
        for _ in 0..4 * seconds {
            let mut samples = Samples { transaction_count: 15_000, ..Samples::default() };
            for index in 0..480 {
                let own = self.tenant(ledger);
                let payment = self.payment(ledger, own);
                if let Some(mixes) = ledger.mixes.filter(|_| index < 30) {
                    let next = self.payment(ledger, if mixes { self.tenant(ledger) } else { own });
                    samples
                        .sequels
                        .push(Sequel([&payment, &next].map(|it| it.rows[1].clone()), 500));
                }
                samples.transactions.push(payment);
            }
            self.divider.hear(samples);
            self.ties
                .transactions
                .count(vec![(footprint(&[TRANSFERS, ACCOUNTS, ENTRIES], &[]), 15_000)]);
            let (mut groups, before) = (self.ties.close_interval(), self.map.clone());
            let survey = self.divider.close_interval(&mut groups, &self.map, &scene);
            self.planner.close_interval(&mut self.map, &groups, &scene);
            if let Some(survey) = survey {
                self.divider.adopt(&survey, survey.run(runtime));
            }
            changes += usize::from(self.map != before);
        }
        changes
    }

    /// The busiest home's share of new payments, and the share of those whose rows have several homes.
    fn measure(&mut self, ledger: Ledger) -> (f64, f64) {
        let (mut counts, mut crossing) = (BTreeMap::<_, u32>::new(), 0);
        for _ in 0..10_000 {
            let rows = self.payment(ledger, self.tenant(ledger)).rows;
            let home = |row: &SampledRow| self.map.home_of(row.tree, &row.key, Side::At);
            *counts.entry(home(&rows[0])).or_default() += 1;
            crossing += u32::from(rows.iter().any(|row| home(row) != home(&rows[0])));
        }
        (f64::from(counts.into_values().max().unwrap()) / 1e4, f64::from(crossing) / 1e4)
    }
}

#[test]
fn tenants_are_dealt_out_within_thirty_seconds_and_then_stay() {
    let in_another_order =
        Ledger { transfer_key: |tenant, number| [tenant * 37 % 64, number], ..TENANTS };
    let tiny = Ledger { tenants: 100_000, ..TENANTS };
    for ledger in [TENANTS, in_another_order, tiny, Ledger { mixes: Some(false), ..TENANTS }] {
        simulate(0..3, move |world| async move {
            let mut rig = Rig::new(&world, Map::default());
            assert_eq!(rig.run(1, ledger), 0);
            rig.run(29, ledger);
            let (busiest, crossing) = rig.measure(ledger);
            assert!(busiest < 0.17 && crossing < 0.04, "{busiest} {crossing}");
            let changes = rig.run(60, ledger);
            assert!(changes <= 2, "{changes} changes");
        });
    }
}

#[test]
fn a_ledger_that_cannot_be_divided_stays_at_the_hub_and_the_reason_is_shown() {
    let scattered = Ledger { transfer_key: |_, number| [number.reverse_bits(), 0], ..TENANTS };
    for (ledger, restraint) in [
        (Ledger { tenants: 1, ..TENANTS }, Some(Restraint::Crossing)),
        (Ledger { crossing: 0.3, ..TENANTS }, Some(Restraint::Crossing)),
        (scattered, Some(Restraint::Scattered)),
        (
            Ledger { transfer_key: |tenant, number| [number, tenant], ..TENANTS },
            Some(Restraint::Scattered),
        ),
        (Ledger { has_locks: true, ..TENANTS }, Some(Restraint::RowLocks)),
        (Ledger { mixes: Some(true), ..TENANTS }, Some(Restraint::Pipelines)),
    ] {
        simulate(0..2, move |world| async move {
            let mut rig = Rig::new(&world, Map::default());
            assert_eq!(rig.run(20, ledger), 0);
            let shown = &rig.planner.shown[0];
            assert_eq!(shown.restraint, restraint);
            assert!(restraint != Some(Restraint::Scattered) || shown.trees[0] == tree(TRANSFERS));
        });
    }
}

#[test]
fn tenants_that_come_to_pay_each_other_are_gathered_within_a_second() {
    simulate(0..2, |world| async move {
        let (mut rig, crossing) =
            (Rig::new(&world, Map::default()), Ledger { crossing: 1.0, ..TENANTS });
        assert!(rig.run(15, TENANTS) > 0);
        rig.run(1, crossing);
        assert!(rig.map.is_empty());
        assert_eq!(rig.run(60, crossing), 0);
    });
}

#[test]
fn a_fight_takes_back_only_the_ranges_of_its_home_until_half_of_the_homes_have_lost_one() {
    simulate(0..2, |world| async move {
        let mut rig = Rig::new(&world, Map::default());
        rig.run(25, TENANTS);
        let (before, homes) = (rig.map.clone(), rig.map.homes());
        rig.fighters = vec![member(3), member(4)];
        rig.run(1, TENANTS);
        rig.fighters.clear();
        rig.run(20, TENANTS);
        let rows = (0..2000).map(|_| rig.payment(TENANTS, rig.tenant(TENANTS)).rows.remove(0));
        let (mut rows, home) = (Vec::from_iter(rows), |map: &Map, it: &SampledRow| {
            map.home_of(it.tree, &it.key, Side::At)
        });
        rows.retain(|row| [3, 4].map(member).contains(&home(&before, row).unwrap()));
        let resting = rows.iter().filter(|row| home(&rig.map, row) == Some(member(1))).count();
        assert!(resting > rows.len() * 4 / 5, "{resting} of {}", rows.len());
        assert!(rig.map.homes().len() + 2 >= homes.len(), "{:?}", rig.map.homes());
        rig.run(30, TENANTS);
        assert!(rig.map.homes() == homes && rig.measure(TENANTS).0 < 0.2);
        rig.fighters = homes;
        rig.run(5, TENANTS);
        assert!(rig.map.is_empty());
    })
    .assert_reached(&["placement: only the ranges that were fought over were taken back"]);
}

#[test]
fn a_hub_whose_backlog_takes_pages_back_keeps_dealing_ranges_out() {
    simulate(0..2, |world| async move {
        let mut rig = Rig::new(&world, Map::default());
        rig.fighters = vec![member(1)];
        rig.run(30, TENANTS);
        assert!(rig.measure(TENANTS).0 < 0.17);
    });
}

#[test]
fn a_new_hub_keeps_the_ranges_and_gives_a_member_without_any_its_share() {
    simulate(0..2, |world| async move {
        let mut rig = Rig::new(&world, Map::default());
        rig.run(15, TENANTS);
        rig.map.replace(member(3), member(4));
        let mut rig = Rig::new(&world, rig.map);
        for _ in 0..15 {
            rig.run(1, TENANTS);
            assert!(rig.map.homes().len() >= 6);
        }
        assert!(rig.measure(TENANTS).0 < 0.17);
    });
}
