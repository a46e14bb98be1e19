//! Giving the vote disks what they lack of a ring, while it is being written.
//!
//! Only the ring's owner knows which places are free, so nobody else may do this (invariant 7). A place that is
//! needed gets its block or nothing, and a free one gets a filler. The log is held short of both meanwhile.

use std::convert::Infallible;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use bytes::Bytes;
use conclave_cluster::VoteSlot;
use conclave_runtime::Bug;
use conclave_storage::Priority;
use futures::future::try_join_all;

use crate::Error;
use crate::block::{Label, Testimony};
use crate::check::Flaws;
use crate::log::{Log, Progress};
use crate::quorum::{COPIES, Quorum};
use crate::ring::{Places, REACH, block_at};

/// The most places that are read at once. Each piece costs a round trip to the farthest vote slot.
pub(crate) const PIECE_BLOCKS: u64 = 512;

/// A refill that is in no hurry reads so many, and then rests for so many times as long as that took. It follows a restart
/// or a disk's return, when the backlog of work needs the link.
pub(crate) const PACED_PIECE_BLOCKS: u64 = 64;
pub(crate) const RESTS_AFTER_REPAIR: u32 = 3;
const RESTS_AFTER_NONE: u32 = 7;

/// A log that has taken no record for so long leaves the link to its refill.
const IDLE_AFTER: Duration = Duration::from_secs(1);

/// Its group may have changed, if that was no [change](VoteSlot::changed).
fn is_unchanged(then: &VoteSlot, now: &VoteSlot) -> bool {
    (then.disk, then.changed) == (now.disk, now.changed)
}

/// One place in the ring, as the log stood at some moment.
#[derive(Clone, Copy)]
struct Place {
    /// Among those that are read together.
    index: u64,
    /// The next block that will be written there.
    next: u64,
    /// The block that it must hold, unless it is free.
    needed: Option<Label>,
}

/// Which places to look at, and what to do about them.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Errand {
    /// Count the flaws in what this life's recovery would need.
    Check,
    /// Repair all that is needed, and the free places that have been filled.
    Scrub,
    /// Repair all that is needed.
    Refill,
}

impl Log {
    /// Brings each vote slot that comes online up to date. When a life begins, nothing is known of any.
    pub(crate) async fn refill_after_changes(self: Arc<Self>) {
        let refill_for_ever = async {
            let mut quorum = self.ring.quorum()?;
            loop {
                if quorum.has_changed_since(self.refilled.get()) {
                    self.refill(&quorum).await?;
                }
                self.refilled.set(quorum.vote_layout());
                quorum = self.ring.quorum_after(quorum.epoch).await?;
            }
        };
        let Err(error): Result<Infallible, Error> = refill_for_ever.await;
        assert_eq!(error, Error::Evicted, "the redo log cannot be written");
    }

    async fn refill(&self, quorum: &Quorum) -> Result<(), Error> {
        self.renew_cut_mark().await?;
        let since = self.refilled.get();
        // A vote slot that has returned may have what the others still lack.
        let is_for_all = since.vote_slots == 0 || self.has_gaps();
        let is_new = |it: &VoteSlot| is_for_all || it.changed.max(it.moved) > since.epoch;
        let mut vote_slots = Vec::from_iter(quorum.online_vote_slots().filter(is_new));
        if vote_slots.is_empty() {
            return Ok(());
        }
        let adopted = self.progress.wait_until(|it| it.epoch >= quorum.epoch);
        let Progress { queued_from, .. } = adopted.await;
        self.progress.wait_until(|it| it.settled >= queued_from).await;
        let others = quorum.online_vote_slots().count() - vote_slots.len();
        let (mut lacks_copies, mut gaps_end, mut marked) = (false, 0, quorum.vote_layout());
        let round_trip = self.round_trip_to(&vote_slots).await?;
        let (mut last_end, mut appended_at) = (self.end(), self.runtime.now());
        for (_, Range { mut start, end }) in self.needed().0 {
            while start < end.min(queued_from) {
                let now = self.ring.quorum()?;
                if now.has_changed_since(marked) {
                    // No block can be recovered without it, so it does not wait for the next refill.
                    self.renew_cut_mark().await?;
                    marked = now.vote_layout();
                    vote_slots.retain(|it| now.those(|other| is_unchanged(it, other)) != 0);
                }
                if std::mem::replace(&mut last_end, self.end()) != last_end {
                    appended_at = self.runtime.now();
                }
                let is_hurried = lacks_copies
                    || self.refill_waiters.load(Ordering::Relaxed) > 0
                    || marked != quorum.vote_layout()
                    || since.vote_slots > 0 && self.runtime.now() - appended_at > IDLE_AFTER
                    || self.runtime.planted(Bug("RefillFillsTheLink"));
                let size = if is_hurried { PIECE_BLOCKS } else { PACED_PIECE_BLOCKS };
                let piece = start..end.min(queued_from).min(start + size);
                let (began, mut flaws) = (self.runtime.now(), Flaws::default());
                start = piece.end;
                self.repair(piece, &vote_slots, Errand::Refill, &mut flaws).await?;
                if flaws.beyond_repair > 0 || flaws.missed_copies {
                    self.runtime.probe("redo: a refill has left a gap");
                    gaps_end = start;
                    self.gaps_end.update(|it| *it = start.max(*it));
                }
                lacks_copies = flaws.damaged > 0 && others < COPIES as usize;
                if !is_hurried && !lacks_copies && flaws.checked > 0 {
                    let rests =
                        if flaws.damaged > 0 { RESTS_AFTER_REPAIR } else { RESTS_AFTER_NONE };
                    // The way to a far disk takes time, but not the link's.
                    let travel = round_trip * (1 + u32::from(flaws.damaged > 0));
                    self.runtime
                        .sleep(rests * (self.runtime.now() - began).saturating_sub(travel))
                        .await;
                }
            }
        }
        self.gaps_end.set(gaps_end);
        Ok(())
    }

