//! The control node's part: it alone starts, seals and retires logs, in each ring's directory.
//!
//! A request carries the epoch in which its sender saw who the control node is. That node keeps the
//! role while it is a member, so once it has seen that epoch it is the only writer of directories.
//! Every request may be repeated, which is what a sender does when the control node changes.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use conclave_cluster::{Event, LogEnd, Membership, Need};
use conclave_mesh::Channel;
use conclave_runtime::{Bug, Runtime};
use conclave_storage::{DiskGroup, Priority};
use conclave_types::{Epoch, Incarnation, Member, NodeId, codec};
use futures::future::join_all;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::sync::{Mutex, OnceCell, OwnedMappedMutexGuard, OwnedMutexGuard};

use crate::directory::{Directory, Sealed};
use crate::frame::Boundary;
use crate::known_rings::KnownRings;
use crate::quorum::{Quorum, VoteLayout};
use crate::register::{Cut, Heard, Register};
use crate::ring::{Places, RETRY_PAUSE, Ring};
use crate::seal::{self, Doubt};
use crate::{Error, Life, LogSpan};

#[derive(Clone, Copy, Serialize, Deserialize)]
enum Request {
    /// Answered with an [`Opening`].
    Start {
        capacity_bytes: u64,
    },
    ListSealed,
    Retire(Member),
    Provide {
        node: NodeId,
        capacity_bytes: u64,
    },
    Discard(NodeId),
    /// Answered with [`Life`]s in place of spans.
    ListLives,
    /// Answered with the [`Bounds`] of that log, unless it is forgotten.
    Locate(Member),
    /// Answered with whether the directory had a damaged copy, unless there is no such ring.
    Check {
        node: NodeId,
        repair: bool,
    },
}

type Reply<T = LogSpan> = Result<Vec<T>, Error>;

/// Where a new log begins, and its node's unretired logs, oldest first.
type Opening = (Cut, Vec<Sealed>);

/// See [`Directory::bounds_of`].
type Bounds = (Boundary, Option<Boundary>);

/// For the simulator's checkers: the control node of `epoch` is about to seal a log that has these `blocks`.
pub struct EndFound {
    pub member: Member,
    pub blocks: Range<u64>,
    pub sealer: Member,
    pub epoch: Epoch,
}

/// Starts the caller's log.
pub(crate) async fn start(membership: &Membership, capacity_bytes: u64) -> Result<Opening, Error> {
    Ok(ask(membership, Request::Start { capacity_bytes }).await?.remove(0))
}

pub(crate) async fn locate(membership: &Membership, member: Member) -> Result<Bounds, Error> {
    ask(membership, Request::Locate(member)).await?.pop().ok_or(Error::Cut)
}

pub(crate) async fn sealed_logs(membership: &Membership) -> Reply {
    ask(membership, Request::ListSealed).await
}

pub(crate) async fn retire(membership: &Membership, member: Member) -> Result<(), Error> {
    ask::<LogSpan>(membership, Request::Retire(member)).await.map(drop)
}

/// Makes a node's ring unless it has one.
pub(crate) async fn provide(membership: &Membership, node: NodeId, capacity_bytes: u64) -> Reply {
    ask(membership, Request::Provide { node, capacity_bytes }).await
}

/// Deletes a node's ring if it holds no log. Otherwise returns whose logs it holds.
pub(crate) async fn discard(membership: &Membership, node: NodeId) -> Reply<Member> {
    ask(membership, Request::Discard(node)).await
}

pub(crate) async fn lives(membership: &Membership) -> Reply<Life> {
    ask(membership, Request::ListLives).await
}

pub(crate) async fn check(
    membership: &Membership,
    node: NodeId,
    repair: bool,
) -> Result<bool, Error> {
    Ok(ask(membership, Request::Check { node, repair }).await?.contains(&true))
}

async fn ask<T: DeserializeOwned>(membership: &Membership, request: Request) -> Reply<T> {
    loop {
        let view = membership.view();
        let reply = membership
            .mesh()
            .call(view.control, Channel::Redo, &codec::encode(&(view.epoch, request)))
            .await;
        match reply
            .map(|reply| codec::decode::<Reply<T>>(&reply).expect("members speak one protocol"))
        {
            // One of the two has been evicted, and the next view will tell which.
            Err(_) | Ok(Err(Error::Evicted)) => drop(membership.view_after(view.epoch).await?),
            Ok(reply) => return reply,
        }
    }
}

