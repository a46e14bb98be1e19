//! Giving the plain files of earlier releases the sums of level 5.
//!
//! The catalog says when that is done. Until then each new control node begins it again.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use conclave_cluster::View;
use conclave_types::DiskId;

use super::Control;
use crate::check::check_extent;
use crate::metadata::catalog::{Catalog, Record};
use crate::metadata::map::FileId;
use crate::{Error, Extent, File, Kind};

/// A file is read again after this at the soonest, and twice as late each time.
const PAUSE_MIN: Duration = Duration::from_secs(1);
const PAUSE_MAX: Duration = Duration::from_mins(10);

impl Control {
    pub(super) async fn renew_sums(self: Arc<Self>) -> Result<(), Error> {
        let (disks, runtime) = (&self.node.disks, &self.node.runtime);
        if runtime.planted(crate::metadata::sums::OLD_SUMS) {
            return Ok(());
        }
        // A turn that the earlier release left open may still have an old sum.
        let turns = self.catalog.read(|it| it.contents().intents.clone());
        let have_ended = |all: &Catalog| !turns.iter().any(|it| all.has_intent(it.request));
        self.catalog.wait_for(|all| have_ended(all).then_some(())).await;

        let plain = self.list().into_iter().filter(|map| map.options.kind == Kind::Plain);
        let (mut left, mut pause) = (BTreeSet::from_iter(plain.map(|map| map.id)), PAUSE_MIN);
        // The first pass waits for no disk, so that one which is away holds up only the blocks that it has.
        let mut due = left.clone();
        loop {
            for file in due {
                match self.renew_sums_of(file).await {
                    Ok(true) | Err(Error::NotFound(_)) => drop(left.remove(&file)),
                    Ok(false) => {}
                    Err(Error::Evicted) => return Err(Error::Evicted),
                    Err(error) => tracing::warn!(%error, "a plain file keeps its old sums for now"),
                }
            }
            if left.is_empty() {
                break;
            }
            due = BTreeSet::new();
            runtime.sleep(pause).await;
            pause = PAUSE_MAX.min(2 * pause);
            while due.is_empty() {
                runtime.sleep(PAUSE_MIN).await;
                let view = disks.view()?;
                due.extend(left.iter().filter(|file| self.has_every_copy(**file, &view)));
            }
        }
        self.commit(Record::SumsRenewed).await?;
        runtime.probe("storage: the sums of plain files were renewed");
        tracing::info!("all plain files have the checksums of level 5");
        Ok(())
    }

    fn disks_of(&self, file: FileId) -> BTreeSet<DiskId> {
        self.catalog.read(|all| all.file(file).map(|it| it.extents.disks()).unwrap_or_default())
    }

    fn has_every_copy(&self, file: FileId, view: &View) -> bool {
        self.disks_of(file).into_iter().all(|disk| view.is_online(disk))
    }

    /// Returns whether nothing is left that a disk could help with. An old sum cannot vouch for a single copy.
    async fn renew_sums_of(&self, id: FileId) -> Result<bool, Error> {
        let node = &self.node;
        let (outset, file) = (node.disks.outset().await?, File::from_id(node, id).await?);
        let Some(map) = file.map() else { return Ok(true) };
        file.refresh_sums().await?;
        let mut worst = Extent::Hole;
        for index in 0..map.extents.len() {
            // A move may have changed it.
            let Some(map) = file.map() else { return Ok(true) };
            worst = worst.max(check_extent(node, &file, &map, index, true).await?);
        }
        let mut needed = &map.extents.disks() | &self.disks_of(id);
        if worst == Extent::Unequal {
            needed.extend(self.disks_of(id.next()));
        }
        Ok(!node.disks.left_out_since(&outset).await?.iter().any(|disk| needed.contains(disk)))
    }
}
