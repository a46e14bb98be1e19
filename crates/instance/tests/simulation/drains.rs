//! Instances that come and go on purpose, while clients count on them.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::time::Duration;

use conclave_instance::admin::Session;
use conclave_instance::config::Layout;
use conclave_instance::testing::SimulatedCluster;
use conclave_instance::{Settings, Stop};
use conclave_pages::{Mode, PageId};
use conclave_routing::WarmSparePolicy;
use conclave_runtime::{Task, Watched};
use conclave_simulator::{NetworkPath, Probe, World, simulate};
use conclave_types::NodeId;
use futures::future::join_all;

use crate::connection::{Connection, DRAINED, Reply};
use crate::run::{MILLISECOND, PATIENCE, SECOND};

pub const ROWS: u64 = 300;

pub async fn start(world: &World, instances: u16) -> SimulatedCluster {
    start_with(world, instances, |_| {}).await
}

pub async fn start_with(
    world: &World,
    instances: u16,
    change: impl FnOnce(&mut Settings),
) -> SimulatedCluster {
    start_on(world, (instances, 4), change).await
}

pub async fn start_on(
    world: &World,
    (instances, disks): (u16, u16),
    change: impl FnOnce(&mut Settings),
) -> SimulatedCluster {
    start_as(world, Layout { instances, disks, ..Layout::default() }, change).await
}

pub async fn start_as(
    world: &World,
    layout: Layout,
    change: impl FnOnce(&mut Settings),
) -> SimulatedCluster {
    let cache_pages = *world.choose(&[128, 2048]);
    let mut settings = Settings::varied(world, cache_pages);
    settings.routing.standby =
        *world.choose(&[WarmSparePolicy::Always, WarmSparePolicy::UnderLoad]);
    change(&mut settings);
    settings.sql.load_threshold_bytes = 256 << 10;
    let cluster = SimulatedCluster::start_with(world, layout, settings).await;
    let create = format!(
        "CREATE TABLE counts (id int PRIMARY KEY, n bigint, filler text); \
         INSERT INTO counts SELECT i, 0, repeat('x', 200) FROM generate_series(1, {ROWS}) i"
    );
    assert_eq!(ask(&mut connect(&cluster, 1).await.unwrap(), &create).await.error, None);
    cluster
}

pub async fn connect(cluster: &SimulatedCluster, instance: u16) -> std::io::Result<Connection> {
    Connection::open(&cluster.world.runtime(), &cluster.deployment, instance, 0).await
}

pub async fn ask(connection: &mut Connection, sql: &str) -> Reply {
    connection.query(&[sql.to_owned().into()]).await.expect("the connection was lost")
}

pub fn code(reply: &Reply) -> Option<&str> {
    reply.error.as_ref().map(|(code, _)| code.as_str())
}

pub fn increment(row: u64) -> String {
    format!("UPDATE counts SET n = n + 1 WHERE id = {row}")
}

#[derive(Default)]
struct Tally {
    committed: i64,
    unknown: i64,
}

pub struct Clients {
    is_stopped: Watched<bool>,
    tasks: Vec<Task<Tally>>,
}

impl Clients {
    pub fn start(cluster: &SimulatedCluster) -> Self {
        let (is_stopped, rows) = (Watched::new(false), *cluster.world.choose(&[3, ROWS]));
        let start = |instance| {
            let counting = count(cluster.clone(), instance, rows, is_stopped.clone());
            cluster.world.runtime().spawn_owned(counting)
        };
        let instances = cluster.deployment.config.instances.iter().map(|it| it.id.0);
        Self { tasks: instances.flat_map(|it| [it, it]).map(start).collect(), is_stopped }
    }

    pub fn stop(&self) {
        self.is_stopped.set(true);
    }

    /// Checks that the table has what they were told, and returns how often they were not.
    pub async fn finish(self, cluster: &SimulatedCluster) -> i64 {
        self.is_stopped.set(true);
        let tallies = Vec::from_iter(join_all(self.tasks).await.into_iter().flatten());
        let committed: i64 = tallies.iter().map(|tally| tally.committed).sum();
        let unknown: i64 = tallies.iter().map(|tally| tally.unknown).sum();
        let mut connection = connect(cluster, 1).await.unwrap();
        let sum = ask(&mut connection, "SELECT sum(n) FROM counts").await.results[0][0][0];
        assert!(committed > 0 && (committed..=committed + unknown).contains(&sum));
        let session = Session::attach(&cluster.world.runtime(), &cluster.deployment, None).await;
        assert!(session.unwrap().check(false).await.unwrap().sound);
        unknown
    }
}

