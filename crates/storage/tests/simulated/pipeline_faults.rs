//! Faults while a dead disk's pipeline is full, and while the files that it moves are written, cut and deleted.

use std::sync::Arc;

use conclave_cluster::DiskState;
use conclave_simulator::{LinkQuality, Probe, simulate};
use conclave_storage::{Obstacle, Options, Reshape};
use conclave_types::DiskId;
use parking_lot::Mutex;
use tokio::sync::oneshot;

use crate::mayhem::{NODES, start_workers, verify};
use crate::mirrors::until_state;
use crate::reshape::{CAPACITY, replace};
use crate::*;

const MILLISECOND: Duration = Duration::from_millis(1);
const FILES: u64 = 240;
const BLOCKS: u64 = 8;
const DATA_DISKS: [u16; 4] = [6, 7, 8, 9];
const NEW: u16 = 10;

const BEHIND: &str = "storage: a move began behind another in its pipeline";
const STRIKES: [&str; 5] = [
    "test: the dead disk returned beside a pipeline",
    "test: the control node failed beside a pipeline",
    "test: another node failed beside a pipeline",
    "test: a second disk failed beside a pipeline",
    "test: all power failed beside a pipeline",
];

/// What every block of each short file holds, unless a change of it was cut short.
type Values = Arc<Mutex<Vec<Option<u64>>>>;

async fn fill(file: &File, value: u64) -> Result<(), Error> {
    file.write(0, block_of(value).repeat(BLOCKS as usize).into(), Priority::Read).await
}

/// Checks and changes the short files of this node. A new file soon gets the extents that a move has freed.
async fn keep(life: Life, values: Values) -> Result<(), Error> {
    let Life { runtime, membership, layers: group, .. } = life;
    loop {
        let own = runtime.random_in(0..FILES / NODES) * NODES + u64::from(membership.me().node.0);
        let (name, slot) = (format!("{own}"), own as usize - 1);
        let known = values.lock()[slot];
        if let Some(value) = known {
            let file = group.open_file(&name).await?;
            let found = file.read(0, (BLOCKS * BLOCK) as usize, Priority::Read).await?;
            membership.confirm().await?;
            assert!(found.chunks(BLOCK_SIZE).all(|it| value_of(it) == value), "file {name}");
        }
        values.lock()[slot] = None;
        match runtime.random_in(0..10) {
            choice if choice == 0 || known.is_none() => {
                if group.list().await?.iter().any(|it| it.name == name) {
                    group.delete(&name).await?;
                }
                group.create(&name, BLOCKS * BLOCK, Options::database()).await?;
            }
            1 => {
                group.truncate(&name, runtime.random_in(0..BLOCKS) * BLOCK).await?;
                group.extend(&name, BLOCKS * BLOCK).await?;
            }
            _ => {}
        }
        let value = runtime.random();
        fill(&group.open_file(&name).await?, value).await?;
        values.lock()[slot] = Some(value);
    }
}

/// Returns the control node after some moves that overlap. `None` if no more can come: a dead disk that has been back is waited for.
async fn await_overlap(cluster: &Cluster, dead: u16) -> Option<Process> {
    let (world, (sender, receiver)) = (&cluster.world, oneshot::channel());
    let (mut sender, mut left) = (Some(sender), world.random_in(4..24));
    world.observe(move |origin, Probe(name)| {
        left = left.saturating_sub(u64::from(*name == BEHIND));
        sender.take_if(|_| left == 0).map(|sender| sender.send(origin.process.clone()));
    });
    let is_awaited = async {
        let away = Some(Obstacle::Away(DiskId(dead)));
        while cluster.rebalancing().await.and_then(|it| it.obstacle) != away {
            world.sleep(5000 * MILLISECOND).await;
        }
        world.runtime().probe("test: the dead disk was waited for");
    };
    tokio::select! { biased; control = receiver => control.ok(), () = is_awaited => None }
}

