//! A change of schema ends the attempts that have used what it changes, and no others.

use std::cell::Cell;
use std::time::Duration;

use conclave_runtime::Bug;
use conclave_session::{Engine, Request};
use conclave_simulator::{World, catch_bug, simulate};
use conclave_transaction::testing::Cluster;

use crate::connection::{Connection, extended};
use crate::{Settings, assert_sound, connect, small_settings};

const RENEWED: &str = "transaction: a premise was renewed";

const SCHEMA: &str = "
    CREATE TABLE accounts (id int PRIMARY KEY, balance int);
    CREATE TABLE payments (id serial PRIMARY KEY, account int REFERENCES accounts, amount int);
    CREATE TABLE other (id int PRIMARY KEY, n int, filler text);
    CREATE FUNCTION fee() RETURNS int LANGUAGE sql AS 'SELECT 1';
    CREATE VIEW rate AS SELECT 1 AS rate;
    CREATE PROCEDURE pay(int) LANGUAGE plpgsql AS $$ BEGIN
        UPDATE accounts SET balance = balance - fee() * (SELECT rate FROM rate) WHERE id = $1;
        INSERT INTO payments SELECT -1 - count(*), $1, 1 FROM payments;
    END $$;
    CREATE SCHEMA first; CREATE ROLE bank LOGIN; GRANT SELECT, UPDATE ON accounts TO bank;
    INSERT INTO accounts VALUES (1, 100), (2, 100);
    INSERT INTO other SELECT n, 0, repeat('x', 100) FROM generate_series(1, 3000) n";

/// It changes no leaf, so only the table's version tells of it.
const INGESTED_RUN: &str = "UPDATE other SET n = 1, filler = repeat('y', 200) WHERE id > 1";

const UNRELATED: [&str; 9] = [
    "CREATE TEMPORARY TABLE scratch (x int)",
    "DROP TABLE scratch",
    "BEGIN; LOCK other; COMMIT",
    INGESTED_RUN,
    "CREATE INDEX ON other (n)",
    "ALTER TABLE other ADD COLUMN more int",
    "CREATE ROLE auditor; GRANT SELECT ON other TO auditor",
    "CREATE FUNCTION tax() RETURNS int LANGUAGE sql AS 'SELECT 2'",
    "DROP TABLE other",
];

async fn start(world: &World, settings: Settings) -> (Cluster<Engine>, Connection, Connection) {
    let cluster = super::start_with(world, settings, conclave_transaction::Settings::small()).await;
    let (mut a, b) = (connect(&cluster, 1).await, connect(&cluster, 2).await);
    a.run(SCHEMA).await;
    (cluster, a, b)
}

/// It cannot be replayed, so any conflict would be an error.
#[test]
fn an_open_transaction_outlives_every_change_of_other_objects() {
    simulate(0..6, |world| async move {
        let settings = Settings { replay_bytes: 0, ..small_settings() };
        let (cluster, mut a, mut b) = start(&world, settings).await;
        a.run("BEGIN; SET LOCAL lock_timeout = '1min'; CALL pay(1)").await;
        for change in UNRELATED {
            b.run(change).await;
            let before = world.probe_count(RENEWED);
            assert_eq!(a.query("CALL pay(1)").await.err(), None, "after {change}");
            assert!(world.probe_count(RENEWED) > before, "{change} is no change of schema");
        }
        assert!(world.probe_count("sql: made a patch of a large change") > 0);
        a.run("COMMIT").await;
        assert_eq!(
            b.run("SELECT min(balance), (SELECT count(*) FROM payments) FROM accounts").await,
            "90|10"
        );
        assert_sound(&cluster, 1).await;
    });
}

/// Each has what an open transaction does, what another then commits, how the first goes on, and what it is told.
const RELATED: [[&str; 4]; 10] = [
    [
        "CALL pay(1)",
        "CREATE OR REPLACE FUNCTION fee() RETURNS int LANGUAGE sql AS 'SELECT 5'",
        BALANCE,
        "95",
    ],
    ["CALL pay(1)", "CREATE OR REPLACE VIEW rate AS SELECT 7 AS rate", BALANCE, "93"],
    [
        "SET search_path = first, public; CALL pay(1)",
        "CREATE VIEW first.rate AS SELECT 3 AS rate",
        BALANCE,
        "97",
    ],
    [
        "DO $$ BEGIN EXECUTE 'CALL pay(1)'; END $$",
        "CREATE OR REPLACE FUNCTION fee() RETURNS int LANGUAGE sql AS 'SELECT 1 / (count(*) * 0)::int FROM rate'",
        BALANCE,
        "40001",
    ],
    [
        "SET ROLE bank; UPDATE accounts SET balance = 0",
        "REVOKE UPDATE ON accounts FROM bank",
        BALANCE,
        "40001",
    ],
    [
        "SET ROLE bank; SELECT 1",
        "ALTER ROLE bank SUPERUSER",
        "SELECT n FROM other WHERE id = 1",
        "0",
    ],
    [
        "DELETE FROM accounts WHERE id = 2",
        "CREATE TABLE cards (account int REFERENCES accounts); INSERT INTO cards VALUES (1)",
        "DELETE FROM accounts",
        "23503",
    ],
    ["SELECT count(*) FROM pg_class", "CREATE TABLE cards ()", BALANCE, "40001"],
    ["SELECT n FROM other WHERE id = 300", INGESTED_RUN, BALANCE, "40001"],
    [
        "CALL pay(1); INSERT INTO payments VALUES (0, 1, fee())",
        "CREATE OR REPLACE FUNCTION fee() RETURNS int LANGUAGE sql AS 'SELECT 5'",
        BALANCE,
        "40001",
    ],
];

