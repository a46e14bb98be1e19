//! An instance's part. The control node carries out orders, and calls on the other members.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use conclave_cluster::{Change, Lives, Membership, Role, RoleChange, Timeline};
use conclave_mesh::Channel;
use conclave_runtime::{Bug, Runtime, Watched};
use conclave_stream::{Break, Kind, Link, Stream, Time};
use conclave_transaction::{Database, KeyRange, TreeId};
use conclave_types::{Epoch, Level, NodeId, codec};
use futures::future::{join_all, try_join_all};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::sync::{Mutex, OwnedRwLockReadGuard, RwLock};

use crate::digest::{self, Question};
use crate::follower::Follower;
use crate::{Bookmark, Error, Progress, Result, decode, for_now, refused};

/// The longest that one reader keeps the next batch waiting.
const PAUSE_LEASE: Duration = Duration::from_secs(1);

/// How long an order waits for those before it.
const TURN_PATIENCE: Duration = Duration::from_secs(5);

/// How long the archives and slots of a demoted cluster get to copy its last commits.
const READERS_PATIENCE: Duration = Duration::from_secs(4);

/// How long a switchover waits for the large commits under way, and for how long it then puts others off.
const HOLD_PATIENCE: Duration = Duration::from_secs(1);
const HOLD_LEASE: Duration = Duration::from_secs(3);

/// How long the relays get to tell of their standbys' levels.
const LEVELS_PATIENCE: Duration = Duration::from_secs(4);

const RETRY_PAUSE: Duration = Duration::from_millis(100);

/// Names the tables, indexes and sequences by their trees.
pub type TreeNames = Box<dyn Fn() -> BTreeMap<TreeId, String> + Send + Sync>;

/// What a command asks of a control node. Each may be repeated.
#[derive(Clone, Serialize, Deserialize)]
pub struct Order(pub(crate) Command);

#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum Command {
    /// Answered with a [`Standing`].
    Look,
    /// For a standby of this timeline.
    Follower(u64, Errand),
    /// Answered with the link of a segment by which the stream has all commits, if there is a stream.
    Demote { timeline: u64, successor: u64 },
    /// Answered with [`Bookmark::handover`], and a time before this cluster's first commit.
    Handover,
    /// Makes a demoted cluster the standby of its `successor`, which the stream knew as `reader`. `start` is that
    /// one's answer to `Handover`.
    Follow { successor: u64, start: (Link, Time), lives: Lives, reader: String },
    /// Answered with [`digest::Trees`].
    Trees,
    /// Answered with a [`digest::Digest`], unless the tree is gone.
    Digest(Question),
    /// For a few seconds.
    HoldLargeCommits,
    /// Answered with the cluster's level.
    Level,
    /// The standby of this name has this level.
    NoteLevel(String, Level),
    /// Answered with the name of a standby that is not known to have this level, if there is one.
    FindStandbyBelow(Level),
}

/// Each is answered with the [`Progress`], unless it says otherwise.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum Errand {
    Look,
    Segments {
        after: Link,
        segments: Bytes,
        closed: Option<Time>,
    },
    Slice(Bytes),
    /// With the last segment of a demoted primary, and the reader's name by which that is to follow.
    Promote(Option<(Link, String)>),
    /// Answered with a token.
    Watch(TreeId, KeyRange),
    /// Ends a watch. Answered with those of the keys that were not written during it, unless it has been lost.
    Unwritten(u64, Vec<Vec<u8>>),
    /// Refused unless it could begin a stream of its own.
    TryRoom,
}

