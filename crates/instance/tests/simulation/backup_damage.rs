//! Backups beside a bulk transaction, disks that go back in time and files that rot, and restores that are cut short.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use conclave_backup::{Error, Manifest, MemoryStore, Progress, Rebuild, Series, Settings, Store};
use conclave_instance::backup;
use conclave_instance::backup::Cluster;
use conclave_instance::config::{ByteSize, Layout};
use conclave_instance::testing::SimulatedCluster;
use conclave_pages::PageId;
use conclave_runtime::Watched;
use conclave_simulator::{Process, World, simulate};
use futures::future::BoxFuture;
use parking_lot::Mutex;

use crate::backups::{start_with_runs, take_into};
use crate::connection::Connection;
use crate::drains::{ask, connect, start_with};
use crate::run::{PATIENCE, SECOND};

async fn take(cluster: &SimulatedCluster, files: &Arc<MemoryStore>) -> Manifest {
    take_into(cluster, files, &Watched::default()).await.unwrap()
}

async fn verify(files: &Arc<MemoryStore>, manifest: &Manifest) -> Result<(), Error> {
    let (settings, progress) = (Settings::default(), Watched::default());
    conclave_backup::verify(files.clone(), manifest, &settings, &progress).await
}

async fn pages_in(files: &Arc<MemoryStore>, manifest: &Manifest) -> Vec<(PageId, Vec<u8>)> {
    let store: Arc<dyn Store> = files.clone();
    let mut rebuild =
        Rebuild::start(&store, manifest, PageId(0), &Settings::default()).await.unwrap();
    let pages = rebuild.next_pages(u64::MAX).await.unwrap();
    pages.iter().map(|it| (it.page(), it.body().to_vec())).collect()
}

fn flip_a_bit(files: &MemoryStore, prefix: &str) {
    let mut files = files.files.lock();
    let (_, file) = files.iter_mut().find(|(name, _)| name.starts_with(prefix)).unwrap();
    let mut bytes = file.to_vec();
    bytes[30] ^= 1;
    *file = bytes.into();
}

/// Starts everything from `copies` of the disks, and sets one row to `value`.
async fn go_back(cluster: &SimulatedCluster, copies: &[conclave_simulator::Snapshot], value: u32) {
    let world = &cluster.world;
    [cluster.nodes(), cluster.disks()].concat().iter().for_each(Process::kill);
    (1..).zip(copies).for_each(|(disk, copy)| cluster.drive(disk).restore(copy.clone()));
    world.drop_observers();
    world.sleep(SECOND).await;
    world.heal_and_demand(PATIENCE, cluster.whole()).await;
    let update = format!("UPDATE plain SET n = {value}");
    assert_eq!(ask(&mut connect(cluster, 1).await.unwrap(), &update).await.error, None);
    cluster.stack(1).unwrap().pages.checkpoint().await.unwrap();
}

#[test]
fn a_backup_takes_no_page_from_a_history_that_was_given_up() {
    simulate(0..4, |world| async move {
        let (cluster, files) = (start_with_runs(&world).await, Arc::default());
        let create =
            "CREATE TABLE plain (id int PRIMARY KEY, n int); INSERT INTO plain VALUES (1, 0)";
        assert_eq!(ask(&mut connect(&cluster, 1).await.unwrap(), create).await.error, None);
        world.sleep(3 * SECOND).await;
        [cluster.nodes(), cluster.disks()].concat().iter().for_each(Process::kill);
        let copies = Vec::from_iter((1..=4).map(|disk| cluster.drive(disk).snapshot()));

        go_back(&cluster, &copies, 1).await;
        let progress = Watched::<Progress>::default();
        let leaves_a_draft = world.seed() % 2 == 0;
        let is_nearly_done = |it: &Progress| it.done_pages > it.total_pages * 9 / 10;
        tokio::select! {
            biased;
            _ = progress.wait_until(is_nearly_done), if leaves_a_draft => {}
            taken = take_into(&cluster, &files, &progress) => drop(taken.unwrap()),
        }

        go_back(&cluster, &copies, 2).await;
        let (next, fresh) = (take(&cluster, &files).await, Arc::default());
        let expected = pages_in(&fresh, &take(&cluster, &fresh).await).await;
        assert!(pages_in(&files, &next).await == expected, "it mixes two histories");
    })
    .assert_reached(&[
        "backup: the last one's pages were of no use",
        "backup: the pages started over after a cold start",
    ]);
}

