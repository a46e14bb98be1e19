//! Bounds of testing/promises.md that the audit has found missed, or that are too fine for it to judge.

use std::time::Duration;

use conclave_backup::Request;
use conclave_instance::Stop;
use conclave_instance::testing::SimulatedCluster;
use conclave_runtime::Watched;
use conclave_simulator::{Probe, World, simulate};
use futures::future::join_all;

use crate::connection::Connection;
use crate::drains::{ask, connect, increment, start_with};
use crate::run::{MILLISECOND, PATIENCE, SECOND};

const ALL: &[u16] = &[1, 2, 3];

/// The simulator holds up a task for so long now and then.
const HICCUP: Duration = Duration::from_millis(2);

/// What an update may take with nothing in its way.
const OWN_WORK: Duration = Duration::from_millis(10);

const DRAIN_BOUND: Duration = Duration::from_millis(250);

/// Three instances with the timings of production, and no fault.
async fn start(world: &World) -> SimulatedCluster {
    world.heal();
    let cluster = start_with(world, 3, |settings| {
        (settings.storage, settings.pages) = Default::default();
        (settings.transaction, settings.routing) = Default::default();
        settings.pages.cache_bytes = 16 << 20;
        settings.pages.redo.capacity_bytes = 16 << 20;
    })
    .await;
    world.sleep(2 * SECOND).await;
    cluster
}

/// The longest that a client of `instances` waits for an update while `event` lasts.
pub async fn longest_wait(
    cluster: &SimulatedCluster,
    instances: &[u16],
    event: impl Future<Output = ()>,
) -> Duration {
    let (world, is_over) = (&cluster.world, Watched::new(false));
    let client = async |&instance: &u16| {
        let (mut connection, mut longest) =
            (connect(cluster, instance).await.unwrap(), Duration::ZERO);
        while !is_over.get() {
            let sent = world.elapsed();
            let reply = ask(&mut connection, &increment(1 + world.random_in(0..300))).await;
            assert_eq!(reply.error, None, "refused with no fault");
            longest = longest.max(world.elapsed() - sent);
            world.sleep(10 * MILLISECOND).await;
        }
        longest
    };
    let event = async {
        event.await;
        is_over.set(true);
    };
    let (waits, ()) = tokio::join!(biased; join_all(instances.iter().map(client)), event);
    waits.into_iter().max().unwrap()
}

/// Lets the rows find their place.
async fn warm_up(cluster: &SimulatedCluster) {
    longest_wait(cluster, ALL, cluster.world.sleep(2 * SECOND)).await;
}

pub fn hub_of(cluster: &SimulatedCluster) -> u16 {
    cluster.stack(1).unwrap().router.statistics().hub.unwrap().node.0
}

async fn drain_within_its_bound(cluster: &SimulatedCluster, leaver: u16) {
    let drain = async {
        cluster.world.within(PATIENCE, cluster.stop(leaver, Stop::Drain)).await;
        cluster.world.sleep(SECOND).await;
    };
    let others = Vec::from_iter(ALL.iter().copied().filter(|&it| it != leaver));
    let stall = longest_wait(cluster, &others, drain).await;
    assert!(stall <= DRAIN_BOUND, "the drain stalled a client for {stall:?}");
}

/// P31.
#[test]
fn a_drain_stalls_nobody_for_a_quarter_of_a_second() {
    simulate(0..3, |world| async move {
        let cluster = start(&world).await;
        warm_up(&cluster).await;
        drain_within_its_bound(&cluster, 1 + world.seed() as u16).await;
    });
}

/// The longest that a client of `instances` takes over a transfer of several round trips, with its retries.
/// The leaver's own clients do the same until they are sent away.
async fn longest_transfer(
    cluster: &SimulatedCluster,
    instances: &[u16],
    event: impl Future<Output = ()>,
) -> Duration {
    let (world, is_over) = (&cluster.world, Watched::new(false));
    let transfer = async |connection: &mut Connection| {
        let rows = [1 + world.random_in(0..10), 11 + world.random_in(0..290)];
        let [first, second] =
            rows.map(|it| format!("SELECT n FROM counts WHERE id = {it} FOR UPDATE"));
        for sql in
            ["BEGIN".into(), first, second, increment(rows[0]), increment(rows[1]), "COMMIT".into()]
        {
            if connection.query(&[sql.into()]).await?.error.is_some() {
                return connection.query(&["ROLLBACK".to_owned().into()]).await.map(|_| false);
            }
        }
        std::io::Result::Ok(true)
    };
    let client = async |&instance: &u16| {
        let mut connection = connect(cluster, instance).await.unwrap();
        let (mut since, mut longest) = (world.elapsed(), Duration::ZERO);
        while let Ok(has_committed) = transfer(&mut connection).await {
            longest = longest.max(world.elapsed() - since);
            if is_over.get() {
                break;
            } else if has_committed {
                world.sleep(10 * MILLISECOND).await;
                since = world.elapsed();
            }
        }
        if instances.contains(&instance) { longest } else { Duration::ZERO }
    };
    let event = async {
        event.await;
        is_over.set(true);
    };
    let clients = ALL.repeat(3);
    let (waits, ()) = tokio::join!(biased; join_all(clients.iter().map(client)), event);
    waits.into_iter().max().unwrap()
}

