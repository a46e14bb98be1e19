//! One vote disk's queue of a log's blocks. It is sent them in order, at its own pace.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use conclave_cluster::VoteSlot;

use crate::ahead::Ahead;

/// Lag is counted in looks, so that a writer that has been paused does not blame its disks.
pub(crate) const LOOK_INTERVAL: Duration = Duration::from_millis(250);

/// A disk is given up once it is so many looks behind the others, or so many if its queue is half full. The log stops when it is full.
const LOOKS_BEHIND: u32 = 8;
const LOOKS_BEHIND_IF_FULL: u32 = 2;

pub(crate) struct Queue {
    /// The queue lasts only as long as the vote slot is just this, so an answer is forgotten when its disk leaves.
    pub(crate) vote_slot: VoteSlot,
    pub(crate) ahead: Ahead,
    /// Of the blocks that were not yet durable when it came online, the disk has those before this one.
    pub(crate) answered: u64,
    /// For each write from there on, where it ends and whether it has been answered.
    writes: VecDeque<(u64, bool)>,
    /// How far the log was durable, and how many looks ago.
    goal: (u64, u32),
}

impl Queue {
    pub(crate) fn new(vote_slot: VoteSlot, first: u64, ahead: Ahead) -> Self {
        Self { vote_slot, ahead, answered: first, writes: VecDeque::new(), goal: (first, 0) }
    }

    /// The blocks to write now, if any, of a log that has those before `end`.
    pub(crate) fn begin(
        &mut self,
        end: u64,
        blocks_max: u64,
        writes_max: usize,
    ) -> Option<Range<u64>> {
        let sent = self.writes.back().map_or(self.answered, |(end, _)| *end);
        let blocks = sent..end.min(self.ahead.filled).min(sent + blocks_max);
        (!blocks.is_empty() && self.writes.len() < writes_max).then(|| {
            self.writes.push_back((blocks.end, false));
            blocks
        })
    }

    /// Notes the answer to the write that ends before block `end`.
    pub(crate) fn finish(&mut self, end: u64) {
        self.writes.iter_mut().find(|write| write.0 == end).expect("it was begun").1 = true;
        while let Some(&(end, true)) = self.writes.front() {
            self.answered = end;
            self.writes.pop_front();
        }
    }

    /// Returns whether the disk lags too far behind a log that is `durable` without it.
    pub(crate) fn look(&mut self, durable: u64, is_full: bool) -> bool {
        let (goal, looks) = self.goal;
        self.goal = if self.answered < goal { (goal, looks + 1) } else { (durable, 0) };
        self.goal.1 >= if is_full { LOOKS_BEHIND_IF_FULL } else { LOOKS_BEHIND }
    }
}
