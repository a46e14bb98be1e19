//! An origin proves its hub's membership beside the work. No answer may be left without a proof by that.

use std::time::Duration;

use conclave_runtime::Bug;
use conclave_session::Engine;
use conclave_simulator::{Process, World, catch_bug_by, simulate};
use conclave_transaction::testing::Cluster;
use futures::future::{join, join_all};

use crate::connect;
use crate::connection::Connection;
use crate::remote_sessions::{MOVED, hot_table};

const ADD: &str = "UPDATE t SET n = n + 1 WHERE id = 1 RETURNING n";
const VOID: &str = "transaction: an evicted hub's reply was void";
const MOMENT: Duration = Duration::from_millis(20);
/// For a hub that has slept, and must connect again. An origin that is cut off for so long is not evicted yet.
const TIME_TO_REPLY: Duration = Duration::from_millis(700);
/// Tables that all only read. The leaf of some can be changed before every member has heard of an eviction.
const TABLES: usize = 8;

/// All but the origin and the hub.
fn others(cluster: &Cluster<Engine>) -> Vec<Process> {
    [vec![cluster.node(2)], cluster.disks()].concat()
}

async fn engine_of(cluster: &Cluster<Engine>, node: u16) -> Engine {
    cluster.next_life(node).await.layers
}

/// The hub sleeps until it is evicted, and the origin is the last to hear of that. Returns false if it has heard after all.
async fn evict_hub_unheard(world: &World, cluster: &Cluster<Engine>) -> bool {
    let hub = engine_of(cluster, 3).await.database().me();
    let (origin, third) = (engine_of(cluster, 1).await, engine_of(cluster, 2).await);
    cluster.node(3).suspend();
    world.partition(&[cluster.node(3)], &others(cluster));
    world
        .sleep(world.random_duration(Duration::from_millis(1500)..Duration::from_millis(1900)))
        .await;
    world.partition(&[cluster.node(1)], &others(cluster));
    world.until(Duration::from_secs(10), || third.database().has_evicted(hub)).await;
    !origin.database().membership().knows_evicted(hub)
}

fn reconnect_origin(world: &World, cluster: &Cluster<Engine>) {
    others(cluster).iter().for_each(|other| world.repair_link(&cluster.node(1), other));
}

#[test]
fn a_hub_that_is_evicted_between_its_origins_proof_and_its_reply_loses_no_update() {
    let coverage = simulate(0..8, |world| async move {
        world.configure(|settings| settings.buggify = false);
        let (cluster, mut a, mut b) = hot_table(&world).await;
        // The hub must know the statement, or it would be sent again, with a new proof.
        for step in ["BEGIN", ADD, "ROLLBACK", "BEGIN; UPDATE t SET n = 7 WHERE id = 2"] {
            a.run(step).await;
        }
        let fault = async {
            let is_unheard = evict_hub_unheard(&world, &cluster).await;
            cluster.node(3).resume();
            world.sleep(TIME_TO_REPLY).await;
            let now = world.elapsed();
            reconnect_origin(&world, &cluster);
            is_unheard.then_some(now)
        };
        let statement = async { (a.run(ADD).await, world.elapsed()) };
        let (unheard_until, (shown, at)) = join(fault, statement).await;
        if unheard_until.is_some_and(|it| at <= it) {
            world.runtime().probe("test: an evicted hub's reply rested on an earlier proof");
        }
        assert_eq!(shown, "1");
        // Its lock has outlived the hub that granted it.
        let rival = crate::waits_for(&world, b.run(ADD), a.run("COMMIT"));
        assert_eq!(rival.await, "2");
        assert_eq!(b.run("SELECT n FROM t WHERE id < 3 ORDER BY id").await, "2 7");
    });
    coverage.assert_reached(&[MOVED, "test: an evicted hub's reply rested on an earlier proof"]);
}

