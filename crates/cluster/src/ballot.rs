//! Deciding one epoch: Paxos, with the vote disks as acceptors. Nothing here does I/O.
//!
//! The vote disks of epoch *e* decide epoch *e* + 1. Paxos assumes that an acceptor never forgets,
//! and a disk that was swapped for a blank or older one has. It shows only as a new boot id, so a
//! ballot is addressed to particular boots, chosen before it starts: see [`Electorate::choose`].

use bytes::Bytes;
use conclave_disk::{Ballot, BootId, Register, Stamp};
use conclave_types::DiskId;

use crate::evidence::{Condition, DiskEvidence, Shown};
use crate::record::Record;
use crate::{Disk, Settings, View};

/// The acceptors of one ballot.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Electorate {
    pub voters: Vec<(DiskId, BootId)>,
    /// How many must grant each phase.
    pub needed: usize,
}

impl Electorate {
    /// Who may decide the epoch after `view`, or `None` if nobody may yet.
    ///
    /// Normally that is any majority of the boots that `view` names, none of which can have
    /// forgotten anything. A vote disk that restarted takes no part until an epoch names it again.
    ///
    /// When too few of those boots are left, as after a power cut, restarted disks must count. Then
    /// every vote disk that answers and is not visibly rolled back has to grant the ballot, and
    /// every disk is first given its time to show a later record. One that forgot a vote is thus
    /// outweighed by any other that remembers it, and nobody votes while all that would remember
    /// may be among the missing: see [`may_hide_an_epoch`].
    ///
    /// A disk whose device hangs or fails answers heartbeats but cannot vote, so it is treated as
    /// unreachable if the others will do.
    pub fn choose(view: &View, evidence: &DiskEvidence, settings: &Settings) -> Option<Self> {
        let is_well =
            |shown: Shown| !shown.device_failed && shown.stalled_for < settings.disk_timeout;
        Self::choose_among(view, evidence, settings, is_well)
            .or_else(|| Self::choose_among(view, evidence, settings, |_| true))
    }

    fn choose_among(
        view: &View,
        evidence: &DiskEvidence,
        settings: &Settings,
        is_eligible: impl Fn(Shown) -> bool,
    ) -> Option<Self> {
        let needed = view.vote_majority();
        let condition = |id: DiskId| evidence.condition(id, &view.disks[&id]);
        let eligible =
            || view.vote_disks().filter(|&id| evidence.present(id).is_some_and(&is_eligible));
        if eligible().filter(|&id| condition(id) == Some(Condition::Unchanged)).count() >= needed {
            let voters = view.vote_disks().map(|id| (id, view.disks[&id].boot)).collect();
            return Some(Self { voters, needed });
        }
        let mut worth_hearing = view.disks.iter().filter(|(_, disk)| disk.vote || disk.in_group());
        if worth_hearing.any(|(&id, _)| evidence.is_awaited(id, settings)) {
            return None;
        }
        if may_hide_an_epoch(view, condition) && !evidence.gives_up_missing {
            return None;
        }
        let sound = eligible().filter(|&id| condition(id) != Some(Condition::RolledBack));
        let voters: Vec<_> =
            sound.filter_map(|id| Some((id, evidence.present(id)?.boot))).collect();
        (voters.len() >= needed).then_some(Self { needed: voters.len(), voters })
    }
}

pub(crate) fn has_restarted_voter(view: &View, evidence: &DiskEvidence) -> bool {
    let condition = |id| evidence.condition(id, &view.disks[&id]);
    view.vote_disks().any(|id| condition(id).is_some_and(|it| it != Condition::Unchanged))
}

/// Whether a later epoch than `view` could have been settled, and be known only to disks that are
/// missing, if the restarted disks of some failure group were old copies (invariant 10).
///
/// Such an epoch was accepted by a majority of the vote disks, and fenced on a disk of every mirror
/// set, even of one that it dropped. So it is ruled out by enough trustworthy voters, or by one set
/// whose disks are all trustworthy.
fn may_hide_an_epoch(view: &View, condition: impl Fn(DiskId) -> Option<Condition>) -> bool {
    let could_hide = |old_group: u16| {
        let is_suspect = |id: DiskId| match condition(id) {
            Some(Condition::Unchanged) => false,
            Some(Condition::Restarted) => view.disks[&id].failure_group == old_group,
            Some(Condition::RolledBack) | None => true,
        };
        let could_be_alone = |&id: &DiskId| view.disks[&id].in_group() && is_suspect(id);
        view.vote_disks().filter(|&id| is_suspect(id)).count() >= view.vote_majority()
            && view.mirror_sets.iter().all(|set| set.iter().any(could_be_alone))
    };
    let is_worth_waiting_for =
        |(&id, disk): (&DiskId, &Disk)| condition(id).is_none() && (disk.vote || disk.in_group());
    view.disks.iter().any(is_worth_waiting_for)
        && view.disks.values().any(|disk| could_hide(disk.failure_group))
}