async fn count(cluster: SimulatedCluster, instance: u16, rows: u64, stop: Watched<bool>) -> Tally {
    let (world, mut tally) = (&cluster.world, Tally::default());
    while !stop.get() {
        world.sleep(100 * MILLISECOND).await;
        let Ok(mut connection) = connect(&cluster, instance).await else { continue };
        while !stop.get() {
            let update = [increment(1 + world.random_in(0..rows)).into()];
            match unless_restarted(&cluster, instance, connection.query(&update))
                .await
                .as_ref()
                .map(code)
            {
                Ok(None) => tally.committed += 1,
                Ok(Some(DRAINED | "57P03")) => break,
                Ok(Some("08007")) | Err(_) => {
                    tally.unknown += 1;
                    break;
                }
                Ok(Some(code)) => panic!("an update failed with {code}"),
            }
            world.sleep(world.random_duration(Duration::ZERO..40 * MILLISECOND)).await;
        }
    }
    tally
}

/// A machine that loses power closes no connection. Its clients find that out as TCP's keepalive would.
async fn unless_restarted(
    cluster: &SimulatedCluster,
    instance: u16,
    query: impl Future<Output = std::io::Result<Reply>>,
) -> std::io::Result<Reply> {
    let (mut query, starts) = (std::pin::pin!(query), cluster.node(instance).starts());
    loop {
        match cluster.world.runtime().timeout(PATIENCE / 3, &mut query).await {
            Ok(reply) => return reply,
            Err(_) if cluster.node(instance).starts() == starts => {}
            Err(_) => return Err(std::io::ErrorKind::ConnectionReset.into()),
        }
    }
}

async fn restart(cluster: &SimulatedCluster, id: u16) {
    cluster.world.within(PATIENCE, cluster.stop(id, Stop::Drain)).await;
    cluster.node(id).restart();
    cluster.world.within(PATIENCE, cluster.whole()).await;
}

#[test]
fn a_routine_that_outlasts_a_drain_is_told_how_far_it_has_come() {
    simulate(0..8, |world| async move {
        let cluster = start(&world, 2).await;
        world.heal();
        let mut connection = connect(&cluster, 2).await.unwrap();
        let (update, pause) = (increment(1), [0.005, 3.0][world.seed() as usize % 2]);
        let routine = format!(
            "DO $$ BEGIN LOOP {update}; COMMIT; {update}; ROLLBACK; PERFORM pg_sleep({pause}); END LOOP; END $$"
        );
        let drain = async {
            world.sleep(world.random_duration(SECOND..2 * SECOND)).await;
            world.within(PATIENCE, cluster.stop(2, Stop::Drain)).await;
        };
        let (reply, ()) = tokio::join!(biased; ask(&mut connection, &routine), drain);
        let (code, message) = reply.error.unwrap();
        let stored =
            ask(&mut connect(&cluster, 1).await.unwrap(), "SELECT sum(n) FROM counts").await;
        assert_eq!(code, "57014");
        assert!(
            message.contains(&format!("after its commit number {},", stored.results[0][0][0])),
            "{message}"
        );
    });
}

#[test]
fn restarting_all_in_turn_leaves_no_outcome_unknown_and_no_page_lost() {
    let coverage = simulate(0..12, |world| async move {
        let cluster = start(&world, 3).await;
        let clients = Clients::start(&cluster);
        world.sleep(2 * SECOND).await;
        for id in 1..=3 {
            restart(&cluster, id).await;
            world.sleep(SECOND).await;
        }
        assert_eq!(clients.finish(&cluster).await, 0);
        assert_eq!(world.probe_count("instance: step drained"), 3);
        assert_eq!(world.probe_count("placement: the hub died"), 0);
    });
    assert!(coverage.probes["placement: the hub drained"] > 0);
}

