//! An archive that is kept beside the load and the faults, by a command that is killed too.
//!
//! It is restored twice, each time in a world of its own and with interruptions. At its end every tree must be
//! as in the source. At some moment on the way the books must be those of a point in the ledger's history.

use std::collections::BTreeMap;
use std::io;
use std::mem::replace;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use conclave_backup::{
    Archiver, Contents, Goal, Manifest, MemoryStore, Progress, Refusal, Request, Route, Series,
    Source, Store, Time,
};
use conclave_instance::backup::{self, Cluster};
use conclave_instance::testing::SimulatedCluster;
use conclave_runtime::{Bug, Task, Watched};
use conclave_simulator::{LinkQuality, Probe, World, simulate};
use conclave_stream::Break;
use conclave_transaction::{Cursor, Intent, TreeId};
use conclave_types::{Direction, codec};
use futures::FutureExt;
use futures::future::BoxFuture;

use crate::backups::{draw_settings, elsewhere, look_at_books, with_runs};
use crate::client::Outcome;
use crate::drains::{ask, connect};
use crate::ledger::Ledger;
use crate::run::{MILLISECOND, PATIENCE, Run, SECOND, Trouble, scenario_of};
use crate::shape::Shape;

type Trees = BTreeMap<TreeId, BTreeMap<Vec<u8>, Vec<u8>>>;

const BUGS_OF_A_RESTORE: [Bug; 3] =
    [Bug("ApplierKeepsFirstChange"), Bug("AppliedBeforeWritten"), Bug("RestoreRepeatsMembers")];

#[derive(Clone)]
pub struct Archive {
    cluster: SimulatedCluster,
    name: &'static str,
    pub files: Arc<MemoryStore>,
}

impl Archive {
    /// Returns once it has a backup.
    pub async fn begin(cluster: &SimulatedCluster) -> Self {
        Self::begin_as(cluster, "a").await
    }

    /// One that has yet to begin.
    pub fn named(cluster: &SimulatedCluster, name: &'static str) -> Self {
        Self { cluster: cluster.clone(), name, files: Arc::default() }
    }

    pub async fn begin_as(cluster: &SimulatedCluster, name: &'static str) -> Self {
        let archive = Self::named(cluster, name);
        if cluster.world.chance(0.5) {
            drop(crate::backups::take_into(cluster, &archive.files, &Watched::default()).await);
        }
        archive.catch_up().await;
        archive
    }

    /// Runs the command until it has all that was committed before, and a backup.
    pub async fn catch_up(&self) {
        let caught_up = async |archiver: Archiver| {
            let (mut through, mut periods, mut steps) = (Time(0), self.count_periods(), 0);
            // The clocks may be wrong. But the third tick has begun after the call.
            while steps < 3 {
                through = archiver
                    .standing
                    .wait_until(|it| it.has_base && it.through != through)
                    .await
                    .through;
                // Each period of a backlog is a step of its own, and shows no new tick.
                let before = std::mem::replace(&mut periods, self.count_periods());
                steps = if periods > before { 0 } else { steps + 1 };
            }
        };
        self.cluster.world.within(4 * PATIENCE, self.run_until(caught_up)).await;
    }

    /// Those after a stream's first, whose volumes' names end with their first moment.
    fn count_periods(&self) -> usize {
        let files = self.files.files.lock();
        let volumes = files.keys().filter_map(|name| name.strip_prefix("stream/"));
        std::collections::BTreeSet::from_iter(volumes.filter_map(|it| it.split('-').nth(4))).len()
    }

