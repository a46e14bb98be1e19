//! Under all faults, beside the ledger: a table with a horizon answers just as its twin does, whose old rows
//! are deleted. Every transaction puts each question to both, and so is its own oracle.

use conclave_simulator::{World, simulate};
use futures::future::join_all;

use crate::client::{Client, Form, Outcome};
use crate::connection::Statement;
use crate::faults::Faults;
use crate::run::{MILLISECOND, PATIENCE, Run, SECOND, scenario_with};
use crate::shape::Shape;

/// Few enough for keys to be sent again on both sides of the horizon.
const KEYS: i64 = 600;

const KEY_WAS_KEPT: &str = "test: a key that was kept was refused";
const KEY_WAS_RETIRED: &str = "test: a key that had been retired was taken again";

const SCHEMA: &str = "
    CREATE TABLE IF NOT EXISTS aged (id bigint PRIMARY KEY, token bigint UNIQUE, day bigint NOT NULL, amount bigint, note text)
        WITH (retention_column = day);
    CREATE INDEX IF NOT EXISTS aged_amount ON aged (amount);
    CREATE TABLE IF NOT EXISTS twin (id bigint PRIMARY KEY, token bigint UNIQUE, day bigint NOT NULL, amount bigint, note text);
    CREATE TABLE IF NOT EXISTS retired (id bigint PRIMARY KEY);
    CREATE TABLE IF NOT EXISTS horizon (id bigint PRIMARY KEY, first bigint);
    INSERT INTO horizon VALUES (1, 0) ON CONFLICT DO NOTHING";

const SUMS: &str = "SELECT count(*), coalesce(sum(id * day + amount + length(note)), $1) FROM {}";
const SEND: &str = "INSERT INTO {} SELECT $1, -$1, first + $1 % 4, 1, repeat('x', ($1 % 16 = 0)::int * 3000) FROM horizon
    ON CONFLICT DO NOTHING RETURNING (SELECT count(*) FROM retired WHERE retired.id = $1)";

const QUESTIONS: &[&str] = &[
    SEND,
    SEND,
    SEND,
    "INSERT INTO {} SELECT n, -n, first + (n + $1) % 4, n % 5, repeat('x', 30) FROM horizon, generate_series($1, $1 + 60, 3) n
        ON CONFLICT DO NOTHING RETURNING id",
    "SELECT day, length(note) FROM {} WHERE id = $1",
    "SELECT id FROM {} WHERE token <= 0 - $1 ORDER BY token DESC LIMIT 3",
    "SELECT count(*) FROM {} WHERE amount = $1 % 5",
    "UPDATE {} SET amount = amount + 1 WHERE id BETWEEN $1 AND $1 + 8 RETURNING id, amount",
    "DELETE FROM {} WHERE id = $1 RETURNING day",
    SUMS,
];

fn to_both(question: &str, key: i64) -> [Statement; 2] {
    ["twin", "aged"].map(|table| {
        Statement::new(&question.replace("{}", table).replace("$1", "$1::bigint"), &[key])
    })
}

fn require_agreement(client: &Client, question: &str) {
    if let [twin, aged] = &client.results[..] {
        assert_eq!(twin, aged, "the tables differ in {question}");
    }
}

async fn keep_asking(run: Run) {
    let mut client = Client::new(&run, None, &["25P03"]);
    while run.think(100 * MILLISECOND).await {
        let question = *run.world.choose(QUESTIONS);
        client.transact(*run.world.choose(Form::ALL), &to_both(question, run.below(KEYS))).await;
        require_agreement(&client, question);
        match client.results.get(1).filter(|_| question == SEND).map(|rows| rows.first()) {
            Some(None) => run.runtime.probe(KEY_WAS_KEPT),
            Some(Some(row)) if row[0] > 0 => run.runtime.probe(KEY_WAS_RETIRED),
            _ => {}
        }
    }
}

/// Horizons rise, and merges run, between its two questions.
async fn keep_reporting(run: Run) {
    let mut client = Client::new(&run, None, &[]);
    while run.think(4 * SECOND).await {
        let [twin, aged] = to_both(SUMS, 0);
        let report = async {
            client.begin().await?;
            client.step(&Statement::new("SET TRANSACTION READ ONLY", &[])).await?;
            client.results.clear();
            client.step(&twin).await?;
            run.sleep_up_to(3 * SECOND).await;
            client.step(&aged).await.map(drop)
        };
        let so_far = report.await;
        require_agreement(&client, SUMS);
        client.end(so_far).await;
    }
}

async fn keep_retiring(run: Run) {
    // An attempt whose outcome is unknown may commit after a later one.
    let mut client = Client::new(&run, None, &["22023", "55P03"]).patient();
    let mut first = 1;
    while run.think(2 * SECOND).await {
        run.sleep_up_to(SECOND).await;
        let retire = format!(
            "ALTER TABLE aged SET (retain_from = {first}); UPDATE horizon SET first = {first};
             WITH gone AS (DELETE FROM twin WHERE day < {first} RETURNING id)
             INSERT INTO retired SELECT id FROM gone ON CONFLICT DO NOTHING"
        );
        first +=
            i64::from(client.transact(Form::Message, &[retire.into()]).await == Outcome::Committed);
        if run.world.chance(0.2) {
            let index = "DROP INDEX IF EXISTS aged_day; CREATE INDEX aged_day ON aged (day)";
            client.transact(Form::Message, &[Statement::new(index, &[])]).await;
        }
    }
}

async fn twins_are_struck(world: World) {
    let shape = Shape::draw(&world);
    twins_are_struck_in(world, shape).await;
}

async fn twins_are_struck_in(world: World, mut shape: Shape) {
    shape.layout.instances = shape.layout.instances.min(4);
    shape.settings.compaction.delta_bytes = 2 << 10;
    (shape.accounts, shape.banks, shape.shelves, shape.players) = (12, 2, 0, 0);
    let strike = async |faults: &Faults| {
        let run = faults.run();
        let mut client = Client::new(run, None, &[]).patient();
        client.insist(&[Statement::new(SCHEMA, &[])]).await;
        let askers = join_all([0, 1].map(|_| keep_asking(run.clone())));
        let load =
            futures::future::join3(askers, keep_reporting(run.clone()), keep_retiring(run.clone()));
        let load = run.runtime.spawn_owned(load);
        match run.world.chance(0.5) {
            true => faults.strike_runs().await,
            false => faults.strike().await,
        }
        drop(load);
        run.world.heal_and_demand(PATIENCE, run.settle_down()).await;
        let sums = run.world.within(PATIENCE, client.insist(&to_both(SUMS, 0))).await;
        assert_eq!(sums[0], sums[1], "the tables differ in the end");
    };
    scenario_with(world, shape, strike).await;
}

#[test]
fn a_horizon_is_as_good_as_a_delete() {
    simulate(0..12, twins_are_struck).assert_reached(&[
        KEY_WAS_KEPT,
        KEY_WAS_RETIRED,
        "runs: a merge met an expired row",
    ]);
}

#[test]
fn a_horizon_is_as_good_as_a_delete_on_the_homes_of_ranges() {
    simulate(0..10, |world| {
        twins_are_struck_in(world.clone(), Shape::draw(&world).with_ranges(&world))
    })
    .assert_reached(&[KEY_WAS_RETIRED, crate::tenants::SIDE_BY_SIDE]);
}
