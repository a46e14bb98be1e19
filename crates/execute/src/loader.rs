//! Keeps an instance's one catalog up to date.
//!
//! After a change of schema every transaction finds a new version at about the same moment. One
//! task reads what has changed, and they all wait for that.

use std::sync::Arc;
use std::time::Duration;

use arc_swap::ArcSwap;
use conclave_plan::catalog::{Catalog, SchemaVersion, VERSION_KEY, decode_version, read_version};
use conclave_plan::stop::{Abort, Flow, RetryCause, Stop, not_serving};
use conclave_runtime::{Bug, Instant, Watched};
use conclave_transaction::{Premise, Transaction, TreeId};
use conclave_value::Result;
use futures::future::BoxFuture;
use parking_lot::Mutex;

use crate::catalog::{Identifiers, Line, Waiting};
use crate::{Engine, WeakEngine};

const POLL_INTERVAL: Duration = Duration::from_millis(1);

/// Filled in when a load ends.
type Outcome = Watched<Option<Result<()>>>;

#[derive(Default)]
pub struct Loader {
    /// The newest committed catalog that any transaction here has seen.
    latest: ArcSwap<Catalog>,
    under_way: Mutex<Option<Outcome>>,
    /// When a waiter last looked for itself, and how many changes had been told of by then.
    polled: Mutex<Option<(Instant, u64)>>,
    /// Counts the loads that have ended.
    loads: Watched<u64>,
    /// The last version of which a hub may yet commit a change of table locks, although nobody here waits for that.
    doubted: Mutex<Option<SchemaVersion>>,
    pub(crate) line: Line,
    pub(crate) waiting: Waiting,
    pub(crate) identifiers: Identifiers,
}

impl Loader {
    /// It may be out of date.
    pub fn latest(&self) -> Arc<Catalog> {
        self.latest.load_full()
    }

    pub(crate) fn expect_late_change(&self, of: SchemaVersion) {
        let mut doubted = self.doubted.lock();
        *doubted = Some(of).max(*doubted);
    }

    pub(crate) fn may_change_late(&self, version: SchemaVersion) -> bool {
        *self.doubted.lock() == Some(version)
    }

    /// Ends once a [`Self::poll`] may give a later catalog than one that follows this call.
    pub(crate) fn news(&self, engine: &Engine) -> impl Future<Output = ()> + use<> {
        let rise = |count: &Watched<u64>| {
            let (count, seen) = (count.clone(), count.get());
            async move { _ = count.wait_until(|&it| it != seen).await }
        };
        let (told, loaded) = (rise(engine.database().root_changes()), rise(&self.loads));
        async {
            tokio::select! { biased; () = told => {}, () = loaded => {} }
        }
    }

    /// For those who wait for a change. They may be thousands, so few of them look for themselves.
    pub async fn poll(&self, engine: &Engine) -> Flow<Arc<Catalog>> {
        let (now, told) = (engine.runtime().now(), engine.database().root_changes().get());
        let is_due = {
            let mut last = self.polled.lock();
            last.take_if(|last| now >= last.0 + POLL_INTERVAL || told != last.1);
            let is_due = last.is_none();
            last.get_or_insert((now, told));
            is_due
        };
        if is_due { engine.current_catalog().await } else { Ok(self.latest()) }
    }

    /// The catalog of the `version` that `transaction` has just read. `known` is a committed one
    /// from before the transaction began.
    pub(crate) async fn catalog_at(
        &self,
        engine: &Engine,
        version: SchemaVersion,
        known: &Catalog,
        transaction: &mut Transaction,
    ) -> Flow<Arc<Catalog>> {
        loop {
            let latest = self.latest();
            if latest.version == version {
                return Ok(latest);
            } else if latest.version > version && transaction.is_on_snapshot() {
                engine.runtime().probe("sql: loaded an older catalog for a snapshot");
                return Ok(Arc::new(known.catch_up(transaction, version).await?));
            } else if latest.version > version {
                return Err(Stop::Retry(RetryCause::Conflict));
            }
            let outcome = self.join_load(engine);
            // No page is kept from others during the wait.
            transaction.confirm().await?;
            await_load(engine, outcome).await?;
        }
    }