const BALANCE: &str = "SELECT balance FROM accounts WHERE id = 1";

async fn answer(connection: &mut Connection, text: &str) -> String {
    connection.query(text).await.map_or_else(|error| error[..5].to_owned(), |rows| rows.concat())
}

async fn what_was_used_changes(world: World) {
    let [first, change, next, expected] = RELATED[world.seed() as usize % RELATED.len()];
    let (_cluster, mut a, mut b) = start(&world, small_settings()).await;
    // Otherwise a replay that writes other rows fails, which says less.
    a.run("SET defer_updates = on").await;
    a.run(&format!("BEGIN; {first}")).await;
    b.run(change).await;
    let read = answer(&mut a, "SELECT 0 FROM accounts WHERE id = 0").await;
    let told = if read.is_empty() { answer(&mut a, next).await } else { read };
    assert_eq!(told, expected, "{first}, and then {change}");
}

#[test]
fn an_open_transaction_notices_every_change_of_what_it_has_used() {
    simulate(0..2 * RELATED.len() as u64, what_was_used_changes);
    catch_bug(Bug("SchemaChangesAreIgnored"), 0..RELATED.len() as u64, what_was_used_changes);
}

/// It has seen a row from after the change, so it must not be shown the schema from before.
async fn what_has_changed_is_used(world: World) {
    let cases = [
        ["CREATE TABLE cards ()", "SELECT count(*) FROM cards", "0"],
        ["CREATE OR REPLACE VIEW rate AS SELECT 7 AS rate", "SELECT * FROM rate", "7"],
        [INGESTED_RUN, "SELECT n FROM other WHERE id = 300", "1"],
        ["TRUNCATE other", "SELECT count(*) FROM other WHERE id = 300", "0"],
        ["ALTER TABLE other ADD CHECK (n < 5)", "INSERT INTO other VALUES (0, 9)", "23514"],
    ];
    let [change, next, expected] = cases[world.seed() as usize % cases.len()];
    let (_cluster, mut a, mut b) = start(&world, small_settings()).await;
    a.run("BEGIN; SET LOCAL lock_timeout = '1min'; SELECT * FROM accounts WHERE id = 2").await;
    b.run(change).await;
    b.run("UPDATE accounts SET balance = 50 WHERE id = 1").await;
    let before = world.probe_count(RENEWED);
    assert_eq!(a.run(BALANCE).await, "50");
    assert!(world.probe_count(RENEWED) > before);
    assert_eq!(answer(&mut a, next).await, expected, "after {change}");
}

#[test]
fn a_transaction_that_has_outlived_a_change_sees_it_when_it_comes_to_matter() {
    simulate(0..10, what_has_changed_is_used);
    catch_bug(Bug("PremiseIsJudgedOnce"), 0..5, what_has_changed_is_used);
}

#[test]
fn a_change_of_schema_is_numbered_after_the_holds_that_its_transaction_has_outlived() {
    simulate(0..4, |world| async move {
        let (cluster, mut a, mut b) = start(&world, small_settings()).await;
        a.run(&format!("BEGIN; SET LOCAL lock_timeout = '1min'; {BALANCE}")).await;
        b.run(["BEGIN; LOCK other; COMMIT", INGESTED_RUN][world.seed() as usize % 2]).await;
        let before = world.probe_count(RENEWED);
        a.run(BALANCE).await;
        assert!(world.probe_count(RENEWED) > before);
        a.run("CREATE OR REPLACE VIEW rate AS SELECT 7 AS rate; COMMIT").await;
        assert_eq!([a.run("TABLE rate").await, b.run("TABLE rate").await], ["7", "7"]);
        assert_sound(&cluster, 1).await;
    });
}

#[test]
fn payments_stay_whole_while_their_own_and_other_tables_keep_changing() {
    simulate(0..8, |world| async move {
        let (cluster, mut a, _) = start(&world, small_settings()).await;
        let (is_over, paid) = (Cell::new(false), Cell::new(0));
        let pause =
            || world.sleep(world.random_duration(Duration::ZERO..Duration::from_millis(20)));
        let pay = async |node| {
            let mut client = connect(&cluster, node).await;
            let call = format!("CALL pay({node})");
            while !is_over.get() {
                for text in ["BEGIN", &call, &call, "COMMIT", &call] {
                    client.run(text).await;
                    pause().await;
                }
                paid.set(paid.get() + 3);
            }
        };
        let change = async {
            for change in UNRELATED {
                for text in [change, "CREATE INDEX ON payments (amount)"] {
                    a.run(text).await;
                    pause().await;
                }
            }
            is_over.set(true);
        };
        futures::future::join3(pay(1), pay(2), change).await;
        let sums =
            a.run("SELECT 200 - sum(balance), (SELECT count(*) FROM payments) FROM accounts").await;
        assert_eq!(sums, format!("{0}|{0}", paid.get()));
        assert_sound(&cluster, 2).await;
    });
}

