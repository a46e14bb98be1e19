//! Full disks can be emptied, and what that frees can be filled again.

use conclave_instance::Settings;
use conclave_instance::admin::Session;
use conclave_instance::config::{ByteSize, Layout};
use conclave_instance::testing::SimulatedCluster;
use conclave_simulator::{Probe, World, simulate};

use crate::connection::Connection;
use crate::drains::{ask, code, connect};
use crate::run::{PATIENCE, SECOND};

const CREATE: &str = "CREATE TABLE IF NOT EXISTS bulk (id int PRIMARY KEY, tag int, filler text); \
                      CREATE INDEX IF NOT EXISTS bulk_tag ON bulk (tag)";

/// Adds rows through every instance until none has room, and returns how many.
async fn fill(connections: &mut [Connection], first: i64) -> i64 {
    let mut next = first;
    for step in [20, 1] {
        for connection in &mut *connections {
            loop {
                let insert = format!(
                    "INSERT INTO bulk SELECT i, i, repeat('x', 1500) \
                     FROM generate_series({next}, {next} + {step} - 1) i"
                );
                match code(&ask(connection, &insert).await) {
                    None => next += step,
                    Some("53100") => break,
                    Some(other) => panic!("an insert failed with {other}"),
                }
            }
        }
    }
    next - first
}

/// `empty` gives the statements that remove so many rows.
async fn is_emptied_by(world: World, empty: fn(i64) -> Vec<String>) {
    let settings = Settings::varied(&world, 256);
    is_emptied_with(world, settings, empty).await;
}

async fn is_emptied_with(world: World, mut settings: Settings, empty: fn(i64) -> Vec<String>) {
    settings.pages.redo.capacity_bytes = 512 << 10;
    settings.sql.load_threshold_bytes = 64 << 10;
    settings.sql.small_table_bytes = 32 << 10;
    let layout =
        Layout { instances: 2, disks: 3, disk_size: ByteSize(32 << 20), ..Layout::default() };
    let cluster = SimulatedCluster::start_with(&world, layout, settings).await;
    let open = async || [connect(&cluster, 1).await.unwrap(), connect(&cluster, 2).await.unwrap()];
    let mut connections = open().await;
    let small = "CREATE TABLE small (id serial PRIMARY KEY)";
    for create in [CREATE, small] {
        assert_eq!(ask(&mut connections[0], create).await.error, None);
    }
    let rows = fill(&mut connections, 0).await;
    if world.seed() % 2 == 1 {
        (1..=2).for_each(|id| drop(cluster.node(id).restart()));
        world.sleep(SECOND).await;
        world.within(PATIENCE, cluster.whole()).await;
        connections = open().await;
    }
    // Nothing that is refused for lack of room may use up the reserve.
    for attempt in 0..20 {
        ask(&mut connections[1], &format!("CREATE TABLE more{attempt} (id int)")).await;
    }
    let rows = rows + fill(&mut connections, rows).await;

    for statement in ["TRUNCATE small RESTART IDENTITY".to_owned()].into_iter().chain(empty(rows)) {
        assert_eq!(ask(&mut connections[1], &statement).await.error, None, "{statement}");
    }
    world.sleep(30 * SECOND).await;
    assert_eq!(ask(&mut connections[0], CREATE).await.error, None);
    let again = fill(&mut connections, 0).await;
    assert!(again > rows / 10 * 9, "{again} rows fit where {rows} had");
    let session = Session::attach(&world.runtime(), &cluster.deployment, None).await;
    assert!(session.unwrap().check(false).await.unwrap().sound);
}

