//! However a payment is written, steady traffic stops moving pages.
//!
//! Each seed draws a routine from the ways in which programs find their accounts and post to them. Every client has
//! rising references of its own, so the one row that is easily predicted never misses its leaf.

use std::collections::BTreeSet;
use std::time::Duration;

use conclave_instance::testing::SimulatedCluster;
use conclave_instance::{Settings, Stack};
use conclave_runtime::{Bug, Task, Watched};
use conclave_simulator::{Probe, World, catch_bug_by, simulate};
use futures::future::{join, join_all};
use tokio::io::AsyncWriteExt;

use crate::connection::{DRAINED, Statement};
use crate::drains::{ask, code, connect};
use crate::run::{MILLISECOND, PATIENCE, SECOND};

const INSTANCES: u16 = 3;
const CLIENTS: u16 = 6;
const ACCOUNTS: i64 = 40;
const HISTORY: i64 = 300;

/// Each sets `one` and `other`.
const FINDINGS: [&str; 3] = [
    "one := payer; other := payee;",
    "SELECT account INTO one FROM aliases# WHERE alias = -payer;
     SELECT account INTO other FROM aliases# WHERE alias = -payee;",
    "one := (SELECT min(account) FROM aliases# WHERE alias IN (-payer, -payee));
     other := payer + payee - one;",
];

const BOOK: &str = "INSERT INTO transfers# VALUES (bank, reference, one, other)";

/// Each books the transfer and posts both legs. No walk can see through the last.
const FLOWS: [&str; 6] = [
    "BOOK; CALL post#(one, -1); CALL post#(other, 1);",
    "BOOK ON CONFLICT DO NOTHING; IF FOUND THEN CALL post#(one, -1); CALL post#(other, 1); END IF;",
    "BOOK; FOR leg IN SELECT * FROM (VALUES (one, -1), (other, 1)) l (account, gain) ORDER BY 1 LOOP
         CALL post#(leg.account, leg.gain);
     END LOOP;",
    "BOOK RETURNING debited, credited INTO leg; CALL post#(leg.debited, -1); CALL post#(leg.credited, 1);",
    "BOOK;",
    "BOOK; EXECUTE 'CALL post#($1, -1)' USING one; EXECUTE 'CALL post#($1, 1)' USING other;",
];
const BY_TRIGGER: usize = 4;
const OPAQUE: usize = 5;

/// The last only locks the account.
const POSTINGS: [&str; 3] = [
    "UPDATE accounts# SET legs = legs + 1 WHERE id = whose RETURNING legs INTO next;
     INSERT INTO entries# VALUES (whose, next, gain);",
    "WITH changed AS (UPDATE accounts# SET legs = legs + 1 WHERE id = whose RETURNING id, legs)
     INSERT INTO entries# SELECT id, legs, gain FROM changed;",
    "PERFORM FROM accounts# WHERE id = whose FOR UPDATE;
     INSERT INTO entries# VALUES (whose, nextval('numbers#'), gain);",
];

/// No walk can see through the last of these either.
const READS: [&str; 5] = [
    "SELECT sum(legs) + $1 FROM accounts#",
    "SELECT amount FROM entries# WHERE account = $1 ORDER BY number DESC LIMIT 3",
    "SELECT amount FROM entries# WHERE account = (SELECT account FROM aliases# WHERE alias = -$1)
     ORDER BY number DESC LIMIT 3",
    "SELECT amount + $1 FROM entries# ORDER BY account DESC, number DESC LIMIT 3",
    "SELECT peek#($1)",
];

#[derive(Clone, Copy, Debug)]
struct Drawn {
    finding: usize,
    flow: usize,
    posting: usize,
    read: usize,
    /// How many requests each client has in flight.
    depth: usize,
    ledgers: u16,
}

impl Drawn {
    /// Any six seeds in a row have each flow and each read.
    fn from(world: &World) -> Self {
        let any = |count: usize| world.random_in(0..count as u64) as usize;
        Self {
            finding: any(FINDINGS.len()),
            flow: world.seed() as usize % FLOWS.len(),
            posting: any(POSTINGS.len()),
            read: world.seed() as usize % READS.len(),
            depth: *world.choose(&[1, 4]),
            ledgers: 1,
        }
    }