/// P31. Their rows' queues, and the transactions themselves, are on the hub.
#[test]
fn a_drain_stalls_no_interactive_transfer_for_a_quarter_of_a_second() {
    simulate(0..3, |world| async move {
        let cluster = start(&world).await;
        longest_transfer(&cluster, ALL, world.sleep(SECOND)).await;
        let leaver = 1 + world.seed() as u16 % 3;
        let drain = async {
            world.sleep(SECOND / 2).await;
            world.within(PATIENCE, cluster.stop(leaver, Stop::Drain)).await;
            world.sleep(SECOND).await;
        };
        let others = Vec::from_iter(ALL.iter().copied().filter(|&it| it != leaver));
        let stall = longest_transfer(&cluster, &others, drain).await;
        assert!(stall <= DRAIN_BOUND, "the drain stalled a transfer for {stall:?}");
    });
}

/// P31. Left on the old hub, it would fight the new one for its page, and at last be stopped with its row.
#[test]
fn a_long_transaction_follows_a_draining_hubs_role() {
    simulate(0..2, |world| async move {
        let cluster = start(&world).await;
        warm_up(&cluster).await;
        let hub = hub_of(&cluster);
        let others = Vec::from_iter(ALL.iter().copied().filter(|&it| it != hub));
        let mut client = connect(&cluster, others[world.seed() as usize % 2]).await.unwrap();
        ask(&mut client, "INSERT INTO counts VALUES (0, 0, '')").await;
        let work = async {
            ask(&mut client, "BEGIN").await;
            for _ in 0..400 {
                let locking = ask(&mut client, "SELECT n FROM counts WHERE id = 0 FOR UPDATE");
                assert_eq!(world.within(DRAIN_BOUND / 5, locking).await.error, None);
                world.sleep(10 * MILLISECOND).await;
            }
            ask(&mut client, &increment(0)).await;
            assert_eq!(ask(&mut client, "COMMIT").await.error, None);
        };
        let drain = async {
            world.sleep(SECOND / 2).await;
            world.within(SECOND, cluster.stop(hub, Stop::Drain)).await;
        };
        longest_wait(&cluster, &others, async { _ = tokio::join!(biased; work, drain) }).await;
    })
    .assert_reached(&["sql: an interactive transaction moved to the hub"]);
}

/// P31. The lock outlasts its master, and the next one knows of the waiter at once.
#[test]
fn a_waiter_for_a_row_waits_only_for_its_holder_when_the_hub_has_left() {
    simulate(0..4, |world| async move {
        let cluster = start(&world).await;
        let hub = hub_of(&cluster);
        let other = hub % 3 + 1;
        let [mut holder, mut waiter] =
            [connect(&cluster, other).await.unwrap(), connect(&cluster, other).await.unwrap()];
        // With an advisory lock a transaction stays at its origin.
        ask(&mut waiter, "SELECT 1 FROM pg_advisory_lock(1)").await;
        let lock = "BEGIN; SELECT n FROM counts WHERE id = 1 FOR UPDATE";
        ask(&mut holder, lock).await;
        let drain = async {
            world.sleep(world.random_duration(SECOND / 10..SECOND / 2)).await;
            world.within(PATIENCE, cluster.stop(hub, Stop::Drain)).await;
            world.sleep(2 * OWN_WORK).await;
        };
        let mut waiting = std::pin::pin!(ask(&mut waiter, lock));
        tokio::select! {
            biased;
            reply = &mut waiting => panic!("it overtook the holder: {:?}", reply.error),
            () = drain => {}
        }
        let released = world.elapsed();
        let (reply, _) = tokio::join!(biased; waiting, ask(&mut holder, "ROLLBACK"));
        assert_eq!(reply.error, None);
        assert!(world.elapsed() - released < 2 * OWN_WORK, "it still waited for the hub");
    });
}

/// P31. A request that meets the change of hub makes some more trips between instances than others.
#[test]
#[should_panic(expected = "the drain stalled a client")]
fn known_issue_a_drain_keeps_its_bound_on_saturated_machines() {
    simulate(0..6, |world| async move {
        let cluster = start(&world).await;
        warm_up(&cluster).await;
        let lag = (14 + world.seed() as u32) * MILLISECOND;
        cluster.nodes().iter().for_each(|node| node.overload(lag));
        // The drain is not to blame where the bound is missed without one.
        if longest_wait(&cluster, ALL, world.sleep(2 * SECOND)).await < DRAIN_BOUND {
            drain_within_its_bound(&cluster, hub_of(&cluster)).await;
        }
    });
}

