//! Finding the end of a dead member's log, in a few round trips however long the log is.
//!
//! Every block says how far the log was settled when it was written. Any sound block is therefore a
//! safe place to start from, and a search that need not be exact finds one near the end.

use std::ops::Range;

use conclave_cluster::{Membership, Notes, Topic, View};
use conclave_runtime::Runtime;
use conclave_types::{Epoch, Member};
use futures::future::try_join_all;

use crate::block::{self, Header};
use crate::ring::{CutMark, Found, Gap, GapState, Ring, Track};
use crate::witness::Progress;
use crate::{Error, LogSpan, Lsn};

/// How many blocks each round of the search looks at. Three rounds cover 32 GiB.
const PROBES: u64 = 32;

/// A log that is to be sealed. Its writer has been fenced.
pub(crate) struct Orphan {
    pub(crate) member: Member,
    pub(crate) start: Lsn,
    /// The epoch that its writer had reached when it began.
    pub(crate) opened_in: Epoch,
    /// Whether the disks' servers have the receipts for all of it.
    pub(crate) is_receipted: bool,
}

/// What the operator has given up.
#[derive(Clone, Copy, Default)]
pub(crate) struct GivenUp {
    /// Whatever may have followed the last sound block.
    pub(crate) damaged_ends: bool,
    pub(crate) missing_disks: bool,
}

/// The extent of the log, unless only a disk that is not online in `view` could tell. On return every
/// copy holds the blocks that were in flight and are part of it.
pub(crate) async fn find_span(
    (runtime, membership): (&Runtime, &Membership),
    ring: &Ring,
    Orphan { member, start, opened_in, is_receipted }: Orphan,
    (view, notes): (&View, &Notes),
    given_up: GivenUp,
) -> Result<Option<LogSpan>, Error> {
    // An old mark gives a longer log, or else shows that its start has been overwritten.
    let (mark, _) = ring.read_register::<CutMark>([0, 0]).await?;
    let start =
        if mark.incarnation == member.incarnation { start.max(mark.position) } else { start };
    let search = Search { runtime, ring, member, lap: start.block()..start.block() + ring.blocks };
    let known_settled = search.find_late_block().await?.map_or(0, |header| header.settled);
    let end = search.scan(known_settled.max(start.next_block())).await?;
    let noted = Progress::of(member, notes);
    if end < noted.blocks {
        runtime.probe("redo: a log is shorter than its note");
        give_up_end(ring, end, "was acknowledged, and is on no copy", given_up)?;
    }
    // Even a ring that is full may have gone on, if the cut mark is old too.
    let gaps = ring.gaps(member, end).await?;
    let (witnessed_in, old_copy_in) = (noted.epoch.max(opened_in), notes.on(Topic::OldCopy).0[0]);
    // Unless its writer lived to note it, the time with a single copy leaves only that copy's word.
    if view.last_single_copy() > witnessed_in && !given_up.missing_disks {
        let doubt = Doubt {
            is_receipted,
            lacks_a_disk: view.lacks_a_disk_since_single_copy(witnessed_in),
            has_old_copy: old_copy_in > witnessed_in.0,
        };
        match search.ask_servers(end, &gaps, doubt).await? {
            Word::Whole => {}
            Word::Unknown => return Ok(None),
            Word::Dropped => {
                // The receipts last only until their server restarts.
                let note = Progress { blocks: end + 1, ..noted };
                membership.raise_notes(&note.as_notes(member)).await?;
                give_up_end(ring, end, "may have been acknowledged, and is on no copy", given_up)?;
            }
        }
    }
    if search.lap.contains(&end) {
        // A copy that has gone back may lack a block that needed no note.
        let has_gone_back = old_copy_in >= opened_in.0;
        for gap in gaps.iter().filter(|gap| gap.state != GapState::Unwritten) {
            if noted.is_binding {
                runtime.probe("redo: a note shows that damage lies beyond the end");
            } else if gap.state == GapState::Rotten || has_gone_back {
                give_up_end(ring, end, "is damaged on every copy", given_up)?;
            }
            ring.write(gap.track, end, block::filler(ring.node).into()).await?;
        }
    }
    Ok(Some(LogSpan { member, start, end: Lsn::at(end, 0) }))
}

/// Fails, unless the operator lets the log end before block `end`, which has this `flaw`.
fn give_up_end(ring: &Ring, end: u64, flaw: &str, given_up: GivenUp) -> Result<(), Error> {
    if !given_up.damaged_ends {
        return Err(ring.damage(format!(
            "its last block, {end}, {flaw} that is online; bring the others back, or see \
             --give-up-damaged-log-ends"
        )));
    }
    tracing::error!(node = %ring.node, block = end, "the damaged end of a redo log is given up");
    Ok(())
}

/// What is known of a log that may have had a single copy since its writer last noted its end.
#[derive(Clone, Copy)]
struct Doubt {
    is_receipted: bool,
    /// One that may have what that copy has dropped.
    lacks_a_disk: bool,
    /// A blank or old disk has come online since that note.
    has_old_copy: bool,
}

