//! Handing on a member's memory of its writes. Without that, a disk that is away when the member goes
//! has to be compared in full. The heirs keep it aside until then.
//!
//! One that leaves of its own accord first stops all new writes for good, so its handover covers whatever
//! it may yet put on any disk, or leave out of one.
//!
//! Against its death, each member makes a *will* for a disk that is behind, whenever it adopts a view.
//! That lists its writes so far. Its later ones reach the disk's mirrors under that view's fence or a
//! later one, and the mirrors remember where. None reaches the disk itself unless that is fenced too.
//!
//! The last member to leave has no heir, so it puts its handovers in the catalog, as its *estate*.

use std::collections::BTreeMap;

use conclave_cluster::{Stamp, View};
use conclave_types::{DiskId, Epoch, Incarnation, Member, NodeId};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::Changes;

/// What one disk may lack of one member's writes, and of those that it had inherited.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Handover {
    /// Whoever leaves after this epoch is not spoken for.
    pub members_since: Epoch,
    pub changes: Changes,
    /// A disk that holds this stamp lacks nothing else.
    pub relied_on: Stamp,
    /// A will holds only while the disk stays as it was in this epoch.
    pub made_in: Option<Epoch>,
}

/// What the disks that were behind lacked when the last member left.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Estate {
    latest_lives: BTreeMap<NodeId, Incarnation>,
    /// With the epoch since which each disk was behind.
    handovers: BTreeMap<DiskId, (Epoch, Handover)>,
}

impl Estate {
    /// `None` unless their maker is alone in `view`, and some disk is behind.
    pub fn of(view: &View, handovers: &BTreeMap<DiskId, Handover>) -> Option<Self> {
        let if_behind = |(disk, handover): (&DiskId, &Handover)| {
            Some((*disk, (view.disks[disk].behind?.since, handover.clone())))
        };
        let handovers: BTreeMap<_, _> = handovers.iter().filter_map(if_behind).collect();
        let latest_lives = view.latest_lives.clone();
        (view.members.len() == 1 && !handovers.is_empty())
            .then_some(Self { latest_lives, handovers })
    }

    /// What it says of `disk`, if that accounts for everyone who is absent from `first`.
    pub(super) fn handover_for(&self, first: &View, disk: DiskId) -> Option<&Handover> {
        let (since, handover) = self.handovers.get(&disk)?;
        let is_same_absence = first.disks.get(&disk)?.behind?.since == *since;
        (is_same_absence && !came_and_went(&self.latest_lives, first)).then_some(handover)
    }
}

/// Whether some life began after `earlier`, and had ended by `view`.
fn came_and_went(earlier: &BTreeMap<NodeId, Incarnation>, view: &View) -> bool {
    view.latest_lives.iter().any(|(node, &last)| {
        let next = earlier.get(node).copied().unwrap_or_default().next();
        last > next || last == next && view.member_on(*node).is_none()
    })
}

/// Those that this member has been given.
#[derive(Default)]
pub(crate) struct Handovers(Mutex<BTreeMap<(Member, DiskId), Handover>>);

impl Handovers {
    pub fn receive(&self, from: Member, disk: DiskId, handover: Handover) {
        let (mut all, age) =
            (self.0.lock(), |it: &Handover| (it.members_since, it.made_in.is_none(), it.made_in));
        // The wills of two views in a row are sent by different tasks, and may overtake each other.
        if all.get(&(from, disk)).is_none_or(|known| age(known) <= age(&handover)) {
            all.insert((from, disk), handover);
        }
    }

    /// What those who left between two views say of `disk`, if that accounts for all their writes.
    pub(super) fn of_those_gone(
        &self,
        old: &View,
        new: &View,
        disk: DiskId,
    ) -> Option<Vec<Handover>> {
        // In its first view a member has heard from none of those before it.
        if came_and_went(&old.latest_lives, new)
            || new.epoch == old.epoch
            || new.founded != old.founded
        {
            return None;
        }
        let (mut all, gone) = (self.0.lock(), old.members.iter().filter(|it| !new.contains(**it)));
        let is_whole = |handover: &Handover| {
            handover.members_since >= old.members_since
                && handover.made_in.is_none_or(|epoch| new.disks[&disk].since <= epoch)
        };
        gone.map(|&member| all.remove(&(member, disk)).filter(is_whole)).collect()
    }

    pub(super) fn forget_those_gone(&self, view: &View) {
        self.0.lock().retain(|(member, _), _| view.contains(*member));
    }
}
