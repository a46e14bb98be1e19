//! Trials of the paths that work takes: the mesh to a peer, and the data path to a disk.
//!
//! A firewall, a wrong MTU or a full uplink can stop those and let heartbeats through, or the reverse.
//! They are tried only while something hangs on the outcome, so a sound cluster pays nothing.

use std::time::Duration;

use conclave_runtime::Instant;
use conclave_types::{DiskId, Member};

use super::{DiskWatch, Exchange, Knowledge, Life, Link};
use crate::Settings;
use crate::evidence::Loss;
use crate::record::{Record, Token};
use crate::report::{Contact, Flow, PathHealth, Report};

/// A path is clear once its round trips have been this quick for this long.
const QUICK: Duration = Duration::from_millis(200);
const CLEAR_AFTER: Duration = Duration::from_secs(3);

/// For how long a stall of this node's work keeps the trials going.
const DOUBT: Duration = Duration::from_secs(10);

/// A link of the mesh that has stalled for this long sets them going, and for how long.
const MESH_STALL: Duration = Duration::from_millis(300);
const MESH_DOUBT: Duration = Duration::from_secs(3);

/// Round trips that are quick, and that are a strain, with a wide margin between.
const SWIFT: Duration = Duration::from_millis(80);
const STRAIN: Duration = Duration::from_millis(400);

/// Longer than the doubts that long probes have raised.
const BREVITY: Duration = Duration::from_secs(30);

/// A new connection takes this many round trips, so a late path gets as many allowances.
const ROUND_TRIPS: u32 = 3;

/// Where a path leads.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum FarEnd {
    Disk(DiskId),
    Peer(Token),
    /// Only its speed is of interest (`proof`).
    FailedDisk(DiskId),
}

/// Until when this node's own work gives it cause for trials.
#[derive(Default)]
pub(super) struct Doubts {
    data_paths: Instant,
    mesh: Instant,
    mesh_stalls: Vec<(Member, Duration)>,
}

/// One probe after another, over one path.
#[derive(Default)]
pub(super) struct Trial {
    /// When the probe that is now awaited was first sent.
    asked: Option<Instant>,
    last_answer: Option<Exchange>,
    quick_since: Option<Instant>,
    slow: Streak,
    strained: Streak,
    /// Of those that were not [`SWIFT`].
    hindered: Streak,
    /// See [`Knowledge::may_choke`].
    brief_until: Instant,
}

/// The latest answers that have each taken some limit or longer.
#[derive(Default)]
struct Streak {
    /// When the first was asked for. A quicker answer ends the streak.
    since: Option<Instant>,
    last_ended: Option<Instant>,
}

impl Streak {
    fn add(&mut self, Exchange { asked, ended }: Exchange, limit: Duration) {
        self.since = (ended - asked >= limit).then(|| self.since.unwrap_or(asked));
        self.last_ended = self.since.and(Some(ended)).or(self.last_ended);
    }

    /// The probe that was `asked` counts once it has waited for `limit`.
    fn length(&self, asked: Option<Instant>, limit: Duration, now: Instant) -> Duration {
        match asked.filter(|&asked| now - asked >= limit) {
            Some(asked) => now - self.since.unwrap_or(asked),
            None => self.last_ended.zip(self.since).map_or(Duration::ZERO, |(to, from)| to - from),
        }
    }
}

impl Trial {
    pub fn answered_at(&self) -> Option<Instant> {
        self.last_answer.map(|exchange| exchange.ended)
    }

    pub fn clear_for(&self, now: Instant) -> Duration {
        let since = self.quick_since.filter(|_| self.asked.is_none_or(|asked| now - asked < QUICK));
        since.map_or(Duration::ZERO, |since| now - since)
    }

    /// Whether it has had answers, and has not lately had to wait long for one.
    fn is_unstrained(&self, now: Instant) -> bool {
        self.last_answer.is_some()
            && self.asked.is_none_or(|asked| now - asked < STRAIN)
            && self.strained.last_ended.is_none_or(|at| now - at >= DOUBT)
    }

    fn answered(&mut self, now: Instant, awake_since: Instant, settings: &Settings) {
        let asked = self.asked.take().unwrap_or(now).max(awake_since);
        self.quick_since = (now - asked < QUICK).then(|| self.quick_since.unwrap_or(asked));
        let exchange = Exchange { asked, ended: now };
        self.slow.add(exchange, settings.suspicion);
        self.strained.add(exchange, STRAIN);
        self.hindered.add(exchange, SWIFT);
        self.last_answer = Some(exchange);
    }
}

