//! Handing on a member's memory of its writes. Without that, a disk that is away when the member goes
//! has to be compared in full. The heirs keep it aside until then.
//!
//! One that leaves of its own accord first stops all new writes for good, so its bequest covers whatever
//! it may yet put on any disk, or leave out of one.
//!
//! Against its death, each member makes a *will* for a disk that is behind, whenever it adopts a view.
//! That lists its writes so far. Its later ones reach the disk's mirrors under that view's fence or a
//! later one, and the mirrors remember where. None reaches the disk itself unless that is fenced too.

use std::collections::BTreeMap;

use conclave_cluster::{Stamp, View};
use conclave_types::{DiskId, Epoch, Member};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::Changes;

/// What one disk may lack of one member's writes, and of those that it had inherited.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Bequest {
    /// Whoever leaves after this epoch is not spoken for.
    pub members_since: Epoch,
    pub changes: Changes,
    /// A disk that holds this stamp lacks nothing else.
    pub relied_on: Stamp,
    /// A will holds only while the disk stays as it was in this epoch.
    pub made_in: Option<Epoch>,
}

/// Those that this member has been given.
#[derive(Default)]
pub(crate) struct Bequests(Mutex<BTreeMap<(Member, DiskId), Bequest>>);

impl Bequests {
    pub fn receive(&self, from: Member, disk: DiskId, bequest: Bequest) {
        self.0.lock().insert((from, disk), bequest);
    }

    /// What those who left between two views say of `disk`, if that accounts for all their writes.
    pub(super) fn of_those_gone(
        &self,
        old: &View,
        new: &View,
        disk: DiskId,
    ) -> Option<Vec<Bequest>> {
        let came_and_went = new.latest_lives.iter().any(|(node, &last)| {
            let next = old.latest_lives.get(node).copied().unwrap_or_default().next();
            last > next || last == next && new.member_on(*node).is_none()
        });
        // In its first view a member has heard from none of those before it.
        if came_and_went || new.epoch == old.epoch || new.founded != old.founded {
            return None;
        }
        let (mut all, gone) = (self.0.lock(), old.members.iter().filter(|it| !new.contains(**it)));
        let is_whole = |bequest: &Bequest| {
            bequest.members_since >= old.members_since
                && bequest.made_in.is_none_or(|epoch| new.disks[&disk].since <= epoch)
        };
        gone.map(|&member| all.remove(&(member, disk)).filter(is_whole)).collect()
    }

    pub(super) fn forget_those_gone(&self, view: &View) {
        self.0.lock().retain(|(member, _), _| view.contains(*member));
    }
}
