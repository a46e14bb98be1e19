//! Unrelated ledgers on homes of their own.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use conclave_instance::admin::Session;
use conclave_instance::testing::SimulatedCluster;
use conclave_instance::{Settings, Stack, Stop};
use conclave_routing::WarmSparePolicy;
use conclave_runtime::{Bug, Task, Watched};
use conclave_simulator::{LinkQuality, World, catch_bug_by, simulate};
use futures::future::join_all;
use parking_lot::Mutex;

use crate::connection::{DRAINED, Statement};
use crate::drains::{ask, code, connect};
use crate::faults::Faults;
use crate::run::{MILLISECOND, PATIENCE, SECOND, scenario_with};
use crate::shape::Shape;

pub fn with_homes(world: &World) -> Shape {
    let mut shape = Shape::draw(world);
    shape.layout.instances = shape.layout.instances.clamp(3, 5);
    (shape.shelves, shape.players, shape.backs_up) = (2, 2, world.seed().is_multiple_of(2));
    let routing = &mut shape.settings.routing;
    (routing.forwarding, routing.split_rate, routing.hot_writes_per_second) = (true, Some(1), 1);
    (routing.standby, routing.placement_interval) = (WarmSparePolicy::Always, 50 * MILLISECOND);
    shape
}

async fn homes_are_struck(world: World) {
    let shape = with_homes(&world);
    scenario_with(world, shape, Faults::strike_homes).await;
}

#[test]
fn any_instances_may_die_while_trees_move() {
    simulate(0..16, homes_are_struck).assert_reached(&[
        "placement: a group was moved",
        "placement: a group was gathered",
        "placement: another home died",
        "placement: another home died, and its standby was ready",
    ]);
}

/// As many as there are instances.
const LEDGERS: u16 = 4;
const ACCOUNTS: u64 = 20;

#[derive(Clone, Copy, Default)]
struct Tally {
    committed: i64,
    unknown: i64,
}

/// A client for each ledger on each instance. Each has its own quarter of the accounts.
#[derive(Clone)]
struct Bank {
    cluster: SimulatedCluster,
    is_closed: Watched<bool>,
    /// Whether each payment also changes the next ledger.
    crosses: Watched<bool>,
    /// Each payment's instance, ledger and wait.
    waits: Arc<Mutex<Vec<(u16, u16, Duration)>>>,
}

impl Bank {
    async fn open(world: &World, shares_a_sequence: bool) -> (Self, Vec<Task<Tally>>) {
        world.configure(|settings| settings.buggify = false);
        let mut settings = Settings::varied(world, 2048);
        settings.pages = conclave_pages::testing::Setup::small(2048).pages;
        settings.pages.redo.capacity_bytes = 4 << 20;
        (settings.routing.split_rate, settings.routing.standby) =
            (Some(50), WarmSparePolicy::Always);
        (settings.tree.spare_pages, settings.tree.batch_pages) = (32, 16);
        settings.compaction.delta_bytes = 16 << 10;
        let cluster = SimulatedCluster::start(world, LEDGERS, 4, settings).await;
        let mut connection = connect(&cluster, 1).await.unwrap();
        for n in 0..LEDGERS {
            let sequence = if shares_a_sequence { 0 } else { n };
            let schema = format!(
                "CREATE SEQUENCE numbers_{n};
                 CREATE TABLE accounts_{n} (id bigint PRIMARY KEY, paid bigint, seen bigint);
                 CREATE TABLE entries_{n} (number bigint PRIMARY KEY, account bigint);
                 CREATE INDEX ON entries_{n} (account);
                 INSERT INTO accounts_{n} SELECT i, 0, 0 FROM generate_series(0, {ACCOUNTS}) i;
                 CREATE PROCEDURE pay_{n}(payer bigint) LANGUAGE plpgsql AS $$ BEGIN
                     UPDATE accounts_{n} SET paid = paid + 1 WHERE id = payer;
                     INSERT INTO entries_{n} VALUES (nextval('numbers_{sequence}'), payer);
                 END $$"
            );
            assert_eq!(ask(&mut connection, &schema).await.error, None);
        }
        let (is_closed, crosses, waits) = Default::default();
        let bank = Self { cluster, is_closed, crosses, waits };
        let start = |n| world.runtime().spawn_owned(bank.clone().pay(1 + n / LEDGERS, n % LEDGERS));
        let clients = (0..LEDGERS * LEDGERS).map(start).collect();
        (bank, clients)
    }