async fn read_on_an_evicted_hub(world: World) {
    world.configure(|settings| settings.buggify = false);
    let (cluster, mut a, _) = hot_table(&world).await;
    let mut pairs = Vec::<(Connection, Connection)>::new();
    for table in 0..TABLES {
        a.run(&format!("CREATE TABLE u{table} (id int PRIMARY KEY, n int); INSERT INTO u{table} VALUES (1, 0), (2, 0)")).await;
    }
    world.sleep(Duration::from_secs(2)).await;
    for table in 0..TABLES {
        let (mut reader, mut writer) = (connect(&cluster, 1).await, connect(&cluster, 2).await);
        writer.run(&format!("UPDATE u{table} SET n = 1")).await;
        // With a lock, its answers wait for no write to the other rows of that leaf.
        let (begin, read) = (
            "BEGIN; SELECT FROM t WHERE id = 2 FOR KEY SHARE",
            format!("SELECT n FROM u{table} WHERE id = 1"),
        );
        for step in [begin, &read, "ROLLBACK", begin] {
            reader.run(step).await;
        }
        pairs.push((reader, writer));
    }
    evict_hub_unheard(&world, &cluster).await;
    let races = pairs.iter_mut().enumerate().map(async |(table, (reader, writer))| {
        let update = format!("UPDATE u{table} SET n = 2 WHERE id = 1");
        let mut update = std::pin::pin!(writer.run(&update));
        let is_committed = world.runtime().timeout(5 * MOMENT, &mut update).await.is_ok();
        let shown = reader.query(&format!("SELECT n FROM u{table} WHERE id = 1")).await;
        match is_committed {
            true => assert_ne!(shown, Ok(vec!["1".into()]), "a stale row was shown"),
            false => _ = update.await,
        }
    });
    let fault = async {
        world.sleep(5 * MOMENT).await;
        cluster.node(3).resume();
        world.sleep(TIME_TO_REPLY).await;
        reconnect_origin(&world, &cluster);
    };
    join(join_all(races), fault).await;
}

#[test]
fn the_reply_of_a_hub_that_was_evicted_before_the_proof_is_void() {
    simulate(0..8, read_on_an_evicted_hub).assert_reached(&[MOVED, VOID]);
    catch_bug_by(Bug("OriginTrustsEvictedHub"), &["a stale row"], 0..16, read_on_an_evicted_hub);
}

/// Both sleep until they are evicted, and then hear only each other.
async fn evict_both(world: &World, cluster: &Cluster<Engine>, b: &mut Connection) {
    let both = [cluster.node(1), cluster.node(3)];
    both.iter().for_each(Process::suspend);
    world.partition(&both, &others(cluster));
    world.sleep(Duration::from_secs(5)).await;
    b.run("UPDATE t SET n = n + 10 WHERE id < 4").await;
    both.iter().for_each(Process::resume);
}

async fn ask_an_evicted_pair(world: World) {
    world.configure(|settings| settings.buggify = false);
    let (cluster, mut a, mut b) = hot_table(&world).await;
    a.run(&format!("BEGIN; {ADD}")).await;
    evict_both(&world, &cluster, &mut b).await;
    let statement = ["SELECT n FROM t WHERE id = 2", ADD, "SELECT 1"][world.seed() as usize % 3];
    assert!(a.query(statement).await.is_err(), "an evicted instance answered");
}

#[test]
fn an_origin_and_a_hub_that_are_both_evicted_answer_nothing() {
    simulate(0..6, ask_an_evicted_pair).assert_reached(&[MOVED]);
    catch_bug_by(Bug("OriginAnswersWithoutProof"), &["answered"], 0..6, ask_an_evicted_pair);
}

async fn wait_through_an_eviction(world: World) {
    world.configure(|settings| settings.buggify = false);
    let (cluster, mut a, mut b) = hot_table(&world).await;
    let mut holder = connect(&cluster, 3).await;
    holder.run(&format!("BEGIN; {ADD}")).await;
    a.run("BEGIN; SELECT n FROM t WHERE id = 2").await;
    let fault = async {
        world.sleep(MOMENT).await;
        evict_both(&world, &cluster, &mut b).await;
        drop(holder);
    };
    assert!(join(a.query(ADD), fault).await.0.is_err(), "an evicted instance answered");
}

#[test]
fn a_lock_that_comes_after_a_wait_needs_a_later_proof() {
    simulate(0..4, wait_through_an_eviction).assert_reached(&[MOVED]);
    catch_bug_by(Bug("ProofOutlastsLockWait"), &["answered"], 0..4, wait_through_an_eviction);
}

/// Whatever the origin leaves to its hub must be free by the time that the client hears of the commit.
async fn lock_after_each_commit(world: World) {
    let (_cluster, mut a, mut b) = hot_table(&world).await;
    a.run("CREATE TABLE cold (id int PRIMARY KEY, n int); INSERT INTO cold VALUES (1, 0)").await;
    for round in 0..20 {
        a.run("BEGIN").await;
        a.run(if round % 3 == 0 { "SELECT FROM t WHERE id = 1 FOR UPDATE" } else { ADD }).await;
        a.run("SELECT FROM cold FOR UPDATE").await;
        world.sleep(world.random_duration(Duration::ZERO..10 * MOMENT)).await;
        a.run("COMMIT").await;
        b.run("SELECT FROM t, cold WHERE t.id = 1 FOR UPDATE NOWAIT").await;
    }
}

#[test]
fn a_commits_locks_are_free_when_it_is_answered() {
    simulate(0..8, lock_after_each_commit)
        .assert_reached(&["sql: a hub released its origin's locks"]);
    catch_bug_by(Bug("HubKeepsCommittedLocks"), &["55P03"], 0..8, lock_after_each_commit);
}
