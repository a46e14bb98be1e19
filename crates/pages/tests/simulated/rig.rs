//! A cluster with clients on every incarnation of every node.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use conclave_pages::testing::{self, Cluster, Life, PATIENCE, Setup, Shape};
use conclave_pages::{Error, Pages};
use conclave_simulator::World;

use crate::common::{Workload, apply};

pub const SECOND: Duration = Duration::from_secs(1);

#[derive(Default)]
struct Clients {
    are_running: AtomicBool,
    skip_lulls: AtomicBool,
    expect_lost_pages: AtomicBool,
    busy: AtomicUsize,
    unavailable: AtomicUsize,
}

/// Counts a client as busy until it ends its step, or dies.
struct Busy(Arc<Clients>);

impl Drop for Busy {
    fn drop(&mut self) {
        self.0.busy.fetch_sub(1, Relaxed);
    }
}

pub struct Rig {
    pub world: World,
    pub cluster: Cluster<Pages>,
    pub workload: Workload,
    clients: Arc<Clients>,
}

impl Rig {
    /// Draws the sizes of the cluster, the caches, the logs and the workload from the seed.
    pub async fn varied(world: &World) -> Self {
        let shape = Shape::new(world.random_in(2..6) as u16, *world.choose(&[3, 4]));
        let mut setup = Setup::varied(world, *world.choose(&[16, 40, 1000]));
        setup.pages.redo.capacity_bytes = *world.choose(&[128 << 10, 1 << 20]);
        let workload = Workload::new(
            *world.choose(&[12, 60, 300]),
            *world.choose(&[1, 8]),
            *world.choose(&[1, 5, 16]),
            *world.choose(&[0, 200, 1500]),
        );
        let rig = Self::start(world, shape, setup, workload).await;
        rig.run_clients();
        rig
    }

    pub async fn start(world: &World, shape: Shape, setup: Setup, workload: Workload) -> Self {
        let clients = Arc::new(Clients::default());
        let (its_clients, its_workload) = (clients.clone(), workload.clone());
        let open = move |pages: Pages| {
            pages.set_homes((1..=conclave_pages::NODE_MAX).map(conclave_types::NodeId));
            for _ in 0..3 {
                pages.runtime().spawn(client(
                    pages.clone(),
                    its_workload.clone(),
                    its_clients.clone(),
                ));
            }
            std::future::ready(Ok::<_, Error>(pages))
        };
        let cluster = testing::start_with(world, shape, setup, apply, open).await;
        let rig = Self { world: world.clone(), cluster, workload, clients };
        rig.on(1, |pages, workload| async move {
            pages.ensure_capacity(workload.capacity()).await.unwrap();
        })
        .await;
        rig
    }

    pub fn run_clients(&self) {
        self.clients.are_running.store(true, Relaxed);
    }

    /// Makes the clients work without a break, so that pages are always in transit, or stops that.
    pub fn set_storm(&self, is_storm: bool) {
        self.clients.skip_lulls.store(is_storm, Relaxed);
    }

    /// Lets the clients go on past a page that is an error.
    pub fn expect_lost_pages(&self) {
        self.clients.expect_lost_pages.store(true, Relaxed);
    }

    pub async fn stop_clients(&self) {
        self.clients.are_running.store(false, Relaxed);
        self.world.until(PATIENCE, || self.clients.busy.load(Relaxed) == 0).await;
    }

    /// How many requests were blocked for too long.
    pub fn unavailable(&self) -> usize {
        self.clients.unavailable.load(Relaxed)
    }

    pub fn life(&self, node: u16) -> Life<Pages> {
        self.cluster.life(node).expect("the node is serving")
    }

    /// Runs `work` on a node that must survive it.
    pub async fn on<R, F>(&self, node: u16, work: impl FnOnce(Pages, Workload) -> F) -> R
    where
        R: Send + 'static,
        F: Future<Output = R> + Send + 'static,
    {
        let life = self.life(node);
        let work = life.run(work(life.layers.clone(), self.workload.clone()));
        self.world.within(PATIENCE, work).await.expect("the node survives")
    }

    pub async fn verify_on(&self, node: u16) {
        self.on(node, |pages, workload| async move { workload.verify(&pages).await }).await;
    }

    /// Ends all faults, demands progress, and verifies the caches, and then the disks alone.
    pub async fn heal_and_verify(&self) {
        self.world.heal_and_demand(PATIENCE, self.settled()).await;
        let target = self.workload.acknowledged() + 20;
        self.world.until(PATIENCE, || self.workload.acknowledged() >= target).await;
        self.stop_clients().await;
        self.verify_on(1).await;

        if self.world.chance(0.5) {
            self.on(1, |pages, _| async move { pages.checkpoint().await.unwrap() }).await;
        }
        self.cluster.nodes().iter().for_each(|node| drop(node.restart()));
        self.world.within(PATIENCE, self.settled()).await;
        self.verify_on(2).await;
        let report = self.on(1, |pages, _| async move { pages.check(false).await.unwrap() }).await;
        assert!(report.problems.is_empty(), "{report:?}");
    }

    /// Waits out evictions that the faults have earned but not yet received.
    pub async fn settled(&self) {
        loop {
            let before = self.cluster.whole().await.epoch;
            self.world.sleep(3 * SECOND).await;
            if self.cluster.whole().await.epoch == before {
                return;
            }
        }
    }
}

async fn client(pages: Pages, workload: Workload, clients: Arc<Clients>) {
    let runtime = pages.runtime();
    loop {
        // Bursts make contention, and the lulls between them keep a long run cheap.
        let lull = 150 - runtime.now().as_nanos() / 1_000_000 % 150;
        let lull = if clients.skip_lulls.load(Relaxed) { 0 } else { lull };
        runtime.sleep(Duration::from_millis(lull) + Duration::from_micros(50)).await;
        for _ in 0..runtime.random_in(0..6) {
            if !clients.are_running.load(Relaxed) {
                break;
            }
            clients.busy.fetch_add(1, Relaxed);
            let _busy = Busy(clients.clone());
            match workload.step(&pages).await {
                Ok(()) => {}
                Err(Error::Unavailable) => drop(clients.unavailable.fetch_add(1, Relaxed)),
                Err(Error::Evicted) => return,
                Err(Error::Corrupt(_)) if clients.expect_lost_pages.load(Relaxed) => {}
                Err(error) => panic!("{error}"),
            }
        }
    }
}
