//! Long reads on a snapshot must not cost a round of messages for each row.

use std::time::Duration;

use conclave_instance::Settings;
use conclave_instance::admin::Session;
use conclave_instance::testing::SimulatedCluster;
use conclave_runtime::Bug;
use conclave_simulator::{World, catch_bug, simulate};

use crate::connection::Connection;
use crate::drains::{ask, connect};
use crate::run::{MILLISECOND, SECOND};

const ROWS: i64 = 3000;

/// With these links, a round trip for each row takes 12 s or more.
const DELAY: Duration = Duration::from_millis(2);
const BOUND: Duration = Duration::from_secs(5);

const UNPOSTED: &str = "tree: a split is not posted";

/// Three instances, and a table whose rows have `width` bytes and lie in no order of `bank`.
async fn start(world: &World, width: usize) -> (SimulatedCluster, Connection) {
    start_with(world, (width, 8192), |_| {}).await
}

async fn start_with(
    world: &World,
    (width, cache_pages): (usize, u64),
    change: impl FnOnce(&mut Settings),
) -> (SimulatedCluster, Connection) {
    world.configure(|settings| settings.link.delay = DELAY..DELAY + MILLISECOND);
    let mut settings = Settings::varied(world, cache_pages);
    settings.tree = conclave_tree::Settings::default();
    settings.pages.redo.capacity_bytes = 64 << 20;
    settings.transaction.long_read_leaves = 1;
    change(&mut settings);
    let cluster = SimulatedCluster::start(world, 3, 4, settings).await;
    let mut connection = connect(&cluster, 1).await.unwrap();
    let create = "CREATE TABLE notes (id int PRIMARY KEY, bank int, body text); \
                  CREATE INDEX notes_bank ON notes (bank)";
    assert_eq!(ask(&mut connection, create).await.error, None);
    for first in (0..ROWS).step_by(50) {
        let insert = format!(
            "INSERT INTO notes SELECT i, i * 7919 % 101, repeat('x', {width}) \
             FROM generate_series({first}, {first} + 49) i"
        );
        assert_eq!(ask(&mut connection, &insert).await.error, None);
    }
    world.sleep(SECOND).await;
    (cluster, connection)
}

#[test]
fn a_report_through_an_index_fetches_its_rows_together() {
    simulate(0..3, |world| async move {
        let (_cluster, mut connection) = start(&world, 20).await;
        let report = "SELECT count(*), sum(id), sum(length(body)) FROM notes WHERE bank < 1000";
        let reply = world.within(BOUND, ask(&mut connection, report)).await;
        assert_eq!(reply.results[0][0], [ROWS, ROWS * (ROWS - 1) / 2, 20 * ROWS]);
    });
}

/// One at a time, they were read more slowly than the audit's clients wrote more.
#[test]
fn long_values_are_fetched_together() {
    simulate(0..2, |world| async move {
        let (cluster, mut connection) = start(&world, 2100).await;
        let report = ask(&mut connection, "SELECT sum(length(body)) FROM notes");
        assert_eq!(world.within(BOUND, report).await.results[0][0], [2100 * ROWS]);
        let session = Session::attach(&world.runtime(), &cluster.deployment, None).await;
        assert!(world.within(2 * BOUND, session.unwrap().check(false)).await.unwrap().sound);
    });
}

