//! Locks exclude, and order the draws under them, while their masters and holders fail.

use std::sync::Arc;
use std::time::Duration;

use conclave_locks::{Claim, Manner};
use conclave_runtime::Bug;
use conclave_session::Engine;
use conclave_simulator::{World, catch_bug, simulate};
use conclave_transaction::testing::Cluster;
use conclave_transaction::{Lock, LockMode, SessionId};
use futures::future::{join, join_all};
use parking_lot::Mutex;

use crate::connection::Connection;
use crate::{connect, start};

/// Stream 0 is guarded by an advisory lock, 3 by a key, and the others by their rows. Nothing that is read under a lock
/// ever changes, so no conflict can stand in for it.
const SCHEMA: &str = "CREATE TABLE stream (id int PRIMARY KEY); INSERT INTO stream VALUES (1), (2);
    CREATE TABLE event (id bigserial PRIMARY KEY, stream int);
    CREATE PROCEDURE guard(s int, is_shared bool) LANGUAGE plpgsql AS $$ BEGIN
        IF s = 0 AND is_shared THEN PERFORM pg_advisory_xact_lock_shared(0);
        ELSIF s = 0 THEN PERFORM pg_advisory_xact_lock(0);
        ELSIF s = 3 THEN INSERT INTO stream VALUES (3); DELETE FROM stream WHERE id = 3;
        ELSIF is_shared THEN PERFORM FROM stream WHERE id = s FOR SHARE;
        ELSE PERFORM FROM stream WHERE id = s FOR UPDATE; END IF; END $$;
    CREATE PROCEDURE publish(s int, work int) LANGUAGE plpgsql AS $$ BEGIN
        CALL guard(s, false); INSERT INTO event (stream) VALUES (s);
        PERFORM count(*) FROM generate_series(1, work); END $$";

/// What a committed transaction's client knows of its lock.
#[derive(Debug)]
struct Tenure {
    stream: u64,
    is_shared: bool,
    /// It surely had the lock by the first, and until the second. For a whole transaction those are its
    /// answer and its request.
    had_by: Duration,
    had_until: Duration,
}

#[derive(Default)]
struct Record {
    tenures: Vec<Tenure>,
    /// A stream, and its count and last id at one moment.
    sights: Vec<(u64, String)>,
    is_over: bool,
}

async fn hold(world: &World, client: &mut Connection, stream: u64) -> Result<Tenure, String> {
    let (is_shared, asked_at) = (world.chance(0.3), world.elapsed());
    if world.chance(0.5) {
        let text = match is_shared {
            true => format!("CALL guard({stream}, true)"),
            false => format!("CALL publish({stream}, {})", world.choose(&[0, 5000])),
        };
        client.query(&text).await?;
        return Ok(Tenure { stream, is_shared, had_by: world.elapsed(), had_until: asked_at });
    }
    client.query(&format!("BEGIN; CALL guard({stream}, {is_shared})")).await?;
    let had_by = world.elapsed();
    world.sleep(Duration::from_millis(*world.choose(&[1, 5, 20, 20, 400]))).await;
    if !is_shared && world.chance(0.7) {
        client.query(&format!("INSERT INTO event (stream) VALUES ({stream})")).await?;
    }
    let had_until = world.elapsed();
    client.query("COMMIT").await.map(|_| Tenure { stream, is_shared, had_by, had_until })
}

fn sight_of(stream: u64) -> String {
    format!("SELECT count(*), coalesce(max(id), 0) FROM event WHERE stream = {stream}")
}

async fn drive(world: &World, cluster: &Cluster<Engine>, node: u16, record: &Arc<Mutex<Record>>) {
    for _ in 0..3 {
        let (mut client, world, record) =
            (connect(cluster, node).await, world.clone(), record.clone());
        cluster.next_life(node).await.runtime.spawn(async move {
            while !record.lock().is_over {
                let stream = world.random_in(0..3);
                match hold(&world, &mut client, stream).await {
                    Ok(tenure) => record.lock().tenures.push(tenure),
                    Err(state) => {
                        assert!(["57P03", "08007"].contains(&&*state), "{:?}", client.inbox.tags);
                        _ = client.query("ROLLBACK").await;
                    }
                }
                if let Ok(mut sight) = client.query(&sight_of(stream)).await {
                    record.lock().sights.push((stream, sight.remove(0)));
                }
                world.sleep(Duration::from_millis(5)).await;
            }
        });
    }
}

fn judge_tenures(record: &Record) {
    for (position, one) in record.tenures.iter().enumerate() {
        for other in &record.tenures[..position] {
            let oppose = one.stream == other.stream && !(one.is_shared && other.is_shared);
            let overlap = one.had_by < other.had_until && other.had_by < one.had_until;
            assert!(!(oppose && overlap), "two have held one lock: {one:?} and {other:?}");
        }
    }
}

