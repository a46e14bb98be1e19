//! What a transaction took from the world, kept so that a second run can take the same again.
//!
//! A run that draws the same random numbers and sequence values is more likely to give the same
//! answers, which are compared in any case. A kept load stands for the draws that it was made of.

use conclave_transaction::{FreshTree, Patch, TreeId};
use serde::{Deserialize, Serialize};

use super::Drawn;
use super::hold::Holds;
use crate::activity::{Pid, Signal};
use crate::answers::Hash;
use crate::catalog::SequenceId;

/// Of each source. Later draws are not repeated.
const SERIES_MAX: usize = 1 << 18;

#[derive(Default)]
pub(crate) struct Tape {
    pub draws: Draws,
    /// Empty trees, each with its purpose and whether this run has taken it.
    trees: Vec<(String, FreshTree, bool)>,
    copies: Vec<CopyData>,
    pub(crate) loads: Vec<Load>,
    pub(super) holds: Option<Holds>,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(crate) enum Source {
    Random,
    Clock,
    Sequence(TreeId),
    /// The arguments of `setval`.
    Setting(SequenceId),
    /// Whether the session was found.
    Signal(Pid, Signal),
    /// Whether an advisory lock was taken, or released.
    Lock(super::LockRequest, [Option<i64>; 2]),
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Draws(Vec<Track>);

#[derive(Clone, Serialize, Deserialize)]
struct Track {
    source: Source,
    series: Vec<Series>,
    #[serde(skip)]
    position: Position,
}

/// Values at equal distances, as a sequence gives them.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Series {
    first: i64,
    step: i64,
    count: i64,
}

/// The series of the last value that this run has taken, and how many it has taken of that.
type Position = (usize, i64);

/// How far a run has come on each track that it has drawn from.
#[derive(Clone, Serialize)]
pub(crate) struct Positions(Vec<(usize, Position)>);

/// What the client sent for one `COPY FROM`.
#[derive(Default)]
pub(crate) struct CopyData {
    statement: u32,
    pub bytes: Vec<u8>,
    pub is_complete: bool,
    /// The data went into a bulk load and was not kept.
    pub is_spent: bool,
}

/// One for each path of a table.
#[derive(Clone)]
pub(crate) enum Built {
    Trees(Vec<FreshTree>),
    Patches(Vec<Patch>),
}

/// What a later run may take as it is, if it would build it from the same.
#[derive(Clone)]
pub(crate) struct Load {
    pub statement: u32,
    pub recipe: Hash,
    pub built: Built,
    pub count: u64,
    /// As they were after it.
    pub positions: Positions,
    pub drawn: Drawn,
}

impl Tape {
    pub fn rewind(&mut self) {
        self.draws.0.iter_mut().for_each(|track| track.position = (0, 0));
        self.trees.iter_mut().for_each(|(.., is_taken)| *is_taken = false);
    }

    /// Whether another instance could run the transaction from its draws alone.
    pub fn is_portable(&self) -> bool {
        self.trees.is_empty()
            && self.holds.is_none()
            && self.draws.0.iter().all(|track| track.series.len() <= 128)
    }

    pub fn has_holds(&self) -> bool {
        self.holds.is_some()
    }

    pub fn copied_bytes(&self) -> usize {
        self.copies.iter().map(|copy| copy.bytes.len()).sum()
    }

    pub fn memory_bytes(&self) -> usize {
        let draws = self.draws.0.iter().map(|track| size_of_val(&track.series[..]));
        self.copied_bytes() + draws.sum::<usize>()
    }

    pub fn forget_copies(&mut self) {
        self.copies.clear();
    }

    pub(crate) fn take_tree(&mut self, purpose: &str) -> Option<FreshTree> {
        let (_, tree, is_taken) =
            self.trees.iter_mut().find(|(own, _, taken)| !taken && own == purpose)?;
        *is_taken = true;
        Some(tree.clone())
    }

    pub(crate) fn record_tree(&mut self, purpose: &str, tree: FreshTree) {
        self.trees.push((purpose.to_owned(), tree, true));
    }

