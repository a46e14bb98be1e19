//! Measures the trees' part of a transfer on one instance, with everything cached and a real log.
//!
//! ```text
//! cargo run --release -p conclave-tree --example transfers -- THREADS ACCOUNTS even|skewed
//! ```

#[path = "../tests/ledger/mod.rs"]
mod ledger;

use conclave_pages::BODY_SIZE;
use conclave_pages::testing::Setup;
use conclave_runtime::Runtime;
use conclave_tree::{Forest, Settings};
use futures::future::try_join_all;
use ledger::{Ledger, parties, scatter};

const TRANSFERS: u64 = 2_000_000;

async fn work(forest: Forest, ledger: Ledger, numbers: impl Iterator<Item = (u64, [u32; 2])>) {
    for (count, (number, parties)) in numbers.enumerate() {
        ledger.transfer(&forest, parties, scatter(number)).await;
        if count % 64 == 0 {
            forest.pages().runtime().yield_now().await;
        }
    }
}

fn main() {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let [threads, accounts, popularity] = &arguments[..] else { panic!("see the usage above") };
    let (threads, accounts) = (threads.parse().unwrap(), accounts.parse().unwrap());
    let (directory, is_skewed) = (tempfile::tempdir().unwrap(), popularity == "skewed");
    let measure = async |runtime: Runtime| {
        let mut setup = Setup { storage: Default::default(), pages: Default::default() };
        (setup.pages.cache_bytes, setup.pages.redo.capacity_bytes) = (2 << 30, 1 << 30);
        let sizes = (setup, Settings::default());
        let (forests, _disks) = ledger::start(&runtime, directory.path(), 1, sizes).await;
        let (forest, start) = (&forests[0], runtime.now());
        let ledger = Ledger::create(forest, accounts).await;
        println!("{accounts} accounts built in {:.2?}", runtime.now() - start);

        let (start, logged) = (runtime.now(), forest.pages().log_end());
        let tasks = (0..threads).map(|task| {
            let numbers = (task as u64..TRANSFERS).step_by(threads);
            let numbers = numbers.map(move |number| (number, parties(number, accounts, is_skewed)));
            runtime.spawn_owned(work(forest.clone(), ledger, numbers))
        });
        try_join_all(tasks).await.unwrap();
        forest.pages().durable(forest.pages().log_end()).await.unwrap();
        let rate = TRANSFERS as f64 / (runtime.now() - start).as_secs_f64();
        let redo = (forest.pages().log_end().0 - logged.0) / TRANSFERS;
        println!("{rate:.0} transfers/s on {threads} threads, {redo} bytes of redo each");
        for (name, tree) in [("entries", ledger.entries), ("transfers", ledger.transfers)] {
            let report = forest.check(tree).await.unwrap();
            let fill = report.leaf_bytes * 100 / (report.leaves * BODY_SIZE as u64);
            println!("{name}: {} leaves, {fill}% full, {} levels", report.leaves, report.levels);
        }
    };
    Runtime::run(threads + 2, measure).unwrap();
}