    /// One run of the command, which is killed at the `end`.
    async fn run_until<F: Future<Output = ()>>(&self, end: impl FnOnce(Archiver) -> F) {
        let world = &self.cluster.world;
        let (scope, mut settings) = (world.runtime().scope(), draw_settings(world));
        settings.archive_period = *world.choose(&[100, 1000]) * MILLISECOND;
        let (runtime, store, progress) =
            (scope.runtime(), Arc::new(self.clone()), Watched::default());
        let source = loop {
            match Cluster::reach(&runtime, &self.cluster.deployment, None).await {
                Ok(source) => break Arc::new(source),
                Err(_) => runtime.sleep(SECOND).await,
            }
        };
        let archiver =
            Archiver::new(&runtime, source.clone(), (store.clone(), self.name.into()), &settings);
        let mut ample = settings.clone();
        (ample.chunk_bytes, ample.requests) = (1 << 20, 4);
        let back_up = || async {
            let gauge = Arc::new(Gauge::new(&self.cluster, source.clone()));
            let take =
                |it| conclave_backup::take(&runtime, gauge.clone(), store.clone(), it, &progress);
            match take(&settings).await {
                Err(conclave_backup::Error::Overtaken) if gauge.is_redo_faster_than(&settings) => {
                    runtime.probe("archive: the limits of a backup were too low");
                    take(&ample).await
                }
                outcome => outcome,
            }
        };
        tokio::select! {
            biased;
            () = end(archiver.clone()) => {}
            Err(error) = archiver.run(back_up) => panic!("the archiver gave up: {error}"),
        }
    }

    pub fn keep(&self) -> Task<()> {
        let (archive, world) = (self.clone(), self.cluster.world.clone());
        self.cluster.world.runtime().spawn_owned(async move {
            let a_while =
                |longest| world.runtime().sleep(world.random_duration(Duration::ZERO..longest));
            loop {
                archive.run_until(|_| a_while(8 * SECOND)).await;
                a_while(3 * SECOND).await;
            }
        })
    }

    pub fn last_break(&self) -> Option<Break> {
        let instances = &self.cluster.deployment.config.instances;
        let status = instances.iter().find_map(|it| self.cluster.stack(it.id.0)?.stream.status());
        Some(status.expect("a control node").readers.get(self.name)?.last_break?.1)
    }

    /// Demands that the archive of a cluster at rest leads to just its trees. Unless it has been broken, it must do
    /// so from its first backup.
    pub async fn verify(&self, first: u64) {
        // The restore is in a world whose clocks begin anew, so it must have this from the archive.
        let identifier = draw_identifier(&self.cluster).await;
        let trees = loop {
            let before = trees_of(&self.cluster).await;
            self.catch_up().await;
            if trees_of(&self.cluster).await == before {
                break before;
            }
        };
        let base = self.last_break().is_none().then_some(first);
        let route =
            Route::plan(&*self.files, base, Goal::Latest).await.expect("an unbroken archive");
        let lives = self.cluster.stack(1).unwrap().membership.view().latest_lives.clone();
        let (files, runtime) = (self.files.clone(), self.cluster.world.runtime());
        let bug = BUGS_OF_A_RESTORE.into_iter().find(|&bug| runtime.planted(bug));
        elsewhere(runtime.random(), |world| async move {
            bug.inspect(|&bug| world.plant(bug));
            let run = restore(world, files, route).await;
            let restored = trees_of(&run.cluster).await;
            assert!(draw_identifier(&run.cluster).await > identifier, "identifiers fell");
            assert!(restored.keys().eq(trees.keys()), "the archive gives other trees");
            let masterships =
                trees[&TreeId::ROOT].get(&[11][..]).map(|it| codec::decode(it).unwrap());
            for (tree, rows) in &trees {
                if masterships == Some(*tree) {
                    // The restored cluster has begun terms of its own.
                    let term = |trees: &Trees| {
                        trees[tree].get(&[0][..]).map(|it| codec::decode::<u64>(it).unwrap())
                    };
                    assert!(term(&restored) >= term(&trees));
                    continue;
                }
                let odd = rows
                    .iter()
                    .chain(&restored[tree])
                    .find(|it| rows.get(it.0) != restored[tree].get(it.0));
                assert_eq!(odd, None, "the archive gives other rows of tree {tree}");
            }
            for member in &run.any_stack().await.membership.view().members {
                assert!(
                    lives.get(&member.node) < Some(&member.incarnation),
                    "{member} has lived before"
                );
            }
            run.world.within(PATIENCE, run.check(false)).await;
        });
    }

    /// The number of the latest backup.
    pub async fn base(&self) -> u64 {
        Manifest::open(&*self.files).await.unwrap().number
    }
}

