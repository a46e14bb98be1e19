//! Backups that are taken beside the load and the faults, interrupted, and restored elsewhere.
//!
//! There are two oracles. Every backup's pages must have the versions that all pages had at one
//! instant. And some backups are restored, in a world of their own and under its faults; what SQL
//! finds there enters the ledger's history as a report that lasted as long as the backup did.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use conclave_backup::{
    Error, Manifest, MemoryStore, Progress, Rebuild, Request, Series, Settings, Store,
};
use conclave_instance::backup::{self, Cluster};
use conclave_instance::testing::SimulatedCluster;
use conclave_pages::{DATA_FILE, Event, Lsn, Observation, PageId, Version, WITNESS_FILE};
use conclave_runtime::{Bug, Watched};
use conclave_simulator::{DeviceSpeed, Probe, Simulation, World, catch_bug_by, simulate};
use conclave_storage::Priority;
use conclave_types::{BLOCK_SIZE, Member};
use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;

use crate::client::{Client, Outcome};
use crate::connection::Statement;
use crate::drains;
use crate::history::Sighting;
use crate::ledger::{Ledger, UNUSED_ACCOUNTS};
use crate::run::{MILLISECOND, PATIENCE, Run, SECOND, scenario_of};
use crate::shape::Shape;

/// A restore costs as much as a small run.
const RESTORES_MAX: usize = 2;

type Backup = (Arc<dyn Store>, Manifest);

/// Every change of every page, in the order in which they were made.
#[derive(Clone, Default)]
pub struct Chronicle(Arc<Mutex<Entries>>);

#[derive(Default)]
struct Entries {
    changes: Vec<(Member, Lsn, PageId, Version)>,
    /// Where each log was last cut, which for a retired one is its end.
    cuts: BTreeMap<Member, Lsn>,
}

impl Chronicle {
    pub fn begin(world: &World) -> Self {
        let chronicle = Self::default();
        let entries = chronicle.0.clone();
        world.observe(move |_, Observation { member, event }| match *event {
            Event::Changed { page, version, position } => {
                entries.lock().changes.push((*member, position, page, version));
            }
            Event::Cut { log, end } => {
                let cuts = &mut entries.lock().cuts;
                cuts.insert(log, end.max(cuts.get(&log).copied().unwrap_or_default()));
            }
            _ => {}
        });
        chronicle
    }

    fn len(&self) -> usize {
        self.0.lock().changes.len()
    }

    /// Demands that the changes up to some point after `earliest` lead to just these versions,
    /// leaving out those that died with their instance.
    async fn verify(&self, run: &Run, versions: &BTreeMap<PageId, Version>, earliest: usize) {
        let lives = loop {
            let pages = run.any_stack().await.pages;
            // An instance that has yet to hear of its eviction takes its own log for open.
            let lives = async { pages.confirm().await.ok().and(pages.logs().lives().await.ok()) };
            if let Ok(Some(lives)) = run.runtime.timeout(SECOND, lives).await {
                break lives;
            }
            run.sleep_up_to(100 * MILLISECOND).await;
        };
        let Entries { changes, cuts } = &*self.0.lock();
        let mut ends = cuts.clone();
        ends.extend(lives.iter().map(|it| (it.member, it.end.unwrap_or(Lsn(u64::MAX)))));
        let (mut reached, mut first_left_out) = (BTreeMap::new(), None);
        for (index, change @ &(member, position, page, version)) in changes.iter().enumerate() {
            if ends.get(&member).is_none_or(|&end| position > end) {
                continue;
            }
            if versions.get(&page).is_some_and(|&held| version <= held) {
                assert_eq!(first_left_out, None, "a backup is of no instant: it has {change:?}");
                reached.insert(page, version);
            } else {
                assert!(index >= earliest, "a backup lacks {change:?}, from before it began");
                first_left_out.get_or_insert(change);
            }
        }
        assert_eq!(&reached, versions, "a backup has versions that never were");
    }
}

