//! Choosing the time of day at level 5, where no disk tells its time. This goes when that level is no longer served.
//!
//! Each member compares all members' clocks. If
//! most agree, it goes by the middle one. Otherwise it goes by one that has run on as most did when they last agreed.
//! If there is none, nothing tells which is right, and each keeps to its own.

use std::time::Duration;

use conclave_cluster::View;
use conclave_mesh::Channel;
use conclave_pages::{Day, Pages, Reading};
use conclave_runtime::{Instant, Watched};
use conclave_types::{Member, codec};
use futures::future::join_all;
use serde::{Deserialize, Serialize};

use super::{PATIENCE, micros};
use crate::dating::SKEW_MAX;
use crate::service::Call;

/// For so long a member keeps to a time whose clocks have left, as they do in a restart.
const MEMORY: Duration = Duration::from_secs(60);

/// A member keeps to its own clock if that is off by fewer microseconds.
const ERROR_MIN: u64 = 2000;

pub(crate) struct MemberVote {
    pages: Pages,
    last: Watched<Option<Choice>>,
    /// When some clock last bore its choice out.
    proven_at: Watched<Instant>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
struct Choice {
    /// See [`Day`].
    origin: u64,
    /// Whether it goes back to a time on which several clocks, and most, agreed.
    is_proven: bool,
}

/// What a member tells of its clock.
#[derive(Serialize, Deserialize)]
pub(crate) struct Account {
    reading: Reading,
    /// By its machine.
    now: u64,
    standing: Standing,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Standing {
    /// How far the clock is from the time that its member goes by. It is the greatest for a newcomer.
    error: u64,
    is_proven: bool,
}

impl MemberVote {
    pub fn new(pages: &Pages) -> Self {
        Self { pages: pages.clone(), last: Watched::default(), proven_at: Watched::default() }
    }

    fn day(&self) -> &Day {
        self.pages.clock().day()
    }

    fn standing(&self, own: u64) -> Standing {
        let last = self.last.get();
        let error = last.map_or(u64::MAX, |it| it.origin.abs_diff(own));
        let is_proven = last.is_some_and(|it| it.is_proven) && error < micros(SKEW_MAX);
        Standing { error: error - error % ERROR_MIN, is_proven }
    }

    /// For a member whose clock perhaps `has_stepped`, and so may have changed which are the most.
    pub fn answer(&self, has_stepped: bool) -> Account {
        if has_stepped {
            drop(self.day().compare());
        }
        let (own, reading) = (self.day().own_origin(), self.pages.clock().fresh_reading());
        Account { reading, now: own + self.day().uptime(), standing: self.standing(own) }
    }

    pub async fn compare(&self, view: &View, own: u64) -> Option<u64> {
        let (last, me) = (self.last.get(), self.pages.membership().me());
        let call = codec::encode(&Call::TellTime { has_stepped: self.day().has_stepped() });
        let others = view.members.iter().filter(|&&member| member != me);
        let asking = Vec::from_iter(others.map(|&member| self.ask(member, &call, own)));
        let mut clocks = Vec::from_iter(join_all(asking).await.into_iter().flatten());
        clocks.push((own, self.standing(own)));
        let (chosen, now) =
            (choose(&mut clocks, view.members.len(), own), self.pages.runtime().now());
        let is_borne_out = |last: &Choice| {
            last.is_proven && clocks.iter().any(|it| it.0.abs_diff(last.origin) < micros(SKEW_MAX))
        };
        let chosen = chosen.or(last.filter(|it| clocks.len() > 1 && is_borne_out(it)));
        chosen.inspect(|_| self.proven_at.set(now));
        // Those who are silent, or have just left, may be the ones that it has gone by.
        let is_recent = now < self.proven_at.get() + MEMORY && !self.day().has_stepped();
        let kept = last.filter(|it| clocks.len() < view.members.len() || it.is_proven && is_recent);
        let mut choice = chosen.or(kept).unwrap_or(Choice { origin: own, is_proven: false });
        let error = Duration::from_micros(choice.origin.abs_diff(own));
        if micros(error) < ERROR_MIN {
            choice.origin = own;
        } else if error >= SKEW_MAX && self.day().has_stepped() {
            tracing::warn!(?error, "this machine's clock is off; the instance goes by the others'");
        }
        self.last.set(Some(choice));
        // One that is alone goes with every step of its clock, unless the others have just overruled that.
        (view.members.len() > 1 || choice.origin != own).then_some(choice.origin)
    }

    /// The origin of that member's clock, as this one's raw clock has it. After a suspend, this also brings the steady time into step.
    async fn ask(&self, member: Member, call: &[u8], own: u64) -> Option<(u64, Standing)> {
        let (pages, asked) = (&self.pages, self.day().uptime());
        let calling = pages.membership().mesh().call(member, Channel::Stream, call);
        let reply = pages.runtime().timeout(PATIENCE, calling).await.ok()?.ok()?;
        let Account { reading, now, standing } =
            codec::decode(&reply).expect("members speak one protocol");
        if pages.clock().may_be_behind() {
            pages.clock().observe(reading);
        }
        // It was read at some instant of the round trip, and only what that rules out is changed.
        let [least, most] = [self.day().uptime(), asked].map(|it| now.saturating_sub(it));
        let last = self.last.get().map(|it| it.origin).filter(|it| (least..=most).contains(it));
        Some((last.unwrap_or(own.clamp(least, most)), standing))
    }
}

/// `clocks` are of those who have answered, of so many `members`.
fn choose(clocks: &mut [(u64, Standing)], members: usize, own: u64) -> Option<Choice> {
    clocks.sort_unstable_by_key(|it| it.0);
    let agreeing =
        |origin| clocks.iter().filter(move |it| it.0.abs_diff(origin) < micros(SKEW_MAX));
    let middle = [clocks.len() - 1, clocks.len()].map(|count| clocks[count / 2]);
    let agreed = middle.iter().filter(|it| members > 1 && 2 * agreeing(it.0).count() > members);
    let proven = clocks.iter().filter(|it| it.1.is_proven);
    let &(origin, _) = (agreed.min_by_key(|it| it.1.error))
        .or(proven.min_by_key(|it| (it.1.error, it.0.abs_diff(own))))?;
    Some(Choice { origin, is_proven: true })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn fuzz_accounts() {
        conclave_simulator::fuzz_codec!(Account);
    }
}