#[test]
fn an_instance_that_has_drained_leaves_nothing_to_recover() {
    simulate(0..12, |world| async move {
        let cluster = start(&world, 3).await;
        let scanned = |id| cluster.stack(id).unwrap().pages.statistics().scanned_bytes;
        let before = [2, 3].map(scanned);
        world.within(PATIENCE, cluster.stop(1, Stop::Drain)).await;
        let mut connection = connect(&cluster, 2).await.unwrap();
        assert_eq!(
            ask(&mut connection, "SELECT count(*) FROM counts").await.results,
            [[[ROWS as i64]]]
        );
        world.sleep(2 * SECOND).await;
        assert_eq!([2, 3].map(scanned), before);
    });
}

#[test]
fn a_drain_does_not_wait_for_dropped_tables_to_be_freed() {
    simulate(0..2, |world| async move {
        let cluster = start(&world, 2).await;
        let mut connection = connect(&cluster, 2).await.unwrap();
        let trees = async || cluster.stack(1).unwrap().forest.trees().await.unwrap();
        // The first lock makes the masters' own tree, which stays.
        assert_eq!(ask(&mut connection, "BEGIN; LOCK counts; COMMIT").await.error, None);
        let before = trees().await.len();
        let names = Vec::from_iter((0..60).map(|number| format!("t{number}")));
        for name in &names {
            ask(&mut connection, &format!("CREATE TABLE {name} (id int PRIMARY KEY)")).await;
        }
        let maker = trees().await.iter().max_by_key(|it| it.id).unwrap().creator.node.0;
        for disk in cluster.disks() {
            let delay = 10 * MILLISECOND..11 * MILLISECOND;
            world.delay_path(&cluster.node(maker), &disk, NetworkPath::DiskControl, delay);
        }
        ask(&mut connection, &format!("DROP TABLE {}", names.join(", "))).await;
        drop(connection);
        let freed_by = async |step| {
            world.until(PATIENCE, || world.probe_count(step) > 0).await;
            world.probe_count("transaction: a tree was reclaimed")
        };
        let (off_duty, drained, ()) = tokio::join!(
            biased;
            freed_by("instance: step off duty"),
            freed_by("instance: step drained"),
            cluster.stop(maker, Stop::Drain),
        );
        assert!(drained - off_duty < 10, "it stayed to free {} trees", drained - off_duty);
        let forest = cluster.stack(3 - maker).unwrap().forest;
        world.sleep(15 * SECOND).await;
        assert_eq!(forest.trees().await.unwrap().len(), before);
    });
}

/// Upkeep that comes round several times a second is enough for that.
#[test]
fn a_drain_ends_although_a_task_keeps_fetching_a_page_back() {
    simulate(0..4, |world| async move {
        let cluster = start(&world, 3).await;
        let clients = Clients::start(&cluster);
        let pages = cluster.stack(1).unwrap().pages;
        cluster.stack(1).unwrap().runtime.spawn(async move {
            loop {
                _ = pages.claim(pages.age_now()).acquire(&[(PageId(0), Mode::Exclusive)]).await;
                pages.runtime().sleep(40 * MILLISECOND).await;
            }
        });
        world.sleep(SECOND).await;
        let scanned = |id| cluster.stack(id).unwrap().pages.statistics().scanned_bytes;
        let before = [2, 3].map(scanned);
        world.within(15 * SECOND, cluster.stop(1, Stop::Drain)).await;
        world.sleep(2 * SECOND).await;
        assert_eq!([2, 3].map(scanned), before, "it left something to recover");
        cluster.node(1).restart();
        world.within(PATIENCE, cluster.whole()).await;
        assert_eq!(clients.finish(&cluster).await, 0);
    });
}

#[test]
fn a_drain_that_cannot_end_leaves_within_its_limit() {
    simulate(0..1, |world| async move {
        let endless_grace = |it: &mut Settings| {
            (it.departure.grace, it.departure.drain_limit) = (3600 * SECOND, 30 * SECOND);
        };
        let cluster = start_with(&world, 2, endless_grace).await;
        let mut sleeper = connect(&cluster, 2).await.unwrap();
        let stop = async {
            world.sleep(SECOND).await;
            world.within(30 * SECOND, cluster.stop(2, Stop::Drain)).await;
        };
        let (cancelled, ()) =
            tokio::join!(biased; ask(&mut sleeper, "SELECT pg_sleep(3600)"), stop);
        assert_eq!(code(&cancelled), Some("57P03"));
    })
    .assert_reached(&["instance: left without draining"]);
}