/// Measures how fast the logs grow, and how long a backup waits for each chunk of them.
struct Gauge {
    cluster: SimulatedCluster,
    source: Arc<Cluster>,
    began: (Duration, BTreeMap<u16, u64>),
    waits: Watched<Vec<Duration>>,
}

impl Gauge {
    fn new(cluster: &SimulatedCluster, source: Arc<Cluster>) -> Self {
        let began = (cluster.world.elapsed(), Self::log_ends(cluster));
        Self { cluster: cluster.clone(), source, began, waits: Watched::default() }
    }

    fn log_ends(cluster: &SimulatedCluster) -> BTreeMap<u16, u64> {
        let ids = cluster.deployment.config.instances.iter().map(|it| it.id.0);
        ids.filter_map(|id| Some((id, cluster.stack(id)?.pages.log_end().0))).collect()
    }

    /// Whether these limits would not have let the backup keep up, even if it had never paused.
    fn is_redo_faster_than(&self, limits: &conclave_backup::Settings) -> bool {
        let (since, before) = &self.began;
        let growth = |(id, end): (u16, u64)| end.checked_sub(*before.get(&id)?);
        let written: u64 = Self::log_ends(&self.cluster).into_iter().filter_map(growth).sum();
        let wait = self.waits.read(|it| it.iter().sum::<Duration>().checked_div(it.len() as u32));
        // Longer waits are no fault of the limits, and a slow server must not excuse itself.
        wait.map(|it| it.min(100 * MILLISECOND)).is_some_and(|wait| {
            let rounds = (self.cluster.world.elapsed() - *since).div_duration_f64(wait);
            written as f64 > rounds * (limits.chunk_bytes * limits.requests) as f64
        })
    }
}

impl Source for Gauge {
    fn ask(&self, request: Request, patience: Duration) -> BoxFuture<'_, Result<Bytes, Refusal>> {
        let (world, is_redo) = (&self.cluster.world, matches!(request, Request::Redo(_)));
        Box::pin(async move {
            let (asked, answer) = (world.elapsed(), self.source.ask(request, patience).await?);
            self.waits.update(|waits| waits.extend(is_redo.then(|| world.elapsed() - asked)));
            Ok(answer)
        })
    }
}

/// Its writes take a while, and some to the archive fail, before or after they have taken effect.
impl Store for Archive {
    fn list_in(&self, folder: &'static str) -> BoxFuture<'_, io::Result<BTreeMap<String, u64>>> {
        self.files.list_in(folder)
    }

    fn put(&self, name: String, contents: Bytes) -> BoxFuture<'_, io::Result<()>> {
        let (world, may_fail) = (&self.cluster.world, name.contains('/'));
        let step = move || async move {
            world.runtime().sleep(world.random_duration(Duration::ZERO..10 * MILLISECOND)).await;
            if may_fail && world.chance(0.05) { Err(io::ErrorKind::TimedOut) } else { Ok(()) }
        };
        let written = async move {
            step().await?;
            self.files.put(name, contents).await?;
            Ok(step().await?)
        };
        written.boxed()
    }

    fn read(&self, name: String, range: Range<u64>) -> BoxFuture<'_, io::Result<Bytes>> {
        self.files.read(name, range)
    }

    fn remove(&self, name: String) -> BoxFuture<'_, io::Result<()>> {
        self.files.remove(name)
    }
}

async fn draw_identifier(cluster: &SimulatedCluster) -> i64 {
    let insist = async {
        loop {
            if let Ok(mut connection) = connect(cluster, 1).await
                && let Ok(reply) =
                    connection.query(&["SELECT txid_current()".to_owned().into()]).await
                && reply.error.is_none()
            {
                return reply.results[0][0][0];
            }
            cluster.world.sleep(SECOND).await;
        }
    };
    cluster.world.within(PATIENCE, insist).await
}

