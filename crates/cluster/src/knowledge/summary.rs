//! What a node makes of all that it has heard.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use conclave_disk::Stamp;
use conclave_types::{DiskId, Level, Member, NodeId};

use super::pace::count_losses;
use super::{DiskWatch, Knowledge, Life};
use crate::evidence::{DiskEvidence, Evidence, NodeEvidence, Sighting};
use crate::record::{FORMATTER, Hindsight, MemberInfo, Record, Token};
use crate::report::{Contact, DISKS_MAX, Flow, NODES_MAX, PathHealth, Report};
use crate::{EpochSummary, Settings, Slowness};

/// No site is so far away.
const LATE_FOR_ALL: Duration = Duration::from_millis(400);

/// All wait for what its host keeps from a pivotal member, so that counts so many times. It is then starved if it loses 60% of its time.
const THEFT_FROM_A_PIVOT: f64 = 2.0;

impl Knowledge {
    /// The next heartbeat. A node has nothing to say until it has read a record.
    pub fn report(&mut self) -> Option<Report> {
        self.reports_made += 1;
        let record = self.record.as_deref()?;
        let view = self.settled.as_ref().map(|settled| &settled.view);
        let mut peers =
            Vec::from_iter(self.lives.iter().filter(|(token, _)| **token != self.token));
        if peers.len() > 2 * NODES_MAX {
            peers.sort_by_key(|&(&token, it)| {
                (record.member_with(token).is_none(), Reverse(it.reported_at))
            });
            peers.truncate(2 * NODES_MAX);
        }
        let disks = record.view.disks.keys().take(DISKS_MAX);
        let latency = |watch: &DiskWatch| watch.link.latency().unwrap_or_default();
        let delay = |watch: &DiskWatch| self.disk_contact(watch).delay;
        let others = record.admitted().filter(|member_info| member_info.token != self.token);
        let to_peers = others.filter_map(|it| self.lives.get(&it.token)).map(|it| &it.link.delays);
        let to_disks = self.disks.values().map(|it| &it.link.delays);
        let losses = count_losses(&Vec::from_iter(to_peers), to_disks, self.now);
        let is_opening = !self.has_opened
            && self.admitted_at.is_none_or(|at| self.now - at < self.settings.opening_patience);
        let mut vigour = self.threads.vigour(self.now, self.by_vote_majority(delay), losses);
        vigour.is_stuck |= self.is_at_an_impasse();
        let weight = if self.is_pivotal { THEFT_FROM_A_PIVOT } else { 1.0 };
        vigour.waiting += vigour.running.mul_f64(self.threads.stolen() * weight);
        if Arc::strong_count(&self.loads.0) > 1 {
            self.loading_until = self.now + self.settings.node_timeout;
        }
        let mut slow_nodes = self.slow_nodes.clone();
        let is_excused =
            self.now < self.loading_until && !self.is_pivotal || self.now < self.reading_until;
        if is_excused && record.view.level >= Level::V0_6 {
            slow_nodes.insert(self.node, Slowness::Loading);
        }
        Some(Report {
            member_info: self.member_info(record),
            sequence: self.reports_made,
            published: view.map(|view| view.epoch).unwrap_or_default(),
            members: view.map(|view| view.members.clone()).unwrap_or_default(),
            leaving: self.leaving,
            opening: is_opening || self.now < self.newcomers_wait_until,
            overloaded: self.is_overloaded(),
            brisk: self.threads.are_brisk(self.now, self.settings.beat_period),
            pivotal: self.is_pivotal,
            doubts_data_paths: self.doubts_data_paths(),
            doubts_mesh: self.doubts_mesh(),
            vote_silence: self.vote_silence(),
            vote_allowance: self.vote_allowance(),
            vote_latency: self.by_vote_majority(latency),
            vigour,
            slow_nodes,
            intact_disks: self.intact_disks(record),
            peers: peers
                .into_iter()
                .map(|(&token, life)| (token, self.peer_contact(record, token, life)))
                .collect(),
            disks: disks.map(|id| (*id, self.disk_contact(&self.disks[id]))).collect(),
            timings: self.timings.clone(),
        })
    }