#[test]
fn a_run_that_has_rotted_is_copied_again_and_no_backup_goes_before_that() {
    simulate(0..2, |world| async move {
        let (cluster, files) = (start_with_runs(&world).await, Arc::<MemoryStore>::default());
        let store: Arc<dyn Store> = files.clone();
        let first = take(&cluster, &files).await;
        take(&cluster, &files).await;
        flip_a_bit(&files, "run-");
        let removal = Series::read(&*store).await.unwrap().keep_latest(&store, 1).await;
        assert!(matches!(removal, Err(Error::Damaged(_))), "{removal:?}");

        verify(&files, &take(&cluster, &files).await).await.unwrap();
        verify(&files, &first).await.unwrap();
    });
}

/// A backup may be killed between writing a file and reading it back.
#[test]
fn the_runs_that_an_unfinished_backup_left_are_read_in_full() {
    simulate(0..4, |world| async move {
        let (cluster, files) = (start_with_runs(&world).await, Arc::<MemoryStore>::default());
        let (runtime, progress) = (world.runtime(), Watched::<Progress>::default());
        tokio::select! {
            biased;
            _ = progress.wait_until(|it| it.done_pages > 0) => flip_a_bit(&files, "run-"),
            _ = take_into(&cluster, &files, &progress) => panic!("it was finished"),
        }
        let settings = Settings { batch_pages: 1, ..Settings::default() };
        let source = Arc::new(Cluster::new(&runtime, &cluster.deployment));
        let taken =
            conclave_backup::take(&runtime, source, files.clone(), &settings, &progress).await;
        verify(&files, &taken.unwrap()).await.unwrap();
    });
}

#[test]
fn rot_in_a_large_series_is_repaired_by_the_next_backup() {
    simulate(0..2, |world| async move {
        let (cluster, files) = (start_with_runs(&world).await, Arc::<MemoryStore>::default());
        let (runtime, progress) = (world.runtime(), Watched::<Progress>::default());
        let first = take(&cluster, &files).await;
        flip_a_bit(&files, "run-");
        let settings = Settings { batch_pages: 1, ..Settings::default() };
        let source = Arc::new(Cluster::new(&runtime, &cluster.deployment));
        conclave_backup::take(&runtime, source, files.clone(), &settings, &progress).await.unwrap();
        verify(&files, &first).await.unwrap();
    });
}

/// The copy has the row that is deleted, so it comes before the delete. A backup with the delete must have it.
async fn begin_a_copy(world: &World, role: &str) -> (SimulatedCluster, Connection) {
    let cluster = start_with(world, 1, |_| ()).await;
    world.heal();
    let [mut copier, mut other] =
        [connect(&cluster, 1).await.unwrap(), connect(&cluster, 1).await.unwrap()];
    let copy = "CREATE TABLE u AS SELECT id, repeat('x', 200) FROM t, generate_series(1, 10)";
    let source = format!(
        "CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t SELECT generate_series(1, 200); CREATE ROLE guest;
        CREATE PROCEDURE copy() LANGUAGE plpgsql SECURITY DEFINER AS $$ BEGIN {copy}; END $$"
    );
    assert_eq!(ask(&mut other, &source).await.error, None);
    assert_eq!(ask(&mut copier, &format!("SET ROLE {role}")).await.error, None);
    let copy = if role == "guest" { "CALL copy()" } else { copy };
    assert_eq!(ask(&mut copier, &format!("BEGIN; {copy}")).await.error, None);
    assert_eq!(ask(&mut other, "DELETE FROM t WHERE id = 1").await.error, None);
    (cluster, copier)
}

async fn back_up_beside_a_copy_that_commits_after(world: World, delay: Duration) {
    let (cluster, mut copier) = begin_a_copy(&world, "NONE").await;
    let (files, progress) = (Arc::<MemoryStore>::default(), Watched::<Progress>::default());
    let commit = async {
        progress.wait_until(|it| it.total_pages > 0 && it.done_pages == it.total_pages).await;
        world.sleep(delay).await;
        assert!(
            Manifest::open(&*files).await.is_err(),
            "the backup has the delete, but not the copy"
        );
        assert_eq!(ask(&mut copier, "COMMIT").await.error, None);
    };
    tokio::join!(commit, take_into(&cluster, &files, &progress)).1.unwrap();
}

