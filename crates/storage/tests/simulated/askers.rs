//! Changes that take long: what waits for them, and what becomes of them when their askers die.

use conclave_simulator::{DeviceSpeed, simulate};
use conclave_storage::{Options, RUN_FILE_PREFIX};
use futures::future::{join, join_all};

use crate::reshape::CAPACITY;
use crate::rot::while_away;
use crate::*;

const SECOND: Duration = Duration::from_secs(1);

fn slow_down(cluster: &Cluster, latency: Duration) {
    for disk in 1..=cluster.shape.disks {
        let latency = latency..2 * latency;
        cluster.drive(disk).set_speed(DeviceSpeed { latency, ..DeviceSpeed::default() });
    }
}

async fn sizes(group: &DiskGroup) -> [Option<u64>; 2] {
    [map_of(group, "file").await, map_of(group, "new").await].map(|map| map.map(|it| it.size))
}

#[test]
fn nothing_changes_for_a_member_once_another_has_seen_it_evicted() {
    simulate(0..48, |world| async move {
        let cluster = Cluster::small(&world, 3, 4).await;
        let control = cluster.control().await;
        let [asker, witness] = [control % 3 + 1, (control + 1) % 3 + 1];
        let (asking, looking) = (cluster.next_life(asker).await, cluster.next_life(witness).await);
        let (group, dead) = (looking.layers.clone(), asking.membership.me());
        group.create("file", 8 * BLOCK, Options::plain()).await.unwrap();
        slow_down(&cluster, SECOND / 50);
        let ahead = if world.seed() < 8 { 60 } else { 0 };
        let others = looking.runtime.spawn_owned(async move {
            let create = async |number: u32| {
                group.create(&number.to_string(), BLOCK, Options::plain()).await.unwrap();
            };
            join_all((0..ahead).map(create)).await;
        });
        world.sleep(SECOND / 10).await;
        let (group, kind) = (asking.layers, world.seed() % 4);
        asking.runtime.spawn(async move {
            drop(match kind {
                0 => group.truncate("file", 0).await,
                1 => group.delete("file").await,
                2 => group.extend("file", 16 * BLOCK).await,
                _ => group.create("new", BLOCK, Options::plain()).await.map(drop),
            });
        });
        world.sleep(world.random_duration(SECOND / 100..SECOND / 5)).await;
        cluster.node(asker).kill();
        world.until(PATIENCE, || !looking.membership.view().contains(dead)).await;
        let seen = sizes(&looking.layers).await;
        others.await.unwrap();
        world.sleep(5 * SECOND).await;
        assert_eq!(sizes(&looking.layers).await, seen, "a dead member has changed a file");
    });
}

const LARGE: u64 = 1 << 30;

#[test]
fn a_large_growth_holds_up_no_other_file_and_shares_no_extent_with_one() {
    simulate(0..4, |world| async move {
        let shape = Shape { disk_capacity: LARGE, ..Shape::new(2, 4) };
        let cluster = Cluster::start(&world, shape, testing::settings()).await;
        let (life, other) = (cluster.next_life(1).await, cluster.group(2).await);
        other.create("large", BLOCK, Options::plain()).await.unwrap();
        (1..=4).for_each(|disk| cluster.drive(disk).set_zeroing_rate(LARGE / 10));
        let growth =
            life.runtime.spawn_owned(async move { life.layers.extend("large", LARGE).await });
        world.sleep(SECOND / 10).await;
        world.within(SECOND, other.create("small", 64 * BLOCK, Options::database())).await.unwrap();
        assert_eq!(map_of(&other, "large").await.unwrap().size, BLOCK);
        other.truncate("large", LARGE / 2).await.expect("it waits for the growth");
        growth.await.unwrap().unwrap();
        assert_sound(&cluster).await;
    });
}

#[test]
fn runs_that_are_made_together_are_zeroed_together() {
    simulate(0..4, |world| async move {
        let cluster = Cluster::start(&world, Shape::new(2, 4), testing::settings()).await;
        let (group, runs, latency) = (cluster.group(2).await, 16, SECOND / 10);
        slow_down(&cluster, latency);
        let create = async |number| {
            let name = format!("{RUN_FILE_PREFIX}{number}");
            group.create(&name, group.extent_size(), Options::database()).await.unwrap();
        };
        let used = async || -> u64 {
            group.status().await.unwrap().disks.iter().map(|disk| disk.used_bytes).sum()
        };
        let began = world.elapsed();
        group.raise_stamp().await.unwrap();
        let for_a_stamp = world.elapsed() - began;
        let zeroed = || world.probe_count("storage: step zeroed");
        let (before, zeroed_before) = (used().await, zeroed());
        let look = async {
            // No zeros can be durable yet.
            world.sleep(latency / 2).await;
            assert!(used().await - before >= 2 * runs * group.extent_size());
            // A write takes up to twice `latency`.
            world.sleep(4 * latency).await;
            assert!(zeroed() - zeroed_before >= runs, "the zeros were written in turn");
        };
        // In turn, each would wait for a stamp of its own.
        let limit = for_a_stamp * runs as u32 * 2 / 3;
        world.within(limit, join(join_all((0..runs).map(create)), look)).await;
        assert_sound(&cluster).await;
    });
}

#[test]
fn a_disk_that_is_resynced_during_a_large_growth_gets_all_its_zeros() {
    simulate(0..4, |world| async move {
        let shape = Shape { disk_capacity: CAPACITY, ..Shape::new(2, 4) };
        let cluster = Cluster::start(&world, shape, testing::settings()).await;
        let (life, disk) = (cluster.next_life(1).await, 1 + world.seed() as u16 % 4);
        let group = life.layers.clone();
        let old = group.create("old", CAPACITY, Options::database()).await.unwrap();
        for block in (0..CAPACITY / BLOCK).step_by(61) {
            write_block(&old, block, 7).await;
        }
        group.delete("old").await.unwrap();
        (1..=4).for_each(|disk| cluster.drive(disk).set_zeroing_rate(CAPACITY / 10));
        let grow = async move { life.layers.create("new", CAPACITY, Options::database()).await };
        let mut growth = None;
        while_away(&cluster, disk, async {
            growth = Some(life.runtime.spawn_owned(grow));
            world.sleep(SECOND).await;
        })
        .await;
        let file = growth.unwrap().await.unwrap().unwrap();
        for offset in (0..CAPACITY).step_by(1 << 20) {
            let copies = file.read_copies(offset, 1 << 20, Priority::Read).await.unwrap();
            assert!(copies.agree() && copies.current[0].iter().all(|byte| *byte == 0));
        }
    });
}