/// Answers requests, should this member be or become the control node.
pub(crate) fn serve(
    runtime: &Runtime,
    membership: &Membership,
    group: &DiskGroup,
    known_rings: &Arc<KnownRings>,
) -> Arc<Registrar> {
    let registrar = Arc::new(Registrar {
        runtime: runtime.clone(),
        membership: membership.clone(),
        group: group.clone(),
        known_rings: known_rings.clone(),
        unloaded: Default::default(),
        shelves: OnceCell::new(),
    });
    runtime.spawn(registrar.clone().renew_after_changes());
    let server = registrar.clone();
    membership.mesh().serve_calls(Channel::Redo, move |from, request| {
        let registrar = server.clone();
        let (epoch, request) = codec::decode(&request).expect("members speak one protocol");
        async move {
            let answer = registrar.answer_or_wait(from, epoch, request).await;
            answer.unwrap_or_else(|error| codec::encode(&Reply::<()>::Err(error)))
        }
    });
    registrar
}

fn reply<T: Serialize>(logs: impl IntoIterator<Item = T>) -> Vec<u8> {
    codec::encode(&Reply::Ok(Vec::from_iter(logs)))
}

pub(crate) struct Registrar {
    pub(crate) runtime: Runtime,
    pub(crate) membership: Membership,
    pub(crate) group: DiskGroup,
    known_rings: Arc<KnownRings>,
    /// Those that this member knew when it took over, and has yet to load.
    unloaded: parking_lot::Mutex<BTreeMap<NodeId, Ring>>,
    shelves: OnceCell<parking_lot::Mutex<BTreeMap<NodeId, Shelf>>>,
}

/// One node's ring, once it has been loaded. Its lock is held through each request's writes, and
/// each request runs to its end, so a directory's writes never overlap.
type Shelf = Arc<Mutex<Option<Kept>>>;

pub(crate) struct Kept {
    pub(crate) ring: Ring,
    /// As this member has last written it, or else as it has read it.
    pub(crate) directory: Directory,
    is_written: bool,
}

impl Registrar {
    /// What the disks that are online cannot tell, another may. An error would stop every instance, and with
    /// them the resync that brings that disk back.
    async fn answer_or_wait(
        &self,
        from: Member,
        epoch: Epoch,
        request: Request,
    ) -> Result<Vec<u8>, Error> {
        // It lasts through the next attempt, so that no vote slot moves in between.
        let mut _waiting = None;
        loop {
            let before = self.quorum_from(epoch).await?;
            let answer = self.answer(from, request).await;
            let now = self.quorum_from(epoch).await?;
            let away = Vec::from_iter(now.disks_away());
            match answer {
                _ if matches!(request, Request::Check { .. }) => return answer,
                Err(Error::Storage(conclave_storage::Error::Unreadable)) => {
                    _waiting = Some(self.membership.note_wait(Need::SoundLog, away));
                    let _ = self
                        .runtime
                        .timeout(RETRY_PAUSE, self.group.view_after(before.epoch))
                        .await;
                }
                Err(Error::Corrupt { .. }) if now.has_changed_since(before.vote_layout()) => {}
                Err(error @ Error::Corrupt { .. }) if !away.is_empty() => {
                    self.runtime.probe("redo: sealing waits for a disk");
                    tracing::warn!(%error, "waiting for the vote disks that are away");
                    _waiting = Some(self.membership.note_wait(Need::SoundLog, away));
                    self.group.view_after(before.epoch).await?;
                }
                _ => return answer,
            }
        }
    }

    /// Waits until this member's I/O goes by `epoch`, and by the latest view that it has seen.
    async fn quorum_from(&self, epoch: Epoch) -> Result<Quorum, Error> {
        let view = crate::reach(&self.group, epoch.max(self.membership.view().epoch)).await?;
        Ok(Quorum::of(&view, &self.runtime))
    }

