//! Turns: nobody starves.

use std::time::Duration;

use conclave_simulator::simulate;
use conclave_transaction::{Cursor, Database, Direction, Intent, Result, Transaction, TreeId};

use crate::{committed, create_tree, drain, start};

async fn increment(transaction: &mut Transaction, tree: TreeId, key: u8) -> Result<()> {
    let old = transaction.get(tree, &[key], Intent::Write).await?;
    let count = old.map_or(0, |old| u64::from_le_bytes(old[..8].try_into().unwrap()));
    let mut value = (count + 1).to_le_bytes().to_vec();
    value.resize(200, 0);
    transaction.put(tree, &[key], &value)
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
