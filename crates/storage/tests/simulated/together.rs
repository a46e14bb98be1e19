//! Everything at once: disks come and go while processes fail at random, disks return blank or old,
//! the copies are scrubbed, and disks that have been removed come back.

use conclave_cluster::DiskState;
use conclave_simulator::{Mayhem, Snapshot, World, simulate};
use conclave_storage::{Options, Reshape};

use crate::mayhem::{start_workers, verify};
use crate::reshape::{add, remove, replace, start};
use crate::*;

const SECOND: Duration = Duration::from_secs(1);

/// Of a file that is written once, and mostly stays a hole.
const QUIET_BLOCKS: u64 = 256;

#[test]
fn nothing_is_lost_when_moves_resyncs_scrubs_and_faults_overlap() {
    simulate(0..16, scenario).assert_reached(&[
        "storage: a move was given up",
        "storage: step move switched",
        "storage: a disk was compared in full",
    ]);
}

async fn scenario(world: World) {
    let count = world.random_in(4..8) as u16;
    let cluster = start(&world, count, if count >= 5 && world.chance(0.5) { 5 } else { 3 }).await;
    let quiet = write_quiet_file(&cluster).await;
    let (mut workers, histories) = start_workers(&cluster).await;
    workers.push(cluster.in_every_life(2, scrub));
    let mut gone: Vec<(u16, Snapshot)> = Vec::new();
    for new in [11, 12, 13] {
        let before = world.heal_and_demand(PATIENCE, cluster.whole()).await;
        let mut disks = Vec::from_iter(before.disks.keys().map(|disk| disk.0));
        let (old, swapped) = (*world.choose(&disks), *world.choose(&disks));
        let request = match world.random_in(0..if disks.len() > 4 { 4 } else { 3 }) {
            0 => add(new),
            1 | 2 => replace(old, new),
            _ => remove(old),
        };
        if request.add.is_some() {
            cluster.start_disk(new);
            disks.push(new);
        }
        let (of_old, of_swapped) =
            (cluster.drive(old).snapshot(), cluster.drive(swapped).snapshot());
        cluster.begin(&request).await;
        world.sleep(world.random_duration(Duration::ZERO..SECOND)).await;
        swap(&cluster, swapped, of_swapped).await;

        let disks = Vec::from_iter(disks.iter().map(|disk| cluster.disk(*disk)));
        let everyone = [cluster.nodes(), disks.clone()].concat();
        let victims = world.choose(&[cluster.nodes(), disks, everyone]).clone();
        Mayhem::new(&victims).run(&world, 4 * SECOND).await;
        world.heal_and_demand(5 * PATIENCE, cluster.carry_out(&Reshape::default())).await;

        gone.extend(request.remove.map(|_| (old, of_old)));
        // Every configuration still lists them, and they remember being voters.
        for (disk, image) in &gone {
            cluster.disk(*disk).kill();
            cluster.drive(*disk).restore(image.clone());
            cluster.disk(*disk).restart();
        }
    }
    drop(workers);
    cluster.stop_everything();
    world.heal_and_demand(PATIENCE, cluster.whole()).await;
    verify(&cluster, &histories).await;
    let file = cluster.file(1, "quiet").await;
    let copies = file.read_copies(0, quiet.len(), Priority::Read).await.unwrap();
    assert!(copies.complete && copies.current.iter().all(|copy| *copy == quiet));
}

async fn write_quiet_file(cluster: &Cluster) -> Vec<u8> {
    let group = cluster.group(1).await;
    let file = group.create("quiet", QUIET_BLOCKS * BLOCK, Options::database()).await.unwrap();
    let mut contents = Vec::new();
    for block in 0..QUIET_BLOCKS {
        let value = if cluster.world.chance(0.2) { block + 1 } else { 0 };
        if value > 0 {
            write_block(&file, block, value).await;
        }
        contents.extend(block_of(value));
    }
    group.raise_stamp().await.unwrap();
    contents
}

/// Brings `disk` back blank or old, if its mirrors can make up for that, and returns as soon as it
/// has been judged.
async fn swap(cluster: &Cluster, disk: u16, image: Snapshot) {
    let (world, life) = (&cluster.world, cluster.next_life(1).await);
    // A later stamp than the image's shows it to be old.
    life.layers.raise_stamp().await.unwrap();
    let view = life.membership.view();
    let Some(boot) = view.disks.get(&conclave_types::DiskId(disk)).map(|it| it.boot) else {
        return;
    };
    if view.disks.values().any(|disk| disk.state != DiskState::Online) {
        return;
    }
    cluster.disk(disk).kill();
    if world.chance(0.5) {
        cluster.drive(disk).wipe()
    } else {
        cluster.drive(disk).restore(image)
    }
    cluster.disk(disk).restart();
    let is_judged = || {
        let Some(life) = cluster.life(1) else { return false };
        life.membership
            .view()
            .disks
            .get(&conclave_types::DiskId(disk))
            .is_none_or(|it| it.boot != boot)
    };
    world.until(PATIENCE, is_judged).await;
}

/// Nothing here damages a copy, so the scrub must find no fault, and what it repairs must do no harm.
async fn scrub(Life { runtime, layers: group, .. }: Life) -> Result<(), Error> {
    loop {
        group.scrub_metadata().await?;
        let Some(map) = group.list().await?.into_iter().find(|file| file.name == "plain") else {
            unreachable!("it is never deleted")
        };
        for index in 0..map.size / group.extent_size() {
            assert_ne!(group.scrub_extent(&map, index).await?, conclave_storage::Extent::Unequal);
            runtime.sleep(SECOND / 20).await;
        }
    }
}