#[test]
fn open_transactions_may_finish_but_not_for_ever() {
    simulate(0..4, |world| async move {
        let cluster = start(&world, 2).await;
        let open = async |sql: &str| {
            let mut connection = connect(&cluster, 2).await.unwrap();
            assert_eq!(ask(&mut connection, sql).await.error, None);
            connection
        };
        let mut idle = open("SELECT 1").await;
        let mut quick = open(&format!("BEGIN; {}", increment(1))).await;
        let mut slow = open(&format!("BEGIN; {}", increment(2))).await;
        let mut sleeper = open("SELECT 1").await;
        let clients = async {
            world.sleep(100 * MILLISECOND).await;
            assert_eq!(code(&ask(&mut idle, &increment(3)).await), Some(DRAINED));
            assert!(connect(&cluster, 2).await.is_err());
            world.sleep(5 * SECOND).await;
            assert_eq!(code(&ask(&mut quick, "COMMIT").await), None);
            assert_eq!(code(&ask(&mut quick, &increment(4)).await), Some(DRAINED));
            world.sleep(5 * SECOND).await;
            assert_eq!(code(&ask(&mut slow, "COMMIT").await), Some(DRAINED));
        };
        let stop = async {
            world.sleep(20 * MILLISECOND).await;
            cluster.stop(2, Stop::Drain).await;
        };
        let sleep = ask(&mut sleeper, "SELECT pg_sleep(3600)");
        let (cancelled, ..) = tokio::join!(biased; sleep, world.within(20 * SECOND, stop), clients);
        assert_eq!(code(&cancelled), Some("57P03"));
        let mut other = connect(&cluster, 1).await.unwrap();
        assert_eq!(ask(&mut other, "SELECT id FROM counts WHERE n > 0").await.results, [[[1]]]);
    });
}

/// Nothing can cancel a commit that waits for its log.
#[test]
fn a_commit_that_waits_for_the_disks_at_the_end_of_the_grace_is_answered() {
    simulate(0..2, |world| async move {
        let cluster = start_with(&world, 2, |it| it.transaction = Default::default()).await;
        world.heal();
        let mut payer = connect(&cluster, 2).await.unwrap();
        assert_eq!(ask(&mut payer, &format!("BEGIN; {}", increment(1))).await.error, None);
        let stall = async {
            world.sleep(9700 * MILLISECOND).await;
            cluster.disks().iter().for_each(|disk| disk.pause());
            world.sleep(3 * SECOND).await;
            cluster.disks().iter().for_each(|disk| disk.resume());
        };
        let commit = async {
            world.sleep(9800 * MILLISECOND).await;
            let sent = world.elapsed();
            assert_eq!(ask(&mut payer, "COMMIT").await.error, None);
            assert!(world.elapsed() - sent > 2500 * MILLISECOND);
        };
        tokio::join!(biased; commit, stall, cluster.stop(2, Stop::Drain));
    });
}

/// A long wait for a lock can be cancelled, so the outcome is known.
#[test]
fn a_commit_that_waits_for_a_row_at_the_end_of_the_grace_is_answered() {
    simulate(0..2, |world| async move {
        let cluster = start_with(&world, 2, |it| it.transaction = Default::default()).await;
        world.heal();
        world.sleep(2 * SECOND).await;
        let hub = cluster.stack(1).unwrap().router.statistics().hub.unwrap().node.0;
        let origin = 3 - hub;
        let (mut holder, mut payer) =
            (connect(&cluster, hub).await.unwrap(), connect(&cluster, origin).await.unwrap());
        let routing = cluster.stack(origin).unwrap().router.clone();
        let heat_the_table = async {
            while routing.statistics().forwarded < 20 {
                ask(&mut holder, &increment(3)).await;
                ask(&mut payer, &increment(3)).await;
            }
        };
        world.within(PATIENCE, heat_the_table).await;
        drop(routing);
        ask(&mut payer, "SET defer_updates = on").await;
        assert_eq!(ask(&mut payer, &format!("BEGIN; {}", increment(1))).await.error, None);
        let hold = async {
            world.sleep(9 * SECOND).await;
            ask(&mut holder, "BEGIN; SELECT n FROM counts WHERE id = 1 FOR UPDATE").await;
            for _ in 0..300 {
                ask(&mut holder, "SELECT n FROM counts WHERE id = 2").await;
                world.sleep(20 * MILLISECOND).await;
            }
        };
        let commit = async {
            world.sleep(9800 * MILLISECOND).await;
            ask(&mut payer, "COMMIT").await
        };
        let (reply, ..) = tokio::join!(biased; commit, hold, cluster.stop(origin, Stop::Drain));
        assert_eq!(code(&reply), Some("57P03"));
        ask(&mut holder, "ROLLBACK").await;
        world.sleep(SECOND).await;
        assert_eq!(ask(&mut holder, "SELECT n FROM counts WHERE id = 1").await.results, [[[0]]]);
    });
}