async fn a_quiet_table_is_written_after_all(world: World) {
    let (cluster, mut writer) = start(&world, 200).await;
    let mut reader = connect(&cluster, 2).await.unwrap();
    let scan = "SELECT sum(length(body)) FROM notes";
    let banks = Vec::from_iter((100..200).map(|it| it.to_string())).join(",");
    // The limit keeps it on the index, where it reads many places at once.
    let by_index = format!(
        "SELECT sum(length(body)) FROM (SELECT body FROM notes WHERE bank IN ({banks}) LIMIT 99) s"
    );
    let join = "SELECT sum(length(body)) FROM generate_series(0, 2999, 500) g JOIN notes ON id = g";
    assert_eq!(ask(&mut reader, "BEGIN READ ONLY").await.error, None);
    for change in ["SELECT 1", "SELECT 1", "UPDATE notes SET body = '' WHERE id = 1500"] {
        assert_eq!(ask(&mut writer, change).await.error, None);
        assert_eq!(ask(&mut reader, scan).await.results, [[[200 * ROWS]]]);
        assert_eq!(ask(&mut reader, &by_index).await.results, [[[200 * 30]]]);
        assert_eq!(ask(&mut reader, join).await.results, [[[200 * 6]]]);
    }
    assert_eq!(ask(&mut reader, "COMMIT").await.error, None);
    assert_eq!(ask(&mut reader, scan).await.results, [[[200 * (ROWS - 1)]]]);
}

#[test]
fn a_snapshot_that_has_kept_a_table_still_misses_no_change() {
    simulate(0..3, a_quiet_table_is_written_after_all).assert_reached(&[
        "tree: a reader kept its leaves",
        "snapshot: one question stood for several reads",
    ]);
    catch_bug(Bug("QuietTreeStaysQuiet"), 0..3, a_quiet_table_is_written_after_all);
}

/// Runs `read` while another instance adds leaves at the end of the table, several in each round trip.
async fn beside_a_growing_table<T>(
    place: (&World, &SimulatedCluster),
    read: impl Future<Output = T>,
) -> T {
    beside_batches_of(40, place, read).await
}

async fn beside_batches_of<T>(
    rows: usize,
    (world, cluster): (&World, &SimulatedCluster),
    read: impl Future<Output = T>,
) -> T {
    let mut writer = connect(cluster, 3).await.unwrap();
    let append = async {
        for first in (ROWS..).step_by(rows) {
            let insert = format!(
                "INSERT INTO notes SELECT i, 0, repeat('x', 1500) \
                 FROM generate_series({first}, {first} + {}) i",
                rows - 1
            );
            assert_eq!(ask(&mut writer, &insert).await.error, None);
        }
    };
    let read = async {
        world.sleep(100 * MILLISECOND).await;
        world.within(2 * BOUND, read).await
    };
    tokio::select! {
        biased;
        result = read => result,
        () = append => unreachable!("the keys never end"),
    }
}

#[test]
fn a_check_does_not_chase_the_end_of_a_growing_table() {
    simulate(0..4, |world| async move {
        let (cluster, _) = start(&world, 20).await;
        let mut session =
            Session::attach(&world.runtime(), &cluster.deployment, None).await.unwrap();
        let report = beside_a_growing_table((&world, &cluster), session.check(false)).await;
        assert!(report.unwrap().sound);
    });
}

/// A quarter of the splits are never posted.
#[test]
fn a_check_catches_up_with_a_table_that_outgrows_the_caches() {
    simulate(0..16, |world| async move {
        world.force_buggify(UNPOSTED, 0.25);
        let behind = |settings: &mut Settings| settings.tree.upkeep_delay = 60 * SECOND;
        let (cluster, _) = start_with(&world, (20, 600), behind).await;
        let check = async |id| {
            let (runtime, node) = (world.runtime(), Some(conclave_types::NodeId(id)));
            let mut session = Session::attach(&runtime, &cluster.deployment, node).await.unwrap();
            world.sleep(4 * SECOND).await;
            let began = runtime.now();
            let report = runtime.timeout(5 * SECOND, session.check(false)).await;
            println!("seed {}: a check took {:?}", world.seed(), runtime.now() - began);
            report
        };
        let checks = futures::future::join_all([1, 2].map(check));
        for report in beside_a_growing_table((&world, &cluster), checks).await {
            assert!(world.probe_count(UNPOSTED) > 0, "every split was posted");
            assert!(report.expect("it is still chasing").unwrap().sound);
        }
    });
}

