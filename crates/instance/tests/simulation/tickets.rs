//! What transactions touch outside themselves, while conflicts run them again and faults strike: sequences,
//! advisory locks and held cursors. The clients judge what they are shown, also by transactions that fail.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use conclave_instance::testing::SimulatedCluster;
use conclave_runtime::Bug;
use conclave_simulator::{World, catch_bug_by, simulate};
use parking_lot::Mutex;

use crate::client::{Client, Form, Outcome};
use crate::connection::Statement;
use crate::disks;
use crate::faults::Faults;
use crate::ledger::Ledger;
use crate::run::{PATIENCE, Run, SECOND};
use crate::shape::Shape;

const SCHEMA: &str = "
    CREATE SEQUENCE tickets;
    CREATE SEQUENCE serials;
    CREATE TABLE stubs (serial bigint DEFAULT nextval('serials'), n int);
    CREATE TABLE turn AS SELECT 0::bigint AS n;
    CREATE TABLE notice (n bigint);
    CREATE TABLE till AS SELECT 0::bigint AS balance;
    CREATE TABLE receipts (id bigserial PRIMARY KEY, balance bigint);
    CREATE PROCEDURE share(key bigint) LANGUAGE plpgsql AS $$
        BEGIN PERFORM pg_advisory_xact_lock_shared(key); END $$;
    CREATE PROCEDURE take(key bigint) LANGUAGE plpgsql AS $$
        BEGIN PERFORM pg_advisory_xact_lock(key); END $$;
    CREATE PROCEDURE let_go() LANGUAGE plpgsql AS $$ BEGIN PERFORM pg_advisory_unlock_all(); END $$;
    CREATE PROCEDURE dawdle() LANGUAGE plpgsql AS $$ BEGIN PERFORM pg_sleep(random() / 20); END $$";

/// All clients do this, so that their transactions run again.
const TURN: &str = "UPDATE turn SET n = n + 1";
const DAWDLE: &str = "CALL dawdle()";
const FAIL: &str = "SELECT 1 / (n - n) FROM turn";
const BLOCK: i64 = 10;
/// In PostgreSQL none of these has a serial given twice to those who insert stubs meanwhile.
const MIGRATIONS: &[&[&str]] = &[
    &["ALTER SEQUENCE serials INCREMENT 3"],
    &["ALTER SEQUENCE serials INCREMENT 1 CACHE 5"],
    &["ALTER SEQUENCE serials AS int MAXVALUE 2000000000 CYCLE"],
    &["ALTER SEQUENCE serials AS bigint NO MAXVALUE NO CYCLE CACHE 1"],
    &["ALTER TABLE stubs ALTER n TYPE bigint USING n + 1", "ALTER SEQUENCE serials INCREMENT 2"],
    &["TRUNCATE stubs"],
    &[DAWDLE, "LOCK stubs", "SELECT setval('serials', last_value + 5), 0 FROM serials", STUBS],
    &[DAWDLE, "LOCK stubs", "SELECT setval('serials', nextval('serials')), 0", STUBS],
    &[
        DAWDLE,
        "LOCK stubs",
        "CREATE SEQUENCE heir",
        "SELECT setval('heir', nextval('serials')), 0",
        "ALTER TABLE stubs ALTER serial SET DEFAULT nextval('heir')",
        "DROP SEQUENCE serials",
        "ALTER SEQUENCE heir RENAME TO serials",
    ],
];
const STUBS: &str = "INSERT INTO stubs (n) SELECT generate_series(1, 6) RETURNING serial, 1";

/// An advisory lock's key, and a time throughout which one session had it.
type Tenure = (i64, Range<Duration>);

#[derive(Clone)]
struct Counter {
    run: Run,
    tickets: Arc<Mutex<BTreeSet<i64>>>,
    serials: Arc<Mutex<BTreeSet<i64>>>,
    tenures: Arc<Mutex<Vec<Tenure>>>,
}