#[derive(Serialize, Deserialize)]
pub enum Reply {
    Done(Result<Bytes>),
    /// That is the control node.
    Elsewhere(NodeId),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Standing {
    pub role: Role,
    pub timeline: Timeline,
    /// The timeline that a cluster which is not the primary follows, or is to follow.
    pub successor: Option<u64>,
    pub(crate) lives: Lives,
    /// That of a standby, once its control node has read it.
    pub progress: Option<Progress>,
}

/// From one member to another. Each is answered with a `Result<()>`.
#[derive(Serialize, Deserialize)]
enum Call {
    /// To the control node: to end the batch under way, and begin none until this token is given back.
    Pause(u64),
    Resume(u64),
    FindTrees,
    /// To have seen this epoch, and to let the commits under way end.
    Seal(Epoch),
    HoldLargeCommits,
}

/// One incarnation's handle on this layer. Cheap to clone.
#[derive(Clone)]
pub struct Service(Arc<Shared>);

struct Shared {
    database: Database,
    stream: Stream,
    names: TreeNames,
    batch_bytes: usize,
    follower: Mutex<Option<Follower>>,
    progress: Watched<Option<Progress>>,
    /// Those of this cluster's standbys, as far as their relays have told.
    levels: Watched<BTreeMap<String, Level>>,
    gate: Arc<RwLock<()>>,
    pauses: parking_lot::Mutex<BTreeMap<u64, OwnedRwLockReadGuard<()>>>,
}

impl Service {
    /// Every member must start one, before it answers any reader.
    pub fn start(
        database: &Database,
        stream: &Stream,
        names: TreeNames,
        batch_bytes: usize,
    ) -> Self {
        let (follower, progress, levels, gate, pauses) = Default::default();
        let (own, stream) = (database.clone(), stream.clone());
        let shared = Shared {
            database: own,
            stream,
            names,
            batch_bytes,
            follower,
            progress,
            levels,
            gate,
            pauses,
        };
        let (service, membership) = (Self(shared.into()), database.membership().clone());
        let (served, runtime) = (service.clone(), database.runtime().clone());
        membership.mesh().serve_calls(Channel::Standby, move |_, call| {
            let (service, call) = (served.clone(), codec::decode(&call));
            async move { codec::encode(&service.take(call.expect("members speak one protocol")).await) }
        });
        runtime.spawn(service.clone().keep_whole());
        database.set_replay_pause(Box::new(move || {
            let pause = Pause {
                runtime: runtime.clone(),
                membership: membership.clone(),
                token: runtime.random(),
            };
            Box::pin(async move {
                call_control(&pause.membership, Call::Pause(pause.token)).await;
                Box::new(pause) as _
            })
        }));
        service
    }

    /// Absent unless this member is a standby's control node.
    pub fn progress(&self) -> Option<Progress> {
        self.0.progress.get().filter(|_| !self.0.database.is_primary())
    }

    /// The caller must confirm the instance's membership before the reply leaves.
    pub async fn obey(&self, Order(command): Order) -> Reply {
        match self.membership().view().control {
            control if control != self.0.database.me() => Reply::Elsewhere(control.node),
            _ => Reply::Done(Box::pin(self.carry_out(command)).await.map(Bytes::from)),
        }
    }

    fn membership(&self) -> &Membership {
        self.0.database.membership()
    }

    fn runtime(&self) -> &Runtime {
        self.0.database.runtime()
    }

    async fn carry_out(&self, command: Command) -> Result<Vec<u8>> {
        let (database, view) = (&self.0.database, self.membership().view());
        Ok(match command {
            Command::Look => codec::encode(&Standing {
                role: view.role(),
                timeline: view.timeline,
                successor: view.demotion.map(|it| it.successor),
                lives: view.latest_lives.clone(),
                progress: self.progress(),
            }),
            Command::Follower(followed, errand) => self.run_errand(followed, errand).await?,
            Command::Demote { timeline, successor } => {
                let epoch = self.propose(RoleChange::Demote { timeline, successor }).await?;
                self.runtime().probe("switchover: step demoted");
                call_all(self.membership(), Call::Seal(epoch)).await?;
                self.runtime().probe("switchover: step sealed");
                codec::encode(&self.0.stream.mark_demotion().await?)
            }
            Command::Handover => {
                let bookmark = Bookmark::read(database).await?;
                codec::encode(&bookmark.and_then(|it| Some((it.handover?, it.through))))
            }
            Command::Follow { successor, start, lives, reader } => {
                codec::encode(&self.follow(successor, start, lives, reader).await?)
            }
            Command::HoldLargeCommits => {
                codec::encode(&call_all(self.membership(), Call::HoldLargeCommits).await?)
            }
            Command::Level => codec::encode(&view.level),
            Command::NoteLevel(name, level) => {
                let standbys = self.standbys()?;
                self.0.levels.update(|levels| {
                    levels.insert(name, level);
                    levels.retain(|name, _| standbys.contains(name));
                });
                Vec::new()
            }
            Command::FindStandbyBelow(level) => codec::encode(&self.standby_below(level).await?),
            Command::Trees => codec::encode(&digest::trees(database, &self.0.names).await?),
            Command::Digest(question) => codec::encode(&digest::answer(database, question).await?),
        })
    }

