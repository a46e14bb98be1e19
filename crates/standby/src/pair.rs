//! A command's hold on two clusters, and relaying the stream from one to the other.

use std::convert::Infallible;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use conclave_backup::{Refusal, Source};
use conclave_cluster::Role;
use conclave_runtime::{Bug, Runtime, Watched};
use conclave_stream::{Delivery, Kind, Link, Place, Request, Segment};
use conclave_types::Level;
use futures::future::{BoxFuture, OptionFuture};
use serde::de::DeserializeOwned;

use crate::service::{BUSY, Command, Errand};
use crate::{Error, Order, Progress, Result, Settings, Standing, decode, for_now, refused};

const RETRY_PAUSE: Duration = Duration::from_millis(100);
const RETRY_PAUSE_MAX: Duration = Duration::from_secs(5);

const LEVEL_PERIOD: Duration = Duration::from_secs(1);

/// For one delivery. It allows the largest commit on a link of 1 Mbit/s.
const CARRYING_PATIENCE_MAX: Duration = Duration::from_secs(600);

/// A refusal may come of what another command has just done. It is believed once it has come so often in a row.
const REFUSALS_MAX: usize = 5;

/// The way to a cluster.
pub trait Peer: Source {
    /// By which a primary knows it.
    fn name(&self) -> String;

    /// Gives an order to its control node's [`Service`](crate::Service), and gives up after `patience`.
    fn order(&self, order: Order, patience: Duration) -> BoxFuture<'_, Result<Bytes>>;
}

/// Cheap to clone.
#[derive(Clone)]
pub struct Pair {
    pub runtime: Runtime,
    pub primary: Arc<dyn Peer>,
    pub standby: Arc<dyn Peer>,
    pub settings: Settings,
}

pub(crate) async fn ask<T: DeserializeOwned>(
    peer: &dyn Peer,
    command: Command,
    patience: Duration,
) -> Result<T> {
    decode(&peer.order(Order(command), patience).await?)
}

async fn fetch(peer: &dyn Peer, request: Request, patience: Duration) -> Result<Bytes> {
    peer.ask(conclave_backup::Request::Stream(request), patience).await.map_err(|refusal| {
        match refusal {
            Refusal::Broken(why) => Error::Broken(why),
            Refusal::ForNow(why) => Error::ForNow(why),
            Refusal::ForGood(why) => Error::Refused(why),
            other => refused(conclave_backup::Error::from(other)),
        }
    })
}

pub(crate) async fn ask_stream<T: DeserializeOwned>(
    peer: &dyn Peer,
    request: Request,
    patience: Duration,
) -> Result<T> {
    decode(&fetch(peer, request, patience).await?)
}

pub async fn look(peer: &dyn Peer, settings: &Settings) -> Result<Standing> {
    ask(peer, Command::Look, settings.request_patience).await
}

/// Has `primary` keep nothing more for the standby with this name. Returns whether it knew of one.
pub async fn forget(primary: &dyn Peer, name: &str, settings: &Settings) -> Result<bool> {
    let order = conclave_stream::Order::Unsubscribe(Kind::Standby.reader(name));
    ask_stream(primary, Request::Order(order), settings.request_patience).await
}

/// Must precede the raising of `primary` to this `level`. A standby that stayed below could not follow, and if it were
/// promoted, its transactions' identifiers would be below those that have been given.
pub async fn require_level_of_standbys(
    runtime: &Runtime,
    primary: &dyn Peer,
    level: Level,
    settings: &Settings,
) -> Result<()> {
    let find = || {
        ask::<Option<String>>(primary, Command::FindStandbyBelow(level), settings.request_patience)
    };
    insist(runtime, settings, find).await?.map_or(Ok(()), |name| {
        Err(refused(format_args!(
            "standby {name} is not known to be finalized; run `conclave upgrade finalize` there first, while \
             `conclave standby follow` of this release runs. If it is gone, run `conclave standby forget {name}`"
        )))
    })
}

