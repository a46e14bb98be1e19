//! What clients take to rise: the order of commits, transactions' identifiers, and positions.

use std::time::Duration;

use conclave_follower::Follower;
use conclave_instance::config::Layout;
use conclave_instance::testing::SimulatedCluster;
use conclave_instance::{Settings, Stop};
use conclave_runtime::Bug;
use conclave_simulator::{NetworkPath, World, catch_bug_by, simulate};
use conclave_stream::{Commit, Kind};

use super::changes::compare;
use super::follower;
use super::paths::tags;
use crate::archive_rules::{Reader, run, start};
use crate::drains::{Clients, ask, code, connect, increment};
use crate::run::{MILLISECOND, PATIENCE, SECOND};
use crate::standbys::{create, switch_over};
use crate::wrong_clocks::jump_all_clocks;

#[test]
fn unrelated_commits_of_one_tick_come_in_the_order_of_their_times() {
    simulate(0..3, async |world: World| {
        let cluster = start(&world, 2, |it| {
            (it.routing.forwarding, it.stream.tick_period) = (false, 60 * SECOND);
            it.stream.segment_bytes = 1 << 20;
        })
        .await;
        run(&cluster, 1, "CREATE TABLE a (n int); CREATE PUBLICATION f FOR ALL TABLES").await;
        let mut follower = follower(&cluster);
        follower.begin(1, 2).await.unwrap();
        let (mut one, mut two) =
            (connect(&cluster, 1).await.unwrap(), connect(&cluster, 2).await.unwrap());
        for _ in 0..6 {
            for _ in 0..4 {
                ask(&mut one, "INSERT INTO a VALUES (1)").await;
            }
            world.sleep(MILLISECOND).await;
            ask(&mut two, &increment(1)).await;
            world.sleep(MILLISECOND).await;
        }
        assert_eq!(tags(&cluster, &mut follower).await, "IIIIU".repeat(6));
    });
}

/// Each of three instances commits for itself, and has a table of its own.
async fn start_apart(world: &World, tick_period: Duration) -> (SimulatedCluster, Follower) {
    let cluster = start(world, 3, |it| {
        (it.routing.forwarding, it.stream.tick_period) = (false, tick_period);
        it.stream.segment_bytes = [200, 1 << 20][world.seed() as usize % 2];
    })
    .await;
    let schema = "CREATE TABLE t1 (n text UNIQUE); CREATE TABLE t2 AS SELECT '' AS n;
        CREATE TABLE t3 (n text); CREATE TABLE child (n text REFERENCES t1 (n)); INSERT INTO child VALUES (NULL);
        CREATE PUBLICATION f FOR ALL TABLES";
    run(&cluster, 1, schema).await;
    let mut follower = follower(&cluster);
    follower.begin(1, 2).await.unwrap();
    (cluster, follower)
}

/// Commits that share no row, each of which is answered before the next begins.
#[derive(Default)]
struct Series {
    count: usize,
    tags: String,
}

impl Series {
    async fn extend(&mut self, cluster: &SimulatedCluster, instances: &[u16], time: Duration) {
        let (world, mut connections) = (&cluster.world, Vec::new());
        for &instance in instances {
            connections.push(connect(cluster, instance).await.unwrap());
        }
        let end = world.elapsed() + time;
        while world.elapsed() < end {
            let (index, n) = (world.random_in(0..instances.len() as u64) as usize, self.count);
            let (sql, tags) = match instances[index] {
                1 => (format!("INSERT INTO t1 VALUES ('mark{n:06}')"), "I"),
                2 => (format!("UPDATE t2 SET n = 'mark{n:06}'"), "U"),
                _ => (format!("INSERT INTO t3 VALUES ('mark{n:06}'), ('')"), "II"),
            };
            assert_eq!(ask(&mut connections[index], &sql).await.error, None);
            self.count += 1;
            self.tags += tags;
        }
    }
}

