//! Payments as a hub's workers make them, on real threads, whose races the simulator cannot show.
//!
//! Each payment reads a tariff from the root tree, under the biased latch, and notes it in its entries. Both instances keep
//! raising the tariff, and the second pays too. So biases are revoked, and dense nodes changed, under their readers.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::Duration;

use conclave_pages::Lsn;
use conclave_runtime::Runtime;
use conclave_transaction::testing::{Setup, create_tree, drain};
use conclave_transaction::{
    AccessSet, Columns, Cursor, Database, Direction, Error, Intent, Result, Settings, Transaction,
    TreeId, committed,
};
use conclave_tree::Forest;
use futures::future::try_join_all;
use parking_lot::Mutex;

const ACCOUNTS: u64 = 4096;
const WORKERS: u64 = 8;
const GROUP: usize = 8;
const TARIFF: &[u8] = b"tariff";

/// The test goes on until it has had so many of each.
const PAYMENTS: u64 = 40_000;
const TARIFFS: u64 = 200;
const AUDITS: u64 = 5;

struct Books {
    /// If so, workers read each other's writes, and now and then one takes its own back.
    speculates: bool,
    /// An account's count of entries, and its balance.
    accounts: TreeId,
    /// From an account and a number to the tariff, and the gain.
    entries: TreeId,
    payments: AtomicU64,
    tariffs: AtomicU64,
    audits: AtomicU64,
    /// The tariff that each commit of the first instance has read or set, in the order of its log.
    log: Mutex<BTreeMap<Lsn, u64>>,
}

#[derive(Clone, Copy)]
enum Job {
    Pay([u64; 2]),
    RaiseTariff,
}

fn pack(numbers: [u64; 2]) -> Vec<u8> {
    numbers.map(u64::to_be_bytes).concat()
}

fn unpack(bytes: &[u8]) -> [u64; 2] {
    [0, 1].map(|at| u64::from_be_bytes(bytes.as_chunks().0[at]))
}

impl Books {
    fn is_done(&self) -> bool {
        self.payments.load(SeqCst) >= PAYMENTS
            && self.tariffs.load(SeqCst) >= TARIFFS
            && self.audits.load(SeqCst) >= AUDITS
    }

    /// Returns the tariff.
    async fn attempt(&self, transaction: &mut Transaction, job: Job) -> Result<u64> {
        let [tariff, _] =
            transaction.get(TreeId::ROOT, TARIFF, Intent::Read).await?.map_or([0; 2], unpack);
        let Job::Pay(parties) = job else {
            return transaction
                .put(TreeId::ROOT, TARIFF, &pack([tariff + 1, 0]))
                .map(|()| tariff + 1);
        };
        for (account, gain) in parties.into_iter().zip([u64::MAX, 1]) {
            let key = account.to_be_bytes();
            let usage = (Intent::Write, Some(Columns::ALL));
            let read = transaction.get_columns((self.accounts, &key), usage, None);
            let [count, balance] = read.await?.map_or([0; 2], unpack);
            let (entry, mut row) =
                (pack([account, count]), pack([count + 1, balance.wrapping_add(gain)]));
            row.resize(row.len() + count as usize / 2 % 5, 0);
            transaction.put(self.accounts, &key, &row)?;
            transaction.get(self.entries, &entry, Intent::Write).await?;
            transaction.put(self.entries, &entry, &pack([tariff, gain]))?;
        }
        Ok(tariff)
    }

    /// Returns where its record ends, and the tariff.
    async fn run(&self, transaction: &mut Transaction, job: Job) -> Result<(Lsn, u64)> {
        loop {
            let attempt = async {
                let tariff = self.attempt(transaction, job).await?;
                Ok((transaction.commit_noting(&[]).await?.unwrap().logged_at(), tariff))
            };
            match attempt.await {
                Err(Error::Conflict) => transaction.restart().await?,
                outcome => return outcome,
            }
        }
    }

