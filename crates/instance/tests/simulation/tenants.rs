//! Tenants in shared tables, on homes of their own.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use conclave_instance::admin::Session;
use conclave_instance::homes::{HomeStatus, Restraint};
use conclave_instance::testing::SimulatedCluster;
use conclave_instance::{Settings, Stop};
use conclave_routing::WarmSparePolicy;
use conclave_runtime::{Bug, Task, Watched};
use conclave_simulator::{NetworkPath, World, catch_bug_by, simulate};
use conclave_transaction::testing::drain;
use conclave_transaction::{Cursor, Direction, Intent};
use futures::future::join_all;
use parking_lot::Mutex;

use crate::connection::{Connection, DRAINED, Statement};
use crate::drains::{ask, code, connect};
use crate::faults::Faults;
use crate::run::{MILLISECOND, PATIENCE, SECOND, scenario_with};
use crate::shape::Shape;

pub const SIDE_BY_SIDE: &str = "transaction: a flush followed one of other keys";

#[test]
fn any_instances_may_die_while_ranges_move_and_are_flushed() {
    simulate(0..18, |world| async move {
        let mut shape = Shape::draw(&world).with_ranges(&world);
        (shape.backs_up, shape.archives) = (world.seed() % 3 == 1, world.seed() % 3 == 2);
        scenario_with(world, shape, Faults::strike_homes).await;
    })
    .assert_reached(&[
        SIDE_BY_SIDE,
        "tree: a part of a leaf was trimmed",
        "tree: a leaf was split at a border",
        "placement: a division was inherited",
        "placement: another home died",
        "archive: it led through a whole run",
    ]);
}

const INSTANCES: u16 = 5;
const TENANTS: i64 = 10;
/// It outlasts a silent member's eviction, although here each commit takes a block of its own.
const LOG_BYTES: u64 = 8 << 20;

const SCHEMA: &str = "
    CREATE TABLE accounts (tenant int, id int, paid bigint, got bigint, PRIMARY KEY (tenant, id));
    CREATE TABLE entries (tenant int, account int, number bigint, PRIMARY KEY (tenant, account, number));
    CREATE INDEX ON entries (tenant, number);
    INSERT INTO accounts SELECT i / 50, i % 50, 0, 0 FROM generate_series(0, 499) i;
    CREATE PROCEDURE pay(own bigint, payer bigint, other bigint, payee bigint) LANGUAGE plpgsql AS $$
    DECLARE n bigint;
    BEGIN
        UPDATE accounts SET paid = paid + 1 WHERE tenant = own AND id = payer RETURNING paid INTO n;
        INSERT INTO entries VALUES (own, payer, n);
        UPDATE accounts SET got = got + 1 WHERE tenant = other AND id = payee;
    END $$";

#[derive(Clone, Copy, Default)]
struct Habits {
    crossing: f64,
    /// The tenant that all payments go to which cross.
    favourite: Option<i64>,
    /// Whether each client sends eight calls at once, for any tenants.
    mixes: bool,
    is_closed: bool,
}

/// A client for each tenant on each instance. Each pays from its own fifth of the accounts.
#[derive(Clone)]
struct Bank {
    cluster: SimulatedCluster,
    habits: Watched<Habits>,
    /// For the clients of each instance, the payments that were committed, and those of unknown outcome.
    tallies: Arc<Mutex<[(i64, i64); INSTANCES as usize]>>,
    /// Each payment's instance, tenant and wait.
    waits: Arc<Mutex<Vec<(u16, i64, Duration)>>>,
}

impl Bank {
    async fn open(
        world: &World,
        vary: fn(&mut conclave_routing::Settings),
    ) -> (Self, Vec<Task<()>>) {
        Self::open_with_logs_of(world, LOG_BYTES, vary).await
    }

    async fn open_with_logs_of(
        world: &World,
        log_bytes: u64,
        vary: fn(&mut conclave_routing::Settings),
    ) -> (Self, Vec<Task<()>>) {
        Self::open_with(world, log_bytes, |it| vary(&mut it.routing)).await
    }