impl Knowledge {
    /// This node's blocks have waited for a while.
    pub fn doubt_data_paths(&mut self) {
        self.doubts.data_paths = self.now + DOUBT;
    }

    /// Takes the time for which each link of the mesh has made no progress.
    pub fn note_mesh_stalls(&mut self, stalls: Vec<(Member, Duration)>) {
        let others = self.record.iter().flat_map(|record| record.admitted());
        let mut lives = others.filter_map(|member_info| self.lives.get(&member_info.token));
        if stalls.iter().any(|&(_, stall)| stall >= MESH_STALL)
            || lives.any(|life| !self.mesh_slow_for(life).is_zero())
        {
            self.doubts.mesh = self.now + MESH_DOUBT;
        }
        self.doubts.mesh_stalls = stalls;
    }

    /// A newcomer has no blocks yet, but needs to know whether the members fare any better.
    pub(super) fn doubts_data_paths(&self) -> bool {
        let is_troubled =
            |watch| self.data_path(watch).is_troubled() || self.data_flow(watch) >= Flow::Strained;
        self.now < self.doubts.data_paths
            || self.settled.is_none() && self.disks.values().any(is_troubled)
    }

    pub(super) fn doubts_mesh(&self) -> bool {
        self.now < self.doubts.mesh
    }

    /// The paths that are to be tried now. Trials of all others end.
    pub fn review_trials(&mut self) -> Vec<FarEnd> {
        let Some(record) = self.record.clone() else { return Vec::new() };
        let mut wanted = self.data_paths_to_try(&record);
        wanted.extend(self.mesh_paths_to_try(&record));
        wanted.extend(self.speeds_to_try(&record));
        let disks = self.disks.iter_mut().map(|(&id, it)| (FarEnd::Disk(id), &mut it.trial));
        let peers = self.lives.iter_mut().map(|(&id, it)| (FarEnd::Peer(id), &mut it.trial));
        for (end, trial) in disks.chain(peers) {
            *trial = wanted.contains(&end).then(|| trial.take().unwrap_or_default());
        }
        wanted
    }

    pub fn tries_a_dead_disk(&self) -> bool {
        self.disks.values().any(|watch| watch.trial.is_some() && watch.link.is_closed())
    }

    /// Whether the heartbeats to some disk are quick again, while a probe still waits in their queue.
    pub fn has_a_trial_in_a_past_queue(&self) -> bool {
        self.disks.values().any(|watch| {
            let asked = watch.trial.as_ref().and_then(|trial| trial.asked);
            watch.lateness.may_linger(self.now)
                && asked.is_some_and(|asked| self.now - asked >= STRAIN)
                && watch.link.contact(self.now, self.awake_since, &self.settings).delay < QUICK
        })
    }

    fn data_paths_to_try(&self, record: &Record) -> Vec<FarEnd> {
        let tries_all = self.settled.is_none()
            || self.doubts_data_paths()
            || self.any_peer_says(|report| report.doubts_data_paths);
        let disks = record.view.disks.iter().filter(|(id, disk)| {
            let watch = &self.disks[id];
            if watch.link.is_closed() {
                // Late heartbeats take longer to vouch for its mirrors than the trial that is under way.
                return disk.in_group() && watch.trial.is_some() && self.blocks_pass_the_queue();
            }
            let is_lossy = watch.link.delays.loss(self.now) >= Loss::Lingering;
            (tries_all || is_lossy) && disk.in_group() || !self.lag(watch).is_zero()
        });
        disks.map(|(&id, _)| FarEnd::Disk(id)).collect()
    }

