//! One seed's course, and what its clients and faults share.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use conclave_instance::Stack;
use conclave_instance::admin::Session;
use conclave_instance::check::{CheckReport, Problem};
use conclave_instance::scrub::Order;
use conclave_instance::testing::SimulatedCluster;
use conclave_runtime::{Runtime, Task, Watched};
use conclave_simulator::World;
use futures::future::{Either, join_all, select};
use parking_lot::Mutex;

use crate::archives::Keeper;
use crate::backups::{Chronicle, keep_backing_up};
use crate::faults::Faults;
use crate::lamps::Lamps;
use crate::ledger::Ledger;
use crate::pegs::Board;
use crate::shape::Shape;
use crate::shelves::Shelf;
use crate::standbys::Standby;
use crate::{disks, files, runs, schema};

pub const SECOND: Duration = Duration::from_secs(1);
pub const MILLISECOND: Duration = Duration::from_millis(1);

/// For anything that a cluster without faults is asked to do.
pub const PATIENCE: Duration = Duration::from_secs(90);

pub async fn scenario(world: World) {
    let shape = Shape::draw(&world);
    scenario_of(world, shape).await;
}

pub async fn scenario_of(world: World, shape: Shape) {
    scenario_with(world, shape, Faults::strike).await;
}

pub async fn scenario_with(world: World, shape: Shape, strike: impl AsyncFnOnce(&Faults)) {
    tracing::info!("{shape:?}");
    let chronicle = shape.backs_up.then(|| Chronicle::begin(&world));
    let cluster =
        SimulatedCluster::start_with(&world, shape.layout.clone(), shape.settings.clone()).await;
    let run = Run::new(cluster, shape);
    let ledger = world.within(PATIENCE, Ledger::open(&run)).await;
    let keeper = if run.shape.archives { Some(Keeper::start(&ledger).await) } else { None };
    let feed = if run.shape.has_feed { Some(crate::feed::Reader::start(&run).await) } else { None };
    let standby = if run.shape.has_standby { Some(Standby::start(&ledger).await) } else { None };
    let shelves = world.within(PATIENCE, Shelf::put_up(&run)).await;
    let board = world.within(PATIENCE, Board::set_up(&run)).await;
    let lamps = world.within(PATIENCE, Lamps::install(&run)).await;
    let mut clients = start_clients(&ledger, &shelves, &board, &lamps);
    clients
        .extend(chronicle.map(|it| run.runtime.spawn_owned(keep_backing_up(ledger.clone(), it))));
    let _operator = disks::start_operator(&run);

    let faults = Faults::new(&ledger);
    strike(&faults).await;
    world.heal_and_demand(PATIENCE, run.settle_down()).await;
    world.within(PATIENCE, ledger.pay_through_every_instance()).await;
    run.stop();
    disks::await_all(&run, clients).await;
    if world.chance(0.3) {
        faults.cut_all_power();
        world.heal_and_demand(PATIENCE, run.settle_down()).await;
    }

    if let Some(keeper) = keeper {
        keeper.verify(&ledger).await;
    }
    if let Some(feed) = feed {
        feed.verify().await;
    }
    world.within(PATIENCE, ledger.verify()).await;
    world.within(PATIENCE, join_all(shelves.iter().map(Shelf::verify))).await;
    world.within(PATIENCE, board.verify()).await;
    world.within(PATIENCE, lamps.verify()).await;
    if run.expects(Trouble::Corruption) {
        world.within(PATIENCE, run.check(true)).await;
    }
    if let Some(standby) = standby {
        standby.verify(&ledger).await;
    }
    world.within(PATIENCE, run.check(false)).await;
}

fn start_clients(
    ledger: &Ledger,
    shelves: &[Shelf],
    board: &Board,
    lamps: &Lamps,
) -> Vec<Task<()>> {
    let (run, runtime) = (&ledger.run, &ledger.run.runtime);
    let mut clients = vec![
        runtime.spawn_owned(ledger.clone().report()),
        runtime.spawn_owned(ledger.clone().revisit()),
        runtime.spawn_owned(ledger.clone().race()),
        runtime.spawn_owned(lamps.clone().press()),
        runtime.spawn_owned(lamps.clone().press()),
        runtime.spawn_owned(lamps.clone().watch()),
        runtime.spawn_owned(runs::meddle(run.clone())),
        runtime.spawn_owned(schema::alter(ledger.clone())),
        runtime.spawn_owned(files::resize(run.clone())),
        runtime.spawn_owned(run.clone().keep_checking()),
    ];
    for bank in 0..run.shape.banks {
        clients.push(runtime.spawn_owned(ledger.clone().pay(bank)));
    }
    for instance in run.instances() {
        clients.push(runtime.spawn_owned(ledger.clone().watch(instance)));
        clients.push(runtime.spawn_owned(files::scribble(run.clone(), instance)));
    }
    for shelf in shelves {
        clients.push(runtime.spawn_owned(shelf.clone().keep()));
        clients.push(runtime.spawn_owned(shelf.clone().browse()));
    }
    for _ in 0..run.shape.players {
        clients.push(runtime.spawn_owned(board.clone().play()));
    }
    clients.extend((run.shape.players > 0).then(|| runtime.spawn_owned(board.clone().count())));
    clients
}

