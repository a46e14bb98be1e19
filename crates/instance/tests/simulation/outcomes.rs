//! `pg_xact_status` beside faults: its answer is final, the same on every instance, and agrees with the rows.

use conclave_instance::testing::SimulatedCluster;
use conclave_runtime::{Bug, Watched};
use conclave_simulator::{Mayhem, World, catch_bug_by, simulate};
use conclave_types::Level;
use futures::future::{join, join_all};
use parking_lot::Mutex;

use crate::connection::Connection;
use crate::drains::{ask, code, connect, increment, start_with};
use crate::feed::histories::{cold_start, in_a_lost_history};
use crate::run::{MILLISECOND, PATIENCE, SECOND};
use crate::standbys::{demand_equality, switch_over};
use crate::switchovers::{Sites, query};
use crate::wrong_clocks::jump_all_clocks;

/// As in a ledger with an audit trail, a trigger draws the identifier of every payment.
const SCHEMA: &str = "CREATE TABLE trail (id bigint PRIMARY KEY); CREATE TABLE loads (id bigint, n int, filler text, PRIMARY KEY (id, n));
    CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
        INSERT INTO trail VALUES (txid_current()) ON CONFLICT DO NOTHING; RETURN NULL;
    END $$;
    CREATE TRIGGER note AFTER UPDATE ON counts FOR EACH ROW EXECUTE FUNCTION note()";
const SHOW: &str = "SELECT pg_current_xact_id()";
const LOAD: &str =
    "INSERT INTO loads SELECT txid_current(), i, repeat('x', 300) FROM generate_series(1, 1500) i";
const MISTAKE: &str = "sql: take a live transaction for lost";
const LOAD_CONTENDED: &str = "test: a load on the busy row was shown its identifier";
const MUCH_WAS_PAID: &str = "test: much was paid";

#[derive(Clone, Copy, Debug, PartialEq)]
enum Status {
    Unknown,
    InProgress,
    Committed,
    Aborted,
}
use Status::*;

/// Absent if the instance does not say.
async fn try_status(cluster: &SimulatedCluster, instance: u16, id: i64) -> Option<Status> {
    let sql = format!(
        "SELECT coalesce(array_position(ARRAY['in progress', 'committed', 'aborted'], pg_xact_status('{id}')), 0)"
    );
    let asking = async { connect(cluster, instance).await.ok()?.query(&[sql.into()]).await.ok() };
    let reply = cluster.world.runtime().timeout(15 * SECOND, asking).await.ok()??;
    match code(&reply) {
        None => Some([Unknown, InProgress, Committed, Aborted][reply.results[0][0][0] as usize]),
        Some("57P03" | "57P01") => None,
        _ => panic!("{reply:?}"),
    }
}

async fn status(cluster: &SimulatedCluster, instance: u16, id: i64) -> Status {
    try_status(cluster, instance, id).await.expect("it serves")
}

async fn final_status(cluster: &SimulatedCluster, id: i64) -> Status {
    loop {
        match try_status(cluster, cluster.world.random_in(1..4) as u16, id).await {
            None | Some(InProgress) => cluster.world.sleep(20 * MILLISECOND).await,
            Some(status) => return status,
        }
    }
}

/// Returns its identifier.
async fn begin(connection: &mut Connection, row: u64) -> i64 {
    let reply = ask(connection, &format!("BEGIN; {}; {SHOW}", increment(row))).await;
    assert_eq!(reply.error, None);
    reply.results.concat()[0][0]
}

/// One transaction whose client was shown its identifier.
#[derive(Debug)]
struct Payment {
    id: i64,
    /// What its own connection said, if that is certain.
    told: Option<Status>,
    /// The first final answer of each who asked.
    answers: Vec<Status>,
}

