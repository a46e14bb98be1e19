//! Payments and reports on every node, under faults, with every answer checked.
//!
//! A payment moves money between two accounts and records its own number. So a report must always
//! find the same sum, every payment acknowledged before it began, no payment that was said to have
//! had no effect, and with each payment all that were acknowledged before that one was sent.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use conclave_profile::Profiler;
use conclave_routing::{RequestId, Router};
use conclave_runtime::Runtime;
use conclave_simulator::{Fault, Mayhem, World, simulate};
use conclave_transaction::testing::{self, Cluster, create_tree, drain};
use conclave_transaction::{
    AccessSet, Cursor, Database, Direction, Error, Intent, Result, Settings, Transaction, TreeId,
    committed,
};
use conclave_types::codec;
use futures::FutureExt;
use futures::future::{join, join_all};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

const NODES: u16 = 4;
const ACCOUNTS: u64 = 150;

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Payment {
    accounts: TreeId,
    payments: TreeId,
    number: u64,
    sides: [(u8, i64); 2],
}

impl Payment {
    /// Scattered, like a sender's reference.
    fn key(self) -> [u8; 8] {
        (self.number.wrapping_mul(0x9E37_79B9_7F4A_7C15) >> 1).to_be_bytes()
    }

    fn access_set(self) -> AccessSet {
        let mut access_set = AccessSet::default();
        access_set.add_key(self.payments, &self.key(), Intent::Write);
        for (account, _) in self.sides {
            access_set.add_key(self.accounts, &[account], Intent::Write);
        }
        access_set
    }

    async fn execute(self, transaction: &mut Transaction) -> Result<bool> {
        transaction.prefetch(&self.access_set()).await?;
        let is_new = transaction.get(self.payments, &self.key(), Intent::Write).await?.is_none();
        transaction.put(self.payments, &self.key(), &self.number.to_le_bytes())?;
        for (account, amount) in self.sides {
            let old = transaction.get(self.accounts, &[account], Intent::Write).await?;
            let mut value = (old.map_or(0, number) + amount).to_le_bytes().to_vec();
            value.resize(150, 0);
            transaction.put(self.accounts, &[account], &value)?;
        }
        Ok(is_new)
    }

    async fn run(self, router: Router, id: Option<RequestId>) -> Outcome {
        let mut transaction =
            id.map_or_else(|| router.database().begin(), |id| router.begin_forwarded(id));
        loop {
            let attempt = async {
                let is_new = self.execute(&mut transaction).await?;
                let reply = codec::encode(&Outcome::Committed);
                match id {
                    Some(id) => router.commit_forwarded(&mut transaction, id, &reply).await?,
                    None => transaction.commit().await?,
                }
                assert!(is_new, "payment {} was made twice", self.number);
                Ok(())
            };
            match attempt.await {
                Ok(()) => return Outcome::Committed,
                Err(Error::Conflict) if transaction.restart().await.is_ok() => {}
                Err(error) => return Outcome::of(&error),
            }
        }
    }

    async fn send(self, router: Router) -> Outcome {
        while let Some(hub) = router.route(&self.access_set()) {
            match router
                .forward(
                    &mut router.database().begin(),
                    hub,
                    &codec::encode(&self),
                    Default::default(),
                )
                .await
            {
                Ok(reply) => return codec::decode(&reply).unwrap(),
                Err(Error::Conflict) => {}
                Err(error) => return Outcome::of(&error),
            }
        }
        self.run(router, None).await
    }
}

