//! How an open snapshot outlives a change of members.
//!
//! A reader needs the before-images of everyone who has been a member since the cut, and checks with
//! each round of answers that somebody has spoken for them all. So nothing here can make it wrong.
//!
//! - A member that **joins** keeps every before-image from its first commit on, until it has heard
//!   which snapshots are open. Its clock is beyond their cuts, as it has heard every member's since.
//! - A member that **drains** sends its before-images to an heir. Once it can write to no disk, so that
//!   no later commit of its own can ever be seen, it tells the heir to speak for it.
//! - A member that **dies** takes them along, and its own snapshots are lost. For the others there are replicas (`replica`).

use std::sync::Arc;
use std::time::Duration;

use conclave_mesh::Channel;
use conclave_types::{Epoch, Member, codec};
use futures::future::join_all;
use serde::{Deserialize, Serialize};

use super::{Keeping, Open, State};
use crate::snapshot::before_images::BeforeImages;
use crate::snapshot::{Coverage, Era, Reply, Request, SnapshotId};
use crate::{Database, TreeId};

/// How often a newcomer asks whether the snapshots that it has adopted are still open. Their readers
/// tell it when they close, unless that crosses its joining.
const ADOPTION_REVIEW: Duration = Duration::from_secs(5);

/// How often an heir that is short of memory looks whether a spill has made room.
const ROOM_POLL: Duration = Duration::from_millis(10);

/// A snapshot, as its opener describes it to a newcomer.
#[derive(Serialize, Deserialize)]
pub(in crate::snapshot) struct Listing {
    id: SnapshotId,
    coverage: Coverage,
    first_era: Era,
}

/// For each snapshot, the members whose before-images an heir has been given.
pub(in crate::snapshot) type Will = Vec<(SnapshotId, Vec<Member>)>;

/// Before-images that an heir has, and may use once they are known to be the last.
#[must_use]
pub struct Handover {
    keeping: Arc<Keeping>,
    heir: Member,
    /// [`State::filed`] when they were collected.
    filed: u64,
}

impl Keeping {
    /// One whose rounds of opening this member has had no part in.
    pub(super) fn adopted(&self, coverage: Coverage, first_era: Era) -> Open {
        Open {
            since: self.runtime.now(),
            wants_replicas: false,
            members_since: Epoch(0),
            coverage,
            first_era,
            cut: None,
            released: true,
            predecessors: Vec::new(),
        }
    }

    /// Stands for all the snapshots that were open when this member joined, until it knows them.
    pub(super) fn unknown_snapshots(&self) -> SnapshotId {
        SnapshotId { opener: self.membership.me(), number: 0 }
    }

    pub(in crate::snapshot) fn covering(&self, tree: TreeId) -> Option<Vec<SnapshotId>> {
        let open = &self.state.lock().open;
        let covering = open.iter().filter(|(_, it)| it.coverage.includes(tree)).map(|(&id, _)| id);
        (!open.contains_key(&self.unknown_snapshots())).then(|| covering.collect())
    }

    /// The other members that this one speaks for, if it has all its own before-images for `id`.
    pub(super) fn predecessors(&self, state: &State, id: SnapshotId) -> Option<Vec<Member>> {
        let open = state.open.get(&id).or_else(|| state.open.get(&self.unknown_snapshots()))?;
        (!self.membership.is_evicted()).then(|| open.predecessors.clone())
    }

    /// Must precede the first commit.
    pub(super) fn start_adoption(self: &Arc<Self>) {
        let mut state = self.state.lock();
        state.open.insert(self.unknown_snapshots(), self.adopted(Coverage::All, Era(0)));
        self.publish(&mut state);
        self.runtime.spawn(self.clone().adopt());
    }

    async fn adopt(self: Arc<Self>) {
        let is_adopted = |open: &Open| open.members_since == Epoch(0);
        loop {
            let listed = self.ask_for_listings().await;
            {
                let state = &mut *self.state.lock();
                let has_kept_all = state.open.contains_key(&self.unknown_snapshots());
                state
                    .open
                    .retain(|id, open| !is_adopted(open) || listed.iter().any(|it| it.id == *id));
                for Listing { id, coverage, first_era } in
                    listed.into_iter().filter(|_| has_kept_all)
                {
                    state.open.entry(id).or_insert_with(|| self.adopted(coverage, first_era));
                }
                self.publish(state);
                if !state.open.values().any(is_adopted) {
                    return;
                }
            }
            self.runtime.probe("snapshot: adopted by a newcomer");
            self.runtime.sleep(ADOPTION_REVIEW).await;
        }
    }