    async fn work(self: Arc<Self>, database: Database, raises_tariffs: bool) {
        let (runtime, pages) = (database.runtime(), database.forest().pages());
        let account = || {
            (runtime.random_in(0..ACCOUNTS) >> runtime.random_in(0..12)) * 2_654_435_761 % ACCOUNTS
        };
        let (mut transaction, is_first) = (database.begin(), database.me().node.0 == 1);
        while !self.is_done() {
            let group = [(); GROUP].map(|()| [account(), account()]);
            let mut sets = group.map(|parties| {
                let mut set = AccessSet::default();
                for key in parties.map(u64::to_be_bytes) {
                    set.add_key(self.accounts, &key, Intent::Write);
                    set.add_append(self.entries, &key);
                }
                set
            });
            database.locate(&mut sets);
            for (at, set) in sets.iter().enumerate() {
                let (job, count) = match raises_tariffs && at % 4 == 0 {
                    true => (Job::RaiseTariff, &self.tariffs),
                    false => (Job::Pay(group[at]), &self.payments),
                };
                transaction.renew(None, pages.age_now());
                let admission =
                    self.speculates.then(|| transaction.speculate(|_, _| Columns::ALL)).flatten();
                let _ending = scopeguard::guard((), |()| database.end_speculation(admission));
                let run = async {
                    transaction.prefetch(set).await?;
                    if self.speculates && runtime.random_in(0..16) == 0 {
                        self.attempt(&mut transaction, job).await?;
                        transaction.rewind();
                    }
                    self.run(&mut transaction, job).await
                };
                match run.await {
                    Ok(logged) => self.log.lock().extend(is_first.then_some(logged)),
                    Err(Error::Starved | Error::Unavailable) => continue,
                    Err(error) => panic!("{error}"),
                }
                count.fetch_add(1, SeqCst);
            }
            match raises_tariffs {
                true => runtime.sleep(Duration::from_millis(if is_first { 1 } else { 50 })).await,
                false => runtime.yield_now().await,
            }
        }
    }

    async fn audit(self: Arc<Self>, database: Database) {
        while !self.is_done() {
            let balances =
                rows_of(&database, self.accounts).await.into_iter().map(|row| unpack(&row.1)[1]);
            assert_eq!(balances.fold(0, u64::wrapping_add), 0, "a reader saw half a payment");
            self.audits.fetch_add(1, SeqCst);
            database.runtime().sleep(Duration::from_millis(100)).await;
        }
    }

    async fn verify(&self, database: &Database) {
        assert!(
            self.log.lock().values().is_sorted(),
            "a payment followed a tariff that it had not read"
        );
        let mut sums = BTreeMap::<u64, ([u64; 2], u64)>::new();
        let entries = rows_of(database, self.entries).await;
        assert_eq!(entries.len() as u64, 2 * self.payments.load(SeqCst));
        for (key, value) in entries {
            let ([account, number], [tariff, gain]) = (unpack(&key), unpack(&value));
            let ([count, balance], last_tariff) = sums.entry(account).or_default();
            assert!(number == *count && tariff >= *last_tariff);
            (*count, *balance, *last_tariff) = (number + 1, balance.wrapping_add(gain), tariff);
        }
        let accounts = rows_of(database, self.accounts).await;
        assert!(accounts.iter().map(|row| unpack(&row.1)).eq(sums.values().map(|it| it.0)));
        assert_eq!(database.forest().check_all().await.unwrap().problems, Vec::<String>::new());
    }
}

async fn rows_of(database: &Database, tree: TreeId) -> Vec<(Vec<u8>, Vec<u8>)> {
    let mut reader = database.begin();
    let all = || Cursor::prefix(tree, &[], Direction::Forward, Intent::Read);
    committed!(reader, { drain(&mut reader, all(), 1000).await? }).unwrap()
}

#[test]
fn payments_on_many_threads_keep_the_books_and_the_order_of_tariffs() {
    pay_on_many_threads(false);
}

#[test]
fn payments_that_read_each_others_writes_keep_them_too() {
    pay_on_many_threads(true);
}

fn pay_on_many_threads(speculates: bool) {
    let directory = tempfile::tempdir().unwrap();
    let test = async |runtime: Runtime| {
        let (all, _disks) = Setup::small(8192)
            .start_on_threads(&runtime, (directory.path(), 2), conclave_tree::apply)
            .await;
        let mut databases = Vec::new();
        for pages in all {
            let forest =
                Forest::open(pages.clone(), conclave_tree::Settings::small()).await.unwrap();
            databases.push(Database::open(
                &runtime,
                pages.membership(),
                &pages,
                &forest,
                Settings::small(),
            ));
        }
        let (accounts, entries) =
            (create_tree(&databases[0]).await, create_tree(&databases[0]).await);
        let (payments, tariffs, audits, log) = Default::default();
        let books =
            Arc::new(Books { speculates, accounts, entries, payments, tariffs, audits, log });
        let work = |(node, raises): (usize, bool)| {
            runtime.spawn_owned(books.clone().work(databases[node].clone(), raises))
        };
        let workers = (0..WORKERS).map(|_| (0, false)).chain([(0, true), (1, true)]).map(work);
        let tasks = workers.chain([runtime.spawn_owned(books.clone().audit(databases[0].clone()))]);
        runtime.timeout(Duration::from_secs(300), try_join_all(tasks)).await.unwrap().unwrap();
        books.verify(&databases[1]).await;
    };
    Runtime::run(10, test).unwrap();
}
