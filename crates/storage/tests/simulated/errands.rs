//! Resyncs and moves whose copying is dealt out to the members.

use std::collections::BTreeMap;

use conclave_cluster::DiskState;
use conclave_disk::Event;
use conclave_runtime::{Bug, Watched};
use conclave_simulator::{NetworkPath, catch_bug, simulate};
use conclave_storage::{Options, Reshape};
use conclave_types::{DiskId, NodeId};

use crate::mirrors::until_state;
use crate::*;

const SECOND: Duration = Duration::from_secs(1);
const ERRAND: &str = "storage: a member copies for a resync";

async fn make_file(cluster: &Cluster, extents: u64) -> u64 {
    let group = cluster.group(1).await;
    let size = extents * group.extent_size();
    let file = group.create("file", size, Options::database()).await.unwrap();
    file.write(0, block_of(1).repeat((size / BLOCK) as usize).into(), Priority::Read)
        .await
        .unwrap();
    size
}

async fn blank(cluster: &Cluster, disks: &[u16]) {
    for &disk in disks {
        cluster.disk(disk).kill();
        cluster.drive(disk).wipe();
        until_state(cluster, disk, DiskState::Offline, PATIENCE).await;
    }
    disks.iter().for_each(|&disk| cluster.disk(disk).revive());
}

async fn assert_mirrors_agree(cluster: &Cluster) {
    let file = cluster.file(2, "file").await;
    let copies = file.read_copies(0, file.size() as usize, Priority::Read).await.unwrap();
    assert!(copies.agree(), "the mirrors differ");
}

#[test]
fn each_disk_has_its_own_rate_and_the_members_that_are_not_busy_share_the_copying() {
    simulate(0..4, |world| async move {
        world.heal();
        let (shape, mut settings) =
            (Shape { vote_disks: 5, ..Shape::new(4, 6) }, testing::settings());
        settings.resync_bytes_per_second = 8 * settings.extent_size;
        let cluster = Cluster::start(&world, shape, settings).await;
        make_file(&cluster, 3 * 80).await;
        cluster.next_life(1).await.membership.set_pivotal(true);
        blank(&cluster, &[4, 5, 6]).await;
        world.sleep(2 * SECOND).await;
        let writes = Watched::new(BTreeMap::<NodeId, u32>::new());
        let counted = writes.clone();
        world.observe(move |_, event: &Event| {
            if let Event::Written { member, .. } = event {
                counted.update(|writes| *writes.entry(member.node).or_default() += 1);
            }
        });
        world.within(12 * SECOND, cluster.whole()).await;
        let copiers = Vec::from_iter(writes.get().into_keys().map(|node| node.0));
        assert_eq!(copiers, [2, 3, 4]);
        assert_mirrors_agree(&cluster).await;
    });
}

/// Member 3 has read the source, and its write is slow. Meanwhile the block is written again.
async fn end_a_member_during_an_errand(world: World, victim: u16) {
    let cluster =
        Cluster::start(&world, Shape { nodes: 3, ..five_votes() }, testing::settings()).await;
    make_file(&cluster, 1).await;
    let file = cluster.file(2, "file").await;
    let set_busy = async |node| cluster.next_life(node).await.membership.set_pivotal(true);
    futures::future::join_all([1, 2].map(set_busy)).await;
    let delay = SECOND * 8 / 10..SECOND * 9 / 10;
    world.delay_path(&cluster.node(3), &cluster.disk(7), NetworkPath::DiskData, delay);
    blank(&cluster, &[7]).await;
    world.until(PATIENCE, || world.probe_count(ERRAND) > 0).await;
    cluster.next_life(2).await.membership.set_pivotal(false);
    world.sleep(SECOND / 20).await;
    cluster.node(victim).kill();
    write_block(&file, 0, 2).await;
    world.sleep(10 * SECOND).await;
    world.heal_and_demand(PATIENCE, cluster.whole()).await;
    assert_mirrors_agree(&cluster).await;
}

#[test]
fn an_errand_undoes_no_write_whichever_of_its_two_members_dies() {
    for victim in [1, 3] {
        simulate(0..6, |world| end_a_member_during_an_errand(world, victim));
    }
    let failure =
        catch_bug(Bug("ResyncOvertakesErrands"), 0..6, |it| end_a_member_during_an_errand(it, 1));
    assert!(failure.contains("the mirrors differ"), "{failure}");
}

const MOVE_ERRAND: &str = "storage: a member copies for a move";

