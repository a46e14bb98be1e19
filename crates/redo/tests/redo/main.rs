//! The redo log over whole clusters.

mod budget;
mod damage;
mod faults;
mod liar;
mod lies;
mod moves;
mod pacing;
mod scene;
mod slow;
mod space;
mod threads;
mod whole;

use std::time::Duration;

use conclave_cluster::testing::Shape;
use conclave_redo::{Error, LogSpan, Lsn, Redo, Settings};
use conclave_simulator::World;
use conclave_storage::DiskGroup;

const SECOND: Duration = Duration::from_secs(1);
const EXTENT_BYTES: u64 = 128 << 10;

#[derive(Clone)]
struct Layers {
    group: DiskGroup,
    redo: Redo,
}

type Cluster = conclave_cluster::testing::Cluster<Layers>;
type Life = conclave_cluster::testing::Life<Layers>;

async fn start(world: &World, nodes: u16, disks: u16, settings: Settings) -> Cluster {
    start_as(world, Shape::new(nodes, disks), settings).await
}

async fn start_as(world: &World, shape: Shape, settings: Settings) -> Cluster {
    let storage = conclave_storage::Settings { extent_size: EXTENT_BYTES, ..Default::default() };
    let shape = Shape { disk_capacity: 128 << 20, ..shape };
    let formatting = storage.clone();
    let format = |runtime, membership| async move {
        conclave_storage::format(&runtime, &membership, formatting).await.unwrap();
    };
    let open = move |runtime, membership| {
        let (storage, settings) = (storage.clone(), settings.clone());
        async move {
            let group = DiskGroup::open(&runtime, &membership, storage).await?;
            let redo = Redo::open(runtime, membership, group.clone(), settings).await?;
            Ok::<_, Error>(Layers { group, redo })
        }
    };
    Cluster::start(world, shape, format, open).await
}

fn ring_of(capacity_bytes: u64) -> Settings {
    Settings { capacity_bytes, ..Settings::default() }
}

async fn commit(redo: &Redo, record: &[u8]) -> Result<Lsn, Error> {
    let position = redo.append(redo.reserve(record.len()).await?, record);
    redo.durable(position).await?;
    Ok(position)
}

async fn read_all(
    redo: &Redo,
    span: LogSpan,
    chunk_bytes: usize,
) -> Result<Vec<(Lsn, Vec<u8>)>, Error> {
    let chunks =
        futures::future::try_join_all(span.chunks(chunk_bytes).map(|chunk| redo.read(chunk)))
            .await?;
    Ok(chunks
        .iter()
        .flat_map(|records| records.iter().map(|(end, record)| (end, record.to_vec())))
        .collect())
}

/// Restarts a node, and waits for its next life.
async fn restart(cluster: &Cluster, node: u16) -> Life {
    let old = cluster.next_life(node).await.membership.me();
    cluster.node(node).restart();
    cluster
        .world
        .until(60 * SECOND, || cluster.life(node).is_some_and(|life| life.membership.me() != old))
        .await;
    cluster.next_life(node).await
}
