//! Merges give back the space of retired rows, and take none that somebody may still read.

use conclave_instance::admin::Session;
use conclave_instance::testing::SimulatedCluster;
use conclave_instance::{Settings, Stack, Stop};
use conclave_runtime::Bug;
use conclave_simulator::{World, catch_bug, simulate};

use super::{rows, small_cluster, small_cluster_with};
use crate::drains::{ask, code, connect};
use crate::files::inside;
use crate::run::SECOND;

const CREATE: &str = "CREATE TABLE paid (id bigint PRIMARY KEY, day int NOT NULL, note text) WITH (retention_column = day)";
const ROWS_PER_DAY: i64 = 150;

/// Its keys lie among those of all other days. One row has a long value.
fn pay_for(day: i64) -> String {
    format!(
        "INSERT INTO paid SELECT n * 1000 + {day}, {day}, repeat('x', 20 + (n = 1)::int * 3000) \
         FROM generate_series(1, {ROWS_PER_DAY}) n"
    )
}

async fn entries_in_runs(cluster: &SimulatedCluster) -> i64 {
    let read = |Stack { database, .. }| async move { database.read_manifests().await };
    let manifests = inside(cluster.stack(1).unwrap(), read).await.unwrap().unwrap();
    let runs = manifests.values().flat_map(|manifest| manifest.levels.runs());
    runs.map(|(_, run)| run.meta().digest.entries as i64).sum()
}

#[test]
fn space_stays_flat_over_three_spans_of_retention() {
    const SPAN: i64 = 12;
    simulate(0..3, |world| async move {
        let cluster = small_cluster(&world).await;
        let mut connection = connect(&cluster, 1).await.unwrap();
        rows(&mut connection, CREATE).await;
        for day in 0..4 * SPAN {
            let retire = format!("ALTER TABLE paid SET (retain_from = '{}')", day + 1 - SPAN);
            rows(&mut connection, &pay_for(day)).await;
            rows(&mut connection, &retire).await;
            world.sleep(6 * SECOND).await;
            // A long value has four pieces.
            let (kept, stored) = (SPAN * (ROWS_PER_DAY + 4), entries_in_runs(&cluster).await);
            assert!(stored * 100 <= kept * 115, "on day {day}, {stored} entries for {kept}");
            assert!(day < SPAN || stored * 2 > kept, "on day {day}, the rows are not in runs");
        }
        let count = rows(&mut connection, "SELECT count(note) FROM paid").await;
        assert_eq!(count, [[SPAN * ROWS_PER_DAY]]);
    });
}

async fn a_reader_outlasts_a_rise(world: World) {
    let cluster = small_cluster(&world).await;
    let (mut writer, mut reader) =
        (connect(&cluster, 1).await.unwrap(), connect(&cluster, 2).await.unwrap());
    rows(&mut writer, &format!("{CREATE}; CREATE TABLE other (id int)")).await;
    for day in 0..6 {
        rows(&mut writer, &pay_for(day)).await;
        world.sleep(SECOND).await;
    }
    let mode = ["READ ONLY", "ISOLATION LEVEL REPEATABLE READ"][world.seed() as usize % 2];
    rows(&mut reader, &format!("BEGIN {mode}; SELECT count(*) FROM other")).await;
    rows(&mut writer, "ALTER TABLE paid SET (retain_from = 5)").await;
    rows(&mut writer, "INSERT INTO paid VALUES (1000, 7, repeat('y', 4000))").await;
    world.sleep(10 * SECOND).await;
    let sum = rows(&mut reader, "SELECT count(*), sum(length(note)) FROM paid").await;
    assert_eq!(sum, [[6 * ROWS_PER_DAY, 6 * (20 * ROWS_PER_DAY + 3000)]], "the reader lost rows");
    rows(&mut reader, "COMMIT").await;
    world.sleep(20 * SECOND).await;
    assert!(entries_in_runs(&cluster).await < 2 * ROWS_PER_DAY, "the space did not come back");
}

#[test]
fn a_snapshot_keeps_the_rows_that_are_retired_after_it() {
    simulate(0..4, a_reader_outlasts_a_rise)
        .assert_reached(&["retention: a horizon waited for a snapshot"]);
    catch_bug(Bug("ExpiryIgnoresSnapshots"), 0..4, a_reader_outlasts_a_rise);
}

