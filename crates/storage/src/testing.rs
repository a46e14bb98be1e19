//! A disk group in the simulator, for the tests of this layer and those above it.
//!
//! A layer above passes its own `format` and `open` to [`conclave_cluster::testing::Cluster::start`]
//! instead, and calls [`crate::format`] and [`DiskGroup::open`] in them with [`settings`].

pub use conclave_cluster::testing::{PATIENCE, Shape};
use conclave_simulator::World;

use crate::{DiskGroup, Settings};

pub type Cluster = conclave_cluster::testing::Cluster<DiskGroup>;
pub type Life = conclave_cluster::testing::Life<DiskGroup>;

/// Extents and metadata so small that a test's files span many extents and fill the log often.
pub fn settings() -> Settings {
    Settings { extent_size: 16 << 10, metadata_size_max: 256 << 10, ..Settings::default() }
}

/// Starts a cluster with an empty disk group, and waits until every node has opened it.
pub async fn start(world: &World, shape: Shape, settings: Settings) -> Cluster {
    let format_settings = settings.clone();
    let format = async move |runtime, membership| {
        crate::format(&runtime, &membership, format_settings).await.expect("nothing fails yet");
    };
    let open = move |runtime, membership| {
        let settings = settings.clone();
        async move { DiskGroup::open(&runtime, &membership, settings).await }
    };
    Cluster::start(world, shape, format, open).await
}
