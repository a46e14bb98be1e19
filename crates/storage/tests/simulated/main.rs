//! The storage manager in the simulator, over real disk servers and a real cluster service.

mod absences;
mod askers;
mod budget;
mod errands;
mod files;
mod mayhem;
mod metadata;
mod mirrors;
mod moves;
mod paths;
mod pipeline_faults;
mod pipelines;
mod plain;
mod quarantine;
mod registers;
mod repairs;
mod reshape;
mod rollbacks;
mod rot;
mod takeover;
mod together;

use std::ops::Deref;
use std::time::Duration;

use bytes::Bytes;
use conclave_disk::RESERVED_BYTES;
use conclave_runtime::Task;
use conclave_simulator::{Process, World};
use conclave_storage::testing::{self, Life, PATIENCE, Shape};
use conclave_storage::{DiskGroup, Error, File, FileMap, Location, Priority, Settings};
use conclave_types::BLOCK_SIZE;

const BLOCK: u64 = BLOCK_SIZE as u64;

/// A simulated cluster, with the short cuts that these tests want.
struct Cluster(testing::Cluster);

impl Deref for Cluster {
    type Target = testing::Cluster;

    fn deref(&self) -> &testing::Cluster {
        &self.0
    }
}

impl Cluster {
    async fn start(world: &World, shape: Shape, settings: Settings) -> Self {
        Self(testing::start(world, shape, settings).await)
    }

    async fn small(world: &World, nodes: u16, disks: u16) -> Self {
        Self::start(world, Shape::new(nodes, disks), testing::settings()).await
    }

    async fn with_five_votes(world: &World) -> Self {
        Self::start(world, five_votes(), testing::settings()).await
    }

    async fn group(&self, node: u16) -> DiskGroup {
        self.next_life(node).await.layers
    }

    async fn file(&self, node: u16, name: &str) -> File {
        self.group(node).await.open_file(name).await.unwrap()
    }

    async fn control(&self) -> u16 {
        self.whole().await.control.node.0
    }

    /// Cuts the power of every machine at once. [`World::heal`] starts them again.
    fn stop_everything(&self) {
        [self.nodes(), self.disks()].concat().iter().for_each(Process::cut_power);
    }

    /// Runs `work` on each incarnation of a node, until the result is dropped.
    fn in_every_life<F>(&self, node: u16, work: impl Fn(Life) -> F + Send + 'static) -> Task<()>
    where
        F: Future<Output = Result<(), Error>> + Send + 'static,
    {
        let cluster = self.0.clone();
        self.world.runtime().spawn_owned(async move {
            loop {
                let life = cluster.next_life(node).await;
                let outcome = life.runtime.spawn_owned(work(life.clone())).await;
                assert!(matches!(outcome, Err(_) | Ok(Err(Error::Evicted))), "{outcome:?}");
                cluster.world.sleep(Duration::from_millis(1)).await;
            }
        })
    }
}

/// Disks 1 to 5 vote and hold no data, and disks 6 and 7 are the only pair.
fn five_votes() -> Shape {
    Shape {
        vote_disks: 5,
        vote_only_disks: 5,
        disk_capacity: reshape::CAPACITY,
        ..Shape::new(2, 7)
    }
}

/// Three disks vote, and disks 2 and 3 are the only pair.
fn one_pair() -> Shape {
    Shape { vote_only_disks: 1, ..Shape::new(2, 3) }
}

/// A block that holds `value` over and over.
fn block_of(value: u64) -> Bytes {
    value.to_le_bytes().repeat(BLOCK_SIZE / 8).into()
}

/// The inverse of [`block_of`].
fn value_of(block: &[u8]) -> u64 {
    let value = u64::from_le_bytes(*block.first_chunk().unwrap());
    assert!(block_of(value) == block, "a block is torn or garbled");
    value
}

async fn write_block(file: &File, block: u64, value: u64) {
    file.write(block * BLOCK, block_of(value), Priority::Read).await.unwrap();
}

async fn read_block(file: &File, block: u64) -> u64 {
    value_of(&file.read(block * BLOCK, BLOCK_SIZE, Priority::Read).await.unwrap())
}

async fn read_all(file: &File) -> Bytes {
    let size = file.refresh().await.unwrap();
    file.read(0, size as usize, Priority::Read).await.unwrap()
}

async fn map_of(group: &DiskGroup, name: &str) -> Option<FileMap> {
    let files = group.list().await.unwrap();
    files.iter().find(|file| file.name == name).map(|file| FileMap::clone(file))
}

async fn used_bytes(group: &DiskGroup) -> u64 {
    group.status().await.unwrap().disks.iter().map(|disk| disk.used_bytes).sum()
}

/// Where on its device a copy starts.
fn device_offset(group: &DiskGroup, copy: Location) -> u64 {
    RESERVED_BYTES + u64::from(copy.extent) * group.extent_size()
}

/// Waits until every disk is online, and then demands that a check finds nothing.
async fn assert_sound(cluster: &Cluster) {
    cluster.world.within(PATIENCE, cluster.whole()).await;
    let report = cluster.group(1).await.check(false).await.unwrap();
    assert_eq!((report.problems, report.unchecked_disks), (vec![], vec![]));
}
