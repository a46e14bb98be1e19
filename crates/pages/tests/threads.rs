//! Three instances on real threads, sockets and files. The simulator runs one task at a time, so it
//! cannot show the races between latches, lock messages, eviction and checkpoints that this can.

mod common;

use std::hint::spin_loop;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use common::{Workload, apply};
use conclave_cluster::Config;
use conclave_disk::DiskServer;
use conclave_pages::testing::{Setup, Shape};
use conclave_pages::{Error, PageId, Pages, Version};
use conclave_runtime::{Runtime, Scope, Task};
use conclave_types::NodeId;

const CLIENTS_PER_NODE: usize = 24;
const STEPS_PER_LIFE: u64 = 2000;

/// Longer runs: `CONCLAVE_LIVES=100 cargo test --release -p conclave-pages --test threads`.
fn life_count() -> usize {
    std::env::var("CONCLAVE_LIVES").map_or(4, |text| text.parse().expect("a number"))
}

async fn start_disks(runtime: &Runtime, directory: &Path, port: u16) -> (Config, Vec<DiskServer>) {
    let mut config = Shape::new(3, 3).config();
    let mut servers = Vec::new();
    for (&disk, entry) in &mut config.disks {
        let (listen, path) = ("127.0.0.1:0".into(), directory.join(disk.to_string()));
        let own = conclave_disk::Config { disk, listen, path, capacity: 64 << 20 };
        let server = DiskServer::start(runtime, &config.credentials, own, &config.settings.disk);
        let server = server.await.unwrap();
        entry.address = server.address().to_owned();
        servers.push(server);
    }
    // An address of this process's own, so that nobody takes a port between a node's lives.
    let [_, a, b, c] = (std::process::id() | 1 << 23).to_be_bytes();
    for (node, addresses) in &mut config.nodes {
        addresses.mesh = format!("127.{a}.{b}.{c}:{}", port + node.0);
        addresses.heartbeat = format!("127.{a}.{b}.{c}:{}", port + 100 + node.0);
    }
    (config, servers)
}

struct Test {
    config: Config,
    setup: Setup,
    workload: Workload,
    /// Whether each node follows the log of the next.
    follows: bool,
    is_stopping: AtomicBool,
}

/// A node that rejoins whenever it is evicted, as it may be on a starved machine.
struct Node {
    _scope: Scope,
    finished: Task<(Scope, Pages)>,
}

impl Node {
    fn start(runtime: &Runtime, test: &Arc<Test>, node: u16) -> Self {
        let (scope, test) = (runtime.scope(), test.clone());
        let runtime = scope.runtime();
        let finished = scope.runtime().spawn_owned(async move {
            loop {
                let scope = runtime.scope();
                match live(&scope.runtime(), &test, NodeId(node)).await {
                    Some(pages) => return (scope, pages),
                    None => runtime.sleep(Duration::from_millis(10)).await,
                }
            }
        });
        Self { _scope: scope, finished }
    }
}

async fn live(runtime: &Runtime, test: &Arc<Test>, node: NodeId) -> Option<Pages> {
    let membership = conclave_cluster::join(runtime, &test.config, node).await.ok()?;
    let pages = test.setup.open(runtime, &membership, apply).await.ok()?;
    pages.ensure_capacity(test.workload.capacity()).await.ok()?;
    if test.follows {
        runtime.spawn(follow_the_next(pages.clone()));
    }
    let client = |_| {
        let (pages, test) = (pages.clone(), test.clone());
        runtime.spawn_owned(async move {
            while !test.is_stopping.load(Ordering::Relaxed) {
                match test.workload.step(&pages).await {
                    Ok(()) | Err(Error::Unavailable) => {}
                    Err(Error::Evicted) => return None,
                    Err(error) => panic!("{error}"),
                }
            }
            Some(())
        })
    };
    for client in (0..CLIENTS_PER_NODE).map(client).collect::<Vec<_>>() {
        client.await.ok()??;
    }
    Some(pages)
}

async fn follow_the_next(pages: Pages) {
    loop {
        let (me, view) = (pages.membership().me(), pages.membership().view());
        let next = view.members.iter().find(|&&it| it > me).or(view.members.first());
        pages.stand_by_for(next.copied());
        pages.runtime().sleep(Duration::from_millis(10)).await;
    }
}

#[test]
fn many_threads_lose_nothing_while_nodes_die() {
    run_lives(Setup::small(200), false);
}

/// The caches have room for warm spare copies.
#[test]
fn warm_spares_lose_nothing_while_nodes_die() {
    let mut setup = Setup::small(4000);
    setup.pages.follow_interval = Duration::from_millis(2);
    run_lives(setup, true);
}

