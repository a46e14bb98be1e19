//! A standby cluster of any shape beside a whole run. It has faults and readers of its own, and its relays are killed.
//!
//! At the end it must have every row. After a switchover its books must fit all that the primary's clients were told.

use std::sync::Arc;
use std::time::Duration;

use conclave_backup::MemoryStore;
use conclave_instance::backup::Cluster;
use conclave_instance::testing::SimulatedCluster;
use conclave_runtime::{Runtime, Task, Watched};
use conclave_simulator::{Mayhem, World, simulate};
use conclave_standby::{Error, Pair};
use conclave_stream::{Kind, Order, Request};
use futures::future::join_all;

use crate::archives::Inquest;
use crate::backups::{draw_settings, with_runs};
use crate::client::{Client, Form};
use crate::connection::Statement;
use crate::ledger::Ledger;
use crate::run::{MILLISECOND, PATIENCE, Run, SECOND, scenario_of};
use crate::shape::Shape;

pub fn pair_of(runtime: &Runtime, primary: &SimulatedCluster, standby: &SimulatedCluster) -> Pair {
    let compared_rows = *primary.world.choose(&[100, 1 << 18]);
    let settings = conclave_standby::Settings { compared_rows, ..Default::default() };
    let [primary, standby] =
        [primary, standby].map(|it| Arc::new(Cluster::new(runtime, &it.deployment)) as _);
    Pair { runtime: runtime.clone(), primary, standby, settings }
}

/// Makes the blank cluster `standby` one, by a command that may be interrupted once, and starts it.
pub async fn create(
    primary: &SimulatedCluster,
    standby: &SimulatedCluster,
    mut settings: conclave_instance::Settings,
) {
    let (world, deployment) = (&primary.world, standby.deployment.clone());
    let runtime = world.process(&format!("{}operator", SimulatedCluster::SECOND)).boot();
    settings.backup = conclave_backup::Settings { patience: PATIENCE, ..draw_settings(world) };
    let source = (
        Arc::new(Cluster::new(&runtime, &primary.deployment)),
        Arc::new(MemoryStore::default()) as _,
    );
    let life = world.random_duration(Duration::ZERO..3 * SECOND);
    let command = runtime.clone().spawn_owned(async move {
        let progress = Watched::default();
        let run = || {
            conclave_instance::standby::create(
                &runtime,
                (&deployment, &settings),
                Clone::clone(&source),
                &progress,
            )
        };
        match runtime.timeout(life, run()).await {
            Ok(outcome) => drop(outcome.unwrap()),
            Err(_) => {
                let error = run().await.err().map(|it| format!("{it:#}"));
                assert!(
                    error.as_ref().is_none_or(|it| it.contains("never overwrites")),
                    "{error:?}"
                );
            }
        }
    });
    world.within(4 * PATIENCE, command).await.unwrap();
    standby.start_instances().await;
}

/// Runs `conclave standby follow`, and kills it now and then if it `is_harmed`.
pub fn keep_relaying(
    one: &SimulatedCluster,
    other: &SimulatedCluster,
    is_harmed: bool,
) -> Task<()> {
    let (one, other, world) = (one.clone(), other.clone(), one.world.clone());
    world.runtime().spawn_owned(async move {
        loop {
            let (scope, state) =
                (world.runtime().scope(), Watched::new(Err(Error::ForNow(String::new()))));
            let life = if is_harmed {
                world.random_duration(Duration::ZERO..8 * SECOND)
            } else {
                10 * PATIENCE
            };
            let relaying =
                conclave_standby::follow(pair_of(&scope.runtime(), &one, &other), &state);
            if let Ok(Err(error)) = world.runtime().timeout(life, relaying).await {
                assert!(
                    error.to_string().contains("cannot go on with segment"),
                    "a relay gave up: {error}"
                );
                return world.runtime().probe("standby: a relay met a gap");
            }
            world.sleep(world.random_duration(Duration::ZERO..2 * SECOND)).await;
        }
    })
}

pub async fn demand_equality(primary: &SimulatedCluster, standby: &SimulatedCluster) {
    let (world, pair) = (&primary.world, pair_of(&primary.world.runtime(), primary, standby));
    let comparison = world.within(2 * PATIENCE, pair.compare(|_| ())).await.unwrap();
    assert!(
        comparison.differences == 0 && comparison.rows > 0,
        "the standby differs: {comparison:?}"
    );
}

/// Returns once the old primary serves as a standby.
pub async fn switch_over(old: &SimulatedCluster, new: &SimulatedCluster) {
    let (world, pair) = (&old.world, pair_of(&old.world.runtime(), old, new));
    world.within(2 * PATIENCE, pair.switch_over()).await.unwrap();
    world.sleep(SECOND).await;
    world.within(PATIENCE, join_all([old.whole(), new.whole()])).await;
}

pub struct Standby {
    run: Run,
    _inquest: Task<()>,
    relays: Vec<Task<()>>,
    readers: Vec<Task<()>>,
}