fn statements<'a>(texts: impl IntoIterator<Item = &'a str>) -> Vec<Statement> {
    texts.into_iter().map(|text| text.to_owned().into()).collect()
}

/// Each row that is shown has a first value, and how many follow.
fn note_given(given: &Mutex<BTreeSet<i64>>, client: &Client) {
    for value in client.results.iter().flatten().flat_map(|row| row[0]..row[0] + row[1]) {
        assert!(given.lock().insert(value), "{value} was given twice: {:?}", client.results);
    }
}

impl Counter {
    fn form(&self) -> Form {
        *self.run.world.choose(Form::ALL)
    }

    /// Nobody draws while another sets.
    async fn draw_tickets(self) {
        let (world, mut client) = (&self.run.world, Client::new(&self.run, None, &["22012"]));
        let draw = "SELECT nextval('tickets'), 1 FROM generate_series(1, 9)";
        let block =
            format!("SELECT setval('tickets', nextval('tickets') + {0}) - {0}, {BLOCK}", BLOCK - 1);
        let skip = "SELECT setval('tickets', last_value + 5), 0 FROM tickets";
        while self.run.think(SECOND / 2).await {
            let mut texts = match world.random_in(0..4) {
                0 => vec!["CALL take(1)", &block],
                1 => vec!["CALL take(1)", skip, draw],
                _ => vec!["CALL share(1)", draw],
            };
            let large =
                *world.choose(&["COMMENT ON TABLE notice IS 'x'", "LOCK notice", TURN, TURN]);
            texts.insert(1, large);
            texts.extend([DAWDLE, TURN, FAIL].into_iter().filter(|_| world.chance(0.3)));
            client.transact(self.form(), &statements(texts)).await;
            note_given(&self.tickets, &client);
        }
    }

    async fn insert_stubs(self) {
        let (world, mut client) = (&self.run.world, Client::new(&self.run, None, &["22012"]));
        while self.run.think(SECOND / 2).await {
            let mut texts =
                if world.chance(0.3) { world.choose(MIGRATIONS).to_vec() } else { vec![STUBS] };
            texts.extend([DAWDLE, TURN, FAIL].into_iter().filter(|_| world.chance(0.2)));
            client.transact(self.form(), &statements(texts)).await;
            note_given(&self.serials, &client);
        }
    }

    async fn pay(self) {
        let mut client = Client::new(&self.run, Some(1), &[]);
        let payment = statements([
            "CALL share(2)",
            "UPDATE till SET balance = balance + 1",
            "INSERT INTO receipts (balance) SELECT balance FROM till",
            DAWDLE,
        ]);
        while self.run.think(SECOND / 4).await {
            client.transact(self.form(), &payment).await;
        }
    }

    /// Which lock it tries depends on a row that others change.
    async fn claim(self) {
        let (world, mut client) = (&self.run.world, Client::new(&self.run, None, &[]));
        let claim = "SELECT 10 + n % 3, pg_try_advisory_lock(10 + n % 3)::int FROM turn";
        let own =
            "SELECT objid FROM pg_locks WHERE locktype = 'advisory' AND pid = pg_backend_pid()";
        let (let_go, own) = (statements(["CALL let_go()"]), statements([own]));
        while self.run.think(SECOND / 4).await {
            let attempt = statements([claim, DAWDLE, TURN]);
            if client.transact(Form::Message, &let_go).await != Outcome::Committed
                || client.transact(self.form(), &attempt).await != Outcome::Committed
            {
                continue;
            }
            let (told, since) = (client.results[0][0].clone(), world.elapsed());
            self.run.sleep_up_to(SECOND / 10).await;
            let until = world.elapsed();
            if client.transact(Form::Message, &own).await == Outcome::Committed {
                let expected = Vec::from_iter((told[1] == 1).then(|| vec![told[0]]));
                assert_eq!(
                    client.results[0], expected,
                    "a session has other locks than it was told"
                );
                self.tenures.lock().extend((told[1] == 1).then_some((told[0], since..until)));
            }
        }
    }

