//! Calls on hot rows read each other's writes, some of which are never committed, and faults come just then.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use conclave_instance::testing::SimulatedCluster;
use conclave_runtime::Bug;
use conclave_simulator::{World, catch_bug_by, simulate};
use parking_lot::Mutex;

use crate::client::Client;
use crate::connection::{Connection, DRAINED, Reply, Row, Statement};
use crate::drains::code;
use crate::faults::{FAULTS_AT_A_STEP, Faults};
use crate::ledger::Ledger;
use crate::run::{MILLISECOND, PATIENCE, Run, SECOND, Trouble};
use crate::shape::Shape;

const READ: &str = "transaction: read a write that was not committed";

const SCHEMA: &str = "
    CREATE TABLE purses (id bigint PRIMARY KEY, version bigint, balance bigint CHECK (balance >= 0));
    CREATE TABLE moves (ticket bigint, purse bigint, version bigint, balance bigint, PRIMARY KEY (ticket, purse));
    CREATE SEQUENCE alarms;
    INSERT INTO purses SELECT id, 0, 1000000 FROM generate_series(0, 3) id";
/// No committed balance comes near zero, or near a thousand times this.
const OPENING_BALANCE: i64 = 1_000_000;
/// The first is only for calls to fail on.
const PURSES: usize = 4;

// Whatever returns a row returns the purse as it has found it.
const MOVE: &str = "UPDATE purses SET version = version + 1, balance = balance + $2 WHERE id = $1
    RETURNING id, version - 1, balance - $2";
const BOOK: &str = "INSERT INTO moves SELECT $2, id, version, balance FROM purses WHERE id = $1";
const LOOK: &str = "SELECT id, version, balance FROM purses WHERE id = $1 FOR UPDATE";
const GUARD: &str = "UPDATE purses SET version = CASE WHEN balance < 1000000000 THEN version ELSE nextval('alarms') END
    WHERE id = $1 RETURNING id, version, balance";
const OVERWRITE: &str = "UPDATE purses SET balance = $2 WHERE id = $1";

const CLIENTS: usize = 12;
/// All clients send together, so that few calls are enough for them to meet.
const VOLLEY_INTERVAL: Duration = Duration::from_millis(200);

struct Call {
    statements: Vec<Statement>,
    /// What it adds to which purses.
    amounts: BTreeMap<i64, i64>,
    must_fail: bool,
    /// The versions that had been answered when it was sent.
    floors: [i64; PURSES],
    reply: Option<Reply>,
}

impl Call {
    fn draw(world: &World, ticket: usize, floors: [i64; PURSES]) -> Self {
        let (purse, amount) = (*world.choose(&[1, 1, 1, 2, 3]), world.random_in(1..10) as i64);
        let other = (purse + world.random_in(0..2) as i64) % 3 + 1;
        let mut call =
            Self { statements: vec![], amounts: [].into(), must_fail: false, floors, reply: None };
        let mut add = |text, values: &[i64]| call.statements.push(Statement::new(text, values));
        match world.random_in(0..8) {
            0 => add(LOOK, &[purse]),
            1 | 2 => add(GUARD, &[purse]),
            3 | 4 => {
                if world.chance(0.5) {
                    add(LOOK, &[purse]);
                }
                add(OVERWRITE, &[purse, *world.choose(&[0, 1000 * OPENING_BALANCE])]);
                add(OVERWRITE, &[0, -1]);
                call.must_fail = true;
            }
            _ => {
                let amounts = [(purse, -amount), (other, amount)];
                amounts.iter().for_each(|&(purse, amount)| add(MOVE, &[purse, amount]));
                amounts.iter().for_each(|&(purse, _)| add(BOOK, &[purse, ticket as i64]));
                call.amounts = amounts.into();
            }
        }
        call
    }

    /// Nothing, if its client cannot tell.
    fn has_committed(&self) -> Option<bool> {
        self.reply.as_ref().filter(|it| code(it) != Some("08007")).map(|it| it.error.is_none())
    }

    fn sightings(&self) -> impl Iterator<Item = &Row> {
        self.reply.iter().flat_map(|it| it.results.iter().flatten())
    }
}

#[derive(Default)]
struct Record {
    /// By their tickets.
    calls: Vec<Call>,
    answered_versions: [i64; PURSES],
    successes: usize,
}

impl Record {
    fn note(&mut self, run: &Run, ticket: usize, reply: Reply) {
        let call = &mut self.calls[ticket];
        match code(&reply) {
            None => assert!(!call.must_fail, "a constraint was passed by"),
            Some("23514") => assert!(call.must_fail, "a dirty read has failed a call"),
            Some("08007" | "40001" | "57P03" | DRAINED) => {}
            Some("53100") if run.expects(Trouble::FullGroup) => {}
            Some("XX001") if run.may_meet_damage() => {}
            _ => panic!("{reply:?} in answer to {:?}", call.statements),
        }
        call.reply = Some(reply);
        if call.has_committed() == Some(true) {
            self.successes += 1;
            for row in call.sightings() {
                let version = &mut self.answered_versions[row[0] as usize];
                *version = (row[1] + i64::from(!call.amounts.is_empty())).max(*version);
            }
        }
    }

