//! Making, moving, losing and guarding slots.

use std::sync::atomic::{AtomicBool, Ordering};

use conclave_follower::query;
use conclave_instance::testing::SimulatedCluster;
use conclave_runtime::Bug;
use conclave_simulator::{Probe, World, catch_bug_by, simulate};
use conclave_stream::Kind;
use conclave_types::BLOCK_SIZE;
use futures::future::join;

use super::changes::{compare, start};
use super::{follower, follower_as};
use crate::archive_rules::{self, run};
use crate::drains::{Clients, ask, code, connect, increment};
use crate::run::{PATIENCE, SECOND};

async fn count_slots(cluster: &SimulatedCluster, condition: &str) -> i64 {
    let sql = format!("SELECT count(*) FROM pg_replication_slots WHERE {condition}");
    ask(&mut connect(cluster, 1).await.unwrap(), &sql).await.results[0][0][0]
}

/// Those that the stream is kept for.
fn readers(cluster: &SimulatedCluster) -> Option<usize> {
    (1..=3).find_map(|id| Some(cluster.stack(id)?.stream.status()?.of_kind(Kind::Slot).count()))
}

async fn restart_all(cluster: &SimulatedCluster) {
    cluster.nodes().iter().for_each(|it| drop(it.restart()));
    cluster.world.sleep(3 * SECOND).await;
    cluster.world.within(PATIENCE, cluster.whole()).await;
}

async fn slots_begin_under_load(world: World) {
    let (cluster, mut follower) = start(&world, 3).await;
    let clients = Clients::start(&cluster);
    for round in 0..4 {
        follower.begin(1 + round % 3, 1 + round / 2).await.unwrap();
        compare(&cluster, &mut follower).await;
    }
    clients.finish(&cluster).await;
}

#[test]
fn a_slot_begins_exactly_at_its_snapshot() {
    simulate(0..6, slots_begin_under_load);
    catch_bug_by(Bug("SlotBeginsLate"), &["differs"], 0..2, slots_begin_under_load);
}

async fn a_slot_outlives_all_instances(world: World) {
    let (cluster, mut follower) = start(&world, 2).await;
    let runtime = world.runtime();
    run(&cluster, 1, "ALTER TABLE counts DROP filler; CREATE TABLE late AS SELECT 1 AS n").await;
    assert!(runtime.timeout(3 * SECOND, follower.follow(2, u64::MAX)).await.is_err());
    assert_eq!(count_slots(&cluster, "confirmed_flush_lsn = pg_current_wal_lsn()").await, 1);
    follower.confirms = false;
    run(&cluster, 1, &format!("UPDATE late SET n = 2; {}", increment(1))).await;
    let rival = async {
        world.sleep(SECOND).await;
        ask(&mut connect(&cluster, 1).await.unwrap(), "SELECT pg_drop_replication_slot('f')").await
    };
    tokio::select! {
        biased;
        ended = follower.follow(2, u64::MAX) => panic!("{}", ended.unwrap_err()),
        reply = rival => assert_eq!(code(&reply), Some("55006")),
    }
    let end =
        crate::switchovers::query(&cluster, 1, "SELECT (pg_current_wal_lsn() - '0/0')::bigint")
            .await[0];
    restart_all(&cluster).await;
    let is_kept =
        count_slots(&cluster, &format!("confirmed_flush_lsn - '0/0' < {end} AND confirmed_flush_lsn < pg_current_wal_lsn() AND NOT active")).await
            == 1;
    assert!(is_kept, "what was not confirmed is not kept");
    run(&cluster, 2, &increment(2)).await;
    compare(&cluster, &mut follower).await;
    run(&cluster, 2, "SELECT count(*) FROM pg_replication_slot_advance('f', 'FFFFFFFF/0')").await;
    assert_eq!(count_slots(&cluster, "confirmed_flush_lsn = pg_current_wal_lsn()").await, 1);
}

