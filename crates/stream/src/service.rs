//! Every member's part: answering ticks, and serving readers.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use conclave_cluster::Membership;
use conclave_mesh::Channel;
use conclave_runs::{Listed, Rank, Run, RunId, RunMeta};
use conclave_storage::Flaws;
use conclave_transaction::{Database, TreeId};
use conclave_types::codec;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::collector::{Collector, Location};
use crate::pace::Pace;
use crate::register_file::RegisterFile;
use crate::tick::{self, Round};
use crate::timekeeper::Timekeeper;
use crate::{Break, Error, Link, Order, Place, Result, Settings, Status, Time};
use crate::{attachment, discards, for_now, spool};

const LOOKS_AT_THE_REGISTER: usize = 30;
const PAUSE_BETWEEN_LOOKS: Duration = Duration::from_millis(70);

/// What a reader asks of any member.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Request {
    Order(Order),
    /// Answered with a [`Delivery`] of the segments that follow. `place` is that of the last one, if there was any.
    Read {
        reader: String,
        after: Link,
        place: Option<Place>,
    },
    /// Answered with the bytes of the [`crate::Slice`] of an attached run that begins at the key `from`.
    Slice {
        reader: String,
        attached: (TreeId, RunMeta),
        from: Vec<u8>,
    },
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Delivery {
    /// For [`crate::Segment::take`]. There may be none.
    pub segments: Bytes,
    pub place: Option<Place>,
    /// If they are the last so far: no later commit of their period has this time, or an earlier one.
    pub closed: Option<Time>,
}

/// From one member to another.
#[derive(Serialize, Deserialize)]
pub(crate) enum Call {
    Tick(Round),
    Order(Order),
    /// Only at level 5.
    TellTime {
        has_stepped: bool,
    },
    /// Only from level 6 on.
    TellAgreedTime,
    /// Only from level 7 on.
    Exchange(conclave_pages::Reading),
}

/// One incarnation's handle on the change stream. Cheap to clone.
#[derive(Clone)]
pub struct Stream {
    database: Database,
    collector: Arc<Collector>,
    timekeeper: Arc<Timekeeper>,
    slice_bytes: usize,
}

impl Stream {
    /// Every member must start one, before it deletes any run or serves a client.
    pub async fn start(database: &Database, settings: Settings) -> Self {
        let (pages, membership) = (database.forest().pages(), database.membership().clone());
        let slice_bytes = settings.segment_bytes;
        let collector = Collector::start(database, settings);
        let timekeeper = Timekeeper::start(pages);
        let pace = Pace::new(pages, &collector);
        let served = (pages.clone(), collector.clone(), timekeeper.clone(), pace.clone());
        membership.mesh().serve_calls(Channel::Stream, move |asker, call| {
            let ((pages, collector, timekeeper, pace), call) =
                (served.clone(), codec::decode(&call));
            async move {
                match call.expect("members speak one protocol") {
                    Call::Tick(round) => {
                        pace.note_round();
                        tick::reply(&pages, round).await
                    }
                    Call::Exchange(reading) => codec::encode(&pace.answer(asker, reading)),
                    Call::TellTime { has_stepped } => {
                        codec::encode(&timekeeper.member_vote.answer(has_stepped))
                    }
                    Call::TellAgreedTime => codec::encode(&timekeeper.agreed_time()),
                    Call::Order(order) => codec::encode(&collector.obey(asker, order).await),
                }
            }
        });
        database.runs().set_keeper(Box::new(move |run| {
            let membership = membership.clone();
            Box::pin(async move { ask(&membership, Order::NeedsRun(run)).await.unwrap_or(true) })
        }));
        pace.start().await;
        Self { database: database.clone(), collector, timekeeper, slice_bytes }
    }

    /// Absent unless this member is the control node.
    pub fn status(&self) -> Option<Status> {
        self.collector.status()
    }

    /// The caller must confirm the instance's membership before the answer leaves.
    pub async fn answer(&self, request: Request) -> Result<Bytes> {
        let membership = self.database.membership();
        let (reader, outcome) = match request {
            Request::Order(Order::Subscribe { .. }) if !self.database.is_primary() => {
                return Err(Error::Refused("it is not the primary".into()));
            }
            Request::Order(order) => return Ok(self.order(order).await?.into()),
            Request::Read { reader, after, place } => {
                let location =
                    ask(membership, Order::Locate { reader: reader.clone(), after }).await?;
                (reader, self.deliver(location, after, place).await)
            }
            Request::Slice { reader, attached, from } => {
                let reading =
                    attachment::read(self.database.runs(), attached, from, self.slice_bytes);
                (reader, self.database.runtime().aside(reading).await)
            }
        };
        if let Err(Error::Broken(why)) = outcome {
            // After a fork the stream needs another id, or two segments would have one name.
            let broken = (why != Break::Forked).then(|| reader.clone());
            ask::<()>(membership, Order::Break { reader: broken, why }).await?;
            if why == Break::Lost {
                // Its part may have been deleted because it was broken meanwhile. This fails with the first cause.
                pass_on(membership, Order::Locate { reader, after: Link::default() }).await?;
            }
        }
        outcome
    }

