//! Making a standby the primary: by a switchover, or by a promotion that the old primary has no part in.
//!
//! Each step of a switchover is an epoch of one cluster, so the command can tell from the two where to go on.

use std::time::Duration;

use conclave_cluster::Role;
use conclave_runtime::{Bug, Runtime};
use conclave_stream::{Kind, Link, Time};

use crate::pair::{ask, insist};
use crate::service::{BUSY, Command, Errand};
use crate::{Error, Pair, Peer, Progress, Result, Settings, Standing, look, refused};

/// Writes are stopped only once catching up has taken no longer than this,
const LAG_MAX: Duration = Duration::from_secs(1);
/// beyond so many round trips to each cluster, which it takes however little there is to carry.
const ROUND_TRIPS: u32 = 4;
/// A longer one is a stall, and not the distance.
const ROUND_TRIP_MAX: Duration = Duration::from_secs(2);

impl Pair {
    /// Makes the standby the primary, and the primary its standby. It may be dropped at any point, and called
    /// again. Returns for how long this call has kept writes stopped.
    pub async fn switch_over(&self) -> Result<Duration> {
        let mut before = self.insist(|| self.standings()).await?;
        loop {
            let outcome = self.switch_over_from(&before.0, &before.1).await;
            let Err(Error::Refused(_)) = outcome else { return outcome };
            // An order of an earlier call may have taken effect only now.
            let now = self.insist(|| self.standings()).await?;
            let is_same_switchover = now.1.timeline == before.1.timeline;
            if !is_same_switchover || now.1.role == before.1.role {
                return outcome;
            }
            self.runtime.probe("switchover: an earlier call had come further");
            before = now;
        }
    }

    async fn switch_over_from(&self, old: &Standing, new: &Standing) -> Result<Duration> {
        let is_heir = new.timeline.parent == Some(old.timeline.id);
        let is_named = old.successor == Some(new.timeline.id);
        let stopped = match (old.role, new.role) {
            (Role::Primary, Role::Standby) if is_heir => {
                let reversed = self.reversed();
                self.insist(|| reversed.require_level(Error::Refused)).await?;
                self.insist(|| self.errand::<Progress>(old.timeline.id, Errand::TryRoom)).await?;
                self.close_in(old.timeline.id).await?;
                self.hand_over(old, new).await?
            }
            (Role::Demoted, Role::Standby) if is_heir && is_named => {
                self.hand_over(old, new).await?
            }
            (Role::Demoted, Role::Primary) if is_named => Duration::ZERO,
            (Role::Standby, Role::Primary) if is_named => {
                return self.handover().await.map(|_| Duration::ZERO);
            }
            (Role::Demoted, Role::Standby) if is_heir => {
                return Err(refused("the primary is being switched over to another standby"));
            }
            _ => return Err(refused("it is no standby of that cluster")),
        };
        let (start, reader) = (self.handover().await?, Kind::Standby.reader(&self.standby.name()));
        let follow =
            Command::Follow { successor: new.timeline.id, start, lives: new.lives.clone(), reader };
        self.insist(|| ask::<()>(&*self.primary, follow.clone(), self.settings.request_patience))
            .await?;
        Ok(stopped)
    }

    async fn time_catching_up(&self, followed: u64) -> Result<Duration> {
        let began = self.runtime.now();
        self.catch_up(followed).await.map(|()| self.runtime.now() - began)
    }

    /// The sum of those to both clusters. Each is the shortest of three.
    async fn time_round_trips(&self) -> Result<Duration> {
        let mut shortest = [ROUND_TRIP_MAX; 2];
        for side in [0, 1].repeat(3) {
            let (began, peer) = (self.runtime.now(), [&self.primary, &self.standby][side]);
            self.insist(|| look(&**peer, &self.settings)).await?;
            shortest[side] = shortest[side].min(self.runtime.now() - began);
        }
        Ok(shortest.into_iter().sum())
    }

