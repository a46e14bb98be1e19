//! The control node's part: it alone starts, seals and retires logs, in each ring's directory.
//!
//! A request carries the epoch in which its sender saw who the control node is. That node keeps the
//! role while it is a member, so once it has seen that epoch it is the only writer of directories.
//! Every request may be repeated, which is what a sender does when the control node changes.

use std::collections::BTreeMap;
use std::sync::Arc;

use conclave_cluster::{Membership, Need, Note, Notes, Topic, View};
use conclave_mesh::Channel;
use conclave_runtime::Runtime;
use conclave_storage::DiskGroup;
use conclave_types::{Epoch, Incarnation, Member, NodeId, codec};
use futures::future::join_all;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::sync::{Mutex, OnceCell, OwnedMutexGuard};

use crate::block::Kind;
use crate::ring::{Register, Ring};
use crate::seal::{self, GivenUp, Orphan};
use crate::{Error, Life, LogSpan, Lsn};

/// A log with this many unretired predecessors takes no records, and is forgotten when it ends. So a
/// node that restarts over and over cannot outgrow its directory's one block.
pub(crate) const MOST_UNRETIRED: usize = 64;

/// So many ended logs are remembered, for a reader that follows the rings and was away for a while.
const MOST_REMEMBERED: usize = 32;

/// The logs of one ring.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
struct Directory {
    /// It sets this above whatever an earlier control node, or an earlier ring, left on a disk that is away.
    /// Every log from before the last cold start up to this epoch is sealed.
    written_in: Epoch,
    writes: u64,
    /// Sealed and not retired, oldest first.
    sealed: Vec<LogSpan>,
    /// The life whose log is not sealed, if there is one.
    open: Option<Incarnation>,
    /// The epoch in which that life asked for it.
    opened_in: Epoch,
    /// Where that log starts, or the next will.
    next_start: Lsn,
    /// The last logs to be sealed, retired or not, oldest first and with what was cut from them.
    ended: Vec<LogSpan>,
}

impl Directory {
    fn lives(&self, node: NodeId) -> impl Iterator<Item = Life> {
        let oldest = self.ended.first().map(|log| log.member);
        let forgotten = self.sealed.iter().filter(move |log| Some(log.member) < oldest);
        let ended = forgotten.chain(&self.ended).map(|log| Life {
            member: log.member,
            start: log.start,
            end: Some(log.end),
            kept_from: self.sealed.iter().find(|it| it.member == log.member).map(|it| it.start),
        });
        let open = self.open.map(|incarnation| Life {
            member: Member { node, incarnation },
            start: self.next_start,
            end: None,
            kept_from: Some(self.next_start),
        });
        ended.chain(open)
    }

    /// The order of the last write of `node`'s directory that anybody can have relied on.
    fn noted_order(node: NodeId, notes: &Notes) -> [u64; 2] {
        let Note([epoch, writes, _]) = notes.on(Topic::Directory(node));
        [epoch, writes]
    }

    async fn note(&self, node: NodeId, membership: &Membership) -> Result<(), Error> {
        let [epoch, writes] = self.order();
        let notes = Notes::of(Topic::Directory(node), Note([epoch, writes, 0]));
        Ok(membership.raise_notes(&notes).await?)
    }
}

impl Register for Directory {
    const KIND: Kind = Kind::Directory;
    const PLACE: u64 = 0;

    fn order(&self) -> [u64; 2] {
        [self.written_in.0, self.writes]
    }
}

#[derive(Clone, Copy, Serialize, Deserialize)]
enum Request {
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
    /// Answered with whether the directory had a damaged copy, unless there is no such ring.
    Check {
        node: NodeId,
        repair: bool,
    },
}

type Reply<T = LogSpan> = Result<Vec<T>, Error>;

