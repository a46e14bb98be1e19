//! What the next epoch should change, given the evidence. Nothing here does I/O or reads a clock.
//!
//! A wrong verdict costs time and never data: it becomes an epoch only through a ballot on the very
//! record that it judged, and takes effect only through the fence.

mod disks;
mod links;
mod nodes;
mod rules;
mod slow;
#[cfg(test)]
mod tests;

use conclave_types::{Level, Member};

use crate::ballot::has_restarted_voter;
use crate::evidence::{Evidence, NodeEvidence};
use crate::record::{Hindsight, MemberInfo, Record};
use crate::report::NODES_MAX;
use crate::{Event, Settings};
pub(crate) use links::Links;
use nodes::Roll;
pub use rules::Rule;
pub(crate) use slow::diagnose;

/// A record to propose.
#[derive(Debug)]
pub(crate) struct Verdict {
    pub record: Record,
    /// The members that it evicts, and the rule for each.
    pub rules: Vec<(Member, Rule)>,
    /// How many of the nodes that should come to the same verdict go before this one.
    pub rank: usize,
    /// The judge must resign instead, and so must every member. See [`disks::reopens_a_mirror_unvouched`].
    pub needs_cold_start: bool,
}

/// The successor to `base` that the judge should propose, if any. Only a node that would be a
/// member of it proposes one: the others wait to be evicted or admitted.
pub(crate) fn judge(
    base: &Record,
    evidence: &Evidence,
    settings: &Settings,
    hindsight: impl FnOnce() -> Hindsight,
) -> Option<Verdict> {
    let Roll { evicted, rules, staying, mut admitted, contenders, able } =
        nodes::call_roll(base, evidence, settings);
    // Members speak for the cluster. Newcomers do only when no member is left.
    let judges: &[&NodeEvidence] = if staying.is_empty() { &admitted } else { &staying };
    let rank = judges.iter().position(|node| node.member_info.token == evidence.me)?;
    let mut moves = disks::review(base, &evidence.disks, judges, settings);
    moves.retain(|it| !contenders.iter().any(|node| it.takes_a_disk_from(node, settings)));
    // A judge that could not fence the epoch admits nobody. If it is the one that is cut off, the
    // newcomers would be members of a cluster that cannot work, and could not found a better one.
    if disks::keeps_a_lost_disk(&base.view, &evidence.disks, &moves, settings) {
        admitted.clear();
        // A decided epoch is never undone. One that has lost data itself would spoil the copies, or evict the members,
        // with which the others can go on.
        let is_unable = base.member_with(evidence.me).is_some_and(|me| !able.contains(&me));
        if is_unable && !evidence.ignores_zones {
            if evicted.iter().any(|eviction| able.contains(&eviction.member)) {
                return None;
            }
            moves.retain(|it| !it.takes_a_disk());
        }
    }
    let is_idle = evicted.is_empty() && admitted.is_empty() && moves.is_empty();
    if is_idle || staying.is_empty() && admitted.is_empty() {
        return None;
    }

    let needs_cold_start =
        !staying.is_empty() && needs_cold_start(base, evidence, &moves, settings)?;
    let mut record = base.successor(&hindsight());
    if staying.is_empty() {
        (record.view.founded, record.view.founding_id) = (record.epoch(), evidence.me.0);
        record.note(Event::ColdStart);
    }
    // Only an upgrade can found a cluster at these levels, and it has nothing to convert.
    if staying.is_empty() && (Level::V0_2..Level::OLDEST).contains(&base.view.level) {
        record.raise_to_oldest_level();
    }
    if staying.is_empty() || has_restarted_voter(&base.view, &evidence.disks) {
        let last_stamp = disks::last_stamp(&base.view, &evidence.disks);
        record.lineage.fork(base.epoch().next(), evidence.me, last_stamp);
    }
    // The control node goes last, so that its role passes straight to a member that stays.
    let is_control = |member: Member| member == base.view.control;
    let (control, others): (Vec<_>, Vec<_>) =
        evicted.into_iter().partition(|eviction| is_control(eviction.member));
    for eviction in others.into_iter().chain(control) {
        record.evict(eviction.member, eviction.reason, eviction.detection);
    }
    admitted.into_iter().for_each(|node| admit_if_there_is_room(&mut record, &node.member_info));
    moves.into_iter().for_each(|disk_move| disk_move.apply(&mut record));
    let has_judge = record.member_with(evidence.me).is_some();
    (has_judge && !record.events().is_empty()).then_some(Verdict {
        record,
        rules,
        rank,
        needs_cold_start,
    })
}

/// Nothing, while the other members may yet vouch for a disk that the judge finds intact.
fn needs_cold_start(
    base: &Record,
    evidence: &Evidence,
    moves: &[disks::Move],
    settings: &Settings,
) -> Option<bool> {
    let Some(waited) = disks::reopened_for(&base.view, moves, &evidence.disks) else {
        return Some(false);
    };
    let doubts = |token| {
        let node = evidence.nodes.iter().find(|node| node.member_info.token == token);
        node.is_none_or(|node| disks::reopens_a_mirror_unvouched(&base.view, moves, node))
    };
    // The fence that shut earlier members out was a stamp after their writes, if it is recorded.
    if doubts(evidence.me) || evidence.disks.recorded.epoch < base.view.members_since {
        return Some(true);
    }
    let is_doubted = base.admitted().any(|member_info| doubts(member_info.token));
    (!is_doubted || waited >= settings.suspicion).then_some(is_doubted)
}

/// A node that returns to the membership that it had adds nothing to the record.
fn admit_if_there_is_room(record: &mut Record, member_info: &MemberInfo) {
    let last = record.member_infos.get(&member_info.member.node);
    let has_returned = last.is_some_and(|last| last.addresses == member_info.addresses);
    let mut draft = record.clone();
    draft.admit(member_info.clone());
    if draft.has_room() || has_returned && draft.view.members.len() <= NODES_MAX {
        *record = draft;
    }
}
