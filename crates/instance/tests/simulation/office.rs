//! The back office beside small transactions, under faults: purges into an archive, large updates and
//! inserts, summaries, indexes and constraints, with thresholds so low that they are all bulk transactions.
//!
//! Units only move between rows, or are minted and counted. A clock ticks, and each tick notes how many
//! summaries it saw, as each summary notes the clock. Together they must have one serial order.

use conclave_instance::admin::Session;
use conclave_instance::testing::SimulatedCluster;
use conclave_runtime::Bug;
use conclave_simulator::{World, catch_bug, catch_bug_by, simulate};

use crate::client::{Client, Form, Outcome};
use crate::connection::Statement;
use crate::disks;
use crate::drains::{self, ask, code, connect};
use crate::faults::Faults;
use crate::ledger::Ledger;
use crate::run::{PATIENCE, Run, SECOND, Trouble};
use crate::shape::Shape;
use crate::shelves::TOO_LARGE;

/// The rows up to here are old, and so rarely touched. There are as many recent ones.
const OLD: i64 = 120;
const EXPECTED: &[&str] = &[TOO_LARGE, "53200", "23503"];

const SCHEMA: &str = "
    CREATE TABLE items (id bigint PRIMARY KEY, units bigint, tag bigint, pad text);
    CREATE INDEX items_by_units ON items (units);
    CREATE TABLE archive (id bigint PRIMARY KEY, units bigint, tag bigint, pad text);
    CREATE TABLE notes (item bigint PRIMARY KEY REFERENCES items);
    CREATE TABLE mint AS SELECT 2400::bigint AS units;
    CREATE TABLE clock AS SELECT 0::bigint AS now;
    CREATE TABLE ticks (tick bigint PRIMARY KEY, summaries bigint);
    CREATE TABLE summaries (number bigint PRIMARY KEY, tick bigint, excess bigint);
    INSERT INTO items SELECT g, 10, g, repeat('x', CASE WHEN g % 50 = 7 THEN 3000 ELSE 150 END)
        FROM generate_series(1, 240) g;
    CREATE PROCEDURE pass(giver bigint, taker bigint) LANGUAGE plpgsql AS $$
    DECLARE one bigint; other bigint;
    BEGIN
        SELECT tag INTO one FROM items WHERE id = giver;
        SELECT tag INTO other FROM items WHERE id = taker;
        IF one <> other THEN
            UPDATE items SET units = units - 1, tag = NULL WHERE id = giver;
            UPDATE items SET units = units + 1, tag = one WHERE id = taker;
            UPDATE items SET tag = other WHERE id = giver;
        END IF;
    END $$";

const EXCESS: &str =
    "(SELECT sum(units) FROM items) + (SELECT coalesce(sum(units), 0) FROM archive)
    - (SELECT units FROM mint)";

const ALTERATIONS: &[&str] = &[
    "DROP INDEX items_by_units; CREATE INDEX items_by_units ON items (units)",
    "CREATE UNIQUE INDEX IF NOT EXISTS items_by_tag ON items (tag)",
    "DROP INDEX IF EXISTS items_by_tag",
    "ALTER TABLE items DROP CONSTRAINT IF EXISTS sane, ADD CONSTRAINT sane CHECK (units < 100000)",
    "ALTER TABLE notes DROP CONSTRAINT notes_item_fkey, ADD FOREIGN KEY (item) REFERENCES items",
];

fn large_work(run: &Run) -> String {
    let old = format!("id <= {OLD} AND id % 3 <> {}", run.below(3));
    let shift = |from, to| {
        format!(
            "WITH gone AS (DELETE FROM {from} WHERE {old} RETURNING *) INSERT INTO {to} SELECT * FROM gone"
        )
    };
    match run.below(12) {
        0 | 1 => shift("items", "archive"),
        2 | 3 => shift("archive", "items"),
        4 => format!(
            "INSERT INTO items SELECT * FROM archive WHERE {old}; DELETE FROM archive WHERE {old};
             UPDATE items SET pad = pad || 'y' WHERE id = 7"
        ),
        5 | 6 => format!(
            "WITH raised AS (UPDATE items SET units = units + 1, pad = reverse(pad) WHERE {old} RETURNING 1)
             UPDATE mint SET units = units + (SELECT count(*) FROM raised)"
        ),
        7 | 8 => format!(
            "INSERT INTO summaries SELECT (SELECT count(*) + 1 FROM summaries), (SELECT now FROM clock), {EXCESS}"
        ),
        _ => (*run.world.choose(ALTERATIONS)).to_owned(),
    }
}