    /// Of the farthest. The better of two tries, since one may wait in a queue.
    async fn round_trip_to(&self, vote_slots: &[VoteSlot]) -> Result<Duration, Error> {
        let mut least = Duration::MAX;
        for _ in 0..2 {
            let began = self.runtime.now();
            try_join_all(
                vote_slots.iter().map(|it| self.ring.read(it.disk, REACH, Priority::Redo)),
            )
            .await?;
            least = least.min(self.runtime.now() - began);
        }
        Ok(least)
    }

    /// Whether some block is still needed that a refill could not give to a vote slot. A cut ends that.
    pub(crate) fn has_gaps(&self) -> bool {
        let gaps_end = self.gaps_end.get();
        self.needed().0.iter().any(|(_, numbers)| numbers.start < numbers.end.min(gaps_end))
    }

    /// Gives each online vote slot all that is needed, for any may have lost blocks unnoticed. It stops at a block that is
    /// beyond repair, if a vote slot that was not heard may have it. While the vote slots stay, it goes on from where it was.
    pub(crate) async fn make_whole(&self) -> Result<Flaws, Error> {
        let (mut whole, quorum) = (self.whole.lock().await, self.ring.quorum()?);
        if quorum.has_changed_since(whole.0) {
            *whole = (quorum.vote_layout(), 0);
        }
        let (vote_slots, settled) =
            (Vec::from_iter(quorum.online_vote_slots()), self.progress.get().settled);
        for (_, numbers) in self.needed().0 {
            let end = numbers.end.min(settled);
            for first in (numbers.start.max(whole.1)..end).step_by(PIECE_BLOCKS as usize) {
                let (piece, mut flaws) = (first..end.min(first + PIECE_BLOCKS), Flaws::default());
                self.repair(piece.clone(), &vote_slots, Errand::Refill, &mut flaws).await?;
                if flaws.beyond_repair > 0
                    && (flaws.missed_copies || vote_slots.len() < quorum.vote_slots.len())
                {
                    self.runtime.probe("redo: a seat that is away may have a block's last copy");
                    return Ok(flaws);
                }
                whole.1 = piece.end;
            }
        }
        Ok(Flaws::default())
    }

