//! Shipping this member's before-images to the openers of long snapshots, which keep replicas (`replica`).
//!
//! A *subscriber* fetches all that its own snapshots need: first what there is, and then what comes. No commit waits for that.
//! So the last ones are missing when this member dies, and for as long as it has a subscriber its commits also log theirs (`logged`).
//!
//! Only the subscriber, or its eviction, ends a subscription. One that this member can no longer serve is *spoiled*, and each
//! commit then says so in the log. Otherwise a subscriber that had yet to hear of it would take the log for whole.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use conclave_pages::Lsn;
use conclave_runtime::Bug;
use conclave_types::Member;
use futures::FutureExt;
use futures::future::{BoxFuture, ready};
use serde::{Deserialize, Serialize};

use super::{Keeping, State};
use crate::snapshot::before_images::Collection;
use crate::snapshot::{Reply, SnapshotId, Timestamp};

const SHIPMENT_BYTES_MAX: usize = 2 << 20;
const OUTBOX_BYTES_MIN: usize = 1 << 20;
const ROOM_POLL: Duration = Duration::from_millis(5);

#[derive(Serialize, Deserialize)]
pub(in crate::snapshot) struct Shipment {
    /// Encoded before-images. The commits whose rows they hold are durable.
    pub(super) arrivals: Vec<u8>,
    /// None of them is later.
    pub(super) clock: Timestamp,
    /// Present if no more are waiting.
    pub(super) progress: Option<Progress>,
}

/// The shipments so far have all that these snapshots need of the records up to `log_end`.
#[derive(Serialize, Deserialize)]
pub(super) struct Progress {
    pub snapshots: Vec<SnapshotId>,
    pub log_end: Lsn,
}

/// What commits do about their before-images in the log.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(in crate::snapshot) enum LogMode {
    Nothing,
    Images,
    Gap,
}

#[derive(Default)]
pub(super) struct Subscription {
    /// Tells it from the subscriber's earlier ones.
    number: u64,
    shipments: u64,
    outbox: VecDeque<Vec<u8>>,
    outbox_bytes: usize,
    /// All that was there at its beginning has been put into the outbox.
    has_caught_up: bool,
    is_spoiled: bool,
}

impl Subscription {
    pub fn add(&mut self, arrivals: &[u8], limit: usize) {
        self.outbox_bytes += arrivals.len();
        if self.is_spoiled || self.outbox_bytes > limit {
            return self.spoil();
        }
        match self.outbox.back_mut().filter(|it| it.len() + arrivals.len() <= SHIPMENT_BYTES_MAX) {
            Some(last) => last.extend_from_slice(arrivals),
            None => self.outbox.push_back(arrivals.to_vec()),
        }
    }

    pub fn spoil(&mut self) {
        (self.is_spoiled, self.outbox, self.outbox_bytes) = (true, VecDeque::new(), 0);
    }
}

impl Keeping {
    pub(super) fn outbox_bytes_max(&self) -> usize {
        OUTBOX_BYTES_MIN.max(self.room.memory_bytes / 2)
    }

    /// A commit asks once it has handed its before-images in. If it need log nothing, any later subscription begins with them.
    pub(in crate::snapshot) fn log_mode(&self) -> LogMode {
        [LogMode::Nothing, LogMode::Images, LogMode::Gap]
            [usize::from(self.log_mode.load(Ordering::SeqCst))]
    }

    /// Must precede any narrowing of what commits keep.
    pub(super) fn publish_log_mode(&self, state: &State) {
        let mode = match state.subscriptions.values().any(|it| it.is_spoiled) {
            true if !self.runtime.planted(Bug("SpoiledReplicaSeemsWhole")) => LogMode::Gap,
            _ if state.subscriptions.is_empty() => LogMode::Nothing,
            _ => LogMode::Images,
        };
        self.log_mode.store(mode as u8, Ordering::SeqCst);
    }