async fn trees_of(cluster: &SimulatedCluster) -> Trees {
    let read = async || {
        let (database, mut trees) = (cluster.stack(1)?.database, Trees::new());
        // Rows that have expired go whenever a merge meets them.
        let catalog = cluster.stack(1)?.engine.current_catalog().await.ok()?;
        let listed = database.forest().trees().await.ok()?;
        for tree in listed.iter().map(|it| it.id).chain([TreeId::ROOT]) {
            if tree != TreeId::ROOT && !database.is_kept(tree).await.ok()? {
                continue;
            }
            let (mut cursor, all) = (
                Cursor::prefix(tree, &[], Direction::Forward, Intent::Read),
                trees.entry(tree).or_default(),
            );
            while let rows =
                database.scan_still(&mut cursor, catalog.horizons().of(tree)).await.ok()?
                && !rows.is_empty()
            {
                all.extend(rows.iter().map(|(key, value)| (key.to_vec(), value.to_vec())));
            }
        }
        assert!(trees.len() > 1);
        Some(trees)
    };
    let insist = async {
        loop {
            match cluster.world.runtime().timeout(PATIENCE / 3, read()).await {
                Ok(Some(trees)) => return trees,
                _ => cluster.world.sleep(SECOND).await,
            }
        }
    };
    cluster.world.within(PATIENCE, insist).await
}

/// Restores into a cluster of any shape, with interruptions and power cuts, and starts it.
pub async fn restore(world: World, store: Arc<dyn Store>, route: Route) -> Run {
    let mut shape = with_runs(Shape::draw(&world));
    shape.settings.backup = draw_settings(&world);
    if world.chance(0.5) {
        // An interruption then finds a batch under way.
        (shape.settings.stream.batch_bytes, shape.settings.backup.save_period) =
            (16 << 10, MILLISECOND);
        world.force_buggify("applier: a batch is written late", 1.0);
    }
    // However small, each run takes an extent, and these may be larger than the source's.
    shape.layout.disk_size.0 *= 8;
    let run = Run::new(
        SimulatedCluster::blank(&world, shape.layout.clone(), shape.settings.clone()),
        shape,
    );
    let manifest = Manifest::open_number(&*store, Some(route.base)).await.unwrap();
    let contents = Contents { route: Some(&route), ..(&store, &manifest).into() };
    let notes = Watched::new(0);
    let counted = notes.clone();
    world.observe(move |_, Probe(name)| {
        if *name == "archive: a restore noted how far it had applied" {
            counted.update(|notes| *notes += 1);
        }
    });
    for interruptions_left in (0..=run.below(4)).rev() {
        let (last, progress) = (notes.get() + 1 + run.below(4), Watched::<Progress>::default());
        let interruption = async {
            notes.wait_until(|&notes| notes >= last).await;
            run.sleep_up_to(*world.choose(&[MILLISECOND / 10, 30 * MILLISECOND, SECOND])).await;
            if progress.read(|it| it.done_pages == it.total_pages) {
                // From its last step it might start over, and the pages' checker would take that for a loss.
                std::future::pending().await
            }
        };
        let restoring = backup::restore(
            &run.runtime,
            &run.cluster.deployment,
            &run.shape.settings,
            contents,
            &progress,
        );
        tokio::select! {
            biased;
            () = interruption, if interruptions_left > 0 => {}
            outcome = world.within(8 * PATIENCE, restoring) => match outcome {
                Err(error) if !error.to_string().contains("never overwrites") => panic!("a restore failed: {error:#}"),
                _ => break,
            }
        }
        for disk in run.cluster.disks().iter().filter(|_| world.chance(0.3)) {
            disk.cut_power();
            disk.revive();
        }
        run.sleep_up_to(SECOND).await;
    }
    run.cluster.start_instances().await;
    world.heal();
    run
}

/// Demands a cause for each break of an archive.
#[derive(Clone, Default)]
pub struct Inquest {
    /// Whether half a ring has been written without a segment or the end of a tick. A merge that stalls ends its ticks.
    was_outrun: Watched<bool>,
}