#[test]
fn uploads_that_are_queued_on_the_hub_have_known_outcomes_when_their_origin_drains() {
    simulate(0..2, |world| async move {
        let never_flush = |it: &mut Settings| {
            (it.transaction, it.compaction.tick) = (Default::default(), 3600 * SECOND);
        };
        let cluster = start_with(&world, 2, never_flush).await;
        world.heal();
        world.sleep(2 * SECOND).await;
        let hub = cluster.stack(1).unwrap().router.statistics().hub.unwrap().node.0;
        let (origin, mut checker) = (3 - hub, connect(&cluster, hub).await.unwrap());
        ask(&mut checker, "CREATE TABLE uploads (id int PRIMARY KEY)").await;
        cluster.stack(hub).unwrap().database.meters().growth.set_too_fast(true);
        let upload = async |number: i64| {
            let mut connection = connect(&cluster, origin).await.unwrap();
            let (low, high) = (1000 * number, 1000 * number + 599);
            let sql = format!("INSERT INTO uploads SELECT generate_series({low}, {high})");
            let reply = ask(&mut connection, &sql).await;
            assert_ne!(code(&reply), Some("08007"));
            i64::from(reply.error.is_none())
        };
        let drain = async {
            world.sleep(2 * SECOND).await;
            cluster.stop(origin, Stop::Drain).await;
        };
        let (done, ()) = tokio::join!(biased; join_all((0..120).map(upload)), drain);
        let found = ask(&mut checker, "SELECT count(*) FROM uploads").await;
        assert_eq!(found.results, [[[600 * done.iter().sum::<i64>()]]]);
    })
    .assert_reached(&["sql: a batch is still queued on the hub"]);
}

#[test]
fn any_instance_may_die_at_any_step_of_a_drain() {
    const STEPS: &[&str] =
        &["cluster: step", "instance: step off", "pages: a draining", "instance: step drained"];
    simulate(0..24, |world| async move {
        let cluster = start(&world, 3).await;
        let clients = Clients::start(&cluster);
        world.sleep(2 * SECOND).await;
        let (step, is_reached) = (STEPS[world.seed() as usize % STEPS.len()], Watched::new(false));
        let reached = is_reached.clone();
        world.observe(move |_, Probe(name)| reached.update(|it| *it |= name.starts_with(step)));
        let strike = async {
            let _ = world.runtime().timeout(5 * SECOND, is_reached.wait_until(|&it| it)).await;
            world.sleep(world.random_duration(Duration::ZERO..5 * MILLISECOND)).await;
            world.choose(&cluster.nodes()).kill();
        };
        world
            .within(PATIENCE, async { tokio::join!(biased; cluster.stop(3, Stop::Drain), strike) })
            .await;
        cluster.node(3).restart();
        world.heal_and_demand(PATIENCE, cluster.whole()).await;
        clients.finish(&cluster).await;
    });
}

#[test]
fn instances_that_all_drain_at_once_do_not_wait_for_each_other() {
    simulate(0..6, |world| async move {
        let cluster = start(&world, 3).await;
        let clients = Clients::start(&cluster);
        world.sleep(SECOND).await;
        world
            .within(10 * SECOND, join_all([1, 2, 3].map(|id| cluster.stop(id, Stop::Drain))))
            .await;
        cluster.nodes().iter().for_each(|node| drop(node.restart()));
        world.within(PATIENCE, cluster.whole()).await;
        clients.finish(&cluster).await;
    });
}

