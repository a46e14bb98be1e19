//! All that one node has heard. Answers and the time go in; reports and evidence come out.
//! Nothing here does I/O.

mod haste;
mod lateness;
mod link;
mod pace;
mod probation;
mod proof;
mod receipts;
mod relapses;
mod summary;
mod tempo;
mod trials;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use conclave_disk::{Header, Slot, Stamp};
use conclave_runtime::{Instant, ThreadUsage};
use conclave_types::{DiskId, Epoch, Level, Member, NodeId, codec};

use crate::evidence::Shown;
use crate::record::{MemberInfo, Record, Token};
use crate::report::{Report, TIMINGS_MAX};
use crate::view::majority;
use crate::{Config, NodeAddresses, Settings, Slowness, Timing};
use haste::Haste;
use lateness::Lateness;
pub(crate) use link::Exchange;
use link::Link;
use pace::Threads;
use probation::Probation;
pub(crate) use proof::BURST_TIME_MAX;
use relapses::Relapses;
use tempo::Tempo;
pub(crate) use trials::FarEnd;
use trials::{Doubts, Trial};

pub(crate) struct Knowledge {
    settings: Settings,
    pub node: NodeId,
    token: Token,
    newest_level: Level,
    configured_nodes: BTreeMap<NodeId, NodeAddresses>,
    /// The time of the latest [`Knowledge::advance`].
    now: Instant,
    /// Since this node last found that it had been paused.
    awake_since: Instant,
    /// When it last found that it had missed a beat.
    held_up_at: Instant,
    steady_since: Instant,
    /// The newest record known to be decided.
    pub record: Option<Arc<Record>>,
    /// The newest record known to be settled that has this node as a member.
    pub settled: Option<Arc<Record>>,
    settled_at: Instant,
    /// Set once this node, having been a member, knows that it is none.
    pub ousted: bool,
    pub leaving: bool,
    /// Set once it has run a ballot from the epoch for which disks are given up. That cold start may need more.
    pub has_given_up_disks: bool,
    pub has_opened: bool,
    /// Until when the layers above want no newcomer admitted.
    newcomers_wait_until: Instant,
    pub is_pivotal: bool,
    admitted_at: Option<Instant>,
    /// Peers with which the mesh cannot go on.
    pub broken_links: Vec<Member>,
    overloaded_until: Instant,
    pub loads: Loading,
    /// Beyond the last load's end, by as long as the others remember its delays.
    loading_until: Instant,
    /// The same for reads that may fill its link.
    reading_until: Instant,
    threads: Threads,
    /// For how long the layers above have waited for nothing but each other.
    pub impasse: Duration,
    probation: Probation,
    haste: Haste,
    relapses: Relapses,
    doubts: Doubts,
    tempo: Tempo,
    /// How late the answers of at least two disks are.
    common_lateness: Duration,
    /// As of the last [`Knowledge::evidence`].
    slow_nodes: BTreeMap<NodeId, Slowness>,
    /// Set by anything after which an epoch is likely to follow soon. A lost packet counts: at the usual
    /// pace there are too few heartbeats to tell whose losses they are.
    pub alarmed: bool,
    /// The highest epoch that a peer claims to have published.
    rumoured: Epoch,
    mostly_fenced_since: Option<Instant>,
    /// The highest of each of the two stamps that any disk has shown.
    stamp: Stamp,
    recorded: Stamp,
    timings: BTreeMap<Epoch, Timing>,
    reports_made: u64,
    disks: BTreeMap<DiskId, DiskWatch>,
    lives: BTreeMap<Token, Life>,
    receipts: BTreeMap<DiskId, receipts::Receipt>,
}

/// A bulk load is under way for as long as this is kept.
#[derive(Clone, Default)]
#[must_use]
pub struct Loading(Arc<()>);

