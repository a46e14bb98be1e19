//! The same load and oracles, with every fault aimed at a step of a flush or a compaction, and a
//! planted bug against each rule that runs rest on.

use std::collections::BTreeSet;
use std::pin::pin;

use conclave_instance::testing::SimulatedCluster;
use conclave_instance::{Settings, Stack};
use conclave_runs::RunId;
use conclave_runtime::Bug;
use conclave_simulator::{World, catch_bug, simulate};
use conclave_storage::{Options, Priority};
use futures::future::join_all;

use crate::backlog;
use crate::connection::Statement;
use crate::drains::{ask, code, connect};
use crate::faults::{FAULTS_AT_A_STEP, Faults, STEPS_OF_RUNS};
use crate::files::inside;
use crate::run::{MILLISECOND, PATIENCE, Run, SECOND, scenario_of, scenario_with};
use crate::shape::Shape;

const SEVERAL_LEVELS: &str = "test: a tree's runs lay in several levels";

/// Has any instance flush, compact or sweep at any time, as it might if it disagreed with the others
/// on whose turn it was.
pub async fn meddle(run: Run) {
    while run.think(run.shape.meddling_pause).await {
        let stack = run.any_stack().await;
        let manifests = Vec::from_iter(stack.database.known_manifests());
        if manifests.is_empty() {
            continue;
        }
        let (tree, manifest) = run.world.choose(&manifests).clone();
        if BTreeSet::from_iter(manifest.levels.runs().map(|(rank, _)| rank.0.min(64))).len() > 2 {
            run.runtime.probe(SEVERAL_LEVELS);
        }
        let rival = async |_| {
            // A plan belongs to the instance that drew it up, and goes stale while that one sleeps.
            let stack = run.any_stack().await;
            let known = stack.database.known_manifests().remove(&tree);
            let plan = known.and_then(|it| it.levels.next_compaction(&BTreeSet::new()));
            run.sleep_up_to(*run.world.choose(&[MILLISECOND, 100 * MILLISECOND])).await;
            let choice = run.below(10);
            let work = move |Stack { compactor, .. }| async move {
                match (choice, plan) {
                    (0, _) => compactor.sweep().await,
                    (1 | 2, Some(compaction)) => {
                        compactor
                            .compact(tree, &compaction, conclave_runs::Pace::new(12 << 20))
                            .await
                    }
                    _ => compactor.flush(tree).await,
                }
            };
            inside(stack, work).await
        };
        let rivals = join_all((0..*run.world.choose(&[1, 2, 3])).map(rival));
        // One of them may be paused.
        let _ = run.runtime.timeout(2 * SECOND, rivals).await;
    }
}

async fn runs_are_struck(world: World) {
    let mut shape = Shape::draw(&world);
    shape.layout.instances = shape.layout.instances.clamp(2, 4);
    shape.settings.compaction.delta_bytes = 1 << 10;
    (shape.accounts, shape.banks) = (shape.accounts.min(100), 3);
    (shape.press_pause, shape.meddling_pause) = (100 * MILLISECOND, 200 * MILLISECOND);
    scenario_with(world, shape, Faults::strike_runs).await;
}

#[test]
fn a_flush_or_a_compaction_may_be_struck_at_any_step() {
    simulate(0..16, runs_are_struck).assert_reached(&[
        SEVERAL_LEVELS,
        "flush: a rival came first",
        "compaction: a rival came first",
        "sweep: a run that nothing listed was deleted",
        "transaction: a manifest was too old",
        "transaction: a run was deleted under its reader",
        "transaction: what was read had been flushed",
        "tree: a trim came after a later copy",
    ]);
}

/// Leaves nothing to chance: the seeds divide the pairs of a step and a fault among them.
#[test]
fn every_fault_strikes_at_every_step() {
    const FAULTS_PER_SEED: u64 = 4;
    let (steps, groups) = (STEPS_OF_RUNS.len() as u64, FAULTS_AT_A_STEP / FAULTS_PER_SEED);
    simulate(0..steps * groups, |world| async move {
        let step = STEPS_OF_RUNS[(world.seed() % steps) as usize];
        let first = world.seed() / steps % groups * FAULTS_PER_SEED;
        let mut shape = Shape::draw(&world);
        shape.layout.instances = shape.layout.instances.clamp(2, 3);
        (shape.accounts, shape.banks, shape.shelves, shape.players) = (12, 2, 0, 0);
        let settings = &mut shape.settings;
        // Small extents, so that no step is put off for its padding.
        (settings.storage.extent_size, settings.transaction.runs.run_bytes) = (64 << 10, 32 << 10);
        (settings.compaction.slice_bytes, settings.compaction.delta_bytes) = (4 << 10, 2 << 10);
        let strike = async |faults: &Faults| {
            let run = faults.run();
            let _consumer = run.runtime.spawn_owned(backlog::consume(run.clone()));
            for fault in first..first + FAULTS_PER_SEED {
                faults.strike_step(step, fault).await;
            }
            // The consumer judges what the last fault has left.
            run.world.within(PATIENCE, run.settle_down()).await;
        };
        scenario_with(world, shape, strike).await;
    });
}

