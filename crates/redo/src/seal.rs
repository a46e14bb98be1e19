//! Finding the end of a dead member's log, in a few round trips however long the log is.
//!
//! Every block says how far the log was settled when it was written. Any sound block is therefore a
//! safe place to start from, and a search that need not be exact finds one near the end.

use std::ops::Range;

use conclave_runtime::Runtime;
use conclave_types::Member;
use futures::future::try_join_all;

use crate::block::{self, Header};
use crate::ring::{CutMark, Found, Ring, SetAside, Track};
use crate::{Error, LogSpan, Lsn};

/// How many blocks each round of the search looks at. Three rounds cover 32 GiB.
const PROBES: u64 = 32;

/// The extent of the log that `member`, which has been fenced, began at `start`. On return every
/// copy holds the blocks that were in flight and are part of it.
pub(crate) async fn find_span(
    runtime: &Runtime,
    ring: &Ring,
    member: Member,
    start: Lsn,
    damaged_end: DamagedEnd,
) -> Result<LogSpan, Error> {
    // An old mark gives a longer log, or else shows that its start has been overwritten.
    let (mark, _) = ring.read_register::<CutMark>(SetAside::Accept).await?;
    let start =
        if mark.incarnation == member.incarnation { start.max(mark.position) } else { start };
    let search = Search { runtime, ring, member, lap: start.block()..start.block() + ring.blocks };
    let known_settled = search.find_late_block().await?.map_or(0, |header| header.settled);
    let end = search.scan(known_settled.max(start.next_block())).await?;
    if search.lap.contains(&end) {
        check_end(ring, end, damaged_end).await?;
    }
    Ok(LogSpan { member, start, end: Lsn::at(end, 0) })
}

/// What becomes of a log if the place after its last sound block is damaged on every copy.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum DamagedEnd {
    Refuse,
    /// On the operator's word. Nothing can show whether a block was there.
    GiveUp,
}

async fn check_end(ring: &Ring, end: u64, damaged_end: DamagedEnd) -> Result<(), Error> {
    for track in ring.rotten_tracks(end).await? {
        if damaged_end == DamagedEnd::Refuse {
            return Err(ring.damage(format!(
                "its last block, {end}, is damaged on every copy that is online; bring the others \
                 back, or see --give-up-damaged-log-ends"
            )));
        }
        tracing::error!(node = %ring.node, block = end, "the damaged end of a redo log is given up");
        ring.write(track, end, block::filler(ring.node).into()).await?;
    }
    Ok(())
}

struct Search<'a> {
    runtime: &'a Runtime,
    ring: &'a Ring,
    member: Member,
    /// The only blocks that the log can have.
    lap: Range<u64>,
}

impl Search<'_> {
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
