//! How a long snapshot outlasts the death of any member but its opener.
//!
//! From its first second on, the opener keeps a *replica* of every other member's before-images (`shipping`). Nobody reads that while
//! its member lives. After an eviction the opener adds those at the end of the sealed log (`logged`), and then answers in that member's place.
//!
//! A replica has a memory and spills of its own. Whatever befalls it only leaves its snapshots as mortal as they were.
//!
//! Readers order a row's before-images by their timestamps. A dead member's clock may have been ahead of all others, so each
//! survivor's leaps before the dead one's pages are served, and a replica counts only if it lies below that (`Clock::first_leap_after`).

use std::collections::BTreeMap;
use std::ops::ControlFlow;
use std::sync::Arc;
use std::time::Duration;

use conclave_runtime::{Bug, Watched};
use conclave_types::{Epoch, Level, Member};
use parking_lot::Mutex;
use tokio::sync::Notify;

use super::shipping::Progress;
use super::{Keeping, Open};
use crate::snapshot::logged::LogTail;
use crate::snapshot::{Era, Inquiry, Reply, Request, SnapshotId, Timestamp};
use crate::{Database, Settings};

const REVIEW_INTERVAL: Duration = Duration::from_millis(100);
const FETCH_INTERVAL: Duration = Duration::from_millis(50);
const RETRY_PAUSE_MAX: Duration = Duration::from_secs(60);
/// Of a member's memory for its own before-images, each of its replicas may have this part again.
const MEMORY_DIVISOR: usize = 4;
const FILED_AT_ONCE_BYTES: usize = 1 << 20;

pub(super) struct Replicas {
    /// The age of a snapshot that gets them.
    after: Duration,
    /// The members that a task looks after, and what it has of each.
    of: Mutex<BTreeMap<Member, Option<Arc<Replica>>>>,
    may_be_wanted: Notify,
}

impl Replicas {
    pub fn new(settings: &Settings) -> Self {
        Self { after: settings.replicas_after, of: Mutex::default(), may_be_wanted: Notify::new() }
    }
}

struct Replica {
    /// It has no commits, and only the opener's own snapshots are open in it.
    store: Arc<Keeping>,
    /// Once its member has gone: the snapshots for which it has all.
    serves: Watched<Option<Vec<SnapshotId>>>,
}

/// What is known of a replica's member.
struct Fetched {
    progress: Option<Progress>,
    clock: Timestamp,
    /// It was still a member then.
    last_epoch: Epoch,
}

impl Keeping {
    /// Says that a reader of this member's snapshot would go on after a death.
    pub(in crate::snapshot) fn want_replicas_for(&self, id: SnapshotId) {
        self.state.lock().open.get_mut(&id).into_iter().for_each(|it| it.wants_replicas = true);
        self.replicas.may_be_wanted.notify_one();
    }

    fn longest_want(&self) -> Option<Duration> {
        let open = &self.state.lock().open;
        let since = open.values().filter(|it| it.wants_replicas).map(|it| it.since).min()?;
        Some(self.runtime.now() - since)
    }

    fn wants_replicas(&self) -> bool {
        self.longest_want().is_some_and(|age| age >= self.replicas.after)
            && !self.membership.is_evicted()
    }

    /// The cuts of this member's snapshots that may need the log of `dead`, since no replica serves them.
    pub(in crate::snapshot) fn cuts_without_replica_of(&self, dead: Member) -> Vec<Era> {
        let replica = self.replicas.of.lock().get(&dead).cloned().flatten();
        let served = replica.and_then(|it| it.serves.get()).unwrap_or_default();
        let open = &self.state.lock().open;
        let exposed = open.iter().filter(|(id, it)| it.wants_replicas && !served.contains(id));
        exposed.filter_map(|(_, it)| Some(it.cut?.era)).collect()
    }

    pub async fn keep_replicating(self: &Arc<Self>, database: &Database) {
        while !self.membership.is_evicted() {
            if self.longest_want().is_none() {
                self.replicas.may_be_wanted.notified().await;
            }
            self.runtime.sleep(REVIEW_INTERVAL).await;
            let view = self.membership.view();
            if view.level < Level::V0_6 || !self.wants_replicas() {
                continue;
            }
            let mut replicas = self.replicas.of.lock();
            for &member in view.members.iter().filter(|&&it| it != self.membership.me()) {
                replicas.entry(member).or_insert_with(|| {
                    self.runtime.spawn(self.clone().replicate(member, database.clone()));
                    None
                });
            }
        }
    }

    async fn replicate(self: Arc<Self>, member: Member, database: Database) {
        let own = &database.0.settings;
        let snapshot_memory_bytes = own.snapshot_memory_bytes / MEMORY_DIVISOR;
        let settings = Settings { snapshot_memory_bytes, ..own.clone() };
        let mut pause = REVIEW_INTERVAL;
        while self.wants_replicas() && !self.membership.view().has_evicted(member) {
            let store = Self::new(&self.runtime, &self.membership, &self.pages, &settings);
            let replica = Arc::new(Replica { store, serves: Watched::new(None) });
            self.replicas.of.lock().insert(member, Some(replica.clone()));
            tokio::select! {
                biased;
                _ = self.fill(&replica, member, settings.commit_wait_limit) => {}
                () = replica.store.keep_spilling(&database) => {}
                () = replica.store.keep_merging(&database) => {}
            }
            self.replicas.of.lock().insert(member, None);
            replica.serves.set(Some(Vec::new()));
            self.runtime.aside(async move { drop(replica) }).await;
            self.ask(member, Request::Unsubscribe).await;
            self.runtime.sleep(pause).await;
            pause = RETRY_PAUSE_MAX.min(2 * pause);
        }
        self.replicas.of.lock().remove(&member);
    }

