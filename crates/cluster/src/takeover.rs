//! A failover as one timed sequence of stages, which the layers report as they reach them.
//!
//! Each member times the last failover that it has lived through, by its own clock. Nothing here is
//! stored or told to other members, and no decision rests on it.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use conclave_runtime::Instant;
use conclave_types::{Epoch, Member};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::{EpochSummary, Event, Reason, Rule};

/// A member that commits nothing for so long after its pages are rebuilt has had no work waiting.
const FIRST_COMMIT_PATIENCE: Duration = Duration::from_secs(10);

/// What a member reaches in a failover, in the usual order. Some overlap: see [`Stage::prerequisites`].
/// The encoding is positional, so a new stage goes last.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Stage {
    /// Its own evidence calls for the eviction. It skips this stage if another member is quicker.
    Suspected,
    /// It knows that the vote disks have decided the eviction.
    Decided,
    /// It knows that every disk is fenced, and gives the view to its layers.
    Fenced,
    /// It sends work to the heirs of the evicted homes.
    Routed,
    /// Its partitions of the lock directory know what the survivors hold.
    LocksRebuilt,
    /// It knows where the dead logs end.
    Sealed,
    /// It knows what became of the requests that it had sent to an evicted home, if there were any.
    OutcomesKnown,
    /// It serves every page, and rebuilds a lost one when that is asked for.
    PagesOpen,
    /// It has committed a client's transaction. Only homes do, while all work is forwarded.
    FirstCommit,
    /// It serves the locks and sequences that it has taken over, if there are any.
    MastersServe,
    /// It has rebuilt all the lost pages that fell to it.
    PagesRebuilt,
}

impl Stage {
    /// The stages that the same member always reaches first.
    pub fn prerequisites(self) -> &'static [Self] {
        match self {
            Self::Suspected | Self::Decided => &[],
            Self::Fenced => &[Self::Decided],
            Self::Routed
            | Self::LocksRebuilt
            | Self::Sealed
            | Self::OutcomesKnown
            | Self::FirstCommit
            | Self::MastersServe => &[Self::Fenced],
            Self::PagesOpen => &[Self::LocksRebuilt, Self::Sealed],
            Self::PagesRebuilt => &[Self::PagesOpen],
        }
    }
}

impl fmt::Display for Stage {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::Suspected => "suspected",
            Self::Decided => "decided",
            Self::Fenced => "fenced",
            Self::Routed => "routed",
            Self::LocksRebuilt => "locks rebuilt",
            Self::Sealed => "sealed",
            Self::OutcomesKnown => "outcomes known",
            Self::PagesOpen => "pages open",
            Self::FirstCommit => "first commit",
            Self::MastersServe => "masters serve",
            Self::PagesRebuilt => "pages rebuilt",
        })
    }
}

/// One member's account of a failover: an epoch that evicted members which had not asked to leave.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Takeover {
    pub epoch: Epoch,
    /// Only a member that proposed an eviction knows its rule, since the epoch record does not hold that.
    pub evicted: BTreeMap<Member, Option<Rule>>,
    /// When each stage was reached, counted from the first.
    pub stages: BTreeMap<Stage, Duration>,
    /// How long ago the first stage was reached.
    pub age: Duration,
}

/// Keeps the last [`Takeover`] of one member.
#[derive(Default)]
pub(crate) struct TakeoverClock {
    state: Mutex<State>,
    /// All that a commit looks at.
    awaits_commit: AtomicBool,
}

#[derive(Default)]
struct State {
    /// The newest epoch whose record has been looked at.
    seen: Option<Epoch>,
    /// Since when this member's verdicts have evicted somebody.
    suspected_at: Option<Instant>,
    /// The evictions of its last ballot since then.
    proposed: Vec<(Member, Rule)>,
    /// With the time of its first stage.
    last: Option<(Takeover, Instant)>,
}

