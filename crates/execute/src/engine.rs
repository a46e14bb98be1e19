//! What all the sessions of one incarnation share.

use std::sync::{Arc, Weak};
use std::time::Duration;

use conclave_locks::Locks;
use conclave_plan::catalog::{Catalog, Oid, read_version};
use conclave_plan::memory::{Budget, MemoryAlarm, Payer};
use conclave_plan::plan::Samples;
use conclave_plan::stop::{Flow, Stop, not_serving};
use conclave_profile::Stopwatch;
use conclave_routing::Router;
use conclave_runtime::Runtime;
use conclave_sequences::Sequences;
use conclave_transaction::{Database, Prefixer, Transaction, TreeId};
use conclave_value::SqlError;
use tokio::sync::{Semaphore, SemaphorePermit};

use crate::activity::Sessions;
use crate::deadline::{Deadline, LAST_DUTY, Pulse, Verdict};
use crate::executor::Tenancies;
use crate::executor::raised::RaisedQuotas;
use crate::large::extents::Shortfalls;
use crate::loader::Loader;
use crate::locks::blockade::{Blockers, end_blocker};
use crate::locks::exclusive_locks::LastingExclusiveLocks;
use crate::locks::intents::Losers;
use crate::locks::oversight::Rests;
use crate::retry::RetryCounts;
use crate::statement::StatementCache;
use crate::statistics::Statistics;

#[derive(Clone, Debug)]
pub struct Settings {
    /// The user named in the cluster's secrets, who owns everything.
    pub administrator: String,
    /// The name that a database takes if it has none yet.
    pub database: String,
    /// What one sort or hash table may hold before it spills, and a stored result before it fails.
    pub operator_memory_bytes: usize,
    /// What all of them may have spilled at a time. The disks must keep room for payments.
    pub spill_bytes: usize,
    /// A scan of so many rows of a snapshot is divided among workers.
    pub parallel_rows: usize,
    /// What they may hold together with all else that clients make an instance keep.
    pub client_memory_bytes: usize,
    pub memory_alarm: MemoryAlarm,
    /// Once a statement and its routines have come to so many steps, registers and parts of expressions, the rest of
    /// them is not lowered. With none, everything takes the plain way, which tests compare the other with.
    pub lowered_parts_max: usize,
    /// An insert of so many rows is sent to the hub, instead of fetching its leaves.
    pub batch_rows: usize,
    /// An insert whose rows take more memory than this becomes a bulk load.
    pub load_threshold_bytes: usize,
    /// On a busy table, so does a change of more rows and index entries than this. Its commit would keep
    /// that many leaves latched.
    pub busy_entries_max: usize,
    /// A table with fewer rows is indexed or checked without keeping its writers out.
    pub small_table_rows: usize,
    /// Unless they take more than this, since all their leaves must fit the cache at once.
    pub small_table_bytes: usize,
    /// A result that is streamed leaves in pieces of this size.
    pub stream_chunk_bytes: usize,
    /// A transaction that is not on a snapshot holds back this much of its answers, so that it can
    /// still be run again unseen.
    pub held_answer_bytes: usize,
    /// An open transaction whose statements take more than this fails at its next conflict, instead
    /// of being run again.
    pub replay_bytes: usize,
    pub table_locks: TableLockSettings,
    /// How long a cycle of waits must last to be a deadlock.
    pub deadlock_timeout: Duration,
    /// How long a hub keeps another instance's idle transaction.
    pub remote_idle_limit: Duration,
    /// The same for one that waits for a lock, whose origin then heeds a cancellation and looks for a deadlock.
    pub lock_report_interval: Duration,
    /// How long a short request may take. It must outlast the limits of the waits below, which can
    /// better tell whether there was an effect.
    pub request_limit: Duration,
}

