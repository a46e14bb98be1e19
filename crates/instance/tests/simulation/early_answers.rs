//! P11 and P12, for requests that are given up. Their work may still be under way, here or on a hub, so
//! only one that can never commit may be told that it had no effect.

use std::collections::BTreeSet;
use std::io;
use std::time::Duration;

use conclave_instance::testing::SimulatedCluster;
use conclave_runtime::Watched;
use conclave_simulator::{DeviceFailure, NetworkPath, Process, World, simulate};
use futures::future::join_all;

use crate::connection::Connection;
use crate::drains::{ask, code, connect, increment, start};
use crate::run::{MILLISECOND, PATIENCE, SECOND};

/// Ways to add the row `$k`. Each line is a request, and the last commits.
const FORMS: [&str; 10] = [
    "INSERT INTO marks VALUES ($k)",
    "$hot; INSERT INTO marks VALUES ($k)",
    "DO $$ BEGIN $hot; INSERT INTO marks VALUES ($k); END $$",
    "BEGIN\nSELECT n FROM counts WHERE id = 1 FOR UPDATE\nINSERT INTO marks VALUES ($k)\n$hot\nCOMMIT",
    "BEGIN; INSERT INTO marks VALUES ($k)\nSELECT 1 FROM pg_sleep(0.1); $hot; COMMIT",
    "INSERT INTO marks SELECT $k + i FROM generate_series(0, 40) i",
    "INSERT INTO marks SELECT $k + i, repeat('x', 1000) FROM generate_series(0, 300) i",
    "CREATE TABLE t$k (id int); INSERT INTO marks VALUES ($k)",
    "SELECT 1 FROM pg_advisory_xact_lock($k); INSERT INTO marks VALUES ($k)",
    "SELECT setval('numbers', nextval('numbers') + 1); INSERT INTO marks VALUES ($k)",
];

#[derive(Debug)]
enum Told {
    Committed,
    NoEffect(String),
    Unknown,
}

async fn send(connection: &mut Connection, form: &str, key: i64) -> io::Result<Told> {
    let text = form.replace("$k", &key.to_string()).replace("$hot", &increment(1));
    for request in text.lines() {
        let reply = connection.query(&[request.to_owned().into()]).await?;
        match code(&reply) {
            None => {}
            Some("08007") => return Ok(Told::Unknown),
            Some(code) => return Ok(Told::NoEffect(format!("{code} for {request}"))),
        }
    }
    Ok(Told::Committed)
}

async fn work(cluster: &SimulatedCluster, client: i64, stop: &Watched<bool>) -> Vec<(i64, Told)> {
    let (world, mut told) = (&cluster.world, Vec::new());
    let form = *world.choose(&FORMS);
    while !stop.get() {
        world.sleep(100 * MILLISECOND).await;
        let Ok(mut connection) = connect(cluster, 1 + client as u16 % 3).await else { continue };
        while !stop.get() {
            let key = 1000 * (10_000 * client + told.len() as i64);
            told.push((key, send(&mut connection, form, key).await.unwrap_or(Told::Unknown)));
            if !matches!(told.last(), Some((_, Told::Committed))) {
                break;
            }
            world.sleep(world.random_duration(Duration::ZERO..300 * MILLISECOND)).await;
        }
    }
    told
}

/// Most of these evict nobody, so what was given up goes on once they end.
fn block(world: &World, cluster: &SimulatedCluster) {
    let paths = |path, far_ends: &[Process]| {
        let delay = world.random_duration(3 * SECOND..9 * SECOND);
        for node in cluster.nodes() {
            for far_end in far_ends.iter().filter(|it| it.name() != node.name()) {
                world.delay_path(&node, far_end, path, delay..delay * 21 / 20);
            }
        }
    };
    match world.random_in(0..5) {
        0 => (1..=4).for_each(|id| cluster.drive(id).fail(DeviceFailure::Frozen)),
        1 => cluster.disks().iter().for_each(|disk| disk.pause()),
        2 => paths(NetworkPath::DiskData, &cluster.disks()),
        3 => paths(NetworkPath::Mesh, &cluster.nodes()),
        _ => cluster.node(world.random_in(1..4) as u16).hang(),
    }
}

#[test]
fn a_request_that_is_given_up_is_told_the_truth() {
    simulate(0..3, |world| async move {
        let (cluster, stop) = (start(&world, 3).await, Watched::new(false));
        let create =
            "CREATE TABLE marks (id int PRIMARY KEY, filler text); CREATE SEQUENCE numbers";
        assert_eq!(code(&ask(&mut connect(&cluster, 1).await.unwrap(), create).await), None);
        let faults = async {
            for _ in 0..2 {
                world.sleep(world.random_duration(SECOND / 2..2 * SECOND)).await;
                for _ in 0..world.random_in(1..3) {
                    block(&world, &cluster);
                    world.sleep(world.random_duration(Duration::ZERO..2 * SECOND)).await;
                }
                world.sleep(world.random_duration(7 * SECOND..11 * SECOND)).await;
                (1..=4).for_each(|id| cluster.drive(id).repair());
                world.heal_and_demand(PATIENCE, cluster.whole()).await;
            }
            stop.set(true);
        };
        let clients = join_all((0..9).map(|client| work(&cluster, client, &stop)));
        let (told, ()) = tokio::join!(biased; clients, faults);
        world.sleep(10 * SECOND).await;
        let mut connection = connect(&cluster, 1).await.unwrap();
        let marks = ask(&mut connection, "SELECT id FROM marks WHERE id % 1000 = 0").await;
        let marks = BTreeSet::from_iter(marks.results[0].iter().map(|row| row[0]));
        for (key, told) in told.into_iter().flatten() {
            match told {
                Told::Committed => assert!(marks.contains(&key), "row {key} is lost"),
                Told::NoEffect(why) => assert!(!marks.contains(&key), "it committed after {why}"),
                Told::Unknown => {}
            }
        }
    })
    .assert_reached(&["sql: gave up an overdue request"]);
}