impl TakeoverClock {
    /// Takes the evictions that this member's evidence calls for now.
    pub fn note_verdict(&self, evictions: &[(Member, Rule)], now: Instant) {
        let mut state = self.state.lock();
        let is_suspicious = evictions.iter().any(|&(_, rule)| rule != Rule::Left);
        state.suspected_at = is_suspicious.then(|| state.suspected_at.unwrap_or(now));
    }

    pub fn note_proposal(&self, evictions: &[(Member, Rule)]) {
        self.state.lock().proposed = evictions.to_vec();
    }

    /// Takes the history of the newest decided record. A failover in it begins a takeover if this node
    /// `is_member`, unless it came before the first record that this node saw.
    pub fn note_history(&self, history: &[EpochSummary], is_member: bool, now: Instant) {
        let Some(newest) = history.last().map(|summary| summary.epoch) else { return };
        let mut state = self.state.lock();
        let Some(seen) = state.seen.replace(newest).filter(|&seen| seen < newest) else { return };
        let proposed = std::mem::take(&mut state.proposed);
        let is_failover = |it: &&EpochSummary| it.epoch > seen && it.detection().is_some();
        let Some(failover) = history.iter().rfind(is_failover).filter(|_| is_member) else {
            return;
        };
        let with_rule = |event: &Event| match *event {
            Event::Evicted { member, reason, .. } if reason != Reason::Left => {
                Some((member, proposed.iter().find(|it| it.0 == member).map(|it| it.1)))
            }
            _ => None,
        };
        let suspected_at = state.suspected_at.take();
        let began = suspected_at.unwrap_or(now);
        let suspected = suspected_at.map(|_| (Stage::Suspected, Duration::ZERO));
        let takeover = Takeover {
            epoch: failover.epoch,
            evicted: failover.events.iter().filter_map(with_rule).collect(),
            stages: suspected.into_iter().chain([(Stage::Decided, now - began)]).collect(),
            age: Duration::ZERO,
        };
        state.last = Some((takeover, began));
        self.awaits_commit.store(false, Ordering::Relaxed);
    }

    /// See [`crate::Membership::reach`].
    pub fn reach(&self, epoch: Epoch, stage: Stage, now: Instant) {
        let mut state = self.state.lock();
        let Some((takeover, began)) = &mut state.last else { return };
        if epoch >= takeover.epoch && !takeover.stages.contains_key(&stage) {
            takeover.stages.insert(stage, now - *began);
            if stage == Stage::Fenced {
                self.awaits_commit.store(true, Ordering::Relaxed);
            }
        }
    }

    /// See [`crate::Membership::reach_for`].
    pub fn reach_for(&self, evicted: Member, stage: Stage, now: Instant) {
        if let Some((takeover, began)) = &mut self.state.lock().last
            && takeover.evicted.contains_key(&evicted)
        {
            takeover.stages.insert(stage, now - *began);
        }
    }

    #[inline]
    pub fn awaits_commit(&self) -> bool {
        self.awaits_commit.load(Ordering::Relaxed)
    }

    #[cold]
    pub fn note_commit(&self, now: Instant) {
        if let Some((takeover, began)) = &mut self.state.lock().last
            && self.awaits_commit.swap(false, Ordering::Relaxed)
        {
            let (elapsed, rebuilt) = (now - *began, takeover.stages.get(&Stage::PagesRebuilt));
            if rebuilt.is_none_or(|&rebuilt| elapsed < rebuilt + FIRST_COMMIT_PATIENCE) {
                takeover.stages.insert(Stage::FirstCommit, elapsed);
            }
        }
    }

    pub fn last(&self, now: Instant) -> Option<Takeover> {
        let (takeover, began) = self.state.lock().last.clone()?;
        Some(Takeover { age: now - began, ..takeover })
    }
}

#[cfg(test)]
mod tests {
    use conclave_types::{Incarnation, NodeId, codec};

    use super::*;

    const DEAD: Member = Member { node: NodeId(3), incarnation: Incarnation(1) };