#[derive(Clone, Debug)]
pub struct TableLockSettings {
    /// A bulk transaction holds its tables once a round of catching up has taken no longer than this.
    pub last_round: Duration,
    /// How long a writer waits for a table that is being loaded or indexed.
    pub table_lock_wait_limit: Duration,
    /// How long a client may be silent while its transaction keeps writers out of a table.
    pub holder_silence_limit: Duration,
    /// How long others wait for a role that holds a table whose rows it may not change itself.
    pub lent_table_lock_limit: Duration,
    /// The same with the time for which the role is excused, because it cannot draw that out.
    pub excused_table_lock_limit: Duration,
    /// How long a bulk transaction holds back the feed at its first try.
    pub feed_hold_limit: Duration,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            administrator: "conclave".to_owned(),
            database: "conclave".to_owned(),
            operator_memory_bytes: 160 << 20,
            spill_bytes: 1 << 30,
            parallel_rows: 30_000,
            client_memory_bytes: 384 << 20,
            memory_alarm: MemoryAlarm::default(),
            lowered_parts_max: 8192,
            batch_rows: 24,
            load_threshold_bytes: 24 << 20,
            busy_entries_max: 32_768,
            small_table_rows: 2000,
            small_table_bytes: 2 << 20,
            stream_chunk_bytes: 128 << 10,
            held_answer_bytes: 2 << 20,
            replay_bytes: 32 << 20,
            table_locks: TableLockSettings {
                last_round: Duration::from_millis(25),
                table_lock_wait_limit: Duration::from_secs(3600),
                holder_silence_limit: Duration::from_secs(120),
                lent_table_lock_limit: Duration::from_secs(2),
                excused_table_lock_limit: Duration::from_secs(30),
                feed_hold_limit: Duration::from_secs(60),
            },
            deadlock_timeout: Duration::from_millis(800),
            remote_idle_limit: Duration::from_secs(600),
            lock_report_interval: Duration::from_millis(300),
            request_limit: Duration::from_secs(9),
        }
    }
}

/// What a role must show to log in, and how often it may.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Login {
    /// For `Session::identify_role`.
    pub oid: u32,
    /// For SCRAM, in PostgreSQL's notation.
    pub verifier: String,
    /// To each instance.
    pub connection_limit: Option<u32>,
}

/// The SQL layer of one incarnation, and the role whose share of its memory this handle draws on.
#[derive(Clone)]
pub struct Engine(Arc<Shared>, Option<Oid>);

/// A handle that does not keep its engine alive.
#[derive(Clone)]
pub struct WeakEngine(Weak<Shared>);

impl WeakEngine {
    /// The administrator's handle.
    pub fn upgrade(&self) -> Option<Engine> {
        self.0.upgrade().map(|shared| Engine(shared, None))
    }
}

#[repr(align(64))] // Keeps the hot reference count off the fields' cache lines.
struct Shared {
    runtime: Runtime,
    router: Router,
    settings: Settings,
    catalogs: Loader,
    sessions: Arc<Sessions>,
    statements: StatementCache,
    sequences: Sequences,
    rests: Rests,
    raised_quotas: RaisedQuotas,
    locks: Locks,
    losers: Arc<Losers>,
    shortfalls: Shortfalls,
    blockers: Blockers,
    lasting_exclusive_locks: LastingExclusiveLocks,
    tenancies: Arc<Tenancies>,
    pulse: Pulse,
    budget: Arc<Budget>,
    monitoring_budget: Arc<Budget>,
    spill_budget: Arc<Budget>,
    samples: Samples,
    retry_counts: RetryCounts,
    statistics: Statistics,
    feed: crate::feed::Feed,
    outcomes: crate::outcomes::Outcomes,
    /// The threads on which the workers of long queries may compute: half of all.
    worker_threads: Semaphore,
}

fn worker_threads(runtime: &Runtime) -> usize {
    (runtime.parallelism() / 2).max(1)
}