#[test]
fn an_instance_is_added_removed_and_added_again() {
    simulate(0..8, |world| async move {
        let mut cluster = start(&world, 2).await;
        let attach = async |cluster: &SimulatedCluster| {
            Session::attach(&world.runtime(), &cluster.deployment, Some(NodeId(1))).await.unwrap()
        };
        let files = attach(&cluster).await.list().await.unwrap().len();
        attach(&cluster).await.provide_ring(NodeId(3), 1 << 20).await.unwrap();
        cluster.add_instance(3);
        let clients = Clients::start(&cluster);
        for (removals, how) in (1..).zip([Some(Stop::Drain), None]) {
            world.within(PATIENCE, cluster.whole()).await;
            world.sleep(2 * SECOND).await;
            let mut session = attach(&cluster).await;
            assert_eq!(session.discard_ring(NodeId(3)).await, Ok(false));
            if let Some(how) = how {
                world.within(PATIENCE, cluster.stop(3, how)).await;
            }
            cluster.node(3).kill();
            world.sleep(SECOND).await;
            for _ in 0..2 {
                assert_eq!(world.within(PATIENCE, session.discard_ring(NodeId(3))).await, Ok(true));
            }
            // Each removal leaves one empty file, which names the ring's last log.
            let listed = session.list().await.unwrap();
            let marks = listed
                .iter()
                .filter(|it| it.name.starts_with("db/stream/discarded-3-") && it.size == 0);
            assert_eq!((listed.len(), marks.count()), (files + removals, removals));
            cluster.node(3).revive();
        }
        // The log in its new ring is as good as any.
        world.sleep(3 * SECOND).await;
        cluster.nodes().iter().for_each(|node| drop(node.restart()));
        world.sleep(SECOND).await;
        world.within(PATIENCE, cluster.whole()).await;
        clients.finish(&cluster).await;
    });
}

/// The other instances are restarted again and again, with or without spills, and at last one dies.
#[test]
fn a_report_goes_on_while_others_restart_and_is_never_wrong() {
    let coverage = simulate(0..16, |world| async move {
        let memory = *world.choose(&[48 << 10, 1 << 20]);
        let limit = |settings: &mut Settings| {
            settings.transaction.long_read_leaves = 1;
            settings.transaction.snapshot_memory_bytes = memory;
        };
        let cluster = start_with(&world, 3, limit).await;
        let clients = Clients::start(&cluster);
        let (reader, mut reports) = (1 + world.seed() as u16 % 3, Vec::new());
        let others = Vec::from_iter((1..=3).filter(|&it| it != reader));
        let rows = "SELECT id, n FROM counts";
        for _ in 0..4 {
            let mut connection = connect(&cluster, reader).await.unwrap();
            let first = ask(&mut connection, &format!("BEGIN READ ONLY; {rows}")).await;
            reports.push((connection, first.results[1].clone()));
            world.sleep(world.random_duration(Duration::ZERO..2 * SECOND)).await;
            let is_restarted = Watched::new(false);
            let read = async {
                while !is_restarted.get() {
                    for (connection, seen) in &mut reports {
                        let again = ask(connection, rows).await;
                        assert_eq!((again.error, &again.results[0]), (None, &*seen));
                    }
                }
            };
            let restart = async {
                restart(&cluster, *world.choose(&others)).await;
                world.sleep(SECOND / 2).await;
                is_restarted.set(true);
            };
            tokio::join!(biased; read, restart);
        }
        cluster.node(*world.choose(&others)).restart();
        for (mut connection, seen) in reports {
            let again = ask(&mut connection, rows).await;
            assert!(code(&again) == Some("40001") || again.results[0] == seen, "{again:?}");
        }
        world.within(PATIENCE, cluster.whole()).await;
        clients.finish(&cluster).await;
    });
    coverage.assert_reached(&[
        "snapshot: adopted by a newcomer",
        "snapshot: before-images were bequeathed",
        "snapshot: before-images were spilled",
    ]);
}

#[test]
fn a_report_goes_on_whenever_it_began_during_a_restart() {
    simulate(0..8, |world| async move {
        let cluster = start(&world, 3).await;
        let (is_restarted, row) = (Watched::new(false), "SELECT n FROM counts WHERE id = 1");
        let begin_many = async {
            let mut reports = Vec::new();
            while !is_restarted.get() && reports.len() < 400 {
                let mut connection = connect(&cluster, 1).await.unwrap();
                assert_eq!(
                    ask(&mut connection, &format!("BEGIN READ ONLY; {row}")).await.error,
                    None
                );
                reports.push(connection);
            }
            reports
        };
        let restart = async {
            restart(&cluster, 3).await;
            is_restarted.set(true);
        };
        let (reports, ()) = tokio::join!(biased; begin_many, restart);
        // So none can be run again unseen.
        assert_eq!(ask(&mut connect(&cluster, 2).await.unwrap(), &increment(1)).await.error, None);
        for mut connection in reports {
            assert_eq!(ask(&mut connection, "SELECT sum(n) FROM counts").await.error, None);
        }
    });
}