#[test]
fn an_idle_report_holds_up_no_purge_while_spills_fail() {
    simulate(0..2, async |world: World| {
        let mut settings = Settings::varied(&world, 2048);
        settings.pages.redo.capacity_bytes = 2 << 20;
        settings.transaction =
            conclave_transaction::Settings { snapshot_memory_bytes: 8 << 20, ..Default::default() };
        let layout =
            Layout { instances: 1, disks: 3, disk_size: ByteSize(32 << 20), ..Layout::default() };
        let cluster = SimulatedCluster::start_with(&world, layout, settings).await;
        world.heal();
        let mut writer = [connect(&cluster, 1).await.unwrap()];
        assert_eq!(ask(&mut writer[0], CREATE).await.error, None);
        let rows = fill(&mut writer, 0).await;
        let mut report = connect(&cluster, 1).await.unwrap();
        let begin = "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; SELECT count(*) FROM bulk";
        assert_eq!(ask(&mut report, begin).await.error, None);
        for first in (0..rows.min(4000)).step_by(50) {
            let (began, last) = (world.elapsed(), first + 49);
            let purge = format!("DELETE FROM bulk WHERE id BETWEEN {first} AND {last}");
            assert_eq!(ask(&mut writer[0], &purge).await.error, None);
            let took = world.elapsed() - began;
            assert!(took < 2 * SECOND, "a purge took {took:?}");
        }
    })
    .assert_reached(&["snapshot: a spill failed"]);
}

#[test]
fn a_copy_that_finds_no_room_says_so() {
    simulate(0..2, async |world: World| {
        let mut settings = Settings::varied(&world, 256);
        settings.pages.redo.capacity_bytes = 512 << 10;
        settings.sql.load_threshold_bytes = 64 << 10;
        settings.sql.small_table_bytes = 32 << 10;
        let layout =
            Layout { instances: 1, disks: 3, disk_size: ByteSize(32 << 20), ..Layout::default() };
        let cluster = SimulatedCluster::start_with(&world, layout, settings).await;
        world.heal();
        let mut loader = connect(&cluster, 1).await.unwrap();
        assert_eq!(
            ask(&mut loader, "CREATE TABLE bulk (id int PRIMARY KEY, noise text)").await.error,
            None
        );
        for first in (0..).step_by(500) {
            let noise = || {
                String::from_iter((0..60).map(|_| format!("{:x}", world.random_in(0..u64::MAX))))
            };
            loader.copy_data =
                (first..first + 500).map(|id| format!("{id}\t{}\n", noise())).collect();
            if let Some(code) = code(&ask(&mut loader, "COPY bulk FROM STDIN").await) {
                return assert_eq!(code, "53100", "after {first} rows");
            }
        }
    });
}

#[test]
fn truncate_works() {
    simulate(0..2, |world| is_emptied_by(world, |_| vec!["TRUNCATE bulk".into()]));
}

#[test]
fn drop_table_works() {
    simulate(0..2, |world| is_emptied_by(world, |_| vec!["DROP TABLE bulk".into()]));
}

#[test]
fn a_delete_of_all_rows_works_at_any_size() {
    simulate(0..2, |world| is_emptied_by(world, |_| vec!["DELETE FROM bulk".into()]));
}

#[test]
fn deletes_that_fit_the_cache_work() {
    let deletes = |rows: i64| {
        let delete = |first| format!("DELETE FROM bulk WHERE id >= {first} AND id < {first} + 50");
        Vec::from_iter((0..rows).step_by(50).map(delete))
    };
    simulate(0..2, |world| is_emptied_by(world, deletes));
}

#[test]
#[should_panic(expected = "53100")]
fn known_issue_a_delete_beyond_the_cache_works_on_full_disks() {
    let delete = |_| vec!["DELETE FROM bulk WHERE tag >= 0".into()];
    simulate(0..1, |world| is_emptied_by(world, delete));
}

/// With room it would be an ingested run. Without, it is tried in the leaves, which are too many for the cache.
#[test]
fn a_thin_delete_that_lacks_room_says_so() {
    simulate(0..2, |world| async move {
        let mut settings = with_runs(&world);
        // No tree grows enough for a flush, so there are no runs, and no headroom.
        (settings.compaction.delta_bytes, settings.compaction.promoted_bytes) = (1 << 40, u64::MAX);
        (settings.sql.operator_memory_bytes, settings.sql.load_threshold_bytes) =
            (64 << 20, 8 << 20);
        settings.pages.redo.capacity_bytes = 512 << 10;
        let layout =
            Layout { instances: 1, disks: 3, disk_size: ByteSize(32 << 20), ..Layout::default() };
        let cluster = SimulatedCluster::start_with(&world, layout, settings).await;
        let mut connections = [connect(&cluster, 1).await.unwrap()];
        assert_eq!(ask(&mut connections[0], CREATE).await.error, None);
        fill(&mut connections, 0).await;
        let reply = ask(&mut connections[0], "DELETE FROM bulk WHERE id % 7 = 1").await;
        assert_eq!(code(&reply), Some("53100"));
    });
}

