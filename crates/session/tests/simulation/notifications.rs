//! A listener hears just the notifications that commit, once and in the order of their commits.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use conclave_session::Engine;
use conclave_simulator::{LinkQuality, World, simulate};
use conclave_transaction::Settings;
use conclave_transaction::testing::Cluster;

use crate::connection::Connection;
use crate::{connect, pair, start, start_with};

/// Returns all that it has heard.
async fn hear(listener: &mut Connection) -> Result<String, String> {
    let Connection { session, engine: Some(engine), inbox, .. } = listener else {
        panic!("it has no engine")
    };

    loop {
        session.hear(engine, inbox).await.map_err(|it| it.state.to_string())?;
        if session.listening_period() != Some(Duration::ZERO) {
            return Ok(inbox.heard.join(" "));
        }
    }
}

#[test]
fn notifications_and_channels_follow_their_transactions() {
    simulate(0..3, async |world| {
        let (_cluster, mut sender, mut listener) = pair(&world).await;
        sender.run("NOTIFY jobs, 'early'").await;
        listener.run("LISTEN jobs; BEGIN; COMMIT; BEGIN; LISTEN other; ROLLBACK").await;
        sender.run("BEGIN; NOTIFY jobs, 'a'; NOTIFY other, 'b'; NOTIFY jobs, 'a'; SAVEPOINT s; NOTIFY jobs, 'c'").await;
        assert_eq!(hear(&mut listener).await.unwrap(), "");
        listener.run("BEGIN").await;
        sender.run("ROLLBACK TO s; SELECT pg_notify('jobs', 'd'); COMMIT; BEGIN; NOTIFY jobs, 'e'; ROLLBACK").await;
        assert_eq!(hear(&mut listener).await.unwrap(), "");
        listener.run("COMMIT").await;
        assert_eq!(hear(&mut listener).await.unwrap(), "a d");
        listener.run("UNLISTEN jobs").await;
        sender.run("NOTIFY jobs, 'f'").await;
        listener.run("LISTEN jobs; NOTIFY jobs, 'own'").await;
        assert_eq!(hear(&mut listener).await.unwrap(), "a d own");
    });
}

#[test]
fn listening_again_and_ceasing_to_drop_nothing_that_came_before() {
    simulate(0..3, async |world| {
        let (_cluster, mut sender, mut listener) = pair(&world).await;
        listener.run("LISTEN jobs").await;
        listener.run("BEGIN").await;
        sender.run("NOTIFY jobs, 'a'").await;
        listener.run("UNLISTEN *").await;
        sender.run("NOTIFY jobs, 'b'").await;
        listener.run("LISTEN jobs; COMMIT").await;
        sender.run("NOTIFY jobs, 'c'").await;
        listener.run("UNLISTEN jobs").await;
        sender.run("NOTIFY jobs, 'unheard'").await;
        listener.run("LISTEN jobs").await;
        assert_eq!(hear(&mut listener).await.unwrap(), "a b c");
    });
}

#[test]
fn bursts_are_heard_as_the_queue_wraps_but_not_by_one_who_falls_behind() {
    simulate(0..2, async |world| {
        let settings = Settings {
            long_read_leaves: 1,
            transaction_memory_bytes: 128 << 20,
            ..Settings::small()
        };
        let cluster = start_with(&world, 2, settings).await;
        let (mut sender, mut listener) = (connect(&cluster, 1).await, connect(&cluster, 2).await);
        let mut laggard = connect(&cluster, 1).await;
        listener.run("LISTEN jobs").await;
        laggard.run("LISTEN jobs").await;
        for _ in 0..125 {
            sender
                .run("SELECT pg_notify('jobs', rpad(n::text, 7000)) FROM generate_series(1, 20) n")
                .await;
            hear_all(&world, &mut listener, 20).await;
            let heard = listener.inbox.heard.drain(..).map(|it| it.trim().parse::<u32>().unwrap());
            assert!(heard.eq(1..=20));
        }
        assert_eq!(hear(&mut laggard).await.unwrap_err(), "54000");
    });
}

