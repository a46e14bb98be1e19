//! Handing on a member's memory of its writes when it leaves of its own accord. Without that, a disk
//! that is away just then has to be compared in full.
//!
//! The member first stops all new writes for good, so its bequest covers whatever it may yet put on
//! any disk, or leave out of one. The heir keeps it aside until that member is gone.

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
        // Otherwise somebody may have come and gone unseen.
        if new.members_since != old.epoch.next() || new.founded != old.founded {
            return None;
        }
        let (mut all, gone) = (self.0.lock(), old.members.iter().filter(|it| !new.contains(**it)));
        let is_whole = |bequest: &Bequest| bequest.members_since == old.members_since;
        gone.map(|&member| all.remove(&(member, disk)).filter(is_whole)).collect()
    }

    pub(super) fn forget_those_gone(&self, view: &View) {
        self.0.lock().retain(|(member, _), _| view.contains(*member));
    }
}