fn small_work(run: &Run) -> String {
    let item = || {
        if run.world.chance(0.04) { 1 + run.below(OLD) } else { OLD + 1 + run.below(OLD) }
    };
    match run.below(8) {
        0 | 1 => "UPDATE clock SET now = now + 1;
            INSERT INTO ticks SELECT now, (SELECT count(*) FROM summaries) FROM clock"
            .to_owned(),
        2 => format!("DELETE FROM notes; INSERT INTO notes VALUES ({})", item()),
        _ => format!("CALL pass({}, {})", item(), item()),
    }
}

async fn work(run: Run, pause: std::time::Duration, draw: fn(&Run) -> String) {
    let mut client = Client::new(&run, None, EXPECTED);
    while run.think(pause).await {
        let form = *run.world.choose(&[Form::Message, Form::Message, Form::Interactive]);
        let text = draw(&run);
        let statements = Vec::from_iter(text.split(';').map(|it| Statement::from(it.to_owned())));
        client.transact(form, &statements).await;
    }
}

/// Reads on a snapshot, and one old row without.
async fn audit(run: Run) {
    let mut client = Client::new(&run, None, EXPECTED);
    while run.think(SECOND / 4).await {
        let id = 1 + run.below(OLD);
        let question = match run.below(3) {
            0 => format!("SELECT {EXCESS}"),
            _ => format!(
                "SELECT (SELECT count(*) FROM items WHERE id = {id}) + (SELECT count(*) FROM archive WHERE id = {id}) - 1"
            ),
        };
        if client.transact(Form::Message, &[question.clone().into()]).await == Outcome::Committed {
            assert_eq!(client.results.concat(), [[0]], "the books are wrong: {question}");
        }
    }
}

async fn verify(run: &Run) {
    let questions = [
        format!(
            "SELECT {EXCESS}, count(*) - 240, count(DISTINCT id) - 240, count(DISTINCT tag) - 240
            FROM (SELECT * FROM items UNION ALL SELECT * FROM archive) every"
        ),
        "SELECT number, tick, excess FROM summaries".to_owned(),
        "SELECT tick, summaries FROM ticks".to_owned(),
    ];
    let stored = Client::new(run, None, &[]).patient().insist(&questions.map(Into::into)).await;
    assert_eq!(stored[0], [[0, 0, 0, 0]], "the books are wrong");
    for summary in &stored[1] {
        assert_eq!(summary[2], 0, "the books are wrong in a summary");
        for tick in &stored[2] {
            let agree = (tick[1] >= summary[0]) == (summary[1] < tick[0]);
            assert!(agree, "no serial order has summary {summary:?} and tick {tick:?}");
        }
    }
}

async fn the_office_is_struck(world: World) {
    let shape = Shape::draw(&world);
    the_office_is_struck_in(world, shape, false).await;
}

async fn the_office_is_struck_in(world: World, mut shape: Shape, awaits_an_ingested_run: bool) {
    shape.layout.instances = shape.layout.instances.min(3);
    shape.accounts = 12;
    shape.settings.transaction.long_read_leaves = 1;
    let sql = &mut shape.settings.sql;
    sql.load_threshold_bytes = *world.choose(&[4, 4, 1024]) << 10;
    let awaits_an_ingested_run = awaits_an_ingested_run && sql.load_threshold_bytes < 1 << 20;
    (sql.small_table_rows, sql.deadlock_timeout) = (*world.choose(&[1, 20]), SECOND);
    let cluster =
        SimulatedCluster::start_with(&world, shape.layout.clone(), shape.settings.clone()).await;
    let run = Run::new(cluster, shape);
    let ledger = world.within(PATIENCE, Ledger::open(&run)).await;
    let mut founder = Client::new(&run, None, &[]).patient();
    world.within(PATIENCE, founder.insist(&[SCHEMA.to_owned().into()])).await;

    let mut clients = vec![run.runtime.spawn_owned(audit(run.clone()))];
    for _ in 0..2 {
        clients.push(run.runtime.spawn_owned(work(run.clone(), SECOND, large_work)));
        clients.push(run.runtime.spawn_owned(work(run.clone(), SECOND / 20, small_work)));
    }
    if awaits_an_ingested_run {
        world.until(PATIENCE, || world.probe_count("transaction: patches were listed") > 0).await;
    }
    let _operator = disks::start_operator(&run);
    match world.chance(0.5) {
        true => Faults::new(&ledger).strike().await,
        false => world.sleep(10 * SECOND).await,
    }
    world.heal_and_demand(PATIENCE, run.settle_down()).await;
    run.stop();
    disks::await_all(&run, clients).await;
    world.within(PATIENCE, verify(&run)).await;
    if run.expects(Trouble::Corruption) {
        world.within(PATIENCE, run.check(true)).await;
    }
    world.within(PATIENCE, run.check(false)).await;
}

