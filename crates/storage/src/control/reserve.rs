//! Zeroing and stamping the extents of a run or of a large growth, while other files change and disks come and go.
//!
//! They are *reserved* meanwhile, in the control node's memory alone, so a crash leaves nothing to undo. No resync and
//! no move knows of them. So a disk whose state changes is zeroed again, and a plan that no longer suits the disks is made anew.

use std::collections::BTreeMap;

use conclave_cluster::View;
use conclave_types::{DiskId, Epoch, Member};

use super::Control;
use super::changes::Turn;
use crate::metadata::catalog::NewExtents;
use crate::metadata::map::Run;
use crate::{Error, FileMap, Placement, Purpose, RUN_FILE_PREFIX};

/// The most that is zeroed while other changes wait, and the most that one disk is sent at a time.
const PIECE_EXTENTS: u32 = 64;

struct Reservation<'a> {
    control: &'a Control,
    name: &'a str,
}

impl Drop for Reservation<'_> {
    fn drop(&mut self) {
        self.control.catalog.update(|catalog| catalog.end_reservation(self.name));
    }
}

impl Control {
    /// Zeros and a stamp each wait for the slowest of many disks. Runs are made by all members at once, and would
    /// queue for that.
    pub(super) fn is_zeroed_aside(&self, file: &FileMap, size: u64) -> bool {
        let extent_size = self.node.root.extent_size;
        let gained = size.div_ceil(extent_size) - file.size.div_ceil(extent_size);
        let most_in_turn = if file.name.starts_with(RUN_FILE_PREFIX) { 0 } else { PIECE_EXTENTS };
        file.options.placement == Placement::Pairs && gained > most_in_turn.into()
    }

    /// Finds, zeroes and stamps what `file` needs to reach `size`. It gives up its `turn` meanwhile, but nothing else
    /// changes a file of that name.
    pub(super) async fn zero_aside<'a>(
        &'a self,
        mut turn: Turn<'a>,
        asker: Member,
        (file, size, purpose): (&FileMap, u64, Purpose),
    ) -> Result<(Turn<'a>, NewExtents), Error> {
        loop {
            let mut extents = self.plan(file, size, purpose)?;
            self.catalog.update(|catalog| catalog.reserve(&file.name, extents.runs()));
            let _reservation = Reservation { control: self, name: &file.name };
            // For each disk that has been sent all its zeros, its `since` before the first.
            let mut done = BTreeMap::<DiskId, Epoch>::new();
            while self.suits_the_disks(&extents)? {
                self.make_room(extents.catalog_bytes(file)).await?;
                let view = self.node.disks.view()?;
                let mut runs = extents.runs();
                runs.retain(|run| done.get(&run.disk).copied() != since(&view, run.disk));
                if runs.is_empty() {
                    extents.zeroing.began_in = view.epoch;
                    return Ok((turn, extents));
                }
                drop(turn);
                let is_zeroed = match self.will_be_filled(file, size) {
                    true => self.zero_beyond(size, &extents).await.map(|()| true)?,
                    false => self.zero_in_pieces(runs, asker, &extents).await?,
                };
                if is_zeroed {
                    extents.zeroing.stamp = self.node.stamps.raise().await?;
                    done = view.disks.iter().map(|(id, disk)| (*id, disk.since)).collect();
                }
                turn = self.take_turn(purpose.can_wait()).await;
            }
        }
    }

    /// Returns false if it has stopped, since the `plan` is of no more use.
    async fn zero_in_pieces(
        &self,
        mut runs: Vec<Run>,
        asker: Member,
        plan: &NewExtents,
    ) -> Result<bool, Error> {
        while !runs.is_empty() && self.suits_the_disks(plan)? {
            if self.node.membership.knows_evicted(asker) {
                return Err(Error::Evicted);
            }
            let mut pieces = BTreeMap::new();
            for Run { disk, extents } in &mut runs {
                pieces.entry(*disk).or_insert_with(|| {
                    let end = extents.end.min(extents.start.saturating_add(PIECE_EXTENTS));
                    Run { disk: *disk, extents: std::mem::replace(&mut extents.start, end)..end }
                });
            }
            runs.retain(|run| !run.extents.is_empty());
            self.zero(pieces.into_values().collect()).await?;
        }
        Ok(runs.is_empty())
    }

    fn suits_the_disks(&self, plan: &NewExtents) -> Result<bool, Error> {
        let holders = self.catalog.read(|catalog| catalog.metadata().disks());
        Ok(self.geometry_to_fill()?.is_safe(&plan.data) && plan.sums.is_all_on(&holders))
    }
}

fn since(view: &View, disk: DiskId) -> Option<Epoch> {
    view.disks.get(&disk).map(|disk| disk.since)
}
