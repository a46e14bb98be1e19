//! Row queues and turns: nobody starves, and nobody waits for ever.

use std::time::Duration;

use conclave_simulator::simulate;
use conclave_transaction::{Cursor, Database, Direction, Intent, Result, Transaction, TreeId};
use futures::future::{join, join_all};

use crate::{committed, create_tree, drain, read_all, start};

async fn increment(transaction: &mut Transaction, tree: TreeId, key: u8) -> Result<()> {
    let old = transaction.get(tree, &[key], Intent::Write).await?;
    let count = old.map_or(0, |old| u64::from_le_bytes(old[..8].try_into().unwrap()));
    let mut value = (count + 1).to_le_bytes().to_vec();
    value.resize(200, 0);
    transaction.put(tree, &[key], &value)
}

#[test]
fn transactions_that_queue_for_a_row_never_conflict() {
    simulate(0..4, |world| async move {
        let cluster = start(&world, 3).await;
        let database = cluster.next_life(1).await.layers;
        let tree = create_tree(&database).await;
        let clients = (0..12).map(async |client| {
            let life = cluster.next_life(1 + client % 3).await;
            let mut transaction = life.layers.begin();
            transaction.queue_for(tree, &[1]).await.unwrap();
            increment(&mut transaction, tree, 1).await.unwrap();
            transaction.confirm().await.unwrap();
            world.sleep(Duration::from_millis(300)).await;
            transaction.commit().await.unwrap();
        });
        join_all(clients).await;
        assert_eq!(read_all(&database, tree).await.unwrap()[0].1[0], 12);
    });
}

#[test]
fn a_deadlock_ends_with_one_winner() {
    simulate(0..4, |world| async move {
        let cluster = start(&world, 2).await;
        let tree = create_tree(&cluster.next_life(1).await.layers).await;
        let client = async |node, keys: [u8; 2]| {
            let mut transaction = cluster.next_life(node).await.layers.begin();
            for key in keys {
                transaction.queue_for(tree, &[key]).await?;
                increment(&mut transaction, tree, key).await?;
                transaction.confirm().await?;
                world.sleep(Duration::from_millis(100)).await;
            }
            transaction.commit().await
        };
        let both = join(client(1, [1, 2]), client(2, [2, 1]));
        let (first, second) = world.within(Duration::from_secs(3), both).await;
        assert!(first.is_ok() != second.is_ok(), "{first:?} and {second:?}");
    });
}

#[test]
fn a_wide_writer_gets_past_hot_narrow_ones() {
    let coverage = simulate(0..4, |world| async move {
        let cluster = start(&world, 2).await;
        let life = cluster.next_life(1).await;
        let tree = create_tree(&life.layers).await;
        for client in 0..8 {
            let life = cluster.next_life(1 + client % 2).await;
            let (database, runtime): (Database, _) = (life.layers, life.runtime);
            runtime.clone().spawn(async move {
                loop {
                    let (mut transaction, key) =
                        (database.begin(), runtime.random_in(0..200) as u8);
                    committed!(transaction, { increment(&mut transaction, tree, key).await? })
                        .unwrap();
                }
            });
        }
        world.sleep(Duration::from_millis(500)).await;
        let mut transaction = life.layers.begin();
        let wide = async {
            committed!(transaction, {
                let cursor = Cursor::prefix(tree, &[], Direction::Forward, Intent::Write);
                for (key, _) in drain(&mut transaction, cursor, 1000).await? {
                    increment(&mut transaction, tree, key[0]).await?;
                }
                world.sleep(Duration::from_millis(5)).await;
            })
        };
        tokio::select! {
            biased;
            outcome = wide => outcome.unwrap(),
            () = world.sleep(Duration::from_secs(3)) => panic!("the writer starves"),
        }
    });
    coverage.assert_reached(&["transaction: took a turn"]);
}

/// The holder may need that room to end, and the member would then seem to be at an impasse.
#[test]
fn a_commit_keeps_no_room_in_the_log_while_it_waits_for_a_holder() {
    simulate(0..2, |world| async move {
        world.configure(|settings| settings.buggify = false);
        let database = start(&world, 1).await.next_life(1).await.layers;
        let (tree, pages) = (create_tree(&database).await, database.forest().pages());
        let room = || Vec::from_iter(std::iter::from_fn(|| pages.try_reserve(1))).len();
        let pause = || world.sleep(Duration::from_millis(20));
        let (mut writer, mut holder) = (database.begin(), database.begin());
        increment(&mut writer, tree, 1).await.unwrap();
        writer.defer_place(tree, &[1]);
        writer.commit_patiently();
        world.sleep(Duration::from_secs(1)).await;
        let (before, hold) = (room(), pages.hold_log());
        let overtake = async {
            pause().await;
            holder.queue_for(tree, &[1]).await.unwrap();
            drop(hold);
            pause().await;
            assert_eq!(world.probe_count("queue: a commit queued for its rows"), 1);
            assert_eq!(room(), before, "it has kept its room");
            holder.commit().await.unwrap();
        };
        join(writer.commit(), overtake).await.0.unwrap();
    });
}
