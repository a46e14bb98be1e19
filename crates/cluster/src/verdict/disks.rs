//! Which disks leave the group, and how those that return or restart are taken back.

use std::time::Duration;

use conclave_disk::Stamp;
use conclave_types::DiskId;

use crate::evidence::{Condition, DiskEvidence, Loss, NodeEvidence, Shown, Sighting};
use crate::record::Record;
use crate::report::PathHealth;
use crate::view::majority;
use crate::{Behind, Disk, DiskEvent, DiskState, Settings, View};

/// A failed disk's rest doubles at most this often.
const REST_DOUBLINGS: u8 = 6;

pub(super) struct Move {
    disk: DiskId,
    state: DiskState,
    event: DiskEvent,
    /// What the disk shows, if it is taken back.
    shown: Option<Shown>,
}

impl Move {
    pub fn takes_a_disk(&self) -> bool {
        self.state == DiskState::Offline
    }

    pub fn takes_a_disk_from(&self, node: &NodeEvidence, settings: &Settings) -> bool {
        self.takes_a_disk() && !node.disk(self.disk).is_lost(settings)
    }

    pub fn apply(self, draft: &mut Record) {
        let entry = draft.move_disk(self.disk, self.state, self.event);
        let Some(shown) = self.shown else { return };
        if entry.boot != shown.boot {
            (entry.boot, entry.held, entry.capacity) = (shown.boot, shown.stamp, shown.capacity);
            if let Some(Behind { lowest_stamp, .. }) = &mut entry.behind {
                *lowest_stamp = Some(lowest_stamp.unwrap_or(shown.stamp).min(shown.stamp));
            }
            if !shown.device_failed {
                entry.failures = 0;
            }
        }
    }
}

pub(super) fn review(
    base: &Record,
    evidence: &DiskEvidence,
    members: &[&NodeEvidence],
    settings: &Settings,
) -> Vec<Move> {
    let view = &base.view;
    let mut review = Review { view, evidence, members, settings, moves: Vec::new() };
    // What becomes of a restarted disk depends on its mirrors, so they are heard out first.
    let all_heard = !view.group().any(|(id, _)| evidence.is_awaited(id, settings));
    for (&id, disk) in &view.disks {
        let outcome = match evidence.condition(id, disk) {
            None => review.absent(id, disk).or_else(|| review.died_on_trial(id, disk)),
            Some(_) if !disk.in_group() && has_parted(base, evidence, id) => None,
            Some(condition) if !disk.in_group() => review.returned(id, disk, condition),
            Some(Condition::Unchanged) => review
                .unfenced(id)
                .or_else(|| review.went_with_a_pivot(base, id))
                .or_else(|| review.stalled(id))
                .or_else(|| review.takes_no_blocks(id))
                .or_else(|| review.loses_packets(id)),
            Some(condition) if all_heard && knows_stamps_before(base, evidence, id) => {
                review.restarted(id, disk, condition)
            }
            Some(_) => None,
        };
        if let Some((state, event)) = outcome {
            let shown = evidence.present(id).filter(|_| state != DiskState::Offline);
            review.moves.push(Move { disk: id, state, event, shown });
        }
    }
    review.moves
}

fn has_parted(base: &Record, evidence: &DiskEvidence, disk: DiskId) -> bool {
    evidence.present(disk).is_some_and(|shown| base.lineage.has_given_up(shown.recorded))
}

/// The highest stamp that any disk can have recorded in the epoch of `view`, if the restarted disks show
/// it: they held every such stamp, and at most one failure group of them is an old copy.
pub(super) fn last_stamp(view: &View, evidence: &DiskEvidence) -> Option<Stamp> {
    let restarted = || {
        view.group()
            .filter(|&(id, disk)| evidence.condition(id, disk) == Some(Condition::Restarted))
    };
    let (_, first) = restarted().next()?;
    let shown = restarted().filter_map(|(id, _)| evidence.present(id)).map(|shown| shown.stamp);
    shown.max().filter(|_| restarted().any(|(_, disk)| disk.failure_group != first.failure_group))
}