/// Member 3 has read the source of a move, and its write is slow. Meanwhile the block is written again.
async fn write_during_the_errand_of_a_move(world: World, victim: Option<u16>) {
    let cluster =
        Cluster::start(&world, Shape { nodes: 3, ..five_votes() }, testing::settings()).await;
    make_file(&cluster, 1).await;
    let file = cluster.file(2, "file").await;
    let set_busy = async |node| cluster.next_life(node).await.membership.set_pivotal(true);
    futures::future::join_all([1, 2].map(set_busy)).await;
    cluster.shape.start_disk(&world, 8);
    let delay = SECOND * 8 / 10..SECOND * 9 / 10;
    world.delay_path(&cluster.node(3), &cluster.disk(8), NetworkPath::DiskData, delay);
    cluster.group(2).await.reshape(reshape::replace(7, 8)).await.unwrap();
    world.until(PATIENCE, || world.probe_count(MOVE_ERRAND) > 0).await;
    cluster.next_life(2).await.membership.set_pivotal(false);
    world.sleep(SECOND / 20).await;
    victim.inspect(|&victim| cluster.node(victim).kill());
    write_block(&file, 0, 2).await;
    world.sleep(10 * SECOND).await;
    world.heal_and_demand(PATIENCE, cluster.carry_out(&Reshape::default())).await;
    assert_mirrors_agree(&cluster).await;
    assert_eq!(read_block(&cluster.file(2, "file").await, 0).await, 2);
}

#[test]
fn the_errand_of_a_move_undoes_no_write_whichever_of_its_two_members_dies() {
    for victim in [None, Some(1), Some(3)] {
        simulate(0..6, |world| write_during_the_errand_of_a_move(world, victim));
    }
    let scenario = |world| write_during_the_errand_of_a_move(world, None);
    let failure = catch_bug(Bug("ErrandAnswersEarly"), 0..6, scenario);
    assert!(failure.contains("the mirrors differ"), "{failure}");
}

/// Five hosts with four disks each, and files that are striped over all pairs. It returns them, and the extents of a disk.
async fn five_hosts(world: &World, rate: u64) -> (Cluster, Vec<String>, u64) {
    const FILES: u64 = 24;
    world.configure(|settings| settings.time_limit = 3600 * SECOND);
    let shape = Shape {
        disk_capacity: 4 * reshape::CAPACITY,
        vote_disks: 5,
        failure_groups: 5,
        ..Shape::new(5, 20)
    };
    let mut settings = Settings { copy_patience: Some(15 * SECOND), ..testing::settings() };
    settings.resync_bytes_per_second = rate * settings.extent_size;
    settings.rebalance_bytes_per_second = settings.resync_bytes_per_second / 2;
    let cluster = Cluster::start(world, shape, settings).await;
    let (group, mut names) = (cluster.group(1).await, Vec::new());
    for number in 0..FILES {
        let (name, size) = (format!("file{number}"), 100 * group.extent_size());
        let file = group.create(&name, size, Options::database()).await.unwrap();
        let data = block_of(number + 1).repeat((size / BLOCK) as usize);
        file.write(0, data.into(), Priority::Read).await.unwrap();
        names.push(name);
    }
    (cluster, names, FILES * 10)
}

const LOST_HOST: [u16; 4] = [1, 6, 11, 16];

async fn until_repaired(cluster: &Cluster, through: u16) {
    let is_lost = |copy: &Location| LOST_HOST.contains(&copy.disk.0);
    let lacks_a_copy = |file: &FileMap| file.extents().any(|copies| copies.iter().any(is_lost));
    let is_left = async || {
        let files = cluster.group(through).await.list().await;
        files.is_err() || files.unwrap().iter().any(|file| lacks_a_copy(file))
    };
    while is_left().await {
        cluster.world.sleep(SECOND / 4).await;
    }
}

#[test]
fn each_disk_of_a_lost_host_has_its_own_rate_and_the_members_that_are_not_busy_share_the_copying() {
    const RATE: u64 = 10;
    simulate(0..2, |world| async move {
        world.heal();
        let (cluster, _, extents) = five_hosts(&world, RATE).await;
        cluster.next_life(1).await.membership.set_pivotal(true);
        LOST_HOST.iter().for_each(|&disk| cluster.disk(disk).kill());
        world.until(PATIENCE, || world.probe_count(MOVE_ERRAND) > 0).await;
        let writes = Watched::new(BTreeMap::<NodeId, u64>::new());
        let (counted, began) = (writes.clone(), world.elapsed());
        world.observe(move |_, event: &Event| {
            if let Event::Written { member, data: Some(data), .. } = event
                && data.len() == 16 << 10
                && data[..BLOCK_SIZE] == block_of(data[0].into())
            {
                counted.update(|writes| *writes.entry(member.node).or_default() += 1);
            }
        });
        let rate = cluster.group(2).await.status().await.unwrap().rebalancing.unwrap();
        assert_eq!(rate.bytes_per_second, 4 * RATE * (16 << 10));
        until_repaired(&cluster, 2).await;
        let (took, writes) = (world.elapsed() - began, writes.get());
        let all: u64 = writes.values().sum();
        println!("{all} copies for {} extents in {took:?}: {writes:?}", 4 * extents);
        // One disk after another would take four times as long as one, and the others' data moves too.
        assert!(took < 2 * SECOND * (extents / RATE) as u32, "{took:?}");
        assert!(took > SECOND * (all / 4 / RATE) as u32 * 9 / 10, "{took:?}");
        assert_eq!(Vec::from_iter(writes.keys().map(|node| node.0)), [2, 3, 4, 5]);
        assert!(writes.values().all(|own| *own < 2 * all / 5), "{writes:?}");
    });
}

