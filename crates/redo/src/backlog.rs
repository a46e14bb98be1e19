//! The frames that have left the tail, and that some online vote slot still lacks.

use std::collections::VecDeque;
use std::ops::Range;

use bytes::Bytes;
use conclave_types::BLOCK_SIZE;

use crate::Lsn;
use crate::frame::Frame;

pub(crate) struct Backlog {
    /// Each with its blocks, and the end of the last record that ends in it.
    frames: VecDeque<(Frame, Bytes, Option<Lsn>)>,
    /// So many of them are durable.
    durable_frames: usize,
    /// The blocks before this one are durable.
    pub(crate) durable: u64,
    /// The number of the next frame's first block.
    pub(crate) end: u64,
}

impl Backlog {
    pub(crate) fn new(first: u64) -> Self {
        Self { frames: VecDeque::new(), durable_frames: 0, durable: first, end: first }
    }

    pub(crate) fn push(&mut self, frame: Frame, blocks: Bytes, last_end: Option<Lsn>) {
        assert_eq!(frame.start.block, self.end, "redo invariant 2: blocks are made once, in order");
        self.end = frame.end().block;
        self.frames.push_back((frame, blocks, last_end));
    }

    /// How many frames are not yet durable.
    pub(crate) fn awaited(&self) -> usize {
        self.frames.len() - self.durable_frames
    }

    /// Counts the oldest of those as durable, if it `is_durable`.
    pub(crate) fn advance(
        &mut self,
        is_durable: impl FnOnce(&Frame) -> bool,
    ) -> Option<(Frame, Option<Lsn>)> {
        let &(frame, _, last_end) =
            self.frames.get(self.durable_frames).filter(|it| is_durable(&it.0))?;
        (self.durable_frames, self.durable) = (self.durable_frames + 1, frame.end().block);
        Some((frame, last_end))
    }

    /// Forgets the durable frames that lie before block `settled`.
    pub(crate) fn trim(&mut self, settled: u64) {
        while self.durable_frames > 0 && self.frames[0].0.end().block <= settled {
            self.frames.pop_front();
            self.durable_frames -= 1;
        }
    }

    pub(crate) fn blocks(&self, numbers: Range<u64>) -> Bytes {
        let first = self.frames.partition_point(|(frame, ..)| frame.end().block <= numbers.start);
        let frames = self.frames.range(first..).take_while(|(it, ..)| it.start.block < numbers.end);
        let mut pieces = Vec::from_iter(frames.map(|(frame, blocks, _)| {
            let offset =
                |number: u64| number.saturating_sub(frame.start.block) as usize * BLOCK_SIZE;
            blocks.slice(offset(numbers.start)..offset(numbers.end).min(blocks.len()))
        }));
        if pieces.len() == 1 { pieces.remove(0) } else { pieces.concat().into() }
    }
}