#[test]
fn large_work_has_a_serial_order_beside_small() {
    simulate(0..16, the_office_is_struck).assert_reached(&[
        "sql: a draft caught up",
        "sql: a draft took its place at its snapshot",
        "sql: an index that is being built caught up",
        "transaction: patches were listed",
    ]);
}

#[test]
fn large_work_has_a_serial_order_on_the_homes_of_ranges() {
    let strike = |awaits_an_ingested_run| {
        simulate(0..8, move |world| {
            let shape = Shape::draw(&world).with_ranges(&world);
            the_office_is_struck_in(world, shape, awaits_an_ingested_run)
        })
    };
    strike(false).assert_reached(&[crate::tenants::SIDE_BY_SIDE]);
    strike(true).assert_reached(&["transaction: patches were listed"]);
}

#[test]
fn a_bulk_transaction_that_ignores_changes_is_caught() {
    catch_bug(Bug("DraftIgnoresChanges"), 0..100, the_office_is_struck);
}

#[test]
fn a_hold_that_admits_readers_is_caught() {
    catch_bug_by(Bug("HoldsAdmitReaders"), &["no serial order"], 0..100, the_office_is_struck);
}

/// L9.
#[test]
fn each_way_of_listing_an_ingested_run_wrongly_is_caught() {
    for bug in [
        Bug("PatchOverUnflushedLeaves"),
        Bug("IngestSkipsEntries"),
        Bug("IgnorePatches"),
        Bug("SnapshotsIgnorePatches"),
    ] {
        catch_bug(bug, 0..100, the_office_is_struck);
    }
}

