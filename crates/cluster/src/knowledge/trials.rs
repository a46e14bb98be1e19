//! Trials of the lanes that work takes: the mesh to a peer, and the data lane to a disk.
//!
//! A firewall, a wrong MTU or a full uplink can stop those and let heartbeats through, or the reverse.
//! They are tried only while something hangs on the outcome, so a sound cluster pays nothing.

use std::time::Duration;

use conclave_runtime::Instant;
use conclave_types::DiskId;

use super::{DiskWatch, Exchange, Knowledge, Life, Link};
use crate::Settings;
use crate::record::{Record, Token};
use crate::report::{Lane, Report};

/// A lane is clear once its round trips have been this quick for this long.
const QUICK: Duration = Duration::from_millis(200);
const CLEAR_AFTER: Duration = Duration::from_secs(3);

/// For how long a stall of this node's work keeps the trials going.
const DOUBT: Duration = Duration::from_secs(10);

/// A new connection takes this many round trips, so a late lane gets as many allowances.
const ROUND_TRIPS: u32 = 3;

/// Where a lane leads.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum FarEnd {
    Disk(DiskId),
    Peer(Token),
}

/// Until when this node's own work gives it cause for trials.
#[derive(Default)]
pub(super) struct Doubts {
    data_lanes: Instant,
    mesh: Instant,
}

/// One probe after another, over one lane.
#[derive(Default)]
pub(super) struct Trial {
    /// When the probe that is now awaited was first sent.
    asked: Option<Instant>,
    last_answer: Option<Exchange>,
    quick_since: Option<Instant>,
    slow_since: Option<Instant>,
}

impl Trial {
    pub fn answered_at(&self) -> Option<Instant> {
        self.last_answer.map(|exchange| exchange.ended)
    }

    pub fn clear_for(&self, now: Instant) -> Duration {
        let since = self.quick_since.filter(|_| self.asked.is_none_or(|asked| now - asked < QUICK));
        since.map_or(Duration::ZERO, |since| now - since)
    }

    fn answered(&mut self, now: Instant, awake_since: Instant, settings: &Settings) {
        let asked = self.asked.take().unwrap_or(now).max(awake_since);
        self.quick_since = (now - asked < QUICK).then(|| self.quick_since.unwrap_or(asked));
        let is_slow = now - asked >= settings.suspicion;
        self.slow_since = is_slow.then(|| self.slow_since.unwrap_or(asked));
        self.last_answer = Some(Exchange { asked, ended: now });
    }
}

impl Knowledge {
    /// This node's blocks have waited for a while.
    pub fn doubt_data_lanes(&mut self) {
        self.doubts.data_lanes = self.now + DOUBT;
    }

    pub fn note_mesh_stall(&mut self, stall: Duration) {
        if stall >= self.settings.node_timeout {
            self.doubts.mesh = self.now + self.settings.suspicion;
        }
    }

    /// A newcomer has no blocks yet, but needs to know whether the members fare any better.
    pub(super) fn doubts_data_lanes(&self) -> bool {
        let is_troubled = |watch| self.data_lane(watch).is_troubled();
        self.now < self.doubts.data_lanes
            || self.settled.is_none() && self.disks.values().any(is_troubled)
    }

    pub(super) fn doubts_mesh(&self) -> bool {
        self.now < self.doubts.mesh
    }

    /// The lanes that are to be tried now. Trials of all others end.
    pub fn review_trials(&mut self) -> Vec<FarEnd> {
        let Some(record) = self.record.clone() else { return Vec::new() };
        let mut wanted = self.data_lanes_to_try(&record);
        wanted.extend(self.mesh_lanes_to_try(&record));
        let disks = self.disks.iter_mut().map(|(&id, it)| (FarEnd::Disk(id), &mut it.trial));
        let peers = self.lives.iter_mut().map(|(&id, it)| (FarEnd::Peer(id), &mut it.trial));
        for (end, trial) in disks.chain(peers) {
            *trial = wanted.contains(&end).then(|| trial.take().unwrap_or_default());
        }
        wanted
    }

    fn data_lanes_to_try(&self, record: &Record) -> Vec<FarEnd> {
        let tries_all = self.settled.is_none()
            || self.doubts_data_lanes()
            || self.any_peer_says(|report| report.doubts_data_lanes);
        let disks = record.view.disks.iter().filter(|(id, disk)| {
            let watch = &self.disks[id];
            !watch.link.is_closed() && (tries_all && disk.in_group() || !self.lag(watch).is_zero())
        });
        disks.map(|(&id, _)| FarEnd::Disk(id)).collect()
    }

