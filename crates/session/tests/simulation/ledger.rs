//! The settlement workload in all its forms, through every instance, while instances die.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use conclave_runtime::Runtime;
use conclave_session::{Engine, Request};
use conclave_simulator::{World, simulate};
use conclave_transaction::testing::Cluster;
use parking_lot::Mutex;

use crate::connection::{Connection, Outcome, extended};
use crate::{assert_sound, connect, start};

const ACCOUNTS: u64 = 6;

/// What the clients were told.
#[derive(Default)]
struct Record {
    is_over: bool,
    settled: BTreeSet<i64>,
    refused: BTreeSet<i64>,
}

/// Each statement's text with `$1`, `$2`…, and its arguments.
fn plain_payment(
    reference: i64,
    payer: i64,
    payee: i64,
    amount: i64,
) -> Vec<(&'static str, Vec<i64>)> {
    let record =
        "INSERT INTO transfers (bank, reference, payer, payee, amount) VALUES (1, $1, $2, $3, $4)";
    let mut statements = vec![(record, vec![reference, payer, payee, amount])];
    for (account, amount) in [(payer, -amount), (payee, amount)] {
        let update =
            "UPDATE accounts SET balance = balance + $2, entries = entries + 1 WHERE id = $1";
        let post = "INSERT INTO entries SELECT id, entries, 1, $3, $2, balance FROM accounts WHERE id = $1";
        statements
            .extend([(update, vec![account, amount]), (post, vec![account, amount, reference])]);
    }
    statements
}

async fn pay(connection: &mut Connection, runtime: &Runtime, reference: i64) -> Outcome {
    let payer = runtime.random_in(0..ACCOUNTS);
    let payee = (payer + runtime.random_in(1..ACCOUNTS)) % ACCOUNTS;
    let (payer, payee, amount) = (payer as i64, payee as i64, runtime.random_in(1..700) as i64);
    let statements = plain_payment(reference, payer, payee, amount);
    let spelt = statements.iter().map(|(text, arguments)| {
        (1..).zip(arguments).fold(text.to_string(), |text, (n, value)| {
            text.replace(&format!("${n}"), &value.to_string())
        })
    });
    let spelt: Vec<_> = spelt.collect();
    match runtime.random_in(0..4) {
        0 => {
            connection
                .query(&format!("CALL settle(1, {reference}, {payer}, {payee}, {amount})"))
                .await
        }
        1 => connection.query(&spelt.join("; ")).await,
        2 => {
            let messages =
                statements.iter().flat_map(|(text, arguments)| extended(text, arguments, 0));
            connection.send(messages.chain([Request::Sync]).collect::<Vec<_>>()).await
        }
        _ => {
            for text in ["BEGIN"].into_iter().chain(spelt.iter().map(String::as_str)) {
                if let Err(state) = connection.query(text).await {
                    connection.run("ROLLBACK").await;
                    return Err(state);
                }
            }
            connection.query("COMMIT").await
        }
    }
}

async fn drive(cluster: &Cluster<Engine>, node: u16, record: &Arc<Mutex<Record>>) {
    let life = cluster.next_life(node).await;
    for _ in 0..3 {
        let (mut connection, runtime, record) =
            (connect(cluster, node).await, life.runtime.clone(), record.clone());
        life.runtime.spawn(async move {
            while !record.lock().is_over {
                let reference = runtime.random_in(0..1 << 62) as i64;
                let outcome = pay(&mut connection, &runtime, reference).await;
                match outcome.as_ref().map_err(String::as_str) {
                    Ok(_) => record.lock().settled.insert(reference),
                    Err("23514" | "40001" | "40P01" | "57P03") => {
                        record.lock().refused.insert(reference)
                    }
                    Err(state) => panic!(
                        "a client whose instance lives was told {state}: {:?}",
                        connection.inbox.tags
                    ),
                };
                if let Ok(total) = connection.query("SELECT sum(balance) FROM accounts").await {
                    assert_eq!(total, [(ACCOUNTS * 1000).to_string()]);
                }
                runtime.sleep(Duration::from_millis(1)).await;
            }
        });
    }
}

async fn open_books(world: &World) -> (Cluster<Engine>, Arc<Mutex<Record>>) {
    let (cluster, record) = (start(world, 3).await, Arc::default());
    let mut connection = connect(&cluster, 1).await;
    connection.run(include_str!("../../../../workload/schema.sql")).await;
    connection
        .run(&format!("INSERT INTO accounts SELECT generate_series(0, {ACCOUNTS} - 1), 'x', 1000"))
        .await;
    connection.run("CREATE INDEX ON entries (reference)").await;
    for node in 1..=3 {
        drive(&cluster, node, &record).await;
    }
    (cluster, record)
}

async fn verify_books(world: &World, cluster: &Cluster<Engine>, record: &Mutex<Record>) {
    record.lock().is_over = true;
    world.sleep(Duration::from_secs(1)).await;
    let mut connection = connect(cluster, 1).await;
    let wrong = "SELECT id FROM accounts a WHERE (entries, balance) <>
                     ((SELECT count(*) FROM entries WHERE account = id),
                      (SELECT 1000 + coalesce(sum(amount), 0) FROM entries WHERE account = id))
                 UNION ALL SELECT reference FROM transfers t
                     WHERE 2 <> (SELECT count(*) FROM entries e WHERE e.reference = t.reference)";
    assert_eq!(connection.run(wrong).await, "");
    let booked = connection.query("SELECT reference FROM transfers").await.unwrap();
    let booked: BTreeSet<i64> = booked.iter().map(|reference| reference.parse().unwrap()).collect();
    assert_sound(cluster, 1).await;
    let record = record.lock();
    assert!(record.settled.is_subset(&booked), "a settled payment is lost");
    assert!(
        record.settled.len() > 20,
        "{} were settled and {} refused",
        record.settled.len(),
        record.refused.len()
    );
    assert!(record.refused.is_disjoint(&booked));
}

#[test]
fn the_books_verify_while_the_schema_changes() {
    let coverage = simulate(0..3, |world| async move {
        let (cluster, record) = open_books(&world).await;
        let mut connection = connect(&cluster, 2).await;
        let changes = [
            "CREATE INDEX ON transfers (payer, amount)",
            "ALTER TABLE transfers ADD COLUMN note text DEFAULT 'none'",
            "CREATE UNIQUE INDEX ON accounts (balance, id)",
            "ALTER TABLE entries ADD FOREIGN KEY (account) REFERENCES accounts",
        ];
        for change in changes {
            world.sleep(Duration::from_millis(400)).await;
            connection.run(change).await;
        }
        verify_books(&world, &cluster, &record).await;
    });
    coverage.assert_reached(&[
        "sql: forwarded a whole transaction",
        "sql: forwarded the replay of a transaction",
    ]);
}

#[test]
fn the_books_verify_while_each_instance_dies_in_turn() {
    simulate(0..3, |world| async move {
        let (cluster, record) = open_books(&world).await;
        for node in 1..=3 {
            world.sleep(Duration::from_millis(600)).await;
            cluster.node(node).kill();
            cluster.members((1..=3).filter(|&other| other != node)).await;
            cluster.node(node).restart();
            cluster.whole().await;
            drive(&cluster, node, &record).await;
        }
        verify_books(&world, &cluster, &record).await;
    });
}