    fn schema(self) -> String {
        let (finding, posting) = (FINDINGS[self.finding], POSTINGS[self.posting]);
        let flow = FLOWS[self.flow].replace("BOOK", BOOK);
        let trigger = "CREATE TRIGGER posts AFTER INSERT ON transfers# FOR EACH ROW EXECUTE FUNCTION post_both#()";
        let trigger = if self.flow == BY_TRIGGER { trigger } else { "" };
        format!(
            "CREATE SEQUENCE numbers#;
             CREATE TABLE accounts# (id bigint PRIMARY KEY, legs bigint, holder text);
             CREATE TABLE aliases# (alias bigint PRIMARY KEY, account bigint);
             CREATE TABLE transfers# (client bigint, number bigint, debited bigint, credited bigint,
                 memo text DEFAULT repeat('m', 60), PRIMARY KEY (client, number));
             CREATE TABLE entries# (account bigint, number bigint, amount bigint, PRIMARY KEY (account, number));
             INSERT INTO accounts# SELECT i, 0, repeat('h', 400) FROM generate_series(1, {ACCOUNTS}) i;
             INSERT INTO aliases# SELECT -i, i FROM generate_series(1, {ACCOUNTS}) i;
             INSERT INTO transfers# SELECT c, -n, 0, 0 FROM generate_series(0, {CLIENTS}) c, generate_series(1, {HISTORY}) n;
             CREATE PROCEDURE post#(whose bigint, gain bigint) LANGUAGE plpgsql AS $$
                 DECLARE next bigint; BEGIN {posting} END $$;
             CREATE FUNCTION post_both#() RETURNS trigger LANGUAGE plpgsql AS $$
                 BEGIN CALL post#(NEW.debited, -1); CALL post#(NEW.credited, 1); RETURN NULL; END $$;
             CREATE FUNCTION peek#(whose bigint) RETURNS bigint LANGUAGE plpgsql AS $$ DECLARE seen bigint; BEGIN
                 EXECUTE 'SELECT amount FROM entries# WHERE account = $1 ORDER BY number DESC LIMIT 1' INTO seen USING whose;
                 RETURN coalesce(seen, 0);
             END $$;
             CREATE PROCEDURE pay#(bank bigint, reference bigint, payer bigint, payee bigint) LANGUAGE plpgsql AS $$
                 DECLARE one bigint; other bigint; leg record; BEGIN {finding} {flow} END $$;
             {trigger}"
        )
    }
}

/// The payments that one client was told of, and those whose outcomes it does not know.
type Tally = (i64, i64);

#[derive(Clone)]
struct House {
    cluster: SimulatedCluster,
    drawn: Drawn,
    is_closed: Watched<bool>,
}

async fn start(world: &World, split_rate: Option<u32>) -> SimulatedCluster {
    world.configure(|settings| settings.buggify = false);
    let mut settings = Settings::varied(world, 2048);
    settings.pages = conclave_pages::testing::Setup::small(2048).pages;
    settings.pages.redo.capacity_bytes = 4 << 20;
    settings.transaction.long_read_leaves = 32;
    settings.routing = conclave_routing::Settings { split_rate, ..Default::default() };
    settings.compaction.delta_bytes = 64 << 20;
    SimulatedCluster::start(world, INSTANCES, 4, settings).await
}

/// By how much `count` rises on all instances together meanwhile.
async fn rise<const N: usize>(
    cluster: &SimulatedCluster,
    meanwhile: impl Future<Output = ()>,
    count: fn(Stack) -> [u64; N],
) -> [u64; N] {
    let sums = || {
        let all = Vec::from_iter((1..=INSTANCES).map(|id| count(cluster.stack(id).unwrap())));
        std::array::from_fn::<u64, N, _>(|at| all.iter().map(|it| it[at]).sum())
    };
    let before = sums();
    meanwhile.await;
    let after = sums();
    std::array::from_fn(|at| after[at] - before[at])
}

fn commits_and_pages(stack: Stack) -> [u64; 2] {
    [stack.router.statistics().commits, stack.pages.statistics().transfers_in]
}

impl House {
    async fn open(world: &World, drawn: Drawn) -> (Self, Vec<Task<Tally>>) {
        let cluster = start(world, (drawn.ledgers > 1).then_some(50)).await;
        let mut connection = connect(&cluster, 1).await.unwrap();
        for ledger in 0..drawn.ledgers {
            let schema = drawn.schema().replace('#', &ledger.to_string());
            assert_eq!(ask(&mut connection, &schema).await.error, None);
        }
        let house = Self { cluster, drawn, is_closed: Watched::default() };
        let start = |client| world.runtime().spawn_owned(house.clone().pay(client));
        let clients = (0..CLIENTS).map(start).collect();
        (house, clients)
    }

    fn named(&self, client: u16, text: &str) -> String {
        text.replace('#', &(client % self.drawn.ledgers).to_string())
    }