    pub fn note_heavy_reads(&mut self) {
        self.reading_until = self.now + self.settings.node_timeout;
    }

    /// The newest record, and what there is to judge it by.
    pub fn evidence(&mut self) -> Option<(Arc<Record>, Evidence)> {
        let own = Arc::new(self.report()?);
        if own.opening {
            // It has yet to learn whether a long recovery is under way.
            self.probation.allow_full_links_until(self.now + self.settings.beat_period);
        }
        let record = self.record.clone()?;
        let others = self.lives.iter().filter(|(token, _)| **token != self.token);
        let mut nodes: Vec<_> =
            others.filter_map(|(&token, life)| self.node_evidence(&record, token, life)).collect();
        nodes.push(NodeEvidence {
            member_info: own.member_info.clone(),
            known_for: Duration::MAX,
            contact: Contact { prompt: true, ..Contact::default() },
            vote_silence: own.vote_silence,
            closed_on_disks: false,
            report: Some(own),
            limp: None,
            is_resting: false,
        });
        nodes.sort_by_key(|node| node.member_info.member);
        self.probation.review(&record, &mut nodes, self.now, &self.settings);
        self.haste.review(&mut nodes, self.now, &self.settings);
        // A moment's slowness is no news for an operator.
        let slowness = |node: &NodeEvidence| {
            let limp = node.limp.filter(|it| it.lasted >= self.settings.slow_patience)?;
            Some((node.member_info.member.node, limp.slowness))
        };
        self.slow_nodes = nodes.iter().filter_map(slowness).take(NODES_MAX).collect();
        let expected_nodes = if self.node == FORMATTER { 1 } else { self.configured_nodes.len() };
        let disks = self.disk_evidence(&record);
        let alert_for = self.haste.alert_for(self.now);
        let (me, ignores_zones) = (self.token, false);
        Some((record, Evidence { me, nodes, disks, expected_nodes, alert_for, ignores_zones }))
    }

    pub fn hindsight(&self, wall_clock: SystemTime) -> Hindsight {
        Hindsight { recorded: self.recorded, timings: self.timings.clone(), wall_clock }
    }

    pub fn history(&self) -> Vec<EpochSummary> {
        let Some(mut record) = self.record.as_deref().cloned() else { return Vec::new() };
        record.add_timings(&self.timings);
        record.history
    }

    pub fn highest_stamp(&self) -> Stamp {
        self.stamp
    }

    /// For how long the answers of a majority of the vote disks have been overdue.
    pub fn vote_silence(&self) -> Duration {
        self.by_vote_majority(|watch| self.disk_contact(watch).silence)
    }

    /// The same, but a server that the record does not name counts as silent since the last one that it
    /// did. Whatever it answers, it confirms nobody (invariant 5), and if it is blank it cannot vote.
    pub fn confirmation_silence(&self) -> Duration {
        let is_named = |boot| {
            self.record.iter().flat_map(|it| it.view.disks.values()).any(|it| it.boot == boot)
        };
        self.by_vote_majority(|watch| match watch.shown {
            Some(shown) if !is_named(shown.boot) => self.now - watch.trusted_at,
            _ => self.disk_contact(watch).silence,
        })
    }

    /// Whether some members may be carrying on without this node, out of its hearing. A member that
    /// has merely died is no sign of that, unless no other is left to compare it with.
    pub fn may_be_outside(&self) -> bool {
        let Some(record) = &self.record else { return false };
        let others = record.admitted().filter(|member_info| member_info.token != self.token);
        let contacts: Vec<_> =
            others.map(|it| self.peer_contact(record, it.token, &self.lives[&it.token])).collect();
        let hears_some = contacts.iter().any(|contact| contact.prompt);
        let is_lost = |contact: &&Contact| contact.silence >= self.settings.node_timeout;
        contacts.iter().filter(is_lost).any(|contact| !contact.closed || !hears_some)
    }