#[test]
fn a_backup_waits_for_large_work_that_comes_before_its_commits() {
    simulate(0..2, |world| back_up_beside_a_copy_that_commits_after(world, 10 * SECOND))
        .assert_reached(&["backup: it waited for large work that had its place"]);
}

#[test]
fn a_backup_has_long_work_that_comes_before_its_commits() {
    simulate(0..1, |world| back_up_beside_a_copy_that_commits_after(world, 75 * SECOND));
}

async fn take_impatiently(
    cluster: &SimulatedCluster,
    files: &Arc<MemoryStore>,
) -> Result<Manifest, Error> {
    let runtime = cluster.world.runtime();
    let source = Arc::new(Cluster::reach(&runtime, &cluster.deployment, None).await.unwrap());
    let settings = Settings {
        patience_with_roles: 2 * SECOND,
        patience_with_administrators: 10 * SECOND,
        ..Settings::default()
    };
    conclave_backup::take(&runtime, source, files.clone(), &settings, &Watched::default()).await
}

#[test]
fn a_backup_fails_in_the_end_if_an_administrators_work_stays_in_its_way() {
    simulate(0..1, |world| async move {
        let ((cluster, mut copier), files) = (begin_a_copy(&world, "NONE").await, Arc::default());
        assert!(matches!(take_impatiently(&cluster, &files).await, Err(Error::NoInstant(_))));
        assert!(Manifest::open(&*files).await.is_err());
        assert_eq!(ask(&mut copier, "COMMIT").await.error, None);
        take_impatiently(&cluster, &files).await.unwrap();
    });
}

#[test]
fn a_role_cannot_hold_a_backup_up_for_good() {
    simulate(0..1, |world| async move {
        let ((cluster, _copier), files) = (begin_a_copy(&world, "guest").await, Arc::default());
        take_impatiently(&cluster, &files).await.unwrap();
    })
    .assert_reached(&["backup: it waited for large work that had its place"]);
}

/// The backup has the hold under which no gap may begin, and the role's holds. Their member is of another cluster.
#[test]
fn a_backup_that_has_closed_gaps_holds_nobody_up_when_it_is_restored() {
    simulate(0..1, |world| async move {
        let ((cluster, copier), files) = (begin_a_copy(&world, "guest").await, Arc::default());
        let manifest = take_impatiently(&cluster, &files).await.unwrap();
        [cluster.nodes(), cluster.disks()].concat().iter().for_each(Process::kill);
        drop(copier);
        let (runtime, store) = (world.runtime(), files as Arc<dyn Store>);
        let mut settings = conclave_instance::Settings::varied(&world, 2048);
        (settings.pages.redo.capacity_bytes, settings.sql.load_threshold_bytes) =
            (4 << 20, 256 << 10);
        let cluster = blank_cluster(&world, 1 << 30, &settings).await;
        let (backup, progress) = ((&store, &manifest), Watched::default());
        backup::restore(&runtime, &cluster.deployment, &settings, backup, &progress).await.unwrap();
        cluster.start_instances().await;
        let (engine, mut copier) =
            (cluster.stack(1).unwrap().engine, connect(&cluster, 1).await.unwrap());
        assert_eq!(engine.has_gap().await, Some(false));
        assert_eq!(ask(&mut copier, "BEGIN; CALL copy()").await.error, None);
        assert_eq!(engine.has_gap().await, Some(true));
        let count = world.within(PATIENCE, ask(&mut copier, "COMMIT; SELECT count(*) FROM u"));
        assert_eq!(count.await.results.concat(), [[1990]]);
    });
}

/// Some files cannot be read until they are written anew.
struct BadSectors {
    files: Arc<MemoryStore>,
    unreadable: Mutex<BTreeSet<String>>,
}

impl Store for BadSectors {
    fn list_in(&self, folder: &'static str) -> BoxFuture<'_, io::Result<BTreeMap<String, u64>>> {
        self.files.list_in(folder)
    }

    fn put(&self, name: String, contents: Bytes) -> BoxFuture<'_, io::Result<()>> {
        self.unreadable.lock().remove(&name);
        self.files.put(name, contents)
    }

