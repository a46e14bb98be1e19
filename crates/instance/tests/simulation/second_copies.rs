//! Old rows keep their copy at a site that is away, however long the load goes on without it.

use conclave_instance::Stack;
use conclave_instance::admin::Session;
use conclave_instance::config::{ByteSize, Layout};
use conclave_instance::testing::SimulatedCluster;
use conclave_runs::RunId;
use conclave_runtime::Bug;
use conclave_simulator::{World, catch_bug, simulate};
use conclave_storage::Options;

use crate::connection::Connection;
use crate::drains::{ask, code, connect, start_as};
use crate::files::inside;
use crate::run::{PATIENCE, SECOND};
use crate::sites::{Loss, await_that_any_site_can_be_lost, heal, lose, stretched};

const ROUNDS: i64 = 40;
const ROWS_PER_ROUND: i64 = 200;

async fn start(world: &World, layout: Layout) -> (SimulatedCluster, Connection) {
    start_with_depth(world, layout, conclave_compaction::Settings::default().depth_max).await
}

async fn start_with_depth(
    world: &World,
    layout: Layout,
    depth_max: usize,
) -> (SimulatedCluster, Connection) {
    world.heal();
    let cluster = start_as(world, layout, |it| {
        (it.storage.extent_size, it.pages.redo.capacity_bytes) = (64 << 10, 1 << 20);
        it.compaction = conclave_compaction::Settings::small();
        it.compaction.depth_max = depth_max;
    })
    .await;
    let mut connection = connect(&cluster, 2).await.unwrap();
    let create = "DROP TABLE counts; CREATE TABLE paid (id int PRIMARY KEY, filler text)";
    assert_eq!(ask(&mut connection, create).await.error, None);
    (cluster, connection)
}

async fn flush(cluster: &SimulatedCluster) {
    inside(cluster.stack(2).unwrap(), crate::backlog::flush_all).await.unwrap().unwrap();
    cluster.world.sleep(2 * SECOND).await;
}

/// Each round's rows lie among all the earlier ones, and it deletes the first of the round before.
async fn pay(cluster: &SimulatedCluster, connection: &mut Connection, round: i64) {
    let change = format!(
        "INSERT INTO paid SELECT {ROUNDS} * n + {round}, md5(n::text) FROM generate_series(0, {ROWS_PER_ROUND}) n; \
         DELETE FROM paid WHERE id = {round} - 1"
    );
    assert_eq!(ask(connection, &change).await.error, None);
    flush(cluster).await;
}

fn listed_runs(cluster: &SimulatedCluster) -> Vec<RunId> {
    let manifests = cluster.stack(2).unwrap().database.known_manifests();
    Vec::from_iter(manifests.values().flat_map(|it| it.levels.runs()).map(|it| it.1.meta().id))
}

async fn old_runs_rot_while_a_site_is_away(world: World) {
    let (cluster, mut connection) = start(&world, stretched(2, 6)).await;
    let before = world.random_in(4..12) as i64;
    for round in 0..before {
        pay(&cluster, &mut connection, round).await;
    }
    lose(&cluster, 1, Loss::Power);
    world.sleep(15 * SECOND).await;
    let stack = cluster.stack(2).unwrap();
    let at_first = stack.compactor.statistics();
    let listed = || listed_runs(&cluster);
    let mut old_runs = listed();
    assert!(old_runs.len() > 1);
    let emptied = || world.probe_count("compaction: a spared run had no row left");
    let emptied_at_first = emptied();
    for round in before..ROUNDS {
        pay(&cluster, &mut connection, round).await;
    }
    let gone = old_runs.extract_if(.., |run| !listed().contains(run)).count() as u64;
    assert!(gone == emptied() - emptied_at_first, "old rows have lost a copy");
    let at_last = stack.compactor.statistics();
    assert!(at_last.depth <= at_first.depth + 7, "the runs are {} deep", at_last.depth);
    assert_eq!(at_last.failures, at_first.failures);

    let files = inside(stack.clone(), |it| async move { it.group.list().await }).await;
    let mut files = files.unwrap().unwrap();
    files.retain(|file| old_runs.iter().any(|run| run.file_name() == file.name));
    for copy in files.iter().flat_map(|it| it.extents()).flatten().filter(|it| it.disk.0 % 2 == 0) {
        let offset = u64::from(copy.extent) * stack.group.extent_size();
        cluster.drive(copy.disk.0).corrupt(conclave_disk::RESERVED_BYTES + offset);
    }
    heal(&cluster);
    await_that_any_site_can_be_lost(&cluster).await;
    let count = ask(&mut connection, "SELECT count(*) FROM paid").await;
    assert_eq!(count.results, [[[ROUNDS * ROWS_PER_ROUND + 1]]]);
    world.until(PATIENCE, || old_runs.iter().any(|run| !listed().contains(run))).await;
    let mut session = Session::attach(&world.runtime(), &cluster.deployment, None).await.unwrap();
    session.check(true).await.unwrap();
    assert!(session.check(false).await.unwrap().sound);
}