    /// The `moves` are in the order of their versions.
    fn judge(&self, purses: &[Row], moves: &[Row]) {
        let mut balances = vec![vec![OPENING_BALANCE]; PURSES];
        let mut booked = vec![BTreeMap::new(); self.calls.len()];
        for row in moves {
            let [ticket, purse, version, balance] = row[..] else { panic!("{row:?}") };
            let history = &mut balances[purse as usize];
            let balance_due = history.last().unwrap() + self.calls[ticket as usize].amounts[&purse];
            let due = (history.len() as i64, balance_due);
            assert_eq!((version, balance), due, "a dirty read was committed, or an update lost");
            history.push(balance);
            booked[ticket as usize].insert(purse, version);
        }
        let last =
            (0..).zip(&balances).map(|(id, it)| vec![id, it.len() as i64 - 1, it[it.len() - 1]]);
        assert_eq!(purses, Vec::from_iter(last), "a dirty read was committed, or an update lost");
        for (call, booked) in self.calls.iter().zip(booked) {
            let has_committed = call.has_committed().unwrap_or(!booked.is_empty());
            let due = if has_committed { call.amounts.len() } else { 0 };
            assert_eq!(booked.len(), due, "{:?} got {:?}", call.statements, call.reply);
            for row in call.sightings() {
                let (purse, version) = (row[0] as usize, row[1]);
                let committed = balances[purse].get(version as usize);
                assert_eq!(Some(&row[2]), committed, "a dirty read was answered: {row:?}");
                assert!(version >= call.floors[purse], "a stale version was answered: {row:?}");
                let is_own = booked.get(&row[0]).is_none_or(|&own| own == version + 1);
                assert!(is_own, "another attempt's row was answered: {row:?}");
            }
        }
    }
}

async fn keep_calling(run: Run, record: Arc<Mutex<Record>>) {
    while run.think(SECOND / 4).await {
        let opening =
            Connection::open(&run.runtime, &run.cluster.deployment, run.any_instance(), 0);
        if let Ok(Ok(mut connection)) = run.runtime.timeout(SECOND, opening).await {
            converse(&run, &record, &mut connection).await;
        }
    }
}

/// Sends a few calls at a time, which a hub may run as a chain.
async fn converse(run: &Run, record: &Mutex<Record>, connection: &mut Connection) -> Option<()> {
    let world = &run.world;
    let queue = *world.choose(&[Connection::queue, Connection::queue_prepared]);
    while run.think(MILLISECOND).await {
        let late = world.elapsed().as_nanos() % VOLLEY_INTERVAL.as_nanos();
        world.sleep(VOLLEY_INTERVAL - Duration::from_nanos(late as u64)).await;
        let first = record.lock().calls.len();
        let tickets = first..first + *world.choose(&[1, 1, 2, 4]);
        for ticket in tickets.clone() {
            let mut record = record.lock();
            let call = Call::draw(world, ticket, record.answered_versions);
            queue(connection, &call.statements);
            record.calls.push(call);
        }
        for ticket in tickets {
            let reply = run.runtime.timeout(PATIENCE / 2, connection.reply()).await.ok()?.ok()?;
            let is_last = code(&reply) == Some(DRAINED);
            record.lock().note(run, ticket, reply);
            (!is_last).then_some(())?;
        }
    }
    Some(())
}

async fn faults_meet_speculative_reads(world: World) {
    let mut shape = Shape::draw(&world);
    (shape.layout.instances, shape.accounts) = (shape.layout.instances.min(4), 12);
    let routing = &mut shape.settings.routing;
    (routing.forwarding, routing.always_spread, routing.hot_writes_per_second) = (true, false, 1);
    world.force_buggify("sql: a call dawdles after a step", 0.8);
    world.force_buggify("sql: a call speculates while it waits", 0.9);
    let cluster =
        SimulatedCluster::start_with(&world, shape.layout.clone(), shape.settings.clone()).await;
    let run = Run::new(cluster, shape);
    let ledger = world.within(PATIENCE, Ledger::open(&run)).await;
    let mut clerk = Client::new(&run, None, &[]).patient();
    world.within(PATIENCE, clerk.insist(&[Statement::new(SCHEMA, &[])])).await;

    let record = Arc::<Mutex<Record>>::default();
    let spawn = |_| run.runtime.spawn_owned(keep_calling(run.clone(), record.clone()));
    let clients = Vec::from_iter((0..CLIENTS).map(spawn));
    let _operator = crate::disks::start_operator(&run);
    let faults = Faults::new(&ledger);
    // Each of these fails unless a call reads another's write, so every seed has that happen.
    for _ in 0..3 {
        run.sleep_up_to(2 * SECOND).await;
        faults.strike_step(READ, world.random_in(0..FAULTS_AT_A_STEP)).await;
    }
    match world.seed() % 4 {
        0 => faults.strike().await,
        1 => faults.strike_hubs().await,
        _ => {}
    }
    world.heal_and_demand(PATIENCE, run.settle_down()).await;
    let enough = record.lock().successes + 100;
    world.until(PATIENCE, || record.lock().successes >= enough).await;
    run.stop();
    crate::disks::await_all(&run, clients).await;

    let queries = [
        "SELECT * FROM purses ORDER BY id",
        "SELECT * FROM moves ORDER BY version",
        "SELECT is_called::int FROM alarms",
    ];
    let queries = queries.map(|text| Statement::new(text, &[]));
    let tables = world.within(PATIENCE, clerk.insist(&queries)).await;
    record.lock().judge(&tables[0], &tables[1]);
    assert_eq!(tables[2], [[0]], "an uncommitted write led to a draw");
}

/// `make simulate` runs this too.
#[test]
fn nothing_rests_on_an_uncommitted_write_whatever_fails() {
    simulate(0..12, faults_meet_speculative_reads).assert_reached(&[
        READ,
        "transaction: an effect would have rested on an uncommitted write",
        "sql: a hub went on with a chain",
    ]);
}

#[test]
fn careless_speculation_is_caught() {
    for (bug, symptom) in [
        (Bug("SpeculativeReadIsTrusted"), "a dirty read"),
        (Bug("EffectsRestOnGuesses"), "led to a draw"),
    ] {
        catch_bug_by(bug, &[symptom], 0..12, faults_meet_speculative_reads);
    }
}