    /// Returns once the replica is of no more use.
    async fn fill(&self, replica: &Replica, member: Member, patience: Duration) -> Option<()> {
        let store = &replica.store;
        let Fetched { progress, clock, last_epoch } = self.fetch(store, member, patience).await?;
        let Progress { snapshots, log_end } = progress?;
        let mut tail = LogTail::new(FILED_AT_ONCE_BYTES);
        let add = |record: &[u8]| match self.runtime.planted(Bug("ReplicaLacksEndOfLog")) {
            true => ControlFlow::Continue(()),
            false => tail.add(record),
        };
        let is_whole = self.pages.read_back(member, log_end, add).await == Ok(true);
        let leap = Timestamp(self.pages.clock().first_leap_after(last_epoch));
        if !is_whole || clock.max(tail.latest) > leap {
            self.runtime.probe("snapshot: a dead member's log did not complete its replica");
            tracing::warn!(%member, "before-images have died with a member, so a long read may fail");
            return None;
        }
        let is_served = |id: &SnapshotId| snapshots.contains(id);
        self.share_open(store, is_served);
        for arrivals in tail.batches {
            store.file(arrivals, patience).await;
        }
        self.runtime.probe("snapshot: a replica took a dead member's place");
        replica.serves.set(Some(snapshots.clone()));
        while self.share_open(store, is_served) {
            self.runtime.sleep(REVIEW_INTERVAL).await;
        }
        Some(())
    }

    /// Until `member` is evicted.
    async fn fetch(&self, store: &Self, member: Member, patience: Duration) -> Option<Fetched> {
        let (clock, mut number) = (self.pages.clock(), 0);
        let mut fetched = Fetched { progress: None, clock: Timestamp(0), last_epoch: Epoch(0) };
        loop {
            let view = self.membership.view();
            if view.has_evicted(member) {
                return Some(fetched);
            } else if !self.wants_replicas() {
                return None;
            }
            fetched.last_epoch = view.epoch;
            let shipment = match self.ask(member, Request::Ship(number)).await {
                Reply::Shipped(shipment) => shipment,
                Reply::Spoiled => {
                    self.runtime.probe("snapshot: a replica was spoiled");
                    return None;
                }
                _ => {
                    self.runtime.sleep(FETCH_INTERVAL / 10).await;
                    continue;
                }
            };
            (number, fetched.clock) = (number + 1, shipment.clock);
            // So a snapshot that is prepared here from now on needs none of these.
            clock.advance(shipment.clock.0);
            self.share_open(store, |_| true);
            let is_idle = shipment.progress.is_some() || shipment.arrivals.is_empty();
            store.file(shipment.arrivals, patience).await;
            fetched.progress = shipment.progress.or(fetched.progress);
            if is_idle {
                self.runtime.sleep(FETCH_INTERVAL).await;
            }
        }
    }

    /// Opens this member's own snapshots in `store`, but for any that this has given up. Returns whether there is one.
    fn share_open(&self, store: &Self, is_wanted: impl Fn(&SnapshotId) -> bool) -> bool {
        let is_own = |id: &SnapshotId| {
            id.opener == self.membership.me() && *id != self.unknown_snapshots() && is_wanted(id)
        };
        let mut own: BTreeMap<SnapshotId, Open> = {
            let open = &self.state.lock().open;
            open.iter().filter(|(id, _)| is_own(id)).map(|(&id, it)| (id, it.clone())).collect()
        };
        let state = &mut *store.state.lock();
        state.too_old.retain(|id| own.remove(id).is_some());
        state.open = own;
        store.publish(state);
        !state.open.is_empty()
    }

    async fn file(&self, arrivals: Vec<u8>, patience: Duration) {
        self.inbox.lock().extend(arrivals);
        self.file_arrivals(&mut self.state.lock());
        if self.room.is_lacking() {
            self.await_room(self.runtime.now() + patience).await;
        }
    }

    /// What an evicted member would have answered.
    pub(super) async fn answer_for(&self, dead: Member, id: SnapshotId, inquiry: Inquiry) -> Reply {
        let replica = self.replicas.of.lock().get(&dead).cloned().flatten();
        let Some(Replica { store, serves }) = replica.as_deref() else { return Reply::GivenUp };
        let is_served = serves.wait_for(|it| it.as_ref().map(|served| served.contains(&id)));
        if !is_served.await || self.membership.is_evicted() {
            return Reply::GivenUp;
        }
        let answer = {
            let state = store.state.lock();
            if !state.open.contains_key(&id) {
                return Reply::GivenUp;
            }
            store.look_up(&state, inquiry, Vec::new())
        };
        answer.await
    }
}
