//! How long a request waits when a failure blocks it. Simulated time makes that exact.

use std::time::Duration;

use conclave_instance::testing::SimulatedCluster;
use conclave_runtime::Watched;
use conclave_simulator::{DeviceFailure, DeviceSpeed, Probe, World, simulate};
use futures::future::join_all;

use crate::connection::Connection;
use crate::drains::{Clients, ask, code, connect, increment, start, start_with};
use crate::run::{MILLISECOND, PATIENCE, SECOND};

/// The promise is 10 s. The rest is for machines that are slower than these.
const BOUND: Duration = Duration::from_millis(9500);

/// Stops the disk servers, or only their devices.
async fn block(cluster: &SimulatedCluster) {
    let world = &cluster.world;
    match world.seed() % 3 {
        0 => cluster.disks().iter().for_each(|disk| disk.pause()),
        1 => (1..=4).for_each(|id| cluster.drive(id).fail(DeviceFailure::Frozen)),
        // The first wait ends with an eviction, and only the second is in vain.
        _ => {
            cluster.node(3).pause();
            world.sleep(1900 * MILLISECOND).await;
            cluster.disks().iter().for_each(|disk| disk.pause());
        }
    }
}

/// Sends each of `requests` without waiting for the last one's answer.
async fn pipeline(world: &World, connection: &mut Connection, requests: &[String]) {
    requests.iter().for_each(|request| connection.queue(&[request.clone().into()]));
    let replies = async {
        let mut is_in_doubt = false;
        for _ in requests {
            let reply = connection.reply().await.unwrap();
            if is_in_doubt {
                return assert_eq!(code(&reply), Some(crate::connection::DRAINED));
            }
            is_in_doubt = code(&reply) == Some("08007");
            assert!(matches!(code(&reply), None | Some("57P03" | "08007" | "25P02")), "{reply:?}");
        }
    };
    world.within(BOUND, replies).await;
}

#[test]
fn blocked_requests_are_answered_in_time_though_queued_or_pipelined() {
    simulate(0..18, |world| async move {
        let cluster = start(&world, 3).await;
        let lock = "BEGIN; SELECT n FROM counts WHERE id = 1 FOR UPDATE".to_owned();
        let interactive = vec![lock, increment(1), "COMMIT".into()];
        let mut scripts = vec![interactive; 6];
        scripts.extend([2, 200].map(|row| vec![increment(row); 5]));
        scripts.push(vec!["SELECT sum(n) FROM counts".into(); 2]);
        scripts.push(vec!["CREATE TABLE other (id int)".into()]);
        let open = (0..scripts.len()).map(|index| connect(&cluster, 1 + index as u16 % 2));
        let mut connections = Vec::from_iter(join_all(open).await.into_iter().flatten());
        let mut third = connect(&cluster, 3).await.unwrap();
        assert_eq!(code(&ask(&mut third, "UPDATE counts SET n = n + 1").await), None);

        let clients = connections.iter_mut().zip(&scripts);
        let clients = clients.map(|(connection, script)| pipeline(&world, connection, script));
        tokio::join!(biased; block(&cluster), join_all(clients));
        (1..=4).for_each(|id| cluster.drive(id).repair());
        world.heal_and_demand(PATIENCE, cluster.whole()).await;
    });
}

/// Their servers go on answering heartbeats, so every member stays in contact.
fn freeze_disks(cluster: &SimulatedCluster) {
    (1..=4).for_each(|id| cluster.drive(id).fail(DeviceFailure::Frozen));
}

