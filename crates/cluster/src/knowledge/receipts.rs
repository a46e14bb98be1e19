//! Knowing that a disk without a mirror has lost none of this member's writes in a restart (invariant 8).
//!
//! A *receipt* is a stamp that was raised on that disk alone, after some writes. It is recorded nowhere, so a disk that
//! comes back below it is not refused, and a cold start can still replay the logs onto it.

use std::collections::BTreeMap;

use conclave_disk::{BootId, Header, Stamp};
use conclave_runtime::Instant;
use conclave_types::{DiskId, Epoch};

use super::{DiskWatch, Knowledge};
use crate::fence::Target;
use crate::record::Record;
use crate::report::INTACT_DISKS_MAX;

pub(super) struct Receipt {
    boot: BootId,
    stamp: Stamp,
    /// No write to the disk has ended without a receipt since this member's I/O went by this epoch, as far as the disk
    /// was irreplaceable then.
    epoch: Epoch,
    /// A later boot has been judged by it, so no further write to this one may count.
    is_final: bool,
}

/// What a disk showed while it was storing no other stamp.
#[derive(Clone, Copy, Default)]
pub(super) struct Poll {
    asked: Instant,
    boot: BootId,
    stamp: Stamp,
}

impl DiskWatch {
    pub(super) fn note_poll(&mut self, header: &Header, asked: Instant) {
        if header.stalled_for.is_zero() {
            if self.polls[1].stamp != header.stamp {
                self.polls[0] = self.polls[1];
            }
            self.polls[1] = Poll { asked, boot: header.boot, stamp: header.stamp };
        }
    }
}

impl Knowledge {
    /// A stamp that the disk has taken since `moment` in any case, such as a fence. It is as good as a receipt.
    pub fn stamp_raised_after(
        &self,
        Target { disk, boot, .. }: Target,
        moment: Instant,
    ) -> Option<Stamp> {
        let watch = self.disks.get(&disk)?;
        let shown = watch.shown.filter(|shown| shown.boot == boot)?;
        let was_lower = |it: &Poll| it.asked > moment && it.boot == boot && it.stamp < shown.stamp;
        watch.polls.iter().any(was_lower).then_some(shown.stamp)
    }

    /// Returns whether the receipt counts.
    pub fn note_receipt(
        &mut self,
        Target { disk, boot, .. }: Target,
        stamp: Stamp,
        epoch: Epoch,
    ) -> bool {
        let named = self.record.as_ref().and_then(|record| record.view.disks.get(&disk));
        let last = self.receipts.get(&disk).filter(|last| last.boot == boot);
        if named.is_none_or(|disk| disk.boot != boot) || last.is_some_and(|it| it.is_final) {
            return false;
        }
        let (stamp, epoch) =
            last.map_or((stamp, epoch), |last| (last.stamp.max(stamp), last.epoch.max(epoch)));
        self.receipts.insert(disk, Receipt { boot, stamp, epoch, is_final: false });
        true
    }

    pub(super) fn compare_with_receipt(&mut self, header: &Header) {
        if let Some(receipt) = self.receipts.get_mut(&header.disk) {
            receipt.is_final |= header.boot != receipt.boot && header.stamp >= receipt.stamp;
        }
    }

    /// The irreplaceable disks that have restarted, and have every write that this member has seen end.
    pub(super) fn intact_disks(&self, record: &Record) -> BTreeMap<DiskId, BootId> {
        let intact = |(&id, receipt): (&DiskId, &Receipt)| {
            let (shown, named) = (self.disks.get(&id)?.shown?, record.view.disks.get(&id)?.boot);
            let is_intact = receipt.is_final
                && receipt.boot == named
                && shown.stamp >= receipt.stamp
                && receipt.epoch >= record.view.irreplaceable_since(id)?;
            is_intact.then_some((id, shown.boot))
        };
        self.receipts.iter().filter_map(intact).take(INTACT_DISKS_MAX).collect()
    }
}