    fn read(&self, name: String, range: Range<u64>) -> BoxFuture<'_, io::Result<Bytes>> {
        if self.unreadable.lock().contains(&name) {
            return Box::pin(async { Err(io::Error::other("a bad sector")) });
        }
        self.files.read(name, range)
    }

    fn remove(&self, name: String) -> BoxFuture<'_, io::Result<()>> {
        self.files.remove(name)
    }

    fn set_aside(&self, name: String, length: u64, other: String) -> BoxFuture<'_, io::Result<()>> {
        self.files.set_aside(name, length, other)
    }
}

#[test]
fn a_shared_file_that_cannot_be_read_stops_no_later_backup() {
    simulate(0..2, |world| async move {
        let (cluster, files) = (start_with_runs(&world).await, Arc::<MemoryStore>::default());
        take(&cluster, &files).await;
        let prefix = ["run-", "pages-"][world.seed() as usize % 2];
        let name = files.files.lock().keys().find(|name| name.starts_with(prefix)).cloned();
        let store = Arc::new(BadSectors { files, unreadable: Mutex::new([name.unwrap()].into()) });
        let (runtime, settings, progress) =
            (world.runtime(), Settings::default(), Watched::default());
        let source = backup::Cluster::reach(&runtime, &cluster.deployment, None).await.unwrap();
        let taken =
            conclave_backup::take(&runtime, Arc::new(source), store.clone(), &settings, &progress)
                .await;
        conclave_backup::verify(store, &taken.unwrap(), &settings, &progress).await.unwrap();
    });
}

#[test]
fn a_damaged_manifest_stops_no_later_backup_and_can_be_removed() {
    simulate(0..2, |world| async move {
        let (cluster, files) = (start_with_runs(&world).await, Arc::<MemoryStore>::default());
        let store: Arc<dyn Store> = files.clone();
        for _ in 0..3 {
            take(&cluster, &files).await;
        }
        flip_a_bit(&files, "manifest-1");
        flip_a_bit(&files, "manifest");
        let latest = take(&cluster, &files).await;
        let mut series = Series::read(&*store).await.unwrap();
        assert_eq!(series.damaged(), &[1, 3].into());
        series.remove(&store, 1).await.unwrap();
        series.remove(&store, 3).await.unwrap();
        let series = Series::read(&*store).await.unwrap();
        assert!(series.damaged().is_empty() && series.backups().map(|it| it.number).eq([2, 4]));
        verify(&files, &latest).await.unwrap();
    });
}

/// A backup with runs, whose cluster is gone.
async fn orphaned_backup(world: &World) -> (Arc<dyn Store>, Manifest) {
    let (cluster, files) = (start_with_runs(world).await, Arc::<MemoryStore>::default());
    let manifest = take(&cluster, &files).await;
    [cluster.nodes(), cluster.disks()].concat().iter().for_each(Process::kill);
    (files, manifest)
}

async fn blank_cluster(
    world: &World,
    disk_size: u64,
    settings: &conclave_instance::Settings,
) -> SimulatedCluster {
    for disk in (1..=4).map(|disk| format!("disk{disk}")) {
        world.process(&disk).kill();
        world.drive(disk).discard();
    }
    world.drop_observers();
    let (redo, disk_size) = (Some(ByteSize(4 << 20)), ByteSize(disk_size));
    let layout = Layout { instances: 1, disks: 3, disk_size, redo, ..Layout::default() };
    let cluster = SimulatedCluster::blank(world, layout, settings.clone());
    world.sleep(SECOND).await;
    cluster
}

#[test]
fn no_empty_database_takes_the_place_of_a_restore_that_was_cut_short() {
    simulate(0..1, |world| async move {
        let (store, manifest) = orphaned_backup(&world).await;
        let (runtime, settings) = (world.runtime(), conclave_instance::Settings::default());
        for last_epoch in 1.. {
            let cluster = blank_cluster(&world, 1 << 30, &settings).await;
            let (reached, progress) = (Watched::new(false), Watched::default());
            let noted = reached.clone();
            world.observe(move |_, event: &conclave_disk::Event| {
                if let conclave_disk::Event::Fenced { record, .. } = event {
                    noted.set(record.epoch.0 >= last_epoch);
                }
            });
            let (deployment, backup) = (&cluster.deployment, (&store, &manifest));
            tokio::select! {
                biased;
                _ = reached.wait_until(|&reached| reached) => {}
                done = backup::restore(&runtime, deployment, &settings, backup, &progress) => {
                    return done.unwrap();
                }
            }
            let formatted = conclave_instance::format(&runtime, deployment, &settings).await;
            assert!(formatted.is_err(), "it gave way after epoch {last_epoch}");
        }
    });
}