    async fn pay(self, instance: u16, ledger: u16) -> Tally {
        let (world, mut tally) = (&self.cluster.world, Tally::default());
        while !self.is_closed.get() {
            world.sleep(100 * MILLISECOND).await;
            let Ok(mut connection) = connect(&self.cluster, instance).await else { continue };
            while !self.is_closed.get() {
                let (account, next) = (
                    [world.random_in(0..ACCOUNTS) as i64 / 4 * 4 + i64::from(instance) - 1],
                    (ledger + 1) % LEDGERS,
                );
                let mut payment = vec![Statement::new(&format!("CALL pay_{ledger}($1)"), &account)];
                let crossing = format!("UPDATE accounts_{next} SET seen = seen + 1 WHERE id = $1");
                payment.extend(self.crosses.get().then(|| Statement::new(&crossing, &account)));
                let sent = world.elapsed();
                match connection.query(&payment).await.as_ref().map(code) {
                    Ok(None) => tally.committed += 1,
                    Ok(Some(DRAINED | "57P03")) => break,
                    Ok(Some("08007")) | Err(_) => {
                        tally.unknown += 1;
                        break;
                    }
                    Ok(Some(code)) => panic!("a payment failed with {code}"),
                }
                self.waits.lock().push((instance, ledger, world.elapsed() - sent));
                world.sleep(world.random_duration(Duration::ZERO..60 * MILLISECOND)).await;
            }
        }
        tally
    }

    /// Each ledger's home and its standby, as `status` gives them.
    async fn homes(&self) -> Option<Vec<(u16, Option<u16>)>> {
        let homes = self.cluster.status().await.homes;
        let of_ledger = |n| {
            let has_it = |it: &[String]| it.contains(&format!("accounts_{n}"));
            let home = homes.iter().find(|it| it.groups.iter().any(|it| has_it(&it.relations)))?;
            Some((home.instance.0, home.standby.map(|it| it.0)))
        };
        (0..LEDGERS).map(of_ledger).collect()
    }

    /// Waits until the ledgers have so many homes, each with its standby.
    async fn spread_over(&self, count: u16) -> Vec<(u16, Option<u16>)> {
        loop {
            if let Some(homes) = self.homes().await
                && BTreeSet::from_iter(&homes).len() == usize::from(count)
                && homes.iter().all(|it| it.1.is_some())
            {
                return homes;
            }
            self.cluster.world.sleep(200 * MILLISECOND).await;
        }
    }

    /// By how much each instance's `count` rises in the next seconds.
    async fn rise<const N: usize>(
        &self,
        seconds: u32,
        count: fn(Stack) -> [u64; N],
    ) -> Vec<[u64; N]> {
        let counts = || (1..=LEDGERS).map(|id| count(self.cluster.stack(id).unwrap()));
        let before = Vec::from_iter(counts());
        self.cluster.world.sleep(seconds * SECOND).await;
        counts().zip(before).map(|(new, old)| std::array::from_fn(|i| new[i] - old[i])).collect()
    }

    /// Checks the books, and returns how many outcomes were unknown to the clients of each instance.
    async fn close(&self, clients: Vec<Task<Tally>>) -> Vec<i64> {
        let world = &self.cluster.world;
        world.heal_and_demand(PATIENCE, self.cluster.whole()).await;
        self.is_closed.set(true);
        let tallies = Vec::from_iter(join_all(clients).await.into_iter().flatten());
        let mut connection = connect(&self.cluster, 1).await.unwrap();
        for (client, tally) in (0..).zip(&tallies) {
            let (own, n) = (client / LEDGERS, client % LEDGERS);
            let books = format!(
                "SELECT sum(paid) FROM accounts_{n} WHERE id % 4 = {own};
                 SELECT count(*) FROM entries_{n} WHERE account % 4 = {own}"
            );
            let [paid, entries] = ask(&mut connection, &books).await.results.concat().concat()[..]
            else {
                panic!("the books cannot be read");
            };
            let told = tally.committed..=tally.committed + tally.unknown;
            assert!(
                paid == entries && told.contains(&paid),
                "the books are wrong: {paid}, {entries}, {told:?}"
            );
        }
        let session = Session::attach(&world.runtime(), &self.cluster.deployment, None).await;
        assert!(session.unwrap().check(false).await.unwrap().sound);
        tallies.chunks(LEDGERS.into()).map(|it| it.iter().map(|it| it.unknown).sum()).collect()
    }
}