async fn commits_follow_each_other(world: World) {
    let (cluster, mut follower) = start_apart(&world, *world.choose(&[5, 200]) * MILLISECOND).await;
    let (mut reader, mut series) = (Reader::subscribe(&cluster).await, Series::default());
    world.force_buggify("stream: a member is asked late", 0.3);
    for instance in 1..=3 {
        // As after millions of commits.
        let stack = cluster.stack(instance).unwrap();
        stack.pages.clock().advance(stack.pages.clock().now() + (1 << 24));
        series.extend(&cluster, &[1, 2, 3], 100 * MILLISECOND).await;
    }
    world.force_buggify("stream: a member is asked late", 0.0);
    world.force_buggify("pages: hear of a generation late", 0.5);
    let victim = 1 + world.seed() as u16 % 3;
    let others = Vec::from_iter((1..=3).filter(|&it| it != victim));
    for is_planned in [false, true] {
        let strike = async {
            match is_planned {
                true => cluster.stop(victim, Stop::Drain).await,
                false => cluster.node(victim).kill(),
            }
            world.sleep(SECOND / 2).await;
            cluster.node(victim).restart();
        };
        tokio::join!(biased; series.extend(&cluster, &others, SECOND), strike);
        world.within(PATIENCE, cluster.whole()).await;
        series.extend(&cluster, &[1, 2, 3], 100 * MILLISECOND).await;
    }
    let mut marks = Vec::<usize>::new();
    for segment in reader.read_on().await {
        for commit in Commit::all_of(&segment.unpack().unwrap()) {
            for row in commit.unwrap().rows().unwrap() {
                let mark = row.value.windows(10).find_map(|it| it.strip_prefix(b"mark"));
                marks.extend(mark.map(|it| str::from_utf8(it).unwrap().parse::<usize>().unwrap()));
            }
        }
    }
    let swapped = marks.windows(2).find(|it| it[0] >= it[1]);
    assert_eq!((swapped, marks.len()), (None, series.count), "the stream has swapped commits");
    assert_eq!(tags(&cluster, &mut follower).await, series.tags, "the feed has swapped commits");
}

#[test]
fn a_commit_comes_after_all_that_were_answered_before_it_began() {
    simulate(0..12, commits_follow_each_other)
        .assert_reached(&["stream: a tick had several segments"]);
    catch_bug_by(
        Bug("StreamIgnoresTimes"),
        &["has swapped commits"],
        0..2,
        commits_follow_each_other,
    );
}

#[test]
fn a_child_follows_its_parent_and_a_reader_what_it_read_whatever_the_clocks_say() {
    simulate(0..4, async |world: World| {
        let (cluster, mut follower) = start_apart(&world, 200 * MILLISECOND).await;
        cluster.node(1).jump_wall_clock(30);
        for n in 0..20 {
            run(&cluster, 1, &format!("INSERT INTO t1 VALUES ('{n}')")).await;
            let sql = match n % 2 {
                0 => format!("UPDATE child SET n = '{n}'"),
                _ => format!("BEGIN; TABLE t1; COMMIT; UPDATE t2 SET n = '{n}'"),
            };
            run(&cluster, 2, &sql).await;
        }
        assert_eq!(tags(&cluster, &mut follower).await, "IU".repeat(20));
    });
}

/// Half of its commits are made by the hub, whose clock is ahead, and half by its own instance.
async fn a_session_commits_here_and_there(world: World) {
    let cluster = start(&world, 3, |it| it.routing.hot_writes_per_second = 3).await;
    let schema = "CREATE TABLE there (n int); CREATE TABLE here AS SELECT 0 AS n;
        CREATE PUBLICATION f FOR TABLE here, there";
    run(&cluster, 1, schema).await;
    let (mut follower, clients) = (follower(&cluster), Clients::start(&cluster));
    follower.begin(1, 2).await.unwrap();
    world.sleep(2 * SECOND).await;
    clients.stop();
    let hub = crate::stalls::hub_of(&cluster);
    cluster.node(hub).jump_wall_clock(30);
    let mut connection = connect(&cluster, hub % 3 + 1).await.unwrap();
    for _ in 0..20 {
        cluster.node(hub).jump_monotonic_clock(20 * MILLISECOND);
        ask(&mut connection, &format!("{}; INSERT INTO there VALUES (1)", increment(1))).await;
        ask(&mut connection, "UPDATE here SET n = n + 1").await;
    }
    assert_eq!(tags(&cluster, &mut follower).await, "IU".repeat(20), "it has swapped commits");
}

#[test]
fn a_sessions_commits_keep_their_order_whatever_the_clocks_say() {
    simulate(0..4, a_session_commits_here_and_there);
    catch_bug_by(
        Bug("ForwardWithoutClock"),
        &["has swapped"],
        0..4,
        a_session_commits_here_and_there,
    );
}

#[test]
fn unrelated_commits_keep_their_order_whatever_the_clocks_say() {
    simulate(0..6, async |world: World| {
        let (cluster, mut follower) = start_apart(&world, 200 * MILLISECOND).await;
        cluster.node(1).jump_wall_clock([1, -1, 86_400][world.seed() as usize % 3]);
        let mut series = Series::default();
        series.extend(&cluster, &[1, 2], SECOND).await;
        assert_eq!(
            tags(&cluster, &mut follower).await,
            series.tags,
            "the feed has swapped commits"
        );
    });
}