    async fn open_with(
        world: &World,
        log_bytes: u64,
        vary: impl FnOnce(&mut Settings),
    ) -> (Self, Vec<Task<()>>) {
        world.configure(|settings| settings.buggify = false);
        let mut settings = Settings::varied(world, 2048);
        settings.pages = conclave_pages::testing::Setup::small(2048).pages;
        settings.pages.redo.capacity_bytes = log_bytes;
        (settings.routing.split_rate, settings.routing.standby) =
            (Some(50), WarmSparePolicy::Always);
        (settings.tree.spare_pages, settings.tree.batch_pages) = (32, 16);
        settings.compaction.delta_bytes = 16 << 10;
        vary(&mut settings);
        let cluster = SimulatedCluster::start(world, INSTANCES, 4, settings).await;
        assert_eq!(ask(&mut connect(&cluster, 1).await.unwrap(), SCHEMA).await.error, None);
        let (habits, tallies, waits) = Default::default();
        let bank = Self { cluster, habits, tallies, waits };
        let seats = (1..=INSTANCES).flat_map(|it| (0..TENANTS).map(move |tenant| (it, tenant)));
        let clients = seats.map(|seat| world.runtime().spawn_owned(bank.clone().keep_paying(seat)));
        (bank.clone(), clients.collect())
    }

    /// Through its own instance, or else the next.
    async fn keep_paying(self, seat @ (own, _): (u16, i64)) {
        let world = &self.cluster.world;
        for instance in [own, own % INSTANCES + 1].into_iter().cycle() {
            world.sleep(100 * MILLISECOND).await;
            if self.habits.get().is_closed {
                return;
            }
            let Ok(mut connection) = connect(&self.cluster, instance).await else { continue };
            while !self.habits.get().is_closed && self.pay(&mut connection, instance, seat).await {}
        }
    }

    /// Returns whether the connection is of further use.
    async fn pay(
        &self,
        connection: &mut Connection,
        instance: u16,
        (own, tenant): (u16, i64),
    ) -> bool {
        let (world, habits) = (&self.cluster.world, self.habits.get());
        let any = |count: i64| world.random_in(0..count as u64) as i64;
        let (count, sent, fifth) = (if habits.mixes { 8 } else { 1 }, world.elapsed(), own - 1);
        for _ in 0..count {
            let tenant = if habits.mixes { any(TENANTS) } else { tenant };
            let other = if world.chance(habits.crossing) { any(TENANTS) } else { tenant };
            let other = habits.favourite.filter(|_| other != tenant).unwrap_or(other);
            let arguments = [tenant, 5 * any(10) + i64::from(fifth), other, any(50)];
            connection.queue(&[Statement::new("CALL pay($1, $2, $3, $4)", &arguments)]);
        }
        for later in (0..count).rev() {
            let reply = connection.reply().await;
            let (committed, unknown) = &mut self.tallies.lock()[usize::from(fifth)];
            *unknown += match reply.as_ref().map(code) {
                Ok(None) => {
                    *committed += 1;
                    continue;
                }
                Ok(Some(DRAINED)) => 0,
                Ok(Some("57P03")) => later,
                Ok(Some("08007")) | Err(_) => later + 1,
                Ok(Some(code)) => panic!("a payment failed with {code}"),
            };
            return false;
        }
        self.waits.lock().push((instance, tenant, world.elapsed() - sent));
        world.sleep(world.random_duration(Duration::ZERO..120 * MILLISECOND) * count as u32).await;
        true
    }

    async fn homes_when(
        &self,
        limit: u32,
        will_do: impl Fn(&[HomeStatus]) -> bool,
    ) -> Vec<HomeStatus> {
        let world = &self.cluster.world;
        let end = world.elapsed() + limit * SECOND;
        loop {
            let homes = self.cluster.status().await.homes;
            if will_do(&homes) {
                return homes;
            }
            assert!(world.elapsed() < end, "{homes:?}");
            world.sleep(200 * MILLISECOND).await;
        }
    }

