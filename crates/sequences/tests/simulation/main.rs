//! Sequences on simulated clusters.

#![recursion_limit = "256"] // A commit's future nests those of all the layers below.

mod order;
mod places;

use std::time::Duration;

use conclave_sequences::{Definition, Sequences};
use conclave_simulator::World;
use conclave_transaction::testing::{self, Cluster};
use conclave_transaction::{Database, Settings};

const MILLISECOND: Duration = Duration::from_millis(1);
const SECOND: Duration = Duration::from_secs(1);
const NODES: u16 = 3;

#[derive(Clone)]
struct Node {
    database: Database,
    sequences: Sequences,
}

/// A cluster with one sequence, which counts from one.
async fn start(world: &World) -> (Cluster<Node>, Definition) {
    let open = async |_, database| Node { sequences: Sequences::start(&database), database };
    let cluster = testing::start(world, NODES, Settings::small(), open).await;
    let tree = testing::create_tree(&cluster.next_life(1).await.layers.database).await;
    let (minimum, maximum) = (1, i64::MAX);
    (cluster, Definition { tree, first: 1, increment: 1, minimum, maximum, cycle: false, cache: 1 })
}