/// So large a share of the splits stays `unposted`, or else as many as the seed draws.
async fn a_report_is_slower_than_the_writer(world: World, unposted: Option<f64>) {
    let (cluster, mut connection) = start(&world, 20).await;
    unposted.inspect(|share| world.force_buggify(UNPOSTED, *share));
    cluster.node(1).overload(10 * MILLISECOND);
    let report = ask(&mut connection, "SELECT count(*) FROM notes WHERE length(body) = 20");
    assert_eq!(beside_batches_of(200, (&world, &cluster), report).await.results, [[[ROWS]]]);
}

#[test]
fn a_slow_report_ends_before_last_leaves_that_their_parents_lack() {
    simulate(0..4, |world| a_report_is_slower_than_the_writer(world, Some(0.25)));
}

#[test]
fn a_report_that_is_slower_than_the_writer_ends() {
    simulate(0..4, |world| a_report_is_slower_than_the_writer(world, Some(0.0)));
    simulate(0..1, |world| a_report_is_slower_than_the_writer(world, None))
        .assert_reached(&["snapshot: a scan ended at its horizon"]);
}

/// Rows of the snapshot lie beyond the keys that are added: one in even seeds, and many leaves in odd ones.
/// A share of the splits stays `unposted`.
async fn rows_are_added_in_the_middle_of_a_slow_report(world: World, unposted: f64) {
    world.force_buggify(UNPOSTED, unposted);
    let (cluster, mut connection) = start(&world, 20).await;
    let beyond = [1, 1000][world.seed() as usize % 2];
    let last = format!(
        "INSERT INTO notes SELECT 2000000000 + i, 0, repeat('x', 20) FROM generate_series(1, {beyond}) i"
    );
    assert_eq!(ask(&mut connection, &last).await.error, None);
    assert_eq!(world.probe_count(UNPOSTED) > 0, unposted > 0.0);
    cluster.node(1).overload(10 * MILLISECOND);
    let report = ask(&mut connection, "SELECT count(*) FROM notes WHERE length(body) = 20");
    let began = world.elapsed();
    let reply = beside_batches_of(200, (&world, &cluster), report).await;
    println!("seed {}: the report took {:?}", world.seed(), world.elapsed() - began);
    assert_eq!(reply.results, [[[ROWS + beyond]]]);
}

#[test]
fn a_slow_report_passes_rows_that_are_added_in_its_middle() {
    simulate(0..2, |world| rows_are_added_in_the_middle_of_a_slow_report(world, 0.0))
        .assert_reached(&["snapshot: a scan leapt over new rows"]);
}

#[test]
fn a_slow_report_passes_leaves_that_their_parents_lack() {
    simulate(0..2, |world| rows_are_added_in_the_middle_of_a_slow_report(world, 0.25));
}

#[test]
fn a_slow_report_keeps_its_pace_where_parents_lack_most_leaves() {
    simulate(0..4, |world| rows_are_added_in_the_middle_of_a_slow_report(world, 0.75));
}

