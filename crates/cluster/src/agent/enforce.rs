//! Fencing the disks with each decided record, and settling it.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use conclave_disk::{Error, Header, Pending, Stamp};
use conclave_types::DiskId;
use futures::StreamExt;
use futures::stream::FuturesUnordered;

use super::Agent;
use crate::Timing;
use crate::fence::{Target, stamp_of};
use crate::record::Record;

impl Agent {
    /// Works on the newest record. One that cannot be fenced, since a disk has died or restarted,
    /// is replaced by a verdict on that disk.
    pub(super) async fn enforce_records(self: Arc<Self>) {
        let mut record = self.record_other_than(None).await;
        loop {
            let epoch = record.epoch();
            let is_settled = |settled: &Option<Arc<Record>>| {
                settled.as_ref().is_some_and(|settled| settled.epoch() >= epoch)
            };
            tokio::select! {
                biased;
                _ = self.record_other_than(Some(epoch)) => {}
                _ = self.settled.wait_until(is_settled) => self.note_fencing_time(&record),
                () = self.enforce(&record) => self.note_fencing_time(&record),
            }
            record = self.record_other_than(Some(epoch)).await;
        }
    }

    async fn enforce(self: &Arc<Self>, record: &Record) {
        if self.decided_here.lock().is_none_or(|(epoch, _)| epoch != record.epoch()) {
            let Some(rank) =
                record.admitted().position(|member_info| member_info.token == self.token)
            else {
                return;
            };
            self.runtime.sleep(self.turn(rank + 1)).await;
            self.runtime.probe("cluster: another node's fence resumed");
        }
        let (client, fence) =
            (|disk| self.disk_client(disk, Some(&record.view)), record.to_fence());
        let install = |it: Target| client(it.disk).fence(it.boot, fence.clone(), it.open);
        let is_fenced = |done: &BTreeSet<_>| record.is_fenced(|disk| done.contains(&disk));
        self.insist(&record.fence_targets().collect::<Vec<_>>(), install, is_fenced).await;
        self.runtime.probe("cluster: step fenced");
        self.record_stamp(record, stamp_of(record.epoch())).await;
    }

    /// Has a majority of the vote disks record that the whole group of `record` holds `stamp`.
    pub(super) async fn record_stamp(self: &Arc<Self>, record: &Record, stamp: Stamp) {
        let votes = |target: &Target| record.view.disks[&target.disk].vote;
        let voters: Vec<_> = record.fence_targets().filter(votes).collect();
        let request = |target: Target| {
            let client = self.disk_client(target.disk, Some(&record.view));
            client.raise_stamps(target.boot, Stamp::default(), stamp)
        };
        let is_enough = |done: &BTreeSet<_>| record.holds_on_vote_majority(|it| done.contains(&it));
        self.insist(&voters, request, is_enough).await;
    }

    /// Sends a request to each target, again and again, until enough of them have carried it out.
    pub(super) async fn insist(
        &self,
        targets: &[Target],
        request: impl Fn(Target) -> Pending<Header>,
        is_enough: impl Fn(&BTreeSet<DiskId>) -> bool,
    ) {
        let mut attempts: FuturesUnordered<_> = targets
            .iter()
            .map(|&target| self.until_carried_out(target, &request, self.settings().suspicion / 2))
            .collect();
        let mut done = BTreeSet::new();
        while !is_enough(&done) {
            done.insert(attempts.next().await.expect("all the targets are enough").disk);
        }
    }

    /// After `patience`, it has the data paths tried.
    pub(super) async fn until_carried_out(
        &self,
        target: Target,
        request: &impl Fn(Target) -> Pending<Header>,
        patience: Duration,
    ) -> Header {
        loop {
            // One that has set out behind late heartbeats is overtaken as soon as there is a way, and so
            // is one whose detour has stopped.
            let took_detour = self.takes_detour(target.disk);
            let has_changed = |detours: &BTreeSet<_>| took_detour != detours.contains(&target.disk);
            let answer = tokio::select! {
                biased;
                answer = request(target) => answer,
                _ = self.detours.wait_until(has_changed) => continue,
                never = self.keep_doubting_data_paths(patience) => match never {},
            };
            match answer {
                Ok(header) if header.boot == target.boot => {
                    self.know(|knowledge| knowledge.saw(&header));
                    return header;
                }
                Err(error @ (Error::Conflict { .. } | Error::Resurrection(_))) => {
                    tracing::error!(disk = %target.disk, %error, "a disk has another history");
                    self.runtime.sleep(self.settings().disk_timeout).await;
                }
                _ => self.runtime.sleep(self.settings().beat_period).await,
            }
        }
    }

    /// Others wait for a stamp as they do for blocks, and a member that has lost its detours may have none of those.
    async fn keep_doubting_data_paths(&self, patience: Duration) -> Infallible {
        self.runtime.sleep(patience).await;
        loop {
            self.know(|knowledge| knowledge.doubt_data_paths());
            self.runtime.sleep(self.settings().suspicion / 2).await;
        }
    }

    fn note_fencing_time(&self, record: &Record) {
        let Some((epoch, began)) = *self.decided_here.lock() else { return };
        if epoch == record.epoch() {
            let timing = Timing { fencing: Some(self.runtime.now() - began), recovery: None };
            self.know(|knowledge| knowledge.note_timing(epoch, timing));
        }
    }
}