impl Inquest {
    pub async fn watch(self, run: Run) {
        let mut rings = BTreeMap::new();
        loop {
            for stack in run.instances().filter_map(|id| run.cluster.stack(id)) {
                let (count, log) = (
                    run.world.probe_count("stream: a segment was written")
                        + run.world.probe_count("stream: a tick has ended"),
                    stack.pages.statistics(),
                );
                let (segments, used, written) =
                    rings.entry(stack.database.me().node).or_insert((0, 0, 0));
                let more = log.redo_bytes.saturating_sub(replace(used, log.redo_bytes));
                *written = if replace(segments, count) == count { *written + more } else { 0 };
                self.was_outrun.update(|it| *it |= *written > log.redo_capacity / 2);
            }
            let statuses = run.instances().filter_map(|id| run.cluster.stack(id)?.stream.status());
            for reader in statuses.flat_map(|status| status.readers.into_values()) {
                self.judge(&run, reader.last_break.map(|(_, why)| why));
            }
            run.runtime.sleep(5 * MILLISECOND).await;
        }
    }

    fn judge(&self, run: &Run, why: Option<Break>) {
        let [is_damaged, is_full] =
            [Trouble::Corruption, Trouble::FullGroup].map(|it| run.expects(it));
        let has_cause = why.is_none_or(|why| match why {
            Break::Lost | Break::Forked => is_damaged,
            Break::NoRoom | Break::TooFarBehind => is_full,
            Break::RedoLost => is_damaged || self.was_outrun.get(),
            Break::Demoted | Break::Copied | Break::ClockWentBack => false,
        });
        assert!(has_cause, "the archive was broken without a cause: {why:?}");
    }
}

/// The moments after `base` that the clocks have shown just once. It goes only by the files' names.
fn moments_beyond_doubt(archive: &Archive, series: &Series, base: &Manifest) -> Vec<Range<u64>> {
    let (_, _, proof) = base.place_in_stream().unwrap();
    let prefix = format!("stream/{:016x}-", proof.stream);
    let volume = |name: &String| {
        let numbers = name.strip_prefix(&prefix)?.split('-').map(|it| it.parse::<u64>().ok());
        let numbers = numbers.chain([Some(0)]).collect::<Option<Vec<_>>>()?;
        (numbers[1] >= proof.number).then(|| (numbers[3], numbers[2]))
    };
    let volumes = Vec::from_iter(archive.files.files.lock().keys().filter_map(volume));
    let periods = Vec::from_iter(volumes.chunk_by(|one, next| one.0 == next.0));
    let instant = Time::from(base.instant).0;
    let restarts =
        series.backups().filter(|it| it.number > base.number && archive.last_break().is_some());
    let restart = restarts.map(|it| Time::from(it.instant).0).min();
    let moments = |(index, period): (usize, &&[(u64, u64)])| {
        let earlier = periods[..index].iter().copied().flatten().map(|it| it.1 + 1);
        let step = periods[index + 1..].iter().map(|it| it[0].0).chain(restart).min();
        let closed = period.iter().map(|it| it.1);
        let until = closed.take_while(|&it| step.is_none_or(|step| it < step)).last();
        earlier.fold(period[0].0.max(instant), u64::max)..until.unwrap_or(0)
    };
    // Between a step and a dispute, or a step the other way, the clocks were wrong.
    let only_leap = periods
        .is_sorted_by(|one, next| (one[one.len() - 1].1..Time::NEVER.0).contains(&next[0].0))
        && periods.iter().all(|it| it[0].0 != Time::NEVER.0);
    let sound =
        periods.iter().enumerate().filter(|it| only_leap || [0, periods.len() - 1].contains(&it.0));
    sound.map(moments).filter(|it| !it.is_empty()).collect()
}

/// Keeps an archive of a whole run.
pub struct Keeper {
    archive: Archive,
    first: u64,
    /// Stands in the ledger's history for the moment that will be restored.
    report: usize,
    keeping: Task<()>,
    inquest: Inquest,
    _watching: Task<()>,
}

impl Keeper {
    pub async fn start(ledger: &Ledger) -> Self {
        let report = ledger.history.lock().begin(None);
        let archive = Archive::begin(&ledger.run.cluster).await;
        let inquest = Inquest::default();
        let _watching = ledger.run.runtime.spawn_owned(inquest.clone().watch(ledger.run.clone()));
        Self {
            first: archive.base().await,
            report,
            keeping: archive.keep(),
            archive,
            inquest,
            _watching,
        }
    }