/// The second would cancel the generation in which the first is given its part of the locks.
#[test]
fn instances_that_join_together_have_no_log_read() {
    simulate(0..12, |world| async move {
        let cluster = start(&world, 4).await;
        for id in [3, 4] {
            world.within(PATIENCE, cluster.stop(id, Stop::Drain)).await;
        }
        let mut connection = connect(&cluster, 1).await.unwrap();
        ask(&mut connection, "UPDATE counts SET n = n + 1").await;
        let scanned = |id| cluster.stack(id).unwrap().pages.statistics().scanned_bytes;
        let before = [1, 2].map(scanned);
        cluster.node(3).restart();
        world.sleep(world.random_duration(Duration::ZERO..40 * MILLISECOND)).await;
        cluster.node(4).restart();
        world.within(PATIENCE, cluster.whole()).await;
        assert_eq!(([1, 2].map(scanned), [3, 4].map(scanned)), (before, [0, 0]));
    });
}

#[test]
fn an_instance_that_leaves_hands_back_its_runs_of_sequences() {
    for stop in [Stop::Drain, Stop::Now] {
        simulate(0..3, move |world| async move {
            let cluster = start(&world, 3).await;
            let mut leaver = connect(&cluster, 1).await.unwrap();
            ask(&mut leaver, "CREATE SEQUENCE s").await;
            let draw = "SELECT max(nextval('s')) FROM generate_series(1, 1000)";
            let last = ask(&mut leaver, draw).await.results[0][0][0];
            world.within(PATIENCE, cluster.stop(1, stop)).await;
            world.sleep(5 * SECOND).await;
            let mut stayer = connect(&cluster, 2).await.unwrap();
            let seen = ask(&mut stayer, "SELECT last_value, nextval('s') FROM s").await;
            assert_eq!(seen.results, [[[last, last + 1]]], "it is ahead");
        });
    }
}

#[test]
fn no_value_of_a_sequence_is_given_twice_while_all_restart_in_turn() {
    simulate(0..2, |world| async move {
        let cluster = start(&world, 3).await;
        ask(&mut connect(&cluster, 1).await.unwrap(), "CREATE SEQUENCE s").await;
        let (given, is_over) = (RefCell::new(BTreeSet::new()), Watched::new(false));
        let draw = async |instance| {
            while !is_over.get() {
                world.sleep(100 * MILLISECOND).await;
                let Ok(mut connection) = connect(&cluster, instance).await else { continue };
                let text = ["SELECT nextval('s') FROM generate_series(1, 20)".to_owned().into()];
                while let Ok(Reply { error: None, results, .. }) = connection.query(&text).await
                    && !is_over.get()
                {
                    for row in &results[0] {
                        assert!(given.borrow_mut().insert(row[0]), "{row:?} came twice");
                    }
                    world.sleep(world.random_duration(Duration::ZERO..60 * MILLISECOND)).await;
                }
            }
        };
        let restart_all = async {
            for id in 1..=3 {
                world.sleep(SECOND / 2).await;
                restart(&cluster, id).await;
            }
            is_over.set(true);
        };
        tokio::join!(biased; restart_all, join_all([1, 2, 3].map(draw)));
        assert!(given.borrow().len() > 100);
    });
}

#[test]
fn of_instances_that_are_all_removed_at_once_one_stays() {
    simulate(0..6, |world| async move {
        world.heal();
        let (cluster, runtime) =
            (start(&world, 2 + world.seed() as u16 % 2).await, world.runtime());
        let deployment = &cluster.deployment;
        let remove = |it| conclave_instance::admin::ask_to_drain(&runtime, deployment, it);
        join_all(deployment.config.instances.iter().map(remove)).await;
        world.sleep(40 * SECOND).await;
        let left =
            Vec::from_iter(cluster.status().await.instances.into_iter().filter(|it| it.member));
        assert_eq!(left.len(), 1);
        let mut connection = connect(&cluster, left[0].id.0).await.unwrap();
        assert_eq!(ask(&mut connection, &increment(1)).await.error, None);
    });
}
