//! Who stays, who goes and who comes in.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use conclave_types::{DiskId, Level, Member};

use super::disks::awaits_cold_start;
use super::rules::{Detector, RULES, Rule};
use crate::evidence::{DiskEvidence, Evidence, Limp, Loss, NodeEvidence};
use crate::record::{FORMATTER, Record};
use crate::report::{Contact, Flow, PathHealth};
use crate::view::majority;
use crate::{Reason, Settings, View};

/// Heartbeats that take less are in no queue.
const UNQUEUED: Duration = Duration::from_millis(200);

/// Enough to find the best group after any split into a few sides. Many scattered cuts, as between newcomers
/// that are still meeting, would take for ever, and then a good group will do.
const BRANCHES_MAX: usize = 512;

#[derive(Default)]
pub(super) struct Roll<'a> {
    pub evicted: Vec<Eviction>,
    /// The rule for each of `evicted`.
    pub rules: Vec<(Member, Rule)>,
    pub staying: Vec<&'a NodeEvidence>,
    pub admitted: Vec<&'a NodeEvidence>,
    /// See [`Court::contenders`].
    pub contenders: Vec<&'a NodeEvidence>,
    /// The members, evicted or not, that could do without all the disks that they have lost.
    pub able: Vec<Member>,
}

pub(super) struct Eviction {
    pub member: Member,
    pub reason: Reason,
    pub detection: Duration,
}

pub(super) fn call_roll<'a>(
    base: &Record,
    evidence: &'a Evidence,
    settings: &Settings,
) -> Roll<'a> {
    let court =
        Court { base, evidence, settings, losses: lossy_zones(&base.view, &evidence.disks) };
    let (members, newcomers): (Vec<_>, Vec<_>) =
        evidence.nodes.iter().partition(|node| base.member_with(node.member_info.token).is_some());
    let able = members.iter().filter(|node| court.could_work_alone(node));
    let able = able.map(|node| node.member_info.member).collect();
    let mut roll = Roll { staying: members, able, ..Roll::default() };
    for Detector { rule, timeout, apply } in RULES {
        let Some(timeout) = timeout(settings) else { continue };
        apply(&court, &mut roll, timeout);
        let detected = &roll.evicted[roll.rules.len()..];
        roll.rules.extend(detected.iter().map(|eviction| (eviction.member, rule)));
    }
    roll.contenders = court.contenders(&roll.staying);
    roll.admitted = court.admit(&roll.staying, newcomers);
    roll
}

impl Roll<'_> {
    fn evict_where(&mut self, case: impl Fn(&NodeEvidence) -> Option<(Reason, Duration)>) {
        self.staying.retain(|node| {
            let Some((reason, detection)) = case(node) else { return true };
            self.evicted.push(Eviction { member: node.member_info.member, reason, detection });
            false
        });
    }

    pub fn evict_those_that_leave(&mut self) {
        self.evict_where(|node| {
            node.report.as_ref()?.leaving.then_some((Reason::Left, Duration::ZERO))
        });
    }

    pub fn evict_the_dead(&mut self) {
        self.evict_where(|node| {
            let is_formatter = node.member_info.member.node == FORMATTER;
            let reason = if is_formatter { Reason::Left } else { Reason::Died };
            (node.contact.closed && node.closed_on_disks).then_some((reason, node.contact.silence))
        });
    }
}

/// A queue before the vote disks alone is no fault of the node, however many of the disks those are.
fn is_so_throughout(view: &View, is_so: impl Fn(DiskId) -> bool) -> bool {
    let mut others = view.group().filter(|(_, disk)| !disk.vote).peekable();
    view.group().filter(|&(id, _)| is_so(id)).count() >= majority(view.group().count())
        && (others.peek().is_none() || others.any(|(id, _)| is_so(id)))
}

