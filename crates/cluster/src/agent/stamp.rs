//! Raising the stamp by which an old copy of a disk is recognised.

use std::collections::BTreeSet;
use std::sync::Arc;

use conclave_disk::Stamp;
use conclave_runtime::{Bug, Instant};
use conclave_types::DiskId;

use super::Agent;
use crate::fence::Target;
use crate::record::Record;
use crate::{Evicted, View};

impl Agent {
    /// See [`crate::Membership::raise_stamp`].
    pub async fn raise_stamp(self: &Arc<Self>) -> Result<Stamp, Evicted> {
        let mut view = self.view_where(|_| true).await?;
        loop {
            let epoch = view.epoch;
            tokio::select! {
                biased;
                next = self.view_where(|view| view.epoch > epoch) => view = next?,
                Some(stamp) = self.raise_stamp_in(view.clone()) => return Ok(stamp),
            }
        }
    }

    /// See [`crate::Membership::take_receipt`].
    pub async fn take_receipt(
        self: &Arc<Self>,
        disk: DiskId,
        view: &View,
        written_at: Instant,
    ) -> Result<bool, Evicted> {
        let target = Target { disk, boot: view.disks[&disk].boot, open: true };
        let advance = |it: Target| self.disk_client(disk, Some(view)).advance_stamp(it.boot);
        let take = async {
            let mut stamp = match self.know(|it| it.stamp_raised_after(target, written_at)) {
                Some(stamp) => stamp,
                // The write before it has just shown that the data path works.
                None => {
                    self.until_carried_out(target, &advance, self.settings().disk_timeout)
                        .await
                        .stamp
                }
            };
            if self.runtime.planted(Bug("IgnoreReceipts")) {
                stamp = Stamp::default();
            }
            self.know(|knowledge| knowledge.note_receipt(target, stamp, view.epoch))
        };
        tokio::select! {
            biased;
            next = self.view_where(|next| next.epoch > view.epoch) => next.map(|_| false),
            true = take => Ok(true),
        }
    }

    /// `None` if the view is being replaced. A disk fenced in a later epoch already outranks every
    /// stamp of this one, and so would a copy of it.
    async fn raise_stamp_in(self: &Arc<Self>, view: Arc<View>) -> Option<Stamp> {
        let record: Arc<Record> = self.record.get().filter(|it| it.epoch() == view.epoch)?;
        let client = |disk| self.disk_client(disk, Some(&view));
        let group: Vec<Target> = record.fence_targets().filter(|target| target.open).collect();
        let is_whole_group = |done: &BTreeSet<DiskId>| done.len() == group.len();

        // The new stamp must exceed what any copy made before the call can show. A copy can hold a write
        // that is not answered yet, and only a durable request waits behind that. This one changes nothing.
        let none = Stamp::default();
        let catch_up = |it: Target| client(it.disk).raise_stamps(it.boot, none, none);
        self.insist(&group, catch_up, is_whole_group).await;
        let highest = self.know(|knowledge| knowledge.highest_stamp());
        if highest.epoch != view.epoch {
            return None;
        }
        let stamp = Stamp { count: highest.count + 1, ..highest };
        let raise = |it: Target| client(it.disk).raise_stamps(it.boot, stamp, none);
        self.insist(&group, raise, is_whole_group).await;
        // Any disk can then show that all the others have gone back. That is not waited for.
        let others = group.iter().filter(|it| !view.disks[&it.disk].vote);
        let tell = |it: &Target| client(it.disk).raise_stamps(it.boot, none, stamp);
        others.map(tell).for_each(drop);
        self.record_stamp(&record, stamp).await;
        // A disk that restarted before the stamp was recorded may have been judged without it. The
        // caller must then see the view that says so.
        self.insist(&group, |it| client(it.disk).header(), is_whole_group).await;
        Some(stamp)
    }
}