    /// What commits during the last round is applied while nobody can write, so nothing large may.
    async fn close_in(&self, followed: u64) -> Result<()> {
        let (runtime, mut best, mut deadline) = (&self.runtime, Duration::MAX, None);
        let mut lag_max = LAG_MAX;
        loop {
            let mut lag = self.time_catching_up(followed).await?;
            if lag <= lag_max {
                let holding = ask::<()>(
                    &*self.primary,
                    Command::HoldLargeCommits,
                    self.settings.request_patience,
                );
                lag = match holding.await {
                    Err(Error::ForNow(why)) if why == BUSY => 2 * lag_max,
                    _ => self.time_catching_up(followed).await?,
                };
            }
            // An earlier call's order may have stopped the writes only now.
            let look = || self.insist(|| look(&*self.primary, &self.settings));
            if lag <= lag_max || look().await?.role == Role::Demoted {
                return Ok(());
            } else if deadline.is_none() {
                lag_max += ROUND_TRIPS * self.time_round_trips().await?;
            }
            if lag < best {
                (best, deadline) = (lag, Some(runtime.now() + self.settings.patience));
            } else if Some(runtime.now()) > deadline {
                return Err(refused(format_args!(
                    "the standby stays over {best:.1?} behind, so nothing was changed"
                )));
            }
        }
    }

    async fn hand_over(&self, old: &Standing, new: &Standing) -> Result<Duration> {
        let (began, timeline) = (self.runtime.now(), old.timeline.id);
        let demote = Command::Demote { timeline, successor: new.timeline.id };
        let last: Option<Link> = self
            .insist(|| ask(&*self.primary, demote.clone(), self.settings.request_patience))
            .await?;
        let last = match last.filter(|_| self.runtime.planted(Bug("SwitchoverSkipsTheEnd"))) {
            Some(last) => last,
            None => self.relay_through(timeline, last).await?,
        };
        let handover = Some((last, Kind::Standby.reader(&self.primary.name())));
        self.insist(|| make_primary(&*self.standby, timeline, handover.clone(), &self.settings))
            .await?;
        Ok(self.runtime.now() - began)
    }

    /// Where the new primary's stream is kept from, and a time before all its commits.
    async fn handover(&self) -> Result<(Link, Time)> {
        let start: Option<(Link, Time)> = self
            .insist(|| ask(&*self.standby, Command::Handover, self.settings.request_patience))
            .await?;
        start.or(self.runtime.planted(Bug("FollowsAfterLoss")).then(Default::default)).ok_or_else(|| {
            refused("it was promoted without the old primary, which may have commits that it lacks, and so cannot follow it")
        })
    }
}

/// Promotes it only as a standby of the `followed` timeline. Returns how far it had come, if it knows.
async fn make_primary(
    peer: &dyn Peer,
    followed: u64,
    handover: Option<(Link, String)>,
    settings: &Settings,
) -> Result<Option<Progress>> {
    let promote = Command::Follower(followed, Errand::Promote(handover));
    match ask(peer, promote, settings.request_patience).await {
        // An earlier order was still under way.
        Err(Error::Refused(_)) if look(peer, settings).await?.role == Role::Primary => Ok(None),
        progress => progress.map(Some),
    }
}

/// Makes a cluster the primary with what it has, whatever has become of the other. Returns how far it had come,
/// unless it has always been the primary, or became it by a switchover.
pub async fn promote(
    runtime: &Runtime,
    peer: &dyn Peer,
    settings: &Settings,
) -> Result<Option<Progress>> {
    let standing = insist(runtime, settings, || look(peer, settings)).await?;
    promote_as_seen(runtime, (peer, &standing), settings).await
}

/// The same, for the cluster as the caller has seen it. Each order names the timeline that it followed then, so one that
/// was the primary, or has changed places since, is left as it is.
pub async fn promote_as_seen(
    runtime: &Runtime,
    (peer, standing): (&dyn Peer, &Standing),
    settings: &Settings,
) -> Result<Option<Progress>> {
    if let Some(successor) = standing.successor.filter(|_| standing.role == Role::Demoted) {
        // That gives it new members, and a timeline that its successor does not follow.
        let (start, lives, reader) = Default::default();
        let follow = Command::Follow { successor, start, lives, reader };
        insist(runtime, settings, || ask::<()>(peer, follow.clone(), settings.request_patience))
            .await?;
    }
    let Some(followed) = standing.successor.or(standing.timeline.parent) else { return Ok(None) };
    // A primary answers with the progress that it had when it was promoted.
    match insist(runtime, settings, || make_primary(peer, followed, None, settings)).await {
        Err(Error::Refused(_)) if standing.role == Role::Primary => Ok(None),
        progress => progress,
    }
}
