//! Finding the end of a dead member's log, in a few round trips however long the log is.
//!
//! Every block says how far the log was durable when it was written. Any sound block is therefore a
//! safe place to start from, and a search that need not be exact finds one near the end.

use std::ops::Range;

use bytes::Bytes;
use conclave_cluster::{LogEnd, VoteSlot};
use conclave_runtime::Bug;
use conclave_storage::Priority;
use conclave_types::Member;
use futures::future::try_join_all;

use crate::Error;
use crate::block::{Label, Testimony};
use crate::directory::Sealed;
use crate::frame::{Boundary, Frame};
use crate::quorum::{Quorum, VoteLayout, VoteSlotSet, vote_slot_set};
use crate::register::{Cut, CutMark};
use crate::ring::{Places, REACH, Ring, block_at};

/// How many blocks each round of the search looks at. Three rounds cover 16 GiB.
const PROBES: u64 = 32;

/// The search ends within so many blocks of the end, and twice as many are then read at a time.
const SCAN_BLOCKS: u64 = 128;

/// Something that too few of the vote disks can vouch for.
pub(crate) struct Doubt {
    /// How the operator names it.
    pub(crate) name: LogEnd,
    pub(crate) flaw: String,
    /// Whether a vote slot that is online gave no answer.
    pub(crate) has_failed_vote_slot: bool,
}

impl Doubt {
    /// Fails, unless the operator has `given_up` whatever it may hide.
    pub(crate) fn overrule(self, ring: &Ring, given_up: &[LogEnd]) -> Result<(), Error> {
        let Self { name, flaw, has_failed_vote_slot } = self;
        if given_up.contains(&name) {
            tracing::error!(node = %ring.format.node, "given up on the operator's word: {flaw}");
            Ok(())
        } else if has_failed_vote_slot {
            tracing::warn!("a vote disk cannot be read, and {flaw}; see `{}`", name.flag());
            Err(conclave_storage::Error::Unreadable.into())
        } else {
            let advice = "bring back any that are away, or restore a backup, or see";
            Err(ring.damage(format!("{flaw}; {advice} `{}`", name.flag())))
        }
    }
}

/// The extent of the log that `member` began at `opening`. Its writer has been fenced. On return every online
/// vote slot holds the blocks that were in flight and are part of it.
pub(crate) async fn seal(
    ring: &Ring,
    (member, opening): (Member, Cut),
    given_up: &[LogEnd],
) -> Result<Sealed, Error> {
    let heard = ring.read_register::<CutMark>(opening.vote_layout).await?;
    let mark = heard.newest.filter(|mark| mark.incarnation == member.incarnation);
    let cut = mark.map_or(opening, |mark| mark.cut);
    if !heard.is_certain {
        let name = LogEnd::new(format!("{member}-cut"), cut.boundary.block);
        let flaw = "too few vote disks can tell how far it was cut".into();
        Doubt { name, flaw, has_failed_vote_slot: heard.has_failed_vote_slot }
            .overrule(ring, given_up)?;
    }
    let first_block = cut.boundary.block;
    let search =
        Search { ring, member, cut, given_up, lap: first_block..first_block + ring.blocks };
    // The last block that was durable tells by which vote slots the next may have been.
    let from = search.find_late_frame().await?.map_or(0, |it| it.durable.saturating_sub(1));
    let (end, kept) = search.scan(from.max(first_block)).await?;
    search.spread(&kept).await?;
    Ok(Sealed { member, start: cut.position.min(end.lsn), first_block, end })
}

/// What the vote slots say of one block of the log.
struct Poll {
    number: u64,
    found: Option<(Frame, Bytes)>,
    holders: Vec<VoteSlot>,
    deny: VoteSlotSet,
}

struct Polls {
    quorum: Quorum,
    has_failed_vote_slot: bool,
    blocks: Vec<Poll>,
}