/// Takes one backup after another until the run stops.
pub async fn keep_backing_up(ledger: Ledger, chronicle: Chronicle) {
    let (run, mut restores) = (&ledger.run, 0);
    let (mut files, mut kept) = (Arc::new(MemoryStore::default()), BTreeMap::new());
    while run.think(2 * SECOND).await {
        if !has_runs(&run.shape) {
            (files, kept) = Default::default();
        }
        let settings = draw_settings(&run.world);
        let (earliest, operation, manifest) = loop {
            let began = (chronicle.len(), ledger.history.lock().begin(None));
            match attempt(run, &files, &settings).await {
                Some(manifest) => break (began.0, began.1, manifest),
                None if !kept.is_empty() => {}
                // Its manifest was written, but nobody knows after which run's start.
                None if files.files.lock().contains_key("manifest") => files.files.lock().clear(),
                None => {
                    let refusal = Manifest::open(&*files).await.expect_err("it is unfinished");
                    assert!(matches!(
                        refusal,
                        Error::Unfinished | Error::Absent | Error::Damaged(_)
                    ));
                }
            }
            let longest = *run.world.choose(&[10 * MILLISECOND, 3 * SECOND]);
            run.sleep_up_to(longest).await;
        };
        let store: Arc<dyn Store> = files.clone();
        let versions = versions_in(&store, &manifest, &settings).await;
        if restores < RESTORES_MAX && run.world.chance(0.5) {
            restores += 1;
            let backup = (store.clone(), manifest.clone());
            let saw = elsewhere(run.runtime.random(), |world| restore_and_look(world, backup));
            ledger.history.lock().end(operation, Outcome::Committed, saw);
        }
        chronicle.verify(run, &versions, earliest).await;
        kept.insert(manifest.number, manifest);
        thin_out(run, &store, &mut kept).await;
    }
}

fn has_runs(shape: &Shape) -> bool {
    shape.settings.compaction.delta_bytes < 1 << 20
}

pub fn with_runs(mut shape: Shape) -> Shape {
    if !has_runs(&shape) {
        shape.settings.compaction = conclave_compaction::Settings::small();
        shape.settings.transaction.runs = conclave_runs::Settings::small();
    }
    shape
}

/// Neither later backups, finished or not, nor the removal of others may harm one that is kept.
async fn thin_out(run: &Run, store: &Arc<dyn Store>, kept: &mut BTreeMap<u64, Manifest>) {
    if kept.len() > 2 {
        let number = *kept.keys().nth(run.below(2) as usize).expect("there are three");
        Series::read(&**store).await.unwrap().remove(store, number).await.unwrap();
        kept.remove(&number);
        run.runtime.probe("backup: an earlier one was removed");
    }
    for (&number, manifest) in &*kept {
        assert_eq!(&Manifest::open_number(&**store, Some(number)).await.unwrap(), manifest);
        let (settings, progress) = (Settings::default(), Watched::default());
        conclave_backup::verify(store.clone(), manifest, &settings, &progress).await.unwrap();
    }
}

pub fn draw_settings(world: &World) -> Settings {
    Settings {
        bytes_per_second: *world.choose(&[1, 4, 256]) << 20,
        batch_pages: *world.choose(&[7, 64, 256]),
        chunk_bytes: *world.choose(&[4, 64, 1024]) << 10,
        requests: *world.choose(&[1, 4]),
        part_bytes: *world.choose(&[8, 256, 1 << 17]) << 10,
        read_ahead_bytes: *world.choose(&[0, 1 << 20]),
        writes: *world.choose(&[1, 32]),
        poll_period: *world.choose(&[20, 200, 1000]) * MILLISECOND,
        save_period: *world.choose(&[1, 300, 10_000]) * MILLISECOND,
        hold_limit: *world.choose(&[1, 20]) * MILLISECOND,
        patience: *world.choose(&[2, 120]) * SECOND,
        ..Settings::default()
    }
}

