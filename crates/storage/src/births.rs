//! Dating the files whose births the catalog lacks, as it may before level 5.
//!
//! Ids only rise. So a file with a greater id than all that a list had is younger than that list.

use std::sync::Arc;

use conclave_types::{Epoch, Level};
use parking_lot::Mutex;

use crate::Error;
use crate::metadata::map::FileId;
use crate::node::Node;

/// The first list since a disk last left: an epoch from before it, and its greatest id.
#[derive(Default)]
pub(crate) struct Census(Mutex<Option<(Epoch, Option<FileId>)>>);

impl Census {
    /// Nothing was written to `file` before this epoch, if that is known.
    pub fn birth_of(&self, file: FileId) -> Option<Epoch> {
        self.0.lock().filter(|(_, last)| Some(file) > *last).map(|(epoch, _)| epoch)
    }
}

/// Births matter only while no pair is whole.
pub(crate) async fn take_censuses(node: Arc<Node>) -> Result<(), Error> {
    let mut view = node.disks.view()?;
    while view.level < Level::V0_5 {
        let left_in = view
            .mirror_sets
            .iter()
            .map(|set| set.iter().filter_map(|disk| Some(view.disks[disk].behind?.since)).min());
        let split_in = left_in.collect::<Option<Vec<_>>>().and_then(|all| all.into_iter().max());
        if split_in > node.census.0.lock().map(|(epoch, _)| epoch) {
            let last = node.list(true).await?.iter().map(|file| file.id).max();
            *node.census.0.lock() = Some((view.epoch, last));
        }
        view = node.disks.view_when(|later| later.epoch > view.epoch).await?;
    }
    Ok(())
}