impl Polls {
    fn frames(&self) -> impl DoubleEndedIterator<Item = (u64, Frame)> {
        self.blocks.iter().filter_map(|poll| Some((poll.number, poll.found.as_ref()?.0)))
    }
}

struct Search<'a> {
    ring: &'a Ring,
    member: Member,
    cut: Cut,
    given_up: &'a [LogEnd],
    /// The only blocks that the log can have, and one more.
    lap: Range<u64>,
}

impl Search<'_> {
    async fn find_late_frame(&self) -> Result<Option<Frame>, Error> {
        let (mut range, mut latest) = (self.lap.clone(), None);
        while range.end - range.start > SCAN_BLOCKS {
            let stride = (range.end - range.start).div_ceil(PROBES);
            let probes =
                range.clone().step_by(stride as usize).map(|number| self.poll(number..number + 1));
            let polls = try_join_all(probes).await?;
            let Some((number, frame)) = polls.iter().flat_map(Polls::frames).next_back() else {
                break;
            };
            range = number..range.end.min(number + stride);
            latest = Some(frame);
        }
        Ok(latest)
    }

    /// Returns the end of the last whole frame before the first block that no vote slot has, and the blocks from
    /// `next` up to there.
    async fn scan(&self, mut next: u64) -> Result<(Boundary, Vec<Poll>), Error> {
        let (mut end, mut vote_layout) = (self.cut.boundary, self.cut.vote_layout);
        let (first, mut kept) = (next, Vec::new());
        let beyond = loop {
            let mut polls = self.poll(next..self.lap.end.min(next + 2 * SCAN_BLOCKS)).await?;
            let unbroken = polls.blocks.iter().take_while(|poll| poll.found.is_some()).count();
            if let Some((number, frame)) = polls.frames().take(unbroken).last() {
                (next, vote_layout) = (number + 1, frame.vote_layout);
                end = if next == frame.end().block { frame.end() } else { frame.start };
            }
            kept.extend(polls.blocks.drain(..unbroken));
            // Some of the blocks after a hole are looked at too, as they may speak against it.
            if polls.blocks.len() as u64 >= SCAN_BLOCKS.min(self.lap.end - next) {
                break polls;
            }
        };
        let is_first_lost = next == first && first > self.lap.start;
        if is_first_lost || beyond.frames().any(|(_, frame)| frame.durable > next) {
            return Err(self
                .ring
                .damage(format!("block {next} was durable, and is now on no copy")));
        }
        let deny = beyond.blocks.first().map_or(0, |hole| hole.deny)
            | self.short_of(next, (&beyond.quorum, vote_layout)).await?
            | self.denials_of_new_vote_slots(next, (&beyond.quorum, vote_layout)).await?;
        if beyond.quorum.may_have_been_durable(deny, vote_layout) || end.lsn < self.cut.position {
            self.ring.runtime.probe("redo: too few deny the block after a log's end");
            let flaw = format!("block {next} may have been acknowledged, and no vote disk has it");
            let name = LogEnd::new(self.member, next);
            Doubt { name, flaw, has_failed_vote_slot: beyond.has_failed_vote_slot }
                .overrule(self.ring, self.given_up)?;
        }
        if end.block < next || beyond.frames().next().is_some() {
            self.ring.runtime.probe("redo: sealing drops blocks beyond a hole");
        }
        if beyond.quorum.disks_away().next().is_some() {
            self.ring.runtime.probe("redo: a log is sealed without a vote disk");
        }
        kept.retain(|poll| poll.number < end.block);
        Ok((end, kept))
    }

    /// The vote slots of `quorum` whose reach denies block `number`, or has never been written. The block before it was
    /// written by the vote layout `since`.
    async fn short_of(
        &self,
        number: u64,
        (quorum, since): (&Quorum, VoteLayout),
    ) -> Result<VoteSlotSet, Error> {
        let (now, copies) = self.ring.read_all(REACH, Priority::Redo).await?;
        if now.vote_slots != quorum.vote_slots {
            return Ok(0);
        }
        let label = Label::of_reach(self.member.incarnation, number);
        let denies = |copy: &Bytes| self.ring.format.has_sector_up_to(copy, label);
        Ok(vote_slot_set(copies.iter().map(|copy| copy.as_ref().is_some_and(denies)))
            | self.ring.untouched_vote_slots((quorum, since), &copies))
    }

    /// No disk is sent a block before its reach is written.
    async fn denials_of_new_vote_slots(
        &self,
        number: u64,
        vote_slots: (&Quorum, VoteLayout),
    ) -> Result<VoteSlotSet, Error> {
        let (ring, place) = (self.ring, Places::Log(number..number + 1));
        let (block, reach) =
            (Label::of_log(self.member, number), Label::of_reach(self.member.incarnation, number));
        let by_place = |copy: &Bytes| ring.testimony(copy, block) == Testimony::Denies;
        let by_reach = |copy: &Bytes| ring.format.has_sector_up_to(copy, reach);
        Ok(ring.denials_of_new_vote_slots(vote_slots, (REACH, place), by_place).await?
            | ring.denials_of_new_vote_slots(vote_slots, (REACH, REACH), by_reach).await?)
    }

    /// Gives each online vote slot those of the blocks that it lacks.
    async fn spread(&self, blocks: &[Poll]) -> Result<(), Error> {
        if self.ring.runtime.planted(Bug("SealerLeavesLoneBlocks")) {
            return Ok(());
        }
        let give = |vote_slot| async move {
            let lacking = blocks.iter().filter(|poll| !poll.holders.contains(&vote_slot));
            let lacking = lacking.filter_map(|poll| Some((poll.number, poll.found.clone()?.1)));
            let lacking = Vec::from_iter(lacking);
            if !lacking.is_empty() {
                self.ring.runtime.probe("redo: sealing makes the copies equal");
            }
            self.ring.write_each(vote_slot, &lacking, Priority::Redo).await
        };
        self.ring.on_all_vote_slots(give).await
    }

    async fn poll(&self, numbers: Range<u64>) -> Result<Polls, Error> {
        let (ring, first) = (self.ring, numbers.start);
        let (quorum, copies) = ring.read_all(Places::Log(numbers.clone()), Priority::Redo).await?;
        let vacated = ring.read_vacated(Places::Log(numbers.clone()), Priority::Redo).await?;
        let damage_denies = ring.runtime.planted(Bug("DamageDenies"));
        let poll = |number| {
            let hear = |copy: &Bytes| {
                let block = block_at(copy, number - first);
                (ring.testimony(&block, Label::of_log(self.member, number)), block)
            };
            let words = Vec::from_iter(copies.iter().map(|copy| copy.as_ref().map(hear)));
            let who = |word| {
                vote_slot_set(words.iter().map(|it| matches!(it, Some((it, _)) if *it == word)))
            };
            if who(Testimony::Overwritten) != 0 {
                return Err(
                    ring.damage("it has been written beyond what its cut mark allows".into())
                );
            }
            let has = |word: &Option<_>| matches!(word, Some((Testimony::Has, _)));
            let holders = quorum.vote_slots.iter().zip(&words).filter(|(_, word)| has(word));
            let of_vacated = vacated.iter().map(|copy| copy.as_ref().map(hear));
            let block = words.iter().cloned().chain(of_vacated).find(has).flatten();
            Ok(Poll {
                number,
                found: block.and_then(|(_, block)| Some((Frame::of(number, &block)?, block))),
                holders: holders.map(|(vote_slot, _)| *vote_slot).collect(),
                deny: who(Testimony::Denies)
                    | if damage_denies { who(Testimony::CannotTell) } else { 0 },
            })
        };
        let blocks = numbers.map(poll).collect::<Result<_, _>>()?;
        Ok(Polls { has_failed_vote_slot: quorum.has_failed_vote_slot(&copies), quorum, blocks })
    }
}