struct DiskWatch {
    link: Link,
    lateness: Lateness,
    trial: Option<Trial>,
    /// When it last showed its speed, unless it has failed to since.
    proved_at: Option<Instant>,
    shown: Option<Shown>,
    /// The last for each of the last two stamps.
    polls: [receipts::Poll; 2],
    met_at: Instant,
    /// When a server that the record named last answered.
    trusted_at: Instant,
    changed_at: Instant,
    /// How often its device has failed, and when that last rose.
    device_errors: (u64, Option<Instant>),
    /// Its connection was reset, and no new one has brought an answer yet.
    is_reconnecting: bool,
    /// When the slots were last asked for, and whose connections were then open.
    connected: Option<(Instant, Vec<Token>)>,
}

/// A member, or a node that asks to become one.
struct Life {
    node: NodeId,
    link: Link,
    trial: Option<Trial>,
    report: Option<Arc<Report>>,
    reported_at: Instant,
    /// When its newest heartbeat reached a vote disk.
    beat_at: Instant,
}

impl Knowledge {
    pub fn new(config: &Config, node: NodeId, token: Token, now: Instant) -> Self {
        Self {
            settings: config.settings.clone(),
            node,
            token,
            newest_level: config.credentials.newest_level(),
            configured_nodes: config.nodes.clone(),
            now,
            awake_since: now,
            held_up_at: now,
            steady_since: now,
            record: None,
            settled: None,
            settled_at: now,
            ousted: false,
            leaving: false,
            has_given_up_disks: false,
            has_opened: false,
            newcomers_wait_until: now,
            is_pivotal: false,
            haste: Haste::new(now),
            relapses: Relapses::default(),
            doubts: Doubts::default(),
            tempo: Tempo::default(),
            common_lateness: Duration::ZERO,
            admitted_at: None,
            broken_links: Vec::new(),
            overloaded_until: now,
            loads: Loading::default(),
            loading_until: now,
            reading_until: now,
            threads: Threads::default(),
            impasse: Duration::ZERO,
            probation: Probation::default(),
            slow_nodes: BTreeMap::new(),
            alarmed: false,
            rumoured: Epoch(0),
            mostly_fenced_since: None,
            stamp: Stamp::default(),
            recorded: Stamp::default(),
            timings: BTreeMap::new(),
            reports_made: 0,
            disks: BTreeMap::new(),
            lives: BTreeMap::new(),
            receipts: BTreeMap::new(),
        }
    }

    /// Moves time on. It comes before every other call, and at least once in each beat period.
    pub fn advance(&mut self, now: Instant) {
        if now - self.now >= self.settings.suspicion / 2 {
            (self.awake_since, self.steady_since) = (now, now);
        }
        if now - self.now >= self.settings.beat_period * 3 / 2 {
            self.held_up_at = now;
        }
        self.haste.advance(self.now, now, &self.settings);
        self.now = now;
        if !self.hears_most_vote_disks() {
            self.steady_since = now;
        }
    }

    pub fn hears_most_vote_disks(&self) -> bool {
        let is_heard = |disk| {
            self.disks.get(&disk).is_some_and(|it| it.link.is_heard(self.now, &self.settings))
        };
        self.record.as_ref().is_some_and(|record| record.holds_on_vote_majority(is_heard))
    }

    /// Takes a record that is known to be decided.
    pub fn learn(&mut self, record: Record) {
        if self.record.as_ref().is_some_and(|known| !known.is_related_to(&record)) {
            // All that this node has heard may be of the wrong history, so it begins again.
            self.ousted = true;
            return;
        }
        if let Some(known) = self.record.as_ref().filter(|it| it.epoch() >= record.epoch()) {
            let is_rival = known.epoch() == record.epoch() && **known != record;
            return assert!(!is_rival, "invariant 1: epoch {} has two records", record.epoch());
        }
        let known = self.record.take();
        self.probation.learn(&record, self.now, &self.settings);
        self.haste.learn(&record, self.now, &self.settings);
        self.relapses.learn(&record, self.now, &self.settings);
        for (&id, disk) in &record.view.disks {
            let since = known.as_ref().and_then(|it| it.view.disks.get(&id)).map(|it| it.since);
            if since != Some(disk.since) {
                self.disk(id).changed_at = self.now;
                if !disk.in_group() {
                    self.disk(id).lateness.forget_outages();
                }
            }
        }
        for member_info in record.admitted() {
            self.life(member_info);
        }
        self.ousted |= self.settled.is_some() && record.member_with(self.token).is_none();
        (self.record, self.mostly_fenced_since) = (Some(Arc::new(record)), None);
        self.alarmed = true;
        self.review_epoch();
    }