/// One attempt to decide an epoch. Send `prepare` to every voter and feed the answers to
/// [`Proposal::on_promise`]; once that passes, send `accept` with [`Proposal::value`] and feed the
/// answers to [`Proposal::on_acceptance`]. Each voter is heard at most once in each phase.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Proposal {
    pub ballot: Ballot,
    pub electorate: Electorate,
    /// The value that an earlier ballot may have decided.
    adopted: Option<(Ballot, Bytes)>,
    /// The highest stamp that a promising voter had recorded.
    recorded: Stamp,
    granted: usize,
    lost: usize,
}

/// Where a phase stands.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Tally {
    Open,
    Passed,
    Failed,
}

impl Proposal {
    pub fn new(ballot: Ballot, electorate: Electorate) -> Self {
        Self { ballot, electorate, adopted: None, recorded: Stamp::default(), granted: 0, lost: 0 }
    }

    /// Takes a voter's answer to `prepare`: its register and the stamp that it has recorded if it
    /// promised, and otherwise `None`.
    pub fn on_promise(&mut self, promise: Option<(&Register, Stamp)>) -> Tally {
        if let Some((register, recorded)) = promise {
            self.recorded = self.recorded.max(recorded);
            let accepted =
                register.accepted.clone().filter(|(it, _)| it.epoch == self.ballot.epoch);
            self.adopted = self.adopted.take().max(accepted);
        }
        self.count(promise.is_some())
    }

    pub fn has_adopted(&self) -> bool {
        self.adopted.is_some()
    }

    /// The record to have accepted, or `None` if the ballot must be given up.
    ///
    /// `draft` was made from heartbeats, which may have shown a restarted disk before they showed a
    /// stamp that it lacks. The promises came later and from a majority, so they show every stamp
    /// that was recorded before that restart. If those put any disk in another light, it is void.
    pub fn value(&self, base: &Record, draft: &Record, evidence: &DiskEvidence) -> Option<Bytes> {
        if let Some((_, value)) = &self.adopted {
            return Some(value.clone());
        }
        let recorded = self.recorded.max(evidence.recorded);
        let fresh = DiskEvidence { recorded, ..evidence.clone() };
        let mut draft = draft.clone();
        draft.raise_floors(base, recorded);
        let stands = |(&id, disk)| fresh.condition(id, disk) == evidence.condition(id, disk);
        base.view.disks.iter().all(stands).then(|| draft.encode())
    }

    /// Takes a voter's answer to `accept`. Once this passes, the value is decided.
    pub fn on_acceptance(&mut self, accepted: bool) -> Tally {
        self.count(accepted)
    }

    fn count(&mut self, granted: bool) -> Tally {
        *if granted { &mut self.granted } else { &mut self.lost } += 1;
        if self.granted == self.electorate.needed {
            (self.granted, self.lost) = (0, 0);
            Tally::Passed
        } else if self.lost + self.electorate.needed > self.electorate.voters.len() {
            Tally::Failed
        } else {
            Tally::Open
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixture;

    /// Six disks on three hosts, as `conclave init` lays them out. A host has two votes, and a disk
    /// in two of the three pairs, so a voter in the third pair could have served with that host alone.
    #[test]
    fn on_three_hosts_a_cold_start_waits_for_some_single_disks() {
        let mut view = fixture::first_record(1, 6, &[&[1, 5], &[4, 3], &[2, 6]]).view;
        for (id, disk) in &mut view.disks {
            (disk.failure_group, disk.vote) = ((id.0 - 1) % 3, id.0 <= 5);
        }
        let waits_for = |&missing: &u16| {
            may_hide_an_epoch(&view, |id| (id.0 != missing).then_some(Condition::Restarted))
        };
        assert_eq!(Vec::from_iter((1..=6).filter(waits_for)), [2, 3, 4]);
    }
}