async fn judge_draws(client: &mut Connection, mut record: Record) {
    record.sights.sort_unstable();
    record.sights.dedup();
    for (stream, sight) in record.sights {
        let until = format!("{} AND id <= {}", sight_of(stream), sight.split_once('|').unwrap().1);
        assert_eq!(client.run(&until).await, sight, "an earlier id was committed later");
    }
}

async fn hold_locks_under_faults(world: World) {
    let (cluster, record) = (start(&world, 3).await, Arc::<Mutex<Record>>::default());
    connect(&cluster, 1).await.run(SCHEMA).await;
    for node in 1..=3 {
        drive(&world, &cluster, node, &record).await;
    }
    for fault in 0..6 {
        world.sleep(Duration::from_millis(1500)).await;
        let hub = cluster.next_life(1).await.layers.database().hub_to_be().node.0;
        let node = if world.chance(0.7) { hub } else { *world.choose(&[1, 2, 3]) };
        match fault % 3 {
            0 => cluster.node(node).kill(),
            1 => cluster.node(node).pause(),
            _ => {
                let life = cluster.next_life(node).await;
                let membership = life.layers.database().membership().clone();
                life.runtime.spawn(async move { _ = membership.drain().await });
                world.sleep(Duration::from_secs(1)).await;
                cluster.node(node).kill();
            }
        }
        cluster.members((1..=3).filter(|&other| other != node)).await;
        if fault % 3 == 1 {
            cluster.node(node).resume();
            world.sleep(Duration::from_millis(100)).await;
            cluster.node(node).kill();
        }
        cluster.node(node).restart();
        cluster.whole().await;
        drive(&world, &cluster, node, &record).await;
    }
    record.lock().is_over = true;
    world.sleep(Duration::from_secs(5)).await;
    let (mut client, record) = (connect(&cluster, 1).await, std::mem::take(&mut *record.lock()));
    assert!(record.tenures.len() > 100, "only {} have committed", record.tenures.len());
    judge_tenures(&record);
    judge_draws(&mut client, record).await;
    client
        .run("SET lock_timeout = 1000; CALL publish(0, 0); CALL publish(1, 0); CALL publish(2, 0)")
        .await;
}

#[test]
fn holders_never_overlap_under_kills_pauses_drains_and_joins() {
    let coverage = simulate(0..8, hold_locks_under_faults);
    coverage.assert_reached(&[
        "locks: restored a lock from its holder",
        "sql: a hub handed locks to their origin",
        "sql: a commit queued for passes",
    ]);
}

#[test]
fn planted_bugs_let_holders_overlap() {
    for bug in [Bug("NewMasterForgetsLocks"), Bug("CommitsIgnoreLocks")] {
        catch_bug(bug, 0..8, hold_locks_under_faults);
    }
}

/// A slow publisher draws first, and a quick one comes to its commit first.
async fn race_whole_publishers(world: World) {
    let (cluster, record) = (start(&world, 1).await, Mutex::<Record>::default());
    let mut client = connect(&cluster, 1).await;
    client.run(SCHEMA).await;
    for stream in [0, 1, 3].repeat(3) {
        let publish = async |work| {
            connect(&cluster, 1).await.run(&format!("CALL publish({stream}, {work})")).await
        };
        let look = async |work| {
            let text =
                format!("SELECT count(*) FROM generate_series(1, {work}); {}", sight_of(stream));
            let sight = connect(&cluster, 1).await.query(&text).await.unwrap().remove(1);
            record.lock().sights.push((stream, sight));
        };
        join(join_all([90_000, 0, 60_000].map(publish)), join_all([30_000, 75_000].map(look)))
            .await;
    }
    judge_draws(&mut client, record.into_inner()).await;
}

#[test]
fn values_that_are_drawn_under_a_noted_lock_are_in_the_order_of_their_commits() {
    simulate(0..4, race_whole_publishers)
        .assert_reached(&["transaction: a draw lay outside its lock's tenure"]);
    catch_bug(Bug("DrawsIgnoreTenures"), 0..4, race_whole_publishers);
}