/// Instance 1 is always slewed. So are its host's disk, or all the disks, or instance 2 the other way.
async fn commit_while_clocks_are_slewed(world: World) {
    let (cluster, mut follower) = start_apart(&world, 200 * MILLISECOND).await;
    let rate = [83_333, -83_333, 10_000, 3000][world.seed() as usize % 4];
    cluster.node(1).slew_clocks(rate);
    match world.seed() / 4 % 3 {
        0 => cluster.disk(1).slew_clocks(rate),
        1 => cluster.disks().iter().for_each(|disk| disk.slew_clocks(rate)),
        _ => cluster.node(2).slew_clocks(-rate),
    }
    let mut series = Series::default();
    series.extend(&cluster, &[1, 2, 3], SECOND).await;
    // A newcomer's clock is by now well off, and still slewed.
    cluster.node(1).restart();
    let rejoin = async {
        world.sleep(SECOND / 2).await;
        world.within(PATIENCE, cluster.whole()).await;
    };
    tokio::join!(biased; series.extend(&cluster, &[2, 3], SECOND), rejoin);
    series.extend(&cluster, &[1, 2, 3], SECOND / 2).await;
    assert_eq!(tags(&cluster, &mut follower).await, series.tags, "the feed has swapped commits");
}

#[test]
fn unrelated_commits_keep_their_order_while_clocks_are_slewed() {
    simulate(0..12, commit_while_clocks_are_slewed);
    let bug = Bug("SteadyTimeIsSlewed");
    catch_bug_by(bug, &["has swapped commits"], 0..2, commit_while_clocks_are_slewed);
}

/// A message between instances takes far longer than a commit. One oscillator gains as much as the guarantees allow.
async fn commit_over_slow_links(world: World) {
    let (cluster, mut follower) = start_apart(&world, 200 * MILLISECOND).await;
    let round_trip = *world.choose(&[20, 40]) * MILLISECOND;
    for (one, other) in [(1, 2), (1, 3), (2, 3)] {
        let (one, other) = (cluster.node(one), cluster.node(other));
        world.delay_path(&one, &other, NetworkPath::Mesh, round_trip..round_trip + MILLISECOND);
    }
    let hasty = cluster.node(*world.choose(&[1, 2, 3]));
    let gain = async {
        loop {
            world.sleep(20 * MILLISECOND).await;
            hasty.jump_monotonic_clock(Duration::from_micros(10));
        }
    };
    let mut series = Series::default();
    let commit = async {
        match world.seed() % 3 {
            0 => world.sleep(40 * SECOND).await,
            1 => drop(cluster.node(*world.choose(&[1, 2, 3])).restart()),
            _ => cluster.nodes().iter().for_each(|node| drop(node.restart())),
        }
        world.sleep(SECOND / 10).await;
        world.within(PATIENCE, cluster.whole()).await;
        series.extend(&cluster, &[1, 2, 3], 4 * SECOND).await;
    };
    tokio::select! { biased; () = commit => {}, () = gain => {} }
    assert_eq!(tags(&cluster, &mut follower).await, series.tags, "the feed has swapped commits");
}

#[test]
fn unrelated_commits_keep_their_order_over_slow_links() {
    simulate(0..9, commit_over_slow_links)
        .assert_reached(&["clock: a commit waited for another member's time"]);
    for seed in 0..3 {
        let seeds = seed..seed + 1;
        catch_bug_by(Bug("AnswersOutrunClocks"), &["has swapped"], seeds, commit_over_slow_links);
    }
}

#[test]
fn no_commit_waits_for_a_silent_members_time_or_for_any_without_a_reader() {
    simulate(0..4, async |world: World| {
        let has_reader = world.seed().is_multiple_of(2);
        let cluster = start(&world, 3, |it| it.routing.forwarding = false).await;
        if has_reader {
            Reader::subscribe(&cluster).await;
        } else {
            let delay = 50 * MILLISECOND..51 * MILLISECOND;
            world.delay_path(&cluster.node(1), &cluster.node(3), NetworkPath::Mesh, delay);
            world.sleep(30 * SECOND).await;
        }
        let mut connection = connect(&cluster, 1).await.unwrap();
        let mut longest_commit = async || {
            let mut longest = Duration::ZERO;
            for _ in 0..20 {
                let began = world.elapsed();
                assert_eq!(ask(&mut connection, &increment(1)).await.error, None);
                longest = longest.max(world.elapsed() - began);
            }
            longest
        };
        longest_commit().await;
        cluster.node(3).pause();
        let longest = longest_commit().await;
        assert!(longest < 15 * MILLISECOND, "a commit took {longest:?}");
    });
}