/// Repeats `attempt` while it fails for a reason that may pass, but not for ever.
pub(crate) async fn insist<T, F: Future<Output = Result<T>>>(
    runtime: &Runtime,
    settings: &Settings,
    attempt: impl Fn() -> F,
) -> Result<T> {
    let mut deadline = None;
    loop {
        match attempt().await {
            Err(Error::ForNow(why)) if why == BUSY => deadline = None,
            Err(Error::ForNow(why))
                if runtime.now() < *deadline.get_or_insert(runtime.now() + settings.patience) =>
            {
                tracing::debug!(why, "a request is repeated");
            }
            outcome => return outcome,
        }
        runtime.sleep(RETRY_PAUSE).await;
    }
}

/// Relays the stream from whichever of the two is the primary, through switchovers and all troubles that can pass.
/// `state` gets the standby's name and progress, or else the trouble.
pub async fn follow(pair: Pair, state: &Watched<Result<(String, Progress)>>) -> Result<Infallible> {
    let (mut refusals, mut failing_since) = (0, None);
    loop {
        let attempt = async {
            let is_reversed = look(&*pair.primary, &pair.settings).await?.role == Role::Standby;
            let pair = if is_reversed { pair.reversed() } else { pair.clone() };
            // A look succeeds even if nothing can be carried, and so do slices that will be thrown away again.
            let first = OnceLock::new();
            let note = |progress: &Progress| {
                let place = (progress.applied, progress.through);
                let is_look = first.set(place).is_ok();
                let has_advanced = first.get() != Some(&place)
                    || pair.runtime.planted(Bug("StagingPassesForRecovery"));
                if !is_look && (failing_since.is_none() || has_advanced) {
                    state.set(Ok((pair.standby.name(), progress.clone())));
                }
                false
            };
            let followed = pair.followed().await?;
            tokio::try_join!(biased; pair.relay_until(followed, note), pair.keep_telling_level())
        };
        let (began, error) = (pair.runtime.now(), attempt.await.expect_err("it has no end"));
        let is_prompt = pair.runtime.now() < began + pair.settings.request_patience;
        refusals = if is_prompt && !matches!(error, Error::ForNow(_)) { refusals + 1 } else { 0 };
        if refusals == REFUSALS_MAX {
            return Err(error);
        }
        let now = pair.runtime.now();
        failing_since.take_if(|_| state.read(Result::is_ok));
        state.set(Err(error));
        // Each attempt may carry megabytes in vain.
        let pause = (now - *failing_since.get_or_insert(now)) / 8;
        pair.runtime.sleep(pause.clamp(RETRY_PAUSE, RETRY_PAUSE_MAX)).await;
    }
}

impl Pair {
    #[must_use]
    pub fn reversed(&self) -> Self {
        Self { primary: self.standby.clone(), standby: self.primary.clone(), ..self.clone() }
    }

    pub(crate) async fn insist<T, F: Future<Output = Result<T>>>(
        &self,
        attempt: impl Fn() -> F,
    ) -> Result<T> {
        insist(&self.runtime, &self.settings, attempt).await
    }

    pub(crate) async fn standings(&self) -> Result<(Standing, Standing)> {
        let Self { primary, standby, settings, .. } = self;
        tokio::try_join!(biased; look(&**primary, settings), look(&**standby, settings))
    }

    async fn level_of(&self, peer: &dyn Peer) -> Result<Level> {
        ask(peer, Command::Level, self.settings.request_patience).await
    }

    /// See [`require_level_of_standbys`]. It never fails.
    async fn keep_telling_level(&self) -> Result<()> {
        while self.level_of(&*self.primary).await != Ok(Level::CURRENT) {
            if let Ok(level) = self.level_of(&*self.standby).await {
                let note = Command::NoteLevel(self.standby.name(), level);
                drop(ask::<()>(&*self.primary, note, self.settings.request_patience).await);
            }
            self.runtime.sleep(LEVEL_PERIOD).await;
        }
        Ok(())
    }