/// Nearly all rows lie in runs, and the headroom is a small part of those.
fn with_runs(world: &World) -> Settings {
    let mut settings = Settings::varied(world, 256);
    settings.storage.extent_size = 64 << 10;
    settings.pages.growth_bytes = 64 << 10;
    settings.compaction.delta_bytes = 256 << 10;
    settings.compaction.slice_bytes = 512 << 10;
    settings.transaction.runs.run_bytes = 512 << 10;
    settings
}

#[test]
fn truncate_and_a_delete_of_all_rows_give_runs_back() {
    simulate(0..4, |world| {
        let empty: fn(i64) -> Vec<String> = match world.seed() / 2 % 2 {
            0 => |_| vec!["TRUNCATE bulk".into()],
            _ => |_| vec!["DELETE FROM bulk".into()],
        };
        is_emptied_with(world.clone(), with_runs(&world), empty)
    });
}

/// The tombstones are too many for the cache, and some of the rows must be flushed from beneath them.
#[test]
fn a_large_delete_of_rows_in_runs_works_on_full_disks() {
    simulate(0..2, |world| async move {
        let mut settings = with_runs(&world);
        settings.transaction.runs.block_bytes = conclave_runs::Settings::default().block_bytes;
        settings.pages.redo.capacity_bytes = 512 << 10;
        settings.sql.load_threshold_bytes = 64 << 10;
        let layout =
            Layout { instances: 1, disks: 3, disk_size: ByteSize(32 << 20), ..Layout::default() };
        let cluster = SimulatedCluster::start_with(&world, layout, settings).await;
        let mut connections = [connect(&cluster, 1).await.unwrap()];
        for statement in [
            CREATE,
            "CREATE TABLE old (id int PRIMARY KEY, filler text)",
            "INSERT INTO old SELECT i, repeat('x', 30) FROM generate_series(1, 80000) i",
        ] {
            assert_eq!(ask(&mut connections[0], statement).await.error, None);
        }
        let update = "UPDATE old SET filler = repeat('y', 1500) WHERE id BETWEEN 1 AND 40";
        assert_eq!(ask(&mut connections[0], update).await.error, None);
        fill(&mut connections, 0).await;
        let reply = ask(&mut connections[0], "DELETE FROM old WHERE id % 10 > 0").await;
        assert_eq!(reply.error, None);
        assert_eq!(ask(&mut connections[0], "SELECT count(*) FROM old").await.results, [[[8000]]]);
    });
}