/// Two members give an idle report up for lack of room, drop the rows that are retired next, and leave.
async fn a_report_is_given_up_unheard(world: World) {
    let mut settings = Settings::varied(&world, 2048);
    settings.routing.forwarding = false;
    settings.transaction.snapshot_memory_bytes = 64 << 10;
    settings.transaction.snapshot_spill_bytes = 0;
    let cluster = small_cluster_with(&world, settings).await;
    world.heal();
    let open = async |id| connect(&cluster, id).await.unwrap();
    let (mut reader, mut writers) = (open(1).await, [open(2).await, open(3).await]);
    let notes =
        "CREATE TABLE notes AS SELECT n, repeat('x', 500) AS body FROM generate_series(1, 400) n";
    rows(&mut writers[0], &format!("{CREATE}; {notes}")).await;
    for day in 0..6 {
        rows(&mut writers[0], &pay_for(day)).await;
        world.sleep(SECOND).await;
    }
    let count = "SELECT count(*) FROM paid";
    rows(&mut reader, &format!("BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; {count}")).await;
    for n in 1..=400 {
        rows(&mut writers[n % 2], &format!("DELETE FROM notes WHERE n = {n}")).await;
    }
    rows(&mut writers[0], "ALTER TABLE paid SET (retain_from = 5)").await;
    world.sleep(20 * SECOND).await;
    for id in [2, 3] {
        match world.chance(0.5) {
            true => cluster.stop(id, Stop::Drain).await,
            false => cluster.node(id).kill(),
        }
        world.sleep(5 * SECOND).await;
    }
    let reply = ask(&mut reader, count).await;
    let is_right = reply.results == [[[6 * ROWS_PER_DAY]]];
    assert!(is_right || matches!(code(&reply), Some("40001" | "72000")), "the reader lost rows");
}

#[test]
fn a_report_that_was_given_up_stays_so_when_its_members_have_gone() {
    simulate(0..6, a_report_is_given_up_unheard)
        .assert_reached(&["snapshot: a dead member may have retired rows"]);
    let failure = catch_bug(Bug("InquestIgnoresHorizons"), 0..6, a_report_is_given_up_unheard);
    assert!(failure.contains("the reader lost rows"), "{failure}");
}

/// Rows that would be kept for long are replaced by older ones, which expire before a merge has met both.
async fn older_rows_replace_newer_ones(world: World) {
    let cluster = small_cluster(&world).await;
    let mut connection = connect(&cluster, 1).await.unwrap();
    rows(&mut connection, CREATE).await;
    for day in 900..912 {
        rows(&mut connection, &pay_for(day)).await;
        world.sleep(SECOND).await;
    }
    for day in 0..12 {
        let replace = format!(
            "DELETE FROM paid WHERE id IN (SELECT n * 1000 + 900 + {day} FROM generate_series(2, 150, 4) n); \
             INSERT INTO paid SELECT n * 1000 + 900 + {day}, {day}, repeat('x', 100) FROM generate_series(2, 150, 4) n; \
             ALTER TABLE paid SET (retain_from = {})",
            day + 1
        );
        rows(&mut connection, &replace).await;
        world.sleep(3 * SECOND).await;
        let count = rows(&mut connection, "SELECT count(*) FROM paid").await;
        assert_eq!(count, [[12 * ROWS_PER_DAY - (day + 1) * 38]], "deleted rows are back");
    }
}

#[test]
fn an_expired_row_goes_on_hiding_the_one_that_it_replaced() {
    simulate(0..4, older_rows_replace_newer_ones);
    let failure = catch_bug(Bug("ExpiryLeavesNoTombstone"), 0..20, older_rows_replace_newer_ones);
    assert!(failure.contains("deleted rows are back"), "{failure}");
}

/// An index loses an entry for each update of its column, so its tree passes for a queue.
#[test]
fn the_retired_entries_of_an_index_whose_column_is_updated_are_freed() {
    const SPAN: i64 = 2;
    simulate(0..3, |world| async move {
        let cluster = small_cluster(&world).await;
        let mut connection = connect(&cluster, 1).await.unwrap();
        rows(&mut connection, &format!("{CREATE}; CREATE INDEX ON paid (note)")).await;
        for day in 0..20 {
            for n in 0..ROWS_PER_DAY / 5 {
                let id = day * 1000 + n;
                rows(&mut connection, &format!("INSERT INTO paid VALUES ({id}, {day}, 'due')"))
                    .await;
                rows(&mut connection, &format!("UPDATE paid SET note = 'paid' WHERE id = {id}"))
                    .await;
            }
            let retire = format!("ALTER TABLE paid SET (retain_from = '{}')", day + 1 - SPAN);
            rows(&mut connection, &retire).await;
            world.sleep(3 * SECOND).await;
        }
        world.sleep(20 * SECOND).await;
        let kept = SPAN * ROWS_PER_DAY / 5;
        let by_index = "SELECT count(*) FROM paid WHERE note = 'paid'";
        assert_eq!(rows(&mut connection, by_index).await, [[kept]]);
        let session = Session::attach(&world.runtime(), &cluster.deployment, None).await;
        let check = session.unwrap().check(false).await.unwrap();
        assert!(check.sound);
        assert!(check.entries < 5 * kept as u64, "{} entries for {kept} rows", check.entries);
    });
}