    /// This member's own clock and those of the vote disks, if they are off.
    pub fn wrong_clocks(&self) -> Vec<crate::WrongClock> {
        self.timekeeper.wrong_clocks()
    }

    /// The cluster's time of day at an earlier `instant` of the raw clock.
    pub async fn time_of_day_at(&self, instant: conclave_runtime::Instant) -> Result<Time> {
        tick::time_of_day_at(self.database.forest().pages(), instant).await
    }

    /// As [`Order::Mark`], for the control node of a cluster that has made its last commit.
    pub async fn mark_demotion(&self) -> Result<Option<Link>> {
        self.collector.mark_demotion().await
    }

    /// The time up to which the stream is closed. Absent unless there is one, and this member is the control node.
    pub fn closed(&self) -> Option<Time> {
        self.collector.closed()
    }

    /// Gives an order to the collector, even if the cluster is not the primary.
    pub async fn order(&self, order: Order) -> Result<Vec<u8>> {
        pass_on(self.database.membership(), order).await
    }

    async fn deliver(
        &self,
        location: Result<Location, Break>,
        after: Link,
        hint: Option<Place>,
    ) -> Result<Bytes> {
        let Location { file, last, tip, closed } = location?;
        let mut delivery = Delivery { segments: Bytes::new(), place: hint, closed: Some(closed) };
        if after != tip {
            let group = self.database.forest().pages().group();
            let (segments, end, place) = spool::read(group, (file, hint), after, last).await?;
            let closed = (end == tip).then_some(closed);
            delivery = Delivery { segments: segments.into(), place: Some(place), closed };
        }
        Ok(codec::encode(&delivery).into())
    }

    /// Must precede the discarding of the ring of `node`, which breaks the stream unless that has all its logs.
    /// Returns false if the node is a member, and so may log more.
    pub async fn release_ring(&self, node: conclave_types::NodeId) -> Result<bool> {
        let membership = self.database.membership();
        loop {
            let view = membership.view();
            if view.member_on(node).is_some() {
                return Ok(false);
            }
            match pass_on(membership, Order::Mark).await {
                Ok(_) => break,
                Err(_) if membership.view().control != view.control => {}
                Err(error) => return Err(error),
            }
        }
        discards::note(self.database.forest().pages(), node).await.map(|()| true)
    }

    /// Lets the collector take what has been logged so far, if it can in a few seconds.
    pub async fn catch_up(&self) {
        drop(pass_on(self.database.membership(), Order::Mark).await);
    }
}

/// Looks at every copy of what counts in the spool's or the register's file with this `name`.
pub async fn check_file(database: &Database, name: &str, repair: bool) -> Result<Flaws> {
    if name.starts_with(discards::PREFIX) {
        return Ok(Flaws::default());
    }
    let (group, membership) = (database.forest().pages().group(), database.membership());
    let load = async || RegisterFile::load(group).await.map_err(for_now);
    let (stored, register, shown) = load().await?;
    let Some(file) = spool::SpoolFile::of(name) else {
        // It may be no more than a write under way.
        let mut is_flawed = stored.is_flawed;
        for _ in 0..LOOKS_AT_THE_REGISTER {
            if is_flawed {
                database.runtime().sleep(PAUSE_BETWEEN_LOOKS).await;
                is_flawed = load().await?.0.is_flawed;
            }
        }
        if repair {
            // No reader has this name, so the collector only writes the file anew.
            pass_on(membership, Order::Unsubscribe(String::new())).await?;
        }
        return Ok(Flaws { checked: 1, damaged: is_flawed.into(), has_gap: false });
    };
    let Some(released) = register.released().filter(|_| register.spool == Some(file.spool)) else {
        return Ok(Flaws::default());
    };
    let tip = match shown.filter(|it| it.spool == file.spool) {
        Some(shown) => shown.segment,
        None => ask::<Option<Link>>(membership, Order::Mark).await?.map_or(0, |tip| tip.number),
    };
    spool::check(group, file, (released, tip), repair).await
}

/// The run with this `id`, if a reader has yet to copy it. No tree need list it any more.
pub async fn kept_run(database: &Database, id: RunId) -> Result<Option<Arc<Run>>> {
    let meta: Option<RunMeta> = ask(database.membership(), Order::FindRun(id)).await?;
    let levels =
        database.runs().no_runs().replaced_by(meta.map(|meta| Listed { rank: Rank::BOTTOM, meta }));
    Ok(levels.runs().next().map(|(_, run)| run.clone()))
}

async fn ask<T: DeserializeOwned>(membership: &Membership, order: Order) -> Result<T> {
    Ok(codec::decode(&pass_on(membership, order).await?).expect("members speak one protocol"))
}

/// To the control node, or else to the next.
async fn pass_on(membership: &Membership, order: Order) -> Result<Vec<u8>> {
    let (call, mut view) = (codec::encode(&Call::Order(order)), membership.view());
    loop {
        match membership.mesh().call(view.control, Channel::Stream, &call).await {
            Ok(reply) => return codec::decode(&reply).expect("members speak one protocol"),
            Err(_) => view = membership.view_after(view.epoch).await.map_err(for_now)?,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn fuzz_messages() {
        conclave_simulator::fuzz_codec!(
            Call,
            Request,
            Delivery,
            crate::Survey,
            Result<tick::Answer>
        );
    }
}