impl Engine {
    /// It serves no transaction of another instance: `conclave_session::start` sees to those.
    pub fn new(runtime: Runtime, router: Router, settings: Settings) -> Self {
        let (catalogs, statements) = Default::default();
        let engine = Self(
            Arc::new(Shared {
                spill_budget: Budget::of_disks(settings.spill_bytes),
                samples: Samples::default(),
                losers: Arc::default(),
                shortfalls: Shortfalls::default(),
                retry_counts: RetryCounts::default(),
                statistics: Statistics::new(router.database().clock().day().now()),
                feed: Default::default(),
                outcomes: Default::default(),
                locks: Locks::start(router.database()),
                worker_threads: Semaphore::new(worker_threads(&runtime)),
                sequences: Sequences::start(router.database()),
                pulse: Pulse::start(&runtime, router.database(), settings.request_limit),
                runtime,
                router,
                budget: Budget::new(settings.client_memory_bytes, settings.memory_alarm.clone()),
                monitoring_budget: Budget::new(settings.client_memory_bytes, Default::default()),
                settings,
                catalogs,
                sessions: Arc::default(),
                statements,
                rests: Rests::default(),
                raised_quotas: RaisedQuotas::default(),
                blockers: Blockers::default(),
                lasting_exclusive_locks: LastingExclusiveLocks::default(),
                tenancies: Arc::default(),
            }),
            None,
        );
        // The router keeps the handler, so a strong reference would keep both for ever.
        let weak = engine.downgrade();
        crate::activity::serve(&engine, move || weak.upgrade());
        let weak = engine.downgrade();
        engine.locks().on_blockade(move |session, blockade| {
            weak.upgrade().inspect(|engine| end_blocker(engine, session, &blockade));
        });
        engine
    }

    pub fn locks(&self) -> &Locks {
        &self.0.locks
    }

    pub(crate) fn outcomes(&self) -> &crate::outcomes::Outcomes {
        &self.0.outcomes
    }

    pub(crate) fn feed(&self) -> &crate::feed::Feed {
        &self.0.feed
    }

    pub(crate) fn blockers(&self) -> &Blockers {
        &self.0.blockers
    }

    pub fn downgrade(&self) -> WeakEngine {
        WeakEngine(Arc::downgrade(&self.0))
    }

    /// How many requests of this instance's clients have been waiting for over a second. Those that
    /// are long by nature count only while they wait for another session.
    pub fn blocked_requests(&self) -> u64 {
        self.0.pulse.blocked_requests()
    }

    /// The handle for the sessions of the role with this identifier. `None` stands for the administrator,
    /// whom `new` serves.
    pub fn for_role(self, role: Option<u32>) -> Self {
        Self(self.0, role)
    }

    /// As far as this instance knows.
    pub fn role_count(&self) -> usize {
        self.latest_catalog().role_count()
    }

    /// For a role made by `CREATE ROLE`, if it exists and may log in. The administrator's password
    /// is in the cluster's secrets, not here.
    pub async fn login(&self, role: &str) -> Result<Option<Login>, SqlError> {
        let catalog = self.serving(self.current_catalog()).await?;
        let clock = self.database().clock();
        if clock.day().is_in_doubt() {
            clock.day().compare().await;
        }
        let now = conclave_value::timestamp_of(clock.shown_time());
        let has_expired = |until| until < now;
        Ok(catalog
            .role(role)
            .filter(|role| role.can_log_in && !role.details.valid_until.is_some_and(has_expired))
            .and_then(|role| {
                let connection_limit = role.connection_limit.filter(|_| !role.is_superuser);
                Some(Login { oid: role.oid, verifier: role.verifier.clone()?, connection_limit })
            }))
    }

    /// The identifier of the role that has this name now, for a session that needs no password.
    pub async fn role_oid(&self, role: &str) -> Result<Option<u32>, SqlError> {
        Ok(self.serving(self.current_catalog()).await?.role(role).map(|role| role.oid))
    }

    /// For an instance that is about to leave, so that the sequences which it masters go on with no gap.
    /// It may be dropped at any point.
    pub async fn hand_back_sequences(&self) {
        self.0.sequences.store_exact_places().await;
    }

    /// The stored definitions whose meaning is not that of the same text in a query.
    pub async fn former_meanings(&self) -> Result<Vec<String>, SqlError> {
        Ok(self.serving(self.current_catalog()).await?.former_meanings())
    }

