//! Many calls under one `Sync`, on rows that all want.

use std::time::Duration;

use conclave_routing::Router;
use conclave_runtime::Bug;
use conclave_session::{Engine, Request};
use conclave_simulator::{World, catch_bug_by, simulate};
use conclave_transaction::Settings;
use conclave_transaction::testing::{self, Cluster};
use futures::future::{join, join_all};

use crate::connect;
use crate::connection::{Connection, extended};
use crate::remote_sessions::heat;

/// With the real limits, since a hub declines long answers.
pub async fn hot_table(world: &World) -> (Cluster<Engine>, Connection, Connection) {
    world.configure(|it| it.buggify = false);
    let open = async |runtime, database| {
        conclave_session::start(runtime, Router::small(&database), Default::default())
    };
    let settings = Settings { transaction_memory_bytes: 128 << 20, ..Settings::small() };
    let cluster = testing::start(world, 3, settings, open).await;
    cluster.whole().await;
    heat(world, cluster).await
}

/// The others' single calls are on the last of these rows.
fn batch(calls: usize) -> impl Iterator<Item = Request> {
    let rows = [1, 2, 3, 9].into_iter().cycle().take(calls);
    rows.flat_map(|id| extended("UPDATE t SET n = n + 1 WHERE id = $1", &[id], 0))
        .chain([Request::Sync])
}

#[test]
fn batches_on_hot_rows_run_one_at_a_time() {
    simulate(0..3, |world| async move {
        const BATCHES: u16 = 24;
        let (cluster, mut a, _) = hot_table(&world).await;
        let conflicts = || {
            let lives = (1..=3).filter_map(|node| cluster.life(node));
            lives.map(|life| life.layers.database().counts().conflicts).sum::<u64>()
        };
        let before = conflicts();
        join_all((0..BATCHES).map(async |client| {
            connect(&cluster, 1 + client % 3).await.send(batch(2000)).await.unwrap();
        }))
        .await;
        assert_eq!(a.run("SELECT n FROM t WHERE id < 3").await, "12000 12000");
        assert!(
            conflicts() - before <= 3 * u64::from(BATCHES),
            "{} runs were lost",
            conflicts() - before
        );
    })
    .assert_reached(&["transaction: entered the lane"]);
}

/// Each draw must lie within the tenure of the locks before it, so a batch that has lost takes those as it goes.
async fn batches_draw(world: World, is_one_call: bool) {
    const BATCHES: u16 = 24;
    const CALLS: usize = 100;
    const PAY: &str = "WITH paid AS (UPDATE t SET n = n + 1 WHERE id = $1 RETURNING id, n)
                           INSERT INTO log SELECT nextval('s'), id, n FROM paid";
    let (cluster, mut a, _) = hot_table(&world).await;
    a.run("CREATE TABLE log (number int PRIMARY KEY, id int, n int)").await;
    a.run("INSERT INTO t SELECT generate_series(10, 29), 0").await;
    a.run(&format!(
        "CREATE PROCEDURE pay_all(ids int[]) LANGUAGE plpgsql AS $$ DECLARE one int;
         BEGIN FOREACH one IN ARRAY ids LOOP {}; END LOOP; END $$",
        PAY.replace("$1", "one")
    ))
    .await;
    join_all((0..BATCHES).map(async |client| {
        let rows = Vec::from_iter((0..CALLS).map(|_| world.random_in(10..30) as i64));
        let mut client = connect(&cluster, 1 + client % 3).await;
        if is_one_call {
            client.run(&format!("CALL pay_all(ARRAY{rows:?})")).await;
        } else {
            let calls = rows.into_iter().flat_map(|id| extended(PAY, &[id], 0));
            client.send(calls.chain([Request::Sync])).await.unwrap();
        }
    }))
    .await;
    let ranked = "SELECT n, rank() OVER (PARTITION BY id ORDER BY number) FROM log";
    let in_order = a.run(&format!("SELECT count(*) FROM ({ranked}) r WHERE n = rank")).await;
    assert_eq!(in_order, (usize::from(BATCHES) * CALLS).to_string());
    let deadlocks = world.probe_count("sql: let go of its locks in a deadlock");
    assert!(deadlocks <= 6 * u64::from(BATCHES), "{deadlocks} runs were lost in deadlocks");
    let cycles = world.probe_count("sql: waited for a cycle to end");
    assert!(cycles <= 40 * u64::from(BATCHES), "{cycles} more runs were lost in deadlocks");
}