    pub fn misses_a_peer_or_a_disk(&self) -> bool {
        let Some(record) = &self.record else { return false };
        let others = record.admitted().filter(|member_info| member_info.token != self.token);
        let peers = others.map(|it| self.peer_contact(record, it.token, &self.lives[&it.token]));
        let online = self.disks.iter().filter(|(id, _)| record.view.is_online(**id));
        let disks = online.clone().map(|(_, watch)| self.disk_contact(watch));
        let mut errors = online.filter_map(|(_, watch)| watch.device_errors.1);
        peers.chain(disks).any(|contact| contact.is_lost(&self.settings))
            || errors.any(|at| self.now - at < self.settings.disk_timeout)
    }

    pub fn misses_a_mirror_set(&self) -> bool {
        let Some(record) = &self.record else { return false };
        let is_gone = |watch| {
            let contact = self.disk_contact(watch);
            contact.is_lost(&self.settings) && contact.silence >= self.settings.disk_timeout
        };
        let is_missing =
            |disk: &_| !record.view.is_online(*disk) || self.disks.get(disk).is_some_and(is_gone);
        record.view.mirror_sets.iter().any(|set| set.iter().all(is_missing))
    }

    /// If this member's way to some disks is clogged, the members that have no trouble with any disk.
    pub fn quicker_members(&self) -> Vec<Member> {
        let Some(record) = &self.record else { return Vec::new() };
        let online = || self.disks.iter().filter(|(id, _)| record.view.is_online(**id));
        if !online().any(|(_, watch)| self.data_flow(watch) == Flow::Clogged) {
            return Vec::new();
        }
        let is_quick = |it: &Report| online().all(|(&id, _)| it.disk(id).flow < Flow::Strained);
        let others = record.admitted().filter(|member_info| member_info.token != self.token);
        let quick =
            others.filter(|it| self.lives[&it.token].report.as_deref().is_some_and(is_quick));
        quick.map(|member_info| member_info.member).collect()
    }

    /// The members whose timers or vote disks are markedly later than most members', or that have not said.
    pub fn ailing_members(&self) -> Vec<Member> {
        const MARGIN: Duration = Duration::from_millis(5);
        let admitted = self.record.iter().flat_map(|record| record.admitted());
        let delay = |token| Some(self.lives.get(&token)?.report.as_ref()?.vigour.delay);
        let others = admitted.filter(|it| it.token != self.token);
        let mut delays =
            Vec::from_iter(others.map(|it| (delay(it.token).unwrap_or(Duration::MAX), it.member)));
        delays.sort_unstable();
        let Some(&(usual, _)) = delays.get(delays.len().saturating_sub(1) / 2) else {
            return Vec::new();
        };
        let limit = usual.saturating_mul(2).saturating_add(MARGIN);
        delays.into_iter().filter(|it| it.0 > limit).map(|it| it.1).collect()
    }

    /// Whether the vote disks are late, or silent, for every member. No other would then do better, and
    /// none can be evicting this one.
    pub fn shares_its_vote_silence(&self) -> bool {
        self.every_other_member(|it| {
            it.vote_silence.max(it.vote_latency) >= self.settings.suspicion
        })
    }

    pub fn is_late_for_all(&self, disk: DiskId) -> bool {
        let Some(watch) = self.disks.get(&disk) else { return false };
        let is_alone = |contact: Contact, usual: Duration| {
            contact.delay >= LATE_FOR_ALL.max(8 * usual) && !contact.is_lost(&self.settings)
        };
        let usual = self.by_vote_majority(|it| self.disk_contact(it).delay);
        is_alone(self.disk_contact(watch), usual)
            && self.every_other_member(|it| is_alone(it.disk(disk), it.vigour.delay))
    }

    /// A task may be waiting for a member that is silent, and one that is long at work waits for nobody.
    fn is_at_an_impasse(&self) -> bool {
        let Settings { node_timeout, hang_timeout, .. } = self.settings;
        self.impasse >= node_timeout
            && (self.impasse >= hang_timeout || self.is_idle())
            && self.every_other_member(|_| true)
    }