    /// The subscriber's shipment of this number. The first begins a subscription, and ends any other.
    pub(super) fn ship(
        self: &Arc<Self>,
        state: &mut State,
        subscriber: Member,
        number: u64,
    ) -> BoxFuture<'static, Reply> {
        // A newcomer cannot tell yet what to ship.
        if self.membership.is_evicted()
            || self.membership.view().has_evicted(subscriber)
            || state.open.contains_key(&self.unknown_snapshots())
        {
            return ready(Reply::GivenUp).boxed();
        } else if number == 0 {
            self.subscribe(state, subscriber);
        }
        // A commit hands its before-images in before it appends its record.
        let log_end = self.pages.log_end();
        self.file_arrivals(state);
        let goes_on = |it: &&mut Subscription| !it.is_spoiled && it.shipments == number;
        let Some(subscription) = state.subscriptions.get_mut(&subscriber).filter(goes_on) else {
            return ready(Reply::Spoiled).boxed();
        };
        let arrivals = subscription.outbox.pop_front().unwrap_or_default();
        subscription.outbox_bytes -= arrivals.len();
        subscription.shipments += 1;
        let progress = (subscription.has_caught_up && subscription.outbox.is_empty()).then(|| {
            let own = state.open.iter().filter(|(id, it)| id.opener == subscriber && it.released);
            Progress { snapshots: own.map(|(&id, _)| id).collect(), log_end }
        });
        let shipment = Shipment { arrivals, clock: Timestamp(self.pages.clock().now()), progress };
        // An old value may be that of a commit from before the cut, which would vanish with this member.
        let (pages, end) = (self.pages.clone(), self.pages.log_end());
        Box::pin(async move {
            pages.durable(end).await.map_or(Reply::GivenUp, |()| Reply::Shipped(shipment))
        })
    }

    fn subscribe(self: &Arc<Self>, state: &mut State, subscriber: Member) {
        state.subscriptions_begun += 1;
        let number = state.subscriptions_begun;
        state.subscriptions.insert(subscriber, Subscription { number, ..Subscription::default() });
        self.publish_log_mode(state);
        let own = state.open.iter().filter(|(id, _)| id.opener == subscriber);
        let since = own.map(|(_, it)| it.first_era).min().unwrap_or(super::NEVER);
        let all = state.before_images.copy_since(since);
        self.runtime.spawn(self.clone().catch_up((subscriber, number), all));
    }

    async fn catch_up(self: Arc<Self>, (subscriber, number): (Member, u64), all: Collection) {
        let limit = self.outbox_bytes_max();
        let change = |change: &dyn Fn(&mut Subscription) -> bool| {
            let state = &mut *self.state.lock();
            let own = state.subscriptions.get_mut(&subscriber);
            let outcome = own.filter(|it| it.number == number && !it.is_spoiled).map(change);
            self.publish_log_mode(state);
            outcome
        };
        let send = async |arrivals: Vec<u8>| {
            let add = |it: &mut Subscription| {
                (it.outbox_bytes <= limit / 8).then(|| it.add(&arrivals, limit)).is_some()
            };
            loop {
                match change(&add) {
                    Some(false) => self.runtime.sleep(ROOM_POLL).await,
                    outcome => return outcome.is_some(),
                }
            }
        };
        let is_whole = all.export((limit / 8).min(SHIPMENT_BYTES_MAX), send).await;
        change(&|it| {
            match is_whole {
                true => it.has_caught_up = true,
                false => it.spoil(),
            }
            true
        });
    }
}

#[cfg(test)]
mod tests {
    use conclave_types::{Incarnation, NodeId, codec};

    use super::*;

    #[test]
    fn a_shipment_keeps_its_bytes() {
        let opener = Member { node: NodeId(1), incarnation: Incarnation(2) };
        let progress =
            Some(Progress { snapshots: vec![SnapshotId { opener, number: 3 }], log_end: Lsn(4) });
        let shipment = Shipment { arrivals: vec![9], clock: Timestamp(5), progress };
        assert_eq!(codec::encode(&Reply::Shipped(shipment)), [7, 1, 9, 5, 1, 1, 1, 2, 3, 4]);
        assert_eq!(codec::encode(&Reply::Spoiled), [8]);
    }
}
