//! Disks that answer, but far more slowly than their mirrors. Every write waits for them, so one can cost more than its death would.

use std::collections::BTreeMap;
use std::time::Duration;

use conclave_cluster::Change;
use conclave_disk::{DataClient, Priority};
use conclave_types::DiskId;
use parking_lot::Mutex;

use super::Disks;
use super::routes::Routes;
use crate::register::span_of;

/// A disk is behind while a request has waited for so long, and so many times longer than any of its mirrors' has lately.
const WAIT_MIN: Duration = Duration::from_millis(500);
const FACTOR: u32 = 8;
/// It lags if it was behind at so many of the last glances. That is more than a pause takes which a disk may outlast.
const GLANCES_BEHIND: u32 = 8;
const GLANCES_KEPT: u32 = 10;
/// Two that are equally slow may each take the members' batches in another order.
const GLANCES_AT_MIRRORS: usize = 12;

/// A vote disk is late with the logs while its quickest write takes so long, and so many times as long as most others' do.
const LOG_WAIT_MIN: Duration = Duration::from_millis(10);
const LOG_FACTOR: u32 = 4;

#[derive(Default)]
pub(super) struct Lags(Mutex<BTreeMap<DiskId, Lag>>);

#[derive(Clone, Default)]
struct Lag {
    /// A bit for each glance at which it was behind.
    behind: u16,
    /// The longest wait at each glance, the latest first.
    waits: [Duration; GLANCES_AT_MIRRORS],
    /// Since the last glance.
    quickest_log_write: Option<Duration>,
    /// The last that was known, or else for how long the logs have waited for it.
    log_pace: Duration,
    /// At how many glances in a row it has been late with the logs.
    late_with_logs: u32,
}

impl Lags {
    pub fn glance(&self, routes: &Routes) {
        let mut all = self.0.lock();
        all.retain(|disk, _| routes.client(*disk).is_some());
        for &disk in routes.links.keys() {
            let waits = &mut all.entry(disk).or_default().waits;
            waits.rotate_right(1);
            waits[0] = routes.client(disk).map(|client| client.longest_wait()).unwrap_or_default();
        }
        for &disk in routes.links.keys() {
            let is_behind = u16::from(is_behind(routes, &all, disk));
            all.entry(disk)
                .and_modify(|lag| lag.behind = (lag.behind << 1 | is_behind) % (1 << GLANCES_KEPT));
        }
        glance_at_logs(routes, &mut all);
    }

    /// Whether this member's log finds `disk` slow. Its other writes may just have filled its own link, or that disk's queue.
    pub fn is_late_with_logs(&self, disk: DiskId) -> bool {
        self.0.lock().get(&disk).is_some_and(|it| it.late_with_logs >= 2)
    }

    pub fn note_log_write(&self, disk: DiskId, took: Duration) {
        let mut all = self.0.lock();
        let quickest = &mut all.entry(disk).or_default().quickest_log_write;
        *quickest = Some(took.min(quickest.unwrap_or(took)));
    }

    /// The disks of the pairs that set the pace of this member's log, which can pass only one of the two.
    pub fn pairs_late_with_logs(&self, routes: &Routes) -> Vec<DiskId> {
        let all = self.0.lock();
        let is_late = |disk| all.get(disk).is_some_and(|it| it.late_with_logs >= GLANCES_BEHIND);
        let pairs = routes.view.mirror_sets.iter().filter(|pair| pair.iter().all(is_late));
        pairs.flatten().copied().collect()
    }

    /// Those with a long wait at the last two glances, and far longer than most others have had lately. Behind this
    /// member's own full link, or after its pause, all wait alike.
    pub fn far_behind_most(&self) -> Vec<DiskId> {
        let all = self.0.lock();
        let is_far_behind = |disk: &DiskId| {
            let wait = all[disk].waits[0].min(all[disk].waits[1]);
            let others = all.iter().filter(|(other, _)| *other != disk);
            let quicker =
                others.filter(|(_, lag)| lag.waits[..4].iter().all(|it| *it * FACTOR / 2 <= wait));
            wait >= WAIT_MIN && 2 * quicker.count() >= all.len() - 1
        };
        all.keys().copied().filter(is_far_behind).collect()
    }
}