    /// Whatever becomes of a transaction, the cursor goes on after the last row that it has shown.
    async fn page(self) {
        let mut client = Client::new(&self.run, None, &["34000"]);
        let declare = "DECLARE pages CURSOR WITH HOLD FOR SELECT generate_series(1, 2000)";
        let (mut next, fetch) = (None, statements(["FETCH 2 pages", DAWDLE, TURN, "FETCH pages"]));
        while self.run.think(SECOND / 4).await {
            let Some(first) = next else {
                let outcome =
                    client.transact(Form::Message, &statements(["CLOSE ALL", declare])).await;
                next = (outcome == Outcome::Committed).then_some(1);
                continue;
            };
            let outcome = client.transact(self.form(), &fetch).await;
            let shown = client.results.concat().concat();
            let end = first + shown.len() as i64;
            assert_eq!(shown, Vec::from_iter(first..end), "a cursor has lost its place");
            next = Some(end).filter(|_| !outcome.is("34000") && end < 1990);
        }
    }

    async fn verify(&self) {
        let receipts = statements(["SELECT balance FROM receipts ORDER BY id"]);
        let stored = Client::new(&self.run, None, &[]).patient().insist(&receipts).await;
        let balances = stored[0].concat();
        assert_eq!(
            balances,
            Vec::from_iter(1..=balances.len() as i64),
            "receipts are out of order"
        );
        let mut tenures = self.tenures.lock().clone();
        tenures.sort_by_key(|(key, time)| (*key, time.start));
        for pair in tenures.windows(2).filter(|pair| pair[0].0 == pair[1].0) {
            assert!(pair[0].1.end <= pair[1].1.start, "a lock had two holders: {pair:?}");
        }
    }
}

async fn the_counter_is_struck(world: World) {
    let mut shape = Shape::draw(&world);
    shape.layout.instances = shape.layout.instances.min(3);
    shape.accounts = 12;
    let cluster =
        SimulatedCluster::start_with(&world, shape.layout.clone(), shape.settings.clone()).await;
    let run = Run::new(cluster, shape);
    let ledger = world.within(PATIENCE, Ledger::open(&run)).await;
    let mut founder = Client::new(&run, None, &[]).patient();
    world.within(PATIENCE, founder.insist(&statements([SCHEMA]))).await;

    let (tickets, serials, tenures) = Default::default();
    let counter = Counter { run: run.clone(), tickets, serials, tenures };
    let mut clients = vec![run.runtime.spawn_owned(counter.clone().page())];
    for _ in 0..2 {
        clients.push(run.runtime.spawn_owned(counter.clone().draw_tickets()));
        clients.push(run.runtime.spawn_owned(counter.clone().insert_stubs()));
        clients.push(run.runtime.spawn_owned(counter.clone().pay()));
        clients.push(run.runtime.spawn_owned(counter.clone().claim()));
    }
    let _operator = disks::start_operator(&run);
    Faults::new(&ledger).strike().await;
    world.heal_and_demand(PATIENCE, run.settle_down()).await;
    run.stop();
    disks::await_all(&run, clients).await;
    world.within(PATIENCE, counter.verify()).await;
}

#[test]
fn no_client_can_tell_that_its_transaction_ran_twice() {
    simulate(0..12, the_counter_is_struck).assert_reached(&[
        "sql: skipped a setval that an earlier run had made",
        "sql: replayed an interactive transaction",
    ]);
}

#[test]
fn whatever_a_lost_run_leaves_behind_is_caught() {
    for (bug, symptom) in [
        (Bug("RerunsKeepOldDraws"), "out of order"),
        (Bug("RerunsRepeatSetvals"), "given twice"),
        (Bug("LostRunsKeepTheirLocks"), "other locks"),
    ] {
        catch_bug_by(bug, &[symptom], 0..100, the_counter_is_struck);
    }
}
