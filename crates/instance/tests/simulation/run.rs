//! One seed's course, and what its clients and faults share.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use conclave_instance::Stack;
use conclave_instance::admin::Session;
use conclave_instance::testing::SimulatedCluster;
use conclave_runtime::{Runtime, Watched};
use conclave_simulator::World;
use futures::future::join_all;

use crate::faults::Faults;
use crate::ledger::Ledger;
use crate::shape::Shape;
use crate::shelves::Shelf;
use crate::{files, schema};

pub const SECOND: Duration = Duration::from_secs(1);
pub const MILLISECOND: Duration = Duration::from_millis(1);

/// For anything that a cluster without faults is asked to do.
pub const PATIENCE: Duration = Duration::from_secs(90);

pub async fn scenario(world: World) {
    let shape = Shape::draw(&world);
    tracing::info!("{shape:?}");
    let cluster =
        SimulatedCluster::start_with(&world, shape.layout.clone(), shape.settings.clone()).await;
    let run = Run::new(cluster, shape);
    let ledger = world.within(PATIENCE, Ledger::open(&run)).await;
    let shelves = world.within(PATIENCE, Shelf::put_up(&run)).await;

    let runtime = &run.runtime;
    let mut clients = Vec::new();
    for bank in 0..run.shape.banks {
        clients.push(runtime.spawn_owned(ledger.clone().pay(bank)));
    }
    for instance in run.instances() {
        clients.push(runtime.spawn_owned(ledger.clone().watch(instance)));
        clients.push(runtime.spawn_owned(files::scribble(run.clone(), instance)));
    }
    for shelf in &shelves {
        clients.push(runtime.spawn_owned(shelf.clone().keep()));
        clients.push(runtime.spawn_owned(shelf.clone().browse()));
    }
    clients.push(runtime.spawn_owned(ledger.clone().report()));
    clients.push(runtime.spawn_owned(schema::alter(ledger.clone())));
    clients.push(runtime.spawn_owned(files::resize(run.clone())));

    let mut faults = Faults::new(&run);
    faults.strike().await;
    world.heal_and_demand(PATIENCE, run.settle_down()).await;
    world.within(PATIENCE, ledger.pay_through_every_instance()).await;
    run.stop();
    world.within(PATIENCE, join_all(clients)).await;
    if world.chance(0.3) {
        faults.cut_all_power();
        world.heal_and_demand(PATIENCE, run.settle_down()).await;
    }

    world.within(PATIENCE, ledger.verify()).await;
    world.within(PATIENCE, join_all(shelves.iter().map(Shelf::verify))).await;
    if faults.has_corrupted() {
        world.within(PATIENCE, run.check(true)).await;
    }
    world.within(PATIENCE, run.check(false)).await;
}

/// Cheap to clone.
#[derive(Clone)]
pub struct Run {
    pub world: World,
    pub runtime: Runtime,
    pub cluster: SimulatedCluster,
    pub shape: Arc<Shape>,
    pace: Watched<Pace>,
    has_been_full: Arc<AtomicBool>,
}

/// Work costs real time, so clients mostly dawdle, and rush around the moments that matter.
#[derive(Clone, Copy, Default)]
struct Pace {
    rush_until: Duration,
    is_stopped: bool,
}

impl Run {
    fn new(cluster: SimulatedCluster, shape: Shape) -> Self {
        let (world, runtime) = (cluster.world.clone(), cluster.world.runtime());
        let (shape, pace) = (Arc::new(shape), Watched::new(Pace::default()));
        Self { world, runtime, cluster, shape, pace, has_been_full: Arc::default() }
    }

    pub fn instances(&self) -> impl Iterator<Item = u16> + use<> {
        1..=self.shape.layout.instances
    }

    pub fn any_instance(&self) -> u16 {
        self.below(self.shape.layout.instances.into()) as u16 + 1
    }

    /// Waits until some instance serves.
    pub async fn any_stack(&self) -> Stack {
        loop {
            let instance = self.any_instance();
            match self.cluster.stack(instance) {
                Some(stack) if self.cluster.node(instance).is_running() => return stack,
                _ => self.sleep_up_to(100 * MILLISECOND).await,
            }
        }
    }

    pub fn below(&self, limit: i64) -> i64 {
        self.world.random_in(0..limit as u64) as i64
    }

    pub async fn sleep_up_to(&self, longest: Duration) {
        self.runtime.sleep(self.world.random_duration(Duration::ZERO..longest)).await;
    }

    /// Makes every client work without a break for a while.
    pub fn rush(&self, duration: Duration) {
        let until = self.world.elapsed() + duration;
        self.pace.update(|pace| pace.rush_until = until);
    }

    /// A client's break between two pieces of work. Returns whether there is to be another.
    pub async fn think(&self, longest: Duration) -> bool {
        let now = self.world.elapsed();
        let hurried = self.pace.wait_until(|pace| pace.is_stopped || pace.rush_until > now);
        let pause = self.world.random_duration(Duration::ZERO..longest);
        if self.runtime.timeout(pause, hurried).await.is_ok() {
            self.runtime.sleep(pause / 100).await;
        }
        !self.pace.get().is_stopped
    }

    fn stop(&self) {
        self.pace.update(|pace| pace.is_stopped = true);
    }

    /// From now on, running out of space is no surprise.
    pub fn expect_full(&self) {
        self.has_been_full.store(true, Ordering::Relaxed);
    }

    pub fn has_been_full(&self) -> bool {
        self.has_been_full.load(Ordering::Relaxed)
    }

    /// Waits until the cluster has been whole, in one epoch, for longer than it takes to notice a
    /// restarted process.
    pub async fn settle_down(&self) {
        let epoch = || self.cluster.stack(1).map(|stack| stack.membership.view().epoch);
        loop {
            self.cluster.whole().await;
            let before = epoch();
            self.runtime.sleep(3 * SECOND / 2).await;
            self.cluster.whole().await;
            if epoch() == before {
                return;
            }
        }
    }

    /// Runs `conclave check` until it gets to the end, and demands that all is sound.
    pub async fn check(&self, repair: bool) {
        loop {
            if let Ok(mut session) =
                Session::attach(&self.runtime, &self.cluster.deployment, None).await
            {
                match session.check(repair).await {
                    Ok(report) => return assert!(report.sound, "the check found {report:?}"),
                    Err(error) => tracing::info!(%error, "the check did not finish"),
                }
            }
            self.runtime.sleep(SECOND).await;
        }
    }
}
