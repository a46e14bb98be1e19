//! Transactions on simulated clusters.

mod fairness;
mod replicas;
mod rows;
mod rules;
mod snapshots;
mod speculation;
mod trees;
mod turns;

use conclave_simulator::World;
use conclave_transaction::testing::{self, Cluster, Row, create_tree, drain};
use conclave_transaction::{
    Cursor, Database, Direction, Error, Intent, Result, Settings, TreeId, committed,
};

async fn start(world: &World, nodes: u16) -> Cluster<Database> {
    testing::start(world, nodes, Settings::small(), |_, database| async { database }).await
}

async fn read_all(database: &Database, tree: TreeId) -> Result<Vec<Row>, Error> {
    let mut transaction = database.begin();
    committed!(transaction, {
        let cursor = Cursor::prefix(tree, &[], Direction::Forward, Intent::Read);
        drain(&mut transaction, cursor, 100).await?
    })
}