#[test]
fn moves_at_once_lose_no_write_while_members_die_and_files_go() {
    const STEPS: [&str; 4] = [
        "storage: a move began beside another",
        "storage: a member copies for a move",
        "storage: step move switched",
        "storage: step move ended",
    ];
    simulate(0..8, |world| async move {
        let (cluster, mut names, _) = five_hosts(&world, 400).await;
        let (step, mut seen) = (STEPS[world.seed() as usize % STEPS.len()], 0);
        world.observe(move |origin, conclave_simulator::Probe(name)| {
            seen += u32::from(*name == step);
            if *name == step && [7, 30, 55].contains(&seen) {
                origin.process.restart();
            }
        });
        LOST_HOST.iter().for_each(|&disk| cluster.disk(disk).kill());
        world.until(5 * PATIENCE, || world.probe_count(MOVE_ERRAND) > 0).await;
        let mut written = BTreeMap::new();
        let work = async {
            for value in 100.. {
                let (name, block) = (world.choose(&names).clone(), world.random_in(0..400));
                let life = cluster.next_life(world.random_in(1..6) as u16).await;
                let (group, own) = (life.layers.clone(), name.clone());
                let deletes = names.len() > 16 && world.chance(0.03);
                names.retain(|it| !deletes || *it != name);
                written.insert((name.clone(), block), None);
                let change = async move {
                    match deletes {
                        true => group.delete(&own).await,
                        false => {
                            let file = group.open_file(&own).await?;
                            file.write(block * BLOCK, block_of(value), Priority::Read).await
                        }
                    }
                };
                if let Some(Ok(())) = life.run(change).await {
                    written.insert((name, block), Some(value));
                }
                world.sleep(SECOND / 100).await;
            }
        };
        tokio::select! {
            biased;
            () = until_repaired(&cluster, 2) => {}
            () = work => unreachable!("it never ends"),
        }
        assert!(world.probe_count(step) > 55);
        world.sleep(5 * SECOND).await;
        for name in names {
            let (file, first) =
                (cluster.file(2, &name).await, name[4..].parse::<u64>().unwrap() + 1);
            let copies = file.read_copies(0, file.size() as usize, Priority::Read).await.unwrap();
            assert_eq!(copies.current.len(), 2);
            for (block, copy) in
                copies.current.iter().flat_map(|it| (0..).zip(it.chunks(BLOCK_SIZE)))
            {
                let expected = written.get(&(name.clone(), block)).copied().unwrap_or(Some(first));
                assert!(expected.is_none_or(|it| it == value_of(copy)), "block {block} of {name}");
            }
        }
        let problems = cluster.group(2).await.check(false).await.unwrap().problems;
        assert_eq!(problems, []);
    });
}

#[test]
fn a_disk_that_is_lost_with_a_member_gets_all_its_writes() {
    simulate(0..12, |world| async move {
        let cluster =
            Cluster::start(&world, Shape { nodes: 3, ..five_votes() }, testing::settings()).await;
        let (blocks, victim) =
            (make_file(&cluster, 8).await / BLOCK, 1 + 2 * (world.seed() as u16 % 2));
        let (file, old) = (cluster.file(victim, "file").await, cluster.drive(7).snapshot());
        write_block(&file, world.random_in(0..blocks), 2).await;
        [cluster.node(victim), cluster.disk(7)].iter().for_each(Process::cut_power);
        let has_gone_back = world.seed().is_multiple_of(3);
        if has_gone_back {
            cluster.drive(7).restore(old);
        }
        write_block(&cluster.file(2, "file").await, world.random_in(0..blocks), 3).await;
        world.sleep(5 * SECOND).await;
        world.heal_and_demand(PATIENCE, cluster.whole()).await;
        assert_mirrors_agree(&cluster).await;
    });
}

/// The mirror takes a write before some epoch's fence, and the disk is still online in that epoch.
#[test]
fn a_write_that_straddles_an_epoch_is_copied_although_its_member_has_left_no_will() {
    simulate(0..8, |world| async move {
        world.heal();
        let cluster =
            Cluster::start(&world, Shape { nodes: 4, ..five_votes() }, testing::settings()).await;
        make_file(&cluster, 1).await;
        let (file, writer, disk) =
            (cluster.file(3, "file").await, cluster.node(3), cluster.disk(7));
        world.sleep(5 * SECOND).await;
        world.cut_path(&writer, &disk, NetworkPath::DiskData);
        let lose_the_disk = async {
            world.sleep(SECOND / 50).await;
            cluster.disk(5).kill();
            until_state(&cluster, 5, DiskState::Offline, PATIENCE).await;
            assert!(cluster.next_life(1).await.membership.view().is_online(DiskId(7)));
            disk.kill();
        };
        tokio::join!(biased; write_block(&file, 0, 2), lose_the_disk);
        // A change of members outdates the will.
        writer.pause();
        cluster.node(4).kill();
        world.within(PATIENCE, cluster.members([1, 2])).await;
        world.heal_and_demand(PATIENCE, cluster.whole()).await;
        assert_mirrors_agree(&cluster).await;
    });
}