    /// A standby that stored the rows of a later level could not go back to its earlier release.
    pub(crate) async fn require_level(&self, refusal: fn(String) -> Error) -> Result<Level> {
        let own = self.level_of(&*self.standby).await?;
        if own < Level::CURRENT && self.level_of(&*self.primary).await? > own {
            let name = self.standby.name();
            return Err(refusal(format!(
                "cluster {name} cannot follow the other until `conclave upgrade finalize` has been run there"
            )));
        }
        Ok(own)
    }

    /// The primary's timeline, if the standby follows that.
    pub(crate) async fn followed(&self) -> Result<u64> {
        let (primary, standby) = self.standings().await?;
        if standby.role == Role::Standby && standby.successor == Some(primary.timeline.id) {
            Ok(primary.timeline.id)
        } else if [primary.role, standby.role].contains(&Role::Demoted) {
            Err(for_now("a switchover has yet to be finished"))
        } else if primary.role == Role::Standby && primary.successor == Some(standby.timeline.id) {
            Err(refused("the two clusters have changed places"))
        } else {
            Err(refused("neither cluster is a standby of the other"))
        }
    }

    pub(crate) async fn errand<T: DeserializeOwned>(
        &self,
        followed: u64,
        errand: Errand,
    ) -> Result<T> {
        ask(&*self.standby, Command::Follower(followed, errand), self.settings.request_patience)
            .await
    }

    async fn ask_primary<T: DeserializeOwned>(&self, request: Request) -> Result<T> {
        ask_stream(&*self.primary, request, self.settings.request_patience).await
    }

    /// Relays until the standby has all that was committed before the call.
    pub(crate) async fn catch_up(&self, followed: u64) -> Result<()> {
        let mark = || self.ask_primary(Request::Order(conclave_stream::Order::Mark));
        self.relay_through(followed, self.insist(mark).await?).await.map(drop)
    }

    /// Without a `last` segment there is no stream, and this finds out why.
    pub(crate) async fn relay_through(&self, followed: u64, last: Option<Link>) -> Result<Link> {
        let has_it = |it: &Progress| {
            last.is_some_and(|last| {
                it.applied.stream == last.stream && it.applied.number >= last.number
            })
        };
        self.insist(|| self.relay_until(followed, has_it)).await?;
        Ok(last.expect("the standby has it"))
    }

    async fn relay_until(&self, followed: u64, is_done: impl Fn(&Progress) -> bool) -> Result<()> {
        let mut progress: Progress = self.errand(followed, Errand::Look).await?;
        let mut reading = Reading::default();
        while !is_done(&progress) {
            progress = match self.relay_once(followed, &progress, &mut reading).await {
                Err(error @ (Error::Refused(_) | Error::Broken(_))) => {
                    // Another relay may have let the primary forget what this one was about to read.
                    let now: Progress = self.errand(followed, Errand::Look).await?;
                    if now.applied == progress.applied {
                        return Err(self.give_up(now, &error).await);
                    }
                    now
                }
                progress => progress?,
            };
        }
        Ok(())
    }

    async fn give_up(&self, Progress { applied, wants, .. }: Progress, cause: &Error) -> Error {
        if let (&Error::Broken(why), Some(_)) = (cause, wants) {
            let reader = Some(Kind::Standby.reader(&self.standby.name()));
            drop(
                self.ask_primary::<()>(Request::Order(conclave_stream::Order::Break {
                    reader,
                    why,
                }))
                .await,
            );
        }
        let (next, stream) = (applied.number + 1, applied.stream);
        refused(format_args!(
            "the standby cannot go on with segment {next} of stream {stream:016x}, as {cause}"
        ))
    }