/// Starts the caller's log. Returns its node's unretired logs, oldest first, ending with the new one.
pub(crate) async fn start(membership: &Membership, capacity_bytes: u64) -> Reply {
    ask(membership, Request::Start { capacity_bytes }).await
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

/// Deletes a node's ring if it holds no log. Otherwise returns those that it holds.
pub(crate) async fn discard(membership: &Membership, node: NodeId) -> Reply {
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

/// Only the control node may call this, under the lock of the node's shelf, or else the formatter.
pub(crate) async fn create_ring(
    group: &DiskGroup,
    node: NodeId,
    capacity_bytes: u64,
) -> Result<Ring, Error> {
    // The node's last ring may have been discarded in this very epoch.
    let [_, writes] = Directory::noted_order(node, &group.notes().await?);
    let directory =
        Directory { written_in: group.epoch(), writes: writes + 1, ..Directory::default() };
    Ring::create(group, node, capacity_bytes, &directory).await
}

/// Answers requests, should this member be or become the control node.
pub(crate) fn serve(runtime: &Runtime, membership: &Membership, group: &DiskGroup) {
    // The operator's word counts only for the takeover with which this member begins.
    let gives_up = membership.settings().give_up_damaged_log_ends
        && membership.view().control == membership.me();
    let registrar = Arc::new(Registrar {
        accepts_old_directories: gives_up,
        runtime: runtime.clone(),
        membership: membership.clone(),
        group: group.clone(),
        shelves: OnceCell::new(),
    });
    membership.mesh().serve_calls(Channel::Redo, move |from, request| {
        let registrar = registrar.clone();
        let (epoch, request) = codec::decode(&request).expect("members speak one protocol");
        async move {
            let answer = registrar.answer_or_wait(from, epoch, request).await;
            answer.unwrap_or_else(|error| codec::encode(&Reply::<()>::Err(error)))
        }
    });
}

fn reply<T: Serialize>(logs: impl IntoIterator<Item = T>) -> Vec<u8> {
    codec::encode(&Reply::Ok(Vec::from_iter(logs)))
}

struct Registrar {
    runtime: Runtime,
    membership: Membership,
    group: DiskGroup,
    /// One may lack a whole log, so only the operator can accept it.
    accepts_old_directories: bool,
    shelves: OnceCell<parking_lot::Mutex<BTreeMap<NodeId, Shelf>>>,
}

/// One node's ring, once it has been loaded. Its lock is held through each request's writes, and
/// each request runs to its end, so a directory's writes never overlap.
type Shelf = Arc<Mutex<Option<Kept>>>;

struct Kept {
    ring: Ring,
    /// As it is on every current copy.
    directory: Directory,
}

impl Registrar {
    /// What is damaged on the disks that are online may be whole on another. An error would stop every
    /// instance, and with them the resync that brings that disk back.
    async fn answer_or_wait(
        &self,
        from: Member,
        epoch: Epoch,
        request: Request,
    ) -> Result<Vec<u8>, Error> {
        loop {
            let before = self.membership.view();
            let answer = self.answer(from, epoch, request).await;
            let lacks_a_disk = |view: &View| view.disks_away().next().is_some();
            if !matches!(answer, Err(Error::Corrupt { .. }))
                || matches!(request, Request::Check { .. })
                || !lacks_a_disk(&before) && !lacks_a_disk(&self.membership.view())
            {
                return answer;
            }
            self.runtime.probe("redo: a damaged log waits for a disk");
            tracing::warn!("waiting for the disks that are away, which may have the log whole");
            let _waiting = self.membership.note_wait(Need::SoundLog, before.disks_away());
            self.membership.view_after(before.epoch).await?;
        }
    }

    async fn answer(&self, from: Member, epoch: Epoch, request: Request) -> Result<Vec<u8>, Error> {
        let mut view = self.membership.view();
        while view.epoch < epoch {
            view = self.membership.view_after(view.epoch).await?;
        }
        assert_eq!(
            view.control,
            self.membership.me(),
            "redo invariant 4: the control node changed while it was a member"
        );
        let shelves = self.shelves.get_or_try_init(async || {
            let nodes = Ring::list(&self.group).await?;
            Ok::<_, Error>(parking_lot::Mutex::new(
                nodes.into_iter().map(|node| (node, Shelf::default())).collect(),
            ))
        });
        let shelves = shelves.await?;
        let tidy_all = async || {
            let shelves = shelves.lock().clone();
            let tidy = async |(node, shelf)| Ok((node, self.tidy(node, shelf, None).await?));
            let directories = join_all(shelves.into_iter().map(tidy)).await;
            directories.into_iter().collect::<Result<Vec<_>, Error>>()
        };
        Ok(match request {
            Request::Start { capacity_bytes } => {
                let shelf = shelves.lock().entry(from.node).or_default().clone();
                reply(self.start(shelf.lock_owned().await, (from, epoch), capacity_bytes).await?)
            }
            Request::ListSealed => reply(tidy_all().await?.iter().flat_map(|(_, it)| &it.sealed)),
            Request::ListLives => {
                reply(tidy_all().await?.iter().flat_map(|(node, it)| it.lives(*node)))
            }
            Request::Check { node, repair } => {
                let shelf = shelves.lock().entry(node).or_default().clone();
                self.tidy(node, shelf.clone(), None).await?;
                match &*shelf.lock().await {
                    Some(Kept { ring, directory }) => {
                        reply([ring.check_register(directory, repair).await?])
                    }
                    None => reply(None::<bool>),
                }
            }
            Request::Provide { node, capacity_bytes } => {
                let shelf = shelves.lock().entry(node).or_default().clone();
                let _alone = shelf.lock().await;
                create_ring(&self.group, node, capacity_bytes).await?;
                reply(None::<LogSpan>)
            }
            Request::Discard(node) => {
                let shelf = shelves.lock().entry(node).or_default().clone();
                reply(self.discard(node, shelf).await?)
            }
            Request::Retire(member) => {
                let Some(shelf) = shelves.lock().get(&member.node).cloned() else {
                    return Ok(reply(None::<LogSpan>));
                };
                reply(self.tidy(member.node, shelf, Some(member)).await?.sealed)
            }
        })
    }

    async fn start(
        &self,
        mut shelf: OwnedMutexGuard<Option<Kept>>,
        (member, epoch): (Member, Epoch),
        capacity_bytes: u64,
    ) -> Reply {
        let kept = match &mut *shelf {
            Some(kept) => kept,
            None => shelf.insert(
                self.load(create_ring(&self.group, member.node, capacity_bytes).await?).await?,
            ),
        };
        // A late request must not start a log that a list of the dead has already left out.
        if !self.membership.view().contains(member) {
            return Err(Error::Evicted);
        }
        let mut directory = kept.directory.clone();
        if directory.open != Some(member.incarnation) {
            self.seal(&kept.ring, &mut directory, GivenUp::default()).await?;
            (directory.open, directory.opened_in) = (Some(member.incarnation), epoch);
            kept.store(directory, &self.membership).await?;
        }
        let start = kept.directory.next_start;
        Ok([&kept.directory.sealed[..], &[LogSpan { member, start, end: start }]].concat())
    }

    /// Seals a node's log if its writer is gone, retires one if asked, and returns what remains.
    async fn tidy(
        &self,
        node: NodeId,
        shelf: Shelf,
        retired: Option<Member>,
    ) -> Result<Directory, Error> {
        let mut shelf = shelf.lock().await;
        let kept = match &mut *shelf {
            Some(kept) => kept,
            None => match Ring::find(&self.group, node).await? {
                Some(ring) => shelf.insert(self.load(ring).await?),
                // Its creation failed, or it was discarded.
                None => return Ok(Directory::default()),
            },
        };
        let mut directory = kept.directory.clone();
        // Whoever opened it was in this or an earlier view, so absence from this one is eviction.
        if directory.open.is_some_and(|incarnation| {
            !self.membership.view().contains(Member { node, incarnation })
        }) {
            self.seal(&kept.ring, &mut directory, GivenUp::default()).await?;
        }
        directory.sealed.retain(|log| Some(log.member) != retired);
        kept.store(directory, &self.membership).await?;
        Ok(kept.directory.clone())
    }

    /// The shelf's lock keeps the node from starting a log meanwhile. If it starts one later, that
    /// is in a new ring.
    async fn discard(&self, node: NodeId, shelf: Shelf) -> Reply {
        self.tidy(node, shelf.clone(), None).await?;
        let mut shelf = shelf.lock().await;
        let directory = shelf.as_ref().map(|kept| kept.directory.clone()).unwrap_or_default();
        let (start, mut logs) = (directory.next_start, directory.sealed);
        let open =
            |incarnation| LogSpan { member: Member { node, incarnation }, start, end: start };
        logs.extend(directory.open.map(open));
        if logs.is_empty() {
            self.runtime.probe("redo: a ring is discarded");
            *shelf = None;
            Ring::delete(&self.group, node).await?;
        }
        Ok(logs)
    }

    /// The last control node may have died while writing the directory. Whichever version is taken
    /// now is put on every copy before it is used, so that no successor can take another.
    async fn load(&self, ring: Ring) -> Result<Kept, Error> {
        loop {
            let view = self.membership.view();
            let noted = Directory::noted_order(ring.node, &self.membership.notes().await?);
            let (mut directory, equal) = match ring.read_register::<Directory>(noted).await {
                Err(Error::Corrupt { .. }) if self.accepts_old_directories => {
                    (ring.read_register([0, 0]).await?.0, false)
                }
                found => found?,
            };
            let is_inherited = directory.written_in < view.founded;
            if is_inherited && !self.seal_after_cold_start(&ring, &mut directory, &view).await? {
                continue;
            }
            if !equal {
                self.runtime.probe("redo: the copies of a directory are made equal");
            }
            if !equal || is_inherited {
                (directory.written_in, directory.writes) =
                    (self.group.epoch(), directory.writes.max(noted[1]) + 1);
                ring.write_register(&directory).await?;
            }
            if directory.order() > noted {
                directory.note(ring.node, &self.membership).await?;
            }
            return Ok(Kept { ring, directory });
        }
    }

    /// For a `directory` that was read after `view`. Returns false if all has to be read again (invariant 7).
    async fn seal_after_cold_start(
        &self,
        ring: &Ring,
        directory: &mut Directory,
        view: &View,
    ) -> Result<bool, Error> {
        let settings = self.membership.settings();
        if let Some(disk) = view.missing_witness(directory.written_in)
            && !settings.give_up_missing_disks
        {
            self.runtime.probe("redo: sealing waits for a disk");
            tracing::warn!(%disk, node = %ring.node, "waiting for a disk that may hold the last commits");
            let _waiting = self.membership.note_wait(Need::LogEnd, [disk]);
            self.membership.view_after(view.epoch).await?;
            return Ok(false);
        }
        let given_up = GivenUp {
            damaged_ends: settings.give_up_damaged_log_ends,
            missing_disks: settings.give_up_missing_disks,
        };
        let sealed = self.seal(ring, directory, given_up).await;
        if self.have_disks_changed_since(view) {
            return Ok(false);
        }
        sealed.map(|()| true)
    }

    fn have_disks_changed_since(&self, view: &View) -> bool {
        self.membership.view().disks.values().any(|disk| disk.since > view.epoch)
    }

    /// Waits until the disks that are online can show where `member`'s log ends (invariant 8).
    async fn find_span(
        &self,
        ring: &Ring,
        (member, directory): (Member, &Directory),
        given_up: GivenUp,
    ) -> Result<LogSpan, Error> {
        loop {
            let (view, notes) = (self.membership.view(), self.membership.notes().await?);
            let (start, opened_in) = (directory.next_start, directory.opened_in);
            let is_receipted = opened_in >= self.membership.last_reopening();
            let log = Orphan { member, start, opened_in, is_receipted };
            let me = (&self.runtime, &self.membership);
            match seal::find_span(me, ring, log, (&view, &notes), given_up).await? {
                _ if self.have_disks_changed_since(&view) => {}
                Some(span) => return Ok(span),
                None => {
                    self.runtime.probe("redo: sealing waits for a second copy");
                    tracing::warn!(
                        %member,
                        "waiting for the disks that are away, which may hold the last commits; \
                         see --give-up-missing-disks"
                    );
                    let _waiting = self.membership.note_wait(Need::LogEnd, view.disks_away());
                    self.membership.view_after(view.epoch).await?;
                }
            }
        }
    }

    async fn seal(
        &self,
        ring: &Ring,
        directory: &mut Directory,
        given_up: GivenUp,
    ) -> Result<(), Error> {
        let Some(incarnation) = directory.open.take() else { return Ok(()) };
        let member = Member { node: ring.node, incarnation };
        assert!(
            !self.membership.view().contains(member),
            "redo invariant 4: {member} is not fenced"
        );
        self.runtime.probe("redo: sealing begins");
        let span = self.find_span(ring, (member, directory), given_up).await?;
        tracing::info!(%member, start = %span.start, end = %span.end, "sealed a redo log");
        if directory.ended.len() == MOST_REMEMBERED {
            directory.ended.remove(0);
        }
        directory.ended.push(LogSpan { start: directory.next_start, ..span });
        directory.next_start = span.end;
        if directory.sealed.len() < MOST_UNRETIRED {
            directory.sealed.push(span);
        } else {
            self.runtime.probe("redo: an empty log is forgotten");
            assert_eq!(span.start, span.end, "redo invariant 3: a log with records is forgotten");
        }
        Ok(())
    }
}

impl Kept {
    async fn store(
        &mut self,
        mut directory: Directory,
        membership: &Membership,
    ) -> Result<(), Error> {
        if directory != self.directory {
            (directory.written_in, directory.writes) =
                (membership.view().epoch, directory.writes + 1);
            self.ring.write_register(&directory).await?;
            directory.note(self.ring.node, membership).await?;
            self.directory = directory;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn fuzz_directories_and_messages() {
        conclave_simulator::fuzz_codec!((Directory, crate::ring::CutMark), (Epoch, Request), Reply);
    }
}