/// Whether the judge can know every stamp that was recorded before `restarted` came back.
///
/// The ballot normally sees to that, as its voters are the disks that record stamps. But just after
/// the votes have moved, the last stamps may be on the former vote disks alone.
fn knows_stamps_before(base: &Record, evidence: &DiskEvidence, restarted: DiskId) -> bool {
    let (former, met_for) = (&base.former_vote_disks, evidence.sighting(restarted).met_for);
    let asked_since = |disk: &&DiskId| {
        let is_asked = **disk == restarted || evidence.sighting(**disk).answer_age <= met_for;
        is_asked && evidence.present(**disk).is_some()
    };
    former.is_empty()
        || evidence.recorded.epoch >= base.epoch()
        || former.iter().filter(asked_since).count() >= majority(former.len())
}

/// Whether a disk with mirrored data stays online through a restart, and `node` does not say that it has all its writes.
///
/// It may have lost those since the last stamp, and no mirror has kept running to repair it from.
/// They are in the logs, but only a cold start replays every log onto every copy.
pub(super) fn reopens_a_mirror_unvouched(view: &View, moves: &[Move], node: &NodeEvidence) -> bool {
    let is_vouched_for = |it: &Move| {
        let intact = node.report.as_ref().and_then(|report| report.intact_disks.get(&it.disk));
        intact.is_some_and(|boot| it.shown.is_some_and(|shown| shown.boot == *boot))
    };
    reopened_mirrors(view, moves).any(|it| !is_vouched_for(it))
}

/// For how long the judge has known of the last such restart, vouched for or not.
pub(super) fn reopened_for(
    view: &View,
    moves: &[Move],
    evidence: &DiskEvidence,
) -> Option<Duration> {
    reopened_mirrors(view, moves).map(|it| evidence.sighting(it.disk).met_for).min()
}

fn reopened_mirrors<'a>(view: &View, moves: &'a [Move]) -> impl Iterator<Item = &'a Move> {
    moves.iter().filter(|it| it.event == DiskEvent::Reopened && view.is_mirrored(it.disk))
}

/// Whether `disk` has restarted with no mirror of it seen to have kept running. A member that cannot see it
/// cannot vouch for it either, so it must go, and the others with it.
pub(super) fn awaits_cold_start(view: &View, evidence: &DiskEvidence, disk: DiskId) -> bool {
    let condition = |id| evidence.condition(id, &view.disks[&id]);
    condition(disk) == Some(Condition::Restarted)
        && !view.has_mirrors(disk, |mirror| condition(mirror) == Some(Condition::Unchanged))
}

/// Whether a disk that the judge has lost would still be in the group after `moves`.
pub(super) fn keeps_a_lost_disk(
    view: &View,
    evidence: &DiskEvidence,
    moves: &[Move],
    settings: &Settings,
) -> bool {
    let leaves = |id| moves.iter().any(|it| it.disk == id && it.state == DiskState::Offline);
    view.group().any(|(id, _)| evidence.sighting(id).contact.is_lost(settings) && !leaves(id))
}

struct Review<'a> {
    view: &'a View,
    evidence: &'a DiskEvidence,
    members: &'a [&'a NodeEvidence],
    settings: &'a Settings,
    moves: Vec<Move>,
}

type Outcome = Option<(DiskState, DiskEvent)>;