/// The holder's session ends while its commit lies on the hub, for want of room in the log.
async fn leave_a_commit_in_doubt(world: World, is_chained: bool) {
    const CALL: &str = "UPDATE t SET n = n + 1 WHERE id = 1";
    world.configure(|settings| settings.buggify = false);
    let (cluster, mut holder, _) = crate::remote_sessions::hot_table(&world).await;
    let hub = cluster.next_life(1).await.layers.database().hub_to_be().node.0;
    let mut next = connect(&cluster, hub).await;
    if is_chained {
        holder.run("SELECT pg_advisory_lock(1)").await;
        for _ in 0..6 {
            holder.call(CALL).await.unwrap();
        }
    } else {
        holder.run("BEGIN; UPDATE t SET n = 1 WHERE id = 1; SELECT pg_advisory_xact_lock(1)").await;
    }
    let pages = cluster.next_life(hub).await.layers.database().forest().pages().clone();
    let full_log = pages.hold_log();
    tokio::select! {
        biased;
        outcome = holder.call(if is_chained { CALL } else { "COMMIT" }) => panic!("it was not held up: {outcome:?}"),
        () = world.sleep(Duration::from_millis(100)) => {}
    }
    drop(holder);
    let seen = next.run("SELECT pg_advisory_lock(1); SELECT n FROM t WHERE id = 1").await;
    drop(full_log);
    world.sleep(Duration::from_millis(100)).await;
    assert_eq!(
        next.run("SELECT; SELECT n FROM t WHERE id = 1").await,
        seen,
        "it committed under another"
    );
}

#[test]
fn a_lock_is_kept_until_a_commit_in_doubt_can_no_longer_happen() {
    for is_chained in [false, true] {
        let scenario = move |world| leave_a_commit_in_doubt(world, is_chained);
        simulate(0..3, scenario).assert_reached(&["sql: a hub abandoned a commit in doubt"]);
        catch_bug(Bug("LocksReleasedInDoubt"), 0..3, scenario);
    }
}

#[test]
fn many_locks_outlive_their_master_but_not_their_origin() {
    simulate(0..2, |world| async move {
        let cluster = start(&world, 3).await;
        let hub = cluster.next_life(1).await.layers.database().hub_to_be().node.0;
        let [origin, last] = [hub % 3 + 1, (hub + 1) % 3 + 1];
        let (mut holder, mut other) =
            (connect(&cluster, origin).await, connect(&cluster, last).await);
        holder.run("CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t SELECT generate_series(1, 20001)").await;
        holder
            .run("BEGIN; SELECT count(*) FROM (SELECT FROM t WHERE id <= 20000 FOR UPDATE) own")
            .await;
        let free = "SELECT id FROM t WHERE id IN (1, 9999, 20000, 20001) FOR UPDATE SKIP LOCKED";
        cluster.node(hub).kill();
        cluster.members((1..=3).filter(|&node| node != hub)).await;
        assert_eq!(other.run(free).await, "20001");
        cluster.node(origin).kill();
        cluster.members([last]).await;
        other.run("SET lock_timeout = 1000; SELECT FROM t WHERE id = 1 FOR UPDATE").await;
        assert_eq!(other.run(free).await, "1 9999 20000 20001");
    });
}

#[test]
fn a_sessions_lock_is_kept_while_its_batch_is_in_doubt() {
    simulate(0..3, |world| async move {
        world.configure(|settings| settings.buggify = false);
        let (cluster, ..) = crate::remote_sessions::hot_table(&world).await;
        let hub = cluster.next_life(1).await.layers.database().hub_to_be().node.0;
        let (mut holder, mut next) =
            (connect(&cluster, hub % 2 + 1).await, connect(&cluster, hub).await);
        holder.run("SELECT pg_advisory_lock(1)").await;
        let pages = cluster.next_life(hub).await.layers.database().forest().pages().clone();
        let full_log = pages.hold_log();
        let batch = holder.query("INSERT INTO t SELECT generate_series(10, 59), 0");
        world.runtime().timeout(Duration::from_millis(100), batch).await.unwrap_err();
        drop(holder);
        let seen =
            next.run("SELECT pg_advisory_lock(1); SELECT count(*) FROM t WHERE id = 10").await;
        drop(full_log);
        world.sleep(Duration::from_millis(500)).await;
        assert_eq!(next.run("SELECT; SELECT count(*) FROM t WHERE id = 10").await, seen);
    })
    .assert_reached(&["sql: a hub abandoned a commit in doubt"]);
}

