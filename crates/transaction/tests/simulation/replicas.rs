//! Snapshots that outlast the members whose commits they undo.

use std::time::Duration;

use conclave_runtime::Bug;
use conclave_simulator::{NetworkPath, World, catch_bug_by, simulate};
use conclave_transaction::testing::{self, Cluster};
use conclave_transaction::{
    Cursor, Database, Direction, Error, Intent, Result, Settings, Transaction, TreeId, committed,
};

use crate::{Row, create_tree, drain};

const ROWS: u16 = 3000;
const SECOND: Duration = Duration::from_secs(1);
const CHANGED: &[&str] = &["a snapshot has changed"];

/// The even keys have rows.
struct Rig {
    cluster: Cluster<Database>,
    databases: Vec<Database>,
    tree: TreeId,
}

async fn write(database: &Database, tree: TreeId, keys: &[u16], value: &[u8]) -> Result<()> {
    let mut transaction = database.begin();
    committed!(transaction, {
        for key in keys {
            match value {
                [] => transaction.delete(tree, &key.to_be_bytes())?,
                value => transaction.put(tree, &key.to_be_bytes(), value)?,
            }
        }
    })
}

impl Rig {
    async fn start(world: &World, snapshot_spill_bytes: u64) -> Self {
        let settings = Settings {
            snapshot_memory_bytes: 128 << 10,
            snapshot_spill_bytes,
            ..Settings::small()
        };
        let cluster = testing::start(world, 4, settings, |_, database| async { database }).await;
        let mut databases = Vec::new();
        for node in 1..=4 {
            databases.push(cluster.next_life(node).await.layers);
        }
        let tree = create_tree(&databases[1]).await;
        for keys in Vec::from_iter((0..ROWS).step_by(2)).chunks(100) {
            write(&databases[1], tree, keys, b"first").await.unwrap();
        }
        Self { cluster, databases, tree }
    }

    async fn report(&self) -> Transaction {
        let mut report = self.databases[0].begin();
        report.expect_trees(&[self.tree]);
        report.use_snapshot().await.unwrap();
        report
    }

    /// Has a node update, insert and delete the rows from `first` on, in order, for as long as it lives.
    fn keep_writing(&self, node: usize, first: u16) {
        let (database, tree) = (self.databases[node - 1].clone(), self.tree);
        self.databases[node - 1].runtime().spawn(async move {
            for key in (first..ROWS).step_by(2).cycle() {
                let value = vec![node as u8; [9, 9, 90, 0][usize::from(key) / 2 % 4]];
                _ = write(&database, tree, &[key, key + 1], &value).await;
                database.runtime().sleep(Duration::from_millis(2)).await;
            }
        });
    }

    async fn read(&self, report: &mut Transaction) -> Result<()> {
        let row = |key: u16| (key.to_be_bytes().to_vec(), b"first".to_vec());
        let expected: Vec<Row> = (0..ROWS).step_by(2).map(row).collect();
        let cursor = Cursor::prefix(self.tree, &[], Direction::Forward, Intent::Read);
        assert!(drain(report, cursor, 100).await? == expected, "a snapshot has changed");
        for key in (0..ROWS).step_by(97) {
            let value = report.get(self.tree, &key.to_be_bytes(), Intent::Read).await?;
            assert_eq!(value, (key % 2 == 0).then_some(&b"first"[..]), "a snapshot has changed");
        }
        Ok(())
    }
}

async fn a_writer_dies(world: World) {
    let rig = Rig::start(&world, 1 << 30).await;
    let mut report = rig.report().await;
    let exported = rig.databases[0].export_snapshot().await.unwrap();
    let mut borrower = rig.databases[3].begin_on(&exported.name(), &[rig.tree]).await.unwrap();
    rig.keep_writing(2, 0);
    if world.seed() % 4 == 3 {
        // Each takes all clocks into a new era.
        let (opener, runtime) = (rig.databases[3].clone(), rig.databases[3].runtime());
        runtime.spawn(async move {
            loop {
                _ = opener.begin().use_snapshot().await;
                opener.runtime().sleep(Duration::from_millis(5)).await;
            }
        });
    }
    world.sleep(2 * SECOND + Duration::from_millis(world.random_in(0..500))).await;
    match world.seed() % 3 {
        0 => rig.cluster.node(2).pause(),
        _ => rig.cluster.node(2).kill(),
    }
    // At once, while this member's clock may still be behind the dead one's.
    let all = Vec::from_iter(0..ROWS);
    for keys in all.chunks(750) {
        write(&rig.databases[2], rig.tree, keys, b"later").await.unwrap();
    }
    rig.read(&mut report).await.unwrap();
    rig.keep_writing(3, 1000);
    world.sleep(SECOND).await;
    rig.cluster.node(3).kill();
    rig.read(&mut report).await.unwrap();
    rig.read(&mut borrower).await.unwrap();
}

#[test]
fn a_report_outlasts_two_writers_and_undoes_their_last_commits() {
    simulate(0..24, a_writer_dies).assert_reached(&[
        "snapshot: a replica answered for a dead member",
        "snapshot: before-images were spilled",
    ]);
    catch_bug_by(Bug("ReplicaLacksEndOfLog"), CHANGED, 0..4, a_writer_dies);
    catch_bug_by(Bug("ClockDoesNotLeap"), CHANGED, 0..12, a_writer_dies);
}