    /// Takes a record that a peer knows to be settled. Only one that names this very life counts: a
    /// peer may be left over from an earlier format of the disks.
    pub fn learn_settled(&mut self, record: Record) {
        if record.member_with(self.token).is_some() {
            let epoch = record.epoch();
            self.learn(record);
            let is_news = self.settled.as_ref().is_none_or(|settled| settled.epoch() < epoch);
            if is_news && self.record.as_ref().is_some_and(|newest| newest.epoch() == epoch) {
                self.settle();
            }
        }
    }

    /// The settled record, if `node` is a member that should have learnt it from the disks by now, or whose
    /// heartbeats are late. All the others wait for it to reconfigure.
    pub fn settled_record_for(&self, node: NodeId) -> Option<Arc<Record>> {
        let is_old = self.now - self.settled_at >= self.settings.suspicion / 2;
        let settled = self.settled.as_ref()?;
        let member_info = settled.admitted().find(|member_info| member_info.member.node == node)?;
        let report = self.lives.get(&member_info.token)?.report.as_ref()?;
        let is_due = is_old || !report.vote_allowance.is_zero();
        (is_due && report.published < settled.epoch()).then(|| settled.clone())
    }

    /// Whether this boot of the disk has answered before.
    pub fn has_met(&self, header: &Header) -> bool {
        let shown = self.disks.get(&header.disk).and_then(|watch| watch.shown);
        shown.is_some_and(|shown| shown.boot == header.boot)
    }

    /// Takes the answer to a heartbeat or a poll. Those go to a disk one at a time, so only they
    /// can tell which of two boots is the later.
    pub fn disk_answered(&mut self, header: &Header, exchange: Exchange) {
        let (settings, heeds_losses) = (&self.settings, self.is_alarmed_by_losses());
        let watch = self.disks.entry(header.disk).or_insert_with(|| DiskWatch::new(exchange.asked));
        watch.link.answered(exchange, self.held_up_at, settings);
        watch.is_reconnecting = false;
        let (count, (known, rose_at)) = (header.counters.device_errors, watch.device_errors);
        watch.device_errors = (count, if count > known { Some(self.now) } else { rose_at });
        watch.note_poll(header, exchange.asked);
        let named = self.record.as_ref().and_then(|record| record.view.disks.get(&header.disk));
        if named.is_some_and(|disk| disk.boot == header.boot) {
            watch.trusted_at = self.now;
        }
        // A pause of this process makes no link late.
        let asked = exchange.asked.max(self.awake_since).min(exchange.ended);
        watch.lateness.add(Exchange { asked, ..exchange }, named.is_some_and(|it| !it.in_group()));
        self.alarmed |= heeds_losses && watch.link.delays.has_lost_at(exchange.ended);
        match &mut watch.shown {
            Some(shown) if shown.boot == header.boot => shown.stalled_for = header.stalled_for,
            other => (*other, watch.met_at, self.alarmed) = (Some(header.into()), self.now, true),
        }
        self.review_allowance(header.disk);
        self.saw(header);
    }

    /// Takes a header that came with any answer.
    pub fn saw(&mut self, header: &Header) {
        self.stamp = self.stamp.max(header.stamp);
        self.recorded = self.recorded.max(header.recorded);
        self.compare_with_receipt(header);
        let Some(shown) = &mut self.disk(header.disk).shown else { return };
        if shown.boot == header.boot {
            shown.epoch = shown.epoch.max(header.epoch.unwrap_or_default());
            shown.stamp = shown.stamp.max(header.stamp);
            shown.recorded = shown.recorded.max(header.recorded);
            self.review_epoch();
        }
    }