    fn at(millis: u64) -> Instant {
        Instant::default() + Duration::from_millis(millis)
    }

    fn epoch(number: u64, eviction: Option<Reason>) -> EpochSummary {
        let evict = |reason| Event::Evicted { member: DEAD, reason, detection: Duration::ZERO };
        let (events, timing) = (Vec::from_iter(eviction.map(evict)), Default::default());
        EpochSummary { epoch: Epoch(number), proposed_at_millis: 0, events, timing }
    }

    /// This member suspects at 100 ms, and its ballot is decided at 104 ms.
    fn after_a_ballot() -> TakeoverClock {
        let (clock, evictions) = (TakeoverClock::default(), [(DEAD, Rule::SocketsClosed)]);
        clock.note_history(&[epoch(1, None)], true, at(0));
        // A suspicion that has passed is no part of the failover.
        clock.note_verdict(&evictions, at(10));
        clock.note_verdict(&[], at(20));
        clock.note_verdict(&evictions, at(100));
        clock.note_verdict(&evictions, at(102));
        clock.note_proposal(&evictions);
        clock.note_history(&[epoch(1, None), epoch(2, Some(Reason::Died))], true, at(104));
        clock
    }

    fn millis_of(clock: &TakeoverClock, stage: Stage) -> Option<u128> {
        clock.last(at(0))?.stages.get(&stage).map(Duration::as_millis)
    }

    #[test]
    fn a_stage_counts_once_and_in_a_later_epoch_too() {
        let clock = after_a_ballot();
        for (number, millis) in [(1, 110), (3, 120), (3, 130)] {
            clock.reach(Epoch(number), Stage::Sealed, at(millis));
        }
        assert_eq!(millis_of(&clock, Stage::Sealed), Some(20));
        let other = Member { node: NodeId(2), ..DEAD };
        for (member, millis) in [(DEAD, 140), (DEAD, 150), (other, 160)] {
            clock.reach_for(member, Stage::MastersServe, at(millis));
        }
        assert_eq!(millis_of(&clock, Stage::MastersServe), Some(50));
    }

    #[test]
    fn a_commit_counts_from_the_fence_until_soon_after_the_rebuild() {
        for (committed_at, expected) in [(300, Some(200)), (20_000, None)] {
            let clock = after_a_ballot();
            assert!(!clock.awaits_commit());
            clock.reach(Epoch(2), Stage::Fenced, at(110));
            clock.reach(Epoch(2), Stage::PagesRebuilt, at(200));
            assert!(clock.awaits_commit());
            clock.note_commit(at(committed_at));
            clock.reach(Epoch(3), Stage::Fenced, at(30_000));
            assert!(!clock.awaits_commit());
            assert_eq!(millis_of(&clock, Stage::FirstCommit), expected);
        }
    }

    #[test]
    fn neither_a_departure_nor_an_eviction_before_joining_is_a_failover() {
        let clock = TakeoverClock::default();
        let reasons = [Reason::Died, Reason::Died, Reason::Left, Reason::Silent];
        let history = Vec::from_iter((1..).zip(reasons).map(|(n, it)| epoch(n, Some(it))));
        for (length, is_member) in [(1, true), (2, false), (3, true)] {
            clock.note_history(&history[..length], is_member, at(0));
            assert_eq!(clock.last(at(0)), None);
        }
        clock.note_history(&history, true, at(5));
        let takeover = clock.last(at(5)).unwrap();
        assert_eq!(takeover.evicted, [(DEAD, None)].into());
        assert_eq!(takeover.stages, [(Stage::Decided, Duration::ZERO)].into());
    }

    #[test]
    fn a_takeover_keeps_its_bytes() {
        let clock = after_a_ballot();
        clock.reach(Epoch(2), Stage::PagesRebuilt, at(1100));
        let bytes = codec::encode(&clock.last(at(2100)));
        assert_eq!(hex::encode(bytes), "010201030101010300000001008092f4010a01000200");
    }
}