/// Every copy of every extent of the files whose names begin so.
async fn extents_of(stack: Stack, prefix: &'static str) -> BTreeSet<(u16, u32)> {
    let files = inside(stack, |it| async move { it.group.list().await }).await.unwrap().unwrap();
    let files = files.iter().filter(|file| file.name.starts_with(prefix));
    files.flat_map(|file| file.extents()).flatten().map(|it| (it.disk.0, it.extent)).collect()
}

async fn runs_of(stack: &Stack) -> Vec<RunId> {
    let list = |Stack { database, .. }| async move { database.runs().files().await };
    inside(stack.clone(), list).await.unwrap().unwrap()
}

/// Flushes the one table, and gives its compactions time.
async fn flush(world: &World, stack: &Stack) {
    let flush = |Stack { database, compactor, .. }| async move {
        let tree = *database.read_manifests().await?.keys().next().expect("a table with runs");
        compactor.flush(tree).await
    };
    while inside(stack.clone(), flush).await != Some(Ok(())) {}
    world.sleep(SECOND).await;
}

/// An instance is paused in the middle of a scan of runs. The others evict it, replace the runs and
/// give their space to another file. Whatever it reads on waking is neither an answer nor damage.
async fn a_sleeper_reads_a_freed_run(world: World) {
    const ROWS: i64 = 1500;
    let mut settings = Settings::varied(&world, 256);
    settings.compaction = conclave_compaction::Settings::small();
    settings.transaction.runs.memory_bytes = 1;
    let cluster = SimulatedCluster::start(&world, 3, 4, settings).await;
    let (stack, mut writer) = (cluster.stack(1).unwrap(), connect(&cluster, 1).await.unwrap());
    let create = format!(
        "CREATE TABLE paid (id int PRIMARY KEY, amount int); \
         INSERT INTO paid SELECT n, 1 FROM generate_series(1, {ROWS}) n"
    );
    assert_eq!(ask(&mut writer, &create).await.error, None);
    world.sleep(3 * SECOND).await;
    flush(&world, &stack).await;
    let old_runs = BTreeSet::from_iter(runs_of(&stack).await);
    let old = extents_of(stack.clone(), "db/runs/").await;

    let (mut early, mut late) =
        (connect(&cluster, 3).await.unwrap(), connect(&cluster, 3).await.unwrap());
    let sum = [Statement::new("SELECT sum(amount) FROM paid", &[])];
    // This one can be answered from the cache. The scan cannot, so it needs reads after the pause.
    let last = [Statement::new("SELECT $1 * amount FROM paid WHERE id = $1", &[ROWS])];
    assert_eq!(late.query(&last).await.unwrap().results, [[[ROWS]]]);
    world.sleep(SECOND).await;
    let sleeper = cluster.stack(3).unwrap();
    let reads = || sleeper.compactor.statistics().store.reads;
    let (before, mut early) = (reads(), pin!(early.query(&sum)));
    while reads() == before {
        assert!(world.runtime().timeout(MILLISECOND / 20, &mut early).await.is_err());
    }
    cluster.node(3).pause();
    let answer = world.runtime().timeout(SECOND, &mut early).await;
    assert!(answer.is_err(), "the scan had ended before the pause");

    let replace = async {
        loop {
            while code(&ask(&mut writer, "UPDATE paid SET amount = 2").await).is_some() {}
            flush(&world, &stack).await;
            if !runs_of(&stack).await.iter().any(|run| old_runs.contains(run)) {
                break;
            }
        }
    };
    world.within(PATIENCE, replace).await;
    let take_space = |Stack { group, .. }| async move {
        let file = group.create("heir", 256 * group.extent_size(), Options::plain()).await?;
        file.write(0, vec![7; file.size() as usize].into(), Priority::Background).await
    };
    inside(stack.clone(), take_space).await.unwrap().unwrap();
    assert!(!old.is_disjoint(&extents_of(stack, "").await), "no run's space was used again");

    let wake = async {
        world.sleep(20 * MILLISECOND).await;
        cluster.node(3).resume();
    };
    let (early, late, ()) = tokio::join!(biased; early, late.query(&last), wake);
    for (question, reply) in [("the scan", early), ("the look-up", late)] {
        let Ok(reply) = reply else { continue };
        let is_right = code(&reply) == Some("57P03") || reply.results == [[[2 * ROWS]]];
        assert!(is_right, "a sleeper answered {question} with {reply:?}");
    }
    world.within(PATIENCE, cluster.whole()).await;
    let reply = connect(&cluster, 3).await.unwrap().query(&sum).await.unwrap();
    assert_eq!(reply.results, [[[2 * ROWS]]]);
}

