//! Splits, merges, cached nodes and spare pages under real threads, whose races the simulator cannot show.

mod ledger;

use std::time::Duration;

use conclave_pages::Mode;
use conclave_pages::testing::Setup;
use conclave_runtime::Runtime;
use conclave_tree::{Forest, Settings, Side, Want};
use futures::future::try_join_all;
use ledger::{Ledger, parties, scatter};

const TASKS: u64 = 16;
const TRANSFERS_EACH: u64 = 600;
const ACCOUNTS: u32 = 5000;

/// Transfers, of which all but the last few are removed again so that leaves are merged too.
async fn work(forest: Forest, ledger: Ledger, task: u64) {
    let numbers = task * TRANSFERS_EACH..(task + 1) * TRANSFERS_EACH;
    for number in numbers.clone() {
        ledger.transfer(&forest, parties(number, ACCOUNTS, true), scatter(number)).await;
        if number % 200 == 199 {
            for old in number - 199..number - 9 {
                forest
                    .write(ledger.transfers, &[(&scatter(old).to_be_bytes(), None)])
                    .await
                    .unwrap();
            }
        }
        forest.pages().runtime().yield_now().await;
    }
}

#[test]
fn many_threads_on_two_instances_lose_no_row_and_no_page() {
    let directory = tempfile::tempdir().unwrap();
    let test = async |runtime: Runtime| {
        let settings = Settings { upkeep_delay: Duration::from_millis(1), ..Settings::small() };
        let sizes = (Setup::small(2048), settings);
        let (forests, _disks) = ledger::start(&runtime, directory.path(), 2, sizes).await;
        let ledger = Ledger::create(&forests[0], ACCOUNTS).await;
        let forest_of = |task| forests[usize::from(task == 0)].clone();
        let tasks = (0..TASKS).map(|task| runtime.spawn_owned(work(forest_of(task), ledger, task)));
        runtime.timeout(Duration::from_secs(300), try_join_all(tasks)).await.unwrap().unwrap();

        let total = TASKS * TRANSFERS_EACH;
        assert_eq!(forests[1].check(ledger.entries).await.unwrap().entries, 2 * total);
        assert_eq!(forests[1].check(ledger.transfers).await.unwrap().entries, total / 20);
        assert_eq!(forests[0].check_all().await.unwrap().problems, Vec::<String>::new());
    };
    Runtime::run(6, test).unwrap();
}

#[test]
fn rows_whose_writers_keep_meeting_on_a_leaf_are_parted() {
    const ROWS: u8 = 8;
    let directory = tempfile::tempdir().unwrap();
    let test = async |runtime: Runtime| {
        let sizes = (Setup::small(2048), Settings::small());
        let (forests, _disks) = ledger::start(&runtime, directory.path(), 1, sizes).await;
        let (forest, tree) = (&forests[0], forests[0].create_tree().await.unwrap());
        let update = move |forest: Forest, row: u8| async move {
            for count in 0_u64.. {
                forest.write(tree, &[(&[row], Some(&count.to_be_bytes()))]).await.unwrap();
                let want = Want::new(tree, &[], Side::At, Mode::Shared);
                let is_split = forest.read(want, |leaf| {
                    // So that the others meet this latch, even on a single core.
                    std::thread::yield_now();
                    leaf.high().is_some()
                });
                if is_split == Some(true) {
                    return;
                }
                forest.pages().runtime().yield_now().await;
            }
        };
        for row in 0..ROWS {
            forest.write(tree, &[(&[row], Some(&[0; 8]))]).await.unwrap();
        }
        let tasks = (0..ROWS).map(|row| runtime.spawn_owned(update(forest.clone(), row)));
        runtime.timeout(Duration::from_secs(300), try_join_all(tasks)).await.unwrap().unwrap();
        assert_eq!(forest.check(tree).await.unwrap().entries, u64::from(ROWS));
    };
    Runtime::run(6, test).unwrap();
}
