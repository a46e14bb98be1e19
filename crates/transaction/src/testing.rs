//! A cluster of databases in the simulator, for the tests of this layer and those above it.

use std::time::Duration;

use conclave_pages::Pages;
pub use conclave_pages::testing::{Cluster, Life, Setup, Shape};
use conclave_runtime::Runtime;
use conclave_simulator::World;
use conclave_tree::Forest;

use crate::{Cursor, Database, Result, Settings, Transaction, TreeId};

pub type Row = (Vec<u8>, Vec<u8>);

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
    start_with(world, (nodes, Setup::varied(world, 1024)), settings, open).await
}

pub async fn start_with<T, Opening>(
    world: &World,
    (nodes, setup): (u16, Setup),
    settings: Settings,
    open: impl Fn(Runtime, Database) -> Opening + Clone + Send + Sync + 'static,
) -> Cluster<T>
where
    T: Clone + Send + 'static,
    Opening: Future<Output = T> + Send,
{
    start_on(world, (nodes, setup), (conclave_tree::Settings::small(), settings), open).await
}

/// The same, on trees with settings of their own.
pub async fn start_on<T, Opening>(
    world: &World,
    (nodes, setup): (u16, Setup),
    settings: (conclave_tree::Settings, Settings),
    open: impl Fn(Runtime, Database) -> Opening + Clone + Send + Sync + 'static,
) -> Cluster<T>
where
    T: Clone + Send + 'static,
    Opening: Future<Output = T> + Send,
{
    let open = move |pages: Pages| {
        let ((of_trees, settings), open) = (settings.clone(), open.clone());
        async move {
            let (runtime, membership) = (pages.runtime().clone(), pages.membership().clone());
            let forest = Forest::open(pages.clone(), of_trees).await?;
            let database = Database::open(&runtime, &membership, &pages, &forest, settings);
            Result::<T>::Ok(open(runtime, database).await)
        }
    };
    let shape = Shape::new(nodes, 3);
    conclave_pages::testing::start_with(world, shape, setup, conclave_tree::apply, open).await
}

/// Runs `$body`, which uses `$transaction`, until it commits.
#[macro_export]
macro_rules! committed {
    ($transaction:ident, $body:block) => {
        loop {
            let outcome = async {
                let result = $body;
                $transaction.commit().await?;
                $crate::Result::Ok(result)
            };
            match outcome.await {
                Err($crate::Error::Conflict) => {
                    if let Err(error) = $transaction.restart().await {
                        break Err(error);
                    }
                }
                outcome => break outcome,
            }
        }
    };
}

pub async fn create_tree(database: &Database) -> TreeId {
    let tree = database.create_tree().await.unwrap();
    let mut transaction = database.begin();
    committed!(transaction, { transaction.attach_tree(&tree)? }).unwrap();
    tree.id()
}

pub async fn drain(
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

impl Settings {
    /// Makes the rare paths common with little data and little traffic.
    pub fn small() -> Self {
        Self {
            sort_memory_bytes: 8 << 10,
            merge_fan_in: 6,
            long_read_leaves: 3,
            reclaim_interval: Duration::from_secs(2),
            growth_sampling: 1,
            runs: conclave_runs::Settings::small(),
            ..Self::default()
        }
    }
}