async fn strike(cluster: &Cluster, control: Process, dead: u16, disks: &[Process]) {
    let world = &cluster.world;
    world.sleep(world.random_duration(Duration::ZERO..50 * MILLISECOND)).await;
    let kind = world.random_in(0..STRIKES.len() as u64) as usize;
    world.runtime().probe(STRIKES[kind]);
    let longest = *world.choose(&[20, 1000, 4000]) * MILLISECOND;
    let span = world.random_duration(Duration::ZERO..longest);
    let victims = match kind {
        0 => {
            cluster.disk(dead).revive();
            world.sleep(span).await;
            return cluster.disk(dead).kill();
        }
        1 => vec![control],
        2 => vec![world.choose(&cluster.nodes()).clone()],
        3 => vec![world.choose(disks).clone()],
        _ => [&cluster.nodes(), disks].concat(),
    };
    let faults = [Process::cut_power, Process::kill, Process::pause];
    victims.iter().for_each(if kind == 4 { &faults[0] } else { world.choose(&faults) });
    world.sleep(span).await;
    victims.iter().for_each(Process::revive);
}

async fn scenario(world: World) {
    world.configure(|settings| settings.time_limit = Duration::from_secs(3600));
    let shape = Shape {
        vote_disks: 5,
        vote_only_disks: 5,
        disk_capacity: 4 * CAPACITY,
        ..Shape::new(NODES as u16, 9)
    };
    let cluster = Cluster::start(&world, shape, testing::settings()).await;
    let group = cluster.group(1).await;
    for number in 1..=FILES {
        let name = format!("{number}");
        let file = group.create(&name, BLOCKS * BLOCK, Options::database()).await.unwrap();
        fill(&file, number).await.unwrap();
    }
    let values: Values = Arc::new(Mutex::new((1..=FILES).map(Some).collect()));
    let (mut workers, histories) = start_workers(&cluster).await;
    world.sleep(2000 * MILLISECOND).await;

    let dead = *world.choose(&DATA_DISKS);
    world.within(PATIENCE, cluster.whole()).await;
    cluster.disk(dead).kill();
    until_state(&cluster, dead, DiskState::Offline, PATIENCE).await;
    cluster.shape.start_disk(&world, NEW);
    let alive = Vec::from_iter((1..=NEW).filter(|it| *it != dead).map(|it| cluster.disk(it)));
    let all = [cluster.nodes(), alive.clone()].concat();
    let slow = LinkQuality { delay: MILLISECOND / 2..2 * MILLISECOND, loss: 0.0 };
    for (one, other) in all.iter().flat_map(|one| all.iter().map(move |other| (one, other))) {
        world.set_link_quality(one, other, slow.clone());
    }
    for node in 1..=NODES as u16 {
        let values = values.clone();
        workers.push(cluster.in_every_life(node, move |life| keep(life, values.clone())));
    }
    let mut order = Reshape { bytes_per_second: Some(1 << 24), ..replace(dead, NEW) };
    order.add.iter_mut().for_each(|new| new.capacity_bytes = 4 * CAPACITY);
    let strikes = async {
        for _ in 0..5 {
            let Some(control) = await_overlap(&cluster, dead).await else { break };
            strike(&cluster, control, dead, &alive).await;
        }
        cluster.disk(dead).revive();
        std::future::pending().await
    };
    let course = async {
        tokio::select! { biased; () = strikes => {}, () = cluster.carry_out(&order) => {} }
    };
    world.within(10 * PATIENCE, course).await;
    world.heal_and_demand(PATIENCE, cluster.whole()).await;
    drop(workers);
    cluster.disk(dead).kill();
    all.iter().for_each(Process::cut_power);
    all.iter().for_each(Process::revive);
    world.within(PATIENCE, cluster.whole()).await;

    let values = values.lock().clone();
    for (number, value) in (1..).zip(values).filter_map(|(number, it)| Some((number, it?))) {
        let file = cluster.file(2, &format!("{number}")).await;
        for block in 0..BLOCKS {
            let copies = file.read_copies(block * BLOCK, BLOCK_SIZE, Priority::Read).await.unwrap();
            let found = Vec::from_iter(copies.current.iter().map(|it| value_of(it)));
            assert_eq!(found, [value; 2], "file {number}");
        }
    }
    verify(&cluster, &histories).await;
}

#[test]
fn a_full_pipeline_loses_no_write_whatever_fails_or_returns() {
    let coverage = simulate(0..8, scenario);
    coverage.assert_reached(&STRIKES);
    coverage
        .assert_reached(&["storage: a move raced with a write", "storage: a move was given up"]);
}