    /// A quarter of its requests are reads.
    async fn pay(self, client: u16) -> Tally {
        let (world, (mut told, mut unknown, mut reference)) = (&self.cluster.world, (0, 0, 0));
        let any_account = || 1 + world.random_in(0..ACCOUNTS as u64) as i64;
        let (payment, read) = ("CALL pay#($1, $2, $3, $4)", READS[self.drawn.read]);
        let (payment, read) = (self.named(client, payment), self.named(client, read));
        while !self.is_closed.get() {
            world.sleep(100 * MILLISECOND).await;
            let Ok(mut connection) = connect(&self.cluster, 1 + client % INSTANCES).await else {
                continue;
            };
            let mut is_lost = false;
            while !is_lost && !self.is_closed.get() {
                let pays = Vec::from_iter((0..self.drawn.depth).map(|_| world.random_in(0..4) > 0));
                for &pays in &pays {
                    let payer = any_account();
                    reference += 1;
                    let values = [client.into(), reference, payer, 1 + payer % ACCOUNTS];
                    connection.queue(&[match pays {
                        true => Statement::new(&payment, &values),
                        false => Statement::new(&read, &[payer]),
                    }]);
                }
                for pays in pays.into_iter().map(i64::from) {
                    let reply = if is_lost { None } else { connection.reply().await.ok() };
                    match reply.as_ref().map(code) {
                        Some(None) => told += pays,
                        Some(Some("57P03")) => {}
                        Some(Some("08007")) => unknown += pays,
                        Some(Some(DRAINED)) | None => (unknown, is_lost) = (unknown + pays, true),
                        Some(Some(_)) => panic!("{:?} failed: {reply:?}", self.drawn),
                    }
                }
                let pause = 20 * MILLISECOND * self.drawn.depth as u32;
                world.sleep(world.random_duration(Duration::ZERO..pause)).await;
            }
        }
        (told, unknown)
    }

    async fn require_still_pages(&self) {
        let watch = self.cluster.world.sleep(3 * SECOND);
        let [commits, pages] = rise(&self.cluster, watch, commits_and_pages).await;
        assert!(
            commits > 300 && pages < commits / 50,
            "pages keep moving: {pages} for {commits} commits of {:?}",
            self.drawn
        );
    }

    async fn close(&self, clients: Vec<Task<Tally>>) {
        self.is_closed.set(true);
        let tallies = Vec::from_iter(join_all(clients).await.into_iter().flatten());
        let mut connection = connect(&self.cluster, 1).await.unwrap();
        for (client, (told, unknown)) in (0..).zip(tallies) {
            let books = format!(
                "SELECT count(*) FROM transfers# WHERE client = {client} AND number > 0;
                 SELECT 2 * count(*) FROM transfers# WHERE number > 0;
                 SELECT count(*), sum(amount) FROM entries#"
            );
            let found = ask(&mut connection, &self.named(client, &books)).await.results;
            let [own, legs, entries, sum] = found.concat().concat()[..] else {
                panic!("the books cannot be read");
            };
            assert!(
                (told..=told + unknown).contains(&own) && (legs, sum) == (entries, 0),
                "the books are wrong: {found:?}, {told}, {unknown}"
            );
        }
    }
}

async fn traffic_settles(world: World) {
    let (house, clients) = House::open(&world, Drawn::from(&world)).await;
    world.sleep(3 * SECOND).await;
    house.require_still_pages().await;
    house.close(clients).await;
}

#[test]
fn steady_traffic_stops_moving_pages_whatever_routine_is_drawn() {
    simulate(0..18, traffic_settles)
        .assert_reached(&["transaction: a report left a hot leaf at its home"]);
    let opaque = (0..3).map(|it| (OPAQUE + FLOWS.len() * it) as u64);
    catch_bug_by(Bug("RoutingIgnoresFetches"), &["pages keep moving"], opaque, traffic_settles);
}

#[test]
fn it_does_so_again_after_the_hub_has_died_and_what_was_learnt_has_lapsed() {
    simulate(0..6, |world| async move {
        let (house, clients) = House::open(&world, Drawn::from(&world)).await;
        world.sleep(world.random_duration(Duration::ZERO..3 * SECOND)).await;
        let hub = house.cluster.stack(1).unwrap().router.statistics().hub;
        let victim = house.cluster.node(hub.map_or(INSTANCES, |it| it.node.0));
        victim.kill();
        world.sleep(SECOND).await;
        world.heal_and_demand(PATIENCE, house.cluster.whole()).await;
        world.sleep(3 * SECOND).await;
        for _ in 0..4 {
            house.require_still_pages().await;
        }
        house.close(clients).await;
    })
    .assert_reached(&["transaction: stopped at a leaf that is hot elsewhere"]);
}