    /// The names of those that can still follow this cluster.
    fn standbys(&self) -> Result<Vec<String>> {
        let status = self.0.stream.status().ok_or_else(|| for_now("its control node is new"))?;
        let sound = status.of_kind(Kind::Standby).filter(|(_, reader)| !reader.is_broken);
        Ok(sound.map(|(name, _)| name.to_owned()).collect())
    }

    async fn standby_below(&self, level: Level) -> Result<Option<String>> {
        let (standbys, levels) = (self.standbys()?, &self.0.levels);
        let find = |levels: &BTreeMap<_, _>| {
            standbys.iter().find(|&name| levels.get(name) < Some(&level)).cloned()
        };
        let told = levels.wait_for(|levels| find(levels).is_none().then_some(()));
        _ = self.runtime().timeout(LEVELS_PATIENCE, told).await;
        Ok(levels.read(find))
    }

    async fn propose(&self, change: RoleChange) -> Result<Epoch> {
        self.membership().propose(Change::Role(change)).await.map(|it| it.epoch).map_err(for_now)
    }

    async fn order<T: DeserializeOwned>(&self, order: conclave_stream::Order) -> Result<T> {
        decode(&self.0.stream.order(order).await?)
    }

    /// Readers must not have to wait for a relay to come and have a batch finished.
    async fn keep_whole(self) {
        let (mut next, mut epoch) = (Ok(self.membership().view()), Epoch(0));
        while let Ok(view) = next {
            let is_ours = view.role() == Role::Standby && view.control == self.0.database.me();
            let Some(followed) = view.timeline.parent.filter(|_| is_ours) else {
                next = self.membership().view_after(view.epoch).await;
                continue;
            };
            if let Ok(mut follower) = self.0.follower.try_lock() {
                // A disk may have come back with what the inbox lacked.
                let is_new = std::mem::replace(&mut epoch, view.epoch) != view.epoch;
                follower.take_if(|it| is_new && it.is_stuck());
            }
            if self.0.follower.try_lock().is_ok_and(|it| it.is_none())
                && let Err(error) = self.run_errand(followed, Errand::Look).await
            {
                tracing::debug!(%error, "the standby waits");
            }
            self.runtime().sleep(RETRY_PAUSE).await;
            next = Ok(self.membership().view());
        }
    }

    async fn run_errand(&self, followed: u64, errand: Errand) -> Result<Vec<u8>> {
        let turn = self.runtime().timeout(TURN_PATIENCE, self.0.follower.lock()).await;
        let mut place = turn.map_err(|_| for_now(BUSY))?;
        let view = self.membership().view();
        if view.role() == Role::Primary
            && matches!(errand, Errand::Promote(None))
            && let Some(bookmark) = Bookmark::read(&self.0.database).await?
            && bookmark.handover.is_none()
        {
            self.await_members(view.epoch).await;
            let (applied, through) = (bookmark.applied, bookmark.through);
            return Ok(codec::encode(&Progress { applied, through, wants: None }));
        } else if view.role() != Role::Standby || view.timeline.parent != Some(followed) {
            return Err(refused("it is no standby of that cluster"));
        }
        let mut follower = match place.take() {
            Some(follower) => follower,
            None => Box::pin(self.open_follower()).await?,
        };
        let mut answer = None;
        match errand {
            Errand::Look => {}
            Errand::TryRoom => follower.try_room_for_spool().await?,
            Errand::Segments { after, segments, closed } => {
                Box::pin(follower.take_segments(after, segments, closed)).await?;
            }
            Errand::Slice(bytes) => Box::pin(follower.take_slice(bytes)).await?,
            Errand::Promote(handover) => {
                Box::pin(self.promote(&mut follower, view.timeline.id, handover)).await?;
                return Ok(codec::encode(&follower.progress()));
            }
            Errand::Watch(tree, range) => {
                answer = Some(codec::encode(&follower.watches.begin(self.runtime(), tree, range)));
            }
            Errand::Unwritten(token, keys) => {
                answer = Some(codec::encode(&follower.watches.end(token, keys)))
            }
        }
        let progress = place.insert(follower).progress();
        self.0.progress.set(Some(progress.clone()));
        Ok(answer.unwrap_or_else(|| codec::encode(&progress)))
    }

