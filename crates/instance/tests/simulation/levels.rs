//! Rolling upgrades between one that poses as the last release and this one, under load and kills.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use conclave_instance::admin::{Error, Session};
use conclave_instance::homes::{GroupStatus, Restraint};
use conclave_instance::status::Status;
use conclave_instance::testing::SimulatedCluster;
use conclave_runtime::Bug;
use conclave_simulator::{Probe, Process, World, catch_bug, simulate};
use conclave_types::{DiskId, Level, NodeId, codec};

use crate::connection::Connection;
use crate::drains::{Clients, ask, code, connect, start_on};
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

async fn finalize(cluster: &SimulatedCluster) -> Result<Level, Error> {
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
        let is_named = |it: &Option<String>| it.as_deref() == Some("release 0.5 (level 5)");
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

/// Only the user's `hashtext` gives 7.
#[test]
fn a_function_keeps_its_calls_from_a_built_in_one_that_comes_later() {
    const CREATE: &str = "
        CREATE OR REPLACE FUNCTION hashtext(text) RETURNS int LANGUAGE sql AS 'SELECT 7';
        CREATE OR REPLACE FUNCTION bucket() RETURNS int LANGUAGE plpgsql
            AS $$ BEGIN RETURN hashtext('a'); END $$";
    async fn run(cluster: &SimulatedCluster, instance: u16, sql: &str) -> Vec<Vec<i64>> {
        let mut reply = ask(&mut connect(cluster, instance).await.unwrap(), sql).await;
        assert_eq!(code(&reply), None, "{sql}");
        reply.results.pop().unwrap_or_default()
    }
    async fn assert_kept(cluster: &SimulatedCluster) {
        for instance in 1..=3 {
            assert_eq!(run(cluster, instance, "SELECT hashtext('a'), bucket()").await, [[7, 7]]);
        }
    }
    simulate(0..2, |world| async move {
        let cluster = start(&world).await;
        run(&cluster, 1, CREATE).await;
        assert_kept(&cluster).await;
        roll(&cluster, &processes(&cluster), NEW).await;
        assert_eq!(finalize(&cluster).await, Ok(NEW));
        assert_kept(&cluster).await;
        world.sleep(SECOND / 10).await;
        cluster.nodes().iter().for_each(|it| drop(it.restart()));
        settle(&cluster).await;
        assert_kept(&cluster).await;
        run(&cluster, 2, CREATE).await;
        assert_kept(&cluster).await;
        let later = "CREATE FUNCTION hashint4(int) RETURNS int LANGUAGE sql AS 'SELECT 7';
            SELECT hashint4(1) - pg_catalog.hashint4(1)";
        assert_eq!(run(&cluster, 3, later).await, [[0]]);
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

#[test]
fn predictions_are_sent_along_only_once_every_hub_can_read_them() {
    simulate(0..2, |world| async move {
        let cluster = start(&world).await;
        for level in [OLD, NEW] {
            if level == NEW {
                roll(&cluster, &processes(&cluster), NEW).await;
                assert_eq!((finalize(&cluster).await, settle(&cluster).await), (Ok(NEW), NEW));
            }
            let mut connection = connect(&cluster, 2).await.unwrap();
            for _ in 0..10 {
                let call =
                    "UPDATE counts SET n = n + 1 WHERE id = length(upper('a' || 'b' || 'c'))";
                assert_eq!(ask(&mut connection, call).await.error, None);
            }
            let count = world.probe_count("sql: a chain took its predictions along");
            assert_eq!(count > 0, level == NEW);
        }
    });
}

#[test]
fn no_definition_that_the_old_release_could_not_load_is_stored_before_the_upgrade_is_final() {
    simulate(0..1, |world| async move {
        let cluster = start_on(&world, (1, 3), |it| it.cluster.first_level = OLD).await;
        let mut session = connect(&cluster, 1).await.unwrap();
        let former = "CREATE TYPE side AS ENUM ('debit', 'credit');
            CREATE TABLE limits (n numeric, digest text CHECK (digest <> ''), until date DEFAULT 'infinity');
            CREATE INDEX ON limits (n) WHERE until = 'infinity';
            CREATE TABLE rates (rate float8, is_own bool); CREATE USER bank;
            ALTER ROLE bank SET DateStyle = 'ISO, MDY';
            CREATE VIEW former AS SELECT pg_size_pretty(1::bigint), convert_to('a', 'UTF8');
            ALTER TABLE limits RENAME TO bounds";
        assert_eq!(ask(&mut session, former).await.error, None);
        let new = [
            "ALTER TABLE bounds ENABLE ROW LEVEL SECURITY",
            "ALTER TABLE bounds ADD CHECK (hashtext(digest) <> 0)",
            "ALTER TABLE bounds ADD CHECK (n < 'infinity')",
            "ALTER TABLE bounds ADD most numeric DEFAULT 'inf'",
            "ALTER TABLE counts ADD CHECK (n::xid8 >= 0)",
            "ALTER TABLE bounds ADD CHECK (digest::pg_lsn > '0/0')",
            "ALTER TABLE bounds ADD CHECK (octet_length(convert_to(digest, 'LATIN1')) < 35)",
            "ALTER TABLE rates ALTER is_own SET DEFAULT pg_has_role(current_user, 'bank', 'member')",
            "CREATE INDEX ON rates ((-rate::numeric))",
            "CREATE DOMAIN finite AS numeric CHECK (VALUE < 'Infinity')",
            "CREATE VIEW a AS SELECT count(*) FROM bounds GROUP BY ()",
            "CREATE VIEW b AS SELECT n FROM bounds WHERE n < 'Infinity'",
            "CREATE VIEW c AS SELECT pg_size_pretty(n) FROM bounds",
            "ALTER ROLE bank SET client_encoding = 'LATIN1'",
            "ALTER ROLE bank SET DateStyle = 'ISO, DMY'",
        ];
        for sql in new {
            assert_eq!(code(&ask(&mut session, sql).await), Some("55000"), "{sql}");
        }
        assert_eq!((finalize(&cluster).await, settle(&cluster).await), (Ok(NEW), NEW));
        for sql in new {
            assert_eq!(ask(&mut session, sql).await.error, None, "{sql}");
        }
    });
}

#[test]
fn a_body_that_the_old_release_cannot_run_is_refused_before_the_upgrade_is_final() {
    simulate(0..1, |world| async move {
        let cluster = start_on(&world, (1, 3), |it| it.cluster.first_level = OLD).await;
        let sql = "CREATE FUNCTION f() RETURNS int LANGUAGE sql AS 'SELECT hashint4(1)'";
        let reply = ask(&mut connect(&cluster, 1).await.unwrap(), sql).await;
        assert_eq!(code(&reply), Some("55000"), "it was stored");
        let mut connection = connect(&cluster, 1).await.unwrap();
        let mut create = async |body: &str| {
            let sql = format!("CREATE OR REPLACE PROCEDURE p() LANGUAGE plpgsql AS $$ {body} $$");
            code(&ask(&mut connection, &sql).await).map(str::to_owned)
        };
        let old = "DECLARE commit text; BEGIN commit := 'ctid'; /* hashtext(1); NOTIFY c */ END";
        assert_eq!(create(old).await, None);
        for expected in [Some("55000"), None] {
            for body in [
                "BEGIN COMMIT; END",
                "BEGIN IF true THEN NOTIFY c; END IF; END",
                "BEGIN PERFORM ctid FROM counts; END",
                "DECLARE c CURSOR FOR SELECT 1; BEGIN END",
                "DECLARE n int; BEGIN FOR n IN EXECUTE 'SELECT 1' LOOP END LOOP; END",
            ] {
                assert_eq!(create(body).await.as_deref(), expected, "{body}");
            }
            assert_eq!((finalize(&cluster).await, settle(&cluster).await), (Ok(NEW), NEW));
        }
    });
}

#[test]
fn a_ctid_from_before_the_upgrade_was_final_is_refused() {
    simulate(0..1, |world| async move {
        let cluster = start_on(&world, (1, 3), |it| it.cluster.first_level = Level::V0_4).await;
        let mut connection = connect(&cluster, 1).await.unwrap();
        let note =
            "DO 'BEGIN PERFORM set_config(''noted.row'', min(ctid)::text, false) FROM counts; END'";
        let find = "SELECT count(*) FROM counts WHERE ctid = current_setting('noted.row')";
        assert_eq!(ask(&mut connection, note).await.error, None);
        assert_eq!(ask(&mut connection, find).await.results, [[[1]]]);
        assert_eq!((finalize(&cluster).await, settle(&cluster).await), (Ok(NEW), NEW));
        assert_eq!(code(&ask(&mut connection, find).await), Some("0A000"));
        assert_eq!(ask(&mut connection, note).await.error, None);
        assert_eq!(ask(&mut connection, find).await.results, [[[1]]]);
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

#[test]
fn no_chain_has_an_argument_that_the_old_release_could_not_decode() {
    simulate(0..1, |world| async move {
        let cluster = start_on(&world, (2, 3), |it| it.cluster.first_level = OLD).await;
        let mut connection = connect(&cluster, 2).await.unwrap();
        for level in [OLD, NEW] {
            let count = || world.probe_count("sql: a call was too new for a chain");
            let before = count();
            for _ in 0..10 {
                let call = "UPDATE counts SET n = n + 1 WHERE id = 1 AND n::numeric < 'Infinity'";
                assert_eq!(ask(&mut connection, call).await.error, None);
            }
            assert_eq!(count() > before, level == OLD);
            assert_eq!((finalize(&cluster).await, settle(&cluster).await), (Ok(NEW), NEW));
        }
    });
}

/// Its origin describes its result, so a hub of the other release would send bytes of other types.
#[test]
fn no_statement_leaves_its_origin_whose_types_the_old_release_gives_otherwise() {
    simulate(0..1, |world| async move {
        let cluster = start_on(&world, (3, 3), |it| it.cluster.first_level = Level::V0_4).await;
        let mut connections =
            [connect(&cluster, 1).await, connect(&cluster, 2).await].map(Result::unwrap);
        let create =
            "CREATE FUNCTION f(anyelement) RETURNS bigint LANGUAGE sql IMMUTABLE AS 'SELECT 1';
            CREATE FUNCTION f(text) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT 2';
            CREATE VIEW narrow AS SELECT nullif(2::real, 1) AS r";
        assert_eq!(ask(&mut connections[0], create).await.error, None);
        let moves = || world.probe_count("sql: an interactive transaction moved to the hub");
        let add = "UPDATE counts SET n = n + 1 WHERE id = 1";
        for level in [Level::V0_4, NEW] {
            for result in ["n", "f('a'::varchar)", "nullif(n::real, 0)", "(TABLE narrow)", "counts"]
            {
                for round in 0..200 {
                    assert_eq!(ask(&mut connections[round % 2], add).await.error, None);
                }
                let before = moves();
                for connection in &mut connections {
                    for sql in
                        [&format!("BEGIN; {add}; {add} AND n < 0 RETURNING {result}"), "ROLLBACK"]
                    {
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
fn no_session_of_the_maintenance_database_keeps_a_lock_that_later_ones_do_not_see() {
    simulate(0..2, |world| async move {
        let cluster = start_on(&world, (2, 6), |it| it.cluster.first_level = Level::V0_4).await;
        let (runtime, mut deployment) = (world.runtime(), cluster.deployment.clone());
        deployment.config.database = "postgres".into();
        let open = async |instance| Connection::open(&runtime, &deployment, instance, 0).await;
        let (mut ledger, mut old) = (connect(&cluster, 1).await.unwrap(), open(1).await.unwrap());
        assert_eq!(ask(&mut old, "SELECT pg_try_advisory_lock(1)::int").await.error, None);
        assert_eq!(finalize(&cluster).await, Ok(NEW));
        world.sleep(SECOND).await;
        let mut new = open(2).await.unwrap();
        assert_eq!(ask(&mut new, "SELECT pg_try_advisory_lock(1)::int").await.error, None);
        let holders =
            ask(&mut ledger, "SELECT pid FROM pg_locks WHERE locktype = 'advisory'").await;
        assert_eq!(holders.results[0].len(), 1);
    });
}