    async fn answer(&self, from: Member, request: Request) -> Result<Vec<u8>, Error> {
        assert_eq!(
            self.membership.view().control,
            self.membership.me(),
            "redo invariant 4: the control node changed while it was a member"
        );
        let tidy_all = async || {
            let nodes = Vec::from_iter(self.shelves().await?.lock().keys().copied());
            let tidy = async |node| Ok((node, self.tidy(node, None).await?));
            join_all(nodes.into_iter().map(tidy))
                .await
                .into_iter()
                .collect::<Result<Vec<_>, Error>>()
        };
        Ok(match request {
            Request::Start { capacity_bytes } => reply([self.start(from, capacity_bytes).await?]),
            Request::ListSealed => {
                reply(tidy_all().await?.iter().flat_map(|(_, it)| &it.sealed).map(Sealed::span))
            }
            Request::ListLives => {
                reply(tidy_all().await?.iter().flat_map(|(node, it)| it.lives(*node)))
            }
            Request::Locate(member) => {
                let Some(mut kept) = self.kept(member.node).await? else {
                    return Ok(reply(None::<Bounds>));
                };
                if !kept.is_written {
                    let directory = kept.directory.clone();
                    kept.store(directory).await?;
                }
                reply(kept.directory.bounds_of(member))
            }
            Request::Check { node, repair } => reply(self.check(node, repair).await?),
            Request::Provide { node, capacity_bytes } => {
                let alone = self.shelf(node).await?;
                self.require_member(from)?;
                Ring::create(&self.group, node, capacity_bytes).await?;
                drop(alone);
                // From now on its directory is renewed like any other.
                self.tidy(node, None).await?;
                reply(None::<LogSpan>)
            }
            Request::Discard(node) => reply(self.discard(from, node).await?),
            Request::Retire(member) => {
                self.tidy(member.node, Some(member)).await?;
                reply(None::<LogSpan>)
            }
        })
    }

    /// Writes every directory again when the vote slots change. No resync does, and each change since a
    /// directory was written leaves fewer vote slots that can vouch for it.
    async fn renew_after_changes(self: Arc<Self>) {
        let mut epoch = Epoch(0);
        while let Ok(view) = self.group.view_after(epoch).await {
            epoch = view.epoch;
            // Only the control node has shelves. One that it has yet to load is renewed when it does.
            let Some(shelves) = self.shelves.get().map(|it| it.lock().clone()) else { continue };
            let renew = |shelf: Shelf| async move {
                let Some(kept) = &mut *shelf.lock().await else { return Ok(()) };
                kept.store(kept.directory.clone()).await
            };
            // Only an eviction fails a write.
            join_all(shelves.into_values().map(renew)).await;
        }
    }

    /// A request may have waited for its shelf until long after its asker's end.
    fn require_member(&self, asker: Member) -> Result<(), Error> {
        if self.membership.knows_evicted(asker) { Err(Error::Evicted) } else { Ok(()) }
    }

    async fn shelves(&self) -> Result<&parking_lot::Mutex<BTreeMap<NodeId, Shelf>>, Error> {
        let list = async || {
            let nodes = match self.known_rings.all_in(&self.membership.view()) {
                Some(rings) => {
                    self.runtime.probe("redo: a new control node knew the rings");
                    let nodes = rings.keys().copied().collect();
                    *self.unloaded.lock() = rings;
                    nodes
                }
                None => Ring::list(&self.group).await?,
            };
            Ok(BTreeMap::from_iter(nodes.into_iter().map(|node| (node, Shelf::default()))).into())
        };
        self.shelves.get_or_try_init(list).await
    }

    async fn shelf(&self, node: NodeId) -> Result<OwnedMutexGuard<Option<Kept>>, Error> {
        let shelf = self.shelves().await?.lock().entry(node).or_default().clone();
        Ok(shelf.lock_owned().await)
    }

