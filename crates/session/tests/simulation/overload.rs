//! A hub that is sent more than it can run. Computing takes no simulated time, so it is slowed on purpose.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use conclave_runtime::Bug;
use conclave_session::Engine;
use conclave_simulator::{World, catch_bug, simulate};
use conclave_transaction::testing::Cluster;
use futures::future::{join, join_all};

use crate::connection::{Connection, Outcome};
use crate::{connect, start};

const MILLISECOND: Duration = Duration::from_millis(1);

#[derive(Default)]
struct Tally {
    settled: AtomicU64,
    refused: AtomicU64,
}

async fn client(cluster: &Cluster<Engine>, node: u16, role: &str) -> Connection {
    let mut client = Connection::new(cluster.next_life(node).await.layers, role, false);
    client.run("SELECT 1").await;
    client
}

/// Returns also how long the answer took.
async fn pay(world: &World, client: &mut Connection, tally: &Tally) -> (Outcome, Duration) {
    let (sent, id) = (world.runtime().now(), world.random_in(0..500));
    let text = format!("UPDATE t SET n = n + 1 WHERE id = {id}");
    let outcome =
        if world.chance(0.5) { client.call(&text).await } else { client.query(&text).await };
    if outcome.is_ok() { &tally.settled } else { &tally.refused }.fetch_add(1, Relaxed);
    (outcome, world.runtime().now() - sent)
}

/// Runs `meanwhile` for each instance, while so many clients of one role pay as fast as they are answered. In the
/// end just what was acknowledged must have had an effect.
async fn under_a_crowd(
    world: &World,
    crowd: u16,
    meanwhile: impl AsyncFn(&Cluster<Engine>, u16, &Tally),
) -> Arc<Tally> {
    world.configure(|it| (it.parallelism, it.buggify) = (2, false));
    let (cluster, tally) = (start(world, 3).await, Arc::<Tally>::default());
    let mut administrator = connect(&cluster, 1).await;
    administrator
        .run(
            "CREATE TABLE t (id int PRIMARY KEY, n int); CREATE ROLE crowd LOGIN; CREATE ROLE quiet LOGIN;
             INSERT INTO t SELECT id, 0 FROM generate_series(0, 499) id; GRANT ALL ON t TO PUBLIC",
        )
        .await;
    let is_over = std::cell::Cell::new(false);
    let payers = join_all((0..crowd).map(async |number| {
        let mut client = client(&cluster, 1 + number % 3, "crowd").await;
        // The first few make the table hot.
        world.sleep(if number < 6 { 0 } else { 1000 } * MILLISECOND).await;
        while !is_over.get() {
            let (outcome, _) = pay(world, &mut client, &tally).await;
            assert!(outcome.is_ok() || client.inbox.tags[0].contains("overloaded"), "{outcome:?}");
            world.sleep(10 * MILLISECOND).await;
        }
    }));
    let watcher = async {
        world.sleep(900 * MILLISECOND).await;
        world.plant(Bug("SlowHub"));
        world.sleep(2000 * MILLISECOND).await;
        join_all((1..=3).map(|node| meanwhile(&cluster, node, &tally))).await;
        is_over.set(true);
    };
    join(payers, watcher).await;
    let sum = administrator.run("SELECT sum(n) FROM t").await;
    assert_eq!(sum, tally.settled.load(Relaxed).to_string(), "a refused payment was made");
    tally
}

async fn a_quiet_role_pays_beside_a_crowd(world: World) {
    under_a_crowd(&world, 600, async |cluster, node, tally| {
        let mut member = client(cluster, node, "crowd").await;
        let (_, in_the_crowd) = pay(&world, &mut member, tally).await;
        let mut quiet = client(cluster, node, "quiet").await;
        for _ in 0..10 {
            let (outcome, wait) = pay(&world, &mut quiet, tally).await;
            assert!(
                outcome.is_ok() && wait < in_the_crowd / 4,
                "it waited with the crowd: {wait:?}"
            );
        }
    })
    .await;
}

