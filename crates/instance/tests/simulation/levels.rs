//! Rolling upgrades between one that poses as the last release and this one, under load and kills.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use conclave_backup::{Contents, Goal, Manifest, Route, Store};
use conclave_instance::admin::{Error, Session};
use conclave_instance::homes::{GroupStatus, Restraint};
use conclave_instance::status::{DiskState, Logs, Status};
use conclave_instance::testing::SimulatedCluster;
use conclave_runtime::Bug;
use conclave_simulator::{Probe, Process, World, catch_bug, simulate};
use conclave_types::{DiskId, Level, NodeId, codec};

use crate::archive_rules;
use crate::archives::{Archive, restore};
use crate::backups::{elsewhere, take_into};
use crate::drains::{Clients, ask, connect, increment, start_on};
use crate::run::{PATIENCE, SECOND};

const OLD: Level = Level::OLDEST;
const NEW: Level = Level::CURRENT;
const REFUSED: &str = "instance: refused as too old";

/// Each process runs the old release, and knows only what it has learnt itself. Commands use the new one.
async fn start(world: &World) -> SimulatedCluster {
    let mut cluster = start_on(world, (3, 6), |settings| settings.cluster.first_level = OLD).await;
    processes(&cluster).iter().for_each(|process| cluster.install(process, OLD));
    settle(&cluster).await;
    cluster.deployment.credentials = cluster.deployment.credentials.posing_as(NEW);
    cluster
}

fn processes(cluster: &SimulatedCluster) -> Vec<Process> {
    [cluster.disks(), cluster.nodes()].concat()
}

/// Returns the cluster's level.
async fn settle(cluster: &SimulatedCluster) -> Level {
    cluster.world.sleep(SECOND).await;
    cluster.world.within(PATIENCE, cluster.whole()).await;
    cluster.stack(1).unwrap().membership.view().level
}

/// Beside each step some instance may die.
async fn roll(cluster: &SimulatedCluster, processes: &[Process], level: Level) {
    let world = &cluster.world;
    for process in processes {
        cluster.install(process, level);
        world.sleep(world.random_duration(Duration::ZERO..SECOND / 4)).await;
        if world.chance(0.3) {
            world.choose(&cluster.nodes()).restart();
        }
        assert_eq!(settle(cluster).await, OLD);
    }
}

pub async fn finalize(cluster: &SimulatedCluster) -> Result<Level, Error> {
    let (runtime, deployment) = (cluster.world.runtime(), &cluster.deployment);
    Session::attach(&runtime, deployment, Some(NodeId(1))).await?.finalize(deployment).await
}

/// Kills instance 1 at `step` of its next epoch, and says whether it has.
fn kill_at(cluster: &SimulatedCluster, step: &'static str) -> Arc<AtomicBool> {
    let (victim, is_reached) = (cluster.node(1), Arc::new(AtomicBool::new(false)));
    let noted = is_reached.clone();
    cluster.world.observe(move |origin, Probe(name)| {
        if origin.process == victim && *name == step && !noted.swap(true, Ordering::Relaxed) {
            victim.kill();
        }
    });
    is_reached
}

#[test]
fn a_cluster_rolls_forward_back_and_forward_and_then_refuses_the_old_release() {
    simulate(0..6, |world| async move {
        let cluster = start(&world).await;
        let clients = Clients::start(&cluster);
        for level in [NEW, OLD, NEW] {
            roll(&cluster, &processes(&cluster), level).await;
        }
        let steps = ["cluster: step prepared", "cluster: step decided", "cluster: step fenced"];
        let is_reached = kill_at(&cluster, steps[world.seed() as usize % steps.len()]);
        assert!(matches!(finalize(&cluster).await, Err(Error::Unknown(_))));
        assert!(is_reached.load(Ordering::Relaxed));
        if world.seed() % 2 == 0 {
            processes(&cluster).iter().for_each(Process::kill);
        }
        world.heal();
        settle(&cluster).await;
        assert_eq!(finalize(&cluster).await, Ok(NEW));

        let mut old = cluster.deployment.clone();
        old.credentials = old.credentials.posing_as(OLD);
        let status = Status::collect(&world.runtime(), &old, &Default::default()).await.unwrap();
        let is_named = |it: &Option<String>| it.as_deref() == Some("release 0.7 (level 7)");
        assert!(status.disks.iter().all(|it| is_named(&it.other_release)));
        assert!(status.serving.is_none() && is_named(&status.instances[0].other_release));

        // A blank disk cannot know the level, so there it is the instances that refuse.
        cluster.disk(2).kill();
        if world.seed() < 3 {
            cluster.drive(2).wipe();
        }
        let stragglers = [cluster.disk(2), cluster.node(3)];
        stragglers.iter().for_each(|process| cluster.install(process, OLD));
        world.sleep(10 * SECOND).await;
        let view = cluster.stack(1).unwrap().membership.view();
        assert!(view.members.len() == 2 && !view.disks[&DiskId(2)].in_group());
        assert_eq!(world.probe_count(REFUSED), 1);
        stragglers.iter().for_each(|process| cluster.install(process, NEW));
        assert_eq!(settle(&cluster).await, NEW);
        clients.finish(&cluster).await;
    });
}