/// One run of the command, which may be killed.
async fn attempt(run: &Run, files: &Arc<MemoryStore>, settings: &Settings) -> Option<Manifest> {
    let (scope, world) = (run.runtime.scope(), &run.world);
    let runtime = scope.runtime();
    let work = async {
        let cluster = Cluster::reach(&runtime, &run.cluster.deployment, None).await.ok()?;
        let store = Arc::new(SlowStore { run: run.clone(), files: files.clone() });
        let progress = Watched::<Progress>::default();
        let (rusher, watched) = (run.clone(), progress.clone());
        // An instant is hardest to catch in a rush.
        let rush = settings.poll_period.min(200 * MILLISECOND) + 50 * MILLISECOND;
        runtime.spawn(async move {
            watched.wait_until(|it| it.total_pages > 0 && it.done_pages == it.total_pages).await;
            if rusher.world.chance(0.5) {
                rusher.rush(rush);
            }
        });
        match conclave_backup::take(&runtime, Arc::new(cluster), store, settings, &progress).await {
            Err(Error::Overtaken | Error::Unavailable(_)) => None,
            manifest => Some(manifest.expect("a backup failed for good")),
        }
    };
    let short = world.random_duration(Duration::ZERO..2 * SECOND);
    let lifetime = if world.chance(0.4) { short } else { Duration::MAX };
    run.runtime.timeout(lifetime, work).await.ok().flatten()
}

/// Its writes take a while.
struct SlowStore {
    run: Run,
    files: Arc<MemoryStore>,
}