/// Returns whether the connection can go on.
async fn pay(
    cluster: &SimulatedCluster,
    connection: &mut Connection,
    payments: &Mutex<Vec<Payment>>,
    loads_contend: bool,
) -> bool {
    let world = &cluster.world;
    // With a small cache a load takes seconds. If it keeps the busy row for that long, little else is paid.
    let loads = world.chance(0.02);
    let row =
        if (loads_contend || !loads) && world.chance(0.7) { 1 } else { world.random_in(2..50) };
    let mut steps = vec![increment(row)];
    steps.extend(loads.then(|| LOAD.to_owned()));
    let shown = match world.random_in(0..8) {
        0 => format!("SAVEPOINT s; {SHOW}; ROLLBACK TO s"),
        1 => format!("{} RETURNING txid_current()", increment(row)),
        _ => SHOW.to_owned(),
    };
    steps.insert(world.random_in(0..steps.len() as u64 + 1) as usize, shown);
    steps.insert(0, "BEGIN".to_owned());
    let (mut id, mut is_open) = (None, true);
    for step in steps {
        match connection.query(&[step.into()]).await {
            Ok(reply) if reply.error.is_none() => {
                id = id.or(reply.results.concat().first().map(|row| row[0]))
            }
            _ => is_open = false,
        }
        if !is_open {
            break;
        }
    }
    let Some(id) = id else { return false };
    let mut answers = Vec::new();
    let asker = world.random_in(1..4) as u16;
    let ending = async {
        match world.random_in(0..10) {
            _ if !is_open => Some(Aborted),
            0 => connection
                .query(&["ROLLBACK".to_owned().into()])
                .await
                .map_or(Some(Aborted), |_| Some(Aborted)),
            draw => {
                // One client in a few gives up at once, with its commit on the way.
                let patience = match draw {
                    1 | 2 => world.random_duration(MILLISECOND / 10..3 * MILLISECOND),
                    _ => 15 * SECOND,
                };
                let commit = ["COMMIT".to_owned().into()];
                let reply = world.runtime().timeout(patience, connection.query(&commit)).await;
                match code(&reply.ok()?.ok()?) {
                    None => Some(Committed),
                    Some("08007") => None,
                    Some(_) => Some(Aborted),
                }
            }
        }
    };
    let meanwhile = async { world.chance(0.3).then_some(try_status(cluster, asker, id))?.await };
    let (told, early) = join(ending, meanwhile).await;
    answers.extend(early.filter(|it| *it != InProgress));
    if loads && row == 1 {
        world.runtime().probe(LOAD_CONTENDED);
    }
    payments.lock().push(Payment { id, told, answers });
    told == Some(Committed)
}

async fn pay_through_faults(world: World, mistakes: f64, loads_contend: bool) {
    world.force_buggify(MISTAKE, mistakes);
    let cluster = &start_with(&world, 3, |settings| {
        let routing = &mut settings.routing;
        (routing.hot_writes_per_second, routing.placement_interval) = (1, 50 * MILLISECOND);
    })
    .await;
    assert_eq!(ask(&mut connect(cluster, 1).await.unwrap(), SCHEMA).await.error, None);
    let (all, stop) = (Mutex::new(Vec::new()), Watched::new(false));
    let clients = join_all((0..6).map(async |client| {
        while !stop.get() {
            let own = Mutex::new(Vec::new());
            let connecting = connect(cluster, 1 + client % 3);
            if let Ok(Ok(mut connection)) = world.runtime().timeout(SECOND, connecting).await {
                let paying = async {
                    while !stop.get() && pay(cluster, &mut connection, &own, loads_contend).await {
                        world.sleep(world.random_duration(MILLISECOND..60 * MILLISECOND)).await;
                    }
                };
                _ = world.runtime().timeout(60 * SECOND, paying).await;
            }
            let mut own = own.into_inner();
            if let Some(last) = own.last_mut() {
                last.answers.push(final_status(cluster, last.id).await);
            }
            all.lock().extend(own);
            world.sleep(20 * MILLISECOND).await;
        }
    }));
    let faults = async {
        world.sleep(SECOND).await;
        let victims = [cluster.nodes(), cluster.nodes(), cluster.disks()].concat();
        let mayhem = Mayhem { at_once: 1, ..Mayhem::new(&victims) };
        mayhem.run(&world, 12 * SECOND).await;
        world.heal();
        world.within(PATIENCE, cluster.whole()).await;
        world.sleep(SECOND).await;
        stop.set(true);
    };
    world.within(8 * PATIENCE, join(clients, faults)).await;
    if world.seed().is_multiple_of(2) {
        cold_start(cluster, || ()).await;
    }
    let (landed, all) =
        (query(cluster, 1, "SELECT id FROM trail ORDER BY id").await, all.into_inner());
    match all.len() {
        31.. => world.runtime().probe(MUCH_WAS_PAID),
        count => assert!(loads_contend && count > 0, "little was paid"),
    }
    for payment in &all {
        let truth = if landed.binary_search(&payment.id).is_ok() { Committed } else { Aborted };
        let last = world.within(PATIENCE, final_status(cluster, payment.id)).await;
        let mut said = payment.answers.iter().chain(&payment.told).chain([&last]);
        assert!(
            said.all(|it| *it == truth),
            "a false outcome: {payment:?}, {last:?} for {truth:?}"
        );
    }
}

