//! Random faults on nodes and disks, while every node writes, reads and changes files.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use conclave_cluster::{Disk, DiskState};
use conclave_simulator::{Mayhem, World, simulate};
use conclave_storage::{Error, Kind, Options};
use conclave_types::DiskId;
use parking_lot::Mutex;

use crate::*;

pub const NODES: u64 = 3;
/// Block `n` of each shared file is written by node `n % NODES + 1`, and read by all.
const BLOCKS: u64 = 48;
const SHARED: [(&str, Options); 3] = [
    ("database", Options::database()),
    ("plain", Options::plain()),
    ("triple", Options { copies: 3, ..Options::database() }),
];

/// A block's writer gives it ever higher values.
#[derive(Clone, Copy, Default)]
pub struct History {
    sent: u64,
    acknowledged: u64,
}

pub type Histories = Arc<Mutex<[[History; BLOCKS as usize]; SHARED.len()]>>;

#[test]
fn no_write_is_lost_or_misplaced_and_no_read_is_stale() {
    simulate(0..24, scenario).assert_reached(&[
        "storage: a disk was compared in full",
        "storage: a disk was compared only where it was written",
        "storage: a request was sent again after a takeover",
        "storage: a dead writer's mirrors were made equal",
    ]);
}

async fn scenario(world: World) {
    let shape = Shape::new(NODES as u16, world.random_in(3..7) as u16);
    let mut settings = testing::settings();
    settings.extent_size = BLOCK << world.random_in(0..4);
    settings.stamp_interval =
        world.random_duration(Duration::from_millis(50)..Duration::from_secs(5));
    settings.checkpoint_after_bytes = BLOCK << world.random_in(0..5);
    settings.resync_bytes_per_second = 1 << world.random_in(18..26);
    let cluster = Cluster::start(&world, shape, settings).await;
    let (workers, histories) = start_workers(&cluster).await;

    let everyone = [cluster.nodes(), cluster.disks()].concat();
    for _ in 0..2 {
        let victims = world.choose(&[cluster.nodes(), cluster.disks(), everyone.clone()]).clone();
        Mayhem::new(&victims).run(&world, Duration::from_secs(8)).await;
        swap_a_disk(&world, &cluster).await;
    }
    world.heal_and_demand(PATIENCE, cluster.whole()).await;
    drop(workers);
    cluster.stop_everything();
    world.heal_and_demand(PATIENCE, cluster.whole()).await;
    verify(&cluster, &histories).await;
}

/// Sets every node to work, until the tasks are dropped.
pub async fn start_workers(cluster: &Cluster) -> (Vec<Task<()>>, Histories) {
    for (name, options) in SHARED {
        cluster.group(1).await.create(name, BLOCKS * BLOCK, options).await.unwrap();
    }
    let histories: Histories = Arc::new(Mutex::new([[History::default(); _]; _]));
    let mut workers = Vec::new();
    for node in 1..=NODES as u16 {
        for file in 0..SHARED.len() {
            let histories = histories.clone();
            workers.push(
                cluster.in_every_life(node, move |life| share(life, file, histories.clone())),
            );
        }
        workers.push(cluster.in_every_life(node, churn));
    }
    (workers, histories)
}

/// Brings one disk back blank or old, at a time when its mirrors can make up for that.
async fn swap_a_disk(world: &World, cluster: &Cluster) {
    let disk = world.random_in(0..cluster.disks().len() as u64) as u16 + 1;
    let old = cluster.drive(disk).snapshot();
    world.within(PATIENCE, cluster.whole()).await;
    world.sleep(world.random_duration(Duration::ZERO..Duration::from_secs(1))).await;
    let life = cluster.next_life(1).await;
    let seen = conclave_cluster::observe(&world.runtime(), &cluster.shape.config()).await.unwrap();
    // The view may not have heard yet that a mirror has restarted.
    let has_kept_running = |(id, disk): (&DiskId, &Disk)| {
        let is_same_boot = seen.disks[id].as_ref().is_ok_and(|header| header.boot == disk.boot);
        disk.state == DiskState::Online && is_same_boot
    };
    // These files have no log to redo their writes from. Without a witness they need a stamp.
    let group = life.layers.clone();
    let can_be_noticed = life.membership.view().disks.iter().all(has_kept_running)
        || life.run(async move { group.raise_stamp().await }).await == Some(Ok(()));
    let view = life.membership.view();
    if can_be_noticed && view.disks.values().all(|disk| disk.state == DiskState::Online) {
        cluster.disk(disk).kill();
        if world.chance(0.5) {
            cluster.drive(disk).wipe()
        } else {
            cluster.drive(disk).restore(old)
        }
        cluster.disk(disk).restart();
        let epoch = life.membership.view().epoch;
        world.within(PATIENCE, life.membership.view_after(epoch)).await.ok();
        world.within(PATIENCE, cluster.whole()).await;
    }
}