    async fn ask_for_listings(&self) -> Vec<Listing> {
        let view = self.membership.view();
        let replies = join_all(view.members.iter().map(|&it| self.ask(it, Request::List))).await;
        let listings = |reply| if let Reply::Listed(open) = reply { open } else { Vec::new() };
        replies.into_iter().flat_map(listings).collect()
    }

    pub(super) async fn ask(&self, member: Member, request: Request) -> Reply {
        let message = codec::encode(&(self.unknown_snapshots(), request));
        match self.membership.mesh().call(member, Channel::Transaction, &message).await {
            Ok(reply) => codec::decode(&reply).expect("a member sends only replies"),
            Err(_) => Reply::GivenUp,
        }
    }

    /// This member's own snapshots. Any that is released later has all members in its rounds, or fails.
    pub(super) fn list(&self, state: &State) -> Vec<Listing> {
        let unknown = self.unknown_snapshots();
        let is_own = |id: &SnapshotId| id.opener == unknown.opener && *id != unknown;
        let own = state.open.iter().filter(|(id, open)| is_own(id) && open.released);
        own.map(|(&id, open)| Listing {
            id,
            coverage: open.coverage.clone(),
            first_era: open.first_era,
        })
        .collect()
    }

    /// Takes some of a draining member's before-images, no faster than they can be spilled.
    pub(super) async fn inherit(self: Arc<Self>, arrivals: Vec<u8>) -> Reply {
        let must_wait = |own: &BeforeImages| {
            own.memory_bytes() > self.room.memory_bytes / 4 * 3 && self.room.spill_can_help(own)
        };
        while must_wait(&self.state.lock().before_images) {
            self.runtime.sleep(ROOM_POLL).await;
        }
        self.inbox.lock().extend(arrivals);
        self.file_arrivals(&mut self.state.lock());
        Reply::Done
    }

    /// A snapshot that is open here was open, or unknown, when the before-images came. So they were kept.
    pub(super) fn execute(state: &mut State, will: Will) {
        for (id, members) in will {
            state.open.get_mut(&id).into_iter().for_each(|it| it.predecessors.extend(&members));
        }
    }

    /// An opener is best: if it leaves in its turn, its snapshot needs no further heir.
    fn choose_heir(&self, state: &State) -> Option<Member> {
        let (view, me) = (self.membership.view(), self.membership.me());
        let openers = state.open.keys().map(|id| id.opener);
        openers.chain(view.on_duty()).find(|&member| member != me && view.is_on_duty(member))
    }
}

/// Of before-images in one message, so that the heir is not kept from its other work for long.
const MESSAGE_BYTES: usize = 4 << 20;

impl Database {
    /// For a member that has drained, and expects to commit nothing more: sends the before-images of
    /// open snapshots to one that stays.
    pub async fn hand_over_before_images(&self) -> Option<Handover> {
        let keeping = self.0.snapshots.keeping.clone();
        let (handover, all) = {
            let state = &mut *keeping.state.lock();
            keeping.file_arrivals(state);
            // Only one that is released here is sure to be prepared at the heir, which then keeps what
            // it needs. The others are opened again.
            state.open.retain(|_, open| open.released);
            keeping.publish(state);
            let handover = Handover {
                keeping: keeping.clone(),
                heir: keeping.choose_heir(state)?,
                filed: state.filed,
            };
            (handover, state.before_images.copy_since(Era(0)))
        };
        let send = async |arrivals| {
            matches!(keeping.ask(handover.heir, Request::Inherit(arrivals)).await, Reply::Done)
        };
        all.export((keeping.room.memory_bytes / 16).min(MESSAGE_BYTES), send)
            .await
            .then_some(handover)
    }
}

impl Handover {
    /// Has the heir speak for this member, which must be unable to make another commit durable.
    pub async fn seal(self) {
        let Self { keeping, heir, filed } = self;
        let will: Will = {
            let state = &mut *keeping.state.lock();
            keeping.file_arrivals(state);
            state.is_leaving = true;
            // If nothing has been filed meanwhile, those that have been opened since need nothing.
            let complete = state.open.iter().filter(|(_, it)| it.released && state.filed == filed);
            let me = [keeping.membership.me()];
            complete.map(|(&id, it)| (id, [&it.predecessors[..], &me].concat())).collect()
        };
        if !will.is_empty() {
            keeping.runtime.probe("snapshot: before-images were bequeathed");
            keeping.ask(heir, Request::SpeakFor(will)).await;
        }
    }
}
