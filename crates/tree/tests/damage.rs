//! Pages that have lost every copy in a way that makes them look as if they had never been written.

mod common;

use std::time::Duration;

use common::{Batch, assert_sound, get, scan, start, write};
use conclave_pages::Pages;
use conclave_pages::testing::{Cluster, PATIENCE, Setup, Shape};
use conclave_simulator::{Drive, World, simulate};
use conclave_tree::{Direction, Error, Forest, Settings, TreeId};
use conclave_types::BLOCK_SIZE;

const ROWS: u8 = 24;

fn rows(mark: u8) -> Batch {
    (0..ROWS).map(|row| (vec![row], Some(vec![mark; 900]))).collect()
}

/// Every page that is on disk, with the places of its copies.
fn stored_pages<T: Clone + Send + 'static>(cluster: &Cluster<T>) -> Vec<Vec<(Drive, u64)>> {
    let mut pages = std::collections::BTreeMap::<u64, Vec<_>>::new();
    for drive in (1..=cluster.shape.disks).map(|disk| cluster.drive(disk)) {
        for offset in drive.used_blocks() {
            let header = drive.peek(offset, 16);
            if header[4] == 1 && header[10..] == [0; 6] {
                let page = u64::from_le_bytes(*header.last_chunk().unwrap());
                pages.entry(page).or_default().push((drive.clone(), offset));
            }
        }
    }
    pages.into_values().filter(|copies| copies.len() == 2).collect()
}

fn lose(world: &World, copies: &[(Drive, u64)]) {
    let damaged = world.random_in(0..3) as usize;
    for (index, (drive, offset)) in copies.iter().enumerate() {
        match index == damaged {
            true => drive.corrupt(*offset),
            false => drive.poke(*offset, &[0; BLOCK_SIZE]),
        }
    }
}

async fn on_node<R: Send + 'static, Work: Future<Output = R> + Send + 'static>(
    cluster: &Cluster<Forest>,
    work: impl FnOnce(Forest) -> Work,
) -> R {
    let life = cluster.next_life(1).await;
    cluster.world.within(PATIENCE, life.run(work(life.layers.clone()))).await.unwrap()
}

/// Leaves a tree and some freed pages on disk, and nothing in the log.
async fn prepare(forest: Forest) -> TreeId {
    let doomed = forest.create_tree().await.unwrap();
    write(&forest, doomed, &rows(0)).await.unwrap();
    let tree = forest.create_tree().await.unwrap();
    write(&forest, tree, &rows(1)).await.unwrap();
    forest.destroy(doomed).await.unwrap();
    // Its root is in a batch that the next incarnation will adopt.
    forest.create_tree().await.unwrap();
    forest.pages().runtime().sleep(Duration::from_secs(1)).await;
    forest.pages().checkpoint().await.unwrap();
    assert_sound(&forest).await;
    tree
}

/// Without the page layer's checkers, which stop a run as soon as a page has lost its contents.
async fn start_unwatched<T: Clone + Send + 'static, Opening>(
    world: &World,
    open: fn(Pages) -> Opening,
) -> Cluster<T>
where
    Opening: Future<Output = Result<T, Error>> + Send + 'static,
{
    let format = async |runtime, membership| Setup::small(100).format(&runtime, &membership).await;
    let open = move |runtime, membership| async move {
        open(Setup::small(100).open(&runtime, &membership, conclave_tree::apply).await?).await
    };
    Cluster::start(world, Shape::new(1, 3), format, open).await
}

fn is_damage(error: &Error) -> bool {
    matches!(error, Error::Damaged(_) | Error::Pages(conclave_pages::Error::Corrupt(_)))
}

#[test]
fn a_lost_page_is_an_error_and_is_never_used_again() {
    simulate(0..48, |world| async move {
        let cluster = start_unwatched(&world, |pages| Forest::open(pages, Settings::small())).await;
        let tree = on_node(&cluster, prepare).await;
        let known = on_node(&cluster, async |forest| forest.trees().await.unwrap()).await;
        // Without the first page no forest opens, which the next test shows.
        let pages = &stored_pages(&cluster)[1..];
        lose(&world, &pages[world.seed() as usize % pages.len()]);
        cluster.node(1).restart();
        world.sleep(Duration::from_secs(5)).await;

        on_node(&cluster, async move |forest| {
            let mut errors = Vec::new();
            for _ in 0..6 {
                match forest.create_tree().await {
                    Ok(new) if known.iter().any(|it| it.id == new) => panic!("{new} is made again"),
                    Ok(new) => errors.extend(write(&forest, new, &rows(2)).await.err()),
                    Err(error) => errors.push(error),
                }
            }
            for (key, value) in rows(1) {
                match get(&forest, tree, &key).await {
                    Ok(found) => assert_eq!(found, value),
                    Err(error) => errors.push(error),
                }
            }
            let has_failed = !errors.is_empty();
            match forest.check_all().await {
                Ok(report) => assert!(!has_failed || !report.problems.is_empty()),
                Err(error) => errors.push(error),
            }
            for entry in known {
                errors.extend(forest.destroy(entry.id).await.err());
            }
            assert!(errors.iter().all(is_damage), "{errors:?}");
        })
        .await;
    });
}

