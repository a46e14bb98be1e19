//! Bulk loads, and the reclaiming of trees.

use std::collections::BTreeMap;
use std::time::Duration;

use conclave_simulator::simulate;
use conclave_transaction::Error;

use crate::rows::random_value;
use crate::{committed, create_tree, read_all, start};

const RECLAIMED: &str = "transaction: a tree was reclaimed";

#[test]
fn a_bulk_load_sorts_its_rows_and_finds_duplicates() {
    let coverage = simulate(0..4, |world| async move {
        let database = start(&world, 1).await.next_life(1).await.layers;
        let (mut load, mut model) = (database.bulk_load(), BTreeMap::new());
        for index in 0..400_u32 {
            let key = (index * 7919 % 401).to_be_bytes().to_vec();
            let value = random_value(&world);
            load.push(&key, &value).await.unwrap();
            model.insert(key, value);
        }
        let tree = load.finish().await.unwrap();
        assert!(read_all(&database, tree.id()).await.unwrap() == Vec::from_iter(model));

        let mut load = database.bulk_load();
        for key in (0..200).chain([17]) {
            load.push(&[key], &[0; 100]).await.unwrap();
        }
        assert_eq!(load.finish().await.err(), Some(Error::DuplicateKey(vec![17])));
    });
    coverage.assert_reached(&["bulk load: runs were merged"]);
}

#[test]
fn only_trees_that_nobody_keeps_are_reclaimed() {
    simulate(0..4, |world| async move {
        let cluster = start(&world, 2).await;
        let (first, second) = (cluster.next_life(1).await, cluster.next_life(2).await);
        let maker = second.layers.clone();
        let made =
            second.run(async move { (create_tree(&maker).await, maker.create_tree().await) });
        let (kept, _never_attached) = made.await.unwrap();
        let reclaimed = async || {
            world.sleep(Duration::from_secs(8)).await;
            world.probe_count(RECLAIMED)
        };
        assert_eq!(reclaimed().await, 0);

        cluster.node(2).kill();
        assert_eq!(reclaimed().await, 1);
        assert_eq!(read_all(&first.layers, kept).await, Ok(Vec::new()));

        let mut transaction = first.layers.begin();
        committed!(transaction, { transaction.drop_tree(kept)? }).unwrap();
        assert_eq!(reclaimed().await, 2);
    });
}