/// A fault that clients and checks are meant to notice.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Trouble {
    FullGroup,
    Corruption,
    ReadErrors,
    /// The only sound copy of something may be out of reach.
    GoodCopyAway,
}

/// Cheap to clone.
#[derive(Clone)]
pub struct Run {
    pub world: World,
    pub runtime: Runtime,
    pub cluster: SimulatedCluster,
    pub shape: Arc<Shape>,
    /// Whether disks are yet to be added or removed.
    pub is_reshaping: Watched<bool>,
    pub reshaping_plan: Watched<disks::Plan>,
    /// Whether no fault has come, and none will while this lasts.
    pub is_calm: Watched<bool>,
    pace: Watched<Pace>,
    troubles: Arc<Mutex<Vec<Trouble>>>,
}

/// Work costs real time, so clients mostly dawdle, and rush around the moments that matter.
#[derive(Clone, Copy, Default)]
struct Pace {
    rush_until: Duration,
    is_stopped: bool,
}

impl Run {
    pub fn new(cluster: SimulatedCluster, shape: Shape) -> Self {
        let (world, runtime) = (cluster.world.clone(), cluster.world.runtime());
        let (shape, pace) = (Arc::new(shape), Watched::new(Pace::default()));
        let is_reshaping =
            Watched::new(world.seed() % 3 == 1 && shape.layout.disk_sites.is_empty());
        let (is_calm, troubles) = (Watched::new(false), Arc::default());
        let reshaping_plan = Watched::default();
        Self {
            world,
            runtime,
            cluster,
            shape,
            is_reshaping,
            reshaping_plan,
            is_calm,
            pace,
            troubles,
        }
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

    pub fn stop(&self) {
        self.pace.update(|pace| pace.is_stopped = true);
    }

    pub fn expect(&self, trouble: Trouble) {
        self.troubles.lock().push(trouble);
    }

    pub fn expects(&self, trouble: Trouble) -> bool {
        self.troubles.lock().contains(&trouble)
    }

    pub fn may_meet_damage(&self) -> bool {
        self.expects(Trouble::Corruption) && self.expects(Trouble::GoodCopyAway)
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
            match self.try_to_check(repair).await {
                Some(report) => return assert!(report.sound, "the check found {report:?}"),
                None => self.runtime.sleep(SECOND).await,
            }
        }
    }

    /// Neither load nor a passing fault may make a check cry wolf.
    async fn keep_checking(self) {
        while !self.pace.get().is_stopped {
            let stopped = self.pace.wait_until(|pace| pace.is_stopped);
            let check = async {
                self.sleep_up_to(30 * SECOND).await;
                self.try_to_check(self.world.chance(0.3)).await
            };
            if let Either::Right((Some(report), _)) = select(pin!(stopped), pin!(check)).await {
                let unreadable = conclave_storage::Error::Unreadable.to_string();
                let is_true = |problem: &Problem| {
                    problem.description == unreadable && self.expects(Trouble::ReadErrors)
                };
                let is_sound = self.expects(Trouble::Corruption)
                    || report.problems.iter().all(|problem| problem.repaired || is_true(problem));
                assert!(is_sound, "a check under load found {report:?}");
                self.assert_scrub_is_calm();
            }
        }
    }

    /// Nor may they make a scrub. It may well find that it cannot check something just now.
    fn assert_scrub_is_calm(&self) {
        let scrubs =
            self.instances().filter_map(|id| self.cluster.stack(id)?.scrubber.order(Order::Look));
        let problems =
            scrubs.flat_map(|it| it.running.into_iter().chain(it.last)).flat_map(|it| it.problems);
        for problem in problems.filter(|problem| !problem.contains("cannot be checked")) {
            let is_true = self.expects(Trouble::Corruption)
                || self.expects(Trouble::ReadErrors)
                    && problem == conclave_storage::Error::Unreadable.to_string();
            assert!(is_true, "a scrub found that {problem}");
        }
    }

    /// In odd seeds all instances share it.
    async fn try_to_check(&self, repair: bool) -> Option<CheckReport> {
        let (runtime, deployment) = (&self.runtime, &self.cluster.deployment);
        let report = if self.world.seed() % 2 == 1 {
            conclave_instance::check::run(runtime, deployment, (repair, None), &Watched::default())
                .await
        } else {
            Session::attach(runtime, deployment, None).await.ok()?.check(repair).await
        };
        report.inspect_err(|error| tracing::info!(%error, "a check did not finish")).ok()
    }
}