#[test]
fn a_bulk_transaction_sends_its_own_among_those_of_others() {
    simulate(0..3, async |world| {
        let (_cluster, mut sender, mut listener) = pair(&world).await;
        sender.run("CREATE TABLE large AS SELECT n FROM generate_series(1, 100000) n").await;
        listener.run("LISTEN jobs").await;
        sender.run("BEGIN; NOTIFY jobs, 'b'; CREATE INDEX ON large (n); NOTIFY jobs, 'c'").await;
        listener.run("NOTIFY jobs, 'a'").await;
        sender.run("COMMIT").await;
        listener.run("NOTIFY jobs, 'd'").await;
        hear_all(&world, &mut listener, 4).await;
        assert_eq!(listener.inbox.heard.join(" "), "a b c d");
        assert!(world.probe_count("sql: a draft sent notifications") > 0);
    });
}

async fn hear_all(world: &World, listener: &mut Connection, count: usize) {
    for _ in 0..100 {
        hear(listener).await.unwrap();
        if listener.inbox.heard.len() >= count {
            break;
        }
        world.sleep(Duration::from_millis(20)).await;
    }
}

async fn send_on(world: &World, cluster: &Cluster<Engine>, node: u16, is_over: &Arc<AtomicBool>) {
    let (mut sender, world, is_over) =
        (connect(cluster, node).await, world.clone(), is_over.clone());
    cluster.next_life(node).await.runtime.spawn(async move {
        while !is_over.load(Ordering::Relaxed) {
            let send = "WITH t AS (UPDATE turn SET n = n + 1 RETURNING n) SELECT pg_notify('turns', n::text) FROM t";
            if world.chance(0.5) {
                _ = sender.query(send).await;
            } else {
                _ = sender.query(&format!("BEGIN; {send}")).await;
                _ = sender.query(if world.chance(0.5) { "COMMIT" } else { "ROLLBACK" }).await;
            }
            world.sleep(Duration::from_millis(world.random_in(1..30))).await;
        }
    });
}

#[test]
fn none_is_lost_doubled_or_out_of_order_while_instances_die() {
    simulate(0..8, async |world| {
        let (cluster, is_over) = (start(&world, 3).await, Arc::default());
        let spared = *world.choose(&[1, 2, 3]);
        let mut listener = connect(&cluster, spared).await;
        listener.run("CREATE TABLE turn AS SELECT 0 AS n; LISTEN turns").await;
        for node in 1..=3 {
            send_on(&world, &cluster, node, &is_over).await;
        }
        for node in (1..=3).filter(|&it| it != spared) {
            for is_alive in [true, false] {
                for _ in 0..world.random_in(10..40) {
                    hear(&mut listener).await.unwrap();
                    world.sleep(Duration::from_millis(20)).await;
                }
                if is_alive { cluster.node(node).kill() } else { _ = cluster.node(node).restart() }
            }
            send_on(&world, &cluster, node, &is_over).await;
        }
        is_over.store(true, Ordering::Relaxed);
        world.sleep(Duration::from_secs(5)).await;
        hear(&mut listener).await.unwrap();
        let turns = listener.run("SELECT generate_series(1, n) FROM turn").await;
        assert!(listener.inbox.heard.len() > 10);
        assert_eq!(listener.inbox.heard.join(" "), turns);
    });
}

#[test]
fn a_flood_on_another_channel_closes_no_listener() {
    listen_beside_a_flood_on("'other'");
}

#[test]
fn a_flood_on_thousands_of_other_channels_closes_no_listener() {
    listen_beside_a_flood_on("'other' || n");
}