    fn mesh_paths_to_try(&self, record: &Record) -> Vec<FarEnd> {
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

    pub(super) fn hears(&self, life: &Life) -> bool {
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
        let reported =
            life.report.as_ref().and_then(|report| report.member_info.addresses.as_ref());
        Some(self.configured_nodes.get(&life.node).or(reported)?.mesh.clone())
    }

    /// Whether the members' long probes may be what fills the link of `disk`. They would then keep each other going, and every stamp
    /// waiting. It holds only while its whole pair lags and most disks do not, since no verdict can then come of them.
    pub fn may_choke(&mut self, disk: DiskId) -> bool {
        let (Some(record), now) = (&self.record, self.now) else { return false };
        let lags = |id: &DiskId| self.disks.get(id).is_some_and(|it| !self.lag(it).is_zero());
        let group = || record.view.group().map(|(id, _)| id);
        let mut pairs = record.view.mirror_sets.iter().filter(|set| set.contains(&disk));
        let is_choked = pairs.any(|set| group().filter(|it| set.contains(it)).all(|it| lags(&it)))
            && 2 * group().filter(lags).count() < group().count();
        let Some(trial) = self.trial(FarEnd::Disk(disk)) else { return false };
        if is_choked && trial.last_answer.is_some() {
            trial.brief_until = now + BREVITY;
        }
        now < trial.brief_until
    }

    /// Short probes pass a link that no block does. So they do not show that a member which fares worse is itself at fault.
    fn can_vouch(&self, trial: &Trial) -> bool {
        self.now >= trial.brief_until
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
            FarEnd::FailedDisk(_) => {}
        }
        // An admission may be waiting for this.
        self.alarmed |= is_first && self.settled.is_none();
    }

    fn trial(&mut self, end: FarEnd) -> Option<&mut Trial> {
        match end {
            FarEnd::Disk(disk) => self.disks.get_mut(&disk)?.trial.as_mut(),
            FarEnd::Peer(token) => self.lives.get_mut(&token)?.trial.as_mut(),
            FarEnd::FailedDisk(_) => None,
        }
    }

    /// For how long the data path to `disk` has been tried and found quick.
    pub fn data_path_clear_for(&self, disk: DiskId) -> Duration {
        let trial = self.disks.get(&disk).and_then(|watch| watch.trial.as_ref());
        let trial = trial.filter(|_| !self.is_overloaded());
        trial.map(|trial| trial.clear_for(self.now)).unwrap_or_default()
    }

    /// It is heavy only if blocks meet it too.
    pub(super) fn loss(&self, watch: &DiskWatch) -> Loss {
        let is_hindered =
            |it: &Trial| it.hindered.last_ended.is_some_and(|at| self.now - at < DOUBT);
        let most = if watch.trial.as_ref().is_some_and(is_hindered) {
            Loss::Heavy
        } else {
            Loss::Lingering
        };
        watch.link.delays.loss(self.now).min(most)
    }

    pub fn data_path_works(&self, disk: DiskId) -> bool {
        self.disks.get(&disk).is_some_and(|watch| self.data_path(watch).works())
    }

    pub(super) fn data_path(&self, watch: &DiskWatch) -> PathHealth {
        let allowance = Some(ROUND_TRIPS * self.expected_allowance(watch))
            .filter(|it| !it.is_zero() && !self.blocks_pass_the_queue());
        let path = self.path(watch.trial.as_ref(), &watch.link, allowance.unwrap_or_default());
        if self.has_stopped_behind_late_heartbeats(watch) {
            path.max(PathHealth::Lost)
        } else {
            path
        }
    }

    /// Late heartbeats say nothing of the last seconds. Where blocks pass them, the trial is what beats instead.
    fn has_stopped_behind_late_heartbeats(&self, watch: &DiskWatch) -> bool {
        // The pause between two probes is not the disk's silence.
        let is_overdue =
            |asked: Instant| self.now - asked.max(self.awake_since) >= self.settings.disk_timeout;
        let has_stopped =
            |trial: &Trial| trial.last_answer.is_some() && trial.asked.is_some_and(is_overdue);
        watch.trial.as_ref().is_some_and(has_stopped)
            && !watch.link.allowance.is_zero()
            && self.blocks_pass_the_queue()
    }

    /// Whether the mesh to a peer has lately brought an answer, however late.
    pub(super) fn mesh_carries(&self, life: &Life) -> bool {
        let answered_at = life.trial.as_ref().and_then(Trial::answered_at);
        answered_at.is_some_and(|at| self.now - at < self.settings.node_timeout)
    }

    pub(super) fn mesh_path(&self, life: &Life) -> PathHealth {
        self.path(life.trial.as_ref(), &life.link, Duration::ZERO)
    }