#[test]
fn separate_ledgers_get_homes_of_their_own_whatever_routine_is_drawn() {
    simulate(0..6, |world| async move {
        let (house, clients) =
            House::open(&world, Drawn { ledgers: 2, ..Drawn::from(&world) }).await;
        world.sleep(10 * SECOND).await;
        house.require_still_pages().await;
        let homes = house.cluster.status().await.homes;
        let home_of = |table: String| {
            let has_it = |it: &[String]| it.contains(&table);
            homes.iter().position(|it| it.groups.iter().any(|it| has_it(&it.relations))).unwrap()
        };
        let of_ledger = |ledger| {
            BTreeSet::from_iter(["accounts", "entries"].map(|it| home_of(format!("{it}{ledger}"))))
        };
        let [one, other] = [0, 1].map(of_ledger);
        assert!(one.len() == 1 && other.len() == 1 && one != other, "{one:?} {other:?}");
        house.close(clients).await;
    });
}

#[test]
fn rows_that_each_instance_has_to_itself_are_written_there_though_their_keys_are_unknown() {
    simulate(0..3, |world| async move {
        let cluster = start(&world, None).await;
        let schema = "CREATE TABLE tills (id bigint PRIMARY KEY, cents bigint, filler text);
             CREATE TABLE clerks (id bigint PRIMARY KEY, till bigint);
             INSERT INTO tills SELECT i, 0, repeat('x', 200) FROM generate_series(1, 400) i;
             INSERT INTO clerks SELECT i, 100 * i FROM generate_series(1, 3) i";
        assert_eq!(ask(&mut connect(&cluster, 1).await.unwrap(), schema).await.error, None);
        let sell = async |instance: u16| {
            let mut connection = connect(&cluster, instance).await.unwrap();
            let sale = format!(
                "UPDATE tills SET cents = cents + 1 WHERE id = (SELECT till FROM clerks WHERE id = {instance})"
            );
            for _ in 0..300 {
                assert_eq!(ask(&mut connection, &sale).await.error, None);
                world.sleep(5 * MILLISECOND).await;
            }
        };
        let sales = async { _ = join_all((1..=INSTANCES).map(sell)).await };
        let [forwarded] = rise(&cluster, sales, |it| [it.router.statistics().forwarded]).await;
        assert_eq!(forwarded, 0);
    });
}

#[test]
fn a_purge_of_thousands_of_rows_takes_no_leaves_from_their_home() {
    simulate(0..3, |world| async move {
        let (house, clients) = House::open(&world, Drawn::from(&world)).await;
        world.sleep(3 * SECOND).await;
        let hub = house.cluster.stack(1).unwrap().router.statistics().hub.unwrap().node.0;
        let old = "INSERT INTO transfers0 SELECT -1, n, 0, 0 FROM generate_series(-12000, -1) n";
        assert_eq!(ask(&mut connect(&house.cluster, hub).await.unwrap(), old).await.error, None);
        let mut connection = connect(&house.cluster, 1 + hub % INSTANCES).await.unwrap();
        let purges = async {
            for purge in [
                "DELETE FROM transfers0 WHERE client = -1 AND number < -8000",
                "DELETE FROM transfers0 WHERE client = (SELECT -1) AND number IN
                     (SELECT number FROM transfers0 WHERE client = -1 ORDER BY number LIMIT 3000)",
                "DELETE FROM transfers0 WHERE (client, number) IN
                     (SELECT client, number FROM transfers0 WHERE client = -1 ORDER BY number LIMIT 3000)",
            ] {
                assert_eq!(ask(&mut connection, purge).await.error, None);
            }
        };
        let [_, pages] = rise(&house.cluster, purges, commits_and_pages).await;
        assert!(pages < 10, "{pages} pages have moved");
        let left = ask(&mut connection, "SELECT count(*) FROM transfers0 WHERE client = -1").await;
        assert_eq!(left.results, [[[2000]]]);
        house.close(clients).await;
    })
    .assert_reached(&["sql: a hub went on with a long writer"]);
}

/// How many draws make their locks real, once payments are steady through these `instances`.
async fn real_locks(cluster: &SimulatedCluster, instances: &[u16], payment: &str) -> u64 {
    let (world, is_closed) = (&cluster.world, Watched::<bool>::default());
    let pay = async |&instance: &u16| {
        let mut connection = connect(cluster, instance).await.unwrap();
        while !is_closed.get() {
            let account = world.random_in(1..4).to_string();
            assert_eq!(ask(&mut connection, &payment.replace('#', &account)).await.error, None);
            world.sleep(10 * MILLISECOND).await;
        }
    };
    let watch = async {
        let count = || world.probe_count("sql: a draw made its locks real");
        world.sleep(3 * SECOND).await;
        let before = count();
        world.sleep(3 * SECOND).await;
        is_closed.set(true);
        count() - before
    };
    tokio::join!(join_all(instances.iter().map(pay)), watch).1
}