    async fn open_follower(&self) -> Result<Follower> {
        let Shared { database, gate, batch_bytes, progress, .. } = &*self.0;
        let open = || Follower::open(database, gate.clone(), *batch_bytes);
        let mut follower = open().await?;
        // What has failed here before is left to a relay, unless readers wait for it.
        let is_due = progress.read(Option::is_none) || follower.keeps_readers_out().await?;
        progress.update(|it| _ = it.get_or_insert_with(|| follower.progress()));
        if self.runtime().planted(Bug("PromotionLeavesBatch")) || !is_due {
            return Ok(follower);
        }
        match follower.finish_batch().await {
            Err(Error::Refused(why)) => {
                tracing::error!(
                    why,
                    "the standby cannot be read until a relay brings its last batch again"
                );
                open().await
            }
            outcome => outcome.map(|()| follower),
        }
    }

    async fn promote(
        &self,
        follower: &mut Follower,
        timeline: u64,
        handover: Option<(Link, String)>,
    ) -> Result<()> {
        let runtime = self.runtime();
        // Trees that nothing keeps yet are left half filled, as by any writer that dies.
        if !runtime.planted(Bug("PromotionLeavesBatch")) && follower.keeps_readers_out().await? {
            follower.finish_batch().await?;
        }
        let bookmark = &mut follower.bookmark;
        if let Some((last, reader)) = handover {
            let has_all =
                bookmark.applied.stream == last.stream && bookmark.applied.number >= last.number;
            if !has_all && !runtime.planted(Bug("SwitchoverSkipsTheEnd")) {
                return Err(for_now(format_args!("the standby lacks segment {}", last.number)));
            }
            let subscribe = conclave_stream::Order::Subscribe { reader, start: Default::default() };
            bookmark.handover = Some(self.order(subscribe).await?);
            runtime.probe("switchover: step subscribed");
            bookmark.commit(&self.0.database, &Default::default()).await?;
            runtime.probe("switchover: step noted");
        } else {
            bookmark.commit(&self.0.database, &Default::default()).await?;
        }
        let epoch = self.propose(RoleChange::Promote { timeline }).await?;
        runtime.probe("switchover: step promoted");
        self.await_members(epoch).await;
        follower.empty_inbox().await
    }

    /// Returns once each has seen this epoch, or has been evicted.
    async fn await_members(&self, epoch: Epoch) {
        let (membership, call) = (self.membership(), codec::encode(&Call::Seal(epoch)));
        let ask = |&member| membership.mesh().call(member, Channel::Standby, &call);
        join_all(Vec::from_iter(membership.view().members.iter().map(ask))).await;
    }

    async fn follow(
        &self,
        successor: u64,
        (start, through): (Link, Time),
        lives: Lives,
        reader: String,
    ) -> Result<()> {
        let (runtime, _turn) = (self.runtime(), self.0.follower.lock().await);
        let view = self.membership().view();
        if view.role() == Role::Demoted && view.demotion.is_some_and(|it| it.successor == successor)
        {
            self.end_own_stream(reader).await?;
            runtime.probe("switchover: step ended the stream");
            Bookmark::after(successor, start, through)
                .commit(&self.0.database, &Default::default())
                .await?;
        }
        self.propose(RoleChange::Follow { successor, own: runtime.random(), lives }).await?;
        runtime.probe("switchover: step followed");
        Ok(())
    }

