//! A cluster of databases in the simulator, for the tests of this layer and those above it.

use std::time::Duration;

use conclave_cluster::Membership;
pub use conclave_cluster::testing::{Cluster, Life, Shape};
use conclave_pages::Pages;
use conclave_runtime::Runtime;
use conclave_simulator::World;
use conclave_tree::Forest;

use crate::{Database, Result, Settings};

/// Starts `nodes` nodes. Each incarnation opens the database, and then whatever `open` makes of it.
pub async fn start<T, Opening>(
    world: &World,
    nodes: u16,
    settings: Settings,
    open: impl Fn(Runtime, Database) -> Opening + Clone + Send + Sync + 'static,
) -> Cluster<T>
where
    T: Clone + Send + 'static,
    Opening: Future<Output = T> + Send,
{
    let open = move |runtime: Runtime, membership: Membership| {
        let (settings, open) = (settings.clone(), open.clone());
        async move {
            let pages = Pages::in_memory(runtime.clone(), conclave_tree::apply);
            let small = conclave_tree::Settings::small();
            let forest =
                Forest::open(runtime.clone(), pages.clone(), membership.me(), small).await?;
            let database = Database::open(&runtime, &membership, &pages, &forest, settings);
            Result::<T>::Ok(open(runtime, database).await)
        }
    };
    Cluster::start(world, Shape::new(nodes, 3), |_, _| async {}, open).await
}

impl Settings {
    /// Makes the rare paths common with little data and little traffic.
    pub fn small() -> Self {
        Self {
            sort_memory_bytes: 8 << 10,
            long_read_leaves: 3,
            placement_interval: Duration::from_millis(100),
            busy_touches_per_second: 10,
            reclaim_interval: Duration::from_secs(2),
            ..Self::default()
        }
    }
}