/// Each statement sees what the earlier ones have ingested, and nothing that was undone.
#[test]
fn ingested_runs_and_single_writes_follow_each_other_in_one_transaction() {
    simulate(0..2, |world| async move {
        let cluster = drains::start(&world, 2).await;
        let (mut own, mut other) = (connect(&cluster, 1).await.unwrap(), connect(&cluster, 2).await.unwrap());
        let fill = |first: i64| {
            format!("INSERT INTO t SELECT g, g, 1, repeat('x', CASE WHEN g % 100 = 0 THEN 5000 ELSE 200 END)
                FROM generate_series({first}, {first} + 2499) g")
        };
        let sums = "SELECT count(*), sum(n), (SELECT count(*) FROM t WHERE n = 2) FROM t";
        let steps = [
            ("CREATE TABLE t (id int PRIMARY KEY, tag int UNIQUE, n int, pad text); CREATE INDEX ON t (n)", None),
            (&fill(1), None),
            ("BEGIN; UPDATE t SET n = 2 WHERE id = 1", None),
            (&fill(2501), Some([5000, 5001, 1])),
            ("UPDATE t SET n = n + 1, pad = 'y' WHERE id < 4001", Some([5000, 9001, 3999])),
            ("DELETE FROM t WHERE id = 3000; SAVEPOINT s", Some([4999, 8999, 3998])),
            ("DELETE FROM t WHERE id > 10", Some([10, 21, 9])),
            ("ROLLBACK TO s", Some([4999, 8999, 3998])),
            ("DELETE FROM t WHERE id BETWEEN 2 AND 2000", Some([3000, 5001, 1999])),
        ];
        for (step, expected) in steps {
            assert_eq!(ask(&mut own, step).await.error, None, "{step}");
            if let Some(expected) = expected {
                assert_eq!(ask(&mut own, sums).await.results, [[expected]], "{step}");
            }
        }
        assert_eq!(code(&ask(&mut own, &format!("SAVEPOINT s; {}", fill(4000))).await), Some("23505"));
        assert_eq!(ask(&mut other, sums).await.results, [[[2500, 2500, 0]]]);
        assert_eq!(ask(&mut own, "ROLLBACK TO s; COMMIT").await.error, None);
        assert_eq!(ask(&mut other, sums).await.results, [[[3000, 5001, 1999]]]);
        let session = Session::attach(&world.runtime(), &cluster.deployment, None).await;
        assert_eq!(session.unwrap().check(false).await.unwrap().problems.len(), 0);
    })
    .assert_reached(&["transaction: patches were listed"]);
}

/// An index outlives an unrelated table that takes its identifier, and stops no writer before its commit.
#[test]
fn an_open_index_build_stops_nobody_and_catches_up() {
    simulate(0..2, |world| async move {
        let cluster = drains::start(&world, 2).await;
        let (mut own, mut other) =
            (connect(&cluster, 1).await.unwrap(), connect(&cluster, 2).await.unwrap());
        let create = "CREATE TABLE t AS SELECT g AS id, g AS tag FROM generate_series(1, 3000) g";
        for step in [create, "BEGIN; CREATE UNIQUE INDEX by_tag ON t (tag)"] {
            assert_eq!(ask(&mut own, step).await.error, None);
        }
        let meanwhile = "CREATE TABLE u (id int PRIMARY KEY); UPDATE t SET tag = 3001 - tag WHERE id IN (1, 3000);
            INSERT INTO t VALUES (0, 0)";
        assert_eq!(ask(&mut other, meanwhile).await.error, None);
        let builds = world.probe_count("sql: a draft caught up");
        assert_eq!(ask(&mut own, "COMMIT").await.error, None);
        assert_eq!(world.probe_count("sql: a draft caught up"), builds + 1);
        assert_eq!(world.probe_count("sql: the catalog changed under a draft"), 0);
        let questions = "SELECT id FROM t WHERE tag IN (0, 1) ORDER BY 1;
            SELECT count(*) - count(DISTINCT oid) FROM pg_class";
        assert_eq!(ask(&mut other, questions).await.results.concat(), [[0], [3000], [0]]);
    });
}

/// While the large statement waits for its commit, another transaction makes one small change.
#[test]
fn a_bulk_transaction_commits_unless_a_change_concerns_it() {
    const SCHEMA: &str = "DROP TABLE IF EXISTS t, child, parent;
        CREATE TABLE parent (id int PRIMARY KEY, n int); CREATE TABLE t (id int PRIMARY KEY, n int);
        INSERT INTO parent VALUES (0, 0), (1, 0), (2, 0); CREATE TABLE child (id int REFERENCES t);
        INSERT INTO t SELECT g, g % 2 FROM generate_series(1, 6000) g";
    let (purge, key) =
        ("DELETE FROM t WHERE n + 0 = 0", "ALTER TABLE t ADD FOREIGN KEY (n) REFERENCES parent");
    let cases = [
        (purge, "INSERT INTO t VALUES (0, 1); INSERT INTO child VALUES (1)", true),
        (purge, "INSERT INTO t VALUES (0, 0)", false),
        (purge, "UPDATE t SET n = 0 WHERE id = 1", false),
        (purge, "INSERT INTO child VALUES (2)", false),
        ("ALTER TABLE t ADD CHECK (n < 2)", "INSERT INTO t VALUES (0, 1)", true),
        ("ALTER TABLE t ADD CHECK (n < 2)", "INSERT INTO t VALUES (0, 2)", false),
        (key, "INSERT INTO t VALUES (0, 2); UPDATE parent SET n = 1", true),
        (key, "INSERT INTO t VALUES (0, 3)", false),
        (key, "DELETE FROM parent WHERE id = 1", false),
        ("CREATE UNIQUE INDEX ON t ((abs(id)))", "INSERT INTO t VALUES (-1, 0)", false),
    ];
    simulate(0..2, move |world| async move {
        let cluster = drains::start(&world, 2).await;
        let (mut own, mut other) =
            (connect(&cluster, 1).await.unwrap(), connect(&cluster, 2).await.unwrap());
        for (large, small, commits) in cases {
            for step in [SCHEMA, "BEGIN", large] {
                assert_eq!(ask(&mut own, step).await.error, None, "{step}");
            }
            assert_eq!(world.within(SECOND, ask(&mut other, small)).await.error, None);
            let reply = ask(&mut own, "COMMIT").await;
            assert_eq!(code(&reply), (!commits).then_some("40001"), "{large}, then {small}");
        }
    })
    .assert_reached(&["sql: a change concerned a watch"]);
}