fn number(value: &[u8]) -> i64 {
    i64::from_le_bytes(value[..8].try_into().unwrap())
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
enum Outcome {
    Committed,
    NoEffect,
    Unknown,
}

impl Outcome {
    fn of(error: &Error) -> Self {
        match error {
            Error::Unknown => Self::Unknown,
            Error::Unavailable | Error::Conflict | Error::Starved => Self::NoEffect,
            other => panic!("no fault here should cause this: {other}"),
        }
    }
}

/// What the clients have sent and been told.
#[derive(Default)]
struct History {
    /// For each payment, how many had been acknowledged when it was sent.
    sent: Vec<usize>,
    acknowledged: Vec<u64>,
    refused: BTreeSet<u64>,
    /// Every payment that some report has shown.
    reported: BTreeSet<u64>,
    reports: usize,
}

#[derive(Clone)]
struct Ledger {
    world: World,
    cluster: Cluster<Router>,
    accounts: TreeId,
    payments: TreeId,
    history: Arc<Mutex<History>>,
}

impl Ledger {
    /// Three seeds in four forward their work to a hub.
    async fn start(world: &World) -> Self {
        Self::with_forwarding(world, !world.seed().is_multiple_of(4)).await
    }

    async fn with_forwarding(world: &World, forwarding: bool) -> Self {
        let snapshot_memory_bytes = *world.choose(&[8 << 10, 1 << 20, 1 << 20]);
        let settings = Settings { snapshot_memory_bytes, ..Settings::small() };
        let routing =
            conclave_routing::Settings { forwarding, ..conclave_routing::Settings::small() };
        let open = move |runtime, database| serve(runtime, database, routing.clone());
        let cluster = testing::start(world, NODES, settings, open).await;
        let database = cluster.next_life(1).await.layers.database().clone();
        let (accounts, payments) = (create_tree(&database).await, create_tree(&database).await);
        Self { world: world.clone(), cluster, accounts, payments, history: Arc::default() }
    }

    async fn pay(&self, node: u16) {
        let Some(life) = self.cluster.life(node) else { return };
        let account = || self.world.random_in(0..*self.world.choose(&[3, ACCOUNTS])) as u8;
        let amount = self.world.random_in(1..1000) as i64;
        let number = {
            let mut history = self.history.lock();
            let before = history.acknowledged.len();
            history.sent.push(before);
            history.sent.len() as u64 - 1
        };
        let sides = [(account(), -amount), (account(), amount)];
        let payment = Payment { accounts: self.accounts, payments: self.payments, number, sides };
        let outcome = life.run(payment.send(life.layers.clone())).await;
        let mut history = self.history.lock();
        match outcome.unwrap_or(Outcome::Unknown) {
            Outcome::Committed => history.acknowledged.push(number),
            Outcome::NoEffect => drop(history.refused.insert(number)),
            Outcome::Unknown => {}
        }
        assert!(history.refused.is_disjoint(&history.reported), "a refused payment was made");
    }

    /// Returns whether the report was answered.
    async fn report(&self, node: u16) -> bool {
        let Some(life) = self.cluster.life(node) else { return false };
        let (acknowledged_before, reported_before) = {
            let history = self.history.lock();
            (history.acknowledged.len(), history.reported.clone())
        };
        let (database, trees) = (life.layers.database().clone(), [self.accounts, self.payments]);
        let direction = *self.world.choose(&[Direction::Forward, Direction::Backward]);
        let report = life.run(async move {
            let mut transaction = database.begin();
            committed!(transaction, {
                let mut numbers = BTreeMap::new();
                for tree in trees {
                    let cursor = Cursor::prefix(tree, &[], direction, Intent::Read);
                    let rows = drain(&mut transaction, cursor, 50).await?;
                    numbers.insert(tree, Vec::from_iter(rows.iter().map(|row| number(&row.1))));
                }
                numbers
            })
        });
        let Some(Ok(numbers)) = report.await else { return false };
        assert_eq!(numbers[&self.accounts].iter().sum::<i64>(), 0, "money was made or lost");
        let seen: BTreeSet<u64> = numbers[&self.payments].iter().map(|&it| it as u64).collect();
        let mut history = self.history.lock();
        let due = seen.iter().map(|&payment| history.sent[payment as usize]).max();
        let due = &history.acknowledged[..due.unwrap_or(0).max(acknowledged_before)];
        assert!(due.iter().all(|payment| seen.contains(payment)), "a report missed a payment");
        assert!(reported_before.is_subset(&seen), "a payment that was once seen has gone");
        assert!(history.refused.is_disjoint(&seen), "a refused payment was made");
        history.reported.extend(seen);
        history.reports += 1;
        true
    }

    async fn drive(&self, duration: Duration) {
        let end = self.world.elapsed() + duration;
        let clients = (0..NODES * 3 + 2).map(async |client| {
            while self.world.elapsed() < end {
                let (node, longest_rest) = if client < NODES * 3 {
                    (1 + client % NODES, 100)
                } else {
                    (self.world.random_in(1..u64::from(NODES) + 1) as u16, 600)
                };
                if client < NODES * 3 {
                    self.pay(node).await;
                } else {
                    self.report(node).await;
                }
                self.world
                    .sleep(Duration::from_millis(self.world.random_in(0..longest_rest)))
                    .await;
            }
        });
        join_all(clients).await;
    }
}

async fn serve(
    runtime: Runtime,
    database: Database,
    settings: conclave_routing::Settings,
) -> Router {
    let router = Router::start(&database, &Profiler::new(&runtime), settings);
    let handle = router.clone();
    router.serve_forwarded(move |work| {
        let payment: Payment = codec::decode(&work.request).unwrap();
        let outcome = payment.run(handle.clone(), Some(work.id));
        outcome.map(|it| (it != Outcome::Committed).then(|| codec::encode(&it))).boxed()
    });
    router
}

#[test]
fn without_faults_every_payment_commits_and_hot_ones_are_forwarded() {
    let coverage = simulate(0..8, |world| async move {
        let ledger = Ledger::start(&world).await;
        ledger.drive(Duration::from_secs(5)).await;
        assert!(ledger.report(1).await);
        // Any one instance may have been the hub for most of the time.
        let lives = (1..=NODES).filter_map(|node| ledger.cluster.life(node));
        let forwarded: u64 = lives.map(|life| life.layers.statistics().forwarded).sum();
        assert_eq!(forwarded > 50 * u64::from(NODES - 1), !world.seed().is_multiple_of(4));
        let history = ledger.history.lock();
        assert_eq!(history.acknowledged.len(), history.sent.len());
        assert!(history.reports > 10);
    });
    coverage.assert_reached(&["snapshot: an answer was held back"]);
}

#[test]
fn every_answer_is_true_under_faults() {
    let coverage = simulate(0..39, |world| async move {
        let ledger = Ledger::start(&world).await;
        let duration = Duration::from_secs(15);
        let mayhem = Mayhem::new(&ledger.cluster.nodes());
        join(ledger.drive(duration), mayhem.run(&world, duration)).await;
        world.heal_and_demand(Duration::from_secs(30), ledger.cluster.whole()).await;
        for node in 1..=NODES {
            world
                .within(Duration::from_secs(30), async { while !ledger.report(node).await {} })
                .await;
        }
        assert!(ledger.history.lock().acknowledged.len() > 50, "too little was done");
    });
    coverage.assert_reached(&["placement: the hub died"]);
}

#[test]
fn a_hub_that_dies_just_after_a_checkpoint_leaves_no_outcome_unknown() {
    simulate(0..6, |world| async move {
        let ledger = Ledger::with_forwarding(&world, true).await;
        ledger.drive(Duration::from_secs(2)).await;
        world.configure(|settings| settings.buggify = false);
        let hub = ledger.cluster.next_life(1).await.layers.statistics().hub.unwrap().node.0;
        // No reply tells the others of this payment's record.
        ledger.pay(hub).await;
        let life = ledger.cluster.next_life(hub).await;
        life.layers.database().forest().pages().checkpoint().await.unwrap();
        world.sleep(Duration::from_millis(2)).await;
        ledger.cluster.node(hub).pause();
        join_all((1..=NODES).filter(|&node| node != hub).map(|node| ledger.pay(node))).await;
        let history = ledger.history.lock();
        assert_eq!(history.acknowledged.len(), history.sent.len());
    });
}

#[test]
fn clients_of_survivors_learn_their_outcomes_when_the_hub_dies() {
    let coverage = simulate(0..24, |world| async move {
        let ledger = Ledger::with_forwarding(&world, true).await;
        ledger.drive(Duration::from_secs(2)).await;
        let hub = ledger.cluster.next_life(1).await.layers.statistics().hub.unwrap().node.0;
        let survivors = (1..=NODES).filter(|&node| node != hub).cycle().take(12);
        let clients = survivors.map(async |node| {
            for _ in 0..10 {
                ledger.pay(node).await;
            }
        });
        let fault = async {
            world.sleep(world.random_duration(Duration::ZERO..Duration::from_millis(10))).await;
            match world.choose(&[Fault::Kill, Fault::Pause]) {
                Fault::Kill => ledger.cluster.node(hub).kill(),
                _ => ledger.cluster.node(hub).pause(),
            }
        };
        join(join_all(clients), fault).await;
        assert!(ledger.report(1 + hub % NODES).await);
        let history = ledger.history.lock();
        assert_eq!(history.acknowledged.len(), history.sent.len());
    });
    coverage.assert_reached(&[
        "forward: a commit was found in the dead hub's log",
        "forward: the dead hub's log showed no effect",
    ]);
}