impl Store for SlowStore {
    fn list_in(&self, folder: &'static str) -> BoxFuture<'_, io::Result<BTreeMap<String, u64>>> {
        self.files.list_in(folder)
    }

    fn put(&self, name: String, contents: Bytes) -> BoxFuture<'_, io::Result<()>> {
        let written = async move {
            self.run.sleep_up_to(10 * MILLISECOND).await;
            self.files.put(name, contents).await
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

async fn versions_in(
    store: &Arc<dyn Store>,
    manifest: &Manifest,
    settings: &Settings,
) -> BTreeMap<PageId, Version> {
    assert_eq!(&Manifest::open(&**store).await.expect("a finished backup"), manifest);
    let rebuild = Rebuild::start(store, manifest, PageId(0), settings).await;
    let pages = rebuild.expect("a sound backup").next_pages(u64::MAX).await;
    pages.expect("a sound backup").iter().map(|it| (it.page(), it.version())).collect()
}

/// Does `work` in a world of its own. No time passes in the caller's meanwhile.
pub fn elsewhere<T: Send, F: Future<Output = T>>(
    seed: u64,
    work: impl FnOnce(World) -> F + Send,
) -> T {
    let simulate = || {
        let simulation = Simulation::new(seed);
        let _log = simulation.print_log();
        simulation.block_on(work(simulation.world()))
    };
    let thread = std::thread::Builder::new().stack_size(64 << 20);
    std::thread::scope(|scope| thread.spawn_scoped(scope, simulate).expect("a thread").join())
        .unwrap_or_else(|panic| std::panic::resume_unwind(panic))
}

async fn restore_and_look(world: World, backup: Backup) -> Vec<Sighting> {
    let mut shape = Shape::draw(&world);
    shape.settings.backup = draw_settings(&world);
    if backup.1.database_bytes() > backup.1.page_count * BLOCK_SIZE as u64 {
        shape = with_runs(shape);
        // However small, each run takes an extent, and these may be larger than the source's.
        shape.layout.disk_size.0 *= 8;
    }
    let cluster = SimulatedCluster::blank(&world, shape.layout.clone(), shape.settings.clone());
    let run = Run::new(cluster, shape);
    world.within(4 * PATIENCE, restore_with_interruptions(&run, &backup)).await;
    run.cluster.start_instances().await;
    world.heal();
    look_at_books(&run).await
}

/// Returns what the accounts of a restored cluster are at.
pub async fn look_at_books(run: &Run) -> Vec<Sighting> {
    let world = &run.world;
    let statements = [
        "SELECT id, entries, balance FROM accounts WHERE id < $1 ORDER BY id",
        "SELECT account, count(*), 1000 + sum(amount) FROM entries WHERE bank < $1 GROUP BY 1 ORDER BY 1",
        "SELECT 2 * count(*) FROM transfers WHERE bank < $1",
    ];
    let statements = statements.map(|text| Statement::new(text, &[UNUSED_ACCOUNTS]));
    let mut client = Client::new(run, None, &[]).patient();
    let results = world.within(PATIENCE, client.insist(&statements)).await;
    let [accounts, by_entries, postings] = results.try_into().expect("three results");
    assert!(accounts.iter().filter(|row| row[1] > 0).eq(&by_entries), "restored tables disagree");
    assert_eq!(postings, [[accounts.iter().map(|row| row[1]).sum::<i64>()]]);

    // This would wait for ever if a table still counted as held by a member of the old cluster.
    let writes = "UPDATE accounts SET balance = balance WHERE id = 1;
        INSERT INTO transfers (bank, reference, payer, payee, amount) VALUES (-7777, 1, 1, 2, 1);
        INSERT INTO entries VALUES (1, -1, -7777, 1, 1, 1)";
    world.within(PATIENCE, client.insist(&[writes.to_owned().into()])).await;
    world.within(PATIENCE, run.check(false)).await;
    if has_runs(&run.shape) {
        world.within(PATIENCE, demand_that_old_makers_runs_are_freed(run)).await;
    }
    let sighting =
        |row: &Vec<i64>| Sighting::Account { account: row[0], entries: row[1], balance: row[2] };
    accounts.iter().map(sighting).collect()
}

/// The makers of a restored cluster's runs were members of another.
async fn demand_that_old_makers_runs_are_freed(run: &Run) {
    let store = async || run.any_stack().await.database.runs().clone();
    let restored = store().await.files().await.unwrap();
    let mut client = Client::new(run, None, &[]).patient();
    for table in ["entries", "transfers"] {
        client.insist(&[format!("DROP TABLE {table} CASCADE").into()]).await;
    }
    loop {
        run.runtime.sleep(5 * SECOND).await;
        let database = run.any_stack().await.database;
        let (manifests, files) = (database.read_manifests().await, store().await.files().await);
        if let (Ok(manifests), Ok(files)) = (manifests, files) {
            let runs = manifests.values().flat_map(|manifest| manifest.levels.runs());
            let listed = Vec::from_iter(runs.map(|(_, run)| run.meta().id));
            if files.iter().all(|file| listed.contains(file) || !restored.contains(file)) {
                return run.check(false).await;
            }
        }
    }
}

async fn restore_with_interruptions(run: &Run, (store, manifest): &Backup) {
    let Run { world, runtime, cluster, shape, .. } = run;
    let mut was_at_last_step = false;
    for interruptions_left in (0..=run.below(4)).rev() {
        let (progress, tenths) = (Watched::<Progress>::default(), world.random_in(0..11));
        let has_done = |tenths: u64| {
            move |it: &Progress| it.total_pages > 0 && 10 * it.done_pages >= tenths * it.total_pages
        };
        let interruption = async {
            if world.chance(0.2) {
                return run.sleep_up_to(SECOND).await;
            }
            progress.wait_until(has_done(tenths)).await;
            run.sleep_up_to(30 * MILLISECOND).await;
        };
        let (deployment, backup) = (&cluster.deployment, (store, manifest));
        tokio::select! {
            biased;
            () = interruption, if interruptions_left > 0 => {}
            outcome = backup::restore(runtime, deployment, &shape.settings, backup, &progress) => {
                let Err(error) = outcome else { return };
                let is_complete = was_at_last_step && error.to_string().contains("never overwrites");
                return assert!(is_complete, "a restore failed: {error}");
            }
        }
        was_at_last_step |= progress.read(has_done(10));
        for disk in cluster.disks().iter().filter(|_| world.chance(0.3)) {
            disk.cut_power();
            disk.revive();
        }
        run.sleep_up_to(SECOND).await;
        assert!(
            was_at_last_step || cluster.status().await.formatted != Some(true),
            "a part could be served"
        );
    }
}

async fn scenario(world: World) {
    let shape = Shape { backs_up: true, ..Shape::draw(&world) };
    scenario_of(world, shape).await;
}

#[test]
fn backups_are_instants_of_history_and_can_be_restored() {
    simulate(0..24, scenario).assert_reached(&[
        "backup: it went on from an earlier run",
        "backup: a request was repeated",
    ]);
}

#[test]
fn backups_share_runs_and_finish_while_those_come_and_go() {
    simulate(0..24, async |world: World| {
        let shape = with_runs(Shape { backs_up: true, ..Shape::draw(&world) });
        scenario_of(world, shape).await;
    })
    .assert_reached(&[
        "backup: a run was copied after the instant",
        "backup: an earlier one was removed",
        "runs: a pinned run was kept",
    ]);
}

#[test]
fn ending_the_logs_at_different_times_is_caught() {
    let symptoms = ["of no instant", "before it began", "is missing", "no serial order"];
    catch_bug_by(Bug("BackupEndsRaggedly"), &symptoms, 0..400, scenario);
}

#[test]
fn following_the_logs_from_too_late_is_caught() {
    // Reading the backup back reports a page of which it has neither copy nor redo as corrupt.
    let symptoms = ["of no instant", "before it began", "is missing", "cannot open", "CorruptPage"];
    catch_bug_by(Bug("BackupStartsLate"), &symptoms, 0..400, scenario);
}

#[test]
fn commits_go_on_when_whoever_held_them_for_a_backup_stops() {
    simulate(0..8, async |world: World| {
        let cluster = drains::start(&world, 3).await;
        let (asker, held) = (cluster.node(1), Watched::new(false));
        let (other, is_held) = (cluster.stack(2).unwrap(), held.clone());
        world.observe(move |origin, Probe(name)| {
            if *name == "backup: commits are held" && &*origin.process.name() == "node2" {
                asker.pause();
                is_held.set(true);
            }
        });
        let stack = cluster.stack(1).unwrap();
        stack.runtime.clone().spawn(async move {
            loop {
                drop(stack.backups.answer(Request::Survey { hold_limit: Some(PATIENCE) }).await);
            }
        });
        // In some runs no hold is ever asked for.
        if world.runtime().timeout(SECOND, held.wait_until(|&held| held)).await.is_ok() {
            assert!(other.pages.try_reserve(100).is_none());
            drop(world.within(600 * MILLISECOND, other.pages.reserve(100)).await.unwrap());
        }
    })
    .assert_reached(&["backup: commits are held"]);
}

/// Gives every copy of `page` the contents `block`, and returns what they held. The witness is wiped too, or
/// the backup would just take the page from a cache.
async fn overwrite_page(cluster: &SimulatedCluster, page: u64, block: Bytes) -> Bytes {
    let group = cluster.stack(1).unwrap().group.clone();
    let witness = group.open_file(WITNESS_FILE).await.unwrap();
    let blank = conclave_storage::Edition::default();
    let sheets = Vec::from_iter((0..witness.size() / BLOCK_SIZE as u64).map(|it| (it, &blank)));
    witness.write_editions(&sheets, Priority::Read).await.unwrap();
    let file = group.open_file(DATA_FILE).await.unwrap();
    let offset = page * BLOCK_SIZE as u64;
    let before = file.read(offset, BLOCK_SIZE, Priority::Read).await.unwrap();
    file.write(offset, block, Priority::Read).await.unwrap();
    before
}

#[test]
fn a_page_that_has_turned_to_zeros_on_every_copy_is_not_left_out_in_silence() {
    simulate(0..6, async |world: World| {
        let (cluster, runtime) = (drains::start(&world, 1).await, world.runtime());
        world.heal();
        world.sleep(SECOND).await;
        let (settings, progress) = (draw_settings(&world), Watched::default());
        let source = Arc::new(Cluster::reach(&runtime, &cluster.deployment, None).await.unwrap());
        let take = async |files: &Arc<MemoryStore>| {
            cluster.stack(1).unwrap().pages.checkpoint().await.unwrap();
            conclave_backup::take(&runtime, source.clone(), files.clone(), &settings, &progress)
                .await
        };
        let sound = Arc::default();
        let manifest = take(&sound).await.unwrap();
        let sound: Arc<dyn Store> = sound;
        let used = Vec::from_iter(versions_in(&sound, &manifest, &settings).await.into_keys());
        // The space page, a root, a ledger, the first and the last page in use, and one between.
        for index in [0, 2, 3, 4, used.len() - 1, world.random_in(4..used.len() as u64) as usize] {
            let (page, files) = (used[index], Arc::<MemoryStore>::default());
            let before = overwrite_page(&cluster, page.0, vec![0; BLOCK_SIZE].into()).await;
            let outcome = take(&files).await;
            assert!(matches!(outcome, Err(Error::CorruptPage(it)) if it == page), "{outcome:?}");
            overwrite_page(&cluster, page.0, before).await;
            take(&files).await.expect("a later run starts afresh");

            // A restore may go on from any page.
            let mut rebuild = Rebuild::start(&sound, &manifest, page, &settings).await.unwrap();
            assert_eq!(rebuild.next_pages(u64::MAX).await.unwrap().len(), used.len() - index);
        }
    });
}

pub async fn take_into(
    cluster: &SimulatedCluster,
    files: &Arc<MemoryStore>,
    progress: &Watched<Progress>,
) -> Result<Manifest, Error> {
    let runtime = cluster.world.runtime();
    let source = Arc::new(Cluster::reach(&runtime, &cluster.deployment, None).await.unwrap());
    let (bytes_per_second, save_period) = (1 << 20, 10 * MILLISECOND);
    let settings =
        Settings { bytes_per_second, save_period, batch_pages: 16, ..Settings::default() };
    conclave_backup::take(&runtime, source, files.clone(), &settings, progress).await
}

fn bytes_in(files: &MemoryStore) -> usize {
    files.files.lock().values().map(Bytes::len).sum()
}

/// Its one table lies in runs, and nothing changes it.
pub async fn start_with_runs(world: &World) -> SimulatedCluster {
    let cluster = drains::start_with(world, 1, |it| it.pages.redo.capacity_bytes = 512 << 10).await;
    world.heal();
    let stack = cluster.stack(1).unwrap();
    for tree in stack.forest.trees().await.unwrap() {
        stack.compactor.flush(tree.id).await.unwrap();
    }
    world.sleep(SECOND).await;
    stack.pages.checkpoint().await.unwrap();
    cluster
}

#[test]
fn a_later_backup_stores_only_what_is_new_and_builds_on_nothing_unsound() {
    simulate(0..2, |world| async move {
        let (cluster, files) = (start_with_runs(&world).await, Arc::default());
        let (store, progress): (Arc<dyn Store>, _) =
            (Arc::<MemoryStore>::clone(&files), Watched::default());
        let take = async || take_into(&cluster, &files, &progress).await;
        let versions = async |manifest| versions_in(&store, &manifest, &Settings::default()).await;
        let (first, bytes) = (versions(take().await.unwrap()).await, bytes_in(&files));
        assert_eq!(versions(take().await.unwrap()).await, first);
        assert!(bytes_in(&files) < bytes + bytes / 50, "{bytes} became {}", bytes_in(&files));

        let rot = |(name, file): (&String, &mut Bytes)| {
            name.starts_with("pages-").then(|| *file = vec![0; file.len()].into())
        };
        files.files.lock().iter_mut().find_map(rot).unwrap();
        assert_eq!(versions(take().await.unwrap()).await, first);

        let page = *first.keys().next_back().unwrap();
        overwrite_page(&cluster, page.0, vec![0; BLOCK_SIZE].into()).await;
        assert!(matches!(take().await, Err(Error::CorruptPage(it)) if it == page));
    })
    .assert_reached(&["backup: the last one's pages were of no use"]);
}

#[test]
fn once_the_redo_has_wrapped_only_the_pages_start_over() {
    simulate(0..2, |world| async move {
        let (cluster, files) = (start_with_runs(&world).await, Arc::default());
        let progress = Watched::<Progress>::default();
        tokio::select! {
            biased;
            _ = progress.wait_until(|it| it.done_pages > it.total_pages * 3 / 4) => {}
            _ = take_into(&cluster, &files, &progress) => panic!("it was to be interrupted"),
        }
        let mut connection = drains::connect(&cluster, 1).await.unwrap();
        // However well they pack, each takes a block of the ring's 128.
        for round in 0..140 {
            let update = format!("UPDATE counts SET filler = repeat('{}', 200)", round % 10);
            assert_eq!(drains::ask(&mut connection, &update).await.error, None);
        }
        let progress = Watched::<Progress>::default();
        take_into(&cluster, &files, &progress).await.unwrap();
        let Progress { restarts, run_blocks, .. } = progress.get();
        assert!(restarts == 1 && run_blocks.total > 0 && run_blocks.found == run_blocks.total);
    });
}

/// For how long a restore to so many slow `disks` writes runs.
async fn time_a_restore(world: World, (store, manifest): Backup, disks: u16) -> Duration {
    let mut settings = conclave_instance::Settings::varied(&world, 128);
    settings.backup = Settings { batch_pages: 1, ..Settings::default() };
    let layout = conclave_instance::config::Layout { instances: 1, disks, ..Default::default() };
    let cluster = SimulatedCluster::blank(&world, layout, settings.clone());
    let (runtime, progress) = (world.runtime(), Watched::<Progress>::default());
    world.heal();
    let timing = async {
        progress.wait_until(|it| it.run_blocks.done > 0).await;
        let (began, slow) =
            (runtime.now(), DeviceSpeed { service: 5 * MILLISECOND, ..Default::default() });
        (1..=disks).for_each(|disk| cluster.drive(disk).set_speed(slow.clone()));
        progress.wait_until(|it| it.run_blocks.done == it.run_blocks.total).await;
        runtime.now() - began
    };
    let backup = (&store, &manifest);
    let restoring = backup::restore(&runtime, &cluster.deployment, &settings, backup, &progress);
    tokio::join!(biased; timing, restoring.map(Result::unwrap)).0
}

#[test]
fn a_restore_s_rate_grows_with_the_disks() {
    simulate(0..1, |world| async move {
        // Beside a larger cache, these loads would make no runs.
        let cluster = drains::start_with(&world, 1, |it| it.pages.cache_bytes = 512 << 10).await;
        let files = Arc::default();
        world.heal();
        let mut session = drains::connect(&cluster, 1).await.unwrap();
        for table in 0..48 {
            let load = format!(
                "CREATE TABLE t{table} AS SELECT gen_random_uuid() a, gen_random_uuid() b FROM generate_series(1, 10000)"
            );
            assert_eq!(drains::ask(&mut session, &load).await.error, None);
        }
        let manifest = take_into(&cluster, &files, &Watched::default()).await.unwrap();
        let backup: Backup = (files, manifest);
        let [few, many] =
            [4, 24].map(|disks| elsewhere(0, |world| time_a_restore(world, backup.clone(), disks)));
        println!("the runs took {few:?} on 4 disks, and {many:?} on 24");
        assert!(2 * few > 5 * many);
    });
}
