//! Keeping every ring open on every member, so that a failover waits for no file to be looked up.
//!
//! Only the control node can list or open files, and a new one must first take over the disk group. With these handles it seals
//! the dead logs meanwhile. A ring gets a log only for a new life, so a list that has the rings of all lives so far is whole.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use conclave_cluster::{Membership, View};
use conclave_runtime::Bug;
use conclave_storage::DiskGroup;
use conclave_types::{Incarnation, Member, NodeId};
use futures::future::try_join_all;
use parking_lot::Mutex;

use crate::ring::Ring;
use crate::{Error, registrar};

/// A newcomer has its log by then, and its recovery has the control node to itself.
const PAUSE: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct KnownRings(Mutex<Known>);

#[derive(Default)]
struct Known {
    /// Each of these lives had started its log, or never will.
    lives: BTreeMap<NodeId, Incarnation>,
    rings: BTreeMap<NodeId, Ring>,
}

impl KnownRings {
    /// Every ring that can hold a log, unless a life has begun since they were listed. One may have been discarded since.
    pub(crate) fn all_in(&self, view: &View) -> Option<BTreeMap<NodeId, Ring>> {
        let known = self.0.lock();
        let is_trusted = |ring: &Ring| ring.runtime.planted(Bug("KnownRingsOutlastNewLives"));
        (known.lives == view.latest_lives || known.rings.values().any(is_trusted))
            .then(|| known.rings.clone())
    }

    /// The ring that has the log of `member`, if that has not been retired.
    pub(crate) fn of(&self, member: Member) -> Option<Ring> {
        let known = self.0.lock();
        let ring = known.rings.get(&member.node).filter(|ring| !ring.is_deleted());
        ring.filter(|_| known.lives.get(&member.node) == Some(&member.incarnation)).cloned()
    }

    pub(crate) async fn keep_up(self: Arc<Self>, membership: Membership, group: DiskGroup) {
        loop {
            group.runtime().sleep(PAUSE).await;
            let view = membership.view();
            if self.0.lock().lives == view.latest_lives {
                if membership.view_after(view.epoch).await.is_err() {
                    return;
                }
            } else if let Ok(rings) = open_all(&membership, &view, &group).await {
                *self.0.lock() = Known { lives: view.latest_lives.clone(), rings };
            }
        }
    }
}

/// Once the control node has answered by `view`, it starts no log for a life that has ended by then.
async fn open_all(
    membership: &Membership,
    view: &View,
    group: &DiskGroup,
) -> Result<BTreeMap<NodeId, Ring>, Error> {
    try_join_all(view.members.iter().map(|&it| registrar::locate(membership, it))).await?;
    let nodes = Ring::list(group).await?;
    let rings = try_join_all(nodes.into_iter().map(|node| Ring::find(group, node))).await?;
    Ok(rings.into_iter().flatten().map(|ring| (ring.format.node, ring)).collect())
}