#[test]
fn each_ledger_gets_a_home_that_commits_and_flushes_it_until_they_are_used_together() {
    simulate(0..3, |world| async move {
        let (bank, clients) = Bank::open(&world, false).await;
        world.within(15 * SECOND, bank.spread_over(LEDGERS)).await;
        let work = bank.rise(8, |it| {
            [
                it.router.statistics().commits,
                it.pages.statistics().transfers_in,
                it.compactor.statistics().flushes,
            ]
        });
        for [commits, pages, flushes] in work.await {
            assert!(
                commits > 600 && pages < commits / 10 && flushes > 0,
                "{commits} {pages} {flushes}"
            );
        }
        bank.crosses.set(true);
        world.sleep(2 * SECOND).await;
        assert_eq!(BTreeSet::from_iter(bank.homes().await.unwrap()).len(), 1);
        assert_eq!(bank.close(clients).await, [0; 4]);
    })
    .assert_reached(&["sequences: followed the traffic"]);
}

/// Each ledger's payments come to read a table of their own that lies in runs.
async fn homes_read_cold_rows(world: World) {
    const CARDS: u64 = 1500;
    let (bank, clients) = Bank::open(&world, false).await;
    let mut connection = connect(&bank.cluster, 1).await.unwrap();
    for n in 0..LEDGERS {
        let schema = format!("CREATE TABLE cards_{n} (id bigint PRIMARY KEY, name text)");
        let rows = format!(
            "INSERT INTO cards_{n} SELECT i, md5(i::text) || md5((-i)::text) FROM generate_series(1, {CARDS}) i"
        );
        for statement in [schema, rows] {
            assert_eq!(ask(&mut connection, &statement).await.error, None);
        }
        let stack = bank.cluster.stack(1).unwrap();
        let tree = stack.engine.latest_catalog().table(&format!("cards_{n}")).unwrap().storage_id();
        // A rival may have come first.
        _ = stack.compactor.flush(tree).await;
    }
    world.within(15 * SECOND, bank.spread_over(LEDGERS)).await;
    world.sleep(3 * SECOND).await;
    let counts = || {
        [
            "sql: a home read the runs ahead for a chain",
            "sql: an origin read the runs ahead for a chain",
        ]
        .map(|probe| world.probe_count(probe))
    };
    let before = counts();
    let read = async |client: u16| {
        let (n, instance) = (client % LEDGERS, 1 + client / LEDGERS);
        let mut connection = connect(&bank.cluster, instance).await.unwrap();
        let update = format!("UPDATE accounts_{n} SET seen = seen + 1 WHERE id = $1");
        let query = format!("SELECT length(name)::bigint + id FROM cards_{n} WHERE id = $1");
        for _ in 0..100 {
            let card = world.random_in(1..CARDS) as i64;
            let call =
                [Statement::new(&update, &[ACCOUNTS as i64]), Statement::new(&query, &[card])];
            let reply = connection.pipeline(&call).await.unwrap();
            assert_eq!((reply.error, reply.results.concat().concat()), (None, vec![64 + card]));
            world.sleep(30 * MILLISECOND).await;
        }
    };
    join_all((0..LEDGERS * LEDGERS).map(&read)).await;
    let [at_homes, at_origins] = std::array::from_fn(|at| counts()[at] - before[at]);
    assert!(
        at_homes > 1000 && at_origins < 100,
        "origins have read for {at_origins} calls, and homes for {at_homes}"
    );
    for n in 0..LEDGERS {
        let seen = format!("SELECT seen FROM accounts_{n} WHERE id = {ACCOUNTS}");
        assert_eq!(ask(&mut connection, &seen).await.results, [[[400]]]);
    }
    assert_eq!(bank.close(clients).await, [0; 4]);
}

#[test]
fn where_all_are_homes_each_reads_the_runs_for_its_own_payments() {
    simulate(0..2, homes_read_cold_rows);
    catch_bug_by(Bug("OriginsLookAheadForAll"), &["origins have read"], 0..2, homes_read_cold_rows);
}

