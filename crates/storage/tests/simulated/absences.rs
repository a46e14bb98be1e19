//! A block that vouches for others is never believed on a disk that lacks its last write.

use conclave_cluster::DiskState;
use conclave_runtime::Bug;
use conclave_simulator::simulate;
use conclave_storage::{BlockFormat, Options, is_set_aside};

use crate::mirrors::until_state;
use crate::rot::while_away;
use crate::*;

const TAG: u32 = 7;
const VOUCHING: Options =
    Options { vouches: true, ..Options::database_of(BlockFormat::Versioned { tag: TAG }) };
const MILLISECOND: Duration = Duration::from_millis(1);

fn edition(place: u64, version: u64) -> Bytes {
    let mut rest = [&TAG.to_le_bytes()[..], &place.to_le_bytes(), &version.to_le_bytes()].concat();
    rest.resize(BLOCK_SIZE - 4, 0);
    [&crc32c::crc32c(&rest).to_le_bytes(), &rest[..]].concat().into()
}

/// A file whose first block is at version 1, and the copies of that.
async fn prepare(world: &World, size: u64) -> (Cluster, File, [(u16, u64); 2]) {
    world.configure(|settings| settings.buggify = false);
    let settings = Settings { extent_size: 1 << 20, metadata_size_max: 0, ..testing::settings() };
    let shape = Shape { disk_capacity: 2 * size + (64 << 20), ..Shape::new(2, 2) };
    let cluster = Cluster::start(world, shape, settings).await;
    let group = cluster.group(1).await;
    let file = group.create("file", size, VOUCHING).await.unwrap();
    file.write(0, edition(0, 1), Priority::Read).await.unwrap();
    let mirrors = map_of(&group, "file").await.unwrap().extents().next().unwrap();
    let copies = [0, 1].map(|it| (mirrors[it].disk.0, device_offset(&group, mirrors[it])));
    (cluster, file, copies)
}

async fn restart_nodes(cluster: &Cluster) {
    cluster.nodes().iter().for_each(|node| drop(node.restart()));
    cluster.members(1..=2).await;
}

/// The resync's copy of version 2 lands after version 3, and its disk leaves before that is put right.
#[test]
fn a_block_that_a_resync_has_put_back_is_not_believed() {
    simulate(0..2, |world| async move {
        world.plant(Bug::SlowDevice);
        let (cluster, _, [(away, target), (present, source)]) = prepare(&world, 1 << 20).await;
        let held = || cluster.drive(away).peek(target, BLOCK_SIZE);
        cluster.disk(away).kill();
        until_state(&cluster, away, DiskState::Offline, PATIENCE).await;
        // Its writer died before the write was listed.
        cluster.drive(present).poke(source, &edition(0, 2));
        restart_nodes(&cluster).await;
        let (group, file) = (cluster.group(1).await, cluster.file(1, "file").await);
        cluster.disk(away).restart();
        while group.status().await.unwrap().disks.iter().all(|it| it.resync.is_none()) {
            world.sleep(MILLISECOND).await;
        }
        world.sleep(60 * MILLISECOND).await;
        file.write(0, edition(0, 3), Priority::Read).await.unwrap();
        assert!(held() == edition(0, 3));
        world.until(PATIENCE, || held() == edition(0, 2)).await;
        while_away(&cluster, away, async { cluster.drive(present).poke(source, &block_of(77)) })
            .await;
        assert!(is_set_aside(&held()), "an old block is believed");
    });
}

#[test]
fn a_list_that_overflows_counts_for_every_block() {
    simulate(0..1, |world| async move {
        const STRIDE: u64 = 256 << 10;
        const WRITES: u64 = 1100;
        let (cluster, file, [(away, target), (present, source)]) =
            prepare(&world, WRITES * STRIDE).await;
        let work = async {
            let writes = Vec::from_iter(
                (1..WRITES).map(|it| (it * STRIDE, edition(it * STRIDE / BLOCK, 1))),
            );
            for some in writes.chunks(64) {
                file.write_many(some.to_vec(), Priority::Read).await.unwrap();
            }
            restart_nodes(&cluster).await;
            cluster.drive(present).poke(source, &block_of(77));
        };
        while_away(&cluster, away, work).await;
        assert!(is_set_aside(&cluster.drive(away).peek(target, BLOCK_SIZE)));
        assert!(cluster.group(1).await.check(false).await.is_ok());
    });
}
