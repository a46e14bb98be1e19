//! Reading the durable blocks of a log from whichever vote disk has them.
//!
//! Any whole copy is right (invariant 2). The vote slot that has least to do for this reader is asked first. If it falls silent
//! or lacks the block, all are. It then counts as busy, until it is the first to have a block that another lacks.

use std::ops::Range;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering};
use std::time::Duration;

use bytes::Bytes;
use conclave_runtime::{Instant, Runtime};
use conclave_storage::Priority;
use conclave_types::Member;
use futures::StreamExt;
use futures::stream::FuturesUnordered;

use crate::Error;
use crate::block::{Label, Testimony};
use crate::quorum::VOTE_SLOTS_MAX;
use crate::ring::{Places, Ring, block_at};

/// The most blocks that are read at once.
const READ_BLOCKS: u64 = 512;

/// The others are asked too once the first vote slot has taken this long.
const PATIENCE: Duration = Duration::from_millis(30);

/// And this long for each block that the reader is waiting for, which is 200 MB a second. Otherwise a recovery that
/// fills its link would ask for everything five times.
const PATIENCE_PER_BLOCK: Duration = Duration::from_micros(20);
/// A read of so many blocks shows how narrow the link is.
const LONG_READ_BLOCKS: u64 = 64;
/// For so long, answers to later reads excuse one that has none.
const OVERTAKEN_MAX: Duration = Duration::from_millis(500);
/// How often a vote slot that is online and gives no answer is asked, if no other will do.
const ATTEMPTS: u32 = 4;

pub(crate) struct Source {
    pub(crate) ring: Ring,
    pub(crate) member: Member,
    first_vote_slot: AtomicUsize,
    vote_slots: [VoteSlotLoad; VOTE_SLOTS_MAX as usize],
    /// What the last long read took, in nanoseconds for each block that was awaited.
    block_nanos: AtomicU64,
}

#[derive(Default)]
struct VoteSlotLoad {
    awaited_blocks: AtomicU64,
    has_let_down: AtomicBool,
    answers: AtomicU64,
    /// Reads are numbered from 1 as they begin.
    begun: AtomicU64,
    latest_answered: AtomicU64,
}

impl VoteSlotLoad {
    /// Nothing, if the vote slot is slow and has answered no other read either, or later ones long ago. Behind a full link
    /// every vote slot is slow, and asking the others would fill it the more.
    async fn while_it_answers<T>(
        &self,
        runtime: &Runtime,
        patience: impl Fn() -> Duration,
        read: impl Future<Output = T>,
    ) -> Option<T> {
        let (mut read, number) =
            (std::pin::pin!(read), self.begun.fetch_add(1, Ordering::Relaxed) + 1);
        let (mut since, mut answers) = (runtime.now(), self.answers.load(Ordering::Relaxed));
        let mut first_in_line_at = since;
        // Later reads share the link too, so the patience is worked out anew.
        while runtime.now() < since + patience() {
            if let Ok(answer) = runtime.timeout_at(since + patience(), &mut read).await {
                self.answers.fetch_add(1, Ordering::Relaxed);
                self.latest_answered.fetch_max(number, Ordering::Relaxed);
                return Some(answer);
            }
            if self.latest_answered.load(Ordering::Relaxed) < number {
                first_in_line_at = runtime.now();
            }
            if std::mem::replace(&mut answers, self.answers.load(Ordering::Relaxed)) != answers {
                since = runtime.now().min(first_in_line_at + OVERTAKEN_MAX);
            }
        }
        None
    }
}

impl Source {
    pub(crate) fn new(ring: Ring, member: Member) -> Self {
        let first_vote_slot = AtomicUsize::new(ring.runtime.random() as usize);
        Self {
            ring,
            member,
            first_vote_slot,
            vote_slots: Default::default(),
            block_nanos: 0.into(),
        }
    }

    /// Block `first`, and up to `count` in all of those that follow it on the same copy.
    pub(crate) async fn read_some(&self, first: u64, count: u64) -> Result<Vec<Bytes>, Error> {
        let numbers = first..first + count.min(READ_BLOCKS).min(self.ring.blocks);
        let mut is_overwritten = false;
        let found = self.find(numbers.clone(), |copy| {
            let mut blocks = self.testimonies(numbers.clone(), copy).peekable();
            is_overwritten |= matches!(blocks.peek(), Some((_, Testimony::Overwritten, _)));
            let unbroken = blocks.take_while(|(_, word, _)| *word == Testimony::Has);
            Some(Vec::from_iter(unbroken.map(|(_, _, block)| block))).filter(|it| !it.is_empty())
        });
        match found.await {
            Ok(Some(blocks)) => Ok(blocks),
            Ok(None) | Err(Error::Storage(_)) if is_overwritten => Err(Error::Cut),
            Ok(None) => Err(self.ring.flaw(format!("block {first} is sound on no copy"))),
            Err(error) => Err(error),
        }
    }

    /// Each block of a `copy` of the places of these `numbers`, with what it says.
    fn testimonies(
        &self,
        numbers: Range<u64>,
        copy: &Bytes,
    ) -> impl Iterator<Item = (u64, Testimony, Bytes)> {
        numbers.clone().map(move |number| {
            let block = block_at(copy, number - numbers.start);
            (number, self.ring.testimony(&block, Label::of_log(self.member, number)), block)
        })
    }

