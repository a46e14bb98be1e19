//! The layers of one incarnation, from the bottom up.

use std::sync::Arc;

use anyhow::{Context, Result};
use conclave_backup::LargeWork;
use conclave_cluster::Membership;
use conclave_compaction::{Compactor, Gate, Prefixers};
use conclave_pages::{EmptyCache, Pages};
use conclave_profile::Profiler;
use conclave_routing::Router;
use conclave_runtime::{Runtime, Watched};
use conclave_session::Engine;
use conclave_storage::DiskGroup;
use conclave_stream::Stream;
use conclave_transaction::Database;
use conclave_tree::Forest;
use futures::future::BoxFuture;

use crate::Settings;
use crate::catalog::{self, CatalogState};
use crate::scrub::Scrubber;

/// The open layers of one incarnation. Cheap to clone. A clone that outlives the incarnation is of
/// no use, and keeps its cache from being freed.
#[derive(Clone)]
pub struct Stack {
    /// Tasks spawned here end with the incarnation.
    pub runtime: Runtime,
    pub membership: Membership,
    pub group: DiskGroup,
    pub pages: Pages,
    pub forest: Forest,
    pub profiler: Arc<Profiler>,
    pub database: Database,
    pub router: Router,
    pub engine: Engine,
    pub compactor: Compactor,
    pub stream: Stream,
    pub backups: conclave_backup::Service,
    pub standby: conclave_standby::Service,
    pub scrubber: Scrubber,
    pub(crate) catalog: Watched<CatalogState>,
    /// Shared by the commands that use plain files, for which a drain waits.
    pub(crate) file_commands: Arc<tokio::sync::RwLock<()>>,
}

impl Stack {
    pub(crate) async fn open(
        runtime: Runtime,
        membership: Membership,
        cache: EmptyCache,
        settings: Settings,
    ) -> Result<Self> {
        // Nothing slow may come before the pages: a partition of the lock directory is waiting for them.
        let group = DiskGroup::open(&runtime, &membership, settings.storage)
            .await
            .context("cannot open the disk group")?;
        let apply = conclave_tree::apply;
        let pages = Pages::open_with(&runtime, &membership, &group, cache, settings.pages, apply)
            .await
            .context("cannot open the database's pages")?;
        let forest = Forest::open(pages.clone(), settings.tree).await;
        let forest = match forest.context("cannot open the trees") {
            Err(error) if pages.has_marks_in_doubt().await == Ok(true) => {
                return Err(error.context(crate::marks::ADVICE));
            }
            forest => forest?,
        };
        let database = Database::open(&runtime, &membership, &pages, &forest, settings.transaction);
        let batch_bytes = settings.stream.batch_bytes;
        let stream = Stream::start(&database, settings.stream).await;
        let profiler = Profiler::new(&runtime);
        let router = Router::start(&database, &profiler, settings.routing);
        let engine = conclave_session::start(runtime.clone(), router.clone(), settings.sql);
        engine.set_slots(Box::new(conclave_feed::Feed::start(
            &database,
            &stream,
            engine.sequences(),
        )));
        let backups = conclave_backup::Service::start(
            &database,
            &stream,
            Arc::new(BulkTransactions(engine.clone())),
        );
        let standby =
            conclave_standby::Service::start(&database, &stream, names_of(&engine), batch_bytes);
        let compactor =
            Compactor::start(&router, prefixers_of(&engine), gate_of(&engine), settings.compaction);
        let scrubber = Scrubber::start(&database, &compactor, settings.scrub);
        let catalog = catalog::load(&runtime, &engine);
        Ok(Self {
            runtime,
            membership,
            group,
            pages,
            forest,
            profiler,
            database,
            router,
            engine,
            compactor,
            stream,
            backups,
            standby,
            scrubber,
            catalog,
            file_commands: Arc::default(),
        })
    }
}

fn gate_of(engine: &Engine) -> Gate {
    let engine = engine.clone();
    Arc::new(move |transaction, tree| {
        let engine = engine.clone();
        Box::pin(async move { engine.admits_writer(transaction, tree).await })
    })
}

fn names_of(engine: &Engine) -> conclave_standby::TreeNames {
    let engine = engine.clone();
    Box::new(move || engine.names_of_trees())
}

struct BulkTransactions(Engine);

impl LargeWork for BulkTransactions {
    fn has_gap(&self) -> BoxFuture<'_, Option<bool>> {
        Box::pin(self.0.has_gap())
    }

    fn lasting_obstacle(&self) -> BoxFuture<'_, Option<String>> {
        Box::pin(async {
            match self.0.current_catalog().await {
                Err(conclave_plan::stop::Stop::Error(error)) => Some(error.message.clone()),
                _ => None,
            }
        })
    }

    fn close_gaps(&self) -> BoxFuture<'_, Box<dyn Send>> {
        Box::pin(async { Box::new(self.0.close_gaps().await) as _ })
    }
}

fn prefixers_of(engine: &Engine) -> Prefixers {
    let engine = engine.clone();
    Arc::new(move |tree| {
        let engine = engine.clone();
        Box::pin(async move { engine.prefixer(tree).await })
    })
}