    /// Looks at the places of the blocks with the numbers in `piece`, on these `vote_slots`.
    pub(crate) async fn repair(
        &self,
        piece: Range<u64>,
        vote_slots: &[VoteSlot],
        errand: Errand,
        flaws: &mut Flaws,
    ) -> Result<(), Error> {
        let _turn = self.repairing.lock().await;
        let mut places = self.places_at_rest(piece.clone(), errand);
        if places.is_empty() {
            return Ok(());
        }
        let (ring, piece) = (&self.ring, Places::Log(piece));
        let read =
            |vote_slot: &VoteSlot| ring.read(vote_slot.disk, piece.clone(), Priority::Background);
        let copies = try_join_all(vote_slots.iter().map(read)).await?;
        flaws.missed_copies |= copies.contains(&None);
        // The log may have reached a place during the read, or released one for a filler.
        let (free_end, untouched) = (self.free_end(), self.appended.lock().untouched);
        places.retain(|it| it.next >= if it.needed.is_some() { free_end } else { untouched });
        flaws.checked += places.len() as u64;
        let is_bad = |place: &Place, copy: &Option<Bytes>| {
            copy.as_ref().is_some_and(|copy| self.is_bad(place, &block_at(copy, place.index)))
        };
        places.retain(|place| copies.iter().any(|copy| is_bad(place, copy)));
        if places.is_empty() {
            return Ok(());
        }
        // Any sound copy of a block is right, so no more are read than it takes.
        let lacks_one = |sources: &[_]| places.iter().any(|it| self.remedy(it, sources).is_none());
        let (mut sources, quorum) = (copies.clone(), ring.quorum()?);
        let other = quorum.online_vote_slots().find(|it| !vote_slots.contains(it));
        if let Some(other) = other.filter(|_| lacks_one(&sources)) {
            sources.push(read(&other).await?);
        }
        if lacks_one(&sources) {
            sources.extend(ring.read_all(piece.clone(), Priority::Background).await?.1);
        }
        if lacks_one(&sources) {
            let vacated = ring.read_vacated(piece, Priority::Background).await?;
            flaws.missed_copies |= vacated.contains(&None);
            sources.extend(vacated);
        }
        let remedy = |place: &Place| Some((*place, self.remedy(place, &sources)?));
        let remedies = Vec::from_iter(places.iter().filter_map(remedy));
        flaws.damaged += places.len() as u64;
        flaws.beyond_repair += (places.len() - remedies.len()) as u64;
        if errand == Errand::Check {
            return Ok(());
        }
        let for_vote_slot = |(vote_slot, copy): (&VoteSlot, &Option<Bytes>)| {
            let wanted = remedies.iter().filter(|(place, _)| is_bad(place, copy));
            (*vote_slot, wanted.map(|(place, block)| (place.next, block.clone())).collect())
        };
        self.rewrite(vote_slots.iter().zip(&copies).map(for_vote_slot).collect()).await
    }

    /// Leaves out those that are being written, and those that the `errand` is not about.
    fn places_at_rest(&self, piece: Range<u64>, errand: Errand) -> Vec<Place> {
        let Progress { settled, filled, .. } = self.progress.get();
        let (needed, free_end) = self.needed();
        let (untouched, size) = (self.appended.lock().untouched, self.ring.blocks);
        let at_rest = |(index, number): (u64, u64)| {
            let next = untouched + (number + size - untouched % size) % size;
            let last = next.checked_sub(size);
            let owner = needed.iter().find(|(_, all)| last.is_some_and(|last| all.contains(&last)));
            let is_wanted = match owner {
                Some((member, _)) => errand != Errand::Check || *member == self.me,
                None => errand == Errand::Scrub && next < free_end.min(filled),
            };
            let needed = owner.zip(last).map(|((member, _), last)| Label::of_log(*member, last));
            let is_at_rest = last.is_none_or(|last| last < settled);
            (is_wanted && is_at_rest).then_some(Place { index, next, needed })
        };
        (0..).zip(piece).filter_map(at_rest).collect()
    }

    fn is_bad(&self, place: &Place, block: &[u8]) -> bool {
        match place.needed {
            Some(label) => self.ring.testimony(block, label) != Testimony::Has,
            None => {
                let word = self.ring.testimony(block, Label::of_log(self.me, place.next));
                word == Testimony::CannotTell || !self.ring.format.is_intact(block)
            }
        }
    }

    fn remedy(&self, place: &Place, copies: &[Option<Bytes>]) -> Option<Bytes> {
        if place.needed.is_none() || self.runtime.planted(Bug("RefillWritesFillers")) {
            return Some(self.ring.filler());
        }
        let mut blocks = copies.iter().flatten().map(|copy| block_at(copy, place.index));
        blocks.find(|block| !self.is_bad(place, block))
    }

    /// Writes each block where the given one will go, unless the log has got there already.
    async fn rewrite(&self, mut remedies: Vec<(VoteSlot, Vec<(u64, Bytes)>)>) -> Result<(), Error> {
        {
            let mut appended = self.appended.lock();
            for (_, blocks) in &mut remedies {
                blocks.retain(|(next, _)| *next >= appended.untouched);
            }
            appended.held_at = remedies.iter().flat_map(|it| &it.1).map(|(next, _)| *next).min();
        }
        self.runtime.probe("redo: damaged copies are mended");
        // Only an eviction fails a write, and the log then writes no more.
        let writes = remedies
            .iter()
            .map(|(vote_slot, it)| self.ring.write_each(*vote_slot, it, Priority::Background));
        try_join_all(writes).await?;
        self.appended.lock().held_at = None;
        self.work.notify_one();
        Ok(())
    }
}
