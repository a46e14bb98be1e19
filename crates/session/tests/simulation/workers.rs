//! A hub's workers run the calls of many sessions in the same memory.

use std::time::Duration;

use conclave_runtime::Bug;
use conclave_simulator::{World, catch_bug, simulate};
use futures::future::{join, join_all};

use crate::connect;
use crate::connection::Connection;
use crate::remote_sessions::hot_table;

/// One text means something else to each of them, and each call leaves something behind.
async fn sessions_that_differ_share_the_workers(world: World) {
    const CALL: &str = "UPDATE t SET n = n + 1 WHERE id = 1 RETURNING (SELECT extract(hour FROM at) FROM own), nextval('s')";
    let (cluster, mut a, _) = hot_table(&world).await;
    a.run(
        "CREATE TABLE own AS SELECT timestamptz '2020-01-01 12:00Z' AS at; CREATE ROLE guest LOGIN;
         CREATE SCHEMA other; CREATE TABLE other.own AS SELECT timestamptz '2020-01-01 05:00Z' AS at",
    )
    .await;
    let kinds = [
        ("conclave", "SELECT 1", Ok("12")),
        ("conclave", "SET TimeZone = 'Asia/Tokyo'", Ok("21")),
        ("conclave", "SET search_path = other, public", Ok("5")),
        ("conclave", "SET default_transaction_read_only = on", Err("25006")),
        ("guest", "SELECT 1", Err("42501")),
    ];
    let clients = (0..30).map(async |number| {
        let (role, setting, expected) = kinds[usize::from(number) % kinds.len()];
        let mut client = Connection::new(
            cluster.next_life(1 + number % 3).await.layers,
            role,
            role == "conclave",
        );
        client.run(setting).await;
        let mut drawn = Vec::new();
        for _ in 0..20 {
            let answer = client.call(CALL).await;
            let row = answer
                .as_ref()
                .map(|rows| rows[0].split_once('|').unwrap())
                .map_err(String::as_str);
            assert_eq!(row.map(|it| it.0), expected, "it ran with another's settings");
            drawn.extend(row.map(|it| it.1.to_owned()));
        }
        if let Some(last) = drawn.last() {
            assert_eq!(&client.run("SELECT lastval()").await, last);
        }
        drawn
    });
    let drawn = std::collections::BTreeSet::from_iter(join_all(clients).await.concat());
    assert_eq!((drawn.len(), a.run("SELECT n FROM t WHERE id = 1").await), (360, "360".into()));
}

#[test]
fn a_call_inherits_nothing_from_the_one_before() {
    simulate(0..4, sessions_that_differ_share_the_workers);
}

#[test]
fn a_worker_that_keeps_settings_is_caught() {
    let message = catch_bug(Bug::WorkerKeepsSettings, 0..4, sessions_that_differ_share_the_workers);
    assert!(message.contains("another's settings"), "{message}");
}

/// Their plans go stale between their staging and their runs, and half of them wait for a lock.
#[test]
fn calls_keep_their_arguments_through_waits_and_changes_of_schema() {
    simulate(0..4, |world| async move {
        let (cluster, mut a, _) = hot_table(&world).await;
        let clients = join_all((1..=24).map(async |number| {
            let mut client = connect(&cluster, 1 + number % 3).await;
            for _ in 0..40 {
                let text = format!("UPDATE t SET n = n + {number} WHERE id = {}", 1 + number % 2);
                client.call(&text).await.unwrap();
            }
        }));
        let disturber = async {
            for column in 0..10 {
                a.run("BEGIN; SELECT FROM t WHERE id = 1 FOR UPDATE").await;
                world.sleep(Duration::from_millis(10)).await;
                a.run("COMMIT").await;
                a.run(&format!("ALTER TABLE t ADD COLUMN c{column} int")).await;
            }
        };
        join(clients, disturber).await;
        assert_eq!(a.run("SELECT n / 40.0 = 156 - 12 * (id - 1) FROM t WHERE id < 3").await, "t t");
    })
    .assert_reached(&["forward: a worker passed on the rest of its group"]);
}