/// Long rows of new keys lie between the few of the snapshot, of which some are gone by then.
#[test]
fn a_leap_misses_no_row_of_the_snapshot() {
    const KEYS: std::ops::Range<i64> = 10_000..16_000;
    simulate(0..2, |world| async move {
        let (cluster, mut writer) = start(&world, 20).await;
        let places = Vec::from_iter(KEYS.step_by(2));
        let mut old = Vec::from_iter((0..5).map(|_| *world.choose(&places)));
        old.extend([KEYS.start, old[0] + 2, KEYS.end]);
        old.sort_unstable();
        old.dedup();
        let add = format!("INSERT INTO notes SELECT unnest(ARRAY{old:?}), 0, ''");
        assert_eq!(ask(&mut writer, &add).await.error, None);
        let mut reader = connect(&cluster, 2).await.unwrap();
        assert_eq!(ask(&mut reader, "BEGIN READ ONLY; SELECT FROM notes LIMIT 1").await.error, None);
        for first in KEYS.step_by(200) {
            let new = format!(
                "INSERT INTO notes SELECT i, 0, repeat('x', 1500) \
                 FROM generate_series({first} + 1, {first} + 199, 2) i"
            );
            assert_eq!(ask(&mut writer, &new).await.error, None);
        }
        let delete = format!("DELETE FROM notes WHERE id IN ({}, {})", old[1], old[3]);
        assert_eq!(ask(&mut writer, &delete).await.error, None);
        for (index, low) in old.iter().enumerate().take(3) {
            for (high, order) in [(old.len() - 1, "id"), (old.len() - 1 - index, "id DESC")] {
                let read = format!(
                    "SELECT id FROM notes WHERE id BETWEEN {low} AND {} ORDER BY {order} LIMIT 1000000",
                    old[high]
                );
                let mut found = ask(&mut reader, &read).await.results.concat().concat();
                found.sort_unstable();
                assert_eq!(found, old[index..=high], "{read}");
            }
        }
    })
    .assert_reached(&["snapshot: a scan leapt over new rows"]);
}

fn fill(first: i64) -> String {
    format!(
        "INSERT INTO notes SELECT i, i, repeat('x', 1500) \
         FROM generate_series({first} + 1, {first} + 99, 2) i ON CONFLICT DO NOTHING"
    )
}

/// Clumps of the snapshot's rows lie among new ones, while rows come, go and change, and are flushed into runs.
async fn report_beside_deletes_and_flushes(world: World) {
    let flushes = |settings: &mut Settings| {
        if world.chance(0.5) {
            settings.compaction = conclave_compaction::Settings::small();
            settings.transaction.runs = conclave_runs::Settings::small();
        }
    };
    let (cluster, mut writer) = start_with(&world, (20, 8192), flushes).await;
    let places = Vec::from_iter((10_000..18_000_i64).step_by(2));
    let clump = |_| (*world.choose(&places)..).step_by(2).take(*world.choose(&[1, 1, 3, 40]));
    let mut old = Vec::from_iter((0..2).flat_map(clump).chain([10_000, 18_000]));
    old.sort_unstable();
    old.dedup();
    let add = format!("INSERT INTO notes SELECT i, i, '' FROM unnest(ARRAY{old:?}) i");
    assert_eq!(ask(&mut writer, &add).await.error, None);
    let mut reader = connect(&cluster, 2).await.unwrap();
    assert_eq!(ask(&mut reader, "BEGIN READ ONLY; SELECT FROM notes LIMIT 1").await.error, None);
    for first in (10_000..18_000).step_by(100) {
        assert_eq!(ask(&mut writer, &fill(first)).await.error, None);
    }
    let churn = async {
        loop {
            let (at, one) = (*world.choose(&places), *world.choose(&old));
            let changes = [
                fill(at),
                format!("DELETE FROM notes WHERE id BETWEEN {at} AND {at} + 100"),
                format!("DELETE FROM notes WHERE id = {one}"),
                format!("UPDATE notes SET bank = -bank, body = 'y' WHERE id = {one}"),
            ];
            assert_eq!(ask(&mut writer, world.choose(&changes).as_str()).await.error, None);
            if world.chance(0.05) {
                let stack = cluster.stack(1).unwrap();
                let trees = stack.forest.trees().await.unwrap();
                _ = stack.compactor.flush(world.choose(&trees).id).await;
            }
        }
    };
    let read = async {
        for order in ["id", "id DESC", "bank", "bank DESC", "id + 0"] {
            let (low, high) = (10_000, 18_000);
            let key = order.split(' ').next().unwrap();
            let read = format!(
                "SELECT id FROM notes WHERE {key} BETWEEN {low} AND {high} AND body = '' \
                     ORDER BY {order} LIMIT 1000000"
            );
            let reply = ask(&mut reader, &read).await;
            let mut due =
                Vec::from_iter(old.iter().copied().filter(|it| (low..=high).contains(it)));
            if order.ends_with("DESC") {
                due.reverse();
            }
            assert_eq!((reply.error, reply.results.concat().concat()), (None, due), "{read}");
            let count = ask(&mut reader, "SELECT count(*) FROM notes").await;
            assert_eq!(count.results, [[[ROWS + old.len() as i64]]]);
        }
    };
    tokio::select! {
        biased;
        () = read => {}
        () = churn => unreachable!("it writes for ever"),
    }
}

