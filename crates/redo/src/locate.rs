//! Finding the block at which some position of a log lies.
//!
//! Frames are packed, so no arithmetic gives it. But each block names its frame's positions, so a search by
//! interpolation does, in a round trip or two. Whoever reads on from where it stopped needs none.

use std::cmp::Ordering;
use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use conclave_types::BLOCK_SIZE;
use futures::future::try_join_all;
use parking_lot::Mutex;

use crate::block::{Kind, Label};
use crate::frame::{Boundary, Frame, PAYLOAD_BYTES};
use crate::source::Source;
use crate::{Error, Lsn};

/// Once so few blocks are left to search, they are all read.
const NEAR_BLOCKS: u64 = 32;

/// The most frames whose places are remembered.
const LANDMARKS_MAX: usize = 1024;

/// One member's way to one log.
pub(crate) struct Reader {
    pub(crate) source: Source,
    /// The first position that can be found, with the first block of its frame.
    start: Boundary,
    /// If the log was known to be sealed.
    pub(crate) end: Option<Boundary>,
    /// The starts and the ends of some frames.
    landmarks: Mutex<BTreeMap<Boundary, Boundary>>,
}

/// What the place of one block shows.
enum Sign {
    Frame(Frame),
    LaterLife,
    /// The log has yet to reach it, or else it is damaged.
    Nothing,
}

/// What is known of where a position lies.
enum Bounds {
    /// In the frame that starts with this block, or in the first one after it that is not empty.
    At(u64),
    Between(Boundary, Option<Boundary>),
}

impl Reader {
    pub(crate) fn new(source: Source, (start, end): (Boundary, Option<Boundary>)) -> Self {
        Self { source, start, end, landmarks: Mutex::default() }
    }

    pub(crate) fn remember(&self, frame: &Frame) {
        let mut landmarks = self.landmarks.lock();
        if landmarks.len() == LANDMARKS_MAX {
            landmarks.pop_first();
        }
        landmarks.insert(frame.start, frame.end());
    }

    /// About which block follows `position`.
    pub(crate) fn guess(&self, position: Lsn) -> u64 {
        let landmarks = self.landmarks.lock();
        let key = Boundary { lsn: position, block: 0 };
        let mut before = landmarks.range(..key).rev().map(|(_, end)| *end).chain([self.start]);
        let last = before.next().expect("there is the start");
        let after = landmarks.range(key..).next().map(|(start, _)| *start).or(self.end);
        match position <= last.lsn {
            true => last.block,
            false => estimate(position, last, after.or(before.find(|it| it.lsn < last.lsn))),
        }
    }

    /// The block from which to read for the byte after `position`, which must be durable. Unless it `is_exact`, empty frames may come first.
    pub(crate) async fn locate(&self, position: Lsn, is_exact: bool) -> Result<u64, Error> {
        if position < self.start.lsn {
            return Err(Error::Cut);
        }
        // Other searches may push this one's landmarks out, so it keeps them too.
        let (mut seen, lap) = (BTreeMap::new(), self.source.ring.blocks);
        let (mut overwritten, mut unwritten) = (0, u64::MAX);
        let mut before = 0..0;
        loop {
            let (low, high) = match self.bounds(position, is_exact, &mut seen) {
                Bounds::At(block) => return Ok(block),
                Bounds::Between(low, high) => (low, high),
            };
            let first = low.block.max(overwritten);
            unwritten = if unwritten < first { u64::MAX } else { unwritten };
            let range = match high {
                Some(high) => first.max(high.block.saturating_sub(lap))..high.block,
                None => first..unwritten.min(first + lap),
            };
            if range.end <= range.start + NEAR_BLOCKS || range == before {
                let end = high.map_or(first + lap, |high| high.block);
                let frame = self.scan(position, range.start..end, range.start > low.block).await?;
                self.remember(&frame);
                seen.insert(frame.start, frame.end());
                continue;
            }
            self.source.ring.runtime.probe("redo: a reader searches for a position");
            let near = estimate(position, low, high).saturating_sub(NEAR_BLOCKS / 2);
            let quarters = (1..4).map(|part| range.start + (range.end - range.start) * part / 4);
            let numbers = quarters.chain([near, near.saturating_add(NEAR_BLOCKS)]);
            let numbers = Vec::from_iter(numbers.filter(|number| range.contains(number)));
            let signs = try_join_all(numbers.iter().map(|&number| self.probe(number))).await?;
            for (number, sign) in numbers.into_iter().zip(signs) {
                match sign {
                    Sign::Frame(frame) => drop(seen.insert(frame.start, frame.end())),
                    Sign::LaterLife if self.end.is_none() => return Err(Error::Cut),
                    Sign::LaterLife => overwritten = overwritten.max(number + 1),
                    Sign::Nothing => unwritten = unwritten.min(number),
                }
            }
            before = range;
        }
    }