/// The feed is told of each row, by its key or else by all its columns. Those fit no reserve.
#[test]
fn a_large_delete_of_a_published_table_works_on_full_disks() {
    const FORGONE: &str = "feed: a slot met a change log that was forgone";
    simulate(0..4, |world| async move {
        let (is_of_all, has_wide_log) = (world.seed() % 2 == 0, world.seed() / 2 % 2 == 1);
        let mut settings = with_runs(&world);
        settings.transaction.runs.block_bytes = conclave_runs::Settings::default().block_bytes;
        (settings.pages.redo.capacity_bytes, settings.sql.load_threshold_bytes) =
            (2 << 20, 64 << 10);
        let layout =
            Layout { instances: 1, disks: 3, disk_size: ByteSize(32 << 20), ..Layout::default() };
        let cluster = SimulatedCluster::start_with(&world, layout, settings).await;
        let mut connections = [connect(&cluster, 1).await.unwrap()];
        let identity = if has_wide_log { "FULL" } else { "DEFAULT" };
        for statement in [
            CREATE,
            "CREATE TABLE old (id int PRIMARY KEY, filler bytea)",
            "INSERT INTO old SELECT i, sha512(i::text::bytea) || sha512((-i)::text::bytea) FROM generate_series(1, 60000) i",
            &format!(
                "ALTER TABLE old REPLICA IDENTITY {identity}; CREATE PUBLICATION f FOR TABLE old"
            ),
        ] {
            assert_eq!(ask(&mut connections[0], statement).await.error, None);
        }
        let mut follower = crate::feed::follower(&cluster);
        follower.begin(1, 1).await.unwrap();
        let group = cluster.stack(1).unwrap().group;
        let mut names = (0..).map(|number| format!("ballast{number}"));
        for bytes in [1 << 20, 64 << 10] {
            let options = conclave_storage::Options::database;
            while group.create(&names.next().unwrap(), bytes, options()).await.is_ok() {}
        }
        let (condition, left) = if is_of_all { ("", 0) } else { ("WHERE id % 10 > 0", 6000) };
        if has_wide_log {
            let mixed = format!("INSERT INTO old VALUES (0); DELETE FROM old {condition}");
            let reply = ask(&mut connections[0], &mixed).await;
            assert_eq!(code(&reply), Some("53100"), "only emptying the disks may cost the slots");
        }
        let reply = ask(&mut connections[0], &format!("DELETE FROM old {condition}")).await;
        assert_eq!(reply.error, None);
        assert_eq!(ask(&mut connections[0], "SELECT count(*) FROM old").await.results, [[[left]]]);
        let following = world.runtime().timeout(10 * SECOND, follower.follow(1, u64::MAX)).await;
        match following {
            Ok(Err(it)) => assert!(it.is("55000") && it.to_string().contains("no room"), "{it}"),
            _ => assert_eq!(follower.replica.unwrap().tags.len(), 60000 - left as usize),
        }
        assert!(has_wide_log || world.probe_count(FORGONE) == 0);
    }).assert_reached(&[FORGONE]);
}

/// The rows that were flushed from beneath it stay where they are.
#[test]
fn a_large_delete_that_is_refused_leaves_room_for_deletes_in_parts() {
    simulate(0..1, |world| async move {
        let mut settings = with_runs(&world);
        settings.transaction.runs.block_bytes = conclave_runs::Settings::default().block_bytes;
        settings.pages.redo.capacity_bytes = 512 << 10;
        settings.sql.load_threshold_bytes = 64 << 10;
        let layout =
            Layout { instances: 1, disks: 3, disk_size: ByteSize(32 << 20), ..Layout::default() };
        let cluster = SimulatedCluster::start_with(&world, layout, settings).await;
        let mut connections = [connect(&cluster, 1).await.unwrap()];
        assert_eq!(ask(&mut connections[0], CREATE).await.error, None);
        fill(&mut connections, 0).await;
        let reply = ask(&mut connections[0], "DELETE FROM bulk WHERE id % 10 > 0").await;
        assert_eq!(code(&reply), Some("53100"));
        world.sleep(10 * SECOND).await;
        let disks = cluster.status().await.disks;
        let free: u64 = disks.iter().map(|it| it.capacity_bytes - it.used_bytes.unwrap()).sum();
        let headroom: u64 = disks.iter().filter_map(|it| it.headroom_bytes).sum();
        assert!(free > headroom / 10 * 7, "{free} bytes are left of {headroom}");
    });
}

/// Each delete reaches over all of the table, so that no merge of all that it touches would fit.
fn scattered_deletes(rows: i64) -> Vec<String> {
    let step = rows / 50 + 1;
    let delete = |first| {
        let ids = Vec::from_iter((first..rows).step_by(step as usize).map(|id| id.to_string()));
        format!("DELETE FROM bulk WHERE id IN ({})", ids.join(", "))
    };
    Vec::from_iter((0..step).map(delete))
}

#[test]
fn deletes_of_rows_in_runs_give_their_space_back() {
    simulate(0..2, |world| is_emptied_with(world.clone(), with_runs(&world), scattered_deletes))
        .assert_reached(&["flush: only tombstones were taken"]);
}

