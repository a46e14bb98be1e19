//! Every way to change a published table, as a slot then tells of it.

use conclave_follower::Follower;
use conclave_instance::testing::SimulatedCluster;
use conclave_runtime::Bug;
use conclave_simulator::{World, catch_bug_by, simulate};

use super::follower;
use crate::archive_rules::{self, run};
use crate::drains::{Clients, ask, code, connect};
use crate::run::{PATIENCE, SECOND};

/// With a follower of all its tables.
pub async fn start(world: &World, instances: u16) -> (SimulatedCluster, Follower) {
    let cluster = archive_rules::start(world, instances, |it| {
        it.compaction = conclave_compaction::Settings::small();
        (it.storage.extent_size, it.transaction.runs.run_bytes) = (64 << 10, 48 << 10);
        (it.pages.redo.capacity_bytes, it.transaction.reclaim_interval) = (8 << 20, SECOND);
        (it.routing.hot_writes_per_second, it.routing.always_spread) = (3, world.seed() % 2 == 1);
    })
    .await;
    run(&cluster, 1, "CREATE PUBLICATION f FOR ALL TABLES").await;
    let mut follower = follower(&cluster);
    follower.begin(1, instances).await.unwrap();
    (cluster, follower)
}

pub async fn compare(cluster: &SimulatedCluster, follower: &mut Follower) {
    cluster
        .world
        .within(PATIENCE, follower.compare(1))
        .await
        .unwrap_or_else(|error| panic!("{error}"));
}

async fn small_changes(world: World) {
    let (cluster, mut follower) = start(&world, 2).await;
    for (sql, tags) in [
        (
            "CREATE TABLE p (id numeric PRIMARY KEY, code text UNIQUE, note text, twice int GENERATED ALWAYS AS (id * 2) STORED)",
            "",
        ),
        ("CREATE TABLE c (p numeric REFERENCES p ON DELETE CASCADE ON UPDATE CASCADE, n int)", ""),
        (
            "INSERT INTO p VALUES (1.50, 'a', repeat('long', 3000)), (2, 'b', NULL); INSERT INTO c VALUES (2, 1), (2, 1)",
            "IIII",
        ),
        (
            "UPDATE p SET code = 't' WHERE id = 2; UPDATE p SET code = 'b' WHERE id < 2; UPDATE p SET code = 'a' WHERE id = 2",
            "UUU",
        ),
        ("UPDATE p SET id = 3 WHERE id = 2", "UUU"),
        (
            "BEGIN; INSERT INTO p VALUES (4); SAVEPOINT s; DELETE FROM p; ROLLBACK TO s; INSERT INTO p VALUES (5); COMMIT",
            "II",
        ),
        (
            "DO $$ BEGIN INSERT INTO p VALUES (6), (4); EXCEPTION WHEN unique_violation THEN DELETE FROM p WHERE id = 5; END $$",
            "D",
        ),
        ("INSERT INTO p VALUES (4), (7) ON CONFLICT (id) DO UPDATE SET note = 'again'", "UI"),
        ("INSERT INTO p VALUES (8); DELETE FROM p WHERE id IN (1.5, 8)", "IDD"),
        ("INSERT INTO c VALUES (3, 2); TRUNCATE c; INSERT INTO c VALUES (3, 3)", "ITI"),
        (
            "INSERT INTO p VALUES (9); ALTER TABLE p DROP code, ADD more int; ALTER TABLE p RENAME TO q; UPDATE q SET more = 1",
            "IUUUU",
        ),
        ("ALTER TABLE q REPLICA IDENTITY FULL; DELETE FROM q WHERE id = 3", "DD"),
        (
            "CREATE TABLE d AS SELECT id FROM q; CREATE TEMPORARY TABLE t AS TABLE d; DROP TABLE c",
            "III",
        ),
        ("ALTER PUBLICATION f SET (publish = 'insert, update, delete, truncate')", ""),
        (
            "CREATE TABLE aged (id int PRIMARY KEY, day int NOT NULL) WITH (retention_column = day, retire_silently)",
            "",
        ),
        ("INSERT INTO aged VALUES (1, 1), (2, 5)", "II"),
        ("ALTER TABLE aged SET (retain_from = 3)", "M"),
        ("INSERT INTO aged VALUES (1, 4)", "I"),
    ] {
        run(&cluster, 1 + u16::from(world.chance(0.5)), sql).await;
        compare(&cluster, &mut follower).await;
        assert_eq!(std::mem::take(&mut follower.replica.as_mut().unwrap().tags), tags, "{sql}");
    }
    // As `pg_dump` would make it again.
    let dumped = "DO $$ BEGIN EXECUTE (SELECT format('CREATE TABLE twin (day int NOT NULL) WITH (%s)', array_to_string(reloptions, ','))
        FROM pg_class WHERE relname = 'aged'); END $$";
    for (sql, expected) in [
        (dumped, None),
        ("ALTER TABLE twin RESET (retire_silently)", Some("55000")),
        ("ALTER TABLE twin SET (retire_silently = perhaps)", Some("22023")),
        ("ALTER TABLE twin RESET (retention_column)", None),
        ("ALTER TABLE twin SET (retention_column = day)", Some("55000")),
        ("ALTER TABLE twin SET (retention_column = day, retire_silently = 'true')", None),
        ("DROP PUBLICATION f; ALTER TABLE aged SET (retire_silently = off)", None),
        ("CREATE PUBLICATION g FOR TABLE aged", Some("55000")),
    ] {
        let reply = ask(&mut connect(&cluster, 1).await.unwrap(), sql).await;
        assert_eq!(code(&reply), expected, "{sql}");
    }
}

