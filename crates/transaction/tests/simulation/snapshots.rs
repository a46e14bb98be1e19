//! Snapshots that outlast more changes than fit in memory.

use std::collections::BTreeMap;
use std::time::Duration;

use conclave_runtime::Bug;
use conclave_simulator::{World, catch_bug_by, simulate};
use conclave_transaction::{
    Cursor, Database, Direction, Error, Intent, Settings, Transaction, TreeId, testing,
};

use crate::{Row, committed, create_tree, drain};

type Model = BTreeMap<(TreeId, Vec<u8>), Vec<u8>>;

const MEMORY_BYTES: usize = 64 << 10;

struct Rig {
    world: World,
    databases: Vec<Database>,
    trees: [TreeId; 2],
    model: Model,
}

impl Rig {
    async fn start(world: &World, snapshot_spill_bytes: u64) -> (Self, impl Sized) {
        Self::start_with(world, MEMORY_BYTES, snapshot_spill_bytes).await
    }

    async fn start_with(
        world: &World,
        snapshot_memory_bytes: usize,
        snapshot_spill_bytes: u64,
    ) -> (Self, impl Sized) {
        // Their spills would be counted with the members' own.
        let replicas_after = Duration::MAX;
        let settings = Settings {
            snapshot_memory_bytes,
            snapshot_spill_bytes,
            replicas_after,
            ..Settings::small()
        };
        let cluster = testing::start(world, 2, settings, |_, database| async { database }).await;
        let databases = vec![cluster.next_life(1).await.layers, cluster.next_life(2).await.layers];
        let trees = [create_tree(&databases[0]).await, create_tree(&databases[1]).await];
        (Self { world: world.clone(), databases, trees, model: Model::new() }, cluster)
    }

    /// Changes about a thousand rows, no faster than they can be spilled.
    async fn churn(&mut self) {
        self.churn_with(Duration::from_millis(100)).await;
    }

    async fn churn_with(&mut self, pause: Duration) {
        let world = &self.world;
        for _ in 0..100 {
            let change = |_| {
                let key = world.random_in(0..*world.choose(&[5, 600])) as u16;
                let length = *world.choose(&[0, 8, 8, 8, 100, 100, 100, 1900]);
                let value = vec![world.random_in(0..100) as u8; length];
                ((*world.choose(&self.trees), key.to_be_bytes().to_vec()), value)
            };
            let changes = Model::from_iter((0..12).map(change));
            let mut transaction = world.choose(&self.databases).begin();
            committed!(transaction, {
                for ((tree, key), value) in &changes {
                    match value.is_empty() {
                        true => transaction.delete(*tree, key)?,
                        false => transaction.put(*tree, key, value)?,
                    }
                }
            })
            .unwrap();
            self.model.extend(changes);
            self.model.retain(|_, value| !value.is_empty());
            world.sleep(pause).await;
        }
    }

    async fn snapshot(&self) -> (Transaction, Model) {
        let mut transaction = self.world.choose(&self.databases).begin();
        transaction.use_snapshot().await.unwrap();
        (transaction, self.model.clone())
    }

    async fn read(&self, (transaction, model): &mut (Transaction, Model)) -> Result<(), Error> {
        for tree in self.trees {
            let rows = model.iter().filter(|((it, _), _)| *it == tree);
            let mut expected: Vec<Row> =
                rows.map(|(it, value)| (it.1.clone(), value.clone())).collect();
            let direction = *self.world.choose(&[Direction::Forward, Direction::Backward]);
            if direction == Direction::Backward {
                expected.reverse();
            }
            let cursor = Cursor::prefix(tree, &[], direction, Intent::Read);
            assert!(drain(transaction, cursor, 100).await? == expected, "a snapshot has changed");
            for key in (0..600_u16).step_by(37).map(|key| key.to_be_bytes().to_vec()) {
                let value = transaction.get(tree, &key, Intent::Read).await?.map(|it| it.to_vec());
                assert_eq!(value.as_ref(), model.get(&(tree, key)), "a snapshot has changed");
            }
        }
        Ok(())
    }
}

#[test]
fn before_images_are_spilled_read_back_and_reclaimed() {
    simulate(0..8, |world| async move {
        let (mut rig, _cluster) = Rig::start(&world, u64::MAX).await;
        let mut snapshots = Vec::new();
        for _ in 0..6 {
            rig.churn().await;
            snapshots.push(rig.snapshot().await);
            for snapshot in &mut snapshots {
                rig.read(snapshot).await.unwrap();
            }
            if snapshots.len() == 4 {
                snapshots.remove(world.random_in(0..4) as usize);
            }
        }
        drop(snapshots);
        let spills = world.probe_count("snapshot: before-images were spilled");
        assert!(spills > 10, "only {spills} spills");
        let are_reclaimed = || world.probe_count("transaction: a tree was reclaimed") >= spills;
        world.until(Duration::from_secs(60), are_reclaimed).await;
    });
}

/// Short snapshots begin many eras, of which only those of the long ones are still cut when the spills are merged.
async fn read_across_merges(world: World) {
    let (mut rig, _cluster) = Rig::start_with(&world, 16 << 10, u64::MAX).await;
    let mut snapshots = Vec::new();
    for round in 0..8 {
        snapshots.extend(Some(rig.snapshot().await).filter(|_| round % 3 == 0));
        rig.churn().await;
    }
    world.sleep(Duration::from_secs(5)).await;
    for snapshot in &mut snapshots {
        rig.read(snapshot).await.unwrap();
    }
    // Each member has at most three of each of four tiers, and each merge has left nothing of its inputs.
    let [spills, merges, reclaimed] = [
        "snapshot: before-images were spilled",
        "snapshot: spills were merged",
        "transaction: a tree was reclaimed",
    ]
    .map(|probe| world.probe_count(probe));
    let left = spills + merges - reclaimed;
    assert!(spills > 100 && left <= 24, "{left} are left of {spills} spills");
}

#[test]
fn spills_are_merged_and_still_serve_every_open_snapshot() {
    simulate(0..4, read_across_merges);
    let (bug, symptoms) = (Bug("SpillMergeServesOnlyOldestCut"), ["a snapshot has changed"]);
    catch_bug_by(bug, &symptoms, 0..4, read_across_merges);
}

#[test]
fn a_snapshot_is_given_up_when_no_more_may_be_spilled() {
    simulate(0..2, |world| async move {
        let (mut rig, _cluster) = Rig::start(&world, 1).await;
        rig.churn().await;
        let mut snapshot = rig.snapshot().await;
        while world.probe_count("snapshot: given up for lack of memory") == 0 {
            rig.churn().await;
        }
        assert_eq!(rig.read(&mut snapshot).await, Err(Error::Conflict));
    });
}

#[test]
fn writers_that_outrun_the_spills_wait_for_them() {
    simulate(0..4, |world| async move {
        let (mut rig, _cluster) = Rig::start_with(&world, 4 << 10, u64::MAX).await;
        rig.churn().await;
        let mut snapshot = rig.snapshot().await;
        rig.churn_with(Duration::ZERO).await;
        rig.read(&mut snapshot).await.unwrap();
        assert!(world.probe_count("snapshot: a commit waited for a spill") > 0);
    });
}

#[test]
fn a_snapshot_stops_no_writer_when_no_more_may_be_spilled() {
    simulate(0..2, |world| async move {
        let (mut rig, _cluster) = Rig::start_with(&world, 4 << 10, 1).await;
        let mut snapshot = rig.snapshot().await;
        world.within(Duration::from_secs(20), rig.churn()).await;
        assert_eq!(rig.read(&mut snapshot).await, Err(Error::Conflict));
    });
}
