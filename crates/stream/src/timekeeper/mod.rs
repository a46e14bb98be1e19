//! Having every member go by one time of day: the median of the vote disks' clocks (invariant 9).
//!
//! A member asks the vote disks twice a second, and at once when its own clock has stepped. In between it keeps the time
//! on its raw clock. Instances' clocks have no vote, so it does not matter how many instances there are.
//!
//! An answer only bounds a disk's clock, and a silent disk's could show anything. So the answers only bound the median, and a member
//! changes its time no further than they rule it out. With one of three disks away and another wrong, it thus runs on as before.
//! A newcomer has no such time to run on, and takes the other members', or else the one that the control node chooses.

mod median;
mod member_vote;

use std::collections::BTreeMap;
use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use conclave_cluster::{DiskClocks, View};
use conclave_mesh::Channel;
use conclave_pages::{Day, Pages, Reading};
use conclave_runtime::Watched;
use conclave_types::{DiskId, Level, Member, NodeId, codec};
use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use serde::{Deserialize, Serialize};

use self::median::Bounds;
use self::member_vote::MemberVote;
use crate::service::Call;

const PERIOD: Duration = Duration::from_millis(500);

/// At level 5 each member calls every other.
const PERIOD_OF_MEMBER_VOTES: Duration = Duration::from_secs(2);

/// While NTP slews this machine's clock it may be slewing most, and the raw clock soon parts from those.
const PERIOD_WHILE_SLEWED: Duration = Duration::from_millis(50);

/// The same if that clock is right, so that even the fastest slew does not bring the time into doubt, for which work would wait.
const PERIOD_WHILE_SLEWED_AND_RIGHT: Duration = Duration::from_millis(4);

/// A clock counts as slewed if it parts from the raw clock by one in so many.
const SLEW_MIN: u64 = 500;

/// Work may be waiting, so a silent disk or member is left out after this long.
const PATIENCE: Duration = Duration::from_millis(500);

/// A clock that is off by this much is reported, until it is off by less than half.
const WRONG_MIN: Duration = Duration::from_millis(100);

/// Work that waits for a comparison goes on once the median is known to within this.
const PRECISE_ENOUGH: Duration = Duration::from_millis(20);

/// The process whose machine has a clock.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum ClockOwner {
    Instance(NodeId),
    Disk(DiskId),
}

/// A machine's clock that differs from the cluster's time of day.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WrongClock {
    pub owner: ClockOwner,
    /// Negative if it is behind.
    pub ahead_ms: i64,
}

impl fmt::Display for WrongClock {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.owner {
            ClockOwner::Instance(id) => write!(formatter, "instance {id}")?,
            ClockOwner::Disk(id) => write!(formatter, "disk {id}")?,
        }
        let seconds = self.ahead_ms.unsigned_abs() as f64 / 1000.0;
        let side = if self.ahead_ms > 0 { "ahead of" } else { "behind" };
        write!(formatter, " is {seconds:.1} s {side} those of most vote disks")
    }
}

/// A member's answer to [`Call::TellAgreedTime`].
#[derive(Serialize, Deserialize)]
pub(crate) struct AgreedTime {
    reading: Reading,
    /// In microseconds since 1970. Absent while the member is itself in doubt.
    now: Option<u64>,
}

pub(crate) struct Timekeeper {
    pages: Pages,
    pub member_vote: MemberVote,
    /// By how many microseconds each wrong clock is ahead.
    wrong: Watched<BTreeMap<ClockOwner, i64>>,
}

/// Goes with the task that compares, however that ends.
struct Running(Arc<Timekeeper>);

impl Drop for Running {
    fn drop(&mut self) {
        self.0.day().expect_no_more_comparisons();
    }
}

fn micros(duration: Duration) -> u64 {
    duration.as_micros() as u64
}

impl Timekeeper {
    pub fn start(pages: &Pages) -> Arc<Self> {
        let (member_vote, wrong) = (MemberVote::new(pages), Watched::default());
        let keeper = Arc::new(Self { pages: pages.clone(), member_vote, wrong });
        keeper.day().expect_comparisons();
        let running = Running(keeper.clone());
        pages.runtime().spawn(async move {
            running.0.run().await;
            drop(running);
        });
        keeper
    }