/// A write that was cut short may have left only some of its sectors. A plain file must never show that.
fn assert_among(file: &File, block: u64, found: &[u8], values: std::ops::RangeInclusive<u64>) {
    let whole = if file.kind() == Kind::Plain { BLOCK_SIZE } else { 512 };
    for value in found.chunks(whole).map(|part| value_of(&part.repeat(BLOCK_SIZE / whole))) {
        assert!(values.contains(&value), "{file:?} {block}: {value} < {}", values.start());
    }
}

async fn share(life: Life, index: usize, histories: Histories) -> Result<(), Error> {
    let Life { runtime, membership, layers: group, .. } = life;
    let (file, node) = (group.open_file(SHARED[index].0).await?, membership.me().node);
    let history = |block: u64| histories.lock()[index][block as usize];
    loop {
        let own = |_| runtime.random_in(0..BLOCKS / NODES) * NODES + u64::from(node.0) - 1;
        let many = file.kind() == Kind::Database && runtime.random_in(0..4) == 0;
        let blocks = BTreeSet::from_iter((0..if many { 6 } else { 1 }).map(own));
        let update = |change: fn(&mut History)| {
            blocks.iter().for_each(|block| change(&mut histories.lock()[index][*block as usize]));
        };
        update(|history| history.sent += 1);
        let write = |block: &u64| (block * BLOCK, block_of(history(*block).sent));
        match &Vec::from_iter(blocks.iter().map(write))[..] {
            [(offset, data)] => file.write(*offset, data.clone(), Priority::Redo).await?,
            writes => file.write_many(writes.to_vec(), Priority::Background).await?,
        }
        update(|history| history.acknowledged = history.sent);

        let block = runtime.random_in(0..BLOCKS);
        let least = history(block).acknowledged;
        let found = file.read(block * BLOCK, BLOCK_SIZE, Priority::Read).await?;
        membership.confirm().await?;
        assert_among(&file, block, &found, least..=history(block).sent);
        runtime.sleep(Duration::from_millis(runtime.random_in(0..60))).await;
    }
}

/// Makes, fills, shrinks, regrows and deletes a file of this life's own.
async fn churn(Life { runtime, membership, layers: group, .. }: Life) -> Result<(), Error> {
    let name = format!("of-{}", membership.me());
    loop {
        let size = runtime.random_in(1..60_000) as usize;
        let kept = runtime.random_in(0..size as u64) as usize;
        let file = group.create(&name, size as u64, Options::plain()).await?;
        let fresh = file.read(0, size, Priority::Read).await?;
        file.write(0, vec![0xee; size].into(), Priority::Read).await?;
        group.truncate(&name, kept as u64).await?;
        group.extend(&name, size as u64).await?;
        let regrown = file.read(0, size, Priority::Read).await?;
        group.delete(&name).await?;
        assert!(fresh == vec![0; size], "new space is not zero");
        assert!(regrown == [vec![0xee; kept], vec![0; size - kept]].concat());
        runtime.sleep(Duration::from_millis(runtime.random_in(0..300))).await;
    }
}

pub async fn verify(cluster: &Cluster, histories: &Histories) {
    let histories = *histories.lock();
    for ((name, _), histories) in SHARED.iter().zip(histories) {
        let file = cluster.file(1, name).await;
        assert!(histories.iter().map(|history| history.acknowledged).sum::<u64>() > 10);
        for (block, History { sent, acknowledged }) in (0..).zip(histories) {
            let copies = file.read_copies(block * BLOCK, BLOCK_SIZE, Priority::Read).await.unwrap();
            copies
                .current
                .iter()
                .for_each(|it| assert_among(&file, block, it, acknowledged..=sent));
        }
    }
    assert_sound(cluster).await;
}