#[test]
fn batches_that_draw_do_not_keep_deadlocking() {
    for is_one_call in [false, true] {
        simulate(0..4, |world| batches_draw(world, is_one_call))
            .assert_reached(&["sql: a wide transaction queued for its turn"]);
    }
}

#[test]
fn batches_that_draw_outside_the_serial_queue_are_caught() {
    let bug = Bug("DrawingBatchesLeaveTheirQueue");
    catch_bug_by(bug, &["lost in deadlocks", "57P03", "40001"], 0..48, |world| {
        batches_draw(world, false)
    });
}

/// A hub declines each call for its `work`, so they meet at their origins.
async fn long_calls_take_turns(world: World, work: &str) {
    const CALLS: u16 = 60;
    let (cluster, mut a, _) = hot_table(&world).await;
    a.run(&format!(
        "CREATE TABLE entries (n int PRIMARY KEY); CREATE PROCEDURE pay() LANGUAGE plpgsql AS $$
         DECLARE s bigint = 0; BEGIN UPDATE t SET n = n + 1 WHERE id = 1; {work}; END $$"
    ))
    .await;
    for first in (0..3000).step_by(500) {
        a.run(&format!("INSERT INTO entries SELECT {first} + generate_series(1, 500)")).await;
    }
    let before = a.run("SELECT n FROM t WHERE id = 1").await;
    let lost = || {
        let lives = (1..=3).filter_map(|node| cluster.life(node));
        lives.map(|life| life.layers.database().counts().conflicts).sum::<u64>()
            + world.probe_count("sql: a draft was begun again")
    };
    let earlier = lost();
    let call = async |client| connect(&cluster, 1 + client % 3).await.run("CALL pay()").await;
    join_all((0..CALLS).map(call)).await;
    let sum = a.run(&format!("SELECT n - {before} FROM t WHERE id = 1")).await;
    assert_eq!(sum, CALLS.to_string());
    assert!(lost() - earlier <= 5 * u64::from(CALLS), "{} runs were lost", lost() - earlier);
}

#[test]
fn long_calls_on_one_row_run_one_at_a_time() {
    let work = "FOR i IN 1..9000 LOOP s = s + i; END LOOP";
    simulate(0..2, |world| long_calls_take_turns(world, work));
}

/// Their scan makes them a bulk transaction.
#[test]
fn calls_with_long_scans_on_one_row_run_one_at_a_time() {
    simulate(0..3, |world| long_calls_take_turns(world, "SELECT sum(n) INTO s FROM entries"));
}

#[test]
fn a_hub_takes_eight_thousand_calls() {
    simulate(0..1, |world| async move {
        let (_cluster, mut a, _) = hot_table(&world).await;
        let forwarded =
            |it: &Connection| it.engine.as_ref().unwrap().router().statistics().forwarded;
        let before = forwarded(&a);
        a.send(batch(8000)).await.unwrap();
        assert!(forwarded(&a) >= before + 8000);
        assert_eq!(world.probe_count("sql: a hub declined a transaction"), 0);
        assert_eq!(a.run("SELECT n FROM t WHERE id = 1").await, "2000");
    });
}

#[test]
fn a_batch_that_waits_for_a_lock_leaves_the_serial_queue() {
    simulate(0..3, |world| async move {
        let (cluster, mut holder, _) = hot_table(&world).await;
        holder.run("BEGIN; UPDATE t SET n = n + 1 WHERE id = 2").await;
        let batches = join_all((0..6).map(async |client| {
            connect(&cluster, 1 + client % 3).await.send(batch(2000)).await.unwrap();
        }));
        let release = async {
            world.sleep(Duration::from_secs(1)).await;
            holder.run("COMMIT").await;
        };
        join(batches, release).await;
        assert_eq!(holder.run("SELECT n FROM t WHERE id = 2").await, "3001");
        assert_eq!(world.probe_count("transaction: gave up waiting for the lane"), 0);
    });
}

#[test]
fn a_slow_transaction_loses_its_place_in_the_serial_queue() {
    simulate(0..1, |world| async move {
        let (_cluster, a, _) = hot_table(&world).await;
        let enter = async || {
            let mut transaction = a.engine.as_ref().unwrap().database().begin();
            transaction.enter_serial_queue().await;
            transaction
        };
        let (slow, began) = (enter().await, world.elapsed());
        for _ in 0..10 {
            enter().await;
        }
        assert!(world.elapsed() - began < Duration::from_millis(500), "each has waited for it");
        drop(slow);
        let _next = enter().await;
        let beside = world.runtime().timeout(Duration::from_millis(100), enter()).await;
        assert!(beside.is_err(), "the lane has two places");
    });
}