/// Whether most other members find `disk` quick, and late heartbeats are no excuse for `node`. They are
/// none for a member that all others wait for.
fn is_alone_with(
    node: &NodeEvidence,
    disk: DiskId,
    members: &[&NodeEvidence],
    view: &View,
) -> bool {
    let clear = members.iter().filter(|it| it.disk(disk).path == PathHealth::Clear);
    // When a queue ends, the heartbeats show that sooner than the trial does.
    let Contact { delay, queued, .. } = node.disk(disk);
    let is_queued = view.disks[&disk].vote && (queued || delay >= UNQUEUED);
    2 * clear.count() >= members.len() && (!is_queued || is_pivotal(node))
}

fn is_pivotal(node: &NodeEvidence) -> bool {
    node.report.as_ref().is_some_and(|report| report.pivotal)
}

/// Whether `node` could not go on alone, whichever disks went offline.
fn lacks_a_mirror_set(view: &View, node: &NodeEvidence) -> bool {
    let lacks = |disk: &DiskId| !view.is_online(*disk) || node.disk(*disk).path >= PathHealth::Slow;
    view.mirror_sets.iter().any(|set| set.iter().all(lacks))
}

fn waits_for_blocks(node: &NodeEvidence) -> bool {
    node.report.as_ref().is_some_and(|report| report.doubts_data_paths)
}

fn is_brisk(node: &NodeEvidence) -> bool {
    node.report.as_ref().is_some_and(|report| report.brisk)
}

/// Whether its tasks are not what holds its mesh up: they run at once, or its mesh to some member is quick.
fn keeps_up(node: &NodeEvidence, members: &[&NodeEvidence]) -> bool {
    let is_quick =
        |it: &&NodeEvidence| [node.peer(it).flow, it.peer(node).flow] == [Flow::Quick; 2];
    is_brisk(node) || members.iter().any(is_quick)
}

fn mesh_between(a: &NodeEvidence, b: &NodeEvidence) -> Flow {
    a.peer(b).flow.max(b.peer(a).flow)
}

fn mesh_carries(a: &NodeEvidence, b: &NodeEvidence) -> bool {
    [a.peer(b), b.peer(a)].iter().any(|it| it.queued || it.flow == Flow::Quick)
}

fn is_overloaded(node: &NodeEvidence) -> bool {
    node.report.as_ref().is_none_or(|report| report.overloaded)
}

fn is_clear_for_any(members: &[&NodeEvidence], disk: DiskId) -> bool {
    members.iter().any(|node| node.disk(disk).path == PathHealth::Clear)
}

pub(super) struct Court<'a> {
    base: &'a Record,
    evidence: &'a Evidence,
    settings: &'a Settings,
    /// See [`lossy_zones`].
    losses: BTreeMap<u16, Loss>,
}

/// The worst loss in each zone to most of whose data the judge loses packets, while it loses none to most of the vote disks.
fn lossy_zones(view: &View, disks: &DiskEvidence) -> BTreeMap<u16, Loss> {
    let loss = |disk| disks.sighting(disk).loss;
    let is_sound =
        |disk: &DiskId| disks.sighting(*disk).contact.prompt && loss(*disk) == Loss::Slight;
    if view.zones.is_empty() || view.vote_disks().filter(is_sound).count() < view.vote_majority() {
        return BTreeMap::new();
    }
    let worst = |zone| {
        let losses = Vec::from_iter(view.data_disks_in(zone).map(loss));
        let count = losses.iter().filter(|it| **it >= Loss::Lingering).count();
        Some((zone, losses.iter().copied().max().filter(|_| count >= majority(losses.len()))?))
    };
    let zones = BTreeSet::from_iter(view.disks.keys().map(|disk| view.zone_of(*disk)));
    zones.into_iter().filter_map(worst).collect()
}