#[test]
fn a_slot_keeps_just_what_its_client_has_yet_to_confirm() {
    simulate(0..3, a_slot_outlives_all_instances);
    catch_bug_by(
        Bug("SlotConfirmsWhatWasSent"),
        &["is not kept"],
        0..1,
        a_slot_outlives_all_instances,
    );
    catch_bug_by(
        Bug("FeedPositionsRestart"),
        &["is not kept"],
        0..1,
        a_slot_outlives_all_instances,
    );
    catch_bug_by(
        Bug("SlotKeepsOldDefinitions"),
        &["is malformed"],
        0..1,
        a_slot_outlives_all_instances,
    );
}

#[test]
fn a_slot_that_is_half_made_or_half_dropped_leaves_nothing() {
    const STEPS: [&str; 2] = ["feed: a slot is half made", "feed: a slot is half dropped"];
    simulate(0..6, async |world: World| {
        let cluster = archive_rules::start(&world, 3, |_| {}).await;
        let (step, is_reached) = (STEPS[world.seed() as usize % 2], AtomicBool::new(false));
        world.observe(move |origin, Probe(name)| {
            if *name == step && !is_reached.swap(true, Ordering::Relaxed) {
                origin.process.kill();
            }
        });
        let both = "SELECT lsn IS NULL FROM pg_create_logical_replication_slot('s', 'pgoutput') WHERE lsn IS NULL;
            DO $$ BEGIN PERFORM pg_drop_replication_slot('s'); END $$";
        let victim = 1 + world.seed() as u16 % 3;
        assert!(connect(&cluster, victim).await.unwrap().query(&[both.to_owned().into()]).await.is_err());
        cluster.node(victim).revive();
        world.within(PATIENCE, cluster.whole()).await;
        assert_eq!(count_slots(&cluster, "true").await, 0);
        world.until(PATIENCE, || readers(&cluster) == Some(0)).await;
        run(&cluster, victim, both).await;
    })
    .assert_reached(&[STEPS[0], STEPS[1], "feed: an abandoned slot was swept"]);
}

/// The call meets a conflict after it has dropped the slot, and must not then say that it has dropped none.
#[test]
fn every_later_run_owes_the_change_of_a_slot() {
    simulate(0..2, async |world: World| {
        let cluster = archive_rules::start(&world, 2, |_| {}).await;
        for (change, error) in [("unread = 1", None), ("is_retired = false", Some("40001"))] {
            let table = "DROP TABLE IF EXISTS readers; CREATE TABLE readers AS SELECT true AS is_retired, 0 AS unread";
            run(&cluster, 1, table).await;
            run(&cluster, 1, "SELECT FROM pg_create_logical_replication_slot('s', 'pgoutput')")
                .await;
            let clean =
                "DO $$ BEGIN PERFORM pg_drop_replication_slot('s') FROM readers WHERE is_retired;
                PERFORM pg_sleep(4); DELETE FROM readers WHERE is_retired; END $$";
            let mut cleaner = connect(&cluster, 1).await.unwrap();
            let changing = async {
                world.sleep(3 * SECOND).await;
                run(&cluster, 2, &format!("UPDATE readers SET {change}")).await;
            };
            assert_eq!(code(&join(ask(&mut cleaner, clean), changing).await.0), error);
            assert_eq!(count_slots(&cluster, "true").await, 0);
        }
    });
}