    /// Waits until each instance has some of the ranges, and a standby.
    async fn spread(&self) -> Vec<HomeStatus> {
        let is_ready = |it: &&HomeStatus| {
            it.standby.is_some() && it.groups.iter().any(|it| it.ranges.is_some())
        };
        self.homes_when(30, |homes| homes.iter().filter(is_ready).count() == usize::from(INSTANCES))
            .await
    }

    /// Those of whose accounts it is the home of most.
    async fn tenants_of(&self, instance: u16) -> BTreeSet<i64> {
        let stack = self.cluster.stack(instance).unwrap();
        let mut names = stack.engine.names_of_trees().into_iter();
        let (tree, _) = names.find(|it| it.1 == "accounts").unwrap();
        let mut reader = stack.database.begin();
        reader.use_snapshot().await.unwrap();
        let all = Cursor::new(tree, &[], None, Direction::Forward, Intent::Read);
        let rows = drain(&mut reader, all, 500).await.unwrap();
        let is_own = |key: &[u8]| stack.router.other_owner(tree, key).is_none();
        let tenants = (0..).zip(rows.chunks(50));
        tenants
            .filter(|(_, rows)| rows.iter().filter(|it| is_own(&it.0)).count() > 25)
            .map(|it| it.0)
            .collect()
    }

    /// Makes a round trip between any two instances longer.
    fn part_instances_by(&self, delay: Duration) {
        let (world, nodes) = (&self.cluster.world, self.cluster.nodes());
        for (place, one) in nodes.iter().enumerate() {
            for other in &nodes[..place] {
                world.delay_path(one, other, NetworkPath::Mesh, delay..delay + MILLISECOND);
            }
        }
    }

    async fn strike(&self, victim: u16, failure: Failure) {
        match failure {
            Failure::Kill => self.cluster.node(victim).kill(),
            Failure::Pause => self.cluster.node(victim).pause(),
            Failure::Drain => self.cluster.stop(victim, Stop::Drain).await,
        }
    }

    /// Checks the books, and returns how many outcomes were unknown.
    async fn close(&self, clients: Vec<Task<()>>) -> i64 {
        let world = &self.cluster.world;
        world.heal_and_demand(PATIENCE, self.cluster.whole()).await;
        self.habits.update(|it| it.is_closed = true);
        join_all(clients).await;
        world.sleep(3 * SECOND).await;
        let (mut connection, tallies) =
            (connect(&self.cluster, 1).await.unwrap(), *self.tallies.lock());
        for (fifth, (committed, unknown)) in tallies.into_iter().enumerate() {
            let books = format!(
                "SELECT sum(paid) FROM accounts WHERE id % 5 = {fifth};
                 SELECT count(*) FROM entries WHERE account % 5 = {fifth};
                 SELECT sum(paid - got) FROM accounts"
            );
            let found = ask(&mut connection, &books).await.results.concat().concat();
            let told = committed..=committed + unknown;
            let is_right =
                matches!(found[..], [paid, entries, 0] if paid == entries && told.contains(&paid));
            assert!(is_right, "the books are wrong: {found:?}, {told:?}");
        }
        let session = Session::attach(&world.runtime(), &self.cluster.deployment, None).await;
        assert!(session.unwrap().check(false).await.unwrap().sound);
        tallies.iter().map(|it| it.1).sum()
    }
}

#[test]
fn tenants_get_homes_that_commit_and_flush_their_ranges_until_they_pay_each_other() {
    simulate(0..2, |world| async move {
        let (bank, clients) = Bank::open(&world, |_| ()).await;
        bank.habits.update(|it| it.crossing = 0.03);
        bank.spread().await;
        world.sleep(2 * SECOND).await;
        let counts = |id| {
            let it = bank.cluster.stack(id).unwrap();
            [
                it.router.statistics().commits,
                it.pages.statistics().transfers_in,
                it.compactor.statistics().flushes,
            ]
        };
        let before = Vec::from_iter((1..=INSTANCES).map(counts));
        world.sleep(8 * SECOND).await;
        for (new, old) in (1..=INSTANCES).map(counts).zip(before) {
            let rise @ [commits, pages, flushes] = std::array::from_fn(|it| new[it] - old[it]);
            assert!(commits > 500 && pages < commits / 3 && flushes > 0, "{rise:?}");
        }
        bank.habits.update(|it| it.crossing = 1.0);
        bank.homes_when(2, |homes| homes.len() == 1).await;
        assert_eq!(bank.close(clients).await, 0);
    })
    .assert_reached(&[
        "placement: a group's keys were divided",
        "tree: a leaf was split at a border",
    ]);
}