#[test]
fn a_leap_misses_no_row_beside_deletes_and_flushes() {
    simulate(0..1, report_beside_deletes_and_flushes)
        .assert_reached(&["snapshot: a scan leapt over new rows"]);
}

/// It has too few rows to count as long by those.
#[test]
fn a_report_is_not_refused_while_it_passes_many_leaves_of_newer_rows() {
    simulate(0..1, |world| async move {
        let (cluster, mut writer) = start(&world, 20).await;
        let add = "INSERT INTO notes VALUES (10000, 0, ''), (11000, 0, ''), (12000, 0, '')";
        assert_eq!(ask(&mut writer, add).await.error, None);
        let mut reader = connect(&cluster, 2).await.unwrap();
        assert_eq!(
            ask(&mut reader, "BEGIN READ ONLY; SELECT FROM notes LIMIT 1").await.error,
            None
        );
        for first in (10_000..12_000).step_by(100) {
            assert_eq!(ask(&mut writer, &fill(first)).await.error, None);
        }
        cluster.node(2).overload(100 * MILLISECOND);
        let read = "SELECT id FROM notes WHERE id >= 10000 ORDER BY id LIMIT 1000000";
        let began = world.runtime().now();
        let reply = ask(&mut reader, read).await;
        assert_eq!(
            (reply.error, reply.results.concat().concat()),
            (None, vec![10000, 11000, 12000])
        );
        let limit = conclave_session::Settings::default().request_limit;
        assert!(world.runtime().now() - began > limit, "it was too quick to show anything");
        assert_eq!(ask(&mut reader, "SET statement_timeout = 1000").await.error, None);
        let reply = world.within(limit, ask(&mut reader, read)).await;
        assert_eq!(reply.error.unwrap().0, "57014");
    });
}

/// A list on a key's first column is read by a sweep.
#[test]
fn a_report_by_a_list_of_keys_is_not_refused_while_it_passes_many_leaves_of_newer_rows() {
    simulate(0..2, |world| async move {
        let (cluster, mut writer) = start(&world, 20).await;
        let create = "CREATE TABLE legs (bank int, id int, body text, PRIMARY KEY (bank, id)); \
                      INSERT INTO legs VALUES (1, 6000, ''), (2, 1, '')";
        assert_eq!(ask(&mut writer, create).await.error, None);
        let mut reader = connect(&cluster, 2).await.unwrap();
        let begin = "BEGIN READ ONLY; SELECT FROM notes LIMIT 1";
        assert_eq!(ask(&mut reader, begin).await.error, None);
        for first in (0..6000).step_by(100).rev() {
            let add = format!(
                "INSERT INTO legs SELECT 1, i, repeat('x', 1500) \
                 FROM generate_series({first}, {first} + 99, 2) i"
            );
            assert_eq!(ask(&mut writer, &add).await.error, None);
        }
        cluster.node(2).overload(100 * MILLISECOND);
        let (read, began) = ("SELECT id FROM legs WHERE bank IN (1, 2)", world.runtime().now());
        let reply = ask(&mut reader, read).await;
        assert_eq!((reply.error, reply.results.concat().concat()), (None, vec![6000, 1]));
        let limit = conclave_session::Settings::default().request_limit;
        assert!(world.runtime().now() - began > limit, "it was too quick to show anything");
        assert_eq!(ask(&mut reader, "SET statement_timeout = 1000").await.error, None);
        let reply = world.within(limit, ask(&mut reader, read)).await;
        assert_eq!(reply.error.unwrap().0, "57014");
    });
}

