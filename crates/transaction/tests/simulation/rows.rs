//! One transaction at a time, against a map.

use std::collections::BTreeMap;

use conclave_simulator::{World, simulate};
use conclave_transaction::{Cursor, Direction, Error, Intent, KEY_LENGTH_MAX, Transaction, TreeId};

use crate::{create_tree, drain, read_all, start};

type Model = BTreeMap<Vec<u8>, Vec<u8>>;

fn random_key(world: &World) -> Vec<u8> {
    (0..world.random_in(0..4)).map(|_| *world.choose(&[0, 1, 2, 3, 7, 100, 254])).collect()
}

pub fn random_value(world: &World) -> Vec<u8> {
    let length = *world.choose(&[0, 1, 9, 9, 40, 200, 200, 1956, 1961, 1952 * 2, 9000]);
    let first = *world.choose(&[0, 0xF7, 0xFF]);
    let salt = world.random_in(1..256) as usize;
    (0..length).map(|index| first ^ (index * salt / 7) as u8).collect()
}

async fn random_step(
    world: &World,
    transaction: &mut Transaction,
    tree: TreeId,
    model: &mut Model,
) {
    let key = random_key(world);
    let found = transaction.get(tree, &key, Intent::Write).await.unwrap();
    assert_eq!(found, model.get(&key).map(Vec::as_slice));
    match world.random_in(0..6) {
        0 => {
            transaction.delete(tree, &key).unwrap();
            model.remove(&key);
        }
        1 => {
            let high = world.chance(0.7).then(|| random_key(world));
            let direction = *world.choose(&[Direction::Forward, Direction::Backward]);
            let cursor = Cursor::new(tree, &key, high.as_deref(), direction, Intent::Write);
            let found = drain(transaction, cursor, *world.choose(&[1, 3, 1000])).await.unwrap();
            let inside =
                |row: &(Vec<u8>, _)| row.0 >= key && high.as_ref().is_none_or(|h| row.0 < *h);
            let mut expected: Vec<_> = model.clone().into_iter().filter(inside).collect();
            if direction == Direction::Backward {
                expected.reverse();
            }
            assert!(found == expected, "a scan differs from the model");
        }
        _ => {
            let value = random_value(world);
            transaction.put(tree, &key, &value).unwrap();
            model.insert(key, value);
        }
    }
}

#[test]
fn reads_writes_and_savepoints_behave_like_a_map() {
    simulate(0..8, |world| async move {
        let database = start(&world, 1).await.next_life(1).await.layers;
        let tree = create_tree(&database).await;
        let mut committed = Model::new();
        for _ in 0..60 {
            let (mut transaction, mut model) = (database.begin(), committed.clone());
            for _ in 0..4 {
                let before = world.chance(0.3).then(|| (transaction.savepoint(), model.clone()));
                for _ in 0..4 {
                    random_step(&world, &mut transaction, tree, &mut model).await;
                }
                if let Some((savepoint, saved)) = before {
                    transaction.rollback_to(savepoint);
                    model = saved;
                }
            }
            if world.chance(0.8) {
                transaction.commit().await.unwrap();
                committed = model;
            }
        }
        assert!(read_all(&database, tree).await.unwrap() == Vec::from_iter(committed));
    });
}

#[test]
fn a_phantom_is_a_conflict_and_a_neighbour_is_not() {
    simulate(0..2, |world| async move {
        let database = start(&world, 1).await.next_life(1).await.layers;
        let tree = create_tree(&database).await;
        for (inserted, expected) in [(9, Ok(())), (5, Err(Error::Conflict))] {
            let mut reader = database.begin();
            for key in [[5, 0], [5, 200]] {
                reader.put(tree, &key, b"own").unwrap();
            }
            let cursor = Cursor::prefix(tree, &[5], Direction::Forward, Intent::Read);
            drain(&mut reader, cursor, 10).await.unwrap();
            // Enough to split the leaf that was read.
            let mut writer = database.begin();
            (1..100).for_each(|last| writer.put(tree, &[inserted, last], &[0; 200]).unwrap());
            writer.commit().await.unwrap();
            assert_eq!(reader.commit().await, expected);
        }
    });
}

#[test]
fn what_is_too_large_is_refused() {
    simulate(0..1, |world| async move {
        let database = start(&world, 1).await.next_life(1).await.layers;
        let tree = create_tree(&database).await;
        let mut transaction = database.begin();
        let key = [1; KEY_LENGTH_MAX + 1];
        assert_eq!(transaction.put(tree, &key, &[]), Err(Error::KeyTooLong(key.len())));
        transaction.put(tree, &key[1..], &[7; 5000]).unwrap();
        transaction.commit().await.unwrap();

        let (mut transaction, value) = (database.begin(), vec![0; 1 << 20]);
        let outcome = (0..200).try_for_each(|key| transaction.put(tree, &[key], &value));
        assert_eq!(outcome, Err(Error::TooLarge));
        drop(transaction);
        assert_eq!(read_all(&database, tree).await.unwrap().len(), 1);
    });
}

#[test]
fn a_reader_may_look_up_more_leaves_than_the_cache_holds() {
    simulate(0..2, |world| async move {
        let life = start(&world, 1).await.next_life(1).await;
        let database = life.layers.clone();
        let read = life.run(async move {
            let (keys, tree) = ((0..3000_u16).map(u16::to_be_bytes), database.create_tree().await?);
            let (mut leaves, mut transaction) =
                (database.forest().builder(tree.id()), database.begin());
            for key in keys.clone() {
                leaves.push(&key, &[1; 1900]).await?;
            }
            leaves.finish().await?;
            crate::committed!(transaction, {
                for key in keys.clone() {
                    assert!(transaction.get(tree.id(), &key, Intent::Read).await?.is_some());
                }
            })
        });
        assert_eq!(read.await, Some(Ok(())));
    })
    .assert_reached(&["transaction: a reader outgrew the memory or the cache"]);
}