    pub fn is_idle(&self) -> bool {
        self.threads.are_idle(self.now, self.settings.beat_period)
    }

    /// Whether each is heard, and `says` so.
    fn every_other_member(&self, says: impl Fn(&Report) -> bool) -> bool {
        let member_infos = self.record.iter().flat_map(|record| record.admitted());
        member_infos.filter(|member_info| member_info.token != self.token).all(|member_info| {
            let life = &self.lives[&member_info.token];
            self.hears(life) && life.report.as_deref().is_some_and(&says)
        })
    }

    /// The heartbeat address of every other node that is configured, a member, or asking to be one.
    pub fn peer_addresses(&self) -> BTreeMap<NodeId, String> {
        let reported =
            self.lives.values().filter_map(|life| Some(&life.report.as_ref()?.member_info));
        let member_infos = reported.chain(self.record.iter().flat_map(|record| record.admitted()));
        let learnt = member_infos.filter_map(|member_info| {
            Some((&member_info.member.node, member_info.addresses.as_ref()?))
        });
        let others = learnt.chain(&self.configured_nodes).filter(|(node, _)| **node != self.node);
        others.map(|(&node, addresses)| (node, addresses.heartbeat.clone())).collect()
    }

    pub(super) fn is_overloaded(&self) -> bool {
        self.now < self.overloaded_until
    }

    fn member_info(&self, record: &Record) -> MemberInfo {
        let admitted = self.settled.as_deref().unwrap_or(record).member_with(self.token);
        MemberInfo {
            member: admitted.unwrap_or_else(|| record.next_life(self.node)),
            token: self.token,
            addresses: self.configured_nodes.get(&self.node).cloned(),
            newest_level: self.newest_level,
        }
    }

    /// The least bound on `measure` that a majority of the vote disks meet.
    pub(super) fn by_vote_majority(&self, measure: impl Fn(&DiskWatch) -> Duration) -> Duration {
        let Some(view) = self.record.as_ref().map(|record| &record.view) else {
            return Duration::ZERO;
        };
        let mut measures: Vec<_> = view.vote_disks().map(|it| measure(&self.disks[&it])).collect();
        measures.sort();
        measures[view.vote_majority() - 1]
    }

    fn disk_contact(&self, watch: &DiskWatch) -> Contact {
        let contact = watch.link.contact(self.now, self.awake_since, &self.settings);
        let is_late = !watch.link.allowance.is_zero()
            || !self.lag(watch).is_zero()
            || watch.lateness.may_linger(self.now);
        let queued = is_late && !self.blocks_pass_the_queue();
        Contact { path: self.data_path(watch), flow: self.data_flow(watch), queued, ..contact }
    }

    fn peer_contact(&self, record: &Record, token: Token, life: &Life) -> Contact {
        let mut contact = life.link.contact(self.now, self.awake_since, &self.settings);
        // The formatter has no address, and an earlier life of this node has given ours up.
        contact.closed |= life.node == FORMATTER || life.node == self.node;
        // The mesh runs among the ordinary tasks. While those lag, its stalls are no sign of a cut.
        let is_excused =
            self.is_overloaded() || life.report.as_ref().is_some_and(|it| it.overloaded);
        let is_broken = |member| self.broken_links.contains(&member);
        if !is_excused && record.member_with(token).is_some_and(is_broken) {
            contact.silence = contact.silence.max(self.settings.node_timeout);
        }
        // An idle link never breaks, but if it would it must be judged together with those that have.
        (contact.path, contact.flow) = (self.mesh_path(life), self.mesh_flow(life, contact));
        contact.queued = contact.flow != Flow::Quick && self.mesh_carries(life);
        if !is_excused && contact.path >= PathHealth::Lost {
            contact.silence = contact.silence.max(self.settings.suspicion);
        }
        contact
    }