/// To this one, all that answer at the disks' addresses are impostors.
#[test]
fn a_newcomer_gives_up_for_no_later_release_that_lacks_its_secret() {
    simulate(0..1, |world| async move {
        let cluster = start_on(&world, (1, 3), |_| {}).await;
        let mut config = cluster.deployment.cluster_config(&Default::default());
        let own = conclave_transport::Credentials::new(config.credentials.cluster(), [8; 32]);
        config.credentials = own.posing_as(OLD);
        let addresses =
            conclave_cluster::NodeAddresses { mesh: "node9:1".into(), heartbeat: "node9:2".into() };
        config.nodes.insert(NodeId(9), addresses);
        let runtime = world.process("node9").restart();
        let join = conclave_cluster::join(&runtime, &config, NodeId(9));
        assert!(world.runtime().timeout(PATIENCE, join).await.is_err(), "it has given up");
    });
}

async fn finalize_too_soon(world: World) {
    let cluster = start(&world).await;
    let (last, name) = match world.seed() % 2 {
        0 => (cluster.disk(6), "disk 6"),
        _ => (cluster.node(3), "instance 3"),
    };
    let others = Vec::from_iter(processes(&cluster).into_iter().filter(|it| *it != last));
    roll(&cluster, &others, NEW).await;
    for is_down in [false, true] {
        if is_down {
            last.kill();
            world.sleep(3 * SECOND).await;
        }
        let outcome = finalize(&cluster).await;
        let is_refused = matches!(&outcome, Err(Error::Failed(why)) if why.starts_with(name));
        assert!(is_refused, "finalized too soon: {outcome:?}");
    }
    world.heal();
    roll(&cluster, &others, OLD).await;
}

#[test]
fn one_process_that_is_old_or_down_keeps_the_way_back_open() {
    simulate(0..2, finalize_too_soon);
    let failure = catch_bug(Bug("FinalizeIgnoresDisks"), 0..1, finalize_too_soon);
    assert!(failure.contains("finalized too soon"), "{failure}");
}

/// Only the first backup is of the old level, and the archive leads from it into the new one.
#[test]
fn a_restore_has_the_level_of_its_moment() {
    simulate(0..3, |world| async move {
        let cluster = &archive_rules::start(&world, 1, |it| it.cluster.first_level = OLD).await;
        let archive = Archive::begin(cluster).await;
        let pay = async || {
            archive_rules::run(cluster, 1, &increment(1)).await;
            world.sleep(SECOND).await;
            let moment = Goal::At(world.runtime().wall_clock().into());
            world.sleep(SECOND).await;
            moment
        };
        let before = pay().await;
        pay().await;
        assert_eq!(finalize(cluster).await, Ok(NEW));
        let after = pay().await;
        archive.catch_up().await;
        let level_at = async |goal| {
            let (route, files) =
                (Route::plan(&*archive.files, None, goal).await.unwrap(), archive.files.clone());
            elsewhere(world.runtime().random(), |world| async move {
                restore(world, files, route).await.cluster.stack(1).unwrap().membership.view().level
            })
        };
        for (goal, level) in [(before, OLD), (after, NEW), (Goal::Latest, NEW)] {
            assert_eq!(level_at(goal).await, level, "{goal:?}");
        }

        let store: Arc<dyn Store> = archive.files.clone();
        for level in [OLD, NEW] {
            if level == NEW {
                take_into(cluster, &archive.files, &Default::default()).await.unwrap();
            }
            let manifest = Manifest::open(&*store).await.unwrap();
            assert_eq!(Contents::from((&store, &manifest)).level().await.unwrap(), level);
        }
    });
}