fn glance_at_logs(routes: &Routes, lags: &mut BTreeMap<DiskId, Lag>) {
    let (mut paces, mut busy) = (Vec::new(), Vec::new());
    for (disk, lag) in lags.iter_mut().filter(|it| routes.view.has_online_vote_slot(*it.0)) {
        let waited = routes.client(*disk).map(|it| it.longest_wait_of(Priority::Redo));
        if let Some(pace) = lag.quickest_log_write.take().or(waited.filter(|it| !it.is_zero())) {
            lag.log_pace = pace;
            busy.push(*disk);
        }
        paces.push(lag.log_pace);
    }
    paces.sort_unstable();
    let limit =
        paces.get(paces.len() / 2).map_or(LOG_WAIT_MIN, |it| LOG_WAIT_MIN.max(*it * LOG_FACTOR));
    for (disk, lag) in lags {
        let is_late = busy.contains(disk) && lag.log_pace >= limit;
        lag.late_with_logs = if is_late { lag.late_with_logs + 1 } else { 0 };
    }
}

fn is_behind(routes: &Routes, lags: &BTreeMap<DiskId, Lag>, disk: DiskId) -> bool {
    let wait = lags[&disk].waits[0];
    let is_far_quicker = |mirror: &DiskId| {
        routes.online(*mirror).is_some() && lags[mirror].waits.iter().all(|it| *it * FACTOR <= wait)
    };
    let sets = routes.view.mirror_sets.iter().filter(|set| set.contains(&disk));
    let mut mirrors = sets.flatten().filter(|other| **other != disk).peekable();
    wait >= WAIT_MIN && mirrors.peek().is_some() && mirrors.all(is_far_quicker)
}

impl Disks {
    /// If disks of several failure groups lag, the fault is more likely this member's, or a link's between sites.
    pub fn give_up_laggards(&self) {
        let Ok(routes) = self.routes() else { return };
        let lags = self.lags.0.lock().clone();
        // Off-loading spares the pages such a pair, but the marks would wait for a vote disk that is catching up.
        let holds_up_marks = |disk: &DiskId, lag: &Lag| {
            let mut sets = routes.view.mirror_sets.iter().filter(|set| set.contains(disk));
            routes.view.disks.get(disk).is_some_and(|it| it.vote)
                && routes.online(*disk).is_none()
                && lag.waits[0] >= WAIT_MIN
                && sets.any(|set| self.are_slow(set.iter().copied()))
        };
        let lagging = lags.iter().filter(|(disk, lag)| {
            lag.behind.count_ones() >= GLANCES_BEHIND || holds_up_marks(disk, lag)
        });
        let clients = Vec::from_iter(lagging.filter_map(|(disk, _)| routes.client(*disk)));
        if span_of(clients.iter().map(|it| routes.view.disks[&it.disk()].failure_group)) != 1 {
            return;
        }
        // If the way to it is blocked, all members together find out whether the disk goes, or this member.
        self.membership.doubt_data_paths();
        for client in clients.iter().filter(|it| self.is_at_fault(it)) {
            self.runtime.probe("storage: a disk is far slower than its mirrors");
            let (disk, boot) = (client.disk(), client.boot());
            self.complain(&routes, disk, Change::DiskFailed { disk, boot });
        }
    }

    /// Whether the disk is what keeps `client` waiting, and not a cut on the way to it.
    pub(super) fn is_at_fault(&self, client: &DataClient) -> bool {
        client.silent_for() < self.membership.settings().suspicion
            || self.membership.data_path_works(client.disk())
    }
}