/// Its dozen merges take turns, so such a wait for each would come to a minute.
#[test]
fn a_purge_of_full_disks_does_not_wait_for_readers() {
    simulate(0..1, |world| {
        let mut settings = with_runs(&world);
        settings.compaction.delete_delay = 5 * SECOND;
        is_emptied_with(world, settings, scattered_deletes)
    });
}

/// The tombstones are too few for a flush, and no instance is left that has counted them.
#[test]
fn deletes_from_before_a_cold_start_give_their_space_back() {
    simulate(0..1, |world| async move {
        let mut settings = with_runs(&world);
        settings.pages.redo.capacity_bytes = 512 << 10;
        let layout =
            Layout { instances: 1, disks: 3, disk_size: ByteSize(32 << 20), ..Layout::default() };
        let cluster = SimulatedCluster::start_with(&world, layout, settings).await;
        let mut connection = connect(&cluster, 1).await.unwrap();
        let old = "CREATE TABLE old (id int PRIMARY KEY, filler text)";
        assert_eq!(ask(&mut connection, &format!("{old}; {CREATE}")).await.error, None);
        for first in (0..2000).step_by(50) {
            let insert = format!(
                "INSERT INTO old SELECT {first} + i, repeat('x', 1500) FROM generate_series(1, 50) i"
            );
            assert_eq!(ask(&mut connection, &insert).await.error, None);
        }
        world.sleep(10 * SECOND).await;
        for first in (0..1500).step_by(50) {
            let delete = format!("DELETE FROM old WHERE id > {first} AND id <= {first} + 50");
            assert_eq!(ask(&mut connection, &delete).await.error, None);
        }
        drop(cluster.node(1).restart());
        world.sleep(SECOND).await;
        world.within(PATIENCE, cluster.whole()).await;
        fill(&mut [connect(&cluster, 1).await.unwrap()], 0).await;
        let is_flushed = || world.probe_count("flush: only tombstones were taken") > 0;
        world.until(30 * SECOND, is_flushed).await;
    });
}

/// Each death leaves tombstones both in a run and in their leaves, from where they are flushed again.
#[test]
fn flushes_of_tombstones_that_die_before_their_trims_do_not_use_up_the_headroom() {
    simulate(0..2, |world| async move {
        let mut settings = with_runs(&world);
        settings.pages.redo.capacity_bytes = 512 << 10;
        let layout =
            Layout { instances: 1, disks: 3, disk_size: ByteSize(32 << 20), ..Layout::default() };
        let cluster = SimulatedCluster::start_with(&world, layout, settings).await;
        let mut connections = [connect(&cluster, 1).await.unwrap()];
        assert_eq!(ask(&mut connections[0], CREATE).await.error, None);
        let rows = fill(&mut connections, 0).await;
        let (mut deaths, is_over) = (0..30, conclave_runtime::Watched::new(false));
        let seen = is_over.clone();
        world.observe(move |origin, Probe(name)| {
            if *name == "flush: published" && !seen.get() && deaths.next().is_some() {
                origin.process.kill();
            }
        });
        let revive = async || {
            cluster.node(1).revive();
            world.sleep(SECOND / 4).await;
        };
        for delete in scattered_deletes(rows) {
            let reply = loop {
                if let Ok(mut connection) = connect(&cluster, 1).await
                    && let Ok(reply) = connection.query(&[delete.clone().into()]).await
                {
                    break reply;
                }
                revive().await;
            };
            assert_eq!(reply.error, None);
        }
        for _ in 0..240 {
            revive().await;
        }
        is_over.set(true);
        let again = fill(&mut [connect(&cluster, 1).await.unwrap()], 0).await;
        assert!(again > rows / 10 * 9, "{again} rows fit where {rows} had");
    });
}