/// Only the fixed trees cannot be done without.
#[test]
fn all_is_whole_again_once_the_tree_of_a_lost_page_is_dropped() {
    simulate(0..64, |world| async move {
        let cluster = start_unwatched(&world, |pages| Forest::open(pages, Settings::small())).await;
        let tree = on_node(&cluster, prepare).await;
        let pages = &stored_pages(&cluster)[1 + TreeId::FIXED.len()..];
        assert!(pages.len() <= 64);
        lose(&world, &pages[world.seed() as usize % pages.len()]);
        cluster.node(1).restart();
        world.sleep(Duration::from_secs(5)).await;

        on_node(&cluster, async move |forest| {
            let (mut kept, check) =
                (vec![tree], async || forest.pages().check(true).await.unwrap());
            for _ in 0..2 {
                for _ in 0..3 {
                    kept.push(forest.create_tree().await.unwrap());
                    write(&forest, kept[kept.len() - 1], &rows(1)).await.unwrap();
                }
                let lost = Vec::from_iter(check().await.problems.iter().map(|it| it.page));
                for entry in forest.trees().await.unwrap() {
                    if !forest.check(entry.id).await.unwrap().problems.is_empty() {
                        assert_eq!(forest.repair_space(&lost).await, Ok(0));
                        forest.destroy(entry.id).await.unwrap();
                        kept.retain(|tree| *tree != entry.id);
                    }
                }
                forest.repair_space(&lost).await.unwrap();
                assert!(check().await.is_sound());
                assert_sound(&forest).await;
            }
            for tree in kept {
                for (key, value) in rows(1) {
                    assert_eq!(get(&forest, tree, &key).await, Ok(value));
                }
            }
        })
        .await;
    });
}

#[test]
fn a_database_that_has_turned_to_zeros_is_not_taken_for_a_new_one() {
    simulate(0..2, |world| async move {
        let cluster = start_unwatched(&world, |pages| std::future::ready(Ok(pages))).await;
        let life = cluster.next_life(1).await;
        let opening = Forest::open(life.layers.clone(), Settings::small());
        life.run(async { prepare(opening.await.unwrap()).await }).await.unwrap();
        stored_pages(&cluster).iter().for_each(|copies| lose(&world, copies));
        cluster.node(1).restart();
        world.sleep(Duration::from_secs(5)).await;

        let life = cluster.next_life(1).await;
        let opened = life.run(Forest::open(life.layers.clone(), Settings::small())).await.unwrap();
        assert!(opened.is_err_and(|error| is_damage(&error)));
    });
}

#[test]
fn one_disk_of_garbage_costs_no_page_whether_it_was_written_or_not() {
    simulate(0..6, |world| async move {
        let cluster = start(&world, 1, Setup::small(100), Settings::small()).await;
        let tree = on_node(&cluster, prepare).await;
        let drive = cluster.drive(1 + world.seed() as u16 % 3);
        for (holder, offset) in stored_pages(&cluster).concat() {
            // The extent of each page that it holds, and so the unwritten pages around it too.
            if holder.peek(offset, BLOCK_SIZE) == drive.peek(offset, BLOCK_SIZE) {
                let extent = conclave_storage::testing::settings().extent_size;
                drive.poke(offset - offset % extent, &vec![0xa5; extent as usize]);
            }
        }
        cluster.node(1).restart();
        world.sleep(Duration::from_secs(5)).await;
        on_node(&cluster, async move |forest| {
            for _ in 0..6 {
                write(&forest, forest.create_tree().await.unwrap(), &rows(2)).await.unwrap();
            }
            for (key, value) in rows(1) {
                assert_eq!(get(&forest, tree, &key).await, Ok(value));
            }
            assert_sound(&forest).await;
        })
        .await;
    });
}

/// The splits die with their instance, and so do the first changes of their new pages.
#[test]
fn splits_that_never_became_durable_leave_no_way_to_a_blank_page() {
    simulate(0..24, |world| async move {
        let cluster = start(&world, 2, Setup::small(100), Settings::small()).await;
        let tree = on_node(&cluster, async |forest| {
            let tree = forest.create_tree().await.unwrap();
            write(&forest, tree, &rows(1)).await.unwrap();
            forest.tidy().await;
            tree
        })
        .await;
        let reader = cluster.next_life(2).await;
        let count_rows = || {
            let forest = reader.layers.clone();
            reader.run(async move { scan(&forest, tree, &[], None, Direction::Forward).await })
        };
        assert_eq!(count_rows().await.unwrap().unwrap().len(), usize::from(ROWS));

        cluster.disks().iter().for_each(|disk| world.cut(&cluster.node(1), disk));
        let writer = cluster.next_life(1).await;
        writer.runtime.spawn(async move {
            for row in 0..ROWS {
                drop(writer.layers.write(tree, &[(&[0, row], Some(&[2; 1800]))]).await);
            }
        });
        world.sleep(Duration::from_millis(90)).await;
        cluster.node(1).kill();
        assert_eq!(count_rows().await.unwrap().unwrap().len(), usize::from(ROWS));
    });
}