    /// The load is a task of its own, so that no client's cancellation or throttle delays the others.
    fn join_load(&self, engine: &Engine) -> Outcome {
        let mut under_way = self.under_way.lock();
        if let Some(outcome) = &*under_way {
            return outcome.clone();
        }
        let (outcome, own) = (under_way.insert(Outcome::default()).clone(), engine.clone());
        let told = outcome.clone();
        drop(under_way);
        engine.runtime().spawn(async move {
            let result = own.catalogs().load(&own).await.map_err(Stop::into_error);
            *own.catalogs().under_way.lock() = None;
            told.set(Some(result));
        });
        outcome
    }

    async fn load(&self, engine: &Engine) -> Flow<()> {
        let (old, mut transaction) = (self.latest(), engine.database().begin_for_system());
        let new = loop {
            let attempt = async {
                let version = read_version(&mut transaction).await?;
                let ingested_runs = transaction.ingested_run_count().await?;
                let new = old.catch_up(&mut transaction, version).await?;
                // Whoever goes by this version must not read a tree as it was before an ingested run.
                engine.database().heed_ingested_runs(ingested_runs).await?;
                Flow::Ok(new)
            };
            match attempt.await {
                Err(stop) if stop.is_conflict() => transaction.restart().await?,
                loaded => break loaded?,
            }
        };
        assert!(new.version >= old.version, "invariant 3: the schema version went back");
        engine.runtime().probe("sql: loaded the catalog");
        self.latest.store(Arc::new(new));
        self.loads.update(|count| *count += 1);
        Ok(())
    }
}

async fn await_load(engine: &Engine, outcome: Outcome) -> Flow<()> {
    tokio::select! {
        biased;
        loaded = outcome.wait_for(Option::clone) => loaded.map_err(|error| Stop::Abort(Abort::Lost(error))),
        // That ends the task which loads.
        () = engine.database().evicted() => Err(Stop::Abort(Abort::Lost(not_serving()))),
    }
}

/// What an attempt has taken from the schema version that it read (invariant 3).
pub(crate) struct SchemaPremise {
    engine: WeakEngine,
    /// It notes its topics.
    used: Arc<Catalog>,
    later: Option<Arc<Catalog>>,
}

impl SchemaPremise {
    /// Returns the catalog that `transaction` must use from now on, in place of the one that it has just `read`.
    pub fn give_to(transaction: &mut Transaction, engine: &Engine, read: &Catalog) -> Arc<Catalog> {
        let used = Arc::new(read.noting_topics());
        transaction.rest_on(Box::new(Self {
            engine: engine.downgrade(),
            used: used.clone(),
            later: None,
        }));
        used
    }

    async fn load(&self, row: &[u8]) -> Option<Arc<Catalog>> {
        let (engine, version) = (self.engine.upgrade()?, decode_version(Some(row)).ok()?);
        if engine.runtime().planted(Bug("SchemaChangesAreIgnored")) {
            return Some(self.used.clone());
        }
        while engine.latest_catalog().version < version {
            await_load(&engine, engine.catalogs().join_load(&engine)).await.ok()?;
        }
        Some(engine.latest_catalog())
    }
}

impl Premise for SchemaPremise {
    fn key(&self) -> &'static [u8] {
        VERSION_KEY
    }

    fn catch_up<'a>(&'a mut self, value: &'a [u8]) -> BoxFuture<'a, bool> {
        Box::pin(
            async move { self.load(value).await.map(|later| self.later = Some(later)).is_some() },
        )
    }

    fn stands(&self, trees: &mut dyn Iterator<Item = TreeId>) -> bool {
        self.later.as_ref().is_none_or(|later| later.can_stand_in_for(&self.used, trees))
    }
}

impl Engine {
    /// That of [`Self::latest_catalog`].
    pub fn latest_version(&self) -> SchemaVersion {
        self.catalogs().latest.load().version
    }

    /// For a committed `version` that another instance has told of. Nobody waits for its catalog.
    #[inline]
    pub fn hear_of_schema(&self, version: SchemaVersion) {
        if version > self.latest_version() {
            self.catalogs().join_load(self);
        }
    }
}
