//! Blocks that do not get through although heartbeats do: who is to blame, the member or the disk.

use conclave_cluster::{DiskState, Event};
use conclave_simulator::{NetworkPath, simulate};
use conclave_storage::Options;
use conclave_types::{DiskId, Epoch};

use super::*;

const SECOND: Duration = Duration::from_secs(1);
const FILE_BYTES: u64 = 256 << 10;

/// Three nodes, each of which keeps writing all over a file of its own.
async fn start_writers(world: &World) -> (Cluster, Epoch, Vec<Task<()>>) {
    let cluster = Cluster::small(world, 3, 4).await;
    let mut writers = Vec::new();
    for node in 1..=3 {
        cluster
            .group(1)
            .await
            .create(&format!("file{node}"), FILE_BYTES, Options::plain())
            .await
            .unwrap();
        writers.push(cluster.in_every_life(node, move |life| async move {
            let file = life.layers.open_file(&format!("file{node}")).await?;
            loop {
                let offset = life.runtime.random_in(0..FILE_BYTES / BLOCK) * BLOCK;
                file.write(offset, block_of(1), Priority::Read).await?;
                life.runtime.sleep(SECOND / 10).await;
            }
        }));
    }
    world.sleep(SECOND).await;
    let epoch = cluster.whole().await.epoch;
    (cluster, epoch, writers)
}

fn events_after(cluster: &Cluster, node: u16, epoch: Epoch) -> Vec<Event> {
    let history = cluster.life(node).expect("it is a member").membership.history().into_iter();
    history.filter(|summary| summary.epoch > epoch).flat_map(|summary| summary.events).collect()
}

#[test]
fn a_member_whose_blocks_are_cut_or_far_slower_than_the_others_goes_and_no_disk_does() {
    simulate(0..6, |world| async move {
        let (cluster, epoch, _writers) = start_writers(&world).await;
        let (victim, disks) = (cluster.node(1), cluster.disks());
        match world.seed() % 3 {
            0 => world.cut_path(&victim, &disks[3], NetworkPath::DiskData),
            1 => disks.iter().for_each(|disk| world.cut_path(&victim, disk, NetworkPath::DiskData)),
            _ => {
                for (disk, path) in disks
                    .iter()
                    .flat_map(|it| [(it, NetworkPath::DiskData), (it, NetworkPath::DiskControl)])
                {
                    world.delay_path(&victim, disk, path, 4 * SECOND..SECOND * 41 / 10);
                }
            }
        }
        world.within(12 * SECOND, cluster.members([2, 3])).await;
        world.sleep(30 * SECOND).await;
        assert!(matches!(events_after(&cluster, 2, epoch)[..], [Event::Evicted { .. }]));
        world.heal_and_demand(10 * SECOND, cluster.whole()).await;
    });
}

#[test]
fn a_disk_that_takes_nobodys_blocks_goes_and_no_member_does() {
    simulate(0..3, |world| async move {
        let (cluster, epoch, _writers) = start_writers(&world).await;
        for node in cluster.nodes() {
            world.cut_path(&node, &cluster.disk(4), NetworkPath::DiskData);
        }
        let view = || cluster.life(1).unwrap().membership.view();
        world.until(10 * SECOND, || view().disks[&DiskId(4)].state == DiskState::Offline).await;
        world.sleep(30 * SECOND).await;
        let events = events_after(&cluster, 1, epoch);
        assert!(events.iter().all(|it| matches!(it, Event::Disk(DiskId(4), _))), "{events:?}");
        world.heal_and_demand(30 * SECOND, cluster.whole()).await;
    });
}

#[test]
fn blocks_that_are_late_for_all_get_through_and_nobody_is_blamed() {
    simulate(0..3, |world| async move {
        let (cluster, epoch, _writers) = start_writers(&world).await;
        let file = cluster.file(2, "file1").await;
        for (node, disk) in cluster.nodes().iter().flat_map(|it| (1..=4).map(move |n| (it, n))) {
            for path in [NetworkPath::DiskData, NetworkPath::DiskControl] {
                world.delay_path(node, &cluster.disk(disk), path, 4 * SECOND..5 * SECOND);
            }
        }
        world.sleep(30 * SECOND).await;
        world.within(30 * SECOND, read_block(&file, 0)).await;
        assert_eq!(events_after(&cluster, 1, epoch), []);
    });
}