    /// Whether `tree` is a table's or an index's whose writers are not kept out. The transaction reads
    /// the schema version, like any other that writes rows.
    pub async fn admits_writer(
        &self,
        transaction: &mut Transaction,
        tree: TreeId,
    ) -> conclave_transaction::Result<bool> {
        let catalog =
            self.read_catalog(transaction).await.map_err(|stop| match stop.is_conflict() {
                true => conclave_transaction::Error::Conflict,
                false => conclave_transaction::Error::Unavailable,
            })?;
        let table = catalog.tables().find(|it| it.paths().any(|path| it.tree_of(path) == tree));
        Ok(table.is_some_and(|table| catalog.table_lock_on(table.storage_id()).is_none()))
    }

    /// How the keys of `tree` fall into groups, if it is a table's or an index's and they do.
    pub async fn prefixer(&self, tree: TreeId) -> Option<Prefixer> {
        self.current_catalog().await.ok()?.prefixer(tree)
    }

    pub fn runtime(&self) -> &Runtime {
        &self.0.runtime
    }

    pub fn database(&self) -> &Database {
        self.0.router.database()
    }

    pub fn router(&self) -> &Router {
        &self.0.router
    }

    pub fn settings(&self) -> &Settings {
        &self.0.settings
    }

    pub fn statements(&self) -> &StatementCache {
        &self.0.statements
    }

    pub fn samples(&self) -> &Samples {
        &self.0.samples
    }

    pub fn retry_counts(&self) -> &RetryCounts {
        &self.0.retry_counts
    }

    pub(crate) fn statistics(&self) -> &Statistics {
        &self.0.statistics
    }

    /// Leave to compute, for a worker of a long query. While payments wait, only one has it at a time.
    pub(crate) async fn worker_thread(&self) -> SemaphorePermit<'_> {
        let count =
            if self.router().pressure().is_some() { worker_threads(self.runtime()) } else { 1 };
        self.0.worker_threads.acquire_many(count as u32).await.expect("it is never closed")
    }

    /// For one query. Two are of use even on one thread, since each waits for pages.
    pub(crate) fn worker_count(&self) -> usize {
        (self.runtime().parallelism() / 2).clamp(2, 8)
    }

    pub fn tenancies(&self) -> &Arc<Tenancies> {
        &self.0.tenancies
    }

    pub(crate) fn lasting_exclusive_locks(&self) -> &LastingExclusiveLocks {
        &self.0.lasting_exclusive_locks
    }

    pub fn rests(&self) -> &Rests {
        &self.0.rests
    }

    pub(crate) fn raised_quotas(&self) -> &RaisedQuotas {
        &self.0.raised_quotas
    }

    pub fn sequences(&self) -> &Sequences {
        &self.0.sequences
    }

    pub fn role(&self) -> Option<Oid> {
        self.1
    }

    /// Whether the two are of one incarnation.
    pub fn is(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.0, &other.0)
    }

    /// Must precede a session's first request here.
    pub fn watch(&self, deadline: &Arc<Deadline>) {
        self.0.pulse.watch(deadline);
    }

    /// Runs `work`, but not past its deadline or the end of this incarnation. Its tasks die with
    /// it, so whatever `work` waits for may never come; a moment is left for a layer that can still
    /// give a reason.
    pub async fn unless_given_up<T>(
        &self,
        request: Option<(&crate::Identity, &Stopwatch)>,
        work: impl Future<Output = Flow<T>>,
    ) -> Option<Flow<T>> {
        let end = async {
            let watched = request.map(|(identity, stopwatch)| (&*identity.deadline, stopwatch));
            match self.0.pulse.verdict(watched, request.map(|it| &it.0.canceller)).await {
                Verdict::Overdue => return self.runtime().probe("sql: gave up an overdue request"),
                Verdict::Interrupted => {
                    return self.runtime().probe("sql: gave up an interrupted request");
                }
                Verdict::Evicted => {}
            }
            self.runtime().sleep(Duration::from_millis(250)).await;
            self.runtime().probe("sql: gave up a request after an eviction");
        };
        tokio::select! {
            biased;
            result = work => Some(result),
            () = end => None,
        }
    }

    /// Waits for what a request has left to another task, but not much past its deadline, its timeout or a cancel.
    pub async fn see_out<T>(
        &self,
        identity: &crate::Identity,
        duty: impl Future<Output = T>,
    ) -> Option<T> {
        let end = async {
            let request = (&*identity.deadline, &Stopwatch::default());
            self.0.pulse.verdict(Some(request), Some(&identity.canceller)).await;
            self.runtime().sleep(LAST_DUTY).await;
            self.runtime().probe("sql: answered a request before its last duties were done");
        };
        tokio::select! { biased; outcome = duty => Some(outcome), () = end => None }
    }

    pub(crate) async fn serving<T>(
        &self,
        work: impl Future<Output = Flow<T>>,
    ) -> Result<T, SqlError> {
        self.unless_given_up(None, work).await.ok_or_else(not_serving)?.map_err(Stop::into_error)
    }

    pub(crate) fn shortfalls(&self) -> &Shortfalls {
        &self.0.shortfalls
    }

    pub(crate) fn losers(&self) -> &Arc<Losers> {
        &self.0.losers
    }

    /// It may be out of date.
    pub fn latest_catalog(&self) -> Arc<Catalog> {
        self.0.catalogs.latest()
    }

    pub fn sessions(&self) -> &Arc<Sessions> {
        &self.0.sessions
    }

    pub(crate) fn catalogs(&self) -> &Loader {
        &self.0.catalogs
    }

    pub async fn read_catalog(&self, transaction: &mut Transaction) -> Flow<Arc<Catalog>> {
        let known = self.latest_catalog();
        let version = read_version(transaction).await?;
        self.0.catalogs.catalog_at(self, version, &known, transaction).await
    }

    /// The catalog as it is at some instant during the call.
    pub async fn current_catalog(&self) -> Flow<Arc<Catalog>> {
        let mut transaction = self.database().begin();
        loop {
            let attempt = async {
                let catalog = self.read_catalog(&mut transaction).await?;
                transaction.confirm().await?;
                Flow::Ok(catalog)
            };
            match attempt.await {
                Err(stop) if stop.is_conflict() => transaction.restart().await?,
                other => return other,
            }
        }
    }
}

