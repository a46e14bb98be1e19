//! Disks that keep requests waiting far longer than most others do. Only the choice of where to write rests on this.
//!
//! Nothing more is written to a slow pair, so its waits soon say nothing. A disk therefore counts as slow until it has passed
//! a trial of long reads and of writes. One that fails, or is soon slow again, is tried ever more rarely.
//!
//! A log can pass only one failure group, and only one disk of a pair can go offline. So the vote slots of a slow pair are
//! suspended, unless that one disk has its only vote, or too few others would be left.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use conclave_cluster::Change;
use conclave_disk::{DataProbe, Priority, TRANSFER_MAX};
use conclave_runtime::{Bug, Instant};
use conclave_types::{DiskId, Level};
use futures::future::join_all;

use super::Disks;
use super::routes::Routes;
use crate::Error;

/// A read of the trial may take this long, or else so many times as long as the same from a disk that is not slow.
const TRIAL_TIME: Duration = Duration::from_millis(250);
const TRIAL_FACTOR: u32 = 4;
/// The short ones spare a disk that is still slow the long ones.
const TRIAL_BYTES: [usize; 4] =
    [TRANSFER_MAX / 64, TRANSFER_MAX / 16, TRANSFER_MAX / 4, TRANSFER_MAX];
const TRIAL_PAUSE: Duration = Duration::from_secs(5);
const TRIAL_PAUSE_MAX: Duration = Duration::from_secs(20);

/// A trial shows little of a slow device, and pages that are written back do. So a vote slot returns only after so long.
const SUSPENSION: Duration = Duration::from_secs(30);

/// When a disk is next tried, if it is slow then.
struct Schedule {
    pause: Duration,
    due: Instant,
}

impl Disks {
    pub fn slow_disks(&self) -> BTreeSet<DiskId> {
        self.slow.get()
    }

    pub fn note_slow(&self, disks: impl IntoIterator<Item = DiskId>) {
        for disk in disks {
            if !self.slow.read(|slow| slow.contains(&disk)) {
                tracing::warn!(%disk, "a disk is far slower than the others");
                self.slow.update(|slow| slow.insert(disk));
            }
        }
    }

    /// Whether each of these mirrors that takes writes is slow. If only one is, it can go offline (`laggards`).
    pub fn are_slow(&self, mirrors: impl IntoIterator<Item = DiskId>) -> bool {
        let Ok(routes) = self.routes() else { return false };
        let mut written = mirrors.into_iter().filter(|it| routes.client(*it).is_some()).peekable();
        written.peek().is_some() && self.slow.read(|slow| written.all(|it| slow.contains(&it)))
    }

    pub async fn some_are_slow(&self) {
        self.slow.wait_for(|slow| (!slow.is_empty()).then_some(())).await;
    }

    pub async fn try_slow_disks(&self) -> Result<(), Error> {
        let mut schedules = BTreeMap::<DiskId, Schedule>::new();
        loop {
            self.some_are_slow().await;
            self.runtime.sleep(TRIAL_PAUSE).await;
            let (now, routes) = (self.runtime.now(), self.routes()?);
            schedules.retain(|_, it| now < it.due + 2 * TRIAL_PAUSE_MAX);
            let mut due = self.slow_disks();
            // One that has gone offline is judged afresh when it returns.
            due.retain(|disk| {
                routes.client(*disk).is_none() || schedules.get(disk).is_none_or(|it| it.due <= now)
            });
            let trial = |disk| async move {
                if self.passes_trial(disk).await {
                    tracing::info!(%disk, "a disk no longer counts as slow");
                    self.slow.update(|slow| slow.remove(&disk));
                }
            };
            join_all(due.iter().copied().map(trial)).await;
            for disk in due {
                let pause = schedules.get(&disk).map_or(TRIAL_PAUSE, |it| 2 * it.pause);
                let pause = pause.min(TRIAL_PAUSE_MAX);
                schedules.insert(disk, Schedule { pause, due: now + pause });
            }
        }
    }

    pub(super) fn suspend_slow_vote_slots(&self, routes: &Routes) {
        let view = &routes.view;
        if view.level < Level::V0_6 || self.runtime.planted(Bug("SlowPairKeepsItsVoteSlots")) {
            return;
        }
        for pair in view.mirror_sets.iter().filter(|it| self.are_slow(it.iter().copied())) {
            let votes = pair.iter().filter(|it| view.disks[it].vote).count();
            let is_needed = |disk: &DiskId| {
                view.is_online(*disk)
                    && self.lags.is_late_with_logs(*disk)
                    && (votes > 1 || view.irreplaceable_since(*disk).is_some())
                    && routes.client(*disk).is_some_and(|it| self.is_at_fault(it))
            };
            let disks = Vec::from_iter(pair.iter().copied().filter(is_needed));
            if view.can_suspend_any(&disks) {
                self.complain(routes, disks[0], Change::SuspendVoteSlots(disks));
            }
        }
    }

    /// It needs no metadata, since a takeover may be waiting for those vote slots.
    pub async fn resume_quick_vote_slots(&self) -> Result<(), Error> {
        let mut slow_at = BTreeMap::new();
        loop {
            if slow_at.is_empty() {
                self.view_when(|view| view.suspended_vote_slots().next().is_some()).await?;
            }
            let (view, now, slow) = (self.view()?, self.runtime.now(), self.slow_disks());
            slow_at.retain(|disk, _| view.suspended_vote_slots().any(|it| it == *disk));
            for disk in view.suspended_vote_slots() {
                if !slow_at.contains_key(&disk) || slow.contains(&disk) {
                    self.note_slow([disk]);
                    slow_at.insert(disk, now);
                }
            }
            // Votes may have moved meanwhile, or have been given zones.
            let is_due = slow_at.values().all(|at| now - *at >= SUSPENSION)
                || !view.has_ample_logs_without(&[]);
            if view.control == self.membership.me() && !slow_at.is_empty() && is_due {
                drop(self.membership.propose(Change::ResumeVoteSlots).await);
            }
            self.runtime.sleep(SUSPENSION / 30).await;
        }
    }

    async fn passes_trial(&self, disk: DiskId) -> bool {
        let Ok(routes) = self.routes() else { return false };
        let Some(client) = routes.client(disk) else { return true };
        let slow = self.slow_disks();
        let others = routes.links.keys().filter(|it| !slow.contains(it));
        let other = others.filter_map(|it| routes.online(*it)).next();
        for length in TRIAL_BYTES {
            let time = async |client: &conclave_disk::DataClient| {
                let began = self.runtime.now();
                drop(client.read(0, length, Priority::Background).await);
                self.runtime.now() - began
            };
            let took = time(client).await.max(client.longest_wait());
            if took > TRIAL_TIME
                && let Some(other) = other
                && took > TRIAL_FACTOR * time(other).await
            {
                return false;
            }
        }
        if routes.view.level < Level::V0_7 || self.runtime.planted(Bug("TrialsOnlyRead")) {
            return true;
        }
        let time_writes = async |disk, patience| {
            let (credentials, endpoint) =
                (self.membership.credentials(), routes.view.endpoint(disk));
            let mut probe =
                DataProbe::new(&self.runtime, credentials, &endpoint, &self.settings.disk);
            probe.time_writes(patience).await
        };
        let Some(other) = other else { return true };
        let usual = time_writes(other.disk(), TRIAL_PAUSE).await.unwrap_or(TRIAL_PAUSE);
        time_writes(disk, TRIAL_TIME.max(TRIAL_FACTOR * usual)).await.is_ok()
    }
}