    /// Goes by the frames that have been `seen`, to which it adds the nearest landmarks.
    fn bounds(
        &self,
        position: Lsn,
        is_exact: bool,
        seen: &mut BTreeMap<Boundary, Boundary>,
    ) -> Bounds {
        let key = Boundary { lsn: position, block: u64::MAX };
        let landmarks = self.landmarks.lock();
        seen.extend(
            landmarks.range(..key).next_back().into_iter().chain(landmarks.range(key..).next()),
        );
        let (start, end) = seen.range(..key).next_back().unwrap_or((&self.start, &self.start));
        match position.cmp(&end.lsn) {
            Ordering::Less => Bounds::At(start.block),
            Ordering::Equal if !is_exact => Bounds::At(end.block),
            Ordering::Equal | Ordering::Greater => {
                Bounds::Between(*end, seen.range(key..).next().map(|(it, _)| *it).or(self.end))
            }
        }
    }

    /// What a whole block of this log, in whichever lap, or of a later log shows.
    fn sign_of(&self, block: &[u8]) -> Option<Sign> {
        let Label { kind, order: [life, number] } = self.source.ring.format.label(block)?;
        Some(match life.cmp(&self.source.member.incarnation.0) {
            Ordering::Equal if kind == Kind::Log => Sign::Frame(Frame::of(number, block)?),
            Ordering::Greater => Sign::LaterLife,
            _ => Sign::Nothing,
        })
    }

    /// Looks at the place of block `number`. A later lap of the log is as good a landmark.
    async fn probe(&self, number: u64) -> Result<Sign, Error> {
        let (vote_slots, mut denials) = (self.source.ring.quorum()?.vote_slots.len(), 0);
        let look = |block: &Bytes| match self.sign_of(block).unwrap_or(Sign::Nothing) {
            Sign::Frame(frame) if frame.end().block > number => {
                self.remember(&frame);
                Some(Sign::Frame(frame))
            }
            Sign::LaterLife => Some(Sign::LaterLife),
            _ => {
                denials += 1;
                (denials > vote_slots / 2).then_some(Sign::Nothing)
            }
        };
        match self.source.find(number..number + 1, look).await {
            Err(Error::Storage(conclave_storage::Error::Unreadable)) => Ok(Sign::Nothing),
            sign => Ok(sign?.unwrap_or(Sign::Nothing)),
        }
    }

    /// Looks at these places in order. Returns the position's frame, or an earlier one to search on from.
    async fn scan(
        &self,
        position: Lsn,
        range: Range<u64>,
        mut is_cut: bool,
    ) -> Result<Frame, Error> {
        let (source, mut is_passed) = (&self.source, false);
        for first in range.clone().step_by(NEAR_BLOCKS as usize) {
            let numbers = first..range.end.min(first + NEAR_BLOCKS);
            let look = |copy: &Bytes| {
                let mut found: Option<Frame> = None;
                for (number, block) in numbers.clone().zip(copy.chunks(BLOCK_SIZE)) {
                    match self.sign_of(block) {
                        Some(Sign::Frame(frame)) if frame.start.lsn <= position => {
                            found = found.filter(|it| it.start > frame.start).or(Some(frame));
                        }
                        Some(Sign::Frame(frame)) if frame.start.block <= number => is_passed = true,
                        Some(Sign::Frame(_) | Sign::LaterLife) => is_cut = true,
                        Some(Sign::Nothing) | None => {}
                    }
                }
                found.filter(|it| it.end().lsn > position || it.end().block >= numbers.end)
            };
            if let Some(frame) = source.find(numbers.clone(), look).await? {
                return Ok(frame);
            } else if is_passed {
                break;
            }
        }
        match is_cut {
            true => Err(Error::Cut),
            false => Err(source.ring.damage(format!("position {position} is sound on no copy"))),
        }
    }
}

/// The block of `position`, which lies after `known`, if the log is as dense there as between that and `other`.
fn estimate(position: Lsn, known: Boundary, other: Option<Boundary>) -> u64 {
    let (blocks, bytes) = match other.filter(|other| other.lsn != known.lsn) {
        Some(other) => (other.block.abs_diff(known.block), other.lsn.0.abs_diff(known.lsn.0)),
        None => (1, PAYLOAD_BYTES as u64),
    };
    let further = u128::from(position.0 - known.lsn.0) * u128::from(blocks) / u128::from(bytes);
    known.block + further.min(u32::MAX.into()) as u64
}