/// Releasing an advisory lock takes a commit of its own, which the same failure blocks.
#[test]
fn a_blocked_request_is_answered_in_time_though_it_has_locks_to_release() {
    simulate(0..4, |world| async move {
        let cluster = start(&world, 2).await;
        let mut client = connect(&cluster, 2).await.unwrap();
        let (nap, change) = ("SELECT 1 FROM pg_sleep(0.2)", increment(1));
        let request = match world.seed() {
            0 => format!("SELECT 1 FROM pg_advisory_xact_lock(1); {nap}; {change}"),
            1 => format!("SELECT 1 FROM pg_advisory_lock(1); {nap}; {change}"),
            2 => format!(
                "SELECT 1 FROM pg_advisory_lock(1); {nap}; SELECT pg_advisory_unlock(1); {change}"
            ),
            _ => {
                format!("BEGIN; SELECT 1 FROM pg_advisory_xact_lock(1); {nap}; ROLLBACK; {change}")
            }
        };
        assert_eq!(code(&ask(&mut client, &change).await), None);
        let fail = async {
            world.sleep(150 * MILLISECOND).await;
            freeze_disks(&cluster);
        };
        let answer = world.within(10 * SECOND, ask(&mut client, &request));
        let (reply, ()) = tokio::join!(biased; answer, fail);
        assert!(matches!(code(&reply), Some("57P03" | "08007")), "{reply:?}");
        (1..=4).for_each(|id| cluster.drive(id).repair());
        world.heal_and_demand(PATIENCE, cluster.whole()).await;
        drop(client);
        let mut other = connect(&cluster, 1).await.unwrap();
        let lock = ask(&mut other, "SELECT 1 FROM pg_advisory_lock(1)");
        assert_eq!(code(&world.within(PATIENCE, lock).await), None);
    });
}

/// Each of the two is over before any single wait's limit.
#[test]
fn a_long_request_is_not_blocked_for_longer_by_two_failures_than_by_one() {
    simulate(0..2, |world| async move {
        let cluster = start(&world, 2).await;
        let mut client = connect(&cluster, 2).await.unwrap();
        let (lock, change) = ("SELECT 1 FROM pg_advisory_lock(1)", increment(1));
        let request = match world.seed() {
            0 => format!(
                "SELECT 1 FROM pg_sleep(0.2); {lock}; SELECT 1 FROM pg_sleep(0.5); {change}"
            ),
            _ => format!(
                "SELECT 1 FROM pg_sleep(0.2); {change}; COMMIT; SELECT 1 FROM pg_sleep(0.5); {change}"
            ),
        };
        assert_eq!(code(&ask(&mut client, &change).await), None);
        let fail = async {
            world.sleep(150 * MILLISECOND).await;
            freeze_disks(&cluster);
            world.sleep(6 * SECOND).await;
            (1..=4).for_each(|id| cluster.drive(id).repair());
            world.sleep(400 * MILLISECOND).await;
            freeze_disks(&cluster);
        };
        // The sleeps are its own time.
        let answer = world.within(10_700 * MILLISECOND, ask(&mut client, &request));
        let (reply, ()) = tokio::join!(biased; answer, fail);
        assert!(matches!(code(&reply), Some("57P03" | "08007")), "{reply:?}");
    });
}

#[test]
fn a_long_request_outlasts_a_failure_that_does_not_block_it() {
    simulate(0..1, |world| async move {
        let cluster = start(&world, 2).await;
        let mut client = connect(&cluster, 2).await.unwrap();
        let _clients = Clients::start(&cluster);
        let fail = async {
            world.sleep(SECOND).await;
            freeze_disks(&cluster);
            world.sleep(15 * SECOND).await;
            (1..=4).for_each(|id| cluster.drive(id).repair());
        };
        let (reply, ()) =
            tokio::join!(biased; ask(&mut client, "SELECT 1 FROM pg_sleep(25)"), fail);
        assert_eq!(code(&reply), None);
    });
}

#[test]
fn requests_that_are_long_by_nature_have_no_deadline() {
    simulate(0..2, |world| async move {
        let cluster = start(&world, 2).await;
        let [mut first, mut second] =
            [connect(&cluster, 1).await.unwrap(), connect(&cluster, 2).await.unwrap()];
        assert_eq!(code(&ask(&mut first, "SELECT 1 FROM pg_sleep(30)").await), None);
        first.copy_data = (1000..1080).map(|id| format!("{id}\t0\t{:4990}\n", "")).collect();
        first.copy_pause = Some((world.runtime(), 150 * MILLISECOND));
        assert_eq!(code(&ask(&mut first, "COPY counts FROM STDIN").await), None);
        let lock = "BEGIN; SELECT n FROM counts WHERE id = 1 FOR UPDATE";
        ask(&mut first, lock).await;
        let holder = async {
            world.sleep(9700 * MILLISECOND).await;
            ask(&mut first, "COMMIT").await;
        };
        let (waited, ()) = tokio::join!(biased; ask(&mut second, lock), holder);
        assert_eq!(code(&waited), None);
    });
}