    /// What a standby writes is in no order that a reader of its stream could use.
    async fn end_own_stream(&self, successor: String) -> Result<()> {
        self.order::<bool>(conclave_stream::Order::Unsubscribe(successor)).await?;
        let (runtime, deadline) = (self.runtime(), self.runtime().now() + READERS_PATIENCE);
        let is_awaited = |status: conclave_stream::Status| {
            let mut readers = status.of_kind(Kind::Archive).chain(status.of_kind(Kind::Slot));
            readers.any(|(_, it)| {
                !it.is_broken && self.0.stream.closed().is_none_or(|end| it.through < end)
            })
        };
        while self.0.stream.status().is_some_and(is_awaited) && runtime.now() < deadline {
            runtime.sleep(RETRY_PAUSE).await;
        }
        self.order(conclave_stream::Order::Break { reader: None, why: Break::Demoted }).await
    }

    async fn take(self, call: Call) -> Result<()> {
        let Shared { database, gate, pauses, .. } = &*self.0;
        match call {
            Call::Pause(token) => {
                let waiting = self.runtime().timeout(TURN_PATIENCE, gate.clone().read_owned());
                let guard = waiting.await.map_err(|_| for_now(BUSY))?;
                pauses.lock().insert(token, guard);
                let service = self.clone();
                self.runtime().spawn(async move {
                    service.runtime().sleep(PAUSE_LEASE).await;
                    service.0.pauses.lock().remove(&token);
                });
            }
            Call::Resume(token) => drop(pauses.lock().remove(&token)),
            Call::HoldLargeCommits => {
                let waiting = self.runtime().timeout(HOLD_PATIENCE, database.hold_large_commits());
                let hold = waiting.await.map_err(|_| for_now(BUSY))?;
                let lapse = self.runtime().sleep(HOLD_LEASE);
                self.runtime().spawn(async move {
                    lapse.await;
                    drop(hold);
                });
            }
            Call::FindTrees => drop(database.forest().trees().await.map_err(for_now)?),
            Call::Seal(epoch) => {
                self.membership().view_after(Epoch(epoch.0 - 1)).await.map_err(for_now)?;
                database.forest().pages().outwait_writers().await;
            }
        }
        Ok(())
    }
}

/// Why an order has not had its turn. That may last for hours, and is no failure.
pub(crate) const BUSY: &str = "the standby is applying a large batch";

/// A reader's claim on the time between two batches.
struct Pause {
    runtime: Runtime,
    membership: Membership,
    token: u64,
}

impl Drop for Pause {
    fn drop(&mut self) {
        let (membership, call) = (self.membership.clone(), Call::Resume(self.token));
        self.runtime.spawn(async move { call_control(&membership, call).await });
    }
}

/// Nothing but speed rests on the outcome.
async fn call_control(membership: &Membership, call: Call) {
    let (control, call) = (membership.view().control, codec::encode(&call));
    drop(membership.mesh().call(control, Channel::Standby, &call).await);
}

/// Whoever joins later finds things as they are by then.
async fn call_all(membership: &Membership, call: Call) -> Result<()> {
    let (view, call) = (membership.view(), &codec::encode(&call));
    let ask = |member| async move {
        decode::<Result<()>>(
            &membership.mesh().call(member, Channel::Standby, call).await.map_err(for_now)?,
        )?
    };
    try_join_all(view.members.iter().copied().map(ask)).await.map(drop)
}

/// Has every member find the roots of the trees that were adopted.
pub(crate) async fn announce_trees(database: &Database) -> Result<()> {
    if database.runtime().planted(Bug("AdoptedTreesAreUntold")) {
        return Ok(());
    }
    call_all(database.membership(), Call::FindTrees).await
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn fuzz_messages() {
        conclave_simulator::fuzz_codec!(Order, Reply, Standing, Call);
    }
}