    pub fn disk_connection_broke(&mut self, disk: DiskId) {
        self.disk(disk).is_reconnecting = true;
    }

    pub fn disk_refused(&mut self, disk: DiskId, asked: Instant) {
        self.disk(disk).link.refused(asked);
    }

    /// Takes the slots that `disk` returned for a heartbeat sent at `asked`. They may be only heads.
    pub fn read_slots(&mut self, disk: DiskId, slots: &[Slot], asked: Instant) {
        let mut connected = Vec::new();
        for slot in slots {
            let Some(token) = Report::token_of(&slot.payload) else { continue };
            connected.extend(slot.connected.then_some(token));
            // The slot of a node that is long gone would otherwise keep introducing it.
            let is_current = slot.connected && slot.age < self.settings.suspicion;
            if token != self.token && (is_current || self.lives.contains_key(&token)) {
                let age = u64::try_from(slot.age.as_nanos()).unwrap_or(u64::MAX);
                let arrived = Instant::from_nanos(self.now.as_nanos().saturating_sub(age));
                if slot.payload.len() > Report::HEAD_BYTES
                    && let Ok(report) = codec::decode(&slot.payload)
                {
                    self.hear(report);
                }
                self.lives.entry(token).and_modify(|it| it.beat_at = it.beat_at.max(arrived));
            }
        }
        self.disk(disk).connected = Some((asked, connected));
    }

    /// Takes the report with which `node`'s address answered a heartbeat.
    pub fn peer_answered(&mut self, node: NodeId, report: Option<Report>, exchange: Exchange) {
        // Whoever else was known at that address has given it up.
        let token = report.as_ref().map(|report| report.member_info.token);
        self.close_lives(node, exchange.asked, token);
        if let (Some(report), Some(token)) = (report, token) {
            self.hear(report);
            let life = self.lives.get_mut(&token).expect("it was just heard");
            life.link.answered(exchange, self.held_up_at, &self.settings);
            self.alarmed |=
                life.link.delays.has_lost_at(exchange.ended) && self.is_alarmed_by_losses();
        }
    }

    pub fn peer_called(&mut self, report: Report) {
        self.hear(report);
    }

    pub fn peer_refused(&mut self, node: NodeId, asked: Instant) {
        self.close_lives(node, asked, None);
    }

    /// To be called once in each beat period.
    pub fn note_threads(&mut self, usage: ThreadUsage) {
        self.threads.note(self.now, usage, self.settings.beat_period);
    }

    /// To be called by an ordinary task, at least once in each beat period.
    pub fn note_turn(&mut self) {
        self.threads.note_turn(self.now, self.settings.beat_period);
    }

    /// The mark outlasts the load by long enough for the mesh to connect again.
    pub fn note_overload(&mut self) {
        self.overloaded_until = self.now + self.settings.cut_timeout;
    }

    pub fn hold_newcomers(&mut self, length: Duration) {
        self.newcomers_wait_until = self.now + length;
    }

    pub fn expect_full_links(&mut self, length: Duration) {
        self.probation.links_full_until = self.now + length;
    }

    pub fn bear_slow_members(&mut self) {
        self.probation.note_recovery(self.now);
    }

    pub fn note_timing(&mut self, epoch: Epoch, timing: Timing) {
        // Peers would otherwise hand each other for ever what each of them has just forgotten.
        if self.record.as_ref().is_some_and(|record| record.lacks_timing(epoch, timing)) {
            let known = self.timings.entry(epoch).or_default();
            *known = known.merged(timing);
        }
        if self.timings.len() > TIMINGS_MAX {
            self.timings.pop_first();
        }
    }

    /// Drops what no decision or report can need any more.
    pub fn forget(&mut self) {
        let Some(record) = &self.record else { return };
        let is_recent = |life: &Life| self.now - life.reported_at < self.settings.cut_timeout;
        self.lives.retain(|&token, life| record.member_with(token).is_some() || is_recent(life));
        self.disks.retain(|disk, _| record.view.disks.contains_key(disk));
        self.timings.retain(|&epoch, &mut timing| record.lacks_timing(epoch, timing));
    }