#[test]
fn a_listener_in_a_transaction_hears_all_that_came_amid_a_flood() {
    simulate(0..2, async |world| {
        let settings = Settings { transaction_memory_bytes: 128 << 20, ..Settings::small() };
        let cluster = start_with(&world, 2, settings).await;
        let (mut sender, mut listener) = (connect(&cluster, 1).await, connect(&cluster, 2).await);
        listener.run("LISTEN jobs").await;
        listener.run("BEGIN; UNLISTEN jobs").await;
        for round in 0..130 {
            let flood =
                "SELECT pg_notify('other', rpad(n::text, 7000)) FROM generate_series(1, 20) n";
            sender.run(&format!("NOTIFY jobs, '{round}'; {flood}")).await;
        }
        listener.run("ROLLBACK").await;
        hear_all(&world, &mut listener, 130).await;
        assert_eq!(listener.inbox.heard, Vec::from_iter((0..130).map(|it| it.to_string())));
    });
}

fn listen_beside_a_flood_on(channels: &'static str) {
    simulate(0..2, move |world| async move {
        let settings = Settings { transaction_memory_bytes: 128 << 20, ..Settings::small() };
        let cluster = start_with(&world, 2, settings).await;
        let (mut sender, mut listener) = (connect(&cluster, 1).await, connect(&cluster, 2).await);
        listener.run("LISTEN jobs").await;
        sender.run("NOTIFY jobs, 'before'").await;
        hear_all(&world, &mut listener, 1).await;
        sender
            .run(&format!(
                "SELECT count(pg_notify({channels}, '')) FROM generate_series(1, 20000) n"
            ))
            .await;
        for _ in 0..125 {
            sender
                .run("SELECT pg_notify('other', rpad(n::text, 7000)) FROM generate_series(1, 20) n")
                .await;
        }
        sender.run("NOTIFY jobs, 'after'").await;
        hear_all(&world, &mut listener, 2).await;
        assert_eq!(listener.inbox.heard, ["before", "after"]);
    });
}

#[test]
fn a_listener_hears_nothing_that_its_encoding_would_garble() {
    simulate(0..1, async |world| {
        let (_cluster, mut sender, mut listener) = pair(&world).await;
        listener.run("SET client_encoding = latin1; LISTEN paid").await;
        sender.run("NOTIFY paid, 'Müller'; NOTIFY paid, '5 €'").await;
        assert_eq!(hear(&mut listener).await.unwrap_err(), "22P05");
        assert_eq!(listener.inbox.heard, ["Müller"]);
    });
}

#[test]
fn a_block_that_stops_listening_drops_nothing_from_before_it() {
    simulate(0..2, async |world| {
        let (_cluster, mut sender, mut listener) = pair(&world).await;
        listener.run("LISTEN jobs").await;
        sender
            .run("SELECT pg_notify('jobs', rpad(n::text, 999)) FROM generate_series(1, 99) n")
            .await;
        for text in ["BEGIN", "UNLISTEN jobs", "COMMIT"] {
            listener.run(text).await;
        }
        assert_eq!(listener.inbox.heard.len(), 99);
    });
}

#[test]
fn slow_disks_keep_nothing_from_a_listener_that_is_idle_or_leaves() {
    simulate(0..2, async |world| {
        let (cluster, mut sender, mut idle) = pair(&world).await;
        let [mut leaving, mut in_block] = [connect(&cluster, 2).await, connect(&cluster, 2).await];
        for listener in [&mut idle, &mut leaving, &mut in_block] {
            listener.run("LISTEN jobs").await;
        }
        let delay = Duration::from_millis(150)..Duration::from_millis(151);
        for node in cluster.nodes() {
            for disk in cluster.disks() {
                world.set_link_quality(
                    &disk,
                    &node,
                    LinkQuality { delay: delay.clone(), loss: 0.0 },
                );
            }
        }
        sender.run("NOTIFY jobs, 'a'").await;
        leaving.run("UNLISTEN jobs").await;
        for statement in ["BEGIN", "UNLISTEN jobs", "COMMIT"] {
            in_block.run(statement).await;
        }
        hear_all(&world, &mut idle, 1).await;
        assert_eq!([idle, leaving, in_block].map(|it| it.inbox.heard), [["a"]; 3]);
    });
}