/// Each such payment writes three leaves of its own tenant, and one of the other.
async fn all_tenants_pay_one(world: World) {
    let (bank, clients) = Bank::open(&world, |it| it.always_divide = true).await;
    bank.spread().await;
    bank.habits.update(|it| (it.crossing, it.favourite) = (0.6, Some(3)));
    world.sleep(3 * SECOND).await;
    let counts = || {
        let of = |id| bank.cluster.stack(id).unwrap().router.statistics().commits;
        Vec::from_iter((1..=INSTANCES).map(of))
    };
    let before = counts();
    world.sleep(2 * SECOND).await;
    let rises = Vec::from_iter(counts().iter().zip(before).map(|(new, old)| new - old));
    let (most, all) = (*rises.iter().max().unwrap(), rises.iter().sum::<u64>());
    assert!(2 * most > all, "the busy leaf goes to its payments: {rises:?}");
    let victim = 1 + rises.iter().position(|&it| it == most).unwrap() as u16;
    bank.strike(victim, FAILURES[world.seed() as usize % 3]).await;
    world.sleep(4 * SECOND).await;
    bank.cluster.node(victim).restart();
    bank.close(clients).await;
}

#[test]
fn payments_that_cross_go_to_the_home_of_a_busy_leaf_and_outlive_it() {
    simulate(0..3, all_tenants_pay_one);
    catch_bug_by(Bug("CrossingIgnoresBusyLeaves"), &["goes to its"], 0..3, all_tenants_pay_one);
}

async fn pages_move_slowly(world: World) {
    let (bank, clients) = Bank::open(&world, |_| ()).await;
    bank.spread().await;
    bank.part_instances_by(40 * MILLISECOND);
    bank.habits.update(|it| it.crossing = 0.12);
    world.sleep(8 * SECOND).await;
    let (homes, gathered) =
        (bank.cluster.status().await.homes, world.probe_count("placement: spreading did not pay"));
    assert!(homes.len() == 1 && gathered == 1, "slower homes were kept: {homes:?}");
    world.sleep(3 * SECOND).await;
    let homes = bank.homes_when(0, |homes| homes.len() == 1).await;
    assert_eq!(homes[0].groups[0].restraint, Some(Restraint::FoughtOver));
    assert_eq!(bank.close(clients).await, 0);
}

#[test]
fn tenants_go_back_to_the_hub_if_their_homes_settle_less() {
    simulate(0..2, pages_move_slowly);
    catch_bug_by(Bug("SpreadingIsNeverJudged"), &["slower homes"], 0..3, pages_move_slowly);
}

/// A payment needs several leaves at once, and lets go of those that it has whenever another is late.
#[test]
#[should_panic(expected = "has starved")]
fn known_issue_no_payment_starves_for_leaves_that_move_slowly() {
    simulate([0], |world| async move {
        let (bank, _clients) = Bank::open(&world, |it| it.always_divide = true).await;
        bank.spread().await;
        bank.part_instances_by(80 * MILLISECOND);
        bank.habits.update(|it| it.crossing = 0.8);
        bank.waits.lock().clear();
        world.sleep(20 * SECOND).await;
        let longest = bank.waits.lock().iter().map(|it| it.2).max().unwrap();
        assert!(longest < 2 * SECOND, "a payment has starved for {longest:?}");
    });
}