    fn idlest_of(&self, vote_slots: usize) -> usize {
        let preferred = self.first_vote_slot.load(Ordering::Relaxed) % vote_slots;
        let load = |&index: &usize| {
            let VoteSlotLoad { awaited_blocks, has_let_down, .. } = &self.vote_slots[index];
            (has_let_down.load(Ordering::Relaxed), awaited_blocks.load(Ordering::Relaxed))
        };
        (preferred..vote_slots).chain(0..preferred).min_by_key(load).expect("some disk votes")
    }

    fn prefer(&self, index: usize) {
        self.first_vote_slot.store(index, Ordering::Relaxed);
        self.vote_slots[index].has_let_down.store(false, Ordering::Relaxed);
    }

    fn awaited_blocks(&self) -> u32 {
        self.vote_slots
            .iter()
            .map(|vote_slot| vote_slot.awaited_blocks.load(Ordering::Relaxed) as u32)
            .sum()
    }

    fn patience(&self) -> Duration {
        let measured = Duration::from_nanos(self.block_nanos.load(Ordering::Relaxed));
        PATIENCE + PATIENCE_PER_BLOCK.max(2 * measured) * self.awaited_blocks()
    }

    /// For an answer of `count` blocks, which are still among the awaited.
    fn note_pace(&self, count: u64, asked_at: Instant) {
        if count >= LONG_READ_BLOCKS {
            let each = (self.ring.runtime.now() - asked_at) / self.awaited_blocks();
            self.block_nanos.store(each.as_nanos() as u64, Ordering::Relaxed);
        }
    }

    /// Shows copies of the places of these `numbers` to `look`, until it finds something in one.
    pub(crate) async fn find<T>(
        &self,
        numbers: Range<u64>,
        mut look: impl FnMut(&Bytes) -> Option<T>,
    ) -> Result<Option<T>, Error> {
        let (ring, mut failures) = (&self.ring, 0);
        loop {
            let quorum = ring.quorum()?;
            let read = |index: usize| {
                let (disk, places) = (quorum.vote_slots[index].disk, Places::Log(numbers.clone()));
                async move { (index, ring.read(disk, places, Priority::Read).await) }
            };
            let (first, count) =
                (self.idlest_of(quorum.vote_slots.len()), numbers.end - numbers.start);
            let load = &self.vote_slots[first];
            load.awaited_blocks.fetch_add(count, Ordering::Relaxed);
            scopeguard::defer!(load.awaited_blocks.fetch_sub(count, Ordering::Relaxed););
            let mut reads = FuturesUnordered::from_iter([read(first)]);
            let mut answers = vec![None; quorum.vote_slots.len()];
            let began = ring.runtime.now();
            let mut hear = |(index, copy): (usize, Result<Option<Bytes>, Error>), asked_at| {
                let found = copy?.inspect(|_| answers[index] = Some(())).and_then(|it| look(&it));
                Ok(found.inspect(|_| {
                    self.prefer(index);
                    self.note_pace(count, if index == first { began } else { asked_at });
                }))
            };
            if let Some(Some(answer)) =
                load.while_it_answers(&ring.runtime, || self.patience(), reads.next()).await
                && let found @ (Ok(Some(_)) | Err(_)) = hear(answer, began)
            {
                return found;
            }
            ring.runtime.probe("redo: a reader turns to the other copies");
            load.has_let_down.store(true, Ordering::Relaxed);
            reads.extend((0..quorum.vote_slots.len()).filter(|&index| index != first).map(read));
            let turned_at = ring.runtime.now();
            while let Some(answer) = reads.next().await {
                if let found @ (Ok(Some(_)) | Err(_)) = hear(answer, turned_at) {
                    return found;
                }
            }
            let vacated = ring.read_vacated(Places::Log(numbers.clone()), Priority::Read).await?;
            if let found @ Some(_) = vacated.iter().flatten().find_map(&mut look) {
                ring.runtime.probe("redo: a reader turns to a disk that has lost its seat");
                return Ok(found);
            }
            if quorum.has_failed_vote_slot(&answers) {
                ring.before_retry(quorum.epoch).await?;
            }
            if ring.quorum()?.epoch > quorum.epoch {
                continue;
            } else if !quorum.has_failed_vote_slot(&answers) {
                return Ok(None);
            }
            failures += 1;
            if failures == ATTEMPTS {
                return Err(conclave_storage::Error::Unreadable.into());
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_read_that_hangs_is_given_up_although_its_vote_slot_answers_all_others() {
        conclave_simulator::simulate(0..1, |world| async move {
            let (runtime, vote_slot) = (world.runtime(), VoteSlotLoad::default());
            let others = async {
                for _ in 0..100 {
                    let read = runtime.sleep(PATIENCE / 3);
                    assert!(
                        vote_slot.while_it_answers(&runtime, || PATIENCE, read).await.is_some()
                    );
                }
            };
            tokio::select! {
                biased;
                _ = vote_slot.while_it_answers(&runtime, || PATIENCE, std::future::pending::<()>()) => {}
                () = others => panic!("the read is still waited for"),
            }
        });
    }
}