#[test]
fn an_outcome_is_final_and_true_whatever_fails() {
    simulate(0..10, |world| pay_through_faults(world, 0.0, false)).assert_reached(&[
        "sql: settled the outcome of a lost transaction",
        "sql: an interactive transaction ended on the hub",
    ]);
}

#[test]
fn an_outcome_is_final_and_true_when_large_work_has_the_busy_row() {
    let coverage = simulate(0..10, |world| pay_through_faults(world, 0.0, true));
    coverage.assert_reached(&[
        "sql: settled the outcome of a lost transaction",
        "sql: an interactive transaction ended on the hub",
        LOAD_CONTENDED,
    ]);
    let busy_runs = coverage.probes.get(MUCH_WAS_PAID).unwrap_or(&0);
    assert!(busy_runs * 2 > coverage.runs, "little was paid in most runs");
}

fn take_live_sessions_for_lost(loads_contend: bool) {
    let mistaken = |world| pay_through_faults(world, 0.7, loads_contend);
    simulate(0..4, mistaken)
        .assert_reached(&["sql: a commit came after it was said to be aborted"]);
    for bug in ["AbortIsNotStored", "CommitIgnoresAbortedRow"] {
        catch_bug_by(Bug(bug), &["a false outcome"], 0..2, mistaken);
    }
}

#[test]
fn an_outcome_is_true_even_if_a_live_session_is_taken_for_lost() {
    take_live_sessions_for_lost(false);
}

#[test]
fn an_outcome_is_true_if_a_live_session_is_taken_for_lost_beside_large_work() {
    take_live_sessions_for_lost(true);
}

async fn start_calmly(world: &World, level: Level) -> SimulatedCluster {
    world.force_buggify(MISTAKE, 0.0);
    let cluster = start_with(world, 3, |it| it.cluster.first_level = level).await;
    world.heal();
    assert_eq!(ask(&mut connect(&cluster, 1).await.unwrap(), SCHEMA).await.error, None);
    cluster
}

#[test]
fn large_work_cannot_commit_once_it_is_said_to_be_aborted() {
    simulate(0..2, async |world: World| {
        let cluster = &start_calmly(&world, Level::CURRENT).await;
        for (chance, expected) in [(0.0, [InProgress, Committed]), (1.0, [Aborted, Aborted])] {
            let mut connection = connect(cluster, 1).await.unwrap();
            let id = begin(&mut connection, 1).await;
            let copy =
                format!("CREATE TABLE copy_{id} AS SELECT * FROM counts, generate_series(1, 9) i");
            assert_eq!(ask(&mut connection, &copy).await.error, None);
            world.force_buggify(MISTAKE, chance);
            let early = status(cluster, 2, id).await;
            let reply = ask(&mut connection, "COMMIT").await;
            assert_eq!(code(&reply), (early == Aborted).then_some("40001"));
            assert_eq!([early, status(cluster, 3, id).await], expected);
        }
        assert_eq!(query(cluster, 1, "SELECT n FROM counts WHERE id = 1").await, [1]);
    })
    .assert_reached(&["sql: a draft caught up"]);
}

#[test]
fn a_payment_whose_client_is_not_shown_its_identifier_leaves_no_outcome() {
    simulate(0..2, async |world: World| {
        let cluster = &start_calmly(&world, Level::CURRENT).await;
        let mut connection = connect(cluster, 1).await.unwrap();
        let passed = "SELECT FROM counts WHERE id = txid_current()";
        for sql in [&increment(1), "BEGIN", &increment(2), passed, "COMMIT"] {
            assert_eq!(ask(&mut connection, sql).await.error, None);
        }
        let ids = query(cluster, 2, "TABLE trail").await;
        assert_eq!(join_all(ids.iter().map(|&id| status(cluster, 3, id))).await, [Unknown; 2]);
    });
}