#[test]
fn ledgers_that_share_a_sequence_keep_one_home_and_status_names_it_first() {
    simulate([0], |world| async move {
        let (bank, clients) = Bank::open(&world, true).await;
        world.sleep(5 * SECOND).await;
        let homes = bank.cluster.status().await.homes;
        assert_eq!((homes.len(), &homes[0].groups[0].relations[0][..]), (1, "numbers_0"));
        assert_eq!(world.probe_count("placement: a group was moved"), 0);
        bank.close(clients).await;
    });
}

#[test]
fn ledgers_that_share_a_long_pipeline_are_gathered_so_that_it_goes_as_one_chain() {
    simulate([0], |world| async move {
        let (bank, clients) = Bank::open(&world, false).await;
        world.within(15 * SECOND, bank.spread_over(LEDGERS)).await;
        let (mut gateway, until) =
            (connect(&bank.cluster, 1).await.unwrap(), world.elapsed() + 3 * SECOND);
        let cuts = || world.probe_count("sql: another home ended a chain");
        let mut cuts_before_the_last = 0;
        while world.elapsed() < until {
            cuts_before_the_last = cuts();
            for ledger in (0..LEDGERS).cycle().take(20) {
                gateway
                    .queue(&[
                        format!("UPDATE accounts_{ledger} SET seen = seen + 1 WHERE id = 1").into()
                    ]);
            }
            for _ in 0..20 {
                assert_eq!(gateway.reply().await.unwrap().error, None);
            }
            world.sleep(30 * MILLISECOND).await;
        }
        assert!(cuts() > 0 && cuts() == cuts_before_the_last);
        bank.close(clients).await;
    });
}

async fn a_home_fails(world: World) {
    let (bank, clients) = Bank::open(&world, false).await;
    world.within(15 * SECOND, bank.spread_over(LEDGERS)).await;
    world.sleep(2 * SECOND).await;
    let ledger = world.random_in(0..LEDGERS.into()) as usize;
    let (victim, standby) = bank.spread_over(LEDGERS).await[ledger];
    bank.waits.lock().clear();
    match world.seed() % 3 {
        0 => bank.cluster.node(victim).kill(),
        1 => bank.cluster.node(victim).pause(),
        _ => bank.cluster.stop(victim, Stop::Drain).await,
    }
    world.sleep(4 * SECOND).await;
    let waits = bank.waits.lock().clone().into_iter();
    let longest = waits.filter(|it| it.0 != victim && it.1 != ledger as u16).max_by_key(|it| it.2);
    assert!(longest.unwrap().2 < 100 * MILLISECOND, "beside instance {victim}: {longest:?}");
    let homes = bank.homes().await.unwrap();
    assert_eq!(Some(homes[ledger].0), standby);
    bank.cluster.node(victim).restart();
    world.heal_and_demand(30 * SECOND, bank.spread_over(LEDGERS)).await;
    let mut unknown = bank.close(clients).await;
    unknown.remove(usize::from(victim) - 1);
    assert_eq!(unknown, [0; 3]);
}

#[test]
fn a_home_that_fails_goes_to_its_standby_and_holds_up_no_other_ledger() {
    simulate(0..9, a_home_fails).assert_reached(&[
        "placement: another home died, and its standby was ready",
        "placement: another home drained",
    ]);
}

/// All homes but the hub commit payments whose answers never leave, and die together.
async fn homes_die_with_their_answers(world: World) {
    let (bank, clients) = Bank::open(&world, false).await;
    world.within(15 * SECOND, bank.spread_over(LEDGERS)).await;
    let hub = bank.cluster.status().await.homes[0].instance.0;
    let mut others = bank.cluster.nodes();
    let survivor = others.remove(usize::from(hub) - 1);
    let late = LinkQuality { delay: SECOND..2 * SECOND, loss: 0.0 };
    others.iter().for_each(|home| world.set_link_quality(home, &survivor, late.clone()));
    world.sleep(100 * MILLISECOND).await;
    world.partition(&others, &[survivor]);
    others.iter().for_each(|home| home.kill());
    world.sleep(5 * SECOND).await;
    assert_eq!(bank.close(clients).await[usize::from(hub) - 1], 0);
    assert_eq!(world.probe_count("forward: a commit was found in the dead hub's log"), 3);
}

#[test]
fn outcomes_are_found_in_the_log_of_each_dead_home() {
    simulate(0..2, homes_die_with_their_answers);
    catch_bug_by(
        Bug("OverlookDeadHubsCommits"),
        &["the books are wrong"],
        0..2,
        homes_die_with_their_answers,
    );
}