#[test]
fn a_change_of_schema_that_waits_for_a_silent_instance_holds_nobody_up() {
    simulate(0..12, |world| async move {
        let cluster = start(&world, 3).await;
        let mut connections = Vec::new();
        for instance in 1..=3 {
            connections.push(connect(&cluster, instance).await.unwrap());
            ask(connections.last_mut().unwrap(), "SELECT n FROM counts WHERE id = 1").await;
        }
        let [changer, reader, _] = &mut connections[..] else { unreachable!() };
        ask(changer, "BEGIN; ALTER TABLE counts ADD COLUMN note text").await;
        ask(reader, "SELECT n FROM counts WHERE id = 1").await;
        cluster.node(3).pause();
        let reads = async {
            for _ in 0..10 {
                world.sleep(100 * MILLISECOND).await;
                world.within(SECOND / 4, ask(reader, "SELECT n FROM counts WHERE id = 1")).await;
            }
        };
        let (changed, ()) = tokio::join!(biased; ask(changer, "COMMIT"), reads);
        assert_eq!(code(&changed), None);
    });
}

/// How long a query of another table takes once an instance has paused just after a change of schema.
async fn wait_behind_a_silent_change_of_schema(world: &World) -> Duration {
    world.configure(|settings| settings.buggify = false);
    let cluster = start(world, 3).await;
    let [mut reader, mut changer] =
        [connect(&cluster, 1).await.unwrap(), connect(&cluster, 3).await.unwrap()];
    let query = "SELECT n FROM counts WHERE id = 1";
    ask(&mut reader, query).await;
    assert_eq!(code(&ask(&mut changer, "CREATE TEMP TABLE scratch (id int)").await), None);
    cluster.node(3).pause();
    let sent = world.elapsed();
    assert_eq!(code(&ask(&mut reader, query).await), None);
    world.elapsed() - sent
}

/// P30.
#[test]
fn an_instance_that_falls_silent_with_the_schema_holds_the_others_up_only_until_its_eviction() {
    simulate(0..3, |world| async move {
        assert!(wait_behind_a_silent_change_of_schema(&world).await < 4 * SECOND);
    });
}

/// P29. Every transaction reads the schema's version.
#[test]
fn other_tables_are_served_while_an_instance_is_silent_with_the_schema() {
    simulate(0..4, |world| async move {
        let wait = wait_behind_a_silent_change_of_schema(&world).await;
        assert!(wait < SECOND / 4, "it waited for the eviction");
    });
}

/// P30 and P32.
#[test]
fn a_row_is_locked_in_time_although_the_hub_that_keeps_its_queue_is_paused() {
    simulate(0..4, |world| async move {
        world.configure(|settings| settings.buggify = false);
        let cluster = start(&world, 3).await;
        world.sleep(2 * SECOND).await;
        let hub = cluster.stack(1).unwrap().router.statistics().hub.unwrap().node.0;
        let mut client = connect(&cluster, hub % 3 + 1).await.unwrap();
        ask(&mut client, &increment(1)).await;
        cluster.node(hub).pause();
        let lock = ask(&mut client, "BEGIN; SELECT n FROM counts WHERE id = 1 FOR UPDATE");
        assert_eq!(code(&world.within(4 * SECOND, lock).await), None);
    });
}

/// By the failure of whatever it is waiting for, and not only by the last resort of the session.
#[test]
fn a_load_ends_whenever_its_instance_is_evicted() {
    simulate(0..24, |world| async move {
        let cluster = start(&world, 2).await;
        let mut connection = connect(&cluster, 2).await.unwrap();
        ask(&mut connection, "CREATE TABLE loaded (id int PRIMARY KEY, filler text)").await;
        let row = |index: u64| format!("{}\t{:100}\n", index * 7919 % 100_003, "");
        connection.copy_data = (0..20_000).map(row).collect();
        // It is paused at one of the rare paths that a load takes, early or late.
        let (is_struck, mut steps) = (Watched::new(false), 1 << world.random_in(0..9));
        steps += world.random_in(0..steps);
        let (struck, loader) = (is_struck.clone(), cluster.node(2));
        world.observe(move |origin, Probe(_)| {
            if origin.process == loader && !struck.get() {
                steps -= 1;
                if steps == 0 {
                    loader.pause();
                    struck.set(true);
                }
            }
        });
        let evict = async {
            // A slow load may come to its step late, and must not be left paused.
            let struck = is_struck.wait_until(|&it| it);
            let _ = world.runtime().timeout(23 * SECOND + BOUND, struck).await;
            world.sleep(3 * SECOND).await;
            cluster.node(2).resume();
        };
        let load =
            world.within(23 * SECOND + BOUND, ask(&mut connection, "COPY loaded FROM STDIN"));
        let (reply, ()) = tokio::join!(biased; load, evict);
        assert!(matches!(code(&reply), None | Some("57P03" | "08007")), "{reply:?}");
        assert_eq!(world.probe_count("sql: gave up a request after an eviction"), 0);
    });
}

