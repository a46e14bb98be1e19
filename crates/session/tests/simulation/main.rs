//! Sessions on whole clusters in the simulator. What single statements answer is compared with
//! PostgreSQL elsewhere; these tests are about time, concurrency and failure.

#![recursion_limit = "256"] // A session's future nests those of all the layers below.

mod activity;
mod answered_writes;
mod batches;
mod bulk_transactions;
mod catalog_at_hub;
mod catalog_races;
mod check;
mod connection;
mod cursors;
mod deferred_inserts;
mod early_answers;
mod every_place;
mod growth;
mod guards;
mod identities;
mod intents;
mod interruptions;
mod late_locks;
mod later_commits;
mod later_requests;
mod ledger;
mod limits;
mod loads;
mod lock_faults;
mod lock_statements;
mod locks;
mod long_replies;
mod losses;
mod lowering;
mod mutations;
mod notifications;
mod overload;
mod owners;
mod plans;
mod portals;
mod privileges;
mod proofs;
mod read_committed;
mod refusals;
mod remote_sessions;
mod repeatable_read;
mod replays;
mod reports;
mod reservations;
mod retries;
mod rights;
mod role_calls;
mod routes;
mod row_locks;
mod schema;
mod sequence_places;
mod sequences;
mod sessions;
mod shown_values;
mod signals;
mod speculation;
mod spools;
mod statistics;
mod stored_types;
mod transactions;
mod waits;
mod weights;
mod workers;

use conclave_routing::Router;
use conclave_session::{Engine, Settings};
use conclave_simulator::World;
use conclave_transaction::testing::{self, Cluster};

use crate::connection::Connection;

/// Makes bulk loads, holds and streaming happen with little data.
fn small_settings() -> Settings {
    Settings {
        load_threshold_bytes: 16 << 10,
        small_table_rows: 50,
        stream_chunk_bytes: 1 << 10,
        held_answer_bytes: 4 << 10,
        operator_memory_bytes: 2 << 20,
        ..Settings::default()
    }
}

async fn start(world: &World, nodes: u16) -> Cluster<Engine> {
    start_with(world, nodes, conclave_transaction::Settings::small()).await
}

async fn start_with(
    world: &World,
    nodes: u16,
    settings: conclave_transaction::Settings,
) -> Cluster<Engine> {
    let open = async |runtime, database| {
        conclave_session::start(runtime, Router::small(&database), small_settings())
    };
    let cluster = testing::start(world, nodes, settings, open).await;
    cluster.whole().await;
    cluster
}

/// Two instances that could still go back to the last release.
async fn start_at_level_5(world: &World) -> Cluster<Engine> {
    use conclave_transaction::testing::{Setup, Shape};
    use conclave_transaction::{Database, Settings};
    use conclave_tree::Forest;
    let open = async |pages: conclave_pages::Pages| {
        let (runtime, membership) = (pages.runtime().clone(), pages.membership().clone());
        let forest = Forest::open(pages.clone(), conclave_tree::Settings::small()).await?;
        let database = Database::open(&runtime, &membership, &pages, &forest, Settings::small());
        let router = conclave_routing::Router::small(&database);
        conclave_transaction::Result::<Engine>::Ok(conclave_session::start(
            runtime,
            router,
            small_settings(),
        ))
    };
    let (mut shape, setup) = (Shape::new(2, 3), Setup::small(1024));
    shape.settings.first_level = conclave_types::Level::V0_5;
    let cluster =
        conclave_pages::testing::start_with(world, shape, setup, conclave_tree::apply, open).await;
    cluster.whole().await;
    cluster
}

async fn connect(cluster: &Cluster<Engine>, node: u16) -> Connection {
    Connection::new(cluster.next_life(node).await.layers, "conclave", true)
}

/// Two connections, to different instances.
async fn pair(world: &World) -> (Cluster<Engine>, Connection, Connection) {
    let cluster = start(world, 2).await;
    let (first, second) = (connect(&cluster, 1).await, connect(&cluster, 2).await);
    (cluster, first, second)
}

async fn assert_sound(cluster: &Cluster<Engine>, node: u16) {
    assert_eq!(check::check(&cluster.next_life(node).await.layers).await, Ok(Vec::new()));
}

/// Requires that `waiter` has no answer for two seconds, and gets one once `release` has been run.
async fn waits_for<T>(world: &World, waiter: impl Future<Output = T>, release: impl Future) -> T {
    let mut waiter = std::pin::pin!(waiter);
    let early = world.runtime().timeout(std::time::Duration::from_secs(2), &mut waiter).await;
    assert!(early.is_err(), "it has not waited");
    futures::future::join(waiter, release).await.0
}
