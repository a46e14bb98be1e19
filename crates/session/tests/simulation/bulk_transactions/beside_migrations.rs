//! Every kind of change of schema, in the middle of every kind of bulk transaction, ends as one of their two serial orders.

use std::future::poll_fn;
use std::pin::{Pin, pin};
use std::task::Poll;
use std::time::Duration;

use conclave_simulator::{World, simulate};
use futures::future::{join, maybe_done};

use super::{fill, start};
use crate::connection::{Connection, Outcome};
use crate::{assert_sound, connect};

const AGED: &str = "ALTER TABLE t SET (retention_column = day)";
const CHECKED: &str = "ALTER TABLE t ADD CONSTRAINT small CHECK (amount < 1000)";

/// Each with what must precede it.
const CHANGES: [(&str, &str); 27] = [
    ("", AGED),
    (AGED, "ALTER TABLE t SET (retention_column = booked)"),
    (AGED, "ALTER TABLE t RESET (retention_column)"),
    (AGED, "ALTER TABLE t SET (retain_from = 0)"),
    (AGED, "ALTER TABLE t SET (retain_from = 5)"),
    ("", "ALTER TABLE t ADD fee int DEFAULT 3"),
    ("", "ALTER TABLE t ADD twice int GENERATED ALWAYS AS (2 * amount) STORED"),
    ("", "ALTER TABLE t DROP booked"),
    ("", "ALTER TABLE t RENAME booked TO entered"),
    ("", "ALTER TABLE t ALTER booked SET DEFAULT 600"),
    ("", "ALTER TABLE t ALTER note SET NOT NULL"),
    ("", "ALTER TABLE t ALTER amount TYPE numeric(12, 2)"),
    ("", "ALTER TABLE t ALTER id TYPE bigint USING id + 5000"),
    ("", "ALTER TABLE t ADD CHECK (amount = 100)"),
    (CHECKED, "ALTER TABLE t DROP CONSTRAINT small"),
    ("", "ALTER TABLE t ADD FOREIGN KEY (amount) REFERENCES amounts"),
    ("", "ALTER TABLE child ADD FOREIGN KEY (id) REFERENCES t"),
    ("", "ALTER TABLE t DROP CONSTRAINT t_pkey"),
    ("", "ALTER TABLE t DROP CONSTRAINT t_ref_key"),
    ("", "ALTER TABLE t ENABLE ROW LEVEL SECURITY"),
    ("", "CREATE INDEX ON t (amount) INCLUDE (note)"),
    ("", "DROP INDEX t_day_idx"),
    ("", "CREATE TRIGGER mark BEFORE INSERT OR UPDATE ON t FOR EACH ROW EXECUTE FUNCTION mark()"),
    ("", "CREATE PUBLICATION news FOR TABLE t"),
    ("", "ALTER DOMAIN weekday ADD CHECK (VALUE = 9)"),
    ("", "ALTER TYPE state RENAME VALUE 'closed' TO 'settled'"),
    ("", "TRUNCATE t"),
];

const SCHEMA: &str = "DROP PUBLICATION IF EXISTS news; DROP TABLE IF EXISTS t, child, amounts, rates;
    DROP DOMAIN IF EXISTS weekday; DROP TYPE IF EXISTS state;
    CREATE DOMAIN weekday AS int; CREATE TYPE state AS ENUM ('open', 'closed');
    CREATE OR REPLACE FUNCTION mark() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.note = 1; RETURN NEW; END';
    CREATE TABLE rates AS SELECT 1 AS rate; CREATE TABLE child AS SELECT -7 AS id;
    CREATE TABLE amounts (n int PRIMARY KEY); INSERT INTO amounts VALUES (100);
    CREATE TABLE t (id int PRIMARY KEY, day weekday NOT NULL, ref text UNIQUE, amount int, state state,
        note text, booked int NOT NULL DEFAULT 500);
    CREATE INDEX ON t (day);";
const IN_BULK: &str = "sql: a statement was run in bulk";

/// Whether the work and the change have succeeded, and what the table has then.
type Ending = ([bool; 2], Outcome);

async fn prepare(client: &mut Connection, before: &str) {
    let rows = fill("t", "-g, 9, 'old ' || g, 100, 'open', ''", 1, 150);
    client.run(&format!("{SCHEMA} {before}; {rows}")).await;
    client.supply((0..300).map(|it| format!("{it}\t{}\tnew {it}\t7\tclosed", it % 10)), true);
}

