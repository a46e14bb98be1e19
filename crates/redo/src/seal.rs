//! Finding the end of a dead member's log, in a few round trips however long the log is.
//!
//! Every block says how far the log was durable when it was written. Any sound block is therefore a
//! safe place to start from, and a search that need not be exact finds one near the end.
//!
//! The search reads only the heads of the sectors. Nothing can verify those, so they merely say which blocks are worth
//! reading. One whose heads claim neither it nor a later one can say nothing for the log, and nothing against its end.

use std::cmp::Ordering;
use std::ops::Range;

use bytes::Bytes;
use conclave_cluster::{LogEnd, VoteSlot};
use conclave_runtime::Bug;
use conclave_storage::Priority;
use conclave_types::Member;
use futures::future::try_join_all;

use crate::Error;
use crate::block::{HEADS_BYTES, Label, Testimony};
use crate::directory::Sealed;
use crate::frame::{Boundary, Frame};
use crate::quorum::{Quorum, VoteLayout, VoteSlotSet, vote_slot_set};
use crate::register::{Cut, CutMark};
use crate::ring::{Places, REACH, Ring, block_at};

/// How many blocks each round of the search looks at. Three rounds cover 16 GiB.
const PROBES: u64 = 32;

/// The search ends within so many blocks of the end, and twice as many are then read at a time.
const SCAN_BLOCKS: u64 = 128;

/// So many blocks before the end are read whole. As a rule the first of them was durable when the last was written.
const TAIL_BLOCKS: u64 = 16;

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
            Err(ring.damage(with_advice(&flaw, &name)))
        }
    }
}