impl Court<'_> {
    fn believed(&self, silence: Duration) -> Duration {
        self.evidence.disks.believed(silence)
    }

    pub fn evict_the_silent(&self, roll: &mut Roll<'_>, timeout: Duration) {
        roll.evict_where(|node| {
            let silence = node.contact.silence.min(self.believed(node.vote_silence));
            (silence >= timeout).then_some((Reason::Silent, silence))
        });
    }

    pub fn evict_those_without_votes(&self, roll: &mut Roll<'_>, timeout: Duration) {
        roll.evict_where(|node| {
            let silence = self.believed(node.vote_silence);
            (silence >= timeout).then_some((Reason::CutFromVoteDisks, silence))
        });
    }

    /// The longer of the silences that the two ends of a link report, or what its mesh counts for.
    fn silence_between(&self, a: &NodeEvidence, b: &NodeEvidence, all_keep_up: bool) -> Duration {
        let of_mesh = match mesh_between(a, b) {
            _ if self.is_across_a_lossy_link(a, b) => self.settings.node_timeout,
            Flow::Clogged if all_keep_up => self.settings.node_timeout,
            Flow::Strained if all_keep_up => self.settings.suspicion,
            _ => Duration::ZERO,
        };
        self.believed(a.peer(b).silence.max(b.peer(a).silence).max(of_mesh))
    }

    /// A link between sites that loses many packets is worse than one that is cut, so it counts as that.
    fn is_across_a_lossy_link(&self, a: &NodeEvidence, b: &NodeEvidence) -> bool {
        let zones = [a, b].map(|it| self.base.view.zones.of_node(it.member_info.member.node));
        zones[0] != zones[1]
            && (a.peer(b).lossy || b.peer(a).lossy)
            && zones.iter().any(|zone| self.losses.get(zone) == Some(&Loss::Heavy))
    }

    /// Whether a node has fallen silent everywhere, and only after any link that has timed out. It
    /// will soon either be back or have timed out itself.
    fn has_a_hiccup(&self, node: &NodeEvidence) -> bool {
        let Settings { suspicion, node_timeout, .. } = self.settings;
        let silences = [node.contact.silence, node.vote_silence];
        silences.iter().all(|it| (*suspicion / 2..*node_timeout - *suspicion / 4).contains(it))
    }

    fn has_votes(&self, node: &NodeEvidence) -> bool {
        self.believed(node.vote_silence) < self.settings.suspicion
    }

    /// While a pivotal member is silent nothing gets done, so waiting for it gains little. The others
    /// must all be well, and the outcome that which the ordinary timeouts would come to.
    pub fn evict_the_silent_pivot(&self, roll: &mut Roll<'_>, limit: Duration) {
        let members = roll.staying.clone();
        roll.evict_where(|pivot| {
            let silence = self.believed(pivot.contact.silence).min(self.evidence.alert_for);
            pivot.report.as_ref().filter(|report| report.pivotal && silence >= limit)?;
            let others =
                || members.iter().filter(|it| it.member_info.token != pivot.member_info.token);
            let is_witness = |node: &&NodeEvidence| {
                let worst_link = others().map(|other| node.peer(other).silence).max();
                let own_silence = node.contact.silence.max(node.vote_silence);
                own_silence.max(worst_link.unwrap_or_default()) < limit / 2
                    && node.peer(pivot).silence >= limit / 2
            };
            let is_silent_on_disks = pivot.vote_silence >= limit / 2;
            // Of two that both reach the disks, the lower number stays, whichever is pivotal.
            // Nor do numbers decide if only it reaches all the data, and so soon the others' disks do not count as lost.
            let could_work = |node: &NodeEvidence| {
                self.could_do_with(|disk| {
                    !node.disk(disk).closed && node.disk(disk).silence < limit / 2
                })
            };
            let is_outnumbered = others().count() > 1
                && !self.minds_zones()
                && (others().all(|it| could_work(it)) || !could_work(pivot));
            let reason = if is_silent_on_disks { Reason::Silent } else { Reason::Partitioned };
            (others().all(is_witness) && (is_silent_on_disks || is_outnumbered))
                .then_some((reason, silence))
        });
    }

    /// If some link between members has timed out, keeps only the best group that is whole.
    pub fn settle_split(&self, roll: &mut Roll<'_>, timeout: Duration) {
        let members =
            Vec::from_iter(roll.staying.iter().copied().filter(|it| !self.has_a_hiccup(it)));
        // One that lags has a slow mesh to all, and would tip the balance against its own side.
        let all_keep_up = roll.staying.iter().all(|node| keeps_up(node, &roll.staying));
        let silence_between = |a: &_, b: &_| self.silence_between(a, b, all_keep_up);
        let worst_link = |node: &NodeEvidence| {
            let silences = members.iter().map(|other| silence_between(node, other));
            silences.max().unwrap_or_default()
        };
        if members.iter().all(|node| worst_link(node) < timeout) {
            return;
        }
        let linked = |a: &_, b: &_| silence_between(a, b) < self.settings.suspicion;
        let survivors = self.best_group(members.clone(), &linked);
        roll.evict_where(|node| {
            let survives =
                survivors.iter().any(|other| other.member_info.token == node.member_info.token);
            let reason = if self.has_votes(node) { Reason::Partitioned } else { Reason::Silent };
            (!survives && !self.has_a_hiccup(node)).then(|| (reason, worst_link(node)))
        });
    }

    /// Beside a member that lags, a slow mesh proves little. But one that is clogged between two which do run
    /// costs either its vote slot, and the rest can say which: the one whose mesh brings them nothing, while the
    /// other's does. That is true of one member at most.
    pub fn evict_the_meshless(&self, roll: &mut Roll<'_>, waited: Duration) {
        let members = roll.staying.clone();
        if members.len() < 3 || self.believed(waited) < waited {
            return;
        }
        roll.evict_where(|node| {
            let others =
                || members.iter().filter(|it| it.member_info.token != node.member_info.token);
            let is_witness = |witness: &&NodeEvidence| {
                // Its tasks answer probes, but its own leave from the thread of its heartbeats.
                let is_no_mere_lag = !is_overloaded(node)
                    || is_brisk(witness) && node.peer(witness).flow == Flow::Clogged;
                keeps_up(witness, &members)
                    && mesh_between(node, witness) == Flow::Clogged
                    && is_no_mere_lag
                    && others().all(|it| {
                        it.member_info.token == witness.member_info.token
                            || mesh_carries(witness, it)
                    })
            };
            (!others().any(|it| mesh_carries(node, it)) && others().any(is_witness))
                .then_some((Reason::Partitioned, waited))
        });
    }

    /// The best of the groups in which every pair is `linked`: the one with the most nodes that
    /// reach the vote disks, and of those the one with the lowest such node.
    fn best_group<'n>(
        &self,
        nodes: Vec<&'n NodeEvidence>,
        linked: &impl Fn(&NodeEvidence, &NodeEvidence) -> bool,
    ) -> Vec<&'n NodeEvidence> {
        let agree = |a: &NodeEvidence, b: &NodeEvidence| std::ptr::eq(a, b) || linked(a, b);
        let conflicts = Vec::from_iter(
            nodes.iter().map(|a| Vec::from_iter(nodes.iter().map(|b| !agree(a, b)))),
        );
        let (mut open, mut whole) = (vec![Vec::from_iter(0..nodes.len())], Vec::new());
        let mut branches = 0;
        while let Some(group) = open.pop() {
            let count = |node: usize| group.iter().filter(|&&it| conflicts[node][it]).count();
            let pivot = group.iter().copied().max_by_key(|&node| count(node));
            let Some(pivot) = pivot.filter(|&node| count(node) > 0) else {
                whole.push(Vec::from_iter(group.iter().map(|&it| nodes[it])));
                continue;
            };
            // The best group either lacks the pivot, or lacks all that are cut from it.
            open.push(group.iter().copied().filter(|&it| it != pivot).collect());
            if branches < BRANCHES_MAX {
                open.push(group.iter().copied().filter(|&it| !conflicts[pivot][it]).collect());
                branches += 1;
            }
        }
        whole
            .into_iter()
            .max_by_key(|group| self.merit(group))
            .expect("every search ends in a group")
    }

    fn merit(&self, group: &[&NodeEvidence]) -> impl Ord + use<> {
        let all: Vec<_> = group.iter().map(|node| node.member_info.member).collect();
        let voting = group.iter().filter(|node| self.has_votes(node));
        let voting: Vec<_> = voting.map(|node| node.member_info.member).collect();
        let has_all_it_needs =
            self.minds_disks() && group.iter().all(|it| self.could_work_alone(it));
        (has_all_it_needs, voting.len(), Reverse(voting), all.len(), Reverse(all))
    }

    /// A split may take disks along, so the larger side may be unable to work.
    fn minds_disks(&self) -> bool {
        !self.evidence.ignores_zones
    }

    fn minds_zones(&self) -> bool {
        !self.base.view.zones.is_empty() && self.minds_disks()
    }

    /// Whether every disk that `node` has lost could go offline.
    fn could_work_alone(&self, node: &NodeEvidence) -> bool {
        self.has_votes(node) && self.could_do_with(|disk| !node.disk(disk).is_lost(self.settings))
    }

    fn could_do_with(&self, reaches: impl Fn(DiskId) -> bool) -> bool {
        let view = &self.base.view;
        view.group().all(|(id, _)| reaches(id) || view.is_covered(id, &reaches))
    }

    /// The members that may yet win a split, so that the disks which they reach must stay for now.
    fn contenders<'n>(&self, members: &[&'n NodeEvidence]) -> Vec<&'n NodeEvidence> {
        let voting =
            || members.iter().copied().filter(|it| self.minds_disks() && self.has_votes(it));
        let is_cut = |a, b| self.silence_between(a, b, false) >= self.settings.suspicion;
        let is_split = voting().any(|a| voting().any(|b| is_cut(a, b)));
        voting().filter(|_| is_split).collect()
    }

    pub fn evict_those_cut_from_a_disk(&self, roll: &mut Roll<'_>, timeout: Duration) {
        roll.evict_where(|node| self.cut_from_disk(node, timeout).filter(|_| self.has_votes(node)));
    }

    /// A member that cannot reach a disk which the judge reaches. Had most members lost the disk,
    /// it would have gone offline long before, unless its data is nowhere else.
    fn cut_from_disk(&self, node: &NodeEvidence, timeout: Duration) -> Option<(Reason, Duration)> {
        self.base.view.group().find_map(|(disk, _)| {
            // When a disk returns, the judge may merely be the first to notice.
            let reached_for = self.evidence.disks.sighting(disk).reached_for;
            let silence = self.believed(node.disk(disk).silence).min(reached_for);
            let limit = match awaits_cold_start(&self.base.view, &self.evidence.disks, disk) {
                true => self.settings.suspicion,
                false => timeout,
            };
            (silence >= limit).then_some((Reason::CutFromDisk(disk), silence))
        })
    }

    /// A member that has no quick way to most disks, while another has had one to each of those all along.
    /// That cannot be the fault of one disk, so there is no need to wait and see whether that goes.
    pub fn evict_the_clogged(&self, roll: &mut Roll<'_>, waited: Duration) {
        let (members, view) = (roll.staying.clone(), &self.base.view);
        roll.evict_where(|node| {
            let is_clogged = |disk| node.disk(disk).flow == Flow::Clogged;
            let is_witness = |other: &&NodeEvidence| {
                is_so_throughout(view, |it| is_clogged(it) && other.disk(it).flow == Flow::Quick)
            };
            let (disk, _) = view.group().find(|&(disk, _)| is_clogged(disk))?;
            (waits_for_blocks(node)
                && self.believed(waited) == waited
                && members.iter().any(is_witness))
            .then_some((Reason::CutFromDisk(disk), waited))
        });
    }

    /// A member that has no way to a disk, while most members have had a quick one to every disk all along.
    /// Had that disk been at fault, they would have noticed by now. Late heartbeats are an excuse.
    pub fn evict_those_that_miss_a_disk(&self, roll: &mut Roll<'_>, waited: Duration) {
        let (members, view) = (roll.staying.clone(), &self.base.view);
        let online = || view.group().map(|(id, _)| id).filter(|&id| view.is_online(id));
        let is_witness =
            |it: &&NodeEvidence| online().all(|disk| it.disk(disk).flow < Flow::Strained);
        let witnesses = Vec::from_iter(members.iter().copied().filter(is_witness));
        roll.evict_where(|node| {
            let is_missed = |&disk: &DiskId| {
                let Contact { flow, path, queued, .. } = node.disk(disk);
                let quick = witnesses.iter().filter(|it| it.disk(disk).flow == Flow::Quick);
                flow == Flow::Clogged
                    && path.is_troubled()
                    && !(queued && view.disks[&disk].vote)
                    && 2 * quick.count() >= members.len()
            };
            let disk = online().find(is_missed)?;
            (waits_for_blocks(node) && self.believed(waited) == waited)
                .then_some((Reason::CutFromDisk(disk), waited))
        });
    }

    /// A member whose blocks wait, and whose data paths are far worse than another's, holds up all. Had
    /// most members lost a disk's path, that would have gone offline by now, if it could.
    pub fn evict_those_without_blocks(&self, roll: &mut Roll<'_>, waited: Duration) {
        let (members, view) = (roll.staying.clone(), &self.base.view);
        let is_sick = |node: &NodeEvidence, disk| match node.disk(disk).path {
            PathHealth::Cut => true,
            PathHealth::Slow => {
                is_so_throughout(view, |it| node.disk(it).path >= PathHealth::Slow)
                    || is_alone_with(node, disk, &members, view)
            }
            _ => false,
        };
        let is_held_up = |node: &NodeEvidence| {
            waits_for_blocks(node)
                && view.group().any(|(it, _)| is_sick(node, it) && is_clear_for_any(&members, it))
        };
        // Members that each wait for a disk of their own must not all go, nor all stay. The best
        // stays, and its word then puts its disk out.
        let is_better = |other: &NodeEvidence, node: &NodeEvidence, disk| {
            let handicap =
                |it| (lacks_a_mirror_set(view, it), is_held_up(it), it.member_info.member);
            other.disk(disk).path == PathHealth::Clear && handicap(other) < handicap(node)
        };
        roll.evict_where(|node| {
            if !waits_for_blocks(node) || self.believed(waited) < waited {
                return None;
            }
            let mut lacking =
                view.group().map(|(disk, _)| disk).filter(|&disk| is_sick(node, disk));
            let disk =
                lacking.find(|&disk| members.iter().any(|other| is_better(other, node, disk)))?;
            Some((Reason::CutFromDisk(disk), waited))
        });
    }

    /// Only while some of the members that stay are well.
    pub fn evict_the_slow(&self, roll: &mut Roll<'_>, patience: Duration) {
        let limping = roll.staying.iter().filter(|node| node.limp.is_some()).count();
        if limping < roll.staying.len() {
            roll.evict_where(|node| {
                let Limp { slowness, lasted } = node.limp?;
                let is_lasting = self.believed(lasted) >= patience;
                is_lasting.then_some((Reason::Slow(slowness), lasted))
            });
        }
    }

    fn admit<'n>(
        &self,
        members: &[&NodeEvidence],
        mut newcomers: Vec<&'n NodeEvidence>,
    ) -> Vec<&'n NodeEvidence> {
        // A join that interrupts another, or the recovery of a cold start, has every log read again.
        if members.iter().any(|it| it.report.as_ref().is_some_and(|report| report.opening)) {
            return Vec::new();
        }
        let in_touch = |a: &NodeEvidence, b: &NodeEvidence| a.peer(b).prompt && b.peer(a).prompt;
        newcomers.retain(|node| {
            let is_other = |member: &NodeEvidence| {
                member.member_info.member.node != node.member_info.member.node
            };
            // A sick cluster is better than none.
            let zone = self.base.view.zones.of_node(node.member_info.member.node);
            let is_well = node.limp.is_none()
                && !self.losses.contains_key(&zone)
                && !node.is_resting
                && self.has_paths(node, members);
            self.is_fit(node)
                && (is_well || members.is_empty())
                && (members.is_empty() || self.has_seen_the_disks_of(node))
                && members.iter().all(|it| is_other(it) && in_touch(node, it))
        });
        let go_together = |a: &NodeEvidence, b: &NodeEvidence| {
            a.member_info.member.node != b.member_info.member.node && in_touch(a, b)
        };
        let group = self.best_group(newcomers, &go_together);
        if members.is_empty() && !self.may_found(group.len()) { Vec::new() } else { group }
    }

    /// Whether the mesh works both ways between a newcomer and every member, and its blocks get to every
    /// disk that theirs do.
    fn has_paths(&self, node: &NodeEvidence, members: &[&NodeEvidence]) -> bool {
        let has_answered =
            |path: PathHealth| path.works() || matches!(path, PathHealth::Late | PathHealth::Slow);
        let is_meshed = |member: &&NodeEvidence| {
            let is_strained =
                mesh_between(node, member) >= Flow::Strained && is_brisk(node) && is_brisk(member);
            has_answered(node.peer(member).path)
                && has_answered(member.peer(node).path)
                && !is_strained
        };
        let is_no_worse = |(disk, _)| {
            let is_troubled = |member: &&NodeEvidence| member.disk(disk).path.is_troubled();
            node.disk(disk).path.works()
                || !self.evidence.disks.sighting(disk).contact.prompt
                || members.iter().any(is_troubled)
        };
        let may_be_far_quicker = |member: &&NodeEvidence| {
            is_so_throughout(&self.base.view, |disk| {
                node.disk(disk).flow >= Flow::Strained && member.disk(disk).flow <= Flow::Quick
            })
        };
        members.iter().all(is_meshed)
            && self.base.view.group().all(is_no_worse)
            && !members.iter().any(may_be_far_quicker)
    }

    /// Whether a newcomer asks for the right life, and could work if it were let in.
    fn is_fit(&self, node: &NodeEvidence) -> bool {
        let Some(report) = &node.report else { return false };
        let member = node.member_info.member;
        let sees_what_we_see = |(disk, _)| {
            report.disk(disk).prompt || !self.evidence.disks.sighting(disk).contact.prompt
        };
        let votes = self.base.view.vote_disks().filter(|&disk| report.disk(disk).prompt);
        // A finished format may be decided but on no disk, and then only a formatter can learn of it.
        let is_its_time = match member.node {
            node if self.base.view.level < Level::OLDEST => node == FORMATTER,
            FORMATTER => self.base.view.control.node == FORMATTER,
            _ => self.base.formatted,
        };
        member == self.base.next_life(member.node)
            && is_its_time
            && node.member_info.newest_level >= self.base.view.level
            && !report.leaving
            && node.contact.prompt
            && votes.count() >= self.base.view.vote_majority()
            && self.base.view.group().all(sees_what_we_see)
    }

    /// Whether each disk that the newcomer reaches has answered the judge since it came. A judge that has
    /// just been cut from restarted mirrors would otherwise admit the others as fast as they can resign.
    fn has_seen_the_disks_of(&self, node: &NodeEvidence) -> bool {
        let mut reached = self.base.view.group().filter(|&(disk, _)| node.disk(disk).prompt);
        reached.all(|(disk, _)| self.evidence.disks.sighting(disk).answer_age <= node.known_for)
    }

    /// A cold start waits for nodes and disks that may be on their way, to need only one epoch.
    fn may_found(&self, founders: usize) -> bool {
        let is_awaited = |(disk, _)| self.evidence.disks.is_awaited(disk, self.settings);
        let founding_wait = self.settings.founding_wait;
        let has_just_gone =
            |it: &NodeEvidence| it.contact.closed && it.contact.silence < founding_wait;
        let has_waited = founders >= self.evidence.expected_nodes
            || self.evidence.disks.steady_for >= founding_wait
                && !self.evidence.nodes.iter().any(has_just_gone);
        has_waited && !self.base.view.group().any(is_awaited)
    }
}