/// Its origin describes its result, so a hub of the other release would send bytes of another type.
#[test]
fn no_statement_leaves_its_origin_whose_types_the_old_release_gives_otherwise() {
    simulate(0..1, |world| async move {
        let cluster = start_on(&world, (3, 3), |it| it.cluster.first_level = OLD).await;
        let mut connections =
            [connect(&cluster, 1).await, connect(&cluster, 2).await].map(Result::unwrap);
        let moves = || world.probe_count("sql: an interactive transaction moved to the hub");
        let add = increment(1);
        for level in [OLD, NEW] {
            for result in ["n", "'7'::xid8", "ARRAY['7'::xid8]"] {
                for round in 0..200 {
                    assert_eq!(ask(&mut connections[round % 2], &add).await.error, None);
                }
                let before = moves();
                let begin = format!("BEGIN; {add}; {add} AND n < 0 RETURNING {result}");
                for connection in &mut connections {
                    for sql in [&begin, "ROLLBACK"] {
                        assert_eq!(ask(connection, sql).await.error, None);
                    }
                }
                assert_eq!(moves() > before, result == "n" || level == NEW, "{result}");
            }
            assert_eq!((finalize(&cluster).await, settle(&cluster).await), (Ok(NEW), NEW));
        }
    });
}

#[test]
fn no_definition_that_the_old_release_cannot_read_is_stored_before_the_upgrade_is_finalized() {
    const DEFINITIONS: [&str; 12] = [
        "CREATE TABLE new (a int UNIQUE NULLS NOT DISTINCT)",
        "CREATE TABLE new (a bit(2)[])",
        "CREATE TABLE new (a int CHECK (a::bit(2)::int > 0))",
        "CREATE TABLE new (a text CHECK (a SIMILAR TO 'a%'))",
        "CREATE TABLE new (a text CHECK (regexp_replace(a, 'a', 'b', 2) > ''))",
        "CREATE TABLE new (a text CHECK (pg_catalog.regexp_like(a, 'a')))",
        "CREATE TABLE new (a text CHECK (pg_catalog.int4(a) > 0))",
        "CREATE TABLE new (a text CHECK (date(a) > '2020-01-01'))",
        "CREATE TABLE new (a timestamptz DEFAULT statement_timestamp())",
        "CREATE TABLE new (a state DEFAULT state('new'))",
        "CREATE VIEW new AS SELECT length(B'1')",
        "ALTER ROLE ALL SET defer_inserts = on",
    ];
    simulate(0..1, |world| async move {
        let cluster = start_on(&world, (3, 3), |it| it.cluster.first_level = OLD).await;
        let mut connection = connect(&cluster, 1).await.unwrap();
        let old = "CREATE TYPE state AS ENUM ('new');
            CREATE TABLE old (a text CHECK (regexp_replace(a, 'a', 'b', 'g') ~ 'b'), at timestamp CHECK (date(at) > '2020-01-01'))";
        assert_eq!(ask(&mut connection, old).await.error, None);
        for level in [OLD, NEW] {
            for sql in DEFINITIONS {
                let error = ask(&mut connection, &format!("BEGIN; {sql}")).await.error;
                assert_eq!(
                    error.as_ref().map(|it| &it.0[..]),
                    (level == OLD).then_some("55000"),
                    "{sql}"
                );
                ask(&mut connection, "ROLLBACK").await;
            }
            assert_eq!((finalize(&cluster).await, settle(&cluster).await), (Ok(NEW), NEW));
        }
    });
}