/// No single wait of the hub's is long, but together they outlast the origin's patience.
#[test]
fn a_hub_that_is_slow_but_alive_leaves_no_outcome_unknown() {
    simulate(0..4, |world| async move {
        let cluster = start_with(&world, 2, |it| {
            it.pages.cache_bytes = conclave_pages::Settings::cache_bytes_for(128)
        })
        .await;
        let mut first = connect(&cluster, 1).await.unwrap();
        ask(&mut first, "CREATE TABLE chain (id int PRIMARY KEY, next int, filler text)").await;
        for from in (0..3000).step_by(100) {
            let rows = format!("generate_series({from}, {from} + 99) i");
            let link = "i, (i + 37) % 3000, repeat('x', 900)";
            ask(&mut first, &format!("INSERT INTO chain SELECT {link} FROM {rows}")).await;
        }
        let _clients = Clients::start(&cluster);
        world.sleep(3 * SECOND).await;
        let hub = cluster.stack(1).unwrap().router.statistics().hub.unwrap().node.0;
        let mut origin = connect(&cluster, 3 - hub).await.unwrap();
        let follow = |id: String, _| format!("(SELECT next FROM chain WHERE id = {id})");
        let last = (0..24).fold("0".to_owned(), follow);
        let update = format!("UPDATE counts SET filler = {last} WHERE id = 1");
        let speed = DeviceSpeed { service: MILLISECOND, latency: SECOND / 2..SECOND * 3 / 5 };
        (1..=4).for_each(|id| cluster.drive(id).set_speed(speed.clone()));
        let reply = world.within(BOUND, ask(&mut origin, &update)).await;
        assert!(matches!(code(&reply), None | Some("57P03")), "{reply:?}");
    })
    .assert_reached(&["sql: a hub gave up a request in time"]);
}

/// P8 and P54. Once a release has been acknowledged, nobody may be refused that lock.
#[test]
fn a_release_that_is_blocked_is_not_acknowledged() {
    simulate(0..4, |world| async move {
        // So the locks stay with the last instance.
        world.configure(|settings| settings.buggify = false);
        let cluster = start(&world, 2).await;
        let mut client = connect(&cluster, 1).await.unwrap();
        let (lock, xact_lock, unlock) = (
            "SELECT 1 FROM pg_advisory_lock(1)",
            "BEGIN; SELECT 1 FROM pg_advisory_xact_lock(1)",
            "SELECT pg_advisory_unlock(1)::int",
        );
        let (take, release) = match world.seed() {
            0 => (lock.to_owned(), unlock),
            1 => (format!("BEGIN; {lock}"), unlock),
            2 => (xact_lock.to_owned(), "COMMIT"),
            _ => (xact_lock.to_owned(), "ROLLBACK"),
        };
        assert_eq!(code(&ask(&mut client, &take).await), None);
        freeze_disks(&cluster);
        cluster.node(2).pause();
        let reply = world.within(BOUND, ask(&mut client, release)).await;
        cluster.node(2).resume();
        assert_eq!(code(&reply), Some("08007"), "{reply:?}");
        assert_eq!(client.in_transaction, world.seed() == 1);
        (1..=4).for_each(|id| cluster.drive(id).repair());
        world.heal_and_demand(PATIENCE, cluster.whole()).await;
        let mut other = connect(&cluster, 2).await.unwrap();
        assert_eq!(code(&world.within(PATIENCE, ask(&mut other, lock)).await), None);
    });
}