/// Each call of the pipeline waits for a leaf of another home, and its own home is far behind.
async fn a_pipeline_crosses_behind_a_queue(world: World) {
    let vary = |it: &mut Settings| {
        // No leaf is busy enough to draw a call away.
        (it.routing.always_divide, it.routing.hot_writes_per_second) = (true, 60);
        it.compaction.tick = 2 * SECOND;
    };
    let (bank, clients) = Bank::open_with(&world, LOG_BYTES, vary).await;
    let home = bank.spread().await[1].instance.0;
    let own = bank.tenants_of(home).await;
    let tenant = *own.first().unwrap();
    // A chain that lacks more would send for all at once.
    let others = Vec::from_iter((0..TENANTS).filter(|it| !own.contains(it)).step_by(2).take(3));
    let origin = home % INSTANCES + 1;
    let mut connection = connect(&bank.cluster, origin).await.unwrap();
    let mut pay = async |payees: &[i64]| {
        let sent = world.elapsed();
        for &other in payees {
            let arguments = [tenant, i64::from(origin - 1), other, 25];
            connection.queue(&[Statement::new("CALL pay($1, $2, $3, $4)", &arguments)]);
        }
        for _ in payees {
            assert_eq!(connection.reply().await.unwrap().error, None);
            bank.tallies.lock()[usize::from(origin - 1)].0 += 1;
        }
        world.elapsed() - sent
    };
    for _ in 0..5 {
        pay(&[tenant]).await;
    }
    bank.part_instances_by(60 * MILLISECOND);
    let router = bank.cluster.stack(home).unwrap().router;
    let throttle = world.runtime().spawn_owned({
        let world = world.clone();
        async move {
            loop {
                // Each tick of compaction opens it for a moment.
                router.admit_at_most(Some(0.0));
                world.sleep(10 * MILLISECOND).await;
            }
        }
    });
    world.sleep(100 * MILLISECOND).await;
    // Ranges may move meanwhile, and so end a chain too.
    let mut waited = Duration::MAX;
    for _ in 0..3 {
        // Its answer comes just after the queue has closed again.
        pay(&[tenant]).await;
        waited = waited.min(pay(&others).await);
    }
    assert!(
        waited < 3500 * MILLISECOND,
        "{} calls queued again and again for {waited:?}",
        others.len()
    );
    drop(throttle);
    bank.cluster.stack(home).unwrap().router.admit_at_most(None);
    assert_eq!(bank.close(clients).await, 0);
}

#[test]
fn a_pipeline_does_not_queue_again_for_each_leaf_that_it_waits_for() {
    simulate(0..2, a_pipeline_crosses_behind_a_queue);
    let bug = Bug("ChainsIgnoreTheirQueue");
    catch_bug_by(bug, &["again and again"], 0..6, a_pipeline_crosses_behind_a_queue);
}

#[derive(Clone, Copy)]
enum Failure {
    Kill,
    Pause,
    Drain,
}

const FAILURES: [Failure; 3] = [Failure::Kill, Failure::Pause, Failure::Drain];

async fn a_home_of_ranges_fails(world: World, failure: Failure, log_bytes: u64) {
    let (bank, clients) = Bank::open_with_logs_of(&world, log_bytes, |_| ()).await;
    bank.spread().await;
    world.sleep(4 * SECOND).await;
    let victim = bank.spread().await[world.seed() as usize % 2].instance.0;
    let own = bank.tenants_of(victim).await;
    assert!((1..=4).contains(&own.len()), "it has {own:?}");
    bank.waits.lock().clear();
    bank.strike(victim, failure).await;
    world.sleep(3500 * MILLISECOND).await;
    let earlier = bank.waits.lock().len();
    world.sleep(500 * MILLISECOND).await;
    let waits = bank.waits.lock().clone();
    let long = waits.iter().filter(|it| it.0 != victim && it.2 >= 100 * MILLISECOND);
    let held_up = BTreeSet::from_iter(long.map(|it| it.1));
    assert!(held_up.is_subset(&own), "other homes' tenants waited: {held_up:?}, for {own:?}");
    // A payment that is still waiting is not among those.
    let paying = BTreeSet::from_iter(waits[earlier..].iter().map(|it| (it.0, it.1)));
    for instance in (1..=INSTANCES).filter(|&it| it != victim) {
        assert!((0..TENANTS).all(|it| paying.contains(&(instance, it))), "only {paying:?} pay");
    }
    bank.homes_when(0, |homes| homes.len() == usize::from(INSTANCES) - 1).await;
    bank.cluster.node(victim).restart();
    world.heal_and_demand(PATIENCE, bank.spread()).await;
    bank.close(clients).await;
}

