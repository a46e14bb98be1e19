//! Payments whose rows outgrow the hub's cache are slowed at worst, and recover by themselves.

#![recursion_limit = "256"]

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use conclave_compaction::{Compactor, Gate, Prefixers, Settings};
use conclave_routing::{Router, Standing, Terms};
use conclave_runtime::Bug;
use conclave_simulator::{World, catch_bug, simulate};
use conclave_transaction::testing::{self, Cluster, Setup, create_tree, drain};
use conclave_transaction::{Cursor, Database, Direction, Intent, TreeId, committed};
use conclave_types::BLOCK_SIZE;
use futures::future::join_all;

const SECOND: Duration = Duration::from_secs(1);
const CACHE_PAGES: u64 = 1024;
const CACHE_BYTES: u64 = CACHE_PAGES * BLOCK_SIZE as u64;
const ROW_BYTES: usize = 200;
/// Their leaves would fill the cache.
const ACCOUNTS: u64 = 16_000;

/// The accounts lie in runs, as after a load. A payment counts itself in one of them, and adds a transfer at a random key.
struct Ledger {
    world: World,
    _cluster: Cluster<(Router, Compactor)>,
    /// Payments wait at its throttle, if there is one.
    router: Option<Router>,
    /// Those of one payment.
    requests: &'static [Standing],
    database: Database,
    accounts: TreeId,
    transfers: TreeId,
    payments: AtomicU64,
    /// No run is written while it is held.
    run_writing: Arc<tokio::sync::Mutex<()>>,
}

impl Ledger {
    async fn start(world: &World) -> Self {
        let settings = Settings { slice_bytes: 256 << 10, ..Settings::default() };
        Self { router: None, ..Self::start_with(world, settings).await }
    }

    async fn start_with(world: &World, settings: Settings) -> Self {
        world.configure(|settings| settings.buggify = false);
        // The proportions of an instance.
        let settings =
            Settings { delta_bytes: CACHE_BYTES / 8, promoted_bytes: CACHE_BYTES / 2, ..settings };
        let run_writing = Arc::new(tokio::sync::Mutex::new(()));
        let turn = run_writing.clone();
        let prefixers: Prefixers = Arc::new(move |_| {
            let turn = turn.clone();
            Box::pin(async move {
                drop(turn.lock().await);
                None
            })
        });
        let open = move |_, database: Database| {
            let gate: Gate = Arc::new(|_, _| Box::pin(async { Ok(true) }));
            let router = Router::small(&database);
            let compactor = Compactor::start(&router, prefixers.clone(), gate, settings.clone());
            async { (router, compactor) }
        };
        let of_database =
            conclave_transaction::Settings { growth_sampling: 1, ..Default::default() };
        let mut setup = Setup::small(CACHE_PAGES);
        setup.pages.redo.capacity_bytes = 4 * CACHE_BYTES;
        let trees = conclave_tree::Settings {
            spare_pages: 32,
            reserve_pages: 12,
            batch_pages: 64,
            ..Default::default()
        };
        let cluster = testing::start_on(world, (1, setup), (trees, of_database), open).await;
        let (router, compactor) = cluster.next_life(1).await.layers;
        let (database, router) = (router.database().clone(), Some(router));
        let (accounts, transfers) = (create_tree(&database).await, create_tree(&database).await);
        for keys in Vec::from_iter(0..ACCOUNTS).chunks(20) {
            let mut writer = database.begin();
            committed!(writer, {
                for key in keys {
                    writer.put(accounts, &key.to_be_bytes(), &[0; ROW_BYTES])?;
                }
            })
            .unwrap();
        }
        // The second finds the leaves empty, and merges them.
        for _ in 0..2 {
            world.sleep(SECOND).await;
            compactor.flush(accounts).await.unwrap();
        }
        world.configure(|settings| settings.device.service = Duration::from_micros(200));
        let (world, payments) = (world.clone(), AtomicU64::default());
        Self {
            world,
            _cluster: cluster,
            router,
            requests: &[Standing::Whole],
            database,
            accounts,
            transfers,
            payments,
            run_writing,
        }
    }

    async fn pay(&self, busy_accounts: u64) {
        let account = self.world.random_in(0..busy_accounts).to_be_bytes();
        let reference = self.world.random_in(0..1 << 62).to_be_bytes();
        let mut payment = self.database.begin();
        for &standing in self.requests {
            let terms = Terms { calls: 1, standing, ..Terms::default() };
            while let Some(router) = self.router.as_ref().filter(|it| it.is_behind())
                && router.give_way(&mut payment, terms).await.is_err()
            {}
        }
        committed!(payment, {
            let row = payment.get(self.accounts, &account, Intent::Write).await?;
            let row = [row.expect("the account exists")[0] + 1; ROW_BYTES];
            payment.put(self.accounts, &account, &row)?;
            payment.put(self.transfers, &reference, &[0; ROW_BYTES / 2])?;
        })
        .unwrap();
        self.payments.fetch_add(1, Relaxed);
    }

