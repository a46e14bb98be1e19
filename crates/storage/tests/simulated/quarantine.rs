//! One node extends and truncates a 200 GB file over and over, while seven others write to it by
//! cached maps and another file takes the extents that it loses.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use conclave_disk::Event;
use conclave_runtime::Bug;
use conclave_simulator::{LinkQuality, World, catch_bug, simulate};
use conclave_storage::{Error, Options, Settings};
use conclave_types::{DiskId, HashMap};
use parking_lot::Mutex;

use crate::*;

const LARGE: u64 = 200_000_000_000 / BLOCK * BLOCK;
const SMALL: u64 = 1 << 30;
const ROUNDS: usize = 4;
/// What the writers write.
const MARK: u64 = 0x5714_a7ed;

#[test]
fn no_write_lands_in_another_file() {
    simulate(0..6, scenario).assert_reached(&["a marked block's place was reused"]);
}

#[test]
fn without_the_quarantine_one_does() {
    assert!(catch_bug(Bug("NoQuarantine"), 0..20, scenario).contains("landed in another file"));
}

async fn scenario(world: World) {
    let shape = Shape { disk_capacity: 80 << 30, ..Shape::new(8, 6) };
    let cluster = Cluster::start(&world, shape, Settings::default()).await;
    let options = if world.seed() % 3 == 2 { Options::plain() } else { Options::database() };
    let group = cluster.group(1).await;
    group.create("large", SMALL, options).await.unwrap();
    let marked = watch_marked_blocks(&world);
    let _writers = Vec::from_iter((2..=8).map(|node| cluster.in_every_life(node, keep_writing)));

    for _ in 0..ROUNDS {
        group.extend("large", LARGE).await.unwrap();
        world.sleep(Duration::from_millis(200)).await;
        let hindrance = hinder_writers(&world, &cluster);
        let reuse = async {
            world.sleep(Duration::from_millis(20)).await;
            group.truncate("large", SMALL).await.unwrap();
            group.create("other", LARGE - SMALL, Options::database()).await.unwrap()
        };
        let ((), other) = tokio::join!(hindrance, reuse);
        world.sleep(Duration::from_millis(500)).await;
        let marked = marked.lock().clone();
        assert_unmarked(&world, &group, &other, &marked).await;
        group.delete("other").await.unwrap();
    }
    assert!(marked.lock().len() > 500, "the writers did too little");
}

/// Every place on the disks where a marked block has ever landed.
fn watch_marked_blocks(world: &World) -> Arc<Mutex<BTreeSet<(DiskId, u64)>>> {
    let marked = Arc::new(Mutex::new(BTreeSet::new()));
    let places = marked.clone();
    world.observe(move |_, event: &Event| {
        if let Event::Written { disk, offset, data: Some(data), .. } = event
            && data.starts_with(&MARK.to_le_bytes())
        {
            places.lock().insert((*disk, *offset));
        }
    });
    marked
}

async fn keep_writing(Life { runtime, layers: group, .. }: Life) -> Result<(), Error> {
    let file = group.open_file("large").await?;
    loop {
        let offset = runtime.random_in(0..file.size() / BLOCK) * BLOCK;
        match file.write(offset, block_of(MARK), Priority::Read).await {
            Ok(()) | Err(Error::PastEnd { .. }) => runtime.sleep(Duration::from_millis(5)).await,
            Err(error) => return Err(error),
        }
    }
}

/// Pauses two writers, one perhaps for long enough to be evicted, and delays two others' writes.
async fn hinder_writers(world: &World, cluster: &Cluster) {
    let writer = || cluster.node(world.random_in(2..9) as u16);
    let delay = Duration::from_millis(300)..Duration::from_millis(700);
    for slow in [writer(), writer()] {
        let disk = cluster.disk(world.random_in(1..7) as u16);
        world.set_link_quality(&slow, &disk, LinkQuality { delay: delay.clone(), loss: 0.0 });
    }
    let pause = async |longest| {
        let paused = writer();
        paused.pause();
        world.sleep(world.random_duration(Duration::from_millis(100)..longest)).await;
        paused.resume();
    };
    tokio::join!(pause(Duration::from_secs(1)), pause(Duration::from_secs(4)));
    world.repair_network();
}

/// Reads every copy of each block of `other` that lies where a marked one ever landed.
async fn assert_unmarked(
    world: &World,
    group: &DiskGroup,
    other: &File,
    marked: &BTreeSet<(DiskId, u64)>,
) {
    let (map, extent_size) = (map_of(group, "other").await.unwrap(), group.extent_size());
    let indexes: HashMap<Location, u64> = (map.extents().zip(0..))
        .flat_map(|(mirrors, index)| mirrors.into_iter().map(move |copy| (copy, index)))
        .collect();
    let offsets = marked.iter().filter_map(|&(disk, offset)| {
        let index = indexes.get(&Location { disk, extent: (offset / extent_size) as u32 })?;
        Some(index * extent_size + offset % extent_size).filter(|offset| *offset < map.size)
    });
    let look = async |offset| {
        world.runtime().probe("a marked block's place was reused");
        for copy in other.read_copies(offset, BLOCK_SIZE, Priority::Read).await.unwrap().current {
            assert!(value_of(&copy) == 0, "a write landed in another file, at {offset}");
        }
    };
    futures::future::join_all(BTreeSet::from_iter(offsets).into_iter().map(look)).await;
}
