//! The transactions of [`conclave_rivals`] compete for locks, keys and numbers, while masters and
//! origins are killed, paused and drained, and join again.

use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering};

use conclave_instance::Stop;
use conclave_instance::testing::SimulatedCluster;
use conclave_rivals::{FINAL_QUERIES, SCHEMA, Task, Visit, judge, untried};
use conclave_runtime::Bug;
use conclave_simulator::{World, catch_bug_by, simulate};
use parking_lot::Mutex;

use crate::client::{Client, Form, Outcome};
use crate::connection::Statement;
use crate::disks;
use crate::faults::Faults;
use crate::ledger::Ledger;
use crate::run::{PATIENCE, Run, SECOND};
use crate::shape::Shape;

const CLIENTS: usize = 12;
const HANDED_OVER: &str = "masters: a draining master handed over";

#[derive(Default)]
struct Record {
    tickets: AtomicI64,
    visits: Mutex<Vec<Visit>>,
}

async fn compete(run: Run, record: Arc<Record>) {
    let mut client = Client::new(&run, None, &[]);
    while run.think(SECOND / 4).await {
        client.connect().await;
        let ticket = record.tickets.fetch_add(1, Ordering::Relaxed) + 1;
        let visit = visit(&mut client, ticket).await;
        record.visits.lock().push(visit);
    }
}

async fn visit(client: &mut Client, ticket: i64) -> Visit {
    let world = client.run.world.clone();
    let task = Task::choose(ticket, |limit| world.random_in(0..limit as u64) as usize);
    let statements = task.statements(ticket).into_iter();
    let statements = Vec::from_iter(statements.map(|(sql, values)| Statement::new(sql, &values)));
    let (form, sent) = (*world.choose(Form::ALL), world.elapsed());
    let form = if form == Form::Pipeline && task.locks_table() { Form::Message } else { form };
    let outcome = client.transact(form, &statements).await;
    let answers = client.arrivals.iter().copied().zip(client.results.drain(..)).collect();
    let has_committed = (outcome != Outcome::Unknown).then_some(outcome == Outcome::Committed);
    Visit { ticket, task, is_interactive: form == Form::Interactive, sent, answers, has_committed }
}

/// The drawn faults do that in only a fifth of all runs.
async fn drain_a_master(run: &Run) {
    let before = run.world.probe_count(HANDED_OVER);
    for id in 1..=run.shape.layout.instances {
        run.world.within(PATIENCE, run.cluster.stop(id, Stop::Drain)).await;
        run.cluster.node(id).kill();
        run.cluster.node(id).revive();
        run.world.within(PATIENCE, run.settle_down()).await;
        if run.world.probe_count(HANDED_OVER) > before {
            return;
        }
    }
}

async fn rivals_are_struck(world: World) {
    let mut shape = Shape::draw(&world);
    (shape.layout.instances, shape.accounts) = (shape.layout.instances.clamp(2, 4), 12);
    let cluster =
        SimulatedCluster::start_with(&world, shape.layout.clone(), shape.settings.clone()).await;
    let run = Run::new(cluster, shape);
    let ledger = world.within(PATIENCE, Ledger::open(&run)).await;
    let mut clerk = Client::new(&run, None, &[]).patient();
    world.within(PATIENCE, clerk.insist(&[Statement::new(SCHEMA, &[])])).await;

    let record = Arc::<Record>::default();
    let spawn = |_| run.runtime.spawn_owned(compete(run.clone(), record.clone()));
    let clients = Vec::from_iter((0..CLIENTS).map(spawn));
    let _operator = disks::start_operator(&run);
    let faults = Faults::new(&ledger);
    if world.seed().is_multiple_of(4) {
        faults.strike().await;
    } else {
        faults.strike_masters().await;
    }
    world.heal_and_demand(PATIENCE, run.settle_down()).await;
    if world.seed() % 4 == 1 {
        drain_a_master(&run).await;
    }
    let every_kind_commits = async {
        while !untried(&Vec::from_iter(&*record.visits.lock())).is_empty() {
            world.sleep(SECOND).await;
        }
    };
    world.within(PATIENCE, every_kind_commits).await;
    run.stop();
    disks::await_all(&run, clients).await;

    let queries = FINAL_QUERIES.map(|sql| Statement::new(sql, &[]));
    let tables = world.within(PATIENCE, clerk.insist(&queries)).await;
    let mut breaches = judge(&Vec::from_iter(&*record.visits.lock()), &tables);
    breaches.sort_by_key(|(breach, _)| *breach);
    breaches.dedup_by_key(|(breach, _)| *breach);
    let examples = breaches.iter().map(|(breach, evidence)| format!("{breach:?}: {evidence}\n"));
    assert!(breaches.is_empty(), "{}", String::from_iter(examples));
}

/// `make simulate` runs this too.
#[test]
fn locks_exclude_and_draws_are_in_order() {
    simulate(0..12, rivals_are_struck).assert_reached(&[
        "locks: restored a lock from its holder",
        "masters: replaced a dead master",
        HANDED_OVER,
        "masters: a roll call outlasted a member",
    ]);
}

#[test]
fn a_draw_that_goes_back_is_caught() {
    catch_bug_by(Bug("DrawsAreAlwaysCached"), &["DrawGoesBack"], 0..100, rivals_are_struck);
}

#[test]
fn holders_that_overlap_are_caught() {
    for bug in [Bug("CommitsIgnoreLocks"), Bug("NewMasterForgetsLocks")] {
        catch_bug_by(bug, &["HoldersOverlap"], 0..100, rivals_are_struck);
    }
}

#[test]
fn draws_out_of_turn_are_caught() {
    for bug in [Bug("DrawsIgnoreTenures"), Bug("RerunsKeepOldDraws")] {
        catch_bug_by(bug, &["DrawsOutOfTurn"], 0..100, rivals_are_struck);
    }
}