#[test]
fn changes_come_as_their_statements_made_them() {
    simulate(0..3, small_changes);
    catch_bug_by(Bug("ChangesSurviveRollback"), &["differs"], 0..1, small_changes);
}

async fn large_changes(world: World) {
    let (cluster, mut follower) = start(&world, 2).await;
    let rows = |from| {
        format!(
            "SELECT n, n, repeat('x', 300 + (n % 400 = 0)::int * 9000) FROM generate_series({from}, {from} + 1499) n"
        )
    };
    for sql in [
        "CREATE TABLE big (id int PRIMARY KEY, n int, note text)",
        &format!("INSERT INTO big {}", rows(0)),
        &format!("INSERT INTO big {}", rows(2000)),
        "UPDATE big SET n = n + 1",
        "UPDATE big SET n = -n WHERE id > 10; UPDATE big SET n = 0 WHERE id = 20; DELETE FROM big WHERE id > 1000",
        &format!(
            "BEGIN; SAVEPOINT s; INSERT INTO big {}; ROLLBACK TO s; INSERT INTO big {}; COMMIT",
            rows(4000),
            rows(6000)
        ),
        // Its log spills within the block that is undone.
        "DO $$ BEGIN
            FOR i IN 1..50 LOOP UPDATE big SET n = n + 1 WHERE id = 1; END LOOP;
            BEGIN FOR i IN 1..400 LOOP UPDATE big SET n = n + 1 WHERE id = 2; END LOOP; RAISE 'no';
            EXCEPTION WHEN others THEN UPDATE big SET n = 7 WHERE id = 3; END;
        END $$",
        "CREATE TABLE twin AS TABLE big",
        "DELETE FROM twin",
    ] {
        run(&cluster, 2, sql).await;
        if world.seed() % 3 == 2 {
            compare(&cluster, &mut follower).await;
        }
    }
    // Nothing but the stream keeps the runs of those logs through this.
    cluster.nodes().iter().for_each(|it| drop(it.restart()));
    world.sleep(10 * SECOND).await;
    world.within(PATIENCE, cluster.whole()).await;
    compare(&cluster, &mut follower).await;
}

#[test]
fn large_work_comes_as_rows() {
    simulate(0..3, large_changes).assert_reached(&[
        "sql: turned an insert into a bulk load",
        "sql: made a patch of a large change",
        "sql: rewrote a table for an update or a delete",
        "transaction: a change log spilled",
    ]);
    catch_bug_by(
        Bug("BulkLogsNoChanges"),
        &["the feed is wrong", "without telling how"],
        0..1,
        large_changes,
    );
    catch_bug_by(
        Bug("StreamForgetsSpills"),
        &["is lost, as a part of the stream"],
        0..1,
        large_changes,
    );
}

async fn batches(world: World) {
    let (cluster, mut follower) = start(&world, 3).await;
    let clients = Clients::start(&cluster);
    for round in 1..=12 {
        world.sleep(SECOND / 4).await;
        let insert =
            format!("INSERT INTO counts SELECT {round}000 + n, 0 FROM generate_series(1, 40) n");
        run(&cluster, 1 + round % 3, &insert).await;
    }
    clients.finish(&cluster).await;
    compare(&cluster, &mut follower).await;
}

#[test]
fn a_batch_takes_its_changes_to_the_hub() {
    simulate(0..2, batches);
    catch_bug_by(
        Bug("BatchLeavesChangesBehind"),
        &["changes table \"counts\" without telling how"],
        0..4,
        batches,
    );
}