pub(crate) fn with_advice(flaw: &str, name: &LogEnd) -> String {
    format!("{flaw}; bring back any that are away, or restore a backup, or see `{}`", name.flag())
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
    let first_block = cut.boundary.block;
    let search =
        Search { ring, member, cut, given_up, lap: first_block..first_block + ring.blocks };
    if !(heard.is_certain || mark.is_none() && search.still_has_its_opening().await?) {
        let name = LogEnd::new(format!("{member}-cut"), cut.boundary.block);
        let flaw = "too few vote disks can tell how far it was cut".into();
        Doubt { name, flaw, has_failed_vote_slot: heard.has_failed_vote_slot }
            .overrule(ring, given_up)?;
    }
    let (start, reaches) =
        tokio::try_join!(biased; search.find_start(), ring.read_all(REACH, Priority::Redo))?;
    let (end, kept) = search.scan(start, reaches).await?;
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
    /// Whether enough vote slots have been sent the whole log, and show that it has not come round to its first place again.
    /// It can then be recovered from there, however far it was cut.
    async fn still_has_its_opening(&self) -> Result<bool, Error> {
        let (first, since) = (self.lap.start, self.cut.vote_layout);
        let Polls { quorum, blocks, .. } = match self.poll(first..first + 1).await {
            Err(Error::Corrupt { .. }) => return Ok(false),
            polls => polls?,
        };
        let intact = blocks[0].deny | quorum.those(|it| blocks[0].holders.contains(it));
        Ok(!quorum.may_have_reached_all(intact & quorum.steady_since(since), since))
    }

    /// The polls from a block that was durable, or from the log's first. That tells by which vote slots the next may have been.
    async fn find_start(&self) -> Result<Polls, Error> {
        let mut end = self.lap.end;
        let from = loop {
            let near = self.find_late_claim(self.lap.start..end).await?;
            let numbers = self.stretch_from(near.saturating_sub(TAIL_BLOCKS).max(self.lap.start));
            let polls = self.poll_claimed(numbers, TAIL_BLOCKS).await?;
            let (first, latest) = (polls.blocks[0].number, polls.frames().next_back());
            match latest.map(|(_, frame)| frame.durable.saturating_sub(1)) {
                _ if first == self.lap.start => return Ok(polls),
                Some(from) if from >= first => return Ok(polls),
                Some(from) => break from.max(self.lap.start),
                // All that claimed to be there is torn or damaged.
                None => end = first,
            }
        };
        self.poll_claimed(self.stretch_from(from), u64::MAX).await
    }

    fn stretch_from(&self, first: u64) -> Range<u64> {
        first..self.lap.end.min(first + 2 * SCAN_BLOCKS + TAIL_BLOCKS)
    }

    /// A block near the last in `range` that some vote slot claims to have, or else the first.
    async fn find_late_claim(&self, mut range: Range<u64>) -> Result<u64, Error> {
        let is_claimed = |number| async move {
            let (_, claims) = self.claims(number..number + 1).await?;
            Ok::<_, Error>(match claims.map(|it| it[0]) {
                Some(Ordering::Less) => false,
                Some(Ordering::Equal) => true,
                _ => self.poll(number..number + 1).await?.frames().next().is_some(),
            })
        };
        while range.end - range.start > SCAN_BLOCKS {
            let stride = (range.end - range.start).div_ceil(PROBES);
            let probes = try_join_all(range.clone().step_by(stride as usize).map(is_claimed));
            let Some(last) = probes.await?.iter().rposition(|it| *it) else { break };
            let number = range.start + last as u64 * stride;
            range = number..range.end.min(number + stride);
        }
        Ok(range.start)
    }

    /// For each of `numbers`, how the latest claim of any vote slot compares. `None` if a poll might hear other disks.
    async fn claims(&self, numbers: Range<u64>) -> Result<(Quorum, Option<Vec<Ordering>>), Error> {
        let (quorum, copies) = self.ring.read_all_heads(numbers.clone()).await?;
        let claim = |(index, number): (usize, u64)| {
            let heads = copies.iter().flatten().map(|it| &it[index * HEADS_BYTES..][..HEADS_BYTES]);
            let wanted = Label::of_log(self.member, number);
            heads.map(|it| self.ring.format.compare_claims(it, wanted)).max()
        };
        let are_all = !quorum.has_failed_vote_slot(&copies) && !self.ring.has_vacated_disks()?;
        let claims = numbers.enumerate().map(claim).collect::<Option<_>>().filter(|_| are_all);
        Ok((quorum, claims))
    }

    /// Like [`Self::poll`], but it reads no further than the block after the last that is claimed. It leaves out those that
    /// come more than `tail` blocks before the first that is not.
    async fn poll_claimed(&self, numbers: Range<u64>, tail: u64) -> Result<Polls, Error> {
        let (quorum, claims) = self.claims(numbers.clone()).await?;
        let Some(claims) = claims else { return self.poll(numbers).await };
        let unbroken = claims.iter().take_while(|it| it.is_eq()).count() as u64;
        let mut claimed = claims.iter().rposition(|it| it.is_ge()).map_or(0, |it| it as u64 + 1);
        if self.ring.runtime.planted(Bug("SealerStopsAtAHole")) {
            claimed = unbroken;
        }
        let (start, end) = (numbers.start + unbroken.saturating_sub(tail), numbers.start + claimed);
        let mut polls = self.poll(start..numbers.end.min(end + 1)).await?;
        if polls.quorum.vote_slots != quorum.vote_slots {
            return self.poll(numbers).await;
        }
        let unread = |number| Poll { number, found: None, holders: Vec::new(), deny: 0 };
        polls.blocks.extend((end + 1..numbers.end).map(unread));
        Ok(polls)
    }

    /// Returns the end of the last whole frame before the first block that no vote slot has, and the blocks from
    /// the first of `polls` up to there.
    async fn scan(
        &self,
        mut polls: Polls,
        reaches: (Quorum, Vec<Option<Bytes>>),
    ) -> Result<(Boundary, Vec<Poll>), Error> {
        let (mut end, mut vote_layout) = (self.cut.boundary, self.cut.vote_layout);
        let first = polls.blocks[0].number;
        let (mut next, mut kept) = (first, Vec::new());
        let beyond = loop {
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
            polls = self.poll_claimed(self.stretch_from(next), u64::MAX).await?;
        };
        let is_first_lost = next == first && first > self.lap.start;
        if is_first_lost || beyond.frames().any(|(_, frame)| frame.durable > next) {
            return Err(self
                .ring
                .damage(format!("block {next} was durable, and is now on no copy")));
        }
        let deny = beyond.blocks.first().map_or(0, |hole| hole.deny)
            | self.short_of(next, (&beyond.quorum, vote_layout), reaches).await?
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
        reaches: (Quorum, Vec<Option<Bytes>>),
    ) -> Result<VoteSlotSet, Error> {
        let (now, copies) = match reaches.0.vote_slots == quorum.vote_slots {
            true => reaches,
            false => self.ring.read_all(REACH, Priority::Redo).await?,
        };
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