/// No tick comes in time to bring the steady times into step.
async fn commit_just_after(world: World, event: impl AsyncFnOnce(&SimulatedCluster, u16)) {
    let (cluster, mut follower) = start_apart(&world, 60 * SECOND).await;
    event(&cluster, cluster.stack(1).unwrap().membership.view().control.node.0 % 3 + 1).await;
    let mut series = Series::default();
    series.extend(&cluster, &[1, 2, 3], 300 * MILLISECOND).await;
    assert_eq!(tags(&cluster, &mut follower).await, series.tags, "the feed has swapped commits");
}

#[test]
fn a_newcomer_is_in_step_before_its_first_commit() {
    simulate(0..8, |world| {
        commit_just_after(world, async |cluster, id| {
            let world = &cluster.world;
            cluster.node(id).kill();
            cluster.node(id).jump_wall_clock([30, -30][world.seed() as usize % 2]);
            cluster.node(id).revive();
            world.sleep(3 * SECOND).await;
            world.within(PATIENCE, cluster.whole()).await;
            let times = [1, 2, 3].map(|id| cluster.stack(id).unwrap().pages.clock().steady_time());
            assert!(times.iter().all(|it| it.abs_diff(times[0]) < 5000), "{times:?}");
        })
    });
}

#[test]
fn unrelated_commits_keep_their_order_just_after_a_suspend() {
    simulate(0..4, async |world: World| {
        let (cluster, mut follower) = start_apart(&world, 60 * SECOND).await;
        let mut series = Series::default();
        series.extend(&cluster, &[1, 2], 300 * MILLISECOND).await;
        cluster.node(2).suspend();
        world.sleep(100 * MILLISECOND).await;
        cluster.node(2).resume();
        series.extend(&cluster, &[1, 2], 300 * MILLISECOND).await;
        assert_eq!(
            tags(&cluster, &mut follower).await,
            series.tags,
            "the feed has swapped commits"
        );
    });
}

/// Nothing on the machine shows such a pause, so its first commits afterwards are dated before it.
#[test]
#[should_panic(expected = "the feed has swapped commits")]
fn known_issue_unrelated_commits_keep_their_order_after_all_of_a_machines_clocks_stood_still() {
    simulate(0..4, async |world: World| {
        let (cluster, mut follower) = start_apart(&world, 60 * SECOND).await;
        let commits = ["INSERT INTO t1 VALUES ('first')", "UPDATE t2 SET n = 'second'"];
        run(&cluster, 1, "INSERT INTO t1 VALUES ('warm')").await;
        run(&cluster, 2, commits[1]).await;
        crate::wrong_clocks::commit_around_a_freeze(&cluster, commits).await;
        assert_eq!(tags(&cluster, &mut follower).await, "IUIU", "the feed has swapped commits");
    });
}

async fn all_stop_and_their_clocks_go_back(world: World) {
    let (cluster, mut ids) = (start(&world, 2, |_| {}).await, Vec::new());
    for step in [-3600, 0, -5, -86_400, 0] {
        for _ in 0..4 {
            let mut connection = connect(&cluster, *world.choose(&[1, 2])).await.unwrap();
            ids.push(ask(&mut connection, "SELECT txid_current()").await.results[0][0][0]);
            world.sleep(world.random_duration(Duration::ZERO..SECOND)).await;
        }
        cluster.nodes().iter().for_each(|node| node.cut_power());
        jump_all_clocks(&cluster, step);
        cluster.nodes().iter().for_each(|node| node.revive());
        world.sleep(3 * SECOND).await;
        world.within(PATIENCE, cluster.whole()).await;
    }
    assert!(ids.is_sorted_by(|a, b| a < b), "they do not rise: {ids:?}");
}

#[test]
fn identifiers_of_transactions_rise_through_a_stop_of_everything() {
    simulate(0..4, all_stop_and_their_clocks_go_back);
    catch_bug_by(
        Bug("IdentifiersIgnoreCeiling"),
        &["do not rise"],
        0..1,
        all_stop_and_their_clocks_go_back,
    );
}