/// Each request is caught by a pause of its instance, which lasts until that has been evicted.
#[test]
fn a_request_with_an_effect_that_no_rollback_undoes_is_not_said_to_have_had_none() {
    const CASES: [(&str, &str, &str); 8] = [
        ("", "SELECT FROM pg_create_logical_replication_slot('s', 'pgoutput')", "08007"),
        ("", "SELECT FROM pg_replication_slot_advance('f', 'FFFFFFFF/0')", "08007"),
        ("", "SELECT FROM pg_drop_replication_slot('f')", "08007"),
        ("", "SELECT setval('numbers', 77)", "08007"),
        ("BEGIN; SAVEPOINT s", "SELECT setval('numbers', 77)", "08007"),
        ("", "SELECT FROM pg_cancel_backend(OTHER)", "08007"),
        ("BEGIN; SELECT setval('numbers', 77)", "SELECT 1", "57P03"),
        ("", "SELECT FROM pg_replication_slots", "57P03"),
    ];
    simulate(0..CASES.len() as u64, async |world: World| {
        let (answered, request, expected) = CASES[world.seed() as usize];
        let (cluster, _) = start(&world, 3).await;
        let mut other = connect(&cluster, 1).await.unwrap();
        let pid = ask(&mut other, "CREATE SEQUENCE numbers; SELECT pg_backend_pid()::bigint").await;
        let request = request.replace("OTHER", &pid.results.concat()[0][0].to_string());
        let mut client = connect(&cluster, 3).await.unwrap();
        assert_eq!(ask(&mut client, &format!("SELECT 1; {answered}")).await.error, None);
        let pausing = async {
            world.sleep(2 * SECOND).await;
            cluster.node(3).pause();
            world.sleep(15 * SECOND).await;
            cluster.node(3).resume();
        };
        let request = format!("{request}; SELECT FROM pg_sleep(30)");
        let (reply, ()) = join(ask(&mut client, &request), pausing).await;
        assert_eq!(code(&reply), Some(expected), "{request}");
    });
}

/// A client that has got 57P03 looks at the list, or tries again. Neither may tell it of a slot that may never exist.
#[test]
fn a_slot_exists_only_between_the_commits_that_make_and_drop_it() {
    const CREATE: &str = "SELECT FROM pg_create_logical_replication_slot('s', 'pgoutput')";
    simulate(0..2, async |world: World| {
        let cluster = &archive_rules::start(&world, 2, |_| {}).await;
        let create = async |instance| {
            let reply = ask(&mut connect(cluster, instance).await.unwrap(), CREATE).await;
            assert!(matches!(code(&reply), None | Some("42710")), "{:?}", reply.error);
            assert_eq!(count_slots(cluster, "confirmed_flush_lsn IS NOT NULL").await, 1);
        };
        let churning = async {
            for _ in 0..3 {
                join(create(1), create(2)).await;
                run(cluster, 2, "SELECT FROM pg_drop_replication_slot('s')").await;
            }
        };
        let watching =
            async { while count_slots(cluster, "confirmed_flush_lsn IS NULL").await == 0 {} };
        tokio::select! {
            biased;
            () = watching => panic!("a slot is listed that is half made or half dropped"),
            () = churning => {}
        }
    });
}

#[test]
fn a_slot_that_is_too_far_behind_is_lost_and_holds_up_nobody() {
    simulate(0..2, async |world: World| {
        let cluster = archive_rules::start(&world, 2, |it| {
            (it.stream.spool_bytes, it.storage.extent_size) = (300 << 10, 64 << 10)
        })
        .await;
        run(&cluster, 1, "CREATE PUBLICATION f FOR TABLE counts").await;
        let mut follower = follower(&cluster);
        follower.begin(1, 2).await.unwrap();
        let writing = async {
            while count_slots(&cluster, "wal_status = 'lost'").await == 0 {
                run(&cluster, 2, "UPDATE counts SET filler = gen_random_uuid() WHERE id < 100")
                    .await;
                world.sleep(SECOND / 5).await;
            }
        };
        world.within(PATIENCE, writing).await;
        restart_all(&cluster).await;
        let error = follower.follow(2, u64::MAX).await.unwrap_err();
        assert!(
            error.is("55000")
                && error.to_string().contains("\"f\" is lost, as it fell too far behind"),
            "{error}"
        );
        follower.begin(2, 1).await.unwrap();
        run(&cluster, 2, &increment(1)).await;
        compare(&cluster, &mut follower).await;
    });
}

