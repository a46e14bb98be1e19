//! Transactions on simulated clusters.

mod fairness;
mod forwarded_reads;
mod ledger;
mod rows;
mod snapshots;
mod trees;

use conclave_simulator::World;
use conclave_transaction::testing::{self, Cluster};
use conclave_transaction::{
    Cursor, Database, Direction, Error, Intent, Result, Settings, Transaction, TreeId,
};

type Row = (Vec<u8>, Vec<u8>);

async fn start(world: &World, nodes: u16) -> Cluster<Database> {
    testing::start(world, nodes, Settings::small(), |_, database| async { database }).await
}

/// Runs `$body`, which uses `$transaction`, until it commits.
macro_rules! committed {
    ($transaction:ident, $body:block) => {
        loop {
            let outcome = async {
                let result = $body;
                $transaction.commit().await?;
                conclave_transaction::Result::Ok(result)
            };
            match outcome.await {
                Err(conclave_transaction::Error::Conflict) => {
                    if let Err(error) = $transaction.restart().await {
                        break Err(error);
                    }
                }
                outcome => break outcome,
            }
        }
    };
}
use committed;

async fn create_tree(database: &Database) -> TreeId {
    let tree = database.create_tree().await.unwrap();
    let mut transaction = database.begin();
    committed!(transaction, { transaction.attach_tree(&tree)? }).unwrap();
    tree.id()
}

async fn drain(
    transaction: &mut Transaction,
    mut cursor: Cursor,
    limit: usize,
) -> Result<Vec<Row>> {
    let mut all = Vec::new();
    loop {
        let rows = transaction.scan(&mut cursor, limit).await?;
        assert!(rows.len() <= limit);
        if rows.is_empty() {
            return Ok(all);
        }
        all.extend(rows.iter().map(|(key, value)| (key.to_vec(), value.to_vec())));
    }
}

async fn read_all(database: &Database, tree: TreeId) -> Result<Vec<Row>, Error> {
    let mut transaction = database.begin();
    committed!(transaction, {
        let cursor = Cursor::prefix(tree, &[], Direction::Forward, Intent::Read);
        drain(&mut transaction, cursor, 100).await?
    })
}