const TAKEN: &str = "sql: a hub took work that was planned by an older catalog";

/// A connection to the hub, and one to an instance that forwards work on `accounts` and has nothing else to do.
async fn hub_and_origin(world: &World) -> (Cluster<Engine>, Connection, Connection) {
    world.configure(|settings| settings.buggify = false);
    let (cluster, mut a, mut b) = start(world, small_settings()).await;
    while world.probe_count("sql: forwarded a whole transaction") < 20 {
        a.run(TOUCH).await;
        b.run(TOUCH).await;
        world.sleep(Duration::from_millis(2)).await;
    }
    let first = cluster.next_life(1).await.layers;
    let is_hub = first.router().owners() == [first.database().me()];
    if is_hub { (cluster, a, b) } else { (cluster, b, a) }
}

const TOUCH: &str = "UPDATE accounts SET balance = balance + 1 WHERE id = 2";

async fn the_origin_is_behind(world: World) {
    let (_cluster, mut hub, mut origin) = hub_and_origin(&world).await;
    hub.run("CREATE TEMPORARY TABLE scratch (x int); ALTER TABLE other ADD COLUMN more int").await;
    let counts = || [TAKEN, "sql: a hub declined a transaction"].map(|it| world.probe_count(it));
    let [taken, declined] = counts();
    for _ in 0..2 {
        origin.run(TOUCH).await;
        world.sleep(Duration::from_millis(50)).await;
    }
    assert_eq!(counts(), [taken + 1, declined], "the second finds its instance up to date");

    let all = "UPDATE accounts SET balance = 7 WHERE id = 2 RETURNING *";
    origin.run(all).await;
    hub.run("ALTER TABLE accounts ADD COLUMN owner text DEFAULT 'us'").await;
    let [taken, declined] = counts();
    assert_eq!(origin.run(all).await, "2|7|us");
    assert_eq!(counts(), [taken, declined + 1], "its origin has described two columns");

    hub.run("ALTER TABLE other DROP COLUMN more").await;
    let [parse, ..] = extended("SELECT more FROM other", &[], 0);
    let requests = extended(TOUCH, &[], 0).into_iter().chain([parse, Request::Sync]);
    assert!(origin.send(requests).await.is_err_and(|it| it.starts_with("42703")));
}

#[test]
fn a_hub_declines_only_the_work_whose_objects_have_changed() {
    simulate(0..6, the_origin_is_behind);
    catch_bug(Bug("HubTrustsOldPlans"), 0..2, the_origin_is_behind);
}

#[test]
fn a_transaction_on_the_hub_prepares_nothing_by_a_schema_that_it_has_outlived() {
    let coverage = simulate(0..6, |world| async move {
        let (_cluster, mut hub, mut origin) = hub_and_origin(&world).await;
        let touch = format!("{TOUCH} RETURNING id");
        origin.run(&format!("BEGIN; {touch}")).await;
        hub.run(
            "ALTER TABLE other DROP COLUMN filler; UPDATE accounts SET balance = 50 WHERE id = 1",
        )
        .await;
        assert_eq!(origin.run(BALANCE).await, "50");
        let prepare = |text| extended(text, &[], 0).into_iter().take(1).chain([Request::Sync]);
        if world.seed().is_multiple_of(2) {
            origin.send(prepare("SELECT n FROM other")).await.unwrap();
            origin.run(&touch).await;
        }
        assert!(
            origin
                .send(prepare("SELECT filler FROM other"))
                .await
                .is_err_and(|it| it.starts_with("42703"))
        );
    });
    coverage.assert_reached(&[crate::remote_sessions::MOVED, RENEWED]);
}

#[test]
fn a_batch_outlives_a_change_of_another_table() {
    simulate(0..4, |world| async move {
        let (cluster, mut hub, mut origin) = hub_and_origin(&world).await;
        let insert = "INSERT INTO other SELECT -n FROM generate_series(1, 100) n";
        origin.run(&format!("BEGIN; SET LOCAL lock_timeout = '1min'; {insert}")).await;
        hub.run("CREATE TABLE cards ()").await;
        let counts = || {
            ["sql: the hub judged a batch", "sql: replayed an interactive transaction"]
                .map(|it| world.probe_count(it))
        };
        let [judged, replayed] = counts();
        origin.run("COMMIT").await;
        assert_eq!(counts(), [judged + 2, replayed]);
        assert_eq!(hub.run("SELECT count(*) FROM other WHERE id < 0").await, "100");
        assert_sound(&cluster, 1).await;
    });
}