#[test]
fn outcomes_expire_after_three_days() {
    simulate(0..2, async |world: World| {
        let cluster = &start_calmly(&world, Level::CURRENT).await;
        let mut late = connect(cluster, 2).await.unwrap();
        let reply = ask(&mut late, &format!("BEGIN; {SHOW}")).await;
        let mut ids = reply.results.concat().concat();
        for days in [2, 2] {
            ids.extend(query(cluster, 1, &format!("{}; {SHOW}", increment(1))).await);
            jump_all_clocks(cluster, days * 86_400);
            world.sleep(65 * SECOND).await;
        }
        let statuses = join_all(ids.iter().map(|&id| status(cluster, 3, id))).await;
        assert_eq!(statuses, [Unknown, Unknown, Committed]);
        // For all that it knows, it has been said to be aborted.
        assert_eq!(
            code(&ask(&mut late, &format!("{}; COMMIT", increment(2))).await),
            Some("40001")
        );
    });
}

#[test]
fn outcomes_wait_for_the_upgrade() {
    simulate(0..1, async |world: World| {
        let cluster = &start_calmly(&world, Level::OLDEST).await;
        let mut connection = connect(cluster, 1).await.unwrap();
        let id = query(cluster, 1, "SELECT txid_current()").await[0];
        assert_eq!(
            code(&ask(&mut connection, &format!("SELECT txid_status({id})")).await),
            Some("55000")
        );
        assert_eq!(crate::levels::finalize(cluster).await, Ok(Level::CURRENT));
        world.sleep(SECOND).await;
        assert_eq!(status(cluster, 2, id).await, Unknown);
    });
}

#[test]
fn disks_that_are_put_back_know_only_their_own_history() {
    simulate(0..2, async |world: World| {
        let cluster = &start_calmly(&world, Level::CURRENT).await;
        let whole = format!("{}; {SHOW}", increment(1));
        let kept = query(cluster, 1, &whole).await[0];
        let lost = in_a_lost_history(cluster, query(cluster, 2, &whole)).await[0];
        // New identifiers come to pass the lost one.
        world.sleep(SECOND).await;
        assert_eq!(status(cluster, 3, kept).await, Committed);
        assert_eq!(status(cluster, 3, lost).await, Unknown);
    });
}

#[test]
fn outcomes_hold_through_a_switchover_and_a_promotion() {
    simulate(0..4, async |world: World| {
        world.force_buggify(MISTAKE, 0.0);
        let sites @ Sites { first, second, .. } = &Sites::start(&world).await;
        let mut connections = [connect(first, 1).await.unwrap(), connect(first, 2).await.unwrap()];
        let committed = query(first, 1, &format!("{}; {SHOW}", increment(1))).await[0];
        let aborted = begin(&mut connections[0], 2).await;
        ask(&mut connections[0], "ROLLBACK").await;
        assert_eq!(status(first, 2, aborted).await, Aborted);
        let open = begin(&mut connections[1], 3).await;
        demand_equality(first, second).await;
        let on_second = async |ids: [i64; 3]| join_all(ids.map(|id| status(second, 1, id))).await;
        assert_eq!(on_second([committed, aborted, open]).await, [Committed, Aborted, InProgress]);
        if world.seed().is_multiple_of(2) {
            switch_over(first, second).await;
            let reply = connections[1].query(&["COMMIT".to_owned().into()]).await;
            assert!(!reply.is_ok_and(|it| it.error.is_none()), "a demoted cluster has committed");
        } else {
            // The standby does not get these two.
            assert_eq!(ask(&mut connections[1], "COMMIT").await.error, None);
            let unseen = query(first, 1, &format!("{}; {SHOW}", increment(1))).await[0];
            second.nodes().iter().for_each(|node| drop(node.restart()));
            sites.promote(&*sites.pair().standby).await;
            world.within(PATIENCE, second.whole()).await;
            assert_eq!(status(second, 2, unseen).await, Unknown);
        }
        assert_eq!(on_second([committed, aborted, open]).await, [Committed, Aborted, Aborted]);
        assert_eq!(
            query(second, 1, "SELECT n FROM counts WHERE id <= 3 ORDER BY id").await,
            [1, 0, 0]
        );
    });
}

#[test]
#[should_panic(expected = "InProgress")]
fn known_issue_a_standby_learns_of_a_rollback_that_nobody_has_asked_about() {
    simulate(0..1, async |world: World| {
        let sites = crate::switchovers::Sites::start(&world).await;
        let (_relay, mut client) = (sites.relay(), connect(&sites.first, 1).await.unwrap());
        let id = begin(&mut client, 1).await;
        assert_eq!(ask(&mut client, "ROLLBACK").await.error, None);
        world.sleep(90 * SECOND).await;
        assert_eq!(status(&sites.second, 1, id).await, Aborted);
    });
}