    pub(crate) fn copy_data(&mut self, statement: u32) -> &mut CopyData {
        let position = self.copies.iter().position(|copy| copy.statement == statement);
        let position = position.unwrap_or_else(|| {
            self.copies.push(CopyData { statement, ..CopyData::default() });
            self.copies.len() - 1
        });
        &mut self.copies[position]
    }
}

impl Series {
    fn value(&self, index: i64) -> i64 {
        self.first.wrapping_add(self.step.wrapping_mul(index))
    }
}

impl Track {
    fn next(&mut self) -> Option<i64> {
        let (at, taken) = self.position;
        let (at, taken) =
            if taken < self.series.get(at)?.count { (at, taken) } else { (at + 1, 0) };
        let value = self.series.get(at)?.value(taken);
        self.position = (at, taken + 1);
        Some(value)
    }

    fn push(&mut self, value: i64) {
        match self.series.last_mut() {
            Some(last) if last.count == 1 => {
                (last.step, last.count) = (value.wrapping_sub(last.first), 2)
            }
            Some(last) if last.value(last.count) == value => last.count += 1,
            _ => self.series.push(Series { first: value, step: 0, count: 1 }),
        }
        self.next();
    }
}

impl Draws {
    fn track(&mut self, source: Source) -> Option<&mut Track> {
        self.0.iter_mut().find(|track| track.source == source)
    }

    /// Drops what earlier runs drew from here on.
    pub fn forget_rest(&mut self, source: Source) {
        let Some(Track { series, position: (at, taken), .. }) = self.track(source) else { return };
        series.truncate(*at + usize::from(*taken > 0));
        series.last_mut().into_iter().for_each(|last| last.count = *taken);
    }

    /// The value that an earlier run drew at this point.
    pub fn repeat(&mut self, source: Source) -> Option<i64> {
        self.track(source)?.next()
    }

    /// Takes the values that an earlier run drew at this point, if they are these.
    pub fn repeat_exactly(&mut self, source: Source, values: &[i64]) -> bool {
        let Some(track) = self.track(source) else { return false };
        let start = track.position;
        let is_same = values.iter().all(|&value| track.next() == Some(value));
        if !is_same {
            track.position = start;
        }
        is_same
    }

    pub fn record(&mut self, source: Source, value: i64) -> i64 {
        if self.track(source).is_none() {
            self.0.push(Track { source, series: Vec::new(), position: (0, 0) });
        }
        if !self.is_full(source) {
            self.track(source).expect("it is there").push(value);
        }
        value
    }

    /// Whether there may have been draws that a later run cannot repeat.
    pub fn is_full(&self, source: Source) -> bool {
        self.0.iter().any(|track| track.source == source && track.series.len() == SERIES_MAX)
    }

    pub fn rename(&mut self, from: Source, to: Source) {
        self.track(from).into_iter().for_each(|track| track.source = to);
    }

    pub fn positions(&self) -> Positions {
        let positions = self.0.iter().map(|track| track.position).enumerate();
        Positions(positions.filter(|(_, position)| *position != (0, 0)).collect())
    }

    /// The trees of the sequences that an earlier run drew from between here and `later`.
    pub fn sequences_until(&self, later: &Positions) -> impl Iterator<Item = TreeId> {
        later.0.iter().filter_map(|&(track, until)| match self.0[track] {
            Track { source: Source::Sequence(tree), position, .. } if position != until => {
                Some(tree)
            }
            _ => None,
        })
    }

    pub fn skip_to(&mut self, later: &Positions) {
        later.0.iter().for_each(|&(track, position)| self.0[track].position = position);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn draws_are_repeated_up_to_wherever_the_rest_was_forgotten() {
        let values = [5, 6, 7, 20, 22, i64::MAX, i64::MIN, 0, 0, 0, 9];
        for kept in 0..=values.len() {
            let mut tape = Tape::default();
            values.iter().for_each(|&value| _ = tape.draws.record(Source::Random, value));
            tape.rewind();
            assert!(tape.draws.repeat_exactly(Source::Random, &values[..kept]));
            tape.draws.forget_rest(Source::Random);
            tape.draws.record(Source::Random, 8);
            tape.rewind();
            let repeated: Vec<_> =
                std::iter::from_fn(|| tape.draws.repeat(Source::Random)).collect();
            assert_eq!(repeated, [&values[..kept], &[8]].concat());
        }
    }
}