#[test]
fn a_restore_that_succeeds_on_the_smallest_disks_can_start() {
    simulate(0..1, |world| async move {
        let (store, manifest) = orphaned_backup(&world).await;
        let (runtime, mut settings) = (world.runtime(), conclave_instance::Settings::default());
        settings.pages.redo.capacity_bytes = 64 << 20;
        for mebibytes in (64..).step_by(4) {
            let cluster = blank_cluster(&world, mebibytes << 20, &settings).await;
            let (deployment, backup) = (&cluster.deployment, (&store, &manifest));
            let progress = Watched::default();
            if backup::restore(&runtime, deployment, &settings, backup, &progress).await.is_ok() {
                cluster.start_instances().await;
                let mut connection = connect(&cluster, 1).await.unwrap();
                return assert_eq!(ask(&mut connection, "SELECT n FROM counts").await.error, None);
            }
        }
    });
}

/// Its number had to be guessed while it could not be read.
#[test]
fn a_manifest_that_was_unreadable_for_a_while_keeps_its_place_in_the_series() {
    simulate(0..1, |world| async move {
        let (cluster, files) = (start_with_runs(&world).await, Arc::<MemoryStore>::default());
        let (store, runtime): (Arc<dyn Store>, _) = (files.clone(), world.runtime());
        take(&cluster, &files).await;
        let mut ids = vec![take(&cluster, &files).await.id];
        Series::read(&*store).await.unwrap().keep_latest(&store, 1).await.unwrap();

        let unreadable = Mutex::new(["manifest".to_owned()].into());
        let ailing = Arc::new(BadSectors { files: files.clone(), unreadable });
        let (source, settings) =
            (Arc::new(Cluster::new(&runtime, &cluster.deployment)), Settings::default());
        let taken =
            conclave_backup::take(&runtime, source, ailing, &settings, &Watched::default()).await;
        ids.extend([taken.unwrap().id, take(&cluster, &files).await.id]);
        let mut series = Series::read(&*store).await.unwrap();
        assert_eq!(Vec::from_iter(series.backups().map(|it| it.id)), ids);
        for listed in series.backups() {
            let opened = Manifest::open_number(&*store, Some(listed.number)).await.unwrap();
            verify(&files, &opened).await.unwrap();
        }
        series.keep_latest(&store, 1).await.unwrap();
    });
}

/// A resync waits for the writes of runs that are under way, and the bookmark's write waits for the resync.
#[test]
fn a_restore_saves_its_bookmark_after_each_run_while_a_disk_comes_and_goes() {
    simulate(0..6, |world| async move {
        let (cluster, files) = (start_with_runs(&world).await, Arc::<MemoryStore>::default());
        let manifest = take(&cluster, &files).await;
        crate::backups::elsewhere(world.runtime().random(), |world| async move {
            let (mut settings, store) =
                (conclave_instance::Settings::varied(&world, 1024), files as Arc<dyn Store>);
            (settings.backup.save_period, settings.backup.batch_pages) = (Duration::ZERO, 1);
            settings.storage.extent_size = 64 << 10;
            let layout =
                conclave_instance::config::Layout { instances: 1, disks: 5, ..Default::default() };
            let target = SimulatedCluster::blank(&world, layout, settings.clone());
            let (runtime, progress) = (world.runtime(), Watched::<Progress>::default());
            let flap = async {
                progress.wait_until(|it| it.run_blocks.done > 0).await;
                for _ in 0..3 {
                    target.disk(1).restart();
                    world.sleep(world.random_duration(Duration::ZERO..SECOND / 4)).await;
                }
            };
            let restoring = backup::restore(
                &runtime,
                &target.deployment,
                &settings,
                (&store, &manifest),
                &progress,
            );
            tokio::join!(biased; world.within(PATIENCE, restoring), flap).0.unwrap();
        });
    });
}
