//! Gateways pipeline their calls, while hubs and origins are killed, paused and drained.

use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering};
use std::time::Duration;

use conclave_instance::Stop;
use conclave_instance::testing::SimulatedCluster;
use conclave_rivals::tabs::{Answer, FINAL_QUERY, SCHEMA, Tab, judge};
use conclave_runtime::{Bug, Task, Watched};
use conclave_simulator::{Probe, World, catch_bug_by, simulate};
use parking_lot::Mutex;

use crate::client::Client;
use crate::connection::{Connection, DRAINED, Reply, Statement};
use crate::drains::{self, ask, code, connect, increment};
use crate::faults::Faults;
use crate::ledger::Ledger;
use crate::run::{MILLISECOND, PATIENCE, Run, SECOND};
use crate::shape::Shape;

const WENT_ON: &str = "sql: a hub went on with a chain";
const DAWDLE: &str = "sql: dawdle within a chain";
const DIED_WITHIN: &str = "sql: a hub died within a chain";
const NOTED: &str = "forward: a note held the answers of earlier calls";

#[derive(Clone)]
struct Gateways {
    run: Run,
    last_id: Arc<AtomicI64>,
    tabs: Arc<Mutex<Vec<Tab>>>,
    successes: Watched<u64>,
}

fn answer_in(reply: &Reply) -> Answer {
    code(reply).map_or_else(|| Answer::Balance(reply.results[0][0][0]), Answer::of_error)
}

impl Gateways {
    async fn open(world: &World, shape: Shape) -> (Self, Ledger, Vec<Task<()>>) {
        let cluster =
            SimulatedCluster::start_with(world, shape.layout.clone(), shape.settings.clone()).await;
        let run = Run::new(cluster, shape);
        let ledger = world.within(PATIENCE, Ledger::open(&run)).await;
        let mut clerk = Client::new(&run, None, &[]).patient();
        world.within(PATIENCE, clerk.insist(&[Statement::new(SCHEMA, &[])])).await;
        let gateways = Self {
            run: run.clone(),
            last_id: Arc::default(),
            tabs: Arc::default(),
            successes: Watched::new(0),
        };
        let tasks =
            run.instances().map(|it| run.runtime.spawn_owned(gateways.clone().serve(it))).collect();
        (gateways, ledger, tasks)
    }

    async fn serve(self, instance: u16) {
        let Run { runtime, cluster, world, .. } = &self.run;
        while self.run.think(SECOND / 4).await {
            let opening = Connection::open(
                runtime,
                &cluster.deployment,
                instance,
                *world.choose(&[0, 0, 500]),
            );
            if let Ok(Ok(mut connection)) = runtime.timeout(SECOND, opening).await {
                let mut tab =
                    Tab { id: 1 + self.last_id.fetch_add(1, Ordering::Relaxed), ..Tab::default() };
                self.converse(&mut connection, &mut tab).await;
                self.tabs.lock().push(tab);
            }
        }
    }

    /// Sends further calls while some are still unanswered, as named, unnamed or simple ones.
    async fn converse(&self, connection: &mut Connection, tab: &mut Tab) -> Option<()> {
        let Run { runtime, world, .. } = &self.run;
        let (is_simple, is_named) = (world.chance(0.25), world.chance(0.6));
        let mut goes_on = true;
        while goes_on {
            goes_on = self.run.think(SECOND / 2).await;
            for _ in 0..world.random_in(1..24) {
                let (text, values) =
                    tab.add_call(|limit| world.random_in(0..limit as u64) as usize);
                let mut call = vec![Statement::new(text, &values)];
                call.extend(world.chance(0.2).then(|| Statement::new("SELECT $1", &[1])));
                if is_simple {
                    connection.queue(&call);
                } else if is_named && tab.calls.len() < 8 {
                    let reply = runtime.timeout(PATIENCE / 2, connection.pipeline(&call)).await;
                    Self::note(tab, &reply.ok()?.ok()?)?;
                } else {
                    connection.queue_prepared(&call);
                }
            }
            let left = if goes_on { world.random_in(0..8) as usize } else { 0 };
            while tab.unanswered() > left {
                let reply = runtime.timeout(PATIENCE / 2, connection.reply()).await.ok()?.ok()?;
                Self::note(tab, &reply)?;
                self.successes.update(|it| *it += u64::from(reply.error.is_none()));
            }
        }
        Some(())
    }