#[test]
fn identifiers_of_transactions_rise_whatever_the_clocks_say() {
    simulate(0..3, async |world: World| {
        let (cluster, mut ids) = (start(&world, 3, |_| {}).await, Vec::new());
        let schema = "CREATE TABLE outbox (id xid8 PRIMARY KEY DEFAULT pg_current_xact_id());
            CREATE PROCEDURE twice() LANGUAGE plpgsql AS $$ BEGIN
                INSERT INTO outbox DEFAULT VALUES; COMMIT; INSERT INTO outbox DEFAULT VALUES;
            END $$";
        run(&cluster, 1, schema).await;
        let mut draw = async |instance| {
            let sql = "INSERT INTO outbox DEFAULT VALUES RETURNING id; SELECT txid_current()";
            let reply = ask(&mut connect(&cluster, instance).await.unwrap(), sql).await;
            assert_eq!(reply.error, None);
            assert_eq!(reply.results[0], reply.results[1]);
            ids.push(reply.results[0][0][0]);
        };
        let hasty = 1 + world.seed() as u16 % 3;
        jump_all_clocks(&cluster, 3600);
        for instance in [1, 2, 3, 1, hasty] {
            draw(instance).await;
        }
        cluster.node(hasty).cut_power();
        cluster.node(hasty).revive();
        jump_all_clocks(&cluster, -3600);
        world.sleep(3 * SECOND).await;
        world.within(PATIENCE, cluster.whole()).await;
        for instance in [hasty, 3, 2, 1] {
            draw(instance).await;
        }
        assert!(ids.is_sorted_by(|a, b| a < b), "they do not rise: {ids:?}");
        run(&cluster, 2, "CALL twice()").await;
        // Nothing tells which of them are still open.
        for call in ["pg_current_snapshot()", "txid_current_snapshot()"] {
            let reply =
                ask(&mut connect(&cluster, 1).await.unwrap(), &format!("SELECT {call}")).await;
            assert_eq!(code(&reply), Some("0A000"), "{call}");
        }
    });
}

/// Returns the first and the last position of a slot on each primary in turn. `check` follows each switchover.
async fn switch_back_and_forth(
    world: &World,
    second_is_behind_by: i64,
    check: impl AsyncFn(&SimulatedCluster),
) -> Vec<u64> {
    let (first, settings) = (&start(world, 2, |_| {}).await, Settings::varied(world, 2048));
    run(first, 1, "CREATE PUBLICATION f FOR ALL TABLES").await;
    let layout = Layout { instances: 2, disks: 3, ..Layout::default() };
    let second = &SimulatedCluster::second(world, layout, settings.clone());
    create(first, second, settings).await;
    jump_all_clocks(second, -second_is_behind_by);
    let mut positions = Vec::new();
    for (old, new) in [(first, second), (second, first), (first, second)] {
        let mut follower = follower(old);
        follower.begin(1, 2).await.unwrap();
        positions.push(follower.replica.as_ref().unwrap().position);
        run(old, 2, &increment(1)).await;
        compare(old, &mut follower).await;
        positions.push(follower.replica.as_ref().unwrap().position);
        world.sleep(10 * SECOND).await;
        switch_over(old, new).await;
        world.within(PATIENCE, new.whole()).await;
        check(new).await;
    }
    positions
}

#[test]
fn a_new_primary_counts_the_slots_of_the_old_one_as_lost() {
    simulate(0..2, async |world: World| {
        switch_back_and_forth(&world, 0, async |primary| {
            world.sleep(5 * SECOND).await;
            let status = (1..=2).find_map(|id| primary.stack(id)?.stream.status()).unwrap();
            let slots = status.of_kind(Kind::Slot).map(|(name, it)| (name, it.is_broken));
            assert_eq!(Vec::from_iter(slots), [("f", true)]);
        })
        .await;
    });
}

/// Or a client that kept its position would pass over the new primary's first commits.
#[test]
fn a_new_primarys_positions_lie_above_those_of_the_old_one() {
    simulate(0..2, async |world: World| {
        let positions = switch_back_and_forth(&world, 0, async |_| world.sleep(SECOND).await).await;
        assert!(positions.is_sorted_by(|a, b| a < b), "{positions:X?}");
    });
}

#[test]
fn a_new_primarys_positions_and_identifiers_rise_even_if_its_clock_is_years_behind() {
    let test = async |world: World| {
        let ids = std::cell::RefCell::new(Vec::new());
        let draw = async |primary: &SimulatedCluster| {
            let reply = ask(&mut connect(primary, 1).await.unwrap(), "SELECT txid_current()").await;
            ids.borrow_mut().push(reply.results[0][0][0]);
        };
        let positions = switch_back_and_forth(&world, 100_000_000, draw).await;
        assert!(positions.is_sorted_by(|a, b| a < b), "they have fallen: {positions:X?}");
        assert!(ids.borrow().is_sorted_by(|a, b| a < b), "{ids:?}");
    };
    simulate(0..2, test);
    catch_bug_by(Bug("CopyRepeatsPositions"), &["they have fallen"], 0..1, test);
}