    pub async fn verify(self, ledger: &Ledger) {
        let (Self { archive, first, report, keeping, inquest, _watching }, run) =
            (self, &ledger.run);
        drop(keeping);
        archive.verify(first).await;
        inquest.judge(run, archive.last_break());
        if archive.last_break().is_none() {
            run.runtime.probe("archive: it led through a whole run");
        }

        let series = Series::read(&*archive.files).await.unwrap();
        let base = *run.world.choose(&Vec::from_iter(series.backups()));
        let plan = async |goal| Route::plan(&*archive.files, Some(base.number), goal).await;
        let ends = [Time::from(base.instant).0, plan(Goal::Latest).await.unwrap().time.0];
        let time = Time(run.world.random_in(ends[0].min(ends[1])..ends[0].max(ends[1]) + 1));
        let certain = moments_beyond_doubt(&archive, &series, base);
        for moments in &certain {
            for moment in [moments.start, run.world.random_in(moments.clone()), moments.end - 1] {
                plan(Goal::At(Time(moment))).await.expect("a sound moment");
            }
        }
        let route = match plan(Goal::At(time)).await {
            Err(error) if run.world.probe_count("stream: a period began") > 0 => {
                assert!(!certain.iter().any(|it| it.contains(&time.0)), "a sound moment: {error}");
                plan(crate::wrong_clocks::offered_by(error)[0]).await.unwrap()
            }
            route => route.unwrap(),
        };
        let files = archive.files.clone();
        let saw = elsewhere(run.runtime.random(), |world| async {
            look_at_books(&restore(world, files, route).await).await
        });
        ledger.history.lock().end(report, Outcome::Committed, saw);
    }
}

#[test]
fn an_archive_gives_every_tree_and_any_moment_whatever_fails() {
    simulate(0..8, async |world: World| {
        let shape = Shape { archives: true, ..Shape::draw(&world) };
        let shape = if world.chance(0.5) { with_runs(shape) } else { shape };
        scenario_of(world, shape).await;
    })
    .assert_reached(&[
        "archive: it led through a whole run",
        "stream: a collector took over",
        "stream: a file of the spool was deleted",
        "stream: a tick had several segments",
        "stream: it began at the instant of a backup",
    ]);
}

#[test]
fn a_backup_is_overtaken_if_the_redo_is_faster_than_its_limits() {
    simulate(0..2, async |world: World| {
        let small_logs =
            |it: &mut conclave_instance::Settings| it.pages.redo.capacity_bytes = 1 << 20;
        let (cluster, runtime) =
            (crate::archive_rules::start(&world, 1, small_logs).await, world.runtime());
        let mut connection = connect(&cluster, 1).await.unwrap();
        let pause = runtime.clone();
        let _writing = runtime.spawn_owned(async move {
            loop {
                ask(&mut connection, "UPDATE counts SET n = n + 1 WHERE id <= 20").await;
                pause.sleep(3 * MILLISECOND).await;
            }
        });
        let operator = world.process("operator");
        let far = LinkQuality { delay: 20 * MILLISECOND..30 * MILLISECOND, loss: 0.0 };
        world.set_link_quality(&operator, &cluster.node(1), far);
        let runtime = operator.boot();
        for (chunk_bytes, requests, is_too_low) in [(4 << 10, 1, true), (1 << 20, 4, false)] {
            let source = Arc::new(Cluster::new(&runtime, &cluster.deployment));
            let (gauge, store) =
                (Arc::new(Gauge::new(&cluster, source)), Arc::new(MemoryStore::default()));
            let limits = conclave_backup::Settings {
                chunk_bytes,
                requests,
                poll_period: 20 * MILLISECOND,
                batch_pages: 7,
                bytes_per_second: 64 << 10,
                ..Default::default()
            };
            let outcome =
                conclave_backup::take(&runtime, gauge.clone(), store, &limits, &Watched::default())
                    .await;
            let is_overtaken = matches!(outcome, Err(conclave_backup::Error::Overtaken));
            let signs = [outcome.is_err(), is_overtaken, gauge.is_redo_faster_than(&limits)];
            assert_eq!(signs, [is_too_low; 3]);
        }
    });
}
