//! Backups beside a store that fails for a while. Whatever becomes of them, the earlier ones stay whole.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use bytes::Bytes;
use conclave_backup::{MemoryStore, Settings, Store};
use conclave_instance::backup::Cluster;
use conclave_runtime::Watched;
use conclave_simulator::simulate;
use futures::future::BoxFuture;

use crate::backups::{start_with_runs, take_into};
use crate::drains::{ask, connect};
use crate::run::SECOND;

/// It checks each change as it is made, which is as good as ending the command there.
struct Outage {
    files: MemoryStore,
    listed: BTreeMap<String, Bytes>,
    reads: AtomicU64,
    failing_reads: Range<u64>,
    failure: ErrorKind,
}

impl Store for Outage {
    fn list_in(&self, folder: &'static str) -> BoxFuture<'_, io::Result<BTreeMap<String, u64>>> {
        self.files.list_in(folder)
    }

    fn put(&self, name: String, contents: Bytes) -> BoxFuture<'_, io::Result<()>> {
        let is_harmless = |old| contents == old && self.failure != ErrorKind::ResourceBusy;
        assert!(self.listed.get(&name).is_none_or(is_harmless), "{name} is overwritten");
        self.files.put(name, contents)
    }

    fn read(&self, name: String, range: Range<u64>) -> BoxFuture<'_, io::Result<Bytes>> {
        if self.failing_reads.contains(&self.reads.fetch_add(1, Ordering::Relaxed)) {
            return Box::pin(async { Err(self.failure.into()) });
        }
        self.files.read(name, range)
    }

    fn remove(&self, name: String) -> BoxFuture<'_, io::Result<()>> {
        assert!(!self.listed.contains_key(&name), "{name} is removed");
        self.files.remove(name)
    }
}

#[test]
fn no_outage_of_reads_costs_an_earlier_backup_a_byte() {
    simulate(0..3, |world| async move {
        let (cluster, runtime) = (start_with_runs(&world).await, world.runtime());
        let source = Arc::new(Cluster::new(&runtime, &cluster.deployment));
        let take = async |store: Arc<dyn Store>, save_period| {
            let settings = Settings { save_period, batch_pages: 4, ..Settings::default() };
            let progress = Watched::default();
            conclave_backup::take(&runtime, source.clone(), store, &settings, &progress).await
        };
        let first = Arc::<MemoryStore>::default();
        take(first.clone(), Duration::MAX).await.unwrap();
        let files = first.files.lock().clone();
        let mut listed = files.clone();
        listed.remove("manifest");
        let failures = [ErrorKind::ResourceBusy, ErrorKind::Other, ErrorKind::InvalidData];
        let failure = failures[world.seed() as usize % failures.len()];
        for start in 0.. {
            for length in [1, 8, 24, 1_000_000] {
                let store = Arc::new(Outage {
                    files: MemoryStore { files: files.clone().into() },
                    listed: listed.clone(),
                    reads: 0.into(),
                    failing_reads: start..start + length,
                    failure,
                });
                let outcome = take(store.clone(), Duration::ZERO).await;
                // What follows is the reading back of its own pages.
                if start > 40 || store.reads.load(Ordering::Relaxed) <= start {
                    return;
                }
                assert!(outcome.is_err() || length < 1_000_000, "it has read nothing back");
            }
        }
    })
    .assert_reached(&["backup: a shared run had rotted"]);
}

#[test]
fn the_runs_of_a_failed_backup_go_once_the_database_has_dropped_them() {
    simulate(0..2, |world| async move {
        let (cluster, files) = (start_with_runs(&world).await, Arc::<MemoryStore>::default());
        let runs_when_interrupted = async |files: &Arc<MemoryStore>| {
            let progress = Watched::<conclave_backup::Progress>::default();
            tokio::select! {
                biased;
                _ = progress.wait_until(|it| it.done_pages > 0) => {}
                _ = take_into(&cluster, files, &progress) => panic!("it was finished"),
            }
            let files = files.files.lock();
            Vec::from_iter(files.keys().filter(|name| name.starts_with("run-")).cloned())
        };
        let before = runs_when_interrupted(&files).await;
        ask(&mut connect(&cluster, 1).await.unwrap(), "DROP TABLE counts").await;
        world.sleep(30 * SECOND).await;
        // The cluster's own trees have been flushed too.
        let live = runs_when_interrupted(&Arc::default()).await;
        assert!(live.len() < before.len(), "{live:?} are left of {before:?}");
        assert_eq!(runs_when_interrupted(&files).await, live);
    });
}

#[test]
fn a_command_finds_the_instances_that_were_added_since_its_start() {
    simulate(0..2, |world| async move {
        let (mut cluster, runtime) = (start_with_runs(&world).await, world.runtime());
        let source = Arc::new(Cluster::new(&runtime, &cluster.deployment));
        cluster.add_instance(2);
        world.within(crate::run::PATIENCE, cluster.whole()).await;
        cluster.node(1).kill();
        let (store, progress) = (Arc::<MemoryStore>::default(), Watched::default());
        conclave_backup::take(&runtime, source, store, &Settings::default(), &progress)
            .await
            .unwrap();
    });
}

#[test]
fn a_stray_file_beside_earlier_backups_stops_no_later_one() {
    simulate(0..1, |world| async move {
        let (cluster, files) = (start_with_runs(&world).await, Arc::<MemoryStore>::default());
        files.files.lock().extend(["draft", "invoice"].map(|it| (it.into(), "Dear all".into())));
        take_into(&cluster, &files, &Watched::default()).await.unwrap_err();
        assert_eq!(std::mem::take(&mut *files.files.lock())["draft"], "Dear all");

        take_into(&cluster, &files, &Watched::default()).await.unwrap();
        files.files.lock().insert(".nfs0001".into(), Bytes::new());
        take_into(&cluster, &files, &Watched::default()).await.unwrap();
        assert!(files.files.lock().contains_key(".nfs0001"));
    });
}
