//! Bulk transactions, ingested runs, batches and rewrites obey the rules that ordinary transactions do.

mod back_office;
mod beside_migrations;
mod gaps;
mod holds;
mod late_rows;
mod locked_out_names;
mod memory;
mod narrow_locks;
mod newcomers;
mod partners;
mod progress;
mod rebuilds;
mod reruns;
mod rewritten_tables;
mod second_runs;
mod serial_columns;
mod shortcuts;
mod space;
mod table_versions;
mod under_locks;

use std::sync::Arc;
use std::time::Duration;

use conclave_compaction::{Compactor, Gate, Prefixers};
use conclave_session::Settings;
use conclave_simulator::World;

use crate::{Cluster, Engine, Router, small_settings, testing};

/// Two instances that can make ingested runs, one of which has become the hub.
pub async fn start(world: &World) -> Cluster<Engine> {
    start_with(world, small_settings(), conclave_transaction::Settings::small()).await
}

async fn start_with(
    world: &World,
    sql: Settings,
    mut below: conclave_transaction::Settings,
) -> Cluster<Engine> {
    // A sweep reads all manifests, and would hide a stale one.
    below.reclaim_interval = Duration::from_secs(3600);
    start_sweeping(world, sql, below).await
}

async fn start_sweeping(
    world: &World,
    sql: Settings,
    below: conclave_transaction::Settings,
) -> Cluster<Engine> {
    let open = move |runtime, database| {
        let router = Router::small(&database);
        let prefixers: Prefixers = Arc::new(|_| Box::pin(async { None }));
        let gate: Gate = Arc::new(|_, _| Box::pin(async { Ok(false) }));
        Compactor::start(&router, prefixers, gate, conclave_compaction::Settings::off());
        std::future::ready(conclave_session::start(runtime, router, sql.clone()))
    };
    let cluster = testing::start(world, 2, below, open).await;
    cluster.whole().await;
    world.sleep(Duration::from_secs(2)).await;
    cluster
}

/// An insert of one row for each `g` from `first` to `last`.
fn fill(table: &str, columns: &str, first: i32, last: i32) -> String {
    format!("INSERT INTO {table} SELECT {columns} FROM generate_series({first}, {last}) g;")
}