fn run_lives(mut setup: Setup, follows: bool) {
    let directory = tempfile::tempdir().unwrap();
    let run = async move |runtime: Runtime| {
        let port = if follows { 7200 } else { 7000 };
        let (config, _servers) = start_disks(&runtime, directory.path(), port).await;
        setup.pages.checkpoint_interval = Duration::from_millis(50);
        setup.pages.checkpoint_duration = Duration::from_millis(50);
        let formatter = conclave_cluster::format(&runtime, &config).await.unwrap();
        setup.format(&runtime, &formatter).await;
        formatter.finish_format().await.unwrap();

        let workload = Workload::new(800, 40, 3, 100);
        let is_stopping = AtomicBool::default();
        let test = Arc::new(Test { config, setup, workload, follows, is_stopping });
        let mut nodes: Vec<_> = (1..=3).map(|node| Node::start(&runtime, &test, node)).collect();
        for life in 0..=life_count() {
            if life > 0 {
                nodes[life % 3] = Node::start(&runtime, &test, (life % 3) as u16 + 1);
            }
            let target = test.workload.acknowledged() + STEPS_PER_LIFE;
            let deadline = runtime.now() + Duration::from_secs(120);
            while test.workload.acknowledged() < target {
                assert!(runtime.now() < deadline, "the cluster is stuck");
                runtime.sleep(Duration::from_millis(10)).await;
            }
        }

        test.is_stopping.store(true, Ordering::SeqCst);
        let mut lives = Vec::new();
        for node in &mut nodes {
            lives.push((&mut node.finished).await.unwrap());
        }
        test.workload.verify(&lives[0].1).await;
        let counts = Vec::from_iter(lives.iter().map(|(_, pages)| pages.statistics()));
        assert_eq!(counts.iter().any(|it| it.followed_bytes > 0), follows);
    };
    Runtime::run(8, run).unwrap();
}

async fn start_alone(runtime: &Runtime, directory: &Path, port: u16) -> (Pages, impl Sized) {
    let ((config, servers), setup) =
        (start_disks(runtime, directory, port).await, Setup::small(200));
    let formatter = conclave_cluster::format(runtime, &config).await.unwrap();
    setup.format(runtime, &formatter).await;
    formatter.finish_format().await.unwrap();
    let membership = conclave_cluster::join(runtime, &config, NodeId(1)).await.unwrap();
    (setup.open(runtime, &membership, apply).await.unwrap(), servers)
}

#[test]
fn the_clock_gives_no_thread_an_earlier_time_than_any_has_had() {
    let directory = tempfile::tempdir().unwrap();
    let run = async move |runtime: Runtime| {
        let (pages, _servers) = start_alone(&runtime, directory.path(), 7500).await;
        let latest = Arc::new(AtomicU64::new(0));
        let start = |_| {
            let (pages, latest) = (pages.clone(), latest.clone());
            let take = move |round: u64| {
                let (clock, before) = (pages.clock(), latest.load(Ordering::SeqCst));
                if round.is_multiple_of(64) {
                    // On a machine whose steady time leads, this puts its origin back.
                    clock.steer();
                }
                let time = clock.steady_time();
                assert!(before <= time, "the steady time has run back");
                latest.fetch_max(time, Ordering::SeqCst);
            };
            runtime.spawn_owned(async move { (0..200_000).for_each(take) })
        };
        futures::future::try_join_all((0..4).map(start)).await.unwrap();
    };
    Runtime::run(6, run).unwrap();
}

#[test]
fn a_biased_latch_keeps_writers_out() {
    const PAGE: PageId = PageId(0);
    let directory = tempfile::tempdir().unwrap();
    let run = async move |runtime: Runtime| {
        let (pages, _servers) = start_alone(&runtime, directory.path(), 7400).await;
        pages.ensure_capacity(1).await.unwrap();
        pages.acquire_blank(&[PAGE]).await.unwrap();

        // A commit tries spare pages while it has such a latch, and must not wait for itself.
        assert!(
            pages.try_keep(PAGE, Version(0)).is_some_and(|_own| pages.try_write(PAGE).is_none())
        );

        // The first is odd while the writer has its latch. Each side goes on until both have had it often.
        let counts = Arc::new([AtomicU64::new(0), AtomicU64::new(0)]);
        let start = |is_writer: bool| {
            let (pages, counts) = (pages.clone(), counts.clone());
            runtime.spawn_owned(async move {
                let ([writes, reads], linger) = (&*counts, || (0..20).for_each(|_| spin_loop()));
                while counts.iter().any(|count| count.load(Ordering::SeqCst) < 20_000) {
                    if is_writer {
                        let _latch = pages.write(PAGE).unwrap();
                        writes.fetch_add(1, Ordering::SeqCst);
                        linger();
                        writes.fetch_add(1, Ordering::SeqCst);
                    } else if let Some(_latch) = pages.try_keep(PAGE, Version(0)) {
                        let before = writes.load(Ordering::SeqCst);
                        linger();
                        assert!(before % 2 == 0 && writes.load(Ordering::SeqCst) == before);
                        reads.fetch_add(1, Ordering::SeqCst);
                    }
                    pages.runtime().yield_now().await;
                }
            })
        };
        for task in [true, false, false].map(start) {
            task.await.unwrap();
        }
    };
    Runtime::run(4, run).unwrap();
}