#[test]
fn old_rows_keep_their_copy_at_a_lost_site_and_new_ones_are_merged_above_them() {
    simulate(0..4, old_runs_rot_while_a_site_is_away)
        .assert_reached(&["runs: a merge spared the runs that have two copies"]);
    let failure = catch_bug(Bug("TimerGivesUpLastCopy"), 0..1, old_runs_rot_while_a_site_is_away);
    assert!(failure.contains("old rows have lost a copy"), "{failure}");
}

#[test]
fn a_tree_is_flushed_although_its_spared_runs_alone_are_as_deep_as_it_may_be() {
    const DEPTH_MAX: usize = 2;
    // In some seeds a compaction has made the tree shallower by the time that the site is out.
    static DEEP_SEEDS: parking_lot::Mutex<u8> = parking_lot::Mutex::new(0);
    simulate(0..8, |world| async move {
        let (cluster, mut connection) = start_with_depth(&world, stretched(2, 6), DEPTH_MAX).await;
        let statistics = || cluster.stack(2).unwrap().compactor.statistics();
        for round in (0..ROUNDS).take_while(|_| statistics().depth < DEPTH_MAX as u64) {
            pay(&cluster, &mut connection, round).await;
        }
        lose(&cluster, 1, Loss::Power);
        world.sleep(15 * SECOND).await;
        let before = statistics();
        *DEEP_SEEDS.lock() |= u8::from(before.depth >= DEPTH_MAX as u64) << (world.seed() % 8);
        let insert = "INSERT INTO paid SELECT -n, md5(n::text) FROM generate_series(1, 2000) n";
        assert_eq!(ask(&mut connection, insert).await.error, None);
        world.until(90 * SECOND, || statistics().run_bytes > before.run_bytes).await;
    });
    assert!(DEEP_SEEDS.lock().count_ones() >= 2);
}

/// Returns how many retrievals there have been while the site was away.
async fn an_old_backlog_is_consumed(world: World) -> u64 {
    let (cluster, mut connection) = start(&world, stretched(2, 6)).await;
    pay(&cluster, &mut connection, 0).await;
    lose(&cluster, 1, Loss::Power);
    world.sleep(70 * SECOND).await;
    let retrievals = || {
        let stacks = (1..=2).filter_map(|it| cluster.stack(it));
        stacks.map(|it| it.compactor.statistics().retrievals).sum()
    };
    let take = "DELETE FROM paid WHERE id = (SELECT id FROM paid ORDER BY id LIMIT 1) RETURNING id";
    let mut while_away = 0;
    for row in 0..=ROWS_PER_ROUND {
        if row == ROWS_PER_ROUND * 3 / 4 {
            while_away = retrievals();
            heal(&cluster);
            await_that_any_site_can_be_lost(&cluster).await;
        }
        assert_eq!(ask(&mut connection, take).await.results, [[[ROUNDS * row]]]);
        world.sleep(SECOND / 10).await;
    }
    assert!(retrievals() > while_away);
    while_away
}

#[test]
fn an_old_backlog_keeps_its_second_copy_too() {
    simulate(0..2, async |world| assert_eq!(an_old_backlog_is_consumed(world).await, 0))
        .assert_reached(&["retrieval: put off, as it would cost rows a copy"]);
}