#[test]
fn a_quiet_role_does_not_wait_behind_a_crowd() {
    simulate(0..3, a_quiet_role_pays_beside_a_crowd);
}

#[test]
fn one_line_for_all_roles_is_caught() {
    let message = catch_bug(Bug("QueueIgnoresRoles"), 0..3, a_quiet_role_pays_beside_a_crowd);
    assert!(message.contains("waited with the crowd"), "{message}");
}

async fn a_hasty_client_pays_in_a_crowd(world: World) {
    under_a_crowd(&world, 600, async |cluster, node, tally| {
        let mut hasty = client(cluster, node, "crowd").await;
        hasty.run("SET statement_timeout = 25").await;
        for _ in 0..10 {
            let (outcome, wait) = pay(&world, &mut hasty, tally).await;
            assert!(wait < 100 * MILLISECOND, "it outwaited its timeout: {wait:?}");
            assert_eq!(outcome.unwrap_err(), "57014");
        }
    })
    .await;
}

#[test]
fn a_statement_times_out_in_the_queue_and_has_no_effect() {
    simulate(0..3, a_hasty_client_pays_in_a_crowd)
        .assert_reached(&["forward: a request timed out in the queue"]);
}

#[test]
fn a_queue_without_deadlines_is_caught() {
    let message = catch_bug(Bug("QueueIgnoresDeadlines"), 0..3, a_hasty_client_pays_in_a_crowd);
    assert!(message.contains("outwaited its timeout"), "{message}");
}

/// Without the limit, the origins would give up on the silent hub, and call the outcomes unknown.
#[test]
fn what_would_wait_too_long_is_refused_and_the_rest_settles() {
    simulate(0..1, |world| async move {
        let tally = under_a_crowd(&world, 6000, async |_, _, tally| {
            let before = tally.settled.load(Relaxed);
            world.sleep(5000 * MILLISECOND).await;
            assert!(tally.settled.load(Relaxed) > before + 900, "the hub has not kept working");
        });
        assert!(tally.await.refused.load(Relaxed) > 0);
    })
    .assert_reached(&["forward: an overloaded hub refused a request"]);
}

/// On the hub and off it, and however they begin. None is refused, and one that has begun does not wait.
#[test]
fn open_transactions_begin_no_faster_than_a_home_admits_work() {
    const BEGINNINGS: [&str; 3] = [
        "BEGIN",
        "BEGIN; SET LOCAL lock_timeout = '9s'; SELECT 1",
        "BEGIN ISOLATION LEVEL READ COMMITTED",
    ];
    simulate(0..9, |world| async move {
        world.configure(|it| it.buggify = false);
        let (cluster, mut holder, _) = crate::remote_sessions::hot_table(&world).await;
        let (node, begin) =
            (1 + world.seed() as u16 % 3, BEGINNINGS[world.seed() as usize / 3 % 3]);
        let mut clients = join_all((0..30).map(|_| connect(&cluster, node))).await;
        holder.run("BEGIN; UPDATE t SET n = 1 WHERE id = 1").await;
        for node in 1..=3 {
            cluster.next_life(node).await.layers.router().admit_at_most(Some(5.0));
        }
        let (began, mut early) = (world.elapsed(), 0);
        let insert = async |(id, client): (usize, &mut Connection)| {
            for text in begin.split(';') {
                world.within(200 * MILLISECOND, client.run(text)).await;
            }
            client.run(&format!("INSERT INTO t VALUES (100 + {id}, 0)")).await;
            client.run("COMMIT").await;
            world.elapsed() - began
        };
        let go_on = async {
            world.sleep(500 * MILLISECOND).await;
            for text in ["UPDATE t SET n = 1 WHERE id = 2", "COMMIT"] {
                world.within(100 * MILLISECOND, holder.run(text)).await;
            }
        };
        for time in join(join_all(clients.iter_mut().enumerate().map(insert)), go_on).await.0 {
            assert!(time < 5000 * MILLISECOND, "one took {time:?}");
            early += u32::from(time < 2000 * MILLISECOND);
        }
        assert!((2..=11).contains(&early), "{early} were let in within two seconds");
    });
}