/// Release 0.5 does not note whether it has updated a row or replaced it.
#[test]
fn a_cursor_that_locks_outlives_an_update_once_no_instance_runs_the_old_release() {
    simulate(0..2, |world| async move {
        let cluster = start_on(&world, (3, 3), |it| it.cluster.first_level = OLD).await;
        let replace = "DELETE FROM jobs WHERE id = 45; INSERT INTO jobs VALUES (45, 0)";
        let update = "UPDATE jobs SET n = n + 1 WHERE id = 45";
        let fill = "CREATE TABLE jobs AS SELECT id, 0 AS n FROM generate_series(1, 50) id;
            ALTER TABLE jobs ADD PRIMARY KEY (id)";
        assert_eq!(ask(&mut connect(&cluster, 1).await.unwrap(), fill).await.error, None);
        for (third, change, error) in
            [(OLD, update, Some("40001")), (NEW, update, None), (NEW, replace, Some("40001"))]
        {
            cluster.install(&cluster.node(3), third);
            assert_eq!(settle(&cluster).await, OLD);
            let [mut job, mut other] =
                [connect(&cluster, 1).await, connect(&cluster, 3).await].map(Result::unwrap);
            let open =
                "BEGIN; DECLARE c CURSOR FOR SELECT * FROM jobs ORDER BY id FOR UPDATE; FETCH 10 c";
            assert_eq!(ask(&mut job, open).await.error, None);
            assert_eq!(ask(&mut other, change).await.error, None);
            assert_eq!(crate::drains::code(&ask(&mut job, "FETCH ALL c").await), error, "{change}");
            ask(&mut job, "ROLLBACK").await;
        }
    });
}

#[test]
fn golden_bytes_of_a_group_in_a_report() {
    let start = b"\x02\x01\x01t\x03\0\0\0\0\0\0\0\x40";
    for (end, ranges, restraint) in [
        (&b"\0"[..], None, None),
        (b"\x01\x01", None, Some(Restraint::FoughtOver)),
        (b"\x02\x04\x05\0", Some((4, 5)), None),
    ] {
        let bytes = [start, end].concat();
        let group: GroupStatus = codec::decode(&bytes).unwrap();
        assert_eq!(
            (group.transactions_per_second, group.ranges, group.restraint),
            (2.0, ranges, restraint)
        );
        assert_eq!(codec::encode(&group), bytes);
    }
}

/// As when a restore is interrupted, and an older backup is restored in its place.
#[test]
fn an_unfinished_format_can_be_started_over_at_any_level() {
    simulate(0..2, async |world: World| {
        let [first, second] = [[NEW, OLD], [OLD, NEW]][world.seed() as usize % 2];
        let mut settings = conclave_instance::Settings::varied(&world, 128);
        let layout =
            conclave_instance::config::Layout { instances: 1, disks: 3, ..Default::default() };
        let cluster = SimulatedCluster::blank(&world, layout, settings.clone());
        world.heal();
        settings.cluster.first_level = first;
        let (scope, mut deployment) = (world.runtime().scope(), cluster.deployment.clone());
        deployment.credentials = deployment.credentials.posing_as(NEW);
        conclave_cluster::format(&scope.runtime(), &deployment.cluster_config(&settings.cluster))
            .await
            .unwrap();
        drop(scope);
        settings.cluster.first_level = second;
        deployment.credentials = deployment.credentials.posing_as(NEW);
        conclave_instance::format(&world.runtime(), &deployment, &settings).await.unwrap();
        // The release of that level must be let in again.
        cluster.install(&cluster.node(1), second);
        world.within(PATIENCE, cluster.whole()).await;
        assert_eq!(cluster.status().await.level, Some(second));
    });
}

#[test]
fn no_swapped_vote_disk_counts_on_the_word_of_an_earlier_release() {
    simulate(0..2, async |world| {
        let cluster = start(&world).await;
        let logs_of =
            |status: &Status| Vec::from_iter(status.disks.iter().filter_map(|it| it.logs));
        let voter = cluster.status().await.disks.iter().find(|it| it.vote).unwrap().id;
        cluster.install(&cluster.disk(voter.0), NEW);
        settle(&cluster).await;
        let status = cluster.status().await;
        assert!(!status.tolerance.is_reduced, "a rolling upgrade would wait: {status:?}");
        assert!(logs_of(&status).iter().all(|it| *it == Logs::Kept));

        crate::operator::blank(&cluster, voter.0, false);
        cluster.disk(voter.0).revive();
        settle(&cluster).await;
        let status = cluster.status().await;
        let swapped = status.disks.iter().find(|it| it.id == voter).unwrap();
        assert_eq!((swapped.state, swapped.logs), (DiskState::Online, Some(Logs::Unknown)));
        assert!(status.tolerance.is_reduced && status.earlier_control_node().is_some());

        while let Some(control) = cluster.status().await.earlier_control_node() {
            cluster.install(&cluster.node(control.0), NEW);
            settle(&cluster).await;
        }
        let are_whole = async {
            while logs_of(&cluster.status().await).iter().any(|it| *it != Logs::Whole) {
                world.sleep(SECOND).await;
            }
        };
        world.within(PATIENCE, are_whole).await;
    });
}