#[test]
fn a_home_of_ranges_that_fails_holds_up_only_its_own_tenants() {
    simulate(0..6, |world| {
        a_home_of_ranges_fails(world.clone(), FAILURES[world.seed() as usize % 3], LOG_BYTES)
    })
    .assert_reached(&["placement: a division was inherited", "placement: another home drained"]);
}

#[test]
fn a_silent_home_holds_up_no_others_with_logs_of_half_the_size() {
    simulate(0..6, |world| a_home_of_ranges_fails(world, Failure::Pause, LOG_BYTES / 2));
}

/// No checkpoint ends while a member is silent, so no log is cut.
#[test]
fn a_silent_home_holds_up_no_others_whose_logs_are_small() {
    simulate(0..6, |world| a_home_of_ranges_fails(world, Failure::Pause, LOG_BYTES / 4));
}

/// Other homes still hold passes of the old term then. Every other lock outlasts the time after which a domain is idle.
#[test]
fn a_row_lock_holds_that_is_taken_just_as_its_domain_is_vacated() {
    const VACATED: &str = "locks: vacated an idle domain";
    simulate(0..3, |world| async move {
        let (bank, clients) = Bank::open(&world, |it| it.always_divide = true).await;
        bank.spread().await;
        for round in 0..8 {
            let any = || 1 + world.random_in(0..INSTANCES.into()) as u16;
            let mut clerk = connect(&bank.cluster, any()).await.unwrap();
            let mut rival = connect(&bank.cluster, any()).await.unwrap();
            let count = world.probe_count(VACATED);
            world.until(5 * SECOND, || round == 0 || world.probe_count(VACATED) > count).await;
            world.sleep(world.random_duration(Duration::ZERO..4 * MILLISECOND)).await;
            let tenant = world.random_in(0..TENANTS as u64);
            let read = format!("SELECT paid FROM accounts WHERE tenant = {tenant} ORDER BY id");
            let locked = ask(&mut clerk, &format!("BEGIN; {read} FOR UPDATE")).await;
            assert_eq!((code(&locked), locked.results.concat().len()), (None, 50));
            world.sleep([200, 1700][round % 2] * MILLISECOND).await;
            let refused = ask(&mut rival, &format!("{read} FOR UPDATE NOWAIT")).await;
            assert_eq!(code(&refused), Some("55P03"));
            assert_eq!(ask(&mut rival, &read).await.results.concat(), locked.results.concat());
            assert_eq!(ask(&mut clerk, "COMMIT").await.error, None);
        }
        assert_eq!(bank.close(clients).await, 0);
    });
}

/// Its key is costly enough to be sent along with a chain. A call that ran twice would find it taken.
const TURNS: &str = "
    CREATE TABLE turns (tenant int, name text, line bigint, turn bigint, PRIMARY KEY (tenant, name));
    CREATE PROCEDURE take_turn(own bigint, l bigint, t bigint) LANGUAGE plpgsql AS $$
    BEGIN
        UPDATE accounts SET got = got + 1 WHERE tenant = own AND id = t % 50;
        UPDATE accounts SET got = got - 1 WHERE tenant = own AND id = l % 50;
        INSERT INTO turns VALUES (own, md5(l::text || '/' || t::text), l, t);
    END $$";

/// The numbered calls of one connection.
#[derive(Clone, Copy, Debug, Default)]
struct Line {
    sent: i64,
    committed: i64,
    /// Later calls may commit after one that was refused.
    was_refused: bool,
}