    fn close_lives(&mut self, node: NodeId, asked: Instant, except: Option<Token>) {
        for (&token, life) in &mut self.lives {
            if life.node == node && Some(token) != except {
                self.alarmed |= life.link.refused(asked);
            }
        }
    }

    fn hear(&mut self, report: Report) -> &mut Life {
        if let Some(settled) = &self.settled {
            let me = settled.member_with(self.token).expect("only our own epochs are kept");
            self.ousted |= report.published > settled.epoch() && !report.members.contains(&me);
        }
        self.alarmed |= report.published > self.rumoured;
        self.rumoured = self.rumoured.max(report.published);
        report.timings.iter().for_each(|(&epoch, &timing)| self.note_timing(epoch, timing));

        let (now, token) = (self.now, report.member_info.token);
        let known = self.life(&report.member_info).report.clone();
        self.alarmed |= known.as_ref().is_none_or(|known| {
            // Whether its losses are its own shows only if this node asks often enough to have some too.
            let loses_more =
                report.vigour.losses.now > known.vigour.losses.now && self.is_alarmed_by_losses();
            report.leaving && !known.leaving
                || loses_more && known.sequence < report.sequence
                || known.opening && !report.opening && known.sequence < report.sequence
        });
        let life = self.lives.get_mut(&token).expect("it was just looked up");
        if known.is_none_or(|known| known.sequence < report.sequence) {
            (life.report, life.reported_at) = (Some(Arc::new(report)), now);
        }
        life
    }

    fn life(&mut self, member_info: &MemberInfo) -> &mut Life {
        let now = self.now;
        self.lives.entry(member_info.token).or_insert_with(|| Life {
            node: member_info.member.node,
            link: Link::new(now),
            trial: None,
            report: None,
            reported_at: now,
            beat_at: now,
        })
    }

    fn disk(&mut self, disk: DiskId) -> &mut DiskWatch {
        let now = self.now;
        self.disks.entry(disk).or_insert_with(|| DiskWatch::new(now))
    }

    /// Notices how far the newest record has got.
    fn review_epoch(&mut self) {
        let Some(record) = &self.record else { return };
        if self.settled.as_ref().is_some_and(|settled| settled.epoch() == record.epoch()) {
            return;
        }
        let shown = |disk| self.disks.get(&disk).and_then(|watch| watch.shown).unwrap_or_default();
        let fenced = record.view.group().filter(|&(disk, _)| shown(disk).epoch >= record.epoch());
        if fenced.count() >= majority(record.view.group().count()) {
            self.mostly_fenced_since.get_or_insert(self.now);
        }
        if record.member_with(self.token).is_some() && record.is_settled(|it| shown(it).recorded) {
            self.settle();
        }
    }

    fn settle(&mut self) {
        (self.settled, self.mostly_fenced_since) = (self.record.clone(), None);
        self.admitted_at.get_or_insert(self.now);
        (self.settled_at, self.alarmed) = (self.now, true);
    }
}

impl DiskWatch {
    fn new(now: Instant) -> Self {
        Self {
            link: Link::new(now),
            lateness: Lateness::default(),
            trial: None,
            proved_at: None,
            shown: None,
            polls: Default::default(),
            met_at: now,
            trusted_at: now,
            changed_at: now,
            device_errors: (u64::MAX, None),
            is_reconnecting: false,
            connected: None,
        }
    }
}

impl From<&Header> for Shown {
    fn from(header: &Header) -> Self {
        Self {
            boot: header.boot,
            capacity: header.capacity,
            epoch: header.epoch.unwrap_or_default(),
            stamp: header.stamp,
            recorded: header.recorded,
            device_failed: header.counters.device_errors > 0,
            stalled_for: header.stalled_for,
            newest_level: header.newest_level,
        }
    }
}