    fn day(&self) -> &Day {
        self.pages.clock().day()
    }

    pub fn wrong_clocks(&self) -> Vec<WrongClock> {
        let clock =
            |(&owner, ahead): (&ClockOwner, &i64)| WrongClock { owner, ahead_ms: ahead / 1000 };
        self.wrong.read(|wrong| wrong.iter().map(clock).collect())
    }

    pub fn agreed_time(&self) -> AgreedTime {
        let origin = self.day().agreed_origin().filter(|_| !self.day().has_stepped());
        let now = origin.map(|origin| origin + self.day().uptime());
        AgreedTime { reading: self.pages.clock().fresh_reading(), now }
    }

    async fn run(&self) {
        let (membership, day) = (self.pages.membership(), self.day());
        let (mut disks, mut last_origin, mut last_uptime) =
            (DiskClocks::default(), day.own_origin(), day.uptime());
        loop {
            let (view, origin, uptime) = (membership.view(), day.own_origin(), day.uptime());
            let is_slewed = origin.abs_diff(last_origin) > (uptime - last_uptime) / SLEW_MIN + 10;
            (last_origin, last_uptime) = (origin, uptime);
            let period = if view.level >= Level::V0_6 {
                let is_urgent = day.is_in_doubt() || (is_slewed && day.was_right());
                day.follow(|own| self.compare(&view, &mut disks, own, is_urgent)).await;
                PERIOD
            } else {
                day.follow(|own| self.member_vote.compare(&view, own)).await;
                PERIOD_OF_MEMBER_VOTES
            };
            let period = match (is_slewed, day.was_right()) {
                (true, true) => PERIOD_WHILE_SLEWED_AND_RIGHT,
                (true, false) => PERIOD_WHILE_SLEWED,
                (false, _) => period,
            };
            tokio::select! {
                biased;
                () = day.comparison_is_wanted() => {}
                Ok(_) = membership.view_after(view.epoch) => {}
                () = self.pages.runtime().sleep(period) => {}
            }
        }
    }

    /// Returns the origin to go by, given that of this machine's clock. See [`Day`].
    async fn compare(
        &self,
        view: &View,
        disks: &mut DiskClocks,
        own: u64,
        is_urgent: bool,
    ) -> Option<u64> {
        let (me, has_stepped) = (self.pages.membership().me(), self.day().has_stepped());
        // A newcomer has no time yet, and a suspend may have stopped that of any other member whose clock has stepped.
        let asked = view.members.iter().filter(|&&member| has_stepped && member != me);
        let asking = join_all(Vec::from_iter(asked.map(|&member| self.ask_member(member))));
        let (members, answers) =
            tokio::join!(biased; asking, self.ask_disks(view, disks, is_urgent));
        let mut members = Vec::from_iter(members.into_iter().flatten());
        let (clocks, voters) =
            (Vec::from_iter(answers.values().copied()), view.vote_disks().count());
        let is_open = Bounds::of_median(&clocks, voters).width() >= micros(WRONG_MIN);
        if has_stepped && is_open && members.is_empty() {
            members.extend(self.await_control_nodes_time().await);
        }
        let so_far = self.day().agreed_origin().unwrap_or(own);
        let so_far = Bounds::of_median(&members, members.len()).nearest_to(so_far);
        let origin = median::choose(&clocks, voters, median::Own { so_far, machine: own });
        self.note_error(ClockOwner::Instance(me.node), own.wrapping_sub(origin).cast_signed());
        for (&disk, bounds) in &answers {
            let error = bounds.nearest_to(origin).wrapping_sub(origin).cast_signed();
            self.note_error(ClockOwner::Disk(disk), error);
        }
        let counts = |owner: &ClockOwner| match *owner {
            ClockOwner::Instance(_) => true,
            ClockOwner::Disk(disk) => view.vote_disks().any(|it| it == disk),
        };
        self.wrong.update(|wrong| wrong.retain(|owner, _| counts(owner)));
        Some(origin)
    }