#[test]
fn a_paused_instance_wakes_up_reading_a_run_that_has_been_freed() {
    simulate(0..8, a_sleeper_reads_a_freed_run);
}

/// Seed 2001 filled its disks: each member took itself for the hub, and left compacting to the others.
#[test]
fn runs_are_compacted_while_there_is_no_hub() {
    simulate(0..2, |world| async move {
        world.configure(|settings| settings.buggify = false);
        let mut settings = Settings::varied(&world, 256);
        settings.compaction = conclave_compaction::Settings::small();
        settings.routing.forwarding = false;
        let cluster = SimulatedCluster::start(&world, 2, 4, settings).await;
        let mut connection = connect(&cluster, 1).await.unwrap();
        let create = "CREATE TABLE paid (id int PRIMARY KEY)";
        assert_eq!(ask(&mut connection, create).await.error, None);
        for first in 0..4 {
            let insert =
                format!("INSERT INTO paid SELECT 4 * n + {first} FROM generate_series(1, 300) n");
            assert_eq!(ask(&mut connection, &insert).await.error, None);
            world.sleep(SECOND).await;
        }
        let compactions = |id| cluster.stack(id).unwrap().compactor.statistics().compactions;
        assert!(compactions(1) + compactions(2) > 0);
    });
}

fn assert_caught(bugs: &[Bug]) {
    for &bug in bugs {
        let failure = catch_bug(bug, 0..200, runs_are_struck);
        assert!(!failure.contains("did not happen"), "{bug} only slowed something: {failure}");
    }
}

#[test]
fn l1_trusting_a_look_up_in_old_runs_is_caught() {
    assert_caught(&[Bug("TrustOldGenerations")]);
}

#[test]
fn l2_bypassing_the_delta_is_caught() {
    assert_caught(&[Bug("NoTombstoneUntilTrim"), Bug("RunHitExcusesDelta")]);
}

/// A trim after a later copy does harm so seldom that `compaction` has a test that arranges it.
#[test]
fn l3_trimming_what_has_changed_is_caught() {
    assert_caught(&[Bug("TrimIgnoresValues")]);
}

#[test]
fn l4_a_manifest_that_is_ahead_of_its_redo_is_caught() {
    assert_caught(&[Bug("NoticeBeforeCommit")]);
}

#[test]
fn l5_publishing_too_soon_or_over_a_rival_is_caught() {
    assert_caught(&[
        Bug("PublishRunBeforeDurable"),
        Bug("TrimBeforePublishing"),
        Bug("FlushIgnoresRivals"),
        Bug("CompactionIgnoresRivals"),
    ]);
}

#[test]
fn l6_dropping_a_tombstone_early_is_caught() {
    assert_caught(&[Bug("DropTombstonesEarly")]);
}

#[test]
fn l7_freeing_a_run_early_is_caught() {
    assert_caught(&[Bug("DeleteRunsBeforePublishing"), Bug("SweepUnpublishedRuns")]);
}

#[test]
fn l8_taking_a_failure_for_absence_is_caught() {
    assert_caught(&[Bug("DamagedRunReadsAsEmpty"), Bug("MissingFilterSaysAbsent")]);
}

#[test]
fn l10_a_before_image_that_ignores_the_runs_is_caught() {
    assert_caught(&[Bug("BeforeImageIgnoresRuns")]);
}

/// The logs take two thirds of the disks, and what is left is two dozen extents.
#[test]
fn padding_never_fills_a_small_group() {
    simulate((0..8).map(|it| 3 * it + 1), |world| async move {
        let shape = Shape::draw(&world).with_scarce_extents(8);
        scenario_of(world, shape).await;
    });
}