    /// Returns nothing after the server's last word.
    fn note(tab: &mut Tab, reply: &Reply) -> Option<()> {
        if code(reply) == Some(DRAINED) {
            tab.answers.resize(tab.calls.len(), Answer::NoEffect);
            return None;
        }
        let is_expected = matches!(
            code(reply),
            None | Some("23514" | "57P03" | "08007" | "57014" | "40001" | "53100" | "XX001")
        );
        assert!(is_expected, "{reply:?}");
        tab.answers.push(answer_in(reply));
        Some(())
    }

    /// Returns the tabs, once they have proved right.
    async fn verify(self, tasks: Vec<Task<()>>) -> Vec<Tab> {
        let (run, world) = (&self.run, &self.run.world);
        world.heal_and_demand(PATIENCE, run.settle_down()).await;
        let enough = self.successes.get() + 100;
        world.within(PATIENCE, self.successes.wait_until(|&it| it >= enough)).await;
        run.stop();
        crate::disks::await_all(run, tasks).await;
        let mut clerk = Client::new(run, None, &[]).patient();
        let entries =
            world.within(PATIENCE, clerk.insist(&[Statement::new(FINAL_QUERY, &[])])).await;
        let tabs = std::mem::take(&mut *self.tabs.lock());
        assert_eq!(judge(&tabs, &entries[0]), [""; 0]);
        assert!(entries[0].len() > 20, "little was booked");
        tabs
    }

    /// Waits until the hub has gone on with chains a few times, and names it.
    async fn hub_within_a_chain(&self, steps: &Watched<u64>) -> u16 {
        let (run, world) = (&self.run, &self.run.world);
        world.within(PATIENCE, run.cluster.whole()).await;
        run.rush(SECOND);
        world.sleep(600 * MILLISECOND).await;
        let enough = steps.get() + world.random_in(1..20);
        world.within(PATIENCE, steps.wait_until(|&it| it >= enough)).await;
        run.any_stack().await.router.statistics().hub.map_or(1, |hub| hub.node.0)
    }
}

fn shape_of(world: &World, instances: std::ops::RangeInclusive<u16>) -> Shape {
    let mut shape = Shape::draw(world);
    (shape.layout.instances, shape.accounts) =
        (shape.layout.instances.clamp(*instances.start(), *instances.end()), 12);
    shape
}

/// Chains last long enough for a fault to meet them, and the result counts their steps.
async fn with_slow_chains(world: &World) -> (Gateways, Vec<Task<()>>, Watched<u64>) {
    let mut shape = shape_of(world, 3..=3);
    let routing = &mut shape.settings.routing;
    (routing.forwarding, routing.always_spread, routing.hot_writes_per_second) = (true, false, 1);
    routing.placement_interval = 50 * MILLISECOND;
    let (gateways, _, tasks) = Gateways::open(world, shape).await;
    gateways.run.is_reshaping.set(false);
    world.force_buggify(DAWDLE, 0.7);
    let steps = Watched::new(0);
    let counted = steps.clone();
    world.observe(move |_, Probe(name)| counted.update(|it| *it += u64::from(*name == WENT_ON)));
    (gateways, tasks, steps)
}

async fn hubs_fail_within_chains(world: World) {
    let (gateways, tasks, steps) = with_slow_chains(&world).await;
    for _ in 0..3 {
        let hub = gateways.run.cluster.node(gateways.hub_within_a_chain(&steps).await);
        if world.chance(0.3) {
            hub.pause();
            world.sleep(4 * SECOND).await;
            hub.resume();
        } else {
            hub.kill();
            world.sleep(2 * SECOND).await;
            hub.restart();
        }
    }
    gateways.verify(tasks).await;
}

#[test]
fn calls_keep_their_order_when_a_hub_fails_within_a_chain() {
    simulate(0..6, hubs_fail_within_chains).assert_reached(&[DIED_WITHIN, NOTED]);
}

#[test]
fn sending_a_refused_call_again_is_caught() {
    catch_bug_by(
        Bug("RefusedCallsAreSentAgain"),
        &["out of order"],
        0..20,
        hubs_fail_within_chains,
    );
}