    pub(super) fn data_flow(&self, watch: &DiskWatch) -> Flow {
        let Some(trial) = &watch.trial else { return Flow::Untried };
        let strained_for = trial.strained.length(trial.asked, STRAIN, self.now);
        // When a fault that all have shared ends, their connections come back one by one.
        let was_strained = trial.strained.last_ended.is_some_and(|at| self.now - at < DOUBT);
        match trial.last_answer {
            _ if strained_for.min(self.now - self.awake_since) >= self.settings.node_timeout => {
                Flow::Clogged
            }
            _ if !strained_for.is_zero() => Flow::Strained,
            None => Flow::Untried,
            Some(last)
                if last.ended - last.asked < SWIFT && !was_strained && self.can_vouch(trial) =>
            {
                Flow::Quick
            }
            Some(_) => Flow::Fair,
        }
    }

    /// A mesh is strained only beside quick `heartbeats`. It is clogged only if something else shows
    /// that too: the peer's own trial, or a link with work to carry.
    pub(super) fn mesh_flow(&self, life: &Life, heartbeats: Contact) -> Flow {
        let (slow_for, limit) = (self.mesh_slow_for(life), self.settings.node_timeout);
        if life.trial.as_ref().is_some_and(|trial| trial.is_unstrained(self.now)) {
            return Flow::Quick;
        } else if slow_for.is_zero() || heartbeats.delay >= SWIFT {
            return Flow::Untried;
        }
        let has_stalled =
            |&(peer, stall): &(Member, Duration)| peer.node == life.node && stall >= limit;
        let is_mutual = |report: &Report| report.peer(self.token).flow >= Flow::Strained;
        let is_borne_out = self.doubts.mesh_stalls.iter().any(has_stalled)
            || life.report.as_deref().is_some_and(is_mutual);
        match slow_for >= limit && is_borne_out && !heartbeats.lossy {
            true => Flow::Clogged,
            false => Flow::Strained,
        }
    }

    fn mesh_slow_for(&self, life: &Life) -> Duration {
        let length = |it: &Trial| it.slow.length(it.asked, self.settings.suspicion, self.now);
        let slow_for = life.trial.as_ref().map(length).unwrap_or_default();
        slow_for
            .min(life.link.reached_for(self.now, &self.settings))
            .min(self.now - self.awake_since)
    }

    /// Only the time in which `heartbeats` got through counts against a path. They decide the rest.
    fn path(&self, trial: Option<&Trial>, heartbeats: &Link, allowance: Duration) -> PathHealth {
        let Some(trial) = trial else { return PathHealth::Untried };
        let Settings { suspicion, cut_timeout, disk_timeout, .. } = self.settings;
        let reached_for = heartbeats.reached_for(self.now, &self.settings);
        let since = |moment: Instant| (self.now - moment.max(self.awake_since)).min(reached_for);
        let waited = trial.asked.map(since).unwrap_or_default();
        let slow_for = trial.slow.since.map_or(waited, since);
        let overdue = waited.saturating_sub(allowance);
        match trial.last_answer {
            _ if overdue >= cut_timeout => PathHealth::Cut,
            _ if overdue + disk_timeout >= cut_timeout => PathHealth::Lost,
            _ if slow_for >= cut_timeout => PathHealth::Slow,
            None if waited >= suspicion => PathHealth::Unanswered,
            None => PathHealth::Untried,
            Some(_) if slow_for >= suspicion || trial.slow.since.is_some() => PathHealth::Late,
            Some(_) if trial.clear_for(self.now) >= CLEAR_AFTER && self.can_vouch(trial) => {
                PathHealth::Clear
            }
            Some(_) => PathHealth::Passable,
        }
    }
}

#[cfg(all(test, feature = "testing"))]
mod tests {
    use conclave_types::NodeId;

    use super::*;

    #[test]
    fn short_probes_make_nobody_a_witness_against_a_member_that_fares_worse() {
        let (config, start) = (crate::testing::Shape::new(3, 4).config(), Instant::default());
        let mut knowledge = Knowledge::new(&config, NodeId(1), Token(1), start);
        knowledge.now = start + 2 * CLEAR_AFTER;
        let finding = |brief_until| {
            let last_answer = Some(Exchange { asked: knowledge.now, ended: knowledge.now });
            let trial =
                Trial { last_answer, quick_since: Some(start), brief_until, ..Trial::default() };
            let watch = DiskWatch { trial: Some(trial), ..DiskWatch::new(start) };
            (knowledge.data_path(&watch), knowledge.data_flow(&watch))
        };
        assert_eq!(finding(start), (PathHealth::Clear, Flow::Quick));
        assert_eq!(finding(start + BREVITY), (PathHealth::Passable, Flow::Fair));
    }
}