/// The rows at both ends of the snapshot go, so that the end of the table is no sign of where they were.
#[test]
fn a_horizon_hides_no_row_of_the_snapshot() {
    const READS: [&str; 2] = [
        "SELECT count(*), sum(id) FROM (SELECT id FROM notes ORDER BY id LIMIT 1000000) AS s",
        "SELECT count(*), sum(id) FROM (SELECT id FROM notes ORDER BY id DESC LIMIT 1000000) AS s",
    ];
    let add = |first: i64, count: i64| {
        format!(
            "INSERT INTO notes SELECT {first} + i, 0, repeat('x', 1500) \
             FROM generate_series(1, {count}) i"
        )
    };
    simulate(0..2, |world| async move {
        let (cluster, mut writer) = start(&world, 200).await;
        let mut reader = connect(&cluster, 2).await.unwrap();
        assert_eq!(ask(&mut reader, "BEGIN READ ONLY").await.error, None);
        let delete = "DELETE FROM notes WHERE id < 300 OR id >= 2700".to_owned();
        let changes = [add(ROWS, 1), add(ROWS + 1, 400), add(-500, 400)];
        for change in ["SELECT 1".to_owned(), delete].into_iter().chain(changes) {
            assert_eq!(ask(&mut writer, &change).await.error, None);
            world.sleep(SECOND / 2).await;
            for read in READS {
                assert_eq!(ask(&mut reader, read).await.results, [[[ROWS, ROWS * (ROWS - 1) / 2]]]);
            }
        }
    });
}

#[test]
fn a_report_does_not_chase_the_end_of_a_growing_table() {
    simulate(0..4, |world| async move {
        let (cluster, mut connection) = start(&world, 20).await;
        let report = ask(&mut connection, "SELECT count(*) FROM notes WHERE length(body) = 20");
        assert_eq!(beside_a_growing_table((&world, &cluster), report).await.results, [[[ROWS]]]);
    });
}

async fn ask_for_the_last_row(world: World) {
    let (cluster, mut connection) = start(&world, 20).await;
    let begin = ["SELECT 1", "BEGIN READ ONLY; SELECT count(*) FROM notes"];
    let ask_last = async {
        assert_eq!(ask(&mut connection, begin[world.seed() as usize % 2]).await.error, None);
        ask(&mut connection, "SELECT max(id) FROM notes").await
    };
    let reply = beside_a_growing_table((&world, &cluster), ask_last).await;
    assert_eq!(reply.error, None);
    assert_eq!((reply.results[0][0][0] + 1 - ROWS) % 40, 0);
}

#[test]
fn the_last_row_of_a_growing_table_is_found() {
    simulate(0..4, ask_for_the_last_row);
}

/// No parent shows the way, and the reader is slow, so the last leaf has split again each time that its lock arrives.
async fn chase_the_last_leaf(world: World) {
    // On a hub it would have nothing to chase.
    let (cluster, mut connection) =
        start_with(&world, (20, 8192), |it| it.routing.forwarding = false).await;
    world.force_buggify(UNPOSTED, 1.0);
    let ask_until_outrun = async {
        // A reader that catches up by itself is made slower.
        for lag in 3.. {
            cluster.node(1).overload(lag * MILLISECOND);
            let reply = ask(&mut connection, "SELECT max(id) FROM notes").await;
            assert_eq!(reply.error, None);
            assert_eq!((reply.results[0][0][0] + 1 - ROWS) % 40, 0);
            if world.probe_count("transaction: a leaf outran a reader") > 0 {
                return;
            }
        }
    };
    beside_a_growing_table((&world, &cluster), ask_until_outrun).await;
}