    /// Has `clients` make `count` payments in all. Returns the pages that were read meanwhile.
    async fn work(&self, (clients, pause): (u64, Duration), busy_accounts: u64, count: u64) -> u64 {
        let pages_read = || self.database.forest().pages().statistics().pages_read;
        let (before, end) = (pages_read(), self.payments.load(Relaxed) + count);
        let client = async |_| {
            while self.payments.load(Relaxed) < end {
                self.world.sleep(self.world.random_duration(Duration::ZERO..2 * pause)).await;
                self.pay(busy_accounts).await;
            }
        };
        join_all((0..clients).map(client)).await;
        pages_read() - before
    }

    async fn verify(&self) {
        let mut reader = self.database.begin();
        reader.use_snapshot().await.unwrap();
        let all = |tree| Cursor::prefix(tree, &[], Direction::Forward, Intent::Read);
        let accounts = drain(&mut reader, all(self.accounts), 500).await.unwrap();
        let transfers = drain(&mut reader, all(self.transfers), 500).await.unwrap();
        let counted: u64 = accounts.iter().map(|row| u64::from(row.1[0])).sum();
        assert_eq!([counted, transfers.len() as u64], [self.payments.load(Relaxed); 2]);
    }
}

async fn ever_more_accounts_come_back(world: World) {
    const PAYMENTS: u64 = 24_000;
    let ledger = Ledger::start(&world).await;
    let misses = ledger.work((40, SECOND / 10), ACCOUNTS, PAYMENTS).await;
    assert!(misses < PAYMENTS / 100, "{misses} pages were read");
    ledger.verify().await;
}

#[test]
fn rows_that_come_back_from_the_runs_leave_again_before_the_cache_is_full() {
    simulate(0..2, ever_more_accounts_come_back)
        .assert_reached(&["flush: the trees were about to outgrow the cache"]);
    catch_bug(Bug("CrowdingIsIgnored"), 0..1, ever_more_accounts_come_back);
}

async fn flushes_fall_behind_many_clients(world: World) {
    const CROWD: (u64, Duration) = (1000, Duration::from_millis(250));
    const BUSY_ACCOUNTS: u64 = 2000;
    let ledger = Ledger::start(&world).await;
    let stall = ledger.run_writing.lock().await;
    let misses = ledger.work(CROWD, BUSY_ACCOUNTS, 28_000).await;
    assert!(misses > CACHE_PAGES, "the transfers have outgrown the cache");
    drop(stall);
    ledger.work(CROWD, BUSY_ACCOUNTS, 28_000).await;
    let misses = ledger.work(CROWD, BUSY_ACCOUNTS, 8000).await;
    assert!(misses < 80, "{misses} pages were read long after the stall");
    ledger.verify().await;
}

#[test]
fn flushes_catch_up_although_a_thousand_clients_are_missing_the_cache() {
    simulate(0..2, flushes_fall_behind_many_clients)
        .assert_reached(&["pages: a miss left the last frames to a flush"]);
    catch_bug(Bug("FlushHasNoPrecedence"), 0..1, flushes_fall_behind_many_clients);
}

/// Four runs can be written in a second, which hold about 2,000 transfers.
async fn more_is_offered_than_flushes_can_carry(world: World, requests: &'static [Standing]) {
    const BUSY_ACCOUNTS: u64 = 1000;
    let settings = Settings { slice_bytes: 64 << 10, least_admitted: 100.0, ..Settings::default() };
    let ledger = Ledger { requests, ..Ledger::start_with(&world, settings).await };
    ledger.router.as_ref().unwrap().serve_forwarded(|_| unreachable!("there is one instance"));
    let slow_writing = async {
        loop {
            let _stall = ledger.run_writing.lock().await;
            world.sleep(SECOND / 2).await;
        }
    };
    // The payments a second, and the pages read for every hundred.
    let offer = async |rate: u64, count: u64| {
        let began = world.elapsed();
        let misses = ledger.work((rate / 4, SECOND / 4), BUSY_ACCOUNTS, count).await;
        (count * 1000 / (world.elapsed() - began).as_millis() as u64, 100 * misses / count)
    };
    let phases = async {
        let usual = offer(1500, 15_000).await;
        offer(4000, 30_000).await;
        [usual, offer(4000, 30_000).await, offer(1500, 15_000).await]
    };
    let phases = tokio::select! { biased; it = phases => it, it = slow_writing => it };
    assert!(
        phases.iter().all(|it| it.0 >= phases[0].0 * 9 / 10 && it.1 < 10),
        "rates and misses: {phases:?}"
    );
    ledger.verify().await;
}

#[test]
fn what_flushes_cannot_carry_waits_and_does_not_outgrow_the_cache() {
    let scenario = |world| more_is_offered_than_flushes_can_carry(world, &[Standing::Whole]);
    simulate(0..2, scenario).assert_reached(&["flush: work was held to its pace"]);
    catch_bug(Bug("AdmissionIgnoresFlushes"), 0..1, scenario);
}

#[test]
fn open_transactions_do_not_outgrow_the_cache_beside_slow_flushes() {
    let requests = &[Standing::Opening, Standing::Begun, Standing::Begun, Standing::Begun];
    simulate(0..1, |world| more_is_offered_than_flushes_can_carry(world, requests));
}