#[test]
fn a_report_is_right_or_refused_whenever_a_writer_dies() {
    simulate(0..40, |world| async move {
        let rig = Rig::start(&world, *world.choose(&[100 << 10, 1 << 30])).await;
        (2..=4).for_each(|node| rig.keep_writing(node, world.random_in(0..1400) as u16 * 2));
        let mut reports = Vec::new();
        for _ in 0..3 {
            let (mut report, cursor) = (rig.report().await, || {
                Cursor::prefix(rig.tree, &[], Direction::Forward, Intent::Read)
            });
            if let Ok(rows) = drain(&mut report, cursor(), 100).await {
                reports.push((report, cursor(), rows));
            }
            world.sleep(Duration::from_millis(world.random_in(0..900))).await;
        }
        rig.cluster.node(2).kill();
        world.sleep(Duration::from_millis(world.random_in(0..200))).await;
        if world.chance(0.5) {
            rig.cluster.node(3).kill();
        }
        for (mut report, cursor, rows) in reports {
            match drain(&mut report, cursor, 100).await {
                Ok(again) => assert!(again == rows, "a snapshot has changed"),
                Err(error) => assert_eq!(error, Error::Conflict),
            }
        }
    })
    .assert_reached(&["snapshot: a replica answered for a dead member"]);
}

#[test]
fn a_bulk_transaction_outlasts_only_a_member_that_has_written_none_of_its_rows() {
    simulate(0..8, |world| async move {
        let (rig, is_of_same_rows) = (Rig::start(&world, 1 << 30).await, world.seed() % 2 == 0);
        let other = create_tree(&rig.databases[1]).await;
        let mut bulk = rig.databases[0].begin();
        bulk.begin_bulk_transaction(false).await.unwrap();
        rig.read(&mut bulk).await.unwrap();
        world.sleep(2 * SECOND).await;
        let written = if is_of_same_rows { rig.tree } else { other };
        write(&rig.databases[1], written, &[2], b"later").await.unwrap();
        rig.cluster.node(2).kill();
        let expected = if is_of_same_rows { Err(Error::Conflict) } else { Ok(()) };
        assert_eq!(bulk.require_current_reads().await, expected);
        assert_eq!(rig.read(&mut bulk).await, expected);
    });
}

/// Another snapshot's before-images make the writer give the report's up. It dies before the report's instance hears of that.
async fn a_writer_gives_up_and_dies(world: World) {
    let rig = Rig::start(&world, 0).await;
    let (writer, other) = (&rig.databases[1], create_tree(&rig.databases[1]).await);
    for key in 0..200 {
        write(writer, other, &[key], &[1; 1000]).await.unwrap();
    }
    let mut report = rig.report().await;
    world.sleep(2 * SECOND).await;
    let mut rival = writer.begin();
    rival.use_snapshot().await.unwrap();
    for key in (0..).take_while(|_| world.probe_count("snapshot: given up for lack of memory") == 0)
    {
        write(writer, other, &[key], &[2]).await.unwrap();
    }
    write(writer, rig.tree, &[0], b"later").await.unwrap();
    rig.cluster.node(2).kill();
    assert_eq!(rig.read(&mut report).await, Err(Error::Conflict));
}

#[test]
fn a_replica_is_not_used_once_its_member_has_kept_less() {
    simulate(0..8, a_writer_gives_up_and_dies)
        .assert_reached(&["snapshot: a dead member's log did not complete its replica"]);
    catch_bug_by(Bug("SpoiledReplicaSeemsWhole"), CHANGED, 0..8, a_writer_gives_up_and_dies);
}

/// The bytes that pass between members for each commit of ten rows, while these nodes have a report open each.
async fn bytes_beside_reports(rig: &Rig, world: &World, openers: &[usize]) -> u64 {
    let mut reports = Vec::new();
    for node in openers {
        let mut report = rig.databases[node - 1].begin();
        report.expect_trees(&[rig.tree]);
        report.use_snapshot().await.unwrap();
        reports.push(report);
    }
    world.sleep(2 * SECOND).await;
    let (before, commits) = (world.carried(NetworkPath::Mesh).1, ROWS / 20);
    for keys in Vec::from_iter((0..ROWS).step_by(2)).chunks(10) {
        write(&rig.databases[1], rig.tree, keys, b"first").await.unwrap();
    }
    world.sleep(SECOND / 5).await;
    let bytes = (world.carried(NetworkPath::Mesh).1 - before) / u64::from(commits);
    println!("{bytes} bytes a commit beside reports on {openers:?}");
    bytes
}

async fn compare_with_one_report(world: World, openers: &[usize]) {
    world.heal();
    let rig = Rig::start(&world, 1 << 30).await;
    let none = bytes_beside_reports(&rig, &world, &[]).await;
    let one = bytes_beside_reports(&rig, &world, &[1]).await;
    let many = bytes_beside_reports(&rig, &world, openers).await;
    assert!(one > none + 100, "nothing was shipped");
    assert!(many - none < (one - none) * 3 / 2, "before-images are shipped several times");
}

#[test]
fn the_reports_of_one_instance_share_their_before_images() {
    simulate(0..1, |world| compare_with_one_report(world, &[1; 14]));
}

/// That would take openers that pass shipments on, or one member that keeps the replica for all.
#[test]
#[should_panic(expected = "before-images are shipped several times")]
fn known_issue_the_reports_of_several_instances_share_their_before_images() {
    simulate(0..1, |world| compare_with_one_report(world, &[1, 3, 4]));
}

#[test]
#[should_panic(expected = "Conflict")]
fn known_issue_an_imported_snapshot_outlasts_its_exporters_instance() {
    simulate(0..1, |world| async move {
        let rig = Rig::start(&world, 1 << 30).await;
        let exported = rig.databases[0].export_snapshot().await.unwrap();
        let mut borrower = rig.databases[3].begin_on(&exported.name(), &[rig.tree]).await.unwrap();
        drop(exported);
        world.sleep(4 * SECOND).await;
        rig.cluster.node(1).kill();
        rig.read(&mut borrower).await.unwrap();
    });
}