    /// For a request that carries rows, which a narrow link may take long over. It gets twice the time that the
    /// last one took, and twice as much again whenever that runs out.
    async fn carry<T, F: Future<Output = Result<T>>>(
        &self,
        last_took: &mut Duration,
        attempt: impl Fn(Duration) -> F,
    ) -> Result<T> {
        let mut patience = self.settings.request_patience.max(2 * *last_took);
        loop {
            let (began, outcome) = (self.runtime.now(), attempt(patience).await);
            *last_took = self.runtime.now() - began;
            let has_run_out = matches!(outcome, Err(Error::ForNow(_))) && *last_took >= patience;
            if !has_run_out || patience >= CARRYING_PATIENCE_MAX {
                return outcome;
            }
            // One that has fallen silent is no narrow link.
            self.standings().await?;
            self.runtime.probe("standby: a delivery got more time");
            patience *= 2;
        }
    }

    async fn deliver(
        &self,
        followed: u64,
        errand: Errand,
        last_took: &mut Duration,
    ) -> Result<Progress> {
        let command = Command::Follower(followed, errand);
        self.carry(last_took, |patience| ask(&*self.standby, command.clone(), patience)).await
    }

    async fn relay_once(
        &self,
        followed: u64,
        progress: &Progress,
        reading: &mut Reading,
    ) -> Result<Progress> {
        let (reader, after) = (Kind::Standby.reader(&self.standby.name()), progress.applied);
        if let Some((attached, from)) = progress.wants.clone() {
            // Without a name it breaks nobody if the run is gone, which it is once another relay has brought it.
            let request = Request::Slice { reader: String::new(), attached, from };
            let fetching = |patience| fetch(&*self.primary, request.clone(), patience);
            let slice = self.carry(&mut reading.fetch_took, fetching).await?;
            return self.deliver(followed, Errand::Slice(slice), &mut reading.delivery_took).await;
        }
        if reading.after != after {
            (reading.after, reading.place, reading.ahead) = (after, None, None);
        }
        let read = async |after, place, took: &mut Duration| {
            let request = Request::Read { reader: reader.clone(), after, place };
            let fetching = |patience| ask_stream(&*self.primary, request.clone(), patience);
            self.carry::<Delivery, _>(took, fetching).await
        };
        let Delivery { segments, place, closed } = match reading.ahead.take() {
            Some(delivery) => delivery,
            None => read(after, reading.place, &mut reading.fetch_took).await?,
        };
        let last = last_link(segments.clone()).unwrap_or(after);
        if last != after && reading.level < Some(Level::CURRENT) {
            reading.level = Some(self.require_level(Error::ForNow).await?);
        }
        let errand = Errand::Segments { after, segments, closed };
        let delivering = self.deliver(followed, errand, &mut reading.delivery_took);
        let ahead = closed.is_none().then_some(read(last, place, &mut reading.fetch_took));
        let (now, ahead) = tokio::join!(biased; delivering, OptionFuture::from(ahead));
        (reading.after, reading.place, reading.ahead) = (last, place, ahead.and_then(Result::ok));
        let now = now?;
        if now != *progress {
            let (link, through) = (now.applied, now.through);
            let confirm = conclave_stream::Order::Confirm { reader, link, through, has_base: true };
            self.ask_primary::<()>(Request::Order(confirm)).await?;
        }
        if last == after {
            self.runtime.sleep(self.settings.poll_period).await;
        }
        Ok(now)
    }
}

/// What a relay knows of the segments that follow `after`.
#[derive(Default)]
struct Reading {
    after: Link,
    place: Option<Place>,
    ahead: Option<Delivery>,
    /// The standby's, when it was last asked.
    level: Option<Level>,
    fetch_took: Duration,
    delivery_took: Duration,
}

/// The standby is the judge of any flaw.
fn last_link(mut segments: Bytes) -> Option<Link> {
    std::iter::from_fn(|| Segment::take(&mut segments).ok()).last().map(|it| it.link())
}