/// P20 and P22. Nothing tells an instance that has been repaired from one that is about to crash again, so it
/// serves its rest out. P31's 10 s are for the side that has lost a cut.
#[test]
fn an_instance_rests_for_longer_after_each_crash_and_for_half_a_minute_at_most() {
    simulate(0..1, |world| async move {
        let cluster = start(&world).await;
        for rest in [0, 0, 4, 8, 16, 32, 32] {
            let crashed_at = world.elapsed();
            cluster.node(3).restart();
            world.sleep(100 * MILLISECOND).await;
            world.within((rest + 1) * SECOND, cluster.whole()).await;
            assert!(
                world.elapsed() - crashed_at >= rest * SECOND,
                "it has not rested for {rest} s"
            );
        }
    });
}

/// P70. No request can end within the 10 s in which each must be answered.
#[test]
#[should_panic(expected = "refused with no fault")]
fn known_issue_saturated_machines_refuse_nothing_without_a_fault() {
    simulate(0..1, |world| async move {
        let cluster = start(&world).await;
        let saturate = async {
            world.sleep(2 * SECOND).await;
            cluster.nodes().iter().for_each(|node| node.overload(2 * SECOND));
            world.sleep(20 * SECOND).await;
        };
        longest_wait(&cluster, ALL, saturate).await;
    });
}

/// P59. Its reads are spoilt in every run, so it takes whatever measures it may.
#[test]
fn a_role_keeps_the_writers_of_what_it_only_reads_waiting_for_ten_milliseconds() {
    simulate(0..3, |world| async move {
        let cluster = start(&world).await;
        let mut deployment = cluster.deployment.clone();
        let grants = format!(
            "CREATE TABLE own (n bigint); CREATE USER guest PASSWORD '{}'; \
             GRANT SELECT ON counts TO guest; GRANT INSERT ON own TO guest",
            deployment.password
        );
        assert_eq!(ask(&mut connect(&cluster, 1).await.unwrap(), &grants).await.error, None);
        deployment.config.user = "guest".into();
        let instance = 1 + (world.seed() % 3) as u16;
        let mut guest = Connection::open(&world.runtime(), &deployment, instance, 0).await.unwrap();
        let slow = "INSERT INTO own SELECT sum((SELECT n FROM counts WHERE id = g)) \
            FROM generate_series(1, 100) g; SELECT 1 FROM pg_sleep(0.8)";
        warm_up(&cluster).await;
        let read = async { assert_eq!(ask(&mut guest, slow).await.error, None) };
        let stall = longest_wait(&cluster, ALL, read).await;
        assert!(stall <= 10 * MILLISECOND + OWN_WORK, "a writer waited for {stall:?}");
    });
}

/// P39. Whoever asks for the pause stops, so that nothing but its limit ends it.
#[test]
fn a_backups_first_try_pauses_commits_for_twenty_milliseconds() {
    simulate(0..2, |world| async move {
        let cluster = start(&world).await;
        let (asker, held) = (cluster.node(1), Watched::new(false));
        let is_held = held.clone();
        world.observe(move |origin, Probe(name)| {
            if *name == "backup: commits are held" && &*origin.process.name() == "node2" {
                asker.pause();
                is_held.set(true);
            }
        });
        let [stack, other] = [1, 2].map(|id| cluster.stack(id).unwrap());
        let hold_limit = Some(conclave_backup::Settings::default().hold_limit);
        stack.runtime.clone().spawn(async move {
            loop {
                drop(stack.backups.answer(Request::Survey { hold_limit }).await);
            }
        });
        let pause = async {
            world.within(SECOND, held.wait_until(|&held| held)).await;
            assert!(other.pages.try_reserve(100).is_none());
            drop(world.within(20 * MILLISECOND + HICCUP, other.pages.reserve(100)).await.unwrap());
            cluster.node(1).resume();
        };
        // Logs that stand still need no pause.
        longest_wait(&cluster, &[2, 3].repeat(10), pause).await;
    });
}

/// P59. Unless it becomes a bulk transaction, it loses every run to tables that it has nothing to do with.
#[test]
fn a_new_table_is_loaded_while_others_are_created() {
    simulate(0..1, |world| async move {
        let cluster = start(&world).await;
        let [mut loader, mut rival] =
            [connect(&cluster, 1).await.unwrap(), connect(&cluster, 2).await.unwrap()];
        let load = "CREATE TABLE loaded (id int PRIMARY KEY, filler text); \
            INSERT INTO loaded SELECT g, repeat('x', 500) FROM generate_series(1, 2000) g; \
            SELECT 1 FROM pg_sleep(0.5)";
        let create = async {
            for number in 0..25 {
                let reply = ask(&mut rival, &format!("CREATE TABLE other{number} (id int)")).await;
                assert_eq!(reply.error, None);
                world.sleep(200 * MILLISECOND).await;
            }
        };
        tokio::select! {
            biased;
            reply = ask(&mut loader, load) => assert_eq!(reply.error, None),
            () = create => panic!("the load is still being run again"),
        }
    });
}