/// That would take a way to cut keys out of a run without writing it anew.
#[test]
#[should_panic(expected = "each scan passes all that was consumed")]
fn known_issue_the_head_of_an_old_backlog_is_cleared_while_a_site_is_away() {
    simulate(0..1, async |world| {
        assert!(
            an_old_backlog_is_consumed(world).await > 0,
            "each scan passes all that was consumed"
        );
    });
}

async fn delete_on_full_disks_without_a_site(world: World, every: u32) {
    let layout = Layout { disk_size: ByteSize(32 << 20), ..stretched(2, 4) };
    let (cluster, mut connection) = start(&world, layout).await;
    let take_most = |Stack { group, .. }| async move {
        group.create("ballast", 40 << 20, Options::database()).await.map(drop)
    };
    inside(cluster.stack(2).unwrap(), take_most).await.unwrap().unwrap();
    let mut next = 0;
    let mut fill = async |connection: &mut Connection| {
        for count in 0.. {
            next += 20;
            let insert = format!(
                "INSERT INTO paid SELECT {next} + n, repeat('x', 1500) FROM generate_series(1, 20) n"
            );
            match code(&ask(connection, &insert).await) {
                None if count % 20 == 0 => flush(&cluster).await,
                None => {}
                Some("53100") => return count,
                Some(other) => panic!("an insert failed with {other}"),
            }
        }
        unreachable!("the disks are small")
    };
    fill(&mut connection).await;
    let run_bytes = || cluster.stack(2).unwrap().compactor.statistics().run_bytes;
    let before = run_bytes();
    assert!(before > 0);
    lose(&cluster, 1, Loss::Power);
    world.sleep(10 * SECOND).await;
    for end in (40..=440).step_by(40) {
        let delete = format!("DELETE FROM paid WHERE id <= {end} AND id % {every} = 0");
        assert_eq!(ask(&mut connection, &delete).await.error, None);
    }
    world.sleep(30 * SECOND + PATIENCE).await;
    assert!(run_bytes() < before, "no space was freed");
}

#[test]
fn full_disks_get_the_space_of_old_runs_back_although_a_site_is_lost() {
    simulate(0..2, |world| delete_on_full_disks_without_a_site(world, 1));
}

/// The other rows of their run would lose a copy.
#[test]
#[should_panic(expected = "no space was freed")]
fn known_issue_a_part_of_an_old_run_is_freed_while_a_site_is_lost() {
    simulate(0..2, |world| delete_on_full_disks_without_a_site(world, 2));
}

/// One old row outlives all the others, beneath more entries than its run has.
#[test]
fn an_old_run_goes_with_its_last_row_while_a_site_is_away() {
    simulate(0..4, |world| async move {
        let (cluster, mut connection) = start(&world, stretched(2, 6)).await;
        let mut run = async |statement: &str| {
            let reply = ask(&mut connection, statement).await;
            assert_eq!(reply.error, None);
            flush(&cluster).await;
            reply.results
        };
        run("CREATE TABLE aged (id int PRIMARY KEY, age int NOT NULL); ALTER TABLE aged SET (retention_column = age)")
            .await;
        run("INSERT INTO aged SELECT n, 1 + (n = 77)::int FROM generate_series(1, 200) n").await;
        lose(&cluster, 1, Loss::Power);
        world.sleep(15 * SECOND).await;
        let old_runs = listed_runs(&cluster);
        run("INSERT INTO aged SELECT n, 9 FROM generate_series(-50, 300) n WHERE n NOT BETWEEN 1 AND 200").await;
        for (horizon, old_rows) in [(2, 1), (3, 0)] {
            run(&match world.seed() % 2 {
                0 => format!("DELETE FROM aged WHERE age < {horizon}"),
                _ => format!("ALTER TABLE aged SET (retain_from = {horizon})"),
            })
            .await;
            world.sleep(40 * SECOND).await;
            assert_eq!(run("SELECT count(*) FROM aged").await, [[[151 + old_rows]]]);
            let left = listed_runs(&cluster).into_iter().filter(|run| old_runs.contains(run));
            assert_eq!(left.count() as i64, old_rows);
        }
    });
}