    /// `None` if the ring was never made whole, or has been discarded.
    pub(crate) async fn kept(
        &self,
        node: NodeId,
    ) -> Result<Option<OwnedMappedMutexGuard<Option<Kept>, Kept>>, Error> {
        let mut shelf = self.shelf(node).await?;
        // The last control node may have discarded one that was known.
        shelf.take_if(|kept| kept.ring.is_deleted());
        if shelf.is_none() {
            let known = self.unloaded.lock().remove(&node).filter(|ring| !ring.is_deleted());
            let ring = if known.is_some() { known } else { Ring::find(&self.group, node).await? };
            if let Some(ring) = ring {
                *shelf = Some(self.load(ring).await?);
            }
        }
        Ok(OwnedMutexGuard::try_map(shelf, Option::as_mut).ok())
    }

    async fn start(&self, member: Member, capacity_bytes: u64) -> Result<Opening, Error> {
        let mut shelf = self.shelf(member.node).await?;
        self.unloaded.lock().remove(&member.node);
        if let Some(kept) = &*shelf
            && !kept.ring.exists().await?
        {
            *shelf = None;
        }
        let kept = match &mut *shelf {
            Some(kept) => kept,
            None => shelf.insert(
                self.load(Ring::create(&self.group, member.node, capacity_bytes).await?).await?,
            ),
        };
        // A late request must not start a log that a list of the dead has already left out.
        if !self.membership.view().contains(member) {
            return Err(Error::Evicted);
        }
        kept.store(kept.directory.clone()).await?;
        let mut directory = kept.directory.clone();
        if directory.open.is_none_or(|(life, _)| life != member.incarnation) {
            // A later sealer needs the last log's cut mark until its end is stored.
            self.seal(&kept.ring, &mut directory).await?;
            kept.store(directory).await?;
            directory = kept.directory.clone();
            directory.open = Some((member.incarnation, kept.prepare_opening().await?));
            kept.store(directory).await?;
            self.runtime.probe("redo: a log has been opened");
        }
        let (_, opening) = kept.directory.open_log(member.node).expect("it has been opened");
        Ok((opening, kept.directory.sealed.clone()))
    }

    /// Seals a node's log if its writer is gone, retires one if asked, and returns what remains.
    async fn tidy(&self, node: NodeId, retired: Option<Member>) -> Result<Directory, Error> {
        let Some(mut kept) = self.kept(node).await? else { return Ok(Directory::default()) };
        let mut directory = kept.directory.clone();
        // Whoever opened it was in this or an earlier view, so absence from this one is eviction.
        if directory.open_log(node).is_some_and(|(it, _)| !self.membership.view().contains(it)) {
            self.seal(&kept.ring, &mut directory).await?;
        }
        directory.sealed.retain(|log| {
            let is_given_up = self.given_up().contains(&log.span().name_to_give_up());
            if is_given_up {
                tracing::error!(member = %log.member, "a redo log is given up on the operator's word");
            }
            Some(log.member) != retired && !is_given_up
        });
        kept.store(directory).await?;
        Ok(kept.directory.clone())
    }

    async fn check(&self, node: NodeId, repair: bool) -> Result<Option<bool>, Error> {
        self.tidy(node, None).await?;
        let Some(mut kept) = self.kept(node).await? else { return Ok(None) };
        let Kept { ring, directory, .. } = &mut *kept;
        let is_damaged = ring.is_register_damaged(directory).await?;
        if is_damaged && repair {
            ring.write_register(directory).await?;
        }
        Ok(Some(is_damaged))
    }

    /// The shelf's lock keeps the node from starting a log meanwhile. If it starts one later, that
    /// is in a new ring.
    async fn discard(&self, asker: Member, node: NodeId) -> Reply<Member> {
        self.tidy(node, None).await?;
        let mut shelf = self.shelf(node).await?;
        self.require_member(asker)?;
        let lives = shelf.iter().flat_map(|kept| kept.directory.lives(node));
        let logs = Vec::from_iter(lives.filter(|it| it.kept_from.is_some()).map(|it| it.member));
        if logs.is_empty() {
            self.runtime.probe("redo: a ring is discarded");
            *shelf = None;
            Ring::delete(&self.group, node).await?;
        }
        Ok(logs)
    }