#[test]
fn a_reader_that_the_last_leaf_outruns_takes_a_snapshot() {
    simulate(0..8, chase_the_last_leaf);
}

async fn is_sound(cluster: &SimulatedCluster) -> bool {
    let session = Session::attach(&cluster.world.runtime(), &cluster.deployment, None).await;
    session.unwrap().check(false).await.unwrap().sound
}

/// A pursuit's guesses may by then be free, or parts of another table, or with a member that has died.
#[test]
fn a_pursuit_misses_no_row_while_leaves_merge_and_are_used_again() {
    const READS: [&str; 4] = [
        "SELECT count(*), sum(id) FROM notes WHERE length(body) > 0",
        "SELECT count(*), sum(id) FROM (SELECT id FROM notes ORDER BY id DESC LIMIT 1000000) AS s",
        "SELECT count(*), sum(id) FROM notes WHERE bank >= 0",
        "SELECT count(*), sum(id) FROM (SELECT id FROM notes ORDER BY id LIMIT 1000000) AS s",
    ];
    simulate(0..2, |world| async move {
        let (cluster, mut reader) = start(&world, 20).await;
        let total = "CREATE TABLE total AS SELECT count(*) AS n, sum(id)::bigint AS s FROM notes";
        assert_eq!(ask(&mut reader, total).await.error, None);
        let write = async {
            let mut writer = None;
            for turn in 0.. {
                let first = ROWS + 40 * turn;
                let text = match turn % 12 {
                    5 | 9 => format!(
                        "WITH d AS (DELETE FROM notes WHERE id BETWEEN {first} - 110 AND {first} - 3 RETURNING id) \
                         UPDATE total SET n = n - (SELECT count(*) FROM d), s = s - (SELECT coalesce(sum(id), 0) FROM d)"
                    ),
                    11 if turn % 48 == 47 => "DROP TABLE IF EXISTS other; CREATE TABLE other AS \
                         SELECT i, repeat('y', 1500) FROM generate_series(1, 60) i"
                        .to_owned(),
                    _ => format!(
                        "INSERT INTO notes SELECT i, i, repeat('x', 1500) FROM generate_series({first}, {first} + 39) i; \
                         UPDATE total SET n = n + 40, s = s + 40 * {first} + 780"
                    ),
                };
                let Some(connection) = &mut writer else {
                    world.sleep(50 * MILLISECOND).await;
                    writer = connect(&cluster, 3).await.ok();
                    continue;
                };
                if connection.query(&[text.into()]).await.is_err() {
                    writer = None;
                }
            }
        };
        let crash = async {
            world.sleep(world.random_duration(SECOND / 2..2 * SECOND)).await;
            drop(cluster.node(3).restart());
        };
        let read = async {
            let mut answered = 0;
            for read in READS.iter().cycle().take(12) {
                let text = format!("BEGIN READ ONLY; {read}; SELECT n, s FROM total; COMMIT");
                let reply = ask(&mut reader, &text).await;
                match &reply.results[..] {
                    [.., found, total, _] if reply.error.is_none() => {
                        assert_eq!((found, total.len()), (total, 1), "{read}");
                        answered += 1;
                    }
                    _ => drop(ask(&mut reader, "ROLLBACK").await),
                }
            }
            assert!(answered >= 8, "only {answered} were answered");
            // Beside the writer a check may take long. But it must not cry wolf.
            assert!(world.runtime().timeout(BOUND, is_sound(&cluster)).await.unwrap_or(true));
        };
        tokio::select! {
            biased;
            _ = async { tokio::join!(biased; crash, read) } => {}
            () = write => unreachable!("the keys never end"),
        }
        assert!(is_sound(&cluster).await);
    })
    .assert_reached(&["tree: a reader pursued a row of splits"]);
}
