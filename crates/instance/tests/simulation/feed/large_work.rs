//! A bulk transaction comes at its place in the serial order, which is before the writers of what it has read.
//!
//! Each piece stores how many entries it has seen. Just so many must precede it in the feed.

use std::time::Duration;

use conclave_follower::{Follower, Replica, Row, parse_lsn, query};
use conclave_instance::Settings;
use conclave_instance::config::Layout;
use conclave_instance::testing::SimulatedCluster;
use conclave_runtime::Bug;
use conclave_simulator::{World, catch_bug_by, simulate};
use futures::future::{join, join_all};

use super::changes::compare;
use super::histories::{cold_start, in_a_lost_history};
use super::{follower, follower_named};
use crate::archive_rules::{self, run};
use crate::drains::{ask, code, connect};
use crate::run::{MILLISECOND, PATIENCE, SECOND};
use crate::standbys::{create, switch_over};
use crate::switchovers;

const OLD_ENTRIES: usize = 2000;
const WATCHED: &[&str] = &["debits", "credits", "totals1", "totals2", "totals3", "copy1", "copy2"];

/// `SEEN` stands for the count of the entries, and `#` for the number of the worker.
const WORK: [&[&str]; 11] = [
    &["INSERT INTO totals# SELECT SEEN"],
    &["COPY uploads# FROM STDIN", "TRUNCATE uploads#"],
    &["COPY uploads# FROM STDIN; INSERT INTO totals# SELECT SEEN", "TRUNCATE uploads#"],
    &["INSERT INTO totals# SELECT SEEN; CALL nap(0.3)"],
    &["UPDATE bulk# SET n = SEEN; INSERT INTO totals# SELECT max(n) FROM bulk#"],
    &["DELETE FROM bulk#; INSERT INTO bulk# SELECT i, SEEN, repeat('x', 900) FROM generate_series(1, 400) i;
        INSERT INTO totals# SELECT max(n) FROM bulk#"],
    &["TRUNCATE totals#; INSERT INTO totals# SELECT SEEN"],
    &["DO $$ BEGIN INSERT INTO totals# SELECT SEEN; ALTER TABLE totals# ALTER seen TYPE numeric; END $$"],
    &["DROP TABLE IF EXISTS copy#", "CREATE TABLE copy# AS SELECT SEEN AS seen, repeat('x', 900) AS filler FROM generate_series(1, 400)"],
    &["BEGIN; INSERT INTO totals# SELECT SEEN", "SELECT 1", "COMMIT"],
    &["BEGIN; INSERT INTO totals# SELECT SEEN", "ROLLBACK"],
];

fn statement(text: &str, worker: u16) -> String {
    let seen = "((SELECT count(filler) FROM debits) + (SELECT count(filler) FROM credits))";
    text.replace("SEEN", seen).replace('#', &worker.to_string())
}

async fn start(world: &World, change: impl FnOnce(&mut Settings)) -> (SimulatedCluster, Follower) {
    let cluster = archive_rules::start(world, 3, |it| {
        (it.transaction.long_read_leaves, it.routing.forwarding) = (1, world.seed() % 3 == 2);
        (it.pages.redo.capacity_bytes, it.stream.segment_bytes) = (8 << 20, 4 << 10);
        change(it);
    })
    .await;
    let schema = format!(
        "CREATE TABLE debits (filler text); CREATE TABLE credits (filler text);
        INSERT INTO debits SELECT repeat('x', 200) FROM generate_series(1, {OLD_ENTRIES});
        CREATE PROCEDURE nap(seconds float8) LANGUAGE plpgsql AS $$ BEGIN PERFORM pg_sleep(seconds); END $$;
        CREATE TABLE parents (id int PRIMARY KEY); INSERT INTO parents VALUES (1);
        CREATE PUBLICATION f FOR ALL TABLES; CREATE PUBLICATION g FOR ALL TABLES"
    );
    run(&cluster, 1, &schema).await;
    for worker in 1..=3 {
        let own = "CREATE TABLE totals# (seen bigint); CREATE TABLE bulk# (id int PRIMARY KEY, n bigint, filler text);
            INSERT INTO bulk# SELECT i, 0, repeat('x', 900) FROM generate_series(1, 400) i;
            CREATE TABLE uploads# (parent int REFERENCES parents, filler text)";
        run(&cluster, 1, &statement(own, worker)).await;
    }
    let follower = watching(follower(&cluster)).await;
    (cluster, follower)
}

async fn watching(mut follower: Follower) -> Follower {
    follower.begin(1, 2).await.unwrap();
    follower.replica.as_mut().unwrap().watched = Some((WATCHED, Vec::new()));
    follower
}

fn watched(follower: &Follower) -> &[Row] {
    &follower.replica.as_ref().unwrap().watched.as_ref().unwrap().1
}

/// Returns how many rows of a bulk transaction there were.
fn assert_serial(follower: &Follower) -> usize {
    let (mut entries, mut totals) = (OLD_ENTRIES, 0);
    for row in watched(follower) {
        match row.get("seen") {
            None => entries += 1,
            Some(seen) => {
                assert_eq!(*seen, Some(entries.to_string()), "large work is out of its order");
                totals += 1;
            }
        }
    }
    totals
}

/// Sends what `next` gives, for ever and whatever fails.
async fn keep_sending(
    cluster: &SimulatedCluster,
    instance: u16,
    pause: Duration,
    next: impl Fn() -> Vec<String>,
) {
    let world = &cluster.world;
    loop {
        let session = async {
            let mut connection = connect(cluster, instance).await.ok()?;
            loop {
                for sql in next() {
                    world.sleep(world.random_duration(Duration::ZERO..pause)).await;
                    if sql.starts_with("COPY") {
                        connection.copy_data = format!("1\t{}\n", "x".repeat(900)).repeat(400);
                    }
                    if let Some((state, message)) =
                        connection.query(&[sql.into()]).await.ok()?.error
                    {
                        let may_pass = ["40001", "57P01", "57P03", "08007"];
                        assert!(may_pass.contains(&state.as_str()), "{state}: {message}");
                        return Some(());
                    }
                }
            }
        };
        _ = world.runtime().timeout(10 * SECOND, session).await;
        world.sleep(SECOND / 10).await;
    }
}

async fn beside_payments<T>(cluster: &SimulatedCluster, work: impl Future<Output = T>) -> T {
    let pay = |(instance, table)| {
        let payment = move || vec![format!("INSERT INTO {table} VALUES ('')")];
        keep_sending(cluster, instance, 30 * MILLISECOND, payment)
    };
    tokio::select! {
        biased;
        result = work => result,
        _ = join_all([(2, "debits"), (3, "credits")].map(pay)) => unreachable!("they never end"),
    }
}

/// Its client is killed again and again, and new slots are compared with it.
async fn keep_following(world: &World, follower: &mut Follower) {
    loop {
        let instance = *world.choose(&[1, 2, 3]);
        let step = async {
            match world.chance(0.3) {
                true => follower.compare(instance).await,
                false => follower.follow(instance, u64::MAX).await,
            }
        };
        let life = world.random_duration(SECOND / 10..4 * SECOND);
        if let Ok(Err(error)) = world.runtime().timeout(life, step).await {
            assert!(error.may_pass(), "{error}");
            world.sleep(SECOND / 5).await;
        }
    }
}

async fn strike(cluster: &SimulatedCluster) {
    let world = &cluster.world;
    for turn in 0..3 {
        world.sleep(world.random_duration(3 * SECOND..5 * SECOND)).await;
        let control = cluster.stack(1).map_or(1, |it| it.membership.view().control.node.0);
        match (world.seed() + turn) % 4 {
            0 => cold_start(cluster, || ()).await,
            1 => {}
            kind => {
                let node = cluster.node(if kind == 2 { control } else { control % 3 + 1 });
                node.kill();
                world.sleep(SECOND / 2).await;
                node.restart();
                world.sleep(SECOND).await;
                world.within(PATIENCE, cluster.whole()).await;
            }
        }
    }
}

async fn large_work_beside_payments(world: World) {
    let (cluster, mut live) = start(&world, |_| {}).await;
    let (cluster, world) = (&cluster, &world);
    let mut late = watching(follower_named(cluster, "g")).await;
    world.force_buggify("snapshot: a member is asked late", 0.3);
    let workers = join_all([1, 2, 3].map(|worker| {
        let kinds =
            move || WORK.into_iter().filter(move |it| worker < 3 || !it[0].contains("copy"));
        let draw = move || *world.choose(&Vec::from_iter(kinds()));
        let next = move || draw().iter().map(|it| statement(it, worker)).collect();
        keep_sending(cluster, worker, SECOND / 2, next)
    }));
    tokio::select! {
        biased;
        () = beside_payments(cluster, strike(cluster)) => {}
        _ = join(workers, keep_following(world, &mut live)) => unreachable!("they never end"),
    }
    // The sessions that were cut off have to end.
    world.sleep(10 * SECOND).await;
    for follower in [&mut live, &mut late] {
        compare(cluster, follower).await;
        assert!(assert_serial(follower) > 0, "no large work has committed");
    }
    let applied = |it: &Follower| it.replica.as_ref().map(Replica::applied).cloned();
    assert!(applied(&live) == applied(&late), "two slots have other positions");
}

#[test]
fn large_work_comes_in_its_serial_order_whatever_fails() {
    simulate(0..8, large_work_beside_payments).assert_reached(&[
        "sql: a draft took its place at its snapshot",
        "sql: a draft was begun again",
        "feed: a draft was sent before its turn in the stream",
        "feed: a gap ended in vain",
        "feed: a new slot waited for a gap",
        "feed: a slot has moved",
        "stream: a collector took over",
    ]);
}

#[test]
fn large_work_that_is_out_of_its_order_is_caught() {
    let bug = Bug("DraftComesAtItsCommit");
    catch_bug_by(bug, &["out of its order"], 0..2, large_work_beside_payments);
}

/// One member moves to the cut long before another, whose commits within the cut then fall into later ticks.
async fn cuts_straddle_ticks(world: World) {
    let (cluster, mut follower) = start(&world, |it| {
        (it.routing.forwarding, it.stream.tick_period) = (false, 30 * MILLISECOND);
    })
    .await;
    world.force_buggify("snapshot: a member is asked late", 0.5);
    let (cluster, total) = (&cluster, statement(WORK[0][0], 1));
    let pay = |(instance, table)| {
        let payment = move || vec![format!("INSERT INTO {table} VALUES ('')")];
        keep_sending(cluster, instance, 6 * MILLISECOND, payment)
    };
    let payments = join_all([(2, "debits"), (3, "credits")].map(pay));
    let work = keep_sending(cluster, 1, MILLISECOND, || vec![total.clone()]);
    _ = world.runtime().timeout(6 * SECOND, join(payments, work)).await;
    world.sleep(5 * SECOND).await;
    compare(cluster, &mut follower).await;
    assert!(assert_serial(&follower) > 0, "no large work has committed");
}

#[test]
fn large_work_follows_a_commit_that_it_has_read_although_that_was_logged_late() {
    simulate(0..8, cuts_straddle_ticks)
        .assert_reached(&["feed: a commit within a cut had been logged late"]);
    catch_bug_by(Bug("DraftOvertakesItsCut"), &["out of its order"], 0..8, cuts_straddle_ticks);
}

/// Leaves the connection in a transaction that precedes the payments of the last half second.
async fn open_a_gap(cluster: &SimulatedCluster) -> crate::connection::Connection {
    open_a_gap_with(cluster, "").await
}

async fn open_a_gap_with(cluster: &SimulatedCluster, more: &str) -> crate::connection::Connection {
    let mut connection = connect(cluster, 1).await.unwrap();
    let work =
        statement(&format!("BEGIN; INSERT INTO totals# SELECT SEEN; {more} CALL nap(0.2)"), 1);
    // A second scan finds the changes, and so the transaction runs again with its table held.
    let work = format!("{work}; {}", statement("SELECT SEEN", 1));
    beside_payments(cluster, async {
        assert_eq!(ask(&mut connection, &work).await.error, None);
        cluster.world.sleep(SECOND / 2).await;
    })
    .await;
    connection
}

/// One payment has both run again with their tables held. Nothing commits between their snapshots.
#[test]
fn two_totals_come_before_one_payment_that_neither_has_seen() {
    simulate(0..2, async |world: World| {
        let (cluster, mut follower) = start(&world, |_| {}).await;
        let pay = async || run(&cluster, 3, "INSERT INTO debits VALUES ('')").await;
        let opening = join_all([1, 2].map(async |worker| {
            let work = "BEGIN; INSERT INTO totals# SELECT SEEN; CALL nap(4); SELECT SEEN";
            let mut connection = connect(&cluster, worker).await.unwrap();
            assert_eq!(ask(&mut connection, &statement(work, worker)).await.error, None);
            connection
        }));
        let disturb = async {
            world.sleep(3 * SECOND).await;
            pay().await;
        };
        for mut open in join(opening, disturb).await.0.into_iter().rev() {
            pay().await;
            assert_eq!(ask(&mut open, "COMMIT").await.error, None);
        }
        compare(&cluster, &mut follower).await;
        assert_eq!(assert_serial(&follower), 2);
    })
    .assert_reached(&["feed: several drafts came before one commit"]);
}

async fn a_slot_is_made_in_a_gap(world: World) {
    let (cluster, _) = start(&world, |_| {}).await;
    let mut open = open_a_gap(&cluster).await;
    let mut new = follower_named(&cluster, "g");
    let mut maker = new.connect(2).await.unwrap();
    let commit = async {
        world.sleep(2 * SECOND).await;
        assert_eq!(ask(&mut open, "COMMIT").await.error, None);
    };
    let create = "CREATE_REPLICATION_SLOT g LOGICAL pgoutput";
    let began = world.elapsed();
    let made = async { (query(&mut maker, create).await.unwrap(), world.elapsed() - began) };
    let ((slot, took), ()) = join(made, commit).await;
    let mut replica = Replica::at(parse_lsn(slot[0]["consistent_point"].as_deref().unwrap()));
    replica.watched = Some((WATCHED, Vec::new()));
    new.replica = Some(replica);
    let ended = world.runtime().timeout(5 * SECOND, new.follow(2, u64::MAX)).await;
    assert!(ended.is_err(), "{ended:?}");
    let is_given = watched(&new).iter().any(|it| it.contains_key("seen"));
    assert!(took > 2 * SECOND || is_given, "a commit after its start is missing");
}

async fn current_position(follower: &Follower) -> u64 {
    let mut connection = follower.connect(2).await.unwrap();
    let rows = query(&mut connection, "SELECT pg_current_wal_lsn() AS at").await.unwrap();
    parse_lsn(rows[0]["at"].as_deref().unwrap())
}

#[test]
fn a_new_slot_waits_for_large_work_that_precedes_its_snapshot() {
    simulate(0..2, a_slot_is_made_in_a_gap);
    catch_bug_by(Bug("SlotBeginsInAGap"), &["is missing"], 0..2, a_slot_is_made_in_a_gap);
}

#[test]
fn the_current_position_is_past_the_payments_that_large_work_has_moved_up() {
    simulate(0..2, async |world: World| {
        let (cluster, mut follower) = start(&world, |_| {}).await;
        let mut open = open_a_gap(&cluster).await;
        let commit = async {
            world.sleep(2 * SECOND).await;
            assert_eq!(ask(&mut open, "COMMIT").await.error, None);
        };
        let (end, ()) = join(current_position(&follower), commit).await;
        world.within(PATIENCE, follower.follow(2, end)).await.unwrap();
        let given = watched(&follower).len();
        compare(&cluster, &mut follower).await;
        assert_eq!((assert_serial(&follower), watched(&follower).len()), (1, given));
    });
}

async fn large_work_asks_in_a_gap(world: World) {
    let (cluster, mut follower) = start(&world, |_| {}).await;
    let more = "INSERT INTO uploads1 SELECT NULL, repeat('x', 900) FROM generate_series(1, 20);";
    let mut open = open_a_gap_with(&cluster, more).await;
    let commit = async {
        world.sleep(6 * SECOND).await;
        assert_eq!(ask(&mut open, "COMMIT").await.error, None);
    };
    let work = "BEGIN; INSERT INTO totals2 SELECT SEEN; SELECT (pg_current_wal_lsn() - '0/0')::bigint; ROLLBACK";
    let (end, ()) = join(switchovers::query(&cluster, 2, &statement(work, 2)), commit).await;
    world.within(PATIENCE, follower.follow(2, end[0] as u64)).await.unwrap();
    let given = watched(&follower).len();
    compare(&cluster, &mut follower).await;
    assert_eq!(watched(&follower).len(), given, "payments come after the position");
}

#[test]
fn large_work_is_given_the_same_position() {
    simulate(0..2, large_work_asks_in_a_gap);
    catch_bug_by(Bug("LargeWorkOutwaitsNoHold"), &["come after"], 0..2, large_work_asks_in_a_gap);
}

/// Its own commit must come after that position, so it cannot keep an earlier place.
#[test]
fn large_work_that_asks_for_the_position_commits_beyond_it_or_not_at_all() {
    simulate(0..2, async |world: World| {
        let (cluster, mut follower) = start(&world, |_| {}).await;
        let work = "INSERT INTO totals1 SELECT SEEN; CALL nap(0.5); SELECT (pg_current_wal_lsn() - '0/0')::bigint";
        let (work, mut client) = (statement(work, 1), connect(&cluster, 1).await.unwrap());
        let asking = world.within(10 * SECOND, ask(&mut client, &work));
        let reply = beside_payments(&cluster, asking).await;
        assert_eq!(code(&reply), Some("40001"), "it has committed below the position");
        let end = switchovers::query(&cluster, 1, &work).await[0] as u64;
        world.within(PATIENCE, follower.follow(2, end)).await.unwrap();
        compare(&cluster, &mut follower).await;
        assert_eq!(assert_serial(&follower), 1);
    });
}

/// The feed gets past it after the limit, or at once when a new slot has lost its patience.
#[test]
fn an_idle_transaction_loses_its_place() {
    simulate(0..4, async |world: World| {
        let expires = world.seed().is_multiple_of(2);
        let limit = if expires { 5 * SECOND } else { 100 * SECOND };
        let (cluster, mut follower) =
            start(&world, |it| it.sql.table_locks.feed_hold_limit = limit).await;
        let (mut open, began) = (open_a_gap(&cluster).await, world.elapsed());
        if !expires {
            run(&cluster, 2, "SELECT 1 FROM pg_create_logical_replication_slot('g', 'pgoutput')")
                .await;
        }
        let end = current_position(&follower).await;
        world.within(PATIENCE, follower.follow(2, end)).await.unwrap();
        assert!(world.elapsed() - began < if expires { 8 * SECOND } else { 35 * SECOND });
        // It has been told a count that no longer holds.
        assert_eq!(code(&ask(&mut open, "COMMIT").await), Some("40001"));
        compare(&cluster, &mut follower).await;
        assert_eq!(assert_serial(&follower), 0);
    })
    .assert_reached(&["sql: a hold on the feed expired", "feed: a new slot ended the gaps"]);
}

#[test]
#[should_panic(expected = "the feed stands still")]
fn known_issue_an_open_summary_stops_no_slot() {
    simulate(0..1, async |world: World| {
        let (cluster, mut follower) = start(&world, |_| {}).await;
        let (_open, began) = (open_a_gap(&cluster).await, world.elapsed());
        let end = current_position(&follower).await;
        follower.follow(2, end).await.unwrap();
        assert!(world.elapsed() - began < 10 * SECOND, "the feed stands still");
    });
}

#[test]
fn work_that_outlasts_its_hold_gets_a_longer_one_but_no_endless_one() {
    simulate(0..2, async |world: World| {
        let limit = SECOND / 10;
        let (cluster, mut follower) =
            start(&world, |it| it.sql.table_locks.feed_hold_limit = limit).await;
        let mut connection = connect(&cluster, 1).await.unwrap();
        // A run that has read the clock sleeps again.
        let slow =
            "INSERT INTO totals# SELECT SEEN; SELECT (clock_timestamp() IS NULL)::int; CALL nap";
        for (seconds, outcome) in [(1, None), (7, Some("40001"))] {
            let sql = statement(&format!("{slow}({seconds})"), 1);
            let reply = beside_payments(&cluster, ask(&mut connection, &sql)).await;
            assert_eq!(code(&reply), outcome);
        }
        compare(&cluster, &mut follower).await;
        assert_eq!(assert_serial(&follower), 1);
    })
    .assert_reached(&["sql: a hold on the feed expired"]);
}

#[test]
fn a_demoted_cluster_sends_the_payments_that_it_has_held_back() {
    simulate(0..2, async |world: World| {
        let (first, mut follower) = start(&world, |_| {}).await;
        let settings = Settings::varied(&world, 2048);
        let layout = Layout { instances: 2, disks: 3, ..Layout::default() };
        let second = SimulatedCluster::second(&world, layout, settings.clone());
        create(&first, &second, settings).await;
        let _open = open_a_gap(&first).await;
        let (ended, ()) = join(follower.follow(2, u64::MAX), switch_over(&first, &second)).await;
        assert!(ended.is_err());
        let entries = switchovers::query(&second, 1, &statement("SELECT SEEN", 1)).await[0];
        assert_eq!(OLD_ENTRIES + watched(&follower).len(), entries as usize);
        // The new primary has inherited the hold, and ends it.
        let mut new = watching(super::follower(&second)).await;
        compare(&second, &mut new).await;
    });
}

/// The payments in the gap are in both histories, but only the lost one has put the total before them.
#[test]
fn a_position_in_a_gap_from_before_the_disks_were_put_back_is_refused() {
    simulate([1, 3], async |world: World| {
        let (cluster, mut client) = start(&world, |_| {}).await;
        let mut open = open_a_gap(&cluster).await;
        cluster.stack(1).unwrap().stream.catch_up().await;
        client.confirms = false;
        in_a_lost_history(&cluster, async {
            assert_eq!(ask(&mut open, "COMMIT").await.error, None);
            compare(&cluster, &mut client).await;
        })
        .await;
        let applied = client.replica.as_ref().unwrap().applied();
        let kept = *applied.keys().nth_back(5).unwrap();
        let start = format!(
            "START_REPLICATION SLOT f LOGICAL {:X}/{:X} (proto_version '1', publication_names 'f')",
            kept >> 32,
            kept as u32
        );
        let mut connection = client.connect(1).await.unwrap();
        let answer = world.runtime().timeout(10 * SECOND, query(&mut connection, &start)).await;
        assert!(matches!(&answer, Ok(Err(it)) if it.is("22023")), "{answer:?}");
    });
}