/// It only waits for its workers, which find all their rows in the cache.
#[test]
fn a_report_on_several_threads_outlasts_a_failure_that_does_not_block_it() {
    simulate(0..1, |world| async move {
        world.configure(|settings| settings.buggify = false);
        let cluster = start_with(&world, 2, |it| {
            it.pages.cache_bytes = conclave_pages::Settings::cache_bytes_for(2048);
            (it.sql.parallel_rows, it.transaction.long_read_leaves) = (50, 3);
        })
        .await;
        let [mut client, mut payer] =
            [connect(&cluster, 1).await.unwrap(), connect(&cluster, 1).await.unwrap()];
        let report = "SELECT count(*) FROM counts a, counts b, counts c WHERE a.id + b.id > c.id AND c.id < 100";
        cluster.nodes().iter().for_each(|node| node.overload(10 * MILLISECOND));
        let fail = async {
            world.until(PATIENCE, || world.probe_count("sql: started a worker") > 0).await;
            world.sleep(SECOND).await;
            freeze_disks(&cluster);
            ask(&mut payer, "CREATE SEQUENCE blocked").await;
            world.sleep(3 * SECOND).await;
            (1..=4).for_each(|id| cluster.drive(id).repair());
            world.elapsed()
        };
        let reporting = async { (ask(&mut client, report).await, world.elapsed()) };
        let ((reply, ended), repaired) = tokio::join!(biased; reporting, fail);
        assert_eq!(code(&reply), None);
        assert!(ended > repaired, "it was too short to tell: {ended:?}");
    });
}

/// P32. The disks answer every write at once, with an error, and the flushes fall behind for good.
#[test]
fn batches_and_large_work_are_answered_when_the_file_system_is_full() {
    simulate(0..4, |world| async move {
        world.configure(|settings| settings.buggify = false);
        let never_flush = |it: &mut conclave_instance::Settings| {
            (it.transaction, it.compaction.tick) = (Default::default(), 3600 * SECOND);
        };
        let cluster = start_with(&world, 2, never_flush).await;
        world.sleep(2 * SECOND).await;
        let hub = cluster.stack(1).unwrap().router.statistics().hub.unwrap().node.0;
        let mut client = connect(&cluster, 3 - hub).await.unwrap();
        ask(&mut client, "CREATE TABLE uploads (id int PRIMARY KEY, memo text)").await;
        cluster.stack(hub).unwrap().database.meters().growth.set_too_fast(true);
        (1..=4).for_each(|id| cluster.drive(id).fail(DeviceFailure::NoNewBlocks));
        let rows = [600, 20_000][world.seed() as usize % 2];
        for first in (0..2000).map(|it| it * rows) {
            let insert = format!(
                "INSERT INTO uploads SELECT {first} + i, md5(i::text) FROM generate_series(1, {rows}) i"
            );
            if let Some(code) = code(&world.within(BOUND + SECOND, ask(&mut client, &insert)).await)
            {
                return assert!(matches!(code, "57P03" | "08007"), "{code}");
            }
        }
        panic!("it never ran out of room");
    });
}

/// By the seed it is a first request or a call, of the hub's own client or another's, and whole or in a block.
#[test]
fn a_statement_that_waits_for_a_silent_instances_page_heeds_its_timeout() {
    simulate(0..8, |world| async move {
        world.configure(|settings| settings.buggify = false);
        let cluster = start(&world, 3).await;
        world.sleep(2 * SECOND).await;
        let hub = cluster.stack(1).unwrap().router.statistics().hub.unwrap().node.0;
        let [is_call, is_own, is_in_block] = [1, 2, 4].map(|bit| world.seed() & bit != 0);
        let (victim, third) = (hub % 3 + 1, (hub + 1) % 3 + 1);
        let mut client = connect(&cluster, if is_own { hub } else { third }).await.unwrap();
        ask(&mut client, "SELECT n FROM counts WHERE id = 1").await;
        ask(&mut client, "SET statement_timeout = 200").await;
        let earlier = if is_call { 5 } else { 0 };
        for _ in 0..earlier {
            assert_eq!(ask(&mut client, &increment(1)).await.error, None);
        }
        let take = format!("DO $$ BEGIN {}; END $$", increment(1));
        assert_eq!(ask(&mut connect(&cluster, victim).await.unwrap(), &take).await.error, None);
        cluster.node(victim).pause();
        let request = format!("{}{}", if is_in_block { "BEGIN; " } else { "" }, increment(1));
        assert_eq!(
            code(&world.within(SECOND / 3, ask(&mut client, &request)).await),
            Some("57014")
        );
        ask(&mut client, "ROLLBACK; SET statement_timeout = 0").await;
        let count = ask(&mut client, "SELECT n FROM counts WHERE id = 1").await;
        assert_eq!(count.results, [[[earlier + 1]]]);
    });
}