/// What the disks' servers say of the place where such a log seems to end.
enum Word {
    Whole,
    /// Only a disk that is away could tell.
    Unknown,
    /// A device has dropped a write, and no other copy can show that it was never acknowledged.
    Dropped,
}

struct Search<'a> {
    runtime: &'a Runtime,
    ring: &'a Ring,
    member: Member,
    /// The only blocks that the log can have.
    lap: Range<u64>,
}

impl Search<'_> {
    async fn ask_servers(&self, end: u64, gaps: &[Gap], doubt: Doubt) -> Result<Word, Error> {
        let mut word = Word::Whole;
        for gap in gaps {
            let log = (self.member, gap.track);
            let taken = self.ring.taken_from(log, end).await?;
            let is_alone = !gap.has_all_copies && (gap.online_copies < 2 || doubt.lacks_a_disk);
            if (taken.is_any || gap.is_dropped) && !gap.has_all_copies
                || is_alone && !doubt.is_receipted
            {
                return Ok(Word::Unknown);
            } else if is_alone {
                self.runtime.probe("redo: receipts vouch for a lone copy");
            }
            // Even a copy that seems current may have had it, and gone back by less than a stamp.
            if gap.is_dropped {
                word = Word::Dropped;
            }
            // A hole before the last receipt proves nothing by itself: a sound server may have refused a dying writer.
            if let Some(taken) = taken.last_at_first_hand.filter(|_| doubt.has_old_copy) {
                match self.ring.is_dropped(log, taken).await? {
                    None => return Ok(Word::Unknown),
                    Some(true) => word = Word::Dropped,
                    Some(false) => {}
                }
            }
        }
        Ok(word)
    }

    async fn find_late_block(&self) -> Result<Option<Header>, Error> {
        let (mut range, mut latest) = (self.lap.clone(), None);
        while range.end - range.start > self.ring.window() {
            let stride = (range.end - range.start).div_ceil(PROBES);
            let probes =
                range.clone().step_by(stride as usize).map(|number| self.read(number..number + 1));
            let found = try_join_all(probes).await?;
            let Some(header) = found.iter().flat_map(|(found, _)| headers(found)).next_back()
            else {
                break;
            };
            range = header.number..range.end.min(header.number + stride);
            latest = Some(header);
        }
        Ok(latest)
    }

    /// Returns the first block from `from` on that no copy has, having made the copies equal so far.
    async fn scan(&self, mut from: u64) -> Result<u64, Error> {
        let window = self.ring.window();
        loop {
            // A hole in the first half is followed by all the blocks that could speak against it.
            let (mut found, equal) = self.read(from..self.lap.end.min(from + 2 * window)).await?;
            let equal = !self.rescue(from, &mut found).await? && equal;
            let unbroken = found.iter().map_while(|found| match found {
                Found::Block(_, bytes) => Some(&bytes[..]),
                _ => None,
            });
            let unbroken: Vec<&[u8]> = unbroken.collect();
            let end = from + unbroken.len() as u64;
            if unbroken.len() < found.len() && headers(&found).any(|header| header.settled > end) {
                return Err(self
                    .ring
                    .damage(format!("block {end} was durable, and is now on no copy")));
            }
            if !equal && !unbroken.is_empty() {
                self.runtime.probe("redo: sealing makes the copies equal");
                self.ring.write(Track::Ring, from, unbroken.concat().into()).await?;
            }
            if end < from + window {
                if headers(&found).count() > unbroken.len() {
                    self.runtime.probe("redo: sealing drops blocks beyond a hole");
                }
                return Ok(end);
            }
            from = end;
        }
    }

    /// Adds the blocks that had only reached a hedge log, and returns whether there were any.
    async fn rescue(&self, first: u64, found: &mut [Found]) -> Result<bool, Error> {
        let Some(gap) = found.iter().position(|it| matches!(it, Found::Nothing)) else {
            return Ok(false);
        };
        let (gap_number, rest) = (first + gap as u64, &mut found[gap..]);
        // The gap is nearly always the end of the log, which one block is enough to show.
        if !self.ring.look_in_hedge_logs(self.member, gap_number, &mut rest[..1]).await? {
            return Ok(false);
        }
        self.runtime.probe("redo: sealing takes blocks from a hedge log");
        self.ring.look_in_hedge_logs(self.member, gap_number, rest).await?;
        Ok(true)
    }

    async fn read(&self, numbers: Range<u64>) -> Result<(Vec<Found>, bool), Error> {
        let (found, equal) = self.ring.read_copies(Track::Ring, self.member, numbers).await?;
        if found.iter().any(|found| matches!(found, Found::Overwritten)) {
            return Err(self
                .ring
                .damage("it has been written beyond what its cut mark allows".into()));
        }
        Ok((found, equal))
    }
}

fn headers(found: &[Found]) -> impl DoubleEndedIterator<Item = Header> {
    found.iter().filter_map(|found| match found {
        Found::Block(header, _) => Some(*header),
        _ => None,
    })
}