#[test]
fn a_member_that_is_late_to_the_vote_disks_alone_stays_though_they_are_most_disks() {
    simulate(0..2, |world| async move {
        let (cluster, epoch, _writers) = start_writers(&world).await;
        for disk in &cluster.disks()[..3] {
            for path in [NetworkPath::DiskData, NetworkPath::DiskControl] {
                world.delay_path(&cluster.node(1), disk, path, 5 * SECOND..SECOND * 51 / 10);
            }
        }
        world.sleep(30 * SECOND).await;
        assert_eq!(events_after(&cluster, 2, epoch), []);
    });
}

#[test]
fn when_every_member_lacks_another_disk_one_of_them_goes_on() {
    simulate(0..3, |world| async move {
        let (cluster, _, _writers) = start_writers(&world).await;
        for node in 1..=3 {
            let disk = (node + world.seed() as u16) % 4 + 1;
            world.cut_path(&cluster.node(node), &cluster.disk(disk), NetworkPath::DiskData);
        }
        world.sleep(30 * SECOND).await;
        let member = (1..=3).find(|&node| cluster.life(node).is_some()).expect("one is left");
        let file = cluster.file(member, "file1").await;
        let write = file.write(0, Bytes::from(vec![2; FILE_BYTES as usize]), Priority::Read);
        world.within(10 * SECOND, write).await.unwrap();
        world.heal_and_demand(PATIENCE, cluster.whole()).await;
    });
}

#[test]
fn a_member_whose_blocks_get_to_no_disk_in_time_is_out_within_four_seconds() {
    simulate(0..6, |world| async move {
        let (cluster, epoch, _writers) = start_writers(&world).await;
        let victim = cluster.node(1);
        for disk in cluster.disks() {
            let delay = |path, seconds: u32| {
                world.delay_path(&victim, &disk, path, seconds * SECOND..seconds * SECOND * 9 / 8);
            };
            match world.seed() % 3 {
                0 => world.cut_path(&victim, &disk, NetworkPath::DiskData),
                1 => delay(NetworkPath::DiskData, 2),
                _ => [NetworkPath::DiskData, NetworkPath::DiskControl]
                    .into_iter()
                    .for_each(|it| delay(it, 4)),
            }
        }
        world.within(SECOND * 7 / 2, cluster.members([2, 3])).await;
        world.sleep(20 * SECOND).await;
        assert!(matches!(events_after(&cluster, 2, epoch)[..], [Event::Evicted { .. }]));
    });
}

/// Every write of its own waits for that disk, and the others wait for its pages.
#[test]
fn a_member_whose_blocks_alone_take_seconds_to_a_few_disks_goes() {
    simulate(0..4, |world| async move {
        let (cluster, epoch, _writers) = start_writers(&world).await;
        // Late heartbeats excuse it from the vote disks only if they are late.
        for disk in [&[4][..], &[1], &[1, 2, 3], &[2, 4]][world.seed() as usize % 4] {
            let delay = SECOND * 12 / 10..SECOND * 13 / 10;
            world.delay_path(&cluster.node(1), &cluster.disk(*disk), NetworkPath::DiskData, delay);
        }
        world.within(10 * SECOND, cluster.members([2, 3])).await;
        world.sleep(20 * SECOND).await;
        assert!(matches!(events_after(&cluster, 2, epoch)[..], [Event::Evicted { .. }]));
    });
}

#[test]
fn members_that_lose_the_disks_together_and_find_them_one_by_one_all_stay() {
    simulate(0..8, |world| async move {
        let (cluster, epoch, _writers) = start_writers(&world).await;
        world.partition(&cluster.nodes(), &cluster.disks());
        world.sleep(world.random_duration(SECOND..6 * SECOND)).await;
        world.heal();
        world.sleep(15 * SECOND).await;
        let events = events_after(&cluster, 2, epoch);
        assert!(!events.iter().any(|it| matches!(it, Event::Evicted { .. })), "{events:?}");
    });
}