/// The test's own locker stands for one that the session has left at a hub, and whose release is held up.
#[test]
fn a_cycle_through_what_a_session_has_left_behind_is_waited_out() {
    simulate(0..2, |world| async move {
        let cluster = start(&world, 1).await;
        let (mut a, mut b) = (connect(&cluster, 1).await, connect(&cluster, 1).await);
        let engine = cluster.next_life(1).await.layers;
        let pid = a.run("SELECT pg_backend_pid()").await.parse().unwrap();
        let session = SessionId { pid, origin: engine.database().me() };
        let lock = |key| format!("SELECT pg_advisory_xact_lock({key});");
        for locks in [lock(3) + &lock(1), lock(1)] {
            let left = engine.locks().for_transaction(session);
            let claim = Claim::real(Lock::advisory(&2_i64.to_be_bytes()), LockMode::Exclusive);
            left.take(&[claim], Manner::default()).await.unwrap();
            b.run(&format!("BEGIN; {}", lock(1))).await;
            let close_cycle = async {
                world.sleep(Duration::from_millis(100)).await;
                let impatient = format!("SET LOCAL lock_timeout = 500; {locks}");
                assert_eq!(a.refusal(&impatient).await, "55P03");
                a.run(&locks).await;
            };
            let release = async {
                world.sleep(Duration::from_secs(15)).await;
                drop(left);
            };
            join(b.run(&(lock(2) + "COMMIT")), join(close_cycle, release)).await;
        }
    })
    .assert_reached(&["sql: waited for a cycle to end"]);
}

/// The same for a transaction that a hub runs, with a lock to let go of and without.
#[test]
fn a_hub_leaves_a_cycle_that_lasts_to_the_origin() {
    simulate(0..4, |world| async move {
        world.configure(|settings| settings.buggify = false);
        let (cluster, ..) = crate::remote_sessions::hot_table(&world).await;
        let hub = cluster.next_life(1).await.layers.database().hub_to_be().node.0;
        let node = hub % 2 + 1;
        let (mut a, mut b) = (connect(&cluster, node).await, connect(&cluster, hub).await);
        let pid = a.run("SELECT pg_backend_pid()").await.parse().unwrap();
        let origin = cluster.next_life(node).await.layers.database().me();
        let left =
            cluster.next_life(hub).await.layers.locks().for_transaction(SessionId { pid, origin });
        let lock = |key| format!("SELECT pg_advisory_xact_lock({key});");
        let claim = Claim::real(Lock::advisory(&2_i64.to_be_bytes()), LockMode::Exclusive);
        left.take(&[claim], Manner::default()).await.unwrap();
        b.run(&format!("BEGIN; {}", lock(1))).await;
        let add = "UPDATE t SET n = n + 1 WHERE id = 1;";
        let work = if world.seed() % 2 == 0 { lock(3) + &lock(1) + add } else { lock(1) + add };
        let close_cycle = async {
            world.sleep(Duration::from_millis(100)).await;
            a.run(&work).await;
        };
        let release = async {
            world.sleep(Duration::from_secs(15)).await;
            drop(left);
        };
        join(b.run(&(lock(2) + "COMMIT")), join(close_cycle, release)).await;
        assert_eq!(a.run("SELECT n FROM t WHERE id = 1").await, "1");
    })
    .assert_reached(&["sql: a hub left a cycle to the origin"]);
}

/// The release of what the session has left at a hub takes so long.
fn close_a_false_cycle_while_open(delay: Duration) {
    simulate(0..2, move |world| async move {
        let cluster = start(&world, 2).await;
        let (mut a, mut b) = (connect(&cluster, 1).await, connect(&cluster, 1).await);
        let pid = a.run("SELECT pg_backend_pid()").await.parse().unwrap();
        let origin = cluster.next_life(1).await.layers.database().me();
        let left =
            cluster.next_life(2).await.layers.locks().for_transaction(SessionId { pid, origin });
        let lock = |key| format!("SELECT pg_advisory_xact_lock({key});");
        let claim = Claim::real(Lock::advisory(&2_i64.to_be_bytes()), LockMode::Exclusive);
        left.take(&[claim], Manner::default()).await.unwrap();
        a.run(&format!("BEGIN; {}", lock(3))).await;
        b.run(&format!("BEGIN; {}", lock(1))).await;
        let close_cycle = async {
            world.sleep(Duration::from_millis(100)).await;
            a.run(&(lock(1) + "COMMIT")).await;
        };
        let release = async {
            world.sleep(delay).await;
            drop(left);
        };
        join(b.run(&(lock(2) + "COMMIT")), join(close_cycle, release)).await;
    });
}

#[test]
fn an_open_transaction_is_in_no_deadlock_with_what_its_session_has_left_behind() {
    close_a_false_cycle_while_open(Duration::from_millis(600));
}

#[test]
fn an_open_transaction_outlasts_a_release_that_takes_seconds() {
    close_a_false_cycle_while_open(Duration::from_secs(15));
}

#[test]
#[should_panic(expected = "40P01")]
fn a_cycle_through_what_a_hub_never_releases_is_a_deadlock() {
    close_a_false_cycle_while_open(Duration::from_secs(600));
}