async fn locks_follow_their_users(world: World) {
    let cluster = start(&world, None).await;
    let schema = "CREATE TABLE accounts (id bigint PRIMARY KEY);
         CREATE TABLE entries (account bigint, number bigserial, PRIMARY KEY (account, number));
         INSERT INTO accounts VALUES (1), (2), (3)";
    assert_eq!(ask(&mut connect(&cluster, 1).await.unwrap(), schema).await.error, None);
    let payment = match world.seed() % 2 {
        0 => "SELECT id FROM accounts WHERE id = # FOR UPDATE; INSERT INTO entries VALUES (#)",
        _ => "SELECT 1 FROM pg_advisory_xact_lock(#); INSERT INTO entries VALUES (#)",
    };
    for instances in [[1; 3], [2; 3], [3; 3], [1, 2, 3]] {
        let count = real_locks(&cluster, &instances, payment).await;
        assert_eq!(count, 0, "locks are taken by messages, through {instances:?}");
    }
}

#[test]
fn the_locks_of_a_ledger_that_one_instance_has_to_itself_are_kept_there() {
    simulate(0..6, locks_follow_their_users)
        .assert_reached(&["locks: a domain went to its sole user"]);
    let symptoms = ["locks are taken by messages"];
    catch_bug_by(Bug("LocksStayAtHome"), &symptoms, 0..2, locks_follow_their_users);
}

/// The hub stands still for 40 ms in the middle of a purge, as if that had computed for so long.
async fn interrupt_a_purge(world: World) {
    const PROBE: Probe = Probe("sql: a hub went on with a long writer");
    let (house, clients) = House::open(&world, Drawn::from(&world)).await;
    world.sleep(3 * SECOND).await;
    let hub = house.cluster.stack(1).unwrap().router.statistics().hub.unwrap().node.0;
    let old = "INSERT INTO transfers0 SELECT -1, n, 0, 0 FROM generate_series(-12000, -1) n";
    assert_eq!(ask(&mut connect(&house.cluster, hub).await.unwrap(), old).await.error, None);
    let origin = 1 + hub % INSTANCES;
    let mut connection = connect(&house.cluster, origin).await.unwrap();
    let (is_armed, key) = (Watched::new(false), connection.cancel_key.clone());
    let trap = is_armed.clone();
    world.observe(move |origin, probe: &Probe| {
        if *probe == PROBE && trap.update(std::mem::take) {
            origin.process.pause();
        }
    });
    for timeout in [30, 0] {
        let set = format!("SET statement_timeout = {timeout}");
        assert_eq!(ask(&mut connection, &set).await.error, None);
        is_armed.set(true);
        let interrupt = async {
            world.within(PATIENCE, is_armed.wait_until(|it| !it)).await;
            if timeout == 0 {
                let address = house.cluster.deployment.config.instances[usize::from(origin) - 1]
                    .sql
                    .to_string();
                let mut stream = world.runtime().connect(&address).await.unwrap();
                stream
                    .write_all(&[&[0, 0, 0, 16, 4, 210, 22, 46], &key[..]].concat())
                    .await
                    .unwrap();
            }
            world.sleep(40 * MILLISECOND).await;
            house.cluster.node(hub).resume();
        };
        let purge = ask(&mut connection, "DELETE FROM transfers0 WHERE client = -1");
        let answer = join(purge, interrupt).await.0;
        assert_eq!(code(&answer), Some("57014"), "the purge outlasted its interruption");
    }
    let left = ask(&mut connection, "SELECT count(*) FROM transfers0 WHERE client = -1").await;
    assert_eq!(left.results, [[[12_000]]]);
    house.close(clients).await;
}

#[test]
fn a_long_writer_on_a_hub_heeds_its_timeout_and_a_cancel() {
    simulate(0..3, interrupt_a_purge)
        .assert_reached(&["sql: a hub gave long work back for a cancel or a timeout"]);
}

#[test]
fn a_hub_that_hears_of_interruptions_late_is_caught() {
    let bug = Bug("HubHearsOfInterruptionsLate");
    catch_bug_by(bug, &["the purge outlasted its interruption"], 0..3, interrupt_a_purge);
}