/// The lowest of them could never go on: one of the two mirrors has to stay.
#[test]
fn of_members_that_all_lack_disks_one_that_reaches_every_mirror_set_goes_on() {
    simulate(0..2, |world| async move {
        let (cluster, _, _writers) = start_writers(&world).await;
        let sets = cluster.whole().await.mirror_sets.clone();
        let pair = sets.iter().min_by_key(|set| set.len()).unwrap();
        let others = Vec::from_iter((1..=4).map(DiskId).filter(|disk| !pair.contains(disk)));
        // Its own paths are lost last, so it looks the best when the others' time is up.
        for (node, disk) in [(2, others[0]), (3, others[1]), (1, pair[0]), (1, pair[1])] {
            world.cut_path(&cluster.node(node), &cluster.disk(disk.0), NetworkPath::DiskData);
            world.sleep(SECOND / 2).await;
        }
        world.sleep(30 * SECOND).await;
        let member = (1..=3).find(|&node| cluster.life(node).is_some()).expect("one is left");
        let file = cluster.file(member, "file1").await;
        let write = file.write(0, Bytes::from(vec![2; FILE_BYTES as usize]), Priority::Read);
        world.within(10 * SECOND, write).await.unwrap();
    });
}

/// Its heartbeats may well be late, but all the others' work waits for its blocks.
#[test]
fn a_pivotal_member_whose_blocks_are_late_to_the_vote_disks_alone_goes() {
    simulate(0..2, |world| async move {
        let (cluster, _, _writers) = start_writers(&world).await;
        cluster.life(1).unwrap().membership.set_pivotal(true);
        for disk in &cluster.disks()[..3] {
            for path in [NetworkPath::DiskData, NetworkPath::DiskControl] {
                world.delay_path(&cluster.node(1), disk, path, 2 * SECOND..SECOND * 21 / 10);
            }
        }
        world.within(12 * SECOND, cluster.members([2, 3])).await;
    });
}

#[test]
fn a_member_whose_blocks_miss_one_disk_is_out_within_four_seconds() {
    simulate(0..8, |world| async move {
        let (cluster, epoch, _writers) = start_writers(&world).await;
        let (victim, disk) = (cluster.node(1), cluster.disk([4, 1][world.seed() as usize % 2]));
        match world.seed() / 2 % 2 {
            0 => world.cut_path(&victim, &disk, NetworkPath::DiskData),
            _ => world.delay_path(&victim, &disk, NetworkPath::DiskData, 2 * SECOND..3 * SECOND),
        }
        world.sleep(4 * SECOND).await;
        assert!(!events_after(&cluster, 2, epoch).is_empty(), "its writes still wait");
        world.sleep(10 * SECOND).await;
        assert!(matches!(events_after(&cluster, 2, epoch)[..], [Event::Evicted { .. }]));
    });
}

/// Heartbeats and blocks wait in the same queue, which is short at one moment and long at the next.
#[test]
fn a_member_that_is_unevenly_late_to_a_vote_disk_stays() {
    simulate(0..6, |world| async move {
        let (cluster, epoch, _writers) = start_writers(&world).await;
        for _ in 0..8 {
            for delay in [world.random_duration(SECOND..5 * SECOND), Duration::from_millis(1)] {
                for path in [NetworkPath::DiskData, NetworkPath::DiskControl] {
                    world.delay_path(
                        &cluster.node(1),
                        &cluster.disk(1),
                        path,
                        delay..delay * 21 / 20,
                    );
                }
                world.sleep(world.random_duration(SECOND..5 * SECOND)).await;
            }
        }
        let events = events_after(&cluster, 2, epoch);
        assert!(!events.iter().any(|it| matches!(it, Event::Evicted { .. })), "{events:?}");
    });
}