/// One instance, and a table that fills the disks with pages, as nothing is ever flushed.
async fn filled_with_pages(world: &World) -> (SimulatedCluster, Connection, i64) {
    let mut settings = with_runs(world);
    settings.compaction = conclave_compaction::Settings::off();
    settings.pages.redo.capacity_bytes = 512 << 10;
    settings.sql.load_threshold_bytes = 64 << 10;
    let layout =
        Layout { instances: 1, disks: 3, disk_size: ByteSize(32 << 20), ..Layout::default() };
    let cluster = SimulatedCluster::start_with(world, layout, settings).await;
    let mut connections = [connect(&cluster, 1).await.unwrap()];
    assert_eq!(ask(&mut connections[0], CREATE).await.error, None);
    let rows = fill(&mut connections, 0).await;
    let [connection] = connections;
    (cluster, connection, rows)
}

/// The file of pages never shrinks, so what is freed there serves only other pages.
#[test]
#[should_panic(expected = "53100")]
fn known_issue_the_space_of_emptied_pages_takes_a_bulk_load() {
    simulate(0..1, |world| async move {
        let (_cluster, mut connection, rows) = filled_with_pages(&world).await;
        assert_eq!(ask(&mut connection, "TRUNCATE bulk").await.error, None);
        world.sleep(30 * SECOND).await;
        let load = format!(
            "INSERT INTO bulk SELECT i, i, repeat('x', 1500) FROM generate_series(1, {rows} / 4) i"
        );
        assert_eq!(ask(&mut connection, &load).await.error, None);
    });
}

/// It needs a log of its own, and then a reserve of pages.
#[test]
#[should_panic(expected = "the disk group is out of space")]
fn known_issue_a_new_instance_can_empty_full_disks() {
    simulate(0..1, |world| async move {
        let (mut cluster, ..) = filled_with_pages(&world).await;
        cluster.add_instance(2);
        world.within(PATIENCE, cluster.whole()).await;
        let mut connection = connect(&cluster, 2).await.unwrap();
        assert_eq!(ask(&mut connection, "TRUNCATE bulk").await.error, None);
    });
}

/// The last rows before the disks are full stay in the leaves, since flushes have stopped by then.
async fn all_rows_are_retired(world: World, delta_bytes: u64) {
    let mut settings = Settings::varied(&world, 256);
    settings.pages.redo.capacity_bytes = 512 << 10;
    settings.compaction.delta_bytes = delta_bytes;
    let layout =
        Layout { instances: 2, disks: 3, disk_size: ByteSize(32 << 20), ..Layout::default() };
    let cluster = SimulatedCluster::start_with(&world, layout, settings).await;
    let mut connections = [connect(&cluster, 1).await.unwrap()];
    let create = "CREATE TABLE bulk (id int PRIMARY KEY, tag int NOT NULL, filler text) \
                      WITH (retention_column = tag)";
    assert_eq!(ask(&mut connections[0], create).await.error, None);
    let batch = |low| {
        format!(
            "INSERT INTO bulk SELECT i, i, repeat('x', 1500) FROM generate_series({low}, {low} + 19) i"
        )
    };
    // The first rows come slowly enough for a flush.
    for low in (0..1500).step_by(20) {
        assert_eq!(ask(&mut connections[0], &batch(low)).await.error, None);
    }
    world.sleep(5 * SECOND).await;
    let rows = 1500 + fill(&mut connections, 1500).await;
    let retire = format!("ALTER TABLE bulk SET (retain_from = {rows})");
    assert_eq!(ask(&mut connections[0], &retire).await.error, None);
    world.sleep(30 * SECOND).await;
    for again in (0..rows / 10 * 7).step_by(20) {
        let reply = ask(&mut connections[0], &batch(rows + again)).await;
        assert_eq!(code(&reply), None, "{again} rows fit where {rows} had");
    }
    let session = Session::attach(&world.runtime(), &cluster.deployment, None).await;
    assert!(session.unwrap().check(false).await.unwrap().sound);
}

#[test]
fn retiring_all_rows_frees_their_space() {
    simulate(0..2, |world| all_rows_are_retired(world, 1 << 20));
}

/// Disks without runs keep no headroom for the tombstones.
#[test]
#[should_panic(expected = "rows fit where")]
fn known_issue_retiring_rows_frees_disks_that_have_no_run() {
    simulate(0..1, |world| all_rows_are_retired(world, u64::MAX));
}