    fn mesh_lanes_to_try(&self, record: &Record) -> Vec<FarEnd> {
        let is_member = |token| record.member_with(token).is_some();
        let tries_all = self.doubts_mesh() || self.any_peer_says(|report| report.doubts_mesh);
        let peers = self.lives.iter().filter(|&(&token, life)| {
            let is_wanted = match (is_member(self.token), is_member(token)) {
                (true, true) => tries_all,
                (one, other) => one || other,
            };
            is_wanted && self.hears(life)
        });
        peers.map(|(&token, _)| FarEnd::Peer(token)).collect()
    }

    fn hears(&self, life: &Life) -> bool {
        !life.link.is_closed() && life.link.is_heard(self.now, &self.settings)
    }

    fn any_peer_says(&self, says: impl Fn(&Report) -> bool) -> bool {
        self.lives
            .values()
            .any(|life| life.report.as_deref().is_some_and(&says) && self.hears(life))
    }

    /// The configured address of a peer's mesh, or else the one that it gives.
    pub fn mesh_address(&self, token: Token) -> Option<String> {
        let life = self.lives.get(&token)?;
        let reported = life.report.as_ref().and_then(|report| report.seat.addresses.as_ref());
        Some(self.configured_nodes.get(&life.node).or(reported)?.mesh.clone())
    }

    pub fn probe_sent(&mut self, end: FarEnd) {
        let now = self.now;
        if let Some(trial) = self.trial(end) {
            trial.asked.get_or_insert(now);
        }
    }

    pub fn probe_answered(&mut self, end: FarEnd) {
        let (now, awake_since, settings) = (self.now, self.awake_since, self.settings.clone());
        let Some(trial) = self.trial(end) else { return };
        let is_first = trial.last_answer.is_none();
        trial.answered(now, awake_since, &settings);
        match end {
            FarEnd::Disk(disk) => self.review_allowance(disk),
            FarEnd::Peer(_) => self.alarmed |= is_first,
        }
        // An admission may be waiting for this.
        self.alarmed |= is_first && self.settled.is_none();
    }

    fn trial(&mut self, end: FarEnd) -> Option<&mut Trial> {
        match end {
            FarEnd::Disk(disk) => self.disks.get_mut(&disk)?.trial.as_mut(),
            FarEnd::Peer(token) => self.lives.get_mut(&token)?.trial.as_mut(),
        }
    }

    /// For how long the data lane to `disk` has been tried and found quick.
    pub fn data_lane_clear_for(&self, disk: DiskId) -> Duration {
        let trial = self.disks.get(&disk).and_then(|watch| watch.trial.as_ref());
        let trial = trial.filter(|_| !self.is_overloaded());
        trial.map(|trial| trial.clear_for(self.now)).unwrap_or_default()
    }

    pub(super) fn data_lane(&self, watch: &DiskWatch) -> Lane {
        self.lane(watch.trial.as_ref(), &watch.link, ROUND_TRIPS * self.expected_allowance(watch))
    }

    pub(super) fn mesh_lane(&self, life: &Life) -> Lane {
        self.lane(life.trial.as_ref(), &life.link, Duration::ZERO)
    }

    /// Only the time in which `heartbeats` got through counts against a lane. They decide the rest.
    fn lane(&self, trial: Option<&Trial>, heartbeats: &Link, allowance: Duration) -> Lane {
        let Some(trial) = trial else { return Lane::Untried };
        let Settings { suspicion, cut_timeout, disk_timeout, .. } = self.settings;
        let reached_for = heartbeats.reached_for(self.now, &self.settings);
        let since = |moment: Instant| (self.now - moment.max(self.awake_since)).min(reached_for);
        let waited = trial.asked.map(since).unwrap_or_default();
        let slow_for = trial.slow_since.map_or(waited, since);
        let overdue = waited.saturating_sub(allowance);
        match trial.last_answer {
            _ if overdue >= cut_timeout => Lane::Cut,
            _ if overdue + disk_timeout >= cut_timeout => Lane::Lost,
            _ if slow_for >= cut_timeout => Lane::Slow,
            None if waited >= suspicion => Lane::Unanswered,
            None => Lane::Untried,
            Some(_) if slow_for >= suspicion || trial.slow_since.is_some() => Lane::Late,
            Some(_) if trial.clear_for(self.now) >= CLEAR_AFTER => Lane::Clear,
            Some(_) => Lane::Passable,
        }
    }
}
