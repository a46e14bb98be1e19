//! Tables whose rows are retired by a horizon.

mod rules;
mod space;
mod twins;

use conclave_instance::Settings;
use conclave_instance::testing::SimulatedCluster;
use conclave_simulator::World;

use crate::connection::{Connection, Row};
use crate::drains::ask;

/// One that flushes after a few dozen rows.
async fn small_cluster(world: &World) -> SimulatedCluster {
    small_cluster_with(world, Settings::varied(world, 2048)).await
}

async fn small_cluster_with(world: &World, mut settings: Settings) -> SimulatedCluster {
    settings.compaction = conclave_compaction::Settings::small();
    (settings.storage.extent_size, settings.transaction.runs.run_bytes) = (64 << 10, 48 << 10);
    SimulatedCluster::start(world, 3, 4, settings).await
}

/// The rows of the last statement.
async fn rows(connection: &mut Connection, sql: &str) -> Vec<Row> {
    let mut reply = ask(connection, sql).await;
    assert_eq!(reply.error, None, "{sql}");
    reply.results.pop().unwrap_or_default()
}