async fn keep_taking_turns(bank: Bank, instance: u16, lines: Arc<Mutex<Vec<Line>>>) {
    let world = &bank.cluster.world;
    'lines: while !bank.habits.get().is_closed {
        world.sleep(100 * MILLISECOND).await;
        let Ok(mut connection) = connect(&bank.cluster, instance).await else { continue };
        let number = lines.lock().len();
        lines.lock().push(Line::default());
        let mut line = Line::default();
        loop {
            while line.sent < line.committed + 8 && !bank.habits.get().is_closed {
                let tenant = world.random_in(0..TENANTS as u64) as i64;
                for _ in 0..world.random_in(1..4) {
                    line.sent += 1;
                    let arguments = [tenant, number as i64, line.sent];
                    connection.queue(&[Statement::new("CALL take_turn($1, $2, $3)", &arguments)]);
                }
            }
            lines.lock()[number] = line;
            if line.committed == line.sent {
                return;
            }
            match connection.reply().await.as_ref().map(code) {
                Ok(None) => line.committed += 1,
                Ok(Some("57P03")) => break lines.lock()[number].was_refused = true,
                Ok(Some(DRAINED)) => break lines.lock()[number].sent = line.committed,
                Ok(Some("08007")) | Err(_) => continue 'lines,
                Ok(Some(code)) => panic!("a call failed with {code}"),
            }
        }
    }
}

#[test]
fn the_calls_of_a_pipeline_commit_once_and_in_order_while_their_homes_fail() {
    const COUNTS: &str = "SELECT line, count(*), max(turn) FROM turns GROUP BY line";
    simulate(0..6, |world| async move {
        let (bank, mut clients) = Bank::open(&world, |it| it.always_divide = true).await;
        assert_eq!(ask(&mut connect(&bank.cluster, 1).await.unwrap(), TURNS).await.error, None);
        let lines = Arc::<Mutex<Vec<Line>>>::default();
        clients.extend((1..=INSTANCES).map(|instance| {
            world.runtime().spawn_owned(keep_taking_turns(bank.clone(), instance, lines.clone()))
        }));
        let victim = bank.spread().await[world.seed() as usize % 2].instance.0;
        let mut auditor = connect(&bank.cluster, victim % INSTANCES + 1).await.unwrap();
        let mut seen = Vec::new();
        let mut audit = async || {
            let reply = ask(&mut auditor, COUNTS).await;
            assert_eq!(reply.error, None);
            seen.extend(reply.results.concat());
            reply.results.concat()
        };
        for round in 0..8 {
            if round == 4 {
                bank.strike(victim, FAILURES[world.seed() as usize % 3]).await;
                world.sleep(4 * SECOND).await;
            }
            audit().await;
        }
        bank.cluster.node(victim).restart();
        bank.close(clients).await;
        let (last, lines) = (audit().await, lines.lock().clone());
        for row in seen {
            let line = lines[row[0] as usize];
            assert!(row[1] == row[2] || line.was_refused, "a call overtook another: {row:?}");
        }
        for (number, line) in (0..).zip(lines) {
            let count = last.iter().find(|row| row[0] == number).map_or(0, |row| row[1]);
            assert!((line.committed..=line.sent).contains(&count), "{count} calls of {line:?}");
        }
    })
    .assert_reached(&[
        "sql: another home ended a chain",
        "sql: a chain took its predictions along",
        "placement: another home died, and its standby was ready",
        "placement: a division was inherited",
    ]);
}

#[test]
fn a_row_lock_holds_at_every_home_and_only_constant_locking_gathers_the_tenants() {
    simulate([0], |world| async move {
        let (bank, clients) = Bank::open(&world, |_| ()).await;
        bank.spread().await;
        let mut clerk = connect(&bank.cluster, 1).await.unwrap();
        let mut hold = async |tenant: i64| {
            let rows = format!("FROM accounts WHERE tenant = {tenant}");
            let read = format!("SELECT sum(paid) {rows}");
            assert_eq!(
                ask(&mut clerk, &format!("BEGIN; SELECT id {rows} FOR UPDATE")).await.error,
                None
            );
            let before = ask(&mut clerk, &read).await.results;
            world.sleep(50 * MILLISECOND).await;
            assert_eq!(
                ask(&mut connect(&bank.cluster, 2).await.unwrap(), &read).await.results,
                before
            );
            assert_eq!(ask(&mut clerk, "COMMIT").await.error, None);
        };
        for tenant in [0, TENANTS - 1] {
            hold(tenant).await;
            world.sleep(6 * SECOND).await;
        }
        assert_eq!(world.probe_count("placement: a division was given up"), 0);
        for tenant in (0..TENANTS).cycle().take(30) {
            hold(tenant).await;
            world.sleep(150 * MILLISECOND).await;
        }
        let homes = bank.homes_when(0, |homes| homes.len() == 1).await;
        assert_eq!(homes[0].groups[0].restraint, Some(Restraint::RowLocks));
        assert_eq!(bank.close(clients).await, 0);
    });
}