    /// The last control node may have died while writing the directory, and left a later version on a disk that
    /// is away. So whichever is taken now is written above that before anybody is told of it (invariant 4). A seal may come first, and
    /// share that write: it only spreads blocks that are right in any case.
    async fn load(&self, ring: Ring) -> Result<Kept, Error> {
        let Heard { newest, is_certain, has_failed_vote_slot } =
            ring.read_register::<Directory>(VoteLayout::default()).await?;
        let flaw = match newest {
            Some(_) => "too few vote disks can tell whether its directory lists every log",
            None => "no copy of its directory is sound",
        };
        let directory = newest.unwrap_or_default();
        if !is_certain && self.may_have_had_a_log(ring.format.node) {
            let [epoch, writes] = directory.label().order;
            let name = LogEnd::new(format!("directory-{}-{epoch}", ring.format.node), writes);
            Doubt { name, flaw: flaw.into(), has_failed_vote_slot }
                .overrule(&ring, self.given_up())?;
        }
        let is_written = self.runtime.planted(Bug("SealerTellsWhatItOnlyRead"));
        Ok(Kept { ring, directory, is_written })
    }

    /// For a node whose ring this control node has yet to load. It has had no log if it has had no life, or if its first began
    /// after the last eviction, and so has known no other control node.
    fn may_have_had_a_log(&self, node: NodeId) -> bool {
        let Some(&incarnation) = self.membership.view().latest_lives.get(&node) else {
            return false;
        };
        let (history, admission) =
            (self.membership.history(), Event::Admitted(Member { node, incarnation }));
        let mut since = history.iter().skip_while(|epoch| !epoch.events.contains(&admission));
        let may_change_control =
            |event: &Event| matches!(event, Event::Evicted { .. } | Event::ColdStart);
        incarnation != Incarnation(1)
            || since.next().is_none()
            || since.flat_map(|epoch| &epoch.events).any(may_change_control)
    }

    fn given_up(&self) -> &[LogEnd] {
        &self.membership.settings().given_up_log_ends
    }

    async fn seal(&self, ring: &Ring, directory: &mut Directory) -> Result<(), Error> {
        let Some(open @ (member, _)) = directory.open_log(ring.format.node) else { return Ok(()) };
        // The vote slots are judged by a view that is later than any which the writer had.
        let view = crate::reach(&self.group, self.membership.view().epoch).await?;
        assert!(!view.contains(member), "redo invariant 4: {member} is not fenced");
        self.runtime.probe("redo: sealing begins");
        let log = seal::seal(ring, open, self.given_up()).await?;
        tracing::info!(%member, start = %log.start, end = %log.end.lsn, "sealed a redo log");
        let (blocks, sealer) = (log.first_block..log.end.block, view.control);
        self.runtime.observe(|| EndFound { member, blocks, sealer, epoch: view.epoch });
        self.runtime.probe("redo: an end is about to be recorded");
        if !directory.seal(log) {
            self.runtime.probe("redo: an empty log is forgotten");
        }
        Ok(())
    }
}

impl Kept {
    /// Writes all that it takes to seal the next log even if its writer never writes, on every online vote slot of the
    /// vote layout that it returns.
    async fn prepare_opening(&self) -> Result<VoteLayout, Error> {
        let (ring, first) = (&self.ring, self.directory.next_start.block);
        let fill = |vote_slot| {
            ring.write(vote_slot, Places::Log(first..first + 1), ring.filler(), Priority::Redo)
        };
        loop {
            let before = ring.quorum()?.vote_layout();
            tokio::try_join!(biased; ring.on_all_vote_slots(fill), ring.clear_marks())?;
            let after = ring.quorum()?;
            if !after.has_changed_since(before) {
                return Ok(after.vote_layout());
            }
        }
    }

    /// Writes `directory`, unless both it and the vote slots are as they were at the last write.
    pub(crate) async fn store(&mut self, mut directory: Directory) -> Result<(), Error> {
        let is_reseated = self.ring.quorum()?.has_changed_since(directory.version().vote_layout)
            && !self.ring.runtime.planted(Bug("SealerTellsWhatItOnlyRead"));
        if directory != self.directory || is_reseated || !self.is_written {
            self.ring.write_register(&mut directory).await?;
            (self.directory, self.is_written) = (directory, true);
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn fuzz_messages() {
        conclave_simulator::fuzz_codec!((Epoch, Request), Reply, Reply<Opening>);
    }
}