#[test]
fn a_slot_does_not_pass_a_damaged_segment() {
    simulate(0..2, async |world: World| {
        let (cluster, mut follower) = start(&world, 2).await;
        run(&cluster, 2, &increment(1)).await;
        world.sleep(2 * SECOND).await;
        let group = cluster.stack(1).unwrap().group;
        let damage =
            vec![[0, 0xa5][world.seed() as usize % 2]; group.extent_size() as usize - BLOCK_SIZE];
        let files = group.list_all().await.unwrap();
        for spool in files.iter().filter(|it| it.name.starts_with("db/stream/spool")) {
            for copy in spool.extents().next().unwrap() {
                let start =
                    conclave_disk::RESERVED_BYTES + u64::from(copy.extent) * group.extent_size();
                cluster.drive(copy.disk.0).poke(start + BLOCK_SIZE as u64, &damage);
            }
        }
        run(&cluster, 2, &increment(2)).await;
        let error = world.within(PATIENCE, follower.follow(2, u64::MAX)).await.unwrap_err();
        assert!(error.is("55000") || error.is("XX001"), "{error}");
        follower.begin(2, 1).await.unwrap();
        run(&cluster, 2, &increment(3)).await;
        compare(&cluster, &mut follower).await;
    });
}

#[test]
fn no_number_of_slots_keeps_an_archive_out() {
    simulate(0..1, async |world: World| {
        let (cluster, _) = start(&world, 2).await;
        let (mut connection, mut count) = (connect(&cluster, 1).await.unwrap(), 0);
        let refusal = loop {
            count += 1;
            let sql = format!(
                "SELECT count(*) FROM pg_create_logical_replication_slot('s{count}', 'pgoutput')"
            );
            if let Some((code, _)) = ask(&mut connection, &sql).await.error {
                break code;
            }
        };
        assert!(refusal == "53400" && count > 30, "{refusal} for slot {count}");
        let drop = format!(
            "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots WHERE slot_name = 's{count}'"
        );
        assert_eq!(ask(&mut connection, &drop).await.error, None, "the refused slot is listed");
        let name = "/a/long/path/to/the/directory/of/an/archive";
        let archive = crate::archives::Archive::begin_as(&cluster, name).await;
        archive.verify(archive.base().await).await;
    });
}

async fn roles_try_to_read(world: World) {
    let (cluster, _) = start(&world, 2).await;
    run(&cluster, 1, "CREATE USER r PASSWORD 'password'; GRANT SELECT ON counts TO r").await;
    let mut role = follower_as(&cluster, "r");
    assert!(role.connect(2).await.is_err_and(|it| it.to_string().contains("42501")));
    run(&cluster, 1, "ALTER ROLE r REPLICATION").await;
    role.begin(1, 2).await.unwrap();
    let mut idle = role.connect(2).await.unwrap();
    let revoke = async {
        world.sleep(SECOND).await;
        run(&cluster, 1, "ALTER ROLE r NOREPLICATION").await;
        world.sleep(2 * SECOND).await;
    };
    tokio::select! {
        biased;
        ended = role.follow(2, u64::MAX) => assert!(ended.unwrap_err().is("42501")),
        () = revoke => panic!("the feed has outlived the right to it"),
    }
    for sql in [
        "START_REPLICATION SLOT f LOGICAL 0/0 (proto_version '1', publication_names 'f')",
        "DROP_REPLICATION_SLOT f",
        "SELECT pg_drop_replication_slot('f')",
        "SELECT pg_replication_slot_advance('f', 'FF/0')",
        "SELECT pg_create_logical_replication_slot('g', 'pgoutput')",
        "ALTER ROLE r REPLICATION",
        "DROP PUBLICATION f",
    ] {
        let outcome = query(&mut idle, sql).await;
        assert!(outcome.as_ref().is_err_and(|it| it.is("42501")), "{sql}: {outcome:?}");
    }
}

#[test]
fn only_a_role_with_the_right_reads_the_feed() {
    simulate(0..2, roles_try_to_read);
    catch_bug_by(Bug("FeedOutlivesRight"), &["outlived the right"], 0..1, roles_try_to_read);
}