    /// `None` for a life that is neither a member nor heard asking to be one.
    fn node_evidence(&self, record: &Record, token: Token, life: &Life) -> Option<NodeEvidence> {
        let contact = self.peer_contact(record, token, life);
        let asked_for =
            life.report.as_ref().map(|report| &report.member_info).filter(|_| contact.prompt);
        let member_info =
            record.admitted().find(|member_info| member_info.token == token).or(asked_for)?.clone();
        let has_closed = |disk: DiskId| {
            self.disks[&disk].connected.as_ref().is_some_and(|(asked, connected)| {
                let allowance = self.disks[&disk].link.allowance;
                let is_recent = self.now - *asked < self.settings.suspicion + allowance;
                is_recent && *asked >= life.link.watched_since && !connected.contains(&token)
            })
        };
        let own_word = life.report.as_ref().map(|report| report.vote_silence).unwrap_or_default();
        Some(NodeEvidence {
            member_info,
            report: life.report.clone(),
            known_for: self.now - life.link.watched_since,
            contact,
            vote_silence: own_word.max(self.beat_overdue_for(life, contact)),
            closed_on_disks: record.holds_on_vote_majority(has_closed),
            limp: None,
            is_resting: self.relapses.is_resting(life.node, self.now),
        })
    }

    /// For how long no heartbeat of `life` has come by any way. One that goes through the vote disks
    /// is as late as either end's link to them.
    fn beat_overdue_for(&self, life: &Life, contact: Contact) -> Duration {
        let its_allowance = life.report.as_ref().map(|it| it.vote_allowance).unwrap_or_default();
        let allowance = match contact.closed {
            true => Duration::ZERO,
            false => its_allowance.max(self.vote_allowance()),
        };
        let on_disks = (self.now - life.beat_at).saturating_sub(allowance);
        life.link.last_answer.map_or(on_disks, |exchange| on_disks.min(self.now - exchange.ended))
    }

    fn disk_evidence(&self, record: &Record) -> DiskEvidence {
        let sighting = |id: DiskId, watch: &DiskWatch| {
            let asked = watch.link.last_answer.map_or(self.now, |exchange| exchange.asked);
            // An answer from before the record named a boot may be from the boot before that one.
            let named = record.view.disks.get(&id).map(|disk| disk.boot);
            let is_outdated = watch.shown.map(|it| it.boot) != named && asked < watch.changed_at;
            let mut contact = self.disk_contact(watch);
            contact.prompt &= !is_outdated;
            let lags = watch.shown.is_some_and(|shown| shown.epoch < record.epoch());
            let lagging_since = self.mostly_fenced_since.filter(|_| lags).unwrap_or(self.now);
            let reached_for = watch.link.reached_for(self.now, &self.settings);
            Sighting {
                contact,
                shown: watch.shown,
                answer_age: self.now - asked,
                met_for: self.now - watch.met_at,
                reached_for,
                unchanged_for: self.now - watch.changed_at,
                unfenced_for: (self.now - lagging_since)
                    .min(reached_for)
                    .saturating_sub(watch.link.allowance),
                straggles: self.is_alone_in_lateness(watch) && !contact.path.works(),
                loss: self.loss(watch),
                is_unproven: record
                    .view
                    .disks
                    .get(&id)
                    .is_some_and(|it| self.is_unproven(it, watch)),
            }
        };
        let mut evidence = DiskEvidence {
            sightings: self.disks.iter().map(|(&id, watch)| (id, sighting(id, watch))).collect(),
            recorded: self.recorded,
            gives_up_missing: false,
            steady_for: self.now - self.steady_since,
        };
        if let Some(word) = self.settings.given_up_disks.as_ref().filter(|_| self.settled.is_none())
        {
            let needed = record.view.disks.iter().filter(|(_, disk)| disk.vote || disk.in_group());
            let mut missing = needed.filter(|(id, _)| evidence.present(**id).is_none());
            evidence.gives_up_missing = (word.epoch == record.epoch() || self.has_given_up_disks)
                && missing.all(|(id, _)| word.disks.contains(id));
        }
        evidence
    }
}
