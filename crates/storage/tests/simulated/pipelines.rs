//! Moving many short files, between machines that are milliseconds apart.

use conclave_cluster::DiskState;
use conclave_simulator::{LinkQuality, simulate};
use conclave_storage::{Options, Rebalancing, Reshape};

use crate::mirrors::until_state;
use crate::reshape::replace;
use crate::*;

const SECOND: Duration = Duration::from_secs(1);
const MILLISECOND: Duration = Duration::from_millis(1);
const FILES: u64 = 300;

/// Each file has one extent. All are on the dead disk 7 and its mirror, and are to be copied at `rate` extents a second.
async fn replace_a_dead_disk(world: &World, one_way: Duration, rate: u64) -> (Cluster, DiskGroup) {
    world.heal();
    world.configure(|settings| settings.time_limit = 3600 * SECOND);
    let shape = Shape { nodes: 3, disk_capacity: 4 * reshape::CAPACITY, ..five_votes() };
    let cluster = Cluster::start(world, shape, testing::settings()).await;
    let group = cluster.group(1).await;
    let size = group.extent_size();
    for number in 1..=FILES {
        let file = group.create(&format!("{number}"), size, Options::database()).await.unwrap();
        let data = block_of(number).repeat((size / BLOCK) as usize);
        file.write(0, data.into(), Priority::Read).await.unwrap();
    }
    cluster.disk(7).kill();
    until_state(&cluster, 7, DiskState::Offline, PATIENCE).await;
    cluster.shape.start_disk(world, 8);
    let all = [cluster.nodes(), cluster.disks(), vec![cluster.disk(8)]].concat();
    for (one, other) in all.iter().flat_map(|one| all.iter().map(move |other| (one, other))) {
        world.set_link_quality(
            one,
            other,
            LinkQuality { delay: one_way..one_way * 3 / 2, loss: 0.0 },
        );
    }
    group.reshape(Reshape { bytes_per_second: Some(rate * size), ..replace(7, 8) }).await.unwrap();
    (cluster, group)
}

async fn progress(group: &DiskGroup) -> Option<Rebalancing> {
    group.status().await.unwrap().rebalancing
}

async fn until_all_has_moved(world: &World, group: &DiskGroup) {
    while progress(group).await.is_some_and(|it| it.moved_bytes < it.total_bytes) {
        world.sleep(SECOND / 10).await;
    }
}

/// Forty extents a second are the usual rate of a repair.
#[test]
fn short_files_are_repaired_at_the_rate_asked_for() {
    const RATE: u64 = 40;
    simulate(0..3, |world| async move {
        let (cluster, group) = replace_a_dead_disk(&world, MILLISECOND, RATE).await;
        let began = world.elapsed();
        until_all_has_moved(&world, &group).await;
        let rate = FILES as f64 / (world.elapsed() - began).as_secs_f64();
        println!("{rate:.1} extents a second");
        assert!((0.75..1.05).contains(&(rate / RATE as f64)), "{rate}");
        for number in 1..=FILES {
            let file = cluster.file(2, &format!("{number}")).await;
            let copies = file.read_copies(0, BLOCK_SIZE, Priority::Read).await.unwrap();
            assert_eq!(Vec::from_iter(copies.current.iter().map(|it| value_of(it))), [number; 2]);
        }
    });
}

#[test]
fn the_time_that_is_left_follows_from_the_rate_that_is_achieved() {
    simulate(0..3, |world| async move {
        let (_cluster, group) = replace_a_dead_disk(&world, 5 * MILLISECOND, 10_000).await;
        world.sleep(9 * SECOND).await;
        let (began, it) = (world.elapsed(), progress(&group).await.unwrap());
        let promised = (it.total_bytes - it.moved_bytes) as f64 / it.bytes_per_second as f64;
        until_all_has_moved(&world, &group).await;
        let took = (world.elapsed() - began).as_secs_f64();
        println!("{promised:.2} s were promised, and it took {took:.2}");
        assert!((0.8..1.25).contains(&(took / promised)));
    });
}

#[test]
fn a_change_of_a_file_does_not_queue_behind_all_moves() {
    simulate(0..3, |world| async move {
        let (_cluster, group) = replace_a_dead_disk(&world, MILLISECOND, 10_000).await;
        let began = world.elapsed();
        for number in 0..20 {
            group.create(&format!("empty{number}"), 0, Options::database()).await.unwrap();
        }
        let (mean, it) = ((world.elapsed() - began) / 20, progress(&group).await.unwrap());
        println!("a change took {mean:?}");
        assert!(it.moved_bytes > 0 && it.moved_bytes < it.total_bytes);
        assert!(mean < 46 * MILLISECOND, "{mean:?}");
    });
}

/// All moves have the same target, so a watch that replaced another's would have every copy made again, or miss a write.
#[test]
fn moves_in_one_pipeline_lose_no_write_while_members_die() {
    const BEHIND: &str = "storage: a move began behind another in its pipeline";
    simulate(0..8, |world| async move {
        let (cluster, _) = replace_a_dead_disk(&world, MILLISECOND, 400).await;
        let mut seen = 0;
        world.observe(move |origin, conclave_simulator::Probe(name)| {
            seen += u32::from(*name == "storage: step move switched");
            if *name == "storage: step move switched" && [40, 150].contains(&seen) {
                origin.process.restart();
            }
        });
        let mut values = Vec::from_iter((1..=FILES).map(Some));
        let write = async {
            for value in 1000.. {
                let life = cluster.next_life(world.random_in(1..4) as u16).await;
                let group = life.layers.clone();
                // The files move in the order of their names.
                let moving = life.run(async move { group.list().await }).await.and_then(Result::ok);
                let is_on_7 =
                    |it: &FileMap| it.extents().any(|all| all.iter().any(|it| it.disk.0 == 7));
                let next = moving.iter().flatten().filter(|it| is_on_7(it)).take(16);
                let names = Vec::from_iter(next.map(|it| it.name.clone()));
                if names.is_empty() {
                    world.sleep(MILLISECOND).await;
                    continue;
                }
                let (name, group) = (world.choose(&names).clone(), life.layers.clone());
                let slot = &mut values[name.parse::<usize>().unwrap() - 1];
                *slot = None;
                let write = async move {
                    group.open_file(&name).await?.write(0, block_of(value), Priority::Read).await
                };
                *slot = life.run(write).await.and_then(Result::ok).map(|()| value);
            }
        };
        let until_done = async {
            while cluster.rebalancing().await.is_some() {
                world.sleep(SECOND / 10).await;
            }
        };
        tokio::select! {
            biased;
            () = until_done => {}
            () = write => unreachable!("it never ends"),
        }
        assert!(world.probe_count(BEHIND) > FILES / 2);
        for (number, value) in (1..).zip(values) {
            let file = cluster.file(2, &format!("{number}")).await;
            let copies = file.read_copies(0, BLOCK_SIZE, Priority::Read).await.unwrap();
            assert_eq!(copies.current.len(), 2);
            let is_right = |copy: &Bytes| value.is_none_or(|it| it == value_of(copy));
            assert!(copies.current.iter().all(is_right), "file {number}");
        }
    })
    .assert_reached(&["storage: a move raced with a write"]);
}