#[test]
fn answering_a_chain_before_its_last_commit_is_durable_is_caught() {
    catch_bug_by(Bug("ChainsAwaitOneCommit"), &["out of order"], 0..60, hubs_fail_within_chains);
}

#[test]
fn a_drain_leaves_no_pipelined_call_unknown() {
    let coverage = simulate(0..4, |world| async move {
        let (gateways, tasks, steps) = with_slow_chains(&world).await;
        let cluster = &gateways.run.cluster;
        for offset in 0..2 {
            let victim = (gateways.hub_within_a_chain(&steps).await - 1 + offset) % 3 + 1;
            world.within(PATIENCE, cluster.stop(victim, Stop::Drain)).await;
            cluster.node(victim).restart();
        }
        for tab in gateways.verify(tasks).await {
            assert!(tab.unanswered() == 0 && !tab.answers.contains(&Answer::Unknown), "{tab:?}");
        }
    });
    coverage.assert_reached(&["placement: the hub drained"]);
}

/// `make simulate` runs this too.
#[test]
fn pipelines_keep_their_order_through_any_fault() {
    let coverage = simulate(0..10, |world| async move {
        let (gateways, ledger, tasks) = Gateways::open(&world, shape_of(&world, 1..=4)).await;
        let _operator = crate::disks::start_operator(&gateways.run);
        Faults::new(&ledger).strike().await;
        gateways.verify(tasks).await;
    });
    coverage.assert_reached(&[WENT_ON, "sql: a hub declined a call of a chain"]);
}

/// One instance, and a connection whose increments are chained.
async fn warmed_up(world: &World) -> (SimulatedCluster, Connection) {
    let cluster = drains::start_with(world, 1, |it| it.transaction = Default::default()).await;
    world.heal();
    let mut connection = connect(&cluster, 1).await.unwrap();
    for _ in 0..8 {
        ask(&mut connection, &increment(9)).await;
    }
    (cluster, connection)
}

fn queue_increments(connection: &mut Connection, rows: impl IntoIterator<Item = u64>) {
    rows.into_iter().for_each(|row| connection.queue(&[increment(row).into()]));
}

#[test]
fn a_pipeline_waits_for_the_log_far_less_often_than_it_has_calls() {
    simulate(0..2, |world| async move {
        let (_cluster, mut connection) = warmed_up(&world).await;
        let mut times = [Duration::ZERO; 2];
        for (time, depth) in times.iter_mut().zip([1, 100]) {
            let began = world.elapsed();
            for _ in 0..100 / depth {
                queue_increments(&mut connection, vec![9; depth]);
                for _ in 0..depth {
                    assert_eq!(connection.reply().await.unwrap().error, None);
                }
            }
            *time = world.elapsed() - began;
        }
        assert!(times[1] * 10 < times[0], "{times:?}");
        assert_eq!(ask(&mut connection, "SELECT sum(n) FROM counts").await.results, [[[208]]]);
    });
}

#[test]
fn a_call_that_waits_holds_no_earlier_answer_back_and_fails_alone() {
    for (setting, is_cancelled, error) in [
        ("lock_timeout", false, "55P03"),
        ("statement_timeout", false, "57014"),
        ("lock_timeout", true, "57014"),
    ] {
        simulate(0..2, move |world| async move {
            let (cluster, mut connection) = warmed_up(&world).await;
            let mut holder = connect(&cluster, 1).await.unwrap();
            let pid =
                ask(&mut connection, &format!("SET {setting} = '3s'; SELECT pg_backend_pid()"))
                    .await
                    .results[1][0][0];
            ask(&mut holder, &format!("BEGIN; {}", increment(2))).await;
            queue_increments(&mut connection, [1, 2, 3]);
            assert_eq!(world.within(SECOND, connection.reply()).await.unwrap().error, None);
            if is_cancelled {
                world.sleep(SECOND).await;
                ask(&mut holder, &format!("SELECT pg_cancel_backend({pid})::int")).await;
            }
            assert_eq!(
                code(&world.within(4 * SECOND, connection.reply()).await.unwrap()),
                Some(error)
            );
            assert_eq!(connection.reply().await.unwrap().error, None);
            let counts = ask(&mut holder, "ROLLBACK; SELECT n FROM counts WHERE id <= 3").await;
            assert_eq!(counts.results[1], [[1], [0], [1]]);
        })
        .assert_reached(&[WENT_ON]);
    }
}