impl Payer for Engine {
    #[inline]
    fn role(&self) -> Option<Oid> {
        self.role()
    }

    fn role_count(&self) -> usize {
        self.role_count()
    }

    fn budget(&self) -> &Arc<Budget> {
        &self.0.budget
    }

    fn spill_budget(&self) -> &Arc<Budget> {
        &self.0.spill_budget
    }

    fn operator_memory_bytes(&self) -> usize {
        self.settings().operator_memory_bytes
    }
}

/// Pays for the rows of `pg_stat_activity` and `pg_locks`. Those of administrators have a budget of their own, since they
/// are most needed when the clients' memory has run out.
pub(crate) struct Monitoring<'a>(pub &'a Engine);

impl Payer for Monitoring<'_> {
    fn role(&self) -> Option<Oid> {
        self.0.role()
    }

    fn role_count(&self) -> usize {
        self.0.role_count()
    }

    fn budget(&self) -> &Arc<Budget> {
        if self.role().is_some() { self.0.budget() } else { &self.0.0.monitoring_budget }
    }

    fn spill_budget(&self) -> &Arc<Budget> {
        self.0.spill_budget()
    }

    fn operator_memory_bytes(&self) -> usize {
        self.0.operator_memory_bytes()
    }
}

#[cfg(test)]
mod tests {
    use conclave_profile::Profiler;
    use conclave_simulator::simulate;
    use conclave_transaction::testing;
    use conclave_value::SqlState;

    use super::*;

    #[test]
    fn a_wait_that_nothing_will_end_ends_with_the_incarnation() {
        simulate(0..2, |world| async move {
            let open = async |runtime, database| {
                let router = Router::start(&database, &Profiler::new(&runtime), Default::default());
                Engine::new(runtime, router, Settings::default())
            };
            let cluster = testing::start(&world, 2, Default::default(), open).await;
            cluster.whole().await;
            let engine = cluster.next_life(1).await.layers;
            world.isolate(&cluster.node(1));
            cluster.members([2]).await;
            world.heal();
            let wait = engine.serving(std::future::pending::<Flow<()>>());
            let error = world.within(Duration::from_secs(30), wait).await.unwrap_err();
            assert_eq!(error.state, SqlState::CANNOT_CONNECT_NOW);
        });
    }
}
