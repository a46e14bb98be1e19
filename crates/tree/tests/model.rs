//! One instance's trees, against a map.

mod common;

use std::collections::BTreeMap;
use std::time::Duration;

use common::{Batch, Rows, assert_sound, get, scan, start, write};
use conclave_pages::testing::Setup;
use conclave_pages::{BODY_SIZE, Mode};
use conclave_runtime::Runtime;
use conclave_simulator::{World, simulate};
use conclave_tree::{Direction, Error, Forest, KEY_SIZE_MAX, Settings, Side, TreeId, Want};

/// Keys of one seed have the same padding, so that some seeds make tall trees of few rows.
fn key(number: u64, padding: usize) -> Vec<u8> {
    let [.., high, low] = number.to_be_bytes();
    [&[high][..], &vec![7; padding], &[low]].concat()
}

async fn open(world: &World, settings: Settings) -> Forest {
    start(world, 1, Setup::small(4096), settings).await.next_life(1).await.layers
}

fn random_batch(runtime: &Runtime, padding: usize, delete_percent: u64) -> Batch {
    let (start, is_run) = (runtime.random_in(0..2000), runtime.random_in(0..2) == 0);
    let row = |offset| {
        let number = if is_run { start + offset } else { runtime.random_in(0..2000) };
        let longest = if runtime.random_in(0..10) == 0 { 1000 } else { 60 };
        let value = vec![runtime.random() as u8; runtime.random_in(0..longest) as usize];
        (key(number, padding), (runtime.random_in(0..100) >= delete_percent).then_some(value))
    };
    (0..1 << runtime.random_in(0..7)).map(row).collect()
}

#[test]
fn a_tree_holds_what_a_map_holds() {
    simulate(0..24, |world| async move {
        let runtime = world.runtime();
        let forest = open(&world, Settings::small()).await;
        let tree = forest.create_tree().await.unwrap();
        let padding = [0, 200, KEY_SIZE_MAX - 2][runtime.random_in(0..3) as usize];
        let mut model = BTreeMap::new();
        for round in 0..400 {
            let batch = random_batch(&runtime, padding, [10, 100, 40, 97][round / 100]);
            write(&forest, tree, &batch).await.unwrap();
            for (key, value) in batch {
                drop(match value {
                    Some(value) => model.insert(key, value),
                    None => model.remove(&key),
                });
            }
            let start = runtime.random_in(0..2000);
            let (low, high) = (key(start, padding), key(start + 80, padding));
            assert_eq!(get(&forest, tree, &low).await.unwrap().as_ref(), model.get(&low));
            let expected = model.range(low.clone()..high.clone());
            let mut expected: Rows = expected.map(|(k, v)| (k.clone(), v.clone())).collect();
            for direction in [Direction::Forward, Direction::Backward] {
                assert_eq!(
                    scan(&forest, tree, &low, Some(&high), direction).await.unwrap(),
                    expected
                );
                expected.reverse();
            }
            runtime.sleep(Duration::from_millis(runtime.random_in(0..40))).await;
            if round % 50 == 49 {
                assert_sound(&forest).await;
            }
        }
        let rows = scan(&forest, tree, &[], None, Direction::Forward).await.unwrap();
        assert_eq!(rows, Rows::from_iter(model));
        forest.destroy(tree).await.unwrap();
        assert_eq!(get(&forest, tree, &[]).await, Err(Error::Destroyed(tree)));
        assert_eq!(forest.trees().await.unwrap(), []);
        assert_sound(&forest).await;
    });
}

#[test]
fn a_queue_reuses_its_pages() {
    simulate(0..2, |world| async move {
        let forest = open(&world, Settings::small()).await;
        let row = |number: u64| [vec![0; 300], number.to_be_bytes().to_vec()].concat();
        for number in (0..12_000).step_by(10) {
            let added = (number + 200..number + 210).map(|n| (row(n), Some(vec![1; 400])));
            let removed = (number..number + 10).map(|n| (row(n), None));
            write(&forest, TreeId::ROOT, &added.chain(removed).collect()).await.unwrap();
            forest.tidy().await;
        }
        let report = forest.check_all().await.unwrap();
        assert!(report.problems.is_empty() && report.pages < 256 + 100, "{report:?}");
    });
}

#[test]
fn built_trees_are_dense_and_destroyed_ones_are_reused() {
    simulate(0..2, |world| async move {
        let forest = open(&world, Settings { batch_pages: 16, ..Settings::small() }).await;
        let (mut ids, mut pages) = (Vec::new(), Vec::new());
        for _ in 0..3 {
            let mut builder = forest.builder(forest.create_tree().await.unwrap());
            for number in 0..20_000u64 {
                builder.push(&number.to_be_bytes(), &[number as u8; 100]).await.unwrap();
            }
            let tree = builder.finish().await.unwrap();
            let report = forest.check(tree).await.unwrap();
            assert_eq!((report.entries, report.problems.len()), (20_000, 0));
            assert!(report.leaf_bytes > report.leaves * BODY_SIZE as u64 * 9 / 10, "{report:?}");
            assert_eq!(get(&forest, tree, &77u64.to_be_bytes()).await, Ok(Some(vec![77; 100])));
            let (first, second) = tokio::join!(forest.destroy(tree), forest.destroy(tree));
            assert_eq!((first, second), (Ok(()), Ok(())));
            assert_sound(&forest).await;
            assert!(!ids.contains(&tree));
            ids.push(tree);
            pages.push(forest.check_all().await.unwrap().pages);
        }
        assert!(pages[2] < pages[0] + 100, "{pages:?}");
    });
}

#[test]
fn a_commit_may_split_a_leaf_into_hundreds_but_not_beyond_the_cache() {
    simulate(0..2, |world| async move {
        let mut setup = Setup::small(2048);
        setup.pages.redo.capacity_bytes = 32 << 20;
        let cluster = start(&world, 1, setup, Settings::small()).await;
        let forest = cluster.next_life(1).await.layers;
        let rows = |count| (0..count).map(|number| (key(number, 0), Some(vec![1; 1000]))).collect();
        let refused = write(&forest, TreeId::ROOT, &rows(3000)).await;
        assert_eq!(refused, Err(conclave_pages::Error::TooLarge.into()));
        write(&forest, TreeId::ROOT, &rows(1800)).await.unwrap();
        assert_eq!(get(&forest, TreeId::ROOT, &key(1799, 0)).await, Ok(Some(vec![1; 1000])));
        assert_eq!(forest.check(TreeId::ROOT).await.unwrap().entries, 1800);
        assert_sound(&forest).await;
    });
}

#[test]
fn a_lookup_that_keeps_no_page_numbers_gets_past_a_long_row_of_new_leaves() {
    simulate(0..8, |world| async move {
        let never = Duration::from_secs(3600);
        let forest = open(&world, Settings { upkeep_delay: never, ..Settings::small() }).await;
        let rows = (0..250).map(|number| (key(number, 900), Some(vec![1; 1000])));
        write(&forest, TreeId::ROOT, &rows.collect()).await.unwrap();
        let last = key(249, 900);
        let want = Want::new(TreeId::ROOT, &last, Side::At, Mode::Exclusive);
        let mut claim = forest.pages().claim(forest.pages().age_now());
        for attempt in 0.. {
            assert!(attempt < 1000, "the lookup makes no progress");
            if forest.latch(&[want]).is_some() {
                break;
            }
            forest.acquire(&mut claim, &mut [want]).await.unwrap();
        }
        assert_sound(&forest).await;
    });
}