#[test]
fn nothing_is_run_after_an_unknown_outcome() {
    simulate(0..2, |world| async move {
        let (cluster, mut connection) = warmed_up(&world).await;
        world.partition(&cluster.nodes(), &cluster.disks());
        queue_increments(&mut connection, [9, 10]);
        connection.queue(&[Statement::new("DELETE FROM counts", &[])]);
        assert_eq!(code(&connection.reply().await.unwrap()), Some("08007"));
        // The second call may arrive too late for the first one's chain, and then never begins.
        let second = connection.reply().await.unwrap();
        let is_chained = code(&second) != Some(DRAINED);
        if is_chained {
            assert_eq!(code(&second), Some("08007"));
            world.runtime().probe("test: both outcomes were unknown");
            assert_eq!(code(&connection.reply().await.unwrap()), Some(DRAINED));
        }
        world.sleep(SECOND).await;
        world.heal_and_demand(PATIENCE, cluster.whole()).await;
        world.sleep(3 * SECOND).await;
        let mut connection = connect(&cluster, 1).await.unwrap();
        let both = "SELECT n FROM counts WHERE id IN (9, 10) ORDER BY id";
        let counts = ask(&mut connection, both).await.results[0].concat();
        assert!(matches!(counts[..], [8 | 9, second] if second <= is_chained.into()), "{counts:?}");
    })
    .assert_reached(&["test: both outcomes were unknown"]);
}

/// The first failure ends with the hub's eviction, and the second blocks the call's next run.
#[test]
fn a_call_that_is_sent_again_keeps_its_deadline() {
    const DIED: &str = "sql: a hub died before a chain";
    let coverage = simulate(0..2, |world| async move {
        let cluster = drains::start_with(&world, 2, |it| it.transaction = Default::default()).await;
        world.heal();
        world.sleep(2 * SECOND).await;
        let hub = cluster.stack(1).unwrap().router.statistics().hub.unwrap().node.0;
        let (mut rival, mut payer) =
            (connect(&cluster, hub).await.unwrap(), connect(&cluster, 3 - hub).await.unwrap());
        while cluster.stack(3 - hub).unwrap().router.statistics().forwarded < 20 {
            ask(&mut rival, &increment(3)).await;
            ask(&mut payer, &increment(3)).await;
        }
        let has_died = Watched::new(false);
        let told = has_died.clone();
        // The call may also have been forwarded by itself.
        let signs = [DIED, "forward: the dead hub's log showed no effect"];
        world.observe(move |_, Probe(name)| told.update(|it| *it |= signs.contains(name)));
        let freeze = || {
            (1..=4).for_each(|id| cluster.drive(id).fail(conclave_simulator::DeviceFailure::Frozen))
        };
        let fail_twice = async {
            cluster.node(hub).pause();
            freeze();
            world.sleep(4 * SECOND).await;
            (1..=4).for_each(|id| cluster.drive(id).repair());
            _ = world.runtime().timeout(4 * SECOND, has_died.wait_until(|&it| it)).await;
            freeze();
        };
        let update = increment(3);
        let ((), reply) =
            tokio::join!(biased; fail_twice, world.within(10 * SECOND, ask(&mut payer, &update)));
        assert!(matches!(code(&reply), Some("57P03" | "08007")), "{reply:?}");
    });
    coverage.assert_reached(&[DIED]);
}

#[test]
fn queries_between_an_error_and_its_sync_are_passed_over() {
    simulate(0..2, |world| async move {
        let (_cluster, mut connection) = warmed_up(&world).await;
        let divide = |by| [Statement::new("SELECT 1 / $1", &[by])];
        for _ in 0..4 {
            assert_eq!(connection.pipeline(&divide(1)).await.unwrap().error, None);
        }
        connection.queue_without_sync(&divide(0));
        queue_increments(&mut connection, [9, 9]);
        connection.queue_prepared(&[]);
        assert_eq!(code(&connection.reply().await.unwrap()), Some("22012"));
        assert_eq!(ask(&mut connection, "SELECT sum(n) FROM counts").await.results, [[[8]]]);
    });
}