    /// The origins of the clocks of those vote disks that answer in time.
    async fn ask_disks(
        &self,
        view: &View,
        disks: &mut DiskClocks,
        mut is_urgent: bool,
    ) -> BTreeMap<DiskId, Bounds> {
        let (asked, mut answers) = (self.day().uptime(), BTreeMap::new());
        let questions = disks.ask(self.pages.membership(), view);
        let voters = questions.len();
        let mut questions: FuturesUnordered<_> =
            questions.into_iter().map(|(disk, time)| async move { (disk, time.await) }).collect();
        let listening = async {
            while !questions.is_empty() {
                tokio::select! {
                    biased;
                    Some((disk, time)) = questions.next() => {
                        answers.extend(time.map(|time| (disk, self.bounds_of(time, asked))));
                    }
                    () = self.day().comparison_is_wanted(), if !is_urgent => is_urgent = true,
                }
                let median = Bounds::of_median(&Vec::from_iter(answers.values().copied()), voters);
                if is_urgent && median.width() < micros(PRECISE_ENOUGH) {
                    return;
                }
            }
        };
        _ = self.pages.runtime().timeout(PATIENCE, listening).await;
        answers
    }

    /// Members that start together have no time to give each other. If the disks leave it open, one must choose for all.
    async fn await_control_nodes_time(&self) -> Option<Bounds> {
        let membership = self.pages.membership();
        loop {
            let control = membership.view().control;
            if control == membership.me() || membership.is_evicted() {
                return None;
            } else if let Some(bounds) = self.ask_member(control).await {
                return Some(bounds);
            }
            self.pages.runtime().sleep(PRECISE_ENOUGH).await;
        }
    }

    /// The origin that `member` goes by. After a suspend, this also brings the steady time into step.
    async fn ask_member(&self, member: Member) -> Option<Bounds> {
        let (pages, asked) = (&self.pages, self.day().uptime());
        let call = codec::encode(&Call::TellAgreedTime);
        let calling = pages.membership().mesh().call(member, Channel::Stream, &call);
        let reply = pages.runtime().timeout(PATIENCE, calling).await.ok()?.ok()?;
        let AgreedTime { reading, now } =
            codec::decode(&reply).expect("members speak one protocol");
        pages.clock().observe(reading);
        Some(self.bounds_of(now?, asked))
    }

    /// The origin of a clock that showed `time` at some instant between the uptime `asked` and now.
    fn bounds_of(&self, time: u64, asked: u64) -> Bounds {
        // Each reading was cut to whole microseconds.
        let least = time.saturating_sub(self.day().uptime() + 1);
        Bounds { least, most: time.saturating_sub(asked).saturating_add(1) }
    }

    /// `owner`'s clock is `ahead` by so many microseconds. The log is told when it goes wrong, and when it is right again.
    fn note_error(&self, owner: ClockOwner, ahead: i64) {
        let was_wrong = self.wrong.read(|wrong| wrong.contains_key(&owner));
        let is_wrong = ahead.unsigned_abs() >= micros(WRONG_MIN) >> u32::from(was_wrong);
        self.wrong.update(|it| if is_wrong { it.insert(owner, ahead) } else { it.remove(&owner) });
        if is_wrong && !was_wrong {
            tracing::warn!("the clock of {}", WrongClock { owner, ahead_ms: ahead / 1000 });
        } else if was_wrong && !is_wrong {
            tracing::info!(?owner, "a clock is right again");
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn golden_bytes_of_the_agreed_time_and_of_wrong_clocks() {
        assert_eq!(codec::encode(&Call::TellAgreedTime), [3]);
        let time = AgreedTime { reading: Reading::default(), now: Some(300) };
        assert_eq!(codec::encode(&time), [0, 0, 0, 1, 0xac, 2]);
        let clocks = vec![
            WrongClock { owner: ClockOwner::Instance(NodeId(2)), ahead_ms: -3 },
            WrongClock { owner: ClockOwner::Disk(DiskId(4)), ahead_ms: 3 },
        ];
        assert_eq!(codec::encode(&clocks), [2, 0, 2, 5, 1, 4, 6]);
    }

    #[test]
    fn fuzz_times() {
        conclave_simulator::fuzz_codec!(AgreedTime, WrongClock);
    }
}