impl Standby {
    pub async fn start(Ledger { run: first, .. }: &Ledger) -> Self {
        let (world, runtime) = (&first.world, &first.runtime);
        let mut shape = with_runs(Shape::draw(world));
        if first.shape.settings.routing.always_divide {
            shape = shape.with_ranges(world);
        }
        shape.layout.instances = shape.layout.instances.min(3);
        shape.layout.disk_size.0 *= 8;
        (shape.accounts, shape.report_pause) = (first.shape.accounts, 2 * SECOND);
        let run = Run::new(
            SimulatedCluster::second(world, shape.layout.clone(), shape.settings.clone()),
            shape,
        );
        create(&first.cluster, &run.cluster, run.shape.settings.clone()).await;
        let _inquest = runtime.spawn_owned(Inquest::default().watch(first.clone()));
        let relays =
            (0..=run.below(2)).map(|_| keep_relaying(&first.cluster, &run.cluster, true)).collect();
        let readers = vec![
            runtime.spawn_owned(Ledger { run: run.clone(), history: Arc::default() }.report()),
            runtime.spawn_owned(read_statements(run.clone())),
            runtime.spawn_owned(harm(run.clone())),
        ];
        Self { run, _inquest, relays, readers }
    }

    pub async fn verify(self, ledger: &Ledger) {
        let (Self { run, _inquest, relays, readers }, first) = (self, &ledger.run);
        let world = &run.world;
        run.stop();
        world.within(PATIENCE, join_all(readers)).await;
        world.heal_and_demand(PATIENCE, join_all([run.settle_down(), first.settle_down()])).await;
        // Redo counts as lost only after a while. A mark is answered once all has been collected, or the stream is broken.
        let pair = pair_of(&run.runtime, &first.cluster, &run.cluster);
        let mark = || conclave_backup::Request::Stream(Request::Order(Order::Mark));
        let marking = async {
            while pair.primary.ask(mark(), PATIENCE).await.is_err() {
                world.sleep(100 * MILLISECOND).await;
            }
        };
        world.within(PATIENCE, marking).await;
        let status = first.cluster.status().await.stream.expect("a control node");
        if status.of_kind(Kind::Standby).all(|(_, it)| it.is_broken) {
            // The inquest has found a cause. What it had by then must be of use.
            world.within(PATIENCE, join_all(relays)).await;
            conclave_standby::promote(&run.runtime, &*pair.standby, &pair.settings).await.unwrap();
            return world.within(PATIENCE, run.check(false)).await;
        }
        assert_eq!(world.probe_count("standby: a relay met a gap"), 0);
        demand_equality(&first.cluster, &run.cluster).await;
        world.within(PATIENCE, run.check(false)).await;
        switch_over(&first.cluster, &run.cluster).await;
        let there = Ledger { run: run.clone(), history: ledger.history.clone() };
        world.within(PATIENCE, there.pay_to(1)).await;
        world.within(PATIENCE, there.verify()).await;
        switch_over(&run.cluster, &first.cluster).await;
        demand_equality(&first.cluster, &run.cluster).await;
        run.runtime.probe("standby: it followed a whole run");
    }
}

/// Short reads, which need no snapshot between two batches.
async fn read_statements(run: Run) {
    let mut client = Client::new(&run, None, &[]);
    while run.think(300 * MILLISECOND).await {
        let account = if run.world.chance(0.5) { 1 } else { 1 + run.below(run.shape.accounts) };
        let statements = [
            "SELECT entries FROM accounts WHERE id = $1",
            "SELECT coalesce(max(number), 0) FROM entries WHERE account = $1",
        ];
        let form = *run.world.choose(Form::ALL);
        client.transact(form, &statements.map(|it| Statement::new(it, &[account]))).await;
        if let [of_account, of_entries] = &client.results[..] {
            assert_eq!(of_account, of_entries, "a reader saw half a payment");
        }
    }
}

async fn harm(run: Run) {
    let mayhem = Mayhem {
        at_once: 1,
        ..Mayhem::new(&[run.cluster.nodes(), run.cluster.nodes(), run.cluster.disks()].concat())
    };
    while run.think(4 * SECOND).await {
        mayhem.run(&run.world, 5 * SECOND).await;
    }
}

#[test]
fn a_standby_has_every_row_and_takes_over_whatever_fails_on_either_side() {
    simulate(0..8, async |world: World| {
        let shape = Shape { has_standby: true, backs_up: false, ..Shape::draw(&world) };
        let shape = if world.chance(0.5) { with_runs(shape) } else { shape };
        scenario_of(world, shape).await;
    })
    .assert_reached(&[
        "standby: it followed a whole run",
        "standby: a batch had several steps",
        "standby: a reader met an unfinished batch",
        "standby: another relay had come first",
    ]);
}

#[test]
fn both_clusters_may_have_homes_of_ranges() {
    simulate(0..4, async |world: World| {
        let mut shape = Shape::draw(&world).with_ranges(&world);
        shape.settings.routing.always_divide = true;
        scenario_of(world, Shape { has_standby: true, backs_up: false, ..shape }).await;
    })
    .assert_reached(&["standby: it followed a whole run", "tree: a leaf was split at a border"]);
}
