//! A disk group in the simulator, for the tests of this layer and those above it.
//!
//! A layer above passes its own `format` and `open` to [`conclave_cluster::testing::Cluster::start`]
//! instead, and calls [`crate::format`] and [`DiskGroup::open`] in them with [`settings`].

mod faults;

use std::sync::Arc;

use bytes::Bytes;
pub use conclave_cluster::testing::{PATIENCE, Shape};
use conclave_cluster::{Published, View};
use conclave_simulator::World;
use conclave_types::{BLOCK_SIZE, DiskId};
use parking_lot::Mutex;

pub use self::faults::DiskFaults;
use crate::metadata::catalog::Catalog;
use crate::metadata::map::{FileId, Run, Sequence};
use crate::{DiskGroup, File, Settings};

/// Begins a [`signed_block`].
const SIGNATURE: &[u8] = b"this block belongs to file ";

pub type Cluster = conclave_cluster::testing::Cluster<DiskGroup>;
pub type Life = conclave_cluster::testing::Life<DiskGroup>;

/// Extents and metadata so small that a test's files span many extents and fill the log often.
pub fn settings() -> Settings {
    Settings { extent_size: 16 << 10, ..Settings::default() }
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

/// A block that names `file`, so that the checker notices if it lands anywhere else.
pub fn signed_block(file: &File) -> Bytes {
    let id = file.id().0.to_le_bytes();
    SIGNATURE.iter().chain(id.iter().cycle()).copied().take(BLOCK_SIZE).collect()
}

/// The file that the first block of `data` names. A truncation or damage may have garbled the name.
fn signer(data: &[u8]) -> Option<FileId> {
    let (ids, _) = data.get(..BLOCK_SIZE)?.strip_prefix(SIGNATURE)?.as_chunks();
    (ids[0] == ids[1] && ids[0] != [0; 8]).then(|| FileId(u64::from_le_bytes(ids[0])))
}

/// Watches that no extent has two owners, and that a [`signed_block`] lands only in an extent that
/// its file has, or has in quarantine.
pub fn install_checkers(world: &World) {
    let checker = Arc::new(Mutex::new(Checker::default()));
    let (for_catalogs, for_views) = (checker.clone(), checker.clone());
    world.observe(move |_, catalog: &Catalog| for_catalogs.lock().adopt(catalog));
    world.observe(move |_, Published { view, .. }| {
        let newest = &mut for_views.lock().view;
        if newest.as_ref().is_none_or(|newest| newest.epoch < view.epoch) {
            *newest = Some(view.clone());
        }
    });
    world.observe(move |_, event: &conclave_disk::Event| {
        if let conclave_disk::Event::Written { disk, offset, data: Some(data), .. } = event
            && let Some(file) = signer(data)
        {
            checker.lock().check_write(*disk, *offset, file);
        }
    });
}

/// The newest catalog and view that any member has had.
#[derive(Default)]
struct Checker {
    sequence: Sequence,
    extent_size: u64,
    owners: Vec<(Run, FileId)>,
    view: Option<Arc<View>>,
}

impl Checker {
    fn adopt(&mut self, catalog: &Catalog) {
        let contents = catalog.contents();
        if contents.sequence < self.sequence {
            return;
        }
        (self.sequence, self.extent_size) = (contents.sequence, catalog.extent_size());
        self.owners = (contents.claims())
            .flat_map(|(file, runs)| runs.into_iter().map(move |run| (run, file)))
            .collect();
        self.owners.sort_by_key(|(run, _)| (run.disk, run.extents.start));
        for [(low, one), (high, other)] in self.owners.array_windows() {
            assert!(
                low.disk != high.disk || low.extents.end <= high.extents.start,
                "files {one} and {other} share an extent: {low:?} and {high:?}"
            );
        }
    }

    fn check_write(&self, disk: DiskId, offset: u64, file: FileId) {
        // Nothing is promised about what lands on an offline disk.
        if self
            .view
            .as_ref()
            .is_some_and(|view| view.disks.get(&disk).is_none_or(|it| !it.in_group()))
        {
            return;
        }
        let extent = (offset / self.extent_size) as u32;
        let mut owners = self.owners.iter();
        let owner = owners.find(|(run, _)| run.disk == disk && run.extents.contains(&extent));
        let owner = owner.map(|(_, owner)| *owner);
        assert!(
            owner == Some(file),
            "a write to file {file} went astray: extent {extent} of disk {disk} belongs to {owner:?}"
        );
    }
}