#[test]
fn a_few_pipelines_that_mix_tenants_gather_them() {
    simulate([0], |world| async move {
        let (bank, clients) = Bank::open(&world, |_| ()).await;
        bank.spread().await;
        bank.habits.update(|it| it.mixes = true);
        let homes = bank.homes_when(3, |homes| homes.len() == 1).await;
        assert_eq!(homes[0].groups[0].restraint, Some(Restraint::Pipelines));
        assert_eq!(bank.close(clients).await, 0);
    });
}

#[test]
fn many_pipelines_that_mix_tenants_are_served_by_all_homes() {
    simulate([0], |world| async move {
        let (bank, clients) = Bank::open(&world, |it| it.spread_pipelines = 0).await;
        bank.habits.update(|it| it.mixes = true);
        bank.spread().await;
        assert_eq!(bank.close(clients).await, 0);
    })
    .assert_reached(&["sql: another home ended a chain"]);
}

#[test]
fn a_lone_busy_home_sheds_its_clients_and_takes_them_again_once_it_is_idle() {
    simulate(0..2, |world| async move {
        let (bank, clients) =
            Bank::open(&world, |it| (it.split_rate, it.shed_rate) = (None, Some(200))).await;
        bank.habits.update(|it| it.mixes = world.seed() == 1);
        world.sleep(5 * SECOND).await;
        let hub = bank.cluster.status().await.homes[0].instance.0;
        bank.waits.lock().clear();
        world.sleep(SECOND).await;
        let waits = bank.waits.lock().clone();
        assert!(waits.len() > 50 && waits.iter().all(|it| it.0 != hub));
        assert!(connect(&bank.cluster, hub).await.is_err());
        assert_eq!(bank.close(clients).await, 0);
        assert!(connect(&bank.cluster, hub).await.is_ok());
    });
}

#[test]
fn a_home_sheds_no_session_that_would_lose_something_by_it() {
    simulate([0], |world| async move {
        let (bank, clients) =
            Bank::open(&world, |it| (it.split_rate, it.shed_rate) = (None, Some(200))).await;
        let hub = bank.homes_when(5, |homes| homes.len() == 1).await[0].instance.0;
        let mut keepers = Vec::new();
        for (take, give_up) in [
            ("SELECT count(*) FROM (SELECT pg_advisory_lock(7)) it", Some("DISCARD ALL")),
            ("LISTEN news", Some("UNLISTEN news")),
            ("DECLARE kept CURSOR WITH HOLD FOR SELECT 1", Some("CLOSE kept")),
            ("CREATE TEMPORARY TABLE notes (id int)", None),
        ] {
            let mut keeper = connect(&bank.cluster, hub).await.unwrap();
            assert_eq!(ask(&mut keeper, take).await.error, None);
            keepers.push((keeper, take, give_up));
        }
        world.sleep(6 * SECOND).await;
        assert!(connect(&bank.cluster, hub).await.is_err());
        let mut rival = connect(&bank.cluster, hub % INSTANCES + 1).await.unwrap();
        let taken = ask(&mut rival, "SELECT pg_try_advisory_lock(7)::int").await.results;
        assert_eq!(taken, [[[0]]], "a lock was taken from its holder");
        for (mut keeper, take, give_up) in keepers {
            assert_eq!(ask(&mut keeper, "SELECT 1").await.error, None, "after {take}");
            if let Some(give_up) = give_up {
                assert_eq!(ask(&mut keeper, give_up).await.error, None);
                assert_eq!(code(&ask(&mut keeper, "SELECT 1").await), Some(DRAINED));
            }
        }
        assert_eq!(bank.close(clients).await, 0);
    });
}