/// Bytes that a row has too many would be read as the new column.
async fn contents(client: &mut Connection) -> Outcome {
    let sum = "SELECT count(*), md5(string_agg(t::text, '' ORDER BY id)) FROM t";
    client.query(&format!("ALTER TABLE t ADD last int DEFAULT 0; {sum}")).await
}

/// Lets the work go on until it has once more built its rows, or has ended.
async fn run_until_built(world: &World, mut work: Pin<&mut impl Future<Output = ()>>) {
    let before = world.probe_count(IN_BULK);
    poll_fn(|context| match work.as_mut().poll(context) {
        Poll::Pending if world.probe_count(IN_BULK) == before => Poll::Pending,
        _ => Poll::Ready(()),
    })
    .await
}

/// Returns the errors of both.
async fn race(
    world: &World,
    [own, other]: &mut [Connection; 2],
    [work, change]: [&str; 2],
    runs_again: bool,
) -> [Option<String>; 2] {
    let text = format!("DO 'BEGIN PERFORM FROM rates; END'; {work}");
    let mut work = pin!(maybe_done(own.query(&text)));
    run_until_built(world, work.as_mut()).await;
    if runs_again {
        other.run("UPDATE rates SET rate = 2").await;
        run_until_built(world, work.as_mut()).await;
    }
    let mut change = pin!(maybe_done(other.query(change)));
    _ = world.runtime().timeout(Duration::from_millis(500), change.as_mut()).await;
    join(work.as_mut(), change.as_mut()).await;
    [work.take_output(), change.take_output()].map(|it| it.expect("it has ended").err())
}

async fn in_turn(
    client: &mut Connection,
    before: &str,
    texts: [&str; 2],
    order: &[usize],
) -> Ending {
    prepare(client, before).await;
    let mut successes = [false; 2];
    for &at in order {
        successes[at] = client.query(texts[at]).await.is_ok();
    }
    (successes, contents(client).await)
}

fn beside_every_change(work: &'static str) {
    simulate(0..1, move |world| async move {
        let cluster = start(&world).await;
        let mut clients = [connect(&cluster, 1).await, connect(&cluster, 2).await];
        for (before, change) in CHANGES {
            let (texts, mut serial) = ([work, change], Vec::new());
            for runs_again in [false, true] {
                prepare(&mut clients[0], before).await;
                let errors = race(&world, &mut clients, texts, runs_again).await;
                let ending =
                    (errors.each_ref().map(Option::is_none), contents(&mut clients[1]).await);
                assert_sound(&cluster, 2).await;
                // Only the data of a COPY cannot be had again, and a rise that spares its rows needs none.
                let is_lost = errors[0].as_deref() == Some("40001")
                    && work.starts_with("COPY")
                    && !change.contains("retain_from = 0");
                let orders: &[&[usize]] = if is_lost { &[&[1]] } else { &[&[1, 0], &[0, 1]] };
                for order in orders {
                    if !serial.contains(&ending) {
                        serial.push(in_turn(&mut clients[0], before, texts, order).await);
                    }
                }
                assert!(serial.contains(&ending), "{change}: {errors:?}, {ending:?}, {serial:?}");
            }
        }
    })
    .assert_reached(&[IN_BULK]);
}

#[test]
fn an_upload() {
    beside_every_change("COPY t (id, day, ref, amount, state) FROM STDIN");
}

#[test]
fn an_insert_that_reads_no_table() {
    beside_every_change(
        "INSERT INTO t SELECT g, g % 10, 'new ' || g, 7, 'closed' FROM generate_series(1, 300) g",
    );
}

#[test]
fn an_insert_that_reads_its_table() {
    beside_every_change("INSERT INTO t SELECT -id, abs(id) % 10, 'new ' || id, 7, state FROM t");
}

#[test]
fn an_update_of_some_rows() {
    beside_every_change("UPDATE t SET amount = amount + 1 WHERE id <> -1");
}

#[test]
fn an_update_of_a_unique_key() {
    beside_every_change("UPDATE t SET ref = ref || amount");
}

#[test]
fn a_delete_of_some_rows() {
    beside_every_change("DELETE FROM t WHERE id <> -1");
}

#[test]
fn a_copy_of_the_table_that_takes_its_rows_place() {
    beside_every_change(
        "CREATE TABLE staged AS SELECT id, day, ref FROM t; DELETE FROM t;
        INSERT INTO t SELECT id, day, ref, 100, 'open', '' FROM staged; DROP TABLE staged",
    );
}