impl Review<'_> {
    fn absent(&self, id: DiskId, disk: &Disk) -> Outcome {
        let contact = self.evidence.sighting(id).contact;
        let silence = self.evidence.believed(contact.silence);
        let may_go = if silence >= self.settings.disk_timeout {
            // A mirror with a longer allowance may have fallen silent at the same moment.
            let since_fault = silence
                .max(self.evidence.sighting(id).answer_age)
                .saturating_sub(self.settings.suspicion / 2);
            self.has_sound_mirrors(id) && self.mirrors_heard_within(id, since_fault)
        } else {
            let died = contact.closed && silence >= self.settings.closed_disk_timeout;
            let since_death = silence.saturating_sub(self.settings.poll_period);
            died && self.has_unchanged_mirrors(id) && self.mirrors_heard_within(id, since_death)
        };
        let event = if contact.closed { DiskEvent::Died } else { DiskEvent::Silent };
        (disk.in_group() && may_go && self.is_lost_to_most(id))
            .then_some((DiskState::Offline, event))
    }

    /// Behind late heartbeats, a disk that has died goes as soon as one that has paused would.
    fn died_on_trial(&self, id: DiskId, disk: &Disk) -> Outcome {
        let has_died = disk.in_group() && self.evidence.sighting(id).contact.closed;
        self.takes_no_blocks(id).filter(|_| has_died).map(|(state, _)| (state, DiskEvent::Died))
    }

    /// Members that are cut from the vote disks have no say: they are about to go themselves.
    fn is_lost_to_most(&self, id: DiskId) -> bool {
        let suspicion = self.settings.suspicion;
        let witnesses = self.members.iter().filter(|node| node.vote_silence < suspicion);
        let contacts = witnesses.clone().map(|node| node.disk(id));
        let lost = contacts.filter(|contact| contact.is_lost(self.settings));
        lost.count() >= majority(witnesses.count())
    }

    /// A disk whose device hangs still answers from memory, and would hold up the epoch for ever.
    fn unfenced(&self, id: DiskId) -> Outcome {
        let waited = self.evidence.believed(self.evidence.sighting(id).unfenced_for);
        (waited >= self.settings.disk_timeout && self.has_sound_mirrors(id))
            .then_some((DiskState::Offline, DiskEvent::Unfenced))
    }

    /// An eviction takes effect only once every disk is fenced. So a pivotal member's early one would gain nothing, if the
    /// disks of its machine were given their full time.
    fn went_with_a_pivot(&self, base: &Record, id: DiskId) -> Outcome {
        let (limit, sighting) = (self.settings.pivot_timeout?, self.evidence.sighting(id));
        let mut unsettled =
            base.history.iter().filter(|it| it.epoch > self.evidence.recorded.epoch);
        let silence = self.evidence.believed(sighting.contact.silence);
        let missing = self.members.iter().filter(|node| node.disk(id).silence >= limit / 2);
        (silence >= limit * 2 / 3
            && self.shown(id).epoch < base.epoch()
            && unsettled.any(|it| it.early_eviction(self.settings.node_timeout).is_some())
            && missing.count() >= majority(self.members.len())
            && self.has_unchanged_mirrors(id)
            && self.mirrors_heard_within(id, limit / 2))
        .then_some((DiskState::Offline, DiskEvent::Silent))
    }

    /// It would also hold up every write. If its mirrors are slow too, the fault is not its own.
    fn stalled(&self, id: DiskId) -> Outcome {
        let stalled_for = |disk| self.shown(disk).stalled_for;
        (self.evidence.believed(stalled_for(id)) >= self.settings.disk_timeout
            && self.mirrors(id).all(|mirror| stalled_for(mirror) < self.settings.suspicion)
            && self.has_unchanged_mirrors(id))
        .then_some((DiskState::Offline, DiskEvent::Failed))
    }

    /// It answers heartbeats, but the blocks of most members get nowhere, or take it alone seconds.
    /// Members that have trouble with most disks have no say.
    fn takes_no_blocks(&self, id: DiskId) -> Outcome {
        let worst =
            if self.evidence.sighting(id).straggles { PathHealth::Slow } else { PathHealth::Lost };
        let lacks = |disk, worst| {
            let witnesses =
                self.members.iter().filter(|it| !it.has_mostly(self.view, PathHealth::is_troubled));
            let lacking = witnesses.clone().filter(|node| node.disk(disk).path >= worst);
            lacking.count() >= majority(witnesses.count())
        };
        (self.evidence.sighting(id).contact.path >= worst
            && lacks(id, worst)
            && !self.mirrors(id).any(|mirror| lacks(mirror, PathHealth::Late))
            && self.has_unchanged_mirrors(id))
        .then_some((DiskState::Offline, DiskEvent::Failed))
    }

    /// Every stamp and mark waits for it through the network's timeouts. So may all the disks of a site, once its instances have gone.
    fn loses_packets(&self, id: DiskId) -> Outcome {
        let finds_it_so = |node: &&NodeEvidence| {
            let contact = node.disk(id);
            contact.lossy || !contact.prompt || contact.delay >= self.settings.beat_period
        };
        (self.evidence.sighting(id).loss == Loss::Heavy
            && self.members.iter().all(finds_it_so)
            && !self.members.iter().any(|node| self.mirrors(id).any(|it| node.disk(it).lossy))
            && self.is_covered_without_losses(id)
            && self.has_unchanged_mirrors(id))
        .then_some((DiskState::Offline, DiskEvent::Failed))
    }

    /// Whether the judge has sound links to most vote disks, and to enough disks to stand in for `id`.
    fn is_covered_without_losses(&self, id: DiskId) -> bool {
        let is_sound = |disk| {
            let Sighting { contact, loss, .. } = self.evidence.sighting(disk);
            contact.prompt && !contact.lossy && loss == Loss::Slight
        };
        let is_online = |disk: &DiskId| self.view.is_online(*disk) && is_sound(*disk);
        self.view.vote_disks().filter(is_online).count() >= self.view.vote_majority()
            && self.mirrors(id).all(|mirror| is_online(&mirror))
            && self.view.is_covered(id, is_sound)
    }

    fn shown(&self, id: DiskId) -> Shown {
        self.evidence.present(id).unwrap_or_default()
    }

    /// A smaller device has been put in its place. Extents of any file may lie beyond the end of that.
    fn has_shrunk(&self, id: DiskId, disk: &Disk) -> bool {
        self.shown(id).capacity < disk.capacity
    }

    fn returned(&self, id: DiskId, disk: &Disk, condition: Condition) -> Outcome {
        if self.shown(id).stalled_for >= self.settings.suspicion
            || self.evidence.sighting(id).straggles
            || self.evidence.sighting(id).loss >= Loss::Lingering
                && self.is_covered_without_losses(id)
            || self.has_shrunk(id, disk)
        {
            return None;
        }
        // An allowance that grows makes an old answer count again, perhaps from a server that is gone.
        let Sighting { answer_age, unchanged_for, .. } = self.evidence.sighting(id);
        if condition == Condition::Unchanged && answer_age > unchanged_for {
            return None;
        }
        let same_server = condition == Condition::Unchanged || self.shown(id).device_failed;
        if same_server && disk.failures > 0 {
            let rest =
                self.settings.failed_disk_rest * (1 << (disk.failures - 1).min(REST_DOUBLINGS));
            if unchanged_for < rest || self.evidence.sighting(id).is_unproven {
                return None;
            }
        }
        let rolled_back = condition == Condition::RolledBack;
        let event = if rolled_back { DiskEvent::RolledBack } else { DiskEvent::Returned };
        let all_reach_it = self.members.iter().all(|node| node.disk(id).prompt);
        all_reach_it.then_some((DiskState::Resyncing, event))
    }

    fn restarted(&self, id: DiskId, disk: &Disk, condition: Condition) -> Outcome {
        if !self.mirrors_heard_within(id, self.evidence.sighting(id).met_for) {
            return None;
        }
        if condition == Condition::RolledBack {
            // Without a sound mirror it is left untouched: its right contents may yet be put back.
            return self.has_sound_mirrors(id).then_some(match self.has_shrunk(id, disk) {
                true => (DiskState::Offline, DiskEvent::Failed),
                false => (DiskState::Resyncing, DiskEvent::RolledBack),
            });
        }
        if self.shown(id).device_failed && self.has_unchanged_mirrors(id) && self.is_mirrored(id) {
            // Taken back at once, it would fail that fence too, and so on without end.
            return Some((DiskState::Offline, DiskEvent::Failed));
        }
        let is_unchanged = |mirror| self.covers(mirror, |it| it == Condition::Unchanged);
        let may_resync = disk.state == DiskState::Resyncing || self.is_mirrored(id);
        if may_resync && self.has_unchanged_mirrors(id) {
            Some((DiskState::Resyncing, DiskEvent::Restarted))
        } else if disk.state == DiskState::Resyncing
            || may_resync && self.view.is_mirrored(id) && self.view.has_mirrors(id, is_unchanged)
        {
            Some((DiskState::Resyncing, DiskEvent::RestartedInVoteSlot))
        } else {
            Some((DiskState::Online, DiskEvent::Reopened))
        }
    }

    fn mirrors(&self, id: DiskId) -> impl Iterator<Item = DiskId> {
        let sets = self.view.mirror_sets.iter().filter(move |set| set.contains(&id));
        sets.flatten().copied().filter(move |&mirror| mirror != id)
    }

    fn is_mirrored(&self, id: DiskId) -> bool {
        self.mirrors(id).next().is_some() || self.view.keeps_logs(id)
    }

    /// Mirrors often fail together, so one that seems well must have been asked since the fault.
    fn mirrors_heard_within(&self, id: DiskId, age: Duration) -> bool {
        self.mirrors(id).all(|mirror| {
            let condition = self.evidence.condition(mirror, &self.view.disks[&mirror]);
            condition != Some(Condition::Unchanged)
                || self.evidence.sighting(mirror).answer_age <= age
        })
    }

    fn has_unchanged_mirrors(&self, id: DiskId) -> bool {
        self.is_covered(id, |condition| condition == Condition::Unchanged)
    }

    fn has_sound_mirrors(&self, id: DiskId) -> bool {
        self.is_covered(id, |condition| condition != Condition::RolledBack)
    }

    /// Whether the data of `id` stays readable without it. Only a mirror that is answering counts:
    /// trading one silent disk for another gains nothing, and may throw away the one that returns.
    fn is_covered(&self, id: DiskId, is_good: impl Fn(Condition) -> bool) -> bool {
        let covers = |mirror| self.covers(mirror, &is_good);
        // Two vote slots can refill the others. That is better than to wait for what will not come back.
        let is_lost = match self.evidence.condition(id, &self.view.disks[&id]) {
            None => self.evidence.gives_up_missing,
            Some(condition) => condition == Condition::RolledBack,
        };
        let vote_slots_needed = if is_lost { 2 } else { self.view.vote_majority() };
        let keeps_vote_slot = |other| {
            let is_kept =
                |it: &Move| it.disk == other && it.event == DiskEvent::RestartedInVoteSlot;
            covers(other) || is_good(Condition::Restarted) && self.moves.iter().any(is_kept)
        };
        let is_spare = self.view.can_spare_vote_slot(id, vote_slots_needed, keeps_vote_slot)
            || is_lost && self.may_trust_one_group(keeps_vote_slot);
        self.view.has_mirrors(id, covers) && is_spare
    }

    /// Whether the vote slots that are `sound` may refill all others, even if they are in one failure group. At most one
    /// group lies, so that is safe if another is seen to have gone back. A blank disk proves nothing: it takes the operator's word.
    fn may_trust_one_group(&self, sound: impl Fn(DiskId) -> bool) -> bool {
        let Self { view, evidence, .. } = self;
        let is_replaced =
            |id| evidence.condition(id, &view.disks[&id]) == Some(Condition::RolledBack);
        let online = view.vote_disks().filter(|&id| view.has_online_vote_slot(id));
        let (kept, lost): (Vec<_>, Vec<_>) = online.partition(|&id| sound(id));
        let group = |id| view.disks[&id].failure_group;
        let is_the_liar = |id| {
            let has_gone_back = is_replaced(id) && self.shown(id).stamp > Stamp::default();
            has_gone_back && kept.iter().all(|&other| group(other) != group(id))
        };
        let is_proven = lost.into_iter().all(is_replaced) && view.vote_disks().any(is_the_liar);
        !kept.is_empty() && (is_proven || evidence.gives_up_missing)
    }

    fn covers(&self, mirror: DiskId, is_good: impl Fn(Condition) -> bool) -> bool {
        let leaves = |it: &Move| it.disk == mirror && it.state != DiskState::Online;
        let condition = self.evidence.condition(mirror, &self.view.disks[&mirror]);
        condition.is_some_and(is_good) && !self.moves.iter().any(leaves)
    }
}
